//! A provider's no stands through silence, splits, sleeps and restarts.

use std::time::Duration;

use kestrel_protocol::limits::HEARTBEAT;
use kestrel_protocol::{Message, Reason};

use crate::bench::{Bench, Script};
use crate::outages::{assert_never_shows, assert_never_stays_at};

const BREAKS: [fn(&mut Bench); 4] = [|_| {}, |bench| bench.sleep(4), Bench::resume, Bench::restart];

/// Provider 0 backs `a2`. The next `noes` have said no to it, and now only the backer is in reach.
fn alone_with_the_backer(noes: u8, is_signed: bool) -> Bench {
    let mut bench = Bench::synced(5);
    bench.heartbeat = HEARTBEAT / 2;
    bench.change(1 + noes..5, |script| script.mute = true);
    bench.reach(0..1, "a2");
    bench.wait(1);
    bench.change(1..1 + noes, |script| script.dissent = is_signed.then(|| "a2".into()));
    bench.change(1..5, |script| script.mute = true);
    bench
}

#[test]
fn no_silence_sleep_or_restart_ends_a_no() {
    for (noes, is_signed) in [(4, true), (1, true), (4, false), (1, false)] {
        for interrupt in BREAKS {
            let mut bench = alone_with_the_backer(noes, is_signed);
            for tip in ["a2", "a3", "a4", "a20"] {
                bench.reach(0..1, tip);
                interrupt(&mut bench);
                for second in 0..70 {
                    let shown = bench.shows().unwrap_or("a1");
                    assert_eq!(shown, "a1", "{noes} noes, signed: {is_signed}, after {second} s");
                    bench.wait(1);
                }
            }
        }
    }
}

#[test]
fn a_no_outlasts_the_time_in_which_its_branch_is_overtaken() {
    let objections: [fn(&mut Script); 3] =
        [|it| it.dissent = Some("x2".into()), |it| it.lacks = Some("x2".into()), |_| {}];
    for (objection, interrupt) in objections.into_iter().flat_map(|it| BREAKS.map(|at| (it, at))) {
        for gain in [2, 150] {
            let mut bench = Bench::synced(5);
            bench.fork("x", "a1", gain + 8);
            bench.fork("v", "a1", gain);
            bench.reach(0..1, "x2");
            bench.wait(1);
            bench.change(1..5, objection);
            let valid = format!("v{}", 1 + gain);
            bench.change(1..5, |it| (it.tip, it.dissent, it.lacks) = (valid.clone(), None, None));
            bench.wait(12);
            assert_eq!(bench.shows(), Ok(&*valid));
            bench.change(1..5, |script| script.mute = true);
            if gain == 2 {
                interrupt(&mut bench)
            } else {
                bench.resume()
            }
            for lead in [1, 3, 8] {
                bench.reach(0..1, &format!("x{}", 1 + gain + lead));
                for _ in 0..70 {
                    bench.wait(1);
                    assert!(!bench.shows().is_ok_and(|it| it.starts_with('x')), "{gain}, {lead}");
                }
            }
        }
    }
}

#[test]
fn a_node_that_has_lost_its_record_takes_the_unheard_to_have_said_no() {
    let lose_record = |bench: &mut Bench| {
        bench.records.votes.objections.clear();
        bench.records.votes.mark_incomplete(5);
        bench.resume();
    };
    let mut bench = alone_with_the_backer(4, true);
    bench.fork("b", "a2", 102);
    lose_record(&mut bench);
    for tip in ["a2", "b9", "b102"] {
        bench.reach(0..1, tip);
        assert_never_shows(&mut bench, tip, 70);
        bench.resume();
    }
    for tip in ["b103", "b104"] {
        bench.reach(0..1, tip);
        bench.wait(70);
        assert_eq!(bench.shows(), Ok(tip));
    }

    // The doubt ends once most of the roster are heard to agree.
    let mut bench = Bench::synced(5);
    bench.change(3..5, |script| script.mute = true);
    lose_record(&mut bench);
    bench.wait(20);
    bench.change(1..3, |script| script.mute = true);
    bench.reach(0..1, "a2");
    bench.wait(70);
    assert_eq!(bench.shows(), Ok("a2"));
}

