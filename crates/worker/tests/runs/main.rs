//! The jobs on runs, against a real store on a disk in memory.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use kestrel_chain::{
    Bundle, Choices, Extent, Leaf, MAX_PROOF_NODES, Prover, Run, Span, Statement, TokenBlock, Txid,
    Verifier,
};
use kestrel_ledger::Delta;
use kestrel_protocol::limits::{FRESH_BLOCKS, PROOF_PARTS, RUN_PARTS};
use kestrel_protocol::{Done, Job, PeerId, RunId, RunVerdict, SliceSet, Stall};
use kestrel_store::{BundleLog, Disk, LedgerView, MemoryDisk, Options, RunLog, Store};
use kestrel_traffic::{Block, History, Load, Recipe, World};
use kestrel_worker::{Cut, Namer, Observer, Runs, Worker};

mod interim;
mod names;

const MARK: u8 = 0x4b;
const END_TIME: u32 = 1_800_000_000;
const LOAD: Load = Load::new(3, 5);
const SPAN: Span = Span(1);

/// Its proof is a hash of the statement, so anyone can forge one, but none fits another statement.
struct Forgeable;

impl Prover for Forgeable {
    fn max_nodes(&self) -> usize {
        MAX_PROOF_NODES
    }

    fn proof_bytes(&self, _: usize) -> usize {
        0
    }

    fn prove(&self, statement: &Statement, _: &[Vec<Txid>]) -> Vec<u8> {
        blake3::hash(format!("{statement:?}").as_bytes()).as_bytes().into()
    }
}

impl Verifier for Forgeable {
    fn accepts(&self, statement: &Statement, proof: &[u8]) -> bool {
        proof == self.prove(statement, &[])
    }
}

/// Follows a ledger as a prover does.
#[derive(Default)]
struct Names {
    namer: Namer,
    newest: Option<Choices>,
}

impl Observer for Names {
    fn applied(&mut self, view: &LedgerView, block: &TokenBlock, delta: &Delta) {
        if let Some(naming) = self.namer.on_applied(view, block, delta) {
            self.newest = naming.choose();
        }
    }

    fn rewound(&mut self, _: &LedgerView) {}
}

struct Rig {
    /// The run that its jobs are about.
    extent: Extent,
    names: Names,
    world: World,
    /// By height, to the end of `SPAN`.
    blocks: Vec<Block>,
    options: Options,
    disk: MemoryDisk,
    worker: Worker,
}

fn open(disk: &MemoryDisk, options: &Options, replays_proofs: bool) -> Worker {
    let disk = Arc::new(disk.clone());
    let store = Store::open(disk.clone(), options.clone()).unwrap();
    let runs = Runs::new(RunLog::open(disk.clone()).unwrap(), MARK, replays_proofs);
    let log = BundleLog::open(disk, None).unwrap();
    Worker::open_with(store, log, Some(runs), MARK, Arc::new(Forgeable), &mut ()).unwrap().0
}

fn parts_of(wire: &[u8], proven: bool) -> Vec<Bytes> {
    Cut::new(wire, proven).unwrap().parts(wire)
}

impl Rig {
    /// It has applied plain bundles up to this height.
    fn at(height: u32) -> Self {
        Self::with(LOAD, height)
    }

    fn with(load: Load, height: u32) -> Self {
        Self::of(History::new(1, 100, END_TIME).then(60, load), height)
    }

    fn of(history: History, height: u32) -> Self {
        let mut world = World::new(&history);
        let blocks: Vec<_> = world.blocks().collect();
        let options =
            Options::new(history.params, world.genesis().clone(), blocks[1].chain.checkpoint());
        let disk = MemoryDisk::new();
        let mut rig = Self {
            extent: SPAN.into(),
            names: Names::default(),
            worker: open(&disk, &options, true),
            world,
            blocks,
            options,
            disk,
        };
        (2..=height as usize).for_each(|height| rig.take(&rig.blocks[height].clone()));
        rig
    }

    fn run(&mut self, job: Job) -> Done {
        self.worker.run(job, &mut self.names).unwrap()
    }

    fn take(&mut self, block: &Block) {
        let parts = vec![block.bundle(MARK).unwrap().wire()];
        self.run(Job::CheckBundle { from: PeerId(1), block: block.chain.clone(), parts });
        assert!(matches!(
            self.run(Job::Apply { block: block.chain.clone() }),
            Done::Applied { .. }
        ));
    }

    fn id(&self, proven: bool) -> RunId {
        RunId { last: self.blocks[self.extent.last as usize].id(), proven }
    }

    fn bundles(&self) -> Vec<Bundle> {
        self.extent
            .heights()
            .map(|height| self.blocks[height as usize].bundle(MARK).unwrap())
            .collect()
    }

    fn parts(&self, proven: bool) -> Vec<Bytes> {
        let prover = proven.then_some(&Forgeable as &dyn Prover);
        parts_of(&Run::encode(MARK, &self.bundles(), prover).unwrap(), proven)
    }

