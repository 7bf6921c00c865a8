//! The keys that previews give out, across copies of a wallet that ask no provider about each other.

use std::sync::atomic::{AtomicU64, Ordering};

use bitcoin::{OutPoint, Transaction};
use kestrel_wallet::api::{Holding, Payee, Quote, State, Units};
use kestrel_wallet::{
    Action, Error, Intent, Order, PreviewKey, Proposal, Quoting, RunId, Side, Ties,
};

use crate::cheat::{Cheat, build};
use crate::orders::preview;
use crate::replacing::at;
use crate::steps::{assert_all_free, attempt, deposit, fork, quoted, signed, stranger, wait};
use crate::trader::{COIN, TOKENS, Trader, market, quoting, sell, send};
use crate::world::World;

pub const RUN: RunId = [7; 8];

/// Previews an order, and gives it with the key that a node would have added.
pub fn with_key(world: &World, trader: &mut Trader, order: impl Into<Order>) -> Order {
    static PREVIEWS: AtomicU64 = AtomicU64::new(0);
    let (order, nonce) = (order.into(), PREVIEWS.fetch_add(1, Ordering::Relaxed).to_le_bytes());
    let key = preview(trader, world, order.clone()).unwrap().key.unwrap();
    Order { key: Some(key.issued(RUN, nonce).to_string()), ..order }
}

fn rent() -> Action {
    send(&stranger(1).0, 9_000)
}

fn rents_paid(world: &World) -> usize {
    world.payments_to(&stranger(1).1)
}

/// A disk image, a restored backup and the restored words.
const COPIES: [fn(&Trader, &mut World) -> Trader; 3] = [
    |trader, world| trader.copied(world),
    |trader, world| trader.backed_up(world),
    |trader, world| trader.restored(world, 0),
];

/// Mines a deposit that the next payment prefers to the wallet's first coin, and nothing else.
fn small_deposit(world: &mut World, trader: &mut Trader) -> Transaction {
    let paid = world.pay(&trader.wallet.receive(true).coin_script, COIN / 2, 0).txid;
    let paid = world.transaction(paid).unwrap().clone();
    world.mine_only(vec![paid.clone()]);
    trader.sync(world);
    paid
}

#[test]
fn two_copies_that_take_a_key_at_once_pay_once_and_both_show_the_payment() {
    for (copy, rate) in COPIES.into_iter().flat_map(|copy| [(copy, 1.0), (copy, 50.0)]) {
        let (mut world, mut payer, _) = market();
        let mut copy = copy(&payer, &mut world);
        let order = with_key(&world, &mut payer, at(5.0, rent()));
        let first = payer.place(&mut world, order.clone()).id;
        small_deposit(&mut world, &mut copy);
        let repeat = Order { fee_rate: Some(rate), ..order.clone() };
        let second = copy.order(&mut world, repeat).unwrap().id;
        for (trader, id) in [(&mut payer, first), (&mut copy, second)] {
            wait(&mut world, trader, 1);
            let item = trader.place(&mut world, order.clone());
            assert_eq!((item.id, item.state, rents_paid(&world)), (id, State::Confirmed, 1));
            assert_all_free(&mut world, trader);
        }
    }
}

#[test]
fn a_repeat_shuts_out_an_order_that_no_provider_shows() {
    for copy in COPIES {
        let (mut world, mut payer, _) = market();
        let mut copy = copy(&payer, &mut world);
        let order = with_key(&world, &mut payer, rent());
        let first = payer.place(&mut world, order.clone());
        let unshown = signed(&world, &first);
        world.base.forget_pending();
        small_deposit(&mut world, &mut copy);
        copy.place(&mut world, Order { fee_rate: Some(9.0), ..order });
        world.mine(1);
        assert!(world.send(unshown).is_err());
        assert_eq!(rents_paid(&world), 1);
    }
}

