//! Moving what release 5b2e521 left on keys outside the rings into them. Until that is done, a
//! restore finds it only through the far keys.

use bitcoin::OutPoint;

use crate::coins::Spendable;
use crate::draft::{Fee, INPUT_VBYTES};
use crate::limits::{MAX_INPUTS, MAX_MORE_KEYS};
use crate::plan::Plan;
use crate::{Error, Wallet};

impl Wallet {
    /// Whether the search of a restore may yet lead to keys beyond the far ones. Only then does the
    /// token balance depend on it.
    pub(crate) fn may_lack_keys(&self) -> bool {
        let coverage = self.coverage();
        coverage.is_rescanning && coverage.first.is_some() && self.keys.has_left_ring()
    }

    /// Adds `count` far keys to each chain, for an owner whose old wallet left a longer run unused
    /// than a restore looks past. Follow it with a rescan.
    pub fn look_further(&mut self, count: u32) -> Result<(), Error> {
        if !self.keys.has_far_keys() {
            return Err(Error::WrongState(
                "this wallet has only ever used its rings of keys".into(),
            ));
        }
        if count > MAX_MORE_KEYS {
            return Err(Error::BadRequest(format!("add at most {MAX_MORE_KEYS} keys at a time")));
        }
        self.add_keys(|keys, branch| keys.further(branch, count));
        self.derive();
        Ok(())
    }

    /// The outputs outside the rings that hold tokens, or coin that is worth the fee of moving it.
    pub(crate) fn outside_ring(&self) -> impl Iterator<Item = &OutPoint> {
        let has_left = self.keys.has_left_ring();
        let entries = self.entries.keys().take_while(move |_| has_left);
        let coins = self.graph.coins.iter().take_while(move |_| has_left);
        let cost = Fee::at(self.fee_estimate()).of(INPUT_VBYTES);
        let coins = coins.filter(move |(outpoint, coin)| {
            coin.key.branch.is_coin()
                && coin.value > cost
                && self.search.covers(coin.height)
                && !self.entries.contains_key(outpoint)
        });
        let held = entries.chain(coins.map(|(outpoint, _)| outpoint));
        held.filter(|held| self.own_key(held).is_some_and(|key| !self.keys.is_in_ring(key)))
    }

    /// A payment to the wallet itself, from as many such outputs as fit in one transaction.
    pub(crate) fn plan_migrate(&self, fee: Fee) -> Result<Plan, Error> {
        let funds = self.funds();
        let is_outside = |output: &Spendable| !self.keys.is_in_ring(output.key);
        let mut tokens: Vec<_> = funds.tokens.into_iter().filter(is_outside).collect();
        let (mut coins, inside): (Vec<_>, Vec<_>) = funds.coin.into_iter().partition(is_outside);
        coins.retain(|coin| coin.value > fee.of(INPUT_VBYTES));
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
        self.merge(&[tokens, coins].concat(), inside, fee)
    }
}
