//! The log of events, and where a reader may resume it.
//!
//! Numbers rise by one, so a disk image that is put back gives out some of them again. Each event
//! therefore also has a hash of all events so far, and a [`Cursor`] names both.

use std::collections::VecDeque;

use kestrel_chain::BlockId;
use serde::Serialize;

use crate::api::{Change, Cursor};
use crate::base::{Error, MAX_EVENTS, Result};
use crate::intents::Turn;

/// Numbers stay exact in JSON readers that have only floating point.
pub(crate) const MAX_BASE: u64 = 3 << 51;

/// A copy's events count from its time, shifted by this.
pub(crate) const NUMBER_BITS_PER_SECOND: u32 = 20;

#[derive(Default)]
pub(crate) struct EventLog {
    /// The newest changes, each with the hash after it.
    pub kept: VecDeque<(Change, u64, Turn)>,
    /// How many came before those, and the hash after them.
    dropped: (u64, u64),
    /// One less than the number of the wallet's first event.
    pub base: u64,
}

impl EventLog {
    pub fn push(&mut self, change: Change, turn: Turn, identity: &impl Serialize) {
        let before = self.cursor_after(self.kept.len()).hash;
        let bytes = match change {
            Change::Activity { id, state, block, .. } => {
                postcard::to_stdvec(&(before, identity, id, state, block))
            }
            Change::Reorganisation { from, to } => {
                postcard::to_stdvec(&(before, identity, from, to))
            }
        };
        let hash = blake3::hash(&bytes.expect("plain data always encodes"));
        let hash = u64::from_be_bytes(*hash.as_bytes().first_chunk().expect("32 bytes"));
        if self.kept.len() == MAX_EVENTS
            && let Some((_, hash, _)) = self.kept.pop_front()
        {
            self.dropped = (self.dropped.0 + 1, hash);
            // A ring goes through all the room that it has.
            self.kept.shrink_to(MAX_EVENTS);
        }
        self.kept.push_back((change, hash, turn));
    }

    /// How many events are no longer kept, and the hash after them.
    pub fn dropped(&self) -> (u64, u64) {
        self.dropped
    }

    pub fn start_after(&mut self, count: u64, hash: u64) {
        self.kept.clear();
        self.dropped = (count, hash);
    }

    pub fn renumber(&mut self, base: u64) -> Option<()> {
        (self.base..=MAX_BASE).contains(&base).then(|| self.base = base)
    }

    /// The Unix time at which the wallet was last restored or copied, or a little later. It is 0 if it never was.
    pub fn renumbered_at(&self) -> u64 {
        self.base >> NUMBER_BITS_PER_SECOND
    }

    /// The blocks from and to which the newest reorganisation among the events led.
    pub fn last_reorganisation(&self) -> Option<(BlockId, BlockId)> {
        self.kept.iter().rev().find_map(|(change, ..)| match change {
            Change::Reorganisation { from, to } => Some((*from, *to)),
            Change::Activity { .. } => None,
        })
    }

    /// The place after the first `count` of the kept events. Before any event its number is 0.
    pub fn cursor_after(&self, count: usize) -> Cursor {
        let hash = count.checked_sub(1).map_or(self.dropped.1, |last| self.kept[last].1);
        match self.dropped.0 + count as u64 {
            0 => Cursor { number: 0, hash },
            all => Cursor { number: self.base + all, hash },
        }
    }

    /// How many of the kept events have numbers up to this one.
    pub fn count_to(&self, number: u64) -> Result<usize> {
        let number = if number == 0 { self.base } else { number };
        let count = number.checked_sub(self.base + self.dropped.0);
        let count = count.filter(|&count| count <= self.kept.len() as u64);
        count.map(|count| count as usize).ok_or(Error::EventsExpired)
    }

    pub fn cursor_at(&self, number: u64) -> Result<Cursor> {
        Ok(self.cursor_after(self.count_to(number)?))
    }

    /// Refuses a cursor that is no place in this history.
    pub fn check_cursor(&self, cursor: Cursor) -> Result<()> {
        (self.cursor_at(cursor.number)? == cursor).then_some(()).ok_or(Error::EventsExpired)
    }
}
