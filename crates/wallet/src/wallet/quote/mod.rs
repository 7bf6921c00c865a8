//! Live quotes: a standing wish to buy or sell any part of an amount, at one rate, for a time.
//!
//! A quote is an item of the history that is `negotiating`. It signs nothing, so changing or
//! cancelling it is free. Each partial fill is a new item and shrinks the quote; the last fill takes
//! over its item.

mod ladder;
mod pauses;
mod quoting;
mod relisting;
mod session;

use kestrel_ledger::Tokens;
use serde::{Deserialize, Serialize};

pub use self::ladder::LadderPlan;
pub(crate) use self::pauses::SharedStock;
pub use self::quoting::Quoting;
pub use self::relisting::Relisting;
use crate::api::{Advice, LiveQuote, Preview, Requote, Units};
use crate::check::Net;
use crate::coins::{Coins, Funds, Line};
use crate::error::coin;
use crate::limits::{CLOCK_STEP_SECONDS, MAX_CLUSTER, MAX_COIN, MAX_QUOTES, QUOTE_SECONDS};
use crate::order::{amount, fee_rate};
use crate::postings::{Posted, Quota, Quoted, Settings};
use crate::record::Record;
use crate::{Error, Ledger, Side, Terms, Wallet};

const QUOTE_WARNING: &str = "Others can take any part at this price, and your node signs without \
    asking again. The quote is paused while the node is off or the wallet is locked, and after a \
    restart until you resume it.";
const SHARED_STOCK_WARNING: &str = "With your other quotes, this needs more than the wallet has \
    free. The best prices are listed first, and the others for what is left.";
const NO_STAKE: &str = "the wallet has no confirmed output that it can list a quote against, until a \
    small payment to it is mined. The node makes one if the fee budget allows, and so does `kestrel \
    outputs split 2 --coin`";

/// A quote to post.
#[derive(Clone, Copy, Debug)]
pub struct Posting {
    pub terms: Terms,
    /// A fill is at least this much, or all that is left.
    pub least: Tokens,
    pub seconds: u32,
    /// Base units for a virtual byte. The default follows the providers' estimate.
    pub least_fee_rate: Option<f64>,
    /// The most to spend on splitting the stock. The preview shows the default.
    pub fee_budget: Option<Units>,
}

impl Posting {
    pub fn new(terms: Terms, least: Tokens, seconds: u32) -> Self {
        Self { terms, least, seconds, least_fee_rate: None, fee_budget: None }
    }
}

/// An open quote, as takers see it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quote {
    pub id: u64,
    /// Every part is priced from these.
    pub rate: Terms,
    pub least: Tokens,
    pub most: Tokens,
    /// How much longer it lasts.
    pub seconds: u32,
    /// The maker's own, in base units for 1,000 virtual bytes.
    pub least_fee_rate: Option<u64>,
}

impl Quote {
    /// Whether an honest maker could have listed it.
    pub fn is_sound(&self) -> bool {
        self.rate.check().is_ok()
            && [Tokens(1), self.least, self.most, self.rate.tokens].is_sorted()
    }
}

impl Wallet {
    /// Opens a quote, and gives its item.
    pub fn quote(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        posting: &Posting,
    ) -> Result<u64, Error> {
        self.quote_with_funds_for(ledger, time, posting, posting.terms.tokens)
    }

    /// The same for a wallet that need only have the funds for so many of its tokens.
    pub(crate) fn quote_with_funds_for(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        posting: &Posting,
        funded: Tokens,
    ) -> Result<u64, Error> {
        let settings = self.plan_quote(ledger, time, posting, funded)?;
        self.check_unlocked()?;
        let quote = self.open_activity(Some(posting.terms.kind()), time, None);
        self.post(quote, settings);
        self.restate();
        Ok(quote)
    }

    /// Refuses a watch-only wallet. A preview needs no passphrase, but must refuse what its order would.
    pub fn check_has_keys(&self) -> Result<(), Error> {
        self.custody.vault().map(drop)
    }

    fn post(&mut self, quote: u64, settings: Settings) {
        if self.postings.get(quote).is_none_or(|posted| posted.settings != settings) {
            self.record(Record::Posted { quote, settings });
        }
        self.postings.session.active.insert(quote);
    }

