//! The index in which wallets look up their scripts and coins, over every block since the genesis.
//! A second one covers the [older] blocks.
//!
//! Each block starts as a segment of its own, and eight segments are merged into one once they are
//! deep enough. A segment names its last block, and counts only while the chain has that block. So
//! a reorganisation, a crash and a damaged file all have one cure: the heights that no sound segment
//! covers are read from the full node again.

mod builder;
#[cfg(test)]
mod measure;
mod older;
mod segment;
mod sieve;
#[cfg(test)]
mod tests;
mod tries;

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use itertools::Itertools;
use kestrel_chain::BlockId;
use kestrel_messages::lookup::{Fingerprint, Listing, Lookup};
use kestrel_node::View;
use kestrel_store::{Disk, LedgerView};
use tokio::sync::watch;

use self::segment::{Damaged, MergeError, Segment, Span};
use crate::limits::{SAVED_SEGMENT_BLOCKS, SEGMENT_BLOCKS, UNREADABLE_TRIES};
pub use builder::attach;
pub use older::OlderIndex;
pub use tries::Tries;

const DRAFT: &str = "index.draft";
/// While merges can't be written, only so many of the newest blocks wait for them in memory.
const UNSAVED_BLOCKS: u32 = SEGMENT_BLOCKS[2];

/// The chain that the index is to cover.
pub trait Chain {
    fn height(&self) -> u32;
    fn block_at(&self, height: u32) -> Option<BlockId>;
}

impl Chain for Box<dyn Chain + '_> {
    fn height(&self) -> u32 {
        (**self).height()
    }

    fn block_at(&self, height: u32) -> Option<BlockId> {
        (**self).block_at(height)
    }
}

impl Chain for LedgerView {
    fn height(&self) -> u32 {
        self.block().height
    }

    fn block_at(&self, height: u32) -> Option<BlockId> {
        Some(BlockId { height, hash: self.header(height).ok()??.block_hash() })
    }
}

/// A chain that the index is kept in step with.
pub trait Followed: Chain {
    /// Whether it ends at the full node's tip, and so is not on its way back to higher blocks.
    fn is_caught_up(&self) -> bool;
}

impl Chain for View {
    fn height(&self) -> u32 {
        self.ledger.height()
    }

    fn block_at(&self, height: u32) -> Option<BlockId> {
        self.ledger.block_at(height)
    }
}

impl Followed for View {
    fn is_caught_up(&self) -> bool {
        self.is_synced() && self.block() == self.target
    }
}

/// One thread adds and merges, and any number look up.
pub struct Index {
    disk: Arc<dyn Disk>,
    /// Segments of other heights are another index's.
    heights: Range<u32>,
    /// The file in which a merge is written.
    draft: &'static str,
    /// By their first heights. No two overlap.
    segments: Mutex<BTreeMap<u32, Arc<Segment>>>,
    /// The first block that the full node still has.
    floor: AtomicU32,
    /// The block that the full node last failed to give, and how many times in a row.
    unreadable: Mutex<Option<(BlockId, u32)>>,
    /// From a merge that fails until one is saved.
    unwritable: Mutex<Option<Unwritable>>,
    /// Rings when a segment comes or goes.
    changes: watch::Sender<()>,
}

#[derive(Clone, Copy)]
struct Unwritable {
    /// The first block that the index can cover.
    first: u32,
    /// How many merges have failed in a row.
    tries: u32,
    /// If not, the failed merge's parts were dropped, and only reading them again can try the disk.
    is_due: bool,
}

impl Index {
    /// An index with nothing in it, until it is [loaded](Index::load).
    pub fn new(disk: Arc<dyn Disk>, genesis_height: u32) -> Self {
        Self::over(disk, genesis_height..u32::MAX, DRAFT)
    }

    fn over(disk: Arc<dyn Disk>, heights: Range<u32>, draft: &'static str) -> Self {
        let (segments, floor, unreadable, unwritable, changes) = Default::default();
        Self { disk, heights, draft, segments, floor, unreadable, unwritable, changes }
    }

