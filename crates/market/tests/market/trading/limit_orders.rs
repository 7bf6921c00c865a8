//! Orders that trade what crosses the book, and leave the rest there.

mod cancelling;
mod checks;
mod random;
mod refusals;
mod resting;
mod table;

use kestrel_market::api::{Rest, RowKind};
use kestrel_wallet::Selection;
use kestrel_wallet::api::{Activity, Outcome, Preview};
use kestrel_wallet::limits::WORKING_SECONDS;

use super::losers::{RIVAL, floor_with};
use super::*;

fn limit_order(tokens: u64, limit: u64) -> Order {
    let rest = Some(Rest::default());
    Order { tokens: tokens.into(), limit: Some(limit.into()), rest, ..Order::default() }
}

/// The maker bids for 100 tokens at 1,000 each.
fn floor_with_bid() -> Floor {
    let bid = Terms { side: Side::Buy, tokens: Tokens(100), price: 100_000 };
    Floor::with(2, Posting { fee_budget: Some(Units(0)), ..Posting::new(bid, Tokens(10), 86_400) })
}

impl Floor {
    fn place_order(
        &mut self,
        node: usize,
        side: Side,
        order: Order,
    ) -> Result<Box<Traded>, OrderError> {
        let key = order.rest.map(|_| "key".into());
        self.nodes[node].trading.order(side, order, key);
        self.run(seconds(20.0));
        self.results.pop().unwrap()
    }

    /// The tokens that the rival can trade at once.
    fn rival_trades(&mut self, side: Side, tokens: u64, limit: u64) -> i128 {
        let order = Order { rest: None, ..limit_order(tokens, limit) };
        self.place_order(RIVAL, side, order)
            .map_or(0, |traded| traded.tokens.0 - traded.undecided.0)
    }

    /// The taker's one order, which must be all that its folded history has of trades.
    fn own_order(&self) -> Activity {
        let folded = Selection { folded: true, ..Selection::default() };
        let mut items = self.nodes[TAKER].trader.wallet.select(None, 999, folded).items;
        items.retain(|item| !matches!(item.kind, Kind::Receive | Kind::Send));
        assert_eq!(items.len(), 1, "{items:?}");
        items.remove(0)
    }

    /// Its state, and the tokens that it has traded, has listed and has yet to place.
    fn progress(&self) -> (State, [i128; 3]) {
        let Activity { state, order, .. } = self.own_order();
        let order = order.unwrap();
        (state, [order.traded.0, order.resting.0, order.unplaced.0])
    }

    fn restart_taker(&mut self, seed: u8) {
        self.effects.retain(|_, (node, _)| *node != TAKER);
        let taker = &mut self.nodes[TAKER];
        taker.trader.restart_paused(&self.world);
        (taker.trading, taker.is_sending) = (Trading::new([seed; 32]), false);
    }

    fn cancel_order(&mut self) -> Units {
        self.cancel(self.own_order().id, None).fee
    }

    fn preview_cancel(&mut self, id: u64, fee_rate: Option<f64>) -> Preview {
        let dry_run =
            kestrel_wallet::Order { dry_run: true, fee_rate, ..Action::Cancel(id).into() };
        match self.nodes[TAKER].trader.wallet.place(&self.world.shown(), 0, &dry_run) {
            Ok(Outcome::Preview(preview)) => preview,
            other => panic!("no preview: {other:?}"),
        }
    }

    /// Cancels one of the taker's items as a client does, on its preview's terms.
    fn cancel(&mut self, id: u64, fee_rate: Option<f64>) -> Preview {
        let preview = self.preview_cancel(id, fee_rate);
        let (agreed, fee_rate) = (preview.agreed.clone(), Some(preview.fee_rate));
        let cancel = kestrel_wallet::Order { agreed, fee_rate, ..Action::Cancel(id).into() };
        self.nodes[TAKER].trader.place(&mut self.world, cancel);
        self.turn(TAKER);
        preview
    }
}

