//! The wire form of a *section*: the leaves of one slice. A bundle is its sections back to back, so slices
//! are cut from it and joined into it without encoding anything again.

use std::sync::OnceLock;

use bitcoin::hashes::Hash as _;
use bytes::Bytes;

use crate::compact::{Packer, Unpacker};
use crate::hash::Hash;
use crate::list::{Bits, List};
use crate::pool::ShortId;
use crate::{BundleError, Leaf, Pool, Reader};

/// A packer's tables have 2^this places. A section has a few hundred txids and scripts.
const GUESS_BITS: u32 = 11;

/// The leaves of one slice, checked. A slice and the bundle that it joins share them.
pub(crate) struct Section {
    pub(crate) list: List,
    pub(crate) root: Hash,
    /// As received, or else encoded when first needed.
    wire: OnceLock<Bytes>,
}

impl Section {
    pub(crate) fn new(list: List, root: Hash, wire: Option<Bytes>) -> Self {
        Self { list, root, wire: wire.map_or_else(OnceLock::new, OnceLock::from) }
    }

    pub(crate) fn wire(&self) -> &[u8] {
        self.wire.get_or_init(|| {
            let mut out = Vec::with_capacity(self.list.leaf_bytes());
            write(&mut out, self.list.leaves(), None);
            out.into_boxed_slice().into()
        })
    }
}

/// Whether a section is thin, and if so what to take from the pool for its short ids.
#[derive(Clone, Copy)]
pub(crate) enum Pooled<'a> {
    Nothing,
    Ids(&'a Pool),
    Whole(&'a Pool),
}

fn write_bits(out: &mut Vec<u8>, bits: impl Iterator<Item = bool>, count: usize) {
    let bits = bits.enumerate().fold(0, |bits: Bits, (at, bit)| bits | Bits::from(bit) << at);
    out.extend_from_slice(&bits.to_le_bytes()[..count.div_ceil(8)]);
}

fn read_bits(reader: &mut Reader<'_>, count: usize) -> Option<Bits> {
    let mut bytes = [0; size_of::<Bits>()];
    bytes[..count.div_ceil(8)].copy_from_slice(reader.take(count.div_ceil(8))?);
    let bits = Bits::from_le_bytes(bytes);
    (bits.unbounded_shr(count as u32) == 0).then_some(bits)
}

/// Appends a section. With a pool it is thin: leaves that the pool holds shrink to their short ids.
pub(crate) fn write<'a>(
    out: &mut Vec<u8>,
    leaves: impl ExactSizeIterator<Item = Leaf<'a>> + Clone,
    pool: Option<&Pool>,
) {
    let count = leaves.len();
    let short: Vec<_> =
        leaves.clone().map(|leaf| pool.and_then(|pool| pool.short_id(leaf))).collect();
    if pool.is_some() {
        write_bits(out, short.iter().map(Option::is_some), count);
    }
    write_bits(out, leaves.clone().map(|leaf| matches!(leaf, Leaf::Full(_))), count);
    let mut packer = Packer::new(GUESS_BITS);
    for (leaf, short) in leaves.zip(short) {
        match (short, leaf) {
            (Some(short), _) => out.extend_from_slice(&short),
            (None, Leaf::Bare(txid)) => out.extend_from_slice(txid.as_byte_array()),
            (None, Leaf::Full(tx)) => packer.pack(out, tx),
        }
        packer.note_leaf(leaf.id());
    }
}

/// Whether `pool` can shorten no leaf that the thin section in `bytes`, of this `list`, spells out.
pub(crate) fn is_thinnest(bytes: &[u8], list: &List, pool: &Pool) -> bool {
    let short = read_bits(&mut Reader::new(bytes), list.len()).unwrap_or(0);
    list.leaves().zip(0..).all(|(leaf, at)| short >> at & 1 == 1 || pool.short_id(leaf).is_none())
}

/// Reads a section of `count` leaves that is all of `bytes`.
pub(crate) fn read_all(bytes: &[u8], count: usize, pooled: Pooled) -> Result<List, BundleError> {
    let mut reader = Reader::new(bytes);
    let list = read(&mut reader, count, pooled)?;
    if reader.is_empty() { Ok(list) } else { Err(BundleError::Malformed) }
}

/// Reads a section of `count` leaves. The list is still to be hashed.
pub(crate) fn read(
    reader: &mut Reader<'_>,
    count: usize,
    pooled: Pooled,
) -> Result<List, BundleError> {
    use BundleError::{Malformed, Miss};
    let (pool, copy) = match pooled {
        Pooled::Nothing => (None, false),
        Pooled::Ids(pool) => (Some(pool), false),
        Pooled::Whole(pool) => (Some(pool), true),
    };
    let short = if pool.is_some() { read_bits(reader, count).ok_or(Malformed)? } else { 0 };
    let full = read_bits(reader, count).ok_or(Malformed)?;
    let mut list = List::with_capacity(count, full.count_ones() as usize);
    let mut unpacker = Unpacker::new((full & !short).count_ones() as usize);
    let mut last = None;
    while list.len() < count {
        let at = list.len();
        let is_full = full >> at & 1 == 1;
        if let Some(pool) = pool.filter(|_| short >> at & 1 == 1) {
            let short: &ShortId = reader.array().ok_or(Malformed)?;
            let found = last.insert(pool.get(short, last).ok_or(Miss)?);
            if is_full {
                list.push_pooled(found, copy).ok_or(Miss)?;
            } else {
                list.push_bare(&[found.line.id]);
            }
        } else if is_full {
            unpacker.unpack(reader, &mut list).ok_or(Malformed)?;
        } else {
            let in_a_row = (((full | short) >> at).trailing_zeros() as usize).min(count - at);
            list.push_bare(
                reader.take(in_a_row * size_of::<Hash>()).ok_or(Malformed)?.as_chunks().0,
            );
        }
        list.check_size()?;
    }
    Ok(list)
}
