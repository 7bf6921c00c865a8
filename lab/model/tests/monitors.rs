//! Real monitors among real nodes: what they save, and what they must never cost.

use kestrel_model::{Outcome, Settings, play};
use kestrel_scenario::{Mode, Options, Timeline};

const WORLD: &str = "
[run]
give_up_s = 100

[world]
live_outputs = 500
other_transactions = 20
mean_transfers = 2
snapshot_age_blocks = 30

[[fleet]]
name = 'laptops'

[[fleet]]
name = 'away'
share = 0.5
start = { away = { blocks = 10 } }

[[step]]
at_s = 10
do = 'mine'
repeat = 6
every_s = 2

[[step]]
at_s = 100
do = 'start'
nodes = 'away'
event = 'wake'
";

/// A step, with `;` between its keys.
fn step(at_s: f64, keys: &str) -> String {
    format!("[[step]]\nat_s = {at_s}\n{}\n", keys.replace("; ", "\n"))
}

fn outcome_of(monitors: u32, steps: &[String]) -> Outcome {
    scaled_outcome_of(1, monitors, steps)
}

fn scaled_outcome_of(scale: u32, monitors: u32, steps: &[String]) -> Outcome {
    let world = WORLD.replace("[run]", &format!("[run]\nscale = {scale}"));
    let scenario = format!("[homes]\nmonitors = {monitors}\n{world}{}", steps.concat());
    let options = Options { mode: Mode::Model, nodes: Some(20), seed: 1, size: None };
    let timeline = Timeline::parse("test", &scenario, options).unwrap();
    play(&timeline, &Settings::new(&timeline)).unwrap()
}

/// The providers that are down have missed six blocks, which a wallet can read itself.
fn median_wake_after_short_gap(monitors: u32, steps: &[String]) -> f64 {
    let report = outcome_of(monitors, steps).report;
    assert!(report.passed(), "{report}");
    report.waits["wake"].p50_s
}

/// They have missed 17, which it can't.
fn median_wake(monitors: u32, steps: &[String]) -> f64 {
    median_wake_after_short_gap(
        monitors,
        &[steps, &[step(25.0, "do = 'mine'; blocks = 11")]].concat(),
    )
}

#[test]
fn six_providers_that_have_long_been_of_no_use_delay_a_wake_only_without_monitors() {
    let lies =
        ["'silent'", "'frozen', 'ignore-wallets'"].map(|lies| format!("'lie'; lies = [{lies}]"));
    for fault in ["'stop'", "'pause'", "'partition'"].map(String::from).into_iter().chain(lies) {
        let steps = [step(1.0, &format!("providers = [1, 3, 5, 7, 9, 11]; do = {fault}"))];
        let [aided, unaided] = [3, 0].map(|monitors| median_wake(monitors, &steps));
        // A provider that is heard has 5 s to answer for the blocks that it does have.
        let limit = if fault.contains("frozen") { 8.0 } else { 3.0 };
        assert!(aided <= limit && unaided >= 45.0, "{fault}: {aided} and {unaided} s");
        let aided = median_wake_after_short_gap(3, &steps);
        assert!(aided <= limit, "{fault}: {aided} s after a short gap");
    }
}

#[test]
fn a_provider_that_has_missed_a_few_blocks_holds_a_wake_only_briefly_even_without_monitors() {
    let wait = median_wake_after_short_gap(0, &[step(1.0, "do = 'stop'; providers = [3]")]);
    assert!(wait <= 5.0, "{wait} s");
}

#[test]
fn a_laptop_whose_lid_has_broken_its_connections_is_helped_like_one_that_starts() {
    let steps = [
        step(1.0, "do = 'pause'; providers = [3]"),
        step(30.0, "do = 'sleep'; nodes = 'laptops'; share = 0.5; for_s = 40; event = 'lid'"),
    ];
    let report = outcome_of(3, &steps).report;
    assert!(report.passed() && report.waits["lid"].p50_s <= 3.0, "{report}");
}

#[test]
fn two_sound_monitors_are_enough_and_one_is_not() {
    let outage = step(1.0, "do = 'pause'; providers = [3]");
    for fault in ["stop", "pause", "partition"] {
        let strike = |at_s, monitor| step(at_s, &format!("do = '{fault}'; monitors = [{monitor}]"));
        let two = median_wake(3, &[outage.clone(), strike(90.0, 0)]);
        // One is gone before the blocks come, since a root of all three would end the wait by itself.
        let one = median_wake(3, &[outage.clone(), strike(1.0, 0), strike(90.0, 1)]);
        assert!(two <= 3.0 && one >= 45.0, "{fault}: {two} and {one} s");
    }
}

