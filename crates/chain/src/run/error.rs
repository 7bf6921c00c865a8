//! Why a run, or evidence against one, is refused.

use crate::{BundleError, StatementError};

/// Why bytes are not the run that ends in a block, or do not show that a proof was false.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RunError {
    #[error("it has version {0}, which this release can't read")]
    Version(u8),
    #[error("the bytes are cut short or malformed")]
    Malformed,
    #[error("it is larger than any run")]
    TooLarge,
    #[error("its headers are not those of the span")]
    WrongBlocks,
    #[error("one of its blocks is false: {0}")]
    Block(#[from] BundleError),
    #[error("one of its blocks is false: {0}")]
    Statement(#[from] StatementError),
    #[error("one of its proofs fails")]
    Proof,
    #[error("the proof agrees with the block's bundle")]
    NotFalse,
}
