//! Serves the slices and outlines of the newest blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use kestrel_chain::BlockId;

use super::ration::BlockRation;
use super::{Context, Lane, PRIORITY_LANES, UploadEvent, Uploader};
use crate::limits::{
    FRESH_BLOCKS, PRIORITY_BURST, QUEUED_PUSHES, QUEUED_SLICES, SLICE_BURST, SLICE_CACHE_TIME,
    SLICE_INTERVAL, SMALL_BLOCK_SLICES,
};
use crate::net::peer::Kind;
use crate::timing::{Alarm, Allowance};
use crate::{Form, Job, Message, Origin, PeerId, Piece, Shares, SliceSet, Stats};

pub(super) struct StockedBlock {
    pub all: SliceSet,
    pub have: SliceSet,
    /// The announcer's version when `have` last changed.
    pub version: u64,
    /// Slices sent to others, a whole bundle counting as all.
    sent: u64,
    pub ration: BlockRation,
}

type Queued = (PeerId, BlockId, Piece);

#[derive(Default)]
pub(super) struct SliceQueues {
    lanes: [Shares<Queued>; 3],
    /// `None` while it is being read.
    cache: BTreeMap<(BlockId, Piece), Option<Bytes>>,
    next_sweep: Duration,
    /// A peer's slices go back to back, so that they share a write, but only this many more. A
    /// peer that keeps asking would otherwise keep the uplink.
    run: Option<(PeerId, usize)>,
    /// In microseconds of the uplink's time. While it is used up, all lanes take turns.
    priority: Allowance,
    pub priority_lapsed: bool,
}

impl SliceQueues {
    pub fn is_empty(&self) -> bool {
        self.lanes.iter().all(Shares::is_empty)
    }

    pub fn remove_from(&mut self, origin: Origin, picks: impl Fn(&Queued) -> bool) -> usize {
        self.lanes.iter_mut().map(|lane| lane.remove_from(origin, &picks)).sum()
    }

    /// Drops the slices that nobody waits for. It can't wait for a pause in the requests, since one
    /// peer could see to it that none comes.
    pub fn sweep_cache(&mut self, now: Duration, alarm: &mut Alarm) {
        if self.cache.is_empty() || !alarm.reached(now, self.next_sweep) {
            return;
        }
        let queued = self.lanes.iter().flat_map(Shares::values);
        let queued: BTreeSet<_> = queued.map(|&(_, block, piece)| (block, piece)).collect();
        self.cache.retain(|key, _| queued.contains(key));
        self.next_sweep = now + SLICE_CACHE_TIME;
        if !self.cache.is_empty() {
            alarm.set(self.next_sweep);
        }
    }
}

/// Whether relays get this block from whoever brings them its header. They then need no news of its slices, but
/// only `Holds`, which tells them where to turn if that peer fails.
fn is_pushed_whole(cx: &Context, block: BlockId, all: SliceSet) -> bool {
    let is_next = block == cx.target.id() && cx.target.iter().nth(1) == Some(&cx.replay.tip);
    is_next && all.len() <= SMALL_BLOCK_SLICES && !cx.duty.is_provider()
}

impl Uploader {
    /// The worker now has these of a block's slices.
    pub fn on_gained(&mut self, cx: &mut Context, block: BlockId, all: SliceSet, have: SliceSet) {
        if block.height + FRESH_BLOCKS > cx.target.height() {
            let version = if is_pushed_whole(cx, block, all) { 0 } else { self.announce_soon(cx) };
            let ration = BlockRation::new(cx.out.now, cx.duty);
            let new = StockedBlock { all, have, version, sent: 0, ration };
            let stocked = self.stock.entry(block).or_insert(new);
            (stocked.have, stocked.version) = (have, version);
            self.push_where(cx, |_, other| other == block);
        }
    }

    /// Forgets the blocks that are no longer new, on the target, or with the worker.
    pub fn on_chain_changed(&mut self, cx: &mut Context) {
        self.stock.retain(|&block, _| {
            let is_here = cx.replay.has(block) || cx.downloads.is_assembling(block);
            block.height + FRESH_BLOCKS > cx.target.height() && is_here && cx.target.contains(block)
        });
    }

    /// Every slice of a recent block, if the worker has them all.
    pub fn slices_of_whole(&self, block: BlockId) -> Option<SliceSet> {
        self.stock.get(&block).filter(|it| it.have == it.all).map(|it| it.all)
    }

    pub fn on_get_slices(
        &mut self,
        cx: &mut Context,
        id: PeerId,
        block: BlockId,
        (slices, outline, form): (SliceSet, bool, Form),
    ) {
        let applied = &cx.replay.tip;
        let held = match self.stock.get(&block) {
            Some(stocked) => (slices - stocked.have).is_empty(),
            None => applied.contains(block) && block.height + 2 * FRESH_BLOCKS > applied.height(),
        };
        match held {
            true => self.queue_slices(cx, id, block, (slices, outline, form)),
            false => cx.out.send(id, Message::NoSlices { block }),
        }
    }

