//! The node's own clock, which is the system's less any offset that the owner has accepted, or that most of the
//! roster and the monitors agree on.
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

/// Whether the system clock has been set between these two readings.
pub(super) fn has_jumped(then: Now, now: Now) -> bool {
    (now.unix + then.elapsed).abs_diff(then.unix + now.elapsed) > MINER_CLOCK_SLACK
}

pub(super) struct OwnClock {
    offset: Option<ClockOffset>,
    /// A larger one that the roster and the monitors have given, and when. It is never saved, since the clock may be
    /// set during a stop.
    borrowed: Option<(Duration, Now)>,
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
        Self { offset, borrowed: None, saved, compared_at: now, has_stopped: true }
    }

    /// How far the system clock is taken to be ahead.
    pub fn offset(&self) -> Duration {
        let accepted = Duration::from_secs(self.offset.map_or(0, |it| it.ahead_s));
        self.borrowed.map_or(accepted, |(offset, _)| offset)
    }

    /// How far the system clock is ahead of most of the roster, if that is over a minute more than the offset.
    pub fn lead_over_most(&self, now: Now, roster: &Roster) -> Option<Duration> {
        let clocks = credible_clocks(now.elapsed, roster, |it| it.clock(now.elapsed));
        let (clock, _) = clocks.into_iter().zip(1..).find(|it| roster.is_majority(it.1))?;
        Some(now.unix.saturating_sub(clock)).filter(|lead| self.is_news(*lead))
    }

    fn is_news(&self, lead: Duration) -> bool {
        lead > self.offset() + MINER_CLOCK_SLACK
    }

    /// Gives a borrowed offset up if a monitor allows only this much less.
    pub fn limit_borrowing(&mut self, lead: Duration) {
        self.borrowed.take_if(|(offset, _)| lead + MINER_CLOCK_SLACK < *offset);
    }

    /// Takes the lead that both most of the roster and the monitors allow. Returns whether that changes the clock.
    pub fn borrow(&mut self, now: Now, lead: Duration) -> bool {
        let is_news = self.is_news(lead);
        if is_news {
            self.borrowed = Some((lead, now));
        }
        is_news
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
        (self.compared_at, self.has_stopped, self.borrowed) = (now, false, None);
        Ok(self.offset())
    }

    /// Drops the offset if the system clock has been set. Returns what to save, if that has changed.
    pub fn review(&mut self, now: Now, roster: &Roster) -> Option<Option<ClockOffset>> {
        if let Some((_, then)) = self.borrowed
            && (has_jumped(then, now) || roster.is_majority(self.count_ahead(now, roster).0))
        {
            self.borrowed = None;
        }
        if self.offset.is_some()
            && (has_jumped(self.compared_at, now) || self.is_behind(now, roster))
        {
            self.offset = None;
        }
        if let Some(offset) = &mut self.offset
            && now.unix.as_secs() >= offset.seen_unix + MINER_CLOCK_SLACK.as_secs()
        {
            offset.seen_unix = now.unix.as_secs();
        }
        (std::mem::replace(&mut self.saved, self.offset) != self.offset).then_some(self.offset)
    }

    /// Only the providers can show that the system clock was set back during a longer stop. If that took all of
    /// them, one slow liar could keep the offset, and pass off an old tip when it is next heard alone.
    fn is_behind(&self, now: Now, roster: &Roster) -> bool {
        let (ahead, heard) = self.count_ahead(now, roster);
        roster.is_majority(ahead) && (self.has_stopped || ahead == heard)
    }

    /// How many providers are over a minute ahead of this clock, and how many are heard.
    fn count_ahead(&self, now: Now, roster: &Roster) -> (usize, usize) {
        let clocks = credible_clocks(now.elapsed, roster, |it| it.clock(now.elapsed));
        let own = self.read(now);
        (clocks.iter().filter(|it| **it > own + MINER_CLOCK_SLACK).count(), clocks.len())
    }
}
