//! History: whole bundles from many peers at once, a bounded way ahead of the ledger.

use std::ops::RangeInclusive;

use bytes::Bytes;
use kestrel_chain::{BlockId, Chain};

use super::Downloads;
use super::slices::Spread;
use super::supplier::Item;
use crate::limits::{AHEAD_BLOCKS, AHEAD_BYTES, FRESH_BLOCKS, MAX_BUNDLE_BYTES, SLOW_AHEAD_BYTES};
use crate::{Evidence, Job, Machine, Message, PeerId, Verdict};

impl Downloads {
    /// Whether the block's whole bundle is being checked, or a peer owes it and is not overdue.
    pub(super) fn is_coming_whole(&self, block: BlockId) -> bool {
        self.checking.contains_key(&block)
            || self.requests().any(|r| (r.block, r.item) == (block, Item::Bundle) && !r.overdue)
    }
}

impl Machine {
    /// The target's block at this height, unless it is here or on its way.
    fn wanted_whole(&self, height: u32) -> Option<BlockId> {
        let block = self.target.ancestor(height).map(Chain::id)?;
        let in_hand = self.replay.has(block)
            || self.downloads.spreads.iter().any(|spread| spread.block.id() == block)
            || self.downloads.is_coming_whole(block);
        (!in_hand).then_some(block)
    }

    /// The cursor passes each height once. Whatever became of that request, the block that the
    /// ledger waits for must not be left with nobody asked.
    fn reclaim(&mut self, height: u32) {
        if height < self.downloads.cursor && self.wanted_whole(height).is_some() {
            self.downloads.again.insert(height);
        }
    }

    /// The lowest block at these heights that another supplier has failed with, if this one holds it.
    fn take_over(&mut self, place: usize, heights: &RangeInclusive<u32>) -> Option<BlockId> {
        let supplier = &self.downloads.suppliers[place];
        // In a storm every peer is slow, and asking them all would only double the load.
        let is_prompt = supplier.strikes == 0 && !supplier.requests().any(|r| r.overdue);
        if !is_prompt && supplier.is_busy() {
            return None;
        }
        let may_take = |height: &u32| supplier.covers(*height) && !supplier.owes(*height);
        while let Some(height) =
            self.downloads.again.range(..=heights.end()).copied().find(may_take)
        {
            self.downloads.again.remove(&height);
            let Some(block) = self.wanted_whole(height) else { continue };
            // A bundle that has begun to come is left to race. Moved each time, it might never end.
            if is_prompt {
                self.withdraw(|request| request.block == block && !request.is_begun);
            }
            return Some(block);
        }
        None
    }

    /// The lowest block at these heights that nobody has been asked for, if this supplier holds it.
    /// Nothing else moves the cursor on.
    fn take_unasked(&mut self, place: usize, heights: &RangeInclusive<u32>) -> Option<BlockId> {
        let supplier = &self.downloads.suppliers[place];
        for height in self.downloads.cursor.max(*heights.start())..=*heights.end() {
            let wanted = self.wanted_whole(height);
            if wanted.is_some() && (!supplier.covers(height) || supplier.owes(height)) {
                break;
            }
            self.downloads.cursor = height + 1;
            if wanted.is_some() {
                return wanted;
            }
        }
        None
    }

    pub(super) fn request_bundles(&mut self, fork: u32, order: &[usize]) {
        let waited = self.out.now - *self.downloads.behind_since.get_or_insert(self.out.now);
        let waited_ms = u32::try_from(waited.as_millis()).unwrap_or(u32::MAX);
        let ahead = if self.out.lateness.is_chronic() { SLOW_AHEAD_BYTES } else { AHEAD_BYTES };
        let ahead = (ahead / self.downloads.bundle_bytes).clamp(1, AHEAD_BLOCKS) as u32;
        let heights = fork + 1..=self.target.height().min(fork.saturating_add(ahead));
        self.reclaim(fork + 1);
        if self.downloads.cursor > *heights.end() && self.downloads.again.is_empty() {
            return;
        }
        let mut open = order.to_vec();
        // One at a time in turn, so that the blocks needed first come in parallel.
        while !open.is_empty() {
            open.retain(|&place| {
                if self.downloads.suppliers[place].bundle_room(self.downloads.bundle_bytes) == 0 {
                    return false;
                }
                let next =
                    self.take_over(place, &heights).or_else(|| self.take_unasked(place, &heights));
                let Some(block) = next else { return false };
                self.downloads.suppliers[place].ask(self.out.now, block, Item::Bundle);
                self.send_request(place, Message::GetBundle { block, waited_ms });
                true
            });
        }
    }

    pub(crate) fn on_bundle(
        &mut self,
        id: PeerId,
        block: BlockId,
        part: u8,
        parts: u8,
        bytes: Bytes,
    ) {
        self.watch_line(id, block);
        let Some(supplier) = self.downloads.supplier_mut(id) else { return self.expel(id) };
        if part == 0 {
            supplier.drop_parts();
        }
        // The rest of a bundle that was cancelled, and has been asked for again since.
        if usize::from(part) != supplier.parts_of(block) {
            return self.on_stray(id);
        }
        let total = bytes.len() + supplier.parts.iter().map(Bytes::len).sum::<usize>();
        if part >= parts || total > MAX_BUNDLE_BYTES {
            return self.convict(id, Evidence::BadContents { block });
        }
        if !self.take_delivery(id, block, Item::Bundle, part + 1 == parts) {
            return;
        }
        let Some(supplier) = self.downloads.supplier_mut(id) else { return };
        supplier.parts.push(bytes);
        if part + 1 < parts {
            // It may have been overdue, and a trickle still is.
            return self.alarms.deliveries.ring();
        }
        let parts = std::mem::take(&mut supplier.parts);
        self.payback.on_fetched(total);
        self.downloads.bundle_bytes = (self.downloads.bundle_bytes * 3 + total).div_ceil(4);
        if let Some(chain) = self.tree.find(block) {
            *self.downloads.checking.entry(block).or_default() += 1;
            self.out.job(Job::CheckBundle { from: id, block: chain.clone(), parts });
        }
    }

    pub(super) fn on_bundle_checked(&mut self, block: BlockId, verdict: Verdict) {
        self.downloads.checking.retain(|checked, copies| {
            *copies -= u8::from(*checked == block);
            *copies > 0
        });
        let Verdict::Good { slices } = verdict else {
            self.downloads.again.insert(block.height);
            return;
        };
        let is_fresh =
            block.height + FRESH_BLOCKS > self.target.height() && !self.replay.has(block);
        self.on_block_complete(block);
        let Some(chain) =
            self.target.ancestor(block.height).filter(|chain| is_fresh && chain.id() == block)
        else {
            return;
        };
        let spread = Spread::complete(chain.clone(), slices, self.announce_soon(), self.out.now);
        self.add_spread(spread);
    }
}
