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
