//! What a trader can order: plan it, check it, and only then sign and record it.

use std::collections::BTreeSet;

use bitcoin::{OutPoint, Transaction, Txid};
use kestrel_ledger::Tokens;
use serde::{Deserialize, Serialize};

use crate::activity::Role;
use crate::api::{
    Activity, Advice, Agreed, Holding, Kind, Outcome, Payee, Preview, Purpose, State, Units,
};
use crate::check::Checked;
use crate::draft::Funded;
use crate::error::items;
use crate::graph::{Made, Moved, spends};
use crate::keys::{Branch, KeyId};
use crate::limits::FEE_RATE_KVB;
use crate::naming::Funding;
use crate::network::tidy_address;
use crate::pending::{ancestry, txid_of};
use crate::plan::Plan;
use crate::record::Record;
use crate::{Asset, Destination, Error, Ledger, Offer, PreviewKey, Wallet};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Action {
    /// Without an amount, sends all that can be spent.
    Send {
        to: String,
        amount: Option<Units>,
    },
    /// Sets `tokens` apart and signs a standing offer of them, for `price` in all.
    Sell {
        tokens: Units,
        price: Units,
        /// Wallets keep the hash of each keyed action, so an offer with no end must encode as it always has.
        #[serde(skip_serializing_if = "Option::is_none")]
        seconds: Option<u32>,
    },
    Take(Offer),
    /// Recovers the largest detached entry that is old enough.
    Reattach,
    Cancel(u64),
    Bump(u64),
    /// Moves what lies outside the rings of keys into them.
    Migrate,
    /// Divides the named output, or else the largest, into nearly equal parts.
    Split {
        asset: Holding,
        output: Option<OutPoint>,
        parts: u32,
    },
    /// Joins the named outputs, or else all that can be spent.
    Merge {
        asset: Holding,
        outputs: Vec<OutPoint>,
    },
    /// Pays a [batch](crate::batch).
    SendMany(Vec<Payee>),
    /// As `Sell`, with only the tokens that the cancellation of the offer in item `id` returns.
    Resell {
        id: u64,
        tokens: Units,
        price: Units,
    },
}

impl Action {
    /// The tokens and the price of the offer that it makes.
    pub fn offer(&self) -> Option<(Units, Units)> {
        match *self {
            Self::Sell { tokens, price, .. } | Self::Resell { tokens, price, .. } => {
                Some((tokens, price))
            }
            _ => None,
        }
    }

    pub fn is_trade(&self) -> bool {
        self.offer().is_some() || matches!(self, Self::Take(_))
    }

    /// The same however its address was pasted.
    pub(crate) fn tidied(&self) -> Self {
        match self {
            Self::Send { to, amount } => Self::Send { to: tidy_address(to), amount: *amount },
            Self::SendMany(payees) => {
                let tidy = |payee: &Payee| Payee { to: tidy_address(&payee.to), ..*payee };
                Self::SendMany(payees.iter().map(tidy).collect())
            }
            other => other.clone(),
        }
    }

    /// The addresses that a payment names.
    fn addresses(&self) -> Vec<&str> {
        match self {
            Self::Send { to, .. } => vec![to],
            Self::SendMany(payees) => payees.iter().map(|payee| payee.to.as_str()).collect(),
            _ => Vec::new(),
        }
    }

    /// What its new item is for if that stays within the wallet, and the item whose fee it raises.
    pub(crate) fn purpose(&self) -> Option<(Purpose, Option<u64>)> {
        match self {
            Self::Split { .. } => Some((Purpose::Split, None)),
            Self::Merge { .. } => Some((Purpose::Merge, None)),
            Self::Migrate => Some((Purpose::Migration, None)),
            Self::Bump(id) => Some((Purpose::Bump, Some(*id))),
            _ => None,
        }
    }

    /// Whether it gives or offers something to others.
    pub(crate) fn pays(&self) -> bool {
        matches!(self, Self::Send { .. } | Self::SendMany(_)) || self.is_trade()
    }

