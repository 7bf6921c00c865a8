//! One machine's life: from a start or a reload to the next reload or the stop.

use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll};

use bytes::Bytes;
use kestrel_network::Roster;
use kestrel_protocol::{
    Command, Config, DirectVerifier, Event, Input, Machine, Output, PeerId, Reach, Records, Role,
    RollbackCause, Rules, Service, Tap,
};
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_local;
use tokio::time::Instant;

use super::bells::Bells;
use super::engine::Engine;
use super::jobs::{Jobs, Ledger, Observers};
use super::links::Links;
use super::open_calls::OpenCalls;
use super::ports::Ports;
use super::questions::{Outgoing, Questions};
use super::readiness::Readiness;
use super::votes::{self, VoteFile};
use super::{Cause, Driver};
use crate::alarm::Deadline;
use crate::handle::Request;
use crate::limits::{CAUSES_PER_TURN, MAIL_PER_TURN, PULSE};
use crate::platform::random;
use crate::services::roster::Listing;
use crate::services::{blame, clock_offset, known_relays};
use crate::{Call, Error, Mail, Peer, clock};

pub enum End {
    Stop,
    Reload,
}

pub struct Session {
    driver: Rc<Driver>,
    ports: Rc<Ports>,
    listing: Listing,
    bells: Rc<Bells<Cause>>,
    engine: Rc<Engine>,
    links: Rc<Links>,
    questions: Rc<Questions>,
    jobs: Jobs,
    readiness: Readiness,
    votes: Arc<VoteFile>,
    calls: OpenCalls,
}

impl Session {
    pub fn new(
        driver: Rc<Driver>,
        ports: Rc<Ports>,
        ledger: Ledger,
        tap: Box<dyn Tap>,
    ) -> Result<Self, Error> {
        let handle = driver.handle.clone();
        let (config, listing) = (handle.config(), handle.newest_listing());
        let roster = listing.roster.clone();
        handle.0.machines_roster.send_replace(roster.clone());
        let role = role(config, &roster, ports.listening_port, driver.source.is_some());
        let is_provider = matches!(role, Role::Provider { .. });
        handle.0.relaying.store(is_provider, Ordering::Relaxed);
        handle.0.reach.send_replace(if is_provider { Reach::Direct } else { Reach::Unknown });
        handle.0.catch_up.send_replace(None);

        let config = Config {
            rules: Arc::new(rules(config, &listing, is_provider)),
            role,
            upload_rate: config.upload_rate,
            has_udp: ports.udp_ip.is_some(),
            max_inbound: config.max_inbound,
            seed: random()?,
            // A provider replays no runs, and takes proven ones only to serve them.
            takes_proofs: if is_provider { config.run_proofs } else { config.replays_proofs() },
            proves: config.prover.is_some(),
            history: kestrel_protocol::HistoryPolicy {
                key: super::share_key::load(&*driver.disk)?,
                genesis_height: config.network.genesis.block.height,
                ..config.history
            },
            records: records(&driver, &roster, is_provider),
        };
        let (jobs, resume) = Jobs::start(handle.clone(), ledger)?;
        let now = clock::now(handle.clock());
        let machine = Machine::new(config, resume, Arc::new(DirectVerifier), now);
        let bells = Rc::new(Bells::new());
        let engine = Rc::new(Engine::new(handle, machine, tap, now, bells.add(Cause::Input)));
        let links = Links::new(
            driver.clone(),
            ports.clone(),
            engine.clone(),
            bells.clone(),
            roster.clone(),
        );
        let readiness = Readiness::new(now.elapsed);
        Ok(Self {
            votes: VoteFile::new(driver.disk.clone(), &roster, &driver.handle.config().folder),
            questions: Questions::new(driver.clone(), ports.clone(), engine.clone()),
            driver,
            ports,
            listing,
            bells,
            engine,
            links,
            jobs,
            readiness,
            calls: OpenCalls::default(),
        })
    }

