//! Orders that meet lying makers, silent providers, a book that moves, and their own node's pauses.

use bitcoin::consensus::serialize;
use kestrel_market::api::Tranche;
use kestrel_market::limits::REFILL_BLOCKS;
use kestrel_market::message::Refusal;
use kestrel_market::{Host, Listing, Route, Sheet, Stall};
use kestrel_wallet::api::Holding;
use kestrel_wallet::{Action, Ledger, Quote, Share};

use super::*;
use crate::cheat::{Cheat, output, prevout};
use crate::swarm::Swarm;
use crate::trader::{offer_of, sell, send};

const ASK: Terms = Terms { side: Side::Sell, tokens: Tokens(300), price: 30_000 };

fn purchase(tokens: u64, limit: u64) -> Order {
    Order { tokens: tokens.into(), limit: Some(limit.into()), ..Order::default() }
}

impl Floor {
    /// Three makers ask 10,000 for 100 tokens and answer no call. Lots of 100 stand at these prices.
    fn with_sleepers(prices: &[u64]) -> Self {
        let posting = Posting::new(ASK, Tokens(100), 600);
        let mut floor = Self::with(3, posting);
        for &price in prices {
            floor.nodes[MAKER].trader.list(&mut floor.world, 100, price);
        }
        floor.mine();
        for node in &mut floor.nodes[TAKER + 1..] {
            node.trader.wallet.quote(&floor.world.shown(), 0, &posting).unwrap();
        }
        floor.mine();
        floor.hosts.iter_mut().for_each(|host| host.1 = Habit::Silent);
        assert_eq!(floor.asks(), 3 + prices.len());
        floor
    }

    fn order(&mut self, order: Order) -> Result<Box<Traded>, OrderError> {
        self.nodes[TAKER].trading.order(Side::Buy, order, None);
        self.run(seconds(30.0));
        self.results.pop().unwrap()
    }

    fn asks(&self) -> usize {
        self.nodes[TAKER].gossip.book().rows(Side::Sell, self.now).len()
    }

    fn has_signed(&self) -> bool {
        self.nodes[TAKER].trader.items().iter().any(|item| item.kind == Kind::Buy)
    }

    /// Has the second taker list a cheap quote, and answer every call with a share that `lie` has changed.
    /// Doing so again gives it a newer sheet.
    fn add_liar(&mut self, lie: fn(&mut Share)) {
        let (key, liar) = (Key::new([9; 32]), &self.nodes[TAKER + 1].trader);
        let stake = Cheat::new(liar).tokens(&self.world);
        let (held, rate) = (prevout(&self.world, stake), Terms { price: 15_000, ..ASK });
        let pocket = |value| output(value, &held.script_pubkey);
        let mut share = Share {
            quote: 1,
            terms: rate.part(Tokens(100)),
            outputs: vec![(pocket(5_000), Tokens(0)), (held.clone(), Tokens(900))],
            inputs: vec![(stake, held.clone())],
            least_fee_rate: 0,
            parents: Vec::new(),
            tag: None,
            quota: Default::default(),
        };
        lie(&mut share);
        let (least, most, least_fee_rate) = (Tokens(1), rate.tokens, None);
        let quotes = vec![Quote { id: 1, rate, least, most, seconds: 600, least_fee_rate }];
        let host = Host::Relay(([9, 9, 9, 9], HOSTS).into());
        let routes = vec![Route { host, slot: Slot::of(&[0; 32]) }];
        let (stall, shown) = (Stall { key: key.public(), routes, quotes }, self.world.shown());
        let sheet =
            Sheet::sign(&liar.wallet, stake, stall, shown.block().height, self.now.as_secs())
                .unwrap();
        give(&mut self.nodes[TAKER].gossip, vec![Listing::Sheet(sheet.into())], &shown, self.now);
        self.liar = Some((key, Reply::Firm(share.into())));
    }
}

#[test]
fn whatever_error_a_maker_causes_its_row_is_passed_over_and_hidden() {
    let lies: [fn(&mut Share); 2] =
        [|share| share.terms.price = 0, |share| share.inputs.push(share.inputs[0].clone())];
    for lie in lies {
        let mut floor = Floor::with(2, Posting::new(ASK, Tokens(100), 600));
        floor.add_liar(lie);
        assert_eq!(floor.asks(), 2);
        assert_eq!(floor.order(purchase(100, 10_000)).unwrap().price, Units(10_000));
        assert_eq!(floor.asks(), 1);
    }
}

