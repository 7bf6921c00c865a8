//! What the protocol carries for wallets: the roots that each provider has signed, and whom to ask
//! for what lies under them.

use std::time::Duration;

use kestrel_chain::{BlockId, Chain};
use kestrel_index::Root;
use kestrel_poll::Turns;

use super::peer::Peer;
use super::peers::Peers;
use crate::limits::{ANNEX_TAKES, KEPT_ROOTS};
use crate::timing::Alarm;
use crate::{Annex, Callee, Claim, Event, Machine, PeerId, Statement, Target};

/// The newest blocks and roots, as a wallet or a relay's service to wallets needs to know them.
#[derive(Clone, Debug)]
pub struct Frontier {
    pub target: Chain,
    pub shown: BlockId,
    /// The height up to which the target's branch is that of the shown block.
    pub fork_height: u32,
    /// In the roster's order.
    pub annexes: Vec<Annexed>,
    /// Lasting peers to ask about the target, best first.
    pub sources: Vec<Callee>,
    /// The first of those had the target before this node did, so relays that each wait for their first
    /// form no circle.
    pub is_first_upstream: bool,
    /// The node is dialling a relay, or has yet to be admitted by it.
    pub expects_relay: bool,
    /// When it may visit a provider for what those peers don't give.
    pub turns: Turns,
    /// Two monitors have each computed it from the blocks. Any third has too, or was asked and has no other.
    pub monitors_root: Option<Root>,
    /// For how long the node's downlink has been full, in all.
    pub full_line_time: Duration,
    /// The same, but the third's word may have been left to relays.
    pub relayed_root: Option<Root>,
    /// Every monitor has signed it.
    pub unanimous_root: Option<Root>,
}

/// What one provider has told wallets.
#[derive(Clone, Debug, Default)]
pub struct Annexed {
    /// As in its newest annex.
    pub fee_rate: Option<u64>,
    pub is_pruned: bool,
    /// Its last few distinct roots, newest first.
    pub roots: Vec<HeldRoot>,
    /// A block has shown this node that one of its recent roots is false.
    pub is_convicted: bool,
    /// Two monitors say that a root of its is false, or has long been unopened.
    pub is_unproved: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct HeldRoot {
    pub root: Root,
    /// The peer from which this node first had the root, whoever had signed it. These lead to a signer, and
    /// form no circle. None if the node had it in answer to a nonce.
    pub via: Option<PeerId>,
}

pub(crate) struct Annexes(Vec<Annexed>);

impl Annexes {
    pub fn new(providers: usize) -> Self {
        Self(vec![Annexed::default(); providers])
    }

    /// Takes a checked claim, and returns whether it tells wallets anything new.
    pub fn offer(&mut self, claim: &Claim, via: Option<PeerId>, target: &Chain) -> bool {
        let Some(Annex { fee_rate, is_pruned, .. }) = claim.annex else { return false };
        let (provider, root) = (usize::from(claim.provider), claim.root_near(target));
        let is_this = |held: &HeldRoot| Some(held.root) == root;
        let is_newest = root.is_none() || self.0[provider].roots.first().is_some_and(is_this);
        if !is_newest && let Some(root) = root {
            let earlier = self.0.iter().flat_map(|it| &it.roots).find(|held| is_this(held));
            let via = earlier.map_or(via, |held| held.via);
            let roots = &mut self.0[provider].roots;
            roots.retain(|held| !is_this(held));
            roots.insert(0, HeldRoot { root, via });
            roots.truncate(KEPT_ROOTS);
        }
        let held = &mut self.0[provider];
        let before = (held.fee_rate, held.is_pruned);
        (held.fee_rate, held.is_pruned) = (fee_rate, is_pruned);
        !is_newest || before != (fee_rate, is_pruned)
    }

    pub fn frontier(&self, peers: &Peers, target: &Chain, shown: &Chain, turns: Turns) -> Frontier {
        let members = peers.iter().filter(|(_, peer)| peer.is_member() && peer.supplies());
        let mut members: Vec<_> = members.collect();
        let doubts = |it: &Peer| (it.headers.announced != Some(target.id()), it.headers.is_echo);
        members.sort_by_key(|(_, it)| (doubts(it), it.headers.rank));
        let is_first_upstream = members.first().is_some_and(|(_, it)| doubts(it) == (false, false));
        // No peer has brought a target that came by statements, as when a dissent ends.
        if !is_first_upstream {
            members.sort_by_key(|(_, it)| it.provider().is_none());
        }
        let sources = members
            .into_iter()
            .map(|(&id, peer)| peer.provider().map_or(Callee::Peer(id), Callee::Provider));
        Frontier {
            target: target.clone(),
            shown: shown.id(),
            fork_height: target.fork_point(shown).map_or(0, Chain::height),
            annexes: self.0.clone(),
            sources: sources.collect(),
            is_first_upstream,
            turns,
            monitors_root: None,
            full_line_time: Duration::ZERO,
            relayed_root: None,
            unanimous_root: None,
            expects_relay: peers
                .chosen()
                .any(|(_, it)| matches!(it.dialled, Some(Target::Relay(_))) && !it.is_greeted()),
        }
    }
}

/// The annex that a provider signs.
#[derive(Default)]
pub(crate) struct OwnAnnex {
    /// The newest, and the tip at which it was made.
    given: Option<(BlockId, Annex)>,
    /// The block whose annex is being waited for, and until when.
    awaited: Option<(BlockId, Duration)>,
}

impl OwnAnnex {
    pub fn set(&mut self, block: BlockId, annex: Annex) {
        self.given = Some((block, annex));
    }

    /// The annex for a claim about this block. Its root may be of another.
    pub fn of(&self, block: BlockId) -> Option<Annex> {
        self.given.map(|(_, annex)| annex.shortened(block))
    }

    /// Whether to hold back the statement of this block. The root is ready a moment after the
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

impl Machine {
    /// Takes the annex and the window of a checked statement, which the peer `via` has passed on.
    pub(super) fn take_annex(&mut self, statement: &Statement, via: Option<PeerId>) {
        self.take_window(&statement.claim);
        if self.annexes.offer(&statement.claim, via, &self.target) {
            self.out.event(Event::ProvidersChanged);
        }
    }
}
