//! Orders that a lost copy of the wallet signed, and that a fork has dropped since they were found.

use bitcoin::Transaction;
use kestrel_wallet::api::{State, Units};
use kestrel_wallet::{Action, Order};

use crate::orders::preview;
use crate::steps::{assert_all_free, attempt, deposit, fork, stranger, wait};
use crate::trader::{TOKENS, Trader, market, sell, send};
use crate::world::World;

/// Makes an order for the wallet that will be lost, given another trader.
type Ordering = fn(&mut World, &mut Trader) -> Action;

const PAYMENT: Ordering = |_, _| send(&stranger(1).0, 5_000);
const TRANSFER: Ordering = |_, payee| send(&payee.wallet.receive(false).token_address, 40);
const PURCHASE: Ordering = |world, seller| {
    world.pay(&seller.wallet.receive(false).token_script, 546, 100);
    wait(world, seller, 1);
    Action::Take(seller.list(world, 100, 9_000).1)
};

/// Gives a restored wallet or an older backup, the dropped order's item there, and its transaction.
fn dropped(order: Ordering, is_backup: bool) -> (World, Trader, u64, Transaction) {
    let (mut world, mut lost, mut other) = market();
    let backup = is_backup.then(|| lost.backed_up(&world));
    let order = order(&mut world, &mut other);
    lost.sync(&mut world);
    lost.place(&mut world, order);
    let tx = world.sent.last().unwrap().clone();
    world.mine(1);
    let mut found = backup.unwrap_or_else(|| lost.restored(&mut world, 0));
    found.sync(&mut world);
    let id = found.items().iter().map(|it| it.id).max().unwrap();
    fork(&mut world, &mut found, 1, Vec::new());
    (world, found, id, tx)
}

#[test]
fn a_dropped_order_of_a_lost_copy_is_not_sent_and_can_be_cancelled() {
    for order in [PAYMENT, TRANSFER, PURCHASE] {
        for is_backup in [false, true] {
            let (mut world, mut found, id, tx) = dropped(order, is_backup);
            world.base.forget_pending();
            wait(&mut world, &mut found, 2);
            let before = found.wallet.activity(id).unwrap();
            assert_eq!(
                attempt(&mut world, &mut found, Action::Cancel(id)).state,
                State::Cancelling
            );
            assert_eq!(before.state, State::Reorged);
            assert!(before.paused.unwrap().contains("another copy"));

            found.restart(&world);
            wait(&mut world, &mut found, 1);
            let after = found.wallet.activity(id).unwrap();
            assert_eq!((after.state, after.kind), (State::Cancelled, before.kind));
            assert_eq!((after.tokens, after.coin), (before.tokens, before.coin));
            assert!(world.send(tx).is_err());
            assert_all_free(&mut world, &mut found);
        }
    }
}

#[test]
fn its_cancellation_outbids_it_if_it_is_back_in_the_mempool() {
    for order in [PAYMENT, TRANSFER] {
        let (mut world, mut found, id, tx) = dropped(order, false);
        world.send(tx).unwrap();
        attempt(&mut world, &mut found, Action::Cancel(id));
        wait(&mut world, &mut found, 1);
        assert_eq!(found.state(id), State::Cancelled);
    }
}

#[test]
fn nothing_is_built_on_its_cancellation_which_may_still_lose() {
    let (mut world, mut found, id, tx) = dropped(PAYMENT, false);
    attempt(&mut world, &mut found, Action::Cancel(id));
    assert_eq!(found.balance(&world).coin.spendable, Units(0));
    world.mine_only(vec![tx]);
    found.sync(&mut world);
    assert_eq!(found.state(id), State::Confirmed);
    assert_all_free(&mut world, &mut found);
}

#[test]
fn its_cancellation_names_the_lost_copys_later_order_that_it_stops() {
    let (mut world, mut lost, _) = market();
    let paid = [1, 2].map(|payee| lost.place(&mut world, send(&stranger(payee).0, 5_000)).txid);
    world.mine(1);
    let mut found = lost.restored(&mut world, 0);
    let ids = paid.map(|txid| found.items().iter().find(|it| it.txid == txid).unwrap().id);
    fork(&mut world, &mut found, 1, Vec::new());
    let agreed = preview(&mut found, &world, Action::Cancel(ids[0])).unwrap().agreed;
    assert_eq!(agreed.stops, [ids[1]]);
    attempt(&mut world, &mut found, Action::Cancel(ids[0]));
    wait(&mut world, &mut found, 1);
    assert_eq!(ids.map(|id| found.state(id)), [State::Cancelled; 2]);
}

#[test]
fn a_lost_copys_opening_that_providers_turn_out_to_lack_is_replaced() {
    let (mut world, mut found, id, tx) = dropped(|_, _| sell(100, 9_000), true);
    world.base.forget_pending();
    deposit(&mut world, &mut found, 50_000);
    for state in [State::Cancelling, State::Cancelled] {
        attempt(&mut world, &mut found, Action::Cancel(id));
        wait(&mut world, &mut found, 1);
        assert_eq!(found.state(id), state);
    }
    assert!(world.send(tx).is_err());
    assert_all_free(&mut world, &mut found);
}

#[test]
fn a_lost_copys_opening_is_replaced_at_once_if_it_spent_the_only_coin_or_was_never_replayed() {
    for is_backup in [false, true] {
        let (mut world, mut found, id, tx) = dropped(|_, _| sell(100, 9_000), is_backup);
        world.base.forget_pending();
        if !is_backup {
            deposit(&mut world, &mut found, 50_000);
        }
        attempt(&mut world, &mut found, Action::Cancel(id));
        wait(&mut world, &mut found, 1);
        assert_eq!(found.state(id), State::Cancelled);
        assert!(world.send(tx).is_err());
        assert_all_free(&mut world, &mut found);
    }
}

#[test]
fn a_second_cancellation_at_a_higher_rate_outbids_a_purchase_whose_fee_is_unknown() {
    let (mut world, mut found, id, tx) = dropped(PURCHASE, false);
    world.send(tx).unwrap();
    attempt(&mut world, &mut found, Action::Cancel(id));
    assert!(found.wallet.activity(id).unwrap().refusal.is_some());
    attempt(&mut world, &mut found, Order { fee_rate: Some(50.0), ..Action::Cancel(id).into() });
    wait(&mut world, &mut found, 1);
    assert_eq!(found.state(id), State::Cancelled);
}

#[test]
fn the_second_of_two_chained_transfers_can_be_cancelled_alone() {
    let (mut world, mut lost, mut payee) = market();
    let [first, second] = [(); 2].map(|()| {
        let transfer = TRANSFER(&mut world, &mut payee);
        lost.place(&mut world, transfer);
        world.sent.last().unwrap().clone()
    });
    world.mine(1);
    let mut found = lost.restored(&mut world, 0);
    let id = found.items().iter().map(|it| it.id).max().unwrap();
    fork(&mut world, &mut found, 1, Vec::new());
    world.base.forget_pending();
    world.send(first).unwrap();
    attempt(&mut world, &mut found, Action::Cancel(id));
    wait(&mut world, &mut found, 1);
    assert_eq!(found.state(id), State::Cancelled);
    assert!(world.send(second).is_err());
    assert_eq!(found.balance(&world).tokens.total, (TOKENS - 40).into());
}
