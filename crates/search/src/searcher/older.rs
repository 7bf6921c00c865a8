//! A restore's search of the blocks before the genesis, in which other software may have used the words.
//!
//! Each provider is asked about all of them in a *pass*, and again about whatever that makes the wallet
//! watch. The figures wait for every provider that is present. If one fails or is slow, a helper goes on with
//! its pass, by openings of its commitment. Failing that, the wallet [reads the blocks](super::older_blocks).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use kestrel_chain::{BlockId, Header};
use kestrel_messages::Waste;
use kestrel_poll::Presence;
use serde::{Deserialize, Serialize};

use super::calls::Purpose;
use super::older_blocks::OlderBlocks;
use super::older_headers::OlderHeaders;
use super::pages::Call;
use super::patience::Patience;
use super::stand_in::Helper;
use super::weight::Weight;
use super::{Context, Outcome, Provider, Setback, doubled};
use crate::ProviderKey;
use crate::commitment::Proven;
use crate::filter::Indexed;
use crate::limits::{
    IDLE_SEARCH, LAGGARD_PATIENCE, LOOKUP_BLOCKS, MAX_PREFIXES, MAX_PROOF_PAGES,
    MAX_PROVEN_PREFIXES, SEARCH_GRACE, SLOW_HELPER,
};
use crate::lookup::{Fingerprint, Hit, Listing, Lookup, MANY};
use crate::proofs::Proofs;
use crate::query::{Answer, Query};

/// What the wallet's file keeps of this search.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OlderFindings {
    /// The providers that have been asked about all that the wallet has found in those blocks.
    searched: BTreeSet<ProviderKey>,
    /// Those that have said that they lack some of the blocks.
    pruned: BTreeSet<ProviderKey>,
    /// Most of the providers that answer have been searched.
    is_seen: bool,
    /// The figures wait for no other.
    is_whole: bool,
    /// That has been so, though a provider may have joined or returned since.
    pub(super) was_whole: bool,
    /// How long the wallet has put off reading the blocks whole.
    pub(super) waited: Duration,
    /// The height up to which the blocks have been read whole, if that has begun, and whether it has ended.
    pub(super) read_below: Option<u32>,
    pub(super) is_read: bool,
}

impl OlderFindings {
    /// What a rescan leaves. It brings no coin, so that which was found stays spendable.
    pub fn for_rescan(&self) -> Self {
        Self { is_seen: self.is_seen, ..Self::default() }
    }

    pub fn is_seen(&self) -> bool {
        self.is_seen
    }

    pub fn is_whole(&self) -> bool {
        self.is_whole
    }

    pub(crate) fn has_searched(&self, provider: &ProviderKey) -> bool {
        self.is_read || self.searched.contains(provider)
    }
}

/// It holds nothing once every provider has been searched.
#[derive(Default)]
pub(super) struct OlderSearch(Option<Box<UnderWay>>);

struct UnderWay {
    began: Duration,
    lanes: BTreeMap<ProviderKey, Lane>,
    headers: OlderHeaders,
    whole: OlderBlocks,
}

#[derive(Default)]
struct Lane {
    /// What its finished passes have asked about.
    asked: BTreeSet<Fingerprint>,
    pass: Option<Pass>,
    /// It has a hit at this height, which the headers have yet to reach.
    awaits_header: Option<u32>,
    /// Whether the next question is for a helper, and what picks that one.
    wants_help: bool,
    turn: usize,
    /// Who was asked the last question in the provider's place, and when.
    helper: Option<Helper>,
    asked_at: Duration,
    /// Since it last answered.
    failures: u32,
    paused_until: Duration,
    patience: Patience,
    waste: Waste,
    /// In this poll.
    has_brought_news: bool,
    has_lied: bool,
}

struct Pass {
    /// Sorted.
    asked: Vec<Fingerprint>,
    /// The first block that is still to be looked up.
    next: u32,
    /// The hits that are still to be proven.
    hits: BTreeMap<u32, BTreeSet<Hit>>,
}

