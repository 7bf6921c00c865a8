//! Whether an event's waits measure the product, or the machines that it ran on.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use serde::Serialize;

use crate::Millis;
use crate::load::{MachineLoad, Seconds};

/// The run queues may account for this much of a wait, and for a tenth of its length besides. A wait
/// below the median counts as long as that, since its error moves none of the report's figures.
const FREE_DELAY_MS: Millis = 100;
const DELAY_DIVISOR: Millis = 10;
/// The machines may lose as large a share of the packets as one cable line does.
const MOST_LOSS: f64 = 0.005;

/// When an event's waits were open: for each second, the longest wait that began in it.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Spans(BTreeMap<u64, (Millis, Millis)>);

impl Spans {
    pub fn note(&mut self, since: Millis, until: Millis) {
        let longest = self.0.entry(since / 1000).or_insert((since, until));
        if until - since > longest.1 - longest.0 {
            *longest = (since, until);
        }
    }

    /// Each wait's length, and the seconds that it touches.
    fn each(&self) -> impl Iterator<Item = (Millis, RangeInclusive<u64>)> {
        self.0.values().map(|&(since, until)| (until - since, since / 1000..=until / 1000))
    }

    pub fn seconds(&self) -> BTreeSet<u64> {
        self.each().flat_map(|(_, seconds)| seconds).collect()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Validity {
    pub valid: bool,
    /// The most time that the run queues can have added to one thread during one wait.
    pub host_delay_s: f64,
    /// The largest share of the packets that a machine dropped during one wait.
    pub host_loss: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub void_because: Option<String>,
}

impl Validity {
    /// `None` if the event had no wait, or no machine told its load.
    pub(crate) fn of(spans: &Spans, median: Millis, seconds: &Seconds) -> Option<Self> {
        if spans.0.is_empty() || seconds.machines.is_empty() {
            return None;
        }
        let (mut host_delay_s, mut host_loss, mut void_because) = (0.0, 0.0, None);
        for (wait, span) in spans.each() {
            let mut sum = MachineLoad::default();
            for (_, load) in seconds.machines.range(span.clone()) {
                sum.queued_ms += load.queued_ms;
                sum.delivered += load.delivered;
                sum.dropped += load.dropped;
            }
            let (delay_s, wait_s) = (sum.queued_ms as f64 / 1e3, wait as f64 / 1e3);
            (host_delay_s, host_loss) = (delay_s.max(host_delay_s), sum.loss().max(host_loss));
            let cause = if seconds.stalled.range(span.clone()).next().is_some() {
                "a process stood still".to_owned()
            } else if sum.queued_ms > FREE_DELAY_MS + wait.max(median) / DELAY_DIVISOR {
                format!("threads queued for a core for {delay_s:.2} s")
            } else if sum.loss() > MOST_LOSS {
                format!("a machine dropped {:.1}% of its packets", sum.loss() * 100.0)
            } else {
                continue;
            };
            let first = span.start();
            void_because
                .get_or_insert(format!("{cause} in a wait of {wait_s:.2} s from second {first}"));
        }
        Some(Self { valid: void_because.is_none(), host_delay_s, host_loss, void_because })
    }
}
