//! Cancellations that lose the coin for their fee, also while the wallet is locked.

use kestrel_wallet::api::State;
use kestrel_wallet::{Action, Error, Order};

use crate::cheat::Cheat;
use crate::orders::{agree, preview};
use crate::replacing::at;
use crate::steps::{
    assert_all_free, attempt, dear_cancel, deposit, fork, quoted, shaky_deposit, signed, stranger,
    swap, tend, wait,
};
use crate::trader::{TOKENS, Trader, market, sell, send};
use crate::world::World;

#[test]
fn an_offer_is_cancelled_anew_if_the_fee_came_from_a_deposit_whose_parent_has_lost() {
    let (mut world, mut seller, other) = market();
    let (id, _) = seller.list(&mut world, 100, 9_000);
    let script = seller.wallet.receive(true).coin_script;
    let rival = shaky_deposit(&mut world, &Cheat::new(&other), &script, 50_000);
    wait(&mut world, &mut seller, 1);
    seller.place(&mut world, dear_cancel(id));
    wait(&mut world, &mut seller, 1);
    fork(&mut world, &mut seller, 2, vec![rival]);
    assert_eq!(seller.wallet.lost_cancellations(), [id]);
    assert_eq!(seller.wallet.reconcile(&world.shown()), Ok(vec![(id, Ok(()))]));
    wait(&mut world, &mut seller, 1);
    assert_eq!(seller.state(id), State::Cancelled);
    assert_all_free(&mut world, &mut seller);
}

#[test]
fn an_offer_ends_whoever_wins_between_a_payment_and_its_cancellation() {
    for payment_wins in [false, true] {
        let (mut world, mut seller, _) = market();
        let (id, _) = seller.list(&mut world, 100, 9_000);
        let bill = seller.place(&mut world, send(&stranger(1).0, 100_000));
        seller.place(&mut world, dear_cancel(id));
        let (shown, _) = agree(&mut seller, &mut world, Action::Cancel(bill.id));
        assert_eq!(shown.agreed.stops, [id]);
        if payment_wins {
            world.mine_only(vec![signed(&world, &bill)]);
        }
        wait(&mut world, &mut seller, 2);
        assert_eq!(seller.state(id), State::Cancelled);
        assert_all_free(&mut world, &mut seller);
    }
}

#[test]
fn a_restored_wallet_makes_again_the_cancellation_that_a_fork_has_dropped() {
    let (mut world, mut seller, _) = market();
    let (id, _) = seller.list(&mut world, 100, 9_000);
    seller.place(&mut world, Action::Cancel(id));
    world.mine(1);
    let mut copy = seller.restored(&mut world, 0);
    world.reorganise(1, Vec::new());
    world.base.forget_pending();
    copy.sync(&mut world);
    assert_eq!(copy.wallet.lost_cancellations(), [id]);
    copy.place(&mut world, Action::Cancel(id));
    wait(&mut world, &mut copy, 1);
    assert_eq!(copy.state(id), State::Cancelled);
}

#[test]
fn a_locked_wallet_ends_an_offer_whose_cancellation_was_paid_from_a_purchase_that_loses() {
    for is_undone_by_fork in [false, true] {
        let (mut world, _, mut other) = market();
        let mut seller = Trader::lockable(&mut world, 3);
        let (id, _) = seller.list(&mut world, 400, 50_000);
        other.sync(&mut world);
        let (offered, offer) = other.list(&mut world, 100, 9_000);
        seller.sync(&mut world);
        let rival = other.cancellation(&world, offered);
        seller.place(&mut world, Action::Take(offer));
        wait(&mut world, &mut seller, is_undone_by_fork.into());
        seller.place(&mut world, dear_cancel(id));
        seller.restart(&world);
        world.reorganise(is_undone_by_fork.into(), vec![rival]);
        tend(&mut world, &mut seller);
        assert_eq!((seller.wallet.info().locked, seller.state(id)), (true, State::Cancelled));
        assert_all_free(&mut world, &mut seller);
    }
}

#[test]
fn a_cancellation_that_is_made_anew_is_accepted_though_it_overtakes_the_one_that_evicted_the_first()
{
    let (mut world, mut seller, _) = market();
    let (id, _) = seller.list(&mut world, 100, 9_000);
    let bill = seller.place(&mut world, send(&stranger(1).0, 100_000)).id;
    seller.place(&mut world, dear_cancel(id));
    let paid = world.pay(&seller.wallet.receive(true).coin_script, 50_000, 0).txid;
    world.mine_only(Vec::from_iter(world.transaction(paid).cloned()));
    seller.sync(&mut world);
    let agreed = preview(&mut seller, &world, Action::Cancel(bill)).unwrap().agreed;
    let order = Order { agreed, ..Action::Cancel(bill).into() };
    seller.wallet.place(&world.shown(), 0, &order).unwrap();
    seller.save();
    let parcels: Vec<_> = std::iter::from_fn(|| seller.wallet.poll_send()).collect();
    assert_eq!(parcels.len(), 2);
    for parcel in parcels.into_iter().rev() {
        let verdicts: Vec<_> = parcel.transactions.into_iter().map(|tx| world.send(tx)).collect();
        assert_eq!(verdicts.last(), Some(&Ok(())));
    }
}

