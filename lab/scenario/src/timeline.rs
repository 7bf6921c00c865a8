//! A scenario made concrete for one node count and seed.

use std::{collections::BTreeMap, ops::Range};

use serde::{Deserialize, Serialize};

use crate::{Action, BlockSize, Home, Homes, Host, HostEvent, Router, Wallets, file::Mistake};

/// Milliseconds since time zero: the moment when the providers and every node that starts as
/// [`Start::Following`] are synced.
pub type Millis = u64;

/// Converts the seconds of a scenario file.
pub fn millis(seconds: f64) -> Millis {
    (seconds * 1000.0).round() as Millis
}

/// Who plays the scenario.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    /// Real processes, sampled by polling.
    Real,
    /// A simulation, which reports every change of a node's reply.
    Model,
}

/// Which side of each `{ full = .., small = .. }` value applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Size {
    Full,
    Small,
}

/// What the command line adds to a scenario file.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    pub mode: Mode,
    /// Defaults to [`Run::nodes`] in the model and [`Run::real_nodes`] otherwise.
    pub nodes: Option<u32>,
    pub seed: u64,
    /// Defaults to [`Size::Small`] when there are fewer nodes than [`Run::nodes`].
    pub size: Option<Size>,
}

/// All that a player needs. Equal files and options give equal timelines on every machine.
///
/// The run lasts until [`end`](Self::end), then while the checker
/// [is waiting](crate::Checker::is_waiting), but never past [`give_up`](Self::give_up).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Timeline {
    pub name: String,
    pub mode: Mode,
    pub size: Size,
    pub seed: u64,
    pub run: Run,
    pub world: World,
    /// Without it, connections lose nothing and no window limits a sender.
    pub homes: Option<Homes>,
    /// Each provider's line. Providers run, honest, from before time zero.
    pub providers: Vec<Line>,
    /// Each monitor's line. They too run from before time zero.
    #[serde(default)]
    pub monitors: Vec<Line>,
    pub nodes: Vec<NodeSpec>,
    /// In order of time.
    pub steps: Vec<Step>,
    pub events: Vec<Event>,
    /// Limits over the whole run.
    pub limits: Limits,
}

const NODES_PER_POLL_SECOND: f64 = 14_500.0;
const LONGEST_SIGNED_WINDOW_S: f64 = 14.0;
const LONGEST_POLL_WINDOW_S: f64 = 60.0;

impl Timeline {
    /// The earliest moment at which the run may end.
    pub fn end(&self) -> Millis {
        self.steps.last().map_or(0, |step| step.at) + millis(self.run.linger_s)
    }

    /// The roster's poll window in seconds, as the manual has the maintainer set it for a fleet of this size. Up to
    /// 200,000 nodes that is none, since the providers ask for one.
    pub fn poll_window_s(&self) -> u8 {
        let fleet = self.nodes.len() as f64 * f64::from(self.run.scale);
        let window = (fleet / NODES_PER_POLL_SECOND).round().min(LONGEST_POLL_WINDOW_S);
        if window > LONGEST_SIGNED_WINDOW_S { window as u8 } else { 0 }
    }

    /// Whether any step trades in the market.
    pub fn has_market(&self) -> bool {
        self.steps
            .iter()
            .any(|step| matches!(step.action, Action::Host(_, HostEvent::Trade { .. })))
    }

    /// The indices of the `purchase` steps.
    pub fn purchases(&self) -> impl Iterator<Item = usize> {
        let buys = |step: &Step| matches!(step.action, Action::Host(_, HostEvent::Purchase {}));
        self.steps.iter().enumerate().filter(move |(_, step)| buys(step)).map(|(index, _)| index)
    }

    /// Whether any step works on a wallet or its files, apart from trading.
    pub fn handles_wallets(&self) -> bool {
        self.steps
            .iter()
            .any(|step| matches!(&step.action, Action::Host(_, it) if it.handles_wallet()))
    }

    /// For each node that ever holds a wallet, the trader who made it.
    pub fn wallets(&self) -> BTreeMap<u32, u32> {
        let copies = self.steps.iter().filter_map(|step| match step.action {
            Action::Host(Host::Node(node), HostEvent::Restore { words_of, .. }) => {
                Some((node, words_of?))
            }
            _ => None,
        });
        let makers =
            if self.awaits_wallets() { self.nodes.len() as u32 } else { self.world.traders };
        (0..makers).map(|trader| (trader, trader)).chain(copies).collect()
    }

