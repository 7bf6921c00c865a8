//! Keeps a stopping node up until providers have what its wallet has acknowledged.

use std::collections::BTreeSet;
use std::time::Duration;

use super::Turn;
use super::handover::Handover;
use crate::limits::HANDOVER_TIME;

#[derive(Default)]
pub(super) struct Departure {
    began: Option<Duration>,
    /// The items of which no provider is known to have a transaction, the offer or its ending.
    pub undelivered: BTreeSet<u64>,
}

impl Departure {
    /// Whether the node has waited for all that it can hand over.
    pub fn is_ready(&mut self, turn: &mut Turn, handover: &Handover) -> bool {
        let began = *self.began.get_or_insert(turn.now());
        self.undelivered = turn.wallet.unaccepted_items();
        let is_sending =
            !turn.wallet.unanswered_items().is_empty() && !turn.situation.current.is_empty();
        let offers = handover.undelivered().filter_map(|lot| turn.wallet.item_on_offer(&lot));
        self.undelivered.extend(offers);
        !is_sending && !handover.is_under_way(turn) || turn.has_reached(began + HANDOVER_TIME)
    }
}
