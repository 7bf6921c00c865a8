//! Finds more suppliers when a node's own peers are too slow, or give it nothing.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use rand::Rng;

use super::providers::ProviderVisits;
use super::{Action, AddressBook, Plan, Progress, View};
use crate::Target;
use crate::limits::{
    EXTRA_SUPPLIERS, EXTRA_TCP_SUPPLIERS, LONGEST_NEW, LONGEST_RETRY, MAX_REFERRALS, NEW_FOR,
    REINFORCE_EVERY, RESCUE_AFTER, SLOW_DIAL, TURNS_PER_BLOCK,
};
use crate::net::peer::{Errand, Peer};
use crate::timing::{Backoff, jitter};

pub(super) struct Rescue {
    /// Relays to visit for blocks in this turn, as far as there is room.
    candidates: VecDeque<SocketAddr>,
    /// Visits to providers for a block that does not come, and for more suppliers of history.
    rescues: Backoff,
    reinforcements: Backoff,
    /// How long a relay waits in vain. It is drawn once, so that a fleet does not act in step.
    delay: Duration,
}

/// QUIC tolerates loss, so a node that has it needs few flows.
pub(super) fn has_only_tcp(view: &View) -> bool {
    let hosts = || view.peers.chosen().filter(|(_, peer)| peer.is_greeted());
    hosts().next().is_some() && hosts().all(|(_, peer)| !peer.is_quic())
}

fn has_room_for_supplier(view: &View, most: usize) -> bool {
    view.peers.chosen().filter(|(_, peer)| peer.errand == Errand::Fetch).count() < most
}

impl Rescue {
    pub fn new(rng: &mut impl Rng) -> Self {
        let (candidates, rescues, reinforcements) = Default::default();
        Self { candidates, rescues, reinforcements, delay: jitter(rng, RESCUE_AFTER) }
    }

    pub fn on_wake(&mut self) {
        self.rescues = Backoff::NEW;
    }

    pub fn on_progress(&mut self) {
        self.rescues.succeeded();
    }

    pub fn fetch_from(&mut self, addresses: &[SocketAddr]) {
        self.candidates.extend(addresses.iter().take(MAX_REFERRALS));
    }

    /// A node that finds out that it lacks UDP hears two providers first, and may begin to catch up before the rest
    /// have named their relays.
    pub fn on_referrals(&mut self, addresses: &[SocketAddr]) {
        if self.reinforcements.attempts == 1 {
            self.fetch_from(addresses);
        }
    }

    pub fn plan(
        &mut self,
        view: &View,
        progress: Progress,
        plan: &mut Plan,
        book: &mut AddressBook,
        providers: &mut ProviderVisits,
    ) {
        // In a storm the older relays are all busy, while those that came since stand idle. A node
        // that is far behind tries its spare addresses, and then keeps asking a provider for more.
        let most = match progress.is_line_slow {
            // The line is full, or else all its suppliers are slow. One more host now and then shows which.
            true => 1,
            false if has_only_tcp(view) => EXTRA_TCP_SUPPLIERS,
            false => EXTRA_SUPPLIERS,
        };
        let earned = || view.downloads.flows_earned().min(most);
        // Few of those would have old history, whose holders have a search of their own.
        if !progress.is_far_behind || progress.history[0].is_some() {
            self.reinforcements.succeeded();
        } else if plan.alarm.reached(view.now, self.reinforcements.next)
            && (self.reinforcements.attempts == 0 || plan.has_turn(view))
        {
            if self.reinforcements.attempts == 0 {
                self.candidates.extend(book.take_newest(EXTRA_SUPPLIERS));
                self.candidates.extend(book.spares().take(most.saturating_sub(EXTRA_SUPPLIERS)));
            } else if has_room_for_supplier(view, earned()) {
                providers.visit_some(view, plan, 1, Errand::Fetch);
            }
            let gap = if progress.is_line_slow { LONGEST_RETRY } else { REINFORCE_EVERY };
            self.reinforcements.attempt(view.now, plan.rng, gap);
            plan.alarm.set(self.reinforcements.next);
        }
        while plan.is_empty()
            && let Some(address) = self.candidates.pop_front()
        {
            if book.may_dial(address)
                && !view.peers.values().any(|peer| peer.address == Some(address))
                && !book.avoids(view.peers, address)
                && has_room_for_supplier(view, most)
            {
                plan.dial(Target::Relay(address), Errand::Fetch);
            }
        }
        if plan.is_empty() && !progress.is_checking {
            self.rescue(view, progress, plan, providers);
        }
    }

