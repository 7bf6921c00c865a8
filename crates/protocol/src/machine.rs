//! The protocol as one state machine. This file routes inputs; the parts are in `sync`, `check`,
//! `net` and `signer`.

use std::sync::Arc;
use std::time::Duration;

use kestrel_chain::{BlockId, Chain};
use kestrel_poll::ProviderSet;

use crate::check::{CrossCheck, table};
use crate::limits::{
    ANSWER_PART_BYTES, DISPUTE_COST, FEEDS, LONG_SLEEP, MAX_PROVIDERS, MESSAGE_BURST,
    MESSAGE_EFFORT, MESSAGE_INTERVAL, METERED_FEEDS, METERED_RELAYS, OUTBOUND_RELAYS, PING_COST,
    PROFILE_COST, RECALL_AFTER,
};
use crate::monitor::{Comeback, Inquiry, Monitor, Queries, Roots};
use crate::net::admission::Members;
use crate::net::annexes::{Annexes, Frontier};
use crate::net::balance::Balancer;
use crate::net::briefing::Briefer;
use crate::net::calls::Calls;
use crate::net::census::{Census, SignedWindows};
use crate::net::dialler::Dialler;
use crate::net::directory::Directory;
use crate::net::disputes::Exchanges;
use crate::net::door::Door;
use crate::net::downlink::Downlink;
use crate::net::download::Scheduler;
use crate::net::effort::Effort;
use crate::net::false_dissents::AskedAbout;
use crate::net::false_proofs::Witnesses;
use crate::net::feeds::Feeds;
use crate::net::gossip::Gossip;
use crate::net::introducer::Introducer;
use crate::net::nonces::HeldNonces;
use crate::net::peers::Peers;
use crate::net::proving::Turns;
use crate::net::reach::Reachability;
use crate::net::sendings::Sendings;
use crate::net::stock::Stocker;
use crate::net::upload::Uploader;
use crate::outbox::Outbox;
use crate::signer::Signer;
use crate::sync::headers::HeaderSync;
use crate::sync::progress::ProgressMeter;
use crate::sync::replay::Replay;
use crate::sync::tree::Tree;
use crate::timing::Alarm;
use crate::{
    Attendance, Command, Config, Done, Event, Input, Message, Now, Output, PeerId, ProviderReport,
    Resume, Role, Rules, Stall, Standing, Stats, Status, Verifier,
};

/// The alarms of the steps that span several parts. An input rings those that it concerns, so that a
/// batch of inputs runs each step once.
#[derive(Clone, Copy, Default)]
pub(crate) struct Alarms {
    pub review: Alarm,
    pub replay: Alarm,
    pub disputes: Alarm,
    pub witnesses: Alarm,
}

/// A part of the machine: when it is next due, and what runs then.
type Part = (fn(&Machine) -> Duration, fn(&mut Machine));

/// In order of precedence. The status comes first, so that nothing is done under a stale one.
const PARTS: &[Part] = &[
    (
        |it| it.alarms.review.at().min(it.check.deadline()),
        |it| it.step(|at| &mut at.review, Machine::review),
    ),
    (|it| it.alarms.replay.at(), |it| it.step(|at| &mut at.replay, Machine::advance_ledger)),
    (|it| it.headers.deadline(), |it| it.follow(HeaderSync::run)),
    (|it| it.nonces.deadline(), Machine::answer_nonces),
    (|it| it.gossip.deadline(), |it| it.gossip.run(&mut it.out, &it.peers)),
    // A provider hears each of the others at first hand.
    (|it| it.signer.as_ref().map_or(it.feeds.deadline(), |_| Duration::MAX), Machine::choose_feeds),
    (|it| it.sendings.deadline(), Machine::tend_sendings),
    (|it| it.queries.deadline(), Machine::end_oldest_query),
    (|it| it.monitor.as_deref().map_or(Duration::MAX, Monitor::deadline), Machine::sound_providers),
    (|it| it.calls.deadline(), Machine::tend_calls),
    (|it| it.alarms.disputes.at(), |it| it.step(|at| &mut at.disputes, Machine::put_questions)),
    (|it| it.alarms.witnesses.at(), |it| it.step(|at| &mut at.witnesses, Machine::ask_witness)),
    (|it| it.downloads.deadline(it.out.now, &it.out.budget), |it| it.fetch(Scheduler::run)),
    (
        |it| it.uploads.deadline(),
        |it| {
            it.tend_uplink();
            it.serve(Uploader::run)
        },
    ),
    (|it| it.stocker.deadline(), Machine::stock_runs),
    (|it| it.door.deadline(), Machine::serve_door),
];

