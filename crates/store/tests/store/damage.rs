//! Damaged, missing, stale and foreign files, and a full disk, cost time and nothing else.

use std::io::{self, Seek, SeekFrom, Write};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use kestrel_chain::Chain;
use kestrel_ledger::View;
use kestrel_store::{Disk, Error, Folder, Limits, MemoryDisk};
use kestrel_store::{Store, replace_file};

use crate::world::{SMALL, World, heights, names};

const RELEASE_HEIGHT: u32 = 12;

/// A node at block 37 that started from a release.
fn node() -> (World, MemoryDisk, Chain) {
    let (mut world, disk) = (World::new(1, SMALL), MemoryDisk::new());
    world.load = 60;
    let release = world.grow(&world.genesis(), RELEASE_HEIGHT);
    world.ship(&release, &disk);
    world.load = 10;
    let main = world.grow(&release, 25);
    drop(world.synced(&disk, &main));
    (world, disk, main)
}

/// Opens the disk, and requires right answers or refusals until the node is whole again.
fn recover(world: &World, disk: &MemoryDisk, main: &Chain) -> Store {
    let mut store = world.open(disk);
    for _ in 0..=names(disk).len() {
        world.follow(&mut store, main);
        match world.check(store.view()).and_then(|()| store.view().scrub()) {
            Ok(()) => return store,
            Err(error) => {
                assert!(matches!(error, Error::Damaged { .. }) && store.repair().unwrap())
            }
        }
    }
    panic!("the store never got over the damage");
}

#[test]
fn a_flipped_bit_anywhere_is_never_served() {
    let (world, disk, main) = node();
    for file in disk.list().unwrap() {
        let size = file.bytes as usize;
        for at in (0..size).step_by(499).chain((size - 600..size).step_by(7)) {
            let disk = disk.fork();
            disk.damage(&file.name, |bytes| bytes[at] ^= 1 << (at % 8)).unwrap();
            recover(&world, &disk, &main);
        }
    }
}

#[test]
fn no_snapshot_is_made_on_top_of_damage_that_nothing_has_read() {
    let (mut world, disk) = (World::new(1, SMALL), MemoryDisk::new());
    world.load = 200;
    let release = world.grow(&world.genesis(), 20);
    let name = world.ship(&release, &disk).file_name();
    world.load = 0;
    let main = world.grow(&release, SMALL.snapshot_blocks + 1);
    for at in (0..disk.used_bytes() as usize).step_by(9_999) {
        let disk = disk.fork();
        disk.damage(&name, |bytes| bytes[at] ^= 1).unwrap();
        let mut store = world.open(&disk);
        let opened_at = heights(&store);
        while store.chain() != &main && world.step(&mut store, &main).is_ok() {}
        let _finds_the_damage = store.run_tasks();
        assert!(heights(&store) == opened_at || store.view().scrub().is_ok(), "byte {at}");
    }
}

#[test]
fn a_missing_cut_or_overwritten_file_costs_only_the_snapshots_that_need_it() {
    let (world, disk, main) = node();
    let kept = heights(&world.open(&disk));
    let harms: [fn(&mut Vec<u8>); 5] = [
        |bytes| bytes.clear(),
        |bytes| bytes.truncate(bytes.len() / 2),
        |bytes| bytes.fill(0),
        |bytes| bytes.extend([0; 100]),
        |bytes| drop(bytes.drain(..100)),
    ];
    for name in names(&disk).iter().filter(|name| name.ends_with(".table")) {
        let height: u32 = name[..8].parse().unwrap();
        for harm in harms.map(Some).into_iter().chain([None]) {
            let disk = disk.fork();
            harm.map_or_else(|| disk.remove(name), |harm| disk.damage(name, harm)).unwrap();
            let expected = kept.iter().copied().filter(|&kept| kept < height).max();
            let expected = expected.unwrap_or(RELEASE_HEIGHT);
            assert_eq!(world.open(&disk).chain().height(), expected);
            recover(&world, &disk, &main);
        }
    }
}

