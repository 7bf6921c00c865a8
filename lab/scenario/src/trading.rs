//! What traders do in the market, and the accounts by which they are judged.

use serde::{Deserialize, Serialize};

use crate::{Hash, Millis};

/// One call by a trader. Its amount and price are drawn from the seed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Move {
    /// Signs a standing offer.
    List,
    /// Posts a live quote, to buy or to sell.
    Quote,
    /// Takes one standing offer from its node's book.
    Take,
    /// Takes part of one live quote from its node's book, on either side.
    Hit,
    /// Buys from the best rows, as everyone else is trying to.
    Buy,
    /// Sells to the best rows.
    Sell,
    /// Cancels one of its open offers, quotes or swaps.
    Cancel,
    /// Posts a live quote for most of its tokens, at the usual price.
    Ask,
    /// Raises the price of its oldest open quote by 0.01%.
    Reprice,
    /// Buys a little as a new user would: it reads a preview with no limit for 3 s, and agrees to that.
    Shop,
    /// Waits for its unmined swaps to end, and mends each at most once, when its node calls it stuck.
    Tend,
}

/// One way for a trader to break its word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Cheat {
    /// Once it holds a swap that both sides have signed, it falls silent, and sends that much later.
    Stall,
    /// As a taker it drops half of its calls to makers, so that it leaves swaps at every stage.
    Abandon,
    /// It spends the coins of its unconfirmed swaps again, also where others have built on them.
    DoubleSpend,
}

/// A swap of a `purchase` step. Two that are for one row are rivals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Purchase {
    pub txid: Hash,
    /// A hash of the row's id.
    pub row: Hash,
    pub tokens: u64,
    pub price: u64,
}

impl Purchase {
    /// What each step orders, which is one lot of the world's `offers`.
    pub const TOKENS: u64 = 100;
    pub const LIMIT_SATS: u64 = 5 * Self::price_of_lot(0);

    /// Each lot is a step dearer than the one before, so 10,000 of them span a tenth of the price.
    pub const fn price_of_lot(nth: usize) -> u64 {
        1_000_000 + nth as u64 * 10
    }
}

/// An order that a node accepted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Placed {
    /// What all of it would do to the trader's holdings. Each part must be as good, pro rata.
    pub terms: Holdings,
    /// A live quote's fills are items that no reply names.
    pub is_quote: bool,
    /// The history's items, as the reply named them, and as the reply to a repeat with the same key did.
    pub items: Vec<u64>,
    pub repeated: Vec<u64>,
}

/// Something that a wallet has said is saved. The digest covers what can never change about it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Receipt {
    Keys {
        digest: u64,
    },
    /// An order, an offer or a quote, as an item of the history.
    Item {
        id: u64,
        digest: u64,
    },
    /// The item has been cancelled. Unless that is `certain`, as for a quote that had signed
    /// nothing, a rival transaction may win the race; but the item is never simply open again.
    Cancellation {
        id: u64,
        certain: bool,
    },
}

/// Tokens and base coin, or a change in them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdings {
    pub tokens: i64,
    pub coin: i64,
}

/// A trader's affairs at the end of a run, all at one block.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Books {
    /// What the trader's keys hold, by the reference validator and the whole blocks.
    pub actual: Holdings,
    /// The balance that its node shows.
    pub shown: Holdings,
    /// The confirmed items of its history.
    pub items: Vec<Item>,
    /// The fees that its history says it has paid.
    pub fees: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Item {
    pub id: u64,
    pub is_swap: bool,
    pub legs: Holdings,
}

/// How a trader's swap fared on its way to a miner's mempool.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Delivery {
    /// Counted from the start of the trader's call.
    After(Millis),
    /// The trader's node crashed during the call, or a rival spend got there first.
    Interrupted,
    Never,
}
