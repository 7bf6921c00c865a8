//! The shared worker's log of runs. It keeps only which spans it has, and the catalogue has the bytes.

use std::sync::Arc;

use bytes::Bytes;
use kestrel_chain::{BlockId, Chain, NAME_LEAD_BLOCKS, Run};
use kestrel_protocol::limits::{PROOF_PARTS, RUN_PARTS};
use kestrel_protocol::{Edition, HeldRuns, RunId, RunInventory, RunVerdict};
use kestrel_worker::CheckedRun;
use rayon::prelude::*;

use crate::runs::{Runs, SharedRun, stock_of};
use crate::shared_worker::is_same;

#[derive(Clone, Default)]
pub struct SharedRunLog(RunInventory);

impl SharedRunLog {
    /// The log of a host that has followed the chain from height `from` to `tip`.
    pub fn stocked(from: u32, tip: &Chain, runs: Runs, is_provider: bool) -> Self {
        let extents = stock_of(from, tip.height(), is_provider).into_par_iter();
        let found: Vec<_> = extents.filter_map(|extent| runs.best(tip, extent)).collect();
        let held = Arc::new(HeldRuns::new(found.iter().map(|(id, _)| *id)));
        let bytes = found.iter().map(|(_, run)| run.bytes as u64).sum();
        Self(RunInventory { held, bytes, was_full: false })
    }

    pub fn inventory(&self) -> RunInventory {
        self.0.clone()
    }

    pub fn get<'a>(&self, id: RunId, runs: Runs<'a>) -> Option<&'a SharedRun> {
        self.0.held.has(id.extent(), id.proven).then(|| runs.get(id))?
    }

    pub fn put(&mut self, id: RunId, runs: Runs) {
        let (extent, held) = (id.extent(), &self.0.held);
        let is_news = !held.has(extent, true) && !held.has(extent, id.proven);
        let Some(run) = runs.get(id).filter(|_| is_news) else { return };
        let chain = &runs.catalogue.get(id.last).expect("it has a run").chain;
        let replaced = id.span().extents().filter(|it| *it == extent || id.proven && *it < extent);
        replaced.filter_map(|it| chain.ancestor(it.last)).for_each(|it| self.remove(it.id(), runs));
        let held = Arc::make_mut(&mut self.0.held);
        match extent.is_interim() {
            true => held.interim.insert(held.interim.partition_point(|it| *it < extent), extent),
            false => if id.proven { &mut held.proven } else { &mut held.bare }.insert(id.span()),
        }
        self.0.bytes += run.bytes as u64;
    }

    /// Drops the run that ends in this block.
    pub fn remove(&mut self, last: BlockId, runs: Runs) {
        let forms = [true, false].map(|proven| RunId { last, proven });
        let is_held = |id: &RunId| self.0.held.has(id.extent(), id.proven);
        let Some(id) = forms.into_iter().find(is_held) else { return };
        self.0.bytes = self.0.bytes.saturating_sub(runs.get(id).map_or(0, |it| it.bytes as u64));
        let held = Arc::make_mut(&mut self.0.held);
        match id.extent().is_interim() {
            true => held.interim.retain(|other| *other != id.extent()),
            false => if id.proven { &mut held.proven } else { &mut held.bare }.remove(id.span()),
        }
    }

    /// Logs the run if it is good. Bytes that differ from the catalogue's go through the real check, and
    /// any other valid edition then stands for the catalogue's. `tip` is the block whose ledger gives the names.
    pub fn check(
        &mut self,
        (id, edition): (RunId, Edition),
        parts: &[(u8, Vec<Bytes>)],
        (has_blocks, tip): (bool, BlockId),
        runs: Runs,
    ) -> Result<(), RunVerdict> {
        let is_known = |run: &SharedRun| {
            let is_true = |(index, chunks): &(u8, Vec<Bytes>)| {
                is_same(chunks, &run.parts[usize::from(*index)])
            };
            let has_the_rest = match parts.len() {
                RUN_PARTS => true,
                PROOF_PARTS => has_blocks,
                _ => run.glossary_bytes > 0 && knows_names(tip, id, runs),
            };
            run.edition == edition && has_the_rest && parts.iter().all(is_true)
        };
        if !runs.get(id).is_some_and(is_known) {
            let complete = |front: &[u8]| {
                Run::complete(front, &runs.bundles(id.last).filter(|_| has_blocks)?).ok()
            };
            CheckedRun::from_parts((id, edition), parts, runs.mark, complete, &(), &runs.proofs)?;
        }
        self.put(id, runs);
        Ok(())
    }
}

/// Whether the ledger at `tip` is one of those for which the run's names were chosen.
fn knows_names(tip: BlockId, id: RunId, runs: Runs) -> bool {
    let lead = id.span().first().checked_sub(tip.height + 1);
    lead.is_some_and(|lead| lead <= NAME_LEAD_BLOCKS)
        && runs.catalogue.get(id.last).is_some_and(|last| runs.catalogue.is_on(tip, &last.chain))
}
