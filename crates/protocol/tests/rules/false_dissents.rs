//! What a provider's earlier dissents do to its next one.

use std::ops::Range;
use std::sync::Arc;

use kestrel_protocol::Ground::{Lacking, Rejected};
use kestrel_protocol::{Command, Ground, Input, Message, Presence, Reason, Statement};

use crate::bench::Bench;
use crate::provider::{MEMBER, Provider};
use crate::world::{NETWORK, key};

/// The first `count` providers stay at the parent of this block, and dissent. The others sign it.
fn dissent_from(bench: &mut Bench, count: u8, block: &str, ground: Ground) {
    let parent = bench.blocks.name(bench.block(block).parent().unwrap().id()).to_owned();
    let named = |it| (ground == it).then(|| block.to_owned());
    bench.change(0..count, |script| {
        (script.tip, script.dissent, script.lacks) =
            (parent.clone(), named(Rejected), named(Lacking));
    });
    bench.reach(count..bench.providers.len() as u8, block);
}

/// Provider 0 dissents from each block in turn. Gives whether the node showed it all the same.
fn shown_despite(bench: &mut Bench, heights: Range<u32>, ground: Ground) -> Vec<bool> {
    let is_shown = |height| {
        let block = format!("a{height}");
        dissent_from(bench, 1, &block, ground);
        bench.shows() == Ok(&block)
    };
    heights.map(is_shown).collect()
}

/// A node that has yet to start. Provider 0 has rejected these blocks, and now rejects `a9`.
fn after_rejections(mut bench: Bench, blocks: [&str; 2]) -> (Bench, Vec<Arc<Statement>>) {
    let evidence = blocks.map(|block| {
        bench.providers[0].dissent = Some(block.into());
        Arc::new(bench.sign(0, None))
    });
    bench.providers.iter_mut().for_each(|script| script.tip = "a9".into());
    (bench.providers[0].tip, bench.providers[0].dissent) = ("a8".into(), Some("a9".into()));
    (bench, evidence.to_vec())
}

#[test]
fn a_provider_only_lacks_a_block_until_its_full_node_rejects_it() {
    let mut provider = Provider::new();
    provider.announce(MEMBER, "a2");
    provider.wait(11);
    assert_eq!(provider.grounds(), [Lacking]);
    provider.give(Input::Command(Command::Dissent { block: provider.blocks["a2"].id() }));
    assert_eq!(provider.grounds(), [Rejected]);
}

#[test]
fn a_rejection_that_the_full_node_has_taken_back_hides_no_later_one() {
    let mut provider = Provider::new();
    for block in ["a2", "a3"] {
        provider.announce(MEMBER, block);
        provider.wait(11);
        provider.give(Input::Command(Command::Dissent { block: provider.blocks[block].id() }));
        assert_eq!(provider.grounds(), [Rejected], "{block}");
        provider.full_node_reaches(block);
    }
}

fn back(bench: &mut Bench, block: &str) {
    bench.change(0..1, |it| (it.tip, it.dissent, it.lacks) = (block.into(), None, None));
}

/// Provider 0 rejects this block, and in the same message says something that does not name it.
fn dissent_unnamed(bench: &mut Bench, block: &str) {
    let parent = bench.blocks.name(bench.block(block).parent().unwrap().id()).to_owned();
    (bench.providers[0].tip, bench.providers[0].dissent) = (parent, Some(block.into()));
    let dissent = bench.sign(0, None);
    bench.providers[0].dissent = None;
    let plain = bench.sign(0, None);
    bench.relay(1, Message::Statements(vec![dissent.into(), plain.into()]));
}

#[test]
fn no_word_that_flips_takes_a_node_back_over_twice_for_each_block() {
    type Flip = fn(&mut Bench);
    let flips: [(u8, Flip); 4] = [
        (4, |bench| dissent_from(bench, 1, "a2", Rejected)),
        (4, |bench| dissent_from(bench, 1, "a2", Lacking)),
        (4, |bench| dissent_unnamed(bench, "a2")),
        // With one provider away, its word decides the certificate.
        (3, |bench| bench.reach(0..1, "a1")),
    ];
    for (kind, (up, flip)) in flips.into_iter().enumerate() {
        let mut bench = Bench::synced(4);
        bench.change(up..4, |script| script.mute = true);
        bench.reach(0..up, "a2");
        let (mut steps_back, mut last) = (0, bench.shows().unwrap().to_owned());
        for turn in 0..100 {
            if turn % 2 == 0 {
                flip(&mut bench)
            } else {
                back(&mut bench, "a2")
            }
            bench.wait_tenths(3);
            let shown = bench.shows().unwrap().to_owned();
            steps_back += usize::from(shown < last);
            last = shown;
        }
        assert_eq!(steps_back, 2, "kind {kind}");
        assert!(bench.rollbacks.len() <= 2, "kind {kind}: {:?}", bench.rollbacks);
        bench.reach(0..up, "a3");
        assert_eq!(bench.shows(), Ok("a3"), "kind {kind}");
    }
}

