//! Cancellations that an unsynced wallet signs, for a full node to send.

use std::collections::BTreeSet;

use bitcoin::Transaction;
use bitcoin::consensus::encode::deserialize_hex;
use kestrel_wallet::api::{Agreed, Cancellations, Preview, Requote, State, Units};
use kestrel_wallet::{Action, Error, Order, Proposal, Quoting};

use crate::steps::{attempt, deposit, fork, quoted, signed, stranger, wait};
use crate::trader::{TOKENS, Trader, market, offer_of, quoting, sell, send};
use crate::world::{Shown, World};

pub fn unsynced_at(world: &World, height: u32) -> Shown {
    Shown { synced: false, ..world.shown_at(height) }
}

fn preview(trader: &mut Trader, ledger: &Shown) -> Preview {
    Proposal::new(&mut trader.wallet, ledger, 0, &Action::CancelOffers.into())
        .and_then(|mut it| it.preview())
        .unwrap()
}

fn sign(trader: &mut Trader, ledger: &Shown, agreed: Agreed) -> Result<Cancellations, Error> {
    let order = Order { agreed, ..Action::CancelOffers.into() };
    Proposal::new(&mut trader.wallet, ledger, 0, &order)?.place(false)?;
    trader.save();
    Ok(Cancellations::of(&trader.wallet, ledger))
}

fn read(hex: &str) -> Transaction {
    deserialize_hex(hex).unwrap()
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Mined,
    NeverSent,
    Beaten,
}

/// The ledger may be behind the offer's opening, at the wallet's block, or ahead with the offer's sale.
#[test]
fn a_printed_cancellation_costs_its_stated_fee_or_nothing_whatever_the_ledger_shows() {
    for (fate, lead, is_restored) in [Fate::Mined, Fate::NeverSent, Fate::Beaten]
        .into_iter()
        .flat_map(|fate| [-1, 0, 1].map(|lead| (fate, lead)))
        .flat_map(|(fate, lead)| [(fate, lead, false), (fate, lead, true)])
    {
        let (mut world, mut seller, mut buyer) = market();
        let (_, offer) = seller.list(&mut world, 100, 9_000);
        if is_restored {
            seller = seller.restored(&mut world, 0);
        }
        let (id, (_, coin)) = (seller.items()[0].id, seller.audit(&mut world));
        let height = world.height().saturating_add_signed(lead);
        if fate == Fate::Beaten {
            buyer.sync(&mut world);
            buyer.place(&mut world, Action::Take(offer.clone()));
        }
        world.mine(1);
        seller.restart(&world);
        let (ledger, case) = (unsynced_at(&world, height), (fate, lead, is_restored));

        let stated = preview(&mut seller, &ledger);
        let signed = sign(&mut seller, &ledger, stated.agreed).unwrap();
        let [cancellation] = &signed.cancellations[..] else { panic!("{case:?} {signed:?}") };
        let tx = read(&cancellation.transaction);
        assert_eq!((cancellation.item, cancellation.fee), (id, stated.fee), "{case:?}");
        assert_eq!(Vec::from_iter(tx.input.iter().map(|it| it.previous_output)), [offer.outpoint]);
        if fate != Fate::NeverSent {
            assert_eq!(world.send(tx).is_ok(), fate == Fate::Mined, "{case:?}");
            world.mine(1);
        }

        seller.restart(&world);
        seller.sync(&mut world);
        world.mine(1);
        let expected = match fate {
            Fate::Beaten => (State::Confirmed, (i128::from(TOKENS) - 100, coin + 9_000)),
            _ => (State::Cancelled, (TOKENS.into(), coin - stated.fee.0)),
        };
        let held = seller.audit(&mut world);
        assert_eq!((seller.state(id), held), expected, "{case:?}");
        assert_eq!(Cancellations::of(&seller.wallet, &world.shown()).cancellations, []);
    }
}

