//! The amounts, prices and rows of a `trade` step, drawn from the run's seed.

use kestrel_market::api::{Book, Order, Quote, RowKind, Side};
use kestrel_scenario::{Holdings, Move};
use kestrel_wallet::api::{Activity, State, Units};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

/// Further coins of each kind for a trader in the market, who has several orders open at once.
pub const SPARE_COINS: usize = 3;

/// Prices lie within this many percent of the usual one.
const SPREAD_PERCENT: u64 = 10;

/// The most that one move trades, and its usual price, in the smallest units.
#[derive(Clone, Copy)]
pub struct Lot {
    pub tokens: u64,
    pub price: u64,
}

#[derive(Clone)]
pub enum Intent {
    List {
        tokens: Units,
        price: Units,
    },
    Quote(Quote),
    Trade(Side, Order),
    /// Read the book, and then call [`Mover::pick`].
    Pick(Side, RowKind),
    /// Read the open items, and then call [`Mover::to_cancel`].
    Cancel,
}

/// The draws of one step.
pub struct Mover(SmallRng);

impl Mover {
    pub fn new(seed: u64, step: usize) -> Self {
        Self(SmallRng::seed_from_u64(seed << 32 ^ step as u64))
    }

    pub fn intent(&mut self, how: Move, lot: Lot) -> Intent {
        let tokens = self.0.random_range(lot.tokens / 10..=lot.tokens);
        let at =
            |percent: u64| (tokens * lot.price / lot.tokens * percent / 100 + tokens % 7).into();
        let margin = self.0.random_range(0..=SPREAD_PERCENT);
        let side = if self.0.random() { Side::Buy } else { Side::Sell };
        let (ask, bid, tokens) = (at(100 + margin), at(100 - margin), Units::from(tokens));
        let order = |limit| Order { tokens, limit: Some(limit), ..Order::default() };
        match how {
            Move::List => Intent::List { tokens, price: ask },
            Move::Quote => {
                let price = if side == Side::Sell { ask } else { bid };
                let seconds = Some(self.0.random_range(20..120));
                Intent::Quote(Quote { seconds, ..Quote::new(side, tokens, price) })
            }
            Move::Buy => Intent::Trade(Side::Buy, order(ask)),
            Move::Sell => Intent::Trade(Side::Sell, order(bid)),
            Move::Take => Intent::Pick(Side::Buy, RowKind::Standing),
            Move::Hit => Intent::Pick(side, RowKind::Live),
            Move::Cancel => Intent::Cancel,
        }
    }

    /// An order for a random part of another trader's row of this kind, if the book has one.
    pub fn pick(&mut self, book: Book, side: Side, kind: RowKind) -> Option<Order> {
        let mut rows = if side == Side::Buy { book.asks } else { book.bids };
        rows.retain(|row| row.kind == kind && !row.own);
        let row = rows.choose(&mut self.0)?;
        let tokens = self.0.random_range(row.least.0..=row.tokens.0);
        // The row's price and this part's are each rounded, by less than a unit.
        let slack = if side == Side::Buy { 2 } else { -2 };
        let limit = Some(Units(row.price.0 * tokens / row.tokens.0 + slack));
        Some(Order { tokens: Units(tokens), limit, row: Some(row.id.clone()), ..Order::default() })
    }

    pub fn to_cancel(&mut self, mut open: Vec<Activity>) -> Option<u64> {
        open.retain(|item| item.state != State::Confirmed);
        open.choose(&mut self.0).map(|item| item.id)
    }
}

/// What all of an order would do to its trader's holdings.
pub fn terms(side: Side, tokens: Units, price: Units) -> Holdings {
    let sign = if side == Side::Buy { 1 } else { -1 };
    Holdings { tokens: sign * tokens.0 as i64, coin: -sign * price.0 as i64 }
}
