//! Every job, against a real store on a disk in memory.

use std::sync::Arc;

use bytes::Bytes;
use kestrel_chain::{BlockId, Params, TokenBlock};
use kestrel_ledger::{Delta, LedgerHash};
use kestrel_protocol::{Done, Form, Job, PeerId, Piece, Resume, Stall, Verdict};
use kestrel_store::{BundleLog, Disk, LedgerView, Limits, MemoryDisk, Options, Store};
use kestrel_traffic::{Block, History, Load, Phase, Recipe, World};
use kestrel_worker::limits::{RELAY_LINGERS, UNLOGGED_BLOCKS};
use kestrel_worker::{Observer, Worker};

const MARK: u8 = 0x4b;
const PEER: PeerId = PeerId(1);
const END_TIME: u32 = 1_800_000_000;
const SMALL: Load = Load::new(3, 5);
const THREE_SLICES: Load = Load::new(20, 300);

/// The heights that the ledger moved to, negative for a rewind.
#[derive(Default)]
struct Moves(Vec<i64>);

impl Observer for Moves {
    fn applied(&mut self, view: &LedgerView, bundle: &TokenBlock, _: &Delta) {
        assert_eq!(view.block().hash, bundle.block_hash());
        self.0.push(view.block().height.into());
    }

    fn rewound(&mut self, view: &LedgerView) {
        self.0.push(-i64::from(view.block().height));
    }
}

struct Rig {
    world: World,
    /// By height. The worker has applied them all.
    blocks: Vec<Block>,
    options: Options,
    disk: MemoryDisk,
    worker: Worker,
    moves: Moves,
}

fn open(disk: &MemoryDisk, options: &Options, moves: &mut Moves) -> (Worker, Resume) {
    let disk = Arc::new(disk.clone());
    let store = Store::open(disk.clone(), options.clone()).unwrap();
    Worker::open(store, BundleLog::open(disk, None).unwrap(), MARK, moves).unwrap()
}

impl Rig {
    /// At height 12, with snapshots at 5 and 10.
    fn new() -> Self {
        let params = Params::simulated(63, 2016);
        let phases = vec![Phase { blocks: 10, load: SMALL }];
        let history =
            History { seed: 1, params, mark: MARK, live_outputs: 100, end_time: END_TIME, phases };
        let mut world = World::new(&history);
        let blocks: Vec<_> = world.blocks().collect();
        let options = Options {
            limits: Limits { snapshot_blocks: 5, ..Limits::default() },
            ..Options::new(history.params, world.genesis().clone(), blocks[1].chain.checkpoint())
        };
        let (disk, mut moves) = (MemoryDisk::new(), Moves::default());
        let (worker, _) = open(&disk, &options, &mut moves);
        let mut rig = Self { world, blocks: blocks.clone(), options, disk, worker, moves };
        blocks[2..].iter().for_each(|block| _ = rig.take(block));
        assert_eq!(std::mem::take(&mut rig.moves.0), Vec::from_iter(2..=12));
        rig
    }

    fn build(&mut self, parent: BlockId, load: Load, reuse: Option<(Block, u32)>) -> Block {
        let salt = 1 + u64::from(reuse.is_some());
        self.world
            .build(&Recipe { salt, reuse, ..Recipe::new(parent.hash, END_TIME, load) })
            .unwrap()
    }

    fn next(&mut self, load: Load) -> Block {
        self.build(self.blocks[12].id(), load, None)
    }

    fn run(&mut self, job: Job) -> Done {
        let done = self.worker.run(job, &mut self.moves).unwrap();
        while let Some(task) = self.worker.next_task() {
            let _a_full_disk_fails_it = task.run();
        }
        done
    }

    fn check(&mut self, block: &Block, piece: Piece, bytes: Bytes) -> Verdict {
        let (from, block) = (PEER, block.chain.clone());
        let done = self.run(match piece {
            Piece::Bundle => {
                let parts = vec![bytes.slice(..10), bytes.slice(10..)];
                Job::CheckBundle { from, block, parts }
            }
            Piece::Outline => Job::CheckOutline { from, block, bytes },
            Piece::Slice(index, form) => Job::CheckSlice { from, block, index, form, bytes },
        });
        let Done::Checked { from: PEER, verdict, .. } = done else { panic!("{done:?}") };
        verdict
    }

