//! Limit orders beside swaps that providers refuse.

use kestrel_wallet::api::RefusedPart;
use kestrel_wallet::{Offer, Proposal, Quoting};

use super::*;
use crate::trader::quoting;

const SPIKE: &str = "mempool min fee not met";

/// Places an order with a limit of 200 for each token. Full nodes then drop its swaps, of which it gives the first.
fn floor_after_drop(lots: &[(u64, u64)], tokens: u64) -> (Floor, Vec<Offer>, bitcoin::Transaction) {
    let (mut floor, offers) = floor_with(lots);
    floor.nodes[MAKER].trader.wallet.withdraw_all();
    floor.settle();
    let sent = floor.world.sent.len();
    floor.place_order(TAKER, Side::Buy, limit_order(tokens, tokens * 200)).unwrap();
    floor.world.base.forget_pending();
    floor.nodes[TAKER].is_sending = true;
    let swaps = floor.world.sent[sent..].to_vec();
    for (swap, refusal) in swaps.iter().zip([SPIKE, "bad-txns-inputs-missingorspent"]) {
        floor.nodes[TAKER].trader.wallet.submitted(swap.compute_txid(), Some(refusal));
    }
    floor.turn(TAKER);
    floor.run(seconds(20.0));
    (floor, offers, swaps[0].clone())
}

#[test]
fn an_order_whose_swaps_a_fee_spike_has_dropped_takes_no_dearer_row() {
    for (tokens, price) in [(100, 8_000), (200, 17_000)] {
        let (mut floor, ..) =
            floor_after_drop(&[(100, 8_000), (100, 9_000), (100, 19_000)], tokens);
        floor.nodes[TAKER].is_sending = false;
        (0..2).for_each(|_| floor.mine());
        assert_eq!(floor.progress(), (State::Confirmed, [tokens.into(), 0, 0]));
        assert_eq!(floor.own_order().order.unwrap().price, Some(Units(price)));
    }
}

#[test]
fn an_order_goes_on_to_a_dearer_row_once_a_rival_has_that_of_its_dropped_swap() {
    let (mut floor, offers, _) = floor_after_drop(&[(100, 8_000), (100, 19_000)], 100);
    floor.nodes[RIVAL].trader.place(&mut floor.world, Action::Take(offers[0].clone()));
    floor.nodes[TAKER].is_sending = false;
    floor.mine();
    floor.run(seconds(20.0));
    assert_eq!(floor.own_order().order.unwrap().price, Some(Units(19_000)));
}

#[test]
fn an_orders_bid_is_paused_while_a_fee_spike_has_reopened_the_offer_under_it() {
    let (mut floor, _, swap) = floor_after_drop(&[(100, 8_000)], 200);
    assert_eq!(floor.rival_trades(Side::Sell, 100, 20_000), 0);
    assert!(floor.nodes[RIVAL].gossip.book().rows(Side::Buy, floor.now).is_empty());
    assert_eq!(floor.own_order().order.unwrap().listed, Units(0));
    floor.nodes[TAKER].is_sending = false;
    floor.world.send(swap).unwrap();
    floor.mine();
    floor.run(seconds(20.0));
    assert_eq!(floor.rival_trades(Side::Sell, 100, 20_000), 100);
}

#[test]
fn a_sale_lists_the_lots_of_its_preview_on_the_coin_of_a_swap_that_has_lost_a_race() {
    let mut floor = floor_with_bid();
    let offer = floor.nodes[MAKER].trader.list(&mut floor.world, 100, 200_000).1;
    floor.settle();
    for node in [RIVAL, TAKER] {
        floor.nodes[node].trader.order(&mut floor.world, Action::Take(offer.clone())).unwrap();
    }
    let order = limit_order(400, 8_000_000);
    let preview = floor.place_order(TAKER, Side::Sell, Order { dry_run: true, ..order.clone() });
    let Traded { rest, max_fee, .. } = *preview.unwrap();
    let placed = floor.place_order(TAKER, Side::Sell, Order { max_fee, ..order }).unwrap();
    floor.mine();
    let taker = &mut floor.nodes[TAKER].trader;
    let order = taker.wallet.activity(placed.order.unwrap().id).unwrap().order.unwrap();
    assert_eq!((rest.unwrap().lots, order.parts.len(), order.listed), (4, 4, Units(400)));
    taker.audit(&mut floor.world);
}

#[test]
fn a_bid_is_compared_with_an_own_offer_whose_cancellation_providers_refuse() {
    let mut floor = floor_with_bid();
    let seller = &mut floor.nodes[TAKER].trader;
    let (id, _) = seller.list(&mut floor.world, 100, 200_000);
    let cancellation = seller.place(&mut floor.world, Action::Cancel(id)).txid.unwrap();
    assert!(!floor.is_crossed(Side::Buy, 100, 300_000));
    floor.nodes[TAKER].trader.wallet.submitted(cancellation, Some(SPIKE));
    assert!(floor.is_crossed(Side::Buy, 100, 300_000));
}

