//! The process that is measured: the node's worker and store, fed through a pipe.

use std::collections::BTreeMap;
use std::io::{Write, stdin, stdout};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{RwLock, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use kestrel_chain::Chain;
use kestrel_ledger::Tokens;
use kestrel_protocol::Job;
use kestrel_store::{Disk, Folder, Task};
use kestrel_worker::{Reader, Worker};

use super::figures::{Figures, Stretch};
use super::pipe::{Frame, Setup, receive, send};
use crate::jobs::{apply, check};

/// The ancestors that a node keeps in memory.
const KEPT_BLOCKS: u32 = 2_000;
/// Following is sped up to a block in this time...
const FOLLOW_GAP: Duration = Duration::from_millis(40);
/// ...and after this many, the last few are undone and applied again.
const BLOCKS_BETWEEN_REWINDS: u32 = 47;
const REWIND_BLOCKS: u32 = 6;
const GAP_BETWEEN_CALLS: Duration = Duration::from_micros(500);
const GAP_BETWEEN_SAMPLES: Duration = Duration::from_millis(20);
/// Figures are also given for each of this many stretches, to show whether they grow with history.
const STRETCHES: u32 = 10;

/// What the threads of one run share.
struct Run {
    setup: Setup,
    stretch: RwLock<Stretch>,
    /// The reference's balances at the last few heights.
    expected: RwLock<BTreeMap<u32, Vec<Tokens>>>,
    ended: AtomicBool,
}

/// Reads blocks from standard input, and writes its figures to standard output.
pub fn replayer() -> anyhow::Result<()> {
    let setup: Setup = receive(&mut stdin().lock())?;
    let started = Instant::now();
    let mut worker = setup.open()?;
    let reader = worker.reader();
    reader.view().balance(&setup.watched[0])?;
    let start_s = started.elapsed().as_secs_f64();

    let run = &Run {
        setup,
        stretch: RwLock::default(),
        expected: RwLock::default(),
        ended: AtomicBool::new(false),
    };
    let (tasks, queue) = mpsc::channel();
    let (stretches, calls) = thread::scope(|scope| {
        let upkeep = scope.spawn(|| run.keep_up(queue));
        let sampler = scope.spawn(|| run.sample());
        let caller = scope.spawn(|| run.call(&reader));
        let stretches = run.replay(&mut worker, tasks);
        run.ended.store(true, Relaxed);
        [upkeep, sampler]
            .into_iter()
            .try_for_each(|thread| thread.join().expect("it does not panic"))?;
        anyhow::Ok((stretches?, caller.join().expect("it does not panic")?))
    })?;
    worker.run_tasks()?;
    let mut out = stdout().lock();
    send(&mut out, &Figures::new(start_s, stretches, calls))?;
    Ok(out.flush()?)
}

impl Run {
    fn note(&self, change: impl FnOnce(&mut Stretch)) {
        change(&mut self.stretch.write().expect("no writer panics"));
    }

    fn replay(
        &self,
        worker: &mut Worker,
        tasks: mpsc::Sender<Task>,
    ) -> anyhow::Result<Vec<Stretch>> {
        let mut chain = worker.store().chain().clone();
        let stretch_blocks = (self.setup.last_height - chain.height())
            .div_ceil(if self.setup.following { 1 } else { STRETCHES });
        let (mut stretches, mut blocks) = (Vec::new(), 0);
        while chain.height() < self.setup.last_height {
            let frame: Frame = receive(&mut stdin().lock())?;
            if chain.height() - chain.root_height() >= 2 * KEPT_BLOCKS {
                chain = chain.trimmed(KEPT_BLOCKS);
            }
            chain = chain.extend(&self.setup.params, &frame.header)?;
            self.take(worker, &chain, frame)?;
            blocks += 1;
            if self.setup.following && blocks % BLOCKS_BETWEEN_REWINDS == 0 {
                rewind_and_return(worker, &chain)?;
            }
            std::iter::from_fn(|| worker.next_task()).try_for_each(|task| tasks.send(task))?;
            if self.setup.following {
                thread::sleep(FOLLOW_GAP);
            }
            if blocks % stretch_blocks == 0 || chain.height() == self.setup.last_height {
                self.note(|stretch| {
                    stretches.push(Stretch { to_height: chain.height(), ..std::mem::take(stretch) })
                });
                stretches.last().inspect(|stretch| eprintln!("{stretch}"));
            }
        }
        Ok(stretches)
    }

    /// Checks and applies one block, and requires the reference's ledger hash.
    fn take(&self, worker: &mut Worker, block: &Chain, frame: Frame) -> anyhow::Result<()> {
        let mut expected = self.expected.write().expect("no writer panics");
        expected.insert(block.height(), frame.balances);
        expected.retain(|&height, _| height + BLOCKS_BETWEEN_REWINDS > block.height());
        drop(expected);

        let started = Instant::now();
        check(&worker.reader(), block, frame.wire)?;
        let check_s = started.elapsed().as_secs_f64();
        ensure!(
            apply(worker, block)? == frame.ledger_hash,
            "the ledger hash at {} is not the reference's",
            block.id()
        );
        let apply_s = started.elapsed().as_secs_f64() - check_s;
        self.note(|stretch| {
            stretch.blocks += 1;
            stretch.marked_transactions += frame.transfers;
            stretch.check_s += check_s;
            stretch.apply_s += apply_s;
            stretch.longest_apply_ms = stretch.longest_apply_ms.max(apply_s * 1e3);
        });
        Ok(())
    }

    fn keep_up(&self, tasks: mpsc::Receiver<Task>) -> anyhow::Result<()> {
        let timed = |task: Task| {
            let started = Instant::now();
            task.run()
                .map(|()| self.note(|stretch| stretch.upkeep_s += started.elapsed().as_secs_f64()))
        };
        // A thread for each, as in the node, so that no flush waits for a compaction.
        thread::scope(|scope| {
            let mut running: Vec<thread::ScopedJoinHandle<_>> = Vec::new();
            for task in tasks {
                let mut ended = running.extract_if(.., |thread| thread.is_finished());
                ended.try_for_each(|thread| thread.join().expect("it does not panic"))?;
                drop(ended);
                running.push(scope.spawn(|| timed(task)));
            }
            Ok(running
                .into_iter()
                .try_for_each(|thread| thread.join().expect("it does not panic"))?)
        })
    }

    fn sample(&self) -> anyhow::Result<()> {
        let folder = Folder::open(&self.setup.folder)?;
        while !self.ended.load(Relaxed) {
            let files = folder.list()?;
            let mb = |logs: bool| {
                files
                    .iter()
                    .filter(|file| file.name.ends_with(".log") == logs)
                    .map(|file| file.bytes)
                    .sum::<u64>() as f64
                    / 1e6
            };
            let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
            let kib = status.split_whitespace().skip_while(|&word| word != "RssAnon:").nth(1);
            let private_mb = kib.and_then(|kib| kib.parse().ok()).unwrap_or(0.0) * 1024.0 / 1e6;
            self.note(|stretch| {
                stretch.peak_private_mb = stretch.peak_private_mb.max(private_mb);
                stretch.peak_tables_mb = stretch.peak_tables_mb.max(mb(false));
                stretch.peak_disk_mb = stretch.peak_disk_mb.max(mb(false) + mb(true));
            });
            thread::sleep(GAP_BETWEEN_SAMPLES);
        }
        Ok(())
    }

    /// Asks for balances while following, the busiest owner's every other time.
    fn call(&self, reader: &Reader) -> anyhow::Result<Vec<Duration>> {
        let mut times = Vec::new();
        let owners = (0..self.setup.watched.len()).flat_map(|other| [0, other]).cycle();
        for number in owners.take_while(|_| self.setup.following && !self.ended.load(Relaxed)) {
            let started = Instant::now();
            let view = reader.view();
            let balance = view.balance(&self.setup.watched[number])?;
            let time = started.elapsed();
            if let Some(expected) =
                self.expected.read().expect("no writer panics").get(&view.block().height)
            {
                ensure!(balance == expected[number], "a wrong balance at {}", view.block());
                times.push(time);
            }
            drop(view);
            thread::sleep(GAP_BETWEEN_CALLS);
        }
        Ok(times)
    }
}

/// The store's share of a reorganisation. The blocks come back from the log.
fn rewind_and_return(worker: &mut Worker, tip: &Chain) -> anyhow::Result<()> {
    let undone: Vec<&Chain> = tip.iter().take(REWIND_BLOCKS as usize + 1).collect();
    let (fork, undone) = undone.split_last().expect("a chain has its tip");
    worker.run(Job::Rewind { toward: (*fork).clone() }, &mut ());
    undone.iter().rev().try_for_each(|block| apply(worker, block).map(drop))
}
