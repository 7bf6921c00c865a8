//! Ledgers that meet another release, or find none pinned.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use kestrel_basechain::Order;
use kestrel_chain::OutPoint;
use kestrel_ledger::Entry;
use kestrel_node::{Config, Hooks, Node, store_options};
use kestrel_store::{Appender, Disk, Folder, Pin, Store};
use kestrel_traffic::World;

use super::forgery::Hashes;
use super::{
    RELEASE_HEIGHT, archive, confirmed_entries, expect_own_snapshot, expect_own_whole_table, pin,
    pin_forged, pin_release, pin_release_at, provider_from, remove_files, resumed_at,
};
use crate::bench::{Bench, LOAD, rpc, status};

/// Why a release that a folder started from no longer counts.
#[derive(Clone, Copy, Debug)]
enum Cause {
    /// An earlier version took it without signatures.
    NeverSigned,
    Revoked,
}

/// Leaves `p0` and `trader` with ledgers from a false release, and gives the true entries.
fn misled(hashes: Hashes, cause: Cause) -> (Bench, Vec<(OutPoint, Entry)>) {
    let mut bench = Bench::new(1);
    let honest = bench.provider_with(0, bench.config("honest"), rpc(&bench.base), bench.hooks());
    let truth = confirmed_entries(&bench, &honest);
    bench.stop(honest);
    let snapshot = pin_forged(&mut bench, hashes);
    let provider = provider_from(&bench, snapshot.clone());
    let node = trader_from(&bench, snapshot);
    for host in [&provider, &node] {
        assert!(confirmed_entries(&bench, host) != truth);
        expect_own_snapshot(host);
    }
    drop(node);
    bench.stop(provider);
    withdraw(&mut bench, cause);
    (bench, truth)
}

fn withdraw(bench: &mut Bench, cause: Cause) {
    match cause {
        Cause::Revoked => bench.network.revoke(pin(bench).0),
        Cause::NeverSigned => {
            bench.network.signatures.clear();
            for host in ["p0", "trader"] {
                remove_files(bench, host, |name| name.starts_with("signed-"));
            }
        }
    }
}

fn trader_from(bench: &Bench, snapshot: PathBuf) -> Node {
    Node::start(Config { snapshot: Some(snapshot), ..bench.config("trader") }, bench.hooks())
        .unwrap()
}

fn every_kind() -> impl Iterator<Item = (Hashes, Cause)> {
    Hashes::BOTH.into_iter().flat_map(|it| [(it, Cause::NeverSigned), (it, Cause::Revoked)])
}

#[test]
fn a_ledger_from_an_unsigned_or_revoked_release_is_rebuilt_from_the_genesis() {
    for (hashes, cause) in every_kind() {
        let (bench, truth) = misled(hashes, cause);
        let node = bench.node("trader");
        assert_eq!(node.handle().view().block(), bench.network.genesis.block);
        for host in [&bench.provider(0), &node] {
            assert!(confirmed_entries(&bench, host) == truth, "{hashes:?}, {cause:?}");
            expect_own_snapshot(host);
        }
        drop(node);
        assert_eq!(resumed_at(&bench.node("trader")), 100, "it is rebuilt only once");
    }
}

#[test]
fn a_node_whose_disk_cannot_drop_such_a_ledger_starts_without_it() {
    for cause in [Cause::NeverSigned, Cause::Revoked] {
        let (bench, _) = misled(Hashes::BOTH[0], cause);
        let disk = ReadOnly(Folder::open(bench.config("trader").folder).unwrap());
        let hooks = Hooks { disk: Some(Arc::new(disk)), ..bench.hooks() };
        let node = Node::start(bench.config("trader"), hooks).unwrap();
        assert_eq!(node.handle().view().block(), bench.network.genesis.block);
    }
}

struct ReadOnly(Folder);

impl kestrel_store::DiskOverlay for ReadOnly {
    fn under(&self) -> &dyn Disk {
        &self.0
    }

    fn create(&self, _: &str) -> io::Result<Box<dyn Appender>> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn rename(&self, from: &str, _: &str) -> io::Result<()> {
        Disk::remove(self, from)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        Disk::create(self, name).map(drop)
    }

