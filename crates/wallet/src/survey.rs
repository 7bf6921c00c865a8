//! Finds the unmined orders that a disk image has lost, before a new bare key counts as unused.
//!
//! Nothing tells an image that it is one. So a new bare key has each provider list the
//! [tags](crate::tags) in its mempool, and name its tip. What is no longer in that mempool is in the
//! blocks up to that tip, which the search then covers. A liar can't guess a key's tag, and can
//! only make the key wait. Nothing here is saved.
//!
//! Silence is no answer. A round never ends before some provider has shown its mempool. An image has
//! lost its orders before it starts, so the round also waits for each provider that is still at work
//! on its first list of this run.
//!
//! A dissent may hold the ledger below the providers' tip. The search does not go there, so the survey
//! reads the tags of those blocks itself.
//!
//! New orders take listed coins last. So every wallet also asks for new lists before it chooses an order's
//! coins, and one that knows itself to be a copy asks as soon as it has found its keys.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use bitcoin::{BlockHash, OutPoint};
use kestrel_chain::BlockId;
use kestrel_poll::Timer;

use crate::filter::{Indexed, fingerprint, script_item};
use crate::limits::{
    COPY_SURVEY_PAUSE, COPY_SURVEY_WAIT, MAX_HELD_BLOCKS, MAX_LISTED_TAGS, MAX_PREFIXES,
    MEMPOOL_PATIENCE, SEARCH_GRACE, SURVEY_LIFE,
};
use crate::lookup::Prefixes;
use crate::query::Query;
use crate::search::Witnesses;
use crate::searcher::Situation;
use crate::tags::is_tag;
use crate::{Error, Ledger, ProviderKey, Tagged, Wallet};

#[derive(Default)]
pub(crate) struct Survey {
    /// Until when keys may go by the newest round, and the time that providers have in it.
    round: Option<(Duration, Timer)>,
    is_done: bool,
    /// When this round got its first list.
    first_list_at: Option<Duration>,
    /// When the newest order came. Each provider is then asked once more.
    pub ordered_at: Option<Duration>,
    reports: BTreeMap<ProviderKey, Report>,
    /// The blocks above the ledger's that this round has read, each with its parent and its tags.
    held: BTreeMap<BlockHash, (BlockHash, Vec<Tagged>)>,
}

#[derive(Default)]
struct Report {
    /// The provider's tip, if it has given a whole list in this round.
    tip: Option<BlockId>,
    /// Whether its newest list had no room for all the tags.
    is_full: bool,
    /// Its newest list.
    listed: Vec<Tagged>,
    /// When the call for that began and ended.
    call: Option<Range<Duration>>,
    /// The tags that it has relayed, and that its mempool has lost.
    dropped: Vec<Tagged>,
    /// The tags that it listed before, newest first. A miner may still have their orders.
    evicted: Vec<Tagged>,
    first_list: FirstList,
}

/// A large mempool takes long to read. Each provider gets the time for that once, so no liar has more.
#[derive(Clone, Copy, Default)]
enum FirstList {
    #[default]
    Due,
    OverdueSince(Duration),
    Settled,
}

impl FirstList {
    /// Until when to wait for a provider whose call has outlasted the round's time.
    fn awaited_until(&mut self, situation: &Situation) -> Option<Duration> {
        let since = match *self {
            Self::Due => situation.now,
            Self::OverdueSince(since) => since.max(situation.online_since),
            Self::Settled => return None,
        };
        let until = Some(since + MEMPOOL_PATIENCE).filter(|until| situation.now < *until);
        *self = until.map_or(Self::Settled, |_| Self::OverdueSince(since));
        until
    }
}

impl Survey {
    /// Begins a round, unless another key has just done so.
    pub fn renew(&mut self, now: Duration) {
        if self.round.is_none_or(|(until, _)| now >= until) {
            self.begin(now, now + SURVEY_LIFE);
        }
    }

