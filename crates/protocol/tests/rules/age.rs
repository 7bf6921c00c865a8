//! An old tip is not current, however freshly it is signed.

use std::time::Duration;

use kestrel_protocol::{ClockRefusal, Command, Input, Message, Reason};

use crate::bench::Bench;
use crate::provider::Provider;
use crate::world::at;

const QUIET_S: u64 = 13 * 63;
const DAY_S: i64 = 86_400;

#[test]
fn thirteen_quiet_intervals_end_the_sync() {
    let mut bench = Bench::synced(2);
    bench.wait(QUIET_S - 2);
    assert_eq!(bench.shows(), Ok("a1"));
    bench.wait(2);
    assert_eq!(bench.shows(), Err(Reason::ChainQuiet));
    bench.mine("b", "a1");
    bench.reach(0..2, "b2");
    assert_eq!(bench.shows(), Ok("b2"));
}

#[test]
fn a_replay_after_damage_does_not_make_an_old_tip_younger() {
    let mut bench = Bench::synced(2);
    bench.wait(QUIET_S);
    bench.fall_back_to("a0");
    bench.wait(1);
    assert_eq!(bench.machine.stats().applied_height, 1);
    assert_eq!(bench.shows(), Err(Reason::ChainQuiet));
}

#[test]
fn a_start_does_not_make_an_old_tip_younger() {
    for (age_s, shown) in [(QUIET_S, Ok("a1")), (QUIET_S + 60, Err(Reason::ChainQuiet))] {
        let mut bench = Bench::starting_after(3, age_s);
        bench.wait(1);
        assert_eq!(bench.shows(), shown);
    }
}

#[test]
fn providers_that_set_their_clocks_back_do_not_make_an_old_tip_younger() {
    let mut bench = Bench::starting_after(3, 6_000);
    bench.providers.iter_mut().for_each(|script| script.clock_error_s = -6_000);
    bench.wait(1);
    assert_eq!(bench.shows(), Err(Reason::Clock));
}

#[test]
fn a_header_that_no_provider_confirms_does_not_make_the_tip_younger() {
    let mut bench = Bench::synced(2);
    bench.wait(QUIET_S - 100);
    bench.mine("b", "a1");
    bench.announce(0, "b2");
    bench.wait(100);
    assert_eq!(bench.shows(), Err(Reason::ChainQuiet));
}

#[test]
fn a_drip_of_old_blocks_does_not_make_the_tip_younger() {
    let mut bench = Bench::synced(2);
    for (tip, is_synced) in [("a2", true), ("a3", false), ("a4", false)] {
        bench.wait(500);
        bench.reach(0..2, tip);
        assert_eq!(bench.shows(), if is_synced { Ok(tip) } else { Err(Reason::ChainQuiet) });
    }
}

#[test]
fn a_fast_clock_is_the_reason_only_while_most_providers_call_the_block_recent() {
    for (fast_providers, reason) in [(1, Reason::Clock), (2, Reason::ChainQuiet)] {
        let mut bench = Bench::new(3);
        bench.clock_error_s = DAY_S;
        bench.providers[..fast_providers].iter_mut().for_each(|it| it.clock_error_s = DAY_S);
        bench.wait(1);
        assert_eq!(bench.shows(), Err(reason));
        bench.reach(0..3, "a2");
        assert_eq!(bench.shows(), Err(reason));
        bench.wait(QUIET_S);
        assert_eq!(bench.shows(), Err(Reason::ChainQuiet));
    }
}

#[test]
fn a_right_clock_is_not_blamed_for_a_quiet_chain_beside_a_slow_provider() {
    let mut bench = Bench::starting_after(3, QUIET_S);
    (bench.providers[0].clock_error_s, bench.providers[1].clock_error_s) = (-DAY_S, -30);
    for _ in 0..120 {
        bench.wait(1);
        assert_ne!(bench.shows(), Err(Reason::Clock));
    }
    assert_eq!(bench.shows(), Err(Reason::ChainQuiet));
}

