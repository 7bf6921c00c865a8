//! What the votes so far have settled, which a node keeps across restarts.

use std::collections::BTreeMap;

use kestrel_chain::{BlockId, Chain};
use serde::{Deserialize, Serialize};

use super::dissent::ConflictRecord;
use super::noes::Noes;
use super::roster::Roster;
use crate::ProviderId;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoteRecord {
    /// The last verified block, and then ancestors of it, ever further apart. The ledger on disk may be
    /// anywhere, since a node replays blocks before the vote, and logs them after it.
    pub verified: Vec<BlockId>,
    /// The work that most of the roster were last known to have reached.
    pub majority_work: u128,
    pub noes: Vec<(ProviderId, Noes)>,
    /// These are kept with the blame too, so that no bar is lost with one file.
    pub conflicts: Vec<ConflictRecord>,
}

impl VoteRecord {
    /// The height up to which a start may call the blocks verified for which `is_applied` holds.
    pub fn verified_height(&self, is_applied: impl Fn(BlockId) -> bool) -> u32 {
        self.verified.iter().find(|block| is_applied(**block)).map_or(0, |block| block.height)
    }

    /// Says that the node may have heard noes which this record lacks, from any of so many providers.
    pub fn mark_incomplete(&mut self, providers: usize) {
        let mut kept = BTreeMap::from_iter(self.noes.drain(..));
        for provider in 0..providers as ProviderId {
            kept.entry(provider).or_default().lost_by = Some(u64::MAX);
        }
        self.noes.extend(kept);
    }

    /// Moves each provider to its place in another roster, and drops those that have none.
    pub fn renumber(&mut self, place: impl Fn(ProviderId) -> Option<ProviderId>) {
        let keep = |provider: &mut ProviderId| place(*provider).map(|it| *provider = it).is_some();
        self.noes.retain_mut(|(provider, noes)| {
            noes.renumber(keep);
            keep(provider)
        });
        self.conflicts.retain_mut(|conflicts| keep(&mut conflicts.provider));
    }

    /// Returns whether anything has changed.
    pub(super) fn update(&mut self, verified: &Chain, roster: &Roster) -> bool {
        let noes = || roster.iter().filter_map(|(id, watch)| Some((id, watch.noes.as_deref()?)));
        let conflicts = || roster.iter().filter_map(|(_, it)| it.record.conflicts.as_deref());
        if self.verified.first() == Some(&verified.id())
            && self.majority_work == roster.majority_work
            && conflicts().eq(&self.conflicts)
            && noes().eq(self.noes.iter().map(|(id, noes)| (*id, noes)))
        {
            return false;
        }
        let depths = (0..4).chain((2..31).map(|power| 1 << power));
        let blocks =
            depths.map_while(|depth| verified.ancestor(verified.height().checked_sub(depth)?));
        *self = Self {
            verified: blocks.map(Chain::id).collect(),
            majority_work: roster.majority_work,
            noes: noes().map(|(id, noes)| (id, noes.clone())).collect(),
            conflicts: conflicts().cloned().collect(),
        };
        true
    }
}
