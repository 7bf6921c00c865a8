//! `kestrel lab prepare`: replays a history once, and keeps what nodes of each age would hold.

use std::collections::VecDeque;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use kestrel_chain::{BlockId, Bundle, Extent, RUN_BLOCKS, Run};
use kestrel_ledger::{Delta, LedgerHash, Owner, apply};
use kestrel_network::Release as Pinned;
use kestrel_proof::RunVerifier;
use kestrel_protocol::limits::{HISTORY_BYTES, SETTLED_BLOCKS};
use kestrel_protocol::settled_interims;
use kestrel_store::{BundleLog, Folder, Options, Release, RunLog, Stage, Store};
use kestrel_traffic::{Block, World};
use kestrel_worker::{CheckedRun, Namer, Naming, Runs};

use super::proofs::prove_all;
use super::{hear, tell};
use crate::folders::clone_tree;
use crate::world::{
    FACTS_FILE, Facts, NETWORK_FILE, Proofs, RELEASE_FILE, RELEASE_TEMPLATE, Recipe, template_name,
};
use crate::{process, product};

/// Changes kept in memory while the ledger is fanned out.
const BULK_CHANGES: usize = 1_000_000;
/// Blocks that the generator may run ahead of the replay.
const BLOCKS_AHEAD: usize = 16;

/// A node's data folder, kept up without the node.
struct Replica {
    path: PathBuf,
    store: Store,
    /// Absent while the blocks are too old for any log to hold.
    log: Option<BundleLog>,
    runs: Runs,
}

impl Replica {
    fn open(path: PathBuf, options: Options, mark: u8) -> Result<Self> {
        let folder = Arc::new(Folder::open(&path)?);
        let runs = Runs::new(RunLog::open(folder.clone())?, mark, false);
        Ok(Self { path, store: Store::open(folder, options)?, log: None, runs })
    }

    fn stock(&self, extent: Extent, wire: Bytes, mark: u8) -> Result<()> {
        let header = self.store.view().header(extent.last)?.context("the run is not applied")?;
        let last = BlockId { height: extent.last, hash: header.block_hash() };
        let run = CheckedRun::verify(last, mark, wire, &RunVerifier).context("a run is false")?;
        self.runs.put(last, &run);
        Ok(())
    }

    fn apply(&mut self, block: &Block, bundle: &Bundle, logged: bool) -> Result<Delta> {
        let delta = self.store.read(|view| apply(view, block.id().height, bundle))??;
        self.store.commit(&block.chain, &delta)?;
        if logged {
            let log = match self.log.take() {
                Some(log) => log,
                None => BundleLog::open(Arc::new(Folder::open(&self.path)?), Some(HISTORY_BYTES))?,
            };
            self.log.insert(log).append(&block.chain, &bundle.wire())?;
        }
        self.store.run_tasks()?;
        Ok(delta)
    }

    fn keep_as(&mut self, template: &Path) -> Result<()> {
        // The open segment would go on growing in the clone too.
        self.log = None;
        Ok(clone_tree(&self.path, template)?)
    }
}

/// Makes the world that standard input describes.
pub fn prepare() -> Result<()> {
    process::die_with_parent();
    let (recipe, out): (Recipe, PathBuf) = hear()?;
    let history = &recipe.history;
    let mut world = World::new(history);
    let watched = world.watched().iter().map(Owner::to_string).collect();
    // Each run puts its own roster in the file.
    let roster = product::roster(0, [([127, 0, 0, 1], 1).into()]);
    let mut network = kestrel_basechain::network(history, &mut world, roster);
    let genesis = &network.genesis;
    let facts = Facts { watched, issue: genesis.txid, issue_height: genesis.block.height };
    let options = Options::new(history.params.clone(), genesis.clone(), network.checkpoint);

    let (release, ledger_hash) = std::thread::scope(|scope| {
        let (sender, blocks) = std::sync::mpsc::sync_channel(BLOCKS_AHEAD);
        scope.spawn(move || world.blocks().try_for_each(|block| sender.send(block)).is_ok());
        replay(&recipe, options, blocks, &out)
    })?;
    network.pin(release);
    network.sign_release(ledger_hash, &product::provider_key(0, 0));
    network.write(&out.join(NETWORK_FILE))?;
    fs::write(out.join(FACTS_FILE), serde_json::to_vec(&facts)?)?;
    tell(&facts);
    Ok(())
}

