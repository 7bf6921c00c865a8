//! Checks a few bytes of a mapped region at every read, for much less than a check of their page.

use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use super::Pages;
use crate::error::Result;
use crate::limits::PAGE_BYTES;

/// Two cache lines, which a processor fetches together.
const PART_BYTES: usize = 128;
const PAGE_PARTS: usize = PAGE_BYTES / PART_BYTES;

/// A sum for each part of the region's pages, taken when the page passed its own check.
pub struct Watch {
    first_part: usize,
    /// Zero until then.
    sums: Box<[AtomicU32]>,
}

impl Watch {
    pub fn new(region: Range<usize>) -> Watch {
        let first_part = region.start / PAGE_BYTES * PAGE_PARTS;
        let parts = first_part..region.end.div_ceil(PAGE_BYTES) * PAGE_PARTS;
        Watch { first_part, sums: parts.map(|_| AtomicU32::new(0)).collect() }
    }

    /// Checks the part around byte `at` of the body, which must lie in the region.
    #[inline]
    pub fn check(&self, pages: &Pages, at: usize) -> Result<()> {
        let part = at / PART_BYTES;
        if self.sums[part - self.first_part].load(Relaxed) == sum(pages, part) {
            return Ok(());
        }
        self.check_page(pages, at / PAGE_BYTES)
    }

    #[cold]
    fn check_page(&self, pages: &Pages, page: usize) -> Result<()> {
        // The sums come first, so that none is of bytes that went bad after the check.
        let first = page * PAGE_PARTS;
        let sums: [u32; PAGE_PARTS] = std::array::from_fn(|part| sum(pages, first + part));
        pages.read(page * PAGE_BYTES..page * PAGE_BYTES + 1)?;
        let known = &self.sums[first - self.first_part..];
        known.iter().zip(sums).for_each(|(known, sum)| known.store(sum, Relaxed));
        Ok(())
    }
}

/// Never zero. Past the end of the body, a part is short or empty.
#[inline]
fn sum(pages: &Pages, part: usize) -> u32 {
    let body = &pages.raw()[..pages.body_bytes()];
    let bytes = body.chunks(PART_BYTES).nth(part).unwrap_or_default();
    (twox_hash::XxHash3_64::oneshot(bytes) as u32).max(1)
}