    /// Whether it acts on an earlier item, whose coins decide what it spends.
    pub fn is_amendment(&self) -> bool {
        matches!(self, Self::Cancel(_) | Self::Bump(_))
    }

    /// Whether its transaction may have the form of a cancellation.
    fn may_only_take_back(&self) -> bool {
        self.is_amendment() || matches!(self, Self::Merge { .. } | Self::Migrate)
    }
}

#[derive(Clone, Debug)]
pub struct Order {
    pub action: Action,
    /// Base units for a virtual byte.
    pub fee_rate: Option<f64>,
    pub dry_run: bool,
    /// Repeating an order with its key gives the first outcome's item, and does nothing more. A dry
    /// run shows what the order would do with this key.
    pub key: Option<String>,
    pub agreed: Agreed,
}

impl From<Action> for Order {
    fn from(action: Action) -> Self {
        Self { action, fee_rate: None, dry_run: false, key: None, agreed: Agreed::default() }
    }
}

/// The item that a transaction will belong to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Item {
    New { kind: Kind, to: Option<String> },
    Old(u64),
}

impl Wallet {
    /// Carries out an order, or previews it. `time` is in Unix seconds, for the history.
    pub fn place(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        order: &Order,
    ) -> Result<Outcome, Error> {
        let (key, action) = (order.key.as_deref(), order.action.tidied());
        if let Some(id) = self.item_of_key(order)? {
            if let Some((batch, key)) = self.batch_elsewhere(order)?.zip(key)
                && !self.batches.contains(&batch)
            {
                self.adopt_batch(batch, key);
            }
            self.batches.require_whole(id)?;
            return self.repeat(ledger, id, order);
        }
        let outcome = self.place_tagged(ledger, time, order, key)?;
        if let Outcome::Placed(item) = &outcome {
            let request = self.request_under(key, (&action, order.fee_rate), (&action, None));
            self.remember(key, &request, item.id);
        }
        Ok(outcome)
    }

    /// The item that an order's key has already made, in this copy of the wallet or another.
    pub fn item_of_key(&self, order: &Order) -> Result<Option<u64>, Error> {
        let (key, action) = (order.key.as_deref(), order.action.tidied());
        // The key of an offer's second taking names no coin, but is a preview's, and so holds at any fee rate.
        if let (Action::Take(offer), Some(key)) = (&action, key)
            && key.parse::<PreviewKey>().is_ok_and(|key| !key.names_coin())
            && let Some(id) = self.item_under(key)
            && self.graph.spenders(&offer.outpoint).any(|(_, it)| it.activity == Some(id))
        {
            return Ok(Some(id));
        }
        if let Some(id) = self.item_sent_under(key) {
            return self.waiting.require_same_action(key, &action).map(|()| Some(id));
        }
        let recall = |action: &Action| {
            let request = self.request_under(key, (action, order.fee_rate), (action, None));
            self.recall(key, &request)
        };
        // A saved key may stand for the address as it was typed.
        let own = recall(&action).or_else(|_| recall(&order.action))?;
        if let Some(batch) = self.batch_elsewhere(order)? {
            return Ok(batch.items().first().copied());
        }
        let elsewhere = self.items_elsewhere(key, &action, |known| {
            !action.may_only_take_back() && self.only_takes_back(known)
        })?;
        if let (Action::SendMany(_), Some(&id)) = (&action, elsewhere.first())
            && self.batches.of(id).is_none()
            && matches!(self.activities.get(id)?.state, Some(State::Conflicted | State::Cancelled))
        {
            // The item would tell nothing of the payees in parts that this copy has never seen.
            return Err(self.refusal_of_failed_list(id));
        }
        Ok(elsewhere.first().copied().or(own))
    }

