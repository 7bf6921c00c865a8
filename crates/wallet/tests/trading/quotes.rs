//! Live quotes between honest traders, and takers who want more than was quoted.

use bitcoin::Transaction;
use kestrel_ledger::Tokens;
use kestrel_wallet::api::{State, Units};
use kestrel_wallet::{Action, Error, Posting, Share, Side, Stalled, Terms};

use crate::trader::{COIN, TOKENS, Trader, market};
use crate::world::World;

const START: (i128, i128) = (TOKENS as i128, COIN as i128);

fn terms(side: Side) -> Terms {
    Terms { side, tokens: Tokens(300), price: 10_000 }
}

pub fn post(maker: &mut Trader, world: &World, terms: Terms) -> u64 {
    maker.wallet.quote(&world.shown(), 0, &Posting::new(terms, Tokens(1), 60)).unwrap()
}

pub fn share(
    maker: &mut Trader,
    world: &World,
    time: u64,
    quote: u64,
    tokens: u64,
) -> Result<Share, Error> {
    maker.wallet.share(&world.shown(), time, (quote, Tokens(tokens)), &Default::default())
}

/// Trades part of a quote, and leaves the swap in the mempool.
#[track_caller]
pub fn swap(
    world: &mut World,
    maker: &mut Trader,
    taker: &mut Trader,
    quote: u64,
    tokens: u64,
) -> Transaction {
    let (share, shown) = (share(maker, world, 0, quote, tokens).unwrap(), world.shown());
    let (id, psbt) = taker.wallet.propose(&shown, 0, share.terms.mirrored(), &share, None).unwrap();
    let signed = maker.wallet.accept(&shown, 0, &share, psbt).unwrap();
    taker.wallet.complete(id, signed.clone()).unwrap();
    [maker, taker].into_iter().for_each(|trader| trader.flush(world));
    assert!(world.base.pending(&signed.compute_txid()).is_some());
    signed
}

/// Trades part of a quote, mines it, and gives the taker's fee.
pub fn fill(
    world: &mut World,
    maker: &mut Trader,
    taker: &mut Trader,
    quote: u64,
    tokens: u64,
) -> i128 {
    let share = share(maker, world, 0, quote, tokens).unwrap();
    let (id, psbt) =
        taker.wallet.propose(&world.shown(), 0, share.terms.mirrored(), &share, None).unwrap();
    assert_eq!(
        (taker.state(id), taker.wallet.stalled_swaps()),
        (State::Signed, vec![(id, Stalled::Unsigned)])
    );
    let signed = maker.wallet.accept(&world.shown(), 0, &share, psbt.clone()).unwrap();
    maker.save();
    maker.restart(world);
    assert_eq!(
        maker.wallet.accept(&world.shown(), 0, &share, psbt),
        Ok(signed.clone()),
        "it trades once"
    );
    taker.wallet.complete(id, signed).unwrap();
    taker.flush(world);
    assert_eq!((taker.state(id), taker.wallet.stalled_swaps()), (State::Pending, vec![]));
    world.mine(1);
    maker.sync(world);
    taker.sync(world);
    taker.wallet.activity(id).unwrap().fee.unwrap().0
}

#[test]
fn a_quote_is_filled_in_parts_and_never_beyond_its_amount() {
    for (side, sign, prices) in [(Side::Sell, -1, [3_334, 6_667]), (Side::Buy, 1, [3_333, 6_666])] {
        let (mut world, mut maker, mut taker) = market();
        let quote = maker
            .wallet
            .quote(&world.shown(), 0, &Posting::new(terms(side), Tokens(50), 60))
            .unwrap();
        assert!(share(&mut maker, &world, 0, quote, 49).is_err());

        let mut fees = fill(&mut world, &mut maker, &mut taker, quote, 100);
        let rest = maker.wallet.activity(quote).unwrap();
        assert_eq!((rest.state, rest.tokens), (State::Negotiating, Some(Units(sign * 200))));
        assert_eq!(maker.audit(&mut world), (START.0 + sign * 100, START.1 - sign * prices[0]));
        assert!(share(&mut maker, &world, 0, quote, 201).is_err());

        fees += fill(&mut world, &mut maker, &mut taker, quote, 200);
        assert_eq!((maker.state(quote), maker.wallet.open_quotes(0)), (State::Confirmed, vec![]));
        let paid = sign * prices.iter().sum::<i128>();
        assert_eq!(maker.audit(&mut world), (START.0 + sign * 300, START.1 - paid));
        assert_eq!(taker.audit(&mut world), (START.0 - sign * 300, START.1 + paid - fees));
    }
}

