//! Does beside a catch-up what an order would otherwise begin with after it.
//!
//! A node that is catching up refuses an order, and its client repeats that once the node is synced.
//! So that refusal tells the node that it will trade. No other wake dials the providers for this.

use std::time::Duration;

use kestrel_ledger::Tokens;
use kestrel_wallet::Side;

use super::Turn;
use super::shortlist::Shortlists;
use super::swaps::SwapsWait;
use super::unspent::connect;
use crate::api::Order;
use crate::limits::{AWAY_BLOCKS, HEAD_START_TIME};

#[derive(Default)]
pub(super) struct HeadStart {
    /// Whether an order has come since the last turn.
    has_order: bool,
    /// The tokens that the last order would buy from any row.
    purchase: Option<Tokens>,
    /// The node's target when it started, or was last synced.
    old_target: Option<u32>,
    /// Until when an order that came too early is expected again.
    expected_until: Option<Duration>,
    /// Until when the providers' connections should last. It is zero until they are dialled in this catch-up.
    begun_until: Duration,
    swaps: Option<SwapsWait>,
}

impl HeadStart {
    pub fn note_order(&mut self, side: Side, order: &Order) {
        self.has_order = true;
        let tokens = u64::try_from(order.tokens.0).ok().filter(|tokens| *tokens > 0);
        self.purchase = tokens.filter(|_| side == Side::Buy && order.row.is_none()).map(Tokens);
    }

    pub fn poll(&mut self, turn: &mut Turn) {
        let (now, has_order) = (turn.now(), std::mem::take(&mut self.has_order));
        if turn.ledger.is_synced() {
            (self.expected_until, self.old_target) = (None, None);
            self.begun_until = Duration::ZERO;
        } else if has_order && self.begun_until <= now {
            self.expected_until = Some(now + HEAD_START_TIME);
        }
        // Until the headers have come, 14 handshakes would be in their way.
        let target = turn.situation.target;
        let has_headers = *self.old_target.get_or_insert(target) != target;
        if self.expected_until.take_if(|_| has_headers).is_some_and(|until| now < until) {
            // A shortlist would not outlast a longer catch-up, nor one that has already proved slow.
            let is_brief = self.begun_until.is_zero() && target <= turn.height() + AWAY_BLOCKS;
            self.begun_until = now + HEAD_START_TIME;
            turn.gossip.prefetch(now);
            match self.purchase.filter(|_| is_brief) {
                Some(tokens) => turn.agenda.early = Some(Shortlists::ahead(turn, tokens)),
                None => connect(turn),
            }
            self.swaps = Some(SwapsWait::default());
        }
        let early = turn.agenda.early.take();
        turn.agenda.early = early.and_then(|shortlists| shortlists.keep(turn));
        self.swaps.take_if(|swaps| swaps.begin(turn).is_ready());
    }
}
