//! Does beside a catch-up what an order would otherwise begin with after it.
//!
//! A node that is catching up refuses an order, and its client repeats that once the node is synced.
//! So that refusal tells the node that it will trade. No other wake dials the providers for this.

use std::time::Duration;

use super::Turn;
use super::swaps::SwapsWait;
use super::unspent::connect;
use crate::limits::HEAD_START_TIME;

#[derive(Default)]
pub(super) struct HeadStart {
    /// Whether an order has come since the last turn.
    has_order: bool,
    /// The node's target when it started, or was last synced.
    old_target: Option<u32>,
    /// Until when an order that came too early is expected again.
    expected_until: Option<Duration>,
    /// Until when the providers' connections should last.
    begun_until: Duration,
    swaps: Option<SwapsWait>,
}

impl HeadStart {
    pub fn note_order(&mut self) {
        self.has_order = true;
    }

    pub fn poll(&mut self, turn: &mut Turn) {
        let (now, has_order) = (turn.now(), std::mem::take(&mut self.has_order));
        if turn.ledger.is_synced() {
            (self.expected_until, self.old_target) = (None, None);
        } else if has_order && self.begun_until <= now {
            self.expected_until = Some(now + HEAD_START_TIME);
        }
        // Until the headers have come, 14 handshakes would be in their way.
        let target = turn.situation.target;
        let has_headers = *self.old_target.get_or_insert(target) != target;
        if self.expected_until.take_if(|_| has_headers).is_some_and(|until| now < until) {
            self.begun_until = now + HEAD_START_TIME;
            turn.gossip.prefetch(now);
            connect(turn);
            self.swaps = Some(SwapsWait::default());
        }
        self.swaps.take_if(|swaps| swaps.begin(turn).is_ready());
    }
}
