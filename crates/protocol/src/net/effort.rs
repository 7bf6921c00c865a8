//! Shares out the processor time that peers can make a node spend for nothing.
//!
//! Work that brings news is not counted: a heavier header costs its sender far more than its check,
//! and only a provider can make a new statement.

use std::time::Duration;

use super::peer::Peer;
use crate::limits::EFFORT_PER_SECOND;
use crate::share::Budget;

pub(crate) struct Effort(Budget);

impl Default for Effort {
    fn default() -> Self {
        Self(Budget::new(EFFORT_PER_SECOND.as_micros() as u64))
    }
}

impl Effort {
    /// Whether work of this cost may be done for the peer. A provider's full node is never refused.
    pub fn allows(&mut self, now: Duration, peer: &Peer, cost: Duration) -> bool {
        peer.is_source() || self.0.allows(now, peer.origin, cost.as_micros() as u64)
    }

    pub fn charge(&mut self, now: Duration, peer: &Peer, cost: Duration) {
        if !peer.is_source() && !cost.is_zero() {
            self.0.charge(now, peer.origin, cost.as_micros() as u64);
        }
    }

    /// Charges the cost if it is allowed.
    pub fn take(&mut self, now: Duration, peer: &Peer, cost: Duration) -> bool {
        self.0.take(now, peer.origin, cost.as_micros() as u64)
    }
}