    /// Whether every node has a wallet, which must be ready before a wait ends.
    pub fn awaits_wallets(&self) -> bool {
        self.homes.as_ref().is_some_and(|homes| homes.wallets == Wallets::Everyone)
    }

    /// Whether any step slows a processor.
    pub fn slows_processors(&self) -> bool {
        self.steps
            .iter()
            .any(|step| matches!(step.action, Action::Host(_, HostEvent::SlowCpu { .. })))
    }

    /// Whether some host forges a run proof.
    pub fn forges_proofs(&self) -> bool {
        self.steps.iter().any(|step| {
            matches!(&step.action, Action::Host(_, HostEvent::Lie(it)) if it.lies.contains(&crate::Lie::ForgeProof))
        })
    }

    /// The moment at which nodes that are still not ready count as never ready.
    pub fn give_up(&self) -> Millis {
        self.end() + millis(self.run.give_up_s)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Step {
    pub at: Millis,
    pub action: Action,
    /// The event whose waits this step starts: every awake node's for a chain event, and the
    /// one node's for a host event.
    pub event: Option<EventId>,
}

/// An index into [`Timeline::events`].
pub type EventId = usize;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    pub name: String,
    pub limits: Limits,
}

/// Pass limits. Each one that is left out is not checked.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Limits {
    pub p50_s: Option<f64>,
    pub p99_s: Option<f64>,
    pub max_s: Option<f64>,
    /// The least share of awake time, outside catch-up, in which nodes can trade.
    pub availability: Option<f64>,
    /// Copies of one new bundle that one provider sends.
    pub copies: Option<f64>,
    /// Bytes that following nodes receive, over their bundles' uncompressed bytes.
    pub bytes_ratio: Option<f64>,
    /// Private memory of any one node.
    pub memory_mb: Option<f64>,
    pub rollbacks: Option<u64>,
    /// What either direction of any provider's line is offered, as a mean over ten seconds.
    pub offered_mbit: Option<f64>,
    /// The share by which all purchases of the run may pay more than one queue would.
    pub price_over_queue: Option<f64>,
    /// Bytes that nodes receive while they catch up, over the blocks that they catch up.
    pub catch_up_bytes_per_block: Option<f64>,
    /// The wait for the tokens alone.
    #[serde(default)]
    pub tokens: WaitLimits,
    #[serde(default)]
    pub by_line: BTreeMap<String, WaitLimits>,
}

/// Limits on one set of waits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WaitLimits {
    pub p50_s: Option<f64>,
    pub p99_s: Option<f64>,
    pub max_s: Option<f64>,
}

/// The size and patience of a run.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Run {
    /// The scenario's full size.
    pub nodes: u32,
    /// The default size with real processes.
    pub real_nodes: u32,
    /// How long the run goes on after its last step.
    pub linger_s: f64,
    /// How long an undisturbed node with an honest provider may take to get ready.
    pub give_up_s: f64,
    /// The lite nodes' `--history-mb`. With less than the default, a short history is shared out like a long one.
    pub history_mb: Option<u64>,
    /// Whether the nodes that nobody could call anyway have `--metered`.
    pub metered: bool,
    /// How many nodes each one stands for. The servers' lines carry that many times less.
    pub scale: u32,
}

impl Run {
    pub fn meters(&self, router: Router) -> bool {
        self.metered && !router.lets_callers_in()
    }
}

impl Default for Run {
    fn default() -> Self {
        Run {
            nodes: 200_000,
            real_nodes: 1_000,
            linger_s: 2.0,
            give_up_s: 300.0,
            history_mb: None,
            metered: false,
            scale: 1,
        }
    }
}

/// The shape of generated transfers.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Traffic {
    /// Every coin and owner is drawn afresh.
    Uniform,
    /// As Kestrel's own wallets make them.
    Wallets,
}

/// Where the providers' full nodes run.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FullNodes {
    /// Providers call the miners' own.
    Shared,
    /// Each provider has one on its machine, with a line of its own.
    Own,
    /// The same, but its blocks come over the provider's line.
    BehindLine,
}

/// The base chain and the token. The defaults are the standard world.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct World {
    /// The chain's target spacing. Blocks come only from chain events.
    pub block_interval_s: u32,
    /// Blocks between retargets.
    pub retarget_blocks: u32,
    pub miners: u32,
    /// Transactions in each block that have nothing to do with the token.
    pub other_transactions: u32,
    pub mean_transfers: u32,
    pub full_transfers: u32,
    /// Entries in the ledger at the release snapshot.
    pub live_outputs: u32,
    /// Blocks from the release snapshot to the tip at time zero.
    pub snapshot_age_blocks: u32,
    /// Blocks of traffic before the release snapshot, for reorganisations that reach below it.
    pub blocks_before_snapshot: u32,
    /// The size of those blocks.
    pub history: BlockSize,
    pub traffic: Traffic,
    /// The first this many nodes have funded wallets.
    pub traders: u32,
    /// Standing offers in the book at time zero, whose sellers are away.
    pub offers: u32,
    pub full_nodes: FullNodes,
}

