//! Items for the transactions that this wallet did not sign: payments to it, and what it did before
//! a restore or in another copy.
//!
//! A search that began late, or that a liar led, shows a transaction without those before it. An
//! item is for ever, so each choice here must still hold once they are found.

use std::collections::BTreeSet;

use bitcoin::{OutPoint, Txid};
use kestrel_chain::BlockId;

use crate::api::Kind;
use crate::intents::{Batch, Role};
use crate::storage::Record;
use crate::wallet::Wallet;

impl Wallet {
    /// Adopts all that is in the blocks above height `after` and up to `searched`, oldest first.
    pub(crate) fn adopt_searched(&mut self, after: u32, searched: u32) {
        let blocks = self.graph.placed_between(after, searched);
        blocks.collect::<Vec<_>>().into_iter().for_each(|block| self.adopt(block, true));
    }

    /// Gives an item to each transaction in a placed block that has none. During a restore, a block
    /// that was only replayed waits for the search, so that the items come in the chain's order.
    pub(crate) fn adopt(&mut self, block: BlockId, is_searched: bool) {
        let is_early = self.facts().is_past_horizon(block)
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
            let lot = self.facts().lot_in(txid, known);
            let is_opening = lot.map_or(Some(false), |_| self.reader().is_own_opening(known));
            if is_early || is_opening.is_none() {
                continue;
            }
            let lot = lot.filter(|_| is_opening == Some(true));
            if let Some(id) = known.activity {
                lot.into_iter().for_each(|lot| self.list_after_all(id, lot));
                continue;
            }
            let cancelled = known.spends().find_map(|lot| {
                self.activities
                    .listed
                    .get(&lot)
                    .filter(|_| self.facts().cancels(known, &lot))
                    .copied()
            });
            if let Some(id) = cancelled {
                self.record(Record::Linked { id, txid, role: Role::Cancel });
            } else if let Some(lot) = lot {
                self.adopt_offer(lot, time);
            } else if self.facts().has_own_part(known, &self.reader().sales_in(known)) {
                let id = self.open_activity(None, time, None);
                self.record(Record::Linked { id, txid, role: Role::Deal });
            }
            self.join_by_tag(txid);
        }
    }

    /// A plain item that becomes an offer's may have gathered several versions of the cancellation.
    /// Any that stayed a deal would read as the sale.
    pub(crate) fn note_cancellations(&mut self, id: u64, lot: &OutPoint) -> Option<()> {
        let ends =
            self.graph.spenders(lot).filter(|(_, spender)| self.facts().cancels(spender, lot));
        let ends = Vec::from_iter(ends.map(|(txid, _)| txid));
        let txs = self.activities.edit(id)?.txs.iter_mut();
        txs.filter(|(txid, _)| ends.contains(txid)).for_each(|(_, role)| *role = Role::Cancel);
        Some(())
    }

    /// Makes a plain item an offer's, once a provider that was away has shown whose its inputs are.
    fn list_after_all(&mut self, id: u64, lot: OutPoint) {
        let is_plain = self.activities.is(id, |item| item.kind.is_none());
        let is_own = self.facts().is_all_own(&self.graph.txs[&lot.txid]);
        if is_plain && is_own && self.graph.spenders(&lot).all(|(_, it)| it.activity.is_none()) {
            self.record(Record::Linked { id, txid: lot.txid, role: Role::Split });
            self.record(Record::Listed { id, outpoint: lot, offer: None });
        }
    }

    /// Takes back an offer's item if its transaction has turned out to be no opening of the wallet's.
    pub(crate) fn unlist_if_foreign(&mut self, txid: Txid) {
        let known = &self.graph.txs[&txid];
        let is_foreign = || {
            !self.facts().is_transfer(txid) || self.reader().is_own_opening(known) == Some(false)
        };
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
            let mut sales = self.reader().sales_in(spender);
            sales.extend(spender.input_of(&lot).filter(|_| self.facts().takes(spender, &lot)));
            (self.facts().cancels(spender, &lot) || !self.facts().has_own_part(spender, &sales))
                .then_some(id)
        });
        let id = end.unwrap_or_else(|| self.open_activity(Some(Kind::Sell), time, None));
        self.record(Record::Linked { id, txid: lot.txid, role: Role::Split });
        self.record(Record::Listed { id, outpoint: lot, offer: None });
    }

    /// Gives a transaction from the chain to the order that it carries out or cancels, if there is one.
    pub(crate) fn link_version(&mut self, txid: Txid) {
        if self.link_sent_by_signer(txid) {
            return;
        }
        let new = &self.graph.txs[&txid];
        if !self.reader().has_own_signature(new) {
            return;
        }
        let Some((id, role)) =
            self.reader().item_of_rival(new).or_else(|| self.reader().item_of_later_part(new))
        else {
            return;
        };
        self.link_unsigned(id, txid, role);
        self.gather_parts_after(id);
    }

    /// Adds a transaction to an item, without the signatures that this copy would have if it had placed it.
    pub(crate) fn link_unsigned(&mut self, id: u64, txid: Txid, role: Role) {
        let lot = OutPoint::new(txid, 0);
        if role != Role::Split {
            self.record(Record::Linked { id, txid, role });
        } else if self.graph.spenders(&lot).all(|(_, end)| end.activity.is_none()) {
            // If an offer's end was found before its opening, that has an item, which becomes the offer's.
            self.record(Record::Linked { id, txid, role });
            self.record(Record::Listed { id, outpoint: lot, offer: None });
        }
    }

    /// Records the batch that another copy has placed under `key`.
    pub(crate) fn adopt_batch(&mut self, batch: Batch, key: &str) {
        let first = batch.parts[0].0;
        self.record(Record::Batched(batch));
        self.record(Record::ListKey { first, key: key.into() });
        self.gather_parts_after(first);
        self.restate();
    }

    /// Gives one item to all versions of each part that follows item `id`. A version gets an item of its
    /// own if it is found before its parent, or if only the key shows what it is.
    fn gather_parts_after(&mut self, id: u64) {
        let mut parts = vec![id];
        while let Some(part) = parts.pop() {
            while let Some(merged) = self.stray_version_after(part) {
                self.record(merged);
            }
            let reader = self.reader();
            let next = reader.spenders_of_change(part).filter_map(|known| {
                let is_part = self.reader().item_of_later_part(known).is_some();
                known.activity.filter(|_| is_part)
            });
            parts.extend(BTreeSet::from_iter(next).into_iter().filter(|&next| next != part));
        }
    }

    fn stray_version_after(&self, part: u64) -> Option<Record> {
        self.reader().spenders_of_change(part).find_map(|known| {
            let (id, (into, role)) = (known.activity?, self.reader().item_of_later_part(known)?);
            let is_stray =
                self.activities.get(id).ok()?.kind.is_none() && self.batches.find(id).is_none();
            (is_stray && id != into).then_some(Record::Merged { id, into, role })
        })
    }
}
