//! TCP, QUIC and TLS as far as a node can tell: set-up time, order, framing, and how connections end.
//!
//! The standard world's connections are all TCP. Its packets are never lost on a working path, and windows
//! never limit a sender.

mod datagrams;
mod packet;
mod router;
mod wire;

use std::net::SocketAddr;

use kestrel_protocol::{
    self as protocol, CloseReason, Input, Message, NodeKey, PeerId, Target, Transport,
};
use kestrel_scenario::Host;
use kestrel_scenario::flow::Control;
use litemap::LiteMap;

use self::datagrams::Askers;
pub use self::datagrams::UdpEnd;
pub use self::packet::{End, Packet};
use self::router::{Gateway, outside_address};
use self::wire::{Outgoing, Wire};
use crate::computer::{Context, Event};
use crate::engine::{HostId, Nanos, prefetch};
use crate::line::{FALLBACK_DELAY, sealed};
use crate::process::Work;
use crate::world::{MS, PORT, World, address_of};

/// The length in front of each message.
const FRAME_BYTES: u64 = 4;
/// How long a router takes to grant a port.
const MAPPING_TIME: Nanos = 100 * MS;
/// As many as a relay usually has.
const WARMED_LINKS: usize = 48;

enum Link {
    /// With the key that the callee must have, if any.
    Dialling(Option<Box<NodeKey>>),
    /// The delay is fixed at set-up, so that a change of line can't reorder messages.
    Open { other: End, delay: Nanos, is_secured: bool },
    /// A partition has cut it, and neither end knows yet.
    Broken,
}

/// How a process leaves its connections.
#[derive(Clone, Copy, PartialEq)]
pub enum Parting {
    Orderly,
    /// The kernel resets TCP connections, but knows nothing of QUIC's.
    Killed,
    Silent,
}

/// A host's line and router, and the connections of the process that it runs.
pub struct Sockets {
    pub wire: Wire,
    gateway: Gateway,
    askers: Askers,
    run: u32,
    accepted: u64,
    /// Whether any dial of this run has succeeded.
    has_connected: bool,
    /// One sorted array, which is quicker to fetch than a tree.
    links: LiteMap<PeerId, Link>,
}

impl Sockets {
    pub fn new(id: HostId, world: &World) -> Self {
        Self {
            wire: Wire::new(id, world),
            gateway: Gateway::new(world.place(id).router),
            askers: Askers::default(),
            run: 0,
            accepted: 0,
            has_connected: false,
            links: LiteMap::new(),
        }
    }

    pub fn warm(&self) {
        prefetch(&self.links.as_slice()[..self.links.len().min(WARMED_LINKS)]);
    }

    /// Counts the host's processes, so that nothing meant for one reaches the next.
    pub fn run(&self) -> u32 {
        self.run
    }

    pub fn next_run(&mut self) {
        (self.run, self.has_connected) = (self.run + 1, false);
        self.gateway.map(false);
    }

    /// Asks the router for a port, as a node does when it starts.
    pub fn map_port(&mut self, context: &mut Context) {
        if self.gateway.map(true) {
            let mapped = Input::Mapped { port: Some(PORT) };
            self.later(context.now + MAPPING_TIME, Work::Input(mapped), context);
        }
    }

    pub fn punch(&mut self, to: SocketAddr, now: Nanos) {
        self.gateway.send_datagram(to, now);
    }

    /// Whether the router lets a packet in. It drops the others without a word.
    pub fn admits(&self, packet: &Packet, context: &Context) -> bool {
        let &Packet::Open { from, .. } = packet else { return true };
        let is_quic_with_caller = |link: &Link| {
            matches!(link, Link::Open { other, .. }
                if other.host == from.host && other.transport == Transport::Quic)
        };
        let caller = (outside_address(from, context.id, context.world), from.transport);
        self.gateway.admits(caller, context.now, || self.links.values().any(is_quic_with_caller))
    }

    fn end(&self, peer: PeerId, transport: Transport, context: &Context) -> End {
        End { host: context.id, run: self.run, peer, transport }
    }

    /// Gives the process `work` at `at`, if it still runs then.
    pub fn later(&self, at: Nanos, work: Work, context: &mut Context) {
        context.schedule(at, Event::Work { run: self.run, work });
    }

