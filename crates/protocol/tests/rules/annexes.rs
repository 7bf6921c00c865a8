//! What providers sign for wallets, and which of it a node keeps.

use kestrel_protocol::limits::ANNEX_TAKES;
use kestrel_protocol::{Annex, Callee, Command, Input};

use crate::bench::Bench;
use crate::provider::Provider;

fn annex(number: u8) -> Option<Annex> {
    Some(Annex { digest: [number; 16], fee_rate: None, index: None })
}

/// Gives the provider the annex of its block `a1`, `a2` and so on.
fn give_annex(provider: &mut Provider, height: u8) {
    let (block, annex) = (provider.blocks[&format!("a{height}")].id(), annex(height).unwrap());
    provider.give(Input::Command(Command::Annex { block, annex }));
}

#[test]
fn a_statement_waits_a_moment_for_its_annex_and_is_signed_again_if_that_comes_later() {
    let mut provider = Provider::new();
    give_annex(&mut provider, 1);
    provider.annexes.clear();
    provider.full_node_reaches("a2");
    provider.pass(ANNEX_TAKES / 2);
    give_annex(&mut provider, 2);
    assert_eq!(provider.annexes, [annex(2)]);

    provider.full_node_reaches("a3");
    provider.pass(ANNEX_TAKES);
    assert_eq!(provider.annexes, [annex(2), None]);
    give_annex(&mut provider, 3);
    assert_eq!(provider.annexes, [annex(2), None, annex(3)]);
}

#[test]
fn a_node_takes_one_annex_from_a_provider_for_each_better_block() {
    let mut bench = Bench::synced(3);
    for (tip, signed, kept) in [("a2", 1, 1), ("a2", 2, 1), ("a1", 3, 1), ("a3", 4, 4)] {
        bench.change(0..1, |script| (script.tip, script.annex) = (tip.into(), annex(signed)));
        let annexes = bench.machine.frontier().annexes;
        assert_eq!((annexes[0].map(|(_, annex)| annex), annexes[1]), (annex(kept), None));
    }
}

#[test]
fn a_node_follows_a_fee_rate_that_changes_between_blocks() {
    let mut bench = Bench::synced(3);
    for (signed, fee_rate) in [(1, Some(2_000)), (1, Some(20_000)), (2, None)] {
        let signed = Annex { digest: [signed; 16], fee_rate, index: None };
        bench.change(0..1, |script| (script.tip, script.annex) = ("a2".into(), Some(signed)));
        let kept = bench.machine.frontier().annexes[0].map(|(_, annex)| annex);
        assert_eq!(kept, Some(Annex { digest: [1; 16], fee_rate, index: None }));
    }
}

#[test]
fn peers_that_have_announced_the_target_are_asked_for_its_filters_first() {
    for provider in 0..3 {
        let mut bench = Bench::synced(3);
        bench.reach(provider..provider + 1, "a2");
        bench.announce(provider, "a2");
        assert_eq!(bench.machine.frontier().sources[0], Callee::Provider(provider));
    }
}

#[test]
fn a_provider_that_has_long_been_far_behind_stays_stuck_through_a_reorganisation() {
    let mut bench = Bench::synced(5);
    bench.fork("b", "a1", 6);
    bench.reach(1..5, "a6");
    assert_eq!(bench.stuck_at(), [None; 5]);
    bench.wait(20);
    // Provider 1 is only a moment late with the new branch.
    bench.reach(2..5, "b7");
    assert_eq!(bench.shows(), Ok("b7"));
    assert_eq!(bench.stuck_at(), [Some(1), None, None, None, None]);
}

#[test]
fn a_provider_that_is_too_far_behind_to_be_placed_is_stuck() {
    let mut bench = Bench::synced(3);
    bench.fork("b", "a1", 4_500);
    bench.reach(1..3, "b4501");
    bench.wait(60);
    assert_eq!(bench.shows(), Ok("b4501"));
    assert_eq!(bench.stuck_at(), [Some(1), None, None]);
    bench.resume();
    bench.wait(60);
    assert_eq!(bench.stuck_at(), [Some(1), None, None]);
}

#[test]
fn a_provider_whose_ledger_has_long_trailed_its_full_node_is_stuck_until_it_signs_a_hash() {
    let mut bench = Bench::synced(3);
    for _ in 0..2 {
        bench.change(0..1, |script| script.replaying = true);
        bench.reach(0..3, "a2");
        bench.wait(1);
        assert_eq!(bench.stuck_at(), [None; 3]);
        bench.wait(60);
        assert_eq!(bench.stuck_at(), [Some(2), None, None]);
        bench.change(0..1, |script| script.replaying = false);
        bench.wait(15);
        assert_eq!(bench.stuck_at(), [None; 3]);
    }
}

#[test]
fn a_frozen_provider_whose_dissent_is_overruled_is_stuck() {
    let mut bench = Bench::synced(3);
    bench.change(0..1, |script| script.dissent = Some("a2".into()));
    bench.reach(1..3, "a5");
    bench.wait(130);
    assert_eq!(bench.shows(), Ok("a5"));
    let stuck_at = bench.stuck_at()[0];
    assert_eq!(stuck_at, Some(1));
}
