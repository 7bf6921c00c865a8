//! What providers sign for wallets, and which of it a node keeps.

use kestrel_chain::BlockId;
use kestrel_index::Root;
use kestrel_protocol::limits::{ANNEX_TAKES, KEPT_ROOTS};
use kestrel_protocol::{Annex, Callee, Command, Input, Message};

use crate::bench::Bench;
use crate::provider::Provider;

fn root(block: BlockId, hash: u8) -> Root {
    Root { first: 0, block, hash: [hash; 32] }
}

fn give_annex(provider: &mut Provider, tip: &str) {
    let block = provider.blocks[tip].id();
    let annex = Annex::new(None, Some(root(block, 0)), false);
    provider.give(Input::Command(Command::Annex { block, annex }));
}

#[test]
fn a_statement_waits_a_moment_for_its_annex_and_is_signed_again_if_that_comes_later() {
    let mut provider = Provider::new();
    give_annex(&mut provider, "a1");
    provider.annexes.clear();
    provider.full_node_reaches("a2");
    provider.pass(ANNEX_TAKES / 2);
    give_annex(&mut provider, "a2");
    assert_eq!(provider.annexes.len(), 1);
    provider.full_node_reaches("a3");
    provider.pass(ANNEX_TAKES);
    assert_eq!(provider.annexes.len(), 2);
    give_annex(&mut provider, "a3");

    let [a2, a3] = ["a2", "a3"].map(|name| provider.blocks[name].id());
    let signed = provider.annexes.iter().flatten().zip([a2, a3, a3]);
    let roots = Vec::from_iter(signed.clone().filter_map(|(annex, tip)| annex.root(tip)));
    assert_eq!(roots, [a2, a2, a3].map(|block| root(block, 0)));
    // The root of the claim's own block does not name that again.
    let bytes = signed.map(|(annex, _)| postcard::to_stdvec(annex).unwrap().len());
    assert_eq!(Vec::from_iter(bytes), [39, 73, 39]);
}

impl Bench {
    fn sign_root(&mut self, provider: u8, hash: u8, fee_rate: Option<u64>) {
        let annex = Annex::new(fee_rate, Some(root(self.block("a1").id(), hash)), false);
        self.change(provider..provider + 1, |script| script.annex = Some(annex));
    }

    fn held_roots(&self, provider: usize) -> Vec<u8> {
        self.machine.frontier().annexes[provider].roots.iter().map(|it| it.root.hash[0]).collect()
    }
}

#[test]
fn a_node_keeps_each_providers_last_few_roots_newest_first() {
    let mut bench = Bench::synced(3);
    [1, 2, 2, 3, 1].into_iter().for_each(|hash| bench.sign_root(0, hash, None));
    bench.change(0..1, |script| script.annex = Some(Annex::new(None, None, false)));
    let far = root(BlockId { height: 1_000_000_000, ..bench.block("a1").id() }, 4);
    bench.change(0..1, |script| script.annex = Some(Annex::new(None, Some(far), false)));
    assert_eq!([bench.held_roots(0), bench.held_roots(1)], [vec![1, 3, 2], vec![]]);
    (10..100).for_each(|hash| bench.sign_root(0, hash, None));
    assert_eq!(bench.held_roots(0), Vec::from_iter((0..100).rev().take(KEPT_ROOTS)));
}

#[test]
fn the_way_to_a_root_is_the_peer_that_first_brought_it_whoever_signed_it() {
    let mut bench = Bench::synced(3);
    bench.providers[0].annex = Some(Annex::new(None, Some(root(bench.block("a1").id(), 1)), false));
    let statement = bench.sign(0, None);
    bench.relay(2, Message::Statements(vec![statement.into()]));
    bench.sign_root(1, 1, None);
    bench.sign_root(2, 2, None);
    bench.sign_root(0, 3, None);
    let annexes = bench.machine.frontier().annexes;
    let via = |provider: usize, place: usize| annexes[provider].roots[place].via.unwrap();
    assert_eq!([via(0, 1), via(1, 0)], [via(2, 0); 2]);
    assert_ne!(via(0, 0), via(2, 0));
}

#[test]
fn a_node_follows_a_fee_rate_that_changes_between_blocks() {
    let mut bench = Bench::synced(3);
    for fee_rate in [Some(2_000), Some(20_000), None] {
        bench.sign_root(0, 1, fee_rate);
        assert_eq!(bench.machine.frontier().annexes[0].fee_rate, fee_rate);
    }
}

#[test]
fn peers_that_have_announced_the_target_are_asked_for_its_table_first() {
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
