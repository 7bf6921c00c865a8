//! The one question before any transaction is signed: whether the wallet stands at a current block.

use bitcoin::{Psbt, TapSighashType, Transaction, TxOut};

use crate::base::{Error, Ledger, Result};
use crate::facts::Facts;
use crate::keys::{Sign, Unsigned};
use crate::plans::Purse;

/// Every signature of a transaction takes one, and only [`Purse::permit`] gives one out. An order asks once
/// for all of its signatures, so it never stops halfway.
#[derive(Clone, Copy)]
pub(crate) struct Permit<'a>(pub(super) &'a dyn Ledger);

impl<'a> Permit<'a> {
    /// The ledger that it was given for.
    pub fn ledger(self) -> &'a dyn Ledger {
        self.0
    }
}

impl Purse<'_> {
    /// It refuses unless the wallet has followed the ledger to a synced block, and is not stopping.
    pub fn permit<'a>(&self, ledger: &'a dyn Ledger) -> Result<Permit<'a>> {
        if self.requests.is_closed {
            return Err(Error::Stopping);
        }
        self.check_ready(ledger)?;
        if self.is_at(ledger) { Ok(Permit(ledger)) } else { Err(Error::Unsynced) }
    }
}

/// Whoever signs an order, with the permit to do so.
pub(crate) struct Pen<'a> {
    pub _permit: Permit<'a>,
    pub facts: Facts<'a>,
    pub signer: &'a dyn Sign,
}

impl Pen<'_> {
    /// Signs the wallet's inputs over the whole transaction, and keeps the others' witnesses. Only a
    /// transaction that a block has held may come here without passing the gate.
    pub fn sign(&self, psbt: &Psbt, prevouts: &[TxOut]) -> Result<Transaction> {
        let owners =
            Vec::from_iter(prevouts.iter().map(|it| self.facts.keys.owner(&it.script_pubkey)));
        let inputs = (0..).zip(&owners).filter_map(|(index, key)| Some((index, (*key)?))).collect();
        let (tx, sighash) = (&psbt.unsigned_tx, TapSighashType::Default);
        let mut signed = Unsigned { tx, prevouts, inputs, sighash }.signed_by(self.signer)?;
        for ((input, given), key) in signed.input.iter_mut().zip(&psbt.inputs).zip(owners) {
            if key.is_none() {
                input.witness = given.final_script_witness.clone().unwrap_or_default();
            }
        }
        Ok(signed)
    }
}
