//! Searching block filters. Each provider is searched on its own and what they turn up is pooled,
//! so one honest provider is enough, even if it answers last or comes back later.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use kestrel_chain::{BlockId, Tx};
use kestrel_ledger::SpendProof;
use serde::{Deserialize, Serialize};

use crate::filter::{self, FilterHash, Tag, script_item, spend_item};
use crate::limits::{
    FALLBACK_FEE_KVB, FEE_RATE_KVB, FINAL_DEPTH, MAX_AUDIT_BLOCKS, MAX_ESTIMATE_KVB,
    MAX_LEAD_BLOCKS, MAX_MATCHED_FILTERS, MAX_QUERY_BLOCKS, QUIET_SAVE_BLOCKS,
};
use crate::record::Record;
use crate::{Ledger, Wallet};

/// Tells providers apart across restarts and rosters.
pub type ProviderKey = [u8; 32];

/// What a search needs from a provider next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// The block's filter, for [`Wallet::read_filter`].
    Filter(BlockId),
    /// The block's transactions with these tags, for [`Wallet::found`].
    Proofs(BlockId, Vec<Tag>),
}

/// How far the wallet has come.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Position {
    /// The tip, then ever fewer of its ancestors, to find where a new chain forks from it.
    trail: Vec<BlockId>,
    /// Every block up to this height has been searched with some provider.
    pub scanned: u32,
    /// Providers that have been searched to another height than `scanned`.
    cursors: BTreeMap<ProviderKey, u32>,
    pub rescanning_from: Option<u32>,
    /// The first height searched for a restored seed. None if the seed was made here.
    pub searched_from: Option<u32>,
}

impl Position {
    pub fn new(height: u32) -> Self {
        Self { scanned: height, ..Self::default() }
    }

    pub fn restored(from_height: u32) -> Self {
        let from = Some(from_height);
        let scanned = from_height.saturating_sub(1);
        Self { scanned, rescanning_from: from, searched_from: from, ..Self::default() }
    }

    pub fn tip(&self) -> Option<BlockId> {
        self.trail.first().copied()
    }

    /// Whether this is worth a write by itself. Losing a smaller step only repeats some search.
    pub fn is_far_from(&self, saved: &Self) -> bool {
        self.scanned.abs_diff(saved.scanned) >= QUIET_SAVE_BLOCKS
            || self.rescanning_from != saved.rescanning_from
            || saved.trail.is_empty() != self.trail.is_empty()
    }

    /// A height up to which the ledger's chain agrees with the trail. None if it contradicts none of it.
    pub fn fork_height(&self, ledger: &dyn Ledger) -> Option<u32> {
        let mut verdicts =
            self.trail.iter().filter_map(|&block| Some((block, ledger.contains(block)?)));
        verdicts.next().filter(|(_, on_chain)| !on_chain)?;
        Some(
            verdicts
                .find(|(_, on_chain)| *on_chain)
                .map_or(ledger.genesis_height(), |(block, _)| block.height),
        )
    }

    /// The highest block that has been searched and is known to be on the ledger's chain.
    pub fn searched_block(&self, ledger: &dyn Ledger) -> Option<BlockId> {
        let shared = self.trail.iter().find(|&&block| ledger.contains(block) == Some(true));
        let height = shared.map_or(ledger.genesis_height(), |block| block.height).min(self.scanned);
        Some(BlockId { height, hash: ledger.hash_at(height)? })
    }

    pub fn unheard_providers(&self) -> u32 {
        self.cursors.values().filter(|&&cursor| cursor < self.scanned).count() as u32
    }

    pub fn move_to(&mut self, ledger: &dyn Ledger, fork: Option<u32>) {
        let height = ledger.block().height;
        if self.trail.is_empty() && self.searched_from.is_none() {
            // The block at which the wallet was made may since have been replaced.
            self.scanned =
                self.scanned.min(height).saturating_sub(FINAL_DEPTH).max(ledger.genesis_height());
        } else if self.trail.is_empty() {
            self.scanned = self.scanned.min(height);
        }
        let depths = [0, 1, 2].into_iter().chain((1..16).map(|power| 1 << (2 * power)));
        let heights = depths.filter_map(|depth| height.checked_sub(depth));
        self.trail = heights
            .filter_map(|height| Some(BlockId { height, hash: ledger.hash_at(height)? }))
            .collect();
        self.fall_back(fork.unwrap_or(u32::MAX));
        self.searched_from = self.searched_from.min(Some(self.scanned.saturating_add(1)));
    }

    /// Counts nothing above `last` as searched.
    fn fall_back(&mut self, last: u32) {
        for height in self.cursors.values_mut().chain([&mut self.scanned]) {
            *height = last.min(*height);
        }
    }

    /// Whether the search covers what happens to an output of this height. A replay also shows
    /// older ones, but not that plain transactions have spent them.
    pub fn covers(&self, height: u32) -> bool {
        self.searched_from <= Some(height)
    }

    fn cursor(&self, provider: &ProviderKey) -> u32 {
        self.cursors.get(provider).copied().unwrap_or(self.scanned)
    }

