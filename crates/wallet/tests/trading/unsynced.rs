//! Cancellations that an unsynced wallet signs, for a full node to send.

use bitcoin::Transaction;
use bitcoin::consensus::encode::deserialize_hex;
use kestrel_wallet::api::{Agreed, Cancellations, Preview, State, Units};
use kestrel_wallet::{Action, Error, Order, Proposal};

use crate::trader::{TOKENS, Trader, market, offer_of, sell, send};
use crate::world::{Shown, World};

fn unsynced_at(world: &World, height: u32) -> Shown {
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
    Ok(Cancellations::of(&trader.wallet))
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
        assert_eq!(Cancellations::of(&seller.wallet).cancellations, []);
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
    assert_eq!(Cancellations::of(&seller.wallet).still_open.len(), 2);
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
