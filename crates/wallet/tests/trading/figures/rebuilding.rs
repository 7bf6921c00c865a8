//! A provider that is building its index keeps its say, and at first costs no whole block.

use super::{ALL, failing, hiding_above, is_current, long_past, missed, pass};
use crate::providers::{Line, Provider};
use crate::world::World;

/// The third provider has indexed this many of the newest blocks.
fn beside_a_builder(world: &World, other: fn() -> Provider, blocks: u32) -> Line {
    Line::to([other(), other(), Provider::indexing(world.height() + 1 - blocks)])
}

#[test]
fn no_total_is_wrong_while_the_only_honest_provider_builds_its_index() {
    for blocks in [0, 1, 100] {
        let (world, mut trader) = missed(false, 1_100);
        let mut line = beside_a_builder(&world, Provider::hiding, blocks);
        pass(&mut line, &world, &mut trader, ALL, 600);
        assert_eq!(trader.wallet.awaited_providers(), [[3; 32]]);
    }
}

/// The whole blocks that a search of so many reads, if the index takes this long.
fn read_during_a_build(blocks: u32, seconds: u32) -> usize {
    let (world, mut trader) = missed(false, blocks);
    let mut line = beside_a_builder(&world, Provider::honest, 20);
    pass(&mut line, &world, &mut trader, ALL, seconds);
    line.providers[2] = Provider::honest();
    pass(&mut line, &world, &mut trader, ALL, 10);
    assert!(is_current(&world, &mut trader));
    line.whole_blocks()
}

#[test]
fn a_slow_build_has_no_night_read_whole() {
    assert_eq!(read_during_a_build(500, 600), 0);
}

#[test]
fn a_slow_build_has_no_long_search_read_whole() {
    assert_eq!([read_during_a_build(1_500, 600), read_during_a_build(5_000, 450)], [0, 0]);
}

#[test]
fn a_provider_that_returns_without_its_index_holds_no_total() {
    let (world, mut trader) =
        long_past(&mut Line::to([Provider::honest(), Provider::honest(), failing()]));
    let mut line = beside_a_builder(&world, Provider::honest, 20).monitored();
    pass(&mut line, &world, &mut trader, ALL, 50);
    assert!(is_current(&world, &mut trader));
    assert_eq!(trader.balance(&world).coin.unheard_providers, 1);
    line.providers[2] = Provider::honest();
    pass(&mut line, &world, &mut trader, ALL, 1);
    assert_eq!(trader.balance(&world).coin.unheard_providers, 0);
}

#[test]
fn a_provider_that_builds_its_index_holds_a_total_for_four_minutes_at_most() {
    for blocks in [120, 500, 1_100] {
        let (world, mut trader) = missed(false, blocks);
        let mut line = beside_a_builder(&world, Provider::honest, 20).monitored();
        pass(&mut line, &world, &mut trader, ALL, 50);
        assert!(is_current(&world, &mut trader));
    }
}

#[test]
fn a_provider_without_its_index_keeps_its_say_on_new_blocks() {
    for delay in [0, 19] {
        let (mut world, mut trader, _) = crate::trader::market();
        world.mine(1_100);
        trader.skip(&world);
        let liar = || hiding_above(world.height());
        let mut line = Line::to([liar(), liar(), Provider::indexing(world.height())]).monitored();
        line.providers[2].delay += delay * super::SECOND;
        pass(&mut line, &world, &mut trader, ALL, 240);
        assert!(is_current(&world, &mut trader));
        world.pay(&trader.wallet.receive(true).coin_script, 700, 0);
        world.mine(1);
        trader.skip(&world);
        pass(&mut line, &world, &mut trader, ALL, 2 + 3 * delay);
        assert!(is_current(&world, &mut trader));
    }
}