    fn begin(&mut self, now: Duration, serves_keys_until: Duration) {
        self.round = Some((serves_keys_until, Timer::new(now, SEARCH_GRACE)));
        (self.is_done, self.first_list_at) = (false, None);
        self.held.clear();
        self.reports.values_mut().for_each(|report| report.tip = None);
    }

    pub fn is_done(&self) -> bool {
        self.is_done
    }

    /// When the round began that still needs this provider's answer, if there is one.
    pub fn awaits(&self, provider: &ProviderKey, ledger: &dyn Ledger) -> Option<Duration> {
        let began = self.round.map(|(_, timer)| timer.began());
        began.filter(|_| !self.is_done && self.shown_at(provider, ledger).is_none())
    }

    /// The provider's newest block that the survey has not read itself.
    fn unread_tip(&self, provider: &ProviderKey) -> Option<BlockId> {
        let parent = |block: &BlockId| {
            let (hash, _) = self.held.get(&block.hash)?;
            Some(BlockId { height: block.height.checked_sub(1)?, hash: *hash })
        };
        std::iter::successors(self.reports.get(provider)?.tip, parent).last()
    }

    fn shown_at(&self, provider: &ProviderKey, ledger: &dyn Ledger) -> Option<u32> {
        let tip = self.unread_tip(provider)?;
        ledger.contains(tip)?.then_some(tip.height)
    }

    /// The block to read whole, so that this provider's list counts. Most lists must name the same tip,
    /// or one liar could add blocks to every round.
    pub fn held_block(&self, provider: &ProviderKey, ledger: &dyn Ledger) -> Option<BlockHash> {
        let (tip, shown) = (self.reports.get(provider)?.tip?, ledger.block().height);
        let tips = self.reports.values().filter_map(|report| report.tip);
        let is_common = 2 * tips.clone().filter(|it| *it == tip).count() > tips.count();
        let unread = self.unread_tip(provider).filter(|it| it.height > shown)?;
        (is_common && tip.height <= shown + MAX_HELD_BLOCKS).then_some(unread.hash)
    }

    pub fn note_block(&mut self, hash: BlockHash, raw: &[u8]) {
        if let Some(block) = Indexed::fetched(raw, hash) {
            self.held.insert(hash, (block.parent(), Tagged::all_in(&block)));
        }
    }

    pub fn note(
        &mut self,
        call: Range<Duration>,
        provider: ProviderKey,
        tip: BlockId,
        mut inputs: Vec<Tagged>,
        mut dropped: Vec<Tagged>,
    ) {
        let (now, call) = (call.end, Some(call));
        if let Some((_, timer)) = &mut self.round {
            timer.on_heard(now, now);
        }
        self.first_list_at.get_or_insert(now);
        inputs.truncate(MAX_LISTED_TAGS);
        dropped.truncate(MAX_LISTED_TAGS - inputs.len());
        let tags = inputs.iter().filter(|input| is_tag(input.sequence)).count();
        let Report { listed, evicted, .. } = self.reports.remove(&provider).unwrap_or_default();
        let earlier = listed.into_iter().chain(evicted);
        let evicted = earlier.filter(|input| is_tag(input.sequence) && !inputs.contains(input));
        let evicted = evicted.take(MAX_LISTED_TAGS).collect();
        let (is_full, first_list) = (tags >= MAX_LISTED_TAGS, FirstList::Settled);
        let tip = (!is_full).then_some(tip);
        let report = Report { tip, is_full, listed: inputs, call, dropped, evicted, first_list };
        self.reports.insert(provider, report);
    }
}

impl Wallet {
    /// Begins a copy's first round. No key goes by that, since the other copy may still have been running.
    pub(crate) fn survey_if_copy(&mut self, ledger: &dyn Ledger, now: Duration) {
        let has_searched = || ledger.is_synced() && self.scanned() >= ledger.block().height;
        if self.survey.round.is_none() && self.is_copy() && has_searched() {
            self.survey.begin(now, Duration::ZERO);
        }
    }

