//! Ledgers that meet another release, or find none pinned.

use std::sync::Arc;

use kestrel_basechain::Order;
use kestrel_node::{Config, Node, store_options};
use kestrel_protocol::HistoryPolicy;
use kestrel_store::{Folder, Store};
use kestrel_traffic::World;

use super::{
    RELEASE_HEIGHT, archive, confirmed_entries, everything, expect_own_snapshot,
    expect_own_whole_table, expect_vouched, expect_whole, pin, pin_release, pin_release_at,
    provider_from, provider_with_other_entries, remove_files,
};
use crate::bench::{Bench, LOAD, eventually, rpc, status};

#[test]
fn a_node_that_is_given_only_the_pin_of_a_correction_fetches_it_before_it_shows_its_ledger() {
    for history in [HistoryPolicy::default(), everything()] {
        let mut bench = Bench::new(1);
        let snapshot = Some(pin_release(&mut bench, true));
        let provider = archive(&bench);
        let node = Node::start(Config { snapshot, ..bench.config("late") }, bench.hooks()).unwrap();
        eventually(|| {
            status(&node).storage.snapshot.filter(|it| it.height == 100).ok_or("none".into())
        });
        drop(node);
        bench.stop(provider);

        let corrected = pin_release(&mut bench, false);
        let node = Node::start(Config { history, ..bench.config("late") }, bench.hooks()).unwrap();
        assert_eq!(node.handle().view().block(), bench.network.genesis.block);
        let _provider = provider_from(&bench, corrected.clone());
        expect_whole(&bench, "late", &std::fs::read(corrected).unwrap());
        bench.expect_current(&node);
    }
}

#[test]
fn a_provider_in_a_lite_nodes_folder_replays_the_blocks_that_came_by_proof() {
    let bench = Bench::new(1);
    let folder = Folder::open(bench.config("p0").folder).unwrap();
    let mut store = Store::open(Arc::new(folder), store_options(&bench.network)).unwrap();
    for block in World::new(&bench.history).blocks().skip(2).take(100) {
        let (height, bundle) = (block.id().height, block.bundle(bench.network.mark).unwrap());
        let delta = store.read(|view| kestrel_ledger::apply(view, height, &bundle));
        let marked = bundle.marked().map(|tx| tx.txid());
        store.commit_proven(&block.chain, &delta.unwrap().unwrap(), marked).unwrap();
        store.run_tasks().unwrap();
    }
    assert_eq!(store.snapshots().last().map(|block| block.height), Some(100));
    drop(store);

    let provider = bench.provider_with(0, bench.config("p0"), rpc(&bench.base), bench.hooks());
    bench.expect_current(&provider);
    assert_eq!(provider.handle().view().ledger.proven(), None);
}

#[test]
fn a_disputed_ledger_from_an_earlier_release_gives_way_to_a_reproduced_one() {
    for verify_release in [false, true] {
        let mut bench = Bench::new(1);
        let snapshot = Some(pin_release(&mut bench, true));
        let config = Config { snapshot, ..bench.config("fellow") };
        let fellow = bench.provider_with(0, config.clone(), rpc(&bench.base), bench.hooks());
        let config = Config { snapshot: config.snapshot, ..bench.config("trader") };
        expect_own_snapshot(&Node::start(config, bench.hooks()).unwrap());
        drop(fellow);

        bench.network.release = None;
        let provider = archive(&bench);
        let truth = confirmed_entries(&bench, &provider);
        let snapshot = Some(pin_release_at(&mut bench, RELEASE_HEIGHT + 10, false, &[]));
        let config = Config { snapshot, verify_release, ..bench.config("trader") };
        for _ in 0..2 {
            let node = Node::start(config.clone(), bench.hooks()).unwrap();
            assert_eq!(confirmed_entries(&bench, &node), truth);
        }
    }
}

#[test]
fn a_true_release_at_a_later_block_corrects_a_providers_entries() {
    let mut bench = Bench::new(2);
    let honest = bench.provider(1);
    let truth = confirmed_entries(&bench, &honest);
    let odd = provider_with_other_entries(&mut bench);
    expect_own_snapshot(&odd);
    drop(odd);

    let later = pin_release_at(&mut bench, RELEASE_HEIGHT + 10, false, &[]);
    for _ in 0..2 {
        assert_eq!(confirmed_entries(&bench, &provider_from(&bench, later.clone())), truth);
    }
}

#[test]
fn a_true_release_corrects_a_node_before_its_providers() {
    let mut bench = Bench::new(1);
    let truth = confirmed_entries(
        &bench,
        &bench.provider_with(0, bench.config("first"), rpc(&bench.base), bench.hooks()),
    );
    let _odd = provider_with_other_entries(&mut bench);
    expect_own_snapshot(&bench.node("trader"));

    let snapshot = Some(pin_release_at(&mut bench, RELEASE_HEIGHT + 10, false, &[]));
    let node = Node::start(Config { snapshot, ..bench.config("trader") }, bench.hooks()).unwrap();
    assert_eq!(confirmed_entries(&bench, &node), truth);
}

#[test]
fn a_provider_keeps_its_true_entries_beside_a_false_release() {
    let mut bench = Bench::new(2);
    let first = pin_release(&mut bench, false);
    let provider = provider_from(&bench, first);
    let truth = confirmed_entries(&bench, &provider);
    expect_own_snapshot(&provider);
    bench.stop(provider);

    let later = pin_release_at(&mut bench, RELEASE_HEIGHT + 10, true, &[]);
    assert_eq!(confirmed_entries(&bench, &provider_from(&bench, later)), truth);
}

