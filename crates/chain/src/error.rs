//! Why a bundle, an outline or a slice is refused.

/// Why bytes are not what a header commits to. The fault is the sender's, never the block's: other
/// bytes for the same header may pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BundleError {
    #[error("the bytes are cut short or malformed")]
    Malformed,
    #[error("it is larger than any block")]
    TooLarge,
    #[error("the first transaction is not a coinbase in full")]
    NoCoinbase,
    #[error("marked transaction {position} is hidden behind its txid")]
    Hidden { position: u32 },
    #[error("transaction {position} is listed in full but is not marked")]
    Unmarked { position: u32 },
    #[error("two siblings in the Merkle tree are equal, so the list repeats its tail")]
    EqualSiblings,
    #[error("the list does not hash to the header's Merkle root")]
    WrongRoot,
    #[error("the slices are not this block's, complete and in order")]
    WrongSlices,
    #[error("a thin slice names a transaction that this node does not hold")]
    Miss,
}

impl BundleError {
    /// Whether the error convicts the sender. A miss only says that two pools differ.
    pub fn is_lie(&self) -> bool {
        !matches!(self, Self::Miss | Self::WrongSlices)
    }
}
