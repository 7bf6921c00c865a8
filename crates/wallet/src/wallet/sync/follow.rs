//! Following the chain: reading blocks as the node applies them, and settling on the chain that it
//! shows. The two are apart because a node also applies blocks that it never comes to show.

use bitcoin::{Transaction, Txid};
use kestrel_chain::{BlockId, Bundle, Leaf, TokenBlock};
use kestrel_ledger::{Delta, SpendProof};

use crate::base::{Error, FINAL_DEPTH, Ledger, MAX_MORE_KEYS, Result, has_payload};
use crate::facts::{Moved, Seen};
use crate::keys::{Branch, Extent, Keychain, OutputKey};
use crate::storage::Record;
use crate::wallet::Wallet;

impl Wallet {
    /// Reads a block that the node has applied, on any branch. Blocks may be missed or repeated.
    /// Says whether it holds a transaction of the wallet's.
    ///
    /// A block that rests on a run's proof only tells what its transactions do, and otherwise counts
    /// as missed. The wallet never forgets that a transaction was mined, and the providers' ledger
    /// hashes say nothing of base coin, so for that it waits until the search has a Merkle branch.
    pub fn observe(&mut self, block: BlockId, data: impl Into<TokenBlock>, delta: &Delta) -> bool {
        let data = data.into();
        self.entries.expect_replay_of(block.height);
        let watched = self.keys.watched_extent();
        let mut relevant = self.learn_marked_transactions(&data);
        relevant.extend(self.known_plain_transactions(&data));
        let own = |entries: &[_]| self.keys.amounts(entries.iter().chain(&delta.transient));
        let (spent, created) = (own(&delta.spent), own(&delta.created));
        let has_news = !relevant.is_empty();
        for (txid, transaction) in relevant {
            let moved = Moved::of(&transaction, txid, &spent, &created);
            let detaches = transaction
                .input
                .iter()
                .map(|input| input.previous_output)
                .any(|from| !spent.contains_key(&from) && self.facts().may_hold_tokens(&from));
            let known = self.graph.txs[&txid].moved.as_ref();
            if data.rests_on_proof() && moved.spent.is_empty() && moved.created.is_empty() {
                // No ledger hash covers a transaction with no effect, so a false proof can repeat an old one.
                if known.is_some_and(|known| *known != moved) {
                    self.record(Record::Doubted { txid });
                }
            } else if known != Some(&moved) || self.provenance.is_suspect(txid) {
                if self.provenance.is_suspect(txid) {
                    self.record(Record::Replayed { txid });
                }
                self.record(Record::Moved { txid, moved });
            }
            if !self.graph.holds(block, txid) {
                // A search that passed this transaction has also passed whatever spent its outputs.
                self.search.repeat_from(block.height);
                let Some(bundle) = data.bundle() else { continue };
                let proof = detaches.then(|| SpendProof::new(block.height, bundle, &transaction));
                let time = data.header().time;
                self.record(Record::Mined { block, time, txid, proof: proof.flatten() });
            }
            self.keep_proof(block, txid, || {
                SpendProof::new(block.height, data.bundle()?, &transaction)
            });
        }
        if data.rests_on_proof() {
            return has_news;
        }
        let touched = spent.into_keys().chain(created.into_keys()).collect();
        let parent = data.header().prev_blockhash;
        self.entries.note_seen(block, Seen { parent, touched });
        if has_news {
            self.widen(watched);
            if self.graph.blocks[&block].placed {
                self.adopt(block, false);
            }
            self.restate_unsettled();
        }
        has_news
    }

    /// The wallet's marked transactions in a block, however far past its keys their payments lead.
    fn learn_marked_transactions(&mut self, data: &TokenBlock) -> Vec<(Txid, Transaction)> {
        loop {
            let (mut found, watched, derived) =
                (Vec::new(), self.keys.watched_extent(), self.keys.extent());
            for tx in data.marked() {
                if self.facts().concerns(tx) {
                    let transaction = tx.to_transaction();
                    self.learn(&transaction);
                    self.keys.reach_past(&transaction);
                    found.push((tx.txid(), transaction));
                }
            }
            self.widen(watched);
            if self.keys.extent() == derived {
                return found;
            }
        }
    }

    /// The plain transactions in a block that the wallet has already. A bundle proves every txid of its
    /// block, so these need no search: the wallet's own payments, and what a replaced block held.
    fn known_plain_transactions(&self, data: &TokenBlock) -> Vec<(Txid, Transaction)> {
        let leaves = data.bundle().into_iter().flat_map(Bundle::leaves);
        let bare = leaves.filter(|leaf| matches!(leaf, Leaf::Bare(_))).map(|leaf| leaf.txid());
        bare.filter_map(|txid| Some((txid, self.graph.txs.get(&txid)?.tx.clone()))).collect()
    }

    /// Records a mined transaction.
    pub(crate) fn learn(&mut self, transaction: &Transaction) {
        let txid = transaction.compute_txid();
        if !self.graph.txs.contains_key(&txid) {
            self.record(Record::Transaction { tx: transaction.clone(), made: None });
            self.link_version(txid);
            // Only now can it be told whose the inputs of its children are.
            for child in Vec::from_iter(self.graph.children(txid)) {
                if self.graph.txs[&child].block.is_some() {
                    self.forget_partial_reading(child);
                    self.note_unreplayed(child);
                }
            }
        }
    }

