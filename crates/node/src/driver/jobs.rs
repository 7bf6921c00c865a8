//! Runs each job on the thread that suits it.

use std::sync::mpsc::RecvTimeoutError;
use std::sync::{Arc, mpsc as sync_mpsc};
use std::task::{Context, Poll};
use std::thread::{self, JoinHandle};
use std::time::Instant;

use kestrel_chain::{BlockId, TokenBlock};
use kestrel_ledger::Delta;
use kestrel_network::Network;
use kestrel_proof::RunVerifier;
use kestrel_protocol::{Done, Job, Piece, Resume};
use kestrel_store::{BundleLog, Disk, Folder, LedgerView, Limits, Options, Pin, RunLog, Store};
use kestrel_worker::{Observer, Reader, Runs, Worker, observed_task};
use tokio::sync::mpsc;

use super::votes;
use crate::api::{Block, Resumed};
use crate::limits::{INLINE_JOB_BYTES, LOOKUP_THREADS, REST_AFTER, REST_INTERVAL};
use crate::services::{archive, release};
use crate::{Error, Handle};

/// Work for the ledger's thread that is not one of the machine's jobs. It returns `Done::Rewound` if it moved
/// the tip.
pub type Errand = Box<dyn FnOnce(&mut Worker, &mut dyn Observer) -> Option<Done> + Send>;

#[derive(Default)]
pub struct Observers(pub Vec<Box<dyn Observer + Send>>);

impl Observer for Observers {
    fn applied(&mut self, view: &LedgerView, bundle: &TokenBlock, delta: &Delta) {
        self.0.iter_mut().for_each(|observer| observer.applied(view, bundle, delta));
    }

    fn save_place(&self) -> Box<dyn FnOnce() + Send> {
        let saves = Vec::from_iter(self.0.iter().map(|observer| observer.save_place()));
        Box::new(|| saves.into_iter().for_each(|save| save()))
    }

    fn rewound(&mut self, view: &LedgerView) {
        self.0.iter_mut().for_each(|observer| observer.rewound(view));
    }
}

pub fn store_options(network: &Network) -> Options {
    Options {
        pin: network.signed_release().map(|release| Pin(release.hash)),
        ..Options::new(network.chain.clone(), network.genesis.clone(), network.checkpoint)
    }
}

/// The open ledger, before it has a thread.
pub struct Ledger {
    worker: Worker,
    resume: Resume,
    verified: LedgerView,
    observers: Observers,
}

impl Ledger {
    pub fn open(
        handle: &Handle,
        disk: &Arc<dyn Disk>,
        mut observers: Observers,
    ) -> Result<Self, Error> {
        let (config, network) = (handle.config(), handle.network());
        let limits = if config.threads == 0 { Limits::lean() } else { Limits::roomy() };
        let (pin, builds_on_release) = (handle.release_standing().pin(), !config.is_archive());
        pin.map_or(Ok(()), |pin| release::refuse_if_false(&**disk, pin))?;
        let options = Options { pin, limits, builds_on_release, ..store_options(network) };
        if let (Some(pin), Some(shipped)) = (options.pin, &config.snapshot)
            && builds_on_release
            && let Err(error) =
                Folder::open(&config.folder).and_then(|folder| pin.install(shipped, &folder))
        {
            tracing::warn!(file = %shipped.display(), %error, "cannot use the release snapshot; going on without it");
        }
        let mut store = Store::open(disk.clone(), options)?;
        // The folder may have been a lite node's, and a provider signs only what it has replayed itself.
        if config.provider_key.is_some() {
            store.drop_proven(0)?;
        }
        let log = BundleLog::open(disk.clone(), config.history.bytes)?;
        archive::go_back_for_missing_blocks(config, &mut store, &log)?;
        if store.is_release_false() {
            handle.0.release_standing.send_replace(release::Standing::Refuted);
        }
        handle.0.release.send_replace(store.release());
        let resumed =
            Resumed { block: store.view().block().into(), ledger_hash: store.ledger_hash() };
        handle.0.storage.send_modify(|storage| storage.resumed = Some(resumed));
        let runs = RunLog::open(disk.clone())?;
        let runs = Runs::new(runs, network.mark, config.replays_proofs());
        let (worker, resume) = Worker::open_with(
            store,
            log,
            Some(runs),
            network.mark,
            Arc::new(RunVerifier),
            &mut observers,
        )?;
        handle.0.reader.store(Some(Arc::new(worker.reader())));
        // A provider's ledger has only what its full node accepts.
        let verified = match config.provider_key {
            Some(_) => worker.store().verified_view(),
            None => {
                let (store, votes) = (worker.store(), votes::load(&**disk, &network.roster));
                let is_applied = |block| store.view().contains(block).unwrap_or(false);
                store.verified_view_up_to(votes.verified_height(is_applied))
            }
        };
        let resume = Resume { verified: verified.chain().clone(), ..resume };
        Ok(Self { worker, resume, verified, observers })
    }

