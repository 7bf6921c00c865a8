//! The node's own open calls, and their share of the downlink's budget.

use std::collections::BTreeMap;
use std::ops::Index;
use std::time::Duration;

use bytes::Bytes;

use super::call::{Call, Stage};
use super::lead::Lead;
use super::sounding::Sounding;
use crate::limits::{
    CALLS_AT_ONCE, LEAST_CALL_WINDOW, MAX_MESSAGE_BYTES, OPEN_CALLS, PROMPT_CALL_PLACES,
    PROMPT_CALL_WINDOW, SLOWEST_LINE, SNAPSHOT_CALL_GAP,
};
use crate::net::budget::{Budget, Class, time_at};
use crate::outbox::Outbox;
use crate::timing::Alarm;
use crate::{Callee, Event, Message, PeerId, ProviderId, Service, Urgency};

#[derive(Default)]
pub(crate) struct Calls {
    open: BTreeMap<u64, Call>,
    /// The same calls, in the order in which they get room.
    order: Vec<u64>,
    lead: Option<Lead>,
    sounding: Sounding,
    /// The requests in a row that have waited for so long that the round trip may be what limits the calls.
    long_waits: usize,
    alarm: Alarm,
}

impl Index<u64> for Calls {
    type Output = Call;

    fn index(&self, id: u64) -> &Call {
        &self.open[&id]
    }
}

impl Calls {
    /// When the calls next need tending, if no input comes first.
    pub fn deadline(&self) -> Duration {
        if self.is_idle() { Duration::MAX } else { self.alarm.at() }
    }

    pub(super) fn is_idle(&self) -> bool {
        self.open.is_empty()
    }

    pub fn is_calling(&self, peer: PeerId) -> bool {
        self.to(peer).next().is_some()
    }

    /// The providers that the gate has yet to let the node dial.
    pub fn at_gate(&self) -> impl Iterator<Item = ProviderId> {
        self.open.values().filter_map(|call| match call.to {
            Callee::Provider(provider) if call.waits_for_gate() => Some(provider),
            _ => None,
        })
    }

    pub(super) fn peer_of(&self, id: u64) -> Option<PeerId> {
        self.open.get(&id)?.peer
    }

    fn to(&self, peer: PeerId) -> impl Iterator<Item = &Call> {
        self.open.values().filter(move |call| call.peer == Some(peer))
    }

    /// A paced question is held back, so that those which are held together fill no uplink. A wallet sends its
    /// lookup to every provider at once, and requests for blocks would queue behind all the copies.
    pub(super) fn insert(&mut self, now: Duration, id: u64, mut call: Call, is_paced: bool) {
        if is_paced && let Stage::Unsent { question, held_until } = &mut call.stage {
            let after = self.open.values().filter_map(Call::held_until).fold(now, Duration::max);
            *held_until = Some(after + time_at(SLOWEST_LINE, question.len()));
        }
        self.order.retain(|other| *other != id);
        let place = self.order.partition_point(|it| self[*it].terms.urgency <= call.terms.urgency);
        self.order.insert(place, id);
        self.open.insert(id, call);
    }

    /// With no peer, the call waits for the gate.
    pub(super) fn connect(&mut self, now: Duration, id: u64, peer: Option<PeerId>) {
        self.open.entry(id).and_modify(|call| {
            call.peer = peer;
            call.run_clock(now);
        });
    }

    /// The calls that have a question to send, or more of an answer to ask for.
    pub(super) fn wanting_room(&self, out: &Outbox) -> Vec<u64> {
        let wants = |call: &Call| {
            matches!(call.stage, Stage::Unsent { .. }) || call.wanted(out.now, &out.budget) > 0
        };
        self.order.iter().copied().filter(|id| wants(&self[*id])).collect()
    }

