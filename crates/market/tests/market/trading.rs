//! Orders, listings and cancellations as a node runs them, between real wallets and through hosts.

mod expiry;
mod faults;
mod floor;
mod handover;
mod keys;
mod limit_orders;
mod losers;
mod proceeds;
mod restarts;
mod stock;
mod tolerance;
mod waits;

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_ledger::Tokens;
use kestrel_market::api::{Order, Traded};
use kestrel_market::channel::Key;
use kestrel_market::limits::{FIRM_FOR, STALLED_BLOCKS, STALLED_TIME};
use kestrel_market::message::{Note, Reply, Slot};
use kestrel_market::{Book, Gossip, Listing, OrderError, Trading};
use kestrel_protocol::PeerId;
use kestrel_wallet::api::{Holding, Kind, Requote, State, Units};
use kestrel_wallet::{Action, Error, Posting, Side, Terms};

use self::floor::{Floor, HOSTS, Habit, MAKER, TAKER};
use crate::swarm::give;
use crate::trader::Trader;

fn state_of(traded: &Traded) -> State {
    traded.fills[0].item.as_ref().unwrap().state
}

#[test]
fn one_good_host_in_three_costs_a_taker_no_time_and_a_repeat_trades_nothing() {
    for good in 0..usize::from(HOSTS) {
        let mut floor = Floor::new();
        floor.hosts[(good + 1) % 3].1 = Habit::Silent;
        floor.hosts[(good + 2) % 3].1 = Habit::Garbling;
        let [first, repeat] = [(); 2].map(|()| floor.buy(Duration::ZERO).unwrap().unwrap());
        assert_eq!(
            (state_of(&first), &first.fills[0].item),
            (State::Pending, &repeat.fills[0].item)
        );
        assert_eq!(floor.tokens(), [900, 1_100]);
    }
}

#[test]
fn a_request_that_every_host_brings_costs_the_maker_no_more_than_one_copy() {
    let [one, all] = [Habit::Silent, Habit::Honest].map(|habit| {
        let mut floor = Floor::new();
        floor.hosts[1..].iter_mut().for_each(|host| host.1 = habit);
        assert_eq!(state_of(&floor.buy(Duration::ZERO).unwrap().unwrap()), State::Pending);
        floor.nodes[MAKER].provider_calls
    });
    assert!(one > 0 && one == all, "{one} calls to providers, and then {all}");
}

#[test]
fn no_signature_leaves_a_node_that_could_not_save_it() {
    let mut floor = Floor::new();
    floor.nodes[TAKER].is_disk_full = true;
    let refused = floor.buy(Duration::from_secs(30));
    assert_eq!(refused, Some(Err(Error::Storage("full".into()).into())));
    assert_eq!(floor.tokens(), [1_000, 1_000]);
}

fn seconds(seconds: f64) -> Duration {
    Duration::from_secs_f64(seconds)
}

#[test]
fn fifty_takers_trade_in_one_block_with_a_maker_who_reprices_every_two_seconds() {
    for (side, limit) in [(Side::Sell, 11_000), (Side::Buy, 9_000)] {
        let terms = Terms { side, tokens: Tokens(600), price: 600_000 };
        let mut floor = Floor::with(50, Posting::new(terms, Tokens(1), 600));
        floor.mine();
        // Every taker goes by the first price, and one in ten is on a slow line.
        floor.is_gossiping = false;
        for (index, node) in floor.nodes.iter_mut().enumerate() {
            node.delay = seconds(if index % 10 == 9 { 0.4 } else { 0.08 });
        }
        floor.rush(side.opposite(), 10, limit);
        for step in 0..10 {
            floor.reprice([1_010, 990, 1_020][step % 3]);
            floor.run(seconds(2.0));
        }
        assert!(floor.world.longest_chain() <= 25);
        floor.mine();
        assert_eq!(floor.outcome(), (50, 0), "{:?}", floor.results.iter().find(|it| it.is_err()));
    }
}

#[test]
fn takers_who_outnumber_a_quote_or_are_beaten_to_its_coins_pay_for_no_cancellation() {
    // Those on slow lines outlast the maker's courtesy, and its one output can't be held. It
    // serves them one after another, so the last two give up.
    for (delay, tokens, fills) in [(0.05, 100, 3), (1.4, 100, 3), (1.4, 10, 4)] {
        let terms = Terms { side: Side::Sell, tokens: Tokens(300), price: 30_000 };
        let mut floor = Floor::with(
            6,
            Posting { fee_budget: Some(Units(0)), ..Posting::new(terms, Tokens(10), 600) },
        );
        floor.nodes[TAKER..].iter_mut().for_each(|node| node.delay = seconds(delay));
        floor.rush(Side::Buy, tokens, 100 * tokens);
        floor.run(seconds(90.0));
        for _ in 0..=STALLED_BLOCKS {
            floor.mine();
            floor.run(STALLED_TIME);
        }
        assert_eq!(floor.outcome(), (fills, 0), "{delay} {tokens}: {:?}", floor.results);
    }
}

