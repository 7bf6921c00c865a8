//! Carries packets over a host's line.

use kestrel_protocol::{Input, PeerId, Transport};
use kestrel_scenario::flow::Flow;
use kestrel_scenario::{Host, Line};
use rand::{SeedableRng, rngs::SmallRng};

use super::{End, Packet, reaches};
use crate::computer::{Context, Event};
use crate::engine::{HostId, NEVER, Nanos};
use crate::line::{Arrival, Downlink, Overflow, Pipe, Progress, Uplink, on_the_wire};
use crate::load::Load;
use crate::process::Work;
use crate::world::World;

/// A packet on its way out of a connection.
pub(super) struct Outgoing {
    pub to: End,
    pub delay: Nanos,
    pub packet: Packet,
}

/// How the connections of a home share its line.
struct Shares {
    up: Uplink<Outgoing>,
    down: Downlink<Packet>,
}

pub struct Wire {
    uplink: Pipe,
    downlink: Pipe,
    /// `None` in the standard world, where each packet goes straight into the line's queue.
    shares: Option<Box<Shares>>,
    /// Only a provider among homes has one, since no other host is called by the whole fleet so often.
    overflow: Option<Box<Overflow>>,
    /// A scaled line weighs each byte as the whole fleet's. A monitor's own questions and connections don't grow with
    /// the fleet, so their bytes are divided by this.
    own_discount: u64,
}

fn is_dialled(peer: PeerId) -> bool {
    peer != PeerId::accepted(peer.0 / 2)
}

fn bits_per_s(mbit: f64) -> u64 {
    (mbit * 1e6) as u64
}

impl Wire {
    pub(super) fn new(id: HostId, world: &World) -> Self {
        let line = &world.place(id).line;
        let shares = |_| {
            let up = Uplink::new(SmallRng::from_seed(world.draw("loss", id, 0)));
            Box::new(Shares { up, down: Downlink::new() })
        };
        Self {
            uplink: Pipe::new(bits_per_s(line.up_mbit)),
            downlink: Pipe::new(bits_per_s(line.down_mbit)),
            shares: world.tcp.map(shares),
            overflow: (world.tcp.is_some() && world.is_provider(id)).then(|| {
                Box::new(Overflow::new(SmallRng::from_seed(world.draw("overflow", id, 0))))
            }),
            own_discount: match world.host(id) {
                Host::Monitor(_) => world.scale.into(),
                Host::Provider(_) | Host::Node(_) => 1,
            },
        }
    }

    fn discount(&self, is_own: bool) -> u64 {
        if is_own { self.own_discount } else { 1 }
    }

    pub fn set_line(&mut self, now: Nanos, line: &Line) {
        self.uplink.set_speed(now, bits_per_s(line.up_mbit));
        self.downlink.set_speed(now, bits_per_s(line.down_mbit));
    }

    /// What the line has carried since the last call.
    pub fn take_load(&mut self) -> Load {
        Load { sent: self.uplink.take_carried(), received: self.downlink.take_carried() }
    }

    /// The bytes received and sent since [`Wire::take_load`], and those dropped in the last second.
    pub fn read(&self, now: Nanos) -> [u64; 3] {
        let dropped = |it: &Overflow| it.dropped_per_s(now, self.downlink.speed());
        [
            self.downlink.carried(),
            self.uplink.carried(),
            self.overflow.as_deref().map_or(0, dropped),
        ]
    }

    /// What decides the fate of a home's packets.
    pub(super) fn luck(&mut self) -> Option<&mut SmallRng> {
        Some(&mut self.shares.as_mut()?.up.rng)
    }

    /// Puts a packet straight into the line's queue, and returns when it has left.
    pub(super) fn transmit(
        &mut self,
        to: HostId,
        delay: Nanos,
        packet: Packet,
        context: &mut Context,
    ) -> Nanos {
        let is_own = matches!(packet, Packet::Question { .. } | Packet::Open { .. });
        let bytes = on_the_wire(packet.bytes()).div_ceil(self.discount(is_own));
        let left = self.uplink.send(context.now, bytes);
        context.send(to, left + delay, Event::Packet { packet, began: left + delay });
        left
    }

    pub(super) fn open(&mut self, peer: PeerId, to: End, context: &Context) {
        let discount = self.discount(is_dialled(peer));
        if let Some((shares, control)) =
            self.shares.as_mut().zip(context.world.control(to.transport))
        {
            shares.up.open(
                peer,
                Flow::new(control, context.world.path(context.id, to.host)),
                discount,
            );
        }
    }

    /// Sends a packet on a connection, after those before it. With `confirm`, that run of the
    /// process hears when the packet has left.
    pub(super) fn write(&mut self, from: End, out: Outgoing, confirm: bool, context: &mut Context) {
        if let Some(shares) = &mut self.shares {
            let bytes = out.packet.bytes();
            return shares.up.write(context.now, from.peer, out, bytes, confirm);
        }
        let left = self.transmit(out.to.host, out.delay, out.packet, context);
        confirm.then(|| flushed(from.run, from.peer, left, context));
    }

