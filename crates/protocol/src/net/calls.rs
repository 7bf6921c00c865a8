//! Carries calls and one-way messages for the services above the protocol.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use kestrel_poll::ProviderSet;

use super::dialler::{self, Gate, Priority};
use super::peer::{Errand, Phase};
use super::peers::Peers;
use super::uplink::with_framing;
use crate::limits::{CALL_TIMEOUT, MAX_MESSAGE_BYTES, OPEN_CALLS, PREVIEW_LINGER, SLOWEST_LINE};
use crate::outbox::Outbox;
use crate::{Callee, Event, Machine, Message, PeerId, ProviderId, Service, Target, Terms};

/// The longest body, leaving room for the fields round it.
const MAX_BODY_BYTES: usize = MAX_MESSAGE_BYTES - 64;
/// A question of this length fills a packet.
const LARGE_BODY_BYTES: usize = 1_200;

struct Call {
    peer: PeerId,
    service: Service,
    deadline: Duration,
    /// The question, until its connection is up and the peer has room for it.
    unsent: Option<Message>,
    /// The question waits until then, to leave the uplink to others.
    held_until: Option<Duration>,
}

/// A call to a provider that the gate has yet to let the node dial. Its time has not begun.
struct HeldCall {
    call: u64,
    provider: ProviderId,
    service: Service,
    body: Bytes,
}

#[derive(Default)]
pub(crate) struct Calls {
    open: BTreeMap<u64, Call>,
    /// Oldest first.
    held: Vec<HeldCall>,
    /// The calls that their services still want, and when each will be late.
    wanted: BTreeMap<u64, Duration>,
}

impl Calls {
    pub fn is_calling(&self, peer: PeerId) -> bool {
        self.open.values().any(|call| call.peer == peer)
    }

    fn open(&mut self, now: Duration, call: u64, peer: PeerId, service: Service, body: Bytes) {
        let (deadline, unsent) = (now + CALL_TIMEOUT, Some(Message::Ask { call, service, body }));
        self.open.insert(call, Call { peer, service, deadline, unsent, held_until: None });
    }

    /// Holds a question back, so that those which are held together fill no uplink. A wallet sends its
    /// lookup to every provider at once, and requests for blocks would queue behind all the copies.
    fn pace(&mut self, now: Duration, call: u64, bytes: usize) {
        let after = self.open.values().filter_map(|call| call.held_until).max().unwrap_or(now);
        let takes = Duration::from_micros(bytes as u64 * 1_000_000 / SLOWEST_LINE);
        self.open.entry(call).and_modify(|call| call.held_until = Some(after + takes));
    }

    /// Questions follow the `Hello` without waiting for the `Welcome`, which saves a round trip. Those
    /// that the peer would refuse as too many wait until it has answered an earlier one.
    pub fn send(&mut self, out: &mut Outbox, peer: PeerId) {
        let sent = self.open.values().filter(|call| call.peer == peer && call.unsent.is_none());
        let room = (OPEN_CALLS as usize).saturating_sub(sent.count());
        let calls = self.open.values_mut().filter(|call| call.peer == peer);
        let calls = calls.take_while(|call| call.held_until.is_none());
        calls.filter_map(|call| call.unsent.take()).take(room).for_each(|it| out.send(peer, it));
    }

    /// Ends the call, and returns its service if this peer owed it.
    fn end(&mut self, peer: PeerId, call: u64) -> Option<Service> {
        Some(self.open.extract_if(call..=call, |_, open| open.peer == peer).next()?.1.service)
    }

    /// An answer shows that a round trip has passed, and with it the first requests for blocks.
    fn release(&mut self, now: Duration) {
        self.open.values_mut().flat_map(|call| &mut call.held_until).for_each(|until| *until = now);
    }

    /// A question that has been sent keeps its place at the peer until that has answered.
    pub fn withdraw(&mut self, call: u64) {
        self.wanted.remove(&call);
        self.held.retain(|held| held.call != call);
        self.open.retain(|id, open| *id != call || open.unsent.is_none());
    }

    /// Its calls fail in this turn.
    pub fn on_closed(&mut self, peer: PeerId) {
        let lost = self.open.values_mut().filter(|call| call.peer == peer);
        lost.for_each(|call| call.deadline = Duration::ZERO);
    }

