//! How far a limit order has come. All of it is read from the order's parts and its line.

use bitcoin::{OutPoint, Txid};
use kestrel_ledger::Tokens;
use kestrel_messages::Cause;

use super::{Mandate, Saved};
use crate::activity::{Activity, Role, is_on_offer};
use crate::api::{self, LimitOrder, Refused, RefusedPart, State, Units};
use crate::limits::WORKING_SECONDS;
use crate::pending::ancestry;
use crate::quote::SharedStock;
use crate::record::Record;
use crate::{Terms, Wallet};

/// The part of a working order that is neither traded nor in the book.
#[derive(Clone, Copy, Debug)]
pub struct Unplaced {
    pub mandate: Mandate,
    /// Its amount, with the limit for that.
    pub terms: Terms,
    /// The limit for the rows that it may take now.
    pub worst_price: u64,
    pub max_fee: Option<u64>,
    /// The coin with which the order would go on, if that is free.
    pub coin: Option<OutPoint>,
}

impl Wallet {
    /// The orders that have not been stopped, each with the time at which it is due to be, in Unix seconds.
    pub fn working_orders(&self) -> Vec<(u64, u64)> {
        let until = |&order: &u64| {
            let latest = self.activities.get(order).ok()?.time + WORKING_SECONDS;
            let ends = self.limit_orders.get(order).ok()?.mandate.ends;
            Some((order, ends.map_or(latest, |ends| ends.min(latest))))
        };
        self.limit_orders.working.iter().filter_map(until).collect()
    }

    /// The orders that would sign something now, if they could.
    pub fn orders_with_work(&self) -> Vec<u64> {
        self.limit_orders.working.iter().copied().filter(|&order| self.has_work(order)).collect()
    }

    fn has_work(&self, order: u64) -> bool {
        self.unplaced_tokens(order).is_some() || !self.revived_lots(order).is_empty()
    }

    /// Whatever has ended one of an order's quotes has also stopped the order.
    pub(crate) fn is_working(&self, order: u64) -> bool {
        let has_ended = |(part, _)| self.postings.get(part).is_some() && self.has_ended(part);
        self.limit_orders.working.contains(&order) && !self.parts(order).any(has_ended)
    }

    pub(super) fn parts(&self, order: u64) -> impl Iterator<Item = (u64, &Activity)> + Clone {
        let parts = self.limit_orders.get(order).into_iter().flat_map(|saved| &saved.parts);
        parts.filter_map(|&part| Some((part, self.activities.get(part).ok()?)))
    }

    fn unplaced_tokens(&self, order: u64) -> Option<Tokens> {
        let saved = self.limit_orders.get(order).ok().filter(|_| self.is_working(order))?;
        let left = self.left_beyond(order, self.quotes_of(order));
        let tokens = Tokens(left.0.saturating_sub(self.traded_only_on_old_chain(order)));
        self.is_tradable(&saved.mandate, tokens).then_some(tokens)
    }

    /// The line follows a fork at once, while the history may [stay on the old chain](crate::horizon).
    /// These tokens then read as traded, though the line has them back.
    fn traded_only_on_old_chain(&self, order: u64) -> u64 {
        let is_on_line =
            |&(txid, role): &(Txid, Role)| role != Role::Cancel && self.is_mined_or_leading(txid);
        let undone = self.parts(order).filter(|(_, part)| {
            matches!(self.old_outcome(part), Some((State::Confirmed | State::Final, _)))
                && !part.txs.iter().any(is_on_line)
        });
        let tokens = undone.filter_map(|(id, _)| self.size_of_trade(&self.figures(id).ok()?));
        tokens.map(|tokens| tokens.0 as u64).sum()
    }