#[test]
fn nobody_signs_for_coins_that_no_provider_vouches_for() {
    for index in [TAKER, MAKER] {
        let mut floor = Floor::new();
        floor.nodes[TAKER].delay = seconds(1.0);
        // The maker has given its share by then, and the taker has not asked about it.
        assert_eq!(floor.buy(seconds(2.5)), None);
        floor.nodes[index].providers = vec![Habit::Silent];
        floor.run(seconds(30.0));
        let outcome = floor.results.pop().unwrap();
        assert_eq!((floor.has_signed(), outcome.is_ok()), (index == MAKER, index == MAKER));
        assert_eq!(floor.tokens(), [1_000, 1_000]);
        assert!(index == MAKER || floor.asks() == 1, "the maker is not at fault");
    }
}

#[test]
fn an_order_that_is_held_to_its_preview_never_does_worse() {
    for is_taken in [false, true] {
        let mut floor = Floor::with(2, Posting::new(ASK, Tokens(10), 600));
        let (_, lot) = floor.nodes[MAKER].trader.list(&mut floor.world, 190, 1_900);
        floor.mine();
        let preview =
            floor.order(Order { limit: None, dry_run: true, ..purchase(200, 0) }).unwrap();
        assert_eq!((preview.price, preview.limit), (Units(2_900), Units(20_000)));
        if is_taken {
            floor.nodes[TAKER + 1].trader.place(&mut floor.world, Action::Take(lot));
        }
        match floor.order(Order { agreed: preview.agreed, ..purchase(200, 20_000) }) {
            Ok(traded) => assert_eq!((is_taken, traded.price), (false, Units(2_900))),
            Err(error) => {
                assert!(matches!(error, OrderError::Wallet(Error::Changed(_))), "{error}");
                assert!(is_taken && !floor.has_signed());
            }
        }
    }
}

#[test]
fn an_order_trades_no_more_than_its_preview_showed() {
    let mut floor = Floor::new();
    let agreed = vec![Tranche { tokens: Units(40), price: Units(4_000) }];
    assert_eq!(floor.order(Order { agreed, ..purchase(100, 10_000) }).unwrap().tokens, Units(40));
}

#[test]
fn a_pause_of_the_takers_node_hides_no_maker_and_its_swap_is_not_reported_as_failed() {
    let mut floor = Floor::new();
    floor.nodes[MAKER].delay = seconds(1.0);
    assert_eq!(floor.buy(seconds(2.5)), None);
    assert!(floor.has_signed());
    floor.nodes[MAKER].is_sending = true;
    floor.effects.clear();
    floor.now += seconds(20.0);
    floor.run(seconds(10.0));
    let traded = floor.results.pop().unwrap().unwrap();
    assert_eq!((traded.tokens, traded.undecided), (Units(100), Units(100)));
    assert!(traded.advice.warnings[0].contains("may still go through"));
    assert_eq!(floor.asks(), 1);
}

#[test]
fn orders_that_fail_together_hide_a_maker_no_longer_than_one_does() {
    let mut floor = Floor::new();
    floor.hosts.iter_mut().for_each(|host| host.1 = Habit::Silent);
    (0..10).for_each(|_| floor.rush(Side::Buy, 10, 1_000));
    floor.run(seconds(30.0));
    assert_eq!((floor.results.len(), floor.asks()), (10, 0));
    (0..2).for_each(|_| floor.mine());
    assert_eq!(floor.asks(), 1);
}

#[test]
fn an_order_that_sleeping_makers_have_used_up_says_whether_rows_are_left() {
    let mut floor = Floor::with_sleepers(&[]);
    let outcome = floor.order(purchase(100, 11_000));
    assert!(matches!(outcome, Err(OrderError::NoMatch(Some(_)))), "{outcome:?}");

    let mut floor = Floor::with_sleepers(&[10_500]);
    let refusal = floor.order(purchase(100, 11_000)).unwrap_err().to_string();
    assert!(refusal.contains("has left rows untried"), "{refusal}");
    assert_eq!(floor.order(purchase(100, 11_000)).unwrap().price, Units(10_500));
}

#[test]
fn an_order_that_gives_up_after_a_fill_says_that_it_left_rows_untried() {
    let mut floor = Floor::with_sleepers(&[5_000, 10_500]);
    let traded = floor.order(purchase(200, 22_000)).unwrap();
    assert_eq!(traded.price, Units(5_000));
    assert!(traded.skipped.last().unwrap().contains("ran out of time"), "{:?}", traded.skipped);
}

