//! A file whose pages are checked as they are read, so that opening it costs next to nothing.
//!
//! The *body* is followed by the *sums* of its pages, then by a *footer* with the sums of those
//! pages, then by a trailer with the footer's hash. That one hash vouches for every byte.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zerocopy::little_endian::U32;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::error::{Error, Result};
use crate::limits::{MAX_FOOTER_BYTES, PAGE_BYTES};
use crate::sums_match;

const MAGIC: [u8; 8] = *b"KSTTABLE";
const VERSION: u32 = 1;
const SUM_BYTES: usize = 16;

type Sum = [u8; SUM_BYTES];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SumKind {
    /// XXH3-128, against accidents to the node's own files.
    Fast,
    /// BLAKE3, against forgery of a file that comes from others.
    Secure,
}

impl SumKind {
    fn of(self, page: &[u8]) -> Sum {
        match self {
            SumKind::Fast => twox_hash::XxHash3_128::oneshot(page).to_le_bytes(),
            SumKind::Secure => std::array::from_fn({
                let hash = blake3::hash(page);
                move |i| hash.as_bytes()[i]
            }),
        }
    }

    pub fn of_pages(self, bytes: &[u8]) -> impl Iterator<Item = Sum> {
        bytes.chunks(PAGE_BYTES).map(move |page| self.of(page))
    }
}

/// How much a read trusts an earlier check of the same page.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Check {
    /// For replay, whose results are compared with the providers' ledger hashes anyway.
    Once,
    /// For answers and copies: a page may have been evicted and read back wrong since.
    Always,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Footer {
    pub kind: SumKind,
    body_bytes: u64,
    sums_of_sums: Vec<Sum>,
    /// What the body holds, which is not this module's business.
    pub contents: Vec<u8>,
}

#[derive(FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
struct Trailer {
    footer_hash: [u8; 32],
    footer_bytes: U32,
    version: U32,
    magic: [u8; 8],
}

impl Footer {
    /// The end of a file: everything after its sums.
    pub fn encode(kind: SumKind, body_bytes: u64, sums: &[u8], contents: Vec<u8>) -> Vec<u8> {
        let footer =
            Footer { kind, body_bytes, sums_of_sums: kind.of_pages(sums).collect(), contents };
        let mut bytes = postcard::to_stdvec(&footer).expect("plain data always encodes");
        let trailer = Trailer {
            footer_hash: blake3::hash(&bytes).into(),
            footer_bytes: (bytes.len() as u32).into(),
            version: VERSION.into(),
            magic: MAGIC,
        };
        bytes.extend(trailer.as_bytes());
        bytes
    }

    /// Reads the footer at the end of `bytes`. Also gives its hash, and how many bytes precede it.
    pub fn decode(file: &str, bytes: &[u8]) -> Result<(Footer, [u8; 32], usize)> {
        let damaged = |cause| Error::damaged(file, cause);
        let (rest, trailer) =
            Trailer::ref_from_suffix(bytes).map_err(|_| damaged("it is too short"))?;
        if trailer.magic != MAGIC {
            return Err(damaged("it is cut short, or is not a Kestrel snapshot"));
        }
        if trailer.version.get() != VERSION {
            return Err(Error::Version { file: file.to_owned(), version: trailer.version.get() });
        }
        let length = trailer.footer_bytes.get() as usize;
        let start = rest.len().checked_sub(length).filter(|_| length <= MAX_FOOTER_BYTES);
        let start = start
            .filter(|&start| sums_match(blake3::hash(&rest[start..]), trailer.footer_hash.into()));
        let start = start.ok_or_else(|| damaged("its footer fails its checksum"))?;
        let footer: Footer =
            postcard::from_bytes(&rest[start..]).map_err(|_| damaged("its footer is malformed"))?;
        if footer.body_bytes > isize::MAX as u64 / 2
            || footer.sums_of_sums.len() != footer.sums().len().div_ceil(PAGE_BYTES)
        {
            return Err(damaged("its footer is malformed"));
        }
        Ok((footer, trailer.footer_hash, start))
    }

    pub fn body(&self) -> Range<usize> {
        0..self.body_bytes as usize
    }

    pub fn sums(&self) -> Range<usize> {
        let start = self.body().end;
        start..start + start.div_ceil(PAGE_BYTES) * SUM_BYTES
    }

    /// Whether `pages`, from page `first` of the sums, are right.
    pub fn accepts_sums(&self, first: usize, pages: &[u8]) -> bool {
        self.accepts(self.sums_of_sums.as_flattened(), first, pages)
    }

    /// Whether `pages`, from page `first` of a region, match that region's `sums`.
    pub fn accepts(&self, sums: &[u8], first: usize, pages: &[u8]) -> bool {
        let expected = sums.as_chunks::<SUM_BYTES>().0;
        self.kind.of_pages(pages).zip(first..).all(|(sum, page)| {
            expected.get(page).is_some_and(|expected| sums_match(*expected, sum))
        })
    }
}

pub struct Pages {
    name: String,
    bytes: Bytes,
    /// Absent from a body that has never left memory.
    seal: Option<Seal>,
    damaged: AtomicBool,
}

struct Seal {
    footer: Footer,
    hash: [u8; 32],
    checked_body: Bits,
    checked_sums: Bits,
}

