//! Coinbases.

use bitcoin::absolute::LockTime;
use bitcoin::hashes::Hash;
use bitcoin::script::Builder;
use bitcoin::transaction::Version;
use bitcoin::{ScriptBuf, Transaction, TxIn, TxOut, Txid, Witness, WitnessMerkleNode};
use kestrel_chain::merkle_root;

use crate::block::{Origin, Tx};
use crate::limits::SUBSIDY;
use crate::plan::pay;

/// What a witness commitment starts with, by BIP141.
const COMMITMENT_TAG: [u8; 4] = [0xaa, 0x21, 0xa9, 0xed];
const RESERVED_VALUE: [u8; 32] = [0; 32];

/// A coinbase that commits to the witnesses of `txs`. `tag` tells competing blocks apart.
pub(crate) fn ordinary(height: u32, tag: u64, payout: TxOut, txs: &[Tx]) -> Tx {
    let script_sig = height_push(height).push_slice(tag.to_le_bytes()).into_script();
    let whole = txs.iter().filter(|tx| tx.origin() != Origin::Bare);
    let wtxids = whole.map(|tx| Txid::hash(tx.raw()));
    let root = merkle_root([Txid::all_zeros()].into_iter().chain(wtxids)).expect("there is a leaf");
    let commitment = bitcoin::Block::compute_witness_commitment(
        &WitnessMerkleNode::from_raw_hash(root.to_raw_hash()),
        &RESERVED_VALUE,
    );
    let mut data = [0; 36];
    data[..4].copy_from_slice(&COMMITMENT_TAG);
    data[4..].copy_from_slice(commitment.as_byte_array());
    let input =
        TxIn { script_sig, witness: Witness::from_slice(&[RESERVED_VALUE]), ..TxIn::default() };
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
    let transaction = Transaction {
        version: Version::TWO,
        lock_time: LockTime::ZERO,
        input: vec![input],
        output,
    };
    Tx::new(&transaction, transaction.compute_txid(), Origin::Generated, Vec::new())
}
