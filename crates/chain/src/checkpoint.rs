//! The check of one header against its parent.

use std::fmt;

use bitcoin::block::Header;
use bitcoin::{BlockHash, CompactTarget, Work};
use serde::{Deserialize, Serialize};

use crate::{Params, pow};

/// A header's time must be above the median of this many before it.
pub const MEDIAN_SPAN: usize = 11;
/// Full nodes put off a header that is this far ahead of their clock.
pub const MAX_FUTURE_S: u32 = 2 * 60 * 60;

/// A block's height and hash, which always travel together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockId {
    pub height: u32,
    pub hash: BlockHash,
}

impl fmt::Display for BlockId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({})", self.height, self.hash)
    }
}

/// Why a header can't follow a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HeaderError {
    #[error("it does not build on the block before it")]
    NotLinked,
    #[error("its bits are {found:#010x}, but the retarget rule gives {expected:#010x}")]
    WrongBits { expected: u32, found: u32 },
    #[error("its time {time} is not after the median {median} of the blocks before it")]
    TooEarly { time: u32, median: u32 },
    #[error("its version {version} is below the floor of {floor}")]
    OldVersion { version: i32, floor: i32 },
    #[error("its hash does not meet its target")]
    NoWork,
    #[error("its height does not fit 32 bits")]
    TooHigh,
}

/// A block, with all that is needed to check the header after it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub id: BlockId,
    pub header: Header,
    /// The work of this block and all before it.
    pub work: Work,
    /// The times of this block and those before it, newest first. Zero below height 0.
    pub times: [u32; MEDIAN_SPAN],
    /// The time of the block at [`Params::period_start`].
    pub period_start_time: u32,
}

impl Checkpoint {
    /// The base chain's own first block.
    pub fn genesis(header: Header) -> Self {
        let mut times = [0; MEDIAN_SPAN];
        times[0] = header.time;
        Self {
            id: BlockId { height: 0, hash: header.block_hash() },
            header,
            work: pow::add_work(Work::from_le_bytes([0; 32]), header.bits, 1),
            times,
            period_start_time: header.time,
        }
    }

    /// Any block, on the word of a full node. `work` is its `chainwork`, and `time_at` gives the
    /// time of its ancestor at a height.
    pub fn at<E>(
        params: &Params,
        height: u32,
        header: Header,
        work: Work,
        mut time_at: impl FnMut(u32) -> Result<u32, E>,
    ) -> Result<Self, E> {
        let mut time_at = |at| if at == height { Ok(header.time) } else { time_at(at) };
        let mut times = [0; MEDIAN_SPAN];
        for (time, at) in times.iter_mut().zip((0..=height).rev()) {
            *time = time_at(at)?;
        }
        let period_start_time = time_at(params.period_start(height))?;
        let id = BlockId { height, hash: header.block_hash() };
        Ok(Self { id, header, work, times, period_start_time })
    }

    /// A later block of a chain that this node checked before. `header_at` gives that chain's
    /// headers. Bits change only at a retarget, so about a dozen are read, and one for each period.
    pub fn skip_to<E>(
        &self,
        params: &Params,
        height: u32,
        mut header_at: impl FnMut(u32) -> Result<Header, E>,
    ) -> Result<Self, E> {
        let (mut work, mut done) = (self.work, self.id.height);
        while done < height {
            let left_in_period = params.period_blocks - (done + 1) % params.period_blocks;
            let blocks = left_in_period.min(height - done);
            work = pow::add_work(work, header_at(done + 1)?.bits, blocks);
            done += blocks;
        }
        let header = header_at(height)?;
        Self::at(params, height, header, work, |at| match self.id.height.checked_sub(at) {
            None => header_at(at).map(|header| header.time),
            // The only earlier block that is asked about, beside the last few, starts the period.
            Some(age) => Ok(*self.times.get(age as usize).unwrap_or(&self.period_start_time)),
        })
    }

    /// The next header's time must be above this.
    pub fn median_time(&self) -> u32 {
        let mut times = self.times;
        let times = &mut times[..(self.id.height as usize).min(MEDIAN_SPAN - 1) + 1];
        times.sort_unstable();
        times[times.len() / 2]
    }

    /// The bits that the next header must have.
    pub fn next_bits(&self, params: &Params) -> CompactTarget {
        if !params.retargets_at(self.id.height.wrapping_add(1)) {
            return self.header.bits;
        }
        let span_s = i64::from(self.header.time) - i64::from(self.period_start_time);
        params.retargeted(self.header.bits, span_s)
    }

    /// Checks the next header. It reads no clock: a header from the future is the caller's to put off.
    pub fn next(&self, params: &Params, header: &Header) -> Result<Self, HeaderError> {
        if header.prev_blockhash != self.id.hash {
            return Err(HeaderError::NotLinked);
        }
        let height = self.id.height.checked_add(1).ok_or(HeaderError::TooHigh)?;
        let (expected, found) = (self.next_bits(params).to_consensus(), header.bits.to_consensus());
        if found != expected {
            return Err(HeaderError::WrongBits { expected, found });
        }
        let median = self.median_time();
        if header.time <= median {
            return Err(HeaderError::TooEarly { time: header.time, median });
        }
        let (version, floor) = (header.version.to_consensus(), params.min_version(height));
        if version < floor {
            return Err(HeaderError::OldVersion { version, floor });
        }
        let hash = header.block_hash();
        if !params.has_work_with_id(header, hash) {
            return Err(HeaderError::NoWork);
        }
        Ok(self.advance(params, header, BlockId { height, hash }))
    }

    /// Steps to a header that this node checked before and kept on its own disk. Only the link is
    /// checked again, because scrypt makes the proof of work of a long run take seconds.
    pub fn next_trusted(&self, params: &Params, header: &Header) -> Result<Self, HeaderError> {
        if header.prev_blockhash != self.id.hash {
            return Err(HeaderError::NotLinked);
        }
        let height = self.id.height.checked_add(1).ok_or(HeaderError::TooHigh)?;
        Ok(self.advance(params, header, BlockId { height, hash: header.block_hash() }))
    }

    fn advance(&self, params: &Params, header: &Header, id: BlockId) -> Self {
        let mut times = self.times;
        times.rotate_right(1);
        times[0] = header.time;
        let start_age = (id.height - params.period_start(id.height)) as usize;
        let period_start_time = times.get(start_age).copied().unwrap_or(self.period_start_time);
        let work = pow::add_work(self.work, header.bits, 1);
        Self { id, header: *header, work, times, period_start_time }
    }
}
