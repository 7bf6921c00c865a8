//! Finding what lies on far keys and deposit keys, and moving it into them.
//!
//! Only the rings count. Every copy of a wallet knows them whole, so all give the same totals, and the
//! ledger alone gives the KST. What a copy finds further out is *uncounted*.

use std::cmp::Reverse;

use crate::api::Sweeping;
use crate::base::{Error, INPUT_VBYTES, MAX_INPUTS, Result};
use crate::facts::{Coin, sum};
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

    /// The tokens and the coin on deposit addresses that unmined sweeps spend. The balance's lines count those.
    pub fn sweeping(&self) -> Sweeping {
        let view = self.view();
        let leading = view.iter().map(|it| it.0).filter(|&txid| view.is_leading(txid));
        let inputs = leading.flat_map(|txid| self.graph.txs[&txid].spends());
        let deposits = inputs.filter_map(|from| {
            let coin = self.graph.coins.get(&from).filter(|it| it.key.branch.is_deposit())?;
            Some((self.entries.get(&from).map_or(0, |entry| entry.amount.0), coin.value))
        });
        let (tokens, coin): (Vec<_>, Vec<_>) = deposits.unzip();
        Sweeping { tokens: sum(tokens.into_iter()), coin: sum(coin.into_iter()) }
    }
}

impl Planner<'_> {
    pub fn plan_migrate(&self) -> Result<Plan> {
        self.move_in(|output| self.keys.is_far(output.key), || match self.outside_ring().count() {
            0 => "the wallet holds nothing outside its rings of keys".into(),
            count => format!(
                "{count} outputs outside the rings can't be moved now: cancel their offers, reattach them, or wait for a block"
            ),
        })
    }

    /// It leaves deposits that are not final, since a fork that undid one would undo the whole sweep.
    pub fn plan_sweep(&self) -> Result<Plan> {
        let is_due = |output: &Spendable| {
            output.key.branch.is_deposit() && self.is_final(&self.graph.txs[&output.outpoint.txid])
        };
        self.move_in(is_due, || {
            let is_reward = |coin: &Coin| coin.coinbase && coin.key.branch.is_deposit();
            let why = "no final deposit is left that is worth its fee";
            match self.graph.coins.values().any(is_reward) {
                true => format!("{why}; a mining reward is final after 100 blocks"),
                false => why.into(),
            }
        })
    }

    /// A payment to the wallet itself, from the largest of such outputs that fit in one transaction.
    fn move_in(
        &self,
        is_wanted: impl Fn(&Spendable) -> bool,
        why_none: impl FnOnce() -> String,
    ) -> Result<Plan> {
        let mut funds = self.funds_to_migrate();
        let is_keys = |output: &Spendable| Some(output.outpoint) == self.fee.key_coin;
        funds.retain(|output| is_wanted(output) && (!output.is_promised || is_keys(output)));
        let Funds { coin: mut coins, mut tokens } = funds;
        coins.retain(|coin| coin.value > self.fee.of(INPUT_VBYTES));
        for (outputs, most) in [(&mut tokens, MAX_INPUTS), (&mut coins, MAX_INPUTS / 2)] {
            outputs.sort_by_key(|output| Reverse((is_keys(output), output.tokens, output.value)));
            outputs.truncate(most);
        }
        if tokens.is_empty() && coins.is_empty() {
            return Err(Error::WrongState(why_none()));
        }
        self.merge(&[tokens, coins].concat(), self.funds().coin)
    }
}
