//! Swaps that race another taker, or the end of their maker's quote.

use super::*;

#[test]
fn one_provider_that_misses_the_rival_costs_a_beaten_taker_nothing() {
    let terms = Terms { side: Side::Sell, tokens: Tokens(100), price: 10_000 };
    let mut floor = Floor::with(2, Posting::new(terms, Tokens(100), 600));
    floor.nodes[TAKER].providers = vec![Habit::Garbling, Habit::Honest, Habit::Honest];
    beat_to_the_quote(&mut floor);
    floor.mine();
    assert_eq!(floor.outcome(), (1, 0));
}

/// The second taker buys 100 tokens while the first one's signed swap is on its way.
fn beat_to_the_quote(floor: &mut Floor) {
    floor.nodes[TAKER].delay = seconds(2.0);
    floor.buy(Duration::ZERO);
    while !floor.has_signed() {
        assert!(floor.results.is_empty(), "{:?}", floor.results);
        floor.run(seconds(0.1));
    }
    floor.run(seconds(1.0));
    floor.nodes[TAKER].delay = Duration::ZERO;
    floor.nodes[TAKER + 1].trading.order(Side::Buy, purchase(100, 10_000), None);
    floor.run(seconds(20.0));
}

#[test]
fn a_slow_taker_pays_nothing_if_the_quote_goes_to_another_from_other_coins() {
    let terms = Terms { side: Side::Sell, tokens: Tokens(100), price: 10_000 };
    let mut floor = Floor::with(2, Posting::new(terms, Tokens(100), 600));
    floor.nodes[TAKER].delay = seconds(2.0);
    floor.buy(Duration::ZERO);
    while !floor.has_signed() {
        floor.run(seconds(0.1));
    }
    let pocket = floor.nodes[MAKER].trader.wallet.receive(false).token_script;
    floor.world.pay(&pocket, 546, 100);
    floor.mine();
    floor.run(seconds(1.0));
    floor.nodes[TAKER + 1].trading.order(Side::Buy, purchase(100, 10_000), None);
    floor.run(seconds(30.0));
    floor.mine();
    assert_eq!(floor.outcome(), (1, 0));
}

/// A limit. Each swap spends the change of the last, so one output serves takers in turn.
#[test]
fn a_slow_taker_that_a_maker_with_one_output_turns_away_is_told_why_and_pays_nothing() {
    let posting = Posting { fee_budget: Some(Units(0)), ..Posting::new(ASK, Tokens(10), 600) };
    let mut floor = Floor::with(6, posting);
    floor.nodes[TAKER..].iter_mut().for_each(|node| node.delay = seconds(1.4));
    floor.rush(Side::Buy, 10, 1_000);
    floor.run(seconds(90.0));
    floor.mine();
    let refusals = Vec::from_iter(floor.results.iter().filter_map(|it| it.as_ref().err()));
    assert!(refusals.iter().all(|it| it.to_string().contains("the maker is busy")), "{refusals:?}");
    assert!((1..=3).contains(&refusals.len()), "{refusals:?}");
    assert_eq!(floor.outcome(), (6 - refusals.len(), 0));
}

#[test]
fn a_maker_begins_no_swap_that_its_timed_lock_would_cut_short() {
    let mut floor = Floor::new();
    floor.use_lockable_maker();
    assert_eq!(floor.asks(), 1);
    floor.nodes[MAKER].locks_at = Some(seconds(2.5));
    floor.nodes[TAKER].delay = seconds(1.0);
    floor.buy(seconds(2.5));
    floor.nodes[MAKER].trader.wallet.lock();
    floor.run(seconds(30.0));
    floor.mine();
    assert_eq!(floor.outcome(), (0, 0));
}

#[test]
#[should_panic(expected = "open bug K14")]
fn a_taker_pays_nothing_if_its_signed_swap_comes_after_the_quote_has_ended() {
    let mut floor = Floor::new();
    floor.nodes[TAKER].delay = seconds(1.0);
    floor.buy(Duration::ZERO);
    while !floor.has_signed() {
        floor.run(seconds(0.1));
    }
    floor.nodes[MAKER].trader.wallet.withdraw_all();
    let held = std::mem::take(&mut floor.effects).into_iter();
    floor.effects = held.map(|((at, number), it)| ((at + FIRM_FOR, number), it)).collect();
    floor.nodes[TAKER].delay = FIRM_FOR;
    floor.run(seconds(60.0));
    floor.mine();
    assert_eq!(floor.outcome().1, 0, "open bug K14");
}

#[test]
fn a_stopping_maker_completes_the_swap_under_way_and_begins_no_other() {
    let mut floor = Floor::with(2, Posting::new(ASK, Tokens(100), 600));
    floor.nodes[TAKER].delay = seconds(1.0);
    assert_eq!(floor.buy(seconds(2.5)), None);
    floor.nodes[MAKER].trading.close(1);
    floor.nodes[TAKER + 1].trading.order(Side::Buy, purchase(100, 10_000), None);
    floor.run(seconds(30.0));
    floor.mine();
    // The swap is signed at 4 s, and has 2 s to go out.
    assert_eq!((floor.outcome(), floor.drained), ((1, 0), vec![seconds(6.0)]));

    let mut floor = Floor::new();
    floor.nodes[TAKER].trading.close(1);
    floor.run(Duration::ZERO);
    assert_eq!(floor.drained, [Duration::ZERO]);
}
