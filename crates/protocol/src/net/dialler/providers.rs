//! When a node sends a provider a nonce: at each start, and whenever relays don't pass its word on. The nonce goes
//! in a [datagram](crate::net::sendings), and on a visit where that may not do.
//!
//! Every try lengthens one back-off for its provider, so the longer a provider sheds a fleet, the less the
//! fleet asks of it. The cross-check's questions and the probes of an [outage](super::outage) wait only for
//! the [gate](super::gate).

use std::cmp::Reverse;
use std::time::Duration;

use kestrel_chain::Chain;
use kestrel_poll::ProviderSet;
use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};

use super::{Action, Needs, Plan, Priority, View};
use crate::check::roster::Roster;
use crate::check::watch::Watch;
use crate::limits::{
    ANCHOR_WINDOW, ANSWER_TAKES, ASK_DIRECTLY, ASK_FOR_HEADER, ASK_JITTER, BUSY_PROBE_LEAD,
    DOWN_RETRY, FIRST_RETRY, KEPT_PROVIDERS, LATE_AFTER, LEAST_PROBE_GAP, LONGEST_RETRY, NEW_FOR,
    OUT_OF_TOUCH, SENDING_BURST, SENDING_INTERVAL, SLOW_DIAL,
};
use crate::net::peer::{Errand, Kind, Peer};
use crate::net::sendings::{Purpose, Way};
use crate::outbox::Outbox;
use crate::timing::{Allowance, Backoff};
use crate::{Claim, PeerId, ProviderId};

/// Why a provider is to be visited, least urgent first. Only an invitation lapses if the gate is shut.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Summons {
    Invited,
    Asked,
    /// This and the rest make up a roll call.
    Polled,
    AskedAnew,
    Starting,
}

#[derive(Clone)]
struct Visits {
    summons: Option<Summons>,
    /// A visit that a datagram has made necessary, by its answer or for lack of one.
    wanted: Option<(Errand, Priority)>,
    backoff: Backoff,
    /// The last of its boots that the node has anchored, or has planned to.
    boot: Option<u32>,
    anchoring: Option<Anchoring>,
    /// When it was last visited in one of the node's turns. Those are too few to spend two on one provider.
    turn_at: Duration,
}

/// When to send the nonce that a provider's new boot needs. A whole fleet learns of a restart at once.
#[derive(Clone, Copy)]
pub(super) struct Anchoring {
    since: Duration,
    window: Duration,
    /// The node's place in that, from 0 to 1.
    place: f64,
}

impl Anchoring {
    pub fn draw(out: &mut Outbox, poll_window: Duration) -> Self {
        let window = poll_window.clamp(*ANCHOR_WINDOW.start(), *ANCHOR_WINDOW.end());
        Self { since: out.now, window, place: out.rng.random() }
    }

    /// The window shrinks to end before the node is unsynced for want of any provider's word. It is sized for half
    /// of what a provider can answer, so it can shrink by no more than that.
    fn due(self, roster: &Roster) -> Duration {
        let ends = roster.last_vouched().map(|at| at + OUT_OF_TOUCH - ANSWER_TAKES);
        let left = ends.unwrap_or_default().saturating_sub(self.since);
        let least = (self.window / 2).max(*ANCHOR_WINDOW.start());
        self.since + left.clamp(least, self.window).mul_f64(self.place)
    }
}

const AT_START: Visits = Visits {
    summons: Some(Summons::Starting),
    wanted: None,
    backoff: Backoff::NEW,
    boot: None,
    anchoring: None,
    turn_at: Duration::ZERO,
};

/// The providers of one sending, and those of them that are dialled too.
#[derive(Default)]
struct Asked {
    asked: ProviderSet,
    dialled: ProviderSet,
}

impl Asked {
    fn insert(&mut self, provider: ProviderId, is_dialled: bool) {
        self.asked.insert(provider);
        if is_dialled {
            self.dialled.insert(provider);
        }
    }
}

pub(super) struct ProviderVisits {
    providers: Vec<Visits>,
    sockets: Allowance,
    pub wanted_calls: usize,
    /// How long a provider may go unheard. It is drawn once, so that a fleet does not act in step.
    ask_delay: Duration,
    /// The provider that this node dials first. The first to answer is asked for the headers, and names
    /// the node's first relays, so a fleet that began with one provider would load and trust it alone.
    first: ProviderId,
}

