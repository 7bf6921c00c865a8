//! What the protocol carries for wallets about the newest blocks: each provider's annex, and the
//! order in which to ask peers for the filters that an annex names.
//!
//! A wallet that lacks a provider's annex can't tell whether the provider is late or relays withhold
//! it, and would have to visit. So the members of a late provider prompt it to keep signing, and those
//! statements show every wallet that there is nothing to fetch yet.

use std::time::Duration;

use kestrel_chain::{BlockId, Chain};

use super::peers::Peers;
use crate::check::CrossCheck;
use crate::limits::{ANNEX_TAKES, PROMPT_FOR, PROMPT_INTERVAL, PROMPTED_UPLOAD_RATE};
use crate::timing::Alarm;
use crate::{Annex, Callee, Machine, Message, PeerId, ProviderId};

/// The newest blocks, as a wallet or a relay's service to wallets needs to know them.
#[derive(Clone, Debug)]
pub struct Frontier {
    pub target: BlockId,
    /// The height up to which the target's branch is that of the shown block.
    pub fork_height: u32,
    /// Each provider's newest annex, and the block that it is about.
    pub annexes: Vec<Option<(BlockId, Annex)>>,
    /// For each provider that has fallen silent or failed to keep up, the last of the target's heights
    /// that it has signed.
    pub stuck_at: Vec<Option<u32>>,
    /// Lasting peers to ask about the target, best first. On a relay the first is the one that
    /// brought the header, so relays that each wait for their first never wait in a circle.
    pub sources: Vec<Callee>,
}

/// The newest annex of each provider.
pub(crate) struct Annexes(Vec<Option<(Chain, Annex)>>);

impl Annexes {
    pub fn new(providers: usize) -> Self {
        Self(vec![None; providers])
    }

    /// Returns whether the annex is taken. Each makes wallets fetch filters, so a provider gets only
    /// one for a block, and none for a block that is no better than its last.
    pub fn offer(
        &mut self,
        provider: ProviderId,
        block: &Chain,
        annex: Annex,
        target: &Chain,
    ) -> bool {
        let held = &mut self.0[usize::from(provider)];
        let is_better = held.as_ref().is_none_or(|(old, _)| {
            block.work() > old.work() || target.contains(block.id()) && !target.contains(old.id())
        });
        if is_better {
            *held = Some((block.clone(), annex));
        }
        is_better
    }

    /// Whether the provider has signed no annex for a block as good as the target.
    pub fn is_late(&self, provider: ProviderId, target: &Chain) -> bool {
        let held = self.0.get(usize::from(provider));
        held.is_some_and(|held| held.as_ref().is_none_or(|(block, _)| block.work() < target.work()))
    }

    pub fn frontier(
        &self,
        peers: &Peers,
        target: &Chain,
        check: &CrossCheck,
        now: Duration,
    ) -> Frontier {
        let stuck_at = check.roster.iter().map(|(_, watch)| {
            let tip = watch.tip.as_ref().filter(|_| watch.is_stuck(now))?;
            target.fork_point(tip).map(Chain::height)
        });
        let members = peers.iter().filter(|(_, peer)| peer.is_member() && peer.supplies());
        let mut members: Vec<_> = members.collect();
        members.sort_by_key(|(_, it)| (it.headers.announced != Some(target.id()), it.headers.rank));
        let sources = members
            .into_iter()
            .map(|(&id, peer)| peer.provider().map_or(Callee::Peer(id), Callee::Provider));
        let annexes =
            self.0.iter().map(|it| it.as_ref().map(|(block, annex)| (block.id(), *annex)));
        Frontier {
            target: target.id(),
            fork_height: target.fork_point(check.shown()).map_or(0, Chain::height),
            annexes: annexes.collect(),
            stuck_at: stuck_at.collect(),
            sources: sources.collect(),
        }
    }
}

/// The time after each new block in which prompts are sent, or heeded.
#[derive(Default)]
pub(crate) struct PromptWindow {
    /// The newest block, and when it came.
    newest: Option<(BlockId, Duration)>,
}

impl PromptWindow {
    pub fn is_open(&mut self, now: Duration, newest: BlockId) -> bool {
        self.newest.take_if(|(block, _)| *block != newest);
        now < self.newest.get_or_insert((newest, now)).1 + PROMPT_FOR
    }
}

#[derive(Default)]
pub(crate) struct Prompter {
    window: PromptWindow,
    /// When the next prompts go out, while some provider is late.
    due: Option<Duration>,
}

impl Machine {
    /// Runs with the review, under that alarm.
    pub(crate) fn prompt_late_providers(&mut self) {
        let (now, Prompter { window, due }) = (self.out.now, &mut self.prompter);
        let mut late = Vec::new();
        if window.is_open(now, self.target.id()) {
            let awaited = self.check.roster.iter().filter(|(_, watch)| !watch.is_stuck(now));
            let ids =
                awaited.map(|(id, _)| id).filter(|id| self.annexes.is_late(*id, &self.target));
            late.extend(ids.filter_map(|id| self.peers.member_provider(id)));
        }
        if late.is_empty() {
            *due = None;
        } else if self.alarms.review.reached(now, *due.get_or_insert(now + PROMPT_INTERVAL)) {
            late.into_iter().for_each(|id| self.out.send(id, Message::Prompt));
            self.alarms.review.set(*due.insert(now + PROMPT_INTERVAL));
        }
    }

    pub(crate) fn on_prompt(&mut self, from: PeerId) {
        let is_member = self.peers.get(&from).is_some_and(|peer| peer.is_member());
        if let Some(signer) = self.signer.as_mut().filter(|_| is_member)
            && self.out.uplink.rate() >= PROMPTED_UPLOAD_RATE
            && !std::mem::replace(&mut signer.is_prompted, true)
        {
            self.alarms.review.ring();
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
