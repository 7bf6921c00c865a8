//! Market orders with the key of their preview.

use super::*;

/// An order for a standing offer and a part of the live quote, by a taker who has a coin for each.
fn previewed() -> (Floor, Order, Option<String>) {
    let mut floor = Floor::new();
    floor.nodes[MAKER].trader.list(&mut floor.world, 100, 9_000);
    for _ in 0..2 {
        floor.world.pay(&floor.nodes[TAKER].trader.wallet.receive(true).coin_script, 30_000, 0);
    }
    floor.mine();
    floor.run(seconds(5.0));
    let order = Order { tokens: 200_u64.into(), ..Order::default() };
    let preview = trade(&mut floor, Order { dry_run: true, ..order.clone() }, &None);
    let order = Order { limit: Some(20_000_u64.into()), max_fee: preview.max_fee, ..order };
    (floor, order, preview.key.map(|key| key.issued([1; 8], [2; 8]).to_string()))
}

fn trade(floor: &mut Floor, order: Order, key: &Option<String>) -> Box<Traded> {
    floor.nodes[TAKER].trading.order(Side::Buy, order, key.clone());
    floor.run(seconds(10.0));
    floor.results.pop().unwrap().unwrap()
}

fn txids(traded: &Traded) -> Vec<bitcoin::Txid> {
    traded.fills.iter().map(|fill| fill.item.as_ref().unwrap().txid.unwrap()).collect()
}

#[test]
fn a_repeat_by_another_copy_shuts_out_every_swap_of_the_first_attempt() {
    let (mut floor, order, key) = previewed();
    let folder = floor.nodes[TAKER].trader.folder();
    let swaps = txids(&trade(&mut floor, order.clone(), &key));
    let [first, second] = swaps[..] else { panic!("{swaps:?}") };
    assert!(floor.world.ancestry(second).contains(&first));
    floor.nodes[TAKER].trader.put_back(&floor.world, &folder);
    floor.world.base.forget_pending();
    // The repeat would prefer this smaller coin.
    floor.world.pay(&floor.nodes[TAKER].trader.wallet.receive(true).coin_script, 25_000, 0);
    floor.world.mine(1);
    floor.nodes[TAKER].trader.sync(&mut floor.world);
    let offer = floor.nodes[MAKER].trader.items().into_iter().find_map(|item| item.offer?.text);
    let (offer, ties) =
        (offer.unwrap().parse().unwrap(), kestrel_wallet::Ties { key, ..Default::default() });
    let taker = &mut floor.nodes[TAKER].trader;
    taker.wallet.take(&floor.world.shown(), (0, &ties), &offer, None.into()).unwrap();
    taker.flush(&mut floor.world);
    assert_eq!(floor.world.inputs(taker.items()[0].txid.unwrap()), floor.world.inputs(first));
}

#[test]
fn a_copy_answers_the_key_with_the_mined_swaps_and_adds_none() {
    for mined in [1, 2] {
        let (mut floor, order, key) = previewed();
        let folder = floor.nodes[TAKER].trader.folder();
        let swaps = txids(&trade(&mut floor, order.clone(), &key));
        floor.nodes[TAKER].trader.put_back(&floor.world, &folder);
        let block =
            swaps[..mined].iter().map(|&txid| floor.world.transaction(txid).unwrap().clone());
        floor.world.mine_only(block.collect());
        floor.settle();
        let repeat = trade(&mut floor, order, &key);
        assert_eq!(txids(&repeat), swaps[..mined]);
        assert!(repeat.skipped[0].contains("not yet mined"), "{repeat:?}");
    }
}

#[test]
fn a_repeat_at_another_fee_rate_or_limit_gives_every_swap() {
    let (mut floor, order, key) = previewed();
    let swaps = txids(&trade(&mut floor, order.clone(), &key));
    assert_eq!(swaps.len(), 2);
    for repeat in [
        Order { fee_rate: Some(9.0), ..order.clone() },
        Order { limit: Some(21_000_u64.into()), ..order.clone() },
        Order { dry_run: true, limit: None, ..order.clone() },
    ] {
        assert_eq!(txids(&trade(&mut floor, repeat, &key)), swaps);
    }
}

#[test]
fn a_copy_gives_the_mined_swap_of_an_order_whose_later_swap_was_cancelled() {
    let (mut floor, order, key) = previewed();
    let folder = floor.nodes[TAKER].trader.folder();
    let traded = trade(&mut floor, order.clone(), &key);
    let cancel = kestrel_wallet::Action::Cancel(traded.fills[1].item.as_ref().unwrap().id);
    floor.nodes[TAKER].trader.place(&mut floor.world, cancel);
    floor.nodes[TAKER].trader.put_back(&floor.world, &folder);
    floor.mine();
    assert_eq!(txids(&trade(&mut floor, order, &key)), txids(&traded)[..1]);
}

#[test]
fn a_copy_gives_no_figure_for_a_swap_that_it_does_not_know() {
    let (mut floor, order, key) = previewed();
    let folder = floor.nodes[TAKER].trader.folder();
    let first = trade(&mut floor, order.clone(), &key);
    floor.nodes[TAKER].trader.put_back(&floor.world, &folder);
    floor.mine();
    let repeat = trade(&mut floor, order, &key);
    assert_eq!((repeat.tokens, repeat.price, repeat.fee), (first.tokens, None, None));
    for (told, truth) in repeat.fills.iter().zip(&first.fills) {
        assert_eq!((told.price.or(truth.price), told.fee.or(truth.fee)), (truth.price, truth.fee));
    }
}

#[test]
fn a_running_copy_does_not_cancel_the_swap_that_another_has_made_with_the_same_key() {
    for lag in (0..=100).step_by(10) {
        let terms = Terms { side: Side::Sell, tokens: Tokens(300), price: 30_000 };
        let mut floor = Floor::with(2, Posting::new(terms, Tokens(10), 600));
        let stock = floor.nodes[MAKER].trader.wallet.receive(true).token_script;
        floor.world.pay(&stock, 546, 1_000);
        floor.mine();
        floor.nodes[TAKER + 1].trader = floor.nodes[TAKER].trader.copied(&floor.world);
        floor.mine();
        floor.run(seconds(5.0));
        let order = Order { tokens: 100_u64.into(), ..Order::default() };
        let preview = trade(&mut floor, Order { dry_run: true, ..order.clone() }, &None);
        let order = Order { limit: Some(10_000_u64.into()), ..order };
        let key = preview.key.map(|key| key.issued([1; 8], [2; 8]).to_string());
        for (node, delay) in floor.nodes[TAKER..].iter_mut().zip([100, 100 + lag]) {
            node.delay = Duration::from_millis(delay);
            node.trading.order(Side::Buy, order.clone(), key.clone());
        }
        floor.run(seconds(20.0));
        let items = floor.nodes[TAKER..].iter().flat_map(|node| node.trader.items());
        let states = Vec::from_iter(items.map(|item| item.state));
        assert!(!states.contains(&State::Cancelling), "{lag} ms behind: {states:?}");
        assert_eq!(floor.tokens()[TAKER], 1_100);
        floor.world.reorganise(1, Vec::new());
        floor.settle();
        for node in &floor.nodes[TAKER..] {
            let wallet = &node.trader.wallet;
            let own =
                wallet.item_under(key.as_ref().unwrap()).map(|id| wallet.activity(id).unwrap());
            assert!(own.iter().all(|item| item.fee.and(item.coin).is_some()), "{own:?}");
        }
    }
}
