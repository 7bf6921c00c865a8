//! Runs a wallet's search for base coin.
//!
//! A provider vouches for blocks by any root that it has signed. So the wallet [covers](cover) the blocks that are
//! left with tables under each distinct root, and [reads](reading) each distinct table once. A table can only add
//! hits, and every hit is proved, so roots that differ need no judging: the wallet searches them all.

mod allowances;
mod calls;
mod cover;
mod errands;
mod fetcher;
mod first_block;
mod headers;
mod job;
mod later;
mod monitored;
mod objects;
mod older;
mod patience;
mod pinned;
mod pool;
mod reading;
mod signer;
mod turn;
mod whole_blocks;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_index::Root;

pub use self::calls::Calls;
use self::fetcher::Fetcher;
use self::job::{Job, Outcome, Preferences};
use self::reading::Hindrance;
use self::signer::{Signer, Since};
use self::turn::Turn;
use self::whole_blocks::QuickBlocks;
use crate::limits::{
    IDLE_LAG_BLOCKS, IDLE_SEARCH, MAX_ROOT_LEAD_BLOCKS, MAX_ROUNDS, ROUNDS_PAUSE, SEARCH_BACKOFF,
};
use crate::query::{Answer, Request};
use crate::searched::Side;
use crate::{Ledger, Provider, ProviderKey, Situation, Subject};

/// A driver calls [`Searcher::poll`] after each answer, whenever the ledger, its target or a provider changes, when
/// a client asks about the wallet, and at the [deadline](Searcher::deadline). It must start a new
/// searcher if the wallet's changes could not be saved.
#[derive(Default)]
pub struct Searcher {
    fetcher: Fetcher,
    signers: BTreeMap<ProviderKey, Signer>,
    preferences: Preferences,
    quick_blocks: QuickBlocks,
    /// A pinned root under which a hit has proved false.
    false_pin: Option<Root>,
    /// A restore has been searching the blocks before the genesis.
    older_search: Since,
    /// Blocks have been whole and not sure.
    unsure: Since,
    /// A height that some provider has reached, and since when others have not.
    lead: Option<(u32, Duration)>,
    /// When the front was last at the ledger's block.
    current_at: Option<Duration>,
    /// When it last came there.
    last_round: Duration,
    doubted: Vec<ProviderKey>,
    /// The times at which this round's waits end.
    alarms: Vec<Duration>,
    /// Whether this round has changed something that another must see.
    has_moved: bool,
}

/// An answer that the search lacks.
#[derive(Clone, Copy)]
struct Wait {
    /// When it was first wanted.
    since: Duration,
    /// The first block that it is about, which tells it from others that were wanted at the same time.
    height: u32,
    has_failed: bool,
}

impl Wait {
    /// The search waits for the node itself, or for another part of the search.
    fn on_ledger() -> Self {
        Self { since: Duration::ZERO, height: 0, has_failed: false }
    }
}

/// The pause before a question that has already failed this many times.
fn doubled(times: u32) -> Duration {
    SEARCH_BACKOFF.start * (1 << times.min(16))
}

impl Searcher {
    /// Takes the answer to a request, or None if the call has failed. Every request needs one, unless it is withdrawn.
    pub fn answer(&mut self, request: u64, answer: Option<Answer>) {
        self.fetcher.calls.answer(request, answer);
    }

    /// The host of a request has had its time. Its answer still counts.
    pub fn late(&mut self, request: u64) {
        self.fetcher.late(request);
    }

    /// The requests that the last poll has found to need no answer.
    pub fn take_withdrawn(&mut self) -> Vec<u64> {
        self.fetcher.calls.take_withdrawn()
    }

    /// When to poll again if nothing else happens.
    pub fn deadline(&self) -> Option<Duration> {
        self.fetcher.calls.deadline()
    }

    /// The providers whose roots are overdue. The node asks the monitors about those.
    pub fn doubted(&self) -> &[ProviderKey] {
        &self.doubted
    }

    /// Takes the search as far as it can go, and gives the requests to send.
    pub fn poll(
        &mut self,
        wallet: &mut dyn Subject,
        ledger: &dyn Ledger,
        situation: &Situation,
    ) -> Vec<Request> {
        let roster = Vec::from_iter(situation.providers.iter().map(|provider| provider.key));
        self.signers.retain(|key, _| roster.contains(key));
        wallet.enrol(roster);
        let turn = Turn::new(wallet, ledger, situation);
        self.fetcher.take_answers(&turn);
        let (is_wanted, mut rounds) = (self.is_wanted(&turn), 0);
        let highest = turn.goal().saturating_add(MAX_ROOT_LEAD_BLOCKS);
        loop {
            let mut situation = situation.clone();
            for provider in &mut situation.providers {
                provider.roots.retain(|root| root.block.height <= highest);
                let signer = self.signers.entry(provider.key).or_default();
                signer.amend(provider, ledger.block().height);
                signer.note_first_blocks(provider, situation.now);
            }
            situation.pin.take_if(|pin| self.false_pin == Some(*pin));
            let mut turn = Turn::new(wallet, ledger, &situation);
            (turn.is_wanted, self.has_moved) = (is_wanted, false);
            self.alarms.clear();
            self.fetcher.objects.begin_round();
            let before = standing(&turn);
            pinned::end_stand_ins(&mut turn);
            turn.is_ready &= !self.search_older(&mut turn);
            self.search_later(&mut turn);
            rounds += 1;
            let is_done = !self.has_moved && standing(&turn) == before;
            // The wallet's other callers wait meanwhile.
            if is_done || rounds == MAX_ROUNDS {
                self.alarms.extend((!is_done).then_some(turn.now + ROUNDS_PAUSE));
                self.preferences.end_poll();
                for &alarm in &self.alarms {
                    self.fetcher.calls.waits_until(alarm, turn.now);
                }
                return self.fetcher.end_poll(&turn);
            }
        }
    }

