//! The model as a whole, and through it the product under faults.

use kestrel_model::{Mix, Outcome, Proofs, Settings, Stores, Trial, play};
use kestrel_scenario::{Host, Mode, Options, Promise, Report, Router, Timeline};
use rayon::prelude::*;

const SEEDS: u64 = 300;

/// Two slices in a block, a reorganisation that is mostly mined again, and some liars.
const SCENARIO: &str = r#"
[world]
live_outputs = 500
other_transactions = 150
mean_transfers = 20
snapshot_age_blocks = 5

[[step]]
at_s = 0.5
do = "lie"
providers = "all"
count = 5
lies = ["omit", "wrong-ledger-hash"]

[[step]]
at_s = 1
do = "mine"
repeat = 3
every_s = 3
event = "main"

[[step]]
at_s = 12
do = "reorg"
depth = 2
blocks = 3
reuse = 0.8
event = "reorg"
"#;

fn report(stores: Stores, threads: usize) -> Report {
    report_of(SCENARIO, stores, threads)
}

fn report_of(scenario: &str, stores: Stores, threads: usize) -> Report {
    let options = Options { mode: Mode::Model, nodes: Some(150), seed: 3, size: None };
    let timeline = Timeline::parse("test", scenario, options).unwrap();
    let settings = Settings { stores, ..Settings::new(&timeline) };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
    let report = pool.install(|| play(&timeline, &settings)).unwrap().report;
    assert!(report.passed() && report.waits["reorg"].count == 150, "{report}");
    report
}

#[test]
fn the_result_depends_on_neither_threads_nor_shared_stores() {
    let expected = format!("{:?}", report(Stores::Shared, 1));
    assert_eq!(format!("{:?}", report(Stores::Shared, 3)), expected);
    assert_eq!(format!("{:?}", report(Stores::Own, 2)), expected);
}

#[test]
fn slow_processors_lengthen_waits_until_the_step_is_undone() {
    let slowed = "[[step]]\nat_s = 0.5\ndo = 'slow-cpu'\nnodes = 'all'\ntimes = 500\nfor_s = 10";
    let usual = report(Stores::Shared, 1);
    let slow = report_of(&format!("{SCENARIO}{slowed}"), Stores::Shared, 1);
    let ratio = |event: &str| slow.waits[event].p50_s / usual.waits[event].p50_s;
    assert!(ratio("main") > 1.5 && ratio("reorg") < 1.5, "{slow}\n{usual}");
}

/// `scenarios/crowd.toml`, with a tenth of the nodes and about a tenth of the uplink.
#[test]
fn a_crowd_that_providers_cannot_greet_at_once_drains() {
    let scenario = include_str!("../../../scenarios/crowd.toml")
        .replace("up_mbit = 5", "up_mbit = 0.4")
        .replace("20_000", "500\nother_transactions = 20\nmean_transfers = 2");
    let options = Options { mode: Mode::Model, nodes: Some(1_000), seed: 1, size: None };
    let timeline = Timeline::parse("test", &scenario, options).unwrap();
    let report = play(&timeline, &Settings::new(&timeline)).unwrap().report;
    assert!(report.passed() && report.waits["main"].max_s < 5.0, "{report}");
}

#[test]
fn the_scenarios_that_aim_at_the_cross_check_keep_their_promises_and_limits() {
    ["stale-wake", "frozen", "long-invalid-branch"].into_iter().for_each(assert_keeps_limits);
}

#[test]
fn swaps_end_within_three_blocks_of_a_tenfold_rise_in_fees() {
    assert_keeps_limits("fee-spike");
}

