//! Recent bundles, for replay after a restart or a rollback, and for peers.
//!
//! The log is never synced. Every record has a checksum, and a lost one is fetched again.

use std::collections::VecDeque;
use std::io;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};

use bitcoin::Target;
use bytes::Bytes;
use kestrel_chain::{BlockId, Chain, Header, MAX_WIRE_BYTES};
use twox_hash::XxHash3_64;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::disk::{Appender, Disk, discard};
use crate::error::{During, Result};
use crate::files::map_with_retries;
use crate::limits::{LOG_INDEXED_SEGMENTS, LOG_SEGMENT_BLOCKS, LOG_SEGMENT_BYTES, OPEN_TRIES};
use crate::lock;

/// The last byte is the format's version.
const MAGIC: [u8; 4] = *b"KSB\x02";
/// A capped log has at least this many segments, so that dropping one keeps most of it.
const MIN_SEGMENTS: u64 = 8;
/// Bundles may always take one part in this many of the cap.
const LEAST_SHARE: u64 = 4;

/// Precedes each bundle.
#[derive(FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
struct Frame {
    /// Covers the rest of the frame.
    sum: U64,
    magic: [u8; 4],
    height: U32,
    header: [u8; Header::SIZE],
    wire_bytes: U32,
    wire_sum: U64,
}

impl Frame {
    fn expected_sum(&self) -> u64 {
        XxHash3_64::oneshot(&self.as_bytes()[size_of::<U64>()..])
    }
}

/// Where one bundle is.
#[derive(Clone, Copy)]
struct Slot {
    block: BlockId,
    header: Header,
    offset: u64,
    wire_bytes: u32,
    wire_sum: u64,
}

/// One file. A closed one has its heights in its name, so that opening the log reads none of it.
struct Segment {
    name: String,
    number: u64,
    heights: RangeInclusive<u32>,
    bytes: u64,
    /// Read from the file when first needed.
    slots: Option<Vec<Slot>>,
}

/// Bundles by block, on any branch. Clones share one log, and any thread may use it.
#[derive(Clone)]
pub struct BundleLog(Arc<Mutex<State>>);

struct State {
    disk: Arc<dyn Disk>,
    cap_bytes: Option<u64>,
    /// The part of the cap that is left to runs.
    lent_bytes: u64,
    /// Oldest first.
    segments: VecDeque<Segment>,
    /// The last segment, if this process is still writing it.
    open: Option<Box<dyn Appender>>,
    next_number: u64,
    /// The numbers of the segments whose slots are in memory, oldest first.
    indexed: VecDeque<u64>,
}

impl BundleLog {
    /// With a cap, the oldest bundles make way for new ones. Without, the log is an archive.
    pub fn open(disk: Arc<dyn Disk>, cap_bytes: Option<u64>) -> Result<BundleLog> {
        let (mut segments, mut last_number) = (Vec::new(), None);
        for file in disk.list().during("list", "the bundle log")? {
            let Some((number, heights)) = parse_name(&file.name) else { continue };
            last_number = last_number.max(Some(number));
            let unclosed = heights.is_none();
            let mut segment = Segment {
                name: file.name,
                number,
                heights: heights.unwrap_or(0..=0),
                bytes: file.bytes,
                slots: None,
            };
            if unclosed {
                // The file may be sound, so it stays for the next start.
                let Ok(slots) = scan(&*disk, &segment.name) else { continue };
                let heights: Vec<u32> = slots.iter().map(|slot| slot.block.height).collect();
                let Some((low, high)) = heights.iter().min().zip(heights.iter().max()) else {
                    discard(&*disk, &segment.name);
                    continue;
                };
                segment.heights = *low..=*high;
                segment.close(&*disk);
            }
            segments.push(segment);
        }
        segments.sort_by_key(|segment| segment.number);
        let next_number = last_number.map_or(0, |last| last.wrapping_add(1));
        let state = State {
            disk,
            cap_bytes,
            lent_bytes: 0,
            segments: segments.into(),
            open: None,
            next_number,
            indexed: VecDeque::new(),
        };
        Ok(BundleLog(Arc::new(Mutex::new(state))))
    }