    /// The outcome of an order that item `id` has already carried out. Its preview shows that item's
    /// figures, since those are what the order gives.
    fn repeat(&self, ledger: &dyn Ledger, id: u64, order: &Order) -> Result<Outcome, Error> {
        let item = self.activity(id)?;
        if !order.dry_run {
            return Ok(Outcome::Placed(item));
        }
        if self.sums_of(&item).contains(&None) {
            return Err(Error::WrongState(format!(
                "this order is already placed, as item {id}, and the wallet does not know all of its figures"
            )));
        }
        let mut advice = Advice::default();
        advice.warn_of_repeat(&[id]);
        Ok(Outcome::Preview(Preview {
            fee_rate: self.fee_rate(order.fee_rate)? as f64 / 1000.0,
            advice,
            key: Some(self.preview_key(order.key.as_deref(), None, &())),
            ..self.figures_of(ledger, id)?
        }))
    }

    fn figures_of(&self, ledger: &dyn Ledger, id: u64) -> Result<Preview, Error> {
        let item = self.activity(id)?;
        let [tokens, coin, fee] = self.sums_of(&item).map(Option::unwrap_or_default);
        Ok(Preview { to: item.to, ..Preview::new(ledger.block(), tokens, coin, fee) })
    }

    /// The tokens, coin and fee of an item and of the rest of its batch.
    fn sums_of(&self, first: &Activity) -> [Option<Units>; 3] {
        let rest = Vec::from_iter(first.batch.iter().skip(1).flat_map(|&id| self.activity(id)));
        let sum = |figure: &dyn Fn(&Activity) -> Option<Units>| {
            let figures = rest.iter().chain([first]).map(|item| Some(figure(item)?.0));
            figures.sum::<Option<_>>().map(Units)
        };
        let tokens = sum(&|item| item.tokens.or(item.claimed_tokens));
        [tokens, sum(&|item| item.coin), sum(&|item| self.fee_if_mined(item))]
    }

    /// As [`Wallet::place`], for a caller that recalls and remembers `key` itself. It ignores the order's own.
    pub fn place_tagged(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        order: &Order,
        key: Option<&str>,
    ) -> Result<Outcome, Error> {
        if let Action::Cancel(id) = order.action
            && self.limit_orders.contains(id)
        {
            return self.cancel_order(ledger, time, id, order);
        }
        let rate = order.fee_rate.map(fee_rate).transpose()?;
        let id = match self.without_transaction(ledger, order)? {
            Some(Outcome::Placed(activity)) => activity.id,
            Some(preview) => return Ok(preview),
            None => {
                self.ready_to_sign(ledger)?;
                let fund = |wallet: &Self, wanted| {
                    wallet.plan_for_key(ledger, (time, &order.action), rate, key, wanted)
                };
                let is_unbound =
                    !order.action.is_amendment() && PreviewKey::binding_of(key).is_none();
                let Funding { order: plan, coin, .. } = match is_unbound {
                    true if order.dry_run => self.fund_for_new_key(&order.action.tidied(), fund)?,
                    true => self.fund_anew(&order.action.tidied(), fund)?,
                    false => fund(self, None)?,
                };
                let checked = self.check_plan(ledger, &plan)?;
                let mut preview = self.preview(ledger, &order.action, &plan, &checked);
                if order.dry_run {
                    preview.psbt = Some(self.with_key_origins(checked.psbt().clone()).to_string());
                    let key = self.preview_key(key, coin, &order.action.tidied());
                    preview.key = Some(key.amending(self.hash_amended(&order.action)));
                    return Ok(Outcome::Preview(preview));
                }
                let is_sweep = matches!(order.action, Action::Send { amount: None, .. });
                order.agreed.allows(&preview, is_sweep)?;
                let purpose =
                    order.action.purpose().filter(|_| matches!(plan.item, Item::New { .. }));
                let id = self.sign_order(ledger, (time, key), &order.action, plan, &checked)?;
                if let Some((purpose, raises)) = purpose {
                    self.record(Record::Purposed { id, purpose, raises });
                }
                let stands_for =
                    |quote: &u64| self.postings.get(*quote).is_some_and(|it| it.item == id);
                let quote = self.postings.of_item(id).filter(stands_for);
                if let (Action::Cancel(_), Some(quote)) = (&order.action, quote) {
                    // The swap was the quote's last fill, and its failure must not bring that back.
                    self.end_quote(quote);
                }
                id
            }
        };
        if let Action::Cancel(_) = order.action {
            self.stop_orders_of(&[id]);
        }
        self.restate();
        self.activity(id).map(Outcome::Placed)
    }

