//! The shared worker's log of runs. It keeps only which spans it has, and the catalogue has the bytes.

use std::sync::Arc;

use bytes::Bytes;
use kestrel_chain::{BlockId, Chain, NAME_LEAD_BLOCKS, Span};
use kestrel_protocol::limits::{PROOF_PARTS, RUN_PARTS};
use kestrel_protocol::{Edition, HeldRuns, RunId, RunInventory, RunVerdict, settled_spans};
use kestrel_worker::CheckedRun;
use rayon::prelude::*;

use crate::runs::{Runs, SharedRun};
use crate::shared_worker::is_same;

#[derive(Clone, Default)]
pub struct SharedRunLog(RunInventory);

impl SharedRunLog {
    /// The log of a host that has followed the chain from height `from` to `tip`.
    pub fn stocked(from: u32, tip: &Chain, runs: Runs) -> Self {
        let spans = settled_spans(from, tip.height()).into_par_iter();
        let found: Vec<_> = spans.filter_map(|span| runs.best(tip, Span(span))).collect();
        let held = Arc::new(HeldRuns::new(found.iter().map(|(id, _)| *id)));
        let bytes = found.iter().map(|(_, run)| run.bytes as u64).sum();
        Self(RunInventory { held, bytes, was_full: false })
    }

    pub fn inventory(&self) -> RunInventory {
        self.0.clone()
    }

    pub fn get<'a>(&self, id: RunId, runs: Runs<'a>) -> Option<&'a SharedRun> {
        self.0.held.has(id.span(), id.proven).then(|| runs.get(id))?
    }

    pub fn put(&mut self, id: RunId, runs: Runs) {
        let (span, held) = (id.span(), &self.0.held);
        let is_news = !held.proven.contains(span) && !held.has(span, id.proven);
        let Some(run) = runs.get(id).filter(|_| is_news) else { return };
        self.remove(id.last, runs);
        let held = Arc::make_mut(&mut self.0.held);
        if id.proven { &mut held.proven } else { &mut held.bare }.insert(span);
        self.0.bytes += run.bytes as u64;
    }

    /// Drops the run of the span that ends in this block.
    pub fn remove(&mut self, last: BlockId, runs: Runs) {
        let span = Span::of(last.height);
        if self.0.held.has_any(span) {
            let id = RunId { last, proven: self.0.held.proven.contains(span) };
            self.0.bytes =
                self.0.bytes.saturating_sub(runs.get(id).map_or(0, |it| it.bytes as u64));
            let held = Arc::make_mut(&mut self.0.held);
            held.proven.remove(span);
            held.bare.remove(span);
        }
    }

    /// Logs the run if it is good. Bytes that differ from the catalogue's go through the real check, and
    /// any other valid edition then stands for the catalogue's. `tip` is where the node's ledger stands.
    pub fn check(
        &mut self,
        (id, edition): (RunId, Edition),
        parts: &[(u8, Vec<Bytes>)],
        (has_bundles, tip): (bool, BlockId),
        runs: Runs,
    ) -> Result<(), RunVerdict> {
        let is_known = |run: &SharedRun| {
            let is_true = |(index, chunks): &(u8, Vec<Bytes>)| {
                is_same(chunks, &run.parts[usize::from(*index)])
            };
            let has_the_rest = match parts.len() {
                RUN_PARTS => true,
                PROOF_PARTS => has_bundles,
                _ => run.glossary_bytes > 0 && knows_names(tip, id, runs),
            };
            run.edition == edition && has_the_rest && parts.iter().all(is_true)
        };
        if !runs.get(id).is_some_and(is_known) {
            let bundles = || runs.bundles(id.last).filter(|_| has_bundles);
            CheckedRun::from_parts((id, edition), parts, runs.mark, bundles, &(), &runs.proofs)?;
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
