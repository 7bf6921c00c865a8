//! How far the wallet's search has come, and on which chain.

mod pruned;
mod saved;
mod sure;
mod verified;
mod vouched;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bitcoin::Work;
use kestrel_chain::{BlockId, Chain};

pub use self::saved::{Completeness, Findings, OldChain, OlderFindings, Position, Unsaved};
pub use self::sure::Sure;
use self::sure::Trust;
use self::verified::Verified;
pub use self::vouched::Muster;
use crate::coverage::{Coverage, Gap};
use crate::limits::{FINAL_DEPTH, QUIET_SAVE_BLOCKS};
use crate::searched::{Searched, SearchedChange, Side};
use crate::{Ledger, ProviderKey};

/// The highest height at which the ledger's chain is known to agree with a trail.
pub fn shared_height(trail: &[BlockId], ledger: &dyn Ledger) -> u32 {
    let shared = trail.iter().find(|&&it| ledger.contains(it) == Some(true));
    shared.map_or(ledger.genesis_height(), |block| block.height)
}

/// How far one wallet's search has come. The wallet owns and saves it.
#[derive(Default)]
pub struct Search {
    position: Position,
    findings: Findings,
    completeness: Completeness,
    /// The same three as the file has them. A file may lack the last.
    saved: (Position, Findings, Option<Completeness>),
    /// The work of the chain up to the position's tip. A file may lack it.
    work: Option<Work>,
    /// The height of the highest block that the wallet has ever followed.
    peak: u32,
    /// The highest that the whole height has been. One provider that goes back does not lower it,
    /// but a fork or a rescan does. It is not saved, since the file's earlier records give it.
    once_whole: u32,
    /// How far the search stood when the wallet was made, or less if a fork has gone far below that.
    born: Option<u32>,
    /// The trail of the chain on which the wallet was made, which the node may not have confirmed.
    pub made_on: Vec<BlockId>,
    /// The providers that the position speaks of. One with no cursor is at the front.
    enrolled: Vec<ProviderKey>,
    /// Such a release may have skipped the blocks from this height to its first synced one.
    skipped_from: Option<u32>,
    /// How many transactions the wallet had when it found that blocks were lost.
    pub known_before_loss: usize,
    /// The providers that answer and are not blamed.
    answering: Vec<ProviderKey>,
    /// The witnesses that have not been searched beyond the whole height.
    hindmost: Vec<ProviderKey>,
    /// The providers that the blocks before the genesis wait for.
    pub(crate) awaited_for_older: Vec<ProviderKey>,
    /// Providers that are too slow with blocks which most others have pruned. A gap does not wait for them.
    dawdling: BTreeSet<ProviderKey>,
    /// Providers that were searched past a payment which another then proved.
    hiding: BTreeSet<ProviderKey>,
    /// The first block that each pruned provider still has.
    pruned: BTreeMap<ProviderKey, u32>,
    /// What has been searched for all that the wallet watches, and the same as the file has it.
    pub(crate) links: Searched,
    saved_links: Searched,
    /// The heights of the whole blocks that have been read for all that the wallet watches.
    pub(crate) read_whole: BTreeSet<u32>,
    pub(crate) verified: Verified,
    /// The same under roots that stand in for no provider that is heard.
    pub(crate) relayed: Verified,
    /// The same under roots that every monitor has signed.
    pub(crate) unanimous: Verified,
    pub(crate) trust: Trust,
    /// With the same as the file has it.
    pub(crate) sure: Sure,
    saved_sure: Sure,
    /// The providers that are searched over blocks which they lacked, each with the first of those.
    /// The figures don't go back with them, so a false claim to have those blocks undoes nothing.
    revisiting: BTreeMap<ProviderKey, u32>,
}

/// Some blocks of the ledger's chain, the newest first.
pub fn trail_of(ledger: &dyn Ledger) -> Vec<BlockId> {
    // A reorganisation must set the search back so little that single blocks' tables cover it.
    let depths = (0..=8).chain([12, 16, 24, 32, 48]).chain((3..16).map(|power| 1 << (2 * power)));
    let heights = depths.filter_map(|depth| ledger.block().height.checked_sub(depth));
    heights.filter_map(|height| Some(BlockId { height, hash: ledger.hash_at(height)? })).collect()
}

fn fork_of(trail: &[BlockId], ledger: &dyn Ledger) -> Option<u32> {
    let mut verdicts = trail.iter().filter_map(|&block| Some((block, ledger.contains(block)?)));
    verdicts.next().filter(|(_, on_chain)| !on_chain)?;
    let shared = verdicts.find(|(_, on_chain)| *on_chain);
    Some(shared.map_or(ledger.genesis_height(), |(block, _)| block.height))
}

