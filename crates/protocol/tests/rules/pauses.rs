//! A virtual machine whose clocks both stand still while it is paused. Only the providers' show the gap.

use std::time::Duration;

use kestrel_protocol::{Message, Reason};

use crate::bench::Bench;

const DAY_S: i64 = 86_400;

/// A node that has seen `a2` arrive, and has then been paused. `b3` to `b11` were mined just before it resumed.
fn paused(roster: u8, seconds: i64) -> Bench {
    let mut bench = Bench::synced(roster);
    bench.reach(0..roster, "a2");
    for height in 2..11 {
        let parent = format!("{}{height}", if height == 2 { "a" } else { "b" });
        bench.blocks.fork_at("b", &parent, 1, Duration::from_secs(seconds as u64 - 11 + height));
    }
    bench.providers.iter_mut().for_each(|script| script.clock_error_s = seconds);
    bench
}

#[track_caller]
fn assert_leaves_a2(bench: &mut Bench, after_s: u64) {
    bench.wait(after_s);
    for second in after_s..120 {
        assert_ne!(bench.shows(), Ok("a2"), "after {second} s");
        bench.wait(1);
    }
}

#[test]
fn a_paused_guest_judges_its_block_by_the_providers_clocks() {
    for heard in [3, 1] {
        let mut bench = paused(3, DAY_S);
        bench.providers[heard..].iter_mut().for_each(|script| script.mute = true);
        assert_leaves_a2(&mut bench, 19);
        assert_eq!(bench.shows(), Err(Reason::ChainQuiet));
    }
}

#[test]
fn a_paused_guest_asks_afresh_once_every_heartbeat_runs_ahead() {
    let mut bench = paused(3, 300);
    bench.providers.iter_mut().for_each(|script| script.tip = "b11".into());
    let heartbeats = (0..3).map(|provider| bench.sign(provider, None).into()).collect();
    for through in 0..3 {
        bench.relay(through, Message::Statements(Vec::clone(&heartbeats)));
    }
    assert_leaves_a2(&mut bench, 0);
    assert_eq!(bench.shows(), Ok("b11"));
}

#[test]
fn a_frozen_provider_does_not_spare_a_paused_guest_the_wait_for_a_slow_one() {
    let mut bench = paused(3, 300);
    bench.waive(0..2);
    let honest = &mut bench.providers[2];
    (honest.tip, honest.dial_takes) = ("b11".into(), Duration::from_secs(7));
    assert_leaves_a2(&mut bench, 19);
    assert_eq!(bench.shows(), Ok("b11"));
}

#[test]
fn a_provider_that_was_down_before_a_pause_does_not_hide_it() {
    for (seconds, tip) in [(DAY_S, "a2"), (300, "a11")] {
        let mut bench = Bench::new(3);
        bench.providers[2].mute = true;
        bench.wait(11);
        bench.reach(0..2, "a2");
        assert_eq!(bench.shows(), Ok("a2"));
        bench.providers.iter_mut().for_each(|it| (it.clock_error_s, it.mute) = (seconds, false));
        for script in &mut bench.providers[..2] {
            (script.tip, script.dial_takes) = (tip.into(), Duration::from_secs(7));
        }
        assert_leaves_a2(&mut bench, 19);
    }
}

#[test]
fn dead_providers_clocks_keep_no_paused_guest_off_the_chain() {
    for dead in [1, 2] {
        let mut bench = paused(5, DAY_S);
        bench.waive(1..5);
        bench.providers[0].tip = "b11".into();
        bench.providers[dead..].iter_mut().for_each(|script| script.mute = true);
        assert_leaves_a2(&mut bench, 19);
        assert_eq!(bench.shows(), Ok("b11"));
    }
}

#[test]
fn nor_do_they_if_a_frozen_provider_was_paused_with_it() {
    let mut bench = paused(5, DAY_S);
    bench.waive(1..2);
    (bench.providers[0].tip, bench.providers[1].clock_error_s) = ("b11".into(), 0);
    bench.providers[2..].iter_mut().for_each(|script| script.mute = true);
    assert_leaves_a2(&mut bench, 19);
    assert_eq!(bench.shows(), Ok("b11"));
}

