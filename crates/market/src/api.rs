//! What the market takes and gives over HTTP. Amounts are strings of digits, in the smallest unit.

use std::ops::Range;
use std::time::Duration;

use bitcoin::Txid;
use kestrel_chain::BlockId;
use kestrel_ledger::Tokens;
use kestrel_wallet::api::{Activity, Advice, Block, State, Units};
use kestrel_wallet::{Asset, Ledger, Wallet};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::message::encode;
use crate::{Gossip, Source};
pub use kestrel_wallet::Side;
pub use kestrel_wallet::api::Quote;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Book {
    /// The block that the rows were checked against.
    #[schema(value_type = Block)]
    pub block: BlockId,
    /// If not, the rows may be out of date and the node trades nothing.
    pub synced: bool,
    /// False while the node is still fetching rows from its peers. The lists and their counts then
    /// end where it can no longer tell that it lacks no better row.
    pub complete: bool,
    /// Pass this as `after` to wait for a change.
    pub cursor: String,
    pub ask_count: usize,
    pub bid_count: usize,
    /// Offers to sell, cheapest first.
    pub asks: Vec<Row>,
    /// Offers to buy, dearest first.
    pub bids: Vec<Row>,
}

impl Book {
    /// The rows of each side whose places are in `page`. The `cursor` is a hash of all rows, so it
    /// changes when, and only when, a trader would see something else.
    pub fn read(gossip: &Gossip, ledger: &dyn Ledger, page: Range<usize>, now: Duration) -> Self {
        let (mut hasher, is_hidden) = (blake3::Hasher::new(), gossip.hidden());
        let [(ask_count, asks), (bid_count, bids)] = [Side::Sell, Side::Buy].map(|side| {
            let mut rows = gossip.known_rows(side, now);
            rows.retain(|row| !is_hidden(row));
            for row @ crate::Row { id, rate, least, most, is_own, .. } in &rows {
                let fee_rate = row.least_fee_rate();
                hasher.update(&encode(&(
                    id.outpoint,
                    id.quote,
                    rate,
                    least,
                    most,
                    is_own,
                    fee_rate,
                )));
            }
            (rows.len(), rows.iter().take(page.end).skip(page.start).map(Into::into).collect())
        });
        let (block, synced) = (gossip.block().unwrap_or(ledger.block()), ledger.is_synced());
        let complete = synced && gossip.is_loaded();
        let cursor =
            hasher.update(&encode(&(block, synced, complete))).finalize().to_hex()[..32].into();
        Self { block, synced, complete, cursor, ask_count, bid_count, asks, bids }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RowKind {
    /// One whole lot, which can be taken while its seller is offline.
    Standing,
    /// Any part, from a maker who must be online and may refuse.
    Live,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Row {
    /// A live quote's changes when a block spends the output that it is listed on. Orders still find
    /// the quote by its old id for a few blocks.
    pub id: String,
    /// A name for the row that stays the same when its `id` changes, until its maker restarts.
    #[serde(default)]
    pub lasting_id: String,
    pub kind: RowKind,
    /// The most and the least that one swap can trade.
    pub tokens: Units,
    pub least: Units,
    /// Base units for all of `tokens`.
    pub price: Units,
    /// Base units for one token. It is not exact: use it for display.
    pub unit_price: f64,
    /// Whether it is this wallet's.
    pub own: bool,
    /// The least that a live quote's maker wants takers to pay, in base units for a virtual byte.
    /// If it is null, half the providers' estimate will do.
    pub least_fee_rate: Option<f64>,
    /// A standing offer's text.
    pub offer: Option<String>,
}

impl From<&crate::Row<'_>> for Row {
    fn from(row: &crate::Row<'_>) -> Self {
        Self {
            id: row.id.to_string(),
            lasting_id: match (row.source, row.id.quote) {
                (Source::Live(stall), Some(quote)) => {
                    format!("{:016x}/{quote}", u64::from_be_bytes(stall.maker()))
                }
                _ => row.id.to_string(),
            },
            kind: row.source.kind(),
            tokens: row.most.0.into(),
            least: row.least.0.into(),
            price: row.rate.part(row.most).price.into(),
            unit_price: unit_price(row.rate.price, row.rate.tokens),
            own: row.is_own,
            least_fee_rate: row.least_fee_rate().map(|rate| rate as f64 / 1000.0),
            offer: if let Source::Standing(offer) = row.source {
                Some(offer.to_string())
            } else {
                None
            },
        }
    }
}

impl<O, S> Source<O, S> {
    fn kind(&self) -> RowKind {
        if matches!(self, Self::Standing(_)) { RowKind::Standing } else { RowKind::Live }
    }
}

fn unit_price(price: u64, tokens: Tokens) -> f64 {
    price as f64 / tokens.0 as f64
}

/// An order to trade with the book at once. It fills as much as it can. The rest lapses, unless `rest` is given.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(as = MarketOrder)]
pub struct Order {
    pub tokens: Units,
    /// The most to pay or the least to get for all of `tokens`, fees aside. A part keeps to it pro
    /// rata. Only a dry run may leave it out.
    pub limit: Option<Units>,
    /// Trade only with the row that has this id.
    pub row: Option<String>,
    /// Base units for a virtual byte. The default is the providers' estimate.
    pub fee_rate: Option<f64>,
    /// The most to pay in fees for all of the swaps. The order stops before one that would pass it.
    pub max_fee: Option<Units>,
    /// The percentage by which prices may worsen between a dry run and its order, from 0 to 10. The default
    /// is 0.5. The dry run allows for it in its `agreed`, in a `limit` that it suggests, and in `max_fee`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tolerance: Option<f64>,
    /// A dry run's `agreed`. The order then trades no more than those swaps, and at no worse a price.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub agreed: Vec<Tranche>,
    /// A dry run's `far_limit`. Each swap then keeps to that pro rata, as it does to `limit`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub far_limit: Option<Units>,
    /// Makes it a limit order, which leaves in the book what it can't trade at once. It needs `limit`,
    /// and takes no `row`, `agreed` or `far_limit`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rest: Option<Rest>,
    /// Reply with the fills that the book offers, and sign nothing.
    #[serde(default)]
    pub dry_run: bool,
}

/// How the rest of a limit order is listed.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Rest {
    /// The default is `standing` for a sale. A purchase can only be `live`.
    pub kind: Option<RowKind>,
    /// How long it lasts. A live quote lasts a day unless this is less, and standing lots have no end.
    pub seconds: Option<u32>,
    /// How many standing lots all of `tokens` would make, up to 8. The default is 4, or fewer for a small order.
    pub lots: Option<u32>,
    /// List it even if the other side of the book has a better price that the order could not take.
    #[serde(default)]
    pub allow_crossing: bool,
}

/// What a limit order would leave in the book.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Resting {
    pub kind: RowKind,
    pub tokens: Units,
    /// Base units for all of `tokens`.
    pub price: Units,
    /// How many standing lots that makes, and an estimate of the fees for opening them.
    pub lots: u32,
    pub fee: Units,
    /// What the lots' endings cost on top of that, if none of them is sold before its end.
    #[serde(default)]
    pub ending_fee: Units,
    /// Unix seconds.
    pub ends: Option<u64>,
}

