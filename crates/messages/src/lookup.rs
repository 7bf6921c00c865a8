//! Lookups in a provider's index, with which a wallet searches many blocks in one question.
//!
//! The index says how many transactions of each block have each *fingerprint*, which is a short hash
//! of a taproot script that is paid or of an output that is spent. A wallet sends only the first
//! bits of its fingerprints, gets all that begin so, and picks out its own.

use std::ops::RangeInclusive;

use kestrel_chain::BlockId;
use serde::{Deserialize, Serialize};

use crate::limits::{LOOKUP_BLOCKS, MAX_HITS, MAX_PREFIXES};

pub type Fingerprint = u64;
/// At this length, a restore of two years meets about one stranger's item with one of its fingerprints.
pub const FINGERPRINT_BITS: u8 = 44;
/// A count of this much means this many or more.
pub const MANY: u8 = 15;
/// Blocks that even a full listing covers. They fit one message if each has 25,000 hits, which is the
/// most that a block's inputs and outputs can make.
const LEAST_LISTED_BLOCKS: u32 = 12;
/// Shorter prefixes would let one question match a large part of an index.
const SHORTEST_PREFIX_BITS: u8 = 24;
/// Prefixes are long enough that blocks of this many items bring at most this many strangers' hits.
const ITEMS_PER_BLOCK: u64 = 6_000;
const DECOYS: u64 = 1_000;

/// Asks for the hits in the blocks at some heights, on the provider's own chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lookup {
    pub first: u32,
    pub last: u32,
    prefixes: Prefixes,
}

/// The first bits of some fingerprints.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prefixes {
    bits: u8,
    /// Each prefix less the one before.
    #[serde(with = "crate::rice")]
    steps: Vec<u64>,
}

/// The block at `height` has `count` transactions with this fingerprint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Hit {
    pub height: u32,
    pub fingerprint: Fingerprint,
    pub count: u8,
}

/// Every hit from a lookup's first block up to `last`, whose hash names the chain that they are on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub last: BlockId,
    pub hits: Vec<Hit>,
}

impl Prefixes {
    /// `fingerprints` must be sorted. They are to be looked for in this many `blocks`.
    pub fn new(fingerprints: &[Fingerprint], blocks: u32) -> Self {
        let pairs = fingerprints.len() as u64 * u64::from(blocks) * ITEMS_PER_BLOCK;
        let bits = (pairs / DECOYS).next_power_of_two().ilog2() as u8;
        Self::of_length(fingerprints, bits.clamp(SHORTEST_PREFIX_BITS, FINGERPRINT_BITS))
    }

    /// They match nothing but these sorted fingerprints.
    pub fn exact(fingerprints: &[Fingerprint]) -> Self {
        Self::of_length(fingerprints, FINGERPRINT_BITS)
    }

    fn of_length(fingerprints: &[Fingerprint], bits: u8) -> Self {
        let mut prefixes: Vec<_> =
            fingerprints.iter().map(|it| it >> (FINGERPRINT_BITS - bits)).collect();
        prefixes.dedup();
        Self { bits, steps: crate::rice::steps(&prefixes) }
    }

    /// The fingerprints that are asked for, in rising order. None if the prefixes are malformed or
    /// ask for too much.
    pub fn ranges(&self) -> Option<Vec<RangeInclusive<Fingerprint>>> {
        let is_within_limits = (SHORTEST_PREFIX_BITS..=FINGERPRINT_BITS).contains(&self.bits)
            && self.steps.len() <= MAX_PREFIXES
            && !self.steps.iter().skip(1).any(|&step| step == 0);
        is_within_limits.then_some(())?;
        let (shift, mut prefix) = (FINGERPRINT_BITS - self.bits, 0u64);
        let range = |&step: &u64| {
            prefix = prefix.checked_add(step).filter(|prefix| prefix >> self.bits == 0)?;
            Some(prefix << shift..=((prefix + 1) << shift) - 1)
        };
        self.steps.iter().map(range).collect()
    }
}

impl Lookup {
    /// `fingerprints` must be sorted. The chain is expected to have `blocks` of the heights.
    pub fn new(heights: RangeInclusive<u32>, blocks: u32, fingerprints: &[Fingerprint]) -> Self {
        let prefixes = Prefixes::new(fingerprints, blocks);
        Self { first: *heights.start(), last: *heights.end(), prefixes }
    }

    /// See [`Prefixes::ranges`]. None also if the lookup spans too many blocks.
    pub fn ranges(&self) -> Option<Vec<RangeInclusive<Fingerprint>>> {
        (self.last.checked_sub(self.first)? < LOOKUP_BLOCKS).then(|| self.prefixes.ranges())?
    }

