//! Coinbases and Merkle roots.

use bitcoin::absolute::LockTime;
use bitcoin::hashes::{Hash, HashEngine, sha256d};
use bitcoin::script::Builder;
use bitcoin::transaction::Version;
use bitcoin::{ScriptBuf, Transaction, TxIn, TxOut, Witness, WitnessMerkleNode, merkle_tree};
use rayon::prelude::*;

use crate::block::{Origin, Tx};
use crate::limits::SUBSIDY;
use crate::plan::pay;

/// What a witness commitment starts with, by BIP141.
const COMMITMENT_TAG: [u8; 4] = [0xaa, 0x21, 0xa9, 0xed];
const RESERVED_VALUE: [u8; 32] = [0; 32];
/// One thread hashes a subtree this many levels deep.
const SUBTREE_DEPTH: u32 = 8;

/// A coinbase that commits to the witnesses of `txs`. `tag` tells competing blocks apart.
pub(crate) fn ordinary(height: u32, tag: u64, payout: TxOut, txs: &[Tx]) -> Tx {
    let script_sig = height_push(height).push_slice(tag.to_le_bytes()).into_script();
    let whole = txs.iter().filter(|tx| tx.origin() != Origin::Bare);
    let wtxids = whole.map(|tx| tx.wtxid().to_raw_hash());
    let root = merkle_root(&[Hash::all_zeros()].into_iter().chain(wtxids).collect::<Vec<_>>());
    let commitment = bitcoin::Block::compute_witness_commitment(
        &WitnessMerkleNode::from_raw_hash(root),
        &RESERVED_VALUE,
    );
    let mut data = [0; 36];
    data[..4].copy_from_slice(&COMMITMENT_TAG);
    data[4..].copy_from_slice(commitment.as_byte_array());
    let input = TxIn { script_sig, witness: Witness::from_slice(&[RESERVED_VALUE]), ..TxIn::default() };
    finish(input, vec![payout, pay(ScriptBuf::new_op_return(data), 0)])
}

/// A coinbase of 64 bytes: its two scripts have four bytes between them.
pub(crate) fn tiny(height: u32, tag: u64) -> Tx {
    let mut script = height_push(height).into_bytes();
    script.resize(4, 0);
    let input = TxIn { script_sig: script.into(), ..TxIn::default() };
    finish(input, vec![pay(ScriptBuf::new(), tag % SUBSIDY.to_sat())])
}

fn height_push(height: u32) -> Builder {
    Builder::new().push_int(height.into())
}

fn finish(input: TxIn, output: Vec<TxOut>) -> Tx {
    let transaction =
        Transaction { version: Version::TWO, lock_time: LockTime::ZERO, input: vec![input], output };
    Tx::new(&transaction, transaction.compute_txid(), Origin::Generated, Vec::new())
}

/// Bitcoin's Merkle root of one leaf or more, with subtrees on separate threads.
pub(crate) fn merkle_root(leaves: &[sha256d::Hash]) -> sha256d::Hash {
    let root = |leaves: &[sha256d::Hash]| {
        merkle_tree::calculate_root(leaves.iter().copied()).expect("a block has a coinbase")
    };
    if leaves.len() <= 1 << SUBTREE_DEPTH {
        return root(leaves);
    }
    // A short last subtree is paired with itself until it is as deep as the others.
    let subtree = |leaves: &[sha256d::Hash]| {
        (leaves.len().next_power_of_two().ilog2()..SUBTREE_DEPTH).fold(root(leaves), |node, _| {
            let mut engine = sha256d::Hash::engine();
            (0..2).for_each(|_| engine.input(node.as_byte_array()));
            sha256d::Hash::from_engine(engine)
        })
    };
    root(&leaves.par_chunks(1 << SUBTREE_DEPTH).map(subtree).collect::<Vec<_>>())
}
