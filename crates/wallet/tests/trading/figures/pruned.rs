//! Blocks that some or all providers have pruned.

use kestrel_wallet::api::{State, Units};
use kestrel_wallet::query::Query;
use kestrel_wallet::{Action, Error};

use super::{
    ALL, SECOND, failing, hanging, has_found_all, is_current, listen, missed, pass, silent_liar,
};
use crate::preview_keys::{RUN, with_key};
use crate::providers::{Line, Provider};
use crate::reach::{is_coin_right, paid_unseen, token_total};
use crate::trader::{COIN, TOKENS, Trader, market, sell, send};
use crate::world::World;

/// Only the last provider has the older blocks, and it is stuck. Its word alone makes no total. That of monitors who
/// have computed its root makes one for its last block.
#[track_caller]
fn assert_total_needs_only_monitors(line: &mut Line, world: &World, trader: &mut Trader) {
    let root = line.providers[2].roots[0];
    assert!(has_found_all(world, trader));
    assert!(trader.balance(world).coin.block.height < root.block.height);
    (line.has_monitors, line.false_monitors_root) = (true, Some(root));
    pass(line, world, trader, ALL, 15);
    let coin = trader.balance(world).coin;
    assert_eq!((coin.block, coin.unknown), (root.block, None));
}

#[test]
fn a_payment_in_blocks_that_every_provider_has_pruned_is_confirmed_by_the_replay() {
    let (mut world, mut trader, mut other) = market();
    let id = trader.place(&mut world, send(&other.wallet.receive(false).coin_address, 5_000)).id;
    world.mine(40);
    trader.observe(&world, &world.shown());
    let mut line = Line::to([Provider::pruned(30)]);
    pass(&mut line, &world, &mut trader, &[0], 5);
    let coin = trader.balance(&world).coin;
    assert_eq!((coin.total, coin.pending, trader.state(id)), (None, Units(0), State::Final));
}

#[test]
fn a_payment_that_may_lie_in_skipped_and_pruned_blocks_is_not_called_refused() {
    let (mut world, mut trader, mut other) = market();
    let to = other.wallet.receive(false).coin_address;
    let first = trader.place(&mut world, send(&to, 5_000));
    world.mine(40);
    trader.skip(&world);
    let mut line = Line::to([Provider::pruned(30)]);
    pass(&mut line, &world, &mut trader, &[0], 5);
    for is_spent in [false, true] {
        trader.save();
        trader.restart(&world);
        trader.wallet.follow(&world.shown());
        trader.wallet.submitted(first.txid.unwrap(), Some("bad-txns-inputs-missingorspent"));
        let item = trader.wallet.activity(first.id).unwrap();
        assert_eq!((item.state, item.refusal), (State::Pending, None));
        assert!(item.paused.unwrap().contains("may have been mined"));
        let pending = if is_spent { 0 } else { -5_000 - first.fee.unwrap().0 };
        assert_eq!(trader.balance(&world).coin.pending, Units(pending));
        if !is_spent {
            trader.wallet.place(&world.shown(), 0, &send(&to, 1_000).into()).unwrap();
            trader.save();
            let sent = std::iter::from_fn(|| trader.wallet.poll_send()).last().unwrap();
            world.send(sent.transactions.last().unwrap().clone()).unwrap();
            world.mine(1);
            pass(&mut line, &world, &mut trader, &[0], 5);
        }
    }
}

#[test]
fn a_provider_that_is_far_behind_is_searched_for_the_blocks_that_the_others_have_pruned() {
    for case in 0..3 {
        let (world, mut trader) = missed(false, 100);
        let at_first = [Provider::frozen(&world, 50), failing(), Provider::pruned(40)]
            .into_iter()
            .nth(case)
            .unwrap();
        let behind = Provider { stuck_at: Some(50), ..at_first };
        let mut line = Line::to([Provider::pruned(30), Provider::pruned(30), behind]);
        pass(&mut line, &world, &mut trader, &[0, 1, 2], 50);
        line.providers[2] = Provider::frozen(&world, 50);
        pass(&mut line, &world, &mut trader, &[0, 1, 2], 70);
        assert_total_needs_only_monitors(&mut line, &world, &mut trader);
    }
}

