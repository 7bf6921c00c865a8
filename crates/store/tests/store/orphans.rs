//! Tables that wait for a missing one under them.

use kestrel_chain::Chain;
use kestrel_store::{Disk, MemoryDisk, Store, replace_file};

use crate::world::{SMALL, World, heights, names};

/// Sixty blocks. The first twenty outweigh the rest, so that their table absorbs no later one.
fn heavy_start(world: &mut World) -> Chain {
    world.load = 400;
    let start = world.grow(&world.genesis(), 20);
    world.load = 2;
    world.grow(&start, 40)
}

/// Applies `branch` with no rewind, which would remove every table above the tip.
fn replay(world: &World, disk: &MemoryDisk, branch: &Chain) -> Store {
    let mut store = world.open(disk);
    assert_eq!(store.chain().height(), 0);
    while store.chain() != branch {
        store.run_tasks().unwrap();
        world.step(&mut store, branch).unwrap();
    }
    store
}

/// A folder with snapshots up to 60 on a branch, whose pinned release at 20 is not there.
/// Also returns a way to bring the release back.
fn without_release() -> (World, MemoryDisk, Chain, impl Fn(&MemoryDisk)) {
    let (mut world, disk) = (World::new(1, SMALL), MemoryDisk::new());
    let branch = heavy_start(&mut world);
    let name = world.ship(branch.ancestor(20).unwrap(), &disk).file_name();
    drop(world.synced(&disk, &branch));
    let bytes = disk.map(&name).unwrap();
    disk.remove(&name).unwrap();
    (world, disk, branch, move |disk: &MemoryDisk| replace_file(disk, &name, &bytes).unwrap())
}

/// A folder with snapshots up to 60 that has lost its lowest table, and a short branch that forks just above that.
fn with_a_lost_table() -> (World, MemoryDisk, Chain) {
    let (mut world, disk) = (World::new(1, SMALL), MemoryDisk::new());
    let old = heavy_start(&mut world);
    world.options.pin = Some(world.release(old.ancestor(3).unwrap()).0);
    let kept = heights(&world.synced(&disk, &old));
    let lowest = names(&disk).into_iter().filter(|name| name.ends_with(".table")).min().unwrap();
    let lost: u32 = lowest[..8].parse().unwrap();
    assert!(!kept.contains(&(lost + 5)), "the new snapshot must have no rival at its height");
    disk.remove(&lowest).unwrap();

    let new = world.grow(old.ancestor(lost + 1).unwrap(), 4);
    (world, disk, new)
}

#[test]
fn a_replay_that_rebuilds_a_lost_table_does_not_bring_back_the_branch_above_it() {
    let (world, disk, new) = with_a_lost_table();
    let mut store = replay(&world, &disk, &new);
    store.run_tasks().unwrap();
    assert_eq!(store.snapshots().last(), Some(&new.id()));
    drop(store);
    disk.lose_power(0);
    let store = world.open(&disk);
    assert_eq!(store.chain().id(), new.id());
    world.check(store.view()).unwrap();
}

#[test]
fn nor_does_a_disk_that_fails_while_the_new_snapshot_is_written() {
    const EIO: i32 = 5;
    let (world, folder, new) = with_a_lost_table();
    let mut written = 0;
    for (first, count) in (0..20).flat_map(|first| [(first, 1), (first, 3)]) {
        let disk = folder.fork();
        let mut store = replay(&world, &disk, &new);
        disk.fail_calls(first..first + count, EIO);
        let _ = store.run_tasks();
        disk.fail_calls(0..0, EIO);
        if store.snapshots().last() == Some(&new.id()) {
            written += 1;
            drop(store);
            assert_eq!(world.open(&disk).chain().id(), new.id(), "{count} calls from {first}");
        }
    }
    assert!(written > 0);
}

#[test]
fn tables_that_wait_for_a_release_outlast_a_replay_of_their_own_branch() {
    let (world, disk, branch, restore) = without_release();
    let mut store = replay(&world, &disk, branch.ancestor(30).unwrap());
    store.run_tasks().unwrap();
    assert_eq!(heights(&store).last(), Some(&30));
    restore(&disk);
    store.reopen().unwrap();
    assert_eq!(store.chain().id(), branch.id());
}

#[test]
fn a_late_snapshot_of_a_branch_that_was_left_removes_no_table_in_use() {
    let (mut world, disk, branch, restore) = without_release();
    let side = world.grow(branch.ancestor(22).unwrap(), 3);
    let mut store = replay(&world, &disk, &side);
    let late = loop {
        match store.next_task().unwrap() {
            task if task.is_snapshot() => break task,
            task => task.run().unwrap(),
        }
    };
    restore(&disk);
    store.reopen().unwrap();
    late.run().unwrap();
    assert_eq!(world.open(&disk).chain().id(), branch.id());
}
