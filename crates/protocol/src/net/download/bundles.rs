//! History: whole bundles from many peers at once, a bounded way ahead of the ledger.

use bytes::Bytes;
use kestrel_chain::{BlockId, Chain};

use super::requests::Item;
use super::slices::Spread;
use crate::limits::{
    AHEAD_BLOCKS, AHEAD_BYTES, BUNDLE_WINDOW, BUNDLE_WINDOW_BYTES, FRESH_BLOCKS, MAX_BUNDLE_BYTES,
};
use crate::net::peer::Kind;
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
    fn reclaim(&mut self, height: u32, suppliers: &[PeerId]) {
        let Some(block) = self.wanted_whole(height) else { return };
        let mut requests = suppliers.iter().flat_map(|id| self.peers[id].download.requests());
        let is_asked =
            requests.any(|request| (request.block, request.item) == (block, Item::Bundle));
        if height < self.downloads.cursor && !is_asked {
            self.downloads.again.insert(height);
        }
    }

    /// The next block to ask of this peer: one that another peer failed with, or a new one.
    fn next_bundle(&mut self, id: PeerId, fork: u32) -> Option<BlockId> {
        let peer = &self.peers[&id];
        let covers = |height: u32| peer.is_source() || peer.download.covers(height);
        let is_asked = |height: u32| {
            let mut requests = peer.download.requests().filter(|r| r.item == Item::Bundle);
            requests.any(|r| r.block.height == height && self.target.contains(r.block))
        };
        // In a storm every peer is slow, and asking them all would only double the load.
        let is_prompt = peer.download.strikes == 0 && !peer.download.requests().any(|r| r.overdue);
        let may_retry = is_prompt || !peer.download.is_busy();
        while let Some(height) =
            self.downloads.again.iter().copied().find(|&h| may_retry && covers(h) && !is_asked(h))
        {
            self.downloads.again.remove(&height);
            if let Some(block) = self.wanted_whole(height) {
                if is_prompt {
                    self.withdraw(|request| request.block == block && request.overdue);
                }
                return Some(block);
            }
        }
        let ahead = (AHEAD_BYTES / self.downloads.bundle_bytes).min(AHEAD_BLOCKS) as u32;
        let last = self.target.height().min(fork.saturating_add(ahead));
        self.downloads.cursor = self.downloads.cursor.max(fork + 1);
        while self.downloads.cursor <= last {
            let height = self.downloads.cursor;
            let wanted = self.wanted_whole(height).filter(|_| !is_asked(height));
            if wanted.is_some() && !covers(height) {
                return None;
            }
            self.downloads.cursor += 1;
            if wanted.is_some() {
                return wanted;
            }
        }
        None
    }

    pub(super) fn request_bundles(&mut self, fork: u32, suppliers: &[PeerId]) {
        self.reclaim(fork + 1, suppliers);
        let mut rooms: Vec<(PeerId, usize)> = suppliers
            .iter()
            .map(|id| {
                let peer = &self.peers[id];
                let bytes = BUNDLE_WINDOW_BYTES * if peer.kind == Kind::Relay { 1 } else { 3 };
                let window = match peer.download.strikes {
                    0 => (bytes / self.downloads.bundle_bytes)
                        .clamp(*BUNDLE_WINDOW.start(), *BUNDLE_WINDOW.end()),
                    _ => 1,
                };
                let asked = peer.download.requests().filter(|r| r.item == Item::Bundle).count();
                (*id, window.saturating_sub(asked))
            })
            .collect();
        let waited = self.out.now - *self.downloads.behind_since.get_or_insert(self.out.now);
        let waited_ms = u32::try_from(waited.as_millis()).unwrap_or(u32::MAX);
        // One at a time in turn, so that the blocks needed first come in parallel.
        while !rooms.is_empty() {
            rooms.retain_mut(|(id, room)| {
                let Some(block) = (*room > 0).then(|| self.next_bundle(*id, fork)).flatten() else {
                    return false;
                };
                *room -= 1;
                self.peers
                    .entry(*id)
                    .and_modify(|peer| peer.download.ask(self.out.now, block, Item::Bundle));
                self.note_request(*id, Message::GetBundle { block, waited_ms });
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
        let Some(download) = self.peers.get_mut(&id).map(|peer| &mut peer.download) else { return };
        if part == 0 {
            download.parts.clear();
        }
        // The rest of a bundle that was cancelled, and has been asked for again since.
        if usize::from(part) != download.parts.len() {
            return if download.excuse_stray() {
            } else {
                self.expel(id)
            };
        }
        let total = bytes.len() + download.parts.iter().map(Bytes::len).sum::<usize>();
        if part >= parts || total > MAX_BUNDLE_BYTES {
            return self.convict(id, Evidence::BadContents { block });
        }
        if !self.take_delivery(id, block, Item::Bundle, part + 1 == parts) {
            return;
        }
        let Some(download) = self.peers.get_mut(&id).map(|peer| &mut peer.download) else { return };
        download.parts.push(bytes);
        if part + 1 < parts {
            return;
        }
        let parts = std::mem::take(&mut download.parts);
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
        let spread = Spread::complete(chain.clone(), slices, self.announce_soon());
        self.add_spread(spread);
    }
}
