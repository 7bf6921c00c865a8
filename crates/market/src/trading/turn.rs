//! What the parts of [`Trading`](super::Trading) share during a turn, and what causes the next.

use std::collections::{BTreeMap, BTreeSet};
use std::task::Poll;
use std::time::Duration;

use kestrel_protocol::{Callee, Service};
use kestrel_wallet::{Ledger, Wallet};
use rand::Rng;
use rand_chacha::ChaCha20Rng;

use super::inquiries::OpenInquiry;
use super::roll_call::RollCall;
use super::shortlist::Shortlists;
use super::swaps::OlderSwaps;
use super::{Effect, Situation};
use crate::Gossip;
use crate::limits::{PAUSED_AFTER, SWAP_TIME};

type Answers = BTreeMap<u64, Option<Vec<u8>>>;

pub(super) struct Agenda {
    rng: ChaCha20Rng,
    last_call: u64,
    /// The open calls that some part still cares about.
    awaited: BTreeSet<u64>,
    answers: Answers,
    /// Whether an input has come since the last turn.
    is_woken: bool,
    deadline: Option<Duration>,
    /// When a turn last came long after its deadline.
    resumed: Option<Duration>,
    pub awaits_book: bool,
    pub awaits_search: bool,
    /// The pings that the last order has left open.
    pub roll_call: RollCall,
    /// The shortlists of the last preview, for its order.
    pub previewed: Option<Shortlists>,
    /// Those that were asked for beside a catch-up, for the first preview or order after it.
    pub early: Option<Shortlists>,
    pub older_swaps: OlderSwaps,
    pub inquiries: Vec<OpenInquiry>,
    pub effects: Vec<Effect>,
}

impl Agenda {
    pub fn new(rng: ChaCha20Rng) -> Self {
        let (awaited, answers, is_woken, deadline, resumed, awaits_book, effects) =
            Default::default();
        Self {
            rng,
            last_call: 0,
            awaited,
            answers,
            is_woken,
            deadline,
            resumed,
            awaits_book,
            awaits_search: false,
            roll_call: RollCall::default(),
            previewed: None,
            early: None,
            older_swaps: OlderSwaps::default(),
            inquiries: Vec::new(),
            effects,
        }
    }

    pub fn wake_now(&mut self) {
        self.is_woken = true;
    }

    pub fn deadline(&self) -> Option<Duration> {
        if self.is_woken { Some(Duration::ZERO) } else { self.deadline }
    }

    /// Call this as a turn begins.
    pub fn note_pause(&mut self, now: Duration) {
        if self.deadline.is_some_and(|deadline| deadline + PAUSED_AFTER < now) {
            self.resumed = Some(now);
        }
    }

    pub fn answered(&mut self, call: u64, body: Option<Vec<u8>>) {
        if self.awaited.remove(&call) {
            self.answers.insert(call, body);
            self.wake_now();
        }
    }

    /// Forgets every cause for a turn, since the parts name theirs again, and gives the new answers.
    pub fn begin_turn(&mut self) -> Answers {
        (self.awaited, self.is_woken, self.deadline) = Default::default();
        (self.awaits_book, self.awaits_search) = (false, false);
        std::mem::take(&mut self.answers)
    }
}

pub(super) struct Turn<'a> {
    pub wallet: &'a mut Wallet,
    pub ledger: &'a dyn Ledger,
    pub gossip: &'a mut Gossip,
    pub situation: &'a Situation,
    pub agenda: &'a mut Agenda,
    pub answers: Answers,
    /// Whether the node is about to stop.
    pub is_closing: bool,
}

impl Turn<'_> {
    /// Elapsed time, in which every deadline is.
    pub fn now(&self) -> Duration {
        self.situation.now.elapsed
    }

    /// Unix seconds, for the wallet's history.
    pub fn time(&self) -> u64 {
        self.situation.now.unix.as_secs()
    }

    pub fn height(&self) -> u32 {
        self.ledger.block().height
    }

    /// Whether `deadline` has come. If not, there is another turn when it does.
    pub fn has_reached(&mut self, deadline: Duration) -> bool {
        let is_reached = deadline <= self.now();
        if !is_reached {
            self.agenda.deadline =
                Some(self.agenda.deadline.map_or(deadline, |it| it.min(deadline)));
        }
        is_reached
    }

    /// Whether this node has slept, or been stopped, past a deadline since `time`.
    pub fn was_paused_since(&self, time: Duration) -> bool {
        self.agenda.resumed >= Some(time)
    }

    /// The same, but not if it was the turn at `time` that came late.
    pub fn was_paused_after(&self, time: Duration) -> bool {
        self.agenda.resumed > Some(time)
    }

    /// Whether the wallet will lock before a swap that began now would have to be over.
    pub fn is_about_to_lock(&mut self) -> bool {
        let locks_at = self.situation.locks_at;
        locks_at.is_some_and(|at| self.has_reached(at.saturating_sub(SWAP_TIME)))
    }

    pub fn secret(&mut self) -> [u8; 32] {
        self.agenda.rng.random()
    }

    pub fn seed(&mut self) -> u64 {
        u64::from_le_bytes(*self.secret().first_chunk().expect("32 bytes"))
    }

    pub fn ask(&mut self, to: Callee, service: Service, body: Vec<u8>) -> u64 {
        self.request(|call| Effect::Ask { call, to, service, body })
    }

    /// Emits an effect that gets an answer, and gives the number of its call.
    pub fn request(&mut self, effect: impl FnOnce(u64) -> Effect) -> u64 {
        self.agenda.last_call += 1;
        self.emit(effect(self.agenda.last_call));
        self.agenda.awaited.insert(self.agenda.last_call);
        self.agenda.last_call
    }

    /// Makes a call whose answer causes no turn.
    pub fn tell(&mut self, to: Callee, service: Service, body: Vec<u8>) {
        self.agenda.last_call += 1;
        self.emit(Effect::Ask { call: self.agenda.last_call, to, service, body });
    }

    /// The outcome of a call. A part that does not ask for it in every turn gives the call up.
    pub fn answer(&mut self, call: u64) -> Poll<Option<Vec<u8>>> {
        let answer = self.answers.remove(&call);
        if answer.is_none() {
            self.agenda.awaited.insert(call);
        }
        answer.map_or(Poll::Pending, Poll::Ready)
    }

    /// Removes from `calls` those that have ended, and gives the bodies of those that were answered.
    pub fn answers(&mut self, calls: &mut Vec<u64>) -> Vec<Vec<u8>> {
        let mut bodies = Vec::new();
        calls.retain(|&call| self.answer(call).map(|body| bodies.extend(body)).is_pending());
        bodies
    }

    pub fn emit(&mut self, effect: Effect) {
        self.agenda.effects.push(effect);
    }
}
