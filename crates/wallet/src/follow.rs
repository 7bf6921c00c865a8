//! Following the chain: reading blocks as the node applies them, and settling on the chain that it
//! shows. The two are apart because a node also applies blocks that it never comes to show.

use std::collections::BTreeSet;

use bitcoin::{BlockHash, OutPoint, Script, Transaction, Txid};
use kestrel_chain::{BlockId, Bundle, Header, Tx};
use kestrel_ledger::{Delta, Entry, Owner, SpendProof, Tokens, View};

use crate::Wallet;
use crate::graph::Moved;
use crate::limits::{FINAL_DEPTH, MAX_SEEN_BLOCKS};
use crate::record::Record;

/// The node's ledger and headers at the block that it shows.
pub trait Ledger: View {
    fn block(&self) -> BlockId;
    /// Whether the node confirms this block at this instant.
    fn is_synced(&self) -> bool;
    /// None above [`Ledger::block`], and below the first header that the node holds.
    fn header(&self, height: u32) -> Option<Header>;
    fn entries_of(&self, owner: &Owner) -> Vec<(OutPoint, Entry)>;

    fn hash_at(&self, height: u32) -> Option<BlockHash> {
        self.header(height).map(|header| header.block_hash())
    }

    /// None if the node has no header at that height.
    fn contains(&self, block: BlockId) -> Option<bool> {
        self.hash_at(block.height).map(|hash| hash == block.hash)
    }
}

/// A block whose bundle the wallet has read.
pub(crate) struct Seen {
    parent: BlockHash,
    /// The wallet's entries that it made or removed.
    touched: Vec<OutPoint>,
    /// How many keys the wallet had then.
    keys: usize,
    /// False once the wallet has learnt of keys or coins that it did not look for then.
    pub thorough: bool,
}

impl Wallet {
    /// Reads a block that the node has applied, on any branch. Blocks may be missed or repeated.
    /// Says whether it holds a transaction of the wallet's.
    pub fn observe(&mut self, block: BlockId, bundle: &Bundle, delta: &Delta) -> bool {
        let mut relevant = Vec::new();
        for tx in bundle.marked() {
            if self.concerns(tx) {
                let transaction = tx.to_transaction();
                self.learn(&transaction);
                relevant.push((tx.txid(), transaction));
            }
        }
        let own = |entries: &[_]| self.keys.amounts(entries.iter().chain(&delta.transient));
        let (spent, created) = (own(&delta.spent), own(&delta.created));
        let has_news = !relevant.is_empty();
        for (txid, transaction) in relevant {
            let moved = Moved::of(&transaction, txid, &spent, &created);
            let detaches = transaction
                .input
                .iter()
                .map(|input| input.previous_output)
                .any(|from| !spent.contains_key(&from) && self.may_hold_tokens(&from));
            if self.graph.txs[&txid].moved.as_ref() != Some(&moved) {
                self.record(Record::Moved { txid, moved });
            }
            if !self.graph.holds(block, txid) {
                let proof = detaches.then(|| SpendProof::new(block.height, bundle, &transaction));
                let time = bundle.header().time;
                self.search_again_from(block);
                self.record(Record::Mined { block, time, txid, proof: proof.flatten() });
            }
        }
        if has_news {
            // The block may be on the wallet's chain already, or have led to the key that a sale pays.
            self.restate_unsettled();
        }
        let touched = spent.into_keys().chain(created.into_keys()).collect();
        let parent = bundle.header().prev_blockhash;
        self.seen.insert(block, Seen { parent, touched, keys: self.keys.count(), thorough: true });
        if self.seen.len() > MAX_SEEN_BLOCKS {
            self.seen.pop_first();
        }
        has_news
    }

    /// Whether `block` and all of its ancestors above height `after` have been observed.
    fn has_seen(&self, after: u32, mut block: BlockId) -> bool {
        while block.height > after {
            let Some(seen) = self.seen.get(&block) else { return false };
            block = BlockId { height: block.height - 1, hash: seen.parent };
        }
        true
    }

    /// Whether the wallet was made here, and has handed out no address.
    fn is_unused(&self) -> bool {
        self.position.searched_from.is_none()
            && self.position.rescanning_from.is_none()
            && !self.keys.any_issued()
    }

    pub(crate) fn concerns(&self, tx: Tx<'_>) -> bool {
        tx.outputs().any(|(_, script)| self.keys.owner(Script::from_bytes(script)).is_some())
            || tx.inputs().map(|input| input.outpoint).any(|outpoint| {
                self.own_key(&outpoint).is_some() || self.graph.spenders(&outpoint).next().is_some()
            })
    }

