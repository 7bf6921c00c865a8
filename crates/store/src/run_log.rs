//! Runs of settled blocks, one file for each span of heights.
//!
//! Like the bundle log, this log is never synced. Every page has a checksum, and a run that is torn
//! or damaged is dropped when it is read, and fetched again. The bytes of a run are opaque here.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use kestrel_chain::BlockId;
use twox_hash::XxHash3_64;

use crate::disk::{Disk, discard};
use crate::error::{During, Result};
use crate::limits::RUN_PAGE_BYTES;
use crate::lock;

/// The digit is the format's version.
const PREFIX: &str = "run1-";
const SUFFIX: &str = ".run";
const DRAFT_SUFFIX: &str = ".run-draft";
const SUM_BYTES: usize = size_of::<u64>();

/// What the log knows of a run without reading it. All of it is in the file's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LoggedRun {
    /// The last block of its span, which fixes all the others.
    pub last: BlockId,
    /// Whether it has proofs in place of bare txids.
    pub proven: bool,
    pub bytes: usize,
}

impl LoggedRun {
    fn name(&self) -> String {
        let Self { last, proven, bytes } = self;
        let form = if *proven { "proven" } else { "plain" };
        format!("{PREFIX}{:08}-{}-{form}-{bytes}{SUFFIX}", last.height, last.hash)
    }

    pub(crate) fn parse(name: &str) -> Option<Self> {
        let fields: Vec<&str> =
            name.strip_prefix(PREFIX)?.strip_suffix(SUFFIX)?.split('-').collect();
        let [height, hash, form, bytes] = fields[..] else { return None };
        let last = BlockId { height: height.parse().ok()?, hash: hash.parse().ok()? };
        let run = Self { last, proven: form == "proven", bytes: bytes.parse::<u32>().ok()? as _ };
        (run.name() == name).then_some(run)
    }

    /// The disk space that it takes, with the sums that follow its last page.
    pub fn file_bytes(&self) -> u64 {
        self.bytes as u64 + (self.bytes.div_ceil(RUN_PAGE_BYTES) * SUM_BYTES) as u64
    }

    /// A sum covers the file's name and the page's place, so that no page can pass for another.
    fn sums<'a>(&self, first_page: usize, pages: &'a [u8]) -> impl Iterator<Item = u8> + use<'a> {
        let seed = XxHash3_64::oneshot(self.name().as_bytes());
        (first_page as u64..).zip(pages.chunks(RUN_PAGE_BYTES)).flat_map(move |(number, page)| {
            XxHash3_64::oneshot_with_seed(seed.wrapping_add(number), page).to_le_bytes()
        })
    }
}

/// At most one run for each span. Clones share one log, and any thread may use it. No lock is held
/// while a run's bytes are written or read, so old history never holds up a new block.
#[derive(Clone)]
pub struct RunLog(Arc<Shared>);

struct Shared {
    disk: Arc<dyn Disk>,
    /// By the height of their last blocks.
    runs: Mutex<BTreeMap<u32, LoggedRun>>,
    drafts: AtomicU64,
}

impl RunLog {
    /// Reads only the names of files. The log has no cap of its own: its owner chooses what to drop.
    pub fn open(disk: Arc<dyn Disk>) -> Result<RunLog> {
        let mut runs = BTreeMap::new();
        for file in disk.list().during("list", "the run log")? {
            match LoggedRun::parse(&file.name) {
                Some(run) if run.file_bytes() == file.bytes => {
                    // A crash in the middle of a replacement leaves two.
                    let rival = runs.get(&run.last.height).copied();
                    let keeps_rival = rival.is_some_and(|it: LoggedRun| it.proven && !run.proven);
                    let loser =
                        if keeps_rival { Some(run) } else { runs.insert(run.last.height, run) };
                    loser.inspect(|loser| discard(&*disk, &loser.name()));
                }
                Some(_) => discard(&*disk, &file.name),
                None if file.name.ends_with(DRAFT_SUFFIX) => discard(&*disk, &file.name),
                None => {}
            }
        }
        Ok(RunLog(Arc::new(Shared { disk, runs: Mutex::new(runs), drafts: AtomicU64::new(0) })))
    }

