//! What every simulated host can see: the network's constants, and who is where.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use ed25519_dalek::SigningKey;
use kestrel_liars::Break;
use kestrel_protocol::HistoryPolicy;
use kestrel_protocol::{NodeKey, Rules, Transport, Verifier};
use kestrel_scenario::flow::{Control, Path};
use kestrel_scenario::{Host, Line, Router, Tcp, Timeline};

use crate::engine::{HostId, Nanos};
use crate::market::Carriers;
use crate::oracle::Watched;
use crate::past::Past;
use crate::shared_worker::Commons;
use crate::verifier::SharedVerifier;
use crate::{Settings, Stores, wallets};

pub const MS: Nanos = 1_000_000;
pub const SECOND: Nanos = 1_000 * MS;

/// The wall clock when a simulation starts, which is also when its history ends.
pub const EPOCH: Duration = Duration::from_secs(1_790_000_000);

const COIN_PREFIX: &str = "bcrt";
/// Fewer keys than the product's, which take seconds to derive. Busy wallets also come round this ring.
const RING_KEYS: u32 = 50;
const FAR_KEYS: u32 = 20;

/// The port of every host that accepts connections.
pub const PORT: u16 = 7_000;

/// Hosts are scattered over one /8, as strangers would be. These addresses never reach a socket.
const FIRST_OCTET: u32 = 11 << 24;
const HOST_BITS: u32 = (1 << 24) - 1;
const SCATTER: u32 = 0x9e37_79b1;
const GATHER: u32 = 0x0e8b_2f51;

/// A host's place on the network.
#[derive(Clone, Copy)]
pub struct Place {
    pub line: Line,
    pub router: Router,
    pub is_metered: bool,
}

pub struct World {
    pub seed: u64,
    pub rules: Arc<Rules>,
    pub keys: Vec<SigningKey>,
    pub monitor_keys: Vec<SigningKey>,
    pub verifier: Arc<dyn Verifier>,
    pub commons: Commons,
    /// What lets a liar forge a run proof.
    pub broken_proofs: Break,
    pub store: kestrel_store::Options,
    pub watched: Watched,
    /// The network as wallets see it.
    pub coin: kestrel_wallet::Network,
    /// Set if every node has a wallet. The traders, who come first, have their own.
    pub wallets: Option<wallets::Common>,
    pub traders: u32,
    pub carriers: Carriers,
    /// The providers', then the nodes', then the monitors'.
    pub places: Vec<Place>,
    /// How many nodes each stands for. The servers' lines are slower by that.
    pub scale: u32,
    /// In a home world, the kernels' TCP. Elsewhere connections have no windows and lose nothing.
    pub tcp: Option<Tcp>,
    /// The hosts that a partition has moved, and their sides. All others are on side 0.
    sides: BTreeMap<HostId, u8>,
    /// Whether jobs take uneven times, so that they overtake each other.
    pub erratic: bool,
    pub provider_places: Option<usize>,
    /// The host whose inputs and outputs are printed.
    pub traced: Option<HostId>,
}

impl World {
    pub fn new(timeline: &Timeline, settings: &Settings, past: &Past) -> anyhow::Result<Self> {
        let key = |index| SigningKey::from_bytes(&draw(timeline.seed, "key", index, 0));
        let keys: Vec<_> = (0..timeline.providers.len() as HostId).map(key).collect();
        let key = |index| SigningKey::from_bytes(&draw(timeline.seed, "monitor key", index, 0));
        let monitor_keys: Vec<_> = (0..timeline.monitors.len() as HostId).map(key).collect();
        let scale = timeline.run.scale;
        let server = |line: &Line| Place {
            line: line.scaled(scale),
            router: Router::Open,
            is_metered: false,
        };
        let [providers, monitors] =
            [&timeline.providers, &timeline.monitors].map(|lines| lines.iter().map(server));
        let nodes = timeline.nodes.iter().map(|it| Place {
            line: it.line,
            router: it.router(),
            is_metered: timeline.run.meters(it.router()),
        });
        let catalogue = past.oracle.catalogue.clone();
        let shares_chains = settings.stores == Stores::Shared;
        let network = draw(timeline.seed, "network", keys.len() as HostId, 0);
        let mark = past.full_node.world().history().mark;
        let mut world = Self {
            coin: kestrel_wallet::Network::new(
                network,
                COIN_PREFIX,
                mark,
                past.options.genesis.block.height,
            )?,
            wallets: None,
            traders: timeline.world.traders,
            carriers: Carriers::of(timeline),
            seed: timeline.seed,
            rules: Arc::new(Rules {
                network,
                params: past.options.params.clone(),
                roster: keys.iter().map(SigningKey::verifying_key).collect(),
                monitors: monitor_keys.iter().map(SigningKey::verifying_key).collect(),
                approved: keys.len(),
                roster_number: 0,
                poll_window: Duration::from_secs(timeline.poll_window_s().into()),
                private_addresses: false,
                release: None,
                revoked: Vec::new(),
            }),
            keys,
            monitor_keys,
            verifier: Arc::new(SharedVerifier {
                catalogue: shares_chains.then(|| catalogue.clone()),
            }),
            commons: Commons {
                catalogue,
                mark,
                anchor: past.anchor.clone(),
                genesis_height: past.options.genesis.block.height,
                snapshot_blocks: settings.limits.snapshot_blocks,
                history: HistoryPolicy {
                    genesis_height: past.options.genesis.block.height,
                    ..settings.history
                },
                proofs: settings.proofs,
                pools: Default::default(),
            },
            broken_proofs: Break {
                prover: Arc::new(settings.proofs),
                span: past.oracle.forged_span,
            },
            store: past.options.clone(),
            watched: past.oracle.watched.clone(),
            places: providers.chain(nodes).chain(monitors).collect(),
            scale,
            tcp: timeline.homes.as_ref().map(|homes| homes.tcp),
            sides: BTreeMap::new(),
            erratic: settings.erratic,
            provider_places: settings.provider_places,
            traced: None,
        };
        world.wallets = timeline.awaits_wallets().then(|| wallets::Common::new(world.coin));
        (world.coin.ring_keys, world.coin.far_keys) = (RING_KEYS, FAR_KEYS);
        world.traced = settings.trace.map(|host| world.id(host));
        Ok(world)
    }