#[test]
fn a_low_fee_rate_passes_over_only_the_makers_that_want_more() {
    for (least_fee_rate, price) in [(None, 10_100), (Some(1.0), 10_000)] {
        let mut floor =
            Floor::with(1, Posting { least_fee_rate, ..Posting::new(ASK, Tokens(100), 600) });
        floor.nodes[MAKER].trader.list(&mut floor.world, 100, 10_100);
        floor.mine();
        floor.nodes.iter_mut().for_each(|node| node.trader.wallet.estimated([9; 32], 10_000));
        let traded = floor.order(Order { fee_rate: Some(1.0), ..purchase(100, 10_100) }).unwrap();
        assert_eq!(traded.price, Units(price));
        assert_eq!(
            traded.skipped.iter().any(|it| it.contains("at least 5")),
            least_fee_rate.is_none()
        );
    }
}

#[test]
fn no_other_order_can_take_the_key_of_one_that_is_at_work() {
    for is_filled in [true, false] {
        let mut floor = Floor::new();
        let to = floor.nodes[MAKER].trader.wallet.receive(false).coin_address;
        let pay = |floor: &mut Floor| {
            let payment =
                kestrel_wallet::Order { key: Some("key".into()), ..send(&to, 900).into() };
            floor.nodes[TAKER].trader.order(&mut floor.world, payment).err()
        };
        floor.nodes[MAKER].delay = seconds(if is_filled { 1.0 } else { 100.0 });
        assert_eq!(floor.buy(seconds(0.5)), None);
        assert_eq!(pay(&mut floor), Some(Error::KeyReused));
        floor.run(seconds(30.0));
        assert_eq!(pay(&mut floor), is_filled.then_some(Error::KeyReused));
    }
}

#[test]
fn one_provider_that_misses_the_rival_costs_a_beaten_taker_nothing() {
    let terms = Terms { side: Side::Sell, tokens: Tokens(100), price: 10_000 };
    let mut floor = Floor::with(2, Posting::new(terms, Tokens(100), 600));
    floor.nodes[TAKER].providers = vec![Habit::Garbling, Habit::Honest, Habit::Honest];
    beat_to_the_quote(&mut floor);
    floor.mine();
    assert_eq!(floor.outcome(), (1, 0));
}

/// The second taker buys 100 tokens while the first one's signed swap is on its way.
fn beat_to_the_quote(floor: &mut Floor) {
    floor.nodes[TAKER].delay = seconds(2.0);
    floor.buy(Duration::ZERO);
    while !floor.has_signed() {
        assert!(floor.results.is_empty(), "{:?}", floor.results);
        floor.run(seconds(0.1));
    }
    floor.run(seconds(1.0));
    floor.nodes[TAKER].delay = Duration::ZERO;
    floor.nodes[TAKER + 1].trading.order(Side::Buy, purchase(100, 10_000), None);
    floor.run(seconds(20.0));
}

#[test]
fn the_books_cursor_changes_exactly_when_the_rows_do() {
    let mut floor = Floor::new();
    let cursor = |floor: &Floor, after| {
        let (gossip, now) = (&floor.nodes[TAKER].gossip, floor.now + seconds(after));
        kestrel_market::api::Book::read(gossip, &floor.world.shown(), 0..50, now).cursor
    };
    let first = cursor(&floor, 0.0);
    assert_eq!(cursor(&floor, 599.0), first);
    assert_ne!(cursor(&floor, 600.0), first);
    floor.reprice(101);
    floor.run(Duration::ZERO);
    assert_ne!(cursor(&floor, 0.0), first);
}

#[test]
fn providers_list_an_offer_whose_seller_has_left_unless_it_was_cancelled() {
    for is_cancelled in [false, true] {
        let mut floor = Floor::new();
        let sent = floor.world.sent.len();
        let item = floor.nodes[MAKER].trader.place(&mut floor.world, sell(100, 9_000));
        floor.turn(MAKER);
        // The offer gets there before its opening does.
        floor.run(seconds(0.1));
        let opening = floor.world.sent[sent].clone();
        floor.provider.note_accepted(&serialize(&opening));
        floor.run(seconds(1.0));
        if is_cancelled {
            let cancellation =
                floor.nodes[MAKER].trader.copied(&floor.world).cancellation(&floor.world, item.id);
            floor.provider.note_accepted(&serialize(&cancellation));
        }
        floor.provider.advance(&floor.world.shown(), floor.now);
        assert_eq!(floor.provider.book().listings(), 0);
        floor.world.mine(1);
        floor.provider.advance(&floor.world.shown(), floor.now);
        assert_eq!(floor.provider.book().listings(), usize::from(!is_cancelled));
    }
}

