//! How a relay behind a router stands in for a carrier.
//!
//! Such a relay has about two dialable peers, which are too few for a quorum. So one that is in use
//! makes up the number from its neighbours on *standby*. Those hold nothing until they are asked. They
//! then fetch what was asked for from their own carriers, and answer once they can vouch for it. They
//! turn to their own neighbours only if they have no carrier, so one trader's look does not spread.

use std::time::Duration;

use kestrel_protocol::{PeerId, Reach, Target};
use kestrel_wallet::{Ledger, Side};

use super::{Gossip, quorum_of};
use crate::Coverage;
use crate::limits::{BEST_FRESH, STANDBY_TIME};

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
            && (self.interest.is_some() || self.has_own || self.peers(Role::Carrier).count() == 0)
    }

    /// The peers to ask for the book: every carrier, and enough on standby to make up `count`.
    pub(super) fn sources(&self, count: usize) -> Vec<PeerId> {
        let mut sources = Vec::from_iter(self.peers(Role::Carrier));
        if self.leans_on_standbys() {
            sources.extend(self.peers(Role::Standby).take(count.saturating_sub(sources.len())));
        }
        sources
    }

    /// How far this node on standby can vouch for a side. It needs only as many answers as its carriers
    /// can give, since neighbours that look together would otherwise wait for each other.
    pub(super) fn vouched(&self, side: Side) -> Coverage {
        self.coverage_by(quorum_of(self.peers(Role::Carrier).count()), side)
    }

    pub(super) fn vouches_for_all(&self) -> bool {
        self.round.drained.len() >= quorum_of(self.peers(Role::Carrier).count())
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
        let has_best = [Side::Sell, Side::Buy].map(|it| self.vouched(it) != Coverage::Unknown);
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
