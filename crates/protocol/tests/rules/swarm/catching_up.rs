//! A node that is behind fetches each block once, also when its own processor or line is slow.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use kestrel_protocol::*;

use super::{BUNDLE, Leaf, SLICES};

const PROMPT: Duration = Duration::ZERO;
const STARVED: Duration = Duration::from_millis(300);
/// Longer than a prompt node waits for a silent peer.
const SILENCE: Duration = Duration::from_millis(600);

impl Leaf {
    /// It knows the headers up to `tip`, and nobody has offered it a block.
    fn behind(tip: &str, lateness: Duration) -> Self {
        let mut leaf = Self::new(Role::Leaf);
        leaf.by_hand = true;
        (0..4).for_each(|_| leaf.wait(leaf.machine.deadline() - leaf.now + lateness));
        leaf.hear(0, Message::Tip { tip: leaf.blocks[tip].id(), headers: Vec::new() });
        leaf
    }

    fn hear_part(&mut self, relay: usize, name: &str, part: u8) -> Vec<(PeerId, Message)> {
        let (block, bytes) = (self.blocks[name].id(), Bytes::from_static(BUNDLE));
        self.hear(relay, Message::Bundle { block, part, parts: 2, bytes })
    }

    fn hear_have(&mut self, relay: usize, name: &str) -> Vec<(PeerId, Message)> {
        let (block, slices) = (self.blocks[name].id(), SliceSet::first(SLICES.into()));
        self.hear(relay, Message::Have { block, slices })
    }
}

/// The heights of the bundles asked for. Any other message fails the test.
fn bundles(sent: Vec<(PeerId, Message)>) -> Vec<u32> {
    let height = |(_, message)| match message {
        Message::GetBundle { block, .. } => block.height,
        other => panic!("it sends {other:?}"),
    };
    sent.into_iter().map(height).collect()
}

fn asks_for_slices(sent: &[(PeerId, Message)]) -> bool {
    sent.iter().any(|(_, it)| matches!(it, Message::GetSlices { .. } | Message::Push { .. }))
}

#[test]
fn a_bundle_that_has_begun_to_come_is_not_cancelled_when_another_peer_is_asked() {
    let mut leaf = Leaf::behind("a1", PROMPT);
    assert_eq!(bundles(leaf.hear_holds(0, "a1")), [1]);
    leaf.hear_holds(1, "a1");
    leaf.hear_part(0, "a1", 0);
    assert_eq!(bundles(leaf.run_for(SILENCE, PROMPT)), [1]);
    leaf.hear_part(0, "a1", 1);
    assert_eq!(leaf.machine.stats().applied_height, 1);
}

#[test]
fn a_bundle_that_has_begun_to_come_is_asked_of_another_peer_only_once_the_line_is_idle() {
    let mut leaf = Leaf::behind("a2", PROMPT);
    assert_eq!(bundles(leaf.hear_holds(0, "a1")), [1]);
    let second = Message::Holds { from: 2, to: leaf.blocks["a2"].id() };
    assert_eq!(bundles(leaf.hear(1, second)), [2]);
    leaf.hear_holds(0, "a2");
    leaf.hear_part(1, "a2", 0);
    leaf.run_for(SILENCE / 2, PROMPT);
    leaf.hear_part(0, "a1", 0);
    assert_eq!(leaf.run_for(SILENCE / 2, PROMPT), []);
    let (block, bytes) = (leaf.blocks["a1"].id(), Bytes::from(vec![0; 100_000]));
    let mut sent = leaf.hear(0, Message::Bundle { block, part: 1, parts: 2, bytes });
    sent.extend(leaf.run_for(SILENCE, PROMPT));
    assert_eq!(sent, []);
    assert_eq!(bundles(leaf.run_for(2 * SILENCE, PROMPT)), [2]);
}

#[test]
fn cancelling_one_bundle_keeps_the_parts_of_another() {
    // Small bundles come first, so that a window holds two.
    let mut leaf = Leaf::new(Role::Leaf);
    leaf.blocks.fork("a", "a40", 2);
    leaf.blocks.fork("b", "a41", 2);
    leaf.catch_up();
    leaf.by_hand = true;
    leaf.hear(0, Message::Tip { tip: leaf.blocks["a42"].id(), headers: Vec::new() });
    assert_eq!(bundles(leaf.hear_holds(0, "a42")), [41, 42]);
    leaf.hear_part(0, "a41", 0);
    let sent = leaf.hear(1, Message::Tip { tip: leaf.blocks["b43"].id(), headers: Vec::new() });
    let cancel = Message::Cancel { block: leaf.blocks["a42"].id(), slice: None };
    assert_eq!(sent, [(leaf.relays[0], cancel)]);
    leaf.hear_part(0, "a41", 1);
    assert_eq!(leaf.machine.stats().applied_height, 41);
}

