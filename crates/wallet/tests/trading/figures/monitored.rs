//! The monitors' own root ends long waits, and lets nothing be hidden while they tell the truth.

use kestrel_index::Root;

use super::{
    ALL, SECOND, failing, has_found_all, hiding_above, is_current, listen, missed, pass,
    silent_liar,
};
use crate::providers::{Line, Provider};
use crate::reach::is_coin_right;
use crate::trader::Trader;
use crate::truth::Truth;
use crate::world::World;

#[test]
fn one_liar_hides_nothing_while_the_honest_providers_build_their_indexes() {
    let (world, mut trader) = missed(false, 100);
    let builder = || Provider::indexing(world.height() - 20);
    let mut line = Line::to([Provider::hiding(), builder(), builder()]).monitored();
    listen(&mut line, &world, &mut trader, 120);
    let is_right = is_coin_right(&mut trader, &world);
    assert_ne!(is_right, Some(false));
}

/// Whether an absence of 100 blocks has its total within a minute, and with no block read whole.
fn outlasts(liar: Provider, for_monitors: Provider) -> bool {
    let (world, mut trader) = missed(false, 100);
    let liar = Provider { for_monitors: Some(for_monitors.into()), ..liar };
    let mut line = Line::to([Provider::honest(), Provider::honest(), liar]).monitored();
    pass(&mut line, &world, &mut trader, ALL, 60);
    is_current(&world, &mut trader) && line.whole_blocks() == 0
}

#[test]
fn a_liar_that_gives_monitors_the_true_root_holds_no_total() {
    assert!(outlasts(silent_liar(), Provider::honest()));
}

#[test]
fn a_liar_that_gives_monitors_no_root_and_wallets_a_false_one_holds_no_total() {
    assert!(outlasts(silent_liar(), failing()));
}

#[test]
fn a_liar_that_tells_only_monitors_that_it_is_pruned_holds_no_total() {
    assert!(outlasts(failing(), Provider::pruned(90)));
}

#[test]
fn a_metered_nap_is_read_whole_beside_an_honest_provider_that_has_begun_to_build_its_index() {
    let (world, mut trader) = missed(false, 10);
    let builder = Provider::indexing(world.height() - 1);
    let mut line = Line::to([Provider::hiding(), Provider::hiding(), builder]).monitored();
    line.is_metered = true;
    listen(&mut line, &world, &mut trader, 120);
    let is_right = is_coin_right(&mut trader, &world);
    assert_eq!(is_right, Some(true));
}

/// Two liars and two monitors agree on an index that hides a deposit of so many blocks ago.
fn among_lying_monitors(blocks: u32, honest: Provider) -> (World, Trader, Line) {
    let (world, trader) = missed(false, blocks);
    let mut line = Line::to([Provider::hiding(), Provider::hiding(), honest]).monitored();
    line.false_monitors_root = (Provider::hiding().signs)(&world);
    (world, trader, line)
}

#[test]
fn lying_monitors_hide_nothing_in_a_short_gap_or_from_a_slow_provider_whose_root_opens() {
    let slow = Provider { delay: 10 * SECOND, ..Provider::honest() };
    for (blocks, honest) in [(10, Provider::honest().signing(|_| None)), (100, slow)] {
        let (world, mut trader, mut line) = among_lying_monitors(blocks, honest);
        line.is_metered = true;
        pass(&mut line, &world, &mut trader, ALL, 120);
        assert!(is_current(&world, &mut trader), "{blocks}");
    }
}

fn unanimous(providers: [Provider; 3]) -> Line {
    let mut line = Line::to(providers).monitored();
    line.is_unanimous = true;
    line
}

#[test]
fn a_liar_that_opens_its_root_slowly_holds_no_total_beside_a_root_of_all_monitors() {
    let (world, mut trader) = missed(false, 1_100);
    let liar = Provider { delay: 19 * SECOND, ..Provider::hiding() };
    let mut line = unanimous([Provider::honest(), Provider::honest(), liar]);
    pass(&mut line, &world, &mut trader, ALL, 7);
    for _ in 0..10 {
        assert!(is_current(&world, &mut trader));
        pass(&mut line, &world, &mut trader, ALL, 1);
    }
}

