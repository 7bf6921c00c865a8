//! Relays behind routers hold no book until somebody needs it, and then still make up a quorum.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use kestrel_market::Coverage;
use kestrel_market::api::Book;
use kestrel_market::limits::{BEST_LISTINGS, BOOK_INTEREST, STANDBY_TIME};
use kestrel_market::message::Note;
use kestrel_wallet::Side;

use crate::stock::Stock;
use crate::swarm::Swarm;

const CARRIERS: usize = 8;
const STANDBYS: Range<usize> = CARRIERS..CARRIERS + 30;
/// It has dialled carriers 0 and 1, unless it has none.
const TRADER: usize = STANDBYS.start;
const OFFERS: usize = 600;

/// A book with prices from 1,000 up. `dialled` gives the number of each standby's carriers.
fn market(dialled: impl Fn(usize) -> usize) -> (Stock, Swarm) {
    let (mut stock, mut swarm) = (Stock::new(), Swarm::new(CARRIERS, 0, 3));
    swarm.add_standbys(STANDBYS.len(), dialled);
    for number in 0..OFFERS as u32 {
        swarm.publish(4, stock.listing(number, 10, 1_000 + u64::from(number)), &stock);
    }
    swarm.run(&stock, 30.0);
    (stock, swarm)
}

/// Has the trader look, and gives the seconds until it knows the best rows, and the whole book.
/// What it shows on the way must have no gap.
fn look(swarm: &mut Swarm, stock: &Stock) -> [f64; 2] {
    let (began, mut best) = (swarm.now, None);
    swarm.nodes[TRADER].gossip.look(stock, began);
    loop {
        swarm.run(stock, 0.04);
        let (gossip, waited) = (&swarm.nodes[TRADER].gossip, (swarm.now - began).as_secs_f64());
        assert!(waited < 60.0, "the book never became complete");
        if gossip.coverage(Side::Sell) != Coverage::Unknown {
            let book = Book::read(gossip, stock, 0..usize::MAX, swarm.now);
            assert!(book.asks.iter().map(|row| row.price.0).eq((1_000..).take(book.ask_count)));
            assert!(book.ask_count >= if book.complete { OFFERS } else { BEST_LISTINGS });
            let best = *best.get_or_insert(waited);
            if book.complete {
                return [best, waited];
            }
        }
    }
}

fn followers(swarm: &Swarm) -> usize {
    swarm.listings()[STANDBYS].iter().filter(|count| **count > 0).count()
}

#[test]
fn a_bystander_gets_no_note_of_a_busy_market() {
    let (mut stock, mut swarm) = market(|_| 2);
    for number in 1_000..1_050 {
        swarm.publish(number as usize % CARRIERS, stock.listing(number, 10, 5_000), &stock);
        swarm.run(&stock, 1.0);
    }
    assert_eq!(swarm.listings()[..CARRIERS], [OFFERS + 50; CARRIERS]);
    assert!(swarm.nodes[STANDBYS].iter().all(|it| it.bytes_received == 0 && it.gossip.is_idle()));
}

#[test]
fn a_look_takes_two_round_trips_and_keeps_one_neighbour_at_work_while_it_lasts() {
    let (stock, mut swarm) = market(|_| 2);
    let [best, _] = look(&mut swarm, &stock);
    assert!(best < 0.21, "{best}");
    swarm.run(&stock, BOOK_INTEREST.as_secs_f64() / 2.0);
    assert_eq!(followers(&swarm), 2);
    swarm.run(&stock, (BOOK_INTEREST / 2 + STANDBY_TIME).as_secs_f64());
    assert!(swarm.nodes[STANDBYS].iter().all(|it| it.gossip.is_idle()));
}

#[test]
fn its_two_carriers_can_hide_neither_rows_nor_news_from_a_trader() {
    let (mut stock, mut swarm) = market(|_| 2);
    swarm.passes = Box::new(|from, to, note| {
        match note {
            _ if to != TRADER || from >= CARRIERS => {}
            Note::Best { listings, cuts } => (*listings, *cuts) = (Vec::new(), Some([None; 2])),
            Note::Differences { ids, more, .. } => (*ids, *more) = (Vec::new(), false),
            _ => return false,
        }
        true
    });
    look(&mut swarm, &stock);
    for (number, seconds) in [(1_000, 1.0), (1_001, 300.0)] {
        swarm.run(&stock, seconds);
        let listing = stock.listing(number, 10, 900);
        swarm.publish(4, listing.clone(), &stock);
        swarm.run(&stock, 2.0);
        assert!(swarm.nodes[TRADER].gossip.book().get(&listing.id()).is_some());
    }
}

