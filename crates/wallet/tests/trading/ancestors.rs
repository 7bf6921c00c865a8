//! Deposits and other people's coins whose ancestors a fork has removed.

use std::time::Duration;

use bitcoin::hashes::Hash;
use bitcoin::{BlockHash, OutPoint, Transaction};
use kestrel_chain::{BlockId, Tx};
use kestrel_messages::{Ancestors, Archive};
use kestrel_wallet::api::{Activity, RefusedPart, State, Units};
use kestrel_wallet::limits::MAX_SIGNING_LAG_BLOCKS;
use kestrel_wallet::query::{Answer, Query};
use kestrel_wallet::{Action, Ledger, backup};

use crate::cheat::{Cheat, build, output, prevout};
use crate::large_blocks::block_on;
use crate::providers::{Line, Provider, ROUND_TRIP};
use crate::replacing::at;
use crate::steps::{
    assert_all_free, attempt, deposit, fork, shaky_deposit, signed, stranger, swap, wait,
};
use crate::trader::{COIN, TOKENS, Trader, market, offer_of, sell, send};
use crate::world::World;

/// Syncs again, so that the wallet asks for ancestors after what providers have refused.
fn trace(world: &mut World, trader: &mut Trader) {
    (0..2).for_each(|_| trader.sync(world));
}

#[test]
fn a_cancellation_shuts_out_every_version_though_a_fork_has_removed_their_deposit() {
    for is_deposit_lost in [false, true] {
        let ((mut world, mut payer, other), (to, payee)) = (market(), stranger(1));
        let script = payer.wallet.receive(true).coin_script;
        let rival = shaky_deposit(&mut world, &Cheat::new(&other), &script, 100_000);
        wait(&mut world, &mut payer, 1);
        let id = payer.place(&mut world, at(1.0, send(&to, 99_000))).id;
        payer.place(&mut world, at(100.0, Action::Bump(id)));
        fork(&mut world, &mut payer, 1, Vec::from_iter(is_deposit_lost.then_some(rival)));
        payer.place(&mut world, Action::Cancel(id));
        wait(&mut world, &mut payer, 3);
        assert_eq!((payer.state(id), world.payments_to(&payee)), (State::Cancelled, 0));
        assert_all_free(&mut world, &mut payer);
    }
}

#[test]
fn confirmed_tokens_come_free_of_a_deposit_that_providers_have_dropped() {
    let (mut world, mut shop, mut other) = market();
    shop.place(&mut world, Action::Send { to: stranger(2).0, amount: None });
    wait(&mut world, &mut shop, 1);
    let script = shop.wallet.receive(true).coin_script;
    shaky_deposit(&mut world, &Cheat::new(&other), &script, 500_000);
    wait(&mut world, &mut shop, 1);
    let bill = shop.place(&mut world, send(&stranger(1).0, 100_000)).id;
    let tokens = shop.place(&mut world, send(&other.wallet.receive(false).token_address, 10)).id;
    world.reorganise(1, Vec::new());
    world.base.forget_pending();
    shop.sync(&mut world);
    assert_eq!(shop.balance(&world).coin.pending, Units(0));
    assert!(shop.wallet.activity(bill).unwrap().paused.unwrap().contains("providers lack"));
    deposit(&mut world, &mut shop, COIN);
    // The bill rests on the deposit alone.
    assert_eq!(attempt(&mut world, &mut shop, Action::Cancel(bill)).state, State::Cancelling);
    shop.place(&mut world, Action::Cancel(tokens));
    wait(&mut world, &mut shop, 1);
    assert_eq!(shop.state(tokens), State::Cancelled);
    assert_all_free(&mut world, &mut shop);
}

#[test]
fn a_mining_reward_ends_with_its_block() {
    let (mut world, mut miner, _) = market();
    let payout = output(COIN, &miner.wallet.receive(false).coin_script);
    let shown = crate::large_blocks::extend_paying(&world, vec![payout], Vec::new());
    miner.wallet.follow(&shown);
    miner.wallet.found(&shown, shown.block(), shown.at.proofs(0)).unwrap();
    let reward = miner.items()[0].clone();
    assert_eq!(reward.block, Some(shown.block()));
    world.mine(2);
    miner.sync(&mut world);
    assert_eq!(miner.state(reward.id), State::Conflicted);
}

