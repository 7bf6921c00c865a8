//! How long the shown block counts as recent. An old tip is not current, however freshly it is
//! signed.
//!
//! The age comes from the time in the block's header, which no provider can change. Frozen
//! providers can set their clocks back, though, so their clocks never overrule the node's about a
//! block that was there before it looked, unless that builds on one which it saw arrive lately.

use std::time::Duration;

use kestrel_chain::{BlockId, Chain};
use serde::{Deserialize, Serialize};

use super::roster::Roster;
use crate::Now;
use crate::limits::MINER_CLOCK_SLACK;

/// A block that came while the node followed the chain, and that the providers' clocks called recent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecentBlock {
    pub block: BlockId,
    /// When it becomes old, in Unix seconds by the node's own clock.
    pub until_unix: u64,
}

pub(super) struct TipAge {
    /// A chain with no block for this long may be frozen.
    quiet: Duration,
    /// The last new block that the node showed, and when. A replay shows old ones again.
    newest: Option<Chain>,
    shown_at: Duration,
    /// Until when the providers' clocks make that block recent.
    vouched_until: Option<Duration>,
    /// The last block that came as the node followed, and until when their clocks made it recent.
    followed: Option<(BlockId, Duration)>,
    unsaved: Option<RecentBlock>,
}

/// The latest time in the newest three headers, so that one miner's slow clock changes nothing.
fn mined_at(block: &Chain) -> Duration {
    let times = block.iter().take(3).map(|block| block.header().time);
    Duration::from_secs(times.max().unwrap_or_default().into())
}

/// The time that most of the roster's clocks have not passed. None unless most are credible.
fn providers_clock(now: Duration, roster: &Roster) -> Option<Duration> {
    let credible = roster.iter().filter(|(_, watch)| watch.is_credible(now));
    let mut clocks: Vec<_> = credible.filter_map(|(_, watch)| watch.clock(now)).collect();
    clocks.sort_unstable();
    clocks.get(roster.ids().len() / 2).copied()
}

impl TipAge {
    pub fn new(now: Now, quiet: Duration, kept: Option<RecentBlock>) -> Self {
        let followed = kept.and_then(|RecentBlock { block, until_unix }| {
            let left = Duration::from_secs(until_unix).saturating_sub(now.unix);
            // No block is given longer, so the clock has been set back and says nothing of this one.
            (left <= quiet).then(|| (block, now.elapsed + left))
        });
        let (newest, shown_at, vouched_until, unsaved) = Default::default();
        Self { quiet, newest, shown_at, vouched_until, followed, unsaved }
    }

    pub fn take_unsaved(&mut self) -> Option<RecentBlock> {
        self.unsaved.take()
    }

    /// How much longer a block is recent by a clock that reads `clock` now.
    fn time_left(&self, block: &Chain, clock: Duration) -> Duration {
        (mined_at(block) + self.quiet + MINER_CLOCK_SLACK).saturating_sub(clock)
    }

    /// `is_next` says that the node was following the chain when this block came.
    pub fn on_shown(&mut self, time: Now, block: &Chain, roster: &Roster, is_next: bool) {
        if self.newest.as_ref().is_some_and(|newest| newest.contains(block.id())) {
            return;
        }
        let now = time.elapsed;
        (self.newest, self.shown_at, self.vouched_until) = (Some(block.clone()), now, None);
        if let Some(clock) = providers_clock(now, roster).filter(|_| is_next) {
            let left = self.time_left(block, clock).min(self.quiet);
            (self.followed, self.vouched_until) =
                (Some((block.id(), now + left)), Some(now + left));
            let recent =
                RecentBlock { block: block.id(), until_unix: (time.unix + left).as_secs() };
            self.unsaved = (time.unix > clock + MINER_CLOCK_SLACK).then_some(recent);
        }
    }

    /// Has the providers' clocks speak for the shown block, as soon as most of them are heard.
    /// A start or a wake never moves the deadline, and those clocks must still agree with it.
    pub fn consult(&mut self, now: Duration, block: &Chain, roster: &Roster) {
        if self.vouched_until.is_none()
            && let Some((_, until)) = self.followed.filter(|(it, _)| block.contains(*it))
            && let Some(clock) = providers_clock(now, roster)
        {
            self.vouched_until = Some(until.min(now + self.time_left(block, clock)));
        }
    }

    /// The elapsed time from which the block is too old.
    pub fn recent_until(&self, now: Now, block: &Chain, roster: &Roster) -> Duration {
        let mut clock = now.unix;
        if clock + MINER_CLOCK_SLACK < mined_at(block) {
            // The node's clock is slow, and would call any block recent. It takes the providers'
            // earliest, so that liars can't make the block look old.
            let earliest = roster.current().filter_map(|watch| watch.clock(now.elapsed)).min();
            clock = clock.max(earliest.unwrap_or_default());
        }
        let by_header = now.elapsed + self.time_left(block, clock);
        by_header.max(self.vouched_until.unwrap_or_default()).min(self.shown_at + self.quiet)
    }
}
