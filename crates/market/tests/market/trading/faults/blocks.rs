//! Trading while blocks come and go.

use kestrel_market::limits::REFILL_BLOCKS;
use kestrel_market::{Output, Role, Sheet, Stall};
use kestrel_wallet::{Ledger, Quote};

use super::*;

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
        assert_eq!(floor.results.pop().unwrap().unwrap().price.unwrap(), Units(price));
    }
}

/// The ways in which a node that was not following the book hears of it.
#[derive(Clone, Copy, Debug)]
enum FirstLook {
    BestRows,
    Shortlist,
    Comparison,
}

impl Floor {
    /// Mines a swap from the maker's stake. The maker's next sheet comes after `delay`.
    fn spend_stake(&mut self, delay: f64) {
        self.order(purchase(100, 10_000)).unwrap();
        self.nodes[MAKER].delay = seconds(delay);
        self.mine();
    }

    /// The same, with a taker whose book is then empty.
    fn with_spent_stake(delay: f64) -> Self {
        let mut floor = Floor::new();
        floor.spend_stake(delay);
        floor.nodes[TAKER].gossip = Gossip::new(Book::new(floor.world.network, 100), Role::Carrier);
        floor.nodes[TAKER].gossip.set_peers(&[(PeerId(1), Role::Carrier)].into());
        floor
    }

    fn fetch_book(&mut self, way: FirstLook) {
        self.nodes[TAKER].gossip.look(&self.world.shown(), self.now);
        self.pass_notes(way);
    }

    /// Passes the notes of one way between the taker and the carrier of the makers' sheets.
    fn pass_notes(&mut self, way: FirstLook) {
        let (shown, now) = (self.world.shown(), self.now);
        let (taker, carrier) = (&mut self.nodes[TAKER].gossip, &mut self.sheets);
        carrier.set_peers(&[(PeerId(2), Role::Leaf)].into());
        carrier.advance(&shown, now);
        for _ in 0..3 {
            taker.advance(&shown, now);
            while let Some(Output::Tell(_, note)) = taker.poll() {
                match (way, &note) {
                    (FirstLook::BestRows, Note::GetBest)
                    | (FirstLook::Comparison, Note::Compare { .. } | Note::Want(_)) => {
                        carrier.receive(PeerId(2), note, &shown, now)
                    }
                    _ => {}
                }
            }
            while let Some(Output::Tell(_, note)) = carrier.poll() {
                taker.receive(PeerId(1), note, &shown, now);
            }
        }
        self.gives_shortlists = matches!(way, FirstLook::Shortlist);
    }
}

#[test]
fn a_first_order_just_after_a_block_finds_a_quote_whose_stake_that_has_spent() {
    for way in [FirstLook::BestRows, FirstLook::Shortlist, FirstLook::Comparison] {
        let mut floor = Floor::with_spent_stake(0.3);
        floor.fetch_book(way);
        assert_eq!(floor.asks(), 0);
        let price = floor.order(purchase(100, 10_000)).map(|traded| traded.price.unwrap());
        assert_eq!(price, Ok(Units(10_000)), "{way:?}");
    }
}

#[test]
fn a_first_order_waits_only_a_moment_and_only_for_a_sheet_that_it_could_use() {
    for (pause, limit, wait) in [(0.0, 10_000, 3.0), (3.0, 10_000, 0.0), (0.0, 9_999, 0.0)] {
        let mut floor = Floor::with_spent_stake(60.0);
        floor.sheets.follow(&floor.world.shown(), floor.now);
        floor.run(seconds(pause));
        floor.fetch_book(FirstLook::BestRows);
        floor.nodes[TAKER].trading.order(Side::Buy, purchase(100, limit), None);
        floor.run(seconds(wait));
        assert_eq!(floor.results.pop(), Some(Err(OrderError::NoMatch(None))), "{pause} {limit}");
    }
}

#[test]
fn made_up_sheets_hold_an_order_once_and_never_enter_the_book() {
    let mut floor = Floor::with_spent_stake(60.0);
    let ask = Quote {
        id: 1,
        rate: ASK,
        least: Tokens(1),
        most: ASK.tokens,
        seconds: 600,
        least_fee_rate: None,
    };
    let stall = Stall { quotes: vec![ask], ..Stall::default() };
    let (wallet, height) = (&floor.nodes[MAKER].trader.wallet, floor.world.shown().block().height);
    let mut sheet = Sheet::sign(wallet, wallet.stake(None).unwrap(), stall, height, 1).unwrap();
    floor.nodes[TAKER].gossip.look(&floor.world.shown(), floor.now);
    floor.nodes[TAKER].trading.order(Side::Buy, purchase(100, 10_000), None);
    for second in 0..3 {
        let mut listings = Vec::new();
        for rate in [ASK, Terms { tokens: Tokens(0), ..ASK }] {
            (sheet.voucher.outpoint.vout, sheet.stall.quotes[0].rate) = (1_000 + second, rate);
            listings.push(Listing::Sheet(sheet.clone().into()));
        }
        give(&mut floor.nodes[TAKER].gossip, listings, &floor.world.shown(), floor.now);
        assert_eq!((floor.asks(), floor.results.len()), (0, 0));
        floor.run(seconds(1.0));
    }
    assert_eq!(floor.results.pop(), Some(Err(OrderError::NoMatch(None))));
}