    /// A plan that spends the coin of `key`, and has its tag. If the key has no coin, the plan spends the
    /// `wanted` one where it can.
    pub(crate) fn plan_for_key(
        &self,
        ledger: &dyn Ledger,
        (time, action): (u64, &Action),
        rate: Option<u64>,
        key: Option<&str>,
        wanted: Option<OutPoint>,
    ) -> Result<Funding<Plan>, Error> {
        let coin = self.coin_of_order(action, key)?;
        // Another coin would change what a split or a merge makes, and those pay nobody.
        let wanted = wanted.filter(|_| action.pays());
        let mut plan = self.plan(ledger, (time, action), rate, coin.or(wanted))?;
        let tx = &plan.funded.psbt.unsigned_tx;
        // An amendment's first input is that of its item.
        let named = match action.is_amendment() {
            true => spends(tx).find(|from| self.own_key(from).is_some()),
            false => self.coin_to_name(tx, wanted),
        };
        // Copies number their items differently, so the id does not tell which item was meant.
        let amended = PreviewKey::binding_of(key).filter(|_| action.is_amendment());
        if amended.is_some_and(|binding| {
            (Some(binding.coin), binding.amended) != (named, self.hash_amended(action))
        }) {
            return Err(Error::Changed("that item is not as it was in the preview".into()));
        }
        self.tag_plan(&mut plan, key, coin)?;
        Ok(Funding { fee: plan.funded.fee, coin: named, order: plan })
    }

    /// The coin that an order with `key` must spend. It refuses a key that may have been used.
    pub(crate) fn coin_of_order(
        &self,
        action: &Action,
        key: Option<&str>,
    ) -> Result<Option<OutPoint>, Error> {
        if let Action::SendMany(payees) = action {
            // Only this refusal says which payee's address is bad.
            self.pack(payees)?;
        }
        for to in action.addresses() {
            match self.network.destination(to)? {
                Destination::Coin(script) => self.require_no_untagged_payment(key, &script)?,
                Destination::Tokens(owner) => {
                    self.require_no_untagged_payment(key, owner.script())?
                }
            }
        }
        self.key_coin(key.filter(|_| !action.is_amendment()))
    }

    /// Gives a plan its order's tag. A bare key does not fix an offer's price, so the opening then has a
    /// second tag that does. Otherwise offers at two prices could be signed for one output.
    pub(crate) fn tag_plan(
        &self,
        plan: &mut Plan,
        key: Option<&str>,
        coin: Option<OutPoint>,
    ) -> Result<(), Error> {
        let (psbt, is_new) = (&mut plan.funded.psbt, matches!(plan.item, Item::New { .. }));
        if is_new || key.is_some() {
            self.tag(psbt, key, coin)?;
        }
        match plan.offer {
            Some((_, price))
                if is_new && key.is_some() && PreviewKey::binding_of(key).is_none() =>
            {
                self.put_tag(psbt, &self.tagger(&format!("\0{price}")), None)
            }
            _ => Ok(()),
        }
    }

    /// Signs a plan that needs no preview, and gives its item.
    pub(crate) fn carry_out(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        plan: Plan,
    ) -> Result<u64, Error> {
        let checked = self.check_plan(ledger, &plan)?;
        self.sign_plan(ledger, time, plan, &checked)
    }

    pub(crate) fn check_plan(&self, ledger: &dyn Ledger, plan: &Plan) -> Result<Checked, Error> {
        let least = plan.least.after_fee(plan.funded.fee);
        self.check(ledger, plan.funded.psbt.clone(), Vec::new(), |_| true, least)
    }

