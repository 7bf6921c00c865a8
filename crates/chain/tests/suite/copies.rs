//! Copies of a block that a provider may show to its full node.

use bitcoin::consensus::serialize;
use bitcoin::hashes::Hash;
use bitcoin::{Amount, Block, ScriptBuf, TxOut, Witness};
use kestrel_chain::{Bundle, is_exact_copy};

use crate::blocks::*;

fn output(script: &[&[u8]]) -> TxOut {
    TxOut { value: Amount::ZERO, script_pubkey: ScriptBuf::from_bytes(script.concat()) }
}

/// Its coinbase commits to the witnesses.
fn committed(mut block: Block) -> Block {
    let hash = Block::compute_witness_commitment(&block.witness_root().unwrap(), &[0; 32]);
    block.txdata[0].input[0].witness = Witness::from_slice(&[[0; 32]]);
    block.txdata[0]
        .output
        .push(output(&[&[0x6a, 0x24, 0xaa, 0x21, 0xa9, 0xed], hash.as_byte_array()]));
    block_of(block.txdata)
}

/// With Litecoin's flag on the transaction at `place`, which must have no witness.
fn flagged(block: &Block, place: usize) -> Vec<u8> {
    let (mut raw, tx) = (serialize(block), serialize(&block.txdata[place]));
    let start = raw.windows(tx.len()).position(|it| it == tx).unwrap();
    raw.insert(start + tx.len() - 4, 0);
    raw.splice(start + 4..start + 4, [0, 8]);
    raw
}

#[test]
fn no_other_bytes_pass_for_a_block() {
    let block = committed(block(6));
    let (raw, passes) =
        (serialize(&block), |raw: &[u8]| is_exact_copy(raw, block.block_hash(), MARK));
    assert!(passes(&raw));
    for at in 0..raw.len() {
        let mut changed = raw.clone();
        changed[at] ^= 1 << (at % 8);
        assert!(!passes(&changed), "byte {at}");
    }
    let mut stripped = block.clone();
    stripped.txdata.iter_mut().for_each(|tx| tx.input[0].witness.clear());
    let extended = [flagged(&block, 5), vec![1, 2, 3]].concat();
    for copy in [serialize(&stripped), flagged(&block, 1), flagged(&block, 5), extended] {
        assert!(!passes(&copy));
    }
}

#[test]
fn a_block_that_has_lost_its_mweb_extension_does_not_pass() {
    let mut block = block(6);
    block.txdata[5].output[0] = output(&[&[0x58, 0x20], &[7; 32]]);
    let block = committed(block);
    assert!(!is_exact_copy(&serialize(&block), block.block_hash(), MARK));
}

#[test]
fn only_the_last_transaction_may_have_the_mweb_flag() {
    let block = block(6);
    assert!(Bundle::from_block(&flagged(&block, 5), MARK).is_ok());
    assert!(Bundle::from_block(&flagged(&block, 1), MARK).is_err());
}
