//! A request for a batch of headers, and the batch as it arrives in parts. Both go by the downlink's budget.

use std::time::Duration;

use kestrel_chain::{BlockId, Chain, Header};

use crate::limits::{HEADERS_TIMEOUT, LINKED_HEADER_BYTES, SOURCE_HEADERS_TIMEOUT};
use crate::net::budget::{Budget, time_at};

#[derive(Clone, Copy)]
pub(super) struct Request {
    pub want: BlockId,
    /// The node's heaviest header when it asked.
    pub base: BlockId,
    pub asked_at: Duration,
    /// How far the peer's parts have kept up with a trickle.
    pub paid_until: Duration,
    /// The answer should fit a packet or two, so a full line is no reason to spare a second copy.
    pub is_short: bool,
    /// How many headers it asked for.
    pub most: usize,
}

impl Request {
    pub fn credit(&mut self, now: Duration, budget: &Budget, bytes: usize) {
        self.paid_until = now.min(self.paid_until + time_at(budget.trickle(), bytes));
    }

    /// When another peer may be asked, if no more comes. Parts that can't be checked yet may be junk, and don't put that off.
    pub fn late_at(&self, budget: &Budget, is_checked: bool) -> Duration {
        match (is_checked, self.is_short) {
            (true, _) => budget.late_after(self.paid_until),
            (false, false) => budget.late_after(self.asked_at),
            (false, true) => self.asked_at + budget.patience(),
        }
    }

    /// When the peer will have withheld the headers, not counting a full line.
    pub fn fails_at(&self, budget: &Budget, is_source: bool) -> Duration {
        match is_source {
            true => self.asked_at + SOURCE_HEADERS_TIMEOUT,
            false => budget.overdue_from(self.paid_until) + HEADERS_TIMEOUT,
        }
    }
}

pub(super) struct Arriving {
    pub parent: BlockId,
    pub length: usize,
    pub headers: Vec<Header>,
    /// The last of them, if all are good and lie on the heaviest branch or lead beyond it. It may not be in the tree.
    pub checked: Option<Chain>,
}

impl Arriving {
    pub fn owed_bytes(&self) -> usize {
        (self.length - self.headers.len()) * LINKED_HEADER_BYTES
    }
}

/// An open request, as the others see it.
pub(super) struct Open {
    pub request: Request,
    /// Until then, no other peer is asked for the same.
    pub holds_until: Duration,
    pub has_begun: bool,
    /// How far its parts have led beyond the heaviest header.
    pub leads_to: Option<Chain>,
    /// Its peer has just given the batch before.
    pub goes_on: bool,
}

impl Open {
    /// Whether it brings what a request for `want` would begin with.
    pub fn covers(&self, want: BlockId) -> bool {
        self.request.want == want
            || self.leads_to.as_ref().is_some_and(|it| it.height() < want.height)
    }
}
