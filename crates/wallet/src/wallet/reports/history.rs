//! The history as traders read it.

use bitcoin::{OutPoint, Txid};
use kestrel_ledger::Tokens;

use crate::api::{
    self, Deposit, History, Kind, Listed, Purpose, Refused, RefusedPart, State, Stuck, Units,
};
use crate::base::{Result, is_recovery};
use crate::intents::{Activity, Labelled, Offer, Role, is_on_offer};
use crate::wallet::{Report, Wallet};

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
        let (incomplete_from, incomplete) = self.reader().incomplete().unzip();
        let why_unknown = || {
            incomplete
                .clone()
                .unwrap_or_else(|| format!("Some token amounts {}.", self.report().why_unknown()))
        };
        History {
            unknown: items.iter().any(|item| item.tokens.is_none()).then(why_unknown),
            block: self.facts().history_block(),
            certified: self.facts().certified_block(),
            incomplete_from,
            incomplete,
            event: self.last_event(),
            cursor: self.cursor(),
            items,
            next,
        }
    }

    /// The standing offers that buyers can take now, and that the trader wants listed.
    pub fn open_offers(&self) -> Vec<Offer> {
        let wanted = self
            .activities
            .under_way()
            .filter(|it| it.state.is_some_and(is_on_offer) && !it.has_ended);
        let offers =
            wanted.flat_map(|activity| &activity.offers).filter_map(|(_, offer)| offer.as_ref());
        offers.filter(|offer| self.entries.contains_key(&offer.outpoint)).cloned().collect()
    }

    pub fn activity(&self, id: u64) -> Result<api::Activity> {
        self.report().with_pause(id)
    }

    /// Several items, for less work than each would take alone.
    pub fn items(&self, ids: impl IntoIterator<Item = u64>) -> Result<Vec<api::Activity>> {
        let report = self.report();
        ids.into_iter().map(|id| report.with_pause(id)).collect()
    }
}