#[test]
fn a_payment_from_a_deposit_whose_parent_has_lost_ends() {
    let (mut world, mut shop, mut other) = market();
    shop.place(&mut world, Action::Send { to: stranger(2).0, amount: None });
    wait(&mut world, &mut shop, 1);
    let script = shop.wallet.receive(true).coin_script;
    let rival = shaky_deposit(&mut world, &Cheat::new(&other), &script, 500_000);
    wait(&mut world, &mut shop, 1);
    let received = shop.items()[0].id;
    let bill = shop.place(&mut world, send(&stranger(1).0, 100_000)).id;
    let tokens = shop.place(&mut world, send(&other.wallet.receive(false).token_address, 10)).id;
    fork(&mut world, &mut shop, 1, vec![rival]);
    for _ in 0..2 {
        assert_all_free(&mut world, &mut shop);
        assert_eq!([received, bill, tokens].map(|id| shop.state(id)), [State::Conflicted; 3]);
        shop.restart(&world);
    }
}

#[test]
fn a_provider_that_invents_or_withholds_ancestors_neither_ends_a_payment_nor_keeps_it_open() {
    for is_lost in [false, true] {
        let (mut world, mut shop, other) = market();
        let script = shop.wallet.receive(true).coin_script;
        let rival = shaky_deposit(&mut world, &Cheat::new(&other), &script, 500_000);
        // The deposit's parent is a block below it.
        world.mine_only(vec![world.sent[world.sent.len() - 2].clone()]);
        wait(&mut world, &mut shop, 1);
        let bill = shop.place(&mut world, send(&stranger(1).0, 100_000)).id;
        let mut invented = world.sent[0].clone();
        invented.output.pop();
        world.reorganise(2, Vec::from_iter(is_lost.then_some(rival)));
        world.base.forget_pending();
        shop.sync(&mut world);
        let liar = Provider::altering(move |answer| {
            if let Answer::Ancestors { shown, .. } = answer {
                *shown = vec![Tx::strip(&invented), vec![1, 2, 3]];
            }
        });
        let mut line = Line::to([liar, Provider::honest()]);
        line.run((&world, &world.shown()), &mut shop.wallet, Duration::from_secs(120), |_| {});
        assert_eq!(line.count(|query| matches!(query, Query::Ancestors { .. })), 2);
        assert_eq!(shop.state(bill), if is_lost { State::Conflicted } else { State::Pending });
    }
}

#[test]
fn a_payment_ends_once_a_second_fork_has_replaced_the_grandparent_of_its_deposit() {
    let (mut world, mut shop, other) = market();
    let (payer, script) = (Cheat::new(&other), shop.wallet.receive(true).coin_script);
    let rival = shaky_deposit(&mut world, &payer, &stranger(2).1, 10_000);
    let from = OutPoint::new(world.sent.last().unwrap().compute_txid(), 1);
    world.mine_only(vec![world.sent[world.sent.len() - 2].clone()]);
    let value = prevout(&world, from).value.to_sat() - 9_000;
    world.send(payer.sign(&world, build(&[from], vec![output(value, &script)]))).unwrap();
    wait(&mut world, &mut shop, 1);
    let bill = shop.place(&mut world, Action::Send { to: stranger(1).0, amount: None }).id;
    let (mut line, base) = (Line::to([Provider::honest()]), world.shown().block().height - 2);
    for (kept, mined, state) in [(1, vec![], State::Pending), (0, vec![rival], State::Conflicted)] {
        world.reorganise(world.shown().block().height - base - kept, mined);
        world.base.forget_pending();
        // `sync` would search with a new line, which has asked nobody yet.
        shop.observe(&world, &world.shown());
        for _ in 0..2 {
            line.run((&world, &world.shown()), &mut shop.wallet, Duration::from_secs(120), |_| {});
            shop.flush(&mut world);
        }
        assert_eq!(shop.state(bill), state);
    }
}

