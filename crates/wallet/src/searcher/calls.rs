//! The questions that are out, and when the searcher next needs a turn.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{filters, pages};
use crate::ProviderKey;
use crate::query::{Answer, Query};

#[derive(Clone, Debug)]
pub struct Request {
    /// For [`super::Searcher::answer`].
    pub id: u64,
    pub to: Recipient,
    pub query: Query,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recipient {
    Provider(ProviderKey),
    /// By its [`crate::relay::Relay::peer`].
    Relay(u64),
}

pub(super) enum Purpose {
    Filters(filters::Call),
    Pages(pages::Call),
    /// Whether a pruned provider has its blocks again.
    Probe,
}

struct Call {
    lane: ProviderKey,
    purpose: Purpose,
    /// Only relays have one. The driver ends a call to a provider.
    deadline: Option<Duration>,
    /// Some once the call has ended.
    answer: Option<Option<Answer>>,
}

#[derive(Default)]
pub(super) struct Calls {
    open: BTreeMap<u64, Call>,
    last_id: u64,
    unsent: Vec<Request>,
    /// The earliest time that a lane has asked for in this poll.
    wake: Option<Duration>,
}

impl Calls {
    /// Asks the lane's provider, or else `relay` until a deadline.
    pub fn ask(
        &mut self,
        lane: ProviderKey,
        query: Query,
        purpose: Purpose,
        relay: Option<(u64, Duration)>,
    ) {
        self.last_id += 1;
        let to = relay.map_or(Recipient::Provider(lane), |(peer, _)| Recipient::Relay(peer));
        let deadline = relay.map(|(_, deadline)| deadline);
        self.open.insert(self.last_id, Call { lane, purpose, deadline, answer: None });
        self.unsent.push(Request { id: self.last_id, to, query });
    }

    pub fn answer(&mut self, id: u64, answer: Option<Answer>) {
        if let Some(call) = self.open.get_mut(&id) {
            call.answer = Some(answer);
        }
    }

    /// Begins a poll, and fails the calls whose time is up.
    pub fn expire(&mut self, now: Duration) {
        self.wake = None;
        for call in self.open.values_mut().filter(|it| it.deadline.is_some_and(|due| due <= now)) {
            call.answer.get_or_insert(None);
        }
    }

    pub fn take_answer(&mut self, lane: &ProviderKey) -> Option<(Purpose, Option<Answer>)> {
        let (&id, _) = self.open.iter().find(|(_, it)| it.lane == *lane && it.answer.is_some())?;
        self.open.remove(&id).map(|call| (call.purpose, call.answer.flatten()))
    }

    pub fn take_requests(&mut self) -> Vec<Request> {
        self.unsent.retain(|request| self.open.contains_key(&request.id));
        std::mem::take(&mut self.unsent)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&ProviderKey, &Purpose)> {
        self.open.values().map(|call| (&call.lane, &call.purpose))
    }

    /// The answers to the other calls will be ignored.
    pub fn retain(&mut self, keep: impl Fn(&ProviderKey, &Purpose) -> bool) {
        self.open.retain(|_, call| keep(&call.lane, &call.purpose));
    }

    pub fn wake_at(&mut self, time: Duration) {
        self.wake = Some(self.wake.map_or(time, |wake| wake.min(time)));
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.open.values().filter_map(|call| call.deadline).chain(self.wake).min()
    }
}
