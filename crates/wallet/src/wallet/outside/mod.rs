//! Orders of a watch-only wallet, which an outside signer signs.
//!
//! An order is planned and checked as any other, and then saved as [`Prepared`]. Of the PSBTs that come
//! back, the wallet uses only the signatures: what it checks again and sends is the transaction that it saved.

mod sent;
mod signatures;

use std::collections::BTreeSet;

use bitcoin::Psbt;

pub(crate) use self::signatures::*;
use crate::api::{Outcome, UnsignedOrder, UnsignedOrders};
use crate::base::{Error, Ledger, MAX_UNSIGNED_ORDERS, Result, spends};
use crate::intents::{Action, Order};
use crate::plans::{Footing, Prepared, Series, subject_of};
use crate::storage::Record;
use crate::wallet::Wallet;

/// What returned PSBTs belong to.
pub enum Returned {
    /// An item that they have already placed.
    Placed(u64),
    Waiting {
        number: u64,
        order: Box<Order>,
        may_cross: bool,
    },
}

impl Wallet {
    /// Saves an order for its signer, and gives its number.
    pub(crate) fn prepare(
        &mut self,
        time: u64,
        (order, may_cross): (&Order, bool),
        series: &Series,
    ) -> Result<u64> {
        let [step] = series.steps() else { return Err(Error::WatchOnly) };
        let footing = Footing::of(&self.purse(), step.transaction());
        self.forget_carried_out();
        if let Some((stale, _)) = self.waiting.under(order.key.as_deref()) {
            self.record(Record::Unprepared(stale));
        } else if self.unsigned_numbers().len() >= MAX_UNSIGNED_ORDERS
            && !self.is_first_cancellation(&order.action)
        {
            return Err(Error::WrongState(format!(
                "{MAX_UNSIGNED_ORDERS} orders already wait for their signatures; submit or discard some"
            )));
        }
        for script in step.paid_scripts() {
            self.keys.owner(&script).into_iter().for_each(|key| self.issue(key));
        }
        self.record(Record::Prepared(
            Prepared::new(time, (order, may_cross), step, footing).into(),
        ));
        Ok(self.waiting.newest())
    }

    /// Each item has room for one, however many other orders wait.
    fn is_first_cancellation(&self, action: &Action) -> bool {
        let mut open = self.waiting.iter().filter(|(_, prepared)| !self.is_carried_out(prepared));
        matches!(action, Action::Cancel(_))
            && open.all(|(_, prepared)| prepared.subject() != subject_of(action))
    }

    fn unsigned_numbers(&self) -> Vec<u64> {
        let open = self.waiting.iter().filter(|(_, prepared)| !self.is_carried_out(prepared));
        open.map(|(number, _)| number).collect()
    }

    pub fn unsigned_orders(&mut self, ledger: &dyn Ledger, time: u64) -> Result<UnsignedOrders> {
        let numbers = self.unsigned_numbers();
        if !numbers.is_empty() {
            self.ready_to_sign(ledger)?;
        }
        let orders = numbers.into_iter().map(|number| self.unsigned_order(ledger, time, number));
        Ok(UnsignedOrders { orders: orders.collect::<Result<_, _>>()? })
    }

    pub(crate) fn unsigned_order(
        &self,
        ledger: &dyn Ledger,
        time: u64,
        number: u64,
    ) -> Result<UnsignedOrder> {
        let purse = self.purse();
        let prepared = self.waiting.get(number)?;
        let psbts = prepared.psbts(&self.network).into_iter();
        let psbts = psbts.map(|psbt| purse.with_key_origins(psbt).to_string()).collect();
        let stale = match self.item_that_placed(prepared.transaction().compute_txid()) {
            Some(_) => prepared.require_unexpired(time).err(),
            None => prepared.check_again(&purse, ledger, time).err(),
        };
        let carriers = purse.carriers_in(prepared.transaction());
        Ok(prepared.describe(number, psbts, carriers, stale.map(|cause| cause.to_string())))
    }

    /// Forgets an unsigned order. That does not undo a signature which its signer has already made.
    pub fn discard_unsigned(&mut self, number: u64) -> Result<()> {
        self.waiting.get(number)?;
        self.record(Record::Unprepared(number));
        Ok(())
    }

