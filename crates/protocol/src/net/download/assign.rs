//! Decides which peer is asked for which piece.
//!
//! There is one rule. **A peer with room in its window is asked for a piece unless another is
//! forecast to deliver it within twice the time that this peer would take, and a margin.** The first good
//! copy cancels the others. Nothing is cancelled before that, so no progress is ever thrown away.
//!
//! A peer's forecast grows with its queue, its slowness and its silence. So the rule covers peers
//! that vanish, withhold, trickle or are overloaded. It does not fire when all peers are slow alike,
//! as they are in a storm. Nothing is asked beyond the budget for the downlink, and while the line is full the
//! rule fires only against a peer that the budget finds late.

use std::ops::Range;
use std::time::Duration;

use kestrel_chain::{RUN_BLOCKS, Span};
use rand::seq::{IteratorRandom, SliceRandom};

use super::Scheduler;
use super::pieces::Pieces;
use super::run_parts::waited_ms;
use super::supplier::{Backlog, Supplier};
use super::wanted::{Request, Wanted, coming};
use crate::limits::{
    LEAST_GAIN, OPEN_PIECES, PART_BYTES, READ_BYTES_PER_TURN, TRICKLE_FACTOR, TURNS_PER_REPLY,
    UNPROVEN_FACTOR,
};
use crate::net::budget::Class;
use crate::outbox::Outbox;
use crate::{Form, Message, PeerId};

impl Request {
    /// A request that is sent now, for pieces of `bytes` each.
    pub(super) fn pulled(
        now: Duration,
        (to, supplier): (PeerId, &mut Supplier),
        pieces: Pieces,
        form: Form,
        bytes: usize,
    ) -> Self {
        let mut request = Self::new(to, pieces, form);
        (request.pulled_at, request.due) = (Some(now), Some(now + supplier.estimate.round_trip));
        request.enqueue(now, supplier, pieces.len(), bytes);
        request
    }

    /// Puts the request at the end of its supplier's backlog, and forecasts when it will be served.
    pub(super) fn enqueue(
        &mut self,
        now: Duration,
        supplier: &mut Supplier,
        count: usize,
        bytes: usize,
    ) {
        let Supplier { estimate, backlog, .. } = supplier;
        let Some(due) = self.due else { return };
        // A peer that is late is expected to be as late again. One that sends other pieces while it
        // sits on this one is late too.
        let late = estimate.silence(now, due).max(now.saturating_sub(due) / TRICKLE_FACTOR);
        let queue = estimate.rate.time_for(backlog.bytes);
        self.each = estimate.rate.time_for(bytes);
        self.starts_in =
            due.saturating_sub(now) + estimate.wasted + late.saturating_sub(self.each) + queue;
        if count > 0 {
            backlog.pieces += count;
            backlog.bytes += bytes * (count - usize::from(self.pieces.outline));
            backlog.due = backlog.due.min(Some(due)).or(Some(due));
        }
    }
}

impl Scheduler {
    /// Counts what each supplier owes, in the order in which it will serve it.
    pub(super) fn forecast(&mut self, out: &mut Outbox) {
        let now = out.now;
        self.suppliers.values_mut().for_each(|supplier| supplier.backlog = Backlog::default());
        let mut from = 0;
        for last in self.runs.keys().copied().chain([u32::MAX]).collect::<Vec<_>>() {
            self.forecast_blocks(now, from..last);
            self.forecast_run(now, last);
            from = last;
        }
        self.open_accounts(out);
    }

    fn forecast_blocks(&mut self, now: Duration, heights: Range<u32>) {
        let rows = self.wanted.range_mut(heights).map(|(_, wanted)| wanted);
        for wanted in rows.filter(|it| !it.requests.is_empty()) {
            let is_offered = wanted.requests.iter().any(|request| request.due.is_none())
                && self.suppliers.values().any(|it| !wanted.offered_by(it).is_empty());
            let (is_outlined, slice_bytes) = (wanted.all_slices().is_some(), wanted.slice_bytes());
            for request in &mut wanted.requests {
                let Some(supplier) = self.suppliers.get_mut(&request.to) else { continue };
                request.due = request.due.or(is_offered.then_some(now));
                // Without the outline, nobody knows whether any of a stripe is left.
                let count = match is_outlined || request.pulled_at.is_some() {
                    true => request.pieces.len(),
                    false => request.pieces.outline.into(),
                };
                let bytes = if request.pieces.bundle { self.bundle_bytes } else { slice_bytes };
                request.enqueue(now, supplier, count, bytes);
            }
        }
    }