#[test]
fn a_refused_bundle_is_asked_of_another_peer_at_once() {
    let mut leaf = Leaf::behind("a1", PROMPT);
    assert_eq!(bundles(leaf.hear_holds(1, "a1")), [1]);
    assert_eq!(leaf.hear_holds(0, "a1"), []);
    let sent = leaf.hear(1, Message::NotHeld { block: leaf.blocks["a1"].id() });
    assert_eq!((sent[0].0, bundles(sent)), (leaf.relays[0], vec![1]));
}

#[test]
fn a_block_that_is_coming_whole_is_fetched_as_slices_too_only_if_that_is_overdue() {
    let mut leaf = Leaf::behind("a1", PROMPT);
    leaf.hear_holds(1, "a0");
    assert_eq!(bundles(leaf.hear_holds(0, "a1")), [1]);
    assert_eq!(leaf.hear_new(1, "a1"), []);
    assert_eq!(leaf.hear_have(1, "a1"), []);
    assert!(asks_for_slices(&leaf.run_for(SILENCE, PROMPT)));
}

#[test]
fn a_node_that_runs_late_waits_longer_for_a_peer_but_not_for_ever() {
    let mut leaf = Leaf::behind("a1", STARVED);
    assert_eq!(bundles(leaf.hear_holds(0, "a1")), [1]);
    leaf.hear_holds(1, "a1");
    assert_eq!(leaf.run_for(3 * SILENCE, STARVED), []);
    let sent = leaf.run_for(Duration::from_secs(5), STARVED);
    let asks_other = |(to, message): &(PeerId, Message)| {
        *to == leaf.relays[1] && matches!(message, Message::GetBundle { .. })
    };
    assert!(sent.iter().any(asks_other), "{sent:?}");
}

#[test]
fn one_pause_does_not_make_a_node_patient() {
    let mut leaf = Leaf::behind("a1", PROMPT);
    leaf.wait(leaf.machine.deadline() - leaf.now + Duration::from_secs(2));
    assert_eq!(bundles(leaf.hear_holds(0, "a1")), [1]);
    leaf.hear_holds(1, "a1");
    assert!(!leaf.run_for(SILENCE, PROMPT).is_empty());
}

#[test]
fn a_node_that_runs_late_and_is_outrun_takes_whole_bundles_from_the_oldest() {
    let mut leaf = Leaf::behind("a7", STARVED);
    assert!(asks_for_slices(&leaf.hear_have(1, "a1")));
    let mut sent = leaf.hear_holds(0, "a7");
    sent.retain(|(_, message)| !matches!(message, Message::Cancel { .. }));
    sent.extend(
        ["a1", "a2"]
            .into_iter()
            .flat_map(|name| [0, 1].map(|part| leaf.hear_part(0, name, part)).concat()),
    );
    assert_eq!(bundles(sent), [1, 2, 3]);
    assert_eq!(leaf.hear_have(1, "a7"), []);

    let mut prompt = Leaf::behind("a7", PROMPT);
    prompt.hear_holds(0, "a7");
    assert!(asks_for_slices(&prompt.hear_have(1, "a7")));
}

#[test]
fn one_late_reply_does_not_stop_a_peer_from_taking_over() {
    let mut leaf = Leaf::behind("a2", PROMPT);
    leaf.hear_holds(0, "a1");
    leaf.run_for(Duration::from_secs(15), PROMPT);
    let (block, bytes) = (leaf.blocks["a1"].id(), Bytes::from(vec![0; 100_000]));
    leaf.hear(0, Message::Bundle { block, part: 0, parts: 1, bytes });
    assert_eq!(bundles(leaf.hear_holds(1, "a2")), [2]);
    leaf.hear_holds(0, "a2");
    assert_eq!(bundles(leaf.run_for(Duration::from_secs(4), PROMPT)), [2]);
}

#[test]
fn each_relay_that_withholds_a_bundle_costs_no_more_time_than_the_first() {
    let mut leaf = Leaf::with_relays(4, Duration::ZERO);
    leaf.hear(0, Message::Tip { tip: leaf.blocks["a1"].id(), headers: Vec::new() });
    for relay in 0..4 {
        let mut sent = leaf.hear_holds(relay, "a1");
        sent.extend(leaf.run_for(SILENCE * 3 / 2, PROMPT));
        sent.retain(|(_, message)| *message != Message::GetPeers);
        assert_eq!(bundles(sent), [1], "relay {relay}");
    }
}

