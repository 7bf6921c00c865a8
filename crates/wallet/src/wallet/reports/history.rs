//! The history as traders read it.

use bitcoin::{OutPoint, Txid};
use kestrel_ledger::{Payload, Tokens};

use crate::activity::{Activity, Role, is_on_offer};
use crate::amounts::Amounts;
use crate::api::{self, Deposit, History, Kind, Listed, Purpose, State, Units};
use crate::graph::is_recovery;
use crate::keys::Branch;
use crate::labels::Labelled;
use crate::legs::Legs;
use crate::quote::SharedStock;
use crate::{Error, Offer, Side, Wallet};

/// Which items a page of the history has, and in what order.
#[derive(Clone, Copy, Debug, Default)]
pub struct Selection {
    /// Only those that are not yet final, conflicted or cancelled.
    pub open_only: bool,
    /// An offer or a quote that has traded comes at its trade, and not by its id.
    pub by_trade: bool,
    /// A limit order stands for its parts, which are left out.
    pub folded: bool,
}

impl Wallet {
    /// Up to `limit` items with ids below `before`, newest first.
    pub fn history(&self, before: Option<u64>, limit: usize, open_only: bool) -> History {
        self.select(before, limit, Selection { open_only, ..Selection::default() })
    }

    /// The same for any selection. `before` is an earlier page's `next`.
    pub fn select(&self, before: Option<u64>, limit: usize, selection: Selection) -> History {
        let (before, unsettled) = (before.unwrap_or(u64::MAX), &self.activities.unsettled);
        let is_wanted = |&(_, id): &(u64, u64)| {
            (!selection.open_only || unsettled.contains(&id))
                && (!selection.folded || self.limit_orders.order_of(id).is_none())
        };
        let end = before.min(self.activities.last_id() + 1);
        let items: Box<dyn Iterator<Item = (u64, u64)>> = match () {
            _ if selection.by_trade => Box::new(self.activities.latest(before)),
            _ if selection.open_only => Box::new(unsettled.range(..end).rev().map(|&id| (id, id))),
            _ => Box::new((1..end).rev().map(|id| (id, id))),
        };
        self.page(items.filter(is_wanted), limit)
    }

    /// `order` has each item's place and its id.
    fn page(&self, mut order: impl Iterator<Item = (u64, u64)>, limit: usize) -> History {
        let items = self.items(order.by_ref().take(limit).map(|(_, id)| id));
        let items = items.expect("a selection has only items");
        let next = order.next().map(|(place, _)| place + 1);
        let (incomplete_from, incomplete) = self.incomplete().unzip();
        let why_unknown = || {
            incomplete
                .clone()
                .unwrap_or_else(|| format!("Some token amounts {}.", self.why_unknown()))
        };
        History {
            unknown: items.iter().any(|item| item.tokens.is_none()).then(why_unknown),
            block: self.history_block(),
            incomplete_from,
            incomplete,
            event: self.last_event(),
            cursor: self.cursor(),
            items,
            next,
        }
    }

    /// Why a history that is otherwise whole lacks some token amounts, as the end of a sentence.
    fn why_unknown(&self) -> String {
        match self.search.tip() {
            _ if self.history_entries().is_some() => "can't be proved: those tokens have left the wallet, and the base chain does not say which transfers were valid or what they left over".into(),
            Some(tip) => {
                format!("are unknown until the node is synced at block {} or later", tip.height)
            }
            None => "are unknown until the node is synced".into(),
        }
    }

    /// The standing offers that buyers can take now, and that the trader wants listed.
    pub fn open_offers(&self) -> Vec<Offer> {
        let unsettled =
            self.activities.unsettled.iter().filter_map(|&id| self.activities.get(id).ok());
        let wanted = unsettled.filter(|it| it.state.is_some_and(is_on_offer) && !it.has_ended);
        let offers =
            wanted.flat_map(|activity| &activity.offers).filter_map(|(_, offer)| offer.as_ref());
        offers.filter(|offer| self.entries.contains_key(&offer.outpoint)).cloned().collect()
    }

    pub fn activity(&self, id: u64) -> Result<api::Activity, Error> {
        self.with_pause(id, &SharedStock::default())
    }

