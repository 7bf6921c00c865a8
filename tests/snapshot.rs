//! `kestrel snapshot`, run as a maintainer would.
#![cfg(feature = "lab")]

mod programs;
#[path = "../crates/provider/tests/together/release/seals.rs"]
mod seals;

use std::path::Path;
use std::sync::Arc;

use kestrel_network::{Network, Provider, Roster, SigningKey};
use kestrel_protocol::{Job, PeerId};
use kestrel_store::{BundleLog, Folder, Limits, MemoryDisk, Options, Pin, Release, Store};
use kestrel_traffic::{History, Load, World};
use kestrel_worker::Worker;
use serde_json::Value;

fn history() -> History {
    History::new(1, 500, 1_800_000_000).then(700, Load::new(5, 5))
}

/// Leaves the files of a node that has applied `blocks` blocks, and returns its network.
fn node(folder: &Path, blocks: usize, limits: Limits, log_bytes: Option<u64>) -> Network {
    let history = history();
    let mut world = World::new(&history);
    let address: std::net::SocketAddr = ([127, 0, 0, 1], 1).into();
    let key = (&SigningKey::from_bytes(&[1; 32])).into();
    let provider = Provider { name: "unused".into(), key, addresses: vec![address.into()] };
    let roster = Roster { number: 1, providers: vec![provider] };
    let network = kestrel_basechain::network(&history, &mut world, roster);
    std::fs::create_dir_all(folder).unwrap();
    network.write(&folder.join("network.toml")).unwrap();
    apply_blocks(folder, &network, blocks, limits, log_bytes);
    network
}

/// Brings the folder's ledger up to `blocks` blocks after the genesis.
fn apply_blocks(
    folder: &Path,
    network: &Network,
    blocks: usize,
    limits: Limits,
    log_bytes: Option<u64>,
) {
    let disk = Arc::new(Folder::open(folder).unwrap());
    let store =
        Store::open(disk.clone(), Options { limits, ..kestrel_node::store_options(network) })
            .unwrap();
    let log = BundleLog::open(disk, log_bytes).unwrap();
    let mut worker = Worker::open(store, log, network.mark, &mut ()).unwrap().0;
    let held = worker.store().chain().height();
    for block in
        World::new(&history()).blocks().skip(2).take(blocks).filter(|it| it.id().height > held)
    {
        let parts = vec![block.bundle(network.mark).unwrap().wire()];
        worker
            .run(Job::CheckBundle { from: PeerId(0), block: block.chain.clone(), parts }, &mut ());
        worker.run(Job::Apply { block: block.chain }, &mut ());
        worker.run_tasks().unwrap();
    }
}

/// The JSON that the command prints, or its error.
fn snapshot(root: &Path, args: &str) -> Result<Value, String> {
    programs::kestrel(root, &format!("snapshot {args}"))
}

#[test]
fn two_unlike_nodes_build_the_same_bytes_and_verify_accepts_only_those() {
    let root = tempfile::tempdir().unwrap();
    let run = |args| snapshot(root.path(), args);
    let network = node(&root.path().join("a"), 420, Limits::default(), None);
    node(
        &root.path().join("b"),
        650,
        Limits { snapshot_blocks: 7, overlay_changes: 50, ..Limits::default() },
        None,
    );
    network.write(&root.path().join("network.toml")).unwrap();

    let built = run("build --data-dir a --pin-in network.toml").unwrap();
    assert_eq!(built["block"]["height"], 300);
    assert_eq!(run("build --data-dir b --height 300 --out other/b").unwrap(), built);
    let mut bytes = std::fs::read(root.path().join("release.snapshot")).unwrap();
    assert_eq!(std::fs::read(root.path().join("other/b")).unwrap(), bytes);
    assert_eq!(
        run("verify release.snapshot --network network.toml --data-dir none").unwrap(),
        built
    );

    let mut slipped = Network::read(&root.path().join("network.toml")).unwrap();
    slipped.release.as_mut().unwrap().block.height -= 100;
    slipped.write(&root.path().join("slipped.toml")).unwrap();
    let said = run("verify release.snapshot --network slipped.toml --data-dir none").unwrap_err();
    assert!(said.contains("misstates the snapshot"), "{said}");

    let mut undo = std::fs::read(root.path().join("release.snapshot.undo")).unwrap();
    assert_eq!(std::fs::read(root.path().join("other/b.undo")).unwrap(), undo);
    assert_eq!(built["undo_blocks"], 299);
    undo[5000] ^= 1;
    std::fs::write(root.path().join("other/b.undo"), undo).unwrap();
    let said = run("verify other/b --network network.toml --data-dir none").unwrap_err();
    assert!(said.contains("b.undo is damaged"), "{said}");

    let odd = run("build --data-dir a --height 257 --out odd").unwrap();
    assert_eq!(run("build --data-dir b --height 257 --out odd").unwrap(), odd);
    let refusal = |file: &str| {
        snapshot(root.path(), &format!("verify {file} --pin {}", built["pin"].as_str().unwrap()))
            .unwrap_err()
    };
    assert!(refusal("odd").contains("not the pinned"));
    assert!(refusal("network.toml").contains("not a Kestrel snapshot"));
    bytes[5000] ^= 1;
    std::fs::write(root.path().join("flipped"), bytes).unwrap();
    assert!(refusal("flipped").contains("fails its checksum"));
}

