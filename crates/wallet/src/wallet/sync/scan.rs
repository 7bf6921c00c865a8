//! The wallet's side of a search: what it watches for, and what it makes of proofs.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bitcoin::{Script, Txid};
use kestrel_chain::{BlockId, Header, Tx};
use kestrel_index::Fingerprint;
use kestrel_messages::proofs::Proofs;
use kestrel_search::{Claim, Muster, OlderFindings, Say, Search, Subject, Unsaved};

use crate::base::{
    FALLBACK_FEE_KVB, Ledger, MAX_SIGNING_LAG_BLOCKS, MAX_STAKE_PROOF_BYTES, ProviderKey,
};
use crate::keys::Extent;
use crate::storage::Record;
use crate::wallet::Wallet;

impl Wallet {
    /// Searches the chain again, from `from_height` on. The history loses nothing by it.
    pub fn rescan(&mut self, from_height: u32) {
        self.search.rescan(from_height.max(self.network.genesis_height));
        if from_height <= self.network.genesis_height {
            self.search.forget_older_above(0);
            self.repeat_older(self.older.for_rescan());
        }
    }

    /// Has every provider searched again over the blocks before the genesis.
    fn repeat_older(&mut self, kept: OlderFindings) {
        if self.older != kept {
            self.record(Record::SearchedOlder(kept));
        }
    }

    /// Searches again if the search has ended without the transaction of an entry outside the rings,
    /// since it may have passed that block before it watched that key.
    fn search_for_far_entries(&mut self) {
        let (watched, coverage) = (self.keys.watched_extent(), self.facts().coverage());
        if self.keys.searched_anew_for != watched
            && coverage.lag() == 0
            && self.facts().has_entries_at_tip()
            && self.facts().lacks_far_parent()
        {
            self.keys.searched_anew_for = watched;
            self.rescan_all();
        }
    }

    /// Searches every block that can hold something of the wallet's again.
    pub(crate) fn rescan_all(&mut self) {
        self.rescan(self.search.start(self.network.genesis_height) + 1);
    }

    /// A height up to which the ledger's chain is the wallet's, if the two have parted.
    pub(crate) fn fork_height(&self, ledger: &dyn Ledger) -> Option<u32> {
        let height = ledger.block().height;
        let placed = self.graph.placed_above(0).map(|(block, _)| block);
        let placed = placed.filter(|block| block.height <= height).take(1);
        let ancestor = self.followed.ancestor_of(self.search.tip()?, height);
        self.search.fork_height(ledger, ancestor.into_iter().chain(placed))
    }

    /// Has the next save write how far the search has come, even if nothing else has changed.
    pub fn keep_place(&mut self) {
        self.record_search(true);
    }

    /// Adds the search's progress to the next write.
    pub(crate) fn record_search(&mut self, is_writing: bool) {
        let Unsaved { position, work, findings, completeness, searched, sure } =
            self.search.unsaved(is_writing);
        let records = [
            position.map(Record::Followed),
            work.map(|work| Record::Weighed(work.to_le_bytes())),
            findings.map(Record::Reviewed),
            completeness.map(Record::Completed),
            searched.map(Record::Searched),
            sure.map(Record::Sure),
        ];
        records.into_iter().flatten().for_each(|record| self.record(record));
    }

    /// Whether a transaction has detached tokens, and the wallet lacks the evidence to recover them.
    fn lacks_proof(&self, block: BlockId, txid: Txid) -> bool {
        // An entry that a recovery has moved comes back if the recovery's block is replaced.
        let is_plain = !self.facts().is_transfer(txid);
        let detaches = |from| {
            self.entries.contains_key(&from) || is_plain && self.facts().may_hold_tokens(&from)
        };
        self.graph.detachment(block, txid).is_none() && self.graph.txs[&txid].spends().any(detaches)
    }

    /// Takes in some of a block's transactions.
    /// None if a proof fails or the block has left the chain.
    pub fn found(&mut self, ledger: &dyn Ledger, block: BlockId, proofs: Proofs) -> Option<()> {
        let header =
            ledger.header(block.height).filter(|header| header.block_hash() == block.hash)?;
        self.take_proofs(ledger, block, &header, proofs)
    }

