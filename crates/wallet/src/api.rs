//! What the wallet takes and gives over HTTP. Amounts are strings of digits, in the smallest unit.
//!
//! Replies give a default to each field that the last release lacks, so that the lab can play that build too.

use std::fmt;

use bitcoin::{OutPoint, ScriptBuf, Txid};
use kestrel_chain::BlockId;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;
use zeroize::Zeroizing;

use crate::amount::excerpt;

/// A whole number of the smallest unit, as a string. It is negative for what leaves the wallet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, ToSchema)]
#[schema(value_type = String, example = "150000")]
pub struct Units(pub i128);

impl From<u64> for Units {
    fn from(units: u64) -> Self {
        Self(units.into())
    }
}

impl Serialize for Units {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(&self.0)
    }
}

impl<'de> Deserialize<'de> for Units {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let text = String::deserialize(from)?;
        let cause = |_| format!("{:?} is not a whole number of the smallest unit", excerpt(&text));
        text.trim().parse().map(Self).map_err(cause).map_err(serde::de::Error::custom)
    }
}

/// A base-chain block.
#[derive(ToSchema)]
pub struct Block {
    pub hash: String,
    pub height: u32,
}

#[derive(Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Create {
    /// Encrypts the seed. The empty string leaves it unencrypted.
    #[schema(value_type = String)]
    pub passphrase: Zeroizing<String>,
    /// Memory for Argon2id, from 8 to 1,024. The default is 64.
    pub kdf_memory_mib: Option<u32>,
    /// How long a wallet with a passphrase stays unlocked. The default is 900, and 0 locks it at once.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unlock_seconds: Option<u32>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct Created {
    /// The BIP39 seed.
    #[schema(value_type = String)]
    pub words: Zeroizing<String>,
    /// The words alone give another wallet: a restore also needs the BIP39 extension. Say so
    /// wherever the words are shown.
    #[serde(default)]
    pub has_extension: bool,
    /// For a new wallet, a block from before its first use. A restore does not need it.
    pub from_height: Option<u32>,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Reveal {
    #[schema(value_type = String)]
    pub passphrase: Zeroizing<String>,
}

/// Give `words` or `backup`.
#[derive(Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Restore {
    #[schema(value_type = Option<String>)]
    pub words: Option<Zeroizing<String>>,
    /// The BIP39 passphrase, for words that were made with one.
    #[schema(value_type = Option<String>)]
    pub extension: Option<Zeroizing<String>>,
    /// It has no effect: a restore searches every block since the token's genesis.
    pub from_height: Option<u32>,
    /// The text of a backup file.
    pub backup: Option<String>,
    /// With words, a new passphrase; with a backup, the one that it was made under.
    #[schema(value_type = String)]
    pub passphrase: Zeroizing<String>,
    pub kdf_memory_mib: Option<u32>,
    /// How long a wallet with a passphrase stays unlocked. The default is 900, and 0 locks it at once.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unlock_seconds: Option<u32>,
    /// Take the place of a wallet whose restore from words found nothing. That one is kept as a
    /// backup file in the data folder.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub replace: bool,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct Backup {
    /// Save this as a text file. The seed in it is encrypted as in the wallet; the history is not.
    pub backup: String,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Unlock {
    #[schema(value_type = String)]
    pub passphrase: Zeroizing<String>,
    /// Lock again after this long. Without it, the wallet stays unlocked until the node stops.
    pub seconds: Option<u32>,
    /// A random number, by which a program unlocks the wallet for itself and disturbs no other.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub holder: Option<u64>,
}

#[derive(Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Lock {
    /// End only this holder's unlocking. The wallet locks if there is no other.
    pub holder: Option<u64>,
}

#[derive(Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Rescan {
    /// The first block to search. The default is the token's genesis.
    pub from_height: Option<u32>,
    /// How many more keys to try on each chain, for words that release 5b2e521 used. At most 50,000.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub more_keys: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Info {
    pub encrypted: bool,
    pub locked: bool,
    /// When the wallet locks itself, in Unix seconds. Null if it is locked, or has no such timer.
    pub locks_at: Option<u64>,
    /// It is unlocked only for holders, such as a command at work, or for swaps under way, and so may lock at any moment.
    #[serde(default)]
    pub held: bool,
    /// False until the owner is known to have the seed's words. Remind them until then.
    #[serde(default)]
    pub words_backed_up: bool,
    /// Its words have a BIP39 extension. A wallet that an older release wrote says so once it has been unlocked.
    #[serde(default)]
    pub has_extension: bool,
    /// Whether it came from words, and was not made new.
    #[serde(default)]
    pub restored: bool,
    /// The newest block that the wallet has followed.
    #[schema(value_type = Option<Block>)]
    pub block: Option<BlockId>,
    /// The height up to which filters have been searched.
    pub scanned: u32,
    /// Where a restore or rescan began, while it is under way.
    pub rescanning_from: Option<u32>,
    /// What a restore could not find out.
    pub gaps: Vec<String>,
    /// The rate that orders pay unless they name one, in base units for a virtual byte.
    pub fee_rate: f64,
    /// Watch-only descriptors: coin, coin change, tokens, token change and offers.
    pub descriptors: Vec<String>,
}