impl Search {
    /// For a new seed, which no block up to `height` can have paid.
    pub fn after(height: u32) -> Self {
        let position = Position { front: height, ..Position::default() };
        let completeness = Completeness { whole: height, ..Completeness::default() };
        Self { position, completeness, born: Some(height), ..Self::default() }
    }

    /// For a seed that may have been in use since the block at height `first`.
    pub fn restoring(first: u32) -> Self {
        let mut search = Self::after(first.saturating_sub(1));
        (search.position.first, search.position.rescanning_from) = (Some(first), Some(first));
        search
    }

    pub fn load_position(&mut self, position: Position) {
        let Position { trail, front: born, first, .. } = &self.saved.0;
        let is_first_sync = trail.is_empty() && !position.trail.is_empty();
        if is_first_sync && first.is_none() && (1..position.front).contains(born) {
            self.skipped_from = Some(born.saturating_sub(FINAL_DEPTH) + 1);
        }
        (self.work, self.sure, self.saved_sure) = Default::default();
        self.born.get_or_insert(position.front);
        self.lower_birth(position.front);
        self.once_whole = self.once_whole.min(position.front);
        (self.saved.0, self.position) = (position.clone(), position);
        self.peak = self.peak.max(self.tip().map_or(0, |tip| tip.height));
        if self.saved.2.is_none() {
            self.set_whole(self.behind().min().unwrap_or(self.position.front));
            self.skipped();
        }
    }

    pub fn load_work(&mut self, work: Work) {
        self.work = Some(work);
    }

    pub fn load_completeness(&mut self, completeness: Completeness) {
        self.set_whole(completeness.whole);
        (self.saved.2, self.completeness) = (Some(completeness.clone()), completeness);
    }

    pub fn load_sure(&mut self, sure: Sure) {
        (self.saved_sure, self.sure) = (sure.clone(), sure);
    }

    pub fn load_searched(&mut self, change: SearchedChange) {
        self.saved_links.apply(change);
        let older_next = std::mem::take(&mut self.links.older_next);
        self.links = self.saved_links.clone();
        self.links.older_next = older_next;
    }

    pub fn load_enrolled(&mut self, providers: Vec<ProviderKey>) {
        self.enrolled = providers;
    }

    /// No block up to this height can hold anything for the wallet.
    pub fn start(&self, genesis: u32) -> u32 {
        let born = self.born.unwrap_or(0).saturating_sub(FINAL_DEPTH).max(genesis);
        self.position.first.map_or(born, |first| first.saturating_sub(1))
    }

    /// The same, but blocks that no provider had count too.
    pub(crate) fn floor(&self, genesis: u32) -> u32 {
        self.position.first.map_or(self.start(genesis), |_| genesis.saturating_sub(1))
    }

    /// Starts each provider that has joined the roster at the wallet's first block, since the others
    /// may all have hidden something. Gives the roster to save if it has changed.
    pub fn enrol(
        &mut self,
        mut providers: Vec<ProviderKey>,
        genesis: u32,
    ) -> Option<Vec<ProviderKey>> {
        providers.sort_unstable();
        for &key in &providers {
            if !self.enrolled.is_empty() && !self.enrolled.contains(&key) {
                self.start_again(key, genesis);
            }
        }
        (providers != self.enrolled && !providers.is_empty()).then_some(providers)
    }

    /// Counts nothing as searched with `provider`, and so nothing as sure, until it or a stand-in has vouched.
    pub(crate) fn start_again(&mut self, provider: ProviderKey, genesis: u32) {
        let start = self.floor(genesis).min(self.position.front);
        self.position.cursors.insert(provider, start);
        self.findings.seen_before = self.findings.seen_before.min(start);
        self.sure.forget_above(start);
        self.sure.has_older = false;
    }

    /// The first of the blocks that a file with no completeness may count as searched, though
    /// they were not.
    pub fn skipped_unnoted(&self) -> Option<u32> {
        self.skipped_from.filter(|_| self.saved.2.is_none())
    }

    /// `known` is the number of transactions that the wallet had then.
    pub fn load_findings(&mut self, findings: Findings, known: usize) {
        if findings.lost != self.findings.lost {
            self.known_before_loss = known;
        }
        (self.saved.1, self.findings) = (findings.clone(), findings);
    }

