//! Live quotes: a standing wish to buy or sell any part of an amount, at one rate, for a time.
//!
//! A quote is an item of the history that is `negotiating`. It signs nothing, so cancelling it is
//! free. Each partial fill is a new item and shrinks the quote; the last fill takes over its item.

use std::cmp::Reverse;

use kestrel_ledger::Tokens;
use serde::{Deserialize, Serialize};

use crate::activity::{Activity, Negotiation};
use crate::api::{Kind, State, Units};
use crate::balance::Spendable;
use crate::check::Net;
use crate::limits::{MAX_COIN, MAX_QUOTES, MAX_SHARE_INPUTS, QUOTE_SECONDS};
use crate::order::{Item, amount};
use crate::record::Record;
use crate::{Error, Ledger, Wallet};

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
        self.check_unlocked()?;

        // The payment must be an output that full nodes relay.
        let relayed = (u128::from(terms.tokens.0) * u128::from(dust)).div_ceil(terms.price.into());
        let least = least.max(Tokens(relayed as u64));
        let quoted = Some(Quoted { rate: terms, least, expires: time + u64::from(seconds) });
        let id = self.open_activity(Some(terms.kind()), time, None);
        self.record(Record::Agreed { id, negotiation: Negotiation { terms, quoted } });
        self.restate();
        Ok(id)
    }

    /// Refuses unless the wallet is synced and could give its side of `terms`, fees aside.
    pub fn check_funds(&mut self, ledger: &dyn Ledger, terms: Terms) -> Result<(), Error> {
        self.ready_to_sign(ledger)?;
        let funds = self.funds();
        let coin = funds.coin.iter().map(|coin| coin.value).sum();
        let tokens = funds.tokens.iter().map(|output| output.tokens).sum();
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
        let funds = self.signer.as_ref().map(|_| self.funds_to_swap()).unwrap_or_default();
        let tokens = largest(&funds.tokens, |output| output.tokens);
        // A buyer also needs a carrier, and change.
        let coin = largest(&funds.coin, |coin| coin.value).saturating_sub(2 * self.network.dust);
        for Quote { rate, most, .. } in &mut open {
            let affordable = u128::from(coin) * u128::from(rate.tokens.0) / u128::from(rate.price);
            let can = if rate.side == Side::Sell { tokens.into() } else { affordable };
            most.0 = can.min(most.0.into()) as u64;
        }
        open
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
            let activity = self.activities.get(id).ok()?;
            activity.state.filter(|&state| state == State::Negotiating)?;
            let Negotiation { terms, quoted } = **activity.negotiation.as_ref()?;
            let Quoted { rate, least, expires } = quoted?;
            // A clock that has been set back must not keep a quote open for ever.
            let seconds = u32::try_from(expires.saturating_sub(time)).ok();
            let seconds = seconds.filter(|left| QUOTE_SECONDS.contains(left)).unwrap_or(0);
            Some(Quote { id, rate, least: least.min(terms.tokens), most: terms.tokens, seconds })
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
