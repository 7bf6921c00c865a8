//! Replay's lookups. They are bound by cache misses, so a batch goes through each step together:
//! the processor then waits for many lines at once.

use std::hint::black_box;

use kestrel_chain::OutPoint;
use kestrel_ledger::Entry;

use super::record::{Bucket, Section};
use super::{Check, Row, Table, entry_key};
use crate::error::Result;

/// Few enough that the lines fetched in one step are still in the cache for the next.
pub const BATCH: usize = 256;

/// Outpoints that no layer has mentioned so far.
pub struct Batch<'a> {
    outpoints: &'a [OutPoint],
    found: &'a mut [Option<Entry>],
    /// Keys, and positions in `outpoints`.
    open: Vec<(u64, usize)>,
}

impl<'a> Batch<'a> {
    pub fn new(outpoints: &'a [OutPoint], found: &'a mut [Option<Entry>]) -> Self {
        Batch { outpoints, found, open: outpoints.iter().map(entry_key).zip(0..).collect() }
    }

    /// Settles the outpoints that some blocks mention. `guess` gives the row that a key probably has
    /// there, and None only if it has none. `last_change` then gives the entry or its absence.
    #[inline]
    pub fn settle<'r>(
        &mut self,
        guess: impl Fn(u64) -> Option<&'r Row>,
        last_change: impl Fn(u64, &OutPoint) -> Result<Option<Option<Entry>>>,
    ) -> Result<()> {
        let guesses = self.open.iter().enumerate();
        let likely: Vec<_> =
            guesses.filter_map(|(at, &(key, _))| Some((at, guess(key)?))).collect();
        black_box(likely.iter().fold(0, |sum, (_, row)| sum ^ row.touch()));
        for &(place, _) in likely.iter().rev() {
            let (key, at) = self.open[place];
            if let Some(entry) = last_change(key, &self.outpoints[at])? {
                self.found[at] = entry;
                self.open.swap_remove(place);
            }
        }
        Ok(())
    }

    /// Settles the outpoints that `table` mentions. Tables must come newest first.
    pub fn search(&mut self, table: &Table) -> Result<()> {
        let index = table.unchecked::<Bucket>(Section::RowIndex);
        if index.is_empty() {
            return Ok(());
        }
        let number = |key| Bucket::number(key, index.len());
        black_box(self.open.iter().fold(0, |sum, &(key, _)| sum ^ index[number(key)].count));

        // The likely hits: a position in `open`, and the row to look at first.
        let (mut likely, mut count) = ([(0, 0); BATCH], 0);
        for (place, &(key, _)) in self.open.iter().enumerate() {
            let bucket = &index[number(key)];
            table.ensure(bucket)?;
            let matches = bucket.matches(key);
            likely[count] =
                (place, bucket.first.get() as usize + matches.trailing_zeros() as usize / 8);
            count += usize::from(matches != 0 || bucket.is_crowded());
        }
        let rows = table.unchecked::<Row>(Section::Rows);
        let likely_rows = likely[..count].iter().filter_map(|&(_, row)| rows.get(row));
        black_box(likely_rows.fold(0, |sum, row| sum ^ row.touch()));

        // Backwards, so that a removal moves nothing that is still to come.
        for &(place, row) in likely[..count].iter().rev() {
            let at = self.open[place].1;
            let outpoint = &self.outpoints[at];
            let last_change =
                match rows.get(row).filter(|row| row.weight > 0 && row.outpoint() == *outpoint) {
                    Some(row) => Some(Some(table.ensure(row).and_then(|()| table.decode(row))?)),
                    None => table.entry(outpoint, Check::Once)?,
                };
            if let Some(entry) = last_change {
                self.found[at] = entry;
                self.open.swap_remove(place);
            }
        }
        Ok(())
    }
}
