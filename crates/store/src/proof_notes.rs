//! What a node has learnt about run proofs, beside what its tables say.

use std::sync::Arc;

use bytes::Bytes;
use kestrel_ledger::Proven;
use twox_hash::XxHash3_128;

use crate::disk::{Disk, discard, replace_file};

const CONFIRMED_PREFIX: &str = "confirmed-";

/// Clones are cheap, and any thread may use one.
#[derive(Clone)]
pub struct ProofNotes(Arc<dyn Disk>);

fn evidence_name(version: u8) -> String {
    format!("false-proof-{version}.evidence")
}

impl ProofNotes {
    pub(crate) fn new(disk: Arc<dyn Disk>) -> Self {
        Self(disk)
    }

    fn names(&self) -> impl Iterator<Item = String> {
        self.0.list().unwrap_or_default().into_iter().map(|file| file.name)
    }

    /// Notes that the cross-check has passed these proofs. The note is an empty file's name, and is not
    /// synced: losing it only keeps their ledger from being shown until the providers are heard again.
    pub fn confirm(&self, proven: Proven) {
        let name = format!("{CONFIRMED_PREFIX}{}", proven.ledger);
        if let Err(error) = self.0.create(&name) {
            return tracing::warn!(%error, "cannot note that the providers agree with the run proofs");
        }
        self.withdraw_confirmations(Some(&name));
    }

    fn withdraw_confirmations(&self, except: Option<&str>) {
        let notes =
            self.names().filter(|it| it.starts_with(CONFIRMED_PREFIX) && Some(&**it) != except);
        notes.for_each(|note| discard(&*self.0, &note));
    }

    pub(crate) fn is_confirmed(&self, proven: Proven) -> bool {
        let name = format!("{CONFIRMED_PREFIX}{}", proven.ledger);
        self.names().any(|it| it == name)
    }

    /// Records for good that a proof of this version was false. `evidence` is empty if the node
    /// cannot show that to others.
    pub fn end_version(&self, version: u8, evidence: &[u8]) {
        // The node may die before its ledger has gone back.
        self.withdraw_confirmations(None);
        let file = [&XxHash3_128::oneshot(evidence).to_le_bytes(), evidence].concat();
        if let Err(error) = replace_file(&*self.0, &evidence_name(version), &file) {
            tracing::warn!(%error, "cannot save the evidence of a false run proof");
            // An empty file needs no room, and still ends the version.
            if self.evidence(version).is_none() {
                let _ = self.0.create(&evidence_name(version));
            }
        }
    }

    /// `None` unless this version has been ended. A damaged file gives empty evidence.
    pub fn evidence(&self, version: u8) -> Option<Bytes> {
        let name = self.names().find(|name| *name == evidence_name(version))?;
        let file = self.0.map(&name).unwrap_or_default();
        let whole = file
            .split_first_chunk()
            .filter(|(sum, evidence)| u128::from_le_bytes(**sum) == XxHash3_128::oneshot(evidence));
        Some(whole.map_or_else(Bytes::new, |(_, evidence)| Bytes::copy_from_slice(evidence)))
    }
}
