//! A run's bytes.

use bitcoin::block::Header;
use bitcoin::consensus::{deserialize, serialize};
use bitcoin::hashes::Hash as _;
use bitcoin::{BlockHash, Txid};
use bytes::Bytes;

use super::choices::{Choices, Chooser, read_counts};
use super::names::{self, Terms};
use super::statement::named;
use super::streams::{Streams, Writer};
use crate::compact::{Number, Packer, Sink, Source, Unpacker};
use crate::hash::Hash;
use crate::list::List;
use crate::{BundleError, Leaf, Reader, Run, RunError, Tx, write_varint};
use crate::{MAX_BLOCK_BYTES, MAX_LEAVES, MAX_PROOF_BYTES, MAX_RUN_BYTES, RUN_BLOCKS};

/// Where a header has its parent's hash.
const PARENT: std::ops::Range<usize> = 4..36;

/// The first byte of a run that has names, and of evidence against its proofs. Others have [`Run::VERSION`].
pub(super) const VERSION_WITH_NAMES: u8 = 2;

/// A packer's tables have 2^this places. A run of mean blocks has 10,000 txids and as many scripts.
pub(super) const GUESS_BITS: u32 = 19;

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

pub(super) struct Front<'a> {
    pub chooser: Chooser<'a>,
    pub proofs: Vec<Proof<&'a [u8]>>,
}

const _: () = assert!(RUN_BLOCKS < u32::BITS);

pub(super) fn write_front(choices: Option<&Choices>, proofs: &[Proof<Vec<u8>>]) -> Vec<u8> {
    let mut out = match choices.filter(|_| !proofs.is_empty()) {
        Some(Choices(choices)) => [&[VERSION_WITH_NAMES], &choices[..]].concat(),
        None => vec![Run::VERSION],
    };
    out.push(proofs.len() as u8);
    for Proof { blocks, bytes } in proofs {
        out.extend_from_slice(&blocks.to_le_bytes());
        write_string(&mut out, bytes);
    }
    out
}

/// Every proof covers a block, so none costs a check for nothing, and no block has two.
/// Choices need a proof, since nothing else keeps a relay from changing them.
pub(super) fn read_front<'a>(reader: &mut Reader<'a>) -> Result<Front<'a>, RunError> {
    let chooser = match read_has_names(reader)? {
        true => Chooser::read(reader).ok_or(RunError::Malformed)?,
        false => Chooser::default(),
    };
    let (count, mut taken) = (reader.byte().ok_or(RunError::Malformed)?, u32::MAX << RUN_BLOCKS);
    let mut read = || {
        let blocks = reader.u32().filter(|&blocks| blocks != 0 && blocks & taken == 0)?;
        taken |= blocks;
        Some(Proof { blocks, bytes: read_proof(reader)? })
    };
    let proofs: Option<Vec<_>> = (0..count).map(|_| read()).collect();
    let proofs = proofs.filter(|_| count > 0 || chooser.hash.is_none());
    Ok(Front { chooser, proofs: proofs.ok_or(RunError::Malformed)? })
}

/// The length of the glossary that the first bytes of a run claim.
pub(super) fn glossary_bytes(reader: &mut Reader<'_>) -> usize {
    let counts = (read_has_names(reader) == Ok(true)).then(|| read_counts(reader));
    counts.flatten().map_or(0, names::glossary_bytes)
}

fn cover(proofs: &[Proof<&[u8]>], block: usize) -> Option<usize> {
    proofs.iter().position(|proof| proof.blocks >> block & 1 == 1)
}

