//! How long the shown block counts as recent. An old tip is not current, however freshly it is
//! signed.
//!
//! The age comes from the time in the block's header, which no provider can change. Frozen
//! providers can set their clocks back, though, so their clocks never make younger a
//! block that was there before the node looked, unless that builds on one which it saw arrive. They then
//! correct its clock by no more than they did for that one, and never to before a block was mined.
//! Nor can they take back any time that the node has seen pass.

use std::time::Duration;

use kestrel_chain::{BlockId, Chain};
use serde::{Deserialize, Serialize};

use super::leads::Leads;
use super::roster::Roster;
use crate::Now;
use crate::limits::MINER_CLOCK_SLACK;

/// A block that came while the node followed the chain, and that the providers' clocks called recent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecentBlock {
    pub block: BlockId,
    /// When it becomes old, in Unix seconds by the node's own clock.
    pub until_unix: u64,
    /// How many seconds that clock was ahead of the providers'.
    #[serde(default)]
    pub ahead_s: u64,
}

/// The same in elapsed time, which no change of the node's clock moves.
#[derive(Clone, Copy)]
struct Followed {
    block: BlockId,
    until: Duration,
    ahead: Duration,
    /// When the clocks were compared.
    at: Now,
}

impl Followed {
    fn has_clock_jumped(&self, now: Now) -> bool {
        (now.unix + self.at.elapsed).abs_diff(self.at.unix + now.elapsed) > MINER_CLOCK_SLACK
    }

    /// What the corrected clock would read now, had the node's not jumped.
    fn steady_clock(&self, now: Duration) -> Duration {
        self.at.unix.saturating_sub(self.ahead) + (now - self.at.elapsed)
    }
}

pub(super) struct TipAge {
    /// A chain with no block for this long may be frozen.
    quiet: Duration,
    /// The last new block that the node showed, and when. A replay shows old ones again.
    newest: Option<Chain>,
    shown_at: Duration,
    /// It came while the node was following the chain.
    saw_arrival: bool,
    pub leads: Leads,
    /// A time that had passed at the elapsed time `counted_to`. Clocks that say less have been set back.
    least_time: Duration,
    counted_to: Duration,
    /// Until when the providers' clocks make that block recent.
    vouched_until: Option<Duration>,
    followed: Option<Followed>,
    unsaved: Option<RecentBlock>,
}

/// The latest time in the newest three headers, so that one miner's slow clock changes nothing.
fn mined_at(block: &Chain) -> Duration {
    let times = block.iter().take(3).map(|block| block.header().time);
    Duration::from_secs(times.max().unwrap_or_default().into())
}

/// Earliest first.
fn credible_clocks(now: Duration, roster: &Roster) -> Vec<Duration> {
    let credible = roster.iter().filter(|(_, watch)| watch.is_credible(now));
    let mut clocks: Vec<_> = credible.filter_map(|(_, watch)| watch.clock(now)).collect();
    clocks.sort_unstable();
    clocks
}

/// The time that most of the roster's clocks have passed. Zero unless most are credible.
fn passed_by_most(now: Duration, roster: &Roster) -> Duration {
    credible_clocks(now, roster).into_iter().nth_back(roster.ids().len() / 2).unwrap_or_default()
}

impl TipAge {
    pub fn new(now: Now, quiet: Duration, kept: Option<RecentBlock>, least_time_s: u64) -> Self {
        let followed = kept.and_then(|RecentBlock { block, until_unix, ahead_s }| {
            let left = Duration::from_secs(until_unix).saturating_sub(now.unix);
            let ahead = Duration::from_secs(ahead_s);
            // No block is given longer, so the clock has been set back and says nothing of this one.
            (left <= quiet).then(|| Followed { block, until: now.elapsed + left, ahead, at: now })
        });
        let (newest, shown_at, saw_arrival, leads, vouched_until, unsaved) = Default::default();
        Self {
            quiet,
            newest,
            shown_at,
            saw_arrival,
            leads,
            least_time: Duration::from_secs(least_time_s),
            counted_to: now.elapsed,
            vouched_until,
            followed,
            unsaved,
        }
    }

    pub fn take_unsaved(&mut self) -> Option<RecentBlock> {
        self.unsaved.take()
    }

