//! The largest lies that a provider can sign or send.

use std::rc::Rc;

use bitcoin::consensus::serialize;
use bitcoin::hashes::Hash as _;
use bitcoin::{Block, BlockHash, OutPoint, Script, ScriptBuf, Txid};
use kestrel_chain::BlockId;
use kestrel_index::{BlockTable, Fingerprint, Index, Piece, Root};
use kestrel_wallet::query::{Answer, Query};
use kestrel_wallet::{Archive, Indexed, Ledger};

use crate::cheat::{build, output};
use crate::providers::Provider;
use crate::world::{Entries, World};

/// About the most that one message holds.
pub const FRAME_BYTES: usize = 4_700_000;

/// A false index, and its root.
#[derive(Clone)]
pub struct Forged(Rc<Index>, pub Root);

impl Forged {
    /// It is of the world's blocks, and of made-up ones from there to height `last`.
    pub fn new(world: &World, last: u32, entries: impl Fn(u32) -> Entries) -> Self {
        let made_up =
            |height: u32| BlockId { height, hash: BlockHash::hash(&height.to_le_bytes()) };
        let block = |height| world.block_at(height).unwrap_or(made_up(height));
        let mut index = Index::default();
        for height in 1..=last {
            let mut entries = entries(height);
            entries.sort_unstable();
            entries.dedup_by_key(|entry| entry.0);
            let table = BlockTable::new(block(height), entries).unwrap();
            index.insert(Piece::of_table(&table, block(height - 1).hash));
        }
        assert_eq!(index.settle(1, block(last)), Ok(None));
        let root = index.root(1, block(last)).unwrap();
        Self(index.into(), root)
    }

    /// Each of the blocks up to `last` has all of these.
    pub fn with_hits(world: &World, last: u32, own: &[Fingerprint]) -> Self {
        Self::new(world, last, |_| own.iter().map(|&it| (it, 1)).collect())
    }

    /// The tables of the world's newest blocks are as large as can be.
    pub fn padded(world: &World, blocks: u32) -> Self {
        let stranger =
            |n: u64| (Fingerprint::try_from(n * 0x9e37_79b9_7f4b % (1 << 41)).unwrap(), 1);
        Self::new(world, world.height(), |height| {
            let count = if height + blocks > world.height() { 20_000 } else { 0 };
            (0..count).map(|n| stranger(n + u64::from(height))).collect()
        })
    }

    pub fn answer(&self, query: &Query) -> Option<Answer> {
        match query {
            Query::Objects(wanted) => wanted.answer(|name| self.0.object(name).unwrap()),
            Query::Opening(request) => self.0.opening(request).unwrap().map(Answer::Opening),
            _ => None,
        }
    }

    /// A provider that signs it, opens it, and leaves all other questions to `rest`.
    pub fn signed(self, mut rest: impl FnMut(&Query) -> Option<Answer> + 'static) -> Provider {
        let root = self.1;
        let provider = Provider::new(move |_, query| self.answer(query).or_else(|| rest(query)));
        provider.signing(move |_| Some(root))
    }
}

/// A root that nothing opens, for the block after the world's.
pub fn made_up_root(world: &World, number: u32) -> Root {
    let hash = BlockHash::hash(&number.to_le_bytes());
    Root {
        first: 1,
        block: BlockId { height: world.height() + 1, hash },
        hash: hash.to_byte_array(),
    }
}

/// Gives a page with a large payment to `script` for each call for proofs, under a header that no chain has.
pub fn made_up_proofs(world: &World, script: &Script) -> impl Fn(&Query) -> Option<Answer> + use<> {
    let filler = output(0, &ScriptBuf::from(vec![0x6a; 300_000]));
    let pay = |n: u8| {
        build(&[OutPoint::new(Txid::hash(&[n]), 0)], vec![output(1, script), filler.clone()])
    };
    let coinbase = build(&[OutPoint::null()], vec![output(1, &ScriptBuf::from(vec![0x51; 40]))]);
    let header = world.shown().header(world.height()).unwrap();
    let block = |n: u8| {
        let txdata = [coinbase.clone()].into_iter().chain((n..n + 3).map(pay)).collect();
        let mut block = Block { header, txdata };
        block.header.merkle_root = block.compute_merkle_root().unwrap();
        Indexed::new(&serialize(&block)).unwrap()
    };
    // Each new header makes its transactions news again.
    let (blocks, calls) = ([block(0), block(3), block(6)], std::cell::Cell::new(0));
    move |query| {
        let Query::Proofs { fingerprints, from, .. } = query else { return None };
        calls.set(calls.get() + usize::from(*from == 0));
        Some(blocks[calls.get() % 3].prove(fingerprints, *from))
    }
}