#[test]
fn a_long_past_does_not_spend_the_noes_that_a_lost_record_may_have_held() {
    for applied in [1, 5] {
        let mut bench = Bench::starting_after(5, 300);
        bench.fork("v", "a1", 199);
        bench.fork("x", "v200", applied);
        let tip = format!("x{}", 200 + applied);
        bench.reach(0..5, "v200");
        bench.change(1..5, |script| script.mute = true);
        bench.reach(0..1, &tip);
        bench.records.votes = Default::default();
        bench.records.votes.mark_incomplete(5);
        bench.resume();
        for _ in 0..70 {
            bench.wait(1);
            assert!(!bench.shows().is_ok_and(|it| it.starts_with('x')), "{applied}");
        }
        let mut tip = tip;
        for height in 201 + applied..=302 + applied {
            bench.wait(1);
            bench.mine("y", &tip);
            tip = format!("y{height}");
        }
        bench.reach(0..1, &tip);
        bench.wait(70);
        assert!(bench.shows().is_ok_and(|it| it.starts_with('y')), "{applied}");
    }
}

#[test]
fn no_restart_revives_a_no_that_has_been_outvoted() {
    // Most of the roster sign the block, or two backers win the roll call at a lead of 3.
    for (providers, won) in [(3, "a2"), (7, "a4")] {
        for (interrupt, is_relayed) in BREAKS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
            let mut bench = Bench::synced(providers);
            bench.change(3..providers, |script| script.mute = true);
            bench.reach(0..2, "a2");
            bench.change(2..3, |script| script.lacks = Some("a2".into()));
            bench.wait(1);
            let last_word = bench.sign(2, None).into();
            bench.change(2..3, |script| script.mute = true);
            bench.reach(0..2, won);
            bench.wait(40);
            bench.change(1..2, |script| script.mute = true);
            interrupt(&mut bench);
            if is_relayed {
                bench.relay(0, Message::Statements(vec![last_word]));
            }
            bench.reach(0..1, "a20");
            bench.wait(70);
            assert_eq!(bench.shows(), Ok("a20"), "{providers} providers, relayed: {is_relayed}");
        }
    }
}

#[test]
fn absent_providers_that_return_with_a_new_block_do_not_abstain_while_its_header_comes() {
    let mut bench = Bench::synced(7);
    bench.fork("x", "a1", 5);
    bench.change(3..7, |script| script.mute = true);
    bench.wait(60);
    bench.change(3..7, |it| (it.tip, it.mute, it.is_unrelayed) = ("a3".into(), false, true));
    bench.reach(0..3, "x6");
    for _ in 0..300 {
        assert_ne!(bench.shows(), Ok("x6"));
        bench.wait_tenths(1);
    }
}

/// One of five providers stays at `lost`, and dissents from `a2`. The rest of those in reach sign `won`.
fn beside_a_loser(lost: &str, won: &str, is_rejected: bool, in_reach: u8) -> Bench {
    let mut bench = Bench::synced(5);
    bench.fork("b", "a1", 2);
    bench.change(in_reach..5, |script| script.mute = true);
    bench.change(0..1, |it| {
        (it.tip, it.lacks) = (lost.into(), Some("a2".into()));
        it.dissent = is_rejected.then(|| "a2".into());
    });
    bench.reach(1..5, won);
    bench.wait(60);
    bench
}

#[test]
fn one_dissent_keeps_a_node_off_a_long_branch_that_leads_by_two_or_less_unless_it_is_certified() {
    for (lost, won) in [("b2", "a4"), ("b3", "a4"), ("b3", "a5")] {
        for is_rejected in [false, true] {
            assert_eq!(beside_a_loser(lost, won, is_rejected, 3).shows().ok(), None, "{lost}");
            assert_eq!(beside_a_loser(lost, won, is_rejected, 5).shows(), Ok(won), "{lost}");
        }
    }
    assert_eq!(beside_a_loser("b2", "a5", false, 3).shows(), Ok("a5"));
}

