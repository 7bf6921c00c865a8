//! The leaves of the newest blocks, laid out beforehand for the reorganisation that displaces them.
//!
//! Every node meets a reorganisation at the same instant, with traders waiting. With its sheets
//! ready, filling the pool decodes, hashes and copies nothing, and takes next to no private memory.

use std::sync::Mutex;

use kestrel_chain::{BlockId, Bundle, Sheet};
use kestrel_store::Scratch;

use crate::limits::SHEET_BLOCKS;
use crate::lock;
use crate::shelf::Shelf;

pub struct Sheets {
    scratch: Scratch,
    laid: Mutex<Shelf<Sheet>>,
}

impl Sheets {
    pub fn new(scratch: Scratch) -> Self {
        Self { scratch, laid: Mutex::new(Shelf::new(SHEET_BLOCKS, usize::MAX)) }
    }

    pub fn get(&self, block: BlockId) -> Option<Sheet> {
        lock(&self.laid).get(block).cloned()
    }

    /// Keeps a block's sheet in a mapped file. If the disk refuses, it gives it back in memory.
    pub fn lay(&self, block: BlockId, bundle: &Bundle) -> Result<Sheet, Sheet> {
        let sheet = Sheet::of(bundle);
        let mapped = sheet.moved(|bytes| self.scratch.hold(bytes)).map_err(|_| sheet)?;
        lock(&self.laid).put(block, mapped.clone(), 0);
        Ok(mapped)
    }

    pub fn keep_only(&self, blocks: &[BlockId]) {
        lock(&self.laid).retain(|block| blocks.contains(&block));
    }
}
