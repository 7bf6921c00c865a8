//! Which run of each provider a node has last heard.

use std::num::NonZeroU16;

use crate::{MAX_PROVIDERS, ProviderId};

/// The number that each provider has drawn at its last start. What it had on disk before may be lost.
///
/// Every status carries this, so each number is cut to 16 bits. One restart in 65,535 then goes unseen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Boots([Option<NonZeroU16>; MAX_PROVIDERS]);

impl Boots {
    /// None if the provider has not been heard.
    pub fn of(&self, provider: ProviderId) -> Option<NonZeroU16> {
        *self.0.get(usize::from(provider))?
    }
}

impl Default for Boots {
    fn default() -> Self {
        Self([None; MAX_PROVIDERS])
    }
}

/// In the roster's order, with 0 for a provider that has not been heard.
impl FromIterator<u32> for Boots {
    fn from_iter<T: IntoIterator<Item = u32>>(boots: T) -> Self {
        let mut all = Self::default();
        let cut =
            |boot: u32| NonZeroU16::new((boot.checked_sub(1)? % u32::from(u16::MAX)) as u16 + 1);
        all.0.iter_mut().zip(boots).for_each(|(place, boot)| *place = cut(boot));
        all
    }
}
