//! Keeps a trader from listing at a price that the other side of the book already beats.
//!
//! Nothing matches listings with each other. So whoever takes both sides of a crossed book keeps the
//! difference, at the cost of the trader who listed last.

use std::time::Duration;

use kestrel_ledger::Tokens;
use kestrel_wallet::api::{Outcome, Preview, Units};
use kestrel_wallet::{Asset, Error, LadderPlan, Side, Terms, Wallet};

use crate::limits::{BEST_LISTINGS, LIVE_VBYTES};
use crate::{Gossip, RowId, coins_each};

const UNKNOWN: &str = "The node has not heard the book yet, and can't compare your price with it.";

/// Other traders' best rows on both sides, copied so that they can be used without the book's lock.
#[derive(Clone, Debug)]
pub struct BestRows {
    levels: Vec<Level>,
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
}

impl Level {
    /// The base coin that listing on `terms` gives away, for the tokens that this row would trade.
    fn loss(&self, terms: Terms) -> u64 {
        let tokens =
            if self.least <= terms.tokens { self.most.min(terms.tokens) } else { Tokens::ZERO };
        self.rate.part(tokens).price.abs_diff(terms.part(tokens).price)
    }
}

struct Crossing {
    text: String,
    /// Whether the loss is more than a swap's fee. A crumb at a fine price must not block a listing.
    is_costly: bool,
}

impl BestRows {
    pub fn read(gossip: &Gossip, now: Duration) -> Self {
        Self::among(gossip, now, |_| true)
    }

    pub(crate) fn among(gossip: &Gossip, now: Duration, counts: impl Fn(RowId) -> bool) -> Self {
        let side = |side| {
            let rows = gossip
                .book()
                .sorted_rows(side, now)
                .into_iter()
                .filter(|row| !row.is_own && counts(row.id));
            rows.take(BEST_LISTINGS).map(|row| Level {
                rate: row.rate,
                least: row.least,
                most: row.most,
                is_own: false,
            })
        };
        let levels = side(Side::Sell).chain(side(Side::Buy)).collect();
        Self { levels, is_known: gossip.knows_best(1, now), is_heard: gossip.has_heard_book() }
    }

    /// No other trader's rows, so that a price is compared with the wallet's own listings alone.
    pub(crate) const NONE: Self = Self { levels: Vec::new(), is_known: true, is_heard: true };

    pub fn is_heard(&self) -> bool {
        self.is_heard
    }

    /// Refuses a quote on `terms` that would give away more than a swap's fee, or that may do so unseen.
    pub fn check(&self, wallet: &Wallet, terms: Terms) -> Result<(), Error> {
        self.check_offer(wallet, terms)?;
        self.is_heard.then_some(()).ok_or(Error::BookUnknown)
    }

    /// The same for a new ladder, which may not cross itself either.
    pub fn check_ladder(&self, wallet: &Wallet, plan: &LadderPlan) -> Result<(), Error> {
        let crossings = plan
            .advancing
            .iter()
            .filter_map(|&terms| self.crossing_beside(wallet, &plan.listed, terms));
        match { crossings }.find(|crossing| crossing.is_costly) {
            Some(crossing) => Err(Error::Crossed(crossing.text)),
            None if self.is_heard || plan.advancing.is_empty() => Ok(()),
            None => Err(Error::BookUnknown),
        }
    }

    /// Adds to a ladder's preview what [`BestRows::check_ladder`] would say.
    pub fn advise_on_ladder(&self, wallet: &Wallet, plan: &LadderPlan, preview: &mut Preview) {
        let Err(refusal) = self.check_ladder(wallet, plan) else { return };
        preview.crosses = true;
        preview.advice.warn(match refusal {
            Error::Crossed(text) => format!("Check the price: {text}."),
            _ => UNKNOWN.into(),
        });
    }

    /// As [`BestRows::check`], by the rows at hand. An offer can be sold as text, so peers that withhold the book must not stop it.
    pub fn check_offer(&self, wallet: &Wallet, terms: Terms) -> Result<(), Error> {
        let costly = self.crossing(wallet, terms).filter(|crossing| crossing.is_costly);
        costly.map_or(Ok(()), |crossing| Err(Error::Crossed(crossing.text)))
    }

    /// Adds to the preview of a listing what [`BestRows::check`] would say, and any smaller crossing.
    pub fn advise(&self, wallet: &Wallet, mut preview: Preview) -> Outcome {
        let side = if preview.tokens.0 > 0 { Side::Buy } else { Side::Sell };
        let terms = Terms::new(side, Units(preview.tokens.0.abs()), Units(preview.coin.0.abs()));
        if !self.is_known {
            preview.advice.warn(UNKNOWN.into());
            // Only an offer has a transaction.
            preview.crosses = !self.is_heard && preview.psbt.is_none();
        }
        if let Some(crossing) = terms.ok().and_then(|terms| self.crossing(wallet, terms)) {
            preview.advice.warn(format!("Check the price: {}.", crossing.text));
            preview.crosses |= crossing.is_costly;
        }
        Outcome::Preview(preview)
    }

    fn crossing(&self, wallet: &Wallet, terms: Terms) -> Option<Crossing> {
        self.crossing_beside(wallet, &wallet.listed_terms(), terms)
    }

    fn crossing_beside(&self, wallet: &Wallet, own: &[Terms], terms: Terms) -> Option<Crossing> {
        // The book may not have the wallet's own listings yet, or may still have their old prices.
        let own = own.iter().map(|&rate| Level {
            rate,
            least: Tokens(1),
            most: rate.tokens,
            is_own: true,
        });
        let is_crossed = |level: &Level| {
            level.rate.side != terms.side
                && level.rate.price > 0
                && level.rate.cmp_for_taker(terms.mirrored()).is_lt()
        };
        let crossed = self.levels.iter().copied().chain(own).filter(is_crossed);
        let level = crossed.rev().max_by_key(|level| level.loss(terms))?;

        let each = |terms: Terms| coins_each(terms.price as f64 / terms.tokens.0 as f64);
        let (deal, way, row) = match (terms.side, level.is_own) {
            (Side::Sell, false) => ("selling", "under", "a bid"),
            (Side::Sell, true) => ("selling", "under", "your own bid"),
            (Side::Buy, false) => ("buying", "over", "an ask"),
            (Side::Buy, true) => ("buying", "over", "your own ask"),
        };
        let loss = level.loss(terms);
        let sum = Units::from(loss).named(Asset::COIN);
        let effect = match (loss, level.is_own) {
            (0, _) => String::new(),
            (_, true) => format!(", so anyone could take both and keep {sum}"),
            (_, false) => format!(", and {deal} at once would leave you {sum} more before the fee"),
        };
        let (ours, theirs) = (each(terms), each(level.rate));
        let fee = wallet.fee_rate(None).unwrap_or(0).saturating_mul(LIVE_VBYTES) / 1000;
        Some(Crossing {
            text: format!("{deal} at {ours} coin per KST is {way} {row} of {theirs}{effect}"),
            is_costly: loss > fee,
        })
    }
}
