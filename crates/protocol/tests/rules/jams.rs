//! What a node of a large fleet sends when the whole swarm is late and packets are lost, and what it shows meanwhile.

use std::net::SocketAddr;
use std::ops::Range;

use kestrel_protocol::limits::LONGEST_SIGNED_WINDOW_S;
use kestrel_protocol::{Input, Message, PeerId};

use crate::bench::{Bench, Script};
use crate::udp::Loss;

const PROVIDERS: u8 = 14;
const ALL: Range<u8> = 0..PROVIDERS;
const NOBODY: Range<u8> = 0..0;
const FLEET: u8 = 40;

/// A node, and the relay that passes it heartbeats.
struct Node {
    bench: Bench,
    /// A test of the line would change the bench's own link.
    relay: PeerId,
    /// Providers sign in step after a block, and otherwise each at its own time.
    is_in_step: bool,
    unsynced_s: u64,
    longest_unsynced_s: u64,
}

impl Node {
    fn new(seed: u8) -> Self {
        let (mut bench, window_s) = (Bench::new(PROVIDERS), LONGEST_SIGNED_WINDOW_S);
        let (tip, full, is_unrelayed) = ("a0".into(), true, true);
        bench.providers.fill(Script { tip, full, window_s, is_unrelayed, ..Script::default() });
        bench.refer_to_relay();
        bench.more_relays.extend((1..8).map(|group| SocketAddr::from(([11, 0, group, 1], 7411))));
        bench.blocks.seed = seed;
        bench.restart();
        bench.wait(1);
        let (relay, is_in_step) = (bench.relay_link(), seed.is_multiple_of(2));
        let mut node = Self { bench, relay, is_in_step, unsynced_s: 0, longest_unsynced_s: 0 };
        node.pass(30, ALL);
        node
    }

    /// Lets time pass, in which relays bring only these providers' heartbeats.
    fn pass(&mut self, seconds: u64, relayed: Range<u8>) {
        for _ in 0..seconds {
            let second = self.bench.now.as_secs();
            let phase = |it: u8| if self.is_in_step { 0 } else { u64::from(it) };
            let due = relayed.clone().filter(|it| (second + phase(*it)).is_multiple_of(10));
            self.relay(Vec::from_iter(due));
            self.bench.wait(1);
            self.unsynced_s = if self.bench.shows().is_ok() { 0 } else { self.unsynced_s + 1 };
            self.longest_unsynced_s = self.longest_unsynced_s.max(self.unsynced_s);
        }
    }

    fn relay(&mut self, providers: impl IntoIterator<Item = u8>) {
        let heartbeats =
            Vec::from_iter(providers.into_iter().map(|it| self.bench.sign(it, None).into()));
        if !heartbeats.is_empty() {
            let (peer, message) = (self.relay, Message::Statements(heartbeats));
            self.bench.give(Input::Received { peer, message });
        }
    }

    /// Its questions, its dials to providers, its dials to relays and its messages, so far.
    fn sent(&self) -> [usize; 4] {
        let bench = &self.bench;
        [bench.udp.asked.len(), bench.dialled.len(), bench.relay_dials, bench.sent.len()]
    }

    /// The tenths of a second until it shows this block.
    fn tenths_until(&mut self, tip: &str) -> u64 {
        let shows = |_: &u64| {
            self.bench.wait_tenths(1);
            self.bench.shows() == Ok(tip)
        };
        (1..1_200).find(shows).expect("it shows the block within two minutes")
    }
}

/// What the mean node sends in one phase, as [`Node::sent`].
fn phase(fleet: &mut [Node], name: &str, seconds: u64, relayed: Range<u8>) -> [f64; 4] {
    let (mut sent, mut synced_s) = ([0.0; 4], 0);
    for node in fleet.iter_mut() {
        let before = node.sent();
        for _ in 0..seconds {
            node.pass(1, relayed.clone());
            synced_s += u64::from(node.unsynced_s == 0);
        }
        for (kind, count) in node.sent().into_iter().enumerate() {
            sent[kind] += (count - before[kind]) as f64 / f64::from(FLEET);
        }
    }
    let synced = 100 * synced_s / seconds / u64::from(FLEET);
    println!("{name}, {seconds} s: {sent:.1?}, synced {synced}%");
    sent
}

