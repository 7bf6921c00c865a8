//! Queues what is neither a slice nor history, and sends long answers in parts as their callers allow.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;

use super::{Context, Uploader};
use crate::limits::{
    ANSWER_KEPT_FOR, ANSWER_PART_BYTES, LEAST_PACE, MAX_MESSAGE_BYTES, QUEUED_ANSWER_BYTES,
    SMALL_REPLY_BYTES, URGENT_INTERVAL, URGENT_KILOBYTES,
};
use crate::net::budget::time_at;
use crate::outbox::Outbox;
use crate::{Message, Origin, PeerId, Shares};

/// An answer that travels in parts.
struct LongAnswer {
    call: u64,
    body: Bytes,
    sent: usize,
    /// How much of the body the caller has asked for so far.
    allowed: usize,
}

enum Content {
    Whole(Message),
    Parts(LongAnswer),
}

struct Reply {
    to: PeerId,
    origin: Origin,
    /// The memory that it holds, until its last byte has gone.
    bytes: usize,
    content: Content,
}

impl Reply {
    fn call(&self) -> Option<u64> {
        match self.content {
            Content::Whole(Message::Answer { call, .. })
            | Content::Parts(LongAnswer { call, .. }) => Some(call),
            Content::Whole(_) => None,
        }
    }

    /// Its caller and call, if it travels in parts.
    fn name(&self) -> Option<(PeerId, u64)> {
        if let Content::Parts(answer) = &self.content { Some((self.to, answer.call)) } else { None }
    }

    fn allow(&mut self, up_to: usize) {
        if let Content::Parts(answer) = &mut self.content {
            answer.allowed = answer.allowed.max(up_to);
        }
    }

    fn is_paused(&self) -> bool {
        matches!(&self.content, Content::Parts(answer) if answer.allowed <= answer.sent)
    }

    /// The next message, and what is left after it.
    fn split(self, part_bytes: usize) -> (Message, Option<Self>) {
        let mut answer = match self.content {
            Content::Whole(message) => return (message, None),
            Content::Parts(answer) => answer,
        };
        let (offset, length) = (answer.sent, answer.body.len());
        answer.sent = (offset + part_bytes).min(answer.allowed).min(length);
        let part = Message::AnswerPart {
            call: answer.call,
            length: length as u32,
            offset: offset as u32,
            bytes: answer.body.slice(offset..answer.sent),
        };
        (part, (answer.sent < length).then(|| Self { content: Content::Parts(answer), ..self }))
    }
}

/// Where a long answer waits, with its key there.
#[derive(Clone, Copy)]
enum Place {
    Urgent,
    Queued(u64),
    Paused(u64),
}

#[derive(Default)]
pub(super) struct Replies {
    /// Those that go before the slices.
    urgent: VecDeque<Reply>,
    queued: Shares<Reply>,
    /// Answers whose callers have yet to ask for more, and when each is given up.
    paused: Shares<(Duration, Reply)>,
    /// A caller can name an answer thousands of times a second, so none is searched for.
    places: BTreeMap<(PeerId, u64), Place>,
}

impl Replies {
    /// Whether any waits for the uplink.
    pub fn is_waiting(&self) -> bool {
        !self.urgent.is_empty() || !self.queued.is_empty()
    }

    fn enqueue(&mut self, reply: Reply) {
        let (name, key) = (reply.name(), self.queued.push(reply.origin, reply.bytes, reply));
        self.places.extend(name.map(|name| (name, Place::Queued(key))));
    }

    fn get_mut(&mut self, name: (PeerId, u64)) -> Option<&mut Reply> {
        match *self.places.get(&name)? {
            Place::Urgent => self.urgent.iter_mut().find(|it| it.name() == Some(name)),
            Place::Queued(key) => self.queued.get_mut(key),
            Place::Paused(key) => Some(&mut self.paused.get_mut(key)?.1),
        }
    }

    fn remove(&mut self, name: (PeerId, u64)) -> Option<Reply> {
        match self.places.remove(&name)? {
            Place::Urgent => {
                self.urgent.remove(self.urgent.iter().position(|it| it.name() == Some(name))?)
            }
            Place::Queued(key) => self.queued.remove(key),
            Place::Paused(key) => Some(self.paused.remove(key)?.1),
        }
    }

