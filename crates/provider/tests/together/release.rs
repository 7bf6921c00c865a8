//! Nodes that lack the release snapshot, hold a damaged one, doubt it, or must undo it.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use kestrel_basechain::Order;
use kestrel_ledger::Tokens;
use kestrel_network::{Roster, Signed};
use kestrel_node::{Audit, Config, Error, Hooks, Node, store_options};
use kestrel_protocol::HistoryPolicy;
use kestrel_protocol::{Command, Input, Machine, Message, Now, Reason, Tap};
use kestrel_store::{Folder, MemoryDisk, Pin, Release, Stage, Store};
use kestrel_traffic::{Payment, World};
use kestrel_wallet::api::Units;

use crate::bench::{Bench, LOAD, call, eventually, listed, maintainer, rpc, status};
use crate::roster::publish;
use crate::trader::Trader;

const RELEASE_HEIGHT: u32 = 20;

/// Pins a snapshot and returns its file. A forged one has the right ledger hash, but extra tokens
/// for one owner from a spend whose amount was misreported.
fn pin_release(bench: &mut Bench, forged: bool) -> PathBuf {
    pin_undoable_release(bench, forged, &[])
}

/// The same, with undo steps to these heights.
pub fn pin_undoable_release(bench: &mut Bench, forged: bool, undo_to: &[u32]) -> PathBuf {
    pin_release_at(bench, RELEASE_HEIGHT, forged, undo_to)
}

fn pin_release_at(bench: &mut Bench, at: u32, forged: bool, undo_to: &[u32]) -> PathBuf {
    let mark = bench.network.mark;
    let mut store =
        Store::open(Arc::new(MemoryDisk::new()), store_options(&bench.network)).unwrap();
    let mut earlier = Vec::new();
    for block in
        World::new(&bench.history).blocks().skip(2).take_while(|block| block.id().height <= at)
    {
        if undo_to.contains(&store.chain().height()) {
            earlier.insert(0, Stage::from(store.view()));
        }
        let (height, bundle) = (block.id().height, block.bundle(mark).unwrap());
        let mut delta =
            store.read(|view| kestrel_ledger::apply(view, height, &bundle)).unwrap().unwrap();
        if forged && height == at {
            delta.spent[0].1.amount = Tokens(1);
        }
        store.commit(&block.chain, delta).unwrap();
    }
    let folder = Folder::open(bench.folder.path()).unwrap();
    let release =
        Release::build_undoable(store.view(), &earlier, &folder, "release.snapshot").unwrap();
    let (hash, bytes, block) = (release.pin().0, release.bytes(), release.block());
    bench.network.release = Some(kestrel_network::Release { hash, bytes, block });
    folder.path().join("release.snapshot")
}

/// It starts from the snapshot, so it has no older blocks to give.
fn provider_from(bench: &Bench, snapshot: PathBuf) -> Node {
    let config = Config { snapshot: Some(snapshot), ..bench.config("p0") };
    bench.provider_with(0, config, rpc(&bench.base), bench.hooks())
}

fn everything() -> HistoryPolicy {
    HistoryPolicy { bytes: None, ..HistoryPolicy::default() }
}

fn archive(bench: &Bench) -> Node {
    let config = Config { history: everything(), ..bench.config("p0") };
    bench.provider_with(0, config, rpc(&bench.base), bench.hooks())
}

fn pin(bench: &Bench) -> Pin {
    Pin(bench.network.release.unwrap().hash)
}

fn expect_whole(bench: &Bench, node: &str, sound: &[u8]) {
    let copy = bench.folder.path().join(node).join(pin(bench).file_name());
    eventually(|| match std::fs::read(&copy) {
        Ok(bytes) if bytes == sound => Ok(()),
        _ => Err("the snapshot is not whole".into()),
    });
}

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

