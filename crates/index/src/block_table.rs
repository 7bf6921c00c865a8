//! The table of one block, which is always taken whole.

use bitcoin::VarInt;
use bytes::Bytes;
use kestrel_chain::{BlockId, Header, MAX_BLOCK_BYTES, RawBlock};

use crate::bits::{BitReader, BitWriter, Rice};
use crate::fingerprint::HASH_BITS;
use crate::name::{Kind, hash};
use crate::{Fingerprint, Hit, Link, Range};

/// The most that a block's counts add up to, since no input or taproot output is under 41 bytes.
const MAX_ITEMS: usize = MAX_BLOCK_BYTES / 41;
/// A search looks at so many entries in turn, before it halves the rest.
const NEAR_ENTRIES: usize = 8;
const COLUMNS: [std::ops::Range<u64>; 2] = [0..1 << HASH_BITS, 1 << HASH_BITS..2 << HASH_BITS];

/// How many of a block's transactions have each fingerprint.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockTable {
    link: Link,
    entries: Vec<(Fingerprint, u16)>,
    bytes: Bytes,
}

impl BlockTable {
    /// The table of the raw block at `height`, with or without its witnesses, and the block's header.
    /// None unless the transactions are those of that header. The caller checks the header itself.
    pub fn of_block(height: u32, raw: &[u8]) -> Option<(Self, Header)> {
        let block = RawBlock::read(raw).ok()?;
        // Any mark will do, since the bundle is made only to check the block.
        let header = *block.bundle(0).ok()?.header();
        Some((Self::of_checked(BlockId { height, hash: header.block_hash() }, &block)?, header))
    }

    /// As [`BlockTable::of_block`], where the caller has checked that `block` is the one with this id.
    pub fn of_checked(id: BlockId, block: &RawBlock) -> Option<Self> {
        let mut all = Vec::from_iter(block.transactions().flat_map(Fingerprint::of));
        all.sort_unstable();
        Self::new(id, all.chunk_by(|a, b| a == b).map(|run| (run[0], run.len() as u16)).collect())
    }

    /// As [`BlockTable::of_block`], but `raw` must be the block `id` without its witnesses.
    pub(crate) fn of_stripped(id: BlockId, raw: &[u8]) -> Option<(Self, Header)> {
        let block = RawBlock::read(raw).ok()?;
        let header = *block.bundle(0).ok()?.header();
        let count = VarInt::from(block.transactions().count());
        let body: usize = block.transactions().map(|tx| tx.bytes().len()).sum();
        (raw.len() == Header::SIZE + count.size() + body && header.block_hash() == id.hash)
            .then_some(())?;
        Some((Self::of_checked(id, &block)?, header))
    }

    /// None unless the fingerprints rise, no count is zero, and a block could hold so many.
    pub fn new(block: BlockId, entries: Vec<(Fingerprint, u16)>) -> Option<Self> {
        let range = Range::around(block.height, 0).filter(|_| is_possible(&entries))?;
        let (scripts, spends) = entries.split_at(entries.partition_point(|it| !it.0.is_spend()));
        let mut out = BitWriter::default();
        for (column, entries) in COLUMNS.into_iter().zip([scripts, spends]) {
            let mut rice = Rice::new(column, entries.len());
            out.gamma(entries.len() as u32 + 1);
            for &(fingerprint, count) in entries {
                rice.put(&mut out, fingerprint.0);
                out.gamma(count.into());
            }
        }
        let bytes = Bytes::from(out.finish());
        let hash = hash(Kind::BlockTable, range, block.hash, &bytes);
        Some(Self { link: Link { range, last: block.hash, hash }, entries, bytes })
    }

    /// None unless `bytes` are the table that `link` names.
    pub fn decode(link: Link, bytes: &[u8]) -> Option<Self> {
        link.is_hash_of(Kind::BlockTable, bytes).filter(|()| link.range.is_block())?;
        let (mut bits, mut entries) = (BitReader::new(bytes), Vec::new());
        for column in COLUMNS {
            let count = Some(bits.gamma()? as usize - 1).filter(|&count| count <= MAX_ITEMS)?;
            let mut rice = Rice::new(column, count);
            // No entry is shorter than a byte.
            entries.reserve_exact(count.min(bytes.len()));
            for _ in 0..count {
                let (value, count) = rice.get_counted(&mut bits)?;
                entries.push((Fingerprint(value), count.try_into().ok()?));
            }
        }
        bits.finish().filter(|()| is_possible(&entries))?;
        Some(Self { link, entries, bytes: Bytes::copy_from_slice(bytes) })
    }

    /// How peaks and nodes name this table.
    pub fn link(&self) -> Link {
        self.link
    }

    pub fn block(&self) -> BlockId {
        self.link.last_block()
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Each fingerprint in order, with its count of transactions.
    pub fn entries(&self) -> &[(Fingerprint, u16)] {
        &self.entries
    }

    /// How many of the block's transactions have `fingerprint`.
    pub fn count(&self, fingerprint: Fingerprint) -> u16 {
        let found = self.entries.binary_search_by_key(&fingerprint, |it| it.0);
        found.map_or(0, |index| self.entries[index].1)
    }

    pub fn hits(&self, fingerprints: &[Fingerprint]) -> Vec<Hit> {
        let height = self.link.range.first();
        // A wallet's are in order and about as many as the entries, so each search starts where the last one ended.
        let (mut last, mut rest) = (Fingerprint(0), self.entries());
        let hit = |&fingerprint| {
            if fingerprint < std::mem::replace(&mut last, fingerprint) {
                rest = self.entries();
            }
            let is_below = |it: &(Fingerprint, u16)| it.0 < fingerprint;
            let near = rest.iter().take(NEAR_ENTRIES).position(|it| !is_below(it));
            rest = &rest[near.unwrap_or_else(|| rest.partition_point(is_below))..];
            let found = rest.first().filter(|it| it.0 == fingerprint);
            Hit { height, fingerprint, count: found.map_or(0, |it| it.1) }
        };
        fingerprints.iter().map(hit).filter(|hit| hit.count > 0).collect()
    }
}

fn is_possible(entries: &[(Fingerprint, u16)]) -> bool {
    entries.is_sorted_by(|a, b| a.0 < b.0)
        && entries.iter().all(|it| it.1 > 0)
        && entries.iter().map(|it| usize::from(it.1)).sum::<usize>() <= MAX_ITEMS
}
