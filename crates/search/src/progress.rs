//! How far the chain has been searched with each provider. Each is searched on its own and what they
//! turn up is pooled, so one honest provider is enough, even if it answers last or comes back later.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use bitcoin::Work;
use kestrel_chain::{BlockId, Chain};
use serde::{Deserialize, Serialize};

use crate::coverage::{Coverage, Gap};
use crate::filter::FilterHash;
use crate::limits::{FINAL_DEPTH, MAX_MATCHED_FILTERS, QUIET_SAVE_BLOCKS};
use crate::lookup::Fingerprint;
use crate::{Ledger, OlderFindings, ProviderKey};

/// Where the wallet stands on the chain. It is saved, so its fields keep their order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// The tip, then ever fewer of its ancestors, to find where a new chain forks from it.
    trail: Vec<BlockId>,
    /// The height that sets the pace. Every block up to it has been searched with some provider.
    front: u32,
    /// Providers that have been searched to another height than `front`.
    cursors: BTreeMap<ProviderKey, u32>,
    /// Where a restore or a rescan began, while it is under way.
    rescanning_from: Option<u32>,
    /// The first height searched for a restored seed: the genesis, unless blocks were lost to
    /// pruning. None if the seed was made here.
    first: Option<u32>,
}

impl Position {
    /// The file does not name the chain on which a wallet was made, so its first sync steps back.
    fn front_once_placed(&self, genesis: u32) -> u32 {
        match self.trail.is_empty() && self.first.is_none() {
            true => self.front.saturating_sub(FINAL_DEPTH).max(genesis),
            false => self.front,
        }
    }
}

/// What the wallet has concluded about the blocks behind its position. It is saved too.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Findings {
    gap: Option<Gap>,
    /// How far the wallet had seen before the rescan that is under way.
    seen_before: u32,
    /// Whether a restore from words has ended.
    is_restored: bool,
    /// The pruned providers that were moved past blocks, each with the first of those.
    skipped: BTreeMap<ProviderKey, u32>,
    /// Blocks that no provider had.
    lost: Option<Range<u32>>,
    /// How many providers there are. Zero until the driver has said.
    roster: usize,
}

/// How much of the chain the wallet can answer for. It is saved with each position.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Completeness {
    /// Every [witness](Witnesses) has been searched up to this height.
    whole: u32,
    /// The ledger at this height showed token transactions that no replay had.
    missed_by: u32,
    /// The wallet has been shown every token transaction in the blocks above this height.
    read_above: u32,
    /// The block at which the history is held until those are found.
    horizon: Option<BlockId>,
    /// While the history is of a chain that the node has left, the horizon is at the fork.
    old_chain: Option<OldChain>,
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
}

/// The providers without whose answers no block is whole. Any of them may be the only honest one.
#[derive(Default)]
pub struct Witnesses {
    /// The node hears these. One that has returned must make up the blocks that it missed.
    pub present: Vec<ProviderKey>,
    /// These may be back at any moment. They hold up only blocks that are not whole yet.
    pub expected: Vec<ProviderKey>,
    /// The same, until each has been searched up to this height.
    pub stuck: BTreeMap<ProviderKey, u32>,
}

impl Witnesses {
    pub fn contains(&self, provider: &ProviderKey) -> bool {
        self.present.contains(provider) || self.expected.contains(provider)
    }
}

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
    /// Providers that have not moved on since a search with them failed.
    failed: BTreeSet<ProviderKey>,
    /// Providers that are too slow with blocks which most others have pruned. A gap does not wait for them.
    dawdling: BTreeSet<ProviderKey>,
    /// Providers that were searched past a payment which another then proved.
    hiding: BTreeSet<ProviderKey>,
    /// The first block that each pruned provider still has.
    pruned: BTreeMap<ProviderKey, u32>,
    /// The fingerprints that each filter read so far has matched.
    matched: BTreeMap<(BlockId, FilterHash), Vec<Fingerprint>>,
    /// The heights of the whole blocks that have been read for all that the wallet watches.
    read_whole: BTreeSet<u32>,
    /// The providers that are searched over blocks which they lacked, each with the first of those.
    /// The figures don't go back with them, so a false claim to have those blocks undoes nothing.
    revisiting: BTreeMap<ProviderKey, u32>,
}

