//! `kestrel snapshot`, run as a maintainer would.
#![cfg(feature = "lab")]

mod programs;
#[path = "../crates/provider/tests/together/release/seals.rs"]
mod seals;

use std::path::Path;
use std::sync::Arc;

use kestrel_chain::OutPoint;
use kestrel_ledger::Entry;
use kestrel_network::{Network, Provider, Roster, SigningKey, write_key};
use kestrel_protocol::{Job, PeerId};
use kestrel_store::{BundleLog, Disk, Folder, Limits, MemoryDisk, Options, Pin, Release, Store};
use kestrel_traffic::{History, Load, World};
use kestrel_worker::Worker;
use serde_json::Value;

const PROVIDERS: [&str; 3] = ["ann", "ben", "cat"];

fn key(provider: &str) -> SigningKey {
    SigningKey::from_bytes(&[provider.as_bytes()[0]; 32])
}

fn history() -> History {
    History::new(1, 500, 1_800_000_000).then(700, Load::new(5, 5))
}

/// Leaves the files of a node that has applied `blocks` blocks, and returns its network.
fn node(folder: &Path, blocks: usize, limits: Limits, log_bytes: Option<u64>) -> Network {
    let history = history();
    let mut world = World::new(&history);
    let address: std::net::SocketAddr = ([127, 0, 0, 1], 1).into();
    let listed = |name: &str| Provider {
        name: name.into(),
        key: (&key(name)).into(),
        addresses: vec![address.into()],
    };
    let roster = Roster::new(1, PROVIDERS.map(listed).into());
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

    let forged = forge(&mut network, &path("forged"), false);
    forged.install(&path("forged"), &Folder::open(path("a")).unwrap()).unwrap();
    network.write(&path("a/network.toml")).unwrap();
    assert_eq!(build(), truth);
}

/// Pins a release at block 300 in which an entry has the wrong owner.
fn forge(network: &mut Network, file: &Path, has_true_hash: bool) -> Pin {
    let options = kestrel_node::store_options(network);
    let mut store = Store::open(Arc::new(MemoryDisk::new()), options).unwrap();
    let mut true_hash = store.ledger_hash();
    for block in World::new(&history()).blocks().skip(2).take_while(|it| it.id().height <= 300) {
        let (height, bundle) = (block.id().height, block.bundle(network.mark).unwrap());
        let delta = store.read(|view| kestrel_ledger::apply(view, height, &bundle));
        let mut delta = delta.unwrap().unwrap();
        true_hash = true_hash.next(block.id(), &delta);
        if height == 300 {
            let (outpoint, entry) = network.genesis.entries().find(|it| it.0.vout == 1).unwrap();
            let stolen = Entry { owner: delta.created[0].1.owner, ..entry };
            delta.spent.push((outpoint, entry));
            delta.created.push((OutPoint { vout: u32::MAX, ..outpoint }, stolen));
        }
        store.commit(&block.chain, delta).unwrap();
    }
    let disk = MemoryDisk::new();
    let forged = Release::build(store.view(), &disk, "forged").unwrap();
    let mut bytes = disk.map("forged").unwrap().to_vec();
    let swap = has_true_hash.then(|| (store.ledger_hash().0.into(), true_hash.0.into()));
    let pin = seals::reseal(&mut bytes, swap.as_slice());
    std::fs::write(file, bytes).unwrap();
    network.pin(kestrel_network::Release {
        hash: pin.0,
        bytes: forged.bytes(),
        block: forged.block(),
    });
    pin
}

fn sign_blindly(network: &mut Network, file: &Path) {
    let release = Release::from_bytes("", std::fs::read(file).unwrap().into(), None).unwrap();
    PROVIDERS.into_iter().for_each(|it| network.sign_release(release.ledger_hash(), &key(it)));
}

/// Leaves the files of a node that has started from the release in `file`.
fn node_from(folder: &Path, network: &Network, file: &Path, blocks: usize) {
    Pin(network.release.unwrap().hash).install(file, &Folder::open(folder).unwrap()).unwrap();
    network.write(&folder.join("network.toml")).unwrap();
    apply_blocks(folder, network, blocks, Limits::default(), None);
}

