//! Which machine plays which host, and on which ports. Every machine works this out alone.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, ToSocketAddrs};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kestrel_scenario::Host;

/// The first port of a machine that the host list gives none.
const DEFAULT_FIRST_PORT: u16 = 7000;
/// Where a run on one machine looks for ports: below those that systems give to outgoing sockets.
const LOCAL_PORTS: Range<u16> = 10_240..32_768;
/// Ports are claimed in blocks. A run listens on each block's first port to keep other runs out.
const BLOCK_PORTS: u16 = 128;
/// Ports set aside for the base chain's full nodes.
pub const MAX_FULL_NODES: u32 = 16;

/// A machine of the timed sample plays this many times fewer nodes than another.
const SAMPLE_DIVISOR: u64 = 20;

const TURN_TRIES: u32 = 500;
const TURN_RETRY: Duration = Duration::from_millis(10);

const LOOPBACK: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);

pub struct Layout {
    /// Each machine's address and first port.
    machines: Vec<SocketAddr>,
    /// The first this many machines share the base chain, the providers and the monitors.
    servers: usize,
    /// Each machine's first lite node, and last the number of nodes.
    first_nodes: Vec<u32>,
    /// The machines of the timed sample.
    sample: Range<usize>,
    pub me: usize,
    cast: Cast,
    _claims: Vec<TcpListener>,
}

/// The machines of a run on many.
pub struct Machines {
    /// Each is `NAME` or `NAME:FIRST_PORT`.
    pub hosts: Vec<String>,
    /// The first this many play no lite nodes, but for traders on the very first.
    pub servers: usize,
    /// The next this many have cores to spare, so that their nodes can be timed.
    pub sample: usize,
}

impl Machines {
    fn first_nodes(&self, Cast { nodes, at_home, .. }: Cast) -> Vec<u32> {
        let count = self.hosts.len();
        let shares_before = |machine: usize| {
            let sampled = machine.saturating_sub(self.servers).min(self.sample);
            let crowded = machine.saturating_sub(self.servers + self.sample);
            crowded as u64 * SAMPLE_DIVISOR + sampled as u64
        };
        let first = |machine| {
            let scaled = u64::from(nodes - at_home) * shares_before(machine);
            at_home + scaled.div_ceil(shares_before(count)) as u32
        };
        [0].into_iter().chain((1..=count).map(first)).collect()
    }
}

/// How many hosts there are to place.
#[derive(Clone, Copy, Default)]
pub struct Cast {
    pub providers: u32,
    pub monitors: u32,
    /// Whether each provider has a full node of its own.
    pub own_full_nodes: bool,
    pub nodes: u32,
    /// The first this many nodes have wallets, which machine 0 calls.
    pub traders: u32,
    /// The first this many nodes stay on machine 0: all the traders, or none of them.
    pub at_home: u32,
}

impl Cast {
    /// The hosts that the roster lists.
    fn listed(self) -> u32 {
        self.providers + self.monitors
    }

    /// The ports before those of the hosts: the miners' full nodes', and two for each provider's own.
    fn chain_slots(self) -> u32 {
        MAX_FULL_NODES + if self.own_full_nodes { 2 * self.providers } else { 0 }
    }
}

/// Runs that claimed blocks side by side would break up each other's rows, so they take turns, by
/// holding the port under the range. If another program has that, the run goes on without it.
fn wait_for_turn() -> Option<TcpListener> {
    let bind = || TcpListener::bind((LOOPBACK, LOCAL_PORTS.start - 1));
    (0..TURN_TRIES).find_map(|_| bind().map_err(|_| std::thread::sleep(TURN_RETRY)).ok())
}

