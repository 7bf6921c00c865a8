//! The questions that are out, and when their asker next needs a turn.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_poll::Terms;

use crate::query::{Answer, Query, Recipient, Request};

struct Call<P> {
    to: Recipient,
    purpose: P,
    is_late: bool,
    /// Some once the call has ended.
    answer: Option<Option<Answer>>,
}

/// `P` says what a question is for.
pub struct Calls<P> {
    open: BTreeMap<u64, Call<P>>,
    last_id: u64,
    unsent: Vec<Request>,
    withdrawn: Vec<u64>,
    /// The earliest time that was asked for in this poll.
    wake: Option<Duration>,
}

impl<P> Default for Calls<P> {
    fn default() -> Self {
        let (unsent, withdrawn) = Default::default();
        Self { open: BTreeMap::new(), last_id: 0, unsent, withdrawn, wake: None }
    }
}

impl<P> Calls<P> {
    /// The driver ends a call that takes too long.
    pub fn ask(&mut self, to: Recipient, query: Query, terms: Terms, purpose: P) {
        self.last_id += 1;
        self.unsent.push(Request { id: self.last_id, to, query, terms });
        self.open.insert(self.last_id, Call { to, purpose, is_late: false, answer: None });
    }

    /// Gives the call, if it is open.
    pub(super) fn late(&mut self, id: u64) -> Option<(Recipient, &P)> {
        let call = self.open.get_mut(&id)?;
        call.is_late = true;
        Some((call.to, &call.purpose))
    }

    /// Ends the calls that are of no more use, and gives what they were for.
    pub(super) fn withdraw(&mut self, mut is_useless: impl FnMut(&P) -> bool) -> Vec<P> {
        let calls =
            self.open.extract_if(.., |_, it| it.answer.is_none() && is_useless(&it.purpose));
        let (ids, purposes): (Vec<_>, _) = calls.map(|(id, call)| (id, call.purpose)).unzip();
        self.unsent.retain(|request| !ids.contains(&request.id));
        self.withdrawn.extend(ids);
        purposes
    }

    pub(super) fn take_withdrawn(&mut self) -> Vec<u64> {
        std::mem::take(&mut self.withdrawn)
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

    /// The same, each with whether it is late.
    pub(super) fn standings(&self) -> impl Iterator<Item = (Recipient, &P, bool)> {
        self.open.values().map(|call| (call.to, &call.purpose, call.is_late))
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
