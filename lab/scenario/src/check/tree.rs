//! Every block that was published, and which was the best at each moment.

use std::collections::{HashMap, VecDeque};

use crate::{Block, Hash, Millis};

/// A node may trail the best chain by this many blocks, counted from the fork point.
const MAX_LAG_BLOCKS: u32 = 2;
/// An invalid branch overrules its dissenters once, over this many blocks of conflict, it has gained more than this
/// many times the work that the best chain has.
const DEAD_CHAIN_BLOCKS: usize = 100;
const DEAD_CHAIN_RATIO: u128 = 20;

/// A block's place in the [`Tree`].
pub(super) type BlockRef = usize;

pub(super) struct Known {
    pub hash: Hash,
    pub height: u32,
    pub published: Millis,
    pub total_work: u128,
    parent: Option<BlockRef>,
    /// The first invalid block among this one and its ancestors.
    pub tainted_by: Option<BlockRef>,
    /// Whether this block is invalid and the best chain has been dead beside its branch.
    pub unrivalled: bool,
}

#[derive(Default)]
pub(super) struct Tree {
    blocks: Vec<Known>,
    by_hash: HashMap<Hash, BlockRef>,
    /// Each valid block that had the most work when it was published, ties included.
    tips: Vec<BlockRef>,
    most_invalid_work: u128,
    /// The newest invalid blocks that put nodes in conflict: each one's work, and the best chain's then.
    conflict: VecDeque<(u128, u128)>,
    swaps: HashMap<Hash, Vec<BlockRef>>,
}

impl std::ops::Index<BlockRef> for Tree {
    type Output = Known;

    fn index(&self, block: BlockRef) -> &Known {
        &self.blocks[block]
    }
}

impl Tree {
    pub fn insert(&mut self, block: &Block, at: Millis) -> Result<(), String> {
        if self.by_hash.contains_key(&block.hash) {
            return Ok(());
        }
        let (this, parent) = (self.blocks.len(), self.find(block.parent));
        if parent.is_none() && this > 0 {
            return Err(format!("has block {} before its parent", block.hash));
        }
        let total_work = parent.map_or(0, |p| self[p].total_work) + u128::from(block.work.max(1));
        let tainted_by = parent.and_then(|p| self[p].tainted_by).or((!block.valid).then_some(this));
        self.by_hash.insert(block.hash, this);
        self.blocks.push(Known {
            hash: block.hash,
            height: block.height,
            published: at,
            total_work,
            parent,
            tainted_by,
            unrivalled: false,
        });
        block.swaps.iter().for_each(|&txid| self.swaps.entry(txid).or_default().push(this));

        if let Some(invalid) = tainted_by {
            self.most_invalid_work = self.most_invalid_work.max(total_work);
            if self.leads_by(this, MAX_LAG_BLOCKS + 1) {
                self.blocks[invalid].unrivalled |= self.count_conflict(block.work.max(1).into());
            }
        } else if total_work >= self.best_work() {
            self.tips.push(this);
            if total_work > self.most_invalid_work {
                self.conflict.clear();
            }
        }
        Ok(())
    }

    /// Whether this many of a branch's newest blocks outweigh the best chain. Heights tell nothing
    /// where two branches differ in difficulty.
    fn leads_by(&self, tip: BlockRef, blocks: u32) -> bool {
        let height = (self[tip].height + 1).saturating_sub(blocks);
        self[self.ancestor(tip, height)].total_work > self.best_work()
    }

    /// Counts one more block of conflict, and returns whether the best chain is now dead.
    fn count_conflict(&mut self, work: u128) -> bool {
        if self.conflict.len() == DEAD_CHAIN_BLOCKS {
            self.conflict.pop_front();
        }
        self.conflict.push_back((work, self.best_work()));
        let invalid_gain: u128 = self.conflict.iter().map(|&(work, _)| work).sum();
        let best_gain = self.best_work() - self.conflict[0].1;
        self.conflict.len() == DEAD_CHAIN_BLOCKS && best_gain * DEAD_CHAIN_RATIO < invalid_gain
    }

    pub fn find(&self, hash: Hash) -> Option<BlockRef> {
        self.by_hash.get(&hash).copied()
    }

    /// Whether the record begins above this height, and so can say nothing about it.
    pub fn begins_above(&self, height: u32) -> bool {
        self.blocks.first().is_some_and(|first| first.height > height)
    }

    pub fn best(&self) -> Option<BlockRef> {
        self.tips.last().copied()
    }

    pub fn best_work(&self) -> u128 {
        self.best().map_or(0, |best| self[best].total_work)
    }

    pub fn invalid_branch_leads(&self) -> bool {
        self.most_invalid_work > self.best_work()
    }

    /// Whether `block` is `tip` or one of its ancestors.
    pub fn contains(&self, tip: BlockRef, block: BlockRef) -> bool {
        self.ancestor(tip, self[block].height) == block
    }

    /// Whether `block` is on every chain that ties for the most work.
    pub fn is_current(&self, block: BlockRef) -> bool {
        let mut tied =
            self.tips.iter().rev().take_while(|&&t| self[t].total_work == self.best_work());
        tied.all(|&tip| self.contains(tip, block))
    }

    /// Whether `shown` is close enough to a chain that had the most work at some moment from
    /// `since` on.
    pub fn is_recent(&self, shown: BlockRef, since: Millis) -> bool {
        let then = self.tips.partition_point(|&tip| self[tip].published <= since).saturating_sub(1);
        let work_then = self.tips.get(then).map_or(0, |&tip| self[tip].total_work);
        self.tips.iter().rev().take_while(|&&tip| self[tip].total_work >= work_then).any(|&tip| {
            let anchor =
                |block| self.ancestor(block, self[block].height.saturating_sub(MAX_LAG_BLOCKS));
            self.contains(shown, tip)
                || (self.contains(shown, anchor(tip)) && self.contains(tip, anchor(shown)))
        })
    }

    /// The blocks, on any fork, that hold this swap.
    pub fn blocks_with(&self, swap: Hash) -> &[BlockRef] {
        self.swaps.get(&swap).map_or(&[], Vec::as_slice)
    }

    /// The ancestor at `height`, or the nearest block to it that exists.
    fn ancestor(&self, mut block: BlockRef, height: u32) -> BlockRef {
        while let Some(parent) = self[block].parent.filter(|_| self[block].height > height) {
            block = parent;
        }
        block
    }
}