impl Layout {
    /// Everything on this machine, on ports that no other run has.
    pub fn local(cast: Cast) -> Result<Self> {
        let nodes = cast.nodes;
        let cast = Cast { at_home: nodes, ..cast };
        let ports = offset(cast.chain_slots() + 2 * (cast.listed() + nodes));
        let blocks = ports.div_ceil(BLOCK_PORTS.into()) as usize;
        let _turn = wait_for_turn();
        let mut claims = Vec::new();
        for first in LOCAL_PORTS.step_by(BLOCK_PORTS.into()) {
            let bind = |port| TcpListener::bind((LOOPBACK, port)).ok();
            match bind(first).filter(|_| (1..BLOCK_PORTS).all(|i| bind(first + i).is_some())) {
                Some(claim) => claims.push(claim),
                None => claims.clear(),
            }
            if claims.len() == blocks {
                let machines = vec![claims[0].local_addr()?];
                let (first_nodes, _claims) = (vec![0, nodes], claims);
                return Ok(Self {
                    machines,
                    servers: 1,
                    first_nodes,
                    sample: 0..0,
                    me: 0,
                    cast,
                    _claims,
                });
            }
        }
        anyhow::bail!("{nodes} nodes need {ports} free ports in a row within {LOCAL_PORTS:?}")
    }

    /// Machine `me` of many.
    pub fn spread(all: &Machines, me: usize, cast: Cast) -> Result<Self> {
        let &Machines { ref hosts, servers, sample } = all;
        let count = hosts.len();
        ensure!(me < count, "machine {me} is not among the {count} hosts, which count from 0");
        ensure!(
            (1..count).contains(&servers),
            "{servers} servers among {count} hosts: servers and lite nodes each need at least one"
        );
        let others = count - servers;
        ensure!(sample <= others, "the sample has {sample} machines, but {others} play lite nodes");
        let machines = hosts.iter().map(|host| resolve(host)).collect::<Result<Vec<_>>>()?;
        // Debian gives a machine's own name a loopback address, where no other would reach it.
        if machines.iter().any(|machine| !machine.ip().is_loopback())
            && let Some(at) = machines.iter().position(|machine| machine.ip().is_loopback())
        {
            let host = &hosts[at];
            anyhow::bail!(
                "the host {host:?} is on loopback here, but others are not; give its address"
            );
        }
        let first_nodes = all.first_nodes(cast);
        let most = first_nodes.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or(0);
        let ports =
            offset(cast.chain_slots() + 2 * (cast.listed() + most) + cast.traders.min(most));
        for machine in &machines {
            let last = u32::from(machine.port()) + ports;
            ensure!(last <= u16::MAX.into(), "{machine} has no room for {ports} ports");
        }
        let sample = servers..servers + sample;
        Ok(Self { machines, servers, first_nodes, sample, me, cast, _claims: Vec::new() })
    }

    pub fn machines(&self) -> usize {
        self.machines.len()
    }

    /// The lite nodes of this machine.
    pub fn my_nodes(&self) -> Range<u32> {
        self.nodes_of(self.me)
    }

    pub fn my_providers(&self) -> impl Iterator<Item = u32> {
        (0..self.cast.providers).filter(|&index| self.machine_of(Host::Provider(index)) == self.me)
    }

    pub fn monitors(&self) -> impl Iterator<Item = Host> + use<> {
        (0..self.cast.monitors).map(Host::Monitor)
    }

    /// The providers of this machine, and then its monitors.
    pub fn my_servers(&self) -> impl Iterator<Item = Host> {
        let monitors = self.monitors().filter(|&host| self.machine_of(host) == self.me);
        self.my_providers().map(Host::Provider).chain(monitors)
    }

    pub fn has_base_chain(&self) -> bool {
        self.me == 0
    }

    /// Where others reach a host.
    pub fn peer_address(&self, host: Host) -> SocketAddr {
        self.address(self.machine_of(host), self.slot(host))
    }

    /// Where the runner on the host's own machine reaches its HTTP API.
    pub fn api_address(&self, host: Host) -> SocketAddr {
        on_loopback(self.address(self.machine_of(host), self.slot(host) + 1))
    }