    /// The heights that can be searched with `provider` now.
    fn unsearched(&self, provider: &ProviderKey) -> RangeInclusive<u32> {
        let tip = self.tip().map_or(0, |tip| tip.height);
        self.cursor(provider).saturating_add(1)
            ..=tip.min(self.scanned.saturating_add(MAX_LEAD_BLOCKS))
    }
}

impl Wallet {
    /// Searches the chain again, from `from_height` on. The history loses nothing by it.
    pub fn rescan(&mut self, from_height: u32) {
        let from_height = from_height.max(self.network.genesis_height);
        let position = &mut self.position;
        position.scanned = from_height.saturating_sub(1).min(position.scanned);
        position.rescanning_from = Some(position.scanned + 1);
        position.searched_from = position.searched_from.min(Some(from_height));
        position.cursors.clear();
        self.forget_all_matches();
        self.record(Record::Followed(self.position.clone()));
        self.reach_far();
    }

    /// A replay has shown a transaction that was not known in this block. If the search passed it for
    /// being on far keys, it has also passed whatever spent its outputs.
    pub(crate) fn search_again_from(&mut self, block: BlockId) {
        if self.keys.far > 0 && self.position.covers(block.height) {
            self.position.fall_back(block.height.saturating_sub(1));
            self.forget_matches_from(block);
        }
    }

    /// Whether there are blocks to search with `provider`. [`Wallet::conclude`] may bring more.
    pub fn is_unsearched(&self, ledger: &dyn Ledger, provider: &ProviderKey) -> bool {
        self.is_at(ledger) && !self.position.unsearched(provider).is_empty()
    }

    /// The next blocks to search with `provider`.
    pub fn unsearched(&self, ledger: &dyn Ledger, provider: &ProviderKey) -> Vec<BlockId> {
        if !self.is_unsearched(ledger, provider) {
            return Vec::new();
        }
        let heights = self.position.unsearched(provider);
        let blocks =
            heights.map_while(|height| Some(BlockId { height, hash: ledger.hash_at(height)? }));
        blocks.take(MAX_QUERY_BLOCKS).collect()
    }

    /// Searches `claims`, which are a provider's filter hashes for some blocks, as far as it can
    /// without asking that provider for more. `done` is the step last carried out.
    pub fn search(
        &mut self,
        ledger: &dyn Ledger,
        provider: ProviderKey,
        claims: &[(BlockId, FilterHash)],
        done: Option<&Step>,
    ) -> Option<Step> {
        self.is_at(ledger).then_some(())?;
        for &(block, hash) in claims {
            if block.height != self.position.cursor(&provider).saturating_add(1) {
                continue;
            }
            ledger.contains(block).filter(|&on_chain| on_chain)?;
            if self.reread(block.height - 1, block.height) {
                self.distrust_seen();
                self.forget_matches_from(block);
                self.read_entries(ledger);
                self.restate_unsettled();
            }
            let Some(tags) = self.matched.get(&(block, hash)) else {
                return Some(Step::Filter(block));
            };
            let step = Step::Proofs(block, tags.clone());
            if !tags.is_empty() && done != Some(&step) {
                return Some(step);
            }
            self.position.cursors.insert(provider, block.height);
            if block.height <= self.position.scanned {
                // This provider may have shown more of what led up to the block than the others did.
                self.adopt_searched(block.height - 1, block.height);
                self.restate();
            }
        }
        None
    }

    /// Matches a block's filter against all that the wallet watches. None if it is malformed.
    pub fn read_filter(&mut self, block: BlockId, filter: &[u8]) -> Option<()> {
        let tags = filter::matches(block.hash, filter, || self.watched(block))?;
        if self.matched.len() >= MAX_MATCHED_FILTERS {
            self.matched.pop_first();
        }
        self.matched.insert((block, filter::hash(filter)), tags);
        Some(())
    }

    fn watched(&self, block: BlockId) -> Vec<filter::Item> {
        let read = self.seen.get(&block).is_some_and(|seen| seen.thorough);
        let mut items = Vec::new();
        for &marked in if read { &[false][..] } else { &[false, true] } {
            items.extend(self.keys.watched().map(|script| script_item(marked, &script)));
            items.extend(self.graph.coins.keys().map(|outpoint| spend_item(marked, outpoint)));
        }
        // A rival for another party's input may be in a block that was read before there was a swap.
        for outpoint in self.graph.open.iter().flat_map(|txid| self.graph.txs[txid].spends()) {
            items.extend([false, true].map(|marked| spend_item(marked, &outpoint)));
        }
        items
    }

