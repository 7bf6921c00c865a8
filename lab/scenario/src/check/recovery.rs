//! Promise 4: a node resumes from its newest complete snapshot that is still on the chain.

use super::{
    Truth,
    balance::compare_ledger_hash,
    tree::{BlockRef, Tree},
};
use crate::Hash;

/// A node thins out old snapshots, so it is held only to this many of its newest.
const REMEMBERED: usize = 2;

/// The snapshots that a node called complete and has had no reason to drop, oldest first.
#[derive(Default)]
pub(super) struct Snapshots(Vec<BlockRef>);

impl Snapshots {
    /// A snapshot on another fork than a dead one shows that the node has left that, as a reply would.
    pub fn completed(&mut self, block: BlockRef, tree: &Tree) {
        let was_left = |earlier| !tree.is_current(earlier) && !on_one_chain(earlier, block, tree);
        self.0.retain(|&earlier| earlier != block && !was_left(earlier));
        self.0.push(block);
        self.0.drain(..self.0.len().saturating_sub(REMEMBERED));
    }

    /// A node that moves to another fork may drop the snapshots of the one it left.
    pub fn switched_to(&mut self, shown: BlockRef, tree: &Tree) {
        self.0.retain(|&block| on_one_chain(block, shown, tree));
    }

    /// After damage, a false run proof, or a conflict that makes the node distrust its disk.
    pub fn forget(&mut self) {
        self.0.clear();
    }

    /// A node cannot know what happened while it was down, so it may open a later snapshot on a
    /// dead fork. Promise 2 keeps it from confirming that.
    pub fn check_resumed(
        &self,
        block: Hash,
        ledger_hash: Option<[u8; 32]>,
        tree: &Tree,
        truth: &mut dyn Truth,
    ) -> Result<(), String> {
        let resumed = tree.find(block);
        if resumed.is_some() {
            compare_ledger_hash(block, ledger_hash, truth)?;
        }
        let Some(position) = self.0.iter().rposition(|&snapshot| tree.is_current(snapshot)) else {
            return Ok(());
        };
        let (newest, later) = (self.0[position], &self.0[position + 1..]);
        if resumed.is_some_and(|block| tree.contains(block, newest) || later.contains(&block)) {
            return Ok(());
        }
        let height = tree[newest].height;
        Err(format!("resumed from block {block}, though its snapshot at {height} was complete"))
    }
}

fn on_one_chain(a: BlockRef, b: BlockRef, tree: &Tree) -> bool {
    tree.contains(a, b) || tree.contains(b, a)
}