impl World {
    /// Blocks of traffic up to time zero.
    pub fn history_blocks(&self) -> u32 {
        self.snapshot_age_blocks.saturating_add(self.blocks_before_snapshot)
    }

    /// Token transactions in a block of this size.
    pub fn transfers(&self, size: BlockSize) -> u32 {
        match size {
            BlockSize::Empty => 0,
            BlockSize::Mean => self.mean_transfers,
            BlockSize::Full => self.full_transfers,
        }
    }
}

impl Default for World {
    fn default() -> Self {
        World {
            block_interval_s: 63,
            retarget_blocks: 2016,
            miners: 3,
            other_transactions: 2_000,
            mean_transfers: 140,
            full_transfers: 3_000,
            live_outputs: 2_000_000,
            snapshot_age_blocks: 100,
            blocks_before_snapshot: 0,
            history: BlockSize::Mean,
            traffic: Traffic::Uniform,
            traders: 0,
            offers: 0,
            full_nodes: FullNodes::Shared,
        }
    }
}

/// A host's connection. The defaults are the standard laptop's.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Line {
    pub down_mbit: f64,
    pub up_mbit: f64,
    /// The round trip between two hosts is the mean of their values.
    pub round_trip_ms: u32,
    /// The share of packets that it loses, each way.
    pub loss: f64,
}

impl Line {
    pub const LAPTOP: Line = Line { down_mbit: 100.0, up_mbit: 20.0, round_trip_ms: 80, loss: 0.0 };
    pub const PROVIDER: Line = Line { up_mbit: 100.0, ..Line::LAPTOP };

    /// The upload cap of a host on this line, in bytes a second. A laptop in the home world has
    /// none, and measures its uplink as it does by default.
    pub fn upload_cap(&self, host: Host, has_homes: bool) -> Option<u64> {
        let is_set = !has_homes || !matches!(host, Host::Node(_));
        is_set.then_some((self.up_mbit * 1e6 / 8.0 * 0.95) as u64)
    }

    /// The part of a server's line that is left to a fleet whose nodes each stand for `scale`.
    pub fn scaled(self, scale: u32) -> Line {
        let scale = f64::from(scale);
        Line { down_mbit: self.down_mbit / scale, up_mbit: self.up_mbit / scale, ..self }
    }

    /// The share of packets lost between two hosts, in either direction. A packet crosses both lines.
    pub fn loss_with(&self, other: &Line) -> f64 {
        1.0 - (1.0 - self.loss) * (1.0 - other.loss)
    }

    pub(crate) fn check(&self, has_homes: bool, span: &Range<usize>) -> Result<(), Mistake> {
        let require = |holds, message| Mistake::unless(holds, span, message);
        let moves = self.down_mbit > 0.0 && self.up_mbit > 0.0;
        require(moves, "a line's speeds must be above 0; `partition` cuts a host off")?;
        require(self.loss <= 0.2, "`loss` is a share, up to 0.2; write 1% as 0.01")?;
        require(has_homes || self.loss == 0.0, "`loss` needs a `[homes]` table")
    }
}

impl Default for Line {
    fn default() -> Self {
        Line::LAPTOP
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeSpec {
    pub line: Line,
    /// Whether anyone can dial it, with no help from its router.
    pub reachable: bool,
    pub start: Start,
    /// Every node of a scenario with [`Homes`] has one.
    pub home: Option<Home>,
}

impl NodeSpec {
    /// Outside a home world, a node that is not reachable has no means to become so.
    pub fn router(&self) -> Router {
        match self.home {
            Some(home) => home.router,
            None if self.reachable => Router::Open,
            None => Router::RandomPorts,
        }
    }
}

/// A node at time zero. Only a following one runs; the others wait for a `start` step.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case", deny_unknown_fields)]
pub enum Start {
    /// Running, and synced at the tip.
    #[default]
    Following,
    /// Its disk is as it left it this many blocks before the tip.
    Away { blocks: u32 },
    /// It has the release snapshot and nothing else.
    Release,
    /// It has only the network file.
    Empty,
}
