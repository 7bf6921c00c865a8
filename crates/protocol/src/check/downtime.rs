//! How long a provider has been of no use. Every wait for one that is down or stuck ends by this.
//!
//! Only time in which the node was online counts. None of it changes a provider's standing or its vote.

use std::time::Duration;

use kestrel_poll::Presence;

use crate::limits::{FAR_GRACE, ROUND_DEADLINE, SILENCE};
use crate::timing::Alarm;

/// Tells how long something has lasted while the node was online.
pub(super) struct OnlineClock<'a> {
    pub now: Duration,
    /// `None` while the node hears no provider.
    pub online_since: Option<Duration>,
    pub alarm: &'a mut Alarm,
}

impl OnlineClock<'_> {
    /// Whether what began at `since` has lasted for `limit`. If not, the alarm rings when it has.
    fn has_lasted(&mut self, since: Duration, limit: Duration) -> bool {
        let Some(online_since) = self.online_since else { return false };
        self.alarm.reached(self.now, since.max(online_since) + limit)
    }
}

/// What a review has found wrong with a provider.
pub(super) struct Symptoms {
    /// When its latest statement was signed, if it has answered a nonce.
    pub heard_at: Option<Duration>,
    /// Since when it has been far from the best chain.
    pub far_since: Option<Duration>,
    /// Since when all its statements have lacked a ledger hash. Its index goes by its ledger.
    pub replaying_since: Option<Duration>,
    /// It is silent or late, or refuses a block that the node shows.
    pub has_dropped_out: bool,
    /// It rejects a block that the node shows, as it has falsely done before. No wait brings its word on that.
    pub refuses_by_habit: bool,
}

#[derive(Default)]
pub(super) struct Downtime {
    /// Since when it has been unheard or stuck.
    since: Option<Duration>,
    /// It has been heard, and has since fallen silent or failed to keep up. Unlike its standing, this
    /// gives a provider that was far behind no new grace when the target changes branch.
    pub is_stuck: bool,
    pub presence: Presence,
}

impl Downtime {
    /// Whether a provider has had a round's time to be heard.
    pub fn is_overdue(heard_at: Option<Duration>, clock: &mut OnlineClock) -> bool {
        clock.has_lasted(heard_at.unwrap_or_default(), ROUND_DEADLINE)
    }

    /// Returns whether anything has changed that a wallet goes by.
    pub fn review(&mut self, symptoms: Symptoms, clock: &mut OnlineClock) -> bool {
        let Symptoms { heard_at, far_since, replaying_since, has_dropped_out, refuses_by_habit } =
            symptoms;
        let (now, before) = (clock.now, (self.is_stuck, self.presence));
        let mut lags = far_since.into_iter().chain(replaying_since);
        self.is_stuck = heard_at.is_some()
            && (has_dropped_out || lags.any(|since| clock.alarm.reached(now, since + FAR_GRACE)));
        let last_word = heard_at.filter(|at| clock.alarm.reached(now, *at + SILENCE));
        let is_down = self.is_stuck || heard_at.is_none() || last_word.is_some();
        let earliest = self.since.into_iter().chain(last_word).min();
        self.since = is_down.then(|| earliest.unwrap_or(now));
        self.presence = match self.since {
            None => Presence::Present,
            Some(_) if refuses_by_habit => Presence::Lapsed,
            Some(since) if clock.has_lasted(since, SILENCE) => Presence::Lapsed,
            Some(_) => Presence::Expected,
        };
        before != (self.is_stuck, self.presence)
    }
}
