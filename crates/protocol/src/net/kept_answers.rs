//! The past hashes that a provider has signed lately. Nodes that came the same way ask for the same heights.

use std::collections::VecDeque;

use crate::limits::KEPT_ANSWERS;
use crate::{Heights, SignedPast};

#[derive(Default)]
pub(crate) struct KeptAnswers {
    /// The one that was last asked for is at the back.
    answers: VecDeque<SignedPast>,
    /// The reads that the worker has yet to finish, which it may do in any order.
    reads: usize,
    /// One of those may be of a ledger that has gone back since.
    has_stale_read: bool,
}

impl KeptAnswers {
    pub fn find(&mut self, asked: Heights) -> Option<&SignedPast> {
        let place = self.answers.iter().position(|kept| kept.past.heights() == asked)?;
        self.answers.make_contiguous()[place..].rotate_left(1);
        self.answers.back()
    }

    pub fn on_read_begun(&mut self) {
        self.reads += 1;
    }

    /// An answer that lacks some of the heights is not kept, because the ledger may yet get them.
    pub fn on_read_ended(&mut self, asked: Heights, signed: Option<&SignedPast>) {
        let whole = signed.filter(|it| it.past.heights() == asked && !self.has_stale_read);
        if let Some(signed) = whole.filter(|_| self.find(asked).is_none()) {
            if self.answers.len() == KEPT_ANSWERS {
                self.answers.pop_front();
            }
            self.answers.push_back(signed.clone());
        }
        self.reads = self.reads.saturating_sub(1);
        self.has_stale_read &= self.reads > 0;
    }

    pub fn forget(&mut self) {
        self.answers.clear();
        self.has_stale_read = self.reads > 0;
    }
}
