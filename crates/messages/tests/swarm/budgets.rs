//! What strangers and providers can make a relay fetch, keep and send.

use kestrel_index::{Link, Name, Root};
use kestrel_messages::relay::Caller::{Own, Peer};
use kestrel_messages::{Route, Wanted};

use crate::net::{Conduct, Net, SECOND, blocks, to_provider, to_relay};

fn megabytes(bytes: usize) -> usize {
    (bytes + (1 << 19)) >> 20
}

#[test]
fn an_unsigned_root_and_a_name_that_is_not_under_the_root_cause_no_fetch() {
    let mut net = Net::new(blocks(100, 20), 1);
    let (relay, root) = (net.add_relay([to_provider(0)]), net.root(0));
    let (names, unsigned) = (net.tables(0, 0), Root { hash: [0; 32], ..root });
    assert_eq!(net.ask(relay, Peer(1), Wanted::new(unsigned, names.clone())), (0, 2 * SECOND));
    assert_eq!(net.nodes[relay].requests, []);

    net.ask(relay, Peer(1), Wanted::peaks(root));
    let Some(&Name::BlockTable(link)) = names.last() else { panic!() };
    let stranger = kestrel_chain::BlockId { height: 99, ..net.block(98) };
    let made_up = [
        Name::BlockTable(Link { hash: [0; 32], ..link }),
        Name::Peaks(unsigned),
        Name::Block(stranger),
    ];
    assert_eq!(net.ask(relay, Peer(1), Wanted::new(root, made_up.into())).0, 0);
    assert_eq!(net.nodes[relay].requests.len(), 1);
}

/// Blocks of 0.3 MB.
fn large_blocks(count: u32) -> Net {
    Net::new(blocks(count, 7_000), 1)
}

fn whole_block(net: &Net, height: u32) -> Wanted {
    Wanted::new(net.root(0), vec![Name::Block(net.block(height))])
}

#[test]
fn strangers_that_ask_for_the_whole_past_are_cut_off_and_others_still_get_new_blocks() {
    let mut net = large_blocks(420);
    let relay = net.add_relay([to_provider(0)]);
    let mut fetched_for = |origins: u64| {
        for (height, origin) in (0..400).zip((0..origins).cycle()) {
            net.ask(relay, Peer(origin), whole_block(&net, height));
        }
        megabytes(net.providers[0].bytes)
    };
    assert_eq!([fetched_for(1), fetched_for(50), fetched_for(100)], [24, 96, 96]);
    let new = Wanted::peaks(net.root(0)).with_tables_from(net.tip);
    assert_eq!(net.ask(relay, Peer(999), new).0, 2);
    // The relay has dropped the first block to make room, and its own wallet pays nothing.
    let before = net.providers[0].calls;
    assert_eq!(net.ask(relay, Own, whole_block(&net, 0)).0, 1);
    assert_eq!(net.providers[0].calls, before + 1);
}

#[test]
fn a_caller_that_asks_for_one_object_again_and_again_is_held_to_its_share_of_the_uplink() {
    let mut net = large_blocks(3);
    let (relay, wanted) = (net.add_relay([to_provider(0)]), whole_block(&net, 2));
    let served = |net: &mut Net, origin| {
        (0..500).map(|_| net.ask(relay, Peer(origin), wanted.clone()).0).sum::<usize>()
    };
    assert_eq!([served(&mut net, 1), served(&mut net, 2)], [112, 112]);
    net.wait(15 * SECOND);
    assert!((9..=11).contains(&served(&mut net, 1)));
}

#[test]
fn a_provider_with_ever_new_roots_spends_only_its_own_budget() {
    let mut net = Net::new(blocks(16, 7_000), 2);
    let relay = net.add_relay([to_provider(0), to_provider(1)]);
    for round in 1..60 {
        (0..16).for_each(|height| net.index(1, height, round));
        let root = net.sign(1, 15);
        net.ask(relay, Peer(round as u64), Wanted::peaks(root).with_tables_from(0));
    }
    assert_eq!(megabytes(net.providers[1].bytes), 16);
    assert_eq!(net.ask(relay, Peer(1), Wanted::peaks(net.root(0)).with_tables_from(0)).0, 17);
}

#[test]
fn roots_that_nobody_opens_leave_half_of_a_relays_calls_to_the_common_one() {
    let mut net = Net::new(blocks(5, 20), 5);
    let member = net.add_relay([to_provider(0)]);
    let relay = net.add_relay([to_relay(member)]);
    for (liar, hidden) in (3..5).flat_map(|liar| (1..9).map(move |it| (liar, it + liar * 2))) {
        net.index(liar, liar as u32, hidden);
        net.providers[liar].withholds = Some(|_| true);
        let root = net.sign(liar, 4);
        net.begin(relay, Peer(1), Wanted { route: Route::Later, ..Wanted::peaks(root) });
    }
    net.wait(SECOND / 10);
    assert_eq!(net.recipients(relay), [to_relay(member); 8]);
    assert_eq!(net.ask(relay, Peer(2), Wanted::peaks(net.root(0))).0, 1);
}

#[test]
fn the_swarm_falls_silent_once_nobody_asks_for_a_root_that_is_never_opened() {
    let mut net = Net::new(blocks(5, 20), 3);
    let root = net.lie(2, 4);
    net.providers[2].withholds = Some(|_| true);
    for node in 0..12 {
        let first = if node == 0 { to_provider(0) } else { to_relay(node - 1) };
        net.add_relay([first, to_relay((node + 1) % 12), to_relay((node + 5) % 12)]);
    }
    assert_eq!(net.ask(11, Peer(99), Wanted::peaks(root)).0, 0);
    let requests = |net: &Net| net.nodes.iter().map(|it| it.requests.len()).sum::<usize>();
    net.wait(120 * SECOND);
    let before = requests(&net);
    net.wait(120 * SECOND);
    assert!(requests(&net) == before && before < 12 * 30, "{before} {}", requests(&net));
}

