//! Live quotes: a standing wish to buy or sell any part of an amount, at one rate, for a time.
//!
//! A quote is an item of the history that is `negotiating`. It signs nothing, so cancelling it is
//! free. Each partial fill is a new item and shrinks the quote; the last fill takes over its item.

use std::cmp::Reverse;

use kestrel_ledger::Tokens;
use serde::{Deserialize, Serialize};

use crate::activity::{Activity, Negotiation};
use crate::api::{Advice, Kind, Preview, State, Units};
use crate::check::Net;
use crate::coins::{Coins, Funds, Line, Spendable};
use crate::limits::{MAX_COIN, MAX_QUOTES, MAX_SHARE_INPUTS, QUOTE_SECONDS};
use crate::order::{Item, amount};
use crate::record::Record;
use crate::{Error, Ledger, Wallet};

const QUOTE_WARNING: &str = "Others can take any part at this price, and your node signs without \
    asking again. The quote is paused while the node is off or the wallet is locked, as it is after \
    a restart if it has a passphrase.";
const NO_FUNDS: &str = "too little of what it trades is confirmed and free";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Side {
    Buy,
    Sell,
}

impl Side {
    pub fn opposite(self) -> Self {
        if self == Self::Buy { Self::Sell } else { Self::Buy }
    }
}

/// A swap as one wallet sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    pub side: Side,
    pub tokens: Tokens,
    /// Base units for all of the tokens.
    pub price: u64,
}

impl Terms {
    /// Refuses amounts that no transaction could have.
    pub fn new(side: Side, tokens: Units, price: Units) -> Result<Self, Error> {
        Ok(Self {
            side,
            tokens: Tokens(amount(tokens, u64::MAX)?),
            price: amount(price, MAX_COIN)?,
        })
    }

    /// The same swap as the other wallet sees it.
    pub fn mirrored(self) -> Self {
        Self { side: self.side.opposite(), ..self }
    }

    /// The terms for `tokens` at the same rate, rounded in this side's favour.
    pub fn part(self, tokens: Tokens) -> Self {
        let (all, whole) =
            (u128::from(self.price) * u128::from(tokens.0), self.tokens.0.max(1).into());
        let price = if self.side == Side::Sell { all.div_ceil(whole) } else { all / whole };
        Self { tokens, price: price.try_into().unwrap_or(u64::MAX), ..self }
    }

    /// The same check as [`Terms::new`] makes.
    pub fn check(self) -> Result<Self, Error> {
        Self::new(self.side, self.tokens.0.into(), self.price.into())
    }

    pub(crate) fn net(self) -> Result<Net, Error> {
        let (tokens, price) = (i128::from(self.check()?.tokens.0), i128::from(self.price));
        Ok(match self.side {
            Side::Buy => Net { tokens, coin: -price },
            Side::Sell => Net { tokens: -tokens, coin: price },
        })
    }

    pub(crate) fn kind(self) -> Kind {
        if self.side == Side::Buy { Kind::Buy } else { Kind::Sell }
    }
}

/// What a quote was posted with.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Quoted {
    rate: Terms,
    least: Tokens,
    /// Unix seconds.
    pub expires: u64,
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
}

impl Wallet {
    /// Opens a quote for `seconds`. A fill is at least `least` tokens, or all that is left.
    pub fn quote(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        terms: Terms,
        least: Tokens,
        seconds: u32,
    ) -> Result<u64, Error> {
        let quoted = Some(self.plan_quote(ledger, time, terms, least, seconds)?);
        self.check_unlocked()?;
        let id = self.open_activity(Some(terms.kind()), time, None);
        self.record(Record::Agreed { id, negotiation: Negotiation { terms, quoted } });
        self.restate();
        Ok(id)
    }

    /// What the same call to [`Wallet::quote`] would do if all of the quote were taken.
    pub fn preview_quote(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        terms: Terms,
        least: Tokens,
        seconds: u32,
    ) -> Result<Preview, Error> {
        let Quoted { least, .. } = self.plan_quote(ledger, time, terms, least, seconds)?;
        let Net { tokens, coin } = terms.net()?;
        let (tokens, coin) = (Units(tokens), Units(coin));
        let mut warnings = vec![QUOTE_WARNING.into()];
        if self.capacity(&Coins::of(self).for_maker(), terms) < least {
            warnings.push(format!("The quote starts paused, because {NO_FUNDS}."));
        }
        let advice = Advice::new(Some((tokens, coin)), warnings);
        Ok(Preview { advice, ..Preview::new(ledger.block(), tokens, coin, Units(0)) })
    }

