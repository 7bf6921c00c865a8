//! What the search's [`Coverage`] means for the wallet's history.

use std::ops::Range;

use bitcoin::{OutPoint, TxOut, Txid};
use kestrel_search::Coverage;

use crate::base::{
    Error, Ledger, MIGRATION_VERSION, Result, has_payload, is_recovery, paid_outputs,
};
use crate::facts::{Coin, Facts, Held, Known};
use crate::keys::Branch;

impl<'a> Facts<'a> {
    pub fn coverage(&self) -> Coverage {
        let lacks_older = self.older_blocks().is_some() && !self.older.is_whole();
        Coverage { lacks_older, ..self.search.coverage() }
    }

    /// The same while the node shows a far lower block, which may be on the history's chain or on a fork.
    pub fn ahead_of_node(&self) -> Option<(u32, String)> {
        let (shown, tip) = (self.entries.block()?, self.search.tip()?);
        let is_ancestor = self.search.trail().contains(&shown)
            || self.followed.ancestor_of(tip, shown.height) == Some(shown);
        let (shown, tip) = (shown.height, tip.height);
        let shared = self.search.trail().iter().map(|it| it.height).find(|&it| it <= shown);
        let why = || {
            format!(
                "The node shows block {shown}, so it can't tell whether the chain still has the history's block {tip}."
            )
        };
        (shown < tip && !is_ancestor)
            .then(|| (shared.map_or(self.network.genesis_height, |it| it + 1), why()))
    }

    /// Whether a transaction shows by itself that some copy of the wallet took part in it. Only the
    /// wallet gives itself change, and pays for its recoveries.
    pub fn looks_own(&self, known: &Known) -> bool {
        let mut paid = self.keys.paid_by(&known.tx);
        self.spends_own(known)
            || paid.any(|key| key.branch.address_kind().is_none())
            || is_recovery(&known.tx)
    }

    /// Whether a transaction has the form of a sweep, and some inputs that are not known to be the wallet's.
    pub fn is_unexplained(&self, txid: Txid) -> bool {
        let known = &self.graph.txs[&txid];
        known.tx.version != MIGRATION_VERSION && self.gathers_unknown_inputs(known)
    }

    /// The same for a migration. No copy counts what lies outside the rings, so to this one it is a receipt.
    pub fn migrates_unknown_inputs(&self, known: &Known) -> bool {
        known.tx.version == MIGRATION_VERSION && self.gathers_unknown_inputs(known)
    }

    fn gathers_unknown_inputs(&self, known: &Known) -> bool {
        let is_change = |output: &TxOut| {
            let branch = self.keys.owner(&output.script_pubkey).map(|key| key.branch);
            matches!(branch, Some(Branch::CoinChange | Branch::TokenChange))
        };
        // Whoever takes an offer chooses the other inputs and outputs.
        let is_lot = |from| self.own_key(&from).is_some_and(|key| key.branch == Branch::Offer);
        known.made.is_none()
            && !known.tx.is_coinbase()
            && paid_outputs(&known.tx).map(is_change).reduce(|all, it| all && it) == Some(true)
            && !self.is_all_own(known)
            && !known.spends().any(is_lot)
    }

    /// Whether it shows that another copy has swept deposit addresses which this one lacks. A stranger can
    /// pay a change address too, so without an input of the wallet's it counts only in a restore that has none.
    pub fn sweeps_unknown_keys(&self, txid: Txid) -> bool {
        let known = &self.graph.txs[&txid];
        let may_lack_all = self.search.first().is_some() && self.keys.deposit_count() == 0;
        self.graph.unexplained.contains(&txid)
            && known.block.is_some_and(|block| block.height <= self.coverage().sure)
            && self.is_unexplained(txid)
            && (may_lack_all || self.spends_own(known))
    }

    /// Whether no provider can be hiding a token transaction, as long as one of the roster is honest. A
    /// deposit's amount is credited for good, so the lapse of a provider does not count.
    pub fn rules_out_transfers(&self) -> bool {
        let coverage = self.coverage();
        let is_vouched = |height| self.search.unheard_providers(height, None).is_empty();
        coverage.has_every_transfer() && coverage.last_unread().is_some_and(is_vouched)
    }

