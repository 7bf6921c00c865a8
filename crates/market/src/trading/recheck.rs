//! Asks providers again about the wallet's unmined swaps, since nobody tells a buyer who is outbid.

use std::time::Duration;

use super::Turn;
use crate::limits::RECHECK_INTERVAL;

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
