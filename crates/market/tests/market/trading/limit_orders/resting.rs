//! What a limit order's preview and its item say of its rest is what the book gets.

use kestrel_wallet::api::{Change, Payee};

use super::cancelling::{floor_with_coins, lots};
use super::*;

#[test]
fn a_sale_lists_all_the_lots_of_its_preview_or_both_are_refused() {
    let mut outcomes = Vec::new();
    for coin in (12_000..13_400).step_by(100) {
        let mut floor = floor_with_coins(&[coin]);
        let preview = floor.place_order(TAKER, Side::Sell, Order { dry_run: true, ..lots(4) });
        let placed = floor.place_order(TAKER, Side::Sell, lots(4));
        let listed = placed.map(|_| floor.progress().1).ok();
        assert_eq!(listed, preview.map(|_| [0, 400, 0]).ok(), "{coin}");
        outcomes.push(listed.is_some());
    }
    assert!(outcomes.contains(&true) && outcomes.contains(&false));
}

#[test]
fn a_sale_whose_lots_would_not_all_fit_their_chain_is_refused_as_its_preview_is() {
    let mut floor = floor_with_coins(&[1_000_000]);
    let order = |dry_run, count| Order { tokens: Units(200), dry_run, ..lots(count) };
    floor.rest_sale(order(false, 8));
    floor.rest_sale(order(false, 8));
    for (count, fits) in [(6, false), (5, true)] {
        for dry_run in [true, false] {
            assert_eq!(floor.place_order(TAKER, Side::Sell, order(dry_run, count)).is_ok(), fits);
        }
    }
    assert_eq!(floor.nodes[TAKER].trader.balance(&floor.world).tokens.offered, Units(600));
}

#[test]
fn the_most_that_a_sale_with_an_end_can_cost_includes_the_endings_of_its_lots() {
    let mut floor = floor_with_coins(&[1_000_000]);
    // No offer can end in 1970.
    floor.nodes[TAKER].lead = Duration::from_secs(1_800_000_000);
    let order =
        |seconds| Order { rest: lots(4).rest.map(|rest| Rest { seconds, ..rest }), ..lots(4) };
    let [lasting, ending] = [None, Some(600)].map(|seconds| {
        floor.place_order(TAKER, Side::Sell, Order { dry_run: true, ..order(seconds) }).unwrap()
    });
    let for_endings = ending.max_fee.unwrap().0 - lasting.max_fee.unwrap().0;
    assert_eq!(for_endings, 4 * 1_900);
    let all = ending.rest.unwrap().fee.0 + for_endings;
    for (most, fits) in [(all - 1, false), (all, true)] {
        let order = Order { max_fee: Some(Units(most)), ..order(Some(600)) };
        assert_eq!(floor.place_order(TAKER, Side::Sell, order).is_ok(), fits);
    }
    assert_eq!(floor.progress(), (State::Negotiating, [0, 400, 0]));
}

#[test]
fn an_order_says_how_many_providers_hold_the_endings_of_its_lots() {
    let mut floor = floor_with_coins(&[1_000_000]);
    floor.nodes[TAKER].lead = Duration::from_secs(1_800_000_000);
    floor.nodes[TAKER].providers = vec![Habit::Honest, Habit::Honest, Habit::Silent];
    let rest = lots(4).rest.map(|rest| Rest { seconds: Some(600), ..rest });
    let placed = floor.place_order(TAKER, Side::Sell, Order { rest, ..lots(4) }).unwrap();
    assert_eq!(placed.order.unwrap().order.unwrap().end_held_by, Some(0));
    assert_eq!(floor.own_order().order.unwrap().end_held_by, Some(2));
}

#[test]
fn an_order_whose_coin_rests_on_a_refused_payment_says_what_it_waits_for() {
    let (mut floor, _) = floor_with(&[(100, 8_000)]);
    let to = floor.nodes[TAKER].trader.wallet.receive(false).coin_address;
    let paid = floor.nodes[TAKER].trader.place(&mut floor.world, Action::Send { to, amount: None });
    floor.place_order(TAKER, Side::Buy, limit_order(100, 11_000)).unwrap();
    let part = floor.own_order().order.unwrap().parts[0];
    floor.world.base.forget_pending();
    floor.world.mine_only(Vec::new());
    let taker = &mut floor.nodes[TAKER].trader;
    taker.sync(&mut floor.world);
    for txid in [paid.txid, taker.wallet.activity(part).unwrap().txid] {
        taker.wallet.submitted(txid.unwrap(), Some("min relay fee not met"));
    }
    assert_eq!(floor.progress(), (State::Negotiating, [0, 0, 100]));
    let why = floor.own_order().paused.unwrap();
    assert!(why.contains("its coin is in a transaction"), "{why}");
}

