//! A full node with a clock, an RPC port, a miner and peers.

mod core_rpc;
mod gossip;
mod http;
mod lab_rpc;
mod miner;
mod state;

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::Arc;

use kestrel_traffic::History;
use serde::{Deserialize, Serialize};

pub use gossip::Peer;
pub use http::RpcError;
pub use miner::Mining;

use crate::{Client, Credentials, FullNode};
use state::Shared;

/// How to run one full node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Config {
    /// The same for all nodes of a chain.
    pub history: History,
    /// Differs among the nodes of a chain, and is below [`kestrel_traffic::FAUCETS`].
    pub index: u32,
    /// The RPC's address, which peers use too. Only callers on this machine may steer the chain.
    pub listen: SocketAddr,
    /// The same for all nodes of a chain.
    pub credentials: Credentials,
    /// Where to write further, random credentials, as Bitcoin Core does.
    pub cookie_file: Option<PathBuf>,
    /// Whether this is a liar's node, which follows forged blocks.
    pub accept_invalid: bool,
    /// Added to the system's clock, so that an old history can end in the present.
    pub clock_offset_s: i64,
    pub mining: Mining,
    pub peers: Vec<Peer>,
}

impl Config {
    /// A lone node on a free loopback port, which mines only when told to.
    pub fn new(history: History) -> Self {
        Self {
            history,
            index: 0,
            listen: (Ipv4Addr::LOCALHOST, 0).into(),
            credentials: Credentials::default(),
            cookie_file: None,
            accept_invalid: false,
            clock_offset_s: 0,
            mining: Mining::STOPPED,
            peers: Vec::new(),
        }
    }
}

/// A running full node, on threads of its own. Dropping it stops it.
pub struct Process {
    address: SocketAddr,
    shared: Arc<Shared>,
    runtime: Option<tokio::runtime::Runtime>,
}

impl Process {
    /// Generates the history and starts serving.
    pub fn start(config: Config) -> io::Result<Self> {
        let invalid = |error: String| io::Error::new(io::ErrorKind::InvalidInput, error);
        config.history.params.validate().map_err(|error| invalid(error.to_string()))?;
        config.mining.validate().map_err(|error| invalid(error.message))?;
        if config.history.phases.iter().any(|phase| phase.load.bare) {
            return Err(invalid("a full node can't serve a history of bare ids".into()));
        }
        let listener = TcpListener::bind(config.listen)?;
        let address = listener.local_addr()?;
        let mut allowed = vec![config.credentials.header()];
        if let Some(path) = &config.cookie_file {
            let password = const_hex::encode(random::<32>());
            std::fs::write(path, format!("__cookie__:{password}"))?;
            allowed.push(Credentials { user: "__cookie__".into(), password }.header());
        }

        let mut node = FullNode::numbered(&config.history, config.index);
        if config.accept_invalid {
            node.accept_invalid();
        }
        let shared = Arc::new(Shared::new(node, &config));
        let runtime = http::serve(listener, allowed, shared.clone())?;
        miner::spawn(shared.clone(), config.history.seed ^ u64::from(config.index));
        config.peers.into_iter().for_each(|peer| gossip::follow(shared.clone(), peer));
        Ok(Self { address, shared, runtime: Some(runtime) })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn client(&self) -> Client {
        Client::new(self.address, &self.shared.credentials)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.shared.change(|state| state.stopped = true);
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the operating system has randomness");
    bytes
}