#[test]
fn a_frozen_provider_beside_pruned_ones_leaves_no_gap_and_exposes_nobody() {
    for is_heard_at_first in [true, false] {
        let (mut world, mut trader) = missed(false, 100);
        world.pay(&trader.wallet.receive(true).coin_script, 5_000, 0);
        world.mine(100);
        trader.skip(&world);
        let archive = Provider { stuck_at: None, ..Provider::frozen(&world, 150) };
        let mut line = Line::to([Provider::pruned(130), Provider::pruned(130), archive]);
        // The node takes a while to find it stuck, and its root falls short until then.
        for _ in 0..15 {
            pass(
                &mut line,
                &world,
                &mut trader,
                &[0, 1, 2][..2 + usize::from(is_heard_at_first)],
                1,
            );
            assert!(!is_heard_at_first || trader.balance(&world).coin.total.is_some());
        }
        line.providers[2] = Provider::frozen(&world, 150);
        pass(&mut line, &world, &mut trader, &[0, 1, 2], 50);
        assert_total_needs_only_monitors(&mut line, &world, &mut trader);
    }
}

#[test]
fn a_provider_that_has_only_some_of_the_pruned_blocks_starts_no_rescan() {
    let (mut world, trader, _) = market();
    world.mine(100);
    let mut trader = trader.restored_unsynced(&world, 0);
    let mut line =
        Line::to([Provider::pruned(30), Provider::pruned(30), Provider::frozen(&world, 20)]);
    pass(&mut line, &world, &mut trader, &[0, 1, 2], 10);
    for _ in 0..300 {
        line.providers.iter_mut().for_each(|it| it.heard_at = Some(line.now));
        line.run((&world, &world.shown()), &mut trader.wallet, SECOND, |wallet| {
            assert_eq!(wallet.info().rescanning_from, None);
        });
    }
    let unknown = trader.balance(&world).coin.unknown;
    assert!(unknown.is_some());
    assert_eq!(trader.wallet.outputs(&world.shown()).unwrap().incomplete, unknown);
}

#[test]
fn a_cancelled_offer_gives_no_partial_fee_if_its_opening_lies_in_pruned_blocks() {
    let (mut world, mut trader, _) = market();
    let id = trader.place(&mut world, sell(100, 9_000)).id;
    let mut copy = trader.backed_up(&world);
    world.mine(40);
    trader.sync(&mut world);
    trader.place(&mut world, Action::Cancel(id));
    world.mine(1);
    trader.sync(&mut world);
    copy.skip(&world);
    pass(&mut Line::to([Provider::pruned(30)]), &world, &mut copy, &[0], 5);
    let [truth, item] = [trader, copy].map(|it| it.wallet.activity(id).unwrap());
    assert_eq!(item.state, State::Cancelled);
    assert!(item.fee.is_none() || item.fee == truth.fee, "{:?} for {:?}", item.fee, truth.fee);
}

#[test]
fn the_end_of_an_offer_tells_which_of_its_openings_lies_in_pruned_blocks() {
    for is_sold in [false, true] {
        let (mut world, mut seller, mut buyer) = market();
        let item = seller.place(&mut world, sell(100, 9_000));
        let offer = crate::trader::offer_of(&item);
        seller.place(&mut world, Action::Bump(item.id));
        let mut copy = seller.backed_up(&world);
        world.mine_only(vec![world.transaction(offer.outpoint.txid).unwrap().clone()]);
        world.mine(40);
        let (ender, action) = if is_sold {
            (&mut buyer, Action::Take(offer))
        } else {
            (&mut seller, Action::Cancel(item.id))
        };
        ender.sync(&mut world);
        ender.place(&mut world, action);
        world.mine(1);
        seller.sync(&mut world);
        copy.skip(&world);
        pass(&mut Line::to([Provider::pruned(30)]), &world, &mut copy, &[0], 5);
        let [truth, shown] = [seller, copy].map(|trader| trader.wallet.activity(item.id).unwrap());
        assert_eq!((shown.state, shown.offer), (truth.state, truth.offer));
        assert!(shown.fee.is_none() || shown.fee == truth.fee, "{:?}", shown.fee);
    }
}