    /// `header` is the block's, and is known to be on the chain.
    fn take_proofs(
        &mut self,
        ledger: &dyn Ledger,
        block: BlockId,
        header: &Header,
        proofs: Proofs,
    ) -> Option<()> {
        self.facts().is_at(ledger).then_some(())?;
        let is_older = block.height < self.network.genesis_height;
        let mut proven = proofs.verify(header)?;
        proven.sort_by_key(|(_, proof)| proof.position);
        let (mut news, watched) = (false, self.keys.watched_extent());
        // Other nodes can't check a proof from before the genesis.
        let can_vouch = !is_older
            && proofs.coinbase.as_ref().is_some_and(|it| it.bytes() <= MAX_STAKE_PROOF_BYTES);
        for (tx, inclusion) in proven {
            let (txid, transaction) = (tx.txid(), tx.to_transaction());
            let is_held = self.graph.holds(block, txid);
            if !is_held && !self.facts().concerns(tx) {
                continue;
            }
            self.learn(&transaction);
            let detached = self.lacks_proof(block, txid);
            let proof = || proofs.single(block.height, inclusion);
            self.keep_proof(block, txid, || can_vouch.then(proof)?);
            if is_held && !detached {
                continue;
            }
            // All but far keys are looked for in every block, so no honest provider passes them.
            if !is_held
                && !is_older
                && self.keys.paid_by(&transaction).any(|key| !self.keys.is_far(key))
            {
                self.search.found_payment(block.height);
            }
            let proof = detached.then(proof).flatten();
            self.record(Record::Mined { block, time: header.time, txid, proof });
            news = true;
        }
        if news {
            let below = block.height.saturating_sub(1);
            match is_older {
                true => self.place_older(block, watched),
                false => self.search.found_news(block.height),
            }
            self.widen(watched);
            self.read_entries(ledger);
            self.settle(ledger);
            self.adopt_searched(self.search.front().min(below), block.height);
            self.restate();
        }
        Some(())
    }

    /// Places a block from before the genesis that has brought news. No provider has been asked yet what
    /// became of its coins, nor about keys beyond those that were `watched`.
    fn place_older(&mut self, block: BlockId, watched: Extent) {
        if !self.graph.blocks[&block].placed {
            self.record(Record::Placed { block, on_chain: true });
        }
        let has_more_keys = self.keys.watched_extent() != watched;
        self.search.forget_older_above(if has_more_keys { 0 } else { block.height - 1 });
        self.repeat_older(OlderFindings::default());
        if has_more_keys || self.graph.coins.values().any(|coin| coin.height == block.height) {
            self.search.repeat_from(self.network.genesis_height);
        }
    }

    /// Concludes with a [`Muster`] whose witnesses are the `awaited`.
    pub fn conclude(
        &mut self,
        providers: &[ProviderKey],
        blamed: &[ProviderKey],
        awaited: &[ProviderKey],
        overdue: u32,
    ) -> Option<u32> {
        let present = awaited.iter().filter(|key| !blamed.contains(key));
        let witnesses = &present.map(|key| (*key, Say::All)).collect();
        self.conclude_with(&Muster { providers, blamed, awaited, overdue, witnesses })
    }

    /// The height that the search is about to reach, which makes every figure whole. None if it is
    /// there, or has so far to go that no reader should wait. A history of a replaced chain is always
    /// worth the wait.
    pub fn nearly_searched(&self) -> Option<u32> {
        let coverage = self.facts().coverage();
        let is_near = (1..=MAX_SIGNING_LAG_BLOCKS).contains(&coverage.lag())
            || self.search.old_chain().is_some();
        coverage.tip.filter(|_| is_near && !coverage.is_rescanning)
    }

    /// The height that the search must reach before the wallet signs again after an absence. None
    /// if it is there, or if the wait is for a restore or a rescan.
    pub fn signs_from(&self) -> Option<u32> {
        let coverage = self.facts().coverage();
        (coverage.is_far_behind() && !coverage.is_rescanning).then(|| coverage.needed_to_sign())
    }

    /// Whether the wallet waits for something that a search could find or tell, or is falling behind.
    pub fn is_expecting(&self) -> bool {
        let coverage = self.facts().coverage();
        coverage.is_far_behind()
            || coverage.lag() > MAX_SIGNING_LAG_BLOCKS / 2
            || self.graph.placed_above(coverage.seen).next().is_some()
            || !self.graph.pending().is_empty()
    }

    /// Notes a provider's estimate, in base units for 1,000 virtual bytes, or that it has none.
    pub fn estimated(&mut self, provider: ProviderKey, rate: impl Into<Option<u64>>) {
        self.fee_rates.insert(provider, rate.into().unwrap_or(FALLBACK_FEE_KVB));
    }

    pub fn scanned(&self) -> u32 {
        self.facts().scanned()
    }
}

impl Subject for Wallet {
    fn progress(&self) -> &Search {
        &self.search
    }

    fn progress_mut(&mut self) -> &mut Search {
        &mut self.search
    }

