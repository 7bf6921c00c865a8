use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use bitcoin::BlockHash;
use bitcoin::hashes::Hash;
use itertools::Itertools;
use kestrel_index::{BlockTable, Fingerprint, Index, Lookup, Name, Piece, Root};
use kestrel_store::{Disk, MemoryDisk};
use twox_hash::XxHash3_64;

use super::annex::Choice;
use super::*;
use crate::RpcError;
use crate::limits::{ROOT_LIFETIME, UNREADABLE_TRIES};

const FLOOR: u32 = 3;
/// Merges of 30 blocks are small, and all others large.
const ROOM: Room = Room { small_merge: 10_000, unsaved: 1 << 20 };

/// A full node, which keeps the blocks of every fork that it has had.
#[derive(Clone, Default)]
struct FullNode(Arc<Mutex<Chains>>);

#[derive(Default)]
struct Chains {
    main: Vec<BlockHash>,
    parents: BTreeMap<BlockHash, BlockHash>,
    reads: u32,
    pruned_below: u32,
    unreadable: Option<u32>,
    is_down: bool,
}

/// Some are in every block, some crowd together, and some blocks have none.
fn piece(block: BlockId, parent: BlockHash) -> Piece {
    let draw = |seed| XxHash3_64::oneshot_with_seed(seed, block.hash.as_ref());
    let own = (0..draw(99) % 20).map(|seed| draw(seed) >> (23 + seed % 3 * 9));
    let common = [0, 77 << 30, (1 << 41) - 1].into_iter().take(draw(98) as usize % 4);
    let entry = |it: u64| (Fingerprint::try_from(it).unwrap(), 1 + (it % 15) as u16);
    let entries = own.chain(common).sorted().dedup().map(entry).collect();
    Piece::of_table(&BlockTable::new(block, entries).unwrap(), parent)
}

impl FullNode {
    fn at(tip: u32) -> Self {
        let node = Self::default();
        node.chains().main.push(BlockHash::all_zeros());
        node.fork(0, tip);
        node
    }

    fn chains(&self) -> std::sync::MutexGuard<'_, Chains> {
        self.0.lock().unwrap()
    }

    /// Replaces the newest `depth` blocks by `blocks` others.
    fn fork(&self, depth: u32, blocks: u32) {
        let Chains { main, parents, .. } = &mut *self.chains();
        main.truncate(main.len() - depth as usize);
        for _ in 0..blocks {
            let hash = BlockHash::hash(&parents.len().to_le_bytes());
            parents.insert(hash, *main.last().unwrap());
            main.push(hash);
        }
    }

    fn block(&self, height: u32) -> BlockId {
        BlockId { height, hash: self.chains().main[height as usize] }
    }

    fn tip(&self) -> BlockId {
        let height = self.chains().main.len() as u32 - 1;
        self.block(height)
    }

    fn take_reads(&self) -> u32 {
        std::mem::take(&mut self.chains().reads)
    }

    /// What an index gives that has seen nothing but these blocks.
    fn true_root(&self, first: u32, tip: BlockId) -> Root {
        let mut index = Index::default();
        while let Some(block) = index.settle(first, tip).unwrap() {
            let mut block = block;
            while block.height >= first {
                let parent = self.chains().parents[&block.hash];
                index.insert(piece(block, parent));
                block = BlockId { height: block.height - 1, hash: parent };
            }
        }
        index.root(first, tip).unwrap()
    }
}

impl Blocks for FullNode {
    fn piece(&self, block: BlockId) -> Result<Piece, Trouble> {
        let mut chains = self.chains();
        match block.height {
            _ if chains.is_down => return Err(RpcError::Busy.into()),
            height if height < chains.pruned_below => return Err(Trouble::Pruned(height)),
            height if chains.unreadable == Some(height) => {
                return Err(Trouble::Unreadable(height, String::new()));
            }
            _ => chains.reads += 1,
        }
        Ok(piece(block, chains.parents[&block.hash]))
    }
}

