//! Checks, builds, logs and serves runs.

mod check;
mod namer;
mod parts;

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use kestrel_chain::{BlockId, Extent, Header, Run, Span, Statement, TokenBlock, Verifier};
use kestrel_protocol::limits::{FRESH_BLOCKS, RUN_PARTS};
use kestrel_protocol::{HeldRuns, RunId, RunInventory};
use kestrel_store::{BundleLog, LoggedRun, RunLog};

pub use self::check::CheckedRun;
pub use self::namer::{Namer, Naming};
pub use self::parts::Cut;
use crate::lock;

/// A node's runs. Each is logged as its [`Cut`] and then its bytes.
pub struct Runs {
    log: RunLog,
    mark: u8,
    /// Whether the ledger may take a proven block from the log. A provider's never does.
    replays_proofs: bool,
    /// A proof has been shown false, so no proven run is kept or replayed any more.
    have_proofs_ended: AtomicBool,
    /// The run that was last read for one of its blocks, since its neighbours usually follow.
    decoded: Mutex<Option<(BlockId, Run)>>,
    /// A write has failed since the last listing.
    was_full: AtomicBool,
}

/// Only runs whose proofs have passed are logged, and the log checks its own pages.
struct CheckedBefore;

impl Verifier for CheckedBefore {
    fn accepts(&self, _: &Statement, _: &[u8]) -> bool {
        true
    }
}

fn id_of(logged: &LoggedRun) -> RunId {
    RunId { last: logged.last, proven: logged.proven }
}

impl Runs {
    pub fn new(log: RunLog, mark: u8, replays_proofs: bool) -> Self {
        Self {
            log,
            mark,
            replays_proofs,
            have_proofs_ended: false.into(),
            decoded: Mutex::default(),
            was_full: false.into(),
        }
    }

    pub(crate) fn end_proofs(&self) {
        self.have_proofs_ended.store(true, SeqCst);
        self.retain(|run| !run.proven);
    }

    pub(crate) fn may_replay(&self, block: &TokenBlock) -> bool {
        !block.rests_on_proof() || self.replays_proofs && !self.have_proofs_ended.load(SeqCst)
    }

    pub fn inventory(&self) -> RunInventory {
        let held = Arc::new(HeldRuns::new(self.log.runs().iter().map(id_of)));
        RunInventory { held, bytes: self.bytes(), was_full: self.was_full.swap(false, SeqCst) }
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.log.bytes()
    }

    /// Drops the runs of these spans, in this order, until the rest take at most `to_bytes`.
    pub(crate) fn trim(&self, spans: impl Iterator<Item = Span>, to_bytes: u64) {
        let mut bytes = self.bytes();
        for run in spans.flat_map(Span::extents).filter_map(|extent| self.log.get(extent.last)) {
            if bytes <= to_bytes {
                break;
            }
            bytes = bytes.saturating_sub(run.file_bytes());
            self.log.retain(|other| *other != run);
        }
    }

    /// A failure costs only a later fetch, since the ledger needs no log to go on. A proven run
    /// replaces the shorter ones of its span.
    pub fn put(&self, last: BlockId, CheckedRun { run, cut }: &CheckedRun) {
        let record = [&cut.to_bytes(), &run.wire()[..]].concat();
        if let Err(error) = self.log.put(last, run.rests_on_proof(), &record) {
            tracing::warn!(block = %last, %error, "can't log a run");
            self.was_full.store(true, SeqCst);
        } else if run.rests_on_proof() {
            let shorter = Span::of(last.height).first()..last.height;
            self.log.retain(|other| !shorter.contains(&other.last.height));
        }
        // The check of this run may have begun before proofs were ended.
        if self.have_proofs_ended.load(SeqCst) {
            self.end_proofs();
        }
    }

    /// Keeps only the logged runs for which `keep` holds.
    pub(crate) fn retain(&self, mut keep: impl FnMut(RunId) -> bool) {
        self.log.retain(|logged| keep(id_of(logged)));
        self.rest();
    }

    /// Drops the run that ends at this block's height, if that is of another branch.
    pub(crate) fn drop_rival_of(&self, block: BlockId) {
        if let Some(rival) = self.log.get(block.height).filter(|it| it.last != block) {
            self.retain(|other| other != id_of(&rival));
        }
    }

    pub(crate) fn rest(&self) {
        lock(&self.decoded).take();
    }

