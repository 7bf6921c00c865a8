//! Serves whole bundles and parts of runs, one at a time.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use kestrel_chain::BlockId;

use super::{Context, Duty, UploadEvent, Uploader};
use crate::limits::{
    FAR_BEHIND_BLOCKS, FETCHING_VISITORS, MAX_PARTS, QUEUED_BUNDLES, ROUND_ROBIN_TURNS,
    TCP_HEAD_START, UPLOAD_BURST,
};
use crate::net::history_item::HistoryItem;
use crate::net::peer::Kind;
use crate::outbox::Outbox;
use crate::{Job, Message, Origin, PeerId, Piece, RunId, Shares, SliceSet};

#[derive(Default)]
pub(super) struct ClientHistory {
    /// What it has asked for, lowest first: it can apply nothing above that.
    asked: VecDeque<HistoryItem>,
    /// The chunks that are left of the item that it is being sent.
    parts: VecDeque<(HistoryItem, Message)>,
}

impl ClientHistory {
    pub fn is_busy(&self) -> bool {
        !self.asked.is_empty() || !self.parts.is_empty()
    }
}

#[derive(Clone, Copy)]
struct Waiter {
    id: PeerId,
    origin: Origin,
    /// When it counts as having begun to wait, in this node's elapsed milliseconds.
    since_ms: i64,
}

#[derive(Default)]
pub(super) struct History {
    /// Peers with open requests, and those of them that are not members.
    waiting: Shares<Waiter>,
    visitors: Shares<PeerId>,
    /// Each waiting peer's key in `waiting`.
    keys: BTreeMap<PeerId, u64>,
    last_served: Option<Origin>,
    /// Peers that have parts ready to send.
    sending: Vec<PeerId>,
    reading: Option<(PeerId, HistoryItem)>,
    /// That bundle is being read from a provider's full node.
    pub reading_source: bool,
    turns: u32,
    /// On a provider, when the next part may go without taking the line from a crowd.
    free_at: Duration,
}

impl History {
    /// When the next part may go, if not now.
    pub fn busy_until(&self, out: &Outbox) -> Option<Duration> {
        let for_crowd = (self.free_at > out.now + UPLOAD_BURST)
            .then_some(self.free_at.saturating_sub(UPLOAD_BURST));
        out.uplink.history_busy_until(out.now).max(for_crowd)
    }

    pub fn forget(&mut self, id: PeerId) {
        self.visitors.remove(id.0);
        self.keys.remove(&id).and_then(|key| self.waiting.remove(key));
    }

    /// Puts the peer behind the others from its address.
    fn enqueue(&mut self, waiter: Waiter) {
        let id = waiter.id;
        let key = self.waiting.push(waiter.origin, 1, waiter);
        self.keys.insert(id, key).and_then(|old| self.waiting.remove(old));
    }

    /// The peer to serve next, of those that are ready for some `wanted` item.
    ///
    /// Peers near the `tip` go first, since they need little and so delay the others little. Then comes the
    /// one that has waited longest, so a storm drains in order of arrival. Both are only claims, so no address
    /// is served twice in a row while another waits, and some turns go round the queue whatever is claimed.
    fn next(&mut self, tip: u32, wanted: impl Fn(PeerId) -> Option<HistoryItem>) -> Option<PeerId> {
        let ready =
            || self.waiting.in_turn().map(|(_, it)| *it).filter(|it| wanted(it.id).is_some());
        let is_far =
            |item: HistoryItem| item.block().height < tip.saturating_sub(FAR_BEHIND_BLOCKS);
        let rank = |it: &Waiter| {
            (Some(it.origin) == self.last_served, wanted(it.id).map(is_far), it.since_ms)
        };
        let next = match self.turns % ROUND_ROBIN_TURNS {
            0 => ready().next(),
            _ => ready().min_by_key(rank),
        }?;
        (self.turns, self.last_served) = (self.turns.wrapping_add(1), Some(next.origin));
        self.waiting.end_turn(next.origin);
        self.enqueue(next);
        Some(next.id)
    }
}

