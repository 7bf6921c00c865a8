//! A maker's stock, its fee budget, changes of its quotes, and fills that fail.

use kestrel_ledger::Tokens;
use kestrel_wallet::api::{Activity, Change, Kind, Requote, State, Units};
use kestrel_wallet::{Action, Error, FeeLimit, Posting, Side, Stalled, Terms};

use crate::cheat::{Cheat, build, output, prevout};
use crate::quotes::{post, share, swap};
use crate::replacing::at;
use crate::steps::{fork, shaky_deposit, wait};
use crate::trader::{COIN, TOKENS, Trader, market, send};
use crate::world::World;

const ASK: Terms = Terms { side: Side::Sell, tokens: Tokens(500), price: 500_000 };

fn restock(maker: &mut Trader, world: &mut World) -> Vec<Activity> {
    let ids = maker.wallet.restock(&world.shown(), 0).unwrap();
    maker.flush(world);
    ids.into_iter().map(|id| maker.wallet.activity(id).unwrap()).collect()
}

fn left(maker: &mut Trader) -> Vec<u64> {
    maker.wallet.open_quotes(0).iter().map(|quote| quote.most.0).collect()
}

fn crowd(world: &mut World, count: u8) -> Vec<Trader> {
    let mut takers: Vec<_> = (10..10 + count).map(|number| Trader::funded(world, number)).collect();
    takers.iter_mut().for_each(|taker| taker.sync(world));
    takers
}

#[test]
fn one_deposit_serves_twenty_takers_at_once_and_fifty_from_the_next_block_on() {
    for side in [Side::Sell, Side::Buy] {
        let (mut world, mut maker, _) = market();
        let mut takers = crowd(&mut world, 50);
        maker.sync(&mut world);
        let quote = post(&mut maker, &world, Terms { side, tokens: Tokens(800), price: 800_000 });
        let [split] = &restock(&mut maker, &mut world)[..] else { panic!("no one split") };
        assert_eq!(
            (split.quote, split.tokens, split.coin),
            (Some(quote), Some(Units(0)), Some(Units(0)))
        );
        for count in [20, 50] {
            for taker in &mut takers[..count] {
                swap(&mut world, &mut maker, taker, quote, 10);
                assert_eq!(restock(&mut maker, &mut world), []);
            }
            assert!(world.longest_chain() <= 25);
            world.mine(1);
            takers.iter_mut().chain([&mut maker]).for_each(|trader| trader.sync(&mut world));
            let is_mined = |it: &&Activity| {
                it.quote == Some(quote) && it.depth == Some(0) && it.kind != Kind::Send
            };
            assert_eq!(maker.items().iter().filter(is_mined).count(), count);
        }
        let sign = if side == Side::Sell { -1 } else { 1 };
        let paid = sign * 700_000 + split.fee.unwrap().0;
        assert_eq!(maker.audit(&mut world), (1_000 + sign * 700, i128::from(COIN) - paid));
    }
}

#[test]
fn a_maker_offers_no_swap_that_would_overfill_a_chain() {
    let (mut world, mut maker, _) = market();
    let mut takers = crowd(&mut world, 21);
    maker.sync(&mut world);
    let quote = post(&mut maker, &world, ASK);
    takers.iter_mut().for_each(|taker| _ = swap(&mut world, &mut maker, taker, quote, 10));
    assert!(share(&mut maker, &world, 0, quote, 10).is_err());
    assert!(maker.wallet.activity(quote).unwrap().paused.is_some());
    world.mine(1);
    maker.sync(&mut world);
    assert_eq!(left(&mut maker), [290]);
}

#[test]
fn splitting_costs_no_more_than_the_budget_that_was_shown() {
    for (budget, outputs) in [(None, 12), (Some(800), 4), (Some(300), 1), (Some(0), 1)] {
        let (mut world, mut maker, _) = market();
        let posting = Posting { fee_budget: budget.map(Units), ..Posting::new(ASK, Tokens(1), 60) };
        let shown = maker.wallet.preview_quote(&world.shown(), 0, &posting).unwrap().fee_budget;
        let quote = maker.wallet.quote(&world.shown(), 0, &posting).unwrap();
        let mut paid = 0;
        for _ in 0..3 {
            paid +=
                restock(&mut maker, &mut world).iter().map(|it| it.fee.unwrap().0).sum::<i128>();
            world.mine(1);
            maker.restart(&world);
            maker.sync(&mut world);
        }
        let held = maker.wallet.outputs(&world.shown()).unwrap().outputs;
        assert_eq!(held.iter().filter(|output| output.tokens.0 > 0).count(), outputs);
        let left = maker.wallet.activity(quote).unwrap().live.unwrap().fee_budget;
        assert_eq!((Some(Units(left.0 + paid)), budget.map(Units).or(shown)), (shown, shown));
        assert_eq!(maker.audit(&mut world), (TOKENS.into(), i128::from(COIN) - paid));
    }
}

