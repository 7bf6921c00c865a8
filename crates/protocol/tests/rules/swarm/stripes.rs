//! How a block is shared out among the relays that push it.

use std::time::Duration;

use kestrel_protocol::*;

use super::Leaf;

/// What the node asks this relay to push of `a1`, once the relay announces it.
fn stripe(node: &mut Leaf, relay: usize) -> SliceSet {
    let pushes = node.hear_new(relay, "a1").into_iter().filter_map(|(to, message)| match message {
        Message::Push { slices, .. } if to == node.relays[relay] => Some(slices),
        _ => None,
    });
    pushes.fold(SliceSet::EMPTY, |all, slices| all | slices)
}

/// How many slices of a block of 32 a leaf asks of each relay, if they name these rates.
fn widths(rates: &[Option<u16>]) -> Vec<usize> {
    let mut leaf = Leaf::with_relays(rates.len() as u8, Duration::ZERO);
    for (relay, rate) in rates.iter().enumerate() {
        leaf.hear_holds(relay, "a0");
        rate.iter().for_each(|rate| drop(leaf.hear(relay, Message::Rate(*rate))));
    }
    let stripes: Vec<_> = (0..rates.len()).map(|relay| stripe(&mut leaf, relay)).collect();
    let together = stripes.iter().fold(SliceSet::EMPTY, |all, stripe| all | *stripe);
    let count: usize = stripes.iter().map(|stripe| stripe.len()).sum();
    assert_eq!((together, count), (SliceSet::ALL, 256), "each slice is asked for once");
    stripes.iter().map(|stripe| (*stripe & SliceSet::first(32)).len()).collect()
}

#[test]
fn stripes_are_as_wide_as_the_relays_say_that_they_can_send() {
    assert_eq!(widths(&[Some(400), Some(100), None, Some(50), Some(150)]), [16, 4, 4, 2, 6]);
    assert_eq!(widths(&[None; 4]), [8; 4]);
}

#[test]
fn no_claim_wins_a_relay_more_than_four_times_the_median_stripe() {
    assert_eq!(
        widths(&[Some(u16::MAX), Some(100), Some(100), Some(100), Some(100)]),
        [16, 4, 4, 4, 4]
    );
    assert_eq!(widths(&[Some(0); 2]), [16; 2]);
}

#[test]
fn a_relay_has_the_first_slices_pushed_by_the_peer_that_brought_the_header_and_by_no_other() {
    let mut relay = Leaf::new(Role::Listener { port: 7413 });
    relay.admit_leaf(PeerId::accepted(1));
    (0..2).for_each(|peer| drop(relay.hear_holds(peer, "a0")));
    assert_eq!([1, 0].map(|peer| stripe(&mut relay, peer).len()), [20, 0]);
}

#[test]
fn a_relay_announces_a_small_block_only_once_it_has_applied_it_unless_another_follows() {
    let told = |is_followed: bool| {
        let mut relay = Leaf::new(Role::Listener { port: 7413 });
        relay.admit_leaf(PeerId::accepted(1));
        (0..2).for_each(|peer| drop(relay.hear_holds(peer, "a0")));
        stripe(&mut relay, 0);
        is_followed.then(|| relay.hear_new(0, "a2"));
        let (block, form, bytes) = (relay.blocks["a1"].id(), Form::Plain, bytes::Bytes::new());
        let mut sent = relay.hear(0, Message::Outline { block, bytes: bytes.clone() });
        for index in 0..super::SLICES as u8 {
            sent.extend(relay.run_for(Duration::from_millis(30), Duration::ZERO));
            sent.extend(relay.hear(0, Message::Slice { block, index, form, bytes: bytes.clone() }));
        }
        sent.extend(relay.run_for(Duration::from_millis(400), Duration::ZERO));
        sent.retain(|(to, _)| *to == relay.relays[1]);
        let has = |picks: fn(&Message) -> bool| sent.iter().any(|(_, message)| picks(message));
        [
            has(|it| matches!(it, Message::Have { .. })),
            has(|it| matches!(it, Message::Holds { .. })),
        ]
    };
    assert_eq!([false, true].map(told), [[false, true], [true, true]]);
}

#[test]
fn a_relay_tells_its_leaves_a_lower_rate_as_more_of_them_join() {
    let mut relay = Leaf::new(Role::Listener { port: 7413 });
    let mut rates = Vec::new();
    for number in 1..=2 {
        relay.admit_leaf(PeerId::accepted(number));
        let mut sent = std::mem::take(&mut relay.sent);
        sent.extend(relay.run_for(Duration::from_secs(1), Duration::ZERO));
        rates.extend(sent.into_iter().filter_map(|(to, message)| match message {
            Message::Rate(rate) if to == PeerId::accepted(1) => Some(rate),
            _ => None,
        }));
    }
    assert!(matches!(rates[..], [alone, shared] if shared == alone / 2), "{rates:?}");
}

#[test]
fn a_slice_that_one_relay_sits_on_goes_to_one_that_has_delivered_before_one_that_has_not() {
    let mut leaf = Leaf::with_relays(3, Duration::from_millis(150));
    (0..2).for_each(|relay| drop(leaf.hear_holds(relay, "a0")));
    (0..2).for_each(|relay| _ = stripe(&mut leaf, relay));
    leaf.hear_outline(0);
    leaf.hear_slices(1, &[1, 3, 5, 7, 9]);
    leaf.hear_holds(0, "a1");
    for index in (0..12).step_by(2) {
        leaf.wait(Duration::from_millis(20));
        leaf.hear_slices(0, &[index]);
    }
    let mut sent = leaf.hear_holds(2, "a1");
    sent.extend(leaf.run_for(Duration::from_millis(400), Duration::ZERO));
    assert!(matches!(sent[0], (to, Message::GetSlices { .. }) if to == leaf.relays[0]), "{sent:?}");
}
