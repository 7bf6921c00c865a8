//! What a run of live sales can draw on. A sale's token change is of no use until the next block.

use std::cmp::Reverse;

use kestrel_ledger::Tokens;

use crate::Wallet;
use crate::coins::{Coins, Spendable};
use crate::draft::choose;
use crate::limits::PLANNED_LOTS;

/// The largest of the token outputs that can go into a live swap now.
#[derive(Clone, Debug)]
pub struct Lots(Vec<Spendable>);

impl Lots {
    pub fn total(&self) -> Tokens {
        Tokens(self.0.iter().map(|lot| lot.tokens).sum())
    }

    /// Those that a sale of `tokens` would leave.
    pub fn after(&self, tokens: Tokens) -> Self {
        let spent = choose(&self.0, tokens.0, |lot| lot.tokens).ok().flatten();
        let is_left = |lot: &&Spendable| {
            spent.as_ref().is_some_and(|spent| spent.iter().all(|it| it.outpoint != lot.outpoint))
        };
        Self(self.0.iter().filter(is_left).copied().collect())
    }
}

impl Wallet {
    pub fn lots(&self) -> Lots {
        let mut lots = Coins::of(self).for_taker().tokens;
        lots.sort_unstable_by_key(|lot| Reverse(lot.tokens));
        lots.truncate(PLANNED_LOTS);
        Lots(lots)
    }
}
