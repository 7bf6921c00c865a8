//! The searcher after an absence and in a restore, among providers that lie, flood, lag and prune.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use kestrel_wallet::api::Units;
use kestrel_wallet::query::{Answer, Query};
use kestrel_wallet::{Action, Ledger, Origin};

use crate::providers::{Line, Provider, ROUND_TRIP};
use crate::reach::script_at;
use crate::restoring::veteran;
use crate::trader::{COIN, Trader, market, send};
use crate::truth::Truth;
use crate::world::{RING_KEYS, Shown, World};

const SECOND: Duration = Duration::from_secs(1);

/// A laptop that is off while another copy of its wallet is paid, spends everything with no change,
/// and is paid again. Also the block that the laptop's node shows until it has caught up.
fn night() -> (World, Trader, Shown) {
    let (mut world, mut busy, mut other) = market();
    let (away, stale) = (busy.copied(&world), Shown { synced: false, ..world.shown() });
    let to = other.wallet.receive(false);
    world.pay(&busy.wallet.receive(true).coin_script, 7_000, 0);
    world.mine(10);
    busy.sync(&mut world);
    busy.place(&mut world, Action::Send { to: to.coin_address, amount: None });
    world.mine(10);
    world.pay(&busy.wallet.receive(true).coin_script, 9_000, 0);
    world.mine(1);
    busy.sync(&mut world);
    busy.place(&mut world, send(&to.token_address, 5));
    world.mine(10);
    (world, away, stale)
}

fn honest(count: usize) -> impl Iterator<Item = Provider> {
    std::iter::repeat_with(Provider::honest).take(count)
}

fn is_proofs(query: &Query) -> bool {
    matches!(query, Query::Proofs { .. })
}

/// Runs the search on a synced node that has replayed no block for the wallet, so that the search
/// alone must find everything. Every total that the wallet gives meanwhile must be right.
#[track_caller]
fn search(line: &mut Line, world: &World, trader: &mut Trader, time: Duration) {
    let (truth, shown) = (Truth::of(world, trader), world.shown());
    trader.skip(world);
    line.run((world, &shown), &mut trader.wallet, time, |wallet| {
        let coin = wallet.balance(&shown).unwrap().coin;
        assert!(coin.total.is_none_or(|it| it == truth.holdings(coin.block.height).1), "{coin:?}");
    });
}

#[track_caller]
fn assert_whole(world: &World, trader: &mut Trader) {
    let coin = trader.balance(world).coin;
    assert_eq!((coin.block, coin.unknown), (world.shown().block(), None));
    assert_eq!(trader.wallet.history(None, 1, false).incomplete_from, None);
    Truth::of(world, trader).check_searched(world, trader);
}

#[test]
fn a_night_is_searched_during_the_catch_up_and_is_whole_the_moment_that_the_ledger_is() {
    let (world, mut away, stale) = night();
    let mut line = Line::to(honest(14));
    line.run((&world, &stale), &mut away.wallet, 7 * ROUND_TRIP, |_| {});
    assert!(away.wallet.scanned() <= stale.block().height, "nothing unverified is taken in");
    let asked = line.count(|_| true);
    search(&mut line, &world, &mut away, Duration::ZERO);
    assert_whole(&world, &mut away);
    assert_eq!(line.count(|_| true), asked);
    assert_eq!(line.count(is_proofs), 4, "each block's proofs come from one provider");
}

#[test]
fn a_wallet_that_has_never_been_synced_keeps_what_it_fetched_during_the_catch_up() {
    let mut world = World::new();
    world.mine(10);
    let origin = Origin::New { height: world.height() };
    let mut away = Trader::with(&world, 1, origin);
    let stale = Shown { synced: false, ..world.shown() };
    world.pay(&away.wallet.receive(true).coin_script, 7_000, 0);
    world.mine(20);
    let mut line = Line::to(honest(3));
    line.run((&world, &stale), &mut away.wallet, 4 * ROUND_TRIP, |_| {});
    let asked = line.count(|_| true);
    search(&mut line, &world, &mut away, Duration::ZERO);
    assert_eq!(line.count(|_| true), asked);
    assert_whole(&world, &mut away);
}

