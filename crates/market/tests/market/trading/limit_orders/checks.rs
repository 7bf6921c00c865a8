//! What a limit order does before it lists its rest, and what its preview and its reply say of that.

use kestrel_market::{BestRows, Book, Gossip, Role};

use super::*;
use crate::trader::send;

/// Each side with each form of rest.
const KINDS: [(Side, RowKind); 3] =
    [(Side::Buy, RowKind::Live), (Side::Sell, RowKind::Live), (Side::Sell, RowKind::Standing)];

fn resting_as(kind: RowKind, order: Order) -> Order {
    Order { rest: Some(Rest { kind: Some(kind), ..Rest::default() }), ..order }
}

/// The maker quotes 100 tokens at 1,000 each, and the order for 200 has a limit far beyond that.
fn crossing(side: Side, kind: RowKind, least_fee_rate: Option<f64>) -> (Floor, Order) {
    let terms = Terms { side: side.opposite(), tokens: Tokens(100), price: 100_000 };
    let posting = Posting::new(terms, Tokens(10), 86_400);
    let floor = Floor::with(2, Posting { fee_budget: Some(Units(0)), least_fee_rate, ..posting });
    (floor, resting_as(kind, limit_order(200, if side == Side::Buy { 300_000 } else { 100_000 })))
}

impl Floor {
    #[track_caller]
    fn assert_refuses(&mut self, side: Side, order: &Order, code: &str) {
        for dry_run in [true, false, true, false] {
            match self.place_order(TAKER, side, Order { dry_run, ..order.clone() }) {
                Err(OrderError::Wallet(error)) if error.code() == code => {}
                other => panic!("{side:?} {order:?}: {other:?}"),
            }
        }
        assert!(self.nodes[TAKER].trader.items().iter().all(|item| item.kind == Kind::Receive));
    }
}

#[test]
fn no_rest_is_listed_while_no_provider_answers() {
    for (side, kind) in KINDS {
        let mut floor = floor_with_bid();
        floor.nodes[TAKER].providers = vec![Habit::Silent];
        floor.assert_refuses(side, &resting_as(kind, limit_order(100, 200_000)), "unsynced");
    }
}

#[test]
fn no_rest_is_listed_across_a_maker_that_has_missed_a_call() {
    for (side, kind) in KINDS {
        let (mut floor, order) = crossing(side, kind, None);
        floor.hosts.iter_mut().for_each(|host| host.1 = Habit::Silent);
        floor.assert_refuses(side, &order, "crossed");
    }
}

#[test]
fn a_preview_refuses_a_rest_that_crosses_or_warns_of_it_if_that_is_allowed() {
    for (side, kind) in KINDS {
        let (mut floor, order) = crossing(side, kind, Some(50.0));
        floor.assert_refuses(side, &order, "crossed");
        let rest = order.rest.map(|rest| Rest { allow_crossing: true, ..rest });
        let preview = floor.place_order(TAKER, side, Order { rest, dry_run: true, ..order });
        assert!(preview.unwrap().advice.warnings[0].starts_with("Check the price"));
    }
}

#[test]
fn an_order_takes_what_a_quote_has_beyond_one_swap() {
    let mut floor = floor_with_bid();
    floor.nodes[MAKER].trader.wallet.withdraw_all();
    let to = floor.nodes[MAKER].trader.wallet.receive(false).token_script;
    (0..19).for_each(|_| _ = floor.world.pay(&to, 546, 1_000));
    floor.mine();
    let ask = Terms { side: Side::Sell, tokens: Tokens(20_000), price: 200_000 };
    let posting = Posting { fee_budget: Some(Units(0)), ..Posting::new(ask, Tokens(100), 600) };
    floor.nodes[MAKER].trader.wallet.quote(&floor.world.shown(), 0, &posting).unwrap();
    floor.settle();
    let traded = floor.place_order(TAKER, Side::Buy, limit_order(21_000, 420_000)).unwrap();
    assert_eq!((traded.fills.len(), traded.price), (2, Some(Units(200_000))));
    assert_eq!(floor.progress(), (State::Negotiating, [20_000, 1_000, 0]));
}