#[test]
fn a_copy_answers_a_key_with_the_item_of_its_mined_order() {
    for (kind, is_bumped) in (0..8).flat_map(|kind| [(kind, false), (kind, true)]) {
        let (mut world, mut payer, mut other) = market();
        let offer = other.list(&mut world, 100, 9_000).1;
        deposit(&mut world, &mut payer, COIN);
        let action = match kind {
            0 => rent(),
            1 => send(&other.wallet.receive(false).token_address, 5),
            2 => sell(5, 900),
            3 => Action::Take(offer),
            4 => Action::Split { asset: Holding::Coin, output: None, parts: 2 },
            5 => Action::Split { asset: Holding::Tokens, output: None, parts: 2 },
            6 => Action::Merge { asset: Holding::Coin, outputs: Vec::new() },
            _ => Action::Send { to: stranger(1).0, amount: None },
        };
        let copies = COPIES.map(|copy| copy(&payer, &mut world));
        let agreed = preview(&mut payer, &world, action.clone()).unwrap().agreed;
        let order = Order { agreed, ..with_key(&world, &mut payer, action) };
        let id = payer.place(&mut world, order.clone()).id;
        if is_bumped {
            payer.place(&mut world, Action::Bump(id));
        }
        wait(&mut world, &mut payer, 1);
        let first = payer.wallet.activity(id).unwrap();
        for mut copy in copies {
            copy.sync(&mut world);
            let (items, item) = (copy.items().len(), copy.place(&mut world, order.clone()));
            assert_eq!((item.txid, item.state), (first.txid, first.state), "kind {kind}");
            assert_eq!(copy.items().len(), items);
        }
    }
}

#[test]
fn previews_name_different_coins_and_are_each_carried_out_once() {
    let (mut world, mut payer, _) = market();
    (0..2).for_each(|_| deposit(&mut world, &mut payer, 2 * COIN));
    let mut copy = payer.copied(&world);
    let orders = [(); 3].map(|()| with_key(&world, &mut payer, rent()));
    orders.iter().for_each(|order| _ = payer.place(&mut world, order.clone()));
    // The copy knows none of those, and replaces only the one that it repeats.
    copy.place(&mut world, Order { fee_rate: Some(50.0), ..orders[2].clone() });
    world.mine(1);
    assert_eq!(rents_paid(&world), 3);
    for trader in [&mut payer, &mut copy] {
        wait(&mut world, trader, 1);
        orders.iter().for_each(|order| _ = trader.order(&mut world, order.clone()).unwrap());
    }
    world.mine(1);
    assert_eq!(rents_paid(&world), 3);
}

#[test]
fn a_payment_and_a_purchase_that_are_previewed_together_both_go_through() {
    let (mut world, mut payer, mut seller) = market();
    let take = Action::Take(seller.list(&mut world, 100, 9_000).1);
    deposit(&mut world, &mut payer, 2 * COIN);
    for order in [take, rent()].map(|action| with_key(&world, &mut payer, action)) {
        payer.place(&mut world, order);
    }
    world.mine(1);
    assert_eq!((rents_paid(&world), payer.audit(&mut world).0), (1, i128::from(TOKENS + 100)));
}

#[test]
fn a_restored_wallet_does_not_replace_a_lost_copys_unmined_payment() {
    for (copy, is_keyed) in COPIES[1..].iter().flat_map(|copy| [(copy, false), (copy, true)]) {
        let (mut world, mut lost, _) = market();
        deposit(&mut world, &mut lost, 2 * COIN);
        let mut copy = copy(&lost, &mut world);
        let order = with_key(&world, &mut lost, rent());
        lost.place(&mut world, order);
        copy.restart(&world);
        copy.sync(&mut world);
        let bill = at(50.0, send(&stranger(2).0, 9_000));
        let bill = if is_keyed { with_key(&world, &mut copy, bill) } else { bill };
        let id = copy.order(&mut world, bill).unwrap().id;
        wait(&mut world, &mut copy, 1);
        assert_eq!(copy.state(id), State::Conflicted);
        copy.place(&mut world, send(&stranger(2).0, 9_000));
        world.mine(1);
        assert_eq!((rents_paid(&world), world.payments_to(&stranger(2).1)), (1, 1));
    }
}

#[test]
fn a_key_ends_in_every_copy_once_another_order_has_taken_its_coin() {
    let (mut world, mut payer, _) = market();
    let [first, second] =
        [send(&stranger(2).0, 9_000), rent()].map(|action| with_key(&world, &mut payer, action));
    payer.place(&mut world, first);
    let refusal = payer.order(&mut world, second.clone());
    assert!(matches!(refusal, Err(Error::KeyUndecided(_))), "{refusal:?}");
    // A wallet with one coin needs no block between orders, if it previews each in its turn.
    let anew = with_key(&world, &mut payer, rent());
    payer.place(&mut world, anew);
    wait(&mut world, &mut payer, 7);
    for copy in COPIES {
        let mut copy = copy(&payer, &mut world);
        copy.sync(&mut world);
        assert_eq!(copy.order(&mut world, second.clone()), Err(Error::KeyExpired));
    }
    assert_eq!(rents_paid(&world), 1);
}

