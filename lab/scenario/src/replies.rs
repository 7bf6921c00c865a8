//! Puts a wallet's replies into the record's terms, for both players.

use bitcoin::hashes::Hash as _;
use kestrel_wallet::api::{Activity, Balance, History, Kind, State};

use crate::{Hash, MinedItem, WalletBalance, WalletHistory};

impl From<&Balance> for WalletBalance {
    fn from(Balance { block, tokens, coin, .. }: &Balance) -> Self {
        Self {
            tokens: (Hash(block.hash.to_byte_array()), tokens.total.0 as i64),
            coin: coin.total.map(|total| (Hash(coin.block.hash.to_byte_array()), total.0 as i64)),
        }
    }
}

impl WalletHistory {
    /// `None` for a wallet that has followed no block yet.
    pub fn of(history: &History) -> Option<Self> {
        let has_moved = |item: &&Activity| matches!(item.state, State::Confirmed | State::Final);
        Some(Self {
            block: Hash(history.block?.hash.to_byte_array()),
            incomplete_from: history.incomplete_from,
            items: history.items.iter().filter(has_moved).map(mined).collect(),
        })
    }
}

/// An item that names no transaction or block gets a hash that no chain holds.
fn mined(item: &Activity) -> MinedItem {
    let fee = item.fee.unwrap_or_default();
    MinedItem {
        txid: item.txid.map_or(Hash::default(), |txid| Hash(txid.to_byte_array())),
        block: item.block.map_or(Hash::default(), |block| Hash(block.hash.to_byte_array())),
        tokens: item.tokens.map(|tokens| tokens.0 as i64),
        // A standing offer's fee was paid by the earlier transaction that set its tokens apart.
        coin: item.coin.map(|coin| match item.kind {
            Kind::Sell if item.offer.is_some() => coin.0 as i64,
            _ => (coin.0 - fee.0) as i64,
        }),
    }
}