/// The owner accepts the providers' time.
fn accept(bench: &mut Bench) -> Result<(), ClockRefusal> {
    bench.give(Input::Command(Command::AcceptClock));
    bench.clock_accepted.take().unwrap().map(drop)
}

/// In whole minutes, to the nearest.
fn offset_minutes(bench: &Bench) -> u64 {
    (bench.status.unwrap().clock_offset.as_secs() + 30) / 60
}

#[test]
fn a_fast_clock_is_cured_at_once_by_its_owner_or_by_being_set() {
    for (is_set, offset) in [(false, 1_440), (true, 0)] {
        let mut bench = Bench::new(3);
        bench.clock_error_s = DAY_S;
        bench.wait(1);
        if is_set {
            bench.clock_error_s = 0;
            bench.sleep(0);
        } else {
            accept(&mut bench).unwrap();
        }
        bench.wait(1);
        assert_eq!((bench.shows(), offset_minutes(&bench)), (Ok("a1"), offset));
    }
}

#[test]
fn one_honest_clock_keeps_an_owner_from_accepting_the_time_of_frozen_liars() {
    for (own_error_s, is_blamed, outcome) in [
        (0, false, Err(ClockRefusal::NotAhead)),
        (0, true, Err(ClockRefusal::NotAhead)),
        (DAY_S, false, Ok(())),
    ] {
        let mut bench = Bench::starting_after(14, 6_000);
        (bench.clock_error_s, bench.providers[0].wrong_ledger) = (own_error_s, is_blamed);
        bench.providers[1..].iter_mut().for_each(|script| script.clock_error_s = -6_000);
        bench.wait(1);
        assert_eq!(bench.machine.providers()[0].blame.is_some(), is_blamed);
        assert_eq!(accept(&mut bench), outcome);
        assert_eq!(bench.shows(), Err(Reason::Clock));
    }
}

#[test]
fn an_owner_accepts_no_time_before_the_round_has_ended_or_from_half_of_the_roster() {
    let mut bench = Bench::new(4);
    (bench.clock_error_s, bench.providers[0].mute) = (DAY_S, true);
    bench.wait(1);
    assert_eq!(accept(&mut bench), Err(ClockRefusal::Asking));
    bench.providers[1].mute = true;
    bench.wait(60);
    assert_eq!(accept(&mut bench), Err(ClockRefusal::TooFewHeard { heard: 2, roster: 4 }));
    assert_eq!((bench.shows(), bench.records.clock), (Err(Reason::Clock), None));
}

#[test]
fn an_offset_is_dropped_when_the_system_clock_is_set() {
    for (step_s, is_kept) in [(-30, true), (30, true), (-90, false), (90, false)] {
        let mut bench = fast_node();
        bench.change(0..3, |script| script.mute = true);
        bench.clock_error_s += step_s;
        bench.sleep(0);
        assert_eq!(bench.records.clock.is_some(), is_kept, "{step_s}");
    }
}

#[test]
fn one_slow_liar_keeps_no_offset_by_which_to_pass_off_an_old_tip_later() {
    let mut bench = fast_node();
    bench.now += Duration::from_secs(2 * DAY_S as u64);
    bench.mine("b", "a2");
    bench.providers.iter_mut().for_each(|script| script.tip = "b3".into());
    (bench.clock_error_s, bench.providers[0].clock_error_s) = (0, -DAY_S);
    bench.restart();
    bench.wait(5);
    assert_eq!(bench.shows(), Ok("b3"));
    bench.providers[1..].iter_mut().for_each(|script| script.mute = true);
    bench.now += Duration::from_secs(40_000);
    bench.restart();
    bench.wait(30);
    assert_eq!(bench.shows(), Err(Reason::Clock));
}

