//! The last *sure* block, by which every total, export and claim to be complete goes, and the later one up to
//! which coin has been *found*.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::Search;
use crate::{ProviderKey, Witnesses, whole};

/// What has been vouched for, by providers or in their place. It is saved with each position, whose chain it is of.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sure {
    /// The wallet has everything up to this height.
    pub(crate) height: u32,
    /// The same for all blocks before the genesis.
    pub(crate) has_older: bool,
    /// The last block that each pruned provider was moved past. Its word counts again from there.
    pub(super) lacked: BTreeMap<ProviderKey, u32>,
}

impl Sure {
    pub(crate) fn forget_above(&mut self, height: u32) {
        self.height = self.height.min(height);
    }
}

/// What the searcher knows of the roster beyond each provider's cursor. It is not saved.
#[derive(Default)]
pub(crate) struct Trust {
    /// The providers that are proved to lie.
    pub liars: Vec<ProviderKey>,
    /// The witnesses that have long held the total. What has been found goes on without them.
    pub overdue: BTreeSet<ProviderKey>,
    /// All other witnesses have been searched up to this height.
    pub found: u32,
}

impl Search {
    /// How far a provider has vouched. It says nothing of blocks that it lacked, and nothing of later ones
    /// until those are sure, since they may hold the coins that later ones spend.
    fn vouched(&self, provider: &ProviderKey) -> u32 {
        let is_made_up = self.sure.lacked.get(provider).is_some_and(|&it| it <= self.sure.height);
        let skipped = self.findings.skipped.get(provider).filter(|_| !is_made_up);
        self.cursor(provider).min(skipped.map_or(u32::MAX, |from| from.saturating_sub(1)))
    }

    /// The providers that are not proved to lie, and may not have vouched up to the front.
    fn stragglers(&self) -> impl Iterator<Item = &ProviderKey> {
        let cursors = &self.position.cursors;
        let skipped = self.findings.skipped.keys().filter(|key| !cursors.contains_key(*key));
        cursors.keys().chain(skipped).filter(|key| !self.trust.liars.contains(key))
    }

    /// The height that most of the roster have been searched to or moved past, or that is sure.
    pub(super) fn passed_by_most(&self) -> u32 {
        let front = self.position.front;
        let mut heights = Vec::from_iter(self.stragglers().map(|key| self.cursor(key).min(front)));
        heights.sort_unstable();
        let credible = self.findings.roster.saturating_sub(self.trust.liars.len());
        let median = heights.get(credible.saturating_sub(1) / 2).copied();
        median.unwrap_or(front).max(self.vouched_for())
    }

    /// A whole block is sure only up to this height. No lapse counts, since the provider that is away may be the
    /// only honest one.
    pub(crate) fn vouched_for(&self) -> u32 {
        let vouched = self.stragglers().map(|key| self.vouched(key));
        vouched.fold(self.position.front, u32::min).max(self.sure.height)
    }

    /// The providers for lack of whose word whole blocks are not sure.
    pub(crate) fn owing_word(&self) -> Vec<ProviderKey> {
        let sure = self.vouched_for();
        let owing =
            self.stragglers().filter(|key| sure < self.whole() && self.vouched(key) <= sure);
        owing.copied().collect()
    }

    /// Moves the sure height over all that providers, the monitors' root and whole blocks have covered.
    pub(super) fn make_sure(&mut self) {
        // The file of an earlier release does not say where the skipped blocks end.
        let last = |key| self.sure.lacked.get(key).copied().unwrap_or(self.cursor(key));
        self.sure.lacked = self.findings.skipped.keys().map(|key| (*key, last(key))).collect();
        loop {
            let vouched = self.vouched_for();
            let verified = [&self.verified, &self.relayed, &self.unanimous];
            let verified = verified.into_iter().filter_map(|it| it.beyond(vouched)).max();
            let height = whole::read_on(verified.unwrap_or(vouched), &self.read_whole);
            if std::mem::replace(&mut self.sure.height, height) == height {
                return;
            }
        }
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