    /// Several items, for less work than each would take alone.
    pub fn items(&self, ids: impl IntoIterator<Item = u64>) -> Result<Vec<api::Activity>, Error> {
        let stock = SharedStock::default();
        ids.into_iter().map(|id| self.with_pause(id, &stock)).collect()
    }

    fn with_pause(&self, id: u64, stock: &SharedStock) -> Result<api::Activity, Error> {
        let (activity, item) = (self.activities.get(id)?, self.figures(id)?);
        let is_current = self.old_outcome(activity).is_none();
        let own = || {
            let txid = self.refusal_of(activity, self.state_of(activity).1).0?;
            match () {
                _ if self.may_lie_in_gap(txid) => {
                    Some("it may have been mined in blocks that the providers have pruned")
                }
                _ if self.verdicts.is_unanswered(txid) && item.block.is_none() => {
                    Some("no provider has answered for it yet; the node keeps sending it")
                }
                _ => self.waits_its_turn(txid),
            }
        };
        let spurned = item.txid.filter(|&txid| self.view().is_spurned(txid)).map(|_| {
            "providers refuse this child, so the node no longer sends it and it holds no coin; \
             a miner could still take it until your next payment spends its coin. Bump its parent \
             again if that is not mined"
        });
        let paused = (spurned.or_else(|| self.pause_of(id, stock)))
            .or_else(|| self.pause_of_cancellation(activity))
            .or_else(own)
            .filter(|_| is_current)
            .map(String::from)
            .or_else(|| self.pause_of_order(id, stock))
            .or_else(|| {
                let into = activity.merged_into?;
                Some(format!("it was another version of item {into}, which now stands for it"))
            });
        let fee_if_mined = self.fee_if_mined(&item).filter(|fee| Some(*fee) != item.fee);
        let order = self.limit_order(id, stock).map(Box::new);
        let ran_out = item.ran_out || self.has_lot_run_out(id);
        let refusal = self.refusal_of_order(id).or(item.refusal);
        Ok(api::Activity { refusal, paused, fee_if_mined, order, ran_out, ..item })
    }

