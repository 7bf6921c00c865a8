//! How long a provider has held the figures back.

use std::time::Duration;

use super::{Calls, Situation};
use crate::limits::{ANSWERING_PATIENCE, PATIENCE_TICK};

/// A stopwatch that runs only while the node is online and waits for the provider. It stands while the
/// provider is away, and does not start again at its return, so no liar gains by coming and going.
#[derive(Default)]
pub(super) struct Patience {
    total: Duration,
    /// Since the provider last answered, or the node last came online.
    silence: Duration,
    /// Since the stopwatch last began to run.
    stretch: Duration,
    /// When it was last read, if it is running.
    read_at: Option<Duration>,
}

impl Patience {
    /// Counts the time since the last call, if it has run since then.
    pub fn run<P>(&mut self, situation: &Situation, calls: &mut Calls<P>) {
        let now = situation.now;
        match self.read_at.replace(now) {
            Some(at) if at < situation.online_since => {
                (self.silence, self.stretch) = Default::default()
            }
            Some(at) => {
                // A longer step is a sleep that the node has yet to report.
                let step = now.saturating_sub(at).min(2 * PATIENCE_TICK);
                (self.total, self.silence) = (self.total + step, self.silence + step);
                self.stretch += step;
            }
            None => self.stretch = Duration::ZERO,
        }
        calls.wake_at(now + PATIENCE_TICK);
    }

    pub fn stop(&mut self) {
        self.read_at = None;
    }

    pub fn answered(&mut self) {
        self.silence = Duration::ZERO;
    }

    pub fn total(&self) -> Duration {
        self.total
    }

    pub fn stretch(&self) -> Duration {
        self.read_at.map_or(Duration::ZERO, |_| self.stretch)
    }

    /// Whether the provider has been silent for this long, or has drawn its answers out.
    pub fn has_run_out(&self, silence: Duration) -> bool {
        self.silence >= silence || self.total >= ANSWERING_PATIENCE
    }
}
