//! The one question before any transaction is signed: whether the wallet stands at a current block.

use crate::base::{Error, Ledger};
use crate::plans::Purse;

/// Only [`Purse::permit`] makes one, and every signature of a transaction takes one. An order asks once
/// for all of its signatures, so it never stops halfway.
#[derive(Clone, Copy)]
pub(crate) struct Permit<'a>(&'a dyn Ledger);

impl<'a> Permit<'a> {
    /// The ledger that it was given for.
    pub fn ledger(self) -> &'a dyn Ledger {
        self.0
    }
}

impl Purse<'_> {
    /// It refuses unless the wallet has followed the ledger to a synced block, and is not stopping.
    pub fn permit<'a>(&self, ledger: &'a dyn Ledger) -> Result<Permit<'a>, Error> {
        if self.requests.is_closed {
            return Err(Error::Stopping);
        }
        self.check_ready(ledger)?;
        if self.is_at(ledger) { Ok(Permit(ledger)) } else { Err(Error::Unsynced) }
    }
}
