//! A rewind that comes while a task is saving a snapshot of the branch that it leaves.

use std::io;
use std::sync::{Arc, Barrier, Mutex};

use kestrel_store::{Disk, MemoryDisk, Store};

use crate::world::{SMALL, World, names};

/// Once it is given a barrier, its next sync of names meets that twice.
struct Held(MemoryDisk, Mutex<Option<Arc<Barrier>>>);

impl kestrel_store::DiskOverlay for Held {
    fn under(&self) -> &dyn Disk {
        &self.0
    }

    fn sync_names(&self) -> io::Result<()> {
        let barrier = self.1.lock().unwrap().take();
        if let Some(barrier) = barrier {
            barrier.wait();
            barrier.wait();
        }
        self.0.sync_names()
    }
}

#[test]
fn a_snapshot_that_a_rewind_removes_as_it_is_saved_is_no_failure_and_delays_no_other() {
    let (mut world, disk) = (World::new(1, SMALL), MemoryDisk::new());
    let old = world.grow(&world.genesis(), 5);
    let new = world.grow(old.ancestor(3).unwrap(), 2);
    let held = Arc::new(Held(disk.clone(), Mutex::default()));
    let mut store = Store::open(held.clone(), world.options.clone()).unwrap();
    while store.chain() != &old {
        world.step(&mut store, &old).unwrap();
    }
    let snapshot = loop {
        match store.next_task().unwrap() {
            task if task.is_snapshot() => break task,
            task => task.run().unwrap(),
        }
    };

    let barrier = Arc::new(Barrier::new(2));
    *held.1.lock().unwrap() = Some(barrier.clone());
    let has_old_table = || names(&disk).iter().any(|name| name.contains(&old.hash().to_string()));
    let (before, after, saved) = std::thread::scope(|scope| {
        let saving = scope.spawn(|| snapshot.run());
        barrier.wait();
        let before = has_old_table();
        store.rewind(&new).unwrap();
        let after = has_old_table();
        barrier.wait();
        (before, after, saving.join().unwrap())
    });
    assert!(before && !after);
    saved.unwrap();

    while store.chain() != &new {
        world.step(&mut store, &new).unwrap();
    }
    store.run_tasks().unwrap();
    assert_eq!(store.snapshots().last(), Some(&new.id()));
    drop(store);
    disk.lose_power(0);
    let store = world.open(&disk);
    assert_eq!(store.chain().id(), new.id());
    world.check(store.view()).unwrap();
}
