//! One address gets one address's share of whatever others want too, and all of what they don't.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use kestrel_chain::{BlockId, Chain, Header, HeaderError};
use kestrel_protocol::*;

use crate::provider::{MEMBER, Provider};
use crate::world::{Blocks, NETWORK, START, at, dialable, key};

const GREEDY: [u8; 4] = [13, 0, 0, 1];
const MODEST: [u8; 4] = [14, 0, 0, 1];

fn hello(hello: Hello) -> Message {
    Message::Hello(Box::new(Hello { version: VERSION, network: NETWORK, ..hello }))
}

fn joining() -> Hello {
    Hello { join: true, ..Hello::default() }
}

/// Counts the costly checks.
#[derive(Default)]
struct Counter {
    headers: AtomicUsize,
    signatures: AtomicUsize,
}

impl Verifier for Counter {
    fn extend(&self, rules: &Rules, parent: &Chain, header: &Header) -> Result<Chain, HeaderError> {
        self.headers.fetch_add(1, Ordering::Relaxed);
        DirectVerifier.extend(rules, parent, header)
    }

    fn is_signed(&self, _: &Rules, _: &Statement) -> bool {
        self.signatures.fetch_add(1, Ordering::Relaxed);
        false
    }
}

/// A host with an upload cap of 1 MiB/s, whose own dials go nowhere and whose disk has everything.
struct Host {
    machine: Machine,
    checks: Arc<Counter>,
    now: Duration,
    callers: u64,
    sent: Vec<(PeerId, Message)>,
    closed: Vec<PeerId>,
    answered: Vec<PeerId>,
}

impl Host {
    fn new(blocks: &Blocks, role: Role) -> Self {
        let checks = Arc::new(Counter::default());
        let machine = blocks.machine_with(role, 2, START, checks.clone());
        let (sent, closed, answered) = Default::default();
        Self { machine, checks, now: START, callers: 0, sent, closed, answered }
    }

    fn provider(blocks: &Blocks) -> Self {
        Self::new(blocks, Role::Provider { id: 0, key: Box::new(key(0)) })
    }

    fn relay(blocks: &Blocks) -> Self {
        Self::new(blocks, Role::Listener { port: 7413 })
    }

    fn give(&mut self, input: Input) {
        let mut inputs = VecDeque::from([input]);
        while let Some(input) = inputs.pop_front() {
            self.machine.handle(at(self.now), input);
            while let Some(output) = self.machine.poll() {
                match output {
                    Output::Close { peer } => self.closed.push(peer),
                    Output::Answer { peer } => {
                        self.answered.push(peer);
                        inputs.push_back(Input::CaughtUp { peer });
                    }
                    Output::Send { peer, message, confirm } => {
                        inputs.extend(confirm.then_some(Input::Flushed { peer }));
                        self.sent.push((peer, message));
                    }
                    Output::Job(Job::Read { block, piece }) => {
                        let bytes = Some(vec![0; 50_000].into());
                        inputs.push_back(Input::Done(Done::Read { block, piece, bytes }));
                    }
                    _ => {}
                }
            }
        }
    }

    fn hear(&mut self, peer: PeerId, message: Message) {
        self.give(Input::Received { peer, message });
    }

    fn pass(&mut self, micros: u64) {
        self.now += Duration::from_micros(micros);
        self.give(Input::Tick);
    }

    /// The caller, and its admission unless it was shed.
    fn call(&mut self, ip: [u8; 4], greeting: Hello) -> (PeerId, Option<Admission>) {
        self.callers += 1;
        let (peer, before) = (PeerId::accepted(self.callers), self.sent.len());
        self.give(Input::Accepted { peer, from: (ip, 1).into() });
        self.hear(peer, hello(greeting));
        let admission = self.sent[before..].iter().find_map(|(_, message)| match message {
            Message::Welcome(welcome) => Some(welcome.admission),
            _ => None,
        });
        (peer, admission)
    }

    /// Visitors that come slowly enough to be greeted.
    fn visitors(&mut self, ip: [u8; 4], count: usize) -> Vec<PeerId> {
        let visit = |_| {
            self.pass(2_000);
            self.call(ip, Hello::default()).0
        };
        (0..count).map(visit).collect()
    }