#[test]
fn verify_refuses_a_snapshot_that_matches_its_pin_and_contradicts_itself() {
    let root = tempfile::tempdir().unwrap();
    node(&root.path().join("a"), 220, Limits::default(), None);
    snapshot(root.path(), "build --data-dir a").unwrap();
    for flaw in seals::Flaw::ALL {
        let mut file = std::fs::read(root.path().join("release.snapshot")).unwrap();
        let pin = flaw.put_in(&mut file);
        std::fs::write(root.path().join("flawed"), file).unwrap();
        let said = snapshot(root.path(), &format!("verify flawed --pin {pin}")).unwrap_err();
        assert!(said.contains("the snapshot is false"), "{flaw:?}: {said}");
    }
}

#[test]
fn build_refuses_a_shallow_block_and_one_that_the_node_cannot_reach() {
    let root = tempfile::tempdir().unwrap();
    node(&root.path().join("a"), 650, Limits::default(), Some(500_000));
    let build =
        |height: u32| snapshot(root.path(), &format!("build --data-dir a --height {height}"));
    assert!(build(552).unwrap_err().contains("too shallow"));
    assert!(build(9999).unwrap_err().contains("too shallow"));
    assert!(build(33).unwrap_err().contains("no longer holds"));
    assert!(!root.path().join("release.snapshot").exists());
    let built = build(551).unwrap();
    assert_eq!(built["block"]["height"], 551);
    assert!(built["undo_blocks"].as_u64().unwrap() < 550, "it has no blocks that go so far");
}

#[test]
fn an_archive_builds_the_same_bytes_above_and_below_the_release_that_it_holds() {
    let root = tempfile::tempdir().unwrap();
    let (run, path) = (|args: &str| snapshot(root.path(), args), |name| root.path().join(name));
    node(&path("a"), 650, Limits::default(), None);
    let build = |height| run(&format!("build --data-dir a --out other --height {height}")).unwrap();
    let before = [250, 500].map(build);
    let pin =
        run("build --data-dir a --height 400 --pin-in a/network.toml").unwrap()["pin"].clone();
    let pin: kestrel_store::Pin = pin.as_str().unwrap().parse().unwrap();
    pin.install(&path("release.snapshot"), &Folder::open(path("a")).unwrap()).unwrap();
    assert_eq!([250, 500].map(build), before);
}

#[test]
fn a_node_builds_on_no_release_that_it_only_holds() {
    let root = tempfile::tempdir().unwrap();
    let (run, path) = (|args: &str| snapshot(root.path(), args), |name| root.path().join(name));
    // Its log no longer reaches the genesis, so the release would be its oldest start.
    let mut network = node(&path("a"), 650, Limits::default(), None);
    let oldest = std::fs::read_dir(path("a")).unwrap().map(|file| file.unwrap().path());
    std::fs::remove_file(oldest.filter(|it| it.extension() == Some("log".as_ref())).min().unwrap())
        .unwrap();
    let build = || run("build --data-dir a --height 530").unwrap();
    let truth = build();

    let options = kestrel_node::store_options(&network);
    let mut store = Store::open(Arc::new(MemoryDisk::new()), options).unwrap();
    for block in World::new(&history()).blocks().skip(2).take_while(|it| it.id().height <= 320) {
        let (height, bundle) = (block.id().height, block.bundle(network.mark).unwrap());
        let delta = store.read(|view| kestrel_ledger::apply(view, height, &bundle));
        let mut delta = delta.unwrap().unwrap();
        if height == 320 {
            delta.spent[0].1.amount.0 += 1;
        }
        store.commit(&block.chain, delta).unwrap();
    }
    let forged =
        Release::build(store.view(), &Folder::open(root.path()).unwrap(), "forged").unwrap();
    forged.pin().install(&path("forged"), &Folder::open(path("a")).unwrap()).unwrap();
    let (hash, bytes, block) = (forged.pin().0, forged.bytes(), forged.block());
    network.release = Some(kestrel_network::Release { hash, bytes, block });
    network.write(&path("a/network.toml")).unwrap();
    assert_eq!(build(), truth);
}

