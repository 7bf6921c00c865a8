//! One order that cancels several items: the parts of a limit order, or every standing offer.

use crate::api::Preview;
use crate::base::{Error, Ledger, Result};
use crate::plans::{Permit, Purse, Series};

pub(crate) struct Recall {
    /// The limit orders that it stops.
    pub orders: Vec<u64>,
    /// The items that another trader could still complete, on some chain.
    pub items: Vec<u64>,
    /// None if nothing has to be signed. Otherwise it may be empty, since a lot that may come back gets a spare.
    pub series: Option<Series>,
    /// None if each cancellation pays just its offer's reserve.
    pub rate: Option<u64>,
    pub preview: Preview,
}

impl Recall {
    /// Cancellations from the reserves, and their spares, are the only signatures that need no synced node.
    pub fn permit<'a>(&self, purse: &Purse, ledger: &'a dyn Ledger) -> Result<Option<Permit<'a>>> {
        match (&self.series, self.rate) {
            (None, _) => Ok(None),
            (_, Some(_)) => purse.permit(ledger).map(Some),
            (_, None) if purse.requests.is_closed => Err(Error::Stopping),
            (_, None) => Ok(Some(Permit(ledger))),
        }
    }
}
