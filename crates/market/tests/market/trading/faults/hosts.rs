//! Reaching a maker through its hosts.

use super::*;

#[test]
fn a_maker_with_no_dialable_peer_can_be_traded_with() {
    let mut floor = Floor::new();
    (floor.dials_on_request, floor.nodes[MAKER].dialled) = (true, 0);
    floor.nodes[MAKER].trading = Trading::new([99; 32]);
    floor.turn(MAKER);
    floor.run(seconds(5.0));
    assert!(floor.order(purchase(100, 10_000)).is_ok());
}

#[test]
fn a_maker_asks_its_node_for_a_dialable_peer_for_as_long_as_it_has_quotes() {
    let mut floor = Floor::new();
    let asks_again = |floor: &mut Floor| {
        let before = floor.hosts_wanted;
        floor.run(seconds(60.0));
        floor.mine();
        floor.hosts_wanted > before
    };
    assert!(asks_again(&mut floor));
    floor.nodes[MAKER].trader.wallet.withdraw_all();
    assert!(!asks_again(&mut floor));
}

#[test]
fn a_quote_that_no_relay_can_bring_takers_to_reads_paused() {
    let mut floor = Floor::new();
    for dialled in [0, HOSTS] {
        floor.nodes[MAKER].dialled = dialled;
        floor.turn(MAKER);
        floor.run(seconds(5.0));
        assert_eq!(floor.nodes[MAKER].trader.items()[0].paused.is_some(), dialled == 0);
    }
}

#[test]
fn a_taker_with_another_roster_reaches_a_maker_through_its_provider() {
    let mut floor = Floor::new();
    floor.hosts_are_providers = true;
    floor.hosts[..2].iter_mut().for_each(|host| host.1 = Habit::Silent);
    floor.nodes[MAKER].providers = vec![Habit::Honest; 3];
    floor.nodes[MAKER].trading = Trading::new([99; 32]);
    (floor.nodes[TAKER].first_key, floor.nodes[TAKER].providers) = (1, vec![Habit::Honest; 2]);
    floor.turn(MAKER);
    floor.run(seconds(5.0));
    assert_eq!(state_of(&floor.order(purchase(100, 10_000)).unwrap()), State::Pending);
}

#[test]
fn a_maker_whose_calls_leave_late_can_be_traded_with() {
    for delay in [2.4, 8.0, 25.0] {
        let mut floor = Floor::new();
        floor.nodes[MAKER].trading = Trading::new([99; 32]);
        floor.nodes[MAKER].delay = seconds(delay);
        floor.turn(MAKER);
        floor.nodes[MAKER].delay = Duration::ZERO;
        floor.run(seconds(delay + 10.0));
        assert!(floor.order(purchase(100, 10_000)).is_ok(), "{delay} s");
    }
}

#[test]
fn a_taker_with_either_ip_version_reaches_a_maker_whose_hosts_have_both() {
    for ip_versions in [[true, false], [false, true]] {
        let mut floor = Floor::new();
        (floor.hosts_have_ipv6, floor.nodes[TAKER].ip_versions) = (true, ip_versions);
        floor.nodes[MAKER].trading = Trading::new([99; 32]);
        floor.turn(MAKER);
        floor.run(seconds(5.0));
        assert!(floor.order(purchase(100, 10_000)).is_ok(), "{ip_versions:?}");
    }
}
