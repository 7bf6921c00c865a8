//! Whom a restore waits for in the blocks before the genesis, in which other software may have used its words.
//!
//! Those blocks are the lower part of the same tree. But no signing waits for them, and a provider has either
//! been searched for all of them or has not.

use std::ops::Range;
use std::time::Duration;

use kestrel_poll::Presence;

use super::Searcher;
use super::job::{Job, Word};
use super::turn::Turn;
use crate::limits::SEARCH_GRACE;
use crate::searched::Side;
use crate::{OlderFindings, Provider};

fn findings(turn: &Turn) -> OlderFindings {
    turn.wallet.older().map(|(_, findings)| findings.clone()).unwrap_or_default()
}

fn note(new: OlderFindings, turn: &mut Turn) {
    if new != findings(turn) {
        turn.wallet.note_older(new);
    }
}

impl Searcher {
    /// Says whether a restore is to wait a moment before it takes in later blocks. Its history then
    /// comes in the chain's order, and it ends with a total.
    pub(super) fn search_older(&mut self, turn: &mut Turn) -> bool {
        let Some((blocks, _)) = turn.wallet.older() else { return false };
        let found = findings(turn);
        let unsearched = turn.providers().filter(|it| !found.has_searched(&it.key));
        let jobs = self.jobs(unsearched, turn, |_, root| {
            let has_all = root.first <= blocks.start && root.block.height + 1 >= blocks.end;
            has_all.then_some(blocks.start)
        });
        let jobs = jobs.into_iter().map(|((root, first), signers)| Job {
            root,
            side: Side::Older,
            heights: first..=blocks.end - 1,
            lowest: first,
            signers,
            word: Word::Signers,
        });
        let waits = self.run_jobs(jobs, turn, |job, turn| {
            let mut found = findings(turn);
            found.searched.extend(&job.signers);
            note(found, turn);
        });
        let (mut awaited, mut prompt) = (Vec::new(), 0);
        for provider in turn.providers() {
            if let Some(is_prompt) =
                self.awaits_older(provider, &blocks, waits.get(&provider.key).copied(), turn)
            {
                awaited.push(provider.key);
                prompt += usize::from(is_prompt);
            }
        }
        turn.wallet.progress_mut().awaited_for_older = awaited;
        self.verify_older(blocks.start..=blocks.end - 1, turn);
        let found = findings(turn);
        let is_vouched = turn.providers().all(|it| it.is_blamed || found.has_searched(&it.key));
        let progress = turn.wallet.progress_mut();
        progress.sure.has_older |= is_vouched && (found.is_proven || !found.searched.is_empty());
        let is_whole = progress.awaited_for_older.is_empty() && progress.sure.has_older;
        let is_seen = found.is_seen || found.searched.len() > prompt;
        note(OlderFindings { is_seen, is_whole, ..found }, turn);
        let is_restoring = prompt > 0 && turn.progress().rescanning_from().is_some();
        let began = self.older_search.note(is_restoring, turn);
        began.is_some_and(|began| self.fetcher.calls.waits_until(began + SEARCH_GRACE, turn.now))
    }

    /// Some if the figures wait for the provider, and true if it still counts among those that answer.
    fn awaits_older(
        &mut self,
        provider: &Provider,
        blocks: &Range<u32>,
        wait: Option<super::Wait>,
        turn: &Turn,
    ) -> Option<bool> {
        let (found, alarms): (_, &mut Vec<Duration>) = (findings(turn), &mut self.alarms);
        let signer = self.signers.entry(provider.key).or_default();
        let is_searched = found.has_searched(&provider.key);
        let has_more = !is_searched
            && provider.may_answer()
            && !provider.is_blamed
            && signer.first_block(turn.now, alarms) <= blocks.start;
        alarms.extend(signer.older.note(!has_more, wait, provider, turn));
        if found.is_whole || is_searched {
            signer.older.patience = Default::default();
        }
        let has_time = signer.older.has_time(has_more && !found.is_whole, turn, alarms);
        let is_prompt = has_time && !signer.older.has_failed();
        signer.older.has_defaulted = has_more
            && (signer.older.has_defaulted
                || !has_time && !found.is_whole
                || signer.older.has_failed()
                || signer.older.is_excused(provider));
        let is_awaited = match provider.presence {
            _ if signer.older.has_defaulted && turn.progress().verified.has_older => false,
            Presence::Present => true,
            _ if signer.older.is_excused(provider) => is_prompt && wait.is_some(),
            // Coin that seems unspent waits even for a stuck provider, or a liar could hide its spend.
            _ if provider.heard_at.is_some() && turn.wallet.holds_older_coin() => true,
            Presence::Expected => !found.is_whole,
            Presence::Stuck | Presence::Lapsed => has_time,
        };
        (has_more && is_awaited).then_some(is_prompt)
    }
}
