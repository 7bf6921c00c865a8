//! A restore counts base coin that its words received before the token's genesis.

use std::rc::Rc;

use kestrel_wallet::api::{AddressKind, Kind, Receive, Units};
use kestrel_wallet::query::Query;
use kestrel_wallet::{Action, Archive, Error};

use super::{ALL, SECOND, failing, hanging, is_current, listen, pass, slow, withholding};
use crate::providers::{Line, Provider};
use crate::reach::{draws, script_at, seed_count};
use crate::trader::{Trader, market, send};
use crate::truth::Truth;
use crate::world::{RING_KEYS, World};

/// Makes the next block the genesis, and mines 30.
fn launch(world: &mut World) {
    world.network.genesis_height = world.height() + 1;
    world.mine(30);
}

/// Words that were paid 50,000 this many blocks ago.
fn paid(blocks: u32) -> (World, Trader) {
    let mut world = World::new();
    let mut lost = Trader::new(&mut world, 1);
    world.pay(&lost.wallet.receive(false).coin_script, 50_000, 0);
    world.mine(1);
    lost.sync(&mut world);
    world.mine(blocks);
    (world, lost)
}

fn restored_after(blocks: u32) -> (World, Trader) {
    let (mut world, lost) = paid(blocks);
    launch(&mut world);
    let found = lost.restored_unsynced(&world, 0);
    (world, found)
}

fn without_older_coin() -> (World, Trader) {
    let (mut world, _) = restored_after(3);
    let found = Trader::new(&mut world, 2).restored_unsynced(&world, 0);
    (world, found)
}

fn without_older_index() -> Provider {
    Provider::honest().signing(|world| world.root(world.network.genesis_height))
}

fn showing_only(shown: u32) -> Provider {
    Provider::lying(move |height, entries| entries.retain(|_| height == shown))
}

fn header_pages(line: &Line) -> usize {
    line.count(|query| matches!(query, Query::Headers { .. }))
}

#[test]
fn a_restore_counts_coin_from_before_the_genesis_and_can_spend_it() {
    let (mut world, mut found) = restored_after(3);
    found.sync(&mut world);
    found.restart(&world);
    let coin = found.balance(&world).coin;
    assert_eq!((coin.total, coin.unheard_providers), (Some(Units(50_000)), 0));
    let to = Trader::new(&mut world, 2).wallet.receive(false).coin_address;
    found.place(&mut world, send(&to, 20_000));
    world.mine(1);
    found.sync(&mut world);
    assert!(is_current(&world, &mut found) && found.wallet.csv().is_ok());
    Truth::of(&world, &found).check_searched(&world, &mut found);
}

/// The liars show the payment and nothing that follows it.
#[test]
fn liars_hide_no_spend_of_older_coin_whoever_answers_first() {
    for (is_spent_before, honest_delay, lying_delay) in
        [(true, 9, 1), (true, 1, 9), (false, 9, 1), (false, 1, 9)]
    {
        let (mut world, mut lost) = paid(1);
        let paid_at = world.height() - 1;
        let to = Trader::new(&mut world, 2).wallet.receive(false).coin_address;
        lost.sync(&mut world);
        lost.place(&mut world, Action::Send { to, amount: None });
        if is_spent_before {
            world.mine(1);
        }
        launch(&mut world);
        let liar = || Provider { delay: lying_delay * SECOND, ..showing_only(paid_at) };
        let honest = Provider { delay: honest_delay * SECOND, ..Provider::honest() };
        let mut found = lost.restored_unsynced(&world, 0);
        pass(&mut Line::to([liar(), liar(), honest]), &world, &mut found, ALL, 120);
        assert_eq!(found.balance(&world).coin.total, Some(Units(0)));
        assert_eq!(found.items().len(), 2);
        Truth::of(&world, &found).check_searched(&world, &mut found);
    }
}

#[test]
fn monitors_let_liars_hide_no_older_spend_while_the_honest_provider_indexes_those_blocks() {
    let (world, mut found, line) = beside_liars_that_hide_an_older_spend();
    listen(&mut line.monitored(), &world, &mut found, 120);
    let total = found.balance(&world).coin.total;
    assert!(total.is_none_or(|it| it == Units(0)));
}