#[test]
fn no_copy_carries_out_an_order_that_was_stopped_with_its_parent() {
    let (mut world, mut payer, mut payee) = market();
    deposit(&mut world, &mut payer, COIN);
    let to = payee.wallet.receive(false).token_address;
    // The second has base coin of its own, and only its tokens come from the first.
    let [(first, _), (second, order)] = [5, 7].map(|tokens| {
        let order = with_key(&world, &mut payer, send(&to, tokens));
        (payer.place(&mut world, order.clone()).id, order)
    });
    attempt(&mut world, &mut payer, Action::Cancel(first));
    wait(&mut world, &mut payer, 1);
    assert_eq!(payer.state(second), State::Cancelled);
    let refusal = payer.restored(&mut world, 0).order(&mut world, order);
    assert!(matches!(refusal, Err(Error::KeyUndecided(_))), "{refusal:?}");
}

/// Gives a token payment that reads `conflicted` though its key's coin is free, since a copy has spent
/// the same tokens with another coin.
fn conflicted_payment(world: &mut World, payer: &mut Trader, to: &str) -> Order {
    let mut copy = payer.copied(world);
    let rival = copy.place(world, send(to, 1));
    let rival = signed(world, &rival);
    world.base.forget_pending();
    small_deposit(world, payer);
    let order = with_key(world, payer, send(to, 50));
    let id = payer.place(world, order.clone()).id;
    world.mine_only(vec![rival]);
    payer.sync(world);
    assert_eq!(payer.state(id), State::Conflicted);
    order
}

#[test]
fn an_order_that_is_placed_anew_ends_the_key_of_the_one_that_failed() {
    let (mut world, mut payer, mut payee) = market();
    let to = payee.wallet.receive(false).token_address;
    let failed = conflicted_payment(&mut world, &mut payer, &to);
    deposit(&mut world, &mut payer, COIN / 4);
    let anew = with_key(&world, &mut payer, send(&to, 50));
    payer.place(&mut world, anew);
    wait(&mut world, &mut payer, 7);
    assert_eq!(payer.restored(&mut world, 0).order(&mut world, failed), Err(Error::KeyExpired));
}

#[test]
fn so_does_one_that_is_placed_anew_with_a_bare_key_or_none() {
    for key in [None, Some("anew".to_owned())] {
        let (mut world, mut payer, mut payee) = market();
        let to = payee.wallet.receive(false).token_address;
        let failed = conflicted_payment(&mut world, &mut payer, &to);
        deposit(&mut world, &mut payer, COIN / 4);
        payer.wallet.declare_only_copy(&world.shown()).unwrap();
        payer.place(&mut world, Order { key, ..send(&to, 50).into() });
        wait(&mut world, &mut payer, 7);
        let repeat = payer.restored(&mut world, 0).order(&mut world, failed);
        assert_eq!(repeat, Err(Error::KeyExpired));
    }
}

#[test]
#[should_panic(expected = "the failed order was placed")]
fn a_restored_wallet_refuses_the_key_of_a_failed_order_whose_coin_is_still_free() {
    let (mut world, mut payer, mut payee) = market();
    let to = payee.wallet.receive(false).token_address;
    let failed = conflicted_payment(&mut world, &mut payer, &to);
    let repeat = payer.restored(&mut world, 0).order(&mut world, failed);
    assert!(repeat.is_err(), "the failed order was placed");
}

#[test]
fn a_cancellation_that_leaves_out_the_keys_coin_still_ends_the_key() {
    let (mut world, mut payer, mut payee) = market();
    wait(&mut world, &mut payer, 7);
    let paid = small_deposit(&mut world, &mut payer);
    let order = with_key(&world, &mut payer, send(&payee.wallet.receive(false).token_address, 5));
    let id = payer.place(&mut world, order.clone()).id;
    fork(&mut world, &mut payer, 1, Vec::new());
    let cancellation = attempt(&mut world, &mut payer, Action::Cancel(id));
    let cancellation = signed(&world, &cancellation);
    assert!(cancellation.input.iter().all(|it| it.previous_output.txid != paid.compute_txid()));
    world.mine_only(vec![paid, cancellation]);
    let refusal = payer.restored(&mut world, 0).order(&mut world, order);
    assert!(matches!(refusal, Err(Error::KeyUsedElsewhere(_))), "{refusal:?}");
}