#[test]
fn strangers_whose_calls_wait_leave_room_for_anybody_else() {
    let mut net = Net::new(blocks(5, 20), 1);
    let (relay, root) = (net.add_relay([to_provider(0)]), net.root(0));
    let unsigned = Wanted::peaks(Root { hash: [0; 32], ..root });
    let flood =
        Vec::from_iter((0..1_000).map(|it| net.begin(relay, Peer(it % 50), unsigned.clone())));
    assert_eq!(net.ask(relay, Peer(99), Wanted::peaks(root)).0, 1);
    let waited = flood.into_iter().filter(|&call| !net.finish(call).1.is_zero());
    assert_eq!(waited.count(), 255);
}

#[test]
fn a_provider_that_refuses_to_open_its_root_is_asked_ever_less_often() {
    let mut net = Net::new(blocks(5, 20), 2);
    net.lie(1, 4);
    net.providers[1].index = Default::default();
    let leaf = net.add_leaf([]);
    net.doubt(leaf, &[1]);
    net.wait(100 * SECOND);
    assert_eq!(net.providers[1].calls, 10);
}

#[test]
fn a_leaf_keeps_more_than_its_cache_holds_while_its_own_calls_wait_for_the_rest() {
    let mut net = large_blocks(20);
    net.providers[0].withholds = Some(|name| matches!(name, Name::Peaks(_)));
    let (leaf, root) = (net.add_leaf([]), net.root(0));
    net.begin(leaf, Own, Wanted::peaks(root));
    net.wait(SECOND / 10);
    for height in 0..20 {
        net.begin(
            leaf,
            Own,
            Wanted::new(root, vec![Name::Peaks(root), Name::Block(net.block(height))]),
        );
    }
    net.wait(10 * SECOND);
    assert_eq!(net.providers[0].calls, 20);
}

#[test]
fn a_liar_whose_ever_new_roots_name_a_true_table_cannot_keep_a_relay_from_fetching_that() {
    let mut net = Net::new(blocks(5, 200), 3);
    let refuser = net.add_relay([]);
    net.nodes[refuser].conduct = Conduct::Refuses;
    let relay = net.add_relay([to_relay(refuser), to_provider(2)]);
    net.providers[2].withholds = Some(|name| matches!(name, Name::BlockTable(_)));
    let (table, mut call) = (net.tables(0, 3)[..1].to_vec(), None);
    for round in 1..60 {
        net.index(2, 0, round);
        let root = net.sign(2, 3);
        net.begin(relay, Peer(1), Wanted::new(root, table.clone()));
        net.wait(SECOND / 2);
        let root = net.root(0);
        call = call.or_else(|| Some(net.begin(relay, Own, Wanted::new(root, table.clone()))));
    }
    let (objects, at) = net.finish(call.unwrap());
    assert!(objects.len() == 1 && at < 5 * SECOND, "{at:?}");
}

#[test]
fn wallets_that_read_a_long_gap_reach_a_provider_only_through_its_member() {
    for conduct in [Conduct::Honest, Conduct::Refuses] {
        let mut net = Net::new(blocks(40, 20), 2);
        let member = net.add_relay([to_provider(0)]);
        let relay = net.add_relay([to_relay(member)]);
        net.ask(relay, Own, Wanted::peaks(net.root(0)).with_tables_from(0));
        let before = net.providers[0].calls;
        net.nodes[member].conduct = conduct;
        let wanted = Wanted { route: Route::Header, ..whole_block(&net, 3) };
        let leaves = [(); 20].map(|()| net.add_leaf([to_relay(relay)]));
        let calls = leaves.map(|leaf| net.begin(leaf, Own, wanted.clone()));
        let served: usize = calls.into_iter().map(|call| net.finish(call).0.len()).sum();
        let calls = net.providers[0].calls - before + net.providers[1].calls;
        assert_eq!((served, calls), if conduct == Conduct::Honest { (20, 1) } else { (0, 0) });
    }
}

#[test]
fn wallets_that_read_a_long_gap_leave_a_relay_its_tables_and_its_budget_for_more() {
    let mut net = large_blocks(420);
    let (relay, root) = (net.add_relay([to_provider(0)]), net.root(0));
    let tables = net.tables(0, 0);
    let [held, other] = [0, 1].map(|at| Wanted::new(root, vec![tables[at]]));
    assert_eq!(net.ask(relay, Peer(100), held.clone()).0, 1);
    (0..400).for_each(|it| _ = net.ask(relay, Peer(u64::from(it) % 50), whole_block(&net, it)));
    assert_eq!(net.ask(relay, Peer(101), Wanted { route: Route::Held, ..held }).0, 1);
    assert_eq!(net.ask(relay, Peer(101), other).0, 1);
}

#[test]
fn a_block_that_a_roots_signers_withhold_is_asked_of_the_other_providers() {
    let mut net = Net::new(blocks(5, 20), 2);
    net.providers[0].withholds = Some(|name| matches!(name, Name::Block(_)));
    net.providers[1].roots.clear();
    let leaf = net.add_leaf([]);
    assert_eq!(net.ask(leaf, Own, whole_block(&net, 4)).0, 1);
}