#[test]
fn a_quote_that_the_order_has_used_up_does_not_hold_back_its_rest() {
    for (side, kind) in KINDS {
        let (mut floor, order) = crossing(side, kind, None);
        assert_eq!(floor.rival_trades(side, 40, 40_000), 40);
        floor.mine();
        floor.is_gossiping = false;
        assert_eq!(floor.place_order(TAKER, side, order).unwrap().skipped, [""; 0]);
        assert_eq!(floor.progress(), (State::Negotiating, [60, 140, 0]));
    }
}

#[test]
fn an_order_with_more_than_eight_rows_does_what_its_preview_shows() {
    for allow_crossing in [false, true] {
        let (mut floor, _) = floor_with(&[(50, 4_000); 12]);
        let rest = Some(Rest { allow_crossing, ..Rest::default() });
        let order = Order { rest, ..limit_order(1_000, 95_000) };
        let preview = floor.place_order(TAKER, Side::Buy, Order { dry_run: true, ..order.clone() });
        let Traded { tokens, rest, max_fee, .. } = *preview.unwrap();
        assert_eq!((tokens.0, rest.unwrap().tokens.0), (600, 400));
        floor.place_order(TAKER, Side::Buy, Order { max_fee, ..order }).unwrap();
        assert_eq!(floor.progress(), (State::Negotiating, [600, 400, 0]));
    }
}

#[test]
fn a_reply_never_says_to_order_again_what_the_order_makes_up_for() {
    let (mut floor, offers) = floor_with(&[(100, 8_000)]);
    floor.outrun(limit_order(120, 11_400), None, &offers[0]);
    let traded = floor.deliver();
    assert_eq!(traded.undecided, Units(100));
    assert!(traded.advice.warning.unwrap().contains("do not order it again"));
}

#[test]
fn a_preview_weighs_the_fees_of_its_lots() {
    for (fee_rate, is_warned) in [(1.0, false), (200.0, true)] {
        let order = Order { fee_rate: Some(fee_rate), dry_run: true, ..limit_order(8, 40_000) };
        let preview = floor_with_bid().place_order(TAKER, Side::Sell, order).unwrap();
        assert_eq!(preview.fee_warning().is_some(), is_warned);
    }
}

#[test]
fn a_watch_only_wallet_previews_nothing_that_it_would_refuse() {
    for (side, kind) in KINDS {
        let (mut floor, order) = crossing(side, kind, None);
        floor.nodes[TAKER].trader = floor.nodes[TAKER].trader.watched(&mut floor.world);
        floor.nodes[TAKER].trader.wallet.declare_only_copy(&floor.world.shown()).unwrap();
        floor.assert_refuses(side, &order, "watch_only");
        floor.assert_refuses(side, &Order { rest: None, ..order }, "watch_only");
        let quote = Posting::new(Terms { side, tokens: Tokens(10), price: 9_000 }, Tokens(1), 600);
        let preview =
            floor.nodes[TAKER].trader.wallet.preview_quote(&floor.world.shown(), 0, &quote);
        assert_eq!(preview, Err(Error::WatchOnly));
    }
}

/// Also gives the swap that lost its race.
fn floor_with_failed_purchase() -> (Floor, bitcoin::Transaction) {
    let (mut floor, offers) = floor_with(&[(100, 8_000)]);
    let failed = Order { rest: None, ..limit_order(100, 8_000) };
    let preview = floor.place_order(TAKER, Side::Buy, Order { dry_run: true, ..failed.clone() });
    let key = preview.unwrap().key.map(|key| key.issued([1; 8], [2; 8]).to_string());
    floor.outrun(failed, key, &offers[0]);
    let lost = floor.unsent_swap();
    floor.deliver();
    floor.mine();
    (floor, lost)
}

