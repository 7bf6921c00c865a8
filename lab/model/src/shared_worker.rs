//! Stands in for a node's worker and store in large fleets.
//!
//! A job's result depends only on its bytes and its block, so the catalogue's one real replay
//! answers for every node. A node keeps just the facts: what it holds, and where its ledger stands.
//! Bytes that differ from the catalogue's go through the real checks.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock, PoisonError, RwLock};

use bytes::Bytes;
use kestrel_chain::{BlockId, Bundle, BundleError, Chain, Extent, Outline, Pool, Slice, Span};
use kestrel_ledger::Proven;
use kestrel_protocol::{
    Done, Finding, Form, Heights, HistoryPolicy, Job, PastBlock, Piece, Resume, RunId, RunVerdict,
    SliceSet, Stall, Verdict,
};
use kestrel_store::{BundleLog, Limits, Stage};
use kestrel_worker::limits::POOL_BYTES;

use crate::catalogue::{Catalogue, Mined, headers_after};
use crate::runs::{Proofs, Runs};
use crate::shared_runs::SharedRunLog;

/// What all shared workers have in common.
pub struct Commons {
    pub catalogue: Arc<Catalogue>,
    pub mark: u8,
    /// The release snapshot's block.
    pub anchor: Chain,
    pub genesis_height: u32,
    pub snapshot_blocks: u32,
    pub history: HistoryPolicy,
    pub proofs: Proofs,
    pub pools: Mutex<BTreeMap<Vec<BlockId>, Arc<SharedPool>>>,
}

/// Each slice's bytes, and what a node with the same pool makes of them.
type ThinSlices = Arc<[OnceLock<(Bytes, Verdict)>]>;

/// The pool of all nodes that displaced the same blocks, and the thin slices that it makes.
pub struct SharedPool {
    pool: Pool,
    thin: RwLock<BTreeMap<BlockId, ThinSlices>>,
}

impl Commons {
    pub fn runs(&self) -> Runs<'_> {
        Runs { catalogue: &self.catalogue, mark: self.mark, proofs: self.proofs }
    }

    fn mined(&self, block: BlockId) -> &Mined {
        self.catalogue.get(block).expect("only published blocks pass the checks")
    }

    fn pool(&self, blocks: Vec<BlockId>) -> Arc<SharedPool> {
        let mut pools = self.pools.lock().unwrap_or_else(PoisonError::into_inner);
        let make = |blocks: &Vec<BlockId>| {
            let mut pool = Pool::new(POOL_BYTES);
            blocks.iter().for_each(|&block| pool.add_bundle(&self.mined(block).bundle));
            Arc::new(SharedPool { pool, thin: RwLock::default() })
        };
        pools.entry(blocks).or_insert_with_key(make).clone()
    }
}

impl SharedPool {
    /// The thin slice that a node with this pool sends, and what another with the same makes of it.
    fn thin(&self, mined: &Mined, index: u8, mark: u8) -> Option<(Bytes, Verdict)> {
        let known =
            self.thin.read().unwrap_or_else(PoisonError::into_inner).get(&mined.id).cloned();
        let slices = known.unwrap_or_else(|| {
            let mut thin = self.thin.write().unwrap_or_else(PoisonError::into_inner);
            let places = || (0..mined.slices).map(|_| OnceLock::new()).collect();
            thin.entry(mined.id).or_insert_with(places).clone()
        });
        let made = slices.get(usize::from(index))?.get_or_init(|| {
            let bytes = mined.bundle.thin_slice(index.into(), &self.pool).unwrap_or_default();
            (bytes.clone(), self.check(mined, index, mark, bytes))
        });
        Some(made.clone())
    }

    fn check(&self, mined: &Mined, index: u8, mark: u8, bytes: Bytes) -> Verdict {
        let (header, outline) = (mined.chain.header(), &mined.cut().outline);
        verdict(mined, Slice::verify_thin(header, outline, mark, index.into(), bytes, &self.pool))
    }
}

/// What a node's disk holds.
#[derive(Clone)]
pub struct Saved {
    pub tip: Chain,
    /// Every bundle from this height is in the log, and so are those before its first proven block.
    pub logged_from: u32,
    pub logged_before: std::ops::Range<u32>,
    /// The tips of abandoned branches, whose bundles are still in the log.
    pub abandoned: Vec<Chain>,
    /// The blocks that came by run proofs. A shared worker takes only true ones.
    pub proven: Option<Proven>,
    pub runs: SharedRunLog,
}

