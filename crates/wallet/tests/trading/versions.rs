//! Higher fees that another copy of the wallet has signed.

use kestrel_wallet::Action;
use kestrel_wallet::api::{Holding, State};

use crate::preview_keys::with_key;
use crate::steps::{deposit, fork, stranger, tend, wait};
use crate::trader::{Trader, market, sell, send};

#[test]
fn an_order_that_another_copy_has_sped_up_is_the_same_item_after_a_restore() {
    let (to, all) = (stranger(1).0, Action::Send { to: stranger(1).0, amount: None });
    for kind in 0..5 {
        let (mut world, mut payer, mut other) = market();
        let (_, offer) = other.list(&mut world, 100, 9_000);
        payer.sync(&mut world);
        let tokens = send(&other.wallet.receive(false).token_address, 5);
        let actions = [send(&to, 9_000), all.clone(), tokens, Action::Take(offer), sell(5, 900)];
        let id = payer.place(&mut world, actions[kind].clone()).id;
        let mut copy = payer.backed_up(&world);
        payer.place(&mut world, Action::Bump(id));
        wait(&mut world, &mut payer, 1);
        let before = copy.wallet.last_event();
        assert_eq!(copy.audit(&mut world), payer.audit(&mut world));
        let facts =
            |it: &Trader| Vec::from_iter(it.items().iter().map(|it| (it.id, it.state, it.txid)));
        assert_eq!(facts(&copy), facts(&payer));
        let events = format!("{:?}", copy.wallet.events(before));
        assert!(!events.contains("Conflicted"), "{events}");
    }
}

#[test]
fn a_merge_or_a_cancellation_that_another_copy_has_sped_up_is_the_same_item_after_a_restore() {
    for kind in 0..5 {
        let (mut world, mut payer, mut other) = market();
        let (_, offer) = other.list(&mut world, 100, 9_000);
        deposit(&mut world, &mut payer, 50_000);
        let action = match kind {
            0 => Action::Merge { asset: Holding::Coin, outputs: Vec::new() },
            1 => send(&stranger(1).0, 9_000),
            2 => send(&other.wallet.receive(false).token_address, 5),
            3 => Action::Take(offer),
            _ => sell(5, 900),
        };
        let id = payer.place(&mut world, action).id;
        if kind > 0 {
            payer.place(&mut world, Action::Cancel(id));
        }
        let mut copy = payer.backed_up(&world);
        payer.place(&mut world, Action::Bump(id));
        wait(&mut world, &mut payer, 1);
        assert_eq!(copy.audit(&mut world), payer.audit(&mut world));
        assert_eq!(copy.facts(), payer.facts());
    }
}

#[test]
fn a_restored_wallets_cancelled_offer_stays_cancelled_if_a_fork_mines_its_other_opening() {
    for first in 0..2 {
        let (mut world, mut seller, _) = market();
        let listed = seller.place(&mut world, sell(250, 9_000));
        let bumped = seller.place(&mut world, Action::Bump(listed.id));
        let openings = [listed, bumped]
            .map(|item| world.transaction(item.offer.unwrap().outpoint.txid).unwrap().clone());
        world.mine_only(vec![openings[first].clone()]);
        let mut copy = seller.restored(&mut world, 0);
        let id = copy.items()[0].id;
        copy.place(&mut world, Action::Cancel(id));
        wait(&mut world, &mut copy, 1);
        fork(&mut world, &mut copy, 2, vec![openings[1 - first].clone()]);
        assert_eq!((copy.items()[0].id, copy.state(id)), (id, State::Cancelling));
        tend(&mut world, &mut copy);
        assert_eq!((copy.state(id), copy.balance(&world).tokens.offered.0), (State::Cancelled, 0));
    }
}

