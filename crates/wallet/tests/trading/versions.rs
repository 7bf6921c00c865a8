//! Which transactions are versions of an order: those that a copy of the wallet has signed for it.

use bitcoin::{Sequence, Transaction};
use kestrel_wallet::api::{Holding, State};
use kestrel_wallet::{Action, Order};

use crate::cheat::{Cheat, build, payload};
use crate::preview_keys::with_key;
use crate::replacing::at;
use crate::steps::{deposit, fork, signed, stranger, tend, wait};
use crate::trader::{Trader, market, sell, send};
use crate::world::World;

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
            trader.overbid(&mut world, kestrel_wallet::Order { key, ..order }).id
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

#[test]
fn a_sellers_copy_of_a_purchase_is_no_version_of_it() {
    let (mut world, mut buyer, mut seller) = market();
    let (_, offer) = seller.list(&mut world, 100, 9_000);
    buyer.sync(&mut world);
    let item = buyer.place(&mut world, Action::Take(offer.clone()));
    let cheat = Cheat::new(&seller);
    let (coin, mut outputs) = (cheat.coin(&world), signed(&world, &item).output);
    outputs.truncate(2);
    outputs.push(payload(&[(1, 100)], 0));
    let copy = cheat.sign(&world, build(&[offer.outpoint, coin], outputs));
    world.note_sent(copy.clone());
    world.mine_only(vec![copy]);
    buyer.audit(&mut world);
    assert_eq!(buyer.state(item.id), State::Conflicted);
}

#[test]
fn equal_payments_of_two_copies_are_two_orders_whichever_has_a_key() {
    for (keys, rate) in [([true, false], 20.0), ([false, true], 20.0), ([false; 2], 2.0)] {
        let (mut world, first, _) = market();
        let mut copies = [first.copied(&world), first];
        let ids = [0, 1].map(|nth| {
            let mut order = at([2.0, rate][nth], send(&stranger(1).0, 9_000));
            if keys[nth] {
                order = with_key(&world, &mut copies[nth], order);
            }
            copies[nth].order(&mut world, order).unwrap().id
        });
        world.mine(1);
        copies.iter_mut().for_each(|copy| copy.sync(&mut world));
        let paid = copies.iter().zip(ids).filter(|(copy, id)| copy.state(*id) == State::Confirmed);
        assert_eq!((paid.count(), world.payments_to(&stranger(1).1)), (1, 1), "{keys:?}");
    }
}

#[test]
fn two_orders_that_disk_images_place_under_one_bare_key_are_two_orders() {
    for actions in [
        [send(&stranger(1).0, 9_000), send(&stranger(2).0, 9_000)],
        [send(&stranger(1).0, 9_000), send(&stranger(1).0, 900)],
    ] {
        let (mut world, mut loser, _) = market();
        let (mut winner, [first, second]) = (loser.copied(&world), actions);
        let keyed = |order| Order { key: Some("rent".into()), ..order };
        let id = loser.place(&mut world, keyed(at(2.0, first))).id;
        winner.place(&mut world, keyed(at(20.0, second)));
        wait(&mut world, &mut loser, 1);
        assert_eq!(loser.state(id), State::Conflicted);
    }
}

#[test]
fn offers_at_two_prices_under_one_bare_key_have_two_lots() {
    let (mut world, seller, _) = market();
    let lots = [1_000, 9_000].map(|price| {
        let order = Order { key: Some("lot".into()), ..sell(250, price).into() };
        seller.copied(&world).order(&mut world, order).unwrap().offer.unwrap().outpoint
    });
    assert_ne!(lots[0], lots[1]);
}

#[test]
fn a_restored_wallets_sweep_keeps_its_item_if_a_fork_mines_its_other_version() {
    let (mut world, mut payer, _) = market();
    let first = payer.place(&mut world, Action::Send { to: stranger(1).0, amount: None });
    let bumped = payer.place(&mut world, Action::Bump(first.id));
    let [first, bumped] = [first, bumped].map(|item| signed(&world, &item));
    world.mine_only(vec![first]);
    let mut copy = payer.restored(&mut world, 0);
    let id = copy.items()[0].id;
    fork(&mut world, &mut copy, 1, vec![bumped]);
    assert_eq!((copy.items()[0].id, copy.state(id)), (id, State::Confirmed));
}