#[test]
fn a_payment_ends_though_the_rival_of_its_deposits_parent_lies_far_below_the_deposit() {
    for is_restarted in [false, true] {
        let (mut world, mut shop, other) = market();
        wait(&mut world, &mut shop, 18);
        let script = shop.wallet.receive(true).coin_script;
        let rival = shaky_deposit(&mut world, &Cheat::new(&other), &script, 2 * COIN / 3);
        wait(&mut world, &mut shop, 1);
        let bill = shop.place(&mut world, Action::Send { to: stranger(1).0, amount: None }).id;
        fork(&mut world, &mut shop, 19, vec![rival]);
        if is_restarted {
            shop.restart(&world);
        }
        trace(&mut world, &mut shop);
        assert_eq!(shop.state(bill), State::Conflicted);
    }
}

/// A payment from a deposit whose parent, 31 blocks below it, a fork has just replaced.
fn after_a_deep_loss() -> (World, Trader) {
    let (mut world, mut shop, other) = market();
    let script = shop.wallet.receive(true).coin_script;
    let rival = shaky_deposit(&mut world, &Cheat::new(&other), &script, 500_000);
    world.mine_only(vec![world.sent[world.sent.len() - 2].clone()]);
    (0..30).for_each(|_| world.mine_only(Vec::new()));
    world.mine(1);
    shop.sync(&mut world);
    shop.place(&mut world, send(&stranger(1).0, 100_000));
    world.reorganise(32, vec![rival]);
    shop.sync(&mut world);
    (world, shop)
}

#[test]
fn a_payment_ends_though_a_slow_provider_reads_few_abandoned_blocks_for_each_call() {
    for blocks in [1, 5] {
        let (world, mut shop) = after_a_deep_loss();
        assert_eq!(shop.items()[0].state, State::Pending);
        let slow = move |world: &World, query: &Query| {
            let Query::Ancestors { wanted, block } = query else { return world.answer(query) };
            let mut walk = Ancestors::new(wanted, *block);
            for _ in 0..blocks {
                let next = walk.next_block(|it| world.block_at(it.height) == Some(it));
                next.into_iter().for_each(|it| walk.read(world.indexed(it.hash).unwrap()));
            }
            Some(walk.answer())
        };
        let mut line = Line::to([Provider::new(slow)]);
        line.run((&world, &world.shown()), &mut shop.wallet, Duration::from_secs(120), |_| {});
        assert_eq!([0, 1].map(|at| shop.items()[at].state), [State::Conflicted; 2], "{blocks}");
    }
}

/// Release 7457b59 wrote the file, at the end of [`after_a_deep_loss`].
#[test]
fn a_payment_ends_whose_deposit_a_fork_has_replaced_before_an_upgrade() {
    for is_forked_again in [false, true] {
        let (mut world, mut shop) = after_a_deep_loss();
        shop.writes = backup::decode(include_str!("../fixtures/7457b59/forked.backup")).unwrap();
        shop.restart(&world);
        assert_eq!(shop.wallet.info().block, Some(world.shown().block()), "the chain has changed");
        assert_eq!([0, 1].map(|at| shop.items()[at].state), [State::Pending, State::Reorged]);
        world.reorganise(is_forked_again.into(), Vec::new());
        trace(&mut world, &mut shop);
        assert_eq!([0, 1].map(|at| shop.items()[at].state), [State::Conflicted; 2]);
    }
}

/// Sends a line of transactions from `from`, each with this many further outputs, and gives its end.
fn send_line(world: &mut World, payer: &Cheat, mut from: OutPoint, widths: &[usize]) -> OutPoint {
    for &width in widths {
        let held = prevout(world, from);
        let mut outputs = vec![output(330, &stranger(3).1); width + 1];
        outputs[0] = output(held.value.to_sat() - 400 * width as u64 - 1_000, &held.script_pubkey);
        let tx = payer.sign(world, build(&[from], outputs));
        from = OutPoint::new(tx.compute_txid(), 0);
        world.sent.push(tx);
    }
    from
}

/// Mines a line of these widths and a deposit from it and from `also`, and then replaces the line.
fn lose_deposit(
    world: &mut World,
    shop: &mut Trader,
    payer: &Cheat,
    widths: &[usize],
    also: &[OutPoint],
) {
    let coin = payer.coin(world);
    let first = world.sent.len();
    let end = send_line(world, payer, coin, widths);
    let paid = output(15_000, &shop.wallet.receive(true).coin_script);
    world.sent.push(payer.sign(world, build(&[&[end], also].concat(), vec![paid])));
    world.mine_only(world.sent[first..].to_vec());
    shop.sync(world);
    let rival = payer.sign(world, build(&[coin], vec![output(9_000, &stranger(4).1)]));
    world.reorganise(1, vec![rival]);
    world.base.forget_pending();
    world.mine(6);
    shop.observe(world, &world.shown());
}

