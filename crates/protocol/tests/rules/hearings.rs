//! A node with UDP hears a provider before each trade that it signs.

use std::time::Duration;

use kestrel_protocol::limits::SENDING_INTERVAL;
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

#[test]
fn a_maker_that_trades_without_a_break_leaves_the_gate_open_for_a_polls_dials() {
    let mut bench = Bench::new(14);
    bench.meet_relay();
    bench.change(0..14, |script| script.is_unrelayed = true);
    bench.wait(20);
    for _ in 0..3_000 {
        bench.now += Duration::from_millis(10);
        bench.give(Input::Command(Command::HearProvider));
    }
    let before = bench.machine.call_counts();
    bench.providers.iter_mut().for_each(|it| (it.lacks_udp, it.refuses) = (true, true));
    for _ in 0..2 {
        bench.sleep(0);
        bench.wait(3);
    }
    let held = bench.machine.call_counts().since(&before).held;
    assert!(held <= 2 * SENDING_INTERVAL, "{held:?}");
}
