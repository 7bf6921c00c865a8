//! The outputs that swaps draw on, and keeping a maker's in enough pieces.
//!
//! Full nodes relay only 25 unconfirmed descendants of one transaction, and a swap is lost with any
//! ancestor that its taker replaces. So a maker's stock is split into outputs that each start a short
//! chain of their own. `journal/market-making.md` has the figures.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bitcoin::OutPoint;
use kestrel_ledger::Tokens;

use crate::api::State;
use crate::base::{
    BUDGET_SHARE, BUDGET_SPLITS, FILLS_PER_OUTPUT, Fee, INPUT_VBYTES, Ledger, OUTPUT_VBYTES,
    Result, STOCK_OUTPUTS, Side,
};
use crate::history::Quote;
use crate::intents::{Offer, Part, Posted, Quoted};
use crate::plans::{Funds, Plan, Series};
use crate::storage::Record;
use crate::wallet::{Maker, Wallet};

impl Wallet {
    /// Rises with each event, and with each change of a quote.
    pub fn revision(&self) -> u64 {
        self.last_event() + self.postings.placings
    }

    /// Changes with what decides the stock between blocks. Providers' verdicts cause no event.
    pub fn stock_version(&self) -> u64 {
        self.revision() + self.verdicts.changes
    }

    /// The standing offers that buyers can take once their openings are mined.
    pub fn coming_offers(&self) -> Vec<Offer> {
        let signed = self
            .activities
            .under_way()
            .filter(|it| it.state == Some(State::Signed) && !it.has_ended);
        let offers = signed.filter_map(|it| self.reader().listing(it)?.1.as_ref());
        offers.filter(|offer| self.graph.open.contains(&offer.outpoint.txid)).cloned().collect()
    }

    /// Names the outputs in shares that takers may still sign. The wallet's own orders use them last.
    pub fn set_promised(&mut self, outputs: BTreeSet<OutPoint>) {
        self.postings.set_promised(outputs);
    }

    /// Says of which quotes takers may still complete the shares that the wallet has given, and until when.
    pub fn set_bound(&mut self, quotes: BTreeSet<u64>, until: Duration) {
        let before = std::mem::replace(&mut self.postings.bound_quotes, quotes);
        self.postings.bound_until = until;
        for quote in &before - &self.postings.bound_quotes {
            if self.has_ended(quote) && self.limit_orders.order_of(quote).is_some() {
                self.limit_orders.unsettle(quote);
                self.restate();
            }
        }
    }

    /// Whether locking the wallet now could leave a taker with a swap that it must pay to cancel.
    pub fn is_bound(&self, now: Duration) -> bool {
        now < self.postings.bound_until && self.check_unlocked().is_ok()
    }

    /// Splits the stock of the open quotes where it is in too few outputs, within their fee budgets.
    /// Gives the items that it made.
    pub fn restock(&mut self, ledger: &dyn Ledger, time: u64) -> Result<Vec<u64>> {
        let quotes = self.listings().quotes(time).filter(|quote| self.postings.is_active(quote.id));
        let (quotes, mut items) = (quotes.collect::<Vec<_>>(), Vec::new());
        let permit = (!quotes.is_empty()).then(|| self.permit(ledger).ok()).flatten();
        let Some(permit) = permit.filter(|_| self.check_unlocked().is_ok()) else {
            return Ok(items);
        };
        for side in [Side::Sell, Side::Buy] {
            let own = || quotes.iter().filter(|quote| quote.rate.side == side);
            let for_stake = |quote: &Quote| {
                let posted = self.postings.get(quote.id).filter(|_| self.maker().lacks_stake())?;
                Some((quote.id, self.maker().plan_stake(self.listings().fee_budget_left(posted))?))
            };
            let is_rung = |quote: &&Quote| self.postings.is_rung(quote.id);
            let of_ladder = own()
                .filter(is_rung)
                .map(|rung| self.maker().takers_of(rung))
                .fold(0, u64::saturating_add);
            let takers =
                |quote| if is_rung(&quote) { of_ladder } else { self.maker().takers_of(quote) };
            let shared: Vec<_> =
                own().filter(|&quote| self.maker().wants_split(quote, takers(quote))).collect();
            let plan =
                self.maker().plan_restock(side, &shared).or_else(|| own().find_map(for_stake));
            let Some((quote, plan)) = plan else { continue };
            let series = Series::of(&self.purse().gate(ledger), plan, None)?;
            let id = self.carry_out(permit, time, series)?[0];
            self.record(Record::Attached { id, quote, part: Part::Split });
            self.restate();
            items.push(id);
        }
        Ok(items)
    }
}

