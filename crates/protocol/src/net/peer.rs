//! One connection.

use std::net::SocketAddr;
use std::time::Duration;

use super::calls::Asked;
use super::dialler::{Lineage, Need, Ticket};
use super::echoes::SentEchoes;
use super::feeds::PeerFeed;
use crate::limits::{GREETING_TIMEOUT, VISIT_LINGER, VISITOR_IDLE};
use crate::sync::headers::PeerHeaders;
use crate::timing::Allowance;
use crate::{
    Contact, Feed, Hello, Link, NodeKey, Nonce, Origin, Profile, ProviderId, Reach, Target,
    Transport,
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
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Kind {
    #[default]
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
    /// To ask a provider who holds old history. The visit becomes a `Fetch` if too few do.
    Lookup(Need),
    /// A provider finds out whether a node can be reached.
    Probe,
    /// The node finds out whether it can still make a connection.
    LineTest,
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
    /// Until the provider that was dialled has served the visit.
    pub(super) ticket: Option<Ticket>,
    pub errand: Errand,
    pub kind: Kind,
    /// Where it was dialled, where a dialable caller accepts connections, or else where it called from.
    pub address: Option<SocketAddr>,
    /// Where a relay that this node dialled says that it can be dialled over the other IP version.
    pub also_at: Option<SocketAddr>,
    pub link: Option<Link>,
    /// How others reach it. For a peer that dialled this node, it is only a claim.
    pub reach: Reach,
    /// `None` unless this node dialled it after an introduction.
    pub lineage: Option<Lineage>,
    /// Whose share it counts against.
    pub origin: Origin,
    pub phase: Phase,
    pub since: Duration,
    /// The end of its greeting, or of a visit that this node makes for calls or an answer.
    pub(super) kept_until: Duration,
    /// When the table of peers next looks whether it has expired.
    pub(super) reviewed_at: Duration,
    pub last_message_at: Duration,
    /// When its latest dispute with this provider runs out.
    pub(super) dispute_ends: Option<Duration>,
    /// It has lost its place, and stays only for that dispute.
    pub(super) is_unseated: bool,
    /// What to say once the dial succeeds.
    pub(super) hello: Option<Box<Hello>>,
    /// What this node last said of itself, and whether it asked for a place over the cap.
    pub said: Profile,
    pub was_needy: bool,
    /// The nonce that it owes an answer to, and when that was sent.
    pub nonce: Option<(Nonce, Duration)>,
    /// If that is not this node's, a statement of its that fails is no fault.
    pub roster_number: u32,
    pub asked_for_peers: bool,
    /// The advance that it owes this node, and whether it has asked for its own.
    pub(super) advance: Option<super::advance::Asked>,
    pub has_had_advance: bool,
    pub allowance: Allowance,
    /// Its calls that a service has yet to answer.
    pub open_calls: Vec<Asked>,
    /// It asked for a place, and so wants new blocks and not only history.
    pub asked_to_join: bool,
    /// What it wants pushed.
    pub subscription: Feed,
    pub feed: PeerFeed,
    pub headers: PeerHeaders,
    pub echoes: SentEchoes,
}

impl Peer {
    pub(super) fn new(
        now: Duration,
        kind: Kind,
        address: Option<SocketAddr>,
        origin: Origin,
    ) -> Box<Self> {
        Box::new(Self {
            dialled: None,
            ticket: None,
            errand: Errand::Call,
            kind,
            address,
            also_at: None,
            link: None,
            reach: Reach::Unknown,
            lineage: None,
            origin,
            phase: Phase::Greeting,
            since: now,
            kept_until: now + GREETING_TIMEOUT,
            dispute_ends: None,
            is_unseated: false,
            reviewed_at: Duration::MAX,
            last_message_at: now,
            hello: None,
            said: Profile::default(),
            was_needy: false,
            nonce: None,
            roster_number: 0,
            asked_for_peers: false,
            advance: None,
            has_had_advance: false,
            allowance: Allowance::default(),
            open_calls: Vec::new(),
            asked_to_join: false,
            subscription: Feed::Nothing,
            feed: PeerFeed::default(),
            headers: PeerHeaders::default(),
            echoes: SentEchoes::default(),
        })
    }

    /// When it is closed, unless it is busy.
    pub fn expires(&self) -> Duration {
        match self.phase {
            Phase::Member => {
                self.dispute_ends.filter(|_| self.is_unseated).unwrap_or(Duration::MAX)
            }
            Phase::Visitor if self.dialled.is_none() => self.last_message_at + VISITOR_IDLE,
            Phase::Visitor if self.supplies() => self.last_message_at + VISIT_LINGER,
            _ => self.kept_until,
        }
    }

    /// Whether this node dialled it to have it as a lasting relay.
    pub fn is_joining_relay(&self) -> bool {
        self.kind == Kind::Relay && self.errand == Errand::Join
    }

    /// Only a dialled connection proves who is at the other end.
    pub fn provider(&self) -> Option<ProviderId> {
        match self.dialled {
            Some(Target::Provider(provider)) => Some(provider),
            _ => None,
        }
    }

    /// Notes what a lite node that dialled this one says of itself. It can name only a port, since
    /// the IP address must be the one that it calls from.
    pub fn take_profile(&mut self, Profile { relays, reach, port }: Profile) {
        let port = port.filter(|_| relays && reach.is_dialable());
        self.address.iter_mut().zip(port).for_each(|(address, port)| address.set_port(port));
        self.reach = if reach.is_dialable() && port.is_none() { Reach::Unknown } else { reach };
        self.kind = if relays { Kind::Relay } else { Kind::Leaf };
    }

    pub fn key(&self) -> Option<NodeKey> {
        self.link?.key
    }

    pub fn is_quic(&self) -> bool {
        self.link.is_some_and(|link| link.transport == Transport::Quic)
    }

    /// The address at the other end of the connection, as far as it is known.
    pub fn remote(&self) -> Option<SocketAddr> {
        self.link.map(|link| link.address).or(self.address)
    }

    /// Where anyone can dial it.
    pub fn dialable_at(&self) -> Option<SocketAddr> {
        self.address.filter(|_| self.reach.is_dialable())
    }

    pub fn takes_ipv4(&self) -> bool {
        self.address.into_iter().chain(self.also_at).any(|address| address.is_ipv4())
    }

    /// Whether it can be sent to this address. Only a peer that came over IPv6 is known to have it.
    pub fn can_use(&self, address: SocketAddr) -> bool {
        address.is_ipv4() || self.remote().is_some_and(|remote| remote.is_ipv6())
    }

    /// How another node can meet it, if its router can be punched.
    pub fn contact(&self) -> Option<Contact> {
        let Link { address, key, .. } = self.link?;
        (self.reach == Reach::Punched && self.is_quic()).then_some(Contact { key: key?, address })
    }

    /// Whether it is a lasting peer, or has been dialled to be one and has yet to answer.
    pub fn is_linked(&self) -> bool {
        self.is_member() || self.errand == Errand::Join && !self.is_greeted()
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
        !self.open_calls.is_empty() || self.headers.is_busy()
    }
}
