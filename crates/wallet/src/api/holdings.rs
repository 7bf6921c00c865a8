//! What the wallet holds: balances and outputs.

use bitcoin::OutPoint;
use kestrel_chain::BlockId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Block, Units};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Balance {
    /// The block at which `tokens.total` holds.
    #[schema(value_type = Block)]
    pub block: BlockId,
    /// The highest block up to `block` that most of the roster back. Null if the node knows of none.
    #[serde(default)]
    #[schema(value_type = Option<Block>)]
    pub certified: Option<BlockId>,
    pub tokens: TokenBalance,
    pub coin: CoinBalance,
    /// The part of `coin.with_tokens` that standing offers hold to pay for their cancellations.
    #[serde(default)]
    pub offer_reserves: Units,
    /// Outputs on keys outside the wallet's rings. `migrate` moves them in.
    #[serde(default)]
    pub outside_ring: u32,
    #[serde(default)]
    pub uncounted: Uncounted,
    /// What the deposit addresses hold, which is in no total or line until it is swept. Null if the wallet has none.
    #[serde(default)]
    pub deposits: Option<super::Unswept>,
    /// The token's first block.
    #[serde(default)]
    pub counted_from: u32,
    /// What the totals leave out, as a sentence for the owner.
    #[serde(default)]
    pub not_counted: Option<String>,
    /// While `coin.block` is older than `block`, the names of the providers that it waits for.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub waiting_for: Vec<String>,
    /// The names of the providers that `coin.unheard_providers` counts, as far as they are in the roster.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unheard: Vec<String>,
}

/// What this copy of the wallet has found so far outside its rings that other copies may not. It is in
/// no total and no line until `migrate` has moved it in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Uncounted {
    pub tokens: Units,
    pub coin: Units,
}

/// `total` + `pending` = `spendable` + `waiting` + `offered` + `detached` + `maturing` + `pruned`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TokenBalance {
    /// What the ledger holds for the wallet's addresses.
    pub total: Units,
    /// What a payment can use now, the unconfirmed change of payments included.
    pub spendable: Units,
    /// What a live swap or a new offer can use now. That includes what unconfirmed swaps leave the wallet.
    #[serde(default)]
    pub swappable: Units,
    /// Held up until an unconfirmed swap, cancellation or replacement is mined.
    #[serde(default)]
    pub waiting: Units,
    /// What the wallet's unconfirmed transactions would add or take away.
    pub pending: Units,
    /// In standing offers.
    pub offered: Units,
    /// On outputs that were spent as plain coin. `reattach` recovers them.
    pub detached: Units,
    /// Recovered less than 100 blocks ago.
    pub maturing: Units,
    /// Received in blocks that the providers have pruned. It can be spent once one of them has those blocks.
    #[serde(default)]
    pub pruned: Units,
}

/// `found` + `pending` = `spendable` + `waiting` + `with_tokens` + `maturing`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CoinBalance {
    /// The last sure block, at which `total` holds. Blocks are searched in the background, so it may lag.
    #[schema(value_type = Block)]
    pub block: BlockId,
    /// All confirmed base coin, with the little that carries tokens. Null if it is unknown.
    pub total: Option<Units>,
    /// Why `total` is null.
    pub unknown: Option<String>,
    /// The confirmed base coin that the search has found so far. It is usually `total`. Otherwise providers may be
    /// hiding a payment or a spend from it.
    #[serde(default)]
    pub found: Units,
    /// The block that `found` goes up to.
    #[serde(default)]
    #[schema(value_type = Block)]
    pub found_at: Option<BlockId>,
    /// What a payment can use now.
    pub spendable: Units,
    /// What a swap can use now: `spendable`, and the change of unconfirmed swaps.
    #[serde(default)]
    pub swappable: Units,
    /// Held up until an unconfirmed swap, cancellation or replacement is mined, or received after `found_at`.
    #[serde(default)]
    pub waiting: Units,
    /// In the outputs that carry tokens, and on token addresses.
    #[serde(default)]
    pub with_tokens: Units,
    /// Newly mined, or newly out of Litecoin's MWEB extension.
    #[serde(default)]
    pub maturing: Units,
    /// What the wallet's unconfirmed transactions, and those mined after `found_at`, add or take away.
    pub pending: Units,
    /// Providers that have not vouched up to `block`. Unless they are proved to lie, monitors or the release stand in for them.
    pub unheard_providers: u32,
}

/// One of the two things that a wallet holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Holding {
    #[default]
    Tokens,
    Coin,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Outputs {
    /// The block of the balance's base coin. Later transactions count as unconfirmed.
    #[schema(value_type = Block)]
    pub block: BlockId,
    /// Those with tokens first, and the largest first. Detached tokens ride on no output.
    pub outputs: Vec<Output>,
    /// Why the list may lack outputs, or have some that are spent, even at `block`.
    #[serde(default)]
    pub incomplete: Option<String>,
}

/// An output that the wallet holds, or will once its unconfirmed transactions are mined.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Output {
    #[schema(value_type = String)]
    pub outpoint: OutPoint,
    /// The wallet's address that it pays.
    #[serde(default)]
    pub address: String,
    /// That address's label.
    pub label: Option<String>,
    pub tokens: Units,
    pub coin: Units,
    pub confirmed: bool,
    pub state: OutputState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum OutputState {
    Spendable,
    /// It comes from an unconfirmed swap or cancellation, so only a trade can use it yet.
    Swappable,
    Waiting,
    Offered,
    Maturing,
    /// Base coin that was sent to a token address.
    Stranded,
}
