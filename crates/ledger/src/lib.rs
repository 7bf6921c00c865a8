//! The token rules: a view of the ledger and a block's bundle give a delta. No I/O, clock or
//! randomness. `docs/spec/protocol.md` has the rules.

mod address;
mod delta;
mod entry;
mod genesis;
mod moves;
mod payload;
mod proof;
mod proven;
mod rules;
mod text;
mod view;

pub use kestrel_chain::OutPoint;

pub use address::{Address, AddressError, is_mixed_case, trim_paste, unpaste};
pub use delta::{Delta, LedgerHash};
pub use entry::{Entry, Owner, Tokens};
pub use genesis::{Allocation, Genesis, GenesisError};
pub use moves::Moves;
pub use payload::{Payload, find_nonce};
pub use proof::SpendProof;
pub use proven::Proven;
pub use rules::{LedgerError, RECOVERY_BLOCKS, Void, apply, preview};
pub use view::{MemoryLedger, View};
