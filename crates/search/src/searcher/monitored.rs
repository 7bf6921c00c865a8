//! The root that monitors have computed from the blocks themselves.
//!
//! A liar that signs no root looks like an honest provider that is building its index, and only the blocks tell
//! them apart. Monitors read those once for the whole fleet. Their root stands in for a provider that has
//! no root for a long gap, or none that opens. While they are right, that lets nothing be hidden.

use std::ops::RangeInclusive;

use super::Searcher;
use super::job::Job;
use super::turn::Turn;
use crate::searched::Side;

impl Searcher {
    /// Searches it for the blocks since the genesis that doubted providers hold up.
    pub(super) fn verify_later(&mut self, lowest: u32, turn: &mut Turn) {
        let far = self.doubted.iter().filter(|key| {
            self.signers.get(*key).is_some_and(|it| it.later.has_defaulted)
                && !turn.progress().lacks_next(key)
        });
        if let Some(cursor) = far.map(|key| turn.cursor(key)).min() {
            let next = turn.wallet.progress_mut().verified.resume(cursor + 1);
            self.verify(Side::Later, next..=turn.goal(), lowest, turn);
        }
    }

    /// The same for the `blocks` before the genesis.
    pub(super) fn verify_older(&mut self, blocks: RangeInclusive<u32>, turn: &mut Turn) {
        let progress = turn.progress();
        let is_held = self.doubted.iter().any(|key| progress.awaited_for_older.contains(key));
        if is_held && self.verify(Side::Older, blocks.clone(), *blocks.start(), turn) {
            turn.wallet.progress_mut().verified.has_older = true;
        }
    }

    /// Says whether all of the `heights` have been searched.
    fn verify(
        &mut self,
        side: Side,
        heights: RangeInclusive<u32>,
        lowest: u32,
        turn: &mut Turn,
    ) -> bool {
        let has_next = |root: &kestrel_index::Root| root.heights().contains(heights.start());
        let Some(root) = turn.situation.monitors_root.filter(has_next) else { return false };
        let signers = turn.providers().filter(|it| it.roots.contains(&root));
        let signers = Vec::from_iter(signers.map(|it| it.key));
        // Monitors open no tables, and their word adds nothing to a signer's allowance.
        if signers.is_empty() {
            return false;
        }
        let job = Job { root, side, heights, lowest, signers, is_for_monitors: true };
        let outcome = job.run(&mut self.fetcher, &mut self.preferences, turn);
        self.has_moved |= outcome.is_outdated;
        job.is_done(&outcome)
    }
}
