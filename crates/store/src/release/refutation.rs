//! Settling a disagreement between the pinned release and the node's own ledger.
//!
//! A ledger that the node replayed from the genesis, with no run proof, is first-hand evidence and
//! wins. Any other rests on an earlier release or on proofs, and gives way to the one that is pinned now.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::disk::Disk;
use crate::error::{During, Result};
use crate::files::{Files, snapshot_height};
use crate::layer::Layer;
use crate::view::{holds_block, replayed, rests_on_release};

/// Tables that no ledger may stand on.
pub struct Refutation {
    tables: Vec<Arc<Layer>>,
}

impl Refutation {
    /// `stacks` are the folder's snapshots.
    pub fn find(pinned: &Arc<Layer>, stacks: &[Vec<Arc<Layer>>]) -> Option<Refutation> {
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
            return Some(Refutation { tables: vec![pinned.clone()] });
        }

        if !others.iter().any(|stack| disagrees(stack)) {
            return None;
        }
        // Those that end below the release can't be judged, and may share the fault.
        let refuted = others.into_iter().filter(|stack| !Arc::ptr_eq(&stack[0], pinned));
        let tables: Vec<_> =
            refuted.flatten().filter(|layer| layer.file_name().is_some()).cloned().collect();
        Some(Refutation { tables })
    }

    pub fn covers(&self, layer: &Arc<Layer>) -> bool {
        self.tables.iter().any(|other| Arc::ptr_eq(other, layer))
    }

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
        if let Err(error) = remove_all(&*files.disk, names()) {
            tracing::warn!(%error, "cannot remove the ledger that the release corrects");
        }
    }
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