fn is_older(call: &Purpose) -> bool {
    matches!(call, Purpose::Older(_) | Purpose::Headers { .. })
}

fn may_be_asked(provider: &Provider) -> bool {
    !provider.is_blamed && (provider.heard_at.is_some() || provider.presence != Presence::Lapsed)
}

/// The providers that have been searched, and so may answer for others.
pub(super) fn helpers(context: &Context) -> Vec<ProviderKey> {
    let (searched, providers) = (findings(context).searched, context.situation.providers.iter());
    providers.filter(|it| may_be_asked(it) && searched.contains(&it.key)).map(|it| it.key).collect()
}

pub(super) fn findings(context: &Context) -> OlderFindings {
    context.wallet.older().map(|(_, findings)| findings.clone()).unwrap_or_default()
}

impl OlderSearch {
    /// Says whether a restore is to wait a moment before it takes in later blocks. Its history then
    /// comes in the chain's order, and it ends with a total.
    pub fn run(&mut self, context: &mut Context) -> bool {
        let Some((blocks, findings)) = context.wallet.older() else { return false };
        let mut asked = context.situation.providers.iter().filter(|it| may_be_asked(it));
        if findings.is_whole && asked.all(|it| findings.has_searched(&it.key)) {
            if self.0.take().is_some() {
                context
                    .shared
                    .calls
                    .retain(|_, call| !is_older(call) && !matches!(call, Purpose::OlderBlock(_)));
            }
            return false;
        }
        if self.0.is_none() {
            self.0 = context.ledger.header(blocks.end).map(|header| {
                let headers = OlderHeaders::below(blocks.end, header);
                let (lanes, whole) = Default::default();
                UnderWay { began: context.situation.now, lanes, headers, whole }.into()
            });
        }
        self.0.as_mut().is_some_and(|search| {
            search.advance(&blocks, context);
            search.conclude(context)
        })
    }
}

impl UnderWay {
    fn advance(&mut self, blocks: &Range<u32>, context: &mut Context) {
        let providers = &context.situation.providers;
        self.lanes.retain(|key, _| providers.iter().any(|it| it.key == *key));
        let mut has_news = false;
        for provider in providers {
            context.provider = provider.key;
            let lane = self.lanes.entry(provider.key).or_default();
            lane.take_answers(&mut self.headers, context);
            has_news |= std::mem::take(&mut lane.has_brought_news);
        }
        for lane in self.lanes.values_mut() {
            lane.awaits_header.take_if(|height| self.headers.hash_at(*height).is_some());
            // A liar may show a payment late and hide its spend, so every other gets its time anew.
            if has_news {
                (lane.patience, lane.failures, lane.paused_until) = Default::default();
            }
        }
        let asked = providers.iter().filter(|it| may_be_asked(it));
        for provider in asked.clone() {
            context.provider = provider.key;
            let lane = self.lanes.entry(provider.key).or_default();
            if lane.is_free(context)
                && lane.awaits_header.is_none()
                && !findings(context).has_searched(&provider.key)
            {
                lane.ask(blocks, &self.headers, context);
            }
        }
        self.whole.advance(blocks, &self.headers, context);
        if !self.lacks_headers() {
            return;
        }
        for provider in asked {
            context.provider = provider.key;
            if self.lanes[&provider.key].is_free(context) {
                self.headers.ask(context);
            }
        }
    }

    fn lacks_headers(&self) -> bool {
        self.lanes.values().any(|lane| lane.awaits_header.is_some() && !lane.has_lied)
            || self.whole.lacks_header(&self.headers)
    }

