//! A base chain in this process, and a provider and a node in their own.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use kestrel_basechain::{Config, Credentials, Order};
use kestrel_chain::BlockId;
use kestrel_ledger::Owner;
use kestrel_network::{Network, write_key};
use kestrel_node::folder::read_address;
use kestrel_traffic::{History, Load, World};
use tempfile::TempDir;

use super::UNSNAPPED_BLOCKS;
use crate::process::Process;
use crate::product;

const START_TIMEOUT: Duration = Duration::from_secs(60);

pub struct ProviderSetup {
    pub binary: PathBuf,
    pub upload_mbit: f64,
    /// Mean blocks beyond the hundred or two that every chain here ends with.
    pub extra_blocks: u32,
}

pub struct Pair {
    pub base: kestrel_basechain::Process,
    pub network: Arc<Network>,
    pub busiest: Owner,
    pub api: SocketAddr,
    provider: Process,
    node: Option<Process>,
    binary: PathBuf,
    folder: TempDir,
}

impl Pair {
    /// Returns while the provider still replays the history. No node runs yet.
    pub async fn start(
        binary: &Path,
        seed: u64,
        live_outputs: u32,
        provider: &ProviderSetup,
    ) -> Result<Self> {
        let end_time = SystemTime::UNIX_EPOCH.elapsed()?.as_secs().try_into()?;
        let history = History::new(seed, live_outputs, end_time);
        let blocks = 100 + UNSNAPPED_BLOCKS - history.height() % 100;
        let history = history.then(blocks + provider.extra_blocks, Load::MEAN);
        let mut world = World::new(&history);
        let listen = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?.local_addr()?;
        let network =
            kestrel_basechain::network(&history, &mut world, product::roster(seed, [listen]));
        let busiest = world.watched()[0];
        let base = kestrel_basechain::Process::start(Config::new(history))?;

        let folder = TempDir::new()?;
        for name in ["provider", "node"] {
            std::fs::create_dir(folder.path().join(name))?;
            network.write(&folder.path().join(name).join("network.toml"))?;
        }
        write_key(&folder.path().join("provider/provider.key"), &product::provider_key(seed, 0))?;
        let (Credentials { user, password }, rpc) =
            (Credentials::default(), base.address().to_string());
        let login = ["--rpc-url", &rpc, "--rpc-user", &user, "--rpc-password", &password];
        let line =
            ["--listen", &listen.to_string(), "--upload-mbit", &provider.upload_mbit.to_string()];
        let provider = spawn(
            &provider.binary,
            folder.path(),
            &[&["provider", "run", "--prover-mb", "0"][..], &login, &line].concat(),
        )?;

        let (network, binary) = (network.into(), binary.into());
        Ok(Self { base, network, busiest, api: listen, provider, node: None, binary, folder })
    }

    /// Returns the instant at which the new process was started, once its API is up.
    pub async fn restart_node(&mut self) -> Result<Instant> {
        let data = self.folder.path().join("node");
        if let Some(node) = self.node.take() {
            node.kill().await;
            std::fs::remove_file(data.join(kestrel_node::folder::ADDRESS_FILE))?;
        }
        let started = Instant::now();
        self.node = Some(spawn(&self.binary, self.folder.path(), &["node"])?);
        self.api = loop {
            if let Some(address) = read_address(&data) {
                break address;
            }
            ensure!(started.elapsed() < START_TIMEOUT, "the node did not start");
            tokio::time::sleep(Duration::from_millis(1)).await;
        };
        Ok(started)
    }

    /// Mines first and then lets the blocks out, so that making them is not timed.
    pub async fn release(&self, order: Order) -> Result<BlockId> {
        let client = self.base.client();
        tokio::task::spawn_blocking(move || {
            client.prepare(&order)?;
            Ok(client.release(None)?.tip)
        })
        .await?
    }

    pub fn tip(&self) -> Result<BlockId> {
        Ok(self.base.client().tip()?)
    }

    pub fn node_id(&self) -> Option<u32> {
        self.node.as_ref().map(Process::id)
    }

    pub fn provider_id(&self) -> Option<u32> {
        Some(self.provider.id())
    }
}

/// The first argument names the data folder too.
fn spawn(binary: &Path, root: &Path, args: &[&str]) -> Result<Process> {
    let data = root.join(args[0]);
    let places = [
        "--api",
        "127.0.0.1:0",
        "--data-dir",
        data.to_str().context("the temporary folder's name is not text")?,
    ];
    Process::spawn(binary, [args, &places].concat(), &data.with_extension("log"))
}
