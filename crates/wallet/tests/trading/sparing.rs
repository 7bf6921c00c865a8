//! What a wallet's transactions may evict from a mempool: its own, but never another copy's order.

use kestrel_messages::Refusal;
use kestrel_wallet::api::{Holding, State};
use kestrel_wallet::{Action, Error, Order};

use crate::preview_keys::with_key;
use crate::replacing::at;
use crate::steps::{assert_all_free, deposit, stranger, wait};
use crate::trader::{COIN, Trader, market, sell, send};
use crate::world::World;

fn rent() -> Action {
    send(&stranger(1).0, 9_000)
}

fn bill() -> Action {
    send(&stranger(2).0, 9_000)
}

fn payments(world: &World) -> [usize; 2] {
    [1, 2].map(|payee| world.payments_to(&stranger(payee).1))
}

/// Places an order that would outbid anything, and that providers must refuse.
#[track_caller]
fn refused(world: &mut World, trader: &mut Trader, order: impl Into<Order>) -> u64 {
    let item = trader.order(world, order).unwrap();
    assert_eq!(item.refusal.map(|it| it.reason), Some(Refusal::taken().reason));
    item.id
}

#[test]
fn no_kind_of_order_replaces_a_payment_that_another_copy_has_made_since_its_preview() {
    for (kind, has_key) in (0..8).flat_map(|kind| [(kind, false), (kind, true)]) {
        let (mut world, mut seller, mut payer) = market();
        let offer = seller.list(&mut world, 100, 9_000).1;
        deposit(&mut world, &mut payer, 2 * COIN);
        let action = match kind {
            0 => bill(),
            1 => send(&seller.wallet.receive(false).token_address, 5),
            2 => sell(5, 900),
            3 => Action::Take(offer),
            4 => Action::Split { asset: Holding::Tokens, output: None, parts: 2 },
            5 => Action::Merge { asset: Holding::Coin, outputs: Vec::new() },
            6 => Action::Send { to: stranger(2).0, amount: None },
            _ => Action::SendMany(vec![kestrel_wallet::api::Payee {
                to: stranger(2).0,
                amount: 9_000.into(),
            }]),
        };
        let order = at(50.0, action);
        let order = if has_key { with_key(&world, &mut payer, order) } else { order };
        payer.copied(&world).place(&mut world, rent());
        let id = refused(&mut world, &mut payer, order);
        wait(&mut world, &mut payer, 1);
        assert_eq!((payments(&world), payer.state(id)), ([1, 0], State::Conflicted), "kind {kind}");
        assert_all_free(&mut world, &mut payer);
    }
}

#[test]
fn a_migration_replaces_no_payment_of_another_copy() {
    let (mut world, mut payer, _) = market();
    for index in (30..world.network.ring_keys + 30).step_by(30) {
        world.pay(&crate::reach::script_at(&payer, 0, index), 50_000, 0);
        wait(&mut world, &mut payer, 1);
    }
    let first = payer.copied(&world).place(&mut world, at(2.0, Action::Migrate)).txid.unwrap();
    refused(&mut world, &mut payer, at(50.0, Action::Migrate));
    assert!(world.base.pending(&first).is_some());
}

#[test]
fn neither_a_bump_nor_a_cancellation_of_a_refused_order_replaces_what_it_was_refused_for() {
    for amend in [Action::Bump, Action::Cancel] {
        let (mut world, mut payer, _) = market();
        payer.copied(&world).place(&mut world, rent());
        let id = refused(&mut world, &mut payer, at(20.0, bill()));
        refused(&mut world, &mut payer, at(90.0, amend(id)));
        payer.restart(&world);
        wait(&mut world, &mut payer, 1);
        assert_eq!(payments(&world), [1, 0]);
        assert_all_free(&mut world, &mut payer);
    }
}

