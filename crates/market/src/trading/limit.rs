//! What a limit order does before and after it trades with the book, which it does as any order does.

use kestrel_ledger::Tokens;
use kestrel_wallet::api::{Activity, Advice, Units};
use kestrel_wallet::limits::{MAX_LOTS, QUOTE_SECONDS};
use kestrel_wallet::{Error, Mandate, PreviewKey, Side, Terms, Ties, Wallet};

use super::filling::Filling;
use super::order::{Progress, Ticket};
use super::{OrderError, Turn};
use crate::DailyFees;
use crate::api::{Fill, Rest, Resting, RowKind, Traded};
use crate::limits::{LIVE_VBYTES, MAX_FILLS};

/// What a preview's key is tied to.
fn subject(side: Side, tokens: Units) -> impl serde::Serialize {
    ("limit", side, tokens)
}

/// The order that the ticket's key has already placed, and the swaps in which that was the taker.
pub(super) fn recall(
    wallet: &Wallet,
    ticket: &Ticket,
) -> Result<(Option<Activity>, Vec<Fill>), Error> {
    let key = ticket.key.as_deref();
    let previewed = key.and_then(|key| key.parse::<PreviewKey>().ok());
    wallet.require_key_of_run(key, &subject(ticket.side, ticket.order.tokens))?;
    // A preview's key holds at any limit and fee rate.
    let is_same = |id: &u64| {
        let Some(placed) = wallet.activity(*id).ok().and_then(|item| item.order) else {
            return false;
        };
        let is_live = ticket.order.rest.is_some_and(|rest| rest.kind == Some(RowKind::Live));
        (placed.side, placed.tokens) == (ticket.side, ticket.order.tokens)
            && placed.standing == (ticket.side == Side::Sell && !is_live)
    };
    let id = match previewed.and(key).and_then(|key| wallet.item_under(key)).filter(is_same) {
        Some(id) => Some(id),
        None => wallet.recall(key, &ticket.identity(wallet))?,
    };
    let item = id.map(|id| wallet.activity(id)).transpose()?;
    let parts = item.iter().flat_map(|item| &item.order).flat_map(|order| &order.parts);
    let parts = parts.filter_map(|&part| wallet.activity(part).ok());
    let swaps = parts.filter(|it| it.offer.is_none() && it.quote.is_none() && it.expires.is_none());
    let fills = swaps.map(|swap| Fill::made(wallet, swap, None)).collect::<Result<_, _>>()?;
    Ok((item, fills))
}

/// Refuses a new order that is malformed, or that the wallet could not leave in the book.
pub(super) fn admit(
    turn: &mut Turn,
    Ticket { side, order, .. }: &Ticket,
    rest: Rest,
    max_fee: Option<u64>,
) -> Result<Mandate, Error> {
    let refuse = |why: &str| Err(Error::BadRequest(why.into()));
    let Some(limit) = order.limit else { return refuse("an order with a `rest` needs a `limit`") };
    if order.row.is_some() || !order.agreed.is_empty() || order.far_limit.is_some() {
        return refuse(
            "an order with a `rest` keeps to its limit, and takes no `row`, `agreed` or `far_limit`",
        );
    }
    let (terms, time) = (Terms::new(*side, order.tokens, limit)?, turn.time());
    let (lots, ends) = match (side, rest.kind, rest.lots) {
        (Side::Buy, Some(RowKind::Standing), _) => {
            return refuse("only a sale can rest as standing lots");
        }
        (Side::Buy, _, None) | (_, Some(RowKind::Live), None) => {
            (None, Some(time + u64::from(rest.seconds.unwrap_or(*QUOTE_SECONDS.end()))))
        }
        (Side::Buy, ..) | (_, Some(RowKind::Live), _) => return refuse("a live quote has no lots"),
        (_, _, Some(lots)) if !(1..=MAX_LOTS).contains(&lots) => {
            return refuse(&format!("an order has 1 to {MAX_LOTS} lots"));
        }
        (_, _, lots) => (
            lots.or(Some(turn.wallet.usual_lots(terms, order.fee_rate)?)),
            rest.seconds.map(|seconds| turn.wallet.end_after(time, seconds)).transpose()?,
        ),
    };
    let (fee_rate, allow_crossing) = (order.fee_rate, rest.allow_crossing);
    let mandate = Mandate { terms, fee_rate, max_fee, lots, ends, allow_crossing };
    turn.wallet.check_mandate(turn.ledger, time, &mandate)?;
    Ok(mandate)
}

