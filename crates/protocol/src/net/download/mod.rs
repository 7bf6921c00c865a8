//! Fetches the bundles of the target's blocks from untrusted peers.
//!
//! The newest blocks move as slices, so that a relay passes on the first before it has the last.
//! Older ones move whole, as all do for a node that lags through its own slowness. Either way, a
//! request that a peer sits on is also put to another, and a peer that keeps doing so is replaced.

mod bundles;
mod patience;
mod slices;
mod stripes;
mod supplier;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_chain::{BlockId, Chain};

pub(crate) use self::slices::Spread;
use self::supplier::{Item, Request, Supplier};
use super::peer::Kind;
use crate::limits::{
    FAR_BEHIND_BLOCKS, FRESH_BLOCKS, MAX_STRIKES, POOL_BLOCKS, POOL_TIME, STARVED_AFTER,
};
use crate::sync::tree::blocks_after;
use crate::{Evidence, Job, Machine, Message, PeerId, Piece, Verdict};

pub(crate) struct Downloads {
    /// The newest blocks that move as slices, lowest first. Complete ones stay, to be announced.
    pub spreads: Vec<Spread>,
    /// Kept apart from the peers, which a relay has many more of, since every delivery visits them.
    pub suppliers: Vec<Supplier>,
    /// The lowest height that has not been asked for as a bundle.
    cursor: u32,
    /// Heights under the cursor to ask for again.
    again: BTreeSet<u32>,
    /// Bundles being checked, and how many copies of each.
    checking: BTreeMap<BlockId, u8>,
    /// Running means, which size the windows and the patience to the blocks and the line.
    bundle_bytes: usize,
    wait: Duration,
    /// When bytes of a bundle last came, if the line has proved to be full during this catch-up.
    busy_at: Option<Duration>,
    /// Since when blocks have been missing and none of their bytes has come.
    starved_since: Option<Duration>,
    /// Since when the ledger has lacked blocks of the target.
    behind_since: Option<Duration>,
    /// The worker holds displaced transactions until then, so slices can be thin.
    pool_until: Option<Duration>,
    pooled: Option<BlockId>,
}

impl Default for Downloads {
    fn default() -> Self {
        Self {
            spreads: Vec::new(),
            suppliers: Vec::new(),
            cursor: 0,
            again: BTreeSet::new(),
            checking: BTreeMap::new(),
            bundle_bytes: 100_000,
            wait: Duration::ZERO,
            busy_at: None,
            starved_since: None,
            behind_since: None,
            pool_until: None,
            pooled: None,
        }
    }
}

impl Downloads {
    pub fn spread(&mut self, block: BlockId) -> Option<&mut Spread> {
        self.spreads.iter_mut().find(|spread| spread.block.id() == block)
    }

    pub fn supplier(&self, id: PeerId) -> Option<&Supplier> {
        self.suppliers.iter().find(|supplier| supplier.id == id)
    }

    pub fn supplier_mut(&mut self, id: PeerId) -> Option<&mut Supplier> {
        self.suppliers.iter_mut().find(|supplier| supplier.id == id)
    }

    pub fn is_checking(&self) -> bool {
        !self.checking.is_empty() || self.spreads.iter().any(Spread::is_checking)
    }

    fn requests(&self) -> impl Iterator<Item = &Request> {
        self.suppliers.iter().flat_map(Supplier::requests)
    }
}

impl Machine {
    /// Blocks may be asked of this peer from now on. A provider asks only its own full node.
    pub(crate) fn enlist(&mut self, id: PeerId) {
        let Some(peer) = self.peers.get(&id) else { return };
        if peer.is_source() == self.signer.is_some() && self.downloads.supplier(id).is_none() {
            self.downloads.suppliers.push(Supplier::new(id, peer));
            // A full node sends no `Holds`, so nothing else would ask it for what its last link owed.
            self.alarms.download.ring();
        }
    }

