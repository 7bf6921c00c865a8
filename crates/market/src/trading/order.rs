//! A taker's orders: their keys, their repeats and their results.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::task::{Poll, ready};

use bitcoin::OutPoint;
use kestrel_chain::BlockId;
use kestrel_ledger::Tokens;
use kestrel_wallet::api::{Activity, Units};
use kestrel_wallet::{Error, Mandate, PreviewKey, Relisting, Side, Ties, Wallet};
use serde::Serialize;

use super::filling::Filling;
use super::resumer::Resumer;
use super::waits::{Needs, SearchWait, Waits, best_rows};
use super::{Effect, Turn, limit};
use crate::Warrant;
use crate::agreement::Tolerance;
use crate::api::{self, Traded};
use crate::limits::MAX_FILLS;

const UNTRIED: &str = "the rest of the book, since the order ran out of time or tries";
const PLACED_ELSEWHERE: &str =
    "any swap that is not yet mined, since another copy of this wallet placed the order";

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

/// An order as it was given, with the key that makes it safe to repeat.
pub(super) struct Ticket {
    pub side: Side,
    pub order: api::Order,
    pub key: Option<String>,
    /// Set for a limit order, from its first turn on.
    pub mandate: Option<Mandate>,
    /// The coin of a failed order, which a new limit order spends so that the two are never both mined.
    pub root: Option<OutPoint>,
    /// The saved limit order that this goes on with. No client waits for the result.
    pub resumes: Option<u64>,
    pub warrant: Option<Arc<dyn Warrant>>,
}

impl Ticket {
    pub fn require_in_force(&self) -> Result<(), Error> {
        self.warrant.iter().try_for_each(|warrant| warrant.require_in_force())
    }

    /// Refuses a step that its caller's bounds do not allow as the wallet stands now.
    pub fn require_within_bounds(&self, turn: &Turn) -> Result<(), Error> {
        self.warrant
            .iter()
            .try_for_each(|warrant| warrant.admit(turn.wallet, turn.time(), Default::default()))
    }

    pub fn ties(&self) -> Ties {
        Ties { key: self.key.clone(), order: self.resumes, root: self.root, ..Ties::default() }
    }

    fn key_of(&self, fill: usize) -> Option<String> {
        Some(kestrel_wallet::key_of_fill(self.key.as_ref()?, fill))
    }

