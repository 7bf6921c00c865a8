//! Every block that a node has, the branch that it is on, and that branch's unspent outputs.

use std::collections::BTreeMap;

use bitcoin::consensus::deserialize;
use bitcoin::{BlockHash, Transaction};
use bytes::Bytes;
use kestrel_chain::{BlockId, Chain};
use kestrel_traffic::{Block, Origin};
use serde::{Deserialize, Serialize};

use crate::rules::{self, Reject};
use crate::utxos::{Undo, Utxos};

/// A block that a node has had, for checking what others said about it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seen {
    pub id: BlockId,
    pub parent: BlockHash,
    /// False if it or an ancestor was made invalid or found so, even on a node that accepts it.
    pub valid: bool,
    /// Unix milliseconds. For a block of the history, its header's time.
    pub seen_ms: u64,
    /// When it first joined the node's best chain.
    pub tip_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Status {
    /// Its branch has never had the most work.
    Unchecked,
    Valid,
    Invalid,
}

pub(crate) struct Entry {
    pub chain: Chain,
    pub raw: Bytes,
    pub status: Status,
    pub seen: Seen,
    /// The generator's view of it, which peers need. None for the history, which they all have.
    pub traffic: Option<Block>,
    /// Present while the block is on the active branch and shallow enough to be taken off.
    undo: Option<Undo>,
}

impl Entry {
    /// Its transactions from outside the generator.
    pub fn outside(&self) -> impl Iterator<Item = Transaction> + '_ {
        let txs = self.traffic.iter().flat_map(|block| block.txs.iter().skip(1));
        txs.filter(|tx| tx.origin() == Origin::Outside).filter_map(|tx| tx.decode())
    }
}

#[derive(Default)]
pub(crate) struct Tree {
    pub utxos: Utxos,
    /// Whether scripts go unchecked, so that forged blocks pass.
    pub lenient: bool,
    entries: BTreeMap<BlockHash, Entry>,
    arrivals: Vec<BlockHash>,
    /// The active branch, by height.
    active: Vec<BlockHash>,
    /// No branch can start below this height.
    floor: u32,
}

impl Tree {
    pub fn get(&self, hash: &BlockHash) -> Option<&Entry> {
        self.entries.get(hash)
    }

    pub fn at(&self, height: u32) -> Option<&Entry> {
        self.entries.get(self.active.get(height as usize)?)
    }

    pub fn tip(&self) -> &Chain {
        &self.entries[self.active.last().expect("a tree starts with its history")].chain
    }

    pub fn is_active(&self, id: BlockId) -> bool {
        self.active.get(id.height as usize) == Some(&id.hash)
    }

    /// All blocks, parents first.
    pub fn arrivals(&self) -> impl ExactSizeIterator<Item = &Entry> {
        self.arrivals.iter().map(|hash| &self.entries[hash])
    }

    /// The blocks that are off the active branch, from `hash` down.
    pub fn branch(&self, hash: &BlockHash) -> impl Iterator<Item = &Entry> {
        std::iter::successors(self.get(hash), |entry| self.get(&entry.seen.parent))
            .take_while(|entry| !self.is_active(entry.seen.id))
    }

    /// Appends a block of the history, which is trusted.
    pub fn push_trusted(&mut self, block: &Block) {
        let mut undo = Undo::default();
        for (tx, decoded) in block.txs.iter().filter_map(|tx| Some((tx, tx.decode()?))) {
            self.utxos.apply(decoded, tx.txid(), block.id().height, &mut undo);
        }
        let made_ms = u64::from(block.header().time) * 1000;
        let entry = self.insert(block, block.raw(), made_ms);
        (entry.status, entry.seen.tip_ms) = (Status::Valid, Some(made_ms));
        (entry.traffic, entry.undo) = (None, Some(undo));
        self.active.push(block.id().hash);
    }