    /// How many bytes this call may ask for now.
    ///
    /// A heartbeat or a short answer waits behind all that its sender was asked for before. So each urgency has only
    /// a short time of the line, less what more urgent calls take, and bulk must also find room in the budget.
    /// A prompt call goes only by its own callee's pace, so that no other callee can hold it up.
    pub(super) fn room_for(&self, out: &Outbox, id: u64) -> usize {
        let (call, budget) = (&self[id], &out.budget);
        if call.is_prompt() {
            return if call.length().is_none() { PROMPT_CALL_WINDOW } else { usize::MAX };
        }
        if self.sounding.pauses_calls() {
            return 0;
        }
        let (mut owed, mut unbegun, mut is_alone) = (0, 0, true);
        for other in self.open.values().filter(|it| it.terms.urgency <= call.terms.urgency) {
            if other.owed() > 0 && out.now < other.holds_room_until(budget) {
                owed += other.owed();
                is_alone &= other.terms.urgency != call.terms.urgency;
                unbegun += if other.length().is_none() { other.owed() } else { 0 };
            }
        }
        let whole = whole_room(budget);
        let mut room = whole.saturating_sub(owed);
        if call.terms.urgency == Urgency::Bulk {
            room = room.min(budget.room(out.now, Class::Calls).saturating_sub(unbegun));
        }
        // Slow peers can make a fast line look full, and only a request to another shows that it is not.
        match room {
            _ if is_alone => whole / CALLS_AT_ONCE,
            0 => 0,
            room => room.clamp(LEAST_CALL_WINDOW, whole / CALLS_AT_ONCE),
        }
    }

    /// Takes a sounding's next step, if one is due.
    pub(super) fn sound(&mut self, out: &mut Outbox) {
        let (now, is_wanted) = (out.now, out.budget.wants_sounding());
        let is_due = is_wanted && self.long_waits >= CALLS_AT_ONCE;
        match self.sounding {
            Sounding::Resting { until } if now < until || !is_due => return,
            _ if now >= self.sounding.fails_at() => return self.sounding = Sounding::failed(now),
            Sounding::Listening { .. } => return,
            _ if !is_wanted => return self.sounding = Sounding::failed(now),
            _ => {}
        }
        let flowing = self.open.values().filter(|it| now < it.holds_room_until(&out.budget));
        let owed: usize = flowing.map(Call::owed).sum();
        let begun = self.open.iter().filter(|(_, it)| it.unasked() > 0);
        let mut begun: BTreeMap<_, _> =
            begun.filter_map(|(id, it)| Some((it.peer?, *id))).collect();
        if !self.sounding.pauses_calls() {
            // A line that has just proved thin has a long queue, which urgent calls must not wait for.
            if begun.len() < 2 || owed > 2 * whole_room(&out.budget) {
                return;
            }
            self.sounding = Sounding::Draining { since: now };
        }
        if owed == 0 {
            begun.retain(|peer, _| self.to(*peer).all(|call| call.owed() == 0));
            begun.values().for_each(|id| self.ask_for_more(out, *id, 1));
            self.sounding = Sounding::listening(now, begun.into_keys().collect());
        }
    }

    /// Sends the question if there is room, and the callee would not refuse it as one too many.
    pub(super) fn send(&mut self, out: &mut Outbox, id: u64, room: usize) {
        let Some(peer) = self.peer_of(id) else { return };
        let reserved = if self[id].is_prompt() { 0 } else { PROMPT_CALL_PLACES };
        let taken = self.to(peer).filter(|call| call.takes_place()).count();
        let has_place = taken + reserved < OPEN_CALLS as usize;
        // No question passes an earlier one that is held back.
        let earlier = self.order.iter().take_while(|other| **other != id).chain([&id]);
        let mut earlier = earlier.map(|id| &self[*id]).filter(|call| call.peer == Some(peer));
        let is_held = earlier.any(|call| call.held_until() > Some(out.now));
        let ahead = self.to(peer).map(Call::owed).sum();
        let Some(call) = self.open.get_mut(&id) else { return };
        if room == 0 {
            // The host may end an idle visit meanwhile, and that must not fail the call.
            call.peer = None;
            return call.stop_clock(out.now);
        }
        if has_place
            && !is_held
            && let Stage::Unsent { question, .. } = std::mem::replace(&mut call.stage, Stage::Sent)
        {
            // An answer that is somewhat longer than the guess needs no second round trip.
            let window = room.min(call.terms.bytes.saturating_mul(2).max(PROMPT_CALL_WINDOW));
            call.allow(out.now, window, ahead);
            let (service, window) = (call.service, Some(window.min(MAX_MESSAGE_BYTES) as u32));
            out.send(peer, Message::Ask { call: id, service, body: question, window });
        }
    }

