//! What a monitor, or a node whose wallet waits, finds of providers' roots.

use bitcoin::consensus::serialize;
use kestrel_index::{BlockTable, Index, Name, Piece};
use kestrel_messages::ProviderKey;
use kestrel_messages::limits::{CHARGE_TIME, CONVICTION_BLOCKS};

use crate::net::{Conduct, Net, Provider, SECOND, blocks, to_provider, to_relay};

/// Three providers, a member of the first, and a monitor behind that.
fn watched(length: u32) -> (Net, usize) {
    let mut net = Net::new(blocks(length, 20), 3);
    let relay = net.add_relay([to_provider(0)]);
    let monitor = net.add_monitor([to_relay(relay)]);
    (net, monitor)
}

fn numbers(keys: &[ProviderKey]) -> Vec<u8> {
    keys.iter().map(|key| key[0]).collect()
}

fn unproved_after(net: &mut Net, node: usize, seconds: u32) -> Vec<u8> {
    net.wait(seconds * SECOND);
    numbers(&net.nodes[node].findings.unproved)
}

/// That alone leaves nobody unproved.
fn lacking_after(net: &mut Net, node: usize, seconds: u32) -> Vec<u8> {
    assert_eq!(unproved_after(net, node, seconds), [0; 0]);
    numbers(&net.nodes[node].findings.lacking)
}

#[test]
fn a_false_root_convicts_all_its_signers_for_a_thousand_blocks() {
    for height in [5, 260, 299] {
        let (mut net, monitor) = watched(300);
        [0, 2].into_iter().for_each(|liar| _ = net.lie(liar, height));
        assert_eq!(unproved_after(&mut net, monitor, 2), [0, 2]);
        assert_eq!(numbers(&net.nodes[monitor].findings.convicted), [0, 2]);
        (net.providers[0], net.providers[2]) = (net.providers[1].clone(), net.providers[1].clone());
        net.tip += CONVICTION_BLOCKS;
        assert_eq!(unproved_after(&mut net, monitor, 100), [0, 2]);
        net.tip += 1;
        assert_eq!(unproved_after(&mut net, monitor, 1), [0; 0]);
    }
}

#[test]
fn a_wallet_that_waits_gets_the_evidence_from_its_relay_at_no_cost_to_providers() {
    let (mut net, monitor) = watched(300);
    net.lie(2, 5);
    let [first, leaf] = [(); 2].map(|()| net.add_leaf(net.nodes[monitor].sources.clone()));
    net.doubt(first, &[2]);
    net.wait(5 * SECOND);
    assert_eq!(net.nodes[leaf].requests, []);
    let calls = |net: &Net| net.providers.iter().map(|it| it.calls).sum::<usize>();
    let before = calls(&net);
    net.providers[2].withholds = Some(|_| true);
    net.doubt(leaf, &[2]);
    net.wait(SECOND);
    assert_eq!((numbers(&net.nodes[leaf].findings.convicted), calls(&net)), (vec![2], before));
}

#[test]
fn a_root_that_stops_opening_at_any_step_is_unproved_after_45_seconds_and_its_opponent_is_not() {
    let stops: [fn(&Name) -> bool; 3] =
        [|_| true, |it| matches!(it, Name::Node(_)), |it| matches!(it, Name::Step(_))];
    for stop in stops {
        let (mut net, monitor) = watched(300);
        net.lie(2, 5);
        net.providers[2].withholds = Some(stop);
        assert_eq!(
            [44, 2, 400].map(|it| unproved_after(&mut net, monitor, it)),
            [&[][..], &[2], &[2]]
        );
        net.providers[2].withholds = None;
        net.wait(30 * SECOND);
        assert_eq!(numbers(&net.nodes[monitor].findings.convicted), [2]);
    }
}

#[test]
fn a_later_good_root_does_not_clear_one_that_was_never_opened() {
    let (mut net, monitor) = watched(40);
    net.lie(2, 5);
    net.providers[2].withholds = Some(|_| true);
    net.wait(SECOND);
    net.providers[2] = net.providers[0].clone();
    assert_eq!(unproved_after(&mut net, monitor, 45), [2]);
    net.wait(CHARGE_TIME);
    assert_eq!(unproved_after(&mut net, monitor, 1), [0; 0]);
}

