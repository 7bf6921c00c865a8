//! Releases that have the true records, and would still give wrong answers.

use std::sync::Arc;

use kestrel_node::{Config, Error, Node, store_options};
use kestrel_store::{Folder, Limits, Options, Store};
use kestrel_traffic::World;

use super::forgery::pin_flawed;
use super::seals::Flaw;
use super::{
    RELEASE_HEIGHT, archive, expect_own_snapshot, expect_refusal, expect_vouched, pin, pin_release,
    pin_release_at, remove_files,
};
use crate::bench::Bench;

#[test]
fn a_node_confirms_nothing_from_a_release_with_a_false_index_header_or_order() {
    for flaw in Flaw::ALL {
        let mut bench = Bench::new(1);
        let _provider = archive(&bench);
        // No block follows it, so no replay can stumble on the flaw.
        let tip = bench.tip().height;
        let snapshot = pin_release_at(&mut bench, tip, false, &[]);
        pin_flawed(&mut bench, &snapshot, flaw);
        let config = Config { snapshot: Some(snapshot), ..bench.config("trader") };
        let node = Node::start(config, bench.hooks()).unwrap();
        expect_refusal(&node);
        assert!(matches!(node.stop(), Err(Error::FalseRelease { .. })), "{flaw:?}");
    }
}

#[test]
fn a_release_with_a_false_index_takes_no_credit_from_a_ledger_with_the_same_records() {
    let mut bench = Bench::new(1);
    let _provider = archive(&bench);
    let snapshot = Some(pin_release(&mut bench, false));
    let config = Config { snapshot, run_proofs: false, ..bench.config("trader") };
    let node = Node::start(config, bench.hooks()).unwrap();
    expect_vouched(&bench, "trader");
    expect_own_snapshot(&node);
    drop(node);

    let snapshot = pin_release_at(&mut bench, RELEASE_HEIGHT + 10, false, &[]);
    pin_flawed(&mut bench, &snapshot, Flaw::BalanceIndex);
    let config = Config { snapshot: Some(snapshot), ..bench.config("trader") };
    drop(Node::start(config.clone(), bench.hooks()).unwrap());
    remove_files(&bench, "trader", |name| name.ends_with(".table"));
    expect_refusal(&Node::start(config, bench.hooks()).unwrap());
}

#[test]
fn a_node_checks_the_index_of_a_release_that_its_own_tables_have_absorbed() {
    let mut bench = Bench::new(1);
    let _provider = archive(&bench);
    let snapshot = pin_release(&mut bench, false);
    pin_flawed(&mut bench, &snapshot, Flaw::BalanceIndex);
    let folder = Folder::open(bench.config("trader").folder).unwrap();
    pin(&bench).install(&snapshot, &folder).unwrap();
    let limits = Limits { snapshot_blocks: 5, ..Limits::default() };
    let options = Options { limits, ..store_options(&bench.network) };
    let mut store = Store::open(Arc::new(folder), options).unwrap();
    for block in World::new(&bench.history).blocks().filter(|it| it.id().height > RELEASE_HEIGHT) {
        let (height, bundle) = (block.id().height, block.bundle(bench.network.mark).unwrap());
        let delta = store.read(|view| kestrel_ledger::apply(view, height, &bundle));
        store.commit(&block.chain, delta.unwrap().unwrap()).unwrap();
        store.run_tasks().unwrap();
    }
    assert!(store.view().survey().unwrap().is_consistent, "a merge has made new indexes");
    drop(store);
    expect_refusal(&bench.node("trader"));
}