    /// Keeps each provider's time, and makes the blocks whole once none is awaited. Says whether later
    /// blocks are to wait.
    fn conclude(&mut self, context: &mut Context) -> bool {
        let (findings, holds_coin) = (findings(context), context.wallet.holds_older_coin());
        let (mut awaited, mut prompt) = (Vec::new(), 0);
        for provider in &context.situation.providers {
            let lane = self.lanes.entry(provider.key).or_default();
            if findings.is_whole || findings.has_searched(&provider.key) {
                lane.patience = Patience::default();
            }
            let has_more = may_be_asked(provider)
                && !lane.has_lied
                && !findings.has_searched(&provider.key)
                && !findings.pruned.contains(&provider.key);
            let is_expected = provider.presence == Presence::Expected
                || !lane.patience.has_run_out(LAGGARD_PATIENCE);
            // Coin that seems unspent waits even for a stuck provider, or a liar could hide its spend.
            let has_time = provider.presence == Presence::Present
                || is_expected && !findings.is_whole
                || holds_coin && provider.heard_at.is_some();
            // Any provider can give the headers, so a liar can't make that wait last.
            match has_more && has_time && lane.awaits_header.is_none() {
                true => lane.patience.run(context.situation, &mut context.shared.calls),
                false => lane.patience.stop(),
            }
            if has_more && has_time {
                awaited.push(provider.key);
                prompt += usize::from(
                    lane.failures == 0
                        && !lane.patience.has_run_out(LAGGARD_PATIENCE)
                        && (provider.heard_at.is_some() || findings.searched.is_empty()),
                );
            }
        }
        let is_whole = awaited.is_empty() && !findings.searched.is_empty();
        let is_seen = findings.is_seen || findings.searched.len() > prompt;
        if (is_seen, is_whole) != (findings.is_seen, findings.is_whole) {
            let was_whole = findings.was_whole || is_whole;
            context.wallet.note_older(OlderFindings { is_seen, is_whole, was_whole, ..findings });
        }
        context.wallet.progress_mut().awaited_for_older = awaited;
        prompt > 0
            && context.wallet.progress().rescanning_from().is_some()
            && context.waits_until(self.began + SEARCH_GRACE)
    }
}

impl Lane {
    fn is_free(&self, context: &mut Context) -> bool {
        let is_own = |(lane, call): (&_, &_)| *lane == context.provider && is_older(call);
        !self.has_lied
            && !context.shared.calls.iter().any(is_own)
            && !context.waits_until(self.paused_until.max(self.waste.rests_until()))
    }

    /// Asks the next question, or notes that the provider has been searched.
    fn ask(&mut self, blocks: &Range<u32>, headers: &OlderHeaders, context: &mut Context) {
        (self.helper, self.asked_at) = (self.next_helper(blocks, context), context.situation.now);
        while let Some(mut pass) = self.pass.take().or_else(|| self.next_pass(blocks, context)) {
            match pass.next_hit(context) {
                Some((height, fingerprints)) if self.helper.is_none() => {
                    prove(height, fingerprints, 0, 0, context)
                }
                // Only the whole block shows that a helper has left nothing out.
                Some((height, fingerprints)) => match headers.hash_at(height) {
                    Some(hash) => {
                        let call = Call::Block { block: BlockId { height, hash }, fingerprints };
                        ask(self.helper, Query::Block(hash), call, context);
                    }
                    None => self.awaits_header = Some(height),
                },
                None if pass.next < blocks.end => pass.look_up(blocks.end, self.helper, context),
                None => {
                    self.asked.extend(pass.asked);
                    continue;
                }
            }
            return self.pass = Some(pass);
        }
        let mut findings = findings(context);
        findings.searched.insert(context.provider);
        context.wallet.note_older(findings);
        self.asked.clear();
    }

    fn next_helper(&self, blocks: &Range<u32>, context: &Context) -> Option<Helper> {
        let signed = context.listed().commitment;
        let commitment = signed.filter(|it| self.wants_help && it.first <= blocks.start)?;
        let helpers = helpers(context);
        Some(Helper { key: helpers[self.turn.checked_rem(helpers.len())?], commitment })
    }

    /// A helper that fails hands back to the provider, so liars can't take a slow honest one's say.
    fn change_respondent(&mut self, has_failed: bool, now: Duration) {
        if has_failed || now > self.asked_at + SLOW_HELPER {
            self.wants_help = self.helper.is_none() || !has_failed;
            // The clock spreads wallets over the helpers.
            self.turn = match self.turn {
                0 => now.subsec_micros() as usize + 1,
                turn => turn + usize::from(self.helper.is_some()),
            };
        }
    }

