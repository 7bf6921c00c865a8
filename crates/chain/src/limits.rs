//! The limits on bundles, slices and runs.

/// The base chain's limit on a block without witnesses. A bundle's leaves can't take more.
pub const MAX_BLOCK_BYTES: usize = 1_000_000;
/// The deepest Merkle tree. No transaction is under 60 bytes, so no valid block reaches 2^15.
pub const MAX_DEPTH: usize = 15;
/// Leaves in the deepest tree.
pub const MAX_LEAVES: usize = 1 << MAX_DEPTH;
/// Tree levels inside a slice.
pub(crate) const SLICE_DEPTH: usize = 7;
/// Leaves in every slice but a block's last.
pub const SLICE_LEAVES: usize = 1 << SLICE_DEPTH;
/// No bundle, outline or slice is longer than this on the wire. At worst, a transaction's compact
/// form is a ninth longer than the transaction.
pub const MAX_WIRE_BYTES: usize = 1_150_000;

/// Blocks in a run. Thirty blocks of 2,140 transactions just fit one proof.
pub const RUN_BLOCKS: u32 = 30;

/// An interim run has the first blocks of a span that is still growing, in a multiple of this many.
pub const INTERIM_STEP_BLOCKS: u32 = 5;
/// A run's names keep their meanings in the ledgers of so many blocks before its span. So three runs can
/// be checked while a fourth is applied.
pub const NAME_LEAD_BLOCKS: u32 = 3 * RUN_BLOCKS;
/// Merkle nodes above the leaves in one proof. It bounds the prover's memory.
pub const MAX_PROOF_NODES: usize = 1 << 16;
/// The largest proof has about 170,000 bytes.
pub const MAX_PROOF_BYTES: usize = 1 << 18;
/// No run is longer than this on the wire. One of mean blocks has under 1 MB, and one of full blocks about 20.
pub const MAX_RUN_BYTES: usize = RUN_BLOCKS as usize * (MAX_WIRE_BYTES + MAX_PROOF_BYTES);
/// No evidence of a false proof is longer than this. It has a proof, a bundle, a coinbase, and at
/// most 35 bytes for each leaf of a statement. For mean blocks that comes to about 400 KB.
pub const MAX_FALSE_PROOF_BYTES: usize =
    MAX_PROOF_BYTES + MAX_WIRE_BYTES + MAX_BLOCK_BYTES + 36 * MAX_PROOF_NODES;
