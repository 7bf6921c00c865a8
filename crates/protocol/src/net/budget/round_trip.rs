//! The line's round trip, without the node's own queue.
//!
//! A slower line and a longer round trip both lower the rate, and look alike for as long as bytes are on their way.
//! So calls that wait long let the line run empty and sound it: once, and again whenever the rate has halved.

use std::time::Duration;

use crate::limits::{CALLS_ROUND_TRIPS, QUICK_SAMPLE, SLOW_HANDSHAKES};

/// What a sounding found. Others' traffic or liars can lengthen it, so it stands only if it brings more speed.
struct Sounded {
    time: Duration,
    /// Once so many more bytes have come, the line must have this rate.
    trial_bytes: usize,
    least_rate: u64,
    /// The handshakes in a row that have since taken under half of the time.
    quick_handshakes: usize,
}

#[derive(Default)]
pub(super) struct RoundTrip {
    /// The least of any handshake on this line, since a queue lengthens the others.
    least: Option<Duration>,
    sounded: Option<Sounded>,
    /// The highest rate since the last sounding.
    best_rate: Option<u64>,
}

impl RoundTrip {
    pub fn time(&self) -> Duration {
        self.sounded.as_ref().map(|it| it.time).max(self.least).unwrap_or_default()
    }

    pub fn is_in_doubt(&self, rate: u64) -> bool {
        self.best_rate.is_none_or(|best| 2 * rate <= best)
    }

    pub fn on_handshake(&mut self, took: Duration) {
        self.least = Some(self.least.map_or(took, |least| least.min(took)));
        self.sounded.take_if(|it| {
            it.quick_handshakes = if 2 * took < it.time { it.quick_handshakes + 1 } else { 0 };
            it.quick_handshakes == SLOW_HANDSHAKES
        });
    }

    pub fn on_sounded(&mut self, time: Duration, rate: u64) {
        let window = (rate as f64 * (time * CALLS_ROUND_TRIPS).as_secs_f64()) as usize;
        let (trial_bytes, least_rate) = (2 * (window + QUICK_SAMPLE.0), rate * 3 / 2);
        self.sounded = Some(Sounded { time, trial_bytes, least_rate, quick_handshakes: 0 });
        self.best_rate = Some(rate);
    }

    /// So many bytes have come, and the line is taken to have this rate.
    pub fn follow(&mut self, bytes: usize, rate: u64) {
        self.best_rate = self.best_rate.map(|best| best.max(rate));
        self.sounded.take_if(|it| {
            it.trial_bytes = it.trial_bytes.saturating_sub(bytes);
            it.trial_bytes == 0 && rate < it.least_rate
        });
    }
}