    pub fn id(&self, host: Host) -> HostId {
        match host {
            Host::Provider(index) => index,
            Host::Node(index) => self.keys.len() as HostId + index,
            Host::Monitor(index) => self.first_monitor() + index,
        }
    }

    pub fn host(&self, id: HostId) -> Host {
        let node = id.checked_sub(self.keys.len() as HostId).map(Host::Node);
        id.checked_sub(self.first_monitor())
            .map(Host::Monitor)
            .or(node)
            .unwrap_or(Host::Provider(id))
    }

    pub fn first_monitor(&self) -> HostId {
        (self.places.len() - self.monitor_keys.len()) as HostId
    }

    pub fn place(&self, id: HostId) -> &Place {
        &self.places[id as usize]
    }

    pub fn move_to_side(&mut self, id: HostId, side: u8) {
        match side {
            0 => self.sides.remove(&id),
            _ => self.sides.insert(id, side),
        };
    }

    /// Only hosts on one side reach each other.
    pub fn on_one_side(&self, a: HostId, b: HostId) -> bool {
        self.sides.get(&a) == self.sides.get(&b)
    }

    pub fn is_provider(&self, id: HostId) -> bool {
        (id as usize) < self.keys.len()
    }

    pub fn provider_key(&self, id: HostId) -> Option<NodeKey> {
        self.is_provider(id).then(|| NodeKey(self.keys[id as usize].verifying_key().to_bytes()))
    }

    /// The key that a lite node makes at its start.
    pub fn node_key(&self, id: HostId, run: u32) -> Option<NodeKey> {
        (!self.is_provider(id)).then(|| NodeKey(self.draw("node key", id, run)))
    }

    /// The host at `address`, unless its router never lets a caller in.
    pub fn listener(&self, address: SocketAddr) -> Option<HostId> {
        let SocketAddr::V4(v4) = address else { return None };
        let id = v4.ip().to_bits().wrapping_mul(GATHER) & HOST_BITS;
        let listens = self.places.get(id as usize)?.router.lets_callers_in();
        (listens && address_of(id) == address).then_some(id)
    }

    pub fn delay(&self, a: HostId, b: HostId) -> Nanos {
        (one_way(&self.place(a).line) + one_way(&self.place(b).line)) / 2
    }

    /// What limits a sender, in a home world.
    pub fn control(&self, transport: Transport) -> Option<Control> {
        self.tcp.map(|tcp| if transport == Transport::Quic { Control::Quic } else { tcp.into() })
    }

    pub fn path(&self, from: HostId, to: HostId) -> Path {
        Path::new(&self.place(from).line, &self.place(to).line)
    }

    /// Bytes that depend on the run's seed, on what they are for, and on nothing else.
    pub fn draw(&self, purpose: &str, host: HostId, count: u32) -> [u8; 32] {
        draw(self.seed, purpose, host, count)
    }
}

pub fn draw(seed: u64, purpose: &str, host: HostId, count: u32) -> [u8; 32] {
    let numbers = [seed, host.into(), count.into()].map(u64::to_le_bytes);
    blake3::Hasher::new()
        .update(numbers.as_flattened())
        .update(purpose.as_bytes())
        .finalize()
        .into()
}

/// The delay between two hosts on such lines. The engine needs it to be above zero.
pub fn one_way(line: &Line) -> Nanos {
    Nanos::from(line.round_trip_ms.max(1)) * MS / 2
}

pub fn address_of(id: HostId) -> SocketAddr {
    (Ipv4Addr::from_bits(FIRST_OCTET | id.wrapping_mul(SCATTER) & HOST_BITS), PORT).into()
}

const _: () = assert!(SCATTER.wrapping_mul(GATHER) == 1, "one must undo the other");
