//! The index against a naive model: a list of every hit of a generated chain.

mod disputes;
mod forger;
mod formats;
mod keeping;
mod searches;

use std::collections::BTreeMap;
use std::sync::LazyLock;

use bitcoin::block::Version;
use bitcoin::consensus::serialize;
use bitcoin::hashes::Hash as _;
use bitcoin::{Amount, Block, CompactTarget, ScriptBuf, Transaction, TxIn, TxMerkleNode, TxOut};
use bytes::Bytes;
use kestrel_chain::{BlockHash, BlockId, Header, OutPoint, Txid};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::*;

/// It has a table of 15,360 blocks that is too old for any of its children to be offered.
const BLOCKS: u32 = 19_700;
static CHAIN: LazyLock<Chain> = LazyLock::new(|| Chain::new(BLOCKS));

#[derive(Clone, Default)]
struct Chain {
    /// By height.
    blocks: Vec<(BlockHash, Bytes)>,
    hits: Vec<Hit>,
    /// It has never dropped a merged piece.
    index: Index,
}

/// A few keys are far busier than the rest.
fn draw_key(rng: &mut SmallRng) -> [u8; 32] {
    if rng.random_ratio(1, 4) { [rng.random_range(0..3); 32] } else { rng.random() }
}

fn transaction(spent: &[OutPoint], keys: &[[u8; 32]], tag: u32) -> Transaction {
    let script_sig = ScriptBuf::from_bytes(tag.to_le_bytes().to_vec());
    let input = |&previous_output| TxIn {
        previous_output,
        script_sig: script_sig.clone(),
        ..TxIn::default()
    };
    let scripts = keys.iter().map(|key| [&[0x51, 32], &key[..]].concat()).chain([vec![0x51; 34]]);
    let output =
        |script| TxOut { value: Amount::ONE_SAT, script_pubkey: ScriptBuf::from_bytes(script) };
    Transaction {
        version: bitcoin::transaction::Version::TWO,
        lock_time: bitcoin::absolute::LockTime::ZERO,
        input: spent.iter().map(input).collect(),
        output: scripts.map(output).collect(),
    }
}

fn block_of(prev_blockhash: BlockHash, txdata: Vec<Transaction>) -> Block {
    let (merkle_root, bits) = (TxMerkleNode::all_zeros(), CompactTarget::from_consensus(0));
    let header =
        Header { version: Version::TWO, prev_blockhash, merkle_root, time: 0, bits, nonce: 0 };
    let mut block = Block { header, txdata };
    block.header.merkle_root = block.compute_merkle_root().unwrap();
    block
}

impl Chain {
    fn new(blocks: u32) -> Self {
        let mut chain = Self::default();
        chain.grow(blocks, &mut SmallRng::seed_from_u64(0));
        chain
    }

    fn grow(&mut self, blocks: u32, rng: &mut SmallRng) {
        for _ in 0..blocks {
            let (height, mut counts) = (self.blocks.len() as u32, BTreeMap::new());
            let parent = self.blocks.last().map_or(BlockHash::all_zeros(), |block| block.0);
            let mut txdata = Vec::new();
            for position in 0..rng.random_range(1..4) {
                let keys = Vec::from_iter((0..rng.random_range(0..3)).map(|_| draw_key(rng)));
                let spent =
                    (position > 0).then(|| OutPoint::new(Txid::from_byte_array(rng.random()), 1));
                let all = keys
                    .iter()
                    .map(Fingerprint::script)
                    .chain(spent.as_ref().map(Fingerprint::spend));
                for fingerprint in std::collections::BTreeSet::from_iter(all) {
                    *counts.entry(fingerprint).or_insert(0) += 1;
                }
                txdata.push(transaction(&[spent.unwrap_or(OutPoint::null())], &keys, rng.random()));
            }
            self.hits.extend(counts.into_iter().map(|(fingerprint, count)| Hit {
                height,
                fingerprint,
                count,
            }));
            let block = block_of(parent, txdata);
            self.blocks.push((block.block_hash(), serialize(&block).into()));
            self.index.insert(self.piece(height));
        }
        assert_eq!(self.index.settle(0, self.tip()), Ok(None));
        let packed = self.blocks.len() as u32 / SIZES[1] * SIZES[1];
        let ids = Vec::from_iter(self.index.pieces().map(Piece::id));
        let ids = ids.into_iter().filter(|id| id.range.is_block() && id.range.first() < packed);
        ids.for_each(|id| _ = self.index.remove(id));
    }

    /// The same up to `height`, and then so many other blocks.
    fn fork(&self, height: u32, blocks: u32, rng: &mut SmallRng) -> Self {
        let mut fork = self.clone();
        fork.blocks.truncate(height as usize + 1);
        fork.hits.retain(|hit| hit.height <= height);
        fork.grow(blocks, rng);
        fork
    }