#[test]
fn a_quote_is_listed_once_the_search_has_caught_up_after_an_absence() {
    let mut floor = Floor::new();
    floor.world.mine(200);
    floor.nodes[TAKER].trader.sync(&mut floor.world);
    floor.turn(TAKER);
    floor.nodes[MAKER].trader.observe(&floor.world, &floor.world.shown());
    floor.nodes[MAKER].trader.wallet.follow(&floor.world.shown());
    floor.turn(MAKER);
    floor.run(seconds(5.0));
    assert_eq!(floor.asks(), 0);
    floor.nodes[MAKER].trader.sync(&mut floor.world);
    floor.run(seconds(2.0));
    assert_eq!(floor.asks(), 1);
}

#[test]
fn a_quote_that_the_book_has_no_room_for_reads_paused() {
    let mut floor = Floor::new();
    let paused = |floor: &Floor| floor.nodes[MAKER].trader.items()[0].paused.clone();
    assert_eq!(paused(&floor), None);
    floor.nodes[MAKER].gossip = Gossip::new(Book::new(floor.world.network, 0), true);
    floor.turn(MAKER);
    assert!(paused(&floor).unwrap().contains("the book is full"));
}

#[test]
fn an_offer_that_the_book_has_no_room_for_reads_paused() {
    let mut floor = Floor::new();
    floor.nodes[MAKER].gossip = Gossip::new(Book::new(floor.world.network, 0), true);
    floor.nodes[MAKER].trader.list(&mut floor.world, 100, 9_000);
    floor.mine();
    let offer = floor.nodes[MAKER].trader.items().remove(0);
    assert!(offer.paused.unwrap().contains("the book is full"));
    floor.nodes[MAKER].gossip = Gossip::new(Book::new(floor.world.network, 100), true);
    floor.mine();
    assert_eq!(floor.nodes[MAKER].trader.items()[0].paused, None);
}

#[test]
fn a_listing_that_only_others_books_have_no_room_for_reads_paused() {
    let mut floor = Floor::new();
    floor.nodes[MAKER].gossip = Gossip::new(Book::new(floor.world.network, 100), false);
    floor.nodes[MAKER].trader.list(&mut floor.world, 100, 9_000);
    floor.mine();
    floor.reprice(101);
    floor.run(Duration::ZERO);
    // One carrier of three is a liar's word.
    for (full, is_paused) in [(1, false), (2, true), (0, false)] {
        let mut swarm = Swarm::new(3, 1, 0);
        for (index, node) in swarm.nodes[..3].iter_mut().enumerate() {
            let slots = if index < full { 0 } else { 100 };
            node.gossip = Gossip::new(Book::new(floor.world.network, slots), true);
        }
        std::mem::swap(&mut swarm.nodes[3].gossip, &mut floor.nodes[MAKER].gossip);
        (0..3).for_each(|carrier| swarm.connect(3, carrier));
        swarm.run(&floor.world.shown(), 1.0);
        std::mem::swap(&mut swarm.nodes[3].gossip, &mut floor.nodes[MAKER].gossip);
        floor.turn(MAKER);
        let items =
            floor.nodes[MAKER].trader.items().into_iter().filter(|it| it.kind == Kind::Sell);
        let paused = items.map(|it| it.paused.is_some_and(|why| why.contains("book is full")));
        assert_eq!(Vec::from_iter(paused), [is_paused; 2]);
    }
}

#[test]
fn a_slow_taker_pays_nothing_if_the_quote_goes_to_another_from_other_coins() {
    let terms = Terms { side: Side::Sell, tokens: Tokens(100), price: 10_000 };
    let mut floor = Floor::with(2, Posting::new(terms, Tokens(100), 600));
    floor.nodes[TAKER].delay = seconds(2.0);
    floor.buy(Duration::ZERO);
    while !floor.has_signed() {
        floor.run(seconds(0.1));
    }
    let pocket = floor.nodes[MAKER].trader.wallet.receive(false).token_script;
    floor.world.pay(&pocket, 546, 100);
    floor.mine();
    floor.run(seconds(1.0));
    floor.nodes[TAKER + 1].trading.order(Side::Buy, purchase(100, 10_000), None);
    floor.run(seconds(30.0));
    floor.mine();
    assert_eq!(floor.outcome(), (1, 0));
}

