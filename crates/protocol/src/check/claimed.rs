//! The side of a provider whose headers the node lacks.
//!
//! An honest provider behind a split and a liar with a made-up tip give the same bytes. So the node believes the
//! height that they name, but only against the blocks that had been mined by then, since a claim costs nothing.

use kestrel_chain::{BlockId, Chain};
use serde::{Deserialize, Serialize};

use crate::limits::MAX_LAG;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claimed {
    /// The highest that its provider has named.
    height: u32,
    /// The Unix time at which it named the first. Later tips don't move this, or a liar would keep naming them.
    since: u64,
    /// The first at which it was heard.
    first: Option<BlockId>,
}

impl Claimed {
    pub fn new(height: u32, since: u64) -> Self {
        Self { height, since, first: None }
    }

    /// Its provider now names this height, and was last heard at the `unproven` tip. The claim begins anew once its
    /// first tip has proved real, since a node that naps may hear an honest provider many times before any header.
    pub(super) fn review(
        &mut self,
        now_unix: u64,
        height: Option<u32>,
        unproven: Option<BlockId>,
        is_known: impl Fn(BlockId) -> bool,
    ) {
        self.height = self.height.max(height.unwrap_or(0));
        self.since = self.since.min(now_unix);
        if self.first.is_none_or(&is_known) && unproven.is_some_and(|it| !is_known(it)) {
            (self.since, self.first) = (now_unix, unproven);
        }
    }

    /// A slow clock would make blocks of the past seem newer than the claim.
    pub(super) fn redated(self, now_unix: u64, heaviest: &Chain) -> Self {
        let slow_by = u64::from(heaviest.header().time).saturating_sub(now_unix);
        Self { since: self.since.saturating_add(slow_by), ..self }
    }

    /// The height on `branch` with which the side is taken to be level. The search ends `depth` blocks down.
    ///
    /// It starts 2 blocks back, so that every newer block can count towards a bar. Liars could otherwise prove a
    /// tip at every second block, and hold the node for the other.
    pub(super) fn level(self, branch: &Chain, depth: u32) -> u32 {
        let is_newer = |block: &&Chain| u64::from(block.header().time) > self.since;
        let newer = branch.iter().take(depth as usize).take_while(is_newer).count();
        let dated = branch.height().saturating_sub(newer as u32 + MAX_LAG);
        self.height.min(dated).max(branch.root_height())
    }
}
