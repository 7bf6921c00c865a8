//! Fills a host's log of runs in the background, one run at a time, and only while it lacks no block.
//!
//! A host that has a span's bundles builds the run itself, and fetches at most the proofs. That is
//! also the check of every run against the blocks that the host saw.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kestrel_chain::{BlockId, Span};

use super::download::Scheduler;
use super::proving::Turns;
use crate::limits::STOCKING_GAP;
use crate::outbox::Outbox;
use crate::timing::{Alarm, jitter};
use crate::{HeldRuns, Job, RunId, RunInventory, SliceSet};

/// What the stocker reads of the rest of the machine.
pub(crate) struct View<'a> {
    pub downloads: &'a Scheduler,
    /// The numbers of the settled spans whose bundles are in the log.
    pub buildable: Range<u32>,
    pub tip: u32,
    pub takes_proofs: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    /// The span's last block is being looked up, so that the whole run or its proofs can be asked for.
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
    inventory: RunInventory,
    listing: Listing,
    task: Option<(Span, Step)>,
    /// Spans that have been tried, in each form, since the last block. One that fails waits for the next.
    tried: BTreeSet<(Span, bool)>,
    /// `None` unless this is a provider that proves.
    turns: Option<Turns>,
    alarm: Alarm,
}

impl Stocker {
    pub fn new(turns: Option<Turns>, out: &mut Outbox) -> Self {
        out.job(Job::ListRuns);
        let (inventory, task, tried) = Default::default();
        Self { inventory, listing: Listing::Running, task, tried, turns, alarm: Alarm::silent() }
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
    pub fn on_listed(&mut self, out: &mut Outbox, inventory: RunInventory) -> bool {
        if std::mem::replace(&mut self.listing, Listing::Current) == Listing::Overtaken {
            self.on_log_changed(out);
        }
        self.look_soon(out);
        std::mem::replace(&mut self.inventory, inventory).held != self.inventory.held
    }

    pub fn on_ledger_moved(&mut self, out: &mut Outbox, tip: u32) {
        self.tried.clear();
        // The worker drops a span's run when it applies another branch's block in place of the last.
        if Span::of(tip).last() == tip && self.held().has_any(Span::of(tip)) {
            self.on_log_changed(out);
        }
        self.look_soon(out);
    }

    /// The wait keeps this work away from a new block, and a fleet from acting in step.
    pub fn look_soon(&mut self, out: &mut Outbox) {
        if self.alarm.at() == Duration::MAX {
            self.alarm.set(out.now + jitter(&mut out.rng, STOCKING_GAP));
        }
    }

    /// Returns which parts of which run to fetch.
    pub fn on_span_read(
        &mut self,
        out: &mut Outbox,
        last: Option<BlockId>,
    ) -> Option<(RunId, SliceSet)> {
        let Some((span, Step::Reading { proven, is_whole })) = self.task else { return None };
        let Some(last) = last else {
            self.on_task_ended(out);
            return None;
        };
        self.task = Some((span, Step::Fetching));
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

    /// This provider's prover has finished with a span.
    pub fn on_proven(&mut self, out: &mut Outbox, span: Span, front: Option<Bytes>) {
        let was_asked = self.turns.as_mut().is_some_and(|it| it.on_proven(span, front.is_some()));
        if was_asked && front.is_some() {
            out.job(Job::BuildRun { span, front });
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
            let buildable = if view.takes_proofs { view.buildable.clone() } else { 0..0 };
            turns.review(out, held, buildable, view.tip);
        }
        if self.task.is_some() {
            return;
        }
        let step = |(span, proven): (Span, bool)| {
            let is_whole = !view.buildable.contains(&span.0);
            match proven {
                true if held.proven.contains(span) || !view.takes_proofs => None,
                false if held.has_any(span) => None,
                false if !is_whole => Some(Step::Building),
                _ => view
                    .downloads
                    .is_offered(span, proven)
                    .then_some(Step::Reading { proven, is_whole }),
            }
        };
        let wanted = view.buildable.clone().rev().map(Span);
        let next = (wanted.flat_map(|span| [(span, true), (span, false)]))
            .filter(|form| !self.tried.contains(form))
            .find_map(|form| Some((form, step(form)?)));
        let Some(((span, proven), step)) = next else { return };
        self.tried.insert((span, proven));
        self.task = Some((span, step));
        out.job(match step {
            Step::Building => Job::BuildRun { span, front: None },
            _ => Job::ReadSpan { span },
        });
    }
}
