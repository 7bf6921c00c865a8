//! Keeps a provider that changes its word from taking the node back and forth.
//!
//! The node follows the choice back, and forward again once. After a second retreat under one heaviest header,
//! it stays where the two choices part, until the next one. That block has passed and is near, so the node stays synced and right.

use kestrel_chain::{BlockId, Chain};

use super::verdict::Verdict;
use crate::sync::tree::{Tree, outruns};

/// The first may be an honest provider's mistake, which it soon takes back.
const RETREATS_TO_STAY: u8 = 2;

#[derive(Default)]
pub(super) struct Retreats {
    heaviest: Option<BlockId>,
    chosen: Option<Chain>,
    count: u8,
}

impl Retreats {
    /// Lowers the verdict's choice to the block at which the node stays, if there is one.
    pub fn steady(&mut self, verdict: &mut Verdict, tree: &Tree) {
        let heaviest = Some(tree.heaviest().id());
        if self.heaviest != heaviest {
            (self.heaviest, self.count) = (heaviest, 0);
        }
        let Some(chosen) = verdict.chosen.as_mut().filter(|_| verdict.is_near) else { return };
        if let Some(last) = &self.chosen {
            let has_retreated = last != chosen && chosen.work() <= last.work();
            self.count = self.count.saturating_add(has_retreated.into());
            let is_near = |block: &&Chain| !tree.tips().iter().any(|tip| outruns(tip, block));
            let shared = last.fork_point(chosen).filter(|_| self.count >= RETREATS_TO_STAY);
            if let Some(shared) = shared.filter(is_near) {
                *chosen = shared.clone();
                // The ledger would still go back and forth with a brake.
                verdict.holds.retain(|hold| !hold.is_brake);
            }
        }
        self.chosen = Some(chosen.clone());
    }
}
