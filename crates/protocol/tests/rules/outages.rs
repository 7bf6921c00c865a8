//! The node's own outage costs no provider its say, however it shows.

use std::time::Duration;

use kestrel_chain::Chain;
use kestrel_protocol::CloseReason::{self, Local, Refused, Reset};
use kestrel_protocol::limits::HEARTBEAT;
use kestrel_protocol::{Input, Reason, Standing};

use crate::bench::Bench;

/// How a dead line, a firewall and a captive portal end a dial.
const OUTAGES: [CloseReason; 3] = [Local, Refused, Reset];

#[track_caller]
fn assert_shows_none(bench: &mut Bench, seconds: u64, is_wrong: impl Fn(&Chain) -> bool) {
    for second in 0..seconds {
        if let Ok(shown) = bench.shows() {
            assert!(!is_wrong(&bench.block(shown)), "it shows {shown} after {second} s");
        }
        bench.wait(1);
    }
}

/// No block of this branch above `a1`, where every bench starts, is shown, nor any that builds on one.
#[track_caller]
pub fn assert_never_shows(bench: &mut Bench, tip: &str, seconds: u64) {
    let tip = bench.block(tip);
    let shared = tip.fork_point(&bench.block("a1")).unwrap().height();
    let first = tip.ancestor(shared + 1).unwrap().id();
    assert_shows_none(bench, seconds, |shown| shown.contains(first));
}

/// The same, for a branch whose blocks under this one may be shown.
#[track_caller]
pub fn assert_never_reaches(bench: &mut Bench, block: &str, seconds: u64) {
    let block = bench.block(block).id();
    assert_shows_none(bench, seconds, |shown| shown.contains(block));
}

/// Neither this stale block nor any ancestor is shown.
#[track_caller]
pub fn assert_never_stays_at(bench: &mut Bench, block: &str, seconds: u64) {
    let block = bench.block(block);
    assert_shows_none(bench, seconds, |shown| block.contains(shown.id()));
}

#[test]
fn an_outage_is_not_taken_for_the_refusal_of_absent_providers_that_have_returned() {
    for (outage, absence) in
        OUTAGES.into_iter().flat_map(|outage| (25..35).map(move |s| (outage, s)))
    {
        let mut bench = Bench::synced(5);
        bench.heartbeat = HEARTBEAT / 2;
        bench.change(2..5, |script| script.mute = true);
        bench.wait(absence);
        bench.change(2..5, |script| (script.mute, script.is_unrelayed) = (false, true));
        bench.outage = Some(outage);
        bench.reach(0..2, "a2");
        assert_never_shows(&mut bench, "a2", 2);
        bench.outage = None;
        assert_never_shows(&mut bench, "a2", 20);
        assert_eq!(bench.standing(2), Standing::Current, "{outage:?}");
    }
}

#[test]
fn a_start_before_the_network_is_up_does_not_let_a_stale_majority_end_the_round() {
    for outage in OUTAGES {
        for seconds in 0..8 {
            let mut bench = Bench::new(5);
            bench.waive(1..5);
            let honest = &mut bench.providers[0];
            (honest.tip, honest.dial_takes) = ("a9".into(), Duration::from_secs(7));
            bench.outage = Some(outage);
            bench.wait(seconds);
            bench.outage = None;
            assert_never_stays_at(&mut bench, "a1", 60);
            assert_eq!(bench.shows(), Ok("a9"), "{outage:?} for {seconds} s");
        }
    }
}

#[test]
fn a_slow_provider_has_a_whole_round_after_the_line_drops_or_the_node_moves() {
    let breaks: [fn(&mut Bench); 2] = [Bench::drop_line, |bench| bench.give(Input::Moved)];
    for break_line in breaks {
        for seconds in 0..9 {
            let mut bench = Bench::synced(3);
            bench.heartbeat = HEARTBEAT / 2;
            bench.change(1..3, |script| {
                (script.is_unrelayed, script.dial_takes) = (true, Duration::from_secs(6));
            });
            bench.reach(0..1, "a2");
            bench.wait(seconds);
            break_line(&mut bench);
            assert_never_shows(&mut bench, "a2", 25);
            assert_eq!(bench.standing(1), Standing::Current);
        }
    }
}

