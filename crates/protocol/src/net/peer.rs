//! One connection, and how connections begin and end.

use std::net::SocketAddr;
use std::time::Duration;

use super::admission::Reception;
use super::balance::PeerLoad;
use super::feeds::PeerFeed;
use super::ration::PeerRation;
use super::upload::PeerUpload;
use crate::limits::{GREETING_TIMEOUT, VISIT_LINGER, VISITOR_IDLE};
use crate::sync::headers::PeerHeaders;
use crate::timing::Allowance;
use crate::{
    Event, Evidence, Feed, Hello, Machine, Message, Nonce, Origin, Output, PeerId, ProviderId,
    Reach, Target,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    Dialling,
    /// Waits for the `Hello` or the `Welcome`.
    Greeting,
    /// Here for a few requests.
    Visitor,
    /// A lasting peer.
    Member,
}

/// What is at the other end. For a peer that dialled this node, it is only a claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Leaf,
    Relay,
    Provider,
    Source,
}

/// Why this node dialled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Errand {
    /// For calls alone.
    Call,
    /// For a lasting peer. At a provider, also for its answer to a nonce and for referrals.
    Join,
    /// As `Join`, at a provider that relays don't pass on. The node stays if it may.
    Listen,
    /// As `Listen`, and for blocks that no relay supplies, even as a visitor.
    Rescue,
    /// For history alone, as a visitor, when the node's own peers are not enough.
    Fetch,
    /// A provider finds out whether a node can be reached.
    Probe,
}

impl Errand {
    /// Whether the node asks to stay.
    pub fn joins(self) -> bool {
        matches!(self, Self::Join | Self::Listen | Self::Rescue)
    }
}

pub(crate) struct Peer {
    /// `None` if it dialled this node.
    pub dialled: Option<Target>,
    pub errand: Errand,
    pub kind: Kind,
    /// Where a relay accepts connections, or where a leaf's connection comes from.
    pub address: Option<SocketAddr>,
    /// Whose share it counts against.
    pub origin: Origin,
    pub phase: Phase,
    pub since: Duration,
    /// Unless it is a member or busy, it is closed then.
    pub expires: Duration,
    pub last_message_at: Duration,
    /// What to say once the dial succeeds.
    hello: Option<Box<Hello>>,
    /// This node dialled it as a relay.
    pub as_relay: bool,
    /// The nonce that it owes an answer to, and when that was sent.
    pub nonce: Option<(Nonce, Duration)>,
    /// It has a newer or an older roster, so a statement of its that fails is no fault.
    pub other_roster: bool,
    pub asked_for_peers: bool,
    pub allowance: Allowance,
    /// Its calls that a service has yet to answer.
    pub open_calls: u32,
    /// The announcer's version when it was last told of slices.
    pub told: u64,
    /// What it wants pushed.
    pub subscription: Feed,
    pub load: PeerLoad,
    pub feed: PeerFeed,
    pub headers: PeerHeaders,
    pub upload: PeerUpload,
    pub ration: PeerRation,
}

impl Peer {
    fn new(now: Duration, kind: Kind, address: Option<SocketAddr>, origin: Origin) -> Box<Self> {
        Box::new(Self {
            dialled: None,
            errand: Errand::Call,
            kind,
            address,
            origin,
            phase: Phase::Greeting,
            since: now,
            expires: now + GREETING_TIMEOUT,
            last_message_at: now,
            hello: None,
            as_relay: false,
            nonce: None,
            other_roster: false,
            asked_for_peers: false,
            allowance: Allowance::default(),
            open_calls: 0,
            told: 0,
            subscription: Feed::Nothing,
            load: PeerLoad::default(),
            feed: PeerFeed::default(),
            headers: PeerHeaders::default(),
            upload: PeerUpload::default(),
            ration: PeerRation::default(),
        })
    }

    /// Only a dialled connection proves who is at the other end.
    pub fn provider(&self) -> Option<ProviderId> {
        match self.dialled {
            Some(Target::Provider(provider)) => Some(provider),
            _ => None,
        }
    }

    pub fn is_source(&self) -> bool {
        self.kind == Kind::Source
    }

