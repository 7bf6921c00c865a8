//! The liar's outgoing mail: messages held back, and its own among the machine's.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_protocol::{Message, Output, PeerId};

/// Who waits to hear that a message was flushed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Waiter {
    Machine,
    Liar,
}

struct Letter {
    peer: PeerId,
    message: Message,
    waiter: Option<Waiter>,
}

#[derive(Default)]
struct Lane {
    /// When the last letter that keeps its place in line is due.
    last_due: Duration,
    waiters: VecDeque<Waiter>,
}

#[derive(Default)]
pub struct Post {
    /// By due time, then by order of posting.
    letters: BTreeMap<(Duration, u64), Letter>,
    posted: u64,
    lanes: BTreeMap<PeerId, Lane>,
}

impl Post {
    pub fn open(&mut self, peer: PeerId) {
        self.lanes.entry(peer).or_default();
    }

    pub fn close(&mut self, peer: PeerId) {
        self.lanes.remove(&peer);
        self.letters.retain(|_, letter| letter.peer != peer);
    }

    pub fn peers(&self) -> impl Iterator<Item = PeerId> {
        self.lanes.keys().copied()
    }

    /// Sends at `due`, but never ahead of an earlier message to the peer, and at least `gap` after it.
    pub fn send(
        &mut self,
        peer: PeerId,
        message: Message,
        waiter: Option<Waiter>,
        due: Duration,
        gap: Duration,
    ) {
        let Some(lane) = self.lanes.get_mut(&peer) else { return };
        lane.last_due = due.max(lane.last_due) + gap;
        self.posted += 1;
        self.letters.insert((lane.last_due, self.posted), Letter { peer, message, waiter });
    }

    pub fn next_due(&self) -> Option<Duration> {
        self.letters.first_key_value().map(|(&(due, _), _)| due)
    }

    pub fn poll(&mut self, now: Duration) -> Option<Output> {
        let first = self.letters.first_entry().filter(|first| first.key().0 <= now)?;
        let Letter { peer, message, waiter } = first.remove();
        if let Some(lane) = self.lanes.get_mut(&peer) {
            lane.waiters.extend(waiter);
        }
        Some(Output::Send { peer, message, confirm: waiter.is_some() })
    }

    /// Whose message the socket has just taken.
    pub fn flushed(&mut self, peer: PeerId) -> Option<Waiter> {
        self.lanes.get_mut(&peer)?.waiters.pop_front()
    }

    /// Whether one of the liar's own messages to the peer is still on its way out.
    pub fn is_busy(&self, peer: PeerId, now: Duration) -> bool {
        let lane = self.lanes.get(&peer);
        lane.is_none_or(|lane| lane.last_due > now || lane.waiters.contains(&Waiter::Liar))
    }
}