#[test]
fn a_taker_that_is_overtaken_after_signing_signs_again_and_pays_one_fee() {
    let terms = Terms { side: Side::Sell, tokens: Tokens(300), price: 30_000 };
    let posting = Posting { fee_budget: Some(Units(0)), ..Posting::new(terms, Tokens(10), 600) };
    let mut floor = Floor::with(2, posting);
    floor.nodes[TAKER].delay = seconds(2.0);
    assert!(floor.buy(Duration::ZERO).is_none());
    while floor.nodes[TAKER].trader.items().iter().all(|item| item.kind != Kind::Buy) {
        assert!(floor.results.is_empty(), "{:?}", floor.results);
        floor.run(seconds(0.1));
    }
    // The maker's courtesy runs out while the signed swap is on its way.
    floor.run(seconds(1.0));

    let order = Order { tokens: Units(100), limit: Some(Units(10_000)), ..Order::default() };
    floor.nodes[TAKER + 1].trading.order(Side::Buy, order, None);
    floor.run(seconds(0.5));
    assert_eq!(floor.results.pop().unwrap().unwrap().tokens, Units(100));
    floor.run(seconds(15.0));
    assert_eq!(floor.results.pop().unwrap().unwrap().tokens, Units(100));
    floor.mine();
    assert_eq!(floor.outcome(), (2, 0));
}

#[test]
fn a_taker_that_loses_the_last_of_a_quote_cancels_only_if_providers_never_see_the_rival() {
    for (does_arrive, state) in [(true, State::Signed), (false, State::Cancelling)] {
        let terms = Terms { side: Side::Sell, tokens: Tokens(100), price: 10_000 };
        let mut floor = Floor::with(2, Posting::new(terms, Tokens(100), 600));
        floor.nodes[TAKER].delay = seconds(2.0);
        [MAKER, TAKER + 1].into_iter().for_each(|index| floor.nodes[index].is_sending = true);
        assert!(floor.buy(Duration::ZERO).is_none());
        while floor.nodes[TAKER].trader.items().iter().all(|item| item.kind != Kind::Buy) {
            assert!(floor.results.is_empty(), "{:?}", floor.results);
            floor.run(seconds(0.1));
        }
        floor.run(seconds(1.0));
        floor.nodes[TAKER].delay = Duration::ZERO;
        let order = Order { tokens: Units(100), limit: Some(Units(10_000)), ..Order::default() };
        floor.nodes[TAKER + 1].trading.order(Side::Buy, order, None);
        // The signed swap reaches the maker after 1 s of these, and is refused.
        floor.run(seconds(3.0));
        floor.nodes[MAKER].is_sending = !does_arrive;
        floor.turn(MAKER);
        floor.run(seconds(1.0));
        assert_eq!(state_of(&floor.results.pop().unwrap().unwrap()), state);
        floor.nodes[MAKER].is_sending = false;
        floor.turn(MAKER);
        floor.mine();
        assert_eq!(floor.outcome(), (1, usize::from(!does_arrive)));
    }
}

#[test]
fn a_price_that_has_moved_past_the_limit_costs_nothing_and_hides_the_maker_only_until_its_next_sheet()
 {
    let mut floor = Floor::new();
    for _ in 0..5 {
        floor.is_gossiping = false;
        floor.reprice(101);
        let refusal = floor.buy(Duration::ZERO).unwrap().unwrap_err().to_string();
        assert!(refusal.contains("now quotes 300 KST for 0.000303 coin"), "{refusal}");
        floor.is_gossiping = true;
        floor.reprice(100);
        floor.run(Duration::ZERO);
    }
    assert_eq!(floor.buy(Duration::ZERO).unwrap().unwrap().price.unwrap(), Units(10_000));
}

#[test]
fn a_taker_follows_a_quote_that_was_withdrawn_and_posted_anew() {
    let mut floor = Floor::new();
    floor.is_gossiping = false;
    let (wallet, terms) = (
        &mut floor.nodes[MAKER].trader.wallet,
        Terms { side: Side::Sell, tokens: Tokens(200), price: 18_000 },
    );
    wallet.withdraw_all();
    wallet.quote(&floor.world.shown(), 0, &Posting::new(terms, Tokens(50), 600)).unwrap();
    assert_eq!(floor.buy(Duration::ZERO).unwrap().unwrap().price.unwrap(), Units(9_000));
}

