//! The providers' signatures of a release, as a dispute carries them.
//!
//! A provider that started from a release has no ledger hashes from before it, and its full node may have
//! pruned those blocks. It can still show that the providers themselves once signed another ledger.

use kestrel_chain::BlockId;
use kestrel_ledger::LedgerHash;
use serde::{Deserialize, Serialize};

use crate::{NetworkId, NodeKey, Rules};

/// Keeps these signatures apart from every other use of a provider's key.
const DOMAIN: &[u8] = b"kestrel release 1\0";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedRelease {
    pub block: BlockId,
    pub pin: [u8; 32],
    pub ledger: LedgerHash,
    /// Each signer's key, and Ed25519's R and S. The reader's roster may differ from the signers'.
    pub signatures: Vec<(NodeKey, [[u8; 32]; 2])>,
}

impl SignedRelease {
    /// What a provider signs to attest a release.
    pub fn signed_bytes(
        network: &NetworkId,
        block: BlockId,
        pin: &[u8; 32],
        ledger: LedgerHash,
    ) -> Vec<u8> {
        [DOMAIN, network, &block.height.to_le_bytes(), block.hash.as_ref(), pin, &ledger.0].concat()
    }

    /// Whether most of the roster has signed it.
    pub fn is_signed_by_most(&self, rules: &Rules) -> bool {
        let bytes = Self::signed_bytes(&rules.network, self.block, &self.pin, self.ledger);
        let signers = rules.roster.iter().zip(0..).filter(|&(key, provider)| {
            let signed = self.signatures.iter().find(|(signer, _)| signer.0 == *key.as_bytes());
            signed.is_some_and(|(_, signature)| rules.is_signed_by(provider, &bytes, signature))
        });
        2 * signers.count() > rules.roster.len()
    }
}
