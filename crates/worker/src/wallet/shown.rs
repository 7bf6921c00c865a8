//! The node's view, as the wallet reads it.

use std::cell::Cell;

use kestrel_chain::{BlockId, Chain, Header, OutPoint, TxMerkleNode};
use kestrel_ledger::{Entry, LedgerHash, Owner, Tokens, View};
use kestrel_store::LedgerView;
use kestrel_wallet::Ledger;

/// The wallet expects reads that can't fail. One that does gives nothing, and ends being synced.
pub struct Shown<'a> {
    ledger: LedgerView,
    certified: Option<BlockId>,
    genesis_height: u32,
    is_synced: &'a dyn Fn() -> bool,
    damaged: Cell<bool>,
}

impl<'a> Shown<'a> {
    /// `is_synced` is asked each time, in case the laptop has slept since the view was taken.
    pub fn new(ledger: LedgerView, genesis_height: u32, is_synced: &'a dyn Fn() -> bool) -> Self {
        Self { ledger, certified: None, genesis_height, is_synced, damaged: Cell::new(false) }
    }

    /// As [`Ledger::certified`].
    pub fn with_certified(self, certified: Option<BlockId>) -> Self {
        Self { certified, ..self }
    }

    pub fn is_damaged(&self) -> bool {
        self.damaged.get()
    }

    fn read<T: Default>(&self, result: Result<T, kestrel_store::Error>) -> T {
        result.inspect_err(|_| self.damaged.set(true)).unwrap_or_default()
    }
}

impl View for Shown<'_> {
    fn entry(&self, outpoint: &OutPoint) -> Option<Entry> {
        self.read(self.ledger.entry(outpoint))
    }

    fn genesis_height(&self) -> u32 {
        self.genesis_height
    }

    fn merkle_root(&self, height: u32) -> Option<TxMerkleNode> {
        self.header(height).map(|header| header.merkle_root)
    }
}

impl Ledger for Shown<'_> {
    fn block(&self) -> BlockId {
        self.ledger.block()
    }

    fn is_synced(&self) -> bool {
        !self.is_damaged() && (self.is_synced)()
    }

    fn certified(&self) -> Option<BlockId> {
        self.certified
    }

    fn header(&self, height: u32) -> Option<Header> {
        match self.ledger.chain().ancestor(height) {
            Some(recent) => Some(*recent.header()),
            None if height > self.block().height => None,
            None => self.read(self.ledger.header(height)),
        }
    }

    fn recent_chain(&self) -> Option<&Chain> {
        Some(self.ledger.chain())
    }

    fn ledger_hash(&self) -> Option<LedgerHash> {
        Some(self.ledger.ledger_hash())
    }

    fn touched_since(&self, earlier: LedgerHash) -> Option<Vec<OutPoint>> {
        self.read(self.ledger.touched_since(earlier))
    }

    fn entries_of(&self, owner: &Owner) -> Vec<(OutPoint, Entry)> {
        // No entry is empty. Most of a wallet's keys own nothing, and a balance takes no search.
        match self.read(self.ledger.balance(owner)) {
            Tokens::ZERO => Vec::new(),
            _ => self.read(self.ledger.entries_of(owner, None, usize::MAX)),
        }
    }
}
