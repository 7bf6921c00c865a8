//! How long the shown block counts as recent. An old tip is not current, however freshly it is signed.
//!
//! The age comes from the time in the block's header, which no provider can change. The providers' clocks
//! can make a block older, since the node's own may be slow or may have stood still. They never make it
//! younger than the node's does, since frozen providers could set theirs back. Only the owner, or
//! monitors together with most of the roster, can [correct](super::clock) a fast clock.

use std::time::Duration;

use kestrel_chain::Chain;

use super::clock::{OwnClock, credible_clocks};
use super::roster::Roster;
use super::watch::Watch;
use crate::limits::MINER_CLOCK_SLACK;
use crate::timing::Alarm;
use crate::{Now, Reason};

pub(super) struct TipAge {
    /// A chain with no block for this long may be frozen.
    quiet: Duration,
    /// The last new block that the node showed, and when. A replay shows old ones again.
    newest: Option<Chain>,
    shown_at: Duration,
    /// It came while the node was following the chain, and not in a tip round.
    saw_arrival: bool,
    pub clock: OwnClock,
}

/// The latest time in the newest three headers, so that one miner's slow clock changes nothing.
fn mined_at(block: &Chain) -> Duration {
    let times = block.iter().take(3).map(|block| block.header().time);
    Duration::from_secs(times.max().unwrap_or_default().into())
}

fn lower_median(sorted: &[Duration]) -> Option<Duration> {
    sorted.get(sorted.len().saturating_sub(1) / 2).copied()
}

impl TipAge {
    pub fn new(quiet: Duration, clock: OwnClock) -> Self {
        Self { quiet, newest: None, shown_at: Duration::ZERO, saw_arrival: false, clock }
    }

    /// `is_next` says that the node was following the chain when this block came.
    pub fn on_shown(&mut self, now: Duration, block: &Chain, is_next: bool) {
        if self.newest.as_ref().is_none_or(|newest| !newest.contains(block.id())) {
            (self.newest, self.shown_at, self.saw_arrival) = (Some(block.clone()), now, is_next);
        }
    }

    /// Notes how far each provider is ahead of both the node and the others, so that a fast one which is left alone
    /// ages no block. Only most of the roster can take that back.
    pub fn measure_fast_clocks(&self, now: Now, roster: &mut Roster) {
        let (own, now) = (self.clock.read(now), now.elapsed);
        for provider in roster.ids() {
            let watch = &roster[provider];
            let Some(clock) = watch.clock(now).filter(|_| watch.is_credible(now)) else { continue };
            let lead = |time: Duration| clock.saturating_sub(time.max(own) + MINER_CLOCK_SLACK);
            if lead(own).is_zero() && watch.fast_by().is_zero() {
                continue;
            }
            let all = credible_clocks(now, roster, |it| it.clock(now));
            let since = credible_clocks(now, roster, |it| {
                it.clock(now).filter(|_| it.heard > watch.steady_since())
            });
            let [over_all, witnessed] =
                [&all, &since].map(|clocks| lower_median(clocks).map(lead).unwrap_or_default());
            let most = if roster.is_majority(all.len()) { over_all } else { Duration::MAX };
            let fast_by = watch.fast_by().min(most).max(over_all.min(witnessed));
            roster[provider].set_fast_by(fast_by);
        }
    }

    /// The elapsed time until which the block is recent, or why it is not.
    pub fn judge(
        &self,
        now: Now,
        alarm: &mut Alarm,
        block: &Chain,
        roster: &Roster,
    ) -> Result<Duration, Reason> {
        let old_from = mined_at(block) + self.quiet + MINER_CLOCK_SLACK;
        let recent_until = |clock: Duration| {
            (now.elapsed + old_from.saturating_sub(clock)).min(self.shown_at + self.quiet)
        };
        let corrected = |it: &Watch| Some(it.clock(now.elapsed)?.saturating_sub(it.fast_by()));
        let (own, clocks) = (self.clock.read(now), credible_clocks(now.elapsed, roster, corrected));
        let median = lower_median(&clocks).unwrap_or(own);
        // Beside one right clock, liars can age only a block that was there before the node looked.
        let theirs = clocks.first().copied().filter(|_| self.saw_arrival).unwrap_or(median);
        let until = recent_until(own.max(theirs));
        if !alarm.reached(now.elapsed, until) {
            Ok(until)
        } else if own > median + MINER_CLOCK_SLACK
            && !alarm.reached(now.elapsed, recent_until(median))
        {
            Err(Reason::Clock)
        } else {
            Err(Reason::ChainQuiet)
        }
    }
}
