//! The cancellations of an offer that are signed and kept back, and when one is of use.

use bitcoin::{OutPoint, Txid};
use kestrel_messages::Cause;

use crate::base::{TRACED_FORK_BLOCKS, spends};
use crate::facts::Known;
use crate::history::Reader;
use crate::intents::{Activity, Offer, Presigned, Role};

impl<'a> Reader<'a> {
    /// The newest spend of an offer's output that this wallet has signed, and that can still be mined.
    pub fn sent_cancellation(&self, lot: &OutPoint) -> Option<(Txid, &Known)> {
        let open = self.graph.spenders(lot).filter(|(txid, _)| self.graph.open.contains(txid));
        open.filter(|(_, known)| known.made.is_some() && known.is_complete()).last()
    }

    /// Whether the wallet sends a cancellation that providers refuse, by itself or for an ancestor.
    pub fn is_refused_cancellation(&self, txid: Txid) -> bool {
        self.view().get(txid).is_some_and(|open| open.rests_on_refusal && !open.is_withdrawn)
    }

    /// Providers send it while the ledger has the offer, so it must not outbid the cancellation.
    pub fn spare_of(&self, lot: &OutPoint) -> Option<&'a Presigned> {
        self.endings
            .spares
            .get(lot)?
            .iter()
            .rfind(|it| it.made.fee <= self.graph.most_for_spare(lot))
    }

    /// The endings that providers may have sent, if mempools keep out this cancellation for a conflict.
    /// One that pays less does not count, since the owner then still lacks what was ordered.
    pub fn stand_ins(&self, cancellation: Txid) -> Vec<&'a Presigned> {
        let find = || {
            self.verdicts.cause(cancellation).filter(|cause| *cause == Cause::Conflict)?;
            self.view().get(cancellation).filter(|open| !open.is_withdrawn)?;
            let lot = self.graph.txs[&cancellation].spends().next()?;
            let last = self.graph.last_cancellation(&lot);
            let (_, made) = last.filter(|(tx, _)| tx.compute_txid() == cancellation)?;
            let is_due =
                |it: &&Presigned| it.tx.lock_time.to_consensus_u32() < self.endings.median_time;
            let ending = self.endings.signed.get(&lot).filter(is_due);
            let signed = ending.into_iter().chain(self.spare_of(&lot));
            Some(Vec::from_iter(signed.filter(|it| {
                it.made.fee + it.tx.vsize() as u64 > made.fee
                    && !self.graph.txs.contains_key(&it.tx.compute_txid())
            })))
        };
        find().unwrap_or_default()
    }

    /// Whether another copy of the wallet has ended the offer on `lot` with a coin that a fork could take.
    pub fn may_reopen(&self, lot: &OutPoint) -> bool {
        self.graph.mined_spender(lot).is_some_and(|(txid, known)| {
            known.made.is_none()
                && known.tx.input.len() > 1
                && known.block.is_some_and(|block| self.depth(block) < TRACED_FORK_BLOCKS)
                && matches!(self.activities.purpose(txid, known), Some((_, Role::Cancel)))
        })
    }

    /// Whether an item has such an offer that [`Wallet::presign_cancellations`] has yet to cover.
    pub fn lacks_spare(&self, item: &Activity) -> bool {
        let is_covered =
            |lot: &OutPoint| item.presigned.iter().any(|it| it.tx.input[0].previous_output == *lot);
        item.offers.iter().any(|(lot, _)| self.may_reopen(lot) && !is_covered(lot))
    }

    /// The open offers of releases before 0.5.0. No spare can make their cancellations safe, so their
    /// owner is asked to remake them.
    pub fn offers_without_reserve(&self) -> Vec<u64> {
        let is_bare = |(lot, offer): &(OutPoint, Option<Offer>)| {
            offer.as_ref().is_some_and(|it| self.network.reserve_in(it.carrier) == 0)
                && self.entries.contains_key(lot)
        };
        let open = self.activities.under_way().filter(|item| !item.has_ended);
        let lots = open.flat_map(|item| &item.offers).filter(|it| is_bare(it));
        lots.filter_map(|(lot, _)| self.activities.item_on_offer(lot)).collect()
    }

    pub fn offers_that_may_reopen(&self) -> Vec<u64> {
        let lacks = |id: &u64| self.activities.is(*id, |item| self.lacks_spare(item));
        self.activities.listed.values().copied().filter(lacks).collect()
    }

    /// Whether the wallet has a cancellation from the reserve of `lot` that no dearer one could improve on.
    /// Providers hold the ending of an offer that has run out.
    pub fn has_spare(&self, item: &Activity, lot: &OutPoint) -> bool {
        let held = self.graph.output(lot).map_or(0, |output| output.value.to_sat());
        let wanted = held.saturating_sub(2 * self.network.dust).min(self.graph.most_for_spare(lot));
        let serves = |kept: &Presigned| spends(&kept.tx).eq([*lot]) && kept.made.fee >= wanted;
        item.presigned.iter().any(serves)
            || self.graph.last_cancellation(lot).is_some_and(|(tx, _)| self.endings.is_prompt(tx))
    }

    /// Whether a coin is free, and rests on nothing doubtful that the offer on `lot` does not rest on.
    pub fn is_as_safe_as(&self, coin: OutPoint, lot: OutPoint) -> bool {
        let mut spenders = self.graph.spenders(&coin);
        !self.graph.txs[&coin.txid].dead
            && self.view().doubts([coin.txid]).is_subset(&self.view().doubts([lot.txid]))
            && spenders.all(|(txid, known)| {
                known.dead || self.view().get(txid).is_some_and(|open| !open.holds_inputs)
            })
    }
}