fn beside_liars_that_hide_an_older_spend() -> (World, Trader, Line) {
    let (mut world, mut lost) = paid(1);
    let paid_at = world.height() - 1;
    let to = Trader::new(&mut world, 2).wallet.receive(false).coin_address;
    lost.sync(&mut world);
    lost.place(&mut world, Action::Send { to, amount: None });
    world.mine(1);
    launch(&mut world);
    let line = Line::to([showing_only(paid_at), showing_only(paid_at), without_older_index()]);
    let found = lost.restored_unsynced(&world, 0);
    (world, found, line)
}

#[test]
fn liars_hide_no_older_spend_while_the_honest_provider_indexes_those_blocks() {
    for is_away_at_first in [false, true] {
        let (world, mut found, mut line) = beside_liars_that_hide_an_older_spend();
        for _ in 0..60 * u32::from(is_away_at_first) {
            (0..2).for_each(|at| line.providers[at].heard_at = Some(line.now));
            line.run((&world, &world.shown()), &mut found.wallet, SECOND, |_| {});
        }
        pass(&mut line, &world, &mut found, ALL, 400);
        assert_eq!(found.wallet.awaited_providers(), [[3; 32]]);
        line.providers[2] = Provider::honest();
        pass(&mut line, &world, &mut found, ALL, 600);
        assert_eq!(found.balance(&world).coin.total, Some(Units(0)));
    }
}

#[test]
fn older_coin_is_not_spendable_before_providers_have_been_asked_for_its_spend() {
    for liars in [0, 1] {
        let (mut world, mut lost) = paid(1);
        let paid_at = world.height() - 1;
        let to = Trader::new(&mut world, 2).wallet.receive(false).coin_address;
        lost.sync(&mut world);
        lost.place(&mut world, Action::Send { to, amount: None });
        world.mine(1);
        launch(&mut world);
        world.pay(&lost.wallet.receive(true).coin_script, 7_000, 0);
        world.mine(1);
        let mut line = Line::to([Provider { delay: 4 * SECOND, ..Provider::honest() }]);
        line.providers.extend((0..liars).map(|_| showing_only(paid_at)));
        line.providers.extend([(); 2].map(|()| without_older_index()));
        let mut found = lost.restored_unsynced(&world, 0);
        let spendable = (0..40).map(|_| {
            listen(&mut line, &world, &mut found, 1);
            found.wallet.balance(&world.shown()).unwrap().coin.spendable
        });
        assert_eq!(spendable.max(), Some(Units(7_000)), "{liars}");
    }
}

#[test]
fn older_coin_is_spendable_while_its_total_waits_for_providers_that_fail_or_hang() {
    let (world, mut found) = restored_after(1_100);
    let mut line = Line::to([Provider::honest(), without_older_index(), hanging()]);
    pass(&mut line, &world, &mut found, ALL, 30);
    let coin = found.wallet.balance(&world.shown()).unwrap().coin;
    assert_eq!((coin.total, coin.spendable), (None, Units(50_000)));
}

#[test]
fn older_coin_stays_spendable_after_a_rescan_beside_pruned_providers() {
    let (mut world, mut found) = restored_after(3);
    found.sync(&mut world);
    found.wallet.rescan(0);
    pass(&mut Line::to([(); 3].map(|()| Provider::pruned(4))), &world, &mut found, ALL, 30);
    assert_eq!(found.balance(&world).coin.spendable, Units(50_000));
}

#[test]
fn a_silent_provider_that_commits_to_no_older_block_holds_no_metered_total() {
    for (blocks, is_metered) in [(3, false), (1_100, true)] {
        let (world, mut found) = restored_after(blocks);
        let roster = [Provider::honest(), Provider::honest(), without_older_index()];
        let mut line = Line::to(roster);
        line.is_metered = is_metered;
        pass(&mut line, &world, &mut found, ALL, 44);
        assert_eq!(found.wallet.awaited_providers(), [[3; 32]]);
        line.has_monitors = true;
        pass(&mut line, &world, &mut found, ALL, 2);
        assert!(is_current(&world, &mut found));
        assert_eq!((line.whole_blocks(), found.balance(&world).coin.unheard_providers), (0, 1));
    }
}

#[test]
fn liars_that_sign_the_true_root_give_away_older_coin() {
    for (third, seconds) in [(Provider::honest().unopened(), 10), (hanging(), 50), (slow(), 50)] {
        let (world, mut found) = restored_after(1_100);
        let mut line = Line::to([withholding(), withholding(), third]);
        pass(&mut line, &world, &mut found, ALL, seconds);
        let coin = found.balance(&world).coin;
        assert_eq!((coin.total, coin.unheard_providers), (Some(Units(50_000)), 0));
        assert_eq!(line.whole_blocks(), 1);
    }
}

