//! Serves peers under the upload cap: new blocks to relays, then to leaves, then the rest.
//!
//! The [`Uploader`] owns what each peer has asked for and has been told. The queues are here and
//! not in the sockets, so a new block never waits behind history. Within each queue, addresses
//! take turns.

mod announce;
mod history;
mod lanes;
mod payback;
mod pushes;
mod ration;
mod slices;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use kestrel_chain::{BlockId, Chain};

use self::announce::Announcer;
use self::history::{ClientHistory, History};
use self::lanes::{LANES, Lane, PRIORITY_LANES, Turns};
use self::payback::Payback;
use self::pushes::Pushes;
use self::ration::ClientRation;
use self::slices::{SliceQueues, StockedBlock};
use super::download::Scheduler;
use super::peer::Peer;
use super::peers::Peers;
use super::reach::Reachability;
use crate::limits::{
    CONFIRM_BYTES, MAX_MESSAGE_BYTES, QUEUED_ANSWER_BYTES, SMALL_REPLY_BYTES, URGENT_INTERVAL,
    URGENT_KILOBYTES,
};
use crate::outbox::Outbox;
use crate::sync::replay::Replay;
use crate::timing::{Alarm, Allowance};
use crate::{HeldRuns, Message, PeerId, Shares, Stats};

/// What the uploader reads of the rest of the machine, and where its outputs go.
pub(crate) struct Context<'a> {
    pub out: &'a mut Outbox,
    pub stats: &'a mut Stats,
    pub peers: &'a Peers,
    pub reach: &'a Reachability,
    pub target: &'a Chain,
    pub replay: &'a Replay,
    pub downloads: &'a Scheduler,
    pub duty: Duty,
    /// What the log of runs holds.
    pub runs: &'a Arc<HeldRuns>,
}

/// How much this node serves.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Duty {
    /// It has been told to serve nobody.
    Nothing,
    /// A leaf gives back the history that it has fetched.
    Payback,
    Relay,
    /// `source` is the connection to its full node.
    Provider {
        source: Option<PeerId>,
        is_rationing: bool,
        free_places: usize,
    },
}

impl Duty {
    fn is_host(self) -> bool {
        matches!(self, Self::Relay | Self::Provider { .. })
    }

    fn is_provider(self) -> bool {
        matches!(self, Self::Provider { .. })
    }

    fn is_rationing(self) -> bool {
        matches!(self, Self::Provider { is_rationing: true, .. })
    }
}

pub(crate) enum UploadEvent {
    /// The peer has gone over a limit that no honest one reaches.
    Flooded(PeerId),
    /// The peer must make room, or has used up its ration.
    Dismissed(PeerId),
}

/// One peer, as somebody to be served.
#[derive(Default)]
struct Client {
    queued_slices: usize,
    slice_allowance: Allowance,
    history: ClientHistory,
    ration: ClientRation,
    reply_bytes: usize,
    /// In kilobytes.
    urgent_allowance: Allowance,
    unconfirmed_bytes: usize,
    confirmations: u32,
    /// The announcer's version when it was last told of slices.
    told: u64,
    /// It is a visitor, and visitors have a line of their own.
    is_on_callers_line: bool,
}

/// A peer that has never been served has no entry.
#[derive(Default)]
struct Clients(BTreeMap<PeerId, Box<Client>>, CallersLine);

/// Until when the [line of the visitors](Outbox::callers_rate) is busy.
type CallersLine = Option<Duration>;

impl Clients {
    /// The connection must be open, or the entry would never be removed.
    fn entry(&mut self, id: PeerId) -> &mut Client {
        self.0.entry(id).or_default()
    }

    /// A peer that reads slowly must not hold up the others.
    fn is_open(&self, id: PeerId) -> bool {
        self.0
            .get(&id)
            .is_none_or(|it| it.confirmations < 2 && !(it.is_on_callers_line && self.1.is_some()))
    }
}

