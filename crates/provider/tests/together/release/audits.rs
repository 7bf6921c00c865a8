//! Reproducing a release from the genesis, and what a node does with the verdict.

use std::path::PathBuf;

use kestrel_network::{Roster, Signed};
use kestrel_node::{Audit, Config, Error, Node};
use kestrel_store::{Folder, Pin, Release};

use super::{
    RELEASE_HEIGHT, archive, everything, pin, pin_release, pin_release_at, pin_undoable_release,
};
use crate::bench::{Bench, eventually, key, listed, maintainer, rpc, status};
use crate::roster::publish;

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
fn a_wrong_block_in_the_network_file_does_not_make_a_true_snapshot_false() {
    let mut bench = Bench::new(1);
    let _provider = archive(&bench);
    pin_release_at(&mut bench, RELEASE_HEIGHT - 10, false, &[]);
    let earlier = bench.network.release.unwrap().block;
    let snapshot = Some(pin_release(&mut bench, false));
    let ledger_hash = bench.network.release_ledger_hash().unwrap();
    bench.network.release.as_mut().unwrap().block = earlier;
    bench.network.sign_release(ledger_hash, &key(0));
    let config = Config { snapshot, verify_release: true, ..bench.config("wary") };
    let verdict = config.folder.join(format!("audit-{}.verdict", pin(&bench)));
    let _node = Node::start(config, bench.hooks()).unwrap();
    let found = eventually(|| std::fs::read_to_string(&verdict).map_err(|error| error.to_string()));
    assert_eq!(found.lines().next().unwrap().parse(), Ok(pin(&bench)));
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
    assert!(matches!(node.stop(), Err(Error::FalseRelease { .. })));
    assert!(matches!(Node::start(config, bench.hooks()), Err(Error::FalseRelease { .. })));
}

#[test]
fn a_node_that_found_its_snapshot_false_leaves_that_ledger_whatever_is_pinned_next() {
    let mut bench = Bench::new(1);
    let snapshot = Some(pin_release(&mut bench, true));
    let config = Config { snapshot, ..bench.config("wary") };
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
fn nor_does_it_once_that_release_has_waited_for_its_signatures() {
    let mut bench = Bench::new(1);
    let (release, verdict) = audited_folder(&mut bench);
    std::fs::write(verdict, format!("{}\n", release.pin_with_steps(0))).unwrap();
    let signatures = std::mem::take(&mut bench.network.signatures);
    drop(bench.node("wary"));
    bench.network.signatures = signatures;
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
    let roster = Roster::new(2, vec![listed(1)]);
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
