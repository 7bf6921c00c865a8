//! Settling a disagreement between the pinned release and the node's own ledger.
//!
//! A ledger that the node replayed from the genesis, with no run proof, is first-hand evidence and
//! wins. Any other rests on an earlier release or on proofs, and gives way to the one that is pinned now.
//! The ledger that has refuted a release may be lost or rolled back, so that verdict is kept in a file's name.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::Pin;
use crate::disk::Disk;
use crate::error::{During, Result};
use crate::files::{Files, snapshot_height};
use crate::layer::Layer;
use crate::view::{holds_block, origin, replayed, rests_on_release};

/// Names an empty file for a release that a replay from the genesis has contradicted.
pub const REFUTED_PREFIX: &str = "refuted-";

/// Tables that no ledger may stand on.
pub struct Refutation {
    tables: Vec<Arc<Layer>>,
    /// The release, unless it is the node's own ledger that is wrong.
    pub false_release: Option<Pin>,
}

impl Refutation {
    pub fn is_noted(disk: &dyn Disk, pin: Pin) -> Result<bool> {
        let (files, name) = (disk.list().during("list", "the ledger's folder")?, note(pin));
        Ok(files.iter().any(|file| file.name == name))
    }

    /// A false release with all that has been built on it, or undone from it.
    pub fn of_release(pin: Pin, stacks: &[Vec<Arc<Layer>>]) -> Refutation {
        let name = pin.file_name();
        let descends =
            |it: &&Vec<Arc<Layer>>| it[0].file_name() == Some(&name) || origin(it) == Some(pin);
        let tables = stacks.iter().filter(descends).flatten().cloned().collect();
        Refutation { tables, false_release: Some(pin) }
    }

    /// `stacks` are the folder's snapshots.
    pub fn find(pin: Pin, pinned: &Arc<Layer>, stacks: &[Vec<Arc<Layer>>]) -> Option<Refutation> {
        let (block, ledger) = pinned.span().end();
        // A read that fails marks its table as damaged, and the caller then starts over without it.
        let holds = |layers: &[Arc<Layer>]| holds_block(layers, block).unwrap_or(false);
        let disagrees = |stack: &[Arc<Layer>]| {
            let own = replayed(stack, block.height).ok().flatten();
            own.is_some_and(|own| own.ledger_hash() != ledger) && holds(stack)
        };
        let (first_hand, others): (Vec<_>, Vec<_>) =
            stacks.iter().partition(|stack| is_first_hand(stack));
        if first_hand.into_iter().any(|stack| disagrees(stack)) {
            return Some(Refutation::of_release(pin, stacks));
        }

        if !others.iter().any(|stack| disagrees(stack)) {
            return None;
        }
        // Those that end below the release can't be judged, and may share the fault.
        let refuted = others.into_iter().filter(|stack| !Arc::ptr_eq(&stack[0], pinned));
        let tables: Vec<_> =
            refuted.flatten().filter(|layer| layer.file_name().is_some()).cloned().collect();
        Some(Refutation { tables, false_release: None })
    }

    pub fn covers(&self, layer: &Arc<Layer>) -> bool {
        self.tables.iter().any(|other| Arc::ptr_eq(other, layer))
    }

    pub fn carry_out(&self, files: &Files) {
        let names = || self.tables.iter().filter_map(|layer| layer.file_name());
        if let Some(pin) = self.false_release {
            let disk = &*files.disk;
            if let Err(error) = disk.create(&note(pin)).and_then(|_| disk.sync_names()) {
                tracing::warn!(%error, "cannot note that the release snapshot is false");
            }
            return tracing::error!(
                "the release snapshot is false: this node's replay from the genesis gives another ledger"
            );
        }
        tracing::warn!(
            "the release snapshot corrects this node's ledger, which starts from it anew"
        );
        if let Err(error) = remove_all(&*files.disk, names()) {
            tracing::warn!(%error, "cannot remove the ledger that the release corrects");
        }
    }
}

fn note(pin: Pin) -> String {
    format!("{REFUTED_PREFIX}{pin}")
}

/// Goes from the bottom up, so that whatever a crash leaves is either refuted again or leads nowhere.
fn remove_all<'a>(disk: &dyn Disk, names: impl Iterator<Item = &'a str>) -> Result<()> {
    for (_, name) in BTreeSet::from_iter(names.map(|name| (snapshot_height(name), name))) {
        disk.remove(name).and_then(|()| disk.sync_names()).during("remove", name)?;
    }
    Ok(())
}

fn is_first_hand(stack: &[Arc<Layer>]) -> bool {
    !rests_on_release(stack) && stack.last().is_some_and(|top| top.span().proven.is_none())
}
