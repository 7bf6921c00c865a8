//! The jobs that move the ledger.

use std::fmt::Display;
use std::sync::Arc;

use kestrel_chain::{Chain, Run, Verifier};
use kestrel_proof::RunVerifier;
use kestrel_protocol::{Done, Job, Resume, Stall};
use kestrel_store::{BundleLog, Result, Store, Task};

use crate::limits::{
    GLANCE_BLOCKS, GLANCE_REACH_BLOCKS, RELAY_LINGERS, REPLAY_BLOCKS, SHEET_BLOCKS, UNLOGGED_BLOCKS,
};
use crate::pieces::Pieces;
use crate::{Glance, Observer, Reader, Runs, observed_task};

/// The ledger's one writer.
pub struct Worker {
    store: Store,
    log: BundleLog,
    reader: Reader,
    /// The tip and the blocks just under it that came thin, oldest first. Encoding them for the log
    /// costs as much as applying them, so it waits. A crash meanwhile costs only fetching them again.
    unlogged: Vec<Chain>,
    /// The rests passed over since those were last logged.
    lingered: u8,
}

impl Worker {
    /// Takes the ledger from the store's snapshot to where it stood, by replaying the log.
    pub fn open(
        store: Store,
        log: BundleLog,
        mark: u8,
        observer: &mut dyn Observer,
    ) -> Result<(Self, Resume)> {
        Self::open_with(store, log, None, mark, Arc::new(RunVerifier), observer)
    }

    /// The same with a log of runs. The model and the tests of the guards give another verifier.
    pub fn open_with(
        store: Store,
        log: BundleLog,
        runs: Option<Runs>,
        mark: u8,
        verifier: Arc<dyn Verifier>,
        observer: &mut dyn Observer,
    ) -> Result<(Self, Resume)> {
        let reader =
            Reader::new(Pieces::new(mark, log.clone(), runs, store.scratch()), &store, verifier);
        if reader.notes.evidence(Run::VERSION).is_some() {
            reader.pieces.runs.iter().for_each(Runs::end_proofs);
        }
        let mut worker = Self { store, log, reader, unlogged: Vec::new(), lingered: 0 };
        worker.replay_log(observer);
        worker.reader.pieces.share_cap();
        let resume = worker.resume();
        Ok((worker, resume))
    }

    /// Where the ledger stands, for a new machine.
    pub fn resume(&self) -> Resume {
        Resume {
            tip: self.store.chain().clone(),
            ledger: self.store.ledger_hash(),
            held_from: self.held_from(),
            proven: self.store.view().proven(),
            verified: self.store.verified_view().chain().clone(),
            false_proof: self.reader.notes.evidence(Run::VERSION),
        }
    }

    fn held_from(&self) -> u32 {
        self.log.held_from(self.store.chain().height().saturating_sub(self.unlogged.len() as u32))
    }

    pub fn reader(&self) -> Reader {
        self.reader.clone()
    }

    pub fn store(&self) -> &Store {
        &self.store
    }

    /// Runs any job.
    pub fn run(&mut self, job: Job, observer: &mut dyn Observer) -> Option<Done> {
        let done = match job {
            Job::Apply { block } => self.apply(&block, observer),
            Job::Rewind { toward } => self.go_back(Store::rewind, &toward, observer),
            Job::Revalidate { toward } => self.go_back(Store::revalidate, &toward, observer),
            Job::DropProofs { above } => {
                let stood_at = self.store.chain().clone();
                self.go_back(|store, _| store.drop_proven(above), &stood_at, observer)
            }
            other => return self.reader.run(other),
        };
        // The quiet before a rest counts from this job, so the pieces that led to it are forgotten.
        self.reader.pieces.were_arriving();
        self.reader.follow(&self.store);
        Some(done)
    }

    /// The next snapshot or compaction, to run on any thread. Ask after each ledger job and task.
    pub fn next_task(&mut self) -> Option<Task> {
        let task = self.store.next_task();
        self.reader.follow(&self.store);
        task
    }

    /// Runs every task that is due, on this thread.
    pub fn run_tasks(&mut self) -> Result<()> {
        std::iter::from_fn(|| self.next_task()).try_for_each(Task::run)
    }

    /// Lookups that spare threads can do for checked blocks a little ahead. Ask after each ledger job.
    pub fn glances(&self) -> impl Iterator<Item = Glance> {
        // The very next block would only wait for its own.
        let first = self.store.chain().height().saturating_add(2);
        let waiting =
            move |count| self.reader.pieces.waiting_at(first..first.saturating_add(count));
        std::iter::from_fn(move || {
            let is_due = waiting(GLANCE_BLOCKS).iter().any(|block| !block.is_glanced());
            is_due.then(|| Glance::of(waiting(GLANCE_REACH_BLOCKS), self.store.view()))?
        })
    }

    /// Whether it is time to rest: no piece of a block has come since the last ledger job, or since
    /// this was last asked. After relaying a new branch it says no [`RELAY_LINGERS`] times more.
    pub fn is_quiet(&mut self) -> bool {
        let pieces = &self.reader.pieces;
        if pieces.were_arriving() {
            return false;
        }
        let lingers = self.lingered < RELAY_LINGERS
            && self.unlogged.iter().any(|block| pieces.is_relayed(block.id()));
        self.lingered += u8::from(lingers);
        !lingers
    }

    /// Does the work that no trader waits for, and gives up the memory of a burst. Call it when no
    /// block has come for a while, then ask for tasks.
    pub fn rest(&mut self) {
        self.store.rest();
        self.reader.follow(&self.store);
        self.complete_log();
        let newest = self.store.recent().rev().take(SHEET_BLOCKS).map(|view| view.block());
        self.reader.pieces.rest(&newest.collect::<Vec<_>>());
    }