    /// Takes in what a provider sent for a [`Step::Proofs`].
    /// None if a proof fails or the block has left the chain.
    pub fn found(
        &mut self,
        ledger: &dyn Ledger,
        block: BlockId,
        proofs: Vec<SpendProof>,
    ) -> Option<()> {
        let header =
            ledger.header(block.height).filter(|header| header.block_hash() == block.hash)?;
        self.is_at(ledger).then_some(())?;
        let mut proven = Vec::new();
        for proof in proofs {
            proven.push((filter::proven(&header, &proof)?, proof));
        }
        proven.sort_by_key(|(_, proof)| proof.position);
        let mut news = false;
        for (transaction, proof) in proven {
            let txid = transaction.compute_txid();
            let is_held = self.graph.holds(block, txid);
            if !is_held && !self.concerns(Tx::parse(&proof.spender)?) {
                continue;
            }
            if !self.graph.txs.contains_key(&txid) {
                self.distrust_seen();
            }
            self.learn(&transaction);
            self.read_entries(ledger);
            // An entry that a recovery has moved comes back if the recovery's block is replaced.
            let is_plain = !self.is_transfer(txid);
            let detached = self.graph.txs[&txid].spends().any(|from| {
                self.entries.contains_key(&from) || is_plain && self.may_hold_tokens(&from)
            });
            if is_held && (!detached || self.proofs.contains_key(&(block, txid))) {
                continue;
            }
            let proof = detached.then_some(SpendProof { height: block.height, ..proof });
            self.record(Record::Mined { block, time: header.time, txid, proof });
            news = true;
        }
        if news {
            self.forget_matches_from(block);
            self.settle(ledger);
            self.adopt_searched(
                self.position.scanned.min(block.height.saturating_sub(1)),
                block.height,
            );
            self.restate();
        }
        Some(())
    }

    /// New keys and coins may match filters that have been read.
    fn forget_matches_from(&mut self, block: BlockId) {
        self.matched.retain(|(read, _), _| read.height < block.height);
    }

    pub(crate) fn forget_all_matches(&mut self) {
        self.matched.clear();
        self.distrust_seen();
    }

    fn distrust_seen(&mut self) {
        self.seen.values_mut().for_each(|seen| seen.thorough = false);
    }

    /// Moves the base-coin balance's block up to where all of the `awaited` providers have been
    /// searched, or to `overdue` if some provider has reached that. Those that are behind keep their
    /// place, and are searched later. The `blamed` move it nowhere. Returns the leader's height if that
    /// is higher still.
    pub fn conclude(
        &mut self,
        providers: &[ProviderKey],
        blamed: &[ProviderKey],
        awaited: &[ProviderKey],
        overdue: u32,
    ) -> Option<u32> {
        self.providers = providers.len();
        let cursor = |provider| self.position.cursor(provider);
        let credible = |provider: &&ProviderKey| !blamed.contains(provider);
        let lead = providers
            .iter()
            .filter(credible)
            .map(|provider| self.position.cursor(provider))
            .max()?;
        let agreed = awaited.iter().filter(credible).map(cursor).min().unwrap_or(lead);
        let scanned = agreed.max(overdue).min(lead).max(self.position.scanned);
        let oldest = self.searched_by_most().saturating_sub(MAX_AUDIT_BLOCKS);
        let cursors = providers.iter().map(|provider| {
            (*provider, cursor(provider).max(if awaited.contains(provider) { 0 } else { oldest }))
        });
        self.position.cursors = cursors.filter(|&(_, cursor)| cursor != scanned).collect();
        let before = std::mem::replace(&mut self.position.scanned, scanned);
        self.adopt_searched(before, scanned);
        self.restate();
        let caught_up = |tip: BlockId| scanned >= tip.height;
        if self.entries_at.and(self.position.tip()).is_some_and(caught_up) {
            self.position.rescanning_from = None;
            self.has_missed &= self.searched_by_most() < scanned;
        }
        (lead > scanned).then_some(lead)
    }

    /// The height, up to [`Wallet::scanned`], that most providers have been searched to.
    pub(crate) fn searched_by_most(&self) -> u32 {
        let Position { cursors, scanned, .. } = &self.position;
        let mut behind: Vec<_> = cursors.values().filter(|cursor| *cursor < scanned).collect();
        behind.sort_unstable();
        behind.get(self.providers.saturating_sub(1) / 2).map_or(*scanned, |cursor| **cursor)
    }

    /// The height at which the base-coin balance holds.
    pub fn scanned(&self) -> u32 {
        self.position.scanned
    }

    /// Whether the wallet waits for something that a search could find, or is far behind.
    pub fn is_expecting(&self) -> bool {
        let Position { scanned, rescanning_from, .. } = self.position;
        rescanning_from.is_some()
            || self
                .position
                .tip()
                .is_some_and(|tip| tip.height.saturating_sub(scanned) > MAX_LEAD_BLOCKS)
            || !self.graph.pending().is_empty()
    }

    /// Notes a provider's estimate, in base units for 1,000 virtual bytes.
    pub fn estimated(&mut self, provider: ProviderKey, rate: u64) {
        self.fee_rates.insert(provider, rate);
    }

    /// The median estimate, within bounds that limit what liars can cost.
    pub(crate) fn fee_estimate(&self) -> u64 {
        let mut rates: Vec<u64> = self.fee_rates.values().copied().collect();
        rates.sort_unstable();
        let median = rates.get(rates.len() / 2).copied().unwrap_or(FALLBACK_FEE_KVB);
        median.clamp(*FEE_RATE_KVB.start(), MAX_ESTIMATE_KVB)
    }
}