    /// Takes up the saved segments, and removes those that a crash in a merge has left behind.
    /// It fails only if the folder can't be listed, since wallets wait until the index is loaded.
    pub fn load(&self) -> io::Result<()> {
        let files = self.disk.list()?;
        let spans = files.iter().filter_map(|file| Span::parse(&file.name));
        let spans = spans.filter(|span| self.heights.contains(&span.first));
        let mut next = self.heights.start;
        for span in spans.sorted_by_key(|span| (span.first, std::cmp::Reverse(span.last.height))) {
            match self.map(span) {
                Ok(segment) if span.first >= next => {
                    next = span.last.height.saturating_add(1);
                    self.replace(&[], Some(segment));
                }
                // The file may be sound, so it stays until a new one takes its name.
                Err(error) if error.kind() != io::ErrorKind::InvalidData => {
                    tracing::warn!(file = span.file_name(), %error, "cannot open a file of the index, so it is made again");
                }
                _ => _ = self.disk.remove(&span.file_name()),
            }
        }
        Ok(())
    }

    fn map(&self, span: Span) -> io::Result<Segment> {
        let bytes = kestrel_store::map_with_retries(&*self.disk, &span.file_name())?;
        // The largest segments are never merged, and are too many to stay in memory.
        if span.last.height - span.first >= SEGMENT_BLOCKS[SEGMENT_BLOCKS.len() - 2] {
            kestrel_store::expect_random_reads(&bytes);
        }
        Segment::new(span, bytes).ok_or(io::ErrorKind::InvalidData.into())
    }

