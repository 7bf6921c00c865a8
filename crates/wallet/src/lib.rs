//! Keys, coins, offers and swaps, with no I/O, clock or randomness.
//!
//! A driver feeds a [`Wallet`] blocks ([`Wallet::observe`]), the node's confirmed view
//! ([`Wallet::follow`]), what its [search](searcher) turns up and the trader's orders
//! ([`Proposal`]). After each call it makes [`Wallet::save`] succeed before it replies to
//! anyone. Only then does [`Wallet::poll_send`] release a transaction.

#[path = "intents/activity.rs"]
mod activity;
#[path = "wallet/addresses.rs"]
mod addresses;
#[path = "wallet/sync/adopt.rs"]
mod adopt;
#[path = "base/amount.rs"]
mod amount;
#[path = "facts/amounts.rs"]
mod amounts;
#[path = "history/ancestors.rs"]
mod ancestors;
pub mod api;
#[path = "wallet/atomic.rs"]
mod atomic;
#[path = "storage/backup/mod.rs"]
pub mod backup;
#[path = "wallet/reports/balance.rs"]
mod balance;
#[path = "plans/batch/mod.rs"]
mod batch;
#[path = "plans/cancel/mod.rs"]
mod cancel;
#[path = "plans/check.rs"]
mod check;
#[path = "plans/coins.rs"]
mod coins;
#[path = "storage/compaction.rs"]
pub mod compaction;
#[path = "wallet/convert.rs"]
mod convert;
#[path = "wallet/copies.rs"]
mod copies;
#[path = "facts/coverage.rs"]
mod coverage;
#[path = "keys/custody.rs"]
mod custody;
#[path = "keys/descriptor.rs"]
mod descriptor;
#[path = "plans/draft.rs"]
mod draft;
#[path = "intents/ending.rs"]
mod ending;
#[path = "facts/entries.rs"]
mod entries;
#[path = "base/error.rs"]
mod error;
#[path = "intents/events.rs"]
mod events;
#[path = "wallet/reports/export.rs"]
mod export;
#[path = "history/fills.rs"]
mod fills;
#[path = "wallet/sync/follow.rs"]
mod follow;
#[path = "facts/followed.rs"]
mod followed;
#[path = "history/gaps.rs"]
mod gaps;
#[path = "facts/graph.rs"]
mod graph;
#[path = "keys/handouts.rs"]
mod handouts;
#[path = "wallet/reports/history.rs"]
mod history;
#[path = "facts/horizon.rs"]
mod horizon;
#[path = "wallet/order/idempotency.rs"]
mod idempotency;
#[path = "wallet/issue.rs"]
mod issue;
#[path = "plans/key_coin.rs"]
mod key_coin;
#[path = "keys/keychain.rs"]
mod keys;
#[path = "wallet/labels.rs"]
mod labels;
#[path = "facts/legs.rs"]
mod legs;
#[path = "wallet/limit_order/mod.rs"]
mod limit_order;
#[path = "base/limits.rs"]
pub mod limits;
#[path = "facts/lineage.rs"]
mod lineage;
#[path = "intents/link.rs"]
mod link;
#[path = "plans/migrate.rs"]
mod migrate;
#[path = "plans/naming.rs"]
mod naming;
#[path = "base/network.rs"]
mod network;
#[path = "intents/offer.rs"]
mod offer;
#[path = "wallet/order/mod.rs"]
mod order;
#[path = "wallet/outbox.rs"]
mod outbox;
#[path = "plans/outputs.rs"]
mod outputs;
#[path = "wallet/outside/mod.rs"]
mod outside;
#[path = "facts/paid.rs"]
mod paid;
#[path = "base/payees/mod.rs"]
mod payees;
#[path = "facts/pending.rs"]
mod pending;
#[path = "plans/plan.rs"]
mod plan;
#[path = "intents/postings.rs"]
mod postings;
#[path = "base/preview_key.rs"]
mod preview_key;
#[path = "facts/provenance.rs"]
mod provenance;
#[path = "wallet/quote/mod.rs"]
mod quote;
#[path = "storage/record.rs"]
mod record;
#[path = "plans/recovery.rs"]
mod recovery;
#[path = "wallet/order/rehearsal.rs"]
mod rehearsal;
#[path = "plans/replace.rs"]
mod replace;
#[path = "plans/reserve.rs"]
mod reserve;
#[path = "keys/ring.rs"]
mod ring;
#[path = "wallet/sync/scan.rs"]
mod scan;
#[path = "wallet/sync/searcher/mod.rs"]
pub mod searcher;
#[path = "keys/seed/mod.rs"]
mod seed;
#[path = "wallet/quote/share.rs"]
mod share;
#[path = "plans/shortfall.rs"]
mod shortfall;
#[path = "keys/signing.rs"]
mod signing;
#[path = "wallet/reports/stalled.rs"]
mod stalled;
#[path = "base/steps.rs"]
mod steps;
#[path = "wallet/quote/stock.rs"]
mod stock;
#[path = "wallet/quote/swap.rs"]
mod swap;
#[path = "facts/tags.rs"]
mod tags;
#[path = "base/terms.rs"]
mod terms;
#[path = "wallet/order/ties.rs"]
mod ties;
#[path = "base/typed.rs"]
pub mod typed;
#[path = "wallet/reports/unmined.rs"]
mod unmined;
#[path = "facts/verdicts.rs"]
mod verdicts;
#[path = "history/versions.rs"]
mod versions;
#[path = "history/view/mod.rs"]
mod view;
#[path = "wallet/quote/voucher.rs"]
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
