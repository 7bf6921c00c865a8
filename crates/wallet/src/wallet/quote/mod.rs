//! Live quotes: a standing wish to buy or sell any part of an amount, at one rate, for a time.
//!
//! A quote is an item of the history that is `negotiating`. It signs nothing, so changing or
//! cancelling it is free. Each partial fill is a new item and shrinks the quote; the last fill takes
//! over its item.

mod ladder;
mod pauses;
mod plan;
mod quoting;
mod session;
mod share;
mod stock;
mod swap;
mod voucher;

use kestrel_ledger::Tokens;

pub(crate) use self::pauses::*;
pub(crate) use self::plan::*;
pub use self::share::*;
pub use self::swap::*;
use crate::api::{Preview, Requote, Units};
use crate::base::{
    Error, Ledger, MAX_CLUSTER, MAX_COIN, Posting, QUOTE_SECONDS, Result, Side, Terms, amount,
    coin, per_kvb, rests_on,
};
use crate::history::{Quote, Relisting, seconds_left};
use crate::intents::{Quota, Quoted, Settings};
use crate::plans::{Funds, Line, Purse};
use crate::storage::Record;
use crate::wallet::Wallet;

const QUOTE_WARNING: &str = "Others can take any part at this price, and your node signs without \
    asking again. The quote is paused while the node is off or the wallet is locked, and after a \
    restart until you resume it.";

pub(crate) const SHARED_STOCK_WARNING: &str = "With your other quotes, this needs more than the wallet has \
    free. The best prices are listed first, and the others for what is left.";

pub(crate) const NO_STAKE: &str = "the wallet has no confirmed output that it can list a quote against, until a \
    small payment to it is mined. The node makes one if the fee budget allows, and so does `kestrel \
    outputs split 2 --coin`";

/// Shares the wallet's stock out among its quotes and their takers.
pub(super) struct Maker<'a> {
    pub purse: Purse<'a>,
}
rests_on!(Maker.purse: Purse);

impl Wallet {
    /// Opens a quote, and gives its item.
    pub fn quote(&mut self, ledger: &dyn Ledger, time: u64, posting: &Posting) -> Result<u64> {
        self.plan_quote(ledger, time, posting, None)?.place(self, time)
    }

    /// Refuses a watch-only wallet. A preview needs no passphrase, but must refuse what its order would.
    pub fn check_has_keys(&self) -> Result<()> {
        self.custody.vault().map(drop)
    }

    /// What the same call to [`Wallet::quote`] would do if all of the quote were taken.
    pub fn preview_quote(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        posting: &Posting,
    ) -> Result<Preview> {
        self.plan_quote(ledger, time, posting, None)?.preview(self, ledger, time)
    }

    /// What to tell a trader whose open quotes leave too little for all of `terms`.
    pub fn shared_stock_warning(&self, time: u64, terms: Terms) -> Option<String> {
        let mut all =
            Vec::from_iter(self.listings().quotes(time).map(|quote| quote.rate.part(quote.most)));
        all.retain(|other| other.side == terms.side);
        all.push(terms);
        let is_short = all.len() > 1 && self.maker().exceed_stock(terms.side, all.into_iter());
        is_short.then(|| SHARED_STOCK_WARNING.into())
    }

    /// Changes the quote of item `id` in one write, and gives the item that now stands for it.
    /// That also resumes it.
    pub fn requote(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        id: u64,
        change: &Requote,
    ) -> Result<u64> {
        self.plan_requote(ledger, time, id, change)?.place(self, time)
    }

    /// The wallet need only have the funds for so many of its tokens, if `funded` is given.
    pub(crate) fn plan_quote(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        posting: &Posting,
        funded: Option<Tokens>,
    ) -> Result<QuotePlan> {
        let settings = self.maker().settings_of(time, posting)?;
        self.check_has_keys()?;
        self.check_funds(ledger, funded.map_or(posting.terms, |it| posting.terms.part(it)))?;
        self.listings().check_place(time)?;
        if self.stake(None).is_none() && self.maker().plan_stake(settings.fee_budget).is_none() {
            return Err(Error::WrongState(format!("no quote can be posted, as {NO_STAKE}")));
        }
        Ok(QuotePlan { scope: Scope::Post, quotes: vec![(None, settings)] })
    }

