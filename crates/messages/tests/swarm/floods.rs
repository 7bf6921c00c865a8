//! One provider that signs ever new roots, or sends junk, costs a monitor or a relay little.

use kestrel_index::{Name, Root};
use kestrel_messages::Wanted;
use kestrel_messages::relay::Caller::{Own, Peer};

use crate::net::{Net, SECOND, blocks, key, to_provider};

const LIAR: usize = 3;

/// The liar signs this root, which nothing opens.
fn sign_made_up(net: &mut Net, number: u32) -> Root {
    let mut root = net.root(0);
    root.hash[..4].copy_from_slice(&number.to_le_bytes());
    let liar = &mut net.providers[LIAR];
    liar.withholds = Some(|_| true);
    liar.roots.insert(0, root);
    liar.roots.truncate(8);
    root
}

fn asked(net: &Net, node: usize, provider: usize) -> usize {
    net.recipients(node).into_iter().filter(|it| *it == to_provider(provider)).count()
}

/// A call that is not answered ends after 20 s.
#[test]
fn a_monitor_keeps_few_calls_open_for_ever_new_roots_and_finds_only_their_signer_unproved() {
    let mut net = Net::new(blocks(40, 20), 4);
    let monitor = net.add_monitor([to_provider(LIAR)]);
    for number in 0..3_000 {
        sign_made_up(&mut net, number);
        net.wait(SECOND / 50);
    }
    assert_eq!(net.nodes[monitor].findings.unproved, [key(LIAR)]);
    assert!(asked(&net, monitor, LIAR) <= 3 * 16, "{}", asked(&net, monitor, LIAR));
    assert!(asked(&net, monitor, 0) <= 60, "{}", asked(&net, monitor, 0));
}

#[test]
fn a_monitor_whose_own_line_is_flooded_calls_nobody_unproved_for_that_time() {
    let mut net = Net::new(blocks(40, 20), 4);
    let monitor = net.add_monitor([to_provider(0)]);
    net.nodes[monitor].full_until = 140 * SECOND;
    sign_made_up(&mut net, 0);
    for _ in 0..184 {
        net.wait(SECOND);
        assert!(net.nodes[monitor].findings.unproved.is_empty());
    }
    net.wait(2 * SECOND);
    assert_eq!(net.nodes[monitor].findings.unproved, [key(LIAR)]);
}

#[test]
fn a_monitor_takes_few_peaks_of_a_provider_that_opens_ever_new_roots() {
    let mut net = Net::new(blocks(300, 1), 4);
    let monitor = net.add_monitor([]);
    for first in 0..300 {
        let root = net.providers[LIAR].index.root(first, net.block(net.tip)).unwrap();
        net.providers[LIAR].roots = vec![root];
        net.wait(SECOND / 30);
    }
    assert!(net.providers[LIAR].calls < 150, "{}", net.providers[LIAR].calls);
    let last = Name::Peaks(net.root(LIAR));
    net.wait(SECOND);
    assert!(net.nodes[monitor].requests.iter().any(|(_, it)| it.names.contains(&last)));
}

#[test]
fn a_relay_keeps_few_calls_open_for_the_ever_new_roots_that_its_callers_want() {
    let mut net = Net::new(blocks(40, 20), 4);
    let relay = net.add_relay([to_provider(0)]);
    for number in 0..500 {
        let root = sign_made_up(&mut net, number);
        net.begin(relay, Peer(number.into()), Wanted::peaks(root));
        net.wait(SECOND / 30);
    }
    assert!(asked(&net, relay, LIAR) <= 16, "{}", asked(&net, relay, LIAR));
    assert_eq!(net.ask(relay, Peer(1), Wanted::peaks(net.root(0))).0, 1);
}

#[test]
fn a_provider_that_sends_megabytes_of_false_objects_is_not_asked_again() {
    let mut net = Net::new(blocks(40, 20), 4);
    let leaf = net.add_leaf([]);
    for number in 0..20 {
        let root = sign_made_up(&mut net, number);
        (net.providers[LIAR].withholds, net.providers[LIAR].junk_bytes) = (None, 4_000_000);
        assert_eq!(net.ask(leaf, Own, Wanted::peaks(root)).0, 0);
    }
    assert_eq!(asked(&net, leaf, LIAR), 1);
}

#[test]
fn no_more_is_fetched_under_a_rare_root_than_a_reply_could_hold() {
    let mut net = Net::new(blocks(200, 20), 4);
    let (leaf, root) = (net.add_leaf([]), net.lie(LIAR, 5));
    let names = net.tables(LIAR, 0);
    net.providers[LIAR].withholds = Some(|_| true);
    net.ask(leaf, Own, Wanted::new(root, names.clone()));
    assert!(net.nodes[leaf].requests.iter().all(|(_, it)| it.names == names[..1]));
    net.providers[LIAR].withholds = None;
    net.wait(20 * SECOND);
    assert_eq!(net.ask(leaf, Own, Wanted::new(root, names.clone())).0, names.len());
}