    /// Asks anew for other copies' unmined orders. An original has no sign of its copy, so every wallet does.
    pub fn survey_before_order(&mut self, now: Duration) {
        self.survey.ordered_at = self.survey.ordered_at.max(Some(now));
        let is_current = self.survey.round.is_some_and(|(until, timer)| match until.is_zero() {
            true => now < timer.began() + COPY_SURVEY_PAUSE,
            // A new round would put off the keys that wait for this one.
            false => now < until || !self.survey.is_done,
        });
        if !is_current {
            self.survey.begin(now, Duration::ZERO);
        }
    }

    /// Until when an order that came at `ordered_at` should wait for providers' lists, before its coins
    /// are chosen. A slow line delays them all, so the short wait begins with the first. A provider that
    /// has given no list in this round has had its wait, so that its silence does not delay every order.
    pub fn lists_awaited_until(&self, ordered_at: Duration) -> Option<Duration> {
        let Survey { round, is_done, first_list_at, reports, .. } = &self.survey;
        let until = |since: Duration, first: Option<Duration>| {
            first
                .map_or(Duration::MAX, |at| at + COPY_SURVEY_WAIT)
                .min(since.min(ordered_at) + SEARCH_GRACE)
        };
        let began = round.as_ref()?.1.began();
        let calls = reports.values().flat_map(|it| &it.call).filter(|call| call.end >= began);
        let (new, old): (Vec<_>, Vec<_>) = calls.partition(|call| call.start >= ordered_at);
        let first_new = new.iter().map(|call| call.end).min();
        let of_order = (new.is_empty() || !old.is_empty()).then(|| until(ordered_at, first_new));
        of_order.max((!is_done).then(|| until(began, *first_list_at)))
    }

    /// Whether the newest round still waits for providers.
    pub fn is_surveying(&self) -> bool {
        self.survey.round.is_some() && !self.survey.is_done
    }

    pub(crate) fn ask_for_tags(&self) -> Query {
        // A wallet of release 0.2.0 can have more keys than a query holds.
        let holders = self.graph.coins.values().map(|coin| coin.key);
        let keys = self.keys.watched_from_likeliest(holders).take(MAX_PREFIXES);
        let mut owners = Vec::from_iter(keys.map(|key| fingerprint(&script_item(false, key))));
        owners.sort_unstable();
        // Short prefixes tell providers less, but a stranger can fill every list with tags that match one.
        let full = self.survey.reports.values().filter(|report| report.is_full).count();
        let is_crowded = 2 * full > self.survey.reports.len();
        Query::Tags(if is_crowded { Prefixes::exact(&owners) } else { Prefixes::new(&owners, 1) })
    }

    /// What providers list of other copies' transactions that can still be mined.
    pub(crate) fn listed_inputs(&self) -> impl Iterator<Item = &Tagged> {
        let listed = self.survey.reports.values().flat_map(|report| &report.listed);
        let held = self.survey.held.values().flat_map(|(_, tags)| tags);
        listed.chain(held).filter(|input| self.may_yet_be_mined(input))
    }

    /// The listed coins that most providers' lists lack. One liar can name any coin so.
    pub(crate) fn rumoured_inputs(&self) -> BTreeSet<OutPoint> {
        self.inputs_listed_by_at_most(|lists| lists / 2)
    }

    /// The listed coins that some provider's list lacks. That may be the only honest one.
    pub(crate) fn disputed_inputs(&self) -> BTreeSet<OutPoint> {
        self.inputs_listed_by_at_most(|lists| lists.saturating_sub(1))
    }

    /// Once this round has a list, older ones have no say. Their providers may have stopped long ago.
    fn inputs_listed_by_at_most(&self, most_of: fn(usize) -> usize) -> BTreeSet<OutPoint> {
        let Survey { reports, held, first_list_at, .. } = &self.survey;
        let has_say = |report: &Report| {
            report.call.as_ref().is_some_and(|call| Some(call.end) >= *first_list_at)
        };
        let most = most_of(reports.values().filter(|report| has_say(report)).count());
        let mut counts = BTreeMap::<_, usize>::new();
        for report in reports.values() {
            for coin in BTreeSet::from_iter(report.listed.iter().map(|input| input.from)) {
                *counts.entry(coin).or_default() += usize::from(has_say(report));
            }
        }
        held.values().flat_map(|(_, tags)| tags).for_each(|input| _ = counts.remove(&input.from));
        counts.into_iter().filter(|(_, count)| *count <= most).map(|it| it.0).collect()
    }

