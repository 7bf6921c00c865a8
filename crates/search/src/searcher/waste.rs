//! Bounds what a provider can make a wallet download for nothing.

use std::time::Duration;

use super::calls::Purpose;
use super::pages::Call;
use crate::limits::{FREE_DECOYS, FREE_WASTE, WASTE_RATE};
use crate::query::{self, Answer};

/// A provider that has sent too much of no use rests. That costs it no say, since helpers can answer for it.
#[derive(Default)]
pub(super) struct Waste {
    bytes: usize,
    pub rests_until: Duration,
}

/// An answer's bytes, and those among them that are of no use even if it is sound.
pub(super) struct Weight(usize, usize);

impl Waste {
    pub fn weigh(purpose: &Purpose, answer: Option<&Answer>) -> Weight {
        let bytes = answer.map_or(0, |it| query::encode(it).len());
        let (Purpose::Pages(Call::Lookup { asked, .. }), Some(Answer::Listing { listing, .. })) =
            (purpose, answer)
        else {
            return Weight(bytes, 0);
        };
        let strangers =
            listing.hits.iter().filter(|it| asked.binary_search(&it.fingerprint).is_err());
        let junk = strangers.count().saturating_sub(FREE_DECOYS);
        Weight(bytes, bytes / listing.hits.len().max(1) * junk)
    }

    pub fn note(&mut self, Weight(bytes, junk): Weight, is_taken: bool, now: Duration) {
        let wasted = if is_taken { junk } else { bytes };
        self.bytes = self.bytes.saturating_add(wasted);
        let rest = wasted.min(self.bytes.saturating_sub(FREE_WASTE)) / WASTE_RATE;
        self.rests_until = self.rests_until.max(now) + Duration::from_secs(rest as u64);
    }
}
