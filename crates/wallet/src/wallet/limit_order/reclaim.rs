//! Taking back the lots that a fork has revived.
//!
//! An item that has ended is never listed again. So a working order cancels such a lot with a coin of its
//! [line](super::line), which gives the line the lot's tokens back, and then places them as any others.

use bitcoin::OutPoint;
use kestrel_ledger::Tokens;

use crate::activity::{Activity, Role, is_on_offer};
use crate::coins::Coins;
use crate::draft::Fee;
use crate::order::Item;
use crate::order::overlay::Overlay;
use crate::order::series::Series;
use crate::plan::Plan;
use crate::{Error, FeeLimit, Ledger, Wallet};

impl Wallet {
    /// The parts of a working order that have such a lot.
    pub fn revived_lots(&self, order: u64) -> Vec<(u64, OutPoint)> {
        let lot = |part: &Activity| {
            let is_revived = part.has_ended && part.state.is_some_and(is_on_offer);
            let (lot, _) = is_revived.then(|| self.listing(part)).flatten()?;
            (self.is_in_ledger(lot) == Some(true) && self.is_working(order)).then_some(*lot)
        };
        self.parts(order).filter_map(|(id, part)| Some((id, lot(part)?))).collect()
    }

    /// Cancels all of them or none, within the order's fees.
    pub fn reclaim_lots(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        order: u64,
    ) -> Result<(), Error> {
        let permit = self.permit(ledger)?;
        let rate = self.limit_orders.get(order)?.mandate.fee_rate;
        let lots = self.revived_lots(order);
        if lots.is_empty() {
            return Ok(());
        }
        let fee = Fee { key_coin: Some(self.line_coin(order)?), ..Fee::at(self.fee_rate(rate)?) };
        let mut overlay = Overlay::new(Coins::of(self).for_trade(), fee);
        let mut series = Series::default();
        for (id, lot) in lots {
            let (funds, fee) = overlay.next(self)?;
            let funded = self.fund(self.draft_withdrawal(lot), funds.coin, fee)?;
            series.push(self, ledger, Plan::of(Item::Old(id), Role::Cancel, funded))?;
            overlay.apply(self, series.last().transaction());
        }
        FeeLimit { rate, most: self.fees_left(order) }.check(series.fee())?;
        self.check_line(Some(order), series.first().transaction(), Tokens::ZERO)?;
        series.sign(self, permit)?.record(self, time);
        self.restate();
        Ok(())
    }
}
