//! The index of the blocks from taproot's start to the token's genesis. Other wallets may have used a
//! trader's words in those.

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use kestrel_chain::{BlockHash, BlockId, Header};
use kestrel_messages::limits::MAX_QUERY_HEADERS;
use kestrel_messages::query::header_heights;
use kestrel_node::{Handle, Setup};
use kestrel_store::Disk;

use super::builder::{self, Trouble};
use super::{Chain, Followed, Index};
use crate::BaseNode;

const DRAFT: &str = "index-older.draft";

/// It is its own chain, since no ledger has these headers and no fork can replace them.
pub struct OlderIndex {
    pub index: Arc<Index>,
    /// From the index's first height on, as far as the full node has given them.
    hashes: Mutex<Vec<BlockHash>>,
}

impl OlderIndex {
    pub(super) fn new(disk: Arc<dyn Disk>, heights: Range<u32>) -> Arc<Self> {
        Arc::new(Self {
            index: Arc::new(Index::over(disk, heights, DRAFT)),
            hashes: Mutex::default(),
        })
    }

    pub fn attach(setup: &mut Setup, base: BaseNode) -> Arc<Self> {
        let handle = setup.handle();
        let genesis = handle.network().genesis.block.height;
        let heights = handle.network().chain.first_taproot_height().min(genesis)..genesis;
        let older = Self::new(setup.disk(), heights);
        if older.blocks() > 0 {
            let (node, index, older) = (handle.clone(), older.index.clone(), older.clone());
            setup.spawn(builder::run(handle, index, move |_| older.add_batch(&node, &base)));
        }
        older
    }

    /// How many it is to cover.
    pub fn blocks(&self) -> u32 {
        self.index.heights.len() as u32
    }

    pub(super) fn hashes(&self) -> MutexGuard<'_, Vec<BlockHash>> {
        self.hashes.lock().expect("nothing panics under this lock")
    }

    /// Reads some hashes, or some blocks once it has every hash.
    fn add_batch(&self, handle: &Handle, base: &BaseNode) -> Result<(), Trouble> {
        let heights = self.index.heights.clone().skip(self.hashes().len()).take(MAX_QUERY_HEADERS);
        if heights.len() == 0 {
            return builder::read_blocks(handle, base, &self.index, || self);
        }
        // Only a full node that has the genesis is known to be on its chain.
        base.ready(handle.network())?;
        for (hash, height) in base.hashes(heights.clone())?.into_iter().zip(heights) {
            self.hashes().push(hash.ok_or(Trouble::NoBlock(height))?);
        }
        self.index.changes.send_replace(());
        Ok(())
    }

    /// The answer to a wallet's query for headers.
    pub fn headers(&self, base: &BaseNode, last: u32) -> Option<Vec<Header>> {
        self.index.heights.contains(&last).then_some(())?;
        let hashes: Option<Vec<_>> = base.hashes(header_heights(last)).ok()?.into_iter().collect();
        base.headers(hashes?).ok()
    }
}

impl Chain for &OlderIndex {
    fn height(&self) -> u32 {
        self.index.heights.end.saturating_sub(1)
    }

    fn block_at(&self, height: u32) -> Option<BlockId> {
        let place = height.checked_sub(self.index.heights.start)?;
        Some(BlockId { height, hash: *self.hashes().get(place as usize)? })
    }
}

impl Followed for &OlderIndex {
    fn is_caught_up(&self) -> bool {
        true
    }
}
