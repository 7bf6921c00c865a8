//! `kestrel lab node` and `kestrel lab provider`: the product's node and provider, on a shaped
//! line, with a clock, a disk and a tongue that the runner controls.

mod circle;
mod disk;
mod feeder;
mod hooks;
mod laps;
mod members;
mod prepare;
mod proofs;
mod switchboard;

use std::io::Write;
use std::net::Ipv4Addr;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use anyhow::{Context, Result};
use kestrel_basechain::Credentials;
use kestrel_liars::{Liar, Replayed, Switch};
use kestrel_market::Listing;
use kestrel_network::{Network, SigningKey};
use kestrel_node::{Config, Handle, Hooks, Market, Node};
use kestrel_protocol::HistoryPolicy;
use kestrel_provider::{BaseNode, Login, Rpc};
use kestrel_scenario::{Lie, Router, ServerLoad};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::runtime::Builder;

pub use circle::Circle;
pub use prepare::prepare;

use crate::control::{Conditions, Launch, Notice, Order, Tally};
use crate::line::{Line, Way};
use crate::{process, product};
use disk::FaultyDisk;
use hooks::{Meter, MeteredTap, Part, ShiftedClock};
use laps::{Gauges, Laps};
use members::Members;
use switchboard::Switchboard;

/// Stack for the thread that reads orders.
const ORDERS_STACK_BYTES: usize = 256 * 1024;

/// The next line of standard input. Its end means that the runner has gone, and so must this.
fn hear<T: DeserializeOwned>() -> Result<T> {
    let mut line = String::new();
    if std::io::stdin().read_line(&mut line)? == 0 {
        std::process::exit(0);
    }
    serde_json::from_str(&line).context("this command takes its input from `kestrel lab run`")
}

fn tell(notice: &impl Serialize) {
    let line = serde_json::to_string(notice).expect("notices are plain data");
    let _ = writeln!(std::io::stdout(), "{line}");
}

/// What the runner can turn.
struct Controls {
    line: Line,
    clock: Arc<ShiftedClock>,
    disk: Arc<FaultyDisk>,
    lies: Switch,
    switchboard: Option<Switchboard>,
    meter: Arc<Meter>,
    current: Option<Conditions>,
}

/// Runs the node or provider that standard input describes, until it is told to stop.
pub fn run() -> Result<()> {
    process::die_with_parent();
    let launch: Launch = hear()?;
    let network = Arc::new(Network::read(&launch.network_file)?);
    let signer = (launch.provider.as_ref()).map(|provider| {
        (provider.index as u8, product::provider_key(provider.seed, provider.index))
    });
    let mut liar = Liar::new(network.id(), network.mark, signer.clone());
    let monitor_key = launch.monitor_key.as_ref().map(SigningKey::from_bytes);
    if let Some(key) = monitor_key.clone() {
        liar.report_as(Arc::new(network.rules(&network.roster)), key);
    }
    let running = Arc::new(OnceLock::<Handle>::new());
    let consulted = running.clone();
    liar.consult(move |block| Replayed::read(&*consulted.get()?.reader()?, block).map(Arc::new));
    // A node may write a snapshot while it starts, but only after it has resumed.
    let early = Arc::new(Mutex::new(Some(Vec::new())));
    let held = early.clone();
    let published = move |name: &str| {
        let Some(block) = product::snapshot_block(name) else { return };
        match &mut *held.lock().unwrap_or_else(PoisonError::into_inner) {
            Some(held) => held.push(Notice::Snapshot { block }),
            None => tell(&Notice::Snapshot { block }),
        }
    };
    let detour = launch.provider.as_ref().and_then(|p| {
        Some((p.full_node, p.lying_full_node.or(p.fragile_rpc.then_some(p.full_node))?))
    });
    let standard = if launch.is_reachable { Router::Open } else { Router::RandomPorts };
    let router = launch.home.as_ref().map_or(standard, |home| home.router);
    launch.home.iter().for_each(|_| tell(&Notice::AtHome));
    let mut controls = Controls {
        line: Line::new(launch.conditions.speed, router, launch.listen, launch.home),
        clock: Arc::default(),
        disk: Arc::new(FaultyDisk::open(&launch.folder, launch.fragile_disk, published)?),
        lies: liar.switch(),
        switchboard: detour.map(|(honest, lying)| Switchboard::open(honest, lying)).transpose()?,
        meter: Arc::default(),
        current: None,
    };
    controls.line.meet(launch.fronts).context("cannot open the front of the line")?;
    controls.set(launch.conditions);
    let front = controls.line.front().cloned();
    if let Some(((entrance, miner), front)) =
        launch.provider.as_ref().and_then(|it| it.feeder).zip(front.clone())
    {
        feeder::open(entrance, miner, front)?;
    }
    let members = launch.members_bytes_per_s.zip(front.clone()).map(Members::new);
    let part = match &signer {
        Some((id, _)) => Part::Server { provider: Some(*id), front, members },
        None if monitor_key.is_some() => Part::Server { provider: None, front, members },
        None => Part::Node {
            circle: launch.circle,
            told: Default::default(),
            laps: Laps::new(controls.gauges()),
        },
    };

    let hooks = Hooks {
        transport: Arc::new(controls.line.clone()),
        clock: controls.clock.clone(),
        disk: Some(controls.disk.clone()),
        tap: Box::new(MeteredTap::new(liar, controls.meter.clone(), part)),
    };
    let defaults = Config::new(&launch.folder, network);
    let history_bytes = launch
        .history_mb
        .filter(|_| launch.provider.is_none())
        .map(|mb| mb.saturating_mul(1_000_000));
    let config = Config {
        snapshot: launch.release_snapshot,
        api: Some(launch.api),
        listen: Some(if router.lets_callers_in() {
            launch.listen
        } else {
            (Ipv4Addr::LOCALHOST, 0).into()
        }),
        metered: launch.metered,
        public_port: Some(launch.listen.port()),
        upload_rate: launch.upload_bytes_per_s,
        history: HistoryPolicy {
            bytes: history_bytes.or(defaults.history.bytes),
            ..defaults.history
        },
        threads: launch.threads.unwrap_or(defaults.threads),
        run_proofs: launch.run_proofs,
        monitor_key,
        ..defaults
    };
    let meter = controls.meter.clone();
    let rpc = |full_node| {
        let Credentials { user, password } = Credentials::default();
        Rpc::new(&format!("http://{full_node}"), Login::Password { user, password })
    };
    let monitors_base = launch.monitors_blocks.map(rpc).transpose()?.map(BaseNode::new);
    let node = match launch.provider.zip(signer) {
        Some((provider, (_, key))) => {
            let full_node = controls.switchboard.as_ref().map_or(provider.full_node, |s| s.address);
            kestrel_provider::start(config, key, rpc(full_node)?, hooks)?
        }
        None => Node::start_with(config, hooks, |setup| {
            setup.observe(hooks::BundleCounter(meter));
            if monitors_base.is_some() {
                kestrel_provider::attach_monitors_index(setup, monitors_base);
            }
            Ok(())
        })?,
    };
    running.get_or_init(|| node.handle().clone());
    if let Some(resumed) = node.handle().storage().resumed {
        let block = product::hash(resumed.block.hash);
        let (ledger_hash, height) =
            (Some(resumed.ledger_hash.0), Some(node.handle().view().block().height));
        tell(&Notice::Resumed { block, ledger_hash, height });
    }
    early.lock().unwrap_or_else(PoisonError::into_inner).take().iter().flatten().for_each(tell);
    tell(&Notice::Listening);

    let (handle, market) = (node.handle().clone(), node.market().clone());
    std::thread::Builder::new().stack_size(ORDERS_STACK_BYTES).spawn(move || {
        let Err(error) = controls.obey(&handle, &market);
        eprintln!("error: {error:#}");
        std::process::exit(1);
    })?;
    Ok(node.wait()?)
}

