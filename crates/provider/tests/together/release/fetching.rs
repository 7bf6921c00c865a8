//! Nodes that lack the release snapshot, or hold a damaged one.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use kestrel_node::{Config, Hooks, Node};
use kestrel_protocol::{Command, Input, Machine, Now, Tap};
use kestrel_store::Folder;

use super::{Pruned, RELEASE_HEIGHT, expect_whole, pin, pin_release, provider_from};
use crate::bench::{Bench, eventually, rpc};

#[test]
fn a_node_without_the_snapshot_fetches_it_and_syncs() {
    let mut bench = Bench::new(1);
    let shipped = pin_release(&mut bench, false);
    let _provider = provider_from(&bench, shipped.clone());
    let node = bench.node("bare");
    bench.expect_current(&node);
    expect_whole(&bench, "bare", &std::fs::read(shipped).unwrap());
}

#[test]
fn a_node_whose_snapshot_came_damaged_mends_it_and_syncs() {
    let mut bench = Bench::new(1);
    let shipped = pin_release(&mut bench, false);
    let _provider = provider_from(&bench, shipped.clone());
    let sound = std::fs::read(shipped).unwrap();
    let (mut bytes, damaged) = (sound.clone(), bench.folder.path().join("damaged"));
    (0..sound.len() / 4).step_by(1000).for_each(|at| bytes[at] ^= 1);
    std::fs::write(&damaged, bytes).unwrap();

    let node =
        Node::start(Config { snapshot: Some(damaged), ..bench.config("hurt") }, bench.hooks())
            .unwrap();
    bench.expect_current(&node);
    expect_whole(&bench, "hurt", &sound);
}

/// Spoils every long answer, and counts them.
struct WrongPieces(Arc<AtomicUsize>);

impl Tap for WrongPieces {
    fn handle(&mut self, machine: &mut Machine, now: Now, mut input: Input) {
        if let Input::Command(Command::Answer { body: Some(body), .. }) = &mut input
            && body.len() > 300
        {
            let mut spoilt = body.to_vec();
            spoilt[100] ^= 1;
            *body = spoilt.into();
            self.0.fetch_add(1, Ordering::SeqCst);
        }
        machine.handle(now, input);
    }
}

#[test]
fn a_node_whose_only_provider_lies_about_pieces_gets_the_snapshot_from_a_relay() {
    let mut bench = Bench::new(1);
    let shipped = pin_release(&mut bench, false);
    let sound = std::fs::read(&shipped).unwrap();
    let lies = Arc::<AtomicUsize>::default();
    let config = Config { snapshot: Some(shipped.clone()), ..bench.config("p0") };
    let hooks = Hooks { tap: Box::new(WrongPieces(lies.clone())), ..bench.hooks() };
    let _provider = bench.provider_with(0, config, rpc(&bench.base), hooks);
    // Otherwise it could sync by replay, without any snapshot.
    let hooks = Hooks { tap: Box::new(Pruned(RELEASE_HEIGHT)), ..bench.hooks() };
    let node = Node::start(Config { run_proofs: false, ..bench.config("bare") }, hooks).unwrap();
    eventually(|| (lies.load(Ordering::SeqCst) > 0).then_some(()).ok_or("no lie yet".into()));
    assert!(!node.handle().view().is_synced());

    pin(&bench).install(&shipped, &Folder::open(bench.config("relay").folder).unwrap()).unwrap();
    let _relay = bench.relay("relay");
    bench.expect_current(&node);
    expect_whole(&bench, "bare", &sound);
}

#[test]
fn a_reload_ends_the_catch_up_that_was_under_way() {
    let bench = Bench::new(1);
    let provider = bench.provider(0);
    let hooks = Hooks { tap: Box::new(Pruned(u32::MAX)), ..bench.hooks() };
    let node = Node::start(Config { run_proofs: false, ..bench.config("trader") }, hooks).unwrap();
    eventually(|| node.handle().catch_up().ok_or("it is not catching up".into()));
    drop(provider);
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    runtime.block_on(node.handle().reload());
    eventually(|| node.handle().catch_up().map_or(Ok(()), |it| Err(format!("{it:?}"))));
}
