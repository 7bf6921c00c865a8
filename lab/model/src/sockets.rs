//! TCP and TLS as far as a node can tell: set-up time, order, framing, and how connections end.
//!
//! In the standard world packets are never lost on a working path, and windows never limit a sender.

use kestrel_protocol::{Input, Message, PeerId};
use kestrel_scenario::Line;
use kestrel_scenario::flow::Flow;
use litemap::LiteMap;
use rand::{SeedableRng, rngs::SmallRng};

use crate::computer::{Context, Event};
use crate::engine::{HostId, NEVER, Nanos, prefetch};
use crate::line::{Arrival, Downlink, Pipe, Progress, Uplink, on_the_wire, sealed};
use crate::process::Work;
use crate::world::{SECOND, World, address_of};

/// What each side sends to set up TCP and TLS 1.3 with raw public keys.
const HANDSHAKE_BYTES: u64 = 700;
/// The length in front of each message.
const FRAME_BYTES: u64 = 4;
/// How long keep-alives take to find that the other end has gone without a word.
const DEAD_AFTER: Nanos = 30 * SECOND;
/// As many as a relay usually has.
const WARMED_LINKS: usize = 48;

/// One end of a connection. `run` tells a host's processes apart.
#[derive(Clone, Copy, Debug)]
pub struct End {
    host: HostId,
    run: u32,
    peer: PeerId,
}

#[derive(Debug)]
pub enum Packet {
    /// Stands for the whole exchange up to the client's TLS hello.
    Open {
        from: End,
    },
    Opened {
        to: End,
        from: End,
    },
    Data {
        to: End,
        message: Message,
        bytes: u32,
    },
    Reset {
        to: End,
    },
}

impl Packet {
    /// Its bytes in the TLS stream.
    pub fn bytes(&self) -> u64 {
        match self {
            Packet::Open { .. } | Packet::Opened { .. } => HANDSHAKE_BYTES,
            Packet::Data { bytes, .. } => (*bytes).into(),
            Packet::Reset { .. } => 0,
        }
    }

    /// The receiver's name for the connection, if it has one.
    fn peer(&self) -> Option<PeerId> {
        match self {
            Packet::Open { .. } => None,
            Packet::Opened { to, .. } | Packet::Data { to, .. } | Packet::Reset { to } => {
                Some(to.peer)
            }
        }
    }
}

#[derive(Clone, Copy)]
enum Link {
    Dialling,
    /// The delay is fixed at set-up, so that a change of line can't reorder messages.
    Open {
        other: End,
        delay: Nanos,
    },
    /// A partition has cut it, and neither end knows yet.
    Broken,
}

/// A packet on its way out.
struct Outgoing {
    to: End,
    delay: Nanos,
    packet: Packet,
}

/// How the connections of a home share its line.
struct Shares {
    up: Uplink<Outgoing>,
    down: Downlink<Packet>,
}

/// A host's line, and the connections of the process that it runs.
pub struct Sockets {
    uplink: Pipe,
    downlink: Pipe,
    /// `None` in the standard world, where each message goes straight into the line's queue.
    shares: Option<Box<Shares>>,
    run: u32,
    accepted: u64,
    /// One sorted array, which is quicker to fetch than a tree.
    links: LiteMap<PeerId, Link>,
    /// Callers whose handshake is answered unless the machine closes them first.
    unanswered: Vec<PeerId>,
}

fn bits_per_s(mbit: f64) -> u64 {
    (mbit * 1e6) as u64
}

impl Sockets {
    pub fn new(id: HostId, world: &World) -> Self {
        let line = &world.place(id).line;
        let shares = |_| {
            let up = Uplink::new(SmallRng::from_seed(world.draw("loss", id, 0)));
            Box::new(Shares { up, down: Downlink::new() })
        };
        Self {
            shares: world.tcp.map(shares),
            uplink: Pipe::new(bits_per_s(line.up_mbit)),
            downlink: Pipe::new(bits_per_s(line.down_mbit)),
            run: 0,
            accepted: 0,
            links: LiteMap::new(),
            unanswered: Vec::new(),
        }
    }

    pub fn warm(&self) {
        prefetch(&self.links.as_slice()[..self.links.len().min(WARMED_LINKS)]);
    }

    pub fn set_line(&mut self, line: &Line) {
        self.uplink.set_speed(bits_per_s(line.up_mbit));
        self.downlink.set_speed(bits_per_s(line.down_mbit));
    }

    /// Counts the host's processes, so that nothing meant for one reaches the next.
    pub fn run(&self) -> u32 {
        self.run
    }

