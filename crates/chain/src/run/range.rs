//! An adaptive binary range coder. It is written here because a run's bytes must follow from the
//! specification alone, and no library promises that its output never changes.

// Coded bits are random by design, so a branch on one would often be mispredicted.
use std::hint::select_unpredictable as select;

use crate::Reader;

/// Odds are in units of 2^-16.
const ODDS_BITS: u32 = 16;
/// Odds are a running mean of at most so many bits, so they follow a change of traffic.
const MEMORY: u16 = 256;

/// How likely the next bit in some context is to be 1. It is never certain.
#[derive(Clone, Copy)]
pub(super) struct Odds {
    of_one: u16,
    weight: u16,
}

impl Odds {
    pub(super) const EVEN: Self = Self { of_one: 1 << (ODDS_BITS - 1), weight: 2 };

    #[inline]
    fn learn(&mut self, bit: bool) {
        let distance = select(bit, self.of_one.wrapping_neg(), self.of_one);
        let step = distance / self.weight;
        self.of_one = self.of_one.wrapping_add(select(bit, step, step.wrapping_neg()));
        self.weight += u16::from(self.weight < MEMORY);
    }
}

/// The values that the next four bytes can still have, ends included.
struct Interval {
    low: u32,
    high: u32,
}

impl Interval {
    const WHOLE: Self = Self { low: 0, high: u32::MAX };

    /// The highest value that stands for a 1. It is below `high`, so both parts hold something.
    #[inline]
    fn split(&self, odds: Odds) -> u32 {
        self.low + ((u64::from(self.high - self.low) * u64::from(odds.of_one)) >> ODDS_BITS) as u32
    }

    #[inline]
    fn narrow(&mut self, split: u32, bit: bool) {
        self.low = select(bit, self.low, split + 1);
        self.high = select(bit, split, self.high);
    }

    /// Takes off the top byte, if both ends agree on it.
    #[inline]
    fn settle(&mut self) -> Option<u8> {
        let [top, ..] = self.low.to_be_bytes();
        ((self.low ^ self.high) >> 24 == 0).then(|| {
            (self.low, self.high) = (self.low << 8, self.high << 8 | 0xff);
            top
        })
    }
}

pub(super) struct Encoder {
    interval: Interval,
    out: Vec<u8>,
}

impl Encoder {
    pub(super) fn new() -> Self {
        Self { interval: Interval::WHOLE, out: Vec::new() }
    }

    #[inline]
    pub(super) fn bit(&mut self, odds: &mut Odds, bit: bool) {
        self.interval.narrow(self.interval.split(*odds), bit);
        odds.learn(bit);
        while let Some(byte) = self.interval.settle() {
            self.out.push(byte);
        }
    }

    pub(super) fn finish(mut self) -> Vec<u8> {
        self.out.extend(self.interval.low.to_be_bytes());
        self.out
    }
}

pub(super) struct Decoder<'a> {
    interval: Interval,
    value: u32,
    bytes: Reader<'a>,
}

impl<'a> Decoder<'a> {
    pub(super) fn new(bytes: &'a [u8]) -> Option<Self> {
        let mut bytes = Reader::new(bytes);
        Some(Self { interval: Interval::WHOLE, value: u32::from_be_bytes(*bytes.array()?), bytes })
    }

    #[inline]
    pub(super) fn bit(&mut self, odds: &mut Odds) -> Option<bool> {
        let split = self.interval.split(*odds);
        let bit = self.value <= split;
        self.interval.narrow(split, bit);
        odds.learn(bit);
        while self.interval.settle().is_some() {
            self.value = self.value << 8 | u32::from(self.bytes.byte()?);
        }
        Some(bit)
    }

    /// Whether the bytes end just as [`Encoder::finish`] ends them.
    pub(super) fn is_finished(&self) -> bool {
        self.bytes.is_empty() && self.value == self.interval.low
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// Long stretches drive the odds to their ends, and the bit after each is then a surprise.
        #[test]
        fn any_bits_come_back(stretches in prop::collection::vec((any::<bool>(), prop_oneof![1..4usize, 1..2000usize]), 0..60)) {
            let bits = Vec::from_iter(stretches.iter().flat_map(|&(bit, count)| vec![bit; count]));
            let (mut encoder, mut odds) = (Encoder::new(), Odds::EVEN);
            bits.iter().for_each(|&bit| encoder.bit(&mut odds, bit));
            let bytes = encoder.finish();
            let (mut decoder, mut odds) = (Decoder::new(&bytes).unwrap(), Odds::EVEN);
            prop_assert!(bits.iter().all(|&bit| decoder.bit(&mut odds) == Some(bit)));
            prop_assert!(decoder.is_finished());
        }
    }
}
