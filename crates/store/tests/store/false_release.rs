//! A ledger that descends from a false release is discarded, or gives way to the pinned one.

use std::sync::Arc;

use kestrel_chain::Chain;
use kestrel_ledger::Tokens;
use kestrel_store::{Ancestry, Disk, MemoryDisk, Pin, Quarantine, Store, replace_file};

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
        for corrected in [10, 15] {
            let ((mut world, main), disk) = (world(), MemoryDisk::new());
            let false_pin = ship_false(&mut world, &main, Flaw::InHash, &disk);
            let mut store = world.open(&disk);
            while store.chain().height() < own {
                commit_next(&world, &mut store, &main, None);
            }
            drop(store);

            world.ship(main.ancestor(corrected).unwrap(), &disk);
            for cut in 0.. {
                let disk = disk.fork();
                disk.fail_after(cut);
                let _ = Store::open(Arc::new(disk.clone()), world.options.clone());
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
fn a_ledger_that_was_replayed_from_the_genesis_outranks_a_false_release() {
    let ((mut world, main), disk) = (world(), MemoryDisk::new());
    drop(world.synced(&disk, &main));
    ship_false(&mut world, &main, Flaw::InHash, &disk);
    let store = world.open(&disk);
    assert_eq!(store.chain(), &main);
    world.check(store.view()).unwrap();
}

#[test]
fn a_refuted_release_does_not_take_the_place_of_the_ledger_that_refuted_it() {
    let ((mut world, main), disk) = (world(), MemoryDisk::new());
    drop(world.synced(&disk, &main));
    ship_false(&mut world, &main, Flaw::InHash, &disk);
    drop(world.open(&disk));
    let tables = names(&disk).into_iter().filter(|name| name.ends_with(".table"));
    tables.for_each(|name| disk.remove(&name).unwrap());
    assert_eq!(world.open(&disk).chain(), &world.genesis());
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
        drop(store);
        ship_false(&mut world, &main, Flaw::InEntries, &disk);
        world.check(world.open(&disk).view()).unwrap();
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
fn a_ledger_that_may_build_on_no_release_leaves_the_one_that_it_has() {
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
            let _ = Store::open(Arc::new(disk.clone()), world.options.clone());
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

#[test]
fn a_power_cut_while_a_false_releases_tables_are_discarded_hides_none_of_them() {
    // By block 80 the node's own tables have absorbed the false release at block 10.
    for (first_hand, own, is_file_lost) in [(0, 25, false), (5, 25, false), (0, 80, true)] {
        let ((mut world, main), disk) = (world(), MemoryDisk::new());
        drop(world.synced(&disk, main.ancestor(first_hand).unwrap()));
        let false_pin = ship_false(&mut world, &main, Flaw::InEntries, &disk);
        let mut store = world.open(&disk);
        while store.chain().height() < own {
            commit_next(&world, &mut store, &main, None);
        }
        drop(store);
        if is_file_lost {
            disk.remove(&false_pin.file_name()).unwrap();
        }
        let start = |disk: &MemoryDisk| {
            let ancestry = Ancestry::read(Arc::new(disk.clone()), &world.options)?;
            let is_suspect = ancestry.pins().any(|pin| pin == false_pin);
            if is_suspect { ancestry.discard(|_| false) } else { Ok(false) }
        };
        for cut in 0.. {
            let disk = disk.fork();
            disk.fail_after(cut);
            let is_done = start(&disk).is_ok();
            disk.lose_power(cut);
            start(&disk).unwrap();
            assert_eq!(names(&disk).len() as u32, first_hand / 5, "{own}, cut at {cut}");
            assert_eq!(world.open(&disk).chain().height(), first_hand);
            if is_done {
                break;
            }
        }
    }
}

#[test]
fn a_power_cut_neither_leaks_nor_loses_a_ledger_in_quarantine() {
    // By block 80 the node's own tables have absorbed the release at block 10.
    for own in [25, 80] {
        let ((mut world, main), disk) = (world(), MemoryDisk::new());
        let pin = world.ship(main.ancestor(10).unwrap(), &disk);
        drop(world.synced(&disk, main.ancestor(own).unwrap()));
        let hide = |disk: &MemoryDisk| {
            let ancestry = Ancestry::read(Arc::new(disk.clone()), &world.options)?;
            let has_met = ancestry.pins().any(|met| met == pin);
            if has_met { ancestry.quarantine(pin).map(drop) } else { Ok(()) }
        };
        let restore = |disk: &MemoryDisk| Quarantine(disk).restore(|signed| signed == pin);
        for cut in 0.. {
            let disk = disk.fork();
            let interrupt = |step: &dyn Fn(&MemoryDisk) -> kestrel_store::Result<()>, height| {
                disk.fail_after(cut);
                let is_done = step(&disk).is_ok();
                disk.lose_power(cut);
                step(&disk).unwrap();
                assert_eq!(world.open(&disk).chain().height(), height, "{own}, cut at {cut}");
                is_done
            };
            let is_hidden = interrupt(&hide, 0);
            assert!(names(&disk).iter().all(|name| name.starts_with("unsigned-")));
            if interrupt(&restore, own) && is_hidden {
                break;
            }
        }
    }
}
