use bitcoin::BlockHash;
use bitcoin::hashes::Hash;
use kestrel_messages::lookup::{FINGERPRINT_BITS, Hit};
use kestrel_store::MemoryDisk;
use twox_hash::XxHash3_64;

use super::*;

const GENESIS: u32 = 3;

/// Each block is known by the number of the fork that it was mined on.
#[derive(Clone)]
struct Forks(Vec<u8>);

impl Chain for Forks {
    fn height(&self) -> u32 {
        self.0.len() as u32 - 1
    }

    fn block_at(&self, height: u32) -> Option<BlockId> {
        let name = [&[*self.0.get(height as usize)?], &height.to_le_bytes()[..]].concat();
        Some(BlockId { height, hash: BlockHash::hash(&name) })
    }
}

impl Followed for Forks {
    fn is_caught_up(&self) -> bool {
        true
    }
}

/// Some are in every block, some crowd together, and some blocks have none.
fn contents(block: BlockId) -> Vec<(Fingerprint, u8)> {
    let draw = |seed| XxHash3_64::oneshot_with_seed(seed, block.hash.as_ref());
    let own =
        (0..draw(99) % 40).map(|seed| draw(seed) >> (64 - FINGERPRINT_BITS + seed as u8 % 3 * 9));
    let common = [0, 77 << 30, (1 << FINGERPRINT_BITS) - 1].into_iter().take(draw(98) as usize % 4);
    own.chain(common).sorted().dedup().map(|it| (it, 1 + (it % 15) as u8)).collect()
}

/// Gives the number of blocks that it read.
fn build(index: &Index, chain: &Forks) -> io::Result<u32> {
    let mut read = 0;
    loop {
        index.tidy(chain)?;
        let Some(block) = index.wanted(chain) else { return Ok(read) };
        index.add(block, &contents(block));
        read += 1;
    }
}

fn open(disk: &MemoryDisk) -> Index {
    let index = Index::new(Arc::new(disk.clone()), GENESIS);
    index.load().unwrap();
    index
}

/// Whatever the index answers is all that the blocks hold. Says whether it answered in full.
#[track_caller]
fn is_whole(index: &Index, chain: &Forks, first: u32) -> bool {
    let blocks = || (first..=chain.height()).filter_map(|height| chain.block_at(height));
    let asked =
        blocks().flat_map(contents).map(|(it, _)| it).filter(|it| it % 5 == 0 && it >> 30 > 0);
    let lookup = Lookup::new(first..=first + 9_999, 1 << 16, &asked.sorted().dedup().collect_vec());
    let Some(listing) = index.look_up(&lookup, chain) else { return false };
    let ranges = lookup.ranges().unwrap();
    let hits = blocks().filter(|block| block.height <= listing.last.height).flat_map(|block| {
        let hit = move |(fingerprint, count)| Hit { height: block.height, fingerprint, count };
        contents(block).into_iter().map(hit)
    });
    let hits = hits.filter(|hit| ranges.iter().any(|range| range.contains(&hit.fingerprint)));
    assert_eq!(listing.hits, hits.collect_vec());
    assert_eq!(Some(listing.last), chain.block_at(listing.last.height));
    listing.last.height == chain.height()
}

#[test]
fn a_lookup_finds_what_the_blocks_hold_across_merges_and_a_restart_reads_few_blocks() {
    let (disk, chain) = (MemoryDisk::new(), Forks(vec![0; 700]));
    let index = open(&disk);
    assert_eq!(build(&index, &chain).unwrap(), 700 - GENESIS);
    assert!(index.all().len() < 25, "{} segments", index.all().len());
    for first in [GENESIS, 8, 511, 512, 640, 699] {
        assert!(is_whole(&index, &chain, first));
    }
    let index = open(&disk);
    assert_eq!(build(&index, &chain).unwrap(), 60);
    assert!(is_whole(&index, &chain, GENESIS));
}

