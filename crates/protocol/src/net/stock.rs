//! Fills a host's log of runs in the background, one run at a time, and only while it lacks no block.
//!
//! A host that has a span's bundles builds the run itself, and fetches at most the proofs. That is
//! also the check of every run against the blocks that the host saw.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kestrel_chain::{BlockId, Extent, Span};

use super::download::Scheduler;
use super::proving::Turns;
use crate::history::{Filling, Retention};
use crate::limits::STOCKING_GAP;
use crate::outbox::Outbox;
use crate::timing::{Alarm, jitter};
use crate::{HeldRuns, HistoryPolicy, Job, RunId, RunInventory, SliceSet, settled_interims};

/// What the stocker reads of the rest of the machine.
pub(crate) struct View<'a> {
    pub downloads: &'a Scheduler,
    /// The height from which the log has every bundle.
    pub held_from: u32,
    pub tip: u32,
    pub takes_proofs: bool,
    /// Whether others can find this host when they look for old runs, so that it should fetch its share.
    pub is_listed: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    /// The run's last block is being looked up, so that the whole run or its proofs can be asked for.
    Reading {
        proven: bool,
        is_whole: bool,
    },
    Fetching,
    Building,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Listing {
    Current,
    Running,
    /// The log may have changed since the listing that is running began.
    Overtaken,
}

pub(crate) struct Stocker {
    pub retention: Retention,
    pub filling: Filling,
    inventory: RunInventory,
    listing: Listing,
    task: Option<(Extent, Step)>,
    /// Runs that have been tried, in each form, since the last block. One that fails waits for the next.
    tried: BTreeSet<(Extent, bool)>,
    /// `None` unless this is a provider that proves.
    turns: Option<Turns>,
    alarm: Alarm,
}

impl Stocker {
    pub fn new(turns: Option<Turns>, policy: HistoryPolicy, out: &mut Outbox) -> Self {
        out.job(Job::ListRuns);
        let (inventory, task, tried) = Default::default();
        let (retention, filling) =
            (Retention::new(policy), Filling::new(out.now + policy.share_delay));
        Self {
            retention,
            filling,
            inventory,
            listing: Listing::Running,
            task,
            tried,
            turns,
            alarm: Alarm::silent(),
        }
    }

    pub fn held(&self) -> &Arc<HeldRuns> {
        &self.inventory.held
    }

    /// The worker may have logged a run or dropped one.
    pub fn on_log_changed(&mut self, out: &mut Outbox) {
        self.listing = match self.listing {
            Listing::Current => {
                out.job(Job::ListRuns);
                Listing::Running
            }
            Listing::Running | Listing::Overtaken => Listing::Overtaken,
        };
    }

    /// Returns whether the runs that the node can offer have changed.
    pub fn on_listed(&mut self, out: &mut Outbox, inventory: RunInventory, tip: u32) -> bool {
        if inventory.was_full {
            self.retention.on_disk_full(&inventory);
        }
        let was = std::mem::replace(&mut self.listing, Listing::Current);
        if let Some(trim) = self.retention.trim(&inventory, tip) {
            out.job(trim);
            self.listing = Listing::Running;
        } else if was == Listing::Overtaken {
            self.on_log_changed(out);
        }
        self.look_soon(out);
        std::mem::replace(&mut self.inventory, inventory).held != self.inventory.held
    }

    /// The ledger cannot be written, perhaps for want of the space that runs take.
    pub fn on_disk_full(&mut self, out: &mut Outbox) {
        self.retention.on_disk_full(&self.inventory);
        self.on_log_changed(out);
    }

    pub fn on_ledger_moved(&mut self, out: &mut Outbox, tip: u32) {
        self.retention.on_block();
        self.tried.clear();
        // The worker drops a run when it applies another branch's block in place of the last.
        if [true, false].into_iter().any(|proven| self.held().has(Extent { last: tip }, proven)) {
            self.on_log_changed(out);
        }
        self.look_soon(out);
    }

    /// The wait keeps this work away from a new block, and a fleet from acting in step.
    pub fn look_soon(&mut self, out: &mut Outbox) {
        if self.alarm.at() > out.now + STOCKING_GAP {
            self.alarm.set(out.now + jitter(&mut out.rng, STOCKING_GAP));
        }
    }

    /// Returns which parts of which run to fetch.
    pub fn on_run_end_read(
        &mut self,
        out: &mut Outbox,
        last: Option<BlockId>,
    ) -> Option<(RunId, SliceSet)> {
        let Some((extent, Step::Reading { proven, is_whole })) = self.task else { return None };
        let Some(last) = last else {
            self.on_task_ended(out);
            return None;
        };
        self.task = Some((extent, Step::Fetching));
        let run = RunId { last, proven };
        Some((run, if is_whole { RunId::ALL_PARTS } else { run.proof_parts() }))
    }

    /// The run has been logged, or could not be.
    pub fn on_task_ended(&mut self, out: &mut Outbox) {
        self.task = None;
        self.on_log_changed(out);
    }

