//! A made-up block tree, with the whole ledger after each block to compare against.

use std::collections::BTreeMap;
use std::sync::Arc;

use bitcoin::hashes::Hash;
use bytes::Bytes;
use kestrel_chain::{
    BlockHash, BlockId, Chain, Checkpoint, Header, OutPoint, Params, TxMerkleNode, Txid,
};
use kestrel_ledger::{Allocation, Delta, Entry, Genesis, LedgerHash, Owner, Tokens, View};
use kestrel_store::{Disk, LedgerView, Limits, MemoryDisk, Options, Pin, Release, Result, Store};
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const OWNERS: u8 = 12;
/// Small enough that a few dozen blocks meet every kind of flush and merge.
pub const SMALL: Limits = Limits {
    snapshot_blocks: 5,
    undo_blocks: 4,
    overlay_changes: 40,
    queued_flushes: 1,
    undo_changes: 40,
    burst_changes: 0,
    mapped_changes: usize::MAX,
};

pub fn owner(number: u8) -> Owner {
    let script = [&[0x51, 32][..], &[number; 32]].concat();
    Owner::from_script(&script).unwrap()
}

pub struct Block {
    pub chain: Chain,
    pub delta: Arc<Delta>,
    pub hash: LedgerHash,
    pub ledger: BTreeMap<OutPoint, Entry>,
}

pub struct World {
    pub options: Options,
    /// The most transfers in a block.
    pub load: usize,
    blocks: BTreeMap<BlockId, Block>,
    random: ChaCha8Rng,
}

