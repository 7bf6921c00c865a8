//! A set of the roster's providers, in one word.

use crate::ProviderId;
use crate::limits::MAX_PROVIDERS;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ProviderSet(u64);

const _: () = assert!(MAX_PROVIDERS <= u64::BITS as usize);

impl ProviderSet {
    pub fn insert(&mut self, provider: ProviderId) {
        self.0 |= 1 << provider;
    }

    pub fn contains(self, provider: ProviderId) -> bool {
        self.0 >> provider & 1 == 1
    }

    pub fn with(self, others: Self) -> Self {
        Self(self.0 | others.0)
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn without(self, others: Self) -> Self {
        Self(self.0 & !others.0)
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(self) -> impl Iterator<Item = ProviderId> {
        let end = (u64::BITS - self.0.leading_zeros()) as ProviderId;
        (0..end).filter(move |&provider| self.contains(provider))
    }
}

impl FromIterator<ProviderId> for ProviderSet {
    fn from_iter<I: IntoIterator<Item = ProviderId>>(providers: I) -> Self {
        let mut set = Self::default();
        providers.into_iter().for_each(|provider| set.insert(provider));
        set
    }
}