#[test]
fn a_node_that_matches_the_next_release_goes_on_from_its_own_snapshot() {
    let mut bench = Bench::new(1);
    let _provider = archive(&bench);
    let snapshot = Some(pin_release(&mut bench, false));
    let config = Config { snapshot, run_proofs: false, ..bench.config("trader") };
    expect_own_snapshot(&Node::start(config.clone(), bench.hooks()).unwrap());

    pin_release_at(&mut bench, RELEASE_HEIGHT + 10, false, &[]);
    let node =
        Node::start(Config { network: bench.network.clone().into(), ..config }, bench.hooks())
            .unwrap();
    assert_eq!(status(&node).storage.resumed.unwrap().block.height, 100);
    bench.expect_current(&node);
}

#[test]
fn a_node_that_loses_its_tables_compares_the_release_that_it_falls_back_on() {
    let mut bench = Bench::new(1);
    let provider = archive(&bench);
    let truth = confirmed_entries(&bench, &provider);
    expect_own_snapshot(&bench.node("trader"));
    let snapshot = Some(pin_release(&mut bench, true));
    let config = Config { snapshot, ..bench.config("trader") };
    let node = Node::start(config.clone(), bench.hooks()).unwrap();
    assert_eq!(confirmed_entries(&bench, &node), truth);
    // This is time enough for the provider to vouch for those entries.
    std::thread::sleep(std::time::Duration::from_secs(1));
    drop(node);

    let files = std::fs::read_dir(&config.folder).unwrap().map(|file| file.unwrap().path());
    let tables = files.filter(|path| path.extension().is_some_and(|it| it == "table"));
    tables.for_each(|table| std::fs::remove_file(table).unwrap());
    let node = Node::start(config, bench.hooks()).unwrap();
    let is_settled = || node.handle().is_stopping() || node.handle().view().is_synced();
    eventually(|| is_settled().then_some(()).ok_or("it has not settled".into()));
    let is_right = node.handle().is_stopping() || confirmed_entries(&bench, &node) == truth;
    assert!(is_right);
}

#[test]
fn a_node_confirms_no_entries_of_a_release_that_is_no_longer_pinned() {
    for is_file_lost in [false, true] {
        let mut bench = Bench::new(1);
        let odd = provider_with_other_entries(&mut bench);
        let node = bench.node("trader");
        confirmed_entries(&bench, &node);
        expect_own_whole_table(&bench, &node);
        drop((node, odd));
        remove_files(&bench, "trader", |name| is_file_lost && name.starts_with("release-"));

        bench.network.release = None;
        let provider = bench.provider_with(0, bench.config("new"), rpc(&bench.base), bench.hooks());
        let truth = confirmed_entries(&bench, &provider);
        assert_eq!(confirmed_entries(&bench, &bench.node("trader")), truth, "{is_file_lost}");
    }
}

/// Providers vouch for a node's ledger from a first release, and a true one at block 110 overtakes it.
/// It gives a provider with the true entries, and the node.
fn overtaken(bench: &mut Bench, is_first_forged: bool) -> (Node, Node) {
    let first = pin_release(bench, is_first_forged);
    let fellow = provider_from(bench, first);
    let node = bench.node("trader");
    confirmed_entries(bench, &node);
    expect_own_snapshot(&node);
    expect_vouched(bench, "trader");
    drop(node);
    bench.stop(fellow);

    bench.network.release = None;
    let provider = bench.provider_with(0, bench.config("new"), rpc(&bench.base), bench.hooks());
    let snapshot = Some(pin_release_at(bench, 110, false, &[100]));
    let node = Node::start(Config { snapshot, ..bench.config("trader") }, bench.hooks()).unwrap();
    assert_eq!(status(&node).storage.resumed.unwrap().block.height, 110);
    assert_eq!(confirmed_entries(bench, &node), confirmed_entries(bench, &provider));
    expect_vouched(bench, "trader");
    (provider, node)
}

#[test]
fn a_fork_below_a_true_release_does_not_bring_back_the_false_ledger_that_it_overtook() {
    let mut bench = Bench::new(1);
    let (provider, node) = overtaken(&mut bench, true);
    bench.mine(Order::reorganise(bench.tip().height - 105, LOAD, 50));
    let truth = confirmed_entries(&bench, &provider);
    assert_eq!(confirmed_entries(&bench, &node), truth);
    drop(node);
    assert_eq!(confirmed_entries(&bench, &bench.node("trader")), truth);
}

#[test]
fn a_fork_below_a_release_takes_a_node_back_to_the_true_ledger_that_it_overtook() {
    let mut bench = Bench::new(1);
    let (_provider, node) = overtaken(&mut bench, false);
    bench.mine(Order::reorganise(bench.tip().height - 105, LOAD, 50));
    bench.expect_current(&node);
    let origin = node.handle().view().ledger.origin().unwrap();
    assert_ne!(origin, pin(&bench));
    let note = format!("trader/audit-{}.vouched-{origin}", pin(&bench));
    eventually(|| std::fs::read(bench.folder.path().join(&note)).map_err(|it| it.to_string()));
}