    pub async fn run(&mut self, requests: &mut mpsc::Receiver<Request>) -> Result<End, Error> {
        let (ports, engine) = (self.ports.clone(), self.engine.clone());
        spawn_local(async move {
            if let Some(mapping) = &ports.mapping {
                mapping.follow(|port| engine.input(Input::Mapped { port })).await;
            }
        });
        let (ports, engine) = (self.ports.clone(), self.engine.clone());
        spawn_local(async move {
            while let Some(answering) = &ports.answering
                && let Some(tally) = answering.next_tally().await
            {
                engine.input(Input::Questioned(Box::new(tally)));
            }
        });
        let (handle, engine) = (self.driver.handle.clone(), self.engine.clone());
        let mut stopping = pin!(handle.stopping());
        let mut deadline = Deadline::default();
        let [alarm_bell, mail_bell] =
            [Cause::Alarm, Cause::Mail].map(|cause| self.bells.add(cause));
        alarm_bell.wake_by_ref();
        mail_bell.wake_by_ref();
        loop {
            self.ports.quic.iter().for_each(|quic| quic.begin_turn());
            for _ in 0..CAUSES_PER_TURN {
                match self.bells.next() {
                    None => break,
                    Some(Cause::Socket(peer)) => self.links.attend(peer),
                    Some(Cause::Datagrams) => self.links.receive_datagrams(),
                    Some(Cause::Callers) => self.links.receive_callers(),
                    Some(Cause::CaughtUp(peer)) => engine.handle(Input::CaughtUp { peer }),
                    Some(Cause::Input | Cause::Alarm) => {}
                    Some(Cause::Mail) => {
                        let cx = &mut Context::from_waker(&mail_bell);
                        if stopping.as_mut().poll(cx).is_ready() {
                            return Ok(End::Stop);
                        }
                        if let Some(end) = self.read_mail(requests, cx)? {
                            return Ok(end);
                        }
                    }
                }
            }
            self.finish_turn();

            let now = Instant::now();
            let due = engine.deadline().min(self.ports.location.borrow().deadline());
            let due = now + due.saturating_sub(engine.elapsed()).min(PULSE);
            let due = self.links.deadline().map_or(due, |links| links.min(due));
            deadline.wake_at(due, &mut Context::from_waker(&alarm_bell));
            self.links.drop_stalled(now);
            self.bells.rung().await;
        }
    }

    fn read_mail(
        &mut self,
        requests: &mut mpsc::Receiver<Request>,
        cx: &mut Context,
    ) -> Result<Option<End>, Error> {
        // The machine bounds the jobs that it has out, and starts none until the turn's end.
        while let Poll::Ready(done) = self.jobs.poll_done(cx) {
            self.engine.handle(Input::Done(done?));
        }
        for _ in 0..MAIL_PER_TURN {
            let Poll::Ready(Some(request)) = requests.poll_recv(cx) else { return Ok(None) };
            if let Some(end) = self.serve(request) {
                return Ok(Some(end));
            }
        }
        cx.waker().wake_by_ref();
        Ok(None)
    }

    /// Carries out all that this turn's inputs have led to.
    fn finish_turn(&mut self) {
        self.engine.keep_time();
        // Each provider's statement of a block is a change, and the services need wake only once.
        let mut providers_changed = false;
        while let Some(output) = self.engine.poll() {
            match output {
                Output::Event(Event::ProvidersChanged) => providers_changed = true,
                output => self.carry_out(output),
            }
        }
        if providers_changed {
            self.deliver(Event::ProvidersChanged);
        }
        let (handle, elapsed) = (&self.driver.handle, self.engine.elapsed());
        let woke = self.engine.take_woke();
        if woke {
            self.readiness.woke(elapsed, &handle.0.metrics);
        }
        if self.ports.location.borrow_mut().has_moved(elapsed, woke) {
            tracing::info!("this computer has joined another network");
            self.ports.dialler.note_moved();
            self.engine.input(Input::Moved);
        }
        handle.board().renew(self.engine.now(), handle.clock());
        self.links.review_deliveries();
        self.links.flush();
    }

    /// Ends every connection, and waits for the jobs and snapshots under way.
    pub fn close(self) -> Result<(Observers, Box<dyn Tap>), Error> {
        self.ports.answering.iter().for_each(|answering| answering.brief(None));
        drop(self.links);
        self.votes.flush();
        Ok((self.jobs.finish()?, self.engine.take_tap()))
    }

