//! A file whose pages are checked as they are read, so that opening it costs next to nothing.
//!
//! The *body* is followed by the *sums* of its pages, then by a *footer* with the sums of those
//! pages, then by a trailer with the footer's hash. That one hash vouches for every byte.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zerocopy::little_endian::U32;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::error::{Error, Result};
use crate::limits::{MAX_FOOTER_BYTES, PAGE_BYTES};
use crate::sums_match;

const MAGIC: [u8; 8] = *b"KSTTABLE";
/// Releases and undo steps have this version. So do the own tables that release 5b2e521 wrote.
const PLAIN_VERSION: u32 = 1;
/// A node's own tables say whether its ledger rests on run proofs. A reader of version 1 would pass
/// over that, and take the ledger for a checked one.
const TRAIL_VERSION: u32 = 2;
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
            version: if kind == SumKind::Fast { TRAIL_VERSION } else { PLAIN_VERSION }.into(),
            magic: MAGIC,
        };
        bytes.extend(trailer.as_bytes());
        bytes
    }

    /// The hash that this footer would have with other contents.
    pub fn hash_with(&self, contents: Vec<u8>) -> [u8; 32] {
        let footer = Footer { contents, ..self.clone() };
        blake3::hash(&postcard::to_stdvec(&footer).expect("plain data always encodes")).into()
    }

    /// Reads the footer at the end of `bytes`. Also gives its hash, and how many bytes precede it.
    pub fn decode(file: &str, bytes: &[u8]) -> Result<(Footer, [u8; 32], usize)> {
        let damaged = |cause| Error::damaged(file, cause);
        let (rest, trailer) =
            Trailer::ref_from_suffix(bytes).map_err(|_| damaged("it is too short"))?;
        if trailer.magic != MAGIC {
            return Err(damaged("it is cut short, or is not a Kestrel snapshot"));
        }
        if ![PLAIN_VERSION, TRAIL_VERSION].contains(&trailer.version.get()) {
            return Err(Error::Version { file: file.to_owned(), version: trailer.version.get() });
        }
        let length = trailer.footer_bytes.get() as usize;
        let start = rest.len().checked_sub(length).filter(|_| length <= MAX_FOOTER_BYTES);
        let start = start
            .filter(|&start| sums_match(blake3::hash(&rest[start..]), trailer.footer_hash.into()));
        let start = start.ok_or_else(|| damaged("its footer fails its checksum"))?;
        let footer: Footer =
            postcard::from_bytes(&rest[start..]).map_err(|_| damaged("its footer is malformed"))?;
        // A pin does not cover the version, and a release must have only one form.
        if footer.kind == SumKind::Secure && trailer.version.get() != PLAIN_VERSION
            || footer.body_bytes > isize::MAX as u64 / 2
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
    /// A quick sum of each page that has passed its [`SumKind::Secure`] one, and otherwise zero.
    /// It is enough to tell that the page has not gone bad since.
    quick_sums: Box<[AtomicU32]>,
}

impl Pages {
    pub fn open(name: &str, bytes: Bytes) -> Result<Pages> {
        let (footer, hash, start) = Footer::decode(name, &bytes)?;
        if start != footer.sums().end {
            return Err(Error::damaged(name, "it has the wrong length"));
        }
        let pages = footer.body().len().div_ceil(PAGE_BYTES);
        let secure_pages = if footer.kind == SumKind::Secure { pages } else { 0 };
        let seal = Some(Seal {
            checked_body: Bits::new(pages),
            checked_sums: Bits::new(footer.sums_of_sums.len()),
            quick_sums: (0..secure_pages).map(|_| AtomicU32::new(0)).collect(),
            footer,
            hash,
        });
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

    /// Bytes of the body, checked at every call: a page may have been evicted and read back wrong.
    #[inline]
    pub fn read(&self, range: Range<usize>) -> Result<&[u8]> {
        let body = &self.bytes[..self.body_bytes()];
        let bytes =
            body.get(range.clone()).ok_or_else(|| self.report("it points outside itself"))?;
        let Some(seal) = &self.seal else { return Ok(bytes) };
        pages_under(range).try_for_each(|page| self.check_page(seal, page)).map(|()| bytes)
    }

    /// Checks the pages under a range of the body, unless that was done before. It finds damage
    /// early, and vouches for no read.
    pub fn check_once(&self, range: Range<usize>) -> Result<()> {
        let Some(seal) = &self.seal else { return Ok(()) };
        let mut due = pages_under(range).filter(|&page| !seal.checked_body.get(page));
        due.try_for_each(|page| self.check_page(seal, page))
    }

    /// For a file that this process has just written from bytes that it summed.
    pub fn assume_checked(&self) {
        self.seal
            .iter()
            .flat_map(|seal| &seal.checked_body.0)
            .for_each(|bits| bits.store(u64::MAX, Relaxed));
    }

    #[inline(never)]
    fn check_page(&self, seal: &Seal, page: usize) -> Result<()> {
        let (body, sums) = (&self.bytes[seal.footer.body()], &self.bytes[seal.footer.sums()]);
        let bytes = nth_page(body, page);
        let quick = seal.quick_sums.get(page);
        let quick = quick.map(|known| (known, twox_hash::XxHash3_64::oneshot(bytes) as u32));
        if quick.is_some_and(|(known, sum)| sum != 0 && known.load(Relaxed) == sum) {
            return Ok(());
        }
        // A sum that rots after this check can only fail a good page, so once is enough.
        let sums_page = page * SUM_BYTES / PAGE_BYTES;
        if !seal.checked_sums.get(sums_page) {
            if !seal.footer.accepts_sums(sums_page, nth_page(sums, sums_page)) {
                return Err(self.report("its checksums are wrong"));
            }
            seal.checked_sums.set(sums_page);
        }
        if !seal.footer.accepts(sums, page, bytes) {
            return Err(self.report("a page fails its checksum"));
        }
        seal.checked_body.set(page);
        if let Some((known, sum)) = quick {
            known.store(sum, Relaxed);
        }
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

    fn set(&self, bit: usize) {
        self.0[bit / 64].fetch_or(1 << (bit % 64), Relaxed);
    }
}
