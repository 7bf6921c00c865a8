//! When the table of providers tells wallets to stop waiting for one.

use kestrel_protocol::Input;
use kestrel_protocol::Presence::{self, Expected, Lapsed, Present};

use crate::bench::Bench;

/// The first provider's presence after each of these waits.
fn presence_after<const N: usize>(bench: &mut Bench, waits: [u64; N]) -> [Presence; N] {
    waits.map(|seconds| {
        bench.wait(seconds);
        bench.machine.providers()[0].presence
    })
}

#[test]
fn a_provider_that_is_down_lapses_45_s_after_each_start_or_wake() {
    let mut bench = Bench::new(3);
    bench.providers[0].mute = true;
    for _ in 0..2 {
        assert_eq!(presence_after(&mut bench, [44, 1]), [Expected, Lapsed]);
        bench.give(Input::Woke);
    }
    bench.change(0..1, |script| script.mute = false);
    assert_eq!(presence_after(&mut bench, [10]), [Present]);
}

#[test]
fn a_provider_with_no_ledger_hash_lapses_45_s_after_it_is_stuck() {
    let mut bench = Bench::synced(3);
    bench.change(0..1, |script| script.replaying = true);
    assert_eq!(presence_after(&mut bench, [14, 1, 44, 1]), [Present, Expected, Expected, Lapsed]);
}

#[test]
fn the_nodes_own_outage_counts_against_no_provider() {
    for outage in [30, 300] {
        let mut bench = Bench::synced(3);
        bench.change(0..3, |script| script.mute = true);
        assert_ne!(presence_after(&mut bench, [outage]), [Lapsed]);
        bench.change(1..3, |script| script.mute = false);
        while bench.machine.providers()[1..].iter().all(|row| row.heard_ms_ago > Some(10_000)) {
            bench.wait(1);
        }
        assert_eq!(presence_after(&mut bench, [43, 20]), [Expected, Lapsed], "after {outage} s");
    }
}

#[test]
fn a_dead_provider_lapses_45_s_after_its_last_statement_though_it_falls_behind_meanwhile() {
    let mut bench = Bench::synced(3);
    bench.providers[0].mute = true;
    bench.wait(22);
    bench.change(1..3, |script| script.tip = "a6".into());
    assert_eq!(presence_after(&mut bench, [21, 3]), [Expected, Lapsed]);
}
