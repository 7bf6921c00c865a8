//! Telling a trader who is short of funds where the rest of them are.

use crate::api::Units;
use crate::base::{Asset, Error};
use crate::plans::{Line, Purse};

impl Purse<'_> {
    pub fn short_of_tokens(&self, needed: u64, spendable: u64) -> Error {
        let coins = self.coins();
        let unswept = self.tokens_on(|it| self.is_on_deposit_key(it));
        let unswept = Units(unswept.0 - self.sweeping().tokens.0);
        let held = held(|lines| coins.tokens().of(lines), unswept, spendable, Asset::TOKEN);
        Error::InsufficientTokens { needed, spendable, held }
    }

    pub fn short_of_coin(&self, needed: u64, spendable: u64) -> Error {
        let coins = self.coins();
        let unswept = self.coin_on(|key| key.branch.is_deposit(), u32::MAX);
        let unswept = Units(unswept.0 - self.sweeping().coin.0);
        let held = held(|lines| coins.coin().of(lines), unswept, spendable, Asset::COIN);
        Error::InsufficientCoin { needed, spendable, held }
    }
}

/// A clause for each part of a balance that the order could not use.
fn held(sum: impl Fn(&[Line]) -> Units, unswept: Units, spendable: u64, asset: Asset) -> String {
    let waiting = Units(sum(&Line::FREE_SOON).0 - i128::from(spendable));
    let parts = [
        (waiting, "waits for a block or a swap"),
        (sum(&[Line::Offered]), "is in offers"),
        (sum(&[Line::WithTokens]), "is held with your KST"),
        (sum(&[Line::Detached]), "is detached"),
        (sum(&[Line::Maturing]), "is maturing"),
        (sum(&[Line::Pruned]), "came in pruned blocks, and needs a provider that has them"),
        (unswept, "is on deposit addresses, until it is swept"),
    ];
    let parts = parts.into_iter().filter(|(units, _)| units.0 > 0);
    parts.map(|(units, place)| format!("; {} more {place}", units.named(asset))).collect()
}