    /// Every slice and outline goes through here, whether it was pulled or pushed.
    pub(super) fn queue_slices(
        &mut self,
        cx: &mut Context,
        id: PeerId,
        block: BlockId,
        (slices, outline, form): (SliceSet, bool, Form),
    ) {
        let Some(peer) = cx.peers.get(&id) else { return };
        let (client, count) = (self.clients.entry(id), slices.len() + usize::from(outline));
        if client.queued_slices + count > QUEUED_SLICES
            || !client.slice_allowance.take(cx.out.now, count as u32, SLICE_BURST, SLICE_INTERVAL)
        {
            return self.events.push_back(UploadEvent::Flooded(id));
        }
        let pieces = slices.iter().map(|index| Piece::Slice(index, form));
        let pieces = outline.then_some(Piece::Outline).into_iter().chain(pieces);
        if !self.take_ration(cx, id, block, pieces.clone()) {
            return;
        }
        if !cx.duty.is_host() || peer.kind == Kind::Provider {
            return cx.out.send(id, Message::NoSlices { block });
        }
        self.clients.entry(id).queued_slices += count;
        if self.slices.cache.is_empty() {
            self.slices.next_sweep = cx.out.now + SLICE_CACHE_TIME;
        }
        // A crowd of naps must not hold a new block back.
        let is_new = match self.stock.get(&block) {
            Some(stocked) => stocked.ration.may_be_spreading(cx.out.now),
            None => block.height + FRESH_BLOCKS > cx.target.height(),
        };
        let lane = match peer.kind {
            _ if !is_new || !peer.is_member() || cx.reach.serves_last(peer.reach) => Lane::Visitors,
            Kind::Relay => Lane::Relays,
            _ => Lane::Leaves,
        };
        for piece in pieces {
            self.slices.lanes[lane as usize].push(peer.origin, 1, (id, block, piece));
            self.slices.cache.entry((block, piece)).or_insert_with(|| {
                cx.out.job(Job::Read { block, piece });
                None
            });
        }
        self.alarm.ring();
    }

    pub fn on_cancel(&mut self, cx: &mut Context, id: PeerId, block: BlockId, slice: Option<u8>) {
        let Some(peer) = cx.peers.get(&id) else { return };
        self.pushes.cancel(id, block, slice.map_or(SliceSet::ALL, |it| [it].into_iter().collect()));
        let Some(index) = slice else { return self.cancel_bundle(id, block) };
        let is_cancelled = |&(to, other, piece): &Queued| {
            (to, other) == (id, block) && matches!(piece, Piece::Slice(other, _) if other == index)
        };
        self.clients.entry(id).queued_slices -= self.slices.remove_from(peer.origin, is_cancelled);
    }

    pub fn on_read(
        &mut self,
        cx: &mut Context,
        block: BlockId,
        piece: Piece,
        bytes: Option<Bytes>,
    ) {
        self.alarm.ring();
        match bytes {
            _ if piece == Piece::Bundle => self.on_read_from_log(cx, block, bytes),
            Some(_) => _ = self.slices.cache.insert((block, piece), bytes),
            None => _ = self.slices.cache.remove(&(block, piece)),
        }
    }

    pub(super) fn count_copies(
        &mut self,
        stats: &mut Stats,
        block: BlockId,
        slices: usize,
        bytes: usize,
    ) {
        stats.fresh_bytes_sent += bytes as u64;
        let Some(stocked) = self.stock.get_mut(&block) else { return };
        stocked.sent += slices as u64;
        let percent = 100 * stocked.sent / stocked.all.len().max(1) as u64;
        stats.most_copies_percent = stats.most_copies_percent.max(percent);
    }

    /// Sends one slice or outline from this lane, if it has one ready.
    pub(super) fn send_slice(&mut self, cx: &mut Context, lane: Lane) -> bool {
        let SliceQueues { lanes, cache, run, .. } = &mut self.slices;
        let ready = |&(to, block, piece): &Queued| {
            cache.get(&(block, piece)).is_none_or(Option::is_some) && self.clients.is_open(to)
        };
        let queue = &mut lanes[lane as usize];
        let follows = run.and_then(|(last, _)| {
            queue.of(cx.peers.get(&last)?.origin).find(|(_, it)| it.0 == last && ready(it))
        });
        let next =
            follows.or_else(|| queue.in_turn().find(|(_, it)| ready(it))).map(|(key, _)| key);
        let Some((to, block, piece)) = next.and_then(|key| queue.serve(key)) else { return false };
        let client = self.clients.entry(to);
        client.queued_slices -= 1;
        let left = match *run {
            Some((last, left)) if last == to => left - 1,
            _ => QUEUED_PUSHES,
        };
        let left = left.min(client.queued_slices);
        *run = (left > 0).then_some((to, left));
        if client.queued_slices + 1 == QUEUED_PUSHES {
            self.push_where(cx, |peer, _| peer == to);
        }
        let message = match (self.slices.cache.get(&(block, piece)).cloned().flatten(), piece) {
            (Some(bytes), Piece::Slice(index, form)) => {
                self.count_copies(cx.stats, block, 1, bytes.len());
                Message::Slice { block, index, form, bytes }
            }
            (Some(bytes), _) => Message::Outline { block, bytes },
            (None, _) => Message::NoSlices { block },
        };
        let bytes = message.wire_len();
        if (lane as usize) < PRIORITY_LANES {
            let [cost, burst] =
                [cx.out.time_to_send(bytes), PRIORITY_BURST].map(|time| time.as_micros() as u32);
            let refill = Duration::from_micros(2);
            self.slices.priority_lapsed =
                !self.slices.priority.take(cx.out.now, cost, burst, refill);
        }
        self.transmit(cx.out, to, message, bytes);
        true
    }
}