/// A provider's tasks, which take turns.
struct Provider {
    node: FullNode,
    pieces: Arc<Pieces>,
    builder: Builder<FullNode>,
    merger: Merger<fn() -> bool>,
    choice: Choice,
    pinned: Option<Root>,
    now: Instant,
    signed: Signed,
    /// Every root that it has signed.
    roots: Vec<Root>,
}

impl Provider {
    fn start(disk: &MemoryDisk, node: &FullNode) -> Self {
        Self::with(ROOM, disk, node)
    }

    fn with(room: Room, disk: &MemoryDisk, node: &FullNode) -> Self {
        let (pieces, now) = (Arc::new(Pieces::new(Arc::new(disk.clone()))), Instant::now());
        pieces.load(true, now).unwrap();
        Self {
            node: node.clone(),
            builder: Builder::new(pieces.clone(), node.clone(), room),
            merger: Merger::new(pieces.clone(), room, || false),
            pieces,
            choice: Choice::new(FLOOR),
            pinned: None,
            now,
            signed: Signed::default(),
            roots: Vec::new(),
        }
    }

    /// None after a failure, and otherwise whether there was anything to do. A step takes 10 ms.
    fn step(&mut self) -> Option<bool> {
        let goal = Goal { floor: FLOOR, tip: self.node.tip(), pinned: self.pinned };
        self.now += Duration::from_millis(10);
        let steps = [self.builder.step(goal, self.now), self.merger.step(goal, self.now)];
        let stuck_at = self.builder.stuck_at().max(self.merger.stuck_at());
        self.signed = self.choice.review(&self.pieces, goal.tip, stuck_at, self.now);
        self.roots.extend(self.signed.root.filter(|it| self.roots.last() != Some(it)));
        let is_busy = steps.iter().any(|it| matches!(it, Ok(true)));
        (is_busy || steps.iter().all(Result::is_ok)).then_some(is_busy)
    }

    /// Works until it rests or fails, and says which.
    fn run(&mut self) -> bool {
        read_newest(&self.pieces, &self.node, self.node.tip());
        let mut steps = (0..100_000).map(|_| self.step());
        steps.find(|it| *it != Some(true)).expect("the work has no end").is_some()
    }

    fn keep_trying(&mut self) {
        (0..UNREADABLE_TRIES).for_each(|_| assert!(!self.run()));
    }

    /// Lets every root but the newest lapse.
    fn wait(&mut self) {
        self.now += ROOT_LIFETIME;
        assert!(self.run());
    }

    /// Whether it gives every node under `root`, and opens every table that the root offers.
    fn opens(&self, root: Root) -> bool {
        let object = |name: &Name| self.pieces.read(|index| index.object(name))?;
        let (mut names, asked) = (vec![Name::Peaks(root)], [0.try_into().unwrap()]);
        while let Some(name) = names.pop() {
            let is_kept = match name {
                Name::Peaks(_) | Name::Node(_) => true,
                Name::BlockTable(link) => root.offers(link.range),
                Name::Sketch(table) => root.offers(table.range),
                Name::Step(_) | Name::Block(_) => false,
            };
            match is_kept.then(|| object(&name)) {
                Some(Some(bytes)) => names.extend(name.links(&bytes).expect("a false object")),
                Some(None) => return false,
                None => {}
            }
            if let Name::Node(link) = name
                && root.offers(link.range)
            {
                let Ok(table) = link.table(&object) else { return false };
                let mut lookup = Lookup::with_prefix_bits(table, &asked, 0);
                let request = lookup.request().unwrap();
                let Some(Some(opening)) = self.pieces.read(|it| it.opening(&request)) else {
                    return false;
                };
                lookup.accept(&opening).expect("a false opening");
            }
        }
        true
    }

    /// It signs the true root from `first` to the tip, and opens it.
    #[track_caller]
    fn expect(&self, first: u32, is_pruned: bool) {
        let root = self.node.true_root(first, self.node.tip());
        assert_eq!(self.signed, Signed { root: Some(root), is_pruned });
        assert!(self.opens(root));
    }

