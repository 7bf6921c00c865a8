//! How listings reach the nodes that want them, and no others.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use kestrel_ledger::Tokens;
use kestrel_market::limits::{BEST_LISTINGS, BOOK_INTEREST, BOOK_SLOTS};
use kestrel_market::message::{Note, decode, encode};
use kestrel_market::{Book, Gossip, Listing, Output, Role, Sheet, Stall};
use kestrel_protocol::PeerId;
use kestrel_wallet::{Posting, Side, Terms};
use proptest::prelude::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::stock::{Stock, network};
use crate::swarm::Swarm;
use crate::trader::{market, send};
use crate::world::World;

const PEER: PeerId = PeerId(1);

#[test]
fn an_empty_book_sends_nothing_and_sets_no_timer() {
    let (stock, mut swarm) = (Stock::new(), Swarm::new(10, 10, 3));
    swarm.run(&stock, 100.0);
    for node in &mut swarm.nodes {
        assert_eq!((node.bytes_received, node.gossip.is_idle()), (0, true));
        assert_eq!(node.gossip.advance(&stock, swarm.now), None);
    }
}

/// Eight relays whose traders all look at once. The first relay's notes never arrive.
fn look_together(stock: &Stock, listing: Option<Listing>) -> Swarm {
    let mut swarm = Swarm::new(8, 0, 3);
    swarm.passes = Box::new(|from, _, _| from != 0);
    for node in &mut swarm.nodes {
        listing.iter().for_each(|listing| node.gossip.publish(listing.clone(), stock, swarm.now));
        node.gossip.look(stock, swarm.now);
        node.gossip.advance(stock, swarm.now);
    }
    swarm.run(stock, 0.3);
    swarm
}

#[test]
fn relays_that_look_together_know_an_empty_book_at_once() {
    let swarm = look_together(&Stock::new(), None);
    assert!(swarm.nodes[1..].iter().all(|node| node.gossip.knows_best(1, swarm.now)));
}

#[test]
fn relays_hear_the_book_from_each_other_although_none_is_sure_of_it() {
    let mut stock = Stock::new();
    let listing = stock.listing(1, 10, 1_000);
    let swarm = look_together(&stock, Some(listing));
    assert!(swarm.nodes[1..].iter().all(|node| node.gossip.has_heard_book()));
}

#[test]
fn a_listing_reaches_each_relay_and_watcher_once_and_no_other_leaf() {
    let (mut stock, mut swarm) = (Stock::new(), Swarm::new(20, 3, 3));
    let (seller, watcher, bystander) = (20, 21, 22);
    swarm.nodes[watcher].gossip.look(&stock, swarm.now);
    swarm.run(&stock, 1.0);
    swarm.publish(seller, stock.listing(1, 10, 1_000), &stock);
    swarm.run(&stock, 2.0);
    assert_eq!(swarm.listings(), [&[1; 22][..], &[0]].concat());
    assert!(swarm.nodes.iter().all(|node| node.listings_received <= 1));

    swarm.run(&stock, BOOK_INTEREST.as_secs_f64());
    let before = swarm.nodes[watcher].bytes_received;
    swarm.publish(seller, stock.listing(2, 10, 1_000), &stock);
    swarm.run(&stock, 100.0);
    assert_eq!(
        (swarm.nodes[watcher].bytes_received, swarm.nodes[bystander].bytes_received),
        (before, 0)
    );
    assert!(swarm.nodes[watcher].gossip.is_idle());
}

#[test]
fn in_a_busy_market_a_relay_sends_few_notes_and_news_still_reaches_all() {
    const RELAYS: usize = 300;
    let (mut stock, mut swarm) = (Stock::new(), Swarm::new(RELAYS, 0, 0));
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    (0..8 * RELAYS).for_each(|nth| swarm.connect(nth / 8, rng.random_range(0..RELAYS)));
    let notes = Rc::new(Cell::new(0));
    let counter = notes.clone();
    swarm.passes = Box::new(move |_, _, _| {
        counter.set(counter.get() + 1);
        true
    });
    // Ten seconds use up the bursts, and the next ten are counted.
    for number in 0..250 {
        let listing = stock.listing(number, 10, 1_000);
        swarm.publish(rng.random_range(0..RELAYS), listing, &stock);
        swarm.run(&stock, 0.08);
        if number == 125 {
            notes.set(0);
        }
    }
    let each_second = notes.get() / RELAYS / 10;
    assert!(each_second <= 20, "{each_second}");
    swarm.run(&stock, 3.0);
    assert_eq!(swarm.listings(), [250; RELAYS]);
}

