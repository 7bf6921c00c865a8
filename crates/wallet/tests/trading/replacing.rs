//! Speeding up and stopping what is on its way.

use bitcoin::{OutPoint, Txid};
use kestrel_ledger::Tokens;
use kestrel_wallet::api::{Activity, RefusedPart, State, Units};
use kestrel_wallet::{Action, Error, Order, Posting, Side, Terms};

use crate::cheat::{Cheat, build, output, prevout};
use crate::orders::{agree, preview};
use crate::trader::{COIN, TOKENS, Trader, market, sell, send};
use crate::world::World;

pub fn at(rate: f64, action: Action) -> Order {
    Order { fee_rate: Some(rate), ..action.into() }
}

fn refused(item: &Activity) -> Option<RefusedPart> {
    item.refusal.as_ref().map(|refusal| refusal.of)
}

/// The fee rate of some transactions together, by the chain's own figures.
pub fn rate_of(world: &World, txids: &[Option<Txid>]) -> f64 {
    let txs = || txids.iter().map(|txid| world.transaction(txid.unwrap()).unwrap());
    let spent = txs().flat_map(|tx| &tx.input).map(|it| prevout(world, it.previous_output).value);
    let made = txs().flat_map(|tx| &tx.output).map(|output| output.value);
    let fee = spent.sum::<bitcoin::Amount>() - made.sum();
    fee.to_sat() as f64 / txs().map(|tx| tx.vsize()).sum::<usize>() as f64
}

/// A payment that its payee has spent at once, for a fee that no usual replacement beats.
fn pinned() -> (World, Trader, Trader, Activity) {
    let (mut world, mut payer, mut payee) = market();
    let to = payee.wallet.receive(false);
    let item = payer.place(&mut world, send(&to.coin_address, 100_000));
    let onward =
        build(&[OutPoint::new(item.txid.unwrap(), 0)], vec![output(50_000, &to.coin_script)]);
    world.send(Cheat::new(&payee).sign(&world, onward)).unwrap();
    (world, payer, payee, item)
}

#[test]
fn a_refused_replacement_leaves_the_payment_shown_and_counted() {
    for (is_bump, part, state) in [
        (true, RefusedPart::Bump, State::Pending),
        (false, RefusedPart::Cancellation, State::Cancelling),
    ] {
        let (mut world, mut payer, _, first) = pinned();
        let pending = payer.balance(&world).coin.pending;
        let action = if is_bump { Action::Bump(first.id) } else { Action::Cancel(first.id) };
        payer.order(&mut world, action).unwrap();
        for _ in 0..2 {
            let item = payer.wallet.activity(first.id).unwrap();
            assert_eq!((item.state, refused(&item), &item.rejected), (state, Some(part), &None));
            assert_eq!((item.txid, item.fee), (first.txid, first.fee));
            assert_eq!(payer.balance(&world).coin.pending, pending);
            payer.restart(&world);
            payer.sync(&mut world);
        }
        payer.wallet.resend();
        let sent: Vec<_> =
            std::iter::from_fn(|| payer.wallet.poll_send()).map(|it| it.txid).collect();
        assert_eq!(
            sent.contains(&first.txid.unwrap()),
            is_bump,
            "only what is still wanted is sent"
        );
        world.mine(1);
        assert_eq!(payer.audit(&mut world).1, COIN as i128 + pending.0);
    }
}

#[test]
fn a_payment_that_can_not_be_replaced_is_sped_up_by_a_child() {
    let (mut world, mut payer, _, first) = pinned();
    payer.order(&mut world, Action::Bump(first.id)).unwrap();
    let (_, child) = agree(&mut payer, &mut world, at(20.0, Action::Bump(first.id)));
    assert!((20.0..20.5).contains(&rate_of(&world, &[first.txid, child.txid])));
    world.mine(1);
    payer.audit(&mut world);
    assert_eq!([first.id, child.id].map(|id| payer.state(id)), [State::Confirmed; 2]);
}

#[test]
fn a_cancellation_that_a_buyer_beats_is_what_is_refused() {
    let (mut world, mut seller, mut buyer) = market();
    let (id, offer) = seller.list(&mut world, 400, 50_000);
    buyer.sync(&mut world);
    buyer.place(&mut world, Action::Take(offer));
    let fee = seller.wallet.activity(id).unwrap().fee;
    let item = seller.order(&mut world, Action::Cancel(id)).unwrap();
    assert_eq!(item.fee, fee);
    assert_eq!((item.state, refused(&item)), (State::Cancelling, Some(RefusedPart::Cancellation)));
    assert_eq!(seller.balance(&world).tokens.offered, Units(400));
    world.mine(1);
    seller.audit(&mut world);
    assert_eq!(
        (seller.state(id), seller.wallet.activity(id).unwrap().refusal),
        (State::Confirmed, None)
    );
}

