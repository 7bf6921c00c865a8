//! Cuts a run into parts that can be checked one by one. `docs/spec/wire.md` gives the bytes.
//!
//! The parts' hashes are the leaves of a Merkle tree, whose root is the run's edition. Each part
//! carries the root and its own branch, so a part that was changed convicts its sender alone.

use std::ops::Range;

use bytes::Bytes;
use kestrel_chain::Run;
use kestrel_protocol::limits::{GLOSSARY_PARTS, MAX_RUN_PART_BYTES, PROOF_PARTS, RUN_PARTS};
use kestrel_protocol::{Edition, SliceSet};

type Hash = [u8; 32];

const DEPTH: usize = RUN_PARTS.ilog2() as usize;
/// The edition and the branch.
const HEAD_BYTES: usize = (1 + DEPTH) * size_of::<Hash>();
/// A glossary is set apart only if that leaves no part with more of the run than this.
const MAX_DATA_BYTES: usize = 1_600_000;
const _: () = assert!(HEAD_BYTES + MAX_DATA_BYTES <= MAX_RUN_PART_BYTES);

/// Where a run is cut, and the hash of each part. The log keeps it in front of the run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cut {
    /// The bytes of the front, which has the proofs. It is 0 for a bare run, whose front is not set apart.
    front: usize,
    /// The same for the glossary, which only a run with names has.
    glossary: usize,
    total: usize,
    hashes: [Hash; RUN_PARTS],
}

fn leaf(data: &[u8]) -> Hash {
    blake3::derive_key("kestrel run part 1", data)
}

fn parent(pair: &[Hash]) -> Hash {
    blake3::hash(pair.as_flattened()).into()
}

impl Cut {
    pub const BYTES: usize = size_of::<u32>() + RUN_PARTS * size_of::<Hash>();

    /// `None` if a run that is said to be proven has no front, or no room for its glossary.
    pub fn new(wire: &[u8], proven: bool) -> Option<Self> {
        let front = if proven { Run::front(wire).ok()?.len() } else { 0 };
        let mut cut = Self::with(front, wire, wire.len(), [Hash::default(); RUN_PARTS])?;
        cut.hashes = std::array::from_fn(|index| leaf(&wire[cut.range(index)]));
        Some(cut)
    }

    /// `start` is the first bytes of a run that has `total`.
    fn with(front: usize, start: &[u8], total: usize, hashes: [Hash; RUN_PARTS]) -> Option<Self> {
        let glossary = if front == 0 { 0 } else { Run::glossary_bytes(start) };
        let body = total.checked_sub(front)?.checked_sub(glossary)?;
        let fits = body <= (RUN_PARTS - PROOF_PARTS - GLOSSARY_PARTS) * MAX_DATA_BYTES
            && glossary <= GLOSSARY_PARTS * MAX_DATA_BYTES;
        Some(Self { front, glossary: if fits { glossary } else { 0 }, total, hashes })
    }

    /// The bytes that a node need not fetch if its ledger knows the run's names.
    pub fn glossary_bytes(&self) -> usize {
        self.glossary
    }

    /// Where the part with this index lies in the run.
    pub fn range(&self, index: usize) -> Range<usize> {
        let first_of_body = if self.front == 0 { 0 } else { PROOF_PARTS };
        let first_of_glossary = RUN_PARTS - if self.glossary == 0 { 0 } else { GLOSSARY_PARTS };
        let (section, parts) = if index < first_of_body {
            (0..self.front, 0..first_of_body)
        } else if index < first_of_glossary {
            (self.front..self.total - self.glossary, first_of_body..first_of_glossary)
        } else {
            (self.total - self.glossary..self.total, first_of_glossary..RUN_PARTS)
        };
        let edge = |index| section.start + section.len() * (index - parts.start) / parts.len();
        edge(index)..edge(index + 1)
    }

    /// The edition, and then the branch of this part from its lowest sibling up.
    fn head(&self, index: usize) -> Vec<Hash> {
        let (mut level, mut head) = (self.hashes.to_vec(), Vec::with_capacity(1 + DEPTH));
        for height in 0..DEPTH {
            head.push(level[index >> height ^ 1]);
            level = level.chunks(2).map(parent).collect();
        }
        head.insert(0, level[0]);
        head
    }

    pub fn edition(&self) -> Edition {
        self.head(0)[0]
    }

    /// A part as it is sent. `data` is what lies in its [`Cut::range`].
    pub fn part(&self, index: usize, data: &[u8]) -> Bytes {
        [self.head(index).as_flattened(), data].concat().into()
    }

    /// Every part of the run that this cut was made from.
    pub fn parts(&self, wire: &[u8]) -> Vec<Bytes> {
        (0..RUN_PARTS).map(|index| self.part(index, &wire[self.range(index)])).collect()
    }

    pub(super) fn to_bytes(&self) -> Vec<u8> {
        [&(self.front as u32).to_le_bytes(), self.hashes.as_flattened()].concat()
    }

    /// `bytes` are a cut and then the start of its run, whose length is `total`.
    pub(super) fn from_bytes(bytes: &[u8], total: usize) -> Option<Self> {
        let (cut, start) = bytes.split_at_checked(Self::BYTES)?;
        let (front, hashes) = cut.split_first_chunk()?;
        let hashes = hashes.as_chunks().0.try_into().ok()?;
        Self::with(u32::from_le_bytes(*front) as usize, start, total, hashes)
    }
}

/// The parts' data, joined in the order given. An error names the parts that are not of this edition.
pub fn join(edition: Edition, parts: &[(u8, Vec<Bytes>)]) -> Result<Vec<u8>, SliceSet> {
    let total = parts.iter().flat_map(|(_, chunks)| chunks).map(Bytes::len).sum();
    let (mut joined, mut bad) = (Vec::with_capacity(total), SliceSet::EMPTY);
    for (index, chunks) in parts {
        let start = joined.len();
        chunks.iter().for_each(|chunk| joined.extend_from_slice(chunk));
        match root_of(usize::from(*index), &joined[start..]) {
            Some(root) if root == edition => drop(joined.drain(start..start + HEAD_BYTES)),
            _ => bad.insert(*index),
        }
    }
    if bad.is_empty() { Ok(joined) } else { Err(bad) }
}

fn root_of(index: usize, part: &[u8]) -> Option<Hash> {
    let (head, data) = part.split_at_checked(HEAD_BYTES).filter(|_| index < RUN_PARTS)?;
    let climb = |hash, (height, sibling): (usize, &Hash)| match index >> height & 1 {
        0 => parent(&[hash, *sibling]),
        _ => parent(&[*sibling, hash]),
    };
    Some(head.as_chunks().0[1..].iter().enumerate().fold(leaf(data), climb))
}
