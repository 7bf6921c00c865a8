//! Reads the last few blocks whole if a witness has not vouched for them. That witness may be the only honest
//! provider, so its wait can't be shortened. But a block needs nobody's word.
//!
//! No longer gap is read, or one provider could make every wallet download the chain.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use kestrel_index::Name;
use kestrel_messages::Indexed;

use super::fetcher::Fetcher;
use super::turn::Turn;
use super::{Searcher, Wait};
use crate::limits::{
    IDLE_SEARCH, OVERDUE_ROOT, QUICK_BLOCKS, SHORT_GAP_BLOCKS, WHOLE_BLOCK_PATIENCE,
};
use crate::{Provider, Say, Witnesses};

/// When each of the last hour's blocks of a short gap was read.
#[derive(Default)]
pub(super) struct QuickBlocks(VecDeque<Duration>);

impl QuickBlocks {
    /// How long a witness may lack so many blocks before the wallet reads them.
    fn patience(
        &mut self,
        provider: &Provider,
        blocks: u32,
        is_outrun: bool,
        turn: &Turn,
    ) -> Duration {
        let (budget, period) = QUICK_BLOCKS;
        self.0.retain(|&read_at| turn.now < read_at + period);
        let is_quick = is_outrun
            && self.0.len() + blocks as usize <= budget
            && turn.now < turn.situation.attended_at + IDLE_SEARCH
            && !turn.situation.is_metered;
        match provider.heard_at {
            _ if !is_quick => WHOLE_BLOCK_PATIENCE,
            Some(_) => OVERDUE_ROOT,
            None => 2 * OVERDUE_ROOT,
        }
    }
}

impl Searcher {
    pub(super) fn read_gaps(&mut self, witnesses: &Witnesses, turn: &mut Turn) {
        let (tip, mut first_short) = (turn.tip(), u32::MAX);
        for provider @ Provider { key, .. } in turn.providers() {
            let (signer, reach) =
                (self.signers.entry(*key).or_default(), turn.allowed_by(key, witnesses));
            let is_long = tip.saturating_sub(reach) > SHORT_GAP_BLOCKS;
            if !is_long && witnesses.get(key).copied().is_some_and(Say::reaches_back) {
                signer.long_gap = Default::default();
            }
            let is_held = reach < tip
                && turn.is_wanted
                && !(signer.later.is_excused(provider) || turn.progress().lacks_next(key));
            let wait = (is_held && is_long).then(Wait::on_ledger);
            self.alarms.extend(signer.long_gap.read(wait, turn.situation));
            // The last blocks of a slow search are not overdue.
            let Some(since) = signer.short_gap.note(is_held && !is_long, turn) else { continue };
            let ahead = witnesses.keys().filter(|key| turn.cursor(key) > reach).count();
            let is_outrun = 2 * ahead >= witnesses.len();
            let due = since + self.quick_blocks.patience(provider, tip - reach, is_outrun, turn);
            self.alarms.push(due);
            if turn.now >= due {
                first_short = first_short.min(reach + 1);
            }
        }
        let count = read(first_short..=tip, &mut self.fetcher, turn);
        self.quick_blocks.0.extend(std::iter::repeat_n(turn.now, count));
        self.has_moved |= count > 0;
    }
}

/// Fetches the blocks, and takes in those that have come, in order. Gives their number.
fn read(heights: RangeInclusive<u32>, fetcher: &mut Fetcher, turn: &mut Turn) -> usize {
    let (mut count, mut is_next) = (0, true);
    for height in heights {
        let Some(block) = fetcher.block_at(height, turn) else { break };
        if turn.progress().read_whole.contains(&height) {
            continue;
        }
        // Relays fetch only what a signed root leads to.
        let roots = turn.providers().flat_map(|provider| &provider.roots);
        let roots = roots.filter(|root| {
            root.heights().contains(&height) && turn.ledger.contains(root.block) != Some(false)
        });
        let get = |root: &_| fetcher.objects.get(Name::Block(block), *root, turn.now);
        let raw = roots.map(get).last().and_then(Result::ok).filter(|_| is_next);
        let whole = raw.as_ref().and_then(|raw| Indexed::fetched(raw, block.hash));
        is_next = whole
            .is_some_and(|whole| turn.wallet.read_block(turn.ledger, height, &whole).is_some());
        turn.watch_anew();
        if is_next {
            turn.wallet.progress_mut().read_whole.insert(height);
            count += 1;
        }
    }
    count
}