#[test]
fn every_offer_is_cancelled_once_and_nothing_else_is_signed_while_unsynced() {
    let (mut world, mut seller, mut buyer) = market();
    let ids = [100, 200].map(|tokens| seller.list(&mut world, tokens, 9_000).0);
    let earlier = seller.wallet.place(&world.shown(), 0, &Action::Cancel(ids[0]).into());
    let unmined = seller.wallet.place(&world.shown(), 0, &sell(300, 9_000).into());
    assert!(earlier.is_ok() && unmined.is_ok());
    let ledger = unsynced_at(&world, world.height());
    let payment = send(&buyer.wallet.receive(false).token_address, 1).into();
    assert_eq!(seller.wallet.place(&ledger, 0, &payment), Err(Error::Unsynced));

    let stated = preview(&mut seller, &ledger);
    let cheaper = Agreed { fee: Some(Units(stated.fee.0 - 1)), ..Agreed::default() };
    assert!(matches!(sign(&mut seller, &ledger, cheaper), Err(Error::Changed(_))));
    assert_eq!(Cancellations::of(&seller.wallet, &world.shown()).still_open.len(), 2);
    let signed = sign(&mut seller, &ledger, stated.agreed).unwrap();
    assert_eq!((signed.cancellations.len(), signed.still_open.len()), (3, 0));
    assert_eq!(preview(&mut seller, &ledger).fee, Units(0));
    assert_eq!(sign(&mut seller, &ledger, Agreed::default()).unwrap(), signed);

    for cancellation in &signed.cancellations {
        cancellation.parents.iter().for_each(|parent| _ = world.send(read(parent)));
        world.send(read(&cancellation.transaction)).unwrap();
    }
    world.mine(1);
    assert_eq!(seller.audit(&mut world).0, TOKENS.into());
    assert_eq!(seller.balance(&world).tokens.spendable, TOKENS.into());
}

#[test]
fn a_printed_cancellation_holds_when_a_fork_undoes_the_sale_that_beat_it() {
    let (mut world, mut seller, mut buyer) = market();
    let (id, _) = seller.list(&mut world, 100, 9_000);
    buyer.sync(&mut world);
    buyer.place(&mut world, Action::Take(offer_of(&seller.wallet.activity(id).unwrap())));
    sign(&mut seller, &unsynced_at(&world, world.height()), Agreed::default()).unwrap();
    world.mine(1);
    seller.sync(&mut world);
    assert_eq!(seller.state(id), State::Confirmed);
    world.reorganise(1, Vec::new());
    seller.sync(&mut world);
    assert_eq!(seller.state(id), State::Cancelling);
}

#[test]
fn a_locked_wallet_signs_none() {
    let mut world = World::new();
    let mut seller = Trader::lockable(&mut world, 1);
    let (id, _) = seller.list(&mut world, 100, 9_000);
    seller.wallet.lock();
    let ledger = unsynced_at(&world, world.height());
    assert_eq!(sign(&mut seller, &ledger, Agreed::default()), Err(Error::Locked));
    assert_eq!(seller.state(id), State::Signed);
}

fn sign_unsynced(world: &World, trader: &mut Trader) -> Result<Cancellations, Error> {
    sign(trader, &unsynced_at(world, world.height()), Agreed::default())
}

fn lines(printed: &Cancellations) -> Vec<Transaction> {
    let all = printed.cancellations.iter();
    all.flat_map(|it| it.parents.iter().chain([&it.transaction])).map(|hex| read(hex)).collect()
}

#[test]
fn each_cancellation_has_keys_of_its_own_and_a_spare_however_many_there_are() {
    for (offers, is_restored) in [(3, false), (3, true), (30, false)] {
        let (mut world, mut seller, _) = market();
        (0..offers).for_each(|_| _ = seller.list(&mut world, 10, 9_000));
        if is_restored {
            seller = seller.restored(&mut world, 0);
        }
        let sent = lines(&sign_unsynced(&world, &mut seller).unwrap());
        assert_eq!((sent.len(), seller.wallet.open_endings().len()), (offers, offers));
        let paid = sent.iter().flat_map(|tx| &tx.output).filter(|it| it.value.to_sat() > 0);
        let keys = BTreeSet::from_iter(paid.map(|it| &it.script_pubkey));
        // Each reserve goes to the key of its offer's price, and at most 20 of those are unpaid.
        assert_eq!(keys.len(), offers + offers.min(20), "two outputs share a key");
        sent.into_iter().for_each(|tx| world.send(tx).unwrap());
    }
}

