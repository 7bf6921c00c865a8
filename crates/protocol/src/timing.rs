//! Small timers over elapsed time.

use std::time::Duration;

use rand::Rng;

use crate::limits::{
    ARREARS_DECAY, CHRONIC_LATENESS, FIRST_LATENESS, FIRST_RETRY, LONGEST_ARREARS,
    LONGEST_LATE_BURST, LONGEST_LATENESS, OVERLOADED_FROM,
};

/// When one part of the machine next has work. That part sets it again each time it runs.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Alarm(Duration);

impl Alarm {
    pub fn silent() -> Self {
        Self(Duration::MAX)
    }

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

/// How late the machine is run, on average, for its own deadlines.
///
/// On a processor that is full, replies wait unread and every peer seems slow. Turning to others
/// would add to the work that is the cause. This paces only retries, and never what is shown.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Lateness {
    /// The deadline that the driver was last given.
    due: Option<Duration>,
    mean: Duration,
    /// The sum of recent delays, and the time of the input at which that was last counted.
    arrears: Duration,
    counted_at: Duration,
}

impl Lateness {
    pub fn expect(&mut self, due: Duration) {
        self.due = Some(due);
    }

    /// A deadline that the computer has slept through says nothing of its processor.
    pub fn forget_deadline(&mut self) {
        self.due = None;
    }

    pub fn on_input(&mut self, now: Duration, has_slept: bool) {
        let passed = now.saturating_sub(std::mem::replace(&mut self.counted_at, now));
        self.arrears = self.arrears.saturating_sub(passed / ARREARS_DECAY);
        if let Some(due) = self.due.take_if(|due| *due <= now) {
            // It takes a few in a row to count in full, so that one pause changes nothing.
            let most = (FIRST_LATENESS + self.mean * 8).min(LONGEST_LATENESS);
            let delay = (now - due).min(most);
            self.mean = (self.mean * 3 + delay) / 4;
            // However often a laptop naps, that does not show that it is overloaded.
            if !has_slept {
                self.arrears =
                    (self.arrears + delay.saturating_sub(CHRONIC_LATENESS)).min(LONGEST_ARREARS);
            }
        }
    }

    /// A wait for a peer, made long enough for the `turns` that this node's own part takes.
    pub fn stretch(self, wait: Duration, turns: u32) -> Duration {
        wait.max(self.mean * turns)
    }

    /// How much of its line's time a node may fill in one turn, where a punctual one may fill `burst`. Its next
    /// turn comes late, and the line would stand idle until then.
    pub fn burst(self, burst: Duration) -> Duration {
        if self.is_chronic() { self.mean.min(LONGEST_LATE_BURST).max(burst) } else { burst }
    }

    /// Whether the node's own processor, more than its peers, sets the pace.
    pub fn is_chronic(self) -> bool {
        self.mean > CHRONIC_LATENESS
    }

    /// Whether that has lasted. Unlike the mean, this outlasts the lull between two blocks.
    pub fn is_overloaded(self) -> bool {
        self.arrears > OVERLOADED_FROM
    }
}

/// Between half of `wait` and all of it, so that a fleet does not act in step.
pub(crate) fn jitter(rng: &mut impl Rng, wait: Duration) -> Duration {
    wait.mul_f64(rng.random_range(0.5..1.0))
}

/// Spaces attempts ever further apart, with jitter.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Backoff {
    pub next: Duration,
    pub attempts: u8,
}

impl Backoff {
    pub const NEW: Self = Self { next: Duration::ZERO, attempts: 0 };

    /// Whether the last attempt has not succeeded, and the wait after it has yet to run out.
    pub fn is_backing_off(self, now: Duration) -> bool {
        self.attempts > 0 && now < self.next
    }

    pub fn attempt(&mut self, now: Duration, rng: &mut impl Rng, longest: Duration) {
        let wait = (FIRST_RETRY * (1 << self.attempts)).min(longest);
        self.next = now + jitter(rng, wait);
        self.attempts = (self.attempts + 1).min(12);
    }

    /// Skips the waits that are shorter than this.
    pub fn grow_to(&mut self, least: Duration) {
        self.attempts = self.attempts.max(least.div_duration_f32(FIRST_RETRY).log2() as u8);
    }

    /// Whether the last wait was already the longest.
    pub fn has_grown_to(self, longest: Duration) -> bool {
        FIRST_RETRY * (1 << self.attempts) >= longest * 2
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