    /// Ends a connection once what is queued on it has gone. False if packets have no such queues.
    pub(super) fn close(&mut self, peer: PeerId, to: End, delay: Nanos, now: Nanos) -> bool {
        let Some(shares) = &mut self.shares else { return false };
        shares.up.close(
            now,
            peer,
            Outgoing { to, delay, packet: Packet::Reset { to, is_heard: true } },
        );
        shares.down.retain_of(peer, |packet| !matches!(packet, Packet::Data { .. }));
        true
    }

    pub(super) fn abort(&mut self, peer: PeerId) {
        self.shares.iter_mut().for_each(|shares| shares.up.abort(peer));
    }

    /// Drops all that is queued, and returns the resets of connections that were closing.
    pub(super) fn abort_all(&mut self) -> Vec<Outgoing> {
        let Some(shares) = &mut self.shares else { return Vec::new() };
        shares.down.retain(|packet| !matches!(packet, Packet::Data { .. }));
        shares.up.abort_all()
    }

    /// When a home's line next has something to send or to [admit](Self::admit).
    pub fn alarm(&self) -> Nanos {
        let alarm = |it: &Shares| it.up.alarm(&self.uplink).min(it.down.alarm(&self.downlink));
        self.shares.as_deref().map_or(NEVER, alarm)
    }

    /// Sends what the windows allow, and returns the packets that met a partition.
    pub(super) fn pump(&mut self, run: u32, context: &mut Context) -> Vec<(PeerId, Outgoing)> {
        let mut cut = Vec::new();
        let Some(shares) = &mut self.shares else { return cut };
        shares.up.pump(context.now, &mut self.uplink, |progress| match progress {
            Progress::Flushed { peer, at } => flushed(run, peer, at, context),
            Progress::Whole { message: Outgoing { to, delay, packet }, began, at, .. }
                if reaches(to.host, context) =>
            {
                let event = Event::Packet { packet, began: began + delay };
                context.send(to.host, at + delay, event);
            }
            Progress::Whole { peer, message, .. } => cut.push((peer, message)),
        });
        cut
    }

    /// Returns the packet unless a full line drops it. It then comes again later, if its sender is patient enough.
    pub fn screen(&mut self, mut packet: Packet, context: &mut Context) -> Option<Packet> {
        let Some(overflow) = &mut self.overflow else { return Some(packet) };
        let (now, speed) = (context.now, self.downlink.speed());
        let delay = match &mut packet {
            Packet::Open { from, ignored_for, .. }
                if from.transport == Transport::Tcp && overflow.is_swamped(now) =>
            {
                let delay = overflow.ignore_syn(now, *ignored_for)?;
                *ignored_for += delay;
                context.schedule(now + delay, Event::Packet { packet, began: now + delay });
                return None;
            }
            Packet::Open { from, is_raced, .. } => {
                let tried = [from.transport, Transport::Tcp];
                let (delay, winner) =
                    overflow.dial(now, speed, &tried[..=usize::from(*is_raced)])?;
                from.transport = winner;
                Some(delay).filter(|delay| *delay > 0)
            }
            Packet::Question { bytes, .. } => {
                return overflow
                    .passes(now, speed, on_the_wire(bytes.len() as u64))
                    .then_some(packet);
            }
            other => overflow.message(now, speed, other.peer()?, on_the_wire(other.bytes())),
        };
        let Some(delay) = delay else { return Some(packet) };
        context.schedule(now + delay, Event::Repeated(packet));
        None
    }

    pub fn set_flood(&mut self, mbit: u32) {
        self.overflow.iter_mut().for_each(|it| it.flood_bits_per_s = u64::from(mbit) * 1_000_000);
    }

    pub fn on_swamped(&mut self, now: Nanos) {
        self.overflow.iter_mut().for_each(|overflow| overflow.on_swamped(now));
    }

    pub fn on_repeated(&mut self, now: Nanos, packet: &Packet) {
        if let Some((overflow, peer)) = self.overflow.as_mut().zip(packet.peer()) {
            overflow.on_repeated(now, peer);
        }
    }

    /// Returns a packet that reaches the line now, and when it is whole, unless it must wait its turn.
    pub fn arrive(&mut self, now: Nanos, packet: Packet, began: Nanos) -> Option<(Packet, Nanos)> {
        let peer = packet.peer();
        let is_own = peer.is_some_and(is_dialled) || matches!(packet, Packet::Reply { .. });
        let bytes = on_the_wire(packet.bytes()).div_ceil(self.discount(is_own));
        let Some(shares) = &mut self.shares else {
            return Some((packet, self.downlink.receive(now, bytes)));
        };
        shares.down.arrive(now, peer, Arrival { message: packet, bytes, began }, &mut self.downlink)
    }

    /// The same for a packet whose turn has come.
    pub fn admit(&mut self, now: Nanos) -> Option<(Packet, Nanos)> {
        self.shares.as_mut()?.down.admit(now, &mut self.downlink)
    }
}

fn flushed(run: u32, peer: PeerId, at: Nanos, context: &mut Context) {
    context.schedule(at, Event::Work { run, work: Work::Input(Input::Flushed { peer }) });
}
