//! Notices suppliers that sit on requests: those go to others too, and a useless peer is replaced.

use std::time::Duration;

use kestrel_chain::BlockId;

use super::supplier::Item;
use crate::limits::{
    DELIVERY_TIMEOUT, HEDGE_AFTER, LONGEST_HEDGE, MAX_STRIKES, PART_BYTES, READ_BYTES_PER_TURN,
    TURNS_PER_REPLY,
};
use crate::{Machine, PeerId};

impl Machine {
    /// How long a peer may be silent before its requests for slices go to others too.
    pub(super) fn patience(&self) -> Duration {
        let usual = (self.downloads.wait * 2).clamp(HEDGE_AFTER, LONGEST_HEDGE);
        self.out.lateness.stretch(usual, TURNS_PER_REPLY)
    }

    /// Notes a part of a bundle. One that comes long after it was cancelled has waited in this
    /// node's own line, where a copy from another peer would wait too.
    pub(super) fn watch_line(&mut self, from: PeerId, block: BlockId) {
        let now = self.out.now;
        let was_queued = self.downloads.supplier(from).is_some_and(|it| {
            !it.owes(block.height) && it.cancelled_at.is_some_and(|at| now > at + HEDGE_AFTER)
        });
        if was_queued || self.downloads.busy_at.is_some() {
            self.downloads.busy_at = Some(now);
        }
    }

    pub(crate) fn check_deliveries(&mut self) {
        let (now, least) = (self.out.now, self.patience());
        let reads = self.downloads.bundle_bytes.min(PART_BYTES) / READ_BYTES_PER_TURN;
        let longest = self.out.lateness.stretch(least, TURNS_PER_REPLY + reads as u32);
        let patience = |item| if item == Item::Bundle { longest } else { least };
        let (alarm, again) = (&mut self.alarms.deliveries, &mut self.downloads.again);
        let mut useless = Vec::new();
        for supplier in &mut self.downloads.suppliers {
            // A provider has only its full node to ask.
            if self.signer.is_none() {
                supplier.mark_overdue(now, alarm, patience, self.downloads.busy_at, |request| {
                    // One that has begun is asked of another only once the ledger waits for it.
                    again.extend(request.bundle_height().filter(|_| !request.is_begun));
                    self.alarms.download.ring();
                });
            }
            let timed_out =
                supplier.silent_since().is_some_and(|at| alarm.reached(now, at + DELIVERY_TIMEOUT));
            if timed_out || supplier.strikes >= MAX_STRIKES {
                useless.push(supplier.id);
            }
        }
        // Slowness is no lie, so a provider is not blamed for it.
        useless.into_iter().for_each(|id| self.expel(id));
    }
}
