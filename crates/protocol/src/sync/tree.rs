//! The checked headers that a node knows, as the tips of their branches.

use kestrel_chain::{BlockId, Chain};

use crate::limits::{HEADERS_BEHIND, MAX_LOCATOR, UNSIGNED_BRANCHES};

pub(crate) struct Tree {
    anchor: Chain,
    /// No tip is an ancestor of another. Heaviest first.
    tips: Vec<Chain>,
}

impl Tree {
    pub fn new(anchor: Chain, tip: Chain) -> Self {
        Self { anchor, tips: vec![tip] }
    }

    /// Forgets every branch but this one.
    pub fn reset(&mut self, tip: Chain) {
        // A store that loses its release snapshot falls back to the genesis.
        if tip.height() < self.anchor.height() {
            self.anchor = tip.clone();
        }
        self.tips = vec![tip];
    }

    pub fn anchor(&self) -> &Chain {
        &self.anchor
    }

    pub fn tips(&self) -> &[Chain] {
        &self.tips
    }

    pub fn heaviest(&self) -> &Chain {
        &self.tips[0]
    }

    pub fn find(&self, block: BlockId) -> Option<&Chain> {
        let mut at_height =
            self.tips.iter().chain([&self.anchor]).map(|tip| tip.ancestor(block.height));
        at_height.find_map(|found| found.filter(|found| found.hash() == block.hash))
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
        true
    }

    /// Blocks of `from`, ever further apart, down to its root and then the anchor.
    pub fn locator(&self, from: &Chain) -> Vec<BlockId> {
        let depths = (0..31).map(|step| (1 << step) - 1);
        let mut locator: Vec<BlockId> = depths
            .map_while(|depth: u32| from.ancestor(from.height().checked_sub(depth)?))
            .chain(from.ancestor(from.root_height()))
            .chain([&self.anchor])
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
