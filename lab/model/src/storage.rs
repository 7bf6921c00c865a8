//! A host's disk and the worker over it, either its own or shared with the fleet.

use std::sync::Arc;

use kestrel_chain::BlockId;
use kestrel_protocol::{Done, Job, Reason, Resume, Status};
use kestrel_scenario::{Damage, Figures, Files};
use kestrel_store::{
    BundleLog, Disk, LedgerView, MemoryDisk, RunLog, Store, Task, is_ledger_file, replace_file,
};
use kestrel_worker::wallet::WalletFile;
use kestrel_worker::{Runs, Worker};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::runs::Proofs;
use crate::shared_worker::{Saved, SharedWorker};
use crate::world::World;

/// A power cut during a snapshot comes within this many of its writes and syncs.
const TASK_OPERATIONS: u64 = 12;

/// What outlives a process.
#[derive(Clone)]
pub enum Storage {
    Own(Box<OwnDisk>),
    Shared(Saved),
}

pub struct OwnDisk {
    disk: MemoryDisk,
    /// What it held at first, to restore as an old backup.
    original: MemoryDisk,
    /// File names in the order in which they were first seen.
    arrivals: Vec<String>,
}

impl Clone for OwnDisk {
    fn clone(&self) -> Self {
        Self::new(&self.disk)
    }
}

impl OwnDisk {
    pub fn new(template: &MemoryDisk) -> Self {
        Self { disk: template.fork(), original: template.fork(), arrivals: Vec::new() }
    }

    fn note_arrivals(&mut self) {
        let files = ledger_files(&self.disk);
        self.arrivals.retain(|name| files.contains(name));
        for file in files {
            if !self.arrivals.contains(&file) {
                self.arrivals.push(file);
            }
        }
    }

    fn damage(&mut self, how: Damage, files: Files, rng: &mut impl Rng) {
        self.note_arrivals();
        let victims = match files {
            Files::Any => Vec::from_iter(self.arrivals.choose(rng).cloned()),
            Files::Newest => Vec::from_iter(self.arrivals.last().cloned()),
            Files::All if how == Damage::Stale => {
                [self.arrivals.clone(), ledger_files(&self.original)].concat()
            }
            Files::All => self.arrivals.clone(),
        };
        for name in victims {
            let old = self.original.map(&name);
            let harmed = match (how, old) {
                (Damage::Corrupt, _) => self.disk.damage(&name, |bytes| {
                    let at = rng.random_range(0..bytes.len().max(1));
                    bytes.iter_mut().skip(at).take(4).for_each(|byte| *byte ^= 0x55);
                }),
                (Damage::Truncate, _) => self.disk.damage(&name, |bytes| {
                    bytes.truncate(rng.random_range(0..bytes.len().max(1)));
                }),
                (Damage::Stale, Ok(old)) => replace_file(&self.disk, &name, &old),
                (Damage::Delete | Damage::Stale, _) => self.disk.remove(&name),
            };
            // Restoring a backup fails on a full disk, which is a kind of damage too.
            drop(harmed);
        }
    }
}

fn ledger_files(disk: &MemoryDisk) -> Vec<String> {
    let names = disk.list().unwrap_or_default().into_iter().map(|file| file.name);
    names.filter(|name| is_ledger_file(name)).collect()
}

impl Storage {
    /// Providers keep an archive.
    pub fn open(&self, is_provider: bool, world: &World) -> anyhow::Result<(Jobs, Resume)> {
        Ok(match self {
            Storage::Own(own) => {
                let cap = world.commons.history.bytes.filter(|_| !is_provider);
                let (mark, proofs) = (world.commons.mark, world.commons.proofs);
                let (worker, resume) = open_worker(&own.disk, &world.store, cap, mark, proofs)?;
                let wallet = WalletFile::new(Arc::new(own.disk.clone()), world.coin);
                let snapshot = worker.store().snapshots().pop();
                let shown = Some(worker.store().verified_view());
                (
                    Jobs::Own(Box::new(OwnWorker { worker, wallet, task: None, snapshot, shown })),
                    resume,
                )
            }
            Storage::Shared(saved) => {
                let (worker, resume) =
                    SharedWorker::open(saved.clone(), is_provider, &world.commons);
                (Jobs::Shared(worker), resume)
            }
        })
    }

    /// Takes back what a process leaves. A snapshot under way may get part of the way.
    pub fn close(&mut self, jobs: Jobs, lose_power: bool, world: &World, rng: &mut impl Rng) {
        match (self, jobs) {
            (Storage::Own(own), Jobs::Own(mut open)) => {
                if let Some(task) = open.task.take().filter(|_| lose_power) {
                    own.disk.fail_after(rng.random_range(0..TASK_OPERATIONS));
                    let _cut_short = task.run();
                }
                // The process gets no chance to tidy up, so its destructors see a disk of their own.
                own.disk = own.disk.fork();
                if lose_power {
                    own.disk.lose_power(rng.random());
                }
            }
            (Storage::Shared(saved), Jobs::Shared(worker)) => {
                *saved = worker.saved;
                if lose_power {
                    saved.lose_power(&world.commons);
                }
            }
            _ => unreachable!("a host keeps one kind of storage"),
        }
    }