#[test]
fn a_failed_purchase_and_the_limit_order_that_repeats_it_are_never_both_mined() {
    // It either takes the quote, or rests until the rival sells to it.
    for limit in [10_000, 9_000] {
        let (mut floor, lost) = floor_with_failed_purchase();
        floor.place_order(TAKER, Side::Buy, limit_order(100, limit)).unwrap();
        floor.rival_trades(Side::Sell, 100, limit);
        let mut items = floor.nodes[TAKER].trader.items().into_iter();
        let swap = items.find_map(|item| item.part_of.and(item.txid)).unwrap();
        let spent = floor.world.inputs(swap);
        assert!(lost.input.iter().any(|input| spent.contains(&input.previous_output)), "{limit}");
    }
}

#[test]
fn a_limit_order_ends_if_a_fork_mines_the_failed_purchase_that_it_repeats() {
    for limit in [10_000, 9_000] {
        let (mut floor, lost) = floor_with_failed_purchase();
        let placed = floor.place_order(TAKER, Side::Buy, limit_order(100, limit)).unwrap();
        floor.world.reorganise(1, vec![lost]);
        floor.settle();
        floor.run(seconds(20.0));
        floor.rival_trades(Side::Sell, 100, limit);
        assert_eq!(floor.tokens()[1], 1_100, "{limit}");
        assert_eq!(floor.nodes[TAKER].trader.state(placed.order.unwrap().id), State::Cancelled);
    }
}

impl Floor {
    fn post_ask(&mut self, node: usize, (tokens, each): (u64, u64), least: u64) -> u64 {
        let ask = Terms { side: Side::Sell, tokens: Tokens(tokens), price: tokens * each };
        let posting =
            Posting { fee_budget: Some(Units(0)), ..Posting::new(ask, Tokens(least), 600) };
        self.nodes[node].trader.wallet.quote(&self.world.shown(), 0, &posting).unwrap()
    }

    /// Takes the maker's first quote away, and gives the rival an offer at 1,350 for each of 90 tokens.
    fn with_dear_offer() -> Self {
        let mut floor = floor_with_bid();
        floor.nodes[MAKER].trader.wallet.withdraw_all();
        floor.nodes[RIVAL].trader.list(&mut floor.world, 90, 121_500);
        floor
    }

    fn change_ask(&mut self, id: u64, change: Requote) {
        self.nodes[MAKER].trader.wallet.requote(&self.world.shown(), 0, id, &change).unwrap();
    }
}

#[test]
fn an_order_that_has_used_up_a_quote_goes_on_with_its_makers_others() {
    let mut floor = Floor::with_dear_offer();
    floor.post_ask(MAKER, (500, 1_000), 100);
    floor.post_ask(MAKER, (400, 1_010), 1);
    floor.mine();
    assert_eq!(floor.rival_trades(Side::Buy, 300, 300_000), 300);
    floor.mine();
    let traded = floor.place_order(TAKER, Side::Buy, limit_order(290, 391_500)).unwrap();
    assert_eq!((traded.price, traded.skipped), (Some(Units(290_900)), vec![]));

    let mut floor = Floor::with_dear_offer();
    for nth in 0..8 {
        let (id, per) = (floor.post_ask(MAKER, (90, 1_000), 1), Some(Units(1_000)));
        let price = Units(1_000_000 + nth * 1_000);
        floor.change_ask(id, Requote { price, per, ..Requote::default() });
    }
    floor.mine();
    let traded = floor.place_order(TAKER, Side::Buy, limit_order(720, 972_000)).unwrap();
    assert_eq!(traded.price, Some(Units(90 * 8_028)));
}

#[test]
fn one_quote_that_has_passed_the_limit_does_not_hide_its_makers_others() {
    let mut floor = Floor::with_dear_offer();
    let [first, _] = [1_000, 1_010].map(|each| floor.post_ask(MAKER, (90, each), 1));
    floor.mine();
    floor.is_gossiping = false;
    floor.change_ask(
        first,
        Requote { price: Units(2_000), per: Some(Units(1)), ..Requote::default() },
    );
    let order = Order { rest: None, ..limit_order(90, 121_500) };
    assert_eq!(floor.place_order(TAKER, Side::Buy, order).unwrap().price, Some(Units(90_900)));
}