#[test]
fn a_node_reproduces_a_true_snapshot_in_the_background() {
    let mut bench = Bench::new(1);
    let snapshot = Some(pin_release(&mut bench, false));
    let _provider = archive(&bench);
    let node = Node::start(
        Config { snapshot, verify_release: true, ..bench.config("wary") },
        bench.hooks(),
    )
    .unwrap();
    let folder = bench.folder.path().join("wary");
    let verdict = folder.join(format!("audit-{}.verdict", pin(&bench)));
    let found = eventually(|| std::fs::read_to_string(&verdict).map_err(|error| error.to_string()));
    assert_eq!(found.lines().next().unwrap().parse(), Ok(pin(&bench)));
    assert!(!folder.join("audit").exists());
    bench.expect_current(&node);
}

#[test]
fn a_node_that_finds_its_snapshot_false_stops_and_will_not_start_on_it_again() {
    let mut bench = Bench::new(1);
    let snapshot = Some(pin_release(&mut bench, true));
    let _provider = archive(&bench);
    let config = Config { snapshot, ..bench.config("wary") };
    let node =
        Node::start(Config { verify_release: true, ..config.clone() }, bench.hooks()).unwrap();
    eventually(|| node.handle().is_stopping().then_some(()).ok_or("it is still running".into()));
    drop(node);
    assert!(matches!(Node::start(config, bench.hooks()), Err(Error::FalseRelease { .. })));
}

#[test]
fn a_node_that_found_its_snapshot_false_leaves_that_ledger_whatever_is_pinned_next() {
    let mut bench = Bench::new(1);
    let snapshot = Some(pin_release(&mut bench, true));
    let config = Config { snapshot, ..bench.config("wary") };
    // This provider has the same false entries, so it disputes nothing.
    let fellow = Config { snapshot: config.snapshot.clone(), ..bench.config("fellow") };
    let fellow = bench.provider_with(0, fellow, rpc(&bench.base), bench.hooks());
    let node = Node::start(config.clone(), bench.hooks()).unwrap();
    eventually(|| {
        status(&node).storage.snapshot.filter(|it| it.height == 100).ok_or("none".into())
    });
    drop((node, fellow));
    let provider = archive(&bench);
    let node = Node::start(Config { verify_release: true, ..config }, bench.hooks()).unwrap();
    eventually(|| node.handle().is_stopping().then_some(()).ok_or("it is still running".into()));
    drop(node);

    bench.network.release = None;
    let node = bench.node("wary");
    assert_eq!(status(&node).storage.resumed.unwrap().block, bench.network.genesis.block.into());
    bench.expect_current(&node);
    eventually(|| {
        status(&node).storage.snapshot.filter(|it| it.height == 100).ok_or("none".into())
    });
    drop((node, provider));
    assert_eq!(status(&bench.node("wary")).storage.resumed.unwrap().block.height, 100);
}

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

/// A folder that holds a true release with undo steps, and the file of its verdict.
fn audited_folder(bench: &mut Bench) -> (Release, PathBuf) {
    let shipped = pin_undoable_release(bench, false, &[1]);
    let folder = Folder::open(bench.config("wary").folder).unwrap();
    pin(bench).install(&shipped, &folder).unwrap();
    let release = Release::open(&folder, &pin(bench).file_name(), None).unwrap();
    (release, folder.path().join(format!("audit-{}.verdict", pin(bench))))
}

#[test]
fn the_verdict_of_a_release_that_knew_no_undo_steps_stops_no_node() {
    let mut bench = Bench::new(1);
    let (release, verdict) = audited_folder(&mut bench);
    std::fs::write(verdict, format!("{}\n", release.pin_with_steps(0))).unwrap();
    let _provider = archive(&bench);
    bench.expect_current(&bench.node("wary"));
}

