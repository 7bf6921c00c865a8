//! Finds relays that hold old history, by asking providers, and visits them.
//!
//! Nothing that a provider or a relay claims is believed for longer than a dial takes. A lookup that
//! leads to no holder is repeated with twice as many providers, so one honest provider is enough. A
//! holder that is merely slow is replaced in time.

use std::net::SocketAddr;
use std::time::Duration;

use kestrel_chain::Span;
use rand::Rng;

use super::providers::ProviderVisits;
use super::rescue::has_only_tcp;
use super::{Action, AddressBook, Needs, Plan, View};
use crate::limits::{
    EXTRA_TCP_SUPPLIERS, HOLDER_DIAL_BURST, HOLDER_DIAL_INTERVAL, HOLDER_REVIEW, MAX_HOLDERS,
    MAX_PROVIDERS, REINFORCE_EVERY, SLOW_DIAL, WANTED_HOLDERS,
};
use crate::net::peer::{Errand, Kind, Peer};
use crate::timing::{Allowance, Backoff};
use crate::{PeerId, Target};

/// A span for which the node wants suppliers. One search serves all the spans up to `last`, which
/// have the same holders.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Need {
    pub span: Span,
    pub last: Span,
    pub urgency: Urgency,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Urgency {
    /// The ledger waits for it.
    CatchUp,
    /// It is for the node's share of history. One lookup is made, and one holder is enough.
    Share,
}

struct Search {
    need: Need,
    /// Addresses that providers have named, and those of them that have been dialled.
    candidates: Vec<SocketAddr>,
    dialled: Vec<SocketAddr>,
    lookups: Backoff,
    review_at: Duration,
}

#[derive(Default)]
pub(super) struct HolderSearch {
    searches: Vec<Search>,
    /// False answers must not keep a node dialling strangers.
    dials: Allowance,
}

fn is_same_search(one: &Need, other: &Need) -> bool {
    (one.last, one.urgency) == (other.last, other.urgency)
        && (one.urgency == Urgency::CatchUp || one.span == other.span)
}

fn offers(view: &View, id: PeerId, need: Need) -> bool {
    view.downloads.offers(id, need.span, view.takes_proofs)
}

fn holders<'a>(view: &'a View, need: Need) -> impl Iterator<Item = (PeerId, &'a Peer)> {
    let peers = view.peers.iter().map(|(id, peer)| (*id, peer));
    peers.filter(move |(id, _)| offers(view, *id, need))
}

/// A node without UDP needs more flows on a lossy line, and takes them while they are served promptly.
fn wanted_holders(view: &View) -> usize {
    match view.needs {
        Needs::Lite(_) if has_only_tcp(view) => {
            view.downloads.flows_earned().clamp(WANTED_HOLDERS, EXTRA_TCP_SUPPLIERS)
        }
        _ => WANTED_HOLDERS,
    }
}

fn is_visited_for_history(peer: &Peer) -> bool {
    peer.dialled.is_some() && peer.supplies() && !peer.is_member()
}

impl HolderSearch {
    pub fn on_holders(&mut self, need: Need, addresses: &[SocketAddr]) {
        for search in self.searches.iter_mut().filter(|it| is_same_search(&it.need, &need)) {
            search.candidates.extend(addresses);
            let excess = search.candidates.len().saturating_sub(MAX_PROVIDERS * MAX_HOLDERS);
            search.candidates.drain(..excess);
        }
    }

    pub fn plan(
        &mut self,
        view: &View,
        needs: [Option<Need>; 2],
        plan: &mut Plan,
        book: &AddressBook,
        providers: &mut ProviderVisits,
    ) {
        let needs = || needs.into_iter().flatten();
        self.searches.retain(|it| needs().any(|need| is_same_search(&it.need, &need)));
        for need in needs() {
            match self.searches.iter_mut().find(|it| is_same_search(&it.need, &need)) {
                Some(search) => search.need = need,
                None => self.searches.push(Search::new(view.now, need)),
            }
        }
        for search in &mut self.searches {
            if plan.is_empty() {
                search.plan(view, plan, book, providers, &mut self.dials);
            }
        }
    }
}

