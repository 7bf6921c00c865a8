//! What a provider's downlink drops when it is offered more than it can carry.
//!
//! A dial does not slow down for a full line, and neither does the first flight of a message. Each lost packet
//! is sent again, and so adds to the load. A line that is offered R and carries C loses each packet with
//! chance 1 - C/R. A packet's fate is drawn when it first comes, and its repeats are booked for their times.

use std::collections::{BTreeMap, VecDeque};

use kestrel_protocol::limits::{DIAL_TIMEOUT, SWAMPED_FOR};
use kestrel_protocol::{PeerId, Transport};
use kestrel_scenario::flow::SEGMENT_OVERHEAD_BYTES;
use rand::Rng;
use rand::rngs::SmallRng;

use super::HANDSHAKE_BYTES;
use crate::engine::Nanos;
use crate::world::{MS, SECOND};

/// The load is that of the last so many slots.
const SLOT: Nanos = 250 * MS;
const WINDOW_SLOTS: u64 = 8;
/// How long after QUIC the driver tries TCP.
pub const FALLBACK_DELAY: Nanos = 250 * MS;
/// What a sender puts out before it hears of any loss.
const FIRST_FLIGHT_BYTES: u64 = 14_480;
/// A message is given up on, or gets through, within this time.
const LONGEST_DELAY: Nanos = 30 * SECOND;

/// A packet that is sent until it gets through, with a time-out that doubles.
struct Flight {
    bytes: u64,
    timeout: Nanos,
    /// The copies that each time-out sends.
    copies: u32,
}

/// The SYN, and the TLS hello with the acknowledgements that a visit needs. If the line's queue charged more
/// for those than this does, it would be given more callers than it can carry, and would grow without end.
const TCP_DIAL: [Flight; 2] = [
    Flight { bytes: 60, timeout: SECOND, copies: 1 },
    Flight { bytes: HANDSHAKE_BYTES + SEGMENT_OVERHEAD_BYTES, timeout: 300 * MS, copies: 1 },
];
/// A caller pads its first two flights.
const QUIC_DIAL: [Flight; 2] = [const { Flight { bytes: 1_260, timeout: 300 * MS, copies: 2 } }; 2];

/// When each packet is sent, counted from the first, and its bytes.
type Sends = Vec<(Nanos, u64)>;

pub struct Overflow {
    /// The bytes offered in each slot from `first_slot` on, which may lie ahead.
    offered: VecDeque<u64>,
    first_slot: u64,
    /// Until when each connection waits for a packet that was lost.
    stalled: BTreeMap<PeerId, Nanos>,
    /// Until when the host's kernel ignores new TCP callers.
    swamped_until: Nanos,
    /// What strangers offer beside that.
    pub flood_bits_per_s: u64,
    rng: SmallRng,
}

impl Overflow {
    pub fn new(rng: SmallRng) -> Self {
        Self {
            offered: VecDeque::new(),
            first_slot: 0,
            stalled: BTreeMap::new(),
            swamped_until: 0,
            flood_bits_per_s: 0,
            rng,
        }
    }

    fn advance(&mut self, now: Nanos) {
        let first = (now / SLOT + 1).saturating_sub(WINDOW_SLOTS);
        self.offered.drain(..self.offered.len().min((first - self.first_slot) as usize));
        self.first_slot = first;
    }

    fn loss(&mut self, now: Nanos, bits_per_s: u64) -> f64 {
        self.advance(now);
        let [carried, flood] =
            [bits_per_s, self.flood_bits_per_s].map(|rate| rate / 8 * WINDOW_SLOTS * SLOT / SECOND);
        let offered = flood + self.offered.iter().take(WINDOW_SLOTS as usize).sum::<u64>();
        offered.saturating_sub(carried) as f64 / offered.max(1) as f64
    }

    /// The bytes that it has lately dropped in a second.
    pub fn dropped_per_s(&self, now: Nanos, bits_per_s: u64) -> u64 {
        // The window's last slot is not over yet.
        let first = (now / SLOT + 1).saturating_sub(WINDOW_SLOTS);
        let slots = (self.first_slot..now / SLOT).zip(&self.offered);
        let offered: u64 = slots.filter(|(slot, _)| *slot >= first).map(|(_, bytes)| bytes).sum();
        (offered * (SECOND / SLOT) / (WINDOW_SLOTS - 1)).saturating_sub(bits_per_s / 8)
    }

    fn book(&mut self, now: Nanos, sends: Sends, until: Nanos) {
        for (at, bytes) in sends.into_iter().filter(|(at, _)| *at <= until) {
            let slot = ((now + at) / SLOT - self.first_slot) as usize;
            self.offered.resize(self.offered.len().max(slot + 1), 0);
            self.offered[slot] += bytes;
        }
    }

    /// When the last of these flights gets through, or a time past the `limit`.
    fn send(
        &mut self,
        flights: &[Flight],
        loss: f64,
        (mut at, limit): (Nanos, Nanos),
        sends: &mut Sends,
    ) -> Nanos {
        for flight in flights {
            let (mut timeout, mut copies) = (flight.timeout, 1);
            while at <= limit {
                sends.push((at, flight.bytes * u64::from(copies)));
                if loss == 0.0 || (0..copies).any(|_| !self.rng.random_bool(loss)) {
                    break;
                }
                (at, timeout, copies) = (at + timeout, 2 * timeout, flight.copies);
            }
        }
        at
    }