    /// An item without its `paused` and its `order`, which depend on many others.
    pub(crate) fn figures(&self, id: u64) -> Result<api::Activity, Error> {
        let activity = self.activities.get(id)?;
        let (state, txid) = self.state_of(activity);
        let block = txid.and_then(|txid| self.listed_block(state, txid));
        // What providers refuse on the new chain says nothing of an item that has ended on the old one.
        let is_current = self.old_outcome(activity).is_none();
        let (txid, refusal) =
            if is_current { self.refusal_of(activity, txid) } else { (txid, None) };
        let listing = self.shown_listing(activity);
        let deal = self.read(activity).version(Role::Deal).map(|(txid, _)| txid);
        let old_deal = txid.filter(|_| !is_current && state != State::Cancelled);
        let deal = old_deal.or(deal);
        let deal = deal.or(activity.txs.first().map(|(txid, _)| *txid));
        let fees = self.counted(activity).map(|known| self.fee(known));
        // Another copy's cancellation shows before the search has come to it and linked it.
        let lacks_fee = matches!(state, State::Cancelling | State::Cancelled)
            && txid.is_some_and(|txid| self.graph.txs[&txid].activity.is_none());
        // An opening in pruned blocks is neither mined nor expected once its offer has ended.
        let is_hidden = |(txid, _)| self.may_lie_in_gap(txid) && !self.view().is_leading(txid);
        let lacks_fee =
            lacks_fee || self.read(activity).version(Role::Split).is_some_and(is_hidden);
        let legs = match (listing, deal, &activity.negotiation) {
            (Some((outpoint, offer)), ..) => self.sale_legs(outpoint, offer.as_ref()),
            (_, Some(txid), _) => self.deal_legs(txid),
            (_, _, Some(negotiation)) => {
                let sign = if negotiation.terms.side == Side::Buy { 1 } else { -1 };
                let (tokens, price) = (negotiation.terms.tokens.0, negotiation.terms.price);
                Legs::exact(Some(sign * i128::from(tokens)), Some(-sign * i128::from(price)))
            }
            _ if activity.kind == Some(Kind::Order) || activity.merged_into.is_some() => {
                Legs::exact(Some(0), Some(0))
            }
            _ => Legs::default(),
        };
        let is_open_offer = listing.is_some() && state == State::Signed;
        let is_sold = listing.is_some() && matches!(state, State::Confirmed | State::Final);
        let sold_at = block.filter(|_| is_sold).map(|block| self.graph.blocks[&block].time);
        let ending = listing.and_then(|(lot, _)| self.endings.status(lot));
        let kind =
            activity.kind.or(deal.map(|txid| self.kind_of(txid, legs))).unwrap_or(Kind::Send);
        let payment = deal.filter(|_| listing.is_none());
        let sent = payment.filter(|_| kind == Kind::Send);
        let (mut to, (mut payees, batch)) =
            (activity.to.clone(), self.batches.of(id).unwrap_or_default());
        if let Some(txid) = sent.filter(|_| to.is_none() && batch.is_empty()) {
            match self.payees_on_chain(txid, legs.likely_tokens).unwrap_or_default() {
                mut one if one.len() == 1 => to = one.pop().map(|payee| payee.to),
                several => payees = several,
            }
        }
        Ok(api::Activity {
            id,
            kind,
            state,
            time: activity.time,
            traded_at: sold_at.map(|time| activity.time.max(time.into())).or(activity.filled_at),
            block,
            depth: block.map(|block| self.depth(block)),
            certified: block.is_some_and(|block| Some(block.height) <= self.certified),
            txid: txid
                .filter(|txid| !is_open_offer && !activity.txs.contains(&(*txid, Role::Split))),
            tokens: legs.tokens.map(Units),
            claimed_tokens: legs.likely_tokens.filter(|_| legs.tokens.is_none()).map(Units),
            coin: legs.coin.map(Units),
            fee: fees.sum::<Option<i128>>().filter(|_| !lacks_fee).map(Units),
            carriers: sent.map_or(Units(0), |txid| self.carriers_in(&self.graph.txs[&txid].tx)),
            to_label: self.labels_of(to.iter().chain(payees.iter().map(|it| &it.to))),
            to,
            received: payment.map_or(Vec::new(), |txid| self.deposits(txid, kind)),
            payees,
            batch,
            label: self.labels.get(&Labelled::Item(id)),
            offer: listing.map(|(outpoint, offer)| Listed {
                text: offer.as_ref().map(Offer::to_string),
                open: is_on_offer(state) && self.is_live(activity, outpoint),
                outpoint: *outpoint,
                ends: ending.map(|(time, _)| time),
                end_held_by: ending.map(|(_, holders)| holders),
            }),
            expires: activity.negotiation.as_ref().and_then(|it| Some(it.quoted?.expires)),
            ran_out: self.has_run_out(activity),
            rejected: txid
                .filter(|txid| is_current && self.graph.open.contains(txid))
                .and_then(|txid| Some(self.verdicts.refusal(txid)?.reason.clone())),
            refusal,
            payee_paid_by: self.paid_instead(activity).filter(|_| state == State::Conflicted),
            fee_if_mined: None,
            paused: None,
            quote: activity.quote,
            live: self.live_quote(id),
            purpose: activity.purpose.or(activity.is_restock.then_some(Purpose::Split)),
            raises: activity.raises,
            raised_by: activity.raised_by.clone(),
            order: None,
            part_of: self.limit_orders.order_of(id),
        })
    }

    /// The outputs that pay receiving keys. In a stranger's payment no output is change, so any key counts.
    fn deposits(&self, txid: Txid, kind: Kind) -> Vec<Deposit> {
        let known = &self.graph.txs[&txid];
        let (sales, mut amounts) = (self.sales_in(known), Amounts::of(self));
        let outputs = known.tx.output.iter().enumerate().filter(|(at, _)| !sales.contains(at));
        let deposits = outputs.filter_map(|(at, output)| {
            let key = self.keys.owner(&output.script_pubkey)?;
            let is_deposit =
                kind == Kind::Receive || matches!(key.branch, Branch::Coin | Branch::Token);
            let outpoint = OutPoint::new(txid, at as u32);
            (is_deposit && kind != Kind::Reattach).then_some(())?;
            // A recovery returns tokens to the address that has already been credited with them.
            let tokens =
                if is_recovery(&known.tx) { Some(Tokens::ZERO) } else { amounts.on(&outpoint) };
            let claimed = amounts.likely_on(&outpoint).filter(|_| tokens.is_none());
            Some(Deposit {
                address: self.address_of(key),
                label: self.label_of_deposit(&output.script_pubkey, txid),
                outpoint,
                tokens: tokens.map(|tokens| tokens.0.into()),
                claimed_tokens: claimed.map(|tokens| tokens.0.into()),
                coin: output.value.to_sat().into(),
            })
        });
        deposits.collect()
    }