    pub fn is_member(&self) -> bool {
        self.phase == Phase::Member
    }

    /// Whether it has called this node, and has no place.
    pub fn is_visiting(&self) -> bool {
        self.dialled.is_none() && !self.is_member()
    }

    pub fn is_greeted(&self) -> bool {
        matches!(self.phase, Phase::Visitor | Phase::Member)
    }

    /// Whether blocks and statements may be asked of it.
    pub fn supplies(&self) -> bool {
        match self.phase {
            Phase::Member => self.kind != Kind::Leaf,
            Phase::Visitor => matches!(self.errand, Errand::Rescue | Errand::Fetch),
            Phase::Dialling | Phase::Greeting => false,
        }
    }

    /// Whether it is told which blocks and slices this node has.
    pub fn follows(&self) -> bool {
        self.is_member() && matches!(self.kind, Kind::Leaf | Kind::Relay)
    }

    pub fn is_busy(&self) -> bool {
        self.open_calls > 0 || self.headers.is_busy() || self.upload.is_busy()
    }
}

impl Machine {
    /// Dials, and says `hello` once connected.
    pub(crate) fn dial(&mut self, target: Target, errand: Errand, hello: Option<Hello>) -> PeerId {
        let id = self.dialler.next_id();
        let (kind, address) = match target {
            Target::Provider(_) => (Kind::Provider, None),
            Target::Relay(address) => (Kind::Relay, Some(address)),
            Target::Source => (Kind::Source, None),
        };
        let mut peer = Peer::new(self.out.now, kind, address, Origin::own(id.0));
        (peer.dialled, peer.errand, peer.phase) = (Some(target), errand, Phase::Dialling);
        peer.nonce = hello.as_ref().and_then(|hello| Some((hello.nonce?, self.out.now)));
        peer.hello = hello.map(Box::new);
        self.alarms.connections.set(peer.expires);
        self.peers.insert(id, peer);
        self.out.queue.push_back(Output::Dial { peer: id, target });
        id
    }

    pub(crate) fn on_connected(&mut self, id: PeerId) {
        // The node may have become a relay since it dialled.
        let reach = self.peers.get(&id).and_then(|it| Some(self.reach(it.dialled?, it.errand)));
        let Some((peer, reach)) = self.peers.get_mut(&id).zip(reach) else { return };
        let Some(mut hello) = peer.hello.take() else {
            peer.phase = Phase::Member;
            return self.enlist(id);
        };
        peer.phase = Phase::Greeting;
        if let Some(address) = peer.address.filter(|_| peer.errand == Errand::Probe) {
            self.visitors.charge_call(self.out.now, Origin::of(address.ip()));
        }
        (hello.reach, peer.as_relay) = (reach, matches!(reach, Reach::Relays(_)));
        peer.nonce = hello.nonce.map(|nonce| (nonce, self.out.now));
        self.out.send(id, Message::Hello(hello));
        if peer.errand == Errand::Fetch {
            self.out.send(id, Message::Subscribe(Feed::Nothing));
            if peer.kind == Kind::Provider {
                peer.asked_for_peers = true;
                self.out.send(id, Message::GetPeers);
            }
        }
        self.send_calls(id);
    }

    pub(crate) fn on_accepted(&mut self, id: PeerId, from: SocketAddr) {
        let (origin, listens) =
            (Origin::of(from.ip()), self.host.is_some() || self.listener.is_some());
        let reception = listens.then(|| self.visitors.receive(self.out.now, id, origin));
        let Some(Reception::Greeted { evicts }) = reception else {
            self.stats.callers_shed += 1;
            return self.out.queue.push_back(Output::Close { peer: id });
        };
        evicts.into_iter().for_each(|evicted| self.close(evicted));
        self.out.count_handshake();
        let from = SocketAddr::new(from.ip().to_canonical(), from.port());
        let peer = Peer::new(self.out.now, Kind::Leaf, Some(from), origin);
        self.alarms.connections.set(peer.expires);
        self.peers.insert(id, peer);
    }

