//! Random forks full of nearly right transactions give the same ledger here and in the reference
//! validator. Ledger hashes cover every change, so comparing them compares the ledgers.
//!
//! `KESTREL_SEEDS` sets how many chains are tried.
#![allow(clippy::disallowed_types, reason = "the reference validator uses them")]

mod forge;

use std::collections::HashMap;

use bitcoin::{Block, OutPoint, TxMerkleNode, consensus::serialize, hashes::Hash};
use kestrel_chain::{BlockId, Bundle};
use kestrel_ledger::{Allocation, Entry, Genesis, LedgerHash, Moves, Owner, Tokens, View};
use kestrel_reference::Validator;

use self::forge::{Forge, MARK, SUPPLY};

const GENESIS_HEIGHT: u32 = 3;
const BLOCKS: usize = 450;

#[derive(Clone)]
struct State {
    /// From the genesis block on.
    chain: Vec<std::rc::Rc<Block>>,
    entries: HashMap<OutPoint, Entry>,
    hash: LedgerHash,
}

impl View for State {
    fn entry(&self, outpoint: &OutPoint) -> Option<Entry> {
        self.entries.get(outpoint).copied()
    }

    fn genesis_height(&self) -> u32 {
        GENESIS_HEIGHT
    }

    fn merkle_root(&self, height: u32) -> Option<TxMerkleNode> {
        Some(self.chain.get((height - GENESIS_HEIGHT) as usize)?.header.merkle_root)
    }
}

/// How often each rule moved tokens.
#[derive(Debug, Default)]
struct Coverage {
    transferred: usize,
    recovered: usize,
    recovered_and_spent: usize,
}

fn start(block: Block) -> (State, Validator) {
    let (issue, hash) = (&block.txdata[1], block.block_hash());
    let owner = Owner::from_script(issue.output[0].script_pubkey.as_bytes()).unwrap();
    let genesis = Genesis {
        block: BlockId { height: GENESIS_HEIGHT, hash },
        txid: issue.compute_txid(),
        allocations: vec![Allocation { vout: 0, amount: Tokens(SUPPLY), owner }],
    };
    let txid = genesis.txid.to_byte_array();
    let reference = Validator::new(MARK, &serialize(&block), GENESIS_HEIGHT, txid).unwrap();
    let (entries, hash) = (genesis.entries().collect(), genesis.ledger_hash());
    (State { chain: vec![block.into()], entries, hash }, reference)
}

fn compare(seed: u64, coverage: &mut Coverage) {
    let mut forge = Forge::new(seed);
    let (first, mut reference) = start(forge.genesis());
    let mut states = vec![first];
    for _ in 0..BLOCKS {
        states.truncate(states.len().saturating_sub(forge.fork_depth()).max(1));
        let mut state = states.last().unwrap().clone();
        let parent = state.chain.last().unwrap().block_hash().to_byte_array();
        let ledger = reference.ledger_at(parent).unwrap();
        let block = forge.block(&state.chain, GENESIS_HEIGHT, ledger);
        let raw = serialize(&block);
        let height = GENESIS_HEIGHT + state.chain.len() as u32;
        let id = BlockId { height, hash: block.block_hash() };

        let bundle = Bundle::from_block(&raw, MARK).unwrap();
        let delta = Moves::read(&bundle).apply(&state, height).unwrap();
        state.hash = state.hash.next(id, &delta);
        reference.add_block(&raw).unwrap();
        let expected = reference.ledger_hash(id.hash.to_byte_array());
        assert_eq!(Some(state.hash.0), expected, "seed {seed}, height {height}");

        for (outpoint, entry) in &delta.spent {
            state.entries.remove(outpoint);
            let is_input =
                |tx: &bitcoin::Transaction| tx.input.iter().any(|i| i.previous_output == *outpoint);
            coverage.recovered_and_spent +=
                usize::from(entry.recovered.is_some() && block.txdata.iter().any(is_input));
        }
        for &(outpoint, entry) in &delta.created {
            state.entries.insert(outpoint, entry);
            coverage.recovered += usize::from(entry.recovered.is_some());
            coverage.transferred += usize::from(entry.recovered.is_none());
        }
        state.chain.push(block.into());
        states.push(state);
    }
}

#[test]
fn the_reference_gets_the_same_ledger() {
    let seeds = std::env::var("KESTREL_SEEDS").map_or(12, |seeds| seeds.parse().unwrap());
    let mut coverage = Coverage::default();
    (0..seeds).for_each(|seed| compare(seed, &mut coverage));
    println!("{coverage:?}");
    let Coverage { transferred, recovered, recovered_and_spent } = coverage;
    assert!(transferred > 1000 && recovered > 100 && recovered_and_spent > 10, "{coverage:?}");
}
