//! Lookups by name. Like replay's, they are bound by cache misses, so a batch goes through each step together.

use std::hint::black_box;

use kestrel_chain::Name;

use super::Table;
use super::record::{Bucket, Indexed};

/// Few enough that the lines fetched in one step are still in the cache for the next.
const BATCH: usize = 64;
const LINE_BYTES: usize = 64;
/// Only a bucket that somebody has filled on purpose has more.
const FETCHED_LINES: usize = 16;

impl Table {
    /// Visits the records that have these names. No page is checked, so damage may give any records, or none.
    pub fn find_unchecked<R: Indexed>(&self, names: &[Name], mut visit: impl FnMut(&R)) {
        let (index, records) =
            (self.unchecked::<Bucket>(R::INDEX), self.unchecked::<R>(R::SECTION));
        let start = |number: usize| {
            index.get(number).map_or(records.len(), |bucket| bucket.first.get() as usize)
        };
        let name_of = |record: &R| Name::of_key(record.key());
        for names in names.chunks(BATCH) {
            let mut near: [&[R]; BATCH] = [&[]; BATCH];
            for (near, name) in near.iter_mut().zip(names) {
                let [first, last] = name.keys().map(|key| Bucket::number(key, index.len()));
                *near = records.get(start(first)..start(last + 1)).unwrap_or_default();
            }
            let mut sum = 0;
            for bytes in near.map(zerocopy::IntoBytes::as_bytes) {
                let lines = bytes.len().div_ceil(LINE_BYTES).min(FETCHED_LINES);
                sum = (0..lines).fold(sum, |sum, line| sum ^ bytes[line * LINE_BYTES]);
            }
            black_box(sum);
            for (near, &name) in near.iter().zip(names) {
                let from = near.partition_point(|record| name_of(record) < name);
                near[from..]
                    .iter()
                    .take_while(|record| name_of(record) == name)
                    .for_each(&mut visit);
            }
        }
    }
}