#[test]
fn helpers_without_older_parts_answer_for_a_provider_that_no_step_reaches() {
    let (world, mut found) = restored_after(3);
    let helper = || Provider::pruned(world.network.genesis_height);
    let uncallable = Provider { is_callable: false, ..Provider::honest() };
    let mut line = Line::to([helper(), helper(), uncallable]);
    pass(&mut line, &world, &mut found, ALL, 30);
    let whole = kestrel_search::Subject::progress(&found.wallet).coverage().whole;
    assert_eq!((whole, line.whole_blocks()), (world.height(), 1));
}

#[test]
fn a_provider_that_returns_is_awaited_for_older_blocks_and_costs_no_search() {
    let (world, mut found) = restored_after(1_100);
    let mut line = Line::to([Provider::honest(), Provider::honest(), failing()]).monitored();
    pass(&mut line, &world, &mut found, &[0, 1], 60);
    assert!(is_current(&world, &mut found));
    found.save();
    found.restart(&world);
    let mut line = Line::to([Provider::honest(), Provider::honest(), without_older_index()]);
    pass(&mut line, &world, &mut found, ALL, 300);
    assert_eq!((line.whole_blocks(), found.wallet.awaited_providers()), (0, &[[3; 32]][..]));
    let (asked, relayed) = (line.count(|_| true), line.relayed.len());
    line.providers[2] = Provider::honest();
    pass(&mut line, &world, &mut found, ALL, 1);
    assert!(is_current(&world, &mut found));
    assert_eq!((line.count(|_| true), line.relayed.len()), (asked, relayed + 1));
}

#[test]
fn an_earlier_tokens_transfers_move_no_tokens_and_open_no_offer() {
    let (mut world, mut lost, mut other) = market();
    let (_, offer) = lost.list(&mut world, 100, 20_000);
    other.sync(&mut world);
    other.place(&mut world, Action::Take(offer));
    lost.place(&mut world, send(&other.wallet.receive(false).token_address, 900));
    world.mine(1);
    launch(&mut world);
    let items = lost.restored(&mut world, 0).items();
    assert_eq!(items.len(), 5);
    for item in items {
        assert!(matches!(item.kind, Kind::Send | Kind::Receive), "{item:?}");
        assert_eq!(item.tokens, Some(Units(0)));
        assert!(item.received.iter().all(|it| it.tokens == Some(Units(0))));
    }
}

#[test]
fn an_older_deposit_is_not_credited_to_whoever_has_got_its_address_since() {
    let (world, mut found, mut line) = beside_liars_and_no_older_index();
    let given = found.wallet.addresses(Receive::default()).unwrap();
    let (address, label) = (Some(given.coin_address.clone()), "Alice".into());
    found.wallet.set_label(kestrel_wallet::api::Label { address, item: None, label }).unwrap();
    line.providers[2] = Provider::honest();
    listen(&mut line, &world, &mut found, 100);
    let deposit = found.items().remove(0).received.remove(0);
    assert_eq!((deposit.address, deposit.label), (given.coin_address, None));
}

#[test]
fn an_older_deposit_frees_no_address_that_awaits_its_payer() {
    let (world, mut found, mut line) = beside_liars_and_no_older_index();
    let only = Some(AddressKind::Coin);
    let fresh = || Receive { fresh: true, only, resume_from: Some(0), ..Receive::default() };
    for _ in 1..RING_KEYS {
        found.wallet.addresses(fresh()).unwrap();
    }
    line.providers[2] = Provider::honest();
    listen(&mut line, &world, &mut found, 100);
    assert_eq!(found.items().len(), 1);
    assert!(matches!(found.wallet.addresses(fresh()), Err(Error::NoFreshAddress { .. })));
}

#[test]
fn one_slow_honest_provider_is_enough_for_older_coin() {
    let (world, mut found) = restored_after(3);
    let slow = Provider { delay: 19 * SECOND, ..Provider::honest() };
    let mut line = Line::to([Provider::hiding(), Provider::hiding(), slow]);
    pass(&mut line, &world, &mut found, ALL, 200);
    assert!(is_current(&world, &mut found));
}