#[test]
fn a_damaged_verdict_is_reached_anew() {
    let mut bench = Bench::new(1);
    let (_, verdict) = audited_folder(&mut bench);
    std::fs::write(&verdict, format!("{}\n{}\n", Pin([1; 32]), Pin([2; 32]))).unwrap();
    let (_provider, _node) = (archive(&bench), bench.node("wary"));
    eventually(|| {
        let text = std::fs::read_to_string(&verdict).unwrap();
        if text.starts_with(&pin(&bench).to_string()) { Ok(()) } else { Err(text) }
    });
}

#[test]
fn an_audit_goes_to_the_providers_of_the_newest_roster() {
    let mut bench = Bench::new(1);
    let snapshot = Some(pin_release(&mut bench, false));
    let config = Config { history: everything(), ..bench.config("p1") };
    let successor = bench.provider_with(1, config, rpc(&bench.base), bench.hooks());
    let wary = Node::start(Config { snapshot, ..bench.config("wary") }, bench.hooks()).unwrap();
    let roster = Roster { number: 2, providers: vec![listed(1)] };
    let signed = Signed::new(roster, &bench.network.id(), &maintainer()).unwrap();
    for node in [&successor, &wary] {
        assert_eq!(publish(node, &signed), 200);
    }
    bench.expect_current(&wary);
    drop(wary);

    let config = Config { verify_release: true, ..bench.config("wary") };
    let verdict = config.folder.join(format!("audit-{}.verdict", pin(&bench)));
    let _wary = Node::start(config, bench.hooks()).unwrap();
    eventually(|| std::fs::read(&verdict).map_err(|error| error.to_string()));
}

#[test]
fn a_node_confirms_no_balance_from_a_release_with_the_right_hash_and_wrong_entries() {
    let mut bench = Bench::new(1);
    // It has yet to hear of the release.
    let provider = archive(&bench);
    bench.expect_current(&provider);
    let snapshot = Some(pin_release(&mut bench, true));
    let node = Node::start(Config { snapshot, ..bench.config("trader") }, bench.hooks()).unwrap();
    let held = |node: &Node| {
        let is_settled = || node.handle().is_stopping() || node.handle().view().is_synced();
        eventually(|| is_settled().then_some(()).ok_or("it is not synced".into()));
        let (view, mut owners) = (node.handle().view(), BTreeSet::new());
        view.ledger.for_each_entry(|_, entry| _ = owners.insert(entry.owner)).ok()?;
        let balances = owners.iter().map(|owner| view.ledger.balance(owner).unwrap().0);
        view.is_synced().then(|| balances.collect::<Vec<_>>())
    };
    let truth = held(&provider).unwrap();
    assert!(held(&node).is_none_or(|shown| shown == truth));
    drop(node);
    let restart = Node::start(bench.config("trader"), bench.hooks());
    assert!(matches!(restart, Err(Error::FalseRelease { .. })), "a replay has settled it");
}

#[test]
#[should_panic(expected = "open bug outvoted-provider-misses-false-release")]
fn one_honest_provider_keeps_a_node_from_a_false_release_that_the_others_share() {
    let mut bench = Bench::new(3);
    let snapshot = Some(pin_release(&mut bench, true));
    let _honest = archive(&bench);
    let _others = [1, 2].map(|number| {
        let config = Config { snapshot: snapshot.clone(), ..bench.config(&format!("p{number}")) };
        bench.provider_with(number, config, rpc(&bench.base), bench.hooks())
    });
    let config = Config { snapshot, ..bench.config("trader") };
    let note = config.folder.join(format!("audit-{}.vouched", pin(&bench)));
    let node = Node::start(config, bench.hooks()).unwrap();
    let is_settled = || note.exists() || node.handle().is_stopping();
    eventually(|| is_settled().then_some(()).ok_or("it has not settled".into()));
    assert!(!note.exists(), "open bug outvoted-provider-misses-false-release");
}

/// Provider 0, synced on a forged release. One of its balances is wrong by design.
fn provider_with_other_entries(bench: &mut Bench) -> Node {
    let forged = pin_release(bench, true);
    let provider = provider_from(bench, forged);
    eventually(|| {
        let view = provider.handle().view();
        let is_current = view.is_synced() && view.block() == bench.tip();
        is_current.then_some(()).ok_or("it is not at the tip".into())
    });
    provider
}

