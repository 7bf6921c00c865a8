//! Block filters, with which a wallet finds what bundles don't show in the newest blocks.
//!
//! A filter is a BIP158 Golomb-coded set over a block's taproot output scripts and spent outpoints.
//! Both come from the block alone. Each item begins with whether its transaction is marked, so a
//! wallet that has read a block's bundle can ask only about the rest.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use bitcoin::bip158::GcsFilterWriter;
use bitcoin::consensus::{Decodable, serialize};
use bitcoin::hashes::Hash;
use bitcoin::{BlockHash, OutPoint, VarInt};
use kestrel_chain::{Bundle, Header, RawBlock, Tx, is_marked};
use siphasher::sip::SipHasher24;

use crate::lookup::{FINGERPRINT_BITS, Fingerprint, Hit, MANY};
use crate::proofs::{Inclusion, Proofs, full_page_bytes};
use crate::query::Answer;

/// BIP158's parameters: one false match in 784,931, at about 21 bits an item.
const GOLOMB_P: u8 = 19;
const GOLOMB_M: u64 = 784_931;
/// A bucket spans values that differ in only so many low bits. One bucket in 24 holds a value.
const BUCKET_BITS: u32 = 15;

/// Lets a wallet see that providers agree without fetching every one's filter.
pub type FilterHash = [u8; 16];

/// A class byte, then an outpoint or a padded script.
pub type Item = [u8; 37];

pub fn spend_item(marked: bool, outpoint: &OutPoint) -> Item {
    let mut item = [marked.into(); 37];
    item[1..33].copy_from_slice(outpoint.txid.as_byte_array());
    item[33..].copy_from_slice(&outpoint.vout.to_le_bytes());
    item
}

/// The item of the taproot script for `key`.
pub fn script_item(marked: bool, key: &[u8; 32]) -> Item {
    let mut item = [0; 37];
    item[..3].copy_from_slice(&[2 + u8::from(marked), 0x51, 32]);
    item[3..35].copy_from_slice(key);
    item
}

fn items(tx: Tx<'_>, marked: bool) -> impl Iterator<Item = Item> {
    let spent = tx.inputs().map(|input| input.outpoint).filter(|outpoint| !outpoint.is_null());
    let spends = spent.map(move |outpoint| spend_item(marked, &outpoint));
    let keys = tx.outputs().filter_map(|(_, it)| it.strip_prefix(&[0x51, 32])?.try_into().ok());
    spends.chain(keys.map(move |key| script_item(marked, key)))
}

/// It is the same in every block, and whether or not the item's transaction is marked.
pub fn fingerprint(item: &Item) -> Fingerprint {
    let is_script = (item[0] >> 1).into();
    SipHasher24::new_with_keys(is_script, 0).hash(&item[1..]) >> (64 - FINGERPRINT_BITS)
}

/// That of a transaction which spends `outpoint`.
pub fn spend_fingerprint(outpoint: &OutPoint) -> Fingerprint {
    fingerprint(&spend_item(false, outpoint))
}

/// In order, and each once.
pub fn fingerprints(tx: Tx<'_>) -> Vec<Fingerprint> {
    sorted(items(tx, false).map(|item| fingerprint(&item)).collect())
}

fn sorted(mut fingerprints: Vec<Fingerprint>) -> Vec<Fingerprint> {
    fingerprints.sort_unstable();
    fingerprints.dedup();
    fingerprints
}

/// What an index holds of a block: its fingerprints in order, each with the number of transactions
/// that have it, up to [`MANY`].
pub fn count_fingerprints(block: &RawBlock) -> Vec<(Fingerprint, u8)> {
    let mut all: Vec<_> = block.transactions().flat_map(fingerprints).collect();
    all.sort_unstable();
    all.chunk_by(|a, b| a == b).map(|run| (run[0], run.len().min(MANY.into()) as u8)).collect()
}

fn keys(block: BlockHash) -> (u64, u64) {
    let (words, _) = block.as_byte_array().as_chunks();
    (u64::from_le_bytes(words[0]), u64::from_le_bytes(words[1]))
}

pub fn hash(filter: &[u8]) -> FilterHash {
    *blake3::hash(filter).as_bytes().first_chunk().expect("32 bytes")
}

