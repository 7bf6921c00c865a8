//! The receiving side of a line: a token bucket that hands out turns.

use std::time::Duration;

use tokio::time::Instant;

/// How much idle time the bucket keeps. It covers a late timer, and lets a lone chunk through
/// without one: the sender's uplink has already charged for that chunk's time on the wire.
const BURST: Duration = Duration::from_millis(4);

pub struct Downlink {
    bytes_per_s: f64,
    /// When all that was booked has been paid for.
    free_at: Instant,
}

impl Downlink {
    pub fn new(bytes_per_s: u64, now: Instant) -> Self {
        Self { bytes_per_s: bytes_per_s as f64, free_at: now }
    }

    pub fn set_speed(&mut self, bytes_per_s: u64) {
        self.bytes_per_s = bytes_per_s as f64;
    }

    /// The bytes that are booked and not yet through.
    pub fn backlog(&self, now: Instant) -> usize {
        (self.free_at.saturating_duration_since(now).as_secs_f64() * self.bytes_per_s) as usize
    }

    /// Books the line for `len` bytes, and says until when they must be held back, if at all.
    /// A socket holds one booking at a time, so busy sockets take turns.
    pub fn book(&mut self, len: usize, now: Instant) -> Option<Instant> {
        let cost = Duration::from_secs_f64(len as f64 / self.bytes_per_s);
        self.free_at = self.free_at.max(now) + cost;
        (self.free_at > now + BURST).then(|| self.free_at - BURST)
    }
}
