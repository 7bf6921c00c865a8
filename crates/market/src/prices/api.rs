//! The ticker and the candles over HTTP. Prices are base units for one token, and are not exact.

use kestrel_chain::BlockId;
use kestrel_wallet::api::{Block, Units};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The length of a candle. Candles begin at multiples of it in UTC, and weeks on Monday.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub enum Interval {
    #[serde(rename = "1m")]
    Minute,
    #[serde(rename = "5m")]
    FiveMinutes,
    #[serde(rename = "15m")]
    QuarterHour,
    #[serde(rename = "1h")]
    Hour,
    #[serde(rename = "4h")]
    FourHours,
    #[serde(rename = "1d")]
    Day,
    #[serde(rename = "1w")]
    Week,
}

/// What figures rest on, from the best to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Trust {
    /// The node has read all of their blocks itself.
    Verified,
    /// It lacks some of the blocks, and has taken one provider's word for those.
    Unverified,
    /// It knows nothing of some of the blocks, so the figures are null.
    Unknown,
}

/// The swaps of some time. If there were none, the prices are null and the sums are 0.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Candle {
    /// When it begins, in Unix seconds. A swap has the time of its block.
    pub time: u64,
    pub state: Trust,
    pub open: Option<f64>,
    pub high: Option<f64>,
    pub low: Option<f64>,
    pub close: Option<f64>,
    /// The volume, in each asset.
    pub tokens: Option<Units>,
    pub coin: Option<Units>,
    /// How many swaps.
    pub trades: Option<u32>,
}

impl Candle {
    pub(super) fn new(time: u64, state: Trust, swaps: Option<super::Candle>) -> Self {
        let is_known = state != Trust::Unknown;
        let (swaps, sums) =
            (swaps.filter(|_| is_known), is_known.then(|| swaps.unwrap_or_default()));
        let units = |sum: u128| Units(sum.try_into().unwrap_or(i128::MAX));
        Self {
            time,
            state,
            open: swaps.map(|it| it.open),
            high: swaps.map(|it| it.high),
            low: swaps.map(|it| it.low),
            close: swaps.map(|it| it.close),
            tokens: sums.map(|it| units(it.tokens)),
            coin: sums.map(|it| units(it.coin)),
            trades: sums.map(|it| it.trades),
        }
    }
}

/// What a reply about prices rests on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[schema(as = PriceBasis)]
pub struct Basis {
    /// The swaps are those of the chain that ends here.
    #[schema(value_type = Block)]
    pub block: BlockId,
    /// If not, that block may be old or on a dead fork.
    pub synced: bool,
    /// False while the node is still reading blocks or asking a provider. Ask again for more.
    pub complete: bool,
    /// The providers whose word the unverified figures are.
    pub reported_by: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Candles {
    #[serde(flatten)]
    pub basis: Basis,
    pub interval: Interval,
    /// One for each interval, oldest first. None is from before the token's first block or after `block`.
    pub candles: Vec<Candle>,
    /// All of them as one.
    pub total: Candle,
    /// Pass this as `before` for the candles before these. It is null if there are none.
    pub next: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Ticker {
    #[serde(flatten)]
    pub basis: Basis,
    /// The time of the newest blocks, in Unix seconds.
    pub time: u64,
    /// Null if there has been no swap, or if the node does not know the last.
    pub last: Option<LastSwap>,
    /// The 24 hours up to `time`, to the nearest 5 minutes.
    pub day: Candle,
    /// From that day's `open` to its `close`.
    pub change_percent: Option<f64>,
    /// The best prices in the book. Null if the node knows of no row on that side.
    pub bid: Option<f64>,
    pub ask: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LastSwap {
    pub unit_price: f64,
    /// Its block's time, in Unix seconds.
    pub time: u32,
    pub state: Trust,
}