impl Saved {
    /// The disk of a node that got from `from` to `tip`.
    pub fn new(from: &Chain, tip: Chain) -> Self {
        Self {
            logged_from: from.height() + 1,
            logged_before: 0..0,
            tip,
            abandoned: Vec::new(),
            proven: None,
            runs: SharedRunLog::default(),
        }
    }

    /// The same with the runs that it would have built on the way.
    pub fn stocked(self, runs: Runs, is_provider: bool) -> Self {
        Self { runs: SharedRunLog::stocked(self.logged_from, &self.tip, runs, is_provider), ..self }
    }

    /// Keeps only what was synced: the newest snapshot, and the log below it.
    pub fn lose_power(&mut self, commons: &Commons) {
        self.move_back(snapshot_below(&self.tip, self.tip.height(), commons), commons);
        self.logged_from = self.logged_from.min(self.tip.height() + 1);
        self.abandoned.clear();
    }

    /// Returns the old tip.
    fn move_back(&mut self, tip: Chain, commons: &Commons) -> Chain {
        let (last, ledger) = (tip.height(), commons.mined(tip.id()).ledger);
        let cut = |proven: Proven| {
            if proven.last > last { Proven { last, ledger, ..proven } } else { proven }
        };
        self.proven = self.proven.filter(|proven| proven.first <= last).map(cut);
        std::mem::replace(&mut self.tip, tip)
    }

    fn past(&self, asked: Heights, commons: &Commons) -> Vec<PastBlock> {
        let past = |block: &Chain| PastBlock {
            block: block.id(),
            ledger: commons.mined(block.id()).ledger,
            is_proven: self.proven.is_some_and(|it| (it.first..=it.last).contains(&block.height())),
        };
        let known = Heights { from: self.tip.root_height(), to: self.tip.height() };
        asked
            .within(known)
            .samples()
            .filter_map(|height| self.tip.ancestor(height))
            .map(past)
            .collect()
    }

    /// Drops the oldest bundles, until the rest fit in the space that the runs leave.
    fn cap_log(&mut self, commons: &Commons) {
        let Some(cap) = commons.history.bytes else { return };
        let room = BundleLog::room(cap, self.runs.inventory().bytes);
        let total = commons.mined(self.tip.id()).wire_total;
        let is_too_old = |height: u32| {
            let block = self.tip.ancestor(height);
            block.is_some_and(|it| total - commons.mined(it.id()).wire_total > room)
        };
        // Every node starts with a whole history, so the search takes long strides.
        let mut from = self.logged_from;
        while total > room && is_too_old(from) {
            from += [4_096, 256, 16].into_iter().find(|it| is_too_old(from + it)).unwrap_or(1);
        }
        self.logged_from = from;
    }

    /// The block whose ledger gives the names of a span's run. It counts on no layer but the snapshots.
    fn layer_before(&self, span: Span, commons: &Commons) -> BlockId {
        match self.tip.height() < span.first() {
            true => self.tip.id(),
            false => snapshot_below(&self.tip, span.first().saturating_sub(1), commons).id(),
        }
    }

    fn has_logged(&self, block: BlockId, commons: &Commons) -> bool {
        let mut tips = std::iter::once(&self.tip).chain(&self.abandoned);
        (block.height >= self.logged_from || self.logged_before.contains(&block.height))
            && tips.any(|tip| commons.catalogue.is_on(block, tip))
    }
}

fn snapshot_below(chain: &Chain, height: u32, commons: &Commons) -> Chain {
    let height = (height - height % commons.snapshot_blocks).max(commons.anchor.height());
    chain.ancestor(height).unwrap_or(chain).clone()
}

/// The block that the release's undo steps lead to, for a fork at `fork`. Fetching them is free here.
fn undone_to(fork: &Chain, commons: &Commons) -> Chain {
    let limits = Limits { snapshot_blocks: commons.snapshot_blocks, ..Limits::default() };
    let mut heights =
        Stage::heights(&limits, commons.genesis_height, commons.anchor.height()).into_iter();
    let height = heights.find(|height| *height <= fork.height()).unwrap_or(commons.genesis_height);
    fork.ancestor(height).unwrap_or(fork).clone()
}