    #[track_caller]
    fn expect_only_true_roots(&self) {
        for &root in &self.roots {
            assert_eq!(root, self.node.true_root(root.first, root.block));
        }
    }
}

fn built(disk: &MemoryDisk, node: &FullNode) -> Provider {
    let mut provider = Provider::start(disk, node);
    assert!(provider.run());
    provider.expect(FLOOR, false);
    provider
}

fn names(disk: &MemoryDisk) -> Vec<String> {
    disk.list().unwrap().into_iter().map(|file| file.name).collect()
}

#[test]
fn a_build_reads_each_block_once_and_signs_few_roots_and_a_restart_reads_none() {
    let (disk, node) = (MemoryDisk::new(), FullNode::at(8_000));
    let mut provider = built(&disk, &node);
    assert_eq!(node.take_reads(), 8_001 - FLOOR);
    assert!((3..10).contains(&provider.roots.len()), "{:?}", provider.roots);
    assert!(provider.roots.iter().all(|&root| provider.opens(root)));
    provider.wait();
    assert!(names(&disk).len() < 220, "{} files", names(&disk).len());
    provider.expect(FLOOR, false);
    assert_eq!((built(&disk, &node).roots.len(), node.take_reads()), (1, 0));
}

#[test]
fn each_new_block_has_its_root_before_the_builder_has_run() {
    let node = FullNode::at(200);
    let mut provider = built(&MemoryDisk::new(), &node);
    for block in 0..120 {
        let depth = [0, 0, 1, 0, 4][block % 5];
        node.fork(depth, depth + 1);
        read_newest(&provider.pieces, &node, node.tip());
        provider.signed = provider.choice.review(&provider.pieces, node.tip(), None, provider.now);
        provider.expect(FLOOR, false);
        assert!(provider.run());
    }
}

#[test]
fn a_provider_opens_the_roots_that_it_has_signed_lately_even_after_a_restart() {
    let (disk, node) = (MemoryDisk::new(), FullNode::at(3_900));
    let mut provider = built(&disk, &node);
    provider.wait();
    provider.roots.clear();
    for (depth, blocks) in [(0, 0), (0, 1), (2, 3), (40, 45), (0, 2_000), (1, 2)] {
        node.fork(depth, blocks);
        assert!(provider.run());
    }
    let has_old_span = || names(&disk).iter().any(|name| name.starts_with("index-600-629-"));
    let (roots, had_old_span) = (provider.roots.clone(), has_old_span());
    assert!(roots.iter().all(|&root| provider.opens(root)));
    disk.lose_power(0);
    let mut provider = built(&disk, &node);
    assert!(roots.iter().all(|&root| provider.opens(root)));
    provider.wait();
    assert!(!provider.opens(roots[0]));
    assert!(had_old_span && !has_old_span());
}

#[test]
fn a_pinned_root_can_be_opened_for_good_whenever_the_provider_learns_of_it() {
    // An era ends just below the second, and is no peak there.
    for (height, is_known_early) in [(2_500, true), (1_930, false)] {
        let (disk, node) = (MemoryDisk::new(), FullNode::at(7_000));
        let pinned = node.true_root(FLOOR, node.block(height));
        let mut provider = Provider::start(&disk, &node);
        provider.pinned = is_known_early.then_some(pinned);
        provider.wait();
        provider.wait();
        assert_eq!(provider.opens(pinned), is_known_early);
        assert_eq!(node.take_reads(), 7_001 - FLOOR);
        provider.pinned = Some(pinned);
        provider.wait();
        provider.wait();
        assert!(provider.opens(pinned) && node.take_reads() <= height + 30);
        provider.expect(FLOOR, false);
    }
}

#[test]
fn a_dead_fork_is_never_served_and_costs_no_more_than_its_blocks() {
    for depth in [1, 2, 7, 30, 77, 200] {
        let node = FullNode::at(700);
        let mut provider = built(&MemoryDisk::new(), &node);
        node.fork(depth, depth + 1);
        node.take_reads();
        assert!(provider.run());
        assert_eq!(node.take_reads(), depth + 1);
        provider.expect(FLOOR, false);
        provider.expect_only_true_roots();
    }
}

