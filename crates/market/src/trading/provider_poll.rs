//! Makes the calls of a [`Poll`] of all providers.

use std::task;
use std::time::Duration;

use kestrel_poll::{Poll, ProviderId, ProviderSet};
use kestrel_protocol::{Callee, Service};

use super::Turn;
use crate::limits::{CATCH_UP_POLL, CATCH_UP_TIME};

pub(super) struct ProviderPoll<T> {
    calls: Vec<(ProviderId, u64)>,
    question: (Service, Vec<u8>),
    /// Those whose answers came while they were not current, and until when they may be asked again.
    behind: Vec<ProviderId>,
    behind_until: Duration,
    pub poll: Poll<T>,
    /// The other side of a swap does not wait for this node's outage, so the poll ends then in any case.
    pub limit: Duration,
}

impl<T> ProviderPoll<T> {
    pub fn begin(turn: &mut Turn, service: Service, body: &[u8], patience: Duration) -> Self {
        Self::of(turn, turn.situation.providers().collect(), (service, body), patience)
    }

    /// The same for only some providers.
    pub fn of(
        turn: &mut Turn,
        providers: ProviderSet,
        (service, body): (Service, &[u8]),
        patience: Duration,
    ) -> Self {
        let now = turn.now();
        let poll = Poll::new(providers, now, patience);
        let ask = |provider| (provider, turn.ask(Callee::Provider(provider), service, body.into()));
        Self {
            calls: providers.iter().map(ask).collect(),
            question: (service, body.into()),
            behind: Vec::new(),
            behind_until: now + CATCH_UP_TIME,
            poll,
            limit: now + patience,
        }
    }

    /// Takes in the calls that have ended. `read` gives the answer in a reply, if that counts.
    pub fn collect(
        &mut self,
        turn: &mut Turn,
        mut read: impl FnMut(&mut Turn, ProviderId, &[u8]) -> Option<T>,
    ) {
        for (provider, body) in self.replies(turn) {
            match read(turn, provider, &body) {
                Some(answer) => self.poll.on_answer(turn.now(), provider, answer),
                None => self.poll.give_up_on(provider),
            }
        }
    }

    /// The new replies, for a caller that tells the poll what to make of each.
    pub fn replies(&mut self, turn: &mut Turn) -> Vec<(ProviderId, Vec<u8>)> {
        let mut replies = Vec::new();
        self.calls.retain(|&(provider, call)| {
            let task::Poll::Ready(body) = turn.answer(call) else { return true };
            match body {
                Some(body) => replies.push((provider, body)),
                None => self.poll.give_up_on(provider),
            }
            false
        });
        replies
    }

    /// As [`ProviderPoll::collect`], where only a current provider's word counts. One that is behind has missed spends, and
    /// does not show that the node hears the chain. But in a reorganisation all of them seem behind until
    /// their next statements arrive, so each is asked again if it soon proves current.
    pub fn collect_current(&mut self, turn: &mut Turn, mut read: impl FnMut(&[u8]) -> Option<T>) {
        let current = turn.situation.current;
        let early = self.calls.extract_if(.., |(provider, call)| {
            !current.contains(*provider) && turn.answers.get(call).is_some_and(Option::is_some)
        });
        self.behind.extend(early.map(|(provider, _)| provider));
        for provider in self.behind.extract_if(.., |provider| current.contains(*provider)) {
            let (service, body) = self.question.clone();
            self.calls.push((provider, turn.ask(Callee::Provider(provider), service, body)));
        }
        let next = self.behind_until.min(turn.now() + CATCH_UP_POLL);
        if !self.behind.is_empty() && turn.has_reached(next) {
            self.behind.drain(..).for_each(|provider| self.poll.give_up_on(provider));
        }
        self.collect(turn, |_, _, body| read(body));
    }

    /// Gives up the calls that are still open.
    pub fn close(&mut self) {
        let open = self.calls.drain(..).map(|(provider, _)| provider).chain(self.behind.drain(..));
        open.for_each(|provider| self.poll.give_up_on(provider));
    }

    pub fn is_over(&self, turn: &mut Turn) -> bool {
        self.poll.is_over(turn.now()) || turn.has_reached(self.limit)
    }
}