impl Pages {
    pub fn open(name: &str, bytes: Bytes) -> Result<Pages> {
        let (footer, hash, start) = Footer::decode(name, &bytes)?;
        if start != footer.sums().end {
            return Err(Error::damaged(name, "it has the wrong length"));
        }
        let checked_body = Bits::new(footer.body().len().div_ceil(PAGE_BYTES));
        let checked_sums = Bits::new(footer.sums_of_sums.len());
        let seal = Some(Seal { footer, hash, checked_body, checked_sums });
        Ok(Pages { name: name.to_owned(), bytes, seal, damaged: AtomicBool::new(false) })
    }

    pub fn in_memory(body: Bytes) -> Pages {
        Pages {
            name: "a table in memory".to_owned(),
            bytes: body,
            seal: None,
            damaged: AtomicBool::new(false),
        }
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// The whole file, unchecked.
    pub fn raw(&self) -> &Bytes {
        &self.bytes
    }

    pub fn footer(&self) -> Option<&Footer> {
        self.seal.as_ref().map(|seal| &seal.footer)
    }

    pub fn hash(&self) -> Option<[u8; 32]> {
        self.seal.as_ref().map(|seal| seal.hash)
    }

    pub fn body_bytes(&self) -> usize {
        self.footer().map_or(self.bytes.len(), |footer| footer.body().end)
    }

    /// Whether any read has found damage.
    pub fn is_damaged(&self) -> bool {
        self.damaged.load(Relaxed)
    }

    #[cold]
    pub fn report(&self, cause: &'static str) -> Error {
        self.damaged.store(true, Relaxed);
        Error::damaged(&self.name, cause)
    }

    /// Checked bytes of the body.
    #[inline]
    pub fn read(&self, range: Range<usize>, check: Check) -> Result<&[u8]> {
        let body = &self.bytes[..self.body_bytes()];
        let bytes =
            body.get(range.clone()).ok_or_else(|| self.report("it points outside itself"))?;
        self.check(range, check).map(|()| bytes)
    }

    /// Checks the pages under a range that lies in the body.
    #[inline(always)]
    pub fn check(&self, range: Range<usize>, check: Check) -> Result<()> {
        let Some(seal) = &self.seal else { return Ok(()) };
        let pages = pages_under(range);
        let short = check == Check::Once && (1..=2).contains(&pages.len());
        if short && seal.checked_body.get(pages.start) && seal.checked_body.get(pages.end - 1) {
            return Ok(());
        }
        self.check_pages(seal, pages, check)
    }

    /// Whether [`Check::Once`] has nothing left to do under a range that lies in the body.
    pub fn is_checked(&self, range: Range<usize>) -> bool {
        self.seal.as_ref().is_none_or(|seal| seal.checked_body.all(pages_under(range)))
    }

    #[inline(never)]
    fn check_pages(&self, seal: &Seal, pages: Range<usize>, check: Check) -> Result<()> {
        let mut due = pages.filter(|&page| check == Check::Always || !seal.checked_body.get(page));
        due.try_for_each(|page| self.check_page(seal, page))
    }

    /// For a file that this process has just written from bytes that it summed.
    pub fn assume_checked(&self) {
        self.seal
            .iter()
            .flat_map(|seal| &seal.checked_body.0)
            .for_each(|bits| bits.store(u64::MAX, Relaxed));
    }

    fn check_page(&self, seal: &Seal, page: usize) -> Result<()> {
        let (body, sums) = (&self.bytes[seal.footer.body()], &self.bytes[seal.footer.sums()]);
        // A sum that rots after this check can only fail a good page, so once is enough.
        let sums_page = page * SUM_BYTES / PAGE_BYTES;
        if !seal.checked_sums.get(sums_page) {
            if !seal.footer.accepts_sums(sums_page, nth_page(sums, sums_page)) {
                return Err(self.report("its checksums are wrong"));
            }
            seal.checked_sums.set(sums_page);
        }
        if !seal.footer.accepts(sums, page, nth_page(body, page)) {
            return Err(self.report("a page fails its checksum"));
        }
        seal.checked_body.set(page);
        Ok(())
    }
}

#[inline]
fn pages_under(bytes: Range<usize>) -> Range<usize> {
    bytes.start / PAGE_BYTES..bytes.end.div_ceil(PAGE_BYTES)
}

fn nth_page(region: &[u8], page: usize) -> &[u8] {
    region.chunks(PAGE_BYTES).nth(page).unwrap_or_default()
}

struct Bits(Box<[AtomicU64]>);

impl Bits {
    fn new(count: usize) -> Bits {
        Bits((0..count.div_ceil(64)).map(|_| AtomicU64::new(0)).collect())
    }

    #[inline]
    fn get(&self, bit: usize) -> bool {
        self.0[bit / 64].load(Relaxed) >> (bit % 64) & 1 == 1
    }

    fn all(&self, bits: Range<usize>) -> bool {
        let is_full = |word: &AtomicU64| word.load(Relaxed) == u64::MAX;
        let mut bit = bits.start;
        while bit < bits.end && self.get(bit) {
            bit += if bit.is_multiple_of(64) && is_full(&self.0[bit / 64]) { 64 } else { 1 };
        }
        bit >= bits.end
    }

    fn set(&self, bit: usize) {
        self.0[bit / 64].fetch_or(1 << (bit % 64), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_of_bits_is_all_set_unless_it_has_the_gap() {
        for gap in [0, 1, 63, 64, 100, 127, 128, 199] {
            let bits = Bits::new(200);
            (0..200).filter(|&bit| bit != gap).for_each(|bit| bits.set(bit));
            for range in (0..=200).flat_map(|start| (start..=200).map(move |end| start..end)) {
                assert_eq!(bits.all(range.clone()), !range.contains(&gap), "{range:?}");
            }
        }
    }
}
