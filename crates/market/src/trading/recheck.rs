//! Asks providers again about the wallet's unmined swaps, since nobody tells a buyer who is outbid.

use std::time::Duration;

use super::Turn;

/// A purchase is submitted four times more in an average block of 150 s.
const RECHECK_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Recheck {
    due: Option<Duration>,
}

impl Recheck {
    pub fn poll(&mut self, turn: &mut Turn) {
        if self.due.take_if(|due| turn.has_reached(*due)).is_some() {
            turn.wallet.recheck_swaps();
        }
        let due = self.due.unwrap_or(turn.now() + RECHECK_INTERVAL);
        self.due = (turn.wallet.has_contested_swaps() && !turn.has_reached(due)).then_some(due);
    }
}
