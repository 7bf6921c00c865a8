//! Whom a node asks, and how long that takes.

use std::time::Duration;

use kestrel_messages::limits::BULK_WAIT;
use kestrel_messages::relay::Caller::{Own, Peer};
use kestrel_messages::{Route, Wanted};
use proptest::prelude::*;

use crate::net::{Conduct, HOP, Net, SECOND, blocks, to_provider, to_relay};

const PATIENCE: Duration = Duration::from_millis(500);

fn new_block(net: &Net, provider: usize) -> Wanted {
    Wanted::peaks(net.root(provider)).with_tables_from(net.tip)
}

#[test]
fn a_new_blocks_table_follows_the_header_at_one_message_for_each_node() {
    let mut net = Net::new(blocks(40, 20), 3);
    let member = net.add_relay([to_provider(0)]);
    let relay = net.add_relay([to_relay(member)]);
    let leaves = [(); 3].map(|()| net.add_leaf([relay, member].map(to_relay)));
    let wanted = new_block(&net, 0);
    let calls =
        [relay, leaves[0], leaves[1], leaves[2]].map(|it| net.begin(it, Own, wanted.clone()));
    let ends = calls.map(|call| net.finish(call)).map(|(objects, at)| (objects.len(), at));
    assert_eq!(ends, [4, 5, 5, 5].map(|hops| (2, hops * HOP)));
    net.wait(60 * SECOND);
    assert!(net.nodes.iter().all(|node| node.requests.len() == 1));
    assert_eq!(Vec::from_iter(net.providers.iter().map(|it| it.calls)), [1, 0, 0]);
}

#[test]
fn a_nap_takes_one_round_trip_to_a_relay_also_if_a_span_has_merged_meanwhile() {
    let mut net = Net::new(blocks(38, 20), 3);
    let relay = net.add_relay([to_provider(0)]);
    let leaf = net.add_leaf([to_relay(relay)]);
    let nap = Wanted::peaks(net.root(0)).with_tables_from(26);
    net.ask(relay, Own, nap.clone());
    // The peaks, the span's node and twelve tables.
    assert_eq!(net.ask(leaf, Own, nap), (14, 2 * HOP));
}

#[test]
fn tables_that_a_node_holds_do_not_come_again_under_the_next_root() {
    let mut net = Net::new(blocks(20, 400), 1);
    let leaf = net.add_leaf([]);
    let older = net.sign(0, 18);
    net.ask(leaf, Own, Wanted::peaks(older).with_tables_from(10));
    let (before, newer) = (net.providers[0].bytes, net.sign(0, 19));
    assert_eq!(net.ask(leaf, Own, Wanted::peaks(newer).with_tables_from(10)).0, 11);
    assert!(net.providers[0].bytes - before < before / 4);
}

#[test]
fn a_relay_that_forges_refuses_or_is_silent_gives_way_to_the_next_and_then_to_a_signer() {
    for conduct in [Conduct::Forges, Conduct::Refuses, Conduct::Silent] {
        for liars in [1, 2, 8] {
            let mut net = Net::new(blocks(5, 20), 3);
            let relays = [(); 8].map(|()| net.add_relay([to_provider(0)]));
            relays[..liars].iter().for_each(|&it| net.nodes[it].conduct = conduct);
            let leaf = net.add_leaf(relays.map(to_relay));
            let (objects, took) = net.ask(leaf, Own, new_block(&net, 0));
            let asked_provider = (0..3).any(|it| net.recipients(leaf).contains(&to_provider(it)));
            assert_eq!((objects, asked_provider), (2, liars == 8), "{conduct:?} {liars}");
            assert!(took < PATIENCE * liars.min(3) as u32, "{conduct:?} {liars} {took:?}");
        }
    }
}

