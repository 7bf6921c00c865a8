//! Measures waits, availability and resources, for the whole run and for each event.

use super::node::{Node, Wait};
use crate::{
    Counters, Delivery, EventId, Home, Millis, Summary,
    summary::{Usage, raise},
    waits::Waits,
};

/// What the meter remembers about one node.
#[derive(Default)]
pub(super) struct Metered {
    home: Option<Home>,
    /// The event of the step that last started or woke it.
    pub returned_for: Option<EventId>,
    pub wallet: Reading,
}

/// When a wallet last gave its balances rightly, and the work of the valid block of each.
#[derive(Clone, Copy, Default)]
pub(super) struct Reading {
    pub at: Millis,
    pub tokens: Option<u128>,
    pub coin: Option<u128>,
}

impl Metered {
    pub fn new(home: Option<Home>) -> Self {
        Metered { home, ..Metered::default() }
    }
}

#[derive(Default)]
pub(super) struct Meter {
    /// Whether a wait ends only when the node's wallet is ready too.
    pub awaits_wallets: bool,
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
        let (now, home) = (self.now, node.metered.home);
        let shown = Some(work);
        let (tokens, coin) = match node.metered.wallet {
            _ if !self.awaits_wallets => (shown, shown),
            Reading { at, tokens, coin } if at >= node.started => (tokens.min(shown), coin),
            _ => return,
        };
        for wait in node.waits.iter_mut().filter(|wait| Some(wait.work) <= tokens) {
            if std::mem::take(&mut wait.times_tokens) {
                self.usage(Some(wait.event), |usage| usage.token_waits.record(now - wait.since));
            }
        }
        let has_ended = |wait: &mut Wait| Some(wait.work) <= tokens.min(coin);
        for Wait { event, since, .. } in node.waits.extract_if(.., has_ended) {
            self.summary.events[event].spans.note(since, now);
            self.waits(event, home, |waits| waits.record(now - since));
        }
    }

    /// `since` is when the order was due.
    pub fn delivered(
        &mut self,
        event: EventId,
        home: Option<Home>,
        since: Millis,
        delivery: Delivery,
    ) {
        let until = if let Delivery::After(wait) = delivery { since + wait } else { self.now };
        self.summary.events[event].spans.note(since, until.max(since));
        self.waits(event, home, |waits| match delivery {
            Delivery::After(wait) => waits.record(wait),
            Delivery::Interrupted => waits.interrupted += 1,
            Delivery::Never => waits.never += 1,
        });
    }

    /// Ends all of the node's waits without its having got ready.
    pub fn abandon(&mut self, node: &mut Node, count: fn(&mut Waits)) {
        for wait in node.waits.drain(..) {
            self.summary.events[wait.event].spans.note(wait.since, self.now);
            self.waits(wait.event, node.metered.home, count);
            if wait.times_tokens {
                self.usage(Some(wait.event), |usage| count(&mut usage.token_waits));
            }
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

    pub fn caught_up(&mut self, node: &Node, bytes: u64, blocks: u32) {
        // Catching up before time zero is no part of the run.
        if self.now == 0 && node.metered.returned_for.is_none() {
            return;
        }
        self.usage(node.metered.returned_for, |usage| {
            usage.catch_up_bytes += bytes;
            usage.catch_up_blocks += u64::from(blocks);
        });
    }

    /// A process has just stood still for this long.
    pub fn stalled(&mut self, for_ms: Millis) {
        raise(&mut self.summary.longest_stall_s, Some(for_ms as f64 / 1000.0));
        if self.now > 0 {
            let began = self.now.saturating_sub(for_ms);
            self.summary.seconds.stalled.extend(began / 1000..=self.now / 1000);
        }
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

    fn waits(&mut self, event: EventId, home: Option<Home>, update: impl Fn(&mut Waits)) {
        self.usage(Some(event), |usage| update(usage.waits.entry(home).or_default()));
    }

    fn usage(&mut self, event: Option<EventId>, update: impl Fn(&mut Usage)) {
        update(&mut self.summary.whole);
        if let Some(event) = event {
            update(&mut self.summary.events[event]);
        }
    }
}