    fn next_pass(&self, blocks: &Range<u32>, context: &Context) -> Option<Pass> {
        let watched = BTreeSet::from_iter(context.wallet.watched_older());
        let asked = Vec::from_iter(watched.difference(&self.asked).copied().take(MAX_PREFIXES));
        (!asked.is_empty()).then_some(Pass { asked, next: blocks.start, hits: BTreeMap::new() })
    }

    fn take_answers(&mut self, headers: &mut OlderHeaders, context: &mut Context) {
        let now = context.situation.now;
        while let Some((purpose, answer)) =
            context.shared.calls.take_answer_to(&context.provider, is_older)
        {
            let weight = Weight::of(&purpose, answer.as_ref());
            let is_of_pass = matches!(purpose, Purpose::Older(_));
            let outcome = self.take(purpose, answer, headers, context);
            if is_of_pass {
                self.change_respondent(outcome.is_err(), now);
                // The provider does not answer for what a helper sends.
                if self.helper.is_some() && outcome.is_err() {
                    continue;
                }
            }
            self.waste.add(if outcome.is_ok() { weight.junk } else { weight.all }, now);
            match outcome {
                Ok(()) => self.failures = 0,
                Err(Setback::Lied) => self.has_lied = true,
                Err(_) => {
                    self.paused_until = now + doubled(self.failures).min(IDLE_SEARCH);
                    self.failures += 1;
                }
            }
        }
    }

    fn take(
        &mut self,
        purpose: Purpose,
        answer: Option<Answer>,
        headers: &mut OlderHeaders,
        context: &mut Context,
    ) -> Outcome {
        match (purpose, answer, &mut self.pass) {
            (Purpose::Headers { last, asked_at }, Some(Answer::Headers(page)), _) => {
                // It rests as long as it took, so the quickest providers give the most.
                self.paused_until = 2 * context.situation.now - asked_at;
                return headers.take(last, &page);
            }
            (Purpose::Older(Call::Lookup { lookup, .. }), answer, Some(pass))
                if let Some(helper) = self.helper =>
            {
                let Proven { listing, end } = helper.proven(&lookup, answer)?;
                // The next pass asks about what a full opening had no room for.
                pass.asked.retain(|&fingerprint| fingerprint < end);
                pass.add(listing);
            }
            (Purpose::Older(Call::Block { block, fingerprints }), answer, Some(pass)) => {
                let known = context.wallet.fingerprints_at(block.height).len();
                take_block(block, answer, &fingerprints, headers, context)?;
                pass.hits.remove(&block.height);
                self.has_brought_news |= context.wallet.fingerprints_at(block.height).len() > known;
            }
            (
                Purpose::Older(Call::Lookup { lookup, goal, .. }),
                Some(Answer::Listing { listing, .. }),
                Some(pass),
            ) => {
                if lookup.is_overfilled_by(&listing) {
                    return Err(Setback::Lied);
                }
                if !lookup.is_met_by(&listing, goal) {
                    return Err(Setback::Lagging);
                }
                pass.add(listing);
            }
            (Purpose::Older(Call::Lookup { .. }), Some(Answer::Pruned { .. }), _) => {
                let mut findings = findings(context);
                if findings.pruned.insert(context.provider) {
                    context.wallet.note_older(findings);
                }
                return Err(Setback::Failed);
            }
            (
                Purpose::Older(Call::Proofs { height, fingerprints, from, replies }),
                Some(Answer::Proofs { header, proofs, next }),
                Some(pass),
            ) => {
                // All providers have the same blocks here, so none lists a hit that it can't prove.
                if !proofs.is_page(&fingerprints, from, next)
                    || proofs.transactions.is_empty()
                    || replies == MAX_PROOF_PAGES
                {
                    return Err(Setback::Lied);
                }
                let known = context.wallet.fingerprints_at(height).len();
                match (take_in((height, &header), proofs, headers, context)?, next) {
                    (false, _) => self.awaits_header = Some(height),
                    (true, None) => drop(pass.hits.remove(&height)),
                    (true, Some(from)) => prove(height, fingerprints, from, replies + 1, context),
                }
                self.has_brought_news |= context.wallet.fingerprints_at(height).len() > known;
            }
            _ => return Err(Setback::Failed),
        }
        self.patience.answered();
        Ok(())
    }
}

