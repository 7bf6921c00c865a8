//! What the book keeps, and what it drops.

use std::ops::Range;
use std::time::Duration;

use bitcoin::OutPoint;
use ed25519_dalek::SigningKey;
use kestrel_market::limits::TAKEN_GAP;
use kestrel_market::limits::{OFFER_BLOCKS, RENEWAL_BLOCKS};
use kestrel_market::message::{Note, decode};
use kestrel_market::{Book, Gossip, Listing, Role, TakenNote, WholeBlock, api};
use kestrel_messages::outspend::{Outspend, Outspends};
use kestrel_messages::query::{self, Answer, Query};
use kestrel_wallet::{Ledger, Side};

use crate::cheat::{Cheat, build, output, prevout};
use crate::stock::{Stock, network};
use crate::swarm::give;
use crate::trader::market;
use crate::world::World;

fn gossip(slots: usize) -> Gossip {
    Gossip::new(Book::new(network(), slots), Role::Carrier)
}

/// The tokens and price of each ask, best first.
fn asks(gossip: &mut Gossip, ledger: &dyn Ledger) -> Vec<(u64, u64)> {
    gossip.follow(ledger, Duration::ZERO);
    let rows = gossip.book().sorted_rows(Side::Sell, Duration::ZERO);
    rows.iter().map(|row| (row.most.0, row.rate.price)).collect()
}

#[test]
fn an_entry_has_one_listing_at_the_lowest_price_that_was_signed() {
    let (mut stock, mut gossip) = (Stock::new(), gossip(10));
    for (number, tokens, price) in [(1, 10, 2_000), (1, 10, 1_500), (1, 10, 1_800), (2, 20, 2_900)]
    {
        gossip.publish(stock.listing(number, tokens, price), &stock, Duration::ZERO);
    }
    assert_eq!(asks(&mut gossip, &stock), [(20, 2_900), (10, 1_500)]);
}

#[test]
fn a_flood_of_small_entries_pushes_out_no_larger_one() {
    let (mut stock, mut gossip) = (Stock::new(), gossip(4));
    let sizes = [50, 60].into_iter().chain([1; 100]).chain([70, 80, 55]);
    for (number, tokens) in (0..).zip(sizes) {
        gossip.publish(stock.listing(number, tokens, 1_000), &stock, Duration::ZERO);
        assert!(gossip.book().listings() <= 4);
    }
    assert_eq!(asks(&mut gossip, &stock), [80, 70, 60, 55].map(|tokens| (tokens, 1_000)));
}

#[test]
fn a_listing_leaves_with_its_entry_and_returns_if_a_reorganisation_brings_that_back() {
    for (blocks, returns) in [(12, true), (13, false)] {
        let (mut stock, mut gossip) = (Stock::new(), gossip(10));
        gossip.publish(stock.listing(1, 10, 1_000), &stock, Duration::ZERO);
        let entries = std::mem::take(&mut stock.ledger.entries);
        for _ in 0..=blocks {
            stock.height += 1;
            assert_eq!(asks(&mut gossip, &stock), []);
        }
        (stock.ledger.entries, stock.height) = (entries, stock.height + 1);
        assert_eq!(asks(&mut gossip, &stock).len(), usize::from(returns));
    }
}

#[test]
fn an_offer_expires_and_nobody_can_list_it_for_longer() {
    let (mut stock, mut gossip) = (Stock::new(), gossip(10));
    let offer = stock.offer(1, 10, 1_000);
    gossip.publish(
        Listing::offer(offer.clone(), stock.height + 2 * RENEWAL_BLOCKS),
        &stock,
        Duration::ZERO,
    );
    assert_eq!(asks(&mut gossip, &stock), []);
    gossip.publish(Listing::offer(offer, stock.height), &stock, Duration::ZERO);
    stock.height += OFFER_BLOCKS;
    assert_eq!(asks(&mut gossip, &stock).len(), 1);
    stock.height += RENEWAL_BLOCKS + 1;
    assert_eq!((asks(&mut gossip, &stock).len(), gossip.is_idle()), (0, true));
}

