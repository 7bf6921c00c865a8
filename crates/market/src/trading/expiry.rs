//! Ends the wallet's standing offers on time. Providers can do that only about 7 blocks later.

use std::collections::BTreeMap;
use std::task::Poll;
use std::time::Duration;

use bitcoin::{OutPoint, TxOut};
use kestrel_chain::BlockId;

use super::unspent::UnspentCheck;
use super::{Effect, Turn};
use crate::limits::{ENDING_CHECKS, ENDING_RETRY, PROBE_GAP};

#[derive(Default)]
pub(super) struct Expiry {
    /// The block and the wallet's last event when the offers were read, and whether it was unlocked.
    basis: Option<(BlockId, u64, bool)>,
    /// Each with its end, in Unix seconds.
    offers: Vec<(u64, (OutPoint, TxOut))>,
    /// Whether a buyer has come in time. An ending would outbid that purchase, and cost both sides.
    checks: BTreeMap<OutPoint, UnspentCheck>,
    /// When to ask again about an offer for which no provider has answered, or whose buyer may back out.
    put_off: BTreeMap<OutPoint, Duration>,
}

impl Expiry {
    pub fn poll(&mut self, turn: &mut Turn) {
        if !turn.ledger.is_synced() || turn.is_closing {
            return self.checks.clear();
        }
        let is_unlocked = turn.wallet.check_unlocked().is_ok();
        let basis = Some((turn.ledger.block(), turn.wallet.last_event(), is_unlocked));
        // The driver compares the clocks during a check.
        if std::mem::replace(&mut self.basis, basis) != basis || !self.checks.is_empty() {
            self.offers = turn.wallet.offers_to_end();
        }
        let is_due = |turn: &mut Turn, end: u64| {
            let left = Duration::from_secs(end).saturating_sub(turn.situation.now.unix);
            turn.has_reached(turn.now() + left)
        };
        let due = self.offers.iter().filter(|(end, _)| is_due(turn, *end));
        let due = BTreeMap::from_iter(due.map(|(_, output)| output.clone()));
        self.put_off.retain(|_, again| !turn.has_reached(*again));
        self.checks.retain(|lot, check| {
            match due.contains_key(lot).then(|| check.poll_majority(turn)) {
                Some(Poll::Pending) => return true,
                Some(Poll::Ready(Some(false))) => end(turn, lot),
                Some(Poll::Ready(is_taken)) => {
                    let pause = if is_taken.is_some() { ENDING_RETRY } else { PROBE_GAP };
                    self.put_off.insert(*lot, turn.now() + pause);
                }
                None => return false,
            }
            turn.agenda.wake_now();
            false
        });
        for (lot, output) in due {
            let is_open =
                turn.wallet.item_on_offer(&lot).is_some() && !self.put_off.contains_key(&lot);
            if is_open && self.checks.len() < ENDING_CHECKS && !self.checks.contains_key(&lot) {
                turn.emit(Effect::CompareClocks);
                self.checks.insert(lot, UnspentCheck::for_buyer(turn, (lot, output)));
                turn.agenda.wake_now();
            }
        }
    }
}

fn end(turn: &mut Turn, lot: &OutPoint) {
    if let Some(id) = turn.wallet.end_offer(lot) {
        turn.emit(Effect::Cancelled { id, why: "the offer has run out", result: Ok(()) });
    }
}
