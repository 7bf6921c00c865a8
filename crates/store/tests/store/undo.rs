//! Taking a release back with its undo steps.

use std::sync::Arc;

use bytes::Bytes;
use kestrel_chain::Chain;
use kestrel_store::{
    Disk, Limits, MemoryDisk, Piece, Release, Result, Stage, Undo, UndoStep, replace_file,
};

use crate::world::{SMALL, World, names, release_of};

/// A release at 60 that can be undone to 55, 50, 40, 20 and 0, on a branch that ends at 80.
struct Shipment {
    world: World,
    dead: Chain,
    release: Release,
    undo_file: Bytes,
    /// A fresh install.
    disk: MemoryDisk,
}

impl Shipment {
    fn new() -> Self {
        let (mut world, disk) = (World::new(1, SMALL), MemoryDisk::new());
        world.load = 30;
        let dead = world.grow(&world.genesis(), 80);
        let view = |at| world.synced(&MemoryDisk::new(), dead.ancestor(at).unwrap()).view().clone();
        let heights = Stage::heights(&SMALL, 0, 60).into_iter();
        let earlier: Vec<_> = heights.map(|height| Stage::from(&view(height))).collect();
        let workshop = MemoryDisk::new();
        let release = Release::build_undoable(&view(60), &earlier, &workshop, "out").unwrap();
        assert_eq!(names(&workshop), ["out", "out.undo"]);
        replace_file(&disk, &release.pin().file_name(), &workshop.map("out").unwrap()).unwrap();
        world.options.pin = Some(release.pin());
        Self { world, dead, release, undo_file: workshop.map("out.undo").unwrap(), disk }
    }

    fn undo(&self, disk: &MemoryDisk) -> Undo {
        Undo::new(self.release.clone(), Arc::new(disk.clone()))
    }

    /// A fresh install that has left for a new branch from `fork`, and that branch.
    fn fork(&mut self, fork: u32) -> (MemoryDisk, Chain) {
        let live = self.world.grow(self.dead.ancestor(fork).unwrap(), 81 - fork);
        let disk = self.disk.fork();
        self.world.open(&disk).rewind(&live).unwrap();
        (disk, live)
    }

    fn take_from_file(&self, undo: &Undo, steps: &[UndoStep]) -> Result<()> {
        for step in steps {
            assert_eq!(undo.download(step, Some(&self.undo_file))?.advance()?, []);
        }
        Ok(())
    }
}

#[test]
fn the_steps_double_in_depth_up_to_ten_thousand_blocks_or_the_genesis() {
    let depths = |genesis, height| -> Vec<u32> {
        Stage::heights(&Limits::default(), genesis, height).iter().map(|at| height - at).collect()
    };
    assert_eq!(depths(5, 1_000_000), [100, 200, 400, 800, 1_600, 3_200, 6_400, 10_000]);
    assert_eq!(depths(5, 300), [100, 200, 295]);
    assert_eq!((depths(5, 6), depths(5, 5)), (vec![1], vec![]));
}

#[test]
fn the_fewest_steps_that_reach_the_fork_give_the_exact_ledger_there() {
    let mut shipment = Shipment::new();
    assert_eq!(shipment.undo(&shipment.disk).needed(), None);
    for (fork, expected) in [(59, 55), (55, 55), (54, 50), (41, 40), (39, 20), (1, 0)] {
        let (disk, live) = shipment.fork(fork);
        let (undo, world) = (shipment.undo(&disk), &shipment.world);
        let steps = undo.needed().unwrap();
        shipment.take_from_file(&undo, &steps).unwrap();
        undo.apply(&steps).unwrap();

        let mut store = world.open(&disk);
        assert_eq!(store.chain(), live.ancestor(expected).unwrap(), "fork at {fork}");
        world.check(store.view()).unwrap();
        assert_eq!(release_of(store.view()).unwrap(), world.release(store.chain()));
        world.follow(&mut store, &live);
        world.check(world.open(&disk).view()).unwrap();
    }
}

