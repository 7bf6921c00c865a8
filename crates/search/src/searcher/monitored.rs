//! The root that monitors have computed from the blocks themselves.
//!
//! A liar that signs no root looks like an honest provider that is building its index, and only the blocks tell
//! them apart. Monitors read those once for the whole fleet. Their root stands in for a provider that has
//! no root for a long gap, or none that opens. It also stands in for one that has lapsed, or has pruned the
//! blocks. While they are right, that lets nothing be hidden.
//!
//! One that is slow or just unheard keeps its time unless every monitor has signed the root. If all of them lied, they
//! could as well call it unproved or down, so that wait would guard against nothing.

use std::ops::RangeInclusive;

use kestrel_index::Root;

use super::Searcher;
use super::job::{Job, Word};
use super::turn::Turn;
use crate::Situation;
use crate::searched::Side;

impl Searcher {
    /// Searches it for the blocks since the genesis on which providers that are heard have defaulted, and for those that are whole
    /// and not sure.
    pub(super) fn verify_later(&mut self, lowest: u32, turn: &mut Turn) {
        let far = turn.providers().filter(|it| {
            let has_defaulted = self.signers[&it.key].later.has_defaulted;
            let is_heard = it.heard_at.is_some() && !it.is_blamed;
            has_defaulted && is_heard && !turn.progress().lacks_next(&it.key)
        });
        if let Some(cursor) = far.map(|it| turn.cursor(&it.key)).min() {
            let next = turn.wallet.progress_mut().verified.resume(cursor + 1);
            self.verify((Side::Later, Word::ForHeard), next..=turn.goal(), lowest, turn);
        }
        let slow = turn.providers().filter(|it| {
            let is_overtaken = self.signers[&it.key].later.is_overtaken;
            is_overtaken && it.is_witness() && !turn.progress().lacks_next(&it.key)
        });
        if let Some(cursor) = slow.map(|it| turn.cursor(&it.key)).min() {
            let next = turn.wallet.progress_mut().unanimous.resume(cursor + 1);
            self.verify((Side::Later, Word::ForSlow), next..=turn.goal(), lowest, turn);
        }
        let sure = turn.progress().vouched_for();
        if sure < turn.progress().whole() {
            let next = turn.wallet.progress_mut().relayed.resume(sure + 1);
            self.verify((Side::Later, Word::ForLapsed), next..=turn.goal(), lowest, turn);
        }
    }

    /// The same for the `blocks` before the genesis.
    pub(super) fn verify_older(&mut self, blocks: RangeInclusive<u32>, turn: &mut Turn) {
        let progress = turn.progress();
        let is_held = self.doubted.iter().any(|key| progress.awaited_for_older.contains(key));
        let is_whole = progress.awaited_for_older.is_empty() && !progress.sure.has_older;
        let word = if is_held { Word::ForHeard } else { Word::ForLapsed };
        if (is_held || is_whole)
            && self.verify((Side::Older, word), blocks.clone(), *blocks.start(), turn)
        {
            let progress = turn.wallet.progress_mut();
            self.has_moved |= is_held && !progress.verified.has_older;
            progress.verified.has_older |= is_held;
            progress.sure.has_older = true;
        }
    }

    /// Says whether all of the `heights` have been searched.
    fn verify(
        &mut self,
        (side, word): (Side, Word),
        heights: RangeInclusive<u32>,
        lowest: u32,
        turn: &mut Turn,
    ) -> bool {
        let has_next = |root: &Root| root.heights().contains(heights.start());
        let signers = |root| turn.providers().filter(move |it| it.roots.contains(&root));
        // The third monitor's word reaches the swarm through providers, so a minority could keep it back.
        let is_most = |root: &Root| 2 * signers(*root).count() > turn.providers().count();
        let Situation { monitors_root, relayed_root, unanimous_root, .. } = *turn.situation;
        let root = match word {
            Word::Signers | Word::ForHeard => monitors_root,
            Word::ForLapsed => relayed_root.filter(is_most).or(monitors_root),
            Word::ForSlow => unanimous_root.filter(is_most),
        };
        let Some(root) = root.filter(has_next) else { return false };
        let signers = Vec::from_iter(signers(root).map(|it| it.key));
        // Monitors open no tables, and their word adds nothing to a signer's allowance.
        if signers.is_empty() {
            return false;
        }
        let job = Job { root, side, heights, lowest, signers, word };
        let outcome = job.run(&mut self.fetcher, &mut self.preferences, turn);
        self.has_moved |= outcome.is_outdated;
        job.is_done(&outcome)
    }
}