#[test]
fn lots_that_providers_refuse_do_not_read_as_listed() {
    let mut floor = floor_with_coins(&[1_000_000]);
    floor.rest_sale(lots(4));
    let third = floor.own_order().order.unwrap().parts[2];
    let wallet = &mut floor.nodes[TAKER].trader.wallet;
    let opening = wallet.activity(third).unwrap().offer.unwrap().outpoint.txid;
    wallet.submitted(opening, Some("min relay fee not met"));
    assert_eq!(floor.progress(), (State::Negotiating, [0, 200, 200]));
    assert!(floor.own_order().paused.unwrap().contains("min relay fee not met"));
    floor.mine();
    assert_eq!((floor.progress().1, floor.own_order().paused), ([0, 400, 0], None));
}

#[test]
fn an_order_counts_its_amount_once_while_the_history_is_held_on_a_replaced_chain() {
    let (mut floor, offers) = floor_with(&[(100, 8_000)]);
    floor.nodes[RIVAL].trader.place(&mut floor.world, Action::Take(offers[0].clone()));
    let rival = floor.world.sent.last().unwrap().clone();
    floor.world.base.forget_pending();
    floor.place_order(TAKER, Side::Buy, limit_order(100, 8_000)).unwrap();
    let id = floor.own_order().id;
    floor.world.mine(30);
    floor.settle();
    floor.world.reorganise(30, vec![rival]);
    floor.nodes[TAKER].trader.skip(&floor.world);
    floor.nodes[TAKER].trader.wallet.follow(&floor.world.shown());
    floor.nodes[TAKER].trader.flush(&mut floor.world);
    let Activity { state, order, .. } = floor.nodes[TAKER].trader.wallet.activity(id).unwrap();
    let figures = order.map(|order| [order.traded.0, order.resting.0, order.unplaced.0]);
    assert_eq!((state, figures), (State::Final, Some([100, 0, 0])));
    floor.settle();
    floor.run(seconds(20.0));
    assert_eq!(floor.progress(), (State::Negotiating, [0, 100, 0]));
}

#[test]
fn lots_that_a_fork_has_killed_do_not_rest_while_the_history_is_held() {
    let (mut floor, _) = floor_with(&[]);
    let mut copy = floor.nodes[TAKER].trader.copied(&floor.world);
    let to = floor.nodes[RIVAL].trader.wallet.receive(false).token_address;
    copy.sync(&mut floor.world);
    copy.place(&mut floor.world, crate::trader::send(&to, 1));
    let rival = floor.world.sent.last().unwrap().clone();
    floor.world.base.forget_pending();
    let pocket = floor.nodes[TAKER].trader.wallet.receive(false).coin_script;
    floor.world.pay(&pocket, 50_000_000, 0);
    floor.mine();
    floor.place_order(TAKER, Side::Sell, limit_order(400, 720_000)).unwrap();
    let id = floor.own_order().id;
    floor.world.mine(30);
    floor.settle();
    floor.world.reorganise(30, Vec::new());
    floor.nodes[TAKER].trader.skip(&floor.world);
    floor.nodes[TAKER].trader.wallet.follow(&floor.world.shown());
    floor.world.mine_only(vec![rival]);
    floor.nodes[TAKER].trader.observe(&floor.world, &floor.world.shown());
    floor.nodes[TAKER].trader.wallet.follow(&floor.world.shown());
    let wallet = &floor.nodes[TAKER].trader.wallet;
    let order = wallet.activity(id).unwrap().order.unwrap();
    assert_eq!(wallet.activity(order.parts[0]).unwrap().state, State::Signed);
    assert_eq!(order.resting, Units(0));
}

