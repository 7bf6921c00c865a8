//! Swaps and purchases that providers refuse, and the later orders that take their coins.

use kestrel_ledger::Tokens;
use kestrel_wallet::api::{Payee, RefusedPart, State, Units};
use kestrel_wallet::{
    Action, Error, FeeLimit, Intent, Mandate, Posting, Side, Stalled, Terms, Ties,
};

use crate::orders::{agree, preview};
use crate::replacing::at;
use crate::steps::{assert_all_free, attempt, deposit, quoted, stranger, swap, wait};
use crate::trader::{COIN, market, send};

#[test]
fn a_swap_that_providers_refuse_reads_as_its_complete_version() {
    let (mut world, mut maker, mut taker) = market();
    let ((quote, ask), shown) = (quoted(&world, &mut maker), world.shown());
    let share = maker.wallet.share(&shown, 0, (quote, ask.tokens), &Default::default()).unwrap();
    let (id, _) = taker.wallet.propose(&shown, 0, ask.mirrored(), &share, None).unwrap();
    let again = taker.wallet.propose_again(&shown, id, ask.mirrored(), &share, FeeLimit::default());
    let swap = maker.wallet.accept(&shown, 0, &share, again.unwrap().1).unwrap();
    taker.wallet.complete(id, swap.clone()).unwrap();
    world.fee_floor = 5;
    taker.flush(&mut world);
    let item = taker.wallet.activity(id).unwrap();
    assert_eq!((item.state, item.txid), (State::Pending, Some(swap.compute_txid())));
    assert_eq!(item.refusal.unwrap().of, RefusedPart::Order);
}

#[test]
fn a_refused_swap_holds_nothing_back_though_its_cancellation_is_refused_too() {
    let (mut world, mut maker, mut taker) = market();
    let ((quote, ask), shown) = (quoted(&world, &mut maker), world.shown());
    let share = maker.wallet.share(&shown, 0, (quote, ask.tokens), &Default::default()).unwrap();
    let (id, psbt) = taker.wallet.propose(&shown, 0, ask.mirrored(), &share, None).unwrap();
    taker.wallet.complete(id, maker.wallet.accept(&shown, 0, &share, psbt).unwrap()).unwrap();
    world.fee_floor = 5;
    taker.flush(&mut world);
    taker.wallet.cancel_stalled_swap(&shown, id).unwrap();
    for _ in 0..2 {
        wait(&mut world, &mut taker, 1);
        assert_eq!(taker.state(id), State::Cancelling);
        assert_all_free(&mut world, &mut taker);
        taker.restart(&world);
    }
    maker.sync(&mut world);
    maker.place(&mut world, at(20.0, Action::Cancel(quote)));
    wait(&mut world, &mut taker, 1);
    assert_eq!(taker.state(id), State::Conflicted);
    assert_all_free(&mut world, &mut taker);
    // The cancellation has no purpose left, and so its fee is never paid.
    world.fee_floor = 0;
    wait(&mut world, &mut taker, 2);
    assert_eq!(taker.audit(&mut world).1, COIN.into());
}

#[test]
fn a_payment_spends_last_what_only_a_refusal_has_freed() {
    let (mut world, mut maker, mut taker) = market();
    deposit(&mut world, &mut taker, 2 * COIN);
    maker.sync(&mut world);
    let ((quote, ask), shown) = (quoted(&world, &mut maker), world.shown());
    let share = maker.wallet.share(&shown, 0, (quote, ask.tokens), &Default::default()).unwrap();
    let (id, psbt) = taker.wallet.propose(&shown, 0, ask.mirrored(), &share, None).unwrap();
    let swap = maker.wallet.accept(&shown, 0, &share, psbt).unwrap();
    taker.wallet.complete(id, swap.clone()).unwrap();
    taker.flush(&mut world);
    taker.wallet.submitted(swap.compute_txid(), Some("a lie"));
    let bill = taker.place(&mut world, send(&stranger(1).0, 1_000)).id;
    wait(&mut world, &mut taker, 1);
    assert_eq!([id, bill].map(|id| taker.state(id)), [State::Confirmed; 2]);
}

#[test]
fn a_cancellation_does_not_take_back_a_coin_that_has_passed_to_a_later_item() {
    let (mut world, mut maker, mut taker) = market();
    deposit(&mut world, &mut taker, 2 * COIN);
    maker.sync(&mut world);
    let ask = Terms { side: Side::Sell, tokens: Tokens(300), price: 5 * COIN / 2 };
    let shown = world.shown();
    let quote = maker.wallet.quote(&shown, 0, &Posting::new(ask, Tokens(1), 60)).unwrap();
    let share = maker.wallet.share(&shown, 0, (quote, ask.tokens), &Default::default()).unwrap();
    let (id, psbt) = taker.wallet.propose(&shown, 0, ask.mirrored(), &share, None).unwrap();
    taker.wallet.complete(id, maker.wallet.accept(&shown, 0, &share, psbt).unwrap()).unwrap();
    world.fee_floor = 5;
    taker.flush(&mut world);
    let bill = taker.place(&mut world, at(6.0, send(&stranger(1).0, 1_000))).id;
    let (shown, _) = agree(&mut taker, &mut world, at(20.0, Action::Cancel(id)));
    wait(&mut world, &mut taker, 1);
    assert_eq!((shown.agreed.stops, taker.state(bill)), (vec![], State::Confirmed));
}

