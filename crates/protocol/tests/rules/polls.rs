//! When a block's poll opens, and what it takes to win one.

use std::time::Duration;

use kestrel_protocol::limits::HEARTBEAT;
use kestrel_protocol::{FirstVoteRecord, Message, Reason};
use serde_json::json;

use crate::bench::Bench;
use crate::outages::{assert_never_reaches, assert_never_shows};

/// Only the first `up` providers are left, and the node has known that for a while.
fn in_an_outage(mut bench: Bench, up: u8) -> Bench {
    bench.heartbeat = HEARTBEAT / 2;
    bench.wait(1);
    bench.change(up..bench.providers.len() as u8, |script| script.mute = true);
    bench.wait(60);
    (bench.dialled, bench.udp.asked) = Default::default();
    bench
}

/// The seconds since `from` at which the node has asked every provider at once, for the first time in a poll.
fn sendings(bench: &Bench, from: Duration) -> Vec<u64> {
    if crate::HAS_UDP {
        let mut sockets = std::collections::BTreeSet::new();
        let polled =
            bench.udp.asked.iter().filter(|it| !it.question.waits && sockets.insert(it.socket));
        return polled.map(|it| (it.at - from).as_secs()).collect();
    }
    let instants = bench.dialled.chunk_by(|one, other| one.0 == other.0);
    let whole = instants.filter(|dials| dials.len() >= bench.providers.len());
    whole.map(|dials| (dials[0].0 - from).as_secs()).collect()
}

#[test]
fn a_block_that_is_certified_within_three_seconds_costs_no_poll() {
    for (tenths, polls) in [(29, vec![]), (31, vec![3])] {
        let mut bench = in_an_outage(Bench::new(14), 14);
        // No heartbeat comes meanwhile, which would be a no.
        bench.wait(3);
        let from = bench.now;
        bench.reach(0..7, "a2");
        bench.wait_tenths(tenths);
        bench.reach(7..8, "a2");
        assert_eq!((bench.shows(), sendings(&bench, from)), (Ok("a2"), polls));
    }
}

#[test]
fn no_poll_opens_for_a_block_whose_backers_would_not_beat_the_notes() {
    let mut bench = in_an_outage(Bench::new(14), 2);
    let from = bench.now;
    bench.change(1..2, |script| script.dissent = Some("a2".into()));
    bench.reach(0..1, "a9");
    bench.wait(120);
    assert_eq!((bench.shows(), sendings(&bench, from)), (Err(Reason::DisputedBranch), vec![]));
}

#[test]
fn a_poll_whose_answer_is_lost_is_repeated_ever_more_rarely() {
    let mut bench = in_an_outage(Bench::new(3), 1);
    let from = bench.now;
    bench.providers[0].loses_answers = true;
    bench.reach(0..1, "a2");
    assert_never_shows(&mut bench, "a2", 200);
    assert_eq!(sendings(&bench, from), [0, 10, 30, 70, 130, 190]);
    bench.providers[0].loses_answers = false;
    bench.wait(60);
    assert_eq!(bench.shows(), Ok("a2"));
}

#[test]
fn an_answer_is_a_yes_only_for_the_blocks_that_it_backs() {
    let mut bench = in_an_outage(Bench::new(3), 1);
    bench.reach(0..1, "a2");
    bench.wait(5);
    bench.providers[0].loses_answers = true;
    bench.reach(0..1, "a3");
    assert_never_reaches(&mut bench, "a3", 30);
    assert_eq!(bench.shows(), Ok("a2"));
}