#[test]
fn the_index_is_whole_after_forks_that_are_longer_or_shorter() {
    for seed in 0..8 {
        let (disk, node) = (MemoryDisk::new(), FullNode::at(300));
        let mut provider = built(&disk, &node);
        for fork in 1..20 {
            let draw = |what: u8| XxHash3_64::oneshot_with_seed(seed, &[fork, what]) as u32;
            node.fork((draw(0) % 100).min(node.tip().height - 10), 1 + draw(1) % 100);
            // The next fork may come before this one is indexed.
            (0..draw(2) % 150).for_each(|_| _ = provider.step());
            if draw(3) % 4 == 0 {
                provider.expect_only_true_roots();
                provider = Provider::start(&disk, &node);
            }
            if draw(4) % 2 == 0 {
                provider.wait();
                provider.expect(FLOOR, false);
            }
        }
        provider.expect_only_true_roots();
    }
}

#[test]
fn a_power_cut_at_any_write_leaves_an_index_that_is_right_and_can_be_finished() {
    let node = FullNode::at(520);
    for writes in 0.. {
        let disk = MemoryDisk::new();
        let mut provider = Provider::start(&disk, &node);
        disk.fail_after(writes);
        let is_done = provider.run();
        disk.lose_power(writes as _);
        built(&disk, &node).expect_only_true_roots();
        assert!(names(&disk).iter().all(|it| it.ends_with(".piece")), "after {writes} writes");
        if is_done {
            break;
        }
    }
}

#[test]
fn a_file_that_cannot_be_opened_or_removed_is_made_again() {
    const EACCES: i32 = 13;
    for is_damaged in [false, true] {
        let (disk, node) = (MemoryDisk::new(), FullNode::at(700));
        built(&disk, &node);
        if is_damaged {
            disk.make_unreadable(&names(&disk)[0]).unwrap();
            disk.fail_after(0);
        } else {
            // The first call lists the folder.
            disk.fail_calls(1..u64::MAX, EACCES);
        }
        let mut provider = Provider::start(&disk, &node);
        disk.fail_calls(0..0, EACCES);
        disk.lose_power(0);
        assert!(provider.run());
        provider.expect(FLOOR, false);
    }
}

#[test]
fn a_damaged_file_gives_no_answer_and_no_false_root_and_is_made_again() {
    let damages: [fn(&mut Vec<u8>); 5] = [
        |bytes| bytes.iter_mut().step_by(500).for_each(|it| *it ^= 1),
        |bytes| bytes[20] ^= 4,
        |bytes| *bytes.iter_mut().nth_back(20).unwrap() ^= 1,
        |bytes| bytes.rotate_left(64),
        |bytes| bytes.truncate(bytes.len() / 2),
    ];
    let (sound, node) = (MemoryDisk::new(), FullNode::at(460));
    built(&sound, &node).wait();
    // Every small piece is then merged into a larger one.
    node.fork(0, 60);
    for (name, damage) in names(&sound).into_iter().step_by(2).cartesian_product(damages) {
        let disk = sound.fork();
        disk.damage(&name, damage).unwrap();
        let mut provider = Provider::start(&disk, &node);
        assert!(provider.run());
        if !provider.opens(provider.signed.root.unwrap()) {
            assert!(provider.run());
        }
        provider.expect(FLOOR, false);
        provider.expect_only_true_roots();
    }
}

#[test]
fn a_file_under_another_name_is_not_believed() {
    let (disk, node) = (MemoryDisk::new(), FullNode::at(700));
    built(&disk, &node).wait();
    for pair in names(&disk).chunks_exact(2) {
        disk.rename(&pair[0], &pair[1]).unwrap();
    }
    built(&disk, &node).expect_only_true_roots();
}

