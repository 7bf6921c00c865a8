//! A run's bytes.

use bitcoin::block::Header;
use bitcoin::consensus::{deserialize, serialize};
use bitcoin::hashes::Hash as _;
use bitcoin::{BlockHash, Txid};
use bytes::Bytes;

use super::statement::named;
use crate::bundle::read_count;
use crate::hash::Hash;
use crate::list::List;
use crate::section::{Packer, Unpacker};
use crate::{BundleError, Leaf, Reader, Run, RunError, Tx, write_varint};
use crate::{MAX_BLOCK_BYTES, MAX_PROOF_BYTES, RUN_BLOCKS};

/// Where a header has its parent's hash.
const PARENT: std::ops::Range<usize> = 4..36;

/// A block as it was read, with its transactions hashed but nothing checked.
pub(super) struct Block<'a> {
    pub header: Header,
    pub count: usize,
    /// Of the transactions in `list`. They rise from 0 to below `count`.
    pub positions: Vec<usize>,
    pub list: List,
    pub bare: Bare<'a>,
}

/// What stands for a block's other transactions.
pub(super) enum Bare<'a> {
    Listed(&'a [Hash]),
    /// The number of one of the run's proofs.
    Proven(usize),
}

/// A proof, and the blocks that it covers.
pub(super) struct Proof<B> {
    /// One bit for each block of the run, lowest first.
    pub blocks: u32,
    pub bytes: B,
}

const _: () = assert!(RUN_BLOCKS < u32::BITS);

pub(super) fn write_front(proofs: &[Proof<Vec<u8>>]) -> Vec<u8> {
    let mut out = vec![Run::VERSION, proofs.len() as u8];
    for Proof { blocks, bytes } in proofs {
        out.extend_from_slice(&blocks.to_le_bytes());
        write_string(&mut out, bytes);
    }
    out
}

/// Every proof covers a block, so none costs a check for nothing, and no block has two.
pub(super) fn read_front<'a>(reader: &mut Reader<'a>) -> Result<Vec<Proof<&'a [u8]>>, RunError> {
    read_version(reader)?;
    let (count, mut taken) = (reader.byte().ok_or(RunError::Malformed)?, u32::MAX << RUN_BLOCKS);
    let mut read = || {
        let blocks = reader.u32().filter(|&blocks| blocks != 0 && blocks & taken == 0)?;
        taken |= blocks;
        Some(Proof { blocks, bytes: read_proof(reader)? })
    };
    (0..count).map(|_| read().ok_or(RunError::Malformed)).collect()
}

fn cover(proofs: &[Proof<&[u8]>], block: usize) -> Option<usize> {
    proofs.iter().position(|proof| proof.blocks >> block & 1 == 1)
}

/// The whole run that starts with `front`.
pub(super) fn write(
    _mark: u8,
    front: &[u8],
    blocks: &[(Header, Vec<Leaf<'_>>)],
) -> Result<Bytes, RunError> {
    let (mut out, reader) = (front.to_vec(), &mut Reader::new(front));
    let proofs = read_front(reader)?;
    if !reader.is_empty() {
        return Err(RunError::Malformed);
    }
    out.extend_from_slice(blocks[0].0.prev_blockhash.as_byte_array());
    for (header, _) in blocks {
        let bytes = serialize(header);
        out.extend(bytes[..PARENT.start].iter().chain(&bytes[PARENT.end..]));
    }
    for (at, (_, leaves)) in blocks.iter().enumerate() {
        let cover = cover(&proofs, at);
        let (positions, transactions): (Vec<_>, Vec<_>) = named(leaves.iter().copied()).unzip();
        if positions.first() != Some(&0) {
            return Err(BundleError::NoCoinbase.into());
        }
        write_varint(&mut out, leaves.len() as u64);
        write_positions(&mut out, &positions);
        for leaf in leaves.iter().filter(|leaf| cover.is_none() && matches!(leaf, Leaf::Bare(_))) {
            out.extend_from_slice(&leaf.id());
        }
        let mut packer = Packer::new();
        for tx in transactions {
            packer.pack(&mut out, tx);
            packer.note_leaf(tx.id);
        }
    }
    Ok(out.into())
}

/// The blocks that follow the front of the run that ends in the block `last`.
pub(super) fn read<'a>(
    last: BlockHash,
    _mark: u8,
    proofs: &[Proof<&[u8]>],
    reader: &mut Reader<'a>,
) -> Result<Vec<Block<'a>>, RunError> {
    use RunError::Malformed;
    let headers = read_headers(reader).ok_or(Malformed)?;
    if headers.last().map(Header::block_hash) != Some(last) {
        return Err(RunError::WrongBlocks);
    }
    let mut blocks = Vec::with_capacity(headers.len());
    for header in headers {
        let count = read_count(reader)?;
        let positions = read_positions(reader, count).ok_or(Malformed)?;
        let bare_bytes = 32 * (count - positions.len());
        let bare = match cover(proofs, blocks.len()) {
            Some(proof) => Bare::Proven(proof),
            None => Bare::Listed(reader.take(bare_bytes).ok_or(Malformed)?.as_chunks().0),
        };
        let mut list = List::with_capacity(positions.len(), positions.len());
        let mut unpacker = Unpacker::new(positions.len());
        for _ in &positions {
            unpacker.unpack(reader, &mut list).ok_or(Malformed)?;
            if list.leaf_bytes() + bare_bytes > MAX_BLOCK_BYTES {
                return Err(BundleError::TooLarge.into());
            }
        }
        list.hash();
        blocks.push(Block { header, count, positions, list, bare });
    }
    if reader.is_empty() { Ok(blocks) } else { Err(Malformed) }
}

