//! A small network in one process.

use std::collections::HashMap;
use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use bitcoin::hashes::Hash;
use kestrel_basechain::{Credentials, Order, Process};
use kestrel_chain::{BlockId, Params};
use kestrel_ledger::Owner;
use kestrel_network::{Network, Provider, Roster, SigningKey};
use kestrel_node::api::{ConfirmedBalances, StatusReply};
use kestrel_node::{Clock, Config, Dialling, Hooks, Node, Stream, SystemClock, Tcp, Transport};
use kestrel_provider::{Login, Rpc};
use kestrel_reference::Validator;
use kestrel_traffic::{History, Load, Phase, World};
use serde::de::DeserializeOwned;
use serde_json::Value;
use tempfile::TempDir;

pub const LOAD: Load = Load::new(20, 200);
pub const ANY_PORT: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 0);
/// Only a hang takes this long.
pub const PATIENCE: Duration = Duration::from_secs(90);

pub struct Bench {
    pub history: History,
    pub base: Process,
    pub network: Network,
    pub owners: Vec<Owner>,
    pub folder: TempDir,
    ports: Arc<Ports>,
}

pub fn key(index: u8) -> SigningKey {
    SigningKey::from_bytes(&[index; 32])
}

pub fn maintainer() -> SigningKey {
    key(u8::MAX)
}

/// A made-up address, which [`Ports`] turns into a real one.
pub fn address(number: u8) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, 1 + u16::from(number)).into()
}

pub fn listed(index: u8) -> Provider {
    Provider {
        name: format!("p{index}"),
        key: (&key(index)).into(),
        addresses: vec![address(index).into()],
    }
}

pub fn rpc(base: &Process) -> Rpc {
    rpc_at(base.address())
}

pub fn rpc_at(address: std::net::SocketAddr) -> Rpc {
    let Credentials { user, password } = Credentials::default();
    Rpc::new(&address.to_string(), Login::Password { user, password }).unwrap()
}

/// The full node by way of a line that breaks at each call of this method unless it `passes`.
pub fn rpc_through(
    base: &Process,
    method: &str,
    passes: impl Fn(&str) -> bool + Send + Sync + 'static,
) -> Rpc {
    let (listener, full_node) = (TcpListener::bind("127.0.0.1:0").unwrap(), base.address());
    let rpc = rpc_at(listener.local_addr().unwrap());
    let method = format!("\"{method}\"");
    let forward = move |mut near: TcpStream| -> io::Result<()> {
        let (mut far, mut buffer) = (TcpStream::connect(full_node)?, [0; 4_096]);
        let (mut from, mut to) = (far.try_clone()?, near.try_clone()?);
        thread::spawn(move || (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both)));
        while let count @ 1.. = near.read(&mut buffer)? {
            let request = String::from_utf8_lossy(&buffer[..count]);
            if request.contains(&method) && !passes(&request) {
                break;
            }
            far.write_all(&buffer[..count])?;
        }
        far.shutdown(Shutdown::Both)
    };
    thread::spawn(move || {
        thread::scope(|scope| {
            listener.incoming().flatten().for_each(|it| _ = scope.spawn(|| forward(it)));
        });
    });
    rpc
}

impl Bench {
    pub fn new(providers: u8) -> Self {
        Self::with_history(providers, 120, LOAD)
    }

    pub fn with_history(providers: u8, blocks: u32, load: Load) -> Self {
        let _ = tracing_subscriber::fmt().with_test_writer().try_init();
        let history = History {
            seed: 1,
            params: Params::simulated(63, 2016),
            mark: 0x4b,
            live_outputs: 2_000,
            end_time: SystemClock.wall().as_secs() as u32,
            phases: vec![Phase { blocks, load }],
        };
        let mut world = World::new(&history);
        let roster = Roster::new(1, (0..providers).map(listed).collect());
        let network = Network {
            maintainer: Some((&maintainer()).into()),
            keys: None,
            ..kestrel_basechain::network(&history, &mut world, roster)
        };
        let owners = world.watched();
        let base = Process::start(kestrel_basechain::Config::new(history.clone())).unwrap();
        Self {
            history,
            base,
            network,
            owners,
            folder: TempDir::new().unwrap(),
            ports: Arc::default(),
        }
    }

    pub fn config(&self, name: &str) -> Config {
        Config {
            api: Some(ANY_PORT),
            ..Config::new(self.folder.path().join(name), self.network.clone())
        }
    }

    pub fn hooks(&self) -> Hooks {
        Hooks { transport: self.ports.clone(), ..Hooks::default() }
    }

    pub fn node(&self, name: &str) -> Node {
        Node::start(self.config(name), self.hooks()).unwrap()
    }

    /// A node that accepts others, at the port that it tells them.
    pub fn relay(&self, name: &str) -> Node {
        self.relay_with(name, self.hooks())
    }

    pub fn relay_with(&self, name: &str, hooks: Hooks) -> Node {
        self.relay_from(self.config(name), hooks)
    }

    pub fn relay_from(&self, config: Config, hooks: Hooks) -> Node {
        self.listening(|| Node::start(Config { listen: Some(ANY_PORT), ..config }, hooks).unwrap())
    }