    fn sent_to(&self, peer: PeerId, is_counted: fn(&Message) -> bool) -> usize {
        self.sent.iter().filter(|(to, message)| *to == peer && is_counted(message)).count()
    }

    fn headers_checked(&self) -> usize {
        self.checks.headers.load(Ordering::Relaxed)
    }
}

/// The first 16 headers of a branch, under the name of a block that nobody knows.
fn misnamed_tip(blocks: &Blocks, branch: &str) -> Message {
    let headers = (1..=16).map(|height| *blocks[&format!("{branch}{height}")].header()).collect();
    Message::Tip { tip: BlockId { height: 16, hash: blocks["a3"].hash() }, headers }
}

#[test]
fn a_header_that_is_known_is_never_checked_again() {
    let blocks = Blocks::new();
    let mut provider = Host::provider(&blocks);
    let (peer, _) = provider.call(GREEDY, Hello::default());
    for _ in 0..200 {
        provider.pass(500);
        provider.hear(peer, misnamed_tip(&blocks, "a"));
    }
    assert_eq!(provider.headers_checked(), 16);
}

#[test]
fn more_stale_branches_than_are_kept_cost_a_bounded_time_and_hold_up_nobody_else() {
    let mut blocks = Blocks::new();
    let branches: Vec<String> = (0..30).map(|number| format!("b{number}-")).collect();
    branches.iter().for_each(|branch| blocks.fork(branch, "a0", 16));
    let tips: Vec<_> = branches.iter().map(|branch| misnamed_tip(&blocks, branch)).collect();
    let mut relay = Host::relay(&blocks);
    let [greedy, modest] = [GREEDY, MODEST].map(|ip| relay.call(ip, joining()).0);
    for tip in tips.iter().cycle().take(4_000) {
        relay.pass(500);
        relay.hear(greedy, tip.clone());
    }
    // A quarter of those two seconds at 250 µs each, and of the second that has begun.
    let checked = relay.headers_checked();
    assert!(checked <= 3_100, "{checked}");
    relay.hear(greedy, tips[0].clone());
    let checked = relay.headers_checked();
    relay.hear(modest, misnamed_tip(&blocks, "a"));
    assert_eq!(relay.headers_checked(), checked + 16);
}

#[test]
fn forged_statements_from_one_address_cost_a_bounded_time() {
    let blocks = Blocks::new();
    let mut relay = Host::relay(&blocks);
    // A peer with another roster is not expelled for a signature that fails.
    let stranger = || Hello { roster_number: 9, ..joining() };
    let peers: Vec<_> = (0..16).map(|_| relay.call(GREEDY, stranger()).0).collect();
    let (block, dissents) = (blocks["a1"].id(), Vec::new());
    let claim = Claim { dissents, ..Claim::new(0, (block, None), 1, 1) };
    let forged = Message::Statements(vec![Arc::new(claim.sign(&NETWORK, &key(1)))]);
    for _ in 0..1_000 {
        relay.pass(999);
        peers.iter().for_each(|&peer| relay.hear(peer, forged.clone()));
    }
    let checked = relay.checks.signatures.load(Ordering::Relaxed);
    assert!((1..=5_000).contains(&checked), "{checked}");
}

#[test]
fn an_address_with_thousands_of_ports_gets_the_referrals_of_one_relay() {
    let (mut provider, mut callers) = (Provider::new(), 1_000);
    let honest = (0..200).map(|group| SocketAddr::from(([12, 0, group, 1], 7413)));
    for address in honest.chain((1_024..7_024).map(|port| (GREEDY, port).into())) {
        callers += 1;
        let peer = PeerId::accepted(callers);
        provider.give(Input::Accepted { peer, from: address });
        provider.hear(peer, hello(dialable(address.port())));
        provider.give(Input::Closed { peer, reason: CloseReason::Reset });
        provider.pass(Duration::from_millis(4));
    }
    let mut referrals = Vec::new();
    for _ in 0..1_000 {
        let [Message::Peers(addresses)] = &provider.hear(MEMBER, Message::GetPeers)[..] else {
            panic!("it gives no referrals");
        };
        referrals.extend(addresses.iter().map(SocketAddr::ip));
    }
    let greedy = referrals.iter().filter(|ip| **ip == std::net::IpAddr::from(GREEDY)).count();
    // Its unused ports win each draw of two that they are in, so it has twice 1 in 201.
    assert!((1..referrals.len() / 60).contains(&greedy), "{greedy} of {}", referrals.len());
}

