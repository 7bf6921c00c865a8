//! Why the wallet refuses.

use std::borrow::Cow;

use crate::api::{AddressKind, Units};
use crate::base::Asset;

/// Base units, as people count them.
pub(crate) fn coin(units: u64) -> String {
    Units::from(units).named(Asset::COIN)
}

/// Items of the history, by their ids.
pub(crate) fn items(ids: &[u64]) -> String {
    let list = ids.iter().map(u64::to_string).collect::<Vec<_>>().join(", ");
    format!("item{} {list}", if ids.len() == 1 { "" } else { "s" })
}

/// [`Error::code`] is stable, and the text may change.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("this node has no wallet; make one with `kestrel wallet create`")]
    NoWallet,
    #[error("this node already has a wallet; use another data folder for a second one")]
    WalletExists,
    #[error("the wallet is locked")]
    Locked,
    #[error(
        "this wallet is watch-only, so the node has no seed to show or unlock, and none for market orders, limit orders or live quotes; trade by `kestrel offer take` and standing offers"
    )]
    WatchOnly,
    #[error("those descriptors can't be used: {0}")]
    BadDescriptors(String),
    #[error("that PSBT can't be used: {0}")]
    BadPsbt(String),
    #[error("nothing was sent, because that PSBT was altered: {0}")]
    AlteredPsbt(String),
    #[error("nothing was sent, because that PSBT is stale: {0}")]
    StalePsbt(String),
    #[error("nothing was sent, because that PSBT belongs to another order: {0}")]
    OtherOrder(String),
    #[error("unsigned order {0} is placed or discarded, or never existed")]
    NoUnsignedOrder(u64),
    #[error("that is not the wallet's passphrase")]
    WrongPassphrase,
    #[error("the node is not synced, so the wallet confirms and signs nothing")]
    Unsynced,
    #[error("the wallet is still searching the chain, and has reached block {0}")]
    Rescanning(u32),
    #[error("{0}")]
    BadRequest(String),
    #[error("that is not a seed: {0}")]
    BadSeed(String),
    #[error("{0}")]
    BadAddress(String),
    #[error("{0}")]
    BadAmount(String),
    #[error("that offer can't be taken: {0}")]
    BadOffer(&'static str),
    #[error(
        "the offer's tokens are not in the ledger: it is taken, cancelled or not yet confirmed"
    )]
    OfferUnknown,
    #[error("this needs {needed} KST, and {spendable} can be spent now{held}")]
    InsufficientTokens { needed: u64, spendable: u64, held: String },
    #[error("this needs {} with the fee, and {} can be spent now{held}", coin(*.needed), coin(*.spendable))]
    InsufficientCoin { needed: u64, spendable: u64, held: String },
    #[error("a higher fee needs {} more, which is not free; wait, or cancel item {id} and order it again", coin(*.needed))]
    NoCoinToBump { id: u64, needed: u64 },
    #[error("this needs more coins than fit in a transaction; send part to yourself first")]
    TooManyInputs,
    #[error("nothing was signed, because {0}; preview the order and agree to that")]
    Changed(String),
    #[error(
        "{0}; to list at that price all the same, use --allow-crossing, or `allow_crossing` in the API"
    )]
    Crossed(String),
    #[error(
        "the node has not heard the book, and can't compare your price with it; try again, or list without that by --allow-crossing, or `allow_crossing` in the API"
    )]
    BookUnknown,
    #[error("refused to sign: {0}")]
    Unsafe(String),
    #[error("{0}")]
    PartlyPlaced(String),
    /// Only a dry run gets this. The order itself gives the item.
    #[error(
        "this order is already placed, as item {0}, and the wallet does not know all of its figures"
    )]
    AlreadyPlaced(u64),
    #[error(
        "all {count} of the wallet's {} addresses have been used or skipped, and none goes to a second payer; they keep working, so use a second wallet for further payers",
        .kind.name()
    )]
    NoFreshAddress { kind: AddressKind, count: u32 },
    #[error(
        "this wallet was restored or copied, so it can't tell which {} addresses from index {next} on have been given to payers; name the first index that was not, with `kestrel receive --resume-from INDEX` or `resume_from`. That is {next} if you await no payment",
        .kind.name()
    )]
    ResumeRequired { kind: AddressKind, next: u32 },
    #[error(
        "all {count} deposit addresses have been given out; `kestrel deposits open COUNT` adds more"
    )]
    NoDepositAddress { count: u32 },
    #[error(
        "this wallet was restored, copied or made from descriptors, so it can't tell which deposit addresses from index {next} on have been given out; name the first index that was not, with `--resume-from INDEX` or `resume_from`"
    )]
    DepositsNeedResumption { next: u32 },
    #[error("the history has no item {0}")]
    NotFound(u64),
    #[error("{0}")]
    WrongState(String),
    #[error("the order can't go on, because {0}")]
    OrderHeld(&'static str),
    #[error("the node is stopping")]
    Stopping,
    /// The caller's token has ended, or the order is out of its bounds.
    #[error("{0}")]
    NotAllowed(String),
    #[error("that idempotency key belongs to another request, or to another wallet")]
    KeyReused,
    #[error(
        "another copy of this wallet has used that idempotency key, for {0}; nothing more was signed, so use a new key only if that is another order"
    )]
    KeyUsedElsewhere(String),
    #[error("nothing was signed, because that idempotency key may have been used elsewhere: {0}")]
    KeyUnverifiable(String),
    #[error(
        "nothing was signed, because this wallet takes no idempotency keys of your own: {0}. Use the key of the order's preview, or see `kestrel wallet only-copy --help`"
    )]
    BareKey(String),
    #[error(
        "that idempotency key can't be used now, because {0}; preview the order anew, or repeat it after a block if another copy of the wallet was given this key"
    )]
    KeyUndecided(Cow<'static, str>),
    #[error(
        "the coin that this idempotency key names is gone for good, so its order was never mined and can't be; preview the order anew"
    )]
    KeyExpired,
    #[error(
        "this wallet no longer keeps that event, or never had it; read the history and resume from its `cursor`"
    )]
    EventsExpired,
    #[error("the wallet file can't be used: {0}")]
    BadFile(String),
    #[error("the wallet's disk has failed, so nothing was saved or sent: {0}")]
    Storage(String),
    #[error(
        "the wallet's disk has failed and can't show whether the last change was saved ({0}); an order may yet be sent, so repeat it only with its key, or after a look at the history once the disk works"
    )]
    InDoubt(String),
}