#[test]
fn an_order_says_so_if_its_fee_rate_is_below_a_makers_least() {
    let terms = Terms { side: Side::Sell, tokens: Tokens(300), price: 30_000 };
    let mut floor = Floor::with(
        1,
        Posting { least_fee_rate: Some(7.5), ..Posting::new(terms, Tokens(100), 600) },
    );
    let refusal = floor.buy(Duration::ZERO).unwrap().unwrap_err().to_string();
    assert!(refusal.contains("fee rate of at least 7.5"), "{refusal}");
}

#[test]
fn a_withdrawal_is_over_once_the_swap_under_way_is_or_its_firm_has_lapsed() {
    for finishes in [true, false] {
        let mut floor = Floor::new();
        floor.nodes[TAKER].delay = seconds(1.0);
        assert_eq!(floor.buy(seconds(2.5)), None);
        if !finishes {
            floor.hosts.iter_mut().for_each(|host| host.1 = Habit::Silent);
        }
        let quote = floor.nodes[MAKER].trader.wallet.withdraw_all()[0];
        let unsold = |floor: &Floor| {
            -floor.nodes[MAKER].trader.wallet.activity(quote).unwrap().tokens.unwrap().0
        };
        let before = unsold(&floor);
        floor.nodes[MAKER].trading.drain(1);
        floor.run(seconds(30.0));
        let (end, tokens) =
            if finishes { (seconds(4.0), 100) } else { (seconds(2.0) + FIRM_FOR, 0) };
        assert_eq!(
            (floor.drained.clone(), floor.tokens()),
            (vec![end], [1_000 - tokens, 1_000 + tokens])
        );
        assert_eq!(unsold(&floor), before - tokens);
    }
}

#[test]
fn a_swap_that_a_restart_cut_short_is_cancelled_at_once() {
    let mut floor = Floor::new();
    floor.nodes[TAKER].delay = seconds(1.0);
    assert_eq!(floor.buy(seconds(3.5)), None);
    floor.effects.clear();
    let taker = &mut floor.nodes[TAKER];
    taker.trader.restart(&floor.world);
    taker.trading = Trading::new([99; 32]);
    assert_eq!(taker.trader.items()[0].state, State::Signed);
    floor.turn(TAKER);
    assert_eq!(floor.nodes[TAKER].trader.items()[0].state, State::Cancelling);
}

#[test]
fn a_quote_that_is_only_made_to_last_longer_stays_listed() {
    let mut floor = Floor::new();
    let change = Requote {
        price: Units(100),
        per: Some(Units(1)),
        seconds: Some(600),
        ..Requote::default()
    };
    for _ in 0..3 {
        let (wallet, time) = (&mut floor.nodes[MAKER].trader.wallet, floor.now.as_secs());
        let id = wallet.open_quotes(time)[0].id;
        wallet.requote(&floor.world.shown(), time, id, &change).unwrap();
        floor.turn(MAKER);
        floor.run(seconds(400.0));
    }
    assert!(floor.buy(Duration::ZERO).unwrap().is_ok());
}

#[test]
fn takers_who_come_back_with_their_change_do_not_fill_each_others_chains() {
    for (takers, rounds) in [(5, 15), (20, 4), (48, 5)] {
        let terms = Terms { side: Side::Sell, tokens: Tokens(900), price: 900_000 };
        let mut floor = Floor::with(takers, Posting::new(terms, Tokens(1), 600));
        floor.mine();
        floor.nodes.iter_mut().for_each(|node| node.delay = seconds(0.05));
        for _ in 0..rounds {
            floor.rush(Side::Buy, 2, 2_000);
            floor.run(seconds(5.0));
        }
        assert!(floor.world.longest_chain() <= 25);
        floor.mine();
        assert_eq!(floor.outcome(), (usize::from(takers) * rounds, 0));
    }
}

#[test]
fn a_taker_signs_no_swap_whose_own_parent_providers_lack() {
    for does_arrive in [true, false] {
        let mut floor = Floor::new();
        let taker = &mut floor.nodes[TAKER];
        taker.is_sending = true;
        let split = Action::Split { asset: Holding::Coin, output: None, parts: 2 };
        taker.trader.wallet.place(&floor.world.shown(), 0, &split.into()).unwrap();
        let early = floor.buy(seconds(1.0));
        floor.nodes[TAKER].is_sending = !does_arrive;
        floor.turn(TAKER);
        floor.run(seconds(10.0));
        match early.or(floor.results.pop()).unwrap() {
            Ok(traded) => assert_eq!((state_of(&traded), does_arrive), (State::Pending, true)),
            Err(error) => assert!(!does_arrive && error.to_string().contains("do not have")),
        }
        let has_signed = floor.nodes[TAKER].trader.items().iter().any(|it| it.kind == Kind::Buy);
        assert_eq!(has_signed, does_arrive);
    }
}
