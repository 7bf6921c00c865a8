//! Serves peers under the upload cap: new blocks to relays, then to leaves, then the rest.
//!
//! The queues are here and not in the sockets, so a new block never waits behind history. Within
//! each queue, addresses take turns.

mod history;
mod pushes;
mod stock;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use kestrel_chain::BlockId;

use self::history::{History, PeerHistory};
use self::pushes::Pushes;
pub(crate) use self::stock::{Stock, StockedBlock};
use super::peer::{Kind, Peer};
use crate::limits::{
    CONFIRM_BYTES, FRESH_BLOCKS, MAX_MESSAGE_BYTES, PRIORITY_BURST, QUEUED_ANSWER_BYTES,
    QUEUED_PUSHES, QUEUED_SLICES, SLICE_BURST, SLICE_CACHE_TIME, SLICE_INTERVAL, SMALL_REPLY_BYTES,
};
use crate::timing::Allowance;
use crate::{Form, Job, Machine, Message, PeerId, Piece, Shares, SliceSet};

#[derive(Default)]
pub(crate) struct PeerUpload {
    queued_slices: usize,
    slice_allowance: Allowance,
    history: PeerHistory,
    reply_bytes: usize,
    unconfirmed_bytes: usize,
    confirmations: u32,
}

impl PeerUpload {
    pub fn is_busy(&self) -> bool {
        self.queued_slices > 0 || self.reply_bytes > 0 || self.history.is_busy()
    }

    /// A peer that reads slowly must not hold up the others.
    fn is_open(&self) -> bool {
        self.confirmations < 2
    }
}

/// The queues that share the uplink. The first three hold slices and outlines.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Lane {
    Relays,
    Leaves,
    Visitors,
    Replies,
    History,
}

const LANES: [Lane; 5] = [Lane::Relays, Lane::Leaves, Lane::Visitors, Lane::Replies, Lane::History];
/// So many of the lanes go first, in their order. The others take turns.
const PRIORITY_LANES: usize = 2;

#[derive(Default)]
pub(crate) struct Uploads {
    /// The slices and outlines that have been asked for, by lane.
    fresh: [Shares<(PeerId, BlockId, Piece)>; 3],
    /// `None` while it is being read.
    cache: BTreeMap<(BlockId, Piece), Option<Bytes>>,
    next_sweep: Duration,
    /// A peer's slices go back to back, so that they share a write, but only this many more. A
    /// peer that keeps asking would otherwise keep the uplink.
    run: Option<(PeerId, usize)>,
    /// Each weighs its length in bytes.
    replies: Shares<(PeerId, Message, usize)>,
    history: History,
    pushes: Pushes,
    /// Where the lanes that take turns go on.
    next_lane: usize,
    /// In microseconds of the uplink's time. While it is used up, all lanes take turns.
    priority: Allowance,
    priority_lapsed: bool,
}

impl Machine {
    pub(crate) fn forget_uploads(&mut self, id: PeerId, peer: &Peer) {
        if peer.is_source() && self.uploads.history.reading_source {
            self.on_bundle_read(None);
        }
        let uploads = &mut self.uploads;
        uploads.pushes.forget(id);
        if peer.upload.is_busy() {
            uploads.history.forget(id);
            for queue in &mut uploads.fresh {
                queue.remove_from(peer.origin, |(to, ..)| *to == id);
            }
            uploads.replies.remove_from(peer.origin, |(to, ..)| *to == id);
        }
    }

    pub(crate) fn is_backlogged(&self, id: PeerId) -> bool {
        let queued = self.peers.get(&id).map_or(0, |peer| peer.upload.reply_bytes);
        queued > MAX_MESSAGE_BYTES
            || queued > 0 && self.uploads.replies.weight() > QUEUED_ANSWER_BYTES
    }

    /// Sends something that is neither a slice nor a bundle. It is dropped if the peer's queue is
    /// full, and the peer's own time-out then applies.
    pub(crate) fn send_reply(&mut self, id: PeerId, message: Message) {
        let bytes = message.wire_len();
        let Some(peer) = self.peers.get(&id) else { return };
        // Visitors are many, and together their small replies could take the whole uplink.
        let may_skip = !peer.is_visiting() || self.out.uplink_busy_until().is_none();
        let (origin, upload) = (peer.origin, &peer.upload);
        if may_skip && bytes <= SMALL_REPLY_BYTES && upload.reply_bytes == 0 && upload.is_open() {
            return self.transmit(id, message, bytes);
        }
        if self.is_backlogged(id) {
            return;
        }
        while self.uploads.replies.weight() > 2 * QUEUED_ANSWER_BYTES {
            let Some((to, _, bytes)) = self.uploads.replies.displace(origin, bytes) else { return };
            self.peers.update(to, |peer| peer.upload.reply_bytes -= bytes);
        }
        self.peers.update(id, |peer| peer.upload.reply_bytes += bytes);
        self.uploads.replies.push(origin, bytes, (id, message, bytes));
        self.alarms.upload.ring();
    }

