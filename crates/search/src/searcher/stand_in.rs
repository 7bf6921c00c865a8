//! Searches for a provider that is heard and does not answer, by asking another, the *helper*.
//!
//! Nothing rests on the helper's word. A lookup must prove against the commitment that the overdue
//! provider has signed, and a whole block against its header. The provider's own lane goes on
//! meanwhile, so helpers that lie or stall can't take a slow honest provider's say.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use kestrel_chain::BlockId;
use kestrel_poll::Presence;

use super::calls::Purpose;
use super::laggard::Fork;
use super::pages::{NEAR_BLOCKS, Pages, watched};
use super::{Context, Outcome, Provider, Setback, Situation, doubled};
use crate::ProviderKey;
use crate::commitment::Commitment;
use crate::filter::Indexed;
use crate::limits::{
    COMMITMENT_PATIENCE, IDLE_SEARCH, LAPSE_PATIENCE, MANY_WHOLE_BLOCKS, OPENING_TRIES,
    REPORT_PATIENCE, SEARCH_BACKOFF, STAND_IN_PATIENCE, WHOLE_BLOCK_CALLS, WHOLE_BLOCK_PATIENCE,
};
use crate::query::{Answer, Query};

/// Who answers a lane's lookups in its provider's place, and what they must prove against.
#[derive(Clone, Copy)]
pub(super) struct Helper {
    pub key: ProviderKey,
    pub commitment: Commitment,
}