#[test]
fn one_provider_with_other_entries_stops_no_node_that_hears_only_one_more() {
    let mut bench = Bench::new(3);
    let _odd = provider_with_other_entries(&mut bench);
    let snapshot = Some(pin_release(&mut bench, false));
    let config = Config { history: everything(), ..bench.config("p1") };
    let honest = bench.provider_with(1, config, rpc(&bench.base), bench.hooks());
    bench.expect_current(&honest);
    let config = Config { snapshot, ..bench.config("trader") };
    let verdict = config.folder.join(format!("audit-{}.verdict", pin(&bench)));
    let node = Node::start(config, bench.hooks()).unwrap();
    bench.expect_current(&node);
    assert!(verdict.exists(), "a replay has settled it");
}

#[test]
fn one_provider_with_other_entries_holds_back_no_node_that_the_others_vouch_for() {
    let mut bench = Bench::new(3);
    let _odd = provider_with_other_entries(&mut bench);
    let snapshot = Some(pin_release(&mut bench, false));
    let _others = [1, 2].map(|number| bench.provider(number));
    let config = Config { snapshot, ..bench.config("trader") };
    let note = config.folder.join(format!("audit-{}.vouched", pin(&bench)));
    let node = Node::start(config.clone(), bench.hooks()).unwrap();
    eventually(|| std::fs::read(&note).map_err(|error| error.to_string()));
    bench.expect_current(&node);
    assert!(!config.folder.join("audit").exists());
}

fn expect_own_snapshot(node: &Node) {
    eventually(|| status(node).storage.snapshot.filter(|it| it.height == 100).ok_or("none".into()));
}

