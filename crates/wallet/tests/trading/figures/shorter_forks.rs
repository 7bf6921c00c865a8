//! A heavier branch may have fewer blocks than the one that it replaces.

use kestrel_wallet::api::{State, Units};
use kestrel_wallet::{Ledger, Origin, Subject};
use proptest::prelude::*;

use super::{is_current, pass};
use crate::providers::{Line, Provider};
use crate::trader::{Trader, send};
use crate::truth::Truth;
use crate::world::{Shown, World};

/// A wallet whose only deposit is final, and `depth` blocks deep.
fn paid(depth: u32) -> (World, Trader) {
    let mut world = World::retargeting();
    let mut trader = Trader::new(&mut world, 1);
    world.mine(100 - depth);
    world.pay(&trader.wallet.receive(false).coin_script, 5_000, 0);
    world.mine(depth);
    trader.sync(&mut world);
    trader.save();
    assert_eq!(trader.items()[0].state, State::Final);
    (world, trader)
}

#[test]
fn a_shorter_fork_takes_its_deposit_out_of_the_history() {
    for (depth, restarts) in [(49, false), (49, true), (10, false), (10, true)] {
        let (mut world, mut trader) = paid(depth);
        let old = world.height();
        world.outweigh(50);
        assert!(world.height() < old - 20);
        if restarts {
            trader.restart(&world);
        }
        trader.skip(&world);
        pass(&mut Line::to([Provider::honest()]), &world, &mut trader, &[0], 5);
        let history = trader.wallet.history(None, 9, false);
        assert_eq!(history.block, Some(world.shown().block()));
        assert_eq!(history.items[0].state, State::Reorged);
        assert!(is_current(&world, &mut trader));
    }
}

#[test]
fn a_wallet_follows_its_node_off_a_heavier_branch_that_has_proved_invalid() {
    for restarts in [false, true] {
        let mut world = World::new();
        let mut trader = Trader::new(&mut world, 1);
        world.mine(100);
        let valid = world.shown();
        world.reorganise(20, Vec::new());
        world.pay(&trader.wallet.receive(false).coin_script, 5_000, 0);
        world.mine(29);
        trader.sync(&mut world);
        if restarts {
            trader.restart(&world);
            trader.wallet.follow(&Shown { synced: false, ..world.shown() });
        }
        trader.wallet.follow(&valid);
        assert!(trader.wallet.is_at(&valid));
    }
}

#[test]
fn a_history_says_so_while_the_node_shows_a_far_lower_block_and_loses_nothing() {
    let (world, mut trader) = paid(10);
    trader.restart(&world);
    trader.wallet.follow(&world.shown_at(world.height() - 30));
    let history = trader.wallet.history(None, 9, false);
    assert_eq!(history.items[0].state, State::Final);
    assert!(history.incomplete_from.is_some());
    trader.wallet.follow(&world.shown());
    assert_eq!(trader.wallet.history(None, 9, false).incomplete_from, None);
}

#[test]
fn a_new_wallet_finds_a_deposit_that_a_shorter_fork_mines_before_its_first_sync() {
    let mut world = World::retargeting();
    world.mine(100);
    let mut made = Trader::with(&world, 3, Origin::New { height: world.height() });
    made.wallet.made_on(&world.shown());
    world.outweigh(60);
    world.pay(&made.wallet.receive(false).coin_script, 5_000, 0);
    world.mine(10);
    made.skip(&world);
    pass(&mut Line::to([Provider::honest()]), &world, &mut made, &[0], 5);
    assert_eq!(made.balance(&world).coin.total, Some(Units(5_000)));
}

proptest! {
    #![proptest_config(crate::random::config())]

    #[test]
    fn a_wallet_follows_forks_of_any_length(
        steps in prop::collection::vec((0..7u8, 1..60u32), 5..25),
    ) {
        let mut world = World::retargeting();
        let [mut trader, mut payer] = [1, 2].map(|number| Trader::funded(&mut world, number));
        world.mine(10);
        let floor = world.height();
        for (what, size) in steps {
            match what {
                0 | 1 => {
                    let [from, to] =
                        if what == 0 { [&mut payer, &mut trader] } else { [&mut trader, &mut payer] };
                    let to = to.wallet.receive(false);
                    let orders = [send(&to.coin_address, 5_000), send(&to.token_address, 5)];
                    from.sync(&mut world);
                    let _ = from.order(&mut world, orders[size as usize % 2].clone());
                }
                2 | 3 => world.mine(size),
                4 => world.outweigh(size.min(world.height() - floor)),
                5 => trader.restart(&world),
                _ => trader.skip(&world),
            }
            if size % 3 > 0 {
                trader.sync(&mut world);
                prop_assert!(is_current(&world, &mut trader));
                prop_assert_eq!(trader.wallet.history(None, 1, false).block, Some(world.shown().block()));
                Truth::of(&world, &trader).check_searched(&world, &mut trader);
                trader.audit_events();
            }
        }
    }
}