#[test]
fn a_leaf_leaves_a_busy_relay_only_after_a_short_catch_up_and_at_once_in_a_long_one() {
    for (tip, relays_dialled) in [("a1", 2), ("a40", 3)] {
        let mut leaf = Leaf::behind(tip, PROMPT);
        leaf.hear_holds(0, "a1");
        leaf.hear(0, Message::Move(([11, 9, 0, 1], 7413).into()));
        leaf.hear_part(0, "a1", 0);
        assert_eq!(leaf.relays.len(), relays_dialled);
        leaf.hear_part(0, "a1", 1);
        assert_eq!((leaf.relays.len(), leaf.closed.contains(&leaf.relays[0])), (3, true));
    }
}

#[test]
fn large_questions_leave_one_by_one_in_a_short_catch_up_until_one_is_answered() {
    let mut leaf = Leaf::behind("a1", PROMPT);
    let asked = |sent: &[(PeerId, Message)]| {
        sent.iter().filter(|(_, it)| matches!(it, Message::Ask { .. })).count()
    };
    for call in 0..4 {
        let (to, body) = (Callee::Peer(leaf.relays[call as usize % 2]), vec![0; 2_500].into());
        leaf.give(Input::Command(Command::Ask {
            call,
            to,
            service: Service::Wallet,
            body,
            terms: Terms::SMALL,
        }));
    }
    assert_eq!(asked(&leaf.run_for(Duration::from_millis(30), PROMPT)), 1);
    assert_eq!(asked(&leaf.hear(0, Message::Answer { call: 0, body: None })), 3);
}

#[test]
fn a_replay_asks_for_no_blocks_while_a_snapshot_comes_and_goes_on_when_that_stops() {
    const PIECE: usize = 128 << 10;
    let asks_for_blocks = |sent: Vec<(PeerId, Message)>| {
        sent.iter().any(|(_, it)| matches!(it, Message::GetBundle { .. }))
    };
    let after_a_piece = |urgency| {
        let mut leaf = Leaf::behind("a40", PROMPT);
        for call in 0..2 {
            let (to, service) = (Callee::Peer(leaf.relays[1]), Service::Snapshot);
            let terms = Terms { bytes: PIECE, urgency, patience: Duration::MAX };
            leaf.give(Input::Command(Command::Ask {
                call,
                to,
                service,
                body: Bytes::new(),
                terms,
            }));
        }
        leaf.hear(1, Message::Answer { call: 0, body: Some(vec![0; PIECE].into()) });
        leaf
    };
    assert!(asks_for_blocks(after_a_piece(Urgency::Bulk).hear_holds(0, "a40")));
    let [mut withheld, mut refused] = [Urgency::Newest; 2].map(after_a_piece);
    assert!(!asks_for_blocks(withheld.hear_holds(0, "a40")));
    assert!(asks_for_blocks(withheld.run_for(Duration::from_secs(7), PROMPT)));
    refused.hear_holds(0, "a40");
    refused.hear(1, Message::Answer { call: 1, body: None });
    assert!(asks_for_blocks(refused.run_for(SILENCE, PROMPT)));
}

#[test]
fn a_snapshot_that_seems_to_fill_the_line_lets_the_replay_try_it_now_and_then() {
    const PIECE: usize = 128 << 10;
    let mut leaf = Leaf::behind("a40", PROMPT);
    let ask = |leaf: &mut Leaf, call| {
        let (to, service, body) = (Callee::Peer(leaf.relays[1]), Service::Snapshot, Bytes::new());
        let terms = Terms { bytes: PIECE, urgency: Urgency::Newest, patience: Duration::MAX };
        leaf.give(Input::Command(Command::Ask { call, to, service, body, terms }));
    };
    ask(&mut leaf, 0);
    leaf.hear_holds(0, "a40");
    let first_request = (1..=15).find(|&second| {
        ask(&mut leaf, second);
        let piece = Message::Answer { call: second - 1, body: Some(vec![0; PIECE].into()) };
        let mut sent = leaf.hear(1, piece);
        sent.extend(leaf.run_for(Duration::from_secs(1), PROMPT));
        sent.iter().any(|(_, it)| matches!(it, Message::GetBundle { .. }))
    });
    assert!(first_request.is_some_and(|second| second > 8), "{first_request:?}");
}

