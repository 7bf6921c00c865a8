//! Searches for a provider that is heard and does not answer, by asking another, the *helper*.
//!
//! Nothing rests on the helper's word. A lookup must prove against the commitment that the overdue
//! provider has signed, and a whole block against its header. The provider's own lane goes on
//! meanwhile, so helpers that lie or stall can't take a slow honest provider's say.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use kestrel_chain::BlockId;

use super::calls::Purpose;
use super::laggard::Fork;
use super::pace::{Field, Pace, is_near};
use super::pages::{NEAR_BLOCKS, Pages, watched};
use super::{Context, Outcome, Provider, Setback, Situation, doubled};
use crate::commitment::{Commitment, Proven};
use crate::filter::Indexed;
use crate::limits::{
    FAILED_HELPER_REST, LONGEST_REST_AFTER, SEARCH_BACKOFF, SLOW_HELPER, WHOLE_BLOCK_CALLS,
};
use crate::lookup::Lookup;
use crate::query::{Answer, Query};
use crate::{ProviderKey, Witnesses};

/// Who answers a lane's lookups in its provider's place, and what they must prove against.
#[derive(Clone, Copy)]
pub(super) struct Helper {
    pub key: ProviderKey,
    pub commitment: Commitment,
}

impl Helper {
    /// How a lookup is put to a helper, or to the provider itself.
    pub fn query(helper: Option<Self>, lookup: Lookup) -> Query {
        match helper {
            Some(helper) => Query::Opening(helper.commitment, lookup),
            None => Query::Lookup(lookup),
        }
    }

    /// What its answer to a lookup proves.
    pub fn proven(&self, lookup: &Lookup, answer: Option<Answer>) -> Result<Proven, Setback> {
        let Some(Answer::Opening(opening)) = answer else { return Err(Setback::Failed) };
        let proven = opening.verify(self.commitment, lookup);
        proven.filter(|it| lookup.is_met_by(&it.listing, lookup.first)).ok_or(Setback::Failed)
    }
}

/// It serves one lane at a time, and what it proves counts for all that have committed to the same.
#[derive(Default)]
pub(super) struct StandIn {
    pub paces: BTreeMap<ProviderKey, Pace>,
    job: Option<Job>,
}

#[derive(Default)]
struct Job {
    provider: ProviderKey,
    /// The witnesses that are ahead of it, and have its next block.
    helpers: Vec<ProviderKey>,
    /// The one that is asked, and when it last answered or was first asked.
    helper: Option<(ProviderKey, Duration)>,
    /// When each helper last failed, and how often before that since it last answered.
    failed_at: BTreeMap<ProviderKey, (Duration, u32)>,
    turn: usize,
    pages: Pages,
    /// The one that the pages were begun with.
    commitment: Option<Commitment>,
    /// Since the provider last moved on.
    failures: u32,
    /// The whole blocks that have come since the last failure. As many more are asked for at once, so
    /// a line that is too slow for several still gets them one by one.
    streak: u32,
    paused_until: Duration,
}

fn witnesses(situation: &Situation) -> impl Iterator<Item = &Provider> {
    situation.providers.iter().filter(|it| it.is_witness())
}

/// A block that has come early waits for those before it.
fn next_answer(context: &mut Context) -> Option<(Purpose, Option<Answer>)> {
    let next = context.cursor() + 1;
    context.shared.calls.take_answer_to(&context.provider, |call| match call {
        Purpose::Block(block) => block.height <= next,
        other => other.is_stand_in(),
    })
}

/// Leaves one call open for each of the ledger's blocks at these heights, and for no other block.
fn ask_for_blocks(heights: Range<u32>, helper: ProviderKey, context: &mut Context) {
    let (ledger, calls) = (context.ledger, &mut context.shared.calls);
    let blocks =
        heights.map_while(|height| Some(BlockId { height, hash: ledger.hash_at(height)? }));
    let blocks = Vec::from_iter(blocks);
    calls.retain(|_, call| !matches!(call, Purpose::Block(it) if !blocks.contains(it)));
    for block in blocks {
        if !calls.iter().any(|(_, call)| matches!(call, Purpose::Block(it) if *it == block)) {
            calls.ask_instead(
                context.provider,
                helper,
                Query::Block(block.hash),
                Purpose::Block(block),
            );
        }
    }
}

/// Whether the context's provider asks for proofs of its next block, by a filter that most have signed.
/// A filter of its own could match in every wallet, and send them all to the helpers at once.
fn has_common_match(pace: &Pace, context: &Context) -> bool {
    context.is_ready
        && pace.matched_at == Some(context.cursor() + 1)
        && context.situation.is_common(context.listed(), |it| it.annex)
}