    pub(super) fn ask_for_more(&mut self, out: &mut Outbox, id: u64, room: usize) {
        let Some(peer) = self.peer_of(id).filter(|_| room > 0) else { return };
        let ahead = self.to(peer).map(Call::owed).sum::<usize>() - self[id].owed();
        let Some(call) = self.open.get_mut(&id) else { return };
        let up_to = call.allowed + room.min(call.wanted(out.now, &out.budget));
        call.allow(out.now, up_to, ahead);
        out.send(peer, Message::More { call: id, up_to: up_to as u32 });
        self.report_debt(out, peer);
    }

    /// The budget hears of a call only once its answer has begun, since the time that a callee takes to find the
    /// answer says nothing about the line.
    fn report_debt(&self, out: &mut Outbox, peer: PeerId) {
        let owed = self.to(peer).filter(|call| call.length().is_some()).map(Call::owed).sum();
        out.budget.owe(peer, Class::Calls, owed, out.now);
    }

    fn on_delivery(&mut self, out: &mut Outbox, peer: PeerId, id: u64, bytes: usize) {
        out.budget.on_delivery(out.now, peer, Class::Calls, bytes);
        self.sounding.on_delivery(out.now, &mut out.budget, peer);
        for (_, other) in
            self.open.iter_mut().filter(|(it, call)| **it != id && call.peer == Some(peer))
        {
            other.on_others_bytes(out.now, &out.budget, bytes);
        }
        // An answer shows that a round trip has passed, and with it the first requests for blocks.
        self.open.values_mut().for_each(Call::release);
        self.alarm.ring();
    }

    /// Returns the call's service, if this peer owed it.
    pub(super) fn on_answer(
        &mut self,
        out: &mut Outbox,
        peer: PeerId,
        id: u64,
        body: Option<Bytes>,
    ) -> Option<Service> {
        let service = self.open.get(&id).filter(|call| call.peer == Some(peer))?.service;
        self.on_delivery(out, peer, id, body.as_ref().map_or(0, Bytes::len));
        self.end(out, id, body);
        Some(service)
    }

    /// Returns the call's service, if the part has ended it.
    pub(super) fn on_part(
        &mut self,
        out: &mut Outbox,
        peer: PeerId,
        id: u64,
        place: (usize, usize),
        bytes: &[u8],
    ) -> Option<Service> {
        let held: usize = self.to(peer).map(Call::received).sum();
        let call = self.open.get_mut(&id).filter(|call| call.peer == Some(peer))?;
        let service = call.service;
        // An honest host holds no more than this for one caller.
        let is_taken = held + bytes.len() <= 2 * MAX_MESSAGE_BYTES
            && call.on_part(out.now, &out.budget, place, bytes);
        if !is_taken {
            self.abandon(out, id);
            return Some(service);
        }
        if let Some(wait) = call.take_wait(out.now) {
            let is_long = 3 * wait > 2 * out.budget.calls_time();
            self.long_waits = if is_long { self.long_waits + 1 } else { 0 };
        }
        let whole = call.take_whole();
        self.on_delivery(out, peer, id, bytes.len());
        match whole {
            Some(body) => self.end(out, id, Some(body)),
            None => self.report_debt(out, peer),
        }
        (!self.open.contains_key(&id)).then_some(service)
    }

    pub fn withdraw(&mut self, out: &mut Outbox, id: u64) {
        let Some(call) = self.open.get_mut(&id) else { return };
        let stage = std::mem::replace(&mut call.stage, Stage::Withdrawn);
        if let (Stage::Sent | Stage::Receiving { .. }, Some(peer)) = (&stage, call.peer) {
            out.send(peer, Message::Withdraw { call: id });
        }
        if !matches!(stage, Stage::Sent | Stage::Withdrawn) {
            self.end(out, id, None);
        }
    }