#[test]
fn headers_that_most_clocks_put_off_are_not_followed_and_end_the_sync_at_a_lead_of_three() {
    for (tip, shown) in [("b4", Ok("a2")), ("b5", Err(Reason::AwaitingProviders))] {
        let mut bench = paused(3, DAY_S);
        bench.providers[0].tip = tip.into();
        bench.providers[1..].iter_mut().for_each(|script| script.clock_error_s = 0);
        for seconds in [19, 100] {
            bench.wait(seconds);
            assert_eq!((bench.shows(), bench.machine.stats().applied_height), (shown, 2));
        }
        bench.reach(1..3, "a5");
        assert_eq!(bench.shows(), Ok("a5"));
    }
}

#[test]
fn a_dissent_from_an_earlier_block_does_not_hide_such_headers() {
    let mut bench = Bench::synced(3);
    bench.blocks.fork_at("b", "a2", 3, Duration::from_secs(DAY_S as u64));
    bench.change(1..3, |script| script.lacks = Some("a2".into()));
    bench.reach(0..1, "b5");
    bench.wait(30);
    assert_eq!(bench.shows(), Err(Reason::AwaitingProviders));
}

#[test]
fn clocks_that_keep_leaping_stop_no_node_beside_one_steady_provider() {
    let mut bench = Bench::new(5);
    bench.providers[4].dial_takes = Duration::from_secs(2);
    for second in 0..200 {
        bench.wait(1);
        bench.change(0..4, |script| script.clock_error_s += 6);
        if second == 10 {
            bench.reach(0..5, "a2");
        }
        assert!(second < 3 || bench.shows().is_ok(), "{:?} after {second} s", bench.shows());
    }
}

/// The last provider's clock is an hour fast. The first `down` are never heard.
fn beside_a_fast_clock(roster: u8, down: usize) -> Bench {
    let mut bench = Bench::new(roster);
    bench.providers[..down].iter_mut().for_each(|script| script.mute = true);
    bench.providers.last_mut().unwrap().clock_error_s = 3_600;
    bench.wait(11);
    bench
}

#[track_caller]
fn leave_only_the_last(bench: &mut Bench, tip: &str) {
    bench.change(0..bench.providers.len() as u8 - 1, |script| script.mute = true);
    bench.wait(100);
    assert_eq!(bench.shows(), Ok(tip));
}

#[test]
fn a_fast_provider_that_is_left_alone_does_not_age_a_block_that_the_node_saw_arrive() {
    for (roster, down) in [(3, 0), (5, 3)] {
        let mut bench = beside_a_fast_clock(roster, down);
        bench.reach(0..roster, "a2");
        bench.wait(15);
        leave_only_the_last(&mut bench, "a2");
        bench.sleep(60);
        bench.wait(30);
        assert_eq!(bench.shows(), Ok("a2"));
    }
}

#[test]
fn nor_does_it_age_any_block_once_most_of_the_roster_have_shown_it_to_be_fast() {
    leave_only_the_last(&mut beside_a_fast_clock(3, 0), "a1");

    let mut bench = Bench::new(3);
    (bench.providers[2].mute, bench.providers[2].clock_error_s) = (true, 3_600);
    bench.wait(11);
    bench.reach(0..2, "a2");
    bench.change(2..3, |script| (script.mute, script.tip) = (false, "a2".into()));
    bench.wait(60);
    leave_only_the_last(&mut bench, "a2");
}

#[test]
fn a_fast_provider_that_is_left_alone_still_shows_a_pause() {
    for tip in ["a1", "a2"] {
        let mut bench = beside_a_fast_clock(3, 0);
        bench.reach(0..3, tip);
        bench.change(0..2, |script| script.mute = true);
        bench.wait(100);
        assert_eq!(bench.shows(), Ok(tip));
        bench.providers[2].clock_error_s += 1_000;
        bench.wait(60);
        assert_eq!(bench.shows(), Err(Reason::ChainQuiet));
    }
}

#[test]
fn a_fast_clock_that_is_put_right_during_a_pause_does_not_hide_it() {
    let mut bench = beside_a_fast_clock(3, 0);
    bench.reach(0..3, "a2");
    bench.providers[2].restarts += 1;
    bench.providers.iter_mut().for_each(|script| script.clock_error_s = 3_600);
    assert_leaves_a2(&mut bench, 19);
}