    /// Elapsed time stands still while a virtual machine is paused, so the providers' clocks must speak again.
    /// A wrong hardware clock can overcount a sleep, so that adds nothing to the least time.
    pub fn on_wake(&mut self, now: Duration) {
        (self.vouched_until, self.counted_to) = (None, now);
    }

    /// The time that most of the roster's clocks have not passed. None unless most are credible.
    fn providers_clock(&self, now: Now, roster: &Roster) -> Option<Duration> {
        let clock = credible_clocks(now.elapsed, roster).into_iter().nth(roster.ids().len() / 2)?;
        Some(clock.max(self.least_time))
    }

    /// Returns the least time, brought up to date. A time has passed if the node's clock says so, and most of
    /// the miners up to the shown block agree.
    pub fn keep_time(&mut self, now: Now, shown: &Chain) -> Duration {
        let awake = now.elapsed - std::mem::replace(&mut self.counted_to, now.elapsed);
        let by_miners = Duration::from_secs(shown.median_time().into());
        self.least_time = self.least_time.saturating_add(awake).max(by_miners).min(now.unix);
        self.least_time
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
        self.saw_arrival = is_next;
        self.leads = if is_next {
            Leads::at_arrival(time, roster, mined_at(block))
        } else {
            Leads::default()
        };
        self.keep_time(time, block);
        if let Some(clock) = self.providers_clock(time, roster).filter(|_| is_next) {
            let left = self.time_left(block, clock).min(self.quiet);
            self.vouched_until = Some(now + left);
            self.note_followed(time, block.id(), left, clock.max(mined_at(block)));
        }
    }

    /// It is saved while the node's clock is fast, and once more when that has been put right.
    fn note_followed(&mut self, now: Now, block: BlockId, left: Duration, clock: Duration) {
        let ahead = Some(now.unix.saturating_sub(clock)).filter(|it| *it > MINER_CLOCK_SLACK);
        let followed = Followed {
            block,
            until: now.elapsed + left,
            ahead: ahead.unwrap_or_default(),
            at: now,
        };
        let was_fast = self.followed.replace(followed).is_some_and(|last| !last.ahead.is_zero());
        if was_fast || ahead.is_some() {
            let (until_unix, ahead_s) = ((now.unix + left).as_secs(), followed.ahead.as_secs());
            self.unsaved = Some(RecentBlock { block, until_unix, ahead_s });
        }
    }

    /// Has the providers' clocks speak for the shown block, as soon as most of them are heard.
    /// A start or a wake never moves a block's deadline, and those clocks must still agree with it.
    pub fn consult(&mut self, time: Now, block: &Chain, roster: &Roster) {
        self.leads.compare(time, roster);
        let (now, Some(followed)) = (time.elapsed, self.followed) else { return };
        let mut left = followed.until.saturating_sub(now);
        // Only while the followed block is recent does elapsed time show which clock has moved.
        let has_jumped = !left.is_zero() && followed.has_clock_jumped(time);
        if (self.vouched_until.is_none() || has_jumped)
            && block.contains(followed.block)
            && let Some(clock) = self.providers_clock(time, roster)
        {
            let by_providers = self.time_left(block, clock);
            if has_jumped {
                let clock = clock.max(followed.steady_clock(now));
                self.note_followed(time, followed.block, left.min(by_providers), clock);
            }
            let corrected = time.unix.saturating_sub(followed.ahead);
            let is_plausible = corrected.abs_diff(clock) <= self.quiet
                && mined_at(block) <= corrected + MINER_CLOCK_SLACK;
            if block.id() != followed.block && is_plausible {
                left = left.max(self.time_left(block, corrected));
            }
            self.vouched_until.get_or_insert(now + left.min(by_providers));
        }
    }

    /// The elapsed time from which the block is too old.
    pub fn recent_until(&self, now: Now, block: &Chain, roster: &Roster) -> Duration {
        // The node's clock may be slow or may have stood still, and would then call an old block recent.
        // Beside one right clock, liars can age only a block that was there before the node looked.
        let by_current = self.leads.passed_by_current(now.elapsed, roster);
        let by_providers = match self.saw_arrival {
            true => by_current,
            false => by_current.max(passed_by_most(now.elapsed, roster)),
        };
        let until = |clock| now.elapsed + self.time_left(block, clock);
        let by_own = until(now.unix).max(self.vouched_until.unwrap_or_default());
        by_own.min(until(by_providers)).min(self.shown_at + self.quiet)
    }
}
