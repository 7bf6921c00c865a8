//! An honest provider that is stuck is searched as far as it shares the node's chain.

use kestrel_wallet::query::Query;
use kestrel_wallet::{Archive, Subject};

use super::{SECOND, is_current, missed, pass};
use crate::providers::{Line, Provider};
use crate::trader::Trader;
use crate::world::World;

/// An honest provider that stays at the world's present tip.
fn frozen(world: &World) -> Provider {
    Provider::frozen(world, world.height())
}

fn searched_with_third(trader: &Trader) -> u32 {
    trader.wallet.progress().cursor(&[3; 32])
}

#[test]
fn a_provider_on_a_dead_fork_is_searched_up_to_the_fork() {
    // The node can't place a fork that lies below the headers in its memory.
    for (dead, later, is_placed) in [(1, 3, true), (1, 30, true), (1, 30, false), (21, 30, false)] {
        let (mut world, mut trader) = missed(false, 1);
        let fork = world.height();
        world.mine(dead);
        let mut honest = frozen(&world);
        if is_placed {
            honest.stuck_at = Some(fork);
        }
        world.reorganise(dead, Vec::new());
        world.mine(later);
        trader.skip(&world);
        let mut line = Line::to([Provider::hiding(), Provider::hiding(), honest]);
        pass(&mut line, &world, &mut trader, &[0, 1, 2], 60);
        assert_eq!(searched_with_third(&trader), fork);
        line.providers[2].asked.clear();
        line.relayed.clear();
        pass(&mut line, &world, &mut trader, &[0, 1, 2], 60);
        assert_eq!((line.providers[2].asked.len(), line.relayed.len()), (0, 0));
    }
}

/// A restore on a node that has long found the third provider stuck.
pub(super) fn restore_beside(
    other: fn() -> Provider,
    third: fn(Provider) -> Provider,
) -> (World, Trader, Line) {
    let (mut world, mut trader) = missed(false, 20);
    let third = third(frozen(&world));
    world.mine(30);
    let mut line = Line::to([other(), other(), third]);
    trader.sync(&mut world);
    pass(&mut line, &world, &mut trader, &[0, 1, 2], 100);
    line.begin_anew();
    let restored = trader.restored_unsynced(&world, 0);
    (world, restored, line)
}

#[test]
fn a_restore_waits_for_the_blocks_of_a_provider_that_has_long_been_stuck() {
    let (world, mut trader, mut line) =
        restore_beside(Provider::honest, |it| Provider { delay: 8 * SECOND, ..it });
    line.has_monitors = true;
    pass(&mut line, &world, &mut trader, &[0, 1, 2], 7);
    assert!(trader.wallet.balance(&world.shown()).unwrap().coin.total.is_none());
    pass(&mut line, &world, &mut trader, &[0, 1, 2], 30);
    assert!(is_current(&world, &mut trader));
}

#[test]
fn a_restore_waits_for_a_stuck_provider_while_it_keeps_answering() {
    let mut calls = 0;
    let busy = Provider::new(move |world, query| {
        (calls += 1, world.answer(query)).1.filter(|_| calls > 1)
    });
    let slow = Provider { delay: 19 * SECOND, ..busy };
    let (mut world, mut trader, _) = crate::trader::market();
    let script = trader.wallet.receive(false).coin_script;
    for _ in 0..20 {
        world.pay(&script, 5_000, 0);
        world.mine(1);
    }
    let Provider { signs, stuck_at, .. } = frozen(&world);
    world.mine(30);
    let mut line =
        Line::to([Provider::hiding(), Provider::hiding(), Provider { signs, stuck_at, ..slow }]);
    trader.skip(&world);
    pass(&mut line, &world, &mut trader, &[0, 1, 2], 200);
    assert_eq!(Some(searched_with_third(&trader)), stuck_at);
}

#[test]
fn a_stuck_provider_that_does_not_answer_holds_a_restore_for_45_seconds_and_no_later_block() {
    let (mut world, mut trader, mut line) = restore_beside(Provider::honest, Provider::unopened);
    line.has_monitors = true;
    pass(&mut line, &world, &mut trader, &[0, 1, 2], 46);
    for _ in 0..3 {
        assert!(is_current(&world, &mut trader));
        world.mine(5);
        line.providers[2].stuck_at = Some(world.height() - 1);
        trader.observe(&world, &world.shown());
        pass(&mut line, &world, &mut trader, &[0, 1, 2], 1);
    }
}

#[test]
fn liars_that_sign_a_stuck_providers_root_too_do_not_use_up_its_time() {
    for (delay, relays_stall) in [(1, false), (8, false), (19, false), (8, true)] {
        let (mut world, mut trader) = missed(false, 20);
        let honest = Provider { delay: delay * SECOND, ..frozen(&world) };
        let true_root = world.root(1);
        world.mine(30);
        let cosigner = |_| {
            let mut liar = Provider::hiding();
            let mut own = liar.behaviour;
            liar.behaviour = Box::new(move |world, query| {
                own(world, query).filter(|_| !matches!(query, Query::Proofs { .. }))
            });
            Provider { roots: Vec::from_iter(true_root), delay: 20 * SECOND, ..liar }
        };
        let (mut line, all) =
            (Line::to((0..13).map(cosigner).chain([honest])), Vec::from_iter(0..14));
        let mut relayed = Provider::hiding();
        (relayed.signs)(&world);
        line.swarm = Some(Provider::new(move |world, query| {
            let is_true = matches!(query, Query::Objects(it) if Some(it.root) == true_root);
            if is_true {
                world.answer(query).filter(|_| !relays_stall)
            } else {
                (relayed.behaviour)(world, query)
            }
        }));
        trader.sync(&mut world);
        pass(&mut line, &world, &mut trader, &all, 100);
        line.begin_anew();
        let mut restored = trader.restored_unsynced(&world, 0);
        pass(&mut line, &world, &mut restored, &all, 120);
        assert_eq!(restored.items().len(), 3, "{delay} {relays_stall}");
    }
}

#[test]
fn a_restore_searches_a_stuck_provider_that_is_over_two_eras_behind() {
    let (mut world, lost) = missed(false, 200);
    let (honest, last) = (frozen(&world), world.height());
    world.mine(4_500);
    let mut trader = lost.restored_unsynced(&world, 0);
    let mut line = Line::to([Provider::hiding(), Provider::hiding(), honest]).monitored();
    pass(&mut line, &world, &mut trader, &[0, 1, 2], 120);
    // It has caught the others hiding, so their word completes no later block.
    assert_eq!(
        (searched_with_third(&trader), trader.balance(&world).coin.block.height),
        (last, last)
    );
}

#[test]
fn slow_relays_send_no_wallet_to_a_stuck_provider_that_has_no_time_running() {
    let (mut world, mut trader) = missed(false, 1);
    let stuck = Provider { stuck_at: Some(world.height()), ..Provider::honest() };
    let mut line = Line::to([Provider::honest(), Provider::honest(), stuck]);
    pass(&mut line, &world, &mut trader, &[0, 1, 2], 10);
    line.swarm = Some(Provider { delay: 10 * SECOND, ..Provider::honest() });
    line.providers[2].asked.clear();
    world.mine(1);
    trader.observe(&world, &world.shown());
    pass(&mut line, &world, &mut trader, &[0, 1, 2], 30);
    assert!(is_current(&world, &mut trader));
    assert_eq!(line.providers[2].asked.len(), 0);
}
