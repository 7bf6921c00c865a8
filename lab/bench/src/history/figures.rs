//! What the replaying process measures.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct Figures {
    /// From opening the folder to the first balance.
    start_s: f64,
    stretches: Vec<Stretch>,
    /// Each was compared with the reference.
    balance_calls: usize,
    balance_p50_ms: f64,
    balance_p99_ms: f64,
    balance_max_ms: f64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Stretch {
    pub to_height: u32,
    pub blocks: u32,
    pub marked_transactions: usize,
    /// On the ledger's thread, with waits for the generator left out.
    pub check_s: f64,
    pub apply_s: f64,
    pub longest_apply_ms: f64,
    /// Snapshots and compaction, on other threads, with waits for the disk.
    pub upkeep_s: f64,
    /// Anonymous resident memory. Linux only.
    pub peak_private_mb: f64,
    /// Without the bundle log.
    pub peak_tables_mb: f64,
    pub peak_disk_mb: f64,
}

impl Figures {
    pub fn new(start_s: f64, stretches: Vec<Stretch>, mut calls: Vec<Duration>) -> Self {
        calls.sort();
        let [balance_p50_ms, balance_p99_ms, balance_max_ms] = [50, 99, 100].map(|percent| {
            let call = calls.get(calls.len().saturating_sub(1) * percent / 100);
            call.map_or(0.0, |time| time.as_secs_f64() * 1e3)
        });
        let balance_calls = calls.len();
        Self { start_s, stretches, balance_calls, balance_p50_ms, balance_p99_ms, balance_max_ms }
    }
}

impl fmt::Display for Stretch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let per_block = |seconds: f64| seconds * 1e6 / f64::from(self.blocks);
        write!(
            f,
            "to {:>8}: check {:.0}, apply {:.0}, upkeep {:.0} µs a block; longest {:.0} ms; \
             private {:.1} MB; tables {:.0} MB; disk {:.0} MB",
            self.to_height,
            per_block(self.check_s),
            per_block(self.apply_s),
            per_block(self.upkeep_s),
            self.longest_apply_ms,
            self.peak_private_mb,
            self.peak_tables_mb,
            self.peak_disk_mb,
        )
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "  start to first balance: {:.3} s", self.start_s)?;
        self.stretches.iter().try_for_each(|stretch| writeln!(f, "  {stretch}"))?;
        let Figures {
            balance_calls: calls,
            balance_p50_ms: p50,
            balance_p99_ms: p99,
            balance_max_ms: max,
            ..
        } = self;
        match calls {
            0 => Ok(()),
            _ => writeln!(
                f,
                "  {calls} balance calls: p50 {p50:.3} ms, p99 {p99:.3} ms, worst {max:.1} ms"
            ),
        }
    }
}
