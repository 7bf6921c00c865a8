//! Multiplies by a fixed element with x86-64's carryless product, if the processor has it.

use std::arch::x86_64::{
    __m128i, _mm_clmulepi64_si128 as multiply, _mm_cvtsi128_si64, _mm_set_epi64x, _mm_slli_epi64,
    _mm_srli_epi64, _mm_unpackhi_epi64, _mm_unpacklo_epi64, _mm_xor_si128 as xor,
};

use crate::{Element, Packed};

/// Which halves of two registers are multiplied.
const LOW: i32 = 0x00;
const HIGH: i32 = 0x11;

/// The factor. One exists only on a processor that has the instruction.
pub struct Carryless(Element);

impl Carryless {
    pub fn new(factor: Element) -> Option<Self> {
        is_x86_feature_detected!("pclmulqdq").then_some(Self(factor))
    }

    /// As [`Factor::times_each`](crate::linear::Factor::times_each).
    #[inline]
    pub fn times_each<T>(
        &self,
        others: impl Iterator<Item = (Element, T)>,
        take: impl FnMut(Element, T),
    ) {
        // SAFETY: `new` has found the instruction, which is all that the call requires.
        #[expect(unsafe_code)]
        unsafe {
            products(self.0, others, take)
        }
    }
}

/// Code with the feature can't be inlined into code without, so the caller's loop comes in here.
#[target_feature(enable = "pclmulqdq")]
fn products<T>(
    factor: Element,
    others: impl Iterator<Item = (Element, T)>,
    mut take: impl FnMut(Element, T),
) {
    let x = karatsuba_terms(factor);
    for (other, tag) in others {
        let y = karatsuba_terms(other);
        let (a, b) = (multiply::<LOW>(x[0], y[0]), multiply::<HIGH>(x[0], y[0]));
        let (ac, bc) = (multiply::<LOW>(x[1], y[1]), multiply::<HIGH>(x[1], y[1]));
        let (c, ab) = (multiply::<LOW>(x[2], y[2]), multiply::<LOW>(x[3], y[3]));
        // The product's coefficients, modulo `y^3 + y + 1`.
        let [first, second] = reduce(xor(xor(a, bc), xor(b, c)), xor(xor(a, bc), ab));
        let [third, _] = reduce(xor(xor(a, b), ac), a);
        take(Element::new([Packed::new(first), Packed::new(second), Packed::new(third)]), tag);
    }
}

/// For coefficients `a`, `b` and `c`: `(a, b)`, `(a + c, b + c)`, and then `c` and `a + b` in low halves.
#[inline]
#[target_feature(enable = "sse2")]
fn karatsuba_terms(element: Element) -> [__m128i; 4] {
    let [a, b, c] = element.coefficients();
    let pair = |low: Packed, high: Packed| {
        _mm_set_epi64x(high.to_bits().cast_signed(), low.to_bits().cast_signed())
    };
    let (ab, cc) = (pair(a, b), pair(c, c));
    [ab, xor(ab, cc), cc, xor(ab, _mm_unpackhi_epi64(ab, ab))]
}

/// Two products modulo `x^64 + x^4 + x^3 + x + 1`. A product's highest bit is zero.
#[inline]
#[target_feature(enable = "sse2")]
fn reduce(one: __m128i, other: __m128i) -> [u64; 2] {
    let (low, high) = (_mm_unpacklo_epi64(one, other), _mm_unpackhi_epi64(one, other));
    let high = xor(high, xor(_mm_srli_epi64::<60>(high), _mm_srli_epi64::<61>(high)));
    // The modulus's low terms are `(x + 1)(x^3 + 1)`.
    let high = xor(high, _mm_slli_epi64::<1>(high));
    let both = xor(xor(low, high), _mm_slli_epi64::<3>(high));
    let second = _mm_unpackhi_epi64(both, both);
    [_mm_cvtsi128_si64(both).cast_unsigned(), _mm_cvtsi128_si64(second).cast_unsigned()]
}
