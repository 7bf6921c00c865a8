//! Makers and providers that do not answer, and a taker whose own node is paused.

use super::*;

impl Floor {
    /// Three makers ask 10,000 for 100 tokens and answer no call. Lots of 100 stand at these prices.
    fn with_sleepers(prices: &[u64]) -> Self {
        let posting = Posting::new(ASK, Tokens(100), 600);
        let mut floor = Self::with(3, posting);
        for &price in prices {
            floor.nodes[MAKER].trader.list(&mut floor.world, 100, price);
        }
        floor.mine();
        for node in &mut floor.nodes[TAKER + 1..] {
            node.trader.wallet.quote(&floor.world.shown(), 0, &posting).unwrap();
        }
        floor.mine();
        floor.hosts.iter_mut().for_each(|host| host.1 = Habit::Silent);
        assert_eq!(floor.asks(), 3 + prices.len());
        floor
    }

    /// The taker's node stands still for all of the order's time, while it waits for the first maker.
    fn order_with_a_pause(&mut self, order: Order) -> Result<Box<Traded>, OrderError> {
        self.nodes[TAKER].trading.order(Side::Buy, order, None);
        self.run(seconds(1.0));
        self.now += seconds(15.0);
        self.run(seconds(30.0));
        self.results.pop().unwrap()
    }
}

#[test]
fn nobody_signs_for_coins_that_no_provider_vouches_for() {
    for index in [TAKER, MAKER] {
        let mut floor = Floor::new();
        floor.nodes[TAKER].delay = seconds(1.0);
        // The maker has given its share by then, and the taker has not asked about it.
        assert_eq!(floor.buy(seconds(2.5)), None);
        floor.nodes[index].providers = vec![Habit::Silent];
        floor.run(seconds(30.0));
        let outcome = floor.results.pop().unwrap();
        assert_eq!((floor.has_signed(), outcome.is_ok()), (index == MAKER, index == MAKER));
        assert_eq!(floor.tokens(), [1_000, 1_000]);
        assert!(index == MAKER || floor.asks() == 1, "the maker is not at fault");
    }
}

#[test]
fn a_pause_of_the_takers_node_hides_no_maker_and_its_swap_is_not_reported_as_failed() {
    let mut floor = Floor::new();
    floor.nodes[MAKER].delay = seconds(1.0);
    assert_eq!(floor.buy(seconds(2.5)), None);
    assert!(floor.has_signed());
    floor.nodes[MAKER].is_sending = true;
    floor.effects.clear();
    floor.now += seconds(20.0);
    floor.run(seconds(10.0));
    let traded = floor.results.pop().unwrap().unwrap();
    assert_eq!((traded.tokens, traded.undecided), (Units(100), Units(100)));
    assert!(traded.advice.warnings[0].contains("may still go through"));
    assert_eq!(floor.asks(), 1);
}

#[test]
fn orders_that_fail_together_hide_a_maker_no_longer_than_one_does() {
    let mut floor = Floor::new();
    floor.hosts.iter_mut().for_each(|host| host.1 = Habit::Silent);
    (0..10).for_each(|_| floor.rush(Side::Buy, 10, 1_000));
    floor.run(seconds(30.0));
    assert_eq!((floor.results.len(), floor.asks()), (10, 0));
    (0..2).for_each(|_| floor.mine());
    assert_eq!(floor.asks(), 1);
}

#[test]
fn an_order_that_sleeping_makers_have_used_up_says_whether_rows_are_left() {
    let mut floor = Floor::with_sleepers(&[]);
    let outcome = floor.order(purchase(100, 11_000));
    assert!(matches!(outcome, Err(OrderError::NoMatch(Some(_)))), "{outcome:?}");

    let mut floor = Floor::with_sleepers(&[10_500]);
    let refusal = floor.order_with_a_pause(purchase(100, 11_000)).unwrap_err().to_string();
    assert!(refusal.contains("has left rows untried"), "{refusal}");
    assert_eq!(floor.order(purchase(100, 11_000)).unwrap().price.unwrap(), Units(10_500));
}