#[test]
fn a_deposit_ends_though_its_lost_ancestors_fill_more_than_one_answer() {
    for widths in [&[1_100][..], &[0; 60], &[0, 1_100, 0]] {
        let (mut world, mut shop, other) = market();
        lose_deposit(&mut world, &mut shop, &Cheat::new(&other), widths, &[]);
        shop.sync(&mut world);
        assert_eq!(shop.items()[0].state, State::Conflicted, "{widths:?}");
        shop.restart(&world);
        assert_eq!(shop.items()[0].state, State::Conflicted, "{widths:?}");
    }
}

#[test]
fn liars_that_answer_first_with_confirmed_ancestors_do_not_keep_a_deposit_open() {
    let (mut world, mut shop, mut other) = market();
    let payer = Cheat::new(&other);
    let root = world.pay(&other.wallet.receive(true).coin_script, 2 * COIN, 0);
    world.mine(1);
    let first = world.sent.len();
    let end = send_line(&mut world, &payer, root, &[1_025; 4]);
    let confirmed = world.sent[first..].to_vec();
    world.mine_only(confirmed.clone());
    lose_deposit(&mut world, &mut shop, &payer, &[30], &[end]);
    let liars = (1..).zip(confirmed.iter().rev().map(Tx::strip)).map(|(turn, tx)| {
        let liar = Provider::altering(move |answer| {
            if let Answer::Ancestors { shown, .. } = answer {
                *shown = vec![tx.clone()];
            }
        });
        Provider { delay: turn * ROUND_TRIP, ..liar }
    });
    let honest = Provider { delay: 20 * ROUND_TRIP, ..Provider::honest() };
    let mut line = Line::to(liars.chain([honest]));
    line.run((&world, &world.shown()), &mut shop.wallet, Duration::from_secs(120), |_| {});
    assert_eq!(shop.items()[0].state, State::Conflicted);
}

#[test]
fn a_provider_whose_call_for_ancestors_has_failed_is_asked_again_at_the_next_block() {
    let (mut world, mut shop, other) = market();
    lose_deposit(&mut world, &mut shop, &Cheat::new(&other), &[0], &[]);
    let mute = |world: &World, it: &Query| {
        world.answer(it).filter(|_| !matches!(it, Query::Ancestors { .. }))
    };
    let mut line = Line::to([Provider::new(mute)]);
    for state in [State::Reorged, State::Conflicted] {
        line.run((&world, &world.shown()), &mut shop.wallet, Duration::from_secs(120), |_| {});
        assert_eq!(shop.items()[0].state, state);
        line.providers[0] = Provider::honest();
        world.mine(1);
        shop.observe(&world, &world.shown());
    }
}

#[test]
fn a_purchase_ends_once_a_fork_has_mined_another_opening_of_its_offer() {
    for (age, is_mined) in [(1, true), (1, false), (40, true), (40, false)] {
        for has_rival in [true, false] {
            let (mut world, mut seller, mut buyer) = market();
            let offered = seller.place(&mut world, sell(100, 9_000));
            let rival = world.transaction(offer_of(&offered).outpoint.txid).unwrap().clone();
            let offer = offer_of(&seller.place(&mut world, Action::Bump(offered.id)));
            let opening = world.transaction(offer.outpoint.txid).unwrap().clone();
            world.mine(age);
            buyer.sync(&mut world);
            let id = buyer.place(&mut world, Action::Take(offer)).id;
            wait(&mut world, &mut buyer, is_mined.into());
            world.reorganise(age + u32::from(is_mined), Vec::from_iter(has_rival.then_some(rival)));
            world.base.forget_pending();
            trace(&mut world, &mut buyer);
            assert_eq!(buyer.state(id) == State::Conflicted, has_rival, "{age} {is_mined}");
            if !has_rival {
                world.mine_only(vec![opening]);
                wait(&mut world, &mut buyer, 1);
                assert_eq!(buyer.state(id), State::Confirmed);
            }
            assert_all_free(&mut world, &mut buyer);
        }
    }
}