fn connections<'a>(view: &View<'a>, provider: ProviderId) -> impl Iterator<Item = &'a Peer> {
    view.peers.chosen().map(|(_, peer)| peer).filter(move |peer| peer.provider() == Some(provider))
}

/// Whether its last heartbeat has come.
pub(crate) fn is_heard(roster: &Roster, now: Duration, provider: ProviderId) -> bool {
    roster[provider].heard.is_some_and(|heard| now < heard + ASK_DIRECTLY)
}

/// Whether it is silent while most are heard, which shows that the fault is not with the node's line.
pub(crate) fn seems_down(roster: &Roster, now: Duration, provider: ProviderId) -> bool {
    !is_heard(roster, now, provider)
        && roster.is_majority(roster.ids().filter(|&id| is_heard(roster, now, id)).count())
}

impl ProviderVisits {
    pub fn new(rng: &mut impl Rng, providers: usize) -> Self {
        let phase: f64 = rng.random();
        let ask_delay = ASK_DIRECTLY + ASK_JITTER.mul_f64(phase);
        let first = (phase * providers as f64) as ProviderId;
        Self {
            providers: vec![AT_START; providers],
            sockets: Allowance::default(),
            wanted_calls: 0,
            ask_delay,
            first,
        }
    }

    pub fn on_wake(&mut self) {
        self.providers.fill(AT_START);
    }

    /// Relays are about to bring every provider's word under its new place.
    pub fn change_roster(&mut self, now: Duration, former: &[Option<ProviderId>]) {
        let backoff = Backoff { next: now + LATE_AFTER, attempts: 0 };
        let visits = |place: &Option<ProviderId>| {
            let boot = place.and_then(|it| self.providers[usize::from(it)].boot);
            Visits { summons: None, backoff, boot, ..AT_START }
        };
        self.providers = former.iter().map(visits).collect();
        self.first = self.first.min(former.len() as ProviderId);
    }

    fn summoned(&self, least: Summons) -> ProviderSet {
        let summoned = (0..).zip(&self.providers).filter(|(_, it)| it.summons >= Some(least));
        summoned.map(|(provider, _)| provider).collect()
    }

    pub fn held_questions(&self) -> ProviderSet {
        let stands_in = |visits: &Visits| matches!(visits.wanted, Some((_, Priority::Question)));
        let undialled = (0..).zip(&self.providers).filter(|(_, visits)| stands_in(visits));
        self.summoned(Summons::Asked).with(undialled.map(|(provider, _)| provider).collect())
    }

    pub fn roll_call(&self) -> ProviderSet {
        self.summoned(Summons::Polled)
    }

    pub fn ask(&mut self, provider: ProviderId) {
        self.summon(provider, Summons::Asked);
    }

    pub fn ask_anew(&mut self, provider: ProviderId) {
        self.summon(provider, Summons::AskedAnew);
    }

    pub fn poll_block(&mut self, provider: ProviderId) {
        self.summon(provider, Summons::Polled);
    }

    pub fn want_visit(&mut self, provider: ProviderId, errand: Errand, priority: Priority) {
        let wanted = &mut self.providers[usize::from(provider)].wanted;
        if !matches!(wanted, Some((_, Priority::Question))) {
            *wanted = Some((errand, priority));
        }
    }

    pub fn on_invitation(&mut self, provider: ProviderId) {
        self.summon(provider, Summons::Invited);
    }

    fn summon(&mut self, provider: ProviderId, summons: Summons) {
        if let Some(visits) = self.providers.get_mut(usize::from(provider)) {
            visits.summons = visits.summons.max(Some(summons));
        }
    }

    /// A statement has come that answers no nonce of this node's.
    pub fn on_relayed(&mut self, claim: &Claim, watch: &Watch, draw: impl FnOnce() -> Anchoring) {
        let visits = &mut self.providers[usize::from(claim.provider)];
        let has_restarted = visits.boot.replace(claim.boot) != Some(claim.boot);
        // The one try for its boot may have failed, and each new tip may be the end of its noes.
        let has_moved = watch.latest.as_ref().is_some_and(|it| it.claim.block != claim.block);
        if has_restarted || has_moved && watch.needs_nonce(claim) {
            visits.anchoring.get_or_insert_with(draw);
        }
    }

