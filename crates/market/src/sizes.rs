//! Keeps an order's few swaps for the rows that can finish it.
//!
//! The best rows may be small lots. An order that took them one by one would run out of swaps, or be left
//! with a rest that no larger lot fits, while the book had all that it wanted.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};

use kestrel_ledger::Tokens;

use crate::limits::{PLANNED_SIZES, PLANNING_STEPS};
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
    /// Those of which an order may take a part.
    divisible: Vec<Size>,
    /// Whether some mix finishes the order after a whole lot of each size.
    finishes: RefCell<BTreeMap<Tokens, bool>>,
    steps_left: Cell<usize>,
}

/// How far an order gets that begins with some row.
#[derive(Clone, Copy)]
pub(crate) struct Outlook {
    pub tokens: u64,
    /// Whether it ends short for lack of swaps, and not of rows.
    pub is_cramped: bool,
    /// Whether it finishes only by a mix that pays no heed to prices.
    is_mixed: bool,
}

impl Sizes {
    pub fn new<'a>(rows: impl Iterator<Item = &'a Row<'a>>, wanted: Tokens, swaps: usize) -> Self {
        let mut rows = Vec::from_iter(rows);
        rows.sort_unstable_by(|a, b| best_first(a, b));
        Self::of(rows.iter().map(|row| (row.most, row.least, row.id)).collect(), wanted, swaps)
    }

    fn of(best_first: Vec<Size>, wanted: Tokens, swaps: usize) -> Self {
        let mut largest_first = best_first.clone();
        largest_first.sort_unstable_by(|a, b| b.cmp(a));
        let divisible =
            best_first.iter().filter(|(most, least, _)| least < most).copied().collect();
        let (finishes, steps_left) = (RefCell::default(), Cell::new(PLANNING_STEPS));
        Self { best_first, largest_first, wanted, swaps, divisible, finishes, steps_left }
    }

    /// Whether an order that begins with this fill gets as far as the chosen one, and needs no mix that it spares.
    pub fn gets_as_far(&self, first: RowId, tokens: Tokens, chosen: Outlook) -> bool {
        self.after(first, tokens, chosen.is_mixed).tokens >= chosen.tokens
    }

    /// It goes on with the best rows, with the largest, or else with any mix that finishes it, if it `may_mix`.
    /// So an order that the best would finish takes those.
    fn after(&self, first: RowId, tokens: Tokens, may_mix: bool) -> Outlook {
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
            Outlook {
                tokens: self.wanted.0 - left,
                is_cramped: left > 0 && swaps == 0,
                is_mixed: false,
            }
        };
        let greedy = [&self.best_first, &self.largest_first].map(|rows| go_on(rows));
        let greedy = std::cmp::max_by_key(greedy[0], greedy[1], |it| it.tokens);
        let search = || self.has_mix(0, self.wanted.0 - tokens.0, &mut vec![first]);
        let finishes = || match self.is_whole_lot(first, tokens) {
            true => *self.finishes.borrow_mut().entry(tokens).or_insert_with(search),
            false => search(),
        };
        match may_mix && greedy.tokens < self.wanted.0 && finishes() {
            true => Outlook { tokens: self.wanted.0, is_cramped: false, is_mixed: true },
            false => greedy,
        }
    }

    fn is_whole_lot(&self, row: RowId, tokens: Tokens) -> bool {
        self.largest_first.binary_search_by(|it| (tokens, tokens, row).cmp(it)).is_ok()
    }

    /// Whether some of the rows from that place among the largest on, and then perhaps a part of any row,
    /// make up just the tokens that are `left` after those that are `taken`.
    fn has_mix(&self, from: usize, left: u64, taken: &mut Vec<RowId>) -> bool {
        let swaps = (self.swaps - taken.len()) as u64;
        if left == 0 || swaps == 0 {
            return left == 0;
        }
        let mut parts = self.divisible.iter().take_while(|_| self.step());
        if parts.any(|(most, least, id)| (least.0..=most.0).contains(&left) && !taken.contains(id))
        {
            return true;
        }
        let largest_part = self.divisible.iter().take_while(|_| self.step()).map(|it| it.0.0).max();
        let mut place = from.max(self.largest_first.partition_point(|it| it.0.0 > left));
        while let Some(&(most, least, id)) = self.largest_first.get(place).filter(|_| self.step()) {
            let last = largest_part.unwrap_or(0).max(most.0);
            if most.0.saturating_mul(swaps - 1).saturating_add(last) < left {
                break;
            }
            place += 1;
            if !taken.contains(&id) {
                taken.push(id);
                if self.has_mix(place, left - most.0, taken) {
                    return true;
                }
                taken.pop();
                // Rows of one size are alike.
                place = self.largest_first.partition_point(|it| (it.0, it.1) >= (most, least));
            }
        }
        false
    }

    /// False once the search has had its share of time.
    fn step(&self) -> bool {
        self.steps_left.replace(self.steps_left.get().saturating_sub(1)) > 0
    }

    /// The place of the first of some fills after which the order gets furthest. They come best first.
    /// A mix is the last resort, since dear lots could otherwise make an order worse merely by being listed.
    pub fn choose(&self, fills: &[(RowId, Tokens)]) -> Option<(usize, Outlook)> {
        let plain = self.furthest(fills, false);
        plain.filter(|(_, it)| it.tokens == self.wanted.0).or_else(|| self.furthest(fills, true))
    }

    fn furthest(&self, fills: &[(RowId, Tokens)], may_mix: bool) -> Option<(usize, Outlook)> {
        let largest = fills.iter().map(|(_, tokens)| *tokens).max()?;
        let (mut tried, mut best) = (BTreeSet::new(), None::<(usize, Outlook)>);
        for (place, &(row, tokens)) in fills.iter().enumerate() {
            let is_whole = self.is_whole_lot(row, tokens);
            // Lots of one size are alike, and a book with every size must not take long.
            if is_whole && !tried.insert(tokens) || tried.len() > PLANNED_SIZES && tokens < largest
            {
                continue;
            }
            let outlook = self.after(row, tokens, may_mix);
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

#[cfg(test)]
mod tests {
    use bitcoin::hashes::Hash;
    use bitcoin::{OutPoint, Txid};

    use super::*;

    #[test]
    fn a_cheap_lot_that_only_dear_ones_complete_is_passed_over_for_those_that_finish_by_themselves()
    {
        let id = |nth| RowId { outpoint: OutPoint::new(Txid::all_zeros(), nth), quote: None };
        let lots = (0..).zip([30, 50, 50, 40, 30]);
        let rows = Vec::from_iter(lots.map(|(nth, size)| (Tokens(size), Tokens(size), id(nth))));
        let fills = Vec::from_iter(rows.iter().map(|&(most, _, id)| (id, most)));
        assert_eq!(Sizes::of(rows, Tokens(100), 4).choose(&fills).unwrap().0, 1);
    }

    /// Every book of five lots with these sizes, and every amount.
    #[test]
    fn an_order_is_finished_whenever_some_lots_make_up_its_amount() {
        let id = |nth| RowId { outpoint: OutPoint::new(Txid::all_zeros(), nth), quote: None };
        for (book, wanted) in (0..4_usize.pow(5)).flat_map(|it| (13..40).map(move |n| (it, n))) {
            let size = |nth: u32| Tokens([4, 5, 9, 13][book >> (2 * nth) & 3]);
            let rows = Vec::from_iter((0..5).map(|nth| (size(nth), size(nth), id(nth))));
            let sum = |mix: u32| {
                (0..5).filter(|nth| mix >> nth & 1 == 1).map(|it| size(it).0).sum::<u64>()
            };
            let can = (0..32_u32).any(|mix| mix.count_ones() <= 4 && wanted == sum(mix));
            let fills = Vec::from_iter(rows.iter().map(|&(most, _, id)| (id, most)));
            let (_, outlook) = Sizes::of(rows, Tokens(wanted), 4).choose(&fills).unwrap();
            assert_eq!(outlook.tokens == wanted, can, "{fills:?} {wanted}");
        }
    }
}