    pub(super) fn peers_with_room(&self, out: &mut Outbox) -> Vec<PeerId> {
        let mut peers: Vec<PeerId> = self
            .suppliers
            .iter()
            .filter(|(_, it)| it.room_within(self.room) > 0)
            .map(|(id, _)| *id)
            .collect();
        peers.shuffle(&mut out.rng);
        peers
    }

    pub(super) fn assign(&mut self, out: &mut Outbox, fork: u32) {
        let mut peers = self.peers_with_room(out);
        // None of a new branch can be shown without the rest. Taken in order, its last block would
        // leave the providers only once the others had, and would then cross the swarm alone.
        let (mut heights, mut whole) = (Vec::new(), Vec::new());
        for (&height, wanted) in self.rows_not_left_to_runs() {
            if wanted.assembly.is_some() { &mut heights } else { &mut whole }.push(height);
        }
        heights.shuffle(&mut out.rng);
        // A span that has no row yet may be about to come as a run, which its bundles would waste.
        let last_span = Span(Span::of(fork + 1).0 + self.runs_ahead() - 1);
        let last = if self.runs.is_empty() { u32::MAX } else { last_span.last() };
        // Runs go further ahead of the ledger than bundles do, and the line must not fall idle after the last.
        let is_in_tail = |height: u32| self.tail_after.is_some_and(|last| height > last);
        whole.retain(|height| *height <= last.min(fork + self.lookahead()) || is_in_tail(*height));
        whole.extend(self.runs_within_memory());
        whole.sort_unstable();
        whole.dedup();
        heights.extend(whole);

        // A second copy is wasted bytes while the line is full or there are pieces that nobody has
        // been asked for, unless the download is about to run out of lookahead for want of it.
        let newest = self.wanted.iter().rev().find(|(_, it)| !it.requests.is_empty());
        let urgent_to = newest.map_or(0, |(height, _)| height.saturating_sub(self.lookahead() / 2));
        let asked_runs = self.runs.iter().rev().find(|(_, it)| it.requests().next().is_some());
        let urgent_to = asked_runs.map_or(urgent_to, |(last, _)| {
            last.saturating_sub(self.runs_ahead().div_ceil(3) * RUN_BLOCKS).max(urgent_to)
        });
        let may_race = self.class() == Class::NewBlocks || !out.budget.is_full(out.now);
        for race_to in [urgent_to].into_iter().chain(may_race.then_some(u32::MAX)) {
            for &height in &heights {
                if peers.is_empty() {
                    return;
                }
                let has_asked = match self.is_left_to_run(height) {
                    true => self.assign_run(out, height, &peers, height <= race_to),
                    false => self.assign_block(out, height, &peers, height <= race_to),
                };
                if has_asked {
                    peers.retain(|id| self.suppliers[id].room_within(self.room) > 0);
                }
            }
        }
    }