/// How one lane keeps up with the others.
#[derive(Default)]
pub(super) struct Pace {
    /// The height up to which the provider's own answers are complete.
    pub reach: u32,
    /// The height at which its filter has last matched, so that it was asked for proofs.
    pub matched_at: Option<u32>,
    /// A helper was quicker last time, and the provider has answered nothing since.
    pub is_quiet: bool,
    /// When whole blocks are due. None unless some witness is ahead.
    blocks_due: Option<Duration>,
    /// When proofs are due. It takes most witnesses to be ahead, so that a crowd which slows all
    /// providers does not add to their load.
    proofs_due: Option<Duration>,
    /// Since it fell behind.
    failed_openings: u32,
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
    /// The witnesses that are ahead of it.
    helpers: Vec<ProviderKey>,
    /// It stays until it fails, or liars would interrupt an honest one's every page.
    helper: Option<ProviderKey>,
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

fn is_long(context: &Context) -> bool {
    context.ledger.block().height.saturating_sub(context.cursor()) > MANY_WHOLE_BLOCKS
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

impl Pace {
    /// Whether the context's provider has had all its time, so that the wallet may read any block whole.
    fn are_blocks_due(&self, context: &mut Context) -> bool {
        let (listed, is_long) = (context.listed(), is_long(context));
        let further = match listed.commitment {
            None if is_long => COMMITMENT_PATIENCE,
            _ => Duration::ZERO,
        };
        // A provider that joins or returns would send every wallet over its whole past at once.
        let revisited = context.wallet.progress().revisited_blocks(&context.provider);
        // A provider that is down or late will lapse, which costs the others nothing. But a liar can
        // stay on the point of lapsing for ever.
        let due = self.blocks_due.map(|due| match listed.presence {
            Presence::Present => due,
            _ => due.max(context.situation.online_since) + LAPSE_PATIENCE,
        });
        revisited <= MANY_WHOLE_BLOCKS
            && !(is_long && context.situation.is_metered)
            && due.is_some_and(|due| !context.waits_until(due + further))
    }
}

impl StandIn {
    pub fn has_hit_at(&self, height: u32) -> bool {
        self.job.as_ref().is_some_and(|job| job.pages.has_hit_at(height))
    }

    /// Searches for the overdue provider that is furthest behind. It sets the context's provider.
    pub fn run(&mut self, context: &mut Context) {
        for absent in context.situation.providers.iter().filter(|it| !it.is_witness()) {
            self.paces.insert(absent.key, Pace::default());
        }
        let overdue = witnesses(context.situation).filter_map(|it| {
            context.provider = it.key;
            let is_new = self.job.as_ref().is_none_or(|job| job.provider != it.key);
            Some((context.cursor(), is_new, it.key, self.helpers_if_overdue(context)?))
        });
        let next = overdue.min();
        if next.as_ref().is_none_or(|(_, is_new, ..)| *is_new) && self.job.take().is_some() {
            context.shared.calls.retain(|_, call| !call.is_stand_in());
        }
        let Some((_, _, provider, helpers)) = next else { return };
        // The clock spreads wallets over the helpers.
        let turn = context.situation.now.subsec_micros() as usize;
        let job = self.job.get_or_insert_with(|| Job { provider, turn, ..Job::default() });
        (context.provider, job.helpers) = (provider, helpers);
        let pace = self.paces.entry(provider).or_default();
        if job.advance(pace, context).is_err() {
            job.fail(pace, context);
        }
    }

    /// The witnesses that are ahead of the context's provider, once it has had its time.
    fn helpers_if_overdue(&mut self, context: &mut Context) -> Option<Vec<ProviderKey>> {
        // Its times stand, or it could start them again by claiming to have pruned one more block.
        if context.wallet.progress().lacks_next(&context.provider) {
            return None;
        }
        let (situation, now) = (context.situation, context.situation.now);
        // During a catch-up, providers' listings end at their own tips.
        let level = self.paces[&context.provider].reach.saturating_add(if context.is_ready {
            0
        } else {
            NEAR_BLOCKS
        });
        let may_lag = context.is_wanted && self.paces.values().any(|pace| pace.reach > level);
        let ahead = witnesses(situation)
            .map(|it| it.key)
            .filter(|key| may_lag && self.paces[key].reach > level);
        let ahead = Vec::from_iter(ahead);
        let pace = self.paces.get_mut(&context.provider)?;
        if ahead.is_empty() {
            pace.failed_openings = 0;
        }
        let spread = WHOLE_BLOCK_PATIENCE * (now.subsec_micros() % 1_000) / 1_000;
        pace.blocks_due = (!ahead.is_empty())
            .then(|| pace.blocks_due.unwrap_or(now + WHOLE_BLOCK_PATIENCE + spread));
        // A provider that joins or returns is far behind in every wallet at the same moment.
        let is_back = context.is_ready
            && context.wallet.progress().front().saturating_sub(level) > NEAR_BLOCKS;
        let patience = match pace.is_quiet {
            true => Duration::ZERO,
            false if is_back => STAND_IN_PATIENCE + spread,
            false => STAND_IN_PATIENCE,
        };
        let is_outrun = 2 * ahead.len() >= witnesses(situation).count();
        pace.proofs_due = is_outrun.then(|| pace.proofs_due.unwrap_or(now + patience));
        let further = context.listed().heard_at.map_or(REPORT_PATIENCE, |_| Duration::ZERO);
        let dues =
            [pace.blocks_due, pace.proofs_due.map(|due| due + further)].into_iter().flatten();
        dues.clone().filter(|due| *due > now).for_each(|due| context.shared.calls.wake_at(due));
        (dues.min()? <= now).then_some(ahead)
    }
}

impl Job {
    fn advance(&mut self, pace: &Pace, context: &mut Context) -> Outcome {
        let now = context.situation.now;
        if now < self.paused_until {
            context.shared.calls.wake_at(self.paused_until);
            return Ok(());
        }
        let helper = *self.helper.get_or_insert(self.helpers[self.turn % self.helpers.len()]);
        context.helper = self.commitment.map(|commitment| Helper { key: helper, commitment });
        while let Some((call, answer)) = next_answer(context) {
            match call {
                Purpose::HelpedPages(call) => self.pages.take(call, answer, context)?,
                Purpose::Block(block) => {
                    self.read_block(block, answer, context).ok_or(Setback::Failed)?
                }
                _ => {}
            }
        }
        // A provider goes back whenever it says that it has its pruned blocks again.
        if context.is_ready {
            let read = context.wallet.progress().read_whole_after(context.cursor());
            self.pass(context.cursor(), read, |_| true, context);
        }
        let (next, is_last_resort) = (context.cursor() + 1, pace.are_blocks_due(context));
        // Helpers that fail to open their own commitment are busy, and whole blocks would cost them more.
        let (situation, listed) = (context.situation, context.listed());
        let is_own = |it: &Provider| it.key == helper && it.commitment == listed.commitment;
        let is_busy =
            witnesses(situation).any(is_own) && situation.is_common(listed, |it| it.commitment);
        let is_hopeless = pace.failed_openings >= OPENING_TRIES && !is_busy;
        if !(is_last_resort && is_hopeless) && self.look_up(helper, context)? {
            return Ok(());
        }
        // A filter of the provider's own could match in every wallet, and send them all to the helpers at once.
        let is_match = pace.matched_at == Some(next) && situation.is_common(listed, |it| it.annex);
        if (is_match || is_last_resort) && context.is_ready && context.cursor() < next {
            let count = if is_last_resort { WHOLE_BLOCK_CALLS.min(self.streak + 1) } else { 1 };
            ask_for_blocks(next..next + count, helper, context);
        }
        Ok(())
    }

    /// Says whether lookups are under way.
    fn look_up(&mut self, key: ProviderKey, context: &mut Context) -> Result<bool, Setback> {
        let before = context.cursor();
        let covers = |it: &Commitment| (it.first..=it.last).contains(&(before + 1));
        self.commitment = self.commitment.or(context.listed().commitment.filter(covers));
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
                context.wallet.progress_mut().remember_whole_block(block.height);
                self.streak += 1;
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
        for provider in witnesses(context.situation).filter(|it| holds(it)) {
            if (from..to).contains(&context.wallet.progress().cursor(&provider.key)) {
                context.wallet.passed(provider.key, to);
            }
        }
        if to > from {
            self.failures = 0;
        }
    }

    fn fail(&mut self, pace: &mut Pace, context: &mut Context) {
        context.shared.calls.retain(|_, call| !call.is_stand_in());
        // One provider can put every restore into a long search, and the ration serves few.
        let longest = match self.commitment {
            None if is_long(context) => IDLE_SEARCH,
            _ => SEARCH_BACKOFF.end,
        };
        pace.failed_openings += u32::from(self.commitment.take().is_some());
        (self.pages, self.helper, self.turn) = (Pages::default(), None, self.turn + 1);
        self.paused_until = context.situation.now + (doubled(2 * self.failures) / 4).min(longest);
        (self.failures, self.streak) = (self.failures + 1, 0);
        context.shared.calls.wake_at(self.paused_until);
    }
}
