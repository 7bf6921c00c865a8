//! The bytes of a table are fixed: releases are pinned by them, and older folders must open.

use std::sync::Arc;

use bitcoin::hashes::Hash;
use kestrel_chain::{Chain, Header, OutPoint, Txid};
use kestrel_ledger::{Delta, Entry, Owner, Tokens};
use kestrel_store::{Ancestry, Disk, Limits, MemoryDisk, Pin, Release, Store, replace_file};

use crate::world::{SMALL, World, names, release_of};

const TABLE_HASH: &str = "466067b4bedfa03580301924fb5b044174b3ad9693a1dd68960488a28c1a061d";
const PIN: &str = "ac92ab4255463c43b7bd7a96c216aa76ac249a5f732195293f7e6ce31f1d0031";

/// Each block replaces every third entry with two, among 300 owners. Nothing here is random.
fn twenty_blocks(limits: Limits, disk: &MemoryDisk) -> Store {
    let world = World::new(1, limits);
    let mut store = Store::open(Arc::new(disk.clone()), world.options.clone()).unwrap();
    let mut live = Vec::from_iter(world.options.genesis.entries());
    for _ in 0..20 {
        let (mut delta, mut turn) = (Delta::default(), (0..3).cycle());
        delta.spent.extend(live.extract_if(.., |_| turn.next() == Some(0)));
        for (outpoint, entry) in &delta.spent {
            let txid = Txid::hash(outpoint.to_string().as_bytes());
            let half = entry.amount.0 / 2;
            for (vout, amount) in [(0, half), (1, entry.amount.0 - half)] {
                let number = (u16::from(txid[0]) + 45 * vout).to_le_bytes();
                let owner = Owner::from_script(&[&[0, 20], &number.repeat(10)[..]].concat());
                let entry = Entry::new(Tokens(amount), owner.unwrap());
                delta.created.push((OutPoint::new(txid, vout.into()), entry));
            }
        }
        live.extend(&delta.created);
        let tip = store.chain();
        let header = Header { prev_blockhash: tip.hash(), ..*tip.header() };
        store.commit(&tip.extend_trusted(store.params(), &header).unwrap(), delta).unwrap();
        store.run_tasks().unwrap();
    }
    store
}

#[test]
fn tables_keep_the_bytes_of_version_2_and_releases_those_of_version_1() {
    for overlay_changes in [1, 500, usize::MAX / 2] {
        let disk = MemoryDisk::new();
        let store = twenty_blocks(Limits { overlay_changes, ..SMALL }, &disk);
        let newest = disk.map(&names(&disk).pop().unwrap()).unwrap();
        assert!(newest.ends_with(b"\x02\0\0\0KSTTABLE"));
        let found =
            (Txid::hash(&newest).to_string(), release_of(store.view()).unwrap().0.to_string());
        assert_eq!(found, (TABLE_HASH.into(), PIN.into()), "runs of {overlay_changes}");
    }
}

#[test]
fn a_release_is_refused_with_any_version_but_1() {
    let (pin, bytes) = release_of(twenty_blocks(SMALL, &MemoryDisk::new()).view()).unwrap();
    for version in 0..4 {
        let mut changed = bytes.to_vec();
        changed[bytes.len() - 12] = version;
        assert_eq!(Release::from_bytes("file", changed.into(), Some(pin)).is_ok(), version == 1);
    }
}

/// Release 5b2e521 wrote the tables in `released/`, for the first ten blocks of this world. They have no trail.
fn released() -> (World, MemoryDisk, Chain) {
    let (mut world, disk) = (World::new(1, SMALL), MemoryDisk::new());
    let branch = world.grow(&world.genesis(), 100);
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/store/released");
    for file in std::fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let bytes = std::fs::read(file.path()).unwrap();
        replace_file(&disk, file.file_name().to_str().unwrap(), &bytes).unwrap();
    }
    (world, disk, branch)
}

#[test]
fn a_ledger_that_names_no_origin_is_not_taken_for_a_release_below_its_tables() {
    let (mut world, disk, branch) = released();
    drop(world.synced(&disk, &branch));
    world.ship(branch.ancestor(5).unwrap(), &disk);
    let store = world.open(&disk);
    assert_eq!((store.chain(), store.view().origin()), (&branch, Some(Pin::UNKNOWN)));
    let ancestry = Ancestry::read(std::sync::Arc::new(disk), &world.options).unwrap();
    assert!(ancestry.pins().any(|pin| pin == Pin::UNKNOWN));
}

#[test]
fn no_snapshot_of_an_earlier_release_is_found_to_contradict_itself() {
    // A provider signs what it builds from such tables.
    let (world, disk, branch) = released();
    let mut store = world.open(&disk);
    for height in 10..=100 {
        world.follow(&mut store, branch.ancestor(height).unwrap());
        world.check(store.view()).unwrap();
        let built = Release::from_bytes("file", release_of(store.view()).unwrap().1, None).unwrap();
        assert!(built.is_consistent(Some(store.view().supply())).unwrap(), "{height}");
    }
    // Every release has built these bytes.
    let store = twenty_blocks(SMALL, &MemoryDisk::new());
    let bytes = release_of(store.view()).unwrap().1;
    let release = Release::from_bytes("file", bytes, Some(PIN.parse().unwrap())).unwrap();
    assert!(release.is_consistent(Some(store.view().supply())).unwrap());
}

#[test]
fn the_tables_of_the_last_release_open_and_merge_with_new_ones() {
    let (world, disk, branch) = released();
    for height in [10, 100] {
        let mut store = world.open(&disk);
        assert_eq!(store.chain().height(), 10);
        world.follow(&mut store, branch.ancestor(height).unwrap());
        let view = store.view();
        world.check(view).unwrap();
        let hash = view.replayed(10).unwrap().map(|it| it.ledger_hash());
        assert_eq!(hash, Some(world.block(branch.ancestor(10).unwrap().id()).hash));
        assert_eq!((view.trail_start(), view.proven()), (10, None));
        assert_eq!(release_of(view).unwrap().0, world.release(view.chain()).0);
    }
}