    fn apply(&mut self, block: &Block) -> Result<LedgerHash, Stall> {
        match self.run(Job::Apply { block: block.chain.clone() }) {
            Done::Applied { ledger, .. } => Ok(ledger),
            Done::Stalled { cause, .. } => Err(cause),
            other => panic!("{other:?}"),
        }
    }

    fn take(&mut self, block: &Block) -> LedgerHash {
        assert!(matches!(
            self.check(block, Piece::Bundle, block.bundle(MARK).unwrap().wire()),
            Verdict::Good { .. }
        ));
        self.apply(block).unwrap()
    }

    fn read(&mut self, block: &Block, piece: Piece) -> Option<Bytes> {
        match self.run(Job::Read { block: block.id(), piece }) {
            Done::Read { bytes, .. } => bytes,
            other => panic!("{other:?}"),
        }
    }

    /// The height that the ledger went back to, and the height up to which the log goes on.
    fn go_back(&mut self, job: Job) -> (u32, u32) {
        match self.run(job) {
            Done::Rewound { tip, held_to, .. } => (tip.height(), held_to),
            other => panic!("{other:?}"),
        }
    }

    fn restart(&mut self) -> Resume {
        self.disk = self.disk.fork();
        let (worker, resume) = open(&self.disk, &self.options, &mut self.moves);
        self.worker = worker;
        resume
    }

    fn flip_last_byte(&self, name_has: &str) {
        let files = self.disk.list().unwrap();
        let file = files.iter().rfind(|file| file.name.contains(name_has)).unwrap();
        self.disk.damage(&file.name, |bytes| bytes[file.bytes as usize - 1] ^= 1).unwrap();
    }
}

const GOOD: Verdict = Verdict::Good { slices: 3 };

fn plain(index: u8) -> Piece {
    Piece::Slice(index, Form::Plain)
}

#[test]
fn slices_in_any_order_give_the_ledger_that_the_bundle_gives() {
    let (mut whole, mut sliced) = (Rig::new(), Rig::new());
    let block = whole.next(THREE_SLICES);
    let ledger = whole.take(&block);
    for piece in [Piece::Outline, plain(2), plain(0), plain(1)] {
        assert_eq!(sliced.apply(&block), Err(Stall::Missing));
        let bytes = whole.read(&block, piece).unwrap();
        assert_eq!(sliced.read(&block, piece), None);
        assert_eq!(sliced.check(&block, piece, bytes.clone()), GOOD);
        assert_eq!(
            sliced.read(&block, piece),
            Some(bytes),
            "a piece is served as soon as it is checked"
        );
    }
    assert_eq!(sliced.apply(&block), Ok(ledger));
    assert_eq!(sliced.read(&block, Piece::Bundle), whole.read(&block, Piece::Bundle));
    assert_eq!(sliced.read(&block, plain(3)), None);
}

#[test]
fn wrong_bytes_convict_their_sender_and_are_not_held() {
    let mut rig = Rig::new();
    let (block, other) = (rig.next(THREE_SLICES), rig.blocks[12].clone());
    let bundle = block.bundle(MARK).unwrap();
    assert_eq!(rig.check(&block, Piece::Bundle, other.bundle(MARK).unwrap().wire()), Verdict::Bad);
    assert_eq!(
        rig.check(&block, Piece::Outline, other.bundle(MARK).unwrap().outline()),
        Verdict::Bad
    );
    assert_eq!(rig.check(&block, Piece::Outline, bundle.outline()), GOOD);
    assert_eq!(rig.check(&block, plain(0), bundle.slice(1).unwrap()), Verdict::Bad);
    assert_eq!(rig.check(&block, plain(200), bundle.slice(1).unwrap()), Verdict::Bad);
    assert_eq!(rig.read(&block, plain(0)), None);
    assert_eq!(rig.apply(&block), Err(Stall::Missing));
}

