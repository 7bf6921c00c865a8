//! Sums in memory for each cache line of a table's row index.
//!
//! An index that has gone bad makes an entry look absent, which nothing else would show. So every
//! lookup checks the bucket that it reads. The sum of the bucket's page would cost 64 times as much.

use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use super::Pages;
use crate::error::Result;
use crate::limits::PAGE_BYTES;

const LINE_BYTES: usize = 64;
const LINES_PER_PAGE: usize = PAGE_BYTES / LINE_BYTES;

pub struct LineSums {
    lines: Range<usize>,
    /// Zero until the line's page has passed its check.
    sums: Box<[AtomicU32]>,
}

impl LineSums {
    /// For these bytes of a file's body.
    pub fn new(bytes: Range<usize>) -> Self {
        let lines = bytes.start / LINE_BYTES..bytes.end.div_ceil(LINE_BYTES);
        Self { sums: lines.clone().map(|_| AtomicU32::new(0)).collect(), lines }
    }

    /// Checks the line with the byte at `offset`.
    #[inline]
    pub fn check(&self, pages: &Pages, offset: usize) -> Result<()> {
        let line = offset / LINE_BYTES;
        match self.sums[line - self.lines.start].load(Relaxed) == sum(pages, line) {
            true => Ok(()),
            false => self.learn_page(pages, offset / PAGE_BYTES),
        }
    }

    /// The lines are summed first, so that the page's check vouches for the bytes that were summed.
    #[cold]
    fn learn_page(&self, pages: &Pages, page: usize) -> Result<()> {
        let first = self.lines.start.max(page * LINES_PER_PAGE);
        let lines = first..self.lines.end.min((page + 1) * LINES_PER_PAGE);
        let sums = Vec::from_iter(lines.map(|line| sum(pages, line)));
        pages.read(page * PAGE_BYTES..page * PAGE_BYTES + 1)?;
        let known = &self.sums[first - self.lines.start..];
        known.iter().zip(sums).for_each(|(known, sum)| known.store(sum, Relaxed));
        Ok(())
    }
}

/// Never zero. The body's last line is whole too, because the sums and the footer follow it.
#[inline]
fn sum(pages: &Pages, line: usize) -> u32 {
    let line = &pages.raw().as_chunks::<LINE_BYTES>().0[line];
    (twox_hash::XxHash3_64::oneshot(line) as u32).max(1)
}
