//! The questions that are out, and when the searcher next needs a turn.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_chain::BlockId;

use super::{filters, hearing, pages};
use crate::ProviderKey;
use crate::query::{Answer, Query, Recipient, Request};

pub(super) enum Purpose {
    Filters(filters::Call),
    Pages(pages::Call),
    /// Whether a pruned provider has its blocks again.
    Probe,
    /// A helper answers these two for the lane's provider.
    HelpedPages(pages::Call),
    Block(BlockId),
    Hearing(hearing::Side),
    /// The rest are about the blocks before the genesis.
    Older(pages::Call),
    OlderBlock(BlockId),
    Headers {
        last: u32,
        asked_at: Duration,
    },
}

impl Purpose {
    /// Whether it belongs to the search with the lane's provider itself.
    pub fn is_own(&self) -> bool {
        matches!(self, Self::Filters(_) | Self::Pages(_) | Self::Probe)
    }

    pub fn is_stand_in(&self) -> bool {
        matches!(self, Self::HelpedPages(_) | Self::Block(_))
    }
}

struct Call<P> {
    lane: ProviderKey,
    purpose: P,
    /// Some once the call has ended.
    answer: Option<Option<Answer>>,
}

/// `P` says what a question is for.
pub struct Calls<P> {
    open: BTreeMap<u64, Call<P>>,
    last_id: u64,
    unsent: Vec<Request>,
    /// The earliest time that a lane has asked for in this poll.
    wake: Option<Duration>,
}

impl<P> Default for Calls<P> {
    fn default() -> Self {
        Self { open: BTreeMap::new(), last_id: 0, unsent: Vec::new(), wake: None }
    }
}

impl<P> Calls<P> {
    /// Asks the lane's provider. The driver ends a call that takes too long.
    pub fn ask(&mut self, lane: ProviderKey, query: Query, purpose: P) {
        self.ask_instead(lane, lane, query, purpose);
    }

    /// Like [`Calls::ask`], but `helper` answers for the lane's provider.
    pub(super) fn ask_instead(
        &mut self,
        lane: ProviderKey,
        helper: ProviderKey,
        query: Query,
        purpose: P,
    ) {
        let id = self.send(Recipient::Provider(helper), query);
        self.open.insert(id, Call { lane, purpose, answer: None });
    }

    /// Like [`Calls::ask`], but by way of the swarm.
    pub(super) fn ask_swarm_for(&mut self, lane: ProviderKey, query: Query, purpose: P) {
        let id = self.send(Recipient::Swarm, query);
        self.open.insert(id, Call { lane, purpose, answer: None });
    }

    /// The request belongs to no lane, so the caller must look out for the answer.
    pub fn ask_swarm(&mut self, query: Query) -> u64 {
        self.send(Recipient::Swarm, query)
    }

    fn send(&mut self, to: Recipient, query: Query) -> u64 {
        self.last_id += 1;
        self.unsent.push(Request { id: self.last_id, to, query });
        self.last_id
    }

    pub fn answer(&mut self, id: u64, answer: Option<Answer>) {
        if let Some(call) = self.open.get_mut(&id) {
            call.answer = Some(answer);
        }
    }

    pub fn begin_poll(&mut self) {
        self.wake = None;
    }

    pub fn take_answer(&mut self, lane: &ProviderKey) -> Option<(P, Option<Answer>)> {
        self.take_answer_to(lane, |_| true)
    }

    pub(super) fn take_answer_to(
        &mut self,
        lane: &ProviderKey,
        pick: impl Fn(&P) -> bool,
    ) -> Option<(P, Option<Answer>)> {
        let mut ended = self.open.iter().filter(|(_, it)| it.lane == *lane && it.answer.is_some());
        let (&id, _) = ended.find(|(_, it)| pick(&it.purpose))?;
        self.open.remove(&id).map(|call| (call.purpose, call.answer.flatten()))
    }

    pub fn take_requests(&mut self) -> Vec<Request> {
        self.unsent.retain(|it| it.to == Recipient::Swarm || self.open.contains_key(&it.id));
        std::mem::take(&mut self.unsent)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&ProviderKey, &P)> {
        self.open.values().map(|call| (&call.lane, &call.purpose))
    }

    /// The answers to the other calls will be ignored.
    pub fn retain(&mut self, keep: impl Fn(&ProviderKey, &P) -> bool) {
        self.open.retain(|_, call| keep(&call.lane, &call.purpose));
    }

    pub fn wake_at(&mut self, time: Duration) {
        self.wake = Some(self.wake.map_or(time, |wake| wake.min(time)));
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.wake
    }
}
