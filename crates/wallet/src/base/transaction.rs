//! The parts of a base-chain transaction, their sizes, and what they must pay.

use std::sync::LazyLock;

use bitcoin::absolute::LockTime;
use bitcoin::secp256k1::{All, Secp256k1};
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::transaction::Version;
use bitcoin::{
    Amount, OutPoint, ScriptBuf, Sequence, Transaction, TxIn, TxOut, XOnlyPublicKey, taproot,
};
use kestrel_ledger::{Payload, Tokens};

use crate::base::{Error, FEE_RATE_KVB, Result, step};

/// A change in the wallet's holdings, fee included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) struct Net {
    pub tokens: i128,
    pub coin: i128,
}

impl Net {
    pub fn after_fee(self, fee: u64) -> Self {
        Self { coin: self.coin - i128::from(fee), ..self }
    }
}

pub(crate) static SECP: LazyLock<Secp256k1<All>> = LazyLock::new(Secp256k1::new);

/// A taproot input with its signature: 57.5 virtual bytes, rounded up.
pub(crate) const INPUT_VBYTES: u64 = 58;
/// The part of that which signing adds.
pub(crate) const SIGNATURE_VBYTES: u64 = 17;
pub(crate) const OUTPUT_VBYTES: u64 = 43;

/// How a transaction is to be paid for.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Fee {
    /// Base units for 1,000 virtual bytes, for the transaction and its unconfirmed ancestors.
    pub rate: u64,
    pub replaced: Option<Replaced>,
    /// What other parties' unconfirmed ancestors lack for that rate.
    pub foreign: u64,
    /// The [coin of the order's key](crate::plans::key_coin), which is chosen whether or not it is needed.
    pub key_coin: Option<OutPoint>,
}

/// What a replacement must beat, by BIP125.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Replaced {
    /// The fees of all that it evicts. Full nodes want that, and the least rate on top.
    pub fee: u64,
    /// The highest rate that one of its rivals has by itself.
    pub rate: u64,
}

impl Fee {
    pub fn at(rate: u64) -> Self {
        Self { rate, replaced: None, foreign: 0, key_coin: None }
    }

    pub fn of(&self, vbytes: u64) -> u64 {
        self.with_parents(vbytes, 0)
    }

    /// The same for a transaction whose unconfirmed ancestors pay `owed` too little for the rate.
    pub fn with_parents(&self, vbytes: u64, owed: u64) -> u64 {
        let at = |rate: u64| (rate * vbytes).div_ceil(1000);
        let step = *FEE_RATE_KVB.start();
        let asked = self.replaced.map(|old| (old.fee + at(step)).max(at(old.rate + step)));
        (at(self.rate) + owed + self.foreign).max(asked.unwrap_or(0))
    }
}

/// The most that a cancellation with one input counts for: its token output, payload and change.
pub(crate) const CANCELLATION_VBYTES: u64 = 190;

pub(crate) fn is_recovery(transaction: &Transaction) -> bool {
    matches!(Payload::from_transaction(transaction), Ok(Payload::Recovery { .. }))
}

/// Litecoin pays what leaves its MWEB extension in a transaction whose first output has witness
/// version 8.
pub(crate) fn is_pegout(transaction: &Transaction) -> bool {
    let first = transaction.output.first();
    first.and_then(|it| it.script_pubkey.witness_version()) == Some(bitcoin::WitnessVersion::V8)
}

pub(crate) fn spends(transaction: &Transaction) -> impl Iterator<Item = OutPoint> {
    step();
    transaction.input.iter().map(|input| input.previous_output)
}

pub(crate) fn is_complete(transaction: &Transaction) -> bool {
    transaction.input.iter().all(|input| !input.witness.is_empty())
}

/// What a transfer counts out to one output. A void transfer pays nothing, and none pays more.
pub(crate) fn stated_tokens(payload: &Payload, vout: u32) -> Option<u64> {
    let Payload::Transfer { amounts, .. } = payload else { return None };
    amounts.iter().find(|(at, _)| *at == vout).map(|(_, tokens)| tokens.0)
}

pub(crate) fn require(holds: bool, otherwise: &str) -> Result<()> {
    if holds { Ok(()) } else { Err(Error::unsafe_because(otherwise)) }
}

/// Whether an input's witness is a good taproot key-path signature.
pub(crate) fn is_signed(
    hasher: &mut SighashCache<&Transaction>,
    index: usize,
    prevouts: &[TxOut],
) -> bool {
    let mut verify = || {
        let witness = &hasher.transaction().input[index].witness;
        let signature =
            taproot::Signature::from_slice(witness.nth(0).filter(|_| witness.len() == 1)?).ok()?;
        // The default type must be left out, never written.
        (signature.to_vec() == witness[0]).then_some(())?;
        let key =
            XOnlyPublicKey::from_slice(prevouts[index].script_pubkey.as_bytes().get(2..)?).ok()?;
        let digest = hasher.taproot_key_spend_signature_hash(
            index,
            &Prevouts::All(prevouts),
            signature.sighash_type,
        );
        SECP.verify_schnorr(&signature.signature, &digest.ok()?.into(), &key).ok()
    };
    verify().is_some()
}

/// An input that lets its transaction be replaced.
pub(crate) fn input(outpoint: OutPoint) -> TxIn {
    TxIn {
        previous_output: outpoint,
        sequence: Sequence::ENABLE_RBF_NO_LOCKTIME,
        ..TxIn::default()
    }
}

pub(crate) fn output(value: u64, script_pubkey: ScriptBuf) -> TxOut {
    TxOut { value: Amount::from_sat(value), script_pubkey }
}

pub(crate) fn has_relative_lock(tx: &Transaction) -> bool {
    tx.input.iter().any(|input| input.sequence.is_relative_lock_time())
}

/// All that tells a copy of the wallet, if it knows none of their inputs, a migration from a sweep of
/// deposits. This version enforces no relative lock.
pub(crate) const MIGRATION_VERSION: Version = Version::ONE;

pub(crate) fn transaction(input: Vec<TxIn>, output: Vec<TxOut>) -> Transaction {
    Transaction { version: Version::TWO, lock_time: LockTime::ZERO, input, output }
}

pub(crate) fn value_of<'a>(outputs: impl IntoIterator<Item = &'a TxOut>) -> u64 {
    outputs.into_iter().fold(0, |sum, output| sum.saturating_add(output.value.to_sat()))
}

pub(crate) fn has_payload(tx: &Transaction) -> bool {
    Payload::from_transaction(tx).is_ok()
}

/// The amounts that a transfer names, each with its output. Any other transaction has none.
pub(crate) fn stated_amounts(tx: &Transaction) -> Vec<(u32, Tokens)> {
    match Payload::from_transaction(tx) {
        Ok(Payload::Transfer { amounts, .. }) => amounts,
        _ => Vec::new(),
    }
}

pub(crate) fn tokens_at(amounts: &[(u32, Tokens)], vout: u32) -> Tokens {
    amounts.iter().find(|(at, _)| *at == vout).map_or(Tokens::ZERO, |it| it.1)
}

/// All outputs but the payload.
pub(crate) fn paid_outputs(tx: &Transaction) -> impl Iterator<Item = &TxOut> {
    tx.output.iter().filter(|output| !output.script_pubkey.is_op_return())
}