impl StandIn {
    pub fn has_hit_at(&self, height: u32) -> bool {
        self.job.as_ref().is_some_and(|job| job.pages.has_hit_at(height))
    }

    /// Reviews each provider's pace, and searches for the overdue one that is furthest behind. It sets
    /// the context's provider, and names those that have been convicted of a false index.
    pub fn run(&mut self, awaited: &Witnesses, context: &mut Context) -> Vec<ProviderKey> {
        let (mut convicted, mut overdue) = (Vec::new(), Vec::new());
        for &Provider { key, .. } in &context.situation.providers {
            (context.provider, context.helper) = (key, None);
            let field = self.field(awaited, context);
            let is_served = self.job.as_ref().is_some_and(|job| job.provider == key);
            let pace = self.paces.entry(key).or_default();
            convicted.extend(pace.review(&field, context));
            // The job outlasts a claim to have pruned one more block, which would otherwise start it again.
            let is_able = is_served || !context.wallet.progress().lacks_next(&key);
            let has_work = is_served && self.job.as_ref().is_some_and(|it| it.commitment.is_some())
                || !is_near(context) && pace.commitment(context).is_some()
                || has_common_match(pace, context);
            if pace.needs_stand_in(&field, context)
                && is_able
                && (has_work || pace.are_blocks_due(context))
            {
                let (mut helpers, cursor) = (field.ahead, context.cursor());
                helpers.retain(|it| context.wallet.progress().may_have(it, cursor + 1));
                overdue.extend((!helpers.is_empty()).then_some((cursor, !is_served, key, helpers)));
            }
        }
        let next = overdue.into_iter().min();
        if next.as_ref().is_none_or(|(_, is_new, ..)| *is_new) && self.job.take().is_some() {
            context.shared.calls.retain(|_, call| !call.is_stand_in());
        }
        let Some((_, _, provider, helpers)) = next else { return convicted };
        // The clock spreads wallets over the helpers.
        let turn = context.situation.now.subsec_micros() as usize;
        let job = self.job.get_or_insert_with(|| Job { provider, turn, ..Job::default() });
        (context.provider, job.helpers) = (provider, helpers);
        let pace = self.paces.entry(provider).or_default();
        if job.advance(pace, context).is_err() {
            job.fail(pace, context);
        }
        convicted
    }

    /// Nobody counts as ahead of a provider that holds nothing back.
    fn field(&self, awaited: &Witnesses, context: &Context) -> Field {
        let (situation, progress) = (context.situation, context.wallet.progress());
        let is_holding = context.is_wanted
            && (awaited.contains(&context.provider)
                || awaited.stuck.get(&context.provider).is_some_and(|&it| context.cursor() < it));
        // During a catch-up, providers' listings end at their own tips.
        let slack = if context.is_ready { 0 } else { NEAR_BLOCKS };
        let level = self.paces[&context.provider].reach.saturating_add(slack);
        let ahead = witnesses(situation).map(|it| it.key);
        let ahead = Vec::from_iter(ahead.filter(|key| is_holding && self.paces[key].reach > level));
        // Pruned providers can't go on until the one with the older blocks has been searched.
        let pruned = situation.providers.iter().filter(|it| progress.lacks_next(&it.key));
        let is_sole = is_holding && 2 * pruned.count() > situation.providers.len();
        Field {
            is_outrun: 2 * ahead.len() >= witnesses(situation).count(),
            is_waiting: !ahead.is_empty() || is_sole && !progress.lacks_next(&context.provider),
            ahead,
        }
    }
}

impl Job {
    fn advance(&mut self, pace: &Pace, context: &mut Context) -> Outcome {
        let now = context.situation.now;
        if context.waits_until(self.paused_until) {
            return Ok(());
        }
        let first = (self.helpers[self.turn % self.helpers.len()], now);
        let (mut helper, since) = *self.helper.get_or_insert(first);
        context.helper = self.commitment.map(|commitment| Helper { key: helper, commitment });
        let mut has_answered = false;
        while let Some((call, answer)) = next_answer(context) {
            match call {
                Purpose::HelpedPages(call) => self.pages.take(call, answer, context)?,
                Purpose::Block(block) => {
                    self.read_block(block, answer, context).ok_or(Setback::Failed)?
                }
                _ => {}
            }
            has_answered = true;
        }
        if has_answered {
            self.failed_at.remove(&helper);
            helper = if now - since > SLOW_HELPER { self.relieve(helper, now) } else { helper };
            self.helper = Some((helper, now));
        }
        if pace.are_blocks_due(context) {
            (self.pages, self.commitment) = Default::default();
            context.drop_calls(|call| matches!(call, Purpose::HelpedPages(_)));
        } else if self.look_up(helper, pace, context)? {
            return Ok(());
        }
        // A provider goes back whenever it says that it has its pruned blocks again.
        if context.is_ready {
            let read = context.wallet.progress().read_whole_after(context.cursor());
            self.pass(context.cursor(), read, |_| true, context);
        }
        let (next, are_due) = (context.cursor() + 1, pace.are_blocks_due(context));
        if are_due || has_common_match(pace, context) {
            let count = if are_due { WHOLE_BLOCK_CALLS.min(self.streak + 1) } else { 1 };
            ask_for_blocks(next..next + count, helper, context);
        }
        Ok(())
    }

