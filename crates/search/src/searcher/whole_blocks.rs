//! Reads blocks whole if a witness has not vouched for them. That witness may be the only honest provider, so
//! its wait can't be shortened. But a block needs nobody's word.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use kestrel_index::Name;
use kestrel_messages::{Indexed, Route};

use super::fetcher::Fetcher;
use super::patience::Patience;
use super::turn::Turn;
use super::{Searcher, Wait};
use crate::limits::{
    BUILD_PATIENCE, BUILD_TIME_PER_BLOCK, IDLE_SEARCH, LONG_GAP_BATCH, LONG_GAP_RATION,
    METERED_GAP_BLOCKS, OVERDUE_ROOT, QUICK_BLOCKS, SHORT_GAP_BLOCKS, WHOLE_BLOCK_PATIENCE,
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

/// What one provider's long gap has cost. Monitors end most such waits in seconds, and a build in minutes. So the
/// wallet begins slowly, and its cost grows with the time that it has already lost.
#[derive(Default)]
pub(super) struct LongGap {
    /// It stands while the provider is away, so no liar gains by coming and going.
    held: Patience,
    bytes: usize,
    /// The blocks that are being read. The ration is checked only between batches, so none is fetched in vain.
    batch: Option<RangeInclusive<u32>>,
}

impl LongGap {
    pub fn held(&self) -> Duration {
        self.held.total()
    }

    /// Which of the blocks that the provider `lacks` to read now.
    fn batch(&mut self, lacks: RangeInclusive<u32>, turn: &Turn) -> Option<RangeInclusive<u32>> {
        let (first, last, blocks) = (*lacks.start(), *lacks.end(), lacks.size_hint().0 as u32);
        let overdue = self.held.total().checked_sub(WHOLE_BLOCK_PATIENCE)?;
        let (at_first, doubling) = LONG_GAP_RATION;
        let ration = at_first as f64 * overdue.div_duration_f64(doubling).exp2();
        // A total that has been taken back is missed more than one that is late.
        let new = blocks.min(last.saturating_sub(turn.progress().once_whole()));
        let build_time =
            (BUILD_PATIENCE.start + BUILD_TIME_PER_BLOCK * new).min(BUILD_PATIENCE.end);
        let may_read = (new == 0 || overdue >= build_time)
            && (self.bytes as f64) < ration
            && (blocks <= METERED_GAP_BLOCKS || !turn.situation.is_metered);
        self.batch.take_if(|batch| !batch.contains(&first));
        if self.batch.is_none() && may_read {
            self.batch = Some(first..=last.min(first + LONG_GAP_BATCH - 1));
        }
        self.batch.clone()
    }
}

impl Searcher {
    pub(super) fn read_gaps(&mut self, witnesses: &Witnesses, turn: &mut Turn) {
        let (tip, mut first_short, mut batches) = (turn.tip(), u32::MAX, BTreeMap::new());
        for provider @ Provider { key, .. } in turn.providers() {
            let (signer, reach) =
                (self.signers.entry(*key).or_default(), turn.allowed_by(key, witnesses));
            // A gap that has been begun is read to its end.
            let spared = if signer.long_gap.bytes > 0 { 0 } else { SHORT_GAP_BLOCKS };
            let is_long = tip.saturating_sub(reach) > spared;
            if !is_long && witnesses.get(key).copied().is_some_and(Say::reaches_back) {
                signer.long_gap = LongGap::default();
            }
            let is_held = reach < tip
                && turn.is_wanted
                && !(signer.later.is_excused(provider) || turn.progress().lacks_next(key));
            let wait = (is_held && is_long).then(Wait::on_ledger);
            self.alarms.extend(signer.long_gap.held.read(wait, turn.situation));
            if wait.is_some() {
                let own =
                    provider.roots.first().map(|root| root.first).filter(|&it| it > reach + 1);
                let last = own.map_or(tip, |first| tip.min(first - 1));
                batches.extend(signer.long_gap.batch(reach + 1..=last, turn).map(|it| (*key, it)));
            }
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
        let short = read(first_short..=tip, Route::Signer, &mut self.fetcher, turn);
        self.quick_blocks.0.extend(short.iter().map(|_| turn.now));
        self.has_moved |= !short.is_empty();
        for (key, batch) in batches {
            // The whole fleet may want these at once, so no provider is dialled for them.
            let sizes = read(batch, Route::Header, &mut self.fetcher, turn);
            self.signers.entry(key).or_default().long_gap.bytes += sizes.iter().sum::<usize>();
            self.has_moved |= !sizes.is_empty();
        }
    }
}

/// Fetches the blocks, and takes in those that have come, in order. Gives the bytes of each.
fn read(
    heights: RangeInclusive<u32>,
    route: Route,
    fetcher: &mut Fetcher,
    turn: &mut Turn,
) -> Vec<usize> {
    let (mut sizes, mut is_next) = (Vec::new(), true);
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
        let get = |root: &_| fetcher.objects.get_by(route, Name::Block(block), *root, turn.now);
        let raw = roots.map(get).last().and_then(Result::ok).filter(|_| is_next);
        let whole = raw.as_ref().and_then(|raw| Indexed::fetched(raw, block.hash));
        is_next = whole
            .is_some_and(|whole| turn.wallet.read_block(turn.ledger, height, &whole).is_some());
        turn.watch_anew();
        if is_next {
            turn.wallet.progress_mut().read_whole.insert(height);
            sizes.extend(raw.map(|raw| raw.len()));
        }
    }
    sizes
}
