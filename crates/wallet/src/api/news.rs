//! What has happened to a wallet without its owner's doing.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Activity, Cursor};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Happening {
    /// A deposit is mined.
    Received,
    /// A swap with one of the wallet's offers, quotes or limit orders is mined.
    Bought,
    Sold,
    /// A transaction is mined that this copy of the wallet did not sign, and that is no deposit or swap.
    Spent,
    /// A transaction is mined whose kind can't be told yet, and another notice follows once it can. Or an item
    /// that was stuck, undone or failed has ended as it was ordered to, or is cancelled.
    Mined,
    /// A reorganisation has removed an item's block, or the block that had ended it.
    Undone,
    /// Another transaction has spent an item's coins.
    Failed,
    /// Miners pass an item over for its fee.
    Stuck,
    /// Providers have cancelled an offer at its end.
    RanOut,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Notice {
    pub what: Happening,
    /// A sentence for people. It holds no label, and nothing else that others have written.
    pub text: String,
    pub item: Activity,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct News {
    /// Newest first, with at most one for each item.
    pub notices: Vec<Notice>,
    /// Whether older ones were left out. Warnings are the last to be left out.
    pub more: bool,
    /// Why there may be others that the wallet can't tell of.
    pub incomplete: Option<String>,
    /// The last event that this reflects. It stops short of a notice that waits for its block to return.
    #[schema(value_type = String)]
    pub cursor: Cursor,
}

/// The owner has read the news up to an event.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Seen {
    #[schema(value_type = String)]
    pub cursor: Cursor,
}
