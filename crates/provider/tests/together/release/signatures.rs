//! Releases that not every provider has signed.

use std::path::PathBuf;

use kestrel_basechain::Order;
use kestrel_network::{Network, Roster, Signed};
use kestrel_node::{Config, Hooks, Node};

use super::forgery::Hashes;
use super::{
    Pruned, RELEASE_HEIGHT, archive, everything, expect_own_snapshot, pin, pin_forged, pin_release,
    pin_release_at, provider_from, remove_files, resumed_at,
};
use crate::bench::{Bench, LOAD, call, key, listed, maintainer, rpc, status};
use crate::roster::publish;

#[test]
fn one_honest_provider_keeps_everyone_from_a_false_release_that_the_others_have_signed() {
    for hashes in Hashes::BOTH {
        let mut bench = Bench::new(3);
        let snapshot = Some(pin_forged(&mut bench, hashes));
        bench.network.signatures.pop();
        let config = |name| Config { snapshot: snapshot.clone(), ..bench.config(name) };
        let newcomer = bench.provider_with(0, config("p0"), rpc(&bench.base), bench.hooks());
        let kept = Config { history: everything(), ..config("p2") };
        let honest = bench.provider_with(2, kept, rpc(&bench.base), bench.hooks());
        let node = Node::start(config("trader"), bench.hooks()).unwrap();
        for host in [&node, &newcomer, &honest] {
            bench.expect_current(host);
            assert_eq!(host.handle().view().ledger.origin(), None, "{hashes:?}");
            let status = status(host);
            assert_eq!(status.release, "unsigned");
            assert!(status.release_warning.unwrap().contains("has not been signed by p2,"));
        }
        let providers = call(&node, "/v1/providers", &[]).1["providers"].clone();
        assert!(providers.as_array().unwrap().iter().all(|it| it["standing"] != "blamed"));
    }
}

#[test]
fn a_node_starts_from_a_signed_release_with_no_word_from_any_provider() {
    let mut bench = Bench::new(2);
    let shipped = pin_release(&mut bench, false);
    let config = Config { snapshot: Some(shipped.clone()), ..bench.config("trader") };
    let node = Node::start(config, bench.hooks()).unwrap();
    let (code, body) = call(&node, &bench.balances_path(), &[]);
    assert_eq!((code, &body["last_verified"]["block"]["height"]), (503, &RELEASE_HEIGHT.into()));
    assert_eq!((status(&node).release, status(&node).release_warning), ("signed".into(), None));
    let _provider = provider_from(&bench, shipped);
    bench.expect_current(&node);
}

#[test]
fn one_provider_with_other_entries_makes_no_node_replay_the_history() {
    for hashes in Hashes::BOTH {
        let mut bench = Bench::new(2);
        let honest = bench.provider(1);
        bench.expect_current(&honest);
        let forged = pin_forged(&mut bench, hashes);
        let _odd = provider_from(&bench, forged);
        let snapshot = Some(pin_release(&mut bench, false));
        let node =
            Node::start(Config { snapshot, ..bench.config("trader") }, bench.hooks()).unwrap();
        bench.expect_current(&node);
        assert_eq!(node.handle().view().ledger.origin(), Some(pin(&bench)), "{hashes:?}");
        let files = std::fs::read_dir(bench.config("trader").folder).unwrap().map(Result::unwrap);
        let mut names = files.map(|file| file.file_name().into_string().unwrap());
        assert_eq!(names.find(|name| name.starts_with("audit")), None, "{hashes:?}");
    }
}

#[test]
fn a_ledger_from_a_signed_release_outlasts_a_network_file_whose_release_is_not() {
    let mut bench = Bench::new(1);
    let _provider = archive(&bench);
    let snapshot = Some(pin_release(&mut bench, false));
    let (config, signed) = (Config { snapshot, ..bench.config("trader") }, pin(&bench));
    expect_own_snapshot(&Node::start(config, bench.hooks()).unwrap());

    let edits: [fn(&mut Bench); 3] = [
        |bench| bench.network.roster.providers.push(listed(1)),
        |bench| {
            pin_release_at(bench, 110, true, &[]);
            bench.network.signatures.pop();
        },
        |bench| bench.network.release = None,
    ];
    for (edit, standing) in edits.into_iter().zip(["unsigned", "unsigned", "none"]) {
        edit(&mut bench);
        let snapshot = Some(bench.folder.path().join("release.snapshot"));
        let node =
            Node::start(Config { snapshot, ..bench.config("trader") }, bench.hooks()).unwrap();
        assert_eq!((resumed_at(&node), status(&node).release), (100, standing.into()));
        bench.expect_current(&node);
        assert_eq!(node.handle().view().ledger.origin(), Some(signed));
    }
}