    /// Logs every applied block. Call it before a stop.
    pub fn complete_log(&mut self) {
        self.lingered = 0;
        self.unlogged.drain(..).for_each(|block| self.reader.pieces.log_kept(&block));
    }

    /// Falls back to a sound snapshot if a read has found damage. Call it when one fails, and give
    /// the machine the result.
    pub fn repair(&mut self, observer: &mut dyn Observer) -> Option<Done> {
        let stood_at = self.store.chain().clone();
        let done = self.repair_toward(&stood_at, observer);
        self.reader.follow(&self.store);
        done
    }

    /// Jumps ahead to a snapshot at `height` that has been put on the disk, unless the ledger has got
    /// that far. Give the machine the result.
    pub fn skip_to(&mut self, height: u32, observer: &mut dyn Observer) -> Option<Done> {
        let stood_at = Some(self.store.chain().clone()).filter(|tip| tip.height() < height)?;
        let done = self.go_back(|store, _| store.reopen(), &stood_at, observer);
        self.reader.follow(&self.store);
        Some(done)
    }

    /// Stops at the first bundle that is missing or damaged. The machine fetches the rest.
    fn replay_log(&mut self, observer: &mut dyn Observer) {
        let mut headers = Vec::new().into_iter();
        loop {
            if headers.len() == 0 {
                headers = self.log.branch_after(self.store.chain().id(), REPLAY_BLOCKS).into_iter();
            }
            if let Some(runs) = self.reader.pieces.runs.as_ref().filter(|_| headers.len() == 0) {
                headers = runs.branch_after(self.store.chain().id(), &self.log).into_iter();
            }
            let Some(header) = headers.next() else { break };
            let Ok(block) = self.store.chain().extend_trusted(self.store.params(), &header) else {
                break;
            };
            match self.apply(&block, observer) {
                Done::Applied { .. } => {}
                // Each fall-back discards a damaged file, so this ends.
                Done::Rewound { .. } => headers = Vec::new().into_iter(),
                _ => break,
            }
            let mut tasks = std::iter::from_fn(|| self.store.next_task());
            if let Err(error) = tasks.try_for_each(|task| observed_task(task, observer)()) {
                tracing::warn!(%error, "can't write a snapshot");
            }
        }
        self.reader.follow(&self.store);
    }

    fn apply(&mut self, block: &Chain, observer: &mut dyn Observer) -> Done {
        if let Some(fell_back) = self.repair_toward(block, observer) {
            return fell_back;
        }
        let stalled = |cause| Done::Stalled { block: block.id(), cause };
        if block.header().prev_blockhash != self.store.chain().hash() {
            return stalled(Stall::NotNext);
        }
        let Some(prepared) = self.reader.pieces.prepared(block.id()) else {
            return stalled(Stall::Missing);
        };
        let delta = match prepared.apply(&self.store, block.height()) {
            Ok(Ok(delta)) => delta,
            Ok(Err(error)) => return self.fail(error, block, observer),
            Err(error) => return self.fail(error, block, observer),
        };
        // The moves are large, and their memory serves the commit.
        let contents = prepared.block.clone();
        drop(prepared);
        let committed = match contents.rests_on_proof() {
            true => self.store.commit_proven(block, &delta, contents.marked().map(|tx| tx.txid())),
            false => self.store.commit(block, &delta),
        };
        let ledger = match committed {
            Ok(ledger) => ledger,
            Err(error) => return self.fail(error, block, observer),
        };
        if self.unlogged.len() < UNLOGGED_BLOCKS && self.reader.pieces.keep_if_thin(block.id()) {
            self.unlogged.push(block.clone());
        } else {
            self.complete_log();
            self.reader.pieces.retire(block, contents.bundle());
        }
        self.reader.pieces.runs.iter().for_each(|runs| runs.drop_rival_of(block.id()));
        observer.applied(self.store.view(), &contents, &delta);
        let (held_from, proven) = (self.held_from(), self.store.view().proven());
        Done::Applied { block: block.id(), ledger, held_from, proven }
    }

    /// A fault is either damage, which the store can fall back from, or one to wait out.
    fn fail(&mut self, error: impl Display, block: &Chain, observer: &mut dyn Observer) -> Done {
        tracing::warn!(block = %block.id(), %error, "can't apply a block");
        self.repair_toward(block, observer)
            .unwrap_or(Done::Stalled { block: block.id(), cause: Stall::Fault(error.to_string()) })
    }

    fn repair_toward(&mut self, branch: &Chain, observer: &mut dyn Observer) -> Option<Done> {
        let repaired = self.store.repair().inspect_err(|error| {
            tracing::warn!(%error, "can't fall back from damage");
        });
        repaired.unwrap_or(false).then(|| self.rewound(branch, observer))
    }

    fn go_back(
        &mut self,
        how: impl FnOnce(&mut Store, &Chain) -> Result<()>,
        toward: &Chain,
        observer: &mut dyn Observer,
    ) -> Done {
        // The store has moved by the time that it can fail, and every read still checks its pages.
        if let Err(error) = how(&mut self.store, toward) {
            tracing::warn!(%error, "can't fall back from damage");
        }
        self.rewound(toward, observer)
    }

    fn rewound(&mut self, branch: &Chain, observer: &mut dyn Observer) -> Done {
        self.complete_log();
        observer.rewound(self.store.view());
        let tip = self.store.chain().clone();
        let held_to = self.log.held_to(branch, tip.height());
        let (ledger, proven) = (self.store.ledger_hash(), self.store.view().proven());
        Done::Rewound { tip, ledger, held_to, proven }
    }
}
