//! Calls that the services make.

use kestrel_protocol::limits::OPEN_CALLS;
use kestrel_protocol::{Callee, Command, Input, Message, Service};

use crate::bench::Bench;

#[test]
fn calls_that_a_peer_would_refuse_as_too_many_wait_for_their_turn() {
    let (mut bench, most) = (Bench::synced(1), u64::from(OPEN_CALLS));
    for call in 0..most + 2 {
        let (to, service, body) = (Callee::Provider(0), Service::Market, Default::default());
        bench.give(Input::Command(Command::Ask { call, to, service, body }));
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