#[test]
fn giving_a_share_writes_and_reserves_nothing() {
    let (mut world, mut maker, _) = market();
    let quote = maker
        .wallet
        .quote(&world.shown(), 0, &Posting::new(terms(Side::Sell), Tokens(1), 60))
        .unwrap();
    maker.flush(&mut world);
    let before = (maker.writes.len(), maker.balance(&world));
    (10..100).for_each(|tokens| drop(share(&mut maker, &world, 0, quote, tokens).unwrap()));
    maker.flush(&mut world);
    assert_eq!((maker.writes.len(), maker.balance(&world)), before);
}

#[test]
fn a_quote_that_is_cancelled_or_expired_gives_no_more_shares() {
    for expires in [false, true] {
        let (mut world, mut maker, _) = market();
        let quote = post(&mut maker, &world, terms(Side::Sell));
        maker.save();
        maker.restart(&world);
        share(&mut maker, &world, 59, quote, 100).unwrap();
        if !expires {
            assert_eq!(maker.place(&mut world, Action::Cancel(quote)).fee, Some(Units(0)));
        }
        let time = if expires { 60 } else { 59 };
        assert!(matches!(share(&mut maker, &world, time, quote, 100), Err(Error::WrongState(_))));
        assert_eq!(
            (maker.wallet.open_quotes(time), maker.state(quote)),
            (vec![], State::Cancelled)
        );
        assert_eq!(maker.audit(&mut world), START);
    }
}

#[test]
fn of_two_takers_with_the_same_share_one_trades() {
    let (mut world, mut maker, mut first) = market();
    let mut second = Trader::funded(&mut world, 3);
    [&mut maker, &mut first].into_iter().for_each(|trader| trader.sync(&mut world));
    let quote = maker
        .wallet
        .quote(&world.shown(), 0, &Posting::new(terms(Side::Sell), Tokens(1), 60))
        .unwrap();
    let share = share(&mut maker, &world, 0, quote, 100).unwrap();
    let [(_, won), (lost_id, lost)] = [&mut first, &mut second].map(|taker| {
        taker.wallet.propose(&world.shown(), 0, share.terms.mirrored(), &share, None).unwrap()
    });
    maker.wallet.accept(&world.shown(), 0, &share, won).unwrap();
    assert!(maker.wallet.accept(&world.shown(), 0, &share, lost).is_err());
    assert_eq!(maker.wallet.open_quotes(0)[0].most, Tokens(200));
    maker.flush(&mut world);
    world.mine(1);
    assert_eq!((maker.audit(&mut world).0, first.audit(&mut world).0), (900, 1_100));
    assert_eq!((second.audit(&mut world), second.state(lost_id)), (START, State::Conflicted));
}

#[test]
fn a_fork_ends_no_quote_unless_it_brings_back_a_fill_that_uses_up_the_rest() {
    let (mut world, mut maker, mut taker) = market();
    let quote = post(&mut maker, &world, terms(Side::Sell));
    swap(&mut world, &mut maker, &mut taker, quote, 100);
    for depth in [1, 7, 110] {
        world.mine(depth);
        maker.sync(&mut world);
        world.reorganise(depth, Vec::new());
        maker.sync(&mut world);
        assert_eq!(maker.state(quote), State::Negotiating);
    }

    world.mine(1);
    [&mut maker, &mut taker].into_iter().for_each(|it| it.sync(&mut world));
    let last = swap(&mut world, &mut maker, &mut taker, quote, 200);
    crate::making::back_out(&mut world, &taker, &last);
    world.mine(1);
    maker.sync(&mut world);
    let successor = maker.items()[0].id;
    assert_eq!(maker.state(successor), State::Negotiating);
    world.reorganise(1, vec![last]);
    maker.sync(&mut world);
    assert_eq!([quote, successor].map(|id| maker.state(id)), [State::Confirmed, State::Cancelled]);
}

