//! A ladder of live quotes.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::api::{Activity, Preview, Units};
use crate::base::Side;

/// The live quotes that are to take the place of the wallet's ladder. Its other quotes stay as they are.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Ladder {
    /// Up to 64, with the wallet's other quotes. An empty list ends the ladder.
    pub quotes: Vec<Rung>,
    /// How long they last from now on, up to a day. The default is 600.
    pub seconds: Option<u32>,
    /// Base units for a virtual byte. The default is half the providers' estimate.
    pub least_fee_rate: Option<f64>,
    /// The most to spend from now on for all of them together, on splitting the stock and cancelling
    /// refused swaps. An open ladder otherwise keeps what is left of its budget.
    pub fee_budget: Option<Units>,
    /// A dry run's `fills`. The change is then refused with `changed` if the ladder has traded since.
    pub fills: Option<usize>,
    /// List them even if the other side of the book has a better price.
    #[serde(default)]
    pub allow_crossing: bool,
    /// Reply with a preview, and change nothing.
    #[serde(default)]
    pub dry_run: bool,
}

/// One quote of a ladder.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Rung {
    pub side: Side,
    /// How much to trade from now on, whatever has been filled.
    pub tokens: Units,
    /// Base units for all of `tokens`.
    pub price: Units,
    /// The smallest part to trade. The default is the smallest whose price full nodes relay.
    pub least: Option<Units>,
}

/// A preview for a dry run, whose legs are the sums if every quote were taken. Otherwise the ladder.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum LadderOutcome {
    Placed(Rungs),
    Preview(Box<Preview>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Rungs {
    /// The asks and then the bids, each with the best for a taker first.
    pub items: Vec<Activity>,
}
