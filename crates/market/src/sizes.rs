//! Keeps an order's few swaps for the rows that can finish it.
//!
//! The best rows may be small lots. An order that took them one by one would run out of swaps, or be left
//! with a rest that no larger lot fits, while the book had all that it wanted.

use std::collections::BTreeSet;

use kestrel_ledger::Tokens;

use crate::limits::PLANNED_SIZES;
use crate::row::best_first;
use crate::{Row, RowId};

/// The most and the least of a row.
type Size = (Tokens, Tokens, RowId);

pub(crate) struct Sizes {
    /// The rows that the order may use.
    best_first: Vec<Size>,
    largest_first: Vec<Size>,
    wanted: Tokens,
    swaps: usize,
}

/// How far an order gets that begins with some row.
#[derive(Clone, Copy)]
pub(crate) struct Outlook {
    pub tokens: u64,
    /// Whether it ends short for lack of swaps, and not of rows.
    pub is_cramped: bool,
}

impl Sizes {
    pub fn new<'a>(rows: impl Iterator<Item = &'a Row<'a>>, wanted: Tokens, swaps: usize) -> Self {
        let mut rows = Vec::from_iter(rows);
        rows.sort_unstable_by(|a, b| best_first(a, b));
        let best_first = Vec::from_iter(rows.iter().map(|row| (row.most, row.least, row.id)));
        let mut largest_first = best_first.clone();
        largest_first.sort_unstable_by(|a, b| b.cmp(a));
        Self { best_first, largest_first, wanted, swaps }
    }

    /// It goes on with the best rows or with the largest. So an order that the best would finish takes those.
    pub fn after(&self, first: RowId, tokens: Tokens) -> Outlook {
        let go_on = |rows: &[Size]| {
            let (mut left, mut swaps) = (self.wanted.0 - tokens.0, self.swaps - 1);
            for &(most, least, id) in rows {
                if left == 0 || swaps == 0 {
                    break;
                }
                if id != first && least.0 <= left {
                    (left, swaps) = (left - most.0.min(left), swaps - 1);
                }
            }
            Outlook { tokens: self.wanted.0 - left, is_cramped: left > 0 && swaps == 0 }
        };
        std::cmp::max_by_key(go_on(&self.best_first), go_on(&self.largest_first), |it| it.tokens)
    }

    /// The place of the first of some fills after which the order gets furthest. They come best first.
    pub fn choose(&self, fills: &[(RowId, Tokens)]) -> Option<(usize, Outlook)> {
        let largest = fills.iter().map(|(_, tokens)| *tokens).max()?;
        let (mut tried, mut best) = (BTreeSet::new(), None::<(usize, Outlook)>);
        for (place, &(row, tokens)) in fills.iter().enumerate() {
            let is_whole =
                self.largest_first.binary_search_by(|it| (tokens, tokens, row).cmp(it)).is_ok();
            // Lots of one size are alike, and a book with every size must not take long.
            if is_whole && !tried.insert(tokens) || tried.len() > PLANNED_SIZES && tokens < largest
            {
                continue;
            }
            let outlook = self.after(row, tokens);
            if best.is_none_or(|(_, best)| best.tokens < outlook.tokens) {
                best = Some((place, outlook));
            }
            if outlook.tokens == self.wanted.0 {
                break;
            }
        }
        best
    }
}
