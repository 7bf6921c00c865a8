//! Times catch-up through the node's own worker and store, from a peer's bytes to files on disk.

use std::sync::mpsc;
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use kestrel_worker::Worker;
use serde::Serialize;

use crate::jobs::{apply, check};
use crate::workload::Workload;

/// Of eight threads, these check bundles and do their lookups ahead. One applies blocks, and
/// three are for the store's tasks: two flushes and a merge.
const CHECKERS: usize = 2;
const LOOKUP_THREADS: usize = 2;
/// Checked blocks that each checker may be ahead by.
const CHECKED_AHEAD: usize = 3;

/// The medians of all rounds, and the rounds themselves.
#[derive(Debug, Serialize)]
pub struct ReplayReport {
    /// Check, apply and index on one thread, over plain `sha2` hashing of the same txids and trees.
    pub over_plain_hashing: f64,
    /// The same with snapshots and compaction too.
    pub over_plain_hashing_with_snapshots: f64,
    /// The time until the last block's balances are right, on one thread over eight. It says little on a machine with fewer `cores`.
    pub speedup_8_cores: f64,
    pub transactions_per_s: f64,
    pub transactions_per_s_8_cores: f64,
    pub blocks: usize,
    /// Marked transactions in those blocks.
    pub transactions: usize,
    pub cores: usize,
    pub rounds: Vec<Round>,
}

/// Nanoseconds for each marked transaction.
#[derive(Debug, Serialize)]
pub struct Round {
    pub plain_hashing_ns: f64,
    pub one_core_ns: f64,
    pub eight_cores_ns: f64,
    /// The parts of `one_core_ns`.
    pub phases: Phases,
}

/// Nanoseconds for each marked transaction.
#[derive(Debug, Default, Serialize)]
pub struct Phases {
    /// Decoding, txids, the tree and payloads.
    pub check_ns: f64,
    /// Lookups, the rules, the ledger hash, undo records and the bundle log.
    pub apply_ns: f64,
    /// Sorting changes into tables with their address index.
    pub index_ns: f64,
    /// Snapshots and compaction, with their waits for the disk.
    pub snapshots_ns: f64,
}

/// Replays the workload `rounds` times each way. It fails if a replay ends at a wrong ledger.
pub fn replay(workload: &Workload, rounds: usize) -> Result<ReplayReport> {
    ensure!(rounds > 0 && workload.transactions > 0, "there is nothing to replay");
    let rounds: Vec<_> = (0..rounds).map(|_| round(workload)).collect::<Result<_>>()?;
    let median = |figure: fn(&Round) -> f64| {
        let mut figures: Vec<_> = rounds.iter().map(figure).collect();
        figures.sort_by(f64::total_cmp);
        figures[figures.len() / 2]
    };
    Ok(ReplayReport {
        over_plain_hashing: median(|round| {
            (round.one_core_ns - round.phases.snapshots_ns) / round.plain_hashing_ns
        }),
        over_plain_hashing_with_snapshots: median(|round| {
            round.one_core_ns / round.plain_hashing_ns
        }),
        speedup_8_cores: median(|round| round.one_core_ns / round.eight_cores_ns),
        transactions_per_s: 1e9 / median(|round| round.one_core_ns),
        transactions_per_s_8_cores: 1e9 / median(|round| round.eight_cores_ns),
        blocks: workload.blocks.len(),
        transactions: workload.transactions,
        cores: thread::available_parallelism().map_or(1, usize::from),
        rounds,
    })
}

fn round(workload: &Workload) -> Result<Round> {
    let mut plain_hashing_ns = 0.0;
    let hashed = timed(workload, &mut plain_hashing_ns, || {
        workload.plain.iter().all(|block| block.hashes_to_its_root())
    });
    ensure!(hashed, "plain hashing gave a wrong root");
    let (mut phases, (mut worker, home)) = (Phases::default(), workload.start()?);
    let ready = until_ready(workload);
    one_thread(workload, &mut worker, &mut phases)?;
    let one_core_ns = ready(&worker)?;
    drop((worker, home));
    let (mut worker, _home) = workload.start()?;
    let eight_cores_ns = eight_threads(workload, &mut worker, until_ready(workload))?;
    Ok(Round { plain_hashing_ns, one_core_ns, eight_cores_ns, phases })
}

fn timed<T>(workload: &Workload, ns: &mut f64, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    *ns += per_transaction(workload, start);
    result
}

/// Starts a clock. What it returns checks the node's answers against the reference's, and stops it.
fn until_ready(workload: &Workload) -> impl FnOnce(&Worker) -> Result<f64> {
    let start = Instant::now();
    move |worker| {
        let view = worker.reader().view();
        ensure!(
            view.ledger_hash() == workload.ledger_hash,
            "the ledger hash differs from the reference's"
        );
        for (owner, expected) in &workload.balances {
            ensure!(
                view.balance(owner)? == *expected,
                "the balance of {owner} differs from the reference's"
            );
        }
        Ok(per_transaction(workload, start))
    }
}

fn per_transaction(workload: &Workload, since: Instant) -> f64 {
    since.elapsed().as_secs_f64() * 1e9 / workload.transactions as f64
}

fn one_thread(workload: &Workload, worker: &mut Worker, phases: &mut Phases) -> Result<()> {
    let reader = worker.reader();
    for block in &workload.blocks {
        while let Some(task) = timed(workload, &mut phases.apply_ns, || worker.next_task()) {
            let phase =
                if task.is_flush() { &mut phases.index_ns } else { &mut phases.snapshots_ns };
            timed(workload, phase, || task.run())?;
        }
        timed(workload, &mut phases.check_ns, || check(&reader, &block.chain, block.wire.clone()))?;
        timed(workload, &mut phases.apply_ns, || apply(worker, &block.chain))?;
    }
    Ok(())
}

/// As the node does it: checks and lookups run ahead, and each task gets a thread. The
/// scope ends only when those tasks have, so `ready` is called before that.
fn eight_threads(
    workload: &Workload,
    worker: &mut Worker,
    ready: impl FnOnce(&Worker) -> Result<f64>,
) -> Result<f64> {
    let lookups = rayon::ThreadPoolBuilder::new().num_threads(LOOKUP_THREADS).build()?;
    thread::scope(|scope| {
        let checker = |first| {
            let (done, checked) = mpsc::sync_channel(CHECKED_AHEAD);
            let reader = worker.reader();
            let mut share = workload.blocks.iter().skip(first).step_by(CHECKERS);
            scope.spawn(move || {
                share.try_for_each(|block| {
                    done.send(check(&reader, &block.chain, block.wire.clone())).ok()
                })
            });
            checked
        };
        let checked: Vec<_> = (0..CHECKERS).map(checker).collect();
        let mut tasks = Vec::new();
        for (block, checked) in workload.blocks.iter().zip(checked.iter().cycle()) {
            tasks.extend(
                std::iter::from_fn(|| worker.next_task()).map(|task| scope.spawn(|| task.run())),
            );
            checked.recv()??;
            worker.glances().for_each(|glance| lookups.spawn(|| glance.run()));
            apply(worker, &block.chain)?;
        }
        let ns = ready(worker)?;
        tasks
            .into_iter()
            .try_for_each(|task| Ok(task.join().ok().context("a task panicked")??))
            .map(|()| ns)
    })
}