#[test]
fn a_cancellation_is_not_made_again_over_a_later_payment_that_has_its_coin() {
    for (is_live, rate) in [(false, 50.0), (false, 2.0), (true, 50.0), (true, 2.0)] {
        let ((mut world, mut maker, mut taker), (to, payee)) = (market(), stranger(1));
        let (_, offer) = maker.list(&mut world, 100, 9_000);
        taker.sync(&mut world);
        world.fee_floor = 20;
        let id = match is_live {
            true => swap(&mut world, &mut maker, &mut taker),
            false => attempt(&mut world, &mut taker, Action::Take(offer)).id,
        };
        assert!(attempt(&mut world, &mut taker, Action::Cancel(id)).refusal.is_some());
        let bill = attempt(&mut world, &mut taker, at(rate, send(&to, 1_000))).id;
        tend(&mut world, &mut taker);
        world.fee_floor = 0;
        wait(&mut world, &mut taker, 2);
        assert_eq!((taker.state(bill), world.payments_to(&payee)), (State::Confirmed, 1));
        assert_all_free(&mut world, &mut taker);
    }
}

#[test]
fn a_copy_does_not_replace_a_cancellation_that_a_fork_has_put_back_in_the_mempool() {
    for is_dropped in [false, true] {
        let (mut world, mut seller, mut other) = market();
        let (id, _) = seller.list(&mut world, TOKENS, 9_000);
        let cancellation = seller.place(&mut world, at(1.0, Action::Cancel(id)));
        wait(&mut world, &mut seller, 1);
        let mut copy = seller.restored(&mut world, 0);
        let to = other.wallet.receive(false).token_address;
        let bill = seller.place(&mut world, at(1.0, send(&to, 400))).id;
        world.reorganise(1, Vec::new());
        if is_dropped {
            world.base.forget_pending();
        }
        tend(&mut world, &mut copy);
        let item = copy.wallet.activity(id).unwrap();
        assert_eq!((item.txid, item.fee), (cancellation.txid, cancellation.fee));
        assert_eq!(item.state, State::Cancelled);
        wait(&mut world, &mut seller, 1);
        assert_eq!(seller.state(bill), State::Confirmed);
        assert_eq!(copy.audit(&mut world), seller.audit(&mut world));
    }
}

#[test]
fn a_locked_wallet_ends_an_offer_though_a_later_payment_keeps_the_coin_for_the_fee() {
    let (mut world, ..) = market();
    let mut seller = Trader::lockable(&mut world, 3);
    world.replaces = false;
    let bill = seller.place(&mut world, send(&stranger(1).0, 100_000)).id;
    let id = seller.place(&mut world, sell(100, 9_000)).id;
    seller.place(&mut world, send(&stranger(2).0, 100_000));
    let paid = world.pay(&seller.wallet.receive(true).coin_script, 50_000, 0).txid;
    world.mine_only(Vec::from_iter(world.transaction(paid).cloned()));
    seller.sync(&mut world);
    for id in [bill, id] {
        attempt(&mut world, &mut seller, Action::Cancel(id));
    }
    seller.restart(&world);
    (0..2).for_each(|_| tend(&mut world, &mut seller));
    assert_eq!((seller.wallet.info().locked, seller.state(id)), (true, State::Cancelled));
    assert_all_free(&mut world, &mut seller);
}

#[test]
fn nothing_is_built_on_a_swap_whose_cancellation_is_lost() {
    let (mut world, mut maker, mut taker) = market();
    // Another copy spends the coin that will pay for the cancellation.
    let bill = maker.copied(&world).place(&mut world, send(&stranger(1).0, 1_000));
    let ((quote, ask), shown) = (quoted(&world, &mut maker), world.shown());
    let share = maker.wallet.share(&shown, 0, (quote, ask.tokens), &Default::default()).unwrap();
    let (_, psbt) = taker.wallet.propose(&shown, 0, ask.mirrored(), &share, None).unwrap();
    maker.wallet.accept(&shown, 0, &share, psbt).unwrap();
    maker.flush(&mut world);
    world.replaces = false;
    attempt(&mut world, &mut maker, Action::Cancel(quote));
    world.replaces = true;
    world.mine_only(vec![signed(&world, &bill)]);
    maker.sync(&mut world);
    assert_eq!(maker.wallet.lost_cancellations(), [quote]);
    // The wallet sends nothing that rests on what its owner has called off.
    let refusal = maker.order(&mut world, sell(1, 900)).unwrap_err();
    assert!(matches!(refusal, Error::InsufficientTokens { .. }), "{refusal:?}");
}

