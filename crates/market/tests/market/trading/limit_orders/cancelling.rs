//! A limit order that has been cancelled, or has read as over, signs nothing more.

use bitcoin::{Transaction, TxOut};
use kestrel_wallet::api::Payee;

use super::*;

impl Floor {
    pub fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) {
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

/// The taker has a passphrase, 1,000 tokens and just these coins.
pub(super) fn floor_with_coins(coins: &[u64]) -> Floor {
    let mut floor = floor_with_bid();
    let mut seller = Trader::lockable(&mut floor.world, 9);
    let to = floor.nodes[MAKER].trader.wallet.receive(false).coin_address;
    seller.place(&mut floor.world, Action::Send { to, amount: None });
    for &coin in coins {
        floor.world.pay(&seller.wallet.receive(false).coin_script, coin, 0);
    }
    floor.nodes[TAKER].trader = seller;
    floor.set_estimate(2);
    floor.mine();
    floor
}

/// A sale of 100 tokens for each lot, above the maker's bid.
pub(super) fn lots(count: u32) -> Order {
    let (rest, tokens) = (Rest { lots: Some(count), ..Rest::default() }, 100 * u64::from(count));
    Order { rest: Some(rest), ..limit_order(tokens, 1_100 * tokens) }
}

impl Floor {
    fn set_estimate(&mut self, rate: u64) {
        self.nodes[TAKER].trader.wallet.estimated([9; 32], 1_000 * rate);
    }

    /// Places a limit sale with no key, and gives its item.
    pub(super) fn rest_sale(&mut self, order: Order) -> u64 {
        self.nodes[TAKER].trading.order(Side::Sell, order, None);
        self.run(seconds(20.0));
        self.results.pop().unwrap().unwrap().order.unwrap().id
    }

    pub(super) fn mempool(&self) -> Vec<Transaction> {
        let is_pending = |tx: &&Transaction| self.world.base.pending(&tx.compute_txid()).is_some();
        self.world.sent.iter().filter(is_pending).cloned().collect()
    }

    /// The fee of each transaction in the mempool, lowest first.
    fn pending_fees(&self) -> Vec<i128> {
        let fee = |tx: &Transaction| {
            let spent = tx.input.iter().map(|input| input.previous_output);
            let spent =
                spent.map(|at| &self.world.transaction(at.txid).unwrap().output[at.vout as usize]);
            let value = |output: &TxOut| i128::from(output.value.to_sat());
            spent.map(value).sum::<i128>() - tx.output.iter().map(value).sum::<i128>()
        };
        let mut fees = Vec::from_iter(self.mempool().iter().map(fee));
        fees.sort_unstable();
        fees
    }

    fn offered(&mut self) -> i128 {
        self.nodes[TAKER].trader.balance(&self.world).tokens.offered.0
    }
}

#[test]
fn a_cancellation_holds_for_conflicted_lots_that_a_fork_brings_back() {
    for is_locked in [false, true] {
        let mut floor = floor_with_coins(&[1_000_000, 50_000]);
        let (id, offer) = floor.nodes[MAKER].trader.list(&mut floor.world, 400, 500_000);
        floor.settle();
        let rival = floor.nodes[MAKER].trader.copied(&floor.world).cancellation(&floor.world, id);
        let to = floor.nodes[MAKER].trader.wallet.receive(false).token_address;
        floor.nodes[TAKER].trader.place(&mut floor.world, Action::Send { to, amount: None });
        floor.mine();
        floor.nodes[TAKER].trader.place(&mut floor.world, Action::Take(offer));
        let order = floor.rest_sale(lots(4));
        let block = floor.mempool();
        floor.world.mine_only(vec![rival]);
        floor.settle();
        assert!(floor.cancel(order, None).advice.warnings[0].contains("reorganisation"));
        if is_locked {
            floor.restart_taker(9);
        }
        floor.world.reorganise(1, block);
        floor.settle();
        assert_eq!(floor.nodes[TAKER].trader.state(order), State::Cancelling);
        floor.mine();
        assert_eq!(
            (floor.offered(), floor.nodes[TAKER].trader.state(order)),
            (0, State::Cancelled)
        );
    }
}

#[test]
fn a_cancellation_holds_for_a_lot_whose_sale_a_fork_undoes() {
    for is_locked in [false, true] {
        let mut floor = floor_with_coins(&[1_000_000]);
        floor.rest_sale(lots(4));
        floor.mine();
        assert_eq!(floor.rival_trades(Side::Buy, 100, 110_000), 100);
        floor.mine();
        floor.cancel_order();
        if is_locked {
            floor.restart_taker(9);
        }
        // The buyer is gone, and sends its purchase no more.
        floor.nodes[RIVAL].trader = Trader::new(&mut floor.world, 10);
        floor.world.reorganise(1, Vec::new());
        floor.world.base.forget_pending();
        floor.settle();
        floor.mine();
        assert_eq!((floor.offered(), floor.progress()), (0, (State::Cancelled, [0, 0, 0])));
    }
}

#[test]
fn an_order_does_not_remake_the_lots_that_another_items_cancellation_has_stopped() {
    let mut floor = floor_with_coins(&[1_000_000, 1_000_000]);
    let to = floor.nodes[MAKER].trader.wallet.receive(false).token_address;
    let payment = floor.nodes[TAKER].trader.place(&mut floor.world, crate::trader::send(&to, 10));
    floor.rest_sale(lots(4));
    assert_eq!(floor.cancel(payment.id, None).agreed.stops.len(), 4);
    floor.mine();
    floor.run(seconds(20.0));
    assert_eq!((floor.offered(), floor.progress()), (0, (State::Cancelled, [0, 0, 0])));
}

#[test]
fn unmined_orders_are_cancelled_whole_though_their_chain_has_no_room_for_a_child_of_each_lot() {
    for first in [0, 1] {
        let mut floor = floor_with_coins(&[1_000_000]);
        let order = || Order { tokens: Units(400), ..lots(8) };
        let orders = [floor.rest_sale(order()), floor.rest_sale(order())];
        floor.cancel(orders[first], None);
        floor.cancel(orders[1 - first], None);
        assert!(floor.world.longest_chain() <= 25);
        // The seller's node need not see the block.
        floor.world.mine(1);
        floor.settle();
        assert_eq!(orders.map(|id| floor.nodes[TAKER].trader.state(id)), [State::Cancelled; 2]);
        assert_eq!(floor.offered(), 0);
        floor.nodes[TAKER].trader.audit(&mut floor.world);
    }
}

#[test]
fn the_cancellations_that_are_kept_for_replaced_lots_pay_the_ordered_rate() {
    let mut floor = floor_with_coins(&[100_000_000]);
    let order = || Order { tokens: Units(400), limit: Some(Units(8_000_000)), ..lots(8) };
    let orders = [floor.rest_sale(order()), floor.rest_sale(order())];
    let openings = floor.mempool();
    let [children, kept] = orders.map(|id| floor.cancel(id, None));
    let warnings = kept.advice.warnings.concat();
    assert!(warnings.contains("replaces a transaction"), "{warnings}");
    // The replacement has a far higher rate, since it pays for the openings that it evicts.
    assert!(kept.fee.0 < 4 * children.fee.0, "{:?} after {:?}", kept.fee, children.fee);
    floor.world.mine_only(openings);
    floor.settle();
    assert_eq!(floor.pending_fees(), [children.fee.0 / 8; 16]);
    assert!(children.fee <= kept.fee, "the preview is for the dearer outcome");
}

#[test]
fn a_cancellation_pays_what_its_preview_said_and_not_for_a_cheap_payment_that_waits() {
    let mut floor = floor_with_coins(&[10_000_000, 10_000_000]);
    let order = floor.rest_sale(lots(4));
    floor.mine();
    let to = floor.nodes[MAKER].trader.wallet.receive(false).coin_address;
    let list = Action::SendMany(vec![Payee { to, amount: Units(10_000) }; 200]);
    let list = floor.nodes[TAKER].trader.place(&mut floor.world, list).fee.unwrap().0;
    let fee = floor.cancel(order, Some(50.0)).fee.0;
    assert_eq!(floor.pending_fees().iter().sum::<i128>(), list + fee);
    assert!(fee < 4 * 50 * 250, "{fee}");
}

#[test]
fn a_cancellation_that_would_cost_more_than_was_agreed_changes_nothing() {
    let mut floor = floor_with_coins(&[1_000_000]);
    let order = floor.rest_sale(lots(4));
    floor.mine();
    floor.nodes[TAKER].trader.wallet.lock();
    let before = floor.nodes[TAKER].trader.items();
    let Preview { mut agreed, fee, .. } = floor.preview_cancel(order, Some(50.0));
    agreed.fee = Some(Units(fee.0 - 1));
    let cancel =
        kestrel_wallet::Order { agreed, fee_rate: Some(50.0), ..Action::Cancel(order).into() };
    let seller = &mut floor.nodes[TAKER].trader;
    seller.unlock();
    assert!(matches!(seller.order(&mut floor.world, cancel), Err(Error::Changed(_))));
    assert_eq!(seller.items(), before);
    seller.audit(&mut floor.world);
    assert_eq!(floor.mempool(), []);
}

#[test]
fn in_a_fee_spike_each_lot_that_no_coin_can_pay_for_is_cancelled_with_its_whole_reserve() {
    for (coin, count, is_mined) in [(52_000, 4, true), (52_000, 8, true), (26_000, 8, false)] {
        let mut floor = floor_with_coins(&[coin]);
        let order = floor.rest_sale(lots(count));
        if is_mined {
            floor.mine();
        }
        let openings = floor.pending_fees();
        floor.set_estimate(100);
        let preview = floor.cancel(order, None);
        assert!(preview.advice.warnings[0].contains("may be slow"));
        let fees = floor.pending_fees().split_off(openings.len());
        assert_eq!(
            (fees.len(), fees[0], fees.iter().sum()),
            (count as usize, 1_900, preview.fee.0)
        );
        floor.mine();
        assert_eq!(floor.progress(), (State::Cancelled, [0, 0, 0]));
    }
}

#[test]
fn a_cancelled_order_does_not_send_its_refused_purchase_again() {
    let (mut floor, _) = floor_with(&[(100, 8_000)]);
    floor.nodes[TAKER].is_sending = true;
    floor.nodes[TAKER].trading.order(Side::Buy, limit_order(100, 8_000), None);
    floor.run(Duration::ZERO);
    let purchase = floor.unsent_swap().compute_txid();
    floor.nodes[TAKER].trader.wallet.submitted(purchase, Some("min relay fee not met"));
    floor.turn(TAKER);
    floor.run(seconds(20.0));
    assert_eq!(floor.progress().1[0], 0);
    floor.cancel_order();
    floor.nodes[TAKER].is_sending = false;
    floor.mine();
    assert_eq!((floor.tokens()[1], floor.progress()), (1_000, (State::Cancelled, [0, 0, 0])));
}

#[test]
fn a_cancellations_preview_names_the_fees_for_refused_lots_that_are_mined_after_all() {
    let mut floor = floor_with_bid();
    let sent = floor.world.sent.len();
    floor.place_order(TAKER, Side::Sell, limit_order(400, 720_000)).unwrap();
    let (openings, before) = (floor.world.sent[sent..].to_vec(), floor.own_order());
    floor.nodes[TAKER].trader.wallet.submitted(openings[0].compute_txid(), Some("no"));
    let preview = floor.cancel(before.id, None);
    let warnings = preview.advice.warnings.concat();
    assert!(warnings.contains("lots are mined before this replaces them"), "{warnings}");
    floor.world.mine_only(openings);
    floor.settle();
    floor.mine();
    assert_eq!(floor.own_order().state, State::Cancelled);
    let [before, after] = [before, floor.own_order()].map(|it| it.order.unwrap().fee.unwrap().0);
    assert_eq!([Some(preview.fee), preview.agreed.fee], [Some(Units(after - before)); 2]);
}

#[test]
fn a_cancellation_just_after_a_start_reaches_a_refused_purchase() {
    let (mut floor, _) = floor_with(&[(100, 8_000)]);
    floor.place_order(TAKER, Side::Buy, limit_order(100, 8_000)).unwrap();
    let purchase = floor.world.sent.last().unwrap().compute_txid();
    floor.world.base.forget_pending();
    floor.nodes[TAKER].trader.wallet.submitted(purchase, Some("min relay fee not met"));
    floor.nodes[TAKER].trader.save();
    floor.restart_taker(9);
    floor.cancel_order();
    assert_eq!((floor.tokens()[1], floor.own_order().state), (1_000, State::Cancelled));
}
