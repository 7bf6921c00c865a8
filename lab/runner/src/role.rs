//! What the timeline makes of one host: how it is launched, and what has been done to it since.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use kestrel_scenario::{Action, Damage, FullNodes, Host, HostEvent, Line, Router, Start, Timeline};

use crate::chain::Miners;
use crate::child::Circle;
use crate::control::{Conditions, Launch, ProviderLaunch};
use crate::folders::clone_tree;
use crate::layout::{Layout, on_loopback};
use crate::line::{Fronts, Home, Listeners, Speed};
use crate::product;
use crate::stage::Stage;
use crate::usage::cores;

const LAPTOP_CORES: usize = 4;

pub struct Role {
    pub host: Host,
    pub launch: Launch,
    /// What its disk holds at time zero.
    pub start: Start,
    /// Whether a step puts back its files of time zero.
    pub needs_backup: bool,
    /// Whether it is ready only when its wallet is.
    pub awaits_wallet: bool,
}

impl Role {
    /// The roles of this machine's hosts: providers, then monitors, then nodes.
    pub fn all(stage: &Stage, timeline: &Timeline) -> Result<Vec<Self>> {
        let hosts = stage.layout.my_servers().chain(stage.layout.my_nodes().map(Host::Node));
        let miners = Miners::of(timeline);
        let mut roles: Vec<_> =
            hosts.map(|host| Self::new(stage, timeline, miners, host)).collect();
        if let Some(homes) = &timeline.homes {
            let entries = listeners(stage, timeline, takes_tcp)
                .map(|(host, address)| (address, place(timeline, host).0));
            let listeners = match stage.layout.machines() {
                1 => Listeners::Listed(entries.collect()),
                _ => Listeners::file(stage.work.join("listeners"), entries)?,
            };
            let providers = (0..timeline.providers.len() as u32).map(Host::Provider);
            let addresses = |it| (stage.layout.peer_address(it), stage.layout.front_address(it));
            let servers: Vec<_> = providers.chain(stage.layout.monitors()).map(addresses).collect();
            for role in &mut roles {
                let own = (!matches!(role.host, Host::Node(_)))
                    .then(|| Layout::listen_address(stage.layout.front_address(role.host)));
                role.launch.fronts =
                    Fronts { scale: timeline.run.scale, servers: servers.clone(), own };
                let ((line, router), listeners) = (place(timeline, role.host), listeners.clone());
                role.launch.home = Some(Home { line, router, tcp: homes.tcp, listeners });
            }
        }
        for step in &timeline.steps {
            let Action::Host(host, event) = &step.action else { continue };
            let stale = matches!(event, HostEvent::Damage { how: Damage::Stale, .. });
            if (stale || *event == HostEvent::PowerLoss {})
                && let Some(role) = roles.iter_mut().find(|role| role.host == *host)
            {
                role.needs_backup |= stale;
                role.launch.fragile_disk |= !stale;
            }
        }
        Ok(roles)
    }

    fn new(stage: &Stage, timeline: &Timeline, miners: Miners, host: Host) -> Self {
        let (line, is_reachable, start, provider) = match host {
            Host::Node(index) => {
                let spec = timeline.nodes[index as usize];
                (spec.line, spec.reachable, spec.start, None)
            }
            Host::Monitor(index) => {
                (timeline.monitors[index as usize], true, Start::Following, None)
            }
            Host::Provider(index) => {
                let (layout, placing) = (&stage.layout, timeline.world.full_nodes);
                let miner = layout.full_node_address(miners.followed_by(index));
                let provider = ProviderLaunch {
                    index,
                    seed: stage.seed,
                    full_node: match placing {
                        FullNodes::Shared => miner,
                        _ => on_loopback(layout.own_full_node_address(index)),
                    },
                    feeder: (placing == FullNodes::BehindLine).then(|| (layout.feeder_address(index), miner)),
                    lying_full_node: miners.lying().map(|i| stage.layout.full_node_address(i)),
                    fragile_rpc: timeline.steps.iter().any(|step| {
                        matches!(step.action, Action::Host(it, HostEvent::FailRpc(_)) if it == host)
                    }),
                };
                (timeline.providers[index as usize], true, Start::Following, Some(provider))
            }
        };
        let speed = speed(line, stage);
        let scale = if let Host::Node(_) = host { 1 } else { timeline.run.scale };
        let launch = Launch {
            folder: stage.folder(host),
            network_file: stage.network_file(),
            release_snapshot: (start != Start::Empty).then(|| stage.world.release_snapshot()),
            api: stage.layout.api_address(host),
            listen: Layout::listen_address(stage.layout.peer_address(host)),
            is_reachable,
            upload_bytes_per_s: line.scaled(scale).upload_cap(host, timeline.homes.is_some()),
            history_mb: timeline.run.history_mb,
            metered: match host {
                Host::Node(index) => timeline.run.meters(timeline.nodes[index as usize].router()),
                Host::Provider(_) | Host::Monitor(_) => false,
            },
            // Where nodes outnumber the cores, more threads would only add switches. The few that have
            // proofs to check get a laptop's.
            threads: (provider.is_none() && stage.layout.my_nodes().len() > cores()).then_some(
                if stage.world.has_proofs && start != Start::Following { LAPTOP_CORES } else { 0 },
            ),
            provider,
            monitor_key: match host {
                Host::Monitor(_) => Some(product::monitor_key(stage.seed, host).to_bytes()),
                Host::Node(_) | Host::Provider(_) => None,
            },
            monitors_blocks: matches!(host, Host::Monitor(_))
                .then(|| stage.layout.full_node_address(miners.followed_by(0))),
            fragile_disk: false,
            conditions: Conditions {
                speed,
                unreachable: Vec::new(),
                clock_offset_s: stage.clock_offset_s,
                disk_full: false,
                flood_mbit: 0,
                lying: None,
                is_asleep: false,
                has_begun: stage.watch.now() > 0,
            },
            home: None,
            run_proofs: stage.world.has_proofs,
            fronts: Fronts::default(),
            circle: circle(stage, timeline, host),
            members_bytes_per_s: line
                .upload_cap(host, timeline.homes.is_some())
                .filter(|_| scale > 1),
        };
        Self { host, launch, start, needs_backup: false, awaits_wallet: timeline.awaits_wallets() }
    }

