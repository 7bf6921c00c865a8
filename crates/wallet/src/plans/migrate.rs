//! Finding what lies on keys outside the rings, and moving it into them.
//!
//! Only the rings count. Every copy of a wallet knows them whole, so all give the same totals, and the
//! ledger alone gives the KST. What a copy finds further out is *uncounted*.

use crate::base::{Error, INPUT_VBYTES, MAX_INPUTS, Result};
use crate::plans::{Funds, Line, Plan, Planner, Purse, Spendable};

impl Purse<'_> {
    /// What a payment may spend, with the outputs that no balance counts and the coin on token keys.
    pub fn funds_to_migrate(&self) -> Funds {
        let coins = self.coins().with_uncounted();
        let free = coins.outputs().iter().filter(|(_, line)| *line == Line::Spendable);
        let mut funds = coins.for_payment();
        funds.coin.extend(free.map(|(output, _)| output).filter(|output| self.can_free(output)));
        funds
    }
}

impl Planner<'_> {
    /// A payment to the wallet itself, from as many such outputs as fit in one transaction.
    pub fn plan_migrate(&self) -> Result<Plan> {
        let funds = self.funds_to_migrate();
        let is_outside = |output: &Spendable| !self.keys.is_in_ring(output.key);
        let mut tokens: Vec<_> = funds.tokens.into_iter().filter(is_outside).collect();
        let mut coins: Vec<_> = funds.coin.into_iter().filter(is_outside).collect();
        let inside = self.funds().coin.into_iter().filter(|coin| !is_outside(coin)).collect();
        coins.retain(|coin| coin.value > self.fee.of(INPUT_VBYTES));
        tokens.truncate(MAX_INPUTS);
        coins.truncate(MAX_INPUTS / 2);
        if tokens.is_empty() && coins.is_empty() {
            return Err(Error::WrongState(match self.outside_ring().count() {
                0 => "the wallet holds nothing outside its rings of keys".into(),
                count => format!(
                    "{count} outputs outside the rings can't be moved now: cancel their offers, reattach them, or wait for a block"
                ),
            }));
        }
        self.merge(&[tokens, coins].concat(), inside)
    }
}
