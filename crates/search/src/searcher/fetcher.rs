//! Makes the search's calls and checks their answers, so that all which it holds is proven.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_chain::{BlockId, Header};
use kestrel_index::{Fingerprint, MAX_OPENING_BYTES, Name, Root, Table};
use kestrel_messages::Wanted;
use kestrel_poll::{Terms, Urgency};

use super::Wait;
use super::allowances::{Allowances, Reserve};
use super::calls::Calls;
use super::errands::{Errands, Next, Open};
use super::headers::OlderHeaders;
use super::objects::{Objects, most_bytes};
use super::pool::Pool;
use super::reading::Reading;
use super::turn::Turn;
use crate::limits::{
    HIT_BYTES, MAX_PROOF_PAGES, MAX_READING_BYTES, SHORT_GAP_BLOCKS, SLOW_ANSWER,
    USUAL_HEADERS_BYTES, USUAL_PROOF_BYTES,
};
use crate::proofs::Proofs;
use crate::query::{self, Answer, Query, Recipient, Request};
use crate::{Provider, ProviderKey};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Task {
    Opening(Table),
    /// Of the block at this height.
    Proofs(u32),
    Headers,
}

pub(super) enum Purpose {
    Objects(Vec<Name>, Reserve),
    Errand(Box<Call>),
}

pub(super) struct Call {
    task: Task,
    query: Query,
    /// By the hosts' time.
    asked_at: Duration,
    /// For all its pages together.
    patience: Duration,
    /// The pages of proofs that have come before.
    pages: usize,
    /// Those who pay for an opening that is used.
    payers: Vec<ProviderKey>,
    reserve: Reserve,
}

impl Call {
    fn terms(&self, turn: &Turn) -> Terms {
        let (bytes, urgency) = match &self.query {
            Query::Opening(request) => (request.usual_bytes(), Urgency::Bulk),
            Query::Proofs { fingerprints, .. } => {
                (fingerprints.len() * USUAL_PROOF_BYTES, Urgency::Newest)
            }
            _ => (USUAL_HEADERS_BYTES, Urgency::Bulk),
        };
        Terms { bytes, urgency, patience: self.patience.saturating_sub(self.age(turn)) }
    }

    fn age(&self, turn: &Turn) -> Duration {
        turn.situation.hosts_time().saturating_sub(self.asked_at)
    }
}

/// What has come of a call to a provider.
enum Yield {
    /// It has brought the errand on.
    News,
    Nothing,
    /// No honest provider gives such an answer.
    False,
    /// The errand has gone on without it, or goes on with the next page.
    Passed,
}

#[derive(Default)]
pub(super) struct Fetcher {
    pub calls: Calls<Purpose>,
    pub allowances: Allowances,
    pub objects: Objects,
    pub errands: Errands<Task>,
    pub readings: BTreeMap<Table, Reading>,
    pub pool: Pool,
    pub headers: OlderHeaders,
    /// The first block that each provider has, of those that have declined a proof as pruned.
    pub pruned_below: BTreeMap<ProviderKey, u32>,
    /// When, by the hosts' time, each stuck provider was lately asked for its own objects.
    stuck_asked_at: BTreeMap<ProviderKey, Duration>,
    /// The heights for which proofs have come in this poll.
    proved: Vec<u32>,
    /// The ledger's block when the pool was last verified.
    verified_at: Option<BlockId>,
    /// When the node had come online, as of the last time that it was ready.
    ready_since: Option<Duration>,
    /// The height up to which blocks' tables have been asked for along with peaks.
    tables_to: u32,
}

