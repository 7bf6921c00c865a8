//! What the wallet's file keeps of its search. The fields keep their order.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use bitcoin::Work;
use kestrel_chain::BlockId;
use serde::{Deserialize, Serialize};

use crate::coverage::Gap;
use crate::limits::FINAL_DEPTH;
use crate::{ProviderKey, SearchedChange, Sure};

/// Where the wallet stands on the chain.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// The tip, then ever fewer of its ancestors, to find where a new chain forks from it.
    pub(super) trail: Vec<BlockId>,
    /// The height that sets the pace. Every block up to it has been searched with some provider.
    pub(super) front: u32,
    /// Providers that have been searched to another height than `front`.
    pub(super) cursors: BTreeMap<ProviderKey, u32>,
    /// Where a restore or a rescan began, while it is under way.
    pub(super) rescanning_from: Option<u32>,
    /// The first height searched for a restored seed: the genesis, unless blocks were lost to
    /// pruning. None if the seed was made here.
    pub(super) first: Option<u32>,
}

impl Position {
    /// The file does not name the chain on which a wallet was made, so its first sync steps back.
    pub(super) fn front_once_placed(&self, genesis: u32) -> u32 {
        match self.trail.is_empty() && self.first.is_none() {
            true => self.front.saturating_sub(FINAL_DEPTH).max(genesis),
            false => self.front,
        }
    }
}

/// What the wallet has concluded about the blocks behind its position.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Findings {
    pub(super) gap: Option<Gap>,
    /// How far the wallet had seen before the rescan that is under way.
    pub(super) seen_before: u32,
    /// Whether a restore from words has ended.
    pub(super) is_restored: bool,
    /// The pruned providers that were moved past blocks, each with the first of those.
    pub(super) skipped: BTreeMap<ProviderKey, u32>,
    /// Blocks that no provider had.
    pub(super) lost: Option<Range<u32>>,
    /// How many providers there are. Zero until the driver has said.
    pub(super) roster: usize,
}

/// How much of the chain the wallet can answer for. It is saved with each position.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Completeness {
    /// Every [witness](crate::Witnesses) has been searched up to this height.
    pub(super) whole: u32,
    /// The ledger at this height showed token transactions that no replay had.
    pub(super) missed_by: u32,
    /// The wallet has been shown every token transaction in the blocks above this height.
    pub(super) read_above: u32,
    /// The block at which the history is held until those are found.
    pub(super) horizon: Option<BlockId>,
    /// While the history is of a chain that the node has left, the horizon is at the fork.
    pub(super) old_chain: Option<OldChain>,
}

/// A chain that the node has left, and the history has not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OldChain {
    pub tip: BlockId,
    /// Its blocks above the horizon that hold transactions of the wallet's.
    pub blocks: Vec<BlockId>,
}

/// The parts of a search that differ from the wallet's file.
pub struct Unsaved {
    pub position: Option<Position>,
    /// It goes after the position.
    pub work: Option<Work>,
    pub findings: Option<Findings>,
    pub completeness: Option<Completeness>,
    pub searched: Option<SearchedChange>,
    /// It goes after the position too.
    pub sure: Option<Sure>,
}

/// What the wallet has concluded about the blocks before the genesis.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OlderFindings {
    /// The providers whose tables have been searched for all that the wallet has found in those blocks.
    pub(crate) searched: BTreeSet<ProviderKey>,
    pub(crate) _pruned: BTreeSet<ProviderKey>,
    /// Most of the providers that answer have been searched.
    pub(crate) is_seen: bool,
    /// The figures wait for no other.
    pub(crate) is_whole: bool,
    pub(crate) _whole_blocks: (bool, Duration, Option<u32>),
    /// They have been searched for every provider, whether or not it is in `searched`.
    pub(crate) is_proven: bool,
}

impl OlderFindings {
    /// What a rescan leaves. It brings no coin, so that which was found stays spendable.
    pub fn for_rescan(&self) -> Self {
        Self { is_seen: self.is_seen, ..Self::default() }
    }

    pub fn is_seen(&self) -> bool {
        self.is_seen
    }

    pub fn is_whole(&self) -> bool {
        self.is_whole
    }

    pub(crate) fn has_searched(&self, provider: &ProviderKey) -> bool {
        self.is_proven || self.searched.contains(provider)
    }
}
