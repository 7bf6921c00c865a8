//! Whom a node dials: every provider for a moment, a few relays for good, and a provider again
//! whenever the relays fail it.
//!
//! The dialler compares the connections that the node has with those that it needs, after every
//! turn. So nothing has to tell it that a connection has ended or that a block is overdue.

mod book;
mod gate;
mod holders;
mod introductions;
mod outage;
mod providers;
mod relays;
mod rescue;
mod turn;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use kestrel_chain::{Chain, Work};
use kestrel_poll::{ProviderSet, Turns};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

pub(crate) use self::book::AddressBook;
pub(crate) use self::gate::{Gate, Outcome, Priority, Ticket};
use self::holders::HolderSearch;
pub(crate) use self::holders::{Need, Urgency};
use self::introductions::Introductions;
pub(crate) use self::introductions::Lineage;
use self::outage::OutageWatch;
use self::providers::{Anchoring, ProviderVisits};
pub(crate) use self::providers::{is_heard, seems_down};
use self::relays::RelaySearch;
use self::rescue::Rescue;
use self::turn::TurnKeeper;
use super::call_counts::CallCounter;
use super::download::Scheduler;
use super::peer::{Errand, Kind, Peer};
use super::peers::Peers;
use super::sendings::{Purpose, Sendings, Way};
use crate::check::roster::Roster;
use crate::check::watch::Watch;
use crate::limits::{FIRST_RETRY, HOST_KEPT_FOR, NEEDY_BELOW, SLOW_DIAL, TURNS_PER_DIAL};
use crate::outbox::Outbox;
use crate::timing::{Alarm, Backoff, Lateness};
use crate::{Claim, CloseReason, Contact, PeerId, ProviderId, Reach, Target};

/// What the dialler reads of the rest of the machine.
pub(crate) struct View<'a> {
    pub now: Duration,
    pub lateness: Lateness,
    pub handshake_time: Duration,
    pub turns: Turns,
    pub peers: &'a Peers,
    pub sendings: &'a Sendings,
    /// The cross-check needs connections to the providers, to see when the line drops.
    pub keeps_visits: bool,
    pub roster: &'a Roster,
    /// The providers that say that callers are filling their downlinks.
    pub busy: ProviderSet,
    pub target: &'a Chain,
    pub downloads: &'a Scheduler,
    pub takes_proofs: bool,
    pub reach: Reach,
    pub needs: Needs,
}

#[derive(Clone, Copy)]
pub(crate) enum Needs {
    Provider { id: ProviderId, has_source: bool },
    Lite(Progress),
}

/// How a lite node's downloads stand.
#[derive(Clone, Copy)]
pub(crate) struct Progress {
    pub relays: bool,
    /// It lacks history, and not just the newest few blocks.
    pub is_far_behind: bool,
    /// Since when it has waited in vain for a block, or for any provider to sign it.
    pub stuck_since: Option<Duration>,
    /// That has lasted so long that blamed providers are asked too.
    pub is_starved: bool,
    /// The old spans for which it wants suppliers.
    pub history: [Option<Need>; 2],
    /// Bytes are waiting for its own processor, which is no fault of its peers.
    pub is_checking: bool,
    pub line_full_until: Duration,
    pub is_line_slow: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Action {
    /// Dials any host but a provider.
    Dial(Target, Errand),
    Visit(Ticket, Errand),
    /// Makes a [sending](super::sendings). Visits to those `dialled` come with it.
    Ask {
        purpose: Purpose,
        asked: ProviderSet,
        dialled: ProviderSet,
        calls_roll: bool,
    },
    /// The node's own outage is over, so providers are no longer expected to be silent.
    ForgetSilence,
    /// Dials a relay that has opened its router, to join it.
    DialPunched(Target, Lineage),
    Close(PeerId),
    AskForIntroduction(PeerId),
    AskForPeers(PeerId),
    /// The node's own line is down, so this time must not count against any provider.
    ReportOutage,
}

/// What one step of the dialler has decided, and when it wants to run again.
struct Plan<'a> {
    actions: &'a mut VecDeque<Action>,
    gate: &'a mut Gate,
    turn: &'a mut TurnKeeper,
    alarm: &'a mut Alarm,
    rng: &'a mut ChaCha8Rng,
}

