//! The machine's inputs and outputs.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use kestrel_chain::{BlockId, Chain, Extent};
use serde::{Deserialize, Serialize};

use crate::{
    Annex, Blame, Briefing, ClockOffset, ClockRefusal, ConflictRecord, Done, Job, Listed, Machine,
    Message, MonitorId, Origin, ProviderId, Questioned, Reach, Service, SocketId, Status, Terms,
    VoteRecord,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Now {
    /// Since any fixed instant. It never goes back, and it counts sleep. Every deadline is in it.
    pub elapsed: Duration,
    /// The wall clock, since the Unix epoch. It may be wrong and may jump.
    pub unix: Duration,
}

impl Now {
    /// The most time that may have passed since `earlier`. A paused virtual machine loses elapsed time, and
    /// only its wall clock shows the gap. A clock that was set forward looks the same.
    pub fn gap_since(self, earlier: Now) -> Duration {
        self.elapsed.saturating_sub(earlier.elapsed).max(self.unix.saturating_sub(earlier.unix))
    }
}

/// Names one connection, and is never used again. The machine numbers the ones that it dials.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PeerId(pub u64);

impl PeerId {
    /// The id of the driver's `n`th accepted connection.
    pub fn accepted(n: u64) -> Self {
        Self(2 * n + 1)
    }

    pub(crate) fn dialled(n: u64) -> Self {
        Self(2 * n)
    }
}

/// The Ed25519 key that names a node. A lite node makes a new one at every start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeKey(pub [u8; 32]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Transport {
    Tcp,
    /// Every QUIC connection of a node uses one UDP socket, so a router shows them all alike.
    Quic,
}

/// What a finished handshake has shown about the other end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Link {
    pub transport: Transport,
    /// The address at which the other end completed the handshake.
    pub address: SocketAddr,
    /// The key that the other end proved to hold. Every node shows its own, except a lite node
    /// that dials a provider.
    pub key: Option<NodeKey>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Target {
    /// The driver knows the address, and must check the provider's key. It tries QUIC and, a moment
    /// later, TCP, and keeps the first connection that completes.
    Provider(ProviderId),
    /// A node that anyone can dial. The driver tries both transports, as for a provider.
    Relay(SocketAddr),
    /// A node that has just opened its router for this one. The driver tries QUIC alone, and must
    /// check the key.
    Punched { address: SocketAddr, key: NodeKey },
    /// A node that may or may not be dialable. The driver tries TCP alone, because a router lets
    /// in datagrams from anyone to whom the node has lately sent some.
    Probe(SocketAddr),
    /// As for a provider.
    Monitor(MonitorId),
    /// A provider, as a monitor calls it. The driver uses TCP alone, and tries every address,
    /// beginning with another one in each turn.
    Sounding { provider: ProviderId, turn: u8 },
    /// A provider's own full node. The driver plays this peer: there is no `Hello`. It sends `Tip`
    /// (headers may be empty) once connected, whenever the full node's tip changes, and otherwise
    /// every [`SOURCE_POLL`](crate::limits::SOURCE_POLL). It answers `GetHeaders` with `Headers`
    /// and `GetBundle` with a one-part `Bundle` or `NotHeld`, and closes while the full node is
    /// down or warming up.
    Source,
}

/// Why a connection ended, or a dial failed, as far as the socket can tell.
///
/// The node's own router or firewall can forge a refusal or a reset, so neither proves by itself that
/// the other host was reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CloseReason {
    /// The dial was answered with a refusal.
    Refused,
    /// Nothing came in time.
    TimedOut,
    /// The other end hung up, or broke the protocol.
    Reset,
    /// The fault may lie with this computer or its network: the line went down, there was no route, or a
    /// name did not resolve. It says nothing about the other host.
    Local,
}

