//! A cursor over untrusted bytes.

/// Reads fields off the front of a byte string. Every read gives None instead of running past the
/// end, and every integer has exactly one encoding.
#[derive(Clone, Copy, Debug)]
pub struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    /// What is still unread.
    #[inline]
    pub fn rest(&self) -> &'a [u8] {
        self.0
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn take(&mut self, len: usize) -> Option<&'a [u8]> {
        let (taken, rest) = self.0.split_at_checked(len)?;
        self.0 = rest;
        Some(taken)
    }

    #[inline]
    pub fn array<const N: usize>(&mut self) -> Option<&'a [u8; N]> {
        let (taken, rest) = self.0.split_first_chunk()?;
        self.0 = rest;
        Some(taken)
    }

    #[inline]
    pub fn byte(&mut self) -> Option<u8> {
        self.array::<1>().map(|[byte]| *byte)
    }

    /// Little-endian.
    #[inline]
    pub fn u32(&mut self) -> Option<u32> {
        self.array().copied().map(u32::from_le_bytes)
    }

    /// Little-endian.
    #[inline]
    pub fn u64(&mut self) -> Option<u64> {
        self.array().copied().map(u64::from_le_bytes)
    }

    /// The base chain's CompactSize. The 8-byte form counts nothing that fits a block.
    #[inline]
    pub fn compact_size(&mut self) -> Option<usize> {
        let (value, least) = match self.byte()? {
            small @ ..0xfd => return Some(small.into()),
            0xfd => (u16::from_le_bytes(*self.array()?).into(), 0xfd),
            0xfe => (self.u32()?, 0x1_0000),
            0xff => return None,
        };
        (value >= least).then_some(value as usize)
    }

    /// A CompactSize length and that many bytes.
    #[inline]
    pub fn script(&mut self) -> Option<&'a [u8]> {
        let len = self.compact_size()?;
        self.take(len)
    }

    /// Unsigned LEB128 of at most 64 bits, in its shortest form.
    #[inline]
    pub fn varint(&mut self) -> Option<u64> {
        let first = self.byte()?;
        if first < 0x80 {
            return Some(first.into());
        }
        let mut value = u64::from(first & 0x7f);
        for shift in (7..64).step_by(7) {
            let byte = self.byte()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return (byte != 0 && (shift < 63 || byte == 1)).then_some(value);
            }
        }
        None
    }

    /// A varint that fits 32 bits.
    #[inline]
    pub fn varint32(&mut self) -> Option<u32> {
        self.varint()?.try_into().ok()
    }
}

/// Appends what [`Reader::varint`] reads.
pub fn write_varint(out: &mut Vec<u8>, value: u64) {
    out.extend(varint_bytes(value));
}

#[inline]
pub(crate) fn varint_bytes(value: u64) -> impl Iterator<Item = u8> {
    let rests = std::iter::successors(Some(value), |rest| Some(rest >> 7).filter(|&rest| rest > 0));
    rests.map(|rest| if rest < 0x80 { rest as u8 } else { rest as u8 | 0x80 })
}