#[test]
fn an_order_says_that_providers_refuse_its_cancellation_for_as_long_as_they_do() {
    let mut floor = floor_with_bid();
    floor.place_order(TAKER, Side::Sell, limit_order(400, 8_000_000)).unwrap();
    floor.mine();
    floor.cancel_order();
    let last = floor.world.sent.last().unwrap().compute_txid();
    for verdict in [Some(SPIKE), None] {
        floor.nodes[TAKER].trader.wallet.submitted(last, verdict);
        let refusal = floor.own_order().refusal.map(|it| (it.of, it.reason));
        assert_eq!(refusal, verdict.map(|it| (RefusedPart::Cancellation, it.into())));
    }
}

#[test]
fn what_a_failed_fill_gives_back_waits_while_it_would_cross_its_makers_newer_bid() {
    for (bid_price, asks) in [(29_000, 1), (40_000, 0)] {
        let (mut floor, _) = floor_with(&[]);
        let order = Order { rest: None, ..limit_order(300, 30_000) };
        let swap = floor.place_order(TAKER, Side::Buy, order).unwrap().fills.remove(0).item;
        let terms = Terms { side: Side::Buy, tokens: Tokens(300), price: bid_price };
        let bid = Posting { fee_budget: Some(Units(0)), ..Posting::new(terms, Tokens(10), 600) };
        let bid = floor.nodes[MAKER].trader.wallet.quote(&floor.world.shown(), 0, &bid).unwrap();
        floor.cancel(swap.unwrap().id, None);
        floor.mine();
        floor.run(seconds(5.0));
        let listed = |it: &Floor| it.nodes[RIVAL].gossip.book().rows(Side::Sell, it.now).len();
        let Activity { id, paused, .. } = floor.nodes[MAKER].trader.items().remove(0);
        assert_eq!(listed(&floor), asks);
        assert_eq!(paused.is_some_and(|why| why.contains("crosses")), asks == 0);
        // A higher price is checked as a new listing's is, unless the old one is on the book.
        let dearer = Requote { price: Units(101), per: Some(Units(1)), ..Requote::default() };
        let wallet = &mut floor.nodes[MAKER].trader.wallet;
        let order = quoting(Quoting::Change(id, dearer), None);
        let changed = Proposal::new(wallet, &floor.world.shown(), 0, &order).unwrap().listed();
        assert_eq!(changed.unwrap().eased.len(), asks);
        floor.nodes[MAKER].trader.place(&mut floor.world, Action::Cancel(bid));
        floor.turn(MAKER);
        floor.run(seconds(5.0));
        assert_eq!(listed(&floor), 1);
    }
}

#[test]
fn an_orders_bid_must_be_resumed_once_its_owner_has_cancelled_the_swap_for_a_better_row() {
    let (mut floor, ..) = floor_after_drop(&[(100, 8_000)], 200);
    floor.nodes[TAKER].is_sending = false;
    floor.cancel(floor.own_order().order.unwrap().parts[0], Some(30.0));
    floor.mine();
    floor.run(seconds(20.0));
    assert_eq!(floor.rival_trades(Side::Sell, 100, 20_000), 0);
    assert!(floor.own_order().paused.unwrap().contains("stopped a swap"));
    assert_eq!(floor.nodes[TAKER].trader.wallet.resume_all(0).len(), 1);
    floor.turn(TAKER);
    floor.run(seconds(5.0));
    assert_eq!(floor.rival_trades(Side::Sell, 100, 20_000), 100);
}

/// An order has taken a quote at 100 for each token, beside an offer at 190. Providers then refuse that swap.
fn floor_after_live_drop(has_parent: bool, refusal: &str) -> Floor {
    let (mut floor, _) = floor_with(&[(100, 19_000)]);
    if has_parent {
        assert_eq!(floor.rival_trades(Side::Buy, 200, 20_000), 200);
    }
    floor.place_order(TAKER, Side::Buy, limit_order(100, 20_000)).unwrap();
    floor.nodes[MAKER].trader.wallet.withdraw_all();
    floor.settle();
    let swap = floor.world.sent.last().unwrap().compute_txid();
    floor.world.base.forget_pending();
    floor.nodes[TAKER].is_sending = true;
    floor.nodes[TAKER].trader.wallet.submitted(swap, Some(refusal));
    floor.turn(TAKER);
    floor.run(seconds(20.0));
    floor
}

#[test]
fn an_order_takes_no_dearer_row_if_a_spike_has_dropped_its_makers_parent() {
    let floor = floor_after_live_drop(true, "bad-txns-inputs-missingorspent");
    assert_eq!(floor.own_order().order.unwrap().parts.len(), 1);
}

#[test]
fn a_working_order_does_not_take_over_the_refusal_of_a_cancellation_that_its_node_has_made() {
    let mut floor = floor_after_live_drop(false, SPIKE);
    let swap = floor.own_order().order.unwrap().parts[0];
    let wallet = &mut floor.nodes[TAKER].trader.wallet;
    wallet.cancel_stalled_swap(&floor.world.shown(), swap).unwrap();
    wallet.submitted(wallet.activity(swap).unwrap().txid.unwrap(), Some(SPIKE));
    assert_eq!(wallet.activity(swap).unwrap().refusal.unwrap().of, RefusedPart::Cancellation);
    let order = floor.own_order();
    assert_eq!((order.state, order.refusal), (State::Negotiating, None));
}
