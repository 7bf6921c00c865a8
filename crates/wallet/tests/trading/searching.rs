//! Searches that begin too late, or that a liar leads.

use std::time::Duration;

use kestrel_wallet::api::{Balance, Kind, State, Units};
use kestrel_wallet::{Error, Ledger, ProviderKey, Subject};

use crate::providers::{Line, Provider, search_beside_a_dead_provider};
use crate::restoring::veteran;
use crate::trader::{COIN, HONEST, LIAR, Trader, market, sell, send};
use crate::world::World;

#[test]
fn a_quick_liar_does_not_end_a_restore_while_an_honest_provider_keeps_up() {
    let (mut world, lost, _) = market();
    world.mine(400);
    let mut found = lost.restored_unsynced(&world, 0);
    found.wallet.follow(&world.shown());
    let both = [LIAR, HONEST];
    found.search(&world, LIAR, false);
    let lead = found.wallet.conclude(&both, &[], &both, 0).unwrap();
    // In the time that it is given, the honest one has yet to reach the deposit.
    found.wallet.conclude(&both, &[], &both, lead);
    assert_eq!(found.balance(&world).coin.total, None);
    assert!(matches!(found.order(&mut world, sell(1, 1_000)), Err(Error::Rescanning(_))));
    assert_eq!(found.audit(&mut world).1, COIN.into());
}

#[test]
fn a_liar_cannot_drag_the_others_past_blocks_however_slow_they_are() {
    let (mut world, lost, _) = market();
    world.mine(10_200);
    let mut found = lost.restored_unsynced(&world, 0);
    found.wallet.follow(&world.shown());
    let all = [LIAR, HONEST, [3; 32]];
    while found.wallet.scanned() < world.shown().block().height {
        found.search(&world, LIAR, false);
        // Their last calls have even failed.
        found.wallet.conclude(&all, &[], &[LIAR], u32::MAX);
    }
    assert_eq!(found.audit(&mut world).1, COIN.into());
}

#[test]
fn what_a_liar_shows_first_leaves_no_mark_on_the_history() {
    let (mut world, lost, _) = veteran();
    let (whole, tip) = (lost.restored(&mut world, 0).facts(), world.base.tip().height());
    for shown in 1..=tip {
        let choices: [&dyn Fn(u32) -> bool; 3] =
            [&|height| height == shown, &|height| height != shown, &|height| height >= shown];
        for (choice, tells) in choices.into_iter().enumerate() {
            let mut found = lost.restored_unsynced(&world, 0);
            found.wallet.follow(&world.shown());
            found.search_some(&world, LIAR, tells, tip);
            found.wallet.conclude(&[LIAR, HONEST], &[], &[LIAR], 0);
            found.audit(&mut world);
            assert_eq!(found.facts(), whole, "block {shown}, choice {choice}");
        }
    }
}

#[test]
fn a_late_restore_gives_the_history_of_a_whole_one_once_the_provider_has_the_blocks() {
    let (mut world, mut lost, _) = veteran();
    let whole = lost.restored(&mut world, 0).facts();
    for from in 2..=world.base.tip().height() {
        let mut found = lost.restored(&mut world, from);
        found.unprune();
        found.audit(&mut world);
        assert_eq!(found.facts(), whole, "from {from}");
        assert_eq!(found.balance(&world), lost.balance(&world), "from {from}");
    }
}

#[test]
fn a_late_restore_does_not_take_its_own_change_for_an_amount_received() {
    let (mut world, mut lost, mut other) = market();
    lost.place(&mut world, send(&other.wallet.receive(false).token_address, 5));
    world.mine(1);
    let from = world.base.tip().height();
    let mut found = lost.restored(&mut world, from);
    let item = found.items().remove(0);
    assert_eq!((item.tokens, item.coin, item.fee), (None, None, None));
    found.unprune();
    found.sync(&mut world);
    let item = found.wallet.activity(item.id).unwrap();
    assert_eq!((item.kind, item.tokens), (Kind::Send, Some(Units(-5))));
}

#[test]
fn a_history_that_only_liars_have_shown_gives_no_wrong_amount() {
    let (mut world, lost, _) = veteran();
    let (whole, tip) = (lost.restored(&mut world, 0).items(), world.base.tip().height());
    for shown in 1..=tip {
        let choices: [&dyn Fn(u32) -> bool; 3] =
            [&|height| height <= shown, &|height| height != shown, &|height| height >= shown];
        for (choice, tells) in choices.into_iter().enumerate() {
            let mut found = lost.restored_unsynced(&world, 0);
            found.wallet.follow(&world.shown());
            found.search_some(&world, LIAR, tells, tip);
            found.wallet.conclude(&[LIAR, HONEST, [3; 32]], &[], &[LIAR], 0);
            let done = found.items().into_iter().filter(|item| item.state == State::Final);
            for item in done {
                let context = format!("block {shown}, choice {choice}: {item:?}");
                let same = whole.iter().find(|same| same.txid == item.txid).expect(&context);
                let stated = (item.tokens.or(same.tokens), item.coin.or(same.coin));
                assert_eq!(stated, (same.tokens, same.coin), "{context}");
                assert!(item.tokens.is_some() || !found.wallet.info().gaps.is_empty(), "{context}");
            }
        }
    }
}

