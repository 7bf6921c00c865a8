//! Pins, downloads and upgrades.

use std::sync::Arc;

use bytes::Bytes;
use kestrel_store::{
    Disk, Download, Error, Folder, MemoryDisk, PIECE_BYTES, Piece, Pin, Release, Result, Stage,
    replace_file,
};

use crate::world::{SMALL, World, names};

/// A release of some twenty pieces.
fn large_release() -> (World, Pin, Bytes) {
    let mut world = World::new(1, SMALL);
    world.load = 8000;
    let main = world.grow(&world.genesis(), 48);
    let (pin, bytes) = world.release(&main);
    assert!(bytes.len() > 17 * PIECE_BYTES, "{}", bytes.len());
    world.options.pin = Some(pin);
    (world, pin, bytes)
}

/// Fetches up to `limit` pieces, last wanted first, and returns those that it fetched.
fn fetch(disk: &MemoryDisk, source: &Release, limit: usize) -> Result<Vec<Piece>> {
    let mut download = Download::start(Arc::new(disk.clone()), source.pin())?;
    let mut fetched = Vec::new();
    while let Some(&piece) = download.advance()?.last().filter(|_| fetched.len() < limit) {
        assert!(download.accept(piece, source.piece(piece)?.unwrap()));
        fetched.push(piece);
    }
    Ok(fetched)
}

#[test]
fn the_pin_covers_every_byte() {
    let mut world = World::new(2, SMALL);
    let main = world.grow(&world.genesis(), 15);
    let (pin, bytes) = world.release(&main);
    let verify =
        |bytes: Vec<u8>, pin| Release::from_bytes("file", bytes.into(), Some(pin))?.verify(drop);
    verify(bytes.to_vec(), pin).unwrap();
    for at in 0..bytes.len() {
        let mut changed = bytes.to_vec();
        changed[at] ^= 1 << (at % 8);
        assert!(verify(changed, pin).is_err(), "byte {at}");
    }
    let other = world.release(main.parent().unwrap()).0;
    assert!(matches!(verify(bytes.to_vec(), other), Err(Error::WrongPin { .. })));
}

#[test]
fn a_download_refuses_wrong_pieces_and_ends_with_the_same_bytes() {
    let (world, pin, bytes) = large_release();
    let (source, disk) =
        (Release::from_bytes("source", bytes.clone(), Some(pin)).unwrap(), MemoryDisk::new());
    let mut download = Download::start(Arc::new(disk.clone()), pin).unwrap();
    while let Some(&piece) = download.advance().unwrap().last() {
        let good = source.piece(piece).unwrap().unwrap();
        let mut flipped = good.to_vec();
        flipped[good.len() / 2] ^= 1;
        let padded = [&[0][..], &good].concat();
        for bad in
            [flipped.into(), padded.into(), good.slice(..good.len() / 4096 * 2048), Bytes::new()]
        {
            assert!(!download.accept(piece, bad), "{piece:?}");
        }
        let is_counted = download.missing_bytes() >= good.len() as u64;
        assert!(is_counted || !matches!(piece, Piece::Body(_)), "{piece:?}");
        assert!(download.accept(piece, good));
    }
    assert_eq!(download.missing_bytes(), 0);
    assert_eq!(source.piece(Piece::Body(u32::MAX)).unwrap(), None);
    assert_eq!(names(&disk), [pin.file_name()]);
    assert_eq!(disk.map(&pin.file_name()).unwrap(), bytes);
    let store = world.open(&disk);
    assert_eq!(store.chain().id(), source.block());
    assert_eq!(store.ledger_hash(), world.block(source.block()).hash);
}

#[test]
fn a_download_survives_a_power_cut_at_any_step_and_keeps_what_it_had() {
    let (world, pin, bytes) = large_release();
    let source = Release::from_bytes("source", bytes.clone(), Some(pin)).unwrap();
    let all = fetch(&MemoryDisk::new(), &source, usize::MAX).unwrap().len();
    for cut in 0.. {
        let disk = MemoryDisk::new();
        disk.fail_after(cut);
        if fetch(&disk, &source, usize::MAX).is_ok() {
            break;
        }
        disk.lose_power(cut);
        world.open(&disk).view().scrub().unwrap();
        fetch(&disk, &source, usize::MAX).unwrap();
        assert_eq!(disk.map(&pin.file_name()).unwrap(), bytes);
    }
    let disk = MemoryDisk::new();
    fetch(&disk, &source, 18).unwrap();
    assert_eq!(fetch(&disk, &source, usize::MAX).unwrap().len(), all - 16);
}

