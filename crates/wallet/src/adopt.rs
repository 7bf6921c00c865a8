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
    /// Whether a transaction may spend outputs of the wallet's that the search has yet to find.
    pub(crate) fn awaits_search(&self, known: &Known) -> bool {
        let spends_own = || {
            known.moved.as_ref().is_some_and(|moved| !moved.spent.is_empty())
                || known.spends().any(|from| self.own_key(&from).is_some())
                || self.pays_inner_key(known)
        };
        known.activity.is_none()
            && known.block.is_some_and(|block| block.height > self.position.scanned)
            && (self.position.rescanning_from.is_some() || spends_own())
    }

    /// Whether it pays a key that no other payer is ever given.
    pub(crate) fn pays_inner_key(&self, known: &Known) -> bool {
        let mut keys = known.tx.output.iter().filter_map(|to| self.keys.owner(&to.script_pubkey));
        keys.any(|key| !matches!(key.branch, Branch::Coin | Branch::Token))
    }

    /// Adopts all that is in the blocks above height `after` and up to `searched`, oldest first.
    pub(crate) fn adopt_searched(&mut self, after: u32, searched: u32) {
        let blocks = self.graph.placed_between(after, searched);
        blocks.collect::<Vec<_>>().into_iter().for_each(|block| self.adopt(block, true));
    }

    /// Gives an item to each transaction in a placed block that has none.
    pub(crate) fn adopt(&mut self, block: BlockId, is_searched: bool) {
        let contents = &self.graph.blocks[&block];
        let time = contents.time.into();
        for txid in contents.txids.clone() {
            self.unsettle(txid);
            let known = &self.graph.txs[&txid];
            if known.activity.is_some() || !is_searched && self.awaits_search(known) {
                continue;
            }
            let cancelled = known.spends().find_map(|lot| {
                self.activities.listed.get(&lot).filter(|_| self.cancels(known, &lot)).copied()
            });
            if let Some(id) = cancelled {
                self.record(Record::Linked { id, txid, role: Role::Cancel });
            } else if let Some(lot) = self.lot_in(txid, known) {
                self.adopt_offer(lot, time);
            } else if self.has_own_part(known, &self.sales_in(known)) {
                let id = self.open_activity(None, time, None);
                self.record(Record::Linked { id, txid, role: Role::Deal });
            }
        }
    }

    fn cancels(&self, spender: &Known, lot: &OutPoint) -> bool {
        !self.takes(spender, lot) && self.is_to_self(spender)
    }

    /// The output that a transaction sets apart for an offer.
    fn lot_in(&self, txid: Txid, known: &Known) -> Option<OutPoint> {
        let (vout, key) = (0..).zip(&known.tx.output).find_map(|(vout, to)| {
            let key = self.keys.owner(&to.script_pubkey)?;
            (key.branch == Branch::Offer).then_some((vout, key))
        })?;
        // Its inputs may be unknown yet. But strangers know only the keys of earlier offers.
        let is_own = self.is_all_own(known) || !self.activities.offer_keys.contains(&key);
        (is_own && self.is_to_self(known)).then_some(OutPoint::new(txid, vout))
    }

    /// If the offer's sale or cancellation was found first, its item becomes the offer's.
    fn adopt_offer(&mut self, lot: OutPoint, time: u64) {
        let end = self.graph.spenders(&lot).find_map(|(txid, spender)| {
            let id = spender.activity?;
            self.activities.get(id).ok().filter(|item| item.kind.is_none())?;
            if self.cancels(spender, &lot) {
                return Some((id, txid, Role::Cancel));
            }
            let mut sales = self.sales_in(spender);
            sales.extend(spender.input_of(&lot).filter(|_| self.takes(spender, &lot)));
            (!self.has_own_part(spender, &sales)).then_some((id, txid, Role::Deal))
        });
        let id = match end {
            Some((id, txid, role)) => {
                self.record(Record::Linked { id, txid, role });
                id
            }
            None => self.open_activity(Some(Kind::Sell), time, None),
        };
        self.record(Record::Linked { id, txid: lot.txid, role: Role::Split });
        self.record(Record::Listed { id, outpoint: lot, offer: None });
    }
}
