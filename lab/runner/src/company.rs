//! Everything that one machine runs for a timeline, from setting up to clearing away.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use kestrel_scenario::{Action, Host, HostEvent, Seen, Start, Timeline};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::chain::BaseChain;
use crate::clock::Stopwatch;
use crate::fleet::Fleet;
use crate::layout::Layout;
use crate::market::purchases;
use crate::member::Cue;
use crate::own_full_nodes::OwnFullNodes;
use crate::record::Recorder;
use crate::role::Role;
use crate::stage::Stage;
use crate::traders::Traders;
use crate::world::{Prepared, Recipe};
use crate::{holders, product, tunnel, usage};

/// How long a host may take to get synced before time zero.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(300);
/// A scaled fleet starts as fast as the providers' doors let it in, which is 2,500 nodes of the full fleet a second.
const SCALED_START_GAP: Duration = Duration::from_micros(400);
/// The timed sample's relays start first, and so take the providers' places.
const SAMPLE_HEAD_START: Duration = Duration::from_secs(30);
/// The files and sockets that the runner holds open for each node, and for all else. Asking a
/// node's wallet takes one more.
const FILES_PER_NODE: u64 = 2;
const OTHER_FILES: u64 = 200;
/// The ephemeral ports that the routers of a jammed home fleet hold, for each of its nodes.
const PORTS_PER_NODE: u64 = 32;
/// Marks a folder as made by a run, and so as safe to clear.
const MARKER: &str = ".kestrel-lab";

/// Where and with what a machine plays.
pub struct Venue {
    pub binary: PathBuf,
    pub cache: PathBuf,
    pub work: PathBuf,
    pub logs: PathBuf,
    pub layout: Layout,
    pub simulate_delay: bool,
    /// Whether the world has run proofs, if not as usual.
    pub proofs: Option<bool>,
    /// The history's last block time.
    pub end_time: u32,
    /// The Unix second that the lab's clocks call `end_time`. `None` is the end of the preparation.
    pub history_ends_at: Option<u64>,
}

pub struct Company {
    pub stage: Arc<Stage>,
    pub timeline: Arc<Timeline>,
    pub fleet: Fleet,
    /// On machine 0.
    pub chain: Option<BaseChain>,
    pub own_full_nodes: OwnFullNodes,
    pub traders: Traders,
    purchases: JoinSet<()>,
    _tunnels: JoinSet<()>,
}

/// Empties a folder that an earlier run made, and refuses to touch any other.
pub fn fresh_folder(path: &Path) -> Result<()> {
    if fs::read_dir(path).is_ok_and(|mut entries| entries.next().is_some()) {
        ensure!(path.join(MARKER).exists(), "{} holds files that no run made", path.display());
        fs::remove_dir_all(path)?;
    }
    let made = fs::create_dir_all(path).and_then(|()| fs::write(path.join(MARKER), ""));
    made.with_context(|| format!("cannot write to {}", path.display()))
}

/// Refuses at once a run that would otherwise fail minutes in, when its last nodes start.
fn allow_files_for(nodes: u64, awaits_wallets: bool) -> Result<()> {
    let limit = kestrel_node::allow_many_files().unwrap_or(u64::MAX);
    let needed = nodes * (FILES_PER_NODE + u64::from(awaits_wallets)) + OTHER_FILES;
    ensure!(
        needed <= limit,
        "{nodes} nodes need {needed} open files, and the limit is {limit}: run fewer, or raise `ulimit -Hn`"
    );
    Ok(())
}

/// Only a jam takes so many ports, so the run goes ahead. Without them, the kernel's search for a free one prolongs it.
fn warn_of_few_ports(stage: &Stage) {
    let needed = stage.layout.my_nodes().len() as u64 * PORTS_PER_NODE;
    if let Some(ports) = usage::ephemeral_ports().filter(|&ports| ports < needed) {
        stage.note(format!(
            "the nodes' routers may need {needed} ports, and there are {ports}: widen `net.ipv4.ip_local_port_range`"
        ));
    }
}

