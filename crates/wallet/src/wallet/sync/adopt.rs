//! Items for the transactions that this wallet did not sign: payments to it, and what it did before
//! a restore or in another copy.
//!
//! A search that began late, or that a liar led, shows a transaction without those before it. An
//! item is for ever, so each choice here must still hold once they are found.

use bitcoin::{OutPoint, Txid};
use kestrel_chain::BlockId;

use crate::Wallet;
use crate::activity::Role;
use crate::api::Kind;
use crate::graph::Known;
use crate::keys::Branch;
use crate::record::Record;

impl Wallet {
    /// Whether an entry may be in a standing offer. One on the offer branch is, until its
    /// transaction has been found and has shown otherwise.
    pub(crate) fn is_offered(&self, outpoint: &OutPoint) -> bool {
        let is_unread =
            || self.graph.txs.get(&outpoint.txid).is_none_or(|it| it.activity.is_none());
        self.activities.listed.contains_key(outpoint)
            || is_unread() && self.own_key(outpoint).is_some_and(|key| key.branch == Branch::Offer)
    }

    /// Adopts all that is in the blocks above height `after` and up to `searched`, oldest first.
    pub(crate) fn adopt_searched(&mut self, after: u32, searched: u32) {
        let blocks = self.graph.placed_between(after, searched);
        blocks.collect::<Vec<_>>().into_iter().for_each(|block| self.adopt(block, true));
    }

    /// Gives an item to each transaction in a placed block that has none. During a restore, a block
    /// that was only replayed waits for the search, so that the items come in the chain's order.
    pub(crate) fn adopt(&mut self, block: BlockId, is_searched: bool) {
        let is_early = self.is_past_horizon(block)
            || self.search.rescanning_from().is_some()
                && !is_searched
                && block.height > self.search.front();
        let contents = &self.graph.blocks[&block];
        let time = contents.time.into();
        for txid in contents.txids.clone() {
            self.unsettle(txid);
            self.unlist_if_foreign(txid);
            if !is_early && self.graph.txs[&txid].activity.is_none() {
                // Its inputs, or the item of another version, may have been found since it was learnt.
                self.link_version(txid);
            }
            let known = &self.graph.txs[&txid];
            let lot = self.lot_in(txid, known);
            let is_opening = lot.map_or(Some(false), |_| self.is_own_opening(known));
            if is_early || is_opening.is_none() {
                continue;
            }
            let lot = lot.filter(|_| is_opening == Some(true));
            if let Some(id) = known.activity {
                lot.into_iter().for_each(|lot| self.list_after_all(id, lot));
                continue;
            }
            let cancelled = known.spends().find_map(|lot| {
                self.activities.listed.get(&lot).filter(|_| self.cancels(known, &lot)).copied()
            });
            if let Some(id) = cancelled {
                self.record(Record::Linked { id, txid, role: Role::Cancel });
            } else if let Some(lot) = lot {
                self.adopt_offer(lot, time);
            } else if self.has_own_part(known, &self.sales_in(known)) {
                let id = self.open_activity(None, time, None);
                self.record(Record::Linked { id, txid, role: Role::Deal });
            }
            self.join_by_tag(txid);
        }
    }

    fn cancels(&self, spender: &Known, lot: &OutPoint) -> bool {
        !self.takes(spender, lot) && self.is_to_self(spender)
    }

    /// A plain item that becomes an offer's may have gathered several versions of the cancellation.
    /// Any that stayed a deal would read as the sale.
    pub(crate) fn note_cancellations(&mut self, id: u64, lot: &OutPoint) -> Option<()> {
        let ends = self.graph.spenders(lot).filter(|(_, spender)| self.cancels(spender, lot));
        let ends = Vec::from_iter(ends.map(|(txid, _)| txid));
        let txs = self.activities.edit(id)?.txs.iter_mut();
        txs.filter(|(txid, _)| ends.contains(txid)).for_each(|(_, role)| *role = Role::Cancel);
        Some(())
    }

    /// The output that a transaction sets apart for an offer, if the wallet made it. A recovery may pay
    /// the key of an earlier offer too, and opens none.
    fn lot_in(&self, txid: Txid, known: &Known) -> Option<OutPoint> {
        let vout = (0..).zip(&known.tx.output).find_map(|(vout, to)| {
            let key = self.keys.owner(&to.script_pubkey)?;
            (key.branch == Branch::Offer).then_some(vout)
        })?;
        (self.is_to_self(known) && self.is_transfer(txid)).then_some(OutPoint::new(txid, vout))
    }

    /// Whether the wallet made a transaction that looks like an offer's opening. Strangers know the
    /// keys of earlier offers, which come round again, so only its inputs can show that. None until they do.
    fn is_own_opening(&self, known: &Known) -> Option<bool> {
        if self.is_all_own(known) {
            return Some(true);
        }
        if let Some(moved) = &known.moved {
            // Whoever takes an offer spends the wallet's tokens too.
            let is_taken =
                |from| self.activities.listed.contains_key(from) && self.takes(known, from);
            return Some(moved.spent.iter().any(|(from, _)| !is_taken(from)));
        }
        let coverage = self.coverage();
        if coverage.gap.is_some() {
            // Its inputs may never be found, and an offer that is not listed could not be cancelled.
            return Some(true);
        }
        known.block.filter(|block| block.height <= coverage.corroborated()).map(|_| false)
    }

    /// Makes a plain item an offer's, once a provider that was away has shown whose its inputs are.
    fn list_after_all(&mut self, id: u64, lot: OutPoint) {
        let is_plain = self.activities.get(id).is_ok_and(|item| item.kind.is_none());
        let is_own = self.is_all_own(&self.graph.txs[&lot.txid]);
        if is_plain && is_own && self.graph.spenders(&lot).all(|(_, it)| it.activity.is_none()) {
            self.record(Record::Linked { id, txid: lot.txid, role: Role::Split });
            self.record(Record::Listed { id, outpoint: lot, offer: None });
        }
    }

    /// Takes back an offer's item if its transaction has turned out to be no opening of the wallet's.
    pub(crate) fn unlist_if_foreign(&mut self, txid: Txid) {
        let known = &self.graph.txs[&txid];
        let is_foreign = || !self.is_transfer(txid) || self.is_own_opening(known) == Some(false);
        let listed = known.outpoints(txid).find_map(|lot| self.activities.listed.get(&lot));
        let Some(&id) = listed.filter(|_| known.made.is_none() && is_foreign()) else {
            return;
        };
        let spenders = known.outpoints(txid).filter_map(|lot| self.graph.mined_spender(&lot));
        let later: Vec<_> = spenders.filter_map(|(_, spender)| spender.block).collect();
        self.record(Record::Unlisted { id });
        later.into_iter().for_each(|block| self.adopt(block, true));
    }

    /// If the offer's sale or cancellation was found first, its item becomes the offer's.
    fn adopt_offer(&mut self, lot: OutPoint, time: u64) {
        let end = self.graph.spenders(&lot).find_map(|(_, spender)| {
            let id = spender.activity?;
            self.activities.get(id).ok().filter(|item| item.kind.is_none())?;
            let mut sales = self.sales_in(spender);
            sales.extend(spender.input_of(&lot).filter(|_| self.takes(spender, &lot)));
            (self.cancels(spender, &lot) || !self.has_own_part(spender, &sales)).then_some(id)
        });
        let id = end.unwrap_or_else(|| self.open_activity(Some(Kind::Sell), time, None));
        self.record(Record::Linked { id, txid: lot.txid, role: Role::Split });
        self.record(Record::Listed { id, outpoint: lot, offer: None });
    }
}
