//! Estimates of how soon each peer delivers, and of what this node's own line carries.

use std::time::Duration;

use crate::limits::{
    FIRST_RATE, HEDGE_AFTER, LEAST_WINDOW_BYTES, MESSAGES_PER_SAMPLE, SLOWEST_LINE,
    USUAL_SLICE_BYTES,
};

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

/// The highest rate at which bundles have come from all peers together, during this catch-up.
///
/// A second copy would wait in the node's own line behind all that it has asked for. This says for
/// how long, so that a node whose line is full does not take that for a fault of its peers.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Downlink {
    bytes_per_second: u64,
    /// The sample that is being taken. It is long enough to even out bursts.
    bytes: u64,
    busy: Duration,
    delivered_at: Duration,
    longest_message: usize,
    /// The line counts as full until then, when the next part would be well overdue.
    pub full_until: Duration,
}

impl Downlink {
    pub fn on_delivery(&mut self, now: Duration, due: Duration, bytes: usize) {
        self.busy += now.saturating_sub(due.max(self.delivered_at));
        (self.bytes, self.delivered_at) = (self.bytes + bytes as u64, now);
        self.longest_message = self.longest_message.max(bytes);
        // Messages count only once they are whole, so a few long ones that end together look like a quick line.
        let is_even = self.bytes >= bytes as u64 * MESSAGES_PER_SAMPLE[0] as u64;
        if self.busy >= HEDGE_AFTER && (is_even || self.bytes_per_second == 0) {
            let rate = self.bytes * 1_000 / self.busy.as_millis() as u64;
            self.bytes_per_second = self.bytes_per_second.max(rate);
            (self.bytes, self.busy) = (0, Duration::ZERO);
        }
        self.full_until = now + self.time_for(self.longest_message) * 3;
    }

    pub fn time_for(self, bytes: usize) -> Duration {
        Duration::from_millis(bytes as u64 * 1_000 / self.bytes_per_second.max(SLOWEST_LINE))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_messages_that_end_together_do_not_pass_for_a_quick_line() {
        // Ten flows share 1 MB/s, so their messages end within half a second in every 1.6 s.
        let mut downlink = Downlink::default();
        for message in 0..100 {
            let now = Duration::from_millis(message / 10 * 1_600 + 1_150 + message % 10 * 50);
            downlink.on_delivery(now, Duration::ZERO, 160_000);
        }
        assert!((900_000..1_500_000).contains(&downlink.bytes_per_second), "{downlink:?}");
    }
}
