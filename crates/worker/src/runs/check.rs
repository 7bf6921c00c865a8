//! Judges the parts of a run that peers have sent. It reads no disk, so a simulation can call it too.

use bytes::Bytes;
use kestrel_chain::{BlockId, Extent, Lexicon, Run, Verifier};
use kestrel_protocol::limits::{PROOF_PARTS, RUN_PARTS};
use kestrel_protocol::{Edition, RunId, RunVerdict};

use super::parts::{Cut, join};

/// A run that has passed its check.
pub struct CheckedRun {
    pub run: Run,
    pub cut: Cut,
}

impl CheckedRun {
    /// `None` unless `wire` is the run that ends in `last`.
    pub fn verify(last: BlockId, mark: u8, wire: Bytes, verifier: &dyn Verifier) -> Option<Self> {
        let run = verify_lean(last, mark, wire.clone(), verifier)?;
        Some(Self { cut: Cut::new(&wire, run.rests_on_proof())?, run })
    }

    /// Checks parts of one edition, in order. If they are only the proofs, `complete` builds the run
    /// from the node's own blocks. If they lack only the glossary, that is taken from `lexicon`. An error is
    /// never [`RunVerdict::Good`].
    pub fn from_parts(
        (id, edition): (RunId, Edition),
        parts: &[(u8, Vec<Bytes>)],
        mark: u8,
        complete: impl FnOnce(&[u8]) -> Option<Bytes>,
        lexicon: &dyn Lexicon,
        verifier: &dyn Verifier,
    ) -> Result<Self, RunVerdict> {
        let joined = join(edition, parts).map_err(RunVerdict::BadParts)?;
        let has_form = |run: &Run| run.rests_on_proof() == id.proven;
        if parts.len() == PROOF_PARTS {
            let built =
                complete(&joined).and_then(|wire| Self::verify(id.last, mark, wire, verifier));
            return built.filter(|built| has_form(&built.run)).ok_or(RunVerdict::NeedsRest);
        }
        // Senders answer only for bytes that hash to their edition, so no guess can convict them.
        let (wire, if_other) = match parts.len() {
            RUN_PARTS => (Some(joined.into()), RunVerdict::Bad),
            _ => (Run::guess_glossary(joined, lexicon), RunVerdict::NeedsRest),
        };
        // Only one cut is allowed, or anyone could make new editions of a run without proving it.
        let cut = wire.as_ref().and_then(|wire: &Bytes| Cut::new(wire, id.proven));
        let (wire, cut) = wire.zip(cut.filter(|cut| cut.edition() == edition)).ok_or(if_other)?;
        let run = verify_lean(id.last, mark, wire, verifier).filter(has_form);
        Ok(Self { run: run.ok_or(RunVerdict::Bad)?, cut })
    }
}

/// The first proven run of a span is the one that the whole network keeps, so one that wastes bytes is refused.
fn verify_lean(last: BlockId, mark: u8, wire: Bytes, verifier: &dyn Verifier) -> Option<Run> {
    let extent = Extent::ending_at(last.height)?;
    let run = Run::verify_extent(extent, last.hash, mark, wire, verifier).ok()?;
    let is_useful = if run.rests_on_proof() { run.is_lean() } else { !extent.is_interim() };
    is_useful.then_some(run)
}
