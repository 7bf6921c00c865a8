//! Comparing a release's entries with the providers'.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use kestrel_basechain::Order;
use kestrel_ledger::{Delta, Tokens};
use kestrel_node::{Config, Error, Hooks, Node};
use kestrel_protocol::{Command, Input, Machine, NoTap, Now, Reason, Tap};

use super::{
    Deaf, Pruned, RELEASE_HEIGHT, Regained, archive, everything, expect_at_tip,
    expect_own_snapshot, expect_refusal, expect_vouched, pin, pin_edited, pin_forged_at,
    pin_release, pin_release_at, pin_undoable_release, provider_with_other_entries,
};
use crate::bench::{Bench, LOAD, call, eventually, rpc};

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
    let honest = archive(&bench);
    let others = [1, 2].map(|number| {
        let config = Config { snapshot: snapshot.clone(), ..bench.config(&format!("p{number}")) };
        let hooks = Hooks { tap: Box::new(Deaf), ..bench.hooks() };
        bench.provider_with(number, config, rpc(&bench.base), hooks)
    });
    others.iter().chain([&honest]).for_each(|provider| expect_at_tip(&bench, provider));
    let config = Config { snapshot, ..bench.config("trader") };
    let note = config.folder.join(format!("audit-{}.vouched", pin(&bench)));
    let node = Node::start(config, bench.hooks()).unwrap();
    let is_settled = || note.exists() || node.handle().is_stopping();
    eventually(|| is_settled().then_some(()).ok_or("it has not settled".into()));
    assert!(!note.exists(), "open bug outvoted-provider-misses-false-release");
}

#[test]
fn a_release_that_contradicts_itself_is_disputed_although_every_provider_shares_it() {
    let misreport_a_spend: fn(&mut Delta) = |delta| delta.spent[0].1.amount = Tokens(1);
    let keep_spent_tokens: fn(&mut Delta) = |delta| _ = delta.spent.pop();
    for flaw in [misreport_a_spend, keep_spent_tokens] {
        let mut bench = Bench::new(1);
        let snapshot = pin_edited(&mut bench, RELEASE_HEIGHT, &[], |height, delta| {
            if height == RELEASE_HEIGHT {
                flaw(delta);
            }
        });
        // Without the first blocks no replay ends, so the provider goes on giving its digest.
        let provider = provider_on(&bench, 0, &snapshot, Box::new(Pruned(12)));
        let config = Config { snapshot: Some(snapshot), ..bench.config("trader") };
        for node in [&Node::start(config, bench.hooks()).unwrap(), &provider] {
            eventually(|| {
                let view = node.handle().view();
                assert!(!view.is_synced());
                (view.reason == Reason::LedgerMismatch)
                    .then_some(())
                    .ok_or("there is no dispute".into())
            });
        }
    }
}

/// Waits until a new node beside an archive and an odd provider is current, and says whether it has replayed.
fn replays_in_a_tie() -> bool {
    let mut bench = Bench::new(3);
    let _odd = provider_with_other_entries(&mut bench);
    let snapshot = Some(pin_release(&mut bench, false));
    let config = Config { history: everything(), ..bench.config("p1") };
    // A node that got the honest digest before it heard the odd provider would confirm at once.
    let is_heard = Arc::new(AtomicBool::new(false));
    let hooks = Hooks { tap: Box::new(Unheard(is_heard.clone())), ..bench.hooks() };
    let honest = bench.provider_with(1, config, rpc(&bench.base), hooks);
    bench.expect_current(&honest);
    let config = Config { snapshot, ..bench.config("trader") };
    let verdict = config.folder.join(format!("audit-{}.verdict", pin(&bench)));
    let node = Node::start(config, bench.hooks()).unwrap();
    let is_disputed = || node.handle().view().reason == Reason::LedgerMismatch;
    eventually(|| is_disputed().then_some(()).ok_or("there is no dispute".into()));
    is_heard.store(true, Ordering::Relaxed);
    bench.expect_current(&node);
    verdict.exists()
}

#[test]
fn one_provider_with_other_entries_stops_no_node_that_hears_only_one_more() {
    assert!(replays_in_a_tie(), "a replay has settled it");
}

#[test]
#[should_panic(expected = "open bug tied-digests-force-a-replay")]
fn one_provider_with_other_entries_makes_no_node_replay_the_history() {
    assert!(!replays_in_a_tie(), "open bug tied-digests-force-a-replay");
}

