//! Serves peers under the upload cap: new blocks to relays, then to leaves, then the rest.
//!
//! The [`Uploader`] owns what each peer has asked for and has been told. The queues are here and
//! not in the sockets, so a new block never waits behind history. Within each queue, addresses
//! take turns.

mod announce;
mod history;
mod intake;
mod lanes;
mod payback;
mod pushes;
mod ration;
mod replies;
mod slices;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use kestrel_chain::{BlockId, Chain};

use self::announce::Announcer;
use self::history::{ClientHistory, History};
use self::intake::Intake;
use self::lanes::{LANES, Lane, PRIORITY_LANES, Turns};
use self::payback::Payback;
use self::pushes::Pushes;
use self::ration::ClientRation;
use self::replies::Replies;
use self::slices::{SliceQueues, StockedBlock};
use super::download::Scheduler;
use super::peer::Peer;
use super::peers::Peers;
use super::reach::Reachability;
use crate::limits::CONFIRM_BYTES;
use crate::outbox::Outbox;
use crate::sync::replay::Replay;
use crate::timing::{Alarm, Allowance};
use crate::{HeldRuns, Message, PeerId, Stats};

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
    /// When even the slowest line will have carried the replies that have been sent.
    replies_drained_at: Duration,
    /// In kilobytes.
    urgent_allowance: Allowance,
    intake: Intake,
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
    replies: Replies,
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

    pub fn on_closed(&mut self, cx: &mut Context, id: PeerId, peer: &Peer) {
        if peer.is_source() && self.history.reading_source {
            self.on_item_read(cx, None);
        }
        self.pushes.forget(id);
        self.payback.forget(id);
        if self.owes(id) {
            self.history.forget(id);
            self.slices.remove_from(peer.origin, |(to, ..)| *to == id);
            self.replies.forget(id, peer.origin);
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

    /// Sends one piece of a long answer.
    fn transmit_piece(&mut self, out: &mut Outbox, id: PeerId, message: Message, bytes: usize) {
        let client = self.clients.entry(id);
        if client.unconfirmed_bytes + bytes >= client.intake.confirm_bytes(out) {
            client.unconfirmed_bytes = CONFIRM_BYTES;
        }
        self.transmit(out, id, message, bytes);
    }

    fn transmit(&mut self, out: &mut Outbox, id: PeerId, message: Message, bytes: usize) {
        self.last_sent_bytes = bytes;
        self.charge_if_overloaded(out, id, bytes);
        let client = self.clients.entry(id);
        client.intake.on_sent(out, bytes);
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
                if history.is_some() || self.replies.is_waiting() || !self.slices.is_empty() {
                    self.alarm.set(free_at);
                }
                break;
            }
            if !self.send_next(cx, history) {
                break;
            }
        }
        self.expire_answers(cx.out);
        self.slices.sweep_cache(cx.out.now, &mut self.alarm);
    }

    /// Sends one message, if any lane has one ready.
    fn send_next(&mut self, cx: &mut Context, history: Option<PeerId>) -> bool {
        let first = if self.slices.priority_lapsed { 0 } else { PRIORITY_LANES };
        if self.send_urgent_reply(cx.out) {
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
}