/// The line is a fifth of what a monitor's own soundings take, and so stands for 2 Mbit/s.
#[test]
fn a_scaled_monitor_keeps_up_on_a_line_that_has_room_for_its_callers() {
    let line = "down_mbit = 0.02; up_mbit = 0.02; round_trip_ms = 80";
    let steps = [
        step(1.0, &format!("do = 'line'; monitors = 'all'; {line}")),
        step(1.0, "do = 'pause'; providers = [3]"),
        step(25.0, "do = 'mine'; blocks = 11"),
    ];
    let report = scaled_outcome_of(100, 3, &steps).report;
    assert!(report.passed() && report.waits["wake"].p50_s <= 10.0, "{report}");
}

#[test]
fn a_monitor_vouches_for_no_time_before_its_own_outage() {
    let outage = step(1.0, "do = 'pause'; providers = [3]");
    for fault in ["kill", "sleep", "partition"] {
        let strike = |whom| step(70.0, &format!("do = '{fault}'; monitors = {whom}; for_s = 10"));
        let third_is_gone = step(1.0, "do = 'stop'; monitors = [2]");
        let wait = median_wake(3, &[outage.clone(), third_is_gone, strike("[0, 1]")]);
        assert!((25.0..33.0).contains(&wait), "{fault}: {wait} s");
        // A root of all three needs no timing.
        let wait = median_wake(3, &[outage.clone(), strike("'all'")]);
        assert!((5.0..15.0).contains(&wait), "{fault}: {wait} s beside such a root");
    }
}

#[test]
fn nodes_that_are_awake_ask_nothing_when_a_provider_dies_or_the_chain_reorganises() {
    let steps = [
        step(130.0, "do = 'pause'; providers = [3]"),
        step(150.0, "do = 'reorg'; depth = 6; blocks = 7"),
        step(220.0, "do = 'mine'"),
    ];
    let [calm, stormy] = [&steps[2..], &steps].map(|steps| outcome_of(3, steps).monitor_reports);
    assert_eq!(calm, stormy);
}

/// Whether every promise holds, and no node that wakes is synced before the one honest provider, which
/// is 6 s slow, has answered. The others tell `lie`, and the chain changes 100 ms before the wake.
fn waits_for_the_honest(honest: u32, (lie, change): (&str, &str), false_monitors: &str) -> bool {
    let others = Vec::from_iter((0..14).filter(|provider| *provider != honest));
    let steps = [
        step(
            1.0,
            &format!(
                "do = 'lie'; providers = [{honest}]; lies = [{{ slow = {{ delay_ms = 6000 }} }}]"
            ),
        ),
        step(
            1.0,
            &format!(
                "do = 'lie'; monitors = {false_monitors}; lies = ['false-outages']; together = true"
            ),
        ),
        step(40.0, &format!("do = 'lie'; providers = {others:?}; lies = ['{lie}']")),
        step(40.0, "do = 'lie'; nodes = 'laptops'; lies = ['replay-statements', 'withhold']"),
        step(30.0, "do = 'start'; nodes = 'away'"),
        step(95.0, "do = 'sleep'; nodes = 'away'; for_s = 5"),
        step(99.9, change),
        step(105.0, "do = 'expect'; nodes = 'away'; state = 'unsynced'"),
        step(115.0, "do = 'mine'; blocks = 2"),
    ];
    let report = outcome_of(3, &steps).report;
    println!("{report}");
    report.passed()
}

const FROZEN: (&str, &str) = ("frozen", "do = 'reorg'; depth = 6; blocks = 7");
const INVALID: (&str, &str) = ("invalid-blocks", "do = 'mine-invalid'");

#[test]
fn one_slow_honest_provider_is_heard_against_thirteen_liars_hostile_relays_and_a_false_monitor() {
    for attack in [FROZEN, INVALID] {
        assert!(waits_for_the_honest(0, attack, "[]"), "{attack:?}");
        // A false monitor accuses six providers in a row, and so one of these.
        assert!([0, 5, 10].iter().all(|&honest| waits_for_the_honest(honest, attack, "[0]")));
    }
}

/// This is the assumption that `docs/promises.md` states. It also shows that the test above can fail.
#[test]
fn monitors_that_all_lie_shut_a_slow_honest_provider_out() {
    assert!([0, 5, 10].iter().any(|&honest| !waits_for_the_honest(honest, INVALID, "'all'")));
}
