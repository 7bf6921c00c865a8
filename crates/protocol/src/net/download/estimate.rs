//! Estimates of how soon each peer delivers.

use std::time::Duration;

use crate::limits::{FIRST_RATE, HEDGE_AFTER, LEAST_WINDOW_BYTES, USUAL_SLICE_BYTES};

/// Recent bytes over the time that they took. Each sample leaves three quarters of the past.
///
/// The time includes every queue on the way, whether in the peer, in this node's own line or
/// before its processor.
#[derive(Clone, Copy, Debug)]
pub(super) struct Rate {
    bytes: u64,
    nanos: u64,
}

impl Default for Rate {
    fn default() -> Self {
        let bytes = USUAL_SLICE_BYTES as u64;
        Self { bytes, nanos: bytes * 1_000_000_000 / FIRST_RATE }
    }
}

impl Rate {
    /// It takes a few slow samples in a row to count in full, so that one pause changes little.
    pub fn sample(&mut self, bytes: usize, time: Duration) {
        let time = time.min(HEDGE_AFTER + self.time_for(bytes) * 4);
        self.bytes = (self.bytes * 3 / 4 + bytes as u64).max(1);
        self.nanos = (self.nanos * 3 / 4 + time.as_nanos() as u64).max(1);
    }

    pub fn time_for(self, bytes: usize) -> Duration {
        Duration::from_micros((bytes as u64).saturating_mul(self.nanos / 1_000) / self.bytes)
    }

    fn bytes_in(self, time: Duration) -> usize {
        (self.bytes.saturating_mul(time.as_nanos() as u64) / self.nanos) as usize
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Estimate {
    /// The shortest that has been seen, so that no queue is counted in it.
    pub round_trip: Duration,
    pub rate: Rate,
    pub delivered_at: Duration,
    delivered_bytes: usize,
    /// Since its last delivery, it has sat this long on pieces that others then supplied.
    pub wasted: Duration,
    /// When `wasted` last grew, or was cleared.
    counted_at: Duration,
}

impl Estimate {
    pub fn new(round_trip: Duration) -> Self {
        Self { round_trip, ..Self::default() }
    }

    /// How long it has now sent nothing, although a reply could have come from `due` on.
    pub fn silence(&self, now: Duration, due: Duration) -> Duration {
        now.saturating_sub(due.max(self.counted_at))
    }

    pub fn on_delivery(&mut self, now: Duration, bytes: usize) {
        self.delivered_bytes = self.delivered_bytes.saturating_add(bytes);
        (self.delivered_at, self.counted_at, self.wasted) = (now, now, Duration::ZERO);
    }

    /// Another peer has supplied a piece that this one could have from `due` on.
    pub fn on_lost_race(&mut self, now: Duration, due: Duration) {
        self.wasted += self.silence(now, due);
        self.counted_at = now;
    }

    pub fn has_failed(&self) -> bool {
        self.wasted >= HEDGE_AFTER
    }

    /// The bytes to keep asked of it: twice what it delivers in a round trip, as in BBR. While the
    /// line has room the windows double in each round trip, and once it is full they add up to
    /// twice what it holds.
    pub fn window(&self) -> usize {
        // The first replies find the line empty, so the window opens as in TCP's slow start.
        let most = LEAST_WINDOW_BYTES.saturating_add(self.delivered_bytes);
        match self.has_failed() {
            true => 1,
            false => self.rate.bytes_in(self.round_trip * 2).clamp(LEAST_WINDOW_BYTES, most),
        }
    }
}