#[test]
fn a_neighbour_that_cannot_get_the_book_vouches_for_nothing() {
    let (stock, mut swarm) = market(|_| 2);
    let is_cut = Rc::new(Cell::new(true));
    let cut = is_cut.clone();
    swarm.passes = Box::new(move |from, to, _| !(cut.get() && from < CARRIERS && to > TRADER));
    swarm.nodes[TRADER].gossip.look(&stock, swarm.now);
    for _ in 0..20 {
        swarm.run(&stock, 0.5);
        assert_eq!(swarm.nodes[TRADER].gossip.coverage(Side::Sell), Coverage::Unknown);
    }
    is_cut.set(false);
    look(&mut swarm, &stock);
}

#[test]
fn other_neighbours_make_up_for_silent_peers() {
    let (stock, mut swarm) = market(|_| 2);
    swarm.passes = Box::new(|from, to, _| to != TRADER || from > TRADER + 1);
    let [best, _] = look(&mut swarm, &stock);
    assert!(best < 1.0, "{best}");
}

#[test]
fn a_seller_reaches_the_book_past_two_carriers_that_ignore_it() {
    let (mut stock, mut swarm) = market(|_| 2);
    swarm.passes = Box::new(|from, to, _| from != TRADER || to >= CARRIERS);
    swarm.publish(TRADER, stock.listing(1_000, 10, 900), &stock);
    swarm.run(&stock, 10.0);
    assert_eq!(swarm.listings()[..CARRIERS], [OFFERS + 1; CARRIERS]);
}

#[test]
fn the_book_passes_both_ways_where_few_relays_have_a_carrier() {
    let (mut stock, mut swarm) = market(|index| usize::from([5, 14, 23].contains(&index)));
    assert_eq!(followers(&swarm), 0);
    look(&mut swarm, &stock);
    let listing = stock.listing(1_000, 10, 900);
    swarm.publish(TRADER, listing.clone(), &stock);
    swarm.run(&stock, 5.0);
    assert!(swarm.nodes[..CARRIERS].iter().all(|it| it.gossip.book().get(&listing.id()).is_some()));
    assert!(swarm.now < Duration::from_secs(60));
}

/// The liars show an empty book to all who ask. Every neighbour of the trader has neighbours with honest carriers.
/// Liars that are not `sure` give no vote, so the trader then needs a third honest carrier somewhere.
fn look_past_liars(liars: usize, neighbours_liars: usize, sure: bool) {
    let (mut stock, mut swarm) = (Stock::new(), Swarm::new(CARRIERS, 0, 3));
    swarm.add_standbys(STANDBYS.len(), |_| 0);
    let is_neighbour = |node| [1, 4, 9, 21, 26, 29].contains(&(node - TRADER));
    for node in STANDBYS {
        let carriers = match node {
            TRADER => 0..liars,
            _ if is_neighbour(node) => 0..neighbours_liars,
            _ if !sure && node % 2 == 1 => 6..8,
            _ => 4..6,
        };
        carriers.for_each(|carrier| swarm.connect(node, carrier));
    }
    swarm.passes = Box::new(move |from, _, note| {
        match note {
            _ if from >= liars => {}
            Note::Best { listings, cuts } => (*listings, *cuts) = (Vec::new(), Some([None; 2])),
            Note::Differences { ids, more, is_sure, .. } => {
                (*ids, *more, *is_sure) = (Vec::new(), false, sure)
            }
            _ => return false,
        }
        true
    });
    for number in 0..OFFERS as u32 {
        swarm.publish(4, stock.listing(number, 10, 1_000 + u64::from(number)), &stock);
    }
    swarm.run(&stock, 30.0);
    look(&mut swarm, &stock);
}

#[test]
fn liars_hide_nothing_behind_neighbours_that_have_only_the_same_carriers_or_none() {
    for (liars, neighbours_liars) in [(2, 2), (1, 1), (2, 0), (1, 0)] {
        look_past_liars(liars, neighbours_liars, true);
        look_past_liars(liars, neighbours_liars, false);
    }
}