    fn plan_quote(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        terms: Terms,
        least: Tokens,
        seconds: u32,
    ) -> Result<Quoted, Error> {
        let (dust, longest) = (self.network.dust, QUOTE_SECONDS.end());
        if terms.check()?.price < dust {
            return Err(Error::BadAmount(format!("a quote is for at least {dust} base units")));
        }
        if !(Tokens(1)..=terms.tokens).contains(&least) {
            return Err(Error::BadAmount(
                "the least part is from 1 token to the whole quote".into(),
            ));
        }
        if !QUOTE_SECONDS.contains(&seconds) {
            return Err(Error::BadRequest(format!("a quote lasts from 1 to {longest} seconds")));
        }
        self.check_funds(ledger, terms)?;
        if self.quotes(time).count() >= MAX_QUOTES {
            return Err(Error::WrongState(format!(
                "{MAX_QUOTES} quotes are open; cancel one first"
            )));
        }
        let no_stake = "a quote is listed against confirmed tokens of its maker's, and this wallet \
            has none outside offers; buy a few first";
        self.stake(None).ok_or_else(|| Error::WrongState(no_stake.into()))?;

        // The payment must be an output that full nodes relay.
        let relayed = (u128::from(terms.tokens.0) * u128::from(dust)).div_ceil(terms.price.into());
        let least = least.max(Tokens(relayed as u64));
        Ok(Quoted { rate: terms, least, expires: time + u64::from(seconds) })
    }

    /// Refuses unless the wallet could give its side of `terms`, now or after the next block.
    fn check_funds(&mut self, ledger: &dyn Ledger, terms: Terms) -> Result<(), Error> {
        self.ready_to_sign(ledger)?;
        let (coins, soon) = (Coins::of(self), [Line::Spendable, Line::Contested, Line::Waiting]);
        let [coin, tokens] =
            [coins.coin(), coins.tokens()].map(|sums| sums.of(&soon).0.try_into().unwrap_or(0));
        match terms.side {
            Side::Buy if coin < terms.price => {
                Err(Error::InsufficientCoin { needed: terms.price, spendable: coin })
            }
            Side::Sell if tokens < terms.tokens.0 => {
                Err(Error::InsufficientTokens { needed: terms.tokens.0, spendable: tokens })
            }
            _ => Ok(()),
        }
    }

    /// Ends the quotes that have expired, and gives the others, each for as much as one swap could
    /// trade now. That is nothing while the wallet is locked or waits for its change.
    pub fn open_quotes(&mut self, time: u64) -> Vec<Quote> {
        let (expired, mut open): (Vec<_>, Vec<_>) =
            self.negotiating(time).partition(|quote| quote.seconds == 0);
        for quote in expired {
            self.record(Record::Abandoned { id: quote.id });
            self.restate();
        }
        if open.is_empty() {
            return open;
        }
        let funds = self.signer.as_ref().map(|_| Coins::of(self).for_maker()).unwrap_or_default();
        for Quote { rate, most, .. } in &mut open {
            *most = self.capacity(&funds, *rate).min(*most);
        }
        open
    }

    /// The most tokens that one swap can trade at a rate.
    fn capacity(&self, funds: &Funds, rate: Terms) -> Tokens {
        if rate.side == Side::Sell {
            return Tokens(largest(&funds.tokens, |output| output.tokens));
        }
        // A buyer also needs a carrier, and change.
        let coin = largest(&funds.coin, |coin| coin.value).saturating_sub(2 * self.network.dust);
        let affordable = u128::from(coin) * u128::from(rate.tokens.0) / u128::from(rate.price);
        Tokens(affordable.try_into().unwrap_or(u64::MAX))
    }

