//! The book as a trader sees it: asks and bids, best first.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use bitcoin::OutPoint;
use kestrel_ledger::{Tokens, unpaste};
use kestrel_wallet::{Error, Offer, Side, Terms};

use crate::book::Held;
use crate::limits::BEST_BYTES;
use crate::{Book, Listing, Stall};

/// A listing's entry and, in a sheet, the quote's number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RowId {
    pub outpoint: OutPoint,
    pub quote: Option<u64>,
}

/// Something that can be traded with.
#[derive(Clone, Copy, Debug)]
pub struct Row<'a> {
    pub id: RowId,
    /// As its maker sees it.
    pub rate: Terms,
    pub least: Tokens,
    pub most: Tokens,
    pub is_own: bool,
    pub source: Source<&'a Offer, &'a Stall>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source<O = Offer, S = Stall> {
    Standing(O),
    Live(S),
}

impl Held {
    pub(crate) fn rows(&self, side: Side, now: Duration) -> impl Iterator<Item = Row<'_>> {
        let (outpoint, is_own) = (self.listing.outpoint(), self.is_own);
        let offer = match &self.listing {
            Listing::Offer { offer, .. } if side == Side::Sell => Some(offer),
            _ => None,
        };
        let standing = offer.map(|offer| Row {
            id: RowId { outpoint, quote: None },
            rate: Terms { side, tokens: offer.tokens, price: offer.price },
            least: offer.tokens,
            most: offer.tokens,
            is_own,
            source: Source::Standing(offer),
        });
        // Counted from its arrival, so that no two clocks need agree.
        let age = now.saturating_sub(self.received).as_secs();
        let live = self.stall().into_iter().flat_map(move |stall| {
            let open = stall.quotes.iter().filter(move |quote| age < quote.seconds.into());
            open.filter(move |quote| quote.rate.side == side).map(move |quote| Row {
                id: RowId { outpoint, quote: Some(quote.id) },
                rate: quote.rate,
                least: quote.least,
                most: quote.most,
                is_own,
                source: Source::Live(stall),
            })
        });
        standing.into_iter().chain(live)
    }
}

/// A rate in the order of the book: the asks and then the bids, each with the best for a taker first.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Rate(pub Terms);

impl Ord for Rate {
    fn cmp(&self, other: &Self) -> Ordering {
        let (Self(a), Self(b)) = (*self, *other);
        a.cmp_in_book(b).then(b.tokens.cmp(&a.tokens))
    }
}

impl PartialOrd for Rate {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Listing {
    pub(crate) fn rates(&self) -> Vec<Rate> {
        match self {
            Self::Offer { offer, .. } => {
                vec![Rate(Terms { side: Side::Sell, tokens: offer.tokens, price: offer.price })]
            }
            Self::Sheet(sheet) => sheet.stall.quotes.iter().map(|quote| Rate(quote.rate)).collect(),
            Self::Spent { .. } | Self::Taken(_) => Vec::new(),
        }
    }
}

impl Book {
    /// The rows whose makers are on `side`, in no order.
    pub fn rows(&self, side: Side, now: Duration) -> Vec<Row<'_>> {
        self.shown().flat_map(|held| held.rows(side, now)).collect()
    }

    /// The same as other traders have them. They still call a maker that this node hides, whereas an
    /// offer is hidden because it is taken.
    pub(crate) fn public_rows(&self, side: Side, now: Duration) -> impl Iterator<Item = Row<'_>> {
        let sheets = self.all().filter(|held| held.stall().is_some());
        let offers = self.shown().filter(|held| held.stall().is_none());
        sheets.chain(offers).flat_map(move |held| held.rows(side, now))
    }

    /// The id that a row has now. A quote gets another when its maker lists on another stake.
    pub(crate) fn present_id(&self, row: RowId) -> RowId {
        let maker = self.kept(&row.outpoint).and_then(|held| held.maker);
        let has_quote = |held: &&Held| {
            let stall = held.stall().filter(|stall| Some(stall.maker()) == maker);
            stall.zip(row.quote).is_some_and(|(stall, quote)| stall.quote(quote).is_some())
        };
        let sheet = self.standing(&row.outpoint).into_iter().chain(self.shown()).find(has_quote);
        sheet.map_or(row, |sheet| RowId { outpoint: sheet.listing.outpoint(), ..row })
    }

    /// The rows of one side that a taker of `tokens` could trade with, best first. It looks at no
    /// more listings than it must, however large the book is.
    pub(crate) fn open_rows(
        &self,
        side: Side,
        tokens: Tokens,
        now: Duration,
    ) -> impl Iterator<Item = (Row<'_>, &Held)> {
        self.by_rate(side, now).filter_map(move |(rate, held)| {
            // No order takes an offer at price 0, and no node accepts that rate as a cut.
            let is_open = |row: &Row<'_>| row.rate == rate && rate.price > 0 && row.least <= tokens;
            Some((held.rows(side, now).find(is_open)?, held))
        })
    }

    /// The entries of the best `count` of those, and the rate of the next.
    pub(crate) fn best(
        &self,
        side: Side,
        count: usize,
        tokens: Tokens,
        now: Duration,
    ) -> (BTreeSet<OutPoint>, Option<Terms>) {
        let (mut best, mut bytes) = (BTreeSet::new(), 0);
        for (row, held) in self.open_rows(side, tokens, now) {
            if !best.contains(&row.id.outpoint) {
                bytes += held.bytes();
                if best.len() == count || bytes > BEST_BYTES {
                    return (best, Some(row.rate));
                }
                best.insert(row.id.outpoint);
            }
        }
        (best, None)
    }

    pub(crate) fn copies(&self, entries: BTreeSet<OutPoint>) -> Vec<Listing> {
        entries.iter().filter_map(|outpoint| self.kept_at(outpoint)).cloned().collect()
    }

    /// The same, with the best rate for a taker first.
    pub fn sorted_rows(&self, side: Side, now: Duration) -> Vec<Row<'_>> {
        let mut rows = self.rows(side, now);
        rows.sort_unstable_by(best_first);
        rows
    }
}

/// The order of one side's rows.
pub(crate) fn best_first(a: &Row<'_>, b: &Row<'_>) -> Ordering {
    better(a.rate, b.rate).then(b.most.cmp(&a.most)).then(a.id.cmp(&b.id))
}

/// Less if a taker would prefer `a`. Both are as their makers see them, on one side.
pub(crate) fn better(a: Terms, b: Terms) -> Ordering {
    a.cmp_for_taker(b)
}

impl fmt::Display for RowId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.outpoint)?;
        self.quote.map_or(Ok(()), |quote| write!(f, "/{quote}"))
    }
}

impl FromStr for RowId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let text = unpaste(text);
        let read = || {
            let (outpoint, quote) =
                text.split_once('/').map_or((&*text, None), |(at, quote)| (at, Some(quote)));
            Some(Self {
                outpoint: outpoint.parse().ok()?,
                quote: quote.map(str::parse).transpose().ok()?,
            })
        };
        read().ok_or_else(|| Error::BadRequest("that is not the id of a row in the book".into()))
    }
}
