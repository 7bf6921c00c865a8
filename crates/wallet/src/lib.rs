//! Keys, coins, offers and swaps, with no I/O, clock or randomness.
//!
//! A driver feeds a [`Wallet`] blocks ([`Wallet::observe`]), the node's confirmed view
//! ([`Wallet::follow`]), what its [search](searcher) turns up and the trader's orders
//! ([`Proposal`]). After each call it makes [`Wallet::save`] succeed before it replies to
//! anyone. Only then does [`Wallet::poll_send`] release a transaction.

mod activity;
mod addresses;
mod adopt;
mod amount;
mod amounts;
mod ancestors;
pub mod api;
mod atomic;
pub mod backup;
mod balance;
mod batch;
mod cancel;
mod check;
mod coins;
pub mod compaction;
mod convert;
mod copies;
mod coverage;
mod custody;
mod descriptor;
mod draft;
mod ending;
mod entries;
mod error;
mod events;
mod export;
mod fills;
mod follow;
mod followed;
mod gaps;
mod graph;
mod handouts;
mod history;
mod horizon;
mod idempotency;
mod issue;
mod key_coin;
mod keys;
mod labels;
mod legs;
mod limit_order;
pub mod limits;
mod lineage;
mod link;
mod migrate;
mod naming;
mod network;
mod offer;
mod order;
mod outbox;
mod outputs;
mod outside;
mod paid;
mod payees;
mod pending;
mod plan;
mod postings;
mod preview_key;
mod provenance;
mod quote;
mod record;
mod recovery;
mod rehearsal;
mod replace;
mod reserve;
mod ring;
mod scan;
pub mod searcher;
mod seed;
mod share;
mod shortfall;
mod signing;
mod stalled;
mod steps;
mod stock;
mod swap;
mod tags;
mod terms;
mod ties;
pub mod typed;
mod unmined;
mod verdicts;
mod versions;
mod view;
mod voucher;
mod wallet;

pub use amount::Asset;
pub use ending::is_valid_ending;
pub use error::Error;
pub use export::utc;
pub use history::Selection;
pub use issue::Issuer;
pub use kestrel_messages::{
    Addendum, Annex, Archive, Digest, Excerpt, ProviderKey, Tagged, commitment, filter, lookup,
    proofs, query, relay,
};
use kestrel_search as search;
pub use kestrel_search::{Ledger, Step, Subject};
pub use keys::DerivedKeys;
pub use limit_order::{Mandate, RestCost, Unplaced};
pub use network::{Destination, Network};
pub use offer::Offer;
pub use order::{Action, Order, Proposal};
pub use outbox::Parcel;
pub use outside::{Paid, Returned, Review, read_psbts};
pub use postings::{Quota, QuoteSession};
pub use preview_key::{PreviewKey, RunId};
pub use provenance::Releases;
pub use quote::{LadderPlan, Posting, Quote, Quoting, Relisting};
pub use rehearsal::{Cost, Intent};
pub use seed::{Seed, Vault};
pub use share::{Reserved, Share};
pub use signing::Signer;
pub use stalled::Stalled;
pub use steps::count_steps;
pub use swap::{FeeLimit, TakersInputs};
pub use terms::{Side, Terms};
pub use ties::{Fate, Ties};
pub use voucher::{Bond, Retraction, Voucher};
pub use wallet::{Origin, Wallet};

/// For the largest maps, where a tree's lookups would take most of a start. It keeps the order of
/// insertion, so nothing depends on a hash.
type Table<K, V> = indexmap::IndexMap<K, V, foldhash::fast::FixedState>;
