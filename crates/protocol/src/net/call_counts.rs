//! Why a node has dialled providers or sent them datagrams, and how long the gate has held it back.

use std::time::Duration;

use super::dialler::Priority;
use super::peer::Errand;
use super::sendings::PURPOSES;
use crate::Machine;

#[derive(Clone, Copy)]
enum Reason {
    /// The node has started or woken.
    Start,
    /// The cross-check wants an answer to a nonce.
    Question,
    /// The node wants to know whether its own line works.
    Outage,
    /// No relay has passed on the provider's heartbeat.
    Unheard,
    /// For a place, for referrals, or to be called back.
    Peers,
    /// For blocks that relays don't supply.
    Blocks,
    /// To ask who holds old history.
    Holders,
    /// For the wallet, the market or another service.
    Service,
}

const NAMES: [&str; Reason::Service as usize + 1] =
    ["start", "question", "outage", "unheard", "peers", "blocks", "holders", "service"];

/// Totals since the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CallCounts {
    dials: [u32; NAMES.len()],
    datagrams: [u32; PURPOSES.len()],
    /// The time for which a question or a service's call has waited at the gate.
    pub held: Duration,
}

impl CallCounts {
    pub fn by_reason(&self) -> impl Iterator<Item = (&'static str, u64)> {
        let counts = self.dials.into_iter().chain(self.datagrams).map(u64::from);
        NAMES.into_iter().chain(PURPOSES).zip(counts)
    }

    pub fn since(&self, earlier: &Self) -> Self {
        fn less<const N: usize>(counts: [u32; N], earlier: [u32; N]) -> [u32; N] {
            std::array::from_fn(|at| counts[at].wrapping_sub(earlier[at]))
        }
        Self {
            dials: less(self.dials, earlier.dials),
            datagrams: less(self.datagrams, earlier.datagrams),
            held: self.held - earlier.held,
        }
    }
}

#[derive(Default)]
pub(crate) struct CallCounter {
    counts: CallCounts,
    held_since: Option<Duration>,
}

impl CallCounter {
    pub fn on_dial(&mut self, errand: Errand, priority: Priority) {
        let reason = match (errand, priority) {
            (Errand::LineTest | Errand::Probe, _) | (_, Priority::Probe) => Reason::Outage,
            (Errand::Join, Priority::Question) => Reason::Start,
            (Errand::Listen, Priority::Question) => Reason::Question,
            (Errand::Join, _) => Reason::Peers,
            (Errand::Listen, _) => Reason::Unheard,
            (Errand::Rescue | Errand::Fetch, _) => Reason::Blocks,
            (Errand::Lookup(_), _) => Reason::Holders,
            (Errand::Call, _) => Reason::Service,
        };
        let count = &mut self.counts.dials[reason as usize];
        *count = count.wrapping_add(1);
    }

    /// Call this at the end of each turn.
    pub fn note_held(&mut self, now: Duration, is_held: bool) {
        let since = std::mem::replace(&mut self.held_since, is_held.then_some(now));
        self.counts.held += since.map_or(Duration::ZERO, |since| now - since);
    }

    /// The time asleep was not spent waiting.
    pub fn on_wake(&mut self) {
        self.held_since = None;
    }
}

impl Machine {
    pub fn call_counts(&self) -> CallCounts {
        CallCounts { datagrams: self.sendings.questions_sent, ..self.dialler.counter.counts }
    }
}