#[test]
fn a_provider_that_is_frozen_on_a_losing_block_stops_no_node_that_most_of_the_roster_lead() {
    let bench = beside_a_loser("b2", "a4", false, 5);
    assert_eq!(bench.shows(), Ok("a4"));
}

#[test]
fn a_bar_outlasts_the_loss_of_the_record_of_blame() {
    let mut bench = Bench::synced(5);
    bench.fork("b", "a1", 103);
    bench.change(1..5, |script| script.dissent = Some("b2".into()));
    bench.reach(0..1, "b102");
    bench.wait(600);
    bench.reach(0..1, "b104");
    bench.wait(70);
    let conflicts = |bench: &Bench| {
        Vec::from_iter(bench.machine.providers().into_iter().filter_map(|it| it.conflicts))
    };
    let kept = conflicts(&bench);
    assert_eq!((bench.shows(), kept.len()), (Ok("b104"), 4));
    bench.records.conflicts.clear();
    bench.change(0..5, |script| script.mute = true);
    bench.resume();
    assert_eq!(conflicts(&bench), kept);
}

#[test]
fn a_providers_later_word_ends_its_no_and_an_earlier_one_does_not() {
    for interrupt in BREAKS {
        let mut bench = Bench::synced(5);
        let earlier = bench.sign(1, None).into();
        bench.wait(1);
        bench.change(1..2, |script| script.dissent = Some("a2".into()));
        bench.change(1..5, |script| script.mute = true);
        bench.reach(0..1, "a2");
        interrupt(&mut bench);
        bench.relay(0, Message::Statements(vec![earlier]));
        assert_never_shows(&mut bench, "a2", 70);
        bench.change(1..2, |script| (script.tip, script.dissent) = ("a2".into(), None));
        let later = bench.sign(1, None).into();
        bench.relay(0, Message::Statements(vec![later]));
        bench.wait(20);
        assert_eq!(bench.shows(), Ok("a2"));
    }
}

#[test]
fn one_no_holds_a_minoritys_block_until_two_lie_on_it() {
    for (is_signed, falls_silent) in [(true, true), (false, true), (false, false)] {
        let mut bench = Bench::synced(7);
        bench.heartbeat = HEARTBEAT / 2;
        bench.change(3..7, |script| script.mute = true);
        bench.reach(0..2, "a2");
        bench.wait(1);
        bench.change(2..3, |it| it.dissent = is_signed.then(|| "a2".into()));
        bench.change(2..3, |script| script.mute = falls_silent);
        for (tip, shown) in [("a2", "a1"), ("a3", "a1"), ("a4", "a4"), ("a5", "a5")] {
            bench.reach(0..2, tip);
            bench.wait(70);
            assert_eq!(bench.shows(), Ok(shown), "signed: {is_signed}, silent: {falls_silent}");
        }
    }
}

#[test]
fn liars_that_say_no_and_fall_silent_hold_a_node_no_longer_than_those_that_are_barred() {
    for is_signed in [true, false] {
        let mut bench = alone_with_the_backer(4, is_signed);
        bench.fork("b", "a2", 101);
        for (tip, shown) in [("b102", None), ("b103", Some("b103"))] {
            bench.reach(0..1, tip);
            bench.wait(70);
            assert_eq!(bench.shows().ok(), shown);
        }
    }
}

#[test]
fn a_no_that_has_been_outvoted_holds_no_later_block() {
    for interrupt in BREAKS {
        let mut bench = Bench::synced(5);
        bench.change(4..5, |script| script.dissent = Some("a2".into()));
        bench.reach(0..4, "a5");
        bench.change(1..5, |script| script.mute = true);
        interrupt(&mut bench);
        bench.reach(0..1, "a6");
        bench.wait(70);
        assert_eq!(bench.shows(), Ok("a6"));
    }
}