#[test]
fn older_payments_lead_to_keys_past_the_ring_that_later_blocks_pay() {
    let (mut world, lost) = paid(1);
    for step in 0..4 {
        world.pay(&script_at(&lost, 0, RING_KEYS - 1 + 35 * step), 1_000, 0);
        world.mine(1);
    }
    world.pay(&script_at(&lost, 0, RING_KEYS + 135), 1_000, 0);
    launch(&mut world);
    let found = lost.restored(&mut world, 0).balance(&world);
    assert_eq!((found.coin.total, found.uncounted.coin), (Some(Units(51_000)), Units(4_000)));
}

#[test]
fn a_payment_in_a_block_that_the_genesis_does_not_descend_from_is_not_counted() {
    let (other, lost) = paid(3);
    let mut world = World::new();
    world.mine(4);
    launch(&mut world);
    let paid = other.blocks[&other.block_at(other.height() - 3).unwrap().hash].clone();
    let other = Rc::new(other);
    for gives_true_headers in [false, true] {
        let (other, paid) = (other.clone(), paid.clone());
        let mut inventor = Provider::lying(move |height, entries| {
            entries.extend(paid.entries().into_iter().filter(|_| height == paid.chain.height()))
        });
        let mut own = inventor.behaviour;
        inventor.behaviour = Box::new(move |world, query| match query {
            Query::Headers { .. } if gives_true_headers => world.answer(query),
            Query::Proofs { .. } | Query::Headers { .. } => other.answer(query),
            _ => own(world, query),
        });
        let mut line = Line::to([inventor, Provider::honest(), Provider::honest()]);
        let mut found = lost.restored_unsynced(&world, 0);
        pass(&mut line, &world, &mut found, ALL, 10);
        assert!(header_pages(&line) > 0 && line.whole_blocks() == 1);
        assert_eq!(found.balance(&world).coin.total, Some(Units(0)));
    }
}

#[test]
fn only_a_wallet_with_older_coin_fetches_headers_and_each_once() {
    let (mut world, mut found) = restored_after(2_100);
    let mut unused = Trader::new(&mut world, 2).restored_unsynced(&world, 0);
    for (trader, pages) in [(&mut found, 3), (&mut unused, 0)] {
        let mut line = Line::to([(); 3].map(|()| Provider::honest()));
        pass(&mut line, &world, trader, ALL, 4);
        assert_eq!((is_current(&world, trader), header_pages(&line)), (true, pages));
    }
}

#[test]
fn there_is_no_total_until_a_provider_has_the_older_blocks() {
    for (lacking, unheard, (world, mut found)) in [
        (without_older_index as fn() -> _, 2, without_older_coin()),
        (|| Provider::pruned(4), 2, restored_after(3)),
    ] {
        let mut line = Line::to([lacking(), lacking(), lacking()]).monitored();
        pass(&mut line, &world, &mut found, ALL, 300);
        assert!(found.balance(&world).coin.unknown.unwrap().contains("before the token's genesis"));
        assert!(found.wallet.csv().is_err() && found.wallet.info().rescanning_from.is_none());
        line.providers[0] = Provider::honest();
        pass(&mut line, &world, &mut found, ALL, 400);
        assert!(is_current(&world, &mut found));
        assert_eq!(found.balance(&world).coin.unheard_providers, unheard);
    }
}

#[test]
fn a_provider_that_ignores_a_few_older_blocks_holds_a_total_for_a_minute_at_most() {
    for (third, heard, unheard, (world, mut found)) in [
        (without_older_index(), ALL, 1, without_older_coin()),
        (failing(), &[0, 1], 1, restored_after(3)),
    ] {
        let mut line = Line::to([Provider::honest(), Provider::honest(), third]).monitored();
        pass(&mut line, &world, &mut found, heard, 60);
        assert!(is_current(&world, &mut found));
        assert_eq!(found.balance(&world).coin.unheard_providers, unheard);
    }
}

#[test]
fn every_total_is_right_after_random_payments_on_both_sides_of_the_genesis() {
    restore_after_random_payments(200, |_| {});
}

#[test]
fn every_total_is_right_after_random_payments_while_the_honest_provider_cannot_be_called() {
    restore_after_random_payments(600, |honest| honest.is_callable = false);
}