#[test]
fn other_coins_make_up_for_a_keys_coin_that_is_not_worth_its_fee() {
    let (mut world, mut payer, _) = market();
    for value in [2_500, 16_000] {
        deposit(&mut world, &mut payer, value);
    }
    let order = with_key(&world, &mut payer, at(1.0, send(&stranger(1).0, 1_000)));
    // At some of these rates, the second deposit is only just too small.
    for rate in 50..90 {
        let order = Order { fee_rate: Some(rate.into()), ..order.clone() };
        assert_eq!(preview(&mut payer, &world, order).unwrap().coin.0, -1_000);
    }
}

#[test]
fn a_sweep_and_a_merge_spend_their_keys_coin_at_any_fee_rate() {
    let merge = Action::Merge { asset: Holding::Coin, outputs: Vec::new() };
    for action in [Action::Send { to: stranger(1).0, amount: None }, merge] {
        let (mut world, mut payer, _) = market();
        payer.place(&mut world, Action::Send { to: stranger(2).0, amount: None });
        (0..2).for_each(|_| deposit(&mut world, &mut payer, 4_000));
        let order = with_key(&world, &mut payer, at(1.0, action));
        (0..2).for_each(|_| deposit(&mut world, &mut payer, COIN));
        let item = payer.place(&mut world, Order { fee_rate: Some(80.0), ..order });
        assert_eq!(world.inputs(item.txid.unwrap()).len(), 3);
    }
}

#[test]
fn a_preview_with_a_key_shows_what_that_key_now_costs() {
    let (mut world, mut payer, _) = market();
    deposit(&mut world, &mut payer, 11_000);
    let order = Order { fee_rate: Some(90.0), ..with_key(&world, &mut payer, rent()) };
    // At this rate the key's coin is too small, so the order needs one more input than a new one would.
    let agreed = preview(&mut payer, &world, at(90.0, rent())).unwrap().agreed;
    let refusal = payer.order(&mut world, Order { agreed, ..order.clone() });
    assert!(matches!(refusal, Err(Error::Changed(_))), "{refusal:?}");
    let again = preview(&mut payer, &world, order.clone()).unwrap();
    assert_eq!(again.key.map(|key| key.issued([9; 8], [9; 8]).to_string()), order.key);
    payer.place(&mut world, Order { agreed: again.agreed, ..order.clone() });
    let placed = preview(&mut payer, &world, Order { fee_rate: Some(1.0), ..order }).unwrap();
    assert_eq!((placed.fee, placed.psbt), (again.fee, None));
    world.mine(1);
    assert_eq!(rents_paid(&world), 1);
    assert_all_free(&mut world, &mut payer);
}

#[test]
fn a_key_is_refused_with_another_order_and_in_another_wallet() {
    let (mut world, mut payer, mut other) = market();
    let order = with_key(&world, &mut payer, rent());
    let dearer = Order { action: send(&stranger(1).0, 9_001), ..order.clone() };
    assert_eq!(payer.order(&mut world, dearer.clone()), Err(Error::KeyReused));
    assert_eq!(other.order(&mut world, order.clone()), Err(Error::KeyReused));
    let quote = Quoting::Post(Quote::new(Side::Buy, Units(10), Units(9_000)));
    let quote = quoting(quote, order.key.as_deref());
    assert_eq!(
        Proposal::new(&mut payer.wallet, &world.shown(), 0, &quote).err(),
        Some(Error::KeyReused)
    );
    payer.place(&mut world, order);
    assert_eq!(payer.order(&mut world, dearer), Err(Error::KeyReused));
}

#[test]
fn a_pasted_key_is_the_same_key_and_a_damaged_one_is_refused() {
    let (world, mut payer, _) = market();
    let key = with_key(&world, &mut payer, rent()).key.unwrap();
    for pasted in [key.to_uppercase(), format!(" \"{key}\" ")] {
        assert_eq!(PreviewKey::canonical(&pasted), Ok(key.clone()));
    }
    for damaged in [
        &key[..key.len() - 1],
        &format!("{key}-retry"),
        &key[1..],
        &key[7..],
        &format!("key {key}"),
    ] {
        assert!(matches!(PreviewKey::canonical(damaged), Err(Error::BadRequest(_))));
    }
    assert_eq!(PreviewKey::canonical("Rent March"), Ok("Rent March".into()));
}

