//! Block filters, with which a wallet finds what bundles don't show: unmarked transactions, and
//! blocks from before it was watching.
//!
//! A filter is a BIP158 Golomb-coded set over a block's taproot output scripts and spent outpoints.
//! Both come from the block alone. Each item begins with whether its transaction is marked, so a
//! wallet that has read a block's bundle can ask only about the rest.

use bitcoin::bip158::{GcsFilterReader, GcsFilterWriter};
use bitcoin::consensus::Decodable;
use bitcoin::hashes::{Hash, siphash24};
use bitcoin::{BlockHash, OutPoint, Transaction, VarInt};
use kestrel_chain::{Bundle, Header, RawBlock, is_marked};
use kestrel_ledger::SpendProof;

use crate::limits::REPLY_BYTES;

/// BIP158's parameters: one false match in 784,931, at about 21 bits an item.
const GOLOMB_P: u8 = 19;
const GOLOMB_M: u64 = 784_931;
/// A mean block has about two other items with the same tag, so a tag does not name its item.
const TAG_MASK: u64 = 0xfff;

/// A few bits of an item's hash, by which a wallet asks for transactions.
pub type Tag = u16;
/// Lets a wallet see that providers agree without fetching every one's filter.
pub type FilterHash = [u8; 16];

/// A class byte, then an outpoint or a padded script.
pub(crate) type Item = [u8; 37];

pub(crate) fn spend_item(marked: bool, outpoint: &OutPoint) -> Item {
    let mut item = [marked.into(); 37];
    item[1..33].copy_from_slice(outpoint.txid.as_byte_array());
    item[33..].copy_from_slice(&outpoint.vout.to_le_bytes());
    item
}

/// The item of the taproot script for `key`.
pub(crate) fn script_item(marked: bool, key: &[u8; 32]) -> Item {
    let mut item = [0; 37];
    item[..3].copy_from_slice(&[2 + u8::from(marked), 0x51, 32]);
    item[3..35].copy_from_slice(key);
    item
}

fn items(transaction: &Transaction, mark: u8) -> impl Iterator<Item = Item> {
    // Bundles list the coinbase apart, and wallets leave it to the filter.
    let marked = !transaction.is_coinbase() && is_marked(transaction.compute_txid(), mark);
    let spends =
        transaction.input.iter().map(move |input| spend_item(marked, &input.previous_output));
    let scripts = transaction.output.iter().map(|output| &output.script_pubkey);
    let keys = scripts.filter(|script| script.is_p2tr()).flat_map(|it| it.as_bytes().last_chunk());
    spends.chain(keys.map(move |key| script_item(marked, key)))
}

fn keys(block: BlockHash) -> (u64, u64) {
    let (words, _) = block.as_byte_array().as_chunks();
    (u64::from_le_bytes(words[0]), u64::from_le_bytes(words[1]))
}

fn tag((k0, k1): (u64, u64), item: &Item) -> Tag {
    (siphash24::Hash::hash_to_u64_with_keys(k0, k1, item) & TAG_MASK) as Tag
}

pub fn hash(filter: &[u8]) -> FilterHash {
    *blake3::hash(filter).as_bytes().first_chunk().expect("32 bytes")
}

/// The tags of the items that `filter` holds, in order. None if it is malformed.
pub(crate) fn matches(
    block: BlockHash,
    filter: &[u8],
    items: impl FnOnce() -> Vec<Item>,
) -> Option<Vec<Tag>> {
    // The reader multiplies this count without checking it.
    let VarInt(count) = VarInt::consensus_decode(&mut &filter[..]).ok()?;
    if count > filter.len() as u64 {
        return None;
    }
    let (keys, items) = (keys(block), if count == 0 { Vec::new() } else { items() });
    let reader = GcsFilterReader::new(keys.0, keys.1, GOLOMB_M, GOLOMB_P);
    let (mut tags, mut groups) = (Vec::new(), vec![&items[..]]);
    while let Some(group) = groups.pop() {
        let query = group.iter().map(|item| item.as_slice());
        if group.is_empty() || !reader.match_any(&mut &filter[..], query).ok()? {
            continue;
        }
        match group {
            [item] => tags.push(tag(keys, item)),
            _ => groups.extend(<[_; 2]>::from(group.split_at(group.len() / 2))),
        }
    }
    tags.sort_unstable();
    tags.dedup();
    Some(tags)
}

/// The transaction in `proof`, if it is in the block with this header.
pub(crate) fn proven(header: &Header, proof: &SpendProof) -> Option<Transaction> {
    proof.verify(header.merkle_root).map(|tx| tx.to_transaction())
}

/// A whole block, as a provider holds it to answer wallets.
pub struct Indexed {
    bundle: Bundle,
    filter: Vec<u8>,
    transactions: Vec<(Transaction, Vec<Tag>)>,
}

impl Indexed {
    /// None unless `raw` is a block that matches its own header.
    pub fn new(raw: &[u8], mark: u8) -> Option<Self> {
        let block = RawBlock::read(raw).ok()?;
        let bundle = block.bundle(mark).ok()?;
        let keys = keys(bundle.block_hash());
        let mut filter = Vec::new();
        let mut writer = GcsFilterWriter::new(&mut filter, keys.0, keys.1, GOLOMB_M, GOLOMB_P);
        let index = |transaction: Transaction| {
            let items = items(&transaction, mark).inspect(|item| writer.add_element(item));
            let tags = items.map(|item| tag(keys, &item)).collect();
            (transaction, tags)
        };
        let transactions = block.transactions().map(|tx| tx.to_transaction()).map(index).collect();
        writer.finish().ok()?;
        Some(Self { bundle, filter, transactions })
    }

    pub fn parent(&self) -> BlockHash {
        self.bundle.header().prev_blockhash
    }

    pub fn filter(&self) -> &[u8] {
        &self.filter
    }

    /// Proofs of the transactions from position `from` on that have one of the sorted `tags`, and
    /// the position to go on from if they did not all fit.
    pub fn proofs(&self, tags: &[Tag], from: u32) -> (Vec<SpendProof>, Option<u32>) {
        let (mut proofs, mut bytes) = (Vec::new(), 0);
        for (position, (transaction, own)) in (0..).zip(&self.transactions).skip(from as usize) {
            if bytes >= REPLY_BYTES {
                return (proofs, Some(position));
            }
            if own.iter().any(|tag| tags.binary_search(tag).is_ok()) {
                // The asker knows the height better than this provider need.
                let proof = SpendProof::new(0, &self.bundle, transaction).expect("in this block");
                bytes += proof.spender.len() + proof.coinbase.len() + 64 * proof.branch.len();
                proofs.push(proof);
            }
        }
        (proofs, None)
    }
}
