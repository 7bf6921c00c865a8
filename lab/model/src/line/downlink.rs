//! Shares a home's downlink among its connections.
//!
//! Senders do not hear that the line is full. What they would have held back waits here instead,
//! and the connections take turns by bytes, as in self-clocked fair queueing (Golestani, 1994).

use std::collections::BTreeMap;

use kestrel_protocol::PeerId;

use super::Pipe;
use crate::engine::{NEVER, Nanos};

/// A message as it would arrive if it had the line to itself.
pub struct Arrival<T> {
    pub message: T,
    pub bytes: u64,
    /// When its first byte came.
    pub began: Nanos,
}

pub struct Downlink<T> {
    /// By the bytes that each connection will have had when the message is whole, and then by age.
    waiting: BTreeMap<(u64, u64), Arrival<T>>,
    /// That figure for each connection's last message, and for the last message admitted.
    last: BTreeMap<Option<PeerId>, u64>,
    served: u64,
    count: u64,
}

impl<T> Downlink<T> {
    pub fn new() -> Self {
        Self { waiting: BTreeMap::new(), last: BTreeMap::new(), served: 0, count: 0 }
    }

    /// Returns the message and when it is whole, unless it must wait for [`Downlink::admit`].
    /// Callers that have no connection yet share one turn.
    pub fn arrive(
        &mut self,
        now: Nanos,
        peer: Option<PeerId>,
        arrival: Arrival<T>,
        pipe: &mut Pipe,
    ) -> Option<(T, Nanos)> {
        if self.waiting.is_empty() && pipe.has_room_at() <= now {
            return Some(carry(arrival, now, pipe));
        }
        let last = self.last.entry(peer).or_default();
        *last = self.served.max(*last) + arrival.bytes;
        self.count += 1;
        self.waiting.insert((*last, self.count), arrival);
        None
    }

    pub fn alarm(&self, pipe: &Pipe) -> Nanos {
        if self.waiting.is_empty() { NEVER } else { pipe.has_room_at() }
    }

    /// The next waiting message and when it is whole, if the line has room for it.
    pub fn admit(&mut self, now: Nanos, pipe: &mut Pipe) -> Option<(T, Nanos)> {
        if now < pipe.has_room_at() {
            return None;
        }
        let ((served, _), arrival) = self.waiting.pop_first()?;
        self.served = served;
        if self.waiting.is_empty() {
            self.last.clear();
        }
        Some(carry(arrival, now, pipe))
    }

    /// Drops the waiting messages that are not to be kept.
    pub fn retain(&mut self, keep: impl Fn(&T) -> bool) {
        self.waiting.retain(|_, arrival| keep(&arrival.message));
    }
}

/// A message's bytes have been flowing in since it began, as far as the line was free.
fn carry<T>(arrival: Arrival<T>, now: Nanos, pipe: &mut Pipe) -> (T, Nanos) {
    (arrival.message, pipe.send(arrival.began, arrival.bytes).max(now))
}
