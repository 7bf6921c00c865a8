//! A history and its events tell only what a fork has changed, even if the wallet did not read its blocks.

use bitcoin::Transaction;
use kestrel_wallet::api::{Activity, Change, History, Kind, State, Units};
use kestrel_wallet::{Action, Ledger};

use super::{SECOND, failing, is_current, missed, pass, slow};
use crate::providers::{Line, Provider};
use crate::trader::{HONEST, LIAR, Trader, market, send};
use crate::truth::Truth;
use crate::world::World;

#[test]
fn a_history_stays_at_its_last_right_block_until_the_search_has_the_sale_that_the_node_skipped() {
    for reorganised in [0, 1, 3] {
        let (mut world, mut seller, mut buyer) = market();
        let (id, offer) = seller.list(&mut world, 400, 50_000);
        world.mine(4);
        seller.sync(&mut world);
        buyer.sync(&mut world);
        let before = seller.wallet.history(None, 99, false).block.unwrap();
        world.reorganise(reorganised, Vec::new());
        buyer.place(&mut world, Action::Take(offer));
        world.mine(7);
        seller.skip(&world);
        // The replay of a later block must not show in a history of an earlier one.
        world.pay(&seller.wallet.receive(false).token_script, 546, 5);
        world.mine(1);
        seller.observe(&world, &world.shown());
        seller.wallet.follow(&world.shown());
        let is_held = |seller: &Trader| {
            let history = seller.wallet.history(None, 99, false);
            let block = world.shown_at(before.height - reorganised).block();
            assert_eq!((history.block, history.items.len()), (Some(block), 3));
            assert_eq!(seller.state(id), State::Signed);
            seller.audit_events();
        };
        is_held(&seller);
        seller.save();
        seller.restart(&world);
        is_held(&seller);
        let mut line = Line::to([Provider::hiding(), failing(), failing()]);
        pass(&mut line, &world, &mut seller, &[0, 1, 2], 30);
        is_held(&seller);

        // One honest answer is enough, though another provider stalls.
        let mut line = Line::to([Provider::hiding(), Provider::honest(), failing()]);
        pass(&mut line, &world, &mut seller, &[0, 1, 2], 10);
        let history = seller.wallet.history(None, 99, false);
        assert_eq!((history.block, seller.state(id)), (Some(world.shown().block()), State::Final));
        assert_eq!((history.items.len(), history.items[0].kind), (4, Kind::Receive));
        seller.audit(&mut world);
    }
}

#[test]
fn a_plain_payment_that_the_new_chain_also_holds_has_no_event() {
    let (mut world, mut trader, mut payer) = market();
    let paid = payer.place(&mut world, send(&trader.wallet.receive(false).coin_address, 5_000));
    world.mine(1);
    trader.sync(&mut world);
    let (id, before) = (trader.items()[0].id, trader.wallet.last_event());
    world.reorganise(1, vec![world.transaction(paid.txid.unwrap()).unwrap().clone()]);
    trader.audit(&mut world);
    let mut events = trader.wallet.events(before).unwrap().into_iter();
    let event =
        events.find(|it| matches!(it.change, Change::Activity { id: its, .. } if its == id));
    assert_eq!(event, None);
}

#[test]
fn a_fork_while_the_node_was_off_has_no_event_for_what_the_new_chain_holds() {
    let (mut world, mut trader, mut payer) = market();
    let paid = payer.place(&mut world, send(&trader.wallet.receive(false).coin_address, 5_000));
    world.mine(2);
    trader.sync(&mut world);
    let before = trader.wallet.last_event();
    world.reorganise(2, vec![world.transaction(paid.txid.unwrap()).unwrap().clone()]);
    trader.restart(&world);
    trader.audit(&mut world);
    assert_eq!(told(&trader, before), []);
}

#[test]
fn a_payment_that_the_new_chain_holds_far_above_the_old_tip_is_not_announced_as_removed() {
    let (mut world, mut trader, mut payer) = market();
    let paid = payer.place(&mut world, send(&trader.wallet.receive(false).coin_address, 5_000));
    world.mine(2);
    trader.sync(&mut world);
    let (id, before) = (trader.items()[0].id, trader.wallet.last_event());
    world.reorganise(2, Vec::new());
    (0..20).for_each(|_| world.mine_only(Vec::new()));
    world.mine_only(vec![world.transaction(paid.txid.unwrap()).unwrap().clone()]);
    world.mine(10);
    trader.audit(&mut world);
    let told = Vec::from_iter(told(&trader, before).into_iter().filter(|(its, _)| *its == id));
    // Its first event comes before the search can tell its kind.
    assert_eq!(told, [(id, State::Final); 2]);
}

