//! The reader's jobs on runs, which need the bundles and the applied chain as well.

use bytes::Bytes;
use kestrel_chain::{BlockId, Bundle, FalseProof, Run, Span, TokenBlock};
use kestrel_protocol::{Edition, RunId, RunVerdict};

use crate::Reader;
use crate::runs::{CheckedRun, block_of};

impl Reader {
    /// A held or logged block, from its bundle or from a run.
    pub fn token_block(&self, block: BlockId) -> Option<TokenBlock> {
        self.bundle(block).map(Into::into).or_else(|| self.pieces.runs.as_ref()?.block(block))
    }

    /// The logged run of a span, on whatever branch.
    pub fn logged_run(&self, span: Span) -> Option<Run> {
        self.pieces.runs.as_ref()?.of_span(span)
    }

    /// The last block of a span of the applied chain.
    pub(crate) fn last_of(&self, span: Span) -> Option<BlockId> {
        let header = self.view().header(span.last()).ok()??;
        Some(BlockId { height: span.last(), hash: header.block_hash() })
    }

    /// The bundles of a span of the applied chain, if all are in the log.
    pub fn bundles_of(&self, span: Span) -> Option<Vec<Bundle>> {
        let headers = self.view().headers(span.first(), span.heights().count()).ok()?;
        let blocks = span.heights().zip(headers);
        let bundle = |(height, header): (u32, kestrel_chain::Header)| {
            self.bundle(BlockId { height, hash: header.block_hash() })
        };
        blocks
            .map(bundle)
            .collect::<Option<Vec<_>>>()
            .filter(|it| it.len() == span.heights().count())
    }

    pub(crate) fn check_run(
        &self,
        (id, edition): (RunId, Edition),
        parts: &[(u8, Vec<Bytes>)],
        hold: Vec<BlockId>,
    ) -> RunVerdict {
        let Some(runs) = &self.pieces.runs else { return RunVerdict::Unusable };
        let (mark, bundles) = (self.pieces.mark, || self.bundles_of(id.span()));
        let checked = CheckedRun::from_parts(
            (id, edition),
            parts,
            mark,
            bundles,
            &self.view(),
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

    pub(crate) fn build_run(&self, span: Span, front: Option<&[u8]>) -> Option<()> {
        let last = self.last_of(span)?;
        let (mark, bundles) = (self.pieces.mark, self.bundles_of(span)?);
        let built = CheckedRun::build(last, mark, front, &bundles, &*self.verifier)?;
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