    pub fn unplaced(&self, order: u64) -> Option<Unplaced> {
        let mandate = self.limit_orders.get(order).ok()?.mandate;
        let terms = mandate.terms.part(self.unplaced_tokens(order)?);
        let awaited = self.awaited_row(order).map(|row| row.part(terms.tokens));
        // A row's price is rounded in its maker's favour, which may pass the limit.
        let awaited = awaited.filter(|row| row.cmp_for_taker(terms.mirrored()).is_lt());
        let worst_price = awaited.unwrap_or(terms).price;
        let (max_fee, coin) = (self.fees_left(order), self.line_coin(order).ok());
        Some(Unplaced { mandate, terms, worst_price, max_fee, coin })
    }

    /// The makers' terms in an order's swaps that providers refuse, though no rival has beaten them.
    /// Those rows are open again, or soon will be, whatever the book shows.
    pub fn rows_of_refused_swaps(&self, order: u64) -> Vec<Terms> {
        self.open_rows(order, |swap| self.view().get(swap).is_some_and(|it| it.rests_on_refusal))
    }

    /// The best of those rows whose swaps wait only for room in the mempools, if it is better than the
    /// order's limit. Any further trade of the order would replace such a swap, so none may be worse.
    pub(super) fn awaited_row(&self, order: u64) -> Option<Terms> {
        let (view, limit) = (self.view(), self.limit_orders.get(order).ok()?.mandate.terms);
        let lacks_room = |txid| match self.verdicts.cause(txid) {
            Some(Cause::Policy) => true,
            // No verdict tells why full nodes lack the other side's parents.
            Some(Cause::Other) => !self.graph.txs[&txid].foreign.is_empty(),
            Some(Cause::Conflict | Cause::Taken) | None => false,
        };
        let rows = self.open_rows(order, |swap| {
            view.get(swap).is_some_and(|open| {
                open.rests_on_refusal && !open.replacements.iter().any(|&by| view.is_leading(by))
            }) && ancestry(&self.graph, [swap]).into_iter().any(lacks_room)
        });
        let best = rows.into_iter().min_by(|a, b| a.cmp_for_taker(*b));
        best.filter(|row| row.cmp_for_taker(limit.mirrored()).is_lt())
    }

    /// Whether the order's rest would cross the row of this part's swap, once that is stopped.
    pub(super) fn frees_row_across_rest(&self, order: u64, part: u64) -> bool {
        let Ok(Saved { mandate, .. }) = self.limit_orders.get(order) else { return false };
        let rows = self.open_rows(order, |swap| self.graph.txs[&swap].activity == Some(part));
        !mandate.allow_crossing
            && rows.iter().any(|row| row.cmp_for_taker(mandate.terms.mirrored()).is_lt())
    }

    /// The makers' terms in those of the order's unmined swaps that no rival has beaten.
    fn open_rows(&self, order: u64, is_meant: impl Fn(Txid) -> bool) -> Vec<Terms> {
        let row = |(id, part): (u64, &Activity)| {
            let (swap, _) = self.read(part).open_version(Role::Deal)?;
            let is_open = is_meant(swap) && self.verdicts.cause(swap) != Some(Cause::Conflict);
            let item = is_open.then(|| self.figures(id))?.ok()?;
            let side = self.limit_orders.get(order).ok()?.mandate.terms.side.opposite();
            Terms::new(side, self.size_of_trade(&item)?, Units(item.coin?.0.abs())).ok()
        };
        let takes = |(_, part): &(u64, &Activity)| part.offers.is_empty() && part.quote.is_none();
        self.parts(order).filter(takes).filter_map(row).collect()
    }

    fn fees_of_order(&self, order: u64) -> Option<i128> {
        let counted = self.parts(order).flat_map(|(_, part)| self.counted(part));
        counted.map(|known| self.fee(known)).sum()
    }

