//! Runs in the model: a stand-in for the proof system, and each run as all honest hosts have it.

use bytes::Bytes;
use kestrel_chain::{BlockId, Bundle, Chain, Extent, Prover, Run, Span, Statement, Txid, Verifier};
use kestrel_proof::RunProver;
use kestrel_protocol::{Edition, PROOFS_BY_DEFAULT, RunId, settled_interims, settled_spans};
use kestrel_worker::CheckedRun;

use crate::catalogue::Catalogue;

/// Whether hosts make and take run proofs, and what stands in for them.
///
/// A stand-in proof is a hash of its statement. It fits no other statement, but anyone can make one
/// for a false statement, as if the proof system were broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proofs {
    Off,
    /// They have the size of real proofs, and are charged their measured cost.
    AsMeasured,
    /// They are short and quick, so that the smallest blocks have them too.
    Tiny,
}

impl Proofs {
    pub fn switched(is_on: bool) -> Self {
        if is_on { Self::AsMeasured } else { Self::Off }
    }

    pub fn are_on(self) -> bool {
        self != Self::Off
    }
}

impl Default for Proofs {
    fn default() -> Self {
        Self::switched(PROOFS_BY_DEFAULT)
    }
}

impl Prover for Proofs {
    fn max_nodes(&self) -> usize {
        RunProver::LARGEST.max_nodes()
    }

    fn proof_bytes(&self, nodes: usize) -> usize {
        if *self == Self::AsMeasured { RunProver::LARGEST.proof_bytes(nodes) } else { 0 }
    }

    fn prove(&self, statement: &Statement, _: &[Vec<Txid>]) -> Vec<u8> {
        let mut proof = vec![0; self.proof_bytes(statement.nodes()).max(blake3::OUT_LEN)];
        let mut hasher = blake3::Hasher::new();
        hasher.update(format!("{statement:?}").as_bytes()).finalize_xof().fill(&mut proof);
        proof
    }
}

impl Verifier for Proofs {
    fn accepts(&self, statement: &Statement, proof: &[u8]) -> bool {
        proof == self.prove(statement, &[])
    }
}

/// The runs of a host that has followed the chain from height `from` to `tip`. Only a provider
/// starts with an interim run, which relays then fetch.
pub fn stock_of(from: u32, tip: u32, is_provider: bool) -> Vec<Extent> {
    let interim =
        settled_interims(tip).next().filter(|it| is_provider && it.span().first() >= from);
    settled_spans(from, tip).map(|span| Span(span).into()).chain(interim).collect()
}

/// One form of a run, cut for sending.
pub struct SharedRun {
    pub edition: Edition,
    pub parts: Vec<Bytes>,
    pub front: Bytes,
    pub bytes: usize,
    pub glossary_bytes: usize,
}

/// Makes each run of the published blocks once.
#[derive(Clone, Copy)]
pub struct Runs<'a> {
    pub catalogue: &'a Catalogue,
    pub mark: u8,
    pub proofs: Proofs,
}

impl<'a> Runs<'a> {
    /// `None` if there is no such run, as for a proven run of blocks that are too small to need proofs.
    pub fn get(self, id: RunId) -> Option<&'a SharedRun> {
        let last = Extent::ending_at(id.last.height).and(self.catalogue.get(id.last))?;
        let make = || {
            let (bundles, choices) = (self.bundles(id.last)?, last.choices.as_ref());
            let wire = match id.proven {
                true => Run::encode_with_names(self.mark, &bundles, &self.proofs, choices).ok()?,
                false => Run::encode(self.mark, &bundles, None).ok()?,
            };
            let CheckedRun { run, cut } =
                CheckedRun::verify(id.last, self.mark, wire.clone(), &self.proofs)?;
            let front = Bytes::copy_from_slice(Run::front(&wire).ok()?);
            let (edition, parts) = (cut.edition(), cut.parts(&wire));
            let (bytes, glossary_bytes) = (wire.len(), cut.glossary_bytes());
            (run.rests_on_proof() == id.proven)
                .then(|| Box::new(SharedRun { edition, parts, front, bytes, glossary_bytes }))
        };
        last.runs[usize::from(id.proven)].get_or_init(make).as_deref()
    }

    /// The best run of an extent of this chain: proven if it can be, and otherwise bare.
    pub fn best(self, chain: &Chain, extent: Extent) -> Option<(RunId, &'a SharedRun)> {
        let last = chain.ancestor(extent.last)?.id();
        let forms = [self.proofs.are_on(), false].map(|proven| RunId { last, proven });
        forms.into_iter().find_map(|id| Some((id, self.get(id)?)))
    }

    /// The bundles of the run that ends in this block.
    pub fn bundles(self, last: BlockId) -> Option<Vec<Bundle>> {
        let chain = &self.catalogue.get(last)?.chain;
        let bundle =
            |height| Some(self.catalogue.get(chain.ancestor(height)?.id())?.bundle.clone());
        Extent { last: last.height }.heights().map(bundle).collect()
    }
}