/// Returns the questions and the dials that each provider gets in a second from 200,000 such nodes, once the jam
/// has set in.
fn jam(loss: f64) -> (f64, f64) {
    let mut fleet = Vec::from_iter((0..FLEET).map(Node::new));
    println!("With a loss of {loss}:");
    assert_eq!(phase(&mut fleet, "Calm", 30, ALL)[..2], [0.0, 0.0]);
    fleet.iter_mut().zip(0..).for_each(|(it, seed)| it.bench.loss = Some(Loss::new(loss, seed)));
    phase(&mut fleet, "The onset", 30, NOBODY);
    let [questions, dials, ..] = phase(&mut fleet, "The jam", 180, NOBODY);
    fleet.iter_mut().for_each(|it| it.bench.loss = None);
    phase(&mut fleet, "The recovery", 30, ALL);
    assert!(fleet.iter().all(|it| it.bench.shows() == Ok("a0")));
    assert_eq!(phase(&mut fleet, "Calm again", 30, ALL)[..2], [0.0, 0.0]);
    let longest = fleet.iter().map(|it| it.longest_unsynced_s).max().unwrap();
    let each = |count: f64| count / 180.0 * 200_000.0 / f64::from(PROVIDERS);
    println!("Unsynced for {longest} s. Each provider: {:.0}, {:.0}", each(questions), each(dials));
    assert!(longest < 120, "{longest}");
    (each(questions), each(dials))
}

/// A provider answers 26,000 questions a second, or greets 3,000 callers.
fn assert_providers_keep_up(loss: f64) {
    let (questions, dials) = jam(loss);
    assert!(
        questions < 26_000.0 && dials < 3_000.0,
        "open bug late-heartbeats-jam-the-fleet: {questions} and {dials}"
    );
}

#[test]
#[should_panic(expected = "open bug late-heartbeats-jam-the-fleet")]
fn a_fleet_whose_swarm_is_late_and_loses_a_quarter_of_its_packets_swamps_no_provider() {
    assert_providers_keep_up(0.25);
}

#[test]
#[should_panic(expected = "open bug late-heartbeats-jam-the-fleet")]
fn nor_does_one_that_loses_half() {
    assert_providers_keep_up(0.5);
}

#[test]
#[should_panic(expected = "open bug late-heartbeats-jam-the-fleet")]
fn nor_does_one_that_loses_nearly_all() {
    assert_providers_keep_up(0.8);
}

#[test]
fn a_node_that_hears_nobody_finds_one_provider_that_returns_with_its_udp_port_closed() {
    for seed in 0..FLEET {
        let mut node = Node::new(seed);
        node.bench.providers.iter_mut().for_each(|it| it.mute = true);
        node.pass(60 + u64::from(seed), NOBODY);
        let returning = &mut node.bench.providers[usize::from(seed % PROVIDERS)];
        (returning.mute, returning.lacks_udp) = (false, true);
        node.tenths_until("a0");
    }
}

#[test]
fn a_node_whose_relays_are_silent_stays_synced_on_a_sound_line_beside_dead_providers() {
    for seed in 0..8 {
        let mut node = Node::new(seed);
        node.bench.providers[10..].iter_mut().for_each(|it| it.mute = true);
        node.pass(60, 0..10);
        node.pass(200, NOBODY);
        assert_eq!(node.longest_unsynced_s, 0, "{seed}");
    }
}

