//! When a block's poll opens. A whole fleet wants one at the same instant, and a few providers must answer it.

use std::time::Duration;

use kestrel_chain::{Chain, Work};
use kestrel_poll::ProviderSet;

use crate::limits::{LONGEST_POLL_PAUSE, ROUND_DEADLINE};

pub(super) struct Schedule {
    /// The fleet's polls are spread over this time.
    pub window: Duration,
    /// The node's own random number, which places its polls in the window.
    salt: u16,
    /// The oldest block that waits for a poll, and since when.
    waiting: Option<(Chain, Duration)>,
    last: Option<Polled>,
}

/// The polls so far about blocks of the most work.
struct Polled {
    work: Work,
    backers: ProviderSet,
    opened_at: Duration,
    /// How long after that a repeat opens.
    pause: Duration,
}

impl Polled {
    fn is_repeated_by(&self, block: &Chain, backers: ProviderSet) -> bool {
        block.work() <= self.work && backers.without(self.backers).is_empty()
    }
}

impl Schedule {
    pub fn new(window: Duration, salt: u16) -> Self {
        Self { window, salt, waiting: None, last: None }
    }

    pub fn afresh(&self) -> Self {
        self.with_window(self.window)
    }

    pub fn with_window(&self, window: Duration) -> Self {
        Self::new(window, self.salt)
    }

    pub fn on_opened(&mut self) {
        self.waiting = None;
    }

    /// When to open a poll about this block. Relays get `patience` to bring its certificate.
    pub fn due(
        &mut self,
        now: Duration,
        (block, backers): (&Chain, ProviderSet),
        won: Option<&Chain>,
        patience: Duration,
    ) -> Duration {
        self.waiting.take_if(|(oldest, _)| {
            !block.contains(oldest.id()) || won.is_some_and(|it| it.work() >= oldest.work())
        });
        let (oldest, since) = self.waiting.get_or_insert_with(|| (block.clone(), now));
        let first = *since + patience;
        let repeated = self.last.as_ref().filter(|last| last.is_repeated_by(block, backers));
        let earliest = repeated.map_or(first, |last| first.max(last.opened_at + last.pause));
        let place = self.salt ^ u16::from_le_bytes([oldest.hash()[0], oldest.hash()[1]]);
        earliest + self.window * u32::from(place) / (1 << u16::BITS)
    }

    pub fn on_closed(&mut self, opened_at: Duration, block: &Chain, backers: ProviderSet) {
        match &mut self.last {
            Some(last) if block.work() <= last.work => {
                if last.is_repeated_by(block, backers) {
                    last.pause = (last.pause * 2).min(LONGEST_POLL_PAUSE);
                }
                (last.backers, last.opened_at) = (last.backers.with(backers), opened_at);
            }
            last => {
                *last =
                    Some(Polled { work: block.work(), backers, opened_at, pause: ROUND_DEADLINE });
            }
        }
    }
}