/// One swap of a preview, at the worst price that the order may give it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Tranche {
    pub tokens: Units,
    pub price: Units,
}

impl Order {
    /// What makes a repeat with the same key the same order. Wallets keep its hash for good, so it
    /// must never change. A dry run has that of its order.
    pub fn identity(&self) -> impl Serialize + use<> {
        (self.tokens, self.limit, self.row.clone(), self.fee_rate, false)
    }
}

/// What an order did, or in a dry run would do.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Traded {
    #[schema(value_type = Block)]
    pub block: BlockId,
    /// The sums over the fills that are not cancelled or conflicted. None has moved until it confirms.
    pub tokens: Units,
    /// Null, like the fees, if a fill's is.
    pub price: Option<Units>,
    /// The part of `tokens` whose swap its maker has not completed, providers refuse, or is being
    /// cancelled. It may still go through, so order it again only once its item is cancelled or conflicted.
    #[serde(default)]
    pub undecided: Units,
    /// In a dry run, an estimate: the taker also pays for the inputs that each maker brings.
    pub fee: Option<Units>,
    /// The most that the fees can come to. Pass a dry run's with the order, to hold it to that.
    pub max_fee: Option<Units>,
    /// Base units for a virtual byte.
    pub fee_rate: f64,
    /// The order's limit. If it named none, the tightest that allows these fills with the `tolerance`.
    pub limit: Units,
    /// In a dry run of a market order, the most that an order with its `agreed` pays for `tokens`, or the
    /// least that it gets for them.
    #[serde(default)]
    pub bound: Option<Units>,
    /// In a dry run of a market order, the price for all of its tokens beyond which a swap is far from the
    /// market's. Pass it with an order that does not pass `agreed`, since that may use other rows.
    #[serde(default)]
    pub far_limit: Option<Units>,
    pub fills: Vec<Fill>,
    /// Pass a dry run's with the order, to hold it to those amounts and prices.
    #[serde(default)]
    pub agreed: Vec<Tranche>,
    /// In a dry run, the `Idempotency-Key` to send with the order. All copies of the wallet together then
    /// trade no more than `tokens`. A dry run that came with a key gives that back.
    #[schema(value_type = Option<String>)]
    #[serde(default, deserialize_with = "kestrel_wallet::api::unless_bare")]
    pub key: Option<kestrel_wallet::PreviewKey>,
    /// In a dry run of a limit order, what it would leave in the book.
    #[serde(default)]
    pub rest: Option<Resting>,
    /// A limit order's own item in the history. Cancelling that cancels the order.
    #[serde(default)]
    pub order: Option<Activity>,
    /// Why rows were passed over, or the order stopped short.
    pub skipped: Vec<String>,
    #[serde(flatten)]
    pub advice: Advice,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Fill {
    /// Null, like `kind`, when an order is repeated with its key.
    pub row: Option<String>,
    pub kind: Option<RowKind>,
    pub tokens: Units,
    /// Null, like `fee`, if another copy of the wallet signed the swap and this one can't tell the two apart.
    pub price: Option<Units>,
    pub fee: Option<Units>,
    /// The swap in the wallet's history. Null in a dry run.
    pub item: Option<Activity>,
}

