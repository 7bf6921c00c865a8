//! Fills one order from the book, one swap after another.

use std::collections::BTreeSet;
use std::task::{Poll, ready};
use std::time::Duration;

use kestrel_wallet::api::Units;
use kestrel_wallet::{Asset, Error, Fate, FeeLimit, Intent, Offer, Quote, Terms};

use super::Turn;
use super::chooser::{Choice, Chooser};
use super::order::{Progress, Ticket};
use super::races::Races;
use super::remainders::Remainders;
use super::roll_call::RollCall;
use super::swap::{Milestone, Swap};
use super::unspent::{UnspentCheck, Verdict};
use crate::limits::{MAX_LIMIT_FILLS, MAX_SKIPPED, SEARCH_POLL, VERDICT_TIME};
use crate::message::Refusal;
use crate::{BestRows, Fill, RowId, Source, Wish, api};

const PARTIAL_BOOK: &str = "the node has not heard all of the book, which may have better rows";

/// Why a row was not traded with.
#[derive(Debug, thiserror::Error)]
pub(super) enum Failure {
    /// Try another, and leave this one out of the next orders too.
    #[error("{0}")]
    Row(String),
    /// Its maker answers, but the listing is out of date.
    #[error("{0}")]
    Stale(String),
    #[error("{}", Refusal::Gone)]
    Gone,
    #[error("the maker now quotes {}", priced(.0.rate.part(.0.most)))]
    Changed(Quote),
    /// The wallet's own purchase of the offer is still open, and may yet fail.
    #[error("{}", Error::TAKEN_ALREADY)]
    Bought,
    /// It has not answered a ping, which hides it from this order alone.
    #[error("the maker can't be reached")]
    Absent,
    #[error("no provider said whether its coins are unspent")]
    Unchecked,
    #[error("a maker wants a fee rate of at least {}", *.0 as f64 / 1000.0)]
    FeeRate(u64),
    /// The wallet's funds or the order's fees fall short for this row, which is no fault of its maker's.
    #[error(transparent)]
    Short(Error),
    /// No other row would do better.
    #[error(transparent)]
    Own(Error),
}

impl Failure {
    /// No maker has had a say, so any fault but that of an offer itself, or of its fee, ends the order.
    fn before_any_maker(error: Error) -> Self {
        match error {
            _ if error == Error::TAKEN_ALREADY => Self::Bought,
            Error::BadOffer(_) | Error::OfferUnknown | Error::Changed(_) | Error::Unsafe(_) => {
                error.into()
            }
            _ => Self::Own(error),
        }
    }
}

fn priced(terms: Terms) -> String {
    let (tokens, price) = (Units::from(terms.tokens.0), Units::from(terms.price));
    format!("{} for {}", tokens.named(Asset::TOKEN), price.named(Asset::COIN))
}

/// An error that is not known to be the wallet's own is the row's. Otherwise a maker that found a way
/// to cause it could end every order.
impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        match error {
            Error::Locked
            | Error::WatchOnly
            | Error::Unsynced
            | Error::Rescanning(_)
            | Error::Storage(_)
            | Error::KeyUndecided(_)
            | Error::KeyExpired
            | Error::OrderHeld(_)
            | Error::Stopping
            | Error::KeyUsedElsewhere(_) => Self::Own(error),
            Error::InsufficientCoin { .. }
            | Error::InsufficientTokens { .. }
            | Error::TooManyInputs
            | Error::Changed(_) => Self::Short(error),
            _ => Self::Row(error.to_string()),
        }
    }
}

/// An order at work. A dry run takes the same steps, but only pings makers and signs nothing, so that
/// it refuses what the order would.
pub(super) struct Filling {
    wish: Wish,
    done: Progress,
    /// A dry run's swaps so far.
    planned: Vec<Intent>,
    max_fee: Option<u64>,
    fees_paid: u64,
    chooser: Chooser,
    races: Races,
    /// It stays empty in a market order, which makes one swap with each row.
    remainders: Remainders,
    /// When it began, and when it began on the present row.
    started: Duration,
    began: Duration,
    roll_call: RollCall,
    stage: Stage,
}