/// Adds to a dry run the swaps that would follow the order's reply, and what it would leave in the book.
pub(super) fn preview(
    turn: &Turn,
    mandate: &Mandate,
    filling: &mut Filling,
) -> Result<Box<Traded>, OrderError> {
    let (mut done, further) = (filling.summary(turn), filling.further(turn));
    let rehearsed = done.fills.len().max(1) as u64;
    done.most_fee =
        done.most_fee.map(|most| most + most.div_ceil(rehearsed) * further.len() as u64);
    done.fills.extend(further.iter().map(|(fill, fee)| Fill::planned(fill, *fee)));
    let sum = |of: fn(&Fill) -> i128| done.fills.iter().map(of).sum::<i128>();
    let left = Tokens(mandate.terms.tokens.0 - sum(|fill| fill.tokens.0) as u64);
    let left = if turn.wallet.is_tradable(mandate, left) { left } else { Tokens::ZERO };
    let price = sum(|fill| fill.price.unwrap_or_default().0);
    // Each purchase also puts some coin with its tokens.
    let carriers = i128::from(turn.wallet.network().dust) * done.fills.len() as i128;
    let gain = if mandate.terms.side == Side::Sell { price } else { -price - carriers };
    let gain = gain - sum(|fill| fill.fee.unwrap_or_default().0);
    let mut listed = turn.wallet.listed_by_adding(mandate.terms.part(left));
    listed.added.retain(|rest| rest.tokens > Tokens::ZERO);
    let rows = filling.rows_left(turn, &further);
    match rows.check(turn.wallet, &listed).err().filter(|_| !mandate.allow_crossing) {
        Some(obstacle) if done.fills.is_empty() => return Err(done.refusal(obstacle).into()),
        Some(obstacle) => _ = done.note_obstacle(obstacle),
        None => {}
    }
    if done.fills.is_empty() && mandate.lots.is_none() {
        turn.wallet.root_for_quote(mandate.terms.side)?;
    }
    let cost = turn.wallet.rest_cost(mandate, left, gain)?;
    // The order keeps to its limit and not to these rows, so it may make as many swaps as any order.
    let more_vbytes = MAX_FILLS.saturating_sub(done.fills.len()) as u64 * LIVE_VBYTES;
    let more_fees = turn.wallet.fee_rate(mandate.fee_rate)? * more_vbytes / 1000;
    done.most_fee = done.most_fee.map(|most| most + more_fees + cost.most_fee);
    let subject = subject(mandate.terms.side, mandate.terms.tokens.0.into());
    done.key = Some(turn.wallet.preview_key(None, None, &subject));
    done.rest = Some(Resting {
        kind: if mandate.lots.is_some() { RowKind::Standing } else { RowKind::Live },
        tokens: left.0.into(),
        price: mandate.terms.part(left).price.into(),
        lots: cost.lots,
        fee: cost.fee.into(),
        ending_fee: cost.ending_fee.into(),
        ends: mandate.ends,
    });
    let mut traded = done.end(Ok(()))?;
    let mut warnings = [std::mem::take(&mut traded.advice.warnings), vec![cost.warning]].concat();
    warnings.extend(turn.wallet.shared_stock_warning(turn.time(), mandate.terms));
    // A slip in the limit must be warned of, whatever the present rows cost.
    let Terms { tokens, price, .. } = mandate.terms;
    traded.advice = Advice::new(Some((tokens.0.into(), price.into())), warnings);
    rows.warn(&listed, &mut traded.advice);
    traded.agreed.clear();
    Ok(traded)
}

/// Lists what an order has left, once it has traded what it can. If that fails and the order is saved,
/// the [resumer](super::resumer) tries again.
pub(super) fn finish(
    turn: &mut Turn,
    ticket: &Ticket,
    mandate: &Mandate,
    filling: &mut Filling,
    may_list: Result<(), Error>,
) -> Result<Box<Traded>, OrderError> {
    let (mut ties, mut done) = (ticket.ties(), filling.summary(turn));
    ties.order = ties.order.or(done.order.as_ref().map(|item| item.id));
    let listed = may_list.and_then(|()| list_rest(turn, &mut ties, mandate, filling));
    let Some(order) = ties.order else {
        let listed = listed.map_err(|obstacle| done.refusal(obstacle));
        return done.end(listed);
    };
    turn.wallet.set_order_obstacle(order, listed.err().map(|why| done.note_obstacle(why)));
    done.note_order(turn.wallet, ticket, order)?;
    done.end(Ok(()))
}

fn list_rest(
    turn: &mut Turn,
    ties: &mut Ties,
    mandate: &Mandate,
    filling: &Filling,
) -> Result<(), Error> {
    let unplaced = |order| Some(turn.wallet.unplaced(order)?.terms);
    let rest = ties.order.map_or(Some(mandate.terms), unplaced).filter(|_| !filling.is_filled());
    let Some(terms) = rest else { return Ok(()) };
    if !filling.further(turn).is_empty() {
        return Err(Error::OrderHeld("it has more rows to trade with first"));
    }
    if !mandate.allow_crossing {
        let refused = ties.order.iter().flat_map(|&order| turn.wallet.rows_of_refused_swaps(order));
        let rows = filling.rows_left(turn, &[]).with(refused);
        let listed = turn.wallet.listed_by_adding(terms);
        rows.admit(turn.wallet, &listed)?;
    }
    turn.wallet.place_rest(turn.ledger, (turn.time(), ties), mandate, terms.tokens)
}

impl Progress {
    /// The cause behind an obstacle. A row that the wallet could not pay for is why the rest would cross.
    fn refusal(&self, obstacle: Error) -> Error {
        self.shortfall.clone().filter(|_| matches!(obstacle, Error::Crossed(_))).unwrap_or(obstacle)
    }

    /// Says why the rest has to wait, and gives those words.
    fn note_obstacle(&mut self, obstacle: Error) -> String {
        let why = match self.refusal(obstacle) {
            Error::Crossed(why) | Error::Changed(why) => why,
            Error::OrderHeld(why) => why.into(),
            error => error.to_string(),
        };
        self.skipped.push(format!("listing the rest, for now: {why}"));
        why
    }

    /// Reads a saved order's item, and ties the ticket's key and bound to it in the write that holds its first part.
    pub fn note_order(
        &mut self,
        wallet: &mut Wallet,
        ticket: &Ticket,
        order: u64,
    ) -> Result<(), Error> {
        let item = wallet.activity(order)?;
        if self.order.is_none() {
            if let Some(DailyFees(most)) = ticket.warrant.as_ref().and_then(|it| it.daily_fees()) {
                wallet.cap_order(order, most);
            }
            // If the first part is a quote, only its fills can carry the key's tag to the chain.
            let first = item.order.iter().filter_map(|order| order.parts.first());
            for &id in first.chain([&order]) {
                wallet.remember(ticket.key.as_deref(), &ticket.identity(wallet), id);
            }
        }
        self.order = Some(item);
        Ok(())
    }
}