    /// The helper that goes on with the pages of a slow one. Those that have just failed are passed
    /// over, or liars would interrupt a slow honest helper's every page.
    fn relieve(&mut self, slow: ProviderKey, now: Duration) -> ProviderKey {
        let is_rested = |key: &ProviderKey| {
            self.failed_at
                .get(key)
                .is_none_or(|&(at, repeats)| now - at >= FAILED_HELPER_REST * 4u32.pow(repeats))
        };
        let others =
            Vec::from_iter(self.helpers.iter().filter(|key| **key != slow && is_rested(key)));
        self.turn += 1;
        others.get(self.turn % others.len().max(1)).map_or(slow, |key| **key)
    }

    /// Says whether lookups are under way.
    fn look_up(
        &mut self,
        key: ProviderKey,
        pace: &Pace,
        context: &mut Context,
    ) -> Result<bool, Setback> {
        let before = context.cursor();
        self.commitment = self.commitment.or(pace.commitment(context));
        let Some(commitment) = self.commitment else { return Ok(false) };
        context.helper = Some(Helper { key, commitment });
        self.pages.advance(&mut Fork::default(), context)?;
        self.pass(before, context.cursor(), |it| it.commitment == Some(commitment), context);
        self.commitment.take_if(|_| self.pages.is_idle(context));
        Ok(self.commitment.is_some())
    }

    /// None if the answer is not that block.
    fn read_block(
        &mut self,
        block: BlockId,
        answer: Option<Answer>,
        context: &mut Context,
    ) -> Option<()> {
        let Answer::Block(raw) = answer? else { return None };
        let (whole, mut asked) = (Indexed::fetched(&raw, block.hash)?, Vec::new());
        // What the block shows may make the wallet watch more, or set its search back.
        while context.is_ready
            && context.cursor() + 1 == block.height
            && context.ledger.contains(block)?
        {
            let watched = watched(block.height, context);
            if watched.iter().all(|it| asked.binary_search(it).is_ok()) {
                self.streak += 1;
                context.wallet.progress_mut().remember_whole_block(block.height);
                self.pass(block.height - 1, block.height, |_| true, context);
                break;
            }
            context.wallet.found(context.ledger, block, whole.all_proofs(&watched))?;
            asked = watched;
        }
        Some(())
    }

    /// Counts the blocks above `from`, up to `to`, as searched with each witness that they hold for.
    fn pass(
        &mut self,
        from: u32,
        to: u32,
        holds: impl Fn(&Provider) -> bool,
        context: &mut Context,
    ) {
        let is_meant = |it: &&Provider| it.key == self.provider || it.is_witness() && holds(it);
        for provider in context.situation.providers.iter().filter(is_meant) {
            if (from..to).contains(&context.wallet.progress().cursor(&provider.key)) {
                context.wallet.passed(provider.key, to);
            }
        }
        if to > from {
            self.failures = 0;
        }
    }

    fn fail(&mut self, pace: &mut Pace, context: &mut Context) {
        let now = context.situation.now;
        context.shared.calls.retain(|_, call| !call.is_stand_in());
        if let Some(commitment) = self.commitment.take() {
            pace.opening_failed(commitment);
            context.shared.calls.wake_at(now);
        }
        if let Some((helper, _)) = self.helper.take() {
            let repeats = self.failed_at.get(&helper).map_or(0, |(_, repeats)| repeats + 1);
            self.failed_at.insert(helper, (now, repeats.min(LONGEST_REST_AFTER)));
        }
        (self.pages, self.turn) = (Pages::default(), self.turn + 1);
        self.paused_until = now + (doubled(2 * self.failures) / 4).min(SEARCH_BACKOFF.end);
        (self.failures, self.streak) = (self.failures + 1, 0);
        context.shared.calls.wake_at(self.paused_until);
    }
}
