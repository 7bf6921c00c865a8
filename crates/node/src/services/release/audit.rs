//! Reproducing the release snapshot from the genesis, so that it need not be taken on trust.

use std::path::Path;
use std::sync::{Arc, OnceLock};

use kestrel_chain::{BlockId, Bundle};
use kestrel_ledger::Delta;
use kestrel_network::Network;
use kestrel_store::{Disk, LedgerView, Pin, Release, replace_file};
use kestrel_worker::Observer;

use crate::limits::{AUDIT_BUNDLE_BYTES, AUDIT_POLL, SNAPSHOT_RETRY};
use crate::{Config, Error, Handle, Hooks, Node, Setup, Transport, View, blocking};

const REBUILT_FILE: &str = "rebuilt.snapshot";

/// A second node, which is given only the genesis and stops at the release's block. It needs a
/// provider that keeps an archive. Started again in the same folder, it goes on from where it was.
pub struct Audit {
    node: Node,
    block: BlockId,
    outcome: Arc<OnceLock<kestrel_store::Result<Pin>>>,
}

/// Builds the snapshot on the ledger's thread, so that the ledger can't move on before it is saved.
struct Builder {
    handle: Handle,
    disk: Arc<dyn Disk>,
    block: BlockId,
    outcome: Arc<OnceLock<kestrel_store::Result<Pin>>>,
}

impl Audit {
    /// Replays up to `block` in `folder`, which holds nothing else.
    pub fn start(
        folder: &Path,
        network: &Network,
        block: BlockId,
        hooks: Hooks,
    ) -> Result<Audit, Error> {
        let config = Config::new(folder, Network { release: None, ..network.clone() });
        let config = Config { bundle_bytes: Some(AUDIT_BUNDLE_BYTES), ..config };
        let (outcome, mut first) = (Arc::<OnceLock<_>>::default(), None);
        let node = Node::start_with(config, hooks, |setup| {
            let earlier = Release::open(&*setup.disk(), REBUILT_FILE, None);
            if let Some(earlier) = earlier.ok().filter(|earlier| earlier.block() == block) {
                outcome.get_or_init(|| Ok(earlier.pin()));
            }
            let builder = || Builder {
                handle: setup.handle(),
                disk: setup.disk(),
                block,
                outcome: outcome.clone(),
            };
            let observer = builder();
            first = Some(builder());
            setup.observe(observer);
            Ok(())
        })?;
        // No block is applied on the way to a release at the genesis itself.
        first.inspect(|builder| builder.see(&node.handle().view().ledger));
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
                format!(
                    "the replay passed height {} without meeting the snapshot's block",
                    self.block.height
                )
            }
            None => return None,
        };
        Some(Err(Error::service(format!("cannot reproduce the snapshot: {cause}"))))
    }
}

impl Builder {
    fn see(&self, view: &LedgerView) {
        if view.block() == self.block {
            self.outcome.get_or_init(|| {
                Release::build(view, &*self.disk, REBUILT_FILE).map(|built| built.pin())
            });
            self.handle.stop();
        }
    }
}

impl Observer for Builder {
    fn applied(&mut self, view: &LedgerView, _: &Bundle, _: &Delta) {
        self.see(view);
    }

    fn rewound(&mut self, _: &LedgerView) {}
}

/// Refuses to start on a snapshot that was found false, and otherwise audits it if asked to.
pub fn attach(setup: &mut Setup, transport: Arc<dyn Transport>, pin: Pin) -> Result<(), Error> {
    let (handle, disk) = (setup.handle(), setup.disk());
    let verdict = disk.map(&verdict_file(pin)).ok();
    match verdict.and_then(|text| str::from_utf8(&text).ok()?.parse::<Pin>().ok()) {
        Some(found) if found != pin => return Err(Error::FalseRelease { pin, found }),
        None if handle.config().verify_release => {
            setup.spawn(in_background(handle, disk, transport, pin))
        }
        _ => {}
    }
    Ok(())
}

/// Holds the pin that the replay gave.
fn verdict_file(pin: Pin) -> String {
    format!("audit-{pin}.verdict")
}

async fn in_background(
    handle: Handle,
    disk: Arc<dyn Disk>,
    transport: Arc<dyn Transport>,
    pin: Pin,
) {
    let folder = handle.config().folder.join("audit");
    let found = loop {
        // Getting ready to trade comes first.
        handle.wait_for(View::is_synced).await;
        let hooks = Hooks {
            transport: transport.clone(),
            clock: handle.0.clock.clone(),
            ..Hooks::default()
        };
        let outcome = replay(&handle, &folder, hooks).await;
        let finished = folder.clone();
        let _ = blocking(|| std::fs::remove_dir_all(finished)).await;
        match outcome {
            Ok(found) => break found,
            Err(error) => {
                tracing::warn!(%error, "the check of the release snapshot will start again")
            }
        }
        tokio::time::sleep(SNAPSHOT_RETRY).await;
    };
    let save = move || replace_file(&*disk, &verdict_file(pin), format!("{found}\n").as_bytes());
    if let Err(error) = blocking(save).await {
        tracing::warn!(%error, "cannot record the check of the release snapshot");
    }
    if found == pin {
        tracing::info!(%pin, "the release snapshot was reproduced from the genesis");
    } else {
        // Every balance rests on it.
        tracing::error!("{}", Error::FalseRelease { pin, found });
        handle.stop();
    }
}

async fn replay(handle: &Handle, folder: &Path, hooks: Hooks) -> Result<Pin, Error> {
    let (network, folder) = (handle.network().clone(), folder.to_owned());
    let block = network.release.expect("only a release is audited").block;
    let audit = blocking(move || Audit::start(&folder, &network, block, hooks)).await?;
    loop {
        if let Some(outcome) = audit.outcome() {
            blocking(|| drop(audit)).await;
            return outcome;
        }
        tokio::time::sleep(AUDIT_POLL).await;
    }
}