#[test]
fn a_slice_of_a_forgotten_block_proves_nothing() {
    let mut rig = Rig::new();
    let block = rig.next(THREE_SLICES);
    let bundle = block.bundle(MARK).unwrap();
    assert_eq!(rig.check(&block, Piece::Outline, bundle.outline()), GOOD);
    assert!(rig.worker.run(Job::Forget { block: block.id() }, &mut ()).is_none());
    assert_eq!(rig.check(&block, plain(0), bundle.slice(0).unwrap()), Verdict::Unusable);
}

#[test]
fn a_block_that_does_not_extend_the_tip_leaves_the_ledger_alone() {
    let mut rig = Rig::new();
    assert_eq!(rig.apply(&rig.blocks[11].clone()), Err(Stall::NotNext));
    assert_eq!(rig.moves.0, [0; 0]);
}

#[test]
fn a_thin_slice_is_rebuilt_only_from_the_displaced_block() {
    let (mut sender, mut receiver) = (Rig::new(), Rig::new());
    let displaced = sender.next(THREE_SLICES);
    let rival = sender.build(sender.blocks[12].id(), THREE_SLICES, Some((displaced.clone(), 80)));
    let pool = Job::Pool { blocks: vec![displaced.id()] };
    for rig in [&mut sender, &mut receiver] {
        rig.take(&displaced);
    }
    sender.check(&rival, Piece::Bundle, rival.bundle(MARK).unwrap().wire());
    sender.worker.run(pool.clone(), &mut ());
    let piece = Piece::Slice(1, Form::Thin);
    let (thin, full) =
        (sender.read(&rival, piece).unwrap(), sender.read(&rival, plain(1)).unwrap());
    assert!(thin.len() < full.len() * 2 / 3, "{} of {} bytes", thin.len(), full.len());

    receiver.check(&rival, Piece::Outline, sender.read(&rival, Piece::Outline).unwrap());
    assert_eq!(receiver.check(&rival, piece, thin.clone()), Verdict::Unusable);
    receiver.worker.run(pool, &mut ());
    assert_eq!(receiver.check(&rival, piece, thin), GOOD);
    assert_eq!(receiver.read(&rival, plain(1)), Some(full));
}

/// A rig that has replaced one block by `count`, which came thin, and a rig that got them whole.
fn after_thin_branch(count: usize, rested: bool) -> (Rig, Rig, Vec<Block>) {
    let (mut sender, mut receiver) = (Rig::new(), Rig::new());
    let displaced = sender.next(THREE_SLICES);
    let fork = sender.blocks[12].id();
    let mut branch = vec![sender.build(fork, THREE_SLICES, Some((displaced.clone(), 80)))];
    while branch.len() < count {
        branch.push(sender.build(branch[branch.len() - 1].id(), THREE_SLICES, None));
    }
    for rig in [&mut sender, &mut receiver] {
        rig.take(&displaced);
        if rested {
            rig.worker.rest();
            // A sheet that was laid out beforehand needs no log.
            rig.flip_last_byte("bundles");
        }
        rig.worker.run(Job::Pool { blocks: vec![displaced.id()] }, &mut ());
        rig.go_back(Job::Rewind { toward: branch[0].chain.clone() });
    }
    for block in &branch {
        let ledger = sender.take(block);
        let thin = (0..3).map(|index| Piece::Slice(index, Form::Thin));
        for piece in [Piece::Outline].into_iter().chain(thin) {
            assert_eq!(receiver.check(block, piece, sender.read(block, piece).unwrap()), GOOD);
        }
        assert_eq!(receiver.apply(block), Ok(ledger));
    }
    (receiver, sender, branch)
}

#[test]
fn a_block_that_came_thin_is_served_in_every_form_before_and_after_it_is_logged() {
    for rested in [false, true] {
        let (mut rig, mut whole, branch) = after_thin_branch(2, rested);
        let block = &branch[0];
        rig.worker.run(Job::Forget { block: block.id() }, &mut ());
        for _ in 0..2 {
            let thin = Piece::Slice(1, Form::Thin);
            for piece in [Piece::Bundle, Piece::Outline, plain(2), thin] {
                assert_eq!(rig.read(block, piece).unwrap(), whole.read(block, piece).unwrap());
            }
            let bytes = [thin, plain(1)].map(|piece| rig.read(block, piece).unwrap().len());
            assert!(bytes[0] < bytes[1] * 2 / 3, "{bytes:?}");
            assert_eq!(rig.worker.resume().held_from, 2);
            rig.worker.rest();
        }
    }
}