    pub(crate) fn plan_requote(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        id: u64,
        change: &Requote,
    ) -> Result<QuotePlan> {
        let ready = self.ready_to_sign(ledger);
        let quote = self.listings().quote_of(id)?;
        let posted = self.postings.posted(quote)?;
        if let Some(order) = self.limit_orders.order_of(quote) {
            return Err(Error::WrongState(format!(
                "item {id} is part of limit order {order}; cancel that, and order anew"
            )));
        }
        let (old, is_open) = (posted.settings, self.activities.is_negotiating(posted.item));
        if !self.postings.is_running(quote) || seconds_left(&old, time) == 0 {
            return Err(Error::WrongState(format!("the quote of item {id} has ended")));
        }
        if !is_open && change.tokens.is_none() {
            let why =
                format!("the quote of item {id} is filled; give a new amount to open it again");
            return Err(Error::WrongState(why));
        }
        if change.tokens.is_some() && change.fills.is_some_and(|it| it != posted.fills.len()) {
            return Err(Error::Changed("the quote has traded since the preview".into()));
        }
        let per = change.per.or(change.tokens).ok_or_else(|| {
            Error::BadRequest(
                "give `tokens` or `per`, to say how many tokens `price` is for".into(),
            )
        })?;
        let tokens = |units| amount(units, u64::MAX).map(Tokens);
        let quota = match change.tokens {
            Some(units) => Quota { first_fill: posted.fills.len(), tokens: tokens(units)? },
            None => old.quota,
        };
        let least = change.least.map_or(Ok(old.least), tokens)?;
        let least_now = if change.least.is_some() { least } else { least.min(quota.tokens) };
        let rate = Terms::new(old.quoted.rate.side, per, change.price)?;
        let expires = change.seconds.map_or(Ok(old.quoted.expires), |it| expiry(time, it))?;
        let more = change.fee_budget.map(budget).transpose()?;
        let settings = Settings {
            quoted: self.maker().quoted(rate, quota.tokens, least_now, expires)?,
            quota,
            least,
            least_fee_rate: change.least_fee_rate.map(per_kvb).transpose()?.or(old.least_fee_rate),
            fee_budget: more
                .map_or(old.fee_budget, |more| self.listings().spent_of_budget(posted) + more),
        };
        let (left, dust) = (self.listings().tally(posted, quota).left(), self.network.dust);
        if settings.quoted.rate.part(left).price < dust {
            return Err(Error::BadAmount(format!(
                "at that price the {} KST that are left cost under {dust} base units, which no swap \
                 can pay; give a new amount, or withdraw the quote",
                left.0
            )));
        }
        // The quote returns by itself once the node is synced, so a maker must be able to back off before that.
        let scope = Scope::Change(change.seconds.is_some());
        let (plan, listings) =
            (QuotePlan { scope, quotes: vec![(Some(quote), settings)] }, self.listings());
        if !listings.gives_nothing_new(quote, &settings) && !plan.listed(&listings).only_backs_off()
        {
            ready?;
        }
        if !is_open {
            self.listings().check_place(time)?;
        }
        // A new price must never be refused for lack of funds, or the old one would stand.
        if quota.tokens > old.quota.tokens {
            self.check_funds(ledger, rate.part(quota.tokens))?;
        }
        Ok(plan)
    }

    /// Refuses unless the wallet could give its side of `terms`, now or after the next block.
    pub(crate) fn check_funds(&mut self, ledger: &dyn Ledger, terms: Terms) -> Result<()> {
        self.ready_to_sign(ledger)?;
        let coins = self.purse().coins();
        let [coin, tokens] = [coins.coin(), coins.tokens()]
            .map(|sums| sums.of(&Line::FREE_SOON).0.try_into().unwrap_or(0));
        match terms.side {
            Side::Buy if coin < terms.price => Err(self.purse().short_of_coin(terms.price, coin)),
            Side::Sell if tokens < terms.tokens.0 => {
                Err(self.purse().short_of_tokens(terms.tokens.0, tokens))
            }
            _ => Ok(()),
        }
    }

    /// Ends the quotes that have expired, and gives the others, each for as much as it could
    /// trade now beside the rest. That is nothing until it is resumed, and while the wallet is locked or its stock
    /// waits for a block.
    pub fn open_quotes(&mut self, time: u64) -> Vec<Quote> {
        let expired =
            self.postings.running().filter(|(_, it)| seconds_left(&it.settings, time) == 0);
        let expired = Vec::from_iter(expired.map(|(quote, _)| quote));
        if !expired.is_empty() {
            for quote in expired {
                let is_open = self
                    .postings
                    .get(quote)
                    .is_some_and(|it| self.activities.is_negotiating(it.item));
                if let Some(order) = self.limit_orders.order_of(quote).filter(|_| is_open) {
                    self.record(Record::RanOut { order });
                }
                self.close_quote(quote);
            }
            self.restate();
        }
        let mut open: Vec<_> = self.listings().quotes(time).collect();
        if open.is_empty() {
            return open;
        }
        let funds = self.custody.signer().map(|_| self.maker().likely_stock()).unwrap_or_default();
        let allotted = self.maker().allot(open.iter().map(|quote| quote.id), &funds);
        for Quote { id, most, .. } in &mut open {
            *most = allotted.get(id).copied().unwrap_or_default();
        }
        open
    }

    /// The wallet's listings with one more offer or quote.
    pub fn listed_by_adding(&self, terms: Terms) -> Relisting {
        Relisting { added: vec![terms], ..self.listings().listed_without(|_| false) }
    }

    /// The items of the open quotes, oldest first.
    pub fn quote_items(&self) -> Vec<u64> {
        self.listings().negotiating().map(|(_, posted)| posted.item).collect()
    }

