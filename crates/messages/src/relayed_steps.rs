//! Carries a bisection's steps by way of a relay. A node may hear a provider only through relays, and
//! that provider must still be able to answer it. The asker checks each reply, so a relay can only withhold one.

use std::collections::BTreeMap;

use crate::ProviderKey;
use crate::commitment::Step;
use crate::limits::RELAYED_STEPS;
use crate::query::{Answer, Query, Recipient, Request};
use crate::relay::{Action, Situation};

/// A provider, the step that it is asked, and which of the node's relays is to ask it.
type Errand = (ProviderKey, Step, Option<u8>);

/// Callers with the same errand share one request.
#[derive(Default)]
pub(crate) struct RelayedSteps {
    unsent: Vec<(u64, Errand)>,
    /// Each errand's request, and its callers.
    open: BTreeMap<Errand, (u64, Vec<u64>)>,
}

impl RelayedSteps {
    pub fn asked(&mut self, call: u64, errand: Errand) {
        self.unsent.push((call, errand));
    }

    pub fn is_due(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// Takes the answer to one of its own requests, and ignores any other.
    pub fn answer(&mut self, id: u64, answer: Option<&Answer>, replies: &mut Vec<Action>) {
        let answer = answer.filter(|it| matches!(it, Answer::Step(_)));
        for (_, (_, callers)) in self.open.extract_if(.., |_, (request, _)| *request == id) {
            let reply = |call| Action::Reply { call, answer: answer.cloned() };
            replies.extend(callers.into_iter().map(reply));
        }
    }

    pub fn poll(
        &mut self,
        situation: &Situation,
        last_request: &mut u64,
        actions: &mut Vec<Action>,
    ) {
        for (call, errand @ (provider, step, _)) in std::mem::take(&mut self.unsent) {
            if let Some((_, callers)) = self.open.get_mut(&errand) {
                callers.push(call);
            } else if let Some(to) = self.recipient(errand, situation) {
                *last_request += 1;
                self.open.insert(errand, (*last_request, vec![call]));
                let query = Query::Step { provider, step, relay: None };
                actions.push(Action::Ask(Request { id: *last_request, to, query }));
            } else {
                actions.push(Action::Reply { call, answer: None });
            }
        }
    }

    fn recipient(&self, (provider, _, relay): Errand, situation: &Situation) -> Option<Recipient> {
        let alike =
            self.open.keys().filter(|it| it.0 == provider && it.2.is_some() == relay.is_some());
        (alike.count() < RELAYED_STEPS && situation.roster.contains(&provider)).then_some(())?;
        let Some(turn) = relay else { return Some(Recipient::Provider(provider)) };
        let relays = situation.sources.iter().filter(|it| matches!(it, Recipient::Relay(_)));
        relays.cycle().nth(turn.into()).copied()
    }
}