/// The whole run that starts with `front`.
pub(super) fn write(front: &[u8], blocks: &[(Header, Vec<Leaf<'_>>)]) -> Result<Bytes, RunError> {
    let (mut out, reader) = (front.to_vec(), &mut Reader::new(front));
    let Front { chooser, proofs } = read_front(reader)?;
    if !reader.is_empty() {
        return Err(RunError::Malformed);
    }
    let (mut streams, mut packer) = (Writer::new(chooser), Packer::new(GUESS_BITS));
    for (at, (_, leaves)) in blocks.iter().enumerate() {
        let (positions, transactions): (Vec<_>, Vec<_>) = named(leaves.iter().copied()).unzip();
        if positions.first() != Some(&0) {
            return Err(BundleError::NoCoinbase.into());
        }
        write_positions(&mut streams, leaves.len(), &positions);
        if cover(&proofs, at).is_none() {
            let bare = leaves.iter().filter(|leaf| matches!(leaf, Leaf::Bare(_)));
            bare.for_each(|leaf| streams.raw(&leaf.id()));
        }
        for tx in transactions {
            packer.pack(&mut streams, tx);
            packer.note_leaf(tx.id);
        }
    }
    let terms = streams.terms().ok_or(RunError::Malformed)?;
    terms.write_names(&mut out);
    out.extend_from_slice(blocks[0].0.prev_blockhash.as_byte_array());
    for (header, _) in blocks {
        let bytes = serialize(header);
        out.extend(bytes[..PARENT.start].iter().chain(&bytes[PARENT.end..]));
    }
    streams.finish(&mut out);
    terms.write_glossary(&mut out);
    if out.len() > MAX_RUN_BYTES { Err(RunError::TooLarge) } else { Ok(out.into()) }
}

/// The `count` blocks that follow the front of the run that ends in the block `last`.
pub(super) fn read<'a>(
    last: BlockHash,
    count: u32,
    Front { chooser, proofs }: &Front<'a>,
    mut reader: Reader<'a>,
) -> Result<Vec<Block<'a>>, RunError> {
    use RunError::Malformed;
    if proofs.iter().any(|proof| proof.blocks >> count != 0) {
        return Err(Malformed);
    }
    let terms = Terms::read(&mut reader, chooser.counts).ok_or(Malformed)?;
    let headers = read_headers(&mut reader, count).ok_or(Malformed)?;
    if headers.last().map(Header::block_hash) != Some(last) {
        return Err(RunError::WrongBlocks);
    }
    let streams = &mut Streams::open(reader, *chooser, terms).ok_or(Malformed)?;
    // Any transaction may refer to any earlier one, so all go in one list, and each block gets a copy.
    let (mut all, mut unpacker) = (List::default(), Unpacker::new(0));
    let mut blocks = Vec::with_capacity(headers.len());
    for header in headers {
        let (count, positions) = read_positions(streams).ok_or(Malformed)?;
        let bare_bytes = 32 * (count - positions.len());
        let bare = match cover(proofs, blocks.len()) {
            Some(proof) => Bare::Proven(proof),
            None => Bare::Listed(streams.raw().take(bare_bytes).ok_or(Malformed)?.as_chunks().0),
        };
        let (first, start) = (all.len(), all.bytes.len());
        for _ in &positions {
            unpacker.unpack(streams, &mut all).ok_or(Malformed)?;
            if all.bytes.len() - start + bare_bytes > MAX_BLOCK_BYTES {
                return Err(BundleError::TooLarge.into());
            }
        }
        all.hash();
        blocks.push(Block { header, count, positions, list: all.full_from(first), bare });
    }
    if streams.is_finished() { Ok(blocks) } else { Err(Malformed) }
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

/// Reads the version byte.
pub(super) fn read_has_names(reader: &mut Reader<'_>) -> Result<bool, RunError> {
    match reader.byte().ok_or(RunError::Malformed)? {
        Run::VERSION => Ok(false),
        VERSION_WITH_NAMES => Ok(true),
        other => Err(RunError::Version(other)),
    }
}

/// Each header's parent is the one before, so the hash of the last vouches for all.
fn read_headers(reader: &mut Reader<'_>, count: u32) -> Option<Vec<Header>> {
    let mut parent = *reader.array::<32>()?;
    let mut read = || {
        let (version, rest) = (reader.take(PARENT.start)?, reader.take(Header::SIZE - PARENT.end)?);
        let header: Header = deserialize(&[version, &parent, rest].concat()).ok()?;
        parent = header.block_hash().to_byte_array();
        Some(header)
    };
    (0..count).map(|_| read()).collect()
}

pub(super) fn write_string(out: &mut Vec<u8>, bytes: &[u8]) {
    write_varint(out, bytes.len() as u64);
    out.extend_from_slice(bytes);
}

pub(super) fn read_proof<'a>(reader: &mut Reader<'a>) -> Option<&'a [u8]> {
    let len = Some(reader.varint32()? as usize).filter(|&len| len <= MAX_PROOF_BYTES)?;
    reader.take(len)
}

/// A block's count of leaves, and where its full ones are. The first of `positions` is 0, and is left
/// out. Each other is written as the gap before it.
pub(super) fn write_positions(out: &mut impl Sink, count: usize, positions: &[usize]) {
    out.number(Number::Size, count as u64);
    out.number(Number::Size, positions.len() as u64 - 1);
    for [last, next] in positions.array_windows() {
        out.number(Number::Gap, (next - last - 1) as u64);
    }
}

pub(super) fn read_positions<'a>(source: &mut impl Source<'a>) -> Option<(usize, Vec<usize>)> {
    let mut below =
        |limit: usize, number| Some(source.number32(number)? as usize).filter(|&it| it < limit);
    let count = below(MAX_LEAVES + 1, Number::Size)?;
    let marked = below(count, Number::Size)?;
    let (mut positions, mut last) = (Vec::with_capacity(marked + 1), 0);
    positions.push(last);
    for _ in 0..marked {
        last += 1 + below(count - last - 1, Number::Gap)?;
        positions.push(last);
    }
    Some((count, positions))
}