/// The taker's only coin has come in a transaction that is too large to prove in a listing.
fn floor_with_batched_coin() -> Floor {
    let (mut floor, _) = floor_with(&[]);
    let mut buyer = Trader::new(&mut floor.world, 9);
    let payee = |to, amount| Payee { to, amount: Units(amount) };
    let banker = &mut floor.nodes[RIVAL].trader;
    let mut payees = vec![payee(banker.wallet.receive(false).coin_address, 330); 220];
    payees.push(payee(buyer.wallet.receive(false).coin_address, 300_000));
    banker.place(&mut floor.world, Action::SendMany(payees));
    floor.nodes[TAKER].trader = buyer;
    floor.mine();
    floor
}

#[test]
fn coin_from_a_batch_that_is_too_large_to_prove_can_place_a_limit_purchase() {
    for (limit, traded) in [(10_000, 100), (9_000, 0)] {
        let mut floor = floor_with_batched_coin();
        let dry_run = Order { dry_run: true, ..limit_order(100, limit) };
        let Traded { max_fee, rest, .. } = *floor.place_order(TAKER, Side::Buy, dry_run).unwrap();
        floor.place_order(TAKER, Side::Buy, Order { max_fee, ..limit_order(100, limit) }).unwrap();
        floor.mine();
        floor.run(seconds(20.0));
        assert_eq!(floor.progress().1, [traded, 100 - traded, 0]);
        if traded == 0 {
            assert_eq!(floor.rival_trades(Side::Sell, 100, limit), 100);
            assert_eq!(floor.own_order().order.unwrap().fee, Some(rest.unwrap().fee));
        }
    }
}

/// An order has made up for a swap that its maker replaced. After `wait`, a fork mines the swap and the first lots.
fn floor_with_revived_lots(wait: Duration) -> Floor {
    let mut floor = floor_with_bid();
    floor.place_order(TAKER, Side::Sell, limit_order(500, 450_000)).unwrap();
    let (first, maker) = (floor.mempool(), &mut floor.nodes[MAKER].trader);
    let back_out = Action::Cancel(maker.items()[0].id).into();
    maker.place(&mut floor.world, kestrel_wallet::Order { fee_rate: Some(200.0), ..back_out });
    floor.mine();
    floor.run(seconds(20.0) + wait);
    floor.world.reorganise(1, first);
    floor.settle();
    floor.run(seconds(20.0));
    floor.mine();
    floor
}

#[test]
fn lots_that_a_fork_has_brought_back_do_not_read_as_listed() {
    let mut floor = floor_with_revived_lots(Duration::from_secs(WORKING_SECONDS));
    assert_eq!(floor.nodes[TAKER].trader.wallet.open_offers(), []);
    assert_eq!(floor.progress(), (State::Negotiating, [100, 0, 400]));
    assert!(floor.own_order().paused.unwrap().contains("reorganisation"));
    floor.cancel_order();
    floor.mine();
    assert_eq!(floor.progress(), (State::Confirmed, [100, 0, 0]));
}

#[test]
fn an_order_makes_up_for_lots_that_a_fork_has_brought_back() {
    let mut floor = floor_with_revived_lots(Duration::ZERO);
    let offers = floor.nodes[TAKER].trader.wallet.open_offers();
    assert_eq!(offers.iter().map(|offer| offer.tokens.0).sum::<u64>(), 400);
    assert_eq!(floor.progress(), (State::Negotiating, [100, 400, 0]));
    assert_eq!(floor.rival_trades(Side::Buy, 800, 720_000), 400);
    floor.mine();
    assert_eq!(floor.progress(), (State::Confirmed, [500, 0, 0]));
    floor.nodes[TAKER].trader.audit(&mut floor.world);
}

#[test]
fn a_live_rest_is_listed_for_what_one_swap_can_bring_beside_the_coin_of_its_line() {
    let mut floor = floor_with_bid();
    floor.nodes[MAKER].trader.wallet.withdraw_all();
    let split = Action::Split { asset: Holding::Tokens, output: None, parts: 12 };
    floor.nodes[TAKER].trader.place(&mut floor.world, split);
    floor.mine();
    let rest = Some(Rest { kind: Some(RowKind::Live), ..Rest::default() });
    floor.place_order(TAKER, Side::Sell, Order { rest, ..limit_order(1_000, 100_000) }).unwrap();
    assert_eq!(floor.rival_trades(Side::Buy, 10, 1_000), 10);
    floor.mine();
    floor.run(seconds(5.0));
    let listed = floor.nodes[TAKER].trader.wallet.open_quotes(0)[0].most.0;
    assert_eq!(floor.rival_trades(Side::Buy, 2_000, 200_000), listed.into());
    assert!(listed > 900);
}

