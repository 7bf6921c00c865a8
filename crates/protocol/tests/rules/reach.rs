//! A node that listens relays only once it has been called, and providers call within limits.

mod punching;

use std::net::SocketAddr;
use std::time::Duration;

use kestrel_protocol::limits::{CALL_BACKS, CALL_BACKS_PER_ADDRESS, PROOF_OF_REACH_LASTS};
use kestrel_protocol::*;

use crate::world::{Blocks, NETWORK, START, at, dialable, key, welcome};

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
    reach: Reach,
    sent: Vec<(PeerId, Message)>,
    punches: Vec<SocketAddr>,
}

impl Rig {
    fn new(role: Role, providers: u8) -> Self {
        let machine = Blocks::new().machine(role, providers);
        let (callers, dials, closed, relays, reach, sent, punches) = Default::default();
        let mut rig =
            Self { machine, now: START, callers, dials, closed, relays, reach, sent, punches };
        rig.give(Input::Tick);
        rig
    }

    fn listener() -> Self {
        Self::new(Role::Listener { port: PORT }, 1)
    }

    fn provider() -> Self {
        let mut rig = Self::new(Role::Provider { id: 0, key: Box::new(key(0)) }, 1);
        rig.dials.clear();
        rig
    }

    /// Returns the messages that it sends.
    fn give(&mut self, input: Input) -> Vec<Message> {
        self.machine.handle(at(self.now), input);
        let mut sent = Vec::new();
        while let Some(output) = self.machine.poll() {
            match output {
                Output::Dial { peer, target, .. } => self.dials.push((peer, target)),
                Output::Close { peer } => self.closed.push(peer),
                Output::Send { peer, message, .. } => {
                    sent.push(message.clone());
                    self.sent.push((peer, message));
                }
                Output::Punch { to } => self.punches.push(to),
                Output::Event(Event::Reached(reach)) => self.reach = reach,
                Output::Event(Event::Relaying(relays)) => self.relays = relays,
                _ => {}
            }
        }
        sent
    }

    fn hear(&mut self, peer: PeerId, message: Message) -> Vec<Message> {
        self.give(Input::Received { peer, message })
    }

    /// Admits the newest dial to `target`, and returns it with whether it said that it relays, and its port.
    fn admit(&mut self, target: Target, referrals: &[SocketAddr]) -> (PeerId, (bool, Option<u16>)) {
        let &(peer, _) = self.dials.iter().rfind(|(_, to)| *to == target).expect("it dials");
        let sent = self.give(Input::Connected { peer });
        let Some(Message::Hello(hello)) = sent.first() else { panic!("it says {sent:?}") };
        self.give(Input::Received {
            peer,
            message: welcome(Admission::Admitted, referrals.to_vec()),
        });
        (peer, (hello.profile.relays, hello.profile.port))
    }

    fn call(&mut self, from: SocketAddr, hello: Hello) -> Option<Welcome> {
        // Any faster, and a host would keep the caller waiting.
        (self.callers, self.now) = (self.callers + 1, self.now + Duration::from_millis(2));
        let peer = PeerId::accepted(self.callers);
        self.give(Input::Accepted { peer, from });
        let sent = self.give(Input::Received { peer, message: Message::Hello(Box::new(hello)) });
        sent.into_iter().find_map(|message| match message {
            Message::Welcome(welcome) => Some(*welcome),
            _ => None,
        })
    }
}

fn hello(join: bool, port: Option<u16>) -> Hello {
    let profile = Profile { port, ..Profile::default() };
    Hello { version: VERSION, network: NETWORK, join, profile, ..Hello::default() }
}