impl Fill {
    pub fn planned(fill: &crate::Fill, fee: u64) -> Self {
        Self {
            row: Some(fill.row.to_string()),
            kind: Some(fill.source.kind()),
            tokens: fill.terms.tokens.0.into(),
            price: Some(fill.terms.price.into()),
            fee: Some(fee.into()),
            item: None,
        }
    }

    /// Refuses a swap whose tokens are unknown, since any figure might lead to ordering the rest again.
    pub fn made(
        wallet: &Wallet,
        item: Activity,
        fill: Option<&crate::Fill>,
    ) -> Result<Self, kestrel_wallet::Error> {
        let size = |leg: Option<Units>| leg.map(|leg| Units(leg.0.abs()));
        let unknown = || kestrel_wallet::Error::KeyUsedElsewhere(format!("item {}", item.id));
        Ok(Self {
            row: fill.map(|fill| fill.row.to_string()),
            kind: fill.map(|fill| fill.source.kind()),
            tokens: wallet.size_of_trade(&item).ok_or_else(unknown)?,
            // An item's coin includes a fee that is unknown.
            price: size(item.fee.and(item.coin)),
            fee: size(wallet.fee_if_mined(&item)),
            item: Some(item),
        })
    }

    fn is_in(&self, states: [State; 2]) -> bool {
        self.item.as_ref().is_some_and(|item| states.contains(&item.state))
    }
}