#[test]
fn an_offset_is_dropped_if_the_clock_was_set_back_during_a_stop() {
    // Either the node sees that its clock has gone back, or most of the roster show it.
    for (stop_s, slow_providers, offset) in [(60, 3, 0), (2 * DAY_S, 1, 0), (2 * DAY_S, 2, 1_440)] {
        let mut bench = fast_node();
        bench.now += Duration::from_secs(2 * DAY_S as u64);
        bench.wait(1);
        bench.now += Duration::from_secs(stop_s as u64);
        bench.clock_error_s = 0;
        bench.providers[..slow_providers].iter_mut().for_each(|it| it.clock_error_s = -DAY_S);
        bench.restart();
        bench.wait(5);
        assert_eq!(offset_minutes(&bench), offset);
        assert_eq!(bench.records.clock.is_some(), offset > 0);
    }
}

#[test]
fn a_node_whose_clock_is_slow_goes_by_the_providers_clocks() {
    let old = Err(Reason::ChainQuiet);
    for (roster, age_s, shown) in [(4, 0, Ok("a1")), (4, 6_000, old), (3, 0, old), (3, 6_000, old)]
    {
        let mut bench = Bench::starting_after(roster, age_s);
        bench.clock_error_s = -DAY_S;
        bench.providers[1..3].iter_mut().for_each(|script| script.clock_error_s = DAY_S);
        bench.wait(1);
        assert_eq!(bench.shows(), shown);
    }
}

/// The providers are frozen at `a1`, and miners go on. `journal/bugs/K10.md` says why no node can tell.
#[test]
#[should_panic(expected = "open bug K10")]
fn a_node_whose_providers_are_all_frozen_says_so_within_three_intervals() {
    let mut bench = Bench::synced(3);
    bench.wait(3 * 63);
    assert_ne!(bench.shows(), Ok("a1"), "open bug K10");
}

#[test]
fn a_clock_that_is_slow_by_the_tips_age_does_not_make_it_younger() {
    for heard in [3, 1] {
        let mut bench = Bench::starting_after(3, 6_000);
        bench.clock_error_s = -6_000;
        bench.providers[heard..].iter_mut().for_each(|script| script.mute = true);
        bench.wait(30);
        assert_eq!(bench.shows(), Err(Reason::ChainQuiet), "{heard} heard");
    }
}

#[test]
fn a_slow_clock_makes_no_tip_younger_although_a_frozen_provider_agrees_with_it() {
    let mut bench = Bench::starting_after(3, 6_000);
    (bench.clock_error_s, bench.providers[0].clock_error_s) = (-6_000, -6_000);
    bench.wait(1);
    assert_eq!(bench.shows(), Err(Reason::ChainQuiet));
}

/// The limit in `journal/bugs/fast-providers-hold-slow-node.md`. In the second world all three are frozen.
#[test]
fn one_right_clock_among_fast_ones_cannot_be_told_from_a_slow_liar_until_the_next_block() {
    for age_s in [0, DAY_S] {
        let mut bench = Bench::starting_after(3, age_s as u64);
        (bench.clock_error_s, bench.providers[0].clock_error_s) = (-DAY_S - age_s, -age_s);
        bench.providers[1..].iter_mut().for_each(|script| script.clock_error_s = DAY_S - age_s);
        for _ in 0..60 {
            bench.wait(1);
            assert_eq!(bench.shows(), Err(Reason::ChainQuiet), "{age_s}");
        }
        if age_s == 0 {
            bench.reach(0..3, "a2");
            assert_eq!(bench.shows(), Ok("a2"));
        }
    }
}

#[test]
fn fast_clocks_hold_a_node_only_until_the_next_block_although_its_own_is_slow() {
    let mut bench = Bench::new(3);
    bench.clock_error_s = -DAY_S;
    bench.providers[1..].iter_mut().for_each(|script| script.clock_error_s = DAY_S);
    bench.wait(1);
    bench.reach(0..3, "a2");
    bench.wait(QUIET_S - 10);
    assert_eq!(bench.shows(), Ok("a2"));
}

/// The providers set their clocks back to when `tip` was mined, and pass it off as new.
fn drip(bench: &mut Bench, tip: &str) {
    set_providers_clocks(bench, -(bench.now.as_secs() as i64));
    bench.wait(30);
    bench.reach(0..3, tip);
}

