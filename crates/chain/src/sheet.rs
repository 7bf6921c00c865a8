//! Leaves laid out so that any one can be taken without decoding or hashing.

use bytes::Bytes;
use twox_hash::XxHash3_64;
use zerocopy::little_endian::U32;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::hash::Hash;
use crate::{Bundle, Leaf};

/// One leaf of a sheet.
#[derive(Clone, Copy, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub(crate) struct Line {
    pub(crate) id: Hash,
    pub(crate) outputs_at: U32,
    /// Zero for a bare leaf.
    len: U32,
    start: U32,
    /// Ties the transaction's bytes to the fields above.
    sum: U32,
}

impl Line {
    /// The bytes of its transaction, which a bare leaf lacks.
    pub(crate) fn len(&self) -> usize {
        self.len.get() as usize
    }

    #[inline]
    fn sum_with(&self, transaction: &[u8]) -> u32 {
        let fields = &self.as_bytes()[..std::mem::offset_of!(Line, sum)];
        (XxHash3_64::oneshot(fields) ^ XxHash3_64::oneshot(transaction)) as u32
    }
}

/// What a [`Pool`](crate::Pool) is made of: a line for each leaf, and then the transactions.
///
/// The bytes may lie in a mapped file, so they are never trusted. A misread id fails the Merkle
/// check, and a transaction is checked against its sum after it has been copied out.
#[derive(Clone)]
pub struct Sheet {
    leaves: usize,
    bytes: Bytes,
}

impl Sheet {
    /// The leaves of a block that another could have too, which are all but the coinbase.
    pub fn of(bundle: &Bundle) -> Self {
        Self::new(bundle.transactions() - 1, bundle.plain_len(), bundle.leaves().skip(1))
    }

    /// There must be `count` leaves. They take about `leaf_bytes`.
    pub(crate) fn new<'a>(
        count: usize,
        leaf_bytes: usize,
        leaves: impl Iterator<Item = Leaf<'a>>,
    ) -> Self {
        let mut bytes = Vec::with_capacity(count * size_of::<Line>() + leaf_bytes);
        bytes.resize(count * size_of::<Line>(), 0);
        for (at, leaf) in leaves.enumerate() {
            let (transaction, outputs_at) = match leaf {
                Leaf::Full(tx) => (tx.bytes, tx.outputs_at),
                Leaf::Bare(_) => (&[][..], 0),
            };
            let mut line = Line {
                id: leaf.id(),
                outputs_at: outputs_at.into(),
                len: (transaction.len() as u32).into(),
                start: (bytes.len() as u32).into(),
                sum: 0.into(),
            };
            line.sum = line.sum_with(transaction).into();
            bytes[at * size_of::<Line>()..][..size_of::<Line>()].copy_from_slice(line.as_bytes());
            bytes.extend_from_slice(transaction);
        }
        Self { leaves: count, bytes: bytes.into() }
    }

    /// The same sheet in the copy of its bytes that `copy` makes.
    pub fn moved<E>(&self, copy: impl FnOnce(&[u8]) -> Result<Bytes, E>) -> Result<Self, E> {
        Ok(Self { leaves: self.leaves, bytes: copy(&self.bytes)? })
    }

    #[inline]
    pub(crate) fn lines(&self) -> &[Line] {
        <[Line]>::ref_from_prefix_with_elems(&self.bytes, self.leaves)
            .map_or(&[], |(lines, _)| lines)
    }

    /// Appends the transaction of a line. None if either is damaged.
    #[inline]
    pub(crate) fn copy(&self, line: &Line, out: &mut Vec<u8>) -> Option<()> {
        let at = out.len();
        out.extend_from_slice(self.bytes.get(line.start.get() as usize..)?.get(..line.len())?);
        (line.sum_with(&out[at..]) == line.sum.get()).then_some(())
    }
}
