//! Shares a home's downlink among its connections.
//!
//! Senders do not hear that the line is full. What they would have held back waits here instead,
//! and the connections take turns by bytes, as in self-clocked fair queueing (Golestani, 1994).

use std::collections::{BTreeMap, BTreeSet};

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

type Turn = (u64, u64);

pub struct Downlink<T> {
    /// By the bytes that each connection will have had when the message is whole, and then by age.
    waiting: BTreeMap<Turn, (Option<PeerId>, Arrival<T>)>,
    /// The same by connection. A crowd both fills the queue and closes connections, so a search of
    /// the queue at each close would cost the square of its size.
    turns: BTreeSet<(Option<PeerId>, Turn)>,
    /// That figure for each connection's last message, and for the last message admitted.
    last: BTreeMap<Option<PeerId>, u64>,
    served: u64,
    count: u64,
}

impl<T> Downlink<T> {
    pub fn new() -> Self {
        let (waiting, turns, last) = Default::default();
        Self { waiting, turns, last, served: 0, count: 0 }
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
        self.waiting.insert((*last, self.count), (peer, arrival));
        self.turns.insert((peer, (*last, self.count)));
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
        let (turn, (peer, arrival)) = self.waiting.pop_first()?;
        self.turns.remove(&(peer, turn));
        self.served = turn.0;
        if self.waiting.is_empty() {
            self.last.clear();
        }
        Some(carry(arrival, now, pipe))
    }

    /// Drops the waiting messages that are not to be kept.
    pub fn retain(&mut self, keep: impl Fn(&T) -> bool) {
        self.waiting.retain(|_, (_, arrival)| keep(&arrival.message));
        self.turns.retain(|(_, turn)| self.waiting.contains_key(turn));
    }

    /// The same among the messages of one connection.
    pub fn retain_of(&mut self, peer: PeerId, keep: impl Fn(&T) -> bool) {
        let its = (Some(peer), (0, 0))..=(Some(peer), (u64::MAX, u64::MAX));
        let is_dropped = |(_, turn): &(_, Turn)| {
            !keep(&self.waiting[turn].1.message) && self.waiting.remove(turn).is_some()
        };
        self.turns.extract_if(its, is_dropped).for_each(drop);
    }
}

/// A message's bytes have been flowing in since it began, as far as the line was free.
fn carry<T>(arrival: Arrival<T>, now: Nanos, pipe: &mut Pipe) -> (T, Nanos) {
    (arrival.message, pipe.send(arrival.began, arrival.bytes).max(now))
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn closing_a_connection_looks_at_its_own_messages_alone() {
        let (mut downlink, mut pipe) = (Downlink::new(), Pipe::new(1_000));
        for message in 0..1_000 {
            let arrival = Arrival { message, bytes: 1_000, began: 0 };
            downlink.arrive(0, Some(PeerId(message / 2)), arrival, &mut pipe);
        }
        let looks = Cell::new(0);
        downlink.retain_of(PeerId(7), |&message| (looks.set(looks.get() + 1), message != 14).1);
        let admit = || Some(downlink.admit(pipe.has_room_at(), &mut pipe)?.0);
        let left: Vec<_> = std::iter::from_fn(admit).filter(|message| message / 2 == 7).collect();
        assert_eq!((looks.get(), left), (2, vec![15]));
        assert!(downlink.turns.is_empty());
    }
}
