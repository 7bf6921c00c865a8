//! What a node is told when it starts.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;

use kestrel_network::{Endpoint, Network, SigningKey};
use kestrel_protocol::HistoryPolicy;

/// A provider's usual port.
pub const DEFAULT_PORT: u16 = 7411;
/// A lite node's. It is another, so that a node cannot keep a provider beside it from starting.
const LITE_PORT: u16 = 7413;

const MOST_THREADS: usize = 8;

#[derive(Clone, Debug)]
pub struct Config {
    /// Made if need be. One process at a time may use it.
    pub folder: PathBuf,
    pub network: Arc<Network>,
    /// The release snapshot's file, if it came with the release.
    pub snapshot: Option<PathBuf>,
    /// Reproduces that snapshot from the genesis in the background, and stops the node if it is false.
    pub verify_release: bool,
    /// Where the HTTP API listens. It must be a loopback address; port 0 picks a free one.
    pub api: Option<SocketAddr>,
    /// Whether the API takes any free port if its own is in use.
    pub api_on_any_port: bool,
    /// A second address for that API, which other devices can reach with scoped tokens.
    pub tls_api: Option<crate::api::TlsApi>,
    /// For a line that is paid for by the byte. A lite node then listens nowhere, whatever `listen` says,
    /// and keeps fewer peers.
    pub metered: bool,
    /// Where to accept other nodes, over TCP and UDP. The node relays once one has reached it there.
    pub listen: Option<SocketAddr>,
    /// Whether the node makes do if it can't listen there: with IPv4, with any free port, or with none.
    pub listen_if_able: bool,
    /// The port that others should dial, if a router maps another one to `listen`. Without it, a lite
    /// node on a public network asks the router for one.
    pub public_port: Option<u16>,
    /// In bytes a second. With `None` the node measures its uplink, and history yields to other traffic.
    pub upload_rate: Option<u64>,
    /// Cap on admitted inbound peers. `None` derives it from the upload rate.
    pub max_inbound: Option<usize>,
    /// How much history to keep. The node fills in the key and the genesis.
    pub history: HistoryPolicy,
    /// Whether to take runs that rest on proofs. An archive never does, since it must have every bundle.
    pub run_proofs: bool,
    /// How a provider makes such proofs. With `None` it makes none.
    pub prover: Option<ProverCommand>,
    /// Most threads that check large blocks at once. With 0 the network thread checks them itself.
    pub threads: usize,
    /// Makes this a provider for as long as the key is in the roster. `kestrel-provider` sets it.
    pub provider_key: Option<SigningKey>,
    /// Where that provider tells the network to find it. Empty leaves it to the roster.
    pub addresses: Vec<Endpoint>,
    /// Makes this a monitor, whose reports count for as long as the key is in the roster.
    pub monitor_key: Option<SigningKey>,
    /// Whether a lite node takes monitors' word on how long a provider has been down.
    pub asks_monitors: bool,
    /// A program to run for each notice of the wallet's news.
    pub on_event: Option<PathBuf>,
}

/// A program that runs `kestrel_prover::run`, and the most memory that it may use.
#[derive(Clone, Debug)]
pub struct ProverCommand {
    pub program: PathBuf,
    pub arguments: Vec<String>,
    pub memory_bytes: u64,
}

impl Config {
    /// An archive replays from the genesis, and takes up the release snapshot only once it has passed it.
    pub fn is_archive(&self) -> bool {
        self.history.bytes.is_none()
    }

    /// Whether the ledger may rest on run proofs. With a provider's key it may not, even outside the
    /// roster, since the node may have to sign that ledger at any time.
    pub(crate) fn replays_proofs(&self) -> bool {
        self.run_proofs && !self.is_archive() && self.provider_key.is_none()
    }

    /// The key under which a roster may list this provider or monitor.
    pub(crate) fn listed_key(&self) -> Option<&SigningKey> {
        self.provider_key.as_ref().or(self.monitor_key.as_ref())
    }

    /// Listens where a provider's call back would arrive.
    pub fn listen_as_usual(&mut self) {
        self.listen = Some((self.usual_ip(), LITE_PORT).into());
        self.listen_if_able = true;
    }

    /// Whether to ask the router for a port. A provider's is in the roster, so its operator forwards
    /// it. A router forwards IPv4 to this computer's own address, so the node must listen there.
    pub(crate) fn wants_mapping(&self, listen: SocketAddr) -> bool {
        let ip = listen.ip().to_canonical();
        self.listed_key().is_none()
            && self.public_port.is_none()
            && !self.network.private_addresses
            && (ip.is_unspecified() || ip.is_ipv4() && !ip.is_loopback())
    }

    /// On a network whose providers are all on this machine it is loopback, so that nothing is open
    /// to the outside.
    pub(crate) fn usual_ip(&self) -> IpAddr {
        let providers = self.network.roster.providers.iter();
        let loopbacks: Option<Vec<_>> =
            providers.flat_map(|provider| &provider.addresses).map(Endpoint::loopback).collect();
        match loopbacks.as_deref() {
            None => Ipv6Addr::UNSPECIFIED.into(),
            Some([ip, ..]) if ip.is_ipv6() => Ipv6Addr::LOCALHOST.into(),
            Some(_) => Ipv4Addr::LOCALHOST.into(),
        }
    }

    /// A node that accepts no connections and serves no API.
    pub fn new(folder: impl Into<PathBuf>, network: impl Into<Arc<Network>>) -> Self {
        Self {
            folder: folder.into(),
            network: network.into(),
            snapshot: None,
            verify_release: false,
            api: None,
            api_on_any_port: false,
            tls_api: None,
            metered: false,
            listen: None,
            listen_if_able: false,
            public_port: None,
            upload_rate: None,
            max_inbound: None,
            history: HistoryPolicy::default(),
            run_proofs: kestrel_protocol::PROOFS_BY_DEFAULT,
            prover: None,
            threads: std::thread::available_parallelism()
                .map_or(1, |cores| cores.get().min(MOST_THREADS)),
            provider_key: None,
            addresses: Vec::new(),
            monitor_key: None,
            asks_monitors: true,
            on_event: None,
        }
    }
}
