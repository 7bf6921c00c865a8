//! Loads that fill the uplinks, and so can keep nodes unsynced beside an honest provider.

use kestrel_model::{Outcome, Settings, play};
use kestrel_scenario::{Mode, Options, Report, Timeline};

fn report(scenario: &str, nodes: u32) -> Report {
    let options = Options { mode: Mode::Model, nodes: Some(nodes), seed: 1, size: None };
    let timeline = Timeline::parse("test", scenario, options).unwrap();
    play(&timeline, &Settings::new(&timeline)).unwrap().report
}

#[test]
fn a_crowd_drains_on_thin_uplinks_under_fast_blocks() {
    let scenario = "
        [run]
        give_up_s = 30
        [world]
        live_outputs = 500
        other_transactions = 20
        mean_transfers = 2
        [providers]
        count = 7
        line = { down_mbit = 100, up_mbit = 0.075, round_trip_ms = 80 }
        [[step]]
        at_s = 1
        do = 'mine'
        repeat = 40
        every_s = 4.5
        event = 'main'
        [[step]]
        at_s = 0
        do = 'kill'
        nodes = 'all'
        [[step]]
        at_s = 2
        do = 'start'
        nodes = 'all'
        event = 'crowd'";
    let report = report(scenario, 150);
    assert!(report.waits["crowd"].max_s < 90.0, "{report}");
}

#[test]
fn a_node_that_is_behind_catches_up_while_full_blocks_fill_the_uplinks() {
    let scenario = "
        [world]
        live_outputs = 20_000
        snapshot_age_blocks = 10
        [[fleet]]
        name = 'laptops'
        [[fleet]]
        name = 'late'
        share = 0.1
        start = { away = { blocks = 6 } }
        [[step]]
        at_s = 1
        do = 'mine'
        size = 'full'
        repeat = 45
        every_s = 0.8
        event = 'main'
        [[step]]
        at_s = 5
        do = 'start'
        nodes = 'late'
        event = 'late'";
    let report = report(scenario, 200);
    assert!(report.waits["late"].max_s < 25.0, "{report}");
}

#[test]
fn a_starved_fleet_leaves_room_on_the_providers_lines() {
    let scenario = "
        [run]
        give_up_s = 40
        [world]
        live_outputs = 5_000
        snapshot_age_blocks = 2
        [providers]
        count = 3
        line = { down_mbit = 100, up_mbit = 4, round_trip_ms = 80 }
        [[fleet]]
        name = 'starved'
        [[fleet]]
        name = 'healthy'
        share = 0.04
        [[step]]
        at_s = 1
        do = 'slow-cpu'
        nodes = 'starved'
        times = 3000
        [[step]]
        at_s = 2
        do = 'mine'
        repeat = 8
        every_s = 15
        event = 'main'
        [[step]]
        at_s = 30
        do = 'sleep'
        nodes = 'healthy'
        over_s = 40
        for_s = 20
        event = 'nap'";
    let options = Options { mode: Mode::Model, nodes: Some(600), seed: 1, size: None };
    let timeline = Timeline::parse("test", scenario, options).unwrap();
    let Outcome { report, provider_loads, .. } =
        play(&timeline, &Settings::new(&timeline)).unwrap();
    // Of the run's 150 s, overloaded visitors may take 38, and members take about 25.
    let most_bytes = provider_loads.iter().map(|load| load.sent.bytes).max().unwrap();
    let busy_s = most_bytes * 8 / 4_000_000;
    assert!(busy_s < 88 && report.waits["nap"].never == 0, "{busy_s} s\n{report}");
}

/// Every node loses its anchors and its connections at once.
const NAP: &str = "
    [[step]]
    at_s = 350
    do = 'sleep'
    nodes = 'all'
    for_s = 5";

/// Among 300 nodes, each has as much of these lines as one of 200,000 has of 100 Mbit/s.
/// The measured block comes 200 s after the nap.
fn scaled_world(providers: u32, disturbance: &str) -> String {
    let scenario = "
        [run]
        give_up_s = 60
        [homes]
        wallets = false
        [world]
        live_outputs = 500
        snapshot_age_blocks = 2
        mean_transfers = 1
        other_transactions = 1
        [[fleet]]
        start = { away = { blocks = 1 } }
        [[step]]
        at_s = 1
        do = 'start'
        nodes = 'all'
        over_s = 320
        [[step]]
        at_s = 5
        do = 'mine'
        every_s = 60
        [[step]]
        at_s = 555
        do = 'mine'
        event = 'main'";
    let line = "line = { down_mbit = 0.15, up_mbit = 0.15, round_trip_ms = 80 }";
    format!("{scenario}{disturbance}\n[providers]\ncount = {providers}\n{line}")
}

fn on_scaled_lines(providers: u32, nodes: u32, disturbance: &str) -> Report {
    let report = report(&scaled_world(providers, disturbance), nodes);
    assert_eq!(report.wrong_balances, 0, "{report}");
    report
}

#[test]
fn scaled_lines_carry_a_calm_full_fleet_and_a_tenth_that_naps() {
    for (nodes, disturbance) in [(300, ""), (30, NAP)] {
        let report = on_scaled_lines(3, nodes, disturbance);
        assert!(report.waits["main"].max_s < 10.0, "{report}");
    }
}

#[test]
fn a_full_fleet_recovers_from_a_nap() {
    let report = on_scaled_lines(3, 300, NAP);
    assert!(report.waits["main"].max_s < 10.0, "{report}");
}