impl Venue {
    /// Prepares the world. No process runs yet.
    pub async fn into_stage(self, timeline: &Timeline, recorder: Recorder) -> Result<Arc<Stage>> {
        allow_files_for(self.layout.my_nodes().len() as u64, timeline.awaits_wallets())?;
        let recipe = Recipe::new(timeline, self.end_time, self.proofs, &self.cache);
        let cached = recipe.ensure(&self.binary, &self.cache).await?;
        let world = Prepared::install(recipe, &cached, self.work.join("world"))?;
        let ends_at = self.history_ends_at.unwrap_or(crate::clock::unix_ms() / 1000);
        let stage = Stage {
            binary: self.binary,
            work: self.work,
            logs: self.logs,
            seed: timeline.seed,
            layout: self.layout,
            world,
            clock_offset_s: i64::from(self.end_time) - ends_at as i64,
            simulate_delay: self.simulate_delay,
            watch: Stopwatch::default(),
            recorder,
            failure: watch::Sender::new(None),
            pulse: Default::default(),
        };
        product::write_network_file(&stage, timeline)?;
        if timeline.homes.is_some() {
            warn_of_few_ports(&stage);
        }
        Ok(Arc::new(stage))
    }
}

impl Company {
    /// Starts nothing but the full nodes.
    pub async fn new(stage: Arc<Stage>, timeline: Arc<Timeline>, roles: Vec<Role>) -> Result<Self> {
        let chain = match stage.layout.has_base_chain() {
            true => Some(BaseChain::start(&stage, &timeline).await?),
            false => None,
        };
        let own_full_nodes = OwnFullNodes::start(&stage, &timeline).await?;
        let fleet = Fleet::new(&stage, &timeline, roles);
        let _tunnels = tunnel::open_all(&stage).await?;
        let (traders, purchases) = Default::default();
        Ok(Self { traders, purchases, stage, timeline, fleet, chain, own_full_nodes, _tunnels })
    }

    /// Installs every host, and starts those that run at time zero.
    pub async fn assemble(stage: Arc<Stage>, timeline: Arc<Timeline>) -> Result<Self> {
        let roles = Role::all(&stage, &timeline)?;
        roles.iter().try_for_each(|role| role.install(&stage))?;
        holders::install(&stage, &timeline)?;
        Self::new(stage, timeline, roles).await
    }

    /// Brings the providers and then the following nodes to the tip, and funds the traders.
    pub async fn settle(&mut self) -> Result<()> {
        let stage = self.stage.clone();
        tokio::select! {
            result = self.try_settle() => result,
            error = stage.failed() => Err(error),
        }
    }

    async fn try_settle(&mut self) -> Result<()> {
        let providers: Vec<_> = self.stage.layout.my_servers().collect();
        self.fleet.start(providers.clone()).await;
        if let Some(chain) = &self.chain {
            holders::fund(&self.stage, &self.timeline, chain).await?;
            purchases::stock(&self.stage, self.timeline.world.offers, chain).await?;
        }
        self.await_synced(&providers).await?;
        self.list_offers(&providers).await?;

        let spec = |&node: &u32| self.timeline.nodes[node as usize];
        let mut nodes: Vec<_> = self.stage.layout.my_nodes().collect();
        nodes.retain(|node| spec(node).start == Start::Following);
        // Relays first, as in a network that has been up for a while.
        nodes.sort_by_key(|node| !spec(node).reachable);
        let nodes: Vec<_> = nodes.into_iter().map(Host::Node).collect();
        if self.stage.layout.follows_sample() {
            sleep(SAMPLE_HEAD_START.min(self.stage.watch.until_zero() / 4)).await;
        }
        match self.timeline.run.scale {
            1 => self.fleet.start(nodes.clone()).await,
            scale => {
                let share = self.timeline.nodes.len() as f64
                    / self.stage.layout.my_nodes().len().max(1) as f64;
                let gap = SCALED_START_GAP.mul_f64(f64::from(scale) * share);
                for &node in &nodes {
                    tokio::join!(self.fleet.start([node]), sleep(gap));
                }
            }
        }
        self.await_synced(&nodes).await?;

        if let Some(chain) = &self.chain {
            self.traders = Traders::enrol(&self.stage, &self.timeline, chain).await?;
            self.await_synced(&nodes).await?;
            chain.witnessed().await?;
        }
        if self.timeline.world.offers > 0 {
            purchases::let_book_spread(&self.stage).await;
        }
        Ok(())
    }

    async fn list_offers(&self, servers: &[Host]) -> Result<()> {
        let count = self.timeline.world.offers;
        if count == 0 || servers.is_empty() {
            return Ok(());
        }
        let (offers, block) = purchases::offers(&self.stage, count).await?;
        for &server in servers {
            self.fleet.synced(server, Some(block)).await?;
            let _ = self.fleet.members[&server].cue(Cue::List(offers.clone())).await;
        }
        Ok(())
    }