#[test]
fn slow_clocks_make_no_drip_of_old_blocks_recent_for_a_node_that_has_seen_the_time_pass() {
    for error_at_start_s in [0, -DAY_S] {
        let mut bench = Bench::new(3);
        set_providers_clocks(&mut bench, error_at_start_s);
        for height in 2..12 {
            bench.wait(500);
            drip(&mut bench, &format!("a{height}"));
            assert_eq!(bench.shows(), if height == 2 { Ok("a2") } else { Err(Reason::Clock) });
            bench.sleep(4);
        }
    }
}

#[test]
fn a_restart_does_not_make_such_a_drip_recent_again() {
    let mut bench = Bench::synced(3);
    bench.wait(2 * QUIET_S);
    drip(&mut bench, "a2");
    bench.resume();
    drip(&mut bench, "a3");
    assert_eq!(bench.shows(), Err(Reason::Clock));
}

#[test]
fn a_fast_clock_recovers_although_most_providers_once_agreed_with_it() {
    let mut bench = fast_node();
    for (error_s, tip) in [(DAY_S, "a3"), (0, "a4")] {
        bench.change(0..2, |it| (it.clock_error_s, it.restarts) = (error_s, it.restarts + 1));
        bench.wait(30);
        bench.reach(0..3, tip);
    }
    assert_eq!(bench.shows(), Ok("a4"));
}

/// For 11 blocks the miners' clocks were `miners_error_s` fast. They have been right for the 100 since, up to `m113`.
fn fast_node_after_fast_miners(miners_error_s: u64) -> Bench {
    let (mut bench, mut tip) = (fast_node(), "a2".to_string());
    for height in 3..=113 {
        bench.wait(63);
        let clock = bench.now + Duration::from_secs(if height < 14 { miners_error_s } else { 0 });
        let earliest = Duration::from_secs(u64::from(bench.block(&tip).median_time()) + 1);
        let earliest = earliest.saturating_sub(at(Duration::ZERO).unix);
        bench.blocks.fork_at("m", &tip, 1, clock.max(earliest));
        tip = format!("m{height}");
        bench.reach(0..3, &tip);
    }
    bench
}

#[test]
fn a_fast_clock_recovers_although_most_miners_once_agreed_with_it() {
    assert_eq!(fast_node_after_fast_miners(0).shows(), Ok("m113"));
    assert_eq!(fast_node_after_fast_miners(3_600).shows(), Ok("m113"));
}

#[test]
fn such_a_node_recovers_once_its_clock_is_put_right_or_it_has_slept_as_long() {
    let cures: [fn(&mut Bench); 2] = [|bench| bench.clock_error_s = 0, |bench| bench.sleep(3_600)];
    for cure in cures {
        let mut bench = fast_node_after_fast_miners(3_600);
        cure(&mut bench);
        bench.wait(5);
        bench.mine("m", "m113");
        bench.reach(0..3, "m114");
        assert_eq!(bench.shows(), Ok("m114"));
    }
}

#[test]
fn a_node_that_has_overcounted_a_sleep_recovers_when_its_owner_accepts_the_time() {
    let mut bench = Bench::synced(3);
    set_providers_clocks(&mut bench, -DAY_S);
    bench.sleep(DAY_S as u64);
    bench.wait(5);
    accept(&mut bench).unwrap();
    bench.reach(0..3, "a2");
    assert_eq!(bench.shows(), Ok("a2"));
}

#[test]
fn slow_clocks_make_no_drip_of_old_blocks_recent_for_a_node_that_has_just_started() {
    let mut bench = Bench::starting_after(3, DAY_S as u64);
    drip(&mut bench, "a2");
    assert_eq!(bench.shows(), Err(Reason::Clock));
}

#[test]
fn half_of_the_rosters_clocks_make_no_tip_older() {
    let mut bench = Bench::new(4);
    bench.providers[..2].iter_mut().for_each(|script| script.clock_error_s = DAY_S);
    bench.wait(1);
    assert_eq!(bench.shows(), Ok("a1"));
}

