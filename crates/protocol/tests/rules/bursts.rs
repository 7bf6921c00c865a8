//! Blocks that come at once bar no provider. Only the node's own wait does.

use crate::bench::Bench;
use crate::rivals::BREAKS;

/// Three of seven providers back five invalid blocks above `b111`, and the other four reject them.
fn assert_outvotes_liars(bench: &mut Bench) {
    bench.mine("b", "b111");
    bench.reach(0..7, "b112");
    assert_eq!(bench.shows(), Ok("b112"));
    bench.mine("x", "b112");
    (113..117).for_each(|height| bench.mine("x", &format!("x{height}")));
    bench.change(3..7, |script| script.dissent = Some("x113".into()));
    bench.reach(0..3, "x117");
    for _ in 0..700 {
        bench.wait(1);
        let shown = bench.shows();
        assert!(!shown.is_ok_and(|it| it.starts_with('x')), "shows the invalid block {shown:?}");
    }
}

#[test]
fn providers_that_trail_a_burst_of_valid_blocks_keep_their_noes() {
    for (step, seconds) in [(110, 2), (1, 2), (55, 120), (110, 900)] {
        for interrupt in BREAKS {
            let mut bench = Bench::synced(7);
            bench.fork("b", "a1", 110);
            for height in (1 + step..=111).step_by(step) {
                bench.reach(0..1, &format!("b{height}"));
                bench.change(1..7, |_| {});
            }
            bench.wait(seconds);
            bench.reach(1..7, "b111");
            interrupt(&mut bench);
            bench.wait(240);
            assert_outvotes_liars(&mut bench);
        }
    }
}

#[test]
fn short_lags_never_add_up_to_a_count() {
    let mut bench = Bench::synced(3);
    bench.fork("b", "a1", 1_000);
    for height in (5..1_000).step_by(5) {
        bench.reach(0..1, &format!("b{height}"));
        bench.change(1..3, |_| {});
        bench.wait(5);
        bench.reach(1..3, &format!("b{height}"));
    }
    assert_eq!(bench.machine.providers()[1].conflicts, None);
}

#[test]
fn liars_that_hold_a_node_up_and_then_give_in_are_barred() {
    let mut bench = Bench::synced(3);
    bench.fork("b", "a1", 120);
    for height in (13..=121).step_by(12) {
        assert!(!bench.machine.providers()[1].overruled, "at {height}");
        bench.reach(0..1, &format!("b{height}"));
        bench.change(1..3, |_| {});
        bench.wait(90);
        bench.reach(1..3, &format!("b{height}"));
    }
    assert!(bench.machine.providers()[1].overruled);
}

#[test]
fn a_saved_bar_that_no_wait_backs_is_void() {
    let mut bench = Bench::synced(7);
    bench.fork("b", "a1", 110);
    bench.reach(0..7, "b111");
    let gain = serde_json::json!({ "total": 0, "counted_to": 9 });
    for provider in 1..7 {
        let saved = serde_json::json!({
            "provider": provider, "disputed": bench.block("b2").id(), "blocks": 99, "branch": gain, "own_side": gain,
            "barred_until": 1_111, "times_barred": 1,
        });
        bench.records.conflicts.push(serde_json::from_value(saved).unwrap());
    }
    bench.resume();
    bench.wait(20);
    assert_eq!(bench.shows(), Ok("b111"));
    assert_outvotes_liars(&mut bench);
}

/// A limit of promise 3. The node is synced throughout the second lag.
#[test]
fn a_count_that_is_half_earned_is_completed_with_no_wait() {
    let mut bench = Bench::synced(3);
    bench.fork("b", "a1", 170);
    for (tip, is_synced) in [("b53", false), ("b171", true)] {
        assert!(!bench.machine.providers()[1].overruled);
        bench.reach(0..1, tip);
        bench.change(1..3, |_| {});
        bench.wait(310);
        assert_eq!(bench.shows().is_ok(), is_synced);
        bench.reach(1..3, tip);
    }
    assert!(bench.machine.providers()[1].overruled);
}

/// They give in by one block or by all three, and may dissent meanwhile.
#[test]
fn a_majority_that_trails_by_three_for_under_6_s_at_a_time_is_barred() {
    for (step, dissents) in [(1, false), (1, true), (3, false)] {
        let mut bench = Bench::synced(3);
        let (mut own, mut holds) = (1, 0);
        bench.fork("b", "a1", 1);
        for height in 3..700 {
            bench.mine("b", &format!("b{}", height - 1));
            bench.reach(0..1, &format!("b{height}"));
            bench.change(1..3, |it| it.dissent = dissents.then(|| format!("b{}", own + 1)));
            bench.wait_tenths(59);
            if bench.machine.providers()[1].overruled {
                break;
            }
            if height == own + 3 {
                assert!(bench.shows().is_err(), "at {height}");
                (own, holds) = (own + step, holds + 1);
                bench.change(1..3, |it| (it.tip, it.dissent) = (format!("b{own}"), None));
            }
            bench.wait(3);
        }
        assert!((100..=200).contains(&holds), "{holds} holds, by {step}, {dissents}");
    }
}
