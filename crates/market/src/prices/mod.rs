//! The price over days and months.
//!
//! [`Pages`] holds the candles of the blocks that the node has read itself, and [`Hearsay`] those that a
//! provider has given for blocks that it lacks. A [`Series`] adds both up, and keeps them apart by [`Trust`].
//! Nothing that decides about an order reads any of this.

pub mod api;
mod candle;
mod hearsay;
mod pages;
mod series;

pub use api::{Interval, Trust};
pub use candle::{Candle, Window};
pub use hearsay::{Answer, Hearsay, Question};
pub use pages::{Blocks, Pages, Progress};
pub use series::{Prices, Series};

/// Blocks in a page. A release's snapshot is at a multiple of this, so it cuts no page in two.
const PAGE_BLOCKS: u32 = 100;
/// For how long a page keeps a candle for each minute, and not only one for each hour.
const FINE_SECONDS: u32 = 3 * 86_400;
/// The most candles in a reply. Those of a provider then fit in a note.
pub const MAX_CANDLES: u32 = 1_000;
/// Blocks' times are out of order. Consensus puts each after the median of the 11 before it, and at most two
/// hours ahead of the clock, so the earliest of a span is among its first few and the latest among its last.
const EARLIEST_AMONG: u32 = 11;
const LATEST_AMONG: u32 = 120;
