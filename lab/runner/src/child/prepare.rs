//! `kestrel lab prepare`: replays a history once, and keeps what nodes of each age would hold.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use kestrel_ledger::{Owner, apply};
use kestrel_network::{Network, Release as Pinned};
use kestrel_store::{BundleLog, Folder, LOG_BYTES, Options, Release, Stage, Store};
use kestrel_traffic::{Block, World};

use super::{hear, tell};
use crate::folders::clone_tree;
use crate::world::{FACTS_FILE, Facts, NETWORK_FILE, RELEASE_FILE, Recipe, template_name};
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
}

impl Replica {
    fn open(path: PathBuf, options: Options) -> Result<Self> {
        let store = Store::open(Arc::new(Folder::open(&path)?), options)?;
        Ok(Self { path, store, log: None })
    }

    fn apply(&mut self, block: &Block, mark: u8, logged: bool) -> Result<()> {
        let bundle = block.bundle(mark)?;
        let delta = self.store.read(|view| apply(view, block.id().height, &bundle))??;
        self.store.commit(&block.chain, delta)?;
        if logged {
            let log = match self.log.take() {
                Some(log) => log,
                None => BundleLog::open(Arc::new(Folder::open(&self.path)?), Some(LOG_BYTES))?,
            };
            self.log.insert(log).append(&block.chain, &bundle.wire())?;
        }
        Ok(self.store.run_tasks()?)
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
    let network = kestrel_basechain::network(history, &mut world, roster);
    let genesis = &network.genesis;
    let facts = Facts { watched, issue: genesis.txid, issue_height: genesis.block.height };
    let options = Options::new(history.params.clone(), genesis.clone(), network.checkpoint);

    let release = std::thread::scope(|scope| {
        let (sender, blocks) = std::sync::mpsc::sync_channel(BLOCKS_AHEAD);
        scope.spawn(move || world.blocks().try_for_each(|block| sender.send(block)).is_ok());
        replay(&recipe, options, blocks, &out)
    })?;
    Network { release: Some(release), ..network }.write(&out.join(NETWORK_FILE))?;
    fs::write(out.join(FACTS_FILE), serde_json::to_vec(&facts)?)?;
    tell(&facts);
    Ok(())
}

fn replay(
    recipe: &Recipe,
    options: Options,
    blocks: impl IntoIterator<Item = Block>,
    out: &Path,
) -> Result<Pinned> {
    let history = &recipe.history;
    let scratch = tempfile::tempdir_in(out)?;
    let mut bulk = options.clone();
    bulk.limits.overlay_changes = BULK_CHANGES;
    let mut replica = Replica::open(scratch.path().join("old"), bulk)?;
    let mut pinned = None;
    // The steps stop where the ledger was fanned out, which would only make them huge.
    let release_height = history.height().saturating_sub(recipe.release_age);
    let mut undo_heights =
        Stage::heights(&options.limits, options.genesis.block.height, release_height);
    undo_heights.retain(|height| *height >= history.fan_out_height());
    let mut earlier = Vec::new();
    for block in blocks {
        let age = history.height() - block.id().height;
        replica.apply(&block, history.mark, block.id().height > history.fan_out_height())?;
        if undo_heights.contains(&block.id().height) {
            earlier.insert(0, Stage::from(replica.store.view()));
        }
        if age == recipe.release_age {
            let (view, earlier) = (replica.store.view(), std::mem::take(&mut earlier));
            let release =
                Release::build_undoable(view, &earlier, &Folder::open(out)?, RELEASE_FILE)?;
            let (pin, folder) = (release.pin(), Folder::open(scratch.path().join("new"))?);
            pinned = Some(Pinned { hash: pin.0, bytes: release.bytes(), block: release.block() });
            pin.install(&out.join(RELEASE_FILE), &folder)?;
            replica =
                Replica::open(folder.path().into(), Options { pin: Some(pin), ..options.clone() })?;
        }
        if recipe.ages.contains(&age) {
            replica.keep_as(&out.join(template_name(age)))?;
        }
    }
    pinned.context("the history ends before the release snapshot's block")
}