#[test]
fn a_backups_payment_whose_tokens_have_moved_in_pruned_blocks_does_not_count_them_again() {
    for is_bumped in [true, false] {
        let (mut world, mut payer, mut other) = market();
        let id = payer.place(&mut world, send(&other.wallet.receive(false).token_address, 77)).id;
        let mut copy = payer.backed_up(&world);
        if is_bumped {
            payer.place(&mut world, Action::Bump(id));
        }
        world.mine(40);
        copy.skip(&world);
        pass(&mut Line::to([Provider::pruned(30)]), &world, &mut copy, &[0], 5);
        let tokens = copy.balance(&world).tokens;
        let spendable = Units(if is_bumped { 0 } else { 923 });
        assert_eq!(
            (tokens.total, tokens.pending, tokens.spendable),
            (Units(923), Units(0), spendable)
        );
    }
}

#[test]
fn a_backups_coin_that_was_spent_in_pruned_blocks_ties_up_no_tokens() {
    for has_deposit_first in [true, false] {
        let (mut world, mut payer, mut other) = market();
        let (mut copy, to) = (payer.backed_up(&world), other.wallet.receive(false));
        payer.place(&mut world, send(&to.coin_address, 5_000));
        world.mine(40);
        copy.skip(&world);
        let mut line = Line::to([Provider::pruned(30)]);
        let mut mine = |world: &mut World, copy: &mut Trader, has_deposit: bool| {
            if has_deposit {
                world.pay(&copy.wallet.receive(false).coin_script, 10 * COIN, 0);
            }
            world.mine(1);
            copy.skip(world);
            pass(&mut line, world, copy, &[0], 5);
        };
        let place = |world: &mut World, copy: &mut Trader, action: Action| {
            copy.wallet.place(&world.shown(), 0, &action.into()).unwrap();
            copy.save();
            let parcel = std::iter::from_fn(|| copy.wallet.poll_send()).last().unwrap();
            let tx = parcel.transactions.last().unwrap();
            let refusal = world.send(tx.clone()).err().map(|_| "bad-txns-inputs-missingorspent");
            copy.wallet.submitted(tx.compute_txid(), refusal);
            refusal
        };
        mine(&mut world, &mut copy, has_deposit_first);
        let refusal = place(&mut world, &mut copy, send(&to.token_address, 77));
        assert_eq!(refusal.is_none(), has_deposit_first);
        if refusal.is_some() {
            let id = copy.items().iter().map(|item| item.id).max().unwrap();
            assert!(place(&mut world, &mut copy, Action::Cancel(id)).is_some());
            mine(&mut world, &mut copy, true);
            assert_eq!(place(&mut world, &mut copy, Action::Cancel(id)), None);
        }
        mine(&mut world, &mut copy, false);
        let left = Units(if has_deposit_first { 923 } else { 1_000 });
        assert_eq!(copy.balance(&world).tokens.spendable, left);
    }
}

#[test]
fn a_backup_neither_repeats_a_key_nor_names_a_coin_that_pruned_blocks_may_have_spent() {
    let (mut world, mut payer, mut other) = market();
    let (mut copy, to) = (payer.backed_up(&world), other.wallet.receive(false).coin_address);
    let order = with_key(&world, &mut payer, send(&to, 5_000));
    payer.place(&mut world, order.clone());
    world.mine(40);
    copy.skip(&world);
    world.pay(&copy.wallet.receive(false).coin_script, COIN / 10, 0);
    world.mine(1);
    copy.skip(&world);
    pass(&mut Line::to([Provider::pruned(30)]), &world, &mut copy, &[0], 5);

    let key = order.key.unwrap();
    let repeat = copy.wallet.require_verifiable_key(&key, [9; 8]);
    with_key(&world, &mut copy, send(&to, 6_000));
    let second = with_key(&world, &mut copy, send(&to, 6_000));
    copy.wallet.place(&world.shown(), 0, &second).unwrap();
    copy.save();
    let sent = copy.wallet.poll_send().unwrap().transactions.pop().unwrap();
    let is_refused = matches!(repeat, Err(Error::KeyUnverifiable(_)));
    assert_eq!((is_refused, world.send(sent).is_ok()), (true, true));
    assert_eq!(copy.wallet.require_verifiable_key(&key, RUN), Ok(()));
}