    async fn await_synced(&self, hosts: &[Host]) -> Result<()> {
        let tip = match &self.chain {
            Some(chain) => Some(product::hash(chain.tip().await?.hash)),
            None => None,
        };
        for &host in hosts {
            if timeout(SETTLE_TIMEOUT, self.fleet.synced(host, tip)).await.is_err() {
                let status = self.fleet.get(host, "/v1/status").await?;
                return Err(anyhow!("{host} did not get ready; its status is {status}"));
            }
        }
        Ok(())
    }

    /// Whether this machine has any part in a step.
    pub fn plays(&self, action: &Action) -> bool {
        match action {
            Action::Chain(_) | Action::Host(_, HostEvent::Swap {} | HostEvent::Trade { .. }) => {
                self.chain.is_some()
            }
            Action::Host(host, event) => {
                self.fleet.members.contains_key(host) || side_after(event).is_some()
            }
        }
    }

    /// Sets off this machine's part in the steps with these indices, all due now.
    pub fn perform(&mut self, steps: impl IntoIterator<Item = usize>) {
        let mut sides_changed = false;
        for step in steps {
            let (host, event) = match &self.timeline.steps[step].action {
                action if !self.plays(action) => continue,
                Action::Chain(_) => {
                    self.chain.iter().for_each(|chain| chain.release(step));
                    continue;
                }
                Action::Host(host, event) => (*host, event.clone()),
            };
            if let Some(side) = side_after(&event) {
                self.fleet.set_side(host, side);
                sides_changed = true;
            }
            match (host, &event, self.fleet.members.get(&host)) {
                (Host::Node(node), HostEvent::Swap {}, _) => {
                    self.stage.observe(Seen::Did { step });
                    self.traders.swap(node);
                }
                (Host::Node(node), &HostEvent::Trade { how }, _) => {
                    self.stage.observe(Seen::Did { step });
                    self.traders.trade(node, step, how);
                }
                (
                    Host::Node(node),
                    HostEvent::Fund {} | HostEvent::Pay { .. } | HostEvent::Restore { .. },
                    _,
                ) if let Some(chain) = &self.chain => {
                    self.stage.observe(Seen::Did { step });
                    self.traders.handle_wallet(node, event, chain);
                }
                (.., None) => {}
                (Host::Provider(provider), &HostEvent::Late { by_ms }, _) => {
                    self.stage.observe(Seen::Did { step });
                    if let Err(error) = self.own_full_nodes.set_lag(provider, by_ms) {
                        self.stage.abort(format!("step {step}: {error:#}"));
                    }
                }
                (Host::Node(node), HostEvent::Purchase {}, Some(member)) => {
                    self.stage.observe(Seen::Did { step });
                    self.purchases.spawn(purchases::buy(
                        self.stage.clone(),
                        node,
                        member.clone(),
                        step,
                    ));
                }
                (_, HostEvent::Partition { .. } | HostEvent::Heal {}, _) => {
                    self.stage.observe(Seen::Did { step });
                }
                (.., Some(member)) => drop(member.cue(Cue::Act { event, step: Some(step) })),
            }
        }
        if sides_changed {
            self.fleet.enforce_sides();
        }
    }

    /// Audits the traders, unless that is done or none has been in the market.
    pub async fn close_market(&mut self) -> Result<()> {
        match &self.chain {
            Some(chain) => self.traders.close_market(chain).await,
            None => Ok(()),
        }
    }

    /// Takes the last readings and completes the record. The processes go on, unwatched.
    pub async fn finish(&mut self) -> Result<()> {
        self.close_market().await?;
        if let Some(cause) = self.stage.failure.borrow().clone() {
            return Err(anyhow!(cause));
        }
        self.traders.finish().await;
        if let Some(chain) = &self.chain {
            chain.stop_miners().await?;
            if self.timeline.world.offers > 0 {
                purchases::record_arrivals(&self.stage, chain).await?;
            }
        }
        self.fleet.cue_all(|| Cue::Finish).await;
        let end = self.stage.watch.now();
        if let Some(chain) = &self.chain {
            chain.witnessed().await?;
        }
        self.stage.recorder.finish(end)
    }

    /// Returns when every process has gone.
    pub async fn leave(self) {
        drop(self.traders);
        self.fleet.cue_all(|| Cue::Leave).await;
        self.own_full_nodes.leave().await;
        if let Some(chain) = self.chain {
            chain.leave().await;
        }
    }
}

pub fn side_after(event: &HostEvent) -> Option<u8> {
    match event {
        HostEvent::Partition { side } => Some(*side),
        HostEvent::Heal {} => Some(0),
        _ => None,
    }
}
