//! Streams of bits, lowest bit first, and the two codes that are written in them.
//!
//! Each value has exactly one spelling, so equal contents have equal bytes.

/// The most bits that one call moves.
const WORD_BITS: u32 = 56;

#[derive(Default)]
pub(crate) struct BitWriter {
    bytes: Vec<u8>,
    word: u128,
    held: u32,
}

impl BitWriter {
    /// Writes the low `bits` bits of `value`, of which there are at most 64.
    #[inline]
    pub fn put(&mut self, value: u64, bits: u32) {
        self.word |= (u128::from(value) & ((1 << bits) - 1)) << self.held;
        self.held += bits;
        if self.held >= u64::BITS {
            self.bytes.extend_from_slice(&(self.word as u64).to_le_bytes());
            self.word >>= u64::BITS;
            self.held -= u64::BITS;
        }
    }

    /// So many zeros, and then a one.
    #[inline]
    fn unary(&mut self, mut zeros: u64) {
        while zeros >= WORD_BITS.into() {
            self.put(0, WORD_BITS);
            zeros -= u64::from(WORD_BITS);
        }
        self.put(1 << zeros, zeros as u32 + 1);
    }

    /// Elias's gamma code, for a number above zero.
    #[inline]
    pub fn gamma(&mut self, value: u32) {
        self.unary(value.ilog2().into());
        self.put(value.into(), value.ilog2());
    }

    /// Fills the last byte with zeros.
    pub fn finish(mut self) -> Vec<u8> {
        self.bytes.extend_from_slice(&self.word.to_le_bytes()[..self.held.div_ceil(8) as usize]);
        self.bytes
    }
}

pub(crate) struct BitReader<'a> {
    bytes: &'a [u8],
    at: usize,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, at: 0 }
    }

    /// At least the next [`WORD_BITS`] bits, with zeros past the end.
    #[inline]
    fn peek(&self) -> u64 {
        let rest = &self.bytes[self.at / 8..];
        let padded = || std::array::from_fn(|index| rest.get(index).copied().unwrap_or(0));
        u64::from_le_bytes(rest.first_chunk().copied().unwrap_or_else(padded)) >> (self.at % 8)
    }

    #[inline]
    fn skip(&mut self, bits: u32) -> Option<()> {
        self.at = Some(self.at + bits as usize).filter(|&at| at <= 8 * self.bytes.len())?;
        Some(())
    }

    #[inline]
    fn short(&mut self, bits: u32) -> Option<u64> {
        let value = self.peek() & ((1 << bits) - 1);
        self.skip(bits).map(|()| value)
    }

    /// Reads at most 64 bits.
    #[inline]
    pub fn get(&mut self, bits: u32) -> Option<u64> {
        match bits.checked_sub(WORD_BITS) {
            Some(more) => Some(self.short(WORD_BITS)? | self.short(more)? << WORD_BITS),
            None => self.short(bits),
        }
    }

    #[inline]
    fn unary(&mut self) -> Option<u64> {
        let start = self.at;
        while self.peek().trailing_zeros() >= WORD_BITS {
            self.skip(WORD_BITS)?;
        }
        self.skip(self.peek().trailing_zeros() + 1)?;
        Some((self.at - start - 1) as u64)
    }

    #[inline]
    pub fn gamma(&mut self) -> Option<u32> {
        let bits = self.unary().filter(|&bits| bits < u32::BITS.into())? as u32;
        Some(1 << bits | self.short(bits)? as u32)
    }

    /// None unless only the last byte's zeros are left.
    pub fn finish(&self) -> Option<()> {
        (self.at.div_ceil(8) == self.bytes.len() && self.peek() == 0).then_some(())
    }
}

/// Rice's code for a known number of rising values in a known range.
pub(crate) struct Rice {
    /// The values that can still come.
    left: std::ops::Range<u64>,
    low_bits: u32,
}

impl Rice {
    #[inline]
    pub fn new(range: std::ops::Range<u64>, count: usize) -> Self {
        let mean_gap = (range.end - range.start) / (count as u64 + 1);
        Self { left: range, low_bits: mean_gap.max(1).ilog2() }
    }

    #[inline]
    pub fn put(&mut self, out: &mut BitWriter, value: u64) {
        let gap = value - self.left.start;
        out.unary(gap >> self.low_bits);
        out.put(gap, self.low_bits);
        self.left.start = value + 1;
    }

    #[inline]
    pub fn get(&mut self, bits: &mut BitReader<'_>) -> Option<u64> {
        let gap = bits.unary()?.checked_mul(1 << self.low_bits)? | bits.get(self.low_bits)?;
        self.advance(gap)
    }

    #[inline]
    fn advance(&mut self, gap: u64) -> Option<u64> {
        let value = self.left.start.checked_add(gap).filter(|&value| value < self.left.end)?;
        self.left.start = value + 1;
        Some(value)
    }

    /// A value, and the number that follows it in the gamma code. That is nearly always 1, which takes one bit, so
    /// both nearly always lie in one word.
    #[inline]
    pub fn get_counted(&mut self, bits: &mut BitReader<'_>) -> Option<(u64, u32)> {
        let word = bits.peek();
        let (high, low_bits) = (word.trailing_zeros(), self.low_bits);
        let length = high + 1 + low_bits;
        if length >= WORD_BITS || word >> length & 1 == 0 {
            return Some((self.get(bits)?, bits.gamma()?));
        }
        bits.skip(length + 1)?;
        let gap = u64::from(high) << low_bits | word >> (high + 1) & ((1 << low_bits) - 1);
        Some((self.advance(gap)?, 1))
    }
}

/// Spells rising values of `width` bits: their number, and then each in Rice's code.
pub(crate) fn write_set(values: impl ExactSizeIterator<Item = u64>, width: u32) -> Vec<u8> {
    let (mut out, mut rice) = (BitWriter::default(), Rice::new(0..1 << width, values.len()));
    out.gamma(values.len() as u32 + 1);
    values.for_each(|value| rice.put(&mut out, value));
    out.finish()
}

/// Reads what [`write_set`] wrote. Where it is malformed or has over `most` values, a None comes,
/// and the caller must stop.
pub(crate) fn read_set(bytes: &[u8], width: u32, most: u32) -> impl Iterator<Item = Option<u64>> {
    let mut bits = BitReader::new(bytes);
    let mut left = bits.gamma().map(|count| count - 1).filter(|&count| count <= most);
    let mut rice = Rice::new(0..1 << width, left.unwrap_or(0) as usize);
    std::iter::from_fn(move || match &mut left {
        None => Some(None),
        Some(0) => bits.finish().is_none().then_some(None),
        Some(left) => {
            *left -= 1;
            Some(rice.get(&mut bits))
        }
    })
}