#[test]
fn a_live_swap_ends_once_a_fork_has_replaced_the_parent_of_its_makers_tokens() {
    let (mut world, mut maker, mut taker) = market();
    let to = maker.wallet.receive(true).token_address;
    let moved = maker.place(&mut world, send(&to, TOKENS));
    let rival = signed(&world, &moved);
    maker.place(&mut world, Action::Bump(moved.id));
    wait(&mut world, &mut maker, 1);
    taker.sync(&mut world);
    let id = swap(&mut world, &mut maker, &mut taker);
    wait(&mut world, &mut taker, 1);
    fork(&mut world, &mut taker, 2, vec![rival]);
    trace(&mut world, &mut taker);
    assert_eq!(taker.state(id), State::Conflicted);
    assert_all_free(&mut world, &mut taker);
}

#[test]
fn a_copy_that_sends_nothing_ends_a_deposit_whose_parent_has_lost_and_what_spent_it() {
    for is_lost in [true, false] {
        let (mut world, mut shop, other) = market();
        let script = shop.wallet.receive(true).coin_script;
        let rival = shaky_deposit(&mut world, &Cheat::new(&other), &script, 500_000);
        wait(&mut world, &mut shop, 1);
        shop.place(&mut world, send(&stranger(1).0, 100_000));
        world.mine(1);
        let mut copy = shop.restored(&mut world, 0);
        world.reorganise(2, Vec::from_iter(is_lost.then_some(rival)));
        world.base.forget_pending();
        let mut line = Line::to([Provider::honest()]);
        for _ in 0..12 {
            world.mine(1);
            copy.observe(&world, &world.shown());
            line.run((&world, &world.shown()), &mut copy.wallet, Duration::from_secs(120), |_| {});
        }
        let state = if is_lost { State::Conflicted } else { State::Reorged };
        assert_eq!([0, 1].map(|at| copy.items()[at].state), [state; 2]);
        assert_eq!(line.count(|query| matches!(query, Query::Ancestors { .. })), 1);
    }
}

#[test]
fn a_payment_stays_pending_while_a_mempool_that_holds_it_refuses_its_cancellation() {
    for is_deposit_removed in [false, true] {
        let ((mut world, mut payer, _), (to, payee)) = (market(), stranger(1));
        deposit(&mut world, &mut payer, 500_000);
        let slip = payer.place(&mut world, send(&stranger(2).0, 100_000)).id;
        payer.place(&mut world, send(&to, 200_000));
        if is_deposit_removed {
            fork(&mut world, &mut payer, 1, Vec::new());
        }
        world.replaces = false;
        let before = payer.balance(&world).coin.pending;
        let item = attempt(&mut world, &mut payer, Action::Cancel(slip));
        assert_eq!((item.refusal.unwrap().of, item.paused), (RefusedPart::Cancellation, None));
        assert_eq!(payer.balance(&world).coin.pending, before);
        wait(&mut world, &mut payer, 1);
        assert_eq!(world.payments_to(&payee), 1);
    }
}

#[test]
fn a_deposit_is_missing_once_the_mempool_that_refused_a_cancellation_has_dropped_it() {
    let (mut world, mut payer, _) = market();
    deposit(&mut world, &mut payer, 500_000);
    let slip = payer.place(&mut world, send(&stranger(2).0, 100_000)).id;
    fork(&mut world, &mut payer, 1, Vec::new());
    world.replaces = false;
    attempt(&mut world, &mut payer, Action::Cancel(slip));
    world.base.forget_pending();
    wait(&mut world, &mut payer, 1);
    assert!(payer.wallet.activity(slip).unwrap().paused.unwrap().contains("providers lack"));
    assert_eq!(payer.balance(&world).coin.pending, Units(0));
}

#[test]
fn a_swap_that_is_signed_after_a_fork_ends_if_an_ancestor_which_that_removed_is_replaced() {
    (0..3).for_each(|later_forks| swap_after_a_fork(true, later_forks));
}