#[test]
fn build_refuses_a_ledger_whose_release_the_node_has_found_false() {
    let root = tempfile::tempdir().unwrap();
    let (run, path) = (|args| snapshot(root.path(), args), |name| root.path().join(name));
    node(&path("a"), 420, Limits::default(), None).write(&path("network.toml")).unwrap();
    run("build --data-dir a --pin-in network.toml").unwrap();
    let network = Network::read(&path("network.toml")).unwrap();
    let (pin, disk) = (Pin(network.release.unwrap().hash), Folder::open(path("b")).unwrap());
    pin.install(&path("release.snapshot"), &disk).unwrap();
    network.write(&path("b/network.toml")).unwrap();
    apply_blocks(&path("b"), &network, 520, Limits::default(), None);
    run("build --data-dir b --out sound").unwrap();

    let verdict = path("b").join(format!("audit-{pin}.verdict"));
    std::fs::write(verdict, format!("{}\n", Pin([1; 32]))).unwrap();
    let said = run("build --data-dir b --out copied").unwrap_err();
    assert!(said.contains("rests on a false release"), "{said}");
    assert!(!path("copied").exists());
}

#[test]
fn build_refuses_a_ledger_that_names_no_origin_until_it_has_left_a_false_release() {
    let root = tempfile::tempdir().unwrap();
    let (run, path) = (|args| snapshot(root.path(), args), |name: &str| root.path().join(name));
    node(&path("a"), 220, Limits::default(), None).write(&path("network.toml")).unwrap();
    run("build --data-dir a --pin-in network.toml").unwrap();
    let network = Network::read(&path("network.toml")).unwrap();
    let pin = Pin(network.release.unwrap().hash);
    pin.install(&path("release.snapshot"), &Folder::open(path("b")).unwrap()).unwrap();
    network.write(&path("b/network.toml")).unwrap();
    apply_blocks(&path("b"), &network, 700, Limits::default(), None);
    // The tables have absorbed the snapshot, and release 7457b59 would not have recorded its pin.
    for file in std::fs::read_dir(path("b")).unwrap().map(|it| it.unwrap().path()) {
        if file.extension() == Some("table".as_ref()) {
            let mut table = std::fs::read(&file).unwrap();
            seals::reseal(&mut table, &[(pin.0.into(), Pin::UNKNOWN.0.into())]);
            std::fs::write(file, table).unwrap();
        }
    }
    run("build --data-dir b --out sound").unwrap();

    std::fs::write(path(&format!("b/audit-{pin}.verdict")), format!("{}\n", Pin([1; 32]))).unwrap();
    let said = run("build --data-dir b --out copied").unwrap_err();
    assert!(said.contains("rests on a false release"), "{said}");
    std::fs::write(path(&format!("b/audit-{pin}.cleared")), "").unwrap();
    run("build --data-dir b --out sound").unwrap();
}

#[test]
fn build_replaces_only_a_snapshot_and_leaves_nothing_in_the_data_folder() {
    let root = tempfile::tempdir().unwrap();
    let (run, path) = (|args| snapshot(root.path(), args), |name| root.path().join(name));
    node(&path("a"), 220, Limits::default(), None);
    std::fs::write(path("maintainer.key"), "secret").unwrap();
    let refusal = run("build --data-dir a --out maintainer.key").unwrap_err();
    assert!(refusal.contains("is not a sound snapshot"), "{refusal}");
    assert_eq!(std::fs::read(path("maintainer.key")).unwrap(), b"secret");
    assert!(run("build --data-dir b").unwrap_err().contains("--data-dir"));

    // As a build leaves it if it is killed.
    std::fs::create_dir_all(path("a/snapshot-build/files/0")).unwrap();
    std::fs::write(path("a/snapshot-build/files/0/bundles-00000000.log"), "stale").unwrap();
    assert_eq!(run("build --data-dir a").unwrap(), run("build --data-dir a").unwrap());
    assert!(std::fs::read_dir(path("a")).unwrap().all(|file| file.unwrap().path().is_file()));
}
