//! The root of the wallets' index at a release's block, which each provider signs beside the snapshot's pin.
//!
//! The maintainer pins nothing here. A release has an index pin exactly if every provider has signed
//! the same root over the same blocks, so one honest provider vouches for all of them.

use std::fmt;

use ed25519_dalek::{Signature, Signer, SigningKey};
use kestrel_chain::BlockId;
use kestrel_index::Root;
use kestrel_protocol::NetworkId;
use serde::{Deserialize, Serialize};

use crate::PublicKey;

/// Keeps these signatures apart from every other use of a provider's key.
const DOMAIN: &[u8] = b"kestrel index pin 1\0";

/// A root of the index that every provider has signed with a release.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IndexPin {
    /// The snapshot's pin. Revoking it withdraws this root too.
    pub release: [u8; 32],
    pub root: Root,
}

/// What a signature of the index is bound to, so that it goes when that release is revoked.
#[derive(Clone, Copy)]
pub(crate) struct Subject<'a> {
    pub network: &'a NetworkId,
    pub block: BlockId,
    pub pin: &'a [u8; 32],
}

/// A provider's word that it has computed this root from the blocks themselves. It has yet to be checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct IndexSignature {
    first: u32,
    #[serde(with = "hex")]
    root: [u8; 32],
    #[serde(with = "hex")]
    signature: [u8; 64],
}

impl IndexSignature {
    pub fn new(subject: Subject, root: Root, key: &SigningKey) -> Self {
        assert_eq!(root.block, subject.block, "the root must be at the release's block");
        let signature = key.sign(&signed_bytes(subject, root)).to_bytes();
        Self { first: root.first, root: root.hash, signature }
    }

    pub fn root(&self, block: BlockId) -> Root {
        Root { first: self.first, block, hash: self.root }
    }

    pub fn is_of(&self, subject: Subject, key: PublicKey) -> bool {
        let (bytes, signature) = (
            signed_bytes(subject, self.root(subject.block)),
            Signature::from_bytes(&self.signature),
        );
        self.first <= subject.block.height && key.0.verify_strict(&bytes, &signature).is_ok()
    }

    /// Reads the start of `digits`.
    pub fn parse(digits: &str) -> Option<Self> {
        let (first, digits) = digits.split_at_checked(8)?;
        let (root, digits) = digits.split_at_checked(64)?;
        Some(Self {
            first: u32::from_str_radix(first, 16).ok()?,
            root: hex::FromHex::from_hex(root).ok()?,
            signature: hex::FromHex::from_hex(digits.get(..128)?).ok()?,
        })
    }
}

impl fmt::Display for IndexSignature {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (root, signature) = (hex::encode(self.root), hex::encode(self.signature));
        write!(f, "{:08x}{root}{signature}", self.first)
    }
}

fn signed_bytes(Subject { network, block, pin }: Subject, root: Root) -> Vec<u8> {
    let (height, first) = (block.height.to_le_bytes(), root.first.to_le_bytes());
    [DOMAIN, network, &height, block.hash.as_ref(), pin, &first, &root.hash].concat()
}