    fn may_yet_be_mined(&self, input: &Tagged) -> bool {
        self.graph.txs.get(&input.txid).is_none_or(|known| known.made.is_none())
            && self.graph.mined_spender(&input.from).is_none()
    }

    /// Refuses a key whose order a provider lists. That order does not count as placed, since this
    /// wallet's next one may replace it.
    pub(crate) fn require_unlisted(&self, key: &str) -> Result<(), Error> {
        let tagger = self.tagger(key);
        // A signer may have sent one of this copy's own orders.
        let mut foreign =
            self.listed_inputs().filter(|it| self.waiting.with_transaction(&it.txid).is_empty());
        foreign.find(|input| tagger.matches(input)).map_or(Ok(()), |input| {
            let cause =
                format!("another copy's transaction {} has it, and is not yet mined", input.txid);
            Err(Error::KeyUndecided(cause.into()))
        })
    }

    /// A coin of the order that providers have had for a key, and have no more. A repeat that
    /// spends this coin is safe, whatever became of that order.
    pub(crate) fn coin_of_evicted_order(&self, key: &str) -> Option<OutPoint> {
        let tagger = self.tagger(key);
        let mut evicted =
            self.survey.reports.values().flat_map(|it| it.evicted.iter().chain(&it.dropped));
        let input = evicted.find(|input| tagger.matches(input) && self.may_yet_be_mined(input))?;
        Some(input.from)
    }

    /// Ends the round once every witness has shown its mempool and its blocks, or has had its time.
    /// `reading` names those whose answers are still to come. Gives the time at which to call this again.
    pub(crate) fn conclude_survey(
        &mut self,
        ledger: &dyn Ledger,
        witnesses: &Witnesses,
        reading: impl Iterator<Item = ProviderKey>,
        situation: &Situation,
    ) -> Option<Duration> {
        let (_, timer) = self.survey.round.as_mut().filter(|_| !self.survey.is_done)?;
        timer.follow(situation.online_since);
        for heard_at in situation.providers.iter().filter_map(|provider| provider.heard_at) {
            timer.on_heard(situation.now, heard_at);
        }
        let timer = *timer;
        let has_shown = |provider: &ProviderKey| {
            let height = self.survey.shown_at(provider, ledger);
            height.is_some_and(|height| self.search.cursor(provider) >= height)
        };
        if !witnesses.present.is_empty() && witnesses.present.iter().all(has_shown) {
            self.survey.is_done = true;
            return None;
        }
        if !timer.has_run_out(situation.now) {
            return timer.deadline();
        }
        let Survey { reports, .. } = &mut self.survey;
        let awaited = reading.filter(|provider| witnesses.present.contains(provider));
        let awaited_until = awaited
            .filter_map(|it| reports.entry(it).or_default().first_list.awaited_until(situation))
            .min();
        let mut answered = witnesses.present.iter().chain(&witnesses.expected);
        // The key's order may be in a held block, which the dissenter's list says nothing of.
        let is_read = |provider| self.survey.held_block(provider, ledger).is_none();
        // So may it be in what full lists leave out, and then a short one is a liar's.
        let lists = witnesses.present.iter().filter_map(|it| self.survey.reports.get(it));
        let is_cut = 2 * lists.filter(|list| list.is_full).count() > witnesses.present.len();
        self.survey.is_done = awaited_until.is_none()
            && !is_cut
            && witnesses.present.iter().all(is_read)
            && answered.any(|provider| self.survey.shown_at(provider, ledger).is_some());
        awaited_until
    }
}
