//! Maps that are linear over GF(2), by one table for each byte of their input.
//!
//! The library picks its multiplication when it is compiled, and an ordinary x86-64 build gets one
//! that takes 100 ns. Nearly all of a check's products have one fixed factor, which makes them such maps.

use p3_field::PrimeCharacteristicRing;

use crate::{Element, Packed};

/// A map from so many `WORDS` of 64 bits.
pub struct LinearMap<const WORDS: usize>(Box<[[[Element; 256]; 8]; WORDS]>);

impl<const WORDS: usize> LinearMap<WORDS> {
    /// `image` gives what each bit alone maps to, counted from the first word's lowest.
    pub fn new(image: impl Fn(usize) -> Element) -> Self {
        let mut tables = vec![[[Element::ZERO; 256]; 8]; WORDS];
        for (place, table) in tables.as_flattened_mut().iter_mut().enumerate() {
            for bit in 0..8 {
                let (image, (without, with)) =
                    (image(8 * place + bit), table.split_at_mut(1 << bit));
                with.iter_mut().zip(without).for_each(|(with, without)| *with = *without + image);
            }
        }
        Self(tables.try_into().expect("there are so many"))
    }

    #[inline]
    pub fn apply(&self, words: [u64; WORDS]) -> Element {
        let mut sum = Element::ZERO;
        for (tables, word) in self.0.iter().zip(words) {
            for (table, byte) in tables.iter().zip(word.to_le_bytes()) {
                sum += table[usize::from(byte)];
            }
        }
        sum
    }
}

/// Multiplies by one element.
pub struct Factor(LinearMap<3>);

impl Factor {
    pub fn new(factor: Element) -> Self {
        let unit = |bit: usize| {
            Element::new(
                [0, 1, 2].map(|word| Packed::new(u64::from(bit / 64 == word) << (bit % 64))),
            )
        };
        Self(LinearMap::new(|bit| factor * unit(bit)))
    }

    #[inline]
    pub fn times(&self, other: Element) -> Element {
        self.0.apply(other.coefficients().map(Packed::to_bits))
    }
}

#[cfg(test)]
mod tests {
    use p3_field::Field;

    use super::*;

    #[test]
    fn a_factor_multiplies_as_the_field_does() {
        let elements = || Element::GENERATOR.exp_u64(0x9e37_79b9_7f4a_7c15).powers();
        for factor in elements().take(4).chain([Element::ZERO]) {
            let tables = Factor::new(factor);
            assert!(elements().take(3_000).all(|other| tables.times(other) == factor * other));
        }
    }
}