fn tries(index: &Arc<Index>, chain: &Forks) -> Tries {
    build(index, chain).unwrap();
    let tries = Tries::new(index.clone(), OlderIndex::new(index.disk.clone(), GENESIS..GENESIS));
    tries.renew(tries.wanted(chain));
    tries
}

#[test]
fn providers_commit_to_the_same_whatever_forks_restarts_and_damage_they_have_seen() {
    let (disk, mut chain) = (MemoryDisk::new(), Forks(vec![0; 2_566]));
    let index = Arc::new(open(&disk));
    let forked = tries(&index, &chain);
    chain.0.truncate(2_556);
    chain.0.resize(2_576, 1);
    build(&index, &chain).unwrap();
    forked.renew(forked.wanted(&chain));
    let commitment = tries(&Arc::new(open(&MemoryDisk::new())), &chain).commitment(2_575).unwrap();
    assert_eq!((commitment.first, commitment.last), (GENESIS, 2_567));
    let restarted = tries(&Arc::new(open(&disk)), &chain);
    let saved = disk.list().unwrap().into_iter().filter(|file| file.name.ends_with(".trie"));
    let [saved] = saved.collect_array().unwrap();
    disk.remove(&saved.name).unwrap();
    disk.create(&saved.name).unwrap().append(&[0; 99]).unwrap();
    for tries in [forked, restarted, tries(&Arc::new(open(&disk)), &chain)] {
        let lookup = Lookup::new(600..=2_559, 1, &[0, 77 << 30]);
        let opening = tries.open(commitment, &lookup, &chain).unwrap();
        assert_eq!(
            opening.verify(commitment, &lookup).unwrap().listing,
            index.look_up(&lookup, &chain).unwrap()
        );
    }
}

#[test]
fn a_provider_commits_to_the_blocks_before_the_genesis_once_it_has_indexed_them() {
    let (disk, chain) = (MemoryDisk::new(), Forks(vec![0; 100]));
    let (index, older) = (Arc::new(open(&disk)), OlderIndex::new(Arc::new(disk), 1..GENESIS));
    let without = tries(&index, &chain).commitment(chain.height()).unwrap();
    let tries = Tries::new(index, older.clone());
    older.hashes().extend((1..GENESIS).map(|height| chain.block_at(height).unwrap().hash));
    while let Some(block) = older.index.wanted(&&*older) {
        tries.renew(tries.wanted(&chain));
        assert_eq!(tries.commitment(chain.height()), Some(without));
        older.index.add(block, &[(77, 1)]);
    }
    tries.renew(tries.wanted(&chain));
    let (with, lookup) = (tries.commitment(chain.height()).unwrap(), Lookup::new(1..=2, 2, &[77]));
    let proven = tries.open(with, &lookup, &chain).unwrap().verify(with, &lookup).unwrap();
    assert_eq!(proven.listing.hits, [1, 2].map(|height| Hit { height, fingerprint: 77, count: 1 }));
    assert!(tries.open(without, &Lookup::new(9..=99, 9, &[77]), &chain).is_some());
    older.index.set_floor(2);
    assert_eq!(tries.commitment(chain.height()), Some(without));
}

#[test]
fn a_provider_answers_steps_for_64_blocks_and_only_about_blocks_that_it_has() {
    use kestrel_messages::commitment::{Bisection, Part, Step};
    let (index, mut chain) = (Arc::new(open(&MemoryDisk::new())), Forks(vec![0; 700]));
    let tries = tries(&index, &chain);
    let signed = tries.commitment(chain.height()).unwrap();
    let parts = |chain: &Forks| {
        signed.parts_in(GENESIS, &tries.step(Step::Parts { last: signed.last }, chain)?)
    };
    let own = parts(&chain).unwrap();
    for blocks in [64, 8] {
        assert_eq!(parts(&chain).as_ref(), Some(&own));
        let other = Vec::from_iter(own.iter().map(|&part| Part { root: [0; 16], ..part }));
        let bisection = Bisection::between([&own, &other]).unwrap();
        assert!(bisection.is_met_by(0, &tries.step(bisection.step(), &chain).unwrap()));
        chain.0.resize(chain.0.len() + blocks, 0);
        build(&index, &chain).unwrap();
        tries.renew(tries.wanted(&chain));
    }
    assert_eq!(parts(&chain), None);
    index.set_floor(chain.height() - 200);
    let kept = tries.commitment(chain.height()).unwrap();
    assert_eq!(kept.last + 1 - kept.first, 128);
}

