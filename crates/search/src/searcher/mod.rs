//! Runs a wallet's search for base coin: what to ask of whom, and when to stop waiting.
//!
//! Each provider has a lane, which goes at its own pace. A lane that is far behind [looks up](pages)
//! whole runs of blocks, and does so while the ledger is still catching up. A lane that is near the
//! tip reads [filters], which relays can share. One whose provider is overdue gets a [stand_in],
//! and its [pace] decides how long it keeps its say. A restore also searches the blocks that are [older]
//! than the genesis.

mod addenda;
mod calls;
mod excerpts;
mod filters;
mod hearing;
mod laggard;
mod older;
mod older_blocks;
mod older_headers;
mod pace;
mod pages;
mod patience;
mod pool;
mod stand_in;
mod surge;
mod weight;

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_chain::BlockId;
use kestrel_messages::Waste;
use kestrel_poll::Presence;

use self::addenda::Addenda;
pub use self::calls::Calls;
use self::calls::Purpose;
use self::excerpts::Excerpts;
use self::filters::{FilterSearch, Filters};
use self::laggard::Fork;
pub use self::older::OlderFindings;
use self::older::OlderSearch;
use self::pace::Pace;
use self::pages::{NEAR_BLOCKS, Pages};
use self::patience::Patience;
use self::pool::Pool;
use self::stand_in::{Helper, StandIn};
use self::surge::Surge;
use self::weight::Weight;
use crate::commitment::Commitment;
use crate::limits::{
    DEAD_PROVIDER_GRACE, EARLY_TRIES, GRACE_BLOCKS_PER_SECOND, IDLE_LAG_BLOCKS, IDLE_SEARCH,
    LAGGARD_PATIENCE, LAGGARD_PAUSE, LAGGARD_TRIES, SEARCH_BACKOFF, SEARCH_GRACE,
};
use crate::lookup::Lookup;
use crate::progress::Witnesses;
use crate::query::{Answer, Query, Request};
use crate::{Annex, Ledger, ProviderKey, Subject};

/// What the driver knows of the node, at one instant.
#[derive(Clone)]
pub struct Situation {
    /// Elapsed time, like every time here.
    pub now: Duration,
    /// When a client last asked about the wallet.
    pub attended_at: Duration,
    /// When the node last started, woke, or came back from an outage of its own.
    pub online_since: Duration,
    /// Its owner pays for each byte.
    pub is_metered: bool,
    /// The height that the ledger is catching up to.
    pub target: u32,
    pub providers: Vec<Provider>,
    /// The target's block, and the height up to which its branch is the ledger's.
    pub next: Option<(BlockId, u32)>,
}

/// What the search reads of a row in the table of providers.
#[derive(Clone, Default)]
pub struct Provider {
    pub key: ProviderKey,
    pub is_blamed: bool,
    pub presence: Presence,
    /// When its latest statement was signed, if the node still hears it.
    pub heard_at: Option<Duration>,
    /// Not even relays have a statement of its for the last few blocks, though most providers are heard.
    pub seems_dead: bool,
    /// The newest that it has signed, and the fee rate and the commitment that came with it.
    pub annex: Option<Annex>,
    pub fee_rate: Option<u64>,
    pub commitment: Option<Commitment>,
    /// The node has stopped waiting for it, as silent or far behind, and it has signed none of the
    /// target's blocks above this height.
    pub stuck_at: Option<u32>,
    /// It offers wallets its data, though perhaps for a block that is too old to give an `annex`.
    pub signs_annex: bool,
    /// Its ledger, and so its index, trails the block that it has signed.
    pub is_replaying: bool,
}

/// A driver calls [`Searcher::poll`] after each answer, whenever the ledger, its target or a provider changes, when
/// a client asks about the wallet, and at the [deadline](Searcher::deadline). It must start a new
/// searcher if the wallet's changes could not be saved.
#[derive(Default)]
pub struct Searcher {
    lanes: BTreeMap<ProviderKey, Box<Lane>>,
    stand_in: StandIn,
    older: OlderSearch,
    shared: Shared,
    /// A height that some provider has reached, and when the others have had their time to.
    lead: Option<(u32, Duration)>,
}