    fn carry_out(&mut self, output: Output) {
        match output {
            Output::Dial { peer, target, tcp_only } => self.links.dial(peer, target, tcp_only),
            Output::Answer { peer } => self.links.answer(peer),
            Output::Punch { to } => self.links.punch(to),
            Output::Send { peer, message, confirm } => self.links.send(peer, message, confirm),
            Output::Close { peer } => self.links.close(peer),
            Output::Datagram { socket, to, turn, bytes } => {
                if let Some(route) = self.links.route_to_listed(to) {
                    self.questions.send(socket, Outgoing { to, route, turn, bytes });
                }
            }
            Output::CloseSocket(socket) => self.questions.close(socket),
            Output::Brief(briefing) => {
                if let Some(answering) = &self.ports.answering {
                    answering.brief(Some(*briefing));
                }
            }
            Output::Job(job) => {
                if let Some(done) = self.jobs.submit(job) {
                    self.engine.handle(Input::Done(done));
                }
            }
            Output::Status(status) => {
                let handle = &self.driver.handle;
                handle.board().publish(status, handle.clock(), |block| self.jobs.view_at(block));
                self.readiness.note(status, self.engine.elapsed(), &handle.0.metrics);
            }
            Output::Event(Event::Voted(record)) => self.votes.save(*record),
            Output::Event(event) => self.deliver(event),
        }
    }

    fn serve(&mut self, request: Request) -> Option<End> {
        match request {
            Request::Command(command) => self.engine.handle(Input::Command(command)),
            Request::Ask(question) if question.roster != self.listing.roster.number => {}
            Request::Ask(question) => self.calls.begin(question, &self.engine),
            Request::Report(reply) => {
                _ = reply.send(self.engine.report(self.listing.roster.clone()))
            }
            Request::Errand(errand) => self.jobs.errand(errand),
            Request::Reload => return Some(End::Reload),
            Request::ChangeRoster => return self.change_roster(),
        }
        None
    }

    /// Puts the newest roster in force. Only a new role needs a new machine, and a monitor's table a new start.
    fn change_roster(&mut self) -> Option<End> {
        let handle = self.driver.handle.clone();
        let (config, listing) = (handle.config(), handle.newest_listing());
        let (roster, running) = (listing.roster.clone(), &self.listing.roster);
        let is_listed_in = |roster: &Roster| {
            config.provider_key.as_ref().is_some_and(|key| roster.id_of(&key.into()).is_some())
        };
        let is_provider = is_listed_in(&roster);
        // Peers tell rosters apart by their numbers, so none can be told that the places have changed.
        let is_rival = roster.number == running.number && !roster.has_places_of(running);
        if is_provider != is_listed_in(running) || config.monitor_key.is_some() || is_rival {
            return Some(End::Reload);
        }
        if listing.runs_as(&self.listing) {
            return None;
        }
        self.finish_turn();
        self.votes.flush();
        handle.board().withdraw();
        handle.0.machines_roster.send_replace(roster.clone());
        let records = records(&self.driver, &roster, is_provider);
        self.engine.change_roster(rules(config, &listing, is_provider), records);
        self.links.change_roster(roster.clone());
        (self.votes, self.listing) =
            (VoteFile::new(self.driver.disk.clone(), &roster, &config.folder), listing);
        self.finish_turn();
        None
    }