#[test]
fn proof_of_a_plain_spend_drops_an_offer_for_as_long_as_its_block_stands() {
    let (mut world, _, mut seller) = market();
    let [(_, spent), (_, other)] = [400, 300].map(|tokens| seller.list(&mut world, tokens, 50_000));
    let listings =
        [&spent, &other].map(|offer| Listing::offer(offer.clone(), world.shown().block().height));
    let mut gossip = gossip(10);
    let list = |gossip: &mut Gossip, ledger: &dyn Ledger, listings: &[Listing]| {
        listings.iter().for_each(|listing| gossip.publish(listing.clone(), ledger, Duration::ZERO));
        asks(gossip, ledger).len()
    };
    let cheat = Cheat::new(&seller);
    let coin = cheat.coin(&world);
    cheat.spend_plainly(&mut world, spent.outpoint, coin);
    world.mine(1);
    assert_eq!(list(&mut gossip, &world.shown(), &listings), 2, "the ledger does not show it");

    let tip = world.shown().block();
    let block =
        WholeBlock::new(&world.base.raw_block(&tip.hash).unwrap(), tip.height, world.network.mark);
    let proofs = gossip.book().spends_in(&block.unwrap());
    let [Listing::Spent { proof, .. }] = &proofs[..] else { panic!("{proofs:?}") };
    let misused = Listing::Spent { outpoint: other.outpoint, proof: proof.clone() };
    assert_eq!(list(&mut gossip, &world.shown(), &[misused]), 2);
    assert_eq!(list(&mut gossip, &world.shown(), &proofs), 1);
    assert_eq!(list(&mut gossip, &world.shown(), &listings), 1);

    world.reorganise(1, Vec::new());
    assert_eq!(list(&mut gossip, &world.shown(), &listings), 2);
}

#[test]
fn an_offer_that_a_large_transaction_has_spent_is_not_shown() {
    let (mut world, mut seller, _) = market();
    let ((_, offer), cheat) = (seller.list(&mut world, 400, 50_000), Cheat::new(&seller));
    let coin = cheat.coin(&world);
    let outputs = vec![output(3_000, &prevout(&world, coin).script_pubkey); 300];
    let spend = cheat.sign(&world, build(&[offer.outpoint, coin], outputs));
    world.mine_only(vec![spend]);
    let (shown, tip, mut gossip) = (world.shown(), world.shown().block(), gossip(100));
    gossip.publish(Listing::offer(offer, tip.height), &shown, Duration::ZERO);
    let block =
        WholeBlock::new(&world.base.raw_block(&tip.hash).unwrap(), tip.height, world.network.mark);
    let proof = gossip.book().spends_in(&block.unwrap()).remove(0);
    gossip.publish(proof, &shown, Duration::ZERO);
    assert_eq!(shown_asks(&gossip, &shown), 1, "the proof is too large for the book");
    vet(&mut gossip, (0..50, 1), &shown, Duration::ZERO, |_, body| {
        let Query::Outspends(query) = query::decode(body)? else { return None };
        Some(query::encode(&Answer::Outspends(world.base.outspends(&query))))
    });
    assert_eq!(shown_asks(&gossip, &shown), 0);
}

/// Looks at a page, and lets that many providers answer all that is asked.
fn vet(
    gossip: &mut Gossip,
    (page, providers): (Range<usize>, usize),
    ledger: &dyn Ledger,
    now: Duration,
    mut answer: impl FnMut(usize, &[u8]) -> Option<Vec<u8>>,
) {
    let mut open = gossip.vet(page, (providers, 70), ledger, now);
    while let Some(inquiry) = open.take() {
        let answers =
            Vec::from_iter(inquiry.calls().filter_map(|(to, _, body)| answer(to.into(), &body)));
        open = gossip.conclude(inquiry, &answers, ledger.block().height);
    }
}

fn shown_asks(gossip: &Gossip, ledger: &dyn Ledger) -> usize {
    api::Book::read(gossip, ledger, 0..50, Duration::ZERO).ask_count
}