#[derive(Default)]
struct Shared {
    calls: Calls<Purpose>,
    pool: Pool,
    filters: Filters,
    excerpts: Excerpts,
    addenda: Addenda,
    surge: Surge,
    /// When a lane last began on new blocks.
    last_round: Duration,
}

#[derive(Default)]
struct Lane {
    pages: Pages,
    filters: FilterSearch,
    /// Whether the provider has been asked anything. The first question brings its fee rate.
    is_tried: bool,
    /// Setbacks since the provider last moved on.
    setbacks: u32,
    paused_until: Duration,
    /// When the search failed, and how many times in a row. Nobody waits for such a provider.
    failure: Option<(Duration, u32)>,
    /// When a provider that the node has not heard was first asked, if it has answered nothing since.
    silent_since: Option<Duration>,
    /// When to ask next whether a pruned provider has its blocks again, and how often it was asked.
    probe: (Duration, u32),
    fork: Fork,
    /// It runs while the figures wait for the blocks of a provider that is stuck.
    patience: Patience,
    waste: Waste,
    /// It counts as blamed, and is asked nothing more.
    has_lied: bool,
}

/// Why a lane starts again.
#[derive(Clone, Copy)]
enum Setback {
    /// The provider may be a moment behind, or on a fork that is about to die.
    Lagging,
    Failed,
    /// No honest provider sends such a reply, whatever its chain.
    Lied,
}

type Outcome = Result<(), Setback>;

/// All that one lane works with.
struct Context<'a> {
    provider: ProviderKey,
    helper: Option<Helper>,
    wallet: &'a mut dyn Subject,
    ledger: &'a dyn Ledger,
    situation: &'a Situation,
    shared: &'a mut Shared,
    /// Whether the wallet stands at a block that the node confirms. Only then does it take in anything.
    is_ready: bool,
    /// Whether to begin on new blocks. Each search costs others something, so idle wallets wait.
    is_wanted: bool,
}

impl Searcher {
    /// Takes the answer to a request, or None if the call has failed. Every request needs one.
    pub fn answer(&mut self, request: u64, answer: Option<Answer>) {
        self.shared.excerpts.answer(request, answer.as_ref());
        self.shared.addenda.answer(request, answer.as_ref());
        self.shared.calls.answer(request, answer);
    }

    /// When to poll again if nothing else happens.
    pub fn deadline(&self) -> Option<Duration> {
        self.shared.calls.deadline().into_iter().chain(self.lead.map(|(_, due)| due)).min()
    }

    /// Takes the search as far as it can go, and gives the requests to send.
    pub fn poll(
        &mut self,
        wallet: &mut dyn Subject,
        ledger: &dyn Ledger,
        situation: &Situation,
    ) -> Vec<Request> {
        let (now, is_ready) = (situation.now, ledger.is_synced() && wallet.is_at(ledger));
        self.follow_roster(situation);
        let situation = &self.with_findings(wallet, situation);
        wallet.enrol(self.lanes.keys().copied().collect());
        self.shared.calls.begin_poll();
        let is_ready = is_ready && !self.search_older(wallet, ledger, situation);
        let goal = if is_ready { ledger.block().height } else { situation.target };
        self.shared.surge.follow(situation, is_ready, wallet.progress().front(), goal);
        let is_wanted = wallet.is_expecting()
            || goal.saturating_sub(wallet.progress().front()) >= IDLE_LAG_BLOCKS
            || now < situation.attended_at + IDLE_SEARCH
            || now >= self.shared.last_round + IDLE_SEARCH;
        let misled = if is_ready { self.shared.pool.verify(ledger) } else { Vec::new() };
        let (mut misled, mut before) = (misled, None);
        let is_searching = is_ready && is_wanted;
        loop {
            let witnesses = self.witnesses(wallet, situation, is_searching);
            let (provider, helper, shared) = (ProviderKey::default(), None, &mut self.shared);
            let mut context = Context {
                provider,
                helper,
                wallet,
                ledger,
                situation,
                shared,
                is_ready,
                is_wanted,
            };
            for (&provider, lane) in &mut self.lanes {
                context.provider = provider;
                let pace = self.stand_in.paces.entry(provider).or_default();
                lane.run(&mut context, pace, misled.contains(&provider));
            }
            let unhelped =
                Vec::from_iter(self.lanes.keys().map(|key| context.wallet.progress().cursor(key)));
            for liar in self.stand_in.run(&witnesses, &mut context) {
                self.lanes.entry(liar).and_modify(|lane| lane.has_lied = true);
            }
            for ((&provider, lane), cursor) in self.lanes.iter_mut().zip(unhelped) {
                (context.provider, context.helper) = (provider, None);
                if context.cursor() > cursor {
                    self.stand_in.paces.entry(provider).or_default().is_quiet = true;
                    lane.drop_moot_calls(&mut context);
                }
            }
            misled.clear();
            let witnesses = self.witnesses(wallet, situation, is_searching);
            self.conclude(wallet, situation, &witnesses);
            // A lane that has moved may have moved the front, and so let others go on.
            let cursors = self.lanes.keys().map(|provider| wallet.progress().cursor(provider));
            let after = Some((wallet.progress().front(), cursors.collect::<Vec<_>>()));
            if after == before {
                break;
            }
            before = after;
        }
        let lanes = || self.lanes.values();
        self.shared.pool.retain(|height| {
            self.stand_in.has_hit_at(height) || lanes().any(|lane| lane.pages.has_hit_at(height))
        });
        self.shared.filters.retain(|hash, _| lanes().any(|lane| lane.filters.claims(hash)));
        self.shared.excerpts.sweep(|hash| lanes().any(|lane| lane.filters.claims(hash)));
        self.shared.calls.take_requests()
    }

