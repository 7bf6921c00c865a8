//! Counts the blocks for which one provider's noes have kept the node unsynced, and bars it after 100.

use std::time::Duration;

use kestrel_chain::{BlockId, Chain};
use serde::{Deserialize, Serialize};

use super::side::{lead_over, narrow};
use super::verdict::Obstruction;
use crate::ProviderId;
use crate::limits::{BLOCK_COUNTS_AFTER, CLEAN_RECORD_BLOCKS, DEAD_BRANCH_BLOCKS, MAX_LAG};
use crate::timing::Alarm;

/// The blocks that a node has spent unsynced on one provider's word, across its noes. A node keeps this
/// across restarts, or liars could hold up any laptop that is never on for 100 blocks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConflictRecord {
    pub provider: ProviderId,
    /// The block of its last no that was counted.
    disputed: BlockId,
    /// A record without this has a count that no wait backs. That may be against an honest provider, so it is void.
    #[serde(default)]
    waited: Count,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Count {
    blocks: u32,
    /// The work of the last block that was counted, so that none is counted twice.
    counted_to: u128,
    /// The height at which the bar ends.
    barred_until: Option<u32>,
    times_barred: u32,
}

impl Count {
    /// The lowest block of `branch` that is still to be counted against a side with this work.
    fn next<'a>(&self, branch: &'a Chain, work: u128) -> Option<&'a Chain> {
        let lead = lead_over(branch, work, DEAD_BRANCH_BLOCKS + MAX_LAG);
        let deep = lead.saturating_sub(MAX_LAG);
        let above = lead_over(branch, self.counted_to, deep).checked_sub(1)?;
        branch.ancestor(branch.height() - above)
    }

    fn add(&mut self, block: &Chain, branch: &Chain) {
        (self.blocks, self.counted_to) = (self.blocks.saturating_add(1), narrow(block.work()));
        if self.blocks >= DEAD_BRANCH_BLOCKS {
            let term = CLEAN_RECORD_BLOCKS << self.times_barred.min(10);
            self.barred_until = Some(branch.height().saturating_add(term));
            (self.blocks, self.times_barred) = (0, self.times_barred.saturating_add(1));
        }
    }
}

impl ConflictRecord {
    fn review(&mut self, heaviest: &Chain) -> bool {
        let (before, count) = (self.waited, &mut self.waited);
        count.barred_until.take_if(|until| heaviest.height() >= *until);
        let has_lost =
            heaviest.ancestor(self.disputed.height).is_some_and(|it| it.id() != self.disputed);
        // After a start, the node may just lack the headers of the branch that it has counted.
        if has_lost && narrow(heaviest.work()) >= count.counted_to {
            (count.blocks, count.barred_until) = (0, None);
        }
        before != *count
    }
}

/// The node's wait for the next block that is to be counted.
#[derive(Default)]
struct Wait {
    /// The heaviest header when the wait last ran. Waits under one header add up, or a liar could give in for an
    /// instant to end each. Those under different ones add up only for a provider that is slow, or an honest one's
    /// short lags behind bursts would.
    under: Option<BlockId>,
    spent: Duration,
    running_since: Option<Duration>,
}

impl Wait {
    /// Returns whether it was running.
    fn pause(&mut self, now: Duration) -> bool {
        let since = self.running_since.take();
        self.spent += since.map_or(Duration::ZERO, |since| now.saturating_sub(since));
        since.is_some()
    }

    /// Returns whether the wait is long enough for a block. No time is carried over to the next one.
    fn run(&mut self, now: Duration, heaviest: BlockId, is_slow: bool, alarm: &mut Alarm) -> bool {
        let has_new_header = self.under.replace(heaviest) != Some(heaviest);
        if !self.pause(now) && has_new_header && !is_slow {
            self.spent = Duration::ZERO;
        }
        let is_due = self.spent >= BLOCK_COUNTS_AFTER;
        if is_due {
            self.spent = Duration::ZERO;
        }
        self.running_since = Some(now);
        alarm.reached(now, now + BLOCK_COUNTS_AFTER - self.spent);
        is_due
    }
}

#[derive(Default)]
pub(super) struct Bar {
    pub record: Option<Box<ConflictRecord>>,
    /// The record has changed since it was last given out for saving.
    is_unsaved: bool,
    wait: Wait,
}

impl Bar {
    pub fn is_in_force(&self) -> bool {
        self.count().barred_until.is_some()
    }

    /// Whether the node has waited for half of the blocks that bar the provider.
    pub fn is_half_earned(&self) -> bool {
        self.count().blocks >= DEAD_BRANCH_BLOCKS / 2
    }

    fn count(&self) -> Count {
        self.record.as_ref().map(|record| record.waited).unwrap_or_default()
    }

    /// Takes in whether the provider holds the node up from now on. It is slow if it has lacked a block for longer than
    /// a burst explains. Returns whether a block has been counted.
    pub fn observe(
        &mut self,
        now: Duration,
        obstruction: Option<&Obstruction>,
        is_slow: bool,
        heaviest: &Chain,
        alarm: &mut Alarm,
    ) -> bool {
        let mut waited = self.count();
        let next = obstruction.and_then(|it| Some((it, waited.next(heaviest, it.side.work)?)));
        let Some((&Obstruction { provider, block: disputed, side }, block)) = next else {
            self.wait.pause(now);
            return false;
        };
        if !self.wait.run(now, heaviest.id(), is_slow, alarm) {
            return false;
        }
        waited.add(block, heaviest);
        if waited.next(heaviest, side.work).is_none() {
            self.wait.pause(now);
        }
        self.record = Some(Box::new(ConflictRecord { provider, disputed, waited }));
        self.is_unsaved = true;
        true
    }

    /// Ends the bar once it has run its term. A provider that is proved right loses its count too.
    pub fn review(&mut self, heaviest: &Chain) {
        self.is_unsaved |= self.record.as_mut().is_some_and(|record| record.review(heaviest));
    }

    pub fn take_unsaved(&mut self) -> Option<Box<ConflictRecord>> {
        std::mem::take(&mut self.is_unsaved).then(|| self.record.clone())?
    }
}