enum Stage {
    /// The node has fallen behind since the order began, as it does for a moment in a reorganisation.
    Syncing,
    Choosing,
    /// It waits for the outcome of a ping, if the row's maker has been sent one.
    Calling(Fill),
    /// Other buyers may have got to these offers first, which the ledger won't show until the next block.
    /// There is no check if the shortlists have made it.
    Taking(Vec<Fill>, Option<UnspentCheck>),
    /// The purchase in this item waits for the providers' verdict, until that time.
    Sending(Fill, u64, Duration),
    Swapping(Fill, Box<Swap>),
}

/// What has come of a row that the order has signed for, or in a dry run has planned.
enum Made {
    Swap,
    /// Another taker has got the row, and the swap in this item is to be replaced.
    Loss(u64),
    /// The maker has not completed the swap in this item, for this cause, and still could.
    Stall(u64, String),
    /// The same, but one of the swap's coins is spent, so the maker may have sent it after all.
    Doubt(String),
    /// The swap may or may not go through, and its item says why.
    Halt,
}

impl Filling {
    pub fn new(
        turn: &mut Turn,
        ticket: &Ticket,
        done: Progress,
        max_fee: Option<u64>,
    ) -> Result<Self, Error> {
        let wish = Wish::new(turn.wallet, turn.ledger, ticket.side, &ticket.order)?;
        Ok(Self {
            wish: if ticket.mandate.is_some() { wish.resting(MAX_LIMIT_FILLS) } else { wish },
            remainders: Remainders::default(),
            done,
            planned: Vec::new(),
            max_fee,
            fees_paid: 0,
            chooser: Chooser::new(turn, ticket.side, ticket.order.dry_run),
            races: Races::new(ticket.ties(), turn.now()),
            started: turn.now(),
            began: turn.now(),
            roll_call: RollCall::inherit(turn),
            stage: Stage::Choosing,
        })
    }

    pub fn progress(&self) -> &Progress {
        &self.done
    }

    pub fn is_filled(&self) -> bool {
        self.wish.is_filled()
    }

    /// Whether a new order has passed over rows and signed nothing, while its node has stood still.
    pub fn was_thwarted_by_pause(&self, turn: &Turn) -> bool {
        let Progress { fills, order, skipped, has_given_up, .. } = &self.done;
        let is_new = fills.is_empty() && order.is_none() && self.races.ties().order.is_none();
        is_new && (*has_given_up || !skipped.is_empty()) && turn.was_paused_after(self.started)
    }

    /// The swaps that an order which has run out of swaps or time would go on with, and their likely fees.
    pub fn further(&self, turn: &Turn) -> Vec<(Fill, u64)> {
        let made = self.done.fills.len();
        let is_cut_short = made >= self.wish.most_fills() || self.done.has_given_up && made > 0;
        if is_cut_short { self.wish.further(turn.gossip.book(), turn.now()) } else { Vec::new() }
    }

    /// The rows that others can trade on once the order has made its swaps, and those `further` ones.
    pub fn rows_left(&self, turn: &Turn, further: &[(Fill, u64)]) -> BestRows {
        let taken = BTreeSet::from_iter(further.iter().map(|(fill, _)| fill.row));
        // A swap that has failed since has left its row as it was.
        let failed = self.done.fills.iter().filter_map(|fill| {
            let fate = turn.wallet.fate(fill.item.as_ref()?.id).ok()?;
            fill.row.as_ref().filter(|_| matches!(fate, Fate::Lost | Fate::Halted))?.parse().ok()
        });
        let failed: BTreeSet<RowId> = failed.collect();
        let rows =
            BestRows::corrected(turn.gossip, turn.now(), |row| match failed.contains(&row.id) {
                true => Some(row),
                false => self.remainders.correct(row).filter(|row| !taken.contains(&row.id)),
            });
        if self.done.skipped.iter().any(|why| why == PARTIAL_BOOK) { rows } else { rows.known() }
    }

    /// The item whose swap the order is replacing, or would replace if providers refused it.
    pub fn racing_item(&self) -> Option<u64> {
        match self.stage {
            Stage::Sending(_, id, _) => Some(id),
            _ => self.races.ties().replaces,
        }
    }

