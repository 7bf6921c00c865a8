//! Orders that their signer has sent itself. The chain shows such an order's transaction without its
//! signatures, which the wallet gets only if the PSBTs are submitted as well.

use bitcoin::Txid;

use super::Prepared;
use crate::graph::{Made, Moved};
use crate::idempotency::is_bare;
use crate::order::Item;
use crate::plan::Plan;
use crate::record::Record;
use crate::{Error, Offer, Order, Wallet};

impl Wallet {
    /// If a transaction from the chain is a waiting order's, records that order as placed, and says so.
    pub(crate) fn link_sent_by_signer(&mut self, txid: Txid) -> bool {
        let mut numbers = self.waiting.with_transaction(&txid).iter();
        let Some(prepared) = numbers.find_map(|&number| self.waiting.get(number).ok()) else {
            return false;
        };
        let (Order { action, fee_rate, key, .. }, time) = (prepared.order(), prepared.time);
        let Plan { item, role, is_sweep, stops, .. } = prepared.plan();
        let id = match item {
            Item::Old(id) => id,
            // Another copy's version of the order may have been mined first, on another branch.
            Item::New { .. } if let Some((id, _)) = self.item_of_rival(&self.graph.txs[&txid]) => {
                id
            }
            Item::New { kind, to } => {
                let id = self.open_activity(Some(kind), time, to);
                if let Some((purpose, raises)) = action.purpose() {
                    self.record(Record::Purposed { id, purpose, raises });
                }
                id
            }
        };
        self.link_unsigned(id, txid, role);
        self.record_payees(id, &action);
        if is_sweep {
            self.record(Record::Swept { id });
        }
        stops.into_iter().for_each(|id| self.record(Record::Abandoned { id }));
        self.remember(key.as_deref(), &(action, fee_rate), id);
        true
    }

    /// The item of a bare key whose mined transaction was not recorded as its order. Release 0.5.0
    /// recorded none, and a discarded order has nothing left to record.
    pub(crate) fn item_sent_under(&self, key: Option<&str>) -> Option<u64> {
        let key = key.filter(|key| is_bare(key) && !self.has_served(key))?;
        let known = self.graph.txs.get(&self.waiting.tags_of(key).first()?.txid)?;
        known.block.and(known.activity)
    }

    /// Saves the signatures of such an order, so that the wallet can send it again after a fork.
    pub(super) fn save_signatures(&mut self, prepared: &Prepared) -> Result<(), Error> {
        let (txid, funded) = (prepared.transaction().compute_txid(), prepared.plan().funded);
        let known = &self.graph.txs[&txid];
        if known.made.is_some() {
            return Ok(());
        }
        let prevouts = funded.psbt.inputs.iter().filter_map(|input| input.witness_utxo.clone());
        let made = Made { prevouts: prevouts.collect(), fee: funded.fee, change: funded.change };
        let tx = self.sign_inputs(&funded.psbt, &made.prevouts)?;
        // The gate has passed it, so it moves no tokens unless it has a payload.
        if known.moved.is_none() && tx.output.iter().all(|to| !to.script_pubkey.is_op_return()) {
            self.record(Record::Moved { txid, moved: Moved::default() });
        }
        self.record(Record::Transaction { tx, made: Some(made) });
        if self.graph.open.contains(&txid) {
            self.outbox.push(txid);
            self.unsettle_open();
        }
        Ok(())
    }

    /// Whether a block has an order, and the wallet needs nothing more from its signer. An open offer
    /// can't be listed without its own signature.
    pub(super) fn is_carried_out(&self, prepared: &Prepared) -> bool {
        let known = self.graph.txs.get(&prepared.transaction().compute_txid());
        let is_open = |offer: &Offer| self.graph.mined_spender(&offer.outpoint).is_none();
        !prepared.offer.as_ref().is_some_and(is_open)
            && known.is_some_and(|it| it.block.and(it.activity).is_some())
    }

    /// Stops waiting for the signatures of such orders once they are final.
    pub(super) fn forget_carried_out(&mut self) {
        let done = self.waiting.iter().filter(|(_, prepared)| {
            self.is_carried_out(prepared)
                && self.is_final(&self.graph.txs[&prepared.transaction().compute_txid()])
        });
        for number in Vec::from_iter(done.map(|(number, _)| number)) {
            self.record(Record::Unprepared(number));
        }
    }
}