    /// Whether an unconfirmed transaction may be in blocks that no provider has. Full nodes refuse it
    /// then, as they would one that had lost, so their refusal says nothing.
    pub fn may_lie_in_gap(&self, txid: Txid) -> bool {
        self.search.lost_below().is_some()
            && self.graph.open.contains(&txid)
            && self.graph.txs[&txid].order < self.search.known_before_loss
    }

    /// Whether an output may have been spent in blocks that no provider has. The ledger would tell if
    /// its tokens had moved, but nothing tells of base coin.
    pub fn may_be_spent_in_gap(&self, output: &OutPoint) -> bool {
        let Some(below) = self.search.lost_below() else { return false };
        let block = self.graph.txs.get(&output.txid).and_then(|parent| parent.block);
        !self.entries.contains_key(output)
            && (block.is_some_and(|block| block.height < below) || self.may_lie_in_gap(output.txid))
    }

    /// Whether pruned blocks may hold a spend of a coin, which may have come in those blocks too.
    pub fn gap_may_hide_spender(&self, coin: &OutPoint) -> bool {
        let may_have_come = self.search.lost_below().is_some() && self.own_key(coin).is_none();
        (may_have_come || self.may_be_spent_in_gap(coin))
            && self.graph.mined_spender(coin).is_none()
    }

    /// Whether the search has covered a coin's block, and so would have found its spending.
    pub fn counts_coin(&self, coin: &Coin) -> bool {
        self.search_covers(coin.height)
    }

    /// None unless the wallet has its entries at the history's block.
    pub fn is_in_ledger(&self, lot: &OutPoint) -> Option<bool> {
        Some(self.entries.at(self.history_block()?)?.contains_key(lot))
    }

    /// Whether the wallet is at the ledger's block. A node that shows a far lower one is stale, or
    /// on a lighter fork that the wallet can't tell. Nothing is placed or signed until it moves on.
    pub fn is_at(&self, ledger: &dyn Ledger) -> bool {
        self.entries.block() == Some(ledger.block()) && self.has_entries_at_tip()
    }

    /// False after a start until the node is synced, and while it shows a far lower block. The copy of
    /// the entries then says nothing about what is unspent at the history's block.
    pub fn has_entries_at_tip(&self) -> bool {
        self.entries.block().is_some() && self.entries.block() == self.search.tip()
    }

    /// The entries at the wallet's tip.
    pub fn history_entries(&self) -> Option<&'a Held> {
        self.entries.at(self.search.tip()?)
    }

    /// Whether the search covers what happens to an output of this height.
    pub fn search_covers(&self, height: u32) -> bool {
        self.search.covers(height.max(self.network.genesis_height))
    }

    /// The height up to which most of the providers that answer have been searched.
    pub fn scanned(&self) -> u32 {
        self.search.searched()
    }

    /// The blocks before the genesis, if a restore must search them.
    pub fn older_blocks(&self) -> Option<Range<u32>> {
        let blocks = self.network.first_coin_height..self.network.genesis_height;
        (self.search.first().is_some() && !blocks.is_empty()).then_some(blocks)
    }

    /// Refuses unless the node is synced and the wallet has followed it.
    pub fn current(&self, ledger: &dyn Ledger) -> Result<Coverage> {
        let is_current = ledger.is_synced() && self.entries.block() == Some(ledger.block());
        is_current.then(|| self.coverage()).ok_or(Error::Unsynced)
    }

    /// Also refuses while the search is so far behind that the wallet's coins may have been spent.
    pub fn check_ready(&self, ledger: &dyn Ledger) -> Result<()> {
        let is_behind = self.current(ledger)?.is_far_behind();
        if is_behind { Err(Error::Rescanning(self.scanned())) } else { Ok(()) }
    }
}

/// Other software with the wallet's words can make one in any shape, so its shape says nothing.
pub(crate) fn is_plain_payment(known: &Known) -> bool {
    !known.tx.is_coinbase() && !has_payload(&known.tx)
}