impl View<'_> {
    /// After this time a dial no longer holds a place. Where all are slow, more of them would be slower still.
    fn slow_dial(&self) -> Duration {
        self.lateness.stretch(SLOW_DIAL, TURNS_PER_DIAL).max(2 * self.handshake_time)
    }

    /// Providers stay connected to each other.
    fn asks_by_datagram(&self) -> bool {
        self.sendings.has_udp && matches!(self.needs, Needs::Lite(_))
    }

    /// Whether a nonce to this provider takes a dial at once.
    fn needs_dial(&self, provider: ProviderId) -> bool {
        !self.asks_by_datagram() || self.keeps_visits || self.sendings.needs_dial(provider)
    }

    /// Whether a datagram may well reach this provider, if it is up.
    fn may_probe(&self, provider: ProviderId) -> bool {
        self.asks_by_datagram()
            && self.sendings.do_work()
            && self.sendings.way(provider) != Some(Way::Visit)
    }

    /// Whether the providers' answers, with their referrals, may be just about to come.
    fn is_arriving(&self, plan: &mut Plan) -> bool {
        self.sendings
            .arriving_since()
            .is_some_and(|at| !plan.alarm.reached(self.now, at + SLOW_DIAL))
    }
}

impl Plan<'_> {
    fn dial(&mut self, target: Target, errand: Errand) {
        self.actions.push_back(Action::Dial(target, errand));
    }

    /// Whether the gate would let such a dial out. If not, the dialler runs again when it would.
    fn may_visit(&mut self, now: Duration, provider: ProviderId, priority: Priority) -> bool {
        self.alarm.reached(now, self.gate.opens_at(provider, priority))
    }

    /// Whether the node may now ask a provider for what relays owe it. If not, the dialler runs again when it may.
    fn has_turn(&mut self, view: &View) -> bool {
        self.turn.has_turn(view.now, view.turns, self.alarm)
    }

    /// Returns whether the gate has let the dial out.
    fn visit(
        &mut self,
        now: Duration,
        provider: ProviderId,
        errand: Errand,
        priority: Priority,
    ) -> bool {
        let is_open = self.may_visit(now, provider, priority);
        let ticket = self.gate.pass(now, provider, priority);
        self.actions.extend(ticket.map(|ticket| Action::Visit(ticket, errand)));
        is_open
    }

    fn is_empty(&self) -> bool {
        self.actions.is_empty()
    }
}

pub(crate) struct Dialler {
    pub book: AddressBook,
    pub gate: Gate,
    pub counter: CallCounter,
    turn: TurnKeeper,
    providers: ProviderVisits,
    outage: OutageWatch,
    introductions: Introductions,
    relays: RelaySearch,
    holders: HolderSearch,
    rescue: Rescue,
    source: Backoff,
    actions: VecDeque<Action>,
    alarm: Alarm,
}

impl Dialler {
    pub fn new(out: &mut Outbox, providers: usize, private_addresses: bool, work: Work) -> Self {
        let (rng, now) = (&mut out.rng, out.now);
        Self {
            book: AddressBook::new(private_addresses),
            gate: Gate::new(providers, work),
            counter: CallCounter::default(),
            turn: TurnKeeper::new(now, rng.clone().random()),
            providers: ProviderVisits::new(rng, providers),
            outage: OutageWatch::default(),
            introductions: Introductions::default(),
            relays: RelaySearch::default(),
            holders: HolderSearch::default(),
            rescue: Rescue::new(rng),
            source: Backoff::default(),
            actions: VecDeque::new(),
            alarm: Alarm::default(),
        }
    }

