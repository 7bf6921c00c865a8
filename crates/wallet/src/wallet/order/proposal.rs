//! The one path of the wallet's orders: look up the key, plan, check, and then preview or sign.

use bitcoin::OutPoint;

use crate::api::{Outcome, Placement, Preview, Rungs, Units};
use crate::base::{Error, Ledger, PreviewKey, Result, Side, Terms};
use crate::history::Relisting;
use crate::intents::{Action, Order, Quoting, Role};
use crate::plans::{Funding, Permit, Recall, Series, Signed};
use crate::wallet::order::preview;
use crate::wallet::{QuotePlan, Wallet};

/// All that an order would do, checked and unsigned. It holds the wallet, so nothing can change between
/// its plan and its signatures, and dropping it leaves the order undone.
pub struct Proposal<'a> {
    wallet: &'a mut Wallet,
    ledger: &'a dyn Ledger,
    /// Unix seconds, for the history.
    time: u64,
    order: &'a Order,
    work: Work<'a>,
}

enum Work<'a> {
    /// The order's key has made this item, in this copy of the wallet or another.
    Repeat(u64),
    /// This item has taken the order's offer, under another key or none.
    Taken(u64),
    /// The key's order already waits for its signer, under this number.
    Waiting(u64, Series),
    /// It ends a live quote, which takes no transaction.
    Withdrawal(u64),
    /// It cancels a limit order, or every offer.
    Recall(Box<Recall>),
    /// With the coin that the order's key names, or should.
    New(Series, Option<OutPoint>, Permit<'a>),
    /// It posts or changes live quotes. A repeat has no plan.
    Quotes(&'a Quoting, Option<QuotePlan>),
}

impl<'a> Proposal<'a> {
    /// It refuses as the order would, except for a lock and for what was `agreed`.
    pub fn new(
        wallet: &'a mut Wallet,
        ledger: &'a dyn Ledger,
        time: u64,
        order: &'a Order,
    ) -> Result<Self> {
        let work = match &order.action {
            Action::Quote(quoting) => {
                Work::Quotes(quoting, quoting.plan(wallet, (ledger, time), order.key.as_deref())?)
            }
            _ => match Work::found_by_key(wallet, ledger, time, order)? {
                Some(work) => work,
                None => Work::planned(wallet, ledger, time, order)?,
            },
        };
        Ok(Self { wallet, ledger, time, order, work })
    }

    pub fn wallet(&mut self) -> &mut Wallet {
        self.wallet
    }

    /// Whether its key has placed it before.
    pub fn is_repeat(&self) -> bool {
        matches!(self.work, Work::Repeat(_) | Work::Quotes(_, None))
    }

    /// Whether the wallet has the order already, as an item or as one that waits for its signer.
    pub fn is_on_record(&self) -> bool {
        self.is_repeat() || matches!(self.work, Work::Taken(_) | Work::Waiting(..))
    }

    /// What it would change among the wallet's listings, if it makes an offer or a quote.
    pub fn listed(&self) -> Option<Relisting> {
        match &self.work {
            Work::Repeat(_) => None,
            Work::Quotes(_, plan) => plan.as_ref().map(|it| it.listed(&self.wallet.listings())),
            _ => self.order.listed_offer(self.wallet),
        }
    }

    pub fn preview(&mut self) -> Result<Preview> {
        let preview = self.figures()?;
        let subject = match &self.order.action {
            Action::Quote(quoting) => self.wallet.facts().hash_subject(&quoting.subject()),
            action => self.wallet.facts().hash_subject(&action.tidied()),
        };
        Ok(Preview { key: preview.key.map(|key| key.about(subject)), ..preview })
    }

    fn figures(&mut self) -> Result<Preview> {
        let Self { wallet, ledger, time, order, work } = self;
        let (ledger, key, action) = (*ledger, order.key.as_deref(), order.action.tidied());
        let (series, coin) = match &*work {
            Work::Repeat(id) | Work::Taken(id) => {
                return preview::of_repeat(wallet, ledger, *id, order);
            }
            Work::Withdrawal(_) => {
                return Ok(Preview::new(ledger.block(), Units(0), Units(0), Units(0)));
            }
            Work::Recall(recall) => return Ok(recall.preview.clone()),
            Work::Quotes(_, Some(plan)) => return plan.preview(wallet, ledger, *time),
            Work::Quotes(quoting, None) => {
                let items = quoting.place(wallet, (*time, key), None)?;
                return Ok(Preview::of_posted(ledger.block(), &items));
            }
            Work::Waiting(_, series) => (series, None),
            Work::New(series, coin, _) => (series, *coin),
        };
        let key =
            wallet.preview_key(key, coin, &action).amending(wallet.purse().hash_amended(&action));
        let psbt =
            wallet.purse().with_key_origins(series.first().checked.psbt().clone()).to_string();
        let mut preview = preview::of_series(wallet, ledger, &action, series);
        let own = wallet.waiting.under(order.key.as_deref()).map(|(number, _)| number);
        wallet
            .cautions(&action, series, own)
            .into_iter()
            .for_each(|it| preview.advice.warn_last(it));
        if let Work::Waiting(number, _) = work {
            preview.advice.warn(format!(
                "This order already waits for its signature, as unsigned order {number}. To change its fee, discard that first."
            ));
        }
        Ok(Preview { key: Some(key), psbt: Some(psbt), ..preview })
    }

    /// Signs the order, or in a watch-only wallet saves it for its signer. `may_cross` is saved with it
    /// for the caller, which compares an offer with the book.
    pub fn place(self, may_cross: bool) -> Result<Placement> {
        self.require_agreed()?;
        let Self { wallet, ledger, time, order, work } = self;
        let id = match work {
            Work::Repeat(id) => id,
            Work::Taken(id) => order.bind_key(wallet, id),
            Work::Waiting(number, _) => {
                return wallet.unsigned_order(ledger, time, number).map(Placement::Unsigned);
            }
            Work::Withdrawal(id) => {
                wallet.withdraw(id)?;
                order.conclude(wallet, id)
            }
            Work::Recall(recall) => {
                match (wallet.enter_recall(ledger, time, *recall)?, &order.action) {
                    (_, &Action::Cancel(id)) => order.conclude(wallet, id),
                    (ids, _) => return Ok(Placement::Quotes(Rungs { items: wallet.items(ids)? })),
                }
            }
            Work::Quotes(quoting, plan) => {
                let items = quoting.place(wallet, (time, order.key.as_deref()), plan)?;
                return Ok(quoting.reply(items));
            }
            Work::New(series, ..) if wallet.vault().is_err() => {
                let number = wallet.prepare(time, (order, may_cross), &series)?;
                return wallet.unsigned_order(ledger, time, number).map(Placement::Unsigned);
            }
            Work::New(series, _, permit) => {
                let signed = series.sign(&wallet.pen(permit)?)?;
                wallet.enter_order(permit, time, order, signed)
            }
        };
        Ok(Outcome::Placed(wallet.activity(id)?).into())
    }

    fn require_agreed(&self) -> Result<()> {
        let Self { wallet, ledger, order, .. } = self;
        match &self.work {
            Work::New(series, ..) | Work::Waiting(_, series) => {
                let is_sweep = matches!(order.action, Action::Send { amount: None, .. });
                let preview = preview::of_series(wallet, *ledger, &order.action.tidied(), series);
                order.agreed.allows(&preview, is_sweep)
            }
            Work::Recall(recall) if recall.series.is_some() => {
                order.agreed.allows(&recall.preview, false)
            }
            _ => Ok(()),
        }
    }
}

impl<'a> Work<'a> {
    /// What the order's key has done already, if anything.
    fn found_by_key(
        wallet: &mut Wallet,
        ledger: &dyn Ledger,
        time: u64,
        order: &Order,
    ) -> Result<Option<Self>> {
        let key = order.key.as_deref();
        wallet.waiting.require_same_action(key, &order.action)?;
        if let Some(id) = order.item_of_key(wallet)? {
            if let Some((batch, key)) = order.batch_elsewhere(wallet)?.zip(key)
                && !wallet.batches.contains(&batch)
            {
                wallet.adopt_batch(batch, key);
            }
            wallet.batches.require_whole(id)?;
            return Ok(Some(Self::Repeat(id)));
        }
        let Some((number, prepared)) = wallet.waiting.under(key) else { return Ok(None) };
        prepared.is_for(order).then_some(()).ok_or(Error::KeyReused)?;
        wallet.ready_to_sign(ledger)?;
        // A repeat gives the same PSBTs at any fee rate, unless those are stale.
        let series = wallet.waiting.get(number)?.check_again(&wallet.purse(), ledger, time);
        Ok(series.ok().map(|series| Self::Waiting(number, series)))
    }

    fn planned(
        wallet: &mut Wallet,
        ledger: &'a dyn Ledger,
        time: u64,
        order: &Order,
    ) -> Result<Self> {
        let key = order.key.as_deref();
        let rate = wallet.fee_rate(order.fee_rate)?;
        match &order.action {
            &Action::Cancel(id) if wallet.limit_orders.contains(id) => {
                wallet.follow(ledger);
                let recall = wallet.canceller().plan_recall(ledger, id, rate);
                recall.permit(&wallet.purse(), ledger)?;
                return Ok(Self::Recall(recall.into()));
            }
            Action::CancelOffers => {
                wallet.vault()?;
                wallet.follow(ledger);
                return Ok(Self::Recall(wallet.canceller().plan_all_offers(ledger)?.into()));
            }
            &Action::Cancel(id) if wallet.activities.get(id)?.txs.is_empty() => {
                return Ok(Self::Withdrawal(id));
            }
            Action::Take(offer) if let Some(id) = wallet.reader().purchase_of(offer) => {
                let figures = preview::of_item(wallet, ledger, id)?;
                return order.agreed.allows(&figures, false).map(|()| Self::Taken(id)).map_err(
                    |_| {
                        Error::Changed(format!(
                            "item {id} has already taken this offer, for more than was agreed"
                        ))
                    },
                );
            }
            _ => {}
        }
        let permit = wallet.permit(ledger)?;
        let fund = |wallet: &Wallet, wanted| order.plan(wallet, ledger, time, wanted);
        let is_unbound = !order.action.is_amendment() && PreviewKey::binding_of(key).is_none();
        let Funding { order: plan, coin, .. } = match is_unbound {
            true if order.dry_run => wallet.fund_for_new_key(&order.action.tidied(), fund)?,
            true => wallet.fund_anew(&order.action.tidied(), fund)?,
            false => fund(wallet, None)?,
        };
        Ok(Self::New(Series::of(&wallet.purse().gate(ledger), plan, key)?, coin, permit))
    }
}

impl Order {
    /// The wallet's listings with the offer that it makes. None also for amounts that will be refused.
    pub fn listed_offer(&self, wallet: &Wallet) -> Option<Relisting> {
        let (tokens, price) = self.action.offer()?;
        Some(wallet.listed_by_adding(Terms::new(Side::Sell, tokens, price).ok()?))
    }
}

impl Wallet {
    /// Previews an order or carries it out, for a caller that has no book to compare it with and no
    /// outside signer. `time` is in Unix seconds.
    pub fn place(&mut self, ledger: &dyn Ledger, time: u64, order: &Order) -> Result<Outcome> {
        if let Action::Quote(_) = order.action {
            return Err(Error::BookUnknown);
        } else if let Action::CancelOffers = order.action {
            return Err(Error::BadRequest("this order has no single item".into()));
        }
        let mut proposal = Proposal::new(self, ledger, time, order)?;
        if order.dry_run {
            return proposal.preview().map(Outcome::Preview);
        }
        if matches!(proposal.work, Work::New(..) | Work::Waiting(..)) {
            proposal.wallet.vault()?;
        }
        match proposal.place(false)? {
            Placement::Done(outcome) => Ok(*outcome),
            Placement::Unsigned(_) => Err(Error::WatchOnly),
            Placement::Quotes(_) => unreachable!("orders with several items were refused above"),
        }
    }

    /// Signs and records a cancellation of several items, and gives those.
    fn enter_recall(&mut self, ledger: &dyn Ledger, time: u64, recall: Recall) -> Result<Vec<u64>> {
        let permit = recall.permit(&self.purse(), ledger)?;
        let Recall { orders, items, series, rate, preview } = recall;
        let parts = Vec::from_iter(orders.iter().map(|&it| self.canceller().parts_to_cancel(it)));
        let mut signed_for = Vec::new();
        if let Some((series, permit)) = series.zip(permit) {
            let signed = series.sign(&self.pen(permit)?)?;
            signed_for = self.enter_all(time, signed);
        }
        self.leave_to_owner(&preview.agreed.stops);
        orders.into_iter().zip(parts).for_each(|(order, parts)| self.call_off(order, &parts));
        match permit {
            Some(permit) if self.purse().permit(ledger).is_ok() => {
                self.reconcile_with(permit, &items, rate);
            }
            // The wallet may be locked again by the time that the node is synced.
            Some(permit) => {
                signed_for.iter().for_each(|&id| self.presign_cancellations(permit, id))
            }
            None => {}
        }
        self.restate();
        Ok(items)
    }

    /// Records all that `order` does, whoever has signed it. It gives the first item.
    pub(crate) fn enter_order(
        &mut self,
        permit: Permit,
        time: u64,
        order: &Order,
        signed: Signed,
    ) -> u64 {
        let (first, ..) = &signed.0[0];
        let (stops, is_new) = (first.stops.clone(), first.opens_item());
        let ordered = (first.role == Role::Cancel).then_some(first.funded.rate);
        let ended = self.listings().orders_ended_by(&first.funded.psbt.unsigned_tx);
        let ids = self.enter_all(time, signed);
        self.reconcile_with(permit, &ids, ordered);
        order.describe(self, &ids, is_new);
        self.leave_to_owner(&stops);
        ended.into_iter().for_each(|order| self.end_order(order));
        let stands_for = |it: &u64| self.postings.get(*it).is_some_and(|it| it.item == ids[0]);
        let quote = self.postings.of_item(ids[0]).filter(stands_for);
        if let (Action::Cancel(_), Some(quote)) = (&order.action, quote) {
            // The swap was the quote's last fill, and its failure must not bring that back.
            self.end_quote(quote);
        }
        order.conclude(self, ids[0])
    }
}