/// The same key as release 0.5.0 would have spelt it.
pub fn of_last_release(key: &str) -> String {
    use bitcoin::bech32::{self, Bech32m};
    let (prefix, mut bytes) =
        bech32::decode(&format!("kstkey1{}", key.replace("kstkey1", ""))).unwrap();
    bytes[0] = 1;
    bech32::encode::<Bech32m>(prefix, &bytes).unwrap()
}

#[test]
fn a_key_of_the_last_release_keeps_its_spelling() {
    let (mut world, mut payer, _) = market();
    let key = of_last_release(&with_key(&world, &mut payer, rent()).key.unwrap());
    assert_eq!(PreviewKey::canonical(&key.to_uppercase()), Ok(key.clone()));
    let order = |key: &str| Order { key: Some(key.into()), ..rent().into() };
    let shown = crate::orders::preview(&mut payer, &world, order(&key)).unwrap();
    assert_eq!(shown.key.unwrap().to_string(), key);
    let id = payer.place(&mut world, order(&key)).id;
    assert_eq!(payer.place(&mut world, order(&key)).id, id);
    assert_eq!(payer.order(&mut world, order(&key[..90])).unwrap_err().code(), "bad_request");
}

#[test]
fn a_key_waits_while_a_fork_has_removed_its_deposit() {
    let (mut world, mut payer, _) = market();
    let mut copy = payer.backed_up(&world);
    let paid = small_deposit(&mut world, &mut payer);
    let order = with_key(&world, &mut payer, rent());
    let first = payer.place(&mut world, order.clone());
    let first = signed(&world, &first);
    copy.sync(&mut world);
    fork(&mut world, &mut copy, 1, Vec::new());
    let refusal = copy.order(&mut world, order.clone());
    assert!(matches!(refusal, Err(Error::KeyUndecided(_))), "{refusal:?}");
    world.mine_only(vec![paid, first.clone()]);
    copy.sync(&mut world);
    assert_eq!(copy.place(&mut world, order).txid, Some(first.compute_txid()));
}

#[test]
fn a_key_expires_only_once_the_loss_of_its_coin_is_final() {
    for is_swept in [false, true] {
        let (mut world, mut payer, _) = market();
        let parent = payer.place(&mut world, send(&stranger(2).0, 9_000)).id;
        let order = with_key(&world, &mut payer, rent());
        let sweep = Action::Send { to: stranger(2).0, amount: None };
        payer.place(&mut world, if is_swept { sweep } else { Action::Bump(parent) });
        deposit(&mut world, &mut payer, COIN);
        let refusal = payer.order(&mut world, order.clone());
        assert!(matches!(refusal, Err(Error::KeyUndecided(_))), "{refusal:?}");
        wait(&mut world, &mut payer, 6);
        assert_eq!(payer.order(&mut world, order), Err(Error::KeyExpired));
    }
}

#[test]
fn a_copy_neither_repeats_a_cancelled_order_nor_calls_it_paid() {
    for is_tokens in [false, true] {
        let (mut world, mut payer, mut payee) = market();
        let copies = COPIES.map(|copy| copy(&payer, &mut world));
        let tokens = send(&payee.wallet.receive(false).token_address, 5);
        let order = with_key(&world, &mut payer, if is_tokens { tokens } else { rent() });
        let id = payer.place(&mut world, order.clone()).id;
        payer.place(&mut world, Action::Cancel(id));
        world.mine(1);
        for mut copy in copies {
            copy.sync(&mut world);
            let refusal = copy.order(&mut world, order.clone()).unwrap_err().to_string();
            assert!(refusal.contains("cancelled"), "{refusal}");
        }
    }
}

#[test]
fn an_item_follows_the_version_of_another_copy_that_chose_other_tokens() {
    let (mut world, mut payer, mut payee) = market();
    let mut copy = payer.backed_up(&world);
    let order = with_key(&world, &mut payer, send(&payee.wallet.receive(false).token_address, 5));
    let id = payer.place(&mut world, order.clone()).id;
    world.base.forget_pending();
    world.pay(&copy.wallet.receive(true).token_script, 546, 10);
    world.mine(1);
    copy.sync(&mut world);
    copy.place(&mut world, order);
    world.mine(1);
    payer.audit(&mut world);
    assert_eq!(payer.state(id), State::Confirmed);
    assert_eq!(payee.audit(&mut world).0, i128::from(TOKENS + 5));
}

