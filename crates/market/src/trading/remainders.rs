//! What is left of the rows that a limit order has traded with.
//!
//! The book still shows them as they were. And a row shows only what one swap can take, so a quote may
//! have more. That counts as offered until its maker says otherwise.

use std::collections::BTreeMap;

use kestrel_ledger::Tokens;
use kestrel_wallet::Quote;

use crate::{Fill, Row, RowId, Source};

#[derive(Default)]
pub(super) struct Remainders(BTreeMap<RowId, Remainder>);

#[derive(Default)]
struct Remainder {
    traded: u64,
    left: Option<Quote>,
}

impl Remainders {
    /// Counts a swap that a dry run has planned. Only the order can ask the maker for more.
    pub fn note_planned(&mut self, fill: &Fill) {
        self.0.entry(fill.row).or_default();
    }

    /// Counts a swap, and gives the most that its quote can have left, if that is worth `dust`.
    pub fn note_swap(&mut self, fill: &Fill, dust: u64) -> Option<Quote> {
        let remainder = self.0.entry(fill.row).or_default();
        remainder.traded += fill.terms.tokens.0;
        let Source::Live(stall) = &fill.source else { return None };
        let quote = *stall.quote(fill.row.quote?)?;
        let most = Tokens(quote.rate.tokens.0.saturating_sub(remainder.traded));
        // The maker's least part shrinks with what is left, which only the maker knows.
        let left = Quote { least: Tokens(1), most, ..quote };
        remainder.left = (quote.rate.part(most).price >= dust).then_some(left);
        remainder.left
    }

    /// Whether the order has traded with this row before.
    pub fn has(&self, row: RowId) -> bool {
        self.0.contains_key(&row)
    }

    /// Takes a maker's word on what a row has left.
    pub fn settle(&mut self, row: RowId, left: Option<Quote>) {
        self.0.entry(row).or_default().left = left;
    }

    /// A row of the book as it now stands.
    pub fn correct<'a>(&self, row: Row<'a>) -> Option<Row<'a>> {
        let Some(remainder) = self.0.get(&row.id) else { return Some(row) };
        remainder.left.map(|Quote { rate, least, most, .. }| Row { rate, least, most, ..row })
    }
}
