//! Reading several tables as one.

use super::{Record, Table};
use crate::error::Result;
use crate::limits::PAGE_BYTES;

/// A record that straddles two reads has its first page checked twice, so long reads take several.
const READ_AHEAD_PAGES: usize = 8;

/// The records of some tables in order, with the weights of equal facts added up.
pub struct Merge<'a, R> {
    cursors: Vec<Cursor<'a, R>>,
    /// The key of each cursor's next record, side by side so that finding the least is quick.
    keys: Vec<u64>,
    /// The last fact that several tables had.
    total: R,
}

/// Never empty: a cursor that runs out is removed.
struct Cursor<'a, R> {
    table: &'a Table,
    checked: &'a [R],
    /// The position after `checked`.
    next: usize,
}

impl<'a, R: Record> Cursor<'a, R> {
    /// Checks the records in the next few pages. Returns false at the table's end.
    #[inline(never)]
    fn refill(&mut self, pages: usize) -> Result<bool> {
        let start = self.table.section(R::SECTION).start + self.next * size_of::<R>();
        let bytes = (start + size_of::<R>()).next_multiple_of(PAGE_BYTES)
            + (pages - 1) * PAGE_BYTES
            - start;
        let end = self.table.count::<R>(R::SECTION).min(self.next + bytes / size_of::<R>());
        self.checked = self.table.items(R::SECTION, self.next..end)?;
        self.next = end;
        Ok(!self.checked.is_empty())
    }
}

impl<'a, R: Record> Merge<'a, R> {
    /// Starts at the first record that is not before `from`.
    pub fn new(tables: &[&'a Table], from: Option<&R>) -> Result<Self> {
        let mut merge = Merge { cursors: Vec::new(), keys: Vec::new(), total: R::new_zeroed() };
        for &table in tables {
            let all = 0..table.count::<R>(R::SECTION);
            let seek = |from| table.partition_point(all, |record: &R| record.order(from).is_lt());
            let mut cursor = Cursor::<R> { table, checked: &[], next: from.map_or(Ok(0), seek)? };
            if cursor.refill(1)? {
                merge.keys.push(cursor.checked[0].key());
                merge.cursors.push(cursor);
            }
        }
        Ok(merge)
    }

    /// The next fact whose weights don't cancel, and a table that it came from.
    #[inline]
    pub fn next(&mut self) -> Result<Option<(&R, &'a Table)>> {
        while !self.keys.is_empty() {
            let (mut least, mut least_key, mut tied) = (0, self.keys[0], false);
            for (at, &key) in self.keys.iter().enumerate().skip(1) {
                tied = (key == least_key) | (tied & (key > least_key));
                least = std::hint::select_unpredictable(key < least_key, at, least);
                least_key = least_key.min(key);
            }
            let table = self.cursors[least].table;
            if !tied {
                return Ok(Some((self.take(least)?, table)));
            }
            self.take_tied(least, least_key)?;
            if !self.total.is_void() {
                return Ok(Some((&self.total, table)));
            }
        }
        Ok(None)
    }

    /// Makes `total` of the least fact with this key, from every cursor that has it. `first` is the
    /// first with the key.
    fn take_tied(&mut self, first: usize, key: u64) -> Result<()> {
        let (mut least, mut holder): (&'a R, _) = (&self.cursors[first].checked[0], first);
        for at in first + 1..self.keys.len() {
            if self.keys[at] == key && self.cursors[at].checked[0].fact() < least.fact() {
                (least, holder) = (&self.cursors[at].checked[0], at);
            }
        }
        self.total = *least;
        // Backwards, because taking a cursor's last record moves the later ones.
        for at in (holder + 1..self.keys.len()).rev() {
            if self.keys[at] == key && self.cursors[at].checked[0].fact() == least.fact() {
                let same = self.take(at)?;
                self.total.add_weight(same);
            }
        }
        self.take(holder).map(drop)
    }

    #[inline(always)]
    fn take(&mut self, at: usize) -> Result<&'a R> {
        let cursor = &mut self.cursors[at];
        let record = &cursor.checked[0];
        cursor.checked = &cursor.checked[1..];
        if !cursor.checked.is_empty() || cursor.refill(READ_AHEAD_PAGES)? {
            self.keys[at] = cursor.checked[0].key();
        } else {
            self.cursors.swap_remove(at);
            self.keys.swap_remove(at);
        }
        Ok(record)
    }
}
