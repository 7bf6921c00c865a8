//! The balances, the history and the events, as clients read them.

mod balance;
mod cancellations;
mod deposits;
mod events;
mod export;
mod history;
mod monitoring;
mod news;
mod orders;
mod stalled;
mod taxes;
mod unmined;

pub use self::history::*;
use crate::base::rests_on;
use crate::intents::Labels;
use crate::keys::Custody;
use crate::wallet::{Maker, SharedStock};

/// Describes the items of one reply.
pub(super) struct Report<'a> {
    pub maker: Maker<'a>,
    pub labels: &'a Labels,
    pub custody: &'a Custody,
    pub shared: SharedStock,
}
rests_on!(Report.maker: Maker);