#[test]
fn a_purchase_for_nearly_all_of_the_coin_bids_for_what_it_can_still_pay() {
    let (mut floor, _) = floor_with(&[(10, 90_000); 5]);
    floor.nodes[MAKER].trader.wallet.withdraw_all();
    floor.settle();
    let coin = floor.nodes[TAKER].trader.balance(&floor.world).coin.spendable.0 as u64;
    let order = limit_order(coin / 9_000, coin / 9_000 * 9_000);
    let preview = floor.place_order(TAKER, Side::Buy, Order { dry_run: true, ..order.clone() });
    let Traded { rest, advice, .. } = *preview.unwrap();
    assert!(advice.warnings.iter().any(|it| it.contains("can't pay for all")), "{advice:?}");
    floor.place_order(TAKER, Side::Buy, order).unwrap();
    assert_eq!(floor.progress().1, [50, rest.unwrap().tokens.0, 0]);
    floor.mine();
    assert_eq!(floor.rival_trades(Side::Sell, 40, 360_000), 40);
}

/// A limit. A listing needs an output with a short proof.
#[test]
fn a_live_rest_costs_one_previewed_fee_if_its_coin_came_in_a_large_batch_and_the_next_is_free() {
    let (mut floor, order) = (floor_with_batched_coin(), limit_order(100, 9_000));
    let fee = |floor: &mut Floor| {
        let preview = Order { dry_run: true, ..order.clone() };
        floor.nodes[TAKER].trading.order(Side::Buy, preview, None);
        floor.run(seconds(20.0));
        floor.results.pop().unwrap().unwrap().rest.unwrap().fee
    };
    let first = fee(&mut floor);
    floor.place_order(TAKER, Side::Buy, order.clone()).unwrap();
    floor.mine();
    floor.run(seconds(20.0));
    assert!(first > Units(0) && floor.own_order().order.unwrap().fee == Some(first));
    assert_eq!(fee(&mut floor), Units(0));
}

/// Release 0.5.0 saved orders with such a `max_fee`.
#[test]
fn a_saved_sale_keeps_to_a_max_fee_that_leaves_out_the_endings_of_its_lots() {
    let mut floor = floor_with_bid();
    let order = limit_order(800, 720_000);
    let preview = floor.place_order(TAKER, Side::Sell, Order { dry_run: true, ..order.clone() });
    let max_fee = preview.unwrap().max_fee;
    floor.nodes[TAKER].lead = Duration::from_secs(1_800_000_000);
    let rest = Some(Rest { seconds: Some(36_000), ..Rest::default() });
    floor.place_order(TAKER, Side::Sell, Order { rest, max_fee, ..order }).unwrap();
    floor.restart_taker(9);
    floor.mine();
    floor.run(seconds(20.0));
    let Activity { order, paused, .. } = floor.own_order();
    assert_eq!(floor.progress(), (State::Negotiating, [100, 0, 700]));
    assert!(order.unwrap().fee <= max_fee && paused.unwrap().contains("fee"));
}

#[test]
fn a_disk_image_counts_the_fills_that_came_after_it() {
    for (limit, taken) in [(18_000, 0), (50_000, 300)] {
        let (mut floor, _) = floor_with(&[]);
        floor.place_order(TAKER, Side::Buy, limit_order(taken + 200, limit)).unwrap();
        let image = floor.nodes[TAKER].trader.folder();
        assert_eq!([100, 100].map(|it| floor.rival_trades(Side::Sell, it, 9_000)), [100, 100]);
        floor.nodes[TAKER].trader.put_back(&floor.world, &image);
        floor.mine();
        assert_eq!(floor.progress(), (State::Confirmed, [i128::from(taken) + 200, 0, 0]));
    }
}

