//! Archives, which serve a release and build on none.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use kestrel_basechain::Order;
use kestrel_node::{Config, Hooks, Node};
use kestrel_store::Folder;

use super::{
    RELEASE_HEIGHT, Regained, archive, confirmed_entries, everything, expect_own_snapshot,
    expect_own_whole_table, expect_whole, pin, pin_release, pin_release_at, pin_undoable_release,
    provider_from, remove_files,
};
use crate::bench::{Bench, LOAD, eventually, rpc};

#[test]
fn an_archive_keeps_the_blocks_under_the_snapshot_that_it_was_given() {
    for is_on_earlier_release in [false, true] {
        let mut bench = Bench::new(1);
        if is_on_earlier_release {
            let earlier = pin_release_at(&mut bench, RELEASE_HEIGHT - 10, false, &[]);
            pin(&bench)
                .install(&earlier, &Folder::open(bench.config("p0").folder).unwrap())
                .unwrap();
        }
        let shipped = pin_release(&mut bench, false);
        let config =
            Config { history: everything(), snapshot: Some(shipped.clone()), ..bench.config("p0") };
        let archive = bench.provider_with(0, config, rpc(&bench.base), bench.hooks());
        expect_whole(&bench, "p0", &std::fs::read(shipped).unwrap());
        bench.expect_current(&archive);

        let reader =
            eventually(|| archive.handle().reader().ok_or("the ledger is being reopened".into()));
        let mut after_genesis = bench.base.client().blocks(2).unwrap().into_iter();
        assert!(after_genesis.all(|block| reader.bundle(block.id).is_some()));
    }
}

#[test]
fn an_archive_that_loses_its_tables_starts_from_the_genesis_again() {
    let mut bench = Bench::new(1);
    let shipped = pin_release(&mut bench, true);
    let config =
        Config { history: everything(), snapshot: Some(shipped.clone()), ..bench.config("p0") };
    let first = bench.provider_with(0, config, rpc(&bench.base), bench.hooks());
    expect_whole(&bench, "p0", &std::fs::read(shipped).unwrap());
    let truth = confirmed_entries(&bench, &first);
    bench.stop(first);

    remove_files(&bench, "p0", |name| name.ends_with(".table"));
    assert_eq!(confirmed_entries(&bench, &archive(&bench)), truth);
}

#[test]
fn an_archive_whose_ledger_began_at_a_release_gets_the_blocks_below_that() {
    let mut bench = Bench::new(1);
    let shipped = pin_release(&mut bench, false);
    let provider = provider_from(&bench, shipped);
    expect_own_whole_table(&bench, &provider);
    bench.stop(provider);

    let archive = archive(&bench);
    let (reader, blocks) =
        (archive.handle().reader().unwrap(), bench.base.client().blocks(2).unwrap());
    assert!(reader.view().rests_on_release());
    eventually(|| match blocks.iter().find(|block| reader.bundle(block.id).is_none()) {
        Some(block) => Err(format!("it lacks {}", block.id)),
        None => Ok(()),
    });
}

#[test]
fn an_archive_does_not_move_onto_an_undone_release() {
    let mut bench = Bench::new(1);
    let shipped = pin_undoable_release(&mut bench, false, &[16, 12]);
    let _provider = provider_from(&bench, shipped.clone());
    let config = Config { history: everything(), ..bench.config("archive") };
    let node = Node::start(config.clone(), bench.hooks()).unwrap();
    expect_own_snapshot(&node);
    drop(node);
    pin(&bench).install(&shipped, &Folder::open(&config.folder).unwrap()).unwrap();

    let is_regained = Arc::new(AtomicBool::new(false));
    let hooks = Hooks { tap: Box::new(Regained(is_regained.clone())), ..bench.hooks() };
    let node = Node::start(config, hooks).unwrap();
    bench.expect_current(&node);
    // Its replay after the fork is slow, since it has to wait for the first blocks.
    remove_files(&bench, "archive", |name| name.ends_with(".log") || name.ends_with(".run"));
    bench.mine(Order::reorganise(bench.tip().height - 14, LOAD, 50));
    let has_gone_back = || {
        let view = node.handle().reader().unwrap().view();
        !view.contains(bench.network.release.unwrap().block).unwrap()
    };
    eventually(|| has_gone_back().then_some(()).ok_or("it is on the old branch".into()));
    std::thread::sleep(Duration::from_secs(5));
    is_regained.store(true, Ordering::Relaxed);
    bench.expect_current(&node);
    assert!(!node.handle().view().ledger.rests_on_release());
}
