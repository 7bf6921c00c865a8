//! A first look: the best rows come first, and the node claims no more than it knows.

use std::time::Duration;

use kestrel_ledger::Tokens;
use kestrel_market::api::Book;
use kestrel_market::limits::{BEST_FRESH, BEST_LISTINGS, SHORTLIST_ROWS};
use kestrel_market::message::Note;
use kestrel_market::{Coverage, Draw, Gossip, Role};
use kestrel_protocol::PeerId;
use kestrel_wallet::Side;

use crate::stock::Stock;
use crate::swarm::Swarm;

const RELAYS: usize = 7;
const LEAF: usize = RELAYS;
const OFFERS: u32 = 3_000;
/// The swarm's round trip, with the step in which the first note leaves.
const ROUND_TRIP_S: f64 = 0.12;

/// Seven relays with offers at prices from 1,000 up, and a leaf that has dialled four of them.
fn market() -> (Stock, Swarm) {
    let (mut stock, mut swarm) = (Stock::new(), Swarm::new(RELAYS, 1, 7));
    for number in 0..OFFERS {
        swarm.publish(0, stock.listing(number, 10, 1_000 + u64::from(number)), &stock);
    }
    swarm.run(&stock, 10.0);
    (stock, swarm)
}

/// How many asks the leaf shows, which must be the best ones with none left out, and whether it
/// calls the book complete.
fn shown(swarm: &Swarm, stock: &Stock) -> (usize, bool) {
    let gossip = &swarm.nodes[LEAF].gossip;
    let book = Book::read(gossip, stock, 0..usize::MAX, swarm.now);
    if gossip.coverage(Side::Sell) == Coverage::Unknown {
        assert!(!book.complete);
        return (0, false);
    }
    assert!(book.asks.iter().map(|row| row.price.0).eq((1_000..).take(book.ask_count)));
    assert!(!book.complete || book.ask_count == OFFERS as usize);
    (book.ask_count, book.complete)
}

/// Runs until the book is complete, and checks what the leaf shows after every step.
fn follow(swarm: &mut Swarm, stock: &Stock) {
    let limit = swarm.now + Duration::from_secs(20);
    while !shown(swarm, stock).1 {
        assert!(swarm.now < limit, "the book never became complete");
        swarm.run(stock, 0.04);
    }
}

#[test]
fn the_best_rows_take_one_round_trip_and_the_rest_follow_with_no_gap() {
    let (stock, mut swarm) = market();
    swarm.passes = Box::new(|from, _, note| from != LEAF || matches!(note, Note::GetBest));
    swarm.nodes[LEAF].gossip.look(&stock, swarm.now);
    swarm.run(&stock, ROUND_TRIP_S);
    assert_eq!(shown(&swarm, &stock), (BEST_LISTINGS, false));
    assert!(swarm.nodes[LEAF].bytes_received < 50_000);
    swarm.passes = Box::new(|_, _, _| true);
    follow(&mut swarm, &stock);
}

#[test]
fn two_quick_liars_can_neither_hide_the_best_rows_nor_make_the_book_seem_complete() {
    let (stock, mut swarm) = market();
    let started = std::rc::Rc::new(std::cell::Cell::new(false));
    let honest_answer = started.clone();
    swarm.passes = Box::new(move |from, to, note| {
        match note {
            _ if to != LEAF => {}
            _ if from > 1 => return honest_answer.get(),
            Note::Best { listings, cuts } => (*listings, *cuts) = (Vec::new(), Some([None; 2])),
            Note::Differences { ids, more, .. } => (*ids, *more) = (Vec::new(), false),
            _ => {}
        }
        true
    });
    swarm.nodes[LEAF].gossip.look(&stock, swarm.now);
    swarm.run(&stock, 1.0);
    assert_eq!(swarm.nodes[LEAF].gossip.coverage(Side::Sell), Coverage::Unknown);
    started.set(true);
    follow(&mut swarm, &stock);
}