    /// Finds the order of some returned PSBTs. It must be the one that is `named`, and the one that has `key`.
    pub fn identify(
        &self,
        psbts: &[Psbt],
        named: Option<u64>,
        key: Option<&str>,
    ) -> Result<Returned> {
        let keyed = key.map_or(&[][..], |key| self.waiting.with_key(key));
        let is_meant = |number: &u64| {
            named.is_none_or(|named| named == *number)
                && (keyed.is_empty() || keyed.contains(number))
        };
        let named = named.or(keyed.last().copied());
        let txids = Vec::from_iter(psbts.iter().map(|psbt| psbt.unsigned_tx.compute_txid()));
        let placed = txids.iter().find_map(|&txid| self.item_that_placed(txid));
        let other = |cause| Err(Error::OtherOrder(cause));
        if let Some(id) = key.and_then(|key| self.item_under(key)).filter(|&id| Some(id) != placed)
        {
            return other(format!("the idempotency key is that of item {id}"));
        }
        let placed_by_named = || {
            let placed = txids.iter().filter(|&&txid| self.item_that_placed(txid).is_some());
            placed.flat_map(|txid| self.waiting.with_transaction(txid)).any(is_meant)
        };
        // Equal amendments have equal transactions, so the named one goes first.
        let find = |fits: &dyn Fn(&Prepared) -> bool| {
            let numbers = self
                .waiting
                .iter()
                .filter(|(_, prepared)| fits(prepared))
                .map(|(number, _)| number);
            numbers.max_by_key(|&number| Some(number) == named)
        };
        let given = |prepared: &Prepared| {
            let own = prepared.psbts(&self.network).into_iter();
            Vec::from_iter(own.map(|psbt| txids.contains(&psbt.unsigned_tx.compute_txid())))
        };
        let spent = BTreeSet::from_iter(psbts.iter().flat_map(|psbt| spends(&psbt.unsigned_tx)));
        let number = match find(&|prepared| !given(prepared).contains(&false)) {
            Some(number) => number,
            None if let Some(id) = placed => {
                return match named.filter(|_| !placed_by_named()) {
                    Some(_) => other(format!("it has placed item {id}, and is not for the order that was named")),
                    None => Ok(Returned::Placed(id)),
                };
            }
            None if let Some(number) = find(&|prepared| given(prepared).contains(&true)) => number,
            None if let Some(number) = txids.iter().find_map(|txid| self.waiting.with_transaction(txid).last()) => {
                return Err(Error::StalePsbt(format!("unsigned order {number} was discarded, or its key has been used again")));
            }
            // A transaction that no order has is taken for an altered one of the order whose coins it spends.
            None if let Some(number) = find(&|prepared| spends(prepared.transaction()).any(|from| spent.contains(&from))) => number,
            None => return other("no unsigned order here has its transaction; it may be from a preview, or from another node".into()),
        };
        if !is_meant(&number) {
            return match (placed.filter(|_| placed_by_named()), named) {
                (Some(id), _) => Ok(Returned::Placed(id)),
                (_, Some(named)) if named != number => {
                    other(format!("it is for unsigned order {number}, and not for {named}"))
                }
                _ => other(format!("the idempotency key is not that of unsigned order {number}")),
            };
        }
        let prepared = self.waiting.get(number)?;
        Ok(Returned::Waiting {
            number,
            order: prepared.order().into(),
            may_cross: prepared.may_cross,
        })
    }

    /// The item of a transaction that this wallet has placed, or that its signer has had mined.
    fn item_that_placed(&self, txid: bitcoin::Txid) -> Option<u64> {
        let known = self.graph.txs.get(&txid)?;
        // If a fork has removed it, the signatures of its waiting order can bring it back.
        let waits =
            self.waiting.with_transaction(&txid).iter().any(|&it| self.waiting.get(it).is_ok());
        let was_sent = known.block.is_some() || known.was_mined && !known.dead && waits;
        known
            .activity
            .filter(|_| known.made.is_some() || was_sent && self.facts().spends_own(known))
    }

    /// Places unsigned order `number` with the signatures in `psbts`, and gives its item.
    pub fn place_signed(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        number: u64,
        psbts: &[Psbt],
    ) -> Result<Outcome> {
        let prepared = self.waiting.get(number)?.clone();
        let signatures = Signatures::verified(&self.keys, &prepared.psbts(&self.network), psbts)?;
        let permit = self.permit(ledger)?;
        let (order, stale) = (prepared.order(), |cause: Error| Error::StalePsbt(cause.to_string()));
        let id = match self.item_that_placed(prepared.transaction().compute_txid()) {
            Some(id) => {
                prepared.require_unexpired(time).map_err(stale)?;
                self.save_signatures(permit, id, &prepared, &signatures)?;
                order.describe(self, &[id], false);
                order.bind_key(self, id)
            }
            None if let Some(id) = order.item_of_key(self)? => order.bind_key(self, id),
            None => {
                let series = prepared.check_again(&self.purse(), ledger, time).map_err(stale)?;
                let signed = series.sign(&signatures.pen(permit, self.facts()))?;
                self.enter_order(permit, time, &order, signed)
            }
        };
        self.record(Record::Unprepared(number));
        self.restate();
        self.activity(id).map(Outcome::Placed)
    }
}