#[test]
fn a_forgery_is_neither_kept_nor_passed_on_and_its_sender_is_not_asked_again() {
    let mut net = Net::new(blocks(5, 20), 1);
    let forger = net.add_relay([to_provider(0)]);
    net.nodes[forger].conduct = Conduct::Forges;
    let relay = net.add_relay([to_relay(forger)]);
    let leaf = net.add_leaf([to_relay(relay)]);
    for name in net.tables(0, 3) {
        assert_eq!(net.ask(leaf, Own, Wanted::new(net.root(0), vec![name])).0, 1);
    }
    assert_eq!(net.recipients(relay).iter().filter(|it| **it == to_relay(forger)).count(), 1);
}

#[test]
fn a_signer_that_stays_silent_gives_way_to_the_next() {
    for answering in 0..3 {
        let mut net = Net::new(blocks(5, 20), 3);
        (0..3).for_each(|it| net.providers[it].withholds = (it != answering).then_some(|_| true));
        let leaf = net.add_leaf([]);
        let (objects, took) = net.ask(leaf, Own, new_block(&net, 0));
        assert!(objects == 2 && took < 2 * SECOND, "{took:?}");
    }
}

#[test]
fn a_member_whose_provider_has_other_tables_goes_straight_to_the_signer() {
    let mut net = Net::new(blocks(5, 20), 2);
    net.lie(0, 4);
    let member = net.add_relay([to_provider(0)]);
    assert_eq!(net.ask(member, Own, new_block(&net, 1)), (2, 4 * HOP));
    assert_eq!(net.recipients(member), [0, 1].map(to_provider));
}

#[test]
fn a_caller_that_has_the_statement_first_is_served_once_it_comes() {
    let mut net = Net::new(blocks(5, 20), 1);
    let relay = net.add_relay([to_provider(0)]);
    let leaf = net.add_leaf([to_relay(relay)]);
    net.nodes[relay].is_deaf = true;
    let call = net.begin(leaf, Own, new_block(&net, 0));
    net.wait(10 * HOP);
    net.nodes[relay].is_deaf = false;
    assert_eq!((net.finish(call).0.len(), net.recipients(leaf)), (2, vec![to_relay(relay)]));
}

#[test]
fn a_wallet_whose_relays_give_nothing_turns_to_providers_for_older_tables_after_a_random_wait() {
    let mut net = Net::new(blocks(100, 20), 4);
    // Half of the roster have long been down.
    (2..4).for_each(|it| net.providers[it].roots.clear());
    net.sign(3, 50);
    let relay = net.add_relay([to_provider(0)]);
    net.nodes[relay].conduct = Conduct::Refuses;
    let wanted = Wanted::new(net.root(0), net.tables(0, 0)[..2].to_vec());
    let mut waits = [(); 20].map(|()| {
        let leaf = net.add_leaf([to_relay(relay)]);
        let (objects, took) = net.ask(leaf, Own, wanted.clone());
        assert_eq!(objects, 2);
        took
    });
    waits.sort();
    assert!(BULK_WAIT.0 <= waits[0] && waits[19] < BULK_WAIT.1 + SECOND);
    assert!(waits[19] - waits[0] > 15 * SECOND);
    let alone = net.add_leaf([]);
    assert_eq!(net.ask(alone, Own, wanted), (2, 2 * HOP));
}

#[test]
fn a_node_that_wakes_gives_its_dials_to_relays_a_moment_before_it_calls_a_provider() {
    for (dial_takes, asked) in [(2, to_relay(0)), (4, to_provider(0))] {
        let mut net = Net::new(blocks(5, 20), 1);
        let relay = net.add_relay([to_provider(0)]);
        let leaf = net.add_leaf([]);
        net.nodes[leaf].expects_relay = true;
        let call = net.begin(leaf, Own, new_block(&net, 0));
        net.wait(dial_takes * SECOND);
        net.nodes[leaf].sources.push(to_relay(relay));
        assert_eq!((net.finish(call).0.len(), net.recipients(leaf)), (2, vec![asked]));
    }
}

