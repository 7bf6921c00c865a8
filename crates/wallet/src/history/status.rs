//! How far a limit order has come. All of it is read from the order's parts and its line.

use bitcoin::{OutPoint, Txid};
use kestrel_ledger::Tokens;
use kestrel_messages::Cause;

use crate::api::{State, Units};
use crate::base::Terms;
use crate::facts::ancestry;
use crate::history::Listings;
use crate::intents::{Activity, Mandate, Role, Saved, is_on_offer};

/// The part of a working order that is neither traded nor in the book.
#[derive(Clone, Copy, Debug)]
pub struct Unplaced {
    pub mandate: Mandate,
    /// Its amount, with the limit for that.
    pub terms: Terms,
    /// The limit for the rows that it may take now.
    pub worst_price: u64,
    pub max_fee: Option<u64>,
    /// Those of the token that placed it.
    pub daily_fees: Option<u64>,
    /// The coin with which the order would go on, if that is free.
    pub coin: Option<OutPoint>,
}

impl<'a> Listings<'a> {
    pub fn has_work(&self, order: u64) -> bool {
        self.unplaced_tokens(order).is_some() || !self.revived_lots(order).is_empty()
    }

    /// Whatever has ended one of an order's quotes has also stopped the order.
    pub fn is_working(&self, order: u64) -> bool {
        let has_ended =
            |(part, _)| self.postings.get(part).is_some() && !self.postings.is_running(part);
        self.limit_orders.working.contains(&order) && !self.parts(order).any(has_ended)
    }

    pub fn parts(self, order: u64) -> impl Iterator<Item = (u64, &'a Activity)> + Clone {
        let parts = self.limit_orders.get(order).into_iter().flat_map(|saved| &saved.parts);
        parts.filter_map(move |&part| Some((part, self.activities.get(part).ok()?)))
    }

    pub fn unplaced_tokens(&self, order: u64) -> Option<Tokens> {
        let saved = self.limit_orders.get(order).ok().filter(|_| self.is_working(order))?;
        let left = self.left_beyond(order, self.quotes_of(order));
        let tokens = Tokens(left.0.saturating_sub(self.traded_only_on_old_chain(order)));
        (saved.mandate.terms.part(tokens).price >= self.network.dust).then_some(tokens)
    }

    /// The line follows a fork at once, while the history may [stay on the old chain](crate::facts::horizon).
    /// These tokens then read as traded, though the line has them back.
    fn traded_only_on_old_chain(&self, order: u64) -> u64 {
        let is_on_line =
            |&(txid, role): &(Txid, Role)| role != Role::Cancel && self.is_mined_or_leading(txid);
        let undone = self.parts(order).filter(|(_, part)| {
            matches!(self.old_outcome(part), Some((State::Confirmed | State::Final, _)))
                && !part.txs.iter().any(is_on_line)
        });
        undone.filter_map(|(_, part)| self.legs_of(part).likely_tokens).map(i128::abs).sum::<i128>()
            as u64
    }

