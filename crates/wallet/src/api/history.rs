//! The history: its items and its events.

use bitcoin::{OutPoint, Txid};
use kestrel_chain::BlockId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Block, Cursor, Deposit, Payee, Units};
use crate::base::Side;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Receive,
    Send,
    Buy,
    Sell,
    Reattach,
    /// Other software spent a token output as plain coin.
    Detach,
    /// It was not signed here, and which of its inputs are the wallet's can't be told yet.
    Unknown,
    /// A limit order. It moves nothing itself, since each of its swaps and listings has an item too.
    Order,
}

/// What a `send` within the wallet is for. The chain does not show it, so a restore from words lacks it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Purpose {
    Split,
    Merge,
    Migration,
    Bump,
    Sweep,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[schema(as = SwapState)]
pub enum State {
    /// A live quote that is open to takers, or a limit order that can still trade.
    Negotiating,
    /// This wallet's signature is out, and the other side can complete the swap at any time.
    Signed,
    /// Complete, and sent to the providers.
    Pending,
    /// In a block, with fewer than 6 certified blocks on top.
    Confirmed,
    /// In a block, with 6 or more certified blocks on top.
    Final,
    /// A reorganisation has removed its block, or the block that had ended it. It may confirm.
    Reorged,
    /// Another transaction has spent one of its inputs, or it is a refused child whose parent is mined.
    Conflicted,
    /// A cancellation is on its way, and may still lose the race.
    Cancelling,
    Cancelled,
}

/// One item of the history. Its legs have moved only if it is `confirmed` or `final`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Activity {
    pub id: u64,
    pub kind: Kind,
    pub state: State,
    /// When it was ordered or, if it came from elsewhere, mined. Unix seconds.
    pub time: u64,
    /// When an offer's sale was mined, or a quote's last fill was signed. Their `time` is the listing's.
    #[serde(default)]
    pub traded_at: Option<u64>,
    /// The block that confirmed or cancelled it.
    #[schema(value_type = Option<Block>)]
    pub block: Option<BlockId>,
    /// Blocks on top of `block`.
    pub depth: Option<u32>,
    /// Whether most of the roster are known to back `block`.
    #[serde(default)]
    pub certified: bool,
    /// The transaction that completes or cancels it. An offer has none until then.
    #[schema(value_type = Option<String>)]
    pub txid: Option<Txid>,
    /// The token leg. Null unless it is proved, as it may not be after a restore or a revocation.
    pub tokens: Option<Units>,
    /// While `tokens` is null, what the transactions say that it was. Anyone can write any amount into a
    /// transfer that moves nothing, so credit nobody with this.
    #[serde(default)]
    pub claimed_tokens: Option<Units>,
    /// The base-coin leg, without the fee.
    pub coin: Option<Units>,
    /// The part of a payment's `coin` that only carries tokens to their payees, without a sign.
    #[serde(default)]
    pub carriers: Units,
    /// What this wallet has paid, or is about to pay, in fees. Null if it is part of `coin`, or if that is null.
    pub fee: Option<Units>,
    /// If `fee` is 0 because the item is not expected to be mined, what it pays if it is mined after all.
    pub fee_if_mined: Option<Units>,
    pub to: Option<String>,
    /// The label of the address in `to`, or those of its `payees` with commas between them.
    pub to_label: Option<String>,
    /// What it pays to the wallet's addresses, change aside. One transaction may pay several.
    #[serde(default)]
    pub received: Vec<Deposit>,
    /// Whom it pays, if it is part of an order for many payees, or was signed elsewhere and pays several.
    /// While `tokens` is null, their amounts of tokens are claims too.
    #[serde(default)]
    pub payees: Vec<Payee>,
    /// All the items of that order, first to last.
    #[serde(default)]
    pub batch: Vec<u64>,
    /// The item's own label.
    pub label: Option<String>,
    pub offer: Option<Listed>,
    /// When a live quote ends, in Unix seconds.
    pub expires: Option<u64>,
    /// Whether an offer, or a lot of a limit order, was cancelled by the ending that providers held, or the
    /// live rest of a limit order was still open at its end.
    #[serde(default)]
    pub ran_out: bool,
    /// Why most providers that have answered refuse the transaction in `txid`, in the words of one.
    pub rejected: Option<String>,
    /// What they refuse, which may be only an attempt to speed the item up or to stop it.
    pub refusal: Option<Box<Refused>>,
    /// Set if miners have passed it over for its fee. An event tells when that begins.
    #[serde(default)]
    pub stuck: Option<Stuck>,
    /// If it is `conflicted`, a mined transaction of this wallet's that has replaced it and pays its payees
    /// the same. No tag tells whether that is this order with a higher fee or another, so don't pay again
    /// unless two payments were meant.
    #[serde(default)]
    #[schema(value_type = Option<String>)]
    pub payee_paid_by: Option<Txid>,
    /// Why an open quote can't be taken just now or a lost cancellation is not yet made again, or
    /// what a reorganisation has done to an item that is not mined.
    pub paused: Option<String>,
    /// The first item of the wallet's live quote that this one fills, splits the stock of, or carries on.
    pub quote: Option<u64>,
    /// Set while the item is an open quote.
    pub live: Option<LiveQuote>,
    pub purpose: Option<Purpose>,
    /// The item whose fee this one raises, by spending its change.
    pub raises: Option<u64>,
    /// The items that raise this one's fee in that way. Each lists its own fee.
    #[serde(default)]
    pub raised_by: Vec<u64>,
    /// Set if the item is a limit order.
    #[serde(default)]
    pub order: Option<Box<LimitOrder>>,
    /// The limit order that this item is a swap, a listing or a fill of.
    #[serde(default)]
    pub part_of: Option<u64>,
}

