//! The wallet's copy of its entries in the ledger.
//!
//! It is only ever read from the ledger, so that the wallet can't come to another balance than the
//! node. The blocks that the wallet has seen say which entries to read again.

use std::collections::BTreeMap;
use std::ops::Deref;

use bitcoin::{BlockHash, OutPoint};
use kestrel_chain::BlockId;
use kestrel_ledger::Entry;
use serde::{Deserialize, Serialize};

use crate::base::{Ledger, MAX_SEEN_BLOCKS};

/// A block whose token data the wallet has read.
pub(crate) struct Seen {
    pub parent: BlockHash,
    /// The wallet's entries that it made or removed.
    pub touched: Vec<OutPoint>,
}

pub(crate) type Held = BTreeMap<OutPoint, Entry>;

/// How the entries at `block` differ from those that were saved before.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct HeldChange {
    block: BlockId,
    removed: Vec<OutPoint>,
    added: Vec<(OutPoint, Entry)>,
}

#[derive(Default)]
pub(crate) struct Entries {
    held: Held,
    block: Option<BlockId>,
    /// The copy that the wallet's file has, and its block. That is None once more keys are known.
    saved: (Option<BlockId>, Held),
    /// Whether the history has amounts that only the entries tell, so that they are worth saving.
    is_needed: bool,
    seen: BTreeMap<BlockId, Seen>,
}

/// Others may read the entries, and change them only through the methods below.
impl Deref for Entries {
    type Target = Held;

    fn deref(&self) -> &Self::Target {
        &self.held
    }
}

impl Entries {
    /// The block that the copy is of. None until it has been read, and once it is void.
    pub fn block(&self) -> Option<BlockId> {
        self.block
    }

    /// The entries at `block`, if the copy is of that block or was saved at it.
    pub fn at(&self, block: BlockId) -> Option<&Held> {
        if self.block == Some(block) {
            return Some(&self.held);
        }
        (self.saved.0 == Some(block)).then_some(&self.saved.1)
    }

    pub fn save_from_now_on(&mut self) {
        self.is_needed = true;
    }

    /// What to save, if the copy is of the history's `tip`.
    pub fn unsaved(&self, tip: BlockId) -> Option<HeldChange> {
        (self.is_needed && self.block == Some(tip)).then_some(())?;
        let (block, saved) = &self.saved;
        (*block != Some(tip) || *saved != self.held).then_some(())?;
        let removed = saved.keys().filter(|outpoint| !self.held.contains_key(outpoint)).copied();
        let added = self.held.iter().filter(|(at, entry)| saved.get(at) != Some(entry));
        let added = added.map(|(at, entry)| (*at, *entry)).collect();
        Some(HeldChange { block: tip, removed: removed.collect(), added })
    }

    pub fn load(&mut self, HeldChange { block, removed, added }: HeldChange) {
        removed.iter().for_each(|outpoint| _ = self.saved.1.remove(outpoint));
        self.saved.1.extend(added);
        self.saved.0 = Some(block);
    }

    pub fn replace(&mut self, block: BlockId, entries: Vec<(OutPoint, Entry)>) {
        (self.held, self.block) = (entries.into_iter().collect(), Some(block));
    }

    /// Has the copy read anew, because the wallet has more keys than it was read for.
    pub fn void(&mut self) {
        self.seen.clear();
        (self.block, self.saved.0) = (None, None);
    }

    /// A ledger that is replayed again may come out otherwise, if a run's proof was false. So the
    /// copy is read anew if it rests on a block at this height that the wallet has not seen.
    pub fn expect_replay_of(&mut self, height: u32) {
        let is_in_doubt =
            |at: BlockId| height <= at.height && !self.seen.keys().any(|it| it.height == height);
        self.block.take_if(|at| is_in_doubt(*at));
    }

    /// Moves the copy to the ledger's block. False unless the wallet has seen every block on the way.
    pub fn catch_up(&mut self, ledger: &dyn Ledger) -> bool {
        let Some(touched) = self.changes_up_to(ledger.block()) else { return false };
        for outpoint in touched {
            match ledger.entry(&outpoint) {
                Some(entry) => self.held.insert(outpoint, entry),
                None => self.held.remove(&outpoint),
            };
        }
        self.block = Some(ledger.block());
        true
    }

    /// The entries that differ between the copy's block and `block`. None unless the wallet has
    /// seen every block on the way.
    pub fn changes_up_to(&self, block: BlockId) -> Option<Vec<OutPoint>> {
        let (mut touched, mut ends) = (Vec::new(), [self.block?, block]);
        while ends[0] != ends[1] {
            let higher = ends.iter_mut().max()?;
            let seen = self.seen.get(higher)?;
            touched.extend(&seen.touched);
            *higher = BlockId { height: higher.height.checked_sub(1)?, hash: seen.parent };
        }
        Some(touched)
    }

    pub fn note_seen(&mut self, block: BlockId, seen: Seen) {
        self.seen.insert(block, seen);
        if self.seen.len() > MAX_SEEN_BLOCKS {
            self.seen.pop_first();
        }
    }

    pub fn forget_seen_below(&mut self, height: u32) {
        self.seen.retain(|block, _| block.height >= height);
    }
}
