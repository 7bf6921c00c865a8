//! A provider's signed filter hashes for the newest blocks. The signature lets relays pass them on,
//! so that not every wallet has to visit every provider for every block.

use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use kestrel_chain::BlockId;
use serde::{Deserialize, Serialize};

use crate::ProviderKey;
use crate::filter::FilterHash;
use crate::limits::MAX_QUERY_BLOCKS;

/// Keeps these signatures apart from every other use of a provider's key.
const DOMAIN: &[u8] = b"kestrel filter digest 1\0";

/// It does not name its network, provider or block. The asker does, in [`Digest::is_for`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    /// For the block and then its ancestors, newest first.
    hashes: Vec<FilterHash>,
    /// In base units for 1,000 virtual bytes.
    pub fee_rate: Option<u64>,
    signature: [[u8; 32]; 2],
}

impl Digest {
    pub fn sign(
        network: &[u8; 32],
        key: &SigningKey,
        block: BlockId,
        hashes: Vec<FilterHash>,
        fee_rate: Option<u64>,
    ) -> Self {
        let mut digest = Self { hashes, fee_rate, signature: Default::default() };
        let signature = key.sign(&digest.signed_bytes(network, block));
        digest.signature = [*signature.r_bytes(), *signature.s_bytes()];
        digest
    }

    /// Whether it is well formed, and `provider` signed it for `block`.
    pub fn is_for(&self, network: &[u8; 32], provider: &ProviderKey, block: BlockId) -> bool {
        let signature = Signature::from_components(self.signature[0], self.signature[1]);
        (1..=MAX_QUERY_BLOCKS).contains(&self.hashes.len())
            && VerifyingKey::from_bytes(provider)
                .and_then(|key| key.verify_strict(&self.signed_bytes(network, block), &signature))
                .is_ok()
    }

    /// The hashes for the last `count` blocks, oldest first. None if it does not go back that far.
    pub fn last(&self, count: usize) -> Option<Vec<FilterHash>> {
        Some(self.hashes.get(..count)?.iter().rev().copied().collect())
    }

    /// How many blocks below its own lies the one whose filter has this hash.
    pub fn depth_of(&self, filter: &FilterHash) -> Option<u32> {
        self.hashes.iter().position(|hash| hash == filter).map(|depth| depth as u32)
    }

    fn signed_bytes(&self, network: &[u8; 32], block: BlockId) -> Vec<u8> {
        postcard::to_extend(&(block, &self.hashes, self.fee_rate), [DOMAIN, network].concat())
            .expect("plain data always encodes")
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::BlockHash;
    use bitcoin::hashes::Hash;

    use super::*;

    #[test]
    fn a_digest_holds_only_unchanged_and_for_its_own_network_provider_and_block() {
        let [key, other] = [1, 2].map(|seed| SigningKey::from_bytes(&[seed; 32]));
        let [provider, stranger] = [&key, &other].map(|key| key.verifying_key().to_bytes());
        let [block, rival] =
            [1, 2].map(|byte| BlockId { height: 9, hash: BlockHash::from_byte_array([byte; 32]) });
        let sign = |hashes| Digest::sign(&[7; 32], &key, block, hashes, Some(2_000));
        let digest = sign(vec![[9; 16], [8; 16]]);
        assert!(digest.is_for(&[7; 32], &provider, block));
        assert_eq!([2, 3].map(|count| digest.last(count)), [Some(vec![[8; 16], [9; 16]]), None]);

        assert!(!digest.is_for(&[8; 32], &provider, block));
        assert!(!digest.is_for(&[7; 32], &stranger, block));
        assert!(!digest.is_for(&[7; 32], &provider, rival));
        for unsound in [
            Digest { hashes: vec![[9; 16], [0; 16]], ..digest.clone() },
            Digest { hashes: vec![[9; 16]], ..digest.clone() },
            Digest { fee_rate: None, ..digest },
            sign(Vec::new()),
            sign(vec![[9; 16]; MAX_QUERY_BLOCKS + 1]),
        ] {
            assert!(!unsound.is_for(&[7; 32], &provider, block), "{unsound:?}");
        }
    }
}
