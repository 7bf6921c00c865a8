//! Reorganisations that reach below the release snapshot.

use kestrel_chain::Chain;
use kestrel_store::{Disk, MemoryDisk};

use crate::world::{SMALL, World, names};

/// A fresh install from a release at 60, at height 80. The live branch forks at 52 and ends at 90.
pub fn forked() -> (World, MemoryDisk, Chain, Chain) {
    let (mut world, disk) = (World::new(1, SMALL), MemoryDisk::new());
    let dead = world.grow(&world.genesis(), 80);
    let live = world.grow(dead.ancestor(52).unwrap(), 38);
    world.ship(dead.ancestor(60).unwrap(), &disk);
    drop(world.synced(&disk, &dead));
    (world, disk, dead, live)
}

#[test]
fn a_release_gives_its_chain_the_ancestors_that_weigh_a_fork_below_it() {
    let (mut world, disk) = (World::new(1, SMALL), MemoryDisk::new());
    world.load = 0;
    let main = world.grow(&world.genesis(), 3_300);
    world.ship(&main, &disk);
    let store = world.open(&disk);
    let root = store.chain().ancestor(1_300).unwrap();
    assert_eq!(root.checkpoint(), main.ancestor(1_300).unwrap().checkpoint());
    let landmarks = store.view().landmarks(store.params(), store.genesis(), 1_024).unwrap();
    let expected = [0, 1_024, 2_048, 3_072].map(|at| main.ancestor(at).unwrap().checkpoint());
    assert_eq!(landmarks, expected);
}

#[test]
fn a_fresh_install_follows_from_the_genesis_and_no_start_on_the_way_prefers_the_release() {
    let (world, disk, _, live) = forked();
    let mut store = world.open(&disk);
    store.rewind(&live).unwrap();
    assert_eq!(store.chain(), &world.genesis());
    for height in (0..=90).step_by(5) {
        world.follow(&mut store, live.ancestor(height).unwrap());
        store = world.open(&disk);
        assert_eq!(store.chain(), live.ancestor(height).unwrap());
        world.check(store.view()).unwrap();
    }
    assert!(store.release().is_some(), "peers may need it, to undo it");
}

#[test]
fn a_power_cut_at_any_step_leaves_the_old_state_or_one_on_the_live_branch() {
    let (world, template, dead, live) = forked();
    for cut in 0.. {
        let disk = template.fork();
        let mut store = world.open(&disk);
        disk.fail_after(cut);
        let mut go = || {
            store.rewind(&live)?;
            while store.chain().height() < 12 {
                world.step(&mut store, &live)?;
                store.run_tasks()?;
            }
            kestrel_store::Result::Ok(())
        };
        let is_done = go().is_ok();
        let has_snapshot = names(&disk).iter().any(|name| name.starts_with("00000010"));
        disk.lose_power(cut);
        let mut store = world.open(&disk);
        world.check(store.view()).unwrap();
        let is_on_live = live.contains(store.chain().id());
        assert!(is_on_live || dead.contains(store.chain().id()) && !has_snapshot, "cut {cut}");
        world.follow(&mut store, &live);
        assert_eq!(world.open(&disk).chain(), &live, "cut {cut}");
        if is_done {
            break;
        }
    }
}

#[test]
fn a_dead_release_that_arrives_in_a_sound_folder_costs_it_nothing() {
    // Behind the fork, on the live branch with less work than the release, and with more.
    for own in [45, 55, 85] {
        let (mut world, _, dead, live) = forked();
        let disk = MemoryDisk::new();
        let old = world.ship(live.ancestor(10).unwrap(), &disk);
        drop(world.synced(&disk, live.ancestor(own).unwrap()));
        world.ship(dead.ancestor(60).unwrap(), &disk);
        let mut store = world.open(&disk);
        store.rewind(&live).unwrap();
        let own = live.ancestor(own).unwrap();
        assert_eq!((store.chain(), world.open(&disk).chain()), (own, own));
        world.follow(&mut store, &live);
        world.check(store.view()).unwrap();
        drop(world.open(&disk));
        assert!(store.snapshots()[0].height == 10 || !names(&disk).contains(&old.file_name()));
    }
}

#[test]
fn a_release_on_the_abandoned_branch_is_passed_over_even_if_it_comes_later() {
    let (mut world, disk, dead, live) = forked();
    let mut store = world.open(&disk);
    world.follow(&mut store, live.ancestor(55).unwrap());
    let pin = world.options.pin.unwrap();
    world.ship(dead.ancestor(75).unwrap(), &disk);
    assert_eq!(world.open(&disk).chain(), live.ancestor(55).unwrap());
    assert!(disk.map(&pin.file_name()).is_err());
}

#[test]
fn a_branch_that_wins_after_all_brings_its_releases_back() {
    let (mut world, disk, dead, live) = forked();
    let mut store = world.open(&disk);
    world.follow(&mut store, &live);
    let (asleep, revived) = (disk.fork(), world.grow(&dead, 30));
    store.rewind(&revived).unwrap();
    let release = dead.ancestor(60).unwrap();
    assert_eq!((store.chain(), world.open(&disk).chain()), (release, release));

    world.ship(&revived, &asleep);
    assert_eq!(world.open(&asleep).chain(), &revived);
    assert!(!names(&asleep).iter().any(|name| name.starts_with("abandoned")));
}

#[test]
fn a_return_to_the_release_outlasts_a_power_cut() {
    let (mut world, template, dead, live) = forked();
    world.follow(&mut world.open(&template), &live);
    let revived = world.grow(&dead, 30);
    for seed in 0..20 {
        let disk = template.fork();
        let mut store = world.open(&disk);
        store.rewind(&revived).unwrap();
        disk.lose_power(seed);
        assert_eq!(world.open(&disk).chain(), dead.ancestor(60).unwrap(), "seed {seed}");
    }
}

#[test]
fn a_snapshot_that_was_due_on_the_losing_branch_is_not_written_after_the_return() {
    let (mut world, disk, dead, live) = forked();
    let mut store = world.open(&disk);
    world.follow(&mut store, live.ancestor(62).unwrap());
    while store.chain().height() < 90 {
        world.step(&mut store, &live).unwrap();
    }
    let tasks: Vec<_> = std::iter::from_fn(|| store.next_task()).collect();
    store.rewind(&world.grow(&dead, 30)).unwrap();
    let before = names(&disk);
    tasks.into_iter().for_each(|task| task.run().unwrap());
    assert_eq!(names(&disk), before);
    assert_eq!(world.open(&disk).chain(), dead.ancestor(60).unwrap());
}

#[test]
fn a_branch_that_only_ends_below_the_release_does_not_cost_the_release() {
    let (world, disk, dead, _) = forked();
    let (mut store, release) = (world.open(&disk), dead.ancestor(60).unwrap());
    store.rewind(dead.ancestor(52).unwrap()).unwrap();
    assert_eq!(store.chain(), release);
    store.revalidate(release).unwrap();
    assert_eq!((store.chain(), world.open(&disk).chain()), (release, release));
}
