//! A signature by the owner of an output, which gives a message the standing of that output.

use bitcoin::hashes::Hash;
use bitcoin::secp256k1::{Message, schnorr};
use bitcoin::{OutPoint, Script, TxOut, XOnlyPublicKey};
use kestrel_chain::Tx;
use kestrel_ledger::{Entry, Owner, Payload, SpendProof, Tokens};
use serde::{Deserialize, Serialize};

use crate::base::{Ledger, Network, SECP};

/// No transaction's digest is made with this hash, so a voucher can spend nothing.
const CONTEXT: &str = "kestrel voucher 1";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voucher {
    pub outpoint: OutPoint,
    pub(crate) signature: [[u8; 32]; 2],
    /// For an output that is in no ledger, the transaction that made it.
    pub proof: Option<Box<SpendProof>>,
}

/// An empty listing that replaces the one with the wallet's quotes. It is signed and saved with that,
/// since a wallet that starts after a crash is locked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Retraction {
    pub until: u32,
    pub serial: u64,
    pub voucher: Voucher,
}

/// A taker's signature by one of its coins. Providers can tell whether that coin is unspent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bond {
    pub outpoint: OutPoint,
    pub output: TxOut,
    pub(crate) signature: [[u8; 32]; 2],
}

impl Voucher {
    /// The entry that it stands on. An output of base coin counts as an entry of no tokens. Nothing
    /// shows whether that one is unspent, but making it cost a fee.
    pub fn entry(&self, ledger: &dyn Ledger) -> Option<Entry> {
        let Some(proof) = &self.proof else { return ledger.entry(&self.outpoint) };
        let parent = proof.verify(ledger.merkle_root(proof.height)?)?;
        let (_, script) = parent.outputs().nth(self.outpoint.vout as usize)?;
        let owner = Owner::from_script(script).filter(|_| parent.txid() == self.outpoint.txid)?;
        shows_base_coin(proof, self.outpoint).then(|| Entry::new(Tokens::ZERO, owner))
    }

    /// Whether `owner`, whom its entry names, signed `message`.
    pub fn is_by(&self, owner: &Owner, network: &Network, message: &[u8]) -> bool {
        verify(owner.script(), &self.signature, &vouched_digest(network, self.outpoint, message))
    }
}

impl Bond {
    pub fn is_for(&self, network: &Network, message: &[u8]) -> bool {
        let digest = vouched_digest(network, self.outpoint, message);
        verify(&self.output.script_pubkey, &self.signature, &digest)
    }
}

/// Whether the transaction in a proof gives `output` no tokens. A voucher's signature does not cover its
/// proof, so anyone could otherwise add one, and make a spent entry stand again as base coin.
pub(crate) fn shows_base_coin(proof: &SpendProof, output: OutPoint) -> bool {
    let names = |amounts: &[(u32, Tokens)]| amounts.iter().any(|(vout, _)| *vout == output.vout);
    let gives_tokens = |(payload, _)| match payload {
        Payload::Issue { amounts } => names(&amounts),
        Payload::Transfer { amounts, remainder } => names(&amounts) || remainder == output.vout,
        Payload::Recovery { vout, .. } => vout == output.vout,
    };
    Tx::parse(&proof.spender).is_some_and(|parent| {
        !parent.outputs().filter_map(|(_, script)| Payload::from_script(script)).any(gives_tokens)
    })
}

fn verify(script: &Script, signature: &[[u8; 32]; 2], digest: &Message) -> bool {
    let verify = || {
        let key =
            XOnlyPublicKey::from_slice(script.is_p2tr().then(|| &script.as_bytes()[2..])?).ok()?;
        let signature = schnorr::Signature::from_slice(signature.as_flattened()).ok()?;
        SECP.verify_schnorr(&signature, digest, &key).ok()
    };
    verify().is_some()
}

pub(crate) fn vouched_digest(network: &Network, outpoint: OutPoint, message: &[u8]) -> Message {
    let mut hasher = blake3::Hasher::new_derive_key(CONTEXT);
    hasher.update(&network.id).update(outpoint.txid.as_byte_array());
    hasher.update(&outpoint.vout.to_le_bytes()).update(message);
    Message::from_digest(hasher.finalize().into())
}
