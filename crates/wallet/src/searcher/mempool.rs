//! Asks one provider what the [survey](crate::survey) needs of its mempool.

use std::time::Duration;

use super::Purpose;
use super::{Context, doubled};
use crate::query::Query;

#[derive(Default)]
pub(super) struct Mempool {
    /// When the provider may next be asked.
    due: Duration,
    tries: u32,
    /// When the round began in which those tries were made.
    round: Duration,
    /// When it was last asked for its list.
    asked_at: Option<Duration>,
}

impl Mempool {
    /// Asks ever less often, until the provider has answered or the round is over. It also asks once
    /// for each order that has come since the last call.
    pub fn ask(&mut self, context: &mut Context) {
        let is_open = |(lane, call): (&_, &_)| {
            *lane == context.provider && matches!(call, Purpose::Tags(_) | Purpose::HeldBlock(_))
        };
        if !context.is_ready || context.calls.iter().any(is_open) {
            return;
        }
        if self.take_turn_in_round(context) {
            let held = context.wallet.survey.held_block(&context.provider, context.ledger);
            let is_coming = context.calls.iter().any(|(_, it)| matches!(it, Purpose::HeldBlock(_)));
            // One copy of a block is enough, but a liar may be the first to be asked at every try.
            match held.filter(|_| !is_coming || self.tries > 2) {
                Some(block) => context.ask(Query::Block(block), Purpose::HeldBlock(block)),
                None => self.ask_for_list(context),
            }
        } else if self.asked_at < context.wallet.survey.ordered_at {
            self.ask_for_list(context);
        }
    }

    /// Whether the round needs a call to this provider now.
    fn take_turn_in_round(&mut self, context: &mut Context) -> bool {
        let Some(round) = context.wallet.survey.awaits(&context.provider, context.ledger) else {
            return false;
        };
        if self.round != round {
            *self = Self { round, asked_at: self.asked_at, ..Self::default() };
        }
        let now = context.situation.now;
        if self.due > now {
            context.calls.wake_at(self.due);
            return false;
        }
        (self.due, self.tries) = (now + doubled(self.tries), self.tries + 1);
        true
    }

    fn ask_for_list(&mut self, context: &mut Context) {
        let now = context.situation.now;
        self.asked_at = Some(now);
        context.ask(context.wallet.ask_for_tags(), Purpose::Tags(now));
    }
}
