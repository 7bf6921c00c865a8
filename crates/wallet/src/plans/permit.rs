//! The one question before any transaction is signed: whether the wallet stands at a current block.

use crate::{Error, Ledger, Wallet};

/// Only [`Wallet::permit`] makes one, and every signature of a transaction takes one. An order asks once
/// for all of its signatures, so it never stops halfway.
#[derive(Clone, Copy)]
pub(crate) struct Permit<'a>(&'a dyn Ledger);

impl<'a> Permit<'a> {
    /// The ledger that it was given for.
    pub fn ledger(self) -> &'a dyn Ledger {
        self.0
    }
}

impl Wallet {
    /// Also refuses while the node shows an older block than the wallet has followed, or is stopping.
    pub(crate) fn permit<'a>(&mut self, ledger: &'a dyn Ledger) -> Result<Permit<'a>, Error> {
        if self.requests.is_closed {
            return Err(Error::Stopping);
        }
        self.ready(ledger)?;
        if self.is_at(ledger) { Ok(Permit(ledger)) } else { Err(Error::Unsynced) }
    }

    /// The same for a caller that signs nothing itself, or not yet.
    pub fn ready_to_sign(&mut self, ledger: &dyn Ledger) -> Result<(), Error> {
        self.permit(ledger).map(drop)
    }
}
