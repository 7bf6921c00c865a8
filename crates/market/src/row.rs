//! The book as a trader sees it: asks and bids, best first.

use std::cmp::Ordering;
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use bitcoin::OutPoint;
use kestrel_ledger::{Tokens, unpaste};
use kestrel_wallet::{Error, Offer, Side, Terms};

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

impl Book {
    /// The rows whose makers are on `side`, in no order.
    pub fn rows(&self, side: Side, now: Duration) -> Vec<Row<'_>> {
        let mut rows = Vec::new();
        for held in self.shown() {
            let (outpoint, is_own) = (held.listing.outpoint(), held.is_own);
            match &held.listing {
                Listing::Offer { offer, .. } if side == Side::Sell => rows.push(Row {
                    id: RowId { outpoint, quote: None },
                    rate: Terms { side, tokens: offer.tokens, price: offer.price },
                    least: offer.tokens,
                    most: offer.tokens,
                    is_own,
                    source: Source::Standing(offer),
                }),
                Listing::Sheet(sheet) => {
                    // Counted from its arrival, so that no two clocks need agree.
                    let age = now.saturating_sub(held.received).as_secs();
                    let open = sheet.stall.quotes.iter().filter(|quote| age < quote.seconds.into());
                    rows.extend(open.filter(|quote| quote.rate.side == side).map(|quote| Row {
                        id: RowId { outpoint, quote: Some(quote.id) },
                        rate: quote.rate,
                        least: quote.least,
                        most: quote.most,
                        is_own,
                        source: Source::Live(&sheet.stall),
                    }));
                }
                _ => {}
            }
        }
        rows
    }

    /// The same, with the best rate for a taker first.
    pub fn sorted_rows(&self, side: Side, now: Duration) -> Vec<Row<'_>> {
        let mut rows = self.rows(side, now);
        rows.sort_unstable_by(|a, b| {
            better(a.rate, b.rate).then(b.most.cmp(&a.most)).then(a.id.cmp(&b.id))
        });
        rows
    }
}

/// Less if a taker would prefer `a`. Both are as their makers see them, on one side.
pub(crate) fn better(a: Terms, b: Terms) -> Ordering {
    let times = |terms: Terms, other: Terms| u128::from(terms.price) * u128::from(other.tokens.0);
    let cheaper = times(a, b).cmp(&times(b, a));
    if a.side == Side::Sell { cheaper } else { cheaper.reverse() }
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
