//! Taking back the lots that a fork has revived.
//!
//! An item that has ended is never listed again. So a working order cancels such a lot with a coin of its
//! [line](super::line), which gives the line the lot's tokens back, and then places them as any others.

use bitcoin::OutPoint;
use kestrel_ledger::Tokens;

use crate::base::{Fee, Ledger, Result};
use crate::intents::{Item, Role};
use crate::plans::{Overlay, Plan, Series};
use crate::wallet::{FeeLimit, Wallet};

impl Wallet {
    /// Cancels all of them or none, within the order's fees.
    pub fn reclaim_lots(&mut self, ledger: &dyn Ledger, time: u64, order: u64) -> Result<()> {
        let permit = self.permit(ledger)?;
        let rate = self.limit_orders.get(order)?.mandate.fee_rate;
        let lots = self.revived_lots(order);
        if lots.is_empty() {
            return Ok(());
        }
        let fee =
            Fee { key_coin: Some(self.purse().line_coin(order)?), ..Fee::at(self.fee_rate(rate)?) };
        let mut overlay = Overlay::new(self.purse().coins().for_trade(), fee);
        let mut series = Series::default();
        for (id, lot) in lots {
            let (funds, fee) = overlay.next(&self.purse())?;
            let funded =
                self.purse().fund(self.canceller().draft_withdrawal(lot), funds.coin, fee)?;
            series
                .push(&self.purse().gate(ledger), Plan::of(Item::Old(id), Role::Cancel, funded))?;
            overlay.apply(&self.purse(), series.last().transaction());
        }
        FeeLimit { rate, most: self.listings().fees_left(order) }.check(series.fee())?;
        self.listings().check_line(Some(order), series.first().transaction(), Tokens::ZERO)?;
        self.carry_out(permit, time, series)?;
        self.restate();
        Ok(())
    }

    pub fn revived_lots(&self, order: u64) -> Vec<(u64, OutPoint)> {
        self.listings().revived_lots(order)
    }
}