/// All but one of the node's relays lie, and so do all but one of the providers.
#[test]
fn a_provider_that_only_one_relay_can_call_is_opened_through_one_honest_relay() {
    let conducts = [Conduct::Silent, Conduct::Refuses, Conduct::Forges];
    for (conduct, is_relay) in conducts.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut net = Net::new(blocks(100, 20), 4);
        (1..4).for_each(|liar| _ = net.lie(liar, 40));
        let caller = net.add_relay([to_provider(1)]);
        net.providers[0].only_caller = Some(caller);
        let liars = [(); 7].map(|()| net.add_relay([to_provider(2)]));
        liars.iter().for_each(|&it| net.nodes[it].conduct = conduct);
        // Its headers come another way than that provider's statements.
        let honest = net.add_relay([liars[0], caller].map(to_relay));
        net.nodes[honest].via = Some(caller);
        let node = net.add_leaf(liars.into_iter().chain([honest]).map(to_relay));
        (net.nodes[node].is_relay, net.nodes[node].via) = (is_relay, Some(liars[1]));
        let wanted = Wanted::new(net.root(0), net.tables(0, 0));
        let (objects, took) = net.ask(node, Own, wanted.clone());
        assert!(objects == wanted.names.len() && took < 20 * SECOND, "{conduct:?} {took:?}");
    }
}

#[test]
fn two_relays_that_had_the_header_and_the_root_from_each_other_do_not_wait_for_each_other() {
    for askers in [&[1][..], &[2], &[1, 2]] {
        let mut net = Net::new(blocks(5, 20), 1);
        net.add_relay([to_provider(0)]);
        net.add_relay([0, 2].map(to_relay));
        net.add_relay([to_relay(1)]);
        net.nodes[1].via = Some(2);
        let calls = Vec::from_iter(askers.iter().map(|&it| net.begin(it, Own, new_block(&net, 0))));
        assert!(calls.into_iter().all(|call| net.finish(call).1 <= 8 * HOP), "{askers:?}");
    }
}

#[test]
fn two_relays_whose_first_peer_refuses_do_not_wait_for_each_other() {
    let mut net = Net::new(blocks(5, 20), 1);
    let [refuser, holder] = [(); 2].map(|()| net.add_relay([to_provider(0)]));
    net.nodes[refuser].conduct = Conduct::Refuses;
    net.ask(holder, Own, new_block(&net, 0));
    let began = net.now;
    let relays = [3, 2].map(|other| net.add_relay([refuser, other, holder].map(to_relay)));
    let calls = relays.map(|it| net.begin(it, Own, new_block(&net, 0)));
    assert_eq!(calls.map(|call| net.finish(call).1 - began), [6 * HOP; 2]);
}

#[test]
fn a_stranger_that_asks_for_the_same_object_cannot_bar_the_way_to_its_signer() {
    let mut net = Net::new(blocks(5, 20), 2);
    net.lie(1, 4);
    let caller = net.add_relay([to_provider(1)]);
    net.providers[0].only_caller = Some(caller);
    let liars = [(); 3].map(|()| net.add_relay([to_provider(1)]));
    liars.iter().for_each(|&it| net.nodes[it].conduct = Conduct::Refuses);
    let honest = net.add_relay(liars.into_iter().chain([caller]).map(to_relay));
    net.nodes[honest].via = Some(caller);
    net.begin(honest, Peer(1), Wanted { route: Route::Header, ..new_block(&net, 0) });
    assert_eq!(net.ask(honest, Peer(2), new_block(&net, 0)).0, 2);
}

#[test]
fn a_failure_while_the_line_was_down_does_not_outlast_it() {
    let mut net = Net::new(blocks(5, 20), 1);
    let relay = net.add_relay([to_provider(0)]);
    let leaf = net.add_leaf([]);
    net.providers[0].only_caller = Some(relay);
    assert_eq!(net.ask(leaf, Own, new_block(&net, 0)).0, 0);
    net.nodes[leaf].sources.push(to_relay(relay));
    net.wait(HOP);
    assert_eq!(net.ask(leaf, Own, new_block(&net, 0)), (2, 4 * HOP));
}

