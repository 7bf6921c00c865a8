//! What the model says of the providers' load, and its late full nodes.

use kestrel_model::{Settings, play};
use kestrel_scenario::{Mode, Options, Report, Timeline};

fn report(scale: u32, steps: &str) -> Report {
    let scenario = format!(
        "run.scale = {scale}
        world = {{ live_outputs = 500, other_transactions = 10, mean_transfers = 2, full_nodes = 'own' }}
        providers.count = 3
        homes = {{}}
        step = [{steps}]"
    );
    let options = Options { mode: Mode::Model, nodes: Some(100), seed: 1, size: None };
    let timeline = Timeline::parse("test", &scenario, options).unwrap();
    let report = play(&timeline, &Settings::new(&timeline)).unwrap().report;
    assert!(report.passed(), "{report}");
    report
}

#[test]
fn a_crowd_overflows_the_lines_of_a_scaled_fleet_and_not_those_of_a_plain_one() {
    let steps = "{ at_s = 1, do = 'kill', nodes = 'all', for_s = 4, event = 'main' }";
    let [plain, scaled] = [1, 600].map(|scale| report(scale, steps).load.unwrap());
    assert!(plain.dropped_share == 0.0 && plain.offered_in_mbit < 5.0, "{plain}");
    assert!(plain.callers_served > 0 && plain.questions_answered >= 100, "{plain}");
    assert!(plain.calls["datagram_arrival"] >= 100, "{plain}");
    assert!(plain.longest_unsigned_s.is_some_and(|it| it <= 10.0), "{plain:?}");
    assert!(scaled.dropped_share > 0.0 && scaled.offered_in_mbit > 100.0, "{scaled}");
}

#[test]
fn late_full_nodes_hold_up_a_block_until_the_step_is_undone() {
    let steps = "{ at_s = 1, do = 'late', providers = 'all', by_ms = 2_000, for_s = 10 },
        { at_s = 5, do = 'mine', event = 'late' },
        { at_s = 15, do = 'mine', event = 'prompt' }";
    let report = report(1, steps);
    assert!(report.waits["late"].p50_s > 2.0 && report.waits["prompt"].p50_s < 2.0, "{report}");
}
