//! Old history lives in the fleet, in shares that relays fetch for themselves.

use std::time::Duration;

use kestrel_model::{Outcome, Proofs, Settings, Stores, play};
use kestrel_protocol::HistoryPolicy;
use kestrel_scenario::{Mode, Options, Timeline};

const RELAYS: u32 = 60;
const SPANS: u32 = 48;

/// Relays start from a young release, and have room for a third of the history under it. Once providers
/// have checked on them again, nodes with only the genesis replay all of it.
fn replay(newcomers: u32, steps: &str) -> Outcome {
    let nodes = RELAYS + newcomers;
    let scenario = format!(
        r#"
        [providers]
        count = 5

        [world]
        live_outputs = 100
        other_transactions = 10
        mean_transfers = 2
        snapshot_age_blocks = 10
        blocks_before_snapshot = {blocks}

        [[fleet]]
        name = "relays"
        reachable = 1.0

        [[fleet]]
        name = "new"
        share = {share}
        reachable = 0.0
        start = "empty"

        [[step]]
        at_s = 10
        do = "mine"
        every_s = 63
        repeat = 32

        [[step]]
        at_s = 2_000
        do = "start"
        nodes = "new"
        event = "main"
        {steps}
        "#,
        blocks = 30 * SPANS,
        share = f64::from(newcomers) / f64::from(nodes),
    );
    let options = Options { mode: Mode::Model, nodes: Some(nodes), seed: 1, size: None };
    let timeline = Timeline::parse("test", &scenario, options).unwrap();
    let history = HistoryPolicy {
        bytes: Some(600_000),
        era_spans: 4,
        share_delay: Duration::ZERO,
        ..HistoryPolicy::default()
    };
    let settings = Settings { history, provider_places: Some(2), ..Settings::new(&timeline) };
    let outcome = play(&timeline, &settings).unwrap();
    let report = &outcome.report;
    assert!(report.passed() && report.waits["main"].count == u64::from(newcomers), "{report}");
    outcome
}

#[test]
fn relays_and_not_providers_supply_the_nodes_that_replay_all_of_history() {
    let [(providers, relays), (more_providers, more_relays)] =
        [2, 40].map(|newcomers| replay(newcomers, "").history_sent);
    let (by_providers, by_relays) =
        (more_providers.saturating_sub(providers), more_relays - relays);
    assert!(by_providers * 10 < by_relays, "{by_providers} bytes beside the relays' {by_relays}");
}

#[test]
fn one_honest_provider_leads_to_the_holders_though_a_third_of_those_withhold_or_trickle() {
    let lie = |hosts: &str, lie: &str| {
        format!("[[step]]\nat_s = 1_990\ndo = 'lie'\n{hosts}\nlies = ['{lie}']\n")
    };
    let steps = [
        lie("providers = 'all'\ncount = 4", "withhold"),
        lie("nodes = 'relays'\ncount = 10", "withhold"),
        lie("nodes = 'relays'\ncount = 10", "trickle"),
    ];
    let report = replay(10, &steps.concat()).report;
    assert!(report.waits["main"].max_s < 60.0, "{report}");
}

/// The bytes of history that are sent to a node whose catch-up takes over 14 s, if it is killed at these times.
fn fetched(proofs: Proofs, kills: &[u32]) -> u64 {
    let step = |at: f64, verb| format!("[[step]]\nat_s = {at}\ndo = '{verb}'\nnodes = 'away'\n");
    let restart = |&at: &u32| step(at.into(), "kill") + &step(f64::from(at) + 0.1, "start");
    let scenario = format!(
        r#"
        [providers]
        count = 1

        [world]
        live_outputs = 500
        other_transactions = 150
        mean_transfers = 20
        snapshot_age_blocks = 900

        [[fleet]]
        reachable = 1.0

        [[fleet]]
        name = "away"
        share = 0.5
        start = "release"
        line = {{ down_mbit = {mbit}, up_mbit = 2, round_trip_ms = 40 }}

        {start}event = "main"
        {restarts}
        "#,
        mbit = if proofs.are_on() { 1 } else { 4 },
        start = step(1.0, "start"),
        restarts = kills.iter().map(restart).collect::<String>(),
    );
    let options = Options { mode: Mode::Model, nodes: Some(2), seed: 1, size: None };
    let timeline = Timeline::parse("test", &scenario, options).unwrap();
    let settings = Settings { stores: Stores::Own, proofs, ..Settings::new(&timeline) };
    let Outcome { report, history_sent, .. } = play(&timeline, &settings).unwrap();
    assert!(report.passed() && report.duration_s > 14.0, "{report}");
    history_sent.0 + history_sent.1
}

#[test]
fn a_catch_up_that_is_killed_fetches_again_only_what_was_on_its_way() {
    for proofs in [Proofs::Off, Proofs::Tiny] {
        let [whole, interrupted] = [&[][..], &[5, 9, 13]].map(|kills| fetched(proofs, kills));
        assert!(interrupted < whole + whole / 6, "{proofs:?}: {interrupted} bytes for {whole}");
    }
}

/// Its target is then only as far as the headers so far, which no provider has signed.
#[test]
fn a_node_that_is_weeks_behind_on_a_slow_line_does_not_take_itself_for_stuck() {
    catches_up_from_relays(1.5, 40);
}

#[test]
fn a_node_catches_up_on_a_line_too_slow_for_a_batch_of_headers_to_come_in_time() {
    catches_up_from_relays(0.3, 4);
}

fn catches_up_from_relays(down_mbit: f64, others: u32) {
    let scenario = format!(
        r#"
        [providers]
        count = 2

        [world]
        live_outputs = 20
        other_transactions = {others}
        mean_transfers = 0
        snapshot_age_blocks = 10_000

        [[fleet]]
        reachable = 1.0

        [[fleet]]
        name = "away"
        share = 0.05
        start = "release"
        line = {{ down_mbit = {down_mbit}, up_mbit = 1, round_trip_ms = 40 }}

        [[step]]
        at_s = 1
        do = "start"
        nodes = "away"
        event = "main"
        "#
    );
    let options = Options { mode: Mode::Model, nodes: Some(20), seed: 1, size: None };
    let timeline = Timeline::parse("test", &scenario, options).unwrap();
    let settings = Settings { provider_places: Some(1), ..Settings::new(&timeline) };
    let Outcome { report, history_sent: (providers, relays), .. } =
        play(&timeline, &settings).unwrap();
    assert!(report.passed() && providers * 50 < relays, "{providers} and {relays} bytes\n{report}");
}