#[test]
fn a_member_whose_provider_has_left_a_call_unanswered_gives_it_only_a_moment_for_the_next() {
    for pause in [0, 20] {
        let mut net = Net::new(blocks(60, 20), 2);
        net.providers[0].withholds = Some(|_| true);
        let member = net.add_relay([to_provider(0)]);
        net.ask(member, Own, Wanted::peaks(net.root(0)));
        net.wait(pause * SECOND);
        let night = Wanted::new(net.root(0), net.tables(0, 0));
        assert_eq!(net.ask(member, Own, night.clone()), (night.names.len(), 27 * HOP));
    }
}

/// Ten members, and relays that each know an earlier one and seven of any age.
fn swarm(net: &mut Net, relays: usize, random: &[usize]) {
    let mut random = random.iter().copied().cycle();
    let mut below = |end: usize| random.next().unwrap() % end;
    for node in 0..relays {
        let first = if node < 10 { to_provider(node % 3) } else { to_relay(below(node)) };
        let others = [(); 7].map(|()| below(relays)).into_iter().filter(|it| *it != node);
        let mut sources = Vec::from_iter(others.map(to_relay).filter(|it| *it != first));
        sources.dedup();
        net.add_relay([first].into_iter().chain(sources));
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 12, ..ProptestConfig::default() })]

    #[test]
    fn a_cold_swarm_costs_providers_one_copy_for_each_member(random in prop::collection::vec(0..9_999usize, 499)) {
        let mut net = Net::new(blocks(250, 40), 3);
        swarm(&mut net, 40, &random);
        let leaves = random.chunks_exact(8).map(|it| net.add_leaf(it.iter().map(|it| to_relay(it % 40))));
        let (nodes, alone) = (0..leaves.last().unwrap(), net.add_leaf([]));
        let night = Wanted::new(net.root(0), net.tables(0, 0));
        net.ask(alone, Own, night.clone());
        let sent = |net: &Net| net.providers.iter().map(|it| it.bytes).sum::<usize>();
        let (copy, calls) = (sent(&net), Vec::from_iter(nodes.map(|it| net.begin(it, Own, night.clone()))));
        calls.into_iter().for_each(|call| assert_eq!(net.finish(call).0.len(), night.names.len()));
        net.wait(60 * SECOND);
        // Members also fetch the peaks and nodes that lead to the tables.
        prop_assert!(sent(&net) - copy < 10 * (copy + 6_000), "{} for {copy}", sent(&net) - copy);
        prop_assert!(net.nodes.iter().all(|node| node.bytes_taken < 3 * copy / 2));
    }

    /// Half of the relays lie, and one provider of the three has a root of its own that it never opens.
    #[test]
    fn every_honest_node_gets_its_tables_among_liars_and_the_swarm_then_falls_silent(random in prop::collection::vec(0..9_999usize, 499)) {
        let mut net = Net::new(blocks(100, 10), 3);
        let unopened = net.lie(2, 99);
        net.providers[2].withholds = Some(|_| true);
        swarm(&mut net, 30, &random);
        let conducts = [Conduct::Silent, Conduct::Refuses, Conduct::Forges];
        for (node, random) in net.nodes.iter_mut().zip(&random) {
            node.conduct = conducts.get(random % 6).copied().unwrap_or_default();
        }
        let honest = (0..30).filter(|&it| net.nodes[it].conduct == Conduct::Honest);
        let night = Wanted::new(net.root(0), net.tables(0, 0));
        let calls = Vec::from_iter(Vec::from_iter(honest).into_iter().map(|node| {
            net.begin(node, Own, Wanted::peaks(unopened));
            net.begin(node, Own, night.clone())
        }));
        calls.into_iter().for_each(|call| assert_eq!(net.finish(call).0.len(), night.names.len()));
        let requests = |net: &Net| net.nodes.iter().map(|it| it.requests.len()).sum::<usize>();
        net.wait(150 * SECOND);
        let before = requests(&net);
        net.wait(100 * SECOND);
        prop_assert_eq!(requests(&net), before);
    }

    /// The roots have spread in the opposite order to the headers, and some relays have had them by datagram.
    /// A wait in a circle would last until a relay's patience ran out.
    #[test]
    fn relays_never_wait_in_a_circle(random in prop::collection::vec(0..9_999usize, 499)) {
        let mut net = Net::new(blocks(5, 20), 3);
        swarm(&mut net, 16, &random);
        for node in 10..15 {
            let later = node + 1 + random[node] % (15 - node);
            net.nodes[node].via = (random[node + 20] % 4 > 0).then_some(later);
            net.nodes[node].sources.push(to_relay(later));
        }
        let calls = Vec::from_iter((0..16).map(|it| net.begin(it, Own, new_block(&net, 0))));
        for (objects, at) in calls.into_iter().map(|call| net.finish(call)) {
            prop_assert!(objects.len() == 2 && at < 25 * HOP, "{at:?}");
        }
    }
}

