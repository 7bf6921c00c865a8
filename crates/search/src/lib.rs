//! A wallet's search of the chain for what bundles don't show, with no I/O, clock or randomness.
//!
//! A [`Searcher`] decides what to ask of which provider. It reaches the wallet only through
//! [`Subject`], and keeps what must outlive it in the wallet's [`Search`].

mod coverage;
mod ledger;
pub mod limits;
mod progress;
mod searcher;
mod subject;

pub use coverage::{Coverage, Gap};
use kestrel_messages::{Annex, Digest, ProviderKey, commitment, filter, lookup, proofs, query};
pub use ledger::Ledger;
pub use progress::{
    Completeness, Findings, OldChain, Position, Search, Unsaved, Witnesses, shared_height, trail_of,
};
pub use searcher::{Calls, OlderFindings, Provider, Searcher, Situation, doubled};
pub use subject::{Claim, Step, Subject};