/// The states that the events after this one have announced.
fn told(trader: &Trader, after: u64) -> Vec<(u64, State)> {
    let changes = trader.wallet.events(after).unwrap().into_iter().map(|event| event.change);
    let states = changes.filter_map(|change| match change {
        Change::Activity { id, state, .. } => Some((id, state)),
        Change::Reorganisation { .. } => None,
    });
    states.collect()
}

#[test]
fn a_payment_that_the_new_chain_holds_has_no_event_though_the_wallet_saw_none_of_its_blocks() {
    let (mut world, mut trader, mut payer) = market();
    let paid = payer.place(&mut world, send(&trader.wallet.receive(false).coin_address, 5_000));
    world.mine(20);
    trader.sync(&mut world);
    let (id, before) = (trader.items()[0].id, trader.wallet.last_event());
    world.reorganise(20, vec![world.transaction(paid.txid.unwrap()).unwrap().clone()]);
    trader.skip(&world);
    trader.observe(&world, &world.shown());
    trader.sync(&mut world);
    assert_eq!(trader.state(id), State::Final);
    let mut events = trader.wallet.events(before).unwrap().into_iter();
    let event =
        events.find(|it| matches!(it.change, Change::Activity { id: its, .. } if its == id));
    assert_eq!(event, None);
}

/// A history's items as they read after a fork, which leaves no replaced block certified.
fn once_forked(history: &History, world: &World) -> Vec<Activity> {
    let is_kept = |block| world.shown().contains(block) == Some(true);
    let item = |it: &Activity| Activity { certified: it.block.is_some_and(is_kept), ..it.clone() };
    history.items.iter().map(item).collect()
}

/// A wallet with three final deposits and a payment, and those transactions but the deposit of 7,000.
fn before_a_fork() -> (World, Trader, Vec<Transaction>) {
    let (mut world, mut trader, mut payer) = market();
    let to = trader.wallet.receive(false);
    let orders = [(&to.token_address, 70), (&to.coin_address, 5_000), (&to.coin_address, 7_000)];
    let paid = orders.map(|(to, amount)| payer.place(&mut world, send(to, amount)).txid.unwrap());
    let own = trader.place(&mut world, send(&payer.wallet.receive(false).coin_address, 9_000));
    world.mine(20);
    trader.sync(&mut world);
    let kept = [paid[0], paid[1], own.txid.unwrap()];
    let kept = kept.map(|txid| world.transaction(txid).unwrap().clone()).to_vec();
    (world, trader, kept)
}

/// The same wallet once its node has skipped a fork that keeps those, and its history before that.
fn after_an_unread_fork() -> (World, Trader, History) {
    let (mut world, mut trader, kept) = before_a_fork();
    let before = trader.wallet.history(None, 99, false);
    world.reorganise(20, kept);
    trader.skip(&world);
    trader.wallet.follow(&world.shown());
    (world, trader, before)
}

#[test]
fn a_history_stays_on_the_old_chain_until_the_search_has_told_what_an_unread_fork_removed() {
    let (world, mut trader, before) = after_an_unread_fork();
    for _ in 0..2 {
        let held = trader.wallet.history(None, 99, false);
        assert_eq!(
            (held.block, &held.items[..4]),
            (before.block, &once_forked(&before, &world)[..4])
        );
        assert!(held.incomplete.is_some() && trader.wallet.csv().is_err());
        trader.save();
        trader.restart(&world);
    }
    let mut line = Line::to([Provider::hiding(), Provider::honest(), failing()]);
    pass(&mut line, &world, &mut trader, &[0, 1, 2], 10);
    let removed = before.items.iter().find(|it| it.coin == Some(Units(7_000))).unwrap();
    assert_eq!(told(&trader, before.event), [(removed.id, State::Reorged)]);
    assert_eq!(trader.wallet.history(None, 1, false).block, Some(world.shown().block()));
    trader.audit_events();
}

#[test]
fn a_history_on_the_old_chain_names_the_opening_that_this_chain_has() {
    for is_sold in [true, false] {
        let (mut world, mut seller, mut buyer) = market();
        let listed = seller.place(&mut world, crate::trader::sell(250, 9_000));
        let bumped = seller.place(&mut world, Action::Bump(listed.id));
        let [first, second] = [&listed, &bumped]
            .map(|it| world.transaction(it.offer.as_ref().unwrap().outpoint.txid).unwrap().clone());
        world.mine_only(vec![first]);
        buyer.sync(&mut world);
        is_sold.then(|| buyer.place(&mut world, Action::Take(crate::trader::offer_of(&listed))));
        world.mine(19);
        seller.sync(&mut world);
        let before = seller.wallet.history(None, 1, false);
        world.reorganise(20, vec![second]);
        // The node replays the block with the other opening, and skips the rest.
        let opening = world.shown_at(before.block.unwrap().height - 19);
        seller.observe(&world, &opening);
        seller.skip(&world);
        seller.wallet.follow(&world.shown());
        let held = seller.wallet.history(None, 1, false);
        assert_eq!((held.block, held.items), (before.block, once_forked(&before, &world)));
    }
}