#[test]
fn a_provider_that_refused_once_is_awaited_if_it_takes_the_next_call() {
    let mut bench = Bench::new(3);
    bench.waive(1..3);
    bench.providers[1..].iter_mut().for_each(|stale| stale.dial_takes = Duration::from_secs(1));
    let honest = &mut bench.providers[0];
    (honest.tip, honest.refuses, honest.dial_takes) = ("a9".into(), true, Duration::from_secs(4));
    bench.wait(0);
    bench.providers[0].refuses = false;
    assert_never_stays_at(&mut bench, "a1", 30);
    assert_eq!(bench.shows(), Ok("a9"));
}

/// The last provider takes every call and never answers. The one before it may feign each drop with it.
#[test]
fn liars_that_keep_feigning_a_drop_hold_a_round_for_a_bounded_time() {
    for liars in [2..3, 1..3] {
        let mut bench = Bench::new(3);
        bench.providers[2].answer_takes = Duration::from_secs(1_000);
        for _ in 0..4 {
            bench.wait(5);
            assert_eq!(bench.shows(), Err(Reason::Starting));
            liars.clone().for_each(|liar| bench.end_connections(liar, Local));
            bench.reach(0..1, "a1");
        }
        bench.wait(5);
        assert_eq!(bench.shows(), Ok("a1"), "{liars:?}");
    }
}

#[test]
fn a_node_is_synced_one_round_after_the_last_true_drop() {
    for drops in 1..10 {
        let mut bench = Bench::new(3);
        bench.providers[2].mute = true;
        for _ in 0..drops {
            bench.wait(5);
            assert!(bench.shows().is_err());
            bench.drop_line();
        }
        bench.wait(10);
        assert_eq!(bench.shows(), Ok("a1"), "{drops} drops");
    }
}

/// The first provider feigns a drop every second, the second is honest and the third hangs.
#[test]
fn an_honest_answer_ends_the_restarts_that_a_lone_liar_brings_about() {
    for (full, dial_s) in [(false, 7), (true, 7), (true, 0)] {
        let mut bench = Bench::new(3);
        let honest = &mut bench.providers[1];
        (honest.full, honest.dial_takes) = (full, Duration::from_secs(dial_s));
        bench.providers[2].mute = true;
        let is_synced = (0..20).any(|_| {
            bench.wait(1);
            bench.end_connections(0, Local);
            bench.shows() == Ok("a1")
        });
        assert!(is_synced, "{full}, {dial_s}");
    }
}

#[test]
fn a_round_does_not_count_the_time_in_which_the_nodes_own_firewall_refuses_dials() {
    let shows_invalid_block = |outage: std::ops::Range<u64>, dial_s| {
        let mut bench = Bench::synced(5);
        for honest in &mut bench.providers[2..] {
            honest.is_unrelayed = true;
            honest.dial_takes = Duration::from_secs(dial_s);
        }
        bench.reach(0..2, "a2");
        (0..45).any(|second| {
            bench.outage = outage.contains(&second).then_some(Refused);
            bench.wait(1);
            bench.shows() == Ok("a2")
        })
    };
    assert!(!shows_invalid_block(0..0, 0) && !shows_invalid_block(0..0, 2));
    let is_shown = [shows_invalid_block(2..9, 0), shows_invalid_block(1..4, 2)];
    assert_eq!(is_shown, [false; 2]);
}

#[test]
fn a_liar_that_hangs_does_not_hide_a_firewall_that_refuses_dials() {
    for end in 4..30 {
        let mut bench = Bench::synced(6);
        bench.providers[2].mute = true;
        for honest in &mut bench.providers[3..] {
            honest.is_unrelayed = true;
            honest.dial_takes = Duration::from_secs(2);
        }
        bench.reach(0..2, "a2");
        for second in 0..60 {
            [0, 1, 3, 4, 5].into_iter().for_each(|at| bench.providers[at].refuses = second < end);
            assert_never_shows(&mut bench, "a2", 1);
        }
    }
}

#[test]
fn hosts_that_refuse_every_dial_hold_a_block_only_until_its_backer_can_be_called() {
    let mut bench = Bench::synced(3);
    bench.change(1..3, |script| script.mute = true);
    bench.outage = Some(Refused);
    bench.reach(0..1, "a2");
    // No block wins while no backer can be called.
    assert_never_shows(&mut bench, "a2", 44);
    bench.outage = None;
    bench.wait(14);
    assert_eq!(bench.shows(), Ok("a2"));
}
#[test]
fn no_short_outage_in_a_round_lets_a_minority_carry_a_block() {
    let spells = (0..8).flat_map(|start| [start..start + 1, start..start + 6]);
    for (spell, outage) in spells.flat_map(|spell| OUTAGES.map(|outage| (spell.clone(), outage))) {
        for drops_connections in [false, true] {
            let mut bench = Bench::synced(5);
            bench.heartbeat = HEARTBEAT / 5;
            for honest in &mut bench.providers[2..] {
                honest.is_unrelayed = true;
                honest.dial_takes = Duration::from_secs(5);
            }
            bench.reach(0..2, "a2");
            for second in 0..45 {
                bench.outage = spell.contains(&second).then_some(outage);
                if drops_connections && second == spell.start {
                    bench.drop_line();
                }
                bench.wait(1);
                assert_ne!(bench.shows(), Ok("a2"), "{outage:?} in {spell:?}, {drops_connections}");
            }
        }
    }
}