    /// The ledger to show until the machine has verified another.
    pub fn view(&self) -> LedgerView {
        self.verified.clone()
    }
}

enum Work {
    Job(Job),
    Errand(Errand),
    /// A snapshot or a compaction has ended, and the next may be due.
    Upkeep,
    Stop,
}

/// These queues have no bound of their own: the machine limits the jobs that it has out.
pub struct Jobs {
    handle: Handle,
    reader: Reader,
    ledger: sync_mpsc::Sender<Work>,
    thread: JoinHandle<Observers>,
    /// `None` says that a thread panicked.
    results: mpsc::UnboundedReceiver<Option<Done>>,
    reporter: Reporter,
}

/// Sends results to the driver, and word of a panic, so that the node stops and does not hang.
#[derive(Clone)]
struct Reporter(mpsc::UnboundedSender<Option<Done>>);

impl Reporter {
    fn send(&self, done: Option<Done>) {
        if done.is_some() {
            let _ = self.0.send(done);
        }
    }
}

impl Drop for Reporter {
    fn drop(&mut self) {
        if thread::panicking() {
            let _ = self.0.send(None);
        }
    }
}

impl Jobs {
    pub fn start(handle: Handle, ledger: Ledger) -> Result<(Self, Resume), Error> {
        let Ledger { worker, resume, observers, .. } = ledger;
        let (ledger, queue) = sync_mpsc::channel();
        let (reporter, results) = mpsc::unbounded_channel();
        let (reporter, reader) = (Reporter(reporter), worker.reader());
        let keeper = Keeper {
            handle: handle.clone(),
            worker,
            observers,
            reporter: reporter.clone(),
            own: ledger.clone(),
        };
        let thread = thread::Builder::new()
            .name("ledger".into())
            .spawn(|| keeper.run(queue))
            .map_err(Error::System)?;
        Ok((Self { handle, reader, ledger, thread, results, reporter }, resume))
    }

    /// Returns the result at once if the job was small enough to run here.
    pub fn submit(&self, job: Job) -> Option<Done> {
        let has_no_threads = self.handle.config().threads == 0;
        if job.is_ledger_job() {
            let _ = self.ledger.send(Work::Job(job));
        } else if is_ordered(&job) || is_small(&job) || has_no_threads && !is_long(&job) {
            return timed(&self.handle, phase(&job), || self.reader.run(job));
        } else {
            let (handle, reader, reporter) =
                (self.handle.clone(), self.reader.clone(), self.reporter.clone());
            tokio::task::spawn_blocking(move || {
                reporter.send(timed(&handle, phase(&job), || reader.run(job)))
            });
        }
        None
    }

    pub fn errand(&self, errand: Errand) {
        let _ = self.ledger.send(Work::Errand(errand));
    }

    pub fn poll_done(&mut self, cx: &mut Context) -> Poll<Result<Done, Error>> {
        self.results
            .poll_recv(cx)
            .map(|done| done.flatten().ok_or(Error::Crashed("ledger or check")))
    }

    pub fn view_at(&self, block: BlockId) -> Option<LedgerView> {
        self.reader.view_at(block)
    }

    /// Returns once nothing writes to the ledger's files any more.
    pub fn finish(self) -> Result<Observers, Error> {
        self.handle.0.reader.store(None);
        let _ = self.ledger.send(Work::Stop);
        self.thread.join().map_err(|_| Error::Crashed("ledger"))
    }
}

/// The ledger's thread.
struct Keeper {
    handle: Handle,
    worker: Worker,
    observers: Observers,
    reporter: Reporter,
    own: sync_mpsc::Sender<Work>,
}