#[test]
fn slow_providers_do_not_put_off_the_news_that_an_unread_fork_has_removed_a_deposit() {
    let (world, mut trader, before) = after_an_unread_fork();
    let slow = || Provider { delay: 19 * SECOND, ..Provider::hiding() };
    let mut line = Line::to([slow(), Provider::honest(), slow()]);
    pass(&mut line, &world, &mut trader, &[0, 1, 2], 10);
    let removed = before.items.iter().find(|it| it.coin == Some(Units(7_000))).unwrap();
    assert!(told(&trader, before.event).contains(&(removed.id, State::Reorged)));
    trader.audit_events();
}

#[test]
fn an_event_of_a_history_that_is_held_names_the_block_at_which_its_state_is_true() {
    let (mut world, mut trader) = missed(false, 1);
    trader.wallet.follow(&world.shown());
    let (held_at, before) = (world.shown().block(), trader.wallet.last_event());
    world.pay(&trader.wallet.receive(false).token_script, 546, 5);
    world.mine(30);
    trader.skip(&world);
    trader.wallet.follow(&world.shown());
    trader.search_to(&world, HONEST, true, held_at.height);
    let events = trader.wallet.events(before).unwrap();
    let Change::Activity { state, block, .. } = events[0].change else { panic!("{events:?}") };
    assert_eq!((state, block), (State::Confirmed, Some(held_at)));
}

/// Checks that the deposit of 7,000 has been announced as removed, and nothing else at all.
#[track_caller]
fn assert_only_the_removal_is_told(trader: &Trader, before: &History) {
    let removed = before.items.iter().find(|it| it.coin == Some(Units(7_000))).unwrap();
    assert_eq!(told(trader, before.event), [(removed.id, State::Reorged)]);
    trader.audit_events();
}

#[test]
fn slow_providers_cause_no_event_for_what_an_unread_fork_has_kept_beside_what_it_removed() {
    let (world, mut trader, before) = after_an_unread_fork();
    let slow = slow();
    let mut line = Line::to([Provider::honest(), slow]);
    for seconds in [10, 80] {
        pass(&mut line, &world, &mut trader, &[0, 1], seconds);
        assert_only_the_removal_is_told(&trader, &before);
        Truth::of(&world, &trader).check_searched(&world, &mut trader);
    }
}

#[test]
fn a_quick_liar_that_the_ledger_belies_takes_no_history_off_the_old_chain() {
    let (world, mut trader, before) = after_an_unread_fork();
    let slow = slow();
    pass(&mut Line::to([Provider::hiding(), slow]), &world, &mut trader, &[0, 1], 120);
    assert_only_the_removal_is_told(&trader, &before);
}

#[test]
fn a_rescan_or_a_restored_backup_has_no_event_for_what_an_unread_fork_has_kept() {
    for case in ["rescan before", "rescan after", "backup"] {
        let (mut world, mut trader, kept) = before_a_fork();
        let before = trader.wallet.history(None, 99, false);
        match case {
            "rescan before" => trader.wallet.rescan(0),
            "backup" => trader = trader.backed_up(&world),
            _ => {}
        }
        world.reorganise(20, kept);
        trader.skip(&world);
        trader.wallet.follow(&world.shown());
        if case == "rescan after" {
            trader.wallet.rescan(0);
        }
        trader.save();
        trader.restart(&world);
        let slow = slow();
        pass(&mut Line::to([Provider::honest(), slow]), &world, &mut trader, &[0, 1], 120);
        assert_only_the_removal_is_told(&trader, &before);
        assert!(is_current(&world, &mut trader), "{case}");
    }
}

#[test]
fn a_second_fork_leaves_a_history_on_the_old_chain_as_it_is() {
    let (mut world, mut trader, before) = after_an_unread_fork();
    let removed = before.items.iter().find(|it| it.coin == Some(Units(7_000))).unwrap();
    for depth in [0, 1] {
        world.reorganise(depth, vec![world.transaction(removed.txid.unwrap()).unwrap().clone()]);
        trader.observe(&world, &world.shown());
        trader.wallet.follow(&world.shown());
        let held = trader.wallet.history(None, 99, false);
        assert_eq!(
            (held.block, &held.items[..4]),
            (before.block, &once_forked(&before, &world)[..4])
        );
    }
    trader.audit(&mut world);
    assert_eq!(told(&trader, before.event), [(removed.id, State::Confirmed)]);
}

