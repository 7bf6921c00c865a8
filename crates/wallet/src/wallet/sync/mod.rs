//! Learning facts from blocks, the ledger and the search.

mod adopt;
mod follow;
mod hold;
mod revoke;
mod scan;
pub mod searcher;