    /// The files of a host that has its own.
    pub fn disk(&mut self) -> Option<&mut MemoryDisk> {
        match self {
            Storage::Own(own) => Some(&mut own.disk),
            Storage::Shared(_) => None,
        }
    }

    /// Shared storage never fills.
    pub fn set_full(&mut self, full: bool) {
        if let Storage::Own(own) = self {
            own.disk.set_capacity(full.then(|| own.disk.used_bytes()));
        }
    }

    /// Shared storage has no files, so any damage takes it back to the release snapshot.
    pub fn damage(&mut self, how: Damage, files: Files, world: &World, rng: &mut impl Rng) {
        match self {
            Storage::Own(own) => own.damage(how, files, rng),
            Storage::Shared(saved) => {
                *saved = Saved::new(&world.commons.anchor, world.commons.anchor.clone());
            }
        }
    }

    /// Call it after each snapshot, so that `Files::Newest` can tell which file that is.
    pub fn note_arrivals(&mut self) {
        if let Storage::Own(own) = self {
            own.note_arrivals();
        }
    }
}

pub fn open_worker(
    disk: &MemoryDisk,
    options: &kestrel_store::Options,
    log_bytes: Option<u64>,
    mark: u8,
    proofs: Proofs,
) -> kestrel_store::Result<(Worker, Resume)> {
    let disk = Arc::new(disk.clone());
    let store = Store::open(disk.clone(), options.clone())?;
    // Only a provider's log has no cap.
    let replays_proofs = proofs.are_on() && log_bytes.is_some();
    let runs = Runs::new(RunLog::open(disk.clone())?, mark, replays_proofs);
    let log = BundleLog::open(disk, log_bytes)?;
    Worker::open_with(store, log, Some(runs), mark, Arc::new(proofs), &mut ())
}

/// With erratic jobs, a worker rests after one block in this many.
const REST_ODDS: u8 = 3;

/// A running process's worker.
pub enum Jobs {
    Own(Box<OwnWorker>),
    Shared(SharedWorker),
}

pub struct OwnWorker {
    pub worker: Worker,
    pub wallet: WalletFile,
    /// The snapshot or compaction that is under way.
    task: Option<Task>,
    snapshot: Option<BlockId>,
    /// The view that was published with the last status.
    pub shown: Option<LedgerView>,
}

/// Why a node can't give the figures at the block that its status names.
pub enum NoFigures {
    NoView,
    /// The store has fallen back, if there is anything to tell the machine.
    Damaged(Option<Done>),
}

impl Jobs {
    pub fn run(&mut self, job: Job, world: &World) -> Option<Done> {
        match self {
            Jobs::Own(own) => {
                let done = own.worker.run(job, &mut own.wallet);
                // A real node rests when it is idle, which may be after any block.
                if let Some(Done::Applied { block, .. }) = &done
                    && world.erratic
                    && block.hash[0] % REST_ODDS == 0
                {
                    own.worker.rest();
                }
                done
            }
            Jobs::Shared(worker) => worker.run(job, &world.commons),
        }
    }

    /// Whether a snapshot or compaction has just begun.
    pub fn begin_task(&mut self) -> bool {
        let Jobs::Own(own) = self else { return false };
        if own.task.is_some() {
            return false;
        }
        own.task = own.worker.next_task();
        own.task.is_some()
    }

    /// A failure is the store's to try again.
    pub fn finish_task(&mut self) {
        if let Jobs::Own(own) = self {
            let _outcome = own.task.take().map(Task::run);
        }
    }

    /// The store's newest snapshot, if that has changed since the last call.
    pub fn new_snapshot(&mut self) -> Option<BlockId> {
        let Jobs::Own(own) = self else { return None };
        let newest = own.worker.store().snapshots().pop();
        newest.filter(|_| std::mem::replace(&mut own.snapshot, newest) != newest)
    }

    /// Takes the view at a status's block, as a node does when it publishes one.
    pub fn show(&mut self, Status { block, reason, .. }: Status) {
        if let Jobs::Own(own) = self {
            let kept = own.shown.take().filter(|view| view.block() == block);
            let is_verified = |view: &LedgerView| {
                reason == Reason::Current || !kept.iter().any(|kept| kept.contradicts(view))
            };
            own.shown = own.worker.store().view_at(block).filter(is_verified).or(kept);
        }
    }

    /// What a balance call gives for the block last shown.
    pub fn figures(&mut self, block: BlockId, world: &World) -> Result<Arc<Figures>, NoFigures> {
        match self {
            Jobs::Own(own) => {
                let view = own.shown.as_ref().ok_or(NoFigures::NoView)?;
                world
                    .watched
                    .figures(view)
                    .map_err(|_| NoFigures::Damaged(own.worker.repair(&mut ())))
            }
            Jobs::Shared(_) => {
                let mined = world.commons.catalogue.get(block).ok_or(NoFigures::NoView)?;
                Ok(mined.figures.clone())
            }
        }
    }
}