    /// Says whether the later blocks are to wait for those before the genesis.
    fn search_older(
        &mut self,
        wallet: &mut dyn Subject,
        ledger: &dyn Ledger,
        situation: &Situation,
    ) -> bool {
        let (provider, helper, shared) = (ProviderKey::default(), None, &mut self.shared);
        let (is_ready, is_wanted) = (true, true);
        self.older.run(&mut Context {
            provider,
            helper,
            wallet,
            ledger,
            situation,
            shared,
            is_ready,
            is_wanted,
        })
    }

    fn follow_roster(&mut self, situation: &Situation) {
        let is_listed = |key: &ProviderKey| situation.providers.iter().any(|it| it.key == *key);
        self.lanes.retain(|key, _| is_listed(key));
        self.stand_in.paces.retain(|key, _| is_listed(key));
        self.shared.calls.retain(|provider, _| is_listed(provider));
        for provider in &situation.providers {
            let lane = self.lanes.entry(provider.key).or_default();
            let is_back = |(since, _): &mut _| provider.heard_at > Some(*since);
            // It may be the one honest provider, and the node may be synced through it alone.
            if !provider.is_blamed && lane.failure.take_if(is_back).is_some() {
                (lane.paused_until, lane.setbacks) = Default::default();
            }
            lane.silent_since.take_if(|_| provider.heard_at.is_some());
        }
    }

    /// Adds what the lanes have learnt of their providers.
    fn with_findings(&mut self, wallet: &dyn Subject, situation: &Situation) -> Situation {
        let mut situation = situation.clone();
        for provider in &mut situation.providers {
            let lane = self.lanes.entry(provider.key).or_default();
            provider.stuck_at = lane.fork.bound(provider.stuck_at);
            provider.is_blamed |= lane.has_lied;
            // With a gap there is no base-coin total to guard, so nothing waits for a provider that may close it.
            let progress = wallet.progress();
            if progress.is_revisiting(&provider.key) && progress.lost_below().is_some() {
                provider.presence = Presence::Lapsed;
            }
        }
        situation
    }

    /// They include the stuck providers that have blocks to show which are not yet whole. The time of
    /// each runs from when the wallet needs those, since a restore may begin long after it has lapsed.
    fn witnesses(
        &mut self,
        wallet: &dyn Subject,
        situation: &Situation,
        is_searching: bool,
    ) -> Witnesses {
        let (progress, mut witnesses) = (wallet.progress(), situation.witnesses());
        for provider @ Provider { key, .. } in &situation.providers {
            let patience = &mut self.lanes.entry(*key).or_default().patience;
            let Some(last) = provider.stuck_at.filter(|&last| progress.cursor(key) < last) else {
                *patience = Patience::default();
                continue;
            };
            let is_awaited = progress.whole() < last
                && !progress.lacks_next(key)
                && !progress.is_revisiting(key)
                && provider.can_be_searched();
            match is_awaited && is_searching && !patience.has_run_out(LAGGARD_PATIENCE) {
                true => patience.run(situation, &mut self.shared.calls),
                false => patience.stop(),
            }
            if is_awaited && !patience.has_run_out(LAGGARD_PATIENCE) {
                witnesses.stuck.insert(*key, last);
            }
        }
        witnesses
    }

