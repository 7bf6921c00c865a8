//! The count of changes to the wallet's quotes, which tells a later copy of its file from an earlier one.
//!
//! A withdrawal, a new price or an unmined fill leaves no trace on the chain, so providers keep the count.

use std::collections::BTreeMap;

use bitcoin::secp256k1::{Keypair, Message, XOnlyPublicKey, schnorr};
use serde::{Deserialize, Serialize};

use crate::keys::SECP;
use crate::record::Record;
use crate::{ProviderKey, Wallet};

/// A revision that a wallet has signed for one provider to keep.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// It is the same in every copy of the wallet, and another one for each provider.
    pub key: [u8; 32],
    pub revision: u64,
    signature: [[u8; 32]; 2],
}

impl Stamp {
    pub fn is_sound(&self) -> bool {
        let key = XOnlyPublicKey::from_slice(&self.key).ok();
        let signature = schnorr::Signature::from_slice(self.signature.as_flattened()).ok();
        key.zip(signature).is_some_and(|(key, signature)| {
            SECP.verify_schnorr(&signature, &digest(self.revision), &key).is_ok()
        })
    }
}

fn digest(revision: u64) -> Message {
    Message::from_digest(blake3::derive_key("kestrel revision 1", &revision.to_le_bytes()))
}

impl Wallet {
    /// Rises whenever a quote is posted, changed, filled or ended.
    pub fn quotes_revision(&self) -> u64 {
        self.postings.revision
    }

    /// Counts on from past another copy's revision.
    pub fn overtake(&mut self, revision: u64) {
        let revision = revision.saturating_add(1);
        if self.postings.revision < revision {
            self.record(Record::Recounted { revision });
        }
    }

    /// The providers that have not answered since some start, each with the revision at that start.
    /// This file has given them no higher one.
    pub fn unheard(&self) -> &BTreeMap<ProviderKey, u64> {
        &self.postings.unheard
    }

    pub fn set_unheard(&mut self, providers: BTreeMap<ProviderKey, u64>) {
        if self.postings.unheard != providers {
            self.record(Record::Unheard(providers));
        }
    }

    /// Whether some copy of the wallet's file could still list a quote that this one has had.
    pub fn has_unexpired_quote(&self, time: u64) -> bool {
        self.postings.revision > 0 && time < self.postings.last_expiry
    }

    /// The key follows from the extended public keys, so that a locked wallet can sign too.
    pub fn stamp(&self, provider: &ProviderKey, revision: u64) -> Stamp {
        let mut hasher = blake3::Hasher::new_derive_key("kestrel revision key 1");
        hasher.update(&self.network.id).update(provider);
        self.keys.public().iter().for_each(|branch| _ = hasher.update(&branch.encode()));
        let keypair = Keypair::from_seckey_slice(&SECP, hasher.finalize().as_bytes());
        let (keypair, mut signature) = (keypair.expect("odds of 2^-127"), [[0; 32]; 2]);
        let bytes = SECP.sign_schnorr_no_aux_rand(&digest(revision), &keypair).serialize();
        signature.as_flattened_mut().copy_from_slice(&bytes);
        Stamp { key: keypair.x_only_public_key().0.serialize(), revision, signature }
    }
}