#[test]
fn a_payment_is_stopped_with_those_that_spent_its_change_if_the_trader_agrees() {
    for loses in [false, true] {
        let (mut world, mut payer, mut payee) = market();
        let to = payee.wallet.receive(false);
        let later = [send(&to.coin_address, 1_000), send(&to.token_address, 5), sell(7, 900)];
        let [parent, child, offer] = later.map(|action| payer.place(&mut world, action));
        let refusal = payer.order(&mut world, Action::Cancel(parent.id)).unwrap_err();
        assert!(matches!(&refusal, Error::Changed(why) if why.contains("items 4, 5")), "{refusal}");

        let (shown, _) = agree(&mut payer, &mut world, Action::Cancel(parent.id));
        assert!(shown.advice.warnings[0].contains("also stops items 4, 5"));
        payer.restart(&world);
        let states = |payer: &Trader| [&parent, &child, &offer].map(|item| payer.state(item.id));
        assert_eq!(states(&payer), [State::Cancelling; 3]);
        assert_eq!(
            std::iter::from_fn(|| payer.wallet.poll_send()).count(),
            1,
            "nothing stopped is sent"
        );
        if loses {
            world.mine_only(vec![world.transaction(parent.txid.unwrap()).unwrap().clone()]);
            payer.sync(&mut world);
            assert_eq!(states(&payer), [State::Confirmed, State::Pending, State::Signed]);
        } else {
            world.mine(1);
            assert_eq!(payer.audit(&mut world), (TOKENS.into(), COIN as i128 - shown.fee.0));
            assert_eq!(states(&payer), [State::Cancelled; 3]);
            assert_eq!(payee.audit(&mut world), (TOKENS.into(), COIN.into()));
        }
    }
}

#[test]
fn a_payment_is_mined_at_its_rate_whatever_its_parents_pay() {
    let (mut world, mut payer, mut payee) = market();
    let to = payee.wallet.receive(false).coin_address;
    let parent = payer.place(&mut world, at(1.0, send(&to, 1_000)));
    let child = payer.place(&mut world, at(10.0, send(&to, 1_000)));
    assert!((10.0..10.2).contains(&rate_of(&world, &[parent.txid, child.txid])));
    let (_, third) = agree(&mut payer, &mut world, at(30.0, Action::Bump(parent.id)));
    assert!((30.0..31.0).contains(&rate_of(&world, &[parent.txid, child.txid, third.txid])));
    world.mine(1);
    assert_eq!(payee.audit(&mut world).1, COIN as i128 + 2_000);
    payer.audit(&mut world);
}

#[test]
fn either_side_can_speed_up_a_live_swap() {
    let (mut world, mut maker, mut taker) = market();
    let (ask, shown) =
        (Terms { side: Side::Sell, tokens: Tokens(300), price: 90_000 }, world.shown());
    let quote = maker.wallet.quote(&shown, 0, &Posting::new(ask, Tokens(1), 60)).unwrap();
    let share = maker.wallet.share(&shown, 0, (quote, ask.tokens), &Default::default()).unwrap();
    let (id, psbt) = taker.wallet.propose(&shown, 0, ask.mirrored(), &share, None).unwrap();
    let swap = maker.wallet.accept(&shown, 0, &share, psbt).unwrap();
    taker.wallet.complete(id, swap.clone()).unwrap();
    for (trader, id) in [(&mut maker, quote), (&mut taker, id)] {
        let (_, child) = agree(trader, &mut world, at(20.0, Action::Bump(id)));
        assert!((20.0..20.5).contains(&rate_of(&world, &[Some(swap.compute_txid()), child.txid])));
    }
    world.mine(1);
    assert_eq!((maker.audit(&mut world).0, taker.audit(&mut world).0), (700, 1_300));
}

#[test]
fn only_a_sweep_pays_a_higher_fee_out_of_its_amount() {
    let (mut world, mut payer, mut payee) = market();
    let to = payee.wallet.receive(false).coin_address;
    let sweep = payer.place(&mut world, at(1.0, Action::Send { to: to.clone(), amount: None }));
    payer.restart(&world);
    let (shown, bumped) = agree(&mut payer, &mut world, at(20.0, Action::Bump(sweep.id)));
    assert!(shown.advice.warnings[0].contains("out of the payment"));
    assert!((20.0..20.5).contains(&rate_of(&world, &[bumped.txid])));
    world.mine(1);
    assert_eq!(payer.audit(&mut world).1, 0);
    assert_eq!(payee.audit(&mut world).1, 2 * COIN as i128 - shown.fee.0);

    let to = payer.wallet.receive(false).coin_address;
    let exact = payee.place(&mut world, at(1.0, send(&to, 2 * COIN - shown.fee.0 as u64 - 300)));
    assert_eq!(world.transaction(exact.txid.unwrap()).unwrap().output.len(), 1);
    let refusal = payee.order(&mut world, Action::Bump(exact.id));
    let refusal = refusal.unwrap_err();
    assert_eq!(refusal.code(), "insufficient_coin");
    assert!(refusal.to_string().contains("cancel item"), "{refusal}");
}

