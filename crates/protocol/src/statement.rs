//! What providers sign.

use ed25519_dalek::{Signature, Signer, SigningKey};
use kestrel_chain::BlockId;
use kestrel_ledger::LedgerHash;
use serde::{Deserialize, Serialize};

use crate::limits::MAX_DISSENTS;
use crate::{NetworkId, ProviderId, Rules};

/// Chosen by a node, so that a statement which holds it can't be a replay.
pub type Nonce = [u8; 16];

/// Keeps statement signatures apart from every other use of a provider's key.
const DOMAIN: &[u8] = b"kestrel statement 1\0";

/// A provider's view at one instant. A newer claim replaces an older one whole.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Claim {
    pub provider: ProviderId,
    /// The tip of its full node.
    pub block: BlockId,
    /// Its ledger hash after that block.
    pub ledger: LedgerHash,
    /// Its own clock, in Unix milliseconds. Strictly increasing while it runs.
    pub time_ms: u64,
    /// Blocks on heavier branches that its full node rejects or can't get.
    pub dissents: Vec<BlockId>,
    pub nonce: Option<Nonce>,
}

impl Claim {
    /// The bytes that the signature covers.
    pub fn signed_bytes(&self, network: &NetworkId) -> Vec<u8> {
        let prefix = [DOMAIN, network].concat();
        postcard::to_extend(self, prefix).expect("a vector takes any claim")
    }

    pub fn sign(self, network: &NetworkId, key: &SigningKey) -> Statement {
        let signature = key.sign(&self.signed_bytes(network));
        Statement { claim: self, signature: [*signature.r_bytes(), *signature.s_bytes()] }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Statement {
    pub claim: Claim,
    /// Ed25519's R and S.
    pub signature: [[u8; 32]; 2],
}

impl Statement {
    /// Whether it is well formed and signed by the provider that it names.
    pub fn is_signed(&self, rules: &Rules) -> bool {
        let Some(key) = rules.roster.get(usize::from(self.claim.provider)) else { return false };
        let signature = Signature::from_components(self.signature[0], self.signature[1]);
        self.claim.dissents.len() <= MAX_DISSENTS
            && key.verify_strict(&self.claim.signed_bytes(&rules.network), &signature).is_ok()
    }
}