#[test]
fn a_provider_that_no_monitor_has_timed_holds_no_wake_beside_a_root_of_all_monitors() {
    let (world, mut trader) = missed(false, 22);
    let mut line = unanimous([Provider::honest(), Provider::honest(), failing()]);
    pass(&mut line, &world, &mut trader, &[0, 1], 7);
    for _ in 0..50 {
        assert!(is_current(&world, &mut trader) && has_found_all(&world, &mut trader));
        pass(&mut line, &world, &mut trader, &[0, 1], 1);
    }
    assert_eq!(line.whole_blocks(), 0);
}

#[test]
fn all_monitors_hide_nothing_in_a_short_gap_or_beside_a_minority_or_a_prompt_provider() {
    let delayed = |seconds| Provider { delay: seconds * SECOND / 2, ..Provider::honest() };
    for (blocks, second, honest) in [
        (10, Provider::hiding(), Provider::honest().signing(|_| None)),
        (100, delayed(20), delayed(20)),
        (100, Provider::hiding(), delayed(1)),
    ] {
        let (world, mut trader, mut line) = among_lying_monitors(blocks, honest);
        (line.providers[1], line.is_unanimous, line.is_metered) = (second, true, true);
        pass(&mut line, &world, &mut trader, ALL, 120);
        assert!(is_current(&world, &mut trader), "{blocks}");
    }
}

#[test]
fn a_minority_that_withholds_the_third_monitors_root_hides_nothing() {
    let (world, mut trader, mut line) = among_lying_monitors(20, failing());
    (line.providers[1], line.is_veto_withheld) = (failing(), true);
    for _ in 0..90 {
        line.providers[0].heard_at = Some(line.now);
        line.run((&world, &world.shown()), &mut trader.wallet, SECOND, |_| {});
        let coin = trader.balance(&world).coin;
        let held = Truth::of(&world, &trader).holdings(coin.block.height).1;
        assert!(coin.total.is_none_or(|it| it == held));
    }
}

#[test]
fn what_lying_monitors_hide_is_found_once_the_honest_provider_has_a_root() {
    let (world, mut trader, mut line) = among_lying_monitors(100, failing());
    listen(&mut line, &world, &mut trader, 20);
    assert_eq!(is_coin_right(&mut trader, &world), Some(false));
    assert_eq!(trader.balance(&world).coin.unheard_providers, 1);
    line.providers[2] = Provider::honest();
    listen(&mut line, &world, &mut trader, 2);
    assert_eq!(is_coin_right(&mut trader, &world), Some(true));
}

#[test]
fn a_night_beside_a_provider_with_no_root_waits_seconds_and_reads_no_block() {
    let (world, mut trader) = missed(false, 500);
    let mut line = Line::to([Provider::honest(), Provider::hiding(), failing()]).monitored();
    pass(&mut line, &world, &mut trader, ALL, 7);
    assert_eq!((is_current(&world, &mut trader), line.whole_blocks()), (true, 0));
}

#[test]
fn the_monitors_root_says_nothing_of_later_blocks_or_of_a_rival_chain() {
    for depth in [0, 1, 30] {
        let (mut world, mut trader) = missed(false, 100);
        let liar = || hiding_above(world.height() - depth);
        let mut line = Line::to([Provider::honest(), liar(), failing()]).monitored();
        pass(&mut line, &world, &mut trader, ALL, 10);
        assert!(is_current(&world, &mut trader));
        line.providers[0] = liar();
        let paid = world.pay(&trader.wallet.receive(true).coin_script, 7_000, 0);
        match depth {
            0 => world.mine(1),
            _ => world.reorganise(depth, vec![world.transaction(paid.txid).unwrap().clone()]),
        }
        trader.skip(&world);
        pass(&mut line, &world, &mut trader, ALL, 100);
        assert!(!is_current(&world, &mut trader), "{depth}");
    }
}

#[test]
fn a_nap_calls_no_provider_and_no_monitor() {
    let (mut world, mut trader) = missed(false, 100);
    let roster = || Line::to([(); 3].map(|()| Provider::honest())).monitored();
    pass(&mut roster(), &world, &mut trader, ALL, 2);
    world.mine(10);
    trader.skip(&world);
    let mut line = roster();
    pass(&mut line, &world, &mut trader, ALL, 70);
    assert!(is_current(&world, &mut trader) && line.providers.iter().all(|it| !it.is_doubted));
    assert_eq!((line.count(|_| true), line.whole_blocks()), (0, 0));
}

