//! An order keeps to its preview, its fee rate and its key.

use kestrel_market::api::Tranche;

use super::*;
use crate::trader::send;

#[test]
fn an_order_that_is_held_to_its_preview_never_does_worse() {
    for is_taken in [false, true] {
        let mut floor = Floor::with(2, Posting::new(ASK, Tokens(10), 600));
        let (_, lot) = floor.nodes[MAKER].trader.list(&mut floor.world, 190, 1_900);
        floor.mine();
        let exact = Order { limit: None, tolerance: Some(0.0), dry_run: true, ..purchase(200, 0) };
        let preview = floor.order(exact).unwrap();
        assert_eq!((preview.price.unwrap(), preview.limit), (Units(2_900), Units(20_000)));
        if is_taken {
            floor.nodes[TAKER + 1].trader.place(&mut floor.world, Action::Take(lot));
        }
        match floor.order(Order { agreed: preview.agreed, ..purchase(200, 20_000) }) {
            Ok(traded) => assert_eq!((is_taken, traded.price.unwrap()), (false, Units(2_900))),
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
fn a_low_fee_rate_passes_over_only_the_makers_that_want_more() {
    for (least_fee_rate, price) in [(None, 10_100), (Some(1.0), 10_000)] {
        let mut floor =
            Floor::with(1, Posting { least_fee_rate, ..Posting::new(ASK, Tokens(100), 600) });
        floor.nodes[MAKER].trader.list(&mut floor.world, 100, 10_100);
        floor.mine();
        floor.nodes.iter_mut().for_each(|node| node.trader.wallet.estimated([9; 32], 10_000));
        let traded = floor.order(Order { fee_rate: Some(1.0), ..purchase(100, 10_100) }).unwrap();
        assert_eq!(traded.price.unwrap(), Units(price));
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
        floor.order(Order { agreed, ..purchase(100, 11_000) }).unwrap().price.unwrap(),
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
