//! A poll of providers whose answers name large items by their ids. Most providers name the same items,
//! and the node may have them already. So it fetches each that it lacks from one provider at a time.
//!
//! An answer counts once the node has all that it names, or its own provider has replied about the
//! rest. So no provider can hide what another has named, and one that stalls only counts as silent.

use std::collections::BTreeSet;
use std::task;
use std::time::Duration;

use kestrel_poll::{Poll, ProviderId, ProviderSet};
use kestrel_protocol::{Callee, Service};

use super::Turn;
use super::provider_poll::ProviderPoll;
use crate::Id;
use crate::limits::FETCH_PATIENCE;
use crate::message::{Call, encode};

/// What differs between the kinds of item.
pub(super) trait Items {
    type Answer;
    /// Reads a reply to the poll, and gives the ids in it too. None if it is unsound.
    fn read(&self, turn: &Turn, from: ProviderId, body: &[u8]) -> Option<(Self::Answer, Vec<Id>)>;
    fn has(&mut self, turn: &Turn, id: &Id) -> bool;
    fn ask_for(ids: Vec<Id>) -> Call;
    /// Takes the reply to that call, and says whether it was sound.
    fn learn(&mut self, turn: &mut Turn, asked: &[Id], body: &[u8]) -> bool;
}

pub(super) struct Gathering<I: Items> {
    pub items: I,
    providers: ProviderPoll<I::Answer>,
    incomplete: Vec<Incomplete<I::Answer>>,
    began: Duration,
    /// The fetches have as long again as the poll.
    deadline: Duration,
}

struct Incomplete<A> {
    provider: ProviderId,
    answer: A,
    missing: Vec<Id>,
    /// How long a fetch from it may take before another provider is asked too.
    patience: Duration,
    fetch: Option<Fetch>,
}

struct Fetch {
    call: u64,
    ids: Vec<Id>,
    overdue_at: Duration,
}

impl<I: Items> Gathering<I> {
    pub fn begin(
        turn: &mut Turn,
        asked: ProviderSet,
        (call, patience): (&Call, Duration),
        items: I,
    ) -> Self {
        let providers = ProviderPoll::of(turn, asked, (Service::Market, &encode(call)), patience);
        let (began, deadline) = (turn.now(), turn.now() + 2 * patience);
        Self { items, providers, incomplete: Vec::new(), began, deadline }
    }

    /// The answers that count.
    pub fn poll(&self) -> &Poll<I::Answer> {
        &self.providers.poll
    }

    /// Takes in the calls that have ended, and makes those that are due.
    pub fn advance(&mut self, turn: &mut Turn) {
        for (provider, body) in self.providers.replies(turn) {
            let Some((answer, missing)) = self.items.read(turn, provider, &body) else {
                self.providers.poll.give_up_on(provider);
                continue;
            };
            let patience = FETCH_PATIENCE + (turn.now() - self.began);
            self.incomplete.push(Incomplete { provider, answer, missing, patience, fetch: None });
        }
        self.incomplete.retain_mut(|open| {
            let reply = open.fetch.as_ref().map(|fetch| turn.answer(fetch.call));
            let Some(task::Poll::Ready(body)) = reply else { return true };
            let asked = open.fetch.take().map(|fetch| fetch.ids).unwrap_or_default();
            open.missing.retain(|id| !asked.contains(id));
            let is_sound = body.is_some_and(|body| self.items.learn(turn, &asked, &body));
            if !is_sound {
                self.providers.poll.give_up_on(open.provider);
            }
            is_sound
        });
        let complete = self.incomplete.extract_if(.., |open| {
            open.missing.retain(|id| !self.items.has(turn, id));
            open.missing.is_empty()
        });
        for Incomplete { provider, answer, .. } in complete {
            self.providers.poll.on_answer(turn.now(), provider, answer);
        }
    }

    /// Fetches what the answers so far lack. Each fetch that is overdue lets one more provider be asked
    /// for an item, so that a row of stalling liars costs few waits.
    pub fn fetch(&mut self, turn: &mut Turn) {
        for place in 0..self.incomplete.len() {
            let fetches = self.incomplete.iter().filter_map(|open| open.fetch.as_ref());
            let (overdue, prompt): (Vec<_>, Vec<_>) =
                fetches.partition(|fetch| turn.has_reached(fetch.overdue_at));
            let open = &self.incomplete[place];
            let is_due = |id: &&Id| {
                let count = |all: &[&Fetch]| all.iter().filter(|it| it.ids.contains(id)).count();
                open.fetch.is_none() && count(&prompt) <= count(&overdue)
            };
            let ids =
                Vec::from_iter(BTreeSet::from_iter(open.missing.iter().filter(is_due).copied()));
            if !ids.is_empty() {
                let (to, body) =
                    (Callee::Provider(open.provider), encode(&I::ask_for(ids.clone())));
                let (call, overdue_at) =
                    (turn.ask(to, Service::Market, body), turn.now() + open.patience);
                turn.has_reached(overdue_at);
                self.incomplete[place].fetch = Some(Fetch { call, ids, overdue_at });
            }
        }
    }

    /// Whether an answer waits for its items.
    pub fn is_fetching(&self) -> bool {
        !self.incomplete.is_empty()
    }

    pub fn is_over(&self, turn: &mut Turn) -> bool {
        self.providers.is_over(turn) && (!self.is_fetching() || turn.has_reached(self.deadline))
    }
}
