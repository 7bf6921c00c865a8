//! A tree of blocks, and one ledger that moves along it.

use std::collections::{BTreeMap, HashMap};

use bitcoin::{BlockHash, ScriptBuf, TxMerkleNode, Txid, block::Header, hashes::Hash};

use crate::{
    Block, Error, Ledger,
    block::parse_whole,
    ledger::{Changes, Edit},
    rules::{self, Place},
};

#[derive(Clone, Debug)]
struct Link {
    parent: BlockHash,
    height: u32,
    root: TxMerkleNode,
    ledger_hash: [u8; 32],
}

/// Gives the ledger at any block that was added, on any fork. Hashes are in hash order.
#[derive(Clone, Debug)]
pub struct Validator {
    mark: u8,
    genesis_height: u32,
    links: HashMap<BlockHash, Link>,
    /// By height, so that the oldest are easy to forget.
    changes: BTreeMap<(u32, BlockHash), Changes>,
    /// The chain from the genesis block to the block that `ledger` is at.
    path: Vec<BlockHash>,
    ledger: Ledger,
    /// What each transaction gave to taproot owners or took from them, for the blocks that have any.
    taproot_moves: HashMap<BlockHash, Vec<(Txid, ScriptBuf, i64)>>,
}

impl Validator {
    /// Starts from the raw genesis block, and reads the allocations from its transaction `issue`.
    pub fn new(mark: u8, genesis: &[u8], height: u32, issue: [u8; 32]) -> Result<Self, Error> {
        let (header, transactions) = parse_whole(genesis)?;
        let issue = Txid::from_byte_array(issue);
        let mut ledger = Ledger::default();
        let mut edit = Edit::new(&mut ledger);
        let found = transactions.iter().find(|(txid, _)| *txid == issue);
        found
            .and_then(|(_, tx)| rules::issue(&mut edit, issue, tx))
            .ok_or(Error::NoIssue(issue))?;
        let changes = edit.finish();

        let mut validator = Validator {
            mark,
            genesis_height: height,
            links: HashMap::new(),
            changes: BTreeMap::new(),
            path: Vec::new(),
            ledger,
            taproot_moves: HashMap::new(),
        };
        validator.link(&header, height, [0; 32], changes);
        Ok(validator)
    }

    /// Adds a raw block whose parent was added before. Adding one twice does nothing.
    pub fn add_block(&mut self, raw: &[u8]) -> Result<(), Error> {
        self.add_parsed(&Block::parse(raw, self.mark)?)
    }

    /// [`add_block`](Self::add_block) for a block that is parsed already.
    pub fn add_parsed(&mut self, block: &Block) -> Result<(), Error> {
        if self.links.contains_key(&block.header.block_hash()) {
            return Ok(());
        }
        self.move_to(block.header.prev_blockhash)?;
        let parent = &self.links[&block.header.prev_blockhash];
        let root_at = |height: u32| {
            let block = self.path.get(height.checked_sub(self.genesis_height)? as usize)?;
            Some(self.links[block].root)
        };
        let place = Place { height: parent.height + 1, root_at: &root_at };

        let mut edit = Edit::new(&mut self.ledger);
        for (txid, transaction) in &block.marked {
            rules::apply(&mut edit, &place, *txid, transaction);
            for (owner, tokens) in edit.taproot_moves.drain(..) {
                let moves = self.taproot_moves.entry(block.header.block_hash()).or_default();
                moves.push((*txid, owner, tokens));
            }
        }
        let changes = edit.finish();
        assert!(changes.keeps_supply(), "block {} changed the supply", place.height);
        self.link(&block.header, place.height, parent.ledger_hash, changes);
        Ok(())
    }

    /// The whole ledger after `block`. It costs the changes on the way from the last block used.
    pub fn ledger_at(&mut self, block: [u8; 32]) -> Result<&Ledger, Error> {
        self.move_to(BlockHash::from_byte_array(block))?;
        Ok(&self.ledger)
    }

    pub fn ledger_hash(&self, block: [u8; 32]) -> Option<[u8; 32]> {
        Some(self.links.get(&BlockHash::from_byte_array(block))?.ledger_hash)
    }

    pub(crate) fn taproot_moves(&self, block: BlockHash) -> &[(Txid, ScriptBuf, i64)] {
        self.taproot_moves.get(&block).map_or(&[], Vec::as_slice)
    }

    /// Gives up the means to undo blocks below `height`, so that a long history can be streamed.
    /// Each of them still takes about 200 bytes, and keeps its ledger hash.
    pub fn forget_below(&mut self, height: u32) {
        self.changes = self.changes.split_off(&(height, BlockHash::all_zeros()));
    }

    fn link(&mut self, header: &Header, height: u32, parent_hash: [u8; 32], changes: Changes) {
        let hash = header.block_hash();
        let ledger_hash = changes.ledger_hash(parent_hash, height, hash);
        let (parent, root) = (header.prev_blockhash, header.merkle_root);
        self.links.insert(hash, Link { parent, height, root, ledger_hash });
        self.changes.insert((height, hash), changes);
        self.path.push(hash);
    }

    /// Undoes blocks down to the fork point, and redoes them up to `target`.
    fn move_to(&mut self, target: BlockHash) -> Result<(), Error> {
        let (mut fork, mut branch) = (target, Vec::new());
        let kept = loop {
            let link = self.links.get(&fork).ok_or(Error::UnknownBlock(target))?;
            let index = (link.height - self.genesis_height) as usize;
            if self.path.get(index) == Some(&fork) {
                break index + 1;
            }
            branch.push(fork);
            fork = link.parent;
        };
        branch.reverse();

        let changes_of = |blocks: &[BlockHash]| {
            let changes = blocks.iter().map(|b| self.changes.get(&(self.links[b].height, *b)));
            changes.collect::<Option<Vec<_>>>().ok_or(Error::Forgotten(target))
        };
        let (undone, redone) = (changes_of(&self.path[kept..])?, changes_of(&branch)?);
        undone.into_iter().rev().for_each(|changes| self.ledger.undo(changes));
        redone.into_iter().for_each(|changes| self.ledger.redo(changes));
        self.path.truncate(kept);
        self.path.extend(branch);
        Ok(())
    }
}