#[test]
fn the_key_of_a_cancellation_ends_no_other_offer_that_has_its_id_in_a_copy() {
    let (mut world, mut seller, _) = market();
    // The quote takes an id, and leaves nothing on the chain.
    let quote = quoted(&world, &mut seller).0;
    seller.wallet.withdraw(quote).unwrap();
    let (id, _) = seller.list(&mut world, 100, 9_000);
    seller.list(&mut world, 200, 19_000);
    let cancel = with_key(&world, &mut seller, Action::Cancel(id));
    let mut copy = seller.restored(&mut world, 0);
    let refusal = copy.order(&mut world, cancel.clone());
    assert!(matches!(refusal, Err(Error::Changed(_))), "{refusal:?}");
    seller.place(&mut world, cancel.clone());
    wait(&mut world, &mut copy, 1);
    let item = copy.place(&mut world, cancel);
    assert_eq!((item.id, item.state, copy.state(id)), (id - 1, State::Cancelled, State::Signed));
}

#[test]
fn a_key_that_names_no_coin_is_carried_out_only_by_its_run() {
    let (world, mut maker, _) = market();
    let key = PreviewKey::default().issued(RUN, [0; 8]).to_string();
    assert_eq!(maker.wallet.require_verifiable_key(&key, RUN), Ok(()));
    let refusal = maker.wallet.require_verifiable_key(&key, [8; 8]);
    assert!(matches!(refusal, Err(Error::KeyUnverifiable(_))), "{refusal:?}");
    let quote = quoted(&world, &mut maker).0;
    maker.wallet.remember(Some(&key), &(), quote);
    assert_eq!(maker.wallet.require_verifiable_key(&key, [8; 8]), Ok(()));
}

#[test]
fn a_second_take_previews_the_first_purchase_and_keeps_to_what_was_agreed() {
    let (mut world, mut seller, mut buyer) = market();
    let take = Action::Take(seller.list(&mut world, 100, 9_000).1);
    buyer.sync(&mut world);
    let cheap = at(2.0, take.clone());
    let early = preview(&mut buyer, &world, cheap.clone()).unwrap();
    let first = buyer.place(&mut world, at(30.0, take));
    let refusal = buyer.order(&mut world, Order { agreed: early.agreed, ..cheap.clone() });
    assert!(matches!(refusal, Err(Error::Changed(_))), "{refusal:?}");
    let late = preview(&mut buyer, &world, cheap.clone()).unwrap();
    assert_eq!((Some(late.fee), late.tokens, late.coin), (first.fee, early.tokens, early.coin));
    assert_eq!(buyer.place(&mut world, Order { agreed: late.agreed, ..cheap }).id, first.id);
}

#[test]
fn a_key_does_not_pass_a_payment_that_other_software_has_bumped_without_its_tag() {
    let (mut world, mut payer, _) = market();
    let same_coin = with_key(&world, &mut payer.copied(&world), send(&stranger(3).0, 9_000));
    let order = with_key(&world, &mut payer, rent());
    deposit(&mut world, &mut payer, COIN);
    let mut copy = payer.backed_up(&world);
    let other = with_key(&world, &mut payer, send(&stranger(2).0, 9_000));
    let first = payer.place(&mut world, order.clone());
    let mut outputs = signed(&world, &first).output;
    outputs[1].value -= bitcoin::Amount::from_sat(5_000);
    let bump = build(&world.inputs(first.txid.unwrap()), outputs);
    world.mine_only(vec![Cheat::new(&payer).sign(&world, bump)]);
    copy.sync(&mut world);
    let refusal = copy.order(&mut world, order);
    assert!(matches!(refusal, Err(Error::KeyUnverifiable(_))), "{refusal:?}");
    // The bump has spent this key's coin too, but pays another address.
    let refusal = copy.order(&mut world, same_coin);
    assert!(matches!(refusal, Err(Error::KeyUndecided(_))), "{refusal:?}");
    copy.place(&mut world, other);
}