fn assert_keeps_limits(name: &str) {
    let path = format!("{}/../../scenarios/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    let options = Options { mode: Mode::Model, nodes: Some(40), seed: 1, size: None };
    let timeline = Timeline::load(path.as_ref(), options).unwrap();
    let report = play(&timeline, &Settings::new(&timeline)).unwrap().report;
    assert!(report.passed() && report.missed.is_empty(), "{report}");
}

#[test]
fn only_a_host_of_the_scenario_can_be_traced() {
    let mut trial = Trial::new(Mix::BROAD, 0);
    trial.settings.trace = Some(Host::Provider(trial.timeline.providers.len() as u32));
    assert!(trial.run().0.concat().contains("to trace"));
}

#[test]
fn a_seed_repeats_its_run() {
    let run = |seed| {
        let outcome = Trial::new(Mix::BROAD, seed).run().1.unwrap();
        (outcome.events, outcome.hosts)
    };
    assert_eq!(run(1), run(1));
    assert_ne!(run(1), run(2));
}

/// Plays the seeds, and fails with the command that repeats each one that does.
fn outcomes_of(mix: Mix, seeds: impl ParallelIterator<Item = u64>) -> Vec<Outcome> {
    let runs: Vec<_> = seeds.map(|seed| (seed, Trial::new(mix, seed).run())).collect();
    let failures = runs.iter().flat_map(|(seed, (failures, _))| {
        failures.iter().map(move |failure| format!("{}: {failure}\n", mix.command(*seed)))
    });
    let failures: String = failures.collect();
    assert!(failures.is_empty(), "{failures}");
    runs.into_iter().flat_map(|(_, (_, outcome))| outcome).collect()
}

#[test]
fn every_promise_holds_under_random_faults_and_every_node_recovers() {
    // In the last, one provider withholds every block, and the other is repaired but still blamed.
    let outcomes = outcomes_of(Mix::BROAD, (0..SEEDS).into_par_iter().chain([9_102_475]));
    use Promise::{Balance, Conflict, Freshness, History, Recovery};
    for promise in [Balance, Freshness, Conflict, Recovery, History] {
        let checks: u64 = outcomes
            .iter()
            .filter_map(|it| it.report.promises.get(&promise))
            .map(|it| it.checks)
            .sum();
        assert!(checks > SEEDS, "{promise} was checked only {checks} times");
    }
}

#[test]
fn a_minority_gets_no_invalid_block_shown_under_random_faults() {
    // In the last, the honest providers' answers reach a starting node in its round's ninth second.
    // In the one before, two of them come back from a partition between its nonces and its deadline.
    outcomes_of(Mix::CONTESTED, (0..SEEDS).into_par_iter().chain([702_948, 41_010_093]));
}

#[test]
fn every_promise_holds_under_random_faults_when_nodes_depend_on_relays() {
    // In three of the last, a provider has a block only whole, and is first asked for its slices. In
    // the fourth, a round's dial to an honest provider is lost just before a partition heals.
    outcomes_of(Mix::SWARM, (0..SEEDS / 4).into_par_iter().chain([406, 7513, 9696, 21_000_292]));
}

/// The seeds of each family but `babble` include some that release 5b2e521 fails: see journal/random-families.md.
fn family(name: &str, seeds: impl Iterator<Item = u64>) -> Vec<Outcome> {
    outcomes_of(name.parse().unwrap(), seeds.collect::<Vec<_>>().into_par_iter())
}

#[test]
fn every_promise_holds_with_faults_in_the_middle_of_runs_that_have_names() {
    let outcomes = family("names", 0..16);
    let with_runs = outcomes.iter().filter(|outcome| outcome.blocks_from_runs > 0).count();
    assert!(with_runs > 12, "blocks came in runs in only {with_runs} seeds");
}

#[test]
fn every_promise_holds_with_liars_kills_and_reorganisations_in_the_middle_of_runs() {
    let outcomes = family("runs", 0..40);
    let with_runs = outcomes.iter().filter(|it| it.blocks_from_runs > 0).count();
    assert!(with_runs > 30, "blocks came in runs in only {with_runs} seeds");
}

#[test]
fn one_honest_provider_keeps_a_broken_proof_system_from_giving_a_wrong_balance() {
    let outcomes = family("forgers", 0..40);
    let deceived = outcomes.iter().filter(|it| it.proof_rollbacks > 0).count();
    assert!(deceived >= 10, "nodes took a false run in only {deceived} seeds");
}

#[test]
fn the_first_nodes_to_catch_a_false_proof_spare_the_later_ones() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/forged-proof.toml");
    let options = Options { mode: Mode::Model, nodes: Some(20), seed: 1, size: None };
    let timeline = Timeline::load(path.as_ref(), options).unwrap();
    let Outcome { report, proof_rollbacks, .. } =
        play(&timeline, &Settings::new(&timeline)).unwrap();
    assert!(report.passed(), "{report}");
    assert!((1..10).contains(&proof_rollbacks), "{proof_rollbacks} of 20 nodes went back");
}