#[test]
fn a_node_that_wakes_with_an_older_sheet_on_the_spent_stake_waits_for_the_newer_price() {
    let mut floor = Floor::new();
    let book = floor.sheets.book();
    let stake = book.sorted_rows(Side::Sell, floor.now)[0].id.outpoint;
    let Some(Listing::Sheet(old)) = book.at(&stake).cloned() else { unreachable!() };
    let mut stall = old.stall.clone();
    stall.quotes[0].rate.price *= 2;
    let (wallet, height) = (&floor.nodes[MAKER].trader.wallet, floor.world.shown().block().height);
    let dearer = Sheet::sign(wallet, wallet.stake(None).unwrap(), stall, height, old.serial - 1);
    let mut sleeper = Gossip::new(Book::new(floor.world.network, 100), Role::Carrier);
    sleeper.set_peers(&[(PeerId(1), Role::Carrier)].into());
    let listings = vec![Listing::Sheet(dearer.unwrap().into())];
    give(&mut sleeper, listings, &floor.world.shown(), floor.now);
    assert!(sleeper.book().at(&stake).is_some());

    floor.spend_stake(0.3);
    sleeper.set_wakes(1);
    floor.nodes[TAKER].gossip = sleeper;
    floor.fetch_book(FirstLook::BestRows);
    assert_eq!(floor.asks(), 0);
    assert_eq!(
        floor.order(purchase(100, 10_000)).map(|traded| traded.price.unwrap()),
        Ok(Units(10_000))
    );
}

#[test]
fn a_relay_that_read_the_best_rows_before_the_first_look_waits_for_a_sheet_among_them() {
    let mut floor = Floor::with_spent_stake(0.3);
    floor.nodes[TAKER].gossip.prefetch(floor.now);
    floor.pass_notes(FirstLook::BestRows);
    floor.nodes[TAKER].gossip.look(&floor.world.shown(), floor.now);
    assert_eq!(floor.asks(), 0);
    assert_eq!(
        floor.order(purchase(100, 10_000)).map(|traded| traded.price.unwrap()),
        Ok(Units(10_000))
    );
}

#[test]
fn an_order_waits_for_a_node_that_has_fallen_behind_since_it_began_but_not_for_ever() {
    for (is_standing, behind_for) in [(false, 1.0), (false, 6.0), (true, 2.0), (true, 20.0)] {
        let mut floor = Floor::new();
        if is_standing {
            floor.nodes[MAKER].trader.list(&mut floor.world, 100, 9_000);
            floor.mine();
            floor.run(seconds(5.0));
        }
        floor.nodes[TAKER].delay = seconds(0.1);
        assert_eq!(floor.buy(Duration::ZERO), None);
        floor.nodes[TAKER].is_synced = false;
        floor.run(seconds(behind_for));
        floor.nodes[TAKER].is_synced = true;
        floor.turn(TAKER);
        floor.run(seconds(1.0));
        let price = Some(Units(if is_standing { 9_000 } else { 10_000 }));
        let expected = if behind_for < 15.0 { Ok(price) } else { Err(Error::Unsynced.into()) };
        assert_eq!(floor.results.pop().unwrap().map(|traded| traded.price), expected);
    }
}

#[test]
fn a_provider_that_only_seemed_behind_is_asked_again_and_one_that_is_behind_gets_no_say() {
    for catches_up in [true, false] {
        let mut floor = Floor::new();
        let all = std::mem::take(&mut floor.nodes[TAKER].current);
        assert_eq!(floor.buy(seconds(0.5)), None);
        if catches_up {
            floor.nodes[TAKER].current = all;
        }
        floor.turn(TAKER);
        floor.run(seconds(if catches_up { 0.0 } else { 1.0 }));
        assert_eq!(floor.results.pop().unwrap().is_ok(), catches_up);
    }
}

impl Floor {
    /// The taker signs a swap of 100 tokens, and a fork of this depth comes before the maker hears of it.
    fn fork_under_swap(&mut self, side: Side, depth: u32) -> State {
        self.results.clear();
        self.nodes[TAKER].delay = seconds(0.5);
        self.nodes[TAKER].trading.order(side, purchase(100, 10_000), None);
        while self.nodes[TAKER].trader.items()[0].state != State::Signed {
            assert!(self.results.is_empty(), "{:?}", self.results);
            self.run(seconds(0.1));
        }
        self.world.reorganise(depth, Vec::new());
        self.settle();
        for _ in 0..3 {
            self.run(seconds(30.0));
            self.mine();
        }
        self.nodes[TAKER].trader.items()[0].state
    }
}

#[test]
fn a_fork_that_lengthens_the_chain_under_a_signed_swap_costs_its_taker_nothing() {
    let posting = Posting { fee_budget: Some(Units(0)), ..Posting::new(ASK, Tokens(1), 3_600) };
    let mut floor = Floor::with(2, posting);
    for _ in 0..2 {
        for _ in 0..13 {
            floor.nodes[TAKER + 1].trading.order(Side::Buy, purchase(6, 600), None);
            floor.run(seconds(1.0));
            floor.results.pop().unwrap().unwrap();
        }
        floor.mine();
    }
    assert_eq!(floor.fork_under_swap(Side::Buy, 2), State::Confirmed);
}

#[test]
fn a_fork_that_unmines_a_sellers_tokens_under_its_signed_swap_costs_it_nothing() {
    let bid = Terms { side: Side::Buy, ..ASK };
    let mut floor = Floor::with(1, Posting::new(bid, Tokens(100), 3_600));
    let split = Action::Split { asset: Holding::Tokens, output: None, parts: 2 };
    floor.nodes[TAKER].trader.place(&mut floor.world, split);
    floor.mine();
    assert_eq!(floor.fork_under_swap(Side::Sell, 1), State::Confirmed);
}
