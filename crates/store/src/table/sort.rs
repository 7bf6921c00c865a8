//! Putting the rows of some blocks into a table's order.

use std::hint::black_box;

use super::record::Bucket;
use super::{BATCH, Record, Row};
use crate::error::Result;

/// Only keys and references are sorted, which is quick and takes a fraction of the memory.
pub type Keyed<'a> = (u64, &'a Row);

/// Visits the rows that share a key, for each key in order.
#[inline]
pub fn for_each_key(rows: Vec<Keyed>, mut visit: impl FnMut(&[Keyed]) -> Result<()>) -> Result<()> {
    let rows = sorted_by_even_key(rows, |&(key, _)| key);
    let (mut done, mut fetched) = (0, 0);
    for tied in rows.chunk_by(|a, b| a.0 == b.0) {
        if done >= fetched {
            // The changes lie all over memory. Reading a batch at once overlaps the cache misses.
            fetched = rows.len().min(done + BATCH);
            black_box(rows[done..fetched].iter().fold(0, |sum, (_, row)| sum ^ row.touch()));
        }
        done += tied.len();
        visit(tied)?;
    }
    Ok(())
}

/// Appends, in order, the total of each fact that does not cancel among rows of one key.
#[inline]
pub fn add_totals<R: Record>(tied: &[Keyed], totals: &mut Vec<R>) {
    if let [(key, only)] = tied {
        return totals.push(R::of(*key, only));
    }
    let start = totals.len();
    totals.extend(tied.iter().map(|&(key, row)| R::of(key, row)));
    totals[start..].sort_unstable_by(|a, b| a.fact().cmp(b.fact()));
    let (mut kept, mut next) = (start, start);
    while let Some(&(mut total)) = totals.get(next) {
        next += 1;
        while let Some(same) = totals.get(next).filter(|other| other.fact() == total.fact()) {
            total.add_weight(same);
            next += 1;
        }
        totals[kept] = total;
        kept += usize::from(!total.is_void());
    }
    totals.truncate(kept);
}

/// Keys are hashes, so dealing by their top bits leaves about one item in each pile. Piles that are
/// larger, by chance or by design, are sorted as usual.
fn sorted_by_even_key<T: Copy>(items: Vec<T>, key: impl Fn(&T) -> u64) -> Vec<T> {
    let pile = |item: &T| Bucket::number(key(item), items.len());
    let mut starts = vec![0u32; items.len()];
    items.iter().for_each(|item| starts[pile(item)] += 1);
    starts.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
    let mut sorted = items.clone();
    for item in &items {
        let next = &mut starts[pile(item)];
        sorted[*next as usize] = *item;
        *next += 1;
    }
    // Each start has moved on to its pile's end.
    starts.iter().fold(0, |start, &end| {
        match &mut sorted[start..end as usize] {
            [] | [_] => {}
            pile => pile.sort_unstable_by_key(&key),
        }
        end as usize
    });
    sorted
}
