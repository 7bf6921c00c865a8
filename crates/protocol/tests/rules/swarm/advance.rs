//! A nap's first pieces come with its headers.

use std::time::Duration;

use bytes::Bytes;
use kestrel_chain::BlockId;
use kestrel_protocol::*;

use super::{BUNDLE, Leaf};
use crate::world::{Blocks, START, at};

impl Leaf {
    /// Its relays have had its `Hello`, and nobody has given it a header.
    fn woken(relays: u8) -> Self {
        let unstarted = Self::unstarted(Role::Leaf, relays);
        let mut leaf = Self { signed: "a3", withholds_headers: true, by_hand: true, ..unstarted };
        leaf.give(Input::Tick);
        leaf
    }

    fn advance(&self, to: u32, pushed: u8) -> Message {
        let headers = (1..=to).map(|height| *self.blocks[&format!("a{height}")].header());
        Message::Advance { headers: headers.collect(), pushed }
    }

    /// Gives these messages of one relay in one turn, and returns what it then sends.
    fn hear_at_once(&mut self, relay: usize, messages: Vec<Message>) -> Vec<(PeerId, Message)> {
        self.sent.clear();
        for message in messages {
            let input = Input::Received { peer: self.relays[relay], message };
            self.machine.handle(at(self.now), input);
        }
        self.give(Input::Tick);
        std::mem::take(&mut self.sent)
    }

    /// What the first relay is asked for of these blocks.
    fn first_share(&self, names: &[&str]) -> Vec<Message> {
        let (bytes, form) = (Bytes::from_static(BUNDLE), Form::Plain);
        let pieces = names.iter().map(|name| self.blocks[*name].id()).flat_map(|block| {
            let slice = Message::Slice { block, index: 0, form, bytes: bytes.clone() };
            [Message::Outline { block, bytes: bytes.clone() }, slice]
        });
        pieces.collect()
    }

    /// A relay at `tip`, and a leaf that it has just admitted.
    fn relay_at(tip: &str) -> (Self, PeerId) {
        let mut relay = Self { serves_slices: true, ..Self::new(Role::Listener { port: 7413 }) };
        relay.hear(0, Message::Tip { tip: relay.blocks[tip].id(), headers: Vec::new() });
        relay.hear_holds(0, tip);
        relay.admit_leaf(PeerId::accepted(1));
        (relay, PeerId::accepted(1))
    }

    /// How many headers it gives this leaf, the blocks that it says it will push, and the slices that come.
    fn gives(&mut self, peer: PeerId, after: BlockId, slices: SliceSet) -> (usize, u8, usize) {
        self.sent.clear();
        let message = Message::GetAdvance { after, slices, outline: false };
        self.give(Input::Received { peer, message });
        let sent =
            [std::mem::take(&mut self.sent), self.run_for(Duration::from_secs(1), Duration::ZERO)];
        let mut sent = sent.into_iter().flatten().filter(|it| it.0 == peer).map(|it| it.1);
        let Some(Message::Advance { headers, pushed }) = sent.next() else { panic!("no reply") };
        (headers.len(), pushed, sent.filter(|it| matches!(it, Message::Slice { .. })).count())
    }
}

#[test]
fn each_relay_is_asked_for_other_slices_before_any_header_is_known() {
    let leaf = Leaf::woken(8);
    let (mut all, mut outlines, mut asked) = (SliceSet::EMPTY, 0, 0);
    for (_, message) in &leaf.sent {
        let &Message::GetAdvance { after, slices, outline } = message else { continue };
        assert_eq!((after, all & slices), (leaf.blocks["a0"].id(), SliceSet::EMPTY));
        (all, outlines, asked) = (all | slices, outlines + u32::from(outline), asked + 1);
    }
    assert_eq!((asked, outlines, all), (8, 2, SliceSet::first(14)));
}

#[test]
fn pieces_that_come_in_the_same_turn_as_their_headers_are_used() {
    let mut leaf = Leaf::woken(2);
    let holds = Message::Holds { from: 1, to: leaf.blocks["a3"].id() };
    let messages = [vec![leaf.advance(3, 3), holds], leaf.first_share(&["a1", "a2", "a3"])];
    let sent = leaf.hear_at_once(0, messages.concat());
    let pulls = Vec::from_iter(sent.iter().filter_map(|(_, message)| match message {
        Message::GetSlices { slices, outline, .. } => Some(*outline || slices.contains(0)),
        _ => None,
    }));
    assert!(!pulls.is_empty() && !pulls.contains(&true), "{sent:?}");
    assert!(!leaf.closed.contains(&leaf.relays[0]));
}

#[test]
fn a_share_that_is_promised_and_withheld_comes_from_another_relay() {
    let mut leaf = Leaf::woken(2);
    leaf.hear(0, leaf.advance(3, 3));
    leaf.serves_slices = true;
    leaf.hear(1, leaf.advance(3, 0));
    leaf.hear_holds(1, "a3");
    leaf.run_for(Duration::from_secs(1), Duration::ZERO);
    assert_eq!(leaf.machine.stats().applied_height, 3);
}