#[test]
#[should_panic(expected = "open bug N25")]
fn one_lying_provider_gets_no_signature_for_a_coin_that_does_not_exist() {
    let mut floor = Floor::with(2, Posting::new(ASK, Tokens(300), 600));
    floor.add_liar(|_| {});
    let (cheat, world) = (Cheat::new(&floor.nodes[TAKER + 1].trader), &mut floor.world);
    cheat.spend_plainly(world, cheat.tokens(world), cheat.coin(world));
    floor.nodes[TAKER].providers = vec![Habit::Garbling, Habit::Honest, Habit::Honest];
    let _ = floor.order(purchase(100, 10_000));
    assert!(!floor.has_signed(), "open bug N25");
}

#[test]
fn a_maker_with_no_dialable_peer_can_be_traded_with() {
    let mut floor = Floor::new();
    (floor.dials_on_request, floor.nodes[MAKER].dialled) = (true, 0);
    floor.nodes[MAKER].trading = Trading::new([99; 32]);
    floor.turn(MAKER);
    floor.run(seconds(5.0));
    assert!(floor.order(purchase(100, 10_000)).is_ok());
}

#[test]
fn a_maker_asks_its_node_for_a_dialable_peer_for_as_long_as_it_has_quotes() {
    let mut floor = Floor::new();
    let asks_again = |floor: &mut Floor| {
        let before = floor.hosts_wanted;
        floor.run(seconds(60.0));
        floor.mine();
        floor.hosts_wanted > before
    };
    assert!(asks_again(&mut floor));
    floor.nodes[MAKER].trader.wallet.withdraw_all();
    assert!(!asks_again(&mut floor));
}

#[test]
#[should_panic(expected = "open bug N32")]
fn a_maker_with_one_output_serves_every_slow_taker() {
    let posting = Posting { fee_budget: Some(Units(0)), ..Posting::new(ASK, Tokens(10), 600) };
    let mut floor = Floor::with(6, posting);
    floor.nodes[TAKER..].iter_mut().for_each(|node| node.delay = seconds(1.4));
    floor.rush(Side::Buy, 10, 1_000);
    floor.run(seconds(90.0));
    floor.mine();
    assert_eq!(floor.outcome(), (6, 0), "open bug N32");
}

#[test]
fn after_a_restart_a_maker_replaces_or_empties_its_old_listing() {
    for withdraws in [false, true] {
        let mut floor = Floor::new();
        let pocket = floor.nodes[MAKER].trader.wallet.receive(false).token_script;
        floor.world.pay(&pocket, 546, 5_000);
        floor.mine();
        let maker = &mut floor.nodes[MAKER];
        maker.trader.restart(&floor.world);
        maker.trader.sync(&mut floor.world);
        withdraws.then(|| maker.trader.wallet.withdraw_all());
        (maker.trading, maker.gossip) =
            (Trading::new([99; 32]), Gossip::new(Book::new(floor.world.network, 100), true));
        floor.now += seconds(1.0);
        floor.turn(MAKER);
        floor.run(seconds(1.0));
        assert_eq!(floor.asks(), usize::from(!withdraws));
    }
}

#[test]
fn a_swap_that_is_refused_after_a_fork_has_time_for_its_turn_before_it_is_cancelled() {
    let mut floor = Floor::new();
    floor.order(purchase(100, 10_000)).unwrap();
    floor.mine();
    floor.world.reorganise(1, Vec::new());
    let mut waited = 0;
    while floor.nodes[TAKER].trader.items()[0].state != State::Cancelling {
        assert!(waited <= REFILL_BLOCKS + STALLED_BLOCKS);
        let taker = &mut floor.nodes[TAKER];
        taker.trader.sync(&mut floor.world);
        let swap = taker.trader.items()[0].txid.unwrap();
        taker.trader.wallet.submitted(swap, Some("too-long-mempool-chain"));
        floor.turn(TAKER);
        floor.run(STALLED_TIME);
        floor.world.mine_only(Vec::new());
        waited += 1;
    }
    assert!(waited > REFILL_BLOCKS, "it was cancelled after {waited} blocks");
}

#[test]
fn a_maker_that_renews_its_sheet_and_never_trades_is_hidden_in_the_end() {
    for refusal in [Some(Refusal::Gone), Some(Refusal::Wait), None] {
        let mut floor = Floor::with(2, Posting::new(ASK, Tokens(100), 86_400));
        let mut order = || {
            floor.add_liar(|share| share.least_fee_rate = 900_000);
            if let Some(refusal) = refusal {
                floor.liar.as_mut().unwrap().1 = Reply::Refused(refusal);
            }
            let preview = floor.order(Order { dry_run: true, ..purchase(100, 10_000) }).unwrap();
            floor.order(Order { agreed: preview.agreed, ..purchase(100, 10_000) }).is_ok()
        };
        assert_eq!((0..20).position(|_| order()), Some(6), "{refusal:?}");
    }
}