    pub(crate) fn preview(
        &self,
        ledger: &dyn Ledger,
        action: &Action,
        plan: &Plan,
        checked: &Checked,
    ) -> Preview {
        let Funded { fee, rate, .. } = plan.funded;
        let (tokens, coin) = match plan.offer {
            Some((tokens, price)) => (-i128::from(tokens.0), price.into()),
            None => (checked.net.tokens, checked.net.coin + i128::from(fee)),
        };
        let (later, fee) = (plan.later.net, fee + plan.later.fee);
        let (tokens, coin) = (Units(tokens + later.tokens), Units(coin + later.coin));
        let is_trade = action.is_trade();
        let mut preview = Preview {
            fee_rate: rate as f64 / 1000.0,
            to: if let Item::New { to, .. } = &plan.item { to.clone() } else { None },
            advice: Advice::new(is_trade.then_some((tokens, coin)), plan.warnings.clone()),
            ..Preview::new(ledger.block(), tokens, coin, fee.into())
        };
        if let Item::Old(id) = plan.item {
            let (graph, tx) = (&self.graph, &plan.funded.psbt.unsigned_tx);
            let counted = self.activities.get(id).into_iter().flat_map(|item| self.counted(item));
            // A child brings back what the wallet no longer expects, such as another copy's removed opening.
            let revived = ancestry(graph, spends(tx).map(|from| from.txid)).into_iter();
            let revived = revived.filter(|txid| graph.txs[txid].activity == Some(id));
            let mut kept = BTreeSet::from_iter(counted.map(|it| txid_of(graph, it)).chain(revived));
            graph.evicted_by(spends(tx)).iter().for_each(|txid| _ = kept.remove(txid));
            let kept = kept.iter().map(|txid| self.fee(&graph.txs[txid])).sum::<Option<i128>>();
            preview.total_fee = kept.map(|kept| Units(kept + i128::from(fee)));
        }
        preview.agreed.total_fee = preview.total_fee;
        if let (Action::Bump(id), Item::New { .. }) = (action, &plan.item) {
            preview.total_fee =
                self.fees_with_children(*id).map(|paid| Units(paid + i128::from(fee)));
        }
        if let Action::Sell { seconds: Some(_), .. } = action {
            preview.agreed.ending_fee = Some(self.ending_fee().into());
        }
        if let Action::SendMany(payees) = action.tidied() {
            preview.payees = payees;
        }
        preview.carriers = self.carriers_for(&action.addresses());
        preview.agreed.stops.clone_from(&plan.stops);
        for order in self.orders_ended_by(&plan.funded.psbt.unsigned_tx) {
            preview.advice.warn(format!(
                "This takes away the coin that limit order {order} trades from, which ends any quote of \
                 that order. Order again what you still want."
            ));
        }
        preview
    }

    /// Signs an order's transaction, and any that follow it.
    pub(crate) fn sign_order(
        &mut self,
        ledger: &dyn Ledger,
        (time, key): (u64, Option<&str>),
        action: &Action,
        plan: Plan,
        checked: &Checked,
    ) -> Result<u64, Error> {
        let (stops, later) = (plan.stops.clone(), (plan.later.clone(), plan.funded.rate));
        let ended = self.orders_ended_by(&plan.funded.psbt.unsigned_tx);
        let has_later = matches!(action, Action::SendMany(_)) || later.0.items().next().is_some();
        let sign = |wallet: &mut Self| {
            let id = wallet.sign_plan(ledger, time, plan, checked)?;
            match action.tidied() {
                Action::SendMany(payees) => {
                    wallet.complete_batch(ledger, (time, key), id, &payees, later)?
                }
                _ => wallet.sign_later_versions(ledger, time, id, later)?,
            }
            Ok(id)
        };
        let id = if has_later { self.atomically(sign) } else { sign(self) }?;
        self.leave_to_owner(&stops);
        ended.into_iter().for_each(|order| self.end_order(order));
        Ok(id)
    }