#[test]
fn a_quote_that_few_can_fill_splits_nothing() {
    let (mut world, mut maker, _) = market();
    maker.wallet.quote(&world.shown(), 0, &Posting::new(ASK, Tokens(100), 60)).unwrap();
    assert_eq!(restock(&mut maker, &mut world), []);
}

#[test]
fn a_change_keeps_the_item_and_counts_fills_against_the_right_amount() {
    let (mut world, mut maker, mut taker) = market();
    let quote = post(&mut maker, &world, ASK);
    let requote =
        |maker: &mut Trader, world: &World, price, per: Option<i128>, tokens: Option<i128>| {
            let change = Requote {
                price: Units(price),
                per: per.map(Units),
                tokens: tokens.map(Units),
                ..Requote::default()
            };
            let id = maker.wallet.requote(&world.shown(), 0, quote, &change).unwrap();
            maker.save();
            maker.restart(world);
            let item = maker.wallet.activity(id).unwrap();
            (id, item.tokens.unwrap().0, item.coin.unwrap().0)
        };
    swap(&mut world, &mut maker, &mut taker, quote, 100);
    assert_eq!(requote(&mut maker, &world, 900, Some(1), None), (quote, -400, 360_000));
    maker.sync(&mut world);

    // A share from before a change is good at its own price, even for more than the new amount.
    let promised = share(&mut maker, &world, 0, quote, 100).unwrap();
    assert_eq!(requote(&mut maker, &world, 20_000, None, Some(10)), (quote, -10, 20_000));
    maker.sync(&mut world);
    let terms = promised.terms.mirrored();
    let (_, psbt) = taker.wallet.propose(&world.shown(), 0, terms, &promised, None).unwrap();
    maker.wallet.accept(&world.shown(), 0, &promised, psbt).unwrap();
    let filled = maker.wallet.activity(quote).unwrap();
    assert_eq!(
        (filled.state, filled.coin, left(&mut maker)),
        (State::Pending, Some(Units(90_000)), vec![])
    );

    let (next, ..) = requote(&mut maker, &world, 50_000, None, Some(50));
    assert_eq!(
        (maker.wallet.activity(next).unwrap().quote, left(&mut maker)),
        (Some(quote), vec![50])
    );
    assert_eq!(maker.wallet.withdraw_all(), [next]);
    let change = Requote { price: Units(9_000), tokens: Some(Units(9)), ..Requote::default() };
    assert!(matches!(
        maker.wallet.requote(&world.shown(), 0, next, &change),
        Err(Error::WrongState(_))
    ));
}

#[test]
fn events_carry_a_fills_amounts_and_its_quote() {
    let (mut world, mut maker, mut taker) = market();
    let quote = post(&mut maker, &world, ASK);
    let before = maker.wallet.last_event();
    swap(&mut world, &mut maker, &mut taker, quote, 100);
    let told = maker.wallet.events(before).unwrap().into_iter().map(|event| {
        let Change::Activity { id, item: Some(item), .. } = event.change else {
            panic!("{event:?}")
        };
        (id, item.kind, item.tokens.unwrap().0, item.coin.unwrap().0, item.quote)
    });
    let (fill, rest) = (
        (quote + 1, Kind::Sell, -100, 100_000, Some(quote)),
        (quote, Kind::Sell, -400, 400_000, None),
    );
    assert_eq!(told.collect::<Vec<_>>(), [fill, rest]);
}

#[test]
fn a_taker_must_pay_the_makers_least_fee_rate() {
    let (world, mut maker, mut taker) = market();
    let posting = Posting { least_fee_rate: Some(5.0), ..Posting::new(ASK, Tokens(1), 60) };
    let (shown, quote) = (world.shown(), maker.wallet.quote(&world.shown(), 0, &posting).unwrap());
    let given = share(&mut maker, &world, 0, quote, 100).unwrap();
    let terms = given.terms.mirrored();
    assert!(taker.wallet.propose(&shown, 0, terms, &given, Some(4.9)).is_err());
    let ignored = kestrel_wallet::Share { least_fee_rate: 0, ..given.clone() };
    let (id, cheap) = taker.wallet.propose(&shown, 0, terms, &ignored, Some(4.9)).unwrap();
    let refusal = maker.wallet.accept(&shown, 0, &given, cheap).unwrap_err();
    assert!(refusal.to_string().contains("too low"), "{refusal}");
    let fees = FeeLimit::from(Some(5.0));
    let (_, fair) = taker.wallet.propose_again(&shown, id, terms, &given, fees).unwrap();
    maker.wallet.accept(&shown, 0, &given, fair).unwrap();
}