#[test]
fn a_spend_with_no_change_of_a_coin_that_came_in_the_same_absence_is_found() {
    let mut world = World::new();
    let (mut lost, mut other) = (Trader::new(&mut world, 1), Trader::new(&mut world, 2));
    world.pay(&lost.wallet.receive(false).coin_script, COIN, 0);
    world.mine(20);
    lost.sync(&mut world);
    let to = other.wallet.receive(false).coin_address;
    lost.place(&mut world, Action::Send { to, amount: None });
    world.mine(20);
    let mut found = lost.restored_unsynced(&world, 0);
    search(&mut Line::to(honest(1)), &world, &mut found, SECOND);
    assert_eq!(found.balance(&world).coin.total, Some(Units(0)));
}

#[test]
fn a_restore_gives_the_history_in_the_order_of_the_chain_whichever_provider_is_quickest() {
    let (mut world, lost, _) = veteran();
    world.mine(20);
    let mut found = lost.restored_unsynced(&world, 0);
    let delayed = |(n, it): (u32, _)| Provider { delay: ROUND_TRIP * (5 - n), ..it };
    search(&mut Line::to((0..).zip(honest(5)).map(delayed)), &world, &mut found, 5 * SECOND);
    assert_whole(&world, &mut found);
    assert_eq!(found.items(), lost.restored(&mut world, 0).items());
}

/// Every way to lie that tables leave.
fn liars() -> Vec<fn() -> Provider> {
    vec![
        Provider::hiding,
        || Provider::lying(|_, entries| entries.truncate(1)),
        || Provider::lying(|_, entries| entries.iter_mut().for_each(|entry| entry.1 += 1)),
        || {
            let seen = RefCell::new(Vec::new());
            Provider::lying(move |_, entries| {
                seen.borrow_mut().append(entries);
                *entries = seen.borrow().clone();
            })
        },
        || {
            Provider::altering(|answer| {
                if let Answer::Proofs { proofs, next, .. } = answer {
                    (*proofs, *next) = (Default::default(), Some(0))
                }
            })
        },
        // The proofs hold, for a block that is not on the chain.
        || {
            Provider::altering(|answer| {
                if let Answer::Proofs { header, .. } = answer {
                    header.nonce ^= 1;
                }
            })
        },
        || Provider::honest().signing(|world| world.root(world.height())),
        || Provider { delay: 20 * SECOND, ..Provider::mute() },
        || Provider { delay: 20 * SECOND, ..Provider::hiding().unopened() },
    ]
}

#[test]
fn one_slow_honest_provider_among_thirteen_quick_liars_is_enough_and_they_cost_little() {
    for (number, liar) in liars().into_iter().enumerate() {
        for is_early in [true, false] {
            let (world, mut away, stale) = night();
            let slow = Provider { delay: 5 * ROUND_TRIP, ..Provider::honest() };
            let mut line = Line::to(std::iter::repeat_with(liar).take(13).chain([slow]));
            if is_early {
                line.run((&world, &stale), &mut away.wallet, SECOND, |_| {});
            }
            search(&mut line, &world, &mut away, 21 * SECOND);
            assert_eq!(away.wallet.scanned(), world.height());
            // The node hears none of them, so one that never answers is given up after 45 s.
            search(&mut line, &world, &mut away, 25 * SECOND);
            // A total also needs most of the roster to have vouched, and the last three never do.
            let (coin, tip) = (away.balance(&world).coin, world.shown().block());
            let held = Truth::of(&world, &away).holdings(tip.height).1;
            assert_eq!((coin.found_at, coin.found), (Some(tip), held));
            match number < liars().len() - 3 {
                true => assert_whole(&world, &mut away),
                false => {
                    let (truth, sure) = (Truth::of(&world, &away), coin.block.height);
                    assert!(sure <= stale.block().height);
                    assert_eq!(coin.total, Some(truth.holdings(sure).1));
                    let history = away.wallet.history(None, usize::MAX, false);
                    assert_eq!(history.incomplete_from, Some(sure + 1));
                    let mined = history.items.iter().filter(|item| item.block.is_some());
                    assert_eq!(
                        BTreeSet::from_iter(mined.flat_map(|item| item.txid)),
                        truth.txids()
                    );
                    truth.check_searched(&world, &mut away);
                }
            }
            assert!(line.bytes < 1_000_000, "liar {number} cost {} bytes", line.bytes);
        }
    }
}

