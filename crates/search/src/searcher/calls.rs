//! The questions that are out, and when their asker next needs a turn.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::query::{Answer, Query, Recipient, Request};

struct Call<P> {
    to: Recipient,
    purpose: P,
    /// Some once the call has ended.
    answer: Option<Option<Answer>>,
}

/// `P` says what a question is for.
pub struct Calls<P> {
    open: BTreeMap<u64, Call<P>>,
    last_id: u64,
    unsent: Vec<Request>,
    /// The earliest time that was asked for in this poll.
    wake: Option<Duration>,
}

impl<P> Default for Calls<P> {
    fn default() -> Self {
        Self { open: BTreeMap::new(), last_id: 0, unsent: Vec::new(), wake: None }
    }
}

impl<P> Calls<P> {
    /// The driver ends a call that takes too long.
    pub fn ask(&mut self, to: Recipient, query: Query, purpose: P) {
        self.last_id += 1;
        self.unsent.push(Request { id: self.last_id, to, query });
        self.open.insert(self.last_id, Call { to, purpose, answer: None });
    }

    pub fn answer(&mut self, id: u64, answer: Option<Answer>) {
        if let Some(call) = self.open.get_mut(&id) {
            call.answer = Some(answer);
        }
    }

    /// The oldest call that has ended, with None if it has failed.
    pub fn take_answer(&mut self) -> Option<(Recipient, P, Option<Answer>)> {
        let (&id, _) = self.open.iter().find(|(_, call)| call.answer.is_some())?;
        self.open.remove(&id).map(|call| (call.to, call.purpose, call.answer.flatten()))
    }

    pub fn take_requests(&mut self) -> Vec<Request> {
        std::mem::take(&mut self.unsent)
    }

    pub fn iter(&self) -> impl Iterator<Item = (Recipient, &P)> {
        self.open.values().map(|call| (call.to, &call.purpose))
    }

    pub(super) fn begin_poll(&mut self) {
        self.wake = None;
    }

    /// Whether `time` is still to come. If so, it bounds the [deadline](Self::deadline).
    pub(super) fn waits_until(&mut self, time: Duration, now: Duration) -> bool {
        if now < time {
            self.wake = Some(self.wake.map_or(time, |wake| wake.min(time)));
        }
        now < time
    }

    pub(super) fn deadline(&self) -> Option<Duration> {
        self.wake
    }
}