#[test]
fn a_dead_fork_is_never_served_and_costs_a_few_times_its_depth() {
    for depth in [1, 2, 7, 30, 77, 200] {
        let (index, mut chain) = (open(&MemoryDisk::new()), Forks(vec![0; 700]));
        build(&index, &chain).unwrap();
        chain.0.truncate(700 - depth);
        chain.0.resize(701, 1);
        assert!(!is_whole(&index, &chain, GENESIS));
        assert!(build(&index, &chain).unwrap() as usize <= 5 * depth + 1, "depth {depth}");
        assert!(is_whole(&index, &chain, GENESIS));
    }
}

#[test]
fn the_index_is_whole_after_forks_that_are_longer_or_shorter() {
    for seed in 0..8 {
        let (disk, mut chain) = (MemoryDisk::new(), Forks(vec![0; 300]));
        let mut index = open(&disk);
        for fork in 1..20 {
            let draw = |what: u8| XxHash3_64::oneshot_with_seed(seed, &[fork, what]) as usize;
            build(&index, &chain).unwrap();
            assert!(is_whole(&index, &chain, GENESIS), "seed {seed}, fork {fork}");
            chain.0.truncate(chain.0.len().saturating_sub(draw(0) % 100).max(10));
            chain.0.resize(chain.0.len() + 1 + draw(1) % 100, fork);
            if draw(2) % 4 == 0 {
                index = open(&disk);
            }
        }
    }
}

#[test]
fn a_power_cut_at_any_write_leaves_an_index_that_is_right_and_can_be_finished() {
    let chain = Forks(vec![0; 650]);
    for writes in 0.. {
        let disk = MemoryDisk::new();
        let index = open(&disk);
        disk.fail_after(writes);
        let is_done = build(&index, &chain).is_ok();
        disk.lose_power(writes as _);
        let index = open(&disk);
        is_whole(&index, &chain, 520);
        build(&index, &chain).unwrap();
        assert!(is_whole(&index, &chain, GENESIS), "after {writes} writes");
        let files = disk.list().unwrap().into_iter().filter(|file| file.name != DRAFT);
        assert_eq!(files.count(), 2, "after {writes} writes");
        if is_done {
            break;
        }
    }
}

#[test]
fn a_file_that_cannot_be_opened_or_removed_is_made_again() {
    const EACCES: i32 = 13;
    for is_damaged in [false, true] {
        let (disk, chain) = (MemoryDisk::new(), Forks(vec![0; 700]));
        build(&open(&disk), &chain).unwrap();
        if is_damaged {
            disk.make_unreadable(&disk.list().unwrap()[0].name).unwrap();
            disk.fail_after(0);
        } else {
            // The first call lists the folder.
            disk.fail_calls(1..u64::MAX, EACCES);
        }
        let index = open(&disk);
        disk.fail_calls(0..0, EACCES);
        disk.lose_power(0);
        build(&index, &chain).unwrap();
        assert!(is_whole(&index, &chain, GENESIS));
    }
}

#[test]
fn a_damaged_file_gives_no_answer_and_is_made_again() {
    let damages: [fn(&mut Vec<u8>); 3] = [
        |bytes| bytes.iter_mut().step_by(500).for_each(|it| *it ^= 1),
        |bytes| bytes.rotate_left(512),
        |bytes| bytes.truncate(1_024),
    ];
    for damage in damages {
        let (disk, chain) = (MemoryDisk::new(), Forks(vec![0; 700]));
        build(&open(&disk), &chain).unwrap();
        let file = disk.list().unwrap().into_iter().max_by_key(|file| file.bytes).unwrap();
        let mut bytes = disk.map(&file.name).unwrap().to_vec();
        damage(&mut bytes);
        kestrel_store::replace_file(&disk, &file.name, &bytes).unwrap();
        let index = open(&disk);
        assert!(!is_whole(&index, &chain, GENESIS));
        build(&index, &chain).unwrap();
        assert!(is_whole(&index, &chain, GENESIS));
    }
}