    /// Whether a call waits for the gate.
    pub fn has_held(&self) -> bool {
        !self.held.is_empty()
    }

    /// When to call [`Calls::run`].
    pub fn deadline(&self) -> Duration {
        self.open
            .values()
            .flat_map(|call| call.held_until.into_iter().chain([call.deadline]))
            .chain(self.wanted.values().copied())
            .min()
            .unwrap_or(Duration::MAX)
    }

    /// Fails the calls whose time is up, and sends the questions that are no longer held.
    pub fn run(&mut self, out: &mut Outbox, peers: &Peers, gate: &mut Gate) {
        let now = out.now;
        let (mut freed, mut silent) = (Vec::new(), ProviderSet::default());
        for (call, open) in self.open.extract_if(.., |_, open| open.deadline <= now) {
            conclude(&mut self.wanted, out, call, None);
            freed.extend(open.unsent.is_none().then_some(open.peer));
            let visit = peers.get(&open.peer).filter(|peer| peer.phase == Phase::Visitor);
            visit.and_then(|peer| peer.provider()).into_iter().for_each(|it| silent.insert(it));
        }
        for (&call, late_at) in self.wanted.iter_mut().filter(|(_, late_at)| **late_at <= now) {
            *late_at = Duration::MAX;
            out.event(Event::Late { call });
        }
        silent.iter().for_each(|provider| gate.on_call_timed_out(now, provider));
        for open in self.open.values_mut() {
            freed.extend(open.held_until.take_if(|until| *until <= now).map(|_| open.peer));
        }
        freed.retain(|peer| peers.get(peer).is_some_and(|peer| peer.phase != Phase::Dialling));
        freed.into_iter().for_each(|peer| self.send(out, peer));
    }
}

fn conclude(
    wanted: &mut BTreeMap<u64, Duration>,
    out: &mut Outbox,
    call: u64,
    body: Option<Bytes>,
) {
    if wanted.remove(&call).is_some() {
        out.event(Event::Answered { call, body });
    }
}

impl Machine {
    pub(crate) fn ask(
        &mut self,
        call: u64,
        to: Callee,
        service: Service,
        body: Bytes,
        terms: Terms,
    ) {
        let takes = Duration::from_micros(terms.bytes as u64 * 1_000_000 / SLOWEST_LINE);
        self.calls.wanted.insert(call, terms.patience.saturating_add(self.out.now + takes));
        let peer = match to {
            _ if body.len() > MAX_BODY_BYTES => None,
            Callee::Peer(peer) => Some(peer).filter(|peer| self.peers.contains(peer)),
            Callee::Provider(provider) if self.check.roster.ids().contains(&provider) => {
                self.calls.held.push(HeldCall { call, provider, service, body });
                return self.connect_calls();
            }
            Callee::Provider(_) => None,
            Callee::Relay(address) => self.connection_to(Target::Relay(address)),
        };
        self.begin_call(call, peer, service, body);
    }

    fn begin_call(&mut self, call: u64, peer: Option<PeerId>, service: Service, body: Bytes) {
        let Some(peer) = peer else {
            return conclude(&mut self.calls.wanted, &mut self.out, call, None);
        };
        let bytes = body.len();
        self.calls.open(self.out.now, call, peer, service, body);
        if bytes >= LARGE_BODY_BYTES && self.is_a_little_behind() {
            self.calls.pace(self.out.now, call, bytes);
        }
        if self.peers[&peer].phase != Phase::Dialling {
            self.calls.send(&mut self.out, peer);
        }
    }

    /// Begins the calls to providers that have a connection or may be dialled. A provider that is heard
    /// must not seem to ignore a question that it never got, so a call to that one waits for the gate.
    pub(super) fn connect_calls(&mut self) {
        for held in std::mem::take(&mut self.calls.held) {
            match self.connection_to(Target::Provider(held.provider)) {
                None if self.check.roster[held.provider].is_heard(self.out.now) => {
                    self.calls.held.push(held)
                }
                peer => self.begin_call(held.call, peer, held.service, held.body),
            }
        }
    }

