//! The set of unspent outputs.

use std::collections::HashMap;

use bitcoin::{OutPoint, TxOut, Txid};

/// An unspent output.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Utxo {
    pub output: TxOut,
    /// The block that made it. For a pending transaction's output, the next block.
    pub height: u32,
    pub coinbase: bool,
}

/// What each changed outpoint held before, in order of change.
#[derive(Default)]
pub(crate) struct Undo(Vec<(OutPoint, Option<Utxo>)>);

/// Never iterated, so its order can't leak into results.
#[derive(Default)]
pub(crate) struct Utxos(HashMap<OutPoint, Utxo, foldhash::fast::FixedState>);

impl Utxos {
    pub fn get(&self, outpoint: &OutPoint) -> Option<&Utxo> {
        self.0.get(outpoint)
    }

    /// Spends a transaction's inputs and adds its outputs, checking nothing.
    pub fn apply(&mut self, tx: bitcoin::Transaction, txid: Txid, height: u32, undo: &mut Undo) {
        let coinbase = tx.is_coinbase();
        for input in tx.input.iter().filter(|_| !coinbase) {
            undo.0.push((input.previous_output, self.0.remove(&input.previous_output)));
        }
        for (vout, output) in (0..).zip(tx.output) {
            if !output.script_pubkey.is_op_return() {
                let outpoint = OutPoint::new(txid, vout);
                undo.0.push((outpoint, self.0.insert(outpoint, Utxo { output, height, coinbase })));
            }
        }
    }

    pub fn undo(&mut self, undo: Undo) {
        for (outpoint, before) in undo.0.into_iter().rev() {
            match before {
                Some(utxo) => self.0.insert(outpoint, utxo),
                None => self.0.remove(&outpoint),
            };
        }
    }
}