#[test]
fn a_nap_asks_relays_for_blocks_before_their_welcome_and_a_night_does_not() {
    for (signed, asked) in [("a12", 1..12), ("a40", 0..0)] {
        let unstarted = Leaf::unstarted(Role::Leaf, 8);
        let mut leaf = Leaf { signed, place: None, by_hand: true, ..unstarted };
        leaf.give(Input::Tick);
        let height = |(_, message): &(PeerId, Message)| match message {
            Message::GetSlices { block, .. } => block.height,
            other => panic!("it sends {other:?}"),
        };
        assert_eq!(BTreeSet::from_iter(leaf.sent.iter().map(height)), asked.collect());
    }
}

#[test]
fn a_nap_shares_the_slices_of_its_blocks_among_all_its_relays() {
    let mut leaf = Leaf::with_relays(8, Duration::ZERO);
    let tip = leaf.blocks["a3"].id();
    (0..8).for_each(|relay| drop(leaf.hear_holds(relay, "a3")));
    let mut asked = leaf.hear(0, Message::Tip { tip, headers: Vec::new() });
    for name in ["a1", "a2", "a3"] {
        let block = leaf.blocks[name].id();
        let owes_outline = |it: &&(PeerId, Message)| matches!(it.1, Message::GetSlices { block: of, outline: true, .. } if of == block);
        let peer = asked.iter().find(owes_outline).expect("a relay is asked for it").0;
        let relay = leaf.relays.iter().position(|it| *it == peer).unwrap();
        asked.extend(leaf.hear(relay, Message::Outline { block, bytes: Bytes::new() }));
    }
    asked.retain(|it| matches!(it.1, Message::GetSlices { outline: false, .. }));
    assert!(BTreeSet::from_iter(asked.iter().map(|it| it.0)).len() > 3, "{asked:?}");
}

#[test]
fn up_to_twenty_blocks_come_as_slices_and_more_come_whole_to_the_last() {
    for (tip, is_sliced) in [(20, true), (21, false)] {
        let mut leaf =
            Leaf { serves_slices: is_sliced, by_hand: is_sliced, ..Leaf::new(Role::Leaf) };
        let name = format!("a{tip}");
        leaf.hear(0, Message::Tip { tip: leaf.blocks[&name].id(), headers: Vec::new() });
        assert_eq!(leaf.hear_holds(0, &name), []);
        assert_eq!(leaf.machine.stats().applied_height, tip);
    }
}

#[test]
fn a_nap_takes_whole_bundles_from_relays_that_refuse_slices() {
    let mut leaf = Leaf::new(Role::Leaf);
    leaf.hear(0, Message::Tip { tip: leaf.blocks["a3"].id(), headers: Vec::new() });
    assert!(asks_for_slices(&leaf.hear_holds(0, "a3")));
    for block in ["a3", "a2", "a1"].map(|name| leaf.blocks[name].id()) {
        leaf.hear(0, Message::NoSlices { block });
    }
    assert_eq!(leaf.machine.stats().applied_height, 3);
}

#[test]
fn a_nap_asks_a_relay_for_headers_without_its_welcome() {
    let unstarted = Leaf::unstarted(Role::Leaf, 2);
    let mut leaf = Leaf { signed: "a12", place: None, withholds_headers: true, ..unstarted };
    leaf.give(Input::Tick);
    let sent = [std::mem::take(&mut leaf.sent), leaf.run_for(Duration::from_millis(500), PROMPT)];
    let mut asked = sent.iter().flatten().filter(|it| matches!(it.1, Message::GetHeaders { .. }));
    assert!(asked.any(|(peer, _)| leaf.relays.contains(peer)));
}

#[test]
fn relays_that_have_no_place_still_supply_a_nap_and_are_then_left() {
    let unstarted = Leaf::unstarted(Role::Leaf, 2);
    let place = Some(Admission::Visitor);
    let mut leaf = Leaf { signed: "a12", place, serves_slices: true, ..unstarted };
    leaf.give(Input::Tick);
    leaf.hear_holds(0, "a12");
    assert_eq!((leaf.machine.stats().applied_height, leaf.rescues), (12, 0));
    leaf.run_for(Duration::from_secs(3), PROMPT);
    assert!(leaf.relays[..2].iter().all(|relay| leaf.closed.contains(relay)));
}