#[test]
fn an_unreadable_table_or_release_is_taken_out_of_use() {
    let (world, disk, main) = node();
    for name in names(&disk) {
        let disk = disk.fork();
        disk.make_unreadable(&name).unwrap();
        drop(world.open(&disk));
        assert!(!names(&disk).contains(&name), "{name}");
        recover(&world, &disk, &main);
    }
}

#[test]
fn a_passing_fault_at_a_start_costs_no_snapshot() {
    const EIO: i32 = 5;
    let (world, disk, _) = node();
    let sound = disk.fork();
    let newest = world.open(&sound).snapshots();
    let mut starts = 0;
    for call in 0..sound.calls() - disk.calls() {
        let disk = disk.fork();
        disk.fail_calls(call..call + 2, EIO);
        // A start that can't list the folder fails, and the next one finds everything.
        if let Ok(store) = Store::open(Arc::new(disk), world.options.clone()) {
            assert_eq!(store.snapshots(), newest, "call {call}");
            starts += 1;
        }
    }
    assert!(starts > newest.len());
}

#[test]
fn the_files_of_one_snapshot_cannot_disagree() {
    // Tables from a dead fork, from earlier days and from another network, under any name.
    let (mut world, disk, main) = node();
    let dead = world.grow(main.ancestor(17).unwrap(), 19);
    let stale = disk.fork();
    drop(world.synced(&stale, &dead));
    let (mut other, foreign) = (World::new(2, SMALL), MemoryDisk::new());
    let other_main = other.grow(&other.genesis(), 60);
    drop(other.synced(&foreign, &other_main));

    for source in [&stale, &foreign] {
        for donor in names(source) {
            for name in names(&disk).iter().chain([&donor]) {
                let disk = disk.fork();
                replace_file(&disk, name, &source.map(&donor).unwrap()).unwrap();
                world.check(world.open(&disk).view()).unwrap();
                recover(&world, &disk, &main);
            }
        }
    }
}

#[test]
fn with_every_file_gone_the_node_starts_from_the_genesis() {
    let (world, disk, main) = node();
    names(&disk).iter().for_each(|name| disk.remove(name).unwrap());
    assert_eq!(world.open(&disk).chain(), &world.genesis());
    assert!(recover(&world, &disk, &main).release().is_none());
}

#[test]
fn a_full_disk_stops_snapshots_but_not_the_ledger_and_they_resume_by_themselves() {
    let (mut world, disk, main) = node();
    let mut store = world.synced(&disk, &main);
    disk.set_capacity(Some(disk.used_bytes() + 300));
    let later = world.grow(&main, 200);
    world.follow(&mut store, &later);
    world.check(store.view()).unwrap();
    assert_eq!(world.open(&disk.fork()).chain().height(), 35);

    disk.set_capacity(None);
    let last = world.grow(&later, 13);
    world.follow(&mut store, &last);
    assert_eq!(world.open(&disk).chain(), &last);
}

#[test]
fn damage_to_a_page_that_was_read_before_is_still_caught() {
    let mut world = World::new(3, SMALL);
    let main = world.grow(&world.genesis(), 22);
    let root = tempfile::tempdir().unwrap();
    let folder = Arc::new(Folder::open(root.path()).unwrap());
    let mut store = Store::open(folder.clone(), world.options.clone()).unwrap();
    world.follow(&mut store, &main);
    world.check(store.view()).unwrap();

    let newest = folder.list().unwrap().pop().unwrap();
    let mut file =
        std::fs::File::options().write(true).open(root.path().join(newest.name)).unwrap();
    file.write_all(b"rot").unwrap();
    assert!(matches!(world.check(store.view()), Err(Error::Damaged { .. })));
    assert!(store.repair().unwrap());
    assert_eq!(store.chain().height(), 15);
    world.follow(&mut store, &main);
    world.check(store.view()).unwrap();
}