    /// What makes a repeat the same order. Its fee rate and a market order's limit may come from a preview,
    /// and so may differ.
    pub fn identity(&self, wallet: &Wallet) -> impl Serialize + use<> {
        /// Wallets keep its hash, so an order with no rest must encode as it always has.
        #[derive(Serialize)]
        struct Identity<O, R>(Side, O, #[serde(skip_serializing_if = "Option::is_none")] Option<R>);
        let rest = self.order.rest.map(|rest| (rest.kind, rest.seconds, rest.lots));
        let [whole, lasting] = [false, true].map(|is_lasting| {
            let mut order = self.order.clone();
            if is_lasting {
                (order.fee_rate, order.limit) = (None, rest.and(order.limit));
            }
            Identity(self.side, order.identity(), rest)
        });
        wallet.request_under(self.key.as_deref(), whole, lasting)
    }

    pub fn remember(&self, wallet: &mut Wallet, fill: usize, id: u64) {
        wallet.remember(self.key_of(fill).as_deref(), &self.identity(wallet), id);
    }

    /// What a preview's key is tied to. The limit is not part of it, since a preview may name none.
    pub fn subject(&self) -> impl Serialize {
        ("market", self.side, self.order.tokens)
    }

    /// The key under which it may sign.
    pub fn signing_key(&self) -> Option<&String> {
        self.key.as_ref().filter(|_| !self.order.dry_run)
    }

    /// The swaps that the key has already made, and what to say of them.
    fn recall(&self, wallet: &Wallet) -> Result<(Vec<api::Fill>, Vec<String>), Error> {
        let (key, identity) = (self.key.as_deref(), self.identity(wallet));
        wallet.recall(key, &identity)?;
        let elsewhere = wallet.placed_elsewhere(key, &self.subject())?;
        let notes = Vec::from_iter((!elsewhere.is_empty()).then(|| PLACED_ELSEWHERE.into()));
        // The order's own key decides whether this is a repeat, which may have another fee rate or limit.
        let is_repeat = matches!(wallet.served(key, &identity), Ok(Some(_)));
        let own = (0..MAX_FILLS)
            .filter(|_| is_repeat)
            .filter_map(|fill| wallet.item_under(&self.key_of(fill)?));
        let ids = BTreeSet::from_iter(own.chain(elsewhere));
        let fills = ids.into_iter().map(|id| api::Fill::made(wallet, wallet.activity(id)?, None));
        Ok((fills.collect::<Result<_, Error>>()?, notes))
    }
}

/// What an order has done so far.
#[derive(Clone)]
pub(super) struct Progress {
    block: BlockId,
    fee_rate: f64,
    pub limit: Units,
    pub fills: Vec<api::Fill>,
    pub skipped: Vec<String>,
    /// In a dry run, the most that the fees can come to.
    pub most_fee: Option<u64>,
    /// In a dry run, the key for the order.
    pub key: Option<PreviewKey>,
    /// The first cause of the wallet's or the order's own for which a row was passed over.
    pub shortfall: Option<Error>,
    /// Whether it stopped with a row left to try.
    pub has_given_up: bool,
    /// A limit order's item once it is saved, or in a dry run what it would leave in the book.
    pub order: Option<Activity>,
    pub rest: Option<api::Resting>,
}

impl Progress {
    /// What an earlier order with the ticket's key has done, which for a new order is nothing.
    fn recall(turn: &Turn, ticket: &Ticket) -> Result<Self, Error> {
        let (order, wallet) = (&ticket.order, &*turn.wallet);
        let (saved, (fills, skipped)) = match order.rest {
            Some(_) => {
                limit::recall(wallet, ticket).map(|(item, fills)| (item, (fills, Vec::new())))?
            }
            None => (None, ticket.recall(wallet)?),
        };
        Ok(Self {
            fills,
            key: order
                .dry_run
                .then(|| wallet.preview_key(ticket.key.as_deref(), None, &ticket.subject())),
            block: turn.ledger.block(),
            fee_rate: wallet.fee_rate(order.fee_rate)? as f64 / 1000.0,
            limit: order.limit.unwrap_or_default(),
            skipped,
            most_fee: order.dry_run.then_some(0),
            shortfall: None,
            has_given_up: false,
            order: saved,
            rest: None,
        })
    }

    /// The result of an order that its key has placed before.
    fn repeat(self, is_dry_run: bool) -> Result<Box<Traded>, OrderError> {
        let swaps = || self.fills.iter().filter_map(|fill| Some(fill.item.as_ref()?.id)).collect();
        let items = self.order.as_ref().map_or_else(swaps, |order| vec![order.id]);
        let mut traded = self.end(Ok(()))?;
        if is_dry_run {
            traded.advice.warn_of_repeat(&items);
        }
        Ok(traded)
    }

    /// An error stops the order, and is its result only if nothing was traded before it.
    pub fn end(mut self, stopped: Result<(), Error>) -> Result<Box<Traded>, OrderError> {
        if self.fills.is_empty() && self.order.is_none() && self.rest.is_none() {
            stopped?;
            self.shortfall.map_or(Ok(()), Err)?;
            let refusal = if self.has_given_up { OrderError::GaveUp } else { OrderError::NoMatch };
            return Err(refusal(self.skipped.pop()));
        }
        self.skipped.extend(self.has_given_up.then(|| UNTRIED.into()));
        self.skipped.extend(stopped.err().map(|error| format!("the next swap: {error}")));
        let Self { block, fee_rate, limit, fills, skipped, most_fee, key, order, rest, .. } = self;
        let traded = Traded::new(block, limit, fee_rate, fills, order, skipped);
        let max_fee = most_fee.map(Units::from).or(traded.max_fee);
        Ok(Traded { max_fee, key, rest, ..traded }.into())
    }
}

#[derive(Default)]
pub(super) struct Orders {
    last: u64,
    open: BTreeMap<u64, Entry>,
    resumer: Resumer,
}

struct Entry {
    ticket: Ticket,
    search: SearchWait,
    /// What it hears before it trades, what a preview is weighed against, and what a limit order hears
    /// before it lists its rest.
    before: Waits,
    prices: Waits,
    listing: Waits,
    /// None until those first waits are over.
    filling: Option<Filling>,
    /// Why it has stopped trading with the book. A limit order then needs a provider's answer to list its rest.
    stopped: Option<Result<(), Error>>,
    /// Whether it has begun anew after a pause of the node.
    has_restarted: bool,
    /// A preview that waits for the prices.
    unweighed: Option<Box<Traded>>,
    /// The progress that the wallet's file bears out.
    saved: Option<Progress>,
    result: Option<Result<Box<Traded>, OrderError>>,
}

impl Orders {
    pub fn add(
        &mut self,
        side: Side,
        order: api::Order,
        key: Option<String>,
        warrant: Option<Arc<dyn Warrant>>,
    ) -> u64 {
        self.start(Ticket { side, order, key, mandate: None, root: None, resumes: None, warrant })
    }

