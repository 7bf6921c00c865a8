//! Whole base-chain blocks.

use bitcoin::{Transaction, Txid, block::Header, consensus, hashes::Hash, merkle_tree};

use crate::Error;

/// What the token rules read of a block. Parsing needs no ledger, so a long history can be
/// parsed on many threads.
#[derive(Clone, Debug)]
pub struct Block {
    pub header: Header,
    /// The marked transactions after the block's first, in order.
    pub marked: Vec<(Txid, Transaction)>,
}

impl Block {
    pub fn parse(raw: &[u8], mark: u8) -> Result<Block, Error> {
        let (header, transactions) = parse_whole(raw)?;
        let is_marked = |(txid, _): &(Txid, _)| txid.as_byte_array()[0] == mark;
        Ok(Block { header, marked: transactions.into_iter().skip(1).filter(is_marked).collect() })
    }
}

pub(crate) fn parse_whole(raw: &[u8]) -> Result<(Header, Vec<(Txid, Transaction)>), Error> {
    let bitcoin::Block { header, txdata } = consensus::deserialize(raw)?;
    let transactions: Vec<_> = txdata.into_iter().map(|tx| (tx.compute_txid(), tx)).collect();
    let root = merkle_tree::calculate_root(transactions.iter().map(|(id, _)| id.to_raw_hash()));
    if root != Some(header.merkle_root.to_raw_hash()) {
        return Err(Error::WrongRoot(header.block_hash()));
    }
    Ok((header, transactions))
}