#[test]
fn a_quote_is_paused_while_its_stock_rests_on_a_payment_that_is_too_cheap_for_it() {
    for (side, least_fee_rate) in [(Side::Sell, None), (Side::Buy, None), (Side::Sell, Some(3.0))] {
        let (mut world, mut maker, mut taker) = market();
        maker.wallet.estimated([9; 32], 10_000);
        maker.place(&mut world, at(3.0, send(&taker.wallet.receive(false).token_address, 10)));
        let posting = Posting::new(Terms { side, ..ASK }, Tokens(1), 60);
        let (posting, shown) = (Posting { least_fee_rate, ..posting }, world.shown());
        let preview = maker.wallet.preview_quote(&shown, 0, &posting).unwrap();
        let quote = maker.wallet.quote(&shown, 0, &posting).unwrap();
        let paused = |maker: &Trader| maker.wallet.activity(quote).unwrap().paused;
        let signs = [
            share(&mut maker, &world, 0, quote, 100).is_err(),
            left(&mut maker) == [0],
            paused(&maker).is_some_and(|why| why.contains("low fee")),
            preview.advice.warnings.iter().any(|it| it.contains("low fee")),
        ];
        assert_eq!(signs, [least_fee_rate.is_none(); 4]);
        world.mine(1);
        maker.sync(&mut world);
        assert_eq!((paused(&maker), left(&mut maker)), (None, vec![500]));
    }
}

/// The taker spends its coin again in a plain transaction.
pub fn back_out(world: &mut World, taker: &Trader, swap: &bitcoin::Transaction) {
    let coin = swap.input.last().unwrap().previous_output;
    let spent = prevout(world, coin);
    let rival = build(&[coin], vec![output(spent.value.to_sat() - 50_000, &spent.script_pubkey)]);
    world.send(Cheat::new(taker).sign(world, rival)).unwrap();
}

#[test]
fn a_quote_comes_back_when_a_fill_fails_and_no_fork_can_overfill_it() {
    for (tokens, is_mined) in [(400, true), (500, true), (400, false), (500, false)] {
        let (mut world, mut maker, mut rogue) = market();
        let mut honest = Trader::funded(&mut world, 3);
        world.pay(&maker.wallet.receive(true).token_script, 546, TOKENS);
        world.mine(1);
        [&mut maker, &mut rogue, &mut honest].into_iter().for_each(|it| it.sync(&mut world));
        let quote = post(&mut maker, &world, ASK);
        let failed = swap(&mut world, &mut maker, &mut rogue, quote, tokens);
        back_out(&mut world, &rogue, &failed);
        if is_mined {
            world.mine(1)
        } else {
            world.mine_only(Vec::new())
        }
        [&mut maker, &mut honest].into_iter().for_each(|it| it.sync(&mut world));
        assert_eq!(left(&mut maker), [500]);

        // With the failed swap's input out of reach, the maker's other output can't stand in for it.
        let outputs = [failed.input[0].previous_output].into();
        let reserved = kestrel_wallet::Reserved { outputs, ..Default::default() };
        assert!(maker.wallet.share(&world.shown(), 0, (quote, Tokens(101)), &reserved).is_err());
        let next = swap(&mut world, &mut maker, &mut honest, quote, 500);
        assert_eq!(next.input[0].previous_output, failed.input[0].previous_output);
        assert_eq!(maker.wallet.stalled_swaps(), [], "nothing needs cancelling");

        world.reorganise(1, vec![failed]);
        world.mine(1);
        assert_eq!(maker.audit(&mut world).0, 2_000 - i128::from(tokens));
        assert_eq!(left(&mut maker).iter().sum::<u64>(), 500 - tokens);
    }
}

