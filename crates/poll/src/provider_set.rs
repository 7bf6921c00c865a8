//! A set of the roster's providers, in one word.

use crate::{MAX_PROVIDERS, ProviderId};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct ProviderSet(u64);

const _: () = assert!(MAX_PROVIDERS <= u64::BITS as usize);

impl ProviderSet {
    /// A whole roster of this size.
    pub fn all(size: usize) -> Self {
        (0..size as ProviderId).collect()
    }

    /// Returns whether it was in the set.
    pub fn remove(&mut self, provider: ProviderId) -> bool {
        let was_member = self.contains(provider);
        self.0 &= !(1 << provider);
        was_member
    }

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
