//! Cancelling. An item may have several versions, and each is a [threat](crate::intents::Threat) on the
//! chains that can still mine it. One transaction usually answers them all.
//!
//! The owner previews and orders the first cancellation, which saves the wish. From then on
//! [`reconcile`](crate::wallet::Wallet::reconcile) answers whatever threat is left or comes back.

mod answers;
mod draft;
mod ordered;
mod parts;
mod spares;

pub(crate) use self::draft::*;
use crate::base::rests_on;
use crate::plans::Purse;

pub(crate) struct Canceller<'a> {
    purse: Purse<'a>,
}
rests_on!(Canceller.purse: Purse);

impl<'a> Purse<'a> {
    pub fn canceller(&self) -> Canceller<'a> {
        Canceller { purse: *self }
    }
}