#[test]
fn an_offer_that_is_found_in_a_held_history_is_not_sold_there_by_a_later_block() {
    let (mut world, mut seller, mut buyer) = market();
    let mut copy = seller.copied(&world);
    let (_, offer) = seller.list(&mut world, 400, 50_000);
    let opened = world.height();
    copy.skip(&world);
    copy.wallet.follow(&world.shown());
    // A rescan ends that hold, and the next one begins above the opening, which is still not found.
    copy.wallet.rescan(opened);
    copy.search(&world, LIAR, false);
    copy.wallet.conclude(&[HONEST, LIAR], &[], &[LIAR], u32::MAX);
    world.mine(1);
    copy.skip(&world);
    copy.wallet.follow(&world.shown());
    buyer.sync(&mut world);
    buyer.place(&mut world, Action::Take(offer));
    world.mine(1);
    copy.observe(&world, &world.shown());
    copy.wallet.follow(&world.shown());
    copy.search_to(&world, HONEST, true, opened);
    assert_eq!(copy.wallet.history(None, 1, false).block.unwrap().height, opened);
    assert_eq!((copy.items()[0].kind, copy.items()[0].state), (Kind::Sell, State::Signed));
    copy.audit_events();
    copy.audit(&mut world);
    assert_eq!(copy.items()[0].state, State::Confirmed);
}

#[test]
fn slow_providers_cause_no_event_after_an_unread_fork_that_has_removed_nothing() {
    let (mut world, mut trader, mut payer) = market();
    let paid = payer.place(&mut world, send(&trader.wallet.receive(false).coin_address, 5_000));
    world.mine(20);
    trader.sync(&mut world);
    let before = trader.wallet.last_event();
    world.reorganise(20, vec![world.transaction(paid.txid.unwrap()).unwrap().clone()]);
    trader.skip(&world);
    let slow = slow();
    pass(&mut Line::to([Provider::honest(), slow]), &world, &mut trader, &[0, 1], 90);
    assert_eq!(trader.wallet.history(None, 1, false).block, Some(world.shown().block()));
    assert_eq!(told(&trader, before), []);
}

#[test]
fn an_offer_that_the_ledger_lacks_is_not_open_in_a_history_that_is_held_at_the_tip() {
    let (mut world, mut seller, mut buyer) = market();
    let (_, offer) = seller.list(&mut world, 400, 50_000);
    let opened = world.height();
    buyer.sync(&mut world);
    buyer.place(&mut world, Action::Take(offer));
    world.mine(1);
    let mut copy = seller.restored_unsynced(&world, 0);
    copy.wallet.follow(&world.shown());
    copy.search(&world, LIAR, false);
    copy.wallet.conclude(&[HONEST, LIAR], &[], &[LIAR], u32::MAX);
    copy.save();
    copy.restart(&world);
    copy.wallet.follow(&world.shown());
    copy.search_to(&world, HONEST, true, opened);
    let history = copy.wallet.history(None, 1, false);
    let is_open = history.items[0].offer.as_ref().unwrap().open;
    assert_eq!((history.block, is_open), (Some(world.shown().block()), false));
}

#[test]
fn a_cancellation_that_an_unread_fork_has_kept_has_no_event() {
    for is_kept in [true, false] {
        let (mut world, mut trader, mut payer) = market();
        payer.place(&mut world, send(&trader.wallet.receive(false).coin_address, 7_000));
        let to = payer.wallet.receive(false).coin_address;
        let id = trader.place(&mut world, send(&to, 9_000)).id;
        let cancellation = trader.place(&mut world, Action::Cancel(id)).txid.unwrap();
        world.mine(20);
        trader.sync(&mut world);
        let before = trader.wallet.history(None, 99, false);
        let kept = world.transaction(cancellation).cloned().filter(|_| is_kept);
        world.reorganise(20, Vec::from_iter(kept));
        trader.skip(&world);
        trader.wallet.follow(&world.shown());
        trader.wallet.submitted(cancellation, Some("bad-txns-inputs-missingorspent"));
        assert_eq!(
            trader.wallet.history(None, 99, false).items[..2],
            once_forked(&before, &world)[..2]
        );
        pass(&mut Line::to([Provider::honest()]), &world, &mut trader, &[0], 10);
        let told = Vec::from_iter(told(&trader, before.event).into_iter().filter(|it| it.0 == id));
        assert_eq!(told, Vec::from_iter((!is_kept).then_some((id, State::Cancelling))));
        trader.audit_events();
    }
}

