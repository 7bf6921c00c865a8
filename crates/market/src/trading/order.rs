//! A taker's orders. Each is filled from the book, one swap after another.

use std::collections::{BTreeMap, BTreeSet};
use std::task::{Poll, ready};
use std::time::Duration;

use kestrel_chain::BlockId;
use kestrel_wallet::api::{Agreed, Outcome, Units};
use kestrel_wallet::{
    Action, Asset, Error, FeeLimit, Intent, Offer, PreviewKey, Quote, Side, Terms, Wallet,
};
use serde::Serialize;

use super::chooser::{Choice, Chooser};
use super::roll_call::RollCall;
use super::swap::{Milestone, Swap};
use super::unspent::{UnspentCheck, Verdict};
use super::{Effect, Turn};
use crate::api::{self, Traded};
use crate::limits::{MAX_FILLS, MAX_SKIPPED, ORDER_TIME, ROLL_CALL_AFTER, ROLL_CALL_MAKERS};
use crate::{Fill, Source, Wish};

const PARTIAL_BOOK: &str = "the node has not heard all of the book, which may have better rows";
const UNTRIED: &str = "the rest of the book, since the order ran out of time or tries";
const PLACED_ELSEWHERE: &str =
    "any swap that is not yet mined, since another copy of this wallet placed the order";
const WORSE_BOOK: &str = "what is left in the book is worse than was agreed";

/// Why an order signed nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OrderError {
    #[error(transparent)]
    Wallet(#[from] Error),
    #[error("an order with that key is under way; ask again")]
    InProgress,
    /// It has the cause for which the last row was passed over.
    #[error("nothing in the book can be traded for that amount and limit{}", aside(.0))]
    NoMatch(Option<String>),
    /// It has that cause too. The rows that failed are hidden, so the next order gets further.
    #[error("the order ran out of time or tries; it signed nothing and has left rows untried, so \
        order again{}", aside(.0))]
    GaveUp(Option<String>),
}

fn aside(cause: &Option<String>) -> String {
    cause.as_ref().map_or(String::new(), |cause| format!(" ({cause})"))
}

/// Why a row was not traded with.
#[derive(Debug, thiserror::Error)]
pub(super) enum Failure {
    /// Try another, and leave this one out of the next orders too.
    #[error("{0}")]
    Row(String),
    /// Its maker answers, but the listing is out of date.
    #[error("{0}")]
    Stale(String),
    #[error("the maker now quotes {}", priced(.0.rate.part(.0.most)))]
    Changed(Quote),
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
            | Error::Unsynced
            | Error::Rescanning(_)
            | Error::Storage(_)
            | Error::KeyUndecided(_)
            | Error::KeyExpired
            | Error::KeyUsedElsewhere(_) => Self::Own(error),
            Error::InsufficientCoin { .. }
            | Error::InsufficientTokens { .. }
            | Error::TooManyInputs
            | Error::Changed(_) => Self::Short(error),
            _ => Self::Row(error.to_string()),
        }
    }
}

/// An order as it was given, with the key that makes it safe to repeat.
struct Ticket {
    side: Side,
    order: api::Order,
    key: Option<String>,
}

impl Ticket {
    /// Each fill is saved with a key of its own, in the same write as its signature.
    fn key_of(&self, fill: usize) -> Option<String> {
        let key = self.key.as_ref()?;
        Some(if fill == 0 {
            key.clone()
        } else {
            format!("{fill}\n{}", blake3::hash(key.as_bytes()))
        })
    }

    fn identity(&self) -> impl Serialize {
        (self.side, self.order.identity())
    }

    fn remember(&self, wallet: &mut Wallet, fill: usize, id: u64) {
        wallet.remember(self.key_of(fill).as_deref(), &self.identity(), id);
    }

    /// What a preview's key is tied to. The limit is not part of it, since a preview may name none.
    fn subject(&self) -> impl Serialize {
        ("market", self.side, self.order.tokens)
    }

    /// The key under which it may sign.
    fn signing_key(&self) -> Option<&String> {
        self.key.as_ref().filter(|_| !self.order.dry_run)
    }