    pub(super) fn fees_left(&self, order: u64) -> Option<u64> {
        let most = self.limit_orders.get(order).ok()?.mandate.max_fee?;
        let paid = self.fees_of_order(order).and_then(|paid| paid.try_into().ok());
        let open = self.parts(order).filter(|(_, part)| part.state.is_some_and(is_on_offer));
        let lots = open.filter_map(|(_, part)| Some(self.listing(part)?.0));
        let lots = lots.filter(|lot| self.is_mined_or_leading(lot.txid));
        let to_end: u64 = lots.filter_map(|lot| self.endings.fee(&lot)).sum();
        Some(most.saturating_sub(paid.unwrap_or(most)).saturating_sub(to_end))
    }

    pub(crate) fn is_mined_or_leading(&self, txid: Txid) -> bool {
        self.view().get(txid).is_none() && !self.graph.txs[&txid].dead
            || self.view().is_leading(txid)
    }

    pub(crate) fn expects_spend_of(&self, output: &OutPoint) -> bool {
        self.graph.spenders(output).any(|(txid, _)| self.is_mined_or_leading(txid))
    }

    /// Why providers refuse to cancel a part of an order that is over, which the folded history would not show.
    pub(crate) fn refusal_of_order(&self, order: u64) -> Option<Box<Refused>> {
        self.activities.get(order).ok().filter(|it| it.state == Some(State::Cancelling))?;
        let cancelling = self.parts(order).filter(|(_, it)| it.state == Some(State::Cancelling));
        let mut refusals = cancelling.filter_map(|(id, _)| self.figures(id).ok()?.refusal);
        refusals.find(|refusal| refusal.of == RefusedPart::Cancellation)
    }

    /// An order is open while it can still trade. After that it is as far as its slowest part.
    fn state_of_order(&self, order: u64) -> State {
        let states = self.parts(order).filter_map(|(id, part)| match part.state? {
            _ if self.postings.bound_quotes.contains(&id) && self.has_ended(id) => {
                Some(State::Cancelling)
            }
            _ if part.is_restock => None,
            state if is_on_offer(state) && !part.offers.is_empty() => Some(State::Negotiating),
            State::Signed => Some(State::Pending),
            state => Some(state),
        });
        let states = states.chain(self.unplaced_tokens(order).map(|_| State::Negotiating));
        use State::{Cancelling, Confirmed, Final, Negotiating, Pending, Reorged};
        let mut ranked = [Negotiating, Cancelling, Reorged, Pending, Confirmed, Final].into_iter();
        ranked.find(|&state| states.clone().any(|its| its == state)).unwrap_or(State::Cancelled)
    }

    /// Announces the orders whose states have changed with those of their parts.
    pub(crate) fn restate_orders(&mut self) {
        for order in std::mem::take(&mut self.limit_orders.stale) {
            let state = self.state_of_order(order);
            if self.activities.get(order).is_ok_and(|item| item.state != Some(state)) {
                self.record(Record::Changed { id: order, state, block: self.history_block() });
            }
            self.activities.note_restated(order, state);
            // Its owner may now order anew, so no fork may set it to work again.
            let is_over = || match state {
                State::Confirmed | State::Final => self.tip_of(order).is_none(),
                _ => state == State::Cancelled,
            };
            if self.limit_orders.working.contains(&order) && is_over() {
                self.record(Record::Stopped { order });
            }
        }
    }

    pub(crate) fn has_lot_run_out(&self, order: u64) -> bool {
        self.parts(order).any(|(_, part)| self.has_run_out(part))
    }

    /// The tokens that a trade's item buys or sells. Some copy of the wallet has checked and signed the
    /// trade, so its claim counts where a restore or a [revocation](crate::provenance) has left no proof.
    pub fn size_of_trade(&self, item: &api::Activity) -> Option<Units> {
        item.tokens.or(item.claimed_tokens).map(|tokens| Units(tokens.0.abs()))
    }