#[test]
fn tokens_that_came_in_pruned_blocks_are_not_said_to_wait_for_a_block() {
    let (mut world, mut owner, _) = market();
    let mut copy = owner.backed_up(&world);
    world.pay(&owner.wallet.receive(false).token_script, 546, 500);
    world.mine(40);
    copy.skip(&world);
    pass(&mut Line::to([Provider::pruned(30)]), &world, &mut copy, &[0], 5);
    let tokens = copy.balance(&world).tokens;
    assert_eq!(tokens.total, Units(1_500));
    assert_eq!((tokens.waiting, tokens.pruned), (Units(0), Units(500)));
    let all = send(&owner.wallet.receive(false).token_address, 1_500);
    let refusal = copy.order(&mut world, all).unwrap_err().to_string();
    assert!(refusal.contains("500 KST more came in pruned blocks"), "{refusal}");
}

#[test]
fn a_key_whose_coin_came_and_went_in_pruned_blocks_is_unverifiable() {
    let (mut world, mut payer, mut other) = market();
    let (mut copy, to) = (payer.backed_up(&world), other.wallet.receive(false).coin_address);
    payer.place(&mut world, send(&to, 4_000));
    let order = with_key(&world, &mut payer, send(&to, 5_000));
    payer.place(&mut world, order.clone());
    world.mine(40);
    copy.skip(&world);
    pass(&mut Line::to([Provider::pruned(30)]), &world, &mut copy, &[0], 5);
    let repeat = copy.wallet.require_verifiable_key(&order.key.unwrap(), [9; 8]);
    assert!(matches!(repeat, Err(Error::KeyUnverifiable(_))), "{repeat:?}");
}

#[test]
fn a_pruned_provider_is_asked_for_the_spend_of_an_old_coin_that_is_found_late() {
    for restarts in [false, true] {
        let (mut world, mut payee, _) = market();
        let mut trader = Trader::new(&mut world, 3);
        world.pay(&trader.wallet.receive(false).coin_script, COIN, 0);
        world.mine(60);
        let (mut copy, to) = (trader.copied(&world), payee.wallet.receive(false).coin_address);
        copy.sync(&mut world);
        copy.place(&mut world, Action::Send { to, amount: None });
        world.mine(40);
        trader.skip(&world);
        let mut line = Line::to([Provider::pruned(30), Provider::hiding(), failing()]);
        pass(&mut line, &world, &mut trader, &[0, 1], 50);
        assert!(has_found_all(&world, &mut trader));
        if restarts {
            trader.save();
            trader.restart(&world);
            line.begin_anew();
        }
        line.providers[2] = Provider::frozen(&world, 50);
        pass(&mut line, &world, &mut trader, &[0, 1, 2], 70);
        assert_total_needs_only_monitors(&mut line, &world, &mut trader);
        assert_eq!(trader.items().len(), 2);
    }
}

#[test]
fn no_token_total_is_wrong_while_every_provider_has_pruned_the_missed_blocks() {
    let (mut world, mut away) = paid_unseen();
    world.mine(40);
    away.skip(&world);
    for mut trader in [away.restored_unsynced(&world, 0), away] {
        let mut line = Line::to([Provider::pruned(30)]);
        for _ in 0..2 {
            listen(&mut line, &world, &mut trader, 10);
            assert_eq!(token_total(&mut trader, &world), TOKENS.into());
            assert_eq!(is_coin_right(&mut trader, &world), None);
            trader.save();
            trader.restart(&world);
            line.begin_anew();
        }
        line.providers[0] = Provider::honest();
        for _ in 0..30 {
            listen(&mut line, &world, &mut trader, 1);
            assert_ne!(is_coin_right(&mut trader, &world), Some(false));
        }
        assert_eq!(is_coin_right(&mut trader, &world), Some(true));
    }
}