#[test]
fn an_offers_cancellation_replaces_no_payment_of_another_copy() {
    let (mut world, mut seller, _) = market();
    let (id, offer) = seller.list(&mut world, 100, 9_000);
    seller.copied(&world).place(&mut world, rent());
    refused(&mut world, &mut seller, at(50.0, Action::Cancel(id)));
    crate::steps::reconcile(&world, &mut seller);
    wait(&mut world, &mut seller, 0);
    assert!(world.base.utxo(&offer.outpoint, true).is_none(), "it waits for no block");
    wait(&mut world, &mut seller, 1);
    assert_eq!((payments(&world), seller.state(id)), ([1, 0], State::Cancelled));
}

#[test]
fn a_cancellation_whose_coin_another_copy_has_taken_is_signed_anew_from_the_next_coin() {
    for (is_locked, spare_coins) in [(false, 1), (false, 0), (true, 1)] {
        let mut world = World::new();
        let mut seller = Trader::lockable(&mut world, 1);
        let (id, offer) = seller.list(&mut world, 100, 900_000);
        wait(&mut world, &mut seller, 7);
        let mut copy = seller.copied(&world);
        copy.unlock();
        (0..spare_coins).for_each(|_| deposit(&mut world, &mut seller, 2 * COIN));
        copy.place(&mut world, rent());
        refused(&mut world, &mut seller, at(50.0, Action::Cancel(id)));
        seller.wallet.estimated([9; 32], 50_000);
        is_locked.then(|| seller.wallet.lock());
        crate::steps::reconcile(&world, &mut seller);
        seller.flush(&mut world);
        let sent = world.sent.last().unwrap();
        assert_eq!(sent.input[0].previous_output, offer.outpoint);
        assert_eq!(sent.input.len(), if is_locked { 1 } else { 1 + spare_coins });
        wait(&mut world, &mut seller, 1);
        assert_eq!((payments(&world), seller.state(id)), ([1, 0], State::Cancelled));
        assert_all_free(&mut world, &mut seller);
    }
}

#[test]
fn a_refused_order_is_paid_once_whether_its_rival_is_mined_or_dropped() {
    for is_dropped in [false, true] {
        let (mut world, mut payer, _) = market();
        let order = with_key(&world, &mut payer, at(50.0, bill()));
        payer.copied(&world).place(&mut world, rent());
        let id = refused(&mut world, &mut payer, order.clone());
        assert_eq!(payer.order(&mut world, order.clone()).unwrap().id, id);
        if is_dropped {
            world.base.forget_pending();
        }
        wait(&mut world, &mut payer, 8);
        if !is_dropped {
            assert_eq!(
                payer.restored(&mut world, 0).order(&mut world, order),
                Err(Error::KeyExpired)
            );
            payer.place(&mut world, bill());
            world.mine(1);
        }
        assert_eq!(payments(&world), [usize::from(!is_dropped), 1]);
    }
}

#[test]
fn the_next_order_takes_another_coin_than_the_refused_one() {
    let (mut world, mut payer, _) = market();
    deposit(&mut world, &mut payer, 2 * COIN);
    payer.copied(&world).place(&mut world, rent());
    refused(&mut world, &mut payer, send(&stranger(3).0, 9_000));
    payer.place(&mut world, bill());
    world.mine(1);
    assert_eq!(payments(&world), [1, 1]);
}

#[test]
fn a_bump_or_a_cancellation_replaces_a_version_that_only_another_copy_knows() {
    for (amend, paid) in [(Action::Bump as fn(_) -> _, 1), (Action::Cancel, 0)] {
        let (mut world, mut payer, _) = market();
        let id = payer.place(&mut world, at(2.0, rent())).id;
        let theirs = payer.copied(&world).place(&mut world, at(9.0, Action::Bump(id))).txid;
        payer.place(&mut world, at(50.0, amend(id)));
        assert!(world.base.pending(&theirs.unwrap()).is_none());
        world.mine(1);
        assert_eq!(payments(&world)[0], paid);
    }
}

#[test]
fn a_bump_replaces_its_order_at_a_provider_that_never_relayed_that() {
    let (mut world, mut payer, _) = market();
    payer.wallet.place(&world.shown(), 0, &at(2.0, rent())).unwrap();
    payer.save();
    world.send(payer.wallet.poll_send().unwrap().transactions.remove(0)).unwrap();
    let id = payer.items()[0].id;
    payer.place(&mut world, Action::Bump(id));
}