#[test]
fn greetings_take_two_thirds_of_the_uplink_and_a_flood_of_them_sheds_only_its_own() {
    let mut provider = Host::provider(&Blocks::new());
    let is_modest = |peer: &PeerId| (peer.0 / 2).is_multiple_of(20);
    for peer in (0..8_000).map(PeerId::accepted) {
        provider.pass(499);
        let from = (if is_modest(&peer) { MODEST } else { GREEDY }, 1).into();
        provider.give(Input::Accepted { peer, from });
    }
    let modest = provider.answered.iter().filter(|peer| is_modest(peer)).count();
    let greedy = provider.answered.len() - modest;
    // Four seconds of 1 MiB at 1,200 bytes each, and a burst of a fifth of a second.
    assert!((2_000..=2_060).contains(&greedy) && modest == 400, "{greedy} and {modest}");
}

#[test]
fn a_full_host_drops_an_idle_visitor_and_not_a_neighbour_in_mid_handshake() {
    let mut relay = Host::relay(&Blocks::new());
    let idle =
        (1..limits::RELAY_VISITORS).flat_map(|group| relay.visitors([12, 0, group as u8, 1], 1));
    let oldest = Vec::from_iter(idle)[0];
    for host in [1, 2] {
        let (peer, from) =
            (PeerId::accepted(1_000 + u64::from(host)), ([13, 0, 0, host], 1).into());
        relay.give(Input::Accepted { peer, from });
    }
    assert_eq!(relay.closed, [oldest]);
}

#[test]
fn visitors_that_fill_a_relay_make_way_for_others_and_push_out_only_their_own() {
    let mut relay = Host::relay(&Blocks::new());
    let (modest, _) = relay.call(MODEST, Hello::default());
    let greedy = relay.visitors(GREEDY, 1_000);
    assert_eq!(relay.call([15, 0, 0, 1], joining()).1, Some(Admission::Admitted));
    assert!(!relay.closed.contains(&modest));
    assert_eq!(relay.closed, greedy[..1_002 - limits::RELAY_VISITORS]);
}

#[test]
fn a_caller_that_only_names_a_provider_gets_no_place_over_the_cap() {
    let mut provider = Host::provider(&Blocks::new());
    let mut admitted = |networks: std::ops::Range<u8>, named| {
        let call = |network| {
            provider.pass(10_000);
            provider.call([network, 0, 0, 1], Hello { provider: named, ..joining() });
        };
        networks.for_each(call);
        provider.machine.stats().inbound_peers
    };
    assert_eq!(admitted(20..50, None), 16);
    assert_eq!(admitted(50..80, Some(1)), 16);
    // The first key is not in the roster.
    for (number, members) in [(60, 16), (1, 17)] {
        let (peer, address) = (PeerId::accepted(1_000 + u64::from(number)), (MODEST, 1).into());
        let key = Some(NodeKey(key(number).verifying_key().to_bytes()));
        provider.give(Input::Accepted { peer, from: address });
        provider
            .give(Input::Secured { peer, link: Link { transport: Transport::Tcp, address, key } });
        let message = hello(Hello { provider: Some(1), ..joining() });
        provider.give(Input::Received { peer, message });
        assert_eq!(provider.machine.stats().inbound_peers, members);
    }
}

#[test]
fn one_address_may_have_all_of_a_relays_places_until_others_want_them() {
    let mut relay = Host::relay(&Blocks::new());
    let mut admitted = |ip| {
        let admissions = (0..30).map(|_| relay.call(ip, joining()).1);
        admissions.filter(|it| *it == Some(Admission::Admitted)).count()
    };
    assert_eq!([admitted(GREEDY), admitted(MODEST), admitted(GREEDY)], [18, 9, 0]);
    assert_eq!(relay.machine.stats().inbound_peers, 18);
}

