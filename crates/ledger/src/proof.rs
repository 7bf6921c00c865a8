//! Proof that a transaction was mined, as a recovery carries it.

use bitcoin::Transaction;
use kestrel_chain::{Bundle, MAX_DEPTH, Reader, Tx, TxMerkleNode, is_included, write_varint};
use serde::{Deserialize, Serialize};

/// Proof that `spender` is in the block at `height`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpendProof {
    pub height: u32,
    /// The spender's place in its block.
    pub position: u32,
    /// Without witnesses, like the coinbase.
    pub spender: Vec<u8>,
    pub branch: Vec<[u8; 32]>,
    pub coinbase: Vec<u8>,
    pub coinbase_branch: Vec<[u8; 32]>,
}

impl SpendProof {
    /// None if `spender` is not in the bundle's block.
    pub fn new(height: u32, bundle: &Bundle, spender: &Transaction) -> Option<Self> {
        let txid = spender.compute_txid();
        let position = bundle.leaves().position(|leaf| leaf.txid() == txid)?;
        Some(Self {
            height,
            position: position as u32,
            spender: Tx::strip(spender),
            branch: bundle.branch(position)?,
            coinbase: bundle.coinbase().bytes().to_vec(),
            coinbase_branch: bundle.branch(0)?,
        })
    }

    /// The spender, if the proof holds for the block with this Merkle root.
    pub fn verify(&self, root: TxMerkleNode) -> Option<Tx<'_>> {
        let (spender, coinbase) = (Tx::parse(&self.spender)?, Tx::parse(&self.coinbase)?);
        is_included(root, spender, self.position, &self.branch, coinbase, &self.coinbase_branch)
            .then_some(spender)
    }

    pub(crate) fn write(&self, out: &mut Vec<u8>) {
        for number in [self.height.into(), self.position.into(), self.branch.len() as u64] {
            write_varint(out, number);
        }
        for (tx, branch) in [(&self.spender, &self.branch), (&self.coinbase, &self.coinbase_branch)]
        {
            out.extend_from_slice(tx);
            out.extend_from_slice(branch.as_flattened());
        }
    }

    pub(crate) fn read(reader: &mut Reader<'_>) -> Option<Self> {
        let (height, position) = (reader.varint32()?, reader.varint32()?);
        let depth =
            reader.varint32().map(|depth| depth as usize).filter(|&depth| depth <= MAX_DEPTH)?;
        let mut tx_and_branch = || {
            let tx = Tx::read(reader)?.bytes().to_vec();
            Some((tx, reader.take(32 * depth)?.as_chunks().0.to_vec()))
        };
        let ((spender, branch), (coinbase, coinbase_branch)) = (tx_and_branch()?, tx_and_branch()?);
        Some(Self { height, position, spender, branch, coinbase, coinbase_branch })
    }
}
