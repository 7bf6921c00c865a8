//! A provider that joins the roster may be the only honest one.

use kestrel_wallet::api::Units;

use super::{ALL, failing, is_current, listen, long_past, missed, pass};
use crate::providers::{Line, Provider};
use crate::reach::is_coin_right;
use crate::trader::Trader;
use crate::world::World;

/// Two liars, who are the whole roster, give the wallet a wrong total.
fn deceive(world: &World, trader: &mut Trader) {
    listen(&mut Line::to([Provider::hiding(), Provider::hiding()]), world, trader, 10);
    assert_eq!(is_coin_right(trader, world), Some(false));
    trader.wallet.keep_place();
    trader.save();
}

/// No total is wrong beside the honest newcomer, before a restart or after it, and it is whole once that has vouched.
fn assert_waits_for(newcomer: impl Fn() -> Provider, heard: &[usize], it: (&World, &mut Trader)) {
    let (world, trader) = it;
    let roster = |last| Line::to([Provider::hiding(), Provider::hiding(), last]).monitored();
    for _ in 0..2 {
        pass(&mut roster(newcomer()), world, trader, heard, 70);
        assert!(!is_current(world, trader));
        trader.save();
        trader.restart(world);
    }
    pass(&mut roster(Provider::honest()), world, trader, ALL, 10);
    assert!(is_current(world, trader));
}

#[test]
fn what_liars_vouched_for_is_not_sure_beside_a_newcomer_that_is_down_or_pruned() {
    for is_pruned in [false, true] {
        let (world, mut trader) = missed(false, 30);
        deceive(&world, &mut trader);
        let newcomer = || if is_pruned { Provider::pruned(world.height() - 20) } else { failing() };
        assert_waits_for(newcomer, if is_pruned { ALL } else { &[0, 1] }, (&world, &mut trader));
    }
}

#[test]
fn nor_are_the_blocks_before_the_genesis() {
    let mut world = World::new();
    let mut lost = Trader::new(&mut world, 1);
    world.pay(&lost.wallet.receive(false).coin_script, 50_000, 0);
    world.mine(3);
    world.network.genesis_height = world.height() + 1;
    world.mine(2);
    let mut found = lost.restored_unsynced(&world, 0);
    listen(&mut Line::to([Provider::hiding(), Provider::hiding()]), &world, &mut found, 10);
    assert_eq!(found.balance(&world).coin.total, Some(Units(0)));
    assert_waits_for(failing, &[0, 1], (&world, &mut found));
}

#[test]
fn a_join_beside_monitors_costs_seconds_and_no_block() {
    let (world, _) = missed(false, 1_100);
    let recent = world.height() - 20;
    for newcomer in [Provider::honest(), Provider::pruned(recent), Provider::indexing(recent)] {
        let (world, mut trader) =
            long_past(&mut Line::to([Provider::honest(), Provider::honest()]));
        trader.restart(&world);
        let mut line = Line::to([Provider::honest(), Provider::honest(), newcomer]).monitored();
        pass(&mut line, &world, &mut trader, ALL, 7);
        assert_eq!((is_current(&world, &mut trader), line.whole_blocks()), (true, 0));
    }
}
