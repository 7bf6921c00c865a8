//! Multiplies by a fixed element with x86-64's carryless product, if the processor has it.

use std::arch::x86_64::{
    __m128i, _mm_clmulepi64_si128, _mm_cvtsi64_si128, _mm_cvtsi128_si64, _mm_setzero_si128,
    _mm_unpackhi_epi64, _mm_xor_si128,
};

use crate::{Element, Packed};

/// The factor's product with each power of the extension's generator. One exists only on a
/// processor that has the instruction.
pub struct Carryless([[u64; 3]; 3]);

impl Carryless {
    pub fn new(factor: Element) -> Option<Self> {
        let power = |power| Element::new([0, 1, 2].map(|it| Packed::new(u64::from(it == power))));
        let image = |it| (factor * power(it)).coefficients().map(Packed::to_bits);
        is_x86_feature_detected!("pclmulqdq").then(|| Self([0, 1, 2].map(image)))
    }

    #[inline]
    pub fn times(&self, other: Element) -> Element {
        let [a, b, c] = other.coefficients().map(Packed::to_bits);
        // SAFETY: `new` has found the instruction, which is all that the call requires.
        #[expect(unsafe_code)]
        Element::new(unsafe { self.product(a, b, c) }.map(Packed::new))
    }

    /// It can't be inlined into code that lacks the feature, so the words come in registers.
    #[target_feature(enable = "pclmulqdq")]
    fn product(&self, a: u64, b: u64, c: u64) -> [u64; 3] {
        let mut sums = [_mm_setzero_si128(); 3];
        for (image, word) in self.0.iter().zip([a, b, c]) {
            let word = _mm_cvtsi64_si128(word.cast_signed());
            for (sum, factor) in sums.iter_mut().zip(image) {
                let factor = _mm_cvtsi64_si128(factor.cast_signed());
                *sum = _mm_xor_si128(*sum, _mm_clmulepi64_si128::<0>(word, factor));
            }
        }
        [reduce(sums[0]), reduce(sums[1]), reduce(sums[2])]
    }
}

/// Modulo `x^64 + x^4 + x^3 + x + 1`. A product's highest bit is zero.
#[inline]
#[target_feature(enable = "sse2")]
fn reduce(product: __m128i) -> u64 {
    let low = _mm_cvtsi128_si64(product).cast_unsigned();
    let high = _mm_cvtsi128_si64(_mm_unpackhi_epi64(product, product)).cast_unsigned();
    let high = high ^ high >> 60 ^ high >> 61;
    low ^ high ^ high << 1 ^ high << 3 ^ high << 4
}
