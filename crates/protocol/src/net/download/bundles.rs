//! History: whole bundles from many peers at once, a bounded way ahead of the ledger.

use bytes::Bytes;
use kestrel_chain::{BlockId, Chain};

use super::Downloads;
use super::slices::Spread;
use super::supplier::Item;
use crate::limits::{AHEAD_BLOCKS, AHEAD_BYTES, FRESH_BLOCKS, MAX_BUNDLE_BYTES};
use crate::{Evidence, Job, Machine, Message, PeerId, Verdict};

impl Machine {
    /// The target's block at this height, unless it is here, being checked, or coming as slices.
    fn wanted_whole(&self, height: u32) -> Option<BlockId> {
        let block = self.target.ancestor(height).map(Chain::id)?;
        let in_hand = self.replay.has(block)
            || self.downloads.checking.contains_key(&block)
            || self.downloads.spreads.iter().any(|spread| spread.block.id() == block);
        (!in_hand).then_some(block)
    }

    /// The cursor passes each height once. Whatever became of that request, the block that the
    /// ledger waits for must not be left with nobody asked.
    fn reclaim(&mut self, height: u32) {
        let Some(block) = self.wanted_whole(height) else { return };
        let is_asked =
            self.downloads.requests().any(|r| (r.block, r.item) == (block, Item::Bundle));
        if height < self.downloads.cursor && !is_asked {
            self.downloads.again.insert(height);
        }
    }

    /// Moves the cursor to the lowest block up to `last` that nobody has been asked for.
    fn next_unasked(&mut self, last: u32) -> Option<BlockId> {
        while self.downloads.cursor <= last {
            let wanted = self.wanted_whole(self.downloads.cursor);
            if wanted.is_some() {
                return wanted;
            }
            self.downloads.cursor += 1;
        }
        None
    }

    /// The next block to ask of this supplier: one that another failed with, or a new one.
    fn next_bundle(&mut self, place: usize, last: u32) -> Option<BlockId> {
        let supplier = &self.downloads.suppliers[place];
        // In a storm every peer is slow, and asking them all would only double the load.
        let is_prompt = supplier.strikes == 0 && !supplier.requests().any(|r| r.overdue);
        if is_prompt || !supplier.is_busy() {
            let may_take = |height: &u32| supplier.covers(*height) && !supplier.owes(*height);
            while let Some(height) = self.downloads.again.iter().copied().find(may_take) {
                self.downloads.again.remove(&height);
                if let Some(block) = self.wanted_whole(height) {
                    if is_prompt {
                        self.withdraw(|request| request.block == block && request.overdue);
                    }
                    return Some(block);
                }
            }
        }
        while self.downloads.suppliers[place].covers(self.downloads.cursor) {
            let block = self.next_unasked(last)?;
            let supplier = &self.downloads.suppliers[place];
            if !supplier.covers(block.height) {
                break;
            }
            self.downloads.cursor += 1;
            if !supplier.owes(block.height) {
                return Some(block);
            }
        }
        None
    }

    pub(super) fn request_bundles(&mut self, fork: u32, order: &[usize]) {
        let waited = self.out.now - *self.downloads.behind_since.get_or_insert(self.out.now);
        let waited_ms = u32::try_from(waited.as_millis()).unwrap_or(u32::MAX);
        let ahead = (AHEAD_BYTES / self.downloads.bundle_bytes).min(AHEAD_BLOCKS) as u32;
        let last = self.target.height().min(fork.saturating_add(ahead));
        self.downloads.cursor = self.downloads.cursor.max(fork + 1);
        self.reclaim(fork + 1);
        if self.next_unasked(last).is_none() && self.downloads.again.is_empty() {
            return;
        }
        let has_room =
            |it: &Downloads, place: usize| it.suppliers[place].bundle_room(it.bundle_bytes) > 0;
        let mut open = order.to_vec();
        open.retain(|&place| has_room(&self.downloads, place));
        // One at a time in turn, so that the blocks needed first come in parallel.
        while !open.is_empty() {
            open.retain(|&place| {
                let Some(block) = self.next_bundle(place, last) else { return false };
                self.downloads.suppliers[place].ask(self.out.now, block, Item::Bundle);
                self.send_request(place, Message::GetBundle { block, waited_ms });
                self.next_unasked(last);
                has_room(&self.downloads, place)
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
        let Some(supplier) = self.downloads.supplier_mut(id) else { return self.expel(id) };
        if part == 0 {
            supplier.parts.clear();
        }
        // The rest of a bundle that was cancelled, and has been asked for again since.
        if usize::from(part) != supplier.parts.len() {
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
            return;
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
