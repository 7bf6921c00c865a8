//! Fetches the index's objects for a node's own wallet, and serves them to others if it is a relay.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_protocol::{Command, Event, PeerId, Service};
use kestrel_wallet::ProviderKey;
use kestrel_wallet::query::{self, Answer, Query, Request};
use kestrel_wallet::relay::{Action, Caller, Relaying};
use kestrel_worker::wallet::{Outlook, callee, findings};

use super::Common;

/// Set in the number of a call that this service makes, and clear in the search's.
const RELAYING_CALL: u64 = 1 << 63;

pub struct RelayService {
    relaying: Relaying,
    is_relay: bool,
    /// The open calls that [`Relaying`] has, by its numbers. Those of the node's own search have no peer.
    callers: BTreeMap<u64, (Option<PeerId>, u64)>,
    calls_taken: u64,
    /// Whether anything has happened since it last ran.
    has_news: bool,
    /// Its deadline as of then. Every turn of the host reads this, and few turns concern the service.
    due: Option<Duration>,
}

impl RelayService {
    pub fn new(seed: u64, is_monitor: bool) -> Self {
        let (relaying, callers) = (Relaying::new(seed, is_monitor), BTreeMap::new());
        Self { relaying, is_relay: false, callers, calls_taken: 0, has_news: true, due: None }
    }

    pub fn stir(&mut self) {
        self.has_news = true;
    }

    /// Takes an event that is for the service, and gives any other back.
    pub fn on_event(&mut self, event: Event, now: Duration, common: &Common) -> Option<Event> {
        match event {
            Event::Relaying(is_relay) => self.is_relay = is_relay,
            Event::Asked { peer, origin, call, service: Service::Wallet, ref body, .. }
                if self.is_relay
                    && let Some(query) = query::decode(body) =>
            {
                self.take_call((Some(peer), call), Caller::Peer(origin.number()), query, now);
            }
            Event::Answered { call, body } if call & RELAYING_CALL != 0 => {
                let answer = body.and_then(|body| common.answers.decode(&body));
                self.relaying.answer(call ^ RELAYING_CALL, answer, now);
                self.stir();
            }
            Event::Late { call } if call & RELAYING_CALL != 0 => {
                self.relaying.late(call ^ RELAYING_CALL);
                self.stir();
            }
            other => return Some(other),
        }
        None
    }

    /// Takes a request of the node's own search, or gives the call for it if it is to a provider.
    pub fn ask(
        &mut self,
        request: Request,
        roster: &[ProviderKey],
        now: Duration,
    ) -> Option<Command> {
        let call = call(&request, 0, roster);
        if call.is_none() {
            self.take_call((None, request.id), Caller::Own, request.query, now);
        }
        call
    }

    /// The same for a request that the search has given up.
    pub fn withdraw(&mut self, call: u64) -> Option<Command> {
        let Some((own, _)) = self.callers.extract_if(.., |_, it| *it == (None, call)).next() else {
            return Some(Command::Withdraw { call });
        };
        self.relaying.withdrawn(own);
        self.stir();
        None
    }

    pub fn doubt(&mut self, providers: &[ProviderKey]) {
        self.relaying.doubt(providers.to_vec());
        self.due = self.relaying.deadline();
    }

    fn take_call(
        &mut self,
        reply_to: (Option<PeerId>, u64),
        caller: Caller,
        query: Query,
        now: Duration,
    ) {
        self.calls_taken += 1;
        self.callers.insert(self.calls_taken, reply_to);
        self.relaying.asked(self.calls_taken, caller, query, now);
        self.stir();
    }

    /// The elapsed time at which to [`poll`](RelayService::poll).
    pub fn deadline(&self) -> Duration {
        let due = if self.has_news {
            self.relaying.is_busy().then_some(Duration::ZERO)
        } else {
            self.due
        };
        due.unwrap_or(Duration::MAX)
    }

    /// Returns what the machine is to do. The node's own search gets its answers through `reply`.
    pub fn poll(
        &mut self,
        outlook: &Outlook,
        common: &Common,
        mut reply: impl FnMut(u64, Option<Answer>),
    ) -> Vec<Command> {
        let actions =
            self.relaying.poll(&outlook.for_relaying(self.is_relay, common.network.genesis_height));
        (self.has_news, self.due) = (false, self.relaying.deadline());
        let command = |action| match action {
            Action::Ask(request) => call(&request, RELAYING_CALL, outlook.roster),
            Action::Withdraw(id) => Some(Command::Withdraw { call: id | RELAYING_CALL }),
            Action::Found(found) => Some(Command::Findings(findings(&found, outlook.roster))),
            Action::Reply { call, answer } => {
                let (peer, call) = self.callers.remove(&call).expect("a call gets one reply");
                let Some(peer) = peer else {
                    reply(call, answer);
                    return None;
                };
                Some(Command::Answer {
                    peer,
                    call,
                    body: answer.map(|it| common.answers.encode(&it)),
                })
            }
        };
        actions.into_iter().filter_map(command).collect()
    }
}

/// None if the request is for the node's own [`Relaying`].
fn call(
    Request { id, to, query, terms }: &Request,
    mark: u64,
    roster: &[ProviderKey],
) -> Option<Command> {
    let (to, body) = (callee(*to, roster)?, query::encode(query).into());
    Some(Command::Ask { call: id | mark, to, service: Service::Wallet, body, terms: *terms })
}