/// `journal/bugs/N6.md` says why no node can do this.
#[test]
#[should_panic(expected = "open bug N6")]
fn a_slow_clock_makes_no_tip_younger_although_the_only_provider_in_reach_agrees_with_it() {
    let mut bench = Bench::starting_after(3, 6_000);
    (bench.clock_error_s, bench.providers[0].clock_error_s) = (-6_000, -6_000);
    bench.providers[1..].iter_mut().for_each(|script| script.mute = true);
    bench.wait(30);
    assert_ne!(bench.shows(), Ok("a1"), "open bug N6");
}

/// The limit in `journal/bugs/lone-fast-provider-ages-new-block.md`. In the second world the laptop is slow, and the
/// providers' full nodes trail by a day.
#[test]
fn providers_whose_clocks_are_all_fast_cannot_be_told_from_a_drip_of_old_blocks() {
    for (age_s, own_error_s, their_error_s) in [(0, 0, DAY_S), (DAY_S as u64, -DAY_S, 0)] {
        let mut bench = Bench::starting_after(3, age_s);
        bench.clock_error_s = own_error_s;
        set_providers_clocks(&mut bench, their_error_s);
        bench.wait(11);
        bench.reach(0..3, "a2");
        assert_eq!(bench.shows(), Err(Reason::ChainQuiet));
    }
}

#[test]
fn one_providers_clock_does_not_make_a_drip_of_old_blocks_recent() {
    let mut bench = Bench::starting_after(14, 6_000);
    bench.providers[0].clock_error_s = -6_000;
    bench.providers[1..].iter_mut().for_each(|script| script.mute = true);
    bench.wait(30);
    assert_eq!(bench.shows(), Err(Reason::Clock));
    bench.reach(0..1, "a2");
    bench.wait(30);
    assert_eq!(bench.shows(), Err(Reason::Clock));
}

/// A node whose clock is a day ahead, whose owner has accepted the providers' time, and which has just seen `a2` arrive.
fn fast_node() -> Bench {
    let mut bench = Bench::new(3);
    bench.clock_error_s = DAY_S;
    bench.wait(1);
    accept(&mut bench).unwrap();
    bench.reach(0..3, "a2");
    assert_eq!(bench.shows(), Ok("a2"));
    bench
}

fn is_old(bench: &Bench) -> bool {
    matches!(bench.shows(), Err(Reason::ChainQuiet | Reason::Clock))
}

fn set_providers_clocks(bench: &mut Bench, error_s: i64) {
    bench.providers.iter_mut().for_each(|script| script.clock_error_s = error_s);
}

#[test]
fn a_node_whose_clock_is_fast_stays_synced_across_a_restart() {
    for tip in ["a2", "a4"] {
        let mut bench = fast_node();
        bench.providers.iter_mut().for_each(|script| script.tip = tip.into());
        bench.restart();
        bench.wait(5);
        assert_eq!(bench.shows(), Ok(tip));
    }
}

#[test]
fn a_node_whose_clock_is_fast_is_synced_after_a_restart_beside_one_provider_until_the_block_is_old()
{
    for (away_s, shown) in [(60, Ok("a2")), (QUIET_S + 60, Err(Reason::ChainQuiet))] {
        let mut bench = fast_node();
        bench.change(1..3, |script| script.mute = true);
        bench.restart();
        bench.wait(away_s);
        assert_eq!(bench.shows(), shown);
        bench
            .change(1..3, |script| (script.mute, script.clock_error_s) = (false, -(away_s as i64)));
        bench.wait(120);
        assert_eq!(bench.shows().ok(), shown.ok());
    }
}

#[test]
fn a_node_whose_clock_is_fast_is_synced_after_a_short_sleep_in_which_a_block_came() {
    let mut bench = fast_node();
    bench.providers.iter_mut().for_each(|script| script.tip = "a3".into());
    bench.now += Duration::from_secs(100);
    bench.give(Input::Woke);
    bench.wait(5);
    assert_eq!(bench.shows(), Ok("a3"));
}