    /// Logs the run that ends in block `last`. It replaces a run of another branch, and a proven run
    /// replaces an unproven one. Otherwise the run that is there already stays, and this returns `false`.
    pub fn put(&self, last: BlockId, proven: bool, wire: &[u8]) -> Result<bool> {
        let (run, disk) = (LoggedRun { last, proven, bytes: wire.len() }, &*self.0.disk);
        let is_news = |runs: &BTreeMap<u32, LoggedRun>| {
            runs.get(&last.height).is_none_or(|old| old.last != last || proven && !old.proven)
        };
        if !is_news(&lock(&self.0.runs)) {
            return Ok(false);
        }
        let draft = format!("{}{DRAFT_SUFFIX}", self.0.drafts.fetch_add(1, Relaxed));
        let write = || {
            let mut file = disk.create(&draft)?;
            file.append(wire)?;
            file.append(&run.sums(0, wire).collect::<Vec<_>>())?;
            drop(file);
            let mut runs = lock(&self.0.runs);
            if !is_news(&runs) {
                return io::Result::Ok(false);
            }
            disk.rename(&draft, &run.name())?;
            runs.insert(last.height, run).inspect(|old| discard(disk, &old.name()));
            Ok(true)
        };
        let written = write();
        if !matches!(written, Ok(true)) {
            discard(disk, &draft);
        }
        written.during("write", "the run log")
    }

    /// The run whose last block is at this height, on whatever branch. Its bytes may still prove damaged.
    pub fn get(&self, last_height: u32) -> Option<LoggedRun> {
        lock(&self.0.runs).get(&last_height).copied()
    }

    /// Every run, lowest first.
    pub fn runs(&self) -> Vec<LoggedRun> {
        lock(&self.0.runs).values().copied().collect()
    }

    /// The disk space that the runs take.
    pub fn bytes(&self) -> u64 {
        lock(&self.0.runs).values().map(LoggedRun::file_bytes).sum()
    }

    /// All of a run's bytes. `None` if it has gone or is damaged, and then the log no longer has it.
    pub fn read(&self, run: LoggedRun) -> Option<Bytes> {
        self.read_range(run, 0..run.bytes)
    }

    /// The same for some of its bytes. The range is cut short at the run's end.
    pub fn read_range(&self, run: LoggedRun, range: Range<usize>) -> Option<Bytes> {
        let end = range.end.min(run.bytes);
        let start = range.start.min(end);
        let (first_page, name) = (start / RUN_PAGE_BYTES, run.name());
        let offset = first_page * RUN_PAGE_BYTES;
        let mut pages = vec![0; end.next_multiple_of(RUN_PAGE_BYTES).min(run.bytes) - offset];
        let mut sums = vec![0; pages.len().div_ceil(RUN_PAGE_BYTES) * SUM_BYTES];
        let sums_at = run.bytes + first_page * SUM_BYTES;
        if self.0.disk.read_at(&name, offset as u64, &mut pages).is_ok()
            && self.0.disk.read_at(&name, sums_at as u64, &mut sums).is_ok()
            && crate::sums_match(run.sums(first_page, &pages).collect(), sums)
        {
            return Some(Bytes::from(pages).slice(start - offset..end - offset));
        }
        self.retain(|other| {
            (*other == run)
                .then(|| tracing::warn!(file = name, "a logged run is damaged"))
                .is_none()
        });
        None
    }

    /// Removes the runs for which `keep` is false, such as those above a fork. It sees the lowest first.
    pub fn retain(&self, mut keep: impl FnMut(&LoggedRun) -> bool) {
        lock(&self.0.runs).retain(|_, run| {
            let is_kept = keep(run);
            if !is_kept {
                discard(&*self.0.disk, &run.name());
            }
            is_kept
        });
    }
}
