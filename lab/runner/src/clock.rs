//! The time of a run.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use kestrel_scenario::Millis;
use tokio::time::Instant;

pub fn unix_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

/// The second of the run that a reading at about its end is for.
pub fn second_before(at: Millis) -> u64 {
    at.saturating_sub(500) / 1000
}

/// Milliseconds since time zero. It reads 0 until then.
#[derive(Clone, Default)]
pub struct Stopwatch(Arc<OnceLock<Zero>>);

struct Zero {
    unix_ms: u64,
    /// One moment by both clocks. Time zero itself may be older than this machine's boot.
    anchor: (Instant, u64),
}

impl Stopwatch {
    /// Sets time zero, once.
    pub fn start_at(&self, zero_unix_ms: u64) {
        self.0.get_or_init(|| Zero { unix_ms: zero_unix_ms, anchor: (Instant::now(), unix_ms()) });
    }

    pub fn now(&self) -> Millis {
        self.0.get().map_or(0, |zero| self.at_unix_ms(zero.now_unix_ms()))
    }

    /// Nothing, unless time zero is set and lies ahead.
    pub fn until_zero(&self) -> Duration {
        Duration::from_millis(
            self.0.get().map_or(0, |it| it.unix_ms.saturating_sub(it.now_unix_ms())),
        )
    }

    pub fn at_unix_ms(&self, unix_ms: u64) -> Millis {
        self.0.get().map_or(0, |zero| unix_ms.saturating_sub(zero.unix_ms))
    }

    /// Returns at once if time zero is not set.
    pub async fn sleep_until(&self, at: Millis) {
        let left = self.0.get().map_or(0, |z| (z.unix_ms + at).saturating_sub(z.now_unix_ms()));
        if left > 0 {
            tokio::time::sleep(Duration::from_millis(left)).await;
        }
    }
}

impl Zero {
    fn now_unix_ms(&self) -> u64 {
        self.anchor.1 + self.anchor.0.elapsed().as_millis() as u64
    }
}