#[test]
fn a_minoritys_rejection_takes_no_node_below_what_most_of_the_roster_have_signed() {
    for interrupt in BREAKS {
        let mut bench = Bench::synced(5);
        bench.reach(1..5, "a3");
        bench.change(1..5, |script| script.mute = true);
        bench.wait(50);
        bench.change(0..1, |script| script.dissent = Some("a2".into()));
        interrupt(&mut bench);
        assert_never_stays_at(&mut bench, "a1", 70);
        assert_eq!(bench.shows(), Err(Reason::AwaitingProviders));
        // Most of the roster can take it there, and their word then holds when they are gone.
        bench.change(1..5, |it| {
            (it.tip, it.dissent, it.mute) = ("a1".into(), Some("a2".into()), false)
        });
        bench.wait(40);
        bench.change(1..5, |script| script.mute = true);
        bench.wait(70);
        assert_eq!(bench.shows(), Ok("a1"));
    }
}

#[test]
fn liars_that_are_heard_only_to_renew_their_noes_are_barred() {
    for is_signed in [true, false] {
        let mut bench = Bench::synced(5);
        bench.fork("b", "a1", 159);
        for height in [2, 42, 82, 122] {
            let (block, parent) = (format!("b{height}"), bench.block(&format!("b{height}")));
            let parent = bench.blocks.name(parent.parent().unwrap().id()).to_owned();
            bench.change(1..5, |it| (it.tip, it.dissent, it.mute) = (parent.clone(), None, false));
            bench.wait(60);
            bench.reach(0..1, &block);
            bench.wait(1);
            bench.change(1..5, |script| script.dissent = is_signed.then(|| block.clone()));
            bench.change(1..5, |script| script.mute = true);
            bench.wait(60);
            if height == 122 {
                bench.mine("b", "b160");
            }
            bench.reach(0..1, &format!("b{}", height + 39));
            bench.wait(40 * 6);
        }
        assert_eq!(bench.shows(), Ok("b161"), "signed: {is_signed}");
    }
}

#[test]
fn a_majority_that_recants_one_by_one_has_not_outvoted_its_own_noes() {
    for (roster, signers, recant) in [(5, 5, 3), (14, 14, 9), (14, 12, 6)] {
        for (early, late) in BREAKS.into_iter().flat_map(|it| BREAKS.map(|late| (it, late))) {
            let mut bench = Bench::synced(roster);
            bench.change(signers..roster, |script| script.mute = true);
            bench.reach(0..signers, "a5");
            for provider in 0..recant {
                bench.change(provider..provider + 1, |it| {
                    (it.tip, it.dissent) = ("a1".into(), Some("a2".into()))
                });
                if provider == 1 {
                    early(&mut bench);
                }
                bench.wait(12);
            }
            assert_eq!(bench.shows(), Err(Reason::DisputedBranch));
            bench.change(0..recant, |script| script.mute = true);
            late(&mut bench);
            assert_never_shows(&mut bench, "a5", 90);
        }
    }
}

/// The first provider passes on a rejection of this block by each of the others, which answer no nonce.
fn relay_rejections(bench: &mut Bench, liars: std::ops::Range<u8>, tip: &str, block: &str) {
    for liar in liars {
        let script = &mut bench.providers[usize::from(liar)];
        (script.tip, script.dissent) = (tip.into(), Some(block.into()));
        let statement = bench.sign(liar, None).into();
        bench.relay(0, Message::Statements(vec![statement]));
    }
}

