//! What the protocol carries for wallets about the newest blocks: each provider's annex, and the
//! order in which to ask peers for the filters that an annex names.

use std::time::Duration;

use kestrel_chain::{BlockId, Chain};

use super::peer::Peer;
use super::peers::Peers;
use crate::limits::ANNEX_TAKES;
use crate::timing::Alarm;
use crate::{Annex, Callee, NetworkId, ProviderId};

/// The newest blocks, as a wallet or a relay's service to wallets needs to know them.
#[derive(Clone, Debug)]
pub struct Frontier {
    pub network: NetworkId,
    pub target: Chain,
    pub shown: BlockId,
    /// The height up to which the target's branch is that of the shown block.
    pub fork_height: u32,
    /// Each provider's newest annex, and the block that it is about.
    pub annexes: Vec<Option<(BlockId, Annex)>>,
    /// Lasting peers to ask about the target, best first. On a relay the first is the one that
    /// brought the header, or else a provider, so relays that each wait for their first seldom wait in a circle.
    pub sources: Vec<Callee>,
}

/// The newest annex of each provider.
pub(crate) struct Annexes(Vec<Option<(Chain, Annex)>>);

impl Annexes {
    pub fn new(providers: usize) -> Self {
        Self(vec![None; providers])
    }

    /// Returns whether anything is taken. Each digest makes wallets fetch filters, so a provider gets
    /// only one for a block, and none for a block that is no better than its last. Its fee rate and
    /// its index may change at any time.
    pub fn offer(
        &mut self,
        provider: ProviderId,
        block: &Chain,
        annex: Annex,
        target: &Chain,
    ) -> bool {
        let held = &mut self.0[usize::from(provider)];
        if let Some((_, kept)) = held.as_mut().filter(|(old, _)| old.id() == block.id()) {
            let renewed = Annex { digest: kept.digest, ..annex };
            return std::mem::replace(kept, renewed) != renewed;
        }
        let is_better = held.as_ref().is_none_or(|(old, _)| {
            block.work() > old.work() || target.contains(block.id()) && !target.contains(old.id())
        });
        if is_better {
            *held = Some((block.clone(), annex));
        }
        is_better
    }

    pub fn frontier(
        &self,
        network: NetworkId,
        peers: &Peers,
        target: &Chain,
        shown: &Chain,
    ) -> Frontier {
        let members = peers.iter().filter(|(_, peer)| peer.is_member() && peer.supplies());
        let mut members: Vec<_> = members.collect();
        let doubts = |it: &Peer| (it.headers.announced != Some(target.id()), it.headers.is_echo);
        members.sort_by_key(|(_, it)| (doubts(it), it.headers.rank));
        // No peer has brought a target that came by statements, as when a dissent ends.
        if members.first().is_some_and(|(_, it)| doubts(it) != (false, false)) {
            members.sort_by_key(|(_, it)| it.provider().is_none());
        }
        let sources = members
            .into_iter()
            .map(|(&id, peer)| peer.provider().map_or(Callee::Peer(id), Callee::Provider));
        let annexes =
            self.0.iter().map(|it| it.as_ref().map(|(block, annex)| (block.id(), *annex)));
        Frontier {
            network,
            target: target.clone(),
            shown: shown.id(),
            fork_height: target.fork_point(shown).map_or(0, Chain::height),
            annexes: annexes.collect(),
            sources: sources.collect(),
        }
    }
}

/// The annex that a provider signs.
#[derive(Default)]
pub(crate) struct OwnAnnex {
    given: Option<(BlockId, Annex)>,
    /// The block whose annex is being waited for, and until when.
    awaited: Option<(BlockId, Duration)>,
}

impl OwnAnnex {
    pub fn set(&mut self, block: BlockId, annex: Annex) {
        self.given = Some((block, annex));
    }

    pub fn of(&self, block: BlockId) -> Option<Annex> {
        self.given.filter(|(other, _)| *other == block).map(|(_, annex)| annex)
    }

    /// Whether to hold back the statement of this block. The filter is ready a moment after the
    /// ledger, and a second statement would cost every node a message and a signature check.
    pub fn is_awaited(&mut self, now: Duration, alarm: &mut Alarm, block: BlockId) -> bool {
        if self.given.is_none_or(|(other, _)| other == block) {
            return false;
        }
        self.awaited.take_if(|(other, _)| *other != block);
        let (_, until) = *self.awaited.get_or_insert((block, now + ANNEX_TAKES));
        !alarm.reached(now, until)
    }
}
