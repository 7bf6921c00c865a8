//! What a trader can order. A [`Proposal`] takes each order from its key to its signatures.

mod cautions;
mod idempotency;
mod key;
mod offers;
mod preview;
mod proposal;
mod reconcile;
mod rehearsal;
mod repeats;
mod swap;
mod ties;

use bitcoin::{Transaction, Txid};

pub(crate) use self::idempotency::*;
pub use self::proposal::*;
pub use self::rehearsal::*;
pub(crate) use self::swap::*;
pub use self::ties::*;
use crate::api::Payee;
use crate::base::{Ledger, Result};
use crate::facts::Parent;
use crate::intents::{Action, Batch, Item, Order, Presigned, Role};
use crate::plans::{Pen, Permit, Plan, Series, Signed, SignedListing};
use crate::storage::Record;
use crate::wallet::Wallet;

impl Order {
    /// Records what the chain will not tell of its items, of which the first may be new.
    pub(crate) fn describe(&self, wallet: &mut Wallet, ids: &[u64], is_new: bool) {
        if let Some((purpose, raises)) = self.action.purpose().filter(|_| is_new) {
            wallet.record(Record::Purposed { id: ids[0], purpose, raises });
        }
        if let Action::SendMany(payees) = self.action.tidied() {
            wallet.record_payees(ids, &payees);
        }
    }

    /// The last step of an order that has made or changed item `id`.
    pub(crate) fn conclude(&self, wallet: &mut Wallet, id: u64) -> u64 {
        if let Action::Cancel(_) = self.action {
            wallet.stop_orders_of(&[id]);
        }
        wallet.restate();
        self.bind_key(wallet, id)
    }
}

impl Wallet {
    pub(crate) fn pen<'a>(&'a self, _permit: Permit<'a>) -> Result<Pen<'a>> {
        Ok(Pen { _permit, facts: self.facts(), signer: self.custody.signer()? })
    }

    /// Signs a series that needs no preview, and gives its items.
    pub(crate) fn carry_out(
        &mut self,
        permit: Permit,
        time: u64,
        series: Series,
    ) -> Result<Vec<u64>> {
        let signed = series.sign(&self.pen(permit)?)?;
        let ids = self.enter_all(time, signed);
        self.reconcile_with(permit, &ids, None);
        Ok(ids)
    }

    /// Records every step of a series, and gives their items.
    pub(crate) fn enter_all(&mut self, time: u64, Signed(steps): Signed) -> Vec<u64> {
        let enter = |(plan, signed, listing): (Plan, _, Option<_>)| {
            let id = self.item_for(time, &plan.item);
            self.enter(id, plan.role, signed);
            listing.into_iter().for_each(|listing| self.enter_listing(id, listing));
            self.record_effects(&plan, id);
            id
        };
        steps.into_iter().map(enter).collect()
    }

    /// Gives an offer to its item.
    pub(crate) fn enter_listing(&mut self, id: u64, (offer, ending): SignedListing) {
        ending.into_iter().for_each(|ending| self.keep_ending(ending));
        self.keys.owner(&offer.payout().script_pubkey).into_iter().for_each(|key| self.issue(key));
        self.record(Record::Listed { id, outpoint: offer.outpoint, offer: Some(offer) });
        // A higher fee leaves the state as it was, but the market and clients must learn of the new text.
        self.announce_again(id);
    }

    fn keep_ending(&mut self, ending: Presigned) {
        self.issue_paid_keys(&ending.tx);
        self.record(Record::Ending(ending.into()));
    }

    /// Records what a plan means beyond its transaction, which item `id` has.
    pub(crate) fn record_effects(&mut self, plan: &Plan, id: u64) {
        if plan.is_sweep {
            self.record(Record::Swept { id });
        }
        plan.stops.iter().for_each(|&id| self.record(Record::Abandoned { id }));
    }

    pub fn check_unlocked(&self) -> Result<()> {
        self.custody.signer().map(drop)
    }

    /// Records a swap with its item, and the other side's unconfirmed parents.
    pub(crate) fn enter_swap(&mut self, id: u64, signed: Presigned, foreign: Vec<Parent>) {
        let txid = self.enter(id, Role::Deal, signed);
        if !foreign.is_empty() {
            let parents = foreign.into_iter().map(|parent| parent.tx).collect();
            self.record(Record::Descended { txid, parents });
        }
    }

    /// The id of the item for a transaction that has just been signed.
    pub(crate) fn item_for(&mut self, time: u64, item: &Item) -> u64 {
        match *item {
            Item::New { kind, ref to } => self.open_activity(Some(kind), time, to.clone()),
            Item::Old(id) if self.activities.is_negotiating(id) => {
                self.record(Record::Dated { id, time });
                id
            }
            Item::Old(id) => id,
        }
    }

    /// Records a signed transaction with its item, and queues it for after the save.
    pub(crate) fn enter(&mut self, id: u64, role: Role, signed: Presigned) -> Txid {
        let Presigned { tx, made, moved } = signed;
        let txid = tx.compute_txid();
        self.issue_paid_keys(&tx);
        self.record(Record::Transaction { tx, made: Some(made) });
        self.record(Record::Moved { txid, moved });
        self.record(Record::Linked { id, txid, role });
        // It may supersede what other items rest on.
        self.unsettle_open();
        self.outbox.push(txid);
        txid
    }

    pub(crate) fn issue_paid_keys(&mut self, tx: &Transaction) {
        Vec::from_iter(self.keys.paid_by(tx)).into_iter().for_each(|key| self.issue(key));
    }

    pub fn fee_rate(&self, named: Option<f64>) -> Result<u64> {
        self.facts().fee_rate(named)
    }

    /// Records whom the items of a new batch pay.
    fn record_payees(&mut self, ids: &[u64], mut payees: &[Payee]) {
        if self.batches.of(ids[0]).is_some() {
            return;
        }
        let drafts = self.purse().pack(payees).into_iter().flatten().take(ids.len() - 1);
        let mut parts = Vec::from_iter(drafts.flat_map(|it| payees.split_off(..it.outputs.len())));
        parts.push(payees);
        let parts = ids.iter().copied().zip(parts.into_iter().map(Vec::from)).collect();
        self.record(Record::Batched(Batch { parts, cut_short: None }));
    }

    pub(crate) fn permit<'a>(&mut self, ledger: &'a dyn Ledger) -> Result<Permit<'a>> {
        self.follow(ledger);
        self.purse().permit(ledger)
    }

    /// The same for a caller that signs nothing itself, or not yet.
    pub fn ready_to_sign(&mut self, ledger: &dyn Ledger) -> Result<()> {
        self.permit(ledger).map(drop)
    }
}
