//! The power goes at every write, sync and rename, and again at every step of the recovery.

use kestrel_chain::Chain;
use kestrel_store::{MemoryDisk, Store};

use crate::world::{SMALL, World};

/// Follows `branches` in turn, until the power goes after `operations` changes to the disk.
/// Returns the height of a snapshot that the store had vouched for, or `None` if the power lasted.
fn run_until_cut(
    world: &World,
    disk: &MemoryDisk,
    branches: &[&Chain],
    operations: u64,
) -> Option<u32> {
    let end = disk.operations() + operations;
    disk.fail_after(operations);
    let mut store = world.open(disk);
    let vouched = |store: &Store| store.snapshots().last().unwrap().height;
    for branch in branches {
        store.rewind(branch).unwrap();
        while store.chain() != *branch && disk.operations() <= end {
            world.step(&mut store, branch).unwrap();
            store.run_tasks().ok();
        }
        if disk.operations() > end {
            return Some(vouched(&store));
        }
    }
    None
}

/// What comes back must be a whole snapshot, and no older than the one vouched for.
fn check_resumes(world: &World, disk: &MemoryDisk, vouched: u32, case: &str) {
    let store = world.open(&disk.fork());
    assert!(store.chain().height() >= vouched, "{case}: lost the snapshot at {vouched}");
    world.check(store.view()).unwrap_or_else(|error| panic!("{case}: {error}"));
    store.view().scrub().unwrap();
}

#[test]
fn a_power_cut_at_any_step_leaves_the_newest_complete_snapshot() {
    let mut world = World::new(1, SMALL);
    let dead = world.grow(&world.genesis(), 42);
    let live = world.grow(dead.ancestor(33).unwrap(), 15);
    let mut cuts = 0;
    loop {
        let disk = MemoryDisk::new();
        let Some(vouched) = run_until_cut(&world, &disk, &[&dead, &live], cuts) else { break };
        for seed in 0..6 {
            let disk = disk.fork();
            disk.lose_power(cuts * 100 + seed);
            check_resumes(&world, &disk, vouched, &format!("cut {cuts}, seed {seed}"));
            world.check(world.synced(&disk, &live).view()).unwrap();
            assert_eq!(world.open(&disk).chain(), live.ancestor(45).unwrap());
        }
        cuts += 1;
    }
    assert!(cuts > 150, "only {cuts} steps were tried");
}

#[test]
fn a_second_power_cut_at_any_step_of_recovery_does_no_harm() {
    let mut world = World::new(2, SMALL);
    let dead = world.grow(&world.genesis(), 21);
    let live = world.grow(dead.ancestor(13).unwrap(), 13);
    let start = MemoryDisk::new();
    drop(world.synced(&start, dead.ancestor(15).unwrap()));
    let mut cases = 0;
    for first in 0.. {
        let disk = start.fork();
        if run_until_cut(&world, &disk, &[&dead, &live], first).is_none() {
            break;
        }
        disk.lose_power(first);
        for second in 0.. {
            let disk = disk.fork();
            let Some(vouched) = run_until_cut(&world, &disk, &[&live], second) else { break };
            disk.lose_power(first * 1000 + second);
            check_resumes(&world, &disk, vouched, &format!("cuts {first} and {second}"));
            cases += 1;
        }
    }
    assert!(cases > 1000, "only {cases} pairs were tried");
}

#[test]
fn a_kill_at_any_step_and_a_power_cut_just_after_the_restart_keep_the_snapshot() {
    let mut world = World::new(3, SMALL);
    let main = world.grow(&world.genesis(), 62);
    for cut in 0.. {
        let killed = MemoryDisk::new();
        let Some(vouched) = run_until_cut(&world, &killed, &[&main], cut) else { break };
        killed.fail_after(1000);
        drop(world.open(&killed));
        for seed in 0..4 {
            let disk = killed.fork();
            disk.lose_power(cut * 100 + seed);
            check_resumes(&world, &disk, vouched, &format!("kill {cut}, seed {seed}"));
        }
    }
}
