//! Which snapshots are kept, and which one a node goes back to.

use std::sync::Arc;

use kestrel_store::{Disk, Error, Folder, Limits, MemoryDisk, Store};

use crate::world::{SMALL, World, heights, names};

#[test]
fn a_restart_resumes_at_the_last_hundredth_block_with_its_ancestors() {
    let (mut world, disk) = (World::new(1, Limits::default()), MemoryDisk::new());
    world.load = 1;
    let main = world.grow(&world.genesis(), 4321);
    drop(world.synced(&disk, &main));

    let store = world.open(&disk);
    assert_eq!(store.chain(), main.ancestor(4300).unwrap());
    assert_eq!(store.chain().root_height(), 2300);
    assert_eq!(
        store.chain().ancestor(2300).unwrap().checkpoint(),
        main.ancestor(2300).unwrap().checkpoint()
    );
    assert!(names(&disk).iter().any(|name| name.contains(&store.chain().hash().to_string())));
    world.check(store.view()).unwrap();
}

#[test]
fn snapshots_thin_with_age_and_neither_disk_nor_writes_grow_with_history() {
    let (mut world, disk) = (World::new(2, SMALL), MemoryDisk::new());
    let (mut branch, mut store) = (world.genesis(), world.open(&disk));
    for round in 1..=20 {
        branch = world.grow(&branch, 50);
        let operations = disk.operations();
        world.follow(&mut store, &branch);
        assert!(disk.operations() - operations < 600, "round {round}");

        let kept = heights(&store);
        assert_eq!(kept[kept.len() - 3..], [10, 5, 0].map(|age| branch.height() - age));
        assert!(kept.len() <= 12, "{kept:?}");
        let whole = crate::world::release_of(store.view()).unwrap().1.len() as u64;
        assert!(
            disk.used_bytes() < 3 * whole + 30_000,
            "{} for a ledger of {whole}",
            disk.used_bytes()
        );
    }
}

#[test]
fn a_snapshot_writes_only_what_changed() {
    let (mut world, disk) = (World::new(3, SMALL), MemoryDisk::new());
    world.load = 200;
    let large = world.grow(&world.genesis(), 60);
    world.ship(&large, &disk);
    let release_bytes = disk.used_bytes();
    world.load = 4;
    let main = world.grow(&large, 5);
    assert_eq!(heights(&world.synced(&disk, &main)), [60, 65]);
    assert!(disk.used_bytes() - release_bytes < release_bytes / 10);
}

#[test]
fn a_shallow_reorganisation_is_undone_in_memory_even_across_a_snapshot() {
    let (mut world, disk) = (World::new(4, SMALL), MemoryDisk::new());
    let main = world.grow(&world.genesis(), 21);
    let fork = world.grow(main.ancestor(18).unwrap(), 1);
    let mut store = world.synced(&disk, &main);
    store.rewind(&fork).unwrap();
    assert_eq!(store.chain().height(), 18);
    assert!(store.view_at(main.id()).is_none());
    assert_eq!(world.open(&disk).chain().height(), 15, "the snapshot on the dead fork is gone");
}

#[test]
fn a_node_that_wakes_on_a_dead_fork_goes_back_to_its_newest_snapshot_on_the_live_one() {
    let (mut world, disk) = (World::new(5, SMALL), MemoryDisk::new());
    let dead = world.grow(&world.genesis(), 31);
    let live = world.grow(dead.ancestor(23).unwrap(), 12);
    drop(world.synced(&disk, &dead));
    let mut store = world.open(&disk);
    store.rewind(&live).unwrap();
    assert_eq!(store.chain(), live.ancestor(20).unwrap());
    world.check(store.view()).unwrap();
}

#[test]
fn a_reorganisation_deeper_than_every_snapshot_goes_back_to_the_anchor() {
    for with_release in [false, true] {
        let (mut world, disk) = (World::new(6, SMALL), MemoryDisk::new());
        let anchor = world.grow(&world.genesis(), if with_release { 3 } else { 0 });
        if with_release {
            world.ship(&anchor, &disk);
        }
        let dead = world.grow(&anchor, 120);
        let live = world.grow(dead.ancestor(4).unwrap(), 130);
        let mut store = world.synced(&disk, &dead);
        assert!(heights(&store)[0] > 4, "the anchor has been merged away");
        store.rewind(&live).unwrap();
        assert_eq!(store.chain(), &anchor);
        world.follow(&mut store, &live);
        world.check(world.open(&disk).view()).unwrap();
    }
}

#[test]
fn the_last_sixteen_blocks_can_be_viewed_however_large_they_are() {
    let limits = Limits { overlay_changes: 100, undo_changes: 100, ..Limits::default() };
    let mut world = World::new(7, limits);
    world.load = 100;
    let main = world.grow(&world.genesis(), 108);
    let store = world.synced(&MemoryDisk::new(), &main);
    main.iter()
        .take(17)
        .for_each(|block| world.check(&store.view_at(block.id()).unwrap()).unwrap());
}