#[test]
fn a_locked_wallet_ends_an_offer_if_the_fee_is_lost_and_another_version_of_a_payment_wins() {
    let (mut world, _, other) = market();
    let mut seller = Trader::lockable(&mut world, 3);
    let (id, _) = seller.list(&mut world, 400, 50_000);
    let bill = seller.place(&mut world, send(&stranger(1).0, 100_000));
    seller.place(&mut world, Action::Bump(bill.id));
    let script = seller.wallet.receive(true).coin_script;
    let rival = shaky_deposit(&mut world, &Cheat::new(&other), &script, 50_000);
    wait(&mut world, &mut seller, 1);
    seller.place(&mut world, dear_cancel(id));
    seller.restart(&world);
    let first_version = signed(&world, &bill);
    fork(&mut world, &mut seller, 1, vec![rival, first_version]);
    tend(&mut world, &mut seller);
    assert_eq!((seller.wallet.info().locked, seller.state(id)), (true, State::Cancelled));
    assert_all_free(&mut world, &mut seller);
}

#[test]
fn a_cancellation_that_is_made_anew_does_not_pay_for_all_that_rested_on_the_lost_one() {
    let (mut world, mut seller, other) = market();
    let (id, _) = seller.list(&mut world, 100, 9_000);
    seller.place(&mut world, Action::Send { to: stranger(2).0, amount: None });
    let script = seller.wallet.receive(true).coin_script;
    wait(&mut world, &mut seller, 1);
    shaky_deposit(&mut world, &Cheat::new(&other), &script, 500_000);
    wait(&mut world, &mut seller, 1);
    let agreed = seller.place(&mut world, dear_cancel(id)).fee;
    wait(&mut world, &mut seller, 1);
    seller.place(&mut world, at(400.0, send(&stranger(1).0, 100_000)));
    wait(&mut world, &mut seller, 1);
    world.reorganise(3, Vec::new());
    world.base.forget_pending();
    crate::steps::deposit(&mut world, &mut seller, 900_000);
    assert_eq!(seller.wallet.lost_cancellations(), [id]);
    tend(&mut world, &mut seller);
    let item = seller.wallet.activity(id).unwrap();
    assert!(item.state == State::Cancelled && item.fee <= agreed, "{item:?} for {agreed:?}");
}

#[test]
fn a_restored_wallet_asks_for_one_unlock_while_it_could_not_cancel_an_offer_anew() {
    let (mut world, ..) = market();
    let mut seller = Trader::lockable(&mut world, 3);
    let (id, _) = seller.list(&mut world, 100, 9_000);
    let mut copy = seller.backed_up(&world);
    seller.place(&mut world, dear_cancel(id));
    world.mine(1);
    tend(&mut world, &mut copy);
    assert!(copy.wallet.activity(id).unwrap().paused.unwrap().contains("unlock"));
    copy.unlock();
    tend(&mut world, &mut copy);
    copy.wallet.lock();
    assert_eq!(copy.wallet.activity(id).unwrap().paused, None);
}

#[test]
fn pending_does_not_count_a_lost_cancellation_that_is_never_sent() {
    let mut world = World::new();
    let mut trader = Trader::new(&mut world, 1);
    deposit(&mut world, &mut trader, 1_000_000);
    let first = trader.place(&mut world, send(&stranger(1).0, 100_000));
    let payment = signed(&world, &first);
    let cancellation = trader.place(&mut world, Action::Cancel(first.id));
    let if_cancelled = trader.balance(&world).coin.pending;
    wait(&mut world, &mut trader, 1);
    fork(&mut world, &mut trader, 1, vec![payment]);
    let second = trader.place(&mut world, send(&stranger(2).0, 100_000));
    fork(&mut world, &mut trader, 2, Vec::new());
    trader.wallet.submitted(second.txid.unwrap(), Some("bad-txns-inputs-missingorspent"));
    trader.save();
    assert!(world.base.pending(&cancellation.txid.unwrap()).is_none());
    let pending = trader.balance(&world).coin.pending;
    assert_ne!(pending, if_cancelled);
}
