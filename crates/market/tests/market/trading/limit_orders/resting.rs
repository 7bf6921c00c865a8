//! What a limit order's preview and its item say of its rest is what the book gets.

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