fn ends_bundle(message: &Message) -> bool {
    matches!(message, Message::Bundle { part, parts, .. } if part + 1 == *parts)
}

#[test]
fn an_address_that_claims_the_longest_wait_in_every_place_gets_only_half_of_the_history() {
    let blocks = Blocks::new();
    let mut provider = Host::provider(&blocks);
    let mut fetch = |ip, count, waited_ms| {
        let peers = provider.visitors(ip, count);
        for (&peer, height) in peers.iter().flat_map(|peer| (1..=20).map(move |it| (peer, it))) {
            let block = blocks[&format!("a{height}")].id();
            provider.hear(peer, Message::GetBundle { block, waited_ms });
        }
        peers[0]
    };
    let [_, modest] = [fetch(GREEDY, 40, u32::MAX), fetch(MODEST, 1, 0)];
    // Time for 40 bundles.
    (0..210).for_each(|_| provider.pass(10_000));
    let served = provider.sent_to(modest, ends_bundle);
    assert!(served >= 18, "{served}");
}

#[test]
fn a_peer_on_tcp_gets_history_before_those_on_quic_that_have_waited_a_little_longer() {
    let blocks = Blocks::new();
    let bundles_over_tcp = |others_waited_ms| {
        let mut provider = Host::provider(&blocks);
        let [.., on_tcp] = [Transport::Quic, Transport::Quic, Transport::Tcp].map(|transport| {
            let ip = [15 + provider.callers as u8, 0, 0, 1];
            let peer = provider.visitors(ip, 1)[0];
            let link = Link { transport, address: (ip, 1).into(), key: None };
            provider.give(Input::Secured { peer, link });
            let waited_ms = if transport == Transport::Quic { others_waited_ms } else { 0 };
            for block in (1..=20).map(|height| blocks[&format!("a{height}")].id()) {
                provider.hear(peer, Message::GetBundle { block, waited_ms });
            }
            peer
        });
        // Time for 30 bundles.
        (0..150).for_each(|_| provider.pass(10_000));
        provider.sent_to(on_tcp, ends_bundle)
    };
    let [ahead, behind] = [2_000, 20_000].map(bundles_over_tcp);
    assert!(ahead >= 12 && behind <= 5, "{ahead} and {behind}");
}

#[test]
fn a_peer_that_lacks_only_the_newest_blocks_goes_before_those_that_have_waited_longer() {
    let mut blocks = Blocks::new();
    blocks.fork("a", "a20", 80);
    let bundles_from = |first: u32| {
        let mut provider = Host::provider(&blocks);
        let role = Role::Provider { id: 0, key: Box::new(key(0)) };
        provider.machine = blocks.resumed(role, 2, START, provider.checks.clone(), &blocks["a100"]);
        let [.., newcomer] = [(1, 9_000), (1, 9_000), (first, 0)].map(|(first, waited_ms)| {
            let peer = provider.visitors([15 + provider.callers as u8, 0, 0, 1], 1)[0];
            for block in (first..first + 20).map(|height| blocks[&format!("a{height}")].id()) {
                provider.hear(peer, Message::GetBundle { block, waited_ms });
            }
            peer
        });
        // Time for 30 bundles.
        (0..150).for_each(|_| provider.pass(10_000));
        provider.sent_to(newcomer, ends_bundle)
    };
    let [near, far] = [80, 40].map(bundles_from);
    assert!((12..=16).contains(&near) && far <= 5, "{near} and {far}");
}