    /// What to add to the next write. A small step is not worth a write by itself, since losing it
    /// only repeats some search.
    pub fn unsaved(&self, is_writing: bool) -> Unsaved {
        let (now, (saved, findings, completeness)) = (&self.position, &self.saved);
        let is_due = is_writing
            || self.findings != *findings
            || now.front.abs_diff(saved.front) >= QUIET_SAVE_BLOCKS
            || completeness.as_ref().is_none_or(|it| {
                it.horizon != self.horizon() || it.old_chain.as_ref() != self.old_chain()
            })
            || now.rescanning_from != saved.rescanning_from
            || saved.trail.is_empty() != now.trail.is_empty();
        let position = (is_due && now != saved).then(|| now.clone());
        let findings = (self.findings != *findings).then(|| self.findings.clone());
        let completeness = (is_due
            && (now != saved || completeness.as_ref() != Some(&self.completeness)))
        .then(|| self.completeness.clone());
        let searched = is_due.then(|| self.links.change_since(&self.saved_links)).flatten();
        let work = self.work.filter(|_| position.is_some());
        let has_sure = position.is_some() || is_due && self.sure != self.saved_sure;
        let sure = has_sure.then(|| self.sure.clone());
        Unsaved { position, work, findings, completeness, searched, sure }
    }

    pub fn tip(&self) -> Option<BlockId> {
        self.position.trail.first().copied()
    }

    pub fn trail(&self) -> &[BlockId] {
        &self.position.trail
    }

    pub fn horizon(&self) -> Option<BlockId> {
        self.completeness.horizon
    }

    pub fn set_horizon(&mut self, horizon: Option<BlockId>) {
        self.completeness.horizon = horizon;
    }

    pub fn old_chain(&self) -> Option<&OldChain> {
        self.completeness.old_chain.as_ref()
    }

    pub fn set_old_chain(&mut self, chain: Option<OldChain>) {
        self.completeness.old_chain = chain;
    }

    pub fn saved_front(&self) -> u32 {
        self.saved.0.front
    }

    pub fn front(&self) -> u32 {
        self.position.front
    }

    /// Every witness has been searched up to this height since any rescan began.
    pub(crate) fn whole(&self) -> u32 {
        self.completeness.whole
    }

    pub fn first(&self) -> Option<u32> {
        self.position.first
    }

    pub fn rescanning_from(&self) -> Option<u32> {
        self.position.rescanning_from
    }

    /// The blocks that no provider had.
    pub fn lost(&self) -> Option<Range<u32>> {
        self.findings.lost.clone()
    }

    /// No provider had the blocks just below this height.
    pub fn lost_below(&self) -> Option<u32> {
        self.findings.lost.as_ref().map(|lost| lost.end)
    }

    /// Whether the search covers what happens to an output of this height. A replay also shows
    /// older ones, but not that plain transactions have spent them.
    pub fn covers(&self, height: u32) -> bool {
        self.position.first <= Some(height)
    }

    /// Of the blocks since the genesis.
    pub fn coverage(&self) -> Coverage {
        self.coverage_after(self.findings.seen_before)
    }

    /// The same by the rescan under way alone. It may look for keys that the earlier search did not.
    pub fn coverage_anew(&self) -> Coverage {
        self.coverage_after(0)
    }

    fn coverage_after(&self, seen_before: u32) -> Coverage {
        let seen = self.searched().max(seen_before);
        let found = self.whole().max(self.trust.found);
        let [whole, found, vouched, seen_by_most] =
            [self.whole(), found, self.vouched_for(), self.passed_by_most()]
                .map(|height| height.max(seen_before).min(seen));
        Coverage {
            tip: self.tip().map(|tip| tip.height),
            seen,
            found,
            whole,
            sure: whole.min(vouched),
            seen_by_most,
            first: self.position.first,
            gap: self.findings.gap,
            missed_by: self.completeness.missed_by,
            read_above: self.completeness.read_above,
            horizon: self.horizon().map(|block| block.height),
            pruned_below: self.pruned_below(&self.answering),
            is_rescanning: self.position.rescanning_from.is_some(),
            lacks_older: false,
        }
    }

    /// The highest block up to `height` that both the trail and the ledger's chain are known to hold.
    pub fn shared_block(&self, ledger: &dyn Ledger, height: u32) -> Option<BlockId> {
        let height = shared_height(self.trail(), ledger).min(height).max(ledger.genesis_height());
        Some(BlockId { height, hash: ledger.hash_at(height)? })
    }

    /// A height up to which the ledger's chain agrees with the wallet's. None unless the two have parted.
    ///
    /// The trail is sparse, so a lower block of the ledger's may be an ancestor of the tip or lie on a
    /// shorter fork. It is no ancestor if it has as much work, or if its chain lacks one of the blocks
    /// of the wallet's that are `known` besides.
    pub fn fork_height(
        &self,
        ledger: &dyn Ledger,
        mut known: impl Iterator<Item = BlockId>,
    ) -> Option<u32> {
        fork_of(self.trail(), ledger).or_else(|| {
            self.tip().filter(|tip| tip.height > ledger.block().height)?;
            let works = ledger.recent_chain().map(Chain::work).zip(self.work);
            let has_parted = works.is_some_and(|(shown, own)| shown >= own)
                || known.any(|block| ledger.contains(block) == Some(false));
            has_parted.then(|| shared_height(self.trail(), ledger))
        })
    }