    /// The progress of an order that has stopped, with what kept it from more.
    pub fn summary(&mut self, turn: &Turn) -> Progress {
        self.refresh(turn);
        if let Some(id) = self.races.ties().replaces
            && turn.wallet.fate(id) != Ok(Fate::Won)
            && !self.races.has_stalled(id)
        {
            self.done.skipped.push(format!("item {id} is signed, but has lost a race"));
        }
        let mut done = self.done.clone();
        let wanted = self.wish.wanted_fee_rate();
        done.skipped.extend(wanted.map(|rate| Failure::FeeRate(rate).to_string()));
        if let Some(why) = self.wish.worsening() {
            done.skipped.push(why.into());
            done.shortfall.get_or_insert(Error::Changed(why.into()));
        }
        done.limit = self.wish.limit().into();
        done
    }

    pub fn poll(&mut self, turn: &mut Turn, ticket: &Ticket) -> Poll<Result<(), Error>> {
        let mut outcome = self.advance(turn, ticket);
        while outcome.is_pending() && self.leave_silent_maker(turn) {
            outcome = self.advance(turn, ticket);
        }
        if outcome.is_pending() {
            self.roll_call.poll(turn);
        } else {
            self.races.end(turn);
            std::mem::take(&mut self.roll_call).bequeath(turn);
        }
        outcome
    }

    /// Leaves a maker that is overdue, if the order has another row to go to, and says whether it has.
    fn leave_silent_maker(&mut self, turn: &mut Turn) -> bool {
        let fill = match &self.stage {
            Stage::Calling(fill) => fill,
            Stage::Swapping(fill, swap) if swap.is_unanswered() => fill,
            _ => return false,
        };
        let Poll::Ready(silent) =
            self.roll_call.pass_silent(turn, &mut self.wish, (fill, self.began))
        else {
            return false;
        };
        if let Stage::Swapping(..) = self.stage {
            self.roll_call.note_unanswered(fill);
        }
        let note = |fill: &Fill| format!("{}: {}", priced(fill.terms), Failure::Absent);
        self.done.skipped.extend(silent.iter().map(note));
        self.stage = Stage::Choosing;
        true
    }

    fn advance(&mut self, turn: &mut Turn, ticket: &Ticket) -> Poll<Result<(), Error>> {
        loop {
            let may_sign = self.races.poll(turn)?;
            // A swap that is signed is seen through, since leaving it would cost a cancellation.
            match &self.stage {
                Stage::Sending(..) => {}
                Stage::Swapping(_, swap) if swap.is_signed() => {}
                Stage::Syncing | Stage::Choosing => ticket.require_in_force()?,
                // Another order may have signed since the row was chosen.
                _ => ticket.require_within_bounds(turn)?,
            }
            let (fill, made) = match &mut self.stage {
                Stage::Syncing | Stage::Choosing if turn.is_closing && !self.wish.is_filled() => {
                    return Poll::Ready(Err(Error::Stopping));
                }
                Stage::Syncing => {
                    let ready = turn.wallet.ready_to_sign(turn.ledger);
                    if ready.is_err() && !self.races.is_over(turn.now()) {
                        // No event tells when the search has caught up.
                        turn.has_reached(turn.now() + SEARCH_POLL);
                        return Poll::Pending;
                    }
                    ready?;
                    self.stage = Stage::Choosing;
                    continue;
                }
                Stage::Choosing => {
                    let Some(choice) = ready!(self.choose(turn)) else {
                        return Poll::Ready(Ok(()));
                    };
                    self.begin(turn, ticket, choice);
                    continue;
                }
                Stage::Calling(fill) => {
                    let (is_absent, fill) =
                        (ready!(self.roll_call.is_absent(turn, fill)), fill.clone());
                    ready!(may_sign);
                    match if is_absent {
                        Err(Failure::Absent)
                    } else {
                        self.call(turn, ticket, &fill)
                    } {
                        Ok(true) => continue,
                        ended => (fill, ended.map(|_| Made::Swap)),
                    }
                }
                Stage::Taking(fills, check) => {
                    let verdict = match check {
                        Some(check) => ready!(check.poll(turn)),
                        None => Verdict::Unspent,
                    };
                    ready!(may_sign);
                    let fill = fills
                        [check.as_ref().and_then(UnspentCheck::first_unspent).unwrap_or(0)]
                    .clone();
                    self.wish.substitute(&fills[0], &fill);
                    let begun = match (&fill.source, verdict) {
                        (Source::Standing(offer), Verdict::Unspent) => {
                            self.take(turn, ticket, &fill, offer)
                        }
                        (_, Verdict::Unknown) => Err(Failure::Unchecked),
                        _ => {
                            self.races.note_late();
                            Err(Failure::Row("providers say that it is taken or withdrawn".into()))
                        }
                    };
                    match begun {
                        Ok(true) => continue,
                        ended => (fill, ended.map(|_| Made::Swap)),
                    }
                }
                &mut Stage::Sending(ref fill, id, until) => {
                    let made = match turn.wallet.fate(id)? {
                        Fate::Awaited if !turn.has_reached(until) => return Poll::Pending,
                        Fate::Awaited | Fate::Won => Made::Swap,
                        Fate::Lost => Made::Loss(id),
                        Fate::Halted => Made::Halt,
                    };
                    (fill.clone(), Ok(made))
                }
                Stage::Swapping(fill, swap) => {
                    let (milestone, fill) = (ready!(swap.poll(turn)), fill.clone());
                    match milestone {
                        Ok(Milestone::Signed(id)) => {
                            self.record(turn, ticket, &fill, id)?;
                            continue;
                        }
                        Ok(Milestone::Ended(id, stall)) => {
                            self.refresh(turn);
                            let stall =
                                stall.map(|cause| format!("item {id} is signed, but {cause}"));
                            (fill, Ok(stall.map_or(Made::Swap, Made::Doubt)))
                        }
                        Ok(Milestone::Stalled(id, cause)) => (fill, Ok(Made::Stall(id, cause))),
                        Ok(Milestone::Lost(id)) => (fill, Ok(Made::Loss(id))),
                        Err(failure) => (fill, Err(failure)),
                    }
                }
            };
            self.stage = Stage::Choosing;
            if !self.conclude(turn, ticket, &fill, made)? {
                return Poll::Ready(Ok(()));
            }
        }
    }