#[test]
fn liars_who_dispute_true_proofs_cause_no_rollback_and_cost_a_block_each_at_most() {
    let outcomes = family("disputers", 0..40);
    for (outcome, seed) in outcomes.iter().zip(0..) {
        let liars = Trial::new("disputers".parse().unwrap(), seed).timeline.providers.len() - 1;
        assert_eq!(outcome.proof_rollbacks, 0, "seed {seed}");
        assert!(outcome.most_disputed_bundles <= liars as u64, "seed {seed}");
    }
    assert!(outcomes.iter().any(|it| it.most_disputed_bundles > 6));
}

#[test]
fn every_promise_holds_while_relays_drop_and_fetch_their_shares_of_history() {
    family("shares", 0..20);
}

#[test]
fn every_promise_holds_under_random_faults_on_lossy_lines_behind_routers() {
    outcomes_of("homes".parse().unwrap(), (0..60).into_par_iter());
}

#[test]
fn one_honest_provider_shows_every_deposit_among_false_indexes() {
    let outcomes = family("deposits", 0..20);
    assert!(outcomes.iter().all(|outcome| outcome.wallet_movements >= 2));
}

#[test]
fn a_minority_that_babbles_stops_nobody() {
    // In the last, a babbler keeps changing the tip of a node that no relay can give an old block.
    family("babble", (0..60).chain([41_008_057]));
}

#[test]
fn one_babbler_does_not_delay_a_start_or_a_wake() {
    // In the last, it keeps signing a known block and then one whose header never comes.
    family("lone-babbler", (0..40).chain([2_632]));
}

#[test]
fn near_stale_providers_do_not_outrun_far_honest_ones() {
    family("laggards", 0..40);
}

#[test]
fn frozen_providers_keep_no_node_synced() {
    family("frozen", 0..30);
}

#[test]
fn no_lead_makes_a_minoritys_invalid_branch_shown() {
    // In the first of the last two, honest providers are behind before their dissents arrive. In the
    // second, a node starts with its ledger on the invalid branch while one of them is down.
    family("long-lead", (0..40).chain([83_100_284, 91_000_017]));
}

#[test]
fn backers_that_a_starting_node_has_lost_do_not_outvote_the_provider_that_it_hears() {
    family("long-lead", [9_600_450].into_iter());
}

#[test]
fn backers_that_are_lost_early_in_a_round_do_not_outvote_the_provider_in_reach() {
    family("contested", [841_000_123].into_iter());
}

#[test]
fn a_node_whose_own_line_drops_its_calls_still_waits_for_providers_that_were_absent() {
    family("silenced", [9_601_125].into_iter());
}

#[test]
fn a_node_whose_own_line_drops_its_calls_makes_them_again() {
    family("long-lead", [412_714_355].into_iter());
}

#[test]
fn honest_providers_that_seem_to_consent_keep_invalid_blocks_from_being_shown() {
    family("silenced", 0..60);
}

#[test]
fn a_provider_gets_over_failed_calls_to_its_full_node() {
    // In the last, a leaf becomes a relay between its provider's announcements to the two kinds.
    family("failing-rpc", (0..100).chain([31_013_209]));
}

#[test]
fn a_crowd_drains() {
    // In the last, providers shed a synced node that has found no relay, while three blocks come.
    family("crowd", [0, 1, 10, 11, 21_006_340].into_iter());
}

#[test]
fn every_host_follows_a_reorganisation_below_the_release() {
    // In the last two, the power fails soon after the release's branch has won again.
    family("releases", (0..40).chain([100_513, 204_073]));
}

#[test]
fn every_copy_of_a_wallet_gives_right_figures_or_none() {
    // In the last, the original misses a run of payments that a reorganisation removes, and one more.
    assert_wallets_were_busy(&family("copies", (0..24).chain([190])));
}

#[test]
fn an_old_folder_or_a_restored_wallet_gives_right_figures_or_none() {
    assert_wallets_were_busy(&family("old-folders", 0..25));
}

/// A refused payment is no failure, so a wallet that refused them all would pass every check.
#[test]
fn traders_end_with_what_their_swaps_say_among_faults_and_cheats() {
    let outcomes = family("market", 0..40);
    let sides: u64 = outcomes.iter().map(|outcome| outcome.report.swap_sides_audited).sum();
    // Each seed begins with one swap, which has two sides.
    assert!(sides > 4 * outcomes.len() as u64, "only {sides} sides of swaps were audited");
}