    /// The best of those rows whose swaps wait only for room in the mempools, if it is better than the
    /// order's limit. Any further trade of the order would replace such a swap, so none may be worse.
    pub fn awaited_row(&self, order: u64) -> Option<Terms> {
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
            }) && ancestry(self.graph, [swap]).into_iter().any(lacks_room)
        });
        let best = rows.into_iter().min_by(|a, b| a.cmp_for_taker(*b));
        best.filter(|row| row.cmp_for_taker(limit.mirrored()).is_lt())
    }

    /// Whether the order's rest would cross the row of this part's swap, once that is stopped.
    pub fn frees_row_across_rest(&self, order: u64, part: u64) -> bool {
        let Ok(Saved { mandate, .. }) = self.limit_orders.get(order) else { return false };
        let rows = self.open_rows(order, |swap| self.graph.txs[&swap].activity == Some(part));
        !mandate.allow_crossing
            && rows.iter().any(|row| row.cmp_for_taker(mandate.terms.mirrored()).is_lt())
    }

    /// The makers' terms in those of the order's unmined swaps that no rival has beaten.
    pub fn open_rows(&self, order: u64, is_meant: impl Fn(Txid) -> bool) -> Vec<Terms> {
        let row = |(_, part): (u64, &Activity)| {
            let (swap, _) = self.read(part).open_version(Role::Deal)?;
            let is_open = is_meant(swap) && self.verdicts.cause(swap) != Some(Cause::Conflict);
            let legs = is_open.then(|| self.legs_of(part))?;
            let side = self.limit_orders.get(order).ok()?.mandate.terms.side.opposite();
            Terms::new(side, Units(legs.likely_tokens?.abs()), Units(legs.coin?.abs())).ok()
        };
        let takes = |(_, part): &(u64, &Activity)| part.offers.is_empty() && part.quote.is_none();
        self.parts(order).filter(takes).filter_map(row).collect()
    }

    pub fn fees_of_order(&self, order: u64) -> Option<i128> {
        let counted = self.parts(order).flat_map(|(_, part)| self.counted(part));
        counted.map(|known| self.fee(known)).sum()
    }

    pub fn fees_left(&self, order: u64) -> Option<u64> {
        let most = self.limit_orders.get(order).ok()?.mandate.max_fee?;
        let paid = self.fees_of_order(order).and_then(|paid| paid.try_into().ok());
        let open = self.parts(order).filter(|(_, part)| part.state.is_some_and(is_on_offer));
        let lots = open.filter_map(|(_, part)| Some(self.listing(part)?.0));
        let lots = lots.filter(|lot| self.is_mined_or_leading(lot.txid));
        let to_end: u64 = lots.filter_map(|lot| self.endings.fee(&lot)).sum();
        let most = paid
            .map_or(0, |paid| most.saturating_add(self.bumps_of_lots(order)).saturating_sub(paid));
        Some(most.saturating_sub(to_end))
    }

    /// What the owner has added to the fees of an order's lots. Each bump was agreed by itself.
    fn bumps_of_lots(&self, order: u64) -> u64 {
        let added = self.parts(order).filter_map(|(_, part)| {
            let (_, first) = part.versions(self.graph, Role::Split).next()?;
            let (txid, last) = self.read(part).version(Role::Split)?;
            let more = last.made.as_ref()?.fee.checked_sub(first.made.as_ref()?.fee);
            more.filter(|_| self.is_mined_or_leading(txid))
        });
        added.sum()
    }

    /// An order is open while it can still trade. After that it is as far as its slowest part.
    pub fn state_of_order(&self, order: u64) -> State {
        let states = self.parts(order).filter_map(|(id, part)| match part.state? {
            _ if self.postings.bound_quotes.contains(&id) && !self.postings.is_running(id) => {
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

    pub fn has_lot_run_out(&self, order: u64) -> bool {
        self.parts(order).any(|(_, part)| self.has_run_out(part))
    }

    /// Why a lot that has its share of the order's amount is not in the book, and will not be after a block.
    pub fn why_unlisted(&self, id: u64) -> Option<String> {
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
        let unmined = ancestry(self.graph, [lot.txid]);
        let refusal = unmined.into_iter().find_map(|txid| self.verdicts.refusal(txid))?;
        Some(format!(
            "providers refuse the lot in item {id} ({}); the node sends it again at each block",
            refusal.reason
        ))
    }

    /// The parts of a working order that have such a lot.
    pub fn revived_lots(&self, order: u64) -> Vec<(u64, OutPoint)> {
        let lot = |part: &Activity| {
            let is_revived = part.has_ended && part.state.is_some_and(is_on_offer);
            let (lot, _) = is_revived.then(|| self.listing(part)).flatten()?;
            (self.is_in_ledger(lot) == Some(true) && self.is_working(order)).then_some(*lot)
        };
        self.parts(order).filter_map(|(id, part)| Some((id, lot(part)?))).collect()
    }
}