    /// Whether an offer's tokens are on its output at the history's block.
    fn is_live(&self, activity: &Activity, lot: &OutPoint) -> bool {
        if let Some(is_live) = self.is_in_ledger(lot).or_else(|| self.was_in_ledger(activity, lot))
        {
            return is_live;
        }
        // The file does not say, and the search may have yet to find the sale.
        let is_searched = self.search.rescanning_from().is_none();
        self.graph.coins.contains_key(lot)
            && Amounts::of(self).on(lot).map_or(is_searched, |amount| amount > Tokens::ZERO)
    }

    /// None unless the wallet has its entries at the history's block.
    pub(crate) fn is_in_ledger(&self, lot: &OutPoint) -> Option<bool> {
        Some(self.entries.at(self.history_block()?)?.contains_key(lot))
    }

    /// The ledger's saved answer. A later fork may have taken the history below the offer's opening.
    pub(crate) fn was_in_ledger(&self, activity: &Activity, lot: &OutPoint) -> Option<bool> {
        let is_unopened = activity.has_fork_since_stocked
            && self.graph.txs[&lot.txid].was_mined
            && self.listed_block(State::Confirmed, lot.txid).is_none();
        Some(activity.is_live? && !is_unopened)
    }

    /// The offer that the history shows. Orders need the [present one](Wallet::listing) instead.
    pub(crate) fn shown_listing<'a>(
        &self,
        activity: &'a Activity,
    ) -> Option<&'a (OutPoint, Option<Offer>)> {
        let on_old_chain =
            activity.offers.iter().find(|(lot, _)| self.old_block(lot.txid).is_some());
        on_old_chain.or_else(|| self.listing(activity))
    }

    /// The offer that goes with the split that is mined, or likeliest to be.
    pub(crate) fn listing<'a>(
        &self,
        activity: &'a Activity,
    ) -> Option<&'a (OutPoint, Option<Offer>)> {
        let split = self.read(activity).version(Role::Split).map(|(txid, _)| txid);
        activity.offers.iter().max_by_key(|(outpoint, _)| Some(outpoint.txid) == split)
    }

    fn sale_legs(&self, outpoint: &OutPoint, offer: Option<&Offer>) -> Legs {
        match self.graph.mined_spender(outpoint).filter(|(_, known)| self.takes(known, outpoint)) {
            Some((txid, known)) => self.legs(txid, |at| Some(at) == known.input_of(outpoint)),
            None => Legs {
                tokens: Amounts::of(self).on(outpoint).map(|amount| -i128::from(amount.0)),
                likely_tokens: self.amount_on(outpoint).map(|amount| -i128::from(amount.0)),
                coin: offer
                    .map(|offer| offer.price)
                    .or_else(|| self.shared_price(outpoint.txid))
                    .map(i128::from),
            },
        }
    }

    fn deal_legs(&self, txid: Txid) -> Legs {
        let known = &self.graph.txs[&txid];
        let sales = self.sales_in(known);
        if self.may_lack_inputs(known) {
            let tokens = self.tokens_without_parents(txid, &sales);
            return Legs::exact(tokens, self.signed_coin_leg(known));
        }
        let legs = self.legs(txid, |at| !sales.contains(&at));
        // Only a swap that is known from the chain alone has an unknown fee inside its coin leg.
        let fee =
            self.fee(known).or_else(|| self.signed_versions(known).next().is_none().then_some(0));
        Legs { coin: legs.coin.zip(fee).map(|(coin, fee)| coin + fee), ..legs }
    }

    /// The token leg, apart from `sales`, where it can be told without knowing whose the inputs are.
    fn tokens_without_parents(&self, txid: Txid, sales: &[usize]) -> Option<i128> {
        let known = &self.graph.txs[&txid];
        if is_recovery(&known.tx) || Payload::from_transaction(&known.tx).is_err() {
            return Some(0);
        }
        let sold = self.legs(txid, |at| sales.contains(&at)).tokens?;
        Some(known.moved.as_ref()?.net() - sold)
    }

    fn kind_of(&self, txid: Txid, legs: Legs) -> Kind {
        let known = &self.graph.txs[&txid];
        // A swap's first output always pays the seller.
        let is_sale = || Self::is_swap(known) && self.own_key(&OutPoint::new(txid, 0)).is_some();
        // Its item becomes the offer's once the search has found where the offer was opened.
        let ends_unfound_offer = || {
            let mut lots = known.spends().filter(|from| !self.activities.listed.contains_key(from));
            lots.any(|from| self.is_offered(&from))
        };
        let (spends, reattaches) = (self.spends_own(known), self.reattaches(txid));
        match (legs.likely_tokens.map(i128::signum), legs.coin.map(i128::signum)) {
            _ if self.network.genesis_txid == Some(txid) => Kind::Receive,
            _ if reattaches.is_none() => Kind::Unknown,
            _ if reattaches == Some(true) => Kind::Reattach,
            _ if self.detaches(txid) => Kind::Detach,
            (Some(-1), _) if is_sale() => Kind::Sell,
            (Some(1), _) if spends => Kind::Buy,
            _ if self.may_lack_inputs(known) || ends_unfound_offer() => Kind::Unknown,
            _ if !spends => Kind::Receive,
            _ if self.is_all_own(known) => Kind::Send,
            (Some(-1), _) => Kind::Sell,
            (None, _) if !Self::is_swap(known) => Kind::Send,
            (None, _) if is_sale() => Kind::Sell,
            (None, _) => Kind::Buy,
            (_, Some(1)) => Kind::Receive,
            _ => Kind::Send,
        }
    }

    /// Whether a transaction spent tokens as plain coin.
    fn detaches(&self, txid: Txid) -> bool {
        let known = &self.graph.txs[&txid];
        let has_proof =
            known.block.is_some_and(|block| self.graph.detachment(block, txid).is_some());
        let (is_plain, mut amounts) = (!self.is_transfer(txid), Amounts::of(self));
        known.spends().filter(|from| !known.has_moved(from)).any(|from| {
            (has_proof || is_plain && self.graph.recovered.contains_key(&from))
                && self.own_key(&from).is_some()
                && amounts.likely_on(&from) != Some(Tokens::ZERO)
        })
    }

    /// What a restore has not been able to find out, in sentences.
    pub(crate) fn gaps(&self) -> Vec<String> {
        let coverage = self.coverage();
        let mut gaps = Vec::from_iter(coverage.why_no_total().filter(|_| !coverage.is_rescanning));
        gaps.extend(coverage.pruned_below.map(|_| coverage.searching()));
        gaps.extend(self.waits_for_most_providers().map(|(_, why)| why));
        let items = (1..=self.activities.last_id()).filter_map(|id| self.activities.get(id).ok());
        let (mut unpriced, mut unknown) = (0, 0);
        for activity in items {
            let restored = activity.offers.iter().any(|(_, offer)| offer.is_none());
            unpriced += usize::from(restored && activity.state == Some(State::Signed));
            let unseen =
                activity.txs.iter().filter(|(txid, _)| self.graph.txs[txid].moved.is_none());
            unknown +=
                unseen.filter(|(txid, _)| self.legs(*txid, |_| true).tokens.is_none()).count();
        }
        let entries = self.history_entries().unwrap_or(&self.entries).keys();
        let unfound = entries.filter(|outpoint| self.graph.output(outpoint).is_none()).count();
        let unread = format!("Past transactions whose token amounts {}", self.why_unknown());
        let counted = [
            (
                unfound,
                "Token outputs that count in the balance but can't be spent until a search finds their transactions",
            ),
            (
                unpriced,
                "Offers that anyone who holds their text can still take, at a price that the chain does not record",
            ),
            (unknown, &unread),
        ];
        gaps.extend(
            counted
                .iter()
                .filter(|(count, _)| *count > 0)
                .map(|(count, what)| format!("{what}: {count}.")),
        );
        gaps
    }
}
