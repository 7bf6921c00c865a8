//! How long a provider has held the figures back.

use std::time::Duration;

use super::{Situation, Wait};
use crate::limits::{ANSWERING_PATIENCE, PATIENCE_TICK};

/// A stopwatch that runs only while the node is online, has room on its line and waits for the provider. It stands
/// while the provider is away, and does not start again at its return, so no liar gains by coming and going.
#[derive(Default)]
pub(super) struct Patience {
    total: Duration,
    /// Since the provider last answered, or the node last came online.
    silence: Duration,
    /// The answer that it waits for.
    awaited: (Duration, u32),
    /// When it was last read, if it is running, and the hosts' time then.
    read_at: Option<(Duration, Duration)>,
}

impl Patience {
    /// Counts the time since the last call, if it has run since then. It runs while there is a `wait`.
    /// Gives the time at which to call again.
    pub fn read(&mut self, wait: Option<Wait>, situation: &Situation) -> Option<Duration> {
        let (now, hosts_time) = (situation.now, situation.hosts_time());
        let read_at = std::mem::replace(&mut self.read_at, wait.map(|_| (now, hosts_time)));
        let is_new =
            std::mem::replace(&mut self.awaited, (wait?.since, wait?.height)) != self.awaited;
        match read_at {
            Some((at, _)) if at < situation.online_since => self.silence = Duration::ZERO,
            Some((_, earlier)) => {
                // A longer step is a sleep that the node has yet to report.
                let step = hosts_time.saturating_sub(earlier).min(2 * PATIENCE_TICK);
                (self.total, self.silence) = (self.total + step, self.silence + step);
            }
            None => {}
        }
        if is_new {
            self.silence = Duration::ZERO;
        }
        Some(now + PATIENCE_TICK)
    }

    pub fn total(&self) -> Duration {
        self.total
    }

    /// Whether the provider has been silent for this long, or has drawn its answers out.
    pub fn has_run_out(&self, silence: Duration) -> bool {
        self.silence >= silence || self.total >= ANSWERING_PATIENCE
    }
}
