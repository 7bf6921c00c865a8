//! What a seller leaves with the providers.

use bitcoin::consensus::{deserialize, serialize};
use kestrel_market::Effect;
use kestrel_market::limits::{HANDOVER_CALLS, HANDOVER_TIME};
use kestrel_messages::limits::MAX_QUERY_ENDINGS;
use kestrel_wallet::api::Activity;

use super::*;

impl Floor {
    /// The taker offers one token for ten minutes.
    fn sell_with_end(&mut self) -> Activity {
        let sell = Action::Sell { tokens: Units(1), price: Units(9_000), seconds: Some(600) };
        self.nodes[TAKER].lead = Duration::from_secs(1_800_000_000);
        self.nodes[TAKER].trader.place(&mut self.world, sell)
    }

    fn holders(&self, id: u64) -> Option<usize> {
        self.nodes[TAKER].trader.wallet.activity(id).unwrap().offer.unwrap().end_held_by
    }
}

#[test]
fn a_new_roster_gets_the_endings_at_once_and_a_dropped_provider_no_longer_counts() {
    for (habit, holders) in [(Habit::Silent, 0), (Habit::Honest, 1)] {
        let mut floor = Floor::new();
        let id = floor.sell_with_end().id;
        floor.mine();
        floor.run(seconds(1.0));
        assert_eq!(floor.holders(id), Some(1));
        (floor.nodes[TAKER].first_key, floor.nodes[TAKER].providers) = (1, vec![habit]);
        floor.turn(TAKER);
        floor.run(seconds(1.0));
        assert_eq!(floor.holders(id), Some(holders));
        assert_eq!(floor.nodes[TAKER].kept.iter().filter(|it| it.0 == 1).count(), holders);
    }
}

#[test]
fn a_stop_waits_until_providers_have_a_new_offer_or_names_its_item() {
    for is_heard in [true, false] {
        let mut floor = Floor::new();
        let id = floor.sell_with_end().id;
        let opening = serialize(floor.world.sent.last().unwrap());
        floor.provider.note_accepted(&opening, floor.now);
        floor.nodes[TAKER].delay = if is_heard { seconds(0.3) } else { seconds(60.0) };
        floor.nodes[TAKER].trading.close(1);
        floor.turn(TAKER);
        let is_over = |floor: &Floor| {
            floor.effects.values().any(|(_, effect)| matches!(effect, Effect::Drained { .. }))
        };
        floor.run_until(is_over);
        assert!(floor.now <= HANDOVER_TIME);
        let taken = (floor.provider.expected().len(), floor.nodes[TAKER].kept.len());
        assert_eq!(taken, (is_heard.into(), is_heard.into()));
        assert_eq!(
            floor.nodes[TAKER].trading.undelivered(),
            Vec::from_iter((!is_heard).then_some(id))
        );
    }
}

#[test]
fn a_start_hands_many_endings_over_in_few_calls_and_leaves_room_for_orders() {
    let (mut floor, calls) = (Floor::new(), HANDOVER_CALLS + 1);
    for nth in 0..calls * MAX_QUERY_ENDINGS {
        floor.sell_with_end();
        if nth % 16 == 15 {
            floor.world.mine(1);
            floor.nodes[TAKER].trader.sync(&mut floor.world);
        }
    }
    (floor.nodes[TAKER].trading, floor.nodes[TAKER].delay) = (Trading::new([9; 32]), seconds(0.3));
    floor.turn(TAKER);
    let mut most_open = 0;
    for _ in 0..20 {
        floor.run(seconds(0.1));
        let open = floor.effects.values().filter(|(_, it)| matches!(it, Effect::Ask { .. }));
        most_open = most_open.max(open.count());
    }
    assert_eq!((most_open, floor.nodes[TAKER].kept.len()), (HANDOVER_CALLS, calls));
    let offers = floor.nodes[TAKER].trader.items().into_iter().filter_map(|item| item.offer);
    assert_eq!(offers.filter(|it| it.end_held_by == Some(1)).count(), calls * MAX_QUERY_ENDINGS);
}

#[test]
fn providers_can_end_a_cancelled_offer_whose_cancellation_a_fork_undoes() {
    for is_bumped in [false, true] {
        let mut floor = Floor::new();
        let (world, seller) = (&mut floor.world, &mut floor.nodes[TAKER].trader);
        let (id, _) = seller.list(world, 100, 9_000);
        if is_bumped {
            seller.place(world, Action::Cancel(id));
        }
        let action = if is_bumped { Action::Bump(id) } else { Action::Cancel(id) };
        seller.place(world, kestrel_wallet::Order { fee_rate: Some(50.0), ..action.into() });
        floor.turn(TAKER);
        floor.run(seconds(1.0));
        floor.mine();
        floor.world.reorganise(1, Vec::new());
        floor.world.base.forget_pending();
        let (_, endings) = floor.nodes[TAKER].kept.pop().expect("the provider has a spare");
        floor.world.send(deserialize(&endings[0]).unwrap()).unwrap();
        floor.mine();
        let seller = &mut floor.nodes[TAKER].trader;
        assert_eq!((seller.state(id), seller.wallet.info().other_copy), (State::Cancelled, None));
        seller.audit(&mut floor.world);
    }
}

