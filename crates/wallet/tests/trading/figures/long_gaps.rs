//! Without monitors, a long gap holds the total. No block of it is read, and what has been found goes on.

use kestrel_wallet::api::Units;

use super::{ALL, failing, has_found_all, is_current, long_past, missed, pass, silent_liar};
use crate::providers::{Line, Provider};
use crate::trader::COIN;

fn beside_two_honest(third: Provider) -> Line {
    Line::to([Provider::honest(), Provider::honest(), third])
}

#[test]
fn liars_hide_nothing_in_the_blocks_that_the_only_honest_provider_has_yet_to_index() {
    for is_spend in [false, true] {
        let (world, mut trader) = missed(is_spend, 100);
        let builder = Provider::indexing(world.height() - 29);
        let mut line = Line::to([Provider::hiding(), Provider::hiding(), builder]);
        pass(&mut line, &world, &mut trader, ALL, 240);
        assert!(!is_current(&world, &mut trader));
        line.providers[2] = Provider::honest();
        pass(&mut line, &world, &mut trader, ALL, 2);
        assert_eq!((is_current(&world, &mut trader), line.whole_blocks()), (true, 0));
    }
}

#[test]
fn a_provider_that_returns_without_its_index_holds_the_total_and_no_coin() {
    let (world, mut trader) = long_past(&mut beside_two_honest(failing()));
    let mut line = beside_two_honest(Provider::indexing(world.height() - 30));
    pass(&mut line, &world, &mut trader, ALL, 65);
    assert!(has_found_all(&world, &mut trader) && !is_current(&world, &mut trader));
    assert_eq!(trader.balance(&world).coin.spendable, Units::from(COIN + 5_000));
    assert_eq!(trader.wallet.awaited_providers(), [[3; 32]]);
}

#[test]
fn a_provider_that_keeps_lapsing_gains_no_time_by_it() {
    let (world, mut trader) = missed(false, 100);
    let mut line = beside_two_honest(failing());
    for turn in 0..12 {
        pass(&mut line, &world, &mut trader, ALL, 8);
        assert!(turn < 8 || has_found_all(&world, &mut trader), "{turn}");
        pass(&mut line, &world, &mut trader, &[0, 1], 46);
    }
}

#[test]
fn a_night_beside_a_root_that_is_missing_or_never_opens_is_found_in_a_minute_and_is_not_read() {
    for third in [failing(), silent_liar()] {
        let (world, mut trader) = missed(false, 500);
        let mut line = beside_two_honest(third);
        pass(&mut line, &world, &mut trader, ALL, 65);
        assert!(has_found_all(&world, &mut trader));
        pass(&mut line, &world, &mut trader, ALL, 900);
        assert_eq!((is_current(&world, &mut trader), line.whole_blocks()), (false, 0));
    }
}

#[test]
fn a_provider_that_joins_has_no_long_past_read_whole() {
    let (world, mut trader) = long_past(&mut Line::to([Provider::honest(), Provider::honest()]));
    let mut line = beside_two_honest(failing());
    pass(&mut line, &world, &mut trader, ALL, 400);
    assert_eq!((has_found_all(&world, &mut trader), line.whole_blocks()), (true, 0));
}
