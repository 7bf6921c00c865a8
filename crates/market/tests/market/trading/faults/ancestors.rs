//! A swap must have its maker's least fee rate together with its taker's unconfirmed ancestors.

use super::*;
use crate::trader::send;

const HONEST: &[Habit] = &[Habit::Honest];
const DEAR: Habit = Habit::Misweighing(Some(u64::MAX));

/// Buys at `rate` from a maker that wants 50, with the change of a payment at 1. That one's parent
/// has overpaid, so their plain sum lacks nothing. Gives the purchase's state, or why none was signed.
fn buy_behind_cheap_parent(rate: f64, takers: &[Habit], makers: &[Habit]) -> Result<State, String> {
    let (least_fee_rate, fee_budget) = (Some(50.0), Some(Units(0)));
    let posting = Posting { least_fee_rate, fee_budget, ..Posting::new(ASK, Tokens(100), 600) };
    let mut floor = Floor::with(1, posting);
    let to = floor.nodes[MAKER].trader.wallet.receive(false).coin_address;
    for rate in [500.0, 1.0] {
        let payment = kestrel_wallet::Order { fee_rate: Some(rate), ..send(&to, 1_000).into() };
        floor.nodes[TAKER].trader.place(&mut floor.world, payment);
    }
    (floor.nodes[TAKER].providers, floor.nodes[MAKER].providers) = (takers.into(), makers.into());
    let outcome = floor.order(Order { fee_rate: Some(rate), ..purchase(100, 10_000) });
    let mut items = floor.nodes[TAKER].trader.items().into_iter();
    items.find(|item| item.kind == Kind::Buy).map(|item| item.state).ok_or(format!("{outcome:?}"))
}

#[test]
fn a_taker_cannot_evade_the_least_fee_rate_with_a_cheap_parent() {
    // A taker that hears of no shortfall signs just as a cheat would.
    let cheat = [Habit::Misweighing(Some(0))];
    for makers in [HONEST, &[Habit::Misweighing(None), Habit::Honest, Habit::Honest]] {
        assert_eq!(buy_behind_cheap_parent(50.0, &cheat, makers), Ok(State::Cancelling));
    }
}

#[test]
fn an_honest_taker_hears_of_its_cheap_parent_before_it_signs_and_can_pay_for_it() {
    let refusal = buy_behind_cheap_parent(50.0, HONEST, HONEST).unwrap_err();
    assert!(refusal.contains("name a higher fee rate"), "{refusal}");
    // At no rate does the taker sign what the maker then refuses.
    let states = (70..80).map(|rate| buy_behind_cheap_parent(rate.into(), HONEST, HONEST).ok());
    let mut states: Vec<_> = states.collect();
    states.dedup();
    assert_eq!(states, [None, Some(State::Pending)]);
}

#[test]
fn providers_that_overstate_the_shortfall_or_cannot_tell_it_stop_no_swap() {
    for providers in [&[DEAR, DEAR, Habit::Honest][..], &[DEAR, Habit::Misweighing(None)]] {
        assert_eq!(buy_behind_cheap_parent(100.0, providers, providers), Ok(State::Pending));
    }
}
