//! Which of a ledger's blocks came by run proofs.

use serde::{Deserialize, Serialize};

use crate::LedgerHash;

/// The stretch of a ledger's history that rests on run proofs. Plain blocks may lie within it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proven {
    /// The heights of the lowest and the highest block that came by a proof.
    pub first: u32,
    pub last: u32,
    /// The ledger hash after the highest, which commits to all that the proofs have said.
    pub ledger: LedgerHash,
}

impl Proven {
    /// What a ledger rests on once the block at `height` has come by a proof, and has given `ledger`.
    pub fn extend(earlier: Option<Self>, height: u32, ledger: LedgerHash) -> Self {
        Self { first: earlier.map_or(height, |earlier| earlier.first), last: height, ledger }
    }
}
