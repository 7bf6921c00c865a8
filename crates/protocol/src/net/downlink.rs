//! Judges whether a provider's callers are filling its downlink.

use std::time::Duration;

use crate::limits::{BUSY_BURST, BUSY_FOR, BUSY_PERCENT};

/// It counts what the crowd sends. Members and the full node send the same on any day, and must find room.
pub(crate) struct Downlink {
    /// The bytes a second above which the line is busy.
    rate: u64,
    /// When a line of that rate would have carried all the bytes so far.
    free_at: Duration,
    busy_until: Duration,
}

impl Downlink {
    pub fn new(line_rate: u64) -> Self {
        let rate = (line_rate / 100 * BUSY_PERCENT).max(1);
        Self { rate, free_at: Duration::ZERO, busy_until: Duration::ZERO }
    }

    pub fn count(&mut self, now: Duration, bytes: u64) {
        let takes = Duration::from_secs_f64(bytes as f64 / self.rate as f64);
        self.free_at = self.free_at.max(now) + takes;
        if self.free_at > now + BUSY_BURST {
            self.free_at = now + BUSY_BURST;
            self.on_full(now);
        }
    }

    pub fn on_full(&mut self, now: Duration) {
        self.busy_until = now + BUSY_FOR;
    }

    pub fn is_busy(&self, now: Duration) -> bool {
        now < self.busy_until
    }

    pub fn busy_until(&self) -> Duration {
        self.busy_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers a line of a megabyte a second so many percent for a minute.
    fn offered(percent: u64) -> (Downlink, Duration) {
        let mut line = Downlink::new(1_000_000);
        let times = (0..6_000).map(|step| Duration::from_millis(10 * step));
        times.clone().for_each(|now| line.count(now, 100 * percent));
        (line, times.max().unwrap())
    }

    #[test]
    fn a_line_is_busy_above_seventy_percent_and_not_for_long_after() {
        let (calm, now) = offered(68);
        assert!(!calm.is_busy(now));
        for percent in [75, 1_000] {
            let (full, now) = offered(percent);
            assert!(full.is_busy(now) && !full.is_busy(now + BUSY_FOR));
        }
    }
}
