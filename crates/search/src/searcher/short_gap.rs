//! Reads the newest blocks whole if a witness has not vouched for them. That witness may be the only honest
//! provider, so its wait can't be shortened. But a block needs nobody's word.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use kestrel_index::Name;
use kestrel_messages::Indexed;

use super::fetcher::Fetcher;
use super::turn::Turn;
use crate::Provider;
use crate::limits::{IDLE_SEARCH, OVERDUE_ROOT, QUICK_BLOCKS, WHOLE_BLOCK_PATIENCE};

/// When each of the last hour's blocks was read.
#[derive(Default)]
pub(super) struct ShortGap(VecDeque<Duration>);

impl ShortGap {
    /// How long a witness may lack these blocks before the wallet reads them.
    pub fn patience(
        &mut self,
        provider: &Provider,
        heights: &RangeInclusive<u32>,
        is_outrun: bool,
        turn: &Turn,
    ) -> Duration {
        let (blocks, (budget, period)) = (heights.clone().count(), QUICK_BLOCKS);
        self.0.retain(|&read_at| turn.now < read_at + period);
        let is_quick = is_outrun
            && self.0.len() + blocks <= budget
            && turn.now < turn.situation.attended_at + IDLE_SEARCH
            && !turn.situation.is_metered;
        match provider.heard_at {
            _ if !is_quick => WHOLE_BLOCK_PATIENCE,
            Some(_) => OVERDUE_ROOT,
            None => 2 * OVERDUE_ROOT,
        }
    }

    /// Fetches the blocks, and takes in those that have come, in order. Says whether any has.
    pub fn read(
        &mut self,
        heights: RangeInclusive<u32>,
        fetcher: &mut Fetcher,
        turn: &mut Turn,
    ) -> bool {
        let (mut has_read, mut is_next) = (false, true);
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
            let raw =
                roots.map(|root| fetcher.objects.get(Name::Block(block), *root, turn.now)).last();
            let whole = raw.and_then(Result::ok).filter(|_| is_next);
            let whole = whole.and_then(|raw| Indexed::fetched(&raw, block.hash));
            is_next = whole
                .is_some_and(|whole| turn.wallet.read_block(turn.ledger, height, &whole).is_some());
            turn.watch_anew();
            if is_next {
                turn.wallet.progress_mut().read_whole.insert(height);
                self.0.push_back(turn.now);
                has_read = true;
            }
        }
        has_read
    }
}
