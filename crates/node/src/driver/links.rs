//! The machine's connections. A task makes each one, and the driver's turns carry it from then on.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt::Display;
use std::io;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Waker};
use std::time::Duration;

use kestrel_network::Roster;
use kestrel_protocol::{CloseReason, Input, Listed, Message, Origin, PeerId, Target};
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, spawn_local};
use tokio::time::{Instant, timeout};

use super::bells::Bells;
use super::callers::Callers;
use super::delivery::{Delivery, Verdict};
use super::engine::Engine;
use super::insistence::Insistence;
use super::ports::Ports;
use super::socket::Socket;
use super::{Cause, Driver};
use crate::SourceLink;
use crate::limits::{CALLERS_PER_TURN, DELIVERY_POLL, DOUBT_TIMEOUT, HANDSHAKE_TIMEOUT, PULSE};
use crate::net::dial::{Over, Received, Route};
use crate::net::tls::Keys;
use crate::net::{Caller, Secured, close};

enum Link {
    /// A caller that the machine has yet to answer.
    Waiting(Caller),
    /// A dial, or a caller's handshake.
    Opening(AbortHandle),
    Socket(Box<Socket>),
    Source(mpsc::Sender<Message>),
}

/// A QUIC connection that this node dialled.
struct Watched {
    delivery: Delivery,
    address: SocketAddr,
    route: Rc<Route>,
}

pub struct Links {
    driver: Rc<Driver>,
    ports: Rc<Ports>,
    engine: Rc<Engine>,
    bells: Rc<Bells<Cause>>,
    /// The roster that the machine's provider ids refer to.
    roster: RefCell<Arc<Roster>>,
    /// A socket that the machine has closed stays until it has finished, but nothing more is heard from it.
    all: RefCell<BTreeMap<PeerId, Link>>,
    /// Sockets that have been given something to send in this turn.
    unflushed: RefCell<Vec<PeerId>>,
    next_stall_check: Cell<Instant>,
    watched: RefCell<BTreeMap<PeerId, Watched>>,
    /// From when a turn reviews those again, and when that is worth a turn of its own.
    next_review: Cell<(Instant, Option<Instant>)>,
    /// QUIC's traffic at that review.
    reviewed_traffic: Cell<Option<(u64, u64)>>,
    /// What the machine was last told of UDP.
    is_udp_failing: Cell<bool>,
    /// The lasting QUIC connections with a provider at either end, and when the next ping on one is due.
    insistent: RefCell<BTreeMap<PeerId, Insistence>>,
    next_ping: Cell<Option<Instant>>,
    callers: RefCell<Callers>,
    /// How many callers there have been.
    accepted: Cell<u64>,
    /// This turn's TCP callers. Their files are counted at its end, when most of a crowd has been shed.
    uncounted: RefCell<Vec<(PeerId, Origin)>>,
    callers_bell: Waker,
}

impl Links {
    pub fn new(
        driver: Rc<Driver>,
        ports: Rc<Ports>,
        engine: Rc<Engine>,
        bells: Rc<Bells<Cause>>,
        roster: Arc<Roster>,
    ) -> Rc<Self> {
        let datagrams = bells.add(Cause::Datagrams);
        datagrams.wake_by_ref();
        ports.quic.iter().for_each(|quic| quic.set_waker(datagrams.clone()));
        let callers_bell = bells.add(Cause::Callers);
        callers_bell.wake_by_ref();
        let callers = RefCell::new(Callers::new(ports.files));
        Rc::new(Self {
            driver,
            ports,
            engine,
            bells,
            roster: RefCell::new(roster),
            all: RefCell::default(),
            unflushed: RefCell::default(),
            next_stall_check: Cell::new(Instant::now()),
            watched: RefCell::default(),
            reviewed_traffic: Cell::new(None),
            next_review: Cell::new((Instant::now(), None)),
            is_udp_failing: Cell::default(),
            insistent: RefCell::default(),
            next_ping: Cell::default(),
            callers,
            accepted: Cell::default(),
            uncounted: RefCell::default(),
            callers_bell,
        })
    }

    pub fn change_roster(&self, roster: Arc<Roster>) {
        self.roster.replace(roster);
    }

