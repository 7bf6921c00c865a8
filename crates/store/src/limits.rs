//! Every limit of the store.

/// A release snapshot's block has at least this many on top.
pub const RELEASE_DEPTH_BLOCKS: u32 = 100;
/// A release can be undone for this many snapshot intervals: 10,000 blocks.
const RELEASE_UNDO_SNAPSHOTS: u32 = 100;
/// The newest snapshots at round heights that compaction leaves alone. The one below them stays as well.
pub(crate) const UNMERGED_SNAPSHOTS: usize = 2;
/// A table is merged with those above it once they are this many times its size.
pub(crate) const MERGE_RATIO: u64 = 2;
/// This many scratch tables become a snapshot without waiting for a round height.
pub(crate) const SCRATCH_TABLES: usize = 12;
/// So do scratch tables of this size together, once the store rests: about 12 full blocks.
pub(crate) const SCRATCH_BYTES: u64 = 14 << 20;
/// In a short burst, this many times `overlay_changes` stay in memory before rows are mapped: two full blocks.
pub(crate) const PRIVATE_RUNS: usize = 2;
/// A file of mapped copies takes no more once it has this much: the rows of seven full blocks.
pub(crate) const SHARED_SCRATCH_BYTES: usize = 5 << 20;
/// Freeing a table larger than this takes milliseconds, so it is left to a task.
pub(crate) const LARGE_TABLE_BYTES: u64 = 8 << 20;
/// With more scratch tables than this, the background has fallen behind and a commit merges them itself.
pub(crate) const MAX_SCRATCH_TABLES: usize = 32;
/// The most that tables may take in memory while the disk refuses them.
pub(crate) const MAX_UNSAVED_BYTES: u64 = 64 << 20;
/// A failed snapshot or compaction is tried again after this many blocks.
pub(crate) const RETRY_BLOCKS: u64 = 10;
/// How often a table's file is tried before it counts as unreadable.
pub(crate) const OPEN_TRIES: u32 = 3;

/// Tables keep checkpoints at multiples of this height, from which a chain can be rebuilt.
pub(crate) const MARK_BLOCKS: u32 = 1024;
/// How many ancestors a resumed chain has, where the store holds that many.
pub(crate) const ANCESTOR_BLOCKS: u32 = 2000;
pub(crate) const MARKS_PER_TABLE: usize = ANCESTOR_BLOCKS.div_ceil(MARK_BLOCKS) as usize + 1;

/// The unit of checksums.
pub(crate) const PAGE_BYTES: usize = 4096;
/// Tables are written, and release snapshots travel, in pieces of this size.
pub const PIECE_BYTES: usize = 32 * PAGE_BYTES;
/// A release snapshot is written a huge page at a time. Linux can then cache and map it in huge
/// pages, which spares the nodes that share it most of their page faults.
pub(crate) const HUGE_PAGE_BYTES: usize = 2 << 20;
/// How far ahead a download asks: enough to fill 100 Mbit/s at a round trip of 160 ms.
pub(crate) const DOWNLOAD_PIECES: u32 = 16;
/// Enough for a table of 60 GB.
pub(crate) const MAX_FOOTER_BYTES: usize = 1 << 20;

pub(crate) const LOG_SEGMENT_BYTES: u64 = 8 << 20;
pub(crate) const LOG_SEGMENT_BLOCKS: usize = 256;
/// How many segments of the bundle log have their index in memory.
pub(crate) const LOG_INDEXED_SEGMENTS: usize = 32;
/// The unit of a logged run's checksums.
pub(crate) const RUN_PAGE_BYTES: usize = 32 << 10;

/// The sizes that a simulation shrinks, so that short runs cross them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// A snapshot is taken at each multiple of this height.
    pub snapshot_blocks: u32,
    /// How many blocks below the tip can be viewed, and undone without a snapshot.
    pub undo_blocks: usize,
    /// Changes to entries that stay in memory before they go to a scratch table.
    pub overlay_changes: usize,
    /// How many such runs of changes may wait for a task, before a commit writes one itself.
    pub queued_flushes: usize,
    /// Changes that may stay in memory after that, for the sake of `undo_blocks`.
    pub undo_changes: usize,
    /// While blocks keep coming, this replaces `overlay_changes` and `undo_changes` if it is larger.
    /// [`Store::rest`](crate::Store::rest) ends that.
    pub burst_changes: usize,
    /// A block with this many changes is worth a mapped file of its own, until it is sorted.
    pub mapped_changes: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Limits {
            snapshot_blocks: 100,
            undo_blocks: 16,
            overlay_changes: 8_000,
            queued_flushes: 1,
            undo_changes: 10_000,
            burst_changes: 0,
            mapped_changes: usize::MAX,
        }
    }
}

impl Limits {
    /// How deep a reorganisation below a release is provided for.
    pub fn release_undo_blocks(&self) -> u32 {
        self.snapshot_blocks.saturating_mul(RELEASE_UNDO_SNAPSHOTS)
    }

    /// A reorganisation's seven full blocks fit in one run, so nothing is sorted until
    /// [`Store::rest`](crate::Store::rest).
    pub fn lean() -> Limits {
        Limits { burst_changes: 80_000, mapped_changes: 2_000, ..Limits::default() }
    }

    /// For a machine that can spare about 50 MB during a catch-up. Fewer and larger tables make
    /// lookups shorter, and are rewritten less often.
    pub fn roomy() -> Limits {
        Limits { burst_changes: 120_000, queued_flushes: 2, ..Limits::lean() }
    }
}
