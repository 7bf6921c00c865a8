//! The ledger's one writer.

mod rollback;
mod upkeep;

use std::borrow::Borrow;
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use kestrel_chain::{BlockId, Chain, Checkpoint, OutPoint, Params, Txid};
use kestrel_ledger::{Delta, Genesis, LedgerHash, Tokens};

use crate::disk::Disk;
use crate::error::{Error, Result};
use crate::files::Files;
use crate::layer::{Layer, merge_in_memory};
use crate::limits::Limits;
use crate::lookahead::Lookahead;
use crate::overlay::Overlay;
use crate::proof_notes::ProofNotes;
use crate::release::{Pin, Release};
use crate::resume::{Resumed, chain_at, resume};
use crate::scratch::Scratch;
use crate::table::{Changes, Replayed, Span};
use crate::task::Work;
use crate::view::{LedgerView, Reader};

#[derive(Clone, Debug)]
pub struct Options {
    pub params: Params,
    pub genesis: Genesis,
    /// The checkpoint of the genesis's block.
    pub genesis_point: Checkpoint,
    /// The release snapshot to look for on the disk, under [`Pin::file_name`].
    pub pin: Option<Pin>,
    /// Whether a release's file may be the bottom of the ledger.
    pub builds_on_release: bool,
    pub limits: Limits,
}

impl Options {
    /// With no release snapshot, and the default limits.
    pub fn new(params: Params, genesis: Genesis, genesis_point: Checkpoint) -> Options {
        Options {
            params,
            genesis,
            genesis_point,
            pin: None,
            builds_on_release: true,
            limits: Limits::default(),
        }
    }

    pub(crate) fn genesis_layer(&self) -> Result<Arc<Layer>> {
        let ledger = self.genesis.ledger_hash();
        let (from, marks, proven) = Default::default();
        let span = Span { network: ledger, from, to: self.genesis_point, ledger, marks, proven };
        let created = Delta { created: self.genesis.entries().collect(), ..Delta::default() };
        let changes = Changes::new(&created, |_| None);
        merge_in_memory(&[Layer::of_block(span, Replayed::plain(ledger), changes)])
    }
}

/// The ledger at the last applied block, and the ways back from it.
///
/// The tip is a stack of layers: durable tables, then scratch tables, then blocks in memory.
/// No method waits for the disk to sync; that is left to [`crate::Task`]s.
pub struct Store {
    files: Arc<Files>,
    params: Params,
    limits: Limits,
    supply: Tokens,
    genesis: Arc<Layer>,
    release: Option<Arc<Layer>>,
    /// Whether the applied chain passes through the release's block.
    on_release: bool,
    is_release_false: bool,
    /// The views of the last blocks, oldest first. The last is the tip.
    recent: VecDeque<LedgerView>,
    /// How many of the tip's layers survive a crash.
    durable: usize,
    overlay: Overlay,
    /// For the rows of the overlay's open run.
    rows: Scratch,
    /// The one merge of tables that is under way.
    running: Option<Arc<Work>>,
    /// Large tables that have been merged away, until their last reader is done.
    retired: Vec<Arc<Layer>>,
    /// The tables of a branch that was left. Freeing them waits, because traders wait for the new one.
    abandoned: Vec<Arc<Layer>>,
    /// Commits to wait before a failed task is tried again.
    retry_in: u64,
    /// The blocks that have come since the last [`Store::rest`].
    burst_blocks: usize,
}

impl Store {
    /// Resumes from the whole snapshot with the most work, which may be the release or the genesis.
    /// A release on a branch that the ledger has left is passed over. It fails only if the disk can't be listed.
    pub fn open(disk: Arc<dyn Disk>, options: Options) -> Result<Store> {
        let (genesis, supply) = (options.genesis_layer()?, options.genesis.supply());
        let Options { params, pin, builds_on_release, limits, .. } = options;
        let files = Arc::new(Files::new(disk, pin, builds_on_release));
        let mut store = Store {
            rows: Scratch::new(files.clone()),
            files,
            params,
            limits,
            supply,
            genesis,
            release: None,
            on_release: false,
            is_release_false: false,
            recent: VecDeque::new(),
            durable: 0,
            overlay: Overlay::default(),
            running: None,
            retired: Vec::new(),
            abandoned: Vec::new(),
            retry_in: 0,
            burst_blocks: 0,
        };
        store.resume(&BTreeSet::new(), |_| true)?;
        Ok(store)
    }