    /// It leaves at the next [`Links::flush`].
    pub fn send(&self, peer: PeerId, message: Message, confirm: bool) {
        let metrics = &self.driver.handle.0.metrics;
        let queued = match self.all.borrow_mut().get_mut(&peer) {
            Some(Link::Socket(socket)) if socket.is_open() => {
                if socket.outbox.is_empty() {
                    self.unflushed.borrow_mut().push(peer);
                }
                socket.outbox.push(&message, confirm).is_some_and(|bytes| {
                    metrics.messages_sent.inc();
                    metrics.bytes_sent.inc_by(bytes as u64);
                    true
                })
            }
            Some(Link::Source(source)) => {
                if confirm {
                    self.engine.input(Input::Flushed { peer });
                }
                source.try_send(message).is_ok()
            }
            _ => return,
        };
        if !queued {
            self.lose(peer, &io::Error::other("it does not read what it is sent"));
        }
    }

    pub fn close(&self, peer: PeerId) {
        let caller = match self.all.borrow_mut().get_mut(&peer) {
            Some(Link::Socket(socket)) => {
                socket.outbox.close();
                self.unflushed.borrow_mut().push(peer);
                Some(socket.caller)
            }
            // A lite node can't pause, since it may have no other way in.
            Some(Link::Waiting(caller)) if self.ports.expects_crowds => {
                let origin = Origin::of(caller.address().ip());
                self.ports.quic.iter().for_each(|quic| quic.pause_accepting(origin));
                None
            }
            _ => None,
        };
        match caller {
            Some(caller) => caller.into_iter().for_each(|origin| self.note_closing(peer, origin)),
            None => drop(self.remove(peer)),
        }
    }

    fn note_closing(&self, peer: PeerId, origin: Origin) {
        let dropped = self.callers.borrow_mut().note_closing(peer, origin);
        dropped.into_iter().for_each(|peer| drop(self.remove(peer)));
    }

    fn remove(&self, peer: PeerId) -> Option<Link> {
        self.callers.borrow_mut().forget(peer);
        self.watched.borrow_mut().remove(&peer);
        self.insistent.borrow_mut().remove(&peer);
        let link = self.all.borrow_mut().remove(&peer);
        if let Some(Link::Opening(task)) = &link {
            task.abort();
        }
        link
    }

    /// Gives the machine what a socket has brought, and goes on with a write that had to wait.
    pub fn attend(&self, peer: PeerId) {
        let metrics = &self.driver.handle.0.metrics;
        self.with_socket(peer, |socket| {
            socket.receive(|message, bytes| {
                metrics.messages_received.inc();
                metrics.bytes_received.inc_by(bytes as u64);
                self.engine.handle(Input::Received { peer, message });
            })?;
            socket.send(|| self.engine.handle(Input::Flushed { peer }))
        });
    }

    pub fn flush(&self) {
        for (peer, origin) in self.uncounted.borrow_mut().drain(..) {
            if self.all.borrow().contains_key(&peer) {
                let dropped = self.callers.borrow_mut().note_accepted(peer, origin);
                dropped
                    .inspect(|peer| self.lose(*peer, &io::Error::other("its open file is needed")));
            }
        }
        for peer in self.unflushed.borrow_mut().drain(..) {
            self.with_socket(peer, |socket| {
                socket.send(|| self.engine.input(Input::Flushed { peer }))
            });
        }
        self.insist();
        self.ports.quic.iter().for_each(|quic| quic.transmit());
    }

    fn insist(&self) {
        let (now, mut all) = (Instant::now(), self.all.borrow_mut());
        let review = |(peer, insistence): (&PeerId, &mut Insistence)| {
            let Some(Link::Socket(socket)) = all.get_mut(peer) else { return None };
            let flow = socket.stream.flow()?;
            if insistence.review(now, flow) {
                socket.stream.ping();
            }
            Some(insistence.deadline(flow))
        };
        self.next_ping.set(self.insistent.borrow_mut().iter_mut().filter_map(review).min());
    }

    /// When the next turn is due.
    pub fn deadline(&self) -> Option<Instant> {
        let (_, review) = self.next_review.get();
        self.ports
            .quic
            .as_ref()?
            .deadline()
            .into_iter()
            .chain(review)
            .chain(self.next_ping.get())
            .min()
    }