#[test]
fn the_key_of_an_amendment_leaves_another_payment_that_has_its_id_and_coin_in_a_copy() {
    for amend in [Action::Cancel, Action::Bump] {
        let (mut world, mut payer, _) = market();
        let mut copy = payer.copied(&world);
        let id = payer.place(&mut world, rent()).id;
        let amendment = with_key(&world, &mut payer, amend(id));
        assert_eq!(copy.overbid(&mut world, at(50.0, send(&stranger(2).0, 9_000))).id, id);
        let refusal = copy.order(&mut world, amendment);
        assert!(matches!(refusal, Err(Error::Changed(_))), "{refusal:?}");
    }
}

#[test]
fn a_copy_previews_no_fee_for_a_purchase_whose_fee_it_does_not_know() {
    let (mut world, mut seller, mut buyer) = market();
    let take = Action::Take(seller.list(&mut world, 100, 9_000).1);
    buyer.sync(&mut world);
    let order = with_key(&world, &mut buyer, take);
    buyer.place(&mut world, order.clone());
    world.mine(1);
    let mut copy = buyer.restored(&mut world, 0);
    assert_eq!(copy.place(&mut world, order.clone()).fee, None);
    let refusal = preview(&mut copy, &world, order);
    assert!(matches!(refusal, Err(Error::AlreadyPlaced(_))), "{refusal:?}");
}

#[test]
fn a_split_leaves_the_coin_of_a_failed_order_alone() {
    let (mut world, mut payer, mut payee) = market();
    conflicted_payment(&mut world, &mut payer, &payee.wallet.receive(false).token_address);
    let largest = world.pay(&payer.wallet.receive(true).coin_script, 2 * COIN, 0);
    wait(&mut world, &mut payer, 1);
    for output in [None, Some(largest)] {
        let split = Action::Split { asset: Holding::Coin, output, parts: 4 };
        let psbt = preview(&mut payer, &world, split).unwrap().psbt.unwrap();
        let inputs = psbt.parse::<bitcoin::Psbt>().unwrap().unsigned_tx.input;
        assert_eq!(Vec::from_iter(inputs.iter().map(|input| input.previous_output)), [largest]);
    }
}

#[test]
fn an_order_that_gives_no_tokens_leaves_the_token_output_of_a_failed_order_alone() {
    let (mut world, mut trader, mut maker) = market();
    let (quote, ask) = quoted(&world, &mut maker);
    deposit(&mut world, &mut trader, COIN / 2);
    let to = maker.wallet.receive(false).token_address;
    let first = trader.place(&mut world, send(&to, 10));
    let mut copy = trader.copied(&world);
    // Its key names the first payment's token change, and another copy takes the coin for its fee.
    let failing = with_key(&world, &mut trader, send(&to, 20));
    let failed = trader.place(&mut world, failing).id;
    let rival = copy.overbid(&mut world, at(50.0, rent()));
    let tokens = OutPoint::new(first.txid.unwrap(), 1);
    world.mine_only(vec![signed(&world, &first), signed(&world, &rival)]);
    wait(&mut world, &mut trader, 7);
    assert_eq!(trader.state(failed), State::Conflicted);

    let list = Action::SendMany(vec![Payee { to: stranger(1).0, amount: Units(9_000) }]);
    let psbt = preview(&mut trader, &world, list).unwrap().psbt.unwrap();
    let list = psbt.parse::<bitcoin::Psbt>().unwrap();
    maker.sync(&mut world);
    let shown = world.shown();
    let share = maker.wallet.share(&shown, 0, (quote, ask.tokens), &Default::default()).unwrap();
    let (wallet, terms) = (&mut trader.wallet, ask.mirrored());
    let (_, key) = wallet.rehearse_first(&shown, &Intent::Live(terms), None, None, &()).unwrap();
    let ties = Ties { key: Some(key.issued(RUN, [0; 8]).to_string()), ..Ties::default() };
    let (_, purchase) =
        wallet.propose_tied(&shown, (0, &ties), terms, &share, None.into()).unwrap();
    let spends_tokens =
        |psbt: bitcoin::Psbt| psbt.unsigned_tx.input.iter().any(|it| it.previous_output == tokens);
    assert_eq!([list, purchase].map(spends_tokens), [false, false]);
}

