//! Weighs the providers' branches that are too long to keep on trust.
//!
//! Cheap headers could fill memory, so a node keeps only so many of a branch. Yet a branch of any
//! length may prove the heaviest. Past that limit the node checks its headers and keeps only the
//! last, as Bitcoin Core's presync does. Once that outweighs the target, it fetches them again.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_chain::{BlockId, Chain};

use super::tree::Tree;
use crate::ProviderId;
use crate::limits::{HEADERS_AHEAD, MAX_HEADERS, PRESYNC_AFTER, PRESYNC_PAUSE_STEP};

/// One provider's branch. It outlives connections, since a visit is short.
#[derive(Default)]
struct Branch {
    /// The last header that was checked, without its ancestors.
    end: Option<Chain>,
    /// A block that it shares with the target. It is no rival until the ledger is there.
    shared: Option<BlockId>,
    /// It grows with each batch of a rival branch, so that an endless branch costs ever less.
    pause: Duration,
    due: Duration,
}

#[derive(Default)]
pub(super) struct Presync {
    branches: BTreeMap<ProviderId, Branch>,
    /// Since when the target has had all the headers that are kept ahead of the ledger.
    full_since: Option<Duration>,
}

/// Whether the ledger has yet to apply this block on its way to the target.
fn lies_ahead(block: BlockId, target: &Chain, applied: &Chain) -> bool {
    target.contains(block) && target.fork_point(applied).map(Chain::height) < Some(block.height)
}

impl Presync {
    pub fn follow(&mut self, now: Duration, target: &Chain, applied: &Chain) {
        let is_full = target.height() >= applied.height() + HEADERS_AHEAD;
        let has_room_again = self.is_full() && !is_full;
        self.full_since = is_full.then(|| self.full_since.unwrap_or(now));
        for branch in self.branches.values_mut() {
            branch.shared.take_if(|block| !lies_ahead(*block, target, applied));
            branch.end.take_if(|end| has_room_again || target.contains(end.id()));
        }
    }

    /// Whether the ledger must catch up before more headers are kept.
    pub fn is_full(&self) -> bool {
        self.full_since.is_some()
    }

    /// When the provider may be asked for more of its branch.
    pub fn due(&self, provider: ProviderId) -> Duration {
        let branch = self.branches.get(&provider);
        let due = branch.map_or(Duration::ZERO, |branch| branch.due);
        match self.full_since {
            Some(_) if branch.is_some_and(|branch| branch.shared.is_some()) => Duration::MAX,
            Some(since) => due.max(since + PRESYNC_AFTER),
            None => due,
        }
    }

    /// How far the provider's branch has been weighed.
    pub fn end(&self, provider: ProviderId) -> Option<&Chain> {
        self.branches.get(&provider)?.end.as_ref()
    }

    /// The height up to which the provider's headers are worth keeping, because they outweigh the target there.
    pub fn proven_height(&self, provider: ProviderId, tree: &Tree, target: &Chain) -> Option<u32> {
        let end = self.end(provider)?;
        (end.work() > target.work() && tree.find(end.id()).is_none()).then(|| end.height())
    }

    /// The provider's branch has reached `end`, by a batch of `count` headers.
    pub fn advance(
        &mut self,
        now: Duration,
        provider: ProviderId,
        (end, count): (&Chain, usize),
        (target, applied): (&Chain, &Chain),
    ) {
        let fork = target.fork_point(end).map(Chain::id).filter(|_| self.is_full());
        let branch = self.branches.entry(provider).or_default();
        branch.shared = fork.filter(|fork| lies_ahead(*fork, target, applied));
        branch.end = branch.shared.is_none().then(|| end.trimmed(0));
        // A long catch-up probes an honest provider hundreds of times.
        if branch.shared.is_some() {
            branch.pause = Duration::ZERO;
        }
        branch.pause += PRESYNC_PAUSE_STEP * count as u32 / MAX_HEADERS as u32;
        branch.due = now + branch.pause;
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::Network;
    use bitcoin::constants::genesis_block;
    use kestrel_chain::{Checkpoint, CompactTarget, Header, Params};

    use super::*;

    fn grow(parent: &Chain, count: u32, nonce: u32) -> Chain {
        let params = Params::simulated(63, 10_000);
        (0..count).fold(parent.clone(), |tip, _| {
            let (prev_blockhash, time) = (tip.hash(), tip.header().time + 63);
            let header = Header { prev_blockhash, time, nonce, ..*tip.header() };
            tip.extend_trusted(&params, &header).unwrap()
        })
    }

    #[test]
    fn only_a_rival_branch_lengthens_its_providers_pause() {
        let first = Header {
            bits: CompactTarget::from_consensus(Params::simulated(63, 10_000).limit_bits),
            ..genesis_block(Network::Regtest).header
        };
        let genesis = Chain::from_checkpoint(Checkpoint::genesis(first));
        let (target, rival) = (grow(&genesis, HEADERS_AHEAD, 0), grow(&genesis, 1, 1));
        let (mut presync, now) = (Presync::default(), Duration::ZERO);
        for _ in 0..100 {
            presync.follow(now, &target, &genesis);
            for (provider, end) in [(0, &target), (1, &rival)] {
                presync.advance(now, provider, (end, MAX_HEADERS), (&target, &genesis));
            }
            presync.follow(now, &target, &target);
        }
        assert_eq!(
            [0, 1].map(|it| presync.due(it)),
            [PRESYNC_PAUSE_STEP, PRESYNC_PAUSE_STEP * 100]
        );
    }
}