    fn sync_names(&self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn a_signed_release_at_any_block_corrects_providers_and_nodes() {
    let heights = [RELEASE_HEIGHT, RELEASE_HEIGHT + 10, RELEASE_HEIGHT - 10, 100];
    let not_above = Hashes::BOTH.into_iter().flat_map(|hashes| {
        [RELEASE_HEIGHT, RELEASE_HEIGHT - 10].map(|height| ((hashes, Cause::Revoked), height))
    });
    for ((hashes, cause), height) in every_kind().zip(heights).chain(not_above) {
        let (mut bench, truth) = misled(hashes, cause);
        let snapshot = pin_release_at(&mut bench, height, false, &[]);
        // The node is given only the pin.
        let node = bench.node("trader");
        assert_eq!(node.handle().view().block(), bench.network.genesis.block);
        let provider = provider_from(&bench, snapshot);
        assert_eq!(resumed_at(&provider), height);
        for host in [&provider, &node] {
            assert!(confirmed_entries(&bench, host) == truth, "{hashes:?}, {cause:?}");
        }
    }
}

#[test]
fn an_older_network_file_does_not_bring_back_a_revoked_release() {
    let mut bench = Bench::new(1);
    let _provider = archive(&bench);
    let snapshot = pin_release(&mut bench, true);
    let older = bench.network.clone();
    withdraw(&mut bench, Cause::Revoked);
    drop(bench.node("trader"));
    bench.network = older;
    let node = trader_from(&bench, snapshot);
    bench.expect_current(&node);
    assert_eq!(status(&node).release, "revoked");
}

#[test]
fn a_release_that_a_nodes_own_replay_has_refuted_stays_so_when_that_ledger_is_lost() {
    let mut bench = Bench::new(1);
    let provider = archive(&bench);
    let config = Config { run_proofs: false, ..bench.config("trader") };
    expect_own_snapshot(&Node::start(config, bench.hooks()).unwrap());
    let snapshot = pin_forged(&mut bench, Hashes::Own);
    let first_standing = status(&trader_from(&bench, snapshot.clone())).release;

    remove_files(&bench, "trader", |name| name.ends_with(".table"));
    let node = trader_from(&bench, snapshot);
    assert_eq!(node.handle().view().ledger.origin(), None);
    assert!(confirmed_entries(&bench, &node) == confirmed_entries(&bench, &provider));
    assert_eq!([first_standing, status(&node).release], ["revoked"; 2]);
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
fn a_node_that_is_past_the_next_release_goes_on_from_its_own_snapshot() {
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
fn a_node_that_loses_its_tables_falls_back_on_no_unsigned_release() {
    let mut bench = Bench::new(1);
    let _provider = archive(&bench);
    expect_own_snapshot(&bench.node("trader"));
    let snapshot = pin_release(&mut bench, true);
    bench.network.signatures.clear();
    pin(&bench).install(&snapshot, &Folder::open(bench.config("trader").folder).unwrap()).unwrap();
    assert_eq!(resumed_at(&trader_from(&bench, snapshot.clone())), 100);
    remove_files(&bench, "trader", |name| name.ends_with(".table"));
    bench.expect_current(&trader_from(&bench, snapshot));
}

#[test]
fn tables_that_have_absorbed_an_unsigned_release_are_not_kept() {
    let mut bench = Bench::new(1);
    let snapshot = pin_release(&mut bench, true);
    let (odd, node) = (provider_from(&bench, snapshot.clone()), trader_from(&bench, snapshot));
    expect_own_whole_table(&bench, &node);
    drop((node, odd));
    withdraw(&mut bench, Cause::NeverSigned);
    remove_files(&bench, "trader", |name| name.starts_with("release-"));

    bench.network.release = None;
    let provider = bench.provider_with(0, bench.config("new"), rpc(&bench.base), bench.hooks());
    assert!(
        confirmed_entries(&bench, &bench.node("trader")) == confirmed_entries(&bench, &provider)
    );
}

#[test]
fn tables_whose_unsigned_release_is_lost_are_not_laid_on_a_true_one() {
    let (mut bench, _) = misled(Hashes::True, Cause::NeverSigned);
    remove_files(&bench, "trader", |name| name.starts_with("release-"));
    let snapshot = pin_release(&mut bench, false);
    assert_eq!(resumed_at(&trader_from(&bench, snapshot)), RELEASE_HEIGHT);
}

/// A true release at block 110 overtakes the trader's ledger, and the chain then forks between the two.
/// Gives the origin of the ledger that the trader ends with.
fn origin_after_a_fork_below_the_next_release(bench: &mut Bench) -> Option<Pin> {
    let snapshot = pin_release_at(bench, 110, false, &[100]);
    let (_provider, node) = (archive(bench), trader_from(bench, snapshot));
    assert_eq!(resumed_at(&node), 110);
    bench.expect_current(&node);
    bench.mine(Order::reorganise(bench.tip().height - 105, LOAD, 50));
    bench.expect_current(&node);
    node.handle().view().ledger.origin()
}

#[test]
fn a_fork_below_a_true_release_does_not_bring_back_the_false_ledger_that_it_overtook() {
    let (mut bench, _) = misled(Hashes::True, Cause::NeverSigned);
    let forged = pin(&bench);
    assert_ne!(origin_after_a_fork_below_the_next_release(&mut bench), Some(forged));
}

#[test]
fn a_fork_below_a_release_takes_a_node_back_to_the_true_ledger_that_it_overtook() {
    let mut bench = Bench::new(1);
    let (provider, snapshot) = (archive(&bench), pin_release(&mut bench, false));
    expect_own_snapshot(&trader_from(&bench, snapshot));
    bench.stop(provider);
    let first = pin(&bench);
    assert_eq!(origin_after_a_fork_below_the_next_release(&mut bench), Some(first));
}