#[test]
fn a_damaged_release_is_mended_with_one_piece_and_the_snapshots_on_it_return() {
    let (mut world, pin, bytes) = large_release();
    let (source, disk) =
        (Release::from_bytes("source", bytes.clone(), Some(pin)).unwrap(), MemoryDisk::new());
    replace_file(&disk, &pin.file_name(), &bytes).unwrap();
    world.load = 5;
    let main = world.grow(&world.block(source.block()).chain.clone(), 12);
    drop(world.synced(&disk, &main));

    disk.damage(&pin.file_name(), |bytes| bytes[3 * PIECE_BYTES + 9] ^= 1).unwrap();
    let mut store = world.open(&disk);
    assert!(store.release().unwrap().piece(Piece::Body(3)).is_err(), "damage is not passed on");
    assert!(store.repair().unwrap());
    assert!(store.release().is_none());
    assert_eq!(store.chain(), &world.genesis());

    assert_eq!(fetch(&disk, &source, usize::MAX).unwrap(), [Piece::Body(3)]);
    let store = world.open(&disk);
    assert_eq!(store.chain(), &main);
    store.view().scrub().unwrap();
}

#[test]
fn an_upgraded_node_takes_its_own_state_or_the_new_release_whichever_is_further() {
    for (own, expected) in [(17, 30), (42, 40)] {
        let (mut world, disk) = (World::new(3, SMALL), MemoryDisk::new());
        let main = world.grow(&world.genesis(), 50);
        let old = world.ship(main.ancestor(10).unwrap(), &disk);
        drop(world.synced(&disk, main.ancestor(own).unwrap()));
        replace_file(&disk, "wallet-00000001.journal", b"not the store's").unwrap();

        let new = world.ship(main.ancestor(30).unwrap(), &disk);
        let mut store = world.open(&disk);
        assert_eq!(
            (store.chain().height(), store.release().unwrap().block().height),
            (expected, 30)
        );
        world.follow(&mut store, &main);
        world.check(store.view()).unwrap();
        // The older state is a fallback until the new release is too deep to be undone.
        let buried = world.grow(&main, SMALL.release_undo_blocks());
        world.follow(&mut store, &buried);
        drop(world.open(&disk));
        assert!(!names(&disk).contains(&old.file_name()));
        assert!(names(&disk).contains(&new.file_name()));
        assert!(names(&disk).contains(&"wallet-00000001.journal".to_owned()));
    }
}

#[test]
fn own_state_that_does_not_build_on_the_release_gives_way_once_it_has_less_work() {
    let (mut world, disk) = (World::new(4, SMALL), MemoryDisk::new());
    let dead = world.grow(&world.genesis(), 40);
    let release = world.grow(dead.ancestor(8).unwrap(), 12);
    drop(world.synced(&disk, &dead));
    world.ship(&release, &disk);
    let mut store = world.open(&disk);
    assert_eq!(store.chain(), &dead);
    let live = world.grow(&release, 25);
    store.rewind(&live).unwrap();
    assert_eq!((store.chain(), world.open(&disk).chain()), (&release, &release));

    let disk = MemoryDisk::new();
    drop(world.synced(&disk, &dead));
    world.ship(&live, &disk);
    assert_eq!(world.open(&disk).chain(), &live);
}

#[test]
fn writing_over_the_shipped_file_leaves_the_installed_release_alone() {
    let mut world = World::new(2, SMALL);
    let main = world.grow(&world.genesis(), 15);
    let (pin, bytes) = world.release(&main);
    // Release 7457b59 installed a hard link.
    for was_linked in [false, true] {
        let root = tempfile::tempdir().unwrap();
        let (shipped, folder) =
            (root.path().join("release.snapshot"), Folder::open(root.path().join("node")).unwrap());
        let installed = folder.path().join(pin.file_name());
        std::fs::write(&shipped, &bytes).unwrap();
        if was_linked {
            std::fs::hard_link(&shipped, &installed).unwrap();
        }
        pin.install(&shipped, &folder).unwrap();
        std::fs::write(&shipped, b"the next release").unwrap();
        assert!(std::fs::read(&installed).unwrap() == bytes, "was linked: {was_linked}");
    }
}

#[test]
fn a_build_that_dies_while_it_writes_leaves_the_last_release_whole() {
    let mut world = World::new(2, SMALL);
    let main = world.grow(&world.genesis(), 30);
    let view =
        |height| world.synced(&MemoryDisk::new(), main.ancestor(height).unwrap()).view().clone();
    let build = |disk: &MemoryDisk, height: u32| {
        Release::build_undoable(&view(height), &[Stage::from(&view(height - 5))], disk, "out")
    };
    let before = MemoryDisk::new();
    let last = build(&before, 20).unwrap();
    let mut cuts_between_renames = 0;
    for cut in 0.. {
        let disk = before.fork();
        disk.fail_after(cut);
        if build(&disk, 30).is_ok() {
            break;
        }
        let left = Release::open(&disk, "out", None).unwrap();
        let is_whole = left.verify_undo("out.undo", &disk.map("out.undo").unwrap()).is_ok();
        assert!(is_whole || left.pin() != last.pin(), "cut at {cut}");
        cuts_between_renames += usize::from(!is_whole);
    }
    assert_eq!(cuts_between_renames, 1);
}
