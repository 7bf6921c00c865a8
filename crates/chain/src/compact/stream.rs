//! Where the bytes of the compact form go, and where they come from.

use bitcoin::OutPoint;
use bitcoin::hashes::Hash as _;

use crate::Reader;
use crate::hash::Hash;

/// The longest varint.
const MAX_VARINT_BYTES: usize = 10;

/// What a byte says, for the bytes that can be guessed. A run learns each field's odds by itself.
#[derive(Clone, Copy)]
pub(crate) enum Field {
    /// A transaction's tag.
    Head,
    /// The tag of the input with this index.
    Input(usize),
    Output {
        index: usize,
        count: usize,
    },
    /// The first byte of a txid, which is often the mark.
    TxidStart,
    DataLength,
    /// A byte of data with so many `left` after it. `numbers` bytes before it were under 128, which
    /// tells the field of a payload that it is in.
    Data {
        numbers: usize,
        left: usize,
    },
    /// The byte with this index in a varint.
    Number(Number, usize),
}

/// What a varint says.
#[derive(Clone, Copy)]
pub(crate) enum Number {
    /// Counts and lengths, which are all rare.
    Size,
    Gap,
    Vout,
    Value,
    LockTime,
    ToTxid,
    ToLeaf,
    ToScript,
}

pub(crate) trait Sink {
    /// Bytes that are random, or too rare to matter.
    fn raw(&mut self, bytes: &[u8]);

    /// Returns the byte's place, for [`Sink::correct`].
    fn byte(&mut self, field: Field, byte: u8) -> usize;

    /// A tag comes before the fields that decide it.
    fn correct(&mut self, place: usize, byte: u8);

    /// The txid of an input, unless it refers to an earlier one.
    #[inline]
    fn txid(&mut self, outpoint: OutPoint) {
        self.written_txid(outpoint.txid.as_byte_array());
    }

    #[inline]
    fn written_txid(&mut self, [first, rest @ ..]: &Hash) {
        self.byte(Field::TxidStart, *first);
        self.raw(rest);
    }

    /// The program of a witness script that starts with the two bytes of `prefix`, unless it is a repeat.
    #[inline]
    fn program(&mut self, _prefix: &[u8], program: &[u8]) {
        self.raw(program);
    }

    /// Appends what [`Source::number`] reads.
    #[inline]
    fn number(&mut self, number: Number, value: u64) {
        for (index, byte) in crate::reader::varint_bytes(value).enumerate() {
            self.byte(Field::Number(number, index), byte);
        }
    }

    fn data(&mut self, data: &[u8]) {
        let mut numbers = 0;
        for (&byte, left) in data.iter().zip((0..data.len()).rev()) {
            self.byte(Field::Data { numbers, left }, byte);
            numbers += usize::from(byte < 0x80);
        }
    }
}

/// Every read gives None instead of running past the end.
pub(crate) trait Source<'a> {
    /// Where the bytes of [`Sink::raw`] are.
    fn raw(&mut self) -> &mut Reader<'a>;

    fn field(&mut self, field: Field) -> Option<u8>;

    /// Reads [`Sink::txid`], and then the input's vout by `vout`.
    #[inline]
    fn outpoint(&mut self, vout: impl FnOnce(&mut Self) -> Option<u32>) -> Option<(Hash, u32)> {
        Some((self.written_txid()?, vout(self)?))
    }

    #[inline]
    fn written_txid(&mut self) -> Option<Hash> {
        let mut txid = [self.field(Field::TxidStart)?; 32];
        txid[1..].copy_from_slice(self.raw().array::<31>()?);
        Some(txid)
    }

    /// Appends the `len` bytes of a [`Sink::program`] to `out`.
    #[inline]
    fn program(&mut self, _prefix: &[u8], len: usize, out: &mut Vec<u8>) -> Option<()> {
        self.raw().take(len).map(|program| out.extend_from_slice(program))
    }

    /// A varint.
    #[inline]
    fn number(&mut self, number: Number) -> Option<u64> {
        let mut bytes = [0; MAX_VARINT_BYTES];
        for (index, byte) in bytes.iter_mut().enumerate() {
            *byte = self.field(Field::Number(number, index))?;
            if *byte < 0x80 {
                break;
            }
        }
        Reader::new(&bytes).varint()
    }

    #[inline]
    fn number32(&mut self, number: Number) -> Option<u32> {
        self.number(number)?.try_into().ok()
    }

    /// Appends so many bytes of [`Sink::data`] to `out`.
    fn data(&mut self, len: usize, out: &mut Vec<u8>) -> Option<()> {
        let mut numbers = 0;
        for left in (0..len).rev() {
            let byte = self.field(Field::Data { numbers, left })?;
            numbers += usize::from(byte < 0x80);
            out.push(byte);
        }
        Some(())
    }
}

/// In a bundle, all bytes simply follow one another.
impl Sink for Vec<u8> {
    #[inline]
    fn raw(&mut self, bytes: &[u8]) {
        self.extend_from_slice(bytes);
    }

    #[inline]
    fn byte(&mut self, _: Field, byte: u8) -> usize {
        self.push(byte);
        self.len() - 1
    }

    #[inline]
    fn correct(&mut self, place: usize, byte: u8) {
        self[place] = byte;
    }
}

impl<'a> Source<'a> for Reader<'a> {
    #[inline]
    fn raw(&mut self) -> &mut Reader<'a> {
        self
    }

    #[inline]
    fn field(&mut self, _: Field) -> Option<u8> {
        self.byte()
    }

    #[inline]
    fn number(&mut self, _: Number) -> Option<u64> {
        self.varint()
    }

    #[inline]
    fn data(&mut self, len: usize, out: &mut Vec<u8>) -> Option<()> {
        self.take(len).map(|data| out.extend_from_slice(data))
    }
}
