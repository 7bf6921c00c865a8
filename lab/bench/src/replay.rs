//! Times catch-up through the node's own worker and store, from a peer's bytes to files on disk.

use std::sync::mpsc;
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use kestrel_protocol::{Done, Job, PeerId, Verdict};
use kestrel_store::Task;
use kestrel_worker::{Reader, Worker};
use serde::Serialize;

use crate::workload::{Sent, Workload};

/// Of eight threads, one applies blocks and one writes snapshots. The rest check bundles.
const CHECKERS: usize = 6;
/// Checked blocks that each checker may be ahead by.
const CHECKED_AHEAD: usize = 2;

/// The medians of all rounds, and the rounds themselves.
#[derive(Debug, Serialize)]
pub struct ReplayReport {
    /// Check and replay on one thread, over plain `sha2` hashing of the same txids and trees.
    pub over_plain_hashing: f64,
    /// Eight threads over one. It says little on a machine with fewer `cores`.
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
    /// The address index, snapshots and compaction, with their waits for the disk.
    pub upkeep_ns: f64,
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
        over_plain_hashing: median(|round| round.one_core_ns / round.plain_hashing_ns),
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
    let mut phases = Phases::default();
    let one_core_ns = checked_run(workload, |worker| one_thread(workload, worker, &mut phases))?;
    let eight_cores_ns = checked_run(workload, |worker| eight_threads(workload, worker))?;
    Ok(Round { plain_hashing_ns, one_core_ns, eight_cores_ns, phases })
}

fn timed<T>(workload: &Workload, ns: &mut f64, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    *ns += start.elapsed().as_secs_f64() * 1e9 / workload.transactions as f64;
    result
}

/// Times `run` on a fresh node, up to the last balance that it then gets right.
fn checked_run(workload: &Workload, run: impl FnOnce(&mut Worker) -> Result<()>) -> Result<f64> {
    let (mut worker, _home) = workload.start()?;
    let mut ns = 0.0;
    timed(workload, &mut ns, || {
        run(&mut worker)?;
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
        Ok(())
    })?;
    Ok(ns)
}

fn check(reader: &Reader, block: &Sent) -> Result<()> {
    let job = Job::CheckBundle {
        from: PeerId(0),
        block: block.chain.clone(),
        parts: vec![block.wire.clone()],
    };
    match reader.run(job) {
        Some(Done::Checked { verdict: Verdict::Good { .. }, .. }) => Ok(()),
        other => bail!("a true bundle was refused: {other:?}"),
    }
}

fn apply(worker: &mut Worker, block: &Sent) -> Result<()> {
    match worker.run(Job::Apply { block: block.chain.clone() }, &mut ()) {
        Some(Done::Applied { .. }) => Ok(()),
        other => bail!("a checked block was not applied: {other:?}"),
    }
}

fn one_thread(workload: &Workload, worker: &mut Worker, phases: &mut Phases) -> Result<()> {
    let reader = worker.reader();
    for block in &workload.blocks {
        timed(workload, &mut phases.check_ns, || check(&reader, block))?;
        timed(workload, &mut phases.apply_ns, || apply(worker, block))?;
        timed(workload, &mut phases.upkeep_ns, || {
            std::iter::from_fn(|| worker.next_task()).try_for_each(Task::run)
        })?;
    }
    Ok(())
}

fn eight_threads(workload: &Workload, worker: &mut Worker) -> Result<()> {
    thread::scope(|scope| {
        let checked: Vec<_> = (0..CHECKERS)
            .map(|first| {
                let (done, checked) = mpsc::sync_channel(CHECKED_AHEAD);
                let (reader, mut share) =
                    (worker.reader(), workload.blocks.iter().skip(first).step_by(CHECKERS));
                scope.spawn(move || {
                    share.try_for_each(|block| done.send(check(&reader, block)).ok())
                });
                checked
            })
            .collect();
        let (tasks, queue) = mpsc::channel();
        let upkeep = scope.spawn(|| queue.into_iter().try_for_each(Task::run));
        for (block, checked) in workload.blocks.iter().zip(checked.iter().cycle()) {
            checked.recv()??;
            apply(worker, block)?;
            // If the thread has stopped, joining it gives the reason.
            worker.next_task().map(|task| tasks.send(task));
        }
        drop(tasks);
        upkeep.join().ok().context("a snapshot task panicked")??;
        // One thread has written every snapshot by its end, so eight must too.
        Ok(std::iter::from_fn(|| worker.next_task()).try_for_each(Task::run)?)
    })
}