    /// The swaps that the key has already made, and what to say of them.
    fn recall(&self, wallet: &Wallet) -> Result<(Vec<api::Fill>, Vec<String>), Error> {
        let (key, identity) = (self.key.as_deref(), self.identity());
        wallet.recall(self.signing_key().map(String::as_str), &identity)?;
        let elsewhere = wallet.placed_elsewhere(key, &self.subject())?;
        let notes = Vec::from_iter((!elsewhere.is_empty()).then(|| PLACED_ELSEWHERE.into()));
        // The order's own key decides whether this is a repeat, which may have another fee rate or limit.
        let is_repeat = matches!(wallet.served(key, &identity), Ok(Some(_)));
        let own = (0..MAX_FILLS)
            .filter(|_| is_repeat)
            .filter_map(|fill| wallet.item_under(&self.key_of(fill)?));
        let ids = BTreeSet::from_iter(own.chain(elsewhere));
        let fills = ids.into_iter().map(|id| api::Fill::made(wallet.activity(id)?, None));
        Ok((fills.collect::<Result<_, Error>>()?, notes))
    }
}

/// What an order has done so far.
#[derive(Clone)]
struct Progress {
    block: BlockId,
    fee_rate: f64,
    limit: Units,
    fills: Vec<api::Fill>,
    skipped: Vec<String>,
    /// In a dry run, the most that the fees can come to.
    most_fee: Option<u64>,
    /// In a dry run, the key for the order.
    key: Option<PreviewKey>,
    /// The first cause of the wallet's or the order's own for which a row was passed over.
    shortfall: Option<Error>,
    /// Whether it stopped with a row left to try.
    has_given_up: bool,
}

impl Progress {
    /// An error stops the order, and is its result only if nothing was traded before it.
    fn end(mut self, stopped: Result<(), Error>) -> Result<Box<Traded>, OrderError> {
        if self.fills.is_empty() {
            stopped?;
            self.shortfall.map_or(Ok(()), Err)?;
            let refusal = if self.has_given_up { OrderError::GaveUp } else { OrderError::NoMatch };
            return Err(refusal(self.skipped.pop()));
        }
        self.skipped.extend(self.has_given_up.then(|| UNTRIED.into()));
        self.skipped.extend(stopped.err().map(|error| format!("the next swap: {error}")));
        let Self { block, fee_rate, limit, fills, skipped, most_fee, key, .. } = self;
        let traded = Traded::new(block, limit, fee_rate, fills, skipped);
        Ok(Traded { max_fee: most_fee.map(Units::from).or(traded.max_fee), key, ..traded }.into())
    }
}

#[derive(Default)]
pub(super) struct Orders {
    last: u64,
    open: BTreeMap<u64, Entry>,
}

struct Entry {
    ticket: Ticket,
    /// None until the first turn.
    filling: Option<Filling>,
    /// The progress that the wallet's file bears out.
    saved: Option<Progress>,
    result: Option<Result<Box<Traded>, OrderError>>,
}

impl Orders {
    pub fn add(&mut self, side: Side, order: api::Order, key: Option<String>) -> u64 {
        let ticket = Ticket { side, order, key };
        let mut at_work = self.open.values().filter_map(|open| open.ticket.signing_key());
        let is_repeat = at_work.any(|key| Some(key) == ticket.signing_key());
        let result = is_repeat.then_some(Err(OrderError::InProgress));
        self.last += 1;
        self.open.insert(self.last, Entry { ticket, filling: None, saved: None, result });
        self.last
    }

    pub fn poll(&mut self, turn: &mut Turn) {
        for entry in self.open.values_mut().filter(|entry| entry.result.is_none()) {
            if let Poll::Ready(result) = entry.poll(turn) {
                entry.result = Some(result);
            }
        }
        let at_work = self.open.values().filter(|entry| entry.result.is_none());
        let keyed = at_work.filter_map(|Entry { ticket, .. }| {
            Some((ticket.signing_key()?.clone(), ticket.identity()))
        });
        turn.wallet.reserve_keys(keyed);
    }

    /// Gives the results of the orders that are over, as all are if the wallet was not saved.
    pub fn commit(&mut self, saved: Result<(), Error>) -> Vec<Effect> {
        let mut effects = Vec::new();
        self.open.retain(|&order, entry| {
            let result = match (&saved, entry.saved.take()) {
                (Ok(()), _) => entry.result.take(),
                (Err(error), Some(progress)) => Some(progress.end(Err(error.clone()))),
                (Err(error), None) => Some(Err(error.clone().into())),
            };
            entry.saved = entry.filling.as_ref().map(|filling| filling.done.clone());
            result.map(|result| effects.push(Effect::Traded { order, result })).is_none()
        });
        effects
    }
}

