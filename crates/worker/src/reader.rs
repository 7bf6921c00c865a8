//! The jobs that leave the ledger alone.

use std::sync::{Arc, Mutex};

use kestrel_chain::{BlockId, Bundle, Chain, Checkpoint, Header, Params, Verifier};
use kestrel_protocol::{Done, Job, Piece};
use kestrel_store::{BundleLog, LedgerView, ProofNotes, Store};

use crate::pieces::Pieces;
use crate::{Runs, lock};

/// Checks and serves pieces, and reads the ledger. Clones are cheap, and any thread may use one.
#[derive(Clone)]
pub struct Reader {
    pub(crate) pieces: Arc<Pieces>,
    /// The views that the store had after the last ledger job, newest first.
    views: Arc<Mutex<Vec<LedgerView>>>,
    /// The header rules, and the checkpoint that the stored headers start from.
    origin: Arc<(Params, Checkpoint)>,
    pub(crate) verifier: Arc<dyn Verifier>,
    pub(crate) notes: ProofNotes,
}

impl Reader {
    pub(crate) fn new(pieces: Pieces, store: &Store, verifier: Arc<dyn Verifier>) -> Self {
        let origin = Arc::new((store.params().clone(), store.genesis()));
        let (pieces, notes) = (Arc::new(pieces), store.proof_notes());
        let reader = Self { pieces, views: Arc::default(), origin, verifier, notes };
        reader.follow(store);
        reader
    }

    pub(crate) fn follow(&self, store: &Store) {
        let views = store.recent().rev().cloned().collect();
        // The old views may hold the last handle on a table, so they are dropped outside the lock.
        let _old = std::mem::replace(&mut *lock(&self.views), views);
    }

    /// The recent view that has this ledger hash.
    pub fn view_with(&self, hash: kestrel_ledger::LedgerHash) -> Option<LedgerView> {
        lock(&self.views).iter().find(|view| view.ledger_hash() == hash).cloned()
    }

    /// Runs a job that is not a ledger job.
    ///
    /// # Panics
    /// On a ledger job, which only [`Worker::run`](crate::Worker::run) can do.
    pub fn run(&self, job: Job) -> Option<Done> {
        let pieces = &self.pieces;
        Some(match job {
            Job::CheckBundle { from, block, parts } => {
                let verdict = pieces.check_bundle(&block, parts);
                Done::Checked { from, block: block.id(), piece: Piece::Bundle, verdict }
            }
            Job::CheckOutline { from, block, bytes } => {
                let verdict = pieces.check_outline(&block, &bytes);
                Done::Checked { from, block: block.id(), piece: Piece::Outline, verdict }
            }
            Job::CheckSlice { from, block, index, form, bytes } => {
                let verdict = pieces.check_slice(&block, index, form, bytes);
                Done::Checked { from, block: block.id(), piece: Piece::Slice(index, form), verdict }
            }
            Job::Forget { block } => {
                pieces.forget(block);
                return None;
            }
            Job::Pool { blocks } => {
                pieces.fill_pool(&blocks);
                return None;
            }
            Job::Read { block, piece } => {
                Done::Read { block, piece, bytes: pieces.read(block, piece) }
            }
            Job::ReadHeaders { to, locator, limit } => {
                Done::ReadHeaders { to, found: self.headers_after(&locator, limit) }
            }
            Job::ReadLandmarks { every } => {
                // Damage gives none here, and the next ledger job repairs it.
                let (params, genesis) = &*self.origin;
                Done::Landmarks(self.view().landmarks(params, *genesis, every).unwrap_or_default())
            }
            Job::FindFork { tip } => Done::ForkFound { height: self.fork_height(&tip), tip },
            Job::ReadPast { peer, heights } => {
                Done::Past { peer, heights, blocks: self.past(heights).unwrap_or_default() }
            }
            Job::Recheck { provider, block, parts } => {
                Done::Rechecked { provider, block, finding: self.recheck(block, &parts) }
            }
            Job::CheckFalseProof { from, bytes } => {
                Done::FalseProofChecked { from, evidence: self.check_false_proof(bytes) }
            }
            Job::ConfirmProofs(proven) => {
                self.notes.confirm(proven, &self.view());
                return None;
            }
            Job::CheckRun { run, edition, parts, hold } => {
                let verdict = self.check_run((run, edition), &parts, hold);
                Done::RunChecked { run, edition: Some(edition), verdict }
            }
            Job::LoadRun { run, hold } => {
                Done::RunChecked { run, edition: None, verdict: self.load_run(run, hold) }
            }
            Job::BuildRun { extent, front } => {
                self.build_run(extent, front.as_deref());
                Done::RunBuilt { had_front: front.is_some() }
            }
            Job::ReadRun { run, index } => {
                Done::RunRead(pieces.runs.as_ref().and_then(|runs| runs.read_part(run, index)))
            }
            Job::ReadRunEnd { extent } => Done::RunEndRead(self.last_of(extent)),
            Job::TrimRuns { spans, to_bytes } => {
                let spans = || spans.iter().cloned().flatten().map(kestrel_chain::Span);
                pieces.runs.iter().for_each(|runs| runs.trim(spans(), to_bytes));
                pieces.share_cap();
                return self.run(Job::ListRuns);
            }
            Job::ListRuns => {
                Done::Runs(pieces.runs.as_ref().map(Runs::inventory).unwrap_or_default())
            }
            Job::Apply { .. }
            | Job::Rewind { .. }
            | Job::Revalidate { .. }
            | Job::DropProofs { .. } => {
                panic!("a ledger job was given to a reader")
            }
        })
    }

    /// The ledger at the last applied block.
    pub fn view(&self) -> LedgerView {
        lock(&self.views)[0].clone()
    }

    /// The ledger at one of the last applied blocks.
    pub fn view_at(&self, block: BlockId) -> Option<LedgerView> {
        lock(&self.views).iter().find(|view| view.block() == block).cloned()
    }

    pub fn log(&self) -> &BundleLog {
        &self.pieces.log
    }

    /// Whether a block's bundle is held, or is logged and sound.
    pub fn has_bundle(&self, block: BlockId) -> bool {
        self.pieces.read(block, Piece::Bundle).is_some()
    }

    /// A held or logged bundle.
    pub fn bundle(&self, block: BlockId) -> Option<Bundle> {
        self.pieces.bundle(block)
    }

    /// Damage gives `None` here, and the next ledger job repairs it.
    fn headers_after(&self, locator: &[BlockId], limit: usize) -> Option<(BlockId, Vec<Header>)> {
        let view = self.view();
        let parent = *locator.iter().find(|&&block| view.contains(block).unwrap_or(false))?;
        Some((parent, view.headers(parent.height + 1, limit).ok()?))
    }

    fn fork_height(&self, tip: &Chain) -> Option<u32> {
        let (view, blocks) = (self.view(), Vec::from_iter(tip.iter().map(Chain::id)));
        let apart = blocks.partition_point(|&block| !view.contains(block).unwrap_or(false));
        blocks.get(apart).map(|block| block.height)
    }
}
