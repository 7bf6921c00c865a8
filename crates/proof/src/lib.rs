//! Run proofs: one proof, in place of the ids of all other transactions, that some blocks have exactly
//! the given marked transactions. No I/O, clock or randomness. `docs/spec/run-proofs.md` is normative, and
//! has the argument for soundness.
//!
//! The prover commits to a *trace* with one row of bits for each node of the blocks' Merkle trees.
//! [`circuit`] says what holds within a row, and [`wiring`] what holds between rows.

#[cfg(target_arch = "x86_64")]
mod carryless;
mod challenges;
mod circuit;
mod commitment;
mod format;
mod linear;
mod multilinear;
mod prover;
mod statement;
mod sumcheck;
mod system;
#[cfg(test)]
mod tests;
mod trace;
mod transcript;
mod verifier;
mod wiring;
mod zerocheck;

use statement::Statement;
pub use system::{RunProver, RunVerifier};
pub use verifier::{ProofError, verify};

/// The field of the commitment, GF(2^64). Each element packs 64 of the trace's bits.
type Packed = p3_binary_field::Poly64;
/// The field of every challenge, GF(2^192).
type Element = p3_binary_field::Poly192;
/// A Merkle node or a txid, in hash order.
type Hash = [u8; 32];
