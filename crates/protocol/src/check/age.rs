//! How long the shown block counts as recent. An old tip is not current, however freshly it is
//! signed.
//!
//! The age comes from the time in the block's header, which no provider can change. Frozen
//! providers can set their clocks back, though, so their clocks never overrule the node's about a
//! block that was there before it looked.

use std::time::Duration;

use kestrel_chain::Chain;

use super::roster::Roster;
use crate::Now;
use crate::limits::MINER_CLOCK_SLACK;

pub(super) struct TipAge {
    /// A chain with no block for this long may be frozen.
    quiet: Duration,
    /// The last new block that the node showed, and when. A replay shows old ones again.
    newest: Option<Chain>,
    shown_at: Duration,
    /// Until when the providers' clocks call the block recent, if it came as the node followed.
    vouched_until: Duration,
}

/// The latest time in the newest three headers, so that one miner's slow clock changes nothing.
fn mined_at(block: &Chain) -> Duration {
    let times = block.iter().take(3).map(|block| block.header().time);
    Duration::from_secs(times.max().unwrap_or_default().into())
}

impl TipAge {
    pub fn new(quiet: Duration) -> Self {
        Self { quiet, newest: None, shown_at: Duration::ZERO, vouched_until: Duration::ZERO }
    }

    /// How much longer a block is recent by a clock that reads `clock` now.
    fn time_left(&self, block: &Chain, clock: Duration) -> Duration {
        (mined_at(block) + self.quiet + MINER_CLOCK_SLACK).saturating_sub(clock)
    }

    /// `is_next` says that the node was following the chain when this block came.
    pub fn on_shown(&mut self, now: Duration, block: &Chain, roster: &Roster, is_next: bool) {
        if self.newest.as_ref().is_some_and(|newest| newest.contains(block.id())) {
            return;
        }
        self.newest = Some(block.clone());
        let credible = roster.iter().filter(|(_, watch)| watch.is_credible(now));
        let mut clocks: Vec<_> = credible.filter_map(|(_, watch)| watch.clock(now)).collect();
        clocks.sort_unstable();
        // Most of the roster have a clock that reads this or earlier.
        let clock = clocks.get(roster.ids().len() / 2).filter(|_| is_next);
        let left = clock.map(|clock| self.time_left(block, *clock)).unwrap_or_default();
        (self.shown_at, self.vouched_until) = (now, now + left);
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
        let by_header = (now.elapsed + self.time_left(block, clock)).max(self.vouched_until);
        by_header.min(self.shown_at + self.quiet)
    }
}