    fn is_at(&self, ledger: &dyn Ledger) -> bool {
        self.facts().is_at(ledger)
    }

    fn is_expecting(&self) -> bool {
        Wallet::is_expecting(self)
    }

    fn rescan(&mut self, from_height: u32) {
        Wallet::rescan(self, from_height)
    }

    fn older(&self) -> Option<(Range<u32>, &OlderFindings)> {
        Some((self.facts().older_blocks()?, &self.older))
    }

    fn note_older(&mut self, findings: OlderFindings) {
        let is_newly_whole = findings.is_whole() && !self.older.is_whole();
        self.record(Record::SearchedOlder(findings));
        if is_newly_whole {
            // Only now can it be told whose the inputs with unknown parents are.
            self.adopt_searched(0, self.search.front());
        }
    }

    fn holds_older_coin(&self) -> bool {
        let older = self.graph.mined_between(0, self.network.genesis_height - 1);
        let mut outputs = older.into_iter().flat_map(|txid| self.graph.txs[&txid].outpoints(txid));
        outputs.any(|output| self.graph.coins.contains_key(&output))
    }

    fn found_under(
        &mut self,
        ledger: &dyn Ledger,
        (height, header): (u32, &Header),
        proofs: Proofs,
    ) -> Option<()> {
        self.take_proofs(ledger, BlockId { height, hash: header.block_hash() }, header, proofs)
    }

    fn claim(&self, script: &Script) -> Option<Claim> {
        let key = self.keys.owner(script)?;
        Some(if self.keys.is_far(key) { Claim::Far } else { Claim::Ring })
    }

    fn holds(&self, block: BlockId, txid: Txid) -> bool {
        self.graph.holds(block, txid)
    }

    fn enrol(&mut self, roster: Vec<ProviderKey>) {
        if let Some(roster) = self.search.enrol(roster, self.network.genesis_height) {
            self.record(Record::Enrolled(roster));
        }
    }

    fn passed(&mut self, provider: ProviderKey, height: u32) {
        let (before, front) = (self.search.cursor(&provider), self.search.front());
        self.search.passed(provider, height);
        if before < front {
            // This provider may have shown more of what led up to those blocks than the others did.
            self.adopt_searched(before, height.min(front));
            self.restate();
        }
    }

    fn watched_scripts(&self) -> Vec<Fingerprint> {
        self.keys.searched(self.search.is_looking_back()).to_vec()
    }

    fn watched_deposits(&self) -> Arc<[Fingerprint]> {
        self.keys.deposit_scripts.clone()
    }

    fn watched_spends(&self, is_placed: bool) -> Vec<(u32, Fingerprint)> {
        let coins = self.graph.coins.iter().map(|(outpoint, coin)| (coin.height, *outpoint));
        let open = self.graph.open.iter().map(|txid| (*txid, &self.graph.txs[txid]));
        let open = open.filter(|(_, known)| is_placed || known.made.is_some() || known.was_mined);
        let needed = open.flat_map(|(txid, known)| known.needs(txid));
        let needed = needed.map(|(from, _)| (self.network.genesis_height, from));
        coins.chain(needed).map(|(from, outpoint)| (from, Fingerprint::spend(&outpoint))).collect()
    }

    fn fingerprints_at(&self, height: u32) -> BTreeMap<Txid, Vec<Fingerprint>> {
        let mut known = BTreeMap::new();
        for block in self.graph.placed_between(height.saturating_sub(1), height) {
            let txids = self.graph.blocks[&block].txids.iter();
            for &txid in txids.filter(|&&txid| !self.lacks_proof(block, txid)) {
                let bytes = Tx::strip(&self.graph.txs[&txid].tx);
                known.extend(Tx::parse(&bytes).map(|tx| (txid, Fingerprint::of(tx))));
            }
        }
        known
    }

    fn conclude_with(&mut self, muster: &Muster) -> Option<u32> {
        let (before, sure) = (self.search.front(), self.facts().coverage().sure);
        let lost_below = self.search.lost_below();
        let lead = self.search.advance(muster);
        if self.search.lost_below() != lost_below {
            self.search.known_before_loss = self.graph.txs.len();
            // What providers have refused so far must be judged again in this light.
            self.resend();
        }
        self.search.complete(muster.witnesses);
        self.adopt_searched(before, self.search.front());
        // Only now can it be told whose the inputs in these blocks are.
        self.adopt_searched(sure, self.facts().coverage().sure.min(before));
        self.release_history();
        self.search_for_far_entries();
        self.review();
        self.restate();
        lead
    }
}