    /// The height of `shown`, if it is below the tip and going back to it leaves every transaction
    /// mined that was ever final.
    pub fn step_back(&self, shown: BlockId) -> Option<u32> {
        let is_ancestor = self.position.trail.get(1..)?.contains(&shown);
        (is_ancestor && self.peak.saturating_sub(shown.height) <= FINAL_DEPTH)
            .then_some(shown.height)
    }

    pub fn move_to(&mut self, ledger: &dyn Ledger, mut fork: Option<u32>) {
        let (height, position) = (ledger.block().height, &mut self.position);
        if position.trail.is_empty() {
            let birth = self.made_on.first().filter(|&&it| ledger.contains(it) != Some(true));
            fork = birth.map(|_| shared_height(&self.made_on, ledger));
            position.front = position.front.min(height);
            position.front = position.front_once_placed(ledger.genesis_height());
        }
        (position.trail, self.work) = (trail_of(ledger), ledger.recent_chain().map(Chain::work));
        self.completeness.whole = self.completeness.whole.min(position.front);
        self.trust.found = self.trust.found.min(position.front);
        self.sure.forget_above(position.front);
        self.peak = self.peak.max(height);
        if let Some(fork) = fork {
            self.fall_back(fork);
        }
    }

    /// Notes that the node has come to the tip by way of blocks that it did not show the wallet.
    pub fn skipped(&mut self) {
        self.completeness.read_above = self.tip().map_or(0, |tip| tip.height);
    }

    /// Notes that the wallet may have missed transactions of its own, at or below the tip.
    pub fn missed(&mut self) {
        self.completeness.missed_by = self.tip().map_or(0, |tip| tip.height);
    }

    /// Counts nothing above `last` as searched.
    pub fn fall_back(&mut self, last: u32) {
        let Position { cursors, front, .. } = &mut self.position;
        let others = [front, &mut self.findings.seen_before, &mut self.completeness.whole];
        let unsaved = [&mut self.once_whole, &mut self.trust.found];
        for height in cursors.values_mut().chain(others).chain(unsaved) {
            *height = last.min(*height);
        }
        self.forget_above(last);
        self.lower_birth(last);
    }

    /// The wallet watches more than when it searched the blocks above `height`, or they have been replaced.
    pub fn forget_above(&mut self, height: u32) {
        self.read_whole.split_off(&height.saturating_add(1));
        self.links.forget_above(Side::Later, height);
        self.verified.forget_above(height);
        self.relayed.forget_above(height);
        self.unanimous.forget_above(height);
        self.sure.forget_above(height);
    }

    /// The same for the blocks before the genesis.
    pub fn forget_older_above(&mut self, height: u32) {
        self.links.forget_above(Side::Older, height);
        (self.verified.has_older, self.sure.has_older) = (false, false);
    }

    /// Has a provider that joins the roster search the blocks above `last` too.
    fn lower_birth(&mut self, last: u32) {
        self.born = self.born.map(|born| born.min(last.saturating_add(FINAL_DEPTH)));
    }

    /// Has the block at `height` and all later ones searched again. If it lies in a gap, only by those that have it.
    pub fn repeat_from(&mut self, height: u32) {
        if self.covers(height) {
            self.fall_back(height.saturating_sub(1));
        } else {
            self.repeat_lost_from(height);
        }
    }

    /// Starts every provider again at `height`, unless it has yet to come that far.
    pub fn rescan(&mut self, height: u32) {
        let coverage = self.coverage();
        self.fall_back(height.saturating_sub(1));
        self.findings.seen_before = if coverage.gap.is_none() { coverage.sure } else { 0 };
        // A provider may have its blocks again.
        self.pruned.clear();
        self.revisiting.clear();
        self.findings.skipped.retain(|_, from| *from < height);
        self.findings.lost.take_if(|lost| height <= lost.start);
        if let Some(lost) = self.lost().filter(|lost| height <= lost.end) {
            self.repeat_lost_from(lost.start);
        }
        self.position.rescanning_from = Some(self.searched() + 1);
        self.position.first = self.position.first.min(Some(height));
    }

    /// Notes the outcome of a review at the tip, which ends a restore or a rescan.
    pub fn reviewed(&mut self, gap: Option<Gap>) {
        let findings = &mut self.findings;
        (findings.gap, findings.seen_before, findings.is_restored) = (gap, 0, true);
        self.position.rescanning_from = None;
        self.hiding.clear();
        if self.horizon().is_none() {
            self.completeness.missed_by = 0;
        }
    }

    /// For a file that has no findings.
    pub fn presume(&mut self, gap: Option<Gap>) {
        self.findings.gap = gap;
    }
}