#[test]
fn a_liar_that_connects_again_and_again_counts_once() {
    for slow in [1, 2, 5] {
        let (stock, mut now) = (Stock::new(), Duration::ZERO);
        let mut leaf =
            Gossip::new(kestrel_market::Book::new(crate::stock::network(), 100), Role::Leaf);
        let honest = (0..slow).map(|peer| (PeerId(peer), Role::Carrier));
        for liar in (10..20).map(PeerId) {
            leaf.set_peers(&honest.clone().collect());
            assert_eq!(leaf.coverage(Side::Sell), Coverage::Unknown, "{slow} {liar:?} has left");
            leaf.set_peers(&honest.clone().chain([(liar, Role::Carrier)]).collect());
            for _ in 0..30 {
                now += Duration::from_millis(250);
                leaf.look(&stock, now);
                leaf.advance(&stock, now);
                let best = Note::Best { listings: Vec::new(), cuts: Some([None; 2]) };
                let (height, ids) = (stock.height, Vec::new());
                for lie in [best, Note::Differences { height, ids, more: false, is_sure: true }] {
                    leaf.receive(liar, lie, &stock, now);
                }
                assert_eq!(leaf.coverage(Side::Sell), Coverage::Unknown, "{slow} {liar:?}");
            }
        }
    }
}

#[test]
fn offers_that_no_order_could_take_do_not_crowd_out_the_best_rows() {
    let (mut stock, mut swarm) = market();
    for number in 0..=BEST_LISTINGS as u32 {
        swarm.publish(0, stock.listing(OFFERS + number, 1, 0), &stock);
    }
    swarm.run(&stock, 10.0);
    let list =
        swarm.nodes[1].gossip.shortlist((Tokens(10), Draw::default()), &stock, swarm.now).unwrap();
    assert_eq!(list.finish(None).cut.unwrap().price, 1_000 + SHORTLIST_ROWS as u64);
    swarm.nodes[LEAF].gossip.look(&stock, swarm.now);
    swarm.run(&stock, ROUND_TRIP_S);
    assert!(swarm.nodes[LEAF].gossip.knows_best(BEST_LISTINGS, swarm.now));
}

#[test]
fn a_liar_that_stops_early_or_a_silent_carrier_does_not_delay_the_best_rows() {
    for is_silent in [false, true] {
        let (stock, mut swarm) = market();
        swarm.passes = Box::new(move |from, to, note| {
            if let (0, Note::Best { cuts: Some([Some(cut), _]), .. }) = (from, &mut *note) {
                cut.price = 1;
            }
            to != LEAF || from != 0 || !is_silent
        });
        swarm.nodes[LEAF].gossip.look(&stock, swarm.now);
        swarm.run(&stock, ROUND_TRIP_S);
        assert_eq!(shown(&swarm, &stock), (BEST_LISTINGS, false));
    }
}

#[test]
fn rows_that_came_beside_the_catch_up_are_known_at_its_end_unless_they_have_grown_old() {
    for (wait, known) in [(1.0, BEST_LISTINGS), (BEST_FRESH.as_secs_f64(), 0)] {
        let (mut stock, mut swarm) = market();
        let leaf = &mut swarm.nodes[LEAF].gossip;
        leaf.prefetch(swarm.now);
        swarm.run(&stock, wait);
        stock.is_synced = false;
        swarm.nodes[LEAF].gossip.look(&stock, swarm.now);
        assert_eq!(shown(&swarm, &stock), (0, false));
        stock.is_synced = true;
        swarm.nodes[LEAF].gossip.look(&stock, swarm.now);
        assert_eq!(shown(&swarm, &stock), (known, false));
    }
}

#[test]
fn a_relay_that_has_heard_from_nobody_does_not_call_its_book_complete() {
    let (stock, mut swarm) = market();
    let mut relay =
        Gossip::new(kestrel_market::Book::new(crate::stock::network(), 100), Role::Carrier);
    relay.set_peers(&[(PeerId(1), Role::Carrier)].into());
    assert!(!relay.is_loaded());

    let woken = &mut swarm.nodes[0].gossip;
    assert!(woken.is_loaded());
    woken.set_peers(&[(PeerId(99), Role::Carrier)].into());
    assert!(!Book::read(woken, &stock, 0..1, swarm.now).complete);
}

#[test]
fn a_peer_that_becomes_a_relay_without_dialling_again_is_given_the_book() {
    let (stock, mut swarm) = market();
    let host = &mut swarm.nodes[0].gossip;
    let mut is_compared_with = |role| {
        host.set_peers(&[(PeerId(1), Role::Carrier), (PeerId(LEAF as u64), role)].into());
        host.advance(&stock, swarm.now);
        let mut notes = std::iter::from_fn(|| host.poll()).collect::<Vec<_>>().into_iter();
        notes.any(|it| {
            matches!(it, kestrel_market::Output::Tell(PeerId(7), Note::Compare { back: true, .. }))
        })
    };
    assert_eq!(
        [Role::Leaf, Role::Standby, Role::Carrier].map(&mut is_compared_with),
        [false, false, true]
    );
}