#[test]
fn amounts_are_known_once_the_monitors_root_is_searched_for_a_dead_provider() {
    let (mut world, lost, _) = veteran();
    let mut found = lost.restored_unsynced(&world, 0);
    found.wallet.follow(&world.shown());
    search_beside_a_dead_provider(&world, &mut found.wallet, 3);
    assert_eq!(found.facts(), lost.restored(&mut world, 0).facts());
}

#[test]
fn a_quick_minority_moves_no_figure_and_a_slow_one_holds_back_only_the_total() {
    let (mut world, mut trader, _) = market();
    let before = trader.balance(&world).coin;
    world.pay(&trader.wallet.receive(false).coin_script, 5_000, 0);
    world.mine(1);
    trader.wallet.follow(&world.shown());
    let all = [LIAR, HONEST, [3; 32], [4; 32]];
    trader.search(&world, LIAR, false);
    trader.wallet.conclude(&all, &[], &all, u32::MAX);
    let coin = trader.balance(&world).coin;
    assert_eq!((coin.block, coin.total), (before.block, before.total));
    all[1..3].iter().for_each(|provider| trader.search(&world, *provider, true));
    trader.wallet.conclude(&all, &[], &all, u32::MAX);
    let coin = trader.balance(&world).coin;
    assert_eq!((coin.block, coin.total, coin.pending), (before.block, before.total, Units(5_000)));
    assert_eq!(trader.wallet.scanned(), world.shown().block().height);
    trader.wallet.conclude(&all, &[], &all[..3], u32::MAX);
    assert_eq!(trader.balance(&world).coin.block, before.block, "no lapse counts");
    search_beside_a_dead_provider(&world, &mut trader.wallet, 4);
    let coin = trader.balance(&world).coin;
    assert_eq!((coin.block, coin.unheard_providers), (world.shown().block(), 1));
    assert_eq!(coin.total.unwrap().0, before.total.unwrap().0 + 5_000);
}

#[test]
fn a_majority_that_is_caught_hiding_one_payment_completes_no_block() {
    let (mut world, mut trader, _) = market();
    let before = trader.balance(&world).coin.total.unwrap().0;
    for _ in 0..2 {
        world.pay(&trader.wallet.receive(true).coin_script, 5_000, 0);
        world.mine(1);
    }
    let (all, first) = ([LIAR, [3; 32], HONEST], world.base.tip().height() - 1);
    trader.wallet.follow(&world.shown());
    all[..2].iter().for_each(|liar| trader.search(&world, *liar, false));
    trader.wallet.conclude(&all, &[], &all, u32::MAX);
    trader.search_to(&world, HONEST, true, first);
    trader.wallet.conclude(&all, &[], &all, u32::MAX);
    let coin = trader.balance(&world).coin;
    assert_eq!((coin.block.height, coin.total), (first, Some(Units(before + 5_000))));
}

#[test]
fn one_honest_provider_is_enough_when_the_others_keep_failing() {
    let (mut world, lost, _) = market();
    let mut found = lost.restored_unsynced(&world, 0);
    found.wallet.follow(&world.shown());
    let mut line = Line::to([Provider::honest(), Provider::mute(), Provider::mute()]);
    // They still sign blocks, so they are awaited for as long as any provider is.
    line.providers.iter_mut().for_each(|it| it.heard_at = Some(line.now));
    line.run((&world, &world.shown()), &mut found.wallet, Duration::from_secs(10), |_| {});
    assert_eq!(found.balance(&world).coin.spendable, COIN.into());
    found.place(&mut world, sell(1, 1_000));
}

#[test]
fn a_rescan_leaves_the_history_as_it_is_meanwhile() {
    let (mut world, lost, _) = veteran();
    let mut found = lost.restored(&mut world, 0);
    let items = found.items();
    found.wallet.rescan(0);
    found.save();
    found.restart(&world);
    found.wallet.follow(&world.shown());
    assert_eq!(found.items(), items);
}

/// Tells the wallet if the provider lacks its next block.
pub fn is_pruned(trader: &mut Trader, provider: ProviderKey, first: u32) -> bool {
    let progress = trader.wallet.progress_mut();
    (progress.cursor(&provider) + 1 < first).then(|| progress.pruned(provider, first)).is_some()
}