#[test]
fn a_purchase_takes_the_rows_within_its_limit_and_bids_for_the_rest_until_it_is_filled() {
    let (mut floor, _) = floor_with(&[(100, 8_000), (100, 12_000)]);
    let preview =
        floor.place_order(TAKER, Side::Buy, Order { dry_run: true, ..limit_order(500, 55_000) });
    let Traded { tokens, rest, max_fee, key, .. } = *preview.unwrap();
    assert_eq!((tokens.0, rest.unwrap().tokens.0, key.unwrap().names_coin()), (400, 100, false));
    for _ in 0..2 {
        let traded =
            floor.place_order(TAKER, Side::Buy, Order { max_fee, ..limit_order(500, 55_000) });
        assert_eq!(traded.unwrap().price, Some(Units(38_000)));
        assert_eq!(floor.progress(), (State::Negotiating, [400, 100, 0]));
    }
    assert_eq!([60, 60, 60].map(|it| floor.rival_trades(Side::Sell, it, 6_600)), [60, 40, 0]);
    assert_eq!(floor.progress(), (State::Pending, [500, 0, 0]));
    assert_eq!(floor.tokens()[1], 1_500);
    assert_eq!(floor.own_order().order.unwrap().price, Some(Units(49_000)));
    floor.world.mine(6);
    floor.settle();
    assert_eq!(floor.progress(), (State::Final, [500, 0, 0]));
    floor.nodes[TAKER].trader.audit(&mut floor.world);
}

#[test]
fn a_sale_rests_as_lots_that_sell_apart_and_one_step_cancels_the_others() {
    let mut floor = floor_with_bid();
    // With these, a free choice would open the lots without the swap's change.
    let to = floor.nodes[TAKER].trader.wallet.receive(false);
    for _ in 0..2 {
        floor.world.pay(&to.coin_script, 500_000, 0);
        floor.world.pay(&to.token_script, 546, 1_000);
    }
    floor.mine();
    let dry_run = Order { dry_run: true, ..limit_order(800, 720_000) };
    let max_fee = floor.place_order(TAKER, Side::Sell, dry_run).unwrap().max_fee;
    floor.place_order(TAKER, Side::Sell, Order { max_fee, ..limit_order(800, 720_000) }).unwrap();
    assert_eq!(floor.progress(), (State::Negotiating, [100, 700, 0]));
    floor.mine();
    assert_eq!(floor.rival_trades(Side::Buy, 400, 360_000), 350);
    floor.mine();
    assert_eq!(floor.progress(), (State::Negotiating, [450, 350, 0]));
    assert!(floor.cancel_order() > Units(0));
    assert_eq!(floor.progress(), (State::Cancelling, [450, 0, 0]));
    floor.mine();
    assert_eq!(floor.progress(), (State::Confirmed, [450, 0, 0]));
    assert_eq!(floor.nodes[TAKER].trader.balance(&floor.world).tokens.spendable, Units(2_550));
    floor.nodes[TAKER].trader.audit(&mut floor.world);
}

#[test]
fn an_order_can_be_cancelled_before_any_block_and_then_trades_nothing() {
    for kind in [RowKind::Live, RowKind::Standing] {
        let mut floor = floor_with_bid();
        let lots = (kind == RowKind::Standing).then_some(8);
        let rest = Some(Rest { kind: Some(kind), lots, ..Rest::default() });
        floor.place_order(TAKER, Side::Sell, Order { rest, ..limit_order(800, 880_000) }).unwrap();
        assert_eq!(floor.progress(), (State::Negotiating, [0, 800, 0]));
        assert_eq!(floor.cancel_order() == Units(0), kind == RowKind::Live);
        floor.mine();
        assert_eq!(floor.rival_trades(Side::Buy, 100, 110_000), 0);
        assert_eq!(floor.progress(), (State::Cancelled, [0, 0, 0]));
    }
}

#[test]
fn an_order_that_is_outbid_after_its_reply_takes_the_next_row_unless_it_has_been_stopped() {
    let stops: [fn(&mut Floor); 5] = [
        |_| {},
        |floor| _ = floor.cancel_order(),
        |floor| _ = floor.nodes[TAKER].trader.wallet.withdraw_all(),
        |floor| floor.nodes[TAKER].trader.wallet.mark_as_copy(),
        |floor| floor.run(Duration::from_secs(WORKING_SECONDS)),
    ];
    for (nth, stop) in stops.into_iter().enumerate() {
        let (mut floor, offers) = floor_with(&[(100, 8_000), (100, 9_500)]);
        let rival = &mut floor.nodes[RIVAL].trader;
        let take = Action::Take(offers[0].clone()).into();
        rival.wallet.place(&floor.world.shown(), 0, &take).unwrap();
        rival.save();
        let outbidding = rival.wallet.poll_send().unwrap().transactions;
        floor.place_order(TAKER, Side::Buy, limit_order(120, 11_400)).unwrap();
        stop(&mut floor);
        floor.world.mine_only(outbidding);
        floor.settle();
        floor.run(seconds(5.0));
        assert_eq!(floor.tokens()[1], if nth == 0 { 1_100 } else { 1_000 }, "{nth}");
    }
}

