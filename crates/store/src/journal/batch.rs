//! The unit of a journal: records that are all there, or not there at all.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::error::{Error, Result};
use crate::sums_match;

const MAGIC: [u8; 4] = *b"KSTJ";
const VERSION: u32 = 2;
/// Batches of this version don't name the one before them.
const UNCHAINED_VERSION: u32 = 1;

/// Precedes each batch's body.
#[derive(FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
struct Frame {
    magic: [u8; 4],
    version: U32,
    /// Covers the rest of the frame and the body.
    sum: U64,
    /// Counts batches since the journal was made.
    number: U64,
    /// 1 if this batch replaces all earlier ones.
    restart: U32,
    body_bytes: U32,
}

const SUMMED_FROM: usize = std::mem::offset_of!(Frame, number);

impl Frame {
    fn sum_with(&self, body: &[u8]) -> u64 {
        let seed = twox_hash::XxHash3_64::oneshot_with_seed(
            self.version.get().into(),
            &self.as_bytes()[SUMMED_FROM..],
        );
        twox_hash::XxHash3_64::oneshot_with_seed(seed, body)
    }
}

/// Copies of a folder go on to write different batches of one number, so the sum is part of the id.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct BatchId {
    pub number: u64,
    pub sum: u64,
}

pub(super) struct Batch {
    pub id: BatchId,
    /// The sum of the batch before it, if it names one.
    pub previous: Option<u64>,
    /// It needs no batch before it.
    pub is_base: bool,
    /// Where it lies in its file.
    pub span: Range<usize>,
    pub records: Vec<Bytes>,
}

/// The batch that comes after `previous`, and its id.
pub(super) fn encode(
    previous: Option<BatchId>,
    restart: bool,
    records: &[impl AsRef<[u8]>],
) -> io::Result<(BatchId, Vec<u8>)> {
    let records: Vec<&[u8]> = records.iter().map(AsRef::as_ref).collect();
    let number = previous.map_or(0, |id| id.number.saturating_add(1));
    let content = (previous.map(|id| id.sum), records);
    let mut bytes =
        postcard::to_extend(&content, vec![0; size_of::<Frame>()]).map_err(io::Error::other)?;
    let (head, body) = bytes.split_at_mut(size_of::<Frame>());
    let mut frame = Frame {
        magic: MAGIC,
        version: VERSION.into(),
        sum: 0.into(),
        number: number.into(),
        restart: u32::from(restart).into(),
        body_bytes: u32::try_from(body.len()).map_err(io::Error::other)?.into(),
    };
    let sum = frame.sum_with(body);
    frame.sum = sum.into();
    head.copy_from_slice(frame.as_bytes());
    Ok((BatchId { number, sum }, bytes))
}

/// Every whole batch in one copy of a segment, searching past any damage.
pub(super) fn decode_all(file: &str, bytes: &Bytes) -> Result<Vec<Batch>> {
    let (mut batches, mut at) = (Vec::new(), 0);
    // A file full of false starts would otherwise take quadratic time to search.
    let mut budget_bytes = bytes.len().saturating_mul(8);
    while let Ok((frame, rest)) = Frame::ref_from_prefix(&bytes[at..]) {
        let body = rest.get(..frame.body_bytes.get() as usize).filter(|_| frame.magic == MAGIC);
        let Some(left) = budget_bytes.checked_sub(body.map_or(0, <[u8]>::len)) else { break };
        budget_bytes = left;
        let Some(body) = body.filter(|body| sums_match(frame.sum_with(body), frame.sum.get()))
        else {
            at += 1;
            continue;
        };
        let content: postcard::Result<(Option<u64>, Vec<&[u8]>)> = match frame.version.get() {
            VERSION => postcard::from_bytes(body),
            UNCHAINED_VERSION => postcard::from_bytes(body).map(|records| (None, records)),
            version => return Err(Error::Version { file: file.to_owned(), version }),
        };
        let (previous, records) =
            content.map_err(|_| Error::damaged(file, "a batch can't be decoded"))?;
        let span = at..at + size_of::<Frame>() + body.len();
        at = span.end;
        batches.push(Batch {
            id: BatchId { number: frame.number.get(), sum: frame.sum.get() },
            previous,
            is_base: frame.restart.get() == 1 || frame.number.get() == 0,
            span,
            records: records.into_iter().map(|record| bytes.slice_ref(record)).collect(),
        });
    }
    Ok(batches)
}
