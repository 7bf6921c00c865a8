//! Plays a scenario in a deterministic simulation.
//!
//! Every host runs the product's own protocol machine. Around it are modelled lines, sockets,
//! processor time and faults. One scenario and seed give one result, on any number of threads.

mod backup;
mod catalogue;
mod computer;
mod cpu;
mod director;
mod engine;
mod full_node;
mod intake;
mod line;
mod load;
mod market;
mod miners;
mod oracle;
mod past;
mod phases;
mod process;
mod random;
mod runs;
mod shared_runs;
mod shared_worker;
mod sockets;
mod storage;
mod trader;
mod verifier;
mod wallets;
mod world;

use std::time::Duration;

use kestrel_protocol::HistoryPolicy;
use kestrel_protocol::limits::HISTORY_BYTES;
use kestrel_scenario::{Action, FullNodes, Host, HostEvent, Report, Timeline};
use kestrel_store::Limits;

pub use load::Load;
pub use phases::Breakdown;
pub use random::{Mix, Trial};
pub use runs::Proofs;

/// Up to this many nodes get stores of their own, if the scenario strikes disks.
const OWN_STORE_NODES: usize = 2_000;

/// How hosts run their jobs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stores {
    /// Each has the product's worker and store, on a simulated disk.
    Own,
    /// One worker replays each block, and all but the traders share its results. Disk faults are
    /// only sketched.
    Shared,
}

/// What the model needs beside a timeline.
#[derive(Clone, Debug)]
pub struct Settings {
    pub stores: Stores,
    pub limits: Limits,
    /// How much history a lite node keeps. Each has a key of its own, and providers are archives.
    pub history: HistoryPolicy,
    pub proofs: Proofs,
    /// Whether hosts start with the runs of the blocks that they have followed.
    pub stocked: bool,
    /// Makes jobs take uneven times, so that they finish in unusual orders.
    pub erratic: bool,
    /// Members that a provider admits, if not the product's number.
    pub provider_places: Option<usize>,
    /// Prints this host's inputs and outputs.
    pub trace: Option<Host>,
    /// Prints how far the run has got, this often.
    pub progress: Option<Duration>,
}

impl Settings {
    /// The product's own limits, and stores of their own for hosts that need them.
    pub fn new(timeline: &Timeline) -> Self {
        use HostEvent::{Damage, FillDisk, PowerLoss};
        let needs_disks = timeline.steps.iter().any(|step| {
            matches!(step.action, Action::Host(_, PowerLoss {} | FillDisk {} | Damage { .. }))
        });
        let own = (needs_disks || timeline.handles_wallets() || timeline.forges_proofs())
            && timeline.nodes.len() <= OWN_STORE_NODES;
        let history_bytes =
            timeline.run.history_mb.map_or(HISTORY_BYTES, |mb| mb.saturating_mul(1_000_000));
        Self {
            stores: if own { Stores::Own } else { Stores::Shared },
            limits: Limits::default(),
            history: HistoryPolicy { bytes: Some(history_bytes), ..HistoryPolicy::default() },
            proofs: if timeline.forges_proofs() { Proofs::AsMeasured } else { Proofs::default() },
            stocked: true,
            erratic: false,
            provider_places: None,
            trace: None,
            progress: None,
        }
    }
}

pub struct Outcome {
    pub report: Report,
    pub breakdown: Breakdown,
    /// Where the first few hosts stood at the end.
    pub hosts: Vec<String>,
    /// How long the warm-up took. Traces count from its start.
    pub zero_s: f64,
    /// The most copies that a provider sent of a block in its first 30 s. The report's figure also
    /// counts those that nodes fetch later, as they catch up.
    pub early_copies: f64,
    /// How many events the hosts handled.
    pub events: u64,
    /// How many mined transactions touched a trader's wallet, on any branch.
    pub wallet_movements: usize,
    /// In a scenario with a market, the traders' transactions in each block after time zero.
    pub traded: Vec<usize>,
    /// What each provider's line carried after time zero.
    pub provider_loads: Vec<Load>,
    /// The same for each monitor.
    pub monitor_loads: Vec<Load>,
    /// How many reports the monitors signed after time zero.
    pub monitor_reports: u64,
    /// How many blocks came in runs, to the processes that still ran at the end.
    pub blocks_from_runs: u64,
    /// How often those went back below their proofs, and the most bundles that disputes cost any one
    /// while its convictions lasted.
    pub proof_rollbacks: u64,
    pub most_disputed_bundles: u64,
    /// The bytes of history that those of them sent that are providers, and that are lite nodes.
    pub history_sent: (u64, u64),
}

/// Plays the timeline on the current rayon pool. A broken promise is in the report, not an error.
pub fn play(timeline: &Timeline, settings: &Settings) -> anyhow::Result<Outcome> {
    anyhow::ensure!(
        settings.stores == Stores::Own || !timeline.handles_wallets(),
        "steps on wallets and folders need `--stores own`"
    );
    anyhow::ensure!(
        settings.stores == Stores::Own && settings.proofs.are_on() || !timeline.forges_proofs(),
        "the lie `forge-proof` needs run proofs to be on, and `--stores own`"
    );
    anyhow::ensure!(
        timeline.world.full_nodes != FullNodes::BehindLine,
        "only `lab run` plays full nodes that are `behind-line`"
    );
    if let Some(host) = settings.trace {
        let (index, count) = match host {
            Host::Provider(index) => (index, timeline.providers.len()),
            Host::Monitor(index) => (index, timeline.monitors.len()),
            Host::Node(index) => (index, timeline.nodes.len()),
        };
        anyhow::ensure!((index as usize) < count, "there is no {host} to trace, among {count}");
    }
    director::Director::new(timeline, settings)?.play()
}
