//! Finding the newest whole snapshot among whatever files there are.
//!
//! There is no manifest for the files to disagree with. Each table names the state that it starts
//! from, and a snapshot exists exactly if an unbroken run of tables leads to it from a whole ledger.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kestrel_chain::{BlockId, Chain, Checkpoint, Params};

use crate::abandoned::Abandoned;
use crate::disk::discard;
use crate::error::{During, Error, Result};
use crate::files::{Files, RELEASE_PREFIX, SCRATCH_SUFFIX, is_release_file, snapshot_height};
use crate::layer::Layer;
use crate::limits::{ANCESTOR_BLOCKS, Limits};
use crate::release::{Pin, Refutation, Release, sweep_steps};
use crate::view::{holds_block, read_headers};

/// The layers of a snapshot, from a whole ledger up.
type Stack = Vec<Arc<Layer>>;

pub struct Resumed {
    pub layers: Stack,
    pub chain: Chain,
    /// The pinned release snapshot, if it is there.
    pub release: Option<Arc<Layer>>,
    /// Whether the chain passes through that release's block.
    pub on_release: bool,
    /// Whether a replay from the genesis has contradicted the pinned release, now or earlier.
    pub is_release_false: bool,
}

/// Picks the snapshot with the most work among those whose block is `acceptable`, and removes the
/// files that it does not need. `condemned` files are passed over even if they can't be removed.
pub fn resume(
    files: &Files,
    params: &Params,
    limits: &Limits,
    genesis: &Arc<Layer>,
    condemned: &BTreeSet<String>,
    acceptable: impl Fn(BlockId) -> bool,
) -> Result<Resumed> {
    let (mut tables, has_read_all) = open_tables(files, genesis, condemned)?;
    let notes = Abandoned::list(&*files.disk);
    let is_abandoned = |layer: &Arc<Layer>| {
        layer.file_name().is_some_and(is_release_file)
            && notes.iter().any(|note| note.covers(layer))
    };
    let noted = files.pin.map(|pin| Refutation::is_noted(&*files.disk, pin)).transpose()?;
    loop {
        let release = tables
            .iter()
            .find(|layer| layer.file_name().is_some_and(|name| files.is_pinned(name)))
            .cloned();
        let mut usable: Vec<_> = tables.iter().filter(|it| !is_abandoned(it)).cloned().collect();
        let mut stacks = snapshots(genesis, &usable);
        let refutation = files.pin.and_then(|pin| match noted {
            Some(true) => Some(Refutation::of_release(pin, &stacks)),
            _ => {
                Refutation::find(pin, release.as_ref()?, &stacks).inspect(|it| it.carry_out(files))
            }
        });
        if let Some(refutation) = &refutation {
            usable.retain(|layer| !refutation.covers(layer));
            stacks = snapshots(genesis, &usable);
        }
        stacks.retain(|stack| {
            files.builds_on_release || !stack[0].file_name().is_some_and(is_release_file)
        });
        let newest = stacks.iter().find_map(|layers| {
            let block = top(layers).id;
            (block == genesis.span().to.id || acceptable(block)).then_some(())?;
            Some((layers, chain_at(params, &genesis.span().to, layers).ok()?))
        });
        let on_release = newest.as_ref().zip(release.as_ref()).is_some_and(|((layers, _), it)| {
            usable.iter().any(|layer| Arc::ptr_eq(layer, it))
                && holds_block(layers, it.span().to.id).unwrap_or(false)
        });
        let damaged: Vec<_> = tables.extract_if(.., |layer| layer.is_damaged()).collect();
        if !damaged.is_empty() {
            damaged
                .iter()
                .filter_map(|layer| layer.file_name())
                .for_each(|name| files.condemn(name));
            continue;
        }
        let (layers, chain) =
            newest.expect("the genesis is a snapshot, and reading it touches no page");
        // Tables that stand on a missing release will be of use again once it has been fetched.
        if release.is_some() || files.pin.is_none() {
            let spare = fallback(&stacks, layers, limits.release_undo_blocks());
            let needed = || layers.iter().chain(spare.into_iter().flatten());
            let unused = tables.iter().filter(|it| !needed().any(|layer| Arc::ptr_eq(layer, it)));
            // So may any table on this branch, once a file that could not be read just now can be.
            retire_all(files, unused.filter(|it| has_read_all || !acceptable(it.span().to.id)));
        }
        release.iter().for_each(|it| sweep_steps(&*files.disk, &Release::new(it.clone())));
        let pinned_height = release.as_ref().map(|release| release.span().height());
        for note in notes.iter().filter(|note| Some(note.through) < pinned_height) {
            note.withdraw(&*files.disk);
        }
        let is_release_false = refutation.is_some_and(|it| it.false_release.is_some());
        return Ok(Resumed {
            layers: layers.clone(),
            chain,
            release,
            on_release,
            is_release_false,
        });
    }
}

fn top(stack: &[Arc<Layer>]) -> &Checkpoint {
    &stack.last().expect("a stack has a layer").span().to
}