#[test]
fn a_proven_payment_exposes_quick_liars_before_the_honest_provider_has_finished() {
    let (mut world, mut lost, _) = market();
    let mut away = lost.copied(&world);
    for _ in 0..40 {
        world.pay(&lost.wallet.receive(false).coin_script, 1_000, 0);
        world.mine(1);
    }
    // Its proofs take far longer than a provider is waited for.
    let slow = Provider { delay: 2 * SECOND, ..Provider::honest() };
    let mut line = Line::to([Provider::hiding(), Provider::hiding(), slow]);
    search(&mut line, &world, &mut away, 30 * SECOND);
    assert_whole(&world, &mut away);
}

#[test]
fn a_liar_that_shows_some_payments_to_one_address_in_a_block_hides_none() {
    for payments in [2, 15, 17] {
        let (mut world, mut away, _) = market();
        let script = away.wallet.receive(false).coin_script;
        (0..payments).for_each(|_| _ = world.pay(&script, 1_000, 0));
        world.mine(20);
        let mut liar = Provider::lying(move |_, entries| {
            entries.iter_mut().for_each(|entry| entry.1 = entry.1.min(payments as u16 - 1))
        });
        let mut answer = liar.behaviour;
        liar.behaviour = Box::new(move |world, query| match answer(world, query)? {
            Answer::Proofs { header, mut proofs, next } => {
                proofs.transactions.truncate(payments - 1);
                Some(Answer::Proofs { header, proofs, next })
            }
            other => Some(other),
        });
        let slow = Provider { delay: SECOND, ..Provider::honest() };
        search(&mut Line::to([liar, slow]), &world, &mut away, 4 * SECOND);
        assert_whole(&world, &mut away);
    }
}

#[test]
fn what_was_looked_up_on_a_fork_that_dies_during_the_catch_up_is_looked_up_again() {
    for depth in [1, 12, 25] {
        let (mut world, mut away, stale) = night();
        let mut line = Line::to([Provider::honest(), Provider::hiding(), Provider::hiding()]);
        line.run((&world, &stale), &mut away.wallet, SECOND, |_| {});
        let tip = world.height();
        let displaced = (tip + 1 - depth..=tip).map(|height| world.shown_at(height).at);
        let mut again: Vec<_> = displaced.flat_map(|it| it.transactions[1..].to_vec()).collect();
        world.pay(&away.wallet.receive(false).coin_script, 4_000, 0);
        again.extend(world.sent.last().cloned());
        world.reorganise(depth, again);
        search(&mut line, &world, &mut away, 2 * SECOND);
        assert_whole(&world, &mut away);
    }
}

#[test]
fn blocks_that_every_provider_had_pruned_are_searched_as_soon_as_one_has_them() {
    for is_restore in [true, false] {
        let (world, mut trader, stale) = night();
        if is_restore {
            trader = trader.restored_unsynced(&world, 0);
        }
        let first = stale.block().height + 15;
        let mut line = Line::to([Provider::pruned(first), Provider::pruned(first)]);
        search(&mut line, &world, &mut trader, 100 * SECOND);
        assert_eq!(trader.wallet.history(None, 1, false).incomplete_from, Some(1));
        trader.save();
        trader.restart(&world);
        let mut line = Line::to([Provider::pruned(first), Provider::pruned(first)]).monitored();
        search(&mut line, &world, &mut trader, 3_600 * SECOND);
        assert!(line.count(|_| true) < 40, "it asks ever less often");
        line.providers[1] = Provider::honest();
        search(&mut line, &world, &mut trader, 610 * SECOND);
        assert_whole(&world, &mut trader);
        assert_eq!(trader.balance(&world).coin.unheard_providers, 1);
    }
}

#[test]
fn a_pruned_provider_that_was_skipped_is_searched_once_it_has_the_blocks() {
    let (mut world, mut away, _) = market();
    world.pay(&away.wallet.receive(false).coin_script, 9_000, 0);
    world.mine(40);
    let shown = world.shown();
    away.skip(&world);
    let mut line = Line::to([Provider::hiding(), Provider::pruned(30)]);
    line.run((&world, &shown), &mut away.wallet, 10 * SECOND, |_| {});
    assert_eq!(away.balance(&world).coin.unheard_providers, 1);
    line.providers[1] = Provider::honest();
    line.run((&world, &shown), &mut away.wallet, 20 * SECOND, |_| {});
    assert_whole(&world, &mut away);
    assert_eq!(away.balance(&world).coin.unheard_providers, 0);
}

