//! What an honest provider answers to wallets.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use bytes::Bytes;
use kestrel_chain::{BlockHash, BlockId, Chain, Leaf, OutPoint};
use kestrel_index::{BlockTable, Fingerprint, Index, Piece, Root, SIZES};
use kestrel_wallet::query::{self, Answer, Query};
use kestrel_wallet::{Archive, Indexed};

use crate::catalogue::Mined;
use crate::world::World;

const SOUND: &str = "memory is never damaged";

/// The fleet has one wallet, so few questions and answers differ, and each is kept once.
#[derive(Default)]
pub struct Answers {
    /// By the provider's tip and the question.
    known: Mutex<BTreeMap<(BlockId, Bytes), Known>>,
    /// All providers share it. It has every root that one of them has signed, on any fork.
    index: Mutex<Arc<Index>>,
    /// Objects, and the replies that carry them.
    copies: Mutex<Copies>,
}

/// Worked out once, by whichever thread first needs it.
type Known = Arc<OnceLock<Option<Bytes>>>;

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Answers {
    /// Answers a query that came as `body`. `tip` is that of the provider's full node.
    pub fn get(&self, (query, body): (Query, Bytes), tip: &Chain, world: &World) -> Option<Bytes> {
        let blocks = Blocks { tip, world, index: lock(&self.index).clone() };
        if let Query::Objects(mut wanted) = query {
            // The shared index has the blocks of providers that are further on.
            wanted.names.retain(|name| *name.heights().end() <= tip.height());
            wanted.tables_from.take_if(|_| wanted.root.block.height > tip.height());
            return Some(self.encode(&blocks.answer(&Query::Objects(wanted))?));
        }
        if matches!(&query, Query::Opening(it) if it.table.range.last() > tip.height()) {
            return None;
        }
        let answer = lock(&self.known).entry((tip.id(), body)).or_default().clone();
        answer.get_or_init(|| Some(query::encode(&blocks.answer(&query)?).into())).clone()
    }

    /// What a provider signs while its full node is at `tip`.
    pub fn root(&self, tip: BlockId, world: &World) -> Option<Root> {
        let (mut index, floor) = (lock(&self.index), world.coin.genesis_height);
        let is_first = index.pieces().next().is_none();
        while !index.work(floor, tip).expect(SOUND).is_empty() {
            let index = Arc::make_mut(&mut index);
            let Some(block) = index.settle(floor, tip).expect(SOUND) else { break };
            // Nothing has been signed yet, so no call can need what is dropped here.
            if is_first && (block.height + 1).is_multiple_of(SIZES[3]) {
                let unneeded = index.root(floor, tip).map(|root| index.unneeded(root, &[]));
                unneeded.into_iter().flatten().for_each(|id| _ = index.remove(id));
            }
            let mined = world.commons.catalogue.get(block)?;
            index.insert(Piece::of_table(&table_of(mined), mined.chain.header().prev_blockhash));
        }
        index.root(floor, tip)
    }

    pub fn encode(&self, answer: &Answer) -> Bytes {
        lock(&self.copies).intern(query::encode(answer).into())
    }

    pub fn decode(&self, body: &[u8]) -> Option<Answer> {
        let mut answer = query::decode(body)?;
        if let Answer::Objects(objects) = &mut answer {
            let mut copies = lock(&self.copies);
            objects.iter_mut().for_each(|(_, bytes)| *bytes = copies.intern(std::mem::take(bytes)));
        }
        Some(answer)
    }
}

/// An old block that lacks its unmarked transactions has a made-up spend for each of its inputs and
/// outputs. Its table then has about the true size, and no hit for a wallet without coins.
fn table_of(mined: &Mined) -> BlockTable {
    if mined.is_whole {
        return BlockTable::of_block(mined.id.height, &mined.raw).expect("it was bundled before").0;
    }
    let items = mined.bundle.leaves().flat_map(|leaf| {
        let count =
            if let Leaf::Full(tx) = leaf { tx.inputs().len() + tx.outputs().len() } else { 1 };
        (0..count as u32)
            .map(move |vout| (Fingerprint::spend(&OutPoint::new(leaf.txid(), vout)), 1))
    });
    BlockTable::new(mined.id, BTreeSet::from_iter(items).into_iter().collect())
        .expect("a block holds them")
}

#[derive(Default)]
struct Copies {
    all: BTreeSet<Bytes>,
    /// How many were left when those that no host holds were last dropped.
    held: usize,
}

impl Copies {
    /// The one copy of these bytes that all hosts share.
    fn intern(&mut self, bytes: Bytes) -> Bytes {
        if let Some(copy) = self.all.get(&bytes) {
            return copy.clone();
        }
        if self.all.len() > 2 * self.held + 1_000 {
            self.all.retain(|copy| !copy.is_unique());
            self.held = self.all.len();
        }
        self.all.insert(bytes.clone());
        bytes
    }
}

struct Blocks<'a> {
    tip: &'a Chain,
    world: &'a World,
    index: Arc<Index>,
}

impl Archive for Blocks<'_> {
    fn index(&self) -> &Index {
        &self.index
    }

    fn blocks(&self) -> Vec<BlockId> {
        let mined =
            (0..=self.tip.height()).flat_map(|height| self.world.commons.catalogue.at(height));
        mined.map(|block| block.id).collect()
    }

    fn block_at(&self, height: u32) -> Option<BlockId> {
        Some(self.tip.ancestor(height)?.id())
    }

    /// A full node has no block that is higher than its tip.
    fn indexed(&self, block: BlockHash) -> Option<&Indexed> {
        let mined = self.world.commons.catalogue.find(block)?;
        (mined.id.height <= self.tip.height() && mined.is_whole).then(|| mined.indexed())
    }
}
