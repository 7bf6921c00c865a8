//! Orders, and their previews.

use bitcoin::OutPoint;
use kestrel_chain::BlockId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Activity, Block, Holding, Payee, Units};
use crate::base::PreviewKey;

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Send {
    /// A token address sends tokens, and a base-coin address sends base coin. It may be a payment link.
    pub to: String,
    /// Give this or `all`, unless a link has the amount.
    pub amount: Option<Units>,
    /// Send all that can be spent.
    #[serde(default)]
    pub all: bool,
    /// Base units for a virtual byte. The default is the providers' estimate.
    pub fee_rate: Option<f64>,
    /// Reply with a preview, and sign nothing.
    #[serde(default)]
    pub dry_run: bool,
    #[serde(default)]
    pub agreed: Agreed,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Sell {
    pub tokens: Units,
    /// Base coin for the whole lot.
    pub price: Units,
    /// Has providers cancel the offer after this long, up to 366 days. Without it, the offer never ends.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub seconds: Option<u32>,
    /// The item of a cancelled offer. The new one takes the tokens that the cancellation returns, so at most one of them sells. It keeps the old one's end, and so rules out `seconds`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub replaces: Option<u64>,
    /// List it even if the other side of the book has a better price. It is otherwise refused with `crossed`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_crossing: bool,
    pub fee_rate: Option<f64>,
    #[serde(default)]
    pub dry_run: bool,
    #[serde(default)]
    pub agreed: Agreed,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Take {
    /// An offer's text, which starts with `kstoffer1`.
    pub offer: String,
    pub fee_rate: Option<f64>,
    #[serde(default)]
    pub dry_run: bool,
    #[serde(default)]
    pub agreed: Agreed,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Split {
    pub asset: Holding,
    /// How many nearly equal outputs to make, from 2 to 100. One transaction has room for about 20 of tokens.
    pub parts: u32,
    /// The default is the largest that can be spent.
    #[schema(value_type = Option<String>)]
    pub output: Option<OutPoint>,
    pub fee_rate: Option<f64>,
    #[serde(default)]
    pub dry_run: bool,
    #[serde(default)]
    pub agreed: Agreed,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Merge {
    pub asset: Holding,
    /// The default is all that can be spent, or the smallest 700.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub outputs: Vec<OutPoint>,
    pub fee_rate: Option<f64>,
    #[serde(default)]
    pub dry_run: bool,
    #[serde(default)]
    pub agreed: Agreed,
}

/// A change to a live quote. What is left out stays as it is.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Requote {
    /// Base units for `per` tokens.
    pub price: Units,
    /// The default is `tokens`.
    pub per: Option<Units>,
    /// How much to trade from now on, whatever has been filled.
    pub tokens: Option<Units>,
    pub least: Option<Units>,
    /// How long it lasts from now on, up to a day.
    pub seconds: Option<u32>,
    /// Base units for a virtual byte.
    pub least_fee_rate: Option<f64>,
    /// The most to spend from now on in fees for splitting the stock and cancelling refused swaps.
    pub fee_budget: Option<Units>,
    /// A dry run's `fills`. A change that names `tokens` is then refused with `changed` if the quote
    /// has traded since.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fills: Option<usize>,
    /// List it even if the other side of the book has a better price. It is otherwise refused with `crossed`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_crossing: bool,
    /// Reply with a preview, and change nothing.
    #[serde(default)]
    pub dry_run: bool,
}

impl Requote {
    /// What makes a repeat with the same key the same change. Wallets keep its hash for good.
    pub fn identity(&self) -> impl Serialize + use<> {
        Self { fills: None, allow_crossing: false, dry_run: false, ..self.clone() }
    }
}

/// The body of an order that needs no terms.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Options {
    pub fee_rate: Option<f64>,
    #[serde(default)]
    pub dry_run: bool,
    #[serde(default)]
    pub agreed: Agreed,
}

/// The worst that a trader has agreed to. An order that would now be worse is refused with `changed`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Agreed {
    /// The least by which the wallet's tokens may change, with its sign.
    pub tokens: Option<Units>,
    /// The same for base coin, without the fee.
    pub coin: Option<Units>,
    /// The most to pay in fees.
    pub fee: Option<Units>,
    /// The most that the item of a replacement may have cost in all. It rules out a child, whose fee comes on top.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub total_fee: Option<Units>,
    /// The most that a new offer's ending may pay, if nobody takes the offer.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ending_fee: Option<Units>,
    /// The later items that a cancellation may stop too, because they spend its item's change.
    #[serde(default)]
    pub stops: Vec<u64>,
}

/// What a trader should see before agreeing to an order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Advice {
    /// For a trade, base units for one token. It is not exact: use it for display.
    pub unit_price: Option<f64>,
    /// Whether that price is so much worse than recent swaps or the book that it is likely a slip. A
    /// program should then place the order only if its owner says so.
    #[serde(default)]
    pub far_price: bool,
    /// Whether the price was weighed before all of the recent swaps had come, so that `far_price` may be
    /// wrongly false. A program should then repeat the preview, which waits for them.
    #[serde(default)]
    pub provisional: bool,
    /// Whether every provider asks a higher fee rate than the order pays, in a spike beyond what the wallet
    /// pays by default. A warning names the rate.
    #[serde(default)]
    pub underpays: bool,
    /// Whether the order is placed already, so that posting it signs nothing and gives its item.
    #[serde(default)]
    pub already_placed: bool,
    /// Show all of these. The most urgent is first.
    pub warnings: Vec<String>,
    /// The same as one text.
    pub warning: Option<String>,
}

