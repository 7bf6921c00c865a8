//! A limit order that has been cancelled, or has read as over, signs nothing more.

use super::*;

impl Floor {
    fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        let deadline = self.now + seconds(60.0);
        while !is_done(self) {
            assert!(self.now < deadline, "{:?}", self.results);
            self.run(seconds(0.1));
        }
    }
}

#[test]
fn an_order_that_is_cancelled_in_mid_swap_signs_no_other_version() {
    let (mut floor, _) = floor_with(&[]);
    floor.nodes[TAKER].delay = seconds(2.0);
    floor.nodes[TAKER].trading.order(Side::Buy, limit_order(100, 10_000), None);
    floor.run_until(|floor| floor.nodes[TAKER].trader.items()[0].kind == Kind::Order);
    // The rival overtakes the signed swap, so the maker will ask for another version.
    floor.run(seconds(1.0));
    let order = Order { rest: None, ..limit_order(100, 10_000) };
    floor.nodes[RIVAL].trading.order(Side::Buy, order, None);
    floor.cancel_order();
    floor.run(seconds(60.0));
    assert_eq!(floor.tokens(), [900, 1_000]);
    assert_eq!(floor.progress(), (State::Cancelled, [0, 0, 0]));
}

#[test]
fn an_order_does_not_read_as_over_while_a_taker_has_its_promise() {
    for (expires, is_completed) in [(false, true), (true, true), (false, false), (true, false)] {
        let (mut floor, _) = floor_with(&[]);
        let rest = Some(Rest { seconds: expires.then_some(22), ..Rest::default() });
        floor.place_order(TAKER, Side::Buy, Order { rest, ..limit_order(100, 9_000) }).unwrap();
        floor.nodes[RIVAL].delay = seconds(1.0);
        let sale = Order { rest: None, ..limit_order(40, 3_600) };
        floor.nodes[RIVAL].trading.order(Side::Sell, sale, None);
        floor.run(seconds(2.5));
        if !expires {
            floor.cancel_order();
        }
        assert_eq!(floor.progress(), (State::Cancelling, [0, 0, 0]));
        if !is_completed {
            floor.hosts.iter_mut().for_each(|host| host.1 = Habit::Silent);
        }
        floor.run(seconds(30.0));
        let end = if is_completed { (State::Pending, 40) } else { (State::Cancelled, 0) };
        assert_eq!(floor.progress(), (end.0, [end.1, 0, 0]));
        floor.nodes[TAKER].trader.audit_events();
    }
}

#[test]
fn an_order_that_has_read_as_done_for_lack_of_a_coin_stays_so_if_that_comes_back() {
    let ask = Terms { side: Side::Sell, tokens: Tokens(300), price: 30_000 };
    let posting = Posting { least_fee_rate: Some(50.0), ..Posting::new(ask, Tokens(100), 600) };
    let mut floor = Floor::with(2, posting);
    floor.nodes[RIVAL].trader.list(&mut floor.world, 100, 15_000);
    floor.mine();
    floor.place_order(TAKER, Side::Buy, limit_order(400, 80_000)).unwrap();
    floor.mine();
    let to = floor.nodes[MAKER].trader.wallet.receive(false).coin_address;
    let sweep =
        floor.nodes[TAKER].trader.place(&mut floor.world, Action::Send { to, amount: None });
    assert_eq!(floor.progress(), (State::Confirmed, [100, 0, 0]));
    floor.nodes[TAKER].trader.place(&mut floor.world, Action::Cancel(sweep.id));
    floor.mine();
    assert_eq!(floor.progress(), (State::Confirmed, [100, 0, 0]));
}

#[test]
fn an_order_whose_lots_rest_on_a_replaced_swap_is_cancelled_whole() {
    let mut floor = floor_with_bid();
    floor.place_order(TAKER, Side::Sell, limit_order(800, 720_000)).unwrap();
    let maker = &mut floor.nodes[MAKER].trader;
    let back_out = Action::Cancel(maker.items()[0].id).into();
    maker.place(&mut floor.world, kestrel_wallet::Order { fee_rate: Some(200.0), ..back_out });
    floor.nodes[TAKER].trader.wallet.resend();
    floor.settle();
    floor.run(seconds(20.0));
    floor.cancel_order();
    floor.mine();
    assert_eq!(floor.rival_trades(Side::Buy, 800, 720_000), 0);
    assert_eq!(floor.progress(), (State::Cancelled, [0, 0, 0]));
}

#[test]
fn no_lot_of_a_cancelled_order_stays_on_offer_if_a_refused_opening_is_mined_after_all() {
    for has_coin in [true, false] {
        let mut floor = floor_with_bid();
        if !has_coin {
            let mut seller = Trader::new(&mut floor.world, 9);
            floor.world.pay(&seller.wallet.receive(false).token_script, 546, 1_000);
            floor.nodes[TAKER].trader = seller;
            floor.mine();
        }
        let traded = floor.place_order(TAKER, Side::Sell, limit_order(800, 720_000)).unwrap();
        let swap = traded.fills[0].item.as_ref().unwrap().txid.unwrap();
        let mut block = floor.world.sent.clone();
        block.retain(|tx| floor.world.base.pending(&tx.compute_txid()).is_some());
        floor.nodes[TAKER].trader.wallet.submitted(swap, Some("txn-mempool-conflict"));
        floor.cancel_order();
        floor.world.mine_only(block);
        floor.settle();
        assert_eq!(floor.progress(), (State::Cancelling, [100, 0, 0]));
        floor.mine();
        assert_eq!(floor.rival_trades(Side::Buy, 800, 720_000), 0);
        assert_eq!(floor.progress(), (State::Confirmed, [100, 0, 0]));
    }
}