    pub(crate) fn sign_plan(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        Plan { item, role, funded, offer, ends, is_sweep, stops, .. }: Plan,
        checked: &Checked,
    ) -> Result<u64, Error> {
        let made = checked.made(funded.fee, funded.change);
        let id = self.commit(time, item, role, checked, made)?;
        if let Some(terms @ (tokens, _)) = offer {
            assert!(checked.moved.created.contains(&(0, tokens)), "a split pays its offer first");
            let payee = self.keys.next(Branch::CoinChange);
            let offer = self.offer_on(&checked.psbt().unsigned_tx, terms, payee);
            let ending = ends.map_or(Ok(()), |end| {
                self.enter_ending(
                    ledger,
                    self.draft_ending(&checked.psbt().unsigned_tx, &offer, end)?,
                )
            });
            self.list(id, offer, ending.is_ok());
        }
        if is_sweep {
            self.record(Record::Swept { id });
        }
        stops.into_iter().for_each(|id| self.record(Record::Abandoned { id }));
        self.reconcile_with(ledger, &[id]);
        Ok(id)
    }

    /// Also refuses while the node shows an older block than the wallet has followed.
    pub fn ready_to_sign(&mut self, ledger: &dyn Ledger) -> Result<(), Error> {
        if self.requests.is_closed {
            return Err(Error::Stopping);
        }
        self.ready(ledger)?;
        if self.is_at(ledger) { Ok(()) } else { Err(Error::Unsynced) }
    }

    pub fn check_unlocked(&self) -> Result<(), Error> {
        self.custody.signer().map(drop)
    }

    /// The rate that a trader named for a virtual byte or else the estimate, for 1,000 virtual bytes.
    pub fn fee_rate(&self, named: Option<f64>) -> Result<u64, Error> {
        named.map_or(Ok(self.fee_estimate()), fee_rate)
    }

    /// The item in which the wallet has taken an offer, unless that has failed or was called off.
    /// Another copy's purchase counts once it is mined.
    pub(crate) fn purchase_of(&self, offer: &Offer) -> Option<u64> {
        let is_foreign = self.own_key(&offer.outpoint).is_none();
        let mut takes = self.graph.spenders(&offer.outpoint).filter(|(txid, known)| {
            (known.made.is_some() || is_foreign && known.block.is_some() && self.spends_own(known))
                && !known.dead
                && !self.is_all_own(known)
                && (known.block.is_some() || !self.view().is_withdrawn(*txid))
        });
        takes.find_map(|(_, known)| known.activity)
    }

    /// The outcome of an order that needs nothing signed.
    fn without_transaction(
        &mut self,
        ledger: &dyn Ledger,
        order: &Order,
    ) -> Result<Option<Outcome>, Error> {
        match &order.action {
            Action::Take(offer) if let Some(id) = self.purchase_of(offer) => {
                order.agreed.allows(&self.figures_of(ledger, id)?, false).map_err(|_| {
                    Error::Changed(format!(
                        "item {id} has already taken this offer, for more than was agreed"
                    ))
                })?;
                self.repeat(ledger, id, order).map(Some)
            }
            Action::Cancel(id) if self.activities.get(*id)?.txs.is_empty() => {
                if order.dry_run {
                    let free = Preview::new(ledger.block(), Units(0), Units(0), Units(0));
                    return Ok(Some(Outcome::Preview(free)));
                }
                self.withdraw(*id)?;
                self.activity(*id).map(Outcome::Placed).map(Some)
            }
            _ => Ok(None),
        }
    }

    /// Signs a checked transaction, records it with its item, and queues it for after the save.
    pub(crate) fn commit(
        &mut self,
        time: u64,
        item: Item,
        role: Role,
        checked: &Checked,
        made: Made,
    ) -> Result<u64, Error> {
        let tx = self.sign(checked)?;
        let id = match item {
            Item::New { kind, to } => self.open_activity(Some(kind), time, to),
            Item::Old(id) if self.is_negotiating(id) => {
                self.record(Record::Dated { id, time });
                id
            }
            Item::Old(id) => id,
        };
        let txid = self.enter(id, role, tx, made, checked.moved.clone());
        if !checked.foreign.is_empty() {
            let parents = checked.foreign.iter().map(|parent| parent.tx.clone()).collect();
            self.record(Record::Descended { txid, parents });
        }
        Ok(id)
    }

