//! All that a search needs of the wallet that it is for.

use std::collections::BTreeMap;
use std::ops::Range;

use bitcoin::{Script, Txid};
use kestrel_chain::{BlockId, Header, Tx};

use crate::filter::{self, FilterHash};
use crate::limits::MAX_QUERY_BLOCKS;
use crate::lookup::Fingerprint;
use crate::proofs::Proofs;
use crate::{Ledger, OlderFindings, ProviderKey, Search, Witnesses};

/// What a search needs from a provider next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// The block's filter, for [`Subject::read_filter`].
    Filter(BlockId),
    /// The block's transactions with these fingerprints, for [`Subject::found`].
    Proofs(BlockId, Vec<Fingerprint>),
}

/// The kind of key by which a wallet owns a script.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Claim {
    /// It is looked for in every block, so no honest provider passes a payment to it.
    Ring,
    Far,
}

/// A wallet, as its search sees it. The search asks what to look for, and hands over what it proves.
pub trait Subject {
    fn progress(&self) -> &Search;
    fn progress_mut(&mut self) -> &mut Search;

    /// Whether the wallet stands at the ledger's block. Only then does it take anything in.
    fn is_at(&self, ledger: &dyn Ledger) -> bool;
    /// Whether the wallet waits for something that a search could find.
    fn is_expecting(&self) -> bool;

    /// What to look for in a block's filter.
    fn watched(&self, block: BlockId) -> Vec<filter::Item>;
    /// All that a lookup of blocks up to height `last` must ask about. Until the wallet `is_placed`
    /// on the ledger's chain, the transactions that it has replayed only look unconfirmed.
    fn watched_up_to(&self, last: u32, is_placed: bool) -> Vec<Fingerprint>;
    /// It rises when a payment makes the wallet watch more keys.
    fn watched_key_count(&self) -> u32;
    /// None for a stranger's script.
    fn claim(&self, script: &Script) -> Option<Claim>;

    /// Whether the wallet knows that this block holds this transaction.
    fn holds(&self, block: BlockId, txid: Txid) -> bool;
    /// The transactions at this height about which a proof would tell the wallet nothing new.
    fn fingerprints_at(&self, height: u32) -> BTreeMap<Txid, Vec<Fingerprint>>;

    /// The blocks before the genesis that may have paid the wallet, if any, and what is known of them.
    fn older(&self) -> Option<(Range<u32>, &OlderFindings)>;
    fn note_older(&mut self, findings: OlderFindings);
    /// Whether it has coin from those blocks whose spend it has not seen.
    fn holds_older_coin(&self) -> bool;
    /// All that a lookup of those blocks must ask about.
    fn watched_older(&self) -> Vec<Fingerprint>;
    /// Whether the wallet would take this transaction in.
    fn concerns(&self, tx: Tx<'_>) -> bool;
    /// Like [`Subject::found`], for a header that is known to be the chain's at this height.
    fn found_under(
        &mut self,
        ledger: &dyn Ledger,
        block: (u32, &Header),
        proofs: Proofs,
    ) -> Option<()>;

    /// Notes the providers that there are.
    fn enrol(&mut self, roster: Vec<ProviderKey>);
    /// Takes in a provider's proofs. None if one fails or the block has left the chain.
    fn found(&mut self, ledger: &dyn Ledger, block: BlockId, proofs: Proofs) -> Option<()>;
    /// Notes that all up to `height` has been searched with `provider`.
    fn passed(&mut self, provider: ProviderKey, height: u32);
    /// Notes a provider's fee rate, or that it has none.
    fn estimated(&mut self, provider: ProviderKey, rate: Option<u64>);
    fn rescan(&mut self, from_height: u32);
    /// [Advances](Search::advance) the search, and draws the wallet's conclusions. A block is whole
    /// once the `witnesses` have been searched.
    fn conclude_with(
        &mut self,
        providers: &[ProviderKey],
        blamed: &[ProviderKey],
        awaited: &[ProviderKey],
        overdue: u32,
        witnesses: &Witnesses,
    ) -> Option<u32>;

    /// Whether there are blocks to search with `provider`. [`Subject::conclude_with`] may bring more.
    fn is_unsearched(&self, ledger: &dyn Ledger, provider: &ProviderKey) -> bool {
        self.is_at(ledger) && !self.progress().unsearched(provider).is_empty()
    }

    /// The next blocks to search with `provider`.
    fn unsearched(&self, ledger: &dyn Ledger, provider: &ProviderKey) -> Vec<BlockId> {
        if !self.is_unsearched(ledger, provider) {
            return Vec::new();
        }
        let heights = self.progress().unsearched(provider);
        let blocks =
            heights.map_while(|height| Some(BlockId { height, hash: ledger.hash_at(height)? }));
        blocks.take(MAX_QUERY_BLOCKS).collect()
    }

    /// Searches `claims`, which are a provider's filter hashes for some blocks, as far as it can
    /// without asking that provider for more. `done` is the step last carried out.
    fn search(
        &mut self,
        ledger: &dyn Ledger,
        provider: ProviderKey,
        claims: &[(BlockId, FilterHash)],
        done: Option<&Step>,
    ) -> Option<Step> {
        self.is_at(ledger).then_some(())?;
        for &(block, hash) in claims {
            if block.height != self.progress().cursor(&provider).saturating_add(1) {
                continue;
            }
            ledger.contains(block).filter(|&on_chain| on_chain)?;
            let Some(matched) = self.progress().matches(block, hash) else {
                return Some(Step::Filter(block));
            };
            let step = Step::Proofs(block, matched.to_vec());
            if !matched.is_empty() && done != Some(&step) {
                return Some(step);
            }
            self.passed(provider, block.height);
        }
        None
    }

    /// Matches a block's filter against all that the wallet watches. None if it is malformed.
    fn read_filter(&mut self, block: BlockId, filter: &[u8]) -> Option<()> {
        let matched = filter::matches(block.hash, filter, || self.watched(block))?;
        self.progress_mut().remember_matches(block, filter::hash(filter), matched);
        Some(())
    }

    /// Notes that a search with `provider` failed. It does not count as one that answers until it
    /// has moved on, even if it is awaited.
    fn search_failed(&mut self, provider: ProviderKey) {
        self.progress_mut().failed(provider);
    }

    /// Notes that `provider` has no blocks below height `first`. None if that can't be why it has
    /// not answered for the next ones.
    fn pruned(&mut self, provider: ProviderKey, first: u32) -> Option<()> {
        let next = self.progress().cursor(&provider).saturating_add(1);
        (next < first && first <= self.progress().tip()?.height)
            .then(|| self.progress_mut().pruned(provider, first))
    }
}
