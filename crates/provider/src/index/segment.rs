//! The fingerprints of a run of blocks, in order. A segment never changes once it is made.
//!
//! An entry is 8 bytes: a fingerprint, its block's place in the run, and a count. Each *sheet* of 63
//! entries ends with a checksum, so a lookup checks just what it reads.

use std::io;
use std::ops::RangeInclusive;
use std::sync::OnceLock;

use bytes::Bytes;
use itertools::{Itertools, process_results};
use kestrel_chain::BlockId;
use kestrel_messages::lookup::{FINGERPRINT_BITS, Fingerprint, Hit, MANY};
use twox_hash::XxHash3_64;

use super::sieve::Sieve;

const COUNT_BITS: u32 = 4;
const PLACE_BITS: u32 = 16;
const LOW_BITS: u32 = PLACE_BITS + COUNT_BITS;
const _: () = assert!(FINGERPRINT_BITS as u32 + LOW_BITS == 64 && MANY < 1 << COUNT_BITS);
const SHEET_ENTRIES: usize = 63;
const SHEET_BYTES: usize = 8 * (SHEET_ENTRIES + 1);
/// A merge hands over this many bytes at a time.
const WRITE_BYTES: usize = 1 << 20;

/// Which blocks a segment covers. The hash of the last stands for them all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    pub first: u32,
    pub last: BlockId,
    pub entries: usize,
}

pub struct Segment {
    pub span: Span,
    bytes: Bytes,
    /// Made at the first lookup, unless the segment is too large for one.
    sieve: OnceLock<Option<Sieve>>,
}

/// The span of a segment whose bytes are not what was written.
#[derive(Debug, PartialEq, Eq)]
pub struct Damaged(pub Span);

#[derive(Debug)]
pub enum MergeError {
    Damaged(Damaged),
    Write(io::Error),
}

impl Span {
    pub fn file_name(&self) -> String {
        let Self { first, last, entries } = self;
        format!("index-{first}-{}-{}-{entries}.segment", last.height, last.hash)
    }

    pub fn parse(name: &str) -> Option<Self> {
        let fields = name.strip_prefix("index-")?.strip_suffix(".segment")?.split('-');
        let [first, height, hash, entries] = fields.collect_array()?;
        let last = BlockId { height: height.parse().ok()?, hash: hash.parse().ok()? };
        let span = Self { first: first.parse().ok()?, last, entries: entries.parse().ok()? };
        (last.height.checked_sub(span.first)? >> PLACE_BITS == 0).then_some(span)
    }

    /// Of `parts`, which must follow one another.
    pub fn joining(parts: &[&Segment]) -> Option<Self> {
        let entries = parts.iter().map(|part| part.span.entries).sum();
        Some(Self { first: parts.first()?.span.first, last: parts.last()?.span.last, entries })
    }

    /// A sheet of another segment, or from another place in this one, has another checksum.
    fn checksum(&self, number: usize, entries: &[u8]) -> [u8; 8] {
        let hash: &[u8; 32] = self.last.hash.as_ref();
        let own = u64::from_le_bytes(hash.as_chunks().0[0]) ^ u64::from(self.first) << 32;
        XxHash3_64::oneshot_with_seed(own ^ number as u64, entries).to_le_bytes()
    }

    fn write<E>(
        &self,
        entries: impl Iterator<Item = u64>,
        mut out: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let (mut entries, mut bytes) = (entries.fuse(), Vec::new());
        for number in 0..self.entries.div_ceil(SHEET_ENTRIES) {
            let start = bytes.len();
            bytes.extend(entries.by_ref().take(SHEET_ENTRIES).flat_map(u64::to_le_bytes));
            bytes.resize(start + 8 * SHEET_ENTRIES, 0);
            bytes.extend(self.checksum(number, &bytes[start..]));
            if bytes.len() >= WRITE_BYTES {
                out(&std::mem::take(&mut bytes))?;
            }
        }
        out(&bytes)
    }
}

impl Segment {
    /// None if `bytes` have the wrong length.
    pub fn new(span: Span, bytes: Bytes) -> Option<Self> {
        let length = span.entries.div_ceil(SHEET_ENTRIES).checked_mul(SHEET_BYTES)?;
        (bytes.len() == length).then_some(Self { span, bytes, sieve: OnceLock::new() })
    }