#[test]
fn one_provider_with_other_entries_holds_back_no_node_that_the_others_vouch_for() {
    let mut bench = Bench::new(3);
    let _odd = provider_with_other_entries(&mut bench);
    let snapshot = Some(pin_release(&mut bench, false));
    let others = [1, 2].map(|number| bench.provider(number));
    others.iter().for_each(|provider| expect_at_tip(&bench, provider));
    let config = Config { snapshot, ..bench.config("trader") };
    let node = Node::start(config.clone(), bench.hooks()).unwrap();
    expect_vouched(&bench, "trader");
    bench.expect_current(&node);
    assert!(!config.folder.join("audit").exists());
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

/// Loses every call for a digest, until it is told that it is heard.
struct Unheard(Arc<AtomicBool>);

impl Tap for Unheard {
    fn handle(&mut self, machine: &mut Machine, now: Now, mut input: Input) {
        if let Input::Command(Command::Answer { body, .. }) = &mut input {
            body.take_if(|body| body.len() == 32 && !self.0.load(Ordering::Relaxed));
        }
        machine.handle(now, input);
    }
}

#[test]
fn a_node_confirms_no_release_until_a_provider_has_given_a_digest() {
    let mut bench = Bench::new(1);
    let hooks = Hooks { tap: Box::new(Unheard(Arc::default())), ..bench.hooks() };
    let _provider = bench.provider_with(0, bench.config("p0"), rpc(&bench.base), hooks);
    let snapshot = Some(pin_release(&mut bench, true));
    let node = Node::start(Config { snapshot, ..bench.config("trader") }, bench.hooks()).unwrap();
    expect_at_tip(&bench, &node);
    std::thread::sleep(std::time::Duration::from_secs(3));
    assert!(!node.handle().view().is_synced());
}

#[test]
fn a_replay_that_one_liar_has_caused_ends_when_another_provider_is_heard() {
    let mut bench = Bench::new(3);
    // Nobody has the first blocks, so the replay can't end by itself.
    let start = |bench: &Bench, number: u8, snapshot: &Path| {
        let provider = provider_on(bench, number, snapshot, Box::new(Pruned(12)));
        expect_at_tip(bench, &provider);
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
fn a_dispute_over_entries_ends_although_the_release_has_left_the_chain() {
    let mut bench = Bench::new(3);
    let odd = provider_with_other_entries(&mut bench);
    let snapshot = Some(pin_undoable_release(&mut bench, false, &[16, 12, 4]));
    // Without the first blocks, no replay can end the dispute before the fork.
    let is_regained = Arc::new(AtomicBool::new(false));
    let hooks = Hooks { tap: Box::new(Regained(is_regained.clone())), ..bench.hooks() };
    let config = Config { snapshot: snapshot.clone(), ..bench.config("p1") };
    let honest = bench.provider_with(1, config, rpc(&bench.base), hooks);
    expect_at_tip(&bench, &honest);
    let node = Node::start(Config { snapshot, ..bench.config("trader") }, bench.hooks()).unwrap();
    let is_disputed = || node.handle().view().reason == Reason::LedgerMismatch;
    eventually(|| is_disputed().then_some(()).ok_or("there is no dispute".into()));
    bench.stop(odd);

    bench.mine(Order::reorganise(bench.tip().height - 14, LOAD, 50));
    expect_at_tip(&bench, &node);
    is_regained.store(true, Ordering::Relaxed);
    bench.expect_current(&node);
}

#[test]
fn a_replay_exposes_false_entries_although_the_release_has_left_the_chain() {
    let mut bench = Bench::new(1);
    bench.mine(Order::reorganise(bench.tip().height - 14, LOAD, 50));
    let provider = archive(&bench);
    bench.expect_current(&provider);
    let snapshot = Some(pin_forged_at(&mut bench, RELEASE_HEIGHT, Some(10), &[16, 12]));
    let config = Config { snapshot, ..bench.config("trader") };
    // Without the first blocks, its own ledger can only undo the release.
    let hooks = Hooks { tap: Box::new(Pruned(12)), ..bench.hooks() };
    expect_refusal(&Node::start(config.clone(), hooks).unwrap());
    assert!(matches!(Node::start(config, bench.hooks()), Err(Error::FalseRelease { .. })));
}

#[test]
fn one_quick_digest_confirms_nothing_while_the_other_providers_could_outvote_it() {
    let mut bench = Bench::new(3);
    let is_heard = Arc::new(AtomicBool::new(false));
    let honest = [1, 2].map(|number| {
        let hooks = Hooks { tap: Box::new(Unheard(is_heard.clone())), ..bench.hooks() };
        bench.provider_with(number, bench.config(&format!("p{number}")), rpc(&bench.base), hooks)
    });
    honest.iter().for_each(|provider| bench.expect_current(provider));
    let _odd = provider_with_other_entries(&mut bench);
    let node = bench.node("trader");
    expect_at_tip(&bench, &node);
    std::thread::sleep(Duration::from_secs(3));
    assert!(!node.handle().view().is_synced());
    is_heard.store(true, Ordering::Relaxed);
    eventually(|| {
        let view = node.handle().view();
        assert!(!view.is_synced());
        (view.reason == Reason::LedgerMismatch).then_some(()).ok_or("there is no dispute".into())
    });
}

#[test]
fn a_provider_that_gives_no_digest_only_delays_a_node() {
    let mut bench = Bench::new(2);
    let hooks = Hooks { tap: Box::new(Unheard(Arc::default())), ..bench.hooks() };
    let _silent = bench.provider_with(1, bench.config("p1"), rpc(&bench.base), hooks);
    let _honest = archive(&bench);
    let snapshot = Some(pin_release(&mut bench, false));
    let node = Node::start(Config { snapshot, ..bench.config("trader") }, bench.hooks()).unwrap();
    bench.expect_current(&node);
}

/// Starts this provider from the snapshot.
fn provider_on(bench: &Bench, number: u8, snapshot: &Path, tap: Box<dyn Tap>) -> Node {
    let config = Config { snapshot: Some(snapshot.into()), ..bench.config(&format!("p{number}")) };
    bench.provider_with(number, config, rpc(&bench.base), Hooks { tap, ..bench.hooks() })
}

#[test]
fn a_provider_confirms_no_false_release_that_another_disputes() {
    let mut bench = Bench::new(2);
    let honest = archive(&bench);
    bench.expect_current(&honest);
    let forged = pin_release(&mut bench, true);
    expect_refusal(&provider_on(&bench, 1, &forged, Box::new(NoTap)));
}

#[test]
fn a_provider_that_all_have_vouched_for_still_heeds_a_later_archive() {
    let mut bench = Bench::new(2);
    let forged = pin_release(&mut bench, true);
    let [first, second] = [0, 1].map(|it| provider_on(&bench, it, &forged, Box::new(NoTap)));
    expect_vouched(&bench, "p1");
    bench.stop(second);
    bench.stop(first);

    let config = Config { history: everything(), ..bench.config("archive") };
    let honest = bench.provider_with(0, config, rpc(&bench.base), bench.hooks());
    bench.expect_current(&honest);
    let misled = provider_on(&bench, 1, &forged, Box::new(NoTap));
    eventually(|| misled.handle().is_stopping().then_some(()).ok_or("it is still running".into()));
    assert!(matches!(misled.stop(), Err(Error::FalseRelease { .. })));
}

#[test]
fn providers_that_share_a_false_release_learn_it_from_the_one_that_they_outvote() {
    let mut bench = Bench::new(3);
    let _honest = archive(&bench);
    let forged = pin_release(&mut bench, true);
    let _fellow = provider_on(&bench, 1, &forged, Box::new(Deaf));
    let misled = provider_on(&bench, 2, &forged, Box::new(NoTap));
    eventually(|| misled.handle().is_stopping().then_some(()).ok_or("it is still running".into()));
    assert!(bench.config("p2").folder.join(format!("audit-{}.verdict", pin(&bench))).exists());
}

#[test]
fn a_ledger_that_was_vouched_for_and_matches_the_next_release_needs_no_replay() {
    let mut bench = Bench::new(3);
    let odd = provider_with_other_entries(&mut bench);
    let snapshot = Some(pin_release(&mut bench, false));
    let config = Config { history: everything(), ..bench.config("p1") };
    let honest = bench.provider_with(1, config, rpc(&bench.base), bench.hooks());
    let leaving = bench.provider(2);
    [&honest, &leaving].into_iter().for_each(|provider| expect_at_tip(&bench, provider));
    let config = Config { snapshot, run_proofs: false, ..bench.config("trader") };
    let node = Node::start(config.clone(), bench.hooks()).unwrap();
    expect_vouched(&bench, "trader");
    expect_own_snapshot(&node);
    drop((node, leaving));

    pin_release_at(&mut bench, RELEASE_HEIGHT + 10, false, &[]);
    let verdict = config.folder.join(format!("audit-{}.verdict", pin(&bench)));
    let config = Config { network: bench.network.clone().into(), ..config };
    bench.expect_current(&Node::start(config, bench.hooks()).unwrap());
    drop(odd);
    assert!(!verdict.exists());
}