    /// Makes the answer from the `hits` up to height `last`. If they are too many, it ends earlier.
    pub fn listing(
        &self,
        mut hits: Vec<Hit>,
        last: u32,
        block_at: impl FnOnce(u32) -> Option<BlockId>,
    ) -> Option<Listing> {
        hits.sort_unstable();
        let full_at = hits.get(MAX_HITS).map_or(last, |hit| hit.height);
        let last = full_at.max(self.least_last()).min(last);
        hits.retain(|hit| hit.height <= last);
        Some(Listing { last: block_at(last)?, hits })
    }

    /// Even a full listing reaches this height, so that no provider can draw a search out.
    fn least_last(&self) -> u32 {
        self.first.saturating_add(LEAST_LISTED_BLOCKS - 1)
    }

    /// Whether `listing` goes on past the block at which [an honest one](Self::listing) is full.
    pub fn is_overfilled_by(&self, listing: &Listing) -> bool {
        let earlier = listing.hits.iter().filter(|hit| hit.height < listing.last.height);
        listing.last.height > self.least_last() && earlier.count() > MAX_HITS
    }

    /// Whether `listing` is an answer to this, and reaches height `goal` or is full.
    pub fn is_met_by(&self, listing: &Listing, goal: u32) -> bool {
        let heights = self.first..=listing.last.height;
        let is_full = listing.hits.len() > MAX_HITS && *heights.end() >= self.least_last();
        (self.first..=self.last).contains(heights.end())
            && (is_full || *heights.end() >= goal.min(self.last))
            && listing.hits.iter().all(|hit| heights.contains(&hit.height) && hit.count <= MANY)
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::BlockHash;
    use bitcoin::hashes::Hash;

    use super::*;

    #[test]
    fn a_lookup_asks_for_each_fingerprint_and_for_less_around_it_the_more_blocks_it_spans() {
        let fingerprints: Vec<_> = (0..2_500).map(|step| step * 7_036_874_417).collect();
        for (blocks, bits) in [(17, 24), (514, 24), (28_800, 29), (LOOKUP_BLOCKS, 30)] {
            let ranges = Lookup::new(1..=blocks, blocks, &fingerprints).ranges().unwrap();
            assert_eq!(ranges.len(), fingerprints.len());
            assert!(ranges.iter().zip(&fingerprints).all(|(range, it)| range.contains(it)));
            assert_eq!(ranges[0], 0..=(1 << (FINGERPRINT_BITS - bits)) - 1);
        }
    }

    #[test]
    fn a_lookup_arrives_as_it_was_made_in_about_14_bits_a_prefix() {
        let hashed = |number: u32| {
            let hash = BlockHash::hash(&number.to_le_bytes()).to_byte_array();
            u64::from_le_bytes(hash.as_chunks().0[0]) >> (64 - FINGERPRINT_BITS)
        };
        for (count, most_bytes) in [(0, 10), (1, 14), (2_500, 4_470)] {
            let mut fingerprints = Vec::from_iter((0..count).map(hashed));
            fingerprints.sort_unstable();
            let lookup = Lookup::new(1..=514, 514, &fingerprints);
            let bytes = crate::query::encode(&lookup);
            assert!(bytes.len() <= most_bytes, "{}", bytes.len());
            assert_eq!(crate::query::decode(&bytes), Some(lookup));
        }
    }

    #[test]
    fn a_lookup_that_asks_for_too_much_is_refused() {
        let asking = |bits, steps| Lookup { first: 1, last: 9, prefixes: Prefixes { bits, steps } };
        let sound = asking(24, vec![0, 5]);
        assert!(sound.ranges().is_some());
        for unsound in [
            Lookup { last: 0, ..sound.clone() },
            Lookup { last: LOOKUP_BLOCKS + 1, ..sound.clone() },
            asking(23, vec![0, 5]),
            asking(45, vec![0, 5]),
            asking(24, vec![5, 0]),
            asking(24, vec![1 << 24]),
            asking(24, vec![1, u64::MAX]),
            asking(24, vec![1; MAX_PREFIXES + 1]),
        ] {
            assert_eq!(unsound.ranges(), None);
        }
    }

    #[test]
    fn a_full_listing_ends_with_a_whole_block_and_only_a_full_one_may_end_early() {
        let lookup = Lookup::new(1..=9_000, 9_000, &[]);
        let hit =
            |number: u32| Hit { height: 1 + number / 3, fingerprint: number.into(), count: 1 };
        let block_at = |height| Some(BlockId { height, hash: BlockHash::all_zeros() });
        let mut listing = lookup.listing((0..27_000).map(hit).collect(), 9_000, block_at).unwrap();
        assert_eq!(listing.hits.len(), 3 * listing.last.height as usize);
        assert!(listing.last.height < 9_000 && lookup.is_met_by(&listing, 9_000));
        assert!(!lookup.is_overfilled_by(&listing));
        let longer = Listing { last: block_at(9_000).unwrap(), ..listing.clone() };
        assert!(lookup.is_overfilled_by(&longer));
        listing.hits.truncate(MAX_HITS);
        assert!(!lookup.is_met_by(&listing, 9_000));
    }
}
