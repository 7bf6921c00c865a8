//! Cancels the live swaps that have stalled, and the items whose cancellations were lost.
//!
//! The wallet's file is the only record. What is due is worked out from it, and so after a crash too.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_chain::BlockId;
use kestrel_wallet::api::Outcome;
use kestrel_wallet::{Action, Order};

use super::{Effect, Turn};
use crate::limits::{STALLED_BLOCKS, STALLED_TIME};

#[derive(Default)]
pub(super) struct Canceller {
    /// The height and the elapsed time at which each swap was first seen to have stalled.
    stalled: BTreeMap<u64, (u32, Duration)>,
    /// How things stood when each item was last cancelled, or could not be. Until that changes,
    /// another try would end the same way.
    tried: BTreeMap<u64, (BlockId, u64, bool)>,
}

impl Canceller {
    pub fn poll(&mut self, turn: &mut Turn) {
        if !turn.ledger.is_synced() {
            return;
        }
        let (stalled, lost) = (turn.wallet.stalled_swaps(), turn.wallet.lost_cancellations());
        self.stalled.retain(|id, _| stalled.contains(id));
        self.tried.retain(|id, _| stalled.contains(id) || lost.contains(id));
        for id in lost {
            self.cancel(turn, id, "its last cancellation was lost");
        }
        // The other side of a stalled swap holds a free option. The wait lets a swap that was
        // completed after all, unknown to this node, reach a block first.
        for id in stalled {
            let (height, time) = *self.stalled.entry(id).or_insert((turn.height(), turn.now()));
            if turn.height() >= height + STALLED_BLOCKS && turn.has_reached(time + STALLED_TIME) {
                self.cancel(turn, id, "the live swap has stalled");
            }
        }
    }

    fn cancel(&mut self, turn: &mut Turn, id: u64, why: &'static str) {
        let can_sign = turn.wallet.check_unlocked().is_ok() && turn.wallet.signs_from().is_none();
        let state = (turn.ledger.block(), turn.wallet.last_event(), can_sign);
        if self.tried.insert(id, state) != Some(state) {
            cancel(turn, id, why);
        }
    }
}

pub(super) fn cancel(turn: &mut Turn, id: u64, why: &'static str) {
    let (time, ledger) = (turn.time(), turn.ledger);
    // Only swaps build on a swap, and none of them can be mined without it.
    let mut order = Order { dry_run: true, ..Action::Cancel(id).into() };
    let result = turn.wallet.place(ledger, time, &order).and_then(|outcome| {
        if let Outcome::Preview(preview) = outcome {
            order.agreed = preview.agreed;
        }
        turn.wallet.place(ledger, time, &Order { dry_run: false, ..order }).map(drop)
    });
    turn.emit(Effect::Cancelled { id, why, result });
}
