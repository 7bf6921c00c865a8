//! Makes the search's calls and checks their answers, so that all which it holds is proven.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_chain::{BlockId, Header};
use kestrel_index::{Fingerprint, Name, Root, Table};
use kestrel_messages::Wanted;

use super::Wait;
use super::calls::Calls;
use super::errands::{Errands, Next};
use super::headers::OlderHeaders;
use super::objects::Objects;
use super::pool::Pool;
use super::reading::Reading;
use super::turn::Turn;
use crate::limits::{MAX_PROOF_PAGES, SHORT_GAP_BLOCKS, SLOW_ANSWER};
use crate::proofs::Proofs;
use crate::query::{Answer, Query, Recipient, Request};
use crate::{Provider, ProviderKey};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Task {
    Opening(Table),
    /// Of the block at this height.
    Proofs(u32),
    Headers,
}

pub(super) enum Purpose {
    Objects(Root, Vec<Name>),
    Errand(Call),
}

pub(super) struct Call {
    task: Task,
    query: Query,
    asked_at: Duration,
    /// The pages of proofs that have come before.
    pages: usize,
}

#[derive(Default)]
pub(super) struct Fetcher {
    pub calls: Calls<Purpose>,
    pub objects: Objects,
    pub errands: Errands<Task>,
    pub readings: BTreeMap<Table, Reading>,
    pub pool: Pool,
    pub headers: OlderHeaders,
    /// The first block that each provider has, of those that have declined a proof as pruned.
    pub pruned_below: BTreeMap<ProviderKey, u32>,
    /// When each stuck provider was lately asked for its own objects.
    stuck_asked_at: BTreeMap<ProviderKey, Duration>,
    /// The ledger's block when the pool was last verified.
    verified_at: Option<BlockId>,
    /// When the node had come online, as of the last time that it was ready.
    ready_since: Option<Duration>,
    /// The height up to which blocks' tables have been asked for along with peaks.
    tables_to: u32,
}

impl Fetcher {
    /// Takes all answers, and gives the bytes that they have brought for each root.
    pub fn take_answers(&mut self, turn: &Turn) -> Vec<(Root, usize)> {
        self.calls.begin_poll();
        let shown = turn.is_ready.then(|| turn.ledger.block());
        if std::mem::replace(&mut self.verified_at, shown) != shown && turn.is_ready {
            self.pool.verify(|it| self.headers.hash_at(it.height, turn.ledger) == Some(it.hash));
        }
        let mut costs = Vec::new();
        while let Some((to, purpose, answer)) = self.calls.take_answer() {
            match (purpose, to) {
                (Purpose::Objects(root, names), _) => {
                    let reply =
                        if let Some(Answer::Objects(it)) = answer { it } else { Vec::new() };
                    costs.push((root, self.objects.take(&names, reply, turn.now)));
                }
                (Purpose::Errand(call), Recipient::Provider(provider)) => {
                    if let (Task::Opening(table), Some(Answer::Opening(bytes))) =
                        (call.task, &answer)
                    {
                        costs.extend(self.readings.get(&table).map(|it| (it.root, bytes.len())));
                    }
                    self.take(provider, call, answer, turn);
                }
                (Purpose::Errand(_), _) => unreachable!("errands go to providers"),
            }
        }
        // A call may fail only because the catch-up fills the line.
        let online_since = turn.situation.online_since;
        if turn.is_ready && self.ready_since.replace(online_since) != Some(online_since) {
            self.objects.forget_failures();
            self.errands.forget_failures();
        }
        costs
    }