#[test]
fn a_loser_takes_the_next_row_and_lists_its_rest_after_a_restart() {
    let (mut floor, offers) = floor_with(&[(100, 8_000), (100, 9_500)]);
    floor.outrun(limit_order(120, 11_400), Some("key".into()), &offers[0]);
    floor.nodes[TAKER].trader.save();
    floor.restart_taker(9);
    floor.settle();
    floor.run(seconds(5.0));
    assert_eq!(floor.progress(), (State::Negotiating, [100, 20, 0]));
    assert_eq!(floor.tokens()[1], 1_100);
    assert_eq!(
        floor.place_order(TAKER, Side::Buy, limit_order(120, 11_400)).unwrap().tokens,
        Units(100)
    );
}

#[test]
fn a_lost_swap_that_is_mined_after_all_shuts_out_the_fills_of_the_rest() {
    let (mut floor, offers) = floor_with(&[(100, 8_000)]);
    floor.outrun(limit_order(120, 11_400), None, &offers[0]);
    let lost = floor.unsent_swap();
    floor.deliver();
    assert_eq!(floor.progress(), (State::Negotiating, [0, 120, 0]));
    assert_eq!(floor.rival_trades(Side::Sell, 50, 4_750), 50);
    floor.world.mine_only(vec![lost]);
    floor.settle();
    assert_eq!(floor.progress(), (State::Negotiating, [100, 20, 0]));
    assert_eq!(floor.rival_trades(Side::Sell, 120, 11_400), 20);
    assert_eq!(floor.tokens()[1], 1_120);
}

#[test]
fn a_rest_that_would_cross_a_row_waits_and_says_why() {
    let ask = Terms { side: Side::Sell, tokens: Tokens(300), price: 30_000 };
    let posting = Posting { least_fee_rate: Some(50.0), ..Posting::new(ask, Tokens(100), 600) };
    let mut floor = Floor::with(2, posting);
    let refusal = floor.place_order(TAKER, Side::Buy, limit_order(400, 80_000)).unwrap_err();
    assert!(matches!(refusal, OrderError::Wallet(Error::Crossed(_))), "{refusal}");
    floor.nodes[RIVAL].trader.list(&mut floor.world, 100, 15_000);
    floor.mine();
    floor.place_order(TAKER, Side::Buy, limit_order(400, 80_000)).unwrap();
    assert_eq!(floor.progress(), (State::Negotiating, [100, 0, 300]));
    assert!(floor.own_order().paused.unwrap().contains("over an ask"));
    assert_eq!(floor.nodes[TAKER].trader.wallet.orders_with_work(), [floor.own_order().id]);
    floor.nodes[MAKER].trader.wallet.withdraw_all();
    floor.settle();
    floor.mine();
    floor.run(seconds(5.0));
    assert!(floor.nodes[TAKER].trader.wallet.orders_with_work().is_empty());
    assert_eq!(floor.progress(), (State::Negotiating, [100, 300, 0]));
}

#[test]
fn a_malformed_or_unfunded_order_is_refused_before_it_trades() {
    let (mut floor, _) = floor_with(&[(100, 8_000)]);
    let with = |rest| Order { rest: Some(rest), ..limit_order(200, 18_000) };
    let (standing, usual) = (Some(RowKind::Standing), Rest::default());
    for (side, order, why) in [
        (Side::Buy, with(Rest { kind: standing, ..usual }), "only a sale"),
        (Side::Buy, with(Rest { lots: Some(2), ..usual }), "no lots"),
        (Side::Buy, with(Rest { seconds: Some(86_401), ..usual }), "lasts from"),
        (Side::Sell, with(Rest { lots: Some(0), ..usual }), "1 to 8 lots"),
        (Side::Sell, with(Rest { seconds: Some(0), ..usual }), "can last from"),
        (Side::Buy, Order { limit: None, dry_run: true, ..with(usual) }, "needs a `limit`"),
        (Side::Buy, limit_order(20_000, 1_800_000), "can be spent now"),
        (Side::Sell, limit_order(1_001, 1_800_000), "can be spent now"),
        (Side::Sell, limit_order(1, 200), "at least"),
    ] {
        let refusal = floor.place_order(TAKER, side, order).unwrap_err().to_string();
        assert!(refusal.contains(why), "{refusal}");
    }
    assert!(floor.nodes[TAKER].trader.items().iter().all(|item| item.kind == Kind::Receive));
}

