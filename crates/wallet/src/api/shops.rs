//! Deposits, labels, payment links and batches.

use bitcoin::{OutPoint, Txid};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{AddressKind, Agreed, Units};

/// An output that pays one of the wallet's addresses. It has moved only if its item is `confirmed` or `final`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Deposit {
    pub address: String,
    /// The address's label.
    pub label: Option<String>,
    #[schema(value_type = String)]
    pub outpoint: OutPoint,
    /// Null if it is unknown.
    pub tokens: Option<Units>,
    /// While an item's deposit has no `tokens`, what its transaction claims. It is not proved.
    #[serde(default)]
    pub claimed_tokens: Option<Units>,
    pub coin: Units,
}

/// The label of an address or of an item. Exactly one of those two is set.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Label {
    /// The wallet's own, or a payee's.
    pub address: Option<String>,
    pub item: Option<u64>,
    /// One line of up to 255 characters. An empty one removes the label.
    pub label: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Labels {
    pub labels: Vec<Label>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ImportLabels {
    /// The text of a BIP329 file.
    pub bip329: String,
}

/// What became of each record of a BIP329 file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ImportedLabels {
    /// The wallet now has these labels.
    pub imported: usize,
    /// The wallet has other labels for these, and has kept its own.
    pub conflicting: usize,
    /// These have no label, or name no item of this wallet and no address of this chain.
    pub skipped: usize,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LinkRequest {
    /// An address, or a payment link to read.
    pub to: String,
    pub amount: Option<Units>,
    /// The payee's name, for the payer to see.
    pub label: Option<String>,
    /// What the payment is for.
    pub message: Option<String>,
}

/// A BIP21 payment link, and its parts. Nothing vouches for `label` and `message`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PaymentLink {
    pub link: String,
    pub address: String,
    pub asset: AddressKind,
    pub amount: Option<Units>,
    pub label: Option<String>,
    pub message: Option<String>,
    /// The rows of the link's QR code with its margin, in which `1` is dark and `0` light. Null if the
    /// link is too long for one.
    pub qr: Option<Vec<String>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Payee {
    /// A token address is paid tokens, and a base-coin address base coin.
    pub to: String,
    pub amount: Units,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SendMany {
    /// Up to 1,000. Give this or `list`.
    pub payees: Option<Vec<Payee>>,
    /// Lines of an address and an amount in whole tokens or coins, as a spreadsheet saves them.
    pub list: Option<String>,
    pub fee_rate: Option<f64>,
    #[serde(default)]
    pub dry_run: bool,
    #[serde(default)]
    pub agreed: Agreed,
}

/// What providers show of a transaction that may not be mined. None of it is in any balance.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Unmined {
    #[schema(value_type = String)]
    pub txid: Txid,
    /// What it claims to pay the wallet. Null if no provider has shown it.
    pub unverified: Option<Vec<Deposit>>,
    /// Show this beside those claims.
    pub warning: String,
    /// How many providers answered in time, and how many of those say that they have it.
    pub answered: usize,
    pub held_by: usize,
    /// Its item, if the history has it. Go by that item then, since this may be an old payment.
    pub item: Option<u64>,
}
