//! The node's own clock, which is the system's less any offset that the owner has accepted.
//!
//! An offset that is too large would make old blocks recent. So it is measured against the latest of the
//! providers' clocks, and is dropped at any sign that the system clock has been set.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::roster::Roster;
use super::watch::Watch;
use crate::Now;
use crate::limits::MINER_CLOCK_SLACK;

/// What a node keeps across restarts once its owner has accepted the providers' time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockOffset {
    /// How many seconds the system clock is ahead.
    pub ahead_s: u64,
    /// A time that the system clock has reached. If it says less, it has been set back.
    pub seen_unix: u64,
}

/// Why a node does not accept the providers' time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClockRefusal {
    #[error("the node is still asking the providers: try again in a few seconds")]
    Asking,
    #[error(
        "only {heard} of {roster} providers can be heard, and it takes most of them: set this computer's clock instead"
    )]
    TooFewHeard { heard: usize, roster: usize },
    #[error("this computer's clock is not over a minute ahead of every provider's")]
    NotAhead,
}

/// The clocks of the providers that are heard and not blamed, earliest first.
pub(super) fn credible_clocks(
    now: Duration,
    roster: &Roster,
    read: impl Fn(&Watch) -> Option<Duration>,
) -> Vec<Duration> {
    let credible = roster.iter().filter(|(_, watch)| watch.is_credible(now));
    let mut clocks = Vec::from_iter(credible.filter_map(|(_, watch)| read(watch)));
    clocks.sort_unstable();
    clocks
}

pub(super) struct OwnClock {
    offset: Option<ClockOffset>,
    /// As it was last given out for saving.
    saved: Option<ClockOffset>,
    /// The node's two clocks at its start, or when the offset was accepted. They keep pace until one is set.
    compared_at: Now,
    /// The node has stopped since the offset was accepted, so the clock may have been set unseen.
    has_stopped: bool,
}

impl OwnClock {
    pub fn new(now: Now, saved: Option<ClockOffset>) -> Self {
        let offset = saved.filter(|it| it.seen_unix <= now.unix.as_secs());
        Self { offset, saved, compared_at: now, has_stopped: true }
    }

    /// How far the system clock is taken to be ahead.
    pub fn offset(&self) -> Duration {
        Duration::from_secs(self.offset.map_or(0, |it| it.ahead_s))
    }

    /// The Unix time.
    pub fn read(&self, now: Now) -> Duration {
        now.unix.saturating_sub(self.offset())
    }

    /// Sets this clock to the latest of the providers', and returns the offset.
    pub fn accept(&mut self, now: Now, roster: &Roster) -> Result<Duration, ClockRefusal> {
        let heard = credible_clocks(now.elapsed, roster, |it| it.clock(now.elapsed)).len();
        if !roster.is_majority(heard) {
            return Err(ClockRefusal::TooFewHeard { heard, roster: roster.ids().len() });
        }
        // A blamed provider may have been repaired, and be the only one with the right time.
        let heard = roster.iter().filter(|(_, watch)| watch.is_heard(now.elapsed));
        let latest = heard.filter_map(|(_, watch)| watch.clock(now.elapsed)).max();
        let ahead = now.unix.saturating_sub(latest.unwrap_or(now.unix));
        if ahead <= MINER_CLOCK_SLACK {
            return Err(ClockRefusal::NotAhead);
        }
        self.offset = Some(ClockOffset { ahead_s: ahead.as_secs(), seen_unix: now.unix.as_secs() });
        (self.compared_at, self.has_stopped) = (now, false);
        Ok(self.offset())
    }

    /// Drops the offset if the system clock has been set. Returns what to save, if that has changed.
    pub fn review(&mut self, now: Now, roster: &Roster) -> Option<Option<ClockOffset>> {
        if self.offset.is_some() && (self.has_jumped(now) || self.is_behind(now, roster)) {
            self.offset = None;
        }
        if let Some(offset) = &mut self.offset
            && now.unix.as_secs() >= offset.seen_unix + MINER_CLOCK_SLACK.as_secs()
        {
            offset.seen_unix = now.unix.as_secs();
        }
        (std::mem::replace(&mut self.saved, self.offset) != self.offset).then_some(self.offset)
    }

    fn has_jumped(&self, now: Now) -> bool {
        let then = self.compared_at;
        (now.unix + then.elapsed).abs_diff(then.unix + now.elapsed) > MINER_CLOCK_SLACK
    }

    /// Only the providers can show that the system clock was set back during a longer stop. If that took all of
    /// them, one slow liar could keep the offset, and pass off an old tip when it is next heard alone.
    fn is_behind(&self, now: Now, roster: &Roster) -> bool {
        let clocks = credible_clocks(now.elapsed, roster, |it| it.clock(now.elapsed));
        let own = self.read(now);
        let ahead = clocks.iter().filter(|it| **it > own + MINER_CLOCK_SLACK).count();
        roster.is_majority(ahead) && (self.has_stopped || ahead == clocks.len())
    }
}