#[test]
fn revalidation_finds_damage_that_no_read_has_touched() {
    let (world, disk, main) = node();
    let oldest = names(&disk).remove(0);
    disk.damage(&oldest, |bytes| bytes[10] ^= 1).unwrap();
    let mut store = world.open(&disk);
    store.revalidate(&main).unwrap();
    assert_eq!(store.chain().height(), RELEASE_HEIGHT);
}

/// Maps every scratch file with one bit flipped, while it is told where.
struct Misreading(MemoryDisk, Mutex<Option<usize>>);

impl kestrel_store::DiskOverlay for Misreading {
    fn under(&self) -> &dyn Disk {
        &self.0
    }

    fn map(&self, name: &str) -> io::Result<Bytes> {
        let mut bytes = self.0.map(name)?.to_vec();
        self.1.lock().unwrap().inspect(|at| bytes[*at] ^= 1 << (at % 8));
        Ok(bytes.into())
    }
}

#[test]
fn a_misread_row_of_a_mapped_block_is_never_served_or_saved() {
    let limits = Limits { overlay_changes: 1, burst_changes: 999, mapped_changes: 1, ..SMALL };
    let mut world = World::new(2, limits);
    world.load = 60;
    let main = world.grow(&world.genesis(), 7);
    let delta = &world.block(main.id()).delta;
    let bytes = 87 * (delta.spent.len() + delta.created.len());
    for (at, is_asked) in (0..87).chain(bytes - 87..bytes).flat_map(|at| [(at, true), (at, false)])
    {
        let disk = Arc::new(Misreading(MemoryDisk::new(), Mutex::default()));
        let mut store = Store::open(disk.clone(), world.options.clone()).unwrap();
        world.follow(&mut store, main.ancestor(5).unwrap());
        store.rest();
        // The first block of a burst stays in memory.
        world.step(&mut store, &main).unwrap();
        *disk.1.lock().unwrap() = Some(at);
        world.step(&mut store, &main).unwrap();
        *disk.1.lock().unwrap() = None;
        if !is_asked {
            store.rest();
            assert!(matches!(store.run_tasks(), Err(Error::Damaged { .. })), "{at}");
        } else {
            assert!(matches!(world.check(store.view()), Err(Error::Damaged { .. })), "{at}");
        }
        assert!(store.repair().unwrap(), "{at}");
        assert_eq!(store.chain().height(), 5);
        world.follow(&mut store, &main);
        world.check(store.view()).unwrap();
    }
}

#[test]
fn replay_never_takes_a_damaged_index_for_an_absent_entry() {
    let (mut world, whole) = (World::new(4, SMALL), MemoryDisk::new());
    world.load = 1500;
    let main = world.grow(&world.genesis(), 40);
    let name = world.ship(&main, &whole).file_name();
    let ledger = &world.block(main.id()).ledger;
    // The index takes 16 bytes for every 5 entries, and only a few pages follow it.
    let (size, index_bytes) = (whole.map(&name).unwrap().len(), ledger.len() / 5 * 16);
    let mut refused = 0;
    for at in (size - 2 * index_bytes..size - 4096).step_by(4096) {
        let disk = whole.fork();
        disk.damage(&name, |bytes| bytes[at..][..256].fill(0)).unwrap();
        let store = world.open(&disk);
        for (outpoint, entry) in ledger.iter().filter(|_| store.release().is_some()) {
            match store.read(|view| view.entry(outpoint)) {
                Ok(found) => assert_eq!(found, Some(*entry), "byte {at}"),
                Err(_) => refused += 1,
            }
        }
    }
    assert!(refused > ledger.len() / 2, "only {refused} reads met the damage");
}

