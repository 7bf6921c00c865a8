//! One of the node's own calls: how far it has come, and when it is late or has failed.

use std::time::Duration;

use bytes::Bytes;

use super::MAX_BODY_BYTES;
use crate::limits::{
    CALL_HOLDS_ROOM_FOR, CALL_TIMEOUT, GUESS_MARGIN, LEAST_CALL_WINDOW, LEAST_PACE, SLOWEST_LINE,
    TIMED_ANSWER_BYTES,
};
use crate::net::budget::{Budget, time_at};
use crate::{Callee, PeerId, Service, Terms, Urgency};

pub(crate) enum Stage {
    /// It waits for room, the gate, a dial, or a place among the callee's open calls.
    Unsent {
        question: Bytes,
        /// The question waits until then, to leave the uplink to others.
        held_until: Option<Duration>,
    },
    Sent,
    Receiving {
        length: usize,
        body: Vec<u8>,
    },
    /// Nobody wants the answer, but the call keeps its place at the callee until that says something.
    Withdrawn,
}

pub(crate) struct Call {
    pub to: Callee,
    pub service: Service,
    pub terms: Terms,
    pub stage: Stage,
    /// The connection that carries it, or that is being dialled for it.
    pub peer: Option<PeerId>,
    /// How many bytes of the answer the callee may send.
    pub allowed: usize,
    sent_at: Duration,
    /// What the callee owed for other calls when it was last asked for this one, and may still send first.
    ahead: usize,
    /// How far the callee's bytes have kept up with a fair pace. `None` while the call waits for this node.
    paid_until: Option<Duration>,
    /// The same for the least pace, and how far behind that it was when the call last began to wait.
    useful_until: Option<Duration>,
    arrears: Duration,
    pub is_reported_late: bool,
    /// The first byte of a request that has yet to be answered, and when it was asked for.
    timed: Option<(usize, Duration)>,
}

impl Call {
    pub fn new(to: Callee, service: Service, question: Bytes, terms: Terms) -> Self {
        Self {
            to,
            service,
            terms,
            stage: Stage::Unsent { question, held_until: None },
            peer: None,
            allowed: 0,
            sent_at: Duration::ZERO,
            ahead: usize::MAX,
            paid_until: None,
            useful_until: None,
            arrears: Duration::ZERO,
            is_reported_late: false,
            timed: None,
        }
    }

    pub fn is_prompt(&self) -> bool {
        self.terms.urgency == Urgency::Prompt
    }

    /// Whether it is for a piece of a snapshot that the ledger waits for.
    pub fn outruns_replay(&self) -> bool {
        self.service == Service::Snapshot && self.terms.urgency == Urgency::Newest
    }

    pub fn takes_place(&self) -> bool {
        matches!(self.stage, Stage::Sent | Stage::Withdrawn)
    }

    /// It has had room, and no connection.
    pub fn waits_for_gate(&self) -> bool {
        self.peer.is_none() && self.paid_until.is_some()
    }

    pub fn held_until(&self) -> Option<Duration> {
        if let Stage::Unsent { held_until, .. } = self.stage { held_until } else { None }
    }

    pub fn release(&mut self) {
        if let Stage::Unsent { held_until, .. } = &mut self.stage {
            *held_until = None;
        }
    }

    pub fn may_be_reported_late(&self) -> bool {
        !self.is_reported_late && !matches!(self.stage, Stage::Withdrawn)
    }

    pub fn received(&self) -> usize {
        if let Stage::Receiving { body, .. } = &self.stage { body.len() } else { 0 }
    }

    pub fn length(&self) -> Option<usize> {
        if let Stage::Receiving { length, .. } = self.stage { Some(length) } else { None }
    }

    /// The bytes that the callee is expected to send without being asked again.
    pub fn owed(&self) -> usize {
        match &self.stage {
            Stage::Sent => self.allowed.min(self.terms.bytes),
            Stage::Receiving { length, body } => self.allowed.min(*length) - body.len(),
            Stage::Unsent { .. } | Stage::Withdrawn => 0,
        }
    }

    /// Whether what has come is not far more than the caller expected.
    fn is_within_guess(&self) -> bool {
        self.received() <= self.terms.bytes.saturating_mul(GUESS_MARGIN)
    }

    /// From now on the call waits for the callee. It cannot fail before it has a connection or a dial.
    pub fn run_clock(&mut self, now: Duration) {
        self.paid_until.get_or_insert(now);
        if self.peer.is_some() {
            self.useful_until.get_or_insert(now.saturating_sub(self.arrears));
        }
    }