#[test]
fn a_restore_that_has_yet_to_find_its_offers_is_refused() {
    let (mut world, mut seller, _) = market();
    seller.list(&mut world, 100, 9_000);
    world.mine(30);
    let mut restored = seller.restored_unsynced(&world, 0);
    restored.wallet.follow(&world.shown());
    restored.save();
    for _ in 0..2 {
        assert!(matches!(sign_unsynced(&world, &mut restored), Err(Error::Rescanning(_))));
        restored.restart(&world);
    }
    restored.sync(&mut world);
    assert_eq!(sign_unsynced(&world, &mut restored).unwrap().cancellations.len(), 1);
}

#[test]
fn a_cheap_cancellation_gives_way_to_the_reserve_and_a_refused_one_leaves_its_offer_open() {
    for (floor, stays_open) in [(5, false), (500, true)] {
        let (mut world, mut seller, _) = market();
        let (id, _) = seller.list(&mut world, 100, 9_000);
        world.fee_floor = floor;
        attempt(&mut world, &mut seller, Action::Cancel(id));
        let [tx] = &lines(&sign_unsynced(&world, &mut seller).unwrap())[..] else { panic!() };
        assert_eq!(world.send(tx.clone()).is_err(), stays_open);
        seller.sync(&mut world);
        let again = sign_unsynced(&world, &mut seller).unwrap();
        assert_eq!(again.still_open, Vec::from_iter(stays_open.then_some(id)));
    }
}

#[test]
fn a_cancelled_payment_under_an_offer_is_never_printed_and_its_cancellation_is() {
    let (mut world, mut seller, _) = market();
    let payment = seller.place(&mut world, send(&stranger(1).0, 9_000));
    seller.place(&mut world, sell(100, 9_000));
    let cancellation = attempt(&mut world, &mut seller, Action::Cancel(payment.id));
    let cancellation = signed(&world, &cancellation);
    deposit(&mut world, &mut seller, 50_000);
    wait(&mut world, &mut seller, 0);
    assert_eq!(seller.state(payment.id), State::Cancelled);
    fork(&mut world, &mut seller, 1, Vec::new());
    let printed = lines(&sign_unsynced(&world, &mut seller).unwrap());
    assert!(printed.iter().all(|tx| Some(tx.compute_txid()) != payment.txid));
    assert_eq!(printed.first(), Some(&cancellation));
}

#[test]
fn an_unsynced_maker_may_only_back_off() {
    let (world, mut maker, _) = market();
    let (id, _) = quoted(&world, &mut maker);
    let ledger = unsynced_at(&world, world.height());
    for (price, refusal) in [(299, Some(Error::Unsynced)), (301, None)] {
        let change = Requote { price: Units(price), per: Some(Units(1)), ..Requote::default() };
        let order = quoting(Quoting::Change(id, change), None);
        let placed = Proposal::new(&mut maker.wallet, &ledger, 0, &order).and_then(|mut it| {
            it.preview()?;
            it.place(false)
        });
        assert_eq!(placed.err(), refusal);
    }
    assert_eq!(maker.wallet.activity(id).unwrap().coin, Some(Units(300 * 301)));
}

/// Full nodes take 25 descendants, so 16 unmined openings leave room for 9 cancellations.
#[test]
fn the_offers_whose_cancellations_a_full_chain_has_no_room_for_are_named_as_open() {
    let (mut world, mut seller, _) = market();
    let ids = Vec::from_iter((0..16).map(|_| seller.place(&mut world, sell(10, 9_000)).id));
    let ledger = unsynced_at(&world, world.height());
    let first = preview(&mut seller, &ledger).advice.warnings;
    let signed = sign(&mut seller, &ledger, Agreed::default()).unwrap();
    assert_eq!(signed.still_open, ids[9..]);
    assert_eq!(preview(&mut seller, &ledger).advice.warnings, first);
    let [left, ended] = &first[..] else { panic!("{first:?}") };
    let named = |text: &str| {
        let list = text.split([':', '.']).next().unwrap().split(", as").next().unwrap();
        Vec::from_iter(list.split([' ', ',']).filter_map(|it| it.parse::<u64>().ok()))
    };
    assert!(left.starts_with("This leaves") && ended.starts_with("This cancels"), "{first:?}");
    assert_eq!([named(ended), named(left)], [&ids[..9], &ids[9..]], "{first:?}");

    // The same lines do once a block has made room.
    world.mine(1);
    signed.cancellations.iter().for_each(|it| world.send(read(&it.transaction)).unwrap());
    world.mine(1);
    seller.sync(&mut world);
    assert!(ids.iter().all(|&id| seller.state(id) == State::Cancelled));
}
