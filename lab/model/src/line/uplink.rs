//! Shares a home's uplink among its connections, each of which has a window and loses packets.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use kestrel_protocol::PeerId;
use kestrel_scenario::flow::Flow;
use litemap::LiteMap;
use rand::rngs::SmallRng;

use super::Pipe;
use crate::engine::{NEVER, Nanos};

/// What has become of the messages.
pub enum Progress<T> {
    /// A message that was to be confirmed has left, although some of it may yet be lost.
    Flushed { peer: PeerId, at: Nanos },
    /// The last segment that the receiver lacked for this message has left. Its first left at `began`.
    Whole { peer: PeerId, message: T, began: Nanos, at: Nanos },
}

struct Queued<T> {
    message: T,
    /// Where it ends in the stream.
    end: u64,
    confirm: bool,
    began: Nanos,
}

struct Sender<T> {
    flow: Flow,
    /// So many of its bytes take the line's time for one.
    discount: u64,
    queue: VecDeque<Queued<T>>,
    /// How many of those messages have been sent once.
    sent: usize,
    /// Its turn in the heap. Any other that names it is stale.
    turn: Option<Turn>,
    is_closed: bool,
}

/// When a sender is due, and a count that serves the senders of one instant in rotation.
type Turn = (Nanos, u64);

pub struct Uplink<T> {
    senders: LiteMap<PeerId, Box<Sender<T>>>,
    turns: BinaryHeap<Reverse<(Turn, PeerId)>>,
    turns_given: u64,
    pub rng: SmallRng,
}

impl<T> Uplink<T> {
    pub fn new(rng: SmallRng) -> Self {
        Self { senders: LiteMap::new(), turns: BinaryHeap::new(), turns_given: 0, rng }
    }

    pub fn open(&mut self, peer: PeerId, flow: Flow, discount: u64) {
        let sender = Sender {
            flow,
            discount,
            queue: VecDeque::new(),
            sent: 0,
            turn: None,
            is_closed: false,
        };
        self.senders.insert(peer, Box::new(sender));
    }

    pub fn write(&mut self, now: Nanos, peer: PeerId, message: T, bytes: u64, confirm: bool) {
        let Some(sender) = self.senders.get_mut(&peer) else { return };
        let end = sender.flow.write(bytes.max(1));
        sender.queue.push_back(Queued { message, end, confirm, began: NEVER });
        sender.line_up(now, peer, &mut self.turns, &mut self.turns_given);
    }

    /// Sends what is queued, then `farewell`, and then forgets the connection.
    pub fn close(&mut self, now: Nanos, peer: PeerId, farewell: T) {
        self.write(now, peer, farewell, 0, false);
        self.senders.get_mut(&peer).into_iter().for_each(|sender| sender.is_closed = true);
    }

    /// Forgets the connection with all that is queued on it.
    pub fn abort(&mut self, peer: PeerId) {
        self.senders.remove(&peer);
    }

    /// Forgets every connection, and returns the farewells that had yet to get through.
    pub fn abort_all(&mut self) -> Vec<T> {
        self.turns.clear();
        let closed = std::mem::take(&mut self.senders).into_iter().filter(|(_, it)| it.is_closed);
        closed.filter_map(|(_, mut sender)| Some(sender.queue.pop_back()?.message)).collect()
    }

    /// When [`Uplink::pump`] next has something to do.
    pub fn alarm(&self, pipe: &Pipe) -> Nanos {
        self.turns.peek().map_or(NEVER, |Reverse(((due, _), _))| pipe.has_room_at().max(*due))
    }

    /// Gives each sender that is due one segment in turn, for as long as the line has room.
    pub fn pump(&mut self, now: Nanos, pipe: &mut Pipe, mut report: impl FnMut(Progress<T>)) {
        while self.alarm(pipe) <= now
            && let Some(Reverse((turn, peer))) = self.turns.pop()
        {
            let Some(sender) = self.senders.get_mut(&peer).filter(|it| it.turn == Some(turn))
            else {
                continue;
            };
            sender.turn = None;
            let send = |bytes: u64| pipe.send(now, bytes.div_ceil(sender.discount));
            if let Some(left) = sender.flow.transmit(now, &mut self.rng, send) {
                sender.note_progress(peer, left, &mut report);
            }
            sender.line_up(now, peer, &mut self.turns, &mut self.turns_given);
            if sender.is_closed && sender.queue.is_empty() {
                self.senders.remove(&peer);
            }
        }
    }
}

impl<T> Sender<T> {
    fn line_up(
        &mut self,
        now: Nanos,
        peer: PeerId,
        turns: &mut BinaryHeap<Reverse<(Turn, PeerId)>>,
        given: &mut u64,
    ) {
        let Some(due) = self.flow.due().map(|due| due.max(now)) else { return };
        if self.turn.is_none_or(|(at, _)| due < at) {
            *given += 1;
            turns.push(Reverse((*self.turn.insert((due, *given)), peer)));
        }
    }

    fn note_progress(&mut self, peer: PeerId, at: Nanos, mut report: impl FnMut(Progress<T>)) {
        while let Some(queued) = self.queue.get_mut(self.sent) {
            queued.began = queued.began.min(at);
            if queued.end > self.flow.sent() {
                break;
            }
            if queued.confirm {
                report(Progress::Flushed { peer, at });
            }
            self.sent += 1;
        }
        while self.queue.front().is_some_and(|queued| queued.end <= self.flow.delivered())
            && let Some(Queued { message, began, .. }) = self.queue.pop_front()
        {
            report(Progress::Whole { peer, message, began, at });
            self.sent -= 1;
        }
        // Most connections are idle, and a large fleet has millions of them.
        if self.queue.is_empty() {
            self.queue.shrink_to_fit();
        }
    }
}