/// Searches with providers that have the blocks from these heights on, until none gets further.
pub fn search_pruned(world: &World, trader: &mut Trader, firsts: &[u32], silent: usize) {
    let all: Vec<_> = (1..=firsts.len() + silent).map(|number| [number as u8; 32]).collect();
    trader.wallet.follow(&world.shown());
    for _ in 0..4 {
        for (&provider, &first) in all.iter().zip(firsts) {
            if !is_pruned(trader, provider, first) {
                trader.search(world, provider, true);
            }
        }
        trader.wallet.conclude(&all, &[], &all[..firsts.len()], 0);
    }
}

#[test]
fn pruned_providers_hold_back_nothing_that_another_has() {
    let (mut world, mut lost, _) = veteran();
    let mut found = lost.restored_unsynced(&world, 0);
    let mut line = Line::to([8, 6, 0].map(Provider::pruned)).monitored();
    for _ in 0..10 {
        line.providers.iter_mut().for_each(|it| it.heard_at = Some(line.now));
        line.run((&world, &world.shown()), &mut found.wallet, Duration::from_secs(1), |_| {});
    }
    let mut whole = lost.balance(&world);
    whole.coin.unheard_providers = 2;
    assert_eq!(found.balance(&world), whole);
    assert_eq!(found.facts(), lost.restored(&mut world, 0).facts());
}

#[test]
fn a_restore_that_no_provider_can_finish_says_so_and_spends_what_came_later() {
    let (mut world, mut lost, _) = market();
    let (first, to) = (world.base.tip().height() + 1, lost.wallet.receive(false));
    world.pay(&to.coin_script, 9_000, 0);
    world.pay(&to.token_script, 546, 70);
    world.mine(2);
    let mut found = lost.restored_unsynced(&world, 0);
    // While most providers are unheard, one of them may have the blocks.
    search_pruned(&world, &mut found, &[first], 2);
    assert!(found.balance(&world).coin.unknown.unwrap().contains("pruned below block"));
    assert!(found.wallet.info().rescanning_from.is_some());

    search_pruned(&world, &mut found, &[first, first + 1], 1);
    found.save();
    let mut running = found.copied(&world);
    std::mem::swap(&mut found, &mut running);
    let Balance { tokens, coin, .. } = found.balance(&world);
    assert_eq!((tokens.total, tokens.spendable), (Units(1_070), Units(70)));
    assert_eq!((coin.total, coin.spendable), (None, Units(9_000)));
    assert!(found.wallet.info().gaps[0].contains(&format!("pruned below block {first}")));
    found.place(&mut world, sell(70, 1_000));
    // The providers have their blocks again, which a node that was not restarted must ask anew.
    for mut trader in [found, running] {
        trader.wallet.rescan(0);
        trader.audit(&mut world);
    }
}

#[test]
fn a_second_rescan_from_a_later_height_skips_nothing_of_the_first() {
    let (mut world, lost, _) = veteran();
    let tip = world.base.tip().height();
    let mut found = lost.restored(&mut world, tip);
    found.unprune();
    found.wallet.rescan(0);
    found.search(&world, LIAR, false);
    found.wallet.conclude(&[LIAR, HONEST], &[], &[LIAR, HONEST], u32::MAX);
    found.wallet.rescan(tip);
    found.audit(&mut world);
}

#[test]
fn a_rescan_that_begins_inside_skipped_blocks_does_not_close_their_gap() {
    let (mut world, mut away, _) = market();
    world.pay(&away.wallet.receive(false).coin_script, 9_000, 0);
    world.mine(10);
    let tip = world.base.tip().height();
    away.skip(&world);
    search_pruned(&world, &mut away, &[tip], 0);
    assert_eq!(away.balance(&world).coin.total, None);
    away.save();
    away.restart(&world);
    away.wallet.rescan(tip - 2);
    away.sync(&mut world);
    let total = away.balance(&world).coin.total;
    assert!(total.is_none_or(|total| total == Units(i128::from(COIN) + 9_546)), "{total:?}");
}

#[test]
fn pruned_providers_do_not_count_as_heard_on_blocks_that_they_lack() {
    let (mut world, mut away, _) = market();
    world.pay(&away.wallet.receive(false).coin_script, 9_000, 0);
    world.mine(10);
    let tip = world.base.tip().height();
    away.skip(&world);
    away.wallet.follow(&world.shown());
    let all = [HONEST, [3; 32], LIAR];
    for _ in 0..4 {
        for provider in [HONEST, [3; 32]] {
            if !is_pruned(&mut away, provider, tip) {
                away.search(&world, provider, true);
            }
        }
        away.search(&world, LIAR, false);
        away.wallet.conclude(&all, &[], &all, 0);
    }
    let coin = away.balance(&world).coin;
    let is_right = coin.total.is_none_or(|total| total == Units(i128::from(COIN) + 9_546));
    assert!(is_right || coin.unheard_providers > 0, "{coin:?}");
}