    pub fn on_answered(&mut self, now: Duration, claim: &Claim) {
        let visits = &mut self.providers[usize::from(claim.provider)];
        (visits.boot, visits.anchoring) = (Some(claim.boot), None);
        self.on_served(now, claim.provider);
    }

    pub fn on_served(&mut self, now: Duration, provider: ProviderId) {
        let Visits { backoff, wanted, .. } = &mut self.providers[usize::from(provider)];
        wanted.take_if(|(_, priority)| *priority == Priority::Question);
        backoff.succeeded();
        // The rest that its silence had earned would hold back the visit for the header of the tip that it names.
        backoff.next = backoff.next.min(now + FIRST_RETRY);
    }

    /// The rest that a probe has earned must not outlast a word that came in place of its answer.
    pub fn cut_rest(&mut self, now: Duration, provider: ProviderId) {
        let backoff = &mut self.providers[usize::from(provider)].backoff;
        backoff.next = backoff.next.min(now + FIRST_RETRY);
    }

    pub fn plan(&mut self, view: &View, plan: &mut Plan) {
        if let Needs::Provider { id, .. } = view.needs {
            self.providers[usize::from(id)].summons = None;
        }
        self.call_roll(view, plan);
        let (mut asked, mut probed) = (Asked::default(), Asked::default());
        for provider in self.in_turn(view) {
            if matches!(view.needs, Needs::Provider { id, .. } if id == provider) {
                continue;
            }
            let visits = &mut self.providers[usize::from(provider)];
            match (visits.summons, visits.wanted) {
                (Some(Summons::Polled | Summons::AskedAnew | Summons::Starting), _) => {}
                // A visit that is still open may have been lost in an outage, so this one goes beside it.
                (Some(Summons::Asked), _) if !has_just_asked(view, provider) => {
                    if !self.has_socket(view, plan) {
                        // A busy maker asks before each trade, which is more often than sockets come.
                        // Dials must not take what a poll will need of the budget.
                        if plan.gate.has_plenty(view.now, provider)
                            && !view.busy.contains(provider)
                            && self.visit(view, plan, provider, Errand::Listen, Priority::Question)
                        {
                            self.providers[usize::from(provider)].summons = None;
                        }
                    } else if self.may_ask(view, plan, provider) {
                        let is_dialled = self.ask_now(view, plan, provider, Errand::Listen);
                        asked.insert(provider, is_dialled);
                    }
                }
                (_, Some((errand, priority))) => {
                    let is_done = has_just_dialled(view, provider)
                        || match priority {
                            Priority::Question => {
                                self.visit(view, plan, provider, errand, priority)
                            }
                            // The datagram has counted as this try.
                            _ => plan.visit(view.now, provider, errand, priority),
                        };
                    let visits = &mut self.providers[usize::from(provider)];
                    visits.wanted.take_if(|_| is_done);
                    visits.summons = None;
                }
                // What this turn has planned is not yet in the view.
                _ if !plan.is_empty() && view.asks_by_datagram() => {}
                _ => {
                    let is_invited = visits.summons.take() == Some(Summons::Invited);
                    if is_invited && self.accepts_invitation(view, provider) {
                        self.visit(view, plan, provider, Errand::Join, Priority::Routine);
                    } else if let Some(is_dialled) = self.ask_if_overdue(view, plan, provider) {
                        probed.insert(provider, is_dialled);
                    }
                }
            }
        }
        self.send(view, plan, Purpose::Round, asked, false);
        self.send(view, plan, Purpose::Probe, probed, false);
        if view.reach.is_dialable() {
            self.wanted_calls = 0;
        } else if plan.is_empty() && self.wanted_calls > 0 {
            self.visit_for_calls(view, plan);
        }
    }

    fn in_turn(&self, view: &View) -> impl Iterator<Item = ProviderId> + use<> {
        (self.first..view.roster.ids().end).chain(0..self.first)
    }

    /// Asks all of a roll call's providers at one instant, or none.
    fn call_roll(&mut self, view: &View, plan: &mut Plan) {
        let called = self.roll_call();
        if called.is_empty()
            || !called.iter().all(|provider| self.may_ask(view, plan, provider))
            || !self.has_socket(view, plan)
        {
            return;
        }
        let purpose = match self.providers.iter().filter_map(|it| it.summons).max() {
            Some(Summons::Starting) => Purpose::Arrival,
            Some(Summons::Polled) => Purpose::Block,
            _ => Purpose::Round,
        };
        let mut asked = Asked::default();
        for provider in self.in_turn(view).filter(|it| called.contains(*it)) {
            let is_starting =
                self.providers[usize::from(provider)].summons == Some(Summons::Starting);
            let errand = if is_starting { Errand::Join } else { Errand::Listen };
            asked.insert(provider, self.ask_now(view, plan, provider, errand));
        }
        self.send(view, plan, purpose, asked, true);
    }