    /// When to take all suppliers for gone, on a node that has waited for a block `since` then.
    ///
    /// Relays that are slow are worth waiting for, and relays that have vanished are not. So once all
    /// have been quiet for a while they are asked for addresses, which a live one answers at once.
    fn deserted_at(&self, view: &View, plan: &mut Plan, since: Duration) -> Duration {
        let suppliers = || view.peers.iter().filter(|(_, it)| it.is_member() && it.supplies());
        let quiet_since = suppliers().fold(since, |at, (_, peer)| at.max(peer.last_message_at));
        let ask_at = quiet_since + self.delay / 2;
        let unasked = || suppliers().filter(|(_, peer)| !peer.asked_for_peers);
        // Once rescues have begun, relays that have answered are not asked again.
        let are_alive = self.rescues.attempts > 0 && unasked().next().is_some();
        if are_alive || !plan.alarm.reached(view.now, ask_at) {
            return Duration::MAX;
        }
        plan.actions.extend(unasked().map(|(id, _)| Action::AskForPeers(*id)));
        ask_at + view.slow_dial()
    }

    /// Turns to providers when the node has no peers, or none that supplies what it waits for.
    fn rescue(
        &mut self,
        view: &View,
        Progress { stuck_since, relays, is_starved, line_full_until, is_line_slow, .. }: Progress,
        plan: &mut Plan,
        providers: &mut ProviderVisits,
    ) {
        let (now, has_supplier) = (view.now, view.peers.values().any(Peer::supplies));
        let is_unoffered = || view.downloads.awaits_unoffered_block();
        let is_promising = |(_, peer): (_, &Peer)| {
            let is_opening = peer.errand != Errand::Call && !peer.is_greeted();
            is_opening && !plan.alarm.reached(now, peer.since + SLOW_DIAL)
        };
        let (due, longest) = if !has_supplier
            && !view.peers.chosen().any(is_promising)
            && !view.is_arriving(plan)
        {
            // With no peer to push new blocks, the node polls.
            (now, RESCUE_AFTER)
        } else if let Some(since) = stuck_since {
            // Leaves are many, and relays that are rescued first may yet supply them.
            let patience = self.delay * if relays { 1 } else { 2 };
            // A node that is short of processor time gains little from a quicker source.
            let due = since
                + view.lateness.stretch(patience, TURNS_PER_BLOCK).min(LONGEST_NEW + self.delay);
            // No rescue would get an offered block through a full line sooner, unless a liar is what fills it.
            let is_held = view.downloads.starved_since().is_some()
                && !is_starved
                && now < line_full_until
                && !is_unoffered();
            let free_at = if is_held { line_full_until } else { Duration::ZERO };
            (due.min(self.deserted_at(view, plan, since)).max(free_at), LONGEST_RETRY)
        } else {
            if has_supplier {
                self.rescues.succeeded();
            }
            return;
        };
        if !plan.alarm.reached(now, due.max(self.rescues.next)) || !plan.has_turn(view) {
            return;
        }
        // Most providers may be withholding, so each try asks twice as many, as far as the fleet's size allows.
        let count = match stuck_since {
            None => 1,
            Some(_) if is_line_slow => 1,
            Some(_) if view.turns.are_taken() => 1 + usize::from(is_starved),
            Some(_) => 1 << self.rescues.attempts.min(6),
        };
        // Turns pace the tries already, and a pause on top of them would leave most providers untried for minutes.
        let longest =
            if view.turns.are_taken() { longest.min(view.turns.gap / 2) } else { longest };
        self.rescues.attempt(now, plan.rng, longest);
        // One try comes just after the providers may have stopped rationing the block, and one just
        // after they must have.
        let ends = |since| [NEW_FOR, LONGEST_NEW].map(|ration| since + ration + self.delay);
        let unrationed = stuck_since.into_iter().flat_map(ends).find(|at| *at > now);
        self.rescues.next = self.rescues.next.min(unrationed.unwrap_or(Duration::MAX));
        if is_line_slow && stuck_since.is_some() && !is_unoffered() {
            self.rescues.next = now + jitter(plan.rng, LONGEST_RETRY);
        }
        plan.alarm.set(self.rescues.next);
        providers.visit_some(view, plan, count, Errand::Rescue);
    }
}
