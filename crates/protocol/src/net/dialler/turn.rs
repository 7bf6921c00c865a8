//! Holds the dialler's fallbacks to providers until the node's next [turn](Turns).

use std::time::Duration;

use kestrel_poll::Turns;

use crate::limits::{FREE_AFTER_ARRIVAL, LONGEST_TURN_GAP};
use crate::timing::{Alarm, Lateness};

pub(super) struct TurnKeeper {
    phase: u16,
    arrived_at: Duration,
    /// The turn that some fallback waits for. One that nothing waited for is not kept, or a fleet would all have
    /// one in hand at the next block.
    awaited: Option<Duration>,
    is_wanted: bool,
}

impl TurnKeeper {
    pub fn new(now: Duration, phase: u16) -> Self {
        Self { phase, arrived_at: now, awaited: None, is_wanted: false }
    }

    /// A stall is no arrival, since whatever has stalled this node may have stalled the fleet.
    pub fn on_arrival(&mut self, now: Duration) {
        *self = Self::new(now, self.phase);
    }

    /// A poll of the fleet takes `window`, with a question for every provider. A fallback is one visit, which costs
    /// as much as seven of those, so two fit in that time. A node that is short of processor time gains little
    /// from any, and takes every other turn.
    pub fn turns(&self, window: Duration, lateness: Lateness) -> Turns {
        let gap = (window / 2).min(LONGEST_TURN_GAP) * if lateness.is_overloaded() { 2 } else { 1 };
        Turns { gap, phase: self.phase, free_until: self.arrived_at + FREE_AFTER_ARRIVAL }
    }

    pub fn has_turn(&mut self, now: Duration, turns: Turns, alarm: &mut Alarm) -> bool {
        self.is_wanted = true;
        alarm.reached(now, *self.awaited.get_or_insert_with(|| turns.first_from(now)))
    }

    /// The dialler has done all that it can for now.
    pub fn rest(&mut self, now: Duration) {
        let is_wanted = std::mem::take(&mut self.is_wanted);
        self.awaited.take_if(|at| !is_wanted || *at <= now);
    }
}