    /// Fails a call, and stops a callee that has had the question.
    fn abandon(&mut self, out: &mut Outbox, id: u64) {
        let is_asked = |call: &Call| matches!(call.stage, Stage::Sent | Stage::Receiving { .. });
        if let Some(peer) = self.peer_of(id).filter(|_| is_asked(&self[id])) {
            out.send(peer, Message::Withdraw { call: id });
        }
        self.end(out, id, None);
    }

    pub(super) fn end(&mut self, out: &mut Outbox, id: u64, body: Option<Bytes>) {
        let Some(call) = self.open.remove(&id) else { return };
        self.order.retain(|other| *other != id);
        call.peer.into_iter().for_each(|peer| self.report_debt(out, peer));
        if let Some(lead) = self.lead.as_mut().filter(|_| call.outruns_replay()) {
            let bytes = body.as_ref().map_or(0, |piece| piece.len().min(call.terms.bytes));
            lead.on_piece(out.now, &out.budget, bytes);
            // That is renewed if another call is open, or follows at once.
            let until = lead.holds_until(out.now, &out.budget);
            out.budget.hold_history(until.min(out.now + SNAPSHOT_CALL_GAP));
        }
        if !matches!(call.stage, Stage::Withdrawn) {
            out.event(Event::Answered { call: id, body });
        }
        self.alarm.ring();
    }

    fn ids(&self, matches: impl Fn(&Call) -> bool) -> Vec<u64> {
        self.open.iter().filter(|(_, call)| matches(call)).map(|(id, _)| *id).collect()
    }

    pub(super) fn fail(&mut self, out: &mut Outbox, matches: impl Fn(&Call) -> bool) {
        self.ids(matches).into_iter().for_each(|id| self.abandon(out, id));
    }

    pub fn on_closed(&mut self, out: &mut Outbox, peer: PeerId) {
        let lost = self.ids(|call| call.peer == Some(peer) || call.to == Callee::Peer(peer));
        lost.into_iter().for_each(|id| self.end(out, id, None));
    }

    /// Reports the calls that are late, fails those whose time is up, and returns the peers that owed those.
    pub(super) fn expire(&mut self, out: &mut Outbox) -> Vec<PeerId> {
        let mut silent = Vec::new();
        for id in self.ids(|call| call.fails_at(&out.budget) <= out.now) {
            silent.extend(self.peer_of(id).filter(|peer| !silent.contains(peer)));
            self.abandon(out, id);
        }
        for (&id, call) in &mut self.open {
            if call.may_be_reported_late() && call.late_at(&out.budget) <= out.now {
                call.is_reported_late = true;
                out.event(Event::Late { call: id });
            }
        }
        silent
    }

    pub(super) fn hold_replay(&mut self, out: &mut Outbox) {
        if self.open.values().any(Call::outruns_replay) {
            let lead = self.lead.get_or_insert(Lead::new(out.now));
            out.budget.hold_history(lead.holds_until(out.now, &out.budget));
        }
    }

    pub(super) fn set_alarm(&mut self, out: &Outbox) {
        let times = self.open.values().flat_map(|call| {
            let held_until = call.held_until().unwrap_or(Duration::MAX);
            [
                call.holds_room_until(&out.budget),
                call.late_at(&out.budget),
                call.fails_at(&out.budget),
                held_until,
            ]
        });
        let room_at = out.budget.room_at(out.now, Class::Calls);
        self.alarm = Alarm::silent();
        let times = times.chain([room_at, self.sounding.fails_at()]);
        times.filter(|at| *at > out.now).for_each(|at| self.alarm.set(at));
    }
}

/// What the calls of one urgency may be owed together.
fn whole_room(budget: &Budget) -> usize {
    let carried = (budget.rate() as f64 * budget.calls_time().as_secs_f64()) as usize;
    carried.max(CALLS_AT_ONCE * LEAST_CALL_WINDOW)
}
