//! A node with UDP hears a provider before each trade that it signs.

use kestrel_protocol::{Command, Input};

use crate::bench::Bench;

/// How many of so many hearings, at ten a second, end with no wait.
fn hearings_at_once(wanted: usize) -> usize {
    let mut bench = Bench::new(3);
    bench.meet_relay();
    bench.change(0..3, |script| script.is_unrelayed = true);
    bench.wait(20);
    let ends_at_once = |_: &usize| {
        bench.wait_tenths(1);
        let before = bench.hearings_ended;
        bench.give(Input::Command(Command::HearProvider));
        bench.hearings_ended > before
    };
    (0..wanted).filter(ends_at_once).count()
}

#[test]
fn a_busy_maker_hears_a_provider_as_fast_as_that_answers() {
    assert_eq!(hearings_at_once(20), 20);
    assert_eq!(hearings_at_once(200), 200);
}