impl Search {
    fn new(now: Duration, need: Need) -> Self {
        let (candidates, dialled, lookups) = Default::default();
        Self { need, candidates, dialled, lookups, review_at: now + HOLDER_REVIEW }
    }

    fn plan(
        &mut self,
        view: &View,
        plan: &mut Plan,
        book: &AddressBook,
        providers: &mut ProviderVisits,
        dials: &mut Allowance,
    ) {
        let (now, need) = (view.now, self.need);
        let is_urgent = need.urgency == Urgency::CatchUp;
        if is_urgent && plan.alarm.reached(now, self.review_at) {
            return self.review(view, plan, providers);
        }
        let (held, wanted) =
            (holders(view, need).count(), if is_urgent { wanted_holders(view) } else { 1 });
        if held >= wanted {
            return;
        }
        let slow = view.slow_dial();
        let is_ours = |peer: &Peer| match peer.errand {
            Errand::Lookup(asked) => is_same_search(&asked, &need),
            _ => peer.address.is_some_and(|address| self.dialled.contains(&address)),
        };
        let unsettled =
            view.peers.chosen().filter(|(id, it)| is_ours(it) && !offers(view, *id, need));
        let prompt: Vec<_> =
            unsettled.filter(|(_, it)| !plan.alarm.reached(now, it.since + slow)).collect();
        let dialling = prompt.iter().filter(|(_, it)| it.kind == Kind::Relay).count();

        while held + dialling < wanted && !self.candidates.is_empty() {
            let address =
                self.candidates.swap_remove(plan.rng.random_range(0..self.candidates.len()));
            let is_new = !self.dialled.contains(&address)
                && !view.peers.values().any(|peer| peer.address == Some(address));
            if !is_new || !book.may_dial(address) || book.avoids(view.peers, address) {
                continue;
            }
            if !dials.take(now, 1, HOLDER_DIAL_BURST, HOLDER_DIAL_INTERVAL) {
                self.candidates.push(address);
                plan.alarm.set(now + HOLDER_DIAL_INTERVAL);
                break;
            }
            self.dialled.push(address);
            return plan.dial(Target::Relay(address), Errand::Fetch);
        }

        let is_short = match is_urgent {
            true => {
                2 * held < wanted && (prompt.is_empty() || held == 0 && self.lookups.attempts > 0)
            }
            false => self.lookups.attempts == 0,
        };
        if is_short && plan.alarm.reached(now, self.lookups.next) {
            self.look_up(view, plan, providers, held == 0);
        }
    }

    /// Most providers may be lying, so each try that has found nobody asks twice as many.
    fn look_up(
        &mut self,
        view: &View,
        plan: &mut Plan,
        providers: &mut ProviderVisits,
        is_stuck: bool,
    ) {
        let count = if is_stuck { 1 << self.lookups.attempts.min(6) } else { 1 };
        let count = if self.need.urgency == Urgency::CatchUp {
            count * wanted_holders(view).div_ceil(MAX_HOLDERS)
        } else {
            count
        };
        let planned = plan.actions.len();
        providers.visit_some(view, plan, count, Errand::Lookup(self.need));
        // A provider may be answering the other search, and that is no failure of this one.
        if plan.actions.len() == planned {
            return plan.alarm.set(view.now + SLOW_DIAL);
        }
        self.lookups.attempt(view.now, plan.rng, REINFORCE_EVERY);
        plan.alarm.set(self.lookups.next);
    }

    /// The era is taking long. Its holders may all come from one liar and trickle, so the slowest make way for those of a fresh lookup.
    fn review(&mut self, view: &View, plan: &mut Plan, providers: &mut ProviderVisits) {
        self.review_at = view.now + HOLDER_REVIEW;
        plan.alarm.set(self.review_at);
        (self.candidates, self.dialled) = Default::default();
        let mut visited: Vec<_> =
            holders(view, self.need).filter(|(_, it)| is_visited_for_history(it)).collect();
        visited.sort_by_key(|(id, _)| std::cmp::Reverse(view.downloads.slowness(*id, view.now)));
        let spare = holders(view, self.need).count().saturating_sub(wanted_holders(view) * 2 / 3);
        plan.actions.extend(visited.iter().take(spare).map(|(id, _)| Action::Close(*id)));
        self.look_up(view, plan, providers, false);
    }
}
