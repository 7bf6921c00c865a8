//! Joins the download scheduler to the rest of the machine, and carries out its events.

use std::time::Duration;

use kestrel_chain::BlockId;

use super::download::{DownloadEvent, News, Portion, Scheduler, Supplier, View};
use super::peer::Kind;
use super::upload::Uploader;
use crate::limits::{FAR_BEHIND_BLOCKS, MAX_LAG, STARVED_AFTER};
use crate::outbox::Outbox;
use crate::{Evidence, Feed, Job, Machine, Message, PeerId, Reach, SliceSet};

impl Machine {
    /// Gives the scheduler an input, and carries out what follows from it.
    pub(crate) fn fetch(&mut self, input: impl FnOnce(&mut Scheduler, &View, &mut Outbox)) {
        let view = View {
            target: &self.target,
            tree: &self.tree,
            replay: &self.replay,
            logged: self.stocker.held(),
            replays_runs: self.signer.is_none(),
            takes_proofs: self.takes_proofs(),
        };
        input(&mut self.downloads, &view, &mut self.out);
        while let Some(event) = self.downloads.poll_event() {
            match event {
                DownloadEvent::Gained { block, all, have } => self.on_gained(block, all, have),
                DownloadEvent::GainedRun { run, blocks } => self.on_run_gained(run, blocks),
                DownloadEvent::Stocked => self.stocker.on_task_ended(&mut self.out),
                DownloadEvent::Unwanted(block) if self.replay.held.contains(&block) => {}
                DownloadEvent::Unwanted(block) => self.out.job(Job::Forget { block }),
                DownloadEvent::Fetched { bytes } => self.uploads.on_fetched(bytes),
                DownloadEvent::Lied(id, block) => self.convict(id, Evidence::BadContents { block }),
                DownloadEvent::Useless(id) => self.expel(id),
                DownloadEvent::Spare(id) => self.close(id),
            }
        }
    }

    fn on_gained(&mut self, block: BlockId, all: SliceSet, have: SliceSet) {
        self.dialler.on_progress();
        if !self.target.contains(block) || self.replay.tip.contains(block) {
            return self.out.job(Job::Forget { block });
        }
        if have == all {
            self.replay.held.insert(block);
            self.alarms.replay.ring();
        }
        self.serve(|it, cx| it.on_gained(cx, block, all, have));
    }

    /// The target, the ledger or what the worker holds has changed.
    pub(crate) fn on_chain_changed(&mut self) {
        self.fetch(Scheduler::on_chain_changed);
        self.serve(Uploader::on_chain_changed);
    }

    /// Blocks may be asked of this peer from now on. A provider asks only its own full node.
    pub(crate) fn enlist(&mut self, id: PeerId) {
        if self.peers.get(&id).is_some_and(|peer| peer.is_source() == self.signer.is_some()) {
            self.enlist_for_runs(id);
            self.ask_about_dissenters();
        }
    }

    /// The same, but a provider takes this peer too, and asks it for nothing but runs for its log.
    pub(crate) fn enlist_for_runs(&mut self, id: PeerId) {
        let Some(peer) = self.peers.get(&id) else { return };
        // A greeting takes one round trip, a dial another, and TCP another.
        let steps = [peer.is_greeted(), peer.dialled.is_some(), !peer.is_quic()];
        let trips = steps.map(u32::from).iter().sum::<u32>().max(1);
        let round_trip = (self.out.now - peer.since) / trips;
        let mut supplier = Supplier::new(peer.kind, peer.is_member(), round_trip);
        supplier.gives_only_runs = peer.is_source() != self.signer.is_some();
        self.downloads.enlist(id, supplier);
    }

    /// Has requests for headers and blocks follow the `Hello` to a relay, which saves a round trip. The relay
    /// is to offer its other blocks even if it has no place for this node.
    pub(crate) fn ask_with_hello(&mut self, id: PeerId) {
        self.enlist_for_runs(id);
        match self.replay.tip == self.target {
            true => self.ask_for_advance(id),
            false => self.fetch(|it, view, _| it.presume_holdings(view, id)),
        }
        self.out.send(id, Message::Subscribe(Feed::Nothing));
        if let Some(block) = self.check.roster.median_block(self.out.now) {
            self.want_header(id, block);
        }
    }

    pub(crate) fn on_holds(&mut self, id: PeerId, from: u32, to: BlockId) {
        // A leaf becomes a supplier by offering history.
        if self.peers.get(&id).is_some_and(|peer| peer.is_member()) {
            self.enlist(id);
        }
        let is_punched = self.peers.get(&id).is_some_and(|peer| peer.reach == Reach::Punched);
        self.downloads.supplier_mut(id).into_iter().for_each(|it| it.is_punched = is_punched);
        self.fetch(|it, view, _| it.on_holds(view, id, from, to));
        self.serve(Uploader::offer_history);
    }

    /// A peer has just taken up the `count` blocks that end in `tip`.
    pub(crate) fn on_new_blocks(&mut self, id: PeerId, tip: BlockId, count: usize) {
        let wanted = match self.host {
            // A provider and its members have the block first, and nobody to wait for.
            _ if self.signer.is_some() || self.peers.outbound(Kind::Provider) > 0 => return,
            None => Portion::Stripe,
            // This relay has not passed the header on yet, so that peer can't be waiting for it.
            Some(_) if !self.target.contains(tip) => Portion::HeadStart,
            Some(_) => return,
        };
        self.downloads.on_new_blocks(id, News { tip, count: count as u32, wanted });
    }

    /// Whether the ledger lacks history, and not just the newest few blocks.
    pub(crate) fn is_far_behind(&self) -> bool {
        self.target.height() > self.replay.tip.height() + FAR_BEHIND_BLOCKS
    }

    /// Whether the node lacks blocks, but so few that round trips decide how long they take.
    pub(crate) fn is_a_little_behind(&self) -> bool {
        self.replay.tip != self.target && !self.is_far_behind()
    }

    /// Whether the providers are several blocks ahead, but not far. Their headers may have yet to come.
    pub(crate) fn is_back_from_nap(&self) -> bool {
        let lacked = self.expected_height().saturating_sub(self.replay.tip.height());
        (MAX_LAG + 1..=FAR_BEHIND_BLOCKS).contains(&lacked)
    }

    /// Since when the node has waited in vain for a block, or for any provider to sign it.
    pub(crate) fn stuck_since(&self) -> Option<Duration> {
        let signed =
            self.check.roster.credible_tips(self.out.now).any(|tip| tip.contains(self.target.id()));
        // Far behind, the target is only the last header so far, and the ledger needs no word to go on.
        let is_on_its_way = self.is_far_behind() && self.target.contains(self.replay.tip.id());
        self.downloads
            .starved_since()
            .or((!signed && !is_on_its_way).then_some(self.check.target_grew_at()))
    }

    /// Whether nothing of the next block has come for long, from any peer.
    pub(crate) fn is_starved(&self) -> bool {
        self.downloads.starved_since().is_some_and(|since| self.out.now >= since + STARVED_AFTER)
    }
}
