//! How a relay behind a router stands in for a carrier.
//!
//! Such a relay has about two dialable peers, which are too few for a quorum. So one that is in use
//! makes up the number from its neighbours on *standby*. Those hold nothing until they are asked. They
//! then fetch what was asked for from their own carriers, and say on whose word it rests (`paths`). They
//! turn to their own neighbours only if they have no carrier or are asked to, so one trader's look does not spread.

use std::time::Duration;

use kestrel_protocol::{PeerId, Reach, Target};
use kestrel_wallet::{Ledger, Side};

use super::paths::{Path, independent, shortest};
use super::{Gossip, quorum_of};
use crate::Coverage;
use crate::limits::{BEST_FRESH, STANDBY_TIME};
use crate::message::Note;

/// A node's part in spreading the book.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Role {
    /// It gives out only its own listings.
    #[default]
    Leaf,
    /// A relay behind a router, which follows the book only while it or a neighbour needs that.
    Standby,
    /// A provider or a dialable relay, which always has the whole book.
    Carrier,
}

impl Role {
    pub fn of_lite_node(relays: bool, reach: Reach) -> Self {
        match (relays, reach.is_dialable()) {
            (false, _) => Self::Leaf,
            (true, false) => Self::Standby,
            (true, true) => Self::Carrier,
        }
    }

    /// What a lasting peer is to this node. A caller's `relays` and `reach` are only its claims.
    pub fn of_peer(dialled: Option<Target>, relays: bool, reach: Reach) -> Self {
        match dialled {
            Some(Target::Punched { .. }) => Self::Standby,
            Some(_) => Self::Carrier,
            None => Self::of_lite_node(relays, reach),
        }
    }
}

/// What a peer has asked of this node on standby, which can't vouch for an answer yet.
#[derive(Default)]
pub(super) struct Owed {
    best: bool,
    /// The peer's summary, and whether it wants a comparison in return.
    pub comparison: Option<(Vec<u64>, bool)>,
}

impl Gossip {
    /// Whether this node may ask its neighbours on standby.
    pub(super) fn leans_on_standbys(&self) -> bool {
        self.role == Role::Standby
            && (self.interest.is_some()
                || self.has_own
                || self.goes_further
                || self.peers(Role::Carrier).count() == 0)
    }

    /// The peers to ask for the book: every carrier, and enough on standby to make up `count`.
    pub(super) fn sources(&self, count: usize) -> Vec<PeerId> {
        let mut sources = Vec::from_iter(self.peers(Role::Carrier));
        if self.leans_on_standbys() {
            let mut standbys = Vec::from_iter(self.peers(Role::Standby));
            standbys.sort_by_key(|peer| self.links[peer].name.is_none());
            sources.extend(standbys.into_iter().take(count.saturating_sub(sources.len())));
        }
        sources
    }

    /// How far this node on standby can vouch for a side, and by which paths. It waits only for most of its
    /// carriers, or for one neighbour, since neighbours that look together would otherwise wait for each other.
    pub(super) fn vouched(&self, side: Side) -> (Coverage, Vec<Path>) {
        if self.vouches_for_all() {
            return (Coverage::Whole, self.paths_of_all());
        }
        let answers = Vec::from_iter(self.best.iter().flat_map(|best| best.answers(side)));
        let paths = shortest(answers.iter().flat_map(|(.., paths)| *paths));
        let least = answers.iter().map(|(_, coverage, _)| *coverage).min_by(Coverage::reach);
        (least.filter(|_| self.are_enough(&paths)).unwrap_or_default(), paths)
    }

    pub(super) fn vouches_for_all(&self) -> bool {
        self.are_enough(&self.paths_of_all())
    }

    fn are_enough(&self, paths: &[Path]) -> bool {
        paths.len() >= quorum_of(self.peers(Role::Carrier).count())
    }

    /// The paths by which its present peers have shown it the whole book.
    pub(super) fn paths_of_all(&self) -> Vec<Path> {
        shortest(self.drained_peers().flatten())
    }

    fn drained_peers(&self) -> impl Iterator<Item = &Vec<Path>> {
        let drained = self.round.drained.iter().filter(|(peer, _)| self.links.contains_key(peer));
        drained.map(|(_, paths)| paths)
    }

    /// Once its present peers make a quorum, the node forgets those that have gone. Until then, the neighbours
    /// that have answered must look further, and are asked again.
    pub(super) fn review_paths(&mut self) {
        if independent(self.drained_peers()) >= self.quorum() {
            return self.round.keep_drained(|peer| self.links.contains_key(peer));
        }
        let answered = self.peers(Role::Standby).filter(|it| self.round.drained.contains_key(it));
        for peer in Vec::from_iter(answered.filter(|_| self.leans_on_standbys())) {
            self.tell(peer, Note::Further);
            let link = self.links.get_mut(&peer).filter(|link| !link.is_busy());
            link.into_iter().for_each(|link| link.comparison.begin(false));
        }
    }

    /// The best rows alone don't make it fetch the rest.
    pub(super) fn owe_best(&mut self, peer: PeerId, now: Duration) {
        if !self.wants || self.interest.is_none() && now < self.held_until {
            self.held_until = now + BEST_FRESH;
        }
        self.serve_until(now + BEST_FRESH);
        if !self.vouches_for_all() {
            self.prefetch(now);
        }
        self.links.entry(peer).and_modify(|link| link.owed.best = true);
    }

    pub(super) fn owe_comparison(&mut self, peer: PeerId, asked: (Vec<u64>, bool), now: Duration) {
        self.release_comparison();
        self.serve_until(now + STANDBY_TIME);
        self.links.entry(peer).and_modify(|link| link.owed.comparison = Some(asked));
    }

    fn serve_until(&mut self, until: Duration) {
        self.demand = self.demand.max(Some(until));
        self.want(true);
    }

    /// Gives the answers that it can now vouch for.
    pub(super) fn answer_owed(&mut self, ledger: &dyn Ledger, now: Duration) {
        if self.demand.is_none() || !ledger.is_synced() {
            return;
        }
        let has_best = [Side::Sell, Side::Buy].map(|it| self.vouched(it).0 != Coverage::Unknown);
        let has_all = self.vouches_for_all();
        let owed = self.links.iter_mut().map(|(&peer, link)| {
            let best = has_best == [true; 2] && std::mem::take(&mut link.owed.best);
            (peer, best, link.owed.comparison.take_if(|_| has_all))
        });
        for (peer, best, comparison) in Vec::from_iter(owed) {
            if best {
                self.on_get_best(peer, ledger, now);
            }
            if let Some((summary, back)) = comparison {
                self.on_compare(peer, (&summary, back), ledger, now);
            }
        }
    }
}