    pub fn forget(&mut self, id: PeerId, origin: Origin) {
        while let Some((&name, _)) = self.places.range((id, 0)..=(id, u64::MAX)).next() {
            self.remove(name);
        }
        self.queued.remove_from(origin, |reply| reply.to == id);
        self.urgent.retain(|reply| reply.to != id);
    }
}

impl Uploader {
    pub fn is_backlogged(&self, id: PeerId) -> bool {
        let held = self.clients.0.get(&id).map_or(0, |client| client.reply_bytes);
        held > MAX_MESSAGE_BYTES || held > 0 && self.replies.queued.weight() > QUEUED_ANSWER_BYTES
    }

    /// Whether replies may still be on their way to the peer. Closing the connection would lose them.
    pub fn is_draining(&self, id: PeerId, now: Duration) -> bool {
        self.clients.0.get(&id).is_some_and(|client| now < client.replies_drained_at)
    }

    /// Sends something that is neither a slice, a bundle nor an answer. It is dropped if the peer's queue is
    /// full, and the peer's own time-out then applies.
    pub fn send_reply(&mut self, cx: &mut Context, id: PeerId, message: Message) {
        let Some(peer) = cx.peers.get(&id) else { return };
        let (origin, bytes) = (peer.origin, message.wire_len());
        self.queue_reply(cx, Reply { to: id, origin, bytes, content: Content::Whole(message) });
    }

    /// Sends the answer to a call, of which the caller has so far asked for `window` bytes.
    ///
    /// An urgent one is needed as soon as a new block is, and would otherwise leave only after the last
    /// slice. Each member gets only so many bytes in this way.
    pub fn send_answer(
        &mut self,
        cx: &mut Context,
        (id, call): (PeerId, u64),
        body: Option<Bytes>,
        window: Option<u32>,
        is_urgent: bool,
    ) {
        let Some(peer) = cx.peers.get(&id) else { return };
        let (bytes, content) = match (body, window.map(|window| window as usize)) {
            // The caller has used the number twice.
            _ if self.replies.places.contains_key(&(id, call)) => return,
            (Some(body), Some(allowed)) if body.len() > ANSWER_PART_BYTES => {
                (body.len(), Content::Parts(LongAnswer { call, body, sent: 0, allowed }))
            }
            (body, _) => {
                let answer = Message::Answer { call, body };
                (answer.wire_len(), Content::Whole(answer))
            }
        };
        let reply = Reply { to: id, origin: peer.origin, bytes, content };
        let (client, kilobytes) = (self.clients.entry(id), bytes.div_ceil(1_000) as u32);
        let is_urgent = is_urgent
            && peer.is_member()
            && client.reply_bytes + bytes <= 1_000 * URGENT_KILOBYTES as usize
            && client.urgent_allowance.take(
                cx.out.now,
                kilobytes,
                URGENT_KILOBYTES,
                URGENT_INTERVAL,
            );
        if !is_urgent {
            return self.queue_reply(cx, reply);
        }
        client.reply_bytes += bytes;
        self.replies.places.extend(reply.name().map(|name| (name, Place::Urgent)));
        self.replies.urgent.push_back(reply);
        self.alarm.ring();
    }

    fn queue_reply(&mut self, cx: &mut Context, reply: Reply) {
        let Reply { to: id, origin, bytes, .. } = reply;
        let is_visiting = cx.peers[&id].is_visiting();
        let client = self.clients.entry(id);
        client.is_on_callers_line = is_visiting && cx.out.callers_rate.is_some();
        // Answers name their calls, so a short one may pass the long ones.
        let is_next = client.reply_bytes == 0 || reply.call().is_some();
        // Visitors are many, and together their small replies could take the whole uplink.
        let may_skip = !is_visiting || cx.out.uplink_busy_until().is_none();
        let skips = may_skip && bytes <= SMALL_REPLY_BYTES && is_next && self.clients.is_open(id);
        let reply = match reply.content {
            Content::Whole(message) if skips => return self.transmit(cx.out, id, message, bytes),
            _ => reply,
        };
        let is_backlogged = self.is_backlogged(id);
        self.clients.entry(id).reply_bytes += bytes;
        if is_backlogged {
            return self.give_up(cx.out, reply);
        }
        while self.replies.queued.weight() > 2 * QUEUED_ANSWER_BYTES {
            match self.replies.queued.displace(origin, bytes) {
                Some(displaced) => self.give_up(cx.out, displaced),
                None => return self.give_up(cx.out, reply),
            }
        }
        self.replies.enqueue(reply);
        self.alarm.ring();
    }