    /// Ends the QUIC connections that have stopped delivering where TCP would.
    pub fn review_deliveries(self: &Rc<Self>) {
        let now = Instant::now();
        let (allowed_at, due) = self.next_review.get();
        if now < allowed_at {
            return;
        }
        let traffic = self.ports.quic.as_ref().map(|quic| quic.traffic());
        let mut undelivered = self.ports.dialler.undelivered();
        undelivered.review(now, || Received {
            all: self.driver.handle.traffic().received_bytes,
            by_quic: traffic.map_or(0, |(received, _)| received),
        });
        let is_failing = undelivered.is_udp_failing(now);
        if self.is_udp_failing.replace(is_failing) != is_failing {
            self.engine.input(Input::UdpFails(is_failing));
        }
        // Most turns of an idle node find every connection as it was, and cold in the caches.
        if self.reviewed_traffic.replace(traffic) == traffic && due.is_none() {
            return;
        }
        let (mut failed, mut due) = (Vec::new(), None);
        for (&peer, watched) in self.watched.borrow_mut().iter_mut() {
            let mut all = self.all.borrow_mut();
            let Some(Link::Socket(socket)) = all.get_mut(&peer) else { continue };
            let Some(mut flow) = socket.stream.flow() else { continue };
            // A provider that is heard and gets little of what it is sent has a full line, on which TCP does worse.
            if self.insistent.borrow().contains_key(&peer) && now < flow.heard_at + DOUBT_TIMEOUT {
                flow.acknowledged = flow.written;
            }
            let begins_test = || undelivered.begins_test(now);
            let verdict = watched.delivery.review(now, flow, socket.is_mid_frame(), begins_test);
            let wanted_at = match verdict {
                Verdict::Idle => continue,
                Verdict::Expecting(stalled_at) => stalled_at.max(now + DELIVERY_POLL),
                _ => now + DELIVERY_POLL,
            };
            due = Some(wanted_at.min(due.unwrap_or(wanted_at)));
            match verdict {
                Verdict::Idle | Verdict::Expecting(_) | Verdict::Waiting => {}
                Verdict::TestTcp(limit) => self.test_tcp(peer, watched, limit),
                Verdict::Ping => socket.stream.ping(),
                Verdict::Failed if undelivered.blame(now, watched.address) => failed.push(peer),
                Verdict::Failed => watched.delivery.on_tested(now, false),
            }
        }
        self.next_review.set((now + DELIVERY_POLL, due));
        for peer in failed {
            // The host has just answered over TCP, so it has refused nothing.
            self.end(peer, CloseReason::Local, "QUIC does not deliver, and TCP would");
        }
    }

    fn test_tcp(self: &Rc<Self>, peer: PeerId, watched: &Watched, limit: Duration) {
        let (links, address, route) = (self.clone(), watched.address, watched.route.clone());
        spawn_local(async move {
            let has_passed = links.ports.dialler.would_tcp_serve(address, &route, limit).await;
            if has_passed {
                links.ports.dialler.undelivered().on_test_passed();
            }
            if let Some(watched) = links.watched.borrow_mut().get_mut(&peer) {
                watched.delivery.on_tested(Instant::now(), has_passed);
            }
        });
    }

    /// The machine has made the peer a member, or has become a member of it.
    pub fn note_lasting(&self, peer: PeerId, dialled: Option<Target>) {
        if let Some(Link::Socket(socket)) = self.all.borrow_mut().get_mut(&peer) {
            socket.stream.note_lasting();
            let is_providers = matches!(dialled, Some(Target::Provider(_)))
                || self.driver.handle.config().provider_key.is_some();
            if is_providers && socket.stream.flow().is_some() {
                self.insistent.borrow_mut().entry(peer).or_default();
            }
        }
    }

    pub fn punch(&self, to: SocketAddr) {
        if let Some(Err(error)) = self.ports.quic.as_ref().map(|quic| quic.punch(to)) {
            tracing::debug!(%to, %error, "cannot open the router for a caller");
        }
    }

    /// One look at every socket in each pulse takes the place of a timer for each frame.
    pub fn drop_stalled(&self, now: Instant) {
        if now < self.next_stall_check.get() {
            return;
        }
        self.next_stall_check.set(now + PULSE);
        let stalled = |(&peer, link): (&PeerId, &mut Link)| match link {
            Link::Socket(socket) => socket.has_stalled(now).then_some(peer),
            _ => None,
        };
        let stalled: Vec<_> = self.all.borrow_mut().iter_mut().filter_map(stalled).collect();
        stalled.into_iter().for_each(|peer| self.lose(peer, &io::ErrorKind::TimedOut.into()));
    }

