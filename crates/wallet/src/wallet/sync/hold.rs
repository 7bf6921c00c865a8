//! Holding the history at its [horizon](crate::facts::horizon) until the search has caught up.

use kestrel_chain::BlockId;
use kestrel_search::OldChain;

use crate::base::Ledger;
use crate::wallet::Wallet;

impl Wallet {
    /// Keeps the history on the chain of `tip`, if some of the blocks that a fork has `replaced` are
    /// in it. Call it before the horizon is lowered.
    pub(crate) fn stay_on_old_chain(&mut self, tip: Option<BlockId>, replaced: Vec<BlockId>) {
        let listed = replaced.into_iter().filter(|&block| !self.facts().is_past_horizon(block));
        let blocks = Vec::from_iter(self.facts().old_blocks().chain(listed));
        let tip = self.search.old_chain().map(|old| old.tip).or(tip).filter(|_| !blocks.is_empty());
        self.search.set_old_chain(tip.map(|tip| OldChain { tip, blocks }));
    }

    /// Keeps the history from passing the ledger's block at `height`. A restore or a rescan is held
    /// only on an old chain, since it says that it lacks items and shows each as it is found.
    pub(crate) fn hold_history(&mut self, ledger: &dyn Ledger, height: u32) {
        let height = match self.search.horizon() {
            Some(horizon) if ledger.contains(horizon) == Some(true) => return,
            Some(horizon) => horizon.height.min(height),
            None => height,
        };
        let block = ledger.hash_at(height).map(|hash| BlockId { height, hash });
        let is_held = self.search.rescanning_from().is_none() || self.search.old_chain().is_some();
        self.search.set_horizon(block.filter(|_| is_held));
    }

    /// Lets the history go on once the search has found what was missing, or nobody is left to show it.
    pub(crate) fn release_history(&mut self) {
        let coverage = self.facts().coverage();
        let missed_by = coverage.missed_by.min(coverage.tip.unwrap_or(0));
        let is_found = || {
            self.search.lost_below().is_some()
                || self.facts().has_entries_at_tip() && !self.reader().belies_ledger()
        };
        // One honest provider moves the front and finds all that the ledger shows, so no others can
        // put off the news of a payment that is gone.
        let is_lacking = self.facts().lacks_old_transactions();
        let has_news = is_lacking
            && self.search.front() >= missed_by
            && (coverage.gap.is_some() || is_found());
        let released = self.search.horizon().filter(|_| {
            coverage.is_rescanning && (has_news || !is_lacking)
                || coverage.whole >= missed_by
                || (has_news || coverage.seen >= missed_by) && is_found()
        });
        let is_held = self.search.horizon().is_some() && released.is_none();
        if self.search.old_chain().is_some() && (!is_held || has_news) {
            self.search.set_old_chain(None);
            self.activities.unsettle_all();
        }
        if let Some(horizon) = released {
            self.search.set_horizon(None);
            self.reviewed = None;
            for block in Vec::from_iter(self.graph.placed_between(horizon.height, u32::MAX)) {
                self.adopt(block, block.height <= coverage.seen);
            }
            self.restate_unsettled();
        }
    }

    /// Looks for a gap once the search has reached the tip, which also ends a restore or a rescan.
    pub(crate) fn review(&mut self) {
        let (coverage, searched) = (self.facts().coverage(), self.search.searched());
        let Some(tip) = self.search.tip().filter(|tip| tip.height <= searched) else { return };
        let behind = Some(coverage.seen_by_most).filter(|&height| height < tip.height);
        let subject = Some((self.graph.revision, behind));
        let is_due = self.reviewed != subject || coverage.is_rescanning || coverage.missed_by > 0;
        if !is_due || !self.facts().has_entries_at_tip() {
            return;
        }
        let mut unexplained = std::mem::take(&mut self.graph.unexplained);
        unexplained.retain(|&txid| self.facts().is_unexplained(txid));
        self.graph.unexplained = unexplained;
        let gap = self.reader().find_gap();
        self.search.reviewed(gap);
        self.reviewed = subject;
        if gap != coverage.gap {
            self.adopt_searched(0, tip.height);
        }
    }
}
