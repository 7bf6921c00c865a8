//! Cancelling payments, offers and fills, and the versions that forks bring back.

use kestrel_wallet::api::{Requote, State, Units};
use kestrel_wallet::{Action, Error};

use crate::cheat::{Cheat, build, output};
use crate::orders::agree;
use crate::replacing::at;
use crate::steps::{assert_all_free, deposit, fork, quoted, signed, stranger, wait};
use crate::trader::{COIN, TOKENS, market, offer_of, sell, send};

#[test]
fn a_preview_does_not_say_that_it_stops_an_item_with_a_version_that_goes_on() {
    let ((mut world, mut payer, _), (to, payee)) = (market(), stranger(1));
    deposit(&mut world, &mut payer, 200_000);
    let first = payer.place(&mut world, send(&stranger(2).0, 50_000)).id;
    wait(&mut world, &mut payer, 1);
    let bill = payer.place(&mut world, at(1.0, send(&to, COIN - 1_000))).id;
    payer.place(&mut world, at(100.0, Action::Bump(bill)));
    fork(&mut world, &mut payer, 1, Vec::new());
    let (shown, _) = agree(&mut payer, &mut world, Action::Cancel(first));
    assert_eq!((shown.agreed.stops, payer.state(bill)), (vec![], State::Pending));
    assert!(shown.advice.warning.unwrap().contains("Another version does not, and goes on"));
    wait(&mut world, &mut payer, 2);
    assert_eq!((payer.state(first), world.payments_to(&payee)), (State::Cancelled, 1));
}

#[test]
fn a_payment_that_has_read_cancelled_is_never_sent_again_and_can_be_cancelled() {
    let ((mut world, mut payer, _), (to, payee)) = (market(), stranger(1));
    let slip = payer.place(&mut world, send(&stranger(2).0, 100_000));
    let rent = payer.place(&mut world, send(&to, 200_000)).id;
    agree(&mut payer, &mut world, Action::Cancel(slip.id));
    wait(&mut world, &mut payer, 1);
    assert_eq!(payer.state(rent), State::Cancelled);
    let revived = signed(&world, &slip);
    fork(&mut world, &mut payer, 1, vec![revived]);
    payer.restart(&world);
    wait(&mut world, &mut payer, 2);
    let item = payer.wallet.activity(rent).unwrap();
    assert_eq!((item.state, world.payments_to(&payee)), (State::Reorged, 0));
    assert!(item.paused.unwrap().contains("possible again"));
    assert_eq!(payer.balance(&world).coin.pending, Units(0));
    payer.place(&mut world, Action::Cancel(rent));
    wait(&mut world, &mut payer, 1);
    assert_eq!(payer.state(rent), State::Cancelled);
    assert_all_free(&mut world, &mut payer);
}

#[test]
fn a_purchase_that_has_read_conflicted_is_not_sent_again() {
    let (mut world, mut seller, mut buyer) = market();
    let (offered, offer) = seller.list(&mut world, 100, 9_000);
    buyer.sync(&mut world);
    let id = buyer.place(&mut world, Action::Take(offer.clone())).id;
    let cancellation = seller.cancellation(&world, offered);
    world.mine_only(vec![cancellation]);
    buyer.sync(&mut world);
    assert_eq!(buyer.state(id), State::Conflicted);
    world.reorganise(1, Vec::new());
    world.base.forget_pending();
    wait(&mut world, &mut buyer, 2);
    assert_eq!((buyer.state(id), buyer.audit(&mut world).0), (State::Reorged, TOKENS.into()));
    buyer.place(&mut world, Action::Cancel(id));
    wait(&mut world, &mut buyer, 1);
    assert_ne!(buyer.place(&mut world, Action::Take(offer)).id, id);
}

