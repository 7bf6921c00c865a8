use super::*;
use crate::limits::FIRST_LINE_RATE;

const CHUNK: usize = 4_000;
const BUNDLE: usize = 100_000;

#[derive(Default)]
struct Node {
    budget: Budget,
    now: Duration,
}

impl Node {
    fn ask(&mut self, peers: std::ops::Range<u64>, bytes: usize) {
        peers.for_each(|peer| self.budget.owe(PeerId(peer), Class::History, bytes, self.now));
    }

    /// These peers take turns to send, at this rate in all.
    fn receive(&mut self, peers: std::ops::Range<u64>, rate: u64, seconds: f64) {
        for peer in peers.cycle().take((rate as f64 * seconds) as usize / CHUNK) {
            self.now += time_at(rate, CHUNK);
            self.budget.on_arrival(self.now, CHUNK);
            self.budget.on_delivery(self.now, PeerId(peer), Class::History, CHUNK);
        }
    }

    fn late(&self) -> Vec<u64> {
        let is_late = |peer: &u64| self.budget.late_at(PeerId(*peer), Class::History) <= self.now;
        (0..8).filter(is_late).collect()
    }

    fn rooms(&self) -> [bool; 3] {
        [Class::NewBlocks, Class::History, Class::Calls]
            .map(|it| self.budget.room(self.now, it) > 0)
    }

    /// Eight peers owe a bundle each, and have filled a line of this rate.
    fn on_line(rate: u64) -> Self {
        let mut node = Self::default();
        node.ask(0..8, BUNDLE);
        node.receive(0..8, rate, 5.0);
        node
    }
}

#[test]
fn a_line_of_any_speed_is_measured_and_found_full_and_nobody_on_it_is_late() {
    for rate in [16_000, 125_000, 1_250_000, 37_500_000] {
        let node = Node::on_line(rate);
        assert!(node.budget.rate().abs_diff(rate) < rate / 10, "{}", node.budget.rate());
        assert!(node.budget.is_full(node.now) && node.late().is_empty(), "{rate}");
        assert_eq!(node.rooms(), [true, rate > 200_000, true], "{rate}");
    }
}

#[test]
fn the_rate_follows_a_line_that_slows_down_and_recovers() {
    let mut node = Node::on_line(10_000_000);
    node.receive(0..8, 16_000, 3.0);
    assert_eq!(node.budget.rate(), 16_000);
    node.receive(0..8, 10_000_000, 0.3);
    assert!(node.budget.rate() > 9_000_000);
}

#[test]
fn slow_handshakes_point_to_a_slow_line_unless_a_peer_has_shown_it_to_be_quick() {
    for (mut node, is_slow) in [(Node::default(), true), (Node::on_line(1_000_000), false)] {
        for seconds in [2, 2, 0, 2, 3, 4] {
            assert!(!node.budget.is_slow(node.now));
            node.budget.on_handshake(node.now, Duration::from_secs(seconds));
        }
        assert_eq!(node.budget.is_slow(node.now), is_slow);
    }
}

#[test]
fn new_blocks_go_before_the_rest() {
    let mut node = Node::on_line(16_000);
    node.budget.owe(PeerId(0), Class::NewBlocks, BUNDLE, node.now);
    assert_eq!(node.rooms(), [false; 3]);
}

#[test]
fn peers_that_withhold_do_not_sit_on_the_budget() {
    let mut node = Node::default();
    node.ask(0..8, 10 * BUNDLE);
    node.now = node.budget.room_at(node.now, Class::History);
    assert!((HEDGE_AFTER..Duration::from_secs(1)).contains(&node.now));
    assert_eq!((node.rooms(), node.late().len()), ([true; 3], 8));
    assert_eq!(node.budget.fails_at(PeerId(0), Class::History), DELIVERY_TIMEOUT);
}

#[test]
fn a_peer_that_sends_nothing_is_late_even_on_a_full_line() {
    let mut node = Node::on_line(125_000);
    node.receive(1..8, 125_000, 10.0);
    assert_eq!((node.budget.is_full(node.now), node.late()), (true, vec![0]));
}

#[test]
fn tricklers_make_the_line_look_neither_full_nor_slow_while_a_quick_peer_can_be_asked() {
    let mut node = Node::on_line(1_000_000);
    node.ask(7..8, 0);
    node.receive(0..7, 16_000, 3.0);
    node.now += Duration::from_millis(100);
    assert!(node.budget.rate() >= 1_000_000 && !node.budget.is_full(node.now));
    assert_eq!(node.late().len(), 7);
}

#[test]
fn one_slow_peer_and_a_crawl_of_many_say_nothing_of_the_line() {
    for (peers, rate) in [(1, 16_000), (8, 2_000)] {
        let mut node = Node::default();
        node.ask(0..8, BUNDLE);
        node.receive(0..peers, rate, 30.0);
        assert_eq!(node.budget.rate(), FIRST_LINE_RATE);
        assert!(node.budget.fails_at(PeerId(7), Class::History) < node.now);
    }
}

#[test]
fn long_messages_that_end_together_do_not_pass_for_a_quick_line() {
    // Ten flows share 1 MB/s, so their messages end within half a second in every 1.6 s.
    let mut node = Node::default();
    node.ask(0..10, 10 * BUNDLE);
    for message in 0..100 {
        let now = Duration::from_millis(message / 10 * 1_600 + 1_150 + message % 10 * 50);
        node.budget.on_arrival(now, 160_000);
    }
    assert!((900_000..1_500_000).contains(&node.budget.rate()), "{}", node.budget.rate());
}

#[test]
fn a_long_round_trip_stands_only_while_it_brings_speed_and_handshakes_are_not_quick() {
    let (long, quick) = (Duration::from_secs(2), Duration::from_millis(80));
    for (rate, quick_handshakes, stands) in
        [(16_000, 0, false), (100_000, 2, true), (100_000, 3, false)]
    {
        let mut node = Node::on_line(16_000);
        node.budget.on_sounded(long);
        node.receive(0..8, rate, 25.0);
        (0..quick_handshakes).for_each(|_| node.budget.on_round_trip(quick));
        assert_eq!(node.budget.calls_time(), if stands { 3 * long } else { CALLS_TIME });
    }
}