#[test]
fn the_index_of_an_earlier_release_goes_at_the_start_and_no_command_removes_it() {
    let (disk, hash) = (MemoryDisk::new(), BlockHash::all_zeros());
    let former = [format!("index-0-63-{hash}-9.segment"), format!("index-0-2047-{hash}.trie")];
    let others = ["index.draft", "index-older.draft", "index-notes.txt", "provider.key"];
    for name in former.iter().map(String::as_str).chain(others) {
        disk.create(name).unwrap();
    }
    let command = Pieces::new(Arc::new(disk.clone()));
    command.load(false, Instant::now()).unwrap();
    assert!(command.files().has_former_index().unwrap() && names(&disk).len() == 6);
    Provider::start(&disk, &FullNode::at(9));
    assert_eq!(names(&disk), others[2..]);
}

#[test]
fn blocks_that_a_pruned_full_node_regains_are_added() {
    let node = FullNode::at(300);
    node.chains().pruned_below = 100;
    let mut provider = Provider::start(&MemoryDisk::new(), &node);
    assert!(!provider.run());
    provider.expect(100, true);
    node.chains().pruned_below = 0;
    assert!(provider.run());
    provider.expect(FLOOR, false);
    assert_eq!(node.take_reads(), 301 - FLOOR);
}

#[test]
fn a_pruned_provider_does_not_call_the_blocks_of_a_fork_pruned_while_it_reads_them() {
    let node = FullNode::at(700);
    node.chains().pruned_below = 100;
    let mut provider = Provider::start(&MemoryDisk::new(), &node);
    assert!(!provider.run());
    node.fork(400, 401);
    let roots = provider.roots.len();
    while provider.step().is_some() {
        assert_eq!(provider.signed.is_pruned, provider.signed.root.unwrap().first == 100);
    }
    assert!(provider.roots.len() > roots + 1);
    provider.expect(100, true);
}

#[test]
fn a_block_that_the_full_node_keeps_failing_to_give_counts_as_pruned_until_it_comes() {
    let node = FullNode::at(50);
    node.chains().unreadable = Some(20);
    let mut provider = Provider::start(&MemoryDisk::new(), &node);
    assert!(!provider.run());
    node.chains().is_down = true;
    provider.keep_trying();
    node.chains().is_down = false;
    for _ in 1..UNREADABLE_TRIES {
        assert!(!provider.signed.is_pruned && !provider.run());
    }
    provider.expect(21, true);
    node.fork(0, 1);
    assert!(!provider.run());
    provider.expect(21, true);
    node.chains().unreadable = None;
    assert!(provider.run());
    provider.expect(FLOOR, false);
}

/// All merges are small, and memory holds about 300 blocks.
const LITTLE_ROOM: Room = Room { small_merge: usize::MAX, unsaved: 120_000 };

fn unsaved_bytes(provider: &Provider) -> usize {
    provider.pieces.unsaved().iter().map(|it| it.bytes().len()).sum()
}

#[test]
fn on_a_full_disk_the_newest_blocks_are_served_from_memory_and_the_rest_count_as_pruned() {
    let (disk, node) = (MemoryDisk::new(), FullNode::at(700));
    let mut provider = Provider::with(LITTLE_ROOM, &disk, &node);
    assert!(provider.run());
    disk.set_capacity(Some(0));
    node.fork(0, 200);
    provider.keep_trying();
    provider.expect(FLOOR, false);

    for _ in 0..40 {
        node.fork(0, 20);
        assert!(!provider.run());
    }
    provider.keep_trying();
    let first = provider.signed.root.unwrap().first;
    assert!((900..1_500).contains(&first), "{first}");
    provider.expect(first, true);
    assert!(unsaved_bytes(&provider) <= LITTLE_ROOM.unsaved);

    disk.set_capacity(None);
    assert!(provider.run() || provider.run());
    provider.expect(FLOOR, false);
    assert_eq!(unsaved_bytes(&provider), 0);
}

