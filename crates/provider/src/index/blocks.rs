//! Where the index's tables come from: raw blocks that match their headers, and nothing else.

use std::io;

use kestrel_chain::BlockId;
use kestrel_index::{BlockTable, Piece};

use crate::{BaseNode, RpcError};

#[derive(Debug, thiserror::Error)]
pub enum Trouble {
    /// It says nothing of the block that was wanted.
    #[error(transparent)]
    FullNodeDown(#[from] RpcError),
    #[error("the full node has pruned block {0}")]
    Pruned(u32),
    #[error("the full node does not give block {0}: {1}")]
    Unreadable(u32, String),
    #[error("no provider gives block {0}")]
    Withheld(u32),
    #[error("cannot use the index's files: {0}")]
    Disk(#[from] io::Error),
}

pub trait Blocks {
    fn piece(&self, block: BlockId) -> Result<Piece, Trouble>;
}

/// None unless `raw` is all of `block`, with or without its witnesses.
pub fn piece_of(block: BlockId, raw: &[u8]) -> Option<Piece> {
    let (table, header) = BlockTable::of_block(block.height, raw)?;
    (table.block() == block).then(|| Piece::of_table(&table, header.prev_blockhash))
}

impl Blocks for BaseNode {
    fn piece(&self, block: BlockId) -> Result<Piece, Trouble> {
        let cause = match self.raw_block(block.hash).map(|raw| piece_of(block, &raw)) {
            Ok(Some(piece)) => return Ok(piece),
            Ok(None) => "its copy does not match the header".to_owned(),
            Err(error) => error.to_string(),
        };
        Err(match self.chain_info()?.pruneheight {
            Some(first) if block.height < first => Trouble::Pruned(block.height),
            _ => Trouble::Unreadable(block.height, cause),
        })
    }
}
