//! Standing sell offers: one whole entry, signed so that whoever pays the price can take it.

use std::fmt;
use std::str::FromStr;

use bitcoin::bech32::primitives::decode::CheckedHrpstring;
use bitcoin::bech32::{self, Bech32m, Hrp};
use bitcoin::key::Keypair;
use bitcoin::secp256k1::Message;
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::{
    Amount, OutPoint, Psbt, Sequence, TapSighashType, Transaction, TxIn, TxOut, Witness,
};
use kestrel_ledger::{Tokens, View, unpaste};
use serde::{Deserialize, Serialize};

use crate::base::{Error, MAX_COIN, Network, Result, SECP, input, is_signed, transaction};
use crate::keys::{KeyId, OutputKey, Sign, Unsigned, script};

const PREFIX: Hrp = Hrp::parse_unchecked("kstoffer");
const VERSION: u8 = 1;
const SIGHASH: TapSighashType = TapSighashType::SinglePlusAnyoneCanPay;
/// An offer's input has the usual sequence number less its reserve, so that a sale shows its price
/// to nodes that never saw the output that it spends. Up to this reserve the number starts with the
/// bits `11`, and so is neither a time lock nor the tag of an idempotency key.
const MAX_RESERVE: u32 = 1 << 29;
const USUAL_SEQUENCE: u32 = Sequence::ENABLE_RBF_NO_LOCKTIME.0;

/// The signature covers the entry's output and the payout, and nothing else. The buyer writes the
/// payload, so it gets all of the entry. Use [`Offer::verify`] before believing any field.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    network: [u8; 4],
    pub outpoint: OutPoint,
    pub tokens: Tokens,
    /// Base units for the whole lot.
    pub price: u64,
    /// Base units on the entry's output, with the reserve for its cancellation. The payout returns them to the seller.
    pub(crate) carrier: u64,
    owner: OutputKey,
    payee: OutputKey,
    signature: [[u8; 32]; 2],
}

impl Offer {
    /// An offer of `tokens` on `output`, still without its signature.
    pub fn new(
        network: &Network,
        (outpoint, output): (OutPoint, &TxOut),
        tokens: Tokens,
        price: u64,
        payee: &bitcoin::Script,
    ) -> Self {
        let key = |script: &bitcoin::Script| script.as_bytes()[2..].try_into().expect("taproot");
        Self {
            network: short_id(network),
            outpoint,
            tokens,
            price,
            carrier: output.value.to_sat(),
            owner: key(&output.script_pubkey),
            payee: key(payee),
            signature: Default::default(),
        }
    }

    /// `key` is that of the offer's output. None if the signer refuses.
    pub(crate) fn signed_by(
        mut self,
        network: &Network,
        signer: &dyn Sign,
        key: KeyId,
    ) -> Option<Self> {
        let (tx, prevouts) = (&self.alone(network), &[self.prevout()]);
        let request = Unsigned { tx, prevouts, inputs: vec![(0, key)], sighash: SIGHASH };
        let signature = signer.sign_inputs(&request).ok()?.pop()?.signature.serialize();
        self.signature.as_flattened_mut().copy_from_slice(&signature);
        Some(self)
    }

    /// For a seller with no wallet. `keypair` is that of the output, with its taproot tweak.
    pub fn signed(mut self, network: &Network, keypair: &Keypair) -> Self {
        let signature = SECP.sign_schnorr_no_aux_rand(&self.digest(network), keypair).serialize();
        self.signature.as_flattened_mut().copy_from_slice(&signature);
        self
    }

    /// Checks all that needs no ledger, the signature included.
    pub fn verify_signature(&self, network: &Network) -> Result<()> {
        if self.network != short_id(network) {
            return Err(Error::BadOffer("it is for another network"));
        }
        if self.price.max(self.carrier) > MAX_COIN || self.price + self.carrier < network.dust {
            return Err(Error::BadOffer("no transaction can pay its price"));
        }
        if network.reserve_in(self.carrier) > MAX_RESERVE.into() {
            return Err(Error::BadOffer("its output holds more base coin than an offer can state"));
        }
        if !is_signed(&mut SighashCache::new(&self.alone(network)), 0, &[self.prevout()]) {
            return Err(Error::BadOffer("its signature is wrong"));
        }
        Ok(())
    }

