//! Finding what lies on keys outside the rings, and moving it into them.
//!
//! Only the rings count. Every copy of a wallet knows them whole, so all give the same totals, and the
//! ledger alone gives the KST. What a copy finds further out is *uncounted*.

use bitcoin::OutPoint;

use crate::api::{Uncounted, Units};
use crate::coins::{Coins, Funds, Line, Spendable};
use crate::draft::{Fee, INPUT_VBYTES};
use crate::limits::{MAX_INPUTS, MAX_MORE_KEYS};
use crate::plan::Plan;
use crate::record::Record;
use crate::{Asset, Error, Wallet};

impl Uncounted {
    /// What the totals leave out, in words.
    pub(crate) fn caveat(&self) -> Option<String> {
        (self.tokens.0 + self.coin.0 > 0).then(|| {
            format!(
                "Not counted: {} and {} on addresses outside the wallet's range, until they are moved in.",
                self.tokens.named(Asset::TOKEN),
                self.coin.named(Asset::COIN)
            )
        })
    }
}

impl Wallet {
    /// Whether the balances count one of the wallet's outputs. The ledger names an entry's key before
    /// the search has found its transaction.
    pub(crate) fn counts(&self, output: &OutPoint) -> bool {
        !self.keys.has_left_ring() || self.own_key(output).is_none_or(|it| self.keys.is_in_ring(it))
    }

    pub(crate) fn uncounted(&self) -> Uncounted {
        let entries = self.entries.iter().filter(|(entry, _)| !self.counts(entry));
        let coins = self.graph.coins.iter().filter(|(coin, _)| !self.counts(coin));
        Uncounted {
            tokens: Units(entries.map(|(_, entry)| i128::from(entry.amount.0)).sum()),
            coin: Units(coins.map(|(_, coin)| i128::from(coin.value)).sum()),
        }
    }

    /// Whether a search has yet to find the block of some entry outside the rings.
    pub(crate) fn lacks_far_parent(&self) -> bool {
        let is_placed =
            |at: &OutPoint| self.graph.txs.get(&at.txid).is_some_and(|it| it.block.is_some());
        self.search.lost_below().is_none()
            && self.entries.keys().any(|entry| !self.counts(entry) && !is_placed(entry))
    }

    /// Adds `count` keys to each chain, for an owner who was paid further out than the wallet looks.
    /// Follow it with a rescan.
    pub fn look_further(&mut self, count: u32) -> Result<(), Error> {
        if count > MAX_MORE_KEYS {
            return Err(Error::BadRequest(format!("add at most {MAX_MORE_KEYS} keys at a time")));
        }
        self.record(Record::LookedFurther);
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
            (coin.key.branch.is_coin() || self.is_plain_payment(outpoint))
                && coin.value > cost
                && self.search_covers(coin.height)
                && !self.entries.contains_key(outpoint)
        });
        let held = entries.chain(coins.map(|(outpoint, _)| outpoint));
        held.filter(|held| self.own_key(held).is_some_and(|key| !self.keys.is_in_ring(key)))
    }

    /// What a payment may spend, with the outputs that no balance counts and the coin on token keys.
    pub(crate) fn funds_to_migrate(&self) -> Funds {
        let coins = Coins::of(self).with_uncounted();
        let free = coins.outputs().iter().filter(|(_, line)| *line == Line::Spendable);
        let mut funds = coins.for_payment();
        funds.coin.extend(free.map(|(output, _)| output).filter(|output| self.can_free(output)));
        funds
    }

    /// A payment to the wallet itself, from as many such outputs as fit in one transaction.
    pub(crate) fn plan_migrate(&self, fee: Fee) -> Result<Plan, Error> {
        let funds = self.funds_to_migrate();
        let is_outside = |output: &Spendable| !self.keys.is_in_ring(output.key);
        let mut tokens: Vec<_> = funds.tokens.into_iter().filter(is_outside).collect();
        let mut coins: Vec<_> = funds.coin.into_iter().filter(is_outside).collect();
        let inside = self.funds().coin.into_iter().filter(|coin| !is_outside(coin)).collect();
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
