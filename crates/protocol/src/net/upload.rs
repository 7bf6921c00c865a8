//! Serves bundles in the order asked, under the upload cap.

use std::collections::VecDeque;

use bytes::Bytes;
use kestrel_chain::BlockId;

use super::peer::Peer;
use crate::limits::{CONFIRM_BYTES, PART_BYTES, QUEUED_ANSWER_BYTES, QUEUED_BUNDLES};
use crate::{Job, Machine, Message, PeerId, Piece};

/// Reads under way at once, so that the uplink never waits for the disk.
const READ_AHEAD: usize = 4;

#[derive(Default)]
pub(crate) struct PeerUpload {
    asked: usize,
    unconfirmed_bytes: usize,
    confirmations: u32,
}

impl PeerUpload {
    pub fn is_busy(&self) -> bool {
        self.asked > 0
    }
}

#[derive(Default)]
pub(crate) struct Uploads {
    requests: VecDeque<(PeerId, BlockId)>,
    reading: Vec<(PeerId, BlockId)>,
    ready: VecDeque<(PeerId, Message, usize)>,
    ready_bytes: usize,
    /// The newest block asked for, and how often it was sent.
    copies: Option<(BlockId, u64)>,
}

impl Machine {
    pub(crate) fn forget_uploads(&mut self, id: PeerId, peer: &Peer) {
        if peer.upload.is_busy() {
            self.uploads.requests.retain(|(asker, _)| *asker != id);
        }
    }

    pub(crate) fn is_backlogged(&self, _peer: PeerId) -> bool {
        self.uploads.ready_bytes > QUEUED_ANSWER_BYTES
    }

    pub(crate) fn send_reply(&mut self, to: PeerId, message: Message) {
        let bytes = message.wire_len();
        self.uploads.ready_bytes += bytes;
        self.uploads.ready.push_back((to, message, bytes));
        self.alarms.upload.ring();
    }

    pub(crate) fn on_flushed(&mut self, id: PeerId) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        peer.upload.confirmations = peer.upload.confirmations.saturating_sub(1);
        self.alarms.upload.ring();
    }

    pub(crate) fn on_get_bundle(&mut self, id: PeerId, block: BlockId) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        if peer.upload.asked == QUEUED_BUNDLES {
            return self.expel(id);
        }
        peer.upload.asked += 1;
        self.uploads.requests.push_back((id, block));
        self.alarms.upload.ring();
    }

    pub(crate) fn on_read(&mut self, block: BlockId, _: Piece, bytes: Option<Bytes>) {
        let Some(place) = self.uploads.reading.iter().position(|(_, b)| *b == block) else {
            return;
        };
        let (to, _) = self.uploads.reading.remove(place);
        self.peers.entry(to).and_modify(|peer| peer.upload.asked -= 1);
        let Some(bytes) = bytes else { return self.send_reply(to, Message::NotHeld { block }) };
        if block == self.replay.tip.id() {
            let earlier = self.uploads.copies.filter(|(counted, _)| *counted == block);
            let copies = earlier.map_or(0, |(_, copies)| copies) + 1;
            self.uploads.copies = Some((block, copies));
            self.stats.most_copies_percent = self.stats.most_copies_percent.max(100 * copies);
            self.stats.fresh_bytes_sent += bytes.len() as u64;
        } else {
            self.stats.history_bytes_sent += bytes.len() as u64;
        }
        let parts = bytes.len().div_ceil(PART_BYTES) as u8;
        for (part, chunk) in (0..parts).zip(bytes.chunks(PART_BYTES)) {
            self.send_reply(
                to,
                Message::Bundle { block, part, parts, bytes: bytes.slice_ref(chunk) },
            );
        }
    }

    pub(crate) fn upload(&mut self) {
        let uploads = &mut self.uploads;
        let is_open = |peer: Option<&Peer>| peer.is_none_or(|peer| peer.upload.confirmations < 4);
        loop {
            let next = uploads
                .ready
                .iter()
                .position(|(to, ..)| is_open(self.peers.get(to).map(Box::as_ref)));
            if next.is_some()
                && let Some(free_at) = self.out.uplink_busy_until()
            {
                self.alarms.upload.set(free_at);
                break;
            }
            let Some((to, message, bytes)) = next.and_then(|next| uploads.ready.remove(next))
            else {
                break;
            };
            uploads.ready_bytes -= bytes;
            let Some(upload) = self.peers.get_mut(&to).map(|peer| &mut peer.upload) else {
                continue;
            };
            upload.unconfirmed_bytes += bytes;
            let confirm = upload.unconfirmed_bytes >= CONFIRM_BYTES;
            if confirm {
                (upload.unconfirmed_bytes, upload.confirmations) = (0, upload.confirmations + 1);
            }
            self.out.send_measured(to, message, bytes, confirm);
        }
        let sendable =
            uploads.ready.iter().filter(|(to, ..)| is_open(self.peers.get(to).map(Box::as_ref)));
        let mut room = READ_AHEAD.saturating_sub(sendable.count() + uploads.reading.len());
        while room > 0
            && let Some((to, block)) = uploads.requests.pop_front()
        {
            room -= 1;
            uploads.reading.push((to, block));
            self.out.job(Job::Read { block, piece: Piece::Bundle });
        }
    }
}