#[test]
fn the_preview_of_a_bump_says_that_an_offers_text_ends() {
    let (mut world, mut seller, _) = market();
    let id = seller.place(&mut world, sell(5, 900)).id;
    let warning = preview(&mut seller, &world, Action::Bump(id)).unwrap().advice.warning.unwrap();
    assert!(warning.contains("will stop working"), "{warning}");
}

#[test]
fn an_item_that_rests_on_a_removed_deposit_can_be_cancelled_and_says_why_it_can_not_be_sped_up() {
    let (mut world, mut payer, _) = market();
    let mut payee = Trader::new(&mut world, 3);
    let to = payee.wallet.receive(false);
    (0..4).for_each(|_| _ = world.pay(&to.coin_script, COIN, 0));
    world.mine(1);
    // The payee never sees the deposit's parent, so it can't replay the deposit while that is out.
    payer.sync(&mut world);
    payer.place(&mut world, sell(1, 100));
    payer.place(&mut world, send(&to.token_address, 133));
    world.mine(1);
    payee.sync(&mut world);
    let item = payee.place(&mut world, sell(1, 100));
    let back = payee.place(&mut world, send(&payer.wallet.receive(false).token_address, 5));
    world.reorganise(1, Vec::new());
    payee.sync(&mut world);

    let refusal = payee.order(&mut world, Action::Bump(back.id)).unwrap_err();
    assert!(
        matches!(&refusal, Error::WrongState(why) if why.contains("a reorganisation removed")),
        "{refusal:?}"
    );
    // A cancellation pays only the wallet itself, so it can lose nothing.
    payee.order(&mut world, Action::Cancel(back.id)).unwrap();
    let agreed = preview(&mut payee, &world, Action::Cancel(item.id)).unwrap().agreed;
    payee.order(&mut world, Order { agreed, ..Action::Cancel(item.id).into() }).unwrap();

    payer.sync(&mut world);
    world.mine(7);
    assert_eq!(payee.audit(&mut world).0, 133);
    assert_eq!(payee.state(item.id), State::Cancelled);
}

#[test]
fn a_lost_purchase_is_cancelling_while_its_cancellation_is_on_its_way() {
    for is_refused in [false, true] {
        let (mut world, mut seller, mut buyer) = market();
        let (offered, offer) = seller.list(&mut world, 100, 9_000);
        let before = buyer.audit(&mut world).1;
        let id = buyer.place(&mut world, Action::Take(offer)).id;
        let fee = buyer.place(&mut world, Action::Cancel(id)).fee.unwrap();
        let rival = seller.cancellation(&world, offered);
        if is_refused {
            world.base.forget_pending();
            world.fee_floor = 1_000;
        }
        world.mine_only(vec![rival]);
        buyer.sync(&mut world);
        let (meanwhile, end, fee) = match is_refused {
            true => (State::Conflicted, State::Conflicted, Units(0)),
            false => (State::Cancelling, State::Cancelled, fee),
        };
        let facts = |it: &Trader| it.wallet.activity(id).map(|it| (it.state, it.fee)).unwrap();
        for _ in 0..2 {
            assert_eq!(buyer.audit(&mut world).1, before);
            assert_eq!(facts(&buyer), (meanwhile, Some(fee)));
            buyer.restart(&world);
        }
        world.mine(1);
        assert_eq!(buyer.audit(&mut world).1, before - fee.0);
        assert_eq!(facts(&buyer), (end, Some(fee)));
    }
}

#[test]
fn a_payment_that_no_provider_has_answered_for_says_so_and_is_sent_again_while_it_is_wanted() {
    for is_cancelled in [false, true] {
        let ((mut world, mut payer, _), (to, payee)) = (market(), crate::steps::stranger(1));
        payer.wallet.place(&world.shown(), 0, &send(&to, 9_000).into()).unwrap();
        payer.save();
        let (id, txid) = (payer.items()[0].id, payer.wallet.poll_send().unwrap().txid);
        payer.wallet.submitted(txid, kestrel_messages::Verdict::Unanswered);
        assert!(payer.items()[0].paused.as_ref().unwrap().contains("no provider has answered"));
        if is_cancelled {
            payer.place(&mut world, Action::Cancel(id));
        }
        payer.flush(&mut world);
        assert_eq!(
            (world.transaction(txid).is_none(), &payer.items()[0].paused),
            (is_cancelled, &None)
        );
        world.mine(1);
        assert_eq!(world.payments_to(&payee), usize::from(!is_cancelled));
    }
}