#[test]
fn a_node_stays_synced_when_all_providers_but_one_vanish() {
    for seed in 0..8 {
        let mut node = Node::new(seed);
        node.bench.providers[1..].iter_mut().for_each(|it| it.mute = true);
        node.pass(120, 0..1);
        assert_eq!(node.longest_unsynced_s, 0, "{seed}");
    }
}

/// The others are frozen. Nothing of the honest one's comes but by a dial, which loses no packet.
#[test]
fn no_jam_keeps_a_node_on_a_stale_block_for_20_s() {
    for seed in 0..120 {
        let mut node = Node::new(seed);
        let (honest, closed) = (seed % PROVIDERS, seed % 5 * 3);
        let close = |node: &mut Node, it: u8| {
            node.bench.providers[usize::from(it % PROVIDERS)].lacks_udp = true;
        };
        (1..=closed).for_each(|it| close(&mut node, honest + it));
        node.pass(u64::from(seed) / 2, NOBODY);
        close(&mut node, honest);
        node.bench.providers[usize::from(honest)].tip = "a6".into();
        node.pass(19, NOBODY);
        for second in 20..120 {
            node.pass(1, NOBODY);
            assert_ne!(node.bench.shows(), Ok("a0"), "seed {seed}, second {second}");
        }
    }
}

/// The line drops every packet, and gives no sign when it returns. Relays say nothing even then.
#[test]
fn a_line_that_returns_is_found_within_seconds() {
    let mut waits = Vec::new();
    for seed in 0..FLEET {
        let mut node = Node::new(seed);
        node.bench.retransmits = true;
        node.bench.providers.iter_mut().for_each(|it| it.mute = true);
        node.pass(20 + u64::from(seed), NOBODY);
        node.bench.providers.iter_mut().for_each(|it| it.mute = false);
        waits.push(node.tenths_until("a0"));
    }
    waits.sort();
    println!("A line's return, in tenths: {waits:?}");
    assert!(waits.iter().all(|it| *it <= 50), "{waits:?}");
}

/// Returns a node that has just become unsynced in a jam, or is still synced after a minute of it.
fn jammed(seed: u8) -> Node {
    let mut node = Node::new(seed);
    node.bench.loss = Some(Loss::new(0.25, seed));
    for _ in 0..60 {
        if node.unsynced_s == 0 {
            node.pass(1, NOBODY);
        }
    }
    node.bench.loss = None;
    node
}

#[test]
fn a_wake_a_new_network_or_the_swarms_word_makes_a_jammed_node_synced_at_once() {
    let ends: [fn(&mut Node); 3] =
        [|it| it.bench.sleep(5), |it| it.bench.give(Input::Moved), |it| it.relay(ALL)];
    for (way, end) in ends.into_iter().enumerate() {
        for seed in 0..8 {
            let mut node = jammed(seed);
            node.pass(3, NOBODY);
            end(&mut node);
            assert_eq!(node.tenths_until("a0"), 1, "{way}, {seed}");
        }
    }
}

/// Relays bring nothing at all, and the liars answer few datagrams, so that the node takes its line for lossy.
#[test]
fn thirteen_withholders_that_feign_a_jam_keep_no_node_unsynced_for_two_minutes() {
    let mut longest = Vec::new();
    for seed in 0..56 {
        let (mut node, honest) = (Node::new(seed), usize::from(seed % PROVIDERS));
        for tip in ["a1", "a2", "a3"] {
            node.bench.providers.iter_mut().for_each(|it| it.tip = tip.into());
            for _ in 0..200 {
                let is_synced = node.bench.shows().is_ok();
                for (_, liar) in
                    node.bench.providers.iter_mut().enumerate().filter(|it| it.0 != honest)
                {
                    (liar.rations, liar.lacks_udp) = (true, is_synced);
                }
                node.pass(1, NOBODY);
            }
        }
        longest.push(node.longest_unsynced_s);
    }
    longest.sort();
    println!("Beside withholders: {longest:?}");
    assert!(longest.iter().all(|it| *it < 120), "{longest:?}");
}