#[test]
fn a_provider_that_backs_two_rival_blocks_by_turns_leaves_a_node_at_their_parent() {
    let mut bench = Bench::synced(5);
    bench.fork("b", "a1", 2);
    bench.reach(1..3, "a2");
    bench.reach(3..5, "b2");
    let mut shown = Vec::from_iter(["a2", "b2"].repeat(20).into_iter().map(|tip| {
        bench.reach(0..1, tip);
        bench.wait_tenths(3);
        bench.shows().unwrap().to_owned()
    }));
    shown.dedup();
    assert_eq!(shown, ["a2", "b2", "a1"]);
    bench.reach(0..5, "b3");
    assert_eq!(bench.shows(), Ok("b3"));
}

#[test]
fn a_dissent_counts_although_the_latest_statement_never_names_it() {
    let mut bench = Bench::synced(4);
    let shown = ["a2", "a3", "a4"].map(|block| {
        dissent_unnamed(&mut bench, block);
        bench.reach(1..4, block);
        let is_shown = bench.shows() == Ok(block);
        back(&mut bench, block);
        is_shown
    });
    assert_eq!(shown, [false, false, true]);
}

#[test]
fn a_relay_cannot_make_one_retracted_dissent_count_twice() {
    let mut bench = Bench::synced(4);
    dissent_from(&mut bench, 1, "a2", Rejected);
    let dissents = [(); 4].map(|()| Arc::new(bench.sign(0, None)));
    bench.change(0..1, |it| (it.tip, it.dissent) = ("a2".into(), None));
    for dissent in dissents {
        bench.relay(1, Message::Statements(vec![dissent.clone()]));
        bench.relay(1, Message::FalseDissents(vec![dissent]));
        bench.wait(11);
    }
    assert_eq!(shown_despite(&mut bench, 3..4, Rejected), [false]);
}

#[test]
fn two_false_rejections_or_three_false_lacks_discount_the_next() {
    assert_eq!(shown_despite(&mut Bench::synced(5), 2..6, Rejected), [false, false, true, true]);
    assert_eq!(shown_despite(&mut Bench::synced(5), 2..6, Lacking), [false, false, false, true]);
}

#[test]
fn a_liar_that_never_builds_on_what_it_rejected_is_discounted_by_work() {
    let mut bench = Bench::synced(5);
    for (tip, shown) in [("a2", "a1"), ("a3", "a1"), ("a4", "a2"), ("a5", "a5"), ("a6", "a6")] {
        bench.change(0..1, |script| script.dissent = Some(tip.into()));
        bench.reach(1..5, tip);
        assert_eq!(bench.shows(), Ok(shown));
    }
    // A node that has not overruled it goes by its peers' evidence.
    for (count, shown) in [(1, "a8"), (2, "a9")] {
        let (mut bench, evidence) = after_rejections(Bench::new(5), ["a2", "a3"]);
        bench.providers[0].tip = "a1".into();
        bench.providers.iter_mut().for_each(|it| it.false_dissents = evidence[..count].to_vec());
        bench.wait(2);
        assert_eq!(bench.shows(), Ok(shown));
    }
}

#[test]
fn a_provider_that_is_often_late_still_holds_back_a_block_that_it_rejects() {
    let mut bench = Bench::synced(5);
    shown_despite(&mut bench, 2..10, Lacking);
    assert_eq!(bench.shows(), Ok("a9"));
    bench.change(0..1, |script| script.dissent = Some("a9".into()));
    assert_eq!(bench.shows(), Ok("a8"));
}

#[test]
fn a_provider_whose_dissents_were_right_keeps_its_say() {
    for ground in [Lacking, Rejected] {
        let mut bench = Bench::synced(5);
        for (branch, height) in [("v", 1), ("w", 3), ("x", 5), ("y", 7), ("z", 9)] {
            let parent = format!("a{height}");
            bench.fork(branch, &parent, 1);
            dissent_from(&mut bench, 1, &format!("{branch}{}", height + 1), ground);
            assert_eq!(bench.shows(), Ok(&*parent));
            bench.reach(0..5, &format!("a{}", height + 2));
        }
    }
}

