//! Offers that providers end, with a cancellation that was signed ahead.

use kestrel_messages::Ending;
use kestrel_wallet::api::{Activity, Outcome, State, Units};
use kestrel_wallet::{Action, Error, Order, is_valid_ending};

use crate::trader::{TOKENS, Trader, market, offer_of};
use crate::world::World;

const NOW: u64 = 1_800_000_000;

fn offer_for_ten_minutes(world: &mut World, seller: &mut Trader) -> Activity {
    let sell = Action::Sell { tokens: Units(100), price: Units(9_000), seconds: Some(600) };
    seller.wallet.place(&world.shown(), NOW, &sell.into()).unwrap();
    seller.flush(world);
    seller.items().remove(0)
}

fn ending_of(seller: &Trader) -> Ending {
    seller.wallet.open_endings().pop().unwrap()
}

#[test]
fn an_ending_is_mined_only_after_its_time_and_is_no_sign_of_another_copy() {
    let (mut world, mut seller, _) = market();
    let item = offer_for_ten_minutes(&mut world, &mut seller);
    assert_eq!(item.offer.unwrap().ends, Some(NOW + 600));
    world.mine(1);
    seller.restart(&world);
    seller.sync(&mut world);
    let ending = ending_of(&seller).transaction().clone();
    assert_eq!(world.send(ending.clone()), Err("non-final".into()));
    assert_eq!(seller.state(item.id), State::Signed);

    world.mine(20);
    world.send(ending).unwrap();
    world.mine(1);
    seller.sync(&mut world);
    assert_eq!((seller.state(item.id), seller.wallet.info().other_copy), (State::Cancelled, None));
    assert_eq!(seller.balance(&world).tokens.spendable, TOKENS.into());
    assert_eq!(seller.restored(&mut world, 0).balance(&world).tokens.spendable, TOKENS.into());

    world.reorganise(1, Vec::new());
    let sent = world.offered.len();
    seller.restart(&world);
    seller.sync(&mut world);
    assert_eq!((seller.state(item.id), world.offered.len() > sent), (State::Cancelling, true));
    world.mine(1);
    seller.audit(&mut world);
}

#[test]
fn a_sale_before_the_end_costs_the_seller_nothing_of_the_reserve() {
    let (mut world, mut seller, mut buyer) = market();
    let item = offer_for_ten_minutes(&mut world, &mut seller);
    world.mine(1);
    buyer.sync(&mut world);
    buyer.place(&mut world, Action::Take(offer_of(&item)));
    world.mine(1);
    seller.audit(&mut world);
    let sold = seller.wallet.activity(item.id).unwrap();
    assert_eq!((sold.state, sold.coin, sold.fee), (State::Confirmed, Some(Units(9_000)), item.fee));
    assert!(seller.wallet.open_endings().is_empty());
}

#[test]
fn a_higher_fee_for_the_opening_keeps_the_end() {
    let (mut world, mut seller, _) = market();
    let item = offer_for_ten_minutes(&mut world, &mut seller);
    let first = ending_of(&seller);
    let bumped = seller.place(&mut world, Action::Bump(item.id));
    let (second, offer) = (ending_of(&seller), offer_of(&bumped));
    assert_eq!((second.lot(), second.time()), (offer.outpoint, first.time()));
    assert!(first.lot() != second.lot() && is_valid_ending(&second, offer.prevout()));

    let mut earlier = second.transaction().clone();
    earlier.lock_time = bitcoin::absolute::LockTime::from_consensus(NOW as u32);
    assert!(!is_valid_ending(&Ending::new(earlier).unwrap(), offer.prevout()));
}

#[test]
fn no_offer_is_made_with_an_end_that_no_lock_time_can_state() {
    let (world, mut seller, _) = market();
    for (time, seconds, why) in
        [(NOW, 0, "can last"), (NOW, u32::MAX, "can last"), (9, 60, "clock")]
    {
        let seconds = Some(seconds);
        let sell = Order::from(Action::Sell { tokens: Units(1), price: Units(900), seconds });
        let refusal = seller.wallet.place(&world.shown(), time, &sell).unwrap_err().to_string();
        assert!(refusal.contains(why), "{refusal}");
    }
}

#[test]
fn saved_keys_still_match_offers_that_have_no_end() {
    let encoded = postcard::to_stdvec(&crate::trader::sell(3, 70)).unwrap();
    assert_eq!(encoded, b"\x01\x013\x0270");
}

