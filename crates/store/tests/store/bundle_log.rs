//! The bundle log gives back what it was given, or nothing.

use std::sync::Arc;

use kestrel_chain::{Chain, CompactTarget, Header};
use kestrel_store::{BundleLog, Disk, MemoryDisk};

use crate::world::{SMALL, World, names};

fn open(disk: &MemoryDisk, cap_bytes: Option<u64>) -> BundleLog {
    BundleLog::open(Arc::new(disk.clone()), cap_bytes).unwrap()
}

fn wire(block: &Chain) -> Vec<u8> {
    block.hash().to_string().repeat(10).into_bytes()
}

/// The blocks above `height`, oldest first.
fn above(branch: &Chain, height: u32) -> impl Iterator<Item = &Chain> {
    (height + 1..=branch.height()).map(|height| branch.ancestor(height).unwrap())
}

fn append(log: &BundleLog, branch: &Chain, height: u32) {
    above(branch, height).for_each(|block| log.append(block, &wire(block)).unwrap());
}

fn empty_blocks(count: u32) -> (World, Chain) {
    let mut world = World::new(1, SMALL);
    world.load = 0;
    let main = world.grow(&world.genesis(), count);
    (world, main)
}

#[test]
fn one_failed_read_loses_no_bundle() {
    let ((_, main), disk) = (empty_blocks(3), MemoryDisk::new());
    append(&open(&disk, None), &main, 0);
    // The first call reads the segment's frames, and the second the bundle.
    for call in 0..2 {
        let log = open(&disk, None);
        disk.fail_calls(disk.calls() + call..disk.calls() + call + 1, 5);
        assert_eq!(log.read(main.id()).as_deref(), Some(&wire(&main)[..]), "call {call}");
    }
}

#[test]
fn a_restart_finds_the_longest_branch_and_the_later_of_two_equal_ones() {
    let (mut world, main) = empty_blocks(300);
    let (longer, equal) =
        (world.grow(main.ancestor(250).unwrap(), 52), world.grow(main.ancestor(299).unwrap(), 3));
    let disk = MemoryDisk::new();
    for (branch, fork) in [(&main, 0), (&longer, 250), (&equal, 299)] {
        append(&open(&disk, None), branch, fork);
        let headers: Vec<Header> = above(branch, 200).map(|block| *block.header()).collect();
        assert_eq!(open(&disk, None).branch_after(main.ancestor(200).unwrap().id(), 1000), headers);
    }
    let log = open(&disk, None);
    assert_eq!((log.held_from(302), log.held_to(&longer, 10)), (1, 302));
    assert_eq!(log.read(main.id()).unwrap(), wire(&main));
}

#[test]
fn a_gap_that_is_mended_later_joins_the_blocks_around_it() {
    let (_, main) = empty_blocks(30);
    let disk = MemoryDisk::new();
    for (top, below, held_from) in [(10, 0, 31), (30, 20, 21), (20, 10, 1)] {
        append(&open(&disk, None), main.ancestor(top).unwrap(), below);
        assert_eq!(open(&disk, None).held_from(30), held_from);
    }
}

#[test]
fn a_capped_log_keeps_the_newest_bundles_and_an_archive_keeps_all() {
    let (_, main) = empty_blocks(9000);
    for cap in [Some(100_000), None] {
        let disk = MemoryDisk::new();
        append(&open(&disk, cap), &main, 0);
        let log = open(&disk, cap);
        let from = log.held_from(main.height());
        assert!(
            above(&main, 0).all(|block| log.read(block.id()).is_some() == (block.height() >= from))
        );
        match cap {
            Some(cap) => assert!((cap * 3 / 4..=cap + 1000).contains(&disk.used_bytes())),
            None => assert_eq!(from, 1),
        }
    }
}

#[test]
fn a_full_disk_takes_old_bundles_to_make_room_for_new_ones() {
    let (_, main) = empty_blocks(300);
    let disk = MemoryDisk::new();
    disk.set_capacity(Some(50_000));
    let log = open(&disk, Some(100_000));
    append(&log, &main, 0);
    assert!(main.iter().take(20).all(|block| log.read(block.id()).unwrap() == wire(block)));
}

#[test]
fn damaged_and_torn_bundles_are_missed_and_can_be_logged_again() {
    let (_, main) = empty_blocks(12);
    let whole = MemoryDisk::new();
    append(&open(&whole, None), &main, 0);
    let name = names(&whole).remove(0);
    for case in 0..whole.map(&name).unwrap().len() / 11 {
        let disk = whole.fork();
        match case % 4 {
            0 => disk.lose_power(case as u64),
            _ => disk.damage(&name, |bytes| bytes[case * 11] ^= 4).unwrap(),
        }
        let log = open(&disk, None);
        assert!(
            above(&main, 0)
                .all(|block| log.read(block.id()).is_none_or(|found| found == wire(block)))
        );
        append(&log, &main, 0);
        let log = open(&disk, None);
        assert!(above(&main, 0).all(|block| log.read(block.id()).unwrap() == wire(block)));
    }
}

#[test]
fn a_restart_prefers_a_heavier_branch_to_a_longer_one() {
    let (_, main) = empty_blocks(10);
    let log = open(&MemoryDisk::new(), None);
    let bits = CompactTarget::from_consensus(0x1d00_ffff);
    let hard = Header { bits, ..*main.ancestor(6).unwrap().header() };
    log.restore(6, &hard, b"hard").unwrap();
    append(&log, &main, 0);
    assert_eq!(log.branch_after(main.ancestor(5).unwrap().id(), 1000), [hard]);
}

#[test]
fn a_disk_error_at_one_start_costs_no_bundle() {
    let (_, main) = empty_blocks(10);
    for call in 0..4 {
        let disk = MemoryDisk::new();
        append(&open(&disk, None), &main, 0);
        disk.fail_calls(call..call + 1, 5);
        drop(BundleLog::open(Arc::new(disk.clone()), None));
        disk.fail_calls(0..0, 5);
        assert_eq!(open(&disk, None).read(main.id()), Some(wire(&main).into()), "call {call}");
    }
}