#[test]
fn a_node_whose_clock_is_fast_is_synced_at_a_new_tip_after_a_long_absence() {
    let shows_new_tip = |clock_error_s| {
        let mut bench = fast_node();
        bench.clock_error_s = clock_error_s;
        bench.now += Duration::from_secs(2 * QUIET_S);
        bench.mine("b", "a2");
        bench.providers.iter_mut().for_each(|script| script.tip = "b3".into());
        bench.restart();
        bench.wait(30);
        bench.shows().map(|tip| tip == "b3")
    };
    assert_eq!(shows_new_tip(0), Ok(true), "a clock that has been put right");
    assert_eq!(shows_new_tip(DAY_S), Ok(true));
}

#[test]
fn providers_correct_a_fast_clock_by_no_more_than_they_did_before() {
    let mut bench = fast_node();
    bench.now += Duration::from_secs(2 * QUIET_S);
    bench.mine("b", "a2");
    assert_eq!(return_to_frozen_tip(bench, "b3", QUIET_S + 100, 300), Err(Reason::Clock));
}

#[test]
fn a_clock_that_has_been_put_right_is_corrected_no_more() {
    for (sees_a_block, age_s) in [(false, 6_000), (true, DAY_S)] {
        let mut bench = fast_node();
        bench.clock_error_s = 0;
        bench.sleep(0);
        if sees_a_block {
            bench.wait(5);
            bench.reach(0..3, "a3");
        }
        assert_eq!(return_to_frozen_tip(bench, "a4", age_s as u64, age_s), Err(Reason::Clock));
    }
}

fn return_to_frozen_tip(
    mut bench: Bench,
    tip: &str,
    away_s: u64,
    set_back_s: i64,
) -> Result<(), Reason> {
    bench.now += Duration::from_secs(away_s);
    bench.providers.iter_mut().for_each(|script| script.tip = tip.into());
    set_providers_clocks(&mut bench, -set_back_s);
    bench.restart();
    bench.wait(30);
    bench.shows().map(drop)
}

#[test]
fn a_node_whose_clock_jumps_ahead_between_two_blocks_needs_its_owner_only_once() {
    let mut bench = Bench::synced(3);
    bench.reach(0..3, "a2");
    bench.clock_error_s = 9_000;
    // A driver takes any jump of the wall clock for a sleep.
    bench.give(Input::Woke);
    bench.wait(5);
    assert_eq!(bench.shows(), Err(Reason::Clock));
    accept(&mut bench).unwrap();
    bench.restart();
    bench.wait(5);
    assert_eq!(bench.shows(), Ok("a2"));
    bench.wait(QUIET_S);
    assert_eq!(bench.shows(), Err(Reason::ChainQuiet));
}

#[test]
fn restarts_give_a_frozen_tip_no_more_time_although_providers_set_their_clocks_back() {
    let mut restarted = fast_node();
    let mut synced_for = 0;
    for second in 1..QUIET_S + 200 {
        if second % 100 == 0 {
            set_providers_clocks(&mut restarted, -(second as i64));
            restarted.restart();
        }
        restarted.wait(1);
        assert!(second < QUIET_S + 60 || restarted.shows().is_err(), "after {second} s");
        synced_for += u64::from(restarted.shows().is_ok());
    }
    assert!(synced_for > QUIET_S - 20, "{synced_for}");
}

#[test]
fn a_fast_clock_that_is_set_back_between_two_runs_does_not_make_a_frozen_tip_younger() {
    // Either the providers' clocks tell the truth, or the node can see that its own went back.
    for (set_back_s, providers_error_s) in [(5_900, 0), (7_000, -6_000), (DAY_S, -6_000)] {
        let mut bench = fast_node();
        bench.now += Duration::from_secs(6_000);
        bench.clock_error_s -= set_back_s;
        set_providers_clocks(&mut bench, providers_error_s);
        bench.restart();
        bench.wait(5);
        assert!(is_old(&bench), "{set_back_s}");
    }
}

