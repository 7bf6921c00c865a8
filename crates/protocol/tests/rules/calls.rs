//! Calls that the services make.

use kestrel_protocol::limits::OPEN_CALLS;
use kestrel_protocol::{Callee, Command, Input, Message, Service, Terms};

use crate::bench::Bench;

#[test]
fn calls_that_a_peer_would_refuse_as_too_many_wait_for_their_turn() {
    let (mut bench, most) = (Bench::synced(1), u64::from(OPEN_CALLS));
    for call in 0..most + 2 {
        let (to, service, body) = (Callee::Provider(0), Service::Market, Default::default());
        bench.give(Input::Command(Command::Ask { call, to, service, body, terms: Terms::SMALL }));
    }
    let asked = |bench: &Bench| {
        bench.sent.iter().filter(|it| matches!(it, Message::Ask { .. })).count() as u64
    };
    assert_eq!(asked(&bench), most);
    bench.relay(0, Message::Answer { call: 3, body: None });
    assert_eq!(asked(&bench), most + 1);
}

#[test]
fn unknown_messages_are_skipped_within_the_rate() {
    let mut bench = Bench::synced(1);
    let mut expelled_after = |count| {
        (0..count).for_each(|_| bench.relay(0, Message::Unknown));
        bench.machine.stats().peers_expelled
    };
    assert_eq!([expelled_after(3_000), expelled_after(1_001)], [0, 1]);
}

#[test]
fn a_visit_outlasts_the_reading_of_a_preview_but_not_the_order() {
    let mut bench = Bench::synced(3);
    bench.change(0..1, |provider| provider.full = true);
    bench.hang_up(0);
    bench.wait(60);
    bench.providers[0].dial_takes = std::time::Duration::from_millis(100);
    let mut needs_dial = |call, service| {
        bench.sent.clear();
        let (to, body) = (Callee::Provider(0), Default::default());
        bench.give(Input::Command(Command::Ask { call, to, service, body, terms: Terms::SMALL }));
        let is_waiting = !bench.sent.iter().any(|it| matches!(it, Message::Ask { .. }));
        bench.wait_tenths(3);
        bench.relay(0, Message::Answer { call, body: None });
        bench.wait(5);
        is_waiting
    };
    let calls = [(1, Service::Market), (2, Service::Wallet), (3, Service::Wallet)];
    assert_eq!(calls.map(|(call, service)| needs_dial(call, service)), [true, false, true]);
}
