//! The test of the node's own line that a round must pass before it goes on without a silent provider.
//!
//! A line that drops packets ends no connection and refuses no dial, so only a new connection tells it
//! from providers that hang.

use std::time::Duration;

use crate::limits::{DIAL_TIMEOUT, LAST_TEST_AFTER, SLOW_DIAL};

/// The first host may just have left, or may hang on purpose.
const HOSTS: u32 = 2;

#[derive(Clone, Copy, Default)]
pub(super) enum LastTest {
    #[default]
    NotBegun,
    Open {
        since: Duration,
        dialled: u32,
    },
    Over,
}

pub(super) enum Step {
    Dial { is_first: bool },
    Fail,
}

impl LastTest {
    pub fn is_open(&self) -> bool {
        matches!(self, Self::Open { .. })
    }

    /// A later dial shows only that the line is back, and the visits may have been lost before that.
    pub fn on_connected(&mut self, dialled_at: Duration) {
        if let Self::Open { since, .. } = *self
            && (since..since + HOSTS * SLOW_DIAL).contains(&dialled_at)
        {
            *self = Self::Over;
        }
    }

    /// When the next step is due, in a round that began at `began`.
    pub fn deadline(&self, began: Duration) -> Option<Duration> {
        match *self {
            Self::NotBegun => Some(began + LAST_TEST_AFTER),
            Self::Open { since, dialled: HOSTS } => Some(since + DIAL_TIMEOUT),
            Self::Open { since, dialled } => Some(since + dialled * SLOW_DIAL),
            Self::Over => None,
        }
    }

    pub fn step(&mut self, now: Duration, began: Duration) -> Option<Step> {
        self.deadline(began).filter(|due| now >= *due)?;
        let step;
        (*self, step) = match *self {
            Self::NotBegun => {
                (Self::Open { since: now, dialled: 1 }, Step::Dial { is_first: true })
            }
            Self::Open { dialled: HOSTS, .. } | Self::Over => (Self::Over, Step::Fail),
            Self::Open { since, dialled } => {
                (Self::Open { since, dialled: dialled + 1 }, Step::Dial { is_first: false })
            }
        };
        Some(step)
    }
}