#[test]
fn a_key_that_has_lost_either_end_or_both_is_refused_by_a_wallet_that_never_saw_it() {
    let (mut world, mut payer, mut other) = market();
    let order = with_key(&world, &mut payer, send(&stranger(1).0, 9_000));
    let key = order.key.clone().unwrap();
    let ends = (7..key.len()).flat_map(|kept| [&key[..kept], &key[key.len() - kept..]]);
    for piece in ends.chain((26..=key.len()).map(|end| &key[end - 26..end])) {
        let refusal = other.order(&mut world, Order { key: Some(piece.into()), ..order.clone() });
        assert_eq!(refusal.err().map(|it| it.code()), Some("bad_request"), "{piece}");
    }
}

#[test]
fn a_clients_own_key_is_taken_whatever_its_letters() {
    let (mut world, mut payer, _) = market();
    let (long, number) = ("qpzry9x8gf2tvdw0s3jn54khce6mua7l".repeat(3), "2345".repeat(7));
    for key in [format!("{long}-2"), long, format!("{number}2"), number] {
        payer.place(&mut world, Order { key: Some(key), ..send(&stranger(1).0, 9_000).into() });
    }
}

/// As a payment with no key of release 0.5.0, or one that other software has signed.
fn untagged(world: &World, payer: &Trader, mut tx: Transaction) -> Transaction {
    tx.input.iter_mut().for_each(|input| input.sequence = Sequence::ENABLE_RBF_NO_LOCKTIME);
    Cheat::new(payer).sign(world, tx)
}

/// What a payment's item says once `rival` is mined in its place: its state, and whether its payee is paid.
fn after_rival(
    world: &mut World,
    payer: &mut Trader,
    id: u64,
    rival: Transaction,
) -> (State, bool) {
    let txid = rival.compute_txid();
    world.note_sent(rival.clone());
    world.mine_only(vec![rival]);
    payer.audit(world);
    let item = payer.wallet.activity(id).unwrap();
    assert!(item.payee_paid_by.is_none_or(|by| by == txid));
    assert_eq!((payer.items()[0].txid, payer.items()[0].state), (Some(txid), State::Confirmed));
    (item.state, item.payee_paid_by.is_some())
}

#[test]
fn an_equal_payment_with_no_tag_is_another_item_that_has_paid_the_payee_whatever_its_fee() {
    for (rate, amount, has_tag) in [
        (1.0, 9_000, false),
        (2.0, 9_000, false),
        (9.0, 9_000, false),
        (9.0, 8_000, false),
        (9.0, 9_000, true),
    ] {
        let (mut world, mut payer, _) = market();
        let theirs = payer.copied(&world).place(&mut world, at(rate, send(&stranger(1).0, amount)));
        let theirs = signed(&world, &theirs);
        let theirs = if has_tag { theirs } else { untagged(&world, &payer, theirs) };
        world.base.forget_pending();
        let id = payer.place(&mut world, at(2.0, send(&stranger(1).0, 9_000))).id;
        let is_paid = amount == 9_000 && !has_tag;
        assert_eq!(after_rival(&mut world, &mut payer, id, theirs), (State::Conflicted, is_paid));
    }
}

#[test]
fn a_bump_by_other_software_has_paid_the_payee_however_it_orders_its_outputs() {
    for (step, lock_time, is_shuffled) in [(15, 1, false), (154, 0, false), (500, 1, true)] {
        let (mut world, mut payer, _) = market();
        let item = payer.place(&mut world, at(2.0, send(&stranger(1).0, 9_000)));
        let mut bump = signed(&world, &item);
        bump.output[1].value -= bitcoin::Amount::from_sat(step);
        bump.lock_time = bitcoin::absolute::LockTime::from_consensus(lock_time);
        is_shuffled.then(|| bump.output.reverse());
        let bump = untagged(&world, &payer, bump);
        assert_eq!(after_rival(&mut world, &mut payer, item.id, bump), (State::Conflicted, true));
    }
}