#[derive(Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Receive {
    /// Give new addresses even if the last ones are still unpaid.
    #[serde(default)]
    pub fresh: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Addresses {
    pub token_address: String,
    pub coin_address: String,
    #[schema(value_type = String)]
    pub token_script: ScriptBuf,
    #[schema(value_type = String)]
    pub coin_script: ScriptBuf,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Balance {
    /// The block at which `tokens.total` holds.
    #[schema(value_type = Block)]
    pub block: BlockId,
    pub tokens: TokenBalance,
    pub coin: CoinBalance,
    /// Outputs that release 5b2e521 left on keys outside the wallet's rings. `migrate` moves them in.
    #[serde(default)]
    pub outside_ring: u32,
    /// The token's first block. Base coin that the wallet's keys got before it is not counted.
    #[serde(default)]
    pub counted_from: u32,
    /// What the totals may leave out, since a restore from words can't find it.
    #[serde(default)]
    pub not_counted: Option<String>,
}

/// `total` + `pending` = `spendable` + `waiting` + `offered` + `detached` + `maturing`.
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
}

/// `total` + `pending` = `spendable` + `waiting` + `with_tokens` + `maturing`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CoinBalance {
    /// The block at which `total` holds. Filters are searched in the background, so it may lag.
    #[schema(value_type = Block)]
    pub block: BlockId,
    /// All confirmed base coin, with the little that carries tokens. Null if it is unknown.
    pub total: Option<Units>,
    /// Why `total` is null.
    pub unknown: Option<String>,
    /// What a payment can use now.
    pub spendable: Units,
    /// What a swap can use now: `spendable`, and the change of unconfirmed swaps.
    #[serde(default)]
    pub swappable: Units,
    /// Held up until an unconfirmed swap, cancellation or replacement is mined, or received after `block`.
    #[serde(default)]
    pub waiting: Units,
    /// In the outputs that carry tokens, and on token addresses.
    #[serde(default)]
    pub with_tokens: Units,
    /// Newly mined, or newly out of Litecoin's MWEB extension.
    #[serde(default)]
    pub maturing: Units,
    /// What the wallet's unconfirmed transactions, and those found after `block`, add or take away.
    pub pending: Units,
    /// Providers not yet searched up to `block`. `total` is exact if one of the others is honest.
    pub unheard_providers: u32,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Send {
    /// A token address sends tokens, and a base-coin address sends base coin.
    pub to: String,
    /// Give this or `all`.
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
    /// Reply with a preview, and change nothing.
    #[serde(default)]
    pub dry_run: bool,
}

impl Requote {
    /// What makes a repeat with the same key the same change. Wallets keep its hash for good.
    pub fn identity(&self) -> impl Serialize + use<> {
        Self { fills: None, ..self.clone() }
    }
}

/// The body of a call that takes no field, so that one such as `dry_run` is refused and not ignored.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Nothing {}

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
    /// The later items that a cancellation may stop too, because they spend its item's change.
    #[serde(default)]
    pub stops: Vec<u64>,
}

/// What a trader should see before agreeing to an order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Advice {
    /// For a trade, base units for one token. It is not exact: use it for display.
    pub unit_price: Option<f64>,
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
            warning: (!warnings.is_empty()).then(|| warnings.join(" ")),
            warnings,
        }
    }

    /// Puts a warning before the others.
    pub fn warn(&mut self, warning: String) {
        let warnings = [warning].into_iter().chain(self.warnings.drain(..)).collect();
        *self = Self { unit_price: self.unit_price, ..Self::new(None, warnings) };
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
    pub fee: Units,
    pub fee_rate: f64,
    pub to: Option<String>,
    #[serde(flatten)]
    pub advice: Advice,
    /// Pass this back with the order, so that it does no worse than this preview.
    pub agreed: Agreed,
    /// The unsigned transaction, in base64. A quote is posted and cancelled without one.
    pub psbt: Option<String>,
    /// For a live quote, the most that the node may spend on splitting its stock and cancelling refused swaps.
    pub fee_budget: Option<Units>,
    /// For a change of a quote, how many swaps the quote has had. Pass it back with the change.
    pub fills: Option<usize>,
    /// For a bump or a cancellation, what the item will then have cost in fees, `fee` included.
    pub total_fee: Option<Units>,
}