#[derive(Default)]
struct Waiting {
    whole: bool,
    /// It came in a proven run, and so without its bundle.
    proven: bool,
    outline: bool,
    slices: SliceSet,
}

pub struct SharedWorker {
    pub saved: Saved,
    is_archive: bool,
    waiting: BTreeMap<BlockId, Waiting>,
    pool: Option<Arc<SharedPool>>,
}

impl SharedWorker {
    pub fn open(mut saved: Saved, is_archive: bool, commons: &Commons) -> (Self, Resume) {
        if !is_archive {
            saved.cap_log(commons);
        }
        let ledger = commons.mined(saved.tip.id()).ledger;
        let plain = Resume::plain(saved.tip.clone(), ledger, saved.logged_from);
        let resume = Resume { proven: saved.proven, ..plain };
        (Self { saved, is_archive, waiting: BTreeMap::new(), pool: None }, resume)
    }

    pub fn run(&mut self, job: Job, commons: &Commons) -> Option<Done> {
        let (from, block, piece, bytes) = match job {
            Job::CheckBundle { from, block, parts } => (from, block, Piece::Bundle, parts),
            Job::CheckOutline { from, block, bytes } => (from, block, Piece::Outline, vec![bytes]),
            Job::CheckSlice { from, block, index, form, bytes } => {
                (from, block, Piece::Slice(index, form), vec![bytes])
            }
            Job::Forget { block } => return self.waiting.remove(&block).and(None),
            Job::Pool { mut blocks } => {
                blocks.retain(|&block| self.holds(block, commons));
                self.pool = Some(commons.pool(blocks));
                return None;
            }
            Job::Read { block, piece } => {
                return Some(Done::Read { block, piece, bytes: self.read(block, piece, commons) });
            }
            Job::ReadHeaders { to, locator, limit } => {
                let found = headers_after(&self.saved.tip, &locator, limit);
                return Some(Done::ReadHeaders { to, found });
            }
            // A shared worker's chain is all in memory, so no fork lies below it.
            Job::ReadLandmarks { .. } => return Some(Done::Landmarks(Vec::new())),
            Job::FindFork { tip } => return Some(Done::ForkFound { tip, height: None }),
            Job::ReadPast { peer, heights } => {
                return Some(Done::Past {
                    peer,
                    heights,
                    blocks: self.saved.past(heights, commons),
                });
            }
            Job::Recheck { provider, block, parts } => {
                let is_true = is_same(&parts, &commons.mined(block).wire);
                let finding = if is_true { Finding::AsReplayed } else { Finding::BadBundle };
                return Some(Done::Rechecked { provider, block, finding });
            }
            // Large fleets are modelled with sound proofs, against which there is no evidence.
            Job::CheckFalseProof { from, .. } => {
                return Some(Done::FalseProofChecked { from, evidence: None });
            }
            Job::ConfirmProofs(_) => return None,
            Job::DropProofs { above } => {
                let Saved { tip, proven, .. } = &self.saved;
                let below = proven
                    .and_then(|it| tip.ancestor(above.max(it.first - 1)))
                    .unwrap_or(tip)
                    .clone();
                return Some(self.rewind(&below, false, commons));
            }
            Job::CheckRun { run, edition, parts, hold } => {
                let own =
                    (self.has_blocks(run.extent()), self.saved.layer_before(run.span(), commons));
                let checked = self.saved.runs.check((run, edition), &parts, own, commons.runs());
                let verdict = checked.err().unwrap_or_else(|| self.hold(run, hold));
                return Some(Done::RunChecked { run, edition: Some(edition), verdict });
            }
            Job::LoadRun { run, hold } => {
                let logged = self.saved.runs.get(run, commons.runs());
                let verdict = logged.map_or(RunVerdict::Unusable, |_| self.hold(run, hold));
                return Some(Done::RunChecked { run, edition: None, verdict });
            }
            Job::BuildRun { extent, front } => {
                if let Some(last) =
                    self.last_of(extent).filter(|_| self.saved.logged_from <= extent.span().first())
                {
                    self.saved.runs.put(RunId { last, proven: front.is_some() }, commons.runs());
                }
                return Some(Done::RunBuilt { had_front: front.is_some() });
            }
            Job::ReadRun { run, index } => {
                let run = self.saved.runs.get(run, commons.runs());
                return Some(Done::RunRead(
                    run.and_then(|it| it.parts.get(usize::from(index)).cloned()),
                ));
            }
            Job::ReadRunEnd { extent } => return Some(Done::RunEndRead(self.last_of(extent))),
            Job::TrimRuns { spans, to_bytes } => {
                for extent in spans.into_iter().flatten().map(Span).flat_map(Span::extents) {
                    let is_over = self.saved.runs.inventory().bytes > to_bytes;
                    if let Some(last) = is_over.then(|| self.last_of(extent)).flatten() {
                        self.saved.runs.remove(last, commons.runs());
                    }
                }
                return Some(Done::Runs(self.saved.runs.inventory()));
            }
            Job::ListRuns => return Some(Done::Runs(self.saved.runs.inventory())),
            Job::Apply { block } => return Some(self.apply(block.id(), commons)),
            Job::Rewind { toward } => return Some(self.rewind(&toward, false, commons)),
            Job::Revalidate { toward } => return Some(self.rewind(&toward, true, commons)),
        };
        let block = block.id();
        Some(Done::Checked {
            from,
            block,
            piece,
            verdict: self.check(block, piece, bytes, commons),
        })
    }