    pub fn next_run(&mut self) {
        self.run += 1;
    }

    fn end(&self, peer: PeerId, context: &Context) -> End {
        End { host: context.id, run: self.run, peer }
    }

    /// Gives the process `work` at `at`, if it still runs then.
    pub fn later(&self, at: Nanos, work: Work, context: &mut Context) {
        context.schedule(at, Event::Work { run: self.run, work });
    }

    /// Puts a packet straight into the line's queue, and returns when it has left.
    fn transmit(
        &mut self,
        to: HostId,
        delay: Nanos,
        packet: Packet,
        context: &mut Context,
    ) -> Nanos {
        let left = self.uplink.send(context.now, on_the_wire(packet.bytes()));
        context.send(to, left + delay, Event::Packet { packet, began: left + delay });
        left
    }

    /// Sends a packet on a connection, after those before it.
    fn write(&mut self, peer: PeerId, outgoing: Outgoing, confirm: bool, context: &mut Context) {
        if let Some(shares) = &mut self.shares {
            let bytes = outgoing.packet.bytes();
            return shares.up.write(context.now, peer, outgoing, bytes, confirm);
        }
        let left = self.transmit(outgoing.to.host, outgoing.delay, outgoing.packet, context);
        if confirm {
            self.later(left, Work::Input(Input::Flushed { peer }), context);
        }
    }

    /// When a home's line next has something to do in [`Sockets::pump`] or [`Sockets::admit`].
    pub fn alarm(&self) -> Nanos {
        let alarm = |it: &Shares| it.up.alarm(&self.uplink).min(it.down.alarm(&self.downlink));
        self.shares.as_deref().map_or(NEVER, alarm)
    }

    /// Sends what the windows allow.
    pub fn pump(&mut self, context: &mut Context) {
        let (Some(shares), mut progress) = (&mut self.shares, Vec::new()) else { return };
        shares.up.pump(context.now, &mut self.uplink, &mut progress);
        for progress in progress {
            match progress {
                Progress::Flushed { peer, at } => {
                    self.later(at, Work::Input(Input::Flushed { peer }), context);
                }
                Progress::Whole { message: Outgoing { to, delay, packet }, began, at, .. }
                    if reaches(to.host, context) =>
                {
                    context.send(
                        to.host,
                        at + delay,
                        Event::Packet { packet, began: began + delay },
                    );
                }
                Progress::Whole { peer, message: Outgoing { to, delay, .. }, .. } => {
                    self.cut(peer, to, delay, context);
                }
            }
        }
    }

    /// Returns a packet that reaches the line now, and when it is whole, unless it must wait its turn.
    pub fn arrive(&mut self, now: Nanos, packet: Packet, began: Nanos) -> Option<(Packet, Nanos)> {
        let (peer, bytes) = (packet.peer(), on_the_wire(packet.bytes()));
        let Some(shares) = &mut self.shares else {
            return Some((packet, self.downlink.receive(now, bytes)));
        };
        shares.down.arrive(now, peer, Arrival { message: packet, bytes, began }, &mut self.downlink)
    }

    /// The same for a packet whose turn has come.
    pub fn admit(&mut self, now: Nanos) -> Option<(Packet, Nanos)> {
        self.shares.as_mut()?.down.admit(now, &mut self.downlink)
    }

    /// An address where nobody listens, or across a partition, never answers.
    pub fn dial(&mut self, peer: PeerId, to: Option<HostId>, context: &mut Context) {
        self.links.insert(peer, Link::Dialling);
        let Some(to) = to.filter(|&to| reaches(to, context)) else { return };
        let (from, world) = (self.end(peer, context), context.world);
        let delay = match self.shares.as_mut().zip(world.tcp) {
            Some((it, tcp)) => world.path(from.host, to).time_to_hello(tcp.into(), &mut it.up.rng),
            None => 3 * world.delay(from.host, to),
        };
        self.transmit(to, delay, Packet::Open { from }, context);
    }

    fn open(&mut self, peer: PeerId, other: End, context: &Context) {
        let world = context.world;
        self.links.insert(peer, Link::Open { other, delay: world.delay(context.id, other.host) });
        if let Some((shares, tcp)) = self.shares.as_mut().zip(world.tcp) {
            shares.up.open(peer, Flow::new(tcp.into(), world.path(context.id, other.host)));
        }
    }