    /// The next thing to do. It must be done before the next poll, since each step reads the
    /// connections that the steps before it have made.
    pub fn poll(&mut self, view: &View, rng: &mut ChaCha8Rng) -> Option<Action> {
        if self.actions.is_empty() {
            self.alarm = Alarm::silent();
            self.plan(view, rng);
        }
        if self.actions.is_empty() {
            self.turn.rest(view.now);
        }
        self.actions.pop_front()
    }

    fn plan(&mut self, view: &View, rng: &mut ChaCha8Rng) {
        let Self {
            book,
            gate,
            turn,
            providers,
            outage,
            introductions,
            relays,
            holders,
            rescue,
            source,
            actions,
            alarm,
            counter: _,
        } = self;
        let plan = &mut Plan { actions, gate, turn, alarm, rng };
        providers.plan(view, plan);
        match view.needs {
            Needs::Provider { has_source, .. } => {
                if !has_source && plan.alarm.reached(view.now, source.next) {
                    source.attempt(view.now, plan.rng, FIRST_RETRY);
                    plan.dial(Target::Source, Errand::Join);
                }
            }
            Needs::Lite(progress) => {
                if plan.is_empty() {
                    outage.plan(view, plan, providers);
                }
                if plan.is_empty() {
                    relays.release_dialable(view, progress, plan);
                }
                let expected = plan.is_empty().then(|| introductions.plan(view, plan, book));
                if let Some(expected) = expected.filter(|_| plan.is_empty()) {
                    relays.plan(view, expected, plan, book, providers);
                }
                if plan.is_empty() {
                    holders.plan(view, progress.history, plan, book, providers);
                }
                if plan.is_empty() {
                    rescue.plan(view, progress, plan, book, providers);
                }
            }
        }
    }

    /// `window` is the time over which the fleet spreads a poll.
    pub fn turns(&self, window: Duration, lateness: Lateness) -> Turns {
        self.turn.turns(window, lateness)
    }

    /// When to poll again, if nothing else happens first.
    pub fn deadline(&self) -> Duration {
        self.alarm.at()
    }

    /// If the node may ask for a place over a relay's usual cap, how many relays it has or has asked
    /// for in that way.
    pub fn neediness(&self, peers: &Peers) -> Option<u8> {
        let relays = if self.relays.lacks_host(peers) { 0 } else { peers.outbound(Kind::Relay) };
        let is_pending =
            |peer: &Peer| peer.was_needy && peer.is_joining_relay() && !peer.is_greeted();
        let pending = peers.chosen().filter(|(_, peer)| is_pending(peer)).count();
        (self.relays.was_turned_away && relays < NEEDY_BELOW)
            .then(|| (relays + pending).min(NEEDY_BELOW - 1) as u8)
    }

    pub fn on_udp_fails(&mut self, fails: bool) {
        self.introductions.does_udp_fail = fails;
    }

    pub fn on_introduction(&mut self, introducer: PeerId, contact: Option<Contact>) {
        self.introductions.on_answer(introducer, contact);
    }

    /// A host that this node dialled has become a lasting peer.
    pub fn on_joined(&mut self, peer: &Peer) {
        self.introductions.on_joined(peer);
    }

    /// Whether the node has quotes, and no peer through which every taker can reach it.
    pub fn lacks_host(&self, peers: &Peers) -> bool {
        self.relays.lacks_host(peers)
    }

    pub fn want_host(&mut self, now: Duration) {
        self.relays.host_until = Some(now + HOST_KEPT_FOR);
    }

    /// The cross-check wants this provider's answer to a new nonce.
    pub fn ask(&mut self, provider: ProviderId) {
        self.providers.ask(provider);
    }

    /// The same for a roll call, whose dials all leave at one instant.
    pub fn ask_anew(&mut self, provider: ProviderId) {
        self.providers.ask_anew(provider);
    }

    /// The same, for answers that need not wait for the providers' full nodes.
    pub fn poll_block(&mut self, provider: ProviderId) {
        self.providers.poll_block(provider);
    }

