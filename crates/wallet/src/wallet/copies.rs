//! Whether another copy of the wallet may have placed orders that this file lacks.
//!
//! Nothing tells a disk image that it is a copy, so only the owner's word lets a file enforce bare keys.

use crate::base::{Error, Ledger, Result};
use crate::facts::Known;
use crate::storage::Record;
use crate::wallet::Wallet;

#[derive(Default)]
pub(crate) struct Copies {
    /// The file was restored or copied since the last declaration.
    is_copy: bool,
    /// The height at which the owner last declared that no other copy is left.
    declared_at: Option<u32>,
    /// How many transactions the wallet knew then.
    known_then: usize,
    /// The owner has also declared that the disk is never copied or rolled back.
    allows_bare_keys: bool,
}

impl Copies {
    pub fn note_copy(&mut self) {
        self.is_copy = true;
    }

    pub fn declare(&mut self, height: u32, known: usize) {
        (self.is_copy, self.declared_at, self.known_then) = (false, Some(height), known);
    }

    pub fn allow_bare_keys(&mut self) {
        self.allows_bare_keys = true;
    }

    pub fn allows_bare_keys(&self) -> bool {
        self.allows_bare_keys
    }
}

impl Wallet {
    /// Notes that the file is a copy, or may be.
    pub fn mark_as_copy(&mut self) {
        self.record(Record::Copied);
    }

    /// Takes the owner's word that every other copy is gone and has no order left to be mined, and that
    /// this disk is never copied or rolled back.
    pub fn declare_only_copy(&mut self, ledger: &dyn Ledger) -> Result<()> {
        ledger.is_synced().then_some(()).ok_or(Error::Unsynced)?;
        self.record(Record::OnlyCopy { height: ledger.block().height });
        self.record(Record::BareKeysAllowed);
        Ok(())
    }

    /// Whether the wallet was restored or copied, and has not been declared the only copy since.
    fn is_copy(&self) -> bool {
        self.copies.is_copy
            || self.copies.declared_at.is_none() && self.facts().coverage().first.is_some()
    }

    /// Why the wallet believes that it has another copy, if it does.
    pub(crate) fn sign_of_other_copy(&self) -> Option<String> {
        let Copies { declared_at, known_then, .. } = self.copies;
        if self.is_copy() {
            return Some("this wallet was restored or copied".into());
        }
        // A search may find older transactions after the declaration, which has covered those.
        let is_later =
            |known: &Known| known.block.or(known.left).map(|block| block.height) > declared_at;
        let mut learnt = self.graph.txs.iter().skip(known_then).rev();
        let (txid, _) = learnt.find(|(txid, known)| {
            // A signer may have sent one of this copy's own orders.
            is_later(known)
                && self.reader().is_signed_elsewhere(known)
                && self.waiting.with_transaction(txid).is_empty()
        })?;
        Some(format!("another copy of this wallet signed transaction {txid}"))
    }
}