    fn check(
        &mut self,
        block: BlockId,
        piece: Piece,
        parts: Vec<Bytes>,
        commons: &Commons,
    ) -> Verdict {
        // Nobody can have the contents of a header that was never mined.
        let Some(mined) = commons.catalogue.get(block) else { return Verdict::Bad };
        let (header, mark) = (mined.chain.header(), commons.mark);
        let good = verdict(mined, Ok(()));
        let joined = || Bytes::from(parts.concat());
        let found = match piece {
            Piece::Bundle if is_same(&parts, &mined.wire) => good,
            Piece::Bundle => verdict(mined, Bundle::verify(header, mark, joined())),
            Piece::Outline if is_same(&parts, &mined.cut().outline_wire) => good,
            Piece::Outline => verdict(mined, Outline::verify(header, &joined())),
            Piece::Slice(..) if !self.waiting.get(&block).is_some_and(|held| held.outline) => {
                Verdict::Unusable
            }
            Piece::Slice(index, _) if usize::from(index) >= mined.slices => Verdict::Bad,
            Piece::Slice(index, Form::Plain) => {
                let (cut, index) = (mined.cut(), usize::from(index));
                match cut.slices.get(index) {
                    Some(slice) if is_same(&parts, slice) => good,
                    _ => verdict(mined, Slice::verify(header, &cut.outline, mark, index, joined())),
                }
            }
            Piece::Slice(index, Form::Thin) => {
                let pool = self.pool(commons);
                match pool.thin(mined, index, mark) {
                    Some((bytes, known)) if is_same(&parts, &bytes) => known,
                    _ => pool.check(mined, index, mark, joined()),
                }
            }
        };
        if found == good {
            let held = self.waiting.entry(block).or_default();
            match piece {
                Piece::Bundle => held.whole = true,
                Piece::Outline => held.outline = true,
                Piece::Slice(index, _) => {
                    held.slices.insert(index);
                    held.whole |= held.slices.len() == mined.slices;
                }
            }
        }
        found
    }

    fn last_of(&self, extent: Extent) -> Option<BlockId> {
        self.saved.tip.ancestor(extent.last).map(Chain::id)
    }

    /// Whether the logs have every block of an extent, as a bundle or in an interim run.
    fn has_blocks(&self, extent: Extent) -> bool {
        let needed_from = self.saved.runs.inventory().held.needs_bundles_from(extent.span());
        self.saved.logged_from <= needed_from && extent.last <= self.saved.tip.height()
    }

    fn hold(&mut self, run: RunId, held: Vec<BlockId>) -> RunVerdict {
        for block in &held {
            let waiting = self.waiting.entry(*block).or_default();
            if run.proven { waiting.proven = true } else { waiting.whole = true }
        }
        RunVerdict::Good { held }
    }

    fn pool(&mut self, commons: &Commons) -> &SharedPool {
        self.pool.get_or_insert_with(|| commons.pool(Vec::new()))
    }