#[test]
fn a_quote_that_no_relay_can_bring_takers_to_reads_paused() {
    let mut floor = Floor::new();
    for dialled in [0, HOSTS] {
        floor.nodes[MAKER].dialled = dialled;
        floor.turn(MAKER);
        floor.run(seconds(5.0));
        assert_eq!(floor.nodes[MAKER].trader.items()[0].paused.is_some(), dialled == 0);
    }
}

#[test]
fn providers_list_no_offer_whose_opening_was_replaced_even_if_that_is_mined_after_all() {
    let mut floor = Floor::new();
    let item = floor.nodes[MAKER].trader.place(&mut floor.world, sell(100, 9_000));
    let opening = floor.world.sent.last().unwrap().clone();
    floor.provider.note_accepted(&serialize(&opening));
    assert!(floor.provider.expect(offer_of(&item), &floor.world.shown(), floor.now));
    floor.nodes[MAKER].trader.place(&mut floor.world, Action::Bump(item.id));
    floor.provider.note_accepted(&serialize(floor.world.sent.last().unwrap()));
    floor.world.mine_only(vec![opening]);
    floor.provider.advance(&floor.world.shown(), floor.now);
    assert_eq!(floor.provider.book().listings(), 0);
}

#[test]
fn a_maker_whose_best_quote_has_just_gone_is_still_in_the_next_preview() {
    let mut floor = Floor::new();
    let dearer = Posting::new(Terms { price: 33_000, ..ASK }, Tokens(100), 600);
    floor.nodes[MAKER].trader.wallet.quote(&floor.world.shown(), 0, &dearer).unwrap();
    floor.turn(MAKER);
    let preview = Order { dry_run: true, ..purchase(100, 20_000) };
    let agreed = floor.order(preview.clone()).unwrap().agreed;
    floor.is_gossiping = false;
    floor.reprice(120);
    assert!(floor.order(Order { agreed, ..purchase(100, 10_000) }).is_err());
    let rows = floor.nodes[TAKER].gossip.book().sorted_rows(Side::Sell, floor.now);
    let prices: Vec<_> = rows.iter().map(|row| row.rate.part(Tokens(1)).price).collect();
    assert_eq!(prices, [110, 120]);
    let agreed = floor.order(preview).unwrap().agreed;
    assert_eq!(
        floor.order(Order { agreed, ..purchase(100, 11_000) }).unwrap().price,
        Units(11_000)
    );
}

#[test]
fn a_fee_that_full_nodes_would_refuse_is_refused_by_the_preview_and_hides_no_seller() {
    let mut floor = Floor::new();
    floor.nodes[MAKER].trader.list(&mut floor.world, 100, 9_000);
    let pocket = floor.nodes[TAKER].trader.wallet.receive(false).coin_script;
    floor.world.pay(&pocket, 100_000_000, 0);
    floor.mine();
    let mut place = |action| {
        let order = kestrel_wallet::Order { fee_rate: Some(1.0), ..action };
        floor.nodes[TAKER].trader.place(&mut floor.world, order)
    };
    place(Action::Merge { asset: Holding::Coin, outputs: Vec::new() }.into());
    place(Action::Split { asset: Holding::Coin, output: None, parts: 100 }.into());
    for dry_run in [true, false] {
        let refusal =
            floor.order(Order { dry_run, fee_rate: Some(4_000.0), ..purchase(100, 10_000) });
        assert!(matches!(refusal, Err(OrderError::Wallet(Error::BadAmount(_)))), "{refusal:?}");
        assert_eq!(floor.asks(), 2);
    }
}

#[test]
fn a_taker_that_lacks_the_block_with_the_makers_tokens_waits_for_it() {
    let mut floor = Floor::new();
    floor.nodes[TAKER].stays_at = Some(floor.world.shown().block().height);
    let pocket = floor.nodes[MAKER].trader.wallet.receive(false).token_script;
    floor.world.pay(&pocket, 546, 500);
    floor.world.mine(1);
    floor.nodes[MAKER].trader.sync(&mut floor.world);
    floor.is_gossiping = false;
    assert_eq!(floor.buy(seconds(1.0)), None);
    floor.nodes[TAKER].stays_at = None;
    floor.nodes[TAKER].trader.sync(&mut floor.world);
    floor.turn(TAKER);
    floor.run(seconds(1.0));
    assert_eq!(state_of(&floor.results.pop().unwrap().unwrap()), State::Pending);
}

