//! The token rules: a view of the ledger and a block's bundle give a delta. No I/O, clock or
//! randomness. `docs/protocol.md` has the rules.

mod address;
mod api;
mod entry;
mod text;

pub use address::{Address, AddressError};
pub use api::*;
pub use entry::{Entry, Owner, Tokens};
pub use kestrel_chain::OutPoint;
