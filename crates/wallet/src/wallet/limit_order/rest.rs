//! Leaving the rest of a limit order in the book, as a live quote or as standing lots.

use bitcoin::OutPoint;
use kestrel_ledger::Tokens;

use crate::base::{
    BUDGET_SHARE, Error, Fee, INPUT_VBYTES, Ledger, Posting, Result, Side, Terms, USUAL_LOTS,
};
use crate::intents::Mandate;
use crate::keys::Branch;
use crate::plans::{Funds, Overlay, Series, Spendable, made_up};
use crate::wallet::{FeeLimit, Ties, Wallet};

/// An opening with two inputs, its lot, the payload and both kinds of change.
const OPENING_VBYTES: u64 = 290;
const QUOTE_WARNING: &str = "Others can take any part of the rest at your limit, and your node signs \
    without asking again. It is paused while the node is off or the wallet is locked, and after a \
    restart until you resume it.";

const STAKE_WARNING: &str = " Your coin came in a transaction that is too large to prove in a listing. \
    So your node first makes a small payment to you, and lists the rest once that is mined.";

const SHORT_WARNING: &str = " After the fees, the wallet can't pay for all of the rest. It bids for as \
    much as it can, and for more when it has more coin.";

/// What it takes to leave some of an order in the book.
#[derive(Clone, Debug, Default)]
pub struct RestCost {
    pub lots: u32,
    /// An estimate for the lots' openings, or for the payment that lets a quote be listed.
    pub fee: u64,
    /// What the lots' endings cost if none of them is sold.
    pub ending_fee: u64,
    /// The most that openings and endings can cost, if none of the order trades at once.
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

    fn posting(&self, time: u64, tokens: Tokens, fee_budget: u64) -> Posting {
        let seconds = self.ends.unwrap_or(0).saturating_sub(time).try_into().unwrap_or(u32::MAX);
        let posting = Posting::new(self.terms.part(tokens), Tokens(1), seconds);
        Posting { fee_budget: Some(fee_budget.into()), ..posting }
    }
}

impl Wallet {
    /// How many lots a sale makes unless its trader says. Their fees are a small share of the price.
    pub fn usual_lots(&self, terms: Terms, fee_rate: Option<f64>) -> Result<u32> {
        let fee = Fee::at(self.fee_rate(fee_rate)?).of(OPENING_VBYTES);
        Ok((terms.price / BUDGET_SHARE / fee).clamp(1, USUAL_LOTS.into()) as u32)
    }

    /// Refuses a new order unless the wallet could leave all of it in the book.
    pub fn check_mandate(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        mandate: &Mandate,
    ) -> Result<()> {
        if !self.is_tradable(mandate, mandate.terms.tokens) {
            let dust = self.network.dust;
            return Err(Error::BadAmount(format!("an order is for at least {dust} base units")));
        }
        let posting = mandate.posting(time, mandate.terms.tokens, self.fee_for_stake());
        match mandate.lots {
            Some(_) => self.check_funds(ledger, mandate.terms),
            None => self.preview_quote(ledger, time, &posting).map(drop),
        }
    }

    /// What leaving `tokens` in the book would cost. It refuses if the wallet's coin would not pay for
    /// that, with the `gain` in coin from swaps that are yet to be made.
    pub fn rest_cost(&self, mandate: &Mandate, tokens: Tokens, gain: i128) -> Result<RestCost> {
        let purse = self.purse();
        let Some(most_lots) = mandate.lots else {
            let most_fee = self.fee_for_stake();
            let fee = if tokens > Tokens::ZERO { most_fee } else { 0 };
            let free = purse.coins().free_soon().coin.iter().map(|it| it.value).sum::<u64>();
            let is_short = mandate.terms.side == Side::Buy
                && tokens > Tokens::ZERO
                && i128::from(free) + gain
                    < self.network.cost_of(mandate.terms.part(tokens)).into();
            let notes =
                [(true, QUOTE_WARNING), (fee > 0, STAKE_WARNING), (is_short, SHORT_WARNING)];
            let warning = notes.into_iter().filter_map(|(is, text)| is.then_some(text)).collect();
            return Ok(RestCost { lots: 0, fee, ending_fee: 0, most_fee, warning });
        };
        let (rate, funds) = (self.fee_rate(mandate.fee_rate)?, purse.coins().for_trade());
        let (lots, proceeds) = (mandate.lots_for(tokens), gain.try_into().unwrap_or(0));
        let fee = match self.fees_of_lots(&lots, funds.clone(), proceeds, rate) {
            Err(Error::InsufficientCoin { needed, spendable, .. }) => {
                let each = Fee::at(rate).of(OPENING_VBYTES) + purse.offer_output().value.to_sat();
                let all = (lots.len() as u64 * each + self.network.dust).saturating_sub(proceeds);
                let free = funds.coin.iter().map(|coin| coin.value).sum::<u64>();
                return Err(
                    purse.short_of_coin(all.max(free + needed.saturating_sub(spendable)), free)
                );
            }
            fee => fee?,
        };
        // Lots spend each of the wallet's outputs at most once, and otherwise each other's change.
        let inputs = (funds.coin.len() + funds.tokens.len()) as u64 + u64::from(most_lots);
        let each = Fee::at(rate).of(OPENING_VBYTES) + self.fee_to_end_lot(mandate);
        let most_fee = u64::from(most_lots) * each
            + Fee::at(rate).of(inputs * INPUT_VBYTES)
            + self.graph.most_for_parents(rate);
        let warning = purse.offer_warning(mandate.ends, lots.len().max(1) as u64);
        let ending_fee = lots.len() as u64 * self.fee_to_end_lot(mandate);
        Ok(RestCost { lots: lots.len() as u32, fee, ending_fee, most_fee, warning })
    }

