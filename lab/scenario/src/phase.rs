//! The phases of a node's return, and what its process spends on them.

use serde::{Deserialize, Serialize};

/// Each is named for its end. They are in their usual order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// The process has opened its folder, or has noticed that it slept.
    Running,
    /// A provider has answered.
    Answered,
    /// It has a header beyond its ledger.
    Headers,
    /// A piece of a block has passed its check.
    FirstData,
    /// The last block is applied.
    AllData,
    Synced,
    /// The wallet has given both balances.
    Ready,
    Previewed,
    /// The order's call has returned.
    Ordered,
}

/// A process's totals since it started. Times are summed over its threads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Spent {
    pub cpu_us: u64,
    /// In a run queue, ready but without a core.
    pub queued_us: u64,
    /// In calls that wait for the disk.
    pub disk_us: u64,
    pub received_bytes: u64,
    pub sent_bytes: u64,
    /// Uncompressed bytes of the bundles applied.
    pub bundle_bytes: u64,
}

impl Spent {
    pub fn since(self, earlier: Self) -> Self {
        Self {
            cpu_us: self.cpu_us.saturating_sub(earlier.cpu_us),
            queued_us: self.queued_us.saturating_sub(earlier.queued_us),
            disk_us: self.disk_us.saturating_sub(earlier.disk_us),
            received_bytes: self.received_bytes.saturating_sub(earlier.received_bytes),
            sent_bytes: self.sent_bytes.saturating_sub(earlier.sent_bytes),
            bundle_bytes: self.bundle_bytes.saturating_sub(earlier.bundle_bytes),
        }
    }
}