impl Maker<'_> {
    /// What a maker trades from, on chains of up to this length.
    pub fn stock(&self, ledger: &dyn Ledger, longest: usize) -> Result<Funds> {
        let funds = self.swap_funds_among(&self.coins_within(longest), ledger)?;
        Ok(self.without_blocked(funds))
    }

    /// The same as far as it can be told without the ledger, which is near enough for a listing.
    pub fn likely_stock(&self) -> Funds {
        self.without_blocked(self.coins().for_swap())
    }

    /// How much each of the active ones among `quotes` is listed for. They share the stock, so it goes to
    /// them in the order in which takers would come, and the book shows no token or coin twice.
    pub fn allot(&self, quotes: impl Iterator<Item = u64>, stock: &Funds) -> BTreeMap<u64, Tokens> {
        let active = quotes.filter(|&quote| self.postings.is_active(quote));
        let mut active: Vec<_> =
            active.filter_map(|quote| Some((quote, self.postings.get(quote)?))).collect();
        active.sort_by(|(_, a), (_, b)| a.settings.quoted.rate.cmp_in_book(b.settings.quoted.rate));
        let (mut tokens_taken, mut coin_taken) = (0, 0);
        // Weighing the stock walks every chain, and a ladder's quotes all get the same result.
        let mut weighed = BTreeMap::new();
        let allot = |(quote, posted): (u64, &Posted)| {
            let Quoted { rate, least, .. } = posted.settings.quoted;
            let taken = if rate.side == Side::Sell { &mut tokens_taken } else { &mut coin_taken };
            let alike = (rate.side == Side::Sell, posted.settings.least_fee_rate);
            let (worth, in_one_swap, usable) = weighed.entry(alike).or_insert_with(|| {
                let usable = self.without_cheap_parents(&posted.settings, stock);
                let outputs = usable.of_side(rate.side);
                let worth: u64 = outputs.iter().map(|output| output.worth(rate.side)).sum();
                (worth, self.worth_in_one_swap(&usable, rate.side, Vec::new()), usable)
            });
            let Some((room, tied)) = self.bounds_of(posted, usable) else {
                return (quote, Tokens::ZERO);
            };
            let in_one_swap = match tied.is_empty() {
                true => *in_one_swap,
                false => self.worth_in_one_swap(usable, rate.side, tied),
            };
            let most = self
                .network
                .affordable(worth.saturating_sub(*taken).min(in_one_swap), rate)
                .min(room);
            // A quote that gets less than its least part is not listed.
            if most > Tokens::ZERO
                && most >= least.min(self.tally(posted, posted.settings.quota).left())
            {
                *taken += self.network.cost_of(rate.part(most));
            }
            (quote, most)
        };
        active.into_iter().map(allot).collect()
    }

    /// Providers may have refused a swap because other people's transactions have filled its
    /// parent's chain. They would then refuse every further swap on that output until it is mined.
    fn without_blocked(&self, mut funds: Funds) -> Funds {
        funds.retain(|output| output.confirmed || !self.has_refused_spender(&output.outpoint));
        funds
    }

    /// Whether there is no output to list quotes against, and no payment on its way that will make one.
    fn lacks_stake(&self) -> bool {
        self.stake(None).is_none() && self.graph.pending().is_empty() && self.coverage().lag() == 0
    }

    /// A small payment to the wallet, for one whose deposits are all too large to prove in a listing.
    pub fn plan_stake(&self, budget: u64) -> Option<Plan> {
        let (coins, fee) = (self.funds().coin, Fee::at(self.fee_estimate()));
        let largest = *coins.iter().max_by_key(|coin| coin.value)?;
        self.split(largest, 2, coins, fee).ok().filter(|plan| plan.funded.fee <= budget)
    }

    /// How many takers could share a quote, with those whose swaps are not yet final.
    fn takers_of(&self, quote: &Quote) -> u64 {
        let fills = self.postings.get(quote.id).into_iter().flat_map(|posted| &posted.fills);
        let recent = fills.rev().take(STOCK_OUTPUTS * FILLS_PER_OUTPUT);
        let recent = recent.filter(|id| self.activities.unsettled.contains(id)).count() as u64;
        (quote.most.0 / quote.least.0.max(1)).saturating_add(recent)
    }

    /// Whether a quote, or the ladder that it is in, both needs a split for its `takers` and may pay for one.
    fn wants_split(&self, quote: &Quote, takers: u64) -> bool {
        takers >= 2 * FILLS_PER_OUTPUT as u64
            && self.postings.get(quote.id).is_some_and(|posted| self.fee_budget_left(posted) > 0)
    }

    /// A split of the largest confirmed output, and the quote whose budget pays for it.
    fn plan_restock(&self, side: Side, quotes: &[&Quote]) -> Option<(u64, Plan)> {
        let postings = quotes.iter().filter_map(|it| Some((it.id, self.postings.get(it.id)?)));
        let (budget, payer) = postings.map(|(id, it)| (self.fee_budget_left(it), id)).max()?;
        let takers = quotes.iter().map(|quote| self.takers_of(quote)).fold(0, u64::saturating_add);
        let wanted = (takers / FILLS_PER_OUTPUT as u64).min(STOCK_OUTPUTS as u64);

        let coins = self.coins();
        let worths: Vec<_> =
            coins.free_soon().of_side(side).iter().map(|it| it.worth(side)).collect();
        let quoted = quotes.iter().map(|quote| self.network.cost_of(quote.rate.part(quote.most)));
        let quoted = quoted.fold(0, u64::saturating_add).min(worths.iter().sum());
        let least =
            quotes.iter().map(|quote| self.network.cost_of(quote.rate.part(quote.least))).min()?;
        // A much smaller output than the rest serves too few takers to count.
        let useful = (quoted / wanted / 2).max(least).max(1);
        let held = worths.iter().filter(|&&worth| worth >= useful).count() as u64;
        if 2 * held > wanted {
            return None;
        }

        let mut funds = coins.for_payment();
        funds.retain(|output| !output.is_promised);
        let outputs = funds.of_side(side).into_iter().filter(|output| output.confirmed);
        let largest = outputs.max_by_key(|output| output.worth(side))?;
        let most = (wanted - held + 1).min(largest.worth(side) / useful);
        let fee = Fee::at(self.fee_estimate());
        let plans =
            (2..=most).rev().map(|parts| self.split(largest, parts, funds.coin.clone(), fee));
        plans.flatten().find(|plan| plan.funded.fee <= budget).map(|plan| (payer, plan))
    }

    /// Enough for a few whole splits at today's rate, but only a small share of the quote's price.
    pub fn usual_fee_budget(&self, price: u64) -> u64 {
        // The change, the payload and the rest of a transaction come to about four more outputs.
        let vbytes = 2 * INPUT_VBYTES + (STOCK_OUTPUTS as u64 + 4) * OUTPUT_VBYTES;
        Fee::at(self.fee_estimate()).of(BUDGET_SPLITS * vbytes).min(price / BUDGET_SHARE)
    }
}
