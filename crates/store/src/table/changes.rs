//! One block's changes as rows, in the order that replay gave them.

use std::sync::OnceLock;

use bytes::Bytes;
use kestrel_ledger::{Delta, Entry, Owner};
use twox_hash::XxHash3_64;
use zerocopy::{FromBytes, IntoBytes};

use super::{Pages, Row};
use crate::error::Result;

/// Tags compared at once.
const SCANNED_TAGS: usize = 64;
/// An owner with this many rows in a block has its total remembered, if one of the places is free.
const BUSY_ROWS: usize = 8;
const BUSY_OWNERS: usize = 8;

/// The rows of the spent entries, and then of the created ones. They may lie in a mapped file.
pub struct Changes {
    rows: Pages,
    spent: usize,
    sum: u64,
    /// A [`tag`] for each row, so that a balance need not wait for the rows to be sorted.
    owners: Box<[u16]>,
    /// Checking a busy owner's rows at every call would double the time of its balance.
    busy: Box<[OnceLock<(Owner, i64)>; BUSY_OWNERS]>,
}

impl Changes {
    /// `place` may give a copy of the rows that takes no private memory.
    pub fn new(delta: &Delta, place: impl FnOnce(&[u8]) -> Option<Bytes>) -> Changes {
        let count = delta.spent.len() + delta.created.len();
        let mut rows = Vec::with_capacity(count * size_of::<Row>());
        let mut owners = Vec::with_capacity(count);
        for (changes, weight) in [(&delta.spent, -1), (&delta.created, 1)] {
            for (outpoint, entry) in changes {
                rows.extend_from_slice(Row::new(outpoint, entry, weight).as_bytes());
                owners.push(tag(&entry.owner));
            }
        }
        let sum = XxHash3_64::oneshot(&rows);
        let rows = place(&rows).unwrap_or(rows.into());
        Changes {
            rows: Pages::in_memory(rows),
            spent: delta.spent.len(),
            sum,
            owners: owners.into(),
            busy: Box::default(),
        }
    }

    pub fn len(&self) -> usize {
        self.owners.len()
    }

    pub fn is_damaged(&self) -> bool {
        self.rows.is_damaged()
    }

    /// For finding a row. [`Changes::entry`] checks one that is found.
    #[inline]
    pub fn unchecked(&self) -> &[Row] {
        <[Row]>::ref_from_bytes(self.rows.raw()).expect("it holds whole rows")
    }

    /// All rows, checked.
    pub fn rows(&self) -> Result<&[Row]> {
        match XxHash3_64::oneshot(self.rows.raw()) == self.sum {
            true => Ok(self.unchecked()),
            false => Err(self.rows.report("a block's changes fail their checksum")),
        }
    }

    /// The entry of a row, checked, and whether the block created it.
    #[inline]
    pub fn entry(&self, at: usize) -> Result<(Entry, bool)> {
        let entry = self.unchecked()[at].entry().filter(|it| tag(&it.owner) == self.owners[at]);
        let entry = entry.ok_or_else(|| self.rows.report("an entry fails its checksum"))?;
        Ok((entry, at >= self.spent))
    }

    /// What the block adds to an owner's balance, modulo 2^64.
    pub fn balance_change(&self, owner: &Owner) -> Result<i64> {
        let mut known = self.busy.iter().map_while(OnceLock::get);
        if let Some((_, change)) = known.find(|(busy, _)| busy == owner) {
            return Ok(*change);
        }
        let (tag, mut rows) = (tag(owner), 0);
        // Without an early exit, a whole chunk is compared in a few vector instructions.
        let has_tag = |tags: &[u16]| tags.iter().fold(false, |any, other| any | (*other == tag));
        let chunks = self.owners.chunks(SCANNED_TAGS).zip((0..).step_by(SCANNED_TAGS));
        let mut tagged = chunks
            .filter(|(tags, _)| has_tag(tags))
            .flat_map(|(tags, first)| tags.iter().zip(first..))
            .filter_map(|(other, at)| (*other == tag).then_some(at));
        let change = tagged.try_fold(0i64, |sum, at| -> Result<_> {
            rows += 1;
            let (entry, created) = self.entry(at)?;
            let amount = if entry.owner == *owner { entry.amount.0.cast_signed() } else { 0 };
            Ok(if created { sum.wrapping_add(amount) } else { sum.wrapping_sub(amount) })
        })?;
        if rows >= BUSY_ROWS {
            let _remembered = self.busy.iter().any(|place| place.set((*owner, change)).is_ok());
        }
        Ok(change)
    }
}

/// Two bytes of an owner's program. Owners that share them cost only a longer scan.
#[inline]
fn tag(owner: &Owner) -> u16 {
    let [_, _, low, high, ..] = *owner.as_bytes();
    u16::from_le_bytes([low, high])
}