    /// The ledger at the last applied block.
    pub fn view(&self) -> &LedgerView {
        self.recent.back().expect("there is always a tip")
    }

    /// The newest ledger that rests on no run proofs but those which the cross-check has passed.
    pub fn verified_view(&self) -> LedgerView {
        self.verified_view_up_to(u32::MAX)
    }

    /// The same, at or below `height`. Failing that, it is the release or the genesis.
    pub fn verified_view_up_to(&self, height: u32) -> LedgerView {
        let end = self.layers().partition_point(|layer| layer.span().height() <= height);
        let top = self.proof_notes().last_verified(&self.layers()[..end]);
        if top == Some(self.layers().len() - 1) {
            return self.view().clone();
        }
        let release = self.release.iter().filter(|_| self.on_release).map(std::slice::from_ref);
        let stacks = top.map(|top| &self.layers()[..=top]).into_iter().chain(release);
        let mut views = stacks.chain([std::slice::from_ref(&self.genesis)]).filter_map(|layers| {
            let chain = chain_at(&self.params, &self.genesis(), layers).ok()?;
            Some(LedgerView::new(chain, self.supply, layers.to_vec()))
        });
        views.next().expect("reading the genesis touches no page")
    }

    pub fn proof_notes(&self) -> ProofNotes {
        ProofNotes::new(self.files.disk.clone(), self.limits.snapshot_blocks)
    }

    /// The ledger at one of the last blocks applied since the store was opened.
    pub fn view_at(&self, block: BlockId) -> Option<LedgerView> {
        self.recent.iter().rfind(|view| view.block() == block).cloned()
    }

    /// Every view that [`Store::view_at`] can give, oldest first.
    pub fn recent(&self) -> impl DoubleEndedIterator<Item = &LedgerView> {
        self.recent.iter()
    }

    /// A place beside the store for other bytes that should not take private memory.
    pub fn scratch(&self) -> Scratch {
        Scratch::new(self.files.clone())
    }

    pub fn params(&self) -> &Params {
        &self.params
    }

    /// The last applied block.
    pub fn chain(&self) -> &Chain {
        self.view().chain()
    }

    pub fn ledger_hash(&self) -> LedgerHash {
        self.view().ledger_hash()
    }

    /// The checkpoint of the genesis's block.
    pub fn genesis(&self) -> Checkpoint {
        self.genesis.span().to
    }

    /// The pinned release snapshot, unless it is missing or was found damaged.
    pub fn release(&self) -> Option<Release> {
        self.release.clone().map(Release::new)
    }

    /// Whether a replay from the genesis in this folder has contradicted the pinned release.
    pub fn is_release_false(&self) -> bool {
        self.is_release_false
    }

    /// The blocks that the store could resume from after a crash, oldest first.
    pub fn snapshots(&self) -> Vec<BlockId> {
        self.layers()[..self.durable].iter().map(|layer| layer.span().to.id).collect()
    }

    /// Runs token rules on the tip: `store.read(|view| apply(view, height, &bundle))`.
    /// After an error, call [`Store::repair`].
    pub fn read<T>(&self, rules: impl FnOnce(&Reader) -> T) -> Result<T> {
        self.view().read_through(&self.overlay, None, rules)
    }

    /// The same, but quicker when the rules ask for `outpoints`, which `ahead` was made from.
    pub fn read_ahead<T>(
        &self,
        outpoints: &[OutPoint],
        ahead: &Lookahead,
        rules: impl FnOnce(&Reader) -> T,
    ) -> Result<T> {
        self.view().read_through(&self.overlay, Some((outpoints, ahead)), rules)
    }

    /// Adds a child of the tip, and returns the new ledger hash. An error leaves the tip where it was.
    pub fn commit(&mut self, block: &Chain, delta: impl Borrow<Delta>) -> Result<LedgerHash> {
        self.push(block, delta.borrow(), Replayed::plain)
    }

    /// The same for a block whose `marked` transactions were taken on the strength of a run proof.
    pub fn commit_proven(
        &mut self,
        block: &Chain,
        delta: &Delta,
        marked: impl IntoIterator<Item = Txid>,
    ) -> Result<LedgerHash> {
        self.push(block, delta, |ledger| Replayed::proven(ledger, marked))
    }