    /// An address where nobody listens, or across a partition, never answers.
    pub fn dial(&mut self, peer: PeerId, target: Target, tcp_only: bool, context: &mut Context) {
        let (address, key) = match target {
            Target::Provider(id) | Target::Sounding { provider: id, .. } => {
                (address_of(id.into()), None)
            }
            Target::Monitor(id) => (address_of(context.world.id(Host::Monitor(id.into()))), None),
            Target::Relay(address) | Target::Probe(address) => (address, None),
            Target::Punched { address, key } => (address, Some(Box::new(key))),
            Target::Source => unreachable!("a provider's full node is no host"),
        };
        let is_punched = !tries(target, Transport::Tcp);
        self.links.insert(peer, Link::Dialling(key));
        if tries(target, Transport::Quic) {
            self.gateway.send_datagram(address, context.now);
        }
        if let Some(to) = context.world.listener(address).filter(|&to| reaches(to, context))
            && let Some((delay, transport)) = self.race(to, target, tcp_only, context)
        {
            let from = self.end(peer, transport, context);
            let is_raced = transport == Transport::Quic && tries(target, Transport::Tcp);
            let open = Packet::Open { from, is_punched, is_raced, ignored_for: 0 };
            self.wire.transmit(to, delay, open, context);
        }
    }

    /// Which of a dial's transports gets its hello to the callee first, and how long that takes.
    fn race(
        &mut self,
        to: HostId,
        target: Target,
        tcp_only: bool,
        context: &Context,
    ) -> Option<(Nanos, Transport)> {
        let (world, tries_tcp) = (context.world, tries(target, Transport::Tcp));
        let Some((luck, tcp)) = self.wire.luck().zip(world.tcp) else {
            return tries_tcp.then(|| (3 * world.delay(context.id, to), Transport::Tcp));
        };
        let (path, has_udp) = (world.path(context.id, to), self.gateway.passes_udp());
        // A driver that has only ever got through over TCP no longer waits for QUIC.
        let tries_quic =
            !tcp_only && tries(target, Transport::Quic) && (has_udp || !self.has_connected);
        let head_start = if tries_quic { FALLBACK_DELAY } else { 0 };
        let quic = (tries_quic && has_udp)
            .then(|| (path.time_to_hello(Control::Quic, luck), Transport::Quic));
        let tcp =
            tries_tcp.then(|| (head_start + path.time_to_hello(tcp.into(), luck), Transport::Tcp));
        quic.into_iter().chain(tcp).min_by_key(|&(delay, _)| delay)
    }

    fn open(&mut self, peer: PeerId, other: End, is_secured: bool, context: &Context) {
        let delay = context.world.delay(context.id, other.host);
        self.links.insert(peer, Link::Open { other, delay, is_secured });
        self.wire.open(peer, other, context);
    }

    pub fn send(&mut self, peer: PeerId, message: Message, confirm: bool, context: &mut Context) {
        let Some(&Link::Open { other: to, delay, .. }) = self.links.get(&peer) else { return };
        if !reaches(to.host, context) {
            return self.cut(peer, to, delay, context);
        }
        let bytes = sealed(FRAME_BYTES + message.wire_len() as u64) as u32;
        let outgoing = Outgoing { to, delay, packet: Packet::Data { to, message, bytes } };
        self.wire.write(self.end(peer, to.transport, context), outgoing, confirm, context);
    }

    /// Sends what a home's windows allow.
    pub fn pump(&mut self, context: &mut Context) {
        for (peer, Outgoing { to, delay, .. }) in self.wire.pump(self.run, context) {
            self.cut(peer, to, delay, context);
        }
    }

    /// A packet has met a partition. Both ends give up on the connection in the end.
    fn cut(&mut self, peer: PeerId, other: End, delay: Nanos, context: &mut Context) {
        self.links.get_mut(&peer).into_iter().for_each(|link| *link = Link::Broken);
        self.wire.abort(peer);
        self.reset(other, delay, true, context);
        let own = Packet::Reset { to: self.end(peer, other.transport, context), is_heard: false };
        self.later(context.now + other.dead_after(), Work::Packet(own), context);
    }

    pub fn answer(&mut self, peer: PeerId, context: &mut Context) {
        if let Some(&Link::Open { other: to, delay, .. }) = self.links.get(&peer) {
            let from = self.end(peer, to.transport, context);
            let outgoing = Outgoing { to, delay, packet: Packet::Opened { to, from } };
            self.wire.write(from, outgoing, false, context);
        }
    }

    pub fn close(&mut self, peer: PeerId, context: &mut Context) {
        if let Some(Link::Open { other, delay, .. }) = self.links.remove(&peer)
            && !self.wire.close(peer, other, delay, context.now)
        {
            self.reset(other, delay, false, context);
        }
    }