impl Uploader {
    pub fn on_get_bundle(&mut self, cx: &mut Context, id: PeerId, block: BlockId, waited_ms: u32) {
        self.queue_history(cx, id, &[HistoryItem::Bundle(block)], waited_ms);
    }

    pub fn on_get_run(
        &mut self,
        cx: &mut Context,
        id: PeerId,
        run: RunId,
        parts: SliceSet,
        waited_ms: u32,
    ) {
        if !cx.runs.has(run.extent(), run.proven) {
            return self.send_reply(cx, id, Message::NoRun { run });
        }
        let items: Vec<_> = parts.iter().map(|index| HistoryItem::Part(run, index)).collect();
        self.queue_history(cx, id, &items, waited_ms);
    }

    /// The items are one bundle, or parts of one run.
    fn queue_history(
        &mut self,
        cx: &mut Context,
        id: PeerId,
        items: &[HistoryItem],
        waited_ms: u32,
    ) {
        let is_served = cx.duty.is_host() || self.payback.is_offered_to(id);
        let (Some(peer), Some(&first)) = (cx.peers.get(&id), items.first()) else { return };
        if self.clients.entry(id).history.asked.len() + items.len() > QUEUED_BUNDLES
            || peer.kind == Kind::Source
        {
            return self.events.push_back(UploadEvent::Flooded(id));
        }
        let (origin, visitors) = (peer.origin, &self.history.visitors);
        let head_start_ms = if peer.is_quic() { 0 } else { TCP_HEAD_START.as_millis() as i64 };
        let needs_place = !peer.is_member() && visitors.get(id.0).is_none();
        let is_full = needs_place && visitors.len() >= FETCHING_VISITORS;
        let is_crowded = is_full && visitors.rival(origin, 1).is_none();
        let is_bundle = matches!(first, HistoryItem::Bundle(_));
        if !is_served || is_crowded || is_bundle && peer.kind == Kind::Provider {
            return self.send_reply(cx, id, first.refusal());
        }
        if is_bundle && !self.take_ration(cx, id, first.block(), [Piece::Bundle].into_iter()) {
            return;
        }
        let displaced = is_full.then(|| self.history.visitors.displace(origin, 1));
        self.events.extend(displaced.flatten().map(UploadEvent::Dismissed));
        let history = &mut self.history;
        if needs_place {
            history.visitors.insert(id.0, origin, 1, id);
        }
        let since_ms = cx.out.now.as_millis() as i64 - i64::from(waited_ms) - head_start_ms;
        match history.keys.get(&id).and_then(|key| history.waiting.get_mut(*key)) {
            Some(waiter) => waiter.since_ms = since_ms,
            None => history.enqueue(Waiter { id, origin, since_ms }),
        }
        let asked = &mut self.clients.entry(id).history.asked;
        let place = asked.partition_point(|other| other.block().height <= first.block().height);
        items.iter().rev().for_each(|item| asked.insert(place, *item));
        self.alarm.ring();
    }

    pub(super) fn cancel_bundle(&mut self, id: PeerId, block: BlockId) {
        self.cancel_history(id, |item| item == HistoryItem::Bundle(block));
    }

    pub fn cancel_run(&mut self, id: PeerId, run: RunId, parts: SliceSet) {
        self.cancel_history(id, |item| {
            matches!(item, HistoryItem::Part(other, index) if other == run && parts.contains(index))
        });
    }

    fn cancel_history(&mut self, id: PeerId, is_cancelled: impl Fn(HistoryItem) -> bool) {
        let ClientHistory { asked, parts } = &mut self.clients.entry(id).history;
        asked.retain(|item| !is_cancelled(*item));
        parts.retain(|(item, _)| !is_cancelled(*item));
        if asked.is_empty() {
            self.history.forget(id);
        }
    }

    /// What a provider's log lacks, its full node has.
    pub(super) fn on_read_from_log(
        &mut self,
        cx: &mut Context,
        block: BlockId,
        bytes: Option<Bytes>,
    ) {
        match cx.duty {
            Duty::Provider { source: Some(source), .. }
                if bytes.is_none()
                    && cx.peers.get(&source).is_some_and(|peer| peer.is_member()) =>
            {
                self.history.reading_source = true;
                cx.out.send(source, Message::GetBundle { block, waited_ms: 0 });
            }
            _ => self.on_item_read(cx, bytes),
        }
    }