#[test]
fn a_liar_that_answers_no_nonce_is_discounted() {
    // It builds on what it has rejected, stays behind, or names a tip that nobody can supply.
    let tips: [fn(u32) -> String; 3] = [|it| format!("a{it}"), |_| "a1".into(), |_| "x2".into()];
    for tip in tips {
        let mut bench = Bench::new(5);
        bench.fork("x", "a1", 1);
        bench.providers[4].mute = true;
        bench.wait(12);
        relay_rejections(&mut bench, 4..5, "a1", "a2");
        for height in 2..12 {
            let block = format!("a{height}");
            bench.providers[0].teases = true;
            relay_rejections(&mut bench, 4..5, &tip(height - 1), &block);
            bench.providers[0].teases = false;
            bench.reach(0..4, &block);
            bench.wait(6);
            assert!(height < 6 || bench.shows() == Ok(&block), "{block} beside {}", tip(height));
        }
    }
}

#[test]
fn liars_that_renew_their_noes_and_answer_no_nonce_are_barred() {
    let mut bench = Bench::new(4);
    bench.change(2..4, |script| script.mute = true);
    bench.wait(12);
    let mut tip = "a1".to_owned();
    for height in 2..=161 {
        bench.wait(6);
        bench.mine("b", &tip);
        let parent = std::mem::replace(&mut tip, format!("b{height}"));
        if height % 40 == 2 {
            relay_rejections(&mut bench, 2..4, &parent, &tip);
        }
        bench.reach(0..2, &tip);
    }
    bench.wait(60);
    assert_eq!(bench.shows(), Ok("b161"));
}

#[test]
fn a_relay_gets_no_provider_barred_with_a_dissent_from_before_the_nodes_start() {
    let mut bench = Bench::starting_after(2, 3_000);
    bench.fork("b", "a1", 150);
    bench.providers[1].mute = true;
    bench.wait(12);
    relay_rejections(&mut bench, 1..2, "a1", "b2");
    for height in 2..=151 {
        bench.reach(0..1, &format!("b{height}"));
        bench.wait(6);
    }
    assert_eq!(bench.machine.providers()[1].conflicts, None);
}

#[test]
fn a_new_roster_keeps_the_noes_that_the_disk_lacks() {
    let mut bench = alone_with_the_backer(4, true);
    let rules = bench.blocks.rules(5);
    bench.machine.change_roster(rules.into(), Default::default());
    assert_never_shows(&mut bench, "a2", 70);
}

/// The limit of `journal/bugs/dead-providers-no-holds-node.md`. The branch is valid here, and
/// `no_silence_sleep_or_restart_ends_a_no` gives the node the same bytes.
#[test]
fn a_provider_that_lacked_a_block_and_died_holds_a_node_until_it_trails_by_102() {
    let mut bench = alone_with_the_backer(1, false);
    bench.fork("b", "a2", 101);
    for (tip, shown) in [("a9", None), ("b102", None), ("b103", Some("b103"))] {
        bench.reach(0..1, tip);
        bench.wait(70);
        assert_eq!(bench.shows().ok(), shown, "at {tip}");
    }
}

#[test]
#[should_panic(expected = "open bug dead-providers-hold-node-for-400-blocks")]
fn providers_that_die_on_the_losing_side_of_a_fork_hold_a_node_for_110_blocks_at_most() {
    let mut bench = Bench::synced(4);
    bench.fork("b", "a1", 20);
    bench.fork("c", "a1", 430);
    bench.reach(0..4, "b21");
    bench.reach(0..2, "c24");
    bench.change(2..4, |script| script.lacks = Some("c2".into()));
    bench.change(2..4, |script| script.mute = true);
    let shown = ["c174", "c431"].map(|tip| {
        bench.reach(0..2, tip);
        bench.wait(70);
        bench.shows() == Ok(tip)
    });
    assert!(shown[1], "it is held for good");
    assert!(shown[0], "open bug dead-providers-hold-node-for-400-blocks");
}