    /// A dial may have to stand in for the datagram, so the gate holds both unless datagrams are known to work.
    fn may_ask(&self, view: &View, plan: &mut Plan, provider: ProviderId) -> bool {
        !view.needs_dial(provider) && view.sendings.way(provider) == Some(Way::Datagram)
            || plan.may_visit(view.now, provider, Priority::Question)
    }

    fn has_socket(&self, view: &View, plan: &mut Plan) -> bool {
        let mut left = self.sockets;
        let has_one =
            !view.asks_by_datagram() || left.take(view.now, 1, SENDING_BURST, SENDING_INTERVAL);
        if !has_one {
            plan.alarm.set(view.now + SENDING_INTERVAL);
        }
        has_one
    }

    /// Answers the provider's summons, but for the datagram. Returns whether that has taken a dial.
    fn ask_now(
        &mut self,
        view: &View,
        plan: &mut Plan,
        provider: ProviderId,
        errand: Errand,
    ) -> bool {
        let visits = &mut self.providers[usize::from(provider)];
        visits.summons = None;
        if !view.needs_dial(provider) {
            visits.backoff.attempt(view.now, plan.rng, LONGEST_RETRY);
            return false;
        }
        visits.wanted = None;
        self.visit(view, plan, provider, errand, Priority::Question)
    }

    fn send(
        &mut self,
        view: &View,
        plan: &mut Plan,
        purpose: Purpose,
        Asked { asked, dialled }: Asked,
        calls_roll: bool,
    ) {
        if view.asks_by_datagram() && !asked.is_empty() {
            self.sockets.take(view.now, 1, SENDING_BURST, SENDING_INTERVAL);
            plan.actions.push_back(Action::Ask { purpose, asked, dialled, calls_roll });
        }
    }

    /// Only a `Hello` draws a call, so a provider that the node stays with is visited too. The wish
    /// lasts until some provider can be visited.
    fn visit_for_calls(&mut self, view: &View, plan: &mut Plan) {
        let usable = view.roster.iter().filter(|&(id, watch)| {
            watch.is_heard(view.now)
                && !view.busy.contains(id)
                && !self.providers[usize::from(id)].backoff.is_backing_off(view.now)
                && plan.gate.is_open(view.now, id, Priority::Routine)
                && !connections(view, id).any(|peer| peer.nonce.is_some())
        });
        for provider in usable.map(|(id, _)| id).choose_multiple(plan.rng, self.wanted_calls) {
            self.visit(view, plan, provider, Errand::Join, Priority::Routine);
            self.wanted_calls = 0;
        }
    }

    /// Returns whether the dial leaves.
    pub fn visit(
        &mut self,
        view: &View,
        plan: &mut Plan,
        provider: ProviderId,
        errand: Errand,
        priority: Priority,
    ) -> bool {
        if self.roll_call().contains(provider) || !plan.visit(view.now, provider, errand, priority)
        {
            return false;
        }
        self.back_off(view, plan, provider);
        true
    }

    fn back_off(&mut self, view: &View, plan: &mut Plan, provider: ProviderId) {
        let backoff = &mut self.providers[usize::from(provider)].backoff;
        let is_long_down =
            backoff.has_grown_to(LONGEST_RETRY) && seems_down(view.roster, view.now, provider);
        backoff.attempt(view.now, plan.rng, LONGEST_RETRY);
        if is_long_down {
            backoff.next = view.now + plan.rng.random_range(DOWN_RETRY);
        }
    }

    /// The earlier visits failed through the node's own outage, so they earn the provider no rest.
    pub fn ask_afresh(&mut self, view: &View, plan: &mut Plan, provider: ProviderId) {
        self.providers[usize::from(provider)].backoff = Backoff::NEW;
        match view.asks_by_datagram() {
            true => self.summon(provider, Summons::Starting),
            false => _ = self.visit(view, plan, provider, Errand::Join, Priority::Question),
        }
    }

