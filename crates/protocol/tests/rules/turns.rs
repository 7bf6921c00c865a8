//! A node of a large fleet takes turns at the providers, and still finds the one honest provider of 14.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use kestrel_protocol::limits::LONGEST_SIGNED_WINDOW_S;
use kestrel_protocol::{Input, Message, Standing};

use crate::bench::{Bench, Script};

const PROVIDERS: u8 = 14;
const WAYS_TO_WITHHOLD: [fn(&mut Script); 4] = [
    |it| it.rations = true,
    |it| it.pruned_below = u32::MAX,
    |it| it.withholds = true,
    |it| it.bad_bundles = true,
];

/// The relay passes on statements, and nothing else.
fn relay_heartbeats(bench: &mut Bench) {
    let heartbeats = (0..PROVIDERS).map(|it| bench.sign(it, None).into()).collect();
    let peer = bench.relay_link();
    bench.give(Input::Received { peer, message: Message::Statements(heartbeats) });
}

fn hear(bench: &mut Bench, seconds: u64) {
    for _ in 0..seconds {
        relay_heartbeats(bench);
        bench.wait(1);
    }
}

fn in_a_large_fleet(seed: u8) -> Bench {
    let (mut bench, window_s) = (Bench::new(PROVIDERS), LONGEST_SIGNED_WINDOW_S);
    bench.providers.fill(Script { tip: "a0".into(), full: true, window_s, ..Script::default() });
    bench.refer_to_relay();
    bench.more_relays.extend((1..8).map(|group| SocketAddr::from(([11, 0, group, 1], 7411))));
    bench.blocks.seed = seed;
    bench.restart();
    bench.wait(1);
    hear(&mut bench, 20);
    bench
}

fn change_all_but(bench: &mut Bench, honest: u8, change: fn(&mut Script)) {
    bench.providers.iter_mut().zip(0..).filter(|it| it.1 != honest).for_each(|it| change(it.0));
}

fn shows_within_two_minutes(bench: &mut Bench, tip: &str) -> bool {
    bench.providers.iter_mut().for_each(|it| it.tip = tip.into());
    (0..120).any(|_| {
        hear(bench, 1);
        bench.shows() == Ok(tip)
    })
}

#[test]
fn thirteen_withholders_keep_no_block_back_for_two_minutes() {
    for (way, withhold) in WAYS_TO_WITHHOLD.into_iter().enumerate() {
        for honest in 0..PROVIDERS {
            let mut bench = in_a_large_fleet(honest);
            change_all_but(&mut bench, honest, withhold);
            for tip in ["a1", "a2", "a3"] {
                assert!(shows_within_two_minutes(&mut bench, tip), "{way}, {honest}, {tip}");
            }
        }
    }
}

#[test]
fn a_repaired_provider_has_its_turn_among_withholders_while_it_is_blamed() {
    for honest in [0, 7] {
        let mut bench = in_a_large_fleet(honest);
        bench.providers[usize::from(honest)].wrong_ledger = true;
        hear(&mut bench, 450);
        bench.providers[usize::from(honest)].wrong_ledger = false;
        assert_eq!(bench.standing(honest.into()), Standing::Blamed);
        change_all_but(&mut bench, honest, |it| it.rations = true);
        assert!(shows_within_two_minutes(&mut bench, "a1"), "{honest}");
    }
}

/// Promise 3 states this time. The first signer never gives the header.
#[test]
fn a_starved_node_too_asks_every_signer_for_an_unknown_tip_after_two_seconds() {
    const LATENESS: Duration = Duration::from_millis(300);
    let mut bench = in_a_large_fleet(0);
    let run_late = |bench: &mut Bench| {
        bench.now = bench.machine.deadline() + LATENESS;
        bench.give(Input::Tick);
        relay_heartbeats(bench);
    };
    (0..30).for_each(|_| run_late(&mut bench));
    bench.providers.iter_mut().for_each(|it| (it.tip, it.teases) = ("a6".into(), true));
    bench.dialled.clear();
    relay_heartbeats(&mut bench);
    let due = bench.now + Duration::from_secs(2);
    while bench.machine.deadline() <= due {
        run_late(&mut bench);
    }
    let asked = BTreeSet::from_iter(bench.dialled.iter().map(|it| it.1));
    assert_eq!(asked.len(), usize::from(PROVIDERS));
}