/// A lite node's or a provider's whole logic.
pub struct Machine {
    pub(crate) rules: Arc<Rules>,
    pub(crate) verifier: Arc<dyn Verifier>,
    pub(crate) out: Outbox,
    pub(crate) alarms: Alarms,
    pub(crate) stats: Stats,

    pub(crate) tree: Tree,
    pub(crate) headers: HeaderSync,
    /// The best undisputed header, which the ledger moves towards.
    pub(crate) target: Chain,
    /// The heavier header that peers were last told of.
    pub(crate) told_unfollowed: Option<BlockId>,
    /// The busy providers that the services were last told of.
    pub(crate) told_busy: ProviderSet,
    pub(crate) replay: Replay,
    pub(crate) progress: ProgressMeter,
    pub(crate) check: CrossCheck,
    /// The last status that was put out.
    pub(crate) published: Option<Status>,
    pub(crate) signer: Option<Box<Signer>>,
    pub(crate) nonces: HeldNonces,
    pub(crate) briefer: Briefer,
    pub(crate) sendings: Sendings,
    pub(crate) monitor: Option<Box<Monitor>>,
    pub(crate) queries: Queries,
    pub(crate) comeback: Comeback,

    pub(crate) peers: Peers,
    /// `None` on a leaf.
    pub(crate) host: Option<Members>,
    /// How many members a lite node admits while it relays, if its operator has said.
    pub(crate) max_inbound: Option<usize>,
    pub(crate) door: Door,
    pub(crate) downlink: Downlink,
    pub(crate) census: Census,
    pub(crate) windows: SignedWindows,
    pub(crate) effort: Effort,
    pub(crate) reach: Reachability,
    pub(crate) introducer: Introducer,
    pub(crate) dialler: Dialler,
    pub(crate) directory: Directory,
    pub(crate) balancer: Balancer,
    pub(crate) gossip: Gossip,
    pub(crate) feeds: Feeds,
    pub(crate) asked_about: AskedAbout,
    pub(crate) annexes: Annexes,
    pub(crate) inquiry: Inquiry,
    pub(crate) monitors_roots: Roots,
    pub(crate) downloads: Scheduler,
    pub(crate) uploads: Uploader,
    pub(crate) stocker: Stocker,
    pub(crate) takes_proofs: bool,

    pub(crate) calls: Calls,
    pub(crate) exchanges: Exchanges,
    pub(crate) witnesses: Witnesses,
}