#[test]
fn a_replacement_that_has_lost_does_not_evict_a_later_payment_after_a_fork() {
    for replace in [Action::Cancel, Action::Bump] {
        let ((mut world, mut payer, _), (to, payee)) = (market(), stranger(1));
        let first = payer.place(&mut world, send(&stranger(2).0, 100_000));
        payer.place(&mut world, at(20.0, replace(first.id)));
        world.mine_only(vec![signed(&world, &first)]);
        payer.sync(&mut world);
        payer.place(&mut world, send(&to, 200_000));
        fork(&mut world, &mut payer, 1, Vec::new());
        payer.restart(&world);
        assert_eq!(payer.state(first.id), State::Reorged);
        wait(&mut world, &mut payer, 2);
        assert_eq!((payer.state(first.id), world.payments_to(&payee)), (State::Confirmed, 1));
    }
}

#[test]
fn an_offer_that_was_bumped_and_cancelled_ends_whichever_opening_is_mined() {
    let (mut world, mut seller, mut buyer) = market();
    let item = seller.place(&mut world, sell(100, 9_000));
    let first = world.transaction(offer_of(&item).outpoint.txid).unwrap().clone();
    seller.place(&mut world, Action::Bump(item.id));
    seller.place(&mut world, Action::Cancel(item.id));
    world.mine_only(vec![first]);
    wait(&mut world, &mut seller, 1);
    buyer.sync(&mut world);
    assert_eq!(buyer.order(&mut world, Action::Take(offer_of(&item))), Err(Error::OfferUnknown));
    assert_all_free(&mut world, &mut seller);
}

#[test]
fn an_offer_whose_opening_is_under_the_fee_floor_can_be_cancelled() {
    for is_mined_anyway in [false, true] {
        let (mut world, mut seller, _) = market();
        world.fee_floor = 5;
        let item = seller.order(&mut world, at(1.0, sell(100, 9_000))).unwrap();
        let opening = world.offered.last().unwrap().clone();
        seller.place(&mut world, at(20.0, Action::Cancel(item.id)));
        if is_mined_anyway {
            world.sent.push(opening.clone());
            world.mine_only(vec![opening]);
        }
        wait(&mut world, &mut seller, 1);
        assert_eq!(seller.state(item.id), State::Cancelled);
        assert_all_free(&mut world, &mut seller);
    }
}

#[test]
fn an_offer_never_names_its_opening() {
    let (mut world, mut seller, _) = market();
    let bill = seller.place(&mut world, send(&stranger(1).0, 100_000)).id;
    let stopped = seller.place(&mut world, sell(100, 9_000)).id;
    agree(&mut seller, &mut world, Action::Cancel(bill));
    let item = seller.wallet.activity(stopped).unwrap();
    assert_eq!((item.state, item.txid), (State::Cancelling, None));
    wait(&mut world, &mut seller, 1);

    let (coin, keys) = (Cheat::new(&seller).coin(&world), Cheat::new(&seller));
    let lost = seller.place(&mut world, sell(100, 9_000)).id;
    world.send(keys.sign(&world, build(&[coin], vec![output(COIN / 2, &stranger(1).1)]))).unwrap();
    wait(&mut world, &mut seller, 1);
    let item = seller.wallet.activity(lost).unwrap();
    assert_eq!((item.state, item.txid), (State::Conflicted, None));
}

#[test]
fn cancelling_a_fill_leaves_alone_a_quote_that_has_been_opened_again() {
    let (mut world, mut maker, mut taker) = market();
    let ((quote, ask), shown) = (quoted(&world, &mut maker), world.shown());
    let share = maker.wallet.share(&shown, 0, (quote, ask.tokens), &Default::default()).unwrap();
    let (_, psbt) = taker.wallet.propose(&shown, 0, ask.mirrored(), &share, None).unwrap();
    maker.wallet.accept(&shown, 0, &share, psbt).unwrap();
    let more = Requote { price: Units(60_000), tokens: Some(Units(200)), ..Requote::default() };
    maker.wallet.requote(&shown, 0, quote, &more).unwrap();
    let reopened = maker.items()[0].id;
    assert_eq!((reopened > quote, maker.state(reopened)), (true, State::Negotiating));
    agree(&mut maker, &mut world, Action::Cancel(quote));
    assert_eq!(maker.state(reopened), State::Negotiating);
}

