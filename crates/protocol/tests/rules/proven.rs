//! Stands in for a worker and store whose verifier accepts any run proof.

use bytes::Bytes;
use kestrel_chain::{BlockId, Chain};
use kestrel_ledger::{LedgerHash, Proven};
use kestrel_protocol::*;

use crate::bench::TRUE_BUNDLE;
use crate::world::true_ledger;

pub const EVIDENCE: Bytes = Bytes::from_static(b"evidence");

/// The hash of a ledger that goes wrong at height `wrong_from`, if it does.
pub fn ledger_at(block: BlockId, wrong_from: Option<u32>) -> LedgerHash {
    let mut ledger = true_ledger(block);
    if let Some(height) = wrong_from.filter(|height| *height <= block.height) {
        ledger.0.iter_mut().zip(height.to_le_bytes()).for_each(|(byte, mask)| *byte ^= mask);
    }
    ledger
}

/// That ledger's blocks at the samples of some heights.
pub fn past(tip: &Chain, heights: Heights, wrong_from: Option<u32>) -> Vec<PastBlock> {
    let blocks = heights.within(Heights { from: 0, to: tip.height() }).samples();
    let blocks = blocks.map(|height| tip.ancestor(height).unwrap().id());
    blocks
        .map(|block| PastBlock { block, ledger: ledger_at(block, wrong_from), is_proven: false })
        .collect()
}

#[derive(Default)]
pub struct ProvenLedger {
    /// The blocks that come by proof, until a proof is shown to be false.
    pub heights: Option<Heights>,
    /// The one of them that a false proof misstates.
    pub forged: Option<u32>,
    pub is_unreadable: bool,
    /// The disputed bundles that it has been given.
    pub rechecks: usize,
    confirmed: Option<Proven>,
    false_proof: Option<Bytes>,
}

impl ProvenLedger {
    pub fn hash(&self, block: BlockId) -> LedgerHash {
        ledger_at(block, self.forged)
    }

    pub fn proven(&self, tip: &Chain) -> Option<Proven> {
        let Heights { from: first, to } = self.heights.filter(|it| it.from <= tip.height())?;
        let last = tip.ancestor(to).unwrap_or(tip).id();
        Some(Proven { first, last: last.height, ledger: self.hash(last) })
    }

    pub fn resume(&self, tip: &Chain) -> Resume {
        let (proven, false_proof) = (self.proven(tip), self.false_proof.clone());
        let doubtful = proven.filter(|proven| self.confirmed != Some(*proven));
        let verified = doubtful.map_or(tip, |it| tip.ancestor(it.first - 1).unwrap()).clone();
        let plain = Resume::plain(tip.clone(), self.hash(tip.id()), tip.height() + 1);
        Resume { proven, verified, false_proof, ..plain }
    }

    /// Runs the jobs that concern proofs.
    pub fn run(&mut self, job: Job, tip: &mut Chain) -> Option<Done> {
        Some(match job {
            Job::ReadPast { peer, heights } => {
                let mut blocks = past(tip, heights, self.forged);
                let proven = self.heights.map_or(0..0, |it| it.from..it.to + 1);
                blocks.iter_mut().for_each(|it| it.is_proven = proven.contains(&it.block.height));
                blocks.retain(|_| !self.is_unreadable);
                Done::Past { peer, heights, blocks }
            }
            Job::Recheck { provider, block, parts } => {
                self.rechecks += 1;
                let finding = if parts != [TRUE_BUNDLE] {
                    Finding::BadBundle
                } else if self.forged == Some(block.height) {
                    Finding::FalseProof(self.false_proof.insert(EVIDENCE).clone())
                } else {
                    Finding::AsReplayed
                };
                Done::Rechecked { provider, block, finding }
            }
            Job::CheckFalseProof { from, bytes } => {
                let evidence = Some(bytes).filter(|bytes| *bytes == EVIDENCE);
                self.false_proof = self.false_proof.take().or(evidence.clone());
                Done::FalseProofChecked { from, evidence }
            }
            Job::ConfirmProofs(proven) => return self.confirmed.replace(proven).and(None),
            Job::DropProofs { above } => {
                let Heights { from, .. } = self.heights.take()?;
                *tip = tip.ancestor(above.max(from - 1)).unwrap().clone();
                self.heights = Some(Heights { from, to: above }).filter(|_| from <= above);
                self.forged.take_if(|forged| *forged > above);
                let (ledger, held_to) = (self.hash(tip.id()), tip.height());
                Done::Rewound { tip: tip.clone(), ledger, held_to, proven: self.proven(tip) }
            }
            _ => return None,
        })
    }
}