#[derive(Default)]
pub(crate) struct Uploader {
    clients: Clients,
    /// The newest blocks that this node has slices of.
    stock: BTreeMap<BlockId, StockedBlock>,
    slices: SliceQueues,
    /// Each weighs its length in bytes.
    replies: Shares<(PeerId, Message, usize)>,
    /// Replies that go before the slices.
    urgent: VecDeque<(PeerId, Message, usize)>,
    history: History,
    pushes: Pushes,
    payback: Payback,
    announcer: Announcer,
    turns: Turns,
    /// The length of the newest message, which its lane is charged.
    last_sent_bytes: usize,
    /// When the overloaded visitors' part of the line will have paid for all that they were sent.
    overloaded_paid_at: Duration,
    events: VecDeque<UploadEvent>,
    alarm: Alarm,
}

impl Uploader {
    /// Whether this peer is waiting for anything.
    pub fn owes(&self, id: PeerId) -> bool {
        let is_waiting =
            |it: &Client| it.queued_slices + it.reply_bytes > 0 || it.history.is_busy();
        self.clients.0.get(&id).is_some_and(|it| is_waiting(it))
    }

    pub fn is_backlogged(&self, id: PeerId) -> bool {
        let queued = self.clients.0.get(&id).map_or(0, |client| client.reply_bytes);
        queued > MAX_MESSAGE_BYTES || queued > 0 && self.replies.weight() > QUEUED_ANSWER_BYTES
    }

    pub fn on_closed(&mut self, cx: &mut Context, id: PeerId, peer: &Peer) {
        if peer.is_source() && self.history.reading_source {
            self.on_item_read(cx, None);
        }
        self.pushes.forget(id);
        self.payback.forget(id);
        if self.owes(id) {
            self.history.forget(id);
            self.slices.remove_from(peer.origin, |(to, ..)| *to == id);
            self.replies.remove_from(peer.origin, |(to, ..)| *to == id);
            self.urgent.retain(|(to, ..)| *to != id);
        }
        self.clients.0.remove(&id);
    }

    pub fn on_flushed(&mut self, id: PeerId) {
        if !self.clients.is_open(id) {
            self.alarm.ring();
        }
        if let Some(client) = self.clients.0.get_mut(&id) {
            client.confirmations = client.confirmations.saturating_sub(1);
        }
    }

    /// Sends something that is neither a slice nor a bundle. It is dropped if the peer's queue is
    /// full, and the peer's own time-out then applies.
    pub fn send_reply(&mut self, cx: &mut Context, id: PeerId, message: Message) {
        let bytes = message.wire_len();
        let Some(peer) = cx.peers.get(&id) else { return };
        self.clients.entry(id).is_on_callers_line =
            peer.is_visiting() && cx.out.callers_rate.is_some();
        // Visitors are many, and together their small replies could take the whole uplink.
        let may_skip = !peer.is_visiting() || cx.out.uplink_busy_until().is_none();
        let is_next = self.clients.entry(id).reply_bytes == 0 && self.clients.is_open(id);
        if may_skip && bytes <= SMALL_REPLY_BYTES && is_next {
            return self.transmit(cx.out, id, message, bytes);
        }
        if self.is_backlogged(id) {
            return;
        }
        while self.replies.weight() > 2 * QUEUED_ANSWER_BYTES {
            let Some((to, _, bytes)) = self.replies.displace(peer.origin, bytes) else { return };
            self.clients.entry(to).reply_bytes -= bytes;
        }
        self.clients.entry(id).reply_bytes += bytes;
        self.replies.push(peer.origin, bytes, (id, message, bytes));
        self.alarm.ring();
    }