    /// Where machine 0 reaches the API of a trader on another machine. `None` for any other node.
    pub fn tunnel_address(&self, node: u32) -> Option<SocketAddr> {
        (self.cast.at_home..self.cast.traders).contains(&node).then(|| {
            let machine = self.machine_of(Host::Node(node));
            let nodes = self.nodes_of(machine);
            let taken = self.cast.chain_slots() + 2 * (self.cast.listed() + nodes.len() as u32);
            self.address(machine, taken + node - nodes.start)
        })
    }

    pub fn full_node_address(&self, index: u32) -> SocketAddr {
        self.address(0, index)
    }

    pub fn own_full_node_address(&self, provider: u32) -> SocketAddr {
        self.address(self.machine_of(Host::Provider(provider)), MAX_FULL_NODES + 2 * provider)
    }

    /// Where a provider's own full node finds the way over the provider's line.
    pub fn feeder_address(&self, provider: u32) -> SocketAddr {
        let machine = self.machine_of(Host::Provider(provider));
        on_loopback(self.address(machine, MAX_FULL_NODES + 2 * provider + 1))
    }

    /// Where a server's front hears of TCP dials. That is over UDP, so it shares its number with the API's port.
    pub fn front_address(&self, server: Host) -> SocketAddr {
        self.address(self.machine_of(server), self.slot(server) + 1)
    }

    /// The nodes of each machine of the timed sample, if this machine is one of those.
    pub fn my_sample(&self) -> Option<impl Iterator<Item = Range<u32>>> {
        let shares = self.sample.clone().map(|machine| self.nodes_of(machine));
        self.sample.contains(&self.me).then_some(shares.filter(|nodes| !nodes.is_empty()))
    }

    /// Whether this machine comes after those of a timed sample.
    pub fn follows_sample(&self) -> bool {
        !self.sample.is_empty() && self.me >= self.sample.end
    }

    /// What to listen on to be reached at `address`. A run on one machine stays on loopback.
    pub fn listen_address(address: SocketAddr) -> SocketAddr {
        let ip = if address.ip().is_loopback() { LOOPBACK } else { Ipv4Addr::UNSPECIFIED.into() };
        SocketAddr::new(ip, address.port())
    }

    fn nodes_of(&self, machine: usize) -> Range<u32> {
        self.first_nodes[machine]..self.first_nodes[machine + 1]
    }

    fn machine_of(&self, host: Host) -> usize {
        match host {
            // The base chain has the first place, so with enough servers it has a machine alone.
            Host::Provider(_) | Host::Monitor(_) => (1 + self.rank(host) as usize) % self.servers,
            Host::Node(index) => self.first_nodes.partition_point(|&first| first <= index) - 1,
        }
    }

    /// A host's place among those for which its machine keeps ports.
    fn rank(&self, host: Host) -> u32 {
        match host {
            Host::Provider(index) => index,
            Host::Monitor(index) => self.cast.providers + index,
            Host::Node(index) => {
                self.cast.listed() + index - self.nodes_of(self.machine_of(host)).start
            }
        }
    }

    fn slot(&self, host: Host) -> u32 {
        self.cast.chain_slots() + 2 * self.rank(host)
    }

    fn address(&self, machine: usize, slot: u32) -> SocketAddr {
        let first = self.machines[machine];
        SocketAddr::new(first.ip(), first.port() + offset(slot) as u16)
    }
}

pub fn on_loopback(address: SocketAddr) -> SocketAddr {
    SocketAddr::new(LOOPBACK, address.port())
}

/// A slot's distance from the first port, stepping over the first port of each block.
fn offset(slot: u32) -> u32 {
    slot + slot / u32::from(BLOCK_PORTS - 1) + 1
}

