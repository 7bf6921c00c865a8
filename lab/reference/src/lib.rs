//! The reference full validator: a second implementation of sections 1 to 5 of
//! `docs/spec/protocol.md`, written from that page alone. It reads whole blocks where a node reads
//! bundles, and prefers plainness to speed.
//!
//! It takes the base chain's word for what is a valid block and which chain is best, and gives
//! the ledger at any block that it was shown.

mod accounts;
mod block;
mod ledger;
mod owner;
mod payload;
mod rules;
mod validator;

pub use accounts::{Accounts, Movement, chain_key};
pub use block::Block;
pub use ledger::{Entry, Ledger};
pub use owner::owner_of;
pub use validator::Validator;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("not a block: {0}")]
    Malformed(#[from] bitcoin::consensus::encode::Error),
    #[error("the transactions of block {0} do not hash to its Merkle root")]
    WrongRoot(bitcoin::BlockHash),
    #[error("transaction {0} is not in the genesis block, or issues no valid supply")]
    NoIssue(bitcoin::Txid),
    #[error("block {0} is not known to descend from the genesis block")]
    UnknownBlock(bitcoin::BlockHash),
    #[error("the way to block {0} leads through history that was forgotten")]
    Forgotten(bitcoin::BlockHash),
    #[error("{0} is not a descriptor of the form tr(XPUB/*)")]
    Descriptor(String),
    #[error("no trader's words give the taproot script {0:x}")]
    NoOwner(bitcoin::ScriptBuf),
}