#[test]
fn blocks_that_came_thin_reach_the_log_at_a_rest_a_stop_a_rewind_or_a_plain_block() {
    let causes: [fn(&mut Rig, &mut Rig, &[Block]); 4] = [
        |rig, _, _| rig.worker.rest(),
        |rig, _, _| rig.worker.complete_log(),
        |rig, _, branch| _ = rig.go_back(Job::Rewind { toward: branch[0].chain.clone() }),
        |rig, whole, branch| _ = rig.take(&whole.build(branch[1].id(), SMALL, None)),
    ];
    for cause in causes {
        let (mut rig, mut whole, branch) = after_thin_branch(2, false);
        cause(&mut rig, &mut whole, &branch);
        assert!(rig.restart().tip.contains(branch[1].id()));
    }
}

#[test]
fn a_crash_loses_few_unlogged_blocks_and_nothing_but_them() {
    let (mut rig, mut whole, branch) = after_thin_branch(UNLOGGED_BLOCKS + 3, false);
    rig.restart();
    assert_eq!(rig.worker.store().chain().id(), branch[UNLOGGED_BLOCKS].id());
    branch[UNLOGGED_BLOCKS + 1..].iter().for_each(|block| _ = rig.take(block));
    assert_eq!(rig.worker.store().ledger_hash(), whole.restart().ledger);
}

#[test]
fn a_branch_that_comes_in_full_is_held_thin_and_gives_the_same_ledger() {
    for pieces in [&[Piece::Bundle][..], &[Piece::Outline, plain(0), plain(1), plain(2)]] {
        let (mut rig, mut unpooled) = (Rig::new(), Rig::new());
        let displaced = rig.next(THREE_SLICES);
        let rival = rig.build(rig.blocks[12].id(), THREE_SLICES, Some((displaced.clone(), 100)));
        let ledger = unpooled.take(&rival);
        rig.take(&displaced);
        rig.worker.run(Job::Pool { blocks: vec![displaced.id()] }, &mut ());
        rig.go_back(Job::Rewind { toward: rival.chain.clone() });
        for &piece in pieces {
            let bytes = unpooled.read(&rival, piece).unwrap();
            assert_eq!(rig.check(&rival, piece, bytes), GOOD);
        }
        let disk_bytes = rig.disk.used_bytes();
        assert_eq!(rig.apply(&rival), Ok(ledger));
        assert_eq!(rig.disk.used_bytes(), disk_bytes, "only a thin block waits for the log");
        assert_eq!(rig.read(&rival, Piece::Bundle), unpooled.read(&rival, Piece::Bundle));
    }
}

#[test]
fn a_full_disk_leaves_the_pool_in_memory() {
    let mut rig = Rig::new();
    let displaced = rig.next(THREE_SLICES);
    rig.take(&displaced);
    rig.disk.set_capacity(Some(rig.disk.used_bytes()));
    rig.worker.rest();
    rig.worker.run(Job::Pool { blocks: vec![displaced.id()] }, &mut ());
    assert!(rig.read(&displaced, Piece::Slice(1, Form::Thin)).unwrap().len() < 5 * 128 + 100);
}

#[test]
fn the_worker_is_quiet_only_while_no_good_piece_comes() {
    let mut rig = Rig::new();
    let block = rig.next(THREE_SLICES);
    assert!(rig.worker.is_quiet());
    rig.check(&block, Piece::Outline, vec![1; 100].into());
    assert!(rig.worker.is_quiet());
    rig.check(&block, Piece::Outline, block.bundle(MARK).unwrap().outline());
    assert!(!rig.worker.is_quiet());
    assert!(rig.worker.is_quiet());
}

