//! Checks pieces of blocks, holds them until they are applied, and cuts them for serving.

use std::ops::Range;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use kestrel_chain::{BlockId, Bundle, BundleError, Chain, MAX_WIRE_BYTES, Outline, Pool, Slice};
use kestrel_protocol::{Form, Piece, Verdict};
use kestrel_store::BundleLog;

use crate::limits::{POOL_BYTES, SERVING_BLOCKS, SERVING_BYTES, WAITING_BLOCKS, WAITING_BYTES};
use crate::lock;
use crate::prepared::Prepared;
use crate::shelf::Shelf;

/// What has been checked of a block that is not applied yet.
#[derive(Default)]
struct Waiting {
    whole: Option<Arc<Prepared>>,
    outline: Option<Outline>,
    /// One place for each slice that the outline proves.
    slices: Vec<Option<Slice>>,
}

/// No lock is held while bytes are hashed or read, so checks run in parallel.
pub struct Pieces {
    mark: u8,
    log: BundleLog,
    waiting: Mutex<Shelf<Waiting>>,
    /// Cutting a logged bundle into slices needs its tree, which is too costly to build each time.
    serving: Mutex<Shelf<Bundle>>,
    pool: Mutex<Arc<Pool>>,
}

impl Pieces {
    pub fn new(mark: u8, log: BundleLog) -> Self {
        Self {
            mark,
            log,
            waiting: Mutex::new(Shelf::new(WAITING_BLOCKS, WAITING_BYTES)),
            serving: Mutex::new(Shelf::new(SERVING_BLOCKS, SERVING_BYTES)),
            pool: Mutex::new(Arc::new(Pool::new(0))),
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
            let prepared = Prepared::new(bundle);
            self.hold(block.id(), bytes, |waiting| waiting.whole.replace(prepared).is_none());
            slices
        }))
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
        let checked = match form {
            Form::Plain => Slice::verify(header, &outline, self.mark, index, bytes),
            Form::Thin => {
                Slice::verify_thin(header, &outline, self.mark, index, bytes, &self.pool())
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
        }
        verdict(Ok(outline.slices()))
    }

    /// Runs `add` on what waits for `block`, and counts `bytes` if it says that they are new.
    fn hold(&self, block: BlockId, bytes: usize, add: impl FnOnce(&mut Waiting) -> bool) {
        let mut shelf = lock(&self.waiting);
        if shelf.get(block).is_none() {
            shelf.put(block, Waiting::default(), 0);
        }
        if shelf.get(block).is_some_and(add) {
            shelf.grow(block, bytes);
        }
    }

    pub fn forget(&self, block: BlockId) {
        lock(&self.waiting).remove(block);
    }

    pub fn fill_pool(&self, blocks: &[BlockId]) {
        let mut pool = Pool::new(POOL_BYTES);
        for bundle in blocks.iter().filter_map(|&block| self.bundle(block)) {
            pool.add_bundle(&bundle);
        }
        *lock(&self.pool) = Arc::new(pool);
    }

    fn pool(&self) -> Arc<Pool> {
        lock(&self.pool).clone()
    }

    /// The block's bundle, ready to apply, wherever it is.
    pub fn prepared(&self, block: BlockId) -> Option<Arc<Prepared>> {
        self.assembled(block).or_else(|| self.logged(block).map(Prepared::new))
    }

    /// The whole bundles that wait at these heights, on any branch.
    pub fn waiting_at(&self, heights: Range<u32>) -> Vec<Arc<Prepared>> {
        lock(&self.waiting).at_heights(heights).filter_map(|held| held.whole.clone()).collect()
    }

    pub fn bundle(&self, block: BlockId) -> Option<Bundle> {
        self.assembled(block).map(|whole| whole.bundle.clone()).or_else(|| self.logged(block))
    }

    /// The waiting bundle, joined from its slices if they are all here.
    fn assembled(&self, block: BlockId) -> Option<Arc<Prepared>> {
        let (outline, slices) = {
            let mut shelf = lock(&self.waiting);
            let held = shelf.get(block)?;
            if let Some(whole) = &held.whole {
                return Some(whole.clone());
            }
            (held.outline.clone()?, held.slices.iter().cloned().collect::<Option<_>>()?)
        };
        let prepared = Prepared::new(Bundle::from_slices(&outline, slices).ok()?);
        if let Some(held) = lock(&self.waiting).get(block) {
            held.whole = Some(prepared.clone());
        }
        Some(prepared)
    }

    /// Checked against its header again, so that no damage on disk can reach the ledger.
    fn logged(&self, block: BlockId) -> Option<Bundle> {
        if let Some(bundle) = lock(&self.serving).get(block) {
            return Some(bundle.clone());
        }
        Bundle::verify(&self.log.header(block)?, self.mark, self.log.read(block)?).ok()
    }

    /// Moves an applied block from memory to the log.
    pub fn retire(&self, block: &Chain, bundle: &Bundle) {
        if let Err(error) = self.log.append(block, &bundle.wire()) {
            // The ledger needs no log to go on. Without one, a restart fetches these blocks again.
            tracing::warn!(block = %block.id(), %error, "can't log a bundle");
        }
        self.forget(block.id());
    }

    pub fn read(&self, block: BlockId, piece: Piece) -> Option<Bytes> {
        match piece {
            Piece::Bundle => self.log.read(block).or_else(|| Some(self.bundle(block)?.wire())),
            Piece::Outline => {
                let held = lock(&self.waiting).get(block).and_then(|held| held.outline.clone());
                held.map(|outline| outline.wire()).or_else(|| Some(self.serving(block)?.outline()))
            }
            Piece::Slice(index, form) => self.read_slice(block, usize::from(index), form),
        }
    }

    fn read_slice(&self, block: BlockId, index: usize, form: Form) -> Option<Bytes> {
        let held = lock(&self.waiting).get(block).and_then(|held| held.slices.get(index)?.clone());
        match (held, form) {
            (Some(slice), Form::Plain) => Some(slice.wire()),
            (Some(slice), Form::Thin) => Some(slice.thin(&self.pool())),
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

/// What a check's result says of the sender. A good one gives the block's number of slices.
pub fn verdict(slices: Result<usize, BundleError>) -> Verdict {
    match slices {
        Ok(slices) => Verdict::Good { slices: slices as u16 },
        Err(error) if error.is_lie() => Verdict::Bad,
        Err(_) => Verdict::Unusable,
    }
}