#[test]
fn a_crowd_of_buyers_gets_its_purchases_into_blocks() {
    for (nodes, offers) in [(40, 200), (400, 6_000)] {
        let scenario = format!(
            "world = {{ live_outputs = 500, other_transactions = 5, mean_transfers = 0, \
                snapshot_age_blocks = 5, offers = {offers} }}
            step = [
                {{ at_s = 1, do = 'purchase', nodes = 'all', count = 40, over_s = 20, event = 'main' }},
                {{ at_s = 25, do = 'mine' }},
            ]"
        );
        let options = Options { mode: Mode::Model, nodes: Some(nodes), seed: 1, size: None };
        let timeline = Timeline::parse("purchases", &scenario, options).unwrap();
        let Outcome { report, traded, .. } = play(&timeline, &Settings::new(&timeline)).unwrap();
        let waits = &report.waits["main"];
        // More buyers come in this one block than an order passes over rows.
        assert!(report.passed() && waits.never == 0, "{report}");
        assert_eq!((waits.count, traded), (40, vec![40]));
    }
}

fn assert_wallets_were_busy(outcomes: &[Outcome]) {
    let busy = outcomes.iter().filter(|outcome| outcome.wallet_movements > 60).count();
    assert!(busy >= 5, "only {busy} seeds had more transactions than a chain has keys");
}

#[test]
fn providers_ration_a_new_block_only_if_there_are_relays_and_only_for_a_time() {
    // Every relay withholds but those of the second fleet, whose nodes are the ones timed.
    let longest_wait = |nodes, bad_share: f64, others_relay: u8, seed| {
        let scenario = format!(
            "[world]\nlive_outputs = 100\nother_transactions = 10\nmean_transfers = 2\nsnapshot_age_blocks = 2
             [providers]\ncount = 1
             [[fleet]]\nname = 'bad'\nshare = {bad_share}\nreachable = 1
             [[fleet]]\nreachable = {others_relay}
             [[step]]\nat_s = 1\ndo = 'lie'\nnodes = 'bad'\nlies = ['withhold']
             [[step]]\nat_s = 2\ndo = 'mine'\nevent = 'main'"
        );
        let options = Options { mode: Mode::Model, nodes: Some(nodes), seed, size: None };
        let timeline = Timeline::parse("test", &scenario, options).unwrap();
        let report = play(&timeline, &Settings::new(&timeline)).unwrap().report;
        assert!(report.passed(), "{report}");
        report.waits["main"].max_s
    };
    // A relay turns to a provider within 4 s, so only the ration keeps one waiting for 6. In one
    // drawn swarm of twenty, the few copies that the ration allows reach every honest relay.
    let few = longest_wait(31, 0.9, 1, 3);
    let mut many = [3, 4, 5].map(|seed| longest_wait(150, 0.9, 1, seed));
    many.sort_by(f64::total_cmp);
    assert!(few < 6.0 && many[1] >= 6.0 && many[2] < 15.0, "{few} {many:?}");
    // A leaf does so within 8 s.
    let (few, many) = (longest_wait(150, 0.1, 0, 3), longest_wait(150, 0.5, 0, 3));
    assert!(few < 9.0 && many < 15.0, "{few} {many}");
}

#[test]
fn a_reorganisation_below_the_release_keeps_every_promise_on_real_stores() {
    let scenario = include_str!("../../../scenarios/below-release.toml")
        .replace("other_transactions = 200", "other_transactions = 5\nmean_transfers = 3")
        .replace("small = 20_000", "small = 500");
    let options = Options { mode: Mode::Model, nodes: Some(30), seed: 1, size: None };
    let timeline = Timeline::parse("below-release", &scenario, options).unwrap();
    let settings = Settings { stores: Stores::Own, ..Settings::new(&timeline) };
    let report = play(&timeline, &settings).unwrap().report;
    assert!(report.passed(), "{report}");
}

#[test]
fn the_home_world_gives_one_result_on_any_number_of_threads() {
    let run = |threads| report_of(&format!("[homes]\n{SCENARIO}"), Stores::Shared, threads);
    let report = run(1);
    assert_eq!(format!("{report:?}"), format!("{:?}", run(3)));
    let by_line = &report.waits["main"].by_line;
    assert!(by_line["fibre"].p50_s < by_line["mobile"].p50_s, "{report}");
}

