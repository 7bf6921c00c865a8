//! Tells peers what this node has: its best header, new slices, and the history that it holds.

use std::time::Duration;

use kestrel_chain::{BlockId, Chain};

use super::peer::Kind;
use crate::limits::{BULK_HAVE_GAP, BULK_SLICES, HAVE_GAP, HOLDS_GAP};
use crate::{Machine, Message, PeerId, SliceSet};

#[derive(Default)]
pub(crate) struct Announcer {
    /// Counts changes. Each peer remembers the version that it was last told.
    version: u64,
    /// The version at which the held history last changed.
    holds: u64,
    /// It has changed again since, and more blocks are to come. They are told together by this time.
    holds_due: Option<Duration>,
    /// The version and the time at which relays, and leaves, were last told.
    told: [(u64, Duration); 2],
}

impl Machine {
    /// When relays, or leaves, may next be told.
    fn announcement_due(&self, class: usize) -> Duration {
        let open = self.stock.values().filter(|it| it.have != it.all);
        let slices: usize = open.map(|it| it.all.len()).sum();
        let least = if slices > BULK_SLICES { BULK_HAVE_GAP } else { Duration::ZERO };
        self.announcer.told[class].1 + HAVE_GAP[class].max(least)
    }

    /// Notes a change, and returns its version.
    pub(crate) fn announce_soon(&mut self) -> u64 {
        self.announcer.version += 1;
        if self.host.is_some() {
            self.alarms.announce.set(self.announcement_due(0));
        }
        self.announcer.version
    }

    pub(crate) fn announce_tip(&mut self, previous: &Chain) {
        if self.host.is_some() {
            self.tell_tip(previous);
        }
    }

    /// Sends the target to every member that has not announced it itself, relays first.
    pub(crate) fn tell_tip(&mut self, previous: &Chain) {
        let (message, tip) = (self.tip_message(previous), Some(self.target.id()));
        let bytes = message.wire_len();
        for kind in [Kind::Relay, Kind::Provider, Kind::Leaf] {
            for (&id, peer) in self.peers.iter() {
                if peer.kind == kind && peer.is_member() && peer.headers.announced != tip {
                    self.out.send_measured(id, message.clone(), bytes, false);
                }
            }
        }
    }

    pub(crate) fn on_ledger_moved(&mut self) {
        self.alarms.replay.ring();
        self.on_chain_changed();
        self.offer_history();
        if self.host.is_some() {
            self.announcer.holds_due.get_or_insert(self.out.now + HOLDS_GAP);
        }
        self.refresh_holds();
    }

    fn refresh_holds(&mut self) {
        let is_due = |due: &mut Duration| {
            self.replay.tip == self.target || self.alarms.announce.reached(self.out.now, *due)
        };
        if self.announcer.holds_due.take_if(is_due).is_some() {
            self.announcer.holds = self.announce_soon();
        }
    }

    fn holds(&self, to: BlockId) -> Message {
        // What a provider's log lacks, its full node has.
        let from = if self.signer.is_some() { 0 } else { self.replay.held_from };
        Message::Holds { from, to }
    }

    /// The first words to a new member or a visitor that wants blocks.
    pub(crate) fn introduce(&mut self, id: PeerId) {
        self.out.send(id, self.tip_message(&self.replay.tip));
        let Some(peer) = self.peers.get_mut(&id).filter(|peer| peer.kind != Kind::Provider) else {
            return;
        };
        // `Holds` covers the blocks that are applied. A leaf is told of the others too, since it
        // comes too late to ask for a stripe of them.
        let unapplied = self.stock.iter().filter(|(block, _)| !self.replay.tip.contains(**block));
        for (&block, stocked) in unapplied.filter(|(_, it)| peer.is_member() && !it.have.is_empty())
        {
            self.out.send(id, Message::Have { block, slices: stocked.have });
        }
        peer.told = self.announcer.version;
        let to = self.ration_offer(id);
        self.out.send(id, self.holds(to));
    }

    pub(crate) fn announce(&mut self) {
        self.refresh_holds();
        let (now, version) = (self.out.now, self.announcer.version);
        let holds = self.holds(self.replay.tip.id());
        for (class, kind) in [Kind::Relay, Kind::Leaf].into_iter().enumerate() {
            let due = self.announcement_due(class);
            if self.announcer.told[class].0 == version || !self.alarms.announce.reached(now, due) {
                continue;
            }
            self.announcer.told[class] = (version, now);
            // A relay's leaves have asked for every slice already. They need to know only where to
            // turn if a stripe fails, which `Holds` tells them.
            let names_slices = kind == Kind::Relay || self.signer.is_some();
            for (&id, peer) in self.peers.iter_mut().filter(|(_, p)| p.kind == kind && p.follows())
            {
                let told = std::mem::replace(&mut peer.told, version);
                let supplier = self.downloads.supplier(id);
                for (&block, stocked) in
                    self.stock.iter().filter(|(_, it)| names_slices && it.version > told)
                {
                    let theirs =
                        supplier.map_or(SliceSet::EMPTY, |it| it.slices(block, Some(stocked.all)));
                    if !(stocked.have - theirs).is_empty() {
                        self.out.send(id, Message::Have { block, slices: stocked.have });
                    }
                }
                if self.announcer.holds > told {
                    self.out.send(id, holds.clone());
                }
            }
        }
    }
}
