//! What the search itself has learnt of one provider, and how long it has waited for it.

use std::time::Duration;

use kestrel_poll::Presence;

use super::Wait;
use super::first_block::{FirstBlock, term};
use super::patience::Patience;
use super::turn::Turn;
use crate::limits::{
    CONVICTION_BLOCKS, DEAD_PROVIDER_GRACE, LAGGARD_PATIENCE, SEARCH_GRACE, SHORT_GAP_BLOCKS,
    SILENT_PATIENCE, WHOLE_BLOCK_PATIENCE,
};
use crate::{Provider, Say};

/// Since when something has been so, in the node's present time online.
#[derive(Clone, Copy, Default)]
pub(super) struct Since(Option<Duration>);

impl Since {
    pub fn get(self) -> Option<Duration> {
        self.0
    }

    pub fn note(&mut self, is_so: bool, turn: &Turn) -> Option<Duration> {
        let earlier = self.0.filter(|&since| since >= turn.situation.online_since);
        self.0 = is_so.then(|| earlier.unwrap_or(turn.now));
        self.0
    }
}

/// How the search of a provider's roots stands on one side of the genesis.
#[derive(Default)]
pub(super) struct Track {
    /// What the next blocks wait for, if any are left.
    pub wait: Option<Wait>,
    /// It has had no root for the next block.
    rootless: Since,
    /// Its own roots trail by so few blocks that the wallet can read those itself.
    pub is_near: bool,
    /// It has had no root for its next blocks, or that has not opened. The monitors' root may then stand in.
    pub has_defaulted: bool,
    /// It has held the figures over a long gap for as long as it takes to ask the monitors. A root that all of them
    /// have signed may then stand in.
    pub is_overtaken: bool,
    /// It runs while the figures wait for a provider that is stuck.
    pub patience: Patience,
}

#[derive(Default)]
pub(super) struct Signer {
    pub older: Track,
    pub later: Track,
    /// Its newest root has another block at this height than the ledger.
    pub parts_at: Option<u32>,
    /// How far it has come by its own roots, and not by blocks that the wallet has read in their place.
    pub own_height: Option<u32>,
    /// It has kept the ledger's block from being whole.
    pub holding: Since,
    /// The same, over a short gap.
    pub short_gap: Since,
    /// It runs while it has done so over a long one.
    pub long_gap: Patience,
    /// It runs while signing waits for the provider.
    pace: Patience,
    /// One of its tables is false, so its roots are ignored up to this height.
    convicted_until: Option<u32>,
    /// It has pruned a block with a hit that nobody proves. It counts as lacking those below the height until
    /// the time, and has been asked again so often.
    lacks_below: (u32, Duration, u32),
    /// Where its newest root begins, and the same if it says that it has pruned the blocks below.
    pub indexed_from: FirstBlock,
    kept_from: FirstBlock,
}

impl Track {
    /// `best` is the most hopeful wait among the provider's roots that have the next block, if any has.
    pub fn note(
        &mut self,
        is_done: bool,
        best: Option<Wait>,
        provider: &Provider,
        turn: &Turn,
    ) -> Option<Duration> {
        let grace = if provider.seems_dead { DEAD_PROVIDER_GRACE } else { SEARCH_GRACE };
        let rootless = self.rootless.note(!is_done && best.is_none(), turn);
        let lack =
            rootless.map(|since| Wait { since, height: 0, has_failed: turn.now >= since + grace });
        self.wait = best.or(lack).filter(|_| !is_done);
        rootless.map(|since| since + grace)
    }

    /// Whether monitors have ended signing's wait for the provider's roots. The total still waits, since an honest
    /// provider that has lost its index can't open what it signed before.
    pub fn is_excused(&self, provider: &Provider) -> bool {
        !self.is_near && provider.is_unproved
    }

    pub fn has_failed(&self) -> bool {
        self.wait.is_some_and(|wait| wait.has_failed)
    }

    /// Keeps the time of a provider that `is_awaited`, and says whether it has any left.
    pub fn has_time(&mut self, is_awaited: bool, turn: &Turn, alarms: &mut Vec<Duration>) -> bool {
        let is_running = is_awaited
            && turn.is_ready
            && turn.is_wanted
            && !self.patience.has_run_out(LAGGARD_PATIENCE);
        let wait = self.wait.filter(|_| is_running);
        alarms.extend(self.patience.read(wait, turn.situation));
        is_awaited && !self.patience.has_run_out(LAGGARD_PATIENCE)
    }
}

impl Signer {
    /// Adds what the search has learnt to what the node knows.
    pub fn amend(&self, provider: &mut Provider, height: u32) {
        provider.is_convicted |= self.convicted_until.is_some_and(|until| height < until);
        if provider.is_convicted {
            provider.is_blamed = true;
            provider.roots.clear();
        }
    }

