//! Notices a slow line by its handshakes, which fill it before any message has come.

use std::time::Duration;

use crate::limits::{SLOW_HANDSHAKE, SLOW_HANDSHAKES, SLOW_HANDSHAKES_COUNT_FOR};

/// One quick handshake clears the line of the suspicion, so slow hosts alone can't keep it up.
#[derive(Default)]
pub(super) struct Handshakes {
    /// How long the last few took, and when the last ended.
    times: [Duration; SLOW_HANDSHAKES],
    ended_at: Duration,
}

impl Handshakes {
    pub fn add(&mut self, now: Duration, took: Duration) {
        self.times.rotate_right(1);
        (self.times[0], self.ended_at) = (took, now);
    }

    pub fn expire(&mut self, now: Duration) {
        if now >= self.ended_at + SLOW_HANDSHAKES_COUNT_FOR {
            self.times = Default::default();
        }
    }

    pub fn time(&self) -> Duration {
        self.times.into_iter().min().filter(|time| *time > SLOW_HANDSHAKE).unwrap_or_default()
    }
}
