//! The limits on bundles and slices.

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