#[test]
fn nor_does_a_lone_one_that_was_put_right_before() {
    let mut bench = beside_a_fast_clock(3, 0);
    bench.reach(0..3, "a2");
    bench.change(2..3, |it| (it.clock_error_s, it.restarts) = (0, 1));
    leave_only_the_last(&mut bench, "a2");
    bench.providers[2].clock_error_s = 3_600;
    assert_leaves_a2(&mut bench, 19);
}

#[test]
fn nor_one_that_was_alone_when_the_block_came() {
    let mut bench = beside_a_fast_clock(3, 2);
    bench.reach(0..3, "a2");
    bench.wait(15);
    bench.change(2..3, |it| (it.clock_error_s, it.restarts) = (0, 1));
    leave_only_the_last(&mut bench, "a2");
    bench.providers[2].clock_error_s = 3_600;
    assert_leaves_a2(&mut bench, 19);
}

#[test]
fn a_block_that_comes_just_after_a_pause_does_not_pass_the_pause_off_as_a_fast_clock() {
    for phase in 0..10 {
        let mut bench = Bench::synced(3);
        bench.wait(phase);
        // Its last word keeps the others' leaps from counting as a sleep for a while.
        bench.reach(0..1, "a1");
        bench.providers[0].mute = true;
        bench.change(1..3, |script| (script.clock_error_s, script.tip) = (DAY_S, "a2".into()));
        assert_leaves_a2(&mut bench, 19);
    }
}

/// The limit in `journal/bugs/lone-fast-provider-ages-new-block.md`. The second world has a slow laptop and an old block.
#[test]
fn a_node_that_starts_beside_only_a_fast_provider_cannot_tell_it_from_a_frozen_one() {
    let mut frozen = Bench::starting_after(3, 3_600);
    frozen.clock_error_s = -3_600;
    frozen.providers[..2].iter_mut().for_each(|script| script.mute = true);
    frozen.wait(11);
    let mut fast = beside_a_fast_clock(3, 2);
    assert_eq!([fast.shows(), frozen.shows()], [Err(Reason::ChainQuiet); 2]);
    fast.change(0..1, |script| script.mute = false);
    fast.wait(60);
    leave_only_the_last(&mut fast, "a1");
}

#[test]
fn two_fast_providers_that_are_left_alone_age_no_later_block() {
    let mut bench = Bench::new(5);
    bench.providers[3..].iter_mut().for_each(|script| script.clock_error_s = 3_600);
    bench.wait(11);
    bench.change(0..3, |script| script.mute = true);
    bench.wait(100);
    bench.reach(3..5, "a2");
    bench.wait(30);
    assert_eq!(bench.shows(), Ok("a2"));
}

#[test]
fn most_of_the_roster_undo_what_a_slow_liar_has_shown_a_slow_laptop() {
    let mut bench = Bench::starting_after(3, 6_000);
    (bench.clock_error_s, bench.providers[0].clock_error_s) = (-6_000, -6_000);
    bench.providers[2].mute = true;
    bench.wait(30);
    bench.change(2..3, |script| script.mute = false);
    bench.wait(60);
    assert_eq!(bench.shows(), Err(Reason::ChainQuiet));
    bench.change(0..1, |script| script.mute = true);
    bench.change(2..3, |script| script.mute = true);
    bench.wait(100);
    assert_eq!(bench.shows(), Err(Reason::ChainQuiet));
}

#[test]
fn a_slow_liar_that_is_quick_to_sign_makes_no_right_clock_seem_fast() {
    for late_tenths in [0, 5] {
        let mut bench = Bench::starting_after(3, 6_000);
        (bench.clock_error_s, bench.providers[0].clock_error_s) = (-6_000, -6_000);
        bench.providers[2].dial_takes = Duration::from_millis(100 * late_tenths);
        for _ in 0..300 {
            bench.wait_tenths(1);
            bench.change(0..1, |_| {});
            assert_eq!(bench.shows().ok(), None, "{late_tenths}");
        }
    }
}

#[test]
fn a_node_that_wakes_on_a_branch_that_has_lost_is_synced_as_soon_as_it_has_replayed() {
    let mut bench = Bench::synced(5);
    bench.reach(0..5, "a3");
    bench.fork("b", "a1", 9);
    bench.providers.iter_mut().for_each(|script| script.tip = "b10".into());
    bench.sleep(90);
    assert_eq!(bench.shows(), Ok("b10"));
}