    /// The same for one that is already signed.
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

    /// The offer of a split's first output, still without its signature.
    pub(crate) fn offer_on(
        &self,
        split: &Transaction,
        (tokens, price): (Tokens, u64),
        payee: KeyId,
    ) -> Offer {
        let lot = (OutPoint::new(split.compute_txid(), 0), &split.output[0]);
        Offer::new(&self.network, lot, tokens, price, &self.keys.script(payee))
    }

    /// Signs an offer, and gives it to its item. One that is to end is never signed without its ending.
    pub(crate) fn list(&mut self, id: u64, offer: Offer, may_sign: bool) {
        let outpoint = offer.outpoint;
        self.keys
            .owner(&offer.payout().script_pubkey)
            .into_iter()
            .for_each(|payee| self.issue(payee));
        let key = self.own_key(&outpoint).zip(self.custody.signer().ok()).filter(|_| may_sign);
        let offer = key.and_then(|(key, signer)| offer.signed_by(&self.network, signer, key));
        self.record(Record::Listed { id, outpoint, offer });
        // A higher fee leaves the state as it was, but the market and clients must learn of the new text.
        self.announce_again(id);
    }
}

impl Agreed {
    /// Refuses an order that would now be worse for the trader than what was agreed. A sweep names no
    /// amount, so it must also pay no less than its preview did.
    pub(crate) fn allows(&self, now: &Preview, is_sweep: bool) -> Result<(), Error> {
        let changed = |what: &str, is: Units, was: Units, asset| {
            let (is, was) = (is.named(asset), was.named(asset));
            Err(Error::Changed(format!("{what} would now be {is}, and {was} was agreed")))
        };
        if let Some(fee) = self.fee.filter(|&fee| now.fee > fee) {
            return changed("the fee", now.fee, fee, Asset::COIN);
        }
        if let Some((is, was)) = now.agreed.ending_fee.zip(self.ending_fee)
            && is > was
        {
            return changed("the fee of the offer's ending", is, was, Asset::COIN);
        }
        match (now.agreed.total_fee, self.total_fee) {
            (Some(is), Some(was)) if is > was => {
                return changed("the item's fees", is, was, Asset::COIN);
            }
            (None, Some(_)) => {
                let why = "the fee would now come on top of the item's, and not in its place";
                return Err(Error::Changed(why.into()));
            }
            _ => {}
        }
        for (is, was, asset) in
            [(now.tokens, self.tokens, Asset::TOKEN), (now.coin, self.coin, Asset::COIN)]
        {
            if let Some(was) = was.filter(|&was| is < was || is_sweep && is != was) {
                return changed("the amount", is, was, asset);
            }
        }
        let more: Vec<_> =
            now.agreed.stops.iter().copied().filter(|id| !self.stops.contains(id)).collect();
        match more.is_empty() {
            true => Ok(()),
            false => Err(Error::Changed(format!("this would also stop {}", items(&more)))),
        }
    }
}

pub(crate) fn amount(Units(units): Units, most: u64) -> Result<u64, Error> {
    match u64::try_from(units) {
        Ok(units) if (1..=most).contains(&units) => Ok(units),
        _ if units <= 0 => Err(Error::BadAmount("an amount must be more than zero".into())),
        _ => Err(Error::BadAmount(format!("{units} units is more than there can be"))),
    }
}

/// From base units for a virtual byte to the same for 1,000.
pub(crate) fn fee_rate(per_vbyte: f64) -> Result<u64, Error> {
    let (rate, (low, high)) = ((per_vbyte * 1000.0).round() as u64, FEE_RATE_KVB.into_inner());
    FEE_RATE_KVB.contains(&rate).then_some(rate).ok_or_else(|| {
        Error::BadAmount(format!(
            "a fee rate is {} to {} base units for a virtual byte",
            low / 1000,
            high / 1000
        ))
    })
}