impl World {
    pub fn new(seed: u64, limits: Limits) -> World {
        let params = Params::bitcoin_regtest();
        let header = Header {
            version: bitcoin::block::Version::from_consensus(4),
            prev_blockhash: BlockHash::all_zeros(),
            merkle_root: TxMerkleNode::all_zeros(),
            time: 1_700_000_000,
            bits: params.limit(),
            nonce: seed as u32,
        };
        let point = Checkpoint::genesis(header);
        let allocation =
            |vout| Allocation { vout, amount: Tokens(1 << 58), owner: owner(vout as u8) };
        let txid = Txid::hash(&seed.to_le_bytes());
        let genesis =
            Genesis { block: point.id, txid, allocations: (0..7).map(allocation).collect() };
        let first = Block {
            chain: Chain::from_checkpoint(point),
            delta: Arc::default(),
            hash: genesis.ledger_hash(),
            ledger: genesis.entries().collect(),
        };
        let options = Options { limits, ..Options::new(params, genesis, point) };
        World {
            options,
            load: 8,
            blocks: [(point.id, first)].into(),
            random: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    pub fn genesis(&self) -> Chain {
        Chain::from_checkpoint(self.options.genesis_point)
    }

    pub fn block(&self, id: BlockId) -> &Block {
        &self.blocks[&id]
    }

    /// A new branch of `count` blocks.
    pub fn grow(&mut self, parent: &Chain, count: u32) -> Chain {
        (0..count).fold(self.block(parent.id()).chain.clone(), |parent, _| self.mine(&parent))
    }

    fn mine(&mut self, parent: &Chain) -> Chain {
        let header = Header {
            prev_blockhash: parent.hash(),
            merkle_root: TxMerkleNode::from_byte_array(self.random.random()),
            time: parent.header().time + 63,
            ..*parent.header()
        };
        let chain = parent.extend_trusted(&self.options.params, &header).unwrap();
        let (hash, mut ledger) =
            (self.block(parent.id()).hash, self.block(parent.id()).ledger.clone());
        let mut delta = Delta::default();
        let transfers = self.random.random_range(0..=self.load);
        let inputs = ledger.keys().copied().choose_multiple(&mut self.random, transfers * 3 / 2);
        for inputs in inputs.chunks(2) {
            let spent = inputs.iter().map(|outpoint| (*outpoint, ledger.remove(outpoint).unwrap()));
            let spent: Vec<_> = spent.collect();
            self.pay_out(spent.iter().map(|(_, entry)| entry.amount.0).sum(), &mut delta);
            delta.spent.extend(spent);
        }
        ledger.extend(delta.created.iter().copied());
        let hash = hash.next(chain.id(), &delta);
        self.blocks
            .insert(chain.id(), Block { chain: chain.clone(), delta: delta.into(), hash, ledger });
        chain
    }

    fn pay_out(&mut self, mut left: u64, delta: &mut Delta) {
        let mut txid: [u8; 32] = self.random.random();
        if self.random.random_ratio(1, 5) {
            // The bytes that tables sort by, ground to collide.
            txid[8..16].fill(7);
        }
        let outputs = self.random.random_range(1..=4).min(left);
        for vout in 0..outputs {
            let amount = if vout + 1 == outputs { left } else { left / (outputs - vout) };
            left -= amount;
            // Owner 0 is far busier than the rest.
            let number = if self.random.random() { 0 } else { self.random.random_range(0..OWNERS) };
            let recovered = self.random.random_range(0..2u32).try_into().ok();
            let entry = Entry { amount: Tokens(amount), owner: owner(number), recovered };
            delta.created.push((OutPoint::new(Txid::from_byte_array(txid), vout as u32), entry));
        }
    }

    pub fn open(&self, disk: &MemoryDisk) -> Store {
        Store::open(Arc::new(disk.clone()), self.options.clone()).unwrap()
    }

    /// Applies the next block of `branch`, reading its inputs first as replay would.
    pub fn step(&self, store: &mut Store, branch: &Chain) -> Result<()> {
        let block = self.block(branch.ancestor(store.chain().height() + 1).unwrap().id());
        let (outpoints, entries): (Vec<_>, Vec<_>) =
            block.delta.spent.iter().map(|&(at, entry)| (at, Some(entry))).unzip();
        let mut found = Vec::new();
        store.read(|view| view.entries(&outpoints, &mut found))?;
        assert_eq!(found, entries);
        assert_eq!(store.commit(&block.chain, block.delta.clone())?, block.hash);
        Ok(())
    }

    /// Brings the store to the tip of `branch` as a node does, with tasks run in line.
    pub fn follow(&self, store: &mut Store, branch: &Chain) {
        store.rewind(branch).unwrap();
        while store.chain() != branch {
            if self.step(store, branch).is_err() {
                assert!(store.repair().unwrap(), "a read failed without damage");
            }
            // The store must get over a failed task by itself.
            store.run_tasks().ok();
            store.repair().unwrap();
        }
    }

    pub fn synced(&self, disk: &MemoryDisk, branch: &Chain) -> Store {
        let mut store = self.open(disk);
        self.follow(&mut store, branch);
        store
    }

    /// The release snapshot at the tip of `branch`, from a straight replay.
    pub fn release(&self, branch: &Chain) -> (Pin, Bytes) {
        release_of(self.synced(&MemoryDisk::new(), branch).view()).unwrap()
    }

    /// Pins that release, and puts it on the disk.
    pub fn ship(&mut self, branch: &Chain, disk: &MemoryDisk) -> Pin {
        let (pin, bytes) = self.release(branch);
        kestrel_store::replace_file(disk, &pin.file_name(), &bytes).unwrap();
        self.options.pin = Some(pin);
        pin
    }

    /// Compares every kind of answer with the plain ledger. A wrong one panics; a refusal is returned.
    pub fn check(&self, view: &LedgerView) -> Result<()> {
        let block = self.block(view.block());
        assert_eq!(view.ledger_hash(), block.hash);
        assert_eq!(view.chain().checkpoint(), block.chain.checkpoint());
        for owner in (0..=OWNERS).map(owner) {
            let expected: Vec<_> = block
                .ledger
                .iter()
                .filter(|(_, entry)| entry.owner == owner)
                .map(|(at, entry)| (*at, *entry))
                .collect();
            assert_eq!(
                view.balance(&owner)?.0,
                expected.iter().map(|(_, entry)| entry.amount.0).sum::<u64>()
            );
            let mut paged: Vec<(OutPoint, Entry)> = Vec::new();
            loop {
                let page =
                    view.entries_of(&owner, paged.last().map(|(outpoint, _)| outpoint), 7)?;
                if page.is_empty() {
                    break;
                }
                paged.extend(page);
            }
            paged.sort_by_key(|(outpoint, _)| *outpoint);
            assert_eq!(paged, expected);
        }
        let recent =
            block.chain.iter().take(8).flat_map(|chain| &self.block(chain.id()).delta.spent);
        for outpoint in block.ledger.keys().chain(recent.map(|(outpoint, _)| outpoint)) {
            assert_eq!(view.entry(outpoint)?.as_ref(), block.ledger.get(outpoint));
        }
        let mut all = BTreeMap::new();
        view.for_each_entry(|outpoint, entry| assert!(all.insert(outpoint, entry).is_none()))?;
        assert_eq!(all, block.ledger);
        let mut headers: Vec<Header> = block.chain.iter().map(|chain| *chain.header()).collect();
        headers.reverse();
        assert_eq!(view.headers(0, usize::MAX)?, headers);
        Ok(())
    }
}

pub fn release_of(view: &LedgerView) -> Result<(Pin, Bytes)> {
    let disk = MemoryDisk::new();
    let pin = Release::build(view, &disk, "out")?.pin();
    Ok((pin, disk.map("out").unwrap()))
}

pub fn names(disk: &MemoryDisk) -> Vec<String> {
    disk.list().unwrap().into_iter().map(|file| file.name).collect()
}

pub fn heights(store: &Store) -> Vec<u32> {
    store.snapshots().iter().map(|block| block.height).collect()
}