    /// The target or the ledger has changed. Unless the target only `grew`, everything is
    /// looked at anew.
    pub(crate) fn retarget_downloads(&mut self, grew: bool) {
        self.alarms.download.ring();
        let (target, tree) = (&self.target, &self.tree);
        for supplier in &mut self.downloads.suppliers {
            supplier.measure_reach(target, tree);
            if !grew {
                supplier.cancel(&mut self.out, |request| !target.contains(request.block));
            }
        }
        let mut dropped = Vec::new();
        self.downloads.spreads.retain(|spread| {
            let block = spread.block.id();
            let is_here = self.replay.has(block);
            // A complete one that is not here was lost by the worker.
            let keep = target.contains(block)
                && match spread.is_complete() {
                    true => is_here && block.height + FRESH_BLOCKS > target.height(),
                    false => !is_here,
                };
            if !keep && !is_here {
                self.out.job(Job::Forget { block });
            }
            dropped.extend((!keep).then_some(block));
            keep
        });
        // A stripe that was asked for early has no deadline. Left open, it would pass for coming
        // if the block were ever needed again.
        self.withdraw(|request| dropped.contains(&request.block) && request.item != Item::Bundle);
        if !grew {
            self.downloads.cursor = 0;
            self.downloads.again.clear();
            self.fill_pool();
        }
    }

    /// In a reorganisation most transactions are mined again, and every node has them already.
    fn fill_pool(&mut self) {
        let tip = &self.replay.tip;
        let Some(fork) = self.replay.fork_height(&self.target) else { return };
        if fork < tip.height().min(self.target.height()) && self.downloads.pooled != Some(tip.id())
        {
            let blocks = blocks_after(tip, fork, POOL_BLOCKS).into_iter().map(Chain::id).collect();
            self.out.job(Job::Pool { blocks });
            self.downloads.pooled = Some(tip.id());
            self.downloads.pool_until = Some(self.out.now + POOL_TIME);
        }
    }

    pub(crate) fn forget_downloads(&mut self, id: PeerId) {
        let Downloads { suppliers, again, .. } = &mut self.downloads;
        for gone in suppliers.extract_if(.., |supplier| supplier.id == id) {
            again.extend(gone.requests().filter_map(Request::bundle_height));
            self.alarms.download.ring();
        }
    }

    /// Whether the ledger lacks history, and not just the newest few blocks.
    pub(crate) fn is_far_behind(&self) -> bool {
        self.target.height() > self.replay.tip.height() + FAR_BEHIND_BLOCKS
    }

    /// Since when the node has waited in vain for a block, or for any provider to sign it.
    pub(crate) fn stuck_since(&self) -> Option<Duration> {
        let signed =
            self.check.roster.credible_tips(self.out.now).any(|tip| tip.contains(self.target.id()));
        self.downloads.starved_since.or((!signed).then_some(self.check.target_grew_at()))
    }

    /// Whether nothing of the next block has come for long, from any peer.
    pub(crate) fn is_starved(&self) -> bool {
        self.downloads.starved_since.is_some_and(|since| self.out.now >= since + STARVED_AFTER)
    }

    pub(crate) fn on_holds(&mut self, id: PeerId, from: u32, to: BlockId) {
        // A leaf becomes a supplier by offering history.
        if self.peers.get(&id).is_some_and(|peer| peer.is_member()) {
            self.enlist(id);
        }
        let Some(supplier) = self.downloads.supplier_mut(id) else { return };
        supplier.holds = Some((from, to));
        supplier.measure_reach(&self.target, &self.tree);
        self.offer_history();
        if self.replay.tip != self.target {
            self.alarms.download.ring();
        }
    }

    /// A peer won't serve the `whole` bundle, or else its slices.
    pub(crate) fn on_refusal(&mut self, id: PeerId, block: BlockId, whole: bool) {
        let Some(supplier) = self.downloads.supplier_mut(id) else { return };
        let refused = supplier.refuse(block, whole);
        if refused.is_empty() {
            return;
        }
        let is_useless = supplier.kind == Kind::Source || supplier.strikes >= MAX_STRIKES;
        self.downloads.again.extend(refused.iter().filter_map(Request::bundle_height));
        self.alarms.download.ring();
        if is_useless {
            self.close(id);
        }
    }