#[test]
fn a_power_cut_at_any_step_of_an_undo_loses_only_time() {
    let mut shipment = Shipment::new();
    let (template, live) = shipment.fork(52);
    template.sync_names().unwrap();
    let undo_all = |disk: &MemoryDisk| {
        let undo = shipment.undo(disk);
        let steps = undo.needed().unwrap_or_default();
        shipment.take_from_file(&undo, &steps).and_then(|()| undo.apply(&steps))
    };
    for cut in 0.. {
        let disk = template.fork();
        disk.fail_after(cut);
        let is_done = undo_all(&disk).is_ok() && cut > 1;
        disk.lose_power(cut);
        let store = shipment.world.open(&disk);
        assert!([0, 50].contains(&store.chain().height()), "cut {cut}");
        shipment.world.check(store.view()).unwrap();
        undo_all(&disk).unwrap();
        assert_eq!(shipment.world.open(&disk).chain(), live.ancestor(50).unwrap());
        if is_done {
            break;
        }
    }
}

#[test]
fn the_pin_covers_every_byte_of_the_steps_and_a_release_without_them_keeps_its_old_pin() {
    let Shipment { world, dead, release, undo_file, .. } = Shipment::new();
    release.verify_undo("file", &undo_file).unwrap();
    assert!(release.verify_undo("file", &undo_file.slice(1..)).is_err());
    for at in (0..undo_file.len()).step_by(97) {
        let mut changed = undo_file.to_vec();
        changed[at] ^= 1;
        assert!(release.verify_undo("file", &changed.into()).is_err(), "byte {at}");
    }
    let (bare, _) = world.release(dead.ancestor(60).unwrap());
    assert_eq!([0, 5].map(|count| release.pin_with_steps(count)), [bare, release.pin()]);
    assert_ne!(bare, release.pin());
}

#[test]
fn a_step_is_fetched_in_checked_pieces_and_a_damaged_one_is_neither_served_nor_used() {
    let shipment = Shipment::new();
    let (holder_disk, step) = (shipment.disk.fork(), shipment.release.undo_steps()[0]);
    let (holder, taker) = (shipment.undo(&holder_disk), shipment.undo(&shipment.disk));
    shipment.take_from_file(&holder, &[step]).unwrap();
    assert!(!taker.has(&step));
    let mut download = taker.download(&step, None).unwrap();
    while let Some(&piece) = download.advance().unwrap().last() {
        let good = holder.piece(step.pin, piece).unwrap();
        assert!(!download.accept(piece, good.slice(1..)));
        assert!(download.accept(piece, good));
    }
    assert!(taker.has(&step));

    holder_disk.damage(&step.file_name(), |bytes| bytes[9] ^= 1).unwrap();
    assert!(holder.apply(&[step]).is_err());
    assert_eq!(holder.piece(step.pin, Piece::Body(0)), None);
    assert!(!holder.has(&step));
}

#[test]
fn a_sound_table_that_the_pin_does_not_name_is_not_taken_for_a_step() {
    let shipment = Shipment::new();
    let (disk, steps) = (&shipment.disk, shipment.release.undo_steps());
    let undo = shipment.undo(disk);
    shipment.take_from_file(&undo, &steps[..2]).unwrap();
    replace_file(disk, &steps[0].file_name(), &disk.map(&steps[1].file_name()).unwrap()).unwrap();
    assert!(undo.apply(&steps[..1]).is_err() && !undo.has(&steps[0]));
}

#[test]
fn the_steps_go_with_their_release() {
    let mut shipment = Shipment::new();
    let (disk, steps) = (shipment.disk.clone(), shipment.release.undo_steps());
    shipment.take_from_file(&shipment.undo(&disk), &steps).unwrap();
    let held = || names(&disk).iter().filter(|name| name.starts_with("undo-")).count();
    drop(shipment.world.open(&disk));
    assert_eq!(held(), steps.len());
    shipment.world.ship(&shipment.dead.clone(), &disk);
    drop(shipment.world.open(&disk));
    assert_eq!(held(), 0);
}
