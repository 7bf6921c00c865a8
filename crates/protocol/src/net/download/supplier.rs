//! What one peer has offered, and how much it owes.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kestrel_chain::{BlockId, Chain};

use super::estimate::Estimate;
use super::flows::Flow;
use super::pieces::Pieces;
use super::wanted_run::WantedRun;
use super::{News, View};
use crate::limits::{FRESH_BLOCKS, HEDGE_AFTER, MAX_STRAYS, OPEN_PIECES, STRIKE_GAP};
use crate::net::history_item::HistoryItem;
use crate::net::peer::Kind;
use crate::{HeldRuns, SliceSet};

#[derive(Default)]
pub(crate) struct Supplier {
    pub kind: Kind,
    pub is_member: bool,
    /// It is a relay behind a router.
    pub is_punched: bool,
    /// This node is a provider, and takes blocks only from its full node.
    pub gives_only_runs: bool,
    pub holds: Option<(u32, BlockId)>,
    /// What it held before a gap that proven runs have left in its bundles.
    held_before_gap: Range<u32>,
    /// That is only a guess, since the relay has yet to speak.
    pub(super) is_presumed: bool,
    pub runs: Arc<HeldRuns>,
    /// The height up to which its history is on the target's branch.
    reach: u32,
    /// It is asked for nothing above this height.
    pub ceiling: Option<u32>,
    /// It is a provider, and is asked for nothing while enough relays have the old history in hand.
    pub is_spared: bool,
    /// It has refused slices of a block at this height, so it serves older ones only whole.
    whole_to: u32,
    haves: Vec<(BlockId, SliceSet)>,
    pub(super) news: Option<News>,
    /// The kilobytes a second that it says it can send to each of its leaves.
    pub offered_rate: Option<u16>,

    pub(super) flow: Flow,
    /// Whether its first history in this catch-up came with no queue before it.
    pub(super) was_prompt: Option<bool>,
    pub(super) estimate: Estimate,
    pub(super) backlog: Backlog,
    pub(super) is_late: bool,
    /// The node's line is full and this peer is not late, so what it owes is asked of no other...
    pub(super) is_excused: bool,
    /// ...unless it has since answered a request that was sent later, at this time.
    pub(super) answered_to: Duration,
    /// The chunks so far of the one item of history that it is sending.
    pub(super) partial: Option<(HistoryItem, Vec<Bytes>)>,
    /// Replies to cancelled requests that may still be on their way.
    strays: usize,
    /// How many times in a row it has failed, and when it last did.
    pub(super) strikes: (u8, Duration),
}

/// What a supplier owes, as last counted from the table.
#[derive(Clone, Copy, Default)]
pub(super) struct Backlog {
    pub pieces: usize,
    pub bytes: usize,
    /// When the oldest of them could first have come.
    pub due: Option<Duration>,
}

impl Supplier {
    /// Its replies correct a `round_trip` that is too long.
    pub fn new(kind: Kind, is_member: bool, round_trip: Duration) -> Self {
        let estimate = Estimate::new(round_trip.min(HEDGE_AFTER));
        Self { kind, is_member, estimate, ..Self::default() }
    }

    /// How many more bytes may be asked of it. A full node is on this machine, and floods no line.
    pub(super) fn room(&self) -> usize {
        match self.kind {
            _ if self.backlog.pieces >= OPEN_PIECES || self.is_on_standby() => 0,
            Kind::Source => usize::MAX,
            _ => self.estimate.window().saturating_sub(self.backlog.bytes),
        }
    }

    pub fn has_delivered_since(&self, since: Duration) -> bool {
        self.estimate.delivered_at > since
    }

    /// How long it should take to deliver a further piece of this size.
    pub(super) fn time_to_deliver(&self, now: Duration, bytes: usize) -> Duration {
        let Self { estimate, backlog, .. } = self;
        let silence = backlog.due.map_or(Duration::ZERO, |due| estimate.silence(now, due));
        let sending = estimate.rate.time_for(backlog.bytes + bytes);
        estimate.round_trip + estimate.wasted + silence + sending
    }

    pub(super) fn on_holds(&mut self, from: u32, to: BlockId) {
        let known = self.holds.filter(|_| !self.is_presumed && self.kind == Kind::Relay);
        if let Some((first, last)) = known
            && self.held_before_gap.is_empty()
            && last.height.saturating_add(1) < from
        {
            self.held_before_gap = first..last.height + 1;
        }
        (self.holds, self.is_presumed) = (Some((from, to)), false);
    }

