//! What a node has learnt about run proofs, beside what its tables say.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use kestrel_ledger::Proven;
use twox_hash::XxHash3_128;

use crate::disk::{Disk, discard, replace_file};
use crate::layer::Layer;
use crate::view::LedgerView;

const CONFIRMED_PREFIX: &str = "confirmed-";

/// Clones are cheap, and any thread may use one.
#[derive(Clone)]
pub struct ProofNotes {
    disk: Arc<dyn Disk>,
    snapshot_blocks: u32,
}

fn confirmation_name(proven: Proven) -> String {
    format!("{CONFIRMED_PREFIX}{}", proven.ledger)
}

fn evidence_name(version: u8) -> String {
    format!("false-proof-{version}.evidence")
}

impl ProofNotes {
    pub(crate) fn new(disk: Arc<dyn Disk>, snapshot_blocks: u32) -> Self {
        Self { disk, snapshot_blocks }
    }

    fn names(&self) -> impl Iterator<Item = String> {
        self.disk.list().unwrap_or_default().into_iter().map(|file| file.name)
    }

    /// Notes that the cross-check has passed these proofs, and with them the snapshots of `view` that rest on
    /// only some of them. A note is an empty file's name, and is not synced: losing it only keeps its ledger
    /// from being shown until the providers are heard again.
    pub fn confirm(&self, proven: Proven, view: &LedgerView) {
        let replayed = view.replayed(proven.last).ok().flatten();
        let is_of_view = replayed.is_some_and(|it| it.ledger_hash() == proven.ledger);
        let spans = view.layers().iter().map(|layer| layer.span()).filter(|_| is_of_view);
        let round = spans.filter(|span| span.height().is_multiple_of(self.snapshot_blocks));
        let earlier = round.filter_map(|span| span.proven).filter(|it| it.last < proven.last);
        let names: BTreeSet<_> = earlier.chain([proven]).map(confirmation_name).collect();
        if let Err(error) = names.iter().try_for_each(|name| self.disk.create(name).map(drop)) {
            return tracing::warn!(%error, "cannot note that the providers agree with the run proofs");
        }
        self.withdraw_confirmations(&names);
    }

    fn withdraw_confirmations(&self, except: &BTreeSet<String>) {
        let notes =
            self.names().filter(|it| it.starts_with(CONFIRMED_PREFIX) && !except.contains(it));
        notes.for_each(|note| discard(&*self.disk, &note));
    }

    /// The place of the last layer that rests on no proofs but confirmed ones.
    pub(crate) fn last_verified(&self, layers: &[Arc<Layer>]) -> Option<usize> {
        let names = LazyCell::new(|| BTreeSet::from_iter(self.names()));
        let is_confirmed = |proven| names.contains(&confirmation_name(proven));
        layers.iter().rposition(|layer| layer.span().proven.is_none_or(is_confirmed))
    }

    /// Records for good that a proof of this version was false. `evidence` is empty if the node
    /// cannot show that to others.
    pub fn end_version(&self, version: u8, evidence: &[u8]) {
        // The node may die before its ledger has gone back.
        self.withdraw_confirmations(&BTreeSet::new());
        let file = [&XxHash3_128::oneshot(evidence).to_le_bytes(), evidence].concat();
        if let Err(error) = replace_file(&*self.disk, &evidence_name(version), &file) {
            tracing::warn!(%error, "cannot save the evidence of a false run proof");
            // An empty file needs no room, and still ends the version.
            if self.evidence(version).is_none() {
                let _ = self.disk.create(&evidence_name(version));
            }
        }
    }

    /// `None` unless this version has been ended. A damaged file gives empty evidence.
    pub fn evidence(&self, version: u8) -> Option<Bytes> {
        let name = self.names().find(|name| *name == evidence_name(version))?;
        let file = self.disk.map(&name).unwrap_or_default();
        let whole = file
            .split_first_chunk()
            .filter(|(sum, evidence)| u128::from_le_bytes(**sum) == XxHash3_128::oneshot(evidence));
        Some(whole.map_or_else(Bytes::new, |(_, evidence)| Bytes::copy_from_slice(evidence)))
    }
}
