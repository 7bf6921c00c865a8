//! Bounds what a provider can make a wallet download for nothing.

use std::time::Duration;

use crate::limits::{FREE_WASTE, SMALL_ANSWER_BYTES, WASTE_RATE};
use crate::query::{self, Answer, Query};

/// A provider that has sent too much of no use rests, and is not called meanwhile.
#[derive(Default)]
pub struct Waste {
    bytes: usize,
    rests_until: Duration,
}

impl Waste {
    pub fn rests_until(&self) -> Duration {
        self.rests_until
    }

    pub fn add(&mut self, wasted: usize, now: Duration) {
        self.bytes = self.bytes.saturating_add(wasted);
        let rest = wasted.min(self.bytes.saturating_sub(FREE_WASTE)) / WASTE_RATE;
        self.rests_until = self.rests_until.max(now) + Duration::from_secs(rest as u64);
    }

    /// Decodes a provider's reply, and counts the bytes that no honest one would have sent.
    pub fn read(&mut self, query: &Query, body: &[u8], now: Duration) -> Option<Answer> {
        let answer = query::decode(body);
        let is_due =
            |answer: &&Answer| body.len() <= SMALL_ANSWER_BYTES || may_be_large(query, answer);
        let used = answer.as_ref().filter(is_due).map_or(0, |it| query::encode(it).len());
        self.add(body.len().saturating_sub(used), now);
        answer
    }
}

fn may_be_large(query: &Query, answer: &Answer) -> bool {
    matches!(
        (query, answer),
        (Query::Objects(_), Answer::Objects(_))
            | (Query::Proofs { .. }, Answer::Proofs { .. })
            | (Query::Ancestors { .. }, Answer::Ancestors { .. })
            | (Query::Opening(..), Answer::Opening(_))
            | (Query::Block(_), Answer::Block(_))
            | (Query::Unmined(_), Answer::Unmined(_))
            | (Query::Coinbase(_), Answer::Coinbase(_))
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_provider_rests_after_padding_garbage_or_a_large_answer_of_another_kind() {
        let (tips, block) = (Query::StaleTips, Query::Block(bitcoin::hashes::Hash::all_zeros()));
        let large = query::encode(&Answer::Block(vec![0; 3_000_000].into()));
        let padded =
            [query::encode(&Answer::Block(Vec::new().into())), vec![0; 3_000_000]].concat();
        let rest = |query, body: &[u8]| {
            let mut waste = Waste::default();
            waste.read(query, body, Duration::ZERO);
            waste.rests_until().as_secs()
        };
        assert_eq!(rest(&block, &large), 0);
        assert_eq!(
            [rest(&block, &padded), rest(&tips, &large), rest(&tips, &large[1..])],
            [1_000; 3]
        );
    }
}