/// The fingerprints of the items that `filter` holds, in order. None if it is malformed.
///
/// The `bitcoin` crate's reader takes a bit at a time and says only whether any item matches, so
/// this decodes the set itself, in one pass. A trader waits for it after every block.
pub fn matches(
    block: BlockHash,
    mut filter: &[u8],
    items: impl FnOnce() -> Vec<Item>,
) -> Option<Vec<Fingerprint>> {
    let VarInt(count) = VarInt::consensus_decode(&mut filter).ok()?;
    // Each value takes at least this many bits, which bounds the work and the sums below.
    if count > 8 * filter.len() as u64 / u64::from(GOLOMB_P + 1) {
        return None;
    }
    let (keys, items) = (keys(block), if count == 0 { Vec::new() } else { items() });
    let (mut bits, mut value) = (Bits { bytes: filter, at: 0 }, 0);
    let mut values = Vec::with_capacity(count as usize);
    // Nearly every item falls in an empty bucket, which spares it the search of the values.
    let bucket = |value: u64| (value >> BUCKET_BITS) as usize;
    let mut is_filled = vec![false; bucket(count * GOLOMB_M) + 1];
    for _ in 0..count {
        value += bits.golomb_rice()?;
        values.push(value);
        if let Some(is_filled) = is_filled.get_mut(bucket(value)) {
            *is_filled = true;
        }
    }
    let is_held = |item: &&Item| {
        let hash = SipHasher24::new_with_keys(keys.0, keys.1).hash(&item[..]);
        let value = ((u128::from(hash) * u128::from(count * GOLOMB_M)) >> 64) as u64;
        is_filled[bucket(value)] && values.binary_search(&value).is_ok()
    };
    Some(sorted(items.iter().filter(is_held).map(fingerprint).collect()))
}

/// Reads bits, the highest of each byte first.
struct Bits<'a> {
    bytes: &'a [u8],
    at: usize,
}

impl Bits<'_> {
    /// The next 32 bits, with zeros past the end.
    fn peek(&self) -> u32 {
        let rest = self.bytes.get(self.at / 8..).unwrap_or_default();
        let word = rest
            .first_chunk()
            .copied()
            .unwrap_or_else(|| std::array::from_fn(|index| rest.get(index).copied().unwrap_or(0)));
        (u64::from_be_bytes(word) << (self.at % 8) >> 32) as u32
    }

    /// A quotient in unary, and then a remainder of `GOLOMB_P` bits.
    fn golomb_rice(&mut self) -> Option<u64> {
        let (start, mut ones) = (self.at, u32::BITS);
        while ones == u32::BITS {
            ones = self.peek().leading_ones();
            self.at += ones as usize;
        }
        let quotient = (self.at - start) as u64;
        // The zero that ends the quotient is the first of these bits.
        let remainder = self.peek() >> (u32::BITS - 1 - u32::from(GOLOMB_P));
        self.at += usize::from(GOLOMB_P) + 1;
        (self.at <= 8 * self.bytes.len()).then_some(quotient << GOLOMB_P | u64::from(remainder))
    }
}

/// A whole block, as a provider holds it to answer wallets.
pub struct Indexed {
    block: RawBlock,
    bundle: Bundle,
    filter: Vec<u8>,
    /// Each with the position of a transaction that has it, in order.
    fingerprints: Vec<(Fingerprint, u32)>,
}

impl Indexed {
    /// None unless `raw` is a block that matches its own header.
    pub fn new(raw: &[u8], mark: u8) -> Option<Self> {
        let block = RawBlock::read(raw).ok()?;
        let bundle = block.bundle(mark).ok()?;
        let keys = keys(bundle.block_hash());
        let (mut filter, mut all) = (Vec::new(), Vec::new());
        let mut writer = GcsFilterWriter::new(&mut filter, keys.0, keys.1, GOLOMB_M, GOLOMB_P);
        for (position, tx) in (0..).zip(block.transactions()) {
            // Bundles list the coinbase apart, and wallets leave it to the filter.
            let marked = !tx.is_coinbase() && is_marked(tx.txid(), mark);
            items(tx, marked).for_each(|item| writer.add_element(&item));
            all.extend(fingerprints(tx).into_iter().map(|fingerprint| (fingerprint, position)));
        }
        writer.finish().ok()?;
        all.sort_unstable();
        Some(Self { block, bundle, filter, fingerprints: all })
    }

    /// A block that a wallet has asked for. None unless `raw` is all of it.
    pub fn fetched(raw: &[u8], block: BlockHash) -> Option<Self> {
        // The mark only sorts a filter's items, and this block's filter is not used.
        Self::new(raw, 0).filter(|whole| whole.bundle.block_hash() == block)
    }

    pub fn header(&self) -> &Header {
        self.bundle.header()
    }

    /// The raw block without its witnesses, which is at most 1 MB.
    pub fn stripped(&self) -> Vec<u8> {
        let mut bytes = serialize(&(self.header(), VarInt::from(self.transactions().count())));
        self.transactions().for_each(|tx| bytes.extend_from_slice(tx.bytes()));
        bytes
    }

