//! A copy of a node's ledger, which can be taken to any height while the node goes on.

use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context as _, bail, ensure};
use kestrel_chain::{Bundle, Chain, Header};
use kestrel_network::Network;
use kestrel_node::folder::{LockedFolder, NETWORK_FILE};
use kestrel_node::{Trust, store_options};
use kestrel_provider::BaseNode;
use kestrel_store::{
    BundleLog, Disk, Folder, LedgerView, Limits, Options, Pin, RELEASE_DEPTH_BLOCKS, Release,
    Stage, Store, is_ledger_file,
};
use kestrel_worker::Worker;

use crate::cli::{BLOCKS_BAR, progress_bar};

/// Within the data folder, so that hard links reach it.
const WORKSHOP: &str = "snapshot-build";
/// A running node merges its files now and then, which can spoil a copy that is under way.
const CLONE_TRIES: usize = 10;

/// It holds only ledgers that descend from the genesis, or from a release that every provider has signed.
pub struct Workshop {
    network: Network,
    /// The node's newest ledger, whatever it descends from. Only its headers are used.
    tip: LedgerView,
    disk: Arc<Folder>,
    log: BundleLog,
    pin: Option<Pin>,
    /// The heights of the snapshots from which the log has every later block.
    logged_starts: Vec<u32>,
    scratch: Scratch,
}

impl Workshop {
    /// `next` is the network file of the release to come, with its path. What it revokes is left out too.
    pub fn open(folder: &Path, next: Option<(&Path, &Network)>) -> anyhow::Result<Self> {
        let network = match Network::read(&folder.join(NETWORK_FILE)) {
            Err(error) if error.is_missing() => {
                bail!("no node has run in {}; name one's folder with --data-dir", folder.display())
            }
            network => network?,
        };
        let source = Folder::open(folder)?;
        let mut trust = Trust::read(&source, &network)?;
        if let Some((path, next)) = next {
            let path = path.display();
            ensure!(next.id() == network.id(), "{path} is not the network of the data folder");
            trust.heed(next);
        }

        let scratch = Scratch::open(&folder.join(WORKSHOP))?;
        let whole = Arc::new(clone_ledger(&source, &scratch.files.path().join("whole"))?);
        let disk = Arc::new(clone_ledger(&whole, &scratch.files.path().join("trusted"))?);
        let store = Store::open(whole.clone(), store_options(&network))?;
        let (node, _) = Worker::open(store, BundleLog::open(whole, None)?, network.mark, &mut ())?;
        let tip = node.store().view().clone();
        if trust.enforce(disk.clone())? {
            eprintln!(
                "This node's ledger rests on a release that is unsigned, revoked or false, so the snapshot is built without that ledger."
            );
        }

        let (pin, log) = (trust.pin(), BundleLog::open(disk.clone(), None)?);
        let store = Store::open(disk.clone(), Options { pin, ..store_options(&network) })?;
        let release = store.release().map(|release| release.block());
        let release = release.filter(|block| tip.contains(*block).unwrap_or(false));
        let starts = store.snapshots().into_iter().chain(release).chain([store.genesis().id]);
        let held_from = log.held_from(tip.block().height);
        let logged_starts = starts.map(|it| it.height).filter(|at| at + 1 >= held_from).collect();
        Ok(Self { network, tip, disk, log, pin, logged_starts, scratch })
    }

    /// A folder that goes with the workshop.
    pub fn scratch(&self) -> &Folder {
        &self.scratch.files
    }

    /// Whether the node's tables are too old to say what they descend from.
    pub fn has_unknown_origin(&self) -> bool {
        self.tip.origin() == Some(Pin::UNKNOWN)
    }

    fn genesis(&self) -> u32 {
        self.network.genesis.block.height
    }

    /// The highest round height that is deep enough for a release.
    pub fn usual_height(&self) -> u32 {
        let (tip, every) = (self.tip.block().height, Limits::default().snapshot_blocks);
        (tip.saturating_sub(RELEASE_DEPTH_BLOCKS) / every * every).max(self.genesis())
    }

    /// The heights that the undo steps of a release at `height` should lead to, highest first.
    pub fn undo_heights(&self, height: u32, base: Option<&BaseNode>) -> anyhow::Result<Vec<u32>> {
        // A node that logs no blocks has its ledger on disk only as of its newest snapshot.
        let (saved, genesis) = (self.tip.block(), self.genesis());
        let on_top = base.and_then(|base| base.confirmations(saved.hash).ok()?);
        let tip = saved.height
            + on_top
                .and_then(|it| u32::try_from(it - 1).ok())
                .filter(|_| height <= saved.height)
                .unwrap_or(0);
        ensure!(height >= genesis, "the ledger begins at block {genesis}");
        ensure!(
            tip.checked_sub(height).is_some_and(|depth| depth >= RELEASE_DEPTH_BLOCKS),
            "block {height} is too shallow: a release needs {RELEASE_DEPTH_BLOCKS} blocks on top, and this node is at {tip}"
        );
        Ok(Stage::heights(&Limits::default(), genesis, height))
    }

    /// Whether the node's own snapshots and log lead to this height.
    pub fn reaches(&self, height: u32) -> bool {
        self.logged_starts.iter().any(|start| *start <= height)
    }