    fn conclude(&mut self, wallet: &mut dyn Subject, situation: &Situation, witnesses: &Witnesses) {
        // A payment exposes those who passed it as soon as it is proven, before its page is whole.
        if let Some(height) = self.shared.pool.first_new_payment(wallet) {
            wallet.progress_mut().found_payment(height);
        }
        let keys = |pick: &dyn Fn(&Provider) -> bool| -> Vec<_> {
            situation.providers.iter().filter(|it| pick(it)).map(|it| it.key).collect()
        };
        // A provider that has lapsed may still be the only one with the older blocks.
        let is_any_pruned = self.lanes.keys().any(|key| wallet.progress().lacks_next(key));
        let awaited = keys(&|it| {
            self.lanes[&it.key].is_awaited(situation.now, it)
                && !it.is_exhausted(wallet)
                && !wallet.progress().is_revisiting(&it.key)
                && (it.presence != Presence::Lapsed || is_any_pruned)
        });
        let overdue = self.lead.filter(|(_, due)| *due <= situation.now).map_or(0, |lead| lead.0);
        let (all, blamed) = (keys(&|_| true), keys(&|it| it.is_blamed));
        let lead = wallet.conclude_with(&all, &blamed, &awaited, overdue, witnesses);
        let front = wallet.progress().front();
        let earlier = self.lead.filter(|&(height, _)| height > front && overdue == 0);
        self.lead = lead.map(|height| {
            let extra = Duration::from_secs(((height - front) / GRACE_BLOCKS_PER_SECOND).into());
            earlier.unwrap_or((height, situation.now + SEARCH_GRACE + extra))
        });
    }
}

impl Situation {
    /// A provider that fails to answer stays a witness for as long as the node hears it.
    pub fn witnesses(&self) -> Witnesses {
        let keys = |presence| {
            let unblamed = self.providers.iter().filter(|provider| !provider.is_blamed);
            let found = unblamed.filter(|provider| provider.presence == presence);
            found.map(|provider| provider.key).collect()
        };
        let stuck =
            self.providers.iter().filter(|it| !it.is_blamed && it.presence == Presence::Stuck);
        // One that signs no annex offers wallets no data, so it has only the search's own grace.
        let stuck = stuck
            .filter(|it| it.signs_annex)
            .filter_map(|it| Some((it.key, it.stuck_at?)))
            .collect();
        let (present, expected) = (keys(Presence::Present), keys(Presence::Expected));
        Witnesses { present, expected, stuck }
    }

    /// Whether most witnesses have signed the same as `provider`.
    fn is_common<T: PartialEq>(
        &self,
        provider: &Provider,
        signed: impl Fn(&Provider) -> Option<T>,
    ) -> bool {
        let (own, witnesses) =
            (signed(provider), self.providers.iter().filter(|it| it.is_witness()));
        let same = witnesses.clone().filter(|it| own.is_some() && signed(it) == own);
        2 * same.count() > witnesses.count()
    }
}

impl Provider {
    fn is_witness(&self) -> bool {
        !self.is_blamed && self.presence != Presence::Lapsed
    }

    fn can_be_searched(&self) -> bool {
        !self.is_blamed && self.heard_at.is_some() && self.signs_annex && !self.is_replaying
    }

    /// Whether it has long been of no use and has nothing more to show, so that it is not asked.
    pub fn is_given_up(&self, wallet: &dyn Subject) -> bool {
        matches!(self.presence, Presence::Stuck | Presence::Lapsed) && self.is_exhausted(wallet)
    }

    /// Whether it has nothing more to show, and the front has taken in what it had. Orders don't wait
    /// for it until it signs again.
    fn is_exhausted(&self, wallet: &dyn Subject) -> bool {
        let searched = wallet.progress().cursor(&self.key).min(wallet.progress().front());
        self.stuck_at.is_some_and(|height| searched >= height)
    }
}

