//! Joins the stocker to the rest of the machine, and takes in what peers and the worker say of runs.

use std::sync::Arc;

use kestrel_chain::BlockId;

use super::download::Scheduler;
use super::stock::View;
use super::upload::Uploader;
use crate::limits::MAX_OFFERED_RANGES;
use crate::{Edition, HeldRuns, Job, Machine, PeerId, RunId, RunInventory, RunVerdict};

impl Machine {
    /// Whether proven runs are fetched, kept and served.
    pub(crate) fn takes_proofs(&self) -> bool {
        self.takes_proofs && !self.check.proofs().has_ended()
    }

    pub(crate) fn stock_runs(&mut self) {
        let (tip, takes_proofs) = (self.replay.tip.height(), self.takes_proofs());
        let view = (self.host.is_some() && self.replay.tip == self.target).then(|| View {
            downloads: &self.downloads,
            held_from: self.replay.held_from,
            tip,
            takes_proofs,
            is_listed: self.signer.is_some() || self.reach.profile().reach.is_dialable(),
        });
        self.stocker.run(view, &mut self.out);
    }

    pub(crate) fn on_holds_runs(&mut self, id: PeerId, runs: Arc<HeldRuns>) {
        if runs.has_more_ranges_than(MAX_OFFERED_RANGES) {
            return self.expel(id);
        }
        if let Some(address) = self.peers.get(&id).and_then(|peer| peer.dialable_at()) {
            self.directory.on_holdings(address, &runs);
        }
        // A leaf becomes a supplier by offering history. To a provider, a member supplies only runs.
        if self.peers.get(&id).is_some_and(|peer| peer.is_member()) {
            self.enlist_for_runs(id);
        }
        self.fetch(|it, view, out| it.on_holds_runs(view, out, id, runs));
        self.stocker.look_soon(&mut self.out);
    }

    pub(crate) fn on_runs_listed(&mut self, inventory: RunInventory) {
        if self.stocker.on_listed(&mut self.out, inventory, self.replay.tip.height()) {
            self.fetch(Scheduler::on_chain_changed);
            self.serve(Uploader::on_runs_changed);
        }
    }

    pub(crate) fn on_run_end_read(&mut self, last: Option<BlockId>) {
        if let Some(order) = self.stocker.on_run_end_read(&mut self.out, last) {
            self.downloads.stock(&mut self.out, Some(order));
        }
    }

    pub(crate) fn on_run_checked(
        &mut self,
        run: RunId,
        edition: Option<Edition>,
        verdict: RunVerdict,
    ) {
        if let RunVerdict::FalseProof(evidence) = &verdict {
            self.on_false_proof(evidence.clone());
        }
        self.stocker.on_log_changed(&mut self.out);
        self.fetch(|it, _, out| it.on_run_checked(out, run, edition, verdict));
    }

    /// The worker has dropped its proven runs. Which of the held blocks came in one is not known, so
    /// all are fetched again.
    pub(crate) fn on_proofs_ended(&mut self) {
        self.stocker.on_log_changed(&mut self.out);
        self.replay.forget_held(&mut self.out, |_| false);
        self.downloads.give_up_runs(&mut self.out);
        self.fetch(Scheduler::on_chain_changed);
    }

    /// The worker now holds these blocks of a run.
    pub(crate) fn on_run_gained(&mut self, run: RunId, blocks: Vec<BlockId>) {
        let is_taken = self.takes_proofs() || !run.proven;
        for block in blocks {
            self.dialler.on_progress();
            if is_taken && self.target.contains(block) && !self.replay.tip.contains(block) {
                self.replay.held.insert(block);
                self.stats.blocks_from_runs += 1;
            } else {
                self.out.job(Job::Forget { block });
            }
        }
        self.alarms.replay.ring();
        self.fetch(Scheduler::on_chain_changed);
    }
}