    fn choose(&mut self, turn: &mut Turn) -> Poll<Option<Choice>> {
        self.roll_call.restore_latecomers(turn, &mut self.wish);
        let choice = ready!(self.chooser.poll(turn, &mut self.wish, self.races.losses()));
        // A repeat finds only so many items, and a replacement may need one of its own.
        let is_spent = self.done.skipped.len() >= MAX_SKIPPED
            || self.done.fills.len() >= self.wish.most_fills();
        if !choice.fills.is_empty() && (is_spent || self.races.is_over(turn.now())) {
            self.done.has_given_up = true;
            return Poll::Ready(None);
        }
        if !choice.is_certain && !self.done.skipped.iter().any(|cause| cause == PARTIAL_BOOK) {
            self.done.skipped.push(PARTIAL_BOOK.into());
        }
        Poll::Ready((!choice.fills.is_empty()).then_some(choice))
    }

    /// Starts on a live row, or on the offers of which it is to take one.
    fn begin(&mut self, turn: &mut Turn, ticket: &Ticket, choice: Choice) {
        let Choice { mut fills, spares, is_checked, .. } = choice;
        fills.extend_from_slice(&spares);
        self.began = turn.now();
        let lots = Vec::from_iter(fills.iter().filter_map(|fill| match &fill.source {
            Source::Standing(offer) => Some((offer.outpoint, offer.prevout())),
            Source::Live(_) => None,
        }));
        if !lots.is_empty() {
            let check = (!is_checked).then(|| UnspentCheck::of_any(turn, lots, spares.len()));
            self.stage = Stage::Taking(fills, check);
            return;
        }
        if ticket.order.dry_run {
            self.roll_call.call(turn, &fills[0]);
        }
        self.stage = Stage::Calling(fills.swap_remove(0));
    }

    /// Calls a live row's maker, and says whether that is under way. A dry run is done at once.
    fn call(&mut self, turn: &mut Turn, ticket: &Ticket, fill: &Fill) -> Result<bool, Failure> {
        let (Source::Live(stall), Some(quote)) = (&fill.source, fill.row.quote) else {
            unreachable!("only a live row has a maker to call")
        };
        // A swap that is to be replaced may hold the very coins that a rehearsal would miss.
        if self.races.ties().replaces.is_none() && self.rehearse(turn, ticket, fill)? {
            return Ok(false);
        }
        let (worst, ties) = (self.wish.worst_for(fill), self.races.ties().clone());
        let swap = Swap::new(stall.clone(), quote, fill.terms, worst, self.fees(ticket), ties);
        self.stage = Stage::Swapping(fill.clone(), swap.into());
        Ok(true)
    }