    fn accepts_invitation(&self, view: &View, provider: ProviderId) -> bool {
        matches!(view.needs, Needs::Lite(_))
            && view.roster[provider].blamed.is_none()
            && view.peers.member_provider(provider).is_none()
            && view.peers.outbound(Kind::Provider) < KEPT_PROVIDERS
            && view.now >= self.providers[usize::from(provider)].backoff.next
    }

    /// Asks a provider whose heartbeat, or whose block's header, relays have failed to pass on.
    /// A blamed one is asked too. It may be repaired, and the only one to know the best chain.
    ///
    /// If it is to get a datagram, this returns whether it has been dialled too.
    fn ask_if_overdue(
        &mut self,
        view: &View,
        plan: &mut Plan,
        provider: ProviderId,
    ) -> Option<bool> {
        let (watch, member) = (&view.roster[provider], || view.peers.member_provider(provider));
        let unproven = watch.unresolved_since.filter(|_| !watch.failed_to_prove);
        let unproven = unproven.map_or(Duration::MAX, |since| {
            view.roster.owes_header(since) + self.wait_for_header(view, provider)
        });
        // The poll's own question has just earned the provider a rest, which the first visit skips.
        let Visits { backoff, anchoring, .. } = self.providers[usize::from(provider)];
        let is_urgent = self.owes_header_at_once(view, provider)
            && view.asks_by_datagram()
            && !watch.failed_to_prove
            && backoff.attempts == 0;
        let unproven = if is_urgent { Duration::ZERO } else { unproven };
        let is_early =
            view.busy.contains(provider) && view.may_probe(provider) && member().is_none();
        let delay = if is_early { self.ask_delay - BUSY_PROBE_LEAD } else { self.ask_delay };
        let overdue_at = watch.heard.map_or(Duration::ZERO, |heard| heard + delay);
        let due = match anchoring {
            _ if is_urgent => Duration::ZERO,
            // Providers stay connected to each other.
            _ if matches!(view.needs, Needs::Provider { .. }) && member().is_none() => backoff.next,
            Some(anchoring) => anchoring.due(view.roster).min(unproven.max(backoff.next)),
            None => overdue_at.min(unproven).max(backoff.next),
        };
        let is_under_way = |peer: &Peer| peer.nonce.is_some() || peer.headers.is_busy();
        // A poll may put its dial off until the node has been on a stale block for too long.
        let stands_in = |began: Duration| {
            watch.heard.is_none_or(|heard| began >= heard + OUT_OF_TOUCH)
                || !plan.alarm.reached(view.now, overdue_at)
        };
        if view.sendings.awaits_since(provider).is_some_and(stands_in)
            || !plan.alarm.reached(view.now, due)
            || connections(view, provider).any(is_under_way)
        {
            return None;
        }
        // A connection that has brought no heartbeat may be dead.
        let is_silent = watch.heard.is_some_and(|heard| view.now >= heard + ASK_DIRECTLY);
        let (dead, wants_header) = (member().filter(|_| is_silent), view.now >= unproven);
        let is_dialled = wants_header || dead.is_some() || !view.may_probe(provider);
        if is_dialled {
            plan.may_visit(view.now, provider, Priority::Routine).then_some(())?;
            plan.actions.extend(dead.map(Action::Close));
            self.visit(view, plan, provider, Errand::Listen, Priority::Routine);
        } else {
            // Relays will tell of its return, and a fleet that asked every second would fill its line just then.
            if view.roster.ids().any(|it| is_heard(view.roster, view.now, it)) {
                self.providers[usize::from(provider)].backoff.grow_to(LEAST_PROBE_GAP);
            }
            self.back_off(view, plan, provider);
        }
        self.providers[usize::from(provider)].anchoring = None;
        (!wants_header).then_some(is_dialled)
    }

    /// Datagrams name a block with no connection to ask on. One provider is enough to give its header, so the
    /// others that have signed it wait a little longer.
    fn wait_for_header(&self, view: &View, provider: ProviderId) -> Duration {
        let is_first =
            !view.asks_by_datagram() || self.cosigners(view, provider).next() == Some(provider);
        // Promise 3 states the longer wait, so it does not grow on a node that is short of processor time.
        if is_first { ASK_FOR_HEADER } else { 2 * ASK_FOR_HEADER }
    }

