//! What a trader can order. A [`Proposal`] takes each order from its key to its signatures.

mod idempotency;
mod key;
mod offers;
mod preview;
mod proposal;
mod reconcile;
mod rehearsal;
mod swap;
mod ties;

use bitcoin::{Transaction, Txid};

pub(crate) use self::idempotency::*;
pub use self::proposal::*;
pub use self::rehearsal::*;
pub(crate) use self::swap::*;
pub use self::ties::*;
use crate::api::Payee;
use crate::base::{Error, Ledger};
use crate::facts::{Made, Moved};
use crate::intents::{Action, Batch, Item, Order, Role};
use crate::plans::{Checked, Permit, Plan, Series};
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
    /// Signs a plan that needs no preview, and gives its item.
    pub(crate) fn carry_out(
        &mut self,
        permit: Permit,
        time: u64,
        plan: Plan,
    ) -> Result<u64, Error> {
        let series = Series::of(&self.purse(), permit.ledger(), plan, None)?;
        Ok(series.sign(&self.purse(), permit, self.custody.signer()?)?.record(self, time)[0])
    }

    pub fn check_unlocked(&self) -> Result<(), Error> {
        self.custody.signer().map(drop)
    }

    /// Signs a checked transaction, records it with its item, and queues it for after the save.
    pub(crate) fn commit(
        &mut self,
        (permit, time): (Permit, u64),
        item: Item,
        role: Role,
        checked: &Checked,
        made: Made,
    ) -> Result<u64, Error> {
        let tx = self.sign(permit, checked)?;
        let id = self.item_for(time, &item);
        let txid = self.enter(id, role, tx, made, checked.moved.clone());
        if !checked.foreign.is_empty() {
            let parents = checked.foreign.iter().map(|parent| parent.tx.clone()).collect();
            self.record(Record::Descended { txid, parents });
        }
        Ok(id)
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
    pub(crate) fn enter(
        &mut self,
        id: u64,
        role: Role,
        tx: Transaction,
        made: Made,
        moved: Moved,
    ) -> Txid {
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
        for output in &tx.output {
            if let Some(key) = self.keys.owner(&output.script_pubkey) {
                self.issue(key);
            }
        }
    }

    pub fn fee_rate(&self, named: Option<f64>) -> Result<u64, Error> {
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

    pub(crate) fn sign(&self, permit: Permit, checked: &Checked) -> Result<Transaction, Error> {
        checked.signed_by(permit, &self.keys, self.custody.signer()?)
    }

    pub(crate) fn permit<'a>(&mut self, ledger: &'a dyn Ledger) -> Result<Permit<'a>, Error> {
        self.follow(ledger);
        self.purse().permit(ledger)
    }

    /// The same for a caller that signs nothing itself, or not yet.
    pub fn ready_to_sign(&mut self, ledger: &dyn Ledger) -> Result<(), Error> {
        self.permit(ledger).map(drop)
    }
}