    /// A run whose proof verifies, although it hides a token transaction.
    fn forged_parts(&self) -> Vec<Bytes> {
        let bundles = self.bundles();
        let mut blocks =
            Vec::from_iter(bundles.iter().map(|it| (*it.header(), Vec::from_iter(it.leaves()))));
        let hidden = blocks[7].1.iter_mut().rfind(|leaf| matches!(leaf, Leaf::Full(_))).unwrap();
        *hidden = Leaf::Bare(hidden.txid());
        parts_of(&Run::encode_leaves(MARK, &blocks, Some(&Forgeable), None).unwrap(), true)
    }

    /// The edition is the one that the first part names. The blocks above the ledger are held.
    fn check(&mut self, proven: bool, parts: &[Bytes]) -> RunVerdict {
        let lacking = self.worker.resume().tip.height() + 1..=self.extent.last;
        let chunks =
            |part: &Bytes| vec![part.slice(..part.len() / 2), part.slice(part.len() / 2..)];
        let job = Job::CheckRun {
            run: self.id(proven),
            edition: *parts[0].first_chunk().unwrap(),
            parts: (0..).zip(parts.iter().map(chunks)).collect(),
            hold: lacking.map(|height| self.blocks[height as usize].id()).collect(),
        };
        let Done::RunChecked { verdict, .. } = self.run(job) else { panic!() };
        verdict
    }

    fn apply(&mut self, height: u32) -> Done {
        self.run(Job::Apply { block: self.blocks[height as usize].chain.clone() })
    }

    fn served(&mut self, proven: bool) -> Option<Vec<Bytes>> {
        let read = |index| match self.run(Job::ReadRun { run: self.id(proven), index }) {
            Done::RunRead(part) => part,
            other => panic!("{other:?}"),
        };
        (0..RUN_PARTS as u8).map(read).collect()
    }

    fn is_logged(&mut self) -> bool {
        matches!(self.run(Job::ListRuns), Done::Runs(it) if it.held.has_any(SPAN))
    }

    /// A start leaves the newest blocks of a proven run, which a higher target then has replayed from the log.
    fn replay_from_log(&mut self) {
        self.restart(true);
        for height in self.worker.resume().tip.height() + 1..=self.extent.last {
            assert!(matches!(self.apply(height), Done::Applied { .. }));
        }
    }

    fn restart(&mut self, replays_proofs: bool) {
        self.worker = open(&self.disk, &self.options, replays_proofs);
    }
}

#[test]
fn a_run_gives_the_ledger_that_its_bundles_give_and_is_served_as_it_came() {
    let plain = Rig::at(SPAN.last()).worker.resume();
    for proven in [true, false] {
        let mut rig = Rig::at(35);
        let parts = rig.parts(proven);
        assert!(
            matches!(rig.check(proven, &parts), RunVerdict::Good { held, .. } if held.len() == 24)
        );
        (36..=SPAN.last()).for_each(|height| drop(rig.apply(height)));
        let resume = rig.worker.resume();
        assert_eq!(
            (resume.ledger, resume.proven.map(|it| it.first)),
            (plain.ledger, proven.then_some(36))
        );
        assert_eq!(resume.held_from, if proven { SPAN.last() + 1 } else { plain.held_from });
        assert_eq!((rig.served(proven), rig.served(!proven)), (Some(parts), None));
        assert!(rig.worker.reader().token_block(rig.blocks[40].id()).is_some());
    }
}

#[test]
fn a_restart_replays_a_logged_run_unless_the_node_takes_no_proofs() {
    let mut rig = Rig::at(35);
    rig.check(true, &rig.parts(true));
    rig.restart(false);
    assert_eq!(rig.worker.resume().tip.height(), 35);
    rig.restart(true);
    let resume = rig.worker.resume();
    // For all that the log shows, the run ends at the tip.
    let last = SPAN.last() - FRESH_BLOCKS;
    assert_eq!((resume.tip.height(), resume.proven.map(|it| it.first)), (last, Some(36)));
}

#[test]
fn a_restart_takes_by_proof_only_the_blocks_that_lie_deep_enough_under_logged_ones() {
    for above in [5, FRESH_BLOCKS] {
        let mut rig = Rig::of(History::new(1, 100, END_TIME).then(80, LOAD), 35);
        rig.check(true, &rig.parts(true));
        let log = BundleLog::open(Arc::new(rig.disk.clone()), None).unwrap();
        for block in &rig.blocks[SPAN.last() as usize + 1..][..above as usize] {
            log.append(&block.chain, &block.bundle(MARK).unwrap().wire()).unwrap();
        }
        rig.restart(true);
        let last = rig.worker.resume().proven.map(|it| it.last);
        assert_eq!(last, Some(SPAN.last() + above - FRESH_BLOCKS));
    }
}

#[test]
fn exactly_the_parts_that_were_changed_are_named() {
    let mut rig = Rig::at(29);
    let mut parts = rig.parts(true);
    parts[3] = [&parts[3][..], &[0]].concat().into();
    parts[9] = parts[9].slice(..40);
    parts[20] = parts[21].clone();
    assert_eq!(rig.check(true, &parts), RunVerdict::BadParts(SliceSet::from_iter([3, 9, 20])));
    assert!(!rig.is_logged());
}

