//! A provider that is building its index keeps its say, and gets time to finish.

use kestrel_wallet::Archive;
use kestrel_wallet::commitment::{Commitment, Reply, Step};
use kestrel_wallet::query::{Answer, Query};

use super::unhelpful::{hider, long_past, signing, whole_blocks};
use super::{failing, is_current, missed, pass};
use crate::providers::{Line, Provider};
use crate::world::World;

const ALL: &[usize] = &[0, 1, 2];

/// The third provider has indexed this many of the newest parts.
fn beside_a_builder(world: &World, other: fn() -> Provider, parts: usize) -> Line {
    let building =
        Provider::new(|world, it| world.answer(it).filter(|_| !matches!(it, Query::Lookup(_))));
    let mut line = signing(world, [other(), other(), building]);
    let step = Step::Parts { last: world.commitment().unwrap().last };
    let answer = world.answer(&Query::Step { provider: [3; 32], step, relay: None });
    let Some(Answer::Step(Reply::Parts(all))) = answer else { panic!("{answer:?}") };
    line.providers[2].commitment = Commitment::to(&all[..parts]);
    line
}

#[test]
fn no_total_is_wrong_while_the_only_honest_provider_builds_its_index() {
    for (liar, parts) in [(Provider::hiding as fn() -> _, 0), (Provider::hiding, 1), (hider, 1)] {
        let (world, mut trader) = missed(false, 1_100);
        pass(&mut beside_a_builder(&world, liar, parts), &world, &mut trader, ALL, 600);
    }
}

#[test]
fn whole_blocks_end_the_wait_for_an_index_that_is_never_finished() {
    for blocks in [500, 1_100] {
        let (world, mut trader) = missed(false, blocks);
        pass(&mut beside_a_builder(&world, hider, 1), &world, &mut trader, ALL, 600);
        assert!(is_current(&world, &mut trader), "{blocks}");
    }
}

/// The whole blocks that a search of so many reads, if the index takes this long.
fn read_during_a_build(blocks: u32, seconds: u32) -> usize {
    let (world, mut trader) = missed(false, blocks);
    let mut line = beside_a_builder(&world, Provider::honest, 1);
    pass(&mut line, &world, &mut trader, ALL, seconds);
    line.providers[2].behaviour = Provider::honest().behaviour;
    line.providers[2].commitment = world.commitment();
    pass(&mut line, &world, &mut trader, ALL, 10);
    assert!(is_current(&world, &mut trader));
    whole_blocks(&line)
}

#[test]
fn no_block_is_read_whole_while_a_provider_builds_its_index_in_time() {
    assert_eq!([read_during_a_build(500, 350), read_during_a_build(5_000, 450)], [0, 0]);
}

#[test]
#[should_panic(expected = "open bug index-rebuild-sends-wallets-for-blocks")]
fn a_slow_build_has_no_night_read_whole() {
    assert_eq!(read_during_a_build(500, 600), 0, "open bug index-rebuild-sends-wallets-for-blocks");
}

#[test]
#[should_panic(expected = "open bug rescan-beside-rebuild-reads-whole-past")]
fn a_slow_build_has_no_long_search_read_whole() {
    assert_eq!(
        read_during_a_build(1_500, 600),
        0,
        "open bug rescan-beside-rebuild-reads-whole-past"
    );
}

#[test]
#[should_panic(expected = "open bug returning-provider-holds-coin-total")]
fn a_provider_that_returns_without_its_index_holds_no_total() {
    let (world, mut trader) =
        long_past(&mut Line::to([Provider::honest(), Provider::honest(), failing()]));
    pass(&mut beside_a_builder(&world, Provider::honest, 1), &world, &mut trader, ALL, 400);
    assert!(is_current(&world, &mut trader), "open bug returning-provider-holds-coin-total");
}

#[test]
#[should_panic(expected = "open bug lapsing-provider-holds-coin-total")]
fn a_provider_that_builds_its_index_holds_a_total_for_four_minutes_at_most() {
    let (world, mut trader) = missed(false, 500);
    pass(&mut beside_a_builder(&world, Provider::honest, 1), &world, &mut trader, ALL, 285);
    assert!(is_current(&world, &mut trader), "open bug lapsing-provider-holds-coin-total");
}

#[test]
fn a_provider_that_lacks_few_blocks_holds_a_total_for_four_minutes_at_most() {
    let (world, mut trader) = missed(false, 120);
    pass(&mut beside_a_builder(&world, hider, 1), &world, &mut trader, ALL, 240);
    assert!(is_current(&world, &mut trader));
}

#[test]
fn a_provider_without_its_index_keeps_its_say_on_new_blocks() {
    let (mut world, mut trader) = missed(false, 1_100);
    let mut line = beside_a_builder(&world, hider, 0);
    pass(&mut line, &world, &mut trader, ALL, 240);
    world.pay(&trader.wallet.receive(true).coin_script, 700, 0);
    world.mine(1);
    trader.skip(&world);
    pass(&mut line, &world, &mut trader, ALL, 2);
    assert!(is_current(&world, &mut trader));
}