#[derive(Clone, Debug)]
pub enum Input {
    /// A dial succeeded, TLS included. A failed one gives `Closed`.
    Connected {
        peer: PeerId,
    },
    /// A caller has sent its first bytes. The driver leaves them unread until [`Output::Answer`], so
    /// that a caller which the machine closes instead has cost little.
    Accepted {
        peer: PeerId,
        from: SocketAddr,
    },
    /// The driver has done all the work that was waiting when it got this [`Output::Answer`].
    CaughtUp {
        peer: PeerId,
    },
    /// A handshake is complete. This comes just before a dial's `Connected`, and before a caller's
    /// first `Received`. A connection without it counts as TCP to a peer with no key.
    Secured {
        peer: PeerId,
        link: Link,
    },
    /// The connection ended, or its bytes did not decode. Not needed after `Output::Close`.
    Closed {
        peer: PeerId,
        reason: CloseReason,
    },
    Received {
        peer: PeerId,
        message: Message,
    },
    /// The socket has taken one message that was sent with `confirm`.
    Flushed {
        peer: PeerId,
    },
    /// It has come to a socket of [`Output::Datagram`].
    Datagram {
        socket: SocketId,
        from: SocketAddr,
        bytes: Bytes,
    },
    /// An [`Output::Datagram`] has not left within [`SAME_INSTANT`](crate::limits::SAME_INSTANT). It may wait for
    /// a name server, or be lost for want of a socket, an address or a route.
    HeldUp {
        socket: SocketId,
        to: Listed,
        is_lost: bool,
    },
    /// From a provider's or a monitor's [`Responder`](crate::Responder).
    Questioned(Box<Questioned>),
    Done(Done),
    Command(Command),
    /// The process was asleep or stopped. Give this before any other input after the gap.
    Woke,
    /// In place of that, if a clock that stops in sleep has counted the whole gap too.
    Stalled,
    /// The computer has joined another network, so every connection is dead.
    Moved,
    /// The network has begun or ceased to hold up UDP. While it does, no dial to a punched relay leaves.
    UdpFails(bool),
    /// The router now forwards this outside port to the node, for TCP and UDP, or no longer any.
    Mapped {
        port: Option<u16>,
    },
    /// The deadline has come.
    Tick,
}

#[derive(Clone, Debug)]
pub enum Output {
    Dial {
        peer: PeerId,
        target: Target,
        /// The host may well not answer, and the whole fleet may be dialling it. So the driver uses TCP alone,
        /// whose first packet is a sixteenth of QUIC's.
        tcp_only: bool,
    },
    /// Answers a caller's handshake. Only a few of these at a time await their [`Input::CaughtUp`].
    Answer {
        peer: PeerId,
    },
    /// Sends one datagram of one byte from the QUIC socket, with so short a time to live that it
    /// dies on the way. That opens this node's own router for a caller at that address.
    Punch {
        to: SocketAddr,
    },
    /// The machine paces bulk data itself, so the driver sends at once and in order. Nothing is sent
    /// to a peer that is still being dialled.
    Send {
        peer: PeerId,
        message: Message,
        confirm: bool,
    },
    /// Sends what is queued if that is quick, then closes. Also ends a dial.
    Close {
        peer: PeerId,
    },
    /// Sends from a UDP socket that serves nothing else, and that the first of these opens.
    Datagram {
        socket: SocketId,
        to: Listed,
        /// Each further turn takes the host's next address. On one socket, a turn always takes the same one.
        turn: u8,
        bytes: Vec<u8>,
    },
    CloseSocket(SocketId),
    /// For the [`Responder`](crate::Responder).
    Brief(Box<Briefing>),
    Job(Job),
    /// To publish with the view at its block. That block is the previous status's, or one of the
    /// last 16 applied with no rewind under way, so take the view before running later jobs.
    Status(Status),
    Event(Event),
}

/// Who is asked in a call. The machine dials if it has no connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Callee {
    Provider(ProviderId),
    Relay(SocketAddr),
    Peer(PeerId),
}

/// What the services above the protocol ask of it.
#[derive(Clone, Debug)]
pub enum Command {
    /// Gets exactly one `Event::Answered`, unless it is withdrawn. `call` must differ from every earlier call.
    Ask { call: u64, to: Callee, service: Service, body: Bytes, terms: Terms },
    /// The answer is no longer wanted. No event follows for the call, beyond those already put out.
    Withdraw { call: u64 },
    /// Replies to `Event::Asked`. Every one needs a reply, if only `None`.
    Answer { peer: PeerId, call: u64, body: Option<Bytes> },
    /// One way, and dropped if the peer's queue is full.
    Tell { peer: PeerId, service: Service, body: Bytes },
    /// A service caught this peer misbehaving.
    Expel { peer: PeerId },
    /// A swap is about to be signed. The node asks for a provider's new statement, and is unsynced if
    /// none comes within [`ROUND_DEADLINE`](crate::limits::ROUND_DEADLINE).
    HearProvider,
    /// The owner says that the system clock is fast, and that the node should go by the providers'.
    AcceptClock,
    /// The wallet has live quotes, whose takers come through a peer that anyone can dial. The node
    /// keeps one for [`HOST_KEPT_FOR`](crate::limits::HOST_KEPT_FOR).
    WantHost,
    /// The provider's full node rejected this block.
    Dissent { block: BlockId },
    /// Answers [`Event::Prove`] with the front of the extent's run, which has its proofs. `None` if proving failed.
    Proven { extent: Extent, front: Option<Bytes> },
    /// What a provider signs for wallets from now on. Its statement of `block` need wait no longer.
    Annex { block: BlockId, annex: Annex },
    /// Replaces the last ones. A new roster voids them.
    Findings(crate::Findings),
    /// The root of a monitor's own index, which it reports from now on. A new roster voids it.
    Indexed(kestrel_index::Root),
}

