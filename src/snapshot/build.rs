//! Builds a release snapshot from a copy of a node's files.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context as _, bail, ensure};
use kestrel_chain::Chain;
use kestrel_network::Network;
use kestrel_node::folder::{LockedFolder, NETWORK_FILE};
use kestrel_protocol::{Done, Job};
use kestrel_store::{
    BundleLog, Disk, Folder, LedgerView, Limits, Options, RELEASE_DEPTH_BLOCKS, Release, Stage,
    Store, is_ledger_file, map_file,
};
use kestrel_worker::Worker;

use crate::cli::Context;

/// Within the data folder, so that hard links reach it.
const WORKSHOP: &str = "snapshot-build";
/// A running node merges its files now and then, which can spoil a copy that is under way.
const CLONE_TRIES: usize = 10;

pub fn build(
    out: &Path,
    height: Option<u32>,
    pin_in: Option<&Path>,
    context: &Context,
) -> anyhow::Result<Release> {
    let source = context.folder()?;
    let network = match Network::read(&source.join(NETWORK_FILE)) {
        Err(error) if error.is_missing() => {
            bail!("no node has run in {}; name one's folder with --data-dir", source.display())
        }
        network => network?,
    };
    let to_pin = pin_in.map(|path| anyhow::Ok((path, Network::read(path)?))).transpose()?;
    if let Some((path, other)) = &to_pin {
        ensure!(
            other.id() == network.id(),
            "{} is not the network of the data folder",
            path.display()
        );
    }
    let name = out.file_name().and_then(|name| name.to_str()).filter(|_| !out.is_dir());
    let name = name.with_context(|| format!("{} is not a name for a file", out.display()))?;
    // A slip of the hand must not replace a key or the network file.
    ensure!(
        !out.try_exists()? || is_release(out),
        "{} exists and is not a sound snapshot; choose another name, or remove it",
        out.display()
    );

    let workshop = Workshop::open(&source.join(WORKSHOP))?;
    let disk = Arc::new(clone_ledger(&Folder::open(&source)?, &workshop.files)?);
    // A release that the node holds only to serve or to compare with may be false.
    let options = kestrel_node::store_options(&network);
    let store = Store::open(disk.clone(), options.clone())?;
    if let Some(origin) = store.view().origin() {
        kestrel_node::refuse_false_origin(&Folder::open(source)?, origin)
            .context("this node's ledger rests on a false release; build on an archive")?;
    }
    let pin = options.pin.filter(|pin| store.view().origin() == Some(*pin));
    store.remove_other_origins()?;
    let open = |pin| {
        let options = Options { pin, ..options.clone() };
        let (store, log) =
            (Store::open(disk.clone(), options)?, BundleLog::open(disk.clone(), None)?);
        Worker::open(store, log, network.mark, &mut ())
    };
    let (mut worker, resume) = open(pin)?;

    let tip = worker.store().chain().height();
    let (genesis, every) = (network.genesis.block.height, Limits::default().snapshot_blocks);
    let height =
        height.unwrap_or((tip.saturating_sub(RELEASE_DEPTH_BLOCKS) / every * every).max(genesis));
    ensure!(height >= genesis, "the ledger begins at block {genesis}");
    ensure!(
        tip.checked_sub(height).is_some_and(|depth| depth >= RELEASE_DEPTH_BLOCKS),
        "block {height} is too shallow: a release needs {RELEASE_DEPTH_BLOCKS} blocks on top, and this node is at {tip}"
    );
    let wanted = Stage::heights(&Limits::default(), genesis, height);
    let oldest = oldest_start(worker.store(), resume.held_from);
    let mut heights: Vec<u32> = wanted.iter().copied().filter(|at| *at >= oldest).collect();
    if heights.len() < wanted.len() {
        let depth = heights.last().map_or(0, |lowest| height - lowest);
        eprintln!(
            "This node's blocks reach only far enough to undo the release by {depth} blocks. Build it on a provider that keeps an archive for the full depth."
        );
    }
    heights.insert(0, height);
    if heights.last().copied() < worker.store().release().map(|release| release.block().height) {
        // With no pin the node's release is a snapshot like any other, and the ledger can go below it.
        drop(worker);
        worker = open(None)?.0;
    }
    let tip = worker.store().view().clone();
    let views = heights.iter().rev().map(|&height| move_to(&mut worker, &tip, &network, height));
    let mut views = views.collect::<anyhow::Result<Vec<_>>>()?;
    let view = views.pop().expect("the release's own height is among them");
    let earlier: Vec<Stage> = views.iter().rev().map(Stage::from).collect();

    let folder = Folder::open(std::path::absolute(out)?.parent().unwrap_or(Path::new("/")))?;
    let release = Release::build_undoable(&view, &earlier, &folder, name)?;
    let undo =
        Some(out.with_file_name(Release::undo_file_name(name))).filter(|_| !earlier.is_empty());
    for file in undo.iter().map(PathBuf::as_path).chain([out]) {
        kestrel_os::file::make_public(file)
            .with_context(|| format!("cannot make {} readable", file.display()))?;
    }
    if let Some((path, mut network)) = to_pin {
        let (hash, bytes, block) = (release.pin().0, release.bytes(), release.block());
        network.release = Some(kestrel_network::Release { hash, bytes, block });
        network.write(path)?;
    }
    Ok(release)
}