fn restore_after_random_payments(seconds: u32, hinder: fn(&mut Provider)) {
    for seed in 0..seed_count() {
        let (mut draw, (mut world, mut lost)) = (draws(seed), paid(1));
        let to = Trader::new(&mut world, 2).wallet.receive(false).coin_address;
        let launch_at = draw(8);
        for step in 0..8 {
            lost.sync(&mut world);
            if draw(2) == 0 || lost.balance(&world).coin.spendable < Units(20_000) {
                world.pay(&lost.wallet.receive(true).coin_script, 30_000, 0);
            } else {
                let amount = (draw(3) > 0).then_some(9_000u64.into());
                lost.place(&mut world, Action::Send { to: to.clone(), amount });
            }
            if step == launch_at {
                launch(&mut world);
            } else if draw(3) > 0 {
                world.mine(1 + draw(3));
            }
        }
        world.mine(1);
        let mut line = Line::to([0, draw(1 << 30), draw(1 << 30)].map(|hidden: u32| Provider {
            delay: SECOND * (1 + draw(50)) / 10,
            ..match hidden {
                0 => Provider::honest(),
                _ => Provider::lying(move |height, it| {
                    it.retain(|_| hidden >> (height % 30) & 1 == 0)
                }),
            }
        }));
        hinder(&mut line.providers[0]);
        line.providers.rotate_left(draw(3) as usize);
        let mut found = lost.restored_unsynced(&world, 0);
        for _ in 0..draw(4) {
            pass(&mut line, &world, &mut found, ALL, 1 + draw(20));
            found.save();
            found.restart(&world);
            line.begin_anew();
        }
        pass(&mut line, &world, &mut found, ALL, seconds);
        assert!(is_current(&world, &mut found), "seed {seed}");
        Truth::of(&world, &found).check_searched(&world, &mut found);
    }
}

fn beside_liars_and_no_older_index() -> (World, Trader, Line) {
    let (world, mut found) = restored_after(3);
    let mut line = Line::to([Provider::hiding(), Provider::hiding(), without_older_index()]);
    listen(&mut line, &world, &mut found, 60);
    (world, found, line)
}

#[test]
fn hidden_older_coin_is_found_once_an_honest_provider_answers_even_after_a_restart() {
    let (world, mut found, mut line) = beside_liars_and_no_older_index();
    found.save();
    found.restart(&world);
    assert_eq!(found.balance(&world).coin.unheard_providers, 1);
    line.begin_anew();
    line.providers[2] = Provider::honest();
    listen(&mut line, &world, &mut found, 10);
    let coin = found.balance(&world).coin;
    assert_eq!((coin.total, coin.unheard_providers), (Some(Units(50_000)), 0));
}

#[test]
fn no_total_lacks_older_coin_while_the_only_honest_provider_indexes_those_blocks() {
    let (world, mut found, _) = beside_liars_and_no_older_index();
    let total = found.balance(&world).coin.total;
    assert!(total.is_none_or(|it| it == Units(50_000)), "{total:?}");
}

#[test]
fn a_provider_that_never_indexes_the_older_blocks_holds_only_the_total() {
    let (world, mut found) = restored_after(3);
    let mut line = Line::to([Provider::honest(), Provider::honest(), without_older_index()]);
    pass(&mut line, &world, &mut found, ALL, 10);
    assert!(super::has_found_all(&world, &mut found));
    let coin = found.balance(&world).coin;
    assert!(coin.total.is_none() && coin.spendable > Units(0), "{coin:?}");
}

#[test]
fn a_minority_vouches_for_no_older_block_however_long_the_rest_are_away() {
    let (world, mut found) = restored_after(3);
    let later = |it: Provider| Provider { signs: without_older_index().signs, ..it };
    let mut line =
        Line::to([Provider::hiding(), later(Provider::honest()), later(Provider::honest())]);
    pass(&mut line, &world, &mut found, ALL, 10);
    pass(&mut line, &world, &mut found, &[0], 120);
    assert_eq!(found.balance(&world).coin.total, None);
}

#[test]
fn a_gap_does_not_make_the_history_of_the_older_blocks_complete() {
    let (world, mut found) = restored_after(3);
    let mut line = Line::to([(); 3].map(|()| Provider::pruned(world.height() - 5)));
    pass(&mut line, &world, &mut found, ALL, 30);
    let history = found.wallet.history(None, 9, false);
    assert!(history.items.is_empty() && history.incomplete.unwrap().contains("pruned below"));
    assert_eq!(history.incomplete_from, Some(world.network.first_coin_height));
}