    /// `counts` must be in order.
    pub fn of_block(block: BlockId, counts: &[(Fingerprint, u8)]) -> Self {
        let (span, mut bytes) =
            (Span { first: block.height, last: block, entries: counts.len() }, vec![]);
        let entries = counts.iter().map(|&(it, count)| it << LOW_BITS | u64::from(count));
        let Ok(()) = span.write(entries, |more| {
            bytes.extend_from_slice(more);
            Ok::<_, std::convert::Infallible>(())
        });
        Self { span, bytes: bytes.into(), sieve: OnceLock::new() }
    }

    /// Gives `out` the bytes of the segment with `span`, which [joins](Span::joining) the `parts`.
    pub fn merge(
        span: Span,
        parts: &[&Self],
        out: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> Result<(), MergeError> {
        let streams = parts.iter().map(|part| {
            let (mut reader, shift) = (part.reader(), u64::from(part.span.first - span.first));
            (0..part.span.entries).map(move |at| Ok(reader.entry(at)? + (shift << COUNT_BITS)))
        });
        // Damage sorts first, and so ends the merge at once.
        let merged = streams.kmerge_by(|a: &Result<u64, _>, b| a.as_ref().ok() < b.as_ref().ok());
        let written = process_results(merged, |entries| span.write(entries, out));
        written.map_err(MergeError::Damaged)?.map_err(MergeError::Write)
    }

    /// Adds the hits at these heights for these fingerprints.
    pub fn look_up(
        &self,
        ranges: &[RangeInclusive<Fingerprint>],
        heights: &RangeInclusive<u32>,
        hits: &mut Vec<Hit>,
    ) -> Result<(), Damaged> {
        let (mut reader, sieve) = (self.reader(), self.sieve()?);
        for range in ranges.iter().filter(|range| sieve.is_none_or(|sieve| sieve.passes(range))) {
            for at in reader.first_from(range.start() << LOW_BITS)?..self.span.entries {
                let entry = reader.entry(at)?;
                let hit = Hit {
                    height: self.span.first + u32::from((entry >> COUNT_BITS) as u16),
                    fingerprint: entry >> LOW_BITS,
                    count: entry as u8 & MANY,
                };
                if hit.fingerprint > *range.end() {
                    break;
                }
                hits.extend(Some(hit).filter(|hit| heights.contains(&hit.height)));
            }
        }
        Ok(())
    }

    fn sieve(&self) -> Result<Option<&Sieve>, Damaged> {
        if let Some(made) = self.sieve.get() {
            return Ok(made.as_ref());
        }
        let mut reader = self.reader();
        let made = Sieve::of((0..self.span.entries).map(|at| Ok(reader.entry(at)? >> LOW_BITS)))?;
        Ok(self.sieve.get_or_init(|| made).as_ref())
    }

    fn reader(&self) -> Reader<'_> {
        Reader { segment: self, checked: None }
    }
}

struct Reader<'a> {
    segment: &'a Segment,
    /// The sheet whose checksum was last found right.
    checked: Option<usize>,
}

impl Reader<'_> {
    fn entry(&mut self, at: usize) -> Result<u64, Damaged> {
        let (Segment { span, bytes, .. }, number) = (self.segment, at / SHEET_ENTRIES);
        let (entries, sum) =
            bytes[number * SHEET_BYTES..][..SHEET_BYTES].split_at(8 * SHEET_ENTRIES);
        if self.checked != Some(number) && span.checksum(number, entries) != sum {
            return Err(Damaged(*span));
        }
        self.checked = Some(number);
        Ok(u64::from_le_bytes(entries.as_chunks().0[at % SHEET_ENTRIES]))
    }

    /// The place of the first entry that is `key` or more. Fingerprints are spread evenly, so a few
    /// estimates find it, and a large segment costs about two reads of the disk.
    fn first_from(&mut self, key: u64) -> Result<usize, Damaged> {
        let count = self.segment.span.entries;
        let places = |distance: u64| ((u128::from(distance) * count as u128) >> 64) as usize;
        let (mut low, mut high, mut guess, mut least_step) = (0, count, places(key), 1);
        while low < high {
            // Growing steps, and then halving, bound the work where entries crowd together.
            let at = if (low..high).contains(&guess) { guess } else { low.midpoint(high) };
            let entry = self.entry(at)?;
            let step = places(entry.abs_diff(key)).max(least_step);
            least_step = (least_step * 2).min(count);
            if entry < key {
                (low, guess) = (at + 1, at + step);
            } else {
                (high, guess) = (at, at.saturating_sub(step));
            }
        }
        Ok(low)
    }
}