#[derive(Clone, Debug)]
pub enum Event {
    /// A lasting peer. `dialled` is where it accepts connections, if this node dialled it. The event
    /// comes again if the peer says that it has changed.
    PeerUp {
        peer: PeerId,
        dialled: Option<Target>,
        /// Where it says that it accepts them over the other IP version.
        also_at: Option<SocketAddr>,
        relays: bool,
        reach: Reach,
    },
    PeerDown {
        peer: PeerId,
    },
    /// A [`Role::Listener`](crate::Role::Listener) has become a relay, or a leaf again.
    Relaying(bool),
    /// How other nodes can reach this lite node, over the better of IPv4 and IPv6.
    Reached(Reach),
    /// How far the ledger has come, while it lacks more than a few new blocks. `None` ends that.
    CatchingUp(Option<crate::CatchUp>),
    Asked {
        peer: PeerId,
        /// Whose share of the service's queues the call counts against.
        origin: Origin,
        /// The caller is a lasting peer, and no visitor.
        is_member: bool,
        call: u64,
        service: Service,
        body: Bytes,
    },
    /// The callee has used up the call's [patience](Terms::patience), so another is worth asking. It comes at
    /// most once, and the call stays open.
    Late {
        call: u64,
    },
    /// `None` if the callee was unreachable, refused or took too long.
    Answered {
        call: u64,
        body: Option<Bytes>,
    },
    Told {
        peer: PeerId,
        origin: Origin,
        service: Service,
        body: Bytes,
    },
    /// [`Machine::frontier`] has a new annex, or a provider has become stuck, lapsed or returned, or has
    /// signed a change of [`busy`](crate::ProviderReport::busy).
    ProvidersChanged,
    /// A signed answer has come in a datagram from this address.
    Replied {
        host: Listed,
        from: SocketAddr,
    },
    /// This provider says that it has a later roster than the machine.
    NewerRoster(ProviderId),
    /// This provider says that it speaks only a later version of the wire.
    NewerWire(ProviderId),
    /// Even refusals are about to fill the uplink. If the driver can, it has the system ignore new callers
    /// for [`SWAMPED_FOR`](crate::limits::SWAMPED_FOR).
    Swamped,
    /// Answers [`Command::HearProvider`] with the time at which an up-to-date provider last signed.
    HearingEnded {
        signed_at: Option<Duration>,
    },
    /// Answers [`Command::AcceptClock`] with how far the system clock is ahead.
    ClockAccepted(Result<Duration, ClockRefusal>),
    /// Worth keeping on disk, for [`Records`](crate::Records).
    Blamed(Box<Blame>),
    /// The same, in place of that provider's earlier record.
    ConflictCounted(Box<ConflictRecord>),
    /// The same, in place of the last one. Only a node whose clock is fast gives it.
    ClockOffset(Option<ClockOffset>),
    /// The same, in place of the last one. No provider gives it.
    Voted(Box<VoteRecord>),
    /// The same, in place of the last list.
    KnownRelays(Box<[SocketAddr]>),
    RolledBack {
        from: BlockId,
        to: BlockId,
        cause: RollbackCause,
    },
    /// Every current provider has signed another ledger hash than this node's replay gives.
    LedgerMismatch {
        block: BlockId,
    },
    /// A provider heard of a heavier branch that its full node has not followed. It should get
    /// `blocks` (oldest first) from the signers, submit them, and dissent from one that is rejected.
    /// The machine dissents by itself if the full node still has not followed after 10 s.
    /// This comes again, at doubling intervals, until the full node follows or rejects the branch.
    Doubt {
        blocks: Vec<Chain>,
        signers: Vec<ProviderId>,
    },
    /// A provider should prove the applied blocks of this span, in the background, and reply with
    /// [`Command::Proven`]. `None` withdraws the last such request.
    Prove(Option<Extent>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RollbackCause {
    Reorganisation,
    /// No provider agreed with the ledger hash.
    Revalidation,
    /// The store found damage.
    Damage,
    /// The ledger rested on run proofs that can no longer be trusted.
    Proofs,
}

/// Stands between a driver and its machine. The lab uses it to make nodes lie.
pub trait Tap: Send {
    fn handle(&mut self, machine: &mut Machine, now: Now, input: Input) {
        machine.handle(now, input);
    }

    fn poll(&mut self, machine: &mut Machine, _now: Now) -> Option<Output> {
        machine.poll()
    }

    fn deadline(&self, machine: &Machine) -> Duration {
        machine.deadline()
    }
}

/// The tap that changes nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct NoTap;

impl Tap for NoTap {}