#[test]
fn no_copy_of_an_ending_is_valid_that_differs_where_the_signature_does_not_reach() {
    let (mut world, mut seller, _) = market();
    let lot = offer_of(&offer_for_ten_minutes(&mut world, &mut seller)).prevout();
    let changes: [fn(&mut bitcoin::TxIn); 3] = [
        |input| input.script_sig = vec![0x51].into(),
        |input| input.witness.push([0x50]),
        |input| input.witness = [[&input.witness[0], &[0]].concat()].to_vec().into(),
    ];
    for change in changes {
        let mut copy = ending_of(&seller).transaction().clone();
        change(&mut copy.input[0]);
        let copy = Ending::decode(&bitcoin::consensus::serialize(&copy));
        assert!(!copy.is_some_and(|it| is_valid_ending(&it, lot.clone())));
    }
}

#[test]
fn no_offer_gets_an_end_from_a_clock_that_differs_from_the_providers() {
    for (lead, is_placed) in [(3_600, false), (-3_600, false), (100, true), (-100, true)] {
        let (world, mut seller, _) = market();
        seller.wallet.set_clock_lead(lead);
        for dry_run in [true, false] {
            let sell = Action::Sell { tokens: Units(1), price: Units(900), seconds: Some(300) };
            match seller.wallet.place(&world.shown(), NOW, &Order { dry_run, ..sell.into() }) {
                Ok(_) => assert!(is_placed),
                Err(why) => assert!(!is_placed && why.to_string().contains("clock"), "{why}"),
            }
        }
    }
}

#[test]
fn an_offer_whose_ending_would_cost_more_than_agreed_is_refused() {
    let (world, mut seller, _) = market();
    let sell = Action::Sell { tokens: Units(100), price: Units(900_000), seconds: Some(600) };
    let order = Order { fee_rate: Some(2.0), dry_run: true, ..sell.into() };
    let Ok(Outcome::Preview(preview)) = seller.wallet.place(&world.shown(), NOW, &order) else {
        panic!("no preview");
    };
    let order = Order { dry_run: false, agreed: preview.agreed, ..order };
    seller.wallet.place(&world.shown(), NOW, &order).unwrap();
    seller.wallet.estimated([9; 32], 35_000);
    let refusal = seller.wallet.place(&world.shown(), NOW, &order);
    assert!(matches!(&refusal, Err(Error::Changed(why)) if why.contains("ending")), "{refusal:?}");
}

#[test]
fn the_fees_of_a_days_trades_cover_what_their_offers_go_on_to_pay() {
    let (mut world, mut seller, mut buyer) = market();
    let (_, before) = seller.audit(&mut world);
    let fees = |seller: &Trader| seller.wallet.trading_fees_since(NOW).0;
    offer_for_ten_minutes(&mut world, &mut seller);
    let (foreseen, ending) = (fees(&seller), ending_of(&seller).transaction().clone());
    world.mine(21);
    world.send(ending).unwrap();
    world.mine(1);
    let (_, after) = seller.audit(&mut world);
    assert_eq!((foreseen, fees(&seller)), (before - after, before - after));

    let sold = offer_for_ten_minutes(&mut world, &mut seller);
    assert!(fees(&seller) > foreseen + sold.fee.unwrap().0);
    world.mine(1);
    buyer.sync(&mut world);
    buyer.place(&mut world, Action::Take(offer_of(&sold)));
    world.mine(1);
    seller.sync(&mut world);
    assert_eq!(fees(&seller), foreseen + sold.fee.unwrap().0, "a sale returns the reserve");
    assert_eq!(seller.wallet.trading_fees_since(NOW + 1), Units(0));
}

/// A trade token may pay that sum and an ordinary fee for a cancellation, however high the day's fees are.
#[test]
fn a_refused_cancellation_does_not_raise_what_its_offer_can_cost_anyhow() {
    let (mut world, mut seller, mut buyer) = market();
    let (id, offer) = seller.list(&mut world, 100, 9_000);
    let before = seller.wallet.trading_fees_of(id).unwrap();
    buyer.sync(&mut world);
    buyer.place(&mut world, crate::replacing::at(900.0, Action::Take(offer)));
    for _ in 0..12 {
        assert!(seller.order(&mut world, Action::Cancel(id)).unwrap().refusal.is_some());
        assert_eq!(seller.wallet.trading_fees_of(id), Ok(before));
    }
    assert!(seller.wallet.trading_fees_since(0) > before, "the day's sum counts them");
}
