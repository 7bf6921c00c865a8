//! What a wallet says of its own money, and what the reference says of it.

use serde::{Deserialize, Serialize};

use crate::{Hash, Holdings};

/// Whether a file of a data folder is part of the wallet's journal.
pub fn is_wallet_file(name: &str) -> bool {
    name.starts_with("wallet-")
}

/// What one transaction does to one wallet, by the reference, over every key that the wallet's words
/// can derive. A wallet has the number of the trader who made it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Movement {
    pub txid: Hash,
    pub wallet: u32,
    /// The coin includes any fee.
    pub change: Holdings,
}

impl From<kestrel_reference::Movement> for Movement {
    fn from(movement: kestrel_reference::Movement) -> Self {
        let kestrel_reference::Movement { txid, wallet, tokens, coin } = movement;
        Self { txid: Hash(*txid.as_ref()), wallet, change: Holdings { tokens, coin } }
    }
}

/// A wallet's totals, each with the block at which it is said to hold.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct WalletBalance {
    pub tokens: (Hash, i64),
    /// `None` if the wallet says that it is unknown.
    pub coin: Option<(Hash, i64)>,
}

/// The items of a wallet's history that it calls confirmed or final.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WalletHistory {
    pub block: Hash,
    /// The height from which it says that items may be missing.
    pub incomplete_from: Option<u32>,
    pub items: Vec<MinedItem>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct MinedItem {
    pub txid: Hash,
    pub block: Hash,
    /// Each is `None` if the item does not tell it. The coin includes the fee.
    pub tokens: Option<i64>,
    pub coin: Option<i64>,
}