    /// Calls that wait for a roll call ride on its dials.
    pub(super) fn held_calls_deadline(&self) -> Duration {
        let providers = self.calls.held.iter().map(|held| held.provider);
        let free = providers.filter(|it| !self.dialler.held_roll_call().contains(*it));
        let opens = free.map(|it| self.dialler.gate.opens_at(it, self.priority_of_calls(it)));
        opens.min().unwrap_or(Duration::MAX)
    }

    /// The places that the callers named mean nothing under a new roster.
    pub(super) fn fail_calls_to_providers(&mut self) {
        let providers = self.peers.chosen().filter(|(_, peer)| peer.provider().is_some());
        providers.for_each(|(id, _)| self.calls.on_closed(id));
        for HeldCall { call, .. } in self.calls.held.drain(..) {
            conclude(&mut self.calls.wanted, &mut self.out, call, None);
        }
    }

    fn priority_of_calls(&self, provider: ProviderId) -> Priority {
        let is_heard = dialler::is_heard(&self.check.roster, self.out.now, provider);
        if is_heard { Priority::Routine } else { Priority::Spare }
    }

    /// A connection for calls: one that exists, or a new visit.
    pub(super) fn connection_to(&mut self, target: Target) -> Option<PeerId> {
        let open = self.peers.chosen().filter(|(_, peer)| peer.dialled == Some(target));
        let open = open.filter(|(_, peer)| peer.errand != Errand::LineTest);
        let open = open.max_by_key(|(_, peer)| peer.is_member()).map(|(id, _)| id);
        open.or_else(|| match target {
            Target::Provider(provider) if self.check.roster.ids().contains(&provider) => {
                let ticket = self.pass_gate(provider, self.priority_of_calls(provider))?;
                Some(self.visit_provider(ticket, Errand::Call))
            }
            Target::Relay(address) if self.dialler.book.may_dial(address) => {
                Some(self.visit(target, Errand::Call))
            }
            _ => None,
        })
    }

    pub(crate) fn on_answer(&mut self, peer: PeerId, call: u64, body: Option<Bytes>) {
        if let Some(service) = self.calls.end(peer, call) {
            self.calls.release(self.out.now);
            self.calls.send(&mut self.out, peer);
            self.linger(peer);
            // An order that follows its preview then needs no second handshake.
            if service == Service::Market
                && self.peers.get(&peer).is_some_and(|it| it.provider().is_some())
            {
                self.linger_for(peer, PREVIEW_LINGER);
            }
            conclude(&mut self.calls.wanted, &mut self.out, call, body);
        }
    }

    pub(crate) fn on_ask(&mut self, id: PeerId, call: u64, service: Service, body: Bytes) {
        self.count_inflow(with_framing(body.len()));
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let (origin, is_member) = (peer.origin, peer.is_member());
        if service == Service::Wallet {
            self.door.on_question(id, body.len());
        }
        if peer.open_calls.len() == OPEN_CALLS as usize || self.uploads.is_backlogged(id) {
            return self.out.send(id, Message::Answer { call, body: None });
        }
        self.peers.update(id, |peer| peer.open_calls.push((call, service)));
        self.out.event(Event::Asked { peer: id, origin, is_member, call, service, body });
    }

    pub(crate) fn answer(&mut self, id: PeerId, call: u64, body: Option<Bytes>) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let place = peer.open_calls.iter().position(|(open, _)| *open == call);
        let service = place.map(|place| peer.open_calls.swap_remove(place).1);
        let body = body.filter(|body| body.len() <= MAX_BODY_BYTES);
        let answer = Message::Answer { call, body };
        match service {
            // A new block's table is such an answer, and the wallet is not ready without it.
            Some(Service::Wallet) => {
                self.door.on_answer(id, answer.wire_len());
                self.serve(|it, cx| it.send_urgent_reply(cx, id, answer));
            }
            _ => self.send_reply(id, answer),
        }
    }

    pub(crate) fn tell(&mut self, id: PeerId, service: Service, body: Bytes) {
        if body.len() <= MAX_BODY_BYTES && self.peers.get(&id).is_some_and(|peer| peer.is_greeted())
        {
            self.send_reply(id, Message::Tell { service, body });
        }
    }
}