    fn is_wanted(&self, turn: &Turn) -> bool {
        self.fetcher.is_busy()
            || turn.wallet.is_expecting()
            || turn.goal().saturating_sub(turn.progress().front()) >= IDLE_LAG_BLOCKS
            || turn.now < turn.situation.attended_at + IDLE_SEARCH
            || turn.now >= self.last_round + IDLE_SEARCH
    }

    /// The signers of each root that is to be searched from some `first` height. The most common come first.
    fn jobs<'a>(
        &mut self,
        providers: impl Iterator<Item = &'a Provider>,
        turn: &Turn,
        first: impl Fn(&Provider, Root) -> Option<u32>,
    ) -> Vec<((Root, u32), Vec<ProviderKey>)> {
        let mut jobs = BTreeMap::<_, Vec<_>>::new();
        for provider in providers {
            self.alarms.push(self.fetcher.allowances.rests_until(&provider.key));
            let job = |root| Some((root, first(provider, root)?));
            let own = provider.roots.iter().copied().filter_map(job);
            let pin = pinned::stand_in(provider, turn).filter(|_| own.clone().next().is_none());
            for job in own.chain(pin.and_then(job)) {
                jobs.entry(job).or_default().push(provider.key);
            }
        }
        let mut jobs = Vec::from_iter(jobs);
        jobs.sort_by_key(|(_, signers)| Reverse(signers.len()));
        jobs
    }

    /// Gives the most hopeful wait of each provider that has a root for its next block.
    fn run_jobs(
        &mut self,
        jobs: impl Iterator<Item = Job>,
        turn: &mut Turn,
        on_done: impl Fn(&Job, &mut Turn),
    ) -> BTreeMap<ProviderKey, Wait> {
        let mut waits = BTreeMap::new();
        for job in jobs {
            pinned::note_stand_ins(&job, turn);
            let outcome = job.run(&mut self.fetcher, &mut self.preferences, turn);
            self.has_moved |= outcome.is_outdated;
            if job.is_done(&outcome) {
                on_done(&job, turn);
            }
            // Signers that have used up their allowance are not asked, so they are not silent.
            let rests = |key| self.fetcher.allowances.rests_until(key) > turn.now;
            let rest = Wait { since: turn.now, height: 0, has_failed: true };
            let rest = job.signers.iter().all(rests).then_some(rest);
            for key in &job.signers {
                if let Some(wait) = self.judge(key, &job, &outcome, turn) {
                    let wait = rest.unwrap_or(wait);
                    let hope = |wait: &Wait| (!wait.has_failed, wait.since);
                    let best = waits.entry(*key).or_insert(wait);
                    *best = std::cmp::max_by_key(*best, wait, hope);
                }
            }
        }
        waits
    }

    /// Draws what follows for one signer from a job's outcome, and gives what it waits for.
    fn judge(
        &mut self,
        key: &ProviderKey,
        job: &Job,
        outcome: &Outcome,
        turn: &Turn,
    ) -> Option<Wait> {
        let signer = self.signers.get_mut(key)?;
        let provider = turn.providers().find(|it| it.key == *key)?;
        // Only what a provider has signed itself can convict it, or lengthen the wait for it.
        if !provider.roots.contains(&job.root) {
            if matches!(outcome.hindrance, Some(Hindrance::False)) {
                (self.false_pin, self.has_moved) = (Some(job.root), true);
            }
            return None;
        }
        if job.side == Side::Later && provider.roots.first() == Some(&job.root) {
            signer.parts_at = outcome.parts_at;
        }
        if job.side == Side::Later && outcome.next > *job.heights.start() {
            signer.own_height = signer.own_height.max(Some(outcome.next - 1));
        }
        let has_next =
            job.root.heights().contains(&outcome.next) && outcome.parts_at != Some(outcome.next);
        match outcome.hindrance.unwrap_or(Wait::on_ledger().into()) {
            Hindrance::False => {
                signer.convict(turn.tip());
                self.has_moved = true;
                None
            }
            Hindrance::Unproved(wait, height) => {
                if let Some(&first) = self.fetcher.pruned_below.get(key).filter(|&&it| it > height)
                {
                    signer.note_pruned(first, turn.now);
                }
                Some(wait)
            }
            Hindrance::Wait(wait) | Hindrance::Unopened(wait) => Some(wait),
        }
        .filter(|_| has_next)
    }
}

/// One provider that moves may move the front, and so let others go on.
fn standing(turn: &Turn) -> impl PartialEq + use<> {
    let (progress, older) = (turn.progress(), turn.wallet.older().map(|it| it.1.clone()));
    let place = |it: &Provider| (progress.cursor(&it.key), progress.lacks_next(&it.key));
    let heights = [progress.front(), progress.whole(), progress.vouched_for()];
    (heights, Vec::from_iter(turn.providers().map(place)), older)
}