/// A block's leaves, from its full ones and all the others.
pub(super) fn leaves<'a>(
    named: impl Iterator<Item = (usize, Tx<'a>)>,
    bare: &[Hash],
) -> Vec<Leaf<'a>> {
    let mut bare = bare.iter().map(|&id| Leaf::Bare(Txid::from_byte_array(id)));
    let mut leaves = Vec::with_capacity(bare.len() + named.size_hint().0);
    for (position, tx) in named {
        leaves.extend(bare.by_ref().take(position - leaves.len()));
        leaves.push(Leaf::Full(tx));
    }
    leaves.extend(bare);
    leaves
}

pub(super) fn read_version(reader: &mut Reader<'_>) -> Result<(), RunError> {
    match reader.byte().ok_or(RunError::Malformed)? {
        Run::VERSION => Ok(()),
        other => Err(RunError::Version(other)),
    }
}

/// Each header's parent is the one before, so the hash of the last vouches for all.
fn read_headers(reader: &mut Reader<'_>) -> Option<Vec<Header>> {
    let mut parent = *reader.array::<32>()?;
    let mut read = || {
        let (version, rest) = (reader.take(PARENT.start)?, reader.take(Header::SIZE - PARENT.end)?);
        let header: Header = deserialize(&[version, &parent, rest].concat()).ok()?;
        parent = header.block_hash().to_byte_array();
        Some(header)
    };
    (0..RUN_BLOCKS).map(|_| read()).collect()
}

pub(super) fn write_string(out: &mut Vec<u8>, bytes: &[u8]) {
    write_varint(out, bytes.len() as u64);
    out.extend_from_slice(bytes);
}

pub(super) fn read_proof<'a>(reader: &mut Reader<'a>) -> Option<&'a [u8]> {
    let len = Some(reader.varint32()? as usize).filter(|&len| len <= MAX_PROOF_BYTES)?;
    reader.take(len)
}

/// The first of `positions` is 0, and is left out. Each other is written as the gap before it.
pub(super) fn write_positions(out: &mut Vec<u8>, positions: &[usize]) {
    write_varint(out, positions.len() as u64 - 1);
    positions.array_windows().for_each(|[last, next]| write_varint(out, (next - last - 1) as u64));
}

pub(super) fn read_positions(reader: &mut Reader<'_>, count: usize) -> Option<Vec<usize>> {
    let marked = Some(reader.varint32()? as usize).filter(|&marked| marked < count)?;
    let (mut positions, mut last) = (Vec::with_capacity(marked + 1), 0usize);
    positions.push(last);
    for _ in 0..marked {
        last = (last + 1).checked_add(reader.varint32()? as usize).filter(|&at| at < count)?;
        positions.push(last);
    }
    Some(positions)
}