#[test]
fn a_restored_wallets_payment_keeps_its_item_if_a_fork_mines_its_other_version() {
    let (mut world, mut payer, _) = market();
    let first = payer.place(&mut world, send(&stranger(1).0, 9_000));
    let bumped = payer.place(&mut world, Action::Bump(first.id));
    let [first, bumped] = [first, bumped].map(|item| crate::steps::signed(&world, &item));
    world.mine_only(vec![first]);
    let mut copy = payer.restored(&mut world, 0);
    let id = copy.items()[0].id;
    fork(&mut world, &mut copy, 1, vec![bumped]);
    assert_eq!((copy.items()[0].id, copy.state(id)), (id, State::Confirmed));
}

#[test]
fn equal_orders_that_two_copies_place_with_different_keys_are_two_orders() {
    for actions in [
        [send(&stranger(1).0, 9_000), send(&stranger(1).0, 9_000)],
        [sell(250, 9_000), sell(250, 1_000)],
    ] {
        let (mut world, mut loser, _) = market();
        let (mut winner, [first, second]) = (loser.copied(&world), actions);
        let mut place = |trader: &mut Trader, rate, action| {
            let order = crate::replacing::at(f64::from(rate), action);
            let key = crate::orders::preview(trader, &world, order.clone()).unwrap().key.unwrap();
            let key = Some(key.issued([7; 8], [rate; 8]).to_string());
            trader.place(&mut world, kestrel_wallet::Order { key, ..order }).id
        };
        let id = place(&mut loser, 2u8, first);
        place(&mut winner, 20, second);
        wait(&mut world, &mut loser, 1);
        assert_eq!((loser.state(id), loser.items()[0].id), (State::Conflicted, id + 1));
    }
}

#[test]
fn offers_of_one_lot_at_two_prices_are_two_orders_though_neither_has_a_key() {
    for rate in [2.0, 20.0] {
        let (mut world, mut lost, _) = market();
        let mut restored = lost.copied(&world);
        let cheap = lost.place(&mut world, crate::replacing::at(rate, sell(250, 1_000)));
        let dear = restored.order(&mut world, crate::replacing::at(2.0, sell(250, 9_000))).unwrap();
        wait(&mut world, &mut restored, 1);
        assert_eq!(restored.state(dear.id), State::Conflicted);
        let found = restored.items().remove(0).offer.unwrap();
        assert_eq!((found.outpoint, found.text), (cheap.offer.unwrap().outpoint, None));
    }
}

#[test]
fn a_backup_calls_an_order_cancelled_once_another_copys_cancellation_is_mined() {
    for kind in 0..4 {
        let (mut world, mut payer, mut other) = market();
        let (_, offer) = other.list(&mut world, 100, 9_000);
        payer.sync(&mut world);
        let tokens = send(&other.wallet.receive(false).token_address, 5);
        let actions = [send(&stranger(1).0, 9_000), tokens, Action::Take(offer), sell(5, 900)];
        let order = with_key(&world, &mut payer, actions[kind].clone());
        let id = payer.place(&mut world, order).id;
        let mut copy = payer.backed_up(&world);
        let cancel = with_key(&world, &mut payer, Action::Cancel(id));
        payer.place(&mut world, cancel.clone());
        wait(&mut world, &mut payer, 1);
        assert_eq!(copy.audit(&mut world), payer.audit(&mut world));
        assert_eq!((copy.state(id), copy.facts()), (State::Cancelled, payer.facts()));
        assert_eq!(copy.order(&mut world, cancel).unwrap().id, id);
    }
}

#[test]
fn the_preview_of_a_cancellation_counts_the_fee_of_an_opening_that_a_fork_has_removed() {
    let (mut world, mut seller, _) = market();
    deposit(&mut world, &mut seller, 50_000);
    let mut copy = seller.copied(&world);
    seller.list(&mut world, 250, 9_000);
    copy.sync(&mut world);
    fork(&mut world, &mut copy, 1, Vec::new());
    let id = copy.items()[0].id;
    let shown = crate::orders::preview(&mut copy, &world, Action::Cancel(id)).unwrap();
    copy.place(&mut world, Action::Cancel(id));
    wait(&mut world, &mut copy, 1);
    let item = copy.wallet.activity(id).unwrap();
    assert_eq!((item.state, item.fee), (State::Cancelled, shown.total_fee));
    assert!(shown.total_fee > Some(shown.fee));
}