    /// Refuses a swap that the wallet could not make. In a dry run it also plans it, and returns true.
    fn rehearse(&mut self, turn: &mut Turn, ticket: &Ticket, fill: &Fill) -> Result<bool, Failure> {
        let (next, rate, key) = (fill.intent(), ticket.order.fee_rate, ticket.key.as_deref());
        let cost = if ticket.order.dry_run && self.planned.is_empty() {
            let first =
                turn.wallet.rehearse_first(turn.ledger, &next, rate, key, &ticket.subject());
            first.map(|(cost, key)| {
                self.done.key = Some(key);
                cost
            })
        } else {
            let previewed = self.done.key.map(String::from);
            turn.wallet.rehearse(
                turn.ledger,
                &self.planned,
                &next,
                rate,
                previewed.as_deref().or(key),
            )
        };
        let cost = cost.map_err(Failure::before_any_maker)?;
        if let Some(most_fee) = &mut self.done.most_fee {
            *most_fee += cost.most;
            self.planned.push(next);
            self.done.fills.push(api::Fill::planned(fill, cost.likely));
        }
        Ok(ticket.order.dry_run)
    }

    /// Signs for an offer, and says whether that is under way. A dry run is done at once.
    fn take(
        &mut self,
        turn: &mut Turn,
        ticket: &Ticket,
        fill: &Fill,
        offer: &Offer,
    ) -> Result<bool, Failure> {
        if ticket.order.dry_run {
            return self.rehearse(turn, ticket, fill).map(|_| false);
        }
        let order = (turn.time(), self.races.ties());
        let taken = turn.wallet.take(turn.ledger, order, offer, self.fees(ticket));
        let id = taken.map_err(Failure::before_any_maker)?;
        self.record(turn, ticket, fill, id)?;
        self.stage = Stage::Sending(fill.clone(), id, turn.now() + VERDICT_TIME);
        Ok(true)
    }

    /// Notes a swap that the wallet has just signed.
    fn record(
        &mut self,
        turn: &mut Turn,
        ticket: &Ticket,
        fill: &Fill,
        id: u64,
    ) -> Result<(), Error> {
        match self.races.ties().replaces == Some(id) {
            true => drop(self.done.fills.pop()),
            false if let Some(mandate) = &ticket.mandate => {
                let order = turn.wallet.add_to_order(self.races.ties(), mandate, id)?;
                self.races.tie_to(order);
                self.done.note_order(turn.wallet, ticket, order)?;
            }
            false => ticket.remember(turn.wallet, self.done.fills.len(), id),
        }
        self.races.note_signed(turn.wallet.newest_swap(id)?);
        self.done.fills.push(api::Fill::made(turn.wallet, turn.wallet.activity(id)?, Some(fill))?);
        Ok(())
    }

    /// Reads the fills anew from their items.
    fn refresh(&mut self, turn: &Turn) {
        for fill in &mut self.done.fills {
            let item = fill.item.as_ref().and_then(|item| turn.wallet.activity(item.id).ok());
            if let Some(now) = item.and_then(|item| api::Fill::made(turn.wallet, item, None).ok()) {
                *fill = api::Fill { row: fill.row.take(), kind: fill.kind, ..now };
            }
        }
    }

    /// What the next swap may cost. The one that it replaces is never paid for beside it.
    fn fees(&self, ticket: &Ticket) -> FeeLimit {
        let most = self.max_fee.map(|most| most.saturating_sub(self.fees_paid));
        FeeLimit { rate: ticket.order.fee_rate, most }
    }

    /// Has a limit order go back to a quote that may have more than the swap in `fill` could take.
    fn ask_for_more(&mut self, turn: &Turn, ticket: &Ticket, fill: &Fill) {
        if ticket.order.dry_run {
            self.remainders.note_planned(fill);
        } else if let Some(left) = self.remainders.note_swap(fill, turn.wallet.network().dust) {
            self.wish.revisit(fill, left);
        }
    }

