//! A release's pin stands in for a provider that is still indexing, and for no longer.

use std::collections::BTreeMap;

use kestrel_index::Root;
use kestrel_wallet::Archive;
use kestrel_wallet::query::{Answer, Query};

use super::{ALL, giving_no_blocks, is_current, listen, missed, pass};
use crate::providers::{Line, Provider};
use crate::trader::Trader;
use crate::world::World;

/// Words whose deposit is 300 blocks old, and the provider's root 100 blocks below the tip.
fn pinned_by(mut signer: Provider, is_older: bool) -> (World, Trader, Root, Provider) {
    let mut world = World::new();
    let mut lost = Trader::new(&mut world, 1);
    world.pay(&lost.wallet.receive(false).coin_script, 50_000, 0);
    world.mine(200);
    if is_older {
        world.network.genesis_height = world.height() - 50;
    }
    let pin = (signer.signs)(&world).unwrap();
    world.mine(100);
    let found = lost.restored_unsynced(&world, 0);
    // A provider opens the pin for good.
    (world, found, pin, Provider { roots: vec![pin], ..signer })
}

fn total(world: &World, trader: &mut Trader) -> Option<i128> {
    trader.balance(world).coin.total.map(|it| it.0)
}

#[test]
fn a_restore_waits_for_no_provider_to_index_the_pinned_blocks() {
    for (has_pin, is_older) in [(false, false), (true, false), (true, true)] {
        let (world, mut trader, pin, signer) = pinned_by(Provider::honest(), is_older);
        let joiner = Provider::indexing(pin.block.height - 10);
        let mut line = Line::to([signer, Provider::honest(), joiner]);
        line.pin = has_pin.then_some(pin);
        pass(&mut line, &world, &mut trader, ALL, 20);
        assert_eq!(is_current(&world, &mut trader), has_pin);
        assert_eq!((line.whole_blocks(), trader.balance(&world).coin.unheard_providers), (0, 1));
        line.providers[2] = Provider::honest();
        pass(&mut line, &world, &mut trader, ALL, 2);
        assert!(is_current(&world, &mut trader));
        assert_eq!(trader.balance(&world).coin.unheard_providers, 0);
    }
}

#[test]
fn the_blocks_above_the_pin_wait_for_every_provider() {
    let (world, mut trader, pin, signer) = pinned_by(Provider::honest(), false);
    let joiner = Provider::indexing(pin.block.height + 2);
    let mut line = Line::to([signer, Provider::honest(), joiner]);
    line.pin = Some(pin);
    line.swarm = Some(giving_no_blocks());
    pass(&mut line, &world, &mut trader, ALL, 600);
    assert_eq!(trader.balance(&world).coin.block, pin.block);
}

#[test]
fn a_pin_costs_nothing_while_every_provider_has_its_own_root() {
    let bytes = |has_pin: bool| {
        let (world, mut trader, pin, _) = pinned_by(Provider::honest(), false);
        let mut line = Line::to([(); 3].map(|()| Provider::honest()));
        line.pin = has_pin.then_some(pin);
        pass(&mut line, &world, &mut trader, ALL, 20);
        assert!(is_current(&world, &mut trader));
        line.bytes
    };
    assert_eq!(bytes(true), bytes(false));
}

/// Liars have signed a pin that hides the deposit, and the wallet has gone by it.
fn misled(is_older: bool) -> (World, Trader, Line) {
    let (world, mut trader, pin, signer) = pinned_by(Provider::hiding(), is_older);
    let mut line = Line::to([signer, Provider::hiding(), Provider::indexing(pin.block.height)]);
    line.pin = Some(pin);
    listen(&mut line, &world, &mut trader, 20);
    assert_eq!(total(&world, &mut trader), Some(0));
    trader.save();
    trader.restart(&world);
    assert_eq!(trader.balance(&world).coin.unheard_providers, 1, "the pin is not its word");
    line.begin_anew();
    (world, trader, line)
}

#[test]
fn a_withdrawn_pin_vouches_for_nothing_even_after_a_restart() {
    for is_older in [false, true] {
        let (world, mut trader, mut line) = misled(is_older);
        line.pin = None;
        pass(&mut line, &world, &mut trader, ALL, 60);
        assert!(!is_current(&world, &mut trader));
        assert_eq!(trader.wallet.awaited_providers(), [[3; 32]]);
    }
}

#[test]
fn an_honest_provider_shows_what_a_false_pin_hides_once_it_has_indexed_those_blocks() {
    for is_older in [false, true] {
        let (world, mut trader, mut line) = misled(is_older);
        line.providers[2] = Provider::honest();
        pass(&mut line, &world, &mut trader, ALL, 20);
        assert!(is_current(&world, &mut trader) && total(&world, &mut trader) > Some(0));
    }
}

#[test]
fn a_false_hit_under_the_pin_convicts_no_provider_that_did_not_sign_it() {
    let (mut world, lost) = missed(false, 200);
    let key = kestrel_wallet::Subject::watched_scripts(&lost.wallet)[0];
    let [mut liar, mut relay] =
        [(); 2].map(|()| Provider::lying(move |_, entries| *entries = vec![(key, 1)]));
    let [pin, _] = [&mut liar, &mut relay].map(|it| (it.signs)(&world).unwrap());
    world.mine(100);
    let mut trader = lost.restored_unsynced(&world, 0);
    // The liar opens the pin, and has since signed only a root that shares no block with it.
    let first = pin.block.height + 1;
    let liar = Provider { roots: vec![pin], ..liar.signing(move |world| world.root(first)) };
    let mut line = Line::to([liar, Provider::indexing(first), Provider::indexing(first)]);
    line.swarm = Some(Provider::new(move |world, query| {
        let Query::Objects(wanted) = query else { return None };
        let answers = [world.answer(query), (relay.behaviour)(world, query)].into_iter().flatten();
        let objects = answers.flat_map(|it| if let Answer::Objects(it) = it { it } else { vec![] });
        let objects = BTreeMap::from_iter(objects);
        wanted.answer(|name| objects.get(name).cloned())
    }));
    line.pin = Some(pin);
    pass(&mut line, &world, &mut trader, ALL, 120);
    assert!(line.whole_blocks() > 0 && !is_current(&world, &mut trader));
    line.providers[2] = Provider::honest();
    line.providers[1] = Provider::honest();
    pass(&mut line, &world, &mut trader, ALL, 60);
    assert!(is_current(&world, &mut trader));
}
