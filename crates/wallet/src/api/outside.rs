//! Orders that wait for an outside signer.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Outcome, Texts, Units};

/// An order of a watch-only wallet. Nothing is placed until its PSBTs come back signed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct UnsignedOrder {
    /// Its number, which is not that of an item in the history.
    pub unsigned: u64,
    /// When it was ordered, in Unix seconds.
    pub time: u64,
    /// What it is, such as `payment` or `cancellation of item 3`. The wording may change.
    pub title: String,
    /// The same for programs: `send`, `send-many`, `sell`, `take`, `reattach`, `cancel`, `bump`,
    /// `migrate`, `split` or `merge`.
    #[serde(default)]
    pub action: String,
    pub tokens: Units,
    /// Without the fee.
    pub coin: Units,
    /// The part of `coin` that only carries tokens to their payees, without a sign.
    #[serde(default)]
    pub carriers: Units,
    pub fee: Units,
    pub to: Option<String>,
    /// Whom it pays, if it pays a list.
    #[serde(default)]
    pub payees: Vec<super::Payee>,
    /// In base64: the transaction, then for an offer the offer itself, and then its ending if it has one.
    pub psbts: Vec<String>,
    /// Why the node would now refuse them, if it would.
    pub stale: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct UnsignedOrders {
    /// The oldest first.
    pub orders: Vec<UnsignedOrder>,
}

/// The reply to an order. Only a watch-only wallet leaves one unsigned.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Placement {
    Unsigned(UnsignedOrder),
    Done(Box<Outcome>),
    /// The order has set a ladder, resumed all quotes or cancelled all offers.
    Quotes(super::Rungs),
}

impl From<Outcome> for Placement {
    fn from(outcome: Outcome) -> Self {
        Self::Done(outcome.into())
    }
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SignedOrder {
    /// All of one order's PSBTs, in any order, in base64 or hex. They may be finalised or not.
    pub psbts: Texts,
    /// The order that they should belong to. Those of any other are then refused.
    pub unsigned: Option<u64>,
    /// List an offer even if the other side of the book now has a better price.
    #[serde(default)]
    pub allow_crossing: bool,
}
