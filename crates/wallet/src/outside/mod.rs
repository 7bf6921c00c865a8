//! Orders of a watch-only wallet, which an outside signer signs.
//!
//! An order is planned and checked as any other, and then saved as [`Prepared`]. Of the PSBTs that come
//! back, the wallet uses only the signatures: what it checks again and sends is the transaction that it saved.

mod prepared;
mod review;
mod signatures;
mod stale;
mod text;

use std::collections::BTreeSet;

use bitcoin::{OutPoint, Psbt};

pub(crate) use self::prepared::{Prepared, Waiting};
pub use self::review::{Paid, Review};
pub(crate) use self::signatures::Signatures;
pub use self::text::read_psbts;
use crate::api::{Outcome, Placement, UnsignedOrder, UnsignedOrders};
use crate::graph::spends;
use crate::keys::Branch;
use crate::limits::MAX_UNSIGNED_ORDERS;
use crate::order::{Item, fee_rate};
use crate::plan::Plan;
use crate::record::Record;
use crate::{Error, Ledger, Offer, Order, Wallet};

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
    /// As [`Wallet::place`], but a watch-only wallet saves the order for its signer. `may_cross` is kept
    /// for the caller, which compares an offer with the book.
    pub fn place_or_prepare(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        order: &Order,
        may_cross: bool,
    ) -> Result<Placement, Error> {
        let key = order.key.as_deref();
        let earlier = self.waiting.under(key).filter(|_| !order.dry_run);
        if let Some((number, prepared)) = earlier
            && self.item_of_key(order)?.is_none()
        {
            prepared.is_for(order).then_some(()).ok_or(Error::KeyReused)?;
            self.ready_to_sign(ledger)?;
            let unsigned = self.unsigned_order(ledger, time, number)?;
            if unsigned.stale.is_none() {
                return Ok(Placement::Unsigned(unsigned));
            }
        }
        // This refusal comes last, so the order has passed every other check.
        match self.place(ledger, time, order) {
            Err(Error::WatchOnly) => {}
            outcome => return outcome.map(Placement::from),
        }
        let prepared = self.prepare(ledger, time, order, may_cross)?;
        let stale = self.waiting.under(key).map(|(number, _)| number);
        // One payment would pass for both.
        if let Some((twin, _)) = (self.waiting.iter()).find(|(number, it)| {
            Some(*number) != stale && it.transaction() == prepared.transaction()
        }) && !order.action.is_amendment()
        {
            return Err(Error::WrongState(format!(
                "unsigned order {twin} has this very transaction; submit or discard that first, or give this order a key"
            )));
        }
        if let Some(stale) = stale {
            self.record(Record::Unprepared(stale));
        } else if self.waiting.iter().count() >= MAX_UNSIGNED_ORDERS {
            return Err(Error::WrongState(format!(
                "{MAX_UNSIGNED_ORDERS} orders already wait for their signatures; submit or discard some"
            )));
        }
        self.record(Record::Prepared(prepared.into()));
        self.unsigned_order(ledger, time, self.waiting.newest()).map(Placement::Unsigned)
    }

    fn prepare(
        &self,
        ledger: &dyn Ledger,
        time: u64,
        order: &Order,
        may_cross: bool,
    ) -> Result<Prepared, Error> {
        let (key, rate) = (order.key.as_deref(), order.fee_rate.map(fee_rate).transpose()?);
        let plan = self.plan_for_key(ledger, (time, &order.action), rate, key, None)?.order;
        let preview = self.preview(ledger, &order.action, &plan, &self.check_plan(ledger, &plan)?);
        let tx = &plan.funded.psbt.unsigned_tx;
        // The next key is that of the opening's change.
        let payee = self.keys.upcoming(Branch::CoinChange, 1);
        let offer = plan.offer.map(|terms| self.offer_on(tx, terms, payee));
        let ending =
            offer.as_ref().zip(plan.ends).map(|(offer, end)| self.draft_ending(offer, end));
        let (ending, footing) = (ending.transpose()?, self.footing(tx));
        Ok(Prepared::new((time, order, may_cross), (plan, &preview, footing), offer, ending))
    }

    /// The coin that a bare key's next order must spend, since the signer may have signed its last one.
    pub(crate) fn coin_of_unsigned_order(&self, key: Option<&str>) -> Option<OutPoint> {
        let (_, prepared) = self.waiting.under(key).filter(|(_, it)| it.order().action.pays())?;
        self.tagged_input(prepared.transaction()).filter(|&coin| !self.is_gone_for_good(coin))
    }

    pub fn unsigned_orders(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
    ) -> Result<UnsignedOrders, Error> {
        let numbers = Vec::from_iter(self.waiting.iter().map(|(number, _)| number));
        if !numbers.is_empty() {
            self.ready_to_sign(ledger)?;
        }
        let orders = numbers.into_iter().map(|number| self.unsigned_order(ledger, time, number));
        Ok(UnsignedOrders { orders: orders.collect::<Result<_, _>>()? })
    }

    fn unsigned_order(
        &self,
        ledger: &dyn Ledger,
        time: u64,
        number: u64,
    ) -> Result<UnsignedOrder, Error> {
        let prepared = self.waiting.get(number)?;
        let psbts = prepared.psbts(&self.network).into_iter();
        let psbts = psbts.map(|psbt| self.with_key_origins(psbt).to_string()).collect();
        let stale = self.check_again(ledger, time, prepared).err().map(|cause| cause.to_string());
        Ok(prepared.describe(number, psbts, stale))
    }

    /// Forgets an unsigned order. That does not undo a signature which its signer has already made.
    pub fn discard_unsigned(&mut self, number: u64) -> Result<(), Error> {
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
    ) -> Result<Returned, Error> {
        let named = named.or(self.waiting.under(key).map(|(number, _)| number));
        let txids = Vec::from_iter(psbts.iter().map(|psbt| psbt.unsigned_tx.compute_txid()));
        let placed = txids.iter().find_map(|&txid| self.item_that_placed(txid));
        let other = |cause| Err(Error::OtherOrder(cause));
        if let Some(id) = key.and_then(|key| self.item_under(key)).filter(|&id| Some(id) != placed)
        {
            return other(format!("the idempotency key is that of item {id}"));
        }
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
                return match named.filter(|&named| self.waiting.get(named).is_ok()) {
                    Some(named) => other(format!("it has placed item {id}, and is not for unsigned order {named}")),
                    None => Ok(Returned::Placed(id)),
                };
            }
            None if let Some(number) = find(&|prepared| given(prepared).contains(&true)) => number,
            None if let Some(number) = txids.iter().find_map(|txid| self.waiting.ended(txid)) => {
                return Err(Error::StalePsbt(format!("unsigned order {number} was discarded, or its key has been used again")));
            }
            // A transaction that no order has is taken for an altered one of the order whose coins it spends.
            None if let Some(number) = find(&|prepared| spends(prepared.transaction()).any(|from| spent.contains(&from))) => number,
            None => return other("no unsigned order here has its transaction; it may be from a preview, or from another node".into()),
        };
        if let Some(named) = named.filter(|&named| named != number) {
            return placed.map_or(
                other(format!("it is for unsigned order {number}, and not for {named}")),
                |id| Ok(Returned::Placed(id)),
            );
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
        known
            .activity
            .filter(|_| known.made.is_some() || known.block.is_some() && self.spends_own(known))
    }

    /// Places unsigned order `number` with the signatures in `psbts`, and gives its item.
    pub fn place_signed(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        number: u64,
        psbts: &[Psbt],
    ) -> Result<Outcome, Error> {
        let prepared = self.waiting.get(number)?.clone();
        let signatures = Signatures::verified(&self.keys, &prepared.psbts(&self.network), psbts)?;
        self.ready_to_sign(ledger)?;
        self.custody.lend(Some(signatures));
        let placed = self.place_prepared(ledger, time, &prepared);
        self.custody.lend(None);
        let (id, Order { action, fee_rate, key, .. }) = (placed?, prepared.order());
        self.remember(key.as_deref(), &(action, fee_rate), id);
        self.record(Record::Unprepared(number));
        self.restate();
        self.activity(id).map(Outcome::Placed)
    }

    fn place_prepared(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        prepared: &Prepared,
    ) -> Result<u64, Error> {
        let (order, plan) = (prepared.order(), prepared.plan());
        let id = match self.item_that_placed(prepared.transaction().compute_txid()) {
            Some(id) => id,
            None if let Some(id) = self.item_of_key(&order)? => return Ok(id),
            None => {
                let checked = self
                    .check_again(ledger, time, prepared)
                    .map_err(|cause| Error::StalePsbt(cause.to_string()))?;
                let purpose = order
                    .action
                    .purpose()
                    .filter(|_| matches!(plan, Plan { item: Item::New { .. }, .. }));
                let id = self.sign_order(
                    ledger,
                    (time, order.key.as_deref()),
                    &order.action,
                    plan,
                    &checked,
                )?;
                if let Some((purpose, raises)) = purpose {
                    self.record(Record::Purposed { id, purpose, raises });
                }
                id
            }
        };
        if let Some(offer) = &prepared.offer
            && !self.is_listed(id, offer)
        {
            let ending = prepared.ending().map_or(Ok(()), |psbt| self.enter_ending(ledger, psbt));
            self.list(id, offer.clone(), ending.is_ok());
        }
        Ok(id)
    }

    fn is_listed(&self, id: u64, offer: &Offer) -> bool {
        let mut offers = self.activities.get(id).into_iter().flat_map(|item| &item.offers);
        offers.any(|(lot, signed)| *lot == offer.outpoint && signed.is_some())
    }
}
