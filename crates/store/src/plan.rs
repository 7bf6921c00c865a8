//! Which tables to merge next.
//!
//! Every boundary between durable tables is a snapshot. Merging old tables by size therefore
//! thins the snapshots with age, and bounds both the disk and the number of lookups in a read.

use std::ops::Range;
use std::sync::Arc;

use crate::layer::Layer;
use crate::limits::{SCRATCH_MERGE_RATIO, SNAPSHOT_MERGE_RATIO, UNMERGED_SNAPSHOTS};
use crate::task::Target;

/// The most urgent merge, and where its result goes. The first `durable` of `tables` are snapshots.
/// The ledger can be undone in memory down to `undo_height`.
pub fn plan(
    tables: &[Arc<Layer>],
    durable: usize,
    undo_height: u32,
    snapshot_blocks: u32,
) -> Option<(Range<usize>, Target)> {
    // Catch-up may have passed several round heights since the last task. The newest will do.
    if let Some(count) = through_last_snapshot(&tables[durable..], snapshot_blocks) {
        return Some((durable..durable + count, Target::Snapshot));
    }
    let old = &tables[..durable.saturating_sub(UNMERGED_SNAPSHOTS)];
    // An undo into the middle of a merged table would cost that table, and perhaps every snapshot.
    let old = &old[..old.partition_point(|layer| layer.span().height() <= undo_height)];
    if let Some(start) = outgrown(old, SNAPSHOT_MERGE_RATIO) {
        return Some((start..old.len(), Target::Snapshot));
    }
    let start = outgrown(&tables[durable..], SCRATCH_MERGE_RATIO)?;
    Some((durable + start..tables.len(), Target::Scratch))
}

/// The scratch tables to merge when there are far too many. It spares the last snapshot's boundary.
pub fn plan_relief(scratch: &[Arc<Layer>], snapshot_blocks: u32) -> Range<usize> {
    let split = through_last_snapshot(scratch, snapshot_blocks).unwrap_or(0);
    let longer = if split > scratch.len() / 2 { 0..split } else { split..scratch.len() };
    longer.start + outgrown(&scratch[longer.clone()], SNAPSHOT_MERGE_RATIO).unwrap_or(0)..longer.end
}

fn through_last_snapshot(scratch: &[Arc<Layer>], snapshot_blocks: u32) -> Option<usize> {
    scratch
        .iter()
        .rposition(|layer| layer.span().height().is_multiple_of(snapshot_blocks))
        .map(|last| last + 1)
}

/// The oldest table that those above it have outgrown.
fn outgrown(tables: &[Arc<Layer>], ratio: u64) -> Option<usize> {
    let (mut above, mut oldest) = (0, None);
    for (at, layer) in tables.iter().enumerate().rev() {
        // Changes to a whole ledger mostly cancel, so merging into one sooner frees space.
        let ratio = if layer.span().from.is_none() { 1 } else { ratio };
        if above >= layer.table().bytes() * ratio {
            oldest = Some(at);
        }
        above += layer.table().bytes();
    }
    oldest
}
