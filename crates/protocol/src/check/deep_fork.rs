//! Finds where a provider's tip leaves the node's chain, when that is below the headers in memory.
//!
//! Such a tip may be an old block of the node's own chain, whose side is dead, or the end of a live rival. Only the
//! headers on disk tell the two apart, and the provider's side is unknown until they have been read.

use kestrel_chain::{BlockId, Chain};

use super::View;
use super::roster::Roster;
use super::side::narrow;

pub(super) struct DeepFork {
    /// The tip that the disk was last asked about.
    pub tip: BlockId,
    /// The work that it shares with the node's chain. A tip that builds on it shares no less.
    pub shared: Option<u128>,
}

impl DeepFork {
    pub fn on_found(&mut self, tip: &Chain, height: Option<u32>) {
        if tip.id() == self.tip {
            self.shared = height.and_then(|it| tip.ancestor(it)).map(|fork| narrow(fork.work()));
        }
    }
}

/// The tips that the disk should be asked about now.
pub(super) fn to_find(roster: &mut Roster, view: &View) -> Vec<Chain> {
    let (heaviest, mut tips) = (view.tree.heaviest(), Vec::new());
    for provider in roster.ids() {
        let watch = &mut roster[provider];
        let deep = watch.tip.as_ref().filter(|tip| {
            !watch.notes().is_empty()
                && heaviest.fork_point(tip).is_none()
                // The disk has the ledger's chain, which must be the heaviest one that far down.
                && heaviest.fork_point(&view.replay.tip).is_some()
                && view.replay.tip.fork_point(tip).is_none()
        });
        let Some(tip) = deep else {
            watch.deep_fork = None;
            continue;
        };
        if watch.deep_fork.as_ref().is_none_or(|fork| fork.tip != tip.id()) {
            let shared = watch.deep_fork.as_ref().and_then(|fork| fork.shared);
            watch.deep_fork = Some(Box::new(DeepFork { tip: tip.id(), shared }));
            tips.push(tip.clone());
        }
    }
    tips.dedup();
    tips
}
