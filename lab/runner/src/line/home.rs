//! What the home world adds to a line: loss, headers, a router, and a window on each TCP stream.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_scenario::flow::{Flow, Nanos, Path};
use kestrel_scenario::{Line, Router, Tcp};
use rand::Rng;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::Listeners;

/// A caller's first bytes are its card, which describes its line and says whether it is a server. The
/// callee's window and front need that, and a socket does not say who is calling.
pub const CARD_BYTES: usize = 40;
/// A card begins with this. A stray caller from another run on the machine sends none.
const CARD_MARK: &[u8] = b"kst line";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Home {
    pub line: Line,
    pub router: Router,
    pub tcp: Tcp,
    pub listeners: Listeners,
}

impl Home {
    pub fn card(&self, is_server: bool) -> Vec<u8> {
        let line = postcard::to_stdvec(&(self.line, is_server)).expect("a line is plain data");
        let mut card = [CARD_MARK, &line].concat();
        card.resize(CARD_BYTES, 0);
        card
    }

    /// How long after a dial the caller sends the hello that gets through. Without `with_delay`,
    /// only the time that losses cost.
    pub fn time_to_connect(&self, to: &Line, with_delay: bool, rng: &mut impl Rng) -> Duration {
        let path = Path::new(&self.line, to);
        let elsewhere = path.round_trip / 2 + if with_delay { 0 } else { path.round_trip };
        Duration::from_nanos(path.time_to_hello(self.tcp.into(), rng) - elsewhere)
    }

    pub fn sender(&self, to: &Line, now: Instant) -> Sender {
        Sender {
            flow: Flow::new(self.tcp.into(), Path::new(&self.line, to)),
            held: VecDeque::new(),
            written: 0,
            origin: now,
            clock: 0,
        }
    }
}

pub fn read_card(card: &[u8]) -> Option<(Line, bool)> {
    let is_sound =
        |(line, _): &(Line, bool)| line.down_mbit >= 1e-6 && (0.0..1.0).contains(&line.loss);
    postcard::from_bytes(card.strip_prefix(CARD_MARK)?).ok().filter(is_sound)
}

/// Holds a stream's bytes until a [`Flow`] says that the receiver can read them.
pub struct Sender {
    flow: Flow,
    /// The end of the stream, from the first byte that is not delivered.
    held: VecDeque<u8>,
    written: u64,
    origin: Instant,
    /// The flow's own time since `origin`. It steps through every moment that a late timer has
    /// passed over, so that timers do not set the flow's rate.
    clock: Nanos,
}

/// Segments that leave together.
pub struct Burst {
    /// Their bytes on the wire, with headers, lost ones and repeats.
    pub cost: usize,
    /// What the receiver can read once they are there.
    pub readable: Vec<u8>,
}

impl Sender {
    /// The flow must have [sent](Self::send) all that was due by `now`.
    pub fn write(&mut self, bytes: &[u8], now: Instant) {
        self.clock = self.clock.max(self.nanos(now));
        self.held.extend(bytes);
        self.written = self.flow.write(bytes.len() as u64);
    }

    /// The bytes that have never been sent.
    pub fn unsent(&self) -> usize {
        (self.written - self.flow.sent()) as usize
    }

    /// `None` if all that was written is delivered.
    pub fn due(&self) -> Option<Instant> {
        Some(self.origin + Duration::from_nanos(self.flow.due()?.max(self.clock)))
    }

    /// Sends the segments that are due by `now`, until they cost `most` bytes. `wait` says how long
    /// the uplink takes to send so many more of this stream's bytes.
    pub fn send(
        &mut self,
        now: Instant,
        most: usize,
        rng: &mut impl Rng,
        wait: impl Fn(usize) -> Duration,
    ) -> Option<Burst> {
        let (now, mut cost) = (self.nanos(now), 0);
        while let Some(due) = self.flow.due().filter(|&due| due <= now && cost < most) {
            let at = self.clock.max(due);
            self.clock = at;
            self.flow.transmit(at, rng, |bytes| {
                cost += bytes as usize;
                at + wait(cost).as_nanos() as Nanos
            });
        }
        let readable = self.held.len() - (self.written - self.flow.delivered()) as usize;
        let readable = self.held.drain(..readable).collect();
        if self.held.is_empty() {
            self.held = VecDeque::new();
        }
        (cost > 0).then_some(Burst { cost, readable })
    }

    fn nanos(&self, at: Instant) -> Nanos {
        (at - self.origin).as_nanos() as Nanos
    }
}
