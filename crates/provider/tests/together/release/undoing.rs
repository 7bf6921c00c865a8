//! Reorganisations that reach below the release.

use std::path::PathBuf;

use kestrel_basechain::Order;
use kestrel_node::{Config, Hooks, Node};
use kestrel_store::MemoryDisk;
use kestrel_traffic::{Load, Payment};
use kestrel_wallet::api::Units;

use super::{Pruned, archive, expect_whole, pin, pin_undoable_release, provider_from};
use crate::bench::{Bench, LOAD, eventually, rpc};
use crate::trader::Trader;

fn undo_steps_in(bench: &Bench, node: &str) -> usize {
    let files = std::fs::read_dir(bench.config(node).folder).unwrap().map(Result::unwrap);
    files.filter(|file| file.path().extension().is_some_and(|it| it == "step")).count()
}

#[test]
fn undo_data_from_one_provider_takes_everyone_back_though_nobody_has_the_first_blocks() {
    let mut bench = Bench::new(2);
    let shipped = pin_undoable_release(&mut bench, false, &[16, 12, 4]);
    // Only the first provider was given the undo data.
    let bare = bench.folder.path().join("bare.snapshot");
    std::fs::copy(&shipped, &bare).unwrap();
    let hooks = || Hooks { tap: Box::new(Pruned(12)), ..bench.hooks() };
    let config =
        |name, file: &PathBuf| Config { snapshot: Some(file.clone()), ..bench.config(name) };
    let first = bench.provider_with(0, config("p0", &shipped), rpc(&bench.base), hooks());
    let second = bench.provider_with(1, config("p1", &bare), rpc(&bench.base), hooks());
    let node = Node::start(config("trader", &bare), hooks()).unwrap();
    bench.expect_current(&node);
    eventually(|| (undo_steps_in(&bench, "p1") == 3).then_some(()).ok_or("p1 lacks steps".into()));
    assert_eq!(undo_steps_in(&bench, "trader"), 0);
    bench.stop(first);
    let opened = second.handle().storage().resumed;

    bench.mine(Order::reorganise(bench.tip().height - 14, LOAD, 50));
    bench.expect_current(&second);
    bench.expect_current(&node);
    assert_eq!(undo_steps_in(&bench, "trader"), 2);
    assert_eq!(second.handle().storage().resumed, opened, "a reload would drop its peers");

    // It has only the network file, and so fetches the dead release too.
    bench.expect_current(&Node::start(bench.config("latecomer"), hooks()).unwrap());
}

#[test]
fn a_wallet_loses_what_the_dead_fork_paid_it_and_finds_what_the_new_one_does() {
    let mut bench = Bench::new(1);
    let shipped = pin_undoable_release(&mut bench, false, &[16, 12, 4]);
    let config = Config { snapshot: Some(shipped), ..bench.config("p0") };
    // Without the first blocks, the trader can get anywhere only by the release and its undo steps.
    let hooks = Hooks { tap: Box::new(Pruned(12)), ..bench.hooks() };
    let _provider = bench.provider_with(0, config, rpc(&bench.base), hooks);
    let trader = Trader::funded(&bench, "trader", &MemoryDisk::new(), "");
    let totals = || {
        let balance = trader.expect(|balance| balance.coin.total.is_some());
        (balance.tokens.total, balance.coin.total.unwrap())
    };
    assert_eq!(totals(), (Units(1_000), Units(1_001_000)));

    bench.mine(Order { mempool: false, ..Order::reorganise(bench.tip().height - 14, LOAD, 0) });
    assert_eq!(totals(), (Units(0), Units(0)));
    let payment = Payment { script: trader.addresses().token_script, sats: 700, tokens: 70 };
    bench.base.client().faucet(&[payment]).unwrap();
    // The dead fork's payments went back to the mempool, so this block has them too.
    bench.mine(Order::extend(1, LOAD));
    assert_eq!(totals(), (Units(1_070), Units(1_001_700)));
}

#[test]
fn a_node_mends_a_spare_release_whose_damage_it_finds_after_a_rollback() {
    let mut bench = Bench::new(1);
    let _provider = archive(&bench);
    let shipped = pin_undoable_release(&mut bench, false, &[16, 12, 4]);
    let sound = std::fs::read(&shipped).unwrap();
    let config = Config { snapshot: Some(shipped), run_proofs: false, ..bench.config("trader") };
    let start = |pruned| {
        let hooks = Hooks { tap: Box::new(Pruned(pruned)), ..bench.hooks() };
        let node = Node::start(config.clone(), hooks).unwrap();
        bench.expect_current(&node);
        node
    };
    let fork = |at: u32| bench.mine(Order::reorganise(bench.tip().height - at, Load::EMPTY, 0));
    fork(14);
    let node = start(12);
    drop(node);

    let (copy, mut damaged) = (config.folder.join(pin(&bench).file_name()), sound.clone());
    damaged[100] ^= 1;
    // The copy may be a link to the shipped file.
    std::fs::remove_file(&copy).unwrap();
    std::fs::write(&copy, damaged).unwrap();
    let node = start(4);
    // Only undoing the release again reads the damaged page.
    fork(8);
    bench.expect_current(&node);
    expect_whole(&bench, "trader", &sound);
}

#[test]
fn a_node_replays_from_the_genesis_if_nobody_has_the_undo_data() {
    let mut bench = Bench::new(1);
    let shipped = pin_undoable_release(&mut bench, false, &[16, 12, 4]);
    std::fs::remove_file(bench.folder.path().join("release.snapshot.undo")).unwrap();
    let _provider = provider_from(&bench, shipped);
    let node = bench.node("trader");
    bench.expect_current(&node);
    bench.mine(Order::reorganise(bench.tip().height - 14, LOAD, 50));
    bench.expect_current(&node);
}
