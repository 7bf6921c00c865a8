//! A spell in which the node's own network refuses or drops new connections, and may still pass the open ones.
//!
//! Statements go on arriving then, so only a new connection shows that it is over.

use std::time::Duration;

use crate::limits::{LONGEST_BLOCKAGE, SLOW_DIAL};

/// One round's record of such spells.
#[derive(Default)]
pub(super) struct Blockage {
    /// When the first began. The tested hosts can feign one, so all together get a bounded time.
    first_at: Option<Duration>,
    /// When the newest began.
    began: Duration,
    /// While one lasts, when the line is next tested.
    test_at: Option<Duration>,
    has_connected: bool,
}

#[derive(PartialEq, Eq)]
pub(super) enum Step {
    Wait,
    TestLine,
    BeginAgain,
}

impl Blockage {
    /// Whether a test that is refused now would begin a spell.
    pub fn may_begin(&self, now: Duration) -> bool {
        self.test_at.is_none() && self.first_at.is_none_or(|at| now < at + LONGEST_BLOCKAGE)
    }

    pub fn begin(&mut self, now: Duration) {
        self.first_at.get_or_insert(now);
        // The host may just have left, which a second test shows at once.
        (self.began, self.test_at, self.has_connected) = (now, Some(now), false);
    }

    pub fn has_been_seen(&self) -> bool {
        self.first_at.is_some()
    }

    pub fn on_connected(&mut self, dialled_at: Duration) {
        self.has_connected |= dialled_at >= self.began;
    }

    /// `None` outside a spell.
    pub fn deadline(&self) -> Option<Duration> {
        self.test_at
    }

    /// `None` outside a spell.
    pub fn step(&mut self, now: Duration) -> Option<Step> {
        let (first_at, test_at) = self.first_at.zip(self.test_at)?;
        let end = first_at + LONGEST_BLOCKAGE;
        if self.has_connected || now >= end {
            self.test_at = None;
            // Time alone does not show that the line is back. The round then waits to hear a provider.
            return self.has_connected.then_some(Step::BeginAgain);
        }
        Some(if now >= test_at {
            // The pauses double, since the tested hosts may be shedding a crowd.
            self.test_at = Some(end.min(now + SLOW_DIAL.max(now - first_at)));
            Step::TestLine
        } else {
            Step::Wait
        })
    }
}