    /// Books a reply against its request.
    fn take_delivery(&mut self, id: PeerId, block: BlockId, item: Item, is_last: bool) -> bool {
        let supplier = self.downloads.supplier_mut(id);
        let Some(wait) = supplier.and_then(|it| it.deliver(self.out.now, block, item, is_last))
        else {
            self.on_stray(id);
            return false;
        };
        self.downloads.wait = (self.downloads.wait * 7 + wait) / 8;
        self.alarms.download.ring();
        true
    }

    /// A reply that was never asked for expels its sender.
    fn on_stray(&mut self, id: PeerId) {
        if !self.downloads.supplier_mut(id).is_some_and(Supplier::excuse_stray) {
            self.expel(id);
        }
    }

    /// Withdraws requests that another peer has filled or taken over.
    fn withdraw(&mut self, filled: impl Fn(&Request) -> bool) {
        for supplier in self.downloads.suppliers.iter_mut().filter(|it| it.requests().any(&filled))
        {
            supplier.cancel(&mut self.out, &filled);
            if supplier.strikes > 1 {
                self.alarms.deliveries.ring();
            }
        }
    }

    pub(crate) fn on_checked(
        &mut self,
        from: PeerId,
        block: BlockId,
        piece: Piece,
        verdict: Verdict,
    ) {
        self.alarms.download.ring();
        match verdict {
            Verdict::Good { .. } => {
                self.downloads.starved_since = None;
                self.dialler.on_progress();
            }
            Verdict::Bad => self.convict(from, Evidence::BadContents { block }),
            Verdict::Unusable => {}
        }
        match piece {
            Piece::Bundle => self.on_bundle_checked(block, verdict),
            Piece::Outline => self.on_outline_checked(block, verdict),
            Piece::Slice(index, form) => self.on_slice_checked(block, index, form, verdict),
        }
    }

    /// The whole of a block's bundle is checked and with the worker.
    fn on_block_complete(&mut self, block: BlockId) {
        self.withdraw(|request| request.block == block);
        if self.target.contains(block) && !self.replay.tip.contains(block) {
            self.replay.held.insert(block);
            self.alarms.replay.ring();
        } else {
            self.out.job(Job::Forget { block });
        }
    }

    pub(crate) fn download(&mut self) {
        let (now, alarm) = (self.out.now, &mut self.alarms.download);
        if self.downloads.pool_until.take_if(|until| alarm.reached(now, *until)).is_some() {
            self.downloads.pooled = None;
            self.out.job(Job::Pool { blocks: Vec::new() });
        }

        let fork =
            self.replay.fork_height(&self.target).filter(|fork| *fork < self.target.height());
        let next = fork.and_then(|fork| self.target.ancestor(fork + 1));
        let is_missing = next.is_some_and(|next| !self.replay.has(next.id()));
        self.downloads.starved_since =
            is_missing.then(|| self.downloads.starved_since.unwrap_or(now));
        let Some(fork) = fork else {
            (self.downloads.behind_since, self.downloads.busy_at) = (None, None);
            return;
        };

        // Nobody is always asked first, and peers that have failed are asked last.
        let suppliers = &self.downloads.suppliers;
        let mut order: Vec<usize> = (0..suppliers.len()).collect();
        order.rotate_left(self.stats.blocks_applied as usize % suppliers.len().max(1));
        order.sort_by_key(|place| suppliers[*place].strikes);
        self.request_slices(fork, &order);
        self.request_bundles(fork, &order);
    }

    fn send_request(&mut self, place: usize, message: Message) {
        let supplier = &self.downloads.suppliers[place];
        let patience = if supplier.is_waited_for() { self.patience() } else { Duration::ZERO };
        self.alarms.deliveries.set(self.out.now + patience);
        self.out.send(supplier.id, message);
    }
}