    /// Why takers can't trade with an item, if it is an open quote and they can't.
    pub(crate) fn pause_of(&self, id: u64) -> Option<&'static str> {
        let (left, Quoted { rate, least, .. }) = self.open_quote(id)?;
        if self.signer.is_none() {
            Some("the wallet is locked")
        } else if !self.has_entries_at_tip() {
            Some("the node is not synced")
        } else if self.stake(None).is_none() {
            Some("the wallet has no confirmed tokens outside offers to list it against")
        } else {
            (self.capacity(&Coins::of(self).for_maker(), rate) < least.min(left))
                .then_some(NO_FUNDS)
        }
    }

    /// What is left of a quote that has not been ended, and what it was posted with.
    fn open_quote(&self, id: u64) -> Option<(Tokens, Quoted)> {
        let activity = self.activities.get(id).ok()?;
        activity.state.filter(|&state| state == State::Negotiating)?;
        let Negotiation { terms, quoted } = **activity.negotiation.as_ref()?;
        Some((terms.tokens, quoted?))
    }

    pub(crate) fn end_quotes(&mut self) {
        for quote in self.negotiating(0).collect::<Vec<_>>() {
            self.record(Record::Abandoned { id: quote.id });
        }
        self.restate();
    }

    fn quotes(&self, time: u64) -> impl Iterator<Item = Quote> {
        self.negotiating(time).filter(|quote| quote.seconds > 0)
    }

    fn negotiating(&self, time: u64) -> impl Iterator<Item = Quote> {
        self.activities.unsettled.iter().filter_map(move |&id| {
            let (left, Quoted { rate, least, expires }) = self.open_quote(id)?;
            // A clock that has been set back must not keep a quote open for ever.
            let seconds = u32::try_from(expires.saturating_sub(time)).ok();
            let seconds = seconds.filter(|left| QUOTE_SECONDS.contains(left)).unwrap_or(0);
            Some(Quote { id, rate, least: least.min(left), most: left, seconds })
        })
    }

    /// The terms on which an open quote trades `tokens`.
    pub(crate) fn part_of(&self, id: u64, time: u64, tokens: Tokens) -> Result<Terms, Error> {
        let fits = |quote: &Quote| quote.id == id && (quote.least..=quote.most).contains(&tokens);
        let quote = self.quotes(time).find(fits);
        let gone = || Error::WrongState(format!("item {id} is no open quote for that amount"));
        Ok(quote.ok_or_else(gone)?.rate.part(tokens))
    }

    /// What is left of a quote after `fill`. None if that is too little to pay for.
    fn rest(&self, id: u64, fill: Terms) -> Option<Negotiation> {
        let Negotiation { terms, quoted } = **self.activities.get(id).ok()?.negotiation.as_ref()?;
        let terms = quoted?.rate.part(terms.tokens.checked_sub(fill.tokens)?);
        (terms.price >= self.network.dust).then_some(Negotiation { terms, quoted })
    }

    pub(crate) fn item_for_fill(&self, quote: u64, fill: Terms) -> Item {
        match self.rest(quote, fill) {
            Some(_) => Item::New { kind: fill.kind(), to: None },
            None => Item::Old(quote),
        }
    }

    /// Shrinks a quote, in the same write as the signature. So no crash can fill it twice.
    pub(crate) fn note_fill(&mut self, quote: u64, id: u64, terms: Terms) {
        if let Some(negotiation) = self.rest(quote, terms) {
            self.record(Record::Agreed { id: quote, negotiation });
        }
        self.record(Record::Agreed { id, negotiation: Negotiation { terms, quoted: None } });
    }

    /// Ends a quote if it is still open. Unlike a cancellation, it leaves alone a swap that has just
    /// filled the rest of it.
    pub fn withdraw(&mut self, id: u64) -> Result<(), Error> {
        match self.activities.get(id)? {
            Activity { negotiation: None, .. } => {
                Err(Error::WrongState(format!("item {id} is no live quote")))
            }
            Activity { txs, .. } if txs.is_empty() => self.abandon(id),
            _ => Ok(()),
        }
    }

    /// Ends a quote. Once something is signed, only a cancellation can end an item.
    pub(crate) fn abandon(&mut self, id: u64) -> Result<(), Error> {
        let activity = self.activities.get(id)?;
        if !activity.txs.is_empty() {
            return Err(Error::WrongState(format!("item {id} is signed; cancel it instead")));
        }
        if !activity.abandoned {
            self.record(Record::Abandoned { id });
            self.restate();
        }
        Ok(())
    }
}

/// The most that one share can bring.
fn largest(outputs: &[Spendable], worth: impl Fn(&Spendable) -> u64) -> u64 {
    let mut worths: Vec<_> = outputs.iter().map(worth).collect();
    worths.sort_unstable_by_key(|&worth| Reverse(worth));
    worths.iter().take(MAX_SHARE_INPUTS).sum()
}
