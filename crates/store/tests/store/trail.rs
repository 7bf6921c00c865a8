//! What the store remembers of each block's replay, and of the blocks that came by run proofs.

use std::ops::RangeInclusive;

use bitcoin::hashes::Hash;
use kestrel_chain::{Chain, Txid};
use kestrel_ledger::Proven;
use kestrel_store::{Disk, Error, MemoryDisk, Store};

use crate::world::{SMALL, World, release_of};

const PROVEN: RangeInclusive<u32> = 13..=27;

fn marked(height: u32) -> [Txid; 1] {
    [Txid::hash(&height.to_le_bytes())]
}

/// Applies `branch`, taking the [`PROVEN`] blocks by proof.
fn catch_up(world: &World, store: &mut Store, branch: &Chain) {
    for height in store.chain().height() + 1..=branch.height() {
        let block = world.block(branch.ancestor(height).unwrap().id());
        match PROVEN.contains(&height) {
            true => store.commit_proven(&block.chain, &block.delta, marked(height)).unwrap(),
            false => store.commit(&block.chain, block.delta.clone()).unwrap(),
        };
        store.run_tasks().unwrap();
    }
}

fn confirm(store: &Store) {
    store.view().proven().into_iter().for_each(|it| store.proof_notes().confirm(it, store.view()));
}

fn proven(world: &World, branch: &Chain, last: u32) -> Proven {
    let ledger = world.block(branch.ancestor(last).unwrap().id()).hash;
    Proven { first: *PROVEN.start(), last, ledger }
}

#[test]
fn every_block_since_the_release_keeps_its_hash_through_merges_and_power_cuts() {
    for release in [0, 10] {
        let (mut world, disk) = (World::new(release.into(), SMALL), MemoryDisk::new());
        let branch = world.grow(&world.genesis(), 200);
        if release > 0 {
            world.ship(branch.ancestor(release).unwrap(), &disk);
        }
        for height in [12, 22, 43, 200] {
            let mut store = world.open(&disk);
            catch_up(&world, &mut store, branch.ancestor(height).unwrap());
            let view = store.view();
            assert_eq!(view.trail_start(), release);
            for at in 0..=height + 1 {
                let found = view.replayed(at).unwrap().map(|it| (it.ledger_hash(), it.is_proven()));
                let block = branch.ancestor(at).filter(|_| (release..=height).contains(&at));
                assert_eq!(
                    found,
                    block.map(|it| (world.block(it.id()).hash, PROVEN.contains(&at)))
                );
            }
            drop(store);
            disk.lose_power(height.into());
            let resumed = world.open(&disk).view().clone();
            let last = resumed.block().height.min(*PROVEN.end());
            assert_eq!(resumed.proven(), (height > 12).then(|| proven(&world, &branch, last)));
        }
        let view = world.open(&disk).view().clone();
        let contradicts =
            |at, txids| view.replayed(at).unwrap().unwrap().contradicts(marked(txids));
        assert_eq!(
            [contradicts(20, 20), contradicts(20, 21), contradicts(30, 21)],
            [false, true, false]
        );
    }
}

#[test]
fn dropping_the_proofs_leaves_no_snapshot_that_rests_on_them() {
    for height in [14, 29, 200] {
        let (mut world, disk) = (World::new(1, SMALL), MemoryDisk::new());
        let branch = world.grow(&world.genesis(), height);
        let mut store = world.open(&disk);
        catch_up(&world, &mut store, &branch);
        store.drop_proven(0).unwrap();
        for view in [store.view(), world.open(&disk.fork()).view()] {
            assert!(view.proven().is_none() && view.block().height < *PROVEN.start(), "{view:?}");
        }
        world.follow(&mut store, &branch);
        world.check(store.view()).unwrap();
    }
}

#[test]
fn dropping_the_proofs_goes_back_no_further_than_a_later_release() {
    for release in (20..=90).step_by(2) {
        let (mut world, disk) = (World::new(1, SMALL), MemoryDisk::new());
        let branch = world.grow(&world.genesis(), 200);
        let released = branch.ancestor(release).unwrap();
        catch_up(&world, &mut world.open(&disk), branch.ancestor(100).unwrap());
        world.ship(released, &disk);
        let mut store = world.open(&disk);
        store.drop_proven(0).unwrap();
        for view in [store.view(), world.open(&disk.fork()).view()] {
            assert_eq!((view.proven(), view.block()), (None, released.id()));
        }
        world.follow(&mut store, &branch);
        world.check(store.view()).unwrap();
    }
}