    pub(super) fn measure_reach(&mut self, View { target, tree, .. }: &View) {
        if self.is_presumed {
            // The tip may not have reached it yet, and older blocks may be shorter as a run.
            let from = (target.height() + 1).saturating_sub(FRESH_BLOCKS);
            self.holds = target.iter().nth(1).map(|parent| (from, parent.id()));
        }
        let Some((_, to)) = self.holds else { return };
        self.reach = match tree.find(to) {
            Some(to) => target.fork_point(to).map_or(0, Chain::height),
            // Its tip is beyond the headers so far. If it is on another branch, it will say so.
            None if to.height > target.height() => target.height(),
            None => 0,
        };
    }

    pub(super) fn may_be_asked_for(&self, height: u32) -> bool {
        !self.is_spared && self.ceiling.is_none_or(|ceiling| height <= ceiling)
    }

    /// Whether it holds the target's block at this height.
    pub(super) fn covers(&self, height: u32) -> bool {
        let is_held = !self.is_on_standby()
            && height <= self.reach
            && (self.holds.is_some_and(|(from, _)| from <= height)
                || self.held_before_gap.contains(&height));
        self.kind == Kind::Source || is_held && self.may_be_asked_for(height)
    }

    pub(super) fn offers(&self, row: &WantedRun, proven: bool) -> bool {
        !self.is_on_standby()
            && self.runs.has(row.extent(), proven)
            && self.may_be_asked_for(row.last.height.saturating_sub(FRESH_BLOCKS))
    }

    pub(super) fn serves_only_whole(&self, height: u32) -> bool {
        height <= self.whole_to && self.covers(height)
    }

    pub(super) fn announced(&self, block: BlockId) -> Option<SliceSet> {
        self.haves.iter().find(|(other, _)| *other == block).map(|(_, slices)| *slices)
    }

    pub(super) fn on_have(&mut self, block: BlockId, slices: SliceSet, applied: &Chain) {
        self.haves.retain(|(other, _)| *other != block && !applied.contains(*other));
        if self.haves.len() == FRESH_BLOCKS as usize {
            self.haves.remove(0);
        }
        self.haves.push((block, slices));
    }

    /// The slices of a block that it can serve. `all` is known once the outline is.
    pub fn slices(&self, block: BlockId, all: Option<SliceSet>) -> SliceSet {
        // A leaf offers only history, and a full node only whole blocks.
        if matches!(self.kind, Kind::Leaf | Kind::Source) || self.serves_only_whole(block.height) {
            return SliceSet::EMPTY;
        }
        let held = match self.covers(block.height) {
            true => all.unwrap_or(SliceSet::first(1)),
            false => SliceSet::EMPTY,
        };
        (self.announced(block).unwrap_or_default() | held) & all.unwrap_or(SliceSet::ALL)
    }

    /// A relay that is catching up passes headers on, but not yet their blocks.
    pub(super) fn may_push(&self, height: u32) -> bool {
        let is_near =
            self.holds.is_some_and(|(_, to)| to.height.saturating_add(FRESH_BLOCKS) >= height);
        self.kind == Kind::Relay && self.is_member && !self.estimate.has_failed() && is_near
    }

    pub(super) fn expect_strays(&mut self, count: usize) {
        self.strays = (self.strays + count).min(MAX_STRAYS);
    }

    /// Whether an unexpected reply can be to a request that was cancelled.
    pub(super) fn excuse_stray(&mut self) -> bool {
        self.strays.checked_sub(1).map(|left| self.strays = left).is_some()
    }

    /// Another peer has supplied these pieces, which this one could have from `due` on.
    pub(super) fn on_lost_race(&mut self, now: Duration, due: Duration, pieces: Pieces) {
        self.estimate.on_lost_race(now, due);
        // Honest relays serve history to others first, so that alone gets nobody replaced.
        let (count, at) = self.strikes;
        if self.estimate.has_failed() && !pieces.bundle && (count == 0 || now >= at + STRIKE_GAP) {
            self.strikes = (count.saturating_add(1), now);
        }
    }

    /// It has refused the `whole` bundle of a block that it had offered, or else its slices.
    pub(super) fn on_refusal(&mut self, block: BlockId, whole: bool) {
        self.haves.retain(|(other, _)| *other != block);
        if self.kind == Kind::Leaf {
            // It has given back all that it will.
            self.ceiling = Some(0);
        } else if self.covers(block.height) && !whole {
            self.whole_to = self.whole_to.max(block.height);
        } else {
            self.strikes.0 = self.strikes.0.saturating_add(1);
            self.estimate.wasted = self.estimate.wasted.max(HEDGE_AFTER);
            self.held_before_gap = 0..0;
            self.holds.iter_mut().for_each(|(from, _)| *from = (*from).max(block.height + 1));
        }
    }
}