impl Controls {
    fn obey(mut self, node: &Handle, market: &Market) -> Result<std::convert::Infallible> {
        loop {
            match hear()? {
                Order::Set(conditions) => self.set(conditions),
                Order::BreakConnections => self.line.break_connections(),
                Order::Count => tell(&Notice::Tally(self.tally())),
                Order::FailRpc(fault) => self.switchboard.iter().for_each(|it| it.fail(fault)),
                Order::List(offers) => {
                    let height = node.view().block().height;
                    let listings =
                        offers.into_iter().map(|it| Listing::offer(it, height)).collect();
                    Builder::new_current_thread().build()?.block_on(market.publish(listings));
                }
                Order::Stop => node.stop(),
                Order::LosePower { seed } => {
                    let _frozen = self.disk.lose_power(seed)?;
                    std::process::exit(0);
                }
            }
        }
    }

    fn set(&mut self, new: Conditions) {
        self.line.set_speed(new.speed);
        self.line.set_unreachable(new.unreachable.iter().copied().collect());
        self.line.set_asleep(new.is_asleep);
        self.line.front().inspect(|front| front.set_speed(new.has_begun.then_some(new.speed)));
        self.line.front().inspect(|front| front.set_flood(new.flood_mbit));
        self.clock.set_offset_s(new.clock_offset_s);
        self.clock.set_asleep(new.is_asleep);
        self.disk.set_full(new.disk_full);
        if self.current.as_ref().and_then(|old| old.lying.as_ref()) != new.lying.as_ref() {
            self.lies.set(new.lying.clone());
            let invalid = new.lying.iter().any(|lying| lying.lies.contains(&Lie::InvalidBlocks));
            self.switchboard.iter().for_each(|switchboard| switchboard.set_lying(invalid));
        }
        self.current = Some(new);
    }

    fn tally(&self) -> Tally {
        let [received, sent] = [Way::In, Way::Out].map(|way| self.line.passage(way));
        let load = self.meter.door().map(|door| ServerLoad { received, sent, ..door });
        let spent = if load.is_none() { self.gauges().read() } else { None };
        Tally { load, spent, ..self.meter.tally(self.line.traffic()) }
    }

    fn gauges(&self) -> Gauges {
        Gauges { line: self.line.clone(), disk: self.disk.clone(), meter: self.meter.clone() }
    }
}
