//! Replay's lookups. They are bound by cache misses, so a batch goes through each step together:
//! the processor then waits for many lines at once.

use std::hint::black_box;

use kestrel_chain::OutPoint;
use kestrel_ledger::Entry;

use super::line_sums::LineSums;
use super::record::{Bucket, Section};
use super::{Row, Table, entry_key};
use crate::error::Result;

/// Few enough that the lines fetched in one step are still in the cache for the next.
pub const BATCH: usize = 256;
const WORD_BITS: usize = u64::BITS as usize;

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
        let bucket = |key| &index[Bucket::number(key, index.len())];
        black_box(self.open.iter().fold(0, |sum, &(key, _)| sum ^ bucket(key).count));
        if table.pages.footer().is_some() {
            let sums =
                table.index_sums.get_or_init(|| LineSums::new(table.section(Section::RowIndex)));
            for &(key, _) in &self.open {
                sums.check(&table.pages, table.place_of(bucket(key)).start)?;
            }
        }

        // Most keys are absent, and a bit for each passes over those with no branch.
        let mut possible = [0u64; BATCH / WORD_BITS];
        for (bits, keys) in possible.iter_mut().zip(self.open.chunks(WORD_BITS)) {
            let may_have = keys.iter().map(|&(key, _)| bucket(key).may_have(key));
            *bits = may_have.rfold(0, |bits, bit| bits << 1 | u64::from(bit));
        }
        // The likely hits: a position in `open`, and the row to look at first.
        let (mut likely, mut count) = ([(0, 0); BATCH], 0);
        for (mut bits, first) in possible.into_iter().zip((0..).step_by(WORD_BITS)) {
            while bits != 0 {
                let place = first + bits.trailing_zeros() as usize;
                let (key, _) = self.open[place];
                likely[count] = (place, bucket(key).likeliest(key));
                (bits, count) = (bits & (bits - 1), count + 1);
            }
        }
        let rows = table.unchecked::<Row>(Section::Rows);
        let likely_rows = likely[..count].iter().filter_map(|&(_, row)| rows.get(row));
        black_box(likely_rows.fold(0, |sum, row| sum ^ row.touch()));

        // Backwards, so that a removal moves nothing that is still to come.
        for &(place, row) in likely[..count].iter().rev() {
            let (key, at) = self.open[place];
            let outpoint = &self.outpoints[at];
            // A row's own sum leaves out its weight, so only its page tells a creation from a damaged spend.
            let last_change =
                match rows.get(row).filter(|row| row.weight == 1 && row.outpoint() == *outpoint) {
                    Some(row) => {
                        table.pages.read(table.place_of(row))?;
                        Some(Some(table.decode(row)?))
                    }
                    None => table.entry_in(bucket(key), outpoint)?,
                };
            if let Some(entry) = last_change {
                self.found[at] = entry;
                self.open.swap_remove(place);
            }
        }
        Ok(())
    }
}