    /// A caller is told, so that it can turn to another host at once.
    fn give_up(&mut self, out: &mut Outbox, reply: Reply) {
        self.clients.entry(reply.to).reply_bytes -= reply.bytes;
        reply.name().and_then(|name| self.replies.places.remove(&name));
        if let Some(call) = reply.call() {
            out.send(reply.to, Message::Answer { call, body: None });
        }
    }

    pub fn on_more(&mut self, id: PeerId, call: u64, up_to: u32) {
        let Some(reply) = self.replies.get_mut((id, call)) else { return };
        let was_paused = reply.is_paused();
        reply.allow(up_to as usize);
        if was_paused
            && !reply.is_paused()
            && let Some(reply) = self.replies.remove((id, call))
        {
            self.replies.enqueue(reply);
            self.alarm.ring();
        }
    }

    pub fn on_withdraw(&mut self, out: &mut Outbox, id: PeerId, call: u64) {
        if let Some(reply) = self.replies.remove((id, call)) {
            self.give_up(out, reply);
        }
    }

    /// Gives up the answers whose callers have long asked for no more.
    pub(super) fn expire_answers(&mut self, out: &mut Outbox) {
        while let Some((key, &(until, _))) = self.replies.paused.oldest()
            && self.alarm.reached(out.now, until)
            && let Some((_, reply)) = self.replies.paused.remove(key)
        {
            self.give_up(out, reply);
        }
    }

    pub(super) fn send_urgent_reply(&mut self, out: &mut Outbox) -> bool {
        let Some(place) = self.replies.urgent.iter().position(|it| self.clients.is_open(it.to))
        else {
            return false;
        };
        let rest = self.replies.urgent.remove(place).and_then(|it| self.transmit_reply(out, it));
        rest.into_iter().for_each(|rest| self.replies.urgent.insert(place, rest));
        true
    }

    /// An answer keeps its place before the later ones to the same address.
    pub(super) fn send_queued_reply(&mut self, out: &mut Outbox) -> bool {
        let next = self.replies.queued.in_turn().find(|(_, it)| self.clients.is_open(it.to));
        let Some(key) = next.map(|(key, _)| key) else { return false };
        let rest = self.replies.queued.serve(key).and_then(|it| self.transmit_reply(out, it));
        rest.into_iter().for_each(|it| self.replies.queued.insert(key, it.origin, it.bytes, it));
        true
    }

    /// Sends the reply's next message, and returns the rest if that may follow at once.
    fn transmit_reply(&mut self, out: &mut Outbox, reply: Reply) -> Option<Reply> {
        if reply.is_paused() {
            self.pause(out, reply);
            return None;
        }
        let (to, bytes, name) = (reply.to, reply.bytes, reply.name());
        let (message, rest) = reply.split(ANSWER_PART_BYTES);
        let length = message.wire_len();
        self.transmit(out, to, message, length);
        let drained_at = &mut self.clients.entry(to).replies_drained_at;
        let at = out.now.max(*drained_at) + time_at(LEAST_PACE, length);
        *drained_at = at.min(out.now + ANSWER_KEPT_FOR);
        match rest {
            None => {
                self.clients.entry(to).reply_bytes -= bytes;
                name.and_then(|name| self.replies.places.remove(&name));
            }
            Some(rest) if rest.is_paused() => self.pause(out, rest),
            rest => return rest,
        }
        None
    }

    fn pause(&mut self, out: &mut Outbox, reply: Reply) {
        while self.replies.paused.weight() > 2 * QUEUED_ANSWER_BYTES {
            match self.replies.paused.displace(reply.origin, reply.bytes) {
                Some((_, displaced)) => self.give_up(out, displaced),
                None => return self.give_up(out, reply),
            }
        }
        let (name, until) = (reply.name(), out.now + ANSWER_KEPT_FOR);
        let key = self.replies.paused.push(reply.origin, reply.bytes, (until, reply));
        self.replies.places.extend(name.map(|name| (name, Place::Paused(key))));
    }
}
