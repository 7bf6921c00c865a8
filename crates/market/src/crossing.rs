//! Keeps a trader from listing at a price that the other side of the book already beats.
//!
//! Nothing matches listings with each other. So whoever takes both sides of a crossed book keeps the
//! difference, at the cost of the trader who listed last. What counts is therefore the book that others
//! can trade on, and not the rows that this node's own orders would try.

use std::time::Duration;

use bitcoin::OutPoint;
use kestrel_ledger::Tokens;
use kestrel_wallet::api::{Advice, Preview, Units};
use kestrel_wallet::{Asset, Error, Relisting, Side, Terms, Wallet};

use crate::limits::{CROSSING_FEE_KVB, LIVE_VBYTES};
use crate::row::{best_first, better};
use crate::{Gossip, Row, coins_each};

const UNKNOWN: &str = "The node has not heard the book yet, and can't compare your price with it.";
const AWAITS_SALE: &str = "A buyer has taken an offer of yours that asks less than this bids, and can \
    still back out. The bid is paused until that sale is mined.";

/// Other traders' rows on both sides, copied so that they can be used without the book's lock.
#[derive(Clone, Debug)]
pub struct BestRows {
    levels: Vec<Level>,
    /// The wallet's own standing offers in the book, each with its output if providers say that it is taken.
    own_offers: Vec<(Terms, Option<OutPoint>)>,
    /// Whether a quorum of carriers have shown their rows, and whether any has.
    is_known: bool,
    is_heard: bool,
}

#[derive(Clone, Copy, Debug)]
struct Level {
    /// As its maker sees it.
    rate: Terms,
    least: Tokens,
    most: Tokens,
    is_own: bool,
    /// If a block has just spent its sheet's stake, the time by which its maker should have listed again.
    restaked_by: Option<Duration>,
}

impl Level {
    fn own(rate: Terms) -> Self {
        Self { rate, least: Tokens(1), most: rate.tokens, is_own: true, restaked_by: None }
    }

    fn is_crossed_by(&self, terms: Terms) -> bool {
        self.rate.side != terms.side
            && self.rate.price > 0
            && better(self.rate, terms.mirrored()).is_lt()
    }

    /// Those of `listings` that cross it, with the best for a taker first.
    fn crossers<'a>(&self, listings: impl Iterator<Item = &'a Terms>) -> Vec<Terms> {
        let mut crossers = Vec::from_iter(listings.copied().filter(|it| self.is_crossed_by(*it)));
        crossers.sort_by(|a, b| better(*a, *b));
        crossers
    }

    /// The base coin that a trader keeps who takes this row, and as much of `listings` as it matches.
    fn loss<'a>(&self, listings: impl Iterator<Item = &'a Terms>) -> u64 {
        let (mut tokens, mut price) = (Tokens::ZERO, 0_u64);
        for terms in self.crossers(listings) {
            let part = terms.part(terms.tokens.min(Tokens(self.most.0 - tokens.0)));
            (tokens.0, price) = (tokens.0 + part.tokens.0, price.saturating_add(part.price));
        }
        match self.rate.side {
            // A larger lot must be bought whole, which the bids may more than pay for.
            Side::Sell => price.saturating_sub(self.rate.part(tokens.max(self.least)).price),
            Side::Buy if tokens < self.least => 0,
            Side::Buy => self.rate.part(tokens).price.saturating_sub(price),
        }
    }
}

/// A listing on `terms` that crosses a row.
struct Crossing {
    terms: Terms,
    level: Level,
    loss: u64,
}

impl std::fmt::Display for Crossing {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { terms, level, loss } = *self;
        let each = |terms: Terms| coins_each(terms.price as f64 / terms.tokens.0 as f64);
        let (deal, way, row) = match (terms.side, level.is_own) {
            (Side::Sell, false) => ("selling", "under", "a bid"),
            (Side::Sell, true) => ("selling", "under", "your own bid"),
            (Side::Buy, false) => ("buying", "over", "an ask"),
            (Side::Buy, true) => ("buying", "over", "your own ask"),
        };
        write!(f, "{deal} at {} coin per KST is {way} {row} of {}", each(terms), each(level.rate))?;
        let sum = Units::from(loss).named(Asset::COIN);
        match (loss, level.is_own) {
            (0, _) => Ok(()),
            (_, true) => write!(f, ", so anyone could take both and keep {sum}"),
            (_, false) => {
                write!(f, ", and {deal} at once would leave you {sum} more before the fee")
            }
        }
    }
}

impl BestRows {
    pub fn read(gossip: &Gossip, now: Duration) -> Self {
        Self::corrected(gossip, now, Some)
    }

    /// The same for a caller that knows more of some rows than the book does.
    pub(crate) fn corrected<'a>(
        gossip: &'a Gossip,
        now: Duration,
        correct: impl Fn(Row<'a>) -> Option<Row<'a>>,
    ) -> Self {
        let (restaking, is_hidden) = (gossip.restaking(now), gossip.hidden());
        let side = |side| {
            let standing = gossip.book().public_rows(side, now).map(|row| (row, None));
            let returning = restaking
                .iter()
                .flat_map(|&(held, until)| held.rows(side, now).map(move |row| (row, Some(until))));
            let open = standing.chain(returning);
            let open = open.filter(|(row, _)| !row.is_own && !is_hidden(row));
            let mut rows =
                Vec::from_iter(open.filter_map(|(row, until)| Some((correct(row)?, until))));
            rows.sort_unstable_by(|a, b| best_first(&a.0, &b.0));
            rows.into_iter().map(|(Row { rate, least, most, .. }, restaked_by)| Level {
                rate,
                least,
                most,
                is_own: false,
                restaked_by,
            })
        };
        let levels = side(Side::Sell).chain(side(Side::Buy)).collect();
        let asks = gossip.book().public_rows(Side::Sell, now);
        let own = asks.filter(|row| row.is_own && row.id.quote.is_none());
        let own_offers =
            own.map(|row| (row.rate, is_hidden(&row).then_some(row.id.outpoint))).collect();
        let (is_known, is_heard) = (gossip.knows_best(1, now), gossip.has_heard_book());
        Self { levels, own_offers, is_known, is_heard }
    }

