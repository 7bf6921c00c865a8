//! What the runner and a lab process say over that process's standard input and output.
//!
//! The runner may be another build than the process, so fields are only ever added, with defaults.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;

use kestrel_scenario::{Calls, Counters, Hash, Lying, Phase, RpcFault, ServerLoad, Spent};
use kestrel_wallet::Offer;
use serde::{Deserialize, Serialize};

use crate::child::Circle;
use crate::line::{Fronts, Home, Speed, Traffic};

/// The first line that a node or provider reads. Every later line is an [`Order`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Launch {
    pub folder: PathBuf,
    pub network_file: PathBuf,
    pub release_snapshot: Option<PathBuf>,
    pub api: SocketAddr,
    /// Where others look for it.
    pub listen: SocketAddr,
    /// If not, it listens where nobody will call, as a laptop behind a router does.
    pub is_reachable: bool,
    /// The upload cap for its line at the start.
    /// `None` leaves the node to measure its uplink.
    pub upload_bytes_per_s: Option<u64>,
    /// A lite node's disk space for history, if not the default.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub history_mb: Option<u64>,
    #[serde(default)]
    pub metered: bool,
    /// Threads for checking large blocks, if not the product's default.
    pub threads: Option<usize>,
    pub provider: Option<ProviderLaunch>,
    #[serde(default)]
    pub monitor_key: Option<[u8; 32]>,
    /// From where a monitor takes the blocks for its index. It follows no headers of that full node's.
    #[serde(default)]
    pub monitors_blocks: Option<SocketAddr>,
    /// Whether to track unsynced writes, so that [`Order::LosePower`] can drop them.
    pub fragile_disk: bool,
    pub conditions: Conditions,
    /// Its place in the home world. A build that plays it says [`Notice::AtHome`].
    #[serde(default)]
    pub home: Option<Home>,
    /// Whether it takes run proofs. No provider of a lab run makes any, since the world comes with them.
    #[serde(default)]
    pub run_proofs: bool,
    #[serde(default)]
    pub fronts: Fronts,
    /// Set for a node of the timed sample.
    #[serde(default)]
    pub circle: Option<Circle>,
    /// The upload cap of a provider in a scaled fleet, if its members are not scaled.
    #[serde(default)]
    pub members_bytes_per_s: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProviderLaunch {
    pub index: u32,
    /// The seed that the network file's keys come from.
    pub seed: u64,
    pub full_node: SocketAddr,
    /// The full node that it follows while it lies with invalid blocks, if it ever does.
    pub lying_full_node: Option<SocketAddr>,
    /// Whether it will be given [`Order::FailRpc`].
    #[serde(default)]
    pub fragile_rpc: bool,
    /// If its own full node is behind its line, where that calls, and the miner's that it means.
    #[serde(default)]
    pub feeder: Option<(SocketAddr, SocketAddr)>,
}

/// The world as one process finds it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Conditions {
    pub speed: Speed,
    /// Listeners on the far side of a partition.
    pub unreachable: Vec<SocketAddr>,
    pub clock_offset_s: i64,
    pub disk_full: bool,
    pub lying: Option<Lying>,
    #[serde(default)]
    pub is_asleep: bool,
    /// Before time zero a front drops nothing, since the whole fleet starts at once.
    #[serde(default)]
    pub has_begun: bool,
    /// What strangers offer its front.
    #[serde(default)]
    pub flood_mbit: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    Set(Conditions),
    BreakConnections,
    /// Answered by [`Notice::Tally`], after all earlier orders have taken effect.
    Count,
    /// Shut down cleanly.
    Stop,
    /// Drop some unsynced writes, as drawn from `seed`, and exit at once.
    LosePower {
        seed: u64,
    },
    FailRpc(RpcFault),
    /// Put these in the book.
    List(Vec<Offer>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Notice {
    /// It plays its [`Launch::home`].
    AtHome,
    /// The API accepts calls.
    Listening,
    /// The block that the disk gave it.
    Resumed {
        block: Hash,
        ledger_hash: Option<[u8; 32]>,
        /// The height to which its own log then took it.
        #[serde(default)]
        height: Option<u32>,
    },
    /// A snapshot is complete.
    Snapshot {
        block: Hash,
    },
    Blamed {
        provider: u32,
        evidence: String,
    },
    Tally(Tally),
    /// Its network thread has not run for this long.
    Woke {
        after_ms: u64,
    },
    /// A node's calls since the last such notice.
    Calls(Calls),
    /// A node is synced after a start or a wake. Each phase has the Unix millisecond of its end.
    Laps(BTreeMap<Phase, (u64, Spent)>),
}

/// Totals since the process started.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Tally {
    pub counters: Counters,
    pub traffic: Traffic,
    /// The most copies of one new block that it has sent.
    pub most_copies: f64,
    pub load: Option<ServerLoad>,
    /// Only a node tells, and only on Linux.
    pub spent: Option<Spent>,
}