#[test]
fn a_long_catch_up_by_proofs_keeps_the_snapshot_before_it_until_they_are_confirmed() {
    let round = SMALL.snapshot_blocks;
    // The node leaves at `shown`, and takes some plain blocks before the proofs on its return.
    for (shown, plain, restarts) in
        [(12, 0, false), (60, 0, false), (60, 0, true), (60, 100, false), (60, 100, true)]
    {
        let (mut world, disk) = (World::new(4, SMALL), MemoryDisk::new());
        let branch = world.grow(&world.genesis(), 600);
        let mut store = world.open(&disk);
        catch_up(&world, &mut store, branch.ancestor(shown).unwrap());
        confirm(&store);
        world.follow(&mut store, branch.ancestor(shown + plain).unwrap());
        for height in shown + plain + 1..=600 {
            if restarts && height == 30 * round + 1 {
                store = world.open(&disk);
            }
            let block = world.block(branch.ancestor(height).unwrap().id());
            store.commit_proven(&block.chain, &block.delta, marked(height)).unwrap();
            store.run_tasks().unwrap();
        }
        let mut doubted = world.open(&disk.fork());
        doubted.drop_proven(shown).unwrap();
        let (height, left_at) = (doubted.chain().height(), shown + plain);
        assert!((left_at - left_at % round..=left_at).contains(&height), "{height} for {left_at}");
        world.check(doubted.view()).unwrap();

        confirm(&store);
        let before = store.snapshots().len();
        store.run_tasks().unwrap();
        assert!(store.snapshots().len() < before, "the kept snapshot is merged in the end");
    }
}

#[test]
fn a_snapshot_in_the_midst_of_confirmed_proofs_is_verified_after_a_restart() {
    let (mut world, disk) = (World::new(2, SMALL), MemoryDisk::new());
    let branch = world.grow(&world.genesis(), PROVEN.end() + 1);
    let mut store = world.open(&disk);
    catch_up(&world, &mut store, &branch);
    confirm(&store);
    let store = world.open(&disk);
    assert_eq!(store.view().proven().map(|proven| proven.last), Some(25));
    assert_eq!(store.verified_view().block(), store.view().block());
}

#[test]
fn a_ledger_that_rests_on_proofs_is_verified_only_once_they_are_confirmed() {
    for height in [16, 200] {
        let (mut world, disk) = (World::new(2, SMALL), MemoryDisk::new());
        let branch = world.grow(&world.genesis(), height);
        world.ship(branch.ancestor(5).unwrap(), &disk);
        let mut store = world.open(&disk);
        catch_up(&world, &mut store, &branch);
        store.proof_notes().confirm(proven(&world, &branch, 14), store.view());
        let store = world.open(&disk);
        let verified = store.verified_view();
        assert!((5..*PROVEN.start()).contains(&verified.block().height), "{verified:?}");
        world.check(&verified).unwrap();

        confirm(&store);
        assert_eq!(world.open(&disk).verified_view().block(), store.view().block());
        store.proof_notes().end_version(1, &[]);
        assert_eq!(world.open(&disk).verified_view().block(), verified.block());
        assert!(matches!(release_of(store.view()), Err(Error::RestsOnProofs { height: 13 })));
    }
}

#[test]
fn a_version_stays_ended_though_its_evidence_is_damaged_or_finds_no_room() {
    let disk = MemoryDisk::new();
    let notes = World::new(3, SMALL).open(&disk).proof_notes();
    notes.end_version(1, b"evidence");
    disk.lose_power(0);
    assert_eq!([notes.evidence(1), notes.evidence(2)], [Some("evidence".into()), None]);
    let file = disk.list().unwrap().pop().unwrap().name;
    disk.damage(&file, |bytes| bytes[20] ^= 1).unwrap();
    disk.set_capacity(Some(disk.used_bytes()));
    notes.end_version(2, b"evidence");
    assert_eq!([notes.evidence(1), notes.evidence(2)], [Some("".into()), Some("".into())]);
}

#[test]
fn a_view_names_every_entry_that_has_changed_since_an_earlier_one_or_says_that_it_cannot() {
    let (mut world, disk) = (World::new(3, SMALL), MemoryDisk::new());
    let branch = world.grow(&world.genesis(), 60);
    let rival = world.grow(branch.ancestor(30).unwrap(), 1);
    let mut store = world.open(&disk);
    for height in 1..=60 {
        let block = world.block(branch.ancestor(height).unwrap().id());
        store.commit(&block.chain, block.delta.clone()).unwrap();
        let view = store.view();
        assert_eq!(view.touched_since(world.block(rival.id()).hash).unwrap(), None);
        for from in height.saturating_sub(8).max(1)..=height {
            let earlier = world.block(branch.ancestor(from).unwrap().id());
            let Some(touched) = view.touched_since(earlier.hash).unwrap() else {
                assert!(from + 1 < height, "the newest block is never merged yet");
                continue;
            };
            for outpoint in earlier.ledger.keys().chain(block.ledger.keys()) {
                let is_same = earlier.ledger.get(outpoint) == block.ledger.get(outpoint);
                assert!(is_same || touched.contains(outpoint));
            }
        }
        store.run_tasks().unwrap();
    }
}
