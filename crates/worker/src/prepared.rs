//! A checked block, and the parts of its replay that need not wait for the blocks before it.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use kestrel_chain::TokenBlock;
use kestrel_ledger::{Delta, LedgerError, Moves};
use kestrel_store::{LedgerView, Lookahead, Reader, Result, Store};

use crate::limits::GLANCE_LOOKUPS;

pub struct Prepared {
    pub block: TokenBlock,
    moves: Moves,
    /// A [`Glance`] has been handed out.
    glanced: AtomicBool,
    /// `None` inside if the search met damage, which replay then meets and deals with.
    ahead: OnceLock<Option<Lookahead>>,
}

/// The lookups of some blocks whose turn is near. Running it is optional, and any thread may.
pub struct Glance {
    blocks: Vec<Arc<Prepared>>,
    view: LedgerView,
}

impl Glance {
    /// Takes the first of `waiting` that no glance has, until they are worth waking a thread for.
    pub(crate) fn of(waiting: Vec<Arc<Prepared>>, view: &LedgerView) -> Option<Self> {
        let (mut blocks, mut lookups) = (Vec::new(), 0);
        for block in waiting {
            if lookups < GLANCE_LOOKUPS && !block.glanced.swap(true, Relaxed) {
                lookups += block.moves.outpoints().len();
                blocks.push(block);
            }
        }
        (!blocks.is_empty()).then(|| Self { blocks, view: view.clone() })
    }

    pub fn run(self) {
        self.blocks.into_iter().for_each(|block| _ = block.look_ahead(&self.view));
    }
}

impl Prepared {
    pub fn new(block: TokenBlock) -> Arc<Self> {
        Arc::new(Self {
            moves: Moves::read(&block),
            block,
            glanced: AtomicBool::new(false),
            ahead: OnceLock::new(),
        })
    }

    pub fn is_glanced(&self) -> bool {
        self.glanced.load(Relaxed)
    }

    /// Whoever comes first searches. The other waits for it.
    fn look_ahead(&self, view: &LedgerView) -> Option<&Lookahead> {
        self.ahead.get_or_init(|| view.look_ahead(self.moves.outpoints()).ok()).as_ref()
    }

    /// The changes that this block, at `height`, makes to the store's tip.
    pub fn apply(
        &self,
        store: &Store,
        height: u32,
    ) -> Result<std::result::Result<Delta, LedgerError>> {
        let rules = |view: &Reader| self.moves.apply(view, height);
        match self.glanced.load(Relaxed).then(|| self.look_ahead(store.view())).flatten() {
            Some(ahead) => store.read_ahead(self.moves.outpoints(), ahead, rules),
            None => store.read(rules),
        }
    }
}
