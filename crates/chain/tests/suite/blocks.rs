//! Blocks for the tests, built with the `bitcoin` crate's own hashing and Merkle tree.

use bitcoin::absolute::LockTime;
use bitcoin::consensus::serialize;
use bitcoin::constants::genesis_block;
use bitcoin::hashes::Hash;
use bitcoin::transaction::Version;
use bitcoin::{
    Amount, Block, Network, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Txid, Witness,
};
use kestrel_chain::{Bundle, is_marked};

pub const MARK: u8 = 0x4b;

/// Spends `previous` to one output with a script of `script_len` bytes: 60 bytes plus those.
pub fn spend(previous: OutPoint, script_len: usize) -> Transaction {
    Transaction {
        version: Version::TWO,
        lock_time: LockTime::ZERO,
        input: vec![TxIn { previous_output: previous, ..TxIn::default() }],
        output: vec![TxOut {
            value: Amount::from_sat(546),
            script_pubkey: ScriptBuf::from_bytes(vec![0x51; script_len]),
        }],
    }
}

/// Varies the lock time until the transaction is marked, or is not.
pub fn with_mark(mut tx: Transaction, marked: bool) -> Transaction {
    while is_marked(tx.compute_txid(), MARK) != marked {
        tx.lock_time = LockTime::from_consensus(tx.lock_time.to_consensus_u32().wrapping_add(1));
    }
    tx
}

/// The transaction with this number. Some have witnesses, and sizes vary.
pub fn numbered(number: usize, marked: bool) -> Transaction {
    let mut tx = spend(OutPoint::new(Txid::hash(&number.to_le_bytes()), 0), number % 300);
    if number.is_multiple_of(2) {
        tx.input[0].witness = Witness::from_slice(&[[7; 64]]);
    }
    with_mark(tx, marked)
}

pub fn coinbase() -> Transaction {
    with_mark(spend(OutPoint::null(), 22), false)
}

pub fn block_of(txdata: Vec<Transaction>) -> Block {
    let mut block = Block { txdata, ..genesis_block(Network::Regtest) };
    block.header.merkle_root = block.compute_merkle_root().unwrap();
    block
}

/// A block of `count` transactions. Those at positions 1, 6, 11 and so on are marked.
pub fn block(count: usize) -> Block {
    block_of(
        [coinbase()].into_iter().chain((1..count).map(|at| numbered(at, at % 5 == 1))).collect(),
    )
}

pub fn bundle(block: &Block) -> Bundle {
    Bundle::from_block(&serialize(block), MARK).unwrap()
}