#[test]
fn history_leaves_a_providers_line_to_a_crowd_but_for_a_tenth() {
    let blocks = Blocks::new();
    let bundles_in_two_seconds = |callers_a_tick| {
        let mut provider = Host::provider(&blocks);
        let fetcher = provider.visitors(MODEST, 1)[0];
        for tick in 0..400 {
            for block in
                (1..=20).filter(|_| tick == 200).map(|height| blocks[&format!("a{height}")].id())
            {
                provider.hear(fetcher, Message::GetBundle { block, waited_ms: 0 });
            }
            (0..callers_a_tick).for_each(|_| _ = provider.call(GREEDY, Hello::default()));
            provider.pass(10_000);
        }
        let begun = provider.sent_to(fetcher, |it| matches!(it, Message::Bundle { part: 0, .. }));
        (begun, provider.sent_to(fetcher, ends_bundle))
    };
    // A tenth of the cap carries four whole bundles in that time.
    assert_eq!([0, 1].map(bundles_in_two_seconds), [(20, 20), (5, 4)]);
}

#[test]
fn an_answer_is_queued_and_soon_sent_although_another_address_has_filled_the_queue() {
    let mut provider = Host::provider(&Blocks::new());
    let mut peers = provider.visitors(GREEDY, 200);
    peers.extend(provider.visitors(MODEST, 1));
    for &peer in &peers {
        provider.hear(
            peer,
            Message::Ask { call: 1, service: Service::Wallet, body: "".into(), window: None },
        );
        let body = Some(vec![0; 100_000].into());
        provider.give(Input::Command(Command::Answer { peer, call: 1, body }));
    }
    (0..40).for_each(|_| provider.pass(10_000));
    assert_eq!(provider.sent_to(peers[200], |it| matches!(it, Message::Answer { .. })), 1);
}

#[test]
fn a_visitors_requests_for_slices_wait_behind_a_members() {
    let mut provider = Provider::new();
    provider.slice_bytes = 10_000;
    let (block, slices) = (provider.blocks["a1"].id(), SliceSet::first(40));
    let relay = dialable(7413);
    let visitor = provider.visit(relay);
    provider.hear(visitor, Message::GetSlices { block, slices, outline: false, form: Form::Thin });
    let slices = SliceSet::first(1);
    provider.hear(MEMBER, Message::GetSlices { block, slices, outline: false, form: Form::Plain });
    provider.pass(Duration::from_millis(40));
    assert!(matches!(provider.sent[0], Message::Slice { form: Form::Plain, .. }));
}

#[test]
fn a_relay_that_asks_for_a_new_block_without_end_cannot_keep_it_from_a_leaf() {
    let mut provider = Provider::new();
    provider.slice_bytes = 10_000;
    let block = provider.blocks["a1"].id();
    let pull = |count, form| Message::GetSlices {
        block,
        slices: SliceSet::first(count),
        outline: false,
        form,
    };
    let count = |sent: &[Message], wanted| {
        sent.iter()
            .filter(|it| matches!(it, Message::Slice { form, .. } if *form == wanted))
            .count()
    };
    let relay = provider.visit(Hello { join: true, ..dialable(7413) });
    let mut open = 40 - count(&provider.hear(relay, pull(40, Form::Thin)), Form::Thin);
    let mut to_leaf = count(&provider.hear(MEMBER, pull(20, Form::Plain)), Form::Plain);
    for _ in 0..2_000 {
        provider.pass(Duration::from_millis(10));
        let mut sent = std::mem::take(&mut provider.sent);
        open -= count(&sent, Form::Thin);
        if open < 30 {
            let more = provider.hear(relay, pull(10, Form::Thin));
            open = open + 10 - count(&more, Form::Thin);
            sent.extend(more);
        }
        to_leaf += count(&sent, Form::Plain);
    }
    assert_eq!((to_leaf, &provider.closed[..].contains(&relay)), (20, &false));
}

#[test]
fn history_begins_in_pieces_that_the_slowest_line_carries_in_a_quarter_of_a_second() {
    let blocks = Blocks::new();
    let mut provider = Host::provider(&blocks);
    let peer = provider.visitors(MODEST, 1)[0];
    provider.hear(peer, Message::GetBundle { block: blocks["a1"].id(), waited_ms: 0 });
    (0..20).for_each(|_| provider.pass(10_000));
    let is_short =
        |it: &Message| matches!(it, Message::Bundle { bytes, .. } if bytes.len() <= 4_000);
    assert_eq!(provider.sent_to(peer, is_short), 13);
}