    fn find(&self, id: RunId) -> Option<LoggedRun> {
        self.log.get(id.last.height).filter(|logged| id_of(logged) == id)
    }

    pub(crate) fn read_part(&self, id: RunId, index: u8) -> Option<Bytes> {
        let (logged, index) =
            (self.find(id)?, Some(usize::from(index)).filter(|it| *it < RUN_PARTS)?);
        let head = self.log.read_range(logged, 0..Cut::BYTES + Run::START_BYTES)?;
        let cut = Cut::from_bytes(&head, logged.bytes.checked_sub(Cut::BYTES)?)?;
        let range = cut.range(index);
        let data = self.log.read_range(logged, Cut::BYTES + range.start..Cut::BYTES + range.end)?;
        Some(cut.part(index, &data))
    }

    /// A logged run. Its blocks are checked against their headers again, and it is dropped if they fail.
    pub(crate) fn load(&self, id: RunId) -> Option<Run> {
        let record = self.log.read(self.find(id)?)?;
        let wire = record.slice(Cut::BYTES.min(record.len())..);
        let run = Run::verify_extent(id.extent(), id.last.hash, self.mark, wire, &CheckedBefore);
        run.inspect_err(|_| self.retain(|other| other != id)).ok()
    }

    /// The logged runs whose last blocks are at these heights, on whatever branch, lowest first.
    pub(crate) fn ending_in(&self, heights: Range<u32>) -> impl DoubleEndedIterator<Item = Run> {
        let logged = heights.filter_map(Extent::ending_at).filter_map(|it| self.log.get(it.last));
        logged.filter_map(|logged| self.decode(id_of(&logged)))
    }

    /// The first height of a logged run that has a block at this height. It reads no run.
    pub(crate) fn first_over(&self, height: u32) -> Option<u32> {
        let span = Span::of(height);
        (height..span.next().first()).find_map(|last| self.log.get(last)).map(|_| span.first())
    }

    /// The logged runs that have a block at this height.
    fn over(&self, height: u32) -> impl Iterator<Item = Run> {
        self.ending_in(height..Span::of(height).next().first())
    }

    fn decode(&self, id: RunId) -> Option<Run> {
        let cached = lock(&self.decoded).clone();
        let is_same =
            |(last, run): &(BlockId, Run)| *last == id.last && run.rests_on_proof() == id.proven;
        let run = cached.filter(is_same).map(|(_, run)| run).or_else(|| self.load(id))?;
        *lock(&self.decoded) = Some((id.last, run.clone()));
        Some(run)
    }

    pub(crate) fn with_block(&self, block: BlockId) -> Option<Run> {
        self.over(block.height).find(|run| block_of(run, block).is_some())
    }

    pub(crate) fn block(&self, block: BlockId) -> Option<TokenBlock> {
        block_of(&self.with_block(block)?, block)
    }

    /// The headers that a start may replay from a logged run, from the child of `parent` on. The newest
    /// blocks never come by a proof, so each such block must have enough logged ones above it.
    pub(crate) fn branch_after(&self, parent: BlockId, bundles: &BundleLog) -> Vec<Header> {
        let Some((run, mut headers)) = self.run_after(parent) else { return Vec::new() };
        let (length, fresh) = (headers.len(), FRESH_BLOCKS as usize);
        while run.rests_on_proof() && headers.len() < length + fresh {
            let (height, hash) =
                (parent.height + headers.len() as u32, headers[headers.len() - 1].block_hash());
            let last = BlockId { height, hash };
            let above =
                self.run_after(last).map_or_else(|| bundles.branch_after(last, fresh), |it| it.1);
            if above.is_empty() {
                headers.truncate(headers.len().saturating_sub(fresh));
                break;
            }
            headers.extend(above);
        }
        headers.truncate(length);
        headers
    }

    /// A logged run that has the child of `parent`, and its headers from there on.
    fn run_after(&self, parent: BlockId) -> Option<(Run, Vec<Header>)> {
        self.over(parent.height + 1).find_map(|run| {
            let headers = run.blocks().iter().map(|block| *block.header());
            let after = Vec::from_iter(headers.skip_while(|it| it.prev_blockhash != parent.hash));
            (!after.is_empty()).then_some((run, after))
        })
    }
}

/// The run's block with this id.
pub(crate) fn block_of(run: &Run, block: BlockId) -> Option<TokenBlock> {
    let place = block.height - Span::of(block.height).first();
    run.blocks().get(place as usize).filter(|it| it.block_hash() == block.hash).cloned()
}