#[test]
fn replay_never_misreads_a_page_that_went_bad_after_it_was_checked() {
    let (mut world, whole) = (World::new(5, SMALL), MemoryDisk::new());
    world.load = 200;
    let main = world.grow(&world.genesis(), 8);
    let name = world.ship(&main, &whole).file_name();
    let release = whole.map(&name).unwrap();
    let (outpoints, entries): (Vec<_>, Vec<_>) =
        world.block(main.id()).ledger.iter().map(|(at, entry)| (*at, Some(*entry))).unzip();
    let look_up = |store: &Store| {
        let mut found = Vec::new();
        store.read(|view| view.entries(&outpoints, &mut found)).map(|()| found)
    };

    let root = tempfile::tempdir().unwrap();
    let (folder, path) = (Arc::new(Folder::open(root.path()).unwrap()), root.path().join(&name));
    let mut refused = 0;
    for at in (0..release.len() - 8).step_by(29) {
        std::fs::write(&path, &release).unwrap();
        let store = Store::open(folder.clone(), world.options.clone()).unwrap();
        assert!(look_up(&store).unwrap() == entries);
        let mut file = std::fs::File::options().write(true).open(&path).unwrap();
        file.seek(SeekFrom::Start(at as u64)).and_then(|_| file.write_all(b"rottener")).unwrap();
        match look_up(&store) {
            Ok(found) => assert!(found == entries, "byte {at}"),
            Err(_) => refused += 1,
        }
    }
    assert!(refused > entries.len(), "only {refused} reads met the damage");
}

#[test]
fn replay_never_misses_an_entry_whose_mapped_row_is_misread() {
    let limits = Limits { overlay_changes: 1, burst_changes: 999, mapped_changes: 1, ..SMALL };
    let mut world = World::new(2, limits);
    world.load = 60;
    let main = world.grow(&world.genesis(), 7);
    let delta = &world.block(main.id()).delta;
    let (outpoint, entry) = *delta.created.last().unwrap();
    let bytes = 87 * (delta.spent.len() + delta.created.len());
    for at in bytes - 87..bytes {
        let disk = Arc::new(Misreading(MemoryDisk::new(), Mutex::default()));
        let mut store = Store::open(disk.clone(), world.options.clone()).unwrap();
        world.follow(&mut store, main.ancestor(5).unwrap());
        store.rest();
        world.step(&mut store, &main).unwrap();
        *disk.1.lock().unwrap() = Some(at);
        world.step(&mut store, &main).unwrap();
        match store.read(|view| view.entry(&outpoint)) {
            Ok(found) => assert_eq!(found, Some(entry), "byte {at}"),
            Err(_) => assert!(store.repair().unwrap(), "byte {at}"),
        }
    }
}

#[test]
fn replay_never_revives_an_entry_whose_spend_is_misread_as_a_creation() {
    let mut world = World::new(3, SMALL);
    // The index must lie on other pages than the row, since those are checked for each block.
    world.load = 400;
    let first = world.grow(&world.genesis(), 20);
    let main = world.grow(&first, SMALL.snapshot_blocks);
    let root = tempfile::tempdir().unwrap();
    let folder = Arc::new(Folder::open(root.path()).unwrap());
    world.follow(&mut Store::open(folder.clone(), world.options.clone()).unwrap(), &main);
    let path = root.path().join(folder.list().unwrap().pop().unwrap().name);
    let store = Store::open(folder, world.options.clone()).unwrap();
    let ledger = &world.block(main.id()).ledger;
    let spent = *world.block(first.id()).ledger.keys().find(|it| !ledger.contains_key(it)).unwrap();
    assert_eq!(store.read(|view| view.entry(&spent)).unwrap(), None);

    let (bytes, key) = (std::fs::read(&path).unwrap(), bitcoin::consensus::serialize(&spent));
    let weight = bytes.windows(key.len()).position(|it| it == key).unwrap() + 86;
    assert_eq!(bytes[weight], 0xff);
    let mut file = std::fs::File::options().write(true).open(&path).unwrap();
    file.seek(SeekFrom::Start(weight as u64)).and_then(|_| file.write_all(&[1])).unwrap();
    assert!(matches!(store.read(|view| view.entry(&spent)), Err(Error::Damaged { .. })));
}

