//! Orders that their signer has sent itself. The chain shows such an order's transaction without its
//! signatures, which the wallet gets only if the PSBTs are submitted as well.

use std::collections::BTreeMap;

use bitcoin::Txid;
use kestrel_ledger::Tokens;

use crate::base::{Result, has_payload, stated_amounts};
use crate::facts::{Made, Moved};
use crate::intents::Offer;
use crate::plans::{Listing, Permit, Prepared};
use crate::storage::Record;
use crate::wallet::{Signatures, Wallet, is_bare};

impl Wallet {
    /// If a transaction from the chain is a waiting order's, records that order as placed, and says so.
    pub(crate) fn link_sent_by_signer(&mut self, txid: Txid) -> bool {
        let mut numbers = self.waiting.with_transaction(&txid).iter();
        let Some(prepared) = numbers.find_map(|&number| self.waiting.get(number).ok()) else {
            return false;
        };
        let (order, plan, time) = (prepared.order(), prepared.plan(), prepared.time);
        // Another copy's version of the order may have been mined first, on another branch.
        let rival =
            self.reader().item_of_rival(&self.graph.txs[&txid]).filter(|_| plan.opens_item());
        let id = rival.map_or_else(|| self.item_for(time, &plan.item), |(id, _)| id);
        self.link_unsigned(id, txid, plan.role);
        order.describe(self, &[id], plan.opens_item() && rival.is_none());
        self.record_effects(&plan, id);
        order.bind_key(self, id);
        true
    }

    /// The item of a bare key whose mined transaction was not recorded as its order. Release 0.5.0
    /// recorded none, and a discarded order has nothing left to record.
    pub(crate) fn item_sent_under(&self, key: Option<&str>) -> Option<u64> {
        let key = key.filter(|key| is_bare(key) && !self.has_served(key))?;
        let known = self.graph.txs.get(&self.waiting.tags_of(key).first()?.txid)?;
        known.block.and(known.activity)
    }

    /// Saves the signatures of such an order in its item, so that the wallet can list its offer.
    pub(crate) fn save_signatures(
        &mut self,
        permit: Permit,
        id: u64,
        prepared: &Prepared,
        signatures: &Signatures,
    ) -> Result<()> {
        self.save_signed_transaction(permit, prepared, signatures)?;
        let signed = self.activities.get(id)?.offers.iter().filter(|(_, offer)| offer.is_some());
        let is_new = |offer: &Offer| signed.clone().all(|(lot, _)| *lot != offer.outpoint);
        let Some(offer) = prepared.offer.clone().filter(is_new) else { return Ok(()) };
        let outpoint = offer.outpoint;
        match Listing::new(&self.purse().gate(permit.ledger()), offer, prepared.ending()) {
            Ok(listing) => {
                let signed = listing.sign(&signatures.pen(permit, self.facts()))?;
                self.enter_listing(id, signed)
            }
            // The offer must not stand without its ending.
            Err(_) => self.record(Record::Listed { id, outpoint, offer: None }),
        }
        Ok(())
    }

    /// The wallet can then send it again after a fork.
    fn save_signed_transaction(
        &mut self,
        permit: Permit,
        prepared: &Prepared,
        signatures: &Signatures,
    ) -> Result<()> {
        let (txid, funded) = (prepared.transaction().compute_txid(), prepared.plan().funded);
        let known = &self.graph.txs[&txid];
        if known.made.is_some() {
            return Ok(());
        }
        let prevouts = funded.psbt.inputs.iter().filter_map(|input| input.witness_utxo.clone());
        let made = Made { prevouts: prevouts.collect(), fee: funded.fee, change: funded.change };
        let tx = signatures.pen(permit, self.facts()).sign(&funded.psbt, &made.prevouts)?;
        if known.moved.is_none() {
            // Without its amounts, no balance could count it after a fork.
            let Some(moved) = self.moved_as_planned(txid) else { return Ok(()) };
            self.record(Record::Moved { txid, moved });
        }
        self.record(Record::Transaction { tx, made: Some(made) });
        if self.graph.open.contains(&txid) {
            self.outbox.push(txid);
            self.unsettle_open();
        }
        Ok(())
    }

    /// What such an order does, where no replay has shown it. The gate has passed it, so its payload
    /// holds, and spells out all the tokens that it spends.
    fn moved_as_planned(&self, txid: Txid) -> Option<Moved> {
        let facts = self.facts();
        let (known, mut known_amounts) = (&self.graph.txs[&txid], facts.amounts());
        if !has_payload(&known.tx) {
            return Some(Moved::default());
        }
        let mut held = BTreeMap::new();
        for at in known.spends().chain(known.outpoints(txid)) {
            let Some(key) = facts.own_key(&at) else { continue };
            let or_claimed = match key.branch.is_coin() {
                true => Some(Tokens::ZERO),
                false => known_amounts.claimed(&at),
            };
            held.insert(at, known_amounts.on(&at).or(or_claimed)?);
        }
        held.retain(|_, tokens| *tokens > Tokens::ZERO);
        let moved = Moved::of(&known.tx, txid, &held, &held);
        let spent: u128 = moved.spent.iter().map(|(_, it)| u128::from(it.0)).sum();
        let named = stated_amounts(&known.tx).iter().map(|(_, it)| u128::from(it.0)).sum();
        (spent == if facts.is_all_own(known) { named } else { 0 }).then_some(moved)
    }

    /// Whether a block has an order, and the wallet needs nothing more from its signer. An open offer
    /// can't be listed without its own signature.
    pub(crate) fn is_carried_out(&self, prepared: &Prepared) -> bool {
        let known = self.graph.txs.get(&prepared.transaction().compute_txid());
        let is_open = |offer: &Offer| self.graph.mined_spender(&offer.outpoint).is_none();
        !prepared.offer.as_ref().is_some_and(is_open)
            && known.is_some_and(|it| it.block.and(it.activity).is_some())
    }

    /// Stops waiting for the signatures of such orders once they are final.
    pub(crate) fn forget_carried_out(&mut self) {
        let done = self.waiting.iter().filter(|(_, prepared)| {
            self.is_carried_out(prepared)
                && self.facts().is_final(&self.graph.txs[&prepared.transaction().compute_txid()])
        });
        for number in Vec::from_iter(done.map(|(number, _)| number)) {
            self.record(Record::Unprepared(number));
        }
    }
}