/// What a limit order is for, and the sums over its parts. No figure has a sign.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LimitOrder {
    pub side: Side,
    pub tokens: Units,
    /// The most to pay or the least to get for all of `tokens`, fees aside.
    pub limit: Units,
    /// Whether its rest is standing lots, and not a live quote.
    pub standing: bool,
    /// When its rest ends, in Unix seconds.
    pub ends: Option<u64>,
    /// The fewest providers that hold the ending of any of its open lots. Null if no such lot has an end.
    pub end_held_by: Option<usize>,
    /// The tokens in swaps that are mined or expected to be, and in those that are mined.
    pub traded: Units,
    pub confirmed: Units,
    /// Base units for `traded`.
    pub price: Option<Units>,
    /// The tokens in its open quotes and lots.
    pub resting: Units,
    /// The part of `resting` that takers can find in the book now.
    #[serde(default)]
    pub listed: Units,
    /// The tokens that it has yet to trade or to list. The item's `paused` says what it waits for.
    pub unplaced: Units,
    pub fee: Option<Units>,
    /// The items of its swaps, listings and fills, oldest first.
    pub parts: Vec<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LiveQuote {
    /// The smallest part that it trades.
    pub least: Units,
    /// The least that a taker must pay, in base units for a virtual byte.
    pub least_fee_rate: f64,
    /// What the node may still spend on splitting the stock and cancelling refused swaps.
    pub fee_budget: Units,
    /// Whether a restart has paused it. `POST /v1/market/quotes/resume` lists it again.
    pub needs_resume: bool,
    /// The next change of the ladder changes or ends it.
    #[serde(default)]
    pub in_ladder: bool,
}

/// One order mends it: the `remedy`, for that `item`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Stuck {
    /// The blocks that have left it out.
    pub blocks: u32,
    pub remedy: Remedy,
    /// This item, a part of this limit order, or an earlier item whose change it spends.
    pub item: u64,
    /// The rate to name, if providers ask for more than the wallet pays by default. They may lie.
    pub fee_rate: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Remedy {
    Bump,
    /// Mempools have dropped a live swap. Both sides signed its fee, and no child can bring it back.
    Cancel,
}

impl Remedy {
    /// Its command, and the end of its route.
    pub fn verb(self) -> &'static str {
        if self == Self::Bump { "bump" } else { "cancel" }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Refused {
    pub of: RefusedPart,
    /// What providers say that a refused replacement must outbid. They may lie.
    #[serde(default)]
    pub fee_to_beat: Option<Units>,
    /// The `fee_rate` with which a new `cancel` or `bump` does that. Null if none does.
    #[serde(default)]
    pub fee_rate_needed: Option<f64>,
    /// In the words of one provider.
    pub reason: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RefusedPart {
    /// Every version of the payment, swap or offer.
    Order,
    /// The version with a higher fee. The one before it is still on its way.
    Bump,
    /// The cancellation, so the item may well complete.
    Cancellation,
}

/// One of the wallet's standing offers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Listed {
    /// Null after a restore from words, which finds the tokens but not the signed price.
    pub text: Option<String>,
    /// Whether buyers can take it now.
    pub open: bool,
    #[schema(value_type = String)]
    pub outpoint: OutPoint,
    /// The time after which providers cancel it, in Unix seconds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ends: Option<u64>,
    /// How many providers have said that they hold that cancellation, since the node started.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub end_held_by: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct History {
    /// The block from which depths are counted.
    #[schema(value_type = Option<Block>)]
    pub block: Option<BlockId>,
    /// The highest block up to `block` that is known to be certified. Items six or more below it are final.
    #[serde(default)]
    #[schema(value_type = Option<Block>)]
    pub certified: Option<BlockId>,
    /// Set unless the wallet has seen everything up to `block`. What was mined from this height on
    /// may be absent, or listed as not yet mined.
    pub incomplete_from: Option<u32>,
    /// Why `incomplete_from` is set.
    pub incomplete: Option<String>,
    /// Why some of these items have no token amount, if any has none.
    pub unknown: Option<String>,
    /// The number of the last event that this reply reflects.
    pub event: u64,
    /// Pass this as `after` for the events since this reply.
    #[schema(value_type = String)]
    pub cursor: Cursor,
    /// Newest first.
    pub items: Vec<Activity>,
    /// Pass this as `before` for the next page.
    pub next: Option<u64>,
}

/// What one copy of the wallet has done under an idempotency key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct KeyedOrder {
    /// The order's item, with the further swaps of a market order or the further parts of a list.
    pub items: Vec<Activity>,
    /// A market order with this key is at work, and may add items.
    pub at_work: bool,
    /// The number under which the order waits for an outside signer.
    pub unsigned: Option<u64>,
}

/// Which rows the CSV for tax tools has.
#[derive(Clone, Debug, Default, Serialize, Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct TaxPeriod {
    /// The first day, such as 2026-01-01, in UTC.
    pub from: Option<String>,
    /// The last day.
    pub to: Option<String>,
    /// Takes the claim where an amount of KST can't be proved. The export is otherwise refused.
    #[serde(default)]
    pub claims: bool,
}