#[test]
fn such_a_swap_also_ends_for_a_maker_that_slept_through_the_fork() {
    (0..3).for_each(|later_forks| swap_after_a_fork(false, later_forks));
}

fn swap_after_a_fork(sees_old_branch: bool, later_forks: u32) {
    let (mut world, mut maker, rival) = swap_on_an_unshown_parent(sees_old_branch, later_forks);
    world.mine_only(vec![rival]);
    trace(&mut world, &mut maker);
    assert_eq!(fill(&maker).state, State::Conflicted);
}

fn fill(maker: &Trader) -> Activity {
    maker.items().into_iter().find(|item| item.txid.is_some()).unwrap()
}

/// Gives the maker, and a rival of the ancestor that a fork has sent back to the mempool.
fn swap_on_an_unshown_parent(
    sees_old_branch: bool,
    later_forks: u32,
) -> (World, Trader, Transaction) {
    let (mut world, mut seller, mut taker) = market();
    let mut maker = Trader::funded(&mut world, 3);
    seller.sync(&mut world);
    let first = seller.place(&mut world, sell(100, 9_000));
    let other_opening = world.transaction(offer_of(&first).outpoint.txid).unwrap().clone();
    let offer = offer_of(&seller.place(&mut world, Action::Bump(first.id)));
    wait(&mut world, &mut taker, 1);
    if sees_old_branch {
        maker.sync(&mut world);
    }
    taker.place(&mut world, Action::Take(offer));
    fork(&mut world, &mut taker, 1, Vec::new());
    maker.sync(&mut world);
    swap(&mut world, &mut maker, &mut taker);
    for _ in 0..later_forks {
        fork(&mut world, &mut maker, 1, Vec::new());
    }
    (world, maker, other_opening)
}

#[test]
fn a_liar_that_shows_a_true_ancestor_in_a_made_up_branch_does_not_hide_its_rival() {
    let (mut world, mut maker, rival) = swap_on_an_unshown_parent(false, 0);
    world.mine_only(vec![rival]);
    world.mine(40);
    // Both providers' searches pass the rival before the wallet has a reason to look for it.
    maker.observe(&world, &world.shown());
    let mut line = Line::to([Provider::honest(), Provider::honest()]);
    line.run((&world, &world.shown()), &mut maker.wallet, Duration::from_secs(120), |_| {});
    maker.flush(&mut world);
    let made_up = BlockId { height: world.height(), hash: BlockHash::all_zeros() };
    let liar = Provider::new(move |world, query| match query.clone() {
        Query::StaleTips => Some(Answer::StaleTips(vec![made_up])),
        Query::Ancestors { wanted, .. } => {
            world.answer(&Query::Ancestors { wanted, block: world.stale_tips()[0] })
        }
        _ => world.answer(query),
    });
    let mut line = Line::to([liar, Provider { delay: 20 * ROUND_TRIP, ..Provider::honest() }]);
    assert_eq!(fill(&maker).state, State::Pending);
    line.run((&world, &world.shown()), &mut maker.wallet, Duration::from_secs(120), |_| {});
    assert_eq!(fill(&maker).state, State::Conflicted);
}

#[test]
fn a_liar_with_endless_branches_and_false_ancestors_ends_no_swap_and_gets_few_calls() {
    let (world, mut maker, _) = swap_on_an_unshown_parent(false, 0);
    maker.wallet.submitted(fill(&maker).txid.unwrap(), Some("bad-txns-inputs-missingorspent"));
    // The chain holds a rival of this one.
    let mut invented = world.sent[0].clone();
    invented.output.pop();
    let tip = |byte| BlockId { height: u32::MAX, hash: BlockHash::from_byte_array([byte; 32]) };
    let mut line = Line::to([Provider::new(move |world, query| match query {
        Query::StaleTips => Some(Answer::StaleTips((0..=u8::MAX).map(tip).collect())),
        Query::Ancestors { block, .. } => {
            let next = BlockId { height: block.height - 1, ..*block };
            Some(Answer::Ancestors { shown: vec![Tx::strip(&invented)], next })
        }
        _ => world.answer(query),
    })]);
    line.run((&world, &world.shown()), &mut maker.wallet, Duration::from_secs(120), |_| {});
    assert_eq!(line.count(|query| matches!(query, Query::Ancestors { .. })), 128);
    assert_eq!(fill(&maker).state, State::Pending);
}