    fn with_socket(&self, peer: PeerId, work: impl FnOnce(&mut Socket) -> io::Result<()>) {
        let result = match self.all.borrow_mut().get_mut(&peer) {
            Some(Link::Socket(socket)) => work(socket).map(|()| (socket.caller, socket.buffered())),
            _ => return,
        };
        let dropped = match result {
            Ok((Some(origin), bytes)) => {
                self.callers.borrow_mut().note_buffered(peer, origin, bytes)
            }
            Ok((None, _)) => return,
            Err(error) => return self.lose(peer, &error),
        };
        for peer in dropped {
            self.lose(peer, &io::Error::other("its address holds the most memory"));
        }
    }

    fn lose(&self, peer: PeerId, cause: &io::Error) {
        self.end(peer, close::of_connection(cause), cause);
    }

    /// Ends a connection at once, and tells the machine unless that had closed it.
    fn end(&self, peer: PeerId, reason: CloseReason, cause: impl Display) {
        let is_known = |link: Link| match link {
            Link::Socket(socket) => socket.is_open(),
            Link::Waiting(_) | Link::Opening(_) | Link::Source(_) => true,
        };
        if self.remove(peer).is_some_and(is_known) {
            tracing::debug!(peer = peer.0, ?reason, %cause, "connection ended");
            self.engine.input(Input::Closed { peer, reason });
        }
    }

    fn hear_source(&self, peer: PeerId, input: Input) {
        if self.all.borrow().contains_key(&peer) {
            self.engine.input(input);
        }
    }

    fn add_socket(&self, peer: PeerId, Secured { channel, link }: Secured, caller: Option<Origin>) {
        tracing::debug!(peer = peer.0, address = %link.address, over = ?link.transport, "connected");
        let socket = Socket::new(channel, self.bells.add(Cause::Socket(peer)), caller);
        self.all.borrow_mut().insert(peer, Link::Socket(Box::new(socket)));
        self.engine.input(Input::Secured { peer, link });
    }

    pub fn dial(self: &Rc<Self>, peer: PeerId, target: Target, tcp_only: bool) {
        if target == Target::Source {
            return self.dial_source(peer);
        }
        let Some(route) = self.route(target, tcp_only) else {
            return self.engine.input(Input::Closed { peer, reason: CloseReason::Local });
        };
        let links = self.clone();
        let task = spawn_local(async move {
            match links.ports.dialler.dial(&route).await {
                Ok(secured) => {
                    if let (Target::Provider(_), None) = (target, links.driver.transport.proxy()) {
                        links.ports.note_provider(secured.link.address);
                        if tcp_only {
                            links.ports.dialler.note_tcp_visit();
                        }
                    }
                    if let Some(flow) = secured.channel.flow() {
                        let delivery = Delivery::new(Instant::now(), flow.round_trip);
                        let (address, route) = (secured.link.address, Rc::new(route));
                        links
                            .watched
                            .borrow_mut()
                            .insert(peer, Watched { delivery, address, route });
                    }
                    links.add_socket(peer, secured, None);
                    links.engine.input(Input::Connected { peer });
                }
                Err(error) => {
                    links.driver.handle.0.metrics.failed_dials.inc();
                    let cause = format!("cannot reach {target:?}: {error}");
                    let is_sounding = matches!(target, Target::Sounding { .. });
                    let reason = if is_sounding { close::of_sounding } else { close::of_dial };
                    links.end(peer, reason(&error), cause);
                }
            }
        });
        self.all.borrow_mut().insert(peer, Link::Opening(task.abort_handle()));
    }

    fn route(&self, target: Target, tcp_only: bool) -> Option<Route> {
        let private = self.driver.handle.network().private_addresses;
        let (address, pin, over) = match target {
            Target::Source => return None,
            Target::Relay(address) => (address, None, Over::Either),
            Target::Probe(address) => (address, None, Over::Tcp),
            Target::Punched { address, key } => (address, Some(key.0), Over::Quic),
            Target::Provider(id) => {
                let over = if tcp_only { Over::Tcp } else { Over::Either };
                return Some(Route { over, ..self.route_to_listed(Listed::Provider(id))? });
            }
            Target::Monitor(id) => return self.route_to_listed(Listed::Monitor(id)),
            Target::Sounding { provider, turn } => {
                let mut route = self.route_to_listed(Listed::Provider(provider))?;
                let first = usize::from(turn) % route.endpoints.len();
                route.endpoints.rotate_left(first);
                return Some(Route { over: Over::Tcp, ..route });
            }
        };
        let keys = Keys { pin, own: Some(self.ports.identity.clone()) };
        Some(Route { endpoints: vec![address.into()], keys, over, private })
    }