/// Whether the command succeeded, and all that it printed.
fn said(root: &Path, line: &str) -> (bool, String) {
    let output = programs::command(root, line).output().unwrap();
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

fn attest(root: &Path, provider: &str) -> (bool, String) {
    let _ = write_key(&root.join(provider).join("provider.key"), &key(provider));
    said(root, &format!("provider attest network.toml --data-dir {provider}"))
}

#[test]
fn gather_takes_mailed_signatures_and_names_whoever_is_missing() {
    let root = tempfile::tempdir().unwrap();
    let (root, path) = (root.path(), |name| root.path().join(name));
    for (provider, blocks) in PROVIDERS.into_iter().zip([420, 450, 650]) {
        node(&path(provider), blocks, Limits::default(), None)
            .write(&path("network.toml"))
            .unwrap();
    }
    write_key(&path("ann/provider.key"), &key("ann")).unwrap();
    // The others could make more undo steps than these.
    let built = snapshot(root, "build --data-dir ann --undo-blocks 150 --pin-in network.toml");
    assert_eq!(built.unwrap()["undo_blocks"], 100);
    let gather = |what: &str| said(root, &format!("snapshot gather --network network.toml {what}"));
    let is_signed = || Network::read(&path("network.toml")).unwrap().signed_release().is_some();
    let (is_done, text) = gather("--json");
    assert!(!is_done && text.contains("signed by ben, cat\n"), "{text}");

    let [ben, cat] = ["ben", "cat"].map(|provider| attest(root, provider));
    assert!(ben.0 && cat.0, "{ben:?} {cat:?}");
    let quoted = ben.1.as_bytes().chunks(60).flat_map(|line| [b"> ", line, b"\r\n"].concat());
    std::fs::write(path("mail.txt"), Vec::from_iter(quoted)).unwrap();
    let pasted = cat.1.lines().find(|line| line.starts_with("kestrelsig")).unwrap();
    let (is_done, text) = gather(&format!("mail.txt {}", &pasted[..200]));
    assert!(text.contains("cut short") && text.contains("cat  missing"), "{text}");
    assert!(!is_done && !is_signed());
    assert!(gather(pasted).0 && is_signed());

    snapshot(root, "revoke --network network.toml").unwrap();
    assert!(!is_signed());
    snapshot(root, "build --data-dir ann --height 200").unwrap();
    let files =
        || ["release.snapshot", "release.snapshot.undo"].map(|it| std::fs::read(path(it)).unwrap());
    let correction = files();
    let again = snapshot(root, "build --data-dir ann --undo-blocks 150 --pin-in network.toml");
    assert!(again.unwrap_err().contains("the very snapshot that network.toml revokes"));
    assert!(files() == correction);
}

#[test]
fn gather_drops_the_signature_of_a_provider_that_has_signed_a_rival_since() {
    let root = tempfile::tempdir().unwrap();
    let (root, file) = (root.path(), root.path().join("network.toml"));
    node(&root.join("a"), 420, Limits::default(), None).write(&file).unwrap();
    let built = snapshot(root, "build --data-dir a --pin-in network.toml").unwrap();
    let ledger_hash = serde_json::from_value(built["ledger_hash"].clone()).unwrap();
    snapshot(root, &format!("revoke --network network.toml --pin {} --unlisted", Pin([2; 32])))
        .unwrap();
    let network = Network::read(&file).unwrap();
    let pinned = network.release.unwrap();
    let sign = |name, block, pin| {
        kestrel_network::Attestation::new(&network.id(), block, pin, ledger_hash, &key(name))
            .to_string()
    };
    let gather = |what: &str| said(root, &format!("snapshot gather --network network.toml {what}"));
    let agreeing = PROVIDERS.map(|name| sign(name, pinned.block, pinned.hash)).join(" ");
    assert!(gather(&agreeing).0);
    // Replies quote earlier mails.
    assert!(gather(&sign("ann", network.genesis.block, [1; 32])).0);
    assert!(gather(&sign("ann", pinned.block, [2; 32])).0);

    let (is_done, text) = gather(&format!("{} {agreeing}", sign("ann", pinned.block, [1; 32])));
    assert!(!is_done && text.contains("ann  differs"), "{text}");
    assert!(!gather("").0);

    let (is_done, text) = gather(&agreeing);
    assert!(!is_done && text.contains("ann  differs"), "a quoted mail has undone it: {text}");
    std::fs::remove_file(root.join("network.toml.objections")).unwrap();
    assert!(gather(&agreeing).0);

    snapshot(root, "build --data-dir a --pin-in network.toml --undo-blocks 0").unwrap();
    let again = Network::read(&file).unwrap().release.unwrap();
    assert!(again.block == pinned.block && again.hash != pinned.hash);
    assert!(!gather(&agreeing).0);
    let anew = PROVIDERS.map(|name| sign(name, again.block, again.hash)).join(" ");
    assert!(gather(&format!("{anew} {agreeing}")).0);
}

#[test]
fn revoke_refuses_a_mistyped_pin_and_says_which_release_stays_pinned() {
    let root = tempfile::tempdir().unwrap();
    let (root, path) = (root.path(), |name| root.path().join(name));
    let mut network = node(&path("a"), 0, Limits::default(), None);
    let pinned = forge(&mut network, &path("forged"), true);
    network.write(&path("network.toml")).unwrap();
    let revoke =
        |pin: Pin| snapshot(root, &format!("revoke --network network.toml --pin {pin} --unlisted"));

    let mut mistyped = pinned;
    mistyped.0[7] ^= 1;
    assert!(revoke(mistyped).unwrap_err().contains("nothing was revoked"));
    assert_eq!(Network::read(&path("network.toml")).unwrap(), network);
    assert_eq!(revoke(Pin([1; 32])).unwrap()["still_pinned"], pinned.to_string());
    assert_eq!(revoke(pinned).unwrap()["still_pinned"], Value::Null);
}

#[test]
fn a_build_leaves_a_snapshot_with_a_like_name_alone() {
    let root = tempfile::tempdir().unwrap();
    node(&root.path().join("a"), 420, Limits::default(), None);
    for name in ["release.snapshot.new", "release.snapshot"] {
        snapshot(root.path(), &format!("build --data-dir a --out {name}")).unwrap();
    }
    assert!(root.path().join("release.snapshot.new").exists());
}

#[cfg(unix)]
#[test]
fn a_pin_goes_through_a_link_and_spares_the_maintainers_draft() {
    let root = tempfile::tempdir().unwrap();
    let path = |name| root.path().join(name);
    node(&path("a"), 420, Limits::default(), None);
    for name in ["network.toml", "network.toml.draft", "link.toml.draft"] {
        std::fs::copy(path("a/network.toml"), path(name)).unwrap();
    }
    std::os::unix::fs::symlink("network.toml", path("link.toml")).unwrap();
    snapshot(root.path(), "build --data-dir a --pin-in link.toml").unwrap();
    assert!(path("network.toml.draft").exists() && path("link.toml.draft").exists());
    let mut network = Network::read(&path("network.toml")).unwrap();
    assert!(network.release.take().is_some());
    network.write(&path("link.toml")).unwrap();
    assert_eq!(Network::read(&path("network.toml")).unwrap().release, None);
}

#[test]
fn revoke_takes_an_earlier_pin_only_as_it_was_pinned() {
    let root = tempfile::tempdir().unwrap();
    let (root, file) = (root.path(), root.path().join("network.toml"));
    node(&root.join("a"), 520, Limits::default(), None).write(&file).unwrap();
    let build = |height| {
        let line = format!("build --data-dir a --pin-in network.toml --height {height}");
        snapshot(root, &line).unwrap()["pin"].as_str().unwrap().parse::<Pin>().unwrap()
    };
    let [earlier, _] = [300, 400].map(build);
    let revoke = |pin: Pin| snapshot(root, &format!("revoke --network network.toml --pin {pin}"));
    let mut mistyped = earlier;
    mistyped.0[31] ^= 1;
    for pin in [mistyped, Pin([1; 32])] {
        assert!(revoke(pin).unwrap_err().contains("nothing was revoked"));
    }
    revoke(earlier).unwrap();
    assert_eq!(Network::read(&file).unwrap().revoked, [kestrel_network::Revoked(earlier.0)]);
}

#[cfg(target_os = "linux")]
#[test]
fn a_build_that_cannot_write_its_pin_leaves_the_earlier_snapshot() {
    let root = tempfile::tempdir().unwrap();
    let (root, file) = (root.path(), root.path().join("network.toml"));
    node(&root.join("a"), 520, Limits::default(), None).write(&file).unwrap();
    snapshot(root, "build --data-dir a --pin-in network.toml --height 300").unwrap();
    // Anyone can read the file by this name, and nobody can make a file beside it.
    let open = std::fs::File::open(&file).unwrap();
    let name =
        format!("/proc/{}/fd/{}", std::process::id(), std::os::fd::AsRawFd::as_raw_fd(&open));
    let line = format!("build --data-dir a --pin-in {name} --height 400");
    assert!(snapshot(root, &line).unwrap_err().contains("cannot write"));
    snapshot(root, "verify release.snapshot --network network.toml").unwrap();
}

#[test]
fn no_provider_signs_a_false_release_even_if_it_started_from_that() {
    for has_true_hash in [true, false] {
        let root = tempfile::tempdir().unwrap();
        let (root, path) = (root.path(), |name| root.path().join(name));
        let mut network = node(&path("ann"), 420, Limits::default(), None);
        let truth = snapshot(root, "build --data-dir ann").unwrap();
        forge(&mut network, &path("forged"), has_true_hash);
        network.write(&path("network.toml")).unwrap();
        let forged = snapshot(root, "verify forged --network network.toml").unwrap();
        assert_eq!(forged["ledger_hash"] == truth["ledger_hash"], has_true_hash);

        let (is_same, mail) = attest(root, "ann");
        assert!(!is_same && mail.contains("the release differs"), "{mail}");
        std::fs::write(path("mail.txt"), mail).unwrap();
        let (is_done, text) = said(root, "snapshot gather --network network.toml mail.txt");
        let differs = format!("ann  differs: it signed {}", truth["pin"].as_str().unwrap());
        assert!(!is_done && text.contains(&differs), "{text}");
        assert_eq!(Network::read(&path("network.toml")).unwrap(), network);

        node_from(&path("ben"), &network, &path("forged"), 420);
        let (is_same, text) = attest(root, "ben");
        assert!(!is_same && text.contains("is unsigned") && !text.contains("kestrelsig"), "{text}");
    }
}

#[test]
fn build_refuses_a_ledger_whose_release_is_revoked_or_was_found_false() {
    let root = tempfile::tempdir().unwrap();
    let (run, path) = (|args| snapshot(root.path(), args), |name| root.path().join(name));
    let mut network = node(&path("a"), 0, Limits::default(), None);
    let pin = forge(&mut network, &path("forged"), true);
    sign_blindly(&mut network, &path("forged"));
    node_from(&path("b"), &network, &path("forged"), 520);
    run("build --data-dir b --out trusted").unwrap();

    network.revoke(pin.0);
    network.write(&path("next.toml")).unwrap();
    let revoked = run("build --data-dir b --out copied --pin-in next.toml").unwrap_err();
    let verdict = path("b").join(format!("audit-{pin}.verdict"));
    std::fs::write(verdict, format!("{}\n", Pin([1; 32]))).unwrap();
    for said in [revoked, run("build --data-dir b --out copied").unwrap_err()] {
        assert!(said.contains("unsigned, revoked or false"), "{said}");
    }
    assert!(!path("copied").exists());
}

#[test]
fn build_refuses_a_ledger_that_names_no_origin_unless_there_has_been_no_release() {
    let root = tempfile::tempdir().unwrap();
    let (run, path) = (|args| snapshot(root.path(), args), |name: &str| root.path().join(name));
    let plain = node(&path("a"), 220, Limits::default(), None);
    plain.write(&path("network.toml")).unwrap();
    run("build --data-dir a --pin-in network.toml").unwrap();
    let mut network = Network::read(&path("network.toml")).unwrap();
    sign_blindly(&mut network, &path("release.snapshot"));
    node_from(&path("b"), &network, &path("release.snapshot"), 700);
    // The tables have absorbed the snapshot, and release 7457b59 would not have recorded its pin.
    let pin = Pin(network.release.unwrap().hash);
    for file in std::fs::read_dir(path("b")).unwrap().map(|it| it.unwrap().path()) {
        if file.extension() == Some("table".as_ref()) {
            let mut table = std::fs::read(&file).unwrap();
            seals::reseal(&mut table, &[(pin.0.into(), Pin::UNKNOWN.0.into())]);
            std::fs::write(file, table).unwrap();
        }
    }
    std::fs::remove_file(path("b").join(pin.file_name())).unwrap();
    let said = run("build --data-dir b --out copied").unwrap_err();
    assert!(said.contains("unsigned, revoked or false"), "{said}");
    // Now it is as release 5b2e521 leaves a ledger that it has replayed from the genesis.
    plain.write(&path("b/network.toml")).unwrap();
    plain.write(&path("first.toml")).unwrap();
    write_key(&path("b/provider.key"), &key("ben")).unwrap();
    run("build --data-dir b --out sound --pin-in first.toml").unwrap();
    assert_eq!(Network::read(&path("first.toml")).unwrap().signatures, []);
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