fn replay(
    recipe: &Recipe,
    options: Options,
    blocks: impl IntoIterator<Item = Block>,
    out: &Path,
) -> Result<(Pinned, LedgerHash)> {
    let history = &recipe.history;
    let scratch = tempfile::tempdir_in(out)?;
    let mut bulk = options.clone();
    bulk.limits.overlay_changes = BULK_CHANGES;
    let mut replica = Replica::open(scratch.path().join("old"), bulk, history.mark)?;
    let mut pinned = None;
    // The steps stop where the ledger was fanned out, which would only make them huge.
    let release_height = history.height().saturating_sub(recipe.release_age);
    let mut undo_heights =
        Stage::heights(&options.limits, options.genesis.block.height, release_height);
    undo_heights.retain(|height| *height >= history.fan_out_height());
    let mut earlier = Vec::new();
    let (mut recent, mut to_prove, mut logged_from) = (VecDeque::new(), Vec::new(), 0);
    let (mut namer, mut naming) = (Namer::default(), None);
    for block in blocks {
        let age = history.height() - block.id().height;
        let (height, bundle) = (block.id().height, block.bundle(history.mark)?);
        let delta = replica.apply(&block, &bundle, height > history.fan_out_height())?;
        if recipe.proofs.is_some() {
            naming = namer.on_applied(replica.store.view(), &(&bundle).into(), &delta).or(naming);
        }
        // A node that follows the chain builds the run of each span as it settles.
        recent.push_back(bundle);
        if recent.len() > (RUN_BLOCKS + SETTLED_BLOCKS) as usize {
            recent.pop_front();
        }
        let settled = height.checked_sub(SETTLED_BLOCKS).and_then(Extent::ending_at);
        let is_kept = |extent: &Extent| {
            extent.span().first() > history.fan_out_height()
                && (!extent.is_interim()
                    || settled_interims(history.height()).next() == Some(*extent))
        };
        if let Some(extent) = settled.filter(is_kept) {
            let from = recent.len() - (extent.blocks() + SETTLED_BLOCKS) as usize;
            let bundles =
                Vec::from_iter(recent.range(from..).take(extent.blocks() as usize).cloned());
            if recipe.proofs.as_ref().is_some_and(|it| extent.last + it.blocks > history.height()) {
                to_prove.push((extent, (bundles.clone(), naming.take().and_then(Naming::choose))));
            }
            if extent.span().first() >= logged_from && !extent.is_interim() {
                replica.stock(extent, Run::encode(history.mark, &bundles, None)?, history.mark)?;
            }
        }
        if let Some(Proofs { folder, .. }) = recipe.proofs.as_ref().filter(|_| age == 0) {
            let (extents, bundles): (Vec<_>, Vec<_>) = to_prove.drain(..).unzip();
            for (extent, wire) in
                extents.into_iter().zip(prove_all(history.mark, &bundles, folder)?)
            {
                replica.stock(extent, wire, history.mark)?;
            }
        }
        if undo_heights.contains(&block.id().height) {
            earlier.insert(0, Stage::from(replica.store.view()));
        }
        if age == recipe.release_age {
            let (view, earlier) = (replica.store.view(), std::mem::take(&mut earlier));
            let release =
                Release::build_undoable(view, &earlier, &Folder::open(out)?, RELEASE_FILE)?;
            let (pin, folder) = (release.pin(), Folder::open(scratch.path().join("new"))?);
            let (bytes, block) = (release.bytes(), release.block());
            pinned = Some((Pinned { hash: pin.0, bytes, block }, release.ledger_hash()));
            pin.install(&out.join(RELEASE_FILE), &folder)?;
            clone_tree(folder.path(), &out.join(RELEASE_TEMPLATE))?;
            replica = Replica::open(
                folder.path().into(),
                Options { pin: Some(pin), ..options.clone() },
                history.mark,
            )?;
            logged_from = block.height + 1;
        }
        if recipe.ages.contains(&age) {
            replica.keep_as(&out.join(template_name(age)))?;
        }
    }
    pinned.context("the history ends before the release snapshot's block")
}
