//! Reproducing the release snapshot from the genesis, so that it need not be taken on trust.

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use kestrel_chain::{BlockId, TokenBlock};
use kestrel_ledger::Delta;
use kestrel_network::Network;
use kestrel_protocol::HistoryPolicy;
use kestrel_store::{Disk, LedgerView, Limits, MemoryDisk, Pin, Release, Stage, Store};
use kestrel_worker::Observer;
use tokio::sync::Mutex;
use tokio::time::sleep;

use crate::limits::{AUDIT_BUNDLE_BYTES, AUDIT_POLL, SNAPSHOT_RETRY};
use crate::services::roster;
use crate::{Config, Error, Handle, Hooks, Node, Transport, View, blocking, store_options};

const REBUILT_FILE: &str = "rebuilt.snapshot";

/// A second node, which is given only the genesis and stops at the release's block. It needs a
/// provider that keeps an archive. Started again in the same folder, it goes on from where it was.
pub struct Audit {
    node: Node,
    block: BlockId,
    outcome: Arc<OnceLock<kestrel_store::Result<Pin>>>,
}

/// Builds the snapshot on the ledger's thread, so that the ledger can't move on before it is saved.
/// On the way it saves the ledger at each height that the release's undo steps can lead to.
struct Builder {
    handle: Handle,
    disk: Arc<dyn Disk>,
    block: BlockId,
    /// The pin under test.
    claimed: Pin,
    stage_heights: Vec<u32>,
    outcome: Arc<OnceLock<kestrel_store::Result<Pin>>>,
}

impl Audit {
    /// Replays up to `block` in `folder`, which holds nothing else, to test the pin `claimed`. It starts
    /// with the providers that the node of the data folder above that one has learnt of.
    pub fn start(
        folder: &Path,
        network: &Network,
        (block, claimed): (BlockId, Pin),
        hooks: Hooks,
    ) -> Result<Audit, Error> {
        let config = from_genesis(folder, network);
        let genesis = Store::open(Arc::new(MemoryDisk::new()), store_options(&config.network))?;
        let stage_heights =
            Stage::heights(&Limits::default(), genesis.chain().height(), block.height);
        let outcome = Arc::<OnceLock<_>>::default();
        let node = Node::start_with(config, hooks, |setup| {
            let (handle, disk, outcome) = (setup.handle(), setup.disk(), outcome.clone());
            let builder = Builder { handle, disk, block, claimed, stage_heights, outcome };
            let earlier = Release::open(&*builder.disk, REBUILT_FILE, None);
            match earlier.ok().filter(|earlier| earlier.block() == block) {
                Some(earlier) => _ = builder.outcome.set(Ok(earlier.nearest_pin(claimed))),
                // No block is applied on the way to the genesis itself.
                None => builder.see(genesis.view()),
            }
            setup.observe(builder);
            Ok(())
        })?;
        Ok(Audit { node, block, outcome })
    }

    /// The height that the replay has reached.
    pub fn height(&self) -> u32 {
        let applied = self.node.handle().reader().map(|reader| reader.view());
        applied.unwrap_or_else(|| self.view().ledger).block().height
    }

    /// Says why the replay waits, if it does.
    pub fn view(&self) -> View {
        self.node.handle().view()
    }

    /// The pin of the snapshot that the replay gave, or `None` while it is under way.
    pub fn outcome(&self) -> Option<Result<Pin, Error>> {
        // In this order, because the outcome is set before the node stops or moves on.
        let (view, stopped) = (self.view(), self.node.handle().is_stopping());
        let cause = match self.outcome.get() {
            Some(Ok(pin)) => return Some(Ok(*pin)),
            Some(Err(error)) => error.to_string(),
            None if stopped => "the replaying node stopped".to_owned(),
            None if view.is_synced() && view.block().height > self.block.height => {
                format!("its block {} is not on the best chain", self.block)
            }
            None => return None,
        };
        Some(Err(Error::service(format!("cannot reproduce the snapshot: {cause}"))))
    }
}

impl Builder {
    fn see(&self, view: &LedgerView) {
        let height = view.block().height;
        let outcome = if view.block() == self.block {
            self.build(view)
        } else if self.stage_heights.contains(&height)
            && let Err(error) = Release::build(view, &*self.disk, &stage_file(height))
        {
            Err(error)
        } else {
            return;
        };
        self.outcome.get_or_init(|| outcome);
        self.handle.stop();
    }

    fn build(&self, view: &LedgerView) -> kestrel_store::Result<Pin> {
        let open = |height: &u32| Release::open(&*self.disk, &stage_file(*height), None);
        let stages = self.stage_heights.iter().map(|height| open(height).map(Stage::from));
        let stages = stages.collect::<Result<Vec<_>, _>>()?;
        let built = Release::build_undoable(view, &stages, &*self.disk, REBUILT_FILE)?;
        Ok(built.nearest_pin(self.claimed))
    }
}

fn stage_file(height: u32) -> String {
    format!("stage-{height:08}.snapshot")
}

impl Observer for Builder {
    fn applied(&mut self, view: &LedgerView, _: &TokenBlock, _: &Delta) {
        self.see(view);
    }

    fn rewound(&mut self, _: &LedgerView) {}
}

/// A replay of the history beside a running node.
pub(super) struct Replay<'a> {
    handle: &'a Handle,
    transport: &'a Arc<dyn Transport>,
    folder: PathBuf,
    /// Held while a node starts or runs in the folder. A start goes on after its caller has given up.
    in_use: Arc<Mutex<()>>,
}

impl<'a> Replay<'a> {
    pub fn new(handle: &'a Handle, transport: &'a Arc<dyn Transport>) -> Self {
        let folder = handle.config().folder.join("audit");
        Replay { handle, transport, folder, in_use: Arc::default() }
    }

    /// The pin that the history leads to at the release's block. It tries again until it has an answer.
    pub async fn rebuild(&self, block: BlockId, claimed: Pin) -> Pin {
        loop {
            match self.attempt((block, claimed)).await {
                Ok(found) => return found,
                Err(error) => {
                    tracing::warn!(%error, "the check of the release snapshot will start again")
                }
            }
            self.clear().await;
            sleep(SNAPSHOT_RETRY).await;
        }
    }

    async fn attempt(&self, claim: (BlockId, Pin)) -> Result<Pin, Error> {
        let (transport, clock) = (self.transport.clone(), self.handle.0.clock.clone());
        let hooks = Hooks { transport, clock, ..Hooks::default() };
        let (folder, network) = (self.folder.clone(), self.handle.network().clone());
        let in_use = self.in_use.clone().lock_owned().await;
        let start = move || Audit::start(&folder, &network, claim, hooks).map(|it| (it, in_use));
        let running = blocking(start).await?;
        loop {
            if let Some(outcome) = running.0.outcome() {
                blocking(|| drop(running)).await;
                return outcome;
            }
            sleep(AUDIT_POLL).await;
        }
    }

    pub async fn clear(&self) {
        let _unused = self.in_use.lock().await;
        let folder = self.folder.clone();
        blocking(|| _ = std::fs::remove_dir_all(folder)).await
    }
}

/// The settings of a node that takes nothing on trust, and knows the roster of the folder above its own.
fn from_genesis(folder: &Path, network: &Network) -> Config {
    roster::inherit(folder);
    let config = Config::new(folder, Network { release: None, ..network.clone() });
    let history = HistoryPolicy { bytes: Some(AUDIT_BUNDLE_BYTES), ..config.history };
    Config { history, run_proofs: false, ..config }
}
