//! Leaving the rest of a limit order in the book, as a live quote or as standing lots.

use kestrel_ledger::Tokens;

use super::Mandate;
use crate::api::Units;
use crate::coins::Coins;
use crate::draft::{Fee, INPUT_VBYTES};
use crate::limits::{BUDGET_SHARE, USUAL_LOTS};
use crate::plan::Plan;
use crate::{Error, FeeLimit, Ledger, Posting, Terms, Ties, Wallet};

/// An opening with two inputs, its lot, the payload and both kinds of change.
const OPENING_VBYTES: u64 = 290;

const QUOTE_WARNING: &str = "Others can take any part of the rest at your limit, and your node signs \
    without asking again. It is paused while the node is off or the wallet is locked, and after a \
    restart until you resume it.";

/// What it takes to leave some of an order in the book.
#[derive(Clone, Debug, Default)]
pub struct RestCost {
    pub lots: u32,
    /// An estimate for the lots' openings.
    pub fee: u64,
    /// The most that openings can cost, if none of the order trades at once.
    pub most_fee: u64,
    pub warning: String,
}

impl Mandate {
    /// Nearly equal lots for `tokens`, none larger than the whole amount would make.
    fn lots_for(&self, Tokens(tokens): Tokens) -> Vec<Terms> {
        let Some(lots) = self.lots else { return Vec::new() };
        let count = tokens.div_ceil(self.terms.tokens.0.div_ceil(lots.into()));
        let size = |nth| Tokens(tokens / count + u64::from(nth < tokens % count));
        (0..count).map(|nth| self.terms.part(size(nth))).collect()
    }

    /// Its fills all spend one coin, so splitting the stock would gain nothing.
    fn posting(&self, time: u64, tokens: Tokens) -> Posting {
        let seconds = self.ends.unwrap_or(0).saturating_sub(time).try_into().unwrap_or(u32::MAX);
        let posting = Posting::new(self.terms.part(tokens), Tokens(1), seconds);
        Posting { fee_budget: Some(Units(0)), ..posting }
    }
}

impl Wallet {
    /// How many lots a sale makes unless its trader says. Their fees are a small share of the price.
    pub fn usual_lots(&self, terms: Terms, fee_rate: Option<f64>) -> Result<u32, Error> {
        let fee = Fee::at(self.fee_rate(fee_rate)?).of(OPENING_VBYTES);
        Ok((terms.price / BUDGET_SHARE / fee).clamp(1, USUAL_LOTS.into()) as u32)
    }

    /// Refuses a new order unless the wallet could leave all of it in the book.
    pub fn check_mandate(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        mandate: &Mandate,
    ) -> Result<(), Error> {
        if !self.is_tradable(mandate, mandate.terms.tokens) {
            let dust = self.network.dust;
            return Err(Error::BadAmount(format!("an order is for at least {dust} base units")));
        }
        let posting = mandate.posting(time, mandate.terms.tokens);
        match mandate.lots {
            Some(_) => self.check_funds(ledger, mandate.terms),
            None => self.preview_quote(ledger, time, &posting).map(drop),
        }
    }

    /// Whether `tokens` of an order cost enough for a swap to pay for them.
    pub fn is_tradable(&self, mandate: &Mandate, tokens: Tokens) -> bool {
        mandate.terms.part(tokens).price >= self.network.dust
    }

    /// What leaving `tokens` in the book would cost. It refuses if the wallet's coin would not pay for
    /// that, with the `proceeds` of swaps that are yet to be made.
    pub fn rest_cost(
        &self,
        mandate: &Mandate,
        tokens: Tokens,
        proceeds: u64,
    ) -> Result<RestCost, Error> {
        let Some(most_lots) = mandate.lots else {
            return Ok(RestCost { warning: QUOTE_WARNING.into(), ..RestCost::default() });
        };
        let (rate, funds) = (self.fee_rate(mandate.fee_rate)?, Coins::of(self).for_trade());
        let (lots, each) =
            (mandate.lots_for(tokens).len() as u64, Fee::at(rate).of(OPENING_VBYTES));
        let needed = lots * (each + self.offer_output().value.to_sat());
        let free = funds.coin.iter().map(|coin| coin.value).sum::<u64>();
        if free + proceeds < needed {
            return Err(self.short_of_coin(needed - proceeds, free));
        }
        // Lots spend each of the wallet's outputs at most once, and otherwise each other's change.
        let inputs = (funds.coin.len() + funds.tokens.len()) as u64 + u64::from(most_lots);
        let most_fee = u64::from(most_lots) * each
            + Fee::at(rate).of(inputs * INPUT_VBYTES)
            + self.most_for_parents(rate);
        let warning = self.offer_warning(mandate.ends);
        Ok(RestCost { lots: lots as u32, fee: lots * each, most_fee, warning })
    }

    /// Leaves `tokens` of an order in the book. If `ties` name no order, the first listing saves one and
    /// names it there, so an error may come after that.
    pub fn place_rest(
        &mut self,
        ledger: &dyn Ledger,
        (time, ties): (u64, &mut Ties),
        mandate: &Mandate,
        tokens: Tokens,
    ) -> Result<(), Error> {
        self.ready_to_sign(ledger)?;
        if mandate.lots.is_none() {
            let stock = Coins::of(self).for_swap().of_side(mandate.terms.side);
            let root = match ties.order {
                Some(order) => self.line_coin(order)?,
                None => (self.best_root(stock.iter().map(|output| output.outpoint)))
                    .ok_or(Error::OrderHeld("all that it could trade waits for a block"))?,
            };
            let quote = self.quote(ledger, time, &mandate.posting(time, tokens))?;
            ties.order = Some(self.add_part(ties.order, mandate, root, quote)?);
            return Ok(());
        }
        self.rest_cost(mandate, tokens, 0)?;
        for lot in mandate.lots_for(tokens) {
            let plan = self.plan_lot(ties, mandate, lot)?;
            let part = self.carry_out(ledger, time, plan)?;
            ties.order = Some(self.add_to_order(ties.order, mandate, part)?);
        }
        Ok(())
    }

    fn plan_lot(&self, ties: &Ties, mandate: &Mandate, lot: Terms) -> Result<Plan, Error> {
        let most = ties.order.map_or(mandate.max_fee, |order| self.fees_left(order));
        let fees = FeeLimit { rate: mandate.fee_rate, most };
        let fee = self.tied_fee(ties, fees)?;
        let funds = Coins::of(self).for_trade();
        let mut plan = self.plan_sell((lot.tokens.0, lot.price), mandate.ends, funds, fee)?;
        fees.check(plan.funded.fee)?;
        self.check_line(ties.order, &plan.funded.psbt.unsigned_tx, lot.tokens)?;
        self.tag_plan(&mut plan, ties.new_key(), fee.key_coin)?;
        Ok(plan)
    }
}