impl Entry {
    fn poll(&mut self, turn: &mut Turn) -> Poll<Result<Box<Traded>, OrderError>> {
        let Ticket { side, order, .. } = &self.ticket;
        let filling = match &mut self.filling {
            Some(filling) => filling,
            None => {
                let max_fee = order.max_fee.map(|most| u64::try_from(most.0)).transpose();
                let max_fee =
                    max_fee.map_err(|_| Error::BadAmount("`max_fee` is out of range".into()))?;
                let (fills, skipped) = self.ticket.recall(turn.wallet)?;
                let given = self.ticket.key.as_deref();
                let done = Progress {
                    fills,
                    key: order.dry_run.then(|| turn.wallet.preview_key(given, None, &())),
                    block: turn.ledger.block(),
                    fee_rate: turn.wallet.fee_rate(order.fee_rate)? as f64 / 1000.0,
                    limit: order.limit.unwrap_or_default(),
                    skipped,
                    most_fee: order.dry_run.then_some(0),
                    shortfall: None,
                    has_given_up: false,
                };
                if !done.fills.is_empty() {
                    return Poll::Ready(done.end(Ok(())));
                }
                let wish = Wish::new(turn.wallet, turn.ledger, *side, order)?;
                let (stage, chooser) = (Stage::Choosing, Chooser::new(turn, *side, order.dry_run));
                let (planned, deadline) = (Vec::new(), turn.now() + ORDER_TIME);
                self.filling.insert(Filling {
                    wish,
                    done,
                    planned,
                    max_fee,
                    chooser,
                    deadline,
                    began: turn.now(),
                    roll_call: RollCall::default(),
                    has_called_ahead: false,
                    stage,
                })
            }
        };
        let stopped = ready!(filling.poll(turn, &self.ticket));
        let mut done = filling.done.clone();
        let wanted = filling.wish.wanted_fee_rate();
        done.skipped.extend(wanted.map(|rate| Failure::FeeRate(rate).to_string()));
        if filling.wish.has_worsened() {
            done.skipped.push(WORSE_BOOK.into());
            done.shortfall.get_or_insert(Error::Changed(WORSE_BOOK.into()));
        }
        done.limit = filling.wish.limit().into();
        Poll::Ready(done.end(stopped))
    }
}

/// An order at work. A dry run takes the same steps, but only pings makers and signs nothing, so that
/// it refuses what the order would.
struct Filling {
    wish: Wish,
    done: Progress,
    /// A dry run's swaps so far.
    planned: Vec<Intent>,
    max_fee: Option<u64>,
    chooser: Chooser,
    /// No further swap starts after this.
    deadline: Duration,
    /// When it began on the present row.
    began: Duration,
    roll_call: RollCall,
    /// Whether it has pinged the next makers while waiting for the present one.
    has_called_ahead: bool,
    stage: Stage,
}

enum Stage {
    Choosing,
    /// It waits for the outcome of a ping, if the row's maker has been sent one.
    Calling(Fill),
    /// Another buyer may have got there first, which the ledger won't show until the next block.
    Taking(Fill, UnspentCheck),
    Swapping(Fill, Box<Swap>),
}

impl Filling {
    fn poll(&mut self, turn: &mut Turn, ticket: &Ticket) -> Poll<Result<(), Error>> {
        let outcome = self.advance(turn, ticket);
        let is_unanswered = match &self.stage {
            Stage::Calling(_) => true,
            Stage::Swapping(_, swap) => swap.is_unanswered(),
            Stage::Choosing | Stage::Taking(..) => false,
        };
        if is_unanswered && !self.has_called_ahead && turn.has_reached(self.began + ROLL_CALL_AFTER)
        {
            self.call_ahead(turn);
        }
        if outcome.is_pending() {
            self.roll_call.poll(turn);
        }
        outcome
    }