impl Machine {
    /// # Panics
    /// If the roster is longer than [`MAX_PROVIDERS`].
    pub fn new(config: Config, resume: Resume, verifier: Arc<dyn Verifier>, now: Now) -> Self {
        assert!(config.rules.roster.len() <= MAX_PROVIDERS, "the roster is too long");
        let mut out = Outbox::new(now, config.seed, config.upload_rate);
        let (host, door) = (Members::of_provider(&config), Door::new(&config));
        let downlink = Downlink::new(config.download_rate());
        let census = Census::new(config.download_rate());
        let reach = Reachability::new(&config.role, now.elapsed);
        let (monitor, has_udp) = (Monitor::new(&config), config.has_udp);
        let salt = u16::from_le_bytes([config.seed[0], config.seed[1]]);
        let Config { rules, role, records, max_inbound, takes_proofs, proves, history, .. } =
            config;
        let turns = match role {
            Role::Provider { id, .. } if proves => Some(Turns::new(id)),
            _ => None,
        };
        let directory =
            Directory::new(host.as_ref().map_or(0, Members::places) * rules.roster.len());
        let (relays, feeds) = match role {
            Role::Metered => (METERED_RELAYS, METERED_FEEDS),
            _ => (OUTBOUND_RELAYS, FEEDS),
        };
        let (tip, held_from, work) = (resume.tip.clone(), resume.held_from, resume.tip.work());
        let mut dialler = Dialler::new(&mut out, rules.roster.len(), rules.private_addresses, work);
        records.relays.iter().for_each(|address| dialler.book.remember(*address));
        dialler.book.recall(relays, &mut out.rng);
        Self {
            sendings: Sendings::new(has_udp, rules.network, rules.roster.len()),
            verifier,
            alarms: Alarms::default(),
            stats: Stats::default(),
            tree: Tree::new(tip.clone()),
            headers: HeaderSync::default(),
            target: tip.clone(),
            told_unfollowed: None,
            told_busy: ProviderSet::default(),
            progress: ProgressMeter::default(),
            check: CrossCheck::new(now, &rules, records, resume, takes_proofs, salt),
            published: None,
            replay: Replay::new(tip, held_from),
            signer: match role {
                Role::Provider { id, key } => Some(Box::new(Signer::new(id, key, &mut out))),
                Role::Leaf | Role::Metered | Role::Listener { .. } | Role::Monitor { .. } => None,
            },
            nonces: HeldNonces::default(),
            briefer: Briefer::default(),
            monitor,
            queries: Queries::default(),
            comeback: Comeback::default(),
            peers: Peers::new(relays),
            host,
            max_inbound,
            door,
            downlink,
            census,
            windows: SignedWindows::new(rules.roster.len()),
            effort: Effort::default(),
            reach,
            introducer: Introducer::new(rules.private_addresses),
            dialler,
            directory,
            balancer: Balancer::default(),
            gossip: Gossip::new(rules.roster.len()),
            feeds: Feeds::new(feeds),
            asked_about: AskedAbout::default(),
            annexes: Annexes::new(rules.roster.len()),
            inquiry: Inquiry::default(),
            monitors_roots: Roots::new(rules.monitors.len()),
            downloads: Scheduler::new(),
            uploads: Uploader::default(),
            stocker: Stocker::new(turns, history, &mut out),
            takes_proofs,

            calls: Calls::default(),
            exchanges: Exchanges::default(),
            witnesses: Witnesses::default(),
            rules,
            out,
        }
    }

    /// Takes one input. Give all that are ready, then call [`Machine::poll`] until it returns `None`.
    pub fn handle(&mut self, now: Now, input: Input) {
        let gap = now.gap_since(self.out.time());
        (self.out.now, self.out.unix) = (self.out.now.max(now.elapsed), now.unix);
        if matches!(input, Input::Woke) {
            self.out.lateness.forget_deadline();
        }
        self.out.lateness.on_input(self.out.now, matches!(input, Input::Woke | Input::Stalled));
        self.out.budget.on_input(self.out.now, self.out.lateness);
        if let Some(peer) = self.queries.concerned_by(&input) {
            return self.on_query_input(peer, input);
        }
        match input {
            Input::Connected { peer } => self.on_connected(peer),
            Input::Accepted { peer, from } => self.on_accepted(peer, from),
            Input::CaughtUp { peer } => self.door.on_caught_up(peer),
            Input::Secured { peer, link } => self.on_secured(peer, link),
            Input::Closed { peer, reason } => self.forget_peer(peer, reason),
            Input::Received { peer, message } => self.on_message(peer, message),
            Input::Flushed { peer } => self.uploads.on_flushed(peer),
            Input::Datagram { socket, from, bytes } => self.on_datagram(socket, from, &bytes),
            Input::HeldUp { socket, to, is_lost } => self.sendings.on_held_up(socket, to, is_lost),
            Input::Questioned(tally) => self.on_questioned(*tally),
            Input::Done(done) => self.on_done(done),
            Input::Command(command) => self.on_command(command),
            Input::Woke => self.on_wake(gap, false),
            Input::Stalled => self.on_wake(gap, true),
            Input::Moved => self.on_moved(),
            Input::UdpFails(fails) => self.dialler.on_udp_fails(fails),
            Input::Mapped { port } => self.reach.on_mapped(self.out.now, port),
            Input::Tick => {}
        }
    }