/// Some blocks of the ledger's chain, the newest first.
pub fn trail_of(ledger: &dyn Ledger) -> Vec<BlockId> {
    // A reorganisation must set the search back so little that the swarm's filters still cover it.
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
        self.work = None;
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

    pub fn load_enrolled(&mut self, providers: Vec<ProviderKey>) {
        self.enrolled = providers;
    }

    /// No block up to this height can hold anything for the wallet.
    pub fn start(&self, genesis: u32) -> u32 {
        let born = self.born.unwrap_or(0).saturating_sub(FINAL_DEPTH).max(genesis);
        self.position.first.map_or(born, |first| first.saturating_sub(1))
    }

    /// Starts each provider that has joined the roster at the wallet's first block, since the others
    /// may all have hidden something. Gives the roster to save if it has changed.
    pub fn enrol(
        &mut self,
        mut providers: Vec<ProviderKey>,
        genesis: u32,
    ) -> Option<Vec<ProviderKey>> {
        providers.sort_unstable();
        let start = self.start(genesis);
        let is_new = |key: &&_| !self.enrolled.is_empty() && !self.enrolled.contains(key);
        for key in providers.iter().filter(is_new) {
            self.position.cursors.insert(*key, start.min(self.position.front));
        }
        (providers != self.enrolled && !providers.is_empty()).then_some(providers)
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
        Unsaved { work: self.work.filter(|_| position.is_some()), position, findings, completeness }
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
        let Findings { gap, seen_before, .. } = self.findings;
        let seen = self.searched().max(seen_before);
        Coverage {
            tip: self.tip().map(|tip| tip.height),
            seen,
            whole: self.completeness.whole.max(seen_before).min(seen),
            seen_by_most: self.searched_by_most().max(seen_before).min(seen),
            first: self.position.first,
            gap,
            missed_by: self.completeness.missed_by,
            read_above: self.completeness.read_above,
            horizon: self.horizon().map(|block| block.height),
            pruned_below: self.pruned_below(&self.answering),
            is_rescanning: self.position.rescanning_from.is_some(),
            lacks_older: false,
        }
    }

    /// The height that most of the providers that answer have been searched to. The few that are
    /// quickest can't raise it, and the few that are slowest can't hold it back for long.
    pub fn searched(&self) -> u32 {
        if self.answering.is_empty() {
            return self.searched_by_most();
        }
        self.median(self.answering.iter().map(|key| self.cursor(key)), self.answering.len())
    }

    fn searched_by_most(&self) -> u32 {
        self.median(self.behind(), self.findings.roster)
    }

    /// The height, up to the front, that over half of `count` providers have reached. Those that
    /// `cursors` leaves out are at the front.
    fn median(&self, cursors: impl Iterator<Item = u32>, count: usize) -> u32 {
        let mut behind: Vec<_> = cursors.filter(|&cursor| cursor < self.position.front).collect();
        behind.sort_unstable();
        behind.get(count.saturating_sub(1) / 2).copied().unwrap_or(self.position.front)
    }

    fn behind(&self) -> impl Iterator<Item = u32> {
        self.position.cursors.values().copied().filter(|&cursor| cursor < self.position.front)
    }

    /// How many providers have not been searched up to `height`, or lacked blocks on the way.
    pub fn unheard_providers(&self, height: u32, older: Option<&OlderFindings>) -> u32 {
        let lacks_older = |key: &&_| older.is_some_and(|it| !it.has_searched(key));
        let cursors = self.position.cursors.iter();
        let behind = cursors.filter(|&(_, &cursor)| cursor < height.min(self.position.front));
        behind
            .map(|(key, _)| key)
            .chain(self.findings.skipped.keys())
            .chain(self.enrolled.iter().filter(lacks_older))
            .collect::<BTreeSet<_>>()
            .len() as u32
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
        for height in cursors.values_mut().chain(others).chain([&mut self.once_whole]) {
            *height = last.min(*height);
        }
        self.forget_matches_above(last);
        self.lower_birth(last);
    }

    /// Has a provider that joins the roster search the blocks above `last` too.
    fn lower_birth(&mut self, last: u32) {
        self.born = self.born.map(|born| born.min(last.saturating_add(FINAL_DEPTH)));
    }

    /// Has the block at `height` and all later ones searched again, unless it is older than the first.
    pub fn repeat_from(&mut self, height: u32) {
        if self.covers(height) {
            self.fall_back(height.saturating_sub(1));
        }
    }

    /// Starts every provider again at `height`, unless it has yet to come that far.
    pub fn rescan(&mut self, height: u32) {
        let coverage = self.coverage();
        self.fall_back(height.saturating_sub(1));
        self.findings.seen_before =
            if coverage.gap.is_none() { coverage.corroborated() } else { 0 };
        // A provider may have its blocks again.
        self.pruned.clear();
        self.revisiting.clear();
        self.findings.skipped.retain(|_, from| *from < height);
        self.findings.lost.take_if(|lost| height <= lost.start);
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

    pub fn cursor(&self, provider: &ProviderKey) -> u32 {
        self.position.cursors.get(provider).copied().unwrap_or(self.position.front)
    }

    /// The cursor as it will be after the wallet's first sync. What is fetched before that is of use only if it starts there.
    pub(crate) fn cursor_once_placed(&self, provider: &ProviderKey, genesis: u32) -> u32 {
        let front = self.position.front_once_placed(genesis).min(self.position.front);
        self.position.cursors.get(provider).copied().unwrap_or(front)
    }

    /// The heights that can be searched with `provider` now.
    pub fn unsearched(&self, provider: &ProviderKey) -> RangeInclusive<u32> {
        let tip = self.tip().map_or(0, |tip| tip.height);
        let last = if self.lacks_next(provider) { 0 } else { tip };
        self.cursor(provider).saturating_add(1)..=last
    }

    pub fn passed(&mut self, provider: ProviderKey, height: u32) {
        self.position.cursors.insert(provider, height);
        self.failed.remove(&provider);
        if self.tip().is_some_and(|tip| height >= tip.height) {
            self.dawdling.remove(&provider);
        }
    }

    pub fn failed(&mut self, provider: ProviderKey) {
        self.failed.insert(provider);
    }

    pub(crate) fn dawdled(&mut self, provider: ProviderKey) {
        self.dawdling.insert(provider);
    }

    /// Notes a payment in the block at `height`. Those that had that block and have passed it hid it, and don't
    /// count among the providers that answer until the others have reached the tip.
    pub fn found_payment(&mut self, height: u32) {
        let passed = self
            .answering
            .iter()
            .filter(|key| self.cursor(key) >= height && self.may_have(key, height));
        self.hiding.extend(passed.copied().collect::<Vec<_>>());
        self.answering.retain(|key| !self.hiding.contains(key));
    }

    /// Notes a new transaction at `height`. A provider that lacked that block may be honest though it has
    /// passed it, and has yet to be asked what became of the transaction's outputs.
    pub fn found_news(&mut self, height: u32) {
        self.forget_matches_above(height.saturating_sub(1));
        for key in Vec::from_iter(self.findings.skipped.keys().copied()) {
            let last = self.pruned.get(&key).map_or(height, |first| height.max(first - 1));
            if self.cursor(&key) > last {
                self.position.cursors.insert(key, last);
                self.completeness.whole = self.completeness.whole.min(last);
            }
        }
    }

    pub fn pruned(&mut self, provider: ProviderKey, first: u32) {
        self.pruned.insert(provider, first);
        self.revisiting.remove(&provider);
        self.failed.remove(&provider);
    }

    /// The first block that the wallet would still like to search with `provider`, if it had it.
    pub fn lacked(&self, provider: &ProviderKey) -> Option<u32> {
        let Findings { lost, skipped, .. } = &self.findings;
        let next = self.lacks_next(provider).then(|| self.cursor(provider) + 1);
        let lacked = lost.as_ref().map(|lost| lost.start).or(skipped.get(provider).copied());
        lacked.or(next).filter(|_| !self.is_revisiting(provider))
    }

    /// Notes that `provider` has the block that it [lacked](Self::lacked), and takes it back there.
    /// The figures go back with it only if some provider had that block.
    pub fn regained(&mut self, provider: ProviderKey) {
        let Some(lacked) = self.lacked(&provider) else { return };
        let skipped = self.findings.skipped.remove(&provider).unwrap_or(lacked);
        let cursor = skipped.min(lacked).saturating_sub(1).min(self.cursor(&provider));
        self.pruned.remove(&provider);
        self.position.cursors.insert(provider, cursor);
        if self.findings.lost.is_some() {
            self.revisiting.insert(provider, cursor + 1);
        }
    }

    pub fn is_revisiting(&self, provider: &ProviderKey) -> bool {
        self.revisiting.contains_key(provider)
    }

    /// Whether blocks are being searched that may hold what the wallet has missed.
    pub fn is_looking_back(&self) -> bool {
        let is_closing_gap = self.findings.lost.is_some() && !self.revisiting.is_empty();
        self.position.rescanning_from.is_some() || is_closing_gap
    }

    /// Notes that `provider` has caught up. If it has shown the blocks that no provider had, this gives
    /// the height to rescan from.
    pub fn revisited(&mut self, provider: &ProviderKey) -> Option<u32> {
        let (from, cursor) = (self.revisiting.remove(provider)?, self.cursor(provider));
        self.dawdling.remove(provider);
        let lost = self.findings.lost.take_if(|it| from <= it.start && it.end <= cursor + 1)?;
        self.position.first = self.position.first.min(Some(lost.start));
        Some(lost.end)
    }

    /// False if `provider` is known to lack the block at `height`.
    pub(crate) fn may_have(&self, provider: &ProviderKey, height: u32) -> bool {
        self.pruned.get(provider).is_none_or(|&first| first <= height)
    }

    pub fn lacks_next(&self, provider: &ProviderKey) -> bool {
        !self.may_have(provider, self.cursor(provider) + 1)
    }

    /// The first block that any of `providers` has, if none has the block that it is to search next.
    fn pruned_below(&self, providers: &[ProviderKey]) -> Option<u32> {
        let first = |key| self.pruned.get(key).copied().filter(|_| self.lacks_next(key));
        providers.iter().map(first).min()?
    }

    /// Moves each pruned provider on to its first block, once the others have been searched that
    /// far. If most are pruned and no other answers or is a witness, the search goes on without those blocks.
    fn skip_pruned(
        &mut self,
        providers: &[ProviderKey],
        answering: &[ProviderKey],
        witnesses: &Witnesses,
    ) {
        let stuck: Vec<_> = providers.iter().filter(|key| self.lacks_next(key)).collect();
        let below = self.pruned_below(answering).filter(|_| 2 * stuck.len() > providers.len());
        // One whose call has failed may still have them.
        let may_have = |key: &ProviderKey| {
            let has_more = witnesses.stuck.get(key).is_some_and(|&last| self.cursor(key) < last);
            (witnesses.present.contains(key) || has_more)
                && !self.lacks_next(key)
                && !self.dawdling.contains(key)
        };
        let below = below.filter(|&below| {
            !providers.iter().any(|key| may_have(key) && self.cursor(key) + 1 < below)
        });
        let reached = self.searched().max(below.map_or(0, |below| below - 1));
        // Providers that join or return lower the seen height, but what was whole has been searched.
        let searched = self.coverage().seen.max(self.once_whole);
        let lost = below.map(|below| searched + 1..below).filter(|it| !it.is_empty());
        for key in stuck {
            let (from, last) = (self.cursor(key) + 1, self.pruned[key] - 1);
            if last <= reached {
                self.findings.skipped.entry(*key).or_insert(from);
                self.position.cursors.insert(*key, last);
            }
        }
        let Some(mut lost) = lost else { return };
        if let Some(first) = self.position.first.as_mut().filter(|_| !self.findings.is_restored) {
            // Older coin that a replay shows may have been spent in the blocks that are skipped.
            (lost.start, *first) = (lost.start.min(*first), lost.end.max(*first));
        }
        if let Some(earlier) = &self.findings.lost {
            lost = earlier.start.min(lost.start)..earlier.end.max(lost.end);
        }
        (self.findings.gap, self.findings.lost) =
            (Some(Gap::Pruned { below: lost.end }), Some(lost));
    }

    /// Moves the front up to where all of the `awaited` have been searched, or to `overdue` if some
    /// provider has reached that. Returns the leader's height if that is higher still.
    pub fn advance(
        &mut self,
        providers: &[ProviderKey],
        blamed: &[ProviderKey],
        awaited: &[ProviderKey],
        overdue: u32,
        witnesses: &Witnesses,
    ) -> Option<u32> {
        let credible = |provider: &&ProviderKey| !blamed.contains(provider);
        let answering = awaited.iter().filter(credible).filter(|key| {
            [&self.failed, &self.hiding, &self.dawdling].iter().all(|it| !it.contains(*key))
        });
        let mut answering: Vec<_> = answering.copied().collect();
        self.findings.skipped.retain(|key, _| providers.contains(key));
        self.revisiting.retain(|key, _| providers.contains(key));
        self.skip_pruned(providers, &answering, witnesses);
        if self.pruned_below(&answering).is_none() {
            answering.retain(|key| !self.lacks_next(key));
        }
        // A laptop that loses its network must not forget whom it was waiting for.
        if !answering.is_empty() {
            self.answering = answering;
        }
        self.findings.roster = providers.len();
        let cursor = |provider| self.cursor(provider);
        let lead = providers.iter().filter(credible).map(cursor).max()?;
        let able = awaited.iter().filter(credible).filter(|key| !self.lacks_next(key));
        let agreed = able.map(cursor).min().unwrap_or(0);
        let front = agreed.max(overdue).min(lead).max(self.position.front);
        let cursors = providers.iter().map(|provider| (*provider, cursor(provider)));
        self.position.cursors = cursors.filter(|&(_, cursor)| cursor != front).collect();
        self.position.front = front;
        (lead > front).then_some(lead)
    }

    /// Moves the whole height, up or down, to where all `witnesses` have been searched.
    pub fn complete(&mut self, witnesses: &Witnesses) {
        let floor = |key| if self.is_revisiting(key) { self.completeness.whole } else { 0 };
        let present = witnesses.present.iter().map(|key| self.cursor(key).max(floor(key)));
        let unfinished = witnesses.stuck.iter().filter(|(key, last)| self.cursor(key) < **last);
        let others = Vec::from_iter(witnesses.expected.iter().chain(unfinished.map(|it| it.0)));
        let expected = others.iter().map(|key| self.cursor(key).max(self.completeness.whole));
        self.set_whole(present.chain(expected).fold(self.searched(), u32::min));
        let all = witnesses.present.iter().chain(others).copied();
        let is_last = |key: &ProviderKey| self.cursor(key) <= self.completeness.whole;
        let mut hindmost = Vec::from_iter(all.filter(is_last));
        // A stuck provider is no witness, but sets the pace once it has caught all others hiding.
        if hindmost.is_empty() {
            hindmost.extend(self.answering.iter().copied().filter(is_last));
        }
        self.hindmost = hindmost;
    }

    fn set_whole(&mut self, height: u32) {
        self.completeness.whole = height;
        self.once_whole = self.once_whole.max(height);
    }

    /// How many of the blocks that are left to search with `provider` have been whole without it.
    pub(crate) fn revisited_blocks(&self, provider: &ProviderKey) -> u32 {
        self.once_whole.saturating_sub(self.cursor(provider))
    }

    /// The providers that the figures wait for, if they are not for the tip.
    pub fn hindmost(&self) -> &[ProviderKey] {
        if self.awaited_for_older.is_empty() { &self.hindmost } else { &self.awaited_for_older }
    }

    pub fn matches(&self, block: BlockId, filter: FilterHash) -> Option<&[Fingerprint]> {
        self.matched.get(&(block, filter)).map(Vec::as_slice)
    }

    pub fn remember_matches(
        &mut self,
        block: BlockId,
        filter: FilterHash,
        found: Vec<Fingerprint>,
    ) {
        if self.matched.len() >= MAX_MATCHED_FILTERS {
            self.matched.pop_first();
        }
        self.matched.insert((block, filter), found);
    }

    pub(crate) fn remember_whole_block(&mut self, height: u32) {
        self.read_whole.insert(height);
    }

    /// The height up to which every block above `height` has been read whole.
    pub(crate) fn read_whole_after(&self, height: u32) -> u32 {
        (height + 1..).take_while(|it| self.read_whole.contains(it)).last().unwrap_or(height)
    }

    /// New keys and coins may match filters and whole blocks that have been read.
    pub fn forget_matches_above(&mut self, height: u32) {
        self.read_whole.split_off(&height.saturating_add(1));
        self.matched.retain(|(block, _), _| block.height <= height);
    }
}