    /// Ends the quote of item `id`. Unlike a cancellation, it leaves
    /// alone a swap that has just filled the rest of it.
    pub fn withdraw(&mut self, id: u64) -> Result<()> {
        let item = self.activities.get(id)?;
        match self.listings().quote_of(id) {
            Ok(quote) => self.end_quote(quote),
            // It had ended before its file was converted, and so was never posted.
            Err(_) if item.was_quoted && item.quote.is_none() => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Ends every quote in one write, and gives the items of those that were open.
    pub fn withdraw_all(&mut self) -> Vec<u64> {
        let items = self.quote_items();
        self.running_quotes().into_iter().for_each(|quote| self.close_quote(quote));
        self.restate();
        items
    }

    /// The quotes that have not ended. One that is filled counts, since a fill may fail.
    pub fn running_quotes(&self) -> Vec<u64> {
        self.postings.running().map(|(quote, _)| quote).collect()
    }

    /// Whether a quote has been withdrawn or has expired.
    pub fn has_ended(&self, quote: u64) -> bool {
        !self.postings.is_running(quote)
    }

    pub(crate) fn end_quote(&mut self, quote: u64) {
        self.close_quote(quote);
        self.restate();
    }

    pub(crate) fn close_quote(&mut self, quote: u64) {
        let running = self.postings.get(quote).filter(|_| self.postings.is_running(quote));
        let Some(id) = running.map(|posted| posted.item) else { return };
        self.record(Record::Withdrawn { quote });
        if self.activities.is_negotiating(id) {
            self.record(Record::Abandoned { id });
        }
    }
}

impl Maker<'_> {
    /// Whether those of `quotes` that are on one side need more than the wallet has free.
    pub fn exceed_stock(&self, side: Side, quotes: impl Iterator<Item = Terms>) -> bool {
        let costs =
            quotes.filter(|terms| terms.side == side).map(|terms| self.network.cost_of(terms));
        let free = self.coins().free_soon().of_side(side);
        costs.fold(0, u64::saturating_add) > free.iter().map(|output| output.worth(side)).sum()
    }

    /// What to tell of a quote with so much `left` to trade, and this `budget` for fees.
    pub fn warnings_of(
        &self,
        ledger: &dyn Ledger,
        settings: &Settings,
        left: Tokens,
        budget: u64,
    ) -> Result<Vec<String>> {
        let (Quoted { rate, least, .. }, mut warnings) =
            (settings.quoted, vec![QUOTE_WARNING.into()]);
        if budget > 0 {
            warnings.push(format!(
                "So that many can trade in one block, your node may split what the quote trades into \
                 several outputs. It also cancels swaps that full nodes refuse. Together these cost \
                 at most {} in fees.",
                coin(budget)
            ));
        }
        let is_short = |stock: &Funds| self.capacity(stock, rate) < least.min(left);
        let pause = self.shortage(settings, &self.stock(ledger, MAX_CLUSTER)?, is_short);
        let pause = pause.or_else(|| self.stake(None).is_none().then_some(NO_STAKE));
        warnings.extend(pause.map(|why| format!("The quote starts paused, because {why}.")));
        Ok(warnings)
    }

    pub fn settings_of(&self, time: u64, posting: &Posting) -> Result<Settings> {
        let Posting { terms, least, seconds, least_fee_rate, fee_budget } = *posting;
        Ok(Settings {
            quoted: self.quoted(terms, terms.tokens, least, expiry(time, seconds)?)?,
            quota: Quota { first_fill: 0, tokens: terms.tokens },
            least,
            least_fee_rate: least_fee_rate.map(per_kvb).transpose()?,
            fee_budget: fee_budget.map_or(Ok(self.usual_fee_budget(terms.price)), budget)?,
        })
    }

    pub fn quoted(&self, rate: Terms, all: Tokens, least: Tokens, expires: u64) -> Result<Quoted> {
        // Takers refuse a rate that is stated for fewer tokens than are offered.
        let times = i128::from(all.0.div_ceil(rate.check()?.tokens.0));
        let scaled = |units: u64| Units(times.saturating_mul(units.into()));
        let (rate, dust) =
            (Terms::new(rate.side, scaled(rate.tokens.0), scaled(rate.price))?, self.network.dust);
        if rate.part(all).price < dust {
            return Err(Error::BadAmount(format!("a quote is for at least {dust} base units")));
        }
        if !(Tokens(1)..=all).contains(&least) {
            let why = "the least part is from 1 token to the whole quote";
            return Err(Error::BadAmount(why.into()));
        }
        // The payment must be an output that full nodes relay.
        let relayed = (u128::from(rate.tokens.0) * u128::from(dust)).div_ceil(rate.price.into());
        Ok(Quoted { rate, least: least.max(Tokens(relayed as u64)), expires })
    }
}

fn expiry(time: u64, seconds: u32) -> Result<u64> {
    let longest = QUOTE_SECONDS.end();
    match QUOTE_SECONDS.contains(&seconds) {
        true => Ok(time + u64::from(seconds)),
        false => Err(Error::BadRequest(format!("a quote lasts from 1 to {longest} seconds"))),
    }
}

pub(crate) fn budget(units: Units) -> Result<u64> {
    let budget = u64::try_from(units.0).ok().filter(|&budget| budget <= MAX_COIN);
    budget.ok_or_else(|| Error::BadAmount("the fee budget is out of range".into()))
}