#[test]
fn a_failed_fill_ties_up_nothing_once_swaps_that_exclude_it_have_traded_as_much() {
    let (mut world, mut maker, mut rogue) = market();
    world.pay(&maker.wallet.receive(true).token_script, 546, TOKENS);
    world.mine(1);
    [&mut maker, &mut rogue].into_iter().for_each(|it| it.sync(&mut world));
    let quote = post(&mut maker, &world, ASK);
    let failed = swap(&mut world, &mut maker, &mut rogue, quote, 400);
    back_out(&mut world, &rogue, &failed);
    world.mine_only(Vec::new());
    maker.sync(&mut world);
    let [(id, Stalled::Refused)] = maker.wallet.stalled_swaps()[..] else { panic!() };
    maker.wallet.cancel_stalled_swap(&world.shown(), id).unwrap();
    maker.flush(&mut world);
    let mut honest = Trader::funded(&mut world, 3);
    world.mine(6);
    // Of the quote's 500, the other output can trade only the 100 that the failed fill left.
    for (traded, free) in [(150, 100), (250, 100)] {
        [&mut maker, &mut honest].into_iter().for_each(|it| it.sync(&mut world));
        let most = left(&mut maker)[0];
        let tied = share(&mut maker, &world, 0, quote, most).unwrap().outpoints().collect();
        let reserved = kestrel_wallet::Reserved { outputs: tied, ..Default::default() };
        for (tokens, is_free) in [(free, true), (free + 1, false)] {
            let other = maker.wallet.share(&world.shown(), 0, (quote, Tokens(tokens)), &reserved);
            assert_eq!(other.is_ok(), is_free);
        }
        swap(&mut world, &mut maker, &mut honest, quote, traded);
        world.mine(1);
    }
    // The tied output's last tokens leave, and the rest of the quote still trades.
    maker.sync(&mut world);
    let to = honest.wallet.receive(false).token_address;
    maker.place(&mut world, crate::trader::send(&to, 600));
    assert_eq!(left(&mut maker), [100]);
}

#[test]
fn a_quote_sells_out_although_the_output_of_its_failed_fill_is_gone() {
    let (mut world, mut maker, mut rogue) = market();
    let mut honest = Trader::funded(&mut world, 3);
    world.pay(&maker.wallet.receive(true).token_script, 546, TOKENS);
    world.mine(1);
    [&mut maker, &mut rogue].into_iter().for_each(|it| it.sync(&mut world));
    let quote = post(&mut maker, &world, Terms { tokens: Tokens(2_000), price: 200_000, ..ASK });
    let failed = swap(&mut world, &mut maker, &mut rogue, quote, 400);
    back_out(&mut world, &rogue, &failed);
    world.mine(1);
    [&mut maker, &mut honest].into_iter().for_each(|it| it.sync(&mut world));
    let (_, other) = maker
        .wallet
        .outputs(&world.shown())
        .unwrap()
        .outputs
        .into_iter()
        .filter(|it| it.tokens.0 > 0)
        .map(|it| it.outpoint)
        .partition::<Vec<_>, _>(|it| *it == failed.input[0].previous_output);
    let reserved =
        kestrel_wallet::Reserved { outputs: other.into_iter().collect(), ..Default::default() };
    let (shown, whole) = (world.shown(), Tokens(TOKENS));
    let given = maker.wallet.share(&shown, 0, (quote, whole), &reserved).unwrap();
    let (_, psbt) = honest.wallet.propose(&shown, 0, given.terms.mirrored(), &given, None).unwrap();
    maker.wallet.accept(&shown, 0, &given, psbt).unwrap();
    assert_eq!(left(&mut maker), [TOKENS]);
}

#[test]
fn a_liars_early_refusal_of_the_last_fill_opens_no_item() {
    let (mut world, mut maker, mut taker) = market();
    let quote = post(&mut maker, &world, ASK);
    let last = swap(&mut world, &mut maker, &mut taker, quote, 500).compute_txid();
    maker.wallet.submitted(last, Some("no"));
    maker.wallet.submitted(last, None);
    assert_eq!(maker.items()[0].id, quote);
}

#[test]
fn a_quote_is_listed_for_no_more_than_one_swap_can_show_the_parents_of() {
    let (mut world, mut maker, _) = market();
    let mut takers = crowd(&mut world, 31);
    maker.sync(&mut world);
    let quote = post(&mut maker, &world, Terms { tokens: Tokens(1_000), ..ASK });
    restock(&mut maker, &mut world);
    world.mine(1);
    takers.iter_mut().chain([&mut maker]).for_each(|trader| trader.sync(&mut world));
    let (last, others) = takers.split_last_mut().unwrap();
    others.iter_mut().for_each(|taker| _ = swap(&mut world, &mut maker, taker, quote, 2));
    let [most @ 600..940] = left(&mut maker)[..] else { panic!("{:?}", left(&mut maker)) };
    swap(&mut world, &mut maker, last, quote, most);
    assert!(world.longest_chain() <= 25);
}

