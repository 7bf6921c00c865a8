//! The filters that a relay keeps for other nodes.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use crate::ProviderKey;
use crate::filter::FilterHash;
use crate::limits::RELAYED_FILTER_BYTES;

/// Each filter counts against a provider that signed it, and the one with the most bytes gives way.
/// So a liar's filters can crowd out only each other.
#[derive(Default)]
pub(crate) struct FilterCache(BTreeMap<ProviderKey, Share>);

/// Oldest first.
type Share = VecDeque<(FilterHash, Bytes)>;

fn bytes(share: &Share) -> usize {
    share.iter().map(|(hash, filter)| hash.len() + filter.len()).sum()
}

impl FilterCache {
    pub fn get(&self, hash: &FilterHash) -> Option<&Bytes> {
        self.0.values().flatten().find(|(its, _)| its == hash).map(|(_, filter)| filter)
    }

    pub fn keep(&mut self, signer: ProviderKey, hash: FilterHash, filter: Bytes) {
        if self.get(&hash).is_none() {
            self.0.entry(signer).or_default().push_back((hash, filter));
        }
        while self.0.values().map(bytes).sum::<usize>() > RELAYED_FILTER_BYTES {
            self.0.values_mut().max_by_key(|share| bytes(share)).and_then(VecDeque::pop_front);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::MAX_FILTER_BYTES;

    #[test]
    fn one_providers_large_filters_do_not_evict_anothers() {
        let mut cache = FilterCache::default();
        cache.keep([1; 32], [0; 16], vec![0; 20_000].into());
        (1..=16).for_each(|it| cache.keep([2; 32], [it; 16], vec![0; MAX_FILTER_BYTES].into()));
        assert_eq!([0, 1, 16].map(|it| cache.get(&[it; 16]).is_some()), [true, false, true]);
    }
}
