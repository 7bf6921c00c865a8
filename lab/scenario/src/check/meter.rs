//! Measures waits, availability and resources, for the whole run and for each event.

use super::node::{Node, Wait};
use crate::{
    Counters, Delivery, EventId, Millis, Summary,
    summary::{Usage, raise},
    waits::Waits,
};

#[derive(Default)]
pub(super) struct Meter {
    pub summary: Summary,
    pub now: Millis,
    /// The event of the latest step that named one.
    pub event: Option<EventId>,
    /// Nodes that count towards availability now, and those of them that are synced.
    following: u64,
    available: u64,
}

impl Meter {
    pub fn advance(&mut self, to: Millis) {
        let elapsed = to.saturating_sub(self.now);
        let (following, available) = (self.following * elapsed, self.available * elapsed);
        self.now += elapsed;
        self.usage(self.event, |usage| {
            usage.following_ms += following;
            usage.available_ms += available;
        });
    }

    /// Takes note of a change in a node's [presence](Node::presence).
    pub fn recount(&mut self, before: (u64, u64), after: (u64, u64)) {
        self.following = self.following + after.0 - before.0;
        self.available = self.available + after.1 - before.1;
    }

    /// Ends the node's waits for blocks with at most `work`.
    pub fn ready(&mut self, node: &mut Node, work: u128) {
        let now = self.now;
        for Wait { event, since, .. } in node.waits.extract_if(.., |wait| wait.work <= work) {
            self.usage(Some(event), |usage| usage.waits.record(now - since));
        }
    }

    pub fn delivered(&mut self, event: EventId, delivery: Delivery) {
        self.usage(Some(event), |Usage { waits, .. }| match delivery {
            Delivery::After(wait) => waits.record(wait),
            Delivery::Interrupted => waits.interrupted += 1,
            Delivery::Never => waits.never += 1,
        });
    }

    /// Ends all of the node's waits without its having got ready.
    pub fn abandon(&mut self, node: &mut Node, count: fn(&mut Waits)) {
        for wait in node.waits.drain(..) {
            self.usage(Some(wait.event), |usage| count(&mut usage.waits));
        }
    }

    pub fn counters(&mut self, node: &mut Node, new: Counters) {
        let old = std::mem::replace(&mut node.counters, new);
        if self.now == 0 {
            node.first_counters = new;
            return;
        }
        self.usage(self.event, |usage| {
            usage.rollbacks += new.rollbacks.saturating_sub(old.rollbacks);
            if node.steady {
                usage.bytes_received += new.bytes_received.saturating_sub(old.bytes_received);
                usage.bundle_bytes += new.bundle_bytes.saturating_sub(old.bundle_bytes);
                usage.memory_bytes = usage.memory_bytes.max(new.memory_bytes);
            }
        });
    }

    pub fn copies(&mut self, copies: f64) {
        self.usage(self.event, |usage| raise(&mut usage.copies, Some(copies)));
    }

    pub fn finish(&mut self, node: &mut Node) {
        self.abandon(node, |waits| waits.never += 1);
        let (first, last) = (node.first_counters, node.counters);
        if node.steady && last.bundle_bytes > first.bundle_bytes {
            let received = last.bytes_received.saturating_sub(first.bytes_received);
            let ratio = received as f64 / (last.bundle_bytes - first.bundle_bytes) as f64;
            raise(&mut self.summary.worst_bytes_ratio, Some(ratio));
        }
    }

    fn usage(&mut self, event: Option<EventId>, update: impl Fn(&mut Usage)) {
        update(&mut self.summary.whole);
        if let Some(event) = event {
            update(&mut self.summary.events[event]);
        }
    }
}