    fn transmit(&mut self, id: PeerId, message: Message, bytes: usize) {
        let Some(upload) = self.peers.get_mut(&id).map(|peer| &mut peer.upload) else { return };
        upload.unconfirmed_bytes += bytes;
        let confirm = upload.unconfirmed_bytes >= CONFIRM_BYTES;
        if confirm {
            (upload.unconfirmed_bytes, upload.confirmations) = (0, upload.confirmations + 1);
        }
        self.out.send_measured(id, message, bytes, confirm);
    }

    pub(crate) fn on_flushed(&mut self, id: PeerId) {
        let Some(upload) = self.peers.get_mut(&id).map(|peer| &mut peer.upload) else { return };
        if !upload.is_open() {
            self.alarms.upload.ring();
        }
        upload.confirmations = upload.confirmations.saturating_sub(1);
    }

    pub(crate) fn on_get_slices(
        &mut self,
        id: PeerId,
        block: BlockId,
        slices: SliceSet,
        outline: bool,
        form: Form,
    ) {
        let applied = &self.replay.tip;
        let held = match self.stock.get(&block) {
            Some(stocked) => (slices - stocked.have).is_empty(),
            None => applied.contains(block) && block.height + 2 * FRESH_BLOCKS > applied.height(),
        };
        match held {
            true => self.queue_slices(id, block, slices, outline, form),
            false => self.out.send(id, Message::NoSlices { block }),
        }
    }

    /// Every slice and outline goes through here, whether it was pulled or pushed.
    fn queue_slices(
        &mut self,
        id: PeerId,
        block: BlockId,
        slices: SliceSet,
        outline: bool,
        form: Form,
    ) {
        let Some(upload) = self.peers.get_mut(&id).map(|peer| &mut peer.upload) else { return };
        let count = slices.len() + usize::from(outline);
        if upload.queued_slices + count > QUEUED_SLICES
            || !upload.slice_allowance.take(self.out.now, count as u32, SLICE_BURST, SLICE_INTERVAL)
        {
            return self.expel(id);
        }
        let pieces = slices.iter().map(|index| Piece::Slice(index, form));
        let pieces = outline.then_some(Piece::Outline).into_iter().chain(pieces);
        if !self.take_ration(id, block, pieces.clone()) {
            return;
        }
        let Some(peer) = self.peers.get_mut(&id) else { return };
        if self.host.is_none() || peer.kind == Kind::Provider {
            return self.out.send(id, Message::NoSlices { block });
        }
        peer.upload.queued_slices += count;
        if self.uploads.cache.is_empty() {
            self.uploads.next_sweep = self.out.now + SLICE_CACHE_TIME;
        }
        let lane = match peer.kind {
            _ if !peer.is_member() || self.reach.serves_last(peer.reach) => Lane::Visitors,
            Kind::Relay => Lane::Relays,
            _ => Lane::Leaves,
        };
        for piece in pieces {
            self.uploads.fresh[lane as usize].push(peer.origin, 1, (id, block, piece));
            self.uploads.cache.entry((block, piece)).or_insert_with(|| {
                self.out.job(Job::Read { block, piece });
                None
            });
        }
        self.alarms.upload.ring();
    }

    pub(crate) fn on_cancel(&mut self, id: PeerId, block: BlockId, slice: Option<u8>) {
        self.uploads.pushes.cancel(
            id,
            block,
            slice.map_or(SliceSet::ALL, |index| [index].into_iter().collect()),
        );
        let Some(index) = slice else { return self.cancel_bundle(id, block) };
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let is_cancelled = |&(to, other, piece): &(PeerId, BlockId, Piece)| {
            (to, other) == (id, block) && matches!(piece, Piece::Slice(other, _) if other == index)
        };
        for queue in &mut self.uploads.fresh {
            peer.upload.queued_slices -= queue.remove_from(peer.origin, is_cancelled);
        }
    }

    pub(crate) fn on_read(&mut self, block: BlockId, piece: Piece, bytes: Option<Bytes>) {
        self.alarms.upload.ring();
        if piece != Piece::Bundle {
            match bytes {
                Some(bytes) => self.uploads.cache.insert((block, piece), Some(bytes)),
                None => self.uploads.cache.remove(&(block, piece)),
            };
            return;
        }
        self.on_read_from_log(block, bytes);
    }

    fn count_copies(&mut self, block: BlockId, slices: usize, bytes: usize) {
        self.stats.fresh_bytes_sent += bytes as u64;
        let Some(stocked) = self.stock.get_mut(&block) else { return };
        stocked.sent += slices as u64;
        let percent = 100 * stocked.sent / stocked.all.len().max(1) as u64;
        self.stats.most_copies_percent = self.stats.most_copies_percent.max(percent);
    }