#[test]
fn a_relay_puts_off_its_rest_after_a_reorganisation_but_no_peer_can_prevent_it() {
    let (mut rig, _, branch) = after_thin_branch(1, false);
    assert!(rig.worker.is_quiet());
    let answers = (0..=RELAY_LINGERS).map(|_| {
        rig.read(&branch[0], plain(0)).unwrap();
        rig.worker.is_quiet()
    });
    assert!(answers.eq((0..=RELAY_LINGERS).map(|count| count == RELAY_LINGERS)));
}

#[test]
fn a_branch_that_was_left_is_replayed_from_the_log() {
    let mut rig = Rig::new();
    let (ledger, tip) = (rig.worker.store().ledger_hash(), rig.blocks[12].clone());
    let rival = rig.build(rig.blocks[11].id(), SMALL, None);
    assert_eq!(rig.go_back(Job::Rewind { toward: rival.chain.clone() }), (11, 11));
    assert_ne!(rig.take(&rival), ledger);
    assert_eq!(rig.go_back(Job::Rewind { toward: tip.chain.clone() }), (11, 12));
    assert_eq!(rig.apply(&tip), Ok(ledger));
    assert_eq!(rig.moves.0, [-11, 12, -11, 12]);
    assert!(rig.worker.reader().view_at(rival.id()).is_none());
    assert_eq!(rig.worker.reader().view_at(tip.id()).unwrap().ledger_hash(), ledger);
}

#[test]
fn revalidation_goes_back_to_a_snapshot() {
    let mut rig = Rig::new();
    assert_eq!(rig.go_back(Job::Revalidate { toward: rig.blocks[12].chain.clone() }), (10, 12));
}

#[test]
fn a_start_replays_the_log_above_the_snapshot() {
    let mut rig = Rig::new();
    let ledger = rig.worker.store().ledger_hash();
    let resume = rig.restart();
    assert_eq!(
        (resume.tip.id(), resume.ledger, resume.held_from),
        (rig.blocks[12].id(), ledger, 2)
    );
    assert_eq!(rig.moves.0, [11, 12]);
}

#[test]
fn a_start_stops_at_a_damaged_bundle() {
    let mut rig = Rig::new();
    rig.flip_last_byte("bundles");
    assert_eq!(rig.restart().tip.id(), rig.blocks[11].id());
}

#[test]
fn a_damaged_snapshot_costs_only_a_longer_replay() {
    let mut rig = Rig::new();
    let ledger = rig.worker.store().ledger_hash();
    rig.flip_last_byte("00000010-");
    assert_eq!(rig.restart().ledger, ledger);
    assert!(rig.moves.0.ends_with(&[6, 7, 8, 9, 10, 11, 12]), "{:?}", rig.moves.0);
}

#[test]
fn a_full_disk_does_not_stop_the_ledger() {
    let (mut rig, mut roomy) = (Rig::new(), Rig::new());
    rig.disk.set_capacity(Some(rig.disk.used_bytes()));
    let block = rig.next(SMALL);
    assert_eq!(rig.take(&block), roomy.take(&block));
    assert_eq!(rig.read(&block, Piece::Bundle), None);
}

#[test]
fn a_tips_fork_is_its_last_block_on_the_chain() {
    let mut rig = Rig::new();
    let rival = rig.build(rig.blocks[4].id(), SMALL, None).chain;
    for (tip, expected) in
        [(rig.blocks[7].chain.clone(), Some(7)), (rival.trimmed(0), None), (rival, Some(4))]
    {
        let done = rig.run(Job::FindFork { tip });
        assert!(
            matches!(done, Done::ForkFound { height, .. } if height == expected),
            "{expected:?}"
        );
    }
}

#[test]
fn headers_follow_the_first_locator_block_that_is_on_the_chain() {
    let mut rig = Rig::new();
    let (unknown, known) = (rig.next(SMALL).id(), rig.blocks[4].id());
    let expected = vec![*rig.blocks[5].header(), *rig.blocks[6].header()];
    for (locator, expected) in
        [(vec![unknown, known], Some((known, expected))), (vec![unknown], None)]
    {
        let done = rig.run(Job::ReadHeaders { to: PEER, locator, limit: 2 });
        assert!(matches!(done, Done::ReadHeaders { found, .. } if found == expected));
    }
}