#[test]
fn a_live_sale_is_filled_in_parts_while_its_wallet_pays_from_the_same_coins() {
    let mut floor = floor_with_bid();
    let rest = Some(Rest { kind: Some(RowKind::Live), ..Rest::default() });
    floor.place_order(TAKER, Side::Sell, Order { rest, ..limit_order(300, 300_000) }).unwrap();
    let to = floor.nodes[MAKER].trader.wallet.receive(false).coin_address;
    for traded in [80, 80, 40, 0] {
        let order = Order { rest: None, ..limit_order(80, 80_000) };
        let result = floor.place_order(RIVAL, Side::Buy, order);
        assert_eq!(
            result.as_ref().map_or(0, |it| it.tokens.0 - it.undecided.0),
            traded,
            "{result:?}"
        );
        floor.mine();
        floor.nodes[TAKER].trader.place(&mut floor.world, crate::trader::send(&to, 200_000));
        floor.settle();
    }
    assert_eq!(floor.progress(), (State::Confirmed, [300, 0, 0]));
}

#[test]
fn an_order_that_is_cancelled_in_mid_race_signs_for_no_other_row() {
    let (mut floor, offers) = floor_with(&[(100, 8_000), (100, 9_500)]);
    floor.outrun(limit_order(120, 11_400), None, &offers[0]);
    floor.cancel_order();
    floor.deliver();
    assert_eq!(floor.tokens()[1], 1_000);
    assert_eq!(floor.progress(), (State::Cancelled, [0, 0, 0]));
}

#[test]
fn an_order_whose_coin_is_paid_away_whole_stays_ended_if_that_payment_fails() {
    let (mut floor, _) = floor_with(&[]);
    floor.place_order(TAKER, Side::Buy, limit_order(120, 11_400)).unwrap();
    let to = floor.nodes[MAKER].trader.wallet.receive(false).coin_address;
    let sweep =
        floor.nodes[TAKER].trader.place(&mut floor.world, Action::Send { to, amount: None });
    assert_eq!(floor.progress(), (State::Cancelled, [0, 0, 0]));
    floor.nodes[TAKER].trader.place(&mut floor.world, Action::Cancel(sweep.id));
    floor.mine();
    assert_eq!(floor.progress(), (State::Cancelled, [0, 0, 0]));
}

#[test]
fn an_order_that_a_cancellation_ends_stays_ended_if_that_loses() {
    let (mut floor, _) = floor_with(&[]);
    let to = floor.nodes[TAKER].trader.wallet.receive(false).coin_address;
    let paid = floor.nodes[TAKER].trader.place(&mut floor.world, Action::Send { to, amount: None });
    let payment = floor.world.sent.last().unwrap().clone();
    floor.place_order(TAKER, Side::Buy, limit_order(120, 11_400)).unwrap();
    assert!(floor.cancel(paid.id, None).advice.warning.unwrap().contains("Order again"));
    floor.world.mine_only(vec![payment]);
    floor.mine();
    assert_eq!(floor.progress(), (State::Cancelled, [0, 0, 0]));
}

#[test]
fn an_order_that_has_made_up_for_a_swap_lists_only_its_rest_if_that_is_mined_after_all() {
    let (mut floor, _) = floor_with(&[(100, 8_000)]);
    let traded = floor.place_order(TAKER, Side::Buy, limit_order(120, 11_400)).unwrap();
    let swap = traded.fills[0].item.as_ref().unwrap().txid.unwrap();
    floor.nodes[TAKER].trader.wallet.submitted(swap, Some("txn-mempool-conflict"));
    floor.turn(TAKER);
    floor.run(seconds(5.0));
    assert_eq!(floor.progress(), (State::Negotiating, [0, 120, 0]));
    floor.mine();
    assert_eq!(floor.progress(), (State::Negotiating, [100, 20, 0]));
    let quotes = floor.nodes[TAKER].trader.wallet.open_quotes(0);
    assert_eq!(quotes.iter().map(|quote| quote.most.0).sum::<u64>(), 20);
}
