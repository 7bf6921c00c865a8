//! Serves whole bundles, one at a time, to the peer that has waited longest.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use kestrel_chain::BlockId;

use super::{Context, Duty, UploadEvent, Uploader};
use crate::limits::{FETCHING_VISITORS, MAX_PARTS, QUEUED_BUNDLES, ROUND_ROBIN_TURNS};
use crate::net::peer::Kind;
use crate::outbox::Outbox;
use crate::{Job, Message, Origin, PeerId, Piece, Shares};

#[derive(Default)]
pub(super) struct ClientHistory {
    /// What it has asked for, lowest first: it can apply nothing above that.
    bundles: VecDeque<BlockId>,
    /// The rest of the bundle that it is being sent.
    parts: VecDeque<Message>,
}

impl ClientHistory {
    pub fn is_busy(&self) -> bool {
        !self.bundles.is_empty() || !self.parts.is_empty()
    }
}

#[derive(Clone, Copy)]
struct Waiter {
    id: PeerId,
    origin: Origin,
    /// When it says that it began to wait, in this node's elapsed milliseconds.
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
    reading: Option<(PeerId, BlockId)>,
    /// That bundle is being read from a provider's full node.
    pub reading_source: bool,
    turns: u32,
}

impl History {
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

    /// The peer to serve next, of those for which `is_ready` holds.
    ///
    /// That is the one that has waited longest, so a storm drains in order of arrival. A wait is only
    /// a claim, so no address is served twice in a row while another waits, and some turns go round
    /// the queue whatever is claimed.
    fn next(&mut self, is_ready: impl Fn(PeerId) -> bool) -> Option<PeerId> {
        let ready = || self.waiting.in_turn().map(|(_, it)| *it).filter(|it| is_ready(it.id));
        let next = match self.turns % ROUND_ROBIN_TURNS {
            0 => ready().next(),
            _ => ready().min_by_key(|it| (Some(it.origin) == self.last_served, it.since_ms)),
        }?;
        (self.turns, self.last_served) = (self.turns.wrapping_add(1), Some(next.origin));
        self.waiting.end_turn(next.origin);
        self.enqueue(next);
        Some(next.id)
    }
}

impl Uploader {
    pub fn on_get_bundle(&mut self, cx: &mut Context, id: PeerId, block: BlockId, waited_ms: u32) {
        let is_served = cx.duty.is_host() || self.payback.is_offered_to(id);
        let Some(peer) = cx.peers.get(&id) else { return };
        if self.clients.entry(id).history.bundles.len() == QUEUED_BUNDLES
            || peer.kind == Kind::Source
        {
            return self.events.push_back(UploadEvent::Flooded(id));
        }
        let (origin, visitors) = (peer.origin, &self.history.visitors);
        let needs_place = !peer.is_member() && visitors.get(id.0).is_none();
        let is_full = needs_place && visitors.len() >= FETCHING_VISITORS;
        let is_crowded = is_full && visitors.rival(origin, 1).is_none();
        if !is_served || is_crowded || peer.kind == Kind::Provider {
            return self.send_reply(cx, id, Message::NotHeld { block });
        }
        if !self.take_ration(cx, id, block, [Piece::Bundle].into_iter()) {
            return;
        }
        let displaced = is_full.then(|| self.history.visitors.displace(origin, 1));
        self.events.extend(displaced.flatten().map(UploadEvent::Dismissed));
        let history = &mut self.history;
        if needs_place {
            history.visitors.insert(id.0, origin, 1, id);
        }
        let since_ms = cx.out.now.as_millis() as i64 - i64::from(waited_ms);
        match history.keys.get(&id).and_then(|key| history.waiting.get_mut(*key)) {
            Some(waiter) => waiter.since_ms = since_ms,
            None => history.enqueue(Waiter { id, origin, since_ms }),
        }
        let bundles = &mut self.clients.entry(id).history.bundles;
        bundles.insert(bundles.partition_point(|other| other.height <= block.height), block);
        self.alarm.ring();
    }

    pub(super) fn cancel_bundle(&mut self, id: PeerId, block: BlockId) {
        let ClientHistory { bundles, parts } = &mut self.clients.entry(id).history;
        bundles.retain(|other| *other != block);
        parts.retain(|part| !matches!(part, Message::Bundle { block: b, .. } if *b == block));
        if bundles.is_empty() {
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
            _ => self.on_bundle_read(cx, bytes),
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
        let awaited = history.reading_source && history.reading.is_some_and(|(_, b)| b == block);
        if awaited {
            self.on_bundle_read(cx, bytes.cloned());
        }
        awaited
    }

    pub(super) fn on_bundle_read(&mut self, cx: &mut Context, bytes: Option<Bytes>) {
        let history = &mut self.history;
        history.reading_source = false;
        self.alarm.ring();
        let Some((id, block)) = history.reading.take() else { return };
        let Some(client) = self.clients.0.get_mut(&id) else { return };
        let asked = &mut client.history;
        let Some(place) = asked.bundles.iter().position(|other| *other == block) else { return };
        asked.bundles.remove(place);
        if asked.bundles.is_empty() {
            history.forget(id);
        }
        let bytes = bytes.filter(|bytes| cx.duty.is_host() || self.payback.give(bytes.len()));
        let Some(bytes) = bytes else { return self.send_reply(cx, id, Message::NotHeld { block }) };
        let part_bytes = cx.out.uplink.part_bytes().max(bytes.len().div_ceil(MAX_PARTS));
        let parts = bytes.len().div_ceil(part_bytes) as u8;
        for (part, chunk) in (0..parts).zip(bytes.chunks(part_bytes)) {
            let bytes = bytes.slice_ref(chunk);
            asked.parts.push_back(Message::Bundle { block, part, parts, bytes });
        }
        history.sending.push(id);

        match self.stock.get(&block).map(|it| it.all) {
            Some(all) => self.count_copies(cx.stats, block, all.len(), bytes.len()),
            None => cx.stats.history_bytes_sent += bytes.len() as u64,
        }
    }

    /// The peer that has a part ready to send. If there is none, it reads the next bundle.
    pub(super) fn prepare_history(&mut self, out: &mut Outbox) -> Option<PeerId> {
        let (clients, history) = (&self.clients, &mut self.history);
        let open = |id: &PeerId| clients.0.get(id).filter(|_| clients.is_open(*id));
        let has_parts =
            |id: &PeerId| clients.0.get(id).is_some_and(|it| !it.history.parts.is_empty());
        history.sending.retain(has_parts);
        let ready = history.sending.iter().copied().find(|id| open(id).is_some());
        if ready.is_some() || history.reading.is_some() {
            return ready;
        }
        let wanted = |id| open(&id)?.history.bundles.front().copied();
        let id = history.next(|id| wanted(id).is_some())?;
        let block = wanted(id)?;
        history.reading = Some((id, block));
        out.job(Job::Read { block, piece: Piece::Bundle });
        None
    }

    pub(super) fn send_part(&mut self, out: &mut Outbox, to: Option<PeerId>) -> bool {
        let next = |id| Some((id, self.clients.0.get_mut(&id)?.history.parts.pop_front()?));
        let Some((id, part)) = to.and_then(next) else { return false };
        let bytes = part.wire_len();
        out.uplink.on_history_sent(out.now, bytes);
        self.transmit(out, id, part, bytes);
        true
    }
}