/// The bytes are those of the nodes that were away for 2 blocks.
#[test]
fn at_home_a_wait_and_its_bytes_include_the_wallets_search() {
    let run = |wallets: bool| {
        let scenario = format!(
            "homes.wallets = {wallets}
             world = {{ live_outputs = 500, other_transactions = 500, mean_transfers = 5 }}
             fleet = [
               {{}},
               {{ name = 'away', share = 0.2, start.away.blocks = 100 }},
               {{ name = 'near', share = 0.2, start.away.blocks = 2 }},
             ]
             step = [
               {{ at_s = 1, do = 'start', nodes = 'away', event = 'lookup' }},
               {{ at_s = 1, do = 'start', nodes = 'near', event = 'main' }},
               {{ at_s = 20, do = 'mine', event = 'block' }},
               {{ at_s = 30, do = 'kill', nodes = 'all', count = 5, for_s = 5, event = 'restart' }},
               {{ at_s = 32, do = 'mine' }},
             ]"
        );
        let options = Options { mode: Mode::Model, nodes: Some(40), seed: 1, size: None };
        let timeline = Timeline::parse("test", &scenario, options).unwrap();
        let report = play(&timeline, &Settings::new(&timeline)).unwrap().report;
        assert!(report.passed() && report.unmeasured.is_empty(), "{report}");
        assert!(report.waits.values().all(|waits| waits.never == 0), "{report}");
        (report.waits["block"].p50_s, report.catch_up_bytes_per_block.unwrap())
    };
    let (with, without) = (run(true), run(false));
    assert!(with.0 > without.0 && with.1 > without.1, "{with:?} against {without:?}");
}

/// The median wait of six nodes without UDP that each fetch 17 MB.
fn catch_up_over_tcp(line: &str, proofs: Proofs) -> f64 {
    let scenario = format!(
        "[homes]
        wallets = false
        lines.all = {{ share = 1, line = {{ {line} }} }}
        routers = {{ open = 0.7, no-udp = 0.3 }}
        [world]
        live_outputs = 2_000
        snapshot_age_blocks = 190
        [[fleet]]
        name = 'laptops'
        [[fleet]]
        name = 'absent'
        share = 0.1
        start = {{ away = {{ blocks = 190 }} }}
        [[step]]
        at_s = 1
        do = 'start'
        nodes = 'absent'
        over_s = 60
        event = 'main'"
    );
    let options = Options { mode: Mode::Model, nodes: Some(200), seed: 3, size: None };
    let timeline = Timeline::parse("test", &scenario, options).unwrap();
    let settings = Settings { proofs, ..Settings::new(&timeline) };
    let report = play(&timeline, &settings).unwrap().report;
    assert!(report.passed(), "{report}");
    report.waits["main"].by_router[&Router::NoUdp].p50_s
}

#[test]
fn loss_costs_a_catch_up_over_tcp_little() {
    const LOSSY: &str = "loss = 0.005";
    let [clean, lossy] = ["loss = 0", LOSSY].map(|line| catch_up_over_tcp(line, Proofs::Off));
    assert!(lossy < 1.3 * clean, "{lossy} against {clean}");
    // With proofs, loss costs more than that. `journal/run-transfer.md` has the miss.
    let proven = catch_up_over_tcp(LOSSY, Proofs::AsMeasured);
    assert!(proven < lossy, "{proven} against {lossy}");
}

/// The first 400 nodes of `scenarios/release-storm.toml`, whose relays have little uplink to spare.
#[test]
fn providers_carry_half_of_a_release_storm_while_its_relays_are_busy() {
    let scenario =
        include_str!("../../../scenarios/release-storm.toml").replace("200_000", "2_000");
    let options = Options { mode: Mode::Model, nodes: Some(400), seed: 2, size: None };
    let timeline = Timeline::parse("test", &scenario, options).unwrap();
    let Outcome { report, history_sent, .. } = play(&timeline, &Settings::new(&timeline)).unwrap();
    assert!(report.passed() && history_sent.0 > history_sent.1, "{history_sent:?}\n{report}");
}

#[test]
fn nodes_that_an_overloaded_provider_refuses_do_not_keep_it_overloaded() {
    let seeds = [730_100_670, 730_100_696, 730_100_780, 730_101_731, 730_101_739, 730_102_175];
    family("crowd", seeds.into_iter());
}

#[test]
fn a_snapshot_that_a_node_calls_complete_after_damage_outlasts_a_crash() {
    family("shares", [730_102_010].into_iter());
}
