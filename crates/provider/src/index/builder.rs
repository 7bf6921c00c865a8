//! Reads the blocks that the index lacks, newest first, and merges, saves and sweeps its pieces.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use kestrel_chain::BlockId;
use kestrel_index::{Index, Piece, Root, Work};

use super::Pieces;
use super::blocks::{Blocks, Trouble};
use crate::limits::{SMALL_MERGE_BYTES, UNREADABLE_TRIES, UNSAVED_BYTES};

/// What the index is to cover.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Goal {
    pub floor: u32,
    pub tip: BlockId,
    /// A release's root, whose tables must be there too.
    pub pinned: Option<Root>,
}

impl Goal {
    /// All that can be done now, most urgent first.
    fn work(&self, pieces: &Pieces) -> Vec<Work> {
        loop {
            if let Some(work) = pieces.read(|index| self.work_in(index)) {
                return work;
            }
        }
    }

    fn work_in(&self, index: &Index) -> Result<Vec<Work>, kestrel_index::Damaged> {
        let mut work = index.work(self.floor, self.tip)?;
        let is_covered = |pinned: &Root| {
            pinned.block.height <= self.tip.height
                && index.root(self.floor, self.tip).is_some_and(|root| root.first <= pinned.first)
        };
        if let Some(pinned) = self.pinned.filter(is_covered) {
            // A merge that is due at the pinned block, but is no peak there, would be swept again at once.
            let peaks = pinned.ranges();
            let is_needed = |work: &Work| match work {
                Work::Block(_) => true,
                Work::Merge(children) => {
                    peaks.iter().any(|peak| peak.holds(Piece::merged_id(children).range))
                }
            };
            work.extend(index.work(pinned.first, pinned.block)?.into_iter().filter(is_needed));
        }
        Ok(work)
    }
}

/// How much memory the index may take.
#[derive(Clone, Copy)]
pub struct Room {
    /// A merge of more bytes is large. It goes straight to the disk, and has a thread of its own.
    pub small_merge: usize,
    pub unsaved: usize,
}

impl Default for Room {
    fn default() -> Self {
        Self { small_merge: SMALL_MERGE_BYTES, unsaved: UNSAVED_BYTES }
    }
}

impl Room {
    fn is_small(&self, children: &[Piece]) -> bool {
        children.iter().map(|it| it.bytes().len()).sum::<usize>() <= self.small_merge
    }
}

/// A part of the work on the index, which one thread does in steps.
pub trait Worker {
    /// Says whether it found anything to do.
    fn step(&mut self, goal: Goal, now: Instant) -> Result<bool, Trouble>;

    /// A height at which it has failed for so long that wallets should not wait for that block and older ones.
    fn stuck_at(&self) -> Option<u32>;
}

/// Does everything but the large merges.
pub struct Builder<B> {
    pieces: Arc<Pieces>,
    blocks: B,
    room: Room,
    /// The block that it last failed to get, and how many times in a row.
    failures: Option<(BlockId, u32)>,
    /// While the disk takes nothing: the highest block that was dropped from memory.
    shed: Option<u32>,
}

impl<B: Blocks> Builder<B> {
    pub fn new(pieces: Arc<Pieces>, blocks: B, room: Room) -> Self {
        Self { pieces, blocks, room, failures: None, shed: None }
    }

    fn work_on(&mut self, work: &Work) -> Result<(), Trouble> {
        let block = match work {
            Work::Block(block) => *block,
            Work::Merge(children) => Piece::merged_id(children).last_block(),
        };
        let done = match work {
            // It would only be dropped again.
            _ if Some(block.height) <= self.shed => {
                Err(io::Error::from(io::ErrorKind::StorageFull).into())
            }
            Work::Block(_) => self.blocks.piece(block).map(|piece| self.pieces.insert(piece)),
            Work::Merge(children) => {
                self.pieces.merge_in_memory(children);
                Ok(())
            }
        };
        let again = |failures: Option<(_, u32)>| failures.map_or(1, |it| it.1.saturating_add(1));
        self.failures = match done {
            Ok(()) => self.failures.filter(|(failed, _)| failed.height < block.height),
            Err(Trouble::FullNodeDown(_)) => self.failures,
            Err(Trouble::Pruned(_)) => Some((block, UNREADABLE_TRIES)),
            // The disk is at fault whichever block it is.
            Err(Trouble::Disk(_)) => Some((block, again(self.failures))),
            Err(Trouble::Unreadable(..) | Trouble::Withheld(_)) => {
                Some((block, again(self.failures.filter(|(failed, _)| *failed == block))))
            }
        };
        done
    }

