//! Keys, coins, offers and swaps, with no I/O, clock or randomness.
//!
//! A driver feeds a [`Wallet`] blocks ([`Wallet::observe`]), the node's confirmed view
//! ([`Wallet::follow`]), what its [search](searcher) turns up and the trader's orders
//! ([`Proposal`]). After each call it makes [`Wallet::save`] succeed before it replies to
//! anyone. Only then does [`Wallet::poll_send`] release a transaction.

pub mod api;
mod base;
mod facts;
mod history;
mod intents;
mod keys;
mod plans;
mod storage;
mod wallet;

pub use kestrel_messages::{Archive, Indexed, ProviderKey, Tagged, proofs, query, relay};
pub use kestrel_search::{Ledger, Subject};

pub use self::base::{
    Asset, Derivation, Destination, Error, Network, Posting, PreviewKey, RunId, Side, Terms,
    count_steps, key_of_fill, limits, typed, utc,
};
pub use self::facts::Releases;
pub use self::history::{Quote, Relisting, Stalled, Unplaced};
pub use self::intents::{
    Action, Bond, Mandate, Offer, Order, Quota, QuoteSession, Quoting, Retraction, Voucher,
    is_valid_ending, qr_rows,
};
pub use self::keys::{DepositKeys, DerivedKeys, Paid, Review, Seed, Signer, Vault, read_psbts};
pub use self::plans::Share;
pub use self::storage::{backup, compaction, is_same_birth, resealed};
pub use self::wallet::{
    Cost, Desk, Fate, FeeLimit, Intent, Issuer, Origin, Parcel, Proposal, Reserved, RestCost,
    Returned, Selection, TakersInputs, Ties, Wallet, searcher,
};
