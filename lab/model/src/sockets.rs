//! TCP and TLS as far as a node can tell: set-up time, order, framing, and how connections end.
//!
//! Packets are never lost on a working path, and windows never limit a sender.

use kestrel_protocol::{Input, Message, PeerId};
use kestrel_scenario::Line;
use litemap::LiteMap;

use crate::computer::{Context, Event};
use crate::engine::{HostId, Nanos, prefetch};
use crate::line::{Pipe, on_the_wire, sealed};
use crate::process::Work;
use crate::world::{SECOND, address_of};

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

/// A host's line, and the connections of the process that it runs.
pub struct Sockets {
    uplink: Pipe,
    downlink: Pipe,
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
    pub fn new(line: &Line) -> Self {
        Self {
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

    /// Returns when the packet has left.
    fn transmit(
        &mut self,
        to: HostId,
        delay: Nanos,
        packet: Packet,
        context: &mut Context,
    ) -> Nanos {
        let left = self.uplink.send(context.now, on_the_wire(packet.bytes()));
        context.send(to, left + delay, Event::Packet(packet));
        left
    }

    /// When a packet that reaches the line now is whole.
    pub fn arrival(&mut self, now: Nanos, packet: &Packet) -> Nanos {
        self.downlink.receive(now, on_the_wire(packet.bytes()))
    }

    /// An address where nobody listens, or across a partition, never answers.
    pub fn dial(&mut self, peer: PeerId, to: Option<HostId>, context: &mut Context) {
        self.links.insert(peer, Link::Dialling);
        if let Some(to) = to.filter(|&to| reaches(to, context)) {
            let (from, delay) = (self.end(peer, context), context.world.delay(context.id, to));
            self.transmit(to, 3 * delay, Packet::Open { from }, context);
        }
    }

    pub fn send(&mut self, peer: PeerId, message: Message, confirm: bool, context: &mut Context) {
        let left = match self.links.get(&peer) {
            Some(&Link::Open { other, delay }) if reaches(other.host, context) => {
                let bytes = sealed(FRAME_BYTES + message.wire_len() as u64) as u32;
                self.transmit(
                    other.host,
                    delay,
                    Packet::Data { to: other, message, bytes },
                    context,
                )
            }
            Some(&Link::Open { other, delay }) => {
                self.links.insert(peer, Link::Broken);
                self.transmit(other.host, delay + DEAD_AFTER, Packet::Reset { to: other }, context);
                let own = Packet::Reset { to: self.end(peer, context) };
                return self.later(context.now + DEAD_AFTER, Work::Packet(own), context);
            }
            _ => return,
        };
        if confirm {
            self.later(left, Work::Input(Input::Flushed { peer }), context);
        }
    }

    /// Call it once the machine has been polled.
    pub fn answer_callers(&mut self, context: &mut Context) {
        for peer in std::mem::take(&mut self.unanswered) {
            if let Some(&Link::Open { other, delay }) = self.links.get(&peer) {
                let opened = Packet::Opened { to: other, from: self.end(peer, context) };
                self.transmit(other.host, delay, opened, context);
            }
        }
    }

    pub fn close(&mut self, peer: PeerId, context: &mut Context) {
        if let Some(link) = self.links.remove(&peer) {
            self.reset(link, false, context);
        }
    }

    /// Ends every connection, and returns their ids. If `silently`, the other ends must find out.
    pub fn close_all(&mut self, silently: bool, context: &mut Context) -> Vec<PeerId> {
        let links = std::mem::take(&mut self.links);
        links.values().for_each(|&link| self.reset(link, silently, context));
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
                let delay = context.world.delay(context.id, from.host);
                self.links.insert(peer, Link::Open { other: from, delay });
                self.unanswered.push(peer);
                Some(Input::Accepted { peer, from: address_of(from.host) })
            }
            Packet::Opened { to, from } if link(to).is_some() => {
                let delay = context.world.delay(context.id, from.host);
                self.links.insert(to.peer, Link::Open { other: from, delay });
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
                Some(Input::Closed { peer: to.peer })
            }
        }
    }
}

fn reaches(to: HostId, context: &Context) -> bool {
    context.world.on_one_side(context.id, to)
}
