//! Long batches of headers, which travel in parts and go by the downlink's budget.

use std::time::Duration;

use bytes::Bytes;
use kestrel_protocol::limits::PART_HEADERS;
use kestrel_protocol::*;

use super::Leaf;
use crate::provider::{MEMBER, Provider};

const BATCH: usize = 20 * PART_HEADERS;
const TIP: &str = "b1600";

/// A leaf at `a0` whose relays have all named `TIP`, and of which it has asked the first.
struct Fetch {
    leaf: Leaf,
    /// Its requests for headers so far, as the relay and the height after which they begin.
    asked: Vec<(usize, u32)>,
    /// How many headers each asked for.
    lengths: Vec<u16>,
}

impl Fetch {
    fn new(relays: u8) -> Self {
        let mut leaf =
            Leaf { withholds_headers: true, ..Leaf::with_relays(relays, Duration::ZERO) };
        leaf.blocks.fork("b", "a0", BATCH as u32);
        let mut fetch = Self { leaf, asked: Vec::new(), lengths: Vec::new() };
        for relay in 0..relays.into() {
            let tip = fetch.leaf.blocks[TIP].id();
            fetch.hear(relay, Message::Tip { tip, headers: Vec::new() });
        }
        assert_eq!(fetch.asked, [(0, 0)]);
        fetch
    }

    fn note(&mut self, sent: Vec<(PeerId, Message)>) {
        for (peer, message) in sent {
            let Some(relay) = self.leaf.relays.iter().position(|it| *it == peer) else { continue };
            if let Message::GetHeaders { locator, most, .. } = message {
                self.asked.push((relay, locator[0].height));
                self.lengths.push(most);
            }
        }
    }

    fn hear(&mut self, relay: usize, message: Message) {
        let sent = self.leaf.hear(relay, message);
        self.note(sent);
    }

    fn pass(&mut self, ms: u64) {
        let sent = self.leaf.run_for(Duration::from_millis(ms), Duration::ZERO);
        self.note(sent);
    }

    fn part(&self, index: usize) -> Message {
        let (parent, offset) = (self.leaf.blocks["a0"].id(), index * PART_HEADERS);
        let names = (offset + 1..=offset + PART_HEADERS).map(|height| format!("b{height}"));
        let headers = names.map(|name| *self.leaf.blocks[&name].header()).collect();
        Message::HeadersPart { parent, length: BATCH as u16, offset: offset as u16, headers }
    }

    fn give(&mut self, relay: usize, parts: std::ops::Range<usize>) {
        parts.for_each(|index| self.hear(relay, self.part(index)));
    }

    fn has_tip(&mut self) -> bool {
        let (want, locator) = (self.leaf.blocks[TIP].id(), vec![self.leaf.blocks["b1599"].id()]);
        let sent = self.leaf.hear(0, Message::GetHeaders { want, locator, most: 1 });
        sent.iter()
            .any(|it| matches!(&it.1, Message::Headers { headers, .. } if headers.len() == 1))
    }
}

#[test]
fn a_batch_that_keeps_coming_is_asked_of_one_peer() {
    let mut fetch = Fetch::new(8);
    for index in 0..20 {
        assert!(!fetch.has_tip());
        fetch.pass(60);
        fetch.give(0, index..index + 1);
    }
    assert!(fetch.has_tip() && fetch.asked.len() == 1, "{:?}", fetch.asked);
}

#[test]
fn silent_peers_are_replaced_three_at_a_time_and_one_that_trickles_after_a_second() {
    let mut fetch = Fetch::new(8);
    let counts = [(); 3].map(|()| (fetch.pass(450), fetch.asked.len()).1);
    assert_eq!(counts, [4, 7, 8]);

    let mut fetch = Fetch::new(8);
    for index in 0..4 {
        fetch.pass(300);
        fetch.give(0, index..index + 1);
    }
    assert_eq!(fetch.asked.len(), 2);
}

