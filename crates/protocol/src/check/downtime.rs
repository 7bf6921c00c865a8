//! How long a provider has been of no use. Every wait for one that is down or stuck ends by this.
//!
//! Only time in which the node was online counts, and time before that for which monitors vouch. None of
//! it changes a provider's standing or its vote.

use std::time::Duration;

use kestrel_chain::BlockId;
use kestrel_poll::Presence;

use crate::limits::{FAR_GRACE, ROUND_DEADLINE, SILENCE};
use crate::timing::Alarm;
use crate::{Outage, Symptom};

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

/// How long the monitors say that a provider's symptoms had lasted, at the time `at`.
#[derive(Clone, Copy)]
pub(super) struct Credit {
    pub at: Duration,
    /// When the oldest of their reports was asked for. That one can't speak of a lag that began later.
    pub asked_at: Duration,
    lasted: [Option<Duration>; 4],
    /// As in [`Outage`].
    pub silent_from_ms: u64,
    /// The provider's block, if the monitors agree on it.
    pub block: Option<BlockId>,
}

impl Credit {
    /// The node has itself been watching since `reported_at`.
    pub fn new(outage: &Outage, asked_at: Duration, reported_at: Duration, now: Duration) -> Self {
        let lasted = Symptom::ALL.map(|it| Some(outage.lasted(it)? + (now - reported_at)));
        Self {
            at: now,
            asked_at,
            lasted,
            silent_from_ms: outage.silent_from_ms,
            block: outage.block,
        }
    }

    pub fn least(self, other: Self) -> Self {
        Self {
            at: self.at.max(other.at),
            asked_at: self.asked_at.min(other.asked_at),
            lasted: std::array::from_fn(|index| self.lasted[index].min(other.lasted[index])),
            silent_from_ms: self.silent_from_ms.min(other.silent_from_ms),
            block: self.block.filter(|_| self.block == other.block),
        }
    }

    pub fn only(self, holds: impl Fn(Symptom) -> bool) -> Self {
        let lasted = Symptom::ALL.map(|it| self.lasted[it as usize].filter(|_| holds(it)));
        Self { lasted, ..self }
    }

    pub fn covers(&self, symptom: Symptom) -> bool {
        self.lasted[symptom as usize].is_some()
    }

    fn has_lasted(&self, symptom: Symptom, limit: Duration, clock: &mut OnlineClock) -> bool {
        let lasted = self.lasted[symptom as usize];
        lasted.is_some_and(|lasted| clock.has_lasted(self.at, limit.saturating_sub(lasted)))
    }

    /// Whether the provider has been stuck for `limit`, which begins once a lag has outlasted its grace.
    fn has_been_stuck(&self, limit: Duration, clock: &mut OnlineClock) -> bool {
        let lags = [Symptom::Behind, Symptom::Late, Symptom::Replaying];
        lags.into_iter().any(|lag| self.has_lasted(lag, lag.grace() + limit, clock))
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
    /// The part of the monitors' word that counts now.
    pub credit: Option<Credit>,
}

#[derive(Default)]
pub(super) struct Downtime {
    /// Since when the node itself has found it unheard or stuck.
    since: Option<Duration>,
    /// It has been heard, and has since fallen silent or failed to keep up. Unlike its standing, this
    /// gives a provider that was far behind no new grace when the target changes branch.
    pub is_stuck: bool,
    pub presence: Presence,
    /// The node has seen it keep up since it came online, and so times any later lag from its start.
    pub was_sound: bool,
    pub credit: Option<Box<Credit>>,
}

impl Downtime {
    /// The node has started, woken, or come back from an outage of its own.
    pub fn on_arrival(&mut self) {
        (self.was_sound, self.credit) = (false, None);
    }

    /// Whether a provider has had a round's time to be heard.
    pub fn is_overdue(
        heard_at: Option<Duration>,
        credit: Option<Credit>,
        clock: &mut OnlineClock,
    ) -> bool {
        clock.has_lasted(heard_at.unwrap_or_default(), ROUND_DEADLINE)
            || credit.is_some_and(|it| it.has_lasted(Symptom::Unheard, ROUND_DEADLINE, clock))
    }

    /// Returns whether anything has changed that a wallet goes by.
    pub fn review(&mut self, symptoms: Symptoms, clock: &mut OnlineClock) -> bool {
        let Symptoms {
            heard_at,
            far_since,
            replaying_since,
            has_dropped_out,
            refuses_by_habit,
            credit,
        } = symptoms;
        let (now, before) = (clock.now, (self.is_stuck, self.presence));
        let mut lags = far_since.into_iter().chain(replaying_since);
        let is_seen_stuck = heard_at.is_some()
            && (has_dropped_out || lags.any(|since| clock.alarm.reached(now, since + FAR_GRACE)));
        self.is_stuck = is_seen_stuck
            || heard_at.is_some()
                && credit.is_some_and(|it| it.has_been_stuck(Duration::ZERO, clock));
        let last_word = heard_at.filter(|at| clock.alarm.reached(now, *at + SILENCE));
        let is_down = is_seen_stuck || heard_at.is_none() || last_word.is_some();
        let earliest = self.since.into_iter().chain(last_word).min();
        self.since = is_down.then(|| earliest.unwrap_or(now));
        let has_lapsed_earlier = credit.is_some_and(|it| {
            it.has_lasted(Symptom::Unheard, SILENCE, clock)
                || it.has_lasted(Symptom::Replaying, Symptom::Replaying.grace() + SILENCE, clock)
        });
        self.presence = match self.since {
            None if !self.is_stuck => Presence::Present,
            _ if refuses_by_habit || has_lapsed_earlier => Presence::Lapsed,
            Some(since) if clock.has_lasted(since, SILENCE) => Presence::Lapsed,
            _ if credit.is_some_and(|it| it.has_been_stuck(SILENCE, clock)) => Presence::Stuck,
            _ => Presence::Expected,
        };
        before != (self.is_stuck, self.presence)
    }
}
