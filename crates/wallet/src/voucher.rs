//! A signature by the owner of a ledger entry, which gives a message the standing of that entry.

use bitcoin::hashes::Hash;
use bitcoin::secp256k1::{Message, schnorr};
use bitcoin::{OutPoint, XOnlyPublicKey};
use kestrel_ledger::Owner;
use serde::{Deserialize, Serialize};

use crate::keys::SECP;
use crate::{Network, Wallet};

/// No transaction's digest is made with this hash, so a voucher can spend nothing.
const CONTEXT: &str = "kestrel voucher 1";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voucher {
    pub outpoint: OutPoint,
    signature: [[u8; 32]; 2],
}

impl Voucher {
    /// Whether `owner`, whom the ledger names for the outpoint, signed `message`.
    pub fn is_by(&self, owner: &Owner, network: &Network, message: &[u8]) -> bool {
        let verify = || {
            let script = Some(owner.script()).filter(|script| script.is_p2tr())?;
            let key = XOnlyPublicKey::from_slice(&script.as_bytes()[2..]).ok()?;
            let signature = schnorr::Signature::from_slice(self.signature.as_flattened()).ok()?;
            SECP.verify_schnorr(&signature, &digest(network, self.outpoint, message), &key).ok()
        };
        verify().is_some()
    }
}

impl Wallet {
    /// The entry to vouch with: `last` while that will do, and otherwise the largest.
    pub fn stake(&self, last: Option<OutPoint>) -> Option<OutPoint> {
        let free = self
            .entries
            .iter()
            .filter(|(outpoint, _)| !self.is_offered(outpoint) && !self.is_detached(outpoint));
        free.max_by_key(|(outpoint, entry)| (Some(**outpoint) == last, entry.amount))
            .map(|(outpoint, _)| *outpoint)
    }

    /// None if the wallet is locked, or the entry is not its own.
    pub fn vouch(&self, outpoint: OutPoint, message: &[u8]) -> Option<Voucher> {
        let keypair = self.signer.as_ref()?.keypair(self.own_key(&outpoint)?);
        let digest = digest(&self.network, outpoint, message);
        let mut voucher = Voucher { outpoint, signature: Default::default() };
        let signature = SECP.sign_schnorr_no_aux_rand(&digest, &keypair).serialize();
        voucher.signature.as_flattened_mut().copy_from_slice(&signature);
        Some(voucher)
    }
}

fn digest(network: &Network, outpoint: OutPoint, message: &[u8]) -> Message {
    let mut hasher = blake3::Hasher::new_derive_key(CONTEXT);
    hasher.update(&network.id).update(outpoint.txid.as_byte_array());
    hasher.update(&outpoint.vout.to_le_bytes()).update(message);
    Message::from_digest(hasher.finalize().into())
}
