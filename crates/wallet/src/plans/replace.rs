//! Speeding up, and what a replacement must pay. A new version spends what the old one did, so that
//! at most one of them is ever mined. Where there can be no new version, a child pays for its parent.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Txid};
use kestrel_ledger::Payload;

use crate::api::Kind;
use crate::base::{
    Error, FEE_RATE_KVB, Fee, MIGRATION_VERSION, Net, Replaced, Result, coin, input, items, spends,
};
use crate::facts::{Known, Made, ancestry, progeny, whole_fee};
use crate::intents::{Item, Role};
use crate::plans::{Draft, Plan, Planner, Purse};

const NEW_TEXT: &str = "Raising this fee gives the offer a new text. Any text that you have copied \
    will stop working; the book lists the new one.";

impl Purse<'_> {
    /// The fees of an item and of the children that pay for it, which have no output but their change.
    pub fn fees_with_children(&self, id: u64) -> Option<i128> {
        let (_, txid) = self.assess(self.activities.get(id).ok()?);
        let family = self.held_with(txid?).into_iter().map(|txid| &self.graph.txs[&txid]);
        let children = family.filter_map(|known| {
            let is_all_change = known.made.is_some() && self.payments(known).is_empty();
            self.activities
                .purpose(crate::facts::txid_of(self.graph, known), known)
                .filter(|(_, role)| is_all_change && *role == Role::Deal)
        });
        let ids = BTreeSet::from_iter(children.map(|(child, _)| child).chain([id]));
        let items = ids.into_iter().flat_map(|id| self.activities.get(id));
        items.flat_map(|item| self.counted(item)).map(|known| self.fee(known)).sum()
    }

    /// A fee with which full nodes take a draft in place of those of the wallet's transactions that
    /// conflict with it and that they `may_hold`. A mempool holds only one of several versions, so
    /// the dearest counts.
    pub fn outbid(
        &self,
        draft: &Draft,
        rate: Option<u64>,
        may_hold: impl Fn(Txid) -> bool,
    ) -> Result<Fee> {
        let is_held = |txid: &Txid| {
            let it = &self.graph.txs[txid];
            let is_evicted = it.spends().any(|from| self.view().is_outranked(from.txid));
            whole_fee(self.graph, it).is_some() && may_hold(*txid) && !is_evicted
        };
        let (mut mined_at, mut replaced) = (None, None::<Replaced>);
        for txid in self.graph.conflicts_with(draft.spends()).filter(is_held) {
            let own_rate = self.graph.rate_of(&[txid]);
            // What it paid to make up for its ancestors is no part of the rate at which it is mined.
            mined_at =
                mined_at.max(Some(own_rate.min(self.graph.rate_of(&ancestry(self.graph, [txid])))));
            let dearest = replaced.get_or_insert_default();
            dearest.fee = dearest.fee.max(self.graph.weigh(&self.held_with(txid)).0);
            dearest.rate = dearest.rate.max(own_rate);
            if rate == Some(*FEE_RATE_KVB.end()) {
                dearest.fee = dearest.fee.max(self.pin_worth_beating(txid).unwrap_or(0));
            }
        }
        let usual = Ok(rate.unwrap_or(self.fee_estimate()));
        Ok(Fee { replaced, ..Fee::at(mined_at.map_or(usual, |old| self.rate_above(old, rate))?) })
    }

    /// The rate that outbids what keeps a cancellation out of the mempools. A stranger can *pin* an offer
    /// with a large purchase that pays a low rate. Only providers know of that, and they may lie, so the
    /// wallet pays for it only at a rate that its owner names.
    pub fn rate_to_unpin(&self, refused: Txid) -> Option<u64> {
        let (known, (step, top)) = (&self.graph.txs[&refused], FEE_RATE_KVB.into_inner());
        self.activities.purpose(refused, known).filter(|(_, role)| *role == Role::Cancel)?;
        let fee = self.verdicts.refusal(refused)?.fee_to_beat?;
        let rate = fee.div_ceil(known.tx.vsize() as u64).saturating_mul(1000).saturating_add(step);
        (rate <= top || self.pin_worth_beating(refused).is_some()).then_some(rate.min(top))
    }

    /// The highest rate that can be named also pays a larger pin, up to the offer's price.
    fn pin_worth_beating(&self, refused: Txid) -> Option<u64> {
        let purpose = self.activities.purpose(refused, &self.graph.txs[&refused]);
        let (id, _) = purpose.filter(|(_, role)| *role == Role::Cancel)?;
        let price = self.listing(self.activities.get(id).ok()?)?.1.as_ref()?.price;
        self.verdicts.refusal(refused)?.fee_to_beat.filter(|&fee| fee <= price)
    }

    /// A transaction and the descendants that a mempool holds with it: of their versions, the leading ones.
    fn held_with(&self, txid: Txid) -> Vec<Txid> {
        let mut family = progeny(self.graph, [txid]);
        let view = self.view();
        // Below a transaction that is outranked itself, only their own doubts tell the versions apart.
        let is_replaced = |member: &Txid| {
            *member != txid
                && view.is_outranked(*member)
                && (!view.is_outranked(txid) || view.doubt(*member).is_some())
        };
        let evicted = progeny(self.graph, family.iter().copied().filter(is_replaced));
        let evicted = BTreeSet::from_iter(evicted);
        family.retain(|it| !evicted.contains(it));
        family
    }

    /// The named rate if it beats `old` by as much as full nodes ask, or else a good deal more.
    /// The highest that can be named always passes: a replacement pays what they ask in any case.
    fn rate_above(&self, old: u64, named: Option<u64>) -> Result<u64> {
        let least = (old + FEE_RATE_KVB.start()).min(*FEE_RATE_KVB.end());
        match named {
            Some(rate) if rate < least => Err(Error::BadAmount(format!(
                "a replacement needs a fee rate of at least {}",
                least as f64 / 1000.0
            ))),
            Some(rate) => Ok(rate),
            None => Ok(self.fee_estimate().max(least + least / 4).min(*FEE_RATE_KVB.end())),
        }
    }
}

