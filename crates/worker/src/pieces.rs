//! Checks pieces of blocks, holds them until they are logged, and cuts them for serving.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use kestrel_chain::{BlockId, Bundle, BundleError, Chain, Outline};
use kestrel_chain::{MAX_BLOCK_BYTES, MAX_WIRE_BYTES, Pool, Slice, TokenBlock};
use kestrel_protocol::{Form, Piece, Verdict};
use kestrel_store::{BundleLog, Scratch};

use crate::held::{Held, HeldSlice};
use crate::limits::{POOL_BYTES, SERVING_BLOCKS, SERVING_BYTES, WAITING_BLOCKS, WAITING_BYTES};
use crate::lock;
use crate::prepared::Prepared;
use crate::runs::Runs;
use crate::sheets::Sheets;
use crate::shelf::Shelf;

/// No lock is held while bytes are hashed or read, so checks run in parallel.
pub struct Pieces {
    pub mark: u8,
    pub log: BundleLog,
    /// `None` in a tool that has no peers.
    pub runs: Option<Runs>,
    waiting: Mutex<Shelf<Held>>,
    /// Cutting a logged bundle into slices needs its tree, which is too costly to build each time.
    serving: Mutex<Shelf<Bundle>>,
    pool: Mutex<Arc<Pool>>,
    sheets: Sheets,
    /// A good piece has come since [`Pieces::were_arriving`].
    arriving: AtomicBool,
}

impl Pieces {
    pub fn new(mark: u8, log: BundleLog, runs: Option<Runs>, scratch: Scratch) -> Self {
        Self {
            mark,
            log,
            runs,
            waiting: Mutex::new(Shelf::new(WAITING_BLOCKS, WAITING_BYTES)),
            serving: Mutex::new(Shelf::new(SERVING_BLOCKS, SERVING_BYTES)),
            pool: Mutex::new(Arc::new(Pool::new(0))),
            sheets: Sheets::new(scratch),
            arriving: AtomicBool::new(false),
        }
    }

    pub fn check_bundle(&self, block: &Chain, parts: Vec<Bytes>) -> Verdict {
        let wire = match parts.as_slice() {
            [only] => only.clone(),
            _ if parts.iter().map(Bytes::len).sum::<usize>() > MAX_WIRE_BYTES => {
                return Verdict::Bad;
            }
            _ => parts.concat().into(),
        };
        verdict(Bundle::verify(block.header(), self.mark, wire).map(|bundle| {
            let (slices, bytes) = (bundle.slices(), bundle.plain_len());
            match self.thinned(&bundle) {
                Some((outline, thin)) => self.hold(block.id(), bytes, |waiting| {
                    (waiting.outline, waiting.slices) = (Some(outline), thin);
                    true
                }),
                None => self.hold_whole(block.id(), bundle.into()),
            }
            slices
        }))
    }

    /// Holds a checked block until it is applied. A bundle is never given up for a proven block.
    pub fn hold_whole(&self, id: BlockId, block: TokenBlock) {
        // A bundle that came in a run has yet to be encoded for the log, and this thread has the time.
        drop(block.bundle().map(Bundle::wire));
        let (bytes, whole) = (block.plain_len(), Prepared::new(block));
        self.hold(id, bytes, |waiting| {
            let is_new = waiting.whole.is_none();
            if is_new || !whole.block.rests_on_proof() {
                waiting.whole = Some(whole);
            }
            is_new
        });
    }

    /// A bundle as thin slices, if the pool has most of it. The blocks of a new branch wait for each
    /// other, and seven in full would take more memory than all else together.
    fn thinned(&self, bundle: &Bundle) -> Option<(Outline, Vec<Option<HeldSlice>>)> {
        let (pool, middle) = (self.pool(), bundle.slices() / 2);
        if pool.is_empty() || !pays(&bundle.thin_slice(middle, &pool)?, &bundle.slice(middle)?) {
            return None;
        }
        let outline = Outline::verify(bundle.header(), &bundle.outline()).ok()?;
        let thin = |index| {
            let wire = bundle.thin_slice(index, &pool)?;
            HeldSlice::thin(&outline, self.mark, index, wire, &pool).ok().map(Some)
        };
        let slices = (0..bundle.slices()).map(thin).collect::<Option<_>>()?;
        Some((outline, slices))
    }

    pub fn check_outline(&self, block: &Chain, bytes: &[u8]) -> Verdict {
        verdict(Outline::verify(block.header(), bytes).map(|outline| {
            let slices = outline.slices();
            self.hold(block.id(), bytes.len(), |waiting| {
                waiting.slices.resize(slices, None);
                waiting.outline.replace(outline).is_none()
            });
            slices
        }))
    }

