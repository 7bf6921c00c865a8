//! The yardstick: only the hashing of a bundle's txids and tree, with the `sha2` crate.

use bitcoin::hashes::Hash;
use kestrel_chain::{Bundle, Leaf};
use sha2::{Digest, Sha256};

/// A bundle laid out beforehand, so that the yardstick does no parsing.
pub(crate) struct PlainBlock {
    bytes: Vec<u8>,
    /// Each leaf's length. No transaction is 32 bytes long, so those are the bare txids.
    lengths: Vec<u32>,
    root: [u8; 32],
}

fn sha256d(bytes: &[u8]) -> [u8; 32] {
    Sha256::digest(Sha256::digest(bytes)).into()
}

impl PlainBlock {
    pub(crate) fn new(bundle: &Bundle) -> Self {
        let (mut bytes, mut lengths) = (Vec::with_capacity(bundle.plain_len()), Vec::new());
        for leaf in bundle.leaves() {
            let leaf = match &leaf {
                Leaf::Bare(txid) => txid.as_byte_array(),
                Leaf::Full(tx) => tx.bytes(),
            };
            bytes.extend_from_slice(leaf);
            lengths.push(leaf.len() as u32);
        }
        Self { bytes, lengths, root: bundle.header().merkle_root.to_byte_array() }
    }

    pub(crate) fn hashes_to_its_root(&self) -> bool {
        let mut rest = &self.bytes[..];
        let txid = |&length: &u32| {
            let leaf = rest.split_off(..length as usize).expect("the lengths add up");
            leaf.try_into().unwrap_or_else(|_| sha256d(leaf))
        };
        let mut nodes: Vec<[u8; 32]> = self.lengths.iter().map(txid).collect();
        while nodes.len() > 1 {
            nodes = nodes
                .chunks(2)
                .map(|pair| sha256d([pair[0], pair[pair.len() - 1]].as_flattened()))
                .collect();
        }
        nodes == [self.root]
    }
}