#[test]
fn the_wallets_own_ask_holds_back_only_a_rest() {
    let (mut floor, _) = floor_with(&[]);
    floor.nodes[TAKER].trader.list(&mut floor.world, 300, 33_000);
    floor.settle();
    for dry_run in [true, false] {
        let order = Order { dry_run, ..limit_order(300, 60_000) };
        assert_eq!(floor.place_order(TAKER, Side::Buy, order).unwrap().tokens, Units(300));
    }
}

impl Floor {
    /// Whether the taker would be refused a new listing on these terms.
    pub(super) fn is_crossed(&self, side: Side, tokens: u64, price: u64) -> bool {
        let (taker, terms) = (&self.nodes[TAKER], Terms { side, tokens: Tokens(tokens), price });
        let (rows, wallet) = (BestRows::read(&taker.gossip, self.now), &taker.trader.wallet);
        matches!(rows.check(wallet, &wallet.listed_by_adding(terms)), Err(Error::Crossed(_)))
    }
}

#[test]
fn no_ladder_of_small_bids_hides_a_large_one_from_a_new_ask() {
    let mut floor = floor_with_bid();
    for nth in 0..64 {
        let bid = Terms { side: Side::Buy, tokens: Tokens(1), price: 1_001 + nth };
        let posting = Posting { fee_budget: Some(Units(0)), ..Posting::new(bid, Tokens(1), 600) };
        floor.nodes[RIVAL].trader.wallet.quote(&floor.world.shown(), 0, &posting).unwrap();
    }
    floor.settle();
    assert_eq!(floor.nodes[TAKER].gossip.book().rows(Side::Buy, floor.now).len(), 65);
    assert!(floor.is_crossed(Side::Sell, 100, 90_000));
}

#[test]
fn a_maker_whose_stake_the_last_block_has_spent_still_counts_against_a_new_bid() {
    let (mut floor, _) = floor_with(&[]);
    assert_eq!(floor.rival_trades(Side::Buy, 10, 1_000), 10);
    floor.is_gossiping = false;
    floor.mine();
    assert!(floor.nodes[TAKER].gossip.book().rows(Side::Sell, floor.now).is_empty());
    assert!(floor.is_crossed(Side::Buy, 100, 20_000));
    floor.run(seconds(5.0));
    assert!(!floor.is_crossed(Side::Buy, 100, 20_000));
}

#[test]
fn an_order_that_a_pause_has_cost_its_time_still_trades() {
    for dry_run in [false, true] {
        let (mut floor, order) = crossing(Side::Buy, RowKind::Live, None);
        floor.nodes[MAKER].delay = seconds(1.0);
        floor.nodes[TAKER].trading.order(Side::Buy, Order { dry_run, ..order }, Some("key".into()));
        floor.run(seconds(0.1));
        floor.effects.clear();
        floor.now += seconds(20.0);
        floor.run(seconds(30.0));
        assert_eq!(floor.results.pop().unwrap().unwrap().tokens, Units(100));
    }
}