#[test]
fn a_node_that_runs_late_gives_live_relays_half_a_minute_before_it_turns_to_a_provider() {
    for (lateness, is_early) in [(PROMPT, true), (STARVED, false)] {
        let mut leaf = Leaf { are_alive: true, ..Leaf::unstarted(Role::Leaf, 2) };
        leaf.give(Input::Tick);
        leaf.run_for(Duration::from_secs(8), lateness);
        leaf.signed = "a1";
        leaf.hear(0, Message::Tip { tip: leaf.blocks["a1"].id(), headers: Vec::new() });
        leaf.run_for(Duration::from_secs(25), lateness);
        assert_eq!(leaf.rescues > 0, is_early);
        leaf.run_for(Duration::from_secs(15), lateness);
        assert!(leaf.rescues > 0);
    }
}

#[test]
fn pieces_from_slow_relays_do_not_keep_a_node_from_asking_a_provider_for_a_block_that_they_lack() {
    const PIECE: usize = 32_000;
    let [without_pieces, with_pieces] = [0, 2].map(|senders| {
        let mut leaf = Leaf { are_alive: true, ..Leaf::unstarted(Role::Leaf, 2) };
        leaf.give(Input::Tick);
        leaf.run_for(Duration::from_secs(8), PROMPT);
        leaf.signed = "a1";
        leaf.hear(0, Message::Tip { tip: leaf.blocks["a1"].id(), headers: Vec::new() });
        for turn in 0..100 {
            for relay in 0..senders {
                let (call, to) = (2 * turn + relay as u64, Callee::Peer(leaf.relays[relay]));
                let terms = Terms { bytes: PIECE, urgency: Urgency::Bulk, patience: Duration::MAX };
                let (service, body) = (Service::Snapshot, Bytes::new());
                leaf.give(Input::Command(Command::Ask { call, to, service, body, terms }));
                leaf.hear(relay, Message::Answer { call, body: Some(vec![0; PIECE].into()) });
            }
            leaf.run_for(Duration::from_millis(200), PROMPT);
        }
        leaf.rescues
    });
    assert!(without_pieces > 0);
    assert!(with_pieces > 0);
}

#[test]
fn a_new_branch_that_the_feeds_bring_no_signer_for_has_every_relay_asked_for_statements() {
    let mut leaf = Leaf { signed: "a1", ..Leaf::unstarted(Role::Leaf, 8) };
    leaf.give(Input::Tick);
    leaf.hear_holds(0, "a1");
    assert_eq!((leaf.machine.stats().applied_height, leaf.feeds.len()), (1, 3));
    leaf.blocks.fork("b", "a0", 2);
    leaf.hear(0, Message::Tip { tip: leaf.blocks["b2"].id(), headers: Vec::new() });
    leaf.run_for(Duration::from_secs(1), PROMPT);
    assert_eq!(leaf.feeds.len(), 8);
}

#[test]
fn a_relay_offers_the_bundles_from_before_its_first_proven_run() {
    let mut node = Leaf::new(Role::Listener { port: 7_413 });
    node.hear(0, Message::Tip { tip: node.blocks["a40"].id(), headers: Vec::new() });
    node.hear_holds(0, "a20");
    let (last, block) = (node.blocks["a20"].id(), node.blocks["a21"].id());
    let ledger = crate::world::true_ledger(block);
    node.give(Input::Done(Done::Applied { block, ledger, held_from: 22, proven: None }));
    for caller in 1..=2 {
        let (peer, network) = (PeerId::accepted(caller), crate::world::NETWORK);
        let hello = Hello { version: VERSION, network, join: true, ..Hello::default() };
        node.sent.clear();
        node.give(Input::Accepted { peer, from: ([12, 0, 0, caller as u8], 1).into() });
        node.give(Input::Received { peer, message: Message::Hello(Box::new(hello)) });
    }
    let offers = node.sent.iter().filter_map(|(to, message)| match message {
        Message::Holds { from, to: last } if *to == PeerId::accepted(2) => Some((*from, *last)),
        _ => None,
    });
    assert_eq!(Vec::from_iter(offers), [(1, last), (22, block)]);
}

#[test]
fn bundles_that_a_relay_offered_below_a_gap_are_still_asked_of_it() {
    let mut leaf = Leaf::with_relays(2, PROMPT);
    leaf.hear_holds(1, "a1");
    leaf.hear(1, Message::Holds { from: 40, to: leaf.blocks["a39"].id() });
    let sent = leaf.hear(0, Message::Tip { tip: leaf.blocks["a40"].id(), headers: Vec::new() });
    let asked = sent.iter().filter_map(|(to, message)| match message {
        Message::GetBundle { block, .. } if *to == leaf.relays[1] => Some(block.height),
        _ => None,
    });
    assert_eq!(Vec::from_iter(asked), [1]);
}
