//! Reading the log of events.

use std::collections::BTreeMap;

use crate::api::{Change, Cursor, Event, Summary};
use crate::base::{EVENTS_AT_ONCE, MAX_EVENTS, Result};
use crate::intents::{MAX_BASE, NUMBER_BITS_PER_SECOND, Turn};
use crate::storage::Record;
use crate::wallet::Wallet;

impl Wallet {
    /// Two histories may give one id to different orders, so the hash also covers what the item is.
    /// That must come from saved records alone, or a restart would change the cursors.
    pub(crate) fn announce(&mut self, change: Change, turn: Turn) {
        let id = if let Change::Activity { id, .. } = change { id } else { 0 };
        let quote = self.postings.of_item(id).and_then(|quote| self.postings.get(quote));
        let terms = quote.map(|quote| (quote.settings.quoted.rate, quote.settings.quota));
        let item = self.activities.get(id).ok().map(|item| {
            let price = item.offers.last().and_then(|(_, offer)| Some(offer.as_ref()?.price));
            (item.time, item.txs.last().map(|(txid, _)| *txid), price)
        });
        self.activities.events.push(change, turn, &(item, terms));
    }

    /// Gives the events numbers that no other copy of the wallet has used, so that no stream of
    /// another copy resumes here. `time` is in Unix seconds.
    pub fn renumber_events(&mut self, time: u64) {
        let timed = time.min(u32::MAX.into()) << NUMBER_BITS_PER_SECOND;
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
    pub fn resume_at(&self, place: &str) -> Result<Cursor> {
        let cursor =
            if place == "0" { self.activities.events.cursor_at(0) } else { place.parse() }?;
        self.activities.events.check_cursor(cursor).map(|()| cursor)
    }

    /// The next few events after `cursor`. A reader that is far behind asks again, and so neither
    /// holds the wallet for long nor keeps its backlog in memory.
    pub fn events_after(&self, cursor: Cursor) -> Result<Vec<Event>> {
        self.activities.events.check_cursor(cursor)?;
        self.read_events(cursor.number, EVENTS_AT_ONCE)
    }

    /// The events after number `after`, or all of them after 0.
    pub fn events(&self, after: u64) -> Result<Vec<Event>> {
        self.read_events(after, MAX_EVENTS)
    }

    fn read_events(&self, after: u64, most: usize) -> Result<Vec<Event>> {
        let (log, mut summaries) = (&self.activities.events, BTreeMap::new());
        let events = (log.count_to(after)?..log.kept.len()).take(most).map(|at| {
            let (mut change, cursor) = (log.kept[at].0.clone(), log.cursor_after(at + 1));
            if let Change::Activity { id, item, .. } = &mut change {
                let summary = || self.report().figures(*id).ok().map(Summary::from);
                *item = summaries.entry(*id).or_insert_with(summary).map(Box::new);
            }
            Event { number: cursor.number, cursor, change }
        });
        Ok(events.collect())
    }
}
