//! The one policy for the fees of cancellations.

use bitcoin::Txid;

use crate::base::{
    BUDGET_SHARE, Error, FEE_RATE_KVB, FEE_REDUCTIONS, Fee, RENEWAL_FEE_FACTOR, Result,
};
use crate::facts::whole_fee;
use crate::intents::Role;
use crate::plans::{Canceller, Draft, Funded};

/// What a cancellation may pay.
#[derive(Clone, Copy)]
pub(super) enum Allowance {
    /// Whatever it takes, since its owner sees the fee first. The owner may have named a rate.
    Previewed(Option<u64>),
    Unasked {
        rate: u64,
        most: u64,
        /// A live swap that has reached the full nodes completes as ordered, so its cancellation outbids
        /// nothing. And its bound holds even if no cancellation is that cheap.
        is_live_swap: bool,
    },
}

impl Canceller<'_> {
    /// A cancellation outbids its rivals, as far as its allowance goes. Failing that it pays the offer's
    /// whole `reserve`. Unasked, it may also pay a lower rate, since a slow one is better than none.
    pub(super) fn fund_within(
        &self,
        allowance: Allowance,
        id: u64,
        draft: &Draft,
        reserve: Option<Funded>,
    ) -> Result<Funded> {
        let (item, least) = (self.activities.get(id)?, *FEE_RATE_KVB.start());
        let outbidding = |is_rival: &dyn Fn(Txid) -> bool| {
            self.fund_cancellation(draft, &|draft| match allowance {
                Allowance::Previewed(named) => self.outbid(draft, named, is_rival),
                Allowance::Unasked { rate, .. } => {
                    Ok(Fee { rate, ..self.outbid(draft, None, is_rival)? })
                }
            })
        };
        let is_held = |txid| !self.verdicts.is_refused(txid);
        let (mut rate, most, is_live_swap) = match allowance {
            // What providers refuse is outbid too if that can be done, since some full node may hold it.
            Allowance::Previewed(named) => {
                return outbidding(&|_| true).or_else(|_| outbidding(&is_held)).or_else(
                    |refusal| {
                        let is_short = matches!(refusal, Error::InsufficientCoin { .. });
                        reserve.filter(|it| is_short && named <= Some(it.rate)).ok_or(refusal)
                    },
                );
            }
            Allowance::Unasked { rate, most, is_live_swap } => (rate, most, is_live_swap),
        };
        let reserved = reserve.as_ref().map_or(0, |funded| funded.fee);
        let most = most.max(reserved);
        let at = |rate| self.fund_cancellation(draft, &|_| Ok(Fee::at(rate)));
        // A mempool that holds the item's lost cancellation ends it with that.
        let is_rival =
            |txid| !is_live_swap && !item.txs.contains(&(txid, Role::Cancel)) && is_held(txid);
        let mut funded =
            outbidding(&is_rival).ok().filter(|it| it.fee <= most).map_or_else(|| at(rate), Ok);
        let mut is_reduced = false;
        for _ in 0..FEE_REDUCTIONS {
            let Some(fee) = funded.as_ref().ok().map(|it| it.fee).filter(|&fee| fee > most) else {
                break;
            };
            rate = (u128::from(rate) * u128::from(most) / u128::from(fee)) as u64;
            (funded, is_reduced) = (at(rate.max(least)), true);
        }
        let fits = |it: &Funded| it.fee <= most && (!is_reduced || it.fee >= reserved);
        if let Some(funded) = funded.ok().filter(fits).or(reserve) {
            return Ok(funded);
        }
        let too_dear = Error::Changed("a cancellation would cost more than was agreed".into());
        Some(at(least)?).filter(|it| it.fee <= most || !is_live_swap).ok_or(too_dear)
    }

    /// For a live swap, a taker may pay its own fee again, and a maker what is left of its quote's fee
    /// budget. Neither pays more than the swap does, and so neither can replace it.
    pub(super) fn allowance(&self, id: u64, ordered: Option<u64>) -> Result<Allowance> {
        let item = self.activities.get(id)?;
        let swap = self.read(item).version(Role::Deal).filter(|_| item.negotiation.is_some());
        let Some((_, swap)) = swap else {
            let most = self.most_for_renewal(id, 0)?;
            let rate = ordered.unwrap_or(self.fee_estimate());
            return Ok(Allowance::Unasked { rate, most, is_live_swap: false });
        };
        let own_fee = swap.made.as_ref().map_or(0, |made| made.fee);
        let quote = item.quote.and_then(|quote| self.postings.get(quote));
        // A new version takes the place of a lost one, whose fee is then never paid.
        let budget = |quote| self.fee_budget_left(quote) + self.dearest_cancellation(item);
        Ok(Allowance::Unasked {
            rate: self.fee_estimate().max(own_fee * 1000 / swap.tx.vsize() as u64),
            most: quote
                .map_or(own_fee, budget)
                .min(whole_fee(self.graph, swap).unwrap_or(u64::MAX)),
            is_live_swap: true,
        })
    }

    /// The allowance of any other item, once its owner has also agreed to `fee`. It is in proportion to
    /// the fees that were agreed, or to the price. Ending an offer is worth up to its whole price.
    pub fn most_for_renewal(&self, id: u64, fee: u64) -> Result<u64> {
        let item = self.activities.get(id)?;
        let deals = item.versions(self.graph, Role::Deal);
        let fees = deals.filter_map(|(_, known)| Some(known.made.as_ref()?.fee));
        let agreed = fees.fold(self.dearest_cancellation(item).max(fee), u64::max);
        let price = self.legs_of(item).coin.map_or(0, |coin| coin.unsigned_abs() as u64);
        let worth = if item.offers.is_empty() { price / BUDGET_SHARE } else { price };
        Ok((RENEWAL_FEE_FACTOR * agreed).max(worth))
    }
}