    /// What the same call to [`Wallet::quote`] would do if all of the quote were taken.
    pub fn preview_quote(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        posting: &Posting,
    ) -> Result<Preview, Error> {
        let settings = self.plan_quote(ledger, time, posting, posting.terms.tokens)?;
        let mut preview = self.describe_quote(ledger, &settings, posting.terms.tokens, 0)?;
        if let Some(warning) = self.shared_stock_warning(time, posting.terms) {
            preview.advice.warn(warning);
        }
        Ok(preview)
    }

    /// What to tell a trader whose open quotes leave too little for all of `terms`.
    pub fn shared_stock_warning(&self, time: u64, terms: Terms) -> Option<String> {
        let mut all = Vec::from_iter(self.quotes(time).map(|quote| quote.rate.part(quote.most)));
        all.retain(|other| other.side == terms.side);
        all.push(terms);
        let is_short = all.len() > 1 && self.exceed_stock(terms.side, all.into_iter());
        is_short.then(|| SHARED_STOCK_WARNING.into())
    }

    /// Whether those of `quotes` that are on one side need more than the wallet has free.
    fn exceed_stock(&self, side: Side, quotes: impl Iterator<Item = Terms>) -> bool {
        let costs = quotes.filter(|terms| terms.side == side).map(|terms| self.cost_of(terms));
        let free = Coins::of(self).free_soon().of_side(side);
        costs.fold(0, u64::saturating_add) > free.iter().map(|output| output.worth(side)).sum()
    }

    /// Changes the quote of item `id` in one write, and gives the item that now stands for it.
    /// That also resumes it.
    pub fn requote(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        id: u64,
        change: &Requote,
    ) -> Result<u64, Error> {
        let (quote, settings) = self.plan_requote(ledger, time, id, change)?;
        // Unlocking lists the old price again, so a maker must be able to back off before that.
        if !self.only_backs_off(quote, &settings) {
            self.check_unlocked()?;
        }
        let before = self.last_event();
        if change.seconds.is_some() {
            self.postings.session.deadlines.remove(&quote);
        }
        self.post(quote, settings);
        self.restate();
        let item = self.posted(quote)?.item;
        if self.last_event() == before {
            self.announce_again(item);
        }
        Ok(item)
    }

    /// Whether new settings give takers nothing that the present ones don't.
    fn only_backs_off(&self, quote: u64, new: &Settings) -> bool {
        self.postings.get(quote).is_some_and(|posted @ Posted { settings: old, .. }| {
            new.quoted.rate.cmp_for_taker(old.quoted.rate).is_ge()
                && self.tally(posted, new.quota).left() <= self.tally(posted, old.quota).left()
                && new.quoted.expires <= old.quoted.expires
                && (new.least, new.least_fee_rate) == (old.least, old.least_fee_rate)
                && new.fee_budget <= old.fee_budget
        })
    }

    /// What the changed quote would do if all that is left of it were taken.
    pub fn preview_requote(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        id: u64,
        change: &Requote,
    ) -> Result<Preview, Error> {
        let (quote, settings) = self.plan_requote(ledger, time, id, change)?;
        let posted = self.posted(quote)?;
        let left = self.tally(posted, settings.quota).left();
        let mut preview =
            self.describe_quote(ledger, &settings, left, self.spent_of_budget(posted))?;
        if !self.is_active(quote) {
            preview
                .advice
                .warn("A restart has paused this quote, and the change resumes it.".into());
        }
        Ok(Preview { fills: Some(posted.fills.len()), ..preview })
    }

    fn describe_quote(
        &self,
        ledger: &dyn Ledger,
        settings: &Settings,
        left: Tokens,
        spent: u64,
    ) -> Result<Preview, Error> {
        let Quoted { rate, least, .. } = settings.quoted;
        let Net { tokens, coin: paid } = rate.part(left).net()?;
        let (tokens, paid) = (Units(tokens), Units(paid));
        let (mut warnings, budget) =
            (vec![QUOTE_WARNING.into()], settings.fee_budget.saturating_sub(spent));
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
        Ok(Preview {
            advice: Advice::new(Some((tokens, paid)), warnings),
            fee_budget: Some(budget.into()),
            ..Preview::new(ledger.block(), tokens, paid, Units(0))
        })
    }

