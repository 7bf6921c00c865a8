//! Makes the calls of a [`Poll`] of all providers.

use std::task;
use std::time::Duration;

use kestrel_poll::{Poll, ProviderId};
use kestrel_protocol::{Callee, Service};

use super::Turn;

pub(super) struct ProviderPoll<T> {
    calls: Vec<(ProviderId, u64)>,
    pub poll: Poll<T>,
    /// The other side of a swap does not wait for this node's outage, so the poll ends then in any case.
    pub limit: Duration,
}

impl<T> ProviderPoll<T> {
    pub fn begin(turn: &mut Turn, service: Service, body: &[u8], patience: Duration) -> Self {
        let (providers, now) = (turn.situation.providers(), turn.now());
        let poll = Poll::new(providers.clone().collect(), now, patience);
        let ask = |provider| (provider, turn.ask(Callee::Provider(provider), service, body.into()));
        Self { calls: providers.map(ask).collect(), poll, limit: now + patience }
    }

    /// Takes in the calls that have ended. `read` gives the answer in a reply, if that counts.
    pub fn collect(
        &mut self,
        turn: &mut Turn,
        mut read: impl FnMut(&mut Turn, ProviderId, &[u8]) -> Option<T>,
    ) {
        self.calls.retain(|&(provider, call)| {
            let task::Poll::Ready(body) = turn.answer(call) else { return true };
            match body.and_then(|body| read(turn, provider, &body)) {
                Some(answer) => self.poll.on_answer(turn.now(), provider, answer),
                None => self.poll.give_up_on(provider),
            }
            false
        });
    }

    /// Gives up the calls that are still open.
    pub fn close(&mut self) {
        self.calls.drain(..).for_each(|(provider, _)| self.poll.give_up_on(provider));
    }

    pub fn is_over(&self, turn: &mut Turn) -> bool {
        self.poll.is_over(turn.now()) || turn.has_reached(self.limit)
    }
}