#[test]
fn a_restored_wallet_knows_its_bid_on_any_of_its_coins() {
    let mut floor = Floor::new();
    let world = &mut floor.world;
    let mut bidder = Trader::new(world, 7);
    world.pay(&bidder.wallet.receive(false).coin_script, 1_000_000, 0);
    world.mine(1);
    bidder.sync(world);
    let bid = Posting::new(Terms { side: Side::Buy, ..ASK }, Tokens(100), 600);
    bidder.wallet.quote(&world.shown(), 0, &bid).unwrap();
    let stall = Stall { quotes: bidder.wallet.open_quotes(0), ..Stall::default() };
    let (stake, shown) = (bidder.wallet.stake(None).unwrap(), world.shown());
    let sheet = Sheet::sign(&bidder.wallet, stake, stall, shown.block().height, 1).unwrap();
    let gossip = &mut floor.nodes[TAKER].gossip;
    give(gossip, vec![Listing::Sheet(sheet.into())], &shown, floor.now);
    let mut copy = bidder.restored_unsynced(world, 0);
    kestrel_market::find_own(&mut copy.wallet, &shown, gossip.book_mut());
    let own = |side| Vec::from_iter(gossip.book().rows(side, floor.now).iter().map(|it| it.is_own));
    assert_eq!((own(Side::Buy), own(Side::Sell)), (vec![true], vec![false]));
}

#[test]
fn a_taker_with_another_roster_reaches_a_maker_through_its_provider() {
    let mut floor = Floor::new();
    floor.hosts_are_providers = true;
    floor.hosts[..2].iter_mut().for_each(|host| host.1 = Habit::Silent);
    floor.nodes[MAKER].providers = vec![Habit::Honest; 3];
    floor.nodes[MAKER].trading = Trading::new([99; 32]);
    (floor.nodes[TAKER].first_key, floor.nodes[TAKER].providers) = (1, vec![Habit::Honest; 2]);
    floor.turn(MAKER);
    floor.run(seconds(5.0));
    assert_eq!(state_of(&floor.order(purchase(100, 10_000)).unwrap()), State::Pending);
}

#[test]
fn a_maker_begins_no_swap_that_its_timed_lock_would_cut_short() {
    let mut floor = Floor::new();
    floor.use_lockable_maker();
    assert_eq!(floor.asks(), 1);
    floor.nodes[MAKER].locks_at = Some(seconds(2.5));
    floor.nodes[TAKER].delay = seconds(1.0);
    floor.buy(seconds(2.5));
    floor.nodes[MAKER].trader.wallet.lock();
    floor.run(seconds(30.0));
    floor.mine();
    assert_eq!(floor.outcome(), (0, 0));
}

#[test]
#[should_panic(expected = "open bug K14")]
fn a_taker_pays_nothing_if_its_signed_swap_comes_after_the_quote_has_ended() {
    let mut floor = Floor::new();
    floor.nodes[TAKER].delay = seconds(1.0);
    floor.buy(Duration::ZERO);
    while !floor.has_signed() {
        floor.run(seconds(0.1));
    }
    floor.nodes[MAKER].trader.wallet.withdraw_all();
    let held = std::mem::take(&mut floor.effects).into_iter();
    floor.effects = held.map(|((at, number), it)| ((at + FIRM_FOR, number), it)).collect();
    floor.nodes[TAKER].delay = FIRM_FOR;
    floor.run(seconds(60.0));
    floor.mine();
    assert_eq!(floor.outcome().1, 0, "open bug K14");
}

#[test]
fn a_prompt_taker_pays_nothing_if_the_makers_providers_give_no_verdict() {
    let mut floor = Floor::new();
    floor.nodes[MAKER].providers = vec![Habit::Silent];
    floor.buy(seconds(60.0));
    floor.mine();
    assert_eq!(floor.outcome().1, 0);
}

#[test]
fn a_maker_trades_as_soon_as_one_of_its_providers_is_back() {
    let mut floor = Floor::new();
    floor.nodes[MAKER].providers = vec![Habit::Silent; 3];
    assert_eq!(floor.buy(seconds(5.0)), None);
    assert!(!floor.has_signed());
    floor.nodes[MAKER].providers[2] = Habit::Honest;
    floor.run(seconds(2.0));
    assert_eq!(state_of(&floor.results.pop().unwrap().unwrap()), State::Pending);
}