#[test]
fn a_purchase_keeps_its_price_when_another_copys_version_is_mined() {
    let (mut world, mut seller, mut buyer) = market();
    let take = Action::Take(seller.list(&mut world, 100, 9_000).1);
    deposit(&mut world, &mut buyer, 13_000);
    let mut copy = buyer.copied(&world);
    let order = with_key(&world, &mut buyer, at(1.0, take));
    let first = buyer.place(&mut world, Order { fee_rate: Some(90.0), ..order.clone() });
    world.base.forget_pending();
    let mined = copy.place(&mut world, order);
    world.mine(1);
    buyer.sync(&mut world);
    let item = buyer.wallet.activity(first.id).unwrap();
    assert_eq!(item.state, State::Confirmed);
    assert_eq!((item.coin, item.fee), (first.coin, mined.fee));
    fork(&mut world, &mut buyer, 1, Vec::new());
    let item = buyer.wallet.activity(first.id).unwrap();
    assert_eq!((item.tokens, item.coin), (first.tokens, first.coin), "after a fork");
    assert_eq!(item.fee, first.fee, "its own version is expected again");
}

#[test]
fn an_offer_keeps_its_price_when_another_copys_opening_is_mined() {
    let (mut world, mut seller, _) = market();
    let mut copy = seller.copied(&world);
    let order = with_key(&world, &mut seller, at(1.0, sell(100, 9_000)));
    let first = seller.place(&mut world, Order { fee_rate: Some(2.0), ..order.clone() });
    world.base.forget_pending();
    let cheaper = Order { action: sell(100, 8_000), ..order.clone() };
    assert_eq!(copy.order(&mut world, cheaper), Err(Error::KeyReused));
    copy.place(&mut world, order);
    wait(&mut world, &mut seller, 1);
    let item = seller.wallet.activity(first.id).unwrap();
    assert_eq!((item.state, item.coin), (State::Signed, first.coin));
}

#[test]
fn an_offer_takes_no_price_for_an_opening_that_shares_only_a_bare_key() {
    let (mut world, mut seller, _) = market();
    let mut copy = seller.copied(&world);
    let order = |rate, price| Order { key: Some("bare".into()), ..at(rate, sell(100, price)) };
    let first = seller.place(&mut world, order(2.0, 9_000));
    world.base.forget_pending();
    copy.place(&mut world, order(1.0, 8_000));
    wait(&mut world, &mut seller, 1);
    let item = seller.wallet.activity(first.id).unwrap();
    assert_eq!((item.state, item.coin), (State::Signed, None));
}

#[test]
fn an_order_anew_shuts_out_a_failed_transaction_whose_coin_no_key_names() {
    let (mut world, mut payer, mut payee) = market();
    let to = payee.wallet.receive(false).token_address;
    let rival = payer.copied(&world).place(&mut world, send(&to, 1));
    let rival = signed(&world, &rival);
    world.base.forget_pending();
    let own = small_deposit(&mut world, &mut payer).compute_txid();
    let failed = payer.place(&mut world, send(&to, 50));
    world.mine_only(vec![rival]);
    deposit(&mut world, &mut payer, COIN / 4);
    assert_eq!(payer.state(failed.id), State::Conflicted);
    let anew = with_key(&world, &mut payer, send(&to, 50));
    let anew = payer.place(&mut world, anew);
    for item in [failed, anew] {
        assert!(world.inputs(item.txid.unwrap()).iter().any(|from| from.txid == own));
    }
}

#[test]
fn a_cancelled_merge_is_no_merge_to_a_copy() {
    for (asset, is_cancelled) in
        [(Holding::Coin, true), (Holding::Tokens, true), (Holding::Coin, false)]
    {
        let (mut world, mut owner, _) = market();
        world.pay(&owner.wallet.receive(true).token_script, 546, 5);
        deposit(&mut world, &mut owner, COIN);
        let order = with_key(&world, &mut owner, Action::Merge { asset, outputs: Vec::new() });
        let id = owner.place(&mut world, order.clone()).id;
        if is_cancelled {
            let cancellation = with_key(&world, &mut owner, Action::Cancel(id));
            owner.place(&mut world, cancellation);
        }
        wait(&mut world, &mut owner, 7);
        let repeat = owner.restored(&mut world, 0).order(&mut world, order);
        let expected = if is_cancelled { Err("key_used_elsewhere") } else { Ok(State::Final) };
        assert_eq!(repeat.map(|it| it.state).map_err(|it| it.code()), expected);
    }
}