    /// Draws the lesson from one row, and says whether to try another.
    fn conclude(
        &mut self,
        turn: &mut Turn,
        ticket: &Ticket,
        fill: &Fill,
        made: Result<Made, Failure>,
    ) -> Result<bool, Error> {
        let has_stalled = matches!(made, Ok(Made::Stall(..) | Made::Doubt(_)));
        let is_offer = fill.row.quote.is_none();
        let is_taken = is_offer && matches!(made, Ok(Made::Loss(_)));
        // A node that was paused meanwhile has let its own time-outs pass.
        let can_judge = !turn.was_paused_since(self.began);
        let has_failed = has_stalled || matches!(made, Ok(Made::Loss(_)) | Err(Failure::Row(_)));
        if is_taken || can_judge && has_failed {
            turn.gossip.book_mut().shun(fill, has_stalled);
        }
        match made {
            Ok(Made::Swap) => {
                // A dry run's swaps have no items.
                if let Some(item) = self.done.fills.last().and_then(|made| made.item.as_ref()) {
                    let book = turn.gossip.book_mut();
                    match is_offer {
                        true => book.note_purchase(fill, turn.wallet.newest_swap(item.id)?),
                        false => book.note_trade(fill),
                    }
                }
                self.wish.filled(fill);
                if ticket.mandate.is_some() {
                    self.ask_for_more(turn, ticket, fill);
                }
                let fee = self.done.fills.last().and_then(|made| made.fee).unwrap_or_default();
                self.fees_paid =
                    self.fees_paid.saturating_add(fee.0.try_into().unwrap_or(u64::MAX));
            }
            Ok(Made::Loss(id)) => self.races.note_lost(turn, id)?,
            Ok(Made::Stall(id, cause)) => {
                self.done
                    .skipped
                    .push(format!("{}: after item {id} was signed, {cause}", priced(fill.terms)));
                self.wish.pass_over(fill);
                self.races.note_stalled(turn, id)?;
            }
            // Such a swap may yet be mined, so the same tokens must not be traded twice.
            Ok(Made::Doubt(cause)) => {
                self.done.skipped.push(cause);
                return Ok(false);
            }
            Ok(Made::Halt) => return Ok(false),
            Err(Failure::Own(Error::Unsynced | Error::Rescanning(_)))
                if turn.wallet.ready_to_sign(turn.ledger).is_err() =>
            {
                self.wish.put_back(fill);
                self.stage = Stage::Syncing;
            }
            Err(Failure::Own(error)) => return Err(error),
            // The order has asked for more than was listed, so these are no fault of the maker's.
            Err(Failure::Gone) if self.remainders.has(fill.row) => {
                self.remainders.settle(fill.row, None)
            }
            Err(Failure::Changed(quote)) if self.remainders.has(fill.row) => {
                let left = Some(quote).filter(|quote| Some(quote.id) == fill.row.quote);
                self.remainders.settle(fill.row, left);
                if !self.wish.is_untried(fill, &quote, turn.gossip.book()) {
                    self.wish.follow(fill, quote);
                }
            }
            Err(Failure::Changed(quote)) if self.wish.follow(fill, quote) => {}
            Err(failure) => {
                self.done.skipped.push(format!("{}: {failure}", priced(fill.terms)));
                let is_miss = matches!(
                    failure,
                    Failure::Stale(_) | Failure::Gone | Failure::Changed(_) | Failure::FeeRate(_)
                );
                if is_miss && can_judge {
                    turn.gossip.book_mut().note_miss(fill, turn.situation.now.elapsed);
                }
                match failure {
                    Failure::Short(error) => _ = self.done.shortfall.get_or_insert(error),
                    Failure::Absent => self.wish.pass_over(fill),
                    Failure::Bought | Failure::Unchecked | Failure::FeeRate(_) => {}
                    Failure::Changed(quote) => {
                        turn.gossip.book_mut().amend(fill, Some(quote), turn.situation.now.elapsed)
                    }
                    Failure::Gone if can_judge => {
                        turn.gossip.book_mut().await_renewal(fill);
                        turn.gossip.book_mut().amend(fill, None, turn.situation.now.elapsed)
                    }
                    _ => _ = can_judge.then(|| turn.gossip.book_mut().await_renewal(fill)),
                }
            }
        }
        Ok(true)
    }
}