#[test]
fn new_blocks_and_shallow_reorganisations_cause_no_lookup() {
    let (mut world, mut trader, _) = market();
    let mut line = Line::to(honest(3));
    for blocks in [1, 16, 9] {
        world.pay(&trader.wallet.receive(false).coin_script, 1_000, 0);
        world.mine(blocks);
        search(&mut line, &world, &mut trader, SECOND);
        assert_whole(&world, &mut trader);
    }
    world.reorganise(6, Vec::new());
    search(&mut line, &world, &mut trader, SECOND);
    assert_whole(&world, &mut trader);
    assert_eq!(line.count(|query| matches!(query, Query::Opening(_))), 0);
}

#[test]
fn the_wait_for_a_dead_provider_runs_beside_the_catch_up() {
    for heard_at in [None, Some(Duration::ZERO)] {
        let (world, mut away, stale) = night();
        let mute = Provider { delay: 20 * SECOND, heard_at, ..Provider::mute() };
        let mut line = Line::to(honest(3).chain([mute])).monitored();
        line.run((&world, &stale), &mut away.wallet, 6 * SECOND, |_| {});
        search(&mut line, &world, &mut away, Duration::ZERO);
        assert_eq!(away.wallet.scanned(), world.height());
        search(&mut line, &world, &mut away, 45 * SECOND);
        assert_whole(&world, &mut away);
    }
}

#[test]
fn a_provider_that_relays_have_not_heard_either_does_not_hold_back_a_short_catch_up() {
    for seems_dead in [true, false] {
        let (world, mut away, stale) = night();
        let mute = Provider { delay: 20 * SECOND, seems_dead, ..Provider::mute() };
        let mut line = Line::to(honest(3).chain([mute]));
        line.run((&world, &stale), &mut away.wallet, SECOND, |_| {});
        search(&mut line, &world, &mut away, SECOND / 2);
        assert_eq!(away.wallet.scanned() == world.height(), seems_dead);
    }
}

#[test]
fn calls_that_fail_during_the_catch_up_do_not_leave_the_last_word_to_liars() {
    let (mut world, mut away, _) = market();
    let stale = Shown { synced: false, ..world.shown() };
    world.pay(&away.wallet.receive(false).coin_script, 9_000, 0);
    world.mine(20);
    let crowded = Provider { heard_at: Some(Duration::ZERO), ..Provider::new(|_, _| None) };
    let mut line = Line::to([Provider::hiding(), Provider::hiding(), crowded]);
    line.run((&world, &stale), &mut away.wallet, 20 * SECOND, |_| {});
    assert!(line.relayed.len() < 10);
    line.providers[2].behaviour = Provider::honest().behaviour;
    search(&mut line, &world, &mut away, SECOND);
    assert_whole(&world, &mut away);
}

#[test]
fn providers_that_are_swamped_get_no_more_calls_once_three_have_failed_and_relays_serve_the_night()
{
    for delay in [ROUND_TRIP, 20 * SECOND] {
        let (mut world, mut away, _) = night();
        world.mine(500);
        let is_opening = |query: &Query| matches!(query, Query::Opening(_));
        let swamped = |_| Provider {
            delay,
            ..Provider::new(move |world, query| {
                kestrel_wallet::Archive::answer(world, query).filter(|_| !is_opening(query))
            })
        };
        let mut line = Line::to((0..14).map(swamped));
        line.swarm = Some(Provider::honest());
        for _ in 0..12 {
            line.providers.iter_mut().for_each(|provider| provider.heard_at = Some(line.now));
            search(&mut line, &world, &mut away, 10 * SECOND);
        }
        assert_whole(&world, &mut away);
        let asked = line.providers.iter().filter(|it| it.asked.iter().any(is_opening)).count();
        let calls = line.count(is_opening);
        assert!(asked <= 6 && (3..=27).contains(&calls), "{delay:?}: {calls} calls to {asked}");
    }
}

/// What a restore finds outside the rings, in blocks that all lie in merged tables.
fn found_past_the_ring(world: &mut World, lost: &Trader) -> Units {
    world.mine(60);
    let mut found = lost.restored_unsynced(world, 0);
    found.sync(world);
    found.balance(world).uncounted.coin
}

#[test]
fn a_table_is_searched_again_for_the_keys_that_its_own_payments_lead_to() {
    let (mut world, lost, _) = market();
    world.mine(30);
    for step in (0..4).rev() {
        world.pay(&script_at(&lost, 0, RING_KEYS - 1 + 35 * step), 1_000, 0);
        world.mine(1);
    }
    assert_eq!(found_past_the_ring(&mut world, &lost), Units(3_000));
}
