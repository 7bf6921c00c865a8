//! Holding the history at an older block while the wallet has yet to find its transactions in newer ones.
//!
//! A node can pass blocks without showing them to the wallet: it starts from a release, takes them by a
//! run's proof, or resumes ahead of the wallet's file. If the ledger then holds the outcome of
//! transactions that the wallet lacks, a history at the node's block would call a sold offer unsold.
//! So the history stays at its *horizon*, the last block that it was right for, until the search has them.

use bitcoin::Txid;
use kestrel_chain::BlockId;

use crate::activity::Activity;
use crate::api::State;
use crate::{Ledger, Wallet};

impl Wallet {
    /// The block that the history is of.
    pub(crate) fn history_block(&self) -> Option<BlockId> {
        self.search.horizon().or(self.search.tip())
    }

    pub(crate) fn is_past_horizon(&self, block: BlockId) -> bool {
        self.search.horizon().is_some_and(|horizon| block.height > horizon.height)
    }

    /// Keeps the history from passing the ledger's block at `height`. A restore or a rescan is not
    /// held, since it says that it lacks items and shows each as it is found.
    pub(crate) fn hold_history(&mut self, ledger: &dyn Ledger, height: u32) {
        let height = match self.search.horizon() {
            Some(horizon) if ledger.contains(horizon) == Some(true) => return,
            Some(horizon) => horizon.height.min(height),
            None => height,
        };
        let block = ledger.hash_at(height).map(|hash| BlockId { height, hash });
        self.search.set_horizon(block.filter(|_| self.search.rescanning_from().is_none()));
    }

    /// Lets the history go on once the search has found what was missing, or nobody is left to show it.
    pub(crate) fn release_history(&mut self) {
        let Some(horizon) = self.search.horizon() else { return };
        let coverage = self.coverage();
        let missed_by = coverage.missed_by.min(coverage.tip.unwrap_or(0));
        let is_found = || self.has_entries_at_tip() && !self.belies_ledger();
        if coverage.is_rescanning
            || coverage.whole >= missed_by
            || coverage.seen >= missed_by && (self.search.lost_below().is_some() || is_found())
        {
            self.search.set_horizon(None);
            self.reviewed = None;
            for block in Vec::from_iter(self.graph.placed_between(horizon.height, u32::MAX)) {
                self.adopt(block, block.height <= coverage.seen);
            }
            self.restate_unsettled();
        }
    }

    /// An item's state at the history's block, and the transaction that decides it.
    pub(crate) fn state_of(&self, activity: &Activity) -> (State, Option<Txid>) {
        let (state, txid) = self.assess(activity);
        let block = txid.and_then(|txid| self.graph.txs[&txid].block);
        let has_ended_later = match state {
            State::Confirmed | State::Final | State::Cancelled => {
                block.is_some_and(|block| self.is_past_horizon(block))
            }
            State::Conflicted => self.search.horizon().is_some(),
            _ => false,
        };
        match activity.state.filter(|_| has_ended_later) {
            // It was mined in a block that has since been replaced.
            Some(State::Confirmed | State::Final) => (State::Reorged, txid),
            Some(State::Cancelled) => (State::Cancelling, txid),
            earlier => (earlier.unwrap_or(state), txid),
        }
    }
}
