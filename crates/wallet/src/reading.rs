//! Whether the wallet knows every key on which tokens can count.
//!
//! Only marked transactions extend the [reach](crate::reach) of tokens, and a replay shows them all.
//! So a wallet that has been shown every block needs no search for its token balance. One that has
//! missed a block gives none until the search has passed that block once.
//!
//! If every provider has pruned that block, it gives none until one has it again. It asks the ledger about its
//! far keys meanwhile, so that it can spend what they hold.

use std::ops::RangeInclusive;

use kestrel_chain::{BlockId, Chain};
use serde::{Deserialize, Serialize};

use crate::keys::Extent;
use crate::record::Record;
use crate::{Ledger, Wallet};

/// What the wallet's file keeps.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Heights {
    /// The highest block that the node is known to have applied.
    passed: u32,
    /// It holds every block up to there that neither a replay nor a search has shown.
    unread: Option<RangeInclusive<u32>>,
}

#[derive(Default)]
pub(crate) struct Reading {
    now: Heights,
    saved: Heights,
    way: Way,
}

/// What tells whether the wallet was shown all of a new branch. It is not saved.
#[derive(Clone, Default)]
struct Way {
    /// The chain that the wallet last followed, with any blocks that the node has since stepped back from.
    followed: Option<Chain>,
    /// The lowest block that was replayed, of those that the wallet has yet to follow.
    replayed_from: Option<u32>,
}

/// How far a copy of a wallet had read when it could not be saved.
pub struct Bookmark(Heights, Way, Extent);

impl Reading {
    /// For a seed that no block up to `height` can have paid.
    pub fn after(height: u32) -> Self {
        Self { now: Heights { passed: height, ..Heights::default() }, ..Self::default() }
    }

    pub fn load(&mut self, heights: Heights) {
        (self.saved, self.now) = (heights.clone(), heights);
    }

    pub fn is_whole(&self) -> bool {
        self.now.unread.is_none()
    }

    pub fn note_replayed(&mut self, height: u32) {
        self.pass(height.saturating_sub(1));
        self.now.passed = self.now.passed.max(height);
        self.way.replayed_from = Some(self.way.replayed_from.unwrap_or(height).min(height));
    }

    /// Keeps the chain that the node starts with, if it has the wallet's `tip`. The node may have left
    /// it by the time it is synced.
    pub fn note_start(&mut self, ledger: &dyn Ledger, tip: Option<BlockId>) {
        if self.way.followed.is_none() {
            let has_tip = |chain: &&Chain| tip.is_some_and(|tip| chain.contains(tip));
            self.way.followed = ledger.recent_chain().filter(has_tip).cloned();
        }
    }

    /// The ancestor of `tip` at this height, if the wallet has followed that chain in this run.
    pub fn ancestor_of(&self, tip: BlockId, height: u32) -> Option<BlockId> {
        self.way.followed.as_ref().filter(|it| it.contains(tip))?.ancestor(height).map(Chain::id)
    }

    /// Notes that a fork has left no blocks above this height, so any later ones are new.
    pub fn note_shortened(&mut self, height: u32) {
        self.now.passed = self.now.passed.min(height);
    }

    /// Where the ledger's chain leaves the last one. The search's `estimate` is often lower, and goes by
    /// the last save, so it would count blocks as missed that both chains share.
    pub fn fork_height(&self, ledger: &dyn Ledger, estimate: Option<u32>) -> Option<u32> {
        let Some((old, new)) = self.way.followed.as_ref().zip(ledger.recent_chain()) else {
            return estimate;
        };
        old.fork_point(new).map_or(estimate, |shared| (shared != old).then(|| shared.height()))
    }

    /// Notes the block that the node shows. `unseen_fork` is where its chain leaves the last one,
    /// unless the wallet knows that it was shown the whole way.
    pub fn note_shown(&mut self, ledger: &dyn Ledger, unseen_fork: Option<u32>) {
        let (shown, Way { followed, replayed_from }) = (ledger.block(), &mut self.way);
        if !followed.as_ref().is_some_and(|it| it.contains(shown)) {
            *followed = ledger.recent_chain().cloned();
        }
        let replayed_from = replayed_from.take_if(|from| *from <= shown.height);
        if let Some(fork) = unseen_fork {
            self.miss(fork + 1, replayed_from.map_or(shown.height, |from| from.saturating_sub(1)));
        }
        self.pass(shown.height);
    }

    fn pass(&mut self, height: u32) {
        self.miss(self.now.passed.saturating_add(1), height);
        self.now.passed = self.now.passed.max(height);
    }

    fn miss(&mut self, first: u32, last: u32) {
        if first <= last {
            let (from, to) = self.now.unread.take().map_or((first, last), |it| it.into_inner());
            self.now.unread = Some(from.min(first)..=to.max(last));
        }
    }
}

impl Wallet {
    /// For a new wallet whose seed nobody has seen yet: the blocks that came while it was made can't have paid it.
    pub fn begin_reading_after(&mut self, height: u32) {
        self.reading.now =
            Heights { passed: self.reading.now.passed.max(height), ..Heights::default() };
    }

    /// Stands in for [`Wallet::observe`] in a simulation, which knows that a block has nothing for this wallet.
    pub fn observe_unrelated(&mut self, height: u32) {
        self.reading.note_replayed(height);
    }

    /// Counts the missed blocks as read once they are whole. That lasts, so neither a rescan nor a
    /// provider that returns holds the token balance up again.
    pub(crate) fn read_by_search(&mut self) {
        let (Some(unread), coverage) = (self.reading.now.unread.clone(), self.coverage()) else {
            return;
        };
        if Some(coverage.whole) < coverage.tip.min(Some(*unread.end()))
            || !self.has_entries_at_tip()
        {
            return;
        }
        if self.pruned_unread().is_none() {
            self.reading.now.unread = None;
            self.record_reading();
        } else if !self.keys.keeps_far_keys() {
            self.record(Record::ReachedFar);
            self.derive();
        }
    }

    /// The height below which no provider has the blocks, if the wallet has missed some of those.
    pub(crate) fn pruned_unread(&self) -> Option<u32> {
        let (lost, unread) = (self.search.lost()?, self.reading.now.unread.as_ref()?);
        (*unread.start() < lost.end && lost.start <= *unread.end()).then_some(lost.end)
    }

    /// Earlier releases counted pruned blocks as read once they had derived the far keys.
    pub(crate) fn unread_pruned_blocks(&mut self) {
        if let Some(lost) = self.search.lost()
            && self.keys.keeps_far_keys()
            && !self.search.is_weighed()
        {
            self.reading.miss(lost.start, lost.end - 1);
            self.record_reading();
        }
    }

    /// Adds to the next write how far the wallet has read. A node calls this before each snapshot and stop,
    /// so that its next start misses no block. A write for each block would slow every opening of the file.
    pub fn record_reading(&mut self) {
        if self.reading.now != self.reading.saved {
            self.record(Record::Read(self.reading.now.clone()));
        }
    }

    pub fn bookmark(&self) -> Bookmark {
        Bookmark(self.reading.now.clone(), self.reading.way.clone(), self.keys.extent())
    }

    /// Goes on from an earlier copy of this file, unless its reading led to keys that this one lacks.
    pub fn continue_reading(&mut self, Bookmark(heights, way, keys): Bookmark) {
        if keys == self.keys.extent() {
            (self.reading.now, self.reading.way) = (heights, way);
        }
    }
}
