//! Decides when a stalled live swap is given up, and has the wallet carry its cancellations on.
//!
//! The wallet's file is the only record. What is due is worked out from it, and so after a crash too.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_chain::BlockId;
use kestrel_wallet::Stalled;

use super::{Effect, Turn};
use crate::limits::{REFILL_BLOCKS, SEARCH_POLL, STALLED_BLOCKS, STALLED_TIME};

#[derive(Default)]
pub(super) struct Canceller {
    /// The height and the elapsed time at which each swap was first seen to have stalled.
    stalled: BTreeMap<u64, (u32, Duration)>,
    /// The swaps that were already waiting for their makers at the start. No exchange with those
    /// is under way. None until the first look.
    from_before: Option<Vec<u64>>,
    /// How things stood at the last try to give up each swap, and at the last reconciliation.
    tried: BTreeMap<u64, Basis>,
    reconciled: Option<Basis>,
}

/// The block, the wallet's version and whether it is unlocked. Until one changes, another try would end
/// the same way.
type Basis = (BlockId, u64, bool);

fn basis(turn: &Turn) -> Basis {
    (turn.ledger.block(), turn.wallet.stock_version(), turn.wallet.check_unlocked().is_ok())
}

impl Canceller {
    pub fn poll(&mut self, turn: &mut Turn) {
        if !turn.ledger.is_synced() {
            return;
        }
        self.reconcile(turn);
        let stalled = turn.wallet.stalled_swaps();
        let is_stalled = |id: &u64| stalled.iter().any(|(its, _)| its == id);
        self.stalled.retain(|id, _| is_stalled(id));
        self.tried.retain(|id, _| is_stalled(id));
        let unsigned = stalled.iter().filter(|(_, why)| *why == Stalled::Unsigned).map(|it| it.0);
        let from_before = self.from_before.get_or_insert_with(|| unsigned.collect());
        from_before.retain(is_stalled);
        for id in from_before.clone() {
            self.cancel(turn, id, "a restart cut the live swap short");
        }
        // The other side of a stalled swap holds a free option. The wait lets a swap that was
        // completed or shut out after all, unknown to this node, reach a block first.
        // After a fork, full nodes take a chain of swaps back 25 in a block, and refuse the rest until
        // their turn. A taker can't see those before its own.
        let is_refilling = !stalled.is_empty()
            && matches!(turn.wallet.reorganised_at(), at @ 1.. if turn.height() < at + REFILL_BLOCKS);
        for (id, why) in stalled {
            if is_refilling && why == Stalled::Refused {
                self.stalled.remove(&id);
                continue;
            }
            let (height, time) = *self.stalled.entry(id).or_insert((turn.height(), turn.now()));
            if turn.height() >= height + STALLED_BLOCKS && turn.has_reached(time + STALLED_TIME) {
                self.cancel(turn, id, "the live swap has stalled");
            }
        }
    }

    fn reconcile(&mut self, turn: &mut Turn) {
        if self.reconciled == Some(basis(turn)) {
            return;
        }
        let Ok(answers) = turn.wallet.reconcile(turn.ledger) else {
            turn.has_reached(turn.now() + SEARCH_POLL);
            return;
        };
        for (id, result) in answers {
            turn.emit(Effect::Cancelled { id, why: "its last cancellation was lost", result });
        }
        self.reconciled = Some(basis(turn));
    }

    fn cancel(&mut self, turn: &mut Turn, id: u64, why: &'static str) {
        if turn.wallet.ready_to_sign(turn.ledger).is_err() {
            // No event tells when the search has caught up.
            turn.has_reached(turn.now() + SEARCH_POLL);
            return;
        }
        if self.tried.insert(id, basis(turn)) != Some(basis(turn)) {
            cancel(turn, id, why);
        }
    }
}

pub(super) fn cancel(turn: &mut Turn, id: u64, why: &'static str) {
    let result = turn.wallet.cancel_stalled_swap(turn.ledger, id);
    turn.emit(Effect::Cancelled { id, why, result });
}