    /// Logs a block's bundle, unless it is there already. On a full disk a capped log gives up old
    /// bundles first. A failure need not stop replay: it costs only a later fetch.
    pub fn append(&self, block: &Chain, wire: &[u8]) -> Result<()> {
        self.restore(block.height(), block.header(), wire)
    }

    /// The same for a block of any age, which the log has lost.
    pub fn restore(&self, height: u32, header: &Header, wire: &[u8]) -> Result<()> {
        let block = BlockId { height, hash: header.block_hash() };
        let mut frame = Frame {
            sum: 0.into(),
            magic: MAGIC,
            height: height.into(),
            header: bitcoin::consensus::serialize(header)
                .try_into()
                .expect("a header has 80 bytes"),
            wire_bytes: (wire.len() as u32).into(),
            wire_sum: XxHash3_64::oneshot(wire).into(),
        };
        frame.sum = frame.expected_sum().into();

        let mut state = lock(&self.0);
        if state.find(block).is_some() {
            return Ok(());
        }
        loop {
            let Err(error) = state.write(block, header, &frame, wire) else { return Ok(()) };
            state.close();
            let full =
                matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded);
            if !(full && state.cap_bytes.is_some() && state.drop_oldest()) {
                return Err(error).during("write", "the bundle log");
            }
        }
    }

    /// The bundle's wire bytes. `None` if they are missing or damaged.
    pub fn read(&self, block: BlockId) -> Option<Bytes> {
        let state = &mut *lock(&self.0);
        loop {
            let (at, slot) = state.find(block)?;
            let segment = &mut state.segments[at];
            let mut wire = vec![0; slot.wire_bytes as usize];
            if (0..OPEN_TRIES)
                .any(|_| state.disk.read_at(&segment.name, slot.offset, &mut wire).is_ok())
                && XxHash3_64::oneshot(&wire) == slot.wire_sum
            {
                return Some(wire.into());
            }
            tracing::warn!(%block, file = segment.name, "a logged bundle is damaged");
            segment.slots.as_mut()?.retain(|other| other.offset != slot.offset);
        }
    }

    /// The header of a logged block. Its bundle may still prove damaged.
    pub fn header(&self, block: BlockId) -> Option<Header> {
        lock(&self.0).find(block).map(|(_, slot)| slot.header)
    }

    pub fn contains(&self, block: BlockId) -> bool {
        self.header(block).is_some()
    }

    /// Up to `limit` headers of the heaviest logged branch after `parent`. The later logged wins a tie.
    pub fn branch_after(&self, parent: BlockId, limit: usize) -> Vec<Header> {
        let mut state = lock(&self.0);
        // The blocks at each height, with their work above `parent`.
        let mut levels: Vec<Vec<(Slot, u128)>> = Vec::new();
        for height in (parent.height..u32::MAX).take(limit) {
            let weigh = |slot: Slot| {
                let (previous, work) = (slot.header.prev_blockhash, work_of(&slot.header));
                let Some(below) = levels.last() else {
                    return (previous == parent.hash).then_some((slot, work));
                };
                let (_, so_far) = below.iter().find(|(other, _)| other.block.hash == previous)?;
                Some((slot, so_far.saturating_add(work)))
            };
            let level = Vec::from_iter(state.slots_at(height + 1).into_iter().filter_map(weigh));
            if level.is_empty() {
                break;
            }
            levels.push(level);
        }
        let blocks = levels.iter().flatten().rev();
        let mut next = blocks.clone().max_by_key(|(_, work)| *work).map(|(it, _)| it.block.hash);
        let mut branch: Vec<Header> = Vec::new();
        for (slot, _) in blocks {
            if next == Some(slot.block.hash) {
                next = Some(slot.header.prev_blockhash);
                branch.push(slot.header);
            }
        }
        branch.reverse();
        branch
    }

    /// The height from which bundles run up to `tip`, or one above it if there are none.
    /// It goes by the names of files, so a read may still miss.
    pub fn held_from(&self, tip: u32) -> u32 {
        let join = |from: u32, segment: &Segment| {
            let joins = from.checked_sub(1).is_some_and(|below| segment.heights.contains(&below));
            if joins { *segment.heights.start() } else { from }
        };
        let (state, mut from) = (lock(&self.0), tip.saturating_add(1));
        // A segment that has mended a gap is newer than those above it, and takes a further pass.
        loop {
            match state.segments.iter().rev().fold(from, join) {
                lower if lower < from => from = lower,
                _ => return from,
            }
        }
    }

    /// The height up to which the log holds every block of `branch` above `height`.
    pub fn held_to(&self, branch: &Chain, mut height: u32) -> u32 {
        while branch.ancestor(height + 1).is_some_and(|block| self.contains(block.id())) {
            height += 1;
        }
        height
    }

    /// What bundles may take of a cap that they share with runs. Runs that wait to be applied may exceed
    /// their own room for a while, so bundles always keep a part.
    pub fn room(cap_bytes: u64, run_bytes: u64) -> u64 {
        cap_bytes.saturating_sub(run_bytes).max(cap_bytes / LEAST_SHARE)
    }

    /// The log of runs shares the cap, and now takes this much of it. The oldest bundles make way.
    pub fn leave_room(&self, bytes: u64) {
        let mut state = lock(&self.0);
        state.lent_bytes = bytes;
        while state.is_over_cap(0) && state.segments.len() > 1 && state.drop_oldest() {}
    }

    pub fn bytes(&self) -> u64 {
        lock(&self.0).bytes()
    }
}