    fn owes_header_at_once(&self, view: &View, provider: ProviderId) -> bool {
        let owes = |id: &ProviderId| view.roster.owe_tip_round.contains(*id);
        view.roster.owe_poll.contains(provider)
            || owes(&provider) && self.cosigners(view, provider).find(owes) == Some(provider)
    }

    /// The providers that name the same tip as this one, in the order in which they are asked for it.
    fn cosigners(&self, view: &View, provider: ProviderId) -> impl Iterator<Item = ProviderId> {
        let block = |id: ProviderId| view.roster[id].latest.as_ref().map(|it| it.claim.block);
        self.in_turn(view).filter(move |id| block(*id) == block(provider))
    }

    /// Visits a few providers at random, preferring the unblamed that have signed the most work, and then
    /// those that are not busy.
    pub fn visit_some(&mut self, view: &View, plan: &mut Plan, count: usize, errand: Errand) {
        // The others may all be withholding, and a blamed one repaired. Its blocks prove themselves.
        let is_starved = matches!(view.needs, Needs::Lite(progress) if progress.is_starved);
        // A lookup needs a visit of its own, and far behind, only a stale provider's tip has a header.
        let is_lookup = matches!(errand, Errand::Lookup(_));
        // A refusal stands for the connection, but its cause may have passed, as when a call to the full node failed.
        let is_in_use = |id: PeerId, peer: &Peer| {
            !is_lookup
                && (peer.supplies() && !view.downloads.has_refused(id) || peer.nonce.is_some())
        };
        let is_used = |provider| {
            view.peers
                .chosen()
                .any(|(id, peer)| peer.provider() == Some(provider) && is_in_use(id, peer))
        };
        let can_wait = can_wait(view, errand);
        let usable = view.roster.iter().filter(|&(id, watch)| {
            (is_starved || watch.blamed.is_none())
                && watch.is_heard(view.now)
                && !self.providers[usize::from(id)].backoff.is_backing_off(view.now)
                && plan.gate.is_open(view.now, id, Priority::Routine)
                && !is_used(id)
                && !(can_wait && view.busy.contains(id))
        });
        let reach =
            |tip: &Chain| view.target.fork_point(tip).filter(|_| !is_lookup).map(Chain::height);
        // A turn takes too few for the last in rank ever to be reached, so a node that is starved goes round them all.
        let goes_round = is_starved && view.turns.are_taken();
        let rank = |id, watch: &Watch| {
            let rested = Reverse(self.providers[usize::from(id)].turn_at);
            let merit = (watch.blamed.is_none(), watch.tip.as_ref().and_then(reach));
            (Some(merit).filter(|_| !goes_round), rested, !view.busy.contains(id))
        };
        let mut ranked: Vec<_> = usable.map(|(id, watch)| (rank(id, watch), id)).collect();
        ranked.shuffle(plan.rng);
        ranked.sort_by_key(|(rank, _)| Reverse(*rank));
        for (_, provider) in ranked.into_iter().take(count) {
            if self.visit(view, plan, provider, errand, Priority::Routine) && view.turns.are_taken()
            {
                self.providers[usize::from(provider)].turn_at = view.now;
            }
        }
    }
}

/// Whether a visit for this errand can be put off while its provider is busy.
fn can_wait(view: &View, errand: Errand) -> bool {
    let has_relay = view.peers.chosen().any(|(_, it)| it.is_member() && it.kind == Kind::Relay);
    has_relay
        && match (errand, view.needs) {
            (Errand::Join | Errand::Fetch, _) => true,
            // A provider gives a new block to hardly any visitor, and a crowd of them would slow its members.
            (Errand::Rescue, Needs::Lite(progress)) => {
                progress.stuck_since.is_some_and(|since| view.now < since + NEW_FOR)
            }
            _ => false,
        }
}

fn has_just_asked(view: &View, provider: ProviderId) -> bool {
    let is_recent = |at| view.now < at + SLOW_DIAL;
    has_just_dialled(view, provider)
        || !view.needs_dial(provider) && view.sendings.awaits_since(provider).is_some_and(is_recent)
}

fn has_just_dialled(view: &View, provider: ProviderId) -> bool {
    let mut nonces = connections(view, provider).filter_map(|peer| peer.nonce);
    nonces.any(|(_, asked_at)| view.now < asked_at + SLOW_DIAL)
}