#[test]
fn a_fill_that_its_maker_was_told_to_order_again_does_not_return_to_its_quote() {
    for (taken, left) in [(100, vec![200]), (300, vec![])] {
        for is_stopped in [true, false] {
            let (mut world, mut maker, mut taker) = market();
            let to = taker.wallet.receive(false).token_address;
            let payment = maker.place(&mut world, crate::trader::send(&to, 10)).id;
            let parent = world.sent.last().unwrap().clone();
            let quote = post(&mut maker, &world, terms(Side::Sell));
            let fill = swap(&mut world, &mut maker, &mut taker, quote, taken);
            crate::orders::agree(&mut maker, &mut world, Action::Cancel(payment));
            match is_stopped {
                true => world.mine(1),
                false => world.mine_only(vec![parent, fill]),
            }
            maker.restart(&world);
            maker.sync(&mut world);
            assert_eq!(maker.state(payment) == State::Cancelled, is_stopped);
            assert_eq!(
                Vec::from_iter(maker.wallet.open_quotes(0).iter().map(|it| it.most.0)),
                left
            );
        }
    }
}

#[test]
fn a_restart_keeps_the_item_of_a_quote_that_a_refused_fill_has_brought_back() {
    let (mut world, mut maker, mut taker) = market();
    let quote = post(&mut maker, &world, terms(Side::Sell));
    let fill = swap(&mut world, &mut maker, &mut taker, quote, 300).compute_txid();
    world.mine_only(Vec::new());
    maker.sync(&mut world);
    for refusal in [Some("mempool min fee not met"), None] {
        maker.wallet.submitted(fill, refusal);
        maker.save();
        let open = maker.wallet.quote_items();
        assert_eq!(open.is_empty(), refusal.is_none());
        maker.restart(&world);
        maker.wallet.follow(&world.shown());
        assert_eq!(maker.wallet.quote_items(), open);
    }
}

#[test]
fn a_quote_that_a_refused_fill_has_brought_back_has_the_time_of_its_listing() {
    let (mut world, mut maker, mut taker) = market();
    let posting = Posting::new(terms(Side::Sell), Tokens(1), 60);
    let quote = maker.wallet.quote(&world.shown(), 7, &posting).unwrap();
    let fill = swap(&mut world, &mut maker, &mut taker, quote, 300).compute_txid();
    let deposit = world.pay(&maker.wallet.receive(true).coin_script, 50_000, 0);
    world.mine_only(vec![world.transaction(deposit.txid).unwrap().clone()]);
    maker.sync(&mut world);
    maker.wallet.submitted(fill, Some("mempool min fee not met"));
    maker.save();
    let [open] = maker.wallet.quote_items()[..] else { panic!("the quote has not returned") };
    assert_ne!(open, quote);
    assert_eq!(maker.items().iter().find(|item| item.id == open).unwrap().time, 7);
}

#[test]
fn a_fill_shares_no_address_with_a_payment_that_its_maker_signs_meanwhile() {
    let (mut world, mut maker, mut taker) = market();
    let quote = post(&mut maker, &world, terms(Side::Sell));
    let (share, shown) = (share(&mut maker, &world, 0, quote, 300).unwrap(), world.shown());
    let payment = crate::trader::send(&crate::steps::stranger(1).0, 10_000);
    let payment = maker.place(&mut world, payment);
    let (_, psbt) = taker.wallet.propose(&shown, 0, share.terms.mirrored(), &share, None).unwrap();
    let fill = maker.wallet.accept(&shown, 0, &share, psbt).unwrap();
    for output in crate::steps::signed(&world, &payment).output {
        let script = output.script_pubkey;
        let is_shared = script.is_p2tr() && fill.output.iter().any(|it| it.script_pubkey == script);
        assert!(!is_shared);
    }
}

#[test]
fn a_fork_brings_back_no_refusal_of_a_fill_that_was_mined_since() {
    let (mut world, mut maker, mut taker) = market();
    let quote = post(&mut maker, &world, terms(Side::Sell));
    let fill = swap(&mut world, &mut maker, &mut taker, quote, 300).compute_txid();
    maker.wallet.submitted(fill, Some("mempool min fee not met"));
    world.mine(1);
    maker.sync(&mut world);
    world.reorganise(1, Vec::new());
    maker.sync(&mut world);
    assert_eq!(maker.items()[0].id, quote);
}

#[test]
fn an_acceptance_that_has_ended_a_refusal_counts_in_no_later_run() {
    let (mut world, mut maker, mut taker) = market();
    let quote = post(&mut maker, &world, terms(Side::Sell));
    let fill = swap(&mut world, &mut maker, &mut taker, quote, 300).compute_txid();
    maker.wallet.submitted(fill, Some("mempool min fee not met"));
    maker.wallet.submitted(fill, None);
    maker.save();
    maker.restart(&world);
    assert!(maker.wallet.unanswered_items().contains(&quote));
}
