//! Small timers over elapsed time.

use std::time::Duration;

use crate::limits::FIRST_RETRY;
use crate::outbox::Outbox;

/// When one part of the machine next has work. That part sets it again each time it runs.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Alarm(Duration);

impl Alarm {
    pub fn ring(&mut self) {
        self.0 = Duration::ZERO;
    }

    pub fn set(&mut self, at: Duration) {
        self.0 = self.0.min(at);
    }

    /// Whether `at` has come. If not, the alarm rings then.
    pub fn reached(&mut self, now: Duration, at: Duration) -> bool {
        if now < at {
            self.set(at);
        }
        now >= at
    }

    /// Whether it is ringing, and silences it if so.
    pub fn take(&mut self, now: Duration) -> bool {
        let due = self.0 <= now;
        if due {
            self.0 = Duration::MAX;
        }
        due
    }

    pub fn at(self) -> Duration {
        self.0
    }
}

/// Spaces attempts ever further apart, with jitter.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Backoff {
    pub next: Duration,
    pub attempts: u8,
}

impl Backoff {
    pub fn attempt(&mut self, out: &mut Outbox, longest: Duration) {
        let wait = (FIRST_RETRY * (1 << self.attempts)).min(longest);
        self.next = out.now + out.jitter(wait);
        self.attempts = (self.attempts + 1).min(12);
    }

    /// The next wait is short again. The present one still runs out.
    pub fn succeeded(&mut self) {
        self.attempts = 0;
    }
}

/// A token bucket that starts full.
#[derive(Clone, Copy, Debug, Default)]
pub struct Allowance {
    full_at: Duration,
}

impl Allowance {
    /// Takes `count` tokens, if there are that many.
    pub fn take(&mut self, now: Duration, count: u32, burst: u32, interval: Duration) -> bool {
        let full_at = self.full_at.max(now) + interval * count;
        let allowed = full_at <= now + interval * burst;
        if allowed {
            self.full_at = full_at;
        }
        allowed
    }
}