    fn take(&mut self, provider: ProviderKey, call: Call, answer: Option<Answer>, turn: &Turn) {
        let mut is_false = answer.is_some();
        let has_advanced = match (&call.query, answer) {
            (Query::Opening(request), answer) => {
                let reading = self.readings.get_mut(&request.table);
                // Another provider has been quicker.
                let Some(reading) = reading.filter(|it| it.request().as_ref() == Some(request))
                else {
                    return;
                };
                matches!(answer, Some(Answer::Opening(opening)) if reading.accept(&opening))
            }
            (&Query::Headers { last }, Some(Answer::Headers(page))) => {
                self.headers.take(last, &page, turn.ledger)
            }
            (
                &Query::Proofs { height, hash, ref fingerprints, from },
                Some(Answer::Proofs { header, proofs, next }),
            ) => {
                let is_page = proofs.is_page(fingerprints, from, next);
                let has_news =
                    is_page.then(|| self.keep((height, &header), &proofs, turn)).flatten();
                if let Some(from) =
                    next.filter(|_| has_news.is_some() && call.pages < MAX_PROOF_PAGES)
                {
                    let query =
                        Query::Proofs { height, hash, fingerprints: fingerprints.clone(), from };
                    let purpose = Purpose::Errand(Call {
                        query: query.clone(),
                        pages: call.pages + 1,
                        ..call
                    });
                    return self.calls.ask(Recipient::Provider(provider), query, purpose);
                }
                self.pruned_below.remove(&provider);
                is_false = has_news.is_none();
                has_news == Some(true)
            }
            (&Query::Proofs { height, .. }, Some(Answer::Pruned { first })) => {
                if (height + 1..=turn.goal()).contains(&first) {
                    self.pruned_below.insert(provider, first);
                }
                false
            }
            _ => false,
        };
        match has_advanced {
            true => self.errands.advanced(&call.task, provider, turn.now - call.asked_at),
            false => self.errands.failed(&call.task, provider, is_false, turn.now),
        }
    }

    /// Puts proofs into the pool, and says whether any is new. None if they are not of the chain's block.
    pub fn keep(&mut self, block: (u32, &Header), proofs: &Proofs, turn: &Turn) -> Option<bool> {
        let known = self.block_at(block.0, turn);
        let is_true = known.map_or(!turn.is_ready, |it| it.hash == block.1.block_hash());
        is_true.then(|| self.pool.add(block, known.is_some(), proofs, turn.wallet))?
    }

    /// The chain's block, if it is known.
    pub fn block_at(&self, height: u32, turn: &Turn) -> Option<BlockId> {
        let is_settled = turn.is_ready || height < turn.ledger.genesis_height();
        let hash = self.headers.hash_at(height, turn.ledger).filter(|_| is_settled)?;
        Some(BlockId { height, hash })
    }

    /// Keeps an errand going, with the providers that are `able` to do it.
    pub fn run(
        &mut self,
        task: Task,
        able: &[ProviderKey],
        query: impl Fn() -> Query,
        turn: &Turn,
    ) -> Wait {
        if !turn.is_wanted {
            return Wait::on_ledger();
        }
        let timed = Vec::from_iter(timed(turn).map(|it| it.key).filter(|key| able.contains(key)));
        let until = loop {
            let is_overdue = |call: &Purpose| matches!(call, Purpose::Errand(it) if it.asked_at + SLOW_ANSWER <= turn.now);
            let open = |key: &_| {
                let calls = self.calls.iter().filter(|it| it.0 == Recipient::Provider(*key));
                calls.fold((0, false), |(count, is_late), it| {
                    (count + 1, is_late || is_overdue(it.1))
                })
            };
            match self.errands.want(task, (able, &timed), open, turn.now) {
                Next::Ask(provider) => {
                    let call = Call { task, query: query(), asked_at: turn.now, pages: 0 };
                    let to = Recipient::Provider(provider);
                    self.calls.ask(to, call.query.clone(), Purpose::Errand(call));
                }
                Next::Wait(until) => break until,
            }
        };
        self.calls.waits_until(until.unwrap_or_default(), turn.now);
        let height = match task {
            Task::Opening(table) => table.range.first(),
            Task::Proofs(height) => height,
            Task::Headers => 0,
        };
        self.errands.wait(&task, height, able)
    }

    /// Asks for the transactions with these fingerprints in one block. The `signers` have the most to lose.
    pub fn prove(
        &mut self,
        (height, fingerprints): (u32, &[Fingerprint]),
        signers: &[ProviderKey],
        turn: &Turn,
    ) -> Wait {
        let is_later = height >= turn.ledger.genesis_height();
        let hash = self.block_at(height, turn).filter(|_| is_later).map(|block| block.hash);
        let query = || Query::Proofs { height, hash, fingerprints: fingerprints.to_vec(), from: 0 };
        match self.errands.has_tried(&Task::Proofs(height), signers, turn.now) {
            false => self.run(Task::Proofs(height), signers, query, turn),
            true => self.run(Task::Proofs(height), &callable(turn.providers()), query, turn),
        }
    }