/// The lowest height from which the logged blocks, which begin at `held_from`, can be replayed.
fn oldest_start(store: &Store, held_from: u32) -> u32 {
    let release = store.release().map(|release| release.block());
    let release = release.filter(|block| store.view().contains(*block).unwrap_or(false));
    let starts = store.snapshots().into_iter().chain(release).chain([store.genesis().id]);
    starts.map(|block| block.height).filter(|at| at + 1 >= held_from).min().unwrap_or(u32::MAX)
}

fn is_release(file: &Path) -> bool {
    map_file(file).is_ok_and(|bytes| Release::from_bytes("", bytes, None).is_ok())
}

/// The folder that a build works in. Its links keep alive files that the node has since deleted, so
/// each build also clears what an interrupted one has left.
struct Workshop {
    lock: LockedFolder,
    files: PathBuf,
}

impl Workshop {
    fn open(path: &Path) -> anyhow::Result<Self> {
        let workshop = Self { lock: LockedFolder::open(path)?, files: path.join("files") };
        if workshop.files.try_exists()? {
            std::fs::remove_dir_all(&workshop.files)
                .with_context(|| format!("cannot clear {}", path.display()))?;
        }
        Ok(workshop)
    }
}

impl Drop for Workshop {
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

/// The ledger at a height under `tip`: from where it stands or the newest snapshot below, and
/// logged blocks from there.
fn move_to(
    worker: &mut Worker,
    tip: &LedgerView,
    network: &Network,
    height: u32,
) -> anyhow::Result<LedgerView> {
    let snapshots = worker.store().snapshots();
    let header = |height| {
        tip.header(height)?.with_context(|| format!("the header of block {height} is missing"))
    };
    let point = network.checkpoint.skip_to(&network.chain, height, header)?;
    if worker.store().chain().height() > height {
        worker.run(Job::Rewind { toward: Chain::from_checkpoint(point) }, &mut ());
    }
    while worker.store().chain().height() < height {
        let parent = worker.store().chain().trimmed(0);
        let block = parent.extend_trusted(&network.chain, &header(parent.height() + 1)?)?;
        if !matches!(worker.run(Job::Apply { block }, &mut ()), Some(Done::Applied { .. })) {
            break;
        }
        worker.run_tasks()?;
    }
    let held: Vec<u32> = snapshots.iter().map(|block| block.height).collect();
    ensure!(
        worker.store().chain().id() == point.id,
        "this node no longer holds the blocks that lead to {height}; it has snapshots at {held:?}, and a provider that keeps an archive can build any height"
    );
    Ok(worker.store().view().clone())
}