    /// Records a mined transaction.
    pub(crate) fn learn(&mut self, transaction: &Transaction) {
        let txid = transaction.compute_txid();
        if !self.graph.txs.contains_key(&txid) {
            self.record(Record::Transaction { tx: transaction.clone(), made: None });
        }
        self.widen(txid);
    }

    /// Widens the watch past every key that a mined transaction pays.
    fn widen(&mut self, txid: Txid) {
        self.keys.mark_paid(&self.graph.txs[&txid].tx);
        while self.derive() {
            self.keys.mark_paid(&self.graph.txs[&txid].tx);
        }
    }

    /// Reads the chain's known transactions above height `after` and up to `last` again, with the
    /// keys that the wallet has now. One that was replayed ahead of the search may pay or spend keys
    /// that only the search has led to. Says whether that gave new keys or coins.
    pub(crate) fn reread(&mut self, after: u32, last: u32) -> bool {
        let before = (self.keys.count(), self.graph.coins.len());
        for txid in self.graph.mined_between(after, last) {
            self.widen(txid);
            self.graph.recount(txid, &self.keys);
            self.forget_partial_reading(txid);
        }
        before != (self.keys.count(), self.graph.coins.len())
    }

    /// The same for the whole chain at a start. Sorting the coins once is far quicker than
    /// counting each transaction's in and out.
    pub(crate) fn reread_all(&mut self) {
        let (keys, mut coins) = (self.keys.count(), Vec::new());
        for txid in self.graph.mined_between(0, u32::MAX) {
            self.widen(txid);
            self.forget_partial_reading(txid);
            coins.extend(self.graph.coins_of(txid, &self.keys));
        }
        self.graph.coins = coins.into_iter().collect();
        if self.keys.count() > keys {
            // An earlier transaction may pay one of the new keys.
            self.reread(0, u32::MAX);
        }
    }

    /// Drops what a replay told of a transaction, if that was before one of its keys was derived.
    fn forget_partial_reading(&mut self, txid: Txid) {
        let known = &self.graph.txs[&txid];
        let paid = known.tx.output.iter().filter_map(|to| self.keys.owner(&to.script_pubkey));
        let keys = paid.chain(known.spends().filter_map(|from| self.own_key(&from)));
        if known.moved.is_some() && !{ keys }.all(|key| known.moved_with.covers(key)) {
            self.graph.txs[&txid].moved = None;
        }
    }

    pub(crate) fn may_hold_tokens(&self, outpoint: &OutPoint) -> bool {
        self.entries.contains_key(outpoint)
            || self.own_key(outpoint).is_some_and(|key| !key.branch.is_coin())
            || self.graph.txs.get(&outpoint.txid).and_then(|parent| parent.created(outpoint.vout))
                > Some(Tokens::ZERO)
    }

    /// Moves to the block that the node shows. It does nothing unless the node is synced, and
    /// unconfirms a transaction only when that chain has another block in its place. So neither a
    /// rollback nor a rebuilt ledger touches the history.
    pub fn follow(&mut self, ledger: &dyn Ledger) {
        let shown = ledger.block();
        let tip = self.position.tip();
        // A ledger that is rebuilt comes back to the same block, by way of some that were missed.
        let is_current = self.entries_at == Some(shown)
            && self.entries_keys == self.keys.count()
            && self.unplaced.iter().all(|&block| ledger.contains(block) != Some(true));
        if !ledger.is_synced() || is_current {
            return;
        }
        let fork = self.position.fork_height(ledger);
        if let Some((fork, from)) = fork.zip(tip) {
            self.record(Record::Reorganised { from, to: shown });
            self.unplace(ledger, fork);
        }
        if fork.is_some() || tip.is_none_or(|tip| tip.height < shown.height) {
            self.position.move_to(ledger, fork);
            self.resend();
        }
        // Only at first: from then on a copy of the wallet may have handed out addresses.
        if self.is_original && tip.is_none() && self.is_unused() {
            self.position.scanned = shown.height;
        }
        self.read_entries(ledger);
        if self.position.tip() == Some(shown) {
            let read = fork.or(tip.map(|tip| tip.height)).unwrap_or(self.position.scanned);
            self.has_missed |= !self.has_seen(read, shown);
            self.settle(ledger);
        } else {
            self.restate_unsettled();
        }
        let oldest = self.position.scanned.min(shown.height).saturating_sub(2 * FINAL_DEPTH);
        self.seen.retain(|block, _| block.height >= oldest);
    }

