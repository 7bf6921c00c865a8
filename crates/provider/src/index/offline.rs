//! The index in a provider's folder, as a command uses it. A provider of any release may run meanwhile,
//! since pieces never change and either side makes again what the other has removed.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Instant;

use kestrel_chain::BlockId;
use kestrel_index::Root;
use kestrel_network::Network;
use kestrel_store::Disk;

use super::Pieces;
use super::blocks::Trouble;
use super::builder::{Builder, Goal, Merger, Room, Worker};
use crate::BaseNode;

#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub struct IndexError(#[from] Trouble);

pub struct OfflineIndex {
    pieces: Arc<Pieces>,
    floor: u32,
}

impl OfflineIndex {
    pub fn open(disk: Arc<dyn Disk>, network: &Network) -> Result<Self, IndexError> {
        let pieces = Arc::new(Pieces::new(disk));
        pieces.load(false, Instant::now()).map_err(Trouble::Disk)?;
        Ok(Self { pieces, floor: network.index_floor() })
    }

    /// The same index, to cover the blocks from `floor` on.
    pub fn starting_at(self, floor: u32) -> Self {
        Self { floor, ..self }
    }

    /// The first block that it is to cover.
    pub fn floor(&self) -> u32 {
        self.floor
    }

    pub fn has_former_index(&self) -> bool {
        self.pieces.files().has_former_index().unwrap_or(false)
    }

    /// How many of these heights it is to cover, and has on no fork.
    pub fn missing_blocks(&self, heights: RangeInclusive<u32>) -> u32 {
        let (first, tip) = heights.into_inner();
        let mut ranges = Vec::from_iter(self.pieces.index().pieces().map(|it| it.id().range));
        ranges.sort_by_key(|range| range.first());
        let (mut next, mut missing) = (self.floor.max(first), 0);
        for range in ranges.into_iter().filter(|range| range.first() <= tip) {
            missing += range.first().saturating_sub(next);
            next = next.max(range.last() + 1);
        }
        missing + (tip + 1).saturating_sub(next)
    }

    /// The whole root at `block`, if the pieces for it are there.
    pub fn root(&self, block: BlockId) -> Option<Root> {
        self.pieces.index().root(self.floor, block).filter(|root| root.first == self.floor)
    }

    /// Adds what the root at `block` lacks, and gives that root. It begins above any block that the
    /// full node has pruned. `progress` gets the first block that is covered so far.
    pub fn build(
        &self,
        base: &BaseNode,
        block: BlockId,
        mut progress: impl FnMut(u32),
    ) -> Result<Root, IndexError> {
        let goal = Goal { floor: self.floor, tip: block, pinned: None };
        let mut builder = Builder::new(self.pieces.clone(), base.clone(), Room::default());
        let mut merger = Merger::new(self.pieces.clone(), Room::default(), || false);
        // The clock stands still, so that nothing is swept which a running provider may need.
        let (now, root) = (Instant::now(), || self.pieces.index().root(self.floor, block));
        loop {
            match builder.step(goal, now) {
                Ok(true) => root().into_iter().for_each(|root| progress(root.first)),
                Ok(false) if merger.step(goal, now)? => {}
                Ok(false) => return Ok(root().expect("no work is left")),
                Err(pruned @ Trouble::Pruned(_)) => return Ok(root().ok_or(pruned)?),
                Err(trouble) => return Err(trouble.into()),
            }
        }
    }
}