#[test]
fn a_bid_on_unmined_change_outlives_a_bump_and_a_sweep_says_that_it_ends() {
    let mut floor = floor_with_bid();
    let taker = &mut floor.nodes[TAKER].trader;
    let to = taker.wallet.receive(false).coin_address;
    taker.place(&mut floor.world, Action::Send { to, amount: None });
    floor.mine();
    let offer = Action::Sell { tokens: Units(10), price: Units(900_000), seconds: None };
    let offer = floor.nodes[TAKER].trader.place(&mut floor.world, offer).id;
    let bid = floor.place_order(TAKER, Side::Buy, limit_order(100, 50_000)).unwrap().order.unwrap();

    let to = floor.nodes[MAKER].trader.wallet.receive(false).coin_address;
    let taker = &mut floor.nodes[TAKER].trader;
    let dry_run =
        kestrel_wallet::Order { dry_run: true, ..Action::Send { to, amount: None }.into() };
    let Ok(Outcome::Preview(preview)) = taker.wallet.place(&floor.world.shown(), 0, &dry_run)
    else {
        panic!("a sweep has a preview");
    };
    let ends = format!("limit order {} trades from", bid.id);
    assert!(preview.advice.warnings.iter().any(|it| it.contains(&ends)), "{preview:?}");

    taker.place(&mut floor.world, Action::Bump(offer));
    (0..2).for_each(|_| floor.mine());
    let bid = floor.nodes[TAKER].trader.wallet.activity(bid.id).unwrap();
    assert_eq!((bid.state, bid.order.unwrap().listed), (State::Negotiating, Units(100)));
}

/// The maker sells no fewer than 100 tokens, at 100 each. Only providers will tell the taker of that.
fn floor_with_withheld_book() -> Floor {
    let terms = Terms { side: Side::Sell, tokens: Tokens(100), price: 10_000 };
    let mut floor = Floor::with(1, Posting::new(terms, Tokens(100), 86_400));
    (floor.peers_withhold_book, floor.gives_shortlists) = (true, true);
    floor.nodes[TAKER].gossip = Gossip::new(Book::new(floor.world.network, 100), Role::Leaf);
    floor
}

#[test]
fn no_rest_is_listed_over_a_lot_that_is_too_large_for_the_shortlists() {
    floor_with_withheld_book().assert_refuses(Side::Buy, &limit_order(50, 50_000), "crossed");
}

#[test]
fn peers_that_withhold_the_book_keep_no_rest_from_being_listed() {
    for (side, kind) in KINDS {
        let (mut floor, order) = (floor_with_withheld_book(), limit_order(50, 4_000));
        floor.place_order(TAKER, side, resting_as(kind, order)).unwrap();
        assert_eq!(floor.progress(), (State::Negotiating, [0, 50, 0]));
    }
}

#[test]
fn a_purchase_takes_a_quote_that_a_passing_refusal_of_its_stock_had_paused() {
    let (mut floor, order) = crossing(Side::Buy, RowKind::Live, None);
    let to = floor.nodes[RIVAL].trader.wallet.receive(false).token_address;
    let parent = floor.nodes[MAKER].trader.place(&mut floor.world, send(&to, 10)).txid.unwrap();
    floor.settle();
    floor.nodes[MAKER].trader.wallet.submitted(parent, Some("mempool min fee not met"));
    floor.place_order(TAKER, Side::Buy, Order { rest: None, ..order.clone() }).unwrap_err();
    floor.nodes[MAKER].trader.wallet.submitted(parent, None);
    floor.turn(MAKER);
    floor.place_order(TAKER, Side::Buy, order).unwrap();
    assert_eq!(floor.progress(), (State::Negotiating, [100, 100, 0]));
}

#[test]
fn providers_who_name_a_high_fee_rate_let_no_rest_cross() {
    let (mut floor, _) = crossing(Side::Buy, RowKind::Live, None);
    (7..=9).for_each(|it| floor.nodes[TAKER].trader.wallet.estimated([it; 32], 100_000));
    let order = Order { fee_rate: Some(10.0), ..limit_order(100, 120_000) };
    floor.assert_refuses(Side::Buy, &order, "crossed");
}

