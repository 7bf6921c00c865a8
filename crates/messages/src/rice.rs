//! Spells the steps of a lookup or a sketch in Rice's code, which is within 1% of the least for the gaps between hashes.
//!
//! The form is the count, a number of low bits, and a bit stream. That has each step's high part in unary and
//! then its low bits, as in BIP158.

use bitcoin::bip158::{BitStreamReader, BitStreamWriter};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::limits::MAX_PREFIXES;

/// Each of the sorted `values` less the one before.
pub fn steps(values: &[u64]) -> Vec<u64> {
    let befores = [&0].into_iter().chain(values);
    values.iter().zip(befores).map(|(value, before)| value - before).collect()
}

pub fn serialize<S: Serializer>(steps: &[u64], serializer: S) -> Result<S::Ok, S::Error> {
    let sum: u128 = steps.iter().copied().map(u128::from).sum();
    let low_bits = (sum / steps.len().max(1) as u128).max(2).ilog2() as u8;
    let mut stream = Vec::new();
    let mut writer = BitStreamWriter::new(&mut stream);
    let written = steps.iter().try_for_each(|&step| {
        (0..=step >> low_bits).rev().try_for_each(|left| writer.write(left.min(1), 1).map(drop))?;
        writer.write(step, low_bits).map(drop)
    });
    written.and_then(|()| writer.flush()).expect("a vector takes any bytes");
    (steps.len(), low_bits, stream).serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u64>, D::Error> {
    let (count, low_bits, stream) = <(usize, u8, Vec<u8>)>::deserialize(deserializer)?;
    read(count, low_bits, &stream).ok_or_else(|| Error::custom("malformed prefixes"))
}

fn read(count: usize, low_bits: u8, mut stream: &[u8]) -> Option<Vec<u64>> {
    (count <= MAX_PREFIXES && low_bits < 64).then_some(())?;
    // With the right number of low bits, the high parts add up to less than this.
    let (mut reader, mut ones_left) = (BitStreamReader::new(&mut stream), 2 * count);
    let step = |_| {
        let mut high = 0u64;
        while reader.read(1).ok()? == 1 {
            (high, ones_left) = (high + 1, ones_left.checked_sub(1)?);
        }
        Some(high.checked_mul(1 << low_bits)? | reader.read(low_bits).ok()?)
    };
    (0..count).map(step).collect()
}
