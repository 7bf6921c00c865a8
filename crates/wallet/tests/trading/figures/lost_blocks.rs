//! A provider has vouched for no block that it was only moved past, or that was searched for less than the wallet watches.

use kestrel_index::Name;
use kestrel_wallet::query::Query;
use kestrel_wallet::{Action, Archive};

use super::{failing, hiding_above, is_current, listen, missed, pass};
use crate::desk::{open, pay};
use crate::providers::{Line, Provider};
use crate::trader::Trader;
use crate::world::World;

fn has_gap(world: &World, trader: &mut Trader) -> bool {
    trader.balance(world).coin.unknown.is_some_and(|why| why.contains("pruned below"))
}

#[test]
fn a_provider_that_joins_during_a_gap_is_searched_in_it_though_a_liar_has_closed_it() {
    let (world, lost) = missed(false, 100);
    let mut trader = lost.restored_unsynced(&world, 0);
    listen(&mut Line::to([Provider::pruned(70)]), &world, &mut trader, 60);
    assert!(has_gap(&world, &mut trader));
    let mut line = Line::to([Provider::pruned(70), failing()]);
    pass(&mut line, &world, &mut trader, &[0], 60);
    line.providers[0] = Provider::hiding();
    pass(&mut line, &world, &mut trader, &[0], 700);
    assert!(!has_gap(&world, &mut trader));
    line.providers[1] = Provider::honest();
    pass(&mut line, &world, &mut trader, &[0, 1], 700);
    assert!(is_current(&world, &mut trader));
}

#[test]
fn a_pruned_provider_has_not_vouched_for_a_fork_below_the_blocks_that_it_first_lacked() {
    let (mut world, mut trader) = missed(false, 40);
    pass(&mut Line::to([Provider::honest(), Provider::honest()]), &world, &mut trader, &[0, 1], 10);
    assert!(is_current(&world, &mut trader));
    let sure = world.height();
    world.mine(100);
    trader.skip(&world);
    let mut line = Line::to([Provider::honest(), Provider::pruned(sure + 50)]);
    pass(&mut line, &world, &mut trader, &[0, 1], 60);
    assert_eq!(trader.balance(&world).coin.block.height, sure);

    let deposit = world.pay(&trader.wallet.receive(false).coin_script, 7_000, 0);
    let deposit = world.transaction(deposit.txid).unwrap().clone();
    world.reorganise(110, vec![deposit]);
    trader.skip(&world);
    line.providers[0] = hiding_above(sure - 10);
    pass(&mut line, &world, &mut trader, &[0, 1], 120);
    assert!(trader.balance(&world).coin.block.height <= sure - 10);
}

/// Restores `lost` with a gap. The second provider, which is honest, is searched over the blocks that are mined so
/// far and some more, and goes down before it has closed the gap.
fn half_searched(world: &mut World, lost: &mut Trader) -> (Line, Trader) {
    world.mine(30);
    world.pay(&lost.wallet.receive(false).coin_script, 7_000, 0);
    world.mine(70);
    let mut found = lost.restored_unsynced(world, 0);
    let mut line = Line::to([Provider::pruned(70), Provider::pruned(70)]);
    listen(&mut line, world, &mut found, 60);
    let halting = Provider::new(|world, query| match query {
        Query::Proofs { .. } => None,
        Query::Objects(it) if it.names.iter().any(|name| matches!(name, Name::Block(_))) => None,
        _ => world.answer(query),
    });
    line.providers[1] = halting.signing(|world| world.root(world.network.genesis_height));
    pass(&mut line, world, &mut found, &[0, 1], 700);
    assert!(has_gap(world, &mut found));
    line.providers[1] = failing();
    (line, found)
}

/// The first provider closes the gap and hides the block at `height`. Then the second returns.
fn assert_liar_cannot_hide(height: u32, mut line: Line, world: &World, found: &mut Trader) {
    line.providers[0] = Provider::lying(move |at, entries| entries.retain(|_| at != height));
    pass(&mut line, world, found, &[0], 700);
    assert!(!has_gap(world, found));
    line.providers[1] = Provider::honest();
    pass(&mut line, world, found, &[0, 1], 700);
    assert!(is_current(world, found));
}

#[test]
fn a_provider_is_asked_again_about_a_gap_once_older_coin_has_turned_up() {
    let mut world = World::new();
    let (mut lost, mut other) = (Trader::new(&mut world, 1), Trader::new(&mut world, 2));
    world.pay(&lost.wallet.receive(false).coin_script, 50_000, 0);
    world.mine(3);
    lost.sync(&mut world);
    world.network.genesis_height = world.height() + 1;
    world.mine(10);
    lost.sync(&mut world);
    let to = other.wallet.receive(false).coin_address;
    lost.place(&mut world, Action::Send { to, amount: None });
    world.mine(1);
    let spent = world.height();
    let (line, mut found) = half_searched(&mut world, &mut lost);
    assert_liar_cannot_hide(spent, line, &world, &mut found);
}

#[test]
fn and_once_deposit_addresses_have_been_opened() {
    let mut world = World::new();
    let mut lost = Trader::new(&mut world, 1);
    open(&mut lost, 2).unwrap();
    lost.sync(&mut world);
    pay(&mut world, &mut lost, 1, 90_000, 0);
    world.mine(1);
    let paid = world.height();
    let (line, mut found) = half_searched(&mut world, &mut lost);
    open(&mut found, 2).unwrap();
    assert_liar_cannot_hide(paid, line, &world, &mut found);
    assert_eq!(found.wallet.history(None, 99, false).items.len(), 2);
}