#[test]
fn a_liar_that_takes_its_time_over_each_step_is_unproved_after_two_minutes_and_its_opponent_never()
{
    let mut net = Net::new(blocks(2_000, 20), 3);
    let monitor = net.add_monitor([]);
    net.lie(2, 5);
    net.providers[2].delay = 40 * SECOND;
    (0..2).for_each(|honest| net.providers[honest].delay = 2 * SECOND);
    let seen = Vec::from_iter((0..300).map(|second| {
        // The honest root moves on, which must not give the liar new time.
        (0..2).for_each(|honest| _ = net.sign(honest, 1_999 - second / 30 % 2));
        unproved_after(&mut net, monitor, 1)
    }));
    assert!(seen.iter().flatten().all(|it| *it == 2));
    let first = seen.iter().position(|it| !it.is_empty()).unwrap();
    assert!((119..=165).contains(&first), "{first}");
    assert_eq!(numbers(&net.nodes[monitor].findings.convicted), [2]);
}

#[test]
fn an_honest_provider_that_opens_late_is_cleared() {
    let (mut net, monitor) = watched(40);
    net.providers.iter_mut().for_each(|it| it.withholds = Some(|_| true));
    assert_eq!(unproved_after(&mut net, monitor, 46), [0, 1, 2]);
    net.providers[1].withholds = None;
    assert_eq!(unproved_after(&mut net, monitor, 30), [0; 0]);
}

#[test]
fn a_provider_whose_root_lacks_new_or_old_blocks_is_lacking_but_not_one_that_always_trails() {
    let (mut net, monitor) = watched(100);
    for height in 40..100 {
        net.tip = height;
        net.sign(0, height);
        net.sign(1, height - 5);
        net.sign(2, 40);
        assert_eq!(
            lacking_after(&mut net, monitor, 2),
            &[2][..usize::from(height >= 63)],
            "{height}"
        );
    }
    net.sign(1, 99);
    let partial = net.providers[2].index.root(30, net.block(99)).unwrap();
    net.providers[2].roots = vec![partial];
    assert_eq!(lacking_after(&mut net, monitor, 100), [2]);
    net.sign(2, 99);
    assert_eq!(lacking_after(&mut net, monitor, 1), [0; 0]);
}

#[test]
fn relays_that_lie_to_a_monitor_make_no_honest_provider_unproved() {
    for (liars, conduct) in [(1, Conduct::Refuses), (1, Conduct::Silent), (13, Conduct::Silent)] {
        let mut net = Net::new(blocks(2_000, 5), 14);
        (0..liars).for_each(|liar| _ = net.lie(liar, 100 * liar as u32 + 5));
        let relays = [(); 8].map(|()| net.add_relay([to_provider(0)]));
        relays.iter().for_each(|&it| net.nodes[it].conduct = conduct);
        let monitor = net.add_monitor(relays.map(to_relay));
        assert_eq!(unproved_after(&mut net, monitor, 5), Vec::from_iter(0..liars as u8));
    }
}

/// Its full node may have pruned it, or strangers may be using up its ration.
#[test]
fn a_block_that_nobody_gives_counts_against_neither_side() {
    let (mut net, monitor) = watched(40);
    net.lie(2, 39);
    net.providers.iter_mut().for_each(|it| it.withholds = Some(|it| matches!(it, Name::Block(_))));
    (0..40).for_each(|_| assert_eq!(unproved_after(&mut net, monitor, 10), [0; 0]));
    net.providers[0].withholds = None;
    assert_eq!(unproved_after(&mut net, monitor, 60), [2]);
}

/// Each false root makes the honest one owe one more step, which comes promptly.
#[test]
fn liars_with_ever_new_roots_make_no_honest_provider_unproved() {
    sign_ever_new_lies(1, 2 * SECOND);
    sign_ever_new_lies(13, SECOND / 4);
}

fn sign_ever_new_lies(liars: usize, delay: std::time::Duration) {
    let mut net = Net::new(blocks(271, 300), liars + 1);
    let table = |(height, block)| BlockTable::of_block(height, &serialize(block)).unwrap();
    let tables = Vec::from_iter((0..).zip(&net.blocks).map(table));
    net.providers[liars].delay = delay;
    let monitor = net.add_monitor([]);
    for lie in 0..300 {
        let mut index = Index::default();
        for (table, header) in &tables {
            let mut entries = table.entries().to_vec();
            if table.block().height == lie as u32 % 240 {
                entries.remove(lie * 37 % 300);
            }
            let table = BlockTable::new(table.block(), entries).unwrap();
            index.insert(Piece::of_table(&table, header.prev_blockhash));
        }
        net.providers[lie % liars] =
            Provider { index, keeps_last_steps: true, ..Provider::default() };
        net.sign(lie % liars, net.tip);
        net.wait(delay);
        let unproved = numbers(&net.nodes[monitor].findings.unproved);
        assert!(!unproved.contains(&(liars as u8)), "after {:?}", net.now);
    }
}
