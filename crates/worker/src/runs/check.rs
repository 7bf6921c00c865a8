//! Judges the parts of a run that peers have sent. It reads no disk, so a simulation can call it too.

use bytes::Bytes;
use kestrel_chain::{BlockId, Bundle, Run, Verifier};
use kestrel_protocol::limits::RUN_PARTS;
use kestrel_protocol::{Edition, RunId, RunVerdict};

use super::parts::{Cut, join};

/// A run that has passed its check.
pub struct CheckedRun {
    pub run: Run,
    pub cut: Cut,
}

impl CheckedRun {
    /// `None` unless `wire` is the run that ends in `last`. The first proven run of a span is the one
    /// that the whole network keeps, so one that wastes bytes is refused too.
    pub fn verify(last: BlockId, mark: u8, wire: Bytes, verifier: &dyn Verifier) -> Option<Self> {
        let run = Run::verify(last.hash, mark, wire.clone(), verifier).ok()?;
        if run.rests_on_proof() && !run.is_lean() {
            return None;
        }
        Some(Self { cut: Cut::new(&wire, run.rests_on_proof())?, run })
    }

    /// Builds the run of a span's bundles. With no front it is bare. `None` if the front does not fit them.
    pub fn build(
        last: BlockId,
        mark: u8,
        front: Option<&[u8]>,
        bundles: &[Bundle],
        verifier: &dyn Verifier,
    ) -> Option<Self> {
        let wire = match front {
            Some(front) => Run::complete(front, bundles),
            None => Run::encode(mark, bundles, None),
        };
        Self::verify(last, mark, wire.ok()?, verifier)
    }

    /// Checks parts of one edition, in order. If they are only the proofs, the rest is built from the
    /// span's `bundles`. An error is never [`RunVerdict::Good`].
    pub fn from_parts(
        (id, edition): (RunId, Edition),
        parts: &[(u8, Vec<Bytes>)],
        mark: u8,
        bundles: impl FnOnce() -> Option<Vec<Bundle>>,
        verifier: &dyn Verifier,
    ) -> Result<Self, RunVerdict> {
        let joined = join(edition, parts).map_err(RunVerdict::BadParts)?;
        let has_form = |it: &Self| it.run.rests_on_proof() == id.proven;
        if parts.len() < RUN_PARTS {
            let built =
                bundles().and_then(|it| Self::build(id.last, mark, Some(&joined), &it, verifier));
            return built.filter(has_form).ok_or(RunVerdict::NeedsBody);
        }
        // Only one cut is allowed, or anyone could make new editions of a run without proving it.
        let checked = Self::verify(id.last, mark, joined.into(), verifier);
        checked.filter(|it| has_form(it) && it.cut.edition() == edition).ok_or(RunVerdict::Bad)
    }
}
