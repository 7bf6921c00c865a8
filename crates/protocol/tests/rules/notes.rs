//! A note keeps its whole weight through restarts, upgrades and outages, and no more than that.

use kestrel_protocol::{FirstVoteRecord, Message, Reason};
use serde_json::json;

use crate::bench::Bench;
use crate::outages::assert_never_shows;
use crate::rivals::{BREAKS, forked};

#[track_caller]
pub fn assert_shows_no_invalid_block(bench: &mut Bench) {
    for second in 0..70 {
        assert!(
            !bench.shows().is_ok_and(|it| it.starts_with('x')),
            "{:?} after {second} s",
            bench.shows()
        );
        bench.wait(1);
    }
}

#[test]
fn a_tip_whose_header_never_comes_lengthens_no_lead() {
    for interrupt in BREAKS {
        let mut bench = forked(5, 10);
        bench.change(3..5, |script| script.mute = true);
        bench.reach(0..2, "x6");
        bench.change(2..3, |it| (it.tip, it.dissent) = ("v5".into(), Some("x2".into())));
        bench.change(2..3, |script| script.mute = true);
        bench.change(0..2, |script| script.teases = true);
        bench.providers[2].tip = "v6".into();
        let word = bench.sign(2, None).into();
        bench.relay(0, Message::Statements(vec![word]));
        bench.wait(8);
        bench.change(0..2, |script| script.teases = false);
        interrupt(&mut bench);
        assert_shows_no_invalid_block(&mut bench);
    }
}

#[test]
fn nor_does_the_record_of_release_0_6_0() {
    let mut bench = forked(5, 10);
    bench.change(2..5, |script| script.mute = true);
    let work = |name| {
        u128::from_be_bytes(bench.block(name).work().to_be_bytes()[16..].try_into().unwrap()) as u64
    };
    let no = json!({
        "block": bench.block("x2").id(), "ground": kestrel_protocol::Ground::Rejected, "is_outvoted": false, "majority": [], "is_spent": false,
        "rival": { "work": work("v5"), "shared": work("a1") },
    });
    let noes = json!({ "time_ms": 5, "list": [no], "lost_by": null });
    let record = json!({
        "verified": [bench.block("a1").id()], "majority_work": 0, "least_time_s": 0,
        "noes": [[2, noes]], "conflicts": [],
    });
    bench.providers[..2].iter_mut().for_each(|it| it.tip = "x6".into());
    bench.records.votes = serde_json::from_value::<FirstVoteRecord>(record).unwrap().into();
    bench.resume();
    assert_shows_no_invalid_block(&mut bench);
}

#[test]
fn nor_does_an_outdated_record() {
    let mut bench = forked(5, 10);
    bench.change(4..5, |script| script.mute = true);
    bench.reach(0..2, "x6");
    bench.change(2..4, |it| (it.tip, it.dissent) = ("v5".into(), Some("x2".into())));
    bench.change(2..4, |script| script.mute = true);
    bench.records.votes.mark_incomplete(5);
    bench.resume();
    assert_shows_no_invalid_block(&mut bench);
}

#[test]
fn noes_to_a_shown_block_add_up_although_they_are_in_reach_by_turns() {
    let mut bench = forked(14, 10);
    bench.change(2..14, |script| script.mute = true);
    bench.wait(30);
    bench.reach(0..2, "x5");
    bench.wait(30);
    assert_eq!(bench.shows(), Ok("x5"));
    for honest in 2..14 {
        bench.change(honest..honest + 1, |it| (it.mute, it.dissent) = (false, Some("x2".into())));
        bench.wait(25);
        bench.change(honest..honest + 1, |it| it.mute = true);
        bench.wait(25);
    }
    bench.reach(0..2, "x6");
    assert_never_shows(&mut bench, "x6", 70);
}

#[test]
fn an_outage_of_the_nodes_own_bars_nobody() {
    let mut bench = Bench::synced(14);
    bench.mine("b", "a1");
    bench.reach(0..1, "b2");
    bench.reach(1..14, "a1");
    bench.change(0..14, |script| script.mute = true);
    for height in 2..110 {
        bench.wait(60);
        bench.mine("b", &format!("b{height}"));
    }
    assert_eq!(bench.shows(), Err(Reason::NoProvider));
    bench.change(0..1, |it| (it.mute, it.tip) = (false, "b110".into()));
    bench.wait(70);
    bench.change(1..14, |it| (it.mute, it.tip) = (false, "b110".into()));
    bench.wait(70);
    assert!(bench.machine.providers().iter().all(|it| it.conflicts.is_none()));
    bench.mine("x", "b110");
    bench.mine("x", "x111");
    bench.mine("x", "x112");
    bench.change(1..14, |it| it.dissent = Some("x111".into()));
    bench.reach(0..1, "x113");
    assert_never_shows(&mut bench, "x113", 70);
}

#[test]
fn liars_that_follow_each_known_tip_with_a_made_up_one_hold_a_node_for_a_hundred_blocks() {
    for every in [1, 7, 30] {
        let mut bench = Bench::synced(3);
        bench.fork("x", "a1", 1);
        bench.mine("b", "a1");
        bench.reach(0..1, "b2");
        bench.reach(1..3, "a1");
        bench.change(1..3, |script| (script.tip, script.teases) = ("x2".into(), true));
        for height in 3..115 {
            bench.mine("b", &format!("b{}", height - 1));
            bench.reach(0..1, &format!("b{height}"));
            for second in 0..60 {
                (1..3).filter(|_| second % every == 0).for_each(|liar| bench.tease(liar));
                bench.wait(1);
                assert!(height < 105 || bench.shows().is_ok(), "every {every} s, at {height}");
            }
        }
    }
}

/// A datagram brings no header.
#[test]
fn a_split_just_after_the_answers_to_a_poll_does_not_hide_their_tips() {
    for tenths in 30..60 {
        let mut bench = forked(5, 5);
        bench.change(1..5, |it| (it.is_unrelayed, it.full, it.tip) = (true, true, "v2".into()));
        bench.reach(0..1, "x5");
        bench.wait_tenths(tenths);
        bench.change(1..5, |script| script.mute = true);
        assert_shows_no_invalid_block(&mut bench);
    }
}

/// The dissent comes without the headers of its branch, so no side is saved with it, and names a block far above the fork.
#[test]
fn a_restart_that_loses_a_dissenters_headers_does_not_move_the_fork_up_to_its_dissent() {
    let mut bench = Bench::synced(3);
    bench.fork("v", "a1", 30);
    bench.fork("x", "a1", 200);
    bench.providers[2].mute = true;
    bench.change(1..2, |it| (it.tip, it.dissent) = ("v31".into(), Some("x50".into())));
    bench.providers[1].mute = true;
    bench.providers[0].tip = "x201".into();
    bench.restart();
    assert_shows_no_invalid_block(&mut bench);
}

#[test]
fn a_restart_that_loses_a_dissenters_headers_does_not_move_the_fork_up_to_the_shown_block() {
    let mut bench = Bench::synced(3);
    bench.fork("v", "a1", 18);
    bench.fork("x", "a20", 200);
    bench.reach(0..3, "a20");
    bench.providers[2].mute = true;
    bench.change(1..2, |it| (it.tip, it.dissent) = ("v19".into(), Some("x21".into())));
    bench.providers[1].mute = true;
    bench.providers[0].tip = "x220".into();
    bench.resume();
    assert_shows_no_invalid_block(&mut bench);
}
