//! The jobs that settle a dispute over run proofs. None of them moves the ledger.

use bytes::Bytes;
use kestrel_chain::{BlockId, Bundle, FalseProof, Run};
use kestrel_protocol::{Finding, Heights, PastBlock};

use crate::{Reader, Runs};

impl Reader {
    /// Damage gives `None` here, and the next ledger job repairs it.
    pub(crate) fn past(&self, asked: Heights) -> Option<Vec<PastBlock>> {
        let view = self.view();
        let read = |height| {
            let (header, replayed) = (view.header(height).ok()??, view.replayed(height).ok()??);
            let block = BlockId { height, hash: header.block_hash() };
            Some(PastBlock {
                block,
                ledger: replayed.ledger_hash(),
                is_proven: replayed.is_proven(),
            })
        };
        let known = Heights { from: view.trail_start(), to: view.block().height };
        asked.within(known).samples().map(read).collect()
    }

    pub(crate) fn recheck(&self, block: BlockId, parts: &[Bytes]) -> Finding {
        let view = self.view();
        let header = view.header(block.height).ok().flatten();
        let header = header.filter(|header| header.block_hash() == block.hash);
        let (Some(header), Ok(Some(replayed))) = (header, view.replayed(block.height)) else {
            return Finding::Unreadable;
        };
        match Bundle::verify(&header, self.pieces.mark, parts.concat().into()) {
            Err(_) => Finding::BadBundle,
            Ok(bundle) if replayed.contradicts(bundle.marked().map(|tx| tx.txid())) => {
                let run = self.logged_run(block);
                Finding::FalseProof(self.end_proofs(run.and_then(|run| run.refute(&bundle))))
            }
            Ok(_) => Finding::AsReplayed,
        }
    }

    pub(crate) fn check_false_proof(&self, bytes: Bytes) -> Option<Bytes> {
        let evidence = FalseProof::verify(self.pieces.mark, bytes, &*self.verifier).ok()?;
        Some(self.end_proofs(Some(evidence)))
    }

    /// Records on disk that a proof was false, and returns what peers can be shown of that.
    pub(crate) fn end_proofs(&self, evidence: Option<FalseProof>) -> Bytes {
        let wire = evidence.map(|evidence| evidence.wire());
        let wire = wire.or_else(|| self.notes.evidence(Run::VERSION)).unwrap_or_default();
        tracing::error!("a run proof was false, so this node takes no more proofs of its version");
        self.notes.end_version(Run::VERSION, &wire);
        self.pieces.runs.iter().for_each(Runs::end_proofs);
        wire
    }
}
