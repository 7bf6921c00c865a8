//! The providers that a round had in reach at an instant at which it called the missing ones.
//!
//! Only their signatures count against those that then miss the round. A statement shows that its signer
//! is in reach when it arrives, and says nothing of any earlier or later call, since a split may lie between
//! them. So a provider counts only once a call has followed its statement at once, or it has answered a
//! visit that was dialled along with a call.

use std::time::Duration;

use kestrel_poll::ProviderSet;

use super::roster::Roster;
use crate::ProviderId;
use crate::limits::{SAME_INSTANT, SLOW_DIAL};

#[derive(Default)]
pub(super) struct Witnesses {
    /// When the round stopped waiting for relays, or its line last failed.
    since: Option<Duration>,
    /// When every missing provider was called, leaving out the last call.
    calls: Vec<Duration>,
    /// These have been heard since the newest call, and count from the next.
    candidates: ProviderSet,
    seen: ProviderSet,
}

impl Witnesses {
    pub fn since(since: Duration) -> Self {
        Self { since: Some(since), ..Self::default() }
    }

    pub fn stop_listening(&mut self, now: Duration) {
        self.since = Some(now);
    }

    pub fn seen(&self) -> ProviderSet {
        self.seen
    }

    /// Notes who has just been heard. A statement from before the first call may be older than the split
    /// that hides the missing providers, so it counts only for those in `outlasting`, which are known to
    /// have signed after those were lost.
    pub fn review(&mut self, now: Duration, roster: &Roster, outlasting: ProviderSet) {
        for (provider, watch) in roster.iter() {
            let is_new = self.since.is_some() && watch.heard >= self.since;
            if (is_new || outlasting.contains(provider)) && now <= watch.news_at + SLOW_DIAL {
                self.candidates.insert(provider);
            }
        }
    }

    /// Providers that are heard together share a call.
    pub fn next_call_from(&self) -> Duration {
        self.calls.last().map_or(Duration::ZERO, |last| *last + SLOW_DIAL)
    }

    /// When to call, so that one of `wanted` counts.
    pub fn call_due(&self, wanted: ProviderSet) -> Option<Duration> {
        self.candidates
            .iter()
            .any(|provider| wanted.contains(provider))
            .then(|| self.next_call_from())
    }

    /// No call is about to follow what has been heard.
    pub fn dismiss_candidates(&mut self) {
        self.candidates = ProviderSet::default();
    }

    pub fn on_call(&mut self, now: Duration) {
        self.calls.push(now);
        self.on_last_call();
    }

    /// An answer to this one makes no witness, since it leaves a slower provider too little time.
    pub fn on_last_call(&mut self) {
        self.seen = self.seen.with(std::mem::take(&mut self.candidates));
    }

    /// A visit that went out with a call met the same splits, however late it is answered.
    pub fn on_answer(&mut self, provider: ProviderId, dialled_at: Duration) {
        if self.calls.iter().any(|call| (*call..*call + SAME_INSTANT).contains(&dialled_at)) {
            self.seen.insert(provider);
        }
    }
}
