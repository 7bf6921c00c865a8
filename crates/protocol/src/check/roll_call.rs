//! Asks absent providers before a block is shown that they could outvote.
//!
//! A provider that was out of reach may be back, while the node still waits to try it again. So
//! absence counts only if it has been seen since the block came. With most of the roster in
//! reach, this asks nobody and delays nothing.

use std::time::Duration;

use kestrel_chain::Chain;

use crate::Machine;
use crate::limits::{NONCE_DEADLINE, STATEMENTS_OVERDUE};

#[derive(Default)]
pub(crate) struct RollCall {
    /// The absent providers could not outvote this block, or were asked after it came.
    cleared: Option<Chain>,
    stage: Option<Stage>,
}

enum Stage {
    /// More votes may make the call needless.
    Pending {
        since: Duration,
    },
    Asking {
        at: Duration,
        block: Chain,
    },
}

impl Machine {
    /// As much of `wanted` as may be shown without hearing from the absent providers.
    pub(crate) fn clear_with_absentees(&mut self, wanted: &Chain) -> Option<Chain> {
        let now = self.out.now;
        if let Some(Stage::Asking { at, block }) = &self.roll_call.stage {
            let is_over = self.last_nonce_sent() < *at
                || self.alarms.review.reached(now, *at + NONCE_DEADLINE);
            if is_over && self.roster.rules_out_own_outage(*at) {
                self.roll_call = RollCall { cleared: Some(block.clone()), stage: None };
            }
        }
        if self.roll_call.cleared.as_ref().is_some_and(|cleared| cleared.contains(wanted.id())) {
            self.roll_call.stage.take_if(|stage| matches!(stage, Stage::Pending { .. }));
            return Some(wanted.clone());
        }
        let absent = self.roster.absent();
        if absent.is_empty() || absent.len() < self.roster.margin(&self.target, now) {
            self.roll_call = RollCall { cleared: Some(wanted.clone()), stage: None };
            return Some(wanted.clone());
        }
        if let Stage::Pending { since } =
            *self.roll_call.stage.get_or_insert(Stage::Pending { since: now })
            && self.alarms.review.reached(now, since + STATEMENTS_OVERDUE)
        {
            absent.into_iter().for_each(|provider| self.ask_anew(provider));
            self.roll_call.stage = Some(Stage::Asking { at: now, block: wanted.clone() });
            self.alarms.review.set(now + NONCE_DEADLINE);
        }
        wanted.fork_point(self.roll_call.cleared.as_ref()?).cloned()
    }
}