#[test]
fn a_later_roster_needs_no_new_signatures() {
    let mut bench = Bench::new(1);
    let snapshot = Some(pin_release(&mut bench, false));
    let config = |name| Config { snapshot: snapshot.clone(), ..bench.config(name) };
    let successor = Config { provider_key: Some(key(1)), ..config("p1") };
    let successor = bench.provider_with(1, successor, rpc(&bench.base), bench.hooks());
    let node = Node::start(config("trader"), bench.hooks()).unwrap();
    let roster = Roster::new(2, vec![listed(1)]);
    let roster = Signed::new(roster, &bench.network.id(), &maintainer()).unwrap();
    assert_eq!([&successor, &node].map(|host| publish(host, &roster)), [200; 2]);
    bench.expect_current(&node);
    drop(node);

    bench.mine(Order::extend(1, LOAD));
    let node = bench.node("trader");
    bench.expect_current(&node);
    assert_eq!(status(&node).release, "signed");
    assert_eq!(node.handle().view().ledger.origin(), Some(pin(&bench)));
}

/// Leaves the trader's folder as a version that knew no signatures would have.
fn start_trader_before_signatures(bench: &Bench, snapshot: PathBuf) {
    let config = Config { snapshot: Some(snapshot), ..bench.config("trader") };
    expect_own_snapshot(&Node::start(config, bench.hooks()).unwrap());
    remove_files(bench, "trader", |name| name.starts_with("signed-"));
}

#[test]
fn a_trader_who_upgrades_only_the_program_keeps_the_ledger_once_its_release_is_signed() {
    let mut bench = Bench::new(1);
    let snapshot = pin_release(&mut bench, false);
    let provider = provider_from(&bench, snapshot.clone());
    start_trader_before_signatures(&bench, snapshot.clone());
    bench.stop(provider);

    let older = Network { signatures: Vec::new(), ..bench.network.clone() };
    let config = Config { network: older.into(), run_proofs: false, ..bench.config("trader") };
    // Neither the genesis nor the release would get it to the tip.
    let hooks = || Hooks { tap: Box::new(Pruned(100)), ..bench.hooks() };
    remove_files(&bench, "trader", |name| name.ends_with(".log") || name.ends_with(".run"));
    let start = || Node::start(config.clone(), hooks()).unwrap();
    drop(start());
    let node = start();
    assert_eq!(node.handle().view().block(), bench.network.genesis.block);
    assert_eq!(status(&node).release, "unsigned");

    let provider = provider_from(&bench, snapshot);
    bench.expect_current(&node);
    assert_eq!((status(&node).release, status(&node).release_warning), ("signed".into(), None));
    drop(node);
    bench.stop(provider);
    let node = start();
    assert_eq!((resumed_at(&node), status(&node).release), (100, "signed".into()));
}

#[test]
fn the_signatures_that_liars_supply_bring_back_no_ledger_from_a_false_release() {
    for hashes in Hashes::BOTH {
        let mut bench = Bench::new(2);
        let whole_roster = bench.network.roster.clone();
        bench.network.roster.providers.pop();
        let snapshot = pin_forged(&mut bench, hashes);
        // Its own roster has signed, so it passes that signature on.
        let _liar = provider_from(&bench, snapshot.clone());
        start_trader_before_signatures(&bench, snapshot);

        (bench.network.roster, bench.network.signatures) = (whole_roster, Vec::new());
        let kept = Config { history: everything(), ..bench.config("p1") };
        let _honest = bench.provider_with(1, kept, rpc(&bench.base), bench.hooks());
        let node = bench.node("trader");
        bench.expect_current(&node);
        assert_eq!(node.handle().view().ledger.origin(), None, "{hashes:?}");
        assert_eq!(status(&node).release, "unsigned");
        drop(node);

        let is_quarantined = |bench: &Bench| {
            let mut files = std::fs::read_dir(bench.config("trader").folder).unwrap();
            files.any(|file| file.unwrap().file_name().to_string_lossy().starts_with("unsigned-"))
        };
        assert!(is_quarantined(&bench));
        pin_release(&mut bench, false);
        drop(bench.node("trader"));
        assert!(!is_quarantined(&bench));
    }
}