    fn id(&self, height: u32) -> BlockId {
        BlockId { height, hash: self.blocks[height as usize].0 }
    }

    fn tip(&self) -> BlockId {
        self.id(self.blocks.len() as u32 - 1)
    }

    fn piece(&self, height: u32) -> Piece {
        let (table, header) =
            BlockTable::of_block(height, &self.blocks[height as usize].1).unwrap();
        Piece::of_table(&table, header.prev_blockhash)
    }

    fn block(&self, name: &Name) -> Option<Bytes> {
        let Name::Block(id) = name else { return None };
        self.blocks.get(id.height as usize).filter(|it| it.0 == id.hash).map(|it| it.1.clone())
    }

    /// The index and the root of a provider that has those blocks, and keeps no more than it must.
    fn provider(&self, first: u32, tip: u32) -> (Index, Root) {
        let mut index = Index::default();
        let is_within = |it: &&Piece| first <= it.id().range.first() && it.id().range.last() <= tip;
        self.index.pieces().filter(is_within).for_each(|piece| index.insert(piece.clone()));
        while let Some(block) = index.settle(first, self.id(tip)).unwrap() {
            index.insert(self.piece(block.height));
        }
        let root = index.root(first, self.id(tip)).unwrap();
        assert_eq!(root.first, first);
        index.unneeded(root, &[]).into_iter().for_each(|id| _ = index.remove(id));
        (index, root)
    }

    /// Some of the chain's fingerprints, and some that it lacks.
    fn draw_fingerprints(&self, most: usize, rng: &mut SmallRng) -> Vec<Fingerprint> {
        let mut drawn =
            Vec::from_iter((0..rng.random_range(0..=most)).map(|_| match rng.random() {
                true => self.hits[rng.random_range(0..self.hits.len())].fingerprint,
                false => Fingerprint(rng.random_range(0..2 << 40)),
            }));
        drawn.sort_unstable();
        drawn.dedup();
        drawn
    }

    fn hits_of(
        &self,
        heights: std::ops::RangeInclusive<u32>,
        fingerprints: &[Fingerprint],
    ) -> Vec<Hit> {
        let is_wanted = |it: &Hit| {
            heights.contains(&it.height) && fingerprints.binary_search(&it.fingerprint).is_ok()
        };
        self.hits.iter().copied().filter(is_wanted).collect()
    }
}

/// A provider's first and last heights. Most are near the chain's ends.
fn draw_heights(rng: &mut SmallRng) -> (u32, u32) {
    let behind = [1, 40, 600, BLOCKS][rng.random_range(0..4)];
    let tip = BLOCKS - 1 - rng.random_range(0..behind);
    (if rng.random() { 0 } else { rng.random_range(0..=tip) }, tip)
}

fn source(index: &Index) -> impl Source {
    |name: &Name| index.object(name).unwrap()
}

/// What a wallet does, with its checks. It gives the hits, and the requests that it made of a provider.
fn search(index: &Index, table: Table, fingerprints: &[Fingerprint]) -> (Vec<Hit>, usize) {
    let whole = table.whole().map(|name| (name, source(index)(&name).unwrap()));
    let matches = match whole {
        Some((Name::BlockTable(link), bytes)) => {
            return (BlockTable::decode(link, &bytes).unwrap().hits(fingerprints), 0);
        }
        Some((_, bytes)) => Sketch::decode(table, &bytes).unwrap().matches(fingerprints),
        None => fingerprints.to_vec(),
    };
    let (mut lookup, mut hits, mut requests) = (Lookup::new(table, &matches), Vec::new(), 0);
    while let Some(request) = lookup.request() {
        let opening = index.opening(&request).unwrap().unwrap();
        assert!(opening.len() <= 1_800_000);
        hits.extend(lookup.accept(&opening).unwrap());
        requests += 1;
    }
    hits.sort_unstable();
    (hits, requests)
}

/// An index of made-up blocks from height 0, with the table of all of them.
fn made_up(blocks: u32, mut entries: impl FnMut(u32) -> Vec<(Fingerprint, u16)>) -> (Index, Table) {
    let id = |height: u32| BlockId { height, hash: BlockHash::hash(&height.to_le_bytes()) };
    let mut index = Index::default();
    for height in 0..blocks {
        let table = BlockTable::new(id(height), entries(height)).unwrap();
        index.insert(Piece::of_table(&table, id(height.wrapping_sub(1)).hash));
    }
    assert_eq!(index.settle(0, id(blocks - 1)), Ok(None));
    let table = index.pieces().last().unwrap().node().unwrap().table;
    assert_eq!(table.range.blocks(), blocks);
    (index, table)
}
