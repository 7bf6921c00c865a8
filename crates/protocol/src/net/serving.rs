//! Joins the uploader to the rest of the machine, and tells peers of the best header.

use kestrel_chain::Chain;

use super::admission::Members;
use super::download::Scheduler;
use super::peer::Kind;
use super::upload::{Context, Duty, UploadEvent, Uploader};
use crate::limits::RATION_FROM_RELAYS;
use crate::sync::following::announcement;
use crate::{Machine, Message, PeerId};

impl Machine {
    /// Gives the uploader an input, and carries out what follows from it.
    pub(crate) fn serve<T>(&mut self, input: impl FnOnce(&mut Uploader, &mut Context) -> T) -> T {
        let duty = match &self.signer {
            Some(signer) => Duty::Provider {
                source: signer.source,
                free_places: self.host.as_ref().map_or(0, Members::vacancies),
                is_rationing: self.knows_many_relays(),
            },
            None if self.host.is_some() => Duty::Relay,
            None if self.reach.listens() => Duty::Payback,
            None => Duty::Nothing,
        };
        let Self { uploads, out, stats, peers, reach, target, replay, downloads, .. } = self;
        let runs = self.stocker.held();
        let result = input(
            uploads,
            &mut Context { out, stats, peers, reach, target, replay, downloads, duty, runs },
        );
        while let Some(event) = self.uploads.poll_event() {
            match event {
                UploadEvent::Flooded(id) => self.expel(id),
                UploadEvent::Dismissed(id) => self.close(id),
            }
        }
        result
    }

    /// Whether this provider can leave it to the swarm to reach every node.
    pub(crate) fn knows_many_relays(&self) -> bool {
        self.directory.len() >= RATION_FROM_RELAYS * self.max_members()
    }

    pub(crate) fn send_reply(&mut self, id: PeerId, message: Message) {
        self.serve(|it, cx| it.send_reply(cx, id, message));
    }

    pub(crate) fn on_ledger_moved(&mut self) {
        self.alarms.replay.ring();
        self.fetch(Scheduler::on_ledger_moved);
        self.serve(Uploader::on_chain_changed);
        self.serve(Uploader::on_ledger_moved);
        self.stocker.on_ledger_moved(&mut self.out, self.replay.tip.height());
    }

    /// The first words to a new member or a visitor that wants blocks.
    pub(crate) fn introduce(&mut self, id: PeerId) {
        self.tell_unfollowed(id);
        self.out.send(id, self.tip_message(&self.replay.tip));
        self.serve(|it, cx| it.introduce(cx, id));
    }

    pub(crate) fn announce_tip(&mut self, previous: &Chain) {
        if self.host.is_some() || self.passes_headers_on() {
            self.tell_tip(previous);
        }
    }

    /// The heaviest header, if a dissent keeps the target off it. It is all that shows frozen providers to be
    /// frozen, so it is passed on too. A provider leaves out what its full node has rejected.
    pub(super) fn unfollowed(&self) -> Option<&Chain> {
        let is_lacked = self.signer.as_ref().is_none_or(|it| self.check.roster[it.id].admits_lag());
        Some(self.tree.heaviest()).filter(|it| is_lacked && it.work() > self.target.work())
    }

    /// Returns whether there is such a header. The target must follow, since a peer's last tip is its own.
    pub(crate) fn tell_unfollowed(&mut self, id: PeerId) -> bool {
        let message = self.unfollowed().map(|tip| announcement(tip, &self.target));
        message.map(|message| self.out.send(id, message)).is_some()
    }

    /// Runs with the review.
    pub(crate) fn announce_unfollowed(&mut self) {
        let tip = self.unfollowed().map(Chain::id);
        let is_news = std::mem::replace(&mut self.told_unfollowed, tip) != tip && tip.is_some();
        if is_news && (self.host.is_some() || self.passes_headers_on()) {
            let members = self.peers.iter().filter(|(_, it)| it.is_member() && !it.is_source());
            for id in Vec::from_iter(members.map(|(id, _)| *id)) {
                self.tell_unfollowed(id);
                self.out.send(id, self.tip_message(&self.target));
            }
        }
    }

    /// Sends the target to every member that has not announced it itself, relays first.
    pub(crate) fn tell_tip(&mut self, previous: &Chain) {
        let (message, tip) = (self.tip_message(previous), Some(self.target.id()));
        let bytes = message.wire_len();
        // Every peer must hear of a step back, or it would take this node for a source of the old tip.
        let is_retreat = self.target.height() < previous.height();
        for kind in [Kind::Relay, Kind::Provider, Kind::Leaf] {
            for (&id, peer) in self.peers.iter() {
                let is_news = is_retreat || peer.headers.announced != tip;
                if peer.kind == kind && peer.is_member() && is_news {
                    self.out.send_measured(id, message.clone(), bytes, false);
                }
            }
        }
    }
}