#[test]
fn a_share_of_another_branch_is_dropped_and_costs_its_relay_nothing() {
    let mut leaf = Leaf::woken(2);
    leaf.blocks.fork("b", "a0", 1);
    leaf.hear(1, leaf.advance(3, 0));
    let advance = Message::Advance { headers: vec![*leaf.blocks["b1"].header()], pushed: 1 };
    leaf.hear_at_once(0, [vec![advance], leaf.first_share(&["b1"])].concat());
    assert!(!leaf.closed.contains(&leaf.relays[0]));
}

#[test]
fn an_advance_that_is_repeated_or_too_long_ends_the_connection() {
    for replies in [vec![(3, 0), (3, 0)], vec![(3, 4)], vec![(17, 0)]] {
        let mut leaf = Leaf::woken(2);
        for (to, pushed) in replies {
            assert!(!leaf.closed.contains(&leaf.relays[0]));
            leaf.hear(0, leaf.advance(to, pushed));
        }
        assert!(leaf.closed.contains(&leaf.relays[0]));
    }
}

#[test]
fn a_relay_gives_one_bounded_advance_and_only_on_its_own_branch() {
    for (after, slices, given) in [
        ("a8", SliceSet::first(2), (10, 10, 20)),
        ("a2", SliceSet::first(2), (16, 12, 24)),
        ("a8", [11, 12].into_iter().collect(), (10, 10, 10)),
        ("a8", SliceSet::ALL, (10, 0, 0)),
        ("a1", SliceSet::first(2), (0, 0, 0)),
        ("b9", SliceSet::first(2), (0, 0, 0)),
        ("a19", SliceSet::first(2), (0, 0, 0)),
    ] {
        let (mut relay, peer) = Leaf::relay_at("a18");
        relay.blocks.fork("b", "a8", 1);
        let after = relay.blocks[after].id();
        assert_eq!(relay.gives(peer, after, slices), given);
        let message = Message::GetAdvance { after, slices, outline: false };
        relay.give(Input::Received { peer, message });
        assert!(relay.closed.contains(&peer));
    }
}

#[test]
fn a_node_whose_relays_hung_up_during_a_short_sleep_calls_known_ones_at_once() {
    let mut leaf = Leaf::with_relays(8, Duration::ZERO);
    let woke = at(START + Duration::from_secs(20));
    leaf.machine.handle(woke, Input::Woke);
    for &peer in &leaf.relays {
        leaf.machine.handle(woke, Input::Closed { peer, reason: CloseReason::TimedOut });
    }
    let outputs = std::iter::from_fn(|| leaf.machine.poll());
    let calls = outputs.filter(|it| matches!(it, Output::Dial { target: Target::Relay(_), .. }));
    assert_eq!(calls.count(), 4);
}

#[test]
fn a_sleep_does_not_make_a_node_seem_short_of_processor_time_and_stalls_do() {
    for (input, takes_slices) in [(Input::Woke, true), (Input::Stalled, false)] {
        let mut leaf = Leaf::new(Role::Leaf);
        leaf.run_for(Duration::from_secs(20), Duration::from_millis(15));
        (leaf.now, leaf.withholds_headers) = (leaf.now + Duration::from_secs(90), true);
        leaf.sent.clear();
        leaf.give(input);
        let asked = leaf.sent.iter().find_map(|(_, message)| match message {
            Message::GetAdvance { slices, .. } => Some(!slices.is_empty()),
            _ => None,
        });
        assert_eq!(asked, Some(takes_slices));
    }
}

#[test]
fn a_slow_handshake_is_followed_by_a_request_for_headers_alone() {
    for (handshake_ms, takes_slices) in [(300, true), (900, false)] {
        let records = Records { relays: vec![([11, 1, 0, 1], 7413).into()], ..Records::default() };
        let mut machine = Blocks::new().machine_at(Role::Leaf, 1, at(START), records);
        machine.handle(at(START), Input::Tick);
        let outputs = Vec::from_iter(std::iter::from_fn(|| machine.poll()));
        let relay = outputs.into_iter().find_map(|output| match output {
            Output::Dial { peer, target: Target::Relay(_), .. } => Some(peer),
            _ => None,
        });
        let end = START + Duration::from_millis(handshake_ms);
        while machine.deadline() < end {
            machine.handle(at(machine.deadline()), Input::Tick);
            while machine.poll().is_some() {}
        }
        machine.handle(at(end), Input::Connected { peer: relay.unwrap() });
        let asked = std::iter::from_fn(|| machine.poll()).find_map(|output| match output {
            Output::Send { message: Message::GetAdvance { slices, .. }, .. } => Some(slices),
            _ => None,
        });
        assert_eq!(asked.map(|slices| !slices.is_empty()), Some(takes_slices));
    }
}
