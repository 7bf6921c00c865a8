//! Without monitors, the blocks of a long gap are read whole, on a ration that grows with the wait.

use bitcoin::ScriptBuf;
use kestrel_traffic::Payment;

use super::{ALL, failing, is_current, long_past, missed, pass, silent_liar};
use crate::providers::{Line, Provider};
use crate::trader::{Trader, market};
use crate::world::World;

/// The seconds until the total is current.
fn wait(line: &mut Line, world: &World, trader: &mut Trader, most: u32) -> Option<u32> {
    (1..=most).find(|_| {
        pass(line, world, trader, ALL, 1);
        is_current(world, trader)
    })
}

fn beside_two_honest(third: Provider) -> Line {
    Line::to([Provider::honest(), Provider::honest(), third])
}

#[test]
fn liars_hide_nothing_in_the_blocks_that_the_only_honest_provider_has_yet_to_index() {
    for is_spend in [false, true] {
        let (world, mut trader) = missed(is_spend, 100);
        let builder = Provider::indexing(world.height() - 29);
        let mut line = Line::to([Provider::hiding(), Provider::hiding(), builder]);
        assert!(wait(&mut line, &world, &mut trader, 240).is_some());
        assert!(line.whole_blocks() < 90, "it has indexed the last 30");
    }
}

#[test]
fn a_provider_that_returns_without_its_index_holds_no_total_for_long() {
    let (world, mut trader) = long_past(&mut beside_two_honest(failing()));
    let mut line = beside_two_honest(Provider::indexing(world.height() - 30));
    assert!(wait(&mut line, &world, &mut trader, 250).is_some());
    assert_eq!(trader.balance(&world).coin.unheard_providers, 0);
}

#[test]
fn a_provider_that_keeps_lapsing_gains_no_time_by_it() {
    let (world, mut trader) = missed(false, 100);
    let mut line = beside_two_honest(failing());
    for turn in 0..8 {
        pass(&mut line, &world, &mut trader, ALL, 8);
        assert!(turn < 2 || is_current(&world, &mut trader), "{turn}");
        pass(&mut line, &world, &mut trader, &[0, 1], 46);
    }
}

#[test]
fn a_night_beside_a_root_that_is_missing_or_never_opens_has_its_total_in_a_quarter_of_an_hour() {
    for third in [failing(), silent_liar()] {
        let (world, mut trader) = missed(false, 500);
        let mut line = beside_two_honest(third);
        assert!(wait(&mut line, &world, &mut trader, 900).is_some());
    }
}

#[test]
fn a_build_of_four_minutes_costs_under_three_megabytes() {
    let (mut world, mut trader, _) = market();
    let script = ScriptBuf::new_p2wsh(&ScriptBuf::new().wscript_hash());
    let payments = vec![Payment { script, sats: 546, tokens: 0 }; 1_000];
    for _ in 0..200 {
        let txid = world.base.faucet(&payments).unwrap();
        world.mine_only(vec![world.base.pending(&txid).unwrap().clone()]);
    }
    trader.skip(&world);
    pass(&mut beside_two_honest(failing()), &world, &mut trader, &[0, 1], 60);
    let mut line = beside_two_honest(Provider::indexing(world.height()));
    assert_eq!(wait(&mut line, &world, &mut trader, 240), None);
    assert!((1_000_000..3_000_000).contains(&line.bytes), "{}", line.bytes);
    assert!(wait(&mut line, &world, &mut trader, 180).is_some());
}

#[test]
fn a_metered_line_reads_a_night_and_no_longer_gap() {
    for (blocks, is_read) in [(500, true), (1_100, false)] {
        let (world, mut trader) = missed(false, blocks);
        let mut line = beside_two_honest(failing());
        line.is_metered = true;
        let is_done = wait(&mut line, &world, &mut trader, 900).is_some();
        assert_eq!((is_done, line.whole_blocks() > 0), (is_read, is_read));
    }
}

#[test]
#[should_panic(expected = "open bug newcomer-has-the-chain-read-whole")]
fn a_provider_that_joins_has_no_long_past_read_whole() {
    let (world, mut trader) = long_past(&mut Line::to([Provider::honest(), Provider::honest()]));
    let mut line = beside_two_honest(failing());
    pass(&mut line, &world, &mut trader, ALL, 400);
    assert_eq!(line.whole_blocks(), 0, "open bug newcomer-has-the-chain-read-whole");
}
