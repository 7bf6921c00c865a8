//! The proof of how many transactions a block has, which nothing in its header states.

use bitcoin::block::Header;
use bitcoin::hashes::Hash;
use bytes::Bytes;

use crate::bundle::read_count;
use crate::merkle::{self, WireBranch};
use crate::{Bundle, BundleError, MAX_BLOCK_BYTES, Reader, SLICE_LEAVES, Tx, write_varint};

/// The proven number of transactions in a block. The coinbase and its branch prove the depth of the
/// tree. The last txid and its branch, which has no real sibling to the right, prove where it ends.
#[derive(Clone, Debug)]
pub struct Outline {
    header: Header,
    transactions: usize,
    wire: Bytes,
}

pub(crate) fn encode(bundle: &Bundle) -> Bytes {
    let count = bundle.transactions();
    let last = bundle.leaves().last().expect("a verified bundle has a coinbase").txid();
    let mut out = Vec::new();
    write_varint(&mut out, count as u64);
    for (position, leaf) in [(0, bundle.coinbase().bytes()), (count - 1, last.as_byte_array())] {
        out.extend_from_slice(leaf);
        merkle::write_branch(
            &mut out,
            &bundle.branch(position).expect("in range"),
            position,
            count,
        );
    }
    out.into()
}

impl Outline {
    /// Checks a peer's bytes against a header.
    pub fn verify(header: &Header, wire: &[u8]) -> Result<Self, BundleError> {
        let mut reader = Reader::new(wire);
        let count = read_count(&mut reader)?;
        let coinbase =
            Tx::read(&mut reader).filter(Tx::is_coinbase).ok_or(BundleError::NoCoinbase)?;
        if coinbase.bytes().len() > MAX_BLOCK_BYTES {
            return Err(BundleError::TooLarge);
        }
        WireBranch::read(&mut reader, 0, count)?.check(coinbase.id, header.merkle_root)?;
        let last = *reader.array().ok_or(BundleError::Malformed)?;
        WireBranch::read(&mut reader, count - 1, count)?.check(last, header.merkle_root)?;
        if !reader.is_empty() {
            return Err(BundleError::Malformed);
        }
        Ok(Self { header: *header, transactions: count, wire: Bytes::copy_from_slice(wire) })
    }

    pub fn header(&self) -> &Header {
        &self.header
    }

    pub fn slices(&self) -> usize {
        self.transactions.div_ceil(SLICE_LEAVES)
    }

    pub fn transactions(&self) -> usize {
        self.transactions
    }

    /// What [`Outline::verify`] takes.
    pub fn wire(&self) -> Bytes {
        self.wire.clone()
    }
}