    fn deliver(&mut self, event: Event) {
        let shared = &self.driver.handle.0;
        match event {
            Event::PeerUp { peer, dialled, also_at, relays, reach } => {
                self.links.note_lasting(peer, dialled);
                shared.peers.send_modify(|peers| {
                    _ = peers.insert(peer, Peer { dialled, also_at, relays, reach })
                });
            }
            Event::PeerDown { peer } => shared.peers.send_modify(|peers| _ = peers.remove(&peer)),
            Event::Relaying(relaying) => {
                tracing::info!(relaying, "a node relays for as long as others can reach it");
                shared.relaying.store(relaying, Ordering::Relaxed);
            }
            Event::ProvidersChanged => {
                shared.expected_providers.send_replace(self.engine.expected_providers());
                shared.provider_changes.send_replace(());
            }
            Event::Swamped => {
                self.ports.porch.iter().for_each(|porch| porch.borrow().shut_briefly())
            }
            Event::Replied { host, from } => self.questions.note_replied(host, from),
            Event::Reached(reach) => _ = shared.reach.send_replace(reach),
            Event::CatchingUp(catch_up) => _ = shared.catch_up.send_replace(catch_up),
            Event::Prove(extent) => _ = shared.run_to_prove.send_replace(extent),
            Event::Told { peer, origin, service, body } => {
                self.post(service, Mail::Note { peer, origin, body })
            }
            Event::Asked { peer, origin, is_member, call, service, body } => {
                let (reply, answer) = oneshot::channel();
                self.post(service, Mail::Call(Call { peer, origin, is_member, body, reply }));
                self.await_answer(peer, call, answer)
            }
            Event::Late { call } => self.calls.on_late(call),
            Event::Answered { call, body } => self.calls.on_answered(call, body),
            event => {
                self.record(&event);
                let _ = shared.events.send(event);
            }
        }
    }

    fn record(&self, event: &Event) {
        let metrics = &self.driver.handle.0.metrics;
        match event {
            Event::Blamed(blame) => {
                let provider =
                    self.listing.roster.get(blame.provider).map(|provider| provider.name.as_str());
                tracing::warn!(provider, "blamed a provider: it {}", blame.evidence);
                metrics.blames.inc();
            }
            Event::LedgerMismatch { block } => {
                let (height, hash) = (block.height, block.hash);
                tracing::warn!(height, %hash, "this node's ledger hash differs from that of every current provider");
                metrics.ledger_mismatches.inc();
            }
            Event::RolledBack { from, to, cause } => {
                let cause = match cause {
                    RollbackCause::Reorganisation => "reorganisation",
                    RollbackCause::Revalidation => "revalidation",
                    RollbackCause::Damage => "damage",
                    RollbackCause::Proofs => "run_proofs",
                };
                tracing::info!(from = from.height, to = to.height, cause, "rolled back");
                metrics.rollbacks.get_or_create(&[("cause", cause)]).inc();
            }
            _ => {}
        }
    }

    fn post(&self, service: Service, mail: Mail) {
        if let Some(mailbox) = self.driver.mailboxes.get(&service) {
            mail.post(mailbox);
        }
    }

    /// The machine gets its answer even if the call is dropped on the way.
    fn await_answer(&self, peer: PeerId, call: u64, answer: oneshot::Receiver<Bytes>) {
        let engine = self.engine.clone();
        spawn_local(async move {
            engine.input(Input::Command(Command::Answer { peer, call, body: answer.await.ok() }));
        });
    }
}

fn rules(config: &crate::Config, listing: &Listing, is_provider: bool) -> Rules {
    let mut rules = Rules { approved: listing.approved, ..config.network.rules(&listing.roster) };
    rules.monitors.retain(|_| config.asks_monitors || is_provider);
    rules
}

fn records(driver: &Driver, roster: &Roster, is_provider: bool) -> Records {
    let (disk, folder) = (&*driver.disk, &driver.handle.config().folder);
    Records {
        clock: clock_offset::load(disk),
        relays: known_relays::load(disk),
        votes: if is_provider { Default::default() } else { votes::recall(disk, roster, folder) },
        ..blame::load(disk, roster)
    }
}

fn role(
    config: &crate::Config,
    roster: &Roster,
    bound_port: Option<u16>,
    has_full_node: bool,
) -> Role {
    if let Some(key) = &config.monitor_key {
        return Role::Monitor { key: Box::new(key.clone()), has_full_node };
    }
    if let Some(key) = &config.provider_key {
        match roster.id_of(&key.into()) {
            Some(id) => return Role::Provider { id, key: Box::new(key.clone()) },
            None => tracing::warn!(
                roster = roster.number,
                "this key is not in the roster; only relaying until it is"
            ),
        }
    }
    match bound_port {
        Some(port) => Role::Listener { port: config.public_port.unwrap_or(port) },
        None if config.metered => Role::Metered,
        None => Role::Leaf,
    }
}
