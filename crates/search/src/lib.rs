//! A wallet's search of the chain for what bundles don't show, with no I/O, clock or randomness.
//!
//! A [`Searcher`] decides which of the index's tables to search, and whom to ask. It reaches the wallet only
//! through [`Subject`], and keeps what must outlive it in the wallet's [`Search`].

mod coverage;
mod ledger;
pub mod limits;
mod progress;
mod searched;
mod searcher;
mod situation;
mod subject;
mod whole;

pub use coverage::{Coverage, Gap};
use kestrel_messages::{ProviderKey, proofs, query};
pub use ledger::Ledger;
pub use progress::{
    Completeness, Findings, Muster, OldChain, OlderFindings, Position, Search, Sure, Unsaved,
    shared_height, trail_of,
};
pub use searched::SearchedChange;
pub use searcher::{Calls, Searcher};
pub use situation::{Provider, Situation};
pub use subject::{Claim, Subject};
pub use whole::{Say, Witnesses};
