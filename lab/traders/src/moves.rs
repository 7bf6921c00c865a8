//! The amounts, prices and rows of a `trade` step, drawn from the run's seed.

use std::time::Duration;

use kestrel_market::api::{Book, Order, Quote, RowKind, Side, Traded};
use kestrel_scenario::{Holdings, Move};
use kestrel_wallet::api::{Activity, Requote, State, Units};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::Tending;

/// Further coins of each kind for a trader in the market, who has several orders open at once.
pub const SPARE_COINS: usize = 3;

/// How long a new user takes over a preview.
pub const READING: Duration = Duration::from_secs(3);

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
    /// Read the open items, and then call [`reprice`].
    Reprice,
    /// Preview this purchase, wait for [`READING`], and then order what [`agree`] gives.
    Shop(Order),
    /// Keep reading the open items, and do as [`Tending::next`] says.
    Tend(Tending),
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
            Move::Ask => {
                let [tokens, price] = [lot.tokens, lot.price].map(|it| it * SPARE_COINS as u64);
                Intent::Quote(Quote::new(Side::Sell, tokens.into(), price.into()))
            }
            Move::Reprice => Intent::Reprice,
            Move::Tend => Intent::Tend(Tending::default()),
            Move::Shop => {
                let tokens = self.0.random_range(lot.tokens / 50..=lot.tokens / 25).into();
                Intent::Shop(Order { tokens, dry_run: true, ..Order::default() })
            }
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

/// The change to the oldest quote among a trader's `open` items.
pub fn reprice(open: &[Activity]) -> Option<(u64, Requote)> {
    let quote =
        open.iter().filter(|item| item.state == State::Negotiating).min_by_key(|it| it.id)?;
    let (per, price) = (quote.tokens?.0.abs(), quote.coin?.0.abs());
    let price = Units(price + (price + 9_999) / 10_000);
    Some((quote.id, Requote { price, per: Some(Units(per)), ..Requote::default() }))
}

/// The order that the command and the page place after this preview of it.
pub fn agree(order: Order, preview: Traded) -> Order {
    let Traded { limit, fee_rate, max_fee, agreed, .. } = preview;
    Order { limit: Some(limit), fee_rate: Some(fee_rate), max_fee, agreed, dry_run: false, ..order }
}

/// Whether swaps in these items are on their way for all of an order.
pub fn is_filled(order: &Order, items: &[Activity]) -> bool {
    let sent = items.iter().filter(|item| matches!(item.state, State::Pending | State::Confirmed));
    sent.filter_map(|item| item.tokens).map(|it| it.0.abs()).sum::<i128>() == order.tokens.0
}

/// What all of an order would do to its trader's holdings.
pub fn terms(side: Side, tokens: Units, price: Units) -> Holdings {
    let sign = if side == Side::Buy { 1 } else { -1 };
    Holdings { tokens: sign * tokens.0 as i64, coin: -sign * price.0 as i64 }
}
