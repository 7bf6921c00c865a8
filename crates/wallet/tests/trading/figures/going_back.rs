//! What the wallet finds can void what it had searched, and those blocks are then searched again.

use kestrel_wallet::api::Units;
use kestrel_wallet::{Action, Subject};

use super::{SECOND, has_found_all, is_current, listen};
use crate::providers::{Line, Provider, ROUND_TRIP};
use crate::reach::{is_coin_right, script_at};
use crate::trader::Trader;
use crate::world::{RING_KEYS, World};

#[test]
fn a_pruned_provider_is_asked_for_the_spend_of_a_late_find_though_its_next_table_comes_with_that() {
    for trips in 0..30 {
        let mut world = World::new();
        let mut lost = Trader::new(&mut world, 1);
        world.pay(&lost.wallet.receive(false).coin_script, 50_000, 0);
        world.mine(4);
        let first = world.height();
        let to = Trader::new(&mut world, 2).wallet.receive(false).coin_address;
        lost.sync(&mut world);
        lost.place(&mut world, Action::Send { to, amount: None });
        world.mine(4);
        let mut found = lost.restored_unsynced(&world, 0);
        let liar = || Provider::lying(move |height, it| it.retain(|_| height < first));
        let roster =
            [Provider::hiding(), Provider::pruned(first), Provider::mute(), Provider::mute()];
        let mut line = Line::to(roster);
        listen(&mut line, &world, &mut found, 10);
        // The pruned provider has passed the spend, which meant nothing then. These two show only the deposit.
        for at in [2, 3] {
            line.providers[at] = Provider { heard_at: Some(line.now), delay: SECOND, ..liar() };
        }
        line.run((&world, &world.shown()), &mut found.wallet, trips * ROUND_TRIP, |_| {});
        world.mine(1);
        found.skip(&world);
        super::pass(&mut line, &world, &mut found, &[0, 1, 2, 3], 20);
        assert!(has_found_all(&world, &mut found), "{trips}");
        assert_ne!(is_coin_right(&mut found, &world), Some(false), "{trips}");
    }
}

#[test]
fn a_table_that_reaches_below_the_wallets_birth_is_searched_again_for_a_provider_that_stands_there()
{
    let mut world = World::new();
    let script = Trader::new(&mut world, 1).wallet.receive(false).coin_script;
    world.mine(61);
    world.pay(&script, 5_000, 0);
    world.mine(15);
    let mut trader = Trader::new(&mut world, 1);
    world.mine(30);
    trader.skip(&world);
    let mut line = Line::to([(); 3].map(|()| Provider::honest()));
    listen(&mut line, &world, &mut trader, 2);
    assert_eq!(trader.balance(&world).coin.total, Some(Units(0)));
    trader.wallet.progress_mut().passed([1; 32], 1);
    listen(&mut line, &world, &mut trader, 2);
    assert_eq!(trader.balance(&world).coin.total, Some(Units(5_000)));
}

#[test]
fn older_blocks_are_searched_again_for_keys_that_the_last_of_them_makes_the_wallet_watch() {
    for blocks in [3, 35] {
        let mut world = World::new();
        let lost = Trader::new(&mut world, 1);
        world.pay(&script_at(&lost, 0, RING_KEYS + 60), 1_000, 0);
        world.mine(blocks);
        for index in [RING_KEYS - 1, RING_KEYS + 30] {
            world.pay(&script_at(&lost, 0, index), 1_000, 0);
        }
        world.mine(1);
        world.network.genesis_height = world.height() + 1;
        world.mine(2);
        let mut found = lost.restored_unsynced(&world, 0);
        listen(&mut Line::to([(); 3].map(|()| Provider::honest())), &world, &mut found, 10);
        assert!(is_current(&world, &mut found));
        assert_eq!(found.balance(&world).uncounted.coin, Units(2_000), "{blocks}");
    }
}