#[test]
fn a_stopping_maker_completes_the_swap_under_way_and_begins_no_other() {
    let mut floor = Floor::with(2, Posting::new(ASK, Tokens(100), 600));
    floor.nodes[TAKER].delay = seconds(1.0);
    assert_eq!(floor.buy(seconds(2.5)), None);
    floor.nodes[MAKER].trading.close(1);
    floor.nodes[TAKER + 1].trading.order(Side::Buy, purchase(100, 10_000), None);
    floor.run(seconds(30.0));
    floor.mine();
    // The swap is signed at 4 s, and has 2 s to go out.
    assert_eq!((floor.outcome(), floor.drained), ((1, 0), vec![seconds(6.0)]));

    let mut floor = Floor::new();
    floor.nodes[MAKER].trading.close(1);
    floor.run(Duration::ZERO);
    assert_eq!(floor.drained, [Duration::ZERO]);
}

/// `journal/bugs/N25.md` has the argument that rests on this.
#[test]
fn a_maker_with_real_coins_costs_a_taker_as_much_as_one_with_a_lying_provider() {
    let [honest, lying] = [Habit::Honest, Habit::Garbling].map(|habit| {
        let mut floor = Floor::with(2, Posting::new(ASK, Tokens(300), 600));
        floor.add_liar(|_| {});
        if habit == Habit::Garbling {
            let (cheat, world) = (Cheat::new(&floor.nodes[TAKER + 1].trader), &mut floor.world);
            cheat.spend_plainly(world, cheat.tokens(world), cheat.coin(world));
        }
        floor.nodes[TAKER].providers = vec![habit];
        floor.order(purchase(100, 10_000)).unwrap();
        floor.mine();
        let swap = floor.nodes[TAKER].trader.items().remove(0);
        (swap.state, swap.fee)
    });
    assert_eq!((honest.0, honest), (State::Cancelled, lying));
}

#[test]
fn a_lost_cancellation_is_made_again_as_soon_as_a_rescan_ends() {
    let mut floor = Floor::new();
    let (world, seller) = (&mut floor.world, &mut floor.nodes[TAKER].trader);
    let (id, offer) = seller.list(world, 100, 9_000);
    seller.place(world, kestrel_wallet::Action::Cancel(id));
    world.mine(1);
    *seller = seller.restored(world, 0);
    world.reorganise(1, Vec::new());
    world.base.forget_pending();
    seller.sync(world);
    seller.wallet.rescan(0);
    floor.turn(TAKER);
    for is_searched in [false, true] {
        floor.run(seconds(2.0));
        assert_eq!(floor.world.base.utxo(&offer.outpoint, true).is_none(), is_searched);
        floor.nodes[TAKER].trader.sync(&mut floor.world);
    }
}

#[test]
fn an_order_waits_for_the_sheet_of_a_maker_whose_stake_the_last_block_has_spent() {
    // The last maker has gone, and is waited for only just after the block.
    for (delay, pause, wait, price) in
        [(0.3, 0.0, 2.5, 10_000), (60.0, 0.0, 3.0, 11_000), (60.0, 3.0, 0.0, 11_000)]
    {
        let mut floor = Floor::with(
            2,
            Posting { fee_budget: Some(Units(0)), ..Posting::new(ASK, Tokens(10), 600) },
        );
        floor.nodes[TAKER + 1].trader.list(&mut floor.world, 100, 11_000);
        floor.mine();
        floor.order(purchase(100, 10_000)).unwrap();
        floor.nodes[MAKER].delay = seconds(delay);
        floor.mine();
        floor.run(seconds(pause));
        assert_eq!(floor.asks(), 1);
        floor.nodes[TAKER].trading.order(Side::Buy, purchase(100, 11_000), None);
        floor.run(seconds(wait));
        assert_eq!(floor.results.pop().unwrap().unwrap().price, Units(price));
    }
}

#[test]
#[should_panic(expected = "open bug first-order-after-block-misses-quote")]
fn a_first_order_just_after_a_block_finds_a_quote_whose_stake_that_has_spent() {
    let mut floor = Floor::new();
    floor.order(purchase(100, 10_000)).unwrap();
    floor.nodes[MAKER].delay = seconds(0.3);
    floor.mine();
    floor.nodes[TAKER].gossip = Gossip::new(Book::new(floor.world.network, 100), true);
    give(&mut floor.nodes[TAKER].gossip, Vec::new(), &floor.world.shown(), floor.now);
    let missed = matches!(floor.order(purchase(100, 10_000)), Err(OrderError::NoMatch(None)));
    assert!(!missed, "open bug first-order-after-block-misses-quote");
}
