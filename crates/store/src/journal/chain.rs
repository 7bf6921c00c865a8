//! Which batches make up a journal.
//!
//! The files may hold others: failed writes, what the original of a hard-linked clone has added to a
//! shared file, and what was newer than a copy that was put back over the folder. So the journal
//! is found from its last batch backwards, each batch naming the one before it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use super::batch::BatchId;
use super::segment::{COPIES, MISSING, Segment};
use crate::error::{Error, Result};

#[derive(Default)]
pub(super) struct Chain {
    /// Oldest first.
    pub records: Vec<Bytes>,
    pub last: Option<BatchId>,
    /// The segments that its batches lie in.
    pub segments: BTreeSet<u32>,
    /// Some batch was found in one copy only.
    pub is_fragile: bool,
    /// The sum of each batch, by its number.
    sums: BTreeMap<u64, u64>,
    /// The sum of the last batch that its first one replaced.
    replaced: Option<u64>,
}

impl Chain {
    pub fn has(&self, id: BatchId) -> bool {
        self.sums.get(&id.number) == Some(&id.sum)
    }

    /// Whether it starts after a batch of this number, which may then have been folded into it.
    pub fn starts_after(&self, id: BatchId) -> bool {
        self.sums.keys().next().is_none_or(|&first| id.number < first)
    }

    /// Whether `next` began anew from it, or took the place of its only batch, whose write had failed.
    pub fn is_left_over_by(&self, next: &Self) -> bool {
        let start = |chain: &Self| (chain.sums.keys().next().copied(), chain.replaced);
        self.sums.values().any(|&sum| Some(sum) == next.replaced)
            || self.sums.len() == 1 && start(self) == start(next)
    }
}

enum Walk {
    Whole(Chain),
    /// The first batch of the segment at this index follows one that no earlier segment has.
    Orphan(usize),
}

/// Every whole chain, from the highest segments down, and the segments above them all that go on
/// from batches which are gone.
pub(super) fn all(name: &str, segments: &mut [Segment]) -> Result<(Vec<Chain>, BTreeSet<u32>)> {
    let (mut chain, orphans) = newest(name, segments)?;
    let mut chains = Vec::new();
    while let Some(&start) = chain.segments.first() {
        chains.push(chain);
        let mut end = segments.partition_point(|segment| segment.number < start);
        chain = loop {
            match newest(name, &mut segments[..end]) {
                Ok((earlier, _)) => break earlier,
                // This is what is left of a journal that was being removed.
                Err(Error::Damaged { .. }) => end -= 1,
                Err(error) => return Err(error),
            }
        };
    }
    Ok((chains, orphans))
}

/// The newest whole chain, and the later segments that go on from batches which are gone.
fn newest(name: &str, segments: &mut [Segment]) -> Result<(Chain, BTreeSet<u32>)> {
    let (mut end, mut orphans) = (segments.len(), BTreeSet::new());
    while let Some(index) = end.checked_sub(1) {
        let segment = &mut segments[index];
        segment.flaw.take().map_or(Ok(()), Err)?;
        let Some(last) = segment.batches.values().next_back().map(|(batch, _)| batch.id) else {
            end = index;
            continue;
        };
        match walk(name, &mut segments[..end], last)? {
            Walk::Whole(chain) => return Ok((chain, orphans)),
            Walk::Orphan(first) => {
                // Putting a copy back shortens files, and never removes one.
                let before = segments[..first].last().filter(|it| it.files.len() == COPIES.len());
                if before.map(|it| it.number + 1) != Some(segments[first].number) {
                    return Err(Error::damaged(name, MISSING));
                }
                orphans.extend(segments[first..end].iter().map(|segment| segment.number));
                end = first;
            }
        }
    }
    if orphans.is_empty() { Ok(Default::default()) } else { Err(Error::damaged(name, MISSING)) }
}

/// The chain that ends in `last`, whatever comes after that.
pub(super) fn ending_in(name: &str, segments: &mut [Segment], last: BatchId) -> Result<Chain> {
    match walk(name, segments, last)? {
        Walk::Whole(chain) => Ok(chain),
        Walk::Orphan(_) => Err(Error::damaged(name, MISSING)),
    }
}

fn walk(name: &str, segments: &mut [Segment], last: BatchId) -> Result<Walk> {
    let mut chain = Chain { last: Some(last), ..Chain::default() };
    let (mut number, mut sum, mut orphan) = (last.number, Some(last.sum), None);
    // A later segment wins, because it reuses the number of a batch whose write failed.
    for (index, segment) in segments.iter_mut().enumerate().rev() {
        while let Some((batch, copies)) = (segment.batches.get(&number))
            .filter(|(batch, _)| sum.is_none_or(|sum| sum == batch.id.sum))
        {
            segment.flaw.take().map_or(Ok(()), Err)?;
            chain.records.extend(batch.records.iter().rev().cloned());
            chain.segments.insert(segment.number);
            chain.is_fragile |= *copies < COPIES.len();
            chain.sums.insert(number, batch.id.sum);
            if batch.is_base {
                chain.replaced = batch.previous;
                chain.records.reverse();
                return Ok(Walk::Whole(chain));
            }
            (number, sum) = (number - 1, batch.previous);
            orphan = (batch.span.start == 0).then_some(index);
        }
        // Only a segment's first batch follows one in another segment.
        if orphan.is_none() && chain.segments.contains(&segment.number) {
            break;
        }
    }
    if let Some(index) = orphan {
        return Ok(Walk::Orphan(index));
    }
    let flaw = segments.iter_mut().rev().find_map(|segment| segment.flaw.take());
    Err(flaw.unwrap_or_else(|| Error::damaged(name, MISSING)))
}