/// Whether a node that starts again and again ever takes the frozen tip `b3` for recent once it is old.
fn is_ever_deceived(mut bench: Bench, for_s: i64) -> bool {
    bench.mine("b", "a2");
    bench.now += Duration::from_secs(QUIET_S);
    bench.providers.iter_mut().for_each(|script| script.tip = "b3".into());
    (0..for_s / 300).any(|_| {
        bench.now += Duration::from_secs(300);
        bench.restart();
        bench.wait(5);
        !is_old(&bench)
    })
}

#[test]
fn providers_that_set_their_clocks_back_at_a_new_block_pass_off_no_old_tip_later() {
    for jump_s in [0, 100] {
        let mut bench = Bench::new(3);
        set_providers_clocks(&mut bench, -6_000);
        bench.wait(1);
        bench.reach(0..3, "a2");
        bench.clock_error_s = jump_s;
        bench.give(Input::Woke);
        bench.wait(5);
        assert_eq!(bench.shows(), Ok("a2"));
        assert!(!is_ever_deceived(bench, 6_000), "{jump_s}");
    }
}

#[test]
fn providers_that_trail_by_a_day_from_the_start_pass_off_no_old_tip_later() {
    let mut bench = Bench::starting_after(3, DAY_S as u64);
    set_providers_clocks(&mut bench, -DAY_S);
    bench.wait(1);
    bench.reach(0..3, "a2");
    assert_eq!(bench.shows(), Err(Reason::Clock));
    assert!(!is_ever_deceived(bench, 6_000));
}

#[test]
fn a_pause_that_only_the_wall_clock_shows_does_not_keep_a_block_recent() {
    for heard in [3, 1] {
        let mut bench = Bench::synced(3);
        bench.reach(0..3, "a2");
        assert_eq!(bench.shows(), Ok("a2"));
        bench.providers[heard..].iter_mut().for_each(|script| script.mute = true);
        bench.clock_error_s = DAY_S;
        set_providers_clocks(&mut bench, DAY_S);
        bench.give(Input::Woke);
        bench.wait(30);
        assert_eq!(bench.shows(), Err(Reason::ChainQuiet), "{heard} heard");
    }
}

#[test]
fn statements_from_a_run_with_a_fast_clock_are_not_taken_for_new_ones() {
    let mut bench = Bench::new(1);
    let kept = [10, 20, 30, 40].map(|ahead_s| {
        set_providers_clocks(&mut bench, ahead_s);
        bench.sign(0, None)
    });
    set_providers_clocks(&mut bench, 0);
    bench.providers[0].restarts += 1;
    let peer = bench.meet_relay();
    assert_eq!(bench.shows(), Ok("a1"));
    bench.providers[0].mute = true;
    for statement in kept {
        bench.wait(10);
        bench.give(Input::Received { peer, message: Message::Statements(vec![statement.into()]) });
    }
    assert_eq!(bench.shows(), Err(Reason::NoProvider));
}

#[test]
fn a_node_stays_synced_while_its_only_provider_restarts() {
    let mut bench = Bench::synced(1);
    bench.providers[0].restarts += 1;
    bench.reach(0..1, "a2");
    for _ in 0..60 {
        bench.wait(1);
        assert_eq!(bench.shows(), Ok("a2"));
    }
}

#[test]
fn a_provider_whose_clock_is_put_right_signs_the_right_time_under_a_new_boot() {
    for (set_back_s, follows) in [(30, false), (DAY_S as u64, true)] {
        let mut provider = Provider::new();
        let (first_boot, _) = provider.clock();
        provider.set_back = Duration::from_secs(set_back_s);
        provider.give(Input::Woke);
        provider.wait(1);
        let (boot, time) = provider.clock();
        let set_back = at(provider.now).unix.saturating_sub(time).as_secs();
        assert_eq!((boot != first_boot, set_back), (follows, set_back_s * u64::from(follows)));
    }
}
