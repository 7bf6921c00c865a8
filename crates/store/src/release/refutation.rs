//! Settling a disagreement between the pinned release and the node's own ledger.
//!
//! A ledger that the node replayed from the genesis, with no run proof, is first-hand evidence and
//! wins. Any other rests on an earlier release or on proofs, and gives way to the one that is pinned now.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::{Pin, Release};
use crate::disk::{Disk, discard};
use crate::error::{During, Result};
use crate::files::{Files, is_release_file, snapshot_height};
use crate::layer::Layer;
use crate::view::{holds_block, replayed, rests_on_release, trail_start};

/// Tables that no ledger may stand on.
pub struct Refutation {
    tables: Vec<Arc<Layer>>,
    /// Releases that were pinned before, at the pinned one's block or further up its branch. A
    /// maintainer goes back only to correct one, and the ledger hash need not show its fault.
    withdrawn: Vec<Arc<Layer>>,
}

impl Refutation {
    /// `stacks` are the snapshots that `tables` give.
    pub fn find(
        pinned: &Arc<Layer>,
        stacks: &[Vec<Arc<Layer>>],
        tables: &[Arc<Layer>],
    ) -> Option<Refutation> {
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
            return Some(Refutation { tables: vec![pinned.clone()], withdrawn: Vec::new() });
        }

        let contents = |layer: &Arc<Layer>| Release::new(layer.clone()).pin_with_steps(0);
        let releases = tables.iter().filter(|it| it.file_name().is_some_and(is_release_file));
        // Release 5b2e521 kept no trail, so a ledger that it built on another release can't be judged.
        let had_other = releases.clone().any(|it| contents(it) != contents(pinned));
        let is_unknown = |stack: &[Arc<Layer>]| {
            had_other
                && trail_start(stack) > block.height + 1
                && holds(stack)
                && matches!(replayed(stack, block.height), Ok(None))
        };
        let withdrawn: Vec<_> = releases
            .filter(|it| holds(std::slice::from_ref(it)) && contents(it) != contents(pinned))
            .cloned()
            .collect();
        if withdrawn.is_empty() && !others.iter().any(|stack| disagrees(stack) || is_unknown(stack))
        {
            return None;
        }
        // Those that end below the release can't be judged, and may share the fault.
        let refuted = others.into_iter().filter(|stack| !Arc::ptr_eq(&stack[0], pinned));
        let tables: Vec<_> = refuted
            .flatten()
            .filter(|layer| layer.file_name().is_some() && !is_among(layer, &withdrawn))
            .cloned()
            .collect();
        Some(Refutation { tables, withdrawn })
    }

    pub fn covers(&self, layer: &Arc<Layer>) -> bool {
        is_among(layer, &self.tables) || is_among(layer, &self.withdrawn)
    }

    /// A withdrawn release goes last, since it is what tells a later start that the tables must go.
    pub fn carry_out(&self, files: &Files) {
        let names = || self.tables.iter().filter_map(|layer| layer.file_name());
        if names().any(|name| files.is_pinned(name)) {
            return tracing::error!(
                "the release snapshot is false: this node's replay from the genesis gives another ledger"
            );
        }
        tracing::warn!(
            "the release snapshot corrects this node's ledger, which starts from it anew"
        );
        if remove_all(&*files.disk, names()).is_ok() {
            let withdrawn = self.withdrawn.iter().filter_map(|layer| layer.file_name());
            withdrawn.for_each(|name| discard(&*files.disk, name));
        }
    }
}

/// Durably removes every snapshot but the release `kept`, for a folder whose ledger may descend from a false release.
pub fn discard_ledger(disk: &dyn Disk, kept: Option<Pin>) -> Result<()> {
    let (files, kept) =
        (disk.list().during("list", "the ledger's folder")?, kept.map(|pin| pin.file_name()));
    let names = files.iter().map(|file| file.name.as_str());
    let tables = names.filter(|name| snapshot_height(name).is_some() || is_release_file(name));
    remove_all(disk, tables.filter(|name| Some(*name) != kept.as_deref()))
}

/// Goes from the bottom up, so that whatever a crash leaves is either refuted again or leads nowhere.
fn remove_all<'a>(disk: &dyn Disk, names: impl Iterator<Item = &'a str>) -> Result<()> {
    for (_, name) in BTreeSet::from_iter(names.map(|name| (snapshot_height(name), name))) {
        disk.remove(name).and_then(|()| disk.sync_names()).during("remove", name)?;
    }
    Ok(())
}

pub fn is_first_hand(stack: &[Arc<Layer>]) -> bool {
    !rests_on_release(stack) && stack.last().is_some_and(|top| top.span().proven.is_none())
}

fn is_among(layer: &Arc<Layer>, layers: &[Arc<Layer>]) -> bool {
    layers.iter().any(|other| Arc::ptr_eq(other, layer))
}
