//! Asks one provider what the [survey](crate::survey) and the [withheld](crate::withheld) coins need of
//! its mempool.

use std::time::Duration;

use kestrel_chain::BlockId;

use super::calls::Purpose;
use super::{Context, doubled};
use crate::limits::{IDLE_SEARCH, SEARCH_GRACE};

#[derive(Default)]
pub(super) struct Mempool {
    /// When the provider may next be asked.
    due: Duration,
    tries: u32,
    /// The ledger's block when a refused order last called for a new answer.
    block: Option<BlockId>,
    /// The survey's round in which those tries were made.
    round: u64,
}

impl Mempool {
    /// Asks ever less often, until the provider has answered.
    pub fn ask(&mut self, context: &mut Context) {
        let is_open = |it| matches!(it, (lane, &Purpose::Tags) if lane == &context.provider);
        if !context.is_ready || context.shared.calls.iter().any(is_open) {
            return;
        }
        let (wallet, ledger) = (&*context.wallet, context.ledger);
        let round = wallet.survey.round;
        if self.round != round {
            *self = Self { round, ..Self::default() };
        }
        if wallet.has_unsettled_refusal() && !wallet.withheld.is_current(&context.provider, ledger)
        {
            let block = Some(ledger.block());
            if self.block != block {
                *self = Self { block, round, ..Self::default() };
            }
        } else if !wallet.survey.lacks(&context.provider, ledger) {
            return;
        }
        let now = context.situation.now;
        if self.due > now {
            return context.shared.calls.wake_at(self.due);
        }
        // A copy waits for some provider, so one that is back must be asked soon.
        let longest = if context.wallet.survey.is_done() { IDLE_SEARCH } else { SEARCH_GRACE };
        (self.due, self.tries) =
            (now + doubled(self.tries).min(longest), self.tries.saturating_add(1));
        context.ask(context.wallet.ask_for_tags(), Purpose::Tags);
    }
}