    pub fn route_to_listed(&self, host: Listed) -> Option<Route> {
        let (handle, roster) = (&self.driver.handle, self.roster.borrow());
        let listed = match host {
            Listed::Provider(id) => roster.get(id)?,
            Listed::Monitor(id) => roster.monitors.get(usize::from(id))?,
        };
        // A provider may have moved since the session began.
        let endpoints =
            handle.newest_roster().find(&listed.key).unwrap_or(listed).addresses.clone();
        let own = handle.config().provider_key.is_some().then(|| self.ports.identity.clone());
        let keys = Keys { pin: Some(listed.key.0.to_bytes()), own };
        Some(Route {
            endpoints,
            keys,
            over: Over::Either,
            private: handle.network().private_addresses,
        })
    }

    fn dial_source(self: &Rc<Self>, peer: PeerId) {
        let (SourceLink { mut incoming, outgoing }, far) = SourceLink::pair();
        self.all.borrow_mut().insert(peer, Link::Source(outgoing));
        let (links, source) = (self.clone(), self.driver.source.clone());
        spawn_local(async move {
            if let Some(source) = source
                && source.send(far).await.is_ok()
                && let Some(message) = incoming.recv().await
            {
                links.hear_source(peer, Input::Connected { peer });
                links.hear_source(peer, Input::Received { peer, message });
                while let Some(message) = incoming.recv().await {
                    links.hear_source(peer, Input::Received { peer, message });
                }
            }
            links.lose(peer, &io::Error::other("the full node is not ready"));
        });
    }

    /// Tells the machine of a turn's share of the TCP callers that have spoken.
    pub fn receive_callers(&self) {
        let Some(porch) = &self.ports.porch else { return };
        let cx = &mut Context::from_waker(&self.callers_bell);
        for _ in 0..CALLERS_PER_TURN {
            let Some(caller) = porch.borrow_mut().next_caller(cx) else { return };
            let origin = Origin::of(caller.from.ip());
            self.uncounted.borrow_mut().push((self.add_caller(Caller::Tcp(caller)), origin));
        }
        self.callers_bell.wake_by_ref();
    }

    /// Passes a turn's share of datagrams to their connections, and tells the machine of the new callers.
    pub fn receive_datagrams(&self) {
        for caller in self.ports.quic.iter().flat_map(|quic| quic.receive()) {
            self.add_caller(Caller::Quic(caller));
        }
    }

    fn add_caller(&self, caller: Caller) -> PeerId {
        let peer = PeerId::accepted(self.accepted.replace(self.accepted.get() + 1));
        self.driver.handle.0.metrics.callers.inc();
        self.engine.handle(Input::Accepted { peer, from: caller.address() });
        self.all.borrow_mut().insert(peer, Link::Waiting(caller));
        peer
    }

    /// Runs a caller's handshake as a task.
    pub fn answer(self: &Rc<Self>, peer: PeerId) {
        self.bells.add(Cause::CaughtUp(peer)).wake();
        let Some(Link::Waiting(caller)) = self.all.borrow_mut().remove(&peer) else { return };
        if let (Caller::Tcp(caller), false) = (&caller, self.ports.expects_crowds) {
            caller.repeat_briskly();
        }
        let (links, origin) = (self.clone(), Origin::of(caller.address().ip()));
        let task = spawn_local(async move {
            let handshake = caller.answer(&links.ports.identity, &*links.driver.transport);
            match timeout(HANDSHAKE_TIMEOUT, handshake)
                .await
                .unwrap_or_else(|late| Err(late.into()))
            {
                Ok(secured) => links.add_socket(peer, secured, Some(origin)),
                Err(error) => links.lose(peer, &error),
            }
        });
        self.all.borrow_mut().insert(peer, Link::Opening(task.abort_handle()));
    }
}
