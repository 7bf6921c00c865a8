//! Limit orders beside swaps that providers refuse.

use kestrel_wallet::Offer;

use super::*;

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