impl Fetcher {
    pub fn take_answers(&mut self, turn: &Turn) {
        self.calls.begin_poll();
        let shown = turn.is_ready.then(|| turn.ledger.block());
        if std::mem::replace(&mut self.verified_at, shown) != shown && turn.is_ready {
            let is_on_chain =
                |it: BlockId| self.headers.hash_at(it.height, turn.ledger) == Some(it.hash);
            for ((sender, block), bytes) in self.pool.verify(is_on_chain) {
                // The ledger has yet to show whether those are invented.
                if !(turn.tip() + 1..=turn.goal()).contains(&block.height) {
                    self.allowances.wasted(sender, bytes, turn.now);
                }
            }
        }
        while let Some((to, purpose, answer)) = self.calls.take_answer() {
            match (purpose, to) {
                (Purpose::Objects(names, reserve), _) => {
                    let reply =
                        if let Some(Answer::Objects(it)) = answer { it } else { Vec::new() };
                    let bytes: usize = reply.iter().map(|(_, object)| object.len()).sum();
                    let false_bytes = self.objects.take(&names, reply, turn.now);
                    if let Recipient::Provider(sender) = to {
                        self.allowances.wasted(sender, false_bytes, turn.now);
                    }
                    self.allowances.release(&reserve);
                    self.allowances.charge(&reserve.payers, bytes - false_bytes, turn);
                }
                (Purpose::Errand(call), Recipient::Provider(provider)) => {
                    self.allowances.release(&call.reserve);
                    self.take(provider, *call, answer, turn);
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
    }

    pub fn late(&mut self, request: u64) {
        if let Some((Recipient::Provider(provider), Purpose::Errand(_))) = self.calls.late(request)
        {
            self.errands.late(provider);
        }
    }

    fn ask(&mut self, provider: ProviderKey, call: Call, turn: &Turn) {
        let (query, terms) = (call.query.clone(), call.terms(turn));
        self.calls.ask(Recipient::Provider(provider), query, terms, Purpose::Errand(call.into()));
    }

    fn withdraw(&mut self, is_useless: impl Fn(&Purpose) -> bool) -> Vec<Name> {
        let mut unasked = Vec::new();
        for purpose in self.calls.withdraw(is_useless) {
            let (names, reserve) = match purpose {
                Purpose::Objects(names, reserve) => (names, reserve),
                Purpose::Errand(call) => (Vec::new(), call.reserve),
            };
            self.allowances.release(&reserve);
            unasked.extend(names);
        }
        unasked
    }

    fn withdraw_errand(&mut self, task: Task) {
        self.withdraw(|purpose| matches!(purpose, Purpose::Errand(it) if it.task == task));
    }

    fn open_calls(&self) -> Vec<Open<Task>> {
        let open = |(to, purpose, is_late): (_, &Purpose, _)| {
            let Recipient::Provider(provider) = to else { return None };
            let task = if let Purpose::Errand(call) = purpose { Some(call.task) } else { None };
            Some(Open { provider, task, is_late })
        };
        self.calls.standings().filter_map(open).collect()
    }

    /// Whether each of these providers has failed at the errand or is late with it.
    pub fn has_tried(&self, task: Task, providers: &[ProviderKey]) -> bool {
        self.errands.has_tried(task, providers, &self.open_calls())
    }

    fn take(&mut self, provider: ProviderKey, call: Call, answer: Option<Answer>, turn: &Turn) {
        let (task, took) = (call.task, call.age(turn));
        // Another provider may have been quicker.
        let is_wanted = match &call.query {
            Query::Opening(request) => {
                self.readings.get(&request.table).and_then(Reading::request).as_ref()
                    == Some(request)
            }
            _ => true,
        };
        let outcome = match (&call.query, &answer) {
            (_, None) if is_wanted => Yield::Nothing,
            (_, None) => Yield::Passed,
            (Query::Opening(request), Some(Answer::Opening(opening))) if is_wanted => {
                match self.readings.get_mut(&request.table).and_then(|it| it.accept(opening)) {
                    Some(hits) => {
                        let cost = opening.len().max(hits * HIT_BYTES);
                        self.allowances.charge(&call.payers, cost, turn);
                        Yield::News
                    }
                    None => Yield::False,
                }
            }
            (Query::Opening(request), Some(Answer::Opening(opening)))
                if request.is_answered_by(opening) =>
            {
                self.allowances.charge(&[provider], opening.len(), turn);
                Yield::Passed
            }
            (&Query::Headers { last }, Some(Answer::Headers(page))) => {
                if self.headers.take(last, page, turn.ledger) { Yield::News } else { Yield::False }
            }
            (Query::Proofs { .. }, Some(Answer::Proofs { header, proofs, next })) => {
                self.take_page(provider, call, (header, proofs, *next), turn)
            }
            (&Query::Proofs { height, .. }, &Some(Answer::Pruned { first })) => {
                if (height + 1..=turn.goal()).contains(&first) {
                    self.pruned_below.insert(provider, first);
                }
                Yield::False
            }
            _ => Yield::False,
        };
        if let Yield::False = outcome {
            self.allowances.wasted(provider, query::encode(&answer).len(), turn.now);
        }
        match outcome {
            Yield::News => {
                self.errands.advanced(&task, provider, took);
                match task {
                    // A liar's few proofs must not end the call that would bring them all.
                    Task::Proofs(height) => self.proved.push(height),
                    Task::Opening(_) | Task::Headers => self.withdraw_errand(task),
                }
            }
            Yield::Nothing => self.errands.failed(&task, provider, false, turn.now),
            Yield::False if is_wanted => self.errands.failed(&task, provider, true, turn.now),
            Yield::False | Yield::Passed => {}
        }
    }

    /// Puts a page of proofs into the pool, and asks for the next.
    fn take_page(
        &mut self,
        provider: ProviderKey,
        call: Call,
        (header, proofs, next): (&Header, &Proofs, Option<u32>),
        turn: &Turn,
    ) -> Yield {
        let Query::Proofs { height, hash, ref fingerprints, from } = call.query else {
            return Yield::False;
        };
        self.pruned_below.remove(&provider);
        let (block, known) =
            (BlockId { height, hash: header.block_hash() }, self.block_at(height, turn));
        if !proofs.is_page(fingerprints, from, next) {
            return Yield::False;
        }
        if !known.map_or(!turn.is_ready, |it| it == block) {
            // A fork may have replaced the block that was asked about.
            return if hash == Some(block.hash) { Yield::Nothing } else { Yield::False };
        }
        if known.is_none() && !self.pool.admits(provider, block, proofs) {
            return Yield::Nothing;
        }
        let Some(has_news) = self.pool.add((height, header), known.is_some(), proofs, turn.wallet)
        else {
            return Yield::False;
        };
        let Some(from) = next.filter(|_| call.pages < MAX_PROOF_PAGES) else {
            return if has_news { Yield::News } else { Yield::Nothing };
        };
        let query = Query::Proofs { height, hash, fingerprints: fingerprints.clone(), from };
        let (pages, reserve) = (call.pages + 1, Reserve::default());
        self.ask(provider, Call { query, pages, reserve, ..call }, turn);
        Yield::Passed
    }

    /// The chain's block, if it is known.
    pub fn block_at(&self, height: u32, turn: &Turn) -> Option<BlockId> {
        let is_settled = turn.is_ready || height < turn.ledger.genesis_height();
        let hash = self.headers.hash_at(height, turn.ledger).filter(|_| is_settled)?;
        Some(BlockId { height, hash })
    }

    /// Asks for an opening of a table under `root`.
    pub fn open(
        &mut self,
        request: kestrel_index::Request,
        root: Root,
        able: &[ProviderKey],
        turn: &Turn,
    ) -> Wait {
        let query = || Query::Opening(request.clone());
        self.run((Task::Opening(request.table), Some(root)), able, query, turn)
    }

    /// Keeps an errand going, with the providers that are `able` to do it. The signers of any root pay for it.
    fn run(
        &mut self,
        (task, root): (Task, Option<Root>),
        able: &[ProviderKey],
        query: impl Fn() -> Query,
        turn: &Turn,
    ) -> Wait {
        if !turn.is_wanted {
            return Wait::on_ledger();
        }
        let timed = Vec::from_iter(timed(turn).map(|it| it.key).filter(|key| able.contains(key)));
        self.errands.keep(task, turn.situation);
        let until = loop {
            let Some(payers) = root.map_or(Some(Vec::new()), |it| self.allowances.payers(it, turn))
            else {
                break None;
            };
            match self.errands.next(task, (able, &timed), &self.open_calls(), turn.situation) {
                Next::Ask(provider, _) if self.allowances.is_shunned(&provider, turn.now) => {
                    self.errands.failed(&task, provider, true, turn.now)
                }
                Next::Ask(provider, patience) => {
                    // A provider that leaves the call open ties up nobody else's allowance.
                    let own = Vec::from_iter(payers.iter().copied().filter(|it| *it == provider));
                    let reserve = self.allowances.reserve(own, MAX_OPENING_BYTES);
                    let (query, asked_at) = (query(), turn.situation.hosts_time());
                    let call = Call { task, query, asked_at, patience, pages: 0, payers, reserve };
                    self.ask(provider, call, turn);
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
        let task = Task::Proofs(height);
        match self.has_tried(task, signers) {
            false => self.run((task, None), signers, query, turn),
            true => self.run((task, None), &callable(turn.providers()), query, turn),
        }
    }

    pub fn fetch_headers(&mut self, turn: &Turn) -> Wait {
        let last = self.headers.lowest(turn.ledger);
        self.run(
            (Task::Headers, None),
            &callable(turn.providers()),
            || Query::Headers { last },
            turn,
        )
    }

    /// Whether several signers have failed to open one table. Others may not have it.
    pub fn are_signers_swamped(&self) -> bool {
        let owes = |task: &Task, key: &ProviderKey| match task {
            Task::Opening(table) => {
                self.readings.get(table).is_some_and(|it| it.signers.contains(key))
            }
            _ => false,
        };
        self.errands.are_swamped(owes, &self.open_calls())
    }

    /// Whether the open tables of one of these `signers` leave room for more.
    pub fn has_room_for(&self, signers: &[ProviderKey]) -> bool {
        signers.iter().any(|key| {
            let own = self.readings.values().filter(|it| it.signers.contains(key));
            own.map(Reading::bytes).sum::<usize>() < MAX_READING_BYTES
        })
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
        self.withdraw_needless(turn);
        let signed = turn.providers().flat_map(|provider| provider.roots.iter().copied());
        self.objects.sweep(&BTreeSet::from_iter(signed), turn.is_wanted);
        self.calls.waits_until(self.objects.next_due(turn.now).unwrap_or_default(), turn.now);
        for (mut wanted, reserve) in self.objects.requests(&mut self.allowances, turn) {
            // A short gap takes one round trip.
            let (front, last) = (turn.progress().front(), wanted.root.block.height);
            if wanted.names.contains(&Name::Peaks(wanted.root))
                && (self.tables_to.max(front) + 1..=front + SHORT_GAP_BLOCKS).contains(&last)
            {
                wanted = wanted.with_tables_from(self.tables_to.max(front) + 1);
                self.tables_to = last.min(turn.goal());
            }
            let purpose = Purpose::Objects(wanted.names.clone(), reserve);
            self.calls.ask(Recipient::Swarm, Query::Objects(wanted), Terms::SMALL, purpose);
        }
        self.ask_stuck_providers(turn);
        self.calls.take_requests()
    }

    /// Ends the calls for proofs that another provider has given, and for whole blocks whose laggard has vouched after all.
    fn withdraw_needless(&mut self, turn: &Turn) {
        for task in std::mem::take(&mut self.proved).into_iter().map(Task::Proofs) {
            if !self.errands.has(&task) {
                self.withdraw_errand(task);
            }
        }
        let whole = turn.progress().whole();
        let needless = self.objects.unneeded_blocks(|it| turn.is_ready && it.height <= whole);
        let names = self.withdraw(|purpose| {
            matches!(purpose, Purpose::Objects(names, _)
                if !names.is_empty() && names.iter().all(|it| needless.contains(it)))
        });
        self.objects.forget(&names);
    }

    /// Their time is running, and relays that stall must not use it up.
    fn ask_stuck_providers(&mut self, turn: &Turn) {
        let Some(overdue) = turn.situation.hosts_time().checked_sub(SLOW_ANSWER) else { return };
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
                && self.allowances.has_credit(&provider.key, turn.now)
                && !self.allowances.is_shunned(&provider.key, turn.now)
                && let Some((root, names)) = missing.find(|(_, names)| !names.is_empty())
            {
                self.stuck_asked_at.insert(provider.key, turn.situation.hosts_time());
                let reserve = self.allowances.reserve(vec![provider.key], most_bytes(&names));
                // The call to the relays is still the one that may fail.
                let wanted = Wanted::new(root, names);
                let terms = wanted.terms(turn.goal(), SLOW_ANSWER);
                let purpose = Purpose::Objects(Vec::new(), reserve);
                self.calls.ask(to, Query::Objects(wanted), terms, purpose);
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
