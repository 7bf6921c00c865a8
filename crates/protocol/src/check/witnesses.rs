//! The providers that a round had in reach while it called the missing ones.
//!
//! Only their signatures count against those that then miss the round. A provider that was heard only
//! before the first call may have been lost with them, and one that is heard only after the last may
//! have come back with them.

use std::time::Duration;

use kestrel_poll::ProviderSet;

use super::roster::Roster;

pub(super) struct Witnesses {
    since: Duration,
    seen: ProviderSet,
}

impl Witnesses {
    /// Nothing that was signed before `since` will count.
    pub fn since(since: Duration) -> Self {
        Self { since, seen: ProviderSet::default() }
    }

    pub fn seen(&self) -> ProviderSet {
        self.seen
    }

    pub fn add(&mut self, providers: ProviderSet) {
        self.seen = self.seen.with(providers);
    }

    /// A slow provider counts however late it answers, if its visit began before the last call.
    pub fn review(&mut self, now: Duration, last_call: Duration, roster: &Roster) {
        let calling = self.since..last_call;
        self.add(roster.those(|watch| {
            watch.heard >= Some(self.since) && now < last_call
                || watch.answered_call_of().is_some_and(|at| calling.contains(&at))
        }));
    }
}