    pub fn poll(&mut self) -> Option<Output> {
        let now = self.out.now;
        while self.out.queue.is_empty() {
            if let Some((_, run)) = PARTS.iter().find(|(deadline, _)| deadline(self) <= now) {
                run(self);
                continue;
            }
            self.tend_connections();
            if self.out.queue.is_empty() {
                self.out.lateness.expect(self.deadline());
                return None;
            }
        }
        self.out.queue.pop_front()
    }

    /// The elapsed time at which to give [`Input::Tick`]. Read it after polling.
    pub fn deadline(&self) -> Duration {
        // A long gap between inputs then always means a long sleep.
        let latest = self.connections_deadline().min(self.out.now + LONG_SLEEP / 2);
        PARTS.iter().fold(latest, |soonest, (deadline, _)| soonest.min(deadline(self)))
    }

    /// The elapsed time until which the node's own downloads fill its line. A handshake that is slow
    /// meanwhile says nothing about its transport.
    pub fn line_full_until(&self) -> Duration {
        self.out.budget.full_until()
    }

    /// Runs a step whose alarm rings. It sets that alarm again if it has more to do.
    pub(crate) fn step(&mut self, alarm: fn(&mut Alarms) -> &mut Alarm, run: fn(&mut Self)) {
        *alarm(&mut self.alarms) = Alarm::silent();
        run(self);
    }

    pub(crate) fn attendance(&self) -> Attendance {
        let (roster, mut current) = (&self.check.roster, table::current(&self.check.roster));
        if let Some(signer) = &self.signer
            && signer.standing(roster.pace_of(self.out.now, &self.target)) == Standing::Current
        {
            current.insert(signer.id);
        }
        Attendance {
            current,
            busy: table::busy(roster, self.out.now),
            online_since: self.check.online_since(),
            boots: table::boots(roster),
        }
    }

    /// The table of providers, in the roster's order.
    pub fn providers(&self) -> Vec<ProviderReport> {
        let mut reports = table::rows(&self.check.roster, self.out.now, &self.target);
        if let Some(signer) = &self.signer {
            let pace = self.check.roster.pace_of(self.out.now, &self.target);
            signer.report_itself(self.out.now, pace, &mut reports[usize::from(signer.id)]);
        }
        reports
    }

    pub fn frontier(&self) -> Frontier {
        let mut frontier =
            self.annexes.frontier(&self.peers, &self.target, self.check.shown(), self.turns());
        (0..).zip(&mut frontier.annexes).for_each(|(id, it)| self.inquiry.describe(id, it));
        frontier.full_line_time = self.out.budget.full_time(self.out.now);
        let firm = self.inquiry.root.into_iter().chain(self.monitors_roots.unanimous);
        frontier.monitors_root = firm.max_by_key(|root| crate::monitor::rank(*root, &self.target));
        frontier.relayed_root = self.monitors_roots.agreed;
        frontier.unanimous_root = self.monitors_roots.unanimous;
        frontier
    }

    pub fn stats(&self) -> Stats {
        let members = || self.peers.values().filter(|peer| peer.is_member());
        Stats {
            applied_height: self.replay.tip.height(),
            upload_rate: self.out.uplink.rate(),
            questions_sent: self.sendings.questions_sent.map(u64::from).iter().sum(),
            outbound_peers: members().filter(|peer| peer.dialled.is_some()).count(),
            inbound_peers: members().filter(|peer| peer.dialled.is_none()).count(),
            ..self.stats.clone()
        }
    }

