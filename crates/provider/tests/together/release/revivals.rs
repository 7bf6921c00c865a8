//! False entries that are spent when a ledger is checked, and that a fork brings back.

use std::path::PathBuf;

use kestrel_basechain::Order;
use kestrel_ledger::Entry;
use kestrel_node::{Config, Node};
use kestrel_traffic::Load;

use super::{
    archive, confirmed_entries, expect_at_tip, expect_own_snapshot, expect_refusal,
    expect_snapshot_at, expect_vouched, pin, pin_edited, pin_release, pin_release_at, remove_files,
};
use crate::bench::{Bench, LOAD, call, eventually};

/// Pins a release that misnames the owner of an entry which the tip's block spends.
fn pin_false_until_tip(bench: &mut Bench, at: u32) -> PathBuf {
    let (tip, mut old, mut spent) = (bench.tip().height, Vec::new(), None);
    pin_edited(bench, tip, &[], |height, delta| {
        if height <= at {
            old.extend(delta.created.iter().map(|it| it.0));
        } else if height == tip {
            spent = delta.spent.iter().find(|it| old.contains(&it.0)).copied();
        }
    });
    let (outpoint, entry) = spent.expect("the tip spends an entry of the release");
    let owner = *bench.owners.iter().find(|it| **it != entry.owner).unwrap();
    pin_edited(bench, at, &[], |_, delta| {
        let created = delta.created.iter_mut().filter(|it| it.0 == outpoint);
        created.for_each(|it| it.1 = Entry { owner, ..entry });
    })
}

fn replace_tip(bench: &Bench) {
    bench.mine(Order::reorganise(1, Load::EMPTY, 0));
}

/// Starts the trader, and waits until the provider has vouched for it.
fn vouched_trader(bench: &Bench, snapshot: PathBuf) -> Node {
    let config = Config { snapshot: Some(snapshot), run_proofs: false, ..bench.config("trader") };
    let node = Node::start(config, bench.hooks()).unwrap();
    expect_vouched(bench, "trader");
    bench.expect_current(&node);
    node
}

#[test]
fn a_node_confirms_no_false_entry_that_a_fork_brings_back() {
    for is_restarted in [false, true] {
        let mut bench = Bench::new(1);
        let _provider = archive(&bench);
        let snapshot = pin_false_until_tip(&mut bench, 110);
        let mut node = vouched_trader(&bench, snapshot);
        if is_restarted {
            drop(node);
            replace_tip(&bench);
            node = bench.node("trader");
        } else {
            replace_tip(&bench);
        }
        expect_at_tip(&bench, &node);
        expect_refusal(&node);
    }
}

#[test]
fn a_node_gives_no_last_verified_figures_from_below_the_block_that_was_vouched_for() {
    let mut bench = Bench::new(1);
    let provider = archive(&bench);
    let snapshot = pin_false_until_tip(&mut bench, 110);
    drop(vouched_trader(&bench, snapshot));
    bench.stop(provider);
    remove_files(&bench, "trader", |name| name.ends_with(".log") || name.ends_with(".table"));
    let (status, body) = call(&bench.node("trader"), &bench.balances_path(), &[]);
    assert!(status == 503 && body["last_verified"].is_null(), "{body}");
}

#[test]
fn a_match_with_a_true_release_does_not_outlast_a_fork_below_it() {
    let mut bench = Bench::with_history(1, 98, LOAD);
    assert_eq!(bench.tip().height, 100, "ledgers are compared at a snapshot");
    let provider = archive(&bench);
    let snapshot = pin_false_until_tip(&mut bench, 90);
    expect_own_snapshot(&vouched_trader(&bench, snapshot));

    let snapshot = Some(pin_release_at(&mut bench, 100, false, &[]));
    let config = Config { snapshot, verify_release: true, ..bench.config("trader") };
    let verdict = config.folder.join(format!("audit-{}.verdict", pin(&bench)));
    let node = Node::start(config, bench.hooks()).unwrap();
    eventually(|| std::fs::read(&verdict).map_err(|error| error.to_string()));
    bench.expect_current(&node);
    replace_tip(&bench);
    let truth = confirmed_entries(&bench, &provider);
    assert_eq!(confirmed_entries(&bench, &node), truth);
}

#[test]
fn a_match_outlasts_a_fork_above_the_block_that_was_compared() {
    let mut bench = Bench::with_history(1, 98, LOAD);
    assert_eq!(bench.tip().height, 100, "ledgers are compared at a snapshot");
    let _provider = archive(&bench);
    let snapshot = pin_release(&mut bench, false);
    let node = vouched_trader(&bench, snapshot);
    expect_own_snapshot(&node);
    bench.mine(Order::extend(100, Load::EMPTY));
    expect_snapshot_at(&node, 200);
    drop(node);

    let snapshot = Some(pin_release_at(&mut bench, 90, false, &[]));
    let config = Config { snapshot, run_proofs: false, ..bench.config("trader") };
    let node = Node::start(config.clone(), bench.hooks()).unwrap();
    bench.expect_current(&node);
    replace_tip(&bench);
    bench.expect_current(&node);
    expect_snapshot_at(&node, 200);
    drop(node);

    remove_files(&bench, "trader", |name| name.ends_with(".log"));
    let node = Node::start(config, bench.hooks()).unwrap();
    assert_eq!(node.handle().storage().resumed.unwrap().block.height, 200);
    bench.expect_current(&node);
}

#[test]
fn a_true_release_is_vouched_for_again_after_each_fork() {
    let mut bench = Bench::new(1);
    let _provider = archive(&bench);
    let snapshot = pin_release(&mut bench, false);
    let node = vouched_trader(&bench, snapshot);
    for _ in 0..2 {
        replace_tip(&bench);
        bench.expect_current(&node);
    }
    drop(node);
    replace_tip(&bench);
    bench.expect_current(&bench.node("trader"));
    let verdict = format!("trader/audit-{}.verdict", pin(&bench));
    assert!(!bench.folder.path().join(verdict).exists(), "it needed no replay");
}
