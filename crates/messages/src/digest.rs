//! A provider's filter hashes for the newest blocks. Its statement carries a hash of them, so any
//! peer can pass them on, and no wallet has to visit a provider for a new block.

use bytes::Bytes;
use kestrel_chain::BlockId;
use serde::{Deserialize, Serialize};

use crate::filter::{self, FilterHash};
use crate::limits::{MAX_FILTER_BYTES, MAX_QUERY_BLOCKS};

/// The filter hashes of a block and of up to 15 of its ancestors, newest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest(pub Vec<FilterHash>);

impl Digest {
    pub fn hash(&self) -> FilterHash {
        filter::hash(self.0.as_flattened())
    }
}

/// What a provider's statement says of its filters. Providers that agree have equal ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Annex {
    pub block: BlockId,
    /// The [hash](Digest::hash) of its digest for that block.
    pub digest: FilterHash,
}

/// One filter, with the digest that ties it to an annex.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Excerpt {
    pub digest: Digest,
    pub filter: Bytes,
}

impl Excerpt {
    /// The filter's hash, if the annex commits to it for the block that is `depth` below its own.
    pub fn check(&self, annex: Annex, depth: u8) -> Option<FilterHash> {
        let hash = *self.digest.0.get(usize::from(depth))?;
        let is_signed = || self.digest.hash() == annex.digest && filter::hash(&self.filter) == hash;
        (!self.is_oversized() && is_signed()).then_some(hash)
    }

    /// Whether it is larger than any block could make it.
    pub fn is_oversized(&self) -> bool {
        self.digest.0.len() > MAX_QUERY_BLOCKS || self.filter.len() > MAX_FILTER_BYTES
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::BlockHash;
    use bitcoin::hashes::Hash;

    use super::*;

    #[test]
    fn an_excerpt_holds_only_with_the_signed_digest_and_the_filter_of_its_depth() {
        let block = BlockId { height: 9, hash: BlockHash::all_zeros() };
        let digest =
            |filters: &[&[u8]]| Digest(filters.iter().map(|it| filter::hash(it)).collect());
        let excerpt = |digest, filter| Excerpt { digest, filter: Bytes::from_static(filter) };
        let signed = digest(&[b"tip", b"parent"]);
        let annex = Annex { block, digest: signed.hash() };
        let parent = excerpt(signed.clone(), b"parent");
        let hashes = [0, 1, 2].map(|depth| parent.check(annex, depth));
        assert_eq!(hashes, [None, Some(filter::hash(b"parent")), None]);
        assert_eq!(excerpt(signed, b"forged").check(annex, 1), None);
        assert_eq!(excerpt(digest(&[b"tip", b"forged"]), b"forged").check(annex, 1), None);

        let long = digest(&[&b"tip"[..]; MAX_QUERY_BLOCKS + 1]);
        let annex = Annex { block, digest: long.hash() };
        assert_eq!(excerpt(long, b"tip").check(annex, 0), None);
    }
}
