//! One provider's notes, with what the node needs to tell its later word from an earlier one.

use kestrel_chain::{BlockId, Chain};
use serde::{Deserialize, Serialize};

use super::claimed::Claimed;
use super::notes::Notes;
use super::side::{Side, lead_over, narrow};
use super::verdict::Facts;
use crate::limits::{MAX_DISSENTS, MAX_LAG};
use crate::{Claim, Dissent};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Objections {
    pub(super) notes: Notes,
    /// The provider's clock at the newest note, or at its last move since. No statement from before then is news after a restart.
    pub(super) time_ms: u64,
    /// The boots in which it gave them. A clock can be set between two, so only a nonce tells their order.
    pub(super) boots: Vec<u32>,
    /// Its newest dissents that were erased while it was silent. Only its fresh word brings one back.
    pub(super) outvoted: Vec<BlockId>,
    /// It lasts until its provider is heard at a tip that proves real, or a liar could begin it anew at every block.
    #[serde(default)]
    pub(super) claim: Option<Claimed>,
    /// The node may have had more notes, and has lost its record of those, by this Unix time.
    pub(super) lost_by: Option<u64>,
}

/// What a provider whose notes are lost is taken to have said.
pub(super) struct Presumption {
    pub lacks: Vec<BlockId>,
    pub sides: Vec<(BlockId, Side)>,
    /// The chain has grown by so much that any such no would have expired.
    pub is_spent: bool,
}

impl Objections {
    pub(super) fn is_empty(&self) -> bool {
        self.notes.is_empty()
            && self.outvoted.is_empty()
            && self.claim.is_none()
            && self.lost_by.is_none()
    }

    /// Erases the notes on blocks that have passed in spite of them.
    pub(super) fn settle(&mut self, settled: &[BlockId]) {
        self.outvoted
            .extend(self.notes.dissents().map(Dissent::block).filter(|it| settled.contains(it)));
        self.outvoted.drain(..self.outvoted.len().saturating_sub(MAX_DISSENTS));
        self.notes.erase(|block| settled.contains(&block));
    }

    /// A note has been taken from this claim.
    pub(super) fn stamp(&mut self, claim: &Claim) {
        self.time_ms = self.time_ms.max(claim.time_ms);
        // Any claim differs from one of two boots.
        if !self.boots.contains(&claim.boot) && self.boots.len() < 2 {
            self.boots.push(claim.boot);
        }
    }

    /// Whether a note is of another boot than this claim, so that their times don't tell their order.
    pub(super) fn may_be_later(&self, claim: &Claim) -> bool {
        self.boots.iter().any(|boot| *boot != claim.boot)
    }

    /// Whether this claim of `tip` may be older than a note that it would erase.
    pub(super) fn may_follow(&self, claim: &Claim, tip: &Chain) -> bool {
        self.may_be_later(claim) && self.notes.first_on(tip, 0).is_some()
    }
}

impl Presumption {
    /// The provider lacks every uncertified block that the node has not shown. It may have stood as high as the
    /// blocks that were mined by `lost_by`, so a long past does not make its side dead.
    pub fn new(facts: &Facts, lost_by: u64) -> Self {
        let (mut lacks, mut sides, mut is_spent) = (Vec::new(), Vec::new(), false);
        let leads = |chain, base: &Chain| {
            lead_over(chain, narrow(base.work()), facts.expiry.lead) == facts.expiry.lead
        };
        for branch in facts.branches.iter().filter(|it| it.work() > facts.shown.work()) {
            let shown = branch.fork_point(facts.shown).map(Chain::height);
            let unsettled = facts.uncertified(branch, shown);
            let Some(first) = unsettled.first() else { continue };
            let mut known = branch.iter().skip_while(|it| u64::from(it.header().time) > lost_by);
            let known = known.nth(MAX_LAG as usize + 1).map_or(branch.root_height(), Chain::height);
            let height = known.max(first.height - 1);
            let (Some(known), Some(tip), Some(lacked)) =
                (branch.ancestor(known), branch.ancestor(height), branch.ancestor(height + 1))
            else {
                continue;
            };
            is_spent |=
                *branch == facts.branches[0] && (leads(branch, tip) || leads(facts.shown, known));
            sides.push((lacked.id(), Side::at(tip)));
            lacks.extend(unsettled);
        }
        Self { lacks, sides, is_spent }
    }
}
