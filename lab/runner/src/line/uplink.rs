//! A wire that its busy flows share equally, computed as a fluid.
//!
//! Nothing happens between two departures, so the wire needs one timer for each chunk and none for
//! each packet. `served` counts the bytes that a flow would have been given had it always been
//! busy. A chunk leaves when that count reaches its tag, which never has to be revised when other
//! flows come and go.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

pub type FlowId = u64;

/// A chunk whose last byte has left.
pub struct Departure<T> {
    pub at: Instant,
    pub flow: FlowId,
    pub chunk: T,
}

#[derive(Default)]
struct Flow {
    last_tag: u64,
    chunks: usize,
    bytes: usize,
}

pub struct Uplink<T> {
    bytes_per_s: f64,
    served: f64,
    /// When `served` was true.
    as_of: Instant,
    busy: BTreeMap<FlowId, Flow>,
    /// By tag, then by order of arrival. Each chunk has its flow and its bytes on the wire.
    queue: BTreeMap<(u64, u64), (FlowId, usize, T)>,
    pushed: u64,
}

impl<T> Uplink<T> {
    pub fn new(bytes_per_s: u64, now: Instant) -> Self {
        Self {
            bytes_per_s: bytes_per_s as f64,
            served: 0.0,
            as_of: now,
            busy: BTreeMap::new(),
            queue: BTreeMap::new(),
            pushed: 0,
        }
    }

    /// Queues a chunk as of the last `pop` that returned nothing.
    pub fn push(&mut self, id: FlowId, bytes: usize, chunk: T) {
        let flow = self.busy.entry(id).or_default();
        flow.last_tag = flow.last_tag.max(self.served.ceil() as u64) + bytes as u64;
        flow.chunks += 1;
        flow.bytes += bytes;
        self.pushed += 1;
        self.queue.insert((flow.last_tag, self.pushed), (id, bytes, chunk));
    }

    /// Changes the speed as of the last `pop` that returned nothing.
    pub fn set_speed(&mut self, bytes_per_s: u64) {
        self.bytes_per_s = bytes_per_s as f64;
    }

    /// The bytes of one flow that have not left yet.
    pub fn queued(&self, id: FlowId) -> usize {
        self.busy.get(&id).map_or(0, |flow| flow.bytes)
    }

    /// How many flows share the wire once this one is busy.
    pub fn sharers(&self, id: FlowId) -> usize {
        self.busy.len() + usize::from(!self.busy.contains_key(&id))
    }

    /// How long a flow would take to send its queue and `more` bytes, if no other came or went.
    pub fn time_for(&self, id: FlowId, more: usize) -> Duration {
        let bytes = (self.queued(id) + more) * self.sharers(id);
        Duration::from_secs_f64(bytes as f64 / self.bytes_per_s)
    }

    /// When the next chunk leaves, unless more are pushed.
    pub fn next_departure(&self) -> Option<Instant> {
        let (&(tag, _), _) = self.queue.first_key_value()?;
        let left = (tag as f64 - self.served).max(0.0);
        Some(self.as_of + Duration::from_secs_f64(left / self.share()))
    }

    /// Takes the next chunk that left by `now`. If there is none, the wire is brought up to `now`.
    pub fn pop(&mut self, now: Instant) -> Option<Departure<T>> {
        let Some(at) = self.next_departure().filter(|&at| at <= now) else {
            if !self.busy.is_empty() {
                self.served += (now - self.as_of).as_secs_f64() * self.share();
            }
            self.as_of = now;
            return None;
        };
        let ((tag, _), (id, bytes, chunk)) = self.queue.pop_first()?;
        self.served = self.served.max(tag as f64);
        self.as_of = at;
        let flow = self.busy.get_mut(&id)?;
        flow.chunks -= 1;
        flow.bytes -= bytes;
        if flow.chunks == 0 {
            self.busy.remove(&id);
        }
        Some(Departure { at, flow: id, chunk })
    }

    fn share(&self) -> f64 {
        self.bytes_per_s / self.busy.len() as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Plays `(millisecond, flow, bytes)` pushes on a wire of one byte a millisecond, and gives
    /// each departure's `(millisecond, flow)`.
    fn departures(pushes: &[(u64, FlowId, usize)]) -> Vec<(u64, FlowId)> {
        let start = Instant::now();
        let mut wire = Uplink::new(1000, start);
        let mut left = Vec::new();
        let mut run_to = |wire: &mut Uplink<()>, ms| {
            while let Some(chunk) = wire.pop(start + Duration::from_millis(ms)) {
                left.push((((chunk.at - start).as_secs_f64() * 1e3).round() as u64, chunk.flow));
            }
        };
        for &(ms, flow, len) in pushes {
            run_to(&mut wire, ms);
            wire.push(flow, len, ());
        }
        run_to(&mut wire, 1_000_000);
        left
    }

    #[test]
    fn a_lone_flow_gets_the_whole_wire() {
        assert_eq!(departures(&[(0, 1, 100), (0, 1, 50)]), [(100, 1), (150, 1)]);
    }

    #[test]
    fn a_small_chunk_does_not_wait_behind_a_large_one() {
        assert_eq!(departures(&[(0, 1, 1000), (100, 2, 10)]), [(120, 2), (1010, 1)]);
    }

    #[test]
    fn idle_time_is_not_saved_up() {
        assert_eq!(departures(&[(0, 1, 10), (500, 1, 100)]), [(10, 1), (600, 1)]);
    }

    #[test]
    fn a_flow_gains_nothing_by_writing_small_chunks() {
        let left = departures(&[(0, 1, 100), (0, 2, 25), (0, 2, 25), (0, 2, 25), (0, 2, 25)]);
        assert_eq!(left, [(50, 2), (100, 2), (150, 2), (200, 1), (200, 2)]);
    }
}