    pub(crate) fn on_message(&mut self, id: PeerId, message: Message) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        if self.out.budget.is_waiting() && !peer.is_source() {
            self.out.budget.on_arrival(self.out.now, message.wire_len());
        }
        // Each statement may cost a signature check.
        let cost = match &message {
            Message::Statements(statements) => 1 + statements.len() as u32,
            // Requests bound these, and a fast line may carry any number.
            Message::Bundle { .. } | Message::GetBundle { .. } | Message::RunPart { .. } => 0,
            Message::AnswerPart { bytes, .. } => u32::from(bytes.len() < ANSWER_PART_BYTES),
            // It may cost the host a new seating of its members, and a provider a call.
            Message::Profile(_) => PROFILE_COST,
            Message::Ping { .. } => PING_COST,
            Message::GetPastHashes(_) | Message::Release(_) | Message::GetFalseProof => {
                DISPUTE_COST
            }
            _ => 1,
        };
        let within_rate = peer.allowance.take(self.out.now, cost, MESSAGE_BURST, MESSAGE_INTERVAL);
        if !within_rate && !peer.is_source() {
            return self.expel(id);
        }
        // One address may have thousands of visitors, each within its own rate.
        if peer.is_visiting() && !self.effort.take(self.out.now, peer, MESSAGE_EFFORT) {
            return self.close(id);
        }
        if self.monitor.is_some() && peer.dialled.is_none() {
            return self.on_monitor_called(id, message);
        }
        if !peer.is_greeted() {
            return self.on_greeting(id, message);
        }
        peer.last_message_at = self.out.now;
        let (from_source, origin) = (peer.is_source(), peer.origin);
        match message {
            Message::Bundle { block, bytes, .. }
                if from_source
                    && self.serve(|it, cx| it.is_read_from_source(cx, block, Some(&bytes))) => {}
            Message::NotHeld { block }
                if from_source && self.serve(|it, cx| it.is_read_from_source(cx, block, None)) => {}
            Message::Bundle { block, part, parts, bytes }
                if self.exchanges.awaits_bundle(id, block) =>
            {
                self.on_disputed_part(id, block, (part, parts), bytes)
            }
            Message::NotHeld { block } if self.exchanges.awaits_bundle(id, block) => {
                self.on_disputed_bundle_refused(id, block)
            }
            Message::GetPastHashes(heights) => self.on_get_past_hashes(id, heights),
            Message::PastHashes { asked, signed } => self.on_past_hashes(id, asked, signed),
            Message::Release(release) => self.on_release(id, &release),
            Message::HasFalseProof { version } => self.on_has_false_proof(id, version),
            Message::GetFalseProof => self.on_get_false_proof(id),
            Message::FalseProof(bytes) => self.on_evidence(id, bytes),
            Message::Tip { tip, headers } => {
                if let Some(signer) = self.signer.as_mut().filter(|_| from_source) {
                    signer.on_source_tip(self.out.now);
                }
                self.follow(|it, cx| it.on_tip(cx, id, tip, &headers));
                self.on_new_blocks(id, tip, headers.len());
            }
            Message::GetHeaders { want, locator } => {
                self.follow(|it, cx| it.on_get_headers(cx, id, want, locator))
            }
            Message::Headers { parent, headers } => {
                self.follow(|it, cx| it.on_headers(cx, id, parent, &headers))
            }
            Message::Statements(statements) => self.on_statements(id, statements),
            Message::GetFalseDissents(provider) => self.on_get_false_dissents(id, provider),
            Message::FalseDissents(evidence) => self.on_false_dissents(id, evidence),
            Message::Holds { from, to } => self.on_holds(id, from, to),
            Message::GetBundle { block, waited_ms } => {
                self.serve(|it, cx| it.on_get_bundle(cx, id, block, waited_ms))
            }
            Message::Bundle { block, part, parts, bytes } => {
                self.fetch(|it, _, out| it.on_bundle(out, id, block, (part, parts), bytes));
            }
            Message::NotHeld { block } => self.fetch(|it, _, _| it.on_refusal(id, block, true)),
            Message::NoSlices { block } => self.fetch(|it, _, _| it.on_refusal(id, block, false)),
            Message::Ask { call, service, body, window } => {
                self.on_ask(id, call, service, body, window)
            }
            Message::Answer { call, body } => self.on_answer(id, call, body),
            Message::AnswerPart { call, length, offset, bytes } => {
                self.on_answer_part(id, call, (length, offset), &bytes)
            }
            Message::More { call, up_to } => self.uploads.on_more(id, call, up_to),
            Message::Withdraw { call } => self.on_withdraw(id, call),
            Message::Tell { service, body } => {
                self.out.event(Event::Told { peer: id, origin, service, body })
            }
            Message::Subscribe(feed) => self.on_subscribe(id, feed),
            Message::Have { block, slices } => {
                self.fetch(|it, view, _| it.on_have(view, id, block, slices))
            }
            Message::GetSlices { block, slices, outline, form } => {
                self.serve(|it, cx| it.on_get_slices(cx, id, block, (slices, outline, form)));
            }
            Message::Outline { block, bytes } => {
                self.fetch(|it, _, out| it.on_outline(out, id, block, bytes))
            }
            Message::Slice { block, index, form, bytes } => {
                self.fetch(|it, _, out| it.on_slice(out, id, block, (index, form), bytes));
            }
            Message::Cancel { block, slice } => {
                self.serve(|it, cx| it.on_cancel(cx, id, block, slice))
            }
            Message::Load(percent) => self.balancer.on_load(id, percent),
            Message::Rate(rate) => self
                .downloads
                .supplier_mut(id)
                .into_iter()
                .for_each(|it| it.offered_rate = Some(rate)),
            Message::Move(address) => self.on_move(id, address),
            Message::Push { block, slices, outline, form } => {
                self.serve(|it, cx| it.on_push(cx, id, block, (slices, outline, form)))
            }
            Message::GetPeers => self.on_get_peers(id),
            Message::Peers(addresses) => self.on_peers(id, &addresses),
            Message::GetHolders { span, takes_proofs } => {
                self.on_get_holders(id, span, takes_proofs)
            }
            Message::Holders(addresses) => self.on_holders(id, &addresses),
            Message::Profile(profile) => self.on_profile(id, profile),
            Message::GetIntroduction => self.on_get_introduction(id),
            Message::Introduction(contact) => self.dialler.on_introduction(id, contact),
            Message::Expect(caller) => self.on_expect(id, caller),
            Message::Expecting(has_punched) => self.on_expecting(id, has_punched),
            Message::Ping { padding } => self.on_ping(id, padding.len()),
            Message::Pong { .. } if from_source => self.nonces.on_pong(),
            Message::Pong { arrived_us } => self.on_pong(id, arrived_us),
            Message::HoldsRuns(runs) => self.on_holds_runs(id, runs),
            Message::GetRun { run, parts, waited_ms } => {
                self.serve(|it, cx| it.on_get_run(cx, id, run, parts, waited_ms))
            }
            Message::RunPart { run, index, chunk, chunks, bytes } => self
                .fetch(|it, _, out| it.on_run_part(out, id, (run, index), (chunk, chunks), bytes)),
            Message::NoRun { run } => self.fetch(|it, view, out| it.on_no_run(view, out, id, run)),
            Message::CancelRun { run, parts } => self.uploads.cancel_run(id, run, parts),
            Message::Monitor(message) => self.on_monitor_message(id, &message),
            Message::Roster(number) => self.on_roster_number(id, number),
            Message::Overloaded => self.serve(|it, cx| it.on_overloaded(cx, id)),
            Message::Echo(nonce) => self.on_echo(id, nonce),
            Message::GetAdvance { after, slices, outline } => {
                self.on_get_advance(id, after, (slices, outline))
            }
            Message::Advance { headers, pushed } => self.on_advance(id, &headers, pushed),
            Message::Unknown => {}
            Message::Hello(_) | Message::Welcome(_) | Message::WrongVersion { .. } => {
                self.expel(id)
            }
        }
    }

    fn on_done(&mut self, done: Done) {
        match done {
            Done::Checked { from, block, piece, verdict } => {
                self.fetch(|it, _, out| it.on_checked(out, (from, block, piece), verdict));
            }
            Done::Read { block, piece, bytes } => {
                self.serve(|it, cx| it.on_read(cx, block, piece, bytes))
            }
            Done::ReadHeaders { to, found } => {
                self.follow(|it, cx| it.on_headers_read(cx, to, found))
            }
            Done::Landmarks(landmarks) => self.follow(|it, cx| it.on_landmarks(cx, landmarks)),
            Done::ForkFound { tip, height } => self.check.on_fork_found(&tip, height),
            Done::Past { peer, heights, blocks } => self.on_past_read(peer, heights, &blocks),
            Done::Rechecked { provider, block, finding } => {
                self.on_rechecked(provider, block, finding)
            }
            Done::FalseProofChecked { evidence: Some(evidence), .. } => {
                self.on_false_proof(evidence)
            }
            Done::FalseProofChecked { from, evidence: None } => self.expel(from),
            Done::Applied { block, ledger, held_from, proven } => {
                self.on_applied(block, ledger, held_from, proven)
            }
            Done::Rewound { tip, ledger, held_to, proven } => {
                self.on_rewound(tip, ledger, held_to, proven)
            }
            Done::RunChecked { run, edition, verdict } => {
                self.on_run_checked(run, edition, verdict)
            }
            Done::RunBuilt { had_front } => self.stocker.on_built(&mut self.out, had_front),
            Done::RunRead(bytes) => {
                // A damaged run is dropped when it is read.
                if bytes.is_none() {
                    self.stocker.on_log_changed(&mut self.out);
                }
                self.serve(|it, cx| it.on_item_read(cx, bytes));
            }
            Done::RunEndRead(last) => self.on_run_end_read(last),
            Done::Runs(inventory) => self.on_runs_listed(inventory),
            Done::Stalled { block, cause } => {
                self.replay.on_stalled(self.out.now, block, &cause);
                if matches!(cause, Stall::Fault(_)) {
                    self.stocker.on_disk_full(&mut self.out);
                }
                self.alarms.review.ring();
                self.on_chain_changed();
            }
        }
    }

    fn on_command(&mut self, command: Command) {
        match command {
            Command::Ask { call, to, service, body, terms } => {
                self.ask(call, to, service, body, terms)
            }
            Command::Withdraw { call } => self.calls.withdraw(&mut self.out, call),
            Command::Answer { peer, call, body } => self.answer(peer, call, body),
            Command::Tell { peer, service, body } => self.tell(peer, service, body),
            Command::Expel { peer } => self.expel(peer),
            Command::Proven { extent, front } => {
                self.stocker.on_proven(&mut self.out, extent, front)
            }
            Command::Annex { block, annex } => {
                self.signer.iter_mut().for_each(|signer| signer.annex.set(block, annex));
                self.alarms.review.ring();
            }
            Command::Indexed(root) => self.on_indexed(root),
            Command::Findings(findings) => self.on_findings(findings),
            Command::HearProvider => self.check.want_contact(self.out.now),
            Command::AcceptClock => {
                let outcome = self.check.accept_clock(self.out.time());
                self.out.event(Event::ClockAccepted(outcome));
            }
            Command::WantHost => self.dialler.want_host(self.out.now),
            Command::Dissent { block } => {
                self.signer.iter_mut().for_each(|signer| signer.on_rejected(block));
                self.alarms.review.ring();
            }
        }
    }

    pub(crate) fn on_wake(&mut self, slept: Duration, is_stall: bool) {
        self.signer.iter_mut().for_each(|signer| signer.on_wake());
        self.drop_silent_source();
        self.reconnect(slept >= LONG_SLEEP, is_stall);
        if slept >= RECALL_AFTER {
            self.recall_relays();
        }
        self.check.on_wake(self.out.time(), is_stall);
        self.progress.on_wake(self.out.now);
        self.feeds.on_peers_changed();
        self.alarms = Alarms::default();
    }
}
