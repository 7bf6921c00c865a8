//! The signatures in PSBTs that have come back from a signer.

use std::collections::BTreeMap;

use bitcoin::secp256k1::{Message, schnorr};
use bitcoin::sighash::SighashCache;
use bitcoin::{Psbt, TapSighashType, Transaction, Txid, Witness, taproot};

use crate::base::{Error, Result, is_signed, spends};
use crate::facts::Facts;
use crate::keys::{KeyId, Keychain, Sign, Unsigned};
use crate::plans::{Pen, Permit};

/// By transaction and input. They stand in for the wallet's keys for one order.
pub(crate) struct Signatures(BTreeMap<(Txid, usize), taproot::Signature>);

impl Signatures {
    /// A good signature for each of the wallet's inputs in the PSBTs that were `asked` for. Several of the
    /// `returned` ones may be of one transaction, as when each account has a signer of its own.
    pub(super) fn verified(keys: &Keychain, asked: &[Psbt], returned: &[Psbt]) -> Result<Self> {
        returned.iter().try_for_each(|psbt| require_among(asked, psbt))?;
        let mut signatures = BTreeMap::new();
        for (psbt, number) in asked.iter().zip(1..) {
            let copies =
                Vec::from_iter(returned.iter().filter(|copy| copy.unsigned_tx == psbt.unsigned_tx));
            if copies.is_empty() {
                return Err(Error::BadPsbt(format!(
                    "the order has {} PSBTs, and number {number} is missing; give all of them together",
                    asked.len()
                )));
            }
            let prevouts =
                Vec::from_iter(psbt.inputs.iter().flat_map(|input| input.witness_utxo.clone()));
            let own = Vec::from_iter(
                (0..prevouts.len()).filter(|&at| keys.owner(&prevouts[at].script_pubkey).is_some()),
            );
            let mut tx = psbt.unsigned_tx.clone();
            for &at in &own {
                let witness = copies.iter().find_map(|copy| witness_of(&copy.inputs[at]));
                tx.input[at].witness = witness.ok_or_else(|| {
                    Error::BadPsbt(format!("input {at} of PSBT {number} is not signed; a signer needs the keys of all five of the wallet's descriptors"))
                })?;
            }
            let (txid, mut hasher) = (tx.compute_txid(), SighashCache::new(&tx));
            for at in own {
                let altered = |flaw: &str| {
                    Error::AlteredPsbt(format!(
                        "the signature on input {at} of PSBT {number} {flaw}"
                    ))
                };
                let signature = taproot::Signature::from_slice(&tx.input[at].witness[0]).ok();
                let signature = signature.filter(|_| is_signed(&mut hasher, at, &prevouts));
                let signature = signature
                    .ok_or_else(|| altered("is not this wallet's for this transaction"))?;
                let wanted = psbt.inputs[at].taproot_hash_ty().unwrap_or(TapSighashType::Default);
                // Both cover the whole transaction, but one is a byte longer.
                if (wanted, signature.sighash_type)
                    == (TapSighashType::Default, TapSighashType::All)
                {
                    if psbt.fee().is_ok_and(|fee| fee.to_sat() < tx.vsize() as u64) {
                        return Err(Error::BadPsbt("its SIGHASH_ALL makes the transaction too long for the least fee that full nodes take; order it at a higher fee rate".into()));
                    }
                } else if signature.sighash_type != wanted {
                    return Err(altered(&format!(
                        "is {}, and {wanted} was asked for",
                        signature.sighash_type
                    )));
                }
                signatures.insert((txid, at), signature);
            }
        }
        Ok(Self(signatures))
    }

    pub fn pen<'a>(&'a self, _permit: Permit<'a>, facts: Facts<'a>) -> Pen<'a> {
        Pen { _permit, facts, signer: self }
    }
}

fn witness_of(input: &bitcoin::psbt::Input) -> Option<Witness> {
    let finalised = input.final_script_witness.clone().filter(|witness| !witness.is_empty());
    finalised.or(input.tap_key_sig.as_ref().map(Witness::p2tr_key_spend))
}

fn require_among(asked: &[Psbt], returned: &Psbt) -> Result<()> {
    let tx = &returned.unsigned_tx;
    let is_akin =
        |psbt: &&Psbt| spends(&psbt.unsigned_tx).any(|own| spends(tx).any(|from| from == own));
    // An offer and its ending spend the same output.
    let distance = |psbt: &&Psbt| psbt.outputs.len().abs_diff(returned.outputs.len());
    let Some(original) = asked.iter().filter(is_akin).min_by_key(distance) else {
        return Err(Error::OtherOrder(
            "the PSBTs are of several orders; give those of one at a time".into(),
        ));
    };
    let misstated = original.inputs.iter().zip(&returned.inputs).position(|(own, given)| {
        given.witness_utxo.is_some() && given.witness_utxo != own.witness_utxo
    });
    let misstated = misstated.map(|at| format!("it misstates the coin that input {at} spends"));
    difference(&original.unsigned_tx, tx)
        .or(misstated)
        .map_or(Ok(()), |cause| Err(Error::AlteredPsbt(cause)))
}

fn difference(own: &Transaction, given: &Transaction) -> Option<String> {
    let output = own.output.iter().zip(&given.output).position(|(own, given)| own != given);
    Some(match output {
        _ if own == given => return None,
        _ if own.output.len() != given.output.len() => {
            format!("it has {} outputs, and the order has {}", given.output.len(), own.output.len())
        }
        Some(at) if own.output[at].script_pubkey.is_op_return() => {
            "its token amounts or their nonce are not the order's".into()
        }
        Some(at) if own.output[at].script_pubkey == given.output[at].script_pubkey => {
            format!("output {at} has another amount")
        }
        Some(at) => format!("output {at} pays another address"),
        None if !spends(own).eq(spends(given)) => "it spends other coins than the order".into(),
        None => "its version, lock time or sequence numbers are not the order's".into(),
    })
}

impl Sign for Signatures {
    fn sign_inputs(&self, request: &Unsigned) -> Result<Vec<taproot::Signature>> {
        let txid = request.tx.compute_txid();
        let signature =
            |&(at, _): &(usize, KeyId)| self.0.get(&(txid, at)).copied().ok_or(Error::WatchOnly);
        request.inputs.iter().map(signature).collect()
    }

    fn sign_message(&self, _: KeyId, _: &Message) -> Result<schnorr::Signature> {
        Err(Error::WatchOnly)
    }
}