#[test]
fn a_rival_that_an_unread_fork_has_kept_causes_no_event() {
    let (mut world, mut trader, mut payer) = market();
    let (mut copy, to) = (trader.copied(&world), payer.wallet.receive(false).coin_address);
    let rival = copy.place(&mut world, send(&to, 8_000)).txid.unwrap();
    let id = trader.order(&mut world, send(&to, 9_000)).unwrap().id;
    world.reorganise(0, vec![world.transaction(rival).unwrap().clone()]);
    world.mine(20);
    trader.sync(&mut world);
    assert_eq!(trader.state(id), State::Conflicted);
    let before = trader.wallet.last_event();
    world.reorganise(21, vec![world.transaction(rival).unwrap().clone()]);
    trader.skip(&world);
    pass(&mut Line::to([Provider::honest()]), &world, &mut trader, &[0], 10);
    assert_eq!(told(&trader, before), []);
}

/// Has the history fall to the fork, as it does once most providers have hidden a token transaction.
fn fall_to_the_fork(world: &World, trader: &mut Trader, fork: u32) {
    let mut line = Line::to([failing(), Provider::hiding(), Provider::hiding()]);
    pass(&mut line, world, trader, &[0, 1, 2], 30);
    assert_eq!(trader.wallet.history(None, 1, false).block.unwrap().height, fork);
}

#[test]
fn a_history_at_a_fork_calls_no_offer_open_that_is_sold_or_yet_to_be_opened() {
    for is_sold in [true, false] {
        let (mut world, mut seller, mut buyer) = market();
        world.mine(20);
        let (id, offer) = seller.list(&mut world, 400, 50_000);
        let (mut fork, mut last) = (world.height() - 1, offer.outpoint.txid);
        if is_sold {
            buyer.sync(&mut world);
            (fork, last) = (fork + 1, buyer.place(&mut world, Action::Take(offer)).txid.unwrap());
        }
        world.mine(fork + 16 - world.height());
        seller.sync(&mut world);
        world.reorganise(16, vec![world.transaction(last).unwrap().clone()]);
        seller.skip(&world);
        fall_to_the_fork(&world, &mut seller, fork);
        seller.save();
        for copy in [&seller, &seller.backed_up(&world)] {
            assert!(!copy.wallet.activity(id).unwrap().offer.unwrap().open, "{is_sold}");
        }
        seller.audit(&mut world);
        assert_eq!(seller.wallet.activity(id).unwrap().offer.unwrap().open, !is_sold);
    }
}

#[test]
fn a_history_at_a_fork_gives_no_item_the_outcome_of_either_chain() {
    let (mut world, mut trader, mut other) = market();
    let to = other.wallet.receive(false);
    world.pay(&trader.wallet.receive(false).coin_script, 5_000, 0);
    world.mine(20);
    trader.sync(&mut world);
    let (fork, mut copy) = (world.height(), trader.copied(&world));
    // The old chain mines the payment and a rival of the transfer, and the new one does the opposite.
    let transfer = trader.place(&mut world, send(&to.token_address, 70));
    let rival = copy.order(&mut world, send(&to.token_address, 80)).unwrap();
    let paid = trader.place(&mut world, send(&to.coin_address, 9_000));
    let cancellation = trader.place(&mut world, Action::Cancel(paid.id));
    let mined = |world: &World, items: [&Activity; 2]| {
        let sent = |txid| world.offered.iter().find(|it| Some(it.compute_txid()) == txid);
        items.map(|it| sent(it.txid).unwrap().clone()).to_vec()
    };
    world.mine_only(mined(&world, [&rival, &paid]));
    world.base.forget_pending();
    world.mine(15);
    trader.sync(&mut world);
    assert_eq!(
        [transfer.id, paid.id].map(|id| trader.state(id)),
        [State::Conflicted, State::Final]
    );
    world.reorganise(16, mined(&world, [&transfer, &cancellation]));
    world.pay(&trader.wallet.receive(false).token_script, 546, 5);
    world.mine(1);
    trader.skip(&world);
    trader.wallet.follow(&world.shown());
    trader.search_to(&world, HONEST, true, fork + 1);
    fall_to_the_fork(&world, &mut trader, fork);
    for before in [transfer, paid] {
        let item = trader.wallet.activity(before.id).unwrap();
        assert_eq!((item.state, item.txid), (State::Reorged, before.txid));
    }
}