    /// Ends every connection, and returns their ids.
    pub fn close_all(&mut self, parting: Parting, context: &mut Context) -> Vec<PeerId> {
        let links = std::mem::take(&mut self.links);
        let open = links.values().filter_map(|link| match *link {
            Link::Open { other, delay, .. } => Some((other, delay)),
            _ => None,
        });
        let closing = self.wire.abort_all().into_iter().map(|it| (it.to, it.delay));
        for (other, delay) in open.chain(closing) {
            let silently = parting == Parting::Silent
                || parting == Parting::Killed && other.transport == Transport::Quic;
            self.reset(other, delay, silently, context);
        }
        links.keys().copied().collect()
    }

    /// Ends the other side of a connection. If `silently`, that side must find out by itself.
    fn reset(&mut self, other: End, delay: Nanos, silently: bool, context: &mut Context) {
        let is_heard = !silently && reaches(other.host, context);
        let delay = if is_heard { delay } else { delay + other.dead_after() };
        self.wire.transmit(other.host, delay, Packet::Reset { to: other, is_heard }, context);
    }

    /// What the kernel does with a packet when no process is there for it.
    pub fn refuse(&mut self, packet: Packet, silently: bool, context: &mut Context) {
        let (from, is_unheard) = match packet {
            Packet::Open { from, is_punched, .. } => (from, is_punched),
            Packet::Opened { from, .. } => (from, false),
            _ => return,
        };
        let delay = context.world.delay(context.id, from.host);
        self.reset(from, delay, silently || is_unheard, context);
    }

    /// What a packet means to the process, in order.
    pub fn receive(&mut self, packet: Packet, context: &mut Context) -> [Option<Input>; 2] {
        let (world, run) = (context.world, self.run);
        let secured = |peer, other: End, address, key| {
            let link = protocol::Link { transport: other.transport, address, key };
            Input::Secured { peer, link }
        };
        let link = match &packet {
            Packet::Open { .. } | Packet::Question { .. } | Packet::Reply { .. } => None,
            Packet::Opened { to, .. } | Packet::Data { to, .. } | Packet::Reset { to, .. } => {
                self.links.get_mut(&to.peer).filter(|_| to.run == run)
            }
        };
        match (packet, link) {
            (Packet::Open { from, .. }, _) => {
                let peer = PeerId::accepted(self.accepted);
                self.accepted += 1;
                self.open(peer, from, false, context);
                [
                    None,
                    Some(Input::Accepted { peer, from: outside_address(from, context.id, world) }),
                ]
            }
            (Packet::Opened { to: End { peer, .. }, from }, Some(Link::Dialling(pinned))) => {
                let key = world.node_key(from.host, from.run);
                let is_impostor = pinned.as_deref().is_some_and(|&pinned| Some(pinned) != key);
                self.open(peer, from, true, context);
                if is_impostor {
                    self.close(peer, context);
                    return [None, Some(Input::Closed { peer, reason: CloseReason::Reset })];
                }
                self.has_connected = true;
                [secured(peer, from, address_of(from.host), key), Input::Connected { peer }]
                    .map(Some)
            }
            (packet @ Packet::Opened { .. }, _) => {
                self.refuse(packet, false, context);
                [None, None]
            }
            // The end of a caller's handshake comes with its first message.
            (Packet::Data { to, message, .. }, Some(Link::Open { other, is_secured, .. })) => {
                let news = (!std::mem::replace(is_secured, true)).then(|| {
                    let key = match world.is_provider(context.id) {
                        true => world.provider_key(other.host),
                        false => world.node_key(other.host, other.run),
                    };
                    secured(to.peer, *other, outside_address(*other, context.id, world), key)
                });
                [news, Some(Input::Received { peer: to.peer, message })]
            }
            (Packet::Reset { to, is_heard }, Some(link)) => {
                let reason = match link {
                    _ if !is_heard => CloseReason::TimedOut,
                    Link::Dialling(_) => CloseReason::Refused,
                    Link::Open { .. } | Link::Broken => CloseReason::Reset,
                };
                self.links.remove(&to.peer);
                self.wire.abort(to.peer);
                [None, Some(Input::Closed { peer: to.peer, reason })]
            }
            (Packet::Reply { to, from, bytes }, _) if to.run == run => {
                let (socket, from, bytes) = (to.socket, address_of(from), bytes.into());
                [None, Some(Input::Datagram { socket, from, bytes })]
            }
            (
                Packet::Data { .. }
                | Packet::Reset { .. }
                | Packet::Question { .. }
                | Packet::Reply { .. },
                _,
            ) => [None, None],
        }
    }
}

fn tries(target: Target, transport: Transport) -> bool {
    match target {
        Target::Punched { .. } => transport == Transport::Quic,
        Target::Probe(_) | Target::Sounding { .. } => transport == Transport::Tcp,
        _ => true,
    }
}

fn reaches(to: HostId, context: &Context) -> bool {
    context.world.on_one_side(context.id, to)
}
