//! Holding the history at an older block while the wallet has yet to find its transactions in newer ones.
//!
//! A node can pass blocks without showing them to the wallet: it starts from a release, takes them by a
//! run's proof, or resumes ahead of the wallet's file. If the ledger then holds the outcome of
//! transactions that the wallet lacks, a history at the node's block would call a sold offer unsold.
//! So the history stays at its *horizon*, the last block that it was right for, until the search has them.
//!
//! If those blocks have replaced some with the wallet's transactions, the wallet can't tell yet which of
//! these the new chain holds. The history then stays on the *old chain* until the search has passed once.

use bitcoin::Txid;
use kestrel_chain::BlockId;
use kestrel_search::OldChain;

use crate::activity::{Activity, Role};
use crate::api::{Kind, State};
use crate::{Ledger, Wallet};

impl Wallet {
    /// The block that the history is of.
    pub(crate) fn history_block(&self) -> Option<BlockId> {
        self.search.old_chain().map(|old| old.tip).or(self.search.horizon()).or(self.search.tip())
    }

    /// The block in which the history shows the transaction that gives an item this state.
    pub(crate) fn listed_block(&self, state: State, txid: Txid) -> Option<BlockId> {
        let block = self.graph.txs[&txid].block;
        let block = block.filter(|&it| state != State::Signed && !self.is_past_horizon(it));
        let is_mined = matches!(state, State::Confirmed | State::Final | State::Cancelled);
        block.or(self.old_block(txid).filter(|_| is_mined))
    }

    fn old_blocks(&self) -> impl Iterator<Item = BlockId> {
        self.search.old_chain().into_iter().flat_map(|old| old.blocks.iter().copied())
    }

    pub(crate) fn old_block(&self, txid: Txid) -> Option<BlockId> {
        self.old_blocks().find(|&block| self.graph.holds(block, txid))
    }

    /// Keeps the history on the chain of `tip`, if some of the blocks that a fork has `replaced` are
    /// in it. Call it before the horizon is lowered.
    pub(crate) fn stay_on_old_chain(&mut self, tip: Option<BlockId>, replaced: Vec<BlockId>) {
        let listed = replaced.into_iter().filter(|&block| !self.is_past_horizon(block));
        let blocks = Vec::from_iter(self.old_blocks().chain(listed));
        let tip = self.search.old_chain().map(|old| old.tip).or(tip).filter(|_| !blocks.is_empty());
        self.search.set_old_chain(tip.map(|tip| OldChain { tip, blocks }));
    }

    /// Whether the old chain holds a transaction that the wallet has not seen on the new one.
    pub(crate) fn lacks_old_transactions(&self) -> bool {
        let mut old = self.old_blocks().flat_map(|block| &self.graph.blocks[&block].txids);
        old.any(|txid| self.graph.txs[txid].block.is_none())
    }

    pub(crate) fn is_past_horizon(&self, block: BlockId) -> bool {
        self.search.horizon().is_some_and(|horizon| block.height > horizon.height)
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
        let coverage = self.coverage();
        let missed_by = coverage.missed_by.min(coverage.tip.unwrap_or(0));
        let is_found = || {
            self.search.lost_below().is_some() || self.has_entries_at_tip() && !self.belies_ledger()
        };
        // One honest provider moves the front and finds all that the ledger shows, so no others can
        // put off the news of a payment that is gone.
        let is_lacking = self.lacks_old_transactions();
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

    /// An item's state at the history's block, and the transaction that decides it.
    pub(crate) fn state_of(&self, activity: &Activity) -> (State, Option<Txid>) {
        // A limit order has no transaction. Its state follows those of its parts.
        if let (Some(Kind::Order), Some(state)) = (activity.kind, activity.state) {
            return (state, None);
        }
        if let Some(outcome) = self.old_outcome(activity) {
            return outcome;
        }
        let (state, txid) = self.assess(activity);
        let block = txid.and_then(|txid| self.graph.txs[&txid].block);
        let has_ended_later = match state {
            State::Confirmed | State::Final | State::Cancelled => {
                block.is_some_and(|block| self.is_past_horizon(block))
            }
            State::Conflicted => self.search.horizon().is_some(),
            _ => false,
        };
        // The search may find an offer's opening after a replay has shown its end.
        let earlier = activity.state.or(self.listing(activity).map(|_| State::Signed));
        let Some(earlier) = earlier.filter(|_| has_ended_later) else { return (state, txid) };
        let earlier = match earlier {
            // The block that had ended it has since been replaced.
            State::Confirmed | State::Final => State::Reorged,
            State::Conflicted if matches!(state, State::Confirmed | State::Final) => State::Reorged,
            State::Cancelled => State::Cancelling,
            earlier => earlier,
        };
        let is_cancelled_later = state == State::Cancelled && earlier != State::Cancelling;
        let order = activity.versions(&self.graph, Role::Deal).max_by_key(|(_, known)| known.stamp);
        (earlier, if is_cancelled_later { order.map(|(txid, _)| txid) } else { txid })
    }

    /// The same for an item that has ended on the old chain, while the history is of that chain.
    pub(crate) fn old_outcome(&self, activity: &Activity) -> Option<(State, Option<Txid>)> {
        self.search.old_chain()?;
        let state = activity.state?;
        let ended_by = |role| {
            let spenders = activity.offers.iter().flat_map(|(lot, _)| {
                let spenders = self.graph.spenders(lot);
                spenders.filter(move |(_, it)| self.takes(it, lot) == (role == Role::Deal))
            });
            let mut ends =
                spenders.chain(activity.versions(&self.graph, role)).map(|(txid, _)| txid);
            ends.find(|&txid| self.listed_block(state, txid).is_some())
        };
        let txid = match state {
            State::Confirmed | State::Final => Some(ended_by(Role::Deal)?),
            State::Cancelled => ended_by(Role::Cancel),
            State::Conflicted => activity.txs.first().map(|(txid, _)| *txid),
            _ => return None,
        };
        Some((state, txid))
    }
}