#[test]
fn monitors_that_call_a_root_unopened_make_no_total_sure_without_a_root_of_their_own() {
    let (world, mut trader) = missed(false, 1_100);
    let mut line = Line::to([Provider::honest(), Provider::honest(), silent_liar()]).monitored();
    line.false_monitors_root = world.root(1).map(|root| Root { hash: [0; 32], ..root });
    pass(&mut line, &world, &mut trader, ALL, 44);
    assert!(!has_found_all(&world, &mut trader));
    pass(&mut line, &world, &mut trader, ALL, 10);
    assert!(has_found_all(&world, &mut trader));
    assert_eq!((is_current(&world, &mut trader), line.whole_blocks()), (false, 0));
}

#[test]
fn liars_hide_nothing_beside_an_honest_provider_that_cannot_open_the_root_that_it_has_lost() {
    let (world, mut trader) = missed(false, 100);
    let lost = Provider::indexing(world.height() - 20);
    let lost = Provider { for_monitors: Some(silent_liar().into()), ..lost };
    let mut line = Line::to([Provider::hiding(), Provider::hiding(), lost]).monitored();
    pass(&mut line, &world, &mut trader, ALL, 120);
    line.providers[2] = Provider::honest();
    pass(&mut line, &world, &mut trader, ALL, 5);
    assert!(is_current(&world, &mut trader));
}

#[test]
fn liars_hide_nothing_beside_true_monitors_while_the_honest_provider_is_down() {
    let (world, mut trader) = missed(false, 20);
    let mut line = Line::to([Provider::hiding(), Provider::hiding(), failing()]).monitored();
    pass(&mut line, &world, &mut trader, &[0, 1], 120);
    assert_eq!((is_current(&world, &mut trader), line.whole_blocks()), (false, 0));
}

#[test]
fn each_block_is_sure_at_once_beside_lapsed_providers_and_asks_nothing_of_monitors() {
    for (second, heard, is_unanimous) in
        [(failing(), &[0][..], true), (Provider::honest(), &[0, 1], false)]
    {
        let (mut world, mut trader) = missed(false, 20);
        let mut line = Line::to([Provider::honest(), second, failing()]).monitored();
        line.is_unanimous = is_unanimous;
        pass(&mut line, &world, &mut trader, heard, 46);
        for _ in 0..20 {
            world.pay(&trader.wallet.receive(false).coin_script, 5_000, 0);
            world.mine(1);
            trader.skip(&world);
            pass(&mut line, &world, &mut trader, heard, 1);
            assert!(is_current(&world, &mut trader));
        }
        assert!(line.whole_blocks() == 0 && line.providers.iter().all(|it| !it.is_doubted));
    }
}

#[test]
fn a_wallet_that_relays_bring_no_root_has_the_node_ask_for_it_and_reads_no_block() {
    let (world, mut trader) = missed(false, 20);
    let mut line = Line::to([Provider::honest(), Provider::honest(), failing()]);
    pass(&mut line, &world, &mut trader, &[0, 1], 49);
    assert!(has_found_all(&world, &mut trader) && !line.providers[2].is_doubted);
    pass(&mut line, &world, &mut trader, &[0, 1], 2);
    assert!(!is_current(&world, &mut trader) && line.providers[2].is_doubted);
    assert_eq!(line.whole_blocks(), 0);
}

#[test]
fn the_sure_block_outlives_a_restart_and_no_fork() {
    let (mut world, mut trader) = missed(false, 20);
    let roster = || Line::to([Provider::honest(), Provider::honest(), failing()]);
    pass(&mut roster().monitored(), &world, &mut trader, &[0, 1], 46);
    trader.wallet.keep_place();
    trader.save();
    trader.restart(&world);
    let (mut line, fork) = (roster(), world.height() - 3);
    line.is_metered = true;
    pass(&mut line, &world, &mut trader, &[0, 1], 50);
    assert!(is_current(&world, &mut trader));
    world.reorganise(3, Vec::new());
    trader.skip(&world);
    pass(&mut line, &world, &mut trader, &[0, 1], 50);
    assert_eq!(trader.balance(&world).coin.block.height, fork);
}
