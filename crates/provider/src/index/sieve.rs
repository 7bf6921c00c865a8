//! One bit for each prefix that a segment has, so that a lookup reads the segment for few of its own.

use std::ops::RangeInclusive;

use kestrel_messages::lookup::{FINGERPRINT_BITS, Fingerprint};

const BITS_PER_ENTRY: usize = 16;
/// A night's lookup has prefixes no longer than that tells apart.
const MOST_BITS: usize = 1 << 24;
/// With more, a sieve would pass too much to be worth its memory.
const MOST_ENTRIES: usize = MOST_BITS / 4;

pub struct Sieve {
    words: Box<[u64]>,
    /// A fingerprint's last bits, which the sieve ignores.
    shift: u32,
}

impl Sieve {
    pub fn of<E>(
        fingerprints: impl ExactSizeIterator<Item = Result<Fingerprint, E>>,
    ) -> Result<Option<Self>, E> {
        if fingerprints.len() > MOST_ENTRIES {
            return Ok(None);
        }
        let bits = (fingerprints.len() * BITS_PER_ENTRY).next_power_of_two().clamp(64, MOST_BITS);
        let (mut words, shift) = (vec![0; bits / 64], u32::from(FINGERPRINT_BITS) - bits.ilog2());
        for fingerprint in fingerprints {
            let prefix = fingerprint? >> shift;
            words[prefix as usize / 64] |= 1 << (prefix % 64);
        }
        Ok(Some(Self { words: words.into(), shift }))
    }

    /// False only if the segment has no fingerprint in the range.
    pub fn passes(&self, range: &RangeInclusive<Fingerprint>) -> bool {
        (range.start() >> self.shift..=range.end() >> self.shift)
            .any(|prefix| self.words[prefix as usize / 64] >> (prefix % 64) & 1 == 1)
    }
}