    /// Whether the wallet is at the ledger's block. A node that shows a lower one may be on a fork
    /// that the trail is too sparse to tell, so nothing is placed or signed until it moves on.
    pub(crate) fn is_at(&self, ledger: &dyn Ledger) -> bool {
        self.entries_at == Some(ledger.block()) && self.has_entries_at_tip()
    }

    /// False after a start until the node is synced, and while it shows a lower block. The copy of
    /// the entries then says nothing about what is unspent at the history's block.
    pub(crate) fn has_entries_at_tip(&self) -> bool {
        self.entries_at.is_some() && self.entries_at == self.position.tip()
    }

    fn unplace(&mut self, ledger: &dyn Ledger, fork: u32) {
        // The new chain may be shorter, so what was final just below the fork may not be now.
        let shaken = self.graph.placed_above(fork.saturating_sub(FINAL_DEPTH));
        for txid in shaken.flat_map(|(_, contents)| contents.txids.clone()).collect::<Vec<_>>() {
            self.unsettle(txid);
        }
        let above: Vec<_> = self.graph.placed_above(fork).map(|(block, _)| block).collect();
        for block in above.into_iter().filter(|&block| ledger.contains(block) != Some(true)) {
            self.record(Record::Placed { block, on_chain: false });
        }
        let known = self.graph.blocks.iter().rev().take_while(|(block, _)| block.height > fork);
        self.unplaced
            .extend(known.filter(|(_, contents)| !contents.placed).map(|(block, _)| block));
        self.matched.clear();
        for txid in self.graph.revive() {
            self.unsettle(txid);
        }
    }

    /// Places the blocks that are on the chain, and brings every state up to date.
    pub(crate) fn settle(&mut self, ledger: &dyn Ledger) {
        let mut placed = Vec::new();
        for block in std::mem::take(&mut self.unplaced) {
            match ledger.contains(block) {
                Some(true) => placed.push(block),
                Some(false) => {}
                None => drop(self.unplaced.insert(block)),
            }
        }
        for block in placed {
            self.record(Record::Placed { block, on_chain: true });
            self.adopt(block, false);
        }
        self.graph.bury();
        self.restate_unsettled();
    }

    /// Brings the copy of the wallet's entries to the ledger's block.
    pub(crate) fn read_entries(&mut self, ledger: &dyn Ledger) {
        let (touched, covered) = self.changes_since_read(ledger.block()).unwrap_or_default();
        if covered == 0 {
            self.entries.clear();
        } else if covered < self.entries_keys {
            let newer = (covered..).map_while(|place| self.keys.nth(place));
            let doubtful: BTreeSet<_> = newer.map(|(_, owner)| owner).collect();
            self.entries.retain(|_, entry| !doubtful.contains(&entry.owner));
        }
        for outpoint in touched {
            match ledger.entry(&outpoint) {
                Some(entry) => self.entries.insert(outpoint, entry),
                None => self.entries.remove(&outpoint),
            };
        }
        (self.entries_at, self.entries_keys) = (Some(ledger.block()), covered);
        let mut found = Vec::new();
        while let Some((key, owner)) = self.keys.nth(self.entries_keys) {
            let entries = ledger.entries_of(&owner);
            if !entries.is_empty() && self.keys.mark_used(key) {
                self.derive();
            }
            found.extend(entries);
            self.entries_keys += 1;
        }
        if self.entries.is_empty() {
            self.entries = found.into_iter().collect();
        } else {
            self.entries.extend(found);
        }
    }

    /// The entries that differ between the copy's block and `block`, and for how many keys that
    /// list is whole. None unless the wallet has seen every block on the way.
    fn changes_since_read(&self, block: BlockId) -> Option<(Vec<OutPoint>, usize)> {
        let (mut touched, mut covered) = (Vec::new(), self.entries_keys);
        let mut ends = [self.entries_at?, block];
        while ends[0] != ends[1] {
            let higher = ends.iter_mut().max()?;
            let seen = self.seen.get(higher)?;
            touched.extend(&seen.touched);
            covered = covered.min(seen.keys);
            *higher = BlockId { height: higher.height.checked_sub(1)?, hash: seen.parent };
        }
        Some((touched, covered))
    }
}
