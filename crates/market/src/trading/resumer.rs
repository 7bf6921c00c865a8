//! Sets saved limit orders to work again, when some of their amount is neither traded nor listed.
//!
//! The wallet's file is the only record, so a restart, a rival that outbids a swap and a fork that
//! undoes one are all the same case.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::OutPoint;
use kestrel_chain::BlockId;
use kestrel_wallet::Unplaced;
use kestrel_wallet::limits::WORKING_SECONDS;

use super::Turn;
use super::order::Ticket;
use crate::DailyFees;
use crate::api::Order;
use crate::limits::SEARCH_POLL;

#[derive(Default)]
pub(super) struct Resumer {
    block: Option<BlockId>,
    /// The coins and the lots with which orders have gone on at that block. Another try would end the same way.
    tried: BTreeSet<(u64, OutPoint)>,
}

impl Resumer {
    /// The tickets for the orders that are due, apart from those `at_work`.
    pub fn poll(&mut self, turn: &mut Turn, at_work: &[u64]) -> Vec<Ticket> {
        let can_sign = turn.ledger.is_synced() && turn.wallet.check_unlocked().is_ok();
        let block = can_sign.then(|| turn.ledger.block());
        if std::mem::replace(&mut self.block, block) != block {
            self.tried.clear();
        }
        let mut due = Vec::new();
        for (order, until) in turn.wallet.working_orders() {
            // A clock that has been set back must not keep an order at work.
            let left = until.saturating_sub(turn.time());
            if left > 2 * WORKING_SECONDS
                || turn.has_reached(turn.now() + Duration::from_secs(left))
            {
                turn.wallet.stop_order(order);
            } else if can_sign && !turn.is_closing && !at_work.contains(&order) {
                due.extend(self.ticket(turn, order));
            }
        }
        due
    }

    fn ticket(&mut self, turn: &mut Turn, id: u64) -> Option<Ticket> {
        if let Some(&(_, lot)) = turn.wallet.revived_lots(id).first()
            && can_go_on(turn)
            && self.tried.insert((id, lot))
        {
            let refusal = turn.wallet.reclaim_lots(turn.ledger, turn.time(), id).err();
            turn.wallet.set_order_obstacle(id, refusal.map(|why| why.to_string()));
        }
        let Unplaced { mandate, terms, worst_price, max_fee, daily_fees, coin } =
            turn.wallet.unplaced(id)?;
        if !can_go_on(turn) || !self.tried.insert((id, coin?)) {
            return None;
        }
        let order = Order {
            tokens: terms.tokens.0.into(),
            limit: Some(worst_price.into()),
            fee_rate: mandate.fee_rate,
            max_fee: max_fee.map(Into::into),
            ..Order::default()
        };
        Some(Ticket {
            side: terms.side,
            order,
            key: None,
            mandate: Some(mandate),
            root: None,
            resumes: Some(id),
            warrant: daily_fees.map(|most| Arc::new(DailyFees(most)) as _),
        })
    }
}

fn can_go_on(turn: &mut Turn) -> bool {
    if turn.wallet.ready_to_sign(turn.ledger).is_err() {
        // No event tells when the search has caught up.
        turn.has_reached(turn.now() + SEARCH_POLL);
        return false;
    }
    !turn.is_about_to_lock()
}
