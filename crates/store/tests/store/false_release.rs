//! A ledger that descends from a false release gives way to the pinned one.

use kestrel_chain::Chain;
use kestrel_ledger::Tokens;
use kestrel_store::{Comparison, Disk, MemoryDisk, Pin, Store, replace_file};

use crate::world::{SMALL, World, names, release_of};

#[derive(Clone, Copy)]
enum Flaw {
    /// The ledger hash covers a created entry.
    InHash,
    /// It does not cover what a spent entry held.
    InEntries,
}

/// Applies the next block of `branch`, whatever the store holds.
fn commit_next(world: &World, store: &mut Store, branch: &Chain, flaw: Option<Flaw>) {
    let block = world.block(branch.ancestor(store.chain().height() + 1).unwrap().id());
    let mut delta = (*block.delta).clone();
    match flaw {
        Some(Flaw::InHash) => delta.created[0].1.amount = Tokens(1),
        Some(Flaw::InEntries) => delta.spent[0].1.amount = Tokens(1),
        None => {}
    }
    store.commit(&block.chain, delta).unwrap();
    store.run_tasks().unwrap();
}

fn ship_false(world: &mut World, main: &Chain, flaw: Flaw, disk: &MemoryDisk) -> Pin {
    let mut builder = world.synced(&MemoryDisk::new(), main.ancestor(9).unwrap());
    commit_next(world, &mut builder, main, Some(flaw));
    let (pin, bytes) = release_of(builder.view()).unwrap();
    replace_file(disk, &pin.file_name(), &bytes).unwrap();
    world.options.pin = Some(pin);
    pin
}

fn world() -> (World, Chain) {
    let mut world = World::new(3, SMALL);
    world.load = 30;
    let main = world.grow(&world.genesis(), 80);
    (world, main)
}

#[test]
fn a_ledger_that_the_corrected_release_refutes_is_discarded() {
    // By block 80 the node's own tables have absorbed the false release at block 10.
    for own in [20, 80] {
        for (flaw, corrected) in [
            (Flaw::InHash, 10),
            (Flaw::InHash, 15),
            (Flaw::InHash, 5),
            (Flaw::InEntries, 10),
            (Flaw::InEntries, 5),
        ] {
            let ((mut world, main), disk) = (world(), MemoryDisk::new());
            let false_pin = ship_false(&mut world, &main, flaw, &disk);
            let mut store = world.open(&disk);
            while store.chain().height() < own {
                commit_next(&world, &mut store, &main, None);
            }
            drop(store);

            world.ship(main.ancestor(corrected).unwrap(), &disk);
            for cut in 0.. {
                let disk = disk.fork();
                disk.fail_after(cut);
                let _ = Store::open(std::sync::Arc::new(disk.clone()), world.options.clone());
                let is_done = disk.sync_names().is_ok();
                disk.lose_power(cut);
                let mut store = world.open(&disk);
                assert_eq!(store.chain().height(), corrected, "{own}, cut at {cut}");
                assert!(!names(&disk).contains(&false_pin.file_name()));
                if is_done {
                    world.follow(&mut store, &main);
                    world.check(world.open(&disk).view()).unwrap();
                    assert_eq!(world.open(&disk).chain(), &main);
                    break;
                }
            }
        }
    }
}

#[test]
fn a_ledger_that_descends_from_an_earlier_release_waits_for_the_pinned_one() {
    for (flaw, resumed) in [(Some(Flaw::InHash), 15), (None, 80)] {
        let ((mut world, main), disk) = (world(), MemoryDisk::new());
        match flaw {
            Some(flaw) => ship_false(&mut world, &main, flaw, &disk),
            None => world.ship(main.ancestor(10).unwrap(), &disk),
        };
        let mut store = world.open(&disk);
        while store.chain() != &main {
            commit_next(&world, &mut store, &main, None);
        }
        drop(store);

        let next = main.ancestor(15).unwrap();
        world.ship(next, &MemoryDisk::new());
        let store = world.open(&disk);
        assert_eq!((store.chain(), store.awaits_release()), (&world.genesis(), true));
        drop(store);
        world.ship(next, &disk);
        let store = world.open(&disk);
        assert_eq!((store.chain().height(), store.awaits_release()), (resumed, false));
        world.check(store.view()).unwrap();
    }
}