    pub fn check_slice(&self, block: &Chain, index: u8, form: Form, bytes: Bytes) -> Verdict {
        let outline = lock(&self.waiting).get(block.id()).and_then(|held| held.outline.clone());
        let Some(outline) = outline else { return Verdict::Unusable };
        let (header, index) = (block.header(), usize::from(index));
        // It can have been asked for only because its sender announced it.
        if index >= outline.slices() {
            return Verdict::Bad;
        }
        let pool = self.pool();
        let thin = |wire| HeldSlice::thin(&outline, self.mark, index, wire, &pool);
        let checked = match form {
            Form::Thin => thin(bytes),
            Form::Plain => {
                Slice::verify(header, &outline, self.mark, index, bytes.clone()).map(|it| {
                    let wire = (!pool.is_empty()).then(|| it.thin(&pool));
                    let thinned =
                        wire.filter(|wire| pays(wire, &bytes)).and_then(|wire| thin(wire).ok());
                    thinned.unwrap_or(HeldSlice::Plain(it))
                })
            }
        };
        let slice = match checked {
            Ok(slice) => slice,
            Err(error) => return verdict(Err(error)),
        };
        let bytes = slice.plain_len();
        let mut shelf = lock(&self.waiting);
        // The block may have been forgotten during the check.
        let Some(place) = shelf.get(block.id()).and_then(|held| held.slices.get_mut(index)) else {
            return Verdict::Unusable;
        };
        if place.replace(slice).is_none() {
            shelf.grow(block.id(), bytes);
            self.arriving.store(true, Relaxed);
        }
        verdict(Ok(outline.slices()))
    }

    /// Runs `add` on what waits for `block`, and counts `bytes` if it says that they are new.
    fn hold(&self, block: BlockId, bytes: usize, add: impl FnOnce(&mut Held) -> bool) {
        let mut shelf = lock(&self.waiting);
        if shelf.get(block).is_none() {
            shelf.put(block, Held::default(), 0);
        }
        if shelf.get(block).is_some_and(add) {
            shelf.grow(block, bytes);
            self.arriving.store(true, Relaxed);
        }
    }

    /// Whether any good piece has come since the last call.
    pub fn were_arriving(&self) -> bool {
        self.arriving.swap(false, Relaxed)
    }

    pub fn is_relayed(&self, block: BlockId) -> bool {
        lock(&self.waiting).get(block).is_some_and(|held| held.relayed)
    }

    pub fn forget(&self, block: BlockId) {
        let mut shelf = lock(&self.waiting);
        if shelf.get(block).is_some_and(|held| !held.applied) {
            shelf.remove(block);
        }
    }

    pub fn fill_pool(&self, blocks: &[BlockId]) {
        let sheet = |&block: &BlockId| {
            let lay = || Some(self.sheets.lay(block, &self.bundle(block)?));
            self.sheets.get(block).or_else(|| Some(lay()?.unwrap_or_else(|in_memory| in_memory)))
        };
        let seed = blocks.last().and_then(|last| last.hash[..].first_chunk().copied());
        let sheets = blocks.iter().filter_map(sheet).collect();
        let pool = Pool::of(sheets, POOL_BYTES, seed.map_or(0, u64::from_le_bytes));
        *lock(&self.pool) = Arc::new(pool);
    }

    /// Lays out the sheets of the `newest` blocks, and frees what only a burst needed.
    pub fn rest(&self, newest: &[BlockId]) {
        self.sheets.keep_only(newest);
        // The pool still has the sheets of the last branch, and two sets would double the disk.
        let due = newest.iter().filter(|&&block| self.sheets.get(block).is_none());
        for &block in due.filter(|_| self.pool().is_empty()) {
            if self.bundle(block).is_some_and(|bundle| self.sheets.lay(block, &bundle).is_err()) {
                break;
            }
        }
        lock(&self.serving).retain(|_| false);
        self.runs.iter().for_each(Runs::rest);
    }

    /// Gives bundles the disk space that runs leave. Call it when the log of runs has grown or shrunk.
    pub(crate) fn share_cap(&self) {
        self.runs.iter().for_each(|runs| self.log.leave_room(runs.bytes()));
    }

    fn pool(&self) -> Arc<Pool> {
        lock(&self.pool).clone()
    }

    /// The block, ready to apply, wherever it is.
    pub fn prepared(&self, block: BlockId) -> Option<Arc<Prepared>> {
        let runs = self.runs.as_ref();
        let may_replay = |it: &TokenBlock| runs.is_none_or(|runs| runs.may_replay(it));
        let in_run = || runs?.block(block).filter(may_replay);
        let logged = || self.bundle(block).map(Into::into).or_else(in_run);
        self.whole(block).filter(|it| may_replay(&it.block)).or_else(|| logged().map(Prepared::new))
    }

    /// The whole bundles that wait at these heights, on any branch.
    pub fn waiting_at(&self, heights: Range<u32>) -> Vec<Arc<Prepared>> {
        lock(&self.waiting).at_heights(heights).filter_map(|held| held.whole.clone()).collect()
    }

    pub fn bundle(&self, block: BlockId) -> Option<Bundle> {
        self.held(block).or_else(|| self.logged(block))
    }