    /// Writes the release at `height`, with an undo step to each of `undo_heights`. Blocks that the
    /// log lacks come from `base`.
    pub fn build(
        &self,
        height: u32,
        undo_heights: &[u32],
        base: Option<&BaseNode>,
        (folder, name): (&Folder, &str),
    ) -> anyhow::Result<Release> {
        // A store goes no lower than its pinned release. An archive owes nothing to a release at all.
        let lowest = undo_heights.last().copied().unwrap_or(height);
        let is_start = self.network.release.is_some_and(|it| it.block.height <= lowest);
        let pin = self.pin.filter(|_| is_start && !self.reaches(self.genesis()));
        // Going back removes tables, which the next build may need.
        let copy = tempfile::tempdir_in(self.scratch().path())?;
        let disk = Arc::new(clone_ledger(&self.disk, copy.path())?);
        let mut store = Store::open(disk, Options { pin, ..store_options(&self.network) })?;
        let mut earlier = Vec::new();
        for &height in undo_heights.iter().rev() {
            self.move_to(&mut store, height, base)?;
            earlier.insert(0, Stage::from(store.view()));
        }
        self.move_to(&mut store, height, base)?;
        let release = Release::build_undoable(store.view(), &earlier, folder, name)?;
        ensure!(
            release.is_consistent(Some(self.network.genesis.supply()))?,
            "this node's ledger contradicts itself, so {name} is false; please report it"
        );
        Ok(release)
    }

    /// Takes the store to a height under the tip, from where it stands or from the newest snapshot below.
    fn move_to(
        &self,
        store: &mut Store,
        height: u32,
        base: Option<&BaseNode>,
    ) -> anyhow::Result<()> {
        let Network { chain: params, checkpoint, .. } = &self.network;
        if store.chain().height() > height {
            let point = checkpoint.skip_to(params, height, |at| self.header(at))?;
            store.rewind(&Chain::from_checkpoint(point))?;
        }
        let heights = store.chain().height() + 1..=height;
        let bar = progress_bar(heights.clone().count() as u64, BLOCKS_BAR);
        for next in bar.with_message(format!("replaying to block {height}")).wrap_iter(heights) {
            let block = store.chain().trimmed(0).extend_trusted(params, &self.header(next)?)?;
            let bundle = self.bundle(&block, base).with_context(|| {
                format!("this node no longer holds the blocks that lead to {height}")
            })?;
            let delta = store.read(|view| kestrel_ledger::apply(view, next, &bundle))??;
            store.commit(&block, delta)?;
            store.run_tasks()?;
        }
        let is_there = store.chain().hash() == self.header(height)?.block_hash();
        ensure!(is_there, "the node is changing branches; try again once it has caught up");
        Ok(())
    }

    fn header(&self, height: u32) -> anyhow::Result<Header> {
        self.tip.header(height)?.with_context(|| format!("the header of block {height} is missing"))
    }

    fn bundle(&self, block: &Chain, base: Option<&BaseNode>) -> anyhow::Result<Bundle> {
        let (mark, id) = (self.network.mark, block.id());
        if let Some(Ok(bundle)) =
            self.log.read(id).map(|it| Bundle::verify(block.header(), mark, it))
        {
            return Ok(bundle);
        }
        let base = base.with_context(|| {
            let starts = &self.logged_starts;
            format!("it can replay from {starts:?}, and a provider that keeps an archive can build any height")
        })?;
        let raw = base.raw_block(id.hash);
        let raw = raw.with_context(|| format!("the full node does not give block {id}"))?;
        let bundle = Bundle::from_block(&raw, mark)?;
        ensure!(bundle.block_hash() == id.hash, "the full node gives another block for {id}");
        Ok(bundle)
    }
}

/// The folder that a build works in. Its links keep alive files that the node has since deleted, so
/// each build also clears what an interrupted one has left.
struct Scratch {
    lock: LockedFolder,
    files: Folder,
}

impl Scratch {
    fn open(path: &Path) -> anyhow::Result<Self> {
        let (lock, files) = (LockedFolder::open(path)?, path.join("files"));
        if files.try_exists()? {
            std::fs::remove_dir_all(&files)
                .with_context(|| format!("cannot clear {}", path.display()))?;
        }
        Ok(Self { lock, files: Folder::open(files)? })
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        let _ = std::fs::remove_dir_all(self.lock.disk().path());
    }
}

/// The ledger's files never change, so hard links are a copy that the node can go on beside.
fn clone_ledger(source: &Folder, target: &Path) -> anyhow::Result<Folder> {
    let names = || {
        anyhow::Ok(Vec::from_iter(
            source.list()?.into_iter().map(|file| file.name).filter(|name| is_ledger_file(name)),
        ))
    };
    for attempt in 0..CLONE_TRIES {
        let (clone, before) = (Folder::open(target.join(attempt.to_string()))?, names()?);
        let copied = before.iter().try_for_each(|name| {
            let (from, to) = (source.path().join(name), clone.path().join(name));
            std::fs::hard_link(&from, &to).or_else(|_| std::fs::copy(from, to).map(drop))
        });
        match copied {
            Ok(()) if names()? == before => return Ok(clone),
            Err(error) if error.kind() != ErrorKind::NotFound => {
                return Err(error).context("cannot copy the ledger");
            }
            _ => {}
        }
    }
    bail!("the node's files keep changing; try again once it has caught up")
}