    /// Takes the full node's reply, if it is to a read that the log could not answer.
    pub fn is_read_from_source(
        &mut self,
        cx: &mut Context,
        block: BlockId,
        bytes: Option<&Bytes>,
    ) -> bool {
        let history = &self.history;
        let awaited = history.reading_source
            && history.reading.is_some_and(|(_, it)| it == HistoryItem::Bundle(block));
        if awaited {
            self.on_item_read(cx, bytes.cloned());
        }
        awaited
    }

    pub fn on_item_read(&mut self, cx: &mut Context, bytes: Option<Bytes>) {
        let history = &mut self.history;
        history.reading_source = false;
        self.alarm.ring();
        let Some((id, item)) = history.reading.take() else { return };
        let Some(client) = self.clients.0.get_mut(&id) else { return };
        let ClientHistory { asked, parts } = &mut client.history;
        let Some(place) = asked.iter().position(|other| *other == item) else { return };
        asked.remove(place);
        if asked.is_empty() {
            history.forget(id);
        }
        let bytes = bytes.filter(|bytes| cx.duty.is_host() || self.payback.give(bytes.len()));
        let Some(bytes) = bytes else {
            // One refusal answers for all that was asked of a run.
            if let HistoryItem::Part(run, _) = item {
                self.cancel_run(id, run, SliceSet::ALL);
            }
            return self.send_reply(cx, id, item.refusal());
        };
        let chunk_bytes = client.intake.piece_bytes(cx.out).max(bytes.len().div_ceil(MAX_PARTS));
        let count = bytes.len().div_ceil(chunk_bytes) as u8;
        for (place, chunk) in (0..count).zip(bytes.chunks(chunk_bytes)) {
            parts.push_back((item, item.chunk((place, count), bytes.slice_ref(chunk))));
        }
        history.sending.push(id);

        let block = item.block();
        match self.stock.get(&block).map(|it| it.all).filter(|_| item == HistoryItem::Bundle(block))
        {
            Some(all) => self.count_copies(cx.stats, block, all.len(), bytes.len()),
            None => cx.stats.history_bytes_sent += bytes.len() as u64,
        }
    }

    /// The peer that has a part ready to send. If there is none, it reads the next item.
    pub(super) fn prepare_history(&mut self, out: &mut Outbox, tip: u32) -> Option<PeerId> {
        let (clients, history) = (&self.clients, &mut self.history);
        let open = |id: &PeerId| clients.0.get(id).filter(|_| clients.is_open(*id));
        let has_parts =
            |id: &PeerId| clients.0.get(id).is_some_and(|it| !it.history.parts.is_empty());
        history.sending.retain(has_parts);
        let ready = history.sending.iter().copied().find(|id| open(id).is_some());
        if ready.is_some() || history.reading.is_some() {
            return ready;
        }
        let wanted = |id| open(&id)?.history.asked.front().copied();
        let id = history.next(tip, wanted)?;
        let item = wanted(id)?;
        history.reading = Some((id, item));
        out.job(match item {
            HistoryItem::Bundle(block) => Job::Read { block, piece: Piece::Bundle },
            HistoryItem::Part(run, index) => Job::ReadRun { run, index },
        });
        None
    }

    pub(super) fn send_part(&mut self, cx: &mut Context, to: Option<PeerId>) -> bool {
        let next = |id| Some((id, self.clients.0.get_mut(&id)?.history.parts.pop_front()?));
        let Some((id, (_, part))) = to.and_then(next) else { return false };
        let (bytes, out) = (part.wire_len(), &mut *cx.out);
        if cx.duty.is_provider() {
            self.history.free_at = self.history.free_at.max(out.now) + out.time_for_history(bytes);
        }
        out.uplink.on_history_sent(out.now, out.lateness, bytes);
        self.transmit_piece(out, id, part, bytes);
        true
    }
}
