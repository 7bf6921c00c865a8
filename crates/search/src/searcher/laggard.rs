//! How far a stuck provider is searched, and how long the figures wait for that.
//!
//! It may be the only honest one, so it is searched up to the last block that it shares with the node.

use std::time::Duration;

use super::Situation;
use crate::limits::{LAGGARD_PATIENCE, LOOKUP_BLOCKS};

/// Finds where a provider's chain leaves the node's, if that is below the headers in memory.
///
/// Each listing names the provider's block at its end. So lookups end ever further below the
/// provider's tip until one ends on the node's chain, and then they bisect what is left.
#[derive(Default)]
pub(super) struct Fork {
    /// The [height](super::Provider::stuck_at) that the rest is about.
    stuck_at: Option<u32>,
    /// The lowest height at which the provider has named another block, and how far below that to ask.
    parted: Option<(u32, u32)>,
}

impl Fork {
    /// The highest block that a provider which is stuck at this height may share.
    pub fn bound(&mut self, stuck_at: Option<u32>) -> Option<u32> {
        if self.stuck_at != stuck_at {
            *self = Self { stuck_at, parted: None };
        }
        self.parted.map(|(height, _)| height.saturating_sub(1)).or(stuck_at)
    }

    /// Notes that the provider has another block at this height than the node.
    pub fn parts_at(&mut self, height: u32) {
        self.parted = Some((height, self.parted.map_or(1, |(_, step)| step.saturating_mul(2))));
    }

    /// Where a lookup of the blocks above `shared` should end.
    pub fn next_guess(&self, shared: u32) -> Option<u32> {
        let (height, step) = self.parted?;
        Some(height.saturating_sub(step).max(shared.midpoint(height)).max(shared + 1))
    }
}

/// The time that the figures wait for a stuck provider's own blocks. It runs from when the wallet
/// needs them, since a restore may begin long after the provider has lapsed.
#[derive(Default)]
pub(super) struct Patience {
    /// When the wait began, and how far the provider had been searched.
    began: Option<(Duration, u32)>,
    has_run_out: bool,
}

impl Patience {
    /// Starts the time. Only a full lookup's blocks start it again, so no trickle draws the wait out.
    pub fn run(&mut self, now: Duration, cursor: u32) {
        self.began.take_if(|(_, from)| cursor.saturating_sub(*from) >= LOOKUP_BLOCKS);
        self.began.get_or_insert((now, cursor));
    }

    /// None until the time has been started. The node's own sleep or outage does not use it up.
    pub fn end(&self, situation: &Situation) -> Option<Duration> {
        self.began.map(|(since, _)| since.max(situation.online_since) + LAGGARD_PATIENCE)
    }

    pub fn lasts(&mut self, situation: &Situation) -> bool {
        self.has_run_out |= self.end(situation).is_some_and(|end| end <= situation.now);
        !self.has_run_out
    }
}