impl Preview {
    pub(crate) fn new(block: BlockId, tokens: Units, coin: Units, fee: Units) -> Self {
        let agreed =
            Agreed { tokens: Some(tokens), coin: Some(coin), fee: Some(fee), ..Agreed::default() };
        let (to, advice, psbt, fee_budget, fills, total_fee) = Default::default();
        Self {
            block,
            tokens,
            coin,
            fee,
            fee_rate: 1.0,
            to,
            advice,
            agreed,
            psbt,
            fee_budget,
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
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[schema(as = SwapState)]
pub enum State {
    /// A live quote, open to takers. Nothing is signed.
    Negotiating,
    /// This wallet's signature is out, and the other side can complete the swap at any time.
    Signed,
    /// Complete, and sent to the providers.
    Pending,
    /// In a block, with fewer than 6 on top.
    Confirmed,
    /// In a block, with 6 or more on top.
    Final,
    /// A reorganisation has removed its block, or the block that had ended it. It may confirm.
    Reorged,
    /// Another transaction has spent one of its inputs.
    Conflicted,
    /// A cancellation is on its way, and may still lose the race.
    Cancelling,
    Cancelled,
}

macro_rules! display_in_lower_case {
    ($($type:ty),*) => {$(
        impl fmt::Display for $type {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(&format!("{self:?}").to_lowercase())
            }
        }
    )*};
}
display_in_lower_case!(Kind, State, Holding, OutputState);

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
    /// The transaction that completes or cancels it. An offer has none until then.
    #[schema(value_type = Option<String>)]
    pub txid: Option<Txid>,
    /// The token leg. Null if a restore could not find it out.
    pub tokens: Option<Units>,
    /// The base-coin leg, without the fee.
    pub coin: Option<Units>,
    /// What this wallet has paid, or is about to pay, in fees. Null if it is part of `coin`, or if that is null.
    pub fee: Option<Units>,
    pub to: Option<String>,
    pub offer: Option<Listed>,
    /// When a live quote ends, in Unix seconds.
    pub expires: Option<u64>,
    /// Why most providers that have answered refuse the transaction in `txid`, in the words of one.
    pub rejected: Option<String>,
    /// What they refuse, which may be only an attempt to speed the item up or to stop it.
    pub refusal: Option<Refused>,
    /// Why an open quote can't be taken just now or a lost cancellation is not yet made again, or
    /// what a reorganisation has done to an item that is not mined.
    pub paused: Option<String>,
    /// The first item of the wallet's live quote that this one fills, splits the stock of, or carries on.
    pub quote: Option<u64>,
    /// Set while the item is an open quote.
    pub live: Option<LiveQuote>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LiveQuote {
    /// The smallest part that it trades.
    pub least: Units,
    /// The least that a taker must pay, in base units for a virtual byte.
    pub least_fee_rate: f64,
    /// What the node may still spend on splitting the stock and cancelling refused swaps.
    pub fee_budget: Units,
}

/// An item's amounts as they are when an event is sent, which may be after further changes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Summary {
    pub kind: Kind,
    pub tokens: Option<Units>,
    pub coin: Option<Units>,
    pub fee: Option<Units>,
    pub quote: Option<u64>,
}

impl From<Activity> for Summary {
    fn from(Activity { kind, tokens, coin, fee, quote, .. }: Activity) -> Self {
        Self { kind, tokens, coin, fee, quote }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Refused {
    pub of: RefusedPart,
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
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct History {
    /// The block from which depths are counted.
    #[schema(value_type = Option<Block>)]
    pub block: Option<BlockId>,
    /// Set unless the wallet has seen everything up to `block`. What was mined from this height on
    /// may be absent, or listed as not yet mined.
    pub incomplete_from: Option<u32>,
    /// Why `incomplete_from` is set.
    pub incomplete: Option<String>,
    /// Why some of these items have no token amount, if any has none.
    pub unknown: Option<String>,
    /// The number of the last event that this reply reflects.
    pub event: u64,
    /// Newest first.
    pub items: Vec<Activity>,
    /// Pass this as `before` for the next page.
    pub next: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Event {
    /// Rises by one, also across restarts.
    pub number: u64,
    #[serde(flatten)]
    pub change: Change,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Change {
    /// An item of the history is new, has a new state, or is a quote that has changed.
    Activity {
        id: u64,
        state: State,
        #[schema(value_type = Option<Block>)]
        block: Option<BlockId>,
        #[serde(flatten)]
        item: Option<Summary>,
    },
    /// The chain no longer holds `from`. Events for the items that this touches follow.
    Reorganisation {
        #[schema(value_type = Block)]
        from: BlockId,
        #[schema(value_type = Block)]
        to: BlockId,
    },
}