    pub fn convict(&mut self, height: u32) {
        self.convicted_until = Some(height + CONVICTION_BLOCKS);
    }

    pub fn note_pruned(&mut self, first: u32, now: Duration) {
        let (_, until, times) = self.lacks_below;
        if until <= now {
            self.lacks_below = (first, now + term(times), times + 1);
        }
    }

    pub fn note_first_blocks(&mut self, provider: &Provider, now: Duration) {
        let first = provider.roots.first().map_or(0, |root| root.first);
        self.indexed_from.note(first, now);
        self.kept_from.note(if provider.is_pruned { first } else { 0 }, now);
    }

    /// The first block for which it is awaited, if it lacks earlier ones.
    pub fn first_block(&self, now: Duration, alarms: &mut Vec<Duration>) -> u32 {
        let (first, until, _) = self.lacks_below;
        alarms.extend(self.kept_from.deadline().into_iter().chain([until]));
        self.kept_from.get(now).max(if now < until { first } else { 0 })
    }

    /// Whether what has been found no longer waits for it.
    pub fn is_overdue(&self, provider: &Provider) -> bool {
        self.later.is_excused(provider) || self.long_gap.total() >= WHOLE_BLOCK_PATIENCE
    }

    /// For which blocks the figures wait for it, if for any.
    pub fn say(
        &mut self,
        provider: &Provider,
        is_doubted: bool,
        turn: &Turn,
        alarms: &mut Vec<Duration>,
    ) -> Option<Say> {
        let (progress, key) = (turn.progress(), &provider.key);
        let last =
            provider.stuck_at.map(|at| self.parts_at.map_or(at, |parted| at.min(parted - 1)));
        let last = last.filter(|&last| progress.cursor(key) < last);
        if last.is_none() {
            self.later.patience = Patience::default();
        }
        // With a gap there is no total to guard, so nothing waits for a provider that may close it.
        let is_void =
            provider.is_blamed || progress.is_revisiting(key) && progress.lost_below().is_some();
        let cursor = turn.cursor(key);
        // A root is not searched if it comes after its blocks have been read.
        let signed = provider.roots.first().filter(|_| !provider.is_unproved);
        let searched = self.own_height.map_or(cursor, |own| own.min(cursor));
        let own = searched.max(signed.map_or(0, |root| root.block.height.min(cursor)));
        self.own_height = Some(searched);
        self.later.is_near = turn.tip().saturating_sub(own) <= SHORT_GAP_BLOCKS;
        let is_excused = self.later.is_excused(provider);
        let has_failed =
            is_excused || self.later.has_failed() || self.long_gap.total() >= SILENT_PATIENCE;
        self.later.has_defaulted = !self.later.is_near && (self.later.has_defaulted || has_failed);
        let unheard = self.holding.get().filter(|_| provider.heard_at.is_none());
        let is_due = is_doubted || unheard.is_some_and(|since| since + SEARCH_GRACE <= turn.now);
        self.later.is_overtaken = !self.later.is_near && (self.later.is_overtaken || is_due);
        // A restore may begin long after a provider has got stuck, so that one's time runs from when it is needed.
        let has_blocks = last.is_some_and(|last| progress.whole() < last)
            && provider.heard_at.is_some()
            && !provider.roots.is_empty()
            && !(is_void || provider.is_replaying || is_excused || progress.lacks_next(key));
        let has_time = self.later.has_time(has_blocks, turn, alarms);
        let verified = progress.verified.beyond(cursor).filter(|_| self.later.has_defaulted);
        let verified =
            verified.max(progress.unanimous.beyond(cursor).filter(|_| self.later.is_overtaken));
        match provider.presence {
            _ if is_void => None,
            Presence::Present => Some(verified.map_or(Say::All, Say::Above)),
            Presence::Expected => {
                Some(verified.filter(|&it| it > progress.whole()).map_or(Say::New, Say::Above))
            }
            Presence::Stuck if !provider.roots.is_empty() && !is_excused => last.map(Say::NewUpTo),
            Presence::Stuck | Presence::Lapsed => last.filter(|_| has_time).map(Say::NewUpTo),
        }
    }

    /// Keeps the time for which signing `is_held` by the provider, and says whether that has run out.
    pub fn dawdles(&mut self, is_held: bool, turn: &Turn, alarms: &mut Vec<Duration>) -> bool {
        if self.later.wait.is_none() {
            self.pace = Patience::default();
        }
        let is_running =
            is_held && turn.is_ready && turn.is_wanted && !self.pace.has_run_out(SILENT_PATIENCE);
        let wait = self.later.wait.filter(|_| is_running);
        alarms.extend(self.pace.read(wait, turn.situation));
        self.pace.has_run_out(SILENT_PATIENCE)
    }
}
