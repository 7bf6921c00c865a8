//! The last *sure* block, by which every total, export and claim to be complete goes, and the later one up to
//! which coin has been *found*.

use std::collections::BTreeSet;

use super::Search;
use crate::{ProviderKey, Witnesses, whole};

/// What the searcher knows of the roster beyond each provider's cursor. It is not saved, so after a start the
/// figures may be for older blocks, and never for newer ones.
#[derive(Default)]
pub(crate) struct Trust {
    /// The providers that are proved to lie.
    pub liars: Vec<ProviderKey>,
    /// The witnesses that have long held the total. What has been found goes on without them.
    pub overdue: BTreeSet<ProviderKey>,
    /// All other witnesses have been searched up to this height.
    pub found: u32,
}

/// How many of `credible` providers must have vouched for a block before the others may lapse. Otherwise a few
/// liars would need only to cut the node off from the rest.
pub(crate) fn quorum(credible: usize) -> usize {
    credible / 2 + 1
}

impl Search {
    /// How far a provider has vouched, or the monitors' root has been searched in its place.
    pub(super) fn vouched(&self, provider: &ProviderKey) -> u32 {
        let cursor = self.cursor(provider);
        self.verified.beyond(cursor).unwrap_or(cursor)
    }

    /// The height that a [`quorum`] has vouched for. A whole block is sure only up to there.
    pub(super) fn vouched_by_quorum(&self) -> u32 {
        let (front, liars) = (self.position.front, &self.trust.liars);
        let others = self.position.cursors.keys().filter(|key| !liars.contains(key));
        let mut heights = Vec::from_iter(others.map(|key| self.vouched(key).min(front)));
        heights.sort_unstable();
        // Those that have no cursor are at the front.
        let credible = self.findings.roster.saturating_sub(liars.len());
        heights.get(credible.saturating_sub(quorum(credible))).copied().unwrap_or(front)
    }

    /// Moves the found height to what the witnesses allow that are not overdue.
    pub(super) fn find(&mut self, witnesses: &Witnesses) {
        let before = self.trust.found.max(self.whole());
        let timely = witnesses.iter().filter(|(key, _)| !self.trust.overdue.contains(*key));
        let allowed = timely.map(|(key, &say)| {
            whole::allowed(self.say_of(key, say), self.cursor(key), before, &self.read_whole)
        });
        self.trust.found = allowed.fold(self.searched(), u32::min);
    }
}