#[test]
fn discounted_dissents_still_make_a_majority() {
    let mut bench = Bench::synced(5);
    ["a2", "a3", "a4", "a5"].iter().for_each(|block| dissent_from(&mut bench, 3, block, Rejected));
    assert_eq!(bench.shows(), Ok("a4"));
    bench.reach(3..5, "a7");
    assert_eq!(bench.shows(), Err(Reason::DisputedBranch));
}

#[test]
fn retracted_dissents_outlast_a_reorganisation_but_not_a_thousand_blocks() {
    for (tip, shown) in [("b5", "b5"), ("b1001", "b1001"), ("b1002", "b1001")] {
        let mut bench = Bench::synced(5);
        shown_despite(&mut bench, 2..5, Rejected);
        bench.fork("b", "a1", 1_001);
        dissent_from(&mut bench, 1, tip, Rejected);
        assert_eq!(bench.shows(), Ok(shown));
    }
}

#[test]
fn a_new_node_gets_the_evidence_from_any_one_of_its_hosts() {
    let (mut bench, evidence) = after_rejections(Bench::new(5), ["a7", "a8"]);
    bench.providers[4].false_dissents = evidence;
    bench.providers[4].dial_takes = std::time::Duration::from_millis(500);
    bench.wait(1);
    assert_eq!(bench.shows(), Ok("a9"));
}

#[test]
fn true_repeated_or_altered_dissents_are_no_evidence() {
    for (blocks, is_altered) in [(["x3", "y5"], false), (["a7", "a7"], false), (["a7", "a8"], true)]
    {
        let mut bench = Bench::new(5);
        bench.fork("x", "a2", 1);
        bench.fork("y", "a4", 1);
        let (mut bench, mut evidence) = after_rejections(bench, blocks);
        for statement in evidence.iter_mut().filter(|_| is_altered).map(Arc::make_mut) {
            let mut signed = statement.claim.clone();
            signed.dissents[0].ground = Lacking;
            statement.signature = signed.sign(&NETWORK, &key(0)).signature;
        }
        bench.wait(1);
        bench.relay(4, Message::FalseDissents(evidence));
        assert_eq!(bench.shows(), Ok("a8"), "{blocks:?}");
    }
}

#[test]
fn totals_wait_for_a_provider_that_lacks_the_shown_block_and_not_for_one_that_always_rejects_it() {
    for (ground, presence) in [(Lacking, Presence::Expected), (Rejected, Presence::Lapsed)] {
        let mut bench = Bench::synced(5);
        shown_despite(&mut bench, 2..7, ground);
        assert_eq!(bench.machine.providers()[0].presence, presence);
        bench.reach(0..1, "a6");
        assert_eq!(bench.machine.providers()[0].presence, Presence::Present);
    }
}

/// A full node runs a block's scripts only once its branch leads, so it may reject `x3` before `x2`.
#[test]
fn totals_wait_for_a_provider_whose_two_true_rejections_a_miner_has_outweighed() {
    let mut bench = Bench::synced(5);
    bench.fork("x", "a1", 6);
    bench.change(0..1, |script| script.dissent = Some("x3".into()));
    bench.reach(1..5, "x3");
    bench.change(0..1, |script| script.dissent = Some("x2".into()));
    bench.reach(1..5, "x7");
    bench.wait(20);
    assert_eq!(bench.shows(), Ok("x7"));
    assert_eq!(bench.machine.providers()[0].presence, Presence::Expected);
}

#[test]
fn a_liar_that_postdates_the_evidence_of_its_dissents_is_discounted_all_the_same() {
    let mut bench = Bench::synced(5);
    let shown = [2, 3, 4, 5].map(|height| {
        let block = format!("a{height}");
        bench.announce(0, &block);
        let liar = &mut bench.providers[0];
        (liar.dissent, liar.clock_error_s) = (Some(block), 30_000_000);
        let postdated = Arc::new(bench.sign(0, None));
        bench.providers[0].clock_error_s = 0;
        bench.relay(0, Message::FalseDissents(vec![postdated]));
        shown_despite(&mut bench, height..height + 1, Rejected)[0]
    });
    assert_eq!(shown, [false, false, true, true]);
}