    fn held(&self, block: BlockId) -> Option<Bundle> {
        self.whole(block)
            .and_then(|whole| whole.block.bundle().cloned())
            .or_else(|| self.joined(block))
    }

    fn whole(&self, block: BlockId) -> Option<Arc<Prepared>> {
        lock(&self.waiting).get(block)?.whole.clone()
    }

    /// The waiting bundle, if its slices are all here. It is not kept, since thin ones take a fifth
    /// of its memory.
    fn joined(&self, block: BlockId) -> Option<Bundle> {
        let (outline, slices): (_, Vec<_>) = {
            let mut shelf = lock(&self.waiting);
            let held = shelf.get(block)?;
            (held.outline.clone()?, held.slices.iter().cloned().collect::<Option<_>>()?)
        };
        // A few bytes of short ids could otherwise ask for far more memory than any block takes.
        if slices.iter().map(HeldSlice::plain_len).sum::<usize>() > MAX_BLOCK_BYTES {
            return None;
        }
        let Some(slices) = slices.iter().map(HeldSlice::full).collect() else {
            tracing::warn!(%block, "the displaced transactions are damaged");
            // With no pool, the block is fetched again in full.
            self.sheets.keep_only(&[]);
            self.fill_pool(&[]);
            lock(&self.waiting).remove(block);
            return None;
        };
        Bundle::from_slices(&outline, slices).ok()
    }

    /// Checked against its header again, so that no damage on disk can reach the ledger.
    fn logged(&self, block: BlockId) -> Option<Bundle> {
        if let Some(bundle) = lock(&self.serving).get(block) {
            return Some(bundle.clone());
        }
        Bundle::verify(&self.log.header(block)?, self.mark, self.log.read(block)?).ok()
    }

    /// Keeps an applied block as it is, if it came thin. Then it must be given to [`Pieces::log_kept`].
    pub fn keep_if_thin(&self, block: BlockId) -> bool {
        let mut shelf = lock(&self.waiting);
        shelf.get(block).filter(|held| held.is_thin()).map(|held| held.applied = true).is_some()
    }

    pub fn log_kept(&self, block: &Chain) {
        if let Some(bundle) = self.bundle(block.id()) {
            self.log(block, &bundle);
        }
        lock(&self.waiting).remove(block.id());
    }

    /// Moves an applied block from memory to the log. The newest stays at hand, for peers that are
    /// still fetching it and for its sheet.
    /// A block that rests on a proof has no bundle, and is logged with its run.
    pub fn retire(&self, block: &Chain, bundle: Option<&Bundle>) {
        if let Some(bundle) = bundle {
            self.log(block, bundle);
            let mut serving = lock(&self.serving);
            block.parent().inspect(|parent| serving.remove(parent.id()));
            serving.put(block.id(), bundle.clone(), bundle.plain_len());
        }
        lock(&self.waiting).remove(block.id());
    }

    fn log(&self, block: &Chain, bundle: &Bundle) {
        if let Err(error) = self.log.append(block, &bundle.wire()) {
            // The ledger needs no log to go on. Without one, a restart fetches these blocks again.
            tracing::warn!(block = %block.id(), %error, "can't log a bundle");
        }
    }

    pub fn read(&self, block: BlockId, piece: Piece) -> Option<Bytes> {
        match piece {
            Piece::Bundle => self.log.read(block).or_else(|| Some(self.held(block)?.wire())),
            Piece::Outline => {
                let held = lock(&self.waiting).get(block).and_then(|held| held.outline.clone());
                held.map(|outline| outline.wire()).or_else(|| Some(self.serving(block)?.outline()))
            }
            Piece::Slice(index, form) => self.read_slice(block, usize::from(index), form),
        }
    }

    fn read_slice(&self, block: BlockId, index: usize, form: Form) -> Option<Bytes> {
        let held = lock(&self.waiting).get(block).and_then(|held| {
            held.relayed = true;
            held.slices.get(index)?.clone()
        });
        match (held, form) {
            (Some(slice), _) => slice.read(form, &self.pool()),
            (None, Form::Plain) => self.serving(block)?.slice(index),
            (None, Form::Thin) => self.serving(block)?.thin_slice(index, &self.pool()),
        }
    }

    /// The bundle of a block that peers want in slices, kept for the next of them.
    fn serving(&self, block: BlockId) -> Option<Bundle> {
        let bundle = self.bundle(block)?;
        lock(&self.serving).put(block, bundle.clone(), bundle.plain_len());
        Some(bundle)
    }
}

/// Whether a slice is worth holding in its thin form.
fn pays(thin: &[u8], plain: &[u8]) -> bool {
    thin.len() < plain.len() / 2
}

/// What a check's result says of the sender. A good one gives the block's number of slices.
pub fn verdict(slices: Result<usize, BundleError>) -> Verdict {
    match slices {
        Ok(slices) => Verdict::Good { slices: slices as u16 },
        Err(error) if error.is_lie() => Verdict::Bad,
        Err(_) => Verdict::Unusable,
    }
}
