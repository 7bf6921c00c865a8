//! Checks that some current provider is still in reach, when the node is about to sign a swap.
//!
//! Heartbeats alone show a loss only after several have been missed. A swap cannot be taken back, so
//! it is worth a visit.

use std::time::Duration;

use super::provider_set::ProviderSet;
use super::roster::Roster;
use crate::limits::{ROUND_DEADLINE, SLOW_DIAL};
use crate::timing::Alarm;

#[derive(Default)]
pub(super) struct Contact {
    /// Since when the node has waited for such a provider to sign.
    wanted_since: Option<Duration>,
    has_asked_all: bool,
}

impl Contact {
    /// Returns whom to send a nonce. One provider nearly always answers, so the rest are asked later.
    pub fn want(&mut self, now: Duration, roster: &Roster) -> ProviderSet {
        if self.wanted_since.is_some() {
            return ProviderSet::default();
        }
        *self = Self { wanted_since: Some(now), has_asked_all: false };
        let newest =
            roster.iter().max_by_key(|(_, watch)| (roster.is_up_to_date(watch), watch.heard));
        newest.map(|(provider, _)| provider).into_iter().collect()
    }

    /// Returns whom else to send a nonce.
    pub fn review(&mut self, now: Duration, alarm: &mut Alarm, roster: &Roster) -> ProviderSet {
        let answers = roster.iter().filter(|(_, watch)| roster.is_up_to_date(watch));
        let answered_at = answers.filter_map(|(_, watch)| watch.heard).max();
        // With no current provider the node is unsynced anyway.
        self.wanted_since
            .take_if(|since| answered_at >= Some(*since) || roster.last_heard().is_none());
        let is_due = !self.has_asked_all
            && self.wanted_since.is_some_and(|since| alarm.reached(now, since + SLOW_DIAL));
        self.has_asked_all |= is_due;
        roster.those(|_| is_due)
    }

    /// Whether no current provider has answered in a round's time.
    pub fn is_lost(&self, now: Duration, alarm: &mut Alarm) -> bool {
        self.wanted_since.is_some_and(|since| alarm.reached(now, since + ROUND_DEADLINE))
    }
}