    /// Applies the rule to one block, quickest peer first. Returns whether anything was asked for.
    fn assign_block(
        &mut self,
        out: &mut Outbox,
        height: u32,
        peers: &[PeerId],
        may_race: bool,
    ) -> bool {
        let (is_line_measured, stall) = (self.is_line_measured(out), self.usual_stall(out));
        let Some(wanted) = self.wanted.get_mut(&height) else { return false };
        let missing = wanted.missing() - if may_race { Pieces::NONE } else { wanted.asked() };
        if missing.is_empty() {
            return false;
        }
        let (now, asked) = (out.now, wanted.requests.len());
        let bytes = if missing.bundle { self.bundle_bytes } else { wanted.slice_bytes() };
        // To beat a bundle, a peer must deliver the whole block, through this node's own line.
        // Copies of this same block are not in its way, since any one of them would end the race.
        let copies = wanted.requests.iter().filter(|request| request.pieces.bundle).count();
        let (to_beat, own_queue) = if copies > 0 {
            let owed: usize = self.suppliers.values().map(|it| it.backlog.bytes).sum();
            let others = owed.saturating_sub(copies * self.bundle_bytes);
            (self.bundle_bytes, out.budget.time_for(others))
        } else {
            (bytes, Duration::ZERO)
        };
        let margin = race_margin(out, to_beat);
        let margin = if missing.bundle { margin } else { margin.max(stall) };
        let is_straggler = wanted.all_slices().is_some() && (missing - wanted.asked()).is_empty();

        let mut offers: Vec<_> = (peers.iter().map(|id| (*id, &self.suppliers[id])))
            .map(|(id, it)| (id, it, wanted.offered_by(it) & missing))
            // Slices wait until half of the window is free, so that one write answers several.
            .filter(|(_, it, offered)| match offered {
                Pieces { bundle: false, outline: false, slices } => {
                    !slices.is_empty() && it.room() >= it.backlog.bytes
                }
                _ => true,
            })
            .map(|(id, it, offered)| {
                // A slice that one peer has sat on goes to a peer that is delivering, if there is
                // one. Otherwise it could pass from one that withholds to the next.
                let is_unproven = Some(it.estimate.delivered_at) < self.behind_since;
                let doubt = if is_straggler && is_unproven { UNPROVEN_FACTOR } else { 1 };
                (it.time_to_deliver(now, to_beat) * doubt, id, offered)
            })
            .collect();
        offers.sort_by_key(|(time, ..)| *time);
        for (time, id, offered) in offers {
            let time = time.max(own_queue) * 2 + margin;
            let is_excused = |it: &Request| {
                (it.pieces.bundle || is_line_measured) && it.is_excused(&self.suppliers)
            };
            let (coming, slack) = coming(&wanted.requests, is_excused, id, time);
            let supplier = self.suppliers.get_mut(&id).filter(|it| it.room_within(self.room) > 0);
            let Some(supplier) = supplier else { continue };
            let mut pieces = offered - if may_race { coming } else { coming | wanted.asked() };
            if may_race && pieces != offered && slack < Duration::MAX {
                self.alarm.set(now + slack + LEAST_GAIN / 10);
            }
            let room = supplier.room_within(self.room).div_ceil(bytes);
            let room = room.min(OPEN_PIECES - supplier.backlog.pieces);
            // A random choice makes neighbours hold different slices, which they can then swap.
            if pieces.slices.len() > room {
                pieces.slices =
                    pieces.slices.iter().choose_multiple(&mut out.rng, room).into_iter().collect();
            }
            let plain = match (&wanted.assembly, self.pool) {
                (Some(assembly), Some(_)) => pieces & assembly.plain_only.into(),
                _ => pieces,
            };
            for (pieces, form) in [(pieces - plain, Form::Thin), (plain, Form::Plain)] {
                if !pieces.is_empty() {
                    out.send(id, message(wanted, pieces, form, waited_ms(now, self.behind_since)));
                    wanted.requests.push(Request::pulled(now, (id, supplier), pieces, form, bytes));
                    let taken = bytes * (pieces - Pieces::OUTLINE).len();
                    self.room = self.room.map(|room| room.saturating_sub(taken));
                }
            }
        }
        wanted.requests.len() > asked
    }
}

/// What a second copy of so many bytes must be forecast to save. Replies wait unread on a node that is
/// short of processor time, and a second copy would only add to its work. On a slow line they wait for each other.
pub(super) fn race_margin(out: &Outbox, bytes: usize) -> Duration {
    let turns = TURNS_PER_REPLY + (bytes.min(PART_BYTES) / READ_BYTES_PER_TURN) as u32;
    let turn = if out.budget.is_slow(out.now) { out.budget.turn() } else { Duration::ZERO };
    out.lateness.stretch(LEAST_GAIN, turns).max(turn)
}

fn message(wanted: &Wanted, pieces: Pieces, form: Form, waited_ms: u32) -> Message {
    let block = wanted.block.id();
    match pieces {
        Pieces { bundle: true, .. } => Message::GetBundle { block, waited_ms },
        Pieces { outline, slices, .. } => Message::GetSlices { block, slices, outline, form },
    }
}
