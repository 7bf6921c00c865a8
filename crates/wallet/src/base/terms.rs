//! The side, the amount and the price of a swap.

use kestrel_ledger::Tokens;
use serde::{Deserialize, Serialize};

use crate::api::{Kind, Units};
use crate::base::{MAX_COIN, Net, Result, amount};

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
    pub fn new(side: Side, tokens: Units, price: Units) -> Result<Self> {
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

    /// Less if a taker would prefer these to `other`. Both are as their makers see them, on one side.
    pub fn cmp_for_taker(self, other: Self) -> std::cmp::Ordering {
        let times = |a: Self, b: Self| u128::from(a.price) * u128::from(b.tokens.0);
        let cheaper = times(self, other).cmp(&times(other, self));
        if self.side == Side::Sell { cheaper } else { cheaper.reverse() }
    }

    /// The order of the book: the asks and then the bids, each with the best for a taker first.
    pub fn cmp_in_book(self, other: Self) -> std::cmp::Ordering {
        let sides = (self.side == Side::Buy).cmp(&(other.side == Side::Buy));
        sides.then_with(|| self.cmp_for_taker(other))
    }

    /// The same check as [`Terms::new`] makes.
    pub fn check(self) -> Result<Self> {
        Self::new(self.side, self.tokens.0.into(), self.price.into())
    }

    pub(crate) fn net(self) -> Result<Net> {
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