    pub(crate) fn upload(&mut self) {
        loop {
            // The next bundle is read while the uplink is still busy with the last.
            let history = self.prepare_history();
            if let Some(free_at) = self.out.uplink_busy_until() {
                let uploads = &self.uploads;
                if history.is_some()
                    || !uploads.replies.is_empty()
                    || uploads.fresh.iter().any(|q| !q.is_empty())
                {
                    self.alarms.upload.set(free_at);
                }
                break;
            }
            if !self.send_next(history) {
                break;
            }
        }
        self.sweep_cache();
    }

    /// Sends one message, if any lane has one ready.
    fn send_next(&mut self, history: Option<PeerId>) -> bool {
        let first = if self.uploads.priority_lapsed { 0 } else { PRIORITY_LANES };
        if LANES[..first].iter().any(|lane| self.send_fresh(*lane)) {
            return true;
        }
        let in_turn = LANES.into_iter().cycle().skip(self.uploads.next_lane).take(LANES.len());
        let served = in_turn.filter(|lane| *lane as usize >= first).find(|&lane| match lane {
            Lane::Replies => self.send_queued_reply(),
            Lane::History => self.send_part(history),
            _ => self.send_fresh(lane),
        });
        served.inspect(|lane| self.uploads.next_lane = *lane as usize + 1).is_some()
    }

    /// Drops the slices that nobody waits for. It can't wait for a pause in the requests, since one
    /// peer could see to it that none comes.
    fn sweep_cache(&mut self) {
        let Uploads { cache, fresh, next_sweep, .. } = &mut self.uploads;
        if cache.is_empty() || !self.alarms.upload.reached(self.out.now, *next_sweep) {
            return;
        }
        let queued: BTreeSet<_> = fresh
            .iter()
            .flat_map(Shares::values)
            .map(|&(_, block, piece)| (block, piece))
            .collect();
        cache.retain(|key, _| queued.contains(key));
        *next_sweep = self.out.now + SLICE_CACHE_TIME;
        if !cache.is_empty() {
            self.alarms.upload.set(*next_sweep);
        }
    }

    fn is_open(&self, id: PeerId) -> bool {
        self.peers.get(&id).is_some_and(|peer| peer.upload.is_open())
    }

    fn send_fresh(&mut self, lane: Lane) -> bool {
        let ready = |&(to, block, piece): &(PeerId, BlockId, Piece)| {
            self.uploads.cache.get(&(block, piece)).is_none_or(Option::is_some) && self.is_open(to)
        };
        let queue = &self.uploads.fresh[lane as usize];
        let follows = self.uploads.run.and_then(|(last, _)| {
            queue.of(self.peers.get(&last)?.origin).find(|(_, it)| it.0 == last && ready(it))
        });
        let next =
            follows.or_else(|| queue.in_turn().find(|(_, it)| ready(it))).map(|(key, _)| key);
        let Some((to, block, piece)) =
            next.and_then(|key| self.uploads.fresh[lane as usize].serve(key))
        else {
            return false;
        };
        let Some(upload) = self.peers.get_mut(&to).map(|peer| &mut peer.upload) else {
            return true;
        };
        upload.queued_slices -= 1;
        let left = match self.uploads.run {
            Some((last, left)) if last == to => left - 1,
            _ => QUEUED_PUSHES,
        };
        let left = left.min(upload.queued_slices);
        self.uploads.run = (left > 0).then_some((to, left));
        if upload.queued_slices + 1 == QUEUED_PUSHES {
            self.push_where(|peer, _| peer == to);
        }
        let message = match (self.uploads.cache.get(&(block, piece)).cloned().flatten(), piece) {
            (Some(bytes), Piece::Slice(index, form)) => {
                self.count_copies(block, 1, bytes.len());
                Message::Slice { block, index, form, bytes }
            }
            (Some(bytes), _) => Message::Outline { block, bytes },
            (None, _) => Message::NoSlices { block },
        };
        let bytes = message.wire_len();
        if (lane as usize) < PRIORITY_LANES {
            let [cost, burst] =
                [self.out.time_to_send(bytes), PRIORITY_BURST].map(|time| time.as_micros() as u32);
            let refill = Duration::from_micros(2);
            self.uploads.priority_lapsed =
                !self.uploads.priority.take(self.out.now, cost, burst, refill);
        }
        self.transmit(to, message, bytes);
        true
    }

    fn send_queued_reply(&mut self) -> bool {
        let is_open = |to: PeerId| self.peers.get(&to).is_some_and(|peer| peer.upload.is_open());
        let Some((to, message, bytes)) = self.uploads.replies.pop(|(to, ..)| is_open(*to)) else {
            return false;
        };
        self.peers.update(to, |peer| peer.upload.reply_bytes -= bytes);
        self.transmit(to, message, bytes);
        true
    }
}