#[test]
fn a_ledger_with_no_trail_that_stood_on_another_release_gives_way_to_the_pinned_one() {
    let ((mut world, main), first, disk) = (world(), MemoryDisk::new(), MemoryDisk::new());
    let false_pin = ship_false(&mut world, &main, Flaw::InHash, &first);
    let mut store = world.open(&first);
    while store.chain().height() < 40 {
        commit_next(&world, &mut store, &main, None);
    }
    // Like a table of release 5b2e521, a release has no trail.
    let name = format!("00000040-{}-whole.table", store.chain().hash());
    replace_file(&disk, &name, &release_of(store.view()).unwrap().1).unwrap();
    let false_release = first.map(&false_pin.file_name()).unwrap();
    replace_file(&disk, &false_pin.file_name(), &false_release).unwrap();
    assert_eq!(world.open(&disk).chain().height(), 40);

    world.ship(main.ancestor(15).unwrap(), &disk);
    let mut store = world.open(&disk);
    assert_eq!(store.chain().height(), 15);
    world.follow(&mut store, &main);
    world.check(store.view()).unwrap();
    assert_eq!(world.open(&disk).chain(), &main);
}

#[test]
fn a_ledger_that_was_replayed_from_the_genesis_outranks_a_false_release() {
    let ((mut world, main), disk) = (world(), MemoryDisk::new());
    drop(world.synced(&disk, &main));
    ship_false(&mut world, &main, Flaw::InHash, &disk);
    let store = world.open(&disk);
    assert_eq!(store.chain(), &main);
    world.check(store.view()).unwrap();
}

#[test]
fn a_release_does_not_replace_the_nodes_own_snapshot_at_its_block() {
    // At first that snapshot is a stack of tables, and later a whole ledger.
    for own in [10, 15, 20] {
        let ((mut world, main), disk) = (world(), MemoryDisk::new());
        let mut store = world.open(&disk);
        while store.chain().height() < own {
            commit_next(&world, &mut store, &main, None);
        }
        assert!(store.snapshots().contains(&main.ancestor(10).unwrap().id()));
        let truth = store.view().digest().unwrap();
        drop(store);
        ship_false(&mut world, &main, Flaw::InEntries, &disk);
        assert_eq!(world.open(&disk).view().digest().unwrap(), truth, "{own}");
    }
}

#[test]
fn logged_blocks_show_whether_a_ledger_matches_a_later_release() {
    // By block 80 the node's own tables have absorbed both releases' blocks.
    for (own, later) in [(20, 13), (20, 15), (20, 20), (80, 13)] {
        for (is_false, is_logged) in [(false, true), (true, true), (true, false)] {
            let ((mut world, main), disk) = (world(), MemoryDisk::new());
            match is_false {
                true => ship_false(&mut world, &main, Flaw::InEntries, &disk),
                false => world.ship(main.ancestor(10).unwrap(), &disk),
            };
            let mut store = world.open(&disk);
            while store.chain().height() < own {
                commit_next(&world, &mut store, &main, None);
            }
            drop(store);
            let compare = |world: &World, store: &mut Store| {
                let delta = |block: &Chain| (*world.block(block.id()).delta).clone();
                store.compare_with_release(|_, block| Ok(is_logged.then(|| delta(block)))).unwrap()
            };
            assert!(matches!(compare(&world, &mut world.open(&disk)), Some(Comparison::Same(_))));

            world.ship(main.ancestor(later).unwrap(), &disk);
            let mut store = world.open(&disk);
            let next = store.snapshots().into_iter().find(|block| block.height >= later).unwrap();
            let needs_log = next.height != later;
            let expected = match is_false {
                false => Comparison::Same(next),
                true if needs_log && !is_logged => Comparison::Unknown,
                true => Comparison::Different,
            };
            assert_eq!(compare(&world, &mut store), Some(expected), "{own}, {later}, {is_logged}");
            assert_eq!(world.open(&disk).chain().height(), own);

            store.give_way_to_release().unwrap();
            assert_eq!(world.open(&disk).chain().height(), later);
            world.follow(&mut store, &main);
            world.check(store.view()).unwrap();
        }
    }
}

#[test]
fn a_fault_while_a_ledger_gives_way_leaves_none_of_it_on_the_release() {
    let ((mut world, main), disk) = (world(), MemoryDisk::new());
    ship_false(&mut world, &main, Flaw::InEntries, &disk);
    let mut store = world.open(&disk);
    while store.chain().height() < 25 {
        commit_next(&world, &mut store, &main, None);
    }
    drop(store);
    world.ship(main.ancestor(15).unwrap(), &disk);
    for cut in 0.. {
        let disk = disk.fork();
        let mut store = world.open(&disk);
        disk.fail_after(cut);
        let is_done = store.give_way_to_release().is_ok();
        disk.lose_power(cut);
        let mut store = world.open(&disk);
        match store.compare_with_release(|_, _| Ok(None)).unwrap() {
            Some(Comparison::Same(_)) => assert_eq!(store.chain().height(), 15, "cut at {cut}"),
            _ => assert!(!is_done, "cut at {cut}"),
        }
        if is_done {
            break;
        }
    }
}