impl Planner<'_> {
    /// The item at which a bump must begin. That is an earlier part of its list if providers refuse that.
    fn item_to_bump(&self, id: u64) -> Result<u64> {
        let refused = self.first_priced_out(self.version_to_bump(id)?.0);
        let first = refused.and_then(|txid| self.graph.txs[&txid].activity).unwrap_or(id);
        match first == id || self.batches.of(id).is_some_and(|(_, all)| all.contains(&first)) {
            true => Ok(first),
            false => Err(Error::WrongState(format!(
                "item {id} rests on item {first}, which providers refuse, so no fee of its own can \
                 help; raise the fee of item {first}, or wait"
            ))),
        }
    }

    pub fn plan_bump(&self, id: u64) -> Result<Plan> {
        let id = self.item_to_bump(id)?;
        let (activity, (txid, role, known, made)) =
            (self.activities.get(id)?, self.version_to_bump(id)?);
        if role == Role::Deal && activity.negotiation.is_some() {
            return self.plan_child(id, txid, "both sides signed its fee");
        }
        if !self.is_priced_out(txid) {
            if progeny(self.graph, [txid]).len() > 1 {
                return self.plan_child(id, txid, "a later item spends its change");
            }
            let was_refused = self.graph.rivals(known).any(|rival| rival.stamp > known.stamp);
            let is_root = !self.orders_rooted_in(|root| root == txid).is_empty();
            let why = (was_refused.then_some("providers refuse that"))
                .or(is_root.then_some("a limit order trades from its change"));
            if let Some(Ok(plan)) = why.map(|why| self.plan_child(id, txid, why)) {
                return Ok(plan);
            }
        }

        let draft = self.redraft(known, made)?;
        let fee = self.outbid(&draft, self.rate, |_| true)?;
        let (later, reserve) = self.redraft_later_parts((id, txid), fee.rate)?;
        let children = progeny(self.graph, [txid]).into_iter();
        let children = children.filter_map(|txid| self.graph.txs[&txid].activity);
        let children = children.filter(|&it| self.activities.is(it, |it| it.raises.is_some()));
        let placed_anew = self.later_parts_of_order(id, txid);
        let spared = later.items().into_iter().chain(children).chain(placed_anew.iter().copied());
        let spared = Vec::from_iter(spared);
        let (stops, mut warnings) = match progeny(self.graph, [txid]).len() {
            1 => Default::default(),
            _ => self.canceller().side_effects(id, draft.spends(), &spared, "new version"),
        };
        let mut funded = if activity.is_sweep && role == Role::Deal {
            let (value, funded) = self.fund_from_payment(draft, fee)?;
            warnings.push(format!(
                "The higher fee comes out of the payment, so the payee gets {}.",
                coin(value)
            ));
            funded
        } else {
            let coins = self.funds().coin;
            let funded = match reserve {
                None if role == Role::Cancel || draft.outputs.is_empty() => {
                    self.fund_padded(draft, coins, fee)
                }
                _ => self.fund_leaving(draft, coins, reserve, fee).map(|it| it.0),
            };
            funded.map_err(|error| match error {
                Error::InsufficientCoin { needed, .. } => Error::NoCoinToBump { id, needed },
                other => other,
            })?
        };
        if !placed_anew.is_empty() {
            let lost = items(&placed_anew);
            warnings
                .push(format!("This ends {lost}, and the limit order places that amount anew."));
        }
        self.keep_key_of_list(&mut funded.psbt, id, txid)?;
        warnings.extend(reserve.map(|_| {
            format!("Providers refuse item {id}, so the list is signed anew from that item on.")
        }));
        let offer = self.listing(activity).and_then(|(_, offer)| offer.as_ref());
        let offer = offer.filter(|_| role == Role::Split).map(|offer| (offer.tokens, offer.price));
        warnings.extend(offer.map(|_| NEW_TEXT.into()));
        let ends = offer.and(self.endings.end_of(activity));
        let (least, plan) =
            (self.net_before_fee(txid, made), Plan::of(Item::Old(id), role, funded));
        Ok(Plan { least, offer, ends, stops, warnings, later, ..plan })
    }

    /// The lots of an item's limit order that rest on its transaction, if the order makes up for failed ones.
    fn later_parts_of_order(&self, id: u64, txid: Txid) -> Vec<u64> {
        let order = self.limit_orders.order_of(id).filter(|&order| self.is_working(order));
        let later =
            progeny(self.graph, [txid]).into_iter().filter(|it| !self.view().is_withdrawn(*it));
        let mut parts = BTreeSet::from_iter(later.filter_map(|it| self.graph.txs[&it].activity));
        parts.retain(|&it| it != id && order.is_some() && self.limit_orders.order_of(it) == order);
        // A swap that ends frees its row, and only stopping it keeps the order's rest from crossing that.
        let are_lots = parts.iter().all(|&it| self.activities.is(it, |it| !it.offers.is_empty()));
        if are_lots { Vec::from_iter(parts) } else { Vec::new() }
    }

    pub fn net_before_fee(&self, txid: Txid, made: &Made) -> Net {
        let legs = self.legs(txid, |_| true);
        Net {
            tokens: legs.tokens.unwrap_or(0),
            coin: legs.coin.unwrap_or(0) + i128::from(made.fee),
        }
    }

    /// A transaction's inputs and payments, without its change and this wallet's signatures.
    pub fn redraft(&self, known: &Known, made: &Made) -> Result<Draft> {
        let is_migration = known.tx.version == MIGRATION_VERSION;
        let mut draft = Draft { is_migration, ..Draft::default() };
        for (old, prevout) in known.tx.input.iter().zip(&made.prevouts) {
            let mut new = old.clone();
            if self.own_key(&old.previous_output).is_some() {
                new.witness.clear();
            } else if self.ledger.entry(&old.previous_output).is_none() {
                return Err(Error::OfferUnknown);
            }
            draft.inputs.push((new, prevout.clone()));
        }
        draft.outputs = self.payments(known).into_iter().cloned().collect();
        match Payload::from_transaction(&known.tx) {
            Ok(Payload::Transfer { amounts, .. }) if !amounts.is_empty() => draft.amounts = amounts,
            payload => draft.fixed_payload = payload.ok(),
        }
        Ok(draft)
    }

    /// The size of other parties' transactions that these rest on, and that the ledger does not show as mined.
    fn foreign_vbytes(&self, txids: &[Txid]) -> u64 {
        let known = txids.iter().map(|txid| &self.graph.txs[txid]);
        let parents = known.clone().flat_map(|it| &it.foreign).map(|it| (it.txid, &it.tx));
        let mut parents = BTreeMap::from_iter(parents);
        let (mut next, mut vbytes) = (Vec::from_iter(known.flat_map(Known::spends)), 0);
        while let Some(OutPoint { txid, .. }) = next.pop() {
            let Some(tx) = parents.remove(&txid) else { continue };
            let mut outputs = (0..tx.output.len() as u32).map(|vout| OutPoint::new(txid, vout));
            if !self.graph.txs.contains_key(&txid)
                && outputs.all(|it| self.ledger.entry(&it).is_none())
            {
                vbytes += tx.vsize() as u64;
                next.extend(spends(tx));
            }
        }
        vbytes
    }

    /// A payment to this wallet from the base coin that `txid` or a descendant leaves it. Miners
    /// weigh a transaction together with its ancestors, so its fee counts for all of them.
    fn plan_child(&self, id: u64, txid: Txid, why: &str) -> Result<Plan> {
        let change = self.change_for_child(txid).into_iter();
        let change = change.filter_map(|outpoint| Some((outpoint, self.graph.output(&outpoint)?)));
        // A child pays only for its ancestors, so it goes below as many parts of a batch as it can.
        let (_, batch) = self.batches.of(id).unwrap_or_default();
        let parts_above = |outpoint: &OutPoint| {
            let above = ancestry(self.graph, [outpoint.txid]).into_iter();
            let items = above.filter_map(|txid| self.graph.txs[&txid].activity);
            items.filter(|item| batch.contains(item)).count()
        };
        let best = change.max_by_key(|(outpoint, to)| (parts_above(outpoint), to.value));
        let (outpoint, prevout) = best.ok_or_else(|| {
            Error::WrongState(format!(
                "item {id} can't be replaced, because {why}, and it leaves you no base coin that \
                 providers accept to pay for it with; wait, or cancel it"
            ))
        })?;
        let above = ancestry(self.graph, [outpoint.txid]);
        let paid = self.graph.rate_of(&above);
        let rate = self.rate_above(paid, self.rate)?;
        // The other side's parents don't show their fees. They have waited as long, so they pay about as much.
        let foreign = Fee::at(rate.saturating_sub(paid)).of(self.foreign_vbytes(&above));
        let draft = Draft { inputs: vec![(input(outpoint), prevout.clone())], ..Draft::default() };
        let funded =
            self.fund_padded(draft, self.funds().coin, Fee { foreign, ..Fee::at(rate) })?;
        let warnings = vec![format!(
            "Item {id} can't be replaced, because {why}. A new payment to yourself spends its \
             change, and pays the higher fee for it."
        )];
        Ok(Plan { warnings, ..Plan::new(Kind::Send, None, funded, 0, 0) })
    }
}
