//! Fills that must leave the rest of a maker's stock free.

use super::*;

fn ask() -> Posting {
    Posting::new(Terms { side: Side::Sell, tokens: Tokens(900), price: 900_000 }, Tokens(1), 3_600)
}

#[test]
fn six_takers_who_keep_ordering_get_120_fills_in_a_block() {
    let fills = [0, 1, 3].map(|more_coins| {
        let mut floor = Floor::with(6, ask());
        for node in &mut floor.nodes[TAKER..] {
            let to = node.trader.wallet.receive(false).coin_script;
            (0..more_coins).for_each(|_| _ = floor.world.pay(&to, 500_000, 0));
        }
        floor.mine();
        for (index, node) in (1..).zip(&mut floor.nodes) {
            node.delay = index * seconds(0.01);
        }
        // The takers come in another order each time.
        for round in 0..30 {
            floor.nodes[TAKER + round % 6].delay = seconds(0.01) * (round as u32 % 7);
            floor.rush(Side::Buy, 1, 1_000);
            floor.run(seconds(5.0));
        }
        assert!(floor.world.longest_chain() <= 25);
        let is_listed = floor.nodes[MAKER].trader.wallet.open_quotes(150)[0].most > Tokens(0);
        floor.mine();
        (floor.outcome(), is_listed)
    });

    assert!(
        fills
            .iter()
            .all(|&((fills, cancelled), is_listed)| fills >= 120 && cancelled == 0 && is_listed),
        "{fills:?}"
    );
}

#[test]
fn a_taker_waits_for_the_verdict_on_its_last_fill_and_joins_no_other_output_to_its_chain() {
    let mut floor = Floor::with(1, ask());
    floor.mine();
    floor.nodes[MAKER].is_sending = true;
    for _ in 0..21 {
        floor.rush(Side::Buy, 1, 1_000);
        floor.run(seconds(0.01));
        if floor.results.is_empty() {
            floor.nodes[MAKER].trader.flush(&mut floor.world);
            floor.run(seconds(1.0));
        }
        floor.results.pop().unwrap().unwrap();
    }
    assert!(floor.nodes[MAKER].trader.wallet.open_quotes(30)[0].most > Tokens(800));
}

#[test]
fn a_taker_with_a_long_chain_leaves_the_other_pieces_of_an_unmined_split_free() {
    let mut floor = Floor::with(2, ask());
    for _ in 0..20 {
        let taker = &mut floor.nodes[TAKER].trader;
        let to = taker.wallet.receive(false).coin_address;
        taker.place(&mut floor.world, Action::Send { to, amount: None });
    }
    for taker in [TAKER, TAKER + 1] {
        let order = Order { tokens: Units(5), limit: Some(Units(5_000)), ..Order::default() };
        floor.nodes[taker].trading.order(Side::Buy, order, None);
        floor.run(seconds(20.0));
    }
    floor.mine();
    assert_eq!(
        [TAKER, TAKER + 1].map(|taker| floor.nodes[taker]
            .trader
            .balance(&floor.world)
            .tokens
            .total
            .0),
        [1_005; 2]
    );
}
