//! What a node asks while its own line is full, and what it withdraws.

use kestrel_index::Name;
use kestrel_messages::Wanted;
use kestrel_messages::relay::Caller::{Own, Peer};

use crate::net::{Conduct, HOP, Net, SECOND, blocks, to_provider, to_relay};

fn leaf_with_relays(net: &mut Net) -> usize {
    let relays = [(); 4].map(|()| net.add_relay([to_provider(0)]));
    net.add_leaf(relays.map(to_relay))
}

fn whole_tip(net: &Net) -> Wanted {
    Wanted::new(net.root(0), vec![Name::Block(net.block(net.tip))])
}

#[test]
fn a_node_whose_line_is_full_for_minutes_asks_for_each_object_once_and_gets_it() {
    let mut net = Net::new(blocks(100, 20), 3);
    let leaf = leaf_with_relays(&mut net);
    net.nodes[leaf].full_until = 300 * SECOND;
    let mut wanted = whole_tip(&net);
    wanted.names.extend(net.tables(0, 0));
    let (objects, took) = net.ask(leaf, Own, wanted.clone());
    assert_eq!((objects, took.as_secs()), (wanted.names.len(), 300));
    let asked = net.nodes[leaf].requests.iter().map(|(_, it)| it.names.len());
    assert_eq!(asked.sum::<usize>(), wanted.names.len());
}

#[test]
fn the_first_good_answer_withdraws_the_other_requests_even_if_it_is_the_late_one() {
    for answering in 0..2 {
        let mut net = Net::new(blocks(5, 20), 2);
        (0..2)
            .for_each(|it| net.providers[it].delay = if it == answering { 2 } else { 9 } * SECOND);
        let leaf = net.add_leaf([to_provider(0)]);
        let (objects, took) = net.ask(leaf, Own, Wanted::peaks(net.root(0)));
        assert!(objects == 1 && took < (3 + answering as u32) * SECOND, "{took:?}");
        assert_eq!((net.nodes[leaf].requests.len(), net.nodes[leaf].withdrawn), (2, 1));
    }
}

#[test]
fn a_block_that_the_wallet_gives_up_is_withdrawn_unless_a_peer_waits_for_it() {
    for peer_waits in [false, true] {
        let mut net = Net::new(blocks(5, 20), 1);
        let silent = net.add_relay([]);
        net.nodes[silent].conduct = Conduct::Silent;
        let relay = net.add_relay([to_relay(silent)]);
        net.ask(relay, Own, Wanted::peaks(net.root(0)));
        let (before, call) = (net.nodes[relay].withdrawn, net.begin(relay, Own, whole_tip(&net)));
        net.wait(HOP);
        peer_waits.then(|| net.begin(relay, Peer(1), whole_tip(&net)));
        net.withdraw(relay, call);
        net.wait(HOP);
        assert_eq!(net.nodes[relay].withdrawn - before, usize::from(!peer_waits));
    }
}

#[test]
fn a_relay_whose_upstream_is_slow_with_new_blocks_soon_takes_them_from_a_neighbour() {
    let mut net = Net::new(blocks(20, 20), 1);
    let (slow, neighbour) = (net.add_relay([]), net.add_relay([to_provider(0)]));
    net.nodes[slow].conduct = Conduct::Silent;
    let newest = (net.tip - 2..=net.tip).map(|height| Name::Block(net.block(height)));
    let wanted = Wanted::new(net.root(0), newest.collect());
    net.ask(neighbour, Own, wanted.clone());
    let relay = net.add_relay([to_relay(slow), to_relay(neighbour)]);
    let (objects, took) = net.ask(relay, Own, wanted);
    assert_eq!(net.recipients(relay)[0], to_relay(slow));
    assert!(objects == 3 && took < 2 * SECOND, "{objects} after {took:?}");
}
