//! What a checker found, in a form that is small and merges.

use std::{collections::BTreeMap, fmt};

use serde::{Deserialize, Serialize};

use crate::{Millis, waits::Waits};

/// Violations of one promise that are kept in words. The rest are only counted.
const EXAMPLES: usize = 5;

/// `docs/promises.md` states each one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    Balance,
    Freshness,
    Conflict,
    Recovery,
    History,
    /// Not one of the five: a trader ends with what its confirmed swaps say.
    Trading,
    /// Not one of the five: something that the scenario itself requires.
    Scenario,
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Promise::Balance => "promise 1 (balance)",
            Promise::Freshness => "promise 2 (freshness)",
            Promise::Conflict => "promise 3 (conflict)",
            Promise::Recovery => "promise 4 (recovery)",
            Promise::History => "promise 5 (history)",
            Promise::Trading => "trading",
            Promise::Scenario => "scenario",
        })
    }
}

/// A few kilobytes of JSON, whatever the number of nodes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    pub(crate) nodes: u64,
    pub(crate) ended: Millis,
    pub(crate) replies: u64,
    /// Confirmed replies at an invalid block, of the kind that the trust in work allows.
    pub(crate) invalid_shown: u64,
    pub(crate) swaps_signed: u64,
    pub(crate) swaps_refused: u64,
    /// Traders whose books were checked, and the confirmed swaps in them. Each swap has two sides.
    pub(crate) audits: u64,
    pub(crate) swap_sides_audited: u64,
    pub(crate) worst_bytes_ratio: Option<f64>,
    pub(crate) busiest_host_cpu: Option<f64>,
    pub(crate) longest_stall_s: Option<f64>,
    pub(crate) promises: BTreeMap<Promise, Tally>,
    pub(crate) whole: Usage,
    /// By [`EventId`](crate::EventId).
    pub(crate) events: Vec<Usage>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Tally {
    pub checks: u64,
    pub violations: u64,
    /// The earliest ones.
    pub examples: Vec<(Millis, String)>,
}

/// What limits apply to, for the whole run or for one event.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Usage {
    pub waits: Waits,
    /// Summed over nodes: time awake and past catch-up, and the part of it spent synced.
    pub following_ms: u64,
    pub available_ms: u64,
    pub rollbacks: u64,
    pub bytes_received: u64,
    pub bundle_bytes: u64,
    pub copies: Option<f64>,
    pub memory_bytes: u64,
}

impl Summary {
    /// Adds what another checker found in the same run, for other nodes.
    pub fn merge(&mut self, other: Summary) {
        self.nodes += other.nodes;
        self.ended = self.ended.max(other.ended);
        self.replies += other.replies;
        self.invalid_shown += other.invalid_shown;
        self.swaps_signed += other.swaps_signed;
        self.swaps_refused += other.swaps_refused;
        self.audits += other.audits;
        self.swap_sides_audited += other.swap_sides_audited;
        raise(&mut self.worst_bytes_ratio, other.worst_bytes_ratio);
        raise(&mut self.busiest_host_cpu, other.busiest_host_cpu);
        for (promise, theirs) in other.promises {
            let ours = self.promises.entry(promise).or_default();
            ours.checks += theirs.checks;
            ours.violations += theirs.violations;
            ours.examples.extend(theirs.examples);
            ours.examples.sort();
            ours.examples.truncate(EXAMPLES);
        }
        self.whole.merge(other.whole);
        self.events.resize_with(self.events.len().max(other.events.len()), Usage::default);
        self.events.iter_mut().zip(other.events).for_each(|(ours, theirs)| ours.merge(theirs));
    }

    /// How often `promise` was broken.
    pub fn violations(&self, promise: Promise) -> u64 {
        self.promises.get(&promise).map_or(0, |tally| tally.violations)
    }

    /// Counts one check of `promise` on `who`, and returns whether it held.
    pub(crate) fn judge(
        &mut self,
        promise: Promise,
        at: Millis,
        who: impl fmt::Display,
        verdict: Result<(), String>,
    ) -> bool {
        let tally = self.promises.entry(promise).or_default();
        tally.checks += 1;
        let Err(reason) = verdict else { return true };
        tally.violations += 1;
        if tally.examples.len() < EXAMPLES {
            tally.examples.push((at, format!("{who} {reason}")));
        }
        false
    }
}

impl Usage {
    fn merge(&mut self, other: Usage) {
        self.waits.merge(other.waits);
        self.following_ms += other.following_ms;
        self.available_ms += other.available_ms;
        self.rollbacks += other.rollbacks;
        self.bytes_received += other.bytes_received;
        self.bundle_bytes += other.bundle_bytes;
        raise(&mut self.copies, other.copies);
        self.memory_bytes = self.memory_bytes.max(other.memory_bytes);
    }
}

/// Keeps the higher of two figures, either of which may not have been measured.
pub(crate) fn raise(highest: &mut Option<f64>, figure: Option<f64>) {
    *highest = highest.iter().copied().chain(figure).reduce(f64::max);
}