impl Report<'_> {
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

    fn with_pause(&self, id: u64) -> Result<api::Activity> {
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
                _ if item.state == State::Pending
                    && item.refusal.is_none()
                    && self.view().is_shut_out(txid) =>
                {
                    Some(
                        "a later transaction has one of its coins, so it is not expected to be mined",
                    )
                }
                _ => self.waits_its_turn(txid),
            }
        };
        let spurned = item.txid.filter(|&txid| self.view().is_spurned(txid)).map(|_| {
            "providers refuse this child, so the node no longer sends it and it holds no coin; \
             a miner could still take it until your next payment spends its coin. Bump its parent \
             again if that is not mined"
        });
        let paused = (spurned.or_else(|| self.pause_of(id)))
            .or_else(|| self.pause_of_cancellation(activity))
            .or_else(own)
            .filter(|_| is_current)
            .map(String::from)
            .or_else(|| self.pause_of_order(id))
            .or_else(|| {
                let into = activity.merged_into?;
                Some(format!("it was another version of item {into}, which now stands for it"))
            });
        let fee_if_mined = self.fee_if_mined(&item).filter(|fee| Some(*fee) != item.fee);
        let order = self.limit_order(id).map(Box::new);
        let ran_out =
            item.ran_out || self.has_lot_run_out(id) || self.limit_orders.ran_out.contains(&id);
        let refusal = self.refusal_of_order(id).or(item.refusal);
        Ok(api::Activity { refusal, paused, fee_if_mined, order, ran_out, ..item })
    }

    /// An item without its `paused` and its `order`, which depend on many others.
    pub fn figures(&self, id: u64) -> Result<api::Activity> {
        let activity = self.activities.get(id)?;
        let (state, txid) = self.state_of(activity);
        let block = txid.and_then(|txid| self.listed_block(state, txid));
        // What providers refuse on the new chain says nothing of an item that has ended on the old one.
        let is_current = self.old_outcome(activity).is_none();
        let (txid, refusal) =
            if is_current { self.refusal_of(activity, txid) } else { (txid, None) };
        let listing = self.shown_listing(activity);
        let fees = self.counted(activity).map(|known| self.fee(known));
        // Another copy's cancellation shows before the search has come to it and linked it.
        let lacks_fee = matches!(state, State::Cancelling | State::Cancelled)
            && txid.is_some_and(|txid| self.graph.txs[&txid].activity.is_none());
        // An opening in pruned blocks is neither mined nor expected once its offer has ended.
        let is_hidden = |(txid, _)| self.may_lie_in_gap(txid) && !self.view().is_leading(txid);
        let lacks_fee =
            lacks_fee || self.read(activity).version(Role::Split).is_some_and(is_hidden);
        let (deal, legs) = (self.shown_deal(activity), self.legs_of(activity));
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
            certified: block.is_some_and(|block| self.is_certified(block)),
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
            stuck: self.stuck(id),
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

    /// A limit order is stuck if one of its parts is.
    fn stuck(&self, id: u64) -> Option<Stuck> {
        let stuck = self.activities.stuck.as_ref().filter(|stuck| !stuck.is_empty())?;
        let mut items = [id].into_iter().chain(self.parts(id).map(|(part, _)| part));
        let &(since, remedy, item) = items.find_map(|id| stuck.get(&id))?;
        let fee_rate = self.rate_beyond_cap().map(|rate| rate as f64 / 1000.0);
        Some(Stuck { blocks: self.watched_height().saturating_sub(since), remedy, item, fee_rate })
    }

    /// The outputs that pay receiving keys. In a stranger's payment no output is change, so any key counts.
    pub fn deposits(&self, txid: Txid, kind: Kind) -> Vec<Deposit> {
        // A migration's change has the wallet's own coin in it.
        let is_receipt =
            kind == Kind::Receive && !self.migrates_unknown_inputs(&self.graph.txs[&txid]);
        let known = &self.graph.txs[&txid];
        let (sales, mut amounts) = (self.sales_in(known), self.amounts());
        let outputs = known.tx.output.iter().enumerate().filter(|(at, _)| !sales.contains(at));
        let deposits = outputs.filter_map(|(at, output)| {
            let key = self.keys.owner(&output.script_pubkey)?;
            let is_deposit = is_receipt || key.branch.address_kind().is_some();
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

    /// What a restore has not been able to find out, in sentences.
    pub fn gaps(&self) -> Vec<String> {
        let coverage = self.coverage();
        let mut gaps = Vec::from_iter(coverage.why_no_total().filter(|_| !coverage.is_rescanning));
        gaps.extend(coverage.pruned_below.map(|_| coverage.searching()));
        gaps.extend(self.waits_for_providers());
        let items = (1..=self.activities.last_id()).filter_map(|id| self.activities.get(id).ok());
        let (mut unpriced, mut unknown, mut amounts) = (0, 0, self.amounts());
        for activity in items {
            let restored = activity.offers.iter().any(|(_, offer)| offer.is_none());
            unpriced += usize::from(restored && activity.state == Some(State::Signed));
            let unseen =
                activity.txs.iter().filter(|(txid, _)| self.graph.txs[txid].moved.is_none());
            let legs = unseen.map(|(txid, _)| self.legs_by(&mut amounts, *txid, |_| true));
            unknown += legs.filter(|legs| legs.tokens.is_none()).count();
        }
        let entries = self.history_entries().unwrap_or(self.entries).keys();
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

    /// What providers refuse of an item whose state `decisive` decides, and the transaction to show
    /// for it. That is one which they accept, if there is any.
    fn refusal_of(
        &self,
        activity: &Activity,
        decisive: Option<Txid>,
    ) -> (Option<Txid>, Option<Box<Refused>>) {
        let is_open = |txid: &Txid| self.graph.open.contains(txid);
        let role = activity.txs.iter().find(|(txid, _)| Some(*txid) == decisive && is_open(txid));
        let Some(&(txid, role)) = role else { return (decisive, None) };
        let newest = activity.txs.iter().rfind(|(txid, its)| *its == role && is_open(txid));
        let (of, refused) = match (self.verdicts.is_refused(txid), role) {
            (false, _) => (RefusedPart::Bump, newest.map_or(txid, |it| it.0)),
            (true, Role::Cancel) => (RefusedPart::Cancellation, txid),
            (true, _) => (RefusedPart::Order, txid),
        };
        let uncancelled = self.read(activity).version(Role::Deal).filter(|(deal, _)| {
            of == RefusedPart::Cancellation && !self.verdicts.is_refused(*deal)
        });
        let shown = uncancelled.map_or(txid, |(deal, _)| deal);
        let refusal = self.verdicts.refusal(refused).map(|refusal| Refused {
            of,
            fee_to_beat: refusal.fee_to_beat.map(Into::into),
            fee_rate_needed: self.rate_to_unpin(refused).map(|rate| rate as f64 / 1000.0),
            reason: refusal.reason.clone(),
        });
        (Some(shown), refusal.map(Box::new))
    }
}