#[test]
fn a_disk_image_counts_the_swap_that_made_up_for_a_lost_one() {
    let (mut floor, offers) = floor_with(&[(100, 8_000), (100, 9_500)]);
    floor.outrun(limit_order(100, 9_500), None, &offers[0]);
    floor.nodes[TAKER].trader.save();
    let image = floor.nodes[TAKER].trader.folder();
    floor.world.mine(1);
    floor.restart_taker(9);
    floor.settle();
    floor.run(seconds(5.0));
    floor.world.mine(1);
    floor.nodes[TAKER].trader.put_back(&floor.world, &image);
    floor.settle();
    assert_eq!(floor.progress(), (State::Confirmed, [100, 0, 0]));
}

#[test]
fn a_preview_refuses_a_live_sale_whose_tokens_wait_for_a_block_as_its_order_does() {
    let (mut floor, _) = floor_with(&[]);
    let to = floor.nodes[MAKER].trader.wallet.receive(false).token_address;
    let taker = &mut floor.nodes[TAKER].trader;
    let payment = taker.place(&mut floor.world, crate::trader::send(&to, 10));
    taker.wallet.submitted(payment.txid.unwrap(), Some("mempool min fee not met"));
    let rest = Some(Rest { kind: Some(RowKind::Live), ..Rest::default() });
    let [preview, order] = [true, false].map(|dry_run| {
        floor
            .place_order(TAKER, Side::Sell, Order { dry_run, rest, ..limit_order(100, 90_000) })
            .err()
    });
    assert_eq!(preview, order);
    assert!(matches!(order, Some(OrderError::Wallet(Error::OrderHeld(_)))), "{order:?}");
}

#[test]
fn an_order_has_one_event_when_its_lots_become_stuck() {
    let mut floor = floor_with_coins(&[1_000_000]);
    floor.rest_sale(lots(2));
    let (id, before) = (floor.own_order().id, floor.nodes[TAKER].trader.wallet.last_event());
    for _ in 0..4 {
        floor.world.mine_only(Vec::new());
        floor.nodes[TAKER].trader.sync(&mut floor.world);
    }
    assert!(floor.own_order().stuck.is_some());
    let events = floor.nodes[TAKER].trader.wallet.events(before).unwrap();
    let is_of_order =
        |change: &Change| matches!(*change, Change::Activity { id: its, .. } if its == id);
    assert_eq!(events.iter().filter(|event| is_of_order(&event.change)).count(), 1);
}

#[test]
fn an_order_places_anew_the_lots_that_a_bump_of_its_first_one_replaces() {
    let mut floor = floor_with_coins(&[1_000_000]);
    let preview = floor.place_order(TAKER, Side::Sell, Order { dry_run: true, ..lots(4) });
    floor.rest_sale(Order { max_fee: preview.unwrap().max_fee, ..lots(4) });
    let first = floor.own_order().order.unwrap().parts[0];
    let taker = &mut floor.nodes[TAKER].trader;
    let opening = taker.wallet.activity(first).unwrap().offer.unwrap().outpoint.txid;
    taker.wallet.submitted(opening, Some("mempool min fee not met"));
    let bump = kestrel_wallet::Order { fee_rate: Some(30.0), ..Action::Bump(first).into() };
    taker.place(&mut floor.world, bump);
    for _ in 0..3 {
        floor.mine();
        floor.run(seconds(20.0));
    }
    assert_eq!(floor.progress(), (State::Negotiating, [0, 400, 0]));
    assert_eq!(floor.nodes[TAKER].trader.balance(&floor.world).tokens.offered, Units(400));
}

#[test]
fn a_bump_of_an_orders_first_swap_stops_the_later_ones_and_promises_nothing() {
    let (mut floor, _) = floor_with(&[(100, 8_000), (100, 8_100), (100, 8_200)]);
    floor.place_order(TAKER, Side::Buy, limit_order(300, 33_000)).unwrap();
    let parts = floor.own_order().order.unwrap().parts;
    let wallet = &mut floor.nodes[TAKER].trader.wallet;
    wallet.submitted(
        wallet.activity(parts[0]).unwrap().txid.unwrap(),
        Some("mempool min fee not met"),
    );
    let bump = kestrel_wallet::Order { dry_run: true, ..Action::Bump(parts[0]).into() };
    let outcome = wallet.place(&floor.world.shown(), 0, &bump).unwrap();
    let kestrel_wallet::api::Outcome::Preview(preview) = outcome else { panic!("it was placed") };
    assert_eq!((parts.len(), &preview.agreed.stops[..]), (3, &parts[1..]));
}