/// A digest of the entries that the node confirms at the tip.
fn confirmed_entries(bench: &Bench, node: &Node) -> [u8; 32] {
    eventually(|| {
        let view = node.handle().view();
        let is_current = view.is_synced() && view.block() == bench.tip();
        is_current.then(|| view.ledger.digest().unwrap()).ok_or("it is not at the tip".into())
    })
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
fn a_node_whose_entries_are_in_doubt_gives_no_last_verified_figures() {
    let mut bench = Bench::new(1);
    let _provider = archive(&bench);
    let snapshot = Some(pin_release(&mut bench, true));
    let node = Node::start(Config { snapshot, ..bench.config("trader") }, bench.hooks()).unwrap();
    eventually(|| {
        let (status, body) = call(&node, &bench.balances_path(), &[]);
        assert!(status == 503 && body["last_verified"].is_null(), "{body}");
        (body["code"] == "ledger_mismatch").then_some(()).ok_or(body.to_string())
    });
}

/// Loses every call for a digest.
struct Unheard;

impl Tap for Unheard {
    fn handle(&mut self, machine: &mut Machine, now: Now, mut input: Input) {
        if let Input::Command(Command::Answer { body, .. }) = &mut input {
            body.take_if(|body| body.len() == 32);
        }
        machine.handle(now, input);
    }
}

#[test]
fn a_node_confirms_no_release_until_a_provider_has_given_a_digest() {
    let mut bench = Bench::new(1);
    let hooks = Hooks { tap: Box::new(Unheard), ..bench.hooks() };
    let _provider = bench.provider_with(0, bench.config("p0"), rpc(&bench.base), hooks);
    let snapshot = Some(pin_release(&mut bench, true));
    let node = Node::start(Config { snapshot, ..bench.config("trader") }, bench.hooks()).unwrap();
    eventually(|| {
        (node.handle().view().block() == bench.tip()).then_some(()).ok_or("behind".into())
    });
    std::thread::sleep(std::time::Duration::from_secs(3));
    assert!(!node.handle().view().is_synced());
}

#[test]
fn a_replay_that_one_liar_has_caused_ends_when_another_provider_is_heard() {
    let mut bench = Bench::new(3);
    // Nobody has the first blocks, so the replay can't end by itself.
    let start = |bench: &Bench, number: u8, snapshot: &PathBuf| {
        let config =
            Config { snapshot: Some(snapshot.clone()), ..bench.config(&format!("p{number}")) };
        let hooks = Hooks { tap: Box::new(Pruned(12)), ..bench.hooks() };
        let provider = bench.provider_with(number, config, rpc(&bench.base), hooks);
        confirmed_entries(bench, &provider);
        provider
    };
    let forged = pin_release(&mut bench, true);
    let _odd = start(&bench, 0, &forged);
    let snapshot = pin_release(&mut bench, false);
    let _first = start(&bench, 1, &snapshot);
    let config = Config { snapshot: Some(snapshot.clone()), ..bench.config("trader") };
    let node = Node::start(config, bench.hooks()).unwrap();
    let replay = bench.config("trader").folder.join("audit");
    eventually(|| replay.exists().then_some(()).ok_or("no replay yet".into()));
    let _second = start(&bench, 2, &snapshot);
    bench.expect_current(&node);
    eventually(|| (!replay.exists()).then_some(()).ok_or("it is still replaying".into()));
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

fn remove_files(bench: &Bench, node: &str, is_lost: impl Fn(&str) -> bool) {
    let files = std::fs::read_dir(bench.config(node).folder).unwrap().map(Result::unwrap);
    let lost = files.filter(|file| is_lost(&file.file_name().to_string_lossy()));
    lost.for_each(|file| std::fs::remove_file(file.path()).unwrap());
}

#[test]
fn a_node_confirms_no_entries_of_a_release_that_is_no_longer_pinned() {
    for is_file_lost in [false, true] {
        let mut bench = Bench::new(1);
        let odd = provider_with_other_entries(&mut bench);
        let node = bench.node("trader");
        confirmed_entries(&bench, &node);
        expect_own_whole_table(&bench, "trader");
        drop((node, odd));
        remove_files(&bench, "trader", |name| is_file_lost && name.starts_with("release-"));

        bench.network.release = None;
        let provider = bench.provider_with(0, bench.config("new"), rpc(&bench.base), bench.hooks());
        let truth = confirmed_entries(&bench, &provider);
        assert_eq!(confirmed_entries(&bench, &bench.node("trader")), truth, "{is_file_lost}");
    }
}

/// Mines until the node has merged the release into a table of its own.
fn expect_own_whole_table(bench: &Bench, node: &str) {
    eventually(|| {
        let mut files = std::fs::read_dir(bench.config(node).folder).unwrap().map(Result::unwrap);
        if files.any(|file| file.file_name().to_string_lossy().ends_with("-whole.table")) {
            return Ok(());
        }
        bench.mine(Order::extend(10, LOAD));
        Err("it has no whole table".into())
    });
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
    expect_own_whole_table(&bench, "p0");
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
    let node = bench.node("bare");
    eventually(|| (lies.load(Ordering::SeqCst) > 0).then_some(()).ok_or("no lie yet".into()));
    assert!(!node.handle().view().is_synced());

    pin(&bench).install(&shipped, &Folder::open(bench.config("relay").folder).unwrap()).unwrap();
    let _relay = bench.relay("relay");
    bench.expect_current(&node);
    expect_whole(&bench, "bare", &sound);
}

/// Loses the bundles up to this height, as if every full node were pruned.
struct Pruned(u32);

impl Tap for Pruned {
    fn handle(&mut self, machine: &mut Machine, now: Now, mut input: Input) {
        if let Input::Received { message, .. } = &mut input
            && let Message::Bundle { block, .. } = *message
            && block.height <= self.0
        {
            *message = Message::NotHeld { block };
        }
        machine.handle(now, input);
    }
}

/// Loses the first 12 bundles until it is told that they are back.
struct Regained(Arc<AtomicBool>);

impl Tap for Regained {
    fn handle(&mut self, machine: &mut Machine, now: Now, input: Input) {
        Pruned(if self.0.load(Ordering::Relaxed) { 0 } else { 12 }).handle(machine, now, input);
    }
}

#[test]
#[should_panic(expected = "open bug disputed-node-waits-for-dead-release")]
fn a_dispute_over_entries_ends_although_the_release_has_left_the_chain() {
    let mut bench = Bench::new(3);
    let odd = provider_with_other_entries(&mut bench);
    let snapshot = Some(pin_undoable_release(&mut bench, false, &[16, 12, 4]));
    // Without the first blocks, no replay can end the dispute before the fork.
    let is_regained = Arc::new(AtomicBool::new(false));
    let hooks = Hooks { tap: Box::new(Regained(is_regained.clone())), ..bench.hooks() };
    let config = Config { snapshot: snapshot.clone(), ..bench.config("p1") };
    let honest = bench.provider_with(1, config, rpc(&bench.base), hooks);
    bench.expect_current(&honest);
    let node = Node::start(Config { snapshot, ..bench.config("trader") }, bench.hooks()).unwrap();
    let is_disputed = || node.handle().view().reason == Reason::LedgerMismatch;
    eventually(|| is_disputed().then_some(()).ok_or("there is no dispute".into()));
    bench.stop(odd);

    bench.mine(Order::reorganise(bench.tip().height - 14, LOAD, 50));
    let has_followed = || node.handle().view().block() == bench.tip();
    eventually(|| has_followed().then_some(()).ok_or("it is on the old branch".into()));
    is_regained.store(true, Ordering::Relaxed);
    std::thread::sleep(Duration::from_secs(20));
    assert!(node.handle().view().is_synced(), "open bug disputed-node-waits-for-dead-release");
}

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

#[test]
fn a_replay_from_the_genesis_reproduces_true_undo_data_and_exposes_other_data() {
    for (undo_to, is_true) in [(1, true), (2, false)] {
        let mut bench = Bench::new(1);
        pin_undoable_release(&mut bench, false, &[undo_to]);
        let (_provider, folder) = (archive(&bench), bench.folder.path().join("audit"));
        let claim = (bench.network.release.unwrap().block, pin(&bench));
        let audit = Audit::start(&folder, &bench.network, claim, bench.hooks()).unwrap();
        let found = eventually(|| audit.outcome().ok_or("it is still replaying".into()));
        assert_eq!(found.unwrap() == pin(&bench), is_true);
    }
}

#[test]
#[should_panic(expected = "open bug tied-digests-force-a-replay")]
fn a_ledger_that_was_vouched_for_and_matches_the_next_release_needs_no_replay() {
    let mut bench = Bench::new(3);
    let odd = provider_with_other_entries(&mut bench);
    let snapshot = Some(pin_release(&mut bench, false));
    let config = Config { history: everything(), ..bench.config("p1") };
    let _honest = bench.provider_with(1, config, rpc(&bench.base), bench.hooks());
    let leaving = bench.provider(2);
    let config = Config { snapshot, run_proofs: false, ..bench.config("trader") };
    let note = config.folder.join(format!("audit-{}.vouched", pin(&bench)));
    let node = Node::start(config.clone(), bench.hooks()).unwrap();
    eventually(|| std::fs::read(&note).map_err(|error| error.to_string()));
    expect_own_snapshot(&node);
    drop((node, leaving));

    pin_release_at(&mut bench, RELEASE_HEIGHT + 10, false, &[]);
    let verdict = config.folder.join(format!("audit-{}.verdict", pin(&bench)));
    let config = Config { network: bench.network.clone().into(), ..config };
    bench.expect_current(&Node::start(config, bench.hooks()).unwrap());
    drop(odd);
    assert!(!verdict.exists(), "open bug tied-digests-force-a-replay");
}