#[test]
fn each_cancellation_leaves_a_spare_that_costs_no_more() {
    for (is_bumped, nth) in [(false, 0), (true, 0), (true, 1)] {
        let mut floor = Floor::new();
        let (id, _) = floor.nodes[TAKER].trader.list(&mut floor.world, 100, 9_000);
        let bump = kestrel_wallet::Order { fee_rate: Some(9.0), ..Action::Bump(id).into() };
        let mut spares = Vec::new();
        for order in [Action::Cancel(id).into()].into_iter().chain(is_bumped.then_some(bump)) {
            let fee = floor.nodes[TAKER].trader.place(&mut floor.world, order).fee;
            floor.turn(TAKER);
            floor.run(seconds(1.0));
            let (_, endings) = floor.nodes[TAKER].kept.pop().expect("the provider has a spare");
            spares.push((deserialize(&endings[0]).unwrap(), fee));
        }
        floor.mine();
        floor.world.reorganise(1, Vec::new());
        floor.world.base.forget_pending();
        let (spare, fee) = spares.remove(nth);
        floor.world.send(spare).unwrap();
        floor.mine();
        let seller = &mut floor.nodes[TAKER].trader;
        let (item, other_copy) =
            (seller.wallet.activity(id).unwrap(), seller.wallet.info().other_copy);
        assert_eq!((item.state, item.fee, other_copy), (State::Cancelled, fee, None));
        seller.audit(&mut floor.world);
    }
}

#[test]
fn a_stop_names_an_item_that_providers_refuse_and_then_takes_no_order() {
    let mut floor = Floor::new();
    let seller = &mut floor.nodes[TAKER].trader;
    let [id, other] = [100, 200].map(|tokens| seller.list(&mut floor.world, tokens, 9_000).0);
    let txid = seller.place(&mut floor.world, Action::Cancel(id)).txid.unwrap();
    seller.wallet.submitted(txid, Some("mempool min fee not met"));
    floor.nodes[TAKER].trading.close(1);
    floor.run_until(|floor| !floor.drained.is_empty());
    assert_eq!(floor.nodes[TAKER].trading.undelivered(), [id]);
    let late = floor.nodes[TAKER].trader.order(&mut floor.world, Action::Cancel(other));
    assert_eq!(late, Err(Error::Stopping));
}

#[test]
fn a_cancellation_does_not_read_as_refused_while_its_spare_is_in_the_mempool() {
    let mut floor = Floor::new();
    let (id, _) = floor.nodes[TAKER].trader.list(&mut floor.world, 100, 9_000);
    let fee = floor.nodes[TAKER].trader.place(&mut floor.world, Action::Cancel(id)).fee;
    floor.turn(TAKER);
    floor.run(seconds(1.0));
    floor.world.base.forget_pending();
    let (_, endings) = floor.nodes[TAKER].kept.pop().unwrap();
    floor.world.send(deserialize(&endings[0]).unwrap()).unwrap();
    floor.nodes[TAKER].trader.wallet.resend();
    floor.turn(TAKER);
    let item = floor.nodes[TAKER].trader.wallet.activity(id).unwrap();
    assert_eq!((item.refusal, item.fee), (None, fee));
    assert!(floor.nodes[TAKER].trader.wallet.unaccepted_items().is_empty());
    floor.mine();
    let seller = &mut floor.nodes[TAKER].trader;
    let mined = seller.wallet.activity(id).unwrap();
    assert_eq!((mined.state, mined.txid, mined.fee), (State::Cancelled, item.txid, fee));
    seller.audit(&mut floor.world);
}

#[test]
fn a_cancellation_reads_as_refused_while_a_buyers_swap_is_in_the_mempool() {
    let mut floor = Floor::new();
    let (id, offer) = floor.nodes[TAKER].trader.list(&mut floor.world, 100, 9_000);
    floor.settle();
    let take = kestrel_wallet::Order { fee_rate: Some(50.0), ..Action::Take(offer).into() };
    floor.nodes[MAKER].trader.place(&mut floor.world, take);
    let seller = &mut floor.nodes[TAKER].trader;
    seller.order(&mut floor.world, Action::Cancel(id)).unwrap();
    assert!(seller.wallet.activity(id).unwrap().refusal.is_some());
}

#[test]
fn providers_get_the_ending_of_an_offer_that_is_cancelled_at_once() {
    let mut floor = Floor::new();
    let item = floor.sell_with_end();
    let ending = floor.nodes[TAKER].trader.wallet.open_endings().remove(0).encode();
    floor.nodes[TAKER].trader.place(&mut floor.world, Action::Cancel(item.id));
    floor.turn(TAKER);
    floor.run(seconds(1.0));
    assert!(floor.nodes[TAKER].kept.iter().any(|(_, endings)| endings.contains(&ending)));
}
