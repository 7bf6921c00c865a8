//! Maps that are linear over GF(2), by one table for each byte of their input.
//!
//! The library picks its multiplication when it is compiled, and an ordinary x86-64 build gets one
//! that takes 100 ns. Nearly all of a check's products have one fixed factor, which makes them such maps.

use p3_field::PrimeCharacteristicRing;

#[cfg(target_arch = "x86_64")]
use crate::carryless::Carryless;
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

/// For fewer products than this, tables cost more to make than they save.
const FEW_PRODUCTS: usize = 512;

/// Multiplies by one element.
pub enum Factor {
    Library(Element),
    Tables(LinearMap<3>),
    #[cfg(target_arch = "x86_64")]
    Carryless(Carryless),
}

impl Factor {
    pub fn new(factor: Element) -> Self {
        Self::for_products(factor, usize::MAX)
    }

    /// The quickest for so many `products`.
    pub fn for_products(factor: Element, products: usize) -> Self {
        #[cfg(target_arch = "x86_64")]
        if let Some(carryless) = Carryless::new(factor) {
            return Self::Carryless(carryless);
        }
        if products < FEW_PRODUCTS { Self::Library(factor) } else { Self::by_tables(factor) }
    }

    fn by_tables(factor: Element) -> Self {
        let unit = |bit: usize| {
            Element::new(
                [0, 1, 2].map(|word| Packed::new(u64::from(bit / 64 == word) << (bit % 64))),
            )
        };
        Self::Tables(LinearMap::new(|bit| factor * unit(bit)))
    }

    #[inline]
    pub fn times(&self, other: Element) -> Element {
        let mut product = Element::ZERO;
        self.times_each(std::iter::once((other, ())), |it, ()| product = it);
        product
    }

    /// Gives `take` each product, with the tag that its element came with. It is several times as
    /// quick as a loop around [`Factor::times`].
    #[inline]
    pub fn times_each<T>(
        &self,
        others: impl Iterator<Item = (Element, T)>,
        mut take: impl FnMut(Element, T),
    ) {
        match self {
            Self::Library(factor) => others.for_each(|(other, tag)| take(*factor * other, tag)),
            Self::Tables(tables) => others.for_each(|(other, tag)| {
                take(tables.apply(other.coefficients().map(Packed::to_bits)), tag)
            }),
            #[cfg(target_arch = "x86_64")]
            Self::Carryless(carryless) => carryless.times_each(others, take),
        }
    }
}

/// An element's powers, from the first. They are made in batches, so that no product waits for the last.
pub struct Powers {
    batch: [Element; Self::BATCH],
    taken: usize,
    step: Factor,
}

impl Powers {
    const BATCH: usize = 64;

    pub fn new(base: Element) -> Self {
        let mut power = Element::ONE;
        let batch = std::array::from_fn(|_| {
            power *= base;
            power
        });
        Self { batch, taken: 0, step: Factor::new(power) }
    }

    #[inline]
    pub fn take(&mut self) -> Element {
        if self.taken == Self::BATCH {
            self.step.times_each(self.batch.iter_mut().map(|it| (*it, it)), |next, it| *it = next);
            self.taken = 0;
        }
        self.taken += 1;
        self.batch[self.taken - 1]
    }
}

#[cfg(test)]
mod tests {
    use p3_field::Field;

    use super::*;

    #[test]
    fn powers_are_the_fields_across_batches() {
        let base = Element::GENERATOR.exp_u64(0x9e37_79b9_7f4a_7c15);
        let mut powers = Powers::new(base);
        assert!(base.powers().skip(1).take(3 * Powers::BATCH + 1).all(|it| it == powers.take()));
    }

    #[test]
    fn a_factor_multiplies_as_the_field_does() {
        let elements = || Element::GENERATOR.exp_u64(0x9e37_79b9_7f4a_7c15).powers();
        for factor in elements().take(4).chain([Element::ZERO]) {
            for quick in [Factor::new(factor), Factor::by_tables(factor)] {
                assert!(elements().take(3_000).all(|other| quick.times(other) == factor * other));
            }
        }
    }
}
