//! A host's line to the internet: a queue in each direction, and what framing adds to a message.

mod downlink;
mod overflow;
#[cfg(test)]
mod spike;
mod uplink;

use kestrel_scenario::flow::{SEGMENT_BYTES, SEGMENT_OVERHEAD_BYTES};

pub use self::downlink::{Arrival, Downlink};
pub use self::overflow::{FALLBACK_DELAY, Overflow};
pub use self::uplink::{Progress, Uplink};
use crate::engine::Nanos;
use crate::load::Carried;
use crate::world::MS;

/// What each side sends to set up TCP and TLS 1.3 with raw public keys.
pub const HANDSHAKE_BYTES: u64 = 700;
/// The most that one TLS record carries, and what it adds: header, content type and tag.
const TLS_RECORD_BYTES: u64 = 16_384;
const TLS_RECORD_OVERHEAD_BYTES: u64 = 22;

/// The queue that a busy home line keeps: half of a buffer of 100 ms, which senders fill and drain.
const STANDING_QUEUE: Nanos = 50 * MS;

/// What a frame of `bytes` takes in a TLS stream. Each is charged as if it were written alone.
pub fn sealed(bytes: u64) -> u64 {
    bytes + bytes.div_ceil(TLS_RECORD_BYTES) * TLS_RECORD_OVERHEAD_BYTES
}

/// What `bytes` of a TCP stream take on a line.
pub fn on_the_wire(bytes: u64) -> u64 {
    bytes + bytes.div_ceil(SEGMENT_BYTES).max(1) * SEGMENT_OVERHEAD_BYTES
}

/// One direction of a line. It carries one message at a time, in order.
#[derive(Clone, Debug)]
pub struct Pipe {
    bits_per_s: u64,
    free_at: Nanos,
    carried: Carried,
}

impl Pipe {
    pub fn new(bits_per_s: u64) -> Self {
        Self { bits_per_s: bits_per_s.max(1), free_at: 0, carried: Carried::default() }
    }

    /// What it has carried since the last call.
    pub fn take_carried(&mut self) -> Carried {
        std::mem::take(&mut self.carried)
    }

    /// The same in bytes, without starting a new count.
    pub fn carried(&self) -> u64 {
        self.carried.bytes
    }

    pub fn speed(&self) -> u64 {
        self.bits_per_s
    }

    /// What waits on the line holds it up only for as long as that takes at the new speed.
    pub fn set_speed(&mut self, now: Nanos, bits_per_s: u64) {
        let bits_per_s = bits_per_s.max(1);
        if let Some(backlog) = self.free_at.checked_sub(now) {
            let bit_nanos = u128::from(backlog) * u128::from(self.bits_per_s);
            self.free_at = now + (bit_nanos / u128::from(bits_per_s)) as Nanos;
        }
        self.bits_per_s = bits_per_s;
    }

    fn time_for(&self, bytes: u64) -> Nanos {
        (bytes * 8).saturating_mul(1_000_000_000) / self.bits_per_s
    }

    /// When its queue is short enough for a home's connections to add to it.
    pub fn has_room_at(&self) -> Nanos {
        self.free_at.saturating_sub(STANDING_QUEUE)
    }

    /// Queues `bytes` for sending at `now`, and returns when the last of them leaves.
    pub fn send(&mut self, now: Nanos, bytes: u64) -> Nanos {
        self.carried.add(bytes, now);
        self.free_at = self.free_at.max(now) + self.time_for(bytes);
        self.free_at
    }

    /// Returns when a message is whole, given that its last byte reaches the line at `now`. Its
    /// earlier bytes flowed in while the sender was still sending, so an idle line adds nothing.
    pub fn receive(&mut self, now: Nanos, bytes: u64) -> Nanos {
        self.carried.add(bytes, now);
        self.free_at = now.max(self.free_at + self.time_for(bytes));
        self.free_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Nanos = 1_000_000;

    #[test]
    fn messages_leave_one_after_another() {
        let mut uplink = Pipe::new(8_000_000);
        assert_eq!(uplink.send(5 * MS, 1_000), 6 * MS);
        assert_eq!(uplink.send(5 * MS, 2_000), 8 * MS);
        assert_eq!(uplink.send(20 * MS, 1_000), 21 * MS);
    }

    #[test]
    fn a_mended_line_works_off_its_queue_at_the_new_speed() {
        let mut uplink = Pipe::new(8_000);
        assert_eq!(uplink.send(0, 60_000), 60_000 * MS);
        uplink.set_speed(10_000 * MS, 8_000_000);
        assert_eq!(uplink.send(10_000 * MS, 1_000), 10_051 * MS);
    }

    #[test]
    fn many_senders_cannot_exceed_the_downlink() {
        let mut downlink = Pipe::new(8_000_000);
        let arrivals = [(); 3].map(|()| downlink.receive(100 * MS, 10_000));
        assert_eq!(arrivals, [100 * MS, 110 * MS, 120 * MS]);
    }

    #[test]
    fn framing_costs_small_messages_most() {
        assert_eq!(on_the_wire(sealed(10)), 84);
        assert_eq!(on_the_wire(sealed(100_000)), 103_794);
    }
}
