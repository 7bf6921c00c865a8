//! Which tables to merge next.
//!
//! Every boundary between durable tables is a snapshot. Merging old tables by size therefore
//! thins the snapshots with age, and bounds both the disk and the number of lookups in a read.

use std::ops::Range;
use std::sync::Arc;

use crate::layer::Layer;
use crate::limits::{MERGE_RATIO, SCRATCH_BYTES, SCRATCH_TABLES, UNMERGED_SNAPSHOTS};
use crate::proof_notes::ProofNotes;

/// The tables that should become one durable table next. The first `durable` of them are durable
/// already, and the ledger can be undone in memory down to `undo_height`.
pub fn plan(
    tables: &[Arc<Layer>],
    durable: usize,
    undo_height: u32,
    snapshot_blocks: u32,
    resting: bool,
    notes: &ProofNotes,
) -> Option<Range<usize>> {
    let is_round =
        |at: &usize| *at == 0 || tables[*at].span().height().is_multiple_of(snapshot_blocks);
    let mut round = (0..durable).rev().filter(is_round);
    // Catch-up may have passed several round heights since the last task. The newest will do.
    if let Some(count) = through_last_snapshot(&tables[durable..], snapshot_blocks) {
        return Some(round.next().map_or(0, |last| last + 1)..durable + count);
    }
    // Heavy blocks get snapshots in between, so that a restart has few of them to replay.
    let scratch_bytes = || tables[durable..].iter().map(|it| it.bytes()).sum::<u64>();
    if tables.len() - durable >= SCRATCH_TABLES || resting && scratch_bytes() >= SCRATCH_BYTES {
        return Some(durable..tables.len());
    }
    // An undo into the middle of a merged table would cost that table, and perhaps every snapshot.
    let last =
        round.skip(UNMERGED_SNAPSHOTS).find(|&at| tables[at].span().height() <= undo_height)?;
    let oldest = outgrown(&tables[..=last])?;
    // Until run proofs are confirmed, one liar can send the ledger back to the last snapshot before them.
    let kept = notes.last_verified(&tables[..=last]).filter(|kept| (oldest..last).contains(kept));
    let first = kept.map_or(0, |kept| kept + 1);
    Some(first + outgrown(&tables[first..=last])?..last + 1)
}

/// The scratch tables to merge when there are far too many. It spares the last snapshot's boundary.
pub fn plan_relief(scratch: &[Arc<Layer>], snapshot_blocks: u32) -> Range<usize> {
    let split = through_last_snapshot(scratch, snapshot_blocks).unwrap_or(0);
    let longer = if split > scratch.len() / 2 { 0..split } else { split..scratch.len() };
    longer.start + outgrown(&scratch[longer.clone()]).unwrap_or(0)..longer.end
}

fn through_last_snapshot(scratch: &[Arc<Layer>], snapshot_blocks: u32) -> Option<usize> {
    scratch
        .iter()
        .rposition(|layer| layer.span().height().is_multiple_of(snapshot_blocks))
        .map(|last| last + 1)
}

/// The oldest table that those above it have outgrown.
fn outgrown(tables: &[Arc<Layer>]) -> Option<usize> {
    let (mut above, mut oldest) = (0, None);
    for (at, layer) in tables.iter().enumerate().rev() {
        // Changes to a whole ledger mostly cancel, so merging into one sooner frees space.
        let ratio = if layer.span().from.is_none() { 1 } else { MERGE_RATIO };
        if above >= layer.bytes() * ratio {
            oldest = Some(at);
        }
        above += layer.bytes();
    }
    oldest
}