#[test]
fn no_rest_is_listed_across_the_row_of_a_swap_that_providers_have_refused_since() {
    for (side, kind) in KINDS {
        let (mut floor, order) = crossing(side, kind, None);
        (floor.is_gossiping, floor.nodes[TAKER].delay) = (false, seconds(0.5));
        floor.nodes[TAKER].trading.order(side, order, None);
        let swap = |floor: &Floor| {
            let items = floor.nodes[TAKER].trader.items();
            items.iter().find(|item| item.state == State::Pending && item.part_of.is_some())?.txid
        };
        floor.run_until(|floor| swap(floor).is_some());
        let swap = swap(&floor).unwrap();
        floor.nodes[TAKER].is_sending = true;
        floor.nodes[TAKER].trader.wallet.submitted(swap, Some("bad-txns-inputs-missingorspent"));
        floor.run(seconds(2.0));
        let order = floor.results.pop().unwrap().unwrap().order.unwrap().order.unwrap();
        assert_eq!([order.traded.0, order.resting.0], [0, 0]);
    }
}

#[test]
fn no_rest_is_listed_over_a_row_whose_swap_a_fee_spike_has_dropped() {
    for lots in [&[(100, 8_000)][..], &[]] {
        let (mut floor, _) = floor_with(lots);
        floor.place_order(TAKER, Side::Buy, limit_order(100, 20_000)).unwrap();
        floor.nodes[MAKER].trader.wallet.withdraw_all();
        floor.settle();
        let swap = floor.world.sent.last().unwrap().compute_txid();
        floor.nodes[TAKER].is_sending = true;
        floor.nodes[TAKER].trader.wallet.submitted(swap, Some("min relay fee not met"));
        floor.turn(TAKER);
        floor.run(seconds(20.0));
        assert_eq!(floor.progress(), (State::Negotiating, [0, 0, 100]));
        assert!(floor.own_order().paused.unwrap().contains("over an ask"));
    }
}

/// Orders 100 tokens anew after the purchase of the only offer was cancelled, and gives what then rests.
fn rest_after_cancelled_purchase(refusal: Option<&str>) -> i128 {
    let (mut floor, _) = floor_with(&[(100, 8_000)]);
    floor.nodes[MAKER].trader.wallet.withdraw_all();
    floor.settle();
    floor.nodes[TAKER].is_sending = true;
    floor.nodes[TAKER].trading.order(
        Side::Buy,
        Order { rest: None, ..limit_order(100, 20_000) },
        None,
    );
    floor.run(Duration::ZERO);
    let purchase = floor.unsent_swap().compute_txid();
    floor.nodes[TAKER].trader.wallet.submitted(purchase, refusal);
    floor.turn(TAKER);
    floor.run(seconds(20.0));
    floor.nodes[TAKER].is_sending = false;
    floor.cancel(floor.nodes[TAKER].trader.items()[0].id, None);
    floor.mine();
    let placed = floor.place_order(TAKER, Side::Buy, limit_order(100, 20_000)).unwrap();
    placed.order.unwrap().order.unwrap().resting.0
}

#[test]
fn a_new_order_takes_the_offer_whose_purchase_providers_had_refused() {
    assert_eq!(rest_after_cancelled_purchase(Some("min relay fee not met")), 0);
}

#[test]
fn a_new_order_takes_the_offer_whose_accepted_purchase_was_cancelled() {
    assert_eq!(rest_after_cancelled_purchase(None), 0);
}

#[test]
fn an_order_that_waits_for_its_dropped_purchase_does_not_hide_the_offer_anew() {
    let (mut floor, _) = floor_with(&[(100, 8_000)]);
    floor.nodes[MAKER].trader.wallet.withdraw_all();
    floor.settle();
    floor.place_order(TAKER, Side::Buy, limit_order(100, 20_000)).unwrap();
    let swap = floor.world.sent.last().unwrap().compute_txid();
    (0..2).for_each(|_| floor.world.mine_only(Vec::new()));
    floor.settle();
    floor.world.base.forget_pending();
    floor.nodes[TAKER].is_sending = true;
    floor.nodes[TAKER].trader.wallet.submitted(swap, Some("min relay fee not met"));
    floor.turn(TAKER);
    floor.run(seconds(20.0));
    assert_eq!(
        (floor.progress().1, floor.nodes[TAKER].gossip.book().rows(Side::Sell, floor.now).len()),
        ([0, 0, 100], 1)
    );
}