    pub fn fetch_headers(&mut self, turn: &Turn) -> Wait {
        let last = self.headers.lowest(turn.ledger);
        self.run(Task::Headers, &callable(turn.providers()), || Query::Headers { last }, turn)
    }

    pub fn is_busy(&self) -> bool {
        self.objects.is_busy() || self.errands.is_busy()
    }

    /// Forgets what is no longer needed, and gives the requests to send.
    pub fn end_poll(&mut self, turn: &Turn) -> Vec<Request> {
        let readings = self.readings.len();
        self.readings.retain(|_, reading| std::mem::take(&mut reading.is_needed));
        if self.readings.len() < readings || readings == 0 {
            self.pool.retain(|height| self.readings.values().any(|it| it.has_hit_at(height)));
        }
        self.errands.sweep();
        let signed = turn.providers().flat_map(|provider| provider.roots.iter().copied());
        self.objects.sweep(&BTreeSet::from_iter(signed), turn.is_wanted);
        let (requests, next) = self.objects.requests(turn.now);
        self.calls.waits_until(next.unwrap_or_default(), turn.now);
        for mut wanted in requests {
            // A short gap takes one round trip.
            let (front, last) = (turn.progress().front(), wanted.root.block.height);
            if wanted.names.contains(&Name::Peaks(wanted.root))
                && (self.tables_to.max(front) + 1..=front + SHORT_GAP_BLOCKS).contains(&last)
            {
                wanted = wanted.with_tables_from(self.tables_to.max(front) + 1);
                self.tables_to = last.min(turn.goal());
            }
            let purpose = Purpose::Objects(wanted.root, wanted.names.clone());
            self.calls.ask(Recipient::Swarm, Query::Objects(wanted), purpose);
        }
        self.ask_stuck_providers(turn);
        self.calls.take_requests()
    }

    /// Their time is running, and relays that stall must not use it up.
    fn ask_stuck_providers(&mut self, turn: &Turn) {
        let Some(overdue) = turn.now.checked_sub(SLOW_ANSWER) else { return };
        self.stuck_asked_at.retain(|_, asked_at| *asked_at > overdue);
        for provider in timed(turn) {
            let to = Recipient::Provider(provider.key);
            let is_asked =
                |(callee, call): (_, &_)| callee == to && matches!(call, Purpose::Objects(..));
            let mut missing = provider
                .roots
                .iter()
                .map(|&root| (root, self.objects.missing_since(root, overdue)));
            if !self.stuck_asked_at.contains_key(&provider.key)
                && !self.calls.iter().any(is_asked)
                && let Some((root, names)) = missing.find(|(_, names)| !names.is_empty())
            {
                self.stuck_asked_at.insert(provider.key, turn.now);
                // The call to the relays is still the one that may fail.
                self.calls.ask(
                    to,
                    Query::Objects(Wanted::new(root, names)),
                    Purpose::Objects(root, Vec::new()),
                );
            }
        }
    }
}

/// The providers for whose blocks the figures wait only so long. One that has vouched for all of its own has no time
/// running, and a fleet whose relays are slow would all come to it at each block.
fn timed<'a>(turn: &Turn<'a>) -> impl Iterator<Item = &'a Provider> + use<'a> {
    let is_awaited = |it: &Provider, stuck_at| {
        let progress = turn.progress();
        progress.cursor(&it.key) < stuck_at || progress.awaited_for_older.contains(&it.key)
    };
    let is_timed =
        |it: &&Provider| it.heard_at.is_some() && it.stuck_at.is_some_and(|at| is_awaited(it, at));
    Vec::from_iter(turn.providers().filter(is_timed)).into_iter()
}

/// Those of the `providers` that a call may reach, or all if there are none.
pub(super) fn callable<'a>(
    providers: impl Iterator<Item = &'a Provider> + Clone,
) -> Vec<ProviderKey> {
    let providers = providers.filter(|it| !it.is_convicted);
    let are_all_gone = !providers.clone().any(Provider::may_answer);
    providers.filter(|it| are_all_gone || it.may_answer()).map(|it| it.key).collect()
}
