//! A node that listens relays only once it has been called, and providers call within limits.

use std::net::SocketAddr;
use std::time::Duration;

use kestrel_protocol::limits::{CALL_BACKS, CALL_BACKS_PER_ADDRESS, PROOF_OF_REACH_LASTS};
use kestrel_protocol::*;

use crate::world::{Blocks, NETWORK, START, at, key, welcome};

const PORT: u16 = 7413;

/// Never reaches a socket.
fn address(host: usize, port: u16) -> SocketAddr {
    ([11, 0, (host >> 8) as u8, host as u8], port).into()
}

/// A machine whose dials stay unanswered until the test answers them.
struct Rig {
    machine: Machine,
    now: Duration,
    callers: u64,
    dials: Vec<(PeerId, Target)>,
    closed: Vec<PeerId>,
    relays: bool,
}

impl Rig {
    fn new(role: Role) -> Self {
        let machine = Blocks::new().machine(role, 1);
        let (callers, dials, closed, relays) = Default::default();
        let mut rig = Self { machine, now: START, callers, dials, closed, relays };
        rig.give(Input::Tick);
        rig
    }

    fn listener() -> Self {
        Self::new(Role::Listener { port: PORT })
    }

    fn provider() -> Self {
        let mut rig = Self::new(Role::Provider { id: 0, key: Box::new(key(0)) });
        rig.dials.clear();
        rig
    }

    /// Returns the messages that it sends.
    fn give(&mut self, input: Input) -> Vec<Message> {
        self.machine.handle(at(self.now), input);
        let mut sent = Vec::new();
        while let Some(output) = self.machine.poll() {
            match output {
                Output::Dial { peer, target } => self.dials.push((peer, target)),
                Output::Close { peer } => self.closed.push(peer),
                Output::Send { message, .. } => sent.push(message),
                Output::Event(Event::Relaying(relays)) => self.relays = relays,
                _ => {}
            }
        }
        sent
    }

    /// Admits the newest dial to `target`, and returns it with what it said of its port.
    fn admit(&mut self, target: Target, referrals: &[SocketAddr]) -> (PeerId, Reach) {
        let &(peer, _) = self.dials.iter().rfind(|(_, to)| *to == target).expect("it dials");
        let sent = self.give(Input::Connected { peer });
        let Some(Message::Hello(hello)) = sent.first() else { panic!("it says {sent:?}") };
        self.give(Input::Received {
            peer,
            message: welcome(Admission::Admitted, referrals.to_vec()),
        });
        (peer, hello.reach)
    }

    fn call(&mut self, from: SocketAddr, hello: Hello) -> Option<Welcome> {
        self.callers += 1;
        let peer = PeerId::accepted(self.callers);
        self.give(Input::Accepted { peer, from });
        let sent = self.give(Input::Received { peer, message: Message::Hello(Box::new(hello)) });
        sent.into_iter().find_map(|message| match message {
            Message::Welcome(welcome) => Some(*welcome),
            _ => None,
        })
    }
}

fn hello(join: bool, reach: Reach) -> Hello {
    Hello { version: VERSION, network: NETWORK, join, reach, ..Hello::default() }
}

#[test]
fn a_node_is_a_leaf_until_it_is_called_and_then_joins_its_peers_again_as_a_relay() {
    let (mut node, relay) = (Rig::listener(), Target::Relay(address(1, PORT)));
    assert_eq!(node.admit(Target::Provider(0), &[address(1, PORT)]).1, Reach::Listens(PORT));
    let (as_leaf, reach) = node.admit(relay, &[]);
    assert_eq!((reach, node.relays), (Reach::Closed, false));

    let stranger = Hello { network: [8; 32], ..hello(false, Reach::Closed) };
    assert_eq!((node.call(address(2, 1), stranger), node.relays), (None, false));

    assert!(node.call(address(2, 1), hello(false, Reach::Closed)).is_some());
    assert!(node.relays && node.closed.contains(&as_leaf));
    let (as_relay, reach) = node.admit(relay, &[]);
    assert_eq!((reach, node.closed.contains(&as_relay)), (Reach::Relays(PORT), false));
    let welcome = node.call(address(3, 1), hello(true, Reach::Closed));
    assert_eq!(welcome.unwrap().admission, Admission::Admitted);
}

#[test]
fn a_relay_must_be_called_again_after_a_sleep_or_a_long_time_alone() {
    let sleep = Duration::from_secs(60);
    for (gap, input) in [(sleep, Input::Woke), (PROOF_OF_REACH_LASTS, Input::Tick)] {
        let mut node = Rig::listener();
        node.call(address(2, 1), hello(false, Reach::Closed));
        assert!(node.relays);
        node.now += gap;
        node.give(input);
        assert!(!node.relays);
        assert_eq!(node.admit(Target::Provider(0), &[]).1, Reach::Listens(PORT));
    }
}

#[test]
fn a_relay_with_members_needs_no_new_caller() {
    let mut node = Rig::listener();
    node.call(address(2, 1), hello(true, Reach::Closed));
    node.now += PROOF_OF_REACH_LASTS;
    node.give(Input::Tick);
    assert!(node.relays);
}

#[test]
fn a_provider_refers_others_only_to_a_node_that_answered_its_call() {
    let mut provider = Rig::provider();
    for host in [1, 2] {
        provider.call(address(host, 50_000), hello(true, Reach::Listens(PORT)));
    }
    let referrals =
        |rig: &mut Rig| rig.call(address(3, 1), hello(true, Reach::Closed)).unwrap().referrals;
    assert_eq!(referrals(&mut provider), []);
    provider.give(Input::Closed { peer: provider.dials[0].0 });
    provider.admit(Target::Probe(address(2, PORT)), &[]);
    assert_eq!(referrals(&mut provider), [address(2, PORT)]);
}

#[test]
fn a_provider_calls_back_within_limits_and_never_to_a_system_port_or_a_private_address() {
    let mut provider = Rig::provider();
    provider.call(address(0, 1), hello(true, Reach::Listens(22)));
    provider.call(([192, 168, 0, 1], 1).into(), hello(true, Reach::Listens(PORT)));
    assert_eq!(provider.dials, []);

    for port in PORT..PORT + 20 {
        provider.call(address(0, 1), hello(true, Reach::Listens(port)));
    }
    assert_eq!(provider.dials.len(), CALL_BACKS_PER_ADDRESS);

    for host in 1..=CALL_BACKS {
        provider.call(address(host, 1), hello(true, Reach::Listens(PORT)));
    }
    let open = provider.dials.iter().filter(|(peer, _)| !provider.closed.contains(peer));
    let newest = (1..=CALL_BACKS).map(|host| Target::Probe(address(host, PORT)));
    assert!(open.map(|(_, target)| *target).eq(newest));
}

#[test]
fn one_ipv6_subscriber_gets_one_share_of_places_and_calls() {
    let mut provider = Rig::provider();
    let mut is_admitted = |host| {
        let from = ([0x2001, 0xdb8, 0, 0, 0, 0, 0, host], 1).into();
        let welcome = provider.call(from, hello(true, Reach::Listens(PORT)));
        welcome.unwrap().admission != Admission::Visitor
    };
    assert_eq!((1..=10).filter(|host| is_admitted(*host)).count(), 2);
    assert_eq!(provider.dials.len(), CALL_BACKS_PER_ADDRESS);
}