    /// Keeps a visit open a little, in case another request follows.
    pub(crate) fn linger(&mut self, id: PeerId) {
        if let Some(peer) = self.peers.get_mut(&id).filter(|peer| peer.phase == Phase::Visitor) {
            peer.expires = self.out.now + VISIT_LINGER;
            self.alarms.connections.set(peer.expires);
        }
    }

    /// Closes greetings that took too long and visits that are over.
    pub(crate) fn expire_connections(&mut self) {
        let now = self.out.now;
        let mut over = Vec::new();
        for (&id, peer) in self.peers.iter().filter(|(_, peer)| !peer.is_member()) {
            let visitor = peer.phase == Phase::Visitor;
            let expires = match peer.dialled {
                None if visitor => peer.last_message_at + VISITOR_IDLE,
                Some(_) if peer.supplies() => peer.last_message_at + VISIT_LINGER,
                _ => peer.expires,
            };
            if !self.alarms.connections.reached(now, expires) {
                continue;
            }
            let owes = self.downloads.supplier(id).is_some_and(|supplier| supplier.is_busy());
            if visitor && (peer.is_busy() || owes || self.calls.is_calling(id)) {
                self.alarms.connections.set(now + VISIT_LINGER);
            } else {
                over.push(id);
            }
        }
        over.into_iter().for_each(|id| self.close(id));
    }

    pub(crate) fn close(&mut self, id: PeerId) {
        if self.peers.contains_key(&id) {
            self.out.queue.push_back(Output::Close { peer: id });
            self.forget_peer(id);
        }
    }

    /// Closes a peer that broke the protocol or is of no use, and does not dial it again soon.
    pub(crate) fn expel(&mut self, id: PeerId) {
        let Some(peer) = self.peers.get(&id) else { return };
        self.stats.peers_expelled += 1;
        if let Some(address) = peer.address.filter(|_| peer.kind == Kind::Relay) {
            self.dialler.shun(address);
        }
        self.close(id);
    }

    /// A peer sent something that is provably wrong.
    pub(crate) fn convict(&mut self, id: PeerId, evidence: Evidence) {
        let provider = self.peers.get(&id).and_then(|peer| peer.provider());
        self.expel(id);
        if let Some(provider) = provider {
            self.check.on_lie(self.out.time(), provider, evidence);
            self.act_on_check();
        }
    }

    /// Ends the connection to a provider that has just been blamed.
    pub(crate) fn leave_provider(&mut self, provider: ProviderId) {
        // Providers keep listening to each other, to know whom to ask for a doubtful block.
        let kept = self.peers.iter().find(|(_, p)| p.provider() == Some(provider) && p.supplies());
        if let Some((&id, _)) = kept.filter(|_| self.signer.is_none()) {
            self.close(id);
        }
    }

    pub(crate) fn forget_peer(&mut self, id: PeerId) {
        let Some(peer) = self.peers.remove(&id) else { return };
        self.visitors.forget(id);
        self.host.iter_mut().for_each(|members| members.forget(id));
        if peer.is_source() {
            self.signer.iter_mut().for_each(|signer| signer.on_source_lost());
        } else if peer.is_member() {
            self.out.event(Event::PeerDown { peer: id });
            self.on_members_changed();
        }
        if peer.errand == Errand::Probe {
            self.directory.on_probe_ended(self.out.now, id, peer.is_greeted());
            self.serve_directory();
        } else if peer.dialled.is_some() {
            self.alarms.review.ring();
            self.alarms.connections.ring();
            self.dialler.turned_away |=
                peer.kind == Kind::Relay && peer.errand == Errand::Join && !peer.is_member();
        }
        if let Some(provider) = peer.provider().filter(|_| peer.nonce.is_some()) {
            self.check.on_visit_failed(provider);
        }
        if peer.headers.is_busy() {
            self.alarms.headers.ring();
        }
        if peer.supplies() {
            self.alarms.feeds.ring();
        }
        self.forget_downloads(id);
        self.payback.forget(id);
        if self.calls.is_calling(id) {
            self.alarms.calls.ring();
        }
        self.forget_uploads(id, &peer);
    }
}
