//! The past ledger hashes that a provider signs in a dispute.

use ed25519_dalek::{Signer, SigningKey};
use kestrel_chain::BlockId;
use kestrel_ledger::LedgerHash;
use serde::{Deserialize, Serialize};

use crate::limits::PAST_HASHES;
use crate::{NetworkId, ProviderId, Rules};

/// Keeps these signatures apart from every other use of a provider's key.
const DOMAIN: &[u8] = b"kestrel past hashes 1\0";

/// The heights from `from` to `to`, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heights {
    pub from: u32,
    pub to: u32,
}

impl Heights {
    pub(crate) fn only(height: u32) -> Self {
        Self { from: height, to: height }
    }

    /// All of them if there are at most [`PAST_HASHES`], and otherwise that many, evenly spread and
    /// with both ends. There are none if `to` is below `from`.
    pub fn samples(self) -> impl ExactSizeIterator<Item = u32> {
        let width = self.to.checked_sub(self.from);
        let count = width.map_or(0, |width| width.min(PAST_HASHES - 1) + 1);
        let (width, gaps) = (u64::from(width.unwrap_or(0)), u64::from(count.max(2) - 1));
        (0..count).map(move |index| self.from + (u64::from(index) * width / gaps) as u32)
    }

    /// Those that `other` has too.
    pub fn within(self, other: Heights) -> Heights {
        Heights { from: self.from.max(other.from), to: self.to.min(other.to) }
    }
}

/// What a node's own replay gave at one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PastBlock {
    pub block: BlockId,
    pub ledger: LedgerHash,
    /// Whether the block came by a run proof.
    pub is_proven: bool,
}

/// A provider's ledger hashes at the [samples](Heights::samples) of some heights.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PastHashes {
    pub provider: ProviderId,
    /// The lowest height.
    pub from: u32,
    /// The highest block, which names the branch.
    pub to: BlockId,
    pub hashes: Vec<LedgerHash>,
}

impl PastHashes {
    /// `None` if there are no blocks.
    pub fn new(provider: ProviderId, blocks: &[PastBlock]) -> Option<Self> {
        let (from, to) = (blocks.first()?.block.height, blocks.last()?.block);
        Some(Self { provider, from, to, hashes: blocks.iter().map(|it| it.ledger).collect() })
    }

    pub fn heights(&self) -> Heights {
        Heights { from: self.from, to: self.to.height }
    }

    fn signed_bytes(&self, network: &NetworkId) -> Vec<u8> {
        postcard::to_extend(self, [DOMAIN, network].concat()).expect("a vector takes any hashes")
    }

    pub fn sign(self, network: &NetworkId, key: &SigningKey) -> SignedPast {
        let signature = key.sign(&self.signed_bytes(network));
        SignedPast { past: self, signature: [*signature.r_bytes(), *signature.s_bytes()] }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedPast {
    pub past: PastHashes,
    /// Ed25519's R and S.
    pub signature: [[u8; 32]; 2],
}

impl SignedPast {
    /// Whether it is well formed and signed by the provider that it names.
    pub fn is_signed(&self, rules: &Rules) -> bool {
        let Self { past, signature } = self;
        !past.hashes.is_empty()
            && past.hashes.len() == past.heights().samples().len()
            && rules.is_signed_by(past.provider, &past.signed_bytes(&rules.network), signature)
    }
}