#[test]
fn a_maker_that_cancels_its_last_fill_does_not_get_the_quote_back() {
    let (mut world, mut maker, mut taker) = market();
    let quote = post(&mut maker, &world, ASK);
    swap(&mut world, &mut maker, &mut taker, quote, 500);
    maker.place(&mut world, Action::Cancel(quote));
    world.mine(1);
    maker.audit(&mut world);
    assert_eq!((maker.state(quote), left(&mut maker)), (State::Cancelled, vec![]));
}

#[test]
fn a_stalled_swap_is_cancelled_for_no_more_than_its_own_fee_and_never_replaced() {
    for is_sent in [false, true] {
        let (mut world, mut maker, mut taker) = market();
        let quote = post(&mut maker, &world, ASK);
        let (given, shown) = (share(&mut maker, &world, 0, quote, 100).unwrap(), world.shown());
        let (id, psbt) =
            taker.wallet.propose(&shown, 0, given.terms.mirrored(), &given, None).unwrap();
        let agreed = taker.wallet.activity(id).unwrap().fee.unwrap().0;
        if is_sent {
            maker.wallet.accept(&shown, 0, &given, psbt).unwrap();
            maker.flush(&mut world);
        }
        taker.wallet.estimated([9; 32], 90_000);
        taker.wallet.cancel_stalled_swap(&shown, id).unwrap();
        taker.flush(&mut world);
        world.mine(1);
        let (tokens, coin) = taker.audit(&mut world);
        let (state, bought) = if is_sent { (State::Confirmed, 100) } else { (State::Cancelled, 0) };
        assert_eq!((taker.state(id), tokens), (state, 1_000 + bought));
        assert!((1..=agreed).contains(&(i128::from(COIN) - 1_000 * bought - coin)));
    }
}

#[test]
fn of_the_versions_of_a_proposal_at_most_one_is_mined() {
    for side in [Side::Sell, Side::Buy] {
        let (mut world, mut maker, mut taker) = market();
        world.pay(&maker.wallet.receive(true).token_script, 546, TOKENS);
        world.pay(&maker.wallet.receive(true).coin_script, COIN, 0);
        world.mine(1);
        [&mut maker, &mut taker].into_iter().for_each(|it| it.sync(&mut world));
        let (quote, shown) = (post(&mut maker, &world, Terms { side, ..ASK }), world.shown());
        let first = share(&mut maker, &world, 0, quote, 100).unwrap();
        let reserved =
            kestrel_wallet::Reserved { outputs: first.outpoints().collect(), ..Default::default() };
        let second = maker.wallet.share(&shown, 0, (quote, Tokens(100)), &reserved).unwrap();
        let terms = first.terms.mirrored();
        let (id, old) = taker.wallet.propose(&shown, 0, terms, &first, None).unwrap();
        let (_, new) =
            taker.wallet.propose_again(&shown, id, terms, &second, FeeLimit::default()).unwrap();
        let [old, new] = [(first, old), (second, new)]
            .map(|(it, psbt)| maker.wallet.accept(&shown, 0, &it, psbt).unwrap());
        taker.wallet.complete(id, new).unwrap();
        taker.flush(&mut world);
        assert!(world.send(old.clone()).is_err());
        world.sent.push(old.clone());
        world.mine_only(vec![old]);
        let sign = if side == Side::Sell { 1 } else { -1 };
        assert_eq!(
            (taker.audit(&mut world).0, taker.state(id)),
            (1_000 + sign * 100, State::Confirmed)
        );
    }
}

#[test]
fn a_split_of_the_stock_is_sent_again_once_a_fork_has_brought_its_deposit_back() {
    let (mut world, mut maker, other) = market();
    let to = maker.wallet.receive(false).coin_script;
    let payer = Cheat::new(&other);
    world.pay(&prevout(&world, payer.coin(&world)).script_pubkey, 30 * COIN, 0);
    world.mine(1);
    let rival = shaky_deposit(&mut world, &payer, &to, 20 * COIN);
    let deposit = world.sent.last_chunk::<2>().unwrap().to_vec();
    wait(&mut world, &mut maker, 1);
    post(&mut maker, &world, Terms { side: Side::Buy, tokens: Tokens(800), price: 800_000 });
    let [split] = &restock(&mut maker, &mut world)[..] else { panic!("no one split") };
    fork(&mut world, &mut maker, 1, vec![rival]);
    wait(&mut world, &mut maker, 1);
    assert_eq!(maker.state(split.id), State::Conflicted);
    fork(&mut world, &mut maker, 3, deposit);
    world.base.forget_pending();
    wait(&mut world, &mut maker, 2);
    assert_eq!(maker.state(split.id), State::Confirmed);
    assert_eq!(maker.balance(&world).coin.waiting, Units(0));
}