    /// Lets others reach the node that `start` gives.
    pub fn listening(&self, start: impl FnOnce() -> Node) -> Node {
        // Locked first, since a provider may call back before `start` has returned.
        let mut ports = self.ports.0.lock().unwrap();
        let node = start();
        let address = node.listen_address().unwrap();
        ports.insert(address, address);
        node
    }

    pub fn provider(&self, index: u8) -> Node {
        self.provider_with(index, self.config(&format!("p{index}")), rpc(&self.base), self.hooks())
    }

    /// It answers at `address(number)`, with the key of that number unless `config` has one.
    pub fn provider_with(&self, number: u8, config: Config, rpc: Rpc, hooks: Hooks) -> Node {
        let key = config.provider_key.clone().unwrap_or(key(number));
        let node =
            kestrel_provider::start(Config { listen: Some(ANY_PORT), ..config }, key, rpc, hooks)
                .unwrap();
        self.ports.0.lock().unwrap().insert(address(number), node.listen_address().unwrap());
        node
    }

    /// Stops a provider, and forgets its port, which another program may take.
    pub fn stop(&self, node: Node) {
        self.ports.0.lock().unwrap().retain(|_, real| Some(*real) != node.listen_address());
        node.stop().unwrap();
    }

    pub fn mine(&self, order: Order) {
        self.base.client().mine(&order).unwrap();
    }

    pub fn tip(&self) -> BlockId {
        self.base.client().tip().unwrap()
    }

    pub fn balances_path(&self) -> String {
        let query: Vec<_> = self.owners.iter().map(|owner| format!("address={owner}")).collect();
        format!("/v1/balances?{}", query.join("&"))
    }

    /// Waits until the node confirms the base chain's tip, and checks its balances against the reference.
    pub fn expect_current(&self, node: &Node) {
        let (tip, path) = (self.tip(), self.balances_path());
        let reply = eventually(|| match call(node, &path, &[]) {
            (200, body) if body["block"]["hash"] == tip.hash.to_string() => Ok(body),
            (_, body) => Err(format!("wanted {tip}, got {} at {}", body["reason"], body["block"])),
        });
        let ConfirmedBalances { figures, .. } = serde_json::from_value(reply).unwrap();

        let client = self.base.client();
        let genesis = &self.network.genesis;
        let raw = client.raw_block(&genesis.block.hash).unwrap();
        let mut reference =
            Validator::new(self.network.mark, &raw, 1, genesis.txid.to_byte_array()).unwrap();
        for height in 2..=tip.height {
            let hash = client.call("getblockhash", serde_json::json!([height])).unwrap();
            reference.add_block(&client.raw_block(&hash).unwrap()).unwrap();
        }
        assert_eq!(Some(figures.ledger_hash.0), reference.ledger_hash(tip.hash.to_byte_array()));
        let ledger = reference.ledger_at(tip.hash.to_byte_array()).unwrap();
        assert!(ledger.balance(self.owners[0].script()) > 0);
        for owner in &self.owners {
            assert_eq!(
                figures.balances[&owner.to_string()].0,
                ledger.balance(owner.script()),
                "{owner}"
            );
        }
    }
}

pub fn eventually<T>(mut attempt: impl FnMut() -> Result<T, String>) -> T {
    let started = Instant::now();
    loop {
        match attempt() {
            Ok(value) => return value,
            Err(cause) => assert!(started.elapsed() < PATIENCE, "{cause}"),
        }
        std::thread::sleep(Duration::from_millis(20));
    }
}

pub fn agent() -> ureq::Agent {
    ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build().into()
}

pub fn url(node: &Node, path: &str) -> String {
    format!("http://{}{path}", node.api_address().unwrap())
}

/// A reply's status, and its body as JSON or else as a string.
pub fn call(node: &Node, path: &str, headers: &[(&str, &str)]) -> (u16, Value) {
    let request = agent().get(url(node, path));
    let mut reply = headers
        .iter()
        .fold(request, |request, (name, value)| request.header(*name, *value))
        .call()
        .unwrap();
    let text = reply.body_mut().read_to_string().unwrap();
    (reply.status().as_u16(), serde_json::from_str(&text).unwrap_or(Value::String(text)))
}

pub fn get<T: DeserializeOwned>(node: &Node, path: &str) -> T {
    let (status, body) = call(node, path, &[]);
    assert_eq!(status, 200, "{body}");
    serde_json::from_value(body).unwrap()
}

pub fn status(node: &Node) -> StatusReply {
    get(node, "/v1/status")
}

/// Lets the roster be written before any port is known. Only this bench's own providers can be reached.
#[derive(Default)]
struct Ports(Mutex<HashMap<SocketAddr, SocketAddr>>);

impl Transport for Ports {
    fn dial(&self, address: SocketAddr) -> Dialling {
        match self.0.lock().unwrap().get(&address) {
            Some(real) => Tcp.dial(*real),
            None => Box::pin(async { Err(io::ErrorKind::ConnectionRefused.into()) }),
        }
    }

    fn accepted(&self, socket: tokio::net::TcpStream) -> io::Result<Stream> {
        Tcp.accepted(socket)
    }
}