#[test]
fn a_leaf_holds_the_book_for_as_long_as_it_is_a_relay() {
    let (mut stock, mut swarm) = (Stock::new(), Swarm::new(4, 1, 2));
    swarm.publish(0, stock.listing(1, 10, 1_000), &stock);
    swarm.run(&stock, 2.0);
    assert_eq!(swarm.listings(), [1, 1, 1, 1, 0]);

    swarm.promote();
    swarm.run(&stock, 2.0);
    assert_eq!(swarm.listings(), [1; 5]);

    swarm.nodes[4].gossip.set_role(Role::Leaf);
    swarm.run(&stock, 0.1);
    assert!(swarm.nodes[4].gossip.is_idle());
}

#[test]
fn books_converge_although_notes_are_lost_and_relays_withhold() {
    let (mut stock, mut swarm) = (Stock::new(), Swarm::new(12, 4, 3));
    let mut count = 0;
    swarm.passes = Box::new(move |from, _, note| {
        count += 1;
        count % 3 != 0 && !(from % 4 == 0 && matches!(note, Note::Listings(_)))
    });
    swarm.nodes[12..].iter_mut().for_each(|leaf| _ = leaf.gossip.look(&stock, Duration::ZERO));
    for number in 0..150 {
        swarm.publish(13 + number as usize % 3, stock.listing(number, 10, 1_000), &stock);
        swarm.run(&stock, 0.1);
    }
    swarm.run(&stock, 200.0);
    assert_eq!(swarm.listings(), [150; 16]);
}

#[test]
fn a_leaf_fetches_ten_thousand_offers_once_each() {
    let (mut stock, mut swarm) = (Stock::new(), Swarm::new(3, 1, 3));
    (0..10_000).for_each(|number| swarm.publish(0, stock.listing(number, 10, 1_000), &stock));
    swarm.run(&stock, 10.0);
    swarm.nodes[3].gossip.look(&stock, swarm.now);
    swarm.run(&stock, 5.0);
    let leaf = &swarm.nodes[3];
    assert_eq!(
        (swarm.listings(), leaf.listings_received, leaf.gossip.is_loaded()),
        (vec![10_000; 4], 10_000 - BEST_LISTINGS, true)
    );
}

/// A carrier with one peer, whose side the test plays.
struct Lone {
    gossip: Gossip,
    now: Duration,
}

impl Lone {
    fn new() -> Self {
        let mut gossip = Gossip::new(Book::new(network(), BOOK_SLOTS), Role::Carrier);
        gossip.set_peers(&[(PEER, Role::Carrier)].into());
        Self { gossip, now: Duration::ZERO }
    }

    fn hear(&mut self, stock: &Stock, note: Note) -> Vec<Output> {
        self.gossip.receive(PEER, note, stock, self.now);
        self.gossip.advance(stock, self.now);
        std::iter::from_fn(|| self.gossip.poll()).collect()
    }

    fn be_given(&mut self, stock: &Stock, listing: Listing) -> Vec<Output> {
        let asked = self.hear(stock, Note::Have { height: stock.height, ids: vec![listing.id()] });
        [asked, self.hear(stock, Note::Listings(vec![listing]))].concat()
    }
}

#[test]
fn a_forged_listing_expels_its_sender_and_a_stale_one_does_not() {
    let (mut stock, mut lone) = (Stock::new(), Lone::new());
    let (mut forged, stale) = (stock.offer(1, 10, 1_000), stock.listing(2, 10, 1_000));
    forged.price -= 1;
    stock.ledger.entries.remove(&stale.outpoint());
    assert!(!lone.be_given(&stock, stale.clone()).contains(&Output::Expel(PEER)));
    assert_eq!(lone.be_given(&stock, stale), [], "it is not fetched twice at one block");
    assert!(
        lone.be_given(&stock, Listing::offer(forged, stock.height)).contains(&Output::Expel(PEER))
    );

    let unasked = stock.listing(3, 10, 1_000);
    lone.hear(&stock, Note::Listings(vec![unasked]));
    assert!(lone.gossip.book().is_empty());
}

#[test]
fn nothing_is_fetched_from_a_peer_until_this_node_has_reached_its_block() {
    let (mut stock, mut lone) = (Stock::new(), Lone::new());
    let ids = vec![stock.listing(1, 10, 1_000).id()];
    assert_eq!(lone.hear(&stock, Note::Have { height: stock.height + 1, ids: ids.clone() }), []);
    stock.height += 1;
    assert_eq!(lone.hear(&stock, Note::Stop), [Output::Tell(PEER, Note::Want(ids))]);
}

#[test]
fn a_seller_that_reprices_all_the_time_is_announced_once_a_second() {
    let (mut stock, mut lone, mut announced) = (Stock::new(), Lone::new(), 0);
    for price in (1_000..1_300).rev() {
        lone.now += Duration::from_millis(10);
        let listing = stock.listing(1, 10, price);
        let outputs = lone.be_given(&stock, listing);
        announced += outputs
            .iter()
            .filter(|output| matches!(output, Output::Tell(_, Note::Have { .. })))
            .count();
    }
    assert_eq!(announced, 3);
}

