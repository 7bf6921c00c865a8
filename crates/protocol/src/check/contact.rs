//! Checks that some current provider is still in reach, when the node is about to sign a swap.
//!
//! Heartbeats alone show a loss only after several have been missed. A swap cannot be taken back, so
//! it is worth a visit.

use std::time::Duration;

use kestrel_poll::ProviderSet;

use super::roster::Roster;
use super::{CheckEvent, table};
use crate::limits::{ROUND_DEADLINE, SLOW_DIAL};
use crate::timing::Alarm;

#[derive(Default)]
pub(super) struct Contact {
    /// Since when the node has waited for such a provider to sign.
    wanted_since: Option<Duration>,
    has_asked_all: bool,
}

impl Contact {
    /// Returns whom to send a nonce. One of two nearly always answers, so the rest are asked later.
    ///
    /// The provider that signed last is the likeliest to be alive, but one that is slow signs last too.
    /// So the second is from the middle.
    pub fn want(&mut self, now: Duration, roster: &Roster) -> ProviderSet {
        if self.wanted_since.is_some() {
            return ProviderSet::default();
        }
        *self = Self { wanted_since: Some(now), has_asked_all: false };
        let up_to_date = table::up_to_date(roster);
        let newest = roster
            .iter()
            .max_by_key(|&(provider, watch)| (up_to_date.contains(provider), watch.heard));
        let newest = newest.map(|(provider, _)| provider);
        let mut others = Vec::from_iter(up_to_date.iter().filter(|id| Some(*id) != newest));
        others.sort_by_key(|id| roster[*id].heard);
        newest.into_iter().chain(others.get(others.len() / 2).copied()).collect()
    }

    /// Ends the wait, or has the other providers asked.
    pub fn review(&mut self, now: Duration, alarm: &mut Alarm, roster: &Roster) -> Vec<CheckEvent> {
        let Some(since) = self.wanted_since else { return Vec::new() };
        let signed_at = table::up_to_date(roster).iter().filter_map(|id| roster[id].heard).max();
        // With no current provider the node is unsynced anyway.
        if signed_at >= Some(since) || roster.last_heard().is_none() {
            self.wanted_since = None;
            return vec![CheckEvent::HearingEnded { signed_at }];
        }
        let is_due = !self.has_asked_all && alarm.reached(now, since + SLOW_DIAL);
        self.has_asked_all |= is_due;
        roster.ids().filter(|_| is_due).map(CheckEvent::Ask).collect()
    }

    /// Whether no current provider has answered in a round's time.
    pub fn is_lost(&self, now: Duration, alarm: &mut Alarm) -> bool {
        self.wanted_since.is_some_and(|since| alarm.reached(now, since + ROUND_DEADLINE))
    }
}