    /// Gives it the data folder that it has at time zero. A fresh host installs the release itself.
    pub fn install(&self, stage: &Stage) -> Result<()> {
        let folder = &self.launch.folder;
        let fill = || {
            let Some(template) = stage.world.template(self.start) else {
                return std::fs::create_dir_all(folder);
            };
            clone_tree(&template, folder)?;
            match clone_tree(&stage.world.release_template(), folder) {
                // A template from after the release has it already.
                Err(error) if error.kind() == std::io::ErrorKind::AlreadyExists => Ok(()),
                cloned => cloned,
            }
        };
        fill().with_context(|| format!("cannot fill {}", folder.display()))
    }

    /// Whether the run would mean something else with a build that has no fronts.
    pub fn needs_front(&self) -> bool {
        let Launch { fronts, provider, .. } = &self.launch;
        fronts.own.is_some() && (fronts.scale > 1 || provider.iter().any(|it| it.feeder.is_some()))
    }

    pub fn backup(&self) -> PathBuf {
        self.launch.folder.with_extension("backup")
    }

    /// Takes in an event that outlasts a process. Returns whether the conditions changed.
    pub fn note(&mut self, event: &HostEvent, stage: &Stage) -> bool {
        let conditions = &mut self.launch.conditions;
        match event {
            HostEvent::Clock { offset_s } => {
                conditions.clock_offset_s = stage.clock_offset_s + offset_s;
            }
            HostEvent::Line(line) => conditions.speed = speed(*line, stage),
            HostEvent::Flood { mbit } => conditions.flood_mbit = *mbit,
            HostEvent::FillDisk {} => conditions.disk_full = true,
            HostEvent::FreeDisk {} => conditions.disk_full = false,
            HostEvent::Lie(lying) => conditions.lying = Some(lying.clone()),
            HostEvent::Honest {} => conditions.lying = None,
            _ => return false,
        }
        true
    }
}

/// The hosts of all machines whose routers are of the wanted kinds, and where they are reached.
pub fn listeners(
    stage: &Stage,
    timeline: &Timeline,
    is_wanted: impl Fn(Router) -> bool,
) -> impl Iterator<Item = (Host, SocketAddr)> {
    let providers = (0..timeline.providers.len() as u32).map(Host::Provider);
    let hosts = providers
        .chain(stage.layout.monitors())
        .chain((0..timeline.nodes.len() as u32).map(Host::Node));
    let wanted = hosts.filter(move |&host| is_wanted(place(timeline, host).1));
    wanted.map(|host| (host, stage.layout.peer_address(host)))
}

fn takes_tcp(router: Router) -> bool {
    matches!(router, Router::Open | Router::Mapping)
}

/// `None` unless the host is a node of the timed sample.
fn circle(stage: &Stage, timeline: &Timeline, host: Host) -> Option<Circle> {
    let shares = Vec::from_iter(stage.layout.my_sample()?);
    let address = |node| stage.layout.peer_address(Host::Node(node));
    let is_relay = |&node: &u32| {
        let spec = timeline.nodes[node as usize];
        Host::Node(node) != host && takes_tcp(spec.router())
    };
    Some(Circle {
        machines: shares.iter().map(|it| address(it.start)..=address(it.end - 1)).collect(),
        relays: shares.into_iter().flatten().filter(is_relay).map(address).collect(),
    })
}

/// A host's line at the start, and its router.
fn place(timeline: &Timeline, host: Host) -> (Line, Router) {
    match host {
        Host::Provider(index) => (timeline.providers[index as usize], Router::Open),
        Host::Monitor(index) => (timeline.monitors[index as usize], Router::Open),
        Host::Node(index) => {
            let spec = timeline.nodes[index as usize];
            (spec.line, spec.router())
        }
    }
}

fn speed(line: Line, stage: &Stage) -> Speed {
    let bytes_per_s = |mbit: f64| ((mbit * 1e6 / 8.0) as u64).max(1);
    let round_trip_ms = if stage.simulate_delay { line.round_trip_ms } else { 0 };
    Speed {
        up_bytes_per_s: bytes_per_s(line.up_mbit),
        down_bytes_per_s: bytes_per_s(line.down_mbit),
        delay: Duration::from_millis(round_trip_ms.into()) / 2,
    }
}