    fn push(
        &mut self,
        block: &Chain,
        delta: &Delta,
        replayed: impl FnOnce(LedgerHash) -> Replayed,
    ) -> Result<LedgerHash> {
        if block.header().prev_blockhash != self.chain().hash()
            || block.height() != self.chain().height() + 1
        {
            return Err(Error::NotNext { height: block.height() });
        }
        self.burst_blocks += 1;
        self.collect();
        self.retry_in = self.retry_in.saturating_sub(1);
        self.make_room()?;

        let ledger = self.ledger_hash().next(block.id(), delta);
        let replayed = replayed(ledger);
        let span = self.view().top().next(block.checkpoint(), &replayed);
        let layer = Layer::of_block(span, replayed, self.place(delta));
        self.overlay.push(&layer);
        let layers = self.layers().iter().cloned().chain([layer]).collect();
        self.recent.push_back(LedgerView::new(block.clone(), self.supply, layers));
        if self.recent.len() > self.limits.undo_blocks + 1 {
            self.recent.pop_front();
        }
        if self.overlay.open_changes() >= self.allowance(self.limits.overlay_changes)
            || block.height().is_multiple_of(self.limits.snapshot_blocks)
        {
            self.close_run();
        }
        Ok(ledger)
    }

    /// Goes to the snapshot that a start would take, such as one that [`crate::Undo`] has written.
    pub fn reopen(&mut self) -> Result<()> {
        self.finish_flushes(0);
        self.resume(&BTreeSet::new(), |_| true)?;
        // The bottom table was checked as it came. Those that have waited for it may have gone bad.
        find_damage(&self.layers()[1..]);
        self.repair().map(drop)
    }

    /// If any read, on any thread, has found damage: goes back to the newest snapshot whose every page
    /// is sound, and returns true. Otherwise it costs next to nothing.
    pub fn repair(&mut self) -> Result<bool> {
        let in_use = self.layers().iter().chain(&self.release);
        let mut damaged: BTreeSet<String> = in_use
            .filter(|layer| layer.is_damaged())
            .filter_map(|layer| layer.file_name())
            .map(str::to_owned)
            .collect();
        if !self.layers().iter().any(|layer| layer.is_damaged()) {
            // Only older views suffer, or a release that the ledger no longer stands on.
            damaged.iter().for_each(|name| self.files.condemn(name));
            self.release.take_if(|release| release.is_damaged());
            let sound = |view: &LedgerView| !view.layers().iter().any(|layer| layer.is_damaged());
            while self.recent.len() > 1 && !self.recent.iter().all(sound) {
                self.recent.pop_front();
            }
            return Ok(false);
        }
        // Damage seldom keeps to one file, and a replay on top of more of it would be done twice.
        loop {
            tracing::warn!(files = ?damaged, "falling back from damaged files");
            self.resume(&damaged, |_| true)?;
            let Some(name) = find_damage(self.layers()) else { return Ok(true) };
            damaged.insert(name.to_owned());
        }
    }

    fn layers(&self) -> &[Arc<Layer>] {
        self.view().layers()
    }

    fn resume(
        &mut self,
        condemned: &BTreeSet<String>,
        acceptable: impl Fn(BlockId) -> bool,
    ) -> Result<()> {
        // A snapshot of the old branch that came after the sweep could win the next start, or remove
        // the new branch's tables as its rivals.
        self.running.take().inspect(|snapshot| snapshot.cancel());
        let Resumed { layers, chain, release, on_release, is_release_false } =
            resume(&self.files, &self.params, &self.limits, &self.genesis, condemned, acceptable)?;
        (self.release, self.on_release) = (release, on_release);
        self.is_release_false = is_release_false;
        self.durable = layers.len();
        self.recent = [LedgerView::new(chain, self.supply, layers)].into();
        self.overlay = Overlay::default();
        Ok(())
    }
}

/// Checks the pages that nothing has read yet, and gives the lowest file that fails. That is then
/// marked for [`Store::repair`].
fn find_damage(layers: &[Arc<Layer>]) -> Option<&str> {
    layers.iter().find(|layer| layer.check_unread().is_err())?.file_name()
}