#[test]
fn a_start_removes_no_file_that_the_node_did_not_name() {
    let ((mut world, main), disk) = (world(), MemoryDisk::new());
    let pin = world.ship(main.ancestor(10).unwrap(), &disk);
    let download = disk.map(&pin.file_name()).unwrap();
    let own = [
        "release-0.2.snapshot",
        "release-0.2.snapshot.undo",
        "release-notes.txt",
        "prices.table",
        "2027-prices.table",
        "undo-list.txt",
    ];
    own.iter().for_each(|name| replace_file(&disk, name, &download).unwrap());
    let mut store = world.synced(&disk, &main);
    let fork = world.grow(main.ancestor(3).unwrap(), 90);
    world.follow(&mut store, &fork);
    drop(world.open(&disk));
    for name in own {
        assert!(disk.map(name).is_ok_and(|kept| kept == download), "{name}");
    }
}

#[test]
fn a_ledger_that_a_later_release_has_overtaken_never_passes_for_that_release() {
    // By block 60 the node's own tables have absorbed the false release.
    for (own, is_lost) in [(20, false), (60, false), (60, true)] {
        let ((mut world, main), disk) = (world(), MemoryDisk::new());
        let false_pin = ship_false(&mut world, &main, Flaw::InEntries, &disk);
        let mut store = world.open(&disk);
        while store.chain().height() < own {
            commit_next(&world, &mut store, &main, None);
            assert_eq!(store.view().origin(), Some(false_pin));
        }
        drop(store);
        let pin = world.ship(main.ancestor(70).unwrap(), &disk);
        let mut store = world.open(&disk);
        assert_eq!(store.view().origin(), Some(pin));
        if is_lost {
            disk.remove(&pin.file_name()).unwrap();
            store = world.open(&disk);
        } else {
            let fork = world.grow(main.ancestor(65).unwrap(), 20);
            store.rewind(&fork).unwrap();
        }
        assert_eq!((store.chain().height(), store.view().origin()), (own, Some(false_pin)));
    }
}

#[test]
fn a_ledger_does_not_match_a_correction_just_because_it_began_at_the_same_block() {
    let ((mut world, main), disk) = (world(), MemoryDisk::new());
    let false_pin = ship_false(&mut world, &main, Flaw::InEntries, &disk);
    let mut store = world.open(&disk);
    while store.chain() != &main {
        commit_next(&world, &mut store, &main, None);
    }
    drop(store);
    disk.remove(&false_pin.file_name()).unwrap();

    world.ship(main.ancestor(10).unwrap(), &disk);
    let delta = |block: &Chain| (*world.block(block.id()).delta).clone();
    let found = world.open(&disk).compare_with_release(|_, block| Ok(Some(delta(block))));
    assert_eq!(found.unwrap(), Some(Comparison::Different));
}

#[test]
fn a_ledger_leaves_a_release_that_is_no_longer_pinned() {
    for (before, after) in [(0, 10), (5, 10), (0, 15)] {
        let ((mut world, main), disk) = (world(), MemoryDisk::new());
        drop(world.synced(&disk, main.ancestor(before).unwrap_or(&world.genesis())));
        let first_hand = world.open(&disk).chain().clone();
        ship_false(&mut world, &main, Flaw::InEntries, &disk);
        let mut store = world.open(&disk);
        while store.chain().height() < after {
            commit_next(&world, &mut store, &main, None);
        }
        drop(store);

        (world.options.pin, world.options.builds_on_release) = (None, false);
        for cut in 0.. {
            let disk = disk.fork();
            disk.fail_after(cut);
            let _ = Store::open(std::sync::Arc::new(disk.clone()), world.options.clone());
            let is_done = disk.sync_names().is_ok();
            disk.lose_power(cut);
            assert_eq!(world.open(&disk).chain(), &first_hand, "{before}, {after}, cut at {cut}");
            if is_done {
                world.check(world.synced(&disk, &main).view()).unwrap();
                assert_eq!(world.open(&disk).chain(), &main);
                break;
            }
        }
    }
}
