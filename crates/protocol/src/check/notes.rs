//! The blocks that one provider has done without.
//!
//! A note covers one block, and not its descendants. It belongs to that block, and not to the statement that
//! brought it: an honest provider stops naming a dissent when its own chain is ahead, when its list is full and
//! when it restarts. Silence, splits, sleeps and restarts change nothing, since a block's backers could otherwise
//! wait for one of those.
//!
//! Only a tip's headers tell which blocks its provider does without. Until they come, one note covers them all.

use std::collections::BTreeSet;

use kestrel_chain::{BlockId, Chain};
use serde::{Deserialize, Serialize};

use super::side::{Side, narrow};
use crate::Dissent;
use crate::limits::{KEPT_LACKS, KEPT_SIDES, NOTED_DISSENTS};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Notes {
    /// Oldest first. They need no header.
    dissents: Vec<Dissent>,
    lacks: BTreeSet<BlockId>,
    /// Its side of each branch that it opposes, by the first block that it lacks there. A restart keeps only
    /// the ledger's headers. Oldest first.
    sides: Vec<(BlockId, Side)>,
    #[serde(default)]
    pub unproven: Option<Unproven>,
}

/// The provider was last heard at a tip whose header the node lacked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Unproven {
    pub tip: BlockId,
    /// The most work that the node knew of then. It says nothing of later blocks once its tip is proved.
    pub known_work: u128,
}

impl Notes {
    pub const NONE: &Self =
        &Self { dissents: Vec::new(), lacks: BTreeSet::new(), sides: Vec::new(), unproven: None };

    pub fn is_empty(&self) -> bool {
        self.dissents.is_empty() && self.lacks.is_empty() && self.unproven.is_none()
    }

    pub fn dissents(&self) -> impl Iterator<Item = Dissent> {
        self.dissents.iter().copied()
    }

    /// Lowest first.
    pub fn lacks(&self) -> impl Iterator<Item = BlockId> {
        self.lacks.iter().copied()
    }

    pub fn blocks(&self) -> impl Iterator<Item = BlockId> {
        self.dissents().map(Dissent::block).chain(self.lacks())
    }

    pub fn covers(&self, block: BlockId) -> bool {
        self.lacks.contains(&block) || self.dissents().any(|it| it.block() == block)
    }

    /// Whether they make a no to a block that their provider does not back.
    pub fn oppose(&self, block: BlockId) -> bool {
        self.unproven.is_some() || self.covers(block)
    }

    /// The provider is heard at a tip that the node lacks. A restart may have cost the node a heavier header.
    pub fn add_unproven(&mut self, tip: BlockId, heaviest: &Chain) {
        let earlier = self.unproven.map_or(0, |it| it.known_work);
        self.unproven = Some(Unproven { tip, known_work: narrow(heaviest.work()).max(earlier) });
    }

    /// It is heard at a known tip, which takes the place of an unproven one.
    pub fn prove(&mut self, tip: BlockId) {
        self.unproven.iter_mut().for_each(|it| it.tip = tip);
    }

    /// The lowest noted block of `branch` above this height.
    pub fn first_on(&self, branch: &Chain, above: u32) -> Option<BlockId> {
        let fits = |block: &BlockId| block.height > above && branch.contains(*block);
        let dissents = self.dissents().map(Dissent::block).filter(fits);
        dissents.chain(self.lacks().find(fits)).min()
    }

    pub(super) fn sides(&self) -> impl Iterator<Item = (BlockId, Side)> {
        self.sides.iter().copied()
    }

    /// Returns whether it is news. A full list gives up its weakest and oldest.
    pub fn add_dissent(&mut self, dissent: Dissent) -> bool {
        match self.dissents.iter_mut().find(|it| it.block() == dissent.block()) {
            Some(known) if known.ground >= dissent.ground => return false,
            Some(known) => known.ground = dissent.ground,
            None => {
                let weakest = (0..self.dissents.len()).min_by_key(|&at| self.dissents[at].ground);
                if let Some(at) = weakest.filter(|_| self.dissents.len() >= NOTED_DISSENTS) {
                    self.dissents.remove(at);
                }
                self.dissents.push(dissent);
            }
        }
        true
    }

    pub(super) fn add_lack(&mut self, block: BlockId) {
        self.lacks.insert(block);
    }

    /// Returns whether any is news. A full list gives up the lowest blocks that `heaviest` lacks too.
    pub fn add_lacks(&mut self, blocks: Vec<BlockId>, heaviest: &Chain) -> bool {
        let before = self.lacks.len();
        self.lacks.extend(blocks);
        let is_news = self.lacks.len() > before;
        let mut surplus = 0..self.lacks.len().saturating_sub(KEPT_LACKS);
        if !surplus.is_empty() {
            self.lacks.retain(|block| heaviest.contains(*block) || surplus.next().is_none());
        }
        is_news
    }

    pub fn keep_side(&mut self, lacked: BlockId, side: Side) {
        match self.sides.iter_mut().find(|(block, _)| *block == lacked) {
            Some((_, kept)) if kept.work < side.work => *kept = side,
            Some(_) => {}
            None => {
                self.sides.drain(..self.sides.len().saturating_sub(KEPT_SIDES - 1));
                self.sides.push((lacked, side));
            }
        }
    }

    /// The provider signs `tip`.
    pub fn take_back(&mut self, tip: &Chain) {
        self.erase(|block| tip.contains(block));
        self.sides.retain(|(lacked, _)| !tip.contains(*lacked));
    }

    pub fn erase(&mut self, is_erased: impl Fn(BlockId) -> bool) {
        self.dissents.retain(|it| !is_erased(it.block()));
        self.erase_lacks(is_erased);
    }

    pub fn erase_lacks(&mut self, is_erased: impl Fn(BlockId) -> bool) {
        self.lacks.retain(|block| !is_erased(*block));
        if self.is_empty() {
            self.sides.clear();
        }
    }
}