    /// The same for a reply that a member needs as soon as it does a new block, and that would
    /// otherwise leave only after the last slice. Each member gets only so many bytes in this way.
    pub fn send_urgent_reply(&mut self, cx: &mut Context, id: PeerId, message: Message) {
        let (bytes, Some(peer)) = (message.wire_len(), cx.peers.get(&id)) else { return };
        let (client, kilobytes) = (self.clients.entry(id), bytes.div_ceil(1_000) as u32);
        let is_urgent = peer.is_member()
            && client.reply_bytes + bytes <= 1_000 * URGENT_KILOBYTES as usize
            && client.urgent_allowance.take(
                cx.out.now,
                kilobytes,
                URGENT_KILOBYTES,
                URGENT_INTERVAL,
            );
        if !is_urgent {
            return self.send_reply(cx, id, message);
        }
        client.reply_bytes += bytes;
        self.urgent.push_back((id, message, bytes));
        self.alarm.ring();
    }

    fn transmit(&mut self, out: &mut Outbox, id: PeerId, message: Message, bytes: usize) {
        self.last_sent_bytes = bytes;
        self.charge_if_overloaded(out, id, bytes);
        let client = self.clients.entry(id);
        client.unconfirmed_bytes += bytes;
        let confirm = client.unconfirmed_bytes >= CONFIRM_BYTES;
        if confirm {
            (client.unconfirmed_bytes, client.confirmations) = (0, client.confirmations + 1);
        }
        if let (true, Some(rate)) = (client.is_on_callers_line, out.callers_rate) {
            self.clients.1 = Some(out.now + out.time_on_line(bytes, rate));
            self.alarm.ring();
        }
        out.send_measured(id, message, bytes, confirm);
    }

    pub fn poll_event(&mut self) -> Option<UploadEvent> {
        self.events.pop_front()
    }

    /// When to call [`Uploader::run`], if no input comes first.
    pub fn deadline(&self) -> Duration {
        self.alarm.at()
    }

    pub fn run(&mut self, cx: &mut Context) {
        self.alarm = Alarm::silent();
        self.clients.1.take_if(|free_at| self.alarm.reached(cx.out.now, *free_at));
        self.announce(cx);
        loop {
            // The next bundle is read while the uplink is still busy with the last.
            let history = self.prepare_history(cx.out, cx.target.height()).filter(|_| {
                let yields_until = self.history.busy_until(cx.out);
                yields_until.inspect(|at| self.alarm.set(*at)).is_none()
            });
            if let Some(free_at) = cx.out.uplink_busy_until() {
                let has_replies = !self.replies.is_empty() || !self.urgent.is_empty();
                if history.is_some() || has_replies || !self.slices.is_empty() {
                    self.alarm.set(free_at);
                }
                break;
            }
            if !self.send_next(cx, history) {
                break;
            }
        }
        self.slices.sweep_cache(cx.out.now, &mut self.alarm);
    }

    /// Sends one message, if any lane has one ready.
    fn send_next(&mut self, cx: &mut Context, history: Option<PeerId>) -> bool {
        let first = if self.slices.priority_lapsed { 0 } else { PRIORITY_LANES };
        let urgent = self.urgent.iter().position(|(to, ..)| self.clients.is_open(*to));
        if let Some(reply) = urgent.and_then(|place| self.urgent.remove(place)) {
            self.transmit_reply(cx.out, reply);
            return true;
        }
        if LANES[..first].iter().any(|lane| self.send_slice(cx, *lane)) {
            return true;
        }
        let in_turn = self.turns.order().into_iter();
        let served = in_turn.filter(|lane| *lane as usize >= first).find(|&lane| match lane {
            Lane::Replies => self.send_queued_reply(cx.out),
            Lane::History => self.send_part(cx, history),
            _ => self.send_slice(cx, lane),
        });
        served.inspect(|lane| self.turns.on_sent(*lane, self.last_sent_bytes)).is_some()
    }

    fn send_queued_reply(&mut self, out: &mut Outbox) -> bool {
        let next = self.replies.pop(|(to, ..)| self.clients.is_open(*to));
        next.map(|reply| self.transmit_reply(out, reply)).is_some()
    }

    fn transmit_reply(&mut self, out: &mut Outbox, (to, message, bytes): (PeerId, Message, usize)) {
        self.clients.entry(to).reply_bytes -= bytes;
        self.transmit(out, to, message, bytes);
    }
}