impl State {
    fn bytes(&self) -> u64 {
        self.segments.iter().map(|segment| segment.bytes).sum()
    }

    /// The newest copy of a bundle, and the position of its segment.
    fn find(&mut self, block: BlockId) -> Option<(usize, Slot)> {
        (0..self.segments.len()).rev().find_map(|at| {
            let slots =
                self.segments[at].heights.contains(&block.height).then(|| self.slots(at))?;
            Some((at, *slots.iter().rfind(|slot| slot.block == block)?))
        })
    }

    /// Newest first.
    fn slots_at(&mut self, height: u32) -> Vec<Slot> {
        let mut found = Vec::new();
        for at in (0..self.segments.len()).rev() {
            if self.segments[at].heights.contains(&height) {
                found
                    .extend(self.slots(at).iter().rev().filter(|slot| slot.block.height == height));
            }
        }
        found
    }

    fn slots(&mut self, at: usize) -> &mut Vec<Slot> {
        if self.segments[at].slots.is_none() {
            if self.indexed.len() >= LOG_INDEXED_SEGMENTS {
                let oldest = self.indexed.pop_front();
                self.segments
                    .iter_mut()
                    .filter(|other| Some(other.number) == oldest)
                    .for_each(|other| other.slots = None);
            }
            self.indexed.push_back(self.segments[at].number);
        }
        let segment = &mut self.segments[at];
        segment.slots.get_or_insert_with(|| scan(&*self.disk, &segment.name).unwrap_or_default())
    }

    fn write(
        &mut self,
        block: BlockId,
        header: &Header,
        frame: &Frame,
        wire: &[u8],
    ) -> io::Result<()> {
        let height = block.height;
        if self.open.is_some() && !self.last_has_room_for(height) {
            self.close();
        }
        if self.open.is_none() {
            self.start_segment(height)?;
        }
        let at = self.segments.len() - 1;
        self.slots(at);
        let (file, segment) = (self.open.as_mut().expect("started above"), &mut self.segments[at]);
        let offset = segment.bytes + size_of::<Frame>() as u64;
        segment.bytes = offset + wire.len() as u64;
        file.append(frame.as_bytes())?;
        file.append(wire)?;
        segment.heights = height.min(*segment.heights.start())..=height.max(*segment.heights.end());
        let (wire_bytes, wire_sum) = (frame.wire_bytes.get(), frame.wire_sum.get());
        self.slots(at).push(Slot { block, header: *header, offset, wire_bytes, wire_sum });
        Ok(())
    }

    fn is_over_cap(&self, more: u64) -> bool {
        self.cap_bytes
            .is_some_and(|cap| self.bytes() + more > BundleLog::room(cap, self.lent_bytes))
    }