#[test]
fn an_edition_is_bad_unless_it_is_the_run_that_was_asked_for_cut_in_the_one_way() {
    let mut rig = Rig::at(29);
    let wire = Run::encode(MARK, &rig.bundles(), Some(&Forgeable)).unwrap();
    let mut changed = wire.to_vec();
    changed[10] ^= 1;
    for parts in
        [rig.parts(false), parts_of(&wire, false), parts_of(&changed, true), parts_of(b"", false)]
    {
        assert_eq!(rig.check(true, &parts), RunVerdict::Bad);
    }
    assert!(!rig.is_logged());
}

#[test]
fn a_run_that_proves_too_little_is_refused_so_that_it_cannot_take_the_place_of_a_short_one() {
    /// Its proofs hold one block each, and it finds only the first one worth making.
    struct Lazy(AtomicBool);
    impl Prover for Lazy {
        fn max_nodes(&self) -> usize {
            600
        }
        fn proof_bytes(&self, _: usize) -> usize {
            if self.0.swap(true, Relaxed) { usize::MAX } else { 0 }
        }
        fn prove(&self, statement: &Statement, leaves: &[Vec<Txid>]) -> Vec<u8> {
            Forgeable.prove(statement, leaves)
        }
    }
    let mut rig = Rig::with(Load::new(1, 320), SPAN.last());
    let fat =
        parts_of(&Run::encode(MARK, &rig.bundles(), Some(&Lazy(false.into()))).unwrap(), true);
    assert_eq!(rig.check(true, &fat[..PROOF_PARTS]), RunVerdict::NeedsRest);
    assert_eq!(rig.check(true, &fat), RunVerdict::Bad);
    assert!(matches!(rig.check(true, &rig.parts(true)), RunVerdict::Good { .. }));
}

#[test]
fn a_host_that_has_the_bundles_builds_the_same_run_from_its_proofs_alone() {
    let mut rig = Rig::at(SPAN.last());
    rig.run(Job::BuildRun { extent: SPAN.into(), front: None });
    assert_eq!(rig.served(false), Some(rig.parts(false)));
    let parts = rig.parts(true);
    assert!(matches!(rig.check(true, &parts[..PROOF_PARTS]), RunVerdict::Good { .. }));
    assert_eq!(rig.served(true), Some(parts));
}

#[test]
fn a_host_that_saw_the_blocks_catches_a_false_proof_and_keeps_no_proven_run_after_that() {
    let mut rig = Rig::at(SPAN.last());
    let forged = rig.forged_parts();
    assert_eq!(rig.check(true, &forged[..PROOF_PARTS]), RunVerdict::NeedsRest);
    assert!(
        matches!(rig.check(true, &forged), RunVerdict::FalseProof(evidence) if !evidence.is_empty())
    );
    rig.restart(true);
    rig.check(true, &rig.parts(true));
    assert!(!rig.is_logged());
}

#[test]
fn a_proven_block_that_is_held_is_not_applied_once_a_proof_is_shown_false() {
    let mut witness = Rig::at(SPAN.last());
    let RunVerdict::FalseProof(bytes) = witness.check(true, &witness.forged_parts()) else {
        panic!()
    };
    let mut rig = Rig::at(29);
    assert!(matches!(rig.check(true, &rig.forged_parts()), RunVerdict::Good { .. }));
    rig.run(Job::CheckFalseProof { from: PeerId(1), bytes });
    assert!(matches!(rig.apply(30), Done::Stalled { cause: Stall::Missing, .. }));
    assert!(!rig.is_logged());
}

#[test]
fn a_reorganisation_into_a_run_drops_it() {
    let mut rig = Rig::at(SPAN.last());
    rig.run(Job::BuildRun { extent: SPAN.into(), front: None });
    let recipe = Recipe { salt: 1, ..Recipe::new(rig.blocks[58].id().hash, END_TIME, LOAD) };
    let rival = rig.world.build(&recipe).unwrap();
    rig.run(Job::Rewind { toward: rival.chain.clone() });
    assert!(rig.is_logged());
    rig.take(&rival);
    assert!(!rig.is_logged());
}

#[test]
fn a_damaged_run_is_neither_served_nor_loaded() {
    let mut rig = Rig::at(29);
    rig.check(true, &rig.parts(true));
    let files = rig.disk.list().unwrap();
    let file = files.iter().find(|file| file.name.ends_with(".run")).unwrap();
    rig.disk.damage(&file.name, |bytes| bytes[2_000] ^= 1).unwrap();
    let load = rig.run(Job::LoadRun { run: rig.id(true), hold: Vec::new() });
    assert!(matches!(load, Done::RunChecked { verdict: RunVerdict::Unusable, .. }));
    assert_eq!((rig.served(true), rig.is_logged()), (None, false));
}