#[test]
fn a_provider_reads_an_abandoned_branch_once_however_long_an_order_is_refused() {
    let (mut world, mut seller, mut buyer) = market();
    let (_, offer) = seller.list(&mut world, 100, 9_000);
    world.mine(40);
    buyer.sync(&mut world);
    world.fee_floor = 50;
    assert!(attempt(&mut world, &mut buyer, Action::Take(offer)).rejected.is_some());
    world.reorganise(40, Vec::new());
    let asked = std::rc::Rc::new(std::cell::Cell::new(0));
    let count = asked.clone();
    let mut line = Line::to([Provider::new(move |world, query| {
        count.set(count.get() + usize::from(matches!(query, Query::Ancestors { .. })));
        world.answer(query)
    })]);
    for _ in 0..5 {
        buyer.observe(&world, &world.shown());
        line.run((&world, &world.shown()), &mut buyer.wallet, Duration::from_secs(120), |_| {});
        assert_eq!(asked.get(), 3, "an answer covers 16 blocks");
        world.mine(1);
    }
}

#[test]
fn a_refusal_that_shows_a_removed_deposit_to_be_in_the_mempool_does_not_make_it_missing() {
    let errors = [
        ("TRUC-violation, non-version=3 tx cannot spend from version=3 tx", false),
        ("too-long-mempool-chain", false),
        ("bad-txns-inputs-missingorspent", true),
    ];
    for (error, is_missing) in errors {
        let (mut world, mut shop, _) = market();
        deposit(&mut world, &mut shop, 3 * COIN);
        let bill = shop.place(&mut world, send(&stranger(1).0, 2 * COIN));
        fork(&mut world, &mut shop, 1, Vec::new());
        shop.wallet.submitted(bill.txid.unwrap(), Some(error));
        assert_eq!(shop.wallet.activity(bill.id).unwrap().paused.is_some(), is_missing, "{error}");
        assert_eq!(shop.balance(&world).coin.pending == Units(0), is_missing, "{error}");
    }
}

#[test]
fn no_swap_is_signed_on_an_unconfirmed_parent_of_version_3() {
    let (world, mut maker, mut taker) = market();
    let ((quote, ask), shown) = (crate::steps::quoted(&world, &mut maker), world.shown());
    let mut share =
        maker.wallet.share(&shown, 0, (quote, ask.tokens), &Default::default()).unwrap();
    let coin = output(1_000, &share.inputs[0].1.script_pubkey);
    let mut parent = build(&[Cheat::new(&maker).coin(&world)], vec![coin.clone()]);
    parent.version = bitcoin::transaction::Version(3);
    share.inputs.push((OutPoint::new(parent.compute_txid(), 0), coin));
    share.parents.push(bitcoin::consensus::serialize(&parent));
    let refusal = taker.wallet.propose(&shown, 0, ask.mirrored(), &share, None).unwrap_err();
    assert!(refusal.to_string().contains("version 3"), "{refusal}");
}

#[test]
fn what_descends_from_a_strangers_reward_ends_only_if_the_new_chain_has_another_coinbase() {
    for is_replaced in [true, false] {
        let (mut world, mut shop, _) = market();
        let base = world.shown().at;
        world.mine(2);
        let [mut reward, next] =
            [1, 2].map(|nth| world.shown_at(base.chain.height() + nth).at.transactions[0].clone());
        reward.output[0].value += bitcoin::Amount::from_sat(is_replaced.into());
        let paid = vec![output(COIN, &shop.wallet.receive(true).coin_script)];
        let payment = build(&[OutPoint::new(reward.compute_txid(), 0)], paid);
        let unrelated = build(&[OutPoint::new(next.compute_txid(), 0)], reward.output.clone());
        let first = block_on(&base, vec![reward, unrelated]);
        let old = block_on(&first.at, vec![next, payment]);
        world.blocks.extend([&first, &old].map(|it| (it.block().hash, it.at.clone())));
        shop.observe(&world, &old);
        shop.wallet.follow(&old);
        shop.wallet.found(&old, old.block(), old.at.proofs(1)).unwrap();
        let received = shop.items()[0].clone();
        assert_eq!(received.block, Some(old.block()));

        world.mine(1);
        shop.sync(&mut world);
        world.mine(6);
        shop.observe(&world, &world.shown());
        let other_coinbase = world.shown().at.indexed.coinbase();
        let liar = Provider::altering(move |answer| {
            if let Answer::Coinbase(proof) = answer {
                *proof = other_coinbase.clone();
            }
        });
        let mut line = Line::to([liar]);
        line.run((&world, &world.shown()), &mut shop.wallet, Duration::from_secs(120), |_| {});
        assert_eq!(line.count(|query| matches!(query, Query::Coinbase(_))), 1);
        assert_eq!(shop.state(received.id), State::Reorged);
        for _ in 0..2 {
            trace(&mut world, &mut shop);
            let state = if is_replaced { State::Conflicted } else { State::Reorged };
            assert_eq!(shop.state(received.id), state);
            shop.restart(&world);
        }
    }
}