    fn segment_bytes(&self) -> u64 {
        self.cap_bytes.map_or(LOG_SEGMENT_BYTES, |cap| LOG_SEGMENT_BYTES.min(cap / MIN_SEGMENTS))
    }

    /// A gap in heights starts a new segment too, so that names tell the truth about what is held.
    fn last_has_room_for(&mut self, height: u32) -> bool {
        let at = self.segments.len() - 1;
        let (bytes, heights) = (self.segments[at].bytes, self.segments[at].heights.clone());
        let near = heights.start().saturating_sub(1)..=heights.end().saturating_add(1);
        bytes < self.segment_bytes()
            && near.contains(&height)
            && self.slots(at).len() < LOG_SEGMENT_BLOCKS
    }

    fn start_segment(&mut self, height: u32) -> io::Result<()> {
        while self.is_over_cap(self.segment_bytes()) && self.drop_oldest() {}
        let number = self.next_number;
        self.next_number = number.wrapping_add(1);
        let name = format!("bundles-{number:08}.log");
        self.open = Some(self.disk.create(&name)?);
        self.segments.push_back(Segment {
            name,
            number,
            heights: height..=height,
            bytes: 0,
            slots: None,
        });
        Ok(())
    }

    fn close(&mut self) {
        if self.open.take().is_none() {
            return;
        }
        let at = self.segments.len() - 1;
        if self.slots(at).is_empty() {
            discard(&*self.disk, &self.segments[at].name);
            self.segments.pop_back();
        } else {
            self.segments[at].close(&*self.disk);
        }
    }

    fn drop_oldest(&mut self) -> bool {
        self.segments.pop_front().inspect(|oldest| discard(&*self.disk, &oldest.name)).is_some()
    }
}

impl Segment {
    /// A segment that can't be renamed works as well, but the next start has to read it.
    fn close(&mut self, disk: &dyn Disk) {
        let name = format!(
            "bundles-{:08}-{}-{}.log",
            self.number,
            self.heights.start(),
            self.heights.end()
        );
        if disk.rename(&self.name, &name).is_ok() {
            self.name = name;
        }
    }
}

/// It saturates, since a file's headers have not been checked yet.
fn work_of(header: &Header) -> u128 {
    let target = header.target();
    if target < Target::from_le_bytes(std::array::from_fn(|at| u8::from(at == 17))) {
        return u128::MAX;
    }
    u128::from_le_bytes(*target.to_work().to_le_bytes().first_chunk().expect("work has 32 bytes"))
}

pub(crate) fn parse_name(name: &str) -> Option<(u64, Option<RangeInclusive<u32>>)> {
    match name.strip_prefix("bundles-")?.strip_suffix(".log")?.split('-').collect::<Vec<_>>()[..] {
        [number] => Some((number.parse().ok()?, None)),
        [number, low, high] => {
            Some((number.parse().ok()?, Some(low.parse().ok()?..=high.parse().ok()?)))
        }
        _ => None,
    }
}

/// The bundles in a segment, up to the first frame that is torn or damaged.
fn scan(disk: &dyn Disk, name: &str) -> io::Result<Vec<Slot>> {
    let file = map_with_retries(disk, name)?;
    let (mut slots, mut rest) = (Vec::new(), &file[..]);
    while slots.len() < LOG_SEGMENT_BLOCKS
        && let Ok((frame, after)) = Frame::ref_from_prefix(rest)
        && frame.magic == MAGIC
        && crate::sums_match(frame.sum.get(), frame.expected_sum())
        && frame.wire_bytes.get() as usize <= after.len().min(MAX_WIRE_BYTES)
    {
        let header: Header =
            bitcoin::consensus::deserialize(&frame.header).expect("any 80 bytes are a header");
        slots.push(Slot {
            block: BlockId { height: frame.height.get(), hash: header.block_hash() },
            header,
            offset: (file.len() - after.len()) as u64,
            wire_bytes: frame.wire_bytes.get(),
            wire_sum: frame.wire_sum.get(),
        });
        rest = &after[frame.wire_bytes.get() as usize..];
    }
    Ok(slots)
}