#[test]
fn a_peer_that_keeps_asking_gets_a_bounded_number_of_listings() {
    let (mut stock, mut lone) = (Stock::new(), Lone::new());
    let listing = stock.listing(1, 10, 1_000);
    lone.be_given(&stock, listing.clone());
    let mut given = 0;
    for _ in 0..500 {
        for output in lone.hear(&stock, Note::Want(vec![listing.id(); 1_000])) {
            let Output::Tell(_, Note::Listings(listings)) = output else { panic!("{output:?}") };
            given += listings.len();
        }
    }
    assert_eq!(given, 2 * BOOK_SLOTS);
}

proptest! {
    #[test]
    fn no_damaged_note_panics_a_node_or_lists_another_offer(kind in 0..5usize, at: usize, byte: u8) {
        let (mut stock, mut lone) = (Stock::new(), Lone::new());
        let offer = stock.offer(1, 10, 1_000);
        let listing = Listing::offer(offer.clone(), stock.height);
        let mut bytes = encode(&[
            Note::Compare { summary: vec![1, 2], back: true },
            Note::Differences { height: 1, ids: vec![listing.id()], more: true, is_sure: true },
Note::Best { listings: vec![listing.clone()], cuts: Some([None; 2]) },
            Note::Want(vec![listing.id()]),
            Note::Listings(vec![listing]),
        ][kind]);
        let at = at % bytes.len();
        bytes[at] = byte;
        match decode(&bytes) {
            Some(Note::Listings(listings)) => listings.into_iter().for_each(|it| drop(lone.be_given(&stock, it))),
            Some(note) => drop(lone.hear(&stock, note)),
            None => {}
        }
        let listed = lone.gossip.book().at(&offer.outpoint);
        assert!(listed.is_none_or(|it| matches!(it, Listing::Offer { offer: its, .. } if *its == offer)));
    }
}

#[test]
fn peers_that_announce_a_listing_again_and_never_send_it_hide_it_for_one_turn_each() {
    let (mut stock, mut lone, honest) = (Stock::new(), Lone::new(), PeerId(3));
    let listing = stock.listing(0, 10, 1_000);
    let have = || Note::Have { height: 0, ids: vec![listing.id()] };
    lone.gossip
        .set_peers(&[(PEER, Role::Leaf), (PeerId(2), Role::Leaf), (honest, Role::Carrier)].into());
    for peer in [PEER, PeerId(2), honest] {
        lone.gossip.receive(peer, have(), &stock, lone.now);
    }
    for _ in 0..3 {
        lone.gossip.advance(&stock, lone.now);
        lone.now += Duration::from_secs(2);
        while let Some(output) = lone.gossip.poll() {
            let Output::Tell(peer, Note::Want(_)) = output else { continue };
            let replies = match peer == honest {
                true => vec![Note::Listings(vec![listing.clone()])],
                false => vec![have(), Note::Listings(Vec::new())],
            };
            replies.into_iter().for_each(|note| lone.gossip.receive(peer, note, &stock, lone.now));
        }
    }
    assert_eq!(lone.gossip.book().get(&listing.id()), Some(&listing));
}

#[test]
fn relays_pass_on_the_withdrawal_of_a_sheet_whose_stake_is_spent() {
    for withdraws in [false, true] {
        let ((mut world, mut maker, mut other), mut swarm) = (market(), Swarm::new(8, 0, 1));
        let terms = Terms { side: Side::Sell, tokens: Tokens(300), price: 90_000 };
        maker.wallet.quote(&world.shown(), 0, &Posting::new(terms, Tokens(1), 600)).unwrap();
        let stake = maker.wallet.outputs(&world.shown()).unwrap().outputs[0].outpoint;
        let stall = Stall { key: [1; 32], routes: Vec::new(), quotes: maker.wallet.open_quotes(0) };
        let height = world.base.tip().height();
        let [sheet, withdrawal] = [(stall, 1), (Stall::default(), 2)].map(|(stall, serial)| {
            Listing::Sheet(Sheet::sign(&maker.wallet, stake, stall, height, serial).unwrap().into())
        });
        let rows = |swarm: &mut Swarm, world: &World| {
            swarm.run(&world.shown(), 20.0);
            Vec::from_iter(
                swarm.nodes.iter().map(|node| node.gossip.book().rows(Side::Sell, swarm.now).len()),
            )
        };
        swarm.publish(0, sheet, &world.shown());
        assert_eq!(rows(&mut swarm, &world), [1; 8]);
        maker.place(&mut world, send(&other.wallet.receive(false).token_address, 5));
        world.mine(1);
        assert_eq!(rows(&mut swarm, &world), [0; 8]);
        if withdraws {
            swarm.publish(0, withdrawal, &world.shown());
            rows(&mut swarm, &world);
        }
        // Each relay must know by now, since no note passes after the fork.
        swarm.passes = Box::new(|_, _, _| false);
        world.reorganise(1, Vec::new());
        assert_eq!(rows(&mut swarm, &world), [usize::from(!withdraws); 8]);
    }
}