impl Traded {
    pub fn new(
        block: BlockId,
        limit: Units,
        fee_rate: f64,
        fills: Vec<Fill>,
        order: Option<Activity>,
        skipped: Vec<String>,
    ) -> Self {
        let done =
            || fills.iter().filter(|fill| !fill.is_in([State::Cancelled, State::Conflicted]));
        let undecided = done().filter(|fill| {
            fill.is_in([State::Signed, State::Cancelling])
                || fill.item.as_ref().is_some_and(|item| item.rejected.is_some())
        });
        let undecided = Units(undecided.map(|fill| fill.tokens.0).sum());
        let agreed = done()
            .filter_map(|fill| Some(Tranche { tokens: fill.tokens, price: fill.price? }))
            .collect();
        let is_planned_live = |fill: &Fill| fill.item.is_none() && fill.kind == Some(RowKind::Live);
        let warning = "If the maker of a live quote does not sign after you have, that swap is \
            cancelled for you, which costs at most what its fee would have.";
        let mut warnings =
            Vec::from_iter(fills.iter().any(is_planned_live).then(|| warning.into()));
        if undecided > Units(0) {
            let advice = match order {
                Some(_) => "The limit order makes up for it if it fails, so do not order it again.",
                None => "Order it again only once the history shows it as cancelled or conflicted.",
            };
            let tokens = undecided.named(Asset::TOKEN);
            warnings.push(format!(
                "The swap for {tokens} is undecided, and may still go through. {advice}"
            ));
        }
        let tokens = Units(done().map(|fill| fill.tokens.0).sum());
        let price = done().map(|fill| Some(fill.price?.0)).sum::<Option<_>>().map(Units);
        let fee = fills.iter().map(|fill| Some(fill.fee?.0)).sum::<Option<_>>().map(Units);
        let advice = Advice::new(price.map(|price| (tokens, price)), warnings);
        Self {
            block,
            tokens,
            price,
            undecided,
            fee,
            max_fee: fee,
            fee_rate,
            limit,
            bound: None,
            far_limit: None,
            fills,
            agreed,
            key: None,
            rest: None,
            order,
            skipped,
            advice,
        }
    }

    /// A warning if the fees are a large part of the price, either of the swaps or of the rest.
    pub fn fee_warning(&self) -> Option<String> {
        let parts = [self.price.zip(self.fee), self.rest.map(|rest| (rest.price, rest.fee))];
        parts.into_iter().flatten().find_map(|(price, fee)| crate::fee_warning(price, fee))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct OpenQuotes {
    /// Oldest first, with those that are paused.
    pub items: Vec<Activity>,
    /// The limit orders that have more to trade or to list, and do so as soon as the wallet is unlocked.
    #[serde(default)]
    pub orders: Vec<Activity>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Resume {
    /// List it even if the other side of the book has a better price. It is otherwise refused with `crossed`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_crossing: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[schema(as = ResumedQuotes)]
pub struct Resumed {
    /// The quotes that a restart had paused.
    pub items: Vec<Activity>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Withdrawn {
    /// The quotes that were open.
    pub items: Vec<Activity>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Trades {
    /// All of the trades are on the chain that ends here.
    #[schema(value_type = Block)]
    pub block: BlockId,
    /// False if the node has older blocks still to read. Ask again for more.
    pub complete: bool,
    /// If the node lacks older blocks, as after a start from a release, the lowest height that it has read.
    pub lacks_below: Option<u32>,
    /// Newest first.
    pub trades: Vec<Trade>,
    /// Pass this as `before` for the trades before these. It is null if the node holds no older block.
    #[serde(default)]
    pub next: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Trade {
    #[schema(value_type = String)]
    pub txid: Txid,
    #[schema(value_type = Block)]
    pub block: BlockId,
    /// The block's time, in Unix seconds.
    pub time: u32,
    pub tokens: Units,
    pub price: Units,
    /// Base units for one token. It is not exact: use it for display.
    pub unit_price: f64,
}

impl Trade {
    pub fn new(trade: &crate::Trade, block: BlockId, time: u32) -> Self {
        let crate::Trade { txid, tokens, price } = *trade;
        let unit_price = trade.unit_price();
        Self { txid, block, time, tokens: tokens.0.into(), price: price.into(), unit_price }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn saved_idempotency_keys_still_match_their_orders() {
        let (tokens, price) = (Units(3), Units(70));
        let order = Order { tokens, limit: Some(price), max_fee: Some(price), ..Order::default() };
        assert_eq!(encode(&order.identity())[1..], *b"\x013\x01\x0270\0\0\0");
        let quote = Quote { seconds: Some(9), ..Quote::new(Side::Sell, tokens, price) };
        assert_eq!(encode(&quote.identity_without_fees())[1..], *b"\x01\x013\x0270\0\x01\x09");
        assert_eq!(encode(&quote.identity())[1..], *b"\x01\x013\x0270\0\x01\x09\0\0");
        let change = kestrel_wallet::api::Requote { price, fills: Some(2), ..Default::default() };
        assert_eq!(encode(&change.identity())[1..], *b"\x0270\0\0\0\0\0\0\0");
    }
}