#[test]
fn a_provider_that_hangs_just_before_a_deep_fork_is_a_no_only_if_it_signed_after_the_headers() {
    for (has_signed_after, shown) in [(false, Some("c112")), (true, None)] {
        let mut bench = Bench::synced(3);
        bench.fork("b", "a1", 110);
        bench.fork("c", "a1", 111);
        bench.change(2..3, |script| script.mute = true);
        bench.reach(0..2, "b111");
        bench.wait(30);
        assert_eq!(bench.shows(), Ok("b111"));
        bench.providers[1].mute = true;
        let earlier = bench.sign(1, None);
        bench.wait(1);
        bench.reach(0..1, "c112");
        let last = if has_signed_after { bench.sign(1, None) } else { earlier };
        bench.relay(0, Message::Statements(vec![last.into()]));
        bench.wait(15);
        assert_eq!(bench.shows().ok(), shown, "signed after the headers: {has_signed_after}");
    }
}

/// A synced node, whose providers 2 and 3 will sign once more and die. Answers to its nonces take this long.
fn before_two_deaths(answer_takes: Duration) -> Bench {
    let mut bench = Bench::new(4);
    bench.providers.iter_mut().for_each(|script| script.answer_takes = answer_takes);
    bench.wait(13);
    assert_eq!(bench.shows(), Ok("a1"));
    bench.providers.iter_mut().for_each(|script| script.answer_takes = Duration::ZERO);
    bench.providers[2..].iter_mut().for_each(|script| script.mute = true);
    bench
}

fn last_words(bench: &mut Bench) -> Message {
    Message::Statements([2, 3].map(|provider| bench.sign(provider, None).into()).into())
}

#[test]
fn providers_that_died_before_a_block_are_no_noes_to_it_however_late_their_last_word_comes() {
    for tenths in [2, 10, 80, 150] {
        let mut bench = before_two_deaths(Duration::ZERO);
        let words = last_words(&mut bench);
        bench.wait_tenths(tenths);
        bench.reach(0..2, "a2");
        bench.relay(0, words);
        bench.wait(30);
        bench.reach(0..2, "a5");
        bench.wait(30);
        assert_eq!(bench.shows(), Ok("a5"), "signed {tenths} tenths before the block");
    }
}

#[test]
fn a_word_that_was_signed_after_the_header_came_is_a_no_however_loose_its_anchor() {
    for seconds in [0, 2] {
        let mut bench = before_two_deaths(Duration::from_secs(seconds));
        bench.announce(0, "a2");
        bench.wait_tenths(1);
        let words = last_words(&mut bench);
        bench.relay(0, words);
        bench.reach(0..2, "a5");
        assert_never_shows(&mut bench, "a5", 70);
    }
}

#[test]
fn half_of_the_roster_do_not_stop_a_node_for_good_with_one_statement_each() {
    let mut bench = Bench::synced(4);
    bench.fork("b", "a1", 300);
    bench.fork("x", "a1", 1);
    bench.change(2..4, |it| {
        (it.tip, it.dissent, it.teases) = ("x2".into(), Some("b2".into()), true)
    });
    bench.sleep(4);
    bench.change(2..4, |script| script.mute = true);
    for height in 2..=301 {
        bench.reach(0..2, &format!("b{height}"));
        bench.wait(1);
    }
    bench.wait(70);
    assert_eq!(bench.shows(), Ok("b301"));
}

#[test]
fn dissenters_at_a_stale_tip_that_a_restart_loses_do_not_stop_a_node_for_good() {
    let mut bench = Bench::synced(4);
    bench.fork("b", "a1", 300);
    bench.fork("s", "a1", 1);
    bench.change(0..2, |script| script.mute = true);
    bench.change(2..4, |it| (it.tip, it.dissent) = ("s2".into(), Some("b2".into())));
    bench.change(2..4, |script| script.mute = true);
    bench.providers[..2].iter_mut().for_each(|it| (it.mute, it.tip) = (false, "b2".into()));
    bench.restart();
    for height in 2..=301 {
        bench.reach(0..2, &format!("b{height}"));
        bench.wait(1);
    }
    bench.wait(70);
    assert_eq!(bench.shows(), Ok("b301"));
}