impl Advice {
    /// `trade` is the tokens and the base coin that change hands, with any sign.
    pub fn new(trade: Option<(Units, Units)>, warnings: Vec<String>) -> Self {
        let trade = trade.filter(|(tokens, _)| tokens.0 != 0);
        Self {
            unit_price: trade.map(|(tokens, coin)| (coin.0 as f64 / tokens.0 as f64).abs()),
            far_price: false,
            provisional: false,
            underpays: false,
            already_placed: false,
            warning: (!warnings.is_empty()).then(|| warnings.join(" ")),
            warnings,
        }
    }

    /// Tells a dry run that its key has placed the order, which these items now stand for.
    pub fn warn_of_repeat(&mut self, ids: &[u64]) {
        let items = if ids.is_empty() {
            String::new()
        } else {
            format!(", as {}", crate::base::items(ids))
        };
        self.already_placed = true;
        self.warn(format!("This order is already placed{items}. Nothing more will be signed."));
    }

    /// Puts a warning before the others.
    pub fn warn(&mut self, warning: String) {
        self.warnings.insert(0, warning);
        self.warning = Some(self.warnings.join(" "));
    }

    /// Puts a lesser warning after the others.
    pub fn warn_last(&mut self, warning: String) {
        self.warnings.push(warning);
        self.warning = Some(self.warnings.join(" "));
    }
}

/// What an order would do.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Preview {
    /// The block at which the token rules were run.
    #[schema(value_type = Block)]
    pub block: BlockId,
    pub tokens: Units,
    /// Without the fee.
    pub coin: Units,
    /// The part of a payment's `coin` that only carries tokens to their payees, without a sign.
    #[serde(default)]
    pub carriers: Units,
    pub fee: Units,
    pub fee_rate: f64,
    pub to: Option<String>,
    /// For an order that pays many, each payee as the node has read it.
    #[serde(default)]
    pub payees: Vec<Payee>,
    #[serde(flatten)]
    pub advice: Advice,
    /// Pass this back with the order, so that it does no worse than this preview.
    pub agreed: Agreed,
    /// Send this as the order's `Idempotency-Key`. The order is then carried out at most once, however
    /// often and to whichever copies of the wallet it is sent. A dry run that came with a key gives that back.
    #[schema(value_type = Option<String>)]
    #[serde(default, deserialize_with = "unless_bare")]
    pub key: Option<PreviewKey>,
    /// The unsigned transaction, in base64. A quote is posted and cancelled without one.
    pub psbt: Option<String>,
    /// For a live quote, the most that the node may spend on splitting its stock and cancelling refused swaps.
    pub fee_budget: Option<Units>,
    /// Whether an offer or a quote at this price needs `allow_crossing`. A warning says why.
    #[serde(default)]
    pub crosses: bool,
    /// For a change of a quote, how many swaps the quote has had. Pass it back with the change.
    pub fills: Option<usize>,
    /// For a bump or a cancellation, what the item will then have cost in fees, `fee` included.
    /// That counts the children that pay for it.
    pub total_fee: Option<Units>,
}

/// Reads the key of a preview. A client that sent a bare key gets that back, and has no need to read it.
pub fn unless_bare<'de, D: serde::Deserializer<'de>>(
    from: D,
) -> Result<Option<PreviewKey>, D::Error> {
    Ok(Option::<String>::deserialize(from)?.and_then(|key| key.parse().ok()))
}

impl Preview {
    /// For a dry run whose key has already posted these quotes.
    pub(crate) fn of_posted(block: BlockId, quotes: &[Activity]) -> Self {
        let sum = |leg: fn(&Activity) -> Option<Units>| {
            Units(quotes.iter().filter_map(leg).map(|units| units.0).sum())
        };
        let mut preview = Self::new(block, sum(|it| it.tokens), sum(|it| it.coin), Units(0));
        preview.advice.warn_of_repeat(&Vec::from_iter(quotes.iter().map(|quote| quote.id)));
        preview
    }

    pub(crate) fn new(block: BlockId, tokens: Units, coin: Units, fee: Units) -> Self {
        let agreed =
            Agreed { tokens: Some(tokens), coin: Some(coin), fee: Some(fee), ..Agreed::default() };
        let (to, advice, psbt, fee_budget, fills, total_fee) = Default::default();
        Self {
            block,
            tokens,
            coin,
            carriers: Units(0),
            fee,
            fee_rate: 1.0,
            to,
            payees: Vec::new(),
            advice,
            agreed,
            key: Some(PreviewKey::default()),
            psbt,
            fee_budget,
            crosses: false,
            fills,
            total_fee,
        }
    }
}

/// A preview for a dry run, and otherwise the history's item.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum Outcome {
    Placed(Activity),
    Preview(Preview),
}
