//! Takes each block's bundle from three providers, and goes on with the first copy that checks.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use kestrel_chain::{BlockId, Chain};
use rand::seq::SliceRandom;

use super::peer::Peer;
use crate::limits::MAX_BUNDLE_BYTES;
use crate::sync::tree::blocks_after;
use crate::{Evidence, Job, Machine, Message, PeerId, Piece, Verdict};

const COPIES: usize = 3;
/// Blocks past the ledger's tip that are fetched at once.
const WINDOW: usize = 64;
const REQUESTS_PER_PROVIDER: usize = 4;
/// A request older than this no longer counts as a copy on its way.
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct PeerDownload {
    holds: Option<(u32, BlockId)>,
    requests: Vec<(Chain, Duration)>,
    parts: Vec<Bytes>,
}

impl PeerDownload {
    pub fn is_busy(&self) -> bool {
        !self.requests.is_empty()
    }
}

#[derive(Default)]
pub(crate) struct Downloads {
    /// Whose copies of each block are being checked.
    checking: BTreeMap<BlockId, Vec<PeerId>>,
}

impl Machine {
    pub(crate) fn retarget_downloads(&mut self) {
        self.alarms.download.ring();
    }

    pub(crate) fn forget_downloads(&mut self, _peer: &Peer) {
        self.alarms.download.ring();
    }

    pub(crate) fn on_holds(&mut self, id: PeerId, from: u32, to: BlockId) {
        self.peers.entry(id).and_modify(|peer| peer.download.holds = Some((from, to)));
        self.alarms.download.ring();
    }

    pub(crate) fn download(&mut self) {
        let now = self.out.now;
        let Some(fork) = self.replay.fork_height(&self.target) else { return };
        let is_provider = self.signer.is_some();
        let mut sources: Vec<(PeerId, u32, u32)> = Vec::new();
        for (&id, peer) in self.peers.iter().filter(|(_, peer)| peer.dialled.is_some()) {
            if peer.is_source() && peer.is_member() {
                sources.push((id, 0, u32::MAX));
            } else if let Some(((from, to), provider)) = peer.download.holds.zip(peer.provider()) {
                let shared = self.tree.find(to).and_then(|to| to.fork_point(&self.target));
                if let Some(shared) = shared
                    && !is_provider
                    && self.roster[provider].blamed.is_none()
                {
                    sources.push((id, from, shared.height()));
                }
            }
        }
        let copies = COPIES.min(sources.len());
        for block in blocks_after(&self.target, fork, WINDOW) {
            if self.replay.has(block.id()) || self.downloads.checking.contains_key(&block.id()) {
                continue;
            }
            let asked_at = |peer: &Peer| {
                peer.download.requests.iter().find(|(asked, _)| asked == block).map(|(_, at)| *at)
            };
            let coming = sources.iter().filter_map(|(id, ..)| asked_at(&self.peers[id]));
            let coming = coming.filter(|at| !self.alarms.download.reached(now, *at + PATIENCE));
            let mut missing = copies.saturating_sub(coming.count());
            sources.shuffle(&mut self.out.rng);
            sources.sort_by_key(|(id, ..)| self.peers[id].download.requests.len());
            for &(id, from, to) in &sources {
                let Some(peer) = self.peers.get_mut(&id) else { continue };
                if missing > 0
                    && (from..=to).contains(&block.height())
                    && peer.download.requests.len() < REQUESTS_PER_PROVIDER
                    && asked_at(peer).is_none()
                {
                    missing -= 1;
                    peer.download.requests.push((block.clone(), now));
                    self.alarms.download.set(now + PATIENCE);
                    self.out.send(id, Message::GetBundle { block: block.id() });
                }
            }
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
        let request = download.requests.iter().position(|(asked, _)| asked.id() == block);
        let so_far: usize = download.parts.iter().map(Bytes::len).sum();
        let fits =
            usize::from(part) == download.parts.len() && so_far + bytes.len() <= MAX_BUNDLE_BYTES;
        let Some(request) = request.filter(|_| fits && part < parts) else {
            return self.convict(id, Evidence::BadContents { block });
        };
        download.parts.push(bytes);
        if part + 1 == parts {
            // Later copies are checked too. That is the cross-check, and it finds who lied.
            let (block, _) = download.requests.remove(request);
            self.downloads.checking.entry(block.id()).or_default().push(id);
            self.out.job(Job::CheckBundle {
                from: id,
                block,
                parts: std::mem::take(&mut download.parts),
            });
            self.alarms.download.ring();
        }
    }

    pub(crate) fn on_not_held(&mut self, id: PeerId, block: BlockId) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        if peer.is_source() {
            return self.close(id);
        }
        peer.download.requests.retain(|(asked, _)| asked.id() != block);
        peer.download.holds = None;
        self.alarms.download.ring();
    }

    pub(crate) fn on_checked(&mut self, from: PeerId, block: BlockId, _: Piece, verdict: Verdict) {
        self.downloads.checking.retain(|checked, peers| {
            peers.retain(|peer| (*checked, *peer) != (block, from));
            !peers.is_empty()
        });
        match verdict {
            Verdict::Good { .. }
                if self.target.contains(block) && !self.replay.tip.contains(block) =>
            {
                self.replay.held.insert(block, 0);
                self.alarms.replay.ring();
            }
            Verdict::Good { .. } => self.out.job(Job::Forget { block }),
            Verdict::Bad => self.convict(from, Evidence::BadContents { block }),
            Verdict::Unusable => {}
        }
        self.alarms.download.ring();
    }
}
