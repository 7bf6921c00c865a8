//! A wallet on a thin line gets its total in about the time that the line needs for the bytes.

use kestrel_model::{Settings, play};
use kestrel_scenario::{Mode, Options, Report, Timeline};

const FAST_MBIT: f64 = 100.0;

fn report_of(scenario: &str, mbit: f64) -> Report {
    let thin = format!(
        "[[step]]\nat_s = 1\ndo = 'line'\nnodes = 'thin'\n\
         down_mbit = {mbit:?}\nup_mbit = {mbit:?}\nround_trip_ms = 80\nloss = 0.0\n"
    );
    let options = Options { mode: Mode::Model, nodes: Some(30), seed: 1, size: None };
    let timeline = Timeline::parse("test", &format!("{scenario}{thin}"), options).unwrap();
    let report = play(&timeline, &Settings::new(&timeline)).unwrap().report;
    assert!(report.passed(), "{report}");
    report
}

/// Why a wake on some of these lines takes too long or too many bytes, if it does.
fn ladder(blocks: u32, other_transactions: u32, rungs_mbit: &[f64]) -> Result<(), String> {
    let scenario = format!(
        "run = {{ give_up_s = 900 }}\nhomes = {{}}\n\
         [world]\nlive_outputs = 500\nmean_transfers = 2\n\
         other_transactions = {other_transactions}\nsnapshot_age_blocks = {blocks}\n\
         [[fleet]]\nname = 'laptops'\n\
         [[fleet]]\nname = 'thin'\nshare = 0.1\nstart.away.blocks = {blocks}\n\
         [[step]]\nat_s = 5\ndo = 'start'\nnodes = 'thin'\nevent = 'main'\n"
    );
    let bytes = |report: &Report| report.catch_up_bytes_per_block.unwrap() * f64::from(blocks);
    let needed = bytes(&report_of(&scenario, FAST_MBIT));
    for &mbit in rungs_mbit {
        let (report, line_s) = (report_of(&scenario, mbit), needed * 8.0 / mbit / 1e6);
        let (took_s, bytes) = (report.waits["main"].max_s, bytes(&report));
        if took_s > 1.5 * line_s + 30.0 || bytes > 1.3 * needed {
            return Err(format!("{mbit} Mbit/s: {took_s} s for {line_s}, {bytes} B for {needed}"));
        }
    }
    Ok(())
}

/// Its search takes sketches, openings and blocks' own tables.
#[test]
fn a_wake_takes_little_more_than_its_bytes_on_any_line() {
    ladder(400, 2_000, &[4.0, 1.0, 0.3, 0.128]).unwrap();
}

#[test]
#[should_panic(expected = "open bug headers-are-fetched-many-times-on-thin-line")]
fn a_wake_after_nearly_empty_blocks_does_too() {
    ladder(2_000, 0, &[0.3]).expect("open bug headers-are-fetched-many-times-on-thin-line");
}

const OUTAGE: &str = "
homes = {}
world = { live_outputs = 20_000, snapshot_age_blocks = 10 }
fleet = [{ name = 'laptops' }, { name = 'thin', share = 0.1 }]

[[step]]
at_s = 20
do = 'stop'
providers = [0]

[[step]]
at_s = 21
do = 'mine'
size = 'full'
event = 'main'
repeat = 2
every_s = 24
";

/// A full block's bundle and table take 5 s of this line, and the whole block 7 s.
#[test]
fn a_providers_outage_costs_a_thin_line_one_copy_of_each_whole_block() {
    let report = report_of(OUTAGE, 1.0);
    assert!(report.waits["main"].max_s <= 18.0, "{report}");
    assert!(report.worst_bytes_ratio.unwrap() <= 3.0, "{:?}", report.worst_bytes_ratio);
    assert_eq!(report.resources.availability, 1.0, "{report}");
}
