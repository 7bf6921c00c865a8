//! A catch-up takes from its own ledger what runs name.

use kestrel_model::{Proofs, Settings, Stores, play};
use kestrel_scenario::{Mode, Options, Timeline};

const TRANSFERS: f64 = 100.0;

fn bytes_for_each_transfer(stores: Stores, step: &str) -> f64 {
    let scenario = format!(
        "world = {{ live_outputs = 60_000, other_transactions = 20, mean_transfers = {TRANSFERS}, snapshot_age_blocks = 600 }}
         fleet = [{{ name = 'relays' }}, {{ name = 'away', share = 0.1, start.away.blocks = 600 }}]
         step = [{step} {{ at_s = 1, do = 'start', nodes = 'away', event = 'main' }}]"
    );
    let options = Options { mode: Mode::Model, nodes: Some(40), seed: 1, size: None };
    let timeline = Timeline::parse("test", &scenario, options).unwrap();
    let settings = Settings { stores, proofs: Proofs::Tiny, ..Settings::new(&timeline) };
    let report = play(&timeline, &settings).unwrap().report;
    assert!(report.passed() && report.waits["main"].never == 0, "{report}");
    report.catch_up_bytes_per_block.unwrap() / TRANSFERS
}

#[test]
fn real_stores_and_shared_ones_skip_the_same_glossaries() {
    let [own, shared] = [Stores::Own, Stores::Shared].map(|it| bytes_for_each_transfer(it, ""));
    assert!(own < 85.0 && (own - shared).abs() < 3.0, "{own} against {shared}");
}

#[test]
fn relays_that_serve_false_names_stall_nobody() {
    let step = "{ at_s = 0.5, do = 'lie', nodes = 'relays', count = 18, lies = ['false-names'] },";
    let [honest, lied_to] = ["", step].map(|step| bytes_for_each_transfer(Stores::Own, step));
    assert!(honest < lied_to && lied_to < 2.0 * honest, "{lied_to} against {honest}");
}
