//! A new live quote.

use kestrel_ledger::Tokens;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Units;
use crate::base::{Posting, Result, Side, Terms, USUAL_QUOTE_S};

/// A live quote to post. The node must stay online and its wallet unlocked for it to be filled.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Quote {
    pub side: Side,
    pub tokens: Units,
    /// Base units for all of `tokens`. Parts are priced pro rata, and the taker pays the fee.
    pub price: Units,
    /// The smallest part to trade. The default is the smallest whose price full nodes relay.
    pub least: Option<Units>,
    /// How long it lasts, up to a day. The default is 600.
    pub seconds: Option<u32>,
    /// The least that a taker must pay, in base units for a virtual byte. A swap that lingers is a
    /// free option for its taker. The default is half the providers' estimate.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub least_fee_rate: Option<f64>,
    /// The most that the node may spend in fees to keep the stock in several outputs, and to cancel
    /// swaps that full nodes refuse. A dry run shows the default, which is at most a twentieth of `price`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fee_budget: Option<Units>,
    /// List it even if the other side of the book has a better price. It is otherwise refused with `crossed`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_crossing: bool,
    /// Reply with a preview, and post nothing.
    #[serde(default)]
    pub dry_run: bool,
}

impl Quote {
    pub fn new(side: Side, tokens: Units, price: Units) -> Self {
        let (least, seconds, least_fee_rate, fee_budget, dry_run) = Default::default();
        Self {
            side,
            tokens,
            price,
            least,
            seconds,
            least_fee_rate,
            fee_budget,
            allow_crossing: false,
            dry_run,
        }
    }

    /// What makes a repeat with the same key the same quote. Wallets keep its hash for good.
    pub fn identity(&self) -> impl Serialize {
        (self.identity_without_fees(), self.least_fee_rate, self.fee_budget)
    }

    /// What is saved with a preview's key, and what release 7457b59 and earlier ones saved with any.
    pub fn identity_without_fees(&self) -> impl Serialize {
        (self.side, self.tokens, self.price, self.least, self.seconds)
    }

    pub fn posting(&self) -> Result<Posting> {
        Ok(Posting {
            terms: Terms::new(self.side, self.tokens, self.price)?,
            least: Tokens(self.least.map_or(1, |least| least.0.try_into().unwrap_or(0))),
            seconds: self.seconds.unwrap_or(USUAL_QUOTE_S),
            least_fee_rate: self.least_fee_rate,
            fee_budget: self.fee_budget,
        })
    }
}
