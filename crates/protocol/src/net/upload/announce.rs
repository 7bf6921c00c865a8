//! Tells peers what this node has: new slices, and the history that it holds.

use std::time::Duration;

use kestrel_chain::BlockId;

use super::{Context, Uploader};
use crate::limits::{BULK_HAVE_GAP, BULK_SLICES, HAVE_GAP, HOLDS_GAP, MAX_OFFERED_RANGES};
use crate::net::peer::Kind;
use crate::{Message, PeerId, SliceSet};

#[derive(Default)]
pub(super) struct Announcer {
    /// Counts changes. Each peer remembers the version that it was last told.
    version: u64,
    /// The version at which the held history last changed.
    holds: u64,
    /// The same for the log of runs, and whether that has changed again since.
    runs: u64,
    has_new_runs: bool,
    /// It has changed again since, and more blocks are to come. They are told together by this time.
    holds_due: Option<Duration>,
    /// The version and the time at which relays, and leaves, were last told.
    told: [(u64, Duration); 2],
}

fn holds(cx: &Context, to: BlockId) -> Message {
    // What a provider's log lacks, its full node has.
    Message::Holds { from: if cx.duty.is_provider() { 0 } else { cx.replay.held_from }, to }
}

/// Tells a peer of the runs that this node has. It comes before `Holds`, or bundles would be asked for first.
pub(super) fn offer_runs(cx: &mut Context, id: PeerId) {
    cx.out.send(id, Message::HoldsRuns(cx.runs.limited(MAX_OFFERED_RANGES)));
}

impl Uploader {
    /// When relays, or leaves, may next be told.
    fn announcement_due(&self, class: usize) -> Duration {
        let open = self.stock.values().filter(|it| it.have != it.all);
        let slices: usize = open.map(|it| it.all.len()).sum();
        let least = if slices > BULK_SLICES { BULK_HAVE_GAP } else { Duration::ZERO };
        self.announcer.told[class].1 + HAVE_GAP[class].max(least)
    }

    /// Notes a change, and returns its version.
    pub fn announce_soon(&mut self, cx: &Context) -> u64 {
        self.announcer.version += 1;
        if cx.duty.is_host() {
            self.alarm.set(self.announcement_due(0));
        }
        self.announcer.version
    }

    pub fn on_ledger_moved(&mut self, cx: &mut Context) {
        self.offer_history(cx);
        if cx.duty.is_host() {
            self.announcer.holds_due.get_or_insert(cx.out.now + HOLDS_GAP);
        }
        self.refresh_holds(cx);
    }

    pub fn on_runs_changed(&mut self, cx: &mut Context) {
        self.announcer.has_new_runs = true;
        self.on_ledger_moved(cx);
    }

    fn refresh_holds(&mut self, cx: &Context) {
        let is_due = |due: &mut Duration| {
            cx.replay.tip == *cx.target || self.alarm.reached(cx.out.now, *due)
        };
        if self.announcer.holds_due.take_if(is_due).is_some() {
            self.announcer.holds = self.announce_soon(cx);
            if std::mem::take(&mut self.announcer.has_new_runs) {
                self.announcer.runs = self.announcer.holds;
            }
        }
    }

    /// Tells a new member, or a visitor that wants blocks, what this node has.
    pub fn introduce(&mut self, cx: &mut Context, id: PeerId) {
        let Some(peer) = cx.peers.get(&id).filter(|peer| peer.kind != Kind::Provider) else {
            return;
        };
        // `Holds` covers the blocks that are applied. A leaf is told of the others too, since it
        // comes too late to ask for a stripe of them.
        let unapplied = self.stock.iter().filter(|(block, _)| !cx.replay.tip.contains(**block));
        for (&block, stocked) in unapplied.filter(|(_, it)| peer.is_member() && !it.have.is_empty())
        {
            cx.out.send(id, Message::Have { block, slices: stocked.have });
        }
        self.clients.entry(id).told = self.announcer.version;
        let to = self.ration_offer(cx, id);
        if !cx.runs.is_empty() {
            offer_runs(cx, id);
        }
        if let Some((from, to)) = cx.replay.held_before_runs {
            cx.out.send(id, Message::Holds { from, to });
        }
        cx.out.send(id, holds(cx, to));
    }

    /// A provider has its blocks from its full node, and wants only the proofs that others have made.
    fn offer_runs_to_providers(&mut self, cx: &mut Context) {
        for (&id, _) in
            cx.peers.iter().filter(|(_, it)| it.kind == Kind::Provider && it.is_member())
        {
            let told = std::mem::replace(&mut self.clients.entry(id).told, self.announcer.version);
            if self.announcer.runs > told {
                offer_runs(cx, id);
            }
        }
    }

    pub(super) fn announce(&mut self, cx: &mut Context) {
        if !cx.duty.is_host() {
            return;
        }
        self.refresh_holds(cx);
        let (now, version) = (cx.out.now, self.announcer.version);
        let holds = holds(cx, cx.replay.tip.id());
        for (class, kind) in [Kind::Relay, Kind::Leaf].into_iter().enumerate() {
            let due = self.announcement_due(class);
            if self.announcer.told[class].0 == version || !self.alarm.reached(now, due) {
                continue;
            }
            self.announcer.told[class] = (version, now);
            if kind == Kind::Relay {
                self.offer_runs_to_providers(cx);
            }
            // A relay's leaves have asked for every slice already. They need to know only where to
            // turn if a stripe fails, which `Holds` tells them.
            let names_slices = kind == Kind::Relay || cx.duty.is_provider();
            for (&id, _) in cx.peers.iter().filter(|(_, p)| p.kind == kind && p.follows()) {
                let told = std::mem::replace(&mut self.clients.entry(id).told, version);
                let supplier = cx.downloads.supplier(id);
                for (&block, stocked) in
                    self.stock.iter().filter(|(_, it)| names_slices && it.version > told)
                {
                    let theirs =
                        supplier.map_or(SliceSet::EMPTY, |it| it.slices(block, Some(stocked.all)));
                    if !(stocked.have - theirs).is_empty() {
                        cx.out.send(id, Message::Have { block, slices: stocked.have });
                    }
                }
                if self.announcer.runs > told {
                    offer_runs(cx, id);
                }
                if self.announcer.holds > told {
                    cx.out.send(id, holds.clone());
                }
            }
        }
    }
}