impl Error {
    pub const TAKEN_ALREADY: Self = Self::BadOffer("this wallet has taken it already");

    /// Says in which `place` of a long input a bad value is.
    pub(crate) fn within(mut self, place: &str) -> Self {
        if let Self::BadRequest(cause) | Self::BadAddress(cause) | Self::BadAmount(cause) =
            &mut self
        {
            *cause = format!("{place}: {cause}");
        }
        self
    }

    pub fn code(&self) -> &'static str {
        match self {
            Self::NoWallet => "no_wallet",
            Self::WalletExists => "wallet_exists",
            Self::Locked => "locked",
            Self::WatchOnly => "watch_only",
            Self::BadDescriptors(_) => "bad_descriptors",
            Self::BadPsbt(_) => "bad_psbt",
            Self::AlteredPsbt(_) => "altered_psbt",
            Self::StalePsbt(_) => "stale_psbt",
            Self::OtherOrder(_) => "other_order",
            Self::WrongPassphrase => "wrong_passphrase",
            Self::Unsynced | Self::BookUnknown => "unsynced",
            Self::Rescanning(_) => "rescanning",
            Self::BadRequest(_) => "bad_request",
            Self::BadSeed(_) => "bad_seed",
            Self::BadAddress(_) => "bad_address",
            Self::BadAmount(_) => "bad_amount",
            Self::BadOffer(_) => "bad_offer",
            Self::OfferUnknown => "offer_unknown",
            Self::InsufficientTokens { .. } => "insufficient_tokens",
            Self::InsufficientCoin { .. } | Self::NoCoinToBump { .. } => "insufficient_coin",
            Self::TooManyInputs => "too_many_inputs",
            Self::Changed(_) => "changed",
            Self::Crossed(_) => "crossed",
            Self::Unsafe(_) => "unsafe",
            Self::PartlyPlaced(_) => "partly_placed",
            Self::AlreadyPlaced(_) => "already_placed",
            Self::NoFreshAddress { .. } | Self::NoDepositAddress { .. } => "no_fresh_address",
            Self::ResumeRequired { .. } | Self::DepositsNeedResumption { .. } => "resume_required",
            Self::NotFound(_) | Self::NoUnsignedOrder(_) => "not_found",
            Self::WrongState(_) | Self::OrderHeld(_) => "wrong_state",
            Self::Stopping => "stopping",
            Self::NotAllowed(_) => "not_allowed",
            Self::KeyReused => "key_reused",
            Self::KeyUsedElsewhere(_) => "key_used_elsewhere",
            Self::KeyUnverifiable(_) => "key_unverifiable",
            Self::BareKey(_) => "bare_key",
            Self::KeyUndecided(_) => "key_undecided",
            Self::KeyExpired => "key_expired",
            Self::EventsExpired => "events_expired",
            Self::BadFile(_) => "bad_file",
            Self::Storage(_) => "storage",
            Self::InDoubt(_) => "outcome_unknown",
        }
    }

    /// Whether the wallet's disk is the cause.
    pub fn is_storage(&self) -> bool {
        matches!(self, Self::Storage(_) | Self::InDoubt(_))
    }

    pub(crate) fn unsafe_because(cause: impl ToString) -> Self {
        Self::Unsafe(cause.to_string())
    }
}

pub(crate) const COIN_IS_BUSY: Error = Error::KeyUndecided(Cow::Borrowed(
    "the coin that it names is in another transaction, or waits for a block",
));

pub type Result<T, E = Error> = std::result::Result<T, E>;