#[test]
fn a_node_is_synced_within_two_seconds_of_its_lines_return() {
    for (outage, seconds) in [None, Some(Local), Some(Refused)]
        .into_iter()
        .flat_map(|it| [1, 3, 4, 9, 100].map(|s| (it, s)))
    {
        let mut bench = Bench::new(5);
        bench.outage = outage;
        bench.change(0..5, |script| script.mute = true);
        bench.wait(seconds);
        bench.outage = None;
        bench.change(0..5, |script| script.mute = false);
        bench.wait(2);
        assert_eq!(bench.shows(), Ok("a1"), "{outage:?} for {seconds} s");
        assert!((0..5).all(|provider| bench.standing(provider) == Standing::Current));
    }
}

#[test]
fn a_former_relay_shows_at_once_that_a_captive_portal_has_let_go() {
    let mut bench = Bench::new(3);
    let relay = bench.meet_relay();
    bench.outage = Some(Reset);
    bench.give(Input::Closed { peer: relay, reason: Reset });
    bench.drop_line();
    bench.wait(100);
    bench.outage = None;
    bench.wait(2);
    assert_eq!(bench.shows(), Ok("a1"));
}

/// The lengths of an outage after which a starting node has shown the block of its `quick` stale providers.
fn outages_that_favour_the_quick(quick: u8, set_outage: fn(&mut Bench, bool)) -> Vec<u64> {
    let shows_stale_block = |&length: &u64| {
        let mut bench = Bench::new(3);
        bench.waive(0..quick);
        for honest in &mut bench.providers[quick.into()..] {
            (honest.tip, honest.dial_takes) = ("a9".into(), Duration::from_secs(5));
        }
        bench.wait(1);
        set_outage(&mut bench, true);
        let is_shown = (0..length + 40).any(|second| {
            if second == length {
                set_outage(&mut bench, false);
            }
            bench.wait(1);
            bench.shows() == Ok("a1")
        });
        assert!(is_shown || bench.shows() == Ok("a9"), "after {length} s");
        is_shown
    };
    (7..70).filter(shows_stale_block).collect()
}

#[test]
fn a_line_that_goes_silent_after_the_first_answers_costs_no_provider_its_say() {
    for quick in [1, 2] {
        let silence = |bench: &mut Bench, is_on| bench.change(0..3, |script| script.mute = is_on);
        assert_eq!(outages_that_favour_the_quick(quick, silence), [0; 0]);
    }
}

#[test]
fn an_outage_in_which_nobody_is_heard_may_last_longer_than_a_firewall_is_believed() {
    for quick in [1, 2] {
        let portal = |bench: &mut Bench, is_on: bool| {
            bench.outage = is_on.then_some(Reset);
            bench.change(0..3, |script| script.mute = is_on);
            bench.reset_dials();
        };
        assert_eq!(outages_that_favour_the_quick(quick, portal), [0; 0]);
    }
}

#[test]
fn a_firewall_that_swallows_dials_lets_no_minority_carry_a_block() {
    for end in 8..40 {
        let mut bench = Bench::synced(5);
        bench.change(2..5, |honest| honest.is_unrelayed = true);
        bench.reach(0..2, "a2");
        for second in 0..80 {
            let dial_takes = Duration::from_secs(if second < end { 1_000 } else { 2 });
            bench.providers.iter_mut().for_each(|script| script.dial_takes = dial_takes);
            assert_never_shows(&mut bench, "a2", 1);
        }
    }
}

#[test]
fn hosts_that_let_every_dial_hang_hold_a_block_only_until_its_backer_can_be_called() {
    let mut bench = Bench::synced(3);
    bench.change(1..3, |script| script.mute = true);
    bench.providers[0].dial_takes = Duration::from_secs(1_000);
    bench.reach(0..1, "a2");
    // No block wins while no backer can be called.
    assert_never_shows(&mut bench, "a2", 65);
    bench.providers[0].dial_takes = Duration::ZERO;
    bench.wait(30);
    assert_eq!(bench.shows(), Ok("a2"));
}

