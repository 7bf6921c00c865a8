//! Signed cancellations, for a full node to send.

use bitcoin::Txid;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Agreed, Units};

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CancelOffers {
    #[serde(default)]
    pub dry_run: bool,
    #[serde(default)]
    pub agreed: Agreed,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Cancellations {
    /// Those that the wallet has not seen mined, in the order in which to send them.
    pub cancellations: Vec<Cancellation>,
    /// The items of the offers that buyers can take, and that have no cancellation, or one that providers
    /// refuse, or one for which full nodes have no room until a block.
    pub still_open: Vec<u64>,
    /// False while the wallet may have offers that its search has not found.
    #[serde(default)]
    pub complete: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Cancellation {
    /// The offer's item.
    pub item: u64,
    #[schema(value_type = String)]
    pub txid: Txid,
    pub fee: Units,
    /// In hex, as `sendrawtransaction` takes it.
    pub transaction: String,
    /// The wallet's earlier transactions that it rests on and has not seen mined, oldest first. Send them first.
    pub parents: Vec<String>,
}
