//! The reader's jobs on runs, which need the bundles and the applied chain as well.

use std::ops::RangeInclusive;

use bytes::Bytes;
use kestrel_chain::{BlockId, Bundle, Extent, FalseProof, Run, TokenBlock};
use kestrel_protocol::{Edition, RunId, RunVerdict};

use crate::Reader;
use crate::limits::UNLOGGED_BLOCKS;
use crate::runs::{CheckedRun, block_of};

impl Reader {
    /// A held or logged block, from its bundle or from a run.
    pub fn token_block(&self, block: BlockId) -> Option<TokenBlock> {
        self.bundle(block).map(Into::into).or_else(|| self.pieces.runs.as_ref()?.block(block))
    }

    /// The height from which bundles and runs reach up to `tip`. It goes by the names of files, so a read may
    /// still miss.
    pub fn held_from(&self, tip: u32) -> u32 {
        let lower = |&from: &u32| {
            let below = from.checked_sub(1)?;
            let run = self.pieces.runs.as_ref().and_then(|runs| runs.first_over(below));
            Some(self.log().held_from(below).min(run.unwrap_or(from))).filter(|it| *it < from)
        };
        let unlogged = tip.saturating_sub(UNLOGGED_BLOCKS as u32) + 1;
        std::iter::successors(Some(unlogged), lower).last().unwrap_or(unlogged)
    }

    /// A logged run that has this block.
    pub fn logged_run(&self, block: BlockId) -> Option<Run> {
        self.pieces.runs.as_ref()?.with_block(block)
    }

    /// The last block of an extent of the applied chain.
    pub(crate) fn last_of(&self, Extent { last }: Extent) -> Option<BlockId> {
        let header = self.view().header(last).ok()??;
        Some(BlockId { height: last, hash: header.block_hash() })
    }

    /// The bundles of an extent of the applied chain, if all are in the log.
    pub fn bundles_of(&self, extent: impl Into<Extent>) -> Option<Vec<Bundle>> {
        self.bundles_at(extent.into().heights())
    }

    fn bundles_at(&self, heights: RangeInclusive<u32>) -> Option<Vec<Bundle>> {
        let count = heights.clone().count();
        let headers = self.view().headers(*heights.start(), count).ok()?;
        let bundle = |(height, header): (u32, kestrel_chain::Header)| {
            self.bundle(BlockId { height, hash: header.block_hash() })
        };
        let bundles: Option<Vec<_>> = heights.zip(headers).map(bundle).collect();
        bundles.filter(|bundles| bundles.len() == count)
    }

    /// The run with this front, from the node's bundles, or from an interim run and the bundles after it.
    fn complete(&self, extent: Extent, front: &[u8]) -> Option<Bytes> {
        if let Some(bundles) = self.bundles_of(extent) {
            return Run::complete(front, &bundles).ok();
        }
        let first = extent.span().first();
        let interim = self.pieces.runs.as_ref()?.ending_in(first..extent.last).next_back()?;
        let later = self.bundles_at(first + interim.blocks().len() as u32..=extent.last)?;
        interim.extend(front, &later).ok()
    }

    pub(crate) fn check_run(
        &self,
        (id, edition): (RunId, Edition),
        parts: &[(u8, Vec<Bytes>)],
        hold: Vec<BlockId>,
    ) -> RunVerdict {
        let Some(runs) = &self.pieces.runs else { return RunVerdict::Unusable };
        let checked = CheckedRun::from_parts(
            (id, edition),
            parts,
            self.pieces.mark,
            |front| self.complete(id.extent(), front),
            &self.view().lexicon_before(id.span()),
            &*self.verifier,
        );
        let checked = match checked {
            Ok(checked) => checked,
            Err(verdict) => return verdict,
        };
        if let Some(evidence) = self.refute(id, &checked.run) {
            return RunVerdict::FalseProof(self.end_proofs(Some(evidence)));
        }
        // A run that is only logged was asked for by the applied chain, which may have moved since.
        match hold.is_empty() {
            true => self.log_applied(id.last, &checked),
            false => runs.put(id.last, &checked),
        }
        self.pieces.share_cap();
        self.hold(&checked.run, hold)
    }

    /// Evidence, if a bundle of this node's own says something else of a block than the run's proof does.
    fn refute(&self, id: RunId, run: &Run) -> Option<FalseProof> {
        let proven = id.span().heights().zip(run.blocks()).filter(|(_, it)| it.rests_on_proof());
        let mut own = proven
            .filter_map(|(height, it)| self.bundle(BlockId { height, hash: it.block_hash() }));
        own.find_map(|bundle| run.refute(&bundle))
    }

    pub(crate) fn load_run(&self, id: RunId, hold: Vec<BlockId>) -> RunVerdict {
        let Some(runs) = &self.pieces.runs else { return RunVerdict::Unusable };
        runs.drop_rival_of(id.last);
        runs.load(id).map_or(RunVerdict::Unusable, |run| self.hold(&run, hold))
    }

    fn hold(&self, run: &Run, mut held: Vec<BlockId>) -> RunVerdict {
        held.retain(|&id| block_of(run, id).map(|it| self.pieces.hold_whole(id, it)).is_some());
        RunVerdict::Good { held }
    }

    pub(crate) fn build_run(&self, extent: Extent, front: Option<&[u8]>) -> Option<()> {
        let (last, mark) = (self.last_of(extent)?, self.pieces.mark);
        let wire = match front {
            Some(front) => self.complete(extent, front)?,
            None => Run::encode(mark, &self.bundles_of(extent)?, None).ok()?,
        };
        let built = CheckedRun::verify(last, mark, wire, &*self.verifier)?;
        self.log_applied(last, &built);
        self.pieces.share_cap();
        Some(())
    }

    /// The look at the chain comes after the write, so that no reorganisation can slip between them.
    fn log_applied(&self, last: BlockId, checked: &CheckedRun) {
        let Some(runs) = &self.pieces.runs else { return };
        runs.put(last, checked);
        if !self.view().contains(last).unwrap_or(false) {
            runs.retain(|other| other.last != last);
        }
    }
}