#[test]
fn a_refused_swap_is_not_cancelled_over_a_later_payment_that_is_refused_too() {
    let (mut world, mut maker, mut taker) = market();
    world.fee_floor = 5;
    let id = swap(&mut world, &mut maker, &mut taker);
    assert_eq!(taker.wallet.stalled_swaps(), [(id, Stalled::Refused)]);
    let bill = attempt(&mut world, &mut taker, send(&stranger(1).0, 1_000));
    assert_eq!((bill.rejected.is_some(), taker.wallet.stalled_swaps()), (true, vec![]));
    world.fee_floor = 0;
    wait(&mut world, &mut taker, 2);
    assert_eq!([id, bill.id].map(|id| taker.state(id)), [State::Conflicted, State::Confirmed]);
}

#[test]
fn cancelling_a_lost_purchase_does_not_evict_the_payment_that_has_its_coin() {
    let ((mut world, mut seller, mut buyer), (to, payee)) = (market(), stranger(1));
    let (offered, offer) = seller.list(&mut world, 100, 9_000);
    buyer.sync(&mut world);
    seller.place(&mut world, at(20.0, Action::Cancel(offered)));
    let id = attempt(&mut world, &mut buyer, Action::Take(offer)).id;
    let bill = buyer.place(&mut world, send(&to, 1_000)).id;
    let refusal = preview(&mut buyer, &world, Action::Cancel(id)).unwrap_err();
    assert!(matches!(&refusal, Error::WrongState(why) if why.contains(&format!("item {bill}"))));
    wait(&mut world, &mut buyer, 1);
    assert_eq!((buyer.state(id), world.payments_to(&payee)), (State::Conflicted, 1));
}

#[test]
fn a_preview_passes_over_an_offer_that_the_wallet_has_taken_though_providers_refuse_that() {
    let (mut world, mut seller, mut buyer) = market();
    let (_, offer) = seller.list(&mut world, 100, 9_000);
    buyer.sync(&mut world);
    world.fee_floor = 20;
    attempt(&mut world, &mut buyer, Action::Take(offer.clone()));
    let cost = buyer.wallet.rehearse(&world.shown(), &[], &Intent::Take(offer), None, None);
    assert_eq!(cost, Err(Error::BadOffer("this wallet has taken it already")));
}

#[test]
fn a_payment_or_a_list_ends_the_limit_order_that_its_preview_calls_ended() {
    let payee = Payee { to: stranger(1).0, amount: Units(1_000) };
    for action in [send(&payee.to, 1_000), Action::SendMany(vec![payee])] {
        let (mut world, mut maker, mut taker) = market();
        let bought = swap(&mut world, &mut maker, &mut taker);
        let terms = Terms { side: Side::Buy, tokens: Tokens(50), price: 50_000 };
        let (fee_rate, max_fee, lots, allow_crossing) = Default::default();
        let mandate = Mandate { terms, fee_rate, max_fee, lots, ends: Some(60), allow_crossing };
        let mut ties = Ties::default();
        taker.wallet.place_rest(&world.shown(), (0, &mut ties), &mandate, terms.tokens).unwrap();
        world.base.forget_pending();
        let txid = taker.wallet.activity(bought).unwrap().txid.unwrap();
        taker.wallet.submitted(txid, Some("mempool full"));
        let shown = preview(&mut taker, &world, action.clone()).unwrap();
        assert!(format!("{:?}", shown.advice).contains("ends any quote"), "{shown:?}");
        let running = |wallet: &kestrel_wallet::Wallet| {
            (wallet.working_orders().len(), wallet.quote_items().len())
        };
        assert_eq!(running(&taker.wallet), (1, 1));
        attempt(&mut world, &mut taker, action.clone());
        assert_eq!(running(&taker.wallet), (0, 0), "{action:?}");
    }
}

#[test]
fn a_purchase_that_providers_accept_beside_the_offer_that_took_its_coin_says_why_it_counts_for_nothing()
 {
    let (mut world, mut seller, mut buyer) = market();
    let (_, offer) = seller.list(&mut world, 100, 9_000);
    buyer.sync(&mut world);
    world.fee_floor = 5;
    let purchase = attempt(&mut world, &mut buyer, Action::Take(offer));
    let opening = buyer.place(&mut world, at(9.0, crate::trader::sell(50, 9_000)));
    buyer.wallet.submitted(purchase.txid.unwrap(), None::<&str>);
    let item = buyer.wallet.activity(purchase.id).unwrap();
    assert_eq!((item.state, &item.refusal, item.fee), (State::Pending, &None, Some(Units(0))));
    assert!(item.paused.unwrap().contains("a later transaction has one of its coins"));
    let balance = buyer.balance(&world);
    assert_eq!((balance.tokens.pending.0, -balance.coin.pending.0), (0, opening.fee.unwrap().0));
}