#[test]
fn a_block_is_never_applied_twice_or_out_of_turn() {
    let mut world = World::new(8, SMALL);
    let main = world.grow(&world.genesis(), 6);
    let fork = world.grow(main.ancestor(3).unwrap(), 2);
    let mut store = world.synced(&MemoryDisk::new(), main.ancestor(4).unwrap());
    for block in [main.ancestor(4).unwrap(), &main, &fork] {
        let result = store.commit(block, world.block(block.id()).delta.clone());
        assert!(matches!(result, Err(Error::NotNext { .. })));
    }
    world.check(store.view()).unwrap();
}

#[test]
fn a_folder_cloned_with_hard_links_is_left_as_it_was() {
    let mut world = World::new(9, SMALL);
    let main = world.grow(&world.genesis(), 90);
    let root = tempfile::tempdir().unwrap();
    let [first, second] =
        ["first", "second"].map(|name| Arc::new(Folder::open(root.path().join(name)).unwrap()));
    let open = |folder: &Arc<Folder>| Store::open(folder.clone(), world.options.clone()).unwrap();
    world.follow(&mut open(&first), main.ancestor(32).unwrap());

    let contents = || {
        Vec::from_iter(
            first.list().unwrap().iter().map(|file| first.map(&file.name).unwrap().to_vec()),
        )
    };
    let before = contents();
    for file in first.list().unwrap() {
        std::fs::hard_link(first.path().join(&file.name), second.path().join(&file.name)).unwrap();
    }
    let mut clone = open(&second);
    assert_eq!(clone.chain().height(), 30);
    world.follow(&mut clone, &main);
    world.check(clone.view()).unwrap();
    assert_eq!(contents(), before);
}

#[test]
fn heavy_blocks_get_snapshots_in_between_and_the_round_ones_still_stay() {
    let limits = Limits { overlay_changes: 1, ..Limits::default() };
    let (mut world, disk) = (World::new(10, limits), MemoryDisk::new());
    world.load = 40;
    let main = world.grow(&world.genesis(), 499);
    let kept = heights(&world.synced(&disk, &main));
    assert!([200, 300, 400].iter().all(|height| kept.contains(height)), "{kept:?}");
    assert!(kept[1..].iter().all(|height| *height > 400 || height % 100 == 0), "{kept:?}");
    let store = world.open(&disk);
    assert!(store.chain().height() > 480);
    world.check(store.view()).unwrap();
}

#[test]
fn mapped_copies_share_a_file_that_goes_when_it_is_closed() {
    let (world, disk) = (World::new(12, SMALL), MemoryDisk::new());
    let scratch = world.open(&disk).scratch();
    let copies = [&b"one"[..], b"another"].map(|bytes| scratch.hold(bytes).unwrap());
    assert_eq!(names(&disk).len(), 1);
    disk.set_capacity(Some(disk.used_bytes() + 2));
    assert!(scratch.hold(b"too much").is_err());
    disk.set_capacity(None);
    assert_eq!(scratch.hold(b"third").unwrap(), &b"third"[..]);
    scratch.close();
    assert_eq!(names(&disk), [""; 0]);
    assert_eq!(copies, [&b"one"[..], b"another"]);
}

#[test]
fn a_burst_writes_nothing_until_the_store_rests_and_then_each_block_once() {
    let operations = |burst_changes| {
        let limits = Limits { overlay_changes: 1, undo_changes: 0, burst_changes, ..SMALL };
        let (mut world, disk) =
            (World::new(11, Limits { snapshot_blocks: 100, ..limits }), MemoryDisk::new());
        world.load = 1_000;
        let main = world.grow(&world.genesis(), 4);
        let mut store = world.open(&disk);
        let start = disk.operations();
        world.follow(&mut store, &main);
        let before_rest = disk.operations() - start;
        store.rest();
        store.run_tasks().unwrap();
        store.recent().for_each(|view| world.check(view).unwrap());
        (before_rest, disk.operations() - start)
    };
    let (steady, _) = operations(0);
    assert!(steady > 0);
    assert_eq!(operations(10_000), (0, steady));
}

/// No block can be applied while the store rests, so a rest must leave long work to a task.
#[test]
fn a_rest_after_a_burst_leaves_its_sorting_to_a_task() {
    let limits = kestrel_store::Limits { snapshot_blocks: 1_000, burst_changes: 9_999, ..SMALL };
    let (mut world, disk) = (World::new(1, limits), MemoryDisk::new());
    world.load = 60;
    let main = world.grow(&world.genesis(), 30);
    let mut store = world.open(&disk);
    while store.chain() != &main {
        world.step(&mut store, &main).unwrap();
    }
    let (mut before, mut tasks) = (disk.operations(), 0);
    store.rest();
    while let Some(task) = store.next_task() {
        assert_eq!(disk.operations(), before, "only tasks sort");
        task.run().unwrap();
        (before, tasks) = (disk.operations(), tasks + 1);
    }
    assert!(tasks > 1 && disk.operations() == before);
    store.recent().for_each(|view| world.check(view).unwrap());
}
