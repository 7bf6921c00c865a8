//! Telling from what the search has found that there is more. No lite node can prove that nothing
//! was left out, but the ledger and the shape of the wallet's own transactions often prove the opposite.

use bitcoin::{OutPoint, Txid};
use kestrel_ledger::Payload;

use crate::amounts::Amounts;
use crate::coverage::{Coverage, Gap};
use crate::graph::Known;
use crate::{Offer, Wallet};

impl Wallet {
    /// Looks for a gap once the search has reached the tip, which also ends a restore or a rescan.
    pub(crate) fn review(&mut self) {
        let (coverage, searched) = (self.coverage(), self.search.searched());
        let Some(tip) = self.search.tip().filter(|tip| tip.height <= searched) else { return };
        let behind = Some(coverage.seen_by_most).filter(|&height| height < tip.height);
        let subject = Some((self.graph.revision, behind));
        let is_due = self.reviewed != subject || coverage.is_rescanning || coverage.missed_by > 0;
        if !is_due || !self.has_entries_at_tip() {
            return;
        }
        let gap = self.find_gap();
        self.search.reviewed(gap);
        self.reviewed = subject;
        if gap != coverage.gap {
            self.adopt_searched(0, tip.height);
        }
    }

    pub(crate) fn find_gap(&self) -> Option<Gap> {
        if let Some(below) = self.search.lost_below() {
            return Some(Gap::Pruned { below });
        }
        let Coverage { seen_by_most, gap, missed_by, is_rescanning, .. } = self.coverage();
        // Replayed blocks keep a wallet in step with the ledger, so a large one need not be compared each time.
        let belies_ledger =
            || (gap.is_some() || missed_by > 0 || is_rescanning) && self.belies_ledger();
        // Strangers can pay a change address too, so that alone must not outweigh most providers.
        let lacks_parents = || {
            let mined = self.graph.mined_between(seen_by_most, u32::MAX);
            // That transaction's parents are older than the blocks that this review is of.
            let mut later = mined.iter().filter(|&&txid| Some(txid) != self.network.genesis_txid);
            later.any(|txid| self.lacks_parents(&self.graph.txs[txid]))
        };
        (belies_ledger() || lacks_parents()).then_some(Gap::Unfound)
    }

    /// Whether the ledger has an entry that no known transaction made, or lacks one that none spent.
    pub(crate) fn belies_ledger(&self) -> bool {
        let parent = |txid| self.graph.txs.get(txid).filter(|known| known.block.is_some());
        let mut gone = self.graph.coins.keys().filter(|coin| !self.entries.contains_key(coin));
        self.has_entries_at_tip()
            && (self.entries.keys().any(|entry| parent(&entry.txid).is_none())
                || gone.any(|coin| {
                    parent(&coin.txid)
                        .and_then(|it| it.created(coin.vout))
                        .is_some_and(|it| it.0 > 0)
                }))
    }

    /// Whether an unconfirmed transaction may be in blocks that no provider has. Full nodes refuse it
    /// then, as they would one that had lost, so their refusal says nothing.
    pub(crate) fn may_lie_in_gap(&self, txid: Txid) -> bool {
        self.search.lost_below().is_some()
            && self.graph.open.contains(&txid)
            && self.graph.txs[&txid].order < self.search.known_before_loss
    }

    /// Whether an output may have been spent in blocks that no provider has. The ledger would tell if
    /// its tokens had moved, but nothing tells of base coin.
    pub(crate) fn may_be_spent_in_gap(&self, output: &OutPoint) -> bool {
        let Some(below) = self.search.lost_below() else { return false };
        let block = self.graph.txs.get(&output.txid).and_then(|parent| parent.block);
        !self.entries.contains_key(output)
            && (block.is_some_and(|block| block.height < below) || self.may_lie_in_gap(output.txid))
    }

    /// Whether pruned blocks may hold a spend of a coin, which may have come in those blocks too.
    pub(crate) fn gap_may_hide_spender(&self, coin: &OutPoint) -> bool {
        let may_have_come = self.search.lost_below().is_some() && self.own_key(coin).is_none();
        (may_have_come || self.may_be_spent_in_gap(coin))
            && self.graph.mined_spender(coin).is_none()
    }

    /// Whether a run's proof has shown a token transaction, whose Merkle branch the search has yet to
    /// bring. The ledger need not tell of it, since the tokens may have come and gone again.
    pub(crate) fn awaits_branches(&self) -> bool {
        let mut open = self.graph.open.iter().map(|txid| &self.graph.txs[txid]);
        open.any(|known| known.made.is_none() && !known.was_mined && known.moved.is_some())
    }

    /// Whether a transaction looks like the wallet's own, and lacks inputs that such a one has.
    /// Outside a swap, the wallet shares no transaction with others.
    fn lacks_parents(&self, known: &Known) -> bool {
        known.made.is_none()
            && self.looks_own(known)
            && !self.is_all_own(known)
            && self.has_own_part(known, &self.sales_in(known))
            && !self.is_whole_swap(known)
    }

    /// Whether it is a swap whose known inputs account for the wallet's side. Each side's inputs
    /// lie together, output 0 pays the seller, and output 1 has the buyer's tokens.
    fn is_whole_swap(&self, known: &Known) -> bool {
        let Ok(Payload::Transfer { amounts, .. }) = Payload::from_transaction(&known.tx) else {
            return false;
        };
        let own: Vec<_> = known.spends().map(|from| self.own_key(&from).is_some()).collect();
        if !Self::is_swap(known) || own.chunk_by(|a, b| a == b).count() != 2 {
            return false;
        }
        let txid = known.tx.compute_txid();
        let is_own = |vout| self.own_key(&OutPoint::new(txid, vout)).is_some();
        if is_own(0) {
            // The remainder is left out, since it is unknown until most providers have been searched.
            // Claims do for the inputs, since only the wallet's keys could have spent a void one here.
            let mut claims = Amounts::of(self);
            let inputs = known.spends().filter(|from| self.own_key(from).is_some());
            let brought = inputs.map(|from| Some(u128::from(claims.likely_spent(txid, &from)?.0)));
            let given = amounts.iter().filter(|(vout, _)| *vout == 1 || is_own(*vout));
            return amounts.iter().any(|(vout, _)| *vout == 1)
                && brought.sum::<Option<u128>>()
                    >= Some(given.map(|(_, it)| u128::from(it.0)).sum());
        }
        // A seller with no token change gets the coin that carried its tokens back with the price.
        let reserve = Offer::stated_reserve(known.tx.input[0].sequence);
        let most_returned = if amounts.len() > 1 { 0 } else { 2 * self.network.dust - 1 + reserve };
        let least_price = known.tx.output[0].value.to_sat().saturating_sub(most_returned);
        self.legs(txid, |_| true).coin.is_some_and(|coin| -coin >= least_price.into())
    }
}