#[test]
fn a_snapshot_that_the_store_goes_back_to_has_no_unread_damage() {
    let (world, sound, main) = node();
    let (mut repairs, mut rewinds) = (0, 0);
    for (part, is_rewound) in (1..40).flat_map(|part| [(part, false), (part, true)]) {
        let disk = MemoryDisk::new();
        for name in names(&sound) {
            let mut bytes = sound.map(&name).unwrap().to_vec();
            let at = bytes.len() * part / 40;
            bytes[at] ^= 0x55;
            replace_file(&disk, &name, &bytes).unwrap();
        }
        let mut store = world.open(&disk);
        let opened = store.snapshots();
        if is_rewound {
            store.rewind(main.ancestor(RELEASE_HEIGHT).unwrap()).unwrap();
        } else {
            drop(world.check(store.view()));
            store.repair().unwrap();
        }
        if store.snapshots() != opened {
            *(if is_rewound { &mut rewinds } else { &mut repairs }) += 1;
            assert!(store.view().scrub().is_ok(), "part {part}, rewound: {is_rewound}");
        }
    }
    assert!(repairs > 0 && rewinds > 0, "{repairs} repairs and {rewinds} rewinds");
}

#[test]
fn replay_never_trusts_an_index_that_went_bad_after_it_was_searched() {
    let (mut world, whole) = (World::new(4, SMALL), MemoryDisk::new());
    // The index must have pages of its own, since those of rows are checked at every read.
    world.load = 1500;
    let main = world.grow(&world.genesis(), 40);
    let name = world.ship(&main, &whole).file_name();
    let release = whole.map(&name).unwrap();
    let (outpoints, entries): (Vec<_>, Vec<_>) =
        world.block(main.id()).ledger.iter().map(|(at, entry)| (*at, Some(*entry))).unzip();
    let is_right = |store: &Store| {
        let mut found = Vec::new();
        store.read(|view| view.entries(&outpoints, &mut found)).map(|()| found == entries)
    };

    let root = tempfile::tempdir().unwrap();
    let (folder, path) = (Arc::new(Folder::open(root.path()).unwrap()), root.path().join(&name));
    let (index_bytes, mut refused) = (entries.len() / 5 * 16, 0);
    for at in (release.len() - 2 * index_bytes..release.len() - 4096).step_by(4096) {
        std::fs::write(&path, &release).unwrap();
        let store = Store::open(folder.clone(), world.options.clone()).unwrap();
        assert!(is_right(&store).unwrap());
        let mut file = std::fs::File::options().write(true).open(&path).unwrap();
        file.seek(SeekFrom::Start(at as u64)).and_then(|_| file.write_all(&[0; 64])).unwrap();
        match is_right(&store) {
            Ok(is_right) => assert!(is_right, "byte {at}"),
            Err(_) => refused += 1,
        }
    }
    assert!(refused > 0, "no read met the damage");
}

#[test]
fn a_disk_error_at_one_start_costs_no_snapshot() {
    let (mut world, whole) = (World::new(1, SMALL), MemoryDisk::new());
    let mut main = world.genesis();
    while names(&whole).len() < 3 {
        assert!(main.height() < 500, "no three tables");
        main = world.grow(&main, 5);
        drop(world.synced(&whole, &main));
    }
    let probe = whole.fork();
    let before = probe.calls();
    let newest = world.open(&probe).chain().id();
    // A file is tried several times, so the fault must outlast the tries.
    for (call, length) in (0..probe.calls() - before).flat_map(|at| (1..8).map(move |it| (at, it)))
    {
        let disk = whole.fork();
        disk.fail_calls(call..call + length, 5);
        drop(Store::open(Arc::new(disk.clone()), world.options.clone()));
        disk.fail_calls(0..0, 5);
        assert_eq!(world.open(&disk).chain().id(), newest, "call {call}");
    }
}