const TURN_GAP: std::time::Duration = std::time::Duration::from_secs(7);

/// A leaf of a large fleet, whose only relay never answers.
fn leaf_that_takes_turns(net: &mut Net, phase: u16) -> usize {
    let relay = net.add_relay([]);
    net.nodes[relay].conduct = Conduct::Silent;
    let leaf = net.add_leaf([to_relay(relay)]);
    net.nodes[leaf].turns = kestrel_poll::Turns { gap: TURN_GAP, phase, ..Default::default() };
    leaf
}

#[test]
fn a_large_fleet_whose_relays_all_fail_comes_to_the_signers_evenly() {
    let mut net = Net::new(blocks(5, 20), 3);
    let leaves = Vec::from_iter((0..70).map(|it| leaf_that_takes_turns(&mut net, it * 936)));
    let wanted = new_block(&net, 0);
    let calls = Vec::from_iter(leaves.iter().map(|it| net.begin(*it, Own, wanted.clone())));
    let mut seconds = [0; 9];
    calls.into_iter().for_each(|call| seconds[net.finish(call).1.as_secs() as usize] += 1);
    assert!(seconds.iter().all(|count| *count <= 11), "{seconds:?}");
}

#[test]
fn a_large_fleet_gives_a_lone_signer_fewer_turns() {
    let mut net = Net::new(blocks(5, 20), 4);
    net.lie(0, 4);
    let leaves = Vec::from_iter((0..70).map(|it| leaf_that_takes_turns(&mut net, it * 936)));
    let wanted = new_block(&net, 0);
    let calls = Vec::from_iter(leaves.iter().map(|it| net.begin(*it, Own, wanted.clone())));
    let mut seconds = [0; 30];
    calls.into_iter().for_each(|call| seconds[net.finish(call).1.as_secs() as usize] += 1);
    assert!(seconds.iter().all(|count| *count <= 3), "{seconds:?}");
}

#[test]
fn a_node_that_takes_turns_asks_one_signer_in_each_and_stays_with_one_that_gives() {
    for answering in 0..4 {
        let mut net = Net::new(blocks(5, 20), 4);
        (0..4).for_each(|it| net.providers[it].withholds = (it != answering).then_some(|_| true));
        let leaf = leaf_that_takes_turns(&mut net, 20_000);
        let (objects, took) = net.ask(leaf, Own, new_block(&net, 0));
        let visits: usize = net.providers.iter().map(|it| it.calls).sum();
        assert!(
            objects == 2 && (TURN_GAP * (visits as u32 - 1)..5 * TURN_GAP).contains(&took),
            "{took:?}"
        );
        let older = Wanted::new(net.root(0), net.tables(0, 3)[..1].to_vec());
        assert!(net.ask(leaf, Own, older).1 < 2 * SECOND);
    }
}
