//! The log of events, and where a reader may resume it.
//!
//! Numbers rise by one, so a disk image that is put back gives out some of them again. Each event
//! therefore also has a hash of all events so far, and a [`Cursor`] names both.

use std::collections::{BTreeMap, VecDeque};

use kestrel_chain::BlockId;
use serde::Serialize;

use crate::api::{Change, Cursor, Event, Summary};
use crate::limits::{EVENTS_AT_ONCE, MAX_EVENTS};
use crate::record::Record;
use crate::{Error, Wallet};

/// Numbers stay exact in JSON readers that have only floating point.
const MAX_BASE: u64 = 3 << 51;

#[derive(Clone, Default)]
pub(crate) struct EventLog {
    /// The newest changes, each with the hash after it.
    kept: VecDeque<(Change, u64)>,
    /// How many came before those, and the hash after them.
    dropped: (u64, u64),
    /// One less than the number of the wallet's first event.
    base: u64,
}

impl EventLog {
    fn push(&mut self, change: Change, identity: &impl Serialize) {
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
        self.kept.push_back((change, hash));
        if self.kept.len() > MAX_EVENTS
            && let Some((_, hash)) = self.kept.pop_front()
        {
            self.dropped = (self.dropped.0 + 1, hash);
        }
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

    /// The block to which the newest reorganisation among the events led.
    pub fn last_reorganisation(&self) -> Option<BlockId> {
        self.kept.iter().rev().find_map(|(change, _)| match change {
            Change::Reorganisation { to, .. } => Some(*to),
            Change::Activity { .. } => None,
        })
    }

    /// The place after the first `count` of the kept events. Before any event its number is 0.
    fn cursor_after(&self, count: usize) -> Cursor {
        let hash = count.checked_sub(1).map_or(self.dropped.1, |last| self.kept[last].1);
        match self.dropped.0 + count as u64 {
            0 => Cursor { number: 0, hash },
            all => Cursor { number: self.base + all, hash },
        }
    }

    /// How many of the kept events have numbers up to this one.
    fn count_to(&self, number: u64) -> Result<usize, Error> {
        let number = if number == 0 { self.base } else { number };
        let count = number.checked_sub(self.base + self.dropped.0);
        let count = count.filter(|&count| count <= self.kept.len() as u64);
        count.map(|count| count as usize).ok_or(Error::EventsExpired)
    }
}

impl Wallet {
    /// Two histories may give one id to different orders, so the hash also covers what the item is.
    /// That must come from saved records alone, or a restart would change the cursors.
    pub(crate) fn announce(&mut self, change: Change) {
        let id = if let Change::Activity { id, .. } = change { id } else { 0 };
        let quote = self.postings.of_item(id).and_then(|quote| self.postings.get(quote));
        let terms = quote.map(|quote| (quote.settings.quoted.rate, quote.settings.quota));
        let item = self.activities.get(id).ok().map(|item| {
            let price = item.offers.last().and_then(|(_, offer)| Some(offer.as_ref()?.price));
            (item.time, item.txs.last().map(|(txid, _)| *txid), price)
        });
        self.activities.events.push(change, &(item, terms));
    }

    /// Gives the events numbers that no other copy of the wallet has used, so that no stream of
    /// another copy resumes here. `time` is in Unix seconds.
    pub fn renumber_events(&mut self, time: u64) {
        let timed = time.min(u32::MAX.into()) << 20;
        // The old numbers may be ahead of the clock. The step past them still differs with the time.
        let base = timed.max(self.activities.events.base + (1 << 32) + timed % (1 << 32));
        self.record(Record::Renumbered { base: base.min(MAX_BASE) });
    }

    /// The place after the newest event.
    pub fn cursor(&self) -> Cursor {
        self.activities.events.cursor_after(self.activities.events.kept.len())
    }

    pub fn last_event(&self) -> u64 {
        self.cursor().number
    }

    /// The place that a client names: a cursor, or 0 for before the first event. Any other number alone
    /// is refused, since a disk image that is put back gives the same numbers to other events.
    pub fn resume_at(&self, place: &str) -> Result<Cursor, Error> {
        let cursor = if place == "0" { self.cursor_at(0) } else { place.parse() }?;
        self.check_cursor(cursor).map(|()| cursor)
    }

    fn cursor_at(&self, number: u64) -> Result<Cursor, Error> {
        Ok(self.activities.events.cursor_after(self.activities.events.count_to(number)?))
    }

    /// Refuses a cursor that is no place in this history.
    fn check_cursor(&self, cursor: Cursor) -> Result<(), Error> {
        (self.cursor_at(cursor.number)? == cursor).then_some(()).ok_or(Error::EventsExpired)
    }

    /// The next few events after `cursor`. A reader that is far behind asks again, and so neither
    /// holds the wallet for long nor keeps its backlog in memory.
    pub fn events_after(&self, cursor: Cursor) -> Result<Vec<Event>, Error> {
        self.check_cursor(cursor)?;
        self.read_events(cursor.number, EVENTS_AT_ONCE)
    }

    /// The events after number `after`, or all of them after 0.
    pub fn events(&self, after: u64) -> Result<Vec<Event>, Error> {
        self.read_events(after, MAX_EVENTS)
    }

    fn read_events(&self, after: u64, most: usize) -> Result<Vec<Event>, Error> {
        let (log, mut summaries) = (&self.activities.events, BTreeMap::new());
        let events = (log.count_to(after)?..log.kept.len()).take(most).map(|at| {
            let (mut change, cursor) = (log.kept[at].0.clone(), log.cursor_after(at + 1));
            if let Change::Activity { id, item, .. } = &mut change {
                let summary = || self.figures(*id).ok().map(Summary::from);
                *item = *summaries.entry(*id).or_insert_with(summary);
            }
            Event { number: cursor.number, cursor, change }
        });
        Ok(events.collect())
    }
}
