//! Follows the base chain: headers, the ledger's jobs, and the status that results.

pub(crate) mod following;
pub(crate) mod headers;
pub(crate) mod landmarks;
mod presync;
pub(crate) mod progress;
pub(crate) mod replay;
pub(crate) mod review;
pub(crate) mod tree;