    /// Checks that the ledger holds what the offer says.
    pub fn verify_entry(&self, ledger: &(impl View + ?Sized)) -> Result<()> {
        let entry = ledger.entry(&self.outpoint).ok_or(Error::OfferUnknown)?;
        if entry.amount != self.tokens || *entry.owner.script() != script(&self.owner) {
            return Err(Error::BadOffer("the ledger holds other tokens than it claims"));
        }
        if entry.recovered.is_some() {
            return Err(Error::BadOffer("its tokens come straight from a recovery"));
        }
        Ok(())
    }

    pub fn verify(&self, network: &Network, ledger: &(impl View + ?Sized)) -> Result<()> {
        self.verify_signature(network)?;
        self.verify_entry(ledger)
    }

    /// The output that a buyer would spend.
    pub fn prevout(&self) -> TxOut {
        TxOut { value: Amount::from_sat(self.carrier), script_pubkey: script(&self.owner) }
    }

    /// The reserve that the seller's input of a sale states. Any other input of a wallet's states none.
    pub fn stated_reserve(sequence: Sequence) -> u64 {
        let reserve = USUAL_SEQUENCE.checked_sub(sequence.0);
        reserve.filter(|&reserve| reserve <= MAX_RESERVE).map_or(0, u64::from)
    }

    /// The seller's input, with its signature.
    pub fn input(&self, network: &Network) -> TxIn {
        let reserve = network.reserve_in(self.carrier).min(MAX_RESERVE.into()) as u32;
        let signature = [self.signature.as_flattened(), &[SIGHASH as u8]].concat();
        TxIn {
            sequence: Sequence(USUAL_SEQUENCE - reserve),
            witness: Witness::from_slice(&[signature]),
            ..input(self.outpoint)
        }
    }

    /// The output that must have the same index as the seller's input.
    pub(crate) fn payout(&self) -> TxOut {
        let value = Amount::from_sat(self.price + self.carrier);
        TxOut { value, script_pubkey: script(&self.payee) }
    }

    /// All that the signature covers.
    fn alone(&self, network: &Network) -> Transaction {
        transaction(vec![self.input(network)], vec![self.payout()])
    }

    /// The same for an outside signer. The `opening` shows it how many tokens the output holds.
    pub(crate) fn psbt(&self, network: &Network, opening: &Transaction) -> Psbt {
        let mut tx = self.alone(network);
        tx.input[0].witness.clear();
        let mut psbt = Psbt::from_unsigned_tx(tx).expect("it has no signature");
        let input = &mut psbt.inputs[0];
        (input.witness_utxo, input.sighash_type) = (Some(self.prevout()), Some(SIGHASH.into()));
        input.non_witness_utxo = Some(opening.clone());
        psbt
    }

    fn digest(&self, network: &Network) -> Message {
        SighashCache::new(&self.alone(network))
            .taproot_key_spend_signature_hash(0, &Prevouts::One(0, self.prevout()), SIGHASH)
            .expect("input 0 has its output")
            .into()
    }
}

fn short_id(network: &Network) -> [u8; 4] {
    *network.id.first_chunk().expect("32 bytes")
}

impl fmt::Display for Offer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bytes = postcard::to_stdvec(&(VERSION, self)).map_err(|_| fmt::Error)?;
        bech32::encode_to_fmt::<Bech32m, _>(f, PREFIX, &bytes).map_err(|_| fmt::Error)
    }
}

impl FromStr for Offer {
    type Err = Error;

    /// Ignores case, quotes, and the line breaks and quoting marks that mail and chat add.
    fn from_str(text: &str) -> Result<Self> {
        let text = unpaste(text).replace('>', "").to_ascii_lowercase();
        if !text.starts_with("kstoffer1") {
            return Err(Error::BadOffer("an offer's text starts with kstoffer1"));
        }
        let mistyped = Error::BadOffer("its text is mistyped or cut short");
        let checked = CheckedHrpstring::new::<Bech32m>(&text).map_err(|_| mistyped.clone())?;
        match checked.byte_iter().collect::<Vec<_>>().split_first() {
            Some((&VERSION, bytes)) => postcard::from_bytes(bytes).map_err(|_| mistyped),
            _ => Err(Error::BadOffer("it is of a newer kind: upgrade Kestrel")),
        }
    }
}