    /// The figures of an item that is a limit order.
    pub(crate) fn limit_order(&self, order: u64, stock: &SharedStock) -> Option<LimitOrder> {
        let saved = self.limit_orders.get(order).ok()?;
        let Mandate { terms, lots, ends, .. } = saved.mandate;
        let (mut traded, mut confirmed, mut resting, mut price) = (0, 0, 0, Some(0));
        let mut unplaced = i128::from(self.unplaced_tokens(order).unwrap_or_default().0);
        let (mut listed, mut holders) = (0, Vec::new());
        for item in saved.parts.iter().filter_map(|&part| self.figures(part).ok()) {
            let tokens = self.size_of_trade(&item).unwrap_or_default().0;
            let is_mined = matches!(item.state, State::Confirmed | State::Final);
            // Of two swaps that exclude each other, only the likelier counts.
            let is_expected = item.txid.is_some_and(|txid| self.view().is_leading(txid));
            match item.state {
                State::Cancelling | State::Cancelled | State::Conflicted => {}
                State::Negotiating => {
                    resting += tokens;
                    listed += i128::from(self.listed_of(item.id, stock).0);
                }
                _ if !is_mined && let Some(lot) = item.offer => {
                    let tokens =
                        if self.is_mined_or_leading(lot.outpoint.txid) { tokens } else { 0 };
                    holders.extend(lot.end_held_by.filter(|_| tokens > 0));
                    match self.why_unlisted(item.id) {
                        Some(_) => unplaced += tokens,
                        None => {
                            resting += tokens;
                            let is_listed = lot.open && self.pause_of(item.id, stock).is_none();
                            listed += if is_listed { tokens } else { 0 };
                        }
                    }
                }
                _ if is_mined || is_expected => {
                    traded += tokens;
                    confirmed += if is_mined { tokens } else { 0 };
                    price = price.zip(item.coin).map(|(sum, coin)| sum + coin.0.abs());
                }
                _ => {}
            }
        }
        Some(LimitOrder {
            side: terms.side,
            tokens: terms.tokens.0.into(),
            limit: terms.price.into(),
            standing: lots.is_some(),
            ends,
            end_held_by: holders.into_iter().min(),
            traded: Units(traded),
            confirmed: Units(confirmed),
            price: price.map(Units),
            resting: Units(resting),
            listed: Units(listed),
            unplaced: Units(unplaced),
            fee: self.fees_of_order(order).map(Units),
            parts: saved.parts.clone(),
        })
    }

    /// Why some of an order is not in the book.
    pub(crate) fn pause_of_order(&self, order: u64, stock: &SharedStock) -> Option<String> {
        let saved = self.limit_orders.get(order).ok()?;
        let locked = || self.check_unlocked().err().map(|error| error.to_string());
        let held = || self.line_coin(order).err().map(|error| error.to_string());
        let own = self
            .has_work(order)
            .then(|| locked().or(saved.obstacle.clone()).or_else(held))
            .flatten();
        let mut open = saved.parts.iter().filter(|part| self.activities.unsettled.contains(part));
        let pause =
            |&part| self.why_unlisted(part).or_else(|| Some(self.pause_of(part, stock)?.into()));
        own.or_else(|| open.find_map(pause))
    }

    /// Why a lot that has its share of the order's amount is not in the book, and will not be after a block.
    fn why_unlisted(&self, id: u64) -> Option<String> {
        let part = self.activities.get(id).ok().filter(|it| it.state.is_some_and(is_on_offer))?;
        let (lot, _) = self.listing(part).filter(|(lot, _)| self.is_mined_or_leading(lot.txid))?;
        if part.has_ended {
            let remedy = match self.limit_orders.order_of(id).is_some_and(|it| self.is_working(it))
            {
                true => "the order takes it back once it is mined, and places it anew",
                false => "cancel the order, and order its rest anew",
            };
            return Some(format!(
                "a reorganisation has brought back the lot in item {id}, which had ended and is not \
                 listed again; {remedy}"
            ));
        }
        let unmined = ancestry(&self.graph, [lot.txid]);
        let refusal = unmined.into_iter().find_map(|txid| self.verdicts.refusal(txid))?;
        Some(format!(
            "providers refuse the lot in item {id} ({}); the node sends it again at each block",
            refusal.reason
        ))
    }
}
