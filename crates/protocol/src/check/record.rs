//! What the votes so far have settled, which a node keeps across restarts.

use std::collections::BTreeMap;

use kestrel_chain::{BlockId, Chain};
use serde::{Deserialize, Serialize};

use super::bar::ConflictRecord;
use super::objections::Objections;
use super::roster::Roster;
use crate::ProviderId;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoteRecord {
    /// The last verified block, and then ancestors of it, ever further apart. The ledger on disk may be
    /// anywhere, since a node replays blocks before the vote, and logs them after it.
    pub verified: Vec<BlockId>,
    /// The work that most of the roster were last known to have reached.
    pub majority_work: u128,
    /// The providers' tips when the rest last changed. They keep a block certified while its backers are silent.
    pub tips: Vec<SignedTip>,
    pub objections: Vec<(ProviderId, Objections)>,
    /// These are kept with the blame too, so that no bar is lost with one file.
    pub conflicts: Vec<ConflictRecord>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedTip {
    pub(super) block: BlockId,
    pub(super) work: u128,
    pub(super) signers: Vec<ProviderId>,
}

impl VoteRecord {
    /// The height up to which a start may call the blocks verified for which `is_applied` holds.
    pub fn verified_height(&self, is_applied: impl Fn(BlockId) -> bool) -> u32 {
        self.verified.iter().find(|block| is_applied(**block)).map_or(0, |block| block.height)
    }

    /// Says that the node may have had notes which this record lacks, of any of so many providers.
    pub fn mark_incomplete(&mut self, providers: usize) {
        let mut kept = BTreeMap::from_iter(self.objections.drain(..));
        for provider in 0..providers as ProviderId {
            kept.entry(provider).or_default().lost_by = Some(u64::MAX);
        }
        self.objections.extend(kept);
        // A provider may have taken its signature back since.
        self.tips.clear();
    }

    /// Moves each provider to its place in another roster, and drops those that have none.
    pub fn renumber(&mut self, place: impl Fn(ProviderId) -> Option<ProviderId>) {
        let keep = |provider: &mut ProviderId| place(*provider).map(|it| *provider = it).is_some();
        self.tips.iter_mut().for_each(|tip| tip.signers.retain_mut(keep));
        self.objections.retain_mut(|(provider, _)| keep(provider));
        self.conflicts.retain_mut(|conflicts| keep(&mut conflicts.provider));
    }

    pub(super) fn of(verified: &Chain, roster: &Roster) -> Self {
        let depths = (0..4).chain((2..31).map(|power| 1 << power));
        let blocks =
            depths.map_while(|depth| verified.ancestor(verified.height().checked_sub(depth)?));
        let mut tips = BTreeMap::<_, Vec<_>>::new();
        for (provider, watch) in roster.iter() {
            if let Some(tip) = watch.last_tip() {
                tips.entry(tip).or_default().push(provider);
            }
        }
        let tips =
            tips.into_iter().map(|((block, work), signers)| SignedTip { block, work, signers });
        Self {
            verified: blocks.map(Chain::id).collect(),
            majority_work: roster.majority_work,
            tips: tips.collect(),
            objections: objections(roster).collect(),
            conflicts: conflicts(roster).cloned().collect(),
        }
    }

    /// Returns whether anything has changed that must be saved.
    pub(super) fn update(&mut self, verified: &Chain, roster: &Roster) -> bool {
        let has_kept_tip = |&(provider, _): &(ProviderId, Objections)| {
            let kept = self.tips.iter().find(|tip| tip.signers.contains(&provider));
            let watch = &roster[provider];
            let tip = watch.last_tip();
            watch.notes().is_empty() || kept.map(|it| it.block) == tip.map(|(block, _)| block)
        };
        let is_same = self.verified.first() == Some(&verified.id())
            && self.majority_work == roster.majority_work
            && conflicts(roster).eq(&self.conflicts)
            && Vec::from_iter(objections(roster)) == self.objections
            && self.objections.iter().all(has_kept_tip);
        if !is_same {
            *self = Self::of(verified, roster);
        }
        !is_same
    }
}

fn objections(roster: &Roster) -> impl Iterator<Item = (ProviderId, Objections)> {
    roster.iter().filter_map(|(id, watch)| Some((id, watch.objections.as_deref()?.clone())))
}

fn conflicts(roster: &Roster) -> impl Iterator<Item = &ConflictRecord> {
    roster.iter().filter_map(|(_, watch)| watch.bar.record.as_deref())
}