fn resolve(host: &str) -> Result<SocketAddr> {
    let found = if host.contains(':') {
        host.to_socket_addrs()
    } else {
        (host, DEFAULT_FIRST_PORT).to_socket_addrs()
    };
    found
        .with_context(|| format!("cannot find the host {host:?}"))?
        .find(SocketAddr::is_ipv4)
        .with_context(|| format!("the host {host:?} has no IPv4 address"))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn addresses(layout: &Layout) -> Vec<SocketAddr> {
        let hosts =
            layout.my_nodes().map(Host::Node).chain(layout.my_providers().map(Host::Provider));
        let tunnels = layout.my_nodes().filter_map(|node| layout.tunnel_address(node));
        let own = hosts.flat_map(|host| [layout.peer_address(host), layout.api_address(host)]);
        own.chain(tunnels).collect()
    }

    #[test]
    fn machines_share_out_every_host_once() {
        let hosts: Vec<_> = (1..=9).map(|i| format!("127.0.0.1:{}", i * 1000)).collect();
        for (nodes, at_home) in [(3, 2), (700, 2), (1003, 2), (3, 0), (1003, 0)] {
            let mut all = Vec::new();
            for me in 0..hosts.len() {
                let layout = Layout::spread(
                    &Machines { hosts: hosts.clone(), servers: 2, sample: 2 },
                    me,
                    Cast {
                        providers: 14,
                        monitors: 0,
                        nodes,
                        traders: 2,
                        at_home,
                        ..Cast::default()
                    },
                )
                .unwrap();
                let mine = addresses(&layout);
                assert!(mine.iter().all(|address| usize::from(address.port()) / 1000 == me + 1));
                all.extend(mine);
            }
            assert_eq!(all.len() as u32, 2 * (14 + nodes) + 2 - at_home);
            assert_eq!(all.iter().collect::<BTreeSet<_>>().len(), all.len());
        }
    }

    #[test]
    fn each_server_can_have_a_machine_and_the_sample_has_few_nodes() {
        let hosts = vec!["127.0.0.1".into(); 8];
        let machines = Machines { hosts, servers: 4, sample: 2 };
        let cast = Cast { providers: 2, monitors: 1, nodes: 420, ..Cast::default() };
        let share = |me| {
            let layout = Layout::spread(&machines, me, cast).unwrap();
            (layout.my_servers().count(), layout.my_nodes().len())
        };
        let shares = [(0, 0), (1, 0), (1, 0), (1, 0), (0, 10), (0, 10), (0, 200), (0, 200)];
        assert_eq!(Vec::from_iter((0..8).map(share)), shares);
    }

    #[test]
    fn a_host_on_loopback_is_refused_among_hosts_elsewhere() {
        let cast = Cast { providers: 1, monitors: 0, nodes: 1, ..Cast::default() };
        let spread = |hosts: [&str; 2]| {
            let hosts = hosts.map(String::from).into();
            Layout::spread(&Machines { hosts, servers: 1, sample: 0 }, 0, cast).err()
        };
        let error = spread(["127.0.1.1", "192.0.2.1"]).unwrap().to_string();
        assert!(error.contains("127.0.1.1") && error.contains("loopback"), "{error}");
        assert!(spread(["192.0.2.2", "192.0.2.1"]).is_none());
    }

    #[test]
    fn runs_that_start_in_the_same_instant_all_get_ports() {
        let cast = Cast { providers: 14, monitors: 0, nodes: 1_000, ..Cast::default() };
        let start = std::sync::Barrier::new(2);
        let claim = || {
            start.wait();
            Layout::local(cast)
        };
        std::thread::scope(|scope| {
            let layouts = [scope.spawn(claim), scope.spawn(claim)].map(|it| it.join().unwrap());
            assert!(layouts.iter().all(Result::is_ok));
        });
    }

    #[test]
    fn two_runs_on_one_machine_share_no_port() {
        let runs = [(); 2].map(|()| {
            Layout::local(Cast { providers: 14, monitors: 0, nodes: 200, ..Cast::default() })
                .unwrap()
        });
        let all: BTreeSet<_> = runs.iter().flat_map(addresses).collect();
        assert_eq!(all.len(), 2 * 2 * 214);
        assert!(all.iter().all(|address| address.port() % BLOCK_PORTS != 0));
    }
}
