//! Sums of swaps, and the times that they are summed over.

use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};

use super::{Interval, MAX_CANDLES};
use crate::Trade;

/// One or more swaps. Prices are base units for one token.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Candle {
    /// The time of the last swap's block.
    pub time: u32,
    pub open: f64,
    pub high: f64,
    pub low: f64,
    pub close: f64,
    pub tokens: u128,
    pub coin: u128,
    pub trades: u32,
}

impl Candle {
    pub(super) fn of(trade: &Trade, time: u32) -> Self {
        let (each, tokens, coin) = (trade.unit_price(), trade.tokens.0.into(), trade.price.into());
        Self { time, open: each, high: each, low: each, close: each, tokens, coin, trades: 1 }
    }

    /// These swaps, and others that come after them on the chain.
    pub(super) fn then(self, later: Self) -> Self {
        Self {
            open: self.open,
            high: self.high.max(later.high),
            low: self.low.min(later.low),
            tokens: self.tokens.saturating_add(later.tokens),
            coin: self.coin.saturating_add(later.coin),
            trades: self.trades.saturating_add(later.trades),
            ..later
        }
    }

    /// Whether some swaps could give it.
    pub(super) fn is_possible(&self) -> bool {
        let (most, prices) = (u64::MAX as f64, self.low..=self.high);
        (1.0 / most <= self.low && self.high <= most)
            && (prices.contains(&self.open) && prices.contains(&self.close))
            && (self.trades > 0 && self.tokens.min(self.coin) >= self.trades.into())
    }
}

impl Interval {
    pub fn seconds(self) -> u64 {
        60 * match self {
            Self::Minute => 1,
            Self::FiveMinutes => 5,
            Self::QuarterHour => 15,
            Self::Hour => 60,
            Self::FourHours => 240,
            Self::Day => 1_440,
            Self::Week => 10_080,
        }
    }

    /// The number of the candle that has this time. Candle 0 begins on the Monday before 1970.
    pub(super) fn number_of(self, time: u32) -> u32 {
        ((u64::from(time) + FIRST_MONDAY) / self.seconds()) as u32
    }

    pub(super) fn start_of(self, number: u32) -> u64 {
        (u64::from(number) * self.seconds()).saturating_sub(FIRST_MONDAY)
    }
}

/// Seconds before 1970. Every interval but the week divides it.
const FIRST_MONDAY: u64 = 3 * 86_400;

/// Some candles in a row, by their numbers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Window {
    pub interval: Interval,
    pub numbers: Range<u32>,
}

impl Window {
    /// Those of its candles that have any of these times.
    pub(super) fn during(&self, times: &RangeInclusive<u32>) -> Self {
        let [first, last] = [times.start(), times.end()].map(|it| self.interval.number_of(*it));
        let numbers = self.numbers.start.max(first)..self.numbers.end.min(last + 1);
        Self { numbers, ..*self }
    }

    /// Where among its candles the one with this time is.
    pub(super) fn place_of(&self, time: u32) -> Option<usize> {
        let number = self.interval.number_of(time);
        self.numbers.contains(&number).then(|| (number - self.numbers.start) as usize)
    }

    pub(super) fn covers(&self, other: &Self) -> bool {
        self.interval == other.interval
            && self.numbers.start <= other.numbers.start
            && other.numbers.end <= self.numbers.end
    }

    pub(super) fn is_allowed(&self) -> bool {
        (1..=MAX_CANDLES as usize).contains(&self.numbers.len())
    }
}