impl Keeper {
    fn run(mut self, queue: sync_mpsc::Receiver<Work>) -> Observers {
        let mut upkeep: Vec<JoinHandle<()>> = Vec::new();
        let (pool, mut patience) = (lookup_pool(self.handle.config().threads), REST_AFTER);
        loop {
            // The store has at most one merge and a few flushes out at a time.
            upkeep.retain(|thread| !thread.is_finished());
            while let Some(thread) =
                self.worker.next_task().and_then(|task| self.start_upkeep(task))
            {
                upkeep.push(thread);
            }
            self.share_release();
            let snapshot = self.worker.store().snapshots().pop().map(Block::from);
            self.handle.0.storage.send_modify(|storage| storage.snapshot = snapshot);
            if let Some(pool) = &pool {
                self.worker.glances().for_each(|glance| pool.spawn(|| glance.run()));
            }
            let (worker, observers) = (&mut self.worker, &mut self.observers);
            let work = queue.recv_timeout(patience);
            let is_idle = work.is_err() && worker.is_quiet();
            patience = if is_idle { (patience * 2).min(REST_INTERVAL) } else { REST_AFTER };
            self.reporter.send(match work {
                Ok(Work::Job(job)) => {
                    timed(&self.handle, phase(&job), || worker.run(job, observers))
                }
                Ok(Work::Errand(errand)) => errand(worker, observers),
                Ok(Work::Upkeep) => None,
                Err(RecvTimeoutError::Timeout) if !is_idle => None,
                // Do what was put off, and give back the memory that the last work took.
                Err(RecvTimeoutError::Timeout) => {
                    worker.rest();
                    self.handle.board().refresh(|block| worker.store().view_at(block));
                    crate::tuning::trim();
                    None
                }
                Ok(Work::Stop) | Err(RecvTimeoutError::Disconnected) => break,
            });
        }
        self.worker.complete_log();
        upkeep.into_iter().for_each(|thread| drop(thread.join()));
        self.observers
    }

    /// A rollback may map the release's file anew, and the store repairs only damage that was found
    /// through its own mapping. The services are woken only if the release is lost. One that has come
    /// back is withheld until the ledger is reopened.
    fn share_release(&self) {
        self.handle.0.release.send_if_modified(|shared| {
            let was_held = shared.is_some();
            *shared = self.worker.store().release().filter(|_| was_held);
            was_held && shared.is_none()
        });
    }

    /// Its own thread keeps the wait for the disk away from blocks and replies.
    fn start_upkeep(&self, task: kestrel_store::Task) -> Option<JoinHandle<()>> {
        let (handle, ledger, reporter) =
            (self.handle.clone(), self.own.clone(), self.reporter.clone());
        let task = observed_task(task, &self.observers);
        let thread = thread::Builder::new().name("snapshot".into()).spawn(move || {
            let _reports_a_panic = reporter;
            if let Err(error) = timed(&handle, "snapshot", task) {
                tracing::warn!(%error, "cannot write a snapshot; it will be tried again");
            }
            let _ = ledger.send(Work::Upkeep);
        });
        thread
            .inspect_err(|error| tracing::warn!(%error, "cannot start a thread for a snapshot"))
            .ok()
    }
}

/// Threads for the lookups of blocks that wait their turn.
fn lookup_pool(threads: usize) -> Option<rayon::ThreadPool> {
    let builder = rayon::ThreadPoolBuilder::new().num_threads(LOOKUP_THREADS);
    (threads > LOOKUP_THREADS).then(|| builder.thread_name(|_| "lookup".into()).build().ok())?
}

/// These must take effect before any later job starts.
fn is_ordered(job: &Job) -> bool {
    matches!(job, Job::Pool { .. } | Job::Forget { .. })
}

/// These take tens of milliseconds, for which no new block should wait.
fn is_long(job: &Job) -> bool {
    matches!(job, Job::CheckRun { .. } | Job::LoadRun { .. } | Job::BuildRun { .. })
}

fn is_small(job: &Job) -> bool {
    match job {
        Job::CheckBundle { parts, .. } => {
            parts.iter().map(|part| part.len()).sum::<usize>() <= INLINE_JOB_BYTES
        }
        Job::CheckOutline { bytes, .. } | Job::CheckSlice { bytes, .. } => {
            bytes.len() <= INLINE_JOB_BYTES
        }
        // Slices are asked only of recent blocks. One that has left memory is decoded once for all of them.
        Job::Read { piece, .. } => *piece != Piece::Bundle,
        Job::ListRuns => true,
        _ => false,
    }
}

fn phase(job: &Job) -> &'static str {
    match job {
        Job::CheckBundle { .. } | Job::CheckOutline { .. } | Job::CheckSlice { .. } => "check",
        Job::CheckRun { .. } | Job::LoadRun { .. } | Job::BuildRun { .. } => "check",
        Job::Apply { .. } => "apply",
        Job::Rewind { .. }
        | Job::Revalidate { .. }
        | Job::DropProofs { .. }
        | Job::Pool { .. }
        | Job::Forget { .. } => "roll_back",
        _ => "serve",
    }
}

fn timed<T>(handle: &Handle, phase: &'static str, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    handle
        .0
        .metrics
        .phase_seconds
        .get_or_create(&[("phase", phase)])
        .inc_by(start.elapsed().as_secs_f64());
    result
}