    /// For an order that has heard of every row within its limit, if only from providers.
    pub(crate) fn known(self) -> Self {
        Self { is_known: true, ..self }
    }

    /// Adds other traders' rows that the book hides or lacks.
    pub(crate) fn with(mut self, rows: impl Iterator<Item = Terms>) -> Self {
        self.levels.extend(rows.map(|rate| Level { is_own: false, ..Level::own(rate) }));
        self
    }

    /// The mean price of one token in the best rows of `side`, as far as they hold `tokens`.
    pub fn unit_price(&self, side: Side, tokens: Tokens) -> Option<f64> {
        let (mut left, mut sum) = (tokens.0, 0.0);
        for Level { rate, most, .. } in self.levels.iter().filter(|it| it.rate.side == side) {
            let part = left.min(most.0);
            left -= part;
            sum += part as f64 * rate.price as f64 / rate.tokens.0 as f64;
        }
        (sum > 0.0).then(|| sum / (tokens.0 - left) as f64)
    }

    /// Whether a new bid crosses an ask, which may be an offer that is already taken.
    pub fn has_ask_under(&self, listed: &Relisting) -> bool {
        let own = self.own_offers.iter().map(|&(rate, _)| Level::own(rate));
        let mut asks =
            self.levels.iter().copied().chain(own).filter(|it| it.rate.side == Side::Sell);
        asks.any(|ask| listed.added.iter().any(|&bid| ask.is_crossed_by(bid)))
    }

    /// Until when to wait for makers to list again, if the last block has taken out rows that `new`
    /// listings would cross. They may have been filled in that block.
    pub fn settled_by(&self, new: &[Terms]) -> Option<Duration> {
        let crossed = self.levels.iter().filter(|it| new.iter().any(|&new| it.is_crossed_by(new)));
        crossed.filter_map(|level| level.restaked_by).max()
    }

    /// Refuses new listings that would give away more than a swap's fee, or that may do so unseen. A
    /// crumb at a fine price must not block them.
    pub fn check(&self, wallet: &Wallet, listed: &Relisting) -> Result<(), Error> {
        let fee = wallet.fee_rate(None)?.min(CROSSING_FEE_KVB) * LIVE_VBYTES / 1000;
        match self.worst(&listed.added, &[&listed.kept[..], &listed.eased].concat()) {
            Some(crossing) if crossing.loss > fee => Err(Error::Crossed(crossing.to_string())),
            _ if self.is_heard || listed.only_backs_off() => Ok(()),
            _ => Err(Error::BookUnknown),
        }
    }

    /// The same for listings that are then placed. The wallet learns which of its offers were left out.
    pub fn admit(&self, wallet: &mut Wallet, listed: &Relisting) -> Result<(), Error> {
        self.check(wallet, listed)?;
        if listed.added.iter().any(|terms| terms.side == Side::Buy) {
            wallet.write_off_offers(&Vec::from_iter(self.own_offers.iter().filter_map(|it| it.1)));
        }
        Ok(())
    }

    /// Tells a preview whether [`BestRows::check`] would refuse it, and of any smaller crossing.
    pub fn advise(&self, wallet: &Wallet, listed: &Relisting, preview: &mut Preview) {
        preview.crosses = self.check(wallet, listed).is_err();
        self.warn(listed, &mut preview.advice);
    }

    pub(crate) fn warn(&self, listed: &Relisting, advice: &mut Advice) {
        let priced = [&listed.added[..], &listed.eased].concat();
        if !self.is_known && !priced.is_empty() {
            advice.warn(UNKNOWN.into());
        }
        let mut taken = self.own_offers.iter().filter(|(_, taken)| taken.is_some());
        if taken.any(|&(ask, _)| priced.iter().any(|&bid| Level::own(ask).is_crossed_by(bid))) {
            advice.warn(AWAITS_SALE.into());
        }
        if let Some(crossing) = self.worst(&priced, &listed.kept) {
            advice.warn(format!("Check the price: {crossing}."));
        }
    }

    /// The row to which the `new` listings together give away most, alone or on top of the `old` ones.
    fn worst(&self, new: &[Terms], old: &[Terms]) -> Option<Crossing> {
        let mut old = old.to_vec();
        for (taken, _) in self.own_offers.iter().filter(|(_, taken)| taken.is_some()) {
            old.iter().position(|kept| kept == taken).map(|place| old.swap_remove(place));
        }
        let all = || old.iter().chain(new);
        // The book may not have the wallet's own listings yet, or may still have their old prices.
        let own = all().map(|&rate| Level::own(rate));
        let crossings = self.levels.iter().copied().chain(own).filter_map(|level| {
            let terms = *level.crossers(new.iter()).first()?;
            let added = level.loss(all()).saturating_sub(level.loss(old.iter()));
            Some(Crossing { terms, level, loss: added.max(level.loss(new.iter())) })
        });
        crossings.rev().max_by_key(|crossing| crossing.loss)
    }
}
