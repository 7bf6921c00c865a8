//! What providers that are down, or up and no help, cost the nodes and each other.

use kestrel_model::{Outcome, Settings, play};
use kestrel_scenario::{Mode, Options, Timeline};

const HOMES: &str = "
[run]
give_up_s = 60

[homes]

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
start = { away = { blocks = 30 } }

[[step]]
at_s = 20
do = 'mine'
";

const RETURN: &str = "[[step]]\nat_s = 5\ndo = 'start'\nnodes = 'away'\nevent = 'main'\n";

fn outcome_of(scenario: &str) -> Outcome {
    outcome_among(40, scenario)
}

fn outcome_among(nodes: u32, scenario: &str) -> Outcome {
    let options = Options { mode: Mode::Model, nodes: Some(nodes), seed: 1, size: None };
    let timeline = Timeline::parse("test", scenario, options).unwrap();
    let outcome = play(&timeline, &Settings::new(&timeline)).unwrap();
    assert!(outcome.report.passed(), "{}", outcome.report);
    outcome
}

fn provider_3_tells(lie: &str) -> String {
    format!("[[step]]\nat_s = 0\ndo = 'lie'\nproviders = [3]\nlies = ['{lie}']\n")
}

#[test]
fn a_providers_load_includes_the_handshakes_of_callers_that_it_tells_nothing() {
    let outcome = outcome_of(&format!("{HOMES}{RETURN}{}", provider_3_tells("silent")));
    let sent = outcome.provider_loads[3].sent.bytes;
    assert!(sent >= 20 * 700, "20 callers cost it {sent} bytes");
}

#[test]
fn a_provider_that_is_heard_and_ignores_wallets_holds_no_balance_for_long() {
    let scenario = format!("{HOMES}{RETURN}{}", provider_3_tells("ignore-wallets"));
    let report = outcome_of(&scenario).report;
    let waits = &report.waits["main"];
    assert!(waits.tokens.as_ref().unwrap().p99_s <= 3.0, "{report}");
    assert!(waits.p99_s <= 5.0, "{report}");
}

#[test]
#[should_panic(expected = "open bug absent-majority-delays-every-block")]
fn only_the_first_block_waits_for_providers_that_have_gone() {
    let report = outcome_of(include_str!("../../../scenarios/providers-gone.toml")).report;
    assert!(report.missed.iter().all(|miss| miss.starts_with("after: p99_s")), "{report}");
    assert!(report.waits["after"].p99_s <= 12.0, "{report}");
    assert!(report.missed.is_empty(), "open bug absent-majority-delays-every-block: {report}");
}

#[test]
fn a_provider_that_has_long_been_down_holds_no_balance_for_long() {
    let outage = "[[step]]\nat_s = 0\ndo = 'pause'\nproviders = [3]\n";
    let late_return = RETURN.replace("at_s = 5", "at_s = 70");
    let report = outcome_of(&format!("{HOMES}{outage}{late_return}")).report;
    let wait = report.waits["main"].p99_s;
    assert!(wait <= 3.0, "{report}");
}

#[test]
fn a_provider_that_dissents_from_every_block_soon_delays_none() {
    let blocks = "[[step]]\nat_s = 30\ndo = 'mine'\nrepeat = 8\nevery_s = 20\n\
                  [[step]]\nat_s = 200\ndo = 'mine'\nevent = 'main'\n";
    let report =
        outcome_of(&format!("{HOMES}{blocks}{}", provider_3_tells("false-dissent"))).report;
    let wait = report.waits["main"].p99_s;
    assert!(wait <= 1.2, "{report}");
}

#[test]
fn no_kind_of_habitual_dissenter_keeps_a_waking_node_from_its_tokens() {
    let blocks = "[[step]]\nat_s = 25\ndo = 'mine'\nrepeat = 5\nevery_s = 5\n";
    let late_return = RETURN.replace("at_s = 5", "at_s = 50");
    for lies in ["false-dissent", "false-lack", "stubborn-dissent", "frozen', 'false-dissent"] {
        let report =
            outcome_of(&format!("{HOMES}{blocks}{late_return}{}", provider_3_tells(lies))).report;
        assert!(report.waits["main"].tokens.as_ref().unwrap().p99_s <= 3.0, "{lies}: {report}");
    }
}

#[test]
fn base_coin_is_counted_at_the_shown_block_while_a_dissent_holds_back_the_next() {
    let first = HOMES.replace("do = 'mine'", "do = 'mine'\nevent = 'main'");
    let blocks = "[[step]]\nat_s = 40\ndo = 'mine'\nevent = 'main'\n\
                  [[step]]\nat_s = 60\ndo = 'mine'\nrepeat = 3\nevery_s = 20\n";
    let scenario = format!("{first}{blocks}{}", provider_3_tells("false-lack"));
    let report = outcome_among(300, &scenario).report;
    let waits = &report.waits["main"];
    let tokens = waits.tokens.as_ref().map_or(waits.p99_s, |it| it.p99_s);
    assert!(tokens > 15.0 && waits.p99_s <= tokens + 2.0, "{report}");
}
