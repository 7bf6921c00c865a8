//! One small chain with a fork, which every target takes as the truth.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use kestrel_chain::{BlockId, Bundle, Chain, Params};
use kestrel_ledger::{Genesis, LedgerHash, MemoryLedger, apply};
use kestrel_protocol::{Job, PeerId, Resume};
use kestrel_store::{BundleLog, Limits, MemoryDisk, Options, Store};
use kestrel_traffic::{History, Load, Phase, Recipe, World};
use kestrel_worker::Worker;
use tokio::runtime::{Builder, Runtime};

pub const MARK: u8 = kestrel_traffic::MARK;
pub const END_TIME: u32 = 1_800_000_000;
/// Blocks after the fan-out. The last has two slices and every odd shape.
const BLOCKS: u32 = 9;

/// A block, and the ledger after it.
pub struct Known {
    pub chain: Chain,
    pub raw: Bytes,
    pub bundle: Bundle,
    pub ledger: MemoryLedger,
    pub hash: LedgerHash,
}

pub struct Fixture {
    pub params: Params,
    pub genesis: Genesis,
    /// From the genesis block on.
    pub main: Vec<Known>,
    /// Replaces the last main block with two.
    pub fork: Vec<Known>,
}

pub static FIXTURE: LazyLock<Fixture> = LazyLock::new(Fixture::new);

impl Known {
    fn child(&self, block: &kestrel_traffic::Block) -> Self {
        let (bundle, mut ledger) = (block.bundle(MARK).unwrap(), self.ledger.clone());
        let delta = apply(&ledger, block.id().height, &bundle).unwrap();
        ledger.commit(&delta);
        ledger.merkle_roots.insert(block.id().height, block.header().merkle_root);
        Self {
            chain: block.chain.clone(),
            raw: block.raw(),
            bundle,
            ledger,
            hash: self.hash.next(block.id(), &delta),
        }
    }
}

impl Fixture {
    fn new() -> Self {
        let (params, small) = (Params::simulated(63, 4), Load::new(2, 1));
        let odd = Load { transfers: 3, others: 125, chained: 3, ..Load::ODD };
        let phases =
            vec![Phase { blocks: BLOCKS - 1, load: small }, Phase { blocks: 1, load: odd }];
        let history = History {
            seed: 1,
            params: params.clone(),
            mark: MARK,
            live_outputs: 40,
            end_time: END_TIME,
            phases,
        };
        let mut world = World::new(&history);
        let genesis = world.genesis().clone();
        let first = world.blocks().nth(1).unwrap();
        let (ledger, hash, bundle) =
            (MemoryLedger::new(&genesis), genesis.ledger_hash(), first.bundle(MARK).unwrap());
        let mut main = vec![Known { raw: first.raw(), chain: first.chain, bundle, ledger, hash }];
        for block in world.blocks() {
            main.push(main[main.len() - 1].child(&block));
        }
        let mut fork: Vec<Known> = Vec::new();
        for time in [END_TIME + 1, END_TIME + 2] {
            let parent = fork.last().unwrap_or(&main[main.len() - 2]);
            fork.push(
                parent.child(&world.build(&Recipe::new(parent.chain.hash(), time, small)).unwrap()),
            );
        }
        Self { params, genesis, main, fork }
    }

    /// The main block with `depth` on top of it.
    pub fn below_tip(&self, depth: usize) -> &Known {
        &self.main[self.main.len() - 1 - depth]
    }

    pub fn find(&self, block: BlockId) -> Option<&Known> {
        self.main.iter().chain(&self.fork).find(|known| known.chain.id() == block)
    }

    pub fn open(&self, disk: MemoryDisk) -> kestrel_store::Result<(Worker, Resume)> {
        let options = Options::new(
            self.params.clone(),
            self.genesis.clone(),
            self.main[0].chain.checkpoint(),
        );
        let options = Options {
            limits: Limits { snapshot_blocks: 4, undo_blocks: 2, ..options.limits },
            ..options
        };
        let disk = Arc::new(disk);
        Worker::open(
            Store::open(disk.clone(), options)?,
            BundleLog::open(disk, None)?,
            MARK,
            &mut (),
        )
    }

    /// A node's folder, with snapshots and a log of all main blocks but the last two.
    pub fn folder(&self) -> MemoryDisk {
        static FOLDER: LazyLock<MemoryDisk> = LazyLock::new(|| {
            let disk = MemoryDisk::new();
            let (mut worker, _) = FIXTURE.open(disk.clone()).unwrap();
            FIXTURE.main[1..FIXTURE.main.len() - 2]
                .iter()
                .for_each(|known| feed(&mut worker, known));
            disk
        });
        FOLDER.fork()
    }
}

/// Gives a worker a block as the machine would, and runs the upkeep that follows.
pub fn feed(worker: &mut Worker, known: &Known) {
    let (block, parts) = (known.chain.clone(), vec![known.bundle.wire()]);
    worker.run(Job::CheckBundle { from: PeerId(0), block: block.clone(), parts }, &mut ());
    worker.run(Job::Apply { block }, &mut ());
    while let Some(task) = worker.next_task() {
        let _ = task.run();
    }
}

/// Runs on this thread, with a clock that jumps over every wait.
pub fn block_on<T>(work: impl Future<Output = T>) -> T {
    thread_local! {
        static RUNTIME: Runtime =
            Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    }
    RUNTIME.with(|runtime| runtime.block_on(work))
}
