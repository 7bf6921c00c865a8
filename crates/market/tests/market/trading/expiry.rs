//! A seller whose node is running when its offer runs out.

use kestrel_wallet::Action;

use super::*;

const NOW: u64 = 1_800_000_000;

impl Floor {
    /// The maker offers 100 tokens for ten minutes, and starts again with its wallet locked.
    fn with_ending_offer() -> (Self, kestrel_wallet::api::Activity) {
        let mut floor = Floor::new();
        floor.use_lockable_maker();
        let sell = Action::Sell { tokens: Units(100), price: Units(9_000), seconds: Some(600) };
        let maker = &mut floor.nodes[MAKER];
        maker.trader.wallet.withdraw_all();
        maker.trader.wallet.place(&floor.world.shown(), NOW, &sell.into()).unwrap();
        maker.trader.flush(&mut floor.world);
        maker.trader.restart_paused(&floor.world);
        (maker.trading, maker.lead) = (Trading::new([98; 32]), Duration::from_secs(NOW));
        floor.mine();
        let item = floor.nodes[MAKER].trader.items().remove(0);
        (floor, item)
    }
}

#[test]
fn a_locked_seller_ends_its_offer_on_time() {
    let (mut floor, item) = Floor::with_ending_offer();
    floor.run(seconds(599.0));
    assert_eq!(floor.nodes[MAKER].trader.state(item.id), State::Signed);
    floor.run(seconds(2.0));
    assert_eq!(floor.nodes[MAKER].trader.state(item.id), State::Cancelling);
    floor.mine();
    let wallet = &floor.nodes[MAKER].trader.wallet;
    let ended = wallet.activity(item.id).unwrap();
    assert_eq!((ended.state, ended.ran_out, wallet.info().locked), (State::Cancelled, true, true));
    assert_eq!(ended.fee.unwrap().0 - item.fee.unwrap().0, 1_900, "it pays what the ending would");
}

#[test]
fn an_ending_leaves_alone_a_purchase_that_came_in_time_unless_that_is_cancelled() {
    for (backs_out, state) in [(false, State::Confirmed), (true, State::Cancelled)] {
        let (mut floor, item) = Floor::with_ending_offer();
        floor.run(seconds(590.0));
        let take = Action::Take(crate::trader::offer_of(&item));
        let purchase = floor.nodes[TAKER].trader.place(&mut floor.world, take).id;
        floor.run(seconds(20.0));
        if backs_out {
            floor.nodes[TAKER].trader.place(&mut floor.world, Action::Cancel(purchase));
        }
        floor.run(seconds(30.0));
        floor.mine();
        assert_eq!(floor.nodes[MAKER].trader.state(item.id), state);
    }
}

#[test]
fn a_clock_that_has_jumped_ahead_of_the_providers_ends_no_offer_early() {
    let (mut floor, item) = Floor::with_ending_offer();
    floor.nodes[MAKER].lead += seconds(3_600.0);
    floor.turn(MAKER);
    assert!(
        floor.effects.values().any(|(_, effect)| *effect == kestrel_market::Effect::CompareClocks)
    );
    floor.nodes[MAKER].trader.wallet.set_clock_lead(3_600);
    floor.run(seconds(599.0));
    assert_eq!(floor.nodes[MAKER].trader.state(item.id), State::Signed);
    floor.run(seconds(2.0));
    assert_eq!(floor.nodes[MAKER].trader.state(item.id), State::Cancelling);
}

#[test]
fn an_ending_waits_until_a_provider_has_said_whether_a_buyer_has_come() {
    for (is_bought, state) in [(true, State::Confirmed), (false, State::Cancelled)] {
        let (mut floor, item) = Floor::with_ending_offer();
        floor.run(seconds(590.0));
        if is_bought {
            let take = Action::Take(crate::trader::offer_of(&item));
            floor.nodes[TAKER].trader.place(&mut floor.world, take);
        }
        floor.nodes[MAKER].providers = vec![Habit::Silent];
        floor.run(seconds(40.0));
        floor.nodes[MAKER].providers = vec![Habit::Honest];
        floor.run(seconds(5.0));
        floor.mine();
        assert_eq!(floor.nodes[MAKER].trader.state(item.id), state);
    }
}

#[test]
fn slow_providers_put_an_ending_off_no_longer_than_they_take() {
    let slow = Habit::Slow(seconds(8.0));
    for providers in [vec![slow], vec![slow, Habit::Silent]] {
        let (mut floor, item) = Floor::with_ending_offer();
        floor.run(seconds(590.0));
        floor.nodes[MAKER].providers = providers;
        floor.run(seconds(22.0));
        assert_eq!(floor.nodes[MAKER].trader.state(item.id), State::Cancelling);
    }
}