    fn segments(&self) -> MutexGuard<'_, BTreeMap<u32, Arc<Segment>>> {
        self.segments.lock().expect("nothing panics under this lock")
    }

    fn all(&self) -> Vec<Arc<Segment>> {
        self.segments().values().cloned().collect()
    }

    fn replace(&self, old: &[Span], new: Option<Segment>) {
        let mut segments = self.segments();
        segments.retain(|_, segment| !old.contains(&segment.span));
        segments.extend(new.map(|segment| (segment.span.first, Arc::new(segment))));
        drop(segments);
        // A file that stays behind is removed by the next start.
        old.iter().filter(|it| is_saved(it)).for_each(|it| _ = self.disk.remove(&it.file_name()));
        self.changes.send_replace(());
    }

    fn condemn(&self, Damaged(span): Damaged) {
        tracing::warn!(
            file = span.file_name(),
            "a file of the index is damaged, and is made again"
        );
        self.replace(&[span], None);
    }

    pub fn changes(&self) -> watch::Receiver<()> {
        self.changes.subscribe()
    }

    /// The first block from which the index has, or can get, every block. One that the full node keeps
    /// failing to give, or the disk to take, counts as pruned, or wallets would wait for this provider for ever.
    pub fn floor(&self) -> u32 {
        let lost = self.unreadable().filter(|(_, tries)| *tries >= UNREADABLE_TRIES);
        let shed = self.unwritable().filter(|it| it.tries >= UNREADABLE_TRIES);
        let floors = [lost.map(|(block, _)| block.height + 1), shed.map(|it| it.first)];
        floors.into_iter().flatten().fold(self.pruned_below(), u32::max)
    }

    /// How many of this chain's blocks it has.
    pub fn covered_blocks(&self, chain: &impl Chain) -> u32 {
        let sound = self.all().into_iter().filter(|segment| is_on(chain, segment));
        sound.map(|segment| segment.span.last.height - segment.span.first + 1).sum()
    }

    fn pruned_below(&self) -> u32 {
        self.floor.load(Ordering::Relaxed).max(self.heights.start)
    }

    fn unreadable(&self) -> MutexGuard<'_, Option<(BlockId, u32)>> {
        self.unreadable.lock().expect("nothing panics under this lock")
    }

    fn unwritable(&self) -> MutexGuard<'_, Option<Unwritable>> {
        self.unwritable.lock().expect("nothing panics under this lock")
    }

    /// Notes that the full node, which answers other calls, did not give the [wanted](Index::wanted) block.
    pub fn failed_to_read(&self, block: BlockId) {
        let mut unreadable = self.unreadable();
        let tries = unreadable.filter(|(last, _)| *last == block).map_or(0, |(_, tries)| tries);
        *unreadable = Some((block, tries.saturating_add(1)));
    }

    pub fn set_floor(&self, height: u32) {
        self.floor.store(height, Ordering::Relaxed);
    }

    /// The block to add next. The newest come first, since most wallets were away for a short time.
    pub fn wanted(&self, chain: &impl Chain) -> Option<BlockId> {
        let shed = self.unwritable().filter(|it| it.is_due).map_or(0, |it| it.first);
        let lowest = self.pruned_below().max(shed);
        chain.block_at(self.gap(chain.height()).filter(|&height| height >= lowest)?)
    }

    /// The highest block that no segment covers, from this height down.
    fn gap(&self, mut height: u32) -> Option<u32> {
        for (&first, segment) in self.segments().range(..=height).rev() {
            if segment.span.last.height < height {
                break;
            }
            height = first.checked_sub(1)?;
        }
        Some(height)
    }

    /// `block` must be the one that was [wanted](Index::wanted).
    pub fn add(&self, block: BlockId, counts: &[(Fingerprint, u8)]) {
        self.unreadable().take_if(|(failed, _)| failed.height == block.height);
        self.replace(&[], Some(Segment::of_block(block, counts)));
    }

    /// Drops the segments of dead forks, and makes the merges that are due. Segments above the
    /// chain's tip stay, because a ledger that is being rebuilt will come back to them. One that
    /// spans the full node's tip goes, since nothing else could cover its first blocks.
    pub fn tidy(&self, chain: &impl Followed) -> io::Result<()> {
        let spans = self.all().into_iter().map(|segment| segment.span);
        let dead = spans.filter(|it| match chain.block_at(it.last.height) {
            Some(block) => block != it.last,
            None => chain.is_caught_up() && (it.first..it.last.height).contains(&chain.height()),
        });
        let dead: Vec<_> = dead.collect();
        if !dead.is_empty() {
            self.replace(&dead, None);
        }
        let merged = self.merge_all(chain);
        let first = merged.is_err().then(|| self.shed(chain));
        let mut unwritable = self.unwritable();
        let tries = unwritable.map_or(0, |it| it.tries).saturating_add(1);
        *unwritable = match merged {
            Ok(true) => None,
            Ok(false) => unwritable.map(|it| Unwritable { is_due: false, ..it }),
            Err(_) => first.map(|first| Unwritable { first, tries, is_due: true }),
        };
        merged.map(drop)
    }

    /// Frees the memory of all but the newest blocks. Returns the first block that can still be covered.
    fn shed(&self, chain: &impl Chain) -> u32 {
        let Some(old) = chain.height().checked_sub(UNSAVED_BLOCKS) else { return 0 };
        let spans = self.all().into_iter().map(|segment| segment.span);
        let unsaved = spans.filter(|it| !is_saved(it) && it.last.height <= old).collect_vec();
        if !unsaved.is_empty() {
            self.replace(&unsaved, None);
        }
        self.gap(old).map_or(0, |height| height + 1)
    }

    /// Says whether it has written to the disk.
    fn merge_all(&self, chain: &impl Chain) -> io::Result<bool> {
        let mut has_saved = false;
        for size in SEGMENT_BLOCKS {
            for group in self.all().chunk_by(|a, b| a.span.first / size == b.span.first / size) {
                let parts: Vec<_> = group.iter().map(|part| &**part).collect();
                let due = Span::joining(&parts).filter(|it| self.is_due(it, size, &parts, chain));
                if let Some(span) = due {
                    self.merge(span, &parts)?;
                    has_saved |= is_saved(&span);
                }
            }
        }
        Ok(has_saved)
    }

    /// Whether `parts` fill a whole run of `size` blocks, on this chain. The run must be a quarter of
    /// its size deep, so that a reorganisation costs at most a few times its depth in reading.
    fn is_due(&self, span: &Span, size: u32, parts: &[&Segment], chain: &impl Chain) -> bool {
        let start = span.first - span.first % size;
        parts.len() > 1
            && (span.first, span.last.height) == (start.max(self.heights.start), start + (size - 1))
            && chain.height().saturating_sub(span.last.height) >= size / 4
            && parts.array_windows().all(|[a, b]| a.span.last.height + 1 == b.span.first)
            && parts.iter().all(|part| is_on(chain, part))
    }

    fn merge(&self, span: Span, parts: &[&Segment]) -> io::Result<()> {
        match self.write(span, parts) {
            Ok(merged) => self.replace(&parts.iter().map(|it| it.span).collect_vec(), Some(merged)),
            Err(MergeError::Damaged(damaged)) => self.condemn(damaged),
            Err(MergeError::Write(error)) => {
                // The disk may be full, and the ledger needs the room more.
                let _ = self.disk.remove(self.draft);
                return Err(error);
            }
        }
        Ok(())
    }

    fn write(&self, span: Span, parts: &[&Segment]) -> Result<Segment, MergeError> {
        if !is_saved(&span) {
            let mut bytes = Vec::new();
            Segment::merge(span, parts, |more| io::Write::write_all(&mut bytes, more))?;
            return Ok(Segment::new(span, bytes.into()).expect("it was just made"));
        }
        let mut file = self.disk.create(self.draft).map_err(MergeError::Write)?;
        Segment::merge(span, parts, |more| file.append(more))?;
        let publish = || {
            file.sync()?;
            drop(file);
            self.disk.rename(self.draft, &span.file_name())?;
            self.disk.sync_names()?;
            self.map(span)
        };
        publish().map_err(MergeError::Write)
    }

    /// The sound segments that follow one another from height `first` on, as far as `last`.
    fn covering(&self, first: u32, last: u32, chain: &impl Chain) -> Vec<Arc<Segment>> {
        let (mut segments, mut next) = (self.all(), first);
        segments.retain(|it| it.span.last.height >= first && it.span.first <= last);
        let follows = |segment: &Arc<Segment>| {
            let follows = segment.span.first <= next && is_on(chain, segment);
            next = segment.span.last.height.saturating_add(1);
            follows
        };
        segments.into_iter().take_while(follows).collect()
    }

    /// Whether it has all that the chain has of a lookup's blocks.
    pub fn is_ready_for(&self, lookup: &Lookup, chain: &impl Chain) -> bool {
        let last = lookup.last.min(chain.height());
        self.covering(lookup.first, last, chain)
            .last()
            .is_some_and(|it| it.span.last.height >= last)
    }

    /// None if the lookup is unsound, or the index lacks its first block.
    pub fn look_up(&self, lookup: &Lookup, chain: &impl Chain) -> Option<Listing> {
        let (ranges, mut hits) = (lookup.ranges()?, Vec::new());
        let segments = self.covering(lookup.first, lookup.last, chain);
        let last = segments.last()?.span.last.height.min(lookup.last);
        for segment in segments {
            let result = segment.look_up(&ranges, &(lookup.first..=last), &mut hits);
            result.map_err(|damaged| self.condemn(damaged)).ok()?;
        }
        lookup.listing(hits, last, |height| chain.block_at(height))
    }
}

fn is_on(chain: &impl Chain, segment: &Segment) -> bool {
    chain.block_at(segment.span.last.height) == Some(segment.span.last)
}

/// Smaller segments stay in memory, since they are quickly made again.
fn is_saved(span: &Span) -> bool {
    span.last.height - span.first >= SAVED_SEGMENT_BLOCKS - 1
}
