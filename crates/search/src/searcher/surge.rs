//! Tells when every wallet lacks the same blocks at once.
//!
//! A deep fork or a burst of blocks leaves all running wallets too far behind for one digest. Their lookups
//! would fill every provider's line for minutes. So they read those blocks' filters from the swarm instead,
//! from one [waypoint](kestrel_messages::relay::waypoints) to the next.

use std::ops::Range;
use std::time::Duration;

use super::pages::NEAR_BLOCKS;
use super::{Context, Situation};
use crate::ProviderKey;
use crate::limits::{SURGE_BLOCKS, SURGE_PATIENCE};

#[derive(Default)]
pub(super) struct Surge {
    /// When the node had come online, the last time that the search was near the tip.
    kept_up_since: Option<Duration>,
    /// The places that a lane may have in the surge.
    cursors: Range<u32>,
    until: Duration,
    /// The swarm has failed to bring these providers' filters.
    unrelayed: Vec<ProviderKey>,
}

impl Surge {
    /// `front` is how far the search has come, and `goal` how far it must go.
    pub fn follow(&mut self, situation: &Situation, is_ready: bool, front: u32, goal: u32) {
        let behind = goal.saturating_sub(front);
        if behind <= NEAR_BLOCKS {
            self.kept_up_since = is_ready.then_some(situation.online_since).or(self.kept_up_since);
        } else if self.kept_up_since.take() == Some(situation.online_since)
            && behind <= SURGE_BLOCKS
        {
            let (cursors, until) = (front..goal, situation.now + SURGE_PATIENCE);
            *self = Self { cursors, until, ..Self::default() };
        } else if situation.now < self.until {
            self.cursors = self.cursors.start.min(front)..goal;
        }
    }

    pub fn give_up_on(&mut self, provider: ProviderKey) {
        self.unrelayed.push(provider);
    }
}

impl Context<'_> {
    /// Whether the lane is to read filters however far behind it is. If so, it gets a turn when that ends.
    pub(super) fn is_in_surge(&mut self) -> bool {
        let (surge, cursor) = (&self.shared.surge, self.cursor());
        surge.cursors.contains(&cursor)
            && self.situation.target.saturating_sub(cursor) <= SURGE_BLOCKS
            && !surge.unrelayed.contains(&self.provider)
            && self.listed().heard_at.is_some()
            && self.listed().stuck_at.is_none()
            && self.listed().signs_annex
            && self.waits_until(surge.until)
    }
}