    /// Blocks' own pieces wait until there is nothing to read, since a build merges them within moments.
    fn save(&mut self, is_reading: bool) -> io::Result<()> {
        let mut unsaved = self.pieces.unsaved().into_iter();
        let saved = unsaved.try_for_each(|piece| match is_reading && piece.id().range.is_block() {
            true => Ok(()),
            false => self.pieces.save(&piece),
        });
        match saved {
            Ok(()) => self.shed = self.shed.filter(|_| is_reading),
            Err(_) => self.shed = self.shed.max(self.pieces.shed(self.room.unsaved)),
        }
        saved
    }
}

impl<B: Blocks> Worker for Builder<B> {
    /// A disk that fails stops no block from being added, because wallets wait for this provider's roots.
    fn step(&mut self, goal: Goal, now: Instant) -> Result<bool, Trouble> {
        let work = goal.work(&self.pieces);
        // No root reaches past a missing merge, so nothing below a large one could be swept. Reading waits.
        let is_own = |&(place, work): &(usize, &Work)| match work {
            Work::Block(_) => place == 0,
            Work::Merge(children) => self.room.is_small(children),
        };
        let done = match work.iter().enumerate().find(is_own).map(|(_, work)| work) {
            Some(work) => match self.work_on(work) {
                Ok(()) if matches!(work, Work::Block(_)) => return Ok(true),
                done => done.map(|()| true),
            },
            None => {
                self.failures = None;
                Ok(false)
            }
        };
        let is_busy = matches!(done, Ok(true));
        if let Some(current) = self.pieces.index().root(goal.floor, goal.tip) {
            self.pieces.sweep(current, goal.pinned, !work.is_empty(), now);
        }
        match self.save(is_busy) {
            Err(error) if !is_busy => Err(error.into()),
            _ => done,
        }
    }

    fn stuck_at(&self) -> Option<u32> {
        self.failures.filter(|(_, tries)| *tries >= UNREADABLE_TRIES).map(|(block, _)| block.height)
    }
}

/// Does the large merges, which take up to minutes.
pub struct Merger<S> {
    pieces: Arc<Pieces>,
    room: Room,
    is_stopping: S,
    /// The last height of the merge that has failed, and how many times in a row.
    failures: Option<(u32, u32)>,
}

impl<S: Fn() -> bool> Merger<S> {
    pub fn new(pieces: Arc<Pieces>, room: Room, is_stopping: S) -> Self {
        Self { pieces, room, is_stopping, failures: None }
    }
}

impl<S: Fn() -> bool> Worker for Merger<S> {
    fn step(&mut self, goal: Goal, _: Instant) -> Result<bool, Trouble> {
        let due = goal.work(&self.pieces).into_iter().find_map(|work| match work {
            Work::Merge(children) if !self.room.is_small(&children) => Some(children),
            _ => None,
        });
        let tries = self.failures.take().map_or(0, |(_, tries)| tries);
        let Some(children) = due else { return Ok(false) };
        self.pieces.merge_to_disk(&children, &self.is_stopping).inspect_err(|_| {
            self.failures =
                Some((Piece::merged_id(&children).range.last(), tries.saturating_add(1)));
        })?;
        Ok(true)
    }

    fn stuck_at(&self) -> Option<u32> {
        self.failures.filter(|(_, tries)| *tries >= UNREADABLE_TRIES).map(|(height, _)| height)
    }
}