impl Lane {
    /// The wait for a provider that may be dead runs beside the catch-up, and so seldom adds to it.
    fn is_awaited(&self, now: Duration, provider: &Provider) -> bool {
        self.failure.is_none() && self.silence_ends(provider).is_none_or(|end| now < end)
    }

    fn silence_ends(&self, provider: &Provider) -> Option<Duration> {
        let grace = if provider.seems_dead { DEAD_PROVIDER_GRACE } else { SEARCH_GRACE };
        self.silent_since.map(|since| since + grace)
    }

    /// `is_misled` says that the provider has given proofs for a block that is not on the chain.
    fn run(&mut self, context: &mut Context, pace: &mut Pace, is_misled: bool) {
        if self.has_lied {
            return;
        }
        let before = context.cursor();
        let outcome = if is_misled { Err(Setback::Lagging) } else { self.advance(context, pace) };
        if context.cursor() > before {
            (self.setbacks, self.failure) = Default::default();
        }
        if let Err(setback) = outcome {
            self.set_back(setback, context);
        }
        pace.reach = self.pages.reach(context);
        pace.matched_at = filters::proving(context).or(pace.matched_at);
        let silence_ends = self.silence_ends(context.listed());
        let times = silence_ends.into_iter().chain([self.paused_until]);
        for time in times.filter(|&time| time > context.situation.now) {
            context.shared.calls.wake_at(time);
        }
    }

    /// Once a helper has moved the provider on, its open calls must not keep its annex from being read.
    fn drop_moot_calls(&mut self, context: &mut Context) {
        context.drop_calls(|call| matches!(call, Purpose::Filters(filters::Call::Proofs { .. })));
        if context.ledger.block().height.saturating_sub(context.cursor()) <= NEAR_BLOCKS {
            (self.pages, self.paused_until) = Default::default();
            context.drop_calls(|call| matches!(call, Purpose::Pages(_)));
        }
    }

    fn advance(&mut self, context: &mut Context, pace: &mut Pace) -> Outcome {
        while let Some((purpose, answer)) =
            context.shared.calls.take_answer_to(&context.provider, Purpose::is_own)
        {
            pace.is_quiet &= answer.is_none();
            self.silent_since.take_if(|_| answer.is_some());
            let is_probe = matches!(purpose, Purpose::Probe);
            let weight = Weight::of(&purpose, answer.as_ref());
            let outcome = match (purpose, answer) {
                (Purpose::Probe, Some(Answer::Listing { .. })) => {
                    context.wallet.progress_mut().regained(context.provider);
                    Ok(())
                }
                (Purpose::Filters(call), answer) => self.filters.take(call, answer, context),
                (Purpose::Pages(call), answer) => self.pages.take(call, answer, context),
                _ => Ok(()),
            };
            let wasted = if outcome.is_ok() { weight.junk } else { weight.all };
            self.waste.add(wasted, context.situation.now);
            outcome?;
            if !is_probe {
                self.patience.answered();
                pace.answered();
            }
        }
        context.end_revisit();
        let listed = context.listed();
        if listed.annex.is_some() {
            context.estimated(listed.fee_rate);
        }
        if context.waits_until(self.waste.rests_until()) {
            return Ok(());
        }
        self.probe(context);
        // While it holds the figures back it is asked all the same: only its ledger may be behind.
        if listed.is_given_up(context.wallet) {
            return Ok(());
        }
        let has_had_its_tries = !context.is_ready && self.setbacks >= EARLY_TRIES;
        if context.situation.now < self.paused_until || has_had_its_tries {
            return Ok(());
        }
        if !context.is_ready {
            self.filters = FilterSearch::default();
        }
        filters::prefetch(context);
        let was_idle = self.pages.is_idle(context);
        if self.filters.is_idle(context) {
            self.pages.advance(&mut self.fork, context)?;
        }
        if !self.pages.is_idle(context) {
            self.is_tried = true;
            if was_idle && !context.is_ready {
                self.silent_since.get_or_insert(context.situation.now);
            }
        } else if context.is_ready {
            let is_first = !std::mem::replace(&mut self.is_tried, true);
            self.filters.advance(context, is_first && listed.annex.is_none())?;
        }
        Ok(())
    }