    /// Pings the makers that the order would try next, so that their time-outs run together.
    fn call_ahead(&mut self, turn: &mut Turn) {
        let mut wish = self.wish.clone();
        let next = std::iter::from_fn(|| wish.next(turn.gossip.book(), turn.now()));
        let next: Vec<_> = next.take(MAX_SKIPPED).collect();
        next.iter()
            .filter(|fill| self.roll_call.call(turn, fill))
            .take(ROLL_CALL_MAKERS)
            .for_each(drop);
        self.has_called_ahead = true;
    }

    fn advance(&mut self, turn: &mut Turn, ticket: &Ticket) -> Poll<Result<(), Error>> {
        loop {
            let (fill, made) = match &mut self.stage {
                Stage::Choosing => {
                    let Some(fill) = ready!(self.choose(turn)) else {
                        return Poll::Ready(Ok(()));
                    };
                    if ticket.order.dry_run {
                        self.roll_call.call(turn, &fill);
                    }
                    (self.began, self.has_called_ahead) = (turn.now(), false);
                    self.stage = Stage::Calling(fill);
                    continue;
                }
                Stage::Calling(fill) => {
                    let (is_absent, fill) =
                        (ready!(self.roll_call.is_absent(turn, fill)), fill.clone());
                    match if is_absent {
                        Err(Failure::Absent)
                    } else {
                        self.begin(turn, ticket, &fill)
                    } {
                        Ok(true) => continue,
                        ended => (fill, ended.map(|_| None)),
                    }
                }
                Stage::Taking(fill, check) => {
                    let (verdict, fill) = (ready!(check.poll(turn)), fill.clone());
                    let made = match (&fill.source, verdict) {
                        (Source::Standing(offer), Verdict::Unspent) => {
                            self.take(turn, ticket, &fill, offer)
                        }
                        (_, Verdict::Unknown) => Err(Failure::Unchecked),
                        _ => {
                            Err(Failure::Row("providers say that it is taken or withdrawn".into()))
                        }
                    };
                    (fill, made.map(|()| None))
                }
                Stage::Swapping(fill, swap) => {
                    let (milestone, fill) = (ready!(swap.poll(turn)), fill.clone());
                    match milestone {
                        Ok(Milestone::Signed(id)) => {
                            self.record(turn, ticket, &fill, id)?;
                            continue;
                        }
                        Ok(Milestone::Ended(id, stall)) => {
                            let made = api::Fill::made(turn.wallet.activity(id)?, Some(&fill))?;
                            *self.done.fills.last_mut().expect("it was signed first") = made;
                            (
                                fill,
                                Ok(stall.map(|cause| format!("item {id} is signed, but {cause}"))),
                            )
                        }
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

    fn choose(&mut self, turn: &mut Turn) -> Poll<Option<Fill>> {
        let Choice { fill, is_certain } = ready!(self.chooser.poll(turn, &mut self.wish));
        if fill.is_some() && (self.done.skipped.len() >= MAX_SKIPPED || turn.now() >= self.deadline)
        {
            self.done.has_given_up = true;
            return Poll::Ready(None);
        }
        if !is_certain && !self.done.skipped.iter().any(|cause| cause == PARTIAL_BOOK) {
            self.done.skipped.push(PARTIAL_BOOK.into());
        }
        Poll::Ready(fill)
    }

    /// Starts on a row, and says whether that is under way. A dry run is done with a live row at once.
    fn begin(&mut self, turn: &mut Turn, ticket: &Ticket, fill: &Fill) -> Result<bool, Failure> {
        self.stage = match &fill.source {
            Source::Standing(offer) => {
                let check = UnspentCheck::begin(turn, vec![(offer.outpoint, offer.prevout())]);
                Stage::Taking(fill.clone(), check)
            }
            Source::Live(_) if self.rehearse(turn, ticket, fill)? => return Ok(false),
            Source::Live(stall) => {
                let fees = FeeLimit { rate: ticket.order.fee_rate, most: self.fees_left() };
                let quote = fill.row.quote.unwrap_or_default();
                let (worst, key) = (self.wish.worst_for(fill), ticket.key.clone());
                let swap = Swap::new(stall.clone(), quote, fill.terms, worst, fees, key);
                Stage::Swapping(fill.clone(), swap.into())
            }
        };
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
        // No maker has had a say yet, so any fault but that of an offer itself ends the order.
        let cost = cost.map_err(|error| match error {
            Error::BadOffer(_) | Error::OfferUnknown => error.into(),
            _ => Failure::Own(error),
        })?;
        if let Some(most_fee) = &mut self.done.most_fee {
            *most_fee += cost.most;
            self.planned.push(next);
            self.done.fills.push(api::Fill::planned(fill, cost.likely));
        }
        Ok(ticket.order.dry_run)
    }

    fn take(
        &mut self,
        turn: &mut Turn,
        ticket: &Ticket,
        fill: &Fill,
        offer: &Offer,
    ) -> Result<(), Failure> {
        if self.rehearse(turn, ticket, fill)? {
            return Ok(());
        }
        let agreed = Agreed { fee: self.fees_left().map(Into::into), ..Agreed::default() };
        let (fee_rate, before) = (ticket.order.fee_rate, turn.wallet.last_event());
        let order =
            kestrel_wallet::Order { fee_rate, agreed, ..Action::Take(offer.clone()).into() };
        match turn.wallet.place_tagged(turn.ledger, turn.time(), &order, ticket.key.as_deref())? {
            Outcome::Placed(item) if turn.wallet.last_event() > before => {
                Ok(self.record(turn, ticket, fill, item.id)?)
            }
            _ => Err(Error::BadOffer("this wallet has taken it already").into()),
        }
    }

    /// Notes a swap that the wallet has just signed.
    fn record(
        &mut self,
        turn: &mut Turn,
        ticket: &Ticket,
        fill: &Fill,
        id: u64,
    ) -> Result<(), Error> {
        ticket.remember(turn.wallet, self.done.fills.len(), id);
        self.done.fills.push(api::Fill::made(turn.wallet.activity(id)?, Some(fill))?);
        Ok(())
    }

    fn fees_left(&self) -> Option<u64> {
        let paid: i128 = self.done.fills.iter().filter_map(|fill| Some(fill.fee?.0)).sum();
        self.max_fee.map(|most| most.saturating_sub(paid.try_into().unwrap_or(u64::MAX)))
    }

    /// Draws the lesson from one row, and says whether to try another. A swap that was made comes
    /// with the cause of its stall, if its maker did not complete it.
    fn conclude(
        &mut self,
        turn: &mut Turn,
        ticket: &Ticket,
        fill: &Fill,
        made: Result<Option<String>, Failure>,
    ) -> Result<bool, Error> {
        let has_stalled = matches!(made, Ok(Some(_)));
        let is_taken = made.is_ok() && fill.row.quote.is_none() && !ticket.order.dry_run;
        // A node that was paused meanwhile has let its own time-outs pass.
        let can_judge = !turn.was_paused_since(self.began);
        if is_taken || can_judge && (has_stalled || matches!(made, Err(Failure::Row(_)))) {
            turn.gossip.book_mut().shun(fill, has_stalled);
        }
        match made {
            Ok(stall) => {
                if !ticket.order.dry_run && !has_stalled {
                    turn.gossip.book_mut().note_trade(fill);
                }
                self.wish.filled(fill);
                self.done.skipped.extend(stall);
            }
            Err(Failure::Own(error)) => return Err(error),
            Err(Failure::Changed(quote)) if self.wish.follow(fill, quote) => {}
            Err(failure) => {
                self.done.skipped.push(format!("{}: {failure}", priced(fill.terms)));
                let is_miss = matches!(
                    failure,
                    Failure::Stale(_) | Failure::Changed(_) | Failure::FeeRate(_)
                );
                if is_miss && can_judge {
                    turn.gossip.book_mut().note_miss(fill, turn.situation.now.elapsed);
                }
                match failure {
                    Failure::Short(error) => _ = self.done.shortfall.get_or_insert(error),
                    Failure::Absent | Failure::Unchecked | Failure::FeeRate(_) => {}
                    Failure::Changed(quote) => {
                        turn.gossip.book_mut().amend(fill, quote, turn.situation.now.elapsed)
                    }
                    _ => _ = can_judge.then(|| turn.gossip.book_mut().await_renewal(fill)),
                }
            }
        }
        // The maker of a stalled swap may yet complete it, so the same tokens must not be traded twice.
        Ok(!has_stalled)
    }
}
