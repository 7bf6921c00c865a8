//! What a provider's statement tells wallets. The cross-check never reads it.

use kestrel_chain::{BlockId, Chain};
use kestrel_index::Root;
use serde::{Deserialize, Serialize};

use crate::limits::MAX_ROOT_LEAD;
use crate::{Claim, NetworkId};

/// Begins the signed bytes of a claim that has an annex.
const DOMAIN: &[u8] = b"kestrel statement 2\0";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Annex {
    /// In base units for 1,000 virtual bytes.
    pub fee_rate: Option<u64>,
    /// The provider's full node has deleted the blocks below its root's first. Otherwise the provider is
    /// still indexing any that the root lacks.
    #[serde(default)]
    pub is_pruned: bool,
    #[serde(default)]
    root: Option<ShortRoot>,
    /// Earlier releases signed these two in place of a root, and nodes keep such statements as evidence.
    #[serde(default)]
    digest: Option<FormerHash>,
    #[serde(default)]
    index: Option<FormerIndex>,
}

type FormerHash = [u8; 16];
type FormerIndex = (u32, u32, FormerHash);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct ShortRoot {
    first: u32,
    /// None for the claim's own block, which keeps the answer to a datagram small.
    block: Option<BlockId>,
    hash: [u8; 32],
}

impl Annex {
    pub fn new(fee_rate: Option<u64>, root: Option<Root>, is_pruned: bool) -> Self {
        let short = |Root { first, block, hash }| ShortRoot { first, block: Some(block), hash };
        Self { fee_rate, is_pruned, root: root.map(short), digest: None, index: None }
    }

    /// The provider's newest root, if this is the annex of a claim about `claimed`.
    pub fn root(self, claimed: BlockId) -> Option<Root> {
        let ShortRoot { first, block, hash } = self.root?;
        Some(Root { first, block: block.unwrap_or(claimed), hash })
    }

    /// The same annex, as it goes in a claim about `claimed`.
    pub(crate) fn shortened(mut self, claimed: BlockId) -> Self {
        self.root.iter_mut().for_each(|root| _ = root.block.take_if(|it| *it == claimed));
        self
    }

    /// How the claim's signed bytes begin. None for the annex of an earlier release.
    pub(crate) fn signed_prefix(self, network: &NetworkId) -> Option<Vec<u8>> {
        let Self { fee_rate, is_pruned, root, digest, .. } = self;
        (digest.is_none() || root.is_some() || is_pruned).then(|| {
            postcard::to_extend(&(fee_rate, is_pruned, root), [DOMAIN, network].concat())
                .expect("a vector takes any annex")
        })
    }

    /// What earlier releases signed of an annex, in two places.
    pub(crate) fn former_fields(self) -> (Option<(FormerHash, Option<u64>)>, Option<FormerIndex>) {
        (self.digest.map(|digest| (digest, self.fee_rate)), self.index)
    }
}

impl Claim {
    pub fn root(&self) -> Option<Root> {
        self.annex?.root(self.block)
    }

    /// The same, unless it is far beyond any chain. A root has more peaks the higher it is.
    pub(crate) fn root_near(&self, target: &Chain) -> Option<Root> {
        self.root()
            .filter(|root| root.block.height.saturating_sub(target.height()) <= MAX_ROOT_LEAD)
    }
}