#[test]
fn an_offer_whose_sale_a_fork_has_removed_reads_open_and_is_listed() {
    let (mut world, mut seller, mut buyer) = market();
    let (id, offer) = seller.list(&mut world, 100, 9_000);
    buyer.sync(&mut world);
    let parent = buyer.place(&mut world, send(&stranger(1).0, 100_000)).id;
    buyer.place(&mut world, Action::Take(offer.clone()));
    wait(&mut world, &mut seller, 1);
    fork(&mut world, &mut buyer, 1, Vec::new());
    agree(&mut buyer, &mut world, Action::Cancel(parent));
    wait(&mut world, &mut seller, 2);
    assert_eq!(seller.wallet.open_offers(), [offer]);
    for _ in 0..2 {
        let item = seller.wallet.activity(id).unwrap();
        assert_eq!((item.state, item.offer.unwrap().open), (State::Reorged, true));
        seller.restart(&world);
    }
}

#[test]
fn a_stopped_item_advises_no_cancellation_while_that_of_its_parent_is_on_its_way_back() {
    let (mut world, mut payer, _) = market();
    let slip = payer.place(&mut world, send(&stranger(2).0, 100_000)).id;
    let rent = payer.place(&mut world, send(&stranger(1).0, 200_000)).id;
    agree(&mut payer, &mut world, Action::Cancel(slip));
    wait(&mut world, &mut payer, 1);
    fork(&mut world, &mut payer, 1, Vec::new());
    let item = payer.wallet.activity(rent).unwrap();
    assert_eq!((item.state, item.paused), (State::Cancelling, None));
    wait(&mut world, &mut payer, 1);
    assert_eq!(payer.state(rent), State::Cancelled);
}

#[test]
fn a_cancellation_that_no_full_node_would_take_is_refused() {
    let (mut world, mut maker, mut taker) = market();
    maker.place(&mut world, send(&crate::steps::stranger(1).0, 9_000));
    crate::steps::swap(&mut world, &mut maker, &mut taker);
    let fill = maker.items()[0].id;
    let refusal = maker.order(&mut world, Action::Cancel(fill));
    assert!(matches!(refusal, Err(kestrel_wallet::Error::InsufficientCoin { .. })), "{refusal:?}");
    assert_eq!(maker.state(fill), State::Pending);
}

#[test]
fn a_revived_purchase_says_so_while_a_later_order_races_it() {
    let (mut world, mut seller, mut buyer) = market();
    let (id, offer) = seller.list(&mut world, 100, 9_000);
    buyer.sync(&mut world);
    let purchase = buyer.place(&mut world, Action::Take(offer)).id;
    world.mine_only(vec![seller.cancellation(&world, id)]);
    buyer.sync(&mut world);
    buyer.place(&mut world, send(&stranger(1).0, 50_000));
    fork(&mut world, &mut buyer, 1, Vec::new());
    let item = buyer.wallet.activity(purchase).unwrap();
    assert_eq!(item.state, State::Reorged);
    assert!(item.paused.unwrap().contains("a later item"));
}

#[test]
fn a_limit_order_whose_cancellations_are_refused_is_cancelled_again_at_a_higher_rate() {
    let (mut world, mut seller, _) = crate::trader::market();
    let order = crate::steps::two_lots(&mut world, &mut seller);
    world.fee_floor = 5;
    for (rate, state) in [(2.0, State::Cancelling), (20.0, State::Cancelled)] {
        let cancel = crate::replacing::at(rate, Action::Cancel(order));
        crate::steps::attempt(&mut world, &mut seller, cancel);
        crate::steps::wait(&mut world, &mut seller, 1);
        assert_eq!(seller.state(order), state);
    }
    crate::steps::assert_all_free(&mut world, &mut seller);
}