#[test]
fn pruned_blocks_that_the_node_has_replayed_hold_no_token_total() {
    let (mut world, lost, _) = market();
    let mut trader = lost.restored_unsynced(&world, 0);
    let mut line = Line::to([Provider::honest()]);
    listen(&mut line, &world, &mut trader, 5);
    world.mine(40);
    trader.observe(&world, &world.shown());
    line.providers[0] = Provider::pruned(30);
    listen(&mut line, &world, &mut trader, 10);
    trader.wallet.keep_place();
    trader.save();
    trader.restart(&world);
    assert_eq!(trader.balance(&world).coin.total, None);
    assert_eq!(token_total(&mut trader, &world), TOKENS.into());
}

#[test]
fn a_hit_in_a_block_that_every_provider_has_pruned_since_leaves_a_gap_until_one_has_it() {
    let (world, mut trader) = missed(false, 100);
    let mut line = Line::to([(); 3].map(|()| Provider::pruned_since(50)));
    pass(&mut line, &world, &mut trader, ALL, 10);
    for _ in 0..20 {
        pass(&mut line, &world, &mut trader, ALL, 30);
        assert!(trader.balance(&world).coin.unknown.unwrap().contains("pruned below block 50"));
        assert_eq!(trader.wallet.signs_from(), None);
    }
    line.providers[1] = Provider::honest();
    pass(&mut line, &world, &mut trader, ALL, 610);
    assert!(is_current(&world, &mut trader));
}

#[test]
fn blocks_that_every_provider_has_pruned_since_leave_no_gap_if_they_hold_nothing() {
    let (mut world, mut trader, _) = market();
    world.mine(100);
    trader.skip(&world);
    pass(&mut Line::to([(); 3].map(|()| Provider::pruned_since(50))), &world, &mut trader, ALL, 2);
    assert!(is_current(&world, &mut trader));
    assert_eq!(trader.balance(&world).coin.unheard_providers, 0);
}

#[test]
fn no_pruned_provider_is_needed_for_the_blocks_that_it_lacks() {
    let (world, mut trader) = missed(false, 600);
    let mut line = Line::to([(); 8].map(|()| Provider::pruned(500))).monitored();
    (line.providers[6], line.providers[7]) = (Provider::honest(), hanging());
    listen(&mut line, &world, &mut trader, 15);
    assert_eq!(is_coin_right(&mut trader, &world), Some(true));
    let is_old = |query: &Query| match query {
        Query::Opening(request) => request.table.range.first() < 500,
        Query::Proofs { height, .. } => *height < 500,
        _ => false,
    };
    assert!(!line.providers[..6].iter().flat_map(|it| &it.asked).any(is_old));
}

#[test]
fn pruned_helpers_answer_for_blocks_below_their_oldest_part() {
    for (blocks, first) in [(1_320, 300), (40, 300)] {
        let (mut world, mut trader, _) = market();
        world.mine(1_640 - blocks);
        trader.skip(&world);
        pass(&mut Line::to([(); 3].map(|()| Provider::honest())), &world, &mut trader, ALL, 5);
        world.pay(&trader.wallet.receive(false).coin_script, 5_000, 0);
        world.mine(blocks);
        trader.skip(&world);
        let uncallable = Provider { is_callable: false, ..Provider::honest() };
        let mut line = Line::to([Provider::pruned(first), Provider::pruned(first), uncallable]);
        pass(&mut line, &world, &mut trader, ALL, 10);
        assert!(is_current(&world, &mut trader));
        assert_eq!((line.whole_blocks(), trader.balance(&world).coin.unheard_providers), (0, 0));
    }
}

#[test]
fn a_false_claim_to_have_pruned_blocks_again_stops_no_signing() {
    let (mut world, mut trader, mut other) = market();
    world.mine(400);
    world.pay(&trader.wallet.receive(false).coin_script, 1_000_000, 0);
    world.mine(10);
    trader.skip(&world);
    let mut line = Line::to([(); 3].map(|()| Provider::pruned(300)));
    pass(&mut line, &world, &mut trader, ALL, 5);
    line.providers[2] = silent_liar();
    line.relayed.clear();
    for _ in 0..20 {
        pass(&mut line, &world, &mut trader, ALL, 10);
        assert_eq!(
            (trader.wallet.signs_from(), trader.wallet.info().rescanning_from),
            (None, None)
        );
    }
    assert!(line.relayed.len() > 3);
    let order = send(&other.wallet.receive(false).coin_address, 5_000).into();
    trader.wallet.place(&world.shown(), 0, &order).unwrap();
}