    /// Follows payments further past the ring, if the keys that were `watched` no longer reach.
    pub(crate) fn widen(&mut self, watched: Extent) {
        if self.keys.watched_extent() != watched {
            self.search.forget_above(self.search.front());
            self.derive();
        }
    }

    /// Derives the keys that the wallet lacks, and takes back all that it concluded without them.
    /// Only a wallet with far keys ever lacks any after its birth.
    pub(crate) fn derive(&mut self) {
        while self.add_keys(Keychain::missing) {}
    }

    /// Adds keys to each branch, and says whether there were any.
    pub(crate) fn add_keys(&mut self, more: impl Fn(&Keychain, Branch) -> Vec<OutputKey>) -> bool {
        let before = self.keys.extent();
        for branch in Branch::all() {
            let keys = more(&self.keys, branch);
            if !keys.is_empty() {
                self.record(Record::Derived { branch, keys });
            }
        }
        if self.keys.extent() == before {
            return false;
        }
        for known in self.graph.txs.values() {
            // Its block may have yet to be placed.
            self.keys.reach_past(&known.tx);
            if let Some(block) = known.block
                && self.keys.paid_by(&known.tx).any(|key| !before.covers(key))
            {
                self.search.repeat_from(block.height);
            }
        }
        self.recount_all();
        self.entries.void();
        true
    }

    /// Reads the chain's known transactions again, with the keys that the wallet has now. Sorting
    /// the coins once is far quicker than counting each transaction's in and out.
    pub(crate) fn recount_all(&mut self) {
        let (mut coins, mut paid) = (Vec::new(), Vec::new());
        for txid in self.graph.mined_between(0, u32::MAX) {
            paid.extend(self.keys.paid_by(&self.graph.txs[&txid].tx));
            self.forget_partial_reading(txid);
            coins.extend(self.graph.coins_of(txid, &self.keys));
        }
        paid.into_iter().for_each(|key| self.keys.mark_used(key));
        self.graph.coins = coins.into_iter().collect();
    }

    /// Drops what a replay told of a transaction, if that was before one of its keys was derived.
    fn forget_partial_reading(&mut self, txid: Txid) {
        let known = &self.graph.txs[&txid];
        if known.moved.is_some() && self.facts().was_read_in_part(known) {
            self.graph.txs[&txid].moved = None;
        }
    }

    /// Moves to the block that the node shows, if the node is synced. That may be an ancestor of the
    /// last one, as after a dissent. But only a chain with another block in its place takes a final
    /// transaction out of the history, so neither a rebuilt ledger nor stale providers can.
    pub fn follow(&mut self, ledger: &dyn Ledger) {
        self.postings.is_synced = ledger.is_synced();
        let shown = ledger.block();
        let tip = self.search.tip();
        self.followed.note_start(ledger, tip);
        // A ledger that is rebuilt comes back to the same block, by way of some that were missed.
        let is_current = self.entries.block() == Some(shown)
            && self.graph.unplaced().all(|block| ledger.contains(block) != Some(true));
        if !ledger.is_synced() {
            return;
        }
        if is_current {
            // A certificate may come long after its block.
            if self.follow_certificates(ledger, None) {
                self.restate_unsettled();
            }
            return;
        }
        let fork = self.fork_height(ledger);
        let has_forked = fork.is_some();
        let old_tip = fork.and(self.facts().history_block());
        let (fork, mut replaced) = (fork.or(self.search.step_back(shown)), Vec::new());
        if let Some((fork, from)) = fork.zip(tip) {
            self.record(Record::Reorganised { from, to: shown });
            replaced = self.unplace(ledger, fork);
        }
        self.set_aside(ledger, (!has_forked).then_some(&replaced));
        if fork.is_some() || tip.is_none_or(|tip| tip.height < shown.height) {
            self.search.move_to(ledger, fork);
            self.resend();
        }
        self.follow_certificates(ledger, fork);
        let has_seen_the_way = self.entries.changes_up_to(shown).is_some();
        let has_skipped = !has_seen_the_way || self.entries.block() != tip;
        self.followed.note_shown(ledger);
        if self.search.tip() != Some(shown) {
            self.keep_entries();
        }
        self.read_entries(ledger);
        if self.search.tip() == Some(shown) {
            // Blocks that are still placed above a fork show that the true fork is higher.
            let kept = self.graph.placed_above(0).next().map(|(block, _)| block.height);
            let listed =
                fork.or(tip.map(|tip| tip.height)).max(kept).unwrap_or(self.search.front());
            if has_skipped || self.search.horizon().is_some() {
                self.stay_on_old_chain(old_tip, replaced);
                self.hold_history(ledger, listed);
            }
            if has_skipped && tip != Some(shown) {
                self.search.skipped();
            }
            self.place_blocks(ledger);
            if has_skipped
                && (self.facts().lacks_old_transactions()
                    || self.reader().belies_ledger()
                    || self.reader().awaits_branches())
            {
                self.search.missed();
            }
            // A hold that ends here must have announced nothing.
            self.release_history();
        }
        self.restate_unsettled();
        let oldest = self.search.front().min(shown.height).saturating_sub(2 * FINAL_DEPTH);
        self.entries.forget_seen_below(oldest);
    }