impl Pass {
    fn add(&mut self, listing: Listing) {
        self.next = listing.last.height + 1;
        for hit in listing.hits {
            if self.asked.binary_search(&hit.fingerprint).is_ok() {
                self.hits.entry(hit.height).or_default().insert(hit);
            }
        }
    }

    /// The lowest block with hits that the wallet's transactions don't explain.
    fn next_hit(&mut self, context: &Context) -> Option<(u32, Vec<Fingerprint>)> {
        while let Some((&height, hits)) = self.hits.first_key_value() {
            let known = context.wallet.fingerprints_at(height);
            let unexplained = hits.iter().filter(|hit| {
                let count = known.values().filter(|it| it.contains(&hit.fingerprint)).count();
                count < hit.count.max(1).into() || hit.count == MANY
            });
            let mut fingerprints = Vec::from_iter(unexplained.map(|hit| hit.fingerprint));
            fingerprints.dedup();
            if !fingerprints.is_empty() {
                return Some((height, fingerprints));
            }
            self.hits.pop_first();
        }
        None
    }

    /// Asks about the next of the blocks below height `end`.
    fn look_up(&mut self, end: u32, helper: Option<Helper>, context: &mut Context) {
        if helper.is_some() {
            self.asked.truncate(MAX_PROVEN_PREFIXES);
        }
        let (first, goal) = (self.next, end.min(self.next + LOOKUP_BLOCKS) - 1);
        let lookup = Lookup::new(first..=goal, goal + 1 - first, &self.asked);
        let call = Call::Lookup { lookup: lookup.clone(), asked: self.asked.clone(), goal };
        ask(helper, Helper::query(helper, lookup), call, context);
    }
}

fn ask(helper: Option<Helper>, query: Query, call: Call, context: &mut Context) {
    let respondent = helper.map_or(context.provider, |helper| helper.key);
    context.shared.calls.ask_instead(context.provider, respondent, query, Purpose::Older(call));
}

/// Gives the wallet a whole block's transactions with these sorted fingerprints.
pub(super) fn take_block(
    block: BlockId,
    answer: Option<Answer>,
    fingerprints: &[Fingerprint],
    headers: &OlderHeaders,
    context: &mut Context,
) -> Outcome {
    let Some(Answer::Block(raw)) = answer else { return Err(Setback::Failed) };
    let whole = Indexed::fetched(&raw, block.hash).ok_or(Setback::Failed)?;
    take_in((block.height, whole.header()), whole.all_proofs(fingerprints), headers, context)
        .map(drop)
}

/// Gives the wallet what it wants of a page of proofs. False if that needs further headers.
fn take_in(
    (height, header): (u32, &Header),
    proofs: Proofs,
    headers: &OlderHeaders,
    context: &mut Context,
) -> Result<bool, Setback> {
    let proven = proofs.verify(header).ok_or(Setback::Lied)?;
    // A stranger's transaction may have one of the wallet's fingerprints, and is worth no headers.
    if !proven.iter().any(|(tx, _)| context.wallet.concerns(*tx)) {
        return Ok(true);
    }
    let Some(hash) = headers.hash_at(height) else { return Ok(false) };
    if hash != header.block_hash() {
        return Err(Setback::Lied);
    }
    context.wallet.found_under(context.ledger, (height, header), proofs).ok_or(Setback::Failed)?;
    Ok(true)
}

fn prove(
    height: u32,
    fingerprints: Vec<Fingerprint>,
    from: u32,
    replies: usize,
    context: &mut Context,
) {
    let query = Query::Proofs { height, hash: None, fingerprints: fingerprints.clone(), from };
    context.ask(query, Purpose::Older(Call::Proofs { height, fingerprints, from, replies }));
}