#[test]
fn a_liar_that_alone_claims_the_older_blocks_holds_no_restore() {
    let (mut world, lost, _) = market();
    world.mine(1_100);
    let mut trader = lost.restored_unsynced(&world, 0);
    let mut line = Line::to([Provider::pruned(900), Provider::pruned(900), silent_liar()]);
    listen(&mut line, &world, &mut trader, 400);
    assert_eq!(trader.wallet.info().rescanning_from, None);
    assert_eq!(trader.balance(&world).coin.total, None);
}

#[test]
fn a_busy_provider_beside_pruned_ones_keeps_its_say_against_a_slow_liar() {
    let (mut world, mut trader) = missed(false, 1);
    let (hidden, script) = (world.height(), trader.wallet.receive(true).coin_script);
    for _ in 0..40 {
        world.pay(&script, 1_000, 0);
        world.mine(1);
    }
    world.mine(1_100);
    trader.skip(&world);
    let liar = Provider::lying(move |height, entries| entries.retain(|_| height != hidden));
    let [a, b, c] = [(); 3].map(|()| Provider::pruned(900));
    let mut line = Line::to([hanging(), Provider { delay: 15 * SECOND, ..liar }, a, b, c]);
    pass(&mut line, &world, &mut trader, &[0, 1, 2, 3, 4], 400);
    assert!(!is_current(&world, &mut trader));
}

#[test]
fn coin_waits_for_a_slow_provider_whose_blocks_most_others_claim_to_have_pruned() {
    let (mut world, lost) = paid_unseen();
    world.mine(1_100);
    let mut trader = lost.restored_unsynced(&world, 0);
    let mut line = Line::to([Provider::pruned(900), Provider::pruned(900), hanging()]).monitored();
    listen(&mut line, &world, &mut trader, 600);
    assert_eq!(is_coin_right(&mut trader, &world), None);
    trader.save();
    trader.restart(&world);
    line.begin_anew();
    listen(&mut line, &world, &mut trader, 60);
    assert_eq!(is_coin_right(&mut trader, &world), None);
    line.providers[2] = Provider::honest();
    listen(&mut line, &world, &mut trader, 70);
    assert_eq!(is_coin_right(&mut trader, &world), Some(true));
}

#[test]
fn new_providers_that_are_pruned_leave_no_gap_in_blocks_that_were_whole() {
    let (world, mut trader) = missed(false, 500);
    pass(&mut Line::to([Provider::honest()]), &world, &mut trader, &[0], 5);
    trader.save();
    trader.restart(&world);
    let mut line = Line::to([Provider::pruned(200), Provider::pruned(200)]);
    line.first_key = 1;
    pass(&mut line, &world, &mut trader, &[0, 1], 5);
    assert!(has_found_all(&world, &mut trader));
    // The one that has left may have lied, so the total is for an older block. A gap would leave none.
    assert!(trader.balance(&world).coin.total.is_some() && !is_current(&world, &mut trader));
    line.providers.fill_with(Provider::honest);
    pass(&mut line, &world, &mut trader, &[0, 1], 20);
    assert!(is_current(&world, &mut trader));
}

#[test]
fn one_liar_cuts_no_total_beside_honest_providers_that_have_pruned_the_block() {
    for pruned in [Provider::pruned, Provider::pruned_since] {
        for has_monitors in [false, true] {
            let (world, mut trader) = missed(false, 100);
            let mut line = Line::to([Provider::hiding(), pruned(50), pruned(50)]);
            line.has_monitors = has_monitors;
            pass(&mut line, &world, &mut trader, ALL, 120);
            trader.save();
            trader.restart(&world);
            line.begin_anew();
            pass(&mut line, &world, &mut trader, ALL, 60);
            assert!(!is_current(&world, &mut trader));
            line.providers[1..].fill_with(Provider::honest);
            pass(&mut line, &world, &mut trader, ALL, 610);
            assert!(is_current(&world, &mut trader));
        }
    }
}