#[test]
fn a_fleet_spreads_its_polls_of_one_survivor_over_the_window() {
    let mut each_second = [0; 14];
    for seed in 0..=u8::MAX {
        let mut bench = Bench::new(3);
        (bench.blocks.seed, bench.blocks.poll_window) = (seed, Duration::from_secs(14));
        bench.restart();
        let mut bench = in_an_outage(bench, 1);
        let from = bench.now;
        bench.reach(0..1, "a2");
        bench.wait(25);
        let [second] = sendings(&bench, from)[..] else { panic!("seed {seed}") };
        each_second[second.min(13) as usize] += 1;
        assert_eq!(bench.shows(), Ok("a2"));
    }
    assert!(each_second.iter().all(|count| (14..24).contains(count)), "{each_second:?}");
}

#[test]
fn most_providers_can_ask_for_a_window_of_up_to_13_s_and_a_restart_does_not_undo_that() {
    for (asked, latest) in [([0, 0, 200], 0), ([13, 13, 0], 12), ([200, 200, 200], 12)] {
        let second_of_poll = |seed| {
            let mut bench = Bench::new(3);
            bench.blocks.seed = seed;
            bench.providers.iter_mut().zip(asked).for_each(|(it, asked)| it.window_s = asked);
            bench.restart();
            bench.wait(1);
            bench.providers.iter_mut().for_each(|it| it.window_s = 0);
            let mut bench = in_an_outage(bench, 1);
            let from = bench.now;
            bench.reach(0..1, "a2");
            bench.wait(25);
            sendings(&bench, from)[0]
        };
        assert_eq!((0..=u8::MAX).step_by(8).map(second_of_poll).max(), Some(latest), "{asked:?}");
    }
}

#[test]
fn a_large_fleet_does_not_hurry_a_backer_that_is_slow_to_answer_its_poll() {
    let mut bench = Bench::new(3);
    bench.blocks.poll_window = Duration::from_secs(2);
    bench.restart();
    let mut bench = in_an_outage(bench, 1);
    bench.providers[0].answer_takes = Duration::from_secs(3);
    bench.reach(0..1, "a2");
    // The test of the line, which dials it for want of a relay, comes later.
    bench.wait(6);
    let asked =
        bench.udp.asked.iter().filter(|it| it.to == kestrel_protocol::Listed::Provider(0)).count();
    let dials = bench.dialled.iter().filter(|it| it.1 == 0).count();
    assert!(!crate::HAS_UDP || (asked, dials) == (1, 0), "{asked} {dials}");
    bench.wait(9);
    assert_eq!(bench.shows(), Ok("a2"));
}

#[test]
fn small_rosters_need_a_majority_or_a_poll() {
    for (roster, backers, seconds) in [(1, 1, 0), (2, 2, 0), (2, 1, 10), (3, 2, 0), (3, 1, 10)] {
        let mut bench = in_an_outage(Bench::new(roster), backers);
        bench.reach(0..backers, "a2");
        assert_never_shows(&mut bench, "a2", seconds);
        let certified = if seconds == 0 { "a2" } else { "a1" };
        assert_eq!(bench.shows(), Ok("a2"));
        assert_eq!(bench.status.unwrap().certified, Some(bench.block(certified).id()));
    }
}

/// An invalid block can stall a full node, whose provider then signs its old tip and no dissent.
#[test]
fn providers_with_stalled_full_nodes_stay_noes() {
    let mut bench = Bench::synced(3);
    bench.reach(0..1, "a20");
    assert_never_shows(&mut bench, "a20", 300);
    bench.change(1..3, |script| script.waives = true);
    assert_eq!(bench.shows(), Ok("a20"));
    bench.change(1..2, |script| script.dissent = Some("a2".into()));
    assert_eq!(bench.shows(), Err(Reason::DisputedBranch), "a waiver ends no dissent");
}

#[test]
fn a_block_that_has_won_a_poll_is_withdrawn_when_its_noes_return() {
    let mut bench = in_an_outage(Bench::new(3), 1);
    bench.reach(0..1, "a2");
    bench.wait(10);
    assert_eq!(bench.shows(), Ok("a2"));
    bench.change(1..2, |script| script.mute = false);
    bench.wait(20);
    assert_eq!(bench.shows(), Ok("a1"));
    bench.change(1..2, |script| script.mute = true);
    assert_never_shows(&mut bench, "a2", 120);
}