    /// The fees for the openings of `lots`, which begin with the `proceeds` of swaps that are yet to be made.
    fn fees_of_lots(
        &self,
        lots: &[Terms],
        mut funds: Funds,
        proceeds: u64,
        rate: u64,
    ) -> Result<u64> {
        let purse = self.purse();
        let key = self.keys.next(Branch::CoinChange);
        let line = (proceeds > 0).then(|| Spendable::unconfirmed(made_up(0), key, proceeds, 0));
        funds.coin.extend(line);
        let fee = Fee { key_coin: line.map(|coin| coin.outpoint), ..Fee::at(rate) };
        let (mut overlay, mut fees) = (Overlay::new(funds, fee), 0);
        for lot in lots {
            let (funds, fee) = overlay.next(&purse)?;
            let funded = purse.plan_sell((lot.tokens.0, lot.price), None, funds, fee)?.funded;
            overlay.apply(&purse, &funded.psbt.unsigned_tx);
            fees += funded.fee;
        }
        Ok(fees)
    }

    /// All that a live rest may cost: a payment that gives the wallet an output to list it against, if it
    /// has none. Its fills all spend one coin, so splitting the stock would gain nothing.
    fn fee_for_stake(&self) -> u64 {
        let plan = self.stake(None).is_none().then(|| self.maker().plan_stake(u64::MAX));
        plan.flatten().map_or(0, |plan| plan.funded.fee)
    }

    fn fee_to_end_lot(&self, mandate: &Mandate) -> u64 {
        mandate.ends.map_or(0, |_| self.purse().ending_fee())
    }

    /// Leaves `tokens` of an order in the book. It lists all of them or none. If `ties` name no
    /// order, it saves one and names it there.
    pub fn place_rest(
        &mut self,
        ledger: &dyn Ledger,
        (time, ties): (u64, &mut Ties),
        mandate: &Mandate,
        tokens: Tokens,
    ) -> Result<()> {
        let permit = self.permit(ledger)?;
        if mandate.lots.is_none() {
            let root = match ties.order {
                Some(order) => self.purse().line_coin(order)?,
                None if let Some(root) = ties.root.filter(|root| self.purse().can_swap(root)) => {
                    root
                }
                None => self.root_for_quote(mandate.terms.side)?,
            };
            let fee = self.fee_for_stake();
            self.fee_limit(ties, mandate).check(fee)?;
            // Its swaps' fees may have left too little for all of it, and a quote is listed for what there is.
            let (funded, posting) =
                (ties.order.and(Some(Tokens(1))), mandate.posting(time, tokens, fee));
            let quote = self.plan_quote(ledger, time, &posting, funded)?.place(self, time)?;
            ties.order = Some(self.add_part(ties.order, mandate, root, quote)?);
            return Ok(());
        }
        let series = self.plan_lots(ledger, ties, mandate, tokens);
        // The preview's refusal tells of all the lots.
        let series = series.map_err(|it| self.rest_cost(mandate, tokens, 0).err().unwrap_or(it))?;
        for part in self.carry_out(permit, time, series)? {
            ties.order = Some(self.add_to_order(ties, mandate, part)?);
        }
        Ok(())
    }

    /// The coin at which the line begins, if an order's first part is a quote.
    pub fn root_for_quote(&self, side: Side) -> Result<OutPoint> {
        let stock = self.purse().coins().for_swap().of_side(side);
        (self.listings().best_root(stock.iter().map(|output| output.outpoint)))
            .ok_or(Error::OrderHeld("all that it could trade waits for a block"))
    }

    fn fee_limit(&self, ties: &Ties, mandate: &Mandate) -> FeeLimit {
        let most = ties.order.map_or(mandate.max_fee, |order| self.listings().fees_left(order));
        FeeLimit { rate: mandate.fee_rate, most }
    }

    /// Each opening spends the change of the one before, and so all of them lie on the order's line.
    fn plan_lots(
        &self,
        ledger: &dyn Ledger,
        ties: &Ties,
        mandate: &Mandate,
        tokens: Tokens,
    ) -> Result<Series> {
        let purse = self.purse();
        let (fees, key) = (self.fee_limit(ties, mandate), self.key_to_tag(ties));
        let mut overlay = Overlay::new(purse.coins().for_trade(), self.tied_fee(ties, fees)?);
        let (lots, mut series) = (mandate.lots_for(tokens), Series::default());
        for lot in &lots {
            let (funds, fee) = overlay.next(&purse)?;
            let mut plan = purse.plan_sell((lot.tokens.0, lot.price), mandate.ends, funds, fee)?;
            if series.steps().is_empty() {
                purse.check_line(ties.order, &plan.funded.psbt.unsigned_tx, tokens)?;
            }
            purse.tag_plan(&mut plan, key.as_deref(), fee.key_coin)?;
            series.push(&purse.gate(ledger), plan)?;
            overlay.apply(&purse, series.last().transaction());
        }
        fees.check(series.fee() + lots.len() as u64 * self.fee_to_end_lot(mandate))?;
        Ok(series)
    }

    /// Whether `tokens` of an order cost enough for a swap to pay for them.
    pub fn is_tradable(&self, mandate: &Mandate, tokens: Tokens) -> bool {
        mandate.terms.part(tokens).price >= self.network.dust
    }
}