#[test]
fn blocks_that_a_pruned_full_node_regains_are_added() {
    let (index, chain) = (open(&MemoryDisk::new()), Forks(vec![0; 300]));
    index.set_floor(100);
    assert_eq!(build(&index, &chain).unwrap(), 200);
    assert!(is_whole(&index, &chain, 100) && !is_whole(&index, &chain, 99));
    index.set_floor(0);
    assert_eq!(build(&index, &chain).unwrap(), 100 - GENESIS);
    assert!(is_whole(&index, &chain, GENESIS));
}

#[test]
fn a_block_that_the_full_node_keeps_failing_to_give_counts_as_pruned_until_it_comes() {
    let (index, chain) = (open(&MemoryDisk::new()), Forks(vec![0; 50]));
    while let Some(block) = index.wanted(&chain).filter(|it| it.height > 20) {
        index.add(block, &contents(block));
    }
    for _ in 0..UNREADABLE_TRIES {
        assert_eq!(index.floor(), GENESIS);
        index.failed_to_read(index.wanted(&chain).unwrap());
    }
    assert_eq!((index.floor(), is_whole(&index, &chain, 21)), (21, true));
    build(&index, &chain).unwrap();
    assert_eq!((index.floor(), is_whole(&index, &chain, GENESIS)), (GENESIS, true));
}

#[test]
fn on_a_full_disk_the_newest_blocks_are_served_from_memory_and_the_rest_count_as_pruned() {
    let (disk, mut chain) = (MemoryDisk::new(), Forks(vec![0; 700]));
    let index = open(&disk);
    build(&index, &chain).unwrap();
    let failures = |chain: &Forks| {
        let read = |block| Ok::<_, io::Error>(contents(block));
        (0..60).filter(|_| builder::add_batch(&index, || chain.clone(), read).is_err()).count()
    };
    disk.set_capacity(Some(disk.used_bytes()));
    chain.0.resize(1_100, 0);
    assert!(failures(&chain) > UNREADABLE_TRIES as usize);
    assert_eq!((index.floor(), is_whole(&index, &chain, GENESIS)), (GENESIS, true));

    chain.0.resize(1_504, 0);
    assert!(failures(&chain) > UNREADABLE_TRIES as usize);
    let first = 1_504 - UNSAVED_BLOCKS;
    assert_eq!((index.floor(), is_whole(&index, &chain, first)), (first, true));
    assert!(index.all().iter().all(|it| is_saved(&it.span) || it.span.last.height >= first));

    disk.set_capacity(None);
    build(&index, &chain).unwrap();
    assert_eq!((index.floor(), is_whole(&index, &chain, GENESIS)), (GENESIS, true));
}

#[test]
fn a_disk_that_fills_while_old_blocks_are_indexed_makes_them_count_as_pruned() {
    let (disk, chain) = (MemoryDisk::new(), Forks(vec![0; 2_000]));
    let index = open(&disk);
    let add =
        || builder::add_batch(&index, || chain.clone(), |it| Ok::<_, io::Error>(contents(it)));
    while !is_whole(&index, &chain, 1_280) {
        add().unwrap();
    }
    disk.set_capacity(Some(disk.used_bytes()));
    assert!((0..600).filter(|_| add().is_err()).count() > UNREADABLE_TRIES as usize);
    assert!(index.floor() > GENESIS && is_whole(&index, &chain, index.floor()));

    disk.set_capacity(None);
    build(&index, &chain).unwrap();
    assert_eq!((index.floor(), is_whole(&index, &chain, GENESIS)), (GENESIS, true));
}