    /// A step back is no fork, so the blocks that it has `left` may return until the chain has another in the
    /// place of one. `left` is None after a fork.
    fn set_aside(&mut self, ledger: &dyn Ledger, left: Option<&Vec<BlockId>>) {
        let mut blocks = left.map_or(Vec::new(), |left| [&self.graph.set_aside[..], left].concat());
        if blocks.iter().any(|&block| ledger.contains(block) == Some(false)) {
            blocks.clear();
        }
        blocks.retain(|&block| block.height > ledger.block().height);
        if blocks != self.graph.set_aside {
            self.record(Record::SetAside(blocks));
        }
    }

    /// Has the items between the old final height and the new one restated. Says whether there are any.
    fn follow_certificates(&mut self, ledger: &dyn Ledger, left_above: Option<u32>) -> bool {
        if self.search.tip() != Some(ledger.block()) {
            return false;
        }
        let before = self.facts().listed_final_height().unwrap_or(0);
        self.finality.follow(ledger, left_above);
        let now = self.facts().listed_final_height().unwrap_or(0);
        let changed = self.graph.mined_between(before.min(now), before.max(now));
        changed.iter().for_each(|&txid| self.unsettle(txid));
        !changed.is_empty()
    }

    /// Has the entries saved if they tell amounts that no replay did. The history needs them after a
    /// restart, and while the node shows a far lower block.
    pub(crate) fn keep_entries(&mut self) {
        if let Some(change) = self.search.tip().and_then(|tip| self.entries.unsaved(tip)) {
            self.record(Record::Held(change));
        }
    }

    /// Notes a mined transaction, in case it has a payload whose effect no replay has shown.
    pub(crate) fn note_unreplayed(&mut self, txid: Txid) {
        let known = &self.graph.txs[&txid];
        if known.moved.is_none() && has_payload(&known.tx) {
            self.entries.save_from_now_on();
        }
    }

    /// Gives the blocks that have left the chain.
    fn unplace(&mut self, ledger: &dyn Ledger, fork: u32) -> Vec<BlockId> {
        // The new chain may be shorter, so what was final just below the fork may not be now.
        let shaken = self.graph.placed_above(fork.saturating_sub(FINAL_DEPTH));
        for txid in shaken.flat_map(|(_, contents)| contents.txids.clone()).collect::<Vec<_>>() {
            self.unsettle(txid);
        }
        let above = self.graph.placed_above(fork).map(|(block, _)| block);
        let replaced = Vec::from_iter(above.filter(|&block| ledger.contains(block) != Some(true)));
        for &block in &replaced {
            self.record(Record::Placed { block, on_chain: false });
        }
        self.graph.reconsider_above(fork);
        self.memo.clear();
        for txid in self.graph.revive() {
            self.unsettle(txid);
        }
        replaced
    }

    /// Places the blocks that are on the chain, and brings every state up to date.
    pub(crate) fn settle(&mut self, ledger: &dyn Ledger) {
        self.place_blocks(ledger);
        self.restate_unsettled();
    }

    fn place_blocks(&mut self, ledger: &dyn Ledger) {
        self.endings.median_time = ledger.recent_chain().map_or(0, |chain| chain.median_time());
        for block in self.graph.sort_unplaced(|block| ledger.contains(block)) {
            self.record(Record::Placed { block, on_chain: true });
            self.adopt(block, false);
        }
    }

    /// Brings the copy of the wallet's entries to the ledger's block.
    pub(crate) fn read_entries(&mut self, ledger: &dyn Ledger) {
        if !self.entries.catch_up(ledger) {
            self.look_up_every_key(ledger);
        }
    }

    fn look_up_every_key(&mut self, ledger: &dyn Ledger) {
        loop {
            let (watched, mut entries, mut paid) = (self.keys.watched_extent(), vec![], vec![]);
            for (key, owner) in self.keys.owners() {
                let held = ledger.entries_of(&owner);
                paid.extend(held.first().map(|_| key));
                entries.extend(held);
            }
            paid.into_iter().for_each(|key| self.keys.mark_used(key));
            self.entries.replace(ledger.block(), entries);
            // An entry on a far key may lead to more keys, which voids the lookup.
            self.widen(watched);
            if self.entries.block().is_some() {
                return;
            }
        }
    }

    /// Adds `count` keys to each chain, for an owner who was paid further out than the wallet looks.
    /// Follow it with a rescan.
    pub fn look_further(&mut self, count: u32) -> Result<()> {
        if count > MAX_MORE_KEYS {
            return Err(Error::BadRequest(format!("add at most {MAX_MORE_KEYS} keys at a time")));
        }
        self.record(Record::LookedFurther);
        self.add_keys(|keys, branch| keys.further(branch, count));
        self.derive();
        Ok(())
    }
}