    fn start(&mut self, ticket: Ticket) -> u64 {
        let mut at_work = self.open.values().filter_map(|open| open.ticket.signing_key());
        let is_repeat = at_work.any(|key| Some(key) == ticket.signing_key());
        let result = is_repeat.then_some(Err(OrderError::InProgress));
        self.last += 1;
        let (search, filling, stopped, has_restarted, unweighed, saved) = Default::default();
        let rest = ticket.order.rest;
        let clocks = rest.is_some_and(|rest| rest.seconds.is_some());
        let entry = Entry {
            before: Waits::new(Needs {
                clocks,
                book: rest.map(|_| Relisting::default()),
                ..Needs::default()
            }),
            prices: Waits::new(Needs { swaps: ticket.order.dry_run, ..Needs::default() }),
            listing: Waits::before_listing(),
            ticket,
            search,
            filling,
            stopped,
            has_restarted,
            unweighed,
            saved,
            result,
        };
        self.open.insert(self.last, entry);
        self.last
    }

    pub fn is_at_work(&self) -> bool {
        self.open.values().any(|entry| !entry.ticket.order.dry_run)
    }

    pub fn poll(&mut self, turn: &mut Turn) {
        for entry in self.open.values_mut().filter(|entry| entry.result.is_none()) {
            if let Poll::Ready(result) = entry.poll(turn) {
                entry.result = Some(result);
            }
        }
        let at_work = self.open.values().filter(|entry| entry.result.is_none());
        let saved = Vec::from_iter(at_work.filter_map(Entry::limit_order));
        for ticket in self.resumer.poll(turn, &saved) {
            self.start(ticket);
            turn.agenda.wake_now();
        }
        let at_work = self.open.values().filter(|entry| entry.result.is_none());
        let racing = at_work.clone().filter_map(|entry| entry.filling.as_ref()?.racing_item());
        turn.wallet.set_racing(racing.collect());
        let keyed = Vec::from_iter(at_work.filter_map(|Entry { ticket, .. }| {
            Some((ticket.signing_key()?.clone(), ticket.identity(turn.wallet)))
        }));
        turn.wallet.reserve_keys(keyed.into_iter());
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
            entry.saved = entry.filling.as_ref().map(|filling| filling.progress().clone());
            let goes_on = result.is_none();
            let reply = result.filter(|_| entry.ticket.resumes.is_none());
            effects.extend(reply.map(|result| Effect::Traded { order, result }));
            goes_on
        });
        effects
    }
}

impl Entry {
    fn limit_order(&self) -> Option<u64> {
        self.ticket.resumes.or_else(|| Some(self.filling.as_ref()?.progress().order.as_ref()?.id))
    }

