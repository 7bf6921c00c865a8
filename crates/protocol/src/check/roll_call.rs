//! The one call of a round whose answers can count for a block against the providers that miss it.
//!
//! It dials those and the backers at one instant, so all of its dials meet the same splits. Whoever answers
//! was in reach when the silent ones were not. No other statement shows that, however recent it is, so a heartbeat
//! or the answer to a repeat can bring only a [no](super::noes).

use std::time::Duration;

use kestrel_poll::ProviderSet;

use crate::ProviderId;
use crate::limits::{DIAL_SPREAD, ROUND_DEADLINE, SAME_INSTANT};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct RollCall {
    /// When its dials left.
    left_at: Option<Duration>,
    /// Their visits are under way.
    open: ProviderSet,
    /// Their dials connected at the first try.
    prompt: ProviderSet,
    answered: ProviderSet,
}

impl RollCall {
    pub fn of(providers: ProviderSet) -> Self {
        Self { open: providers, ..Self::default() }
    }

    pub fn left_at(&self) -> Option<Duration> {
        self.left_at
    }

    pub fn answered(&self) -> ProviderSet {
        self.answered
    }

    pub fn on_dial(&mut self, now: Duration) {
        self.left_at.get_or_insert(now);
    }

    fn includes(&self, dialled_at: Duration) -> bool {
        self.left_at.is_some_and(|at| (at..at + SAME_INSTANT).contains(&dialled_at))
    }

    pub fn on_prompt_connection(&mut self, provider: ProviderId, dialled_at: Duration) {
        if self.includes(dialled_at) {
            self.prompt.insert(provider);
        }
    }

    pub fn on_answer(&mut self, provider: ProviderId, dialled_at: Duration) {
        if self.includes(dialled_at) {
            self.open.remove(provider);
            self.answered.insert(provider);
        }
    }

    pub fn on_visit_failed(&mut self, provider: ProviderId) {
        self.open.remove(provider);
    }

    /// Until when one of these providers may still answer.
    pub fn awaits(&self, now: Duration, providers: ProviderSet) -> Option<Duration> {
        let until = self.left_at.unwrap_or(now) + ROUND_DEADLINE;
        (now < until && providers.without(self.open) != providers).then_some(until)
    }

    /// Each set of providers that are known to have been in reach together. A dial that meets a split is
    /// tried again, so one that connected late shows nothing of the others, and its provider stands alone.
    pub fn groups(&self) -> impl Iterator<Item = ProviderSet> {
        let late = self.answered.without(self.prompt);
        let alone = late.iter().map(|provider| ProviderSet::from_iter([provider]));
        alone.chain([self.answered.without(late)])
    }
}

/// The backers that a first call can leave out, since a whole fleet makes it at each block. It keeps one more
/// than would outnumber the opponents. The time picks them, so that each node has its own.
pub(super) fn spare(backers: ProviderSet, opponents: ProviderSet, time: Duration) -> ProviderSet {
    let first = time.subsec_micros() as usize % backers.len().max(1);
    let in_turn = backers.iter().chain(backers.iter()).skip(first).take(backers.len());
    in_turn.skip(opponents.len() + 2).collect()
}

/// How long a dial to one provider takes when no packet is lost.
#[derive(Clone, Copy)]
pub(super) struct DialTime(Duration);

impl Default for DialTime {
    fn default() -> Self {
        Self(SAME_INSTANT / 2)
    }
}

impl DialTime {
    /// Returns whether a dial that took so long connected at the first try. The estimate falls at once and
    /// rises slowly, so that it follows a line which has become slower, and not a spell of splits.
    /// Until it has risen, the `quickest` dial to any provider stands in for it.
    pub fn measure(&mut self, took: Duration, quickest: Duration) -> bool {
        let usual = self.0;
        self.0 = took.min(usual + usual / 4 + Duration::from_millis(1));
        let by_line = quickest + (quickest / 2).min(DIAL_SPREAD);
        took < (usual + usual / 2).max(by_line) + SAME_INSTANT
    }
}