    /// Stores a block off the active branch.
    pub fn insert(&mut self, block: &Block, raw: Bytes, seen_ms: u64) -> &mut Entry {
        let (id, parent) = (block.id(), block.header().prev_blockhash);
        let before = self.get(&parent);
        let valid = !block.is_forged() && before.is_none_or(|entry| entry.seen.valid);
        let doomed = before.is_some_and(|entry| entry.status == Status::Invalid);
        self.arrivals.push(id.hash);
        self.entries.entry(id.hash).or_insert(Entry {
            chain: block.chain.clone(),
            raw,
            status: if doomed { Status::Invalid } else { Status::Unchecked },
            seen: Seen { id, parent, valid, seen_ms, tip_ms: None },
            traffic: Some(block.clone()),
            undo: None,
        })
    }

    /// Frees the undo data of the lowest blocks, up to the first whose parent can be built on.
    pub fn raise_floor(&mut self, can_build_on: impl Fn(&BlockHash) -> bool) {
        while self.floor < self.tip().height() && !can_build_on(&self.active[self.floor as usize]) {
            self.floor += 1;
            self.entry(self.active[self.floor as usize]).undo = None;
        }
    }

    /// Notes that the active branch is the best chain from `height` up.
    pub fn note_best(&mut self, height: u32, now_ms: u64) {
        for index in height as usize..self.active.len() {
            self.entry(self.active[index]).seen.tip_ms.get_or_insert(now_ms);
        }
    }

    pub fn restamp(&mut self, known_blocks: usize, from_ms: u64, to_ms: u64) {
        for index in known_blocks..self.arrivals.len() {
            self.entry(self.arrivals[index]).seen.seen_ms = to_ms;
        }
        for index in (0..self.active.len()).rev() {
            match &mut self.entry(self.active[index]).seen.tip_ms {
                Some(at_ms) if *at_ms == from_ms => *at_ms = to_ms,
                _ => break,
            }
        }
    }

    /// The height at which the branch of `hash` leaves the active one.
    pub fn fork_height(&self, hash: &BlockHash) -> u32 {
        self.entries[hash].chain.height() - self.branch(hash).count() as u32
    }

    /// Makes `target` the tip. If a block on the way is invalid, it and its descendants are marked
    /// so, and the tip stays where it was.
    pub fn switch_to(&mut self, target: BlockHash) -> Result<(), Reject> {
        let (old, fork) = (self.tip().hash(), self.fork_height(&target));
        rules::require(fork >= self.floor, Reject::ForkTooDeep)?;
        let path: Vec<BlockHash> = self.branch(&target).map(|entry| entry.seen.id.hash).collect();
        for hash in self.active.split_off(fork as usize + 1).into_iter().rev() {
            let undo = self.entry(hash).undo.take().expect("blocks above the floor can be undone");
            self.utxos.undo(undo);
        }
        for &hash in path.iter().rev() {
            if let Err(reject) = self.connect(hash) {
                self.condemn(hash);
                self.switch_to(old)?;
                return Err(reject);
            }
        }
        Ok(())
    }

    fn connect(&mut self, hash: BlockHash) -> Result<(), Reject> {
        let (entry, parent) = (&self.entries[&hash], self.tip().clone());
        rules::require(entry.status != Status::Invalid, Reject::InvalidParent)?;
        let block = deserialize(&entry.raw).map_err(|_| Reject::Undecodable)?;
        let scripts = entry.status == Status::Unchecked && !self.lenient;
        let undo = rules::connect(&block, &parent, &mut self.utxos, scripts)?;
        let entry = self.entry(hash);
        (entry.status, entry.undo) = (Status::Valid, Some(undo));
        self.active.push(hash);
        Ok(())
    }

    fn condemn(&mut self, hash: BlockHash) {
        let id = self.entries[&hash].seen.id;
        for entry in self.entries.values_mut().filter(|entry| entry.chain.contains(id)) {
            (entry.status, entry.seen.valid) = (Status::Invalid, false);
        }
    }

    fn entry(&mut self, hash: BlockHash) -> &mut Entry {
        self.entries.get_mut(&hash).expect("only stored blocks are named")
    }
}