#[test]
fn a_disk_that_fills_while_old_blocks_are_indexed_makes_them_count_as_pruned() {
    for room in [LITTLE_ROOM, ROOM] {
        let (disk, node) = (MemoryDisk::new(), FullNode::at(3_000));
        let mut provider = Provider::with(room, &disk, &node);
        (0..750).for_each(|_| _ = provider.step());
        disk.set_capacity(Some(disk.used_bytes()));
        provider.keep_trying();
        provider.keep_trying();
        let first = provider.signed.root.unwrap().first;
        assert!((FLOOR + 1..2_300).contains(&first), "{first}");
        provider.expect(first, true);

        disk.set_capacity(None);
        assert!(provider.run() || provider.run());
        provider.expect(FLOOR, false);
    }
}

#[test]
fn a_stop_ends_a_large_merge_and_leaves_no_draft() {
    let (disk, node) = (MemoryDisk::new(), FullNode::at(700));
    let mut provider = Provider::start(&disk, &node);
    provider.merger = Merger::new(provider.pieces.clone(), ROOM, || true);
    assert!(!provider.run());
    assert!(names(&disk).iter().all(|it| it.ends_with(".piece")));
    built(&disk, &node);
}

/// Forks, crashes, damage, a full disk and a failing full node, in any order and at any step.
#[test]
fn no_mix_of_faults_gets_a_false_root_signed_or_keeps_the_index_from_becoming_whole() {
    let seeds = std::env::var("INDEX_SEEDS").map_or(6, |it| it.parse().unwrap());
    for seed in 0..seeds {
        let (disk, node) = (MemoryDisk::new(), FullNode::at(400));
        let pinned = (seed % 2 == 0).then(|| node.true_root(FLOOR, node.block(250)));
        let room = [ROOM, LITTLE_ROOM][seed as usize / 2 % 2];
        let start = || Provider { pinned, ..Provider::with(room, &disk, &node) };
        let mut provider = start();
        for round in 0..40 {
            let draw = |what: u8| XxHash3_64::oneshot_with_seed(seed, &[round, what]) as u32;
            let (tip, files) = (node.tip().height, names(&disk));
            match draw(0) % 9 {
                0 | 1 => node.fork((draw(1) % 80).min(tip - 260), 1 + draw(2) % 150),
                2 => {
                    provider.expect_only_true_roots();
                    disk.lose_power(draw(1).into());
                    provider = start();
                }
                3 if !files.is_empty() => {
                    let flip = |bytes: &mut Vec<u8>| {
                        let at = draw(2) as usize % bytes.len();
                        bytes[at] ^= 1 << (draw(3) % 8);
                    };
                    disk.damage(&files[draw(1) as usize % files.len()], flip).unwrap();
                }
                4 => disk.set_capacity((draw(1) % 2 == 0).then(|| disk.used_bytes())),
                5 => node.chains().unreadable = (draw(1) % 2 == 0).then_some(draw(2) % tip),
                6 => provider.now += ROOT_LIFETIME,
                7 => _ = provider.signed.root.map(|root| provider.opens(root)),
                _ => read_newest(&provider.pieces, &node, node.tip()),
            }
            (0..draw(4) % 300).for_each(|_| _ = provider.step());
        }
        disk.set_capacity(None);
        node.chains().unreadable = None;
        // Each try to open a root finds one damaged piece at most.
        let is_mended = (0..40).any(|_| {
            provider.run()
                && provider.signed.root.into_iter().chain(pinned).all(|it| provider.opens(it))
        });
        assert!(is_mended, "seed {seed}");
        provider.expect(FLOOR, false);
        provider.expect_only_true_roots();
    }
}

#[test]
fn a_monitor_waits_for_no_block_of_a_hung_full_node_and_still_takes_its_late_answer() {
    let node = FullNode::at(20);
    let blocks = Vec::from_iter((1..=20).map(|height| node.block(height)));
    let source = super::monitor::Unawaited::new(node.clone(), Duration::from_millis(1));
    let hang = node.chains();
    assert!(blocks.iter().all(|block| source.piece(*block).is_none()));
    drop(hang);
    let piece = std::iter::repeat_with(|| source.piece(blocks[0])).flatten().next().unwrap();
    assert_eq!((piece.id().last_block(), node.take_reads()), (blocks[0], 1));
}