    /// From now on it waits for room.
    pub fn stop_clock(&mut self, now: Duration) {
        self.paid_until = None;
        self.arrears = self.useful_until.take().map_or(self.arrears, |until| now - until);
    }

    /// How much more is worth asking for now. It goes by the callee's pace so far, so that neither a slow host nor a
    /// line that has yet to be measured gathers a long queue.
    pub fn wanted(&self, now: Duration, budget: &Budget) -> usize {
        let so_far = (now - self.sent_at).max(Duration::from_millis(1));
        let share = budget.calls_time().div_duration_f64(so_far);
        let window = ((2.0 * self.received() as f64 * share) as usize).max(LEAST_CALL_WINDOW);
        if self.owed() <= window / 2 { self.unasked().min(window - self.owed()) } else { 0 }
    }

    pub fn unasked(&self) -> usize {
        self.length().unwrap_or(0).saturating_sub(self.allowed)
    }

    /// The callee is asked for the answer up to this length, and owes `ahead` bytes for other calls.
    pub fn allow(&mut self, now: Duration, up_to: usize, ahead: usize) {
        if self.allowed == 0 {
            self.sent_at = now;
        }
        self.timed.get_or_insert((self.allowed, now));
        (self.allowed, self.ahead) = (up_to, ahead);
        self.run_clock(now);
    }

    /// How long a request has waited, if its first byte has just come.
    pub fn take_wait(&mut self, now: Duration) -> Option<Duration> {
        let received = self.received();
        self.timed.take_if(|(first, _)| *first < received).map(|(_, asked_at)| now - asked_at)
    }

    /// The callee has sent bytes for another call. Short answers pass those, and so have no such excuse.
    pub fn on_others_bytes(&mut self, now: Duration, budget: &Budget, bytes: usize) {
        let bytes = bytes.min(self.ahead);
        self.ahead -= bytes;
        if !self.is_prompt() {
            self.credit(now, budget, bytes);
        }
    }

    /// Takes the next part of the answer. Returns false if it is not that, or was not asked for.
    pub fn on_part(
        &mut self,
        now: Duration,
        budget: &Budget,
        (length, offset): (usize, usize),
        bytes: &[u8],
    ) -> bool {
        if matches!(self.stage, Stage::Sent) && length <= MAX_BODY_BYTES {
            self.stage = Stage::Receiving { length, body: Vec::new() };
        }
        let Stage::Receiving { length: known, body } = &mut self.stage else { return false };
        if (length, offset) != (*known, body.len())
            || offset + bytes.len() > length.min(self.allowed)
        {
            return false;
        }
        body.extend_from_slice(bytes);
        if self.is_within_guess() {
            self.credit(now, budget, bytes.len());
        } else if let Some(until) = &mut self.useful_until {
            // A callee can name any length, so these bytes buy only the time that the line needs for them.
            *until = now.min(*until + budget.time_for(2 * bytes.len()));
        }
        if self.owed() == 0 {
            self.stop_clock(now);
        }
        true
    }

    /// The answer, if its last part has come.
    pub fn take_whole(&mut self) -> Option<Bytes> {
        let Stage::Receiving { length, body } = &mut self.stage else { return None };
        (body.len() == *length).then(|| std::mem::take(body).into())
    }

    fn credit(&mut self, now: Duration, budget: &Budget, bytes: usize) {
        let clocks = [(&mut self.paid_until, SLOWEST_LINE), (&mut self.useful_until, LEAST_PACE)];
        for (until, enough) in clocks {
            let earned = time_at(budget.trickle().min(enough), bytes);
            *until = until.map(|until| now.min(until + earned));
        }
    }

    /// When the callee will have used up its patience, if no more comes.
    pub fn late_at(&self, budget: &Budget) -> Duration {
        self.due_at(budget).saturating_add(self.terms.patience)
    }

    /// What the callee owes takes up room until then.
    pub fn holds_room_until(&self, budget: &Budget) -> Duration {
        self.due_at(budget).saturating_add(self.terms.patience.min(CALL_HOLDS_ROOM_FOR))
    }

    fn due_at(&self, budget: &Budget) -> Duration {
        let Some(paid_until) = self.paid_until else { return Duration::MAX };
        // Progress shows only once a part is whole.
        let part = self.terms.bytes.min(TIMED_ANSWER_BYTES);
        let shows = time_at(budget.rate().min(SLOWEST_LINE), part).max(budget.handshake_time());
        budget.overdue_from(paid_until) + shows
    }

    pub fn fails_at(&self, budget: &Budget) -> Duration {
        self.useful_until.map_or(Duration::MAX, |until| budget.overdue_from(until) + CALL_TIMEOUT)
    }
}
