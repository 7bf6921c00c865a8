//! The ledger at a block is the same however the store got there.

use std::sync::mpsc;

use kestrel_ledger::View;
use kestrel_store::{Limits, MemoryDisk, Options, Task};
use proptest::prelude::*;

use crate::world::{SMALL, World, release_of};

#[derive(Clone, Debug)]
enum Step {
    Apply(u32),
    /// Applies blocks while the background is stuck.
    Rush(u32),
    Fork {
        depth: u32,
    },
    Rest,
    /// Looks some outpoints up, and uses that after each of the following steps.
    LookAhead,
    Revalidate,
    Restart,
    LosePower(u64),
    /// Takes a task and keeps it over the following steps.
    StartTask,
    FinishTask,
    DropTask,
    FillDisk(bool),
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        6 => (1..15u32).prop_map(Step::Apply),
        2 => (1..130u32).prop_map(Step::Rush),
        3 => (1..6u32).prop_map(|depth| Step::Fork { depth }),
        1 => (6..60u32).prop_map(|depth| Step::Fork { depth }),
        2 => Just(Step::Rest),
        3 => Just(Step::LookAhead),
        1 => Just(Step::Revalidate),
        1 => Just(Step::Restart),
        1 => any::<u64>().prop_map(Step::LosePower),
        3 => Just(Step::StartTask),
        2 => Just(Step::FinishTask),
        1 => Just(Step::DropTask),
        1 => any::<bool>().prop_map(Step::FillDisk),
    ]
}

fn limits() -> impl Strategy<Value = Limits> {
    (
        prop_oneof![3 => 1..12u32, 1 => Just(40)],
        0..20usize,
        1..100usize,
        0..4usize,
        0..100usize,
        0..200usize,
        0..30usize,
    )
        .prop_map(
            |(
                snapshot_blocks,
                undo_blocks,
                overlay_changes,
                queued_flushes,
                undo_changes,
                burst_changes,
                mapped_changes,
            )| {
                Limits {
                    snapshot_blocks,
                    undo_blocks,
                    overlay_changes,
                    queued_flushes,
                    undo_changes,
                    burst_changes,
                    mapped_changes,
                }
            },
        )
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 96.max(ProptestConfig::default().cases / 2), ..ProptestConfig::default() })]

    #[test]
    fn every_route_gives_the_same_ledger_and_the_same_release(
        seed: u64,
        limits in limits(),
        release_height in prop::option::of(1..20u32),
        steps in prop::collection::vec(step(), 1..25),
    ) {
        let (mut world, disk) = (World::new(seed, limits), MemoryDisk::new());
        let mut branch = world.grow(&world.genesis(), release_height.unwrap_or(0));
        if release_height.is_some() {
            world.ship(&branch, &disk);
        }
        let floor = branch.height();
        let mut store = world.open(&disk);
        let mut task: Option<Task> = None;
        let mut held_views = Vec::new();
        let mut ahead = None;

        for step in steps {
            match step {
                Step::Apply(count) => {
                    branch = world.grow(&branch, count);
                    world.follow(&mut store, &branch);
                }
                Step::Rush(count) => {
                    branch = world.grow(&branch, count);
                    while store.chain() != &branch {
                        world.step(&mut store, &branch).unwrap();
                    }
                }
                Step::Fork { depth } => {
                    let height = branch.height().saturating_sub(depth).max(floor);
                    branch = world.grow(&branch.ancestor(height).unwrap().clone(), 1);
                    store.rewind(&branch).unwrap();
                }
                Step::Rest => store.rest(),
                Step::LookAhead => {
                    let (older, mut outpoints) = (store.recent().next().unwrap(), Vec::new());
                    for view in [older, store.view()] {
                        view.for_each_entry(|outpoint, _| outpoints.push(outpoint)).unwrap();
                    }
                    ahead = Some((older.look_ahead(&outpoints).unwrap(), outpoints));
                }
                Step::Revalidate => store.revalidate(&branch).unwrap(),
                Step::Restart | Step::LosePower(_) => {
                    task = None;
                    let promised = *store.snapshots().last().unwrap();
                    if let Step::LosePower(seed) = step {
                        disk.lose_power(seed);
                    }
                    store = world.open(&disk);
                    prop_assert!(store.chain().height() >= promised.height);
                    world.check(store.view()).unwrap();
                    store.rewind(&branch).unwrap();
                }
                Step::StartTask => task = task.or_else(|| store.next_task()),
                Step::FinishTask => drop(task.take().map(Task::run)),
                Step::DropTask => task = None,
                Step::FillDisk(full) => disk.set_capacity(full.then(|| disk.used_bytes())),
            }
            prop_assert!(branch.contains(store.chain().id()));
            prop_assert!(store.snapshots().iter().all(|snapshot| branch.contains(*snapshot)));
            world.check(store.view()).unwrap();
            if let Some((ahead, outpoints)) = &ahead {
                let mut found = Vec::new();
                store.read_ahead(outpoints, ahead, |view| view.entries(outpoints, &mut found)).unwrap();
                prop_assert!(found.into_iter().eq(outpoints.iter().map(|at| store.view().entry(at).unwrap())));
            }
            held_views.extend(store.chain().parent().and_then(|parent| store.view_at(parent.id())));
        }

        world.follow(&mut store, &branch);
        held_views.iter().for_each(|view| world.check(view).unwrap());
        world.options = Options { pin: None, limits: Limits::default(), ..world.options };
        prop_assert_eq!(release_of(store.view()).unwrap(), world.release(&branch));
        let shipped = MemoryDisk::new();
        world.ship(&branch, &shipped);
        world.check(world.open(&shipped).view()).unwrap();
    }
}

#[test]
fn tasks_and_readers_on_other_threads_change_nothing() {
    let mut world = World::new(1, SMALL);
    let main = world.grow(&world.genesis(), 300);
    let forks: Vec<_> =
        (1..30).map(|n| world.grow(main.ancestor(n * 10 - 7).unwrap(), 7)).collect();
    let mut store = world.open(&MemoryDisk::new());
    let (tasks, task_queue) = mpsc::channel::<Task>();
    let (views, view_queue) = mpsc::sync_channel(1);
    std::thread::scope(|scope| {
        let world = &world;
        scope.spawn(move || task_queue.iter().for_each(|task| task.run().unwrap()));
        scope.spawn(move || view_queue.iter().for_each(|view| world.check(&view).unwrap()));
        for branch in forks.iter().chain([&main]) {
            store.rewind(branch).unwrap();
            while store.chain() != branch {
                world.step(&mut store, branch).unwrap();
                store.next_task().into_iter().for_each(|task| tasks.send(task).unwrap());
                views.try_send(store.view().clone()).ok();
            }
        }
        drop((tasks, views));
    });
    assert_eq!(release_of(store.view()).unwrap(), world.release(&main));
}