    /// Only a provider's own proofs come with a front, and they are no task of the stocker's.
    pub fn on_built(&mut self, out: &mut Outbox, had_front: bool) {
        match had_front {
            true => self.on_log_changed(out),
            false => self.on_task_ended(out),
        }
    }

    /// This provider's prover has finished with a run.
    pub fn on_proven(&mut self, out: &mut Outbox, extent: Extent, front: Option<Bytes>) {
        let was_asked = self.turns.as_mut().is_some_and(|it| it.on_proven(extent, front.is_some()));
        if was_asked && front.is_some() {
            out.job(Job::BuildRun { extent, front });
        }
        self.look_soon(out);
    }

    /// The ledger has gone back to this height.
    pub fn on_rewound(&mut self, out: &mut Outbox, tip: u32) {
        self.turns.iter_mut().for_each(|turns| turns.on_rewound(out, tip));
        self.on_log_changed(out);
    }

    /// When to call [`Stocker::run`].
    pub fn deadline(&self) -> Duration {
        self.alarm.at()
    }

    /// Starts the next task. There is no view while the node is no host, or lacks a block.
    pub fn run(&mut self, view: Option<View>, out: &mut Outbox) {
        self.alarm = Alarm::silent();
        let Some(view) = view.filter(|_| self.listing == Listing::Current) else { return };
        let held = &self.inventory.held;
        if let Some(turns) = &mut self.turns {
            let held_from = if view.takes_proofs { view.held_from } else { u32::MAX };
            turns.review(out, held, held_from, view.tip);
        }
        if self.task.is_some() {
            return;
        }
        // Callers can have the bundles meanwhile.
        if out.lateness.is_overloaded() && self.turns.is_none() {
            return self.look_soon(out);
        }
        let Some(((extent, proven), step)) =
            self.next_interim(&view).or_else(|| self.next_task(&view))
        else {
            return self.seek(&view, out);
        };
        if matches!(step, Step::Reading { is_whole: true, .. }) {
            self.filling.on_fetch();
        }
        self.tried.insert((extent, proven));
        self.task = Some((extent, step));
        out.job(match step {
            Step::Building => Job::BuildRun { extent, front: None },
            _ => Job::ReadRunEnd { extent },
        });
    }

    /// An interim run is soon replaced, so only the hosts that a waking node turns to fetch its proofs.
    fn next_interim(&self, view: &View) -> Option<((Extent, bool), Step)> {
        let held = &self.inventory.held;
        let is_wanted = |extent: &Extent| {
            view.held_from <= held.needs_bundles_from(extent.span())
                && !held.proves(*extent)
                && !self.tried.contains(&(*extent, true))
                && view.downloads.is_offered(*extent, true)
        };
        let keeps_them = view.is_listed && view.takes_proofs && self.retention.keeps_runs();
        let extent = keeps_them.then(|| settled_interims(view.tip).find(is_wanted))??;
        Some(((extent, true), Step::Reading { proven: true, is_whole: false }))
    }

    /// A run that can't be built from bundles is fetched only in the era that is being filled.
    fn next_task(&self, view: &View) -> Option<((Extent, bool), Step)> {
        let (held, policy) = (&self.inventory.held, &self.retention.policy);
        let sought = self.filling.sought().filter(|_| self.retention.has_room(&self.inventory));
        let filled = sought.map(|span| policy.era_of(span));
        let step = |(span, proven): (Span, bool)| {
            let needed_from = if proven { held.needs_bundles_from(span) } else { span.first() };
            let is_whole = view.held_from > needed_from;
            let is_offered = || view.downloads.is_offered(span, proven);
            match proven {
                _ if is_whole && Some(policy.era_of(span)) != filled => None,
                true if held.proven.contains(span) || !view.takes_proofs => None,
                false if held.has_any(span) => None,
                false if !is_whole => Some(Step::Building),
                _ => is_offered().then_some(Step::Reading { proven, is_whole }),
            }
        };
        let wanted = self.retention.wanted(&self.inventory, view.tip);
        (wanted.flat_map(|span| [(span, true), (span, false)]))
            .filter(|&(span, proven)| !self.tried.contains(&(span.into(), proven)))
            .find_map(|form @ (span, proven)| Some(((span.into(), proven), step(form)?)))
    }

    /// Turns to an era of the host's share that it lacks.
    fn seek(&mut self, view: &View, out: &mut Outbox) {
        let is_offered = |span: Span, proven| {
            view.downloads.is_offered(span, proven) && !self.tried.contains(&(span.into(), proven))
        };
        let missing = (self.retention.wanted(&self.inventory, view.tip))
            .filter(|span| !self.inventory.held.has_any(*span) && span.first() < view.held_from)
            .map(|span| {
                (span, is_offered(span, false) || view.takes_proofs && is_offered(span, true))
            });
        let may_seek = view.is_listed && self.retention.has_room(&self.inventory);
        if (may_seek || self.filling.sought().is_some())
            && self.filling.on_idle((out.now, &mut self.alarm), &mut out.rng, missing)
        {
            self.look_soon(out);
        }
    }
}
