//! How much of a provider's answer is [waste](kestrel_messages::Waste) to its search.

use super::calls::Purpose;
use super::pages::Call;
use crate::limits::FREE_DECOYS;
use crate::query::{self, Answer};

/// An answer's bytes, and those among them that are of no use even if the search takes it.
pub(super) struct Weight {
    pub all: usize,
    pub junk: usize,
}

impl Weight {
    pub fn of(purpose: &Purpose, answer: Option<&Answer>) -> Self {
        let all = answer.map_or(0, |it| query::encode(it).len());
        let junk = match (purpose, answer) {
            (
                Purpose::Pages(Call::Lookup { asked, .. })
                | Purpose::Older(Call::Lookup { asked, .. }),
                Some(Answer::Listing { listing, .. }),
            ) => {
                let hits = listing.hits.iter();
                let strangers = hits.filter(|it| asked.binary_search(&it.fingerprint).is_err());
                all / listing.hits.len().max(1) * strangers.count().saturating_sub(FREE_DECOYS)
            }
            (Purpose::Probe, _) => all,
            _ => 0,
        };
        Self { all, junk }
    }
}