    /// Asks ever less often whether the provider now has the first block that was missing.
    fn probe(&mut self, context: &mut Context) {
        let lacked = context.wallet.progress().lacked(&context.provider);
        let Some(height) = lacked.filter(|_| context.is_ready) else { return };
        // A rescan would only leave the same gap, unless the provider has come as far as its end.
        let last = context.wallet.progress().lost_below().map_or(height, |below| below - 1);
        if context.listed().stuck_at.is_some_and(|stuck_at| stuck_at < last) {
            return;
        }
        let ((due, times), now) = (&mut self.probe, context.situation.now);
        if *due <= now {
            (*due, *times) = (now + doubled(*times).min(IDLE_SEARCH), *times + 1);
            context.ask(Query::Lookup(Lookup::new(height..=height, 1, &[])), Purpose::Probe);
        }
        context.shared.calls.wake_at(*due);
    }

    fn set_back(&mut self, setback: Setback, context: &mut Context) {
        let (provider, now) = (context.provider, context.situation.now);
        (self.pages, self.filters) = Default::default();
        context.drop_calls(Purpose::is_own);
        context.shared.pool.drop_unverified(&provider);
        if matches!(setback, Setback::Lied) {
            self.has_lied = true;
            return context.shared.calls.wake_at(now);
        }
        self.setbacks = self.setbacks.saturating_add(1);
        // A call may fail only because the catch-up fills the line, and that must cost no provider its say.
        if !context.is_ready || matches!(setback, Setback::Lagging) && self.setbacks < LAGGARD_TRIES
        {
            self.paused_until = now + LAGGARD_PAUSE;
            return;
        }
        let times = self.failure.map_or(0, |(_, times)| times);
        self.failure = Some((now, times.saturating_add(1)));
        self.paused_until = now + doubled(times).min(SEARCH_BACKOFF.end);
        context.wallet.search_failed(provider);
    }
}

/// The pause before a question that has already been asked this many times.
pub fn doubled(times: u32) -> Duration {
    SEARCH_BACKOFF.start.saturating_mul(2u32.saturating_pow(times))
}

impl<'a> Context<'a> {
    /// What the node knows of the lane's provider.
    fn listed(&self) -> &'a Provider {
        let mut providers = self.situation.providers.iter();
        providers.find(|it| it.key == self.provider).expect("lanes follow the roster")
    }

    fn respondent(&self) -> ProviderKey {
        self.helper.map_or(self.provider, |helper| helper.key)
    }

    fn cursor(&self) -> u32 {
        self.wallet.progress().cursor_once_placed(&self.provider, self.ledger.genesis_height())
    }

    fn ask(&mut self, query: Query, purpose: Purpose) {
        self.shared.calls.ask(self.provider, query, purpose);
    }

    /// The answers to the lane's calls that `pick` chooses will be ignored.
    fn drop_calls(&mut self, pick: impl Fn(&Purpose) -> bool) {
        self.shared.calls.retain(|lane, call| *lane != self.provider || !pick(call));
    }

    /// Whether to leave to another lane what it is already fetching. `until` holds the end of the
    /// wait, so that all other providers together can hold this one back for only `patience`.
    fn defers(&mut self, until: &mut Option<Duration>, patience: Duration) -> bool {
        self.waits_until(*until.get_or_insert(self.situation.now + patience))
    }

    /// Whether `time` is still to come. If so, the searcher gets a turn then.
    fn waits_until(&mut self, time: Duration) -> bool {
        let waits = self.situation.now < time;
        if waits {
            self.shared.calls.wake_at(time);
        }
        waits
    }

    fn estimated(&mut self, fee_rate: Option<u64>) {
        self.wallet.estimated(self.provider, fee_rate);
    }

    fn pruned(&mut self, first: u32) -> Outcome {
        self.wallet.pruned(self.provider, first).ok_or(Setback::Failed)
    }

    /// Ends the revisit of a provider that has regained blocks, once it has caught up. If that closes
    /// a gap, the others search for what it has turned up.
    fn end_revisit(&mut self) {
        let (cursor, front) = (self.cursor(), self.wallet.progress().front());
        if self.is_ready
            && cursor >= front.min(self.listed().stuck_at.unwrap_or(u32::MAX))
            && let Some(height) = self.wallet.progress_mut().revisited(&self.provider)
        {
            self.wallet.rescan(height);
            self.wallet.progress_mut().passed(self.provider, cursor);
        }
    }
}