#[test]
fn an_offer_is_hidden_only_if_most_providers_lack_its_output_and_none_has_it() {
    use Outspend::{Gone, SpentInMempool, Unspent};
    let (mut world, mut seller, _) = market();
    let (_, offer) = seller.list(&mut world, 400, 50_000);
    let (shown, mut gossip) = (world.shown(), gossip(100));
    gossip.publish(Listing::offer(offer, shown.block().height), &shown, Duration::ZERO);
    // Whether the offer is shown after some blocks and five providers' answers, if they were asked.
    let mut hear = |page, blocks, said: &[Outspend]| {
        (0..blocks).for_each(|_| world.mine(1));
        let (shown, mut was_asked) = (world.shown(), false);
        vet(&mut gossip, (page..50, 5), &shown, Duration::ZERO, |provider, body| {
            let Query::Outspends(_) = query::decode(body)? else { return None };
            was_asked = true;
            let outspends = Outspends { outputs: vec![*said.get(provider)?], shortfall: None };
            Some(query::encode(&Answer::Outspends(outspends)))
        });
        assert_eq!(asks(&mut gossip, &shown).len(), 1, "orders still have it");
        was_asked.then(|| shown_asks(&gossip, &shown))
    };
    assert_eq!(hear(1, 0, &[Gone; 5]), None);
    assert_eq!(hear(0, 0, &[Gone; 2]), Some(1));
    assert_eq!(hear(0, 0, &[Gone; 5]), None);
    assert_eq!(hear(0, 1, &[Gone, Gone, Gone, Gone, Unspent]), Some(1));
    assert_eq!(hear(0, 1, &[SpentInMempool; 5]), Some(1));
    let asked = (0..200).filter(|_| hear(0, 1, &[Gone; 3]) == Some(0));
    assert_eq!(Vec::from_iter(asked), [0, 1, 2, 4, 8, 16, 32, 64, 128, 192]);
    assert_eq!(hear(0, 64, &[Unspent]), Some(1));
}

/// Five providers, a trader, and two offers that all of them list.
struct Notices {
    world: World,
    first: OutPoint,
    listings: Vec<Listing>,
    providers: Vec<Gossip>,
    trader: Gossip,
    now: Duration,
}

fn key(number: u8) -> SigningKey {
    SigningKey::from_bytes(&[number; 32])
}

impl Notices {
    fn new() -> Self {
        let (mut world, mut seller, _) = market();
        let offers = [50_000, 60_000].map(|price| seller.list(&mut world, 400, price).1);
        let (first, height) = (offers[0].outpoint, world.shown().block().height);
        let listings = offers.map(|offer| Listing::offer(offer, height)).into();
        let (providers, trader, now) = (Vec::new(), gossip(100), Duration::ZERO);
        let mut notices = Self { world, first, listings, providers, trader, now };
        notices.trader = notices.node(None);
        notices.providers = (0..5).map(|number| notices.node(Some(number))).collect();
        notices
    }

    fn node(&self, provider: Option<u8>) -> Gossip {
        let mut node = gossip(100);
        node.book_mut().set_roster((0..5).map(|it| key(it).verifying_key().to_bytes()).collect());
        provider.into_iter().for_each(|number| node.sign_with(key(number)));
        self.listings.iter().for_each(|it| node.adopt(it.clone(), &self.world.shown(), self.now));
        node
    }

    fn take_at(&mut self, providers: Range<usize>) {
        self.providers[providers]
            .iter_mut()
            .for_each(|it| _ = it.book_mut().note_taken([self.first]));
    }

    /// The asks that the trader sees once these providers have heard each other, and it has heard them.
    fn spread(&mut self, providers: Range<usize>) -> usize {
        let shown = self.world.shown();
        for from in providers.clone().chain(providers.clone()) {
            self.now += TAKEN_GAP;
            self.providers[from].advance(&shown, self.now);
            let best = self.providers[from].providers_best(&shown, self.now).unwrap();
            let Some(Note::Best { listings, .. }) = decode(&best) else { panic!() };
            for node in self.providers[providers.clone()].iter_mut().chain([&mut self.trader]) {
                give(node, listings.clone(), &shown, self.now);
            }
        }
        assert_eq!(asks(&mut self.trader, &shown).len(), 2, "orders still have it");
        shown_asks(&self.trader, &shown)
    }
}

