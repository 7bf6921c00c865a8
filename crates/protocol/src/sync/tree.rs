//! The checked headers that a node knows, as the tips of their branches.

use kestrel_chain::{BlockId, Chain, Header};

use super::landmarks::Landmarks;
use crate::limits::{HEADERS_BEHIND, MAX_HEADERS, MAX_LAG, MAX_LOCATOR, UNSIGNED_BRANCHES};

pub(crate) struct Tree {
    /// No tip is an ancestor of another. Heaviest first.
    tips: Vec<Chain>,
    /// The heaviest branch before the last reset. Peers were told of it and will ask for it, and it
    /// may be what shows them that their own is dead.
    dropped: Option<Chain>,
    /// Blocks of the applied chain from which a branch can start below the others' roots.
    pub landmarks: Landmarks,
}

impl Tree {
    pub fn new(tip: Chain) -> Self {
        Self { tips: vec![tip], dropped: None, landmarks: Landmarks::default() }
    }

    /// Forgets every branch but this one.
    pub fn reset(&mut self, tip: Chain) {
        self.dropped = std::mem::replace(&mut self.tips, vec![tip]).into_iter().next();
        self.landmarks.forget();
    }

    pub fn tips(&self) -> &[Chain] {
        &self.tips
    }

    pub fn heaviest(&self) -> &Chain {
        &self.tips[0]
    }

    pub fn find(&self, block: BlockId) -> Option<&Chain> {
        let mut at_height = self.tips.iter().map(|tip| tip.ancestor(block.height));
        at_height.find_map(|found| found.filter(|found| found.hash() == block.hash))
    }

    /// As [`Tree::find`], for a peer that asks for the block's headers.
    pub fn find_to_serve(&self, block: BlockId) -> Option<&Chain> {
        let dropped = self.dropped.as_ref().and_then(|tip| tip.ancestor(block.height));
        self.find(block).or(dropped.filter(|found| found.hash() == block.hash))
    }

    /// Adds a branch. Past the cap, the lightest one goes for which `pinned` is false.
    pub fn insert(&mut self, branch: Chain, pinned: impl Fn(&Chain) -> bool) {
        if self.find(branch.id()).is_some() {
            return;
        }
        self.tips.retain(|tip| !branch.contains(tip.id()));
        let place = self.tips.partition_point(|tip| tip.work() >= branch.work());
        self.tips.insert(place, branch);
        let loose: Vec<usize> = (0..self.tips.len()).filter(|&i| !pinned(&self.tips[i])).collect();
        if let Some(&lightest) = loose.get(UNSIGNED_BRANCHES..).and_then(<[usize]>::last) {
            self.tips.remove(lightest);
        }
    }

    /// Frees headers far below the ledger's tip, so that memory does not grow with history.
    /// Returns whether it did.
    pub fn trim(&mut self, applied: &Chain) -> bool {
        self.dropped.take_if(|dropped| dropped.work() <= applied.work());
        let overgrown = |tip: &Chain| {
            tip.root_height() + 2 * HEADERS_BEHIND < applied.height() && tip.contains(applied.id())
        };
        if !self.tips.iter().any(overgrown) {
            return false;
        }
        let floor = applied.height() - HEADERS_BEHIND;
        self.tips.retain(|tip| tip.height() >= floor || tip.work() >= applied.work());
        for tip in self.tips.iter_mut().filter(|tip| overgrown(tip)) {
            *tip = tip.trimmed(tip.height() - floor);
        }
        self.landmarks.forget();
        true
    }

    /// Blocks of `from`, ever further apart, down to its root. Before them come the tips of
    /// branches that fork below that root, so that each is searched for only once.
    pub fn locator(&self, from: &Chain) -> Vec<BlockId> {
        let apart = self.tips.iter().filter(|tip| tip.fork_point(from).is_none());
        let depths = (0..31).map(|step| (1 << step) - 1);
        let own = depths.map_while(|depth: u32| from.ancestor(from.height().checked_sub(depth)?));
        let mut locator: Vec<BlockId> = apart
            .take(UNSIGNED_BRANCHES)
            .chain(own)
            .chain(from.ancestor(from.root_height()))
            .map(Chain::id)
            .collect();
        locator.dedup();
        debug_assert!(locator.len() < MAX_LOCATOR);
        locator
    }
}

/// Blocks on the longer side of the fork between two branches. The most if they don't meet.
pub(crate) fn distance(a: &Chain, b: &Chain) -> u32 {
    a.fork_point(b).map_or(u32::MAX, |fork| a.height().max(b.height()) - fork.height())
}

/// Whether `branch` is heavier than `block`, and over 2 blocks from it.
pub(crate) fn outruns(branch: &Chain, block: &Chain) -> bool {
    branch.work() > block.work() && distance(branch, block) > MAX_LAG
}

/// How many of a branch's newest blocks have more work than `rival`, up to `cap`.
pub(crate) fn lead(branch: &Chain, rival: &Chain, cap: u32) -> u32 {
    branch.iter().take(cap as usize).take_while(|block| block.work() > rival.work()).count() as u32
}

/// The blocks of `branch` above height `after`, oldest first.
pub(crate) fn blocks_after(branch: &Chain, after: u32, limit: usize) -> Vec<&Chain> {
    let top = branch.height().min(after.saturating_add(limit as u32));
    let newest_first = branch.ancestor(top).into_iter().flat_map(Chain::iter);
    let mut blocks: Vec<&Chain> = newest_first.take_while(|block| block.height() > after).collect();
    blocks.reverse();
    blocks
}

/// The first block of the locator that lies on `branch`, and one batch of the headers after it.
pub(crate) fn headers_after(branch: &Chain, locator: &[BlockId]) -> Option<(BlockId, Vec<Header>)> {
    let parent = locator.iter().find(|block| branch.contains(**block))?;
    let blocks = blocks_after(branch, parent.height, MAX_HEADERS);
    Some((*parent, blocks.into_iter().map(|block| *block.header()).collect()))
}