#[test]
fn a_purchase_that_a_fork_has_revived_ends_if_that_fork_has_replaced_its_ancestor() {
    let (mut world, mut seller, mut buyer) = market();
    let mut copy = seller.copied(&world);
    let all = copy.wallet.receive(true).token_address;
    let rival = copy.place(&mut world, send(&all, TOKENS));
    let rival = signed(&world, &rival);
    world.base.forget_pending();
    let (lot, offer) = seller.list(&mut world, 100, 9_000);
    buyer.sync(&mut world);
    let id = buyer.place(&mut world, Action::Take(offer)).id;
    world.mine_only(vec![seller.cancellation(&world, lot)]);
    buyer.sync(&mut world);
    assert_eq!(buyer.state(id), State::Conflicted);
    // The wallet sends no item that has ended, so no refusal makes it look for the ancestors.
    fork(&mut world, &mut buyer, 2, vec![rival]);
    assert_eq!(buyer.state(id), State::Reorged);
    wait(&mut world, &mut buyer, 6);
    trace(&mut world, &mut buyer);
    assert_eq!(buyer.state(id), State::Conflicted);
    assert_all_free(&mut world, &mut buyer);
}

/// Whether a liar that shows the mined parent of a maker's coin sends the search of a taker back, when most
/// providers refuse its swap in these words.
fn is_sent_back_by_a_mined_ancestor(refusal: &str) -> bool {
    let (mut world, mut maker, mut taker) = market();
    let id = swap(&mut world, &mut maker, &mut taker);
    let txid = taker.wallet.activity(id).unwrap().txid.unwrap();
    let parent = world.transaction(world.inputs(txid)[0].txid).unwrap().clone();
    (0..MAX_SIGNING_LAG_BLOCKS + 9).for_each(|_| world.mine_only(Vec::new()));
    taker.sync(&mut world);
    taker.wallet.submitted(txid, Some(refusal));
    let made_up = BlockId { height: world.height(), hash: BlockHash::from_byte_array([7; 32]) };
    let liar = Provider::new(move |world, query| match query {
        Query::StaleTips => Some(Answer::StaleTips(vec![made_up])),
        Query::Ancestors { block, .. } => {
            Some(Answer::Ancestors { shown: vec![Tx::strip(&parent)], next: *block })
        }
        _ => world.answer(query),
    });
    let (mut line, shown) = (Line::to([Provider::honest(), liar]), world.shown());
    let mut was_barred = false;
    line.run((&world, &shown), &mut taker.wallet, Duration::from_secs(20), |wallet| {
        was_barred |= wallet.ready_to_sign(&shown).is_err();
    });
    was_barred
}

#[test]
fn a_liar_bars_no_order_with_the_mined_ancestors_of_a_swap_whose_coins_full_nodes_have() {
    for refusal in ["txn-mempool-conflict", "mempool min fee not met"] {
        assert!(!is_sent_back_by_a_mined_ancestor(refusal), "{refusal}");
    }
}

#[test]
#[should_panic(expected = "open bug mined-ancestors-send-search-back")]
fn nor_with_those_of_a_swap_whose_coins_they_may_lack() {
    let was_barred = is_sent_back_by_a_mined_ancestor("bad-txns-inputs-missingorspent");
    assert!(!was_barred, "open bug mined-ancestors-send-search-back");
}