#[test]
fn a_provider_that_speaks_late_in_a_poll_has_time_to_give_its_header() {
    let mut bench = in_an_outage(Bench::new(3), 1);
    bench.fork("x", "a1", 4);
    bench.fork("v", "a1", 1);
    bench.reach(0..1, "x5");
    bench.wait(9);
    bench.change(0..1, |script| script.teases = true);
    bench.providers[1].tip = "v2".into();
    let word = bench.sign(1, None).into();
    bench.relay(0, Message::Statements(vec![word]));
    assert_never_shows(&mut bench, "x5", 3);
    bench.change(0..1, |script| script.teases = false);
    let (parent, headers) = (bench.block("a1").id(), vec![*bench.block("v2").header()]);
    bench.relay(0, Message::Headers { parent, headers });
    assert_never_shows(&mut bench, "x5", 60);
}

#[test]
fn a_statement_of_the_anchored_boot_erases_no_note_of_a_later_one() {
    let mut bench = in_an_outage(Bench::new(3), 2);
    bench.providers[1].tip = "a5".into();
    let earlier = bench.sign(1, None).into();
    bench.wait_tenths(1);
    let script = &mut bench.providers[1];
    (script.tip, script.dissent, script.restarts) = ("a1".into(), Some("a2".into()), 1);
    let later = bench.sign(1, None).into();
    bench.change(1..2, |script| script.mute = true);
    bench.reach(0..1, "a5");
    bench.relay(0, Message::Statements(vec![later]));
    bench.relay(0, Message::Statements(vec![earlier]));
    assert_never_shows(&mut bench, "a5", 70);
}

#[test]
fn a_provider_that_once_withheld_a_header_is_still_sent_the_nonce_that_erases_its_note() {
    let mut bench = Bench::synced(3);
    bench.fork("x", "a1", 1);
    bench.change(2..3, |it| (it.tip, it.teases) = ("x2".into(), true));
    bench.sleep(4);
    bench.wait(10);
    let script = &mut bench.providers[2];
    (script.dissent, script.restarts) = (Some("a2".into()), 1);
    let other_boot = bench.sign(2, None).into();
    bench.relay(2, Message::Statements(vec![other_boot]));
    bench.wait(1);
    bench.change(0..3, |it| {
        (it.tip, it.dissent, it.restarts, it.teases) = ("a2".into(), None, 0, false)
    });
    bench.wait(20);
    assert_eq!(bench.shows(), Ok("a2"));
}

#[test]
fn a_liar_that_trails_by_two_blocks_in_an_outage_never_makes_a_node_unsynced() {
    let mut bench = in_an_outage(Bench::new(7), 3);
    for height in 2..10 {
        bench.reach(0..2, &format!("a{height}"));
        for second in 0..40 {
            if second == 20 {
                bench.reach(2..3, &format!("a{}", 1.max(height - 2)));
            }
            let shown = bench.shows().map(|name| bench.block(name).height());
            assert!(
                shown.is_ok_and(|it| it + 2 >= height),
                "{shown:?} at {height}, after {second} s"
            );
            bench.wait(1);
        }
    }
}

#[test]
fn no_replayed_statement_lengthens_a_lead_after_a_restart() {
    let mut bench = in_an_outage(Bench::new(5), 3);
    bench.fork("x", "a1", 5);
    bench.change(2..3, |script| script.dissent = Some("x2".into()));
    bench.wait(1);
    let earlier = bench.sign(2, None).into();
    bench.wait(1);
    bench.reach(2..3, "a5");
    bench.change(2..3, |script| script.mute = true);
    bench.reach(0..2, "x6");
    bench.resume();
    bench.relay(0, Message::Statements(vec![earlier]));
    assert_never_shows(&mut bench, "x6", 70);
}