/// The node's own older snapshot, which a release has overtaken. The release may yet prove to be off
/// the best chain, so that snapshot stays until the release is `depth` blocks deep.
fn fallback<'a>(stacks: &'a [Stack], chosen: &Stack, depth: u32) -> Option<&'a Stack> {
    let release = Some(&chosen[0]).filter(|it| it.file_name().is_some_and(is_release_file))?;
    let release = &release.span().to;
    let is_shallow = top(chosen).id.height - release.id.height < depth;
    stacks.iter().find(|stack| is_shallow && top(stack).work < release.work)
}

fn retire_all<'a>(files: &Files, tables: impl Iterator<Item = &'a Arc<Layer>>) {
    let names = tables.filter_map(|layer| layer.file_name());
    let mut names = names.filter(|name| !files.is_pinned(name)).peekable();
    // A killed process may not have synced the name of the table that replaces them.
    if names.peek().is_some() && files.disk.sync_names().is_ok() {
        names.for_each(|name| files.retire(name));
    }
}

/// Also returns whether every table could be read.
fn open_tables(
    files: &Files,
    genesis: &Layer,
    condemned: &BTreeSet<String>,
) -> Result<(Vec<Arc<Layer>>, bool)> {
    let (mut tables, mut has_read_all) = (Vec::new(), true);
    for file in files.disk.list().during("list", "the ledger's folder")? {
        let name = &file.name;
        let is_release = is_release_file(name);
        // What is left of a partial or damaged snapshot from an older release.
        let outdated = !is_release
            && Pin::in_name(name, RELEASE_PREFIX).is_some_and(|(pin, _)| Some(pin) != files.pin);
        if name.ends_with(SCRATCH_SUFFIX) || outdated {
            discard(&*files.disk, name);
        } else if condemned.contains(name) {
            files.condemn(name);
        } else if is_release || snapshot_height(name).is_some() {
            let table = files.open(name).and_then(|table| {
                let pin = table.pages().hash().map(Pin);
                if is_release && pin.is_none_or(|pin| pin.file_name() != *name) {
                    Err(Error::WrongPin { file: name.clone() })
                } else if table.span().network != genesis.span().network {
                    Err(Error::WrongNetwork { file: name.clone() })
                } else {
                    Ok(table)
                }
            });
            match table {
                Ok(table) => tables.push(Layer::of_table(table)),
                Err(error) => {
                    tracing::warn!(%error, "passing over a snapshot");
                    // The file may be sound if it merely could not be read just now.
                    if matches!(error, Error::Disk { .. }) {
                        has_read_all = false;
                    } else {
                        files.condemn(name);
                    }
                }
            }
        }
    }
    Ok((tables, has_read_all))
}

/// Every snapshot, as the shortest stack that leads to it, with the most work first. Of equally short
/// ones, it takes one that rests on no run proof. A release never takes the place of the node's own
/// tables that rest on none, since the same ledger hash does not make the same entries.
pub fn snapshots(genesis: &Arc<Layer>, tables: &[Arc<Layer>]) -> Vec<Vec<Arc<Layer>>> {
    let mut tables: Vec<_> = std::iter::once(genesis).chain(tables).collect();
    let is_release = |layer: &Layer| layer.file_name().is_some_and(is_release_file);
    tables.sort_by_key(|it| (it.span().height(), it.span().proven.is_some(), is_release(it)));
    let mut stacks: BTreeMap<_, Vec<Arc<Layer>>> = BTreeMap::new();
    for table in tables {
        let below =
            table.span().from.map_or(Some(&[][..]), |from| stacks.get(&from).map(Vec::as_slice));
        let Some(below) = below else { continue };
        let is_better = |known: &Stack| known.len() > below.len() + 1 && !is_release(table);
        if stacks.get(&table.span().end()).is_none_or(is_better) {
            let stack = below.iter().chain([table]).cloned().collect();
            stacks.insert(table.span().end(), stack);
        }
    }
    let mut stacks: Vec<_> = stacks.into_values().collect();
    stacks.sort_by_key(|stack| Reverse(stack.last().map(|top| top.span().to.work)));
    stacks
}

/// The chain at the top of `layers`, with its recent ancestors.
pub fn chain_at(params: &Params, genesis: &Checkpoint, layers: &[Arc<Layer>]) -> Result<Chain> {
    let tip = *top(layers);
    let root_height = tip.id.height.saturating_sub(ANCESTOR_BLOCKS);
    let known = layers.iter().flat_map(|layer| layer.span().marks.iter().chain([&layer.span().to]));
    let usable = known.filter(|point| point.id.height <= root_height);
    let start = usable.max_by_key(|point| point.id.height).unwrap_or(genesis);

    let mut chain = Some(Chain::from_checkpoint(*start));
    for header in read_headers(layers, start.id.height.saturating_add(1), usize::MAX)? {
        chain = chain.and_then(|chain| match chain.height() < root_height {
            true => {
                chain.checkpoint().next_trusted(params, &header).map(Chain::from_checkpoint).ok()
            }
            false => chain.extend_trusted(params, &header).ok(),
        });
    }
    if let Some(chain) = chain.filter(|chain| chain.checkpoint() == tip) {
        return Ok(chain);
    }
    Err(layers[layers.len() - 1].sorted()?.pages().report("its headers don't lead to its block"))
}