#[test]
fn hosts_that_fail_every_test_of_the_line_hold_a_round_for_a_bounded_time() {
    // The test fails after 6.5 s, or 14.5 s if it hangs. Then come 30 s with the clock stopped, a heartbeat and a round.
    for (outage, seconds) in [(Some(Refused), 48), (None, 56)] {
        let mut bench = Bench::new(3);
        bench.heartbeat = HEARTBEAT / 10;
        bench.providers[2].mute = true;
        bench.wait(0);
        bench.outage = outage;
        bench.providers.iter_mut().for_each(|it| it.dial_takes = Duration::from_secs(1_000));
        bench.wait(seconds);
        assert_eq!(bench.shows(), Ok("a1"), "{outage:?}");
    }
}

#[test]
fn a_backer_that_answers_each_roll_call_and_fails_the_tests_after_it_holds_a_block_for_a_bounded_time()
 {
    // A round begins again at most 3 times, each after 14.5 s for the test, 30 s with the clock stopped and a heartbeat.
    const SECONDS: u64 = 3 * 55 + 13;
    for refuses in [true, false] {
        let mut bench = Bench::synced(3);
        bench.change(1..3, |script| script.mute = true);
        bench.reach(0..1, "a2");
        let mut fails_until = bench.now;
        for _ in 0..10 * SECONDS {
            let fails = bench.now < fails_until;
            bench.outage = (fails && refuses).then_some(Refused);
            bench.providers[0].dial_takes = Duration::from_secs(if fails { 1_000 } else { 0 });
            bench.dialled.clear();
            bench.wait_tenths(1);
            if !fails && bench.dialled.iter().any(|(_, provider, _)| *provider == 0) {
                fails_until = bench.now + Duration::from_secs(30);
            }
            assert!(bench.shows().is_ok(), "{refuses}");
        }
        assert_eq!(bench.shows(), Ok("a2"), "{refuses}");
    }
}

#[test]
fn no_number_of_drops_that_the_system_reports_costs_a_provider_its_say() {
    for drops in 1..10 {
        let mut bench = Bench::new(3);
        bench.waive(0..2);
        let honest = &mut bench.providers[2];
        (honest.tip, honest.dial_takes) = ("a9".into(), Duration::from_secs(7));
        for _ in 0..drops {
            assert_never_stays_at(&mut bench, "a1", 5);
            bench.give(Input::Moved);
        }
        assert_never_stays_at(&mut bench, "a1", 30);
        assert_eq!(bench.shows(), Ok("a9"), "{drops} drops");
    }
}

/// Whether a starting node shows the block of its stale providers, beside an honest one that is slow to dial.
fn drops_favour_the_stale(roster: u8, full: bool, drops: u32, drop: fn(&mut Bench)) -> bool {
    let mut bench = Bench::new(roster);
    bench.waive(0..roster - 1);
    bench.providers[1..].iter_mut().for_each(|script| script.full = full);
    let honest = bench.providers.last_mut().unwrap();
    (honest.tip, honest.dial_takes, honest.full) = ("a9".into(), Duration::from_secs(7), false);
    let is_shown = (1..50 * drops + 600).any(|tenth| {
        bench.wait_tenths(1);
        if tenth % 50 == 0 && tenth <= 50 * drops {
            drop(&mut bench);
        }
        bench.shows() == Ok("a1")
    });
    if is_shown {
        bench.wait(60);
    }
    assert_eq!(bench.shows(), Ok("a9"), "{roster}, {full}, {drops}");
    is_shown
}

#[test]
fn a_fourth_drop_of_the_line_costs_no_provider_its_say() {
    for (roster, full) in [(3, false), (3, true), (14, false), (14, true)] {
        let is_wrong = |drops: &u32| drops_favour_the_stale(roster, full, *drops, Bench::drop_line);
        assert_eq!(Vec::from_iter((1..14).filter(is_wrong)), [0; 0], "{roster}, {full}");
    }
}

/// The limit of `journal/bugs/fourth-drop-ends-round.md`.
#[test]
fn a_provider_that_hangs_up_before_each_drop_cuts_the_wait_short_only_from_the_fourth() {
    let drop = |bench: &mut Bench| {
        bench.hang_up(1);
        bench.drop_line();
    };
    let is_short = [1, 2, 3, 4].map(|drops| drops_favour_the_stale(3, true, drops, drop));
    assert_eq!(is_short, [false, false, false, true]);
}