#[test]
fn a_first_order_gets_past_three_sleeping_makers() {
    for dry_run in [true, false] {
        let mut floor = Floor::with_sleepers(&[10_500]);
        floor.nodes[TAKER].trading.order(
            Side::Buy,
            Order { dry_run, ..purchase(100, 11_000) },
            None,
        );
        floor.run(seconds(7.0));
        let traded = floor.results.pop().unwrap().unwrap();
        let absent = traded.skipped.iter().filter(|cause| cause.contains("can't be reached"));
        assert_eq!((traded.price.unwrap(), absent.count()), (Units(10_500), 3));
        // The silence may have been the taker's own, so it hides only the maker that was asked to trade.
        assert_eq!(floor.asks(), if dry_run { 4 } else { 2 });
    }
}

#[test]
fn an_order_that_gives_up_after_a_fill_says_that_it_left_rows_untried() {
    let mut floor = Floor::with_sleepers(&[5_000, 10_500]);
    let traded = floor.order_with_a_pause(purchase(200, 22_000)).unwrap();
    assert_eq!(traded.price.unwrap(), Units(5_000));
    assert!(traded.skipped.last().unwrap().contains("ran out of time"), "{:?}", traded.skipped);
}

#[test]
fn a_prompt_taker_pays_nothing_if_the_makers_providers_give_no_verdict() {
    let mut floor = Floor::new();
    floor.nodes[MAKER].providers = vec![Habit::Silent];
    floor.buy(seconds(60.0));
    floor.mine();
    assert_eq!(floor.outcome().1, 0);
}

#[test]
fn a_maker_trades_as_soon_as_one_of_its_providers_is_back() {
    let mut floor = Floor::new();
    floor.nodes[MAKER].providers = vec![Habit::Silent; 3];
    assert_eq!(floor.buy(seconds(5.0)), None);
    assert!(!floor.has_signed());
    floor.nodes[MAKER].providers[2] = Habit::Honest;
    floor.run(seconds(2.0));
    assert_eq!(state_of(&floor.results.pop().unwrap().unwrap()), State::Pending);
}

#[test]
fn three_sleeping_makers_cost_a_preview_and_its_order_one_short_wait() {
    for dry_runs in [&[false][..], &[true, false]] {
        let mut floor = Floor::with_sleepers(&[10_500]);
        for (&dry_run, wait) in dry_runs.iter().zip([1.4, 0.0]) {
            let order = Order { dry_run, ..purchase(100, 11_000) };
            floor.nodes[TAKER].trading.order(Side::Buy, order, None);
            floor.run(seconds(wait));
            assert_eq!(floor.results.pop().unwrap().unwrap().price, Some(Units(10_500)));
        }
    }
}

#[test]
fn a_slow_maker_is_waited_for_if_the_takers_own_line_is_slow_or_no_other_row_will_do() {
    for (slow, limit, price) in
        [(TAKER, 11_000, 10_000), (MAKER, 10_000, 10_000), (MAKER, 11_000, 10_500)]
    {
        let mut floor = Floor::new();
        floor.nodes[MAKER].trader.list(&mut floor.world, 100, 10_500);
        floor.mine();
        floor.run(seconds(5.0));
        floor.nodes[slow].delay = seconds(1.8);
        assert_eq!(floor.order(purchase(100, limit)).unwrap().price, Some(Units(price)));
    }
}

#[test]
fn a_pause_of_the_takers_node_makes_no_maker_overdue() {
    let mut floor = Floor::new();
    floor.nodes[MAKER].trader.list(&mut floor.world, 100, 10_500);
    floor.mine();
    floor.run(seconds(5.0));
    floor.nodes[MAKER].delay = seconds(0.8);
    floor.nodes[TAKER].trading.order(Side::Buy, purchase(100, 11_000), None);
    floor.run(seconds(0.5));
    floor.now += seconds(3.0);
    floor.turn(TAKER);
    floor.run(seconds(30.0));
    assert_eq!(floor.results.pop().unwrap().unwrap().price, Some(Units(10_000)));
}