#[test]
fn a_node_is_a_leaf_until_it_is_called_and_then_tells_its_peers_without_leaving_them() {
    let (mut node, relay) = (Rig::listener(), Target::Relay(address(1, PORT)));
    assert_eq!(node.admit(Target::Provider(0), &[address(1, PORT)]).1, (false, Some(PORT)));
    let (peer, said) = node.admit(relay, &[]);
    assert_eq!((said, node.relays), ((false, None), false));

    let stranger = Hello { network: [8; 32], ..hello(false, None) };
    assert_eq!((node.call(address(2, 1), stranger), node.relays), (None, false));

    assert!(node.call(address(2, 1), hello(false, None)).is_some());
    assert!(node.relays && node.closed == [PeerId::accepted(1)]);
    let told: Vec<_> = node.sent.iter().filter(|(to, _)| *to == peer).map(|(_, it)| it).collect();
    assert!(told.contains(&&Message::Profile(dialable(PORT).profile)), "{told:?}");
    assert!(told.iter().any(|it| matches!(it, Message::Holds { .. })), "{told:?}");
    let welcome = node.call(address(3, 1), hello(true, None));
    assert_eq!(welcome.unwrap().admission, Admission::Admitted);
}

#[test]
fn a_member_that_says_that_it_has_become_dialable_is_named_to_others() {
    let mut relay = Rig::listener();
    relay.call(address(2, 1), hello(true, None));
    let message = Message::Profile(dialable(PORT).profile);
    let referrals = |relay: &mut Rig| {
        relay.call(address(3, 1), hello(false, None));
        relay.hear(PeerId::accepted(relay.callers), Message::GetPeers)
    };
    assert_eq!(referrals(&mut relay), [Message::Peers(vec![])]);
    relay.hear(PeerId::accepted(1), message);
    assert_eq!(referrals(&mut relay), [Message::Peers(vec![address(2, PORT)])]);
}

#[test]
fn a_relay_must_be_called_again_after_a_sleep_or_a_long_time_alone() {
    let sleep = Duration::from_secs(60);
    for (gap, input) in [(sleep, Input::Woke), (PROOF_OF_REACH_LASTS, Input::Tick)] {
        let mut node = Rig::listener();
        node.call(address(2, 1), hello(false, None));
        assert!(node.relays);
        node.now += gap;
        node.give(input);
        assert!(!node.relays);
        assert_eq!(node.admit(Target::Provider(0), &[]).1, (false, Some(PORT)));
    }
}

#[test]
fn a_relay_with_members_needs_no_new_caller() {
    let mut node = Rig::listener();
    node.call(address(2, 1), hello(true, None));
    node.now += PROOF_OF_REACH_LASTS;
    node.give(Input::Tick);
    assert!(node.relays);
}

#[test]
fn a_provider_refers_others_only_to_a_node_that_answered_its_call() {
    let mut provider = Rig::provider();
    for host in [1, 2] {
        provider.call(address(host, 50_000), hello(true, Some(PORT)));
    }
    let referrals = |rig: &mut Rig| rig.call(address(3, 1), hello(true, None)).unwrap().referrals;
    assert_eq!(referrals(&mut provider), []);
    provider.give(Input::Closed { peer: provider.dials[0].0, reason: CloseReason::Reset });
    provider.admit(Target::Probe(address(2, PORT)), &[]);
    assert_eq!(referrals(&mut provider), [address(2, PORT)]);
}

#[test]
fn a_provider_calls_back_within_limits_and_never_to_a_system_port_or_a_private_address() {
    let mut provider = Rig::provider();
    provider.call(address(0, 1), hello(true, Some(22)));
    provider.call(([192, 168, 0, 1], 1).into(), hello(true, Some(PORT)));
    assert_eq!(provider.dials, []);

    for port in PORT..PORT + 20 {
        provider.call(address(0, 1), hello(true, Some(port)));
    }
    assert_eq!(provider.dials.len(), CALL_BACKS_PER_ADDRESS);

    for host in 1..=CALL_BACKS {
        provider.call(address(host, 1), hello(true, Some(PORT)));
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
        let welcome = provider.call(from, hello(true, Some(PORT)));
        welcome.unwrap().admission != Admission::Visitor
    };
    assert_eq!((1..=10).filter(|host| is_admitted(*host)).count(), 2);
    assert_eq!(provider.dials.len(), CALL_BACKS_PER_ADDRESS);
}
