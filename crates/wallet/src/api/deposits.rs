//! A desk's deposit addresses, and the feed of deposits.

use bitcoin::Txid;
use kestrel_chain::BlockId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Block, Deposit, Units};

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct OpenDeposits {
    /// How many customers there can be, up to 200,000. It can only rise.
    pub count: u32,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewCustomers {
    /// Up to 1,000. If one is refused, none gets an address.
    pub customers: Vec<NewCustomer>,
    /// No other copy of the wallet has given out this index or a higher one. A restored, copied or
    /// watch-only wallet needs it once before it chooses an index.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub resume_from: Option<u32>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewCustomer {
    /// It gives the same addresses in every copy. Without it, the wallet takes the next unused one.
    pub index: Option<u32>,
    pub label: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DepositAddresses {
    pub customers: Vec<Customer>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Customer {
    pub index: u32,
    pub label: Option<String>,
    pub token_address: String,
    pub coin_address: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Unswept {
    /// At the balance's `block`.
    pub tokens: Units,
    /// At `coin.block`, with what carries the tokens. It is null while `coin.total` is.
    pub coin: Option<Units>,
    #[serde(default)]
    pub sweeping: Sweeping,
}

/// What unmined sweeps take from the deposit addresses. The balance's `pending` and its lines count it already.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Sweeping {
    pub tokens: Units,
    pub coin: Units,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Deposits {
    /// A later row for an outpoint replaces an earlier one.
    pub deposits: Vec<DepositRow>,
    /// Pass it back as `after`. It never expires.
    pub cursor: String,
    /// Whether further rows are ready now.
    pub more: bool,
    /// The cursor was another copy's, or is from before the wallet got more deposit addresses or a release
    /// was withdrawn. So the rows begin again with the first deposit.
    pub restarted: bool,
    /// The pins of the releases that the node has withdrawn. An amount that you got before one of them was
    /// listed may be false.
    #[serde(default)]
    pub withdrawn_releases: Vec<String>,
    /// The block that the wallet has followed the chain to. No row is of a later one.
    #[schema(value_type = Option<Block>)]
    pub block: Option<BlockId>,
    /// Once `more` is false, every deposit up to this height has had a `final` row. It stops at the last sure
    /// block. It is null while the node is unsynced or catches up, and a customer's sum may then lack deposits.
    pub final_to: Option<u32>,
    /// Deposits from this height on may have yet to be found, and `incomplete` says why.
    pub incomplete_from: Option<u32>,
    pub incomplete: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DepositRow {
    #[serde(flatten)]
    pub deposit: Deposit,
    /// The address's index, among the deposit addresses or among those of `/receive`.
    pub index: u32,
    /// False for an address of `/receive`.
    pub deposit_address: bool,
    #[schema(value_type = String)]
    pub txid: Txid,
    pub state: DepositState,
    /// Null if it is `reorged`.
    #[schema(value_type = Option<Block>)]
    pub block: Option<BlockId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DepositState {
    /// It is in a block, and not yet safe to credit.
    Confirmed,
    /// Its block is final, and a sweep can move it. Its `tokens` are proved, unless the search has ended without proof.
    Final,
    /// Its block has been replaced. It gets another row if it is mined again.
    Reorged,
}