/// One provider is dead and one hangs.
const BAD_DAY: &str = "
    [[step]]
    at_s = 0
    do = 'kill'
    providers = [3]
    [[step]]
    at_s = 0
    do = 'pause'
    providers = [6]";

fn recovers_on_a_bad_day(how: &str, seconds: u32) -> Report {
    let disturbance = format!(
        "{BAD_DAY}
        [[step]]
        at_s = 350
        do = '{how}'
        nodes = 'all'
        for_s = {seconds}
        event = 'back'"
    );
    let report = on_scaled_lines(14, 300, &disturbance);
    assert!(report.waits["back"].max_s < 120.0 && report.waits["main"].max_s < 10.0, "{report}");
    report
}

#[test]
fn a_full_fleet_recovers_from_a_stall_on_a_bad_day() {
    recovers_on_a_bad_day("pause", 5);
}

#[test]
fn a_full_fleet_recovers_from_a_long_sleep_on_a_bad_day() {
    recovers_on_a_bad_day("sleep", 70);
}

#[test]
fn a_full_fleet_that_wakes_together_is_synced_within_a_minute() {
    for seconds in [5, 70] {
        let report = recovers_on_a_bad_day("sleep", seconds);
        assert!(report.waits["back"].max_s < 60.0, "{report}");
    }
}

#[test]
fn a_full_fleets_wallets_recover_from_a_deep_fork_on_a_bad_day() {
    let fork = "
        [[step]]
        at_s = 350
        do = 'reorg'
        depth = 20
        blocks = 21
        event = 'back'
        [[step]]
        at_s = 700
        do = 'mine'
        event = 'late'";
    let scenario = scaled_world(14, &format!("{BAD_DAY}{fork}"))
        .replace("wallets = false", "wallets = true")
        .replace("snapshot_age_blocks = 2", "snapshot_age_blocks = 30");
    let report = report(&scenario, 300);
    assert!(report.passed() && report.waits["back"].never == 0, "{report}");
    assert!(report.waits["late"].max_s < 10.0, "{report}");
}

/// For 90 s every home's line is so thin and lossy that heartbeats and answers come late.
#[test]
#[should_panic(expected = "open bug late-heartbeats-jam-the-fleet")]
fn a_full_fleet_is_synced_within_a_minute_of_a_jams_end() {
    let scenario = "
        run = { scale = 667, give_up_s = 200 }
        homes = { wallets = false }
        world = { live_outputs = 20000, snapshot_age_blocks = 2, mean_transfers = 1, other_transactions = 1 }
        fleet = [{ start = { away = { blocks = 1 } } }]
        step = [
            { at_s = 0, do = 'kill', providers = [3] },
            { at_s = 0, do = 'pause', providers = [6] },
            { at_s = 1, do = 'start', nodes = 'all', over_s = 320 },
            { at_s = 5, do = 'mine', every_s = 60, repeat = 6 },
            { at_s = 350, do = 'line', nodes = 'all', down_mbit = 0.005, up_mbit = 0.005, round_trip_ms = 80, loss = 0.2 },
            { at_s = 351, do = 'mine', size = 'mean', event = 'during' },
            { at_s = 411, do = 'mine', every_s = 60, repeat = 4 },
            { at_s = 440, do = 'line', nodes = 'all', down_mbit = 100, up_mbit = 20, round_trip_ms = 80 },
            { at_s = 441, do = 'mine', event = 'back' },
            { at_s = 640, do = 'mine', event = 'main' },
        ]";
    let report = report(scenario, 300);
    assert!(report.passed() && report.waits["back"].max_s < 60.0, "{report}");
    // The cross-check dials about 100 times for each node. That keeps a jam going on shared links.
    let calls = &report.waits["during"].load.as_ref().unwrap().calls;
    let is_sparing = calls["question"] + calls["unheard"] < 50 * 200_000;
    assert!(is_sparing, "open bug late-heartbeats-jam-the-fleet\n{report}");
}

/// One provider signs false ledger hashes, and a block comes while a crowd catches up by proofs.
#[test]
fn a_crowds_disputes_with_one_provider_make_no_node_catch_up_twice() {
    let scenario = "
        run.give_up_s = 60
        world = { live_outputs = 5_000, snapshot_age_blocks = 260, mean_transfers = 2, other_transactions = 200 }
        fleet = [{ start = 'release' }]
        step = [
            { at_s = 0, do = 'lie', providers = [9], lies = ['wrong-ledger-hash'] },
            { at_s = 1, do = 'start', nodes = 'all', over_s = 30, event = 'main' },
            { at_s = 26, do = 'mine' },
        ]";
    let report = report(scenario, 2_000);
    assert!(report.passed(), "{report}");
    assert!(report.resources.rollbacks == 0, "{report}");
}

/// That is 3,750 orders a second. With a third of the scale, all are bought.
#[test]
#[should_panic(expected = "open bug orders-fill-providers-lines")]
fn orders_are_bought_at_three_times_the_fleets_rate() {
    let scenario = "
        run = { scale = 600, give_up_s = 40 }
        world = { live_outputs = 5_000, other_transactions = 10, mean_transfers = 2, full_nodes = 'own', offers = 450 }
        homes = {}
        step = [
            { at_s = 2, do = 'mine', repeat = 7, every_s = 6 },
            { at_s = 70, do = 'purchase', nodes = 'all', share = 0.75, over_s = 36, event = 'main' },
        ]";
    let report = report(scenario, 300);
    assert!(report.passed(), "{report}");
    let orders = &report.waits["main"];
    assert!(orders.never * 100 <= orders.count, "open bug orders-fill-providers-lines\n{report}");
}