    /// Every page of [`Indexed::proofs`] in one.
    pub fn all_proofs(&self, fingerprints: &[Fingerprint]) -> Proofs {
        let (mut all, mut next) = self.proofs(fingerprints, 0);
        while let Some((more, after)) = next.map(|from| self.proofs(fingerprints, from)) {
            all.transactions.extend(more.transactions);
            next = after;
        }
        all
    }

    pub fn parent(&self) -> BlockHash {
        self.bundle.header().prev_blockhash
    }

    pub(crate) fn transactions(&self) -> impl Iterator<Item = Tx<'_>> {
        self.block.transactions()
    }

    pub fn filter(&self) -> &[u8] {
        &self.filter
    }

    /// The block's part of the answer to a lookup with these `ranges`, found without an index.
    pub fn hits(
        &self,
        height: u32,
        ranges: &[RangeInclusive<Fingerprint>],
    ) -> impl Iterator<Item = Hit> {
        let mut ranges = ranges.iter().peekable();
        self.fingerprints.chunk_by(|a, b| a.0 == b.0).filter_map(move |run| {
            let (fingerprint, count) = (run[0].0, run.len().min(MANY.into()) as u8);
            while ranges.next_if(|range| *range.end() < fingerprint).is_some() {}
            ranges.peek()?.contains(&fingerprint).then_some(Hit { height, fingerprint, count })
        })
    }

    /// Proofs of the transactions from position `from` on that have one of the sorted
    /// `fingerprints`, and the position to go on from if they did not all fit.
    pub fn proofs(&self, fingerprints: &[Fingerprint], from: u32) -> (Proofs, Option<u32>) {
        let asked =
            self.fingerprints.iter().filter(|(it, _)| fingerprints.binary_search(it).is_ok());
        let positions: BTreeSet<_> = asked.map(|&(_, position)| position).collect();
        let (coinbase, mut proofs, mut bytes) = (self.bundle.coinbase(), Proofs::default(), 0);
        let all = (0..).zip(self.block.transactions()).skip(from as usize);
        for (position, tx) in all.filter(|(position, _)| positions.contains(position)) {
            if bytes >= full_page_bytes(coinbase.bytes()) {
                return (proofs, Some(position));
            }
            let inclusion = self.include(position, tx);
            bytes += inclusion.bytes();
            proofs.coinbase.get_or_insert_with(|| self.coinbase());
            proofs.transactions.push(inclusion);
        }
        (proofs, None)
    }

    /// The same as an answer to a wallet.
    pub fn prove(&self, fingerprints: &[Fingerprint], from: u32) -> Answer {
        let (proofs, next) = self.proofs(fingerprints, from);
        Answer::Proofs { header: *self.bundle.header(), proofs, next }
    }

    pub fn coinbase(&self) -> Inclusion {
        self.include(0, self.bundle.coinbase())
    }

    fn include(&self, position: u32, tx: Tx<'_>) -> Inclusion {
        let branch = self.bundle.branch(position as usize).expect("in this block");
        Inclusion { position, tx: tx.bytes().to_vec(), branch }
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::bip158::GcsFilterReader;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_filter_matches_the_items_that_the_bitcoin_crate_finds_in_it(
            block: [u8; 32],
            scripts in vec(any::<([u8; 32], bool)>(), 0..60),
        ) {
            let (block, mut filter) = (BlockHash::from_byte_array(block), Vec::new());
            let (k0, k1) = keys(block);
            let mut writer = GcsFilterWriter::new(&mut filter, k0, k1, GOLOMB_M, GOLOMB_P);
            let items: Vec<_> = scripts.iter().map(|(key, _)| script_item(false, key)).collect();
            let added = items.iter().zip(&scripts).filter(|(_, (_, is_added))| *is_added);
            added.for_each(|(item, _)| writer.add_element(item));
            writer.finish().unwrap();
            let reader = GcsFilterReader::new(k0, k1, GOLOMB_M, GOLOMB_P);
            let is_held = |item: &&Item| reader.match_any(&mut &filter[..], [&item[..]].into_iter()).unwrap();
            let expected = sorted(items.iter().filter(is_held).map(fingerprint).collect());
            prop_assert_eq!(matches(block, &filter, || items.clone()), Some(expected));
            prop_assert_eq!(matches(block, &filter[..filter.len() - 1], || items), None);
        }
    }

    #[test]
    fn a_quotient_may_be_longer_than_a_word_but_must_end() {
        let read = |bytes: &[u8]| Bits { bytes, at: 0 }.golomb_rice();
        let ones = [0xff; 9];
        assert_eq!(read(&[&ones[..], &[0, 0, 0x50]].concat()), Some(72 << GOLOMB_P | 5));
        assert_eq!(read(&ones), None);
    }
}
