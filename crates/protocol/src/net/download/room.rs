//! Keeps the scheduler's accounts with the [budget](crate::net::budget) for the downlink.

use std::time::Duration;

use bytes::Bytes;

use super::Scheduler;
use super::supplier::Supplier;
use crate::limits::{LONGEST_STALL, NEW_BLOCK_TAKES};
use crate::net::budget::Class;
use crate::net::peer::Kind;
use crate::outbox::Outbox;

impl Supplier {
    /// The bytes that it has yet to send over the node's line. Their count is a guess, so it owes one until the last has come.
    fn owed_bytes(&self) -> usize {
        let chunks = self.partial.iter().flat_map(|(_, chunks)| chunks);
        let left = self.backlog.bytes.saturating_sub(chunks.map(Bytes::len).sum());
        match self.backlog.pieces {
            0 => 0,
            _ if self.kind == Kind::Source => 1,
            _ => left.max(1),
        }
    }

    /// The same as [`Supplier::room`], within what the budget has `left`.
    pub(super) fn room_within(&self, left: Option<usize>) -> usize {
        left.filter(|_| self.kind != Kind::Source).map_or(self.room(), |left| self.room().min(left))
    }
}

impl Scheduler {
    /// One class serves for all that a peer owes, since the peer sends it all in one order.
    pub(super) fn class(&self) -> Class {
        let is_new = self.behind_since.is_some() && !self.was_far_behind;
        if is_new { Class::NewBlocks } else { Class::History }
    }

    pub(super) fn is_short_of_room(&self) -> bool {
        self.room == Some(0)
    }

    /// A new block's slices are over before a quick line is measured, and so seem to fill any. They are
    /// raced as if it had room.
    pub(super) fn is_line_measured(&self, out: &Outbox) -> bool {
        let has_lasted = self.behind_since.is_some_and(|since| out.now >= since + NEW_BLOCK_TAKES);
        has_lasted || out.budget.is_slow(out.now)
    }

    /// On a slow line that loses packets, every flow stalls now and then, and a cancellation comes too late to
    /// save the bytes. So a second copy of a slice must promise to save half of the time that the node has waited.
    pub(super) fn usual_stall(&self, out: &Outbox) -> Duration {
        let since = self.behind_since.filter(|_| out.budget.is_slow(out.now));
        since.map_or(Duration::ZERO, |since| ((out.now - since) / 2).min(LONGEST_STALL))
    }

    /// Reports the backlogs before anything more is asked for, and reads the room and who is late.
    pub(super) fn open_accounts(&mut self, out: &mut Outbox) {
        // A peer that has just sent its last piece may be asked again at once, and its account then goes on.
        self.report(out, |supplier, now| usize::from(supplier.estimate.delivered_at == now));
        let (now, budget, class) = (out.now, &out.budget, self.class());
        self.room = Some(budget.room(now, class));
        let is_full = !self.alarm.reached(now, budget.full_until());
        for (id, supplier) in &mut self.suppliers {
            let late_at = budget.late_at(*id, class);
            supplier.is_late = now >= late_at;
            supplier.is_excused = is_full && !self.alarm.reached(now, late_at);
        }
    }

    pub(super) fn settle_accounts(&mut self, out: &mut Outbox) {
        self.report(out, |_, _| 0);
        self.room = Some(out.budget.room(out.now, self.class()));
        // A node that may ask for nothing, as beside a snapshot, is not being starved by its peers.
        if self.is_short_of_room() && self.suppliers.values().all(|it| it.backlog.pieces == 0) {
            (self.starved_since, self.awaited) = (None, None);
        }
    }

    pub(super) fn leave_budget(&mut self, out: &mut Outbox) {
        if self.room.take().is_some() {
            self.suppliers.values_mut().for_each(|supplier| supplier.backlog = Default::default());
            self.report(out, |_, _| 0);
        }
    }

    fn report(&self, out: &mut Outbox, least: fn(&Supplier, Duration) -> usize) {
        for (id, supplier) in &self.suppliers {
            let bytes = supplier.owed_bytes().max(least(supplier, out.now));
            let due = supplier.backlog.due.unwrap_or(out.now);
            for class in [Class::NewBlocks, Class::History] {
                out.budget.owe(*id, class, if class == self.class() { bytes } else { 0 }, due);
            }
        }
    }
}