    fn holds(&self, block: BlockId, commons: &Commons) -> bool {
        self.waiting.get(&block).is_some_and(|held| held.whole)
            || self.saved.has_logged(block, commons)
    }

    fn read(&mut self, block: BlockId, piece: Piece, commons: &Commons) -> Option<Bytes> {
        let mined = commons.catalogue.get(block)?;
        let is_waiting = self.waiting.get(&block).is_some_and(|held| match piece {
            Piece::Bundle => false,
            Piece::Outline => held.outline,
            Piece::Slice(index, _) => held.slices.contains(index),
        });
        if !is_waiting && !self.holds(block, commons) {
            return None;
        }
        match piece {
            Piece::Bundle => Some(mined.wire.clone()),
            Piece::Outline => Some(mined.cut().outline_wire.clone()),
            Piece::Slice(index, Form::Plain) => mined.cut().slices.get(usize::from(index)).cloned(),
            Piece::Slice(index, Form::Thin) => {
                self.pool(commons).thin(mined, index, commons.mark).map(|(bytes, _)| bytes)
            }
        }
    }

    fn apply(&mut self, block: BlockId, commons: &Commons) -> Done {
        let Some(mined) = commons.catalogue.get(block) else {
            return Done::Stalled { block, cause: Stall::Missing };
        };
        if mined.chain.header().prev_blockhash != self.saved.tip.hash() {
            return Done::Stalled { block, cause: Stall::NotNext };
        }
        let is_proven = !self.holds(block, commons);
        if is_proven && !self.waiting.get(&block).is_some_and(|held| held.proven) {
            return Done::Stalled { block, cause: Stall::Missing };
        }
        self.waiting.remove(&block);
        let saved = &mut self.saved;
        saved.tip = mined.chain.clone();
        if is_proven {
            if saved.logged_before.is_empty() {
                saved.logged_before = saved.logged_from..block.height;
            }
            saved.proven = Some(Proven::extend(saved.proven, block.height, mined.ledger));
        }
        saved.logged_from =
            if is_proven { block.height + 1 } else { saved.logged_from.min(block.height) };
        if !self.is_archive {
            saved.cap_log(commons);
        }
        Done::Applied {
            block,
            ledger: mined.ledger,
            held_from: saved.logged_from,
            proven: saved.proven,
        }
    }

    fn rewind(&mut self, toward: &Chain, to_snapshot: bool, commons: &Commons) -> Done {
        let saved = &mut self.saved;
        let mut tip = saved.tip.fork_point(toward).unwrap_or(&commons.anchor).clone();
        let release = &commons.anchor;
        if tip.height() < release.height() && saved.tip.contains(release.id()) {
            tip = match tip == *toward {
                true => release.clone(),
                false => undone_to(&tip, commons),
            };
        } else if to_snapshot {
            tip = snapshot_below(&tip, tip.height().saturating_sub(1), commons);
        }
        let left = saved.move_back(tip.clone(), commons);
        if !left.contains(toward.id()) {
            let undone = left.iter().take_while(|block| !toward.contains(block.id()));
            let ends = undone.filter(|block| Extent::ending_at(block.height()).is_some());
            ends.for_each(|last| saved.runs.remove(last.id(), commons.runs()));
        }
        saved.abandoned.retain(|old| !left.contains(old.id()));
        saved.abandoned.push(left);
        let is_held = |&height: &u32| {
            toward.ancestor(height).is_some_and(|it| saved.has_logged(it.id(), commons))
        };
        let held_to = (tip.height() + 1..).take_while(is_held).last().unwrap_or(tip.height());
        Done::Rewound { ledger: commons.mined(tip.id()).ledger, tip, held_to, proven: saved.proven }
    }
}

/// Whether the parts join to `whole`. Those that point into it are not read.
pub fn is_same(parts: &[Bytes], whole: &[u8]) -> bool {
    let rest = parts.iter().try_fold(whole, |rest, part| {
        let (head, rest) = rest.split_at_checked(part.len())?;
        (head.as_ptr() == part.as_ptr() || head == part).then_some(rest)
    });
    rest.is_some_and(<[u8]>::is_empty)
}

fn verdict<T>(mined: &Mined, result: Result<T, BundleError>) -> Verdict {
    kestrel_worker::verdict(result.map(|_| mined.slices))
}