/// Two providers dissent from `b2` at a tip whose header they never give. The node then gets 110 blocks.
fn beside_unproven_dissenters(are_silent: bool) -> Bench {
    let mut bench = Bench::synced(3);
    bench.mine("b", "a1");
    bench.fork("x", "a1", 1);
    bench.change(1..3, |it| {
        (it.tip, it.dissent, it.teases) = ("x2".into(), Some("b2".into()), true)
    });
    bench.sleep(4);
    bench.change(1..3, |script| script.mute = are_silent);
    for height in 2..=111 {
        bench.reach(0..1, &format!("b{height}"));
        assert!(height > 100 || bench.shows().unwrap_or("a1") == "a1", "at {height}");
        bench.wait(60);
        bench.mine("b", &format!("b{height}"));
    }
    bench
}

#[test]
fn dissenters_that_prove_no_tip_are_barred_whether_or_not_they_fall_silent() {
    assert_eq!(beside_unproven_dissenters(false).shows(), Ok("b111"));
    assert_eq!(beside_unproven_dissenters(true).shows(), Ok("b111"));
}

#[test]
fn a_no_that_release_0_6_0_saved_covers_the_blocks_above_it_unless_it_was_spent() {
    for (is_spent, shown) in [(false, None), (true, Some("a9"))] {
        let mut bench = Bench::synced(5);
        // Most of the roster sign the block itself, so only a note on those above can hold the node.
        bench.change(3..5, |script| script.mute = true);
        let no = json!({
            "block": bench.block("a2").id(), "ground": null, "is_outvoted": false, "majority": [], "is_spent": is_spent,
        });
        let noes = json!({ "time_ms": 5, "list": [no], "lost_by": null });
        let record = json!({
            "verified": [bench.block("a1").id()], "majority_work": 0, "least_time_s": 0,
            "noes": [[3, noes], [4, noes]], "conflicts": [],
        });
        bench.providers[..3].iter_mut().for_each(|it| (it.tip, it.waives) = ("a2".into(), true));
        bench.providers[0].tip = "a9".into();
        bench.records.votes = serde_json::from_value::<FirstVoteRecord>(record).unwrap().into();
        bench.resume();
        bench.wait(70);
        assert_eq!(bench.shows().ok(), shown);
    }
}

#[test]
fn a_provider_that_answers_within_ten_seconds_of_the_question_is_a_no() {
    let mut bench = Bench::synced(3);
    bench.change(2..3, |script| script.mute = true);
    let slow = &mut bench.providers[1];
    (slow.is_unrelayed, slow.answer_takes) = (true, Duration::from_millis(8_000));
    bench.reach(0..1, "a4");
    assert_never_shows(&mut bench, "a4", 70);
}

#[test]
fn a_block_that_comes_late_in_the_wait_for_another_has_ten_seconds_of_its_own() {
    let mut bench = Bench::synced(3);
    bench.change(2..3, |script| script.mute = true);
    bench.change(1..2, |script| script.mute = true);
    bench.reach(0..1, "a2");
    bench.wait_tenths(29);
    bench.reach(0..1, "a5");
    for tenth in 0..99 {
        bench.wait_tenths(1);
        assert_ne!(bench.shows(), Ok("a5"), "after {tenth} tenths");
    }
}

#[test]
fn a_poll_opens_early_only_for_a_block_with_few_backers_and_no_note() {
    for (backers, is_noted, second) in [(3, false, 0), (4, false, 3), (3, true, 3)] {
        let mut bench = in_an_outage(Bench::new(14), 14);
        bench.wait(3);
        let from = bench.now;
        bench.reach(0..backers, "a2");
        bench.reach(13..13 + u8::from(is_noted), "a1");
        bench.wait_tenths(35);
        assert_eq!(sendings(&bench, from), [second], "{backers} {is_noted}");
    }
}
