//! Reads the blocks before the genesis whole, for a provider that nobody can answer for.
//!
//! It goes up from the oldest. Whatever the wallet finds in them clears its [findings](OlderFindings),
//! so the reading begins again, and ends only once it has looked for everything in every block.

use std::ops::Range;
use std::time::Duration;

use kestrel_chain::BlockId;

use super::calls::Purpose;
use super::older::{OlderFindings, findings, helpers, take_block};
use super::older_headers::OlderHeaders;
use super::patience::Patience;
use super::{Context, doubled};
use crate::limits::{
    IDLE_SEARCH, MOST_WHOLE_BLOCKS, OLDER_BLOCK_PATIENCE, OLDER_PATIENCE, SEARCH_BACKOFF,
    SLOW_HELPER, WHOLE_BLOCK_CALLS,
};
use crate::query::Query;

#[derive(Default)]
pub(super) struct OlderBlocks {
    /// It runs while some provider has been searched, and the figures wait for another. Its time
    /// goes to the wallet's file now and then, since few laptops run for the whole wait.
    patience: Patience,
    /// Some while blocks are being read.
    place: Option<Place>,
    /// It picks the helper.
    turn: usize,
    /// When the helper last answered, or was first asked.
    since: Duration,
    /// Since a block last came.
    failures: u32,
    /// The blocks that have come since the last failure. As many more are asked for at once.
    streak: u32,
    paused_until: Duration,
}

#[derive(Clone, Copy)]
struct Place {
    /// The first block that is still to be read, and the same as the wallet's file has it.
    next: u32,
    noted: u32,
}

fn drop_calls(context: &mut Context) {
    context.shared.calls.retain(|_, call| !matches!(call, Purpose::OlderBlock(_)));
}

impl OlderBlocks {
    pub fn lacks_header(&self, headers: &OlderHeaders) -> bool {
        self.place.is_some_and(|place| headers.hash_at(place.next).is_none())
    }

    pub fn advance(&mut self, blocks: &Range<u32>, headers: &OlderHeaders, context: &mut Context) {
        self.take_answers(blocks, headers, context);
        let (mut findings, helpers) = (findings(context), helpers(context));
        match findings.is_whole() || helpers.is_empty() {
            true => self.patience.stop(),
            false => self.patience.run(context.situation, &mut context.shared.calls),
        }
        let time_left = self.time_left(blocks, &findings, context);
        if time_left != Some(Duration::ZERO) {
            if time_left.is_some() && self.patience.total() >= IDLE_SEARCH {
                findings.waited += std::mem::take(&mut self.patience).total();
                context.wallet.note_older(findings);
            }
            self.place = None;
            return drop_calls(context);
        }
        let first = findings.read_below.unwrap_or(blocks.start);
        let next = self.place.get_or_insert_with(|| note(first, blocks, context)).next;
        if helpers.is_empty() || context.waits_until(self.paused_until) {
            return;
        }
        let (helper, calls) = (helpers[self.turn % helpers.len()], &mut context.shared.calls);
        for height in next..blocks.end.min(next + WHOLE_BLOCK_CALLS.min(self.streak + 1)) {
            let Some(hash) = headers.hash_at(height) else { break };
            let block = BlockId { height, hash };
            if !calls.iter().any(|it| matches!(it.1, Purpose::OlderBlock(it) if *it == block)) {
                calls.ask(helper, Query::Block(hash), Purpose::OlderBlock(block));
                self.since = context.situation.now;
            }
        }
    }

    /// Until the blocks are read, or None if they are not to be. Every restored wallet goes back at once
    /// for a provider that joins or returns, so none reads many then.
    fn time_left(
        &self,
        blocks: &Range<u32>,
        findings: &OlderFindings,
        context: &Context,
    ) -> Option<Duration> {
        let left = blocks.end.saturating_sub(findings.read_below.unwrap_or(blocks.start));
        let wait = findings
            .read_below
            .map_or(OLDER_PATIENCE + OLDER_BLOCK_PATIENCE * left, |_| Duration::ZERO);
        let may_read = !findings.is_whole()
            && !findings.is_read
            && (left <= MOST_WHOLE_BLOCKS || !context.situation.is_metered && !findings.was_whole);
        may_read.then(|| wait.saturating_sub(findings.waited + self.patience.total()))
    }

    /// A block that has come early waits for those before it.
    fn take_answers(&mut self, blocks: &Range<u32>, headers: &OlderHeaders, context: &mut Context) {
        let now = context.situation.now;
        while let Some(Place { next, noted }) = self.place {
            let is_cleared = |context: &Context| findings(context).read_below != Some(noted);
            if is_cleared(context) {
                self.place = None;
                return drop_calls(context);
            }
            let is_next = |call: &_| matches!(call, Purpose::OlderBlock(it) if it.height == next);
            let mut providers = context.situation.providers.iter();
            let Some((Purpose::OlderBlock(block), answer)) =
                providers.find_map(|it| context.shared.calls.take_answer_to(&it.key, is_next))
            else {
                return;
            };
            let mut watched = context.wallet.watched_older();
            watched.sort_unstable();
            if take_block(block, answer, &watched, headers, context).is_err() {
                self.paused_until = now + doubled(self.failures).min(SEARCH_BACKOFF.end);
                (self.turn, self.failures, self.streak) = (self.turn + 1, self.failures + 1, 0);
                return drop_calls(context);
            }
            self.turn += usize::from(now > self.since + SLOW_HELPER);
            (self.since, self.failures, self.streak) = (now, 0, self.streak + 1);
            let next = next + 1;
            let is_to_note = next == blocks.end || next - noted == MOST_WHOLE_BLOCKS;
            self.place = Some(match is_to_note && !is_cleared(context) {
                true => note(next, blocks, context),
                false => Place { next, noted },
            });
        }
    }
}

fn note(next: u32, blocks: &Range<u32>, context: &mut Context) -> Place {
    let mut findings = findings(context);
    (findings.read_below, findings.is_read) = (Some(next), next >= blocks.end);
    context.wallet.note_older(findings);
    Place { next, noted: next }
}