    pub fn send(&mut self, peer: PeerId, message: Message, confirm: bool, context: &mut Context) {
        let Some(&Link::Open { other, delay }) = self.links.get(&peer) else { return };
        if !reaches(other.host, context) {
            return self.cut(peer, other, delay, context);
        }
        let bytes = sealed(FRAME_BYTES + message.wire_len() as u64) as u32;
        let packet = Packet::Data { to: other, message, bytes };
        self.write(peer, Outgoing { to: other, delay, packet }, confirm, context);
    }

    /// A packet has met a partition. Both ends give up on the connection in the end.
    fn cut(&mut self, peer: PeerId, other: End, delay: Nanos, context: &mut Context) {
        self.links.get_mut(&peer).into_iter().for_each(|link| *link = Link::Broken);
        self.shares.iter_mut().for_each(|shares| shares.up.abort(peer));
        self.transmit(other.host, delay + DEAD_AFTER, Packet::Reset { to: other }, context);
        let own = Packet::Reset { to: self.end(peer, context) };
        self.later(context.now + DEAD_AFTER, Work::Packet(own), context);
    }

    /// Call it once the machine has been polled.
    pub fn answer_callers(&mut self, context: &mut Context) {
        for peer in std::mem::take(&mut self.unanswered) {
            if let Some(&Link::Open { other, delay }) = self.links.get(&peer) {
                let packet = Packet::Opened { to: other, from: self.end(peer, context) };
                self.write(peer, Outgoing { to: other, delay, packet }, false, context);
            }
        }
    }

    pub fn close(&mut self, peer: PeerId, context: &mut Context) {
        match (self.links.remove(&peer), &mut self.shares) {
            (Some(Link::Open { other, delay }), Some(shares)) => {
                let packet = Packet::Reset { to: other };
                shares.up.close(context.now, peer, Outgoing { to: other, delay, packet });
                shares.down.retain(|it| !matches!(it, Packet::Data { to, .. } if to.peer == peer));
            }
            (Some(link), _) => self.reset(link, false, context),
            (None, _) => {}
        }
    }

    /// Ends every connection, and returns their ids. If `silently`, the other ends must find out.
    pub fn close_all(&mut self, silently: bool, context: &mut Context) -> Vec<PeerId> {
        let links = std::mem::take(&mut self.links);
        links.values().for_each(|&link| self.reset(link, silently, context));
        let farewells = self.shares.as_mut().map(|shares| {
            shares.down.retain(|packet| !matches!(packet, Packet::Data { .. }));
            shares.up.abort_all()
        });
        for Outgoing { to, delay, .. } in farewells.into_iter().flatten() {
            self.reset(Link::Open { other: to, delay }, silently, context);
        }
        links.keys().copied().collect()
    }

    fn reset(&mut self, link: Link, silently: bool, context: &mut Context) {
        if let Link::Open { other, delay } = link {
            let is_heard = !silently && reaches(other.host, context);
            let delay = if is_heard { delay } else { delay + DEAD_AFTER };
            self.transmit(other.host, delay, Packet::Reset { to: other }, context);
        }
    }

    /// What the kernel does with a packet when no process is there for it.
    pub fn refuse(&mut self, packet: Packet, silently: bool, context: &mut Context) {
        if let Packet::Open { from } | Packet::Opened { from, .. } = packet {
            let delay = context.world.delay(context.id, from.host);
            self.reset(Link::Open { other: from, delay }, silently, context);
        }
    }

    /// What a packet means to the process.
    pub fn receive(&mut self, packet: Packet, context: &mut Context) -> Option<Input> {
        let link = |to: End| self.links.get(&to.peer).filter(|_| to.run == self.run);
        match packet {
            Packet::Open { from } => {
                let peer = PeerId::accepted(self.accepted);
                self.accepted += 1;
                self.open(peer, from, context);
                self.unanswered.push(peer);
                Some(Input::Accepted { peer, from: address_of(from.host) })
            }
            Packet::Opened { to, from } if link(to).is_some() => {
                self.open(to.peer, from, context);
                Some(Input::Connected { peer: to.peer })
            }
            Packet::Opened { .. } => {
                self.refuse(packet, false, context);
                None
            }
            Packet::Data { to, message, .. } => matches!(link(to), Some(Link::Open { .. }))
                .then_some(Input::Received { peer: to.peer, message }),
            Packet::Reset { to } => {
                link(to)?;
                self.links.remove(&to.peer);
                self.shares.iter_mut().for_each(|shares| shares.up.abort(to.peer));
                Some(Input::Closed { peer: to.peer })
            }
        }
    }
}

fn reaches(to: HostId, context: &Context) -> bool {
    context.world.on_one_side(context.id, to)
}