#[test]
fn an_offer_is_hidden_while_most_providers_call_it_taken_and_none_leaves_it_out() {
    let mut notices = Notices::new();
    assert_eq!(notices.spread(0..5), 2);
    notices.take_at(0..4);
    assert_eq!(notices.spread(0..2), 2);
    assert_eq!(notices.spread(0..3), 1);
    assert_eq!(notices.spread(0..5), 2, "the fifth has seen nothing taken, and says so");
    notices.take_at(4..5);
    assert_eq!(notices.spread(0..5), 1);
    notices.providers[0] = notices.node(Some(0));
    assert_eq!(notices.spread(0..5), 2, "a restart's note outranks the older one");
}

#[test]
fn notes_of_taken_offers_lapse_and_only_the_rosters_signatures_count() {
    let mut notices = Notices::new();
    let (network, height) = (notices.world.network, notices.world.shown().block().height);
    let note = |number| TakenNote::sign(&key(number), &network, (height + 1, 9), &[notices.first]);
    let forged = |number| TakenNote { provider: note(number).provider, ..note(7) };
    let mut shown = |notes: [TakenNote; 3], blocks| {
        for note in notes {
            let (note, ledger) = (Listing::Taken(note.into()), notices.world.shown());
            notices.trader.adopt(note, &ledger, Duration::ZERO);
        }
        (0..blocks).for_each(|_| notices.world.mine(1));
        notices.trader.follow(&notices.world.shown(), Duration::ZERO);
        shown_asks(&notices.trader, &notices.world.shown())
    };
    assert_eq!(shown([5, 6, 7].map(note), 0), 2);
    assert_eq!(shown([0, 1, 2].map(forged), 0), 2);
    assert_eq!(shown([0, 1, 2].map(note), 1), 1);
    assert_eq!(shown([0, 1, 2].map(note), 1), 2);
}

#[test]
fn a_provider_gives_its_best_rows_only_as_far_as_its_allowance_goes() {
    let Notices { world, mut providers, .. } = Notices::new();
    let mut bytes_given = |now| {
        let answers = (0..1_000).filter_map(|_| providers[0].providers_best(&world.shown(), now));
        // Each answer counts with its connection.
        answers.map(|answer| answer.len() + 2_500).sum::<usize>()
    };
    for (second, most) in [(0, 500_000), (0, 0), (1, 500_000)] {
        let given = bytes_given(Duration::from_secs(second));
        assert!(given <= most && most < given + 4_000, "{given} bytes");
    }
}

#[test]
fn a_block_has_only_the_offers_that_it_touches_looked_up() {
    let (mut stock, mut gossip) = (Stock::new(), gossip(200));
    let mine = |stock: &mut Stock, gossip: &mut Gossip, [hash, parent]: [u8; 2], touched| {
        stock.height += 1;
        let [hash, parent] = [hash, parent].map(|it| kestrel_ledger::LedgerHash([it; 32]));
        stock.last_change = Some((hash, parent, touched));
        stock.lookups.take();
        gossip.follow(stock, Duration::ZERO);
        (gossip.book().listings(), stock.lookups.take())
    };
    let listings = Vec::from_iter((0..100).map(|number| stock.listing(number, 10, 1_000)));
    listings.iter().for_each(|it| gossip.publish(it.clone(), &stock, Duration::ZERO));
    let spend = |stock: &mut Stock, listing: &Listing| {
        stock.ledger.entries.remove(&listing.outpoint());
        vec![listing.outpoint()]
    };
    assert_eq!(mine(&mut stock, &mut gossip, [1, 0], vec![]), (100, 200));
    let touched = spend(&mut stock, &listings[0]);
    assert_eq!(mine(&mut stock, &mut gossip, [2, 1], touched), (99, 1));

    // The book has missed the block that spent this one.
    spend(&mut stock, &listings[1]);
    assert_eq!(mine(&mut stock, &mut gossip, [4, 3], vec![]).0, 98);

    // This one comes on a block that the book never follows, and that then loses to its sibling.
    stock.is_synced = false;
    let orphaned = stock.listing(100, 10, 1_000);
    mine(&mut stock, &mut gossip, [5, 4], vec![orphaned.outpoint()]);
    gossip.publish(orphaned.clone(), &stock, Duration::ZERO);
    assert_eq!(gossip.book().listings(), 99);
    spend(&mut stock, &orphaned);
    stock.is_synced = true;
    assert_eq!(mine(&mut stock, &mut gossip, [6, 4], vec![]).0, 98);
}