    /// The delay of a dial that tries these transports, and the one that wins. `None` if the caller gives up first.
    pub fn dial(
        &mut self,
        now: Nanos,
        bits_per_s: u64,
        transports: &[Transport],
    ) -> Option<(Nanos, Transport)> {
        let (loss, limit) = (self.loss(now, bits_per_s), DIAL_TIMEOUT.as_nanos() as Nanos);
        let mut sends = Sends::new();
        let ends = (0..).zip(transports).map(|(place, &transport)| {
            let flights = if transport == Transport::Quic { &QUIC_DIAL } else { &TCP_DIAL };
            (self.send(flights, loss, (place * FALLBACK_DELAY, limit), &mut sends), transport)
        });
        let winner = ends.min().filter(|(delay, _)| *delay <= limit);
        self.book(now, sends, winner.map_or(limit, |(delay, _)| delay));
        winner
    }

    /// Whether a datagram gets through. Its sender repeats it by itself.
    pub fn passes(&mut self, now: Nanos, bits_per_s: u64, bytes: u64) -> bool {
        let loss = self.loss(now, bits_per_s);
        self.book(now, vec![(0, bytes)], 0);
        loss == 0.0 || !self.rng.random_bool(loss)
    }

    pub fn on_swamped(&mut self, now: Nanos) {
        self.swamped_until = now + SWAMPED_FOR.as_nanos() as Nanos;
    }

    pub fn is_swamped(&self, now: Nanos) -> bool {
        now < self.swamped_until
    }

    /// The delay until a caller that has `waited` so long sends its next SYN. `None` if it gives up first.
    pub fn ignore_syn(&mut self, now: Nanos, waited: Nanos) -> Option<Nanos> {
        let [syn, _] = TCP_DIAL;
        self.advance(now);
        self.book(now, vec![(0, syn.bytes)], 0);
        Some(waited + syn.timeout)
            .filter(|delay| waited + delay <= DIAL_TIMEOUT.as_nanos() as Nanos)
    }

    /// The delay of a message on a connection. `None` if it goes straight on, with none before it.
    pub fn message(
        &mut self,
        now: Nanos,
        bits_per_s: u64,
        peer: PeerId,
        bytes: u64,
    ) -> Option<Nanos> {
        let (loss, mut sends) = (self.loss(now, bits_per_s), Sends::new());
        let flight = Flight { bytes: bytes.min(FIRST_FLIGHT_BYTES), timeout: 300 * MS, copies: 1 };
        let delay = self.send(&[flight], loss, (0, LONGEST_DELAY), &mut sends);
        self.book(now, sends, delay);
        let after_last = self.stalled.get(&peer).map_or(now, |until| now.max(until + 1));
        let until = after_last.max(now + delay);
        (delay > 0 || self.stalled.contains_key(&peer)).then(|| {
            self.stalled.insert(peer, until);
            until - now
        })
    }

    /// A message that was delayed has got through.
    pub fn on_repeated(&mut self, now: Nanos, peer: PeerId) {
        self.stalled.extract_if(peer..=peer, |_, until| *until <= now).for_each(drop);
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn a_dial_that_gets_no_reply_costs_what_a_real_one_does() {
        let cost = |transports: &[Transport]| {
            let mut line = Overflow::new(SmallRng::seed_from_u64(1));
            line.offered.push_back(1);
            assert_eq!(line.dial(0, 0, transports), None);
            line.offered.iter().sum::<u64>() - 1
        };
        assert_eq!(
            [cost(&[Transport::Quic, Transport::Tcp]), cost(&[Transport::Tcp])],
            [11_580, 240]
        );
    }

    #[test]
    fn a_full_line_lets_no_more_callers_through_than_it_can_carry() {
        const BITS_PER_S: u64 = 1_500_000;
        const SECONDS: u64 = 120;
        for per_s in [250, 300, 400, 1_000] {
            let mut line = Overflow::new(SmallRng::seed_from_u64(1));
            let dial = |number| line.dial(number * SECOND / per_s, BITS_PER_S, &[Transport::Tcp]);
            let callers = (0..SECONDS * per_s).filter_map(dial).count() as u64;
            let bits = 8 * callers * crate::line::on_the_wire(HANDSHAKE_BYTES);
            assert!(bits <= SECONDS * BITS_PER_S, "{callers} callers at {per_s} a second");
        }
    }

    #[test]
    fn a_caller_that_is_ignored_sends_four_syns() {
        let (mut line, mut waited) = (Overflow::new(SmallRng::seed_from_u64(1)), 0);
        while let Some(delay) = line.ignore_syn(waited, waited) {
            waited += delay;
        }
        assert_eq!(waited, (1 + 2 + 4) * SECOND);
    }

    #[test]
    fn lost_messages_keep_their_order() {
        let mut line = Overflow::new(SmallRng::seed_from_u64(1));
        let arrivals = (0..50).map(|at| at + line.message(at, 8_000, PeerId(1), 500).unwrap_or(0));
        let arrivals = Vec::from_iter(arrivals);
        assert!(arrivals.is_sorted() && arrivals[3] == 3 && arrivals[49] > SECOND, "{arrivals:?}");
    }
}
