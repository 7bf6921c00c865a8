//! Tells the dialler which old spans need holders, and carries the lookups for them.

use std::net::SocketAddr;

use kestrel_chain::Span;

use crate::limits::{
    FAR_BEHIND_BLOCKS, FEW_HOLDERS, HOLDER_DRAW_EFFORT, HOLDER_DRAWS, HOLDER_REVIEW,
    LATELY_DELIVERED, MAX_HOLDERS, MAX_LISTED_RANGES,
};
use crate::net::dialler::{Need, Urgency};
use crate::net::download::Supplier;
use crate::net::peer::{Errand, Kind};
use crate::{Feed, Machine, Message, PeerId};

impl Machine {
    /// The old spans for which this lite node wants suppliers: the one that its ledger needs next and
    /// the last that it is about to ask for, or else one of its share.
    pub(crate) fn needs_of_history(&self) -> [Option<Need>; 2] {
        let policy = &self.stocker.retention.policy;
        let need = |span, urgency| Need { span, last: policy.last_of_stretch(span), urgency };
        if !self.is_far_behind() {
            return [self.stocker.filling.sought().map(|span| need(span, Urgency::Share)), None];
        }
        let (next, tip) = (Span::of(self.replay.tip.height() + 1), self.expected_height());
        let ahead = Span(next.0 + self.downloads.runs_ahead());
        let ahead = Some(ahead).filter(|it| *it > policy.last_of_stretch(next));
        let old = |span: Option<Span>| span.filter(|span| policy.is_old(*span, tip));
        [Some(next), ahead].map(|span| Some(need(old(span)?, Urgency::CatchUp)))
    }

    /// Keeps the providers among the node's suppliers out of a catch-up that relays can serve. A provider
    /// that the node turned to because those relays failed it goes on helping.
    pub(crate) fn spare_providers(&mut self, needs: [Option<Need>; 2]) {
        let is_met = |need: &Need| self.relays_offering(need.span).count() >= FEW_HOLDERS;
        let are_spared = needs[0].is_some_and(|need| need.urgency == Urgency::CatchUp)
            && needs.iter().flatten().all(is_met);
        for (id, peer) in self.peers.chosen().filter(|(_, peer)| peer.kind == Kind::Provider) {
            // A visitor is let go in time, and is visited again if the relays still fail.
            let is_recent = peer.is_member() || self.out.now < peer.since + HOLDER_REVIEW;
            let is_spared = are_spared && !(peer.errand == Errand::Rescue && is_recent);
            if self.downloads.supplier(id).is_some_and(|it| it.is_spared != is_spared) {
                self.downloads.supplier_mut(id).into_iter().for_each(|it| it.is_spared = is_spared);
            }
        }
    }

    /// Whether too few of the node's relays have caught up themselves and have uplink to spare for it,
    /// as in a release storm.
    pub(crate) fn needs_providers_for_recent_history(&self) -> bool {
        let newest = Span::of(self.expected_height().saturating_sub(2 * FAR_BEHIND_BLOCKS));
        let since = self.out.now.saturating_sub(LATELY_DELIVERED);
        let is_delivering = |(_, it): &(PeerId, &Supplier)| it.has_delivered_since(since);
        self.relays_offering(newest).filter(is_delivering).count() < FEW_HOLDERS
    }

    fn relays_offering(&self, span: Span) -> impl Iterator<Item = (PeerId, &Supplier)> {
        let relays = self.downloads.suppliers().filter(|(_, it)| it.kind == Kind::Relay);
        relays.filter(move |(id, _)| self.downloads.offers(*id, span, self.takes_proofs()))
    }

    /// A relay also says what it has by now. Providers would otherwise learn that only every half
    /// hour, and would meanwhile supply every new relay's share themselves.
    pub(crate) fn look_up_holders(&mut self, id: PeerId, span: Span) {
        if self.peers[&id].said.reach.is_dialable() {
            self.out.send(id, Message::HoldsRuns(self.stocker.held().limited(MAX_LISTED_RANGES)));
        }
        self.out.send(id, Message::GetHolders { span, takes_proofs: self.takes_proofs() });
    }

    /// Only a provider knows enough relays to answer.
    pub(crate) fn on_get_holders(&mut self, id: PeerId, span: Span, takes_proofs: bool) {
        let (asker, draws) = (&self.peers[&id], HOLDER_DRAWS.min(4 * self.directory.len()));
        if !self.effort.take(self.out.now, asker, HOLDER_DRAW_EFFORT * draws as u32) {
            // An empty answer would send the asker to this provider for the blocks themselves.
            return self.close(id);
        }
        let holders = self.directory.holders(&mut self.out.rng, draws, |address, runs| {
            asker.can_use(address) && runs.serves(span, takes_proofs)
        });
        self.send_reply(id, Message::Holders(holders));
    }

    /// A provider supplies old history itself only where the fleet has too few copies. That keeps its
    /// traffic the same however many nodes return, and however long they were away.
    pub(crate) fn on_holders(&mut self, id: PeerId, addresses: &[SocketAddr]) {
        let peer = &self.peers[&id];
        let (Errand::Lookup(need), true) = (peer.errand, addresses.len() <= MAX_HOLDERS) else {
            return self.expel(id);
        };
        let enough = if need.urgency == Urgency::CatchUp { FEW_HOLDERS } else { 1 };
        let is_scarce = addresses.len().max(self.relays_offering(need.span).count()) < enough;
        let helps = self.peers.chosen().any(|(other, it)| {
            it.dialled == peer.dialled
                && self.downloads.offers(other, need.span, self.takes_proofs())
        });
        self.dialler.on_holders(need, addresses);
        if !is_scarce || helps {
            // The wallet may be using the connection too.
            self.peers.update(id, |peer| peer.errand = Errand::Call);
            return self.peers.keep_until(id, self.out.now);
        }
        self.peers.update(id, |peer| peer.errand = Errand::Fetch);
        self.enlist(id);
        self.downloads
            .supplier_mut(id)
            .into_iter()
            .for_each(|it| it.ceiling = Some(need.last.last()));
        self.out.send(id, Message::Subscribe(Feed::Nothing));
    }
}
