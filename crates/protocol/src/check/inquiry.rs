//! Asks a provider that has fallen behind about the first block that it lacks.
//!
//! No timer can tell a stale provider from one that rejects the block and has not said so. The block
//! may never have reached it, may be too far ahead of its clock, or may not fit its list of dissents.
//! So the node names the block in a visit, and an honest provider answers that it dissents. Only a
//! provider that neither signs the block nor dissents from it in that answer gives up its vote.

use std::time::Duration;

use kestrel_chain::BlockId;

use crate::limits::ROUND_DEADLINE;
use crate::timing::Alarm;

/// One provider's spell of being late or behind. It is reset when the provider keeps up again.
#[derive(Default)]
pub(crate) struct Inquiry {
    /// The first block of the target that the provider lacks.
    lacked: Option<BlockId>,
    asked_at: Option<Duration>,
    /// It has answered with a dissent, or has let a question go unanswered.
    stands_firm: bool,
    has_waived: bool,
}

impl Inquiry {
    /// `lacked` is `None` if the provider keeps up, or has signed a dissent from the target.
    pub(super) fn follow(&mut self, lacked: Option<BlockId>) {
        match lacked {
            Some(_) => self.lacked = lacked,
            None => *self = Self::default(),
        }
    }

    /// The block that a visit should ask about.
    pub fn question(&self) -> Option<BlockId> {
        self.lacked.filter(|_| !self.has_waived)
    }

    /// The block that the provider is taken to dissent from, though it has signed no dissent.
    pub(super) fn dissent(&self) -> Option<BlockId> {
        self.question().filter(|_| self.stands_firm)
    }

    pub(super) fn has_waived(&self) -> bool {
        self.has_waived
    }

    /// Returns whether to ask now. The node goes on asking, since any answer may be the last.
    pub(super) fn ask(&mut self, now: Duration, alarm: &mut Alarm) -> bool {
        let is_due = self.asked_at.is_none_or(|at| alarm.reached(now, at + ROUND_DEADLINE));
        if is_due {
            self.stands_firm |= self.asked_at.replace(now).is_some();
            alarm.set(now + ROUND_DEADLINE);
        }
        is_due
    }

    /// Takes the answer of a provider that still lacks the block.
    pub(super) fn on_answer(&mut self, dissents: bool) {
        if self.lacked.is_some() {
            (self.stands_firm, self.has_waived) = (dissents, !dissents);
        }
    }
}