    /// This provider has left a datagram unanswered, so a visit must ask it.
    pub fn stand_in(&mut self, provider: ProviderId, errand: Errand) {
        self.providers.want_visit(provider, errand, Priority::Question);
    }

    /// This provider's answer asks for a visit, or it has left a probe unanswered.
    pub fn follow_up(&mut self, provider: ProviderId, errand: Errand) {
        self.providers.want_visit(provider, errand, Priority::Routine);
    }

    /// The providers whose nonces the cross-check has asked for, and that have yet to be dialled.
    pub fn held_questions(&self) -> ProviderSet {
        self.providers.held_questions()
    }

    /// Those of them that a roll call waits to dial. No other dial may take what they save up.
    pub fn held_roll_call(&self) -> ProviderSet {
        self.providers.roll_call()
    }

    /// `former` has each provider's place in the last roster.
    pub fn change_roster(&mut self, now: Duration, former: &[Option<ProviderId>]) {
        self.gate.change_roster(former);
        self.providers.change_roster(now, former);
    }

    /// A provider with a free place asks this relay to take it.
    pub fn on_invitation(&mut self, provider: ProviderId) {
        self.providers.on_invitation(provider);
    }

    /// A statement has come unasked, and `watch` has yet to take it. If it needs a nonce, that goes within the `window`.
    pub fn on_relayed(&mut self, out: &mut Outbox, claim: &Claim, watch: &Watch, window: Duration) {
        self.providers.on_relayed(claim, watch, || Anchoring::draw(out, window));
    }

    /// A lost probe needs no dial, since its provider has been heard.
    pub fn spare_follow_up(&mut self, now: Duration, provider: ProviderId) {
        self.providers.cut_rest(now, provider);
    }

    /// A provider has answered a nonce.
    pub fn on_answered(&mut self, now: Duration, claim: &Claim) {
        self.providers.on_answered(now, claim);
    }

    /// A provider has given what it was visited for.
    pub fn on_visit_served(&mut self, now: Duration, provider: ProviderId) {
        self.providers.on_served(now, provider);
    }

    /// This many providers should be visited, so that they call this node back.
    pub fn ask_to_be_called(&mut self, count: usize) {
        self.providers.wanted_calls = count;
    }

    /// A provider has named these relays on a visit that stands in for a datagram.
    pub fn on_late_referrals(&mut self, addresses: &[SocketAddr]) {
        self.rescue.on_referrals(addresses);
    }

    /// These relays may have blocks that the node's own peers do not give it.
    pub fn fetch_from(&mut self, addresses: &[SocketAddr]) {
        self.rescue.fetch_from(addresses);
    }

    /// A provider has named these relays as holders of a span that the node needs.
    pub fn on_holders(&mut self, need: Need, addresses: &[SocketAddr]) {
        self.holders.on_holders(need, addresses);
    }

    /// A piece of a block has come.
    pub fn on_progress(&mut self) {
        self.rescue.on_progress();
    }

    /// A connection that this node dialled for a lasting relay has not become one.
    pub fn on_turned_away(&mut self, peer: &Peer) {
        self.relays.was_turned_away |= peer.is_joining_relay() && peer.lineage.is_none();
    }

    pub fn on_closed(&mut self, now: Duration, id: PeerId, peer: &Peer, reason: CloseReason) {
        self.outage.on_closed(now, peer, reason);
        self.introductions.on_closed(id);
        // The relay is still where it was, so no provider need name it again.
        if reason == CloseReason::Local && peer.is_member() && peer.kind == Kind::Relay {
            self.book.learn(peer.dialable_at().as_slice());
        }
        if !peer.is_greeted() {
            self.on_turned_away(peer);
        }
    }

    pub fn on_wake(&mut self, now: Duration, is_stall: bool) {
        match is_stall {
            true => self.gate.on_stall(),
            false => self.turn.on_arrival(now),
        }
        self.counter.on_wake();
        self.outage.on_wake(now);
        self.providers.on_wake();
        self.relays.on_wake();
        self.rescue.on_wake();
    }
}
