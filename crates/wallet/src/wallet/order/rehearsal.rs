//! A run of swaps, funded as the real ones would be but signed by nobody, for a market order's preview.

use bitcoin::OutPoint;
use serde::Serialize;

use crate::base::{
    Fee, INPUT_VBYTES, Ledger, MAX_SHARE_INPUTS, OUTPUT_VBYTES, PreviewKey, Result, Terms,
};
use crate::intents::Offer;
use crate::keys::Branch;
use crate::plans::{Funding, Funds, Spendable, check_relay, made_up};
use crate::wallet::{Deal, Wallet};

/// The most that a maker's token amounts can add to the payload of the usual share.
const AMOUNT_VBYTES: u64 = 24;

/// A swap that a taker means to make.
#[derive(Clone, Debug)]
pub enum Intent {
    Take(Offer),
    /// With a live quote, as the taker sees it.
    Live(Terms),
}

/// The fee for one swap.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cost {
    /// Exact for an offer. For a live quote, it holds if the maker brings one confirmed input.
    pub likely: u64,
    /// If the maker brings as many inputs and outputs as it may, and they rest on all of this
    /// wallet's cheaper unconfirmed transactions.
    pub most: u64,
    /// The input that the order's key should name, if this is its first swap.
    coin: Option<OutPoint>,
}

impl Wallet {
    /// The fee for `next`, once the `earlier` swaps have used their coins. It refuses as the swap would.
    pub fn rehearse(
        &mut self,
        ledger: &dyn Ledger,
        earlier: &[Intent],
        next: &Intent,
        rate: Option<f64>,
        key: Option<&str>,
    ) -> Result<Cost> {
        let fee = Fee::at(self.fee_rate(rate)?);
        self.ready_to_sign(ledger)?;
        self.cost(ledger, earlier, next, Fee { key_coin: self.purse().key_coin(key)?, ..fee })
    }

    /// The same for the first swap of a preview, with the key for the order of `subject`.
    pub fn rehearse_first(
        &mut self,
        ledger: &dyn Ledger,
        first: &Intent,
        rate: Option<f64>,
        given: Option<&str>,
        subject: &impl Serialize,
    ) -> Result<(Cost, PreviewKey)> {
        let cost = if PreviewKey::binding_of(given).is_some() {
            self.rehearse(ledger, &[], first, rate, given)?
        } else {
            let fee = Fee::at(self.fee_rate(rate)?);
            self.ready_to_sign(ledger)?;
            let fund = |wallet: &Self, wanted| {
                let key_coin = wallet.purse().key_coin(given)?.or(wanted);
                let cost = wallet.cost(ledger, &[], first, Fee { key_coin, ..fee })?;
                Ok(Funding { order: cost, fee: cost.likely, coin: cost.coin })
            };
            self.fund_for_new_key(subject, fund)?.order
        };
        Ok((cost, self.preview_key(given, cost.coin, subject)))
    }

    fn cost(
        &self,
        ledger: &dyn Ledger,
        earlier: &[Intent],
        next: &Intent,
        fee: Fee,
    ) -> Result<Cost> {
        let funds = self.purse().swap_funds(ledger)?;
        let run = |is_chained: bool| {
            let (mut funds, mut fee) = (funds.clone(), fee);
            for (nth, intent) in (0..).zip(earlier) {
                self.draw(ledger, &mut funds, (nth, intent), fee)?;
                fee.key_coin = is_chained.then(|| made_up(2 * nth));
            }
            self.draw(ledger, &mut funds, (earlier.len() as u32, next), fee)
        };
        // With the preview's key, each swap spends the change of the last. The order may come without it.
        let cost = run(true)?;
        let apart = if earlier.is_empty() { cost } else { run(false).unwrap_or(cost) };
        let cost = Cost { most: cost.most.max(apart.most), ..cost };
        // A higher fee, in this swap or an earlier one, may take one more of the taker's coins.
        let more = match next {
            Intent::Live(_) => {
                MAX_SHARE_INPUTS as u64 * INPUT_VBYTES + OUTPUT_VBYTES + AMOUNT_VBYTES
            }
            Intent::Take(_) if earlier.is_empty() => return Ok(Cost { most: cost.likely, ..cost }),
            Intent::Take(_) => INPUT_VBYTES,
        };
        Ok(Cost { most: cost.most + fee.of(more), ..cost })
    }

    /// Takes the coins for a swap out of `funds`, puts its change in, and gives its fee. The most is
    /// that for a swap of the same size with other parents.
    fn draw(
        &self,
        ledger: &dyn Ledger,
        funds: &mut Funds,
        (nth, intent): (u32, &Intent),
        fee: Fee,
    ) -> Result<Cost> {
        let purse = self.purse();
        let share;
        let deal = match intent {
            Intent::Take(offer) => Deal::Offer(offer),
            Intent::Live(terms) => {
                share = purse.usual_share(terms.mirrored());
                Deal::Live(*terms, &share)
            }
        };
        let mut draft = deal.draft(self, ledger, funds, None, fee)?;
        let given = funds.tokens.iter().filter(|it| draft.spends().any(|from| from == it.outpoint));
        let token_change = match intent {
            Intent::Take(_) => 0,
            Intent::Live(terms) => {
                given.map(|it| it.tokens).sum::<u64>().saturating_sub(terms.tokens.0)
            }
        };
        let (paid, change) = purse.fund_coin(&mut draft, funds.coin.clone(), 0, fee)?;
        check_relay(draft.vbytes() + OUTPUT_VBYTES, paid)?;
        deal.check_inputs(draft.inputs.len())?;
        funds.retain(|output| draft.spends().all(|from| from != output.outpoint));
        let made = |vout, branch, value, tokens| {
            Spendable::unconfirmed(made_up(vout), self.keys.next(branch), value, tokens)
        };
        funds.coin.push(made(2 * nth, Branch::CoinChange, change, 0));
        if token_change > 0 {
            funds.tokens.push(made(
                2 * nth + 1,
                Branch::TokenChange,
                self.network.dust,
                token_change,
            ));
        }
        let for_itself = paid - self.graph.owed_for_parents(draft.spends(), fee.rate);
        let coin = purse.coin_to_name(&draft.unfunded(), fee.key_coin);
        Ok(Cost { likely: paid, most: for_itself + self.graph.most_for_parents(fee.rate), coin })
    }
}