    fn plan_quote(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        posting: &Posting,
        funded: Tokens,
    ) -> Result<Settings, Error> {
        let (settings, terms) = (self.settings_of(time, posting)?, posting.terms.part(funded));
        self.check_has_keys()?;
        self.check_funds(ledger, terms)?;
        self.check_place(time)?;
        if self.stake(None).is_none() && self.plan_stake(settings.fee_budget).is_none() {
            return Err(Error::WrongState(format!("no quote can be posted, as {NO_STAKE}")));
        }
        Ok(settings)
    }

    fn settings_of(&self, time: u64, posting: &Posting) -> Result<Settings, Error> {
        let Posting { terms, least, seconds, least_fee_rate, fee_budget } = *posting;
        Ok(Settings {
            quoted: self.quoted(terms, terms.tokens, least, expiry(time, seconds)?)?,
            quota: Quota { first_fill: 0, tokens: terms.tokens },
            least,
            least_fee_rate: least_fee_rate.map(fee_rate).transpose()?,
            fee_budget: fee_budget.map_or(Ok(self.usual_fee_budget(terms.price)), budget)?,
        })
    }

    fn plan_requote(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        id: u64,
        change: &Requote,
    ) -> Result<(u64, Settings), Error> {
        self.ready_to_sign(ledger)?;
        let quote = self.quote_of(id)?;
        let posted = self.posted(quote)?;
        if let Some(order) = self.limit_orders.order_of(quote) {
            return Err(Error::WrongState(format!(
                "item {id} is part of limit order {order}; cancel that, and order anew"
            )));
        }
        let (old, is_open) = (posted.settings, self.is_negotiating(posted.item));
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
            quoted: self.quoted(rate, quota.tokens, least_now, expires)?,
            quota,
            least,
            least_fee_rate: change.least_fee_rate.map(fee_rate).transpose()?.or(old.least_fee_rate),
            fee_budget: more.map_or(old.fee_budget, |more| self.spent_of_budget(posted) + more),
        };
        let (left, dust) = (self.tally(posted, quota).left(), self.network.dust);
        if settings.quoted.rate.part(left).price < dust {
            return Err(Error::BadAmount(format!(
                "at that price the {} KST that are left cost under {dust} base units, which no swap \
                 can pay; give a new amount, or withdraw the quote",
                left.0
            )));
        }
        if !is_open {
            self.check_place(time)?;
        }
        // A new price must never be refused for lack of funds, or the old one would stand.
        if quota.tokens > old.quota.tokens {
            self.check_funds(ledger, rate.part(quota.tokens))?;
        }
        Ok((quote, settings))
    }

    fn quoted(
        &self,
        rate: Terms,
        all: Tokens,
        least: Tokens,
        expires: u64,
    ) -> Result<Quoted, Error> {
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

    fn check_place(&self, time: u64) -> Result<(), Error> {
        match self.quotes(time).count() < MAX_QUOTES {
            true => Ok(()),
            false => {
                Err(Error::WrongState(format!("{MAX_QUOTES} quotes are open; cancel one first")))
            }
        }
    }

    /// Refuses unless the wallet could give its side of `terms`, now or after the next block.
    pub(crate) fn check_funds(&mut self, ledger: &dyn Ledger, terms: Terms) -> Result<(), Error> {
        self.ready_to_sign(ledger)?;
        let coins = Coins::of(self);
        let [coin, tokens] = [coins.coin(), coins.tokens()]
            .map(|sums| sums.of(&Line::FREE_SOON).0.try_into().unwrap_or(0));
        match terms.side {
            Side::Buy if coin < terms.price => Err(self.short_of_coin(terms.price, coin)),
            Side::Sell if tokens < terms.tokens.0 => {
                Err(self.short_of_tokens(terms.tokens.0, tokens))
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
            expired.into_iter().for_each(|quote| self.close_quote(quote));
            self.restate();
        }
        let mut open: Vec<_> = self.quotes(time).collect();
        if open.is_empty() {
            return open;
        }
        let funds = self.custody.signer().map(|_| self.likely_stock()).unwrap_or_default();
        let allotted = self.allot(open.iter().map(|quote| quote.id), &funds);
        for Quote { id, most, .. } in &mut open {
            *most = allotted.get(id).copied().unwrap_or_default();
        }
        open
    }

    /// The quotes that have neither ended nor been filled, with their items.
    fn negotiating(&self) -> impl Iterator<Item = (u64, &Posted)> {
        self.postings.running().filter(|(_, posted)| self.is_negotiating(posted.item))
    }

    /// The items of the open quotes, oldest first.
    pub fn quote_items(&self) -> Vec<u64> {
        self.negotiating().map(|(_, posted)| posted.item).collect()
    }

    /// The open quotes, each for all that is left of it.
    pub(crate) fn quotes(&self, time: u64) -> impl Iterator<Item = Quote> {
        let quotes = self.negotiating().map(move |(id, posted)| {
            let Settings { quoted, quota, least_fee_rate, .. } = posted.settings;
            let (most, seconds) =
                (self.tally(posted, quota).left(), seconds_left(&posted.settings, time));
            Quote {
                id,
                rate: quoted.rate,
                least: quoted.least.min(most),
                most,
                seconds,
                least_fee_rate,
            }
        });
        // Failed fills can bring back more quotes than takers would read.
        quotes.filter(|quote| quote.seconds > 0).take(MAX_QUOTES)
    }

    /// Whether [`Wallet::quotes`] leaves out an open quote's item as one too many.
    fn is_beyond_limit(&self, id: u64) -> bool {
        self.postings.running().nth(MAX_QUOTES).is_some()
            && self.negotiating().skip(MAX_QUOTES).any(|(_, posted)| posted.item == id)
    }

    /// The quote for which an item stands, if that is open.
    fn open_quote(&self, id: u64) -> Option<&Posted> {
        self.postings.get(self.postings.of_item(id).filter(|_| self.is_negotiating(id))?)
    }

    pub(crate) fn posted(&self, quote: u64) -> Result<&Posted, Error> {
        self.postings.get(quote).ok_or(Error::NotFound(quote))
    }

    fn quote_of(&self, id: u64) -> Result<u64, Error> {
        let owner = self.activities.get(id)?.quote;
        let owner = owner.map_or(String::new(), |quote| format!(", but belongs to quote {quote}"));
        let no_quote = || Error::WrongState(format!("item {id} is no live quote{owner}"));
        self.postings.of_item(id).ok_or_else(no_quote)
    }

    /// The settings of an item, if it is an open quote.
    pub(crate) fn live_quote(&self, id: u64) -> Option<LiveQuote> {
        let posted = self.open_quote(id)?;
        Some(LiveQuote {
            least: posted.settings.quoted.least.0.into(),
            least_fee_rate: self.least_fee_rate(&posted.settings) as f64 / 1000.0,
            fee_budget: self.fee_budget_left(posted).into(),
            needs_resume: self.needs_resume(id),
            in_ladder: self.postings.of_item(id).is_some_and(|quote| self.postings.is_rung(quote)),
        })
    }

    /// Ends the quote of item `id`. Unlike a cancellation, it leaves
    /// alone a swap that has just filled the rest of it.
    pub fn withdraw(&mut self, id: u64) -> Result<(), Error> {
        let item = self.activities.get(id)?;
        match self.quote_of(id) {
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
        if self.is_negotiating(id) {
            self.record(Record::Abandoned { id });
        }
    }
}

fn expiry(time: u64, seconds: u32) -> Result<u64, Error> {
    let longest = QUOTE_SECONDS.end();
    match QUOTE_SECONDS.contains(&seconds) {
        true => Ok(time + u64::from(seconds)),
        false => Err(Error::BadRequest(format!("a quote lasts from 1 to {longest} seconds"))),
    }
}

/// A clock that has been set back must not keep a quote open for ever.
fn seconds_left(settings: &Settings, time: u64) -> u32 {
    let (seconds, longest) = (settings.quoted.expires.saturating_sub(time), *QUOTE_SECONDS.end());
    let seconds = u32::try_from(seconds).ok().filter(|&it| it <= longest + CLOCK_STEP_SECONDS);
    seconds.map_or(0, |it| it.min(longest))
}

fn budget(units: Units) -> Result<u64, Error> {
    let budget = u64::try_from(units.0).ok().filter(|&budget| budget <= MAX_COIN);
    budget.ok_or_else(|| Error::BadAmount("the fee budget is out of range".into()))
}
