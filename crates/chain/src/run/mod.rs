//! The wire form of a *run*: the leaves of one slice. A bundle is its runs back to back, so slices
//! are cut from it and joined into it without encoding anything again.

mod format;
mod pack;
mod unpack;

use bitcoin::Txid;
use bitcoin::hashes::Hash;

use crate::list::List;
use crate::pool::ShortId;
use crate::{BundleError, Leaf, Pool, Reader};
use pack::Packer;
use unpack::Unpacker;

/// One bit for each leaf of a run, lowest first.
type Bits = u128;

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

/// Appends a run. With a pool it is thin: leaves that the pool holds shrink to their short ids.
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
    let mut packer = Packer::new();
    for (leaf, short) in leaves.zip(short) {
        match (short, leaf) {
            (Some(short), _) => out.extend_from_slice(&short),
            (None, Leaf::Bare(txid)) => out.extend_from_slice(txid.as_byte_array()),
            (None, Leaf::Full(tx)) => packer.pack(out, tx),
        }
        packer.note_leaf(leaf.txid().to_byte_array());
    }
}

/// Appends a run of `count` leaves to `list`, which is thin if there is a pool.
pub(crate) fn read(
    reader: &mut Reader<'_>,
    count: usize,
    pool: Option<&Pool>,
    list: &mut List,
) -> Result<(), BundleError> {
    use BundleError::{Malformed, Miss};
    let short = if pool.is_some() { read_bits(reader, count).ok_or(Malformed)? } else { 0 };
    let full = read_bits(reader, count).ok_or(Malformed)?;
    let mut unpacker = Unpacker::new(list, full.count_ones() as usize);
    for at in 0..count {
        let is_full = full >> at & 1 == 1;
        if let Some(pool) = pool.filter(|_| short >> at & 1 == 1) {
            let short: &ShortId = reader.array().ok_or(Malformed)?;
            list.push(pool.get(short, is_full).ok_or(Miss)?);
        } else if is_full {
            unpacker.unpack(reader, list).ok_or(Malformed)?;
        } else {
            list.push(Leaf::Bare(Txid::from_byte_array(*reader.array().ok_or(Malformed)?)));
        }
        list.check_size()?;
    }
    Ok(())
}
