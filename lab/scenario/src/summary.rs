//! What a checker found.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;

use crate::{Home, Millis, Router, load::Seconds, validity::Spans, waits::Waits};

/// Violations that are kept in words, of one kind and of one promise. The rest are only counted.
const EXAMPLES_OF_KIND: usize = 5;
const EXAMPLES: usize = 40;

/// `docs/promises.md` states each one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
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

/// Its size does not depend on the number of nodes.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Summary {
    pub(crate) nodes: u64,
    pub(crate) ended: Millis,
    pub(crate) replies: u64,
    /// Confirmed replies at an invalid block, of the kind that the trust in work allows.
    pub(crate) invalid_shown: u64,
    pub(crate) swaps_signed: u64,
    pub(crate) swaps_refused: u64,
    pub(crate) purchases: crate::PurchaseFigures,
    /// Traders whose books were checked, and the confirmed swaps in them. Each swap has two sides.
    pub(crate) audits: u64,
    pub(crate) swap_sides_audited: u64,
    pub(crate) worst_bytes_ratio: Option<f64>,
    pub(crate) busiest_host_cpu: Option<f64>,
    pub(crate) longest_stall_s: Option<f64>,
    pub(crate) seconds: Seconds,
    pub(crate) promises: BTreeMap<Promise, Tally>,
    pub(crate) whole: Usage,
    /// By [`EventId`](crate::EventId).
    pub(crate) events: Vec<Usage>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Tally {
    pub checks: u64,
    pub violations: u64,
    /// The earliest ones of each kind.
    pub examples: Vec<(Millis, String)>,
    /// How many of those each kind has. A kind is a reason without its figures.
    kinds: BTreeMap<String, usize>,
}

/// What limits apply to, for the whole run or for one event.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Usage {
    pub waits: BTreeMap<Option<Home>, Waits>,
    /// The same waits, each until the node had its tokens alone.
    pub token_waits: Waits,
    pub spans: Spans,
    /// Summed over nodes: time awake and past catch-up, and the part of it spent synced.
    pub following_ms: u64,
    pub available_ms: u64,
    pub rollbacks: u64,
    pub bytes_received: u64,
    pub bundle_bytes: u64,
    pub copies: Option<f64>,
    pub memory_bytes: u64,
    pub catch_up_bytes: u64,
    pub catch_up_blocks: u64,
}

impl Usage {
    /// The waits of the nodes on this line and behind this router. `None` stands for all.
    pub fn waits_of(&self, line: Option<usize>, router: Option<Router>) -> Waits {
        let mut sum = Waits::default();
        for (home, waits) in &self.waits {
            if line.is_none_or(|line| home.is_some_and(|home| home.line == line))
                && router.is_none_or(|router| home.is_some_and(|home| home.router == router))
            {
                sum.add(waits);
            }
        }
        sum
    }

    pub fn catch_up_bytes_per_block(&self) -> Option<f64> {
        (self.catch_up_blocks > 0).then(|| self.catch_up_bytes as f64 / self.catch_up_blocks as f64)
    }
}

impl Summary {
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
            let words = reason.split(' ').filter(|it| !it.contains(|c: char| c.is_ascii_digit()));
            let named = tally.kinds.entry(words.collect()).or_default();
            if *named < EXAMPLES_OF_KIND {
                *named += 1;
                tally.examples.push((at, format!("{who} {reason}")));
            }
        }
        false
    }
}

/// Keeps the higher of two figures, either of which may not have been measured.
pub(crate) fn raise(highest: &mut Option<f64>, figure: Option<f64>) {
    *highest = highest.iter().copied().chain(figure).reduce(f64::max);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_one_kind_of_violation_hides_no_other() {
        let mut summary = Summary::default();
        let floods = (120..1_000).map(|seconds| format!("is not synced after {seconds} s"));
        for reason in floods.chain(["is synced at block 7".into()]) {
            summary.judge(Promise::Freshness, 0, "node 1", Err(reason));
        }
        let examples = &summary.promises[&Promise::Freshness].examples;
        assert_eq!(examples.len(), EXAMPLES_OF_KIND + 1);
        assert_eq!(examples[EXAMPLES_OF_KIND].1, "node 1 is synced at block 7");
    }
}