    fn poll(&mut self, turn: &mut Turn) -> Poll<Result<Box<Traded>, OrderError>> {
        ready!(self.search.poll(turn));
        let mut traded = match self.unweighed.take() {
            Some(traded) => traded,
            None => match self.trade(turn)? {
                Poll::Ready(traded) => traded,
                // Providers are asked for the prices beside the rows.
                Poll::Pending => {
                    _ = self.prices.poll(turn);
                    return Poll::Pending;
                }
            },
        };
        // A repeat signs nothing, whatever the market has done since.
        let is_repeat = self.filling.is_none();
        if self.ticket.order.dry_run && !is_repeat {
            let Poll::Ready(heard) = self.prices.poll(turn) else {
                self.unweighed = Some(traded);
                return Poll::Pending;
            };
            traded.fee_warning().into_iter().for_each(|text| traded.advice.warn(text));
            if traded.max_fee > Some(Units(0)) {
                turn.wallet.weigh_fee_rate(traded.fee_rate, &mut traded.advice);
            }
            let tokens = traded.tokens.0 + traded.rest.map_or(0, |rest| rest.tokens.0);
            let trade = (self.ticket.side, Tokens(tokens as u64));
            let rows = best_rows(turn);
            heard.prices.weigh(&rows, trade, &mut traded.advice);
            // A limit order is weighed by its limit, which bounds each of its swaps.
            if self.ticket.mandate.is_none() {
                let wanted = (self.ticket.side, self.ticket.order.tokens);
                heard.prices.weigh_swaps(&rows, wanted, &mut traded);
            }
        }
        Poll::Ready(Ok(traded))
    }

    fn trade(&mut self, turn: &mut Turn) -> Poll<Result<Box<Traded>, OrderError>> {
        let ticket = &mut self.ticket;
        let filling = match &mut self.filling {
            Some(filling) => filling,
            None => {
                let max_fee = ticket.order.max_fee.map(|most| u64::try_from(most.0)).transpose();
                let max_fee =
                    max_fee.map_err(|_| Error::BadAmount("`max_fee` is out of range".into()))?;
                Tolerance::of(&ticket.order)?;
                let run = turn.situation.run;
                ticket
                    .key
                    .iter()
                    .try_for_each(|key| turn.wallet.require_verifiable_key(key, run))?;
                let done = Progress::recall(turn, ticket)?;
                if !done.fills.is_empty() || done.order.is_some() {
                    return Poll::Ready(done.repeat(ticket.order.dry_run));
                }
                ready!(self.before.poll(turn));
                // A saved order is held at its next step, so that the history says why.
                if ticket.resumes.is_none() {
                    ticket.require_within_bounds(turn)?;
                }
                if let Some(rest) = ticket.order.rest {
                    ticket.mandate = Some(limit::admit(turn, ticket, rest, max_fee)?);
                }
                let root = turn.wallet.coin_of_ended_order(ticket.side, &ticket.subject());
                ticket.root = root;
                self.filling.insert(Filling::new(turn, ticket, done, max_fee)?)
            }
        };
        let stopped = match &self.stopped {
            Some(stopped) => stopped.clone(),
            None => self.stopped.insert(ready!(filling.poll(turn, ticket))).clone(),
        };
        let Some(mandate) = &ticket.mandate else {
            let mut traded = filling.summary(turn).end(stopped)?;
            if ticket.order.dry_run {
                Tolerance::of(&ticket.order)?.widen(&mut traded, ticket.side, &ticket.order);
            }
            return Poll::Ready(Ok(traded));
        };
        // A limit order is good for an hour. It must not be refused for crossing the very rows that its
        // own pause has made it miss.
        if filling.was_thwarted_by_pause(turn) && !std::mem::replace(&mut self.has_restarted, true)
        {
            (self.filling, self.stopped) = (None, None);
            return self.trade(turn);
        }
        let may_list = match stopped {
            Ok(()) if !filling.is_filled() && turn.is_closing => Err(Error::Stopping),
            // A listing has no other side whose coins a provider could vouch for.
            Ok(()) if !filling.is_filled() => {
                match ready!(self.listing.poll(turn)).lacks_provider {
                    true => Err(Error::Unsynced),
                    false => ticket.require_within_bounds(turn),
                }
            }
            stopped => stopped,
        };
        Poll::Ready(match ticket.order.dry_run {
            true => {
                may_list.map_err(Into::into).and_then(|()| limit::preview(turn, mandate, filling))
            }
            false => limit::finish(turn, ticket, mandate, filling, may_list),
        })
    }
}