#[test]
fn a_second_copy_is_short_and_the_rest_is_asked_of_the_peer_that_gives_it() {
    let mut fetch = Fetch::new(2);
    fetch.pass(450);
    let (end, parent) = (fetch.leaf.blocks["b320"].id(), fetch.leaf.blocks["a0"].id());
    fetch.hear(1, fetch.leaf.blocks.headers(end, &[parent]));
    assert_eq!(fetch.asked, [(0, 0), (1, 0), (1, 320)]);
    assert_eq!(fetch.lengths, [2_000, 320, 2_000]);
}

#[test]
fn parts_that_are_repeated_or_of_no_known_branch_hold_up_no_other_peer_for_long() {
    for (is_known, within_parts) in [(false, 25), (true, 60)] {
        let mut fetch = Fetch::new(2);
        let mut part = fetch.part(0);
        if let Message::HeadersPart { parent, .. } = &mut part {
            parent.height += u32::from(!is_known);
        }
        for _ in 0..within_parts {
            fetch.pass(40);
            fetch.hear(0, part.clone());
        }
        assert_eq!(fetch.asked[1..], [(1, if is_known { 80 } else { 0 })]);
    }
}

#[test]
fn a_bad_header_or_a_part_of_the_wrong_length_ends_the_connection_at_once() {
    let faults: [fn(&mut Vec<_>); 2] = [|it| it.swap(5, 6), |it| it.truncate(1)];
    for fault in faults {
        let mut fetch = Fetch::new(2);
        let mut part = fetch.part(0);
        if let Message::HeadersPart { headers, .. } = &mut part {
            fault(headers);
        }
        fetch.hear(0, part);
        assert!(fetch.leaf.closed.contains(&fetch.leaf.relays[0]));
        assert_eq!(fetch.asked, [(0, 0), (1, 0)]);
    }
}

/// A request that has failed is over, so its peer is asked anew when it names the block again.
#[test]
fn a_peer_fails_after_five_seconds_unless_the_nodes_own_downloads_fill_a_thin_line() {
    for (is_full, requests) in [(false, 2), (true, 1)] {
        let mut fetch = Fetch::new(3);
        let terms = Terms { bytes: 1_000_000, ..Terms::SMALL };
        for call in (1..3).filter(|_| is_full) {
            let (to, body) = (Callee::Peer(fetch.leaf.relays[call as usize]), Bytes::new());
            let ask = Command::Ask { call, to, service: Service::Wallet, body, terms };
            fetch.leaf.give(Input::Command(ask));
        }
        for turn in 0..32 {
            fetch.pass(250);
            let (relay, offset) = (1 + turn % 2, turn / 2 * 4_000);
            let (call, bytes) = (relay.into(), vec![0; 4_000].into());
            fetch
                .hear(relay as usize, Message::AnswerPart { call, length: 200_000, offset, bytes });
        }
        fetch.hear(0, Message::Tip { tip: fetch.leaf.blocks[TIP].id(), headers: Vec::new() });
        fetch.pass(500);
        assert_eq!(fetch.asked.iter().filter(|it| it.0 == 0).count(), requests, "{is_full}");
    }
}

#[test]
fn a_host_sends_as_many_headers_as_it_is_asked_for_and_many_in_parts() {
    for (most, parts) in [(80, 0), (320, 4), (u16::MAX, 20)] {
        let mut provider = Provider::new();
        provider.blocks.fork("b", "a0", BATCH as u32);
        let (tip, parent) = (provider.blocks[TIP].id(), provider.blocks["a0"].id());
        provider.hear(MEMBER, Message::Tip { tip, headers: Vec::new() });
        provider.hear(MEMBER, provider.blocks.headers(tip, &[parent]));
        let request = Message::GetHeaders { want: tip, locator: vec![parent], most };
        let mut sent = provider.hear(MEMBER, request);
        (0..100).for_each(|_| provider.pass(Duration::from_millis(10)));
        sent.append(&mut provider.sent);
        let count = sent.iter().filter(|it| matches!(it, Message::HeadersPart { .. })).count();
        assert_eq!(count, parts);
    }
}
